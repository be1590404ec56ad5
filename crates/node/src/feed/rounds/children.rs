//! The streams to this server's children. No round goes out before their access has been checked anew.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use roomstate_protocol::admission::Sender;
use roomstate_protocol::budget::Cost;
use roomstate_protocol::feed::tree::wire::{Batch, Reply};
use roomstate_protocol::feed::tree::{Child, StreamId};
use tokio::sync::mpsc;

use crate::feed::Feeds;
use crate::{LiveRoom, Priority, RoomHandle};

/// A child that leaves this many batches unread is too slow, and its stream ends.
const UNREAD_BATCHES: usize = 128;
/// If so many batches wait for a check, the room is stuck, and the children are better off elsewhere.
const MAX_HELD: usize = 2048;
/// About what a round or an answer has cost this server, beside its bytes.
const NEWS_COST: Duration = Duration::from_micros(200);

/// Our end of one child's stream.
pub(super) struct Outlet {
    sender: Sender,
    frames: mpsc::Sender<Bytes>,
}

pub(super) struct Children {
    feeds: Feeds,
    room: RoomHandle,
    outlets: BTreeMap<StreamId, Outlet>,
    /// The batches that wait for a check, or behind one that does.
    held: VecDeque<(Vec<StreamId>, Arc<Batch>)>,
    /// It is for so many of those, and gives the streams that may go on.
    check: Option<(usize, BoxFuture<'static, Vec<StreamId>>)>,
    ended: Vec<StreamId>,
}

impl Outlet {
    pub fn new(sender: Sender) -> (Self, mpsc::Receiver<Bytes>) {
        let (frames, receiver) = mpsc::channel(UNREAD_BATCHES);
        (Self { sender, frames }, receiver)
    }

    pub fn child(&self) -> Child {
        let address = self.sender.address.unwrap_or(IpAddr::V6(Ipv6Addr::UNSPECIFIED));
        Child { name: self.sender.name.clone(), address }
    }
}

impl Children {
    pub fn new(feeds: Feeds, room: RoomHandle) -> Self {
        let (outlets, held, check, ended) = Default::default();
        Self { feeds, room, outlets, held, check, ended }
    }

    pub fn add(&mut self, stream: StreamId, outlet: Outlet) {
        self.outlets.insert(stream, outlet);
    }

    pub fn remove(&mut self, stream: StreamId) {
        self.outlets.remove(&stream);
    }

    pub fn reply(&mut self, stream: StreamId, reply: &Reply) {
        self.write(stream, reply.to_frame().into());
        if !matches!(reply, Reply::Granted { .. }) {
            self.remove(stream);
        }
    }

    pub fn send(&mut self, streams: Vec<StreamId>, batch: Arc<Batch>) {
        if self.held.len() < MAX_HELD {
            self.held.push_back((streams, batch));
            self.release(0);
        } else {
            streams.into_iter().for_each(|it| self.end(it));
        }
    }

    /// Sends batches as their checks end. Returns when a child has gone, is too slow, or may not read the room.
    pub async fn next_ended(&mut self) -> StreamId {
        loop {
            if let Some(stream) = self.ended.pop() {
                return stream;
            }
            let Some((count, check)) = &mut self.check else { return std::future::pending().await };
            let (allowed, count) = (check.await, *count);
            self.check = None;
            let checked = self.held.iter().take(count).flat_map(|it| &it.0).copied();
            let refused = Vec::from_iter(checked.filter(|it| !allowed.contains(it)));
            refused.into_iter().for_each(|it| self.end(it));
            self.release(count);
        }
    }

    /// Sends the batches that are `checked`, and any after them in which no round begins.
    fn release(&mut self, checked: usize) {
        if self.check.is_some() {
            return;
        }
        let free = self.held.iter().skip(checked).take_while(|it| it.1.rounds().next().is_none());
        for (streams, batch) in Vec::from_iter(self.held.drain(..checked + free.count())) {
            self.write_batch(&streams, &batch);
        }
        if !self.held.is_empty() {
            self.check = Some((self.held.len(), self.allowed().boxed()));
        }
    }

    fn allowed(&self) -> impl Future<Output = Vec<StreamId>> + use<> {
        let readers =
            Vec::from_iter(self.outlets.iter().map(|(id, it)| (*id, it.sender.name.clone())));
        let job = move |room: &mut LiveRoom| {
            let readers =
                readers.iter().filter(|it| room.present().require_gossip_access(&it.1).is_ok());
            Ok(readers.map(|it| it.0).collect())
        };
        let room = self.room.clone();
        async move { room.run_admitted(Priority::Live, job).await.unwrap_or_default() }
    }

    /// The children share the cost, and the bytes count once.
    fn write_batch(&mut self, streams: &[StreamId], batch: &Batch) {
        let frame = batch.frame(self.room.create().id(), self.feeds.client.signing_key());
        let (frame, count) = (Bytes::from_owner(frame.clone()), streams.len());
        let share = Cost {
            time: NEWS_COST * batch.news.len() as u32 / count as u32,
            bytes: frame.len() / count,
        };
        let context = self.feeds.rooms.context().clone();
        context.metrics.relayed_bytes.inc_by((frame.len() * count) as u64);
        for stream in streams {
            self.outlets.get(stream).inspect(|it| context.charge(&it.sender, share));
            self.write(*stream, frame.clone());
        }
    }

    fn write(&mut self, stream: StreamId, frame: Bytes) {
        if self.outlets.get(&stream).is_some_and(|it| it.frames.try_send(frame).is_err()) {
            self.end(stream);
        }
    }

    fn end(&mut self, stream: StreamId) {
        self.ended.extend(self.outlets.remove(&stream).map(|_| stream));
    }
}
