//! Certificates, chunks, fraud proofs and statements: nothing false passes, and nothing panics.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&room, bytes)) = input.split_first() else { return };
    let target = &roomstate_fuzz::TARGETS[usize::from(room) % 3];
    target.passes(&target.signed_again(bytes));
});
