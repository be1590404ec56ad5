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
use roomstate_certificate::marks::{Answer, Judgement, Word, pack_copies};
use roomstate_certificate::{Claim, Hash, RoomRef};
use roomstate_event::Pdu;
use roomstate_protocol::feed::updates::{Message, Messages, Shared, Update};
use roomstate_server::Server;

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
    /// Follows it with the last one that had witnesses' answers.
    Retract,
    Flood,
    FlipBit,
    /// Signs a false state hash, and passes that off as a witness's answer.
    ForgeState,
    /// Leaves the copies of older events out.
    Omit,
    /// Leaves an event out of the list, and its marks out of the answers.
    Unlist,
    /// Changes the witnesses' marks to hide every event.
    Hide,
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
    /// Turns an honest response to `POST …/updates` into a hostile one.
    pub fn feed(&self, server: &Arc<Server>, room_id: String, honest: Response) -> Response {
        use Trick::*;
        if !honest.status().is_success() {
            return honest;
        }
        let tricks = [
            Withhold, Stall, Replay, Retract, Flood, FlipBit, ForgeState, Omit, Unlist, Hide, Blank,
        ];
        let (trick, true_updates) =
            (tricks[rand::random_range(0..tricks.len())], rand::random_range(0..4));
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
        let Message::Update(mut update) = message.clone() else {
            return Ok(vec![message]);
        };
        let (any, last_sealed) = {
            let mut sent = self.feeder.0.lock();
            let sent = sent.entry(self.room_id.clone()).or_default();
            sent.push(message.clone());
            let is_sealed =
                |it: &&Message| matches!(it, Message::Update(it) if !it.answers.is_empty());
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
                let Shared { copies, power_levels, .. } = &mut update.shared;
                let bytes = if rand::random() { copies } else { power_levels };
                let bit = rand::random_range(0..8 * bytes.len());
                bytes[bit / 8] ^= 1 << (bit % 8);
            }
            Trick::ForgeState => self.forge_state(&mut update),
            Trick::Omit => {
                let kept = rand::random_range(0..3);
                self.repack(&mut update, |it| it[it.len().saturating_sub(kept)..].into())?;
            }
            Trick::Unlist if update.shared.question.events.pop().is_some() => {
                let answers = update.answers.iter_mut().chain([&mut update.shared.own]);
                answers.for_each(|it| _ = it.answer.marks.pop());
            }
            Trick::Unlist => {}
            Trick::Hide => {
                let marks = update.answers.iter_mut().flat_map(|it| &mut it.answer.marks);
                marks.flatten().for_each(|it| it.judgement = Judgement::Hidden);
            }
            Trick::Blank => {
                self.repack(&mut update, |it| it.iter().map(Pdu::redacted).collect())?
            }
        }
        Ok(vec![Message::Update(update)])
    }

    fn forge_state(&self, Update { answers, shared }: &mut Update) {
        let Word::Statement(signed) = &shared.own.answer.word else { return };
        let (mut statement, key) = (signed.statement.clone(), self.server.signing_key());
        if let Claim::Resolution { roots, .. } = &mut statement.claim {
            roots.state = Hash(rand::random());
        }
        let answer =
            Answer { word: Word::Statement(statement.sign(key)), ..shared.own.answer.clone() };
        shared.own = answer.sign(&shared.question, Vec::new(), key);
        answers.iter_mut().for_each(|it| it.answer = shared.own.answer.clone());
        answers.insert(0, shared.own.clone());
    }

    /// Puts other copies in the place of the true ones, which come oldest first.
    fn repack(&self, update: &mut Update, change: impl Fn(&[Pdu]) -> Vec<Pdu>) -> Result<()> {
        let room = RoomRef::of(self.server.room(&self.room_id.as_str().into())?.create());
        update.shared.copies = pack_copies(&change(&update.shared.copies(&room)?));
        Ok(())
    }
}
