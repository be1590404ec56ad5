//! A hostile feeder. It is a real resident, whose answers to members are changed on their way out.

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;

use anyhow::Result;
use axum::body::Body;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use roomstate_certificate::Hash;
use roomstate_certificate::frame::Age;
use roomstate_certificate::steps::Draft;
use roomstate_event::Pdu;
use roomstate_node::{LiveRoom, Priority};
use roomstate_protocol::feed::wire::{Message, Messages, Update};
use roomstate_server::Server;

/// How many of the newest events a repacked frame has at most.
const REPACKED: usize = 6;
/// How often a flood repeats an update.
const FLOOD: usize = 40;

/// What one feed does to about half of its updates, after a few true ones.
#[derive(Clone, Copy, Debug)]
enum Trick {
    /// Sends heartbeats alone from then on.
    Withhold,
    /// Sends nothing more, and keeps the connection open.
    Stall,
    /// Follows the update with an older one that any member has got, perhaps on another branch.
    Replay,
    /// Follows it with the last one that had witnesses' signatures.
    Retract,
    Flood,
    FlipBit,
    /// Signs a false state hash.
    ForgeState,
    /// Leaves older events out of the frame.
    Omit,
    /// Sends events without their content.
    Blank,
}

/// Every true update that the feeder has sent, by room.
#[derive(Clone, Default)]
pub struct Misfeeder(Arc<Mutex<HashMap<String, Vec<Message>>>>);

struct Feed {
    feeder: Misfeeder,
    server: Arc<Server>,
    room_id: String,
    trick: Trick,
    true_updates: u8,
}

impl Misfeeder {
    /// Turns an honest response to `POST …/feed` into a hostile one.
    pub fn feed(&self, server: &Arc<Server>, room_id: String, honest: Response) -> Response {
        use Trick::*;
        if !honest.status().is_success() {
            return honest;
        }
        let tricks = [Withhold, Stall, Replay, Retract, Flood, FlipBit, ForgeState, Omit, Blank];
        let (trick, true_updates) = (tricks[rand::random_range(0..9)], rand::random_range(0..4));
        let feed =
            Feed { feeder: self.clone(), server: server.clone(), room_id, trick, true_updates };
        let mut messages = Messages::default();
        let honest = honest.into_body().into_data_stream().flat_map(move |bytes| {
            messages.push(&bytes.unwrap_or_default());
            stream::iter(Vec::from_iter(std::iter::from_fn(|| messages.pop().ok().flatten())))
        });
        let hostile = stream::unfold((Box::pin(honest), feed), async |(mut honest, mut feed)| {
            let messages = feed.change(honest.next().await?).await.ok()?;
            let bytes = Vec::from_iter(messages.iter().flat_map(Message::to_bytes));
            Some((Ok::<_, Infallible>(bytes), (honest, feed)))
        });
        Body::from_stream(hostile).into_response()
    }
}

impl Feed {
    async fn change(&mut self, message: Message) -> Result<Vec<Message>> {
        let Message::Update(signatures, mut update) = message.clone() else {
            return Ok(vec![message]);
        };
        let (any, last_sealed) = {
            let mut sent = self.feeder.0.lock();
            let sent = sent.entry(self.room_id.clone()).or_default();
            sent.push(message.clone());
            let is_sealed = |it: &&Message| matches!(it, Message::Update(by, _) if !by.is_empty());
            (sent.choose(&mut rand::rng()).cloned(), sent.iter().rfind(is_sealed).cloned())
        };
        if self.true_updates > 0 {
            self.true_updates -= 1;
            return Ok(vec![message]);
        }
        match self.trick {
            Trick::Withhold => return Ok(vec![Message::Heartbeat]),
            Trick::Stall => pending().await,
            Trick::Retract => return Ok([message].into_iter().chain(last_sealed).collect()),
            _ if rand::random() => {}
            Trick::Replay => return Ok([message].into_iter().chain(any).collect()),
            Trick::Flood => return Ok(vec![message; FLOOD]),
            Trick::FlipBit => {
                let bit = rand::random_range(0..8 * update.frame.len());
                update.frame[bit / 8] ^= 1 << (bit % 8);
            }
            Trick::ForgeState => {
                let mut draft = Draft::from_bytes(&update.certificate)?.0;
                draft.finding.state_hash = Hash(rand::random());
                update.certificate = draft.sign(self.server.signing_key());
            }
            Trick::Omit => self.repack(&mut update, rand::random_range(0..3), Pdu::clone).await?,
            Trick::Blank => self.repack(&mut update, REPACKED, Pdu::redacted).await?,
        }
        Ok(vec![Message::Update(signatures, update)])
    }

    /// Puts a valid frame of the newest events, as `copy` gives them, in the place of the true one.
    async fn repack(&self, update: &mut Update, count: usize, copy: fn(&Pdu) -> Pdu) -> Result<()> {
        let at = Draft::from_bytes(&update.certificate)?.0.finding.at;
        let job = move |room: &mut LiveRoom| {
            let mut events = Vec::new();
            for position in room.events_between(at.events(), &[], count, usize::MAX) {
                events.push(copy(&room.event_at(position)?));
            }
            Ok(room.pack_frame(at.events(), events, Age::New)?)
        };
        update.frame =
            self.server.room(&self.room_id.as_str().into())?.run(Priority::Live, job).await?;
        Ok(())
    }
}
