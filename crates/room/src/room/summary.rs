//! Summaries: all that a restart needs of a run of records, in a third of their bytes and with no
//! event to parse.
//!
//! ```text
//! summary link = kind previous summary       the places of the last link or 0, and of its summary
//! summary      = kind end largest names item*
//! item         = tag skipped ...             `skipped` places lie between this record and the last
//! ```
//!
//! | Tag | Then | For |
//! |---|---|---|
//! | resolved | the auth fields, the ID, the seal, the timestamp, the step | nearly every event |
//! | saved state, top | its event | a checkpoint, which stays unread |
//! | other | nothing | any other record, which is read from the log unless it has been removed |
//!
//! A summary holds no content, so no redaction has to change it.

use std::io;
use std::ops::RangeInclusive;

use roomstate_event::EventId;
use roomstate_event::codec::{DecodeError, Reader, Write};
use roomstate_resolve::{Edges, Event, History, Saved, World};
use roomstate_rules::{AuthFields, Mark};
use roomstate_trie::Hash;

use super::checkpoints::Checkpoints;
use crate::entry::{self, HEADER, RESOLVED, SAVED_STATE, SUMMARY, SUMMARY_LINK, TOP};
use crate::{Log, Room, RoomError};

/// How many places a summary covers: one for every eighth event, within these bounds.
const LENGTH: RangeInclusive<usize> = 32..=1024;
/// So many events are read before any is added, so that their reads of memory can overlap.
const LONGEST_RUN: usize = 128;
const OTHER: u8 = 0xff;

/// How far the log has been summarised.
#[derive(Debug, Default)]
pub(crate) struct Summaries {
    /// The place of the last link.
    pub link: u64,
    /// The first place that no summary covers.
    pub end: u64,
    /// How many events had resolved before that place.
    pub events: usize,
    pub names: Mark,
}

/// An ordinary event, as a summary has it.
pub struct Summarised {
    pub place: u64,
    pub id: EventId,
    pub seal: Hash,
    pub timestamp: i64,
    pub auth_fields: AuthFields,
    pub edges: Edges,
    pub saved: Saved,
}

/// What follows a run of ordinary events.
pub enum Next {
    MoreEvents,
    Checkpoint { kind: u8, position: u64, place: u64 },
    Other { place: u64 },
    End,
}

/// Reads the items of one summary.
pub struct Items<'a> {
    input: Reader<'a>,
    next_place: u64,
    timestamp: i64,
}

impl<L: Log> Room<L> {
    /// Writes the next summary, if the log has enough records for one.
    pub(super) fn summarise(&mut self) -> io::Result<()> {
        let (dag, out) = (&mut self.dag, &mut self.buffer);
        let Some(newest) = dag.history.len().checked_sub(1) else { return Ok(()) };
        let length = (newest / 8).clamp(*LENGTH.start(), *LENGTH.end()) as u64;
        let Summaries { link, end: start, events, names } = dag.summaries;
        let end = start + length;
        if dag.places.get(Event::from_index(newest)) < end {
            return Ok(());
        }
        out.clear();
        out.push(SUMMARY);
        out.put_varint(end);
        out.put_varint(dag.ancient.largest);
        dag.history.names().write_since(names, out);
        let mut writer = Writer { history: &dag.history, out, next_place: 0, timestamp: 0, events };
        self.log.scan_range(start..end, &mut |place, record| {
            let written = writer.add(place, record);
            written.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
        })?;
        let (events, summary) = (writer.events, self.log.append(out)?);
        out.clear();
        out.push(SUMMARY_LINK);
        out.put_varint(link);
        out.put_varint(summary);
        let (link, names) = (self.log.append(out)?, dag.history.names().mark());
        dag.summaries = Summaries { link, end, events, names };
        Ok(())
    }
}

/// The place of each summary and of its link, oldest first.
pub fn find(log: &mut impl Log) -> Result<Vec<(u64, u64)>, RoomError> {
    let (mut found, mut record) = (Vec::new(), Vec::new());
    let mut link = log.find_last(SUMMARY_LINK)?.unwrap_or(0);
    while link > 0 {
        log.read(link, &mut record)?;
        let mut input = entry::open(&record, SUMMARY_LINK)?;
        let previous = Some(input.varint()?).filter(|&previous| previous < link);
        found.push((input.varint()?, link));
        link = previous.ok_or(DecodeError("summaries are out of order"))?;
    }
    found.reverse();
    Ok(found)
}

struct Writer<'a> {
    history: &'a History,
    out: &'a mut Vec<u8>,
    next_place: u64,
    timestamp: i64,
    /// How many events had resolved before the next record.
    events: usize,
}

impl Writer<'_> {
    fn add(&mut self, place: u64, record: &[u8]) -> Result<(), RoomError> {
        let (tag, kind) = (self.out.len(), record.first().copied().unwrap_or(OTHER));
        if matches!(kind, HEADER | SUMMARY | SUMMARY_LINK) {
            return Ok(());
        }
        self.out.push(kind);
        self.out.put_varint(place - std::mem::replace(&mut self.next_place, place + 1));
        match kind {
            SAVED_STATE | TOP => {
                self.out.put_varint(Checkpoints::event_of(record, self.history)?.index() as u64)
            }
            RESOLVED | entry::ASSUMED if self.add_resolved(record)? => {}
            _ => self.out[tag] = OTHER,
        }
        Ok(())
    }

    /// Says whether the event is an ordinary one. If not, it writes nothing.
    fn add_resolved(&mut self, record: &[u8]) -> Result<bool, RoomError> {
        let (history, out) = (self.history, &mut *self.out);
        let (entry, body) = entry::read_resolved(record, history)?;
        let event = Event::from_index(self.events);
        let is_first_copy = self.events < history.len() && history.id(event) == entry.link.id;
        self.events += usize::from(is_first_copy);
        let pdu = entry.unpack_for_rules(body, history)?;
        let is_ordinary = is_first_copy && pdu.is_whole() && pdu.redacts().is_none();
        if !is_ordinary || entry.on_trust.is_some() || !history.auth_fields_at(event).write(out) {
            return Ok(false);
        }
        out.extend_from_slice([*entry.link.id.as_bytes(), entry.link.seal.0].as_flattened());
        let timestamp = history.timestamp_of(event);
        let later_by = timestamp.wrapping_sub(std::mem::replace(&mut self.timestamp, timestamp));
        out.put_varint((later_by << 1 ^ later_by >> 63) as u64);
        entry::write_step(out, &entry.edges, &entry.saved);
        Ok(true)
    }
}

impl<'a> Items<'a> {
    /// Adds a summary's names to the history. Also gives the first place that the summary does not
    /// cover, and how many entries the largest state had.
    pub fn open(record: &'a [u8], history: &mut History) -> Result<(Self, u64, u64), DecodeError> {
        let mut input = entry::open(record, SUMMARY)?;
        let (end, largest) = (input.varint()?, input.varint()?);
        history.restore_names(&mut input)?;
        Ok((Self { input, next_place: 0, timestamp: 0 }, end, largest))
    }

    /// Reads some ordinary events into `run`. `history` must have all the events before them.
    pub fn read_run(
        &mut self,
        history: &History,
        run: &mut Vec<Summarised>,
    ) -> Result<Next, DecodeError> {
        let input = &mut self.input;
        while run.len() < LONGEST_RUN {
            let Ok(tag) = input.byte() else { return Ok(Next::End) };
            let place = self.next_place.saturating_add(input.varint()?);
            self.next_place = place.saturating_add(1);
            match tag {
                RESOLVED => {}
                SAVED_STATE | TOP => {
                    return Ok(Next::Checkpoint { kind: tag, position: input.varint()?, place });
                }
                _ => return Ok(Next::Other { place }),
            }
            let auth_fields = AuthFields::read(input, history.names())?;
            let (id, seal) = (EventId::from_bytes(input.array()?), Hash(input.array()?));
            let zigzag = input.varint()?;
            let later_by = (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64);
            self.timestamp = self.timestamp.wrapping_add(later_by);
            let (edges, saved) = entry::read_step(input, history.len() + run.len())?;
            let timestamp = self.timestamp;
            run.push(Summarised { place, id, seal, timestamp, auth_fields, edges, saved });
        }
        Ok(Next::MoreEvents)
    }
}
