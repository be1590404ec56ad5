//! The requests that clients make. Each goes into the record with its outcome.

use std::cell::RefCell;
use std::io::Cursor;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use axum::body::{Body, to_bytes};
use axum::http::{Request, Response};
use futures::StreamExt;
use roomstate_certificate::Policy;
use roomstate_event::{EventId, Keys, Pdu};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::cast::Cast;
use super::network::Network;
use super::trace::now;
use crate::faults::answer::{Answer, Verifier};
use crate::faults::api::{Reply, nonsense, room_path};
use crate::faults::clients::{PATIENCE, THRESHOLD, Wanted, acknowledgement};
use crate::faults::record::{Asked, Call, Got, Micros, Proof, Record};
use crate::faults::rooms::TestRoom;
use crate::hostile::signing_key;

/// The number of the room that clients post. The other is the one that the servers make.
pub const POSTED: usize = 0;
pub const MADE: usize = 1;

/// The servers as their clients see them.
pub struct Clients {
    pub cast: Cast,
    pub network: Arc<Network>,
    pub rooms: Vec<TestRoom>,
    pub keys: Keys,
    pub record: RefCell<Record>,
    /// Events beyond those of the rooms, with the number of their room.
    pub made: RefCell<Vec<(usize, Pdu)>>,
    policy: Policy,
}

impl Clients {
    pub fn new(
        cast: Cast,
        network: Arc<Network>,
        posted: TestRoom,
        mut keys: Keys,
    ) -> Result<Self> {
        for key in network.names.iter().map(|name| signing_key(name)) {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        let witnesses = cast.mirrors().map(|server| network.names[server].clone());
        let policy = Policy::new(witnesses, THRESHOLD).map_err(|error| anyhow!(error))?;
        let record = RefCell::new(Record { residents: cast.residents, ..Record::default() });
        Ok(Self {
            cast,
            network,
            rooms: vec![posted],
            keys,
            record,
            made: RefCell::default(),
            policy,
        })
    }

    /// Posts events, and tells whether that was acknowledged.
    pub async fn save(&self, server: usize, events: &[&Pdu]) -> bool {
        let lines = events.iter().map(|event| event.to_json() + "\n").collect();
        let asked = Asked::Save(events.iter().map(|event| event.id()).collect());
        let saving = async {
            acknowledgement(
                &self.fetch(server, "/_roomstate/v1/events", Some(lines)).await?.json()?,
            )
        };
        matches!(self.call(server, POSTED, asked, saving).await, Got::Saved { .. })
    }

    /// Has a server make an event.
    pub async fn send(&self, server: usize, event: &Value) {
        let TestRoom { id, version, .. } = &self.rooms[MADE];
        let sending = async {
            let reply = self.fetch(server, &room_path(id, "send"), Some(event.to_string())).await?;
            let json = reply.json()?["event"].to_string();
            let pdu = Pdu::parse(json.as_bytes(), *version).map_err(nonsense)?;
            pdu.verify(&self.keys).map_err(nonsense)?;
            self.made.borrow_mut().push((MADE, pdu.clone()));
            Ok(Got::Saved { saved: vec![pdu.id()], refused: Vec::new() })
        };
        self.call(server, MADE, Asked::Send, sending).await;
    }

    /// Asks for the state before an event, or for the current state.
    pub async fn ask(
        &self,
        server: usize,
        room: usize,
        at: Option<EventId>,
        wanted: Wanted,
    ) -> Got {
        let place = at.map(|event| format!("/{event}")).unwrap_or_default();
        let query = format!("state{place}?inline={}", wanted == Wanted::Inline);
        let asking = async {
            let reply = self.fetch(server, &room_path(&self.rooms[room].id, &query), None).await?;
            let answer = Answer::read(&reply.json()?)?;
            let proof = match (wanted, answer.check_inline(self.verifier())) {
                (Wanted::None, _) => Proof::Unseen,
                (Wanted::Inline, Some(proof)) => proof,
                _ => self.check_history(server, &answer).await?,
            };
            Ok(Got::State(Box::new(answer.state(proof))))
        };
        self.call(server, room, at.map_or(Asked::Current, Asked::StateAt), asking).await
    }

    /// Has a newcomer join a room. Its outcome is a state only if it has become a resident.
    pub async fn join(&self, server: usize, room: usize, via: &[usize]) -> Got {
        let via: Vec<_> = via.iter().map(|&contact| &self.network.names[contact]).collect();
        let request = json!({"user": format!("@new:{}", self.network.names[server]), "via": via});
        let (path, began) = (room_path(&self.rooms[room].id, "join"), now());
        let joining = async {
            let response = self.open(server, &path, Some(request.to_string())).await?;
            if response.status() != 200 {
                return Err(read(response).await.err().unwrap_or(Got::Silence));
            }
            // The server writes whole lines, and the network does not cut them.
            let mut lines = response.into_body().into_data_stream();
            while let Some(Ok(line)) = lines.next().await {
                let status: Value = serde_json::from_slice(&line).map_err(nonsense)?;
                status["error"].as_str().map_or(Ok(()), |error| Err(nonsense(error)))?;
                let answer = Answer::read(&status)?;
                let proof = answer.check_inline(self.verifier()).unwrap_or(Proof::Unseen);
                let got = Got::State(Box::new(answer.state(proof)));
                if status["stage"] == "resident" {
                    return Ok(got);
                }
                self.note(server, room, began, Asked::Join, got);
            }
            Err(Got::Silence)
        };
        let in_time = async { timeout(3 * PATIENCE, joining).await.unwrap_or(Err(Got::Silence)) };
        self.call(server, room, Asked::Join, in_time).await
    }

    /// A whole response with status 200, or else what came in its place. It is not recorded.
    pub async fn fetch(
        &self,
        server: usize,
        path: &str,
        body: Option<String>,
    ) -> Result<Reply, Got> {
        let fetching = async { read(self.open(server, path, body).await?).await };
        timeout(PATIENCE, fetching).await.unwrap_or(Err(Got::Silence))
    }

    async fn open(
        &self,
        server: usize,
        path: &str,
        body: Option<String>,
    ) -> Result<Response<Body>, Got> {
        let request = if body.is_some() { Request::post(path) } else { Request::get(path) };
        let request = request.header("host", "localhost").body(body.unwrap_or_default().into());
        self.network.send(None, server, request.map_err(nonsense)?).await.ok_or(Got::Silence)
    }

    async fn check_history(&self, server: usize, answer: &Answer) -> Result<Proof, Got> {
        let link = answer.history.as_ref().ok_or_else(|| nonsense("no history link"))?;
        Ok(match self.fetch(server, link, None).await.and_then(Reply::bytes) {
            Ok(certificate) => answer.check(certificate, self.verifier()),
            Err(Got::Nonsense(what)) => Proof::Failed(what),
            Err(_) => Proof::Unseen,
        })
    }

    fn verifier(&self) -> Verifier<'_> {
        Verifier { keys: &self.keys, policy: &self.policy }
    }

    async fn call(
        &self,
        server: usize,
        room: usize,
        asked: Asked,
        request: impl Future<Output = Result<Got, Got>>,
    ) -> Got {
        let began = now();
        let (Ok(got) | Err(got)) = request.await;
        self.note(server, room, began, asked, got.clone());
        got
    }

    fn note(&self, server: usize, room: usize, began: Micros, asked: Asked, got: Got) {
        self.record.borrow_mut().calls.push(Call { server, room, time: began..now(), asked, got });
    }
}

async fn read(response: Response<Body>) -> Result<Reply, Got> {
    let (head, body) = response.into_parts();
    let body = Box::new(Cursor::new(to_bytes(body, usize::MAX).await.map_err(|_| Got::Silence)?));
    let retry_hint = head.headers.contains_key("retry-after");
    Reply { status: head.status.as_u16(), retry_hint, body }.ok()
}
