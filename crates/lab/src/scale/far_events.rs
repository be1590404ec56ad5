//! Drives a resident's real `MergeQueue`, in which far events wait for their merge and its hashing.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::channel::oneshot;
use roomstate_protocol::Time;
use roomstate_protocol::budget::Account;
use roomstate_protocol::merges::{Line, MergeQueue};

use super::room::{EventIndex, Events};

/// The far events that wait at one resident.
#[derive(Default)]
pub struct FarEvents {
    jobs: RefCell<MergeQueue<EventIndex>>,
    /// For as long again as one has taken, the next may be on its way.
    busy_until: Cell<Time>,
    listeners: RefCell<Vec<oneshot::Sender<()>>>,
}

impl FarEvents {
    /// Asks for an event's turn.
    pub fn ask(&self, events: &Events, event: EventIndex) {
        let (line, mut jobs) = (line_of(events, event), self.jobs.borrow_mut());
        if !jobs.line(&line).any(|&it| it == event) {
            jobs.push(line, event);
        }
    }

    /// Whether another far event of this one's origin is waiting.
    pub fn has_line_of(&self, events: &Events, event: EventIndex) -> bool {
        self.jobs.borrow().line(&line_of(events, event)).next().is_some()
    }

    pub fn current(&self) -> Option<EventIndex> {
        self.jobs.borrow().current().copied()
    }

    /// Ends the current turn, which has lasted so long.
    pub fn finish(&self, now: Time, lasted: Duration) {
        self.jobs.borrow_mut().finish();
        self.busy_until.set(now + lasted);
        self.listeners.take();
    }

    /// Waits until the current turn has ended.
    pub async fn next_turn(&self) {
        let (listener, ended) = oneshot::channel();
        self.listeners.borrow_mut().push(listener);
        let _ = ended.await;
    }

    pub fn is_busy(&self, now: Time) -> bool {
        self.current().is_some() || now < self.busy_until.get()
    }
}

fn line_of(events: &Events, event: EventIndex) -> Line {
    Line::Origin(Account::scarcest(&events.get(event).origin()))
}
