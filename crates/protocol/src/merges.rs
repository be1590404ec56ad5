//! Whose turn it is for work that takes long, and how much of it may be left waiting.
//!
//! Whoever sends an event chooses its parents, so anybody in a room can ask for a large merge, or
//! for a state that takes seconds to hash. A room does such work in one queue. The numbers are
//! those of the rules in `docs/protocol/present-state.md`.

use std::collections::VecDeque;

use crate::admission::Source;
use crate::budget::{Account, RELAY_DIVISOR};

/// How many lines are remembered to have had a turn.
const MOST_REMEMBERED: usize = 256;

/// The jobs that share one turn.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Line {
    /// The events of one origin.
    Origin(Account),
    /// Questions. Anybody may ask them, so they get one turn together.
    Questions,
    /// A question to a witness about an old state. No newcomer's question waits behind those.
    OldQuestion,
}

/// A room's waiting jobs. The next turn goes to the line whose last is longest ago, and to its oldest job (rule 11).
/// So an origin that seldom asks waits for one job, however many others keep asking.
#[derive(Debug)]
pub struct MergeQueue<J> {
    /// The line whose turn it is comes first. None is empty.
    lines: VecDeque<(Line, VecDeque<J>)>,
    /// The lines that have had a turn, the latest last.
    served: VecDeque<Line>,
}

impl<J> Default for MergeQueue<J> {
    fn default() -> Self {
        Self { lines: VecDeque::new(), served: VecDeque::new() }
    }
}

impl<J> MergeQueue<J> {
    /// Adds a job at the end of its line.
    pub fn push(&mut self, line: Line, job: J) {
        match self.lines.iter_mut().find(|(it, _)| *it == line) {
            Some((_, jobs)) => jobs.push_back(job),
            None => self.lines.push_back((line, VecDeque::from([job]))),
        }
    }

    /// The jobs that wait in a line.
    pub fn line(&self, line: &Line) -> impl Iterator<Item = &J> {
        self.lines.iter().filter(move |(it, _)| it == line).flat_map(|(_, jobs)| jobs)
    }

    /// The lines that have a job waiting, beginning with the one whose turn it is.
    pub fn lines(&self) -> impl Iterator<Item = &Line> {
        self.lines.iter().map(|(line, _)| line)
    }

    /// The job whose turn it is. It keeps the turn until it is [finished](Self::finish).
    pub fn current(&self) -> Option<&J> {
        self.lines.front()?.1.front()
    }

    /// Removes the current job, and gives the turn to the next line.
    pub fn finish(&mut self) {
        if let Some((line, mut jobs)) = self.lines.pop_front() {
            jobs.pop_front();
            self.served.retain(|it| *it != line);
            self.served.push_back(line.clone());
            self.served.drain(..self.served.len().saturating_sub(MOST_REMEMBERED));
            self.lines.extend((!jobs.is_empty()).then_some((line, jobs)));
        }
        let last_turn =
            |&place: &usize| self.served.iter().position(|it| *it == self.lines[place].0);
        if let Some(next) = (0..self.lines.len()).min_by_key(last_turn) {
            self.lines.make_contiguous()[..=next].rotate_right(1);
        }
    }
}

/// The merges that one deliverer has left waiting in a room, and those of all deliverers.
///
/// Work is counted in the state events that a merge can put in conflict. An allowance in bytes would let one
/// second of sending leave hours of it.
#[derive(Clone, Copy, Debug, Default)]
pub struct WaitingWork {
    /// That of the deliverer's address, or of its name if we know none.
    pub own: u64,
    /// That of the whole room.
    pub all: u64,
}

impl WaitingWork {
    /// At most a second or two of merging and hashing.
    const PER_ADDRESS: u64 = 1 << 19;
    const ALWAYS_PER_ADDRESS: u64 = Self::PER_ADDRESS / 8;
    const PER_ROOM: u64 = 8 * Self::PER_ADDRESS;

    /// Counts one merge.
    pub fn add(&mut self, work: u64, is_own: bool) {
        self.own += work * u64::from(is_own);
        self.all += work;
    }

    /// Whether the deliverer may add a merge. One that has little waiting always may, so that every
    /// merge gets in some time, whatever the others send.
    pub fn has_room(self, source: &Source) -> bool {
        // An honest relay passes on what several hostile addresses have got in at its end.
        let share = if matches!(source, Source::Pushed(_)) { 1 } else { RELAY_DIVISOR.into() };
        self.own < Self::ALWAYS_PER_ADDRESS
            || self.own < share * Self::PER_ADDRESS && self.all < Self::PER_ROOM
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn origin(name: &str) -> Line {
        Line::Origin(Account::Name(name.into()))
    }

    fn drain(mut queue: MergeQueue<u32>) -> Vec<u32> {
        let next = || queue.current().copied().inspect(|_| queue.finish());
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn a_job_waits_for_one_job_of_each_other_line_at_most() {
        let mut queue = MergeQueue::default();
        (100..200).for_each(|job| queue.push(origin("eve"), job));
        (200..300).for_each(|job| queue.push(Line::Questions, job));
        queue.push(origin("ada"), 1);
        assert_eq!(drain(queue)[..5], [100, 200, 1, 101, 201]);
    }

    #[test]
    fn an_origin_that_seldom_asks_goes_before_those_that_keep_asking() {
        let mut queue = MergeQueue::default();
        for round in 0..2 {
            (0..8).for_each(|job| queue.push(origin(&format!("eve{job}")), 100 + job));
            (0..8 * (1 - round)).for_each(|_| queue.finish());
        }
        queue.push(origin("ada"), 1);
        assert_eq!(drain(queue)[..3], [100, 1, 101]);
    }

    #[test]
    fn a_job_keeps_its_turn_until_it_is_finished() {
        let mut queue = MergeQueue::default();
        queue.push(origin("eve"), 1);
        queue.push(origin("ada"), 2);
        queue.push(origin("eve"), 3);
        assert_eq!(queue.current(), Some(&1));
        assert_eq!(Vec::from_iter(queue.line(&origin("eve"))), [&1, &3]);
        assert_eq!(drain(queue), [1, 2, 3]);
    }
}
