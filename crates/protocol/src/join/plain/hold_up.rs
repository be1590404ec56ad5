//! Why a join's history does not come, and what cures that.

use std::fmt;

use roomstate_event::{EventId, ServerName};

/// What is known once every server has been asked in vain. It is displayed as the cause and the cure.
pub struct HoldUp<'a> {
    /// The server that has taken the join.
    pub contact: &'a str,
    /// Why the last request to it has failed, if that says nothing of what it has.
    pub outage: Option<&'a str>,
    /// How many other servers have been asked.
    pub others: usize,
    /// One of the events that the join waits for. Without one, it waits for the content of its state.
    pub missing: Option<EventId>,
    /// The signing keys that cannot be found, as pairs of server and key ID.
    pub missing_keys: &'a [(String, String)],
    /// The server that has made the room, unless it is a notary already or its own key is missing.
    pub founder: Option<&'a str>,
    /// Whether `assume.from` names anybody.
    pub has_source: bool,
    /// The server that is followed by `assume.administrators`.
    pub leader: Option<&'a str>,
}

/// The server to advise as a notary for a room's `missing` keys. The `founder` has seen all that have ever been in
/// the room, and an old Synapse still serves their keys.
pub fn notary_to_advise<'a>(
    founder: &'a str,
    notaries: &[ServerName],
    missing: &[(String, String)],
) -> Option<&'a str> {
    let is_of_no_use =
        notaries.iter().any(|it| it == founder) || missing.iter().any(|it| it.0 == founder);
    (!missing.is_empty() && !is_of_no_use).then_some(founder)
}

impl fmt::Display for HoldUp<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { contact, others, .. } = *self;
        let follow = match (self.has_source, self.leader) {
            (true, _) => "check that a server of `assume.from` is in the room and answers".into(),
            (false, Some(leader)) => {
                format!("name a server in `assume.from`, since {leader} has given no state")
            }
            (false, None) => {
                "name a server in `assume.from`, whose word on the state is then taken".into()
            }
        };
        write!(f, "the room's history cannot be checked, because ")?;
        match (self.missing_keys, self.outage, self.missing) {
            ([(server, key_id), further @ ..], ..) => {
                write!(f, "the signing key {key_id} of {server} cannot be found")?;
                if !further.is_empty() {
                    write!(f, ", nor can {} more", further.len())?;
                }
                write!(
                    f,
                    ". The operator can name a server that has kept old keys in `federation.notaries`"
                )?;
                self.founder
                    .iter()
                    .try_for_each(|it| write!(f, ", best {it}, which made the room"))?;
                write!(f, ", or else {follow}")
            }
            ([], Some(error), _) => write!(
                f,
                "{contact} does not answer ({error}), and none of {others} other servers gives it. \
                 Join again when that server is back, or through another"
            ),
            ([], None, Some(id)) => write!(
                f,
                "neither {contact} nor any of {others} other servers gives a usable copy of {id}, \
                 which may be purged or hidden. The operator can {follow}"
            ),
            ([], None, None) => write!(
                f,
                "{contact} gives its state only redacted. Join again through another server"
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_key_is_cured_first_by_the_founder_as_a_notary_and_a_lost_event_by_a_source() {
        let purged = HoldUp {
            contact: "late.example",
            outage: None,
            others: 3,
            missing: Some(EventId::from_bytes([1; 32])),
            missing_keys: &[],
            founder: Some("founder.example"),
            has_source: false,
            leader: None,
        };
        let missing_keys = &[("gone.example".into(), "ed25519:a".into())];
        let cases = [
            (
                HoldUp { missing_keys, ..purged },
                "gone.example federation.notaries founder.example assume.from",
            ),
            (HoldUp { outage: Some("timed out"), ..purged }, "late.example timed"),
            (HoldUp { leader: Some("founder.example"), ..purged }, "assume.from founder.example"),
            (purged, "late.example purged assume.from"),
        ];
        for (hold_up, words) in cases {
            let text = hold_up.to_string();
            let places = Vec::from_iter(words.split(' ').map(|it| text.find(it).expect(&text)));
            assert!(places.is_sorted(), "{text}");
            assert_eq!(text.contains("notaries"), words.contains("notaries"));
        }
    }
}
