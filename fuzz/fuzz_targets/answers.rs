//! Servers mirror a room, join it and take part, while the answers of one endpoint are changed on their way.

#![no_main]

use roomstate_fuzz::mangle::mangle;
use roomstate_fuzz::servers::{Federation, runtime};

const ENDPOINTS: [&str; 21] = [
    "/v2/server",
    "/v2/query",
    "/v1/keys",
    "/rooms?",
    "/copies",
    "/heads",
    "/log",
    "/packed",
    "/make_join/",
    "/join",
    "/statement",
    "/chunk",
    "/signers",
    "/history",
    "/updates",
    "/marks",
    "/marked",
    "/events",
    "/records",
    "/deliver",
    "/changes",
];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&endpoint, changes)) = input.split_first() else { return };
    let (endpoint, changes) =
        (ENDPOINTS[usize::from(endpoint) % ENDPOINTS.len()], changes.to_vec());
    let federation = Federation::new();
    *federation.wires.tamper.lock().unwrap() = Some(Box::new(move |path, body| {
        if path.contains(endpoint) {
            mangle(body, &changes);
        }
    }));
    runtime().block_on(federation.play());
});
