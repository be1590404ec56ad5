//! Taking in a certificate's events. One thread unpacks a batch while two others take the last: one
//! files its events, and one checks who made them.

use roomstate_event::codec::DecodeError;
use roomstate_resolve::{ClaimedHistory, Event};

use super::MAX_SEGMENTS;
use super::authors::Authors;
use super::segments::Segments;
use super::threads::Threads;
use super::unpack::{Frames, Ids, Unpacked, Unpacker};
use crate::invalid::require;
use crate::{At, Finding, Invalid, RoomRef, Trust};

/// How many events ahead the memory that they will read is prefetched.
const LOOK_AHEAD: usize = 64;
/// The size of a batch of events that is handed to another thread. A thread that works alone takes
/// smaller batches, which stay in its cache.
const SHARED_BATCH: usize = 16_384;
/// What every event takes: its ID twice, its row, and its entries in the other tables.
const EVENT_BYTES: usize = 160;

#[derive(Default)]
pub struct Intake {
    frames: Frames,
    unpacker: Unpacker,
    /// The events that are to be filed next.
    unpacked: Vec<Unpacked>,
    /// The events that have been filed. They are dropped by the thread that unpacks the next ones,
    /// which wants their memory.
    spent: Vec<Unpacked>,
    filed: Filed,
}

#[derive(Default)]
struct Filed {
    history: Option<ClaimedHistory>,
    /// By event, whether a later one cites it.
    cited: Vec<bool>,
    /// The position after each event with which a segment may end.
    candidates: Vec<usize>,
    /// What the events take, but for their names and details.
    row_bytes: usize,
}

/// All events, which are exactly the ancestors of those that were asked about.
pub struct Ancestors {
    pub ids: Ids,
    pub segments: Segments,
    /// The verdict that the hints claim for the event that was asked about.
    pub is_accepted: bool,
    pub memory_bytes: usize,
}

impl Intake {
    pub fn frame(
        &mut self,
        frame: &[u8],
        room: &RoomRef,
        authors: &mut Authors,
        threads: Threads,
    ) -> Result<(), Invalid> {
        self.frames.push(frame);
        let most = if threads == Threads::Caller { LOOK_AHEAD } else { SHARED_BATCH };
        if self.frames.is_full(most) { self.advance(room, authors, threads) } else { Ok(()) }
    }

    /// About what the events that are filed take. The others are two batches at most.
    pub fn memory_bytes(&self) -> usize {
        self.filed.memory_bytes()
    }

    pub fn finish(
        mut self,
        finding: &Finding,
        authors: &mut Authors,
        trust: Trust,
    ) -> Result<Ancestors, Invalid> {
        self.advance(&finding.room, authors, Threads::Caller)?;
        self.filed.take(&self.unpacked, &finding.room, authors, Threads::Caller)?;
        let memory_bytes = self.filed.memory_bytes();
        let Filed { history, mut cited, candidates, .. } = self.filed;
        let mut history = history.ok_or(DecodeError("there are no events"))?;
        let ids = self.unpacker.finish()?;
        let find = |id| ids.find(id).ok_or_else(|| Invalid::Incomplete(format!("the event {id}")));
        let asked = finding.at.events().iter().map(find).collect::<Result<Vec<_>, _>>()?;
        asked.iter().for_each(|event| cited[event.index()] = true);
        if cited[1..].contains(&false) {
            return Err(Invalid::Surplus);
        }
        // An event ID pins the create event only if it is an ancestor, or is named by the room ID.
        if !cited[0] && trust.create.is_none() && !finding.room.version.room_id_is_create_id() {
            return Err(Invalid::RoomNotPinned);
        }
        let (is_accepted, parents) = match finding.at {
            At::Event(_) => history.event(asked[0]),
            At::Heads(_) => (true, &asked[..]),
        };
        history.ask_about(parents.to_vec());
        let segments = Segments::new(history, candidates);
        Ok(Ancestors { ids, segments, is_accepted, memory_bytes })
    }

    /// A malformed frame is reported only if the events before it are in order.
    fn advance(
        &mut self,
        room: &RoomRef,
        authors: &mut Authors,
        threads: Threads,
    ) -> Result<(), Invalid> {
        let unpack = || {
            self.spent.clear();
            self.unpacker.unpack(room, &mut self.frames, &mut self.spent)
        };
        let (unpacking, filing) =
            threads.join(unpack, || self.filed.take(&self.unpacked, room, authors, threads));
        filing?;
        std::mem::swap(&mut self.unpacked, &mut self.spent);
        unpacking.or_else(|malformed| {
            self.filed.take(&self.unpacked, room, authors, threads)?;
            Err(malformed.into())
        })
    }
}

impl Filed {
    fn memory_bytes(&self) -> usize {
        self.row_bytes + self.history.as_ref().map_or(0, ClaimedHistory::variable_bytes)
    }

    fn take(
        &mut self,
        events: &[Unpacked],
        room: &RoomRef,
        authors: &mut Authors,
        threads: Threads,
    ) -> Result<(), Invalid> {
        let check_authors = || events.iter().try_for_each(|event| authors.event(&event.pdu));
        let (filing, checking) = threads.join(|| self.file(events, room), check_authors);
        filing.and(checking)
    }

    fn file(&mut self, events: &[Unpacked], room: &RoomRef) -> Result<(), Invalid> {
        for events in events.chunks(LOOK_AHEAD) {
            if let Some(history) = &self.history {
                history.prefetch(events.iter().flat_map(|event| &event.edges.auth).copied());
            }
            events.iter().try_for_each(|event| self.add(event, room))?;
        }
        Ok(())
    }

    fn add(&mut self, event: &Unpacked, room: &RoomRef) -> Result<(), Invalid> {
        let Unpacked { pdu, edges, membership, hints } = event;
        edges.iter().for_each(|parent| self.cited[parent.index()] = true);
        self.cited.push(false);
        self.row_bytes += EVENT_BYTES
            + size_of::<Event>() * edges.iter().count()
            + pdu.state_key().map_or(0, str::len);
        if hints.may_end_segment {
            self.candidates.push(self.cited.len());
            require(self.candidates.len() < MAX_SEGMENTS, "there are too many segments")?;
        }
        let mut edges = edges.clone();
        let history = match &mut self.history {
            Some(history) => {
                edges
                    .auth
                    .extend(room.version.room_id_is_create_id().then(|| Event::from_index(0)));
                history
            }
            first => room.check(pdu).map(|()| first.insert(ClaimedHistory::new(pdu)))?,
        };
        let added = history.add(pdu, &edges, *membership, !hints.is_rejected);
        Ok(added.map_err(|error| Invalid::Event(pdu.id(), error))??)
    }
}
