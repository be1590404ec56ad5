//! Estimates of a verifier's memory, which err on the high side.

use roomstate_event::Pdu;

/// The types of which the rules keep the content, in allocations of its own. They also do so for an
/// invite that redeems the last.
const DETAILED: [&str; 3] = ["m.room.create", "m.room.power_levels", "m.room.third_party_invite"];
const DETAIL_BYTES: usize = 512;
/// The short keys of power levels take several times their length once they are interned.
const DETAIL_BYTES_PER_BYTE: usize = 8;

/// What the rules keep of an event, beyond its row: its names, and the details of a rare one.
pub(crate) fn kept_bytes(pdu: &Pdu) -> usize {
    let (event_type, content) = (pdu.event_type(), pdu.content());
    let names = event_type.len() + pdu.sender().len() + 2 * pdu.state_key().map_or(0, str::len);
    match DETAILED.contains(&event_type) || content.contains("\"third_party_invite\"") {
        true => names + DETAIL_BYTES + DETAIL_BYTES_PER_BYTE * content.len(),
        false => names + content.len(),
    }
}
