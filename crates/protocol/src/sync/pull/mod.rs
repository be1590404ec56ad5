//! What to ask of one server, the *leader*, in order to get what it has and we lack.
//!
//! The leader's log says what to fetch and in which order. Nothing that would have to wait is
//! inserted, so a lying leader costs some time and leaves nothing behind. A pull takes one step at
//! a time, and its driver ends each step with an answer or an error, so it needs no timeout.

use std::ops::Range;
use std::time::Duration;

use roomstate_event::EventId;

use super::wire::{Heads, LogSummary, MAX_LISTED_IDS};
use super::{Cursor, Request, chunk};
use crate::{Now, Time};

/// Up to this many new positions are simply read. More take a search, and the room's one transfer.
pub const NEARBY: usize = 512;
/// Where to begin in a log that we have not read before, from its end.
const TAIL: usize = 256;
/// One round of so many samples finds the start in a log of millions, as nearly as is worth it.
const SAMPLES: usize = 1024;
const NEAR_ENOUGH: usize = 4096;
/// A leader that is no replica is left after so many fetches that brought nothing new. Otherwise it
/// could list the same refused events for a whole turn, as fast as we can check their signatures.
const FRUITLESS_FETCHES: usize = 8;

/// One pull from one leader.
pub struct Pull {
    theirs: LogSummary,
    /// Whether each of us lists the other as a replica.
    is_replica: bool,
    /// Every event of the leader's is wanted, even a rejected one that only its log can reveal.
    reads_whole_log: bool,
    has_more_heads: bool,
    turn_ends: Time,
    /// We hold all that the leader shares before this position.
    cursor: Option<usize>,
    /// The same, if that position is too far back to read from without a reason.
    distant_cursor: Option<usize>,
    stage: Stage,
    has_transfer: bool,
    has_asked_by_id: bool,
    /// Whether some listed event had no usable copy.
    has_gap: bool,
    /// Where the last reading of the log began, and how much further back the next would.
    start: usize,
    step_back: usize,
    inserted: usize,
    fruitless_fetches: usize,
    step: Option<Step>,
}

#[derive(Clone, PartialEq, Eq)]
enum Stage {
    /// Nothing has been read.
    Comparing,
    /// The log turns into news somewhere in this part.
    Searching(Range<usize>),
    /// This part of the log is being taken in.
    Reading(Range<usize>),
    /// The log has been read, and its forward extremities should be here.
    Checking,
}

/// What a [`Pull`] wants done next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Find out which of the leader's forward extremities we lack.
    Compare {
        /// Whether to ask for all of them, and not to rely on the newest in [`Heads`].
        lists_all: bool,
    },
    /// Ask for the room's one large transfer.
    RequestTransfer,
    /// List every `step`th ID of a part of the log, and count the first ones that we hold.
    Sample {
        /// The positions.
        part: Range<usize>,
        /// The distance between samples.
        step: usize,
    },
    /// List the IDs in a part of the log, and keep those that we lack.
    List(Range<usize>),
    /// Fetch these events and insert them in order, until the turn ends.
    Fetch(Vec<EventId>),
    /// The pull is over.
    End(Ending),
}

/// The answer to a [`Step`].
#[derive(Clone, Debug)]
pub enum Answer {
    /// The answer to [`Step::Compare`].
    Compared {
        /// The leader's forward extremities that we lack.
        lacking: Vec<EventId>,
        /// Our own log.
        ours: LogSummary,
    },
    /// Whether [`Step::RequestTransfer`] was granted.
    Granted(bool),
    /// The count for [`Step::Sample`].
    Sampled(usize),
    /// The answer to [`Step::List`].
    Listed {
        /// The IDs that we lack, in the log's order.
        lacking: Vec<EventId>,
        /// Whether we hold the first that was listed.
        knows_first: bool,
    },
    /// The answer to [`Step::Fetch`].
    Fetched {
        /// The number of events that were new.
        inserted: usize,
        /// How it ended.
        result: Fetched,
    },
}

/// How a [`Step::Fetch`] has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fetched {
    /// The room has taken or refused every event.
    All,
    /// The room has taken or refused every event, except those that nobody had a usable copy of,
    /// and their descendants.
    AllButUnusable,
    /// The same, except far events that have yet to have their turn, and their descendants.
    AllButFar,
    /// It stopped at an event with more missing ancestors than are worth asking for by ID.
    AncestorsMissing,
    /// It stopped because the turn or the lease had ended, or our own room was busy.
    Interrupted,
}

/// How a [`Pull`] has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// We hold all that the leader had.
    UpToDate,
    /// It has more, but it is another server's turn.
    Later,
    /// We hold all that it had, but for far events that have yet to have their turn, and their descendants.
    FarEventsLeft,
    /// It does not deliver what it claims to have, for this reason.
    Failed(&'static str),
}

impl Pull {
    /// Begins to pull from a server that has answered with `theirs`. After a `turn` another server
    /// may lead, so that one which is slow on purpose does not set the pace.
    pub fn new(now: Now, request: &Request, theirs: &Heads, turn: Duration) -> Self {
        let LogSummary { epoch, length, .. } = theirs.log;
        let is_replica = request.is_replica && theirs.shares_rejected;
        let reads_whole_log = is_replica && request.is_after_loss;
        let cursor = request.cursor.filter(|it| it.epoch == epoch && it.position <= length);
        // Gossip has most likely brought all that the leader has got since a distant cursor.
        let is_near = |position: &usize| length - position <= NEARBY;
        let cursor = cursor.map(|it| it.position);
        let distant_cursor = cursor.filter(|&it| it > 0 && length - it <= MAX_LISTED_IDS);
        let cursor = cursor.filter(|it| reads_whole_log || is_near(it));
        let mut pull = Self {
            theirs: theirs.log,
            is_replica,
            reads_whole_log,
            has_more_heads: theirs.has_more_heads,
            turn_ends: now.time + turn,
            cursor,
            distant_cursor,
            stage: Stage::Comparing,
            has_transfer: false,
            has_asked_by_id: false,
            has_gap: false,
            start: length,
            step_back: chunk::MAX_EVENTS,
            inserted: 0,
            fruitless_fetches: 0,
            step: None,
        };
        pull.step = Some(match cursor.filter(is_near) {
            Some(position) => pull.read_from(position),
            None => pull.compare(),
        });
        pull
    }

    /// The next step. There is one after [`new`](Self::new) and after each answer.
    pub fn poll_action(&mut self) -> Option<Step> {
        self.step.take()
    }

    /// Takes in the answer to the last step.
    pub fn handle(&mut self, now: Now, answer: Answer) {
        let step = match answer {
            Answer::Compared { lacking, ours } => self.after_comparing(lacking, ours),
            Answer::Granted(false) => Step::End(Ending::Later),
            Answer::Granted(true) => self.begin_transfer(),
            Answer::Sampled(known) => self.after_sampling(known),
            Answer::Listed { lacking, knows_first } => self.after_listing(lacking, knows_first),
            Answer::Fetched { inserted, result } => {
                self.fruitless_fetches += usize::from(inserted == 0 && !self.is_replica);
                match self.fruitless_fetches {
                    ..FRUITLESS_FETCHES => self.after_fetching(inserted, result),
                    _ => Step::End(Ending::Failed("it keeps listing events that bring nothing")),
                }
            }
        };
        // Even a slow first list is followed by some fetching, so that every turn makes progress.
        let is_last = matches!(step, Step::End(_) | Step::Fetch(_) | Step::Compare { .. });
        self.step = Some(match is_last || now.time < self.turn_ends {
            true => step,
            false if self.inserted > 0 || self.is_replica => Step::End(Ending::Later),
            false => Step::End(Ending::Failed("it has brought nothing in a whole turn")),
        });
    }

    /// When a [`Step::Fetch`] is to stop asking for more.
    pub fn turn_ends(&self) -> Time {
        self.turn_ends
    }

    /// How far the leader's log need not be read again.
    pub fn cursor(&self) -> Option<Cursor> {
        self.cursor.map(|position| Cursor { epoch: self.theirs.epoch, position })
    }

    /// Whether this is the room's one large transfer.
    pub fn has_transfer(&self) -> bool {
        self.has_transfer
    }

    /// The number of new events so far.
    pub fn inserted(&self) -> usize {
        self.inserted
    }

    fn compare(&mut self) -> Step {
        let has_read_all = self.cursor == Some(self.theirs.length);
        Step::Compare { lists_all: self.has_more_heads && !has_read_all }
    }

    fn after_comparing(&mut self, lacking: Vec<EventId>, ours: LogSummary) -> Step {
        let LogSummary { length, digest, .. } = self.theirs;
        let is_same = (length, digest) == (ours.length, ours.digest);
        // A replica's rejected events are no ancestors of its forward extremities.
        let lacks_others = match self.reads_whole_log {
            true => !is_same && self.cursor != Some(length),
            false => self.is_replica && !is_same && length >= ours.length,
        };
        if lacking.is_empty() && !lacks_others {
            // Without a cursor a comparison takes one request, so a cursor must save some work.
            if self.stage == Stage::Checking || self.has_more_heads || self.reads_whole_log {
                self.cursor = Some(length);
            }
            return Step::End(Ending::UpToDate);
        }
        match self.stage {
            Stage::Comparing if self.reads_whole_log => self.read_whole_log(),
            Stage::Comparing => {
                // In a heal, the leader's few new events lie scattered among our own backlog in its log.
                self.cursor = self.distant_cursor.filter(|_| !lacking.is_empty());
                self.read_from(self.cursor.unwrap_or(length.saturating_sub(TAIL)))
            }
            _ if self.has_gap => Step::End(Ending::Failed("some events have no usable copy")),
            _ if !self.has_asked_by_id && (1..=NEARBY).contains(&lacking.len()) => {
                self.has_asked_by_id = true;
                Step::Fetch(lacking)
            }
            _ => self.look_further_back(),
        }
    }

    fn read_whole_log(&mut self) -> Step {
        let start = *self.cursor.get_or_insert(0);
        if self.theirs.length - start > NEARBY && !self.has_transfer {
            return Step::RequestTransfer;
        }
        self.read_from(start)
    }

    fn look_further_back(&mut self) -> Step {
        if self.start == 0 || self.reads_whole_log {
            // A digest may have had us skip too much, so the next reading takes nothing for held.
            self.cursor = self.reads_whole_log.then_some(0);
            return Step::End(Ending::Failed("its log lacks events that it claims to have"));
        }
        self.cursor = None;
        if !self.has_transfer {
            return Step::RequestTransfer;
        }
        // Samples can miss a lone event.
        let start = self.start.saturating_sub(self.step_back);
        self.step_back = self.step_back.saturating_mul(8);
        self.read_from(start)
    }

    fn begin_transfer(&mut self) -> Step {
        self.has_transfer = true;
        if self.reads_whole_log {
            self.read_whole_log()
        } else {
            self.search(0..self.theirs.length)
        }
    }

    /// Narrows down, by evenly spaced samples, where the leader's log turns into news.
    fn search(&mut self, part: Range<usize>) -> Step {
        if part.len() <= NEAR_ENOUGH {
            return self.read_from(part.start);
        }
        self.stage = Stage::Searching(part.clone());
        Step::Sample { step: part.len().div_ceil(SAMPLES), part }
    }

    fn after_sampling(&mut self, known: usize) -> Step {
        let Stage::Searching(part) = &self.stage else { return self.compare() };
        let step = part.len().div_ceil(SAMPLES);
        let start =
            part.start.saturating_add(known.saturating_sub(1).saturating_mul(step)).min(part.end);
        self.search(start..start.saturating_add(step).min(part.end))
    }

    fn read_from(&mut self, start: usize) -> Step {
        self.start = start;
        self.read_next(start)
    }

    fn read_next(&mut self, start: usize) -> Step {
        let part = start..start.saturating_add(MAX_LISTED_IDS).min(self.theirs.length);
        if part.is_empty() {
            self.stage = Stage::Checking;
            return self.compare();
        }
        self.stage = Stage::Reading(part.clone());
        Step::List(part)
    }

    fn after_listing(&mut self, lacking: Vec<EventId>, knows_first: bool) -> Step {
        let Stage::Reading(part) = &self.stage else { return self.compare() };
        // A tail that is all news is the end of a backlog, and would be checked in vain.
        let is_guess = self.cursor.is_none() && !self.has_transfer && part.start > 0;
        let is_backlog = !self.has_transfer && lacking.len() > NEARBY;
        if is_backlog || is_guess && !knows_first && 2 * lacking.len() > part.len() {
            return self.look_further_back();
        }
        if lacking.is_empty() { self.after_fetching(0, Fetched::All) } else { Step::Fetch(lacking) }
    }

    fn after_fetching(&mut self, inserted: usize, result: Fetched) -> Step {
        self.inserted += inserted;
        self.has_gap |= result == Fetched::AllButUnusable;
        match (result, self.stage.clone()) {
            (Fetched::Interrupted, _) => Step::End(Ending::Later),
            (Fetched::AllButFar, Stage::Reading(part)) if part.end < self.theirs.length => {
                Step::End(Ending::Later)
            }
            (Fetched::AllButFar, _) => Step::End(Ending::FarEventsLeft),
            (Fetched::AncestorsMissing, _) => self.look_further_back(),
            (_, Stage::Reading(part)) => {
                if self.cursor == Some(part.start) && !self.has_gap {
                    self.cursor = Some(part.end);
                }
                self.read_next(part.end)
            }
            _ => self.compare(),
        }
    }
}

#[cfg(test)]
mod tests;
