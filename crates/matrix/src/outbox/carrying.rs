//! Sending a [carrier](roomstate_protocol::delivery::carrier) for an event that a follower keeps dropping.

use std::iter::successors;

use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_node::renewal::renew_before_merge;
use roomstate_node::rooms::{membership_of, restricts};
use roomstate_node::sync::users_to_ask_for;
use roomstate_node::{Draft, JobError, LiveRoom, Priority};
use roomstate_protocol::delivery::carrier::{EntryChange, Extremities, Strictness, Verdict, judge};
use tokio::time::sleep;

use super::{queue, send_transaction};
use crate::RemoteHistory;
use crate::gaps::fetch_missing;
use crate::remote_state::is_passing;

/// A merge that changes more entries counts as a reset.
const MAX_CHANGES: usize = 64;
/// How far an entry's predecessors are searched for the follower's entry.
const MAX_REPLACED: usize = 1024;
/// So often the turn for a large merge is waited for, before the next repeat has to try.
const MAX_TURNS_AWAITED: usize = 3;

/// Judges a dropped event by the follower's forward extremities, and acts on the verdict.
pub(super) async fn carry_dropped(
    follower: RemoteHistory<'_>,
    id: EventId,
) -> Result<(), JobError> {
    let RemoteHistory { matrix, room, holder } = follower;
    let read = move |room: &mut LiveRoom| Ok((room.held(&id)?, users_to_ask_for(room)?));
    let (event, mut users) = room.run(Priority::Bulk, read).await?;
    // The follower still takes the sender for joined, even if that user has left since.
    if event.origin() == matrix.name() && !users.iter().any(|it| it == event.sender()) {
        users.push(event.sender().into());
    }
    let (tips, are_all) = match follower.forward_extremities(&users).await {
        Err(error) if !users.is_empty() && is_passing(&error) => return Ok(()),
        answer => answer.unwrap_or_default(),
    };
    let named = tips.clone();
    let lacking =
        move |room: &mut LiveRoom| Ok(named.into_iter().filter(|it| !room.holds(it)).collect());
    let lacking: Vec<_> = room.run(Priority::Bulk, lacking).await?;
    if !lacking.is_empty() {
        fetch_missing(matrix.clone(), room.clone(), holder.clone(), lacking).await;
    }
    let mut turns_left = MAX_TURNS_AWAITED;
    let verdict = loop {
        let (name, event, tips) = (holder.clone(), event.clone(), tips.clone());
        let look = move |room: &mut LiveRoom| note_verdict(room, &name, &event, (tips, are_all));
        match room.run(Priority::Bulk, look).await {
            Err(JobError::Overloaded { retry_after, .. }) if turns_left > 0 => {
                turns_left -= 1;
                sleep(retry_after).await;
            }
            verdict => break verdict?,
        }
    };
    match verdict {
        Verdict::Carry(depth) => send_carrier(follower, &event, depth).await,
        // Once the follower has the renewed bans, the next repeat finds the merge harmless.
        Verdict::WouldReset => renew_before_merge(&matrix.author, room, id).await,
        Verdict::BehindGap | Verdict::Repeat => Ok(()),
    }
}

async fn send_carrier(
    follower: RemoteHistory<'_>,
    event: &Pdu,
    depth: u64,
) -> Result<(), JobError> {
    let RemoteHistory { matrix, room, holder } = follower;
    let carrier = Draft::dummy(format!("@carrier:{}", matrix.name()));
    let carrier = carrier.on(room.room_id(), vec![event.id()], Some(depth));
    let carrier = carrier.build(room.version())?.try_sign(matrix.signing_key())?;
    let (name, ids) = (holder.clone(), (carrier.id(), event.id()));
    let note = move |room: &mut LiveRoom| {
        queue::with_owed(room, &name, |owed| owed.note_carrier(ids.0, ids.1))
    };
    room.run(Priority::Bulk, note).await?;
    // If this fails, so does the repeat that follows it, and the next one gets a new carrier.
    let _ = send_transaction(matrix, holder, vec![(&carrier).into()]).await;
    Ok(())
}

/// Gives the verdict, and tells the follower's queue whether it waits behind a gap.
fn note_verdict(
    room: &mut LiveRoom,
    name: &ServerName,
    event: &Pdu,
    (tips, are_all): (Vec<EventId>, bool),
) -> Result<Verdict, JobError> {
    let unresolved = Vec::from_iter(tips.iter().copied().filter(|id| !room.has_state(id)));
    let extremities = if !unresolved.is_empty() {
        Extremities::Unresolved
    } else if !are_all {
        Extremities::Unknown
    } else {
        let depths = tips.iter().map(|id| Ok(room.held(id)?.depth()));
        let depth = depths.collect::<Result<Vec<_>, JobError>>()?.into_iter().max().unwrap_or(0);
        Extremities::Resolved { depth, changes: changes_by_merge(room, name, &tips, event)? }
    };
    queue::with_owed(room, name, |owed| owed.note_gap(unresolved))?;
    Ok(judge(event.depth(), &extremities))
}

/// What the follower's merge of an event would do to the state at its forward extremities.
fn changes_by_merge(
    room: &mut LiveRoom,
    name: &ServerName,
    tips: &[EventId],
    event: &Pdu,
) -> Result<Option<Vec<EntryChange>>, JobError> {
    let mut parents = [tips, &[event.id()]].concat();
    parents.sort_unstable();
    parents.dedup();
    room.require_merged(tips, name.clone().into())?;
    room.require_merged(&parents, name.clone().into())?;
    let (theirs, merged) = (room.state_after(tips)?, room.state_after(&parents)?);
    let branch = room.state_after(&[event.id()])?;
    let Some(keys) = room.differing_keys([theirs, merged], MAX_CHANGES) else { return Ok(None) };
    let change_of = |(event_type, state_key): (String, String)| {
        let [old, new, ours] =
            [theirs, merged, branch].map(|it| room.get(it, &event_type, &state_key));
        Ok(match (old, new.filter(|_| new == ours)) {
            (None, Some(_)) => EntryChange::Advanced,
            (Some(old), Some(new)) if has_replaced(room, new, old) => EntryChange::Advanced,
            (Some(old), Some(new)) if new == event.id() => {
                EntryChange::Won { winner: strictness(event), loser: strictness(&room.held(&old)?) }
            }
            _ => EntryChange::Reset,
        })
    };
    keys.into_iter().map(change_of).collect::<Result<_, _>>().map(Some)
}

/// Whether one entry has replaced another on its own branch, directly or through others.
fn has_replaced(room: &LiveRoom, new: EventId, old: EventId) -> bool {
    let line = successors(room.position(&new), |it| room.replaced_at(*it));
    line.take(MAX_REPLACED).any(|it| room.id_at(it) == old)
}

fn strictness(event: &Pdu) -> Strictness {
    match restricts(event) {
        true if membership_of(event).as_deref() == Some("ban") => Strictness::Ban,
        true => Strictness::Restriction,
        false => Strictness::Plain,
    }
}
