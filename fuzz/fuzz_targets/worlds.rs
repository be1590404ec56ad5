//! The step function under lying anchors, in a world whose hashes all hold: it ends, and does not
//! panic. Changed bytes break some hash, so only this reaches the merge with nonsense.

#![no_main]

use std::sync::LazyLock;

use roomstate_testkit::tamper::World;

static WORLDS: LazyLock<Vec<World>> = LazyLock::new(|| {
    (0..6).map(|seed| World::new(seed).expect("a hostile room resolves")).collect()
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&room, twists)) = input.split_first() else { return };
    WORLDS[usize::from(room) % WORLDS.len()].step_after(twists);
});
