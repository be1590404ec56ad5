//! Getting a room back from its log, without checking a signature or resolving a merge.

use std::io;
use std::ops::Range;

use hashbrown::HashMap;
use roomstate_event::EventId;
use roomstate_event::codec::DecodeError;
use roomstate_resolve::Event;

use super::Dag;
use super::checkpoints::Checkpoints;
use super::summary::{self, Items, Next, Summaries, Summarised};
use crate::{Log, Room, RoomError, entry};

/// A room on its way back from its log.
pub struct Restoring {
    dag: Dag,
    /// The places of the waiting events.
    waiting: Vec<u64>,
    /// The events that a second record, with a whole copy, may follow.
    redacted: HashMap<EventId, Event>,
}

impl<L: Log> Room<L> {
    /// The room that wrote `log`. Most records are not read, but taken from their summaries.
    pub fn restore(mut log: L) -> Result<Self, RoomError> {
        Self::finish_restoring(Restoring::read(&mut log)?, log)
    }

    /// The same, for a log that has been read already, and whose records have not changed since.
    pub fn finish_restoring(read: Restoring, log: L) -> Result<Self, RoomError> {
        let Restoring { dag, waiting, .. } = read;
        if dag.history.is_empty() {
            return Err(NO_ROOM.into());
        }
        let mut room = Self { log, dag, buffer: Vec::new() };
        room.dag.checkpoints.note_restored(room.dag.history.len());
        for place in waiting {
            let pdu = room.read_waiting(place)?;
            if room.position(&pdu.id()).is_some() {
                return Err(DecodeError("an event waits though it is resolved").into());
            }
            match room.dag.history.find_edges(&pdu) {
                Ok(_) => room.dag.postpone(pdu.id(), place),
                Err(missing) => room.dag.begin_waiting(&pdu, place, missing),
            }
        }
        room.erase_again()?;
        Ok(room)
    }
}

/// After a repair, the header may not be in the very first place.
const HEADER_PLACES: Range<u64> = 0..4;
const NO_ROOM: DecodeError = DecodeError("the log holds no room");

impl Restoring {
    /// Does nearly all the work of [`Room::restore`], and writes nothing.
    pub fn read(log: &mut impl Log) -> Result<Self, RoomError> {
        // Summaries only save time. If they are of no use, the records themselves are read.
        let mut room = Self::from_summaries(log).or_else(|_| Self::from_records(log))?;
        room.dag.history.finish_restoring();
        Ok(room)
    }

    fn new(header: &[u8]) -> Result<Self, RoomError> {
        let dag = Dag::new(&entry::read_header(header)?);
        Ok(Self { dag, waiting: Vec::new(), redacted: HashMap::new() })
    }

    fn from_records(log: &mut impl Log) -> Result<Self, RoomError> {
        let mut room = None::<Self>;
        log.scan(&mut |place, record| {
            match &mut room {
                None => Self::new(record).map(|new| room = Some(new)),
                Some(room) => room.add_record(place, record),
            }
            .map_err(invalid_data)
        })?;
        Ok(room.ok_or(NO_ROOM)?)
    }

    fn from_summaries(log: &mut impl Log) -> Result<Self, RoomError> {
        let (summaries, mut record) = (summary::find(log)?, Vec::new());
        summaries.first().ok_or(NO_ROOM)?;
        log.scan_range(HEADER_PLACES, &mut |_, found| {
            if found.first() == Some(&entry::HEADER) {
                record = found.into();
            }
            Ok(())
        })?;
        let mut room = Self::new(&record)?;
        for (place, link) in summaries {
            log.read(place, &mut record)?;
            room.add_summary(&record, link, log)?;
        }
        log.scan_range(room.dag.summaries.end..u64::MAX, &mut |place, record| {
            room.add_record(place, record).map_err(invalid_data)
        })?;
        Ok(room)
    }

    fn add_summary(
        &mut self,
        record: &[u8],
        link: u64,
        log: &mut impl Log,
    ) -> Result<(), RoomError> {
        let (mut items, end, largest) = Items::open(record, &mut self.dag.history)?;
        let names = self.dag.history.names().mark();
        let mut run = Vec::new();
        loop {
            let (next, dag) = (items.read_run(&self.dag.history, &mut run)?, &mut self.dag);
            let cited = run.iter().flat_map(|it| &it.edges.auth).copied();
            dag.history.expect_restoring(cited);
            for Summarised { place, id, seal, timestamp, auth_fields, edges, saved } in
                run.drain(..)
            {
                let event =
                    dag.history.restore_fields(id, timestamp, auth_fields, &edges, &saved)?;
                dag.seals.push(seal);
                dag.places.set(event, place);
            }
            match next {
                Next::MoreEvents => {}
                Next::End => break,
                Next::Checkpoint { kind, position, place } => {
                    dag.checkpoints.note(kind, entry::event_at(position, &dag.history)?, place)
                }
                Next::Other { place } => {
                    let mut added = Ok(());
                    log.scan_range(place..place.saturating_add(1), &mut |_, record| {
                        added = self.add_record(place, record);
                        Ok(())
                    })?;
                    added?;
                }
            }
        }
        let dag = &mut self.dag;
        dag.ancient.largest = dag.ancient.largest.max(largest);
        dag.summaries = Summaries { link, end, events: dag.history.len(), names };
        Ok(())
    }

    fn add_record(&mut self, place: u64, record: &[u8]) -> Result<(), RoomError> {
        let dag = &mut self.dag;
        match record.first() {
            Some(&entry::WAITING) => self.waiting.push(place),
            Some(&entry::JUDGEMENT) => {
                dag.note_judgement(entry::read_judgement(record, &dag.history)?)
            }
            Some(&(entry::SUMMARY | entry::SUMMARY_LINK)) => {}
            Some(&kind @ (entry::SAVED_STATE | entry::TOP)) => {
                dag.checkpoints.note(kind, Checkpoints::event_of(record, &dag.history)?, place)
            }
            _ => self.add_resolved(place, record)?,
        }
        Ok(())
    }

    fn add_resolved(&mut self, place: u64, record: &[u8]) -> Result<(), RoomError> {
        let dag = &mut self.dag;
        let (entry, body) = entry::read_resolved(record, &dag.history)?;
        let pdu = entry.unpack_for_rules(body, &dag.history)?;
        if let Some(event) = self.redacted.remove(&entry.link.id) {
            dag.note_copy(event, place, &pdu);
            return Ok(());
        }
        let event = match &entry.on_trust {
            Some(on_trust) => dag.restore_assumed(&pdu, &entry, on_trust)?,
            None => dag.history.restore(&pdu, &entry.edges, &entry.saved)?,
        };
        dag.ancient.largest = dag.ancient.largest.max(entry.roots.entries);
        dag.note(event, entry.link.seal, place, &pdu);
        dag.disregard_if_unchecked(event, &entry);
        self.redacted.extend((!pdu.is_whole()).then(|| (pdu.id(), event)));
        Ok(())
    }
}

fn invalid_data(error: RoomError) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
