//! A way down the graph: records, each of which names the seal of the next among its `prev_events`. One trusted
//! seal at the top proves the verdict of the last event, and the state before it.
//!
//! ```text
//! way = list(record)
//! ```

use roomstate_event::EventId;

use crate::wire::{Decoder, Encoder};
use crate::{Invalid, Link, Record};

/// The most records in one way.
pub const MAX_WAY: usize = 1024;

/// Encodes one.
pub fn pack_way(records: &[Record]) -> Vec<u8> {
    let mut out = Encoder::after(Vec::new());
    out.list(records, |out, record| out.record(record));
    out.out
}

/// Decodes one that leads from one of the `trusted` seals `to` an event, or is empty.
pub fn check_way(bytes: &[u8], trusted: &[Link], to: EventId) -> Result<Vec<Record>, Invalid> {
    let mut input = Decoder::new(bytes);
    let records: Vec<Record> = input.list(MAX_WAY, Decoder::record)?;
    input.input.finish()?;
    let mut vouched = trusted;
    for record in &records {
        if !vouched.contains(&record.link()) {
            return Err(Invalid::Unanchored(record.id));
        }
        vouched = &record.prev;
    }
    match records.last() {
        Some(last) if last.id != to => Err(Invalid::OtherEvent),
        _ => Ok(records),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hash, Roots};

    #[test]
    fn a_way_holds_only_if_no_byte_has_changed_and_no_record_is_left_out() {
        let mut records = Vec::<Record>::new();
        for number in 1..=3 {
            let before = Roots { state: Hash([number; 32]), closure: Hash::EMPTY, entries: 1 };
            let (key, height, depth, power_levels, skip, auth) = Default::default();
            let (id, prev) =
                (EventId::from_bytes([number + 10; 32]), records.first().map(Record::link));
            let prev = prev.into_iter().collect();
            let record = Record {
                id,
                accepted: true,
                before,
                key,
                height,
                depth,
                power_levels,
                skip,
                prev,
                auth,
            };
            records.insert(0, record);
        }
        let check = |bytes: &[u8]| check_way(bytes, &[records[0].link()], records[2].id).ok();
        let bytes = pack_way(&records);
        assert_eq!(check(&bytes).as_ref(), Some(&records));
        for index in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            assert_eq!(check(&changed), None, "{index}");
        }
        for left_out in 0..3 {
            let mut others = records.clone();
            others.remove(left_out);
            assert_eq!(check(&pack_way(&others)), None);
        }
    }
}
