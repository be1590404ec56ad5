//! A hostile lead or relay of shared rounds: an honest server, whose streams are changed on their way out.

use std::sync::Arc;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use percent_encoding::percent_decode_str;
use rand::seq::IndexedRandom;
use roomstate_event::{EventId, SigningKey};
use roomstate_protocol::feed::tree::wire::{
    self, Batch, Frames, MAX_FRAME_BYTES, Rival, UncheckedBatch,
};
use roomstate_protocol::feed::updates::{Emitted, RoundId};
use roomstate_server::Server;

/// How many followers it claims.
const BOAST: u32 = 1000;

/// What is done to a batch. A relay that changes one signs it with its own key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trick {
    /// It is not sent.
    Stall,
    /// Every third is not sent.
    Skip,
    /// It loses its answers.
    Withhold,
    /// It repeats the last honest round, with its answers.
    Censor,
    /// Its rounds list a false state hash.
    Lie,
}

struct Misleader {
    create: EventId,
    key: SigningKey,
    /// The last two honest rounds with their answers, the newer first.
    honest: [Vec<Emitted>; 2],
}

/// Spoils the batches in an honest response to `POST …/rounds`, each with the trick that `choose` then names.
pub fn spoil(
    server: &Server,
    room_id: &str,
    honest: Response,
    mut choose: impl FnMut() -> Option<Trick> + Send + 'static,
) -> Response {
    let is_stream = honest.headers().contains_key("x-accel-buffering");
    let Some(room) = server.room(&room_id.into()).ok().filter(|_| is_stream) else { return honest };
    let (create, key) = (room.create().id(), server.signing_key().clone());
    let (mut misleader, mut frames) =
        (Misleader { create, key, honest: Default::default() }, Frames::default());
    let spoilt = honest.into_body().into_data_stream().map_ok(move |bytes| {
        frames.push(&bytes);
        let whole = std::iter::from_fn(|| frames.pop().ok().flatten());
        Vec::from_iter(whole.flat_map(|frame| misleader.spoil(frame, choose())))
    });
    Body::from_stream(spoilt).into_response()
}

/// Answers a request for rounds with boasts and tricks.
pub(crate) async fn intercept(server: &Server, request: Request, next: Next) -> Response {
    let (head, body) = request.into_parts();
    let body = to_bytes(body, MAX_FRAME_BYTES).await.unwrap_or_default();
    if matches!(serde_json::from_slice(&body), Ok(wire::Request::Look)) {
        return Json(Rival { lead: server.name().into(), followers: BOAST }).into_response();
    }
    let room_id = percent_decode_str(head.uri.path().rsplit('/').nth(1).unwrap_or_default());
    let room_id = room_id.decode_utf8_lossy().into_owned();
    spoil(server, &room_id, next.run(Request::from_parts(head, body.into())).await, random_trick())
}

/// Some honest batches win a child over. All later ones get one trick.
fn random_trick() -> impl FnMut() -> Option<Trick> + Send + 'static {
    use Trick::*;
    let trick = [Stall, Skip, Withhold, Censor, Lie].choose(&mut rand::rng()).copied();
    let mut batches = 0..rand::random_range(0..60);
    move || trick.filter(|_| batches.next().is_none())
}

impl Misleader {
    fn spoil(&mut self, frame: Arc<[u8]>, trick: Option<Trick>) -> Vec<u8> {
        let Ok(batch) = UncheckedBatch::from_frame(frame.clone()) else { return frame.to_vec() };
        let Batch { number, standing, news, .. } = batch.contents();
        let news = match trick {
            None => {
                news.iter().for_each(|it| self.remember(it));
                if batch.signer() != self.key.server() {
                    return frame.to_vec();
                }
                news.clone()
            }
            Some(Trick::Skip) if number % 3 != 0 => return frame.to_vec(),
            Some(Trick::Skip | Trick::Stall) => return Vec::new(),
            Some(Trick::Withhold) => {
                news.iter().filter(|it| matches!(it, Emitted::Round(..))).cloned().collect()
            }
            Some(Trick::Censor) if standing.is_none() => Vec::new(),
            Some(Trick::Censor) => {
                self.honest[1].iter().map(|it| renumbered(it, RoundId(*number))).collect()
            }
            Some(Trick::Lie) => news.iter().map(with_false_hashes).collect(),
        };
        let standing =
            standing.clone().map(|it| wire::Standing { followers: BOAST, rival: None, ..it });
        Batch::new(*number, standing, news).frame(self.create, &self.key).to_vec()
    }

    fn remember(&mut self, news: &Emitted) {
        match news {
            Emitted::Round(..) => {
                self.honest = [vec![news.clone()], std::mem::take(&mut self.honest[0])]
            }
            Emitted::Answer(id, _) => {
                let is_its = |it: &&mut Vec<_>| matches!(it.first(), Some(Emitted::Round(it, _)) if it == id);
                self.honest.iter_mut().filter(is_its).for_each(|it| it.push(news.clone()));
            }
        }
    }
}

fn renumbered(news: &Emitted, id: RoundId) -> Emitted {
    match news.clone() {
        Emitted::Round(_, round) => Emitted::Round(id, round),
        Emitted::Answer(_, answer) => Emitted::Answer(id, answer),
    }
}

fn with_false_hashes(news: &Emitted) -> Emitted {
    let mut news = news.clone();
    if let Emitted::Round(_, round) = &mut news {
        Arc::make_mut(&mut round.question).events.iter_mut().for_each(|it| it.state_hash.0[0] ^= 1);
    }
    news
}
