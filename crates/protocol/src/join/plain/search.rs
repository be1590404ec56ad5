//! The rounds in which other servers are asked for what the contact lacks, and their end.

use std::collections::BTreeSet;
use std::time::Duration;

use roomstate_event::ServerName;

use super::MAX_HOLDERS;
use crate::{Backoff, Random, Time, Timers};

/// How many servers a round asks that have not been asked since the last progress.
const MOST_NEW: usize = 256;
/// So many of the likeliest are asked in every round.
const LIKELIEST: usize = 8;
/// Once all have been asked, so many of the others are asked again in each round, in turn.
const MOST_REPEATED: usize = 16;
/// A process that was paused has seen time pass, but has asked nobody.
const LEAST_VAIN_ROUNDS: u32 = 5;

/// The search for one join's history. It lives in memory, so a restart renews its patience.
pub struct Search {
    /// The likeliest first. The contact is not among them.
    holders: Vec<ServerName>,
    /// Those that have brought nothing since the last progress.
    in_vain: BTreeSet<ServerName>,
    turn: usize,
    last_progress: Time,
    pauses: Backoff,
    patience: Duration,
    timers: Timers,
}

/// What follows a round that has brought nothing.
#[derive(Debug, PartialEq, Eq)]
pub struct Round {
    /// How long to wait before the next.
    pub pause: Duration,
    /// Whether every server has been asked in vain.
    pub has_asked_all: bool,
    /// Whether the join has stalled: all have been asked, and nothing has come for too long.
    pub has_stalled: bool,
    idle: Duration,
}

impl Round {
    /// Whether a client's join is to be given up. Unless it `is_repeatable`, a leave costs its user the way back in.
    pub fn ends_client_s_join(&self, is_repeatable: bool, timers: &Timers) -> bool {
        self.has_stalled && (is_repeatable || self.idle >= timers.join.stalled_join_kept)
    }
}

impl Search {
    /// `crossing` is how long a source's gap stays open, if the operator has named a source to follow.
    pub fn new(
        holders: Vec<ServerName>,
        crossing: Option<Duration>,
        now: Time,
        timers: Timers,
    ) -> Self {
        let patience = crossing.map_or(timers.join.plain_join_stall, |it| {
            timers.join.plain_join_outage.saturating_add(it)
        });
        let pauses = Backoff::new(&timers.matrix.plain_join_rounds);
        let mut search = Self {
            holders: Vec::new(),
            in_vain: BTreeSet::new(),
            turn: 0,
            last_progress: now,
            pauses,
            patience,
            timers,
        };
        search.prefer(holders);
        search
    }

    /// How many servers are known beside the contact.
    pub fn known(&self) -> usize {
        self.holders.len()
    }

    /// Puts some servers first: one that has just brought events, or the senders of the oldest that have come.
    pub fn prefer(&mut self, names: Vec<ServerName>) {
        let (mut seen, others) = (BTreeSet::new(), std::mem::take(&mut self.holders));
        let all = names.into_iter().chain(others).filter(|name| seen.insert(name.clone()));
        self.holders = all.take(MAX_HOLDERS).collect();
    }

    /// The servers to ask in the next round, in order.
    pub fn next_round(&mut self) -> Vec<ServerName> {
        let (likeliest, others) = self.holders.split_at(LIKELIEST.min(self.holders.len()));
        let new = others.iter().filter(|it| !self.in_vain.contains(*it)).take(MOST_NEW);
        let mut chosen = Vec::from_iter(new);
        if chosen.is_empty() && !others.is_empty() {
            let in_turn = others.iter().cycle().skip(self.turn % others.len());
            chosen.extend(in_turn.take(MOST_REPEATED.min(others.len())));
            self.turn += MOST_REPEATED;
        }
        likeliest.iter().chain(chosen).cloned().collect()
    }

    /// Notes that a server has brought nothing, whether it has answered or not.
    pub fn note_vain(&mut self, name: &ServerName) {
        self.in_vain.insert(name.clone());
    }

    /// Notes that some of the join's own past has come. New events in the room do not count.
    pub fn note_progress(&mut self, now: Time) {
        self.last_progress = now;
        self.in_vain.clear();
        self.pauses.reset();
    }

    /// Ends a round without progress. While the contact fails, the fault may well be ours, and pass.
    pub fn end_round(&mut self, is_contact_down: bool, now: Time, random: &mut Random) -> Round {
        let idle = now.since(self.last_progress);
        let shortest = *self.timers.matrix.plain_join_rounds.start();
        if !self.holders.iter().all(|it| self.in_vain.contains(it)) {
            return Round { pause: shortest, has_asked_all: false, has_stalled: false, idle };
        }
        let outage = if is_contact_down { self.timers.join.plain_join_outage } else { shortest };
        let left = self.patience.max(outage).saturating_sub(idle);
        let pause = self.pauses.fail(random);
        let has_stalled = left.is_zero() && self.pauses.failures() >= LEAST_VAIN_ROUNDS;
        let pause = if left.is_zero() { pause } else { pause.min(left.max(shortest)) };
        Round { pause, has_asked_all: true, has_stalled, idle }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::SeedableRng;

    use super::*;

    fn search(servers: usize, crossing: Option<Duration>) -> Search {
        let holders = (0..servers).map(|it| it.to_string().into()).collect();
        Search::new(holders, crossing, Time::ZERO, Timers::DEFAULT)
    }

    /// Runs rounds in which nobody has anything. Returns the second of the stall, and how often each was asked.
    fn until_stalled(
        search: &mut Search,
        from_s: u64,
        is_contact_down: impl Fn(u64) -> bool,
    ) -> (u64, BTreeMap<ServerName, usize>) {
        let (mut random, mut asked) = (Random::seed_from_u64(1), BTreeMap::new());
        let mut now = Time::ZERO + Duration::from_secs(from_s);
        loop {
            for name in search.next_round() {
                search.note_vain(&name);
                *asked.entry(name).or_default() += 1;
            }
            let second = now.since(Time::ZERO).as_secs();
            let round = search.end_round(is_contact_down(second), now, &mut random);
            if round.has_stalled {
                return (second, asked);
            }
            now = now + round.pause;
        }
    }

    #[test]
    fn no_join_stalls_before_every_server_was_asked_and_few_are_asked_often() {
        for servers in [0, 1, 9, 100, 4000] {
            let (second, asked) = until_stalled(&mut search(servers, None), 0, |_| false);
            assert_eq!((second, asked.len()), (120, servers));
            let requests: usize = asked.values().sum();
            assert!(requests <= servers + 400, "{requests} requests to {servers} servers");
        }
    }

    #[test]
    fn an_outage_a_source_and_progress_each_put_the_stall_off() {
        let stall = |search: &mut Search, from_s, down_until_s| {
            until_stalled(search, from_s, |second| second < down_until_s).0
        };
        assert_eq!(stall(&mut search(3, None), 0, u64::MAX), 600);
        assert!((300..=360).contains(&stall(&mut search(3, None), 0, 300)));
        assert_eq!(stall(&mut search(3, Some(Duration::from_secs(30))), 0, 0), 630);
        let mut slow = search(3, None);
        stall(&mut slow, 0, 0);
        slow.note_progress(Time::ZERO + Duration::from_secs(1000));
        assert_eq!(stall(&mut slow, 1000, 0), 1120);
        let (_, asked) = until_stalled(&mut search(3, None), 5000, |_| false);
        assert!(asked.values().all(|it| *it == LEAST_VAIN_ROUNDS as usize));
    }

    #[test]
    fn a_stalled_join_that_has_used_up_an_invite_is_kept_for_an_hour() {
        let mut search = search(0, None);
        let mut random = Random::seed_from_u64(1);
        until_stalled(&mut search, 0, |_| false);
        for (second, ends) in [(120, [true, false]), (3599, [true, false]), (3600, [true, true])] {
            let now = Time::ZERO + Duration::from_secs(second);
            let round = search.end_round(false, now, &mut random);
            assert_eq!(
                [true, false].map(|it| round.ends_client_s_join(it, &Timers::DEFAULT)),
                ends
            );
        }
    }

    #[test]
    fn a_preferred_server_is_asked_first_and_the_rest_take_turns_for_ever() {
        let mut search = search(100, None);
        search.prefer(vec!["77".into(), "new".into()]);
        assert_eq!(search.next_round()[..3].join(" "), "77 new 0");
        until_stalled(&mut search, 0, |_| false);
        let again = BTreeSet::from_iter((0..6).flat_map(|_| search.next_round()));
        assert_eq!(again.len(), 101);
    }
}
