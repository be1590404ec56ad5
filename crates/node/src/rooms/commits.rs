//! The stream of a room's committed events.
//!
//! The stream carries positions in the room's log, not copies of events. A listener is a cursor
//! into that log, so a slow one gets longer ranges and never misses an event.

use std::collections::VecDeque;
use std::ops::Range;

use roomstate_room::Position;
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
    pub positions: Range<Position>,
    /// Whose delivery made these events resolve. Some of them may have come earlier, and waited.
    /// It is `None` for events that were read from disk or had been postponed, and for those that
    /// a listener is very late for.
    pub source: Option<Source>,
}

impl Commit {
    /// The events' positions, one by one.
    pub fn events(&self) -> impl ExactSizeIterator<Item = Position> + use<> {
        self.positions.start.until(self.positions.end)
    }
}

/// A listener to one room's commits. It hears of every position once and in order, from the first on, and
/// starts again whenever the room has been read from disk again.
pub struct Commits {
    log: watch::Receiver<CommitLog>,
    incarnation: u64,
    position: Position,
}

impl Commits {
    pub(super) fn new(log: watch::Receiver<CommitLog>) -> Self {
        Self { log, incarnation: 0, position: Position::FIRST }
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
            self.position = Position::FIRST;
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
    end: Position,
    deliveries: VecDeque<(Range<Position>, Source)>,
}

impl CommitLog {
    /// Records a commit, and returns whether listeners have anything to hear.
    pub fn extend(
        &mut self,
        incarnation: u64,
        end: Position,
        deliveries: Vec<(Range<Position>, Source)>,
    ) -> bool {
        if incarnation != self.incarnation {
            *self = Self { incarnation, ..Self::default() };
        }
        self.deliveries.extend(deliveries);
        self.deliveries.drain(..self.deliveries.len().saturating_sub(SOURCES_KEPT));
        std::mem::replace(&mut self.end, end) != end
    }

    fn commit_at(&self, start: Position) -> Option<Commit> {
        let next = self.deliveries.partition_point(|(positions, _)| positions.end <= start);
        let (end, source) = match self.deliveries.get(next) {
            Some((positions, _)) if positions.start > start => (positions.start, None),
            Some((positions, source)) => (positions.end, Some(source.clone())),
            None => (self.end, None),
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
        let plain = |it: Commit| (it.positions.start.index()..it.positions.end.index(), it.source);
        std::iter::from_fn(|| commits.try_next()).map(plain).collect()
    }

    #[test]
    fn a_late_listener_hears_of_every_position_once() {
        let (log, receiver) = watch::channel(CommitLog::default());
        let mut commits = Commits::new(receiver);
        let length = 3 * SOURCES_KEPT;
        for position in (0..length).map(Position::new) {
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
        let [start, end] = [5, 8].map(Position::new);
        log.send_if_modified(|log| log.extend(7, end + 1, vec![(start..end, Source::Operator)]));
        assert_eq!(
            drain(&mut commits),
            [(0..5, None), (5..8, Some(Source::Operator)), (8..9, None)]
        );
        log.send_if_modified(|log| log.extend(8, Position::new(4), vec![]));
        assert_eq!(drain(&mut commits), [(0..4, None)]);
    }
}
