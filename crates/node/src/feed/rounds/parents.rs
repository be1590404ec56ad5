//! This server's requests to leads and relays.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use roomstate_event::ServerName;
use roomstate_federation::{Lane, Response, now, sleep_until};
use roomstate_protocol::feed::tree::wire::{Frames, Reply, Request, Rival, UncheckedBatch};
use roomstate_protocol::feed::tree::{Input, StreamId};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::{TIMERS, Visit};
use crate::feed::Feeds;
use crate::feed::subscribing::others_in_room;
use crate::{LiveRoom, Priority, RoomHandle, room_path};

/// A stream is read no faster than this, so that a lead cannot flood the tree. An honest one needs under half.
const BYTES_A_SECOND: u32 = 2 << 20;
const BATCHES_A_SECOND: u32 = 200;
const ROUNDS_A_SECOND: u32 = 20;
/// It may use up so much time at once.
const BURST: Duration = Duration::from_secs(2);

struct Stream {
    response: Response,
    frames: Frames,
}

/// Reads one parent's stream, and tells the room's task of its reply, its batches and its end.
pub(super) async fn follow(
    feeds: Feeds,
    room: RoomHandle,
    (id, parent): (StreamId, ServerName),
    (request, patience): (Request, Duration),
    visits: mpsc::Sender<Visit>,
) {
    let tell = async |input| visits.send(Visit::Input(input)).await.ok();
    let reading = async {
        let Request::Follow { lead, .. } = &request else { return None::<()> };
        // Other servers have named the parent, and could name any server in the world.
        let names = vec![parent.clone()];
        let in_room = move |room: &mut LiveRoom| Ok(others_in_room(room, names));
        room.run_admitted(Priority::Live, in_room).await.ok()?.first()?;
        let opening = timeout(patience, open(&feeds, &room, &parent, &request));
        let (reply, mut stream) = opening.await.ok()??;
        tell(Input::Replied(id, reply)).await?;
        let mut paid_off_at = now().time;
        loop {
            let frame = stream.next().await?;
            let bytes = frame.len() as u32;
            let batch =
                UncheckedBatch::from_frame(frame).ok().filter(|it| it.signer() == lead.as_str())?;
            feeds.witnesses.obtain_key(lead, batch.key_id()).await;
            let batch =
                batch.check(room.create().id(), &feeds.witnesses.keys_of([lead.as_str()]))?;
            let second = Duration::from_secs(1);
            let cost = second * bytes / BYTES_A_SECOND
                + second / BATCHES_A_SECOND
                + second * batch.rounds().count() as u32 / ROUNDS_A_SECOND;
            tell(Input::Batch(id, Arc::new(batch))).await?;
            paid_off_at = paid_off_at.max(now().time) + cost;
            if paid_off_at.since(now().time) > BURST {
                sleep_until(Some(paid_off_at - BURST)).await;
            }
        }
    };
    reading.await;
    tell(Input::Ended(id)).await;
}

/// A server that does not know of rounds answers 404.
async fn open(
    feeds: &Feeds,
    room: &RoomHandle,
    parent: &ServerName,
    request: &Request,
) -> Option<(Reply, Stream)> {
    let sent = build(feeds, room, parent, request).max_response_bytes(usize::MAX).send().await;
    let response =
        sent.inspect_err(|error| tracing::debug!(%parent, %error, "no rounds come from there"));
    let mut stream = Stream { response: response.ok()?, frames: Frames::default() };
    Some((Reply::from_frame(&stream.next().await?)?, stream))
}

/// Sends a request that gets no stream.
pub(super) fn post(
    feeds: &Feeds,
    room: &RoomHandle,
    to: &ServerName,
    request: &Request,
) -> impl Future<Output = Option<Bytes>> + use<> {
    let request = build(feeds, room, to, request).timeout(TIMERS.report).max_response_bytes(4096);
    async move { request.send().await.ok()?.bytes().await.ok() }
}

/// The largest lead that another server knows of.
pub(super) fn look(
    feeds: &Feeds,
    room: &RoomHandle,
    other: &ServerName,
) -> impl Future<Output = Option<Rival>> + use<> {
    let looking = post(feeds, room, other, &Request::Look);
    looking
        .map(|body| serde_json::from_slice::<Rival>(&body?).ok().filter(|it| it.lead.len() <= 255))
}

fn build(
    feeds: &Feeds,
    room: &RoomHandle,
    to: &ServerName,
    request: &Request,
) -> roomstate_federation::Request {
    feeds.client.post(to, room_path(room.room_id(), "rounds")).json(request).lane(Lane::Interactive)
}

impl Stream {
    async fn next(&mut self) -> Option<Arc<[u8]>> {
        loop {
            if let Some(frame) = self.frames.pop().ok()? {
                return Some(frame);
            }
            self.frames.push(&self.response.chunk().await.ok()??);
        }
    }
}
