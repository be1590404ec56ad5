//! Seals, paths and leaves against the layouts of `docs/protocol/certificates.md`, spelled out byte by byte.
//!
//! A prover and a verifier share these functions, so they would agree on any mistake in them.

use roomstate_event::EventId;
use roomstate_resolve::{
    ClosureLeaf, Link, RULE_SET, Record, Roots, closure_path, state_leaf, state_path,
};
use roomstate_rules::Key;
use roomstate_trie::{Hash, Path};

fn id(byte: u8) -> EventId {
    EventId::from_bytes([byte; 32])
}

fn link(byte: u8) -> Link {
    Link { id: id(byte), seal: Hash([byte + 1; 32]) }
}

#[test]
fn a_seal_covers_every_field_of_its_record() {
    let record = Record {
        id: id(1),
        accepted: true,
        before: Roots { state: Hash([2; 32]), closure: Hash([3; 32]), entries: 4 },
        key: Some(("t".into(), "key".into())),
        height: 5,
        depth: 6,
        power_levels: Some(link(10)),
        skip: Some(link(20)),
        prev: [link(30), link(40)].into_iter().collect(),
        auth: [link(50)].into_iter().collect(),
    };
    let both = |byte| [[byte; 32], [byte + 1; 32]].concat();
    #[rustfmt::skip]
    let layout: [&[u8]; 15] = [
        &[2, RULE_SET], &[1; 32], &[1], &[2; 32], &[3; 32], b"\x04\x01\x01t\x03key\x05\x06",
        &[1], &both(10), &[1], &both(20), &[2], &both(30), &both(40), &[1], &both(50),
    ];
    assert_eq!(record.seal(), Hash::of(&layout));
    assert!(record.links().eq([30, 40, 50, 10, 20].map(link)));
}

#[test]
fn only_a_member_s_path_in_the_state_begins_with_a_one() {
    for key in ["", "a", "b", "c", "d", "e"] {
        for (event_type, first_bit) in [("m.room.member", 0x80), ("m.room.topic", 0)] {
            let length = [0, 0, 0, event_type.len() as u8];
            let mut expected = Hash::of(&[&length, event_type.as_bytes(), key.as_bytes()]).0;
            expected[0] = expected[0] % 0x80 + first_bit;
            assert_eq!(state_path(event_type, key), Path(expected));
        }
    }
}

#[test]
fn the_events_that_all_others_cite_have_their_own_parts_of_the_closure() {
    let keys = [Some(Key::CREATE), Some(Key::JOIN_RULES), Some(Key::POWER_LEVELS), None];
    for (byte, firsts) in [(0x00, [0x00, 0x20, 0x40, 0x80]), (0xff, [0x1f, 0x3f, 0x7f, 0xff])] {
        let paths = keys.map(|key| closure_path(key, &id(byte)).0);
        assert_eq!(paths.map(|path| path[0]), firsts);
        assert!(paths.iter().all(|path| path[1..] == [byte; 31]));
    }
}

#[test]
fn a_leaf_covers_its_event_and_in_the_closure_also_its_seal_and_count() {
    let path = Path([9; 32]);
    assert_eq!(state_leaf(&path, &id(1)), Hash::leaf(&path, &[1; 32]));
    let leaf = ClosureLeaf { id: id(1), seal: Hash([2; 32]), count: 0x0304 };
    let value = [&[1; 32][..], &[2; 32], &[0, 0, 3, 4]].concat();
    assert_eq!(leaf.hash(&path), Hash::leaf(&path, &value));
}
