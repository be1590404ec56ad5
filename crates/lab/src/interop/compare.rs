//! Holding Synapse's states against ours.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use roomstate_event::{Pdu, SigningKey};
use roomstate_federation::escape;
use serde_json::Value;

use super::Lab;
use super::user::User;
use crate::loopback::{Resident, eventually};

/// Waits until the servers of all these users have the same current state.
pub fn agree(room: &str, users: &[&User]) -> Result<String> {
    eventually("the servers agree", || {
        let (first, others) = users.split_first().context("nobody to ask")?;
        let state = first.state(room)?;
        for other in others {
            same(&state, &other.state(room)?).with_context(|| other.server().to_owned())?;
        }
        Ok(format!("the same {} entries", state.len()))
    })
}

/// The events that a roomstate server has of a room, ancestors first.
pub fn events(lab: &Lab, resident: &Resident, room: &str) -> Result<Vec<Pdu>> {
    let export = resident.export(room)?;
    Ok(export.lines().map(|it| Pdu::parse(it.as_bytes(), lab.version)).collect::<Result<_, _>>()?)
}

/// Asks Synapse and a resident for `/state_ids` at each of these events, and compares both the
/// states and their auth chains.
pub fn agree_at(lab: &Lab, resident: &Resident, events: &[Pdu]) -> Result<String> {
    for event in events {
        let (room, id) = (event.room_id(), &event.id().to_string());
        let theirs = eventually("Synapse has the event", || {
            state_ids(lab, &resident.key, lab.synapse.name(), room, id).context(id.clone())
        })?;
        let ours = state_ids(lab, &lab.synapse.key, resident.name(), room, id)?;
        same(&theirs[0], &ours[0]).with_context(|| format!("the state at {id}"))?;
        same(&theirs[1], &ours[1]).with_context(|| format!("the auth chain at {id}"))?;
    }
    Ok(format!("the same /state_ids at {} events", events.len()))
}

/// What a server gives as the state before an event, and as that state's auth chain.
pub fn state_ids(
    lab: &Lab,
    asker: &SigningKey,
    server: &str,
    room: &str,
    id: &str,
) -> Result<[BTreeSet<String>; 2]> {
    let path = format!("/_matrix/federation/v1/state_ids/{}?event_id={}", escape(room), escape(id));
    let answer = lab.ask(asker, server, &path)?;
    let ids = |field: &str| serde_json::from_value(answer[field].clone());
    Ok([ids("pdu_ids")?, ids("auth_chain_ids")?])
}

/// Waits until a user's server has an event, and returns it.
pub fn arrives(user: &User, room: &str, id: &str) -> Result<Value> {
    eventually(&format!("{} has {id}", user.server()), || user.event(room, id))
}

/// Succeeds only if the request was refused with 403.
pub fn refused<T: std::fmt::Debug>(outcome: Result<T>) -> Result<()> {
    match outcome {
        Err(error) if format!("{error:#}").contains("403 ") => Ok(()),
        other => bail!("this should have been forbidden: {other:?}"),
    }
}

pub fn same(first: &BTreeSet<String>, second: &BTreeSet<String>) -> Result<()> {
    let differing: Vec<_> = first.symmetric_difference(second).collect();
    ensure!(differing.is_empty(), "they differ in {differing:?}");
    Ok(())
}
