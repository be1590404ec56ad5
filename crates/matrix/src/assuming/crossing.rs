//! Choosing where to assume a source's state, and doing so.

use std::collections::HashSet;

use roomstate_event::{EventId, Pdu, ServerName, server_of};
use roomstate_federation::{ClientError, now_ms};
use roomstate_node::rooms::restricts;
use roomstate_node::{JobError, LiveRoom, Priority};
use roomstate_room::Position;
use roomstate_room::assumed::{Assumption, Origin, Source, Standing, Unchecked};

use super::state::{fetch_one, fetch_state};
use crate::RemoteHistory;
use crate::roster::roster;

/// After so many cuts with an event at which the source has no state, its extremities are the cut.
const MAX_CUTS: usize = 4;

/// The source's state before each of some events, oldest first.
type States = Vec<(EventId, Vec<EventId>)>;

/// Gives a state to those of the source's forward extremities that can be read. The source has had
/// time to hear of the events before `settled`.
pub(super) async fn cross(
    source: RemoteHistory<'_>,
    (tips, are_all): (&[EventId], bool),
    settled: Position,
) -> Result<(), ClientError> {
    let mut copies = Unchecked::new();
    let lacking = lacking_among(source, tips, &mut copies).await?;
    let states = states_at_cut(source, lacking, &mut copies).await?;
    if states.is_empty() {
        return Ok(());
    }
    let known = Vec::from_iter(states.iter().flat_map(|it| &it.1).copied());
    let stranded = stranded_restrictions(source, tips.to_vec(), known).await?;
    // The room goes on even if the source has no state for them.
    let earlier = states_at_cut(source, stranded, &mut copies).await.unwrap_or_default();
    let (name, tips) = (source.holder.clone(), tips.to_vec());
    let assume = move |room: &mut LiveRoom| {
        // A template with ten parents may leave out an extremity that is one of ours.
        let mut stand_ins = match are_all || room.require_serving().is_err() {
            true => known_extremities(room, &name, settled)?,
            false => Vec::new(),
        };
        stand_ins.retain(|id| !tips.contains(id));
        let assumption_of = |(at, state)| {
            let origin = Origin { source: Source::Named(name.clone()), made_at_ms: now_ms() };
            Assumption { at, state, stand_ins: stand_ins.clone(), origin }
        };
        for assumption in earlier.into_iter().map(assumption_of) {
            room.assume_state(&assumption, &copies)?;
        }
        for assumption in states.into_iter().map(assumption_of) {
            let at = assumption.at;
            match room.assume_state(&assumption, &copies)? {
                Standing::InForce => {
                    let is_taken =
                        |id| room.position(id).is_some_and(|it| room.verdict_at(it).is_ok());
                    let left_out =
                        Vec::from_iter(assumption.state.iter().filter(|id| !is_taken(id)));
                    tracing::warn!(room = room.room_id().as_str(), from = %name, ?left_out, "assuming the state before {at}");
                }
                Standing::Unusable(flaw) => return Err(JobError::invalid(flaw)),
                Standing::Incomplete(_) | Standing::Superseded { .. } => {}
            }
        }
        Ok(())
    };
    source.room.run(Priority::Bulk, assume).await?;
    source.matrix.sync.room(source.room).tell_partners();
    Ok(())
}

/// Our own bans and other restrictions that wait, and are neither `known` to the source nor behind its
/// `tips`. A withdrawal leaves such events, and they count only once they have a state again.
async fn stranded_restrictions(
    source: RemoteHistory<'_>,
    tips: Vec<EventId>,
    known: Vec<EventId>,
) -> Result<Vec<Pdu>, JobError> {
    let look = move |room: &mut LiveRoom| {
        let mut stranded = Vec::new();
        if room.require_serving().is_err() {
            return Ok(stranded);
        }
        let behind = room.waiting_ancestors(&tips)?;
        let known = HashSet::<_>::from_iter(known.into_iter().chain(behind).chain(tips));
        let is_open = |id: &EventId| !known.contains(id) && !room.skipped().contains(id);
        for id in Vec::from_iter(room.waiting().filter(is_open)) {
            let event = room.held(&id)?;
            let is_ours = room.context.settings.name == event.origin();
            stranded.extend((is_ours && restricts(&event)).then_some(event));
        }
        Ok(stranded)
    };
    source.room.run(Priority::Bulk, look).await
}

/// Our forward extremities among the events before `settled`, as far as the source has been sent them.
/// Those that are no extremities of the source's lie behind its own.
fn known_extremities(
    room: &mut LiveRoom,
    source: &ServerName,
    settled: Position,
) -> Result<Vec<EventId>, JobError> {
    let sent = roster(room)?.followers.get(source).map(|it| it.after);
    let unsent = sent.and_then(|id| room.position(&id)).map_or(settled, |last| last + 1);
    let is_ours =
        |&it: &Position| server_of(room.sender_at(it)) == Some(&room.context.settings.name);
    let unsent =
        unsent.until(settled.min(room.end())).filter(|&it| !room.is_outlier_at(it)).find(is_ours);
    let mut heads = room.heads_among_first(unsent.unwrap_or(settled).index());
    heads.sort_by_cached_key(|id| std::cmp::Reverse(room.position(id)));
    Ok(heads)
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
                let copy = fetch_one(source, id).await;
                copies.extend(copy.clone().map(|it| (id, it)));
                lacking.extend(copy);
            }
        }
    }
    Ok(lacking)
}

async fn states_at_cut(
    source: RemoteHistory<'_>,
    tips: Vec<Pdu>,
    copies: &mut Unchecked,
) -> Result<States, ClientError> {
    let (mut avoided, mut states) = (Vec::new(), States::new());
    for cuts_left in (0..=MAX_CUTS).rev() {
        if cuts_left == 0 {
            avoided.extend(tips.iter().flat_map(Pdu::prev_events));
        }
        let (from, above) = (tips.clone(), avoided.clone());
        let choose = move |room: &mut LiveRoom| Ok(room.narrowest_cut(&from, &above)?);
        let cut = source.room.run(Priority::Bulk, choose).await?;
        let mut known = std::mem::take(&mut states);
        for &at in &cut {
            let state = match known.iter().position(|it| it.0 == at) {
                Some(index) => Ok(known.swap_remove(index).1),
                None => fetch_state(source, at, copies).await,
            };
            match state {
                Ok(state) => states.push((at, state)),
                Err(ClientError::Refused(it)) if it.status == 404 => avoided.push(at),
                Err(error) => return Err(error),
            }
        }
        if states.len() == cut.len() {
            return Ok(states);
        }
    }
    Err(ClientError::BadResponse("it has no state at its own forward extremities".into()))
}
