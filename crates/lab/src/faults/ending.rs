//! When the faults are over: waits until the servers agree, and takes down what each holds.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{BufRead, BufReader};
use std::thread::sleep;
use std::time::Duration;

use rayon::prelude::*;
use roomstate_event::{EventId, Pdu};

use super::api::room_path;
use super::clients::{Clients, Wanted};
use super::record::{Got, Holding, Micros};

const EXPORT_PATIENCE: Duration = Duration::from_secs(600);

/// Gives the time at which the servers agreed and had all that was acknowledged, or else says
/// what was amiss at the deadline.
pub fn converge(clients: &Clients, deadline: Micros) -> Result<Micros, String> {
    loop {
        let is_late = clients.now() > deadline;
        let agreed = agreement(clients).map(|heads| (heads, clients.now()));
        let outcome = if agreed.is_ok() || is_late {
            let taken = take_holdings(clients);
            agreed.and_then(|(heads, time)| {
                taken?;
                (agreement(clients)? == heads).then_some(time).ok_or("the heads still move".into())
            })
        } else {
            agreed.map(|(_, time)| time)
        };
        if outcome.is_ok() || is_late {
            return outcome;
        }
        sleep(Duration::from_millis(200));
    }
}

/// Residents hold every room, and newcomers are sure to have been let into those that servers made.
fn holders(clients: &Clients, room: usize) -> std::ops::Range<usize> {
    0..if clients.rooms[room].home.is_some() { clients.servers.len() } else { clients.residents }
}

fn agreement(clients: &Clients) -> Result<Vec<String>, String> {
    if let Some(late) = clients.servers.iter().position(|api| !api.says_yes("/ready")) {
        return Err(format!("server {late} is not ready"));
    }
    let in_room = |room: usize| {
        let mut views: BTreeMap<String, Vec<usize>> = BTreeMap::new();
        for server in holders(clients, room) {
            match clients.ask(server, room, None, Wanted::None) {
                Got::State(state) => {
                    views.entry(format!("{:?}", state.at)).or_default().push(server)
                }
                other => return Err(format!("in room {room}, server {server} gives {other:?}")),
            }
        }
        match views.len() {
            1 => Ok(views.into_keys().collect()),
            _ => Err(format!("in room {room} these have different heads: {:?}", views.values())),
        }
    };
    (0..clients.rooms.len()).map(in_room).collect()
}

/// Exports every room from every holder. Events that the servers made themselves are kept.
fn take_holdings(clients: &Clients) -> Result<(), String> {
    let mut holdings = Vec::new();
    for (room, test_room) in clients.rooms.iter().enumerate() {
        let made = clients.made().clone();
        let made = made.iter().filter(|(number, _)| *number == room).map(|(_, event)| event);
        let known = test_room.events.iter().chain(made).map(|event| (event.id(), event)).collect();
        holdings.extend(holders(clients, room).filter_map(|it| export(clients, it, room, &known)));
    }
    let held: HashSet<&EventId> = holdings.iter().flat_map(|holding| &holding.events).collect();
    // Rejected events are in nobody's heads, and must get everywhere too.
    let expected: usize = (0..clients.rooms.len()).map(|room| holders(clients, room).len()).sum();
    let set = |holding: &Holding| holding.events.iter().copied().collect::<HashSet<_>>();
    let differ = |pair: &[Holding]| {
        let [a, b] = [&pair[0], &pair[1]];
        a.room == b.room && (a.events.len() != b.events.len() || set(a) != set(b))
    };
    let is_uneven = holdings.len() < expected || holdings.windows(2).any(differ);
    let mut record = clients.record();
    let lacking = record.calls.iter().flat_map(|call| call.saved()).filter(|id| !held.contains(id));
    let outcome = match lacking.count() {
        0 if is_uneven => Err("the servers' exports differ".into()),
        0 => Ok(()),
        count => Err(format!("{count} acknowledged events are resolved nowhere")),
    };
    record.holdings = holdings;
    outcome
}

fn export(
    clients: &Clients,
    server: usize,
    room: usize,
    known: &HashMap<EventId, &Pdu>,
) -> Option<Holding> {
    let path = room_path(&clients.rooms[room].id, "export");
    let reply = clients.servers[server].open(&path, None, EXPORT_PATIENCE).ok()?.ok().ok()?;
    let read = |line: &String| -> anyhow::Result<Pdu> {
        let event = Pdu::parse(line.as_bytes(), clients.rooms[room].version)?;
        if known.get(&event.id()).is_none_or(|sent| sent.to_json() != *line) {
            event.verify(&clients.keys)?;
        }
        Ok(event)
    };
    let mut holding = Holding { server, room, events: Vec::new(), damaged: Vec::new() };
    let mut lines = BufReader::new(reply.body).lines();
    while let batch @ [_, ..] =
        &lines.by_ref().take(1 << 14).collect::<Result<Vec<_>, _>>().ok()?[..]
    {
        for (event, line) in batch.par_iter().map(read).collect::<Vec<_>>().into_iter().zip(batch) {
            match event {
                Ok(event) if known.contains_key(&event.id()) => holding.events.push(event.id()),
                Ok(event) => {
                    holding.events.push(event.id());
                    clients.made().push((room, event));
                }
                Err(error) => holding.damaged.push(format!("{error}: {line}")),
            }
        }
    }
    Some(holding)
}
