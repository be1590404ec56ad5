//! What servers say to each other in sync, gossip, joins, feeds and disputes.

#![no_main]

use roomstate_certificate::{Hash, RoomRef};
use roomstate_event::Pdu;
use roomstate_protocol::feed::updates::{Events, Message, Messages, Update};
use roomstate_protocol::join::Welcome;
use roomstate_node::sync::chunk::{Packer, unpack};
use roomstate_node::sync::{Heads, read_message};
use roomstate_protocol::witness::{Question, WitnessReply, read_testimonies, write_testimonies};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&room, bytes)) = input.split_first() else { return };
    let create = &roomstate_fuzz::ROOMS[usize::from(room) % 3][0];
    let (version, room_id) = (create.version(), &create.room_id().into());
    if let Ok(events) = unpack(bytes, version, room_id) {
        let mut packer = Packer::default();
        events.iter().for_each(|event| packer.push(event));
        let again = unpack(&packer.finish(), version, room_id).unwrap();
        assert!(again.iter().map(Pdu::to_json).eq(events.iter().map(Pdu::to_json)));
    }
    read_message(bytes, version, room_id);
    if let Ok(welcome) = Welcome::from_bytes(bytes) {
        assert_eq!(welcome.to_bytes(), bytes);
    }
    if let Ok(word) = WitnessReply::from_bytes(bytes) {
        assert_eq!(word.to_bytes(), bytes);
    }
    if let Ok(update) = Update::from_bytes(bytes) {
        assert_eq!(update.to_bytes(), bytes);
        let _ = (update.shared.copies(&RoomRef::of(create)), update.shared.power_levels(Hash::EMPTY));
    }
    let _ = Events::from_bytes(bytes, &RoomRef::of(create));
    assert_eq!(read_feed(bytes, 7), read_feed(bytes, usize::MAX));
    assert!(bytes.starts_with(&Vec::from_iter(read_feed(bytes, 1).iter().flat_map(Message::to_bytes))));
    assert!(bytes.starts_with(&write_testimonies(read_testimonies(bytes))));
    let _ = (serde_json::from_slice::<Question>(bytes), serde_json::from_slice::<Heads>(bytes));
});

/// The messages of a feed that comes in pieces of this size, up to its first error.
fn read_feed(bytes: &[u8], size: usize) -> Vec<Message> {
    let (mut stream, mut messages) = (Messages::default(), Vec::new());
    for piece in bytes.chunks(size) {
        stream.push(piece);
        messages.extend(std::iter::from_fn(|| stream.pop().ok().flatten()));
    }
    messages
}
