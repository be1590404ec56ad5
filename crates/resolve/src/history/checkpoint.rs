//! A whole state as bytes, in about two bits for each event before it.
//!
//! ```text
//! state = length codes exceptions
//! ```
//!
//! `codes` has two bits for each of the first `length` events, the lowest bits first. `exceptions`
//! has a number for each [`EXCEPTION`]: twice the event's count, plus 1 if it is an entry.

use roomstate_event::codec::{DecodeError, Reader, Write};

use super::arrays::Leaf;
use super::{History, Snapshot, StateId};
use crate::Event;

/// An entry that nothing in the closure cites.
const ENTRY: u8 = 1;
/// No entry, and cited once. Nearly every membership that has been replaced is this.
const CITED_ONCE: u8 = 2;
const EXCEPTION: u8 = 3;

const MALFORMED: DecodeError = DecodeError("a saved state is malformed");

impl History {
    /// Writes a state with its closure. It names events alone, and no keys.
    pub fn write_state(&self, state: Snapshot, out: &mut Vec<u8>) {
        let (mut codes, mut exceptions) = (vec![0; self.len().div_ceil(4)], Vec::new());
        let whole = [Snapshot::default(), state];
        self.visit_differing_entries(whole, |_, [_, entry]| {
            entry.inspect(|it| codes[it.index() / 4] |= ENTRY << (it.index() % 4 * 2));
        });
        self.visit_differing_counts(whole, |event, [_, count]| {
            let (byte, shift) = (&mut codes[event.index() / 4], event.index() % 4 * 2);
            let entry = *byte >> shift & ENTRY;
            if count == 1 {
                *byte |= (CITED_ONCE * (1 - entry)) << shift;
            } else {
                *byte |= EXCEPTION << shift;
                exceptions.put_varint(2 * u64::from(count) + u64::from(entry));
            }
        });
        out.put_bytes(&codes);
        out.extend(exceptions);
    }

    /// Makes `id` ready to read, from what [`Self::write_state`] wrote of it. That is several
    /// times faster than working it out.
    pub fn read_state(&mut self, id: StateId, input: &mut Reader) -> Result<(), DecodeError> {
        let words = input.bytes()?.chunks(4);
        let (like, mut in_state) = (self.states.nearest_live(id), Vec::new());
        let mut exceptions = Ok(());
        let leaves = words.enumerate().map(|(index, word)| {
            let codes = word.iter().rev().fold(0, |codes, &byte| codes << 8 | u32::from(byte));
            let leaf = read_leaf(codes, 16 * index, input, &mut in_state);
            leaf.map_err(|error| exceptions = Err(error)).unwrap_or_default()
        });
        let counts = self.arrays.assign_leaves(like.counts, leaves);
        exceptions?;
        let mut entries = vec![0; self.names.len()];
        for &event in &in_state {
            let key = (event.index() < self.len()).then(|| self.key_at(event)).flatten();
            entries[key.ok_or(MALFORMED)?.index()] = Event::encode(Some(event));
        }
        let entries = self.arrays.assign(like.entries, &entries);
        self.remember_afresh(Snapshot { id, entries, counts, len: in_state.len() as u32 });
        Ok(())
    }
}

/// The counts of the 16 events from `first` on. Those that are entries go to `in_state`.
#[inline]
fn read_leaf(
    codes: u32,
    first: usize,
    exceptions: &mut Reader,
    in_state: &mut Vec<Event>,
) -> Result<Leaf, DecodeError> {
    let mut counts: Leaf = std::array::from_fn(|slot| u32::from(codes >> (2 * slot) & 3 != 0));
    let mut entries_or_exceptions = codes & 0x5555_5555;
    while entries_or_exceptions != 0 {
        let slot = entries_or_exceptions.trailing_zeros() as usize / 2;
        entries_or_exceptions &= entries_or_exceptions - 1;
        if codes >> (2 * slot) & 3 == u32::from(EXCEPTION) {
            let number = exceptions.varint()?;
            counts[slot] = (number / 2) as u32;
            if number % 2 == 0 {
                continue;
            }
        }
        in_state.push(Event::from_index(first + slot));
    }
    Ok(counts)
}
