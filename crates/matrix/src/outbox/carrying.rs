//! Sending a [carrier](roomstate_protocol::delivery::carrier) for an event that a follower keeps dropping.

use std::collections::{BTreeSet, HashSet};
use std::iter::successors;

use roomstate_event::{EventId, MAX_PREV_EVENTS, Pdu, ServerName, server_of};
use roomstate_federation::ClientError;
use roomstate_node::renewal::renew_before_merge;
use roomstate_node::rooms::{membership_of, restricts};
use roomstate_node::sync::users_to_ask_for;
use roomstate_node::{Draft, JobError, LiveRoom, Priority};
use roomstate_protocol::delivery::Hold;
use roomstate_protocol::delivery::carrier::{EntryChange, Extremities, Strictness, Verdict, judge};
use roomstate_room::Position;
use tokio::time::sleep;

use super::{queue, send_transaction};
use crate::RemoteHistory;
use crate::gaps::fetch_missing;
use crate::remote_state::is_passing;
use crate::roster::roster;

/// A merge that changes more entries counts as a reset.
const MAX_CHANGES: usize = 1024;
/// How far an entry's predecessors are searched for the follower's entry.
const MAX_REPLACED: usize = 1024;
/// So often the turn for a large merge is waited for, before the next repeat has to try.
const MAX_TURNS_AWAITED: usize = 3;

/// How many of its forward extremities a follower has named.
#[derive(Clone, Copy, PartialEq)]
enum Naming {
    All,
    Some,
    /// None, since it takes none of our users for joined.
    Refused,
}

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
    let (tips, naming) = match follower.forward_extremities(&users).await {
        Ok((tips, true)) => (tips, Naming::All),
        Ok((tips, false)) => (tips, Naming::Some),
        Err(_) if users.is_empty() => (Vec::new(), Naming::Refused),
        Err(ClientError::Refused(error)) if error.status == 403 => (Vec::new(), Naming::Refused),
        Err(error) if is_passing(&error) => return Ok(()),
        Err(_) => (Vec::new(), Naming::Some),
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
        let look = move |room: &mut LiveRoom| note_verdict(room, &name, &event, (tips, naming));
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
        Verdict::WouldReset => {
            tracing::info!(
                room = room.room_id().as_str(),
                server = holder.as_str(),
                "that server drops {id}, which gets no carrier since its merge would reset state there"
            );
            // Once the follower has the renewed bans, the next repeat finds the merge harmless.
            renew_before_merge(&matrix.author, room, id).await
        }
        Verdict::BehindGap | Verdict::NeedsUser | Verdict::Repeat => Ok(()),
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

/// Gives the verdict, and tells the follower's queue what it waits for.
fn note_verdict(
    room: &mut LiveRoom,
    name: &ServerName,
    event: &Pdu,
    (tips, naming): (Vec<EventId>, Naming),
) -> Result<Verdict, JobError> {
    let unresolved = Vec::from_iter(tips.iter().copied().filter(|id| !room.has_state(id)));
    let extremities = if !unresolved.is_empty() {
        Extremities::Unresolved
    } else if naming == Naming::Refused && queue::owes_taken(room, name)? {
        Extremities::Refused
    } else if naming != Naming::All {
        Extremities::Unknown
    } else {
        let depths = tips.iter().map(|id| Ok(room.held(id)?.depth()));
        let depth = depths.collect::<Result<Vec<_>, JobError>>()?.into_iter().max().unwrap_or(0);
        let branch = branch_from(room, event.id())?;
        Extremities::Resolved { depth, changes: changes_by_branch(room, name, &tips, &branch)? }
    };
    let verdict = judge(event.depth(), &extremities);
    let hold = match verdict {
        Verdict::BehindGap => Some(Hold::Gap(unresolved)),
        Verdict::NeedsUser => Some(Hold::NoUser),
        Verdict::Carry(_) | Verdict::WouldReset | Verdict::Repeat => None,
    };
    queue::with_owed(room, name, |owed| owed.note_hold(hold))?;
    Ok(verdict)
}

/// The dropped event and those that follow it in once it has arrived, in the order of the log. These are its
/// descendants, but for such as a Matrix server has made or that lie beyond a gap.
fn branch_from(room: &mut LiveRoom, dropped: EventId) -> Result<BTreeSet<Position>, JobError> {
    let first = room.position(&dropped).ok_or_else(|| JobError::not_found("it has no state"))?;
    let followers = HashSet::<_>::from_iter(roster(room)?.followers.keys().cloned());
    let crossings = room.assumptions().iter().filter_map(|it| room.position(&it.0.event()));
    let (crossings, mut branch) = (HashSet::<_>::from_iter(crossings), BTreeSet::from([first]));
    for position in (first + 1).until(room.end()) {
        if room.prev_events_at(position).any(|it| branch.contains(&it))
            && !crossings.contains(&position)
            && server_of(room.sender_at(position)).is_some_and(|it| !followers.contains(it))
        {
            branch.insert(position);
        }
    }
    Ok(branch)
}

/// What the follower's merges would change, with the first event of a branch and with all of it.
fn changes_by_branch(
    room: &mut LiveRoom,
    name: &ServerName,
    tips: &[EventId],
    branch: &BTreeSet<Position>,
) -> Result<Option<Vec<EntryChange>>, JobError> {
    let cited = HashSet::<_>::from_iter(branch.iter().flat_map(|it| room.prev_events_at(*it)));
    let ends = branch.iter().filter(|it| !cited.contains(it));
    let ends = Vec::from_iter(ends.map(|it| room.id_at(*it)));
    if ends.len() > MAX_PREV_EVENTS {
        return Ok(None);
    }
    let first = Vec::from_iter(branch.first().map(|it| room.id_at(*it)));
    let at_first = changes_by_merge(room, name, tips, &first, branch)?;
    let at_end = changes_by_merge(room, name, tips, &ends, branch)?;
    Ok(at_first.zip(at_end).map(|(first, end)| [first, end].concat()))
}

/// What the follower's merge with some `events` of a branch would do to the state at its forward extremities.
fn changes_by_merge(
    room: &mut LiveRoom,
    name: &ServerName,
    tips: &[EventId],
    events: &[EventId],
    branch: &BTreeSet<Position>,
) -> Result<Option<Vec<EntryChange>>, JobError> {
    let parents = Vec::from_iter(BTreeSet::from_iter([tips, events].concat()));
    let mut state_after = |ids: &[EventId]| {
        room.require_merged(ids, name.clone().into())?;
        Ok::<_, JobError>(room.state_after(ids)?)
    };
    let (theirs, ours, merged) = (state_after(tips)?, state_after(events)?, state_after(&parents)?);
    let Some(keys) = room.differing_keys([theirs, merged], MAX_CHANGES) else { return Ok(None) };
    let change_of = |(event_type, state_key): (String, String)| {
        let [old, new, ours] =
            [theirs, merged, ours].map(|it| room.get(it, &event_type, &state_key));
        Ok(match (old, new.filter(|_| new == ours)) {
            (None, Some(_)) => EntryChange::Advanced,
            (Some(old), Some(new)) if has_replaced(room, new, old) => EntryChange::Advanced,
            (Some(old), Some(new))
                if room.position(&new).is_some_and(|it| branch.contains(&it)) =>
            {
                let (new, old) = (room.held(&new)?, room.held(&old)?);
                EntryChange::Won { winner: strictness(&new), loser: strictness(&old) }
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
