//! Which events a *source* is believed about. That is a server whose state the operator takes after a gap.
//!
//! A source is named because history cannot be checked, and lost keys are one cause of that. So an event
//! that it offers needs a good signature only if its server's keys can be known.

/// An event that a source has offered with a state, and that the room lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offered {
    /// No state event. It is shown to nobody until its signature has been checked.
    Message,
    /// Another server's user has set its own membership. Small servers often lose their keys, and a state
    /// can have a great many such entries.
    OwnMembership,
    /// A state event in the name of one of our users.
    OurEntry,
    /// A ban, a kick, an unban, an ACL, a join rule or power levels. It takes power to send one.
    Restriction,
    /// Any other state event. A plain member can send some, such as invites.
    Entry,
}

/// What is known about the signature that an event needs from its server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signature {
    /// It holds.
    Good,
    /// It is absent, or fails under the keys that its server publishes.
    Bad,
    /// It names a key that is unknown here, and its server does not answer.
    Unanswered {
        /// Whether any other key of that server is known.
        is_server_known: bool,
    },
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
        matches!(self, Self::OurEntry | Self::Restriction | Self::Entry)
    }

    /// Decides on it, for a room that has a present of its own. Any other has nothing to hold against the source.
    pub fn belief(self, signature: Signature) -> Belief {
        match (self, signature) {
            (Self::Message | Self::OwnMembership, _) | (_, Signature::Good) => Belief::Believed,
            (Self::OurEntry, _) | (_, Signature::Bad) => Belief::Forged,
            (_, Signature::Unanswered { is_server_known: false }) => Belief::Believed,
            (Self::Restriction, Signature::Unanswered { .. }) => Belief::Undecided,
            // Otherwise a plain member could keep the gap from being crossed.
            (Self::Entry, Signature::Unanswered { .. }) => Belief::Forged,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Belief::*;
    use super::*;

    #[test]
    fn an_entry_needs_a_good_signature_exactly_if_a_key_of_its_server_is_known() {
        let [known, unknown] =
            [true, false].map(|is_server_known| Signature::Unanswered { is_server_known });
        for (offered, expected) in [
            (Offered::Message, [Believed, Believed, Believed, Believed]),
            (Offered::OwnMembership, [Believed, Believed, Believed, Believed]),
            (Offered::OurEntry, [Believed, Forged, Forged, Forged]),
            (Offered::Restriction, [Believed, Forged, Undecided, Believed]),
            (Offered::Entry, [Believed, Forged, Forged, Believed]),
        ] {
            let signatures = [Signature::Good, Signature::Bad, known, unknown];
            assert_eq!(signatures.map(|it| offered.belief(it)), expected, "{offered:?}");
            assert_eq!(offered.needs_signature(), expected != [Believed; 4], "{offered:?}");
        }
    }
}
