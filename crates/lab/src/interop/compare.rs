//! Holding Synapse's states against ours.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use roomstate_event::Pdu;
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
        let (room, id) = (escape(event.room_id()), event.id().to_string());
        let path = format!("/_matrix/federation/v1/state_ids/{room}?event_id={}", escape(&id));
        let theirs = eventually("Synapse has the event", || {
            lab.ask(&resident.key, lab.synapse.name(), &path).with_context(|| id.clone())
        })?;
        let ours = lab.ask(&lab.synapse.key, resident.name(), &path)?;
        for field in ["pdu_ids", "auth_chain_ids"] {
            let ids = |answer: &Value| serde_json::from_value(answer[field].clone());
            same(&ids(&theirs)?, &ids(&ours)?).with_context(|| format!("{field} at {id}"))?;
        }
    }
    Ok(format!("the same /state_ids at {} events", events.len()))
}

pub fn same(first: &BTreeSet<String>, second: &BTreeSet<String>) -> Result<()> {
    let differing: Vec<_> = first.symmetric_difference(second).collect();
    ensure!(differing.is_empty(), "they differ in {differing:?}");
    Ok(())
}
