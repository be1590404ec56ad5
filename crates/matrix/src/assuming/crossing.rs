//! Assuming a source's states.

use std::collections::HashSet;
use std::sync::Arc;

use roomstate_event::{EventId, Pdu};
use roomstate_federation::{ClientError, now_ms};
use roomstate_node::{JobError, LiveRoom, Priority};
use roomstate_room::Position;
use roomstate_room::assumed::{Assumption, Origin, Source, Standing, Unchecked};

use super::cuts::{Cut, Cutter, States, narrow_cut};
use super::forgeries::{fetch_unforged_state, forged_among};
use super::own_events::{
    first_missed, known_extremities, stranded, stranded_beside, unknown_settings,
};
use crate::RemoteHistory;
use crate::large_states::Turn;
use crate::remote_state::{fetch_one, is_passing};

/// Gives a state to those of the source's forward extremities that can be read. The source has had
/// time to hear of the events before `settled`, but had not shown those that are `unconfirmed`.
pub(super) async fn cross(
    source: RemoteHistory<'_>,
    cutter: &mut Cutter,
    (tips, are_all): (&[EventId], bool),
    (settled, mut unconfirmed): (Position, Vec<Position>),
) -> Result<(), ClientError> {
    let mut turn = Turn::take(source).await?;
    let mut copies = turn.hand_over().await?;
    let lacking = lacking_among(source, tips, &mut copies).await?;
    let Cut { states, dead_ends } = cutter.cut(source, lacking, &mut copies).await?;
    if states.is_empty() {
        return Ok(());
    }
    let known = HashSet::from_iter(states.iter().flat_map(|it| &*it.1).copied());
    let (unknown, mut earlier) = (unknown_settings(source, &known).await?, States::new());
    for event in stranded(source, tips.to_vec(), known.clone()).await? {
        earlier.extend(states_below(source, event, &mut copies).await?);
    }
    let former = states_at_withdrawn_crossings(source, states[0].0, &mut copies).await?;
    let (name, tips) = (source.holder.clone(), tips.to_vec());
    let assume = move |room: &mut LiveRoom| {
        unconfirmed.retain(|it| *it < settled.min(room.end()));
        let settled = first_missed(room, unconfirmed, &known).unwrap_or(settled);
        // A template with ten parents may leave out an extremity that is one of ours.
        let mut stand_ins = match are_all || room.require_serving().is_err() {
            true => known_extremities(room, &name, settled, (&known, &unknown))?,
            false => Vec::new(),
        };
        stand_ins.retain(|id| !tips.contains(id));
        let origin = Origin { source: Source::Named(name.clone()), made_at_ms: now_ms() };
        for (at, state) in former {
            let (end, origin, state) = (room.end(), origin.clone(), state.to_vec());
            room.assume_state(
                &Assumption { at, state, stand_ins: stand_ins.clone(), origin },
                &copies,
            )?;
            let mut reached = known_extremities(room, &name, room.end(), (&known, &unknown))?;
            reached.retain(|id| room.position(id) >= Some(end) && !tips.contains(id));
            stand_ins.splice(..0, reached);
        }
        let assumption_of = |(at, state): (EventId, Arc<[EventId]>)| Assumption {
            at,
            state: state.to_vec(),
            stand_ins: stand_ins.clone(),
            origin: origin.clone(),
        };
        for assumption in earlier.into_iter().map(assumption_of) {
            room.assume_state(&assumption, &copies)?;
        }
        // The source has purged the past of those that still wait. On its later state, their merge can
        // change nothing but what they have set themselves.
        for at in stranded_beside(room, states[0].0, &states[0].1)? {
            room.assume_state(&assumption_of((at, states[0].1.clone())), &copies)?;
        }
        for mut assumption in states.into_iter().map(assumption_of) {
            let at = assumption.at;
            if !dead_ends.is_empty() {
                let passed = room.heads().into_iter().filter(|id| dead_ends.contains(id));
                assumption.stand_ins.splice(..0, passed.filter(|id| !tips.contains(id)));
            }
            match room.assume_state(&assumption, &copies)? {
                Standing::InForce => {
                    let is_taken =
                        |id| room.position(id).is_some_and(|it| room.verdict_at(it).is_ok());
                    let left_out =
                        Vec::from_iter(assumption.state.iter().filter(|id| !is_taken(id)));
                    tracing::warn!(room = room.room_id().as_str(), from = %name, ?left_out, "assuming the state before {at}");
                }
                Standing::Unusable(flaw) => return Ok(Some(flaw)),
                Standing::Incomplete(_) | Standing::Superseded { .. } => {}
            }
        }
        Ok(None)
    };
    if let Some(flaw) = source.room.run(Priority::Bulk, assume).await? {
        cutter.note_unusable();
        return Err(JobError::invalid(flaw).into());
    }
    source.matrix.sync.room(source.room).tell_partners();
    Ok(())
}

/// The states that the source still has where the room had crossed gaps before a withdrawal, below `cut`.
/// Without them the events between two gaps would be skipped, although they have been shown.
async fn states_at_withdrawn_crossings(
    source: RemoteHistory<'_>,
    cut: EventId,
    copies: &mut Unchecked,
) -> Result<States, ClientError> {
    let look = move |room: &mut LiveRoom| {
        let (above, mut below) = (room.event(&cut)?.map_or(u64::MAX, |it| it.depth()), Vec::new());
        for id in room.present().withdrawn_crossings() {
            let is_due = room.held(&id)?.depth() < above && !room.skipped().contains(&id);
            below.extend(is_due.then_some(id));
        }
        Ok(below)
    };
    let mut states = States::new();
    for at in source.room.run(Priority::Bulk, look).await? {
        match fetch_unforged_state(source, at, copies).await {
            Ok(state) => states.push((at, state.into())),
            Err(error) if is_passing(&error) => return Err(error),
            Err(_) => {}
        }
    }
    Ok(states)
}

/// The states that give one of our own waiting events a state, as far as the source has them.
async fn states_below(
    source: RemoteHistory<'_>,
    event: Pdu,
    copies: &mut Unchecked,
) -> Result<States, JobError> {
    let id = event.id();
    if let Ok(states) = narrow_cut(source, vec![event], copies, Vec::new()).await {
        return Ok(states);
    }
    // It may have merged branches, so that no single event lies between it and the gaps.
    let look = move |room: &mut LiveRoom| {
        let ids = room.events_after_gaps(id)?;
        ids.iter().take(RemoteHistory::MAX_ASKED).map(|id| room.held(id)).collect()
    };
    let after_gaps = source.room.run(Priority::Bulk, look).await?;
    Ok(narrow_cut(source, after_gaps, copies, Vec::new()).await.unwrap_or_default())
}

/// The tips that have no position here. One that the room would not take joins `copies`.
async fn lacking_among(
    source: RemoteHistory<'_>,
    tips: &[EventId],
    copies: &mut Unchecked,
) -> Result<Vec<Pdu>, ClientError> {
    let mut lacking = Vec::new();
    for &id in tips {
        let look = move |room: &mut LiveRoom| Ok((room.position(&id), room.event(&id)?));
        match source.room.run(Priority::Bulk, look).await? {
            (Some(_), _) => {}
            (None, Some(waiting)) => lacking.push(waiting),
            (None, None) => {
                if let Some(copy) = fetch_one(source, id).await
                    && forged_among(source, [&copy]).await?.is_empty()
                {
                    copies.insert(id, copy.clone());
                    lacking.push(copy);
                }
            }
        }
    }
    Ok(lacking)
}
