//! The stream of a room's committed events.
//!
//! The stream carries positions in the room's log, not copies of events. A listener is a cursor
//! into that log, so a slow one gets longer ranges and never misses an event.

use std::collections::VecDeque;
use std::ops::Range;

use tokio::sync::watch;

use super::Source;

/// The number of recent deliveries whose source a room remembers.
const SOURCES_KEPT: usize = 1024;

/// Events that have resolved, accepted or rejected, and are durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit {
    /// The [incarnation](super::LiveRoom::incarnation) of the room in which the positions hold.
    pub incarnation: u64,
    /// The events' positions. The range is never empty.
    pub positions: Range<usize>,
    /// Whose delivery made these events resolve. Some of them may have come earlier, and waited.
    /// It is `None` for events that were read from disk or had been postponed, and for those that
    /// a listener is very late for.
    pub source: Option<Source>,
}

/// A listener to one room's commits. It hears of every position once and in order, from 0 on, and
/// starts from 0 again whenever the room has been read from disk again.
pub struct Commits {
    log: watch::Receiver<CommitLog>,
    incarnation: u64,
    position: usize,
}

impl Commits {
    pub(super) fn new(log: watch::Receiver<CommitLog>) -> Self {
        Self { log, incarnation: 0, position: 0 }
    }

    /// Waits for the next events. It is cancel safe, and returns `None` once the room is gone.
    pub async fn next(&mut self) -> Option<Commit> {
        loop {
            if let Some(commit) = self.try_next() {
                return Some(commit);
            }
            self.log.changed().await.ok()?;
        }
    }

    /// The next events, if there are any already.
    pub fn try_next(&mut self) -> Option<Commit> {
        let log = self.log.borrow_and_update();
        if std::mem::replace(&mut self.incarnation, log.incarnation) != log.incarnation {
            self.position = 0;
        }
        let commit = log.commit_at(self.position)?;
        self.position = commit.positions.end;
        Some(commit)
    }
}

/// How far the room's log is durable, and who delivered its newest events.
#[derive(Default)]
pub(super) struct CommitLog {
    incarnation: u64,
    length: usize,
    deliveries: VecDeque<(Range<usize>, Source)>,
}

impl CommitLog {
    /// Records a commit, and returns whether listeners have anything to hear.
    pub fn extend(
        &mut self,
        incarnation: u64,
        length: usize,
        deliveries: Vec<(Range<usize>, Source)>,
    ) -> bool {
        if incarnation != self.incarnation {
            *self = Self { incarnation, ..Self::default() };
        }
        self.deliveries.extend(deliveries);
        self.deliveries.drain(..self.deliveries.len().saturating_sub(SOURCES_KEPT));
        std::mem::replace(&mut self.length, length) != length
    }

    fn commit_at(&self, start: usize) -> Option<Commit> {
        let next = self.deliveries.partition_point(|(positions, _)| positions.end <= start);
        let (end, source) = match self.deliveries.get(next) {
            Some((positions, _)) if positions.start > start => (positions.start, None),
            Some((positions, source)) => (positions.end, Some(source.clone())),
            None => (self.length, None),
        };
        (start < end).then_some(Commit {
            incarnation: self.incarnation,
            positions: start..end,
            source,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain(commits: &mut Commits) -> Vec<(Range<usize>, Option<Source>)> {
        std::iter::from_fn(|| commits.try_next()).map(|it| (it.positions, it.source)).collect()
    }

    #[test]
    fn a_late_listener_hears_of_every_position_once() {
        let (log, receiver) = watch::channel(CommitLog::default());
        let mut commits = Commits::new(receiver);
        let length = 3 * SOURCES_KEPT;
        for position in 0..length {
            let delivery = (position..position + 1, Source::Operator);
            log.send_if_modified(|log| log.extend(7, position + 1, vec![delivery]));
        }
        let heard = drain(&mut commits);
        assert_eq!(heard[0], (0..length - SOURCES_KEPT, None));
        assert!(heard.into_iter().flat_map(|(positions, _)| positions).eq(0..length));
    }

    #[test]
    fn a_listener_starts_again_when_the_room_is_read_again() {
        let (log, receiver) = watch::channel(CommitLog::default());
        let mut commits = Commits::new(receiver);
        log.send_if_modified(|log| log.extend(7, 9, vec![(5..8, Source::Operator)]));
        assert_eq!(
            drain(&mut commits),
            [(0..5, None), (5..8, Some(Source::Operator)), (8..9, None)]
        );
        log.send_if_modified(|log| log.extend(8, 4, vec![]));
        assert_eq!(drain(&mut commits), [(0..4, None)]);
    }
}
