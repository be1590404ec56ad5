//! Which events a source is believed about.
//!
//! A source is named because history cannot be checked, and lost keys are one cause of that. So an event
//! that it offers needs a good signature only if its server is known to have kept its keys.

/// An event that a source has offered with a state, and that the room lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offered {
    /// No state event. It is shown to nobody until its signature has been checked.
    Message,
    /// Another server's user has set its own membership, or has invited somebody. Small servers often lose
    /// their keys, a state can have a great many such entries, and other users' events rest on them.
    Admission,
    /// The same by a user who is in the room, from a source that the operator has not named. An administrator could
    /// otherwise forge the leave of a user whom it may not kick.
    MemberAdmission,
    /// A state event in the name of one of our users.
    OurEntry,
    /// A ban, a kick, an unban, an ACL, a join rule or power levels. It takes power to send one.
    Restriction,
    /// Any other state event.
    Entry,
}

/// What is known about the signature that an event needs from its server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signature {
    /// It holds.
    Good,
    /// There is none.
    Absent,
    /// It cannot be checked, and nor can a membership of its sender from before the gap. The key may be lost.
    Untraceable,
    /// Such a membership can be checked, and this fails under the keys that the server publishes.
    Bad,
    /// Such a membership can be checked. This names an unknown key, and the server does not answer.
    Unanswered,
}

/// What becomes of an offered event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Belief {
    /// It is taken, if the authorisation rules accept it.
    Believed,
    /// It is left out, and the room's present entry stays.
    Forged,
    /// It may be a true ban under a new key, or a forgery. The gap is not crossed until that is known.
    Undecided,
}

impl Offered {
    /// Whether its signature matters. Otherwise it is believed, and no key is sought.
    pub fn needs_signature(self) -> bool {
        !matches!(self, Self::Message | Self::Admission)
    }

    /// Decides on it, for a room that has a present of its own. Any other has nothing to hold against the source.
    pub fn belief(self, signature: Signature) -> Belief {
        match (self, signature) {
            (Self::Message | Self::Admission, _) | (_, Signature::Good) => Belief::Believed,
            (Self::OurEntry, _) | (_, Signature::Absent | Signature::Bad) => Belief::Forged,
            (_, Signature::Untraceable) => Belief::Believed,
            (Self::Restriction, Signature::Unanswered) => Belief::Undecided,
            // Where anybody may set state, a plain member could otherwise keep the gap from being crossed.
            (Self::Entry | Self::MemberAdmission, Signature::Unanswered) => Belief::Forged,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Belief::*;
    use super::Signature::*;
    use super::*;

    #[test]
    fn an_entry_needs_a_good_signature_if_its_server_has_kept_its_keys() {
        for (offered, expected) in [
            (Offered::Message, [Believed; 5]),
            (Offered::Admission, [Believed; 5]),
            (Offered::MemberAdmission, [Believed, Forged, Believed, Forged, Forged]),
            (Offered::OurEntry, [Believed, Forged, Forged, Forged, Forged]),
            (Offered::Restriction, [Believed, Forged, Believed, Forged, Undecided]),
            (Offered::Entry, [Believed, Forged, Believed, Forged, Forged]),
        ] {
            let signatures = [Good, Absent, Untraceable, Bad, Unanswered];
            assert_eq!(signatures.map(|it| offered.belief(it)), expected, "{offered:?}");
            assert_eq!(offered.needs_signature(), expected != [Believed; 5], "{offered:?}");
        }
    }
}
