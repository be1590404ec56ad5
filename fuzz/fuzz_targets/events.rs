//! Events as JSON and packed: whatever is read has one packed form, and keeps its ID in both.

#![no_main]

use roomstate_event::codec::Reader;
use roomstate_event::{Pdu, RoomVersion};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&version, bytes)) = input.split_first() else { return };
    let version = RoomVersion::ALL[usize::from(version) % RoomVersion::ALL.len()];
    if let Ok(pdu) = Pdu::parse(bytes, version) {
        let packed = packed(&pdu);
        let again = Pdu::unpack(&mut Reader::new(&packed), version, pdu.room_id()).unwrap();
        assert_eq!(again.to_json(), pdu.to_json());
        assert_eq!([again.id(), pdu.redacted().id()], [pdu.id(); 2]);
    }
    let input = &mut Reader::new(bytes);
    if let Ok(pdu) = Pdu::unpack(input, version, "!room:a.test") {
        assert_eq!(packed(&pdu), bytes[..bytes.len() - input.rest().len()]);
        let again = Pdu::parse(pdu.to_json().as_bytes(), version).unwrap();
        assert_eq!((again.id(), again.is_whole()), (pdu.id(), pdu.is_whole()));
    }
});

fn packed(pdu: &Pdu) -> Vec<u8> {
    let mut packed = Vec::new();
    pdu.pack(&mut packed);
    packed
}
