//! Which witnesses may be asked now, by how they have answered.

use std::collections::BTreeMap;

use roomstate_event::ServerName;

use crate::{Backoff, Random, Time, Timers};

/// After a slow answer a witness is spared for so many times as long, so that many askers together cannot keep it saturated.
const REST_AFTER_SLOW: u32 = 4;

/// The witnesses that one asker has tried. Any other may be asked.
pub(super) struct Roster {
    timers: Timers,
    witnesses: BTreeMap<ServerName, Witness>,
}

struct Witness {
    /// When each of its open questions was put.
    open: Vec<Time>,
    /// Whether its last answer missed the hedge.
    was_slow: bool,
    backoff: Backoff,
    rests_until: Time,
    /// Until when it gets only rounds for all, because it has been slow.
    spared_until: Option<Time>,
}

impl Roster {
    pub fn new(timers: Timers) -> Self {
        Self { timers, witnesses: BTreeMap::new() }
    }

    /// Forgets the witnesses that nobody wants any more, unless they are busy: their members may be back at once.
    pub fn retain(&mut self, is_wanted: impl Fn(&ServerName) -> bool) {
        self.witnesses
            .retain(|name, it| is_wanted(name) || !it.open.is_empty() || it.spared_until.is_some());
    }

    /// Whether its last question has failed.
    pub fn has_failed(&self, name: &ServerName) -> bool {
        self.witnesses.get(name).is_some_and(|it| it.backoff.failures() > 0)
    }

    /// Whether it has missed the hedge with its last answer, or with one that is still to come.
    pub fn is_slow(&self, now: Time, name: &ServerName) -> bool {
        let is_late = |at: &Time| now.since(*at) >= self.timers.feed.feed_hedge;
        self.witnesses.get(name).is_some_and(|it| it.was_slow || it.open.iter().any(is_late))
    }

    /// Whether it is slow, and has a question already or is spared after one.
    pub fn is_busy(&self, now: Time, name: &ServerName) -> bool {
        let is_taken =
            |it: &Witness| !it.open.is_empty() || it.spared_until.is_some_and(|at| now < at);
        self.is_slow(now, name) && self.witnesses.get(name).is_some_and(is_taken)
    }

    /// One that has failed rests, and then gets one question at a time.
    pub fn may_ask(&self, now: Time, name: &ServerName) -> bool {
        self.witnesses.get(name).is_none_or(|it| {
            it.backoff.failures() == 0 || it.rests_until <= now && it.open.is_empty()
        })
    }

    /// The same without the rest.
    pub fn may_ask_early(&self, name: &ServerName) -> bool {
        self.witnesses.get(name).is_none_or(|it| it.backoff.failures() == 0 || it.open.is_empty())
    }

    /// Counts each question as failed that has been open for `feed_trial`. Its answer may still come, and is used.
    pub fn expire(&mut self, now: Time, random: &mut Random) {
        for witness in self.witnesses.values_mut() {
            witness.spared_until.take_if(|at| *at <= now);
            while witness
                .open
                .first()
                .is_some_and(|at| now.since(*at) >= self.timers.feed.feed_trial)
            {
                witness.rests_until = witness.open.remove(0) + witness.backoff.fail(random);
                witness.was_slow = true;
                witness.spared_until = Some(now + self.timers.feed.feed_kept);
            }
        }
    }

    pub fn note_question(&mut self, now: Time, name: &ServerName) {
        let untried = || Witness {
            open: Vec::new(),
            was_slow: false,
            backoff: Backoff::new(&self.timers.feed.feed_witness_retry),
            rests_until: Time::ZERO,
            spared_until: None,
        };
        self.witnesses.entry(name.clone()).or_insert_with(untried).open.push(now);
    }

    /// Notes the end of the question that was put at `asked_at`. Returns whether a slow or failing witness has answered.
    pub fn note_outcome(
        &mut self,
        now: Time,
        (name, asked_at): (&ServerName, Time),
        has_answered: bool,
        random: &mut Random,
    ) -> bool {
        let was_away = self.has_failed(name) || self.is_slow(now, name);
        let Some(witness) = self.witnesses.get_mut(name) else { return false };
        let Some(index) = witness.open.iter().position(|at| *at == asked_at) else { return false };
        witness.open.remove(index);
        let took = now.since(asked_at);
        witness.was_slow = took >= self.timers.feed.feed_hedge;
        let rest = (took * REST_AFTER_SLOW).min(2 * self.timers.feed.feed_kept);
        witness.spared_until = witness.was_slow.then(|| now + rest);
        if has_answered {
            witness.backoff.reset();
        } else {
            // A question waits at a witness that lacks the heads. One should be there when they come.
            witness.rests_until = asked_at + witness.backoff.fail(random);
        }
        has_answered && was_away
    }
}
