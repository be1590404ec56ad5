//! `roomstate-lab misbehave`: a real server, with its federation routes wrapped to do harm.
//!
//! Underneath it is honest: it keeps up with its rooms, and its local API tells the truth.

use std::collections::hash_map::{Entry, HashMap};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{FromRequestParts, RawPathParams, Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use futures::TryStreamExt;
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use roomstate_certificate::Freshness;
use roomstate_certificate::marks::{self, Answer, SignedAnswer, Word};
use roomstate_certificate::{At, Kind};
use roomstate_event::{EventId, Pdu, SigningKey};
use roomstate_federation::{MatrixError, escape, now_ms};
use roomstate_node::{LiveRoom, Priority};
use roomstate_protocol::feed::updates::{Message, Messages, Shared};
use roomstate_protocol::feed::wire::{Delivery, Receipt};
use roomstate_protocol::join::{Welcome, first_entries};
use roomstate_protocol::witness::{Question, WitnessReply, write_testimonies};
use roomstate_room::Position;
use roomstate_server::{AppState, Server, Settings};
use roomstate_testkit::liar::Liar;
use serde::{Deserialize, Serialize};

use crate::misfeed::Misfeeder;

const MAX_BODY_BYTES: usize = 64 << 20;
/// A room begins with its create event, its creator, its power levels and its join rules.
const FIRST_EVENTS: usize = 4;

/// Arguments of `roomstate-lab misbehave`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// What it does to other servers.
    #[arg(long)]
    conduct: Conduct,
    /// Where the lies begin. Liars with the same event collude [default: the newest when
    /// first asked, or for `forge` the one in the middle].
    #[arg(long, value_name = "EVENT_ID")]
    lie_at: Option<EventId>,
    /// The liar whose statements `vouch` signs as its own.
    #[arg(long, value_name = "HOST:PORT", required_if_eq("conduct", "vouch"))]
    vouch_for: Option<String>,
    /// It also spoils or withholds its members' updates and pages, and drops the events that it
    /// says it has saved.
    #[arg(long)]
    cheat_members: bool,
    /// A setting, as for `roomstate serve`. May be repeated.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

/// A way to misbehave. Each answers for keys as usual.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Conduct {
    /// Tells one false story as a contact, as a witness and in disputes, and spoils chunks of state.
    Lie,
    /// Like `lie`, but its welcome passes every check except the count of witnesses. It reads the
    /// whole room for each join.
    Forge,
    /// Is honest but to members. Each of its feeds has a trick, and it spoils half of their pages
    /// and drops half of their events.
    Misfeed,
    /// Claims to lead the rounds of a thousand feeders. Each stream that it leads or relays has a trick.
    Mislead,
    /// Gives a join template at once, so as to be chosen, and never answers anything else.
    Stall,
    /// Answers everything with 403.
    Refuse,
    /// A fake witness: it needs no room, and signs whatever a liar says.
    Vouch,
}

struct Rogue {
    server: Arc<Server>,
    args: Args,
    /// The story that it tells of each room, by its create event.
    liars: Mutex<HashMap<EventId, Liar>>,
    misfeeder: Misfeeder,
}

/// Runs the subcommand.
pub fn run(args: Args) -> Result<ExitCode> {
    let pairs = args.set.iter().map(|it| it.split_once('=').context("expected --set KEY=VALUE"));
    let pairs = pairs.map(|pair| pair.map(|(key, value)| (key.into(), value.into())));
    let settings = Settings::load(None, [], pairs.collect::<Result<Vec<_>>>()?)?;
    roomstate_server::run_with(settings, |server, routes| args.wrap(server, routes))?;
    Ok(ExitCode::SUCCESS)
}

impl Args {
    /// A liar for a server that is started in some other way, and is no fake witness.
    pub fn new(conduct: Conduct, lie_at: EventId) -> Self {
        Self { lie_at: Some(lie_at), ..Self::anywhere(conduct) }
    }

    /// A liar whose lies begin in each room at the newest event, when it is first asked.
    pub fn anywhere(conduct: Conduct) -> Self {
        Self { conduct, lie_at: None, vouch_for: None, cheat_members: false, set: Vec::new() }
    }

    /// Makes an honest server's federation routes misbehave.
    pub fn wrap(self, server: &Arc<Server>, routes: Router<AppState>) -> Router<AppState> {
        let (liars, misfeeder) = Default::default();
        let rogue = Rogue { server: server.clone(), args: self, liars, misfeeder };
        routes.route_layer(from_fn_with_state(Arc::new(rogue), intercept))
    }
}

async fn intercept(State(rogue): State<Arc<Rogue>>, request: Request, next: Next) -> Response {
    let path = request.uri().path().to_owned();
    let endpoint = path.rsplit('/').next().unwrap_or_default();
    let cheats_members = rogue.args.cheat_members || rogue.args.conduct == Conduct::Misfeed;
    match (rogue.args.conduct, endpoint) {
        _ if path.starts_with("/_matrix/key/") => next.run(request).await,
        (Conduct::Stall, _) if !path.contains("/make_join/") => std::future::pending().await,
        (Conduct::Mislead, "rounds") => {
            crate::mislead::intercept(&rogue.server, request, next).await
        }
        (Conduct::Refuse, _) => MatrixError::forbidden("go away").into_response(),
        (_, "updates") if rogue.args.cheat_members => spoil_feed(next.run(request).await),
        (Conduct::Misfeed, "updates") => {
            let room_id = percent_decode_str(path.rsplit('/').nth(1).unwrap_or_default());
            let honest = next.run(request).await;
            rogue.misfeeder.feed(&rogue.server, room_id.decode_utf8_lossy().into(), honest)
        }
        (Conduct::Misfeed, _) if rand::random() => next.run(request).await,
        (_, "deliver") if cheats_members => pretend_to_save(request).await,
        (_, "marked" | "events" | "chunks") if cheats_members => {
            rogue.answer_falsely(endpoint, request, next).await
        }
        (Conduct::Lie | Conduct::Forge, "join" | "statement" | "marks" | "testimony" | "chunk")
        | (Conduct::Vouch, "statement") => rogue.answer_falsely(endpoint, request, next).await,
        _ => next.run(request).await,
    }
}

/// A few true updates win the member over. The later ones are all withheld, or all changed.
fn spoil_feed(honest: Response) -> Response {
    if !honest.status().is_success() {
        return honest;
    }
    let (mut true_updates, withholds) = (rand::random_range(0..4_u8), rand::random_bool(0.5));
    let mut spoil = move |message| match message {
        Message::Update(..) if true_updates > 0 => {
            true_updates -= 1;
            message
        }
        Message::Update(mut update) if !withholds => {
            let Shared { copies, power_levels, .. } = &mut update.shared;
            copies.iter_mut().chain(power_levels).step_by(61).for_each(|byte| *byte ^= 1);
            Message::Update(update)
        }
        _ => Message::Heartbeat,
    };
    let mut messages = Messages::default();
    let spoilt = honest.into_body().into_data_stream().map_ok(move |bytes| {
        messages.push(&bytes);
        let whole = std::iter::from_fn(|| messages.pop().ok().flatten());
        Vec::from_iter(whole.flat_map(|message| spoil(message).to_bytes()))
    });
    Body::from_stream(spoilt).into_response()
}

async fn pretend_to_save(request: Request) -> Response {
    let body = to_bytes(request.into_body(), MAX_BODY_BYTES).await.unwrap_or_default();
    let saved = serde_json::from_slice(&body).map_or(0, |it: Delivery| it.events.len());
    Json(Receipt { saved, refusal: None, is_invalid: false }).into_response()
}

impl Rogue {
    async fn answer_falsely(
        self: Arc<Self>,
        endpoint: &str,
        request: Request,
        next: Next,
    ) -> Response {
        let answer = self.deceive(endpoint, request, next).await;
        answer.unwrap_or_else(|error| MatrixError::internal(format!("{error:#}")).into_response())
    }

    /// Lets the honest server answer, and then says something else.
    async fn deceive(
        self: Arc<Self>,
        endpoint: &str,
        request: Request,
        next: Next,
    ) -> Result<Response> {
        let (mut head, body) = request.into_parts();
        let parameters = RawPathParams::from_request_parts(&mut head, &()).await?;
        let room_id = parameters.iter().next().context("the path names no room")?.1.to_owned();
        let asked = to_bytes(body, MAX_BODY_BYTES).await?;
        if let Some(liar) = &self.args.vouch_for {
            return Ok(self.echo(liar, &room_id, asked).await?.into_response());
        }
        let honest = next.run(Request::from_parts(head, Body::from(asked.clone()))).await;
        if !honest.status().is_success() {
            return Ok(honest);
        }
        let mut truth = to_bytes(honest.into_body(), MAX_BODY_BYTES).await?.to_vec();
        if matches!(endpoint, "chunk" | "chunks" | "marked" | "events") {
            let middle = truth.len() / 2;
            truth.get_mut(middle).into_iter().for_each(|byte| *byte ^= 1);
            return Ok(truth.into_response());
        }
        let (room, endpoint) = (self.server.room(&room_id.as_str().into())?, endpoint.to_owned());
        let job = move |room: &mut LiveRoom| Ok(self.retell(room, &endpoint, &asked, &truth));
        Ok(room.run(Priority::Join, job).await??.into_response())
    }

    async fn echo(&self, liar: &str, room_id: &str, question: Bytes) -> Result<Vec<u8>> {
        let path = format!("/_roomstate/v1/rooms/{}/statement", escape(room_id));
        let response = self.server.client().post(liar, path).bytes(question).send().await?;
        let mut reply = WitnessReply::from_bytes(&response.bytes().await?)?;
        let (freshness, key) = (reply.signed.signature.freshness, self.server.signing_key());
        reply.signed = reply.signed.statement.sign_with(freshness, key);
        Ok(reply.to_bytes())
    }

    fn retell(
        &self,
        room: &mut LiveRoom,
        endpoint: &str,
        asked: &[u8],
        truth: &[u8],
    ) -> Result<Vec<u8>> {
        let (mut liars, key) = (self.liars.lock(), self.server.signing_key());
        let liar = match liars.entry(room.create_id()) {
            Entry::Occupied(liar) => liar.into_mut(),
            Entry::Vacant(none) => {
                let position = match self.args.conduct {
                    // The false state must leave entries out, and yet let the newcomer in.
                    Conduct::Forge => (room.len() / 2).max(FIRST_EVENTS).min(room.len() - 1),
                    _ => room.len() - 1,
                };
                let first = self.args.lie_at.unwrap_or_else(|| room.id_at(Position::new(position)));
                none.insert(Liar::new(room, &first)?)
            }
        };
        match endpoint {
            "join" => {
                let join = Pdu::parse(asked, room.version())?;
                let mut welcome =
                    false_welcome(liar, room, &join, Welcome::from_bytes(truth)?, key)?;
                if self.args.conduct == Conduct::Forge {
                    let keys = self.server.keys().snapshot();
                    let (certificate, statement) = liar.step_to(room, &join, &keys, key)?;
                    (welcome.certificate, welcome.statement) = (certificate, statement.sign(key));
                }
                Ok(welcome.to_bytes())
            }
            "marks" => {
                let question = marks::Question::from_bytes(asked)?;
                let SignedAnswer { answer, missing, .. } = SignedAnswer::from_bytes(truth)?;
                let unix_ms = now_ms() as u64;
                let fresh =
                    Freshness { complete_until_ms: unix_ms, restrictions_until_ms: unix_ms };
                let statement = liar.statement(room, &At::Heads(question.heads.clone()))?;
                let word = Word::Statement(statement.sign_with(fresh, key));
                Ok(Answer { word, ..answer }.sign(&question, missing, key).to_bytes())
            }
            "statement" => {
                let at = serde_json::from_slice::<Question>(asked)?.into();
                let mut reply = WitnessReply::from_bytes(truth)?;
                let unix_ms = reply.unix_ms;
                let fresh =
                    Freshness { complete_until_ms: unix_ms, restrictions_until_ms: unix_ms };
                (reply.signed, reply.behind) =
                    (liar.statement(room, &at)?.sign_with(fresh, key), 0);
                Ok(reply.to_bytes())
            }
            _ => {
                let mut events: Vec<EventId> = serde_json::from_slice(asked)?;
                events.retain(|id| room.position(id).is_some());
                let testimonies = events.iter().map(|id| liar.testify(room, id, key));
                Ok(write_testimonies(testimonies.collect::<Result<Vec<_>>>()?))
            }
        }
    }
}

/// Every hash in it fits, and only witnesses or a recomputation can show it up.
fn false_welcome(
    liar: &mut Liar,
    room: &mut LiveRoom,
    join: &Pdu,
    mut welcome: Welcome,
    key: &SigningKey,
) -> Result<Welcome> {
    let at = At::Event(join.id());
    welcome.certificate = liar.certificate(room, Kind::Witnesses, &at, &[], key)?;
    welcome.statement = liar.statement(room, &at)?.sign(key);
    let state = liar.state_at(room, &at)?;
    for (proof, (event_type, state_key)) in
        welcome.entries.iter_mut().zip(first_entries(join.sender()))
    {
        *proof = room.prove_entry(state, event_type, state_key)?;
    }
    Ok(welcome)
}
