//! A room's log as other servers see it.

use std::collections::{BTreeSet, HashSet};

use roomstate_event::{EventId, ServerName};
use roomstate_protocol::sync::wire::{self, Heads, LogSummary};
use roomstate_protocol::sync::{Cursor, Prefixes, Request, Withheld};
use roomstate_room::{PackedEvent, Position};

use crate::{Access, JobError, LiveRoom, Priority, RoomHandle};

/// How far back from an end of our log we look for events that another server lacks.
const MOST_SEARCHED: usize = 1 << 16;

/// What is kept beside a room's log. It is brought up to date whenever it is read.
struct Index {
    log_summary: LogSummary,
    prefixes: Prefixes,
    withheld: Withheld,
}

impl Default for Index {
    fn default() -> Self {
        Self {
            log_summary: LogSummary { epoch: rand::random(), length: 0, digest: 0 },
            prefixes: Prefixes::default(),
            withheld: Withheld::default(),
        }
    }
}

fn index(room: &mut LiveRoom) -> &Index {
    let (Index { log_summary, prefixes, withheld }, events) = room.slot::<Index>();
    let new = Position::new(log_summary.length).until(events.end());
    for position in new {
        prefixes.push(events.id_at(position));
        withheld.push(position, events.verdict_at(position).is_ok(), |it| events.parents_at(it));
    }
    (log_summary.length, log_summary.digest) = (events.len(), prefixes.digest());
    room.slot().0
}

pub(super) fn prefixes(room: &mut LiveRoom) -> Vec<u32> {
    index(room).prefixes.to_share()
}

/// Has the first reading of a replica's whole log begin after the part that we hold.
pub(super) async fn skip_held_prefix(
    room: &RoomHandle,
    request: &Request,
    theirs: &Heads,
) -> Request {
    let epoch = theirs.log.epoch;
    let is_first = request.is_after_loss && request.cursor.is_none_or(|it| it.epoch != epoch);
    if !(request.is_replica && is_first) || theirs.prefixes.is_empty() {
        return request.clone();
    }
    let theirs = theirs.clone();
    let held = move |room: &mut LiveRoom| Ok(held_prefix(room, &theirs));
    let position = room.run_admitted(Priority::Live, held).await.unwrap_or(0);
    Request { cursor: Some(Cursor { epoch, position }), ..request.clone() }
}

/// How much of the start of a replica's log has the same events as ours.
pub(super) fn held_prefix(room: &mut LiveRoom, theirs: &Heads) -> usize {
    index(room).prefixes.held_of(theirs.log.length, &theirs.prefixes)
}

pub(super) fn log_summary(room: &mut LiveRoom) -> LogSummary {
    index(room).log_summary
}

/// The newest event that another server would get from us.
pub(super) fn newest(room: &mut LiveRoom, is_replica: bool) -> Option<EventId> {
    let Index { log_summary, withheld, .. } = index(room);
    let position = (0..log_summary.length)
        .map(Position::new)
        .rfind(|it| is_replica || !withheld.contains(*it));
    position.map(|position| room.id_at(position))
}

/// The last events before `end` that `known` does not lead to, the newest first.
pub(super) fn beyond(room: &LiveRoom, end: Position, known: &[EventId]) -> Vec<Position> {
    let mut known = HashSet::<_>::from_iter(known.iter().filter_map(|id| room.position(id)));
    let is_beyond = |position: &Position| {
        let is_known = known.remove(position);
        if is_known {
            known.extend(room.parents_at(*position));
        }
        !is_known
    };
    Position::FIRST.until(end).rev().take(MOST_SEARCHED).filter(is_beyond).collect()
}

pub(super) fn waiting_digest(room: &mut LiveRoom) -> Result<u32, JobError> {
    Ok(wire::digest(0, room.acknowledged_waiting()))
}

/// The part of a room that one server may read.
pub(super) struct Reader<'a> {
    pub room: &'a mut LiveRoom,
    pub name: &'a str,
    pub is_replica: bool,
    /// If the server has been removed: the events that it may still read, with their ancestors.
    pub removed_by: Option<Vec<EventId>>,
}

impl<'a> Reader<'a> {
    /// Refuses a server that may read nothing.
    pub fn admit(room: &'a mut LiveRoom, name: &'a ServerName) -> Result<Self, JobError> {
        let removed_by = match room.present().require_some_access(name)? {
            Access::UpTo(tips) => Some(tips),
            Access::Whole | Access::WorldReadable | Access::None => None,
        };
        Ok(Self { is_replica: room.context.settings.is_replica(name), room, name, removed_by })
    }

    pub fn forward_extremities(&self) -> Vec<EventId> {
        self.removed_by.clone().unwrap_or_else(|| self.room.heads())
    }

    /// The forward extremities of when the log had this length, and perhaps some of their ancestors.
    /// A reader can catch up with those, however fast the room grows meanwhile.
    pub fn forward_extremities_at(&self, length: usize) -> Vec<EventId> {
        let (room, then) = (&*self.room, Position::new(length.min(self.room.len())));
        let mut heads = self.forward_extremities();
        if self.removed_by.is_none() && room.len() - then.index() <= wire::MAX_LISTED_IDS {
            heads.retain(|id| room.position(id) < Some(then));
            let cited = then.until(room.end()).flat_map(|event| room.prev_events_at(event));
            let cited = cited.filter(|it| {
                *it < then && room.verdict_at(*it).is_ok() && !room.is_outlier_at(*it)
            });
            heads.extend(BTreeSet::from_iter(cited).into_iter().map(|it| room.id_at(it)));
        }
        heads
    }

    pub fn log_summary(&mut self) -> LogSummary {
        let log_summary = log_summary(self.room);
        let Some(tips) = &self.removed_by else { return log_summary };
        let last = tips.iter().filter_map(|tip| self.room.position(tip)).max();
        // It is another log, in which a cursor must not outlast the removal.
        let epoch = wire::digest(log_summary.epoch, tips.iter().copied());
        LogSummary { epoch, length: last.map_or(0, |last| last.index() + 1), digest: 0 }
    }

    /// The IDs at those of the positions that it is told of.
    pub fn list(
        &mut self,
        positions: impl Iterator<Item = Position>,
    ) -> Result<Vec<EventId>, JobError> {
        positions.filter_map(|position| self.id_at(position).transpose()).collect()
    }

    /// Like [`list`](Self::list). A replica is told of the outliers too, and of no unchecked copy.
    pub fn list_stored(
        &mut self,
        positions: impl Iterator<Item = Position>,
    ) -> Result<Vec<EventId>, JobError> {
        if !self.is_replica {
            return self.list(positions);
        }
        let mut ids = Vec::new();
        for position in positions {
            ids.extend((!self.room.is_unverified_at(position)?).then(|| self.room.id_at(position)));
        }
        Ok(ids)
    }

    /// One ID for each position. Where it is not told of that one, the last sample stands in.
    pub fn sample(
        &mut self,
        positions: impl Iterator<Item = Position>,
    ) -> Result<Vec<EventId>, JobError> {
        let mut last = self.room.create_id();
        let sample = |position| {
            last = self.id_at(position)?.unwrap_or(last);
            Ok(last)
        };
        positions.map(sample).collect()
    }

    /// The copies that it gets of those of these events that it may read, until their bodies have
    /// taken `bytes_left`. Those that need no look at who reads them are not unpacked.
    pub fn events(
        &mut self,
        ids: &[EventId],
        mut bytes_left: usize,
    ) -> Result<Vec<PackedEvent>, JobError> {
        let sees_messages = self.room.present().sees_all_messages(self.name)?;
        let (mut events, mut plain) = (Vec::new(), Vec::<Position>::new());
        for id in ids {
            if !self.is_replica && self.room.is_unverified_message(id)? {
                continue;
            }
            let room = &*self.room;
            let next = plain.last().map(|last| Position::new(last.index() + 1));
            let next = next.filter(|&it| it < room.end() && room.id_at(it) == *id);
            // A replica may come to have the last copy of what is only hidden.
            let is_as_stored = self.is_replica && room.may_hide(id);
            let is_plain = |&position: &Position| {
                !is_as_stored
                    && self.removed_by.is_none()
                    && (sees_messages || room.key_at(position).is_some())
            };
            if let Some(position) = next.or_else(|| room.position(id)).filter(is_plain) {
                plain.push(position);
                continue;
            }
            events.extend(self.room.packed_events(&std::mem::take(&mut plain), &mut bytes_left)?);
            let event = match (bytes_left, is_as_stored) {
                (0, _) => None,
                (_, true) => self.room.stored_copy(id)?,
                (_, false) => self.room.present().event_for(self.name, id)?,
            };
            if let Some(event) = event
                && (self.room.keeps(id) || !crate::rooms::is_join(&event))
            {
                let event = PackedEvent::from(&event);
                bytes_left = bytes_left.saturating_sub(event.body.len());
                events.push(event);
            }
        }
        events.extend(self.room.packed_events(&plain, &mut bytes_left)?);
        Ok(events)
    }

    fn id_at(&mut self, position: Position) -> Result<Option<EventId>, JobError> {
        let id = self.room.id_at(position);
        let is_shown = match self.removed_by {
            _ if self.room.is_outlier_at(position) => false,
            _ if !self.is_replica && self.room.is_unverified_at(position)? => false,
            Some(_) => self.room.present().may_read(self.name, &id)?,
            None if self.is_replica || self.room.verdict_at(position).is_ok() => true,
            None => !index(self.room).withheld.contains(position),
        };
        Ok(is_shown.then_some(id))
    }
}
