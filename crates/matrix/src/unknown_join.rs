//! Fetching the join of a server whose events come before it.

use std::collections::{HashSet, VecDeque};

use roomstate_event::{EventId, Pdu};
use roomstate_federation::MatrixError;
use roomstate_node::{LiveRoom, Priority, RoomHandle, Source, errors, sync};
use roomstate_protocol::Timers;
use roomstate_protocol::admission::Sender;
use roomstate_room::Inserted;
use tokio::time::timeout;

use super::{MEMBER, Matrix, RemoteHistory};

const MAX_CHAIN_REQUESTS: usize = 16;

/// A server may have joined where we could not see it, as on the far side of a partition. Its events
/// then cite a join that is unknown here, and it would be refused as a stranger for good. So that
/// join is fetched from it, and the room is given a moment to fetch the join's ancestors.
///
/// Returns whether the sender is still a stranger whose join may yet resolve.
pub(super) async fn fetch(
    matrix: &Matrix,
    room: &RoomHandle,
    sender: &Sender,
    events: &[Pdu],
) -> Result<bool, MatrixError> {
    let (origin, wait) = (&sender.name, Timers::DEFAULT.admission.unknown_join);
    let own = events.iter().filter(|event| event.origin() == origin);
    let (name, mut cited) =
        (origin.clone(), Vec::from_iter(own.flat_map(Pdu::auth_events).copied()));
    if cited.is_empty() {
        return Ok(false);
    }
    let find_unknown = move |room: &mut LiveRoom| {
        cited.retain(|id| room.position(id).is_none());
        let is_stranger = !cited.is_empty()
            && room.require_serving().is_ok()
            && !room.present().is_in_room(&name)?;
        cited.retain(|id| !room.holds(id));
        Ok(is_stranger.then_some(cited))
    };
    let Some(wanted) = room.run_as(sender.clone(), Priority::Live, find_unknown).await? else {
        return Ok(false);
    };
    let history = RemoteHistory { matrix, room, holder: origin };
    let chain = timeout(wait, membership_chain(history, wanted)).await.unwrap_or_default();
    if chain.is_empty() {
        return Ok(true);
    }
    let chain = matrix.sync.keep_signed(chain, origin).await;
    let outcomes =
        matrix.intake.submit(Source::Fetched(sender.clone()), Priority::Live, chain).await?;
    let waiting = outcomes.iter().flatten().filter(|it| it.inserted == Some(Inserted::Waiting));
    let mut waiting: Vec<_> = waiting.map(|saved| saved.id).collect();
    if !waiting.is_empty() {
        matrix.sync.room(room).ask_for_ancestors(origin);
    }
    let resolved = timeout(wait, sync::resolved(room, &mut waiting)).await;
    resolved.map_err(|_| errors::unavailable("your server's join is still being fetched"))??;
    Ok(false)
}

/// The membership events among these events and their auth chain, the oldest first, as far as a few
/// requests bring them.
async fn membership_chain(history: RemoteHistory<'_>, wanted: Vec<EventId>) -> Vec<Pdu> {
    let (mut wanted, mut asked, mut chain) = (VecDeque::from(wanted), HashSet::new(), Vec::new());
    while let Some(id) = wanted.pop_front().filter(|_| asked.len() < MAX_CHAIN_REQUESTS) {
        if asked.insert(id) {
            let copies = history.event(id).await.unwrap_or_default().into_iter();
            if let Some(event) =
                copies.filter(|it| it.event_type() == MEMBER).find(|it| it.id() == id)
            {
                wanted.extend(event.auth_events());
                chain.push(event);
            }
        }
    }
    chain.sort_by_key(Pdu::depth);
    chain
}
