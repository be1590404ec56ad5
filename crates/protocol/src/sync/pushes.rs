//! When a resident is handed the events that it should have pulled from us.
//!
//! Residents pull, so a server that can call out and cannot be called would keep its events to itself. That
//! happens behind a firewall, or behind a proxy that forwards only `/_matrix`. Each comparison tells the
//! other server of our newest event. If it goes on lacking that and never calls back, we push.

use std::collections::BTreeMap;

use roomstate_event::ServerName;

use super::contacts::MAX_CONTACTS;
use crate::parents::Position;
use crate::{Backoff, Time, Timers};

/// One room's watch on the residents that we compare with.
#[derive(Default)]
pub struct Pushes {
    /// When any remote server last compared with us.
    last_call: Option<Time>,
    /// Those that have not called since we compared with them.
    silent: BTreeMap<ServerName, Watch>,
}

#[derive(Clone, Copy)]
enum Watch {
    /// It was told at that time of a log that had this end.
    Told { at: Time, end: Position },
    /// It was offered what it lacks before `next`. That starts over at `again`, with growing pauses.
    Pushing { next: Position, again: Time, rounds: u32 },
}

/// What to hand over now.
#[derive(Debug, Default, PartialEq)]
pub struct Push {
    /// Ancestors come first.
    pub events: Vec<Position>,
    /// Whether pushing begins with these, and no server at all has reached us meanwhile.
    pub is_first_unreached: bool,
}

impl Pushes {
    /// Notes that a remote server has compared with us, and so can pull.
    pub fn note_call(&mut self, name: &ServerName, now: Time) {
        self.last_call = Some(now);
        self.silent.remove(name);
    }

    /// Notes a comparison, at which our log had this `end`. Says whether to work out what that server lacks.
    pub fn note_comparison(&mut self, name: &ServerName, end: Position, now: Time) -> bool {
        if self.silent.len() >= MAX_CONTACTS && !self.silent.contains_key(name) {
            let oldest = self.silent.iter().min_by_key(|it| it.1.last_begun());
            oldest.map(|it| it.0.clone()).map(|name| self.silent.remove(&name));
        }
        let Watch::Told { at, .. } =
            *self.silent.entry(name.clone()).or_insert(Watch::Told { at: now, end })
        else {
            return true;
        };
        // While others reach us, they pass our events on, and this one is more likely just busy.
        let patience = &Timers::DEFAULT.sync.call_back;
        now >= at + if self.last_call >= Some(at) { *patience.end() } else { *patience.start() }
    }

    /// Chooses so many at `most` of the events that a server is `lacking`, which are in the order of our log.
    pub fn choose(
        &mut self,
        name: &ServerName,
        (lacking, end): (&[Position], Position),
        most: usize,
        now: Time,
    ) -> Push {
        let Some(watch) = self.silent.get_mut(name) else { return Push::default() };
        let lacks_before = |end| lacking.first().is_some_and(|it| *it < end);
        let round = |rounds| {
            let pause =
                Backoff::new(&Timers::DEFAULT.sync.pushes_again).longest_pause_after(rounds);
            Watch::Pushing { next: Position::FIRST, again: now + pause, rounds: rounds + 1 }
        };
        let mut is_first_unreached = false;
        *watch = match *watch {
            Watch::Told { at, end } if lacks_before(end) => {
                is_first_unreached = self.last_call < Some(at);
                round(0)
            }
            Watch::Told { .. } => Watch::Told { at: now, end },
            Watch::Pushing { next, .. } if !lacks_before(next) => round(0),
            Watch::Pushing { again, rounds, .. } if again <= now => round(rounds),
            pushing => pushing,
        };
        let Watch::Pushing { next, .. } = watch else { return Push::default() };
        let events = Vec::from_iter(lacking.iter().copied().filter(|it| it >= next).take(most));
        *next = events.last().map_or(*next, |it| *it + 1);
        Push { events, is_first_unreached }
    }
}

impl Watch {
    fn last_begun(self) -> Time {
        match self {
            Self::Told { at, .. } | Self::Pushing { again: at, .. } => at,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::time::Duration;

    use super::*;

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    /// What B is handed at a comparison, two events at most, if it lacks the end of our log.
    fn compare(pushes: &mut Pushes, seconds: u64, lacking: Range<usize>) -> Vec<usize> {
        let (name, end) = ("b".into(), Position::FIRST + lacking.end);
        let lacking = Vec::from_iter(lacking.map(|it| Position::FIRST + it));
        let is_due = pushes.note_comparison(&name, end, at(seconds));
        let push = is_due.then(|| pushes.choose(&name, (&lacking, end), 2, at(seconds)));
        push.unwrap_or_default().events.iter().map(|it| it.index()).collect()
    }

    #[test]
    fn only_a_resident_that_stays_behind_without_calling_is_pushed_to() {
        for (story, caller, seconds, lacking, expected) in [
            ("it has had no time", None, 4, 10..13, vec![]),
            ("nobody calls", None, 5, 10..13, vec![10, 11]),
            ("it lacks only newer events", None, 5, 11..13, vec![]),
            ("it has called", Some("b"), 100, 10..13, vec![]),
            ("another has called", Some("c"), 5, 10..13, vec![]),
            ("only that other one calls", Some("c"), 60, 10..13, vec![10, 11]),
        ] {
            let mut pushes = Pushes::default();
            assert_eq!(compare(&mut pushes, 0, 10..11), [0; 0]);
            caller.inspect(|it| pushes.note_call(&(*it).into(), at(1)));
            assert_eq!(compare(&mut pushes, seconds, lacking), expected, "{story}");
        }
    }

    #[test]
    fn later_events_go_at_once_until_it_calls() {
        let mut pushes = Pushes::default();
        compare(&mut pushes, 0, 10..13);
        assert_eq!(compare(&mut pushes, 5, 10..13), [10, 11]);
        assert_eq!(compare(&mut pushes, 5, 12..13), [12]);
        assert_eq!(compare(&mut pushes, 6, 13..14), [13]);
        pushes.note_call(&"b".into(), at(7));
        assert_eq!(compare(&mut pushes, 8, 14..15), [0; 0]);
    }

    #[test]
    fn what_it_does_not_take_holds_up_nothing_and_is_repeated_ever_more_rarely() {
        let mut pushes = Pushes::default();
        let offers = Vec::from_iter((0..3600).map(|second| compare(&mut pushes, second, 10..13)));
        let count = |event| offers.iter().filter(|it| it.contains(&event)).count();
        assert!((5..15).contains(&count(10)) && count(12) == count(10), "{}", count(10));
    }

    #[test]
    fn no_more_servers_are_watched_than_a_room_has_contacts() {
        let mut pushes = Pushes::default();
        for number in 0..2 * MAX_CONTACTS {
            pushes.note_comparison(&format!("s{number}").as_str().into(), Position::FIRST, at(0));
        }
        assert_eq!(pushes.silent.len(), MAX_CONTACTS);
    }
}
