//! Taking events in.

mod after_redaction;
mod ancient;
pub(crate) mod assuming;
mod between;
mod checkpoints;
pub(crate) mod copying;
pub(crate) mod evasion;
mod members;
pub mod moves;
pub(crate) mod proving;
pub(crate) mod queries;
mod recent;
pub(crate) mod redactions;
pub(crate) mod resets;
pub(crate) mod restore;
pub(crate) mod restrictions;
pub(crate) mod showing;
mod subjects;
mod summary;
pub(crate) mod waiting;

use std::collections::BTreeSet;
use std::io;

use roomstate_event::codec::DecodeError;
use roomstate_event::{EventError, EventId, Pdu};
use roomstate_resolve::{
    Algorithm, Edges, Event, History, Link, Outcome, Record, Roots, World, begins_room,
};
use roomstate_trie::Hash;

use self::ancient::Ancient;
use self::assuming::Assumptions;
use self::checkpoints::Checkpoints;
use self::proving::PackedRanges;
use self::recent::Recent;
use self::redactions::Redactions;
use self::subjects::Subjects;
use self::summary::Summaries;
use self::waiting::Waiting;
use crate::RoomError;
use crate::commitments::Commitments;
use crate::entry::{self, Entry};
use crate::log::Log;
use crate::places::RecordOffsets;
use crate::servers::Servers;

/// A room. It trusts its caller to have checked every event's signatures.
#[derive(Debug)]
pub struct Room<L> {
    pub(crate) log: L,
    pub(crate) dag: Dag,
    /// Reused for every record that is read or written.
    pub(crate) buffer: Vec<u8>,
}

/// The part of a room that is in memory.
#[derive(Debug)]
pub(crate) struct Dag {
    pub history: History,
    /// By event.
    pub seals: Vec<Hash>,
    pub places: RecordOffsets,
    /// The resolved events of which only a redacted copy has come, though they are not erased.
    pub redacted: BTreeSet<Event>,
    pub redactions: Redactions,
    pub commitments: Commitments,
    pub checkpoints: Checkpoints,
    pub summaries: Summaries,
    pub waiting: Waiting,
    pub ancient: Ancient,
    pub assumptions: Assumptions,
    pub servers: Servers,
    pub subjects: Subjects,
    pub packed: PackedRanges,
    pub recent: Recent,
}

/// What became of an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Inserted {
    /// It is resolved, and so is whatever waited only for it.
    Resolved,
    /// It is kept until its ancestors arrive, or is [postponed](Room::postponed).
    Waiting,
    /// It was here already. A whole copy has replaced a redacted one.
    Duplicate,
}

impl<L: Log> Room<L> {
    /// Begins a room, in an empty log.
    pub fn create(create: Pdu, mut log: L) -> Result<Self, RoomError> {
        if !begins_room(&create) {
            return Err(RoomError::NotCreate(create.id()));
        }
        let dag = Dag::new(&create);
        dag.history.check_copy(&create)?;
        let mut buffer = Vec::new();
        entry::write_header(&mut buffer, &create);
        log.append(&buffer)?;
        let mut room = Self { log, dag, buffer };
        room.insert(&create)?;
        Ok(room)
    }

    /// Takes an event in, and resolves all that then can be.
    pub fn insert(&mut self, pdu: &Pdu) -> Result<Inserted, RoomError> {
        self.insert_or_postpone(pdu, false)
    }

    fn insert_or_postpone(&mut self, pdu: &Pdu, postpones: bool) -> Result<Inserted, RoomError> {
        self.dag.history.check_copy(pdu)?;
        if let Some(event) = self.dag.history.find(&pdu.id()) {
            self.keep_verified_copy(event, pdu)?;
            self.keep_better_copy(event, pdu)?;
            return Ok(Inserted::Duplicate);
        }
        if let Some(place) = self.dag.waiting.place(&pdu.id()) {
            if self.is_better_copy(pdu)? {
                let better = self.write_waiting(pdu)?;
                self.dag.waiting.move_to(&pdu.id(), better);
                self.log.remove(place)?;
            }
            return Ok(Inserted::Duplicate);
        }
        let erased = self.erased_copy(pdu);
        let pdu = erased.as_ref().unwrap_or(pdu);
        match self.dag.history.find_edges(pdu) {
            Ok(edges) if postpones || self.should_postpone(&edges)? => {
                let place = self.write_waiting(pdu)?;
                self.dag.postpone(pdu.id(), place);
                Ok(Inserted::Waiting)
            }
            Ok(edges) => {
                self.resolve(pdu, &edges)?;
                self.wake(pdu.id())?;
                Ok(Inserted::Resolved)
            }
            Err(missing) => {
                let place = self.write_waiting(pdu)?;
                self.dag.begin_waiting(pdu, place, missing);
                Ok(Inserted::Waiting)
            }
        }
    }

    /// Forgets all earlier merges, and resolves the next ones like this. It changes no answer.
    pub fn set_algorithm(&mut self, algorithm: Algorithm) {
        self.dag.history.set_algorithm(algorithm);
    }

    /// The events and states as the resolver numbers them, for looking into its work. Reading an
    /// old state takes `&mut`; events must come in through [`Self::insert`] alone.
    pub fn history(&mut self) -> &mut History {
        &mut self.dag.history
    }

    /// The room's log.
    pub fn log(&self) -> &L {
        &self.log
    }

    /// The room's log, for its owner to make durable.
    pub fn log_mut(&mut self) -> &mut L {
        &mut self.log
    }

    /// Closes the room.
    pub fn into_log(self) -> L {
        self.log
    }

    pub(crate) fn resolve(&mut self, pdu: &Pdu, edges: &Edges) -> Result<(), RoomError> {
        if !L::IS_SCRATCH {
            self.save_checkpoints()?;
            self.summarise()?;
        }
        self.recall_states_after(&edges.prev);
        let event = self.dag.history.add(pdu, edges)?;
        let (roots, dag) = (self.roots_before_new(event), &mut self.dag);
        dag.ancient.largest = dag.ancient.largest.max(roots.entries);
        let link = dag.record(event, roots).link();
        let entry = Entry {
            link,
            roots,
            edges: edges.clone(),
            saved: dag.history.saved(event),
            on_trust: None,
        };
        entry::write_resolved(&mut self.buffer, &entry, pdu);
        dag.note(event, link.seal, self.log.append(&self.buffer)?, pdu);
        Ok(())
    }

    /// Resolves whatever waited only for `id`, and so on.
    pub(crate) fn wake(&mut self, id: EventId) -> Result<(), RoomError> {
        let mut woken = Vec::new();
        self.dag.waiting.release(&id, &mut woken);
        while let Some(place) = woken.pop() {
            let pdu = self.read_waiting(place)?;
            match self.dag.history.find_edges(&pdu) {
                Ok(edges) if self.should_postpone_woken(&edges)? => {
                    self.dag.postpone(pdu.id(), place);
                }
                Ok(edges) => {
                    self.resolve(&pdu, &edges)?;
                    self.log.remove(place)?;
                    self.dag.waiting.release(&pdu.id(), &mut woken);
                }
                Err(missing) => self.dag.hold(pdu.id(), place, missing),
            }
        }
        Ok(())
    }

    fn keep_better_copy(&mut self, event: Event, pdu: &Pdu) -> Result<(), RoomError> {
        if self.is_better_copy(pdu)? {
            self.dag.packed.clear();
            self.dag.redactions.acls_made_whole += u64::from(pdu.event_type() == crate::SERVER_ACL);
            let entry = self.read_entry(event)?;
            entry::write_resolved(&mut self.buffer, &entry, pdu);
            self.dag.note_copy(event, self.log.append(&self.buffer)?, pdu);
        }
        Ok(())
    }

    fn write_waiting(&mut self, pdu: &Pdu) -> io::Result<u64> {
        entry::write_waiting(&mut self.buffer, pdu);
        self.log.append(&self.buffer)
    }

    pub(crate) fn read_waiting(&mut self, place: u64) -> Result<Pdu, RoomError> {
        self.log.read(place, &mut self.buffer)?;
        entry::read_waiting(&self.buffer, &self.dag.history)
    }

    pub(crate) fn read_entry(&mut self, event: Event) -> Result<Entry, RoomError> {
        self.log.read(self.dag.places.get(event), &mut self.buffer)?;
        Ok(entry::read_resolved(&self.buffer, &self.dag.history)?.0)
    }

    pub(crate) fn read_pdu(&mut self, event: Event) -> Result<Pdu, RoomError> {
        let stored = self.read_stored(event)?.1;
        Ok(self.dag.shown_copy(stored))
    }

    /// An event as the log has it, with content that may be [hidden](Dag::shown_copy).
    fn read_stored(&mut self, event: Event) -> Result<(Entry, Pdu), RoomError> {
        self.log.read(self.dag.places.get(event), &mut self.buffer)?;
        let (entry, body) = entry::read_resolved(&self.buffer, &self.dag.history)?;
        let pdu = entry.unpack(body, &self.dag.history)?;
        Ok((entry, pdu))
    }

    /// A resolved or waiting event as the log has it, with content that is hidden from readers.
    pub fn stored_copy(&mut self, id: &EventId) -> Result<Option<Pdu>, RoomError> {
        match self.dag.history.find(id) {
            Some(event) => Ok(Some(self.read_stored(event)?.1)),
            None => self.dag.waiting.place(id).map(|place| self.read_waiting(place)).transpose(),
        }
    }
}

impl Dag {
    pub fn new(create: &Pdu) -> Self {
        Self {
            history: History::new(create),
            seals: Vec::new(),
            places: RecordOffsets::default(),
            redacted: BTreeSet::new(),
            redactions: Redactions::default(),
            commitments: Commitments::default(),
            checkpoints: Checkpoints::default(),
            summaries: Summaries::default(),
            waiting: Waiting::default(),
            ancient: Ancient::default(),
            assumptions: Assumptions::default(),
            servers: Servers::default(),
            subjects: Subjects::default(),
            packed: PackedRanges::default(),
            recent: Recent::default(),
        }
    }

    pub fn postpone(&mut self, id: EventId, place: u64) {
        self.waiting.postpone(&id, place);
        self.ancient.postpone(id);
    }

    /// Fills in the columns of the newest event.
    pub fn note(&mut self, event: Event, seal: Hash, place: u64, pdu: &Pdu) {
        self.seals.push(seal);
        self.note_copy(event, place, pdu);
    }

    /// Notes which copy of a resolved event the log has, and where.
    pub fn note_copy(&mut self, event: Event, place: u64, pdu: &Pdu) {
        self.places.set(event, place);
        let is_first_copy = !self.redacted.remove(&event);
        self.redactions.made_whole.extend((!is_first_copy).then_some(event));
        if !pdu.is_whole() && !self.is_erased(pdu) {
            self.redacted.insert(event);
        }
        // A redacted copy of a redaction names its target too, from room version 11 on.
        let is_news = is_first_copy || !pdu.version().updated_redaction();
        if is_news && pdu.event_type() == "m.room.redaction" && self.history.verdict(event).is_ok()
        {
            match pdu.redacts() {
                Some(_) => _ = self.redactions.unjudged.insert(event),
                None => self.redactions.limited.extend((!pdu.is_whole()).then_some((event, None))),
            }
        }
    }

    pub fn link(&self, event: Event) -> Link {
        Link { id: self.history.id(event), seal: self.seals[event.index()] }
    }

    /// What the seal of `event` is the hash of, given the roots before it.
    pub fn record(&mut self, event: Event, before: Roots) -> Record {
        let Ok(facts) = self.history.facts(event);
        let history = &self.history;
        let outcome = Outcome { before, verdict: history.verdict(event), facts };
        let key = history.key_at(event).map(|key| history.names().name(key));
        let link = |event| Ok::<_, std::convert::Infallible>(self.link(event));
        let Ok(record) = Record::of(history.id(event), key, &history.edges(event), &outcome, link);
        record
    }
}

impl From<DecodeError> for RoomError {
    fn from(error: DecodeError) -> Self {
        Self::Log(io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

impl From<EventError> for RoomError {
    fn from(error: EventError) -> Self {
        Self::Log(io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
