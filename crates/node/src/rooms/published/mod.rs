//! The present as one immutable value, which is read without waiting for the room's thread or its disk.
//!
//! 1. It is made with a commit, and published once that is durable, before the commit's replies. So it
//!    shows nothing that a crash could take back, and lacks nothing that has been acknowledged.
//! 2. It answers the usual template and the usual question. Anything else is a job.
//! 3. It is made only while somebody asks, and in a tenth of the room's time. A commit that comes
//!    without a new one withdraws the old.
//! 4. It expires after a second, since time alone can change the present.

mod recent_events;
mod statements;
mod templates;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use parking_lot::Mutex;
use roomstate_federation::now;
use roomstate_protocol::{Time, Timers};
use roomstate_room::Position;

pub(crate) use self::statements::note_question;
use self::statements::{Questions, Statements};
use self::templates::{Requests, Templates};
pub(crate) use self::templates::{kept_statements, note_template};
use super::outdated::{Act, require_current};
use super::own_place::is_out;
use super::stuck::{is_stuck, may_be_stuck};
use super::{Joiner, LiveRoom};
use crate::JobError;

const TIMERS: &Timers = &Timers::DEFAULT;
/// Publishing takes one part in so many of the room's time.
const TIME_DIVISOR: u32 = 10;

/// A room's present at one commit.
pub(crate) struct Published {
    made_at: Time,
    end: Position,
    basis: Basis,
    /// About how many events templates are built on.
    pub events_in_use: usize,
    templates: Option<Templates>,
    statements: Option<Statements>,
}

/// What a job can change without adding an event.
#[derive(PartialEq)]
struct Basis {
    /// Who has lately asked for a template, and whether a question was repeated.
    demand: (Option<Joiner>, bool),
    access_version: u64,
    is_amid_backlog: bool,
}

/// What has lately been asked of a room, in jobs or not.
#[derive(Default)]
struct Demand {
    requests: Arc<Mutex<Requests>>,
    questions: Arc<Mutex<Questions>>,
}

/// What the room's thread remembers between commits.
#[derive(Default)]
struct Publisher {
    last: Option<Arc<Published>>,
    /// Until when the work so far has used up its share of time.
    paid_at: Time,
}

/// What to publish with the commit that is about to be written.
pub(super) fn prepare(room: &mut LiveRoom) -> Option<Arc<Published>> {
    room.with_slot(|publisher: &mut Publisher, room| {
        let began = now().time;
        let last = publisher.last.take();
        if last.as_ref().is_some_and(|it| it.is_unchanged(room)) {
            publisher.last = last;
        } else if publisher.paid_at < began + TIMERS.parents.idle_choice {
            publisher.last = Published::of(room, last.as_deref()).ok().flatten().map(Arc::new);
            publisher.paid_at = publisher.paid_at.max(began) + TIME_DIVISOR * now().since(began);
        }
        publisher.last.clone()
    })
}

impl Published {
    /// Rule 4.
    pub(super) fn has_expired(&self) -> bool {
        now().since(self.made_at) >= TIMERS.parents.idle_choice
    }

    fn of(room: &mut LiveRoom, last: Option<&Self>) -> Result<Option<Self>, JobError> {
        let Some(basis) = Basis::of(room)? else { return Ok(None) };
        let (joiner, is_asked) = basis.demand;
        let Demand { requests, questions } = room.slot().0;
        let (requests, questions) = (requests.clone(), questions.clone());
        let templates = joiner.and_then(|it| Templates::of(room, it, requests));
        let last = last.and_then(|it| it.statements.as_ref());
        let statements = is_asked.then(|| Statements::of(room, questions, last)).transpose()?;
        let (made_at, events_in_use) = (now().time, room.present().events_in_use());
        Ok(Some(Self { made_at, end: room.end(), basis, events_in_use, templates, statements }))
    }

    fn is_unchanged(&self, room: &mut LiveRoom) -> bool {
        self.end == room.end()
            && now().since(self.made_at) < TIMERS.parents.shared_choice
            && Basis::of(room).is_ok_and(|it| it.as_ref() == Some(&self.basis))
    }
}

impl Basis {
    /// There is none while nobody asks, or the room may offer no parents and sign no fresh time.
    fn of(room: &mut LiveRoom) -> Result<Option<Self>, JobError> {
        // During a backlog a job waits longest, so the room is then ready for the first that asks.
        let is_amid_backlog = room.present().is_amid_backlog();
        let interest = if is_amid_backlog {
            TIMERS.witness.witness_demand
        } else {
            TIMERS.parents.idle_choice
        };
        let is_recent = |at: Time| now().since(at) < interest;
        let Demand { requests, questions } = room.slot().0;
        let joiner = requests.lock().last.filter(|(_, at)| is_recent(*at)).map(|(it, _)| it);
        let demand = (joiner, questions.lock().last.is_some_and(is_recent));
        if demand == (None, false)
            || room.require_may_witness().is_err()
            || is_stuck(room)?
            || may_be_stuck(room)?
            || require_current(room, Act::OfferParents).is_err()
            || is_out(room)?
        {
            return Ok(None);
        }
        Ok(Some(Self { demand, access_version: room.present().access_version(), is_amid_backlog }))
    }
}
