//! Stage 3 of a join: whether and when a newcomer fetches the history, and from whom.
//!
//! Its room is then one that is very far behind, so [`sync`](crate::sync) makes the other decisions.

use std::collections::BTreeSet;
use std::time::Duration;

use roomstate_event::ServerName;

use crate::{Time, Timers};

/// The history behind a state of this many entries takes seconds at least.
pub const LARGE_STATE: u64 = 20_000;
/// Far less than an honest resident sends, and than a newcomer recomputes.
const SLOWEST_HISTORY_BYTES_PER_SECOND: u64 = 100_000;

/// How long a history may take to come again, whose certificate in stage 1 had so many bytes.
pub fn time_for_history(certificate_bytes: u64) -> Duration {
    Duration::from_secs(certificate_bytes / SLOWEST_HISTORY_BYTES_PER_SECOND)
}

/// Whether a newcomer becomes a resident whatever its operator wishes, or else only by default.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Residence {
    /// A member goes on from seals, and only witnesses give those.
    Required,
    /// A small room needs residents, and its history costs little.
    ByDefault,
    /// It stays a member unless it is told otherwise.
    OnRequest,
}

/// The time for which stage 2 runs alone. Only liars have the chunks of a false state, so if stage
/// 3 waited for all of stage 2, they could keep it from ever exposing them.
pub struct HeadStart {
    timers: &'static Timers,
    began: Time,
    /// How many entries stage 2 has, and since when.
    progress: (u64, Time),
}

/// The servers that a verified join has met.
pub struct Acquaintances<'a> {
    /// The resident whose welcome was verified.
    pub sender: &'a ServerName,
    /// The newcomer's witnesses.
    pub witnesses: Option<&'a BTreeSet<ServerName>>,
    /// The contacts that the user has named.
    pub contacts: &'a [ServerName],
    /// The servers that have answered the join with a welcome.
    pub holders: &'a BTreeSet<ServerName>,
}

/// On what grounds the history may be pulled from a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grounds {
    /// It is a witness, or has shown that it holds the room.
    Own,
    /// The sender has named it as a resident.
    Referred,
    /// There are none until it answers the join with a welcome. Anybody can get a name into a
    /// user's list.
    NoneYet,
}

impl Residence {
    /// The rule for a join to a state with so many entries.
    pub fn of(has_witnesses: bool, entries: u64) -> Self {
        match has_witnesses {
            false => Self::Required,
            true if entries < LARGE_STATE => Self::ByDefault,
            true => Self::OnRequest,
        }
    }
}

impl HeadStart {
    /// Begins together with stage 2.
    pub fn new(now: Time, timers: &'static Timers) -> Self {
        Self { timers, began: now, progress: (0, now) }
    }

    /// Says how many entries stage 2 has by now.
    pub fn note_entries(&mut self, now: Time, entries: u64) {
        if entries > self.progress.0 {
            self.progress = (entries, now);
        }
    }

    /// When stage 3 may begin, unless stage 2 makes progress or ends before.
    pub fn ends_at(&self) -> Time {
        let stalled_at = self.progress.1 + self.timers.join.whole_state_stall;
        stalled_at.min(self.began + self.timers.join.whole_state_head_start)
    }
}

impl Acquaintances<'_> {
    /// The grounds for a server that the join knows of.
    pub fn grounds(&self, name: &ServerName) -> Grounds {
        if name == self.sender || self.witnesses.is_some_and(|it| it.contains(name)) {
            Grounds::Own
        } else if !self.contacts.contains(name) {
            Grounds::Referred
        } else if self.holders.contains(name) {
            Grounds::Own
        } else {
            Grounds::NoneYet
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_room_with_witnesses_makes_a_member_by_default() {
        assert_eq!(Residence::of(false, LARGE_STATE), Residence::Required);
        assert_eq!(Residence::of(true, LARGE_STATE - 1), Residence::ByDefault);
        assert_eq!(Residence::of(true, LARGE_STATE), Residence::OnRequest);
    }

    #[test]
    fn neither_silence_nor_a_trickle_of_chunks_holds_stage_3_back_for_long() {
        let timers = &Timers::DEFAULT;
        for (per_second, waits) in
            [(0, timers.join.whole_state_stall), (1, timers.join.whole_state_head_start)]
        {
            let (mut now, mut head_start) = (Time::ZERO, HeadStart::new(Time::ZERO, timers));
            while now < head_start.ends_at() {
                now = now + Duration::from_secs(1);
                head_start.note_entries(now, per_second * now.since(Time::ZERO).as_secs());
            }
            assert_eq!(now.since(Time::ZERO), waits);
        }
    }

    #[test]
    fn a_contact_that_only_the_user_has_named_must_first_show_that_it_holds_the_room() {
        let names = ["sender", "witness", "holder", "silent", "resident"].map(ServerName::from);
        let [witnesses, holders] = [1, 2].map(|at| BTreeSet::from([names[at].clone()]));
        let met = Acquaintances {
            sender: &names[0],
            witnesses: Some(&witnesses),
            contacts: &names[..4],
            holders: &holders,
        };
        let expected =
            [Grounds::Own, Grounds::Own, Grounds::Own, Grounds::NoneYet, Grounds::Referred];
        assert_eq!(names.each_ref().map(|name| met.grounds(name)), expected);
    }
}
