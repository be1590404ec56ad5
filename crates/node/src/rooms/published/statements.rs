//! A witness's answers from the published present.
//!
//! The first question about some events is a job, which merges and hashes. That result never changes,
//! so the questions that follow need only the times.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use roomstate_certificate::{At, Statement};
use roomstate_event::MAX_PREV_EVENTS;
use roomstate_federation::now;
use roomstate_protocol::Time;
use roomstate_protocol::witness::RecentParents;
use roomstate_room::Position;

use super::recent_events::RecentEvents;
use super::{Demand, Published, TIMERS};
use crate::JobError;
use crate::rooms::LiveRoom;
use crate::rooms::freshness::{
    BEHIND_WINDOW, Observation, OwnView, as_overdue, count_behind, recent_parents,
};

const MOST_ANSWERS: usize = 128;

#[derive(Default)]
pub(super) struct Questions {
    pub last: Option<Time>,
    /// The newest first.
    answers: VecDeque<Arc<Answer>>,
}

/// What a job has found out about some events.
struct Answer {
    at: At,
    positions: Vec<Position>,
    statement: Statement,
    is_overdue: bool,
    /// Whether the job has told the room that a feed depends on it.
    is_for_feed: bool,
    found_at: Time,
}

pub(super) struct Statements {
    questions: Arc<Mutex<Questions>>,
    own: OwnView,
    recent_parents: RecentParents,
    events: RecentEvents,
}

/// Keeps what a job has observed for the questions that follow.
pub(crate) fn note_question(
    room: &mut LiveRoom,
    at: &At,
    observed: &Observation,
    is_for_feed: bool,
) {
    if at.events().len() > MAX_PREV_EVENTS {
        return;
    }
    let answer = Answer {
        at: at.clone(),
        positions: room.positions(at.events()),
        statement: observed.statement.clone(),
        is_overdue: observed.is_overdue,
        is_for_feed,
        found_at: now().time,
    };
    let mut questions = room.slot::<Demand>().0.questions.lock();
    // Nothing is published for a witness that is never asked the same twice.
    if let Some(index) = questions.answers.iter().position(|it| it.at == *at) {
        let earlier = questions.answers.remove(index);
        questions.last = questions.last.max(earlier.map(|it| it.found_at));
    }
    questions.answers.retain(|it| it.is_recent());
    questions.answers.truncate(MOST_ANSWERS - 1);
    questions.answers.push_front(Arc::new(answer));
}

impl Answer {
    fn is_recent(&self) -> bool {
        now().since(self.found_at) < TIMERS.parents.idle_choice
    }
}

impl Statements {
    pub fn of(
        room: &mut LiveRoom,
        questions: Arc<Mutex<Questions>>,
        last: Option<&Self>,
    ) -> Result<Self, JobError> {
        let start = room.present().events_in_use().saturating_sub(8 * BEHIND_WINDOW);
        let events = RecentEvents::of(room, start, last.map(|it| &it.events));
        let own = OwnView::of(room)?;
        Ok(Self { questions, own, recent_parents: recent_parents(room).clone(), events })
    }
}

impl Published {
    /// What a job would observe about `at`, if one has been asked about that in the last second.
    pub fn observe(&self, at: &At, is_for_feed: bool) -> Option<Observation> {
        let Statements { questions, own, recent_parents, events } = self.statements.as_ref()?;
        let answer = questions.lock().answers.iter().find(|it| it.at == *at)?.clone();
        let Answer { positions, is_overdue, .. } = &*answer;
        let is_durable = positions.iter().all(|&it| it < self.end);
        (is_durable && answer.is_recent() && (answer.is_for_feed || !is_for_feed)).then_some(())?;
        questions.lock().last = Some(now().time);
        let walk = events.walk();
        let freshness = own.freshness(recent_parents, &walk, positions);
        let observation = Observation {
            statement: answer.statement.clone(),
            freshness: if *is_overdue { as_overdue(freshness, own.now()) } else { freshness },
            is_overdue: *is_overdue,
            behind: count_behind(positions, self.events_in_use, |it| walk.parents(it)),
            unix_ms: own.now().unix_ms as u64,
        };
        (!walk.has_left.get()).then_some(observation)
    }
}
