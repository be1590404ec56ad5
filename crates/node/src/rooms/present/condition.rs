//! What a new event must meet besides the rules. It is judged where the event is made, by the entries that
//! the event cites, on residents and members alike. A check any earlier would be of a state that has moved.

use roomstate_event::{EventId, Pdu, json};
use roomstate_room::{Power, Reach};

use super::acl;
use crate::rooms::levels::Levels;
use crate::rooms::membership_of;

pub(crate) const ACL: &str = "m.room.server_acl";
const MEMBER: &str = "m.room.member";
const POWER_LEVELS: &str = "m.room.power_levels";

/// What a request means by its event, where the rules would let that event do something else too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Whatever the rules allow.
    RulesAlone,
    /// A join that is not needed if its user is joined.
    Join,
    /// A leave that is not needed if its user is out.
    Leave,
    /// A change to the membership of a user who is joined, such as a new name. It must not undo a kick.
    WhileJoined,
    /// A leave that lifts no ban.
    Kick,
    /// A leave that lifts a ban, and so removes nobody.
    Unban,
    /// A redaction of another user's event. Servers obey any redaction from the server of its target, so
    /// only this one can check the sender's power.
    PowerToRedact,
    /// A state event that was chosen in view of this entry under its key, and must replace no other.
    InPlaceOf(Option<EventId>),
    /// The same with an earlier timestamp, so that state resolution applies it before concurrent events of equal power.
    /// It is made even if the entry is equal.
    Backdated {
        /// The entry under its key.
        in_place_of: Option<EventId>,
        /// Its `origin_server_ts`.
        ts: i64,
    },
    /// A ban that is sent again, and that cites the first one.
    Renews {
        /// The first ban.
        ban: EventId,
        /// Whether that was in force when this was chosen. It must then replace no other entry.
        stands: bool,
    },
}

/// Why this server does not make an event that the rules allow.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Unwanted {
    /// It becomes a 403.
    Forbidden(String),
    /// It becomes a 400.
    Invalid(&'static str),
    /// The draft has to be chosen anew.
    Outdated,
}

impl Condition {
    /// Whether the request is answered by the `entry` that its event would replace. A needless join would undo a
    /// concurrent kick.
    pub(crate) fn is_already_so(self, entry: &Pdu) -> bool {
        matches!(
            (self, membership_of(entry).as_deref()),
            (Self::Join, Some("join")) | (Self::Leave, Some("leave" | "ban"))
        )
    }

    /// Whether the event could undo a membership that its author has not heard of.
    pub(crate) fn guards_a_membership(self) -> bool {
        matches!(self, Self::WhileJoined | Self::Kick | Self::Unban)
    }

    /// Whether an equal event may have been made for another purpose. It then answers this request only if it has
    /// met this condition itself.
    pub(crate) fn is_ambiguous(self) -> bool {
        matches!(self, Self::Kick | Self::Unban)
    }

    /// Judges an event by the entries that it cites. Of two with one key, the first counts.
    pub(crate) fn require(self, event: &Pdu, cited: &[Pdu], create: &Pdu) -> Result<(), Unwanted> {
        let target = event.state_key().unwrap_or_default();
        let membership = entry(cited, MEMBER, target).and_then(membership_of);
        let levels = Levels { levels: entry(cited, POWER_LEVELS, ""), create };
        let require_replacing = |id| {
            let replaced = entry(cited, event.event_type(), target).map(Pdu::id);
            (replaced == id).then_some(()).ok_or(Unwanted::Outdated)
        };
        let reason = match (self, membership.as_deref()) {
            (
                Self::RulesAlone | Self::Join | Self::Leave | Self::Renews { stands: false, .. },
                _,
            )
            | (Self::WhileJoined, Some("join"))
            | (Self::Kick, Some("join" | "invite" | "knock"))
            | (Self::Unban, Some("ban")) => return Ok(()),
            (Self::PowerToRedact, _) if levels.reach(event.sender()) == Reach::Anybody => {
                return Ok(());
            }
            (Self::InPlaceOf(id) | Self::Backdated { in_place_of: id, .. }, _) => {
                return require_replacing(id);
            }
            (Self::Renews { ban, .. }, _) => return require_replacing(Some(ban)),
            (Self::WhileJoined | Self::Kick, _) => format!("{target} is not in the room"),
            (Self::Unban, _) => format!("{target} is not banned"),
            (Self::PowerToRedact, _) => "you may not redact other users' events".into(),
        };
        Err(Unwanted::Forbidden(reason))
    }
}

/// Puts a `ban` among the `auth_events` of its renewal, in place of its user's `entry`, which a state reset may have left
/// there. Of two bans that are in conflict, the one with less power wins unless the other cites it. So does a kick, which
/// therefore stays unless it is among the events that the ban cites. The entry comes with whether it restricts.
pub(crate) fn cite_renewed(
    (ban, cited): (EventId, &[EventId]),
    entry: Option<(EventId, bool)>,
    auth_events: &mut Vec<EventId>,
) {
    if entry.is_none_or(|(id, restricts)| !restricts || cited.contains(&id)) {
        auth_events.retain(|id| Some(*id) != entry.map(|it| it.0));
        auth_events.push(ban);
    }
}

/// Refuses an event that would split the room, whoever asks for it. `redacted` is its target, if that is known.
///
/// We keep some redacted events whole, but Synapse strips them and then judges by what is left.
pub(crate) fn require_harmless(event: &Pdu, redacted: Option<&Pdu>) -> Result<(), Unwanted> {
    let successor = || json::get(event.content(), "replacement_room").and_then(json::string);
    match (event.event_type(), event.state_key()) {
        (ACL, Some("")) if !acl::allows(event.content(), event.origin()) => {
            return Err(Unwanted::Invalid(
                "that ACL denies this server, which could then never mend it. An ACL needs `allow`",
            ));
        }
        ("m.room.tombstone", Some("")) if successor().as_deref() == Some(event.room_id()) => {
            return Err(Unwanted::Invalid("a room cannot be its own replacement"));
        }
        _ => {}
    }
    let Some(target) = redacted.filter(|it| it.state_key() == Some("")) else { return Ok(()) };
    let reason = match target.event_type() {
        "m.room.create" => "a create event cannot be redacted",
        ACL => "an ACL cannot be redacted, since it would then deny every server",
        POWER_LEVELS if event.auth_events().contains(&target.id()) && loses_a_level(target) => {
            "other servers would allow more under redacted power levels: replace them first"
        }
        _ => return Ok(()),
    };
    Err(Unwanted::Forbidden(reason.into()))
}

/// Whether the rules would allow more under the redacted copy of some power levels. That lacks the level for invites before
/// room version 11, and always those for notifications, which nobody with less power may change.
pub(crate) fn loses_a_level(levels: &Pdu) -> bool {
    let (content, version) = (levels.content(), levels.version());
    let object = |name| json::get(content, name).filter(|it| it.starts_with('{'));
    let to_edit = object("events").and_then(|it| json::get(it, POWER_LEVELS));
    let to_edit =
        Power::read(to_edit.or(json::get(content, "state_default")).unwrap_or("50"), version);
    let mut notifications = object("notifications").into_iter().flat_map(json::members);
    !version.updated_redaction() && json::get(content, "invite").is_some_and(|level| level != "0")
        || notifications.any(|it| Power::read(it.1, version) > to_edit)
}

fn entry<'a>(entries: &'a [Pdu], event_type: &str, key: &str) -> Option<&'a Pdu> {
    entries.iter().find(|it| it.event_type() == event_type && it.state_key() == Some(key))
}

#[cfg(test)]
mod tests {
    use roomstate_event::{RoomVersion, Template};

    use super::Condition::*;
    use super::*;
    use crate::rooms::test_room::{ADMIN, draft, membership};

    const USER: &str = "@user:b.example";

    fn built(template: Template) -> Pdu {
        Template { room_id: "!room:a.example".into(), ..template }.build(RoomVersion::V10).unwrap()
    }

    fn setting(event_type: &str, content: &str) -> Pdu {
        built(draft(ADMIN, event_type, Some(""), content))
    }

    #[test]
    fn each_condition_makes_refuses_or_finds_it_so_under_each_membership() {
        let memberships = ["", "join", "invite", "knock", "leave", "ban"];
        let table = [
            (RulesAlone, "make make make make make make"),
            (Join, "make so make make make make"),
            (Leave, "make make make make so so"),
            (WhileJoined, "no make no no no no"),
            (Kick, "no make make make no no"),
            (Unban, "no no no no no make"),
            (InPlaceOf(None), "make no no no no no"),
        ];
        let (create, event) = (setting("m.room.create", "{}"), built(membership(USER, "leave")));
        for (condition, expected) in table {
            let verdicts = memberships.map(|it| {
                let cited = Vec::from_iter((!it.is_empty()).then(|| built(membership(USER, it))));
                match condition.require(&event, &cited, &create) {
                    _ if cited.iter().any(|it| condition.is_already_so(it)) => "so",
                    Ok(()) => "make",
                    Err(_) => "no",
                }
            });
            assert_eq!(verdicts.join(" "), expected, "{condition:?}");
        }
    }

    #[test]
    fn a_renewal_cites_its_ban_in_place_of_any_entry_but_a_removal_that_the_ban_does_not_cite() {
        let by_admin = |it| built(Template { sender: ADMIN.into(), ..membership(USER, it) });
        let (join, kick) = (built(membership(USER, "join")), by_admin("leave"));
        for (entry, is_replaced, cites_ban) in [
            (None, false, true),
            (Some(&join), false, true),
            (Some(&kick), true, true),
            (Some(&kick), false, false),
        ] {
            let auth_events = Vec::from_iter(is_replaced.then(|| kick.id()));
            let ban = built(Template { auth_events, ..crate::rooms::test_room::ban(USER) });
            let mut ids = Vec::from_iter(entry.map(Pdu::id));
            let entry = entry.map(|it| (it.id(), crate::rooms::restricts(it)));
            cite_renewed((ban.id(), ban.auth_events()), entry, &mut ids);
            assert_eq!(ids, [if cites_ban { ban.id() } else { kick.id() }]);
        }
    }

    #[test]
    fn the_power_to_redact_is_that_of_the_cited_levels() {
        let create = setting("m.room.create", "{}");
        let redaction = built(draft(USER, "m.room.redaction", None, "{}"));
        let may = [49, 50].map(|level| {
            let levels = setting(POWER_LEVELS, &format!(r#"{{"users":{{"{USER}":{level}}}}}"#));
            PowerToRedact.require(&redaction, &[levels], &create).is_ok()
        });
        assert_eq!(may, [false, true]);
    }

    #[test]
    fn events_that_would_split_the_room_are_refused() {
        for (event_type, content, is_harmless) in [
            (ACL, r#"{"allow":["*"],"deny":["spam.example"]}"#, true),
            (ACL, r#"{"deny":["spam.example"]}"#, false),
            (ACL, r#"{"allow":["*"],"deny":["*.example"]}"#, false),
            ("m.room.tombstone", r#"{"replacement_room":"!next:a.example"}"#, true),
            ("m.room.tombstone", r#"{"replacement_room":"!room:a.example"}"#, false),
        ] {
            let verdict = require_harmless(&setting(event_type, content), None);
            assert_eq!(verdict.is_ok(), is_harmless, "{content}");
        }
        for (event_type, content, is_cited, is_harmless) in [
            ("m.room.topic", "{}", false, true),
            ("m.room.create", "{}", true, false),
            (ACL, r#"{"allow":["*"]}"#, false, false),
            (POWER_LEVELS, r#"{"invite":50}"#, true, false),
            (POWER_LEVELS, r#"{"invite":50}"#, false, true),
            (POWER_LEVELS, r#"{"invite":0}"#, true, true),
            (POWER_LEVELS, r#"{"notifications":{"room":51}}"#, true, false),
            (POWER_LEVELS, r#"{"notifications":{"room":51},"state_default":51}"#, true, true),
        ] {
            let target = setting(event_type, content);
            let auth_events = Vec::from_iter(is_cited.then(|| target.id()));
            let redaction =
                Template { auth_events, ..draft(ADMIN, "m.room.redaction", None, "{}") };
            let verdict = require_harmless(&built(redaction), Some(&target));
            assert_eq!(verdict.is_ok(), is_harmless, "{event_type} {content}");
        }
    }
}
