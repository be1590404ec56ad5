//! Noticing a loss by an event that this server has made, and that comes back from another.
//!
//! When a whole machine is put back, no file of it can tell. But an event leaves a server only after
//! it was stored there, so one that we lack shows that our disk has gone back.

use roomstate_event::{Keys, Pdu, RoomId, SigningKey, json};
use roomstate_federation::now_ms;
use roomstate_store::Cause;
use roomstate_store::tables::OWN_EVENTS_SINCE;

use super::Context;
use crate::JobError;

/// Begins to expect that a room holds what we make, unless it is expected already. It blocks.
pub(super) fn expect_own_events(context: &Context, room_id: &RoomId) -> Result<(), JobError> {
    context.records.transact(|records| match records.get(OWN_EVENTS_SINCE, room_id.as_bytes())? {
        Some(_) => Ok(()),
        None => records.put(OWN_EVENTS_SINCE, room_id.as_bytes(), &now_ms().to_be_bytes()),
    })
}

/// Says that a room may lack whatever we have made so far. That is durable with the next transaction.
pub(crate) fn excuse_own_events(context: &Context, room_id: &RoomId) {
    context.records.put_soon(OWN_EVENTS_SINCE, room_id.as_bytes(), &now_ms().to_be_bytes());
}

/// Names a loss if an event that the room lacks, and that `sender` brings, shows one. The loss is
/// being made good as far as we can tell, so nothing waits for it. It blocks.
pub(super) fn note_if_lost(context: &Context, event: &Pdu, sender: &str) -> Result<(), JobError> {
    if context.settings.name != *event.origin() {
        return Ok(());
    }
    let room_id = &RoomId::from(event.room_id());
    if context.partial_rooms.contains(room_id) || !context.losses.outstanding_in(room_id).is_empty()
    {
        return Ok(());
    }
    let row =
        context.records.transact(|records| records.get(OWN_EVENTS_SINCE, room_id.as_bytes()))?;
    let since_ms = row.and_then(|it| it.try_into().ok()).map_or(i64::MAX, i64::from_be_bytes);
    if event.origin_server_ts() > since_ms && was_stored_here(event, context.keys.own_key()) {
        let detail = format!("{sender} has brought back an event that this server had made");
        let named = context.losses.record_recovered(room_id, Cause::OldDisk, detail);
        named.map_err(JobError::unavailable)?;
        excuse_own_events(context, room_id);
    }
    Ok(())
}

/// Whether this server has made the event under its present key, and so has once stored it. It signs
/// some memberships that it never stores: those on another server's template, and invites.
pub(crate) fn was_stored_here(event: &Pdu, own_key: &SigningKey) -> bool {
    let mut keys = Keys::default();
    keys.insert(own_key.server(), own_key.key_id(), own_key.verifying_key());
    let membership = json::get(event.content(), "membership");
    let may_be_unstored = event.event_type() == "m.room.member"
        && (event.state_key() == Some(event.sender()) || membership == Some(r#""invite""#));
    !may_be_unstored && event.verify_signer(own_key.server(), &keys).is_ok()
}
