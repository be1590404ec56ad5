//! Getting the intact events out of a damaged log.
//!
//! A resolved record names its parents by position. So after a record that is lost, it is no longer
//! certain which events the later ones name. The room's owner may have listed the IDs elsewhere.
//! Failing that, an event's ID is a hash over its parents' IDs, so a guess can be checked.

use hashbrown::{HashMap, HashSet};
use roomstate_event::codec::Reader;
use roomstate_event::{EventId, Pdu, RoomVersion};
use roomstate_resolve::Event;

use crate::entry::{self, Entry};
use crate::{Log, Room, RoomError};

/// One hole in the log is taken to have swallowed at most this many events.
const MOST_LOST: u64 = 256;
const MOST_OPEN_HOLES: usize = 8;
/// If so many events in a row cannot be checked, no more guesses are made about earlier holes.
const MOST_FAILURES: usize = 1024;
const ANY_POSITION: usize = u32::MAX as usize;

/// What one pass over a damaged log has found. A second pass can then [rescue](Self::rescue) events.
pub struct Salvage {
    version: RoomVersion,
    room_id: String,
    /// The IDs that the room's owner has listed, by position, and the other way round.
    listed: Vec<Option<EventId>>,
    positions: HashMap<EventId, usize>,
    /// Those of the records so far, by position, as far as they are known.
    ids: Vec<Option<EventId>>,
    /// A whole copy may follow a redacted one, and takes no position of its own.
    seen: HashSet<EventId>,
    holes: Vec<Hole>,
    failures: usize,
    next_place: u64,
    first_damaged: u64,
}

/// Places without a record. Most held a waiting event, which was removed when it resolved.
#[derive(Clone, Copy)]
struct Hole {
    place: u64,
    length: u64,
    /// The position that follows it, if it has swallowed no event.
    position: usize,
}

impl Salvage {
    /// For the log of the room that this event begins, given what is left of a list of its IDs.
    pub fn new(create: &Pdu, listed: Vec<Option<EventId>>) -> Self {
        let positions = listed.iter().enumerate().filter_map(|(at, id)| Some(((*id)?, at)));
        Self {
            version: create.version(),
            room_id: create.room_id().into(),
            positions: positions.collect(),
            listed,
            ids: Vec::new(),
            seen: HashSet::new(),
            holes: Vec::new(),
            failures: 0,
            next_place: 0,
            first_damaged: u64::MAX,
        }
    }

    /// Takes note of the log's next record, which is intact.
    pub fn note(&mut self, place: u64, record: &[u8]) {
        if self.next_place == 0 && record.first() != Some(&entry::HEADER) {
            self.first_damaged = 0;
        }
        if place > self.next_place {
            let (length, position) = (place - self.next_place, self.ids.len());
            self.holes.drain(..self.holes.len().saturating_sub(MOST_OPEN_HOLES - 1));
            self.holes.push(Hole { place: self.next_place, length, position });
        }
        self.next_place = place + 1;
        let Ok((entry, body)) = entry::read_resolved_after(record, ANY_POSITION) else { return };
        match self.positions.get(&entry.link.id) {
            Some(_) if self.seen.contains(&entry.link.id) => {}
            Some(&position) => self.move_to(position),
            None if self.holes.is_empty() => {}
            None => self.settle_holes(place, &entry, &body),
        }
        self.add(entry.link.id);
    }

    /// Takes note that the next record is damaged, with whatever could be read of it.
    pub fn note_damaged(&mut self, record: &[u8]) {
        self.first_damaged = self.first_damaged.min(self.next_place);
        let stored = entry::open(record, entry::RESOLVED).and_then(|mut it| it.array::<32>());
        let Ok(stored) = stored else { return };
        // Its ID is the one that it names, unless the rest of it gives one that is nearly the same.
        let computed = entry::read_resolved_after(record, ANY_POSITION).ok();
        let computed =
            computed.and_then(|(entry, body)| self.unpack(&entry, body, |at| self.id_at(at)));
        let is_near =
            |id: &EventId| id.as_bytes().iter().zip(&stored).filter(|(a, b)| a == b).count() >= 16;
        self.add(computed.map(|it| it.id()).filter(is_near).unwrap_or(EventId::from_bytes(stored)));
    }

    /// The records before this place are all there, and give a room as they are.
    pub fn first_damaged(&self) -> u64 {
        self.holes.first().map_or(u64::MAX, |hole| hole.place).min(self.first_damaged)
    }

    /// Whether a record is from an older version of its page, and has an event wait that has resolved.
    pub fn is_outdated(&self, record: &[u8]) -> bool {
        self.waiting_in(record).is_some_and(|event| self.seen.contains(&event.id()))
    }

    /// Gives the event of a later record to the room that those before the damage have made. It
    /// waits there if it descends from one that was lost.
    pub fn rescue<L: Log>(&self, room: &mut Room<L>, record: &[u8]) -> Result<(), RoomError> {
        // The room's owner decides when it is the turn of an event that was waiting.
        room.postpone_woken(true);
        if let Ok((position, target, (reach, is_provisional))) = entry::read_reach(record) {
            // A redaction that has to wait is judged anew.
            let redaction = self.id_at(position).and_then(|id| room.position(&id));
            return match redaction {
                Some(it) if !is_provisional || reach == crate::Reach::Nobody => {
                    room.judge_for_good(it, target, reach)
                }
                Some(it) if room.has_assumed_events() => room.judge_naming(it, target, reach),
                _ => Ok(()),
            };
        }
        let inserted = match entry::read_resolved_after(record, ANY_POSITION) {
            Ok((Entry { on_trust: Some(it), .. }, _)) if !it.is_verified => None,
            Ok((entry, body)) => {
                let event = self.unpack(&entry, body, |at| self.id_at(at));
                event.filter(|it| it.id() == entry.link.id).map(|event| room.insert(&event))
            }
            Err(_) => self.waiting_in(record).map(|event| room.insert_postponed(&event)),
        };
        match inserted {
            Some(Err(error @ RoomError::Log(_))) => Err(error),
            _ => Ok(()),
        }
    }

    fn add(&mut self, id: EventId) {
        if self.seen.insert(id) {
            self.ids.push(Some(id));
        }
    }

    fn id_at(&self, position: usize) -> Option<EventId> {
        [&self.listed, &self.ids].into_iter().find_map(|ids| *ids.get(position)?)
    }

    fn waiting_in(&self, record: &[u8]) -> Option<Pdu> {
        let mut packed = entry::open(record, entry::WAITING).ok()?;
        Pdu::unpack_own(&mut packed, self.version, &self.room_id).ok()
    }

    /// Takes note that the next event is listed at this position, which settles all holes.
    fn move_to(&mut self, position: usize) {
        if position != self.ids.len() {
            self.first_damaged = self.first_damaged();
        }
        self.ids.truncate(position);
        self.ids.extend(&self.listed[self.ids.len()..position]);
        self.holes.clear();
    }

    /// Finds out from an event what the holes before it have swallowed, as far as it can tell.
    fn settle_holes(&mut self, place: u64, entry: &Entry, body: &Reader) {
        if !self.is_right_if(entry, body, 0, 0) {
            let holes = self.holes.iter().rev();
            let mut guesses = holes
                .flat_map(|it| (1..=it.length.min(MOST_LOST)).map(|lost| (*it, lost as usize)));
            let found =
                guesses.find(|(hole, lost)| self.is_right_if(entry, body, hole.position, *lost));
            let Some((hole, lost)) = found else {
                self.first_damaged = self.first_damaged.min(place);
                self.failures += 1;
                self.holes.retain(|_| self.failures < MOST_FAILURES);
                return;
            };
            self.first_damaged = self.first_damaged.min(hole.place);
            let listed = (hole.position..).take(lost).map(|at| *self.listed.get(at)?);
            self.ids.splice(hole.position..hole.position, listed);
            self.holes
                .iter_mut()
                .filter(|it| it.place > hole.place)
                .for_each(|it| it.position += lost);
        }
        let newest_cited = entry.edges.iter().map(Event::index).max();
        self.holes.retain(|hole| Some(hole.position) > newest_cited);
        self.failures = 0;
    }

    /// Whether an event gets its own ID if so many events were lost at a position.
    fn is_right_if(&self, entry: &Entry, body: &Reader, position: usize, lost: usize) -> bool {
        let id_at = |at: usize| match at {
            _ if at < position => *self.ids.get(at)?,
            _ if at < position + lost => *self.listed.get(at)?,
            _ => *self.ids.get(at - lost)?,
        };
        self.unpack(entry, body.clone(), id_at).is_some_and(|event| event.id() == entry.link.id)
    }

    fn unpack(
        &self,
        entry: &Entry,
        mut body: Reader,
        id_at: impl Fn(usize) -> Option<EventId>,
    ) -> Option<Pdu> {
        let ids = |events: &[Event]| {
            events.iter().map(|it| id_at(it.index())).collect::<Option<Vec<_>>>()
        };
        let [prev, auth] = match &entry.on_trust {
            Some(on_trust) => on_trust.cited.clone(),
            None => [ids(&entry.edges.prev)?, ids(entry.edges.written_auth(self.version))?],
        };
        Pdu::unpack_body(&mut body, self.version, &self.room_id, &prev, &auth).ok()
    }
}
