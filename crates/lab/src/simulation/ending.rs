//! When the faults are over: waits until the servers agree, and takes down what each holds.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use roomstate_event::{EventId, Pdu};
use tokio::time::{Instant, sleep};

use super::clients::{Clients, MADE};
use super::trace::now;
use crate::faults::api::{Reply, room_path};
use crate::faults::clients::Wanted;
use crate::faults::record::{Call, Got, Holding, Micros, Place};

/// Gives the time at which the servers agreed and had all that was acknowledged, or else says
/// what was amiss at the deadline.
pub async fn converge(clients: &Clients, deadline: Instant) -> Result<Micros, String> {
    let mut pause = Duration::from_millis(250);
    loop {
        let is_late = Instant::now() > deadline;
        let outcome = async {
            let (heads, time) = (agreement(clients).await, now());
            if heads.is_ok() || is_late {
                let taken = take_holdings(clients).await;
                heads.clone().and(taken)?;
            }
            (heads? == agreement(clients).await?)
                .then_some(time)
                .ok_or("the heads still move".into())
        };
        match outcome.await {
            Err(_) if !is_late => sleep(pause).await,
            outcome => return outcome,
        }
        pause = pause.mul_f64(1.2);
    }
}

/// Newcomers are sure to have been let only into the room that the servers made.
fn holders(clients: &Clients, room: usize) -> std::ops::Range<usize> {
    0..if room == MADE { clients.cast.honest() } else { clients.cast.residents }
}

/// Each room's heads, if all servers are ready and give the same.
async fn agreement(clients: &Clients) -> Result<Vec<Place>, String> {
    for server in 0..clients.cast.honest() {
        let ready = clients.fetch(server, "/ready", None).await;
        ready.map_err(|_| format!("server {server} is not ready"))?;
    }
    let mut heads = Vec::new();
    for room in 0..clients.rooms.len() {
        for server in holders(clients, room) {
            match clients.ask(server, room, None, Wanted::None).await {
                Got::State(state) if server == 0 => heads.push(state.at),
                Got::State(state) if state.at == heads[room] => {}
                Got::State(_) => {
                    return Err(format!("in room {room}, server {server} has other heads than 0"));
                }
                other => return Err(format!("in room {room}, server {server} gives {other:?}")),
            }
        }
    }
    Ok(heads)
}

/// Exports every room from every holder. Rejected events are in nobody's heads, and must get
/// everywhere too.
async fn take_holdings(clients: &Clients) -> Result<(), String> {
    let (mut holdings, mut outcome) = (Vec::new(), Ok(()));
    for room in 0..clients.rooms.len() {
        let path = room_path(&clients.rooms[room].id, "export");
        let mut exports = Vec::new();
        for server in holders(clients, room) {
            match clients.fetch(server, &path, None).await.and_then(Reply::bytes) {
                Ok(lines) => exports.push(read(clients, server, room, &lines)),
                Err(got) => outcome = Err(format!("server {server} exports {got:?}")),
            }
        }
        let record = clients.record.borrow();
        let saved = record.calls.iter().filter(|call| call.room == room).flat_map(Call::saved);
        let all: BTreeSet<_> = exports.iter().flat_map(|it| &it.events).chain(saved).collect();
        if let Some(Holding { server, events, .. }) =
            exports.iter().find(|it| it.events.len() < all.len())
        {
            let lacking = all.iter().find(|event| !events.contains(event));
            outcome = Err(format!("in room {room}, server {server} has not resolved {lacking:?}"));
        }
        holdings.extend(exports);
    }
    clients.record.borrow_mut().holdings = holdings;
    outcome
}

/// Events that the servers made themselves are kept.
fn read(clients: &Clients, server: usize, room: usize, lines: &[u8]) -> Holding {
    let (test_room, mut made) = (&clients.rooms[room], clients.made.borrow_mut());
    let sent = test_room.events.iter().chain(made.iter().map(|(_, event)| event));
    let known: HashMap<String, EventId> = sent.map(|event| (event.to_json(), event.id())).collect();
    let mut holding = Holding { server, room, events: Vec::new(), damaged: Vec::new() };
    for line in String::from_utf8_lossy(lines).lines() {
        let mut learn = || -> anyhow::Result<EventId> {
            let event = Pdu::parse(line.as_bytes(), test_room.version)?;
            event.verify(&clients.keys)?;
            made.push((room, event.clone()));
            Ok(event.id())
        };
        match known.get(line).map_or_else(&mut learn, |id| Ok(*id)) {
            Ok(id) => holding.events.push(id),
            Err(error) => holding.damaged.push(format!("{error}: {line}")),
        }
    }
    holding
}
