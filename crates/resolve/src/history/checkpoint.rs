//! A whole state as bytes, in about two bits for each event before it.
//!
//! ```text
//! state = length codes exceptions
//! ```
//!
//! `codes` has two bits for each of the first `length` events, the lowest bits first. `exceptions`
//! has a number for each [`EXCEPTION`]: twice the event's count, plus 1 if it is an entry.

use roomstate_event::codec::{DecodeError, Reader, Write};

use super::{History, Snapshot, StateId};
use crate::Event;

/// An entry that nothing in the closure cites.
const ENTRY: u8 = 1;
/// No entry, and cited once. Nearly every membership that has been replaced is this.
const CITED_ONCE: u8 = 2;
const EXCEPTION: u8 = 3;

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
        const MALFORMED: DecodeError = DecodeError("a saved state is malformed");
        let codes = input.bytes()?;
        let (mut counts, mut members) = (vec![0; 4 * codes.len()], vec![0; 4 * codes.len() + 1]);
        let mut len = 0;
        for (index, count) in counts.iter_mut().enumerate() {
            let code = codes[index / 4] >> (index % 4 * 2) & 3;
            let mut is_entry = code == ENTRY;
            *count = u32::from(code != 0);
            if code == EXCEPTION {
                let number = input.varint()?;
                (*count, is_entry) = ((number / 2) as u32, number % 2 == 1);
            }
            // Without a branch, since no processor could predict it.
            members[len] = index as u32;
            len += usize::from(is_entry);
        }
        if counts.iter().skip(self.len()).any(|&count| count > 0) {
            return Err(MALFORMED);
        }
        let mut entries = vec![0; self.names.len()];
        for &index in &members[..len] {
            let event =
                Some(Event::from_index(index as usize)).filter(|it| it.index() < self.len());
            let key = event.and_then(|event| self.key_at(event)).ok_or(MALFORMED)?;
            entries[key.index()] = Event::encode(event);
        }
        let like = self.states.nearest_live(id);
        self.assign(id, like, &entries, &counts, len as u32);
        Ok(())
    }
}
