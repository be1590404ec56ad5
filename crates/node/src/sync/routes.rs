//! The endpoints at which other roomstate servers compare with us and pull from us.

use std::num::NonZeroUsize;

use axum::extract::{FromRef, Path, Query, State};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::{Keyring, MatrixError, Signed, now};
use roomstate_protocol::sync::chunk::{FULL_BYTES, MAX_EVENTS, Packer};
use roomstate_protocol::sync::wire::{
    self, Heads, MAX_LISTED_IDS, SHARED_CONTACTS, pack_ids, unpack_ids,
};
use roomstate_room::Position;
use serde::Deserialize;

use super::client::priority;
use super::heads::heads_for;
use super::log::Reader;
use super::{Syncing, TIMERS, idle_rooms, offer, redactions};
use crate::errors::{HAS_LOST, MAY_HAVE_LOST, WANTS_OFFER, blocking};
use crate::rooms::{is_closed_for_deletion, is_resident, note_residents};
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// A reader of this many of the newest events is taken to be fetching a backlog, and not the whole
/// history.
const RECENT: usize = 100_000;

impl FromRef<Syncing> for Keyring {
    fn from_ref(syncing: &Syncing) -> Self {
        syncing.keyring.clone()
    }
}

impl Syncing {
    /// The endpoints by which other servers compare and pull events.
    pub fn routes<S>(&self) -> Router<S> {
        Router::new()
            .route(idle_rooms::PATH, post(idle_rooms::serve))
            .route("/_roomstate/v1/rooms/{room_id}/heads", get(serve_heads))
            .route("/_roomstate/v1/rooms/{room_id}/extremities", get(serve_extremities))
            .route("/_roomstate/v1/rooms/{room_id}/log", get(serve_log))
            .route("/_roomstate/v1/rooms/{room_id}/waiting", get(serve_waiting))
            .route("/_roomstate/v1/rooms/{room_id}/packed", post(serve_packed))
            .route("/_roomstate/v1/rooms/{room_id}/redactions", post(redactions::serve))
            .route("/_roomstate/v1/rooms/{room_id}/offer", post(offer::take))
            .route("/_roomstate/v1/rooms/{room_id}/overlooked", post(offer::take_overlooked))
            .route("/_roomstate/v1/rooms/{room_id}/gossip", get(serve_gossip))
            .with_state(self.clone())
    }

    /// A room, or else 404. To a server that is recovering its list of rooms, 404 is only a guess.
    pub(super) fn held(
        &self,
        room_id: &RoomId,
        asker: &ServerName,
    ) -> Result<RoomHandle, JobError> {
        // A room that cannot be read is as good as lost, so no replica waits for our copy.
        self.rooms.get(room_id).filter(|room| !room.is_removed()).ok_or_else(|| {
            self.host().unknown_room_mentioned_by(asker);
            match *self.replicas_heard.borrow() {
                true => JobError::not_found("this server does not hold that room"),
                false => JobError::unavailable("this server is catching up with its replicas"),
            }
        })
    }

    fn admit_to_history(&self, request: &Signed) -> Result<(), JobError> {
        let is_in_demand = self.host().is_witness_in_demand();
        if self.context().settings.is_replica(&request.origin)
            || self.readers.lock().admit(now(), &request.sender(), is_in_demand, &TIMERS)
        {
            return Ok(());
        }
        Err(JobError::overloaded("enough servers are reading history from here"))
    }
}

/// Runs a job on the part of a room that a server may read.
async fn read<T: Send + 'static>(
    room: &RoomHandle,
    request: &Signed,
    priority: Priority,
    job: impl FnOnce(Reader) -> Result<T, JobError> + Send + 'static,
) -> Result<T, JobError> {
    let name = request.origin.clone();
    let job = move |room: &mut LiveRoom| job(Reader::admit(room, &name)?);
    room.run_as(request.sender(), priority, job).await
}

/// The priority for serving a pull. Whoever reads from far back is becoming a resident, and must
/// not hold up a heal.
fn upload_priority(room: &RoomHandle, items: usize, first_position: Position) -> Priority {
    match priority(items) {
        Priority::Backlog
            if first_position.index().saturating_add(RECENT) < room.summary().resolved =>
        {
            Priority::Bulk
        }
        priority => priority,
    }
}

/// Where some events begin in our log. A helper on the asker's own side of a heal has none of them yet.
fn first_held(room: &LiveRoom, ids: &[EventId]) -> Position {
    ids.iter().find_map(|id| room.position(id)).unwrap_or(room.end())
}

#[derive(Deserialize)]
struct HeadsQuery {
    /// The end of the asker's log. If that is news, we will want to compare as well.
    /// Without it, the asker has nothing to offer yet, and does not become a contact.
    newest: Option<EventId>,
    /// The asker knows that it has been removed, and wants what it may still read.
    #[serde(default)]
    as_removed: bool,
    /// The asker has lost its list of the known residents, and wants ours.
    #[serde(default)]
    with_residents: bool,
}

async fn serve_heads(
    State(syncing): State<Syncing>,
    Path(room_id): Path<RoomId>,
    Query(HeadsQuery { newest, as_removed, with_residents }): Query<HeadsQuery>,
    request: Signed,
) -> Result<Json<Heads>, MatrixError> {
    let room = syncing.held(&room_id, &request.origin).map_err(|error| {
        let context = syncing.context();
        match context.is_replica(&request.origin) && context.losses.unreadable(&room_id).is_some() {
            true => MatrixError::from(error).with(HAS_LOST, true),
            false if context.loss_of_rooms().is_some() => {
                MatrixError::from(error).with(MAY_HAVE_LOST, true)
            }
            false => error.into(),
        }
    })?;
    if let Some(heads) = idle_rooms::heads_of(&syncing, &room, &request.origin, newest)
        .filter(|_| !as_removed && !with_residents)
    {
        return Ok(Json(heads));
    }
    let sync = syncing.room(&room);
    let has_lost = !syncing.context().losses.outstanding_in(&room_id).is_empty();
    if newest.is_some() && has_lost {
        // The asker's join may be among what was lost. It is believed only if that join comes back.
        sync.heard_from(&request.origin, false);
    }
    let (contacts, is_replica) =
        (sync.residents(SHARED_CONTACTS), syncing.context().is_replica(&request.origin));
    let wants_offers = has_lost && room.is_whole() && !room.summary().standing.is_serving();
    let asker = sync.askers.enter(request.origin.clone());
    let describe = move |reader: Reader| {
        match (as_removed, wants_offers) {
            (true, _) => {}
            // Only a refusal makes it offer its join, so a world-readable room refuses it too.
            (false, true) => reader.room.present().require_gossip_access(reader.name)?,
            (false, false) => reader.room.present().require_full_access(reader.name)?,
        }
        if reader.removed_by.is_none() {
            note_residents(reader.room, &asker.with_others())?;
        }
        let newest = newest.filter(|_| reader.removed_by.is_none());
        let has_news = newest.map(|id| reader.room.position(&id).is_none());
        let residents = match with_residents && is_resident(reader.room, reader.name)? {
            true => Some(reader.room.known_residents()?.clone()),
            false => None,
        };
        let heads = heads_for(&syncing, reader, contacts)?;
        Ok((Heads { residents: residents.or(heads.residents), ..heads }, has_news))
    };
    // Comparing is no use of the room, or two residents would keep each other from unloading it.
    let (heads, has_news) = match read(&room.unheld(), &request, Priority::Live, describe).await {
        Err(error @ (JobError::Undecided | JobError::Removed { .. })) if wants_offers => {
            return Err(MatrixError::from(error).with(WANTS_OFFER, true));
        }
        answer => answer?,
    };
    has_news.into_iter().for_each(|has_news| sync.heard_from(&request.origin, has_news));
    if !is_replica {
        sync.pushes.lock().note_call(&request.origin, now().time);
    }
    Ok(Json(heads))
}

#[derive(Deserialize)]
struct PageQuery {
    after: Option<EventId>,
    /// For forward extremities: the length of the log that the asker was told.
    length: Option<usize>,
}

async fn serve_extremities(
    State(syncing): State<Syncing>,
    Path(room_id): Path<RoomId>,
    Query(PageQuery { after, length }): Query<PageQuery>,
    request: Signed,
) -> Result<Vec<u8>, MatrixError> {
    let length = length.unwrap_or(usize::MAX);
    let list =
        move |reader: Reader| Ok(wire::page_after(reader.forward_extremities_at(length), after));
    Ok(pack_ids(
        read(&syncing.held(&room_id, &request.origin)?, &request, Priority::Live, list).await?,
    ))
}

async fn serve_waiting(
    State(syncing): State<Syncing>,
    Path(room_id): Path<RoomId>,
    Query(PageQuery { after, .. }): Query<PageQuery>,
    request: Signed,
) -> Result<Vec<u8>, MatrixError> {
    let list = move |reader: Reader| {
        Ok(wire::page_after(
            reader.room.acknowledged_waiting().filter(|_| reader.is_replica),
            after,
        ))
    };
    Ok(pack_ids(
        read(&syncing.held(&room_id, &request.origin)?, &request, Priority::Live, list).await?,
    ))
}

#[derive(Deserialize)]
struct LogQuery {
    from: usize,
    to: usize,
    step: NonZeroUsize,
    /// A replica wants the events that have no state too.
    #[serde(default)]
    stored: bool,
}

async fn serve_log(
    State(syncing): State<Syncing>,
    Path(room_id): Path<RoomId>,
    Query(LogQuery { from, to, step, stored }): Query<LogQuery>,
    request: Signed,
) -> Result<Vec<u8>, MatrixError> {
    let (room, step) = (syncing.held(&room_id, &request.origin)?, step.get());
    let items = to.saturating_sub(from).div_ceil(step);
    // Samples span the whole log, whoever asks for them.
    let priority = if step == 1 {
        upload_priority(&room, items, Position::new(from))
    } else {
        priority(items)
    };
    if priority == Priority::Bulk {
        read(&room, &request, Priority::Live, |_| Ok(())).await?;
        syncing.admit_to_history(&request)?;
    }
    let list = move |mut reader: Reader| {
        let positions = (from..to.min(reader.log_summary().length))
            .step_by(step)
            .take(MAX_LISTED_IDS)
            .map(Position::new);
        match step {
            1 if stored => reader.list_stored(positions),
            1 => reader.list(positions),
            _ => reader.sample(positions),
        }
    };
    Ok(pack_ids(read(&room, &request, priority, list).await?))
}

#[derive(Deserialize)]
struct PackedQuery {
    /// The asker would delete its own copies on this answer.
    #[serde(default)]
    kept: bool,
}

async fn serve_packed(
    State(syncing): State<Syncing>,
    Path(room_id): Path<RoomId>,
    Query(PackedQuery { kept }): Query<PackedQuery>,
    request: Signed,
) -> Result<Vec<u8>, MatrixError> {
    if request.body.len() > MAX_EVENTS * size_of::<EventId>() {
        return Err(MatrixError::invalid_param(format!("ask for at most {MAX_EVENTS} events")));
    }
    let ids = unpack_ids(&request.body);
    if let Some(chunk) = syncing.pack_posted(&room_id, &request.origin, &ids).await? {
        return Ok(chunk);
    }
    let room = syncing.held(&room_id, &request.origin)?;
    let mut priority = priority(ids.len());
    if priority == Priority::Backlog {
        let wanted = ids.clone();
        let locate = move |reader: Reader| Ok(first_held(reader.room, &wanted));
        let position = read(&room, &request, Priority::Live, locate).await?;
        priority = upload_priority(&room, ids.len(), position);
    }
    let places = match priority {
        Priority::Backlog => Some(&syncing.backlogs),
        Priority::Bulk => syncing.admit_to_history(&request).map(|()| Some(&syncing.uploads))?,
        _ => None,
    };
    let place = places.map(|places| places.try_acquire()).transpose();
    let _place = place.map_err(|_| JobError::overloaded("too many transfers"))?;
    let copy = move |mut reader: Reader| {
        if kept && is_closed_for_deletion(reader.room) {
            return Err(JobError::unavailable("this server is about to delete the room"));
        }
        // A room that is catching up hands over only to those that may be waiting for it.
        if let Err(gated) = reader.room.require_redactions()
            && !reader.is_replica
            && !reader.room.known_residents()?.names.iter().any(|it| *it == *reader.name)
        {
            return Err(gated);
        }
        reader.events(&ids, FULL_BYTES)
    };
    let events = read(&room, &request, priority, copy).await?;
    let pack = move || {
        let mut packer = Packer::default();
        events.iter().for_each(|event| packer.push_packed(event));
        Ok(packer.finish())
    };
    if priority == Priority::Live { pack() } else { blocking(pack).await }
}

async fn serve_gossip(
    State(syncing): State<Syncing>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Response, MatrixError> {
    let room = syncing.held(&room_id, &request.origin)?.unheld();
    let no_mesh = || MatrixError::not_found("no mesh for this room");
    // Each load dials the partners, so two residents would load the room for each other in turn.
    if room.is_idle() {
        return Err(no_mesh());
    }
    let mesh = syncing.room(&room).mesh().map(|mesh| (mesh.permit(&request.origin), mesh));
    read(&room, &request, Priority::Live, |it| it.room.present().require_gossip_access(it.name))
        .await?;
    let (permit, mesh) = mesh.ok_or_else(no_mesh)?;
    Ok(mesh.accept(permit, request.upgrade))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rooms::test_room::open;

    #[tokio::test]
    async fn events_that_we_lack_are_not_old_history_and_hide_none() {
        let (_folder, room, _) = open(&[]);
        let locate = |room: &mut LiveRoom| {
            let (lacking, create) = (EventId::from_bytes([7; 32]), room.create_id());
            Ok([first_held(room, &[lacking]), first_held(room, &[lacking, create]), room.end()])
        };
        let [lacking, disguised, end] = room.run(Priority::Live, locate).await.unwrap();
        assert_eq!([lacking, disguised], [end, Position::FIRST]);
    }
}
