//! New events go out by gossip, and are relayed only once they have resolved here.
//!
//! ```text
//! message = count key_document* chunk
//! ```
//!
//! A server's first event takes its notary-signed key along, or every resident would fetch it.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use roomstate_event::codec::{Reader, Write};
use roomstate_event::{EventId, MAX_EVENT_BYTES, Pdu, RoomVersion};
use roomstate_federation::{
    Gossip, KeyDocument, Keyring, MAX_MESSAGE_BYTES, MatrixError, Rumour, Validation,
};
use roomstate_protocol::Timers;
use roomstate_protocol::sync::Input;
use roomstate_room::Inserted;
use tokio::time::{sleep, timeout};

use super::chunk::{self, Packer};
use super::protocol::path;
use super::removal::expel_unwelcome;
use super::room::RoomSync;
use crate::{JobError, LiveRoom, Priority, RoomHandle, Server, Source, errors};

const MAX_DOCUMENTS: usize = 32;
/// Leaves room for one more event and one more key document, both of the largest size.
const FULL_MESSAGE_BYTES: usize = (MAX_MESSAGE_BYTES - MAX_EVENT_BYTES) / 2;
/// More events than this at once are an import, which peers had better pull.
const MAX_BURST: usize = 200;
/// Up to this many get a message each. All of a newcomer's contacts publish its join, and the
/// mesh carries only one of those messages if they are the same.
const MAX_SINGLY: usize = 8;
/// At least this long between batches, so that a busy room sends large messages, not many.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// How long an event waits for a parent that is still on its way through the mesh, and then
/// again for a pull.
const OVERTAKEN: Duration = Duration::from_millis(400);

/// Spreads what comes in through the local API.
pub(super) async fn keep_spreading_own(server: Arc<Server>, sync: Arc<RoomSync>) {
    let (room, room_id) = (&sync.room, sync.room.room_id().into());
    let mut commits = room.commits();
    while let Some(first) = commits.next().await {
        take_mesh_if_busy(&server, &sync, &room_id);
        // One job covers all that was committed while the last one waited for the room.
        let own = std::iter::once(first).chain(std::iter::from_fn(|| commits.try_next()));
        let own = own.filter(|commit| commit.source == Some(Source::Operator));
        let own: Vec<_> = own.map(|commit| commit.positions).collect();
        if own.is_empty() {
            continue;
        }
        let list = move |room: &mut LiveRoom| {
            let is_import = own.iter().any(|positions| positions.len() > MAX_BURST);
            let held = own.into_iter().flatten().filter(|at| *at < room.len());
            Ok((!is_import).then(|| Vec::from_iter(held.map(|at| room.id_at(at)))))
        };
        match room.run_admitted(Priority::Live, 1, list).await {
            Ok(Some(ids)) => sync.spread(ids),
            Ok(None) | Err(_) => sync.tell(Input::HaveNews),
        }
    }
}

pub(super) async fn keep_publishing(keyring: Keyring, sync: Arc<RoomSync>) {
    let Some(mut unspread) = sync.to_spread.lock().take() else { return };
    loop {
        let mut ids = Vec::new();
        if unspread.recv_many(&mut ids, chunk::MAX_EVENTS).await == 0 {
            return;
        }
        let Some(gossip) = sync.mesh().filter(|it| !it.neighbours().is_empty()) else {
            sync.tell(Input::HaveNews);
            continue;
        };
        let (keyring, mesh) = (keyring.clone(), gossip.clone());
        let pack = move |room: &mut LiveRoom| {
            expel_unwelcome(room, &mesh);
            write_messages(room, &keyring, &ids)
        };
        let messages = sync.room.run(Priority::Live, pack).await;
        messages.into_iter().flatten().for_each(|message| gossip.publish(message));
        sleep(BATCH_INTERVAL).await;
    }
}

/// Messages with those of the events that have resolved, ancestors first.
fn write_messages(
    room: &mut LiveRoom,
    keyring: &Keyring,
    ids: &[EventId],
) -> Result<Vec<Vec<u8>>, JobError> {
    let mut positions: Vec<_> = ids.iter().filter_map(|id| room.position(id)).collect();
    positions.sort_unstable();
    let per_message = if positions.len() <= MAX_SINGLY { 1 } else { usize::MAX };
    let (mut positions, mut messages) = (positions.into_iter().peekable(), Vec::new());
    while positions.peek().is_some() {
        let (mut documents, mut packer, mut bytes) = (Vec::new(), Packer::default(), 0);
        let mut positions = positions.by_ref().take(per_message);
        while bytes + packer.size() < FULL_MESSAGE_BYTES
            && documents.len() < MAX_DOCUMENTS
            && let Some(position) = positions.next()
        {
            let event = room.event_at(position)?;
            packer.push(&event);
            if let Some(document) = keyring.notarised(event.origin()).pop() {
                let before = room.state_before(&event.id())?;
                if !room.has_joined_member(before, event.origin()) {
                    bytes += document.json().len();
                    documents.push(document);
                }
            }
        }
        let mut message = Vec::new();
        message.put_varint(documents.len() as u64);
        documents.iter().for_each(|document| message.put_str(document.json()));
        messages.push([message, packer.finish()].concat());
    }
    Ok(messages)
}

/// Reads a gossip message from anybody: key documents, then a chunk. No signature is checked.
pub fn read_message(
    message: &[u8],
    version: RoomVersion,
    room_id: &str,
) -> Option<(Vec<KeyDocument>, Vec<Pdu>)> {
    let mut input = Reader::new(message);
    let count = input.count(MAX_DOCUMENTS).ok()?;
    let documents =
        (0..count).map(|_| KeyDocument::parse(input.str().ok()?)).collect::<Option<_>>()?;
    let events = chunk::unpack(input.rest(), version, room_id).ok()?;
    (!events.is_empty()).then_some((documents, events))
}

/// Counts a commit, and gives the room a mesh if it is now among the busiest.
fn take_mesh_if_busy(server: &Arc<Server>, sync: &RoomSync, room_id: &roomstate_event::RoomId) {
    let rooms = server.sync.rooms.lock();
    let mut meshes = server.sync.meshes.lock();
    let displaced = meshes.record(roomstate_federation::now(), room_id, &Timers::DEFAULT);
    if let Some(quieter) = displaced.and_then(|it| rooms.get(&it)) {
        *quieter.gossip.lock() = None;
    }
    if meshes.has(room_id) {
        sync.gossip.lock().get_or_insert_with(|| start_mesh(server, &sync.room));
    }
}

fn start_mesh(server: &Arc<Server>, room: &RoomHandle) -> Gossip {
    let (weak, handle) = (Arc::downgrade(server), room.clone());
    Gossip::start(server.client().clone(), path(room, "gossip"), move |rumour| {
        let (server, room) = (weak.upgrade(), handle.clone());
        async move {
            let Some(server) = server else { return Validation::Ignore };
            validate(server, room, rumour).await.unwrap_or(Validation::Ignore)
        }
        .boxed()
    })
}

async fn validate(
    server: Arc<Server>,
    room: RoomHandle,
    Rumour { from, data }: Rumour,
) -> Result<Validation, MatrixError> {
    let sync = server.sync.room(&room);
    let (version, room_id) = (room.version(), room.room_id().to_owned());
    let read = errors::blocking(move || Ok(read_message(&data, version, &room_id))).await?;
    let Some((documents, events)) = read else { return Ok(Validation::Reject) };
    if sync.is_transferring() && (room.is_joining() || !have_parents(&room, &events).await?) {
        // These events would only wait. The pull that follows this one brings them.
        sync.heard_from(&from, true);
        return Ok(Validation::Ignore);
    }
    for document in &documents {
        server.keyring().offer(document).await;
    }
    let mut unresolved = Vec::new();
    for outcome in
        server.submit(Source::Gossiped(from.as_str().into()), Priority::Live, events).await?
    {
        match outcome {
            Ok(saved) if saved.inserted == Some(Inserted::Resolved) => {}
            Ok(saved) => unresolved.push(saved.id),
            Err(error) if error.retry_after().is_none() => return Ok(Validation::Reject),
            Err(error) => {
                sync.heard_from(&from, true);
                return Err(error);
            }
        }
    }
    // Relaying what only waits would let one server fill everybody's room for waiting events.
    for _ in 0..2 {
        if timeout(OVERTAKEN, resolved(&room, &mut unresolved)).await.is_ok_and(|it| it.is_ok()) {
            let Some(mesh) = sync.mesh() else { break };
            let expel = move |room: &mut LiveRoom| {
                expel_unwelcome(room, &mesh);
                Ok(Validation::Relay)
            };
            return Ok(room.run(Priority::Live, expel).await?);
        }
        sync.heard_from(&from, true);
    }
    Ok(Validation::Ignore)
}

/// Whether the events could resolve at once. Amid a backlog, those of our own side can, and
/// newcomers are waiting for us to vouch for them.
async fn have_parents(room: &RoomHandle, events: &[Pdu]) -> Result<bool, MatrixError> {
    let own: HashSet<_> = events.iter().map(Pdu::id).collect();
    let parents = events.iter().flat_map(Pdu::prev_events).filter(|id| !own.contains(id));
    let parents: Vec<_> = parents.copied().collect();
    Ok(room
        .run(Priority::Live, move |room| Ok(parents.iter().all(|id| room.position(id).is_some())))
        .await?)
}

/// Waits until the events have resolved.
pub(crate) async fn resolved(
    room: &RoomHandle,
    events: &mut Vec<EventId>,
) -> Result<(), MatrixError> {
    let mut changes = room.watch();
    while !events.is_empty() {
        let mut ids = events.clone();
        let keep_unresolved = move |room: &mut LiveRoom| {
            ids.retain(|id| room.position(id).is_none());
            Ok(ids)
        };
        *events = room.run(Priority::Live, keep_unresolved).await?;
        if !events.is_empty() {
            changes.changed().await.map_err(MatrixError::internal)?;
        }
    }
    Ok(())
}
