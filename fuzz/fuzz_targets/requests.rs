//! Any request to a running server: on its local API, or validly signed by a peer or a stranger.
//!
//! An input is a byte that chooses the sender, `METHOD PATH`, a line break and the body.

#![no_main]

use std::cell::RefCell;
use std::sync::Arc;

use roomstate_federation::ClientError;
use roomstate_fuzz::servers::{Federation, NAMES, PATIENCE, runtime};
use roomstate_server::Server;
use tokio::runtime::Runtime;

/// Requests change what the servers hold, so now and then they start afresh.
const INPUTS_PER_WORLD: usize = 10_000;

struct World {
    runtime: Runtime,
    servers: Vec<Arc<Server>>,
    federation: Federation,
    inputs: usize,
}

thread_local!(static WORLD: RefCell<Option<World>> = const { RefCell::new(None) });

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&sender, request)) = input.split_first() else { return };
    let Some(end) = request.iter().position(|byte| *byte == b'\n') else { return };
    let Some((method, path)) =
        str::from_utf8(&request[..end]).ok().and_then(|it| it.split_once(' '))
    else {
        return;
    };
    let mut world = WORLD.take().filter(|it| it.inputs < INPUTS_PER_WORLD).unwrap_or_else(|| {
        let (runtime, federation) = (runtime(), Federation::new());
        World { servers: runtime.block_on(federation.play()), runtime, federation, inputs: 0 }
    });
    let status = world.runtime.block_on(send(&world, sender, method, path, &request[end + 1..]));
    assert_ne!(status, Some(500));
    world.inputs += 1;
    WORLD.set(Some(world));
});

async fn send(world: &World, sender: u8, method: &str, path: &str, body: &[u8]) -> Option<u16> {
    let client = world.servers[usize::from(sender) % NAMES.len()].client();
    let request = match method {
        _ if client.signing_key().server() == NAMES[0] => {
            return world.federation.ask(0, method, path, body.to_vec().into()).await;
        }
        "POST" => client.post(NAMES[0], path),
        "PUT" => client.put(NAMES[0], path),
        _ => client.get(NAMES[0], path),
    };
    match request.bytes(body.to_vec()).timeout(PATIENCE).send().await {
        Err(ClientError::Refused(error)) => Some(error.status.as_u16()),
        _ => None,
    }
}
