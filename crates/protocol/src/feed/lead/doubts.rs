//! The events that a lead lists again, because of what witnesses have answered.

use std::collections::BTreeMap;

use roomstate_certificate::marks::{Level, MAX_LISTED, Mark, Question, SignedAnswer};
use roomstate_event::EventId;

use crate::{Time, Timers};

/// No witness can have more listed again than this.
const MAX_DOUBTS: usize = 2 * MAX_LISTED;

pub(super) struct Doubts {
    timers: Timers,
    events: BTreeMap<EventId, Doubt>,
}

struct Doubt {
    since: Time,
    /// It is listed in each round until then, and in one at least.
    listed_until: Option<Time>,
}

impl Doubts {
    pub fn new(timers: Timers) -> Self {
        Self { timers, events: BTreeMap::new() }
    }

    /// Whether the next round will list something again.
    pub fn are_open(&self) -> bool {
        self.events.values().any(|it| it.listed_until.is_some())
    }

    /// Compares an answer with the `first` one to the same question, which the lead takes to be whole or not. Returns
    /// whether that raises a new doubt.
    pub fn note(
        &mut self,
        now: Time,
        (question, is_whole): (&Question, bool),
        signed: &SignedAnswer,
        first: &SignedAnswer,
    ) -> bool {
        let said = |mark: &Option<Mark>| mark.map(|it| (it.judgement, it.is_in));
        let marks = question.events.iter().zip(signed.answer.marks.iter().zip(&first.answer.marks));
        let differing =
            marks.filter(|(_, (mark, first))| mark.is_none() || said(mark) != said(first));
        // What a cut list lacks is left to pages, unless it holds a move up. That member will wish for its heads.
        let holds_up = signed.answer.levels.iter().any(|it| it.level == Level::None);
        let missing = signed.missing.iter().filter(|_| is_whole || holds_up);
        let until = now + self.timers.feed.feed_round;

        let mut is_new = false;
        for (id, until) in differing.map(|it| (it.0.id, now)).chain(missing.map(|id| (*id, until)))
        {
            let has_room = self.events.len() < MAX_DOUBTS;
            if let Some(doubt) = self.events.get_mut(&id) {
                let lasts = now.since(doubt.since) < self.timers.feed.feed_doubt;
                doubt.listed_until = doubt.listed_until.max(lasts.then_some(until));
            } else if has_room {
                self.events.insert(id, Doubt { since: now, listed_until: Some(until) });
                is_new = true;
            }
        }
        is_new
    }

    /// The events for the next round, the newest doubts first. Its answers renew a doubt, or end it.
    pub fn next_list(&mut self, now: Time) -> Vec<EventId> {
        // An expired doubt stays a while, so that late answers do not raise it anew.
        let remembered = self.timers.feed.feed_doubt + self.timers.feed.feed_kept;
        self.events.retain(|_, it| now.since(it.since) < remembered);
        let mut open = Vec::new();
        for (id, doubt) in self.events.iter_mut().filter(|it| it.1.listed_until.is_some()) {
            doubt.listed_until.take_if(|until| *until <= now);
            open.push((doubt.since, *id));
        }
        open.sort_unstable_by(|a, b| b.cmp(a));
        open.into_iter().map(|it| it.1).collect()
    }
}
