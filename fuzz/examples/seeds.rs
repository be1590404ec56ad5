//! Writes honest inputs to `corpus/`, for the fuzzer to start from.

use std::{fs, io};

use roomstate_lab::hostile;

fn main() -> io::Result<()> {
    for (room, target) in (0..).zip(roomstate_fuzz::TARGETS.iter()) {
        write("proofs", room, target.specimens.iter().cloned())?;
        let events = hostile::room_of(room.into()).pdus.into_iter().flat_map(|pdu| {
            let mut packed = Vec::new();
            pdu.pack(&mut packed);
            [packed, pdu.to_json().into_bytes()]
        });
        write("events", room, events)?;
    }
    Ok(())
}

fn write(target: &str, room: u8, inputs: impl Iterator<Item = Vec<u8>>) -> io::Result<()> {
    let folder = format!("{}/corpus/{target}", env!("CARGO_MANIFEST_DIR"));
    fs::create_dir_all(&folder)?;
    inputs.enumerate().try_for_each(|(index, input)| {
        fs::write(format!("{folder}/honest-{room}-{index}"), [&[room], &input[..]].concat())
    })
}
