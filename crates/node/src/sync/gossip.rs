//! New events go out by gossip, and are relayed only once they have been accepted here.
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
use roomstate_event::{EventId, MAX_EVENT_BYTES, Pdu, RoomId, RoomVersion, ServerName};
use roomstate_federation::{
    Gossip, GossipMessage, KeyDocument, MAX_MESSAGE_BYTES, Validation, now,
};
use roomstate_protocol::sync::chunk::{self, Packer};
use roomstate_room::{Inserted, Position};
use tokio::time::{sleep, timeout};

use super::room::RoomSync;
use super::{Syncing, TIMERS};
use crate::intake::SCREENING_TIME;
use crate::keys::RoomKeys;
use crate::room_path;
use crate::rooms::idle;
use crate::{JobError, LiveRoom, Priority, RoomHandle, Source, errors};

const MAX_DOCUMENTS: usize = 32;
/// A document of this [weight](KeyDocument::weight) has room for several retired keys. The events that
/// come with a heavier one spread by comparing.
const MAX_RELAYED_DOCUMENT_BYTES: usize = 8 << 10;
/// What decrypting and hashing a message costs, whether or not it is read.
const RECEIVING_TIME_PER_BYTE: Duration = Duration::from_nanos(10);
/// Reading a document that lists so many bytes of keys takes as long as checking a signature.
const KEY_BYTES_PER_CHECK: usize = 256;
/// Leaves room for one more event and one more key document, both of the largest size.
const FULL_MESSAGE_BYTES: usize = (MAX_MESSAGE_BYTES - MAX_EVENT_BYTES) / 2;
/// More events than this at once are an import, which other servers had better pull.
const MAX_BURST: usize = 200;
/// Up to this many get a message each. All of a newcomer's contacts publish its join, and the
/// mesh carries only one of those messages if they are the same.
const MAX_SINGLY: usize = 8;

/// Publishes the events that enter the federation at this server.
pub(super) async fn keep_publishing(syncing: Syncing, sync: Arc<RoomSync>) {
    let (settings, mut commits) = (&syncing.context().settings, sync.room.commits());
    let is_new = |source: &Source| match source {
        Source::Operator => true,
        // A replica publishes the events of which it leaves copies here.
        Source::Pushed(sender) => !settings.is_replica(&sender.name),
        Source::Gossiped(_) | Source::Fetched(_) => false,
    };
    while let Some(first) = idle(commits.next()).await {
        take_mesh_if_busy(&syncing, &sync);
        let batch = std::iter::once(first).chain(std::iter::from_fn(|| commits.try_next()));
        let batch = batch.filter(|commit| commit.source.as_ref().is_some_and(is_new));
        let batch = Vec::from_iter(batch);
        if batch.is_empty() {
            continue;
        }
        let is_import = batch.iter().any(|commit| commit.events().len() > MAX_BURST);
        let Some(mesh) = sync.mesh().filter(|it| !is_import && !it.neighbours().is_empty()) else {
            sync.tell_partners();
            continue;
        };
        let (keys, links) = (sync.room.keys().clone(), mesh.clone());
        let pack = move |room: &mut LiveRoom| {
            expel_unwelcome(room, &links);
            let is_accepted = |at: &Position| *at < room.end() && room.verdict_at(*at).is_ok();
            let accepted =
                batch.iter().flat_map(|commit| commit.events()).filter(is_accepted).collect();
            write_messages(room, &keys, accepted)
        };
        let messages = sync.room.run_admitted(Priority::Live, pack).await;
        messages.into_iter().flatten().for_each(|message| mesh.publish(message));
        sleep(TIMERS.sync.gossip_batch).await;
    }
}

/// The listeners that were found to be welcome, and the room's access version at that time.
#[derive(Default)]
struct AllowedListeners(HashSet<ServerName>, u64);

/// Cuts the links of the servers that may no longer read the room. Whatever is published or relayed
/// must first pass a job that calls this, after its events have entered the room.
pub(super) fn expel_unwelcome(room: &mut LiveRoom, mesh: &Gossip) {
    room.with_slot(|AllowedListeners(known, known_at): &mut AllowedListeners, room| {
        let version = room.present().access_version();
        if std::mem::replace(known_at, version) != version {
            known.clear();
        }
        let (welcome, unwelcome): (HashSet<_>, _) =
            (mesh.listeners().into_iter()).partition(|name| {
                known.contains(name) || room.present().require_gossip_access(name).is_ok()
            });
        unwelcome.iter().for_each(|name| mesh.expel(name));
        *known = welcome;
    });
}

/// Messages with the events at these positions.
fn write_messages(
    room: &mut LiveRoom,
    keys: &RoomKeys,
    positions: Vec<Position>,
) -> Result<Vec<Vec<u8>>, JobError> {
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
            if let Some(document) = keys.latest_document_of(event.origin()) {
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
    room_id: &RoomId,
) -> Option<(Vec<KeyDocument>, Vec<Pdu>)> {
    let (documents, events) = split_message(message)?;
    let documents = documents.into_iter().map(KeyDocument::parse).collect::<Option<_>>()?;
    let events = chunk::unpack(events, version, room_id).ok()?;
    (!events.is_empty()).then_some((documents, events))
}

fn split_message(message: &[u8]) -> Option<(Vec<&str>, &[u8])> {
    let mut input = Reader::new(message);
    let count = input.count(MAX_DOCUMENTS).ok()?;
    let documents = (0..count).map(|_| input.str().ok()).collect::<Option<_>>()?;
    Some((documents, input.rest()))
}

/// Counts a commit, and gives the room a mesh if it is now among the busiest.
fn take_mesh_if_busy(syncing: &Syncing, sync: &Arc<RoomSync>) {
    let (syncs, mut meshes) = (syncing.syncs.lock(), syncing.meshes.lock());
    let displaced = meshes.record(now(), &sync.room.room_id().into(), &TIMERS);
    if let Some(quieter) = displaced.and_then(|it| syncs.get(&it)) {
        *quieter.gossip.lock() = None;
    }
    if meshes.has(sync.room.room_id()) {
        sync.gossip.lock().get_or_insert_with(|| start_mesh(syncing.clone(), sync.clone()));
    }
}

fn start_mesh(syncing: Syncing, sync: Arc<RoomSync>) -> Gossip {
    let path = room_path(sync.room.room_id(), "gossip");
    Gossip::start(syncing.client.clone(), path, move |rumour| {
        let validating = validate(syncing.clone(), sync.clone(), rumour);
        validating.map(|validation| validation.unwrap_or(Validation::Ignore)).boxed()
    })
}

async fn validate(
    syncing: Syncing,
    sync: Arc<RoomSync>,
    GossipMessage { from, data }: GossipMessage,
) -> Result<Validation, JobError> {
    let room = sync.room.clone();
    let Some((documents, events)) = read_charged(&syncing, &sync, &from, data).await? else {
        return Ok(Validation::Reject);
    };
    let is_lean = documents.len() <= events.len()
        && documents.iter().all(|it| it.weight() <= MAX_RELAYED_DOCUMENT_BYTES);
    if sync.is_transferring() && (room.is_joining() || !have_parents(&room, &events).await?) {
        // These events would only wait. The pull that follows this one brings them.
        sync.heard_from(&from, true);
        return Ok(Validation::Ignore);
    }
    room.keys().offer(&Vec::from_iter(documents.iter().map(KeyDocument::json))).await;
    let (source, mut ids) = (Source::Gossiped(from.as_str().into()), Vec::new());
    // A replica's copy may have overtaken its message, which has yet to get any further.
    let mut has_news = syncing.context().is_replica(&from);
    for outcome in syncing.host().submit(source, Priority::Live, events).await? {
        match outcome {
            Ok(saved) => {
                has_news |= saved.inserted != Some(Inserted::Duplicate);
                ids.push(saved.id);
            }
            // A neighbour's room may let in what ours does not yet. A pull will bring it if it
            // counts.
            Err(error) if error.retry_after().is_some() || error.is_forbidden() => {
                sync.heard_from(&from, true);
                return Err(error);
            }
            Err(_) => return Ok(Validation::Reject),
        }
    }
    // A message is relayed as it came, and our neighbours charge us for it.
    if !has_news {
        return Ok(Validation::Ignore);
    } else if !is_lean {
        sync.tell_partners();
        return Ok(Validation::Ignore);
    }
    // Relaying what only waits would let one server fill everybody's room for waiting events.
    for _ in 0..2 {
        if let Ok(validation) =
            timeout(TIMERS.sync.gossip_overtaken, when_resolved(&sync, &ids)).await
        {
            return validation;
        }
        sync.heard_from(&from, true);
    }
    Ok(Validation::Ignore)
}

/// Reads a message at its neighbour's expense. It gives `None` if the link is to be cut: the message is
/// malformed, or the neighbour goes on sending faster than even taking the bytes in is paid for.
async fn read_charged(
    syncing: &Syncing,
    sync: &RoomSync,
    from: &ServerName,
    message: Vec<u8>,
) -> Result<Option<(Vec<KeyDocument>, Vec<Pdu>)>, JobError> {
    let (context, neighbour) = (syncing.context(), from.as_str().into());
    context.charge_for_receiving(&neighbour, RECEIVING_TIME_PER_BYTE * message.len() as u32);
    let Some((documents, _)) = split_message(&message) else { return Ok(None) };
    let checks = documents.iter().map(|json| json.len().div_ceil(KEY_BYTES_PER_CHECK));
    let time = SCREENING_TIME * checks.sum::<usize>() as u32;
    match context.charge_for_reading(&Source::Gossiped(neighbour), time) {
        Err(error) if error.retry_after() > Some(TIMERS.admission.budget_burst) => return Ok(None),
        Err(error) => {
            sync.heard_from(from, true);
            return Err(error);
        }
        Ok(()) => {}
    }
    let (version, room_id) = (sync.room.version(), sync.room.room_id().to_owned());
    errors::blocking_job(move || Ok(read_message(&message, version, &room_id))).await
}

/// Waits until the events have resolved, and has them relayed if all are accepted. A message is
/// relayed as it came, so none of them may have been redacted.
async fn when_resolved(sync: &RoomSync, ids: &[EventId]) -> Result<Validation, JobError> {
    let mut changes = sync.room.watch();
    loop {
        let (ids, mesh) = (ids.to_vec(), sync.mesh());
        let decide = move |room: &mut LiveRoom| {
            mesh.iter().for_each(|mesh| expel_unwelcome(room, mesh));
            let may_relay = |at| room.verdict_at(at).is_ok() && !room.is_redacted_at(at);
            Ok(ids.iter().try_fold(true, |all, id| Some(all & may_relay(room.position(id)?))))
        };
        match sync.room.run(Priority::Live, decide).await? {
            Some(true) => return Ok(Validation::Relay),
            Some(false) => return Ok(Validation::Ignore),
            None => changes.changed().await.map_err(JobError::internal)?,
        }
    }
}

/// Whether the events could resolve at once. Amid a backlog, those of our own side can, and
/// newcomers are waiting for us to vouch for them.
async fn have_parents(room: &RoomHandle, events: &[Pdu]) -> Result<bool, JobError> {
    let own: HashSet<_> = events.iter().map(Pdu::id).collect();
    let parents = events.iter().flat_map(Pdu::prev_events).filter(|id| !own.contains(id));
    let parents: Vec<_> = parents.copied().collect();
    room.run(Priority::Live, move |room| Ok(parents.iter().all(|id| room.position(id).is_some())))
        .await
}

/// Waits until the events have resolved.
pub async fn resolved(room: &RoomHandle, events: &mut Vec<EventId>) -> Result<(), JobError> {
    let mut changes = room.watch();
    while !events.is_empty() {
        let mut ids = events.clone();
        let keep_unresolved = move |room: &mut LiveRoom| {
            ids.retain(|id| room.position(id).is_none());
            Ok(ids)
        };
        *events = room.run(Priority::Live, keep_unresolved).await?;
        if !events.is_empty() {
            changes.changed().await.map_err(JobError::internal)?;
        }
    }
    Ok(())
}
