//! A request that is repeated until it succeeds, and the clock that such waits are held against.

use std::cell::Cell;

use super::Failure;
use crate::{Backoff, Now, Random, Time, Timers};

/// The present, and the earliest later time that anybody has asked about.
#[derive(Debug)]
pub(super) struct Clock {
    pub now: Now,
    next: Cell<Option<Time>>,
}

/// One request to one server.
#[derive(Debug)]
pub(super) struct Request {
    state: State,
    backoff: Backoff,
    /// The last failure, unless a success has followed it.
    pub failure: Option<Failure>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Due(Time),
    /// The request was sent at this time.
    InFlight(Time),
    Ended,
}

impl Clock {
    pub fn at(now: Now) -> Self {
        Self { now, next: Cell::new(None) }
    }

    /// Whether `time` has come. If it has not, the state machine is woken then.
    pub fn has_reached(&self, time: Time) -> bool {
        if time > self.now.time {
            self.next.set(Some(self.next.get().map_or(time, |next| next.min(time))));
        }
        time <= self.now.time
    }

    pub fn next_timeout(&self) -> Option<Time> {
        self.next.get()
    }
}

impl Request {
    /// A request that is due at once.
    pub fn new(timers: &Timers) -> Self {
        let backoff = Backoff::new(&timers.join.join_retry);
        Self { state: State::Due(Time::ZERO), backoff, failure: None }
    }

    /// Whether the request should be sent now. It then counts as in flight.
    pub fn take_if_due(&mut self, clock: &Clock) -> bool {
        let is_due = matches!(self.state, State::Due(time) if clock.has_reached(time));
        if is_due {
            self.state = State::InFlight(clock.now.time);
        }
        is_due
    }

    /// Notes that the request has succeeded or is withdrawn.
    pub fn end(&mut self) {
        (self.state, self.failure) = (State::Ended, None);
    }

    /// Notes a failure, and schedules the next try unless the failure is final.
    pub fn fail(&mut self, failure: Failure, now: Now, random: &mut Random) {
        self.state = match failure.retry_after() {
            Some(hint) => State::Due(now.time + hint + self.backoff.fail(random)),
            None => State::Ended,
        };
        self.failure = Some(failure);
    }

    /// Like [`fail`](Self::fail), but the request is repeated after any failure.
    pub fn fail_for_now(&mut self, failure: Failure, now: Now, random: &mut Random) {
        let hint = failure.retry_after().unwrap_or_default();
        self.state = State::Due(now.time + hint + self.backoff.fail(random));
        self.failure = Some(failure);
    }

    /// Makes a request that has succeeded or was withdrawn due again.
    pub fn repeat(&mut self) {
        if self.state == State::Ended && self.failure.is_none() {
            self.state = State::Due(Time::ZERO);
        }
    }

    pub fn is_in_flight(&self) -> bool {
        self.sent_at().is_some()
    }

    /// When it was sent, if it is in flight.
    pub fn sent_at(&self) -> Option<Time> {
        if let State::InFlight(since) = self.state { Some(since) } else { None }
    }

    /// Whether the server has yet to give any answer, good or bad.
    pub fn is_unanswered(&self) -> bool {
        self.state != State::Ended && self.failure.is_none()
    }

    pub fn has_failed_for_good(&self) -> bool {
        self.state == State::Ended && self.failure.is_some()
    }
}
