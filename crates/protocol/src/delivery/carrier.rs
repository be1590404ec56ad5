//! Whether an event that a follower keeps dropping may go by a *carrier*.
//!
//! Synapse drops a pushed event whose parents it has purged, but fetches it as the parent of a deeper one.
//! It does that before it checks the rules. A carrier is such a deeper event, which has no `auth_events`.
//! Synapse stores its parent and rejects the carrier, which is therefore in no room.
//!
//! Synapse then merges that old event with its forward extremities, and takes the rest of its branch too.
//! Nobody has asked for the carrier, so it goes only if those merges undo nothing.

/// What we know of a follower's forward extremities.
#[derive(Clone, Debug)]
pub enum Extremities {
    /// It names them to none of our users, and is owed events that we have taken from other servers.
    Refused,
    /// It does not name them otherwise, or may have more than it names.
    Unknown,
    /// Some have no state here, so nothing tells what a merge with them would do.
    Unresolved,
    /// All have a state here.
    Resolved {
        /// The greatest of their depths.
        depth: u64,
        /// The entries that their merges with the event and with its branch would change. `None` if those are too many.
        changes: Option<Vec<EntryChange>>,
    },
}

/// What that merge would do to one entry of the follower's state.
#[derive(Clone, Copy, Debug)]
pub enum EntryChange {
    /// It gets a newer entry of the event's branch, which was made with the follower's in view.
    Advanced,
    /// An event of that branch wins against an entry that was made concurrently.
    Won {
        /// That event's.
        winner: Strictness,
        /// That of the follower's entry.
        loser: Strictness,
    },
    /// Anything else: the entry goes back, vanishes, or loses to another event.
    Reset,
}

/// How much a state event forbids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strictness {
    /// Nothing.
    Plain,
    /// It is a kick, an ACL, a join rule or power levels.
    Restriction,
    /// It is a ban.
    Ban,
}

/// What becomes of the event.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    /// It goes by a carrier, which must be deeper than this.
    Carry(u64),
    /// It waits until we have crossed the gap, and is never given up meanwhile.
    BehindGap,
    /// It waits likewise, until we have a user in the room.
    NeedsUser,
    /// It is only repeated, because its merge would undo an entry.
    WouldReset,
    /// It is only repeated, because a carrier would not help or cannot be judged.
    Repeat,
}

/// Judges the dropped event of this depth.
pub fn judge(event_depth: u64, extremities: &Extremities) -> Verdict {
    match extremities {
        Extremities::Refused => Verdict::NeedsUser,
        Extremities::Unknown => Verdict::Repeat,
        Extremities::Unresolved => Verdict::BehindGap,
        // A purge ends below the extremities, so this follower has another reason.
        Extremities::Resolved { depth, .. } if *depth < event_depth => Verdict::Repeat,
        Extremities::Resolved { depth, changes: Some(changes) }
            if changes.iter().all(EntryChange::is_harmless) =>
        {
            Verdict::Carry(*depth)
        }
        Extremities::Resolved { .. } => Verdict::WouldReset,
    }
}

impl EntryChange {
    fn is_harmless(&self) -> bool {
        match self {
            Self::Advanced => true,
            Self::Won { winner, loser } => winner >= loser,
            Self::Reset => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::EntryChange::{Advanced, Reset, Won};
    use super::Strictness::{Ban, Plain, Restriction};
    use super::Verdict::{BehindGap, Carry, NeedsUser, Repeat, WouldReset};
    use super::*;

    #[test]
    fn a_carrier_goes_only_where_its_merge_is_known_to_undo_nothing() {
        let at =
            |depth, changes: &[_]| Extremities::Resolved { depth, changes: Some(changes.to_vec()) };
        let won = |winner, loser| at(30, &[Won { winner, loser }]);
        for (story, extremities, expected) in [
            ("a message", at(30, &[]), Carry(30)),
            ("a leave after a change of name", at(30, &[Advanced, Advanced]), Carry(30)),
            ("a topic against a topic", won(Plain, Plain), Carry(30)),
            ("a ban against a change of name", won(Ban, Plain), Carry(30)),
            ("an ACL against an ACL", won(Restriction, Restriction), Carry(30)),
            ("a change of name against a kick", won(Plain, Restriction), WouldReset),
            ("a kick against a ban", won(Restriction, Ban), WouldReset),
            ("a leave beside a demoted moderator's ban", at(30, &[Advanced, Reset]), WouldReset),
            ("too many changes", Extremities::Resolved { depth: 30, changes: None }, WouldReset),
            ("a follower that has not gone on", at(9, &[]), Repeat),
            ("a follower that names no extremities", Extremities::Unknown, Repeat),
            ("a witness without a user", Extremities::Refused, NeedsUser),
            ("a gap", Extremities::Unresolved, BehindGap),
        ] {
            assert_eq!(judge(10, &extremities), expected, "{story}");
        }
    }
}
