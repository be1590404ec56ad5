//! Checking who made each event: by its signatures, or by its origin's note.

use hashbrown::HashMap;
use roomstate_event::codec::{DecodeError, Reader};
use roomstate_event::{EventId, Keys, Pdu, SignatureBatch, SignatureError, VerifyingKey};
use roomstate_trie::Hash;

use super::threads::Threads;
use super::unpack::Ids;
use super::{NOTED_PER_FRAME, Noted};
use crate::invalid::require;
use crate::statement::Purpose;
use crate::{Invalid, OriginNote, Signature, authorship};

/// Signatures are checked together once the messages under them take this many bytes.
const BATCH_BYTES: usize = 8 << 20;
/// A smaller batch gains too little over single checks.
const SMALLEST_BATCH: usize = 256;
/// Notes are checked side by side once they have this many events, with one more for each byte of
/// their signatures.
const NOTED_AT_ONCE: usize = 1 << 17;

pub struct Authors<'a> {
    keys: &'a Keys,
    threads: Threads,
    /// By event, the number of the origin whose note must still cover it, or 0.
    owed: Vec<u32>,
    origins: HashMap<String, u32>,
    unchecked: Vec<(VerifyingKey, Vec<u8>, [u8; 64])>,
    unchecked_bytes: usize,
    /// The notes that have not been checked. Only the last may have events to come.
    notes: Vec<Note>,
    notes_weight: usize,
}

struct Note {
    signature: Signature,
    events_left: u64,
    running_hash: Hash,
    /// Those that the running hash has yet to take in.
    events: Vec<EventId>,
    last: usize,
}

impl<'a> Authors<'a> {
    pub fn new(keys: &'a Keys, threads: Threads) -> Self {
        Self {
            keys,
            threads,
            owed: Vec::new(),
            origins: HashMap::new(),
            unchecked: Vec::new(),
            unchecked_bytes: 0,
            notes: Vec::new(),
            notes_weight: 0,
        }
    }

    pub fn event(&mut self, pdu: &Pdu) -> Result<(), Invalid> {
        let signed_by_origin = authorship::signatures(pdu, self.keys, |key, signature| {
            let message = pdu.signed_bytes();
            self.unchecked_bytes += message.len();
            self.unchecked.push((*key, message, *signature));
            true
        })?;
        let next = self.origins.len() as u32 + 1;
        self.owed.push(match signed_by_origin {
            true => 0,
            false => *self.origins.entry_ref(pdu.origin()).or_insert(next),
        });
        if self.unchecked_bytes > BATCH_BYTES { self.check_batch() } else { Ok(()) }
    }

    /// Whether a note has begun whose events have not all come.
    pub fn is_in_note(&self) -> bool {
        self.notes.last().is_some_and(|note| note.events_left > 0)
    }

    pub fn start_note(&mut self, input: &mut Reader, create: EventId) -> Result<(), DecodeError> {
        self.notes_weight += input.rest().len();
        let (signature, events_left) = (Signature::read(input)?, input.varint()?);
        let running_hash = OriginNote::running_hash(create, &[]);
        self.notes.push(Note { signature, events_left, running_hash, events: Vec::new(), last: 0 });
        require(events_left > 0, "an origin note is empty")
    }

    pub fn noted_events(&mut self, input: &mut Reader, ids: &Ids) -> Result<(), Invalid> {
        let note = self.notes.last_mut().ok_or(DecodeError("no origin note has begun"))?;
        let origin = self.origins.get(&note.signature.server).copied();
        let count = note.events_left.min(NOTED_PER_FRAME as u64);
        let events = (0..count).map(|_| read_noted(input, &mut note.last, ids));
        let events = events.collect::<Result<Vec<_>, _>>()?;
        // An origin's events lie far apart. Fetched all together, their reads overlap.
        note.events.extend(events.into_iter().map(|noted| match noted {
            Noted::Other(id) => id,
            Noted::At(position) => {
                if Some(self.owed[position]) == origin {
                    self.owed[position] = 0;
                }
                ids.at(position)
            }
        }));
        note.events_left -= count;
        self.notes_weight += count as usize;
        if self.notes_weight > NOTED_AT_ONCE { self.check_notes() } else { Ok(()) }
    }

    /// Checks what is left, and that every event has its author.
    pub fn finish(mut self, ids: &Ids) -> Result<(), Invalid> {
        self.check_notes()?;
        self.check_batch()?;
        let Some(event) = self.owed.iter().position(|&origin| origin > 0) else { return Ok(()) };
        let origin = self.origins.into_iter().find(|(_, number)| *number == self.owed[event]);
        let server = origin.map(|(server, _)| server).unwrap_or_default();
        Err(Invalid::Authorship(ids.at(event), SignatureError::Missing { server }))
    }

    fn check_notes(&mut self) -> Result<(), Invalid> {
        let outcomes = self.threads.map(self.notes.iter_mut().collect(), |note| {
            note.running_hash = note.events.iter().fold(note.running_hash, OriginNote::extend);
            note.events.clear();
            match note.events_left {
                0 => note.signature.check(self.keys, Purpose::OriginNote, note.running_hash),
                _ => Ok(()),
            }
        });
        self.notes.retain(|note| note.events_left > 0);
        self.notes_weight = 0;
        Ok(outcomes.into_iter().collect::<Result<_, _>>()?)
    }

    fn check_batch(&mut self) -> Result<(), Invalid> {
        let share = self.unchecked.len().div_ceil(self.threads.count()).max(SMALLEST_BATCH);
        let outcomes = self.threads.map(self.unchecked.chunks(share).collect(), |signatures| {
            let mut batch = SignatureBatch::new();
            let mut signatures = signatures.iter();
            signatures.all(|(key, message, signature)| batch.add_signature(key, message, signature))
                && batch.verify()
        });
        self.unchecked.clear();
        self.unchecked_bytes = 0;
        if outcomes.contains(&false) { Err(Invalid::BadBatch) } else { Ok(()) }
    }
}

/// `last` is the position of the note's latest event that is in the certificate.
fn read_noted(input: &mut Reader, last: &mut usize, ids: &Ids) -> Result<Noted, DecodeError> {
    let noted = match usize::try_from(input.varint()?).unwrap_or(usize::MAX) {
        0 => Some(EventId::from_bytes(input.array()?))
            .filter(|id| ids.find(id).is_none())
            .map(Noted::Other),
        leap => {
            let position =
                if leap % 2 == 1 { last.checked_add(leap / 2) } else { last.checked_sub(leap / 2) };
            let position = position.filter(|&position| position < ids.len());
            position.inspect(|&position| *last = position).map(Noted::At)
        }
    };
    noted.ok_or(DecodeError("an origin note names an event wrongly"))
}
