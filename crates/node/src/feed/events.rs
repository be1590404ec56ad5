//! Copies of events for a member, each with the hash of the state before it. Its witnesses confirm those.

use axum::extract::{Path, State};
use roomstate_certificate::marks::MAX_LISTED;
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::{MatrixError, Signed};
use roomstate_protocol::feed::updates::{Events, EventsRequest, MAX_BYTES};
use roomstate_protocol::feed::wire::MAX_PAGE_STARTS;
use roomstate_protocol::witness::MAX_QUESTION_HEADS;
use roomstate_room::Answer;

use super::requests::{require_at_most, until_resolved};
use super::{Feeds, descent};
use crate::{JobError, LiveRoom, Priority};

/// One page goes no further back in the log than this, so an ancient parent waits for a later one.
const PAGE_WINDOW: usize = 1 << 18;
/// Roughly what an event takes besides its content.
const BYTES_PER_EVENT: usize = 300;

/// Answers with as many of the wanted events as fit.
pub(super) async fn events(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Vec<u8>, MatrixError> {
    let (wanted, room): (EventsRequest, _) = (request.json()?, feeds.room(&room_id)?);
    match &wanted {
        EventsRequest::Ids(ids) => require_at_most(ids.len(), MAX_LISTED, "events")?,
        EventsRequest::Ancestors { from, held, .. } => {
            require_at_most(from.len(), MAX_PAGE_STARTS, "events to start from")?;
            require_at_most(held.len(), MAX_QUESTION_HEADS, "heads")?;
            until_resolved(&room, from.clone()).await?;
        }
    }
    let reader = request.origin.clone();
    let job = move |room: &mut LiveRoom| {
        room.present().require_some_access(&reader)?;
        match wanted {
            EventsRequest::Ids(ids) => pack(room, &reader, ids, |_| Ok(())),
            EventsRequest::Ancestors { from, held, limit } => {
                let (held, limits) =
                    (descent::ancestors(room, &held), (limit.min(MAX_LISTED), PAGE_WINDOW));
                let positions =
                    room.events_between_unless(&from, &[], limits, |it| held.contains(it));
                let ids = positions.into_iter().map(|it| room.id_at(it)).collect();
                let refuse =
                    |id| Err(JobError::forbidden(format!("your server may not read {id}")));
                pack(room, &reader, ids, refuse)
            }
        }
    };
    Ok(room.run_as(request.sender(), Priority::Backlog, job).await?)
}

fn pack(
    room: &mut LiveRoom,
    reader: &ServerName,
    ids: Vec<EventId>,
    leave_out: impl Fn(EventId) -> Result<(), JobError>,
) -> Result<Vec<u8>, JobError> {
    let (mut events, mut bytes) = (Events::default(), 0);
    for id in ids {
        let is_sealed = room.require_sealed(&[id]).is_ok() && room.position(&id).is_some();
        let copy = if is_sealed { room.present().event_for(reader, &id)? } else { None };
        match (copy, room.answer(&id)?) {
            (Some(copy), Answer::Resolved(resolved)) => {
                bytes += copy.content().len() + BYTES_PER_EVENT;
                events.0.push((copy, resolved.state_hash));
            }
            _ => leave_out(id)?,
        }
        if bytes > MAX_BYTES {
            break;
        }
    }
    loop {
        let packed = events.to_bytes();
        if packed.len() <= MAX_BYTES {
            return Ok(packed);
        }
        events.0.truncate(events.0.len() * 7 / 8);
    }
}
