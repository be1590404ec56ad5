//! What the suites do to rooms.

use anyhow::{Context, Result, bail};
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{state_hash, state_path};
use roomstate_room::{Answer, Hash, Log, Resolved, Room, StateId};
use roomstate_store::FileLog;

/// A room that has only the first of `events`, with its cold data in a scratch file.
pub fn begin(events: &[Pdu]) -> Result<Room<FileLog>> {
    let create = events.first().context("the room has no events")?;
    Ok(Room::create(create.clone(), FileLog::scratch()?)?)
}

/// Inserts `events` in the order given.
pub fn fill<'a>(
    room: &mut Room<impl Log>,
    events: impl IntoIterator<Item = &'a Pdu>,
) -> Result<()> {
    events.into_iter().try_for_each(|event| Ok(room.insert(event).map(drop)?))
}

/// The answer at an event that must have been resolved.
pub fn resolved(room: &mut Room<impl Log>, id: &EventId) -> Result<Resolved> {
    match room.answer(id)? {
        Answer::Resolved(resolved) => Ok(resolved),
        _ => bail!("{id} is not resolved"),
    }
}

/// One hash over the seals of `ids`, and how many of them were rejected.
pub fn seals(
    room: &mut Room<impl Log>,
    ids: impl IntoIterator<Item = EventId>,
) -> Result<(Hash, usize)> {
    ids.into_iter().try_fold((Hash::EMPTY, 0), |(digest, rejected), id| {
        let Resolved { seal, verdict, .. } = resolved(room, &id)?;
        Ok((Hash::of(&[&digest.0, &seal.0]), rejected + usize::from(verdict.is_err())))
    })
}

/// The events of a state.
pub fn state_events(room: &mut Room<impl Log>, state: StateId) -> Vec<EventId> {
    room.state(state).into_iter().map(|(_, _, id)| id).collect()
}

/// Whether the state hash at an event is what hashing all its entries afresh gives.
pub fn hash_is_right(room: &mut Room<impl Log>, id: &EventId) -> Result<bool> {
    let state = room.state_before(id)?;
    let entries = room.state(state).into_iter();
    let entries =
        entries.map(|(event_type, state_key, id)| (state_path(&event_type, &state_key), id));
    Ok(state_hash(entries) == resolved(room, id)?.state_hash)
}
