//! The requests that clients make. Each goes into the record with its outcome.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use parking_lot::{Mutex, MutexGuard};
use roomstate_certificate::Policy;
use roomstate_event::{EventId, Keys, Pdu, RoomVersion};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use super::answer::{Answer, Verifier};
use super::cast::Cast;
use super::record::{Asked, Call, Got, Micros, Proof, Record};
use super::reply::{acknowledgement, claimed_copies, nonsense, parse, require_ok};
use super::rooms::TestRoom;
use super::waiting::within;
use crate::api::{Api, Reply, room_path};
use crate::testbed::blocking;

/// How long a client waits for an answer. It is longer than a server waits for a copy.
pub const PATIENCE: Duration = Duration::from_secs(8);
/// How long servers may take to start for the first time, on a busy machine.
const FIRST_START: Duration = Duration::from_secs(120);
const HEALTH_PATIENCE: Duration = Duration::from_secs(2);

/// The servers as their clients see them.
pub struct Clients {
    pub cast: Cast,
    /// Liars are asked nothing, but newcomers name them as contacts.
    pub servers: Vec<Api>,
    pub rooms: Vec<TestRoom>,
    pub keys: Keys,
    /// Servers whose events clients cannot check, since they show every party another key.
    pub hostile: Vec<String>,
    policy: Policy,
    began: Instant,
    record: Mutex<Record>,
    /// Events beyond those of the rooms, with the number of their room.
    made: Mutex<Vec<(usize, Pdu)>>,
}

/// Which certificate a query wants.
#[derive(Clone, Copy, PartialEq)]
pub enum Wanted {
    None,
    Inline,
    History,
}

impl Clients {
    /// Waits until the servers are ready, and adds their keys to those of the rooms.
    pub async fn new(
        cast: Cast,
        servers: Vec<Api>,
        rooms: Vec<TestRoom>,
        keys: Keys,
    ) -> Result<Self> {
        let witnesses = cast.replicas().map(|server| servers[server].name.as_str().into());
        let mut clients = Self {
            policy: Policy::new(witnesses, cast.threshold()).map_err(|error| anyhow!(error))?,
            record: Mutex::new(Record {
                residents: cast.residents,
                replicas: cast.residents,
                names: servers.iter().map(|api| api.name.clone()).collect(),
                ..Record::default()
            }),
            began: Instant::now(),
            made: Mutex::default(),
            hostile: Vec::new(),
            cast,
            servers,
            rooms,
            keys,
        };
        for server in 0..cast.all() {
            within(FIRST_START, || clients.says_yes(server, "/ready")).await;
            let known = clients.fetch(server, "/_roomstate/v1/keys", None).await;
            let known = known.map_err(|got| anyhow!("server {server} gives no keys: {got:?}"))?;
            for (name, key_id, key) in Keys::from_json(&known)?.iter() {
                if name == clients.servers[server].name {
                    clients.keys.insert(name, key_id, *key);
                }
            }
        }
        Ok(clients)
    }

    /// Has a server create a room, before anything fails.
    pub async fn create_room(
        &mut self,
        home: usize,
        version: RoomVersion,
        join_rule: &str,
    ) -> Result<()> {
        let creator = self.user("admin", home);
        let request = json!({"creator": creator, "room_version": version, "join_rule": join_rule, "txn_id": rand::random::<u64>().to_string()});
        let mut created = Err(Got::Silence);
        let began = Instant::now();
        while matches!(created, Err(Got::Silence | Got::Busy { .. }))
            && began.elapsed() < FIRST_START
        {
            created = self.post(home, "/_roomstate/v1/rooms", &request).await;
        }
        let created =
            created.map_err(|got| anyhow!("no room, though nothing fails yet: {got:?}"))?;
        let id = created["room_id"].as_str().context("the new room has no ID")?.into();
        self.rooms.push(TestRoom { id, version, events: Vec::new(), home: Some(home) });
        Ok(())
    }

    pub fn now(&self) -> Micros {
        self.time_of(Instant::now())
    }

    pub fn time_of(&self, instant: Instant) -> Micros {
        instant.saturating_duration_since(self.began).as_micros() as Micros
    }

    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock()
    }

    pub fn made(&self) -> MutexGuard<'_, Vec<(usize, Pdu)>> {
        self.made.lock()
    }

    /// The ID of one of a server's users.
    pub fn user(&self, localpart: &str, server: usize) -> String {
        format!("@{localpart}:{}", self.servers[server].name)
    }

    /// Posts events, and tells whether that was acknowledged.
    pub async fn save(&self, server: usize, room: usize, events: &[&Pdu]) -> bool {
        let lines = events.iter().map(|event| event.to_json() + "\n").collect();
        let asked = Asked::Save(events.iter().map(|event| event.id()).collect());
        let saving = async {
            acknowledgement(&parse(
                &self.fetch(server, "/_roomstate/v1/events", Some(lines)).await?,
            )?)
        };
        matches!(self.call(server, room, asked, saving).await, Got::Saved { .. })
    }

    /// Has a server make an event.
    pub async fn send(&self, server: usize, room: usize, event: &Value) -> Got {
        self.make_event(server, room, "send", event).await
    }

    /// Has a server change a membership, and tell the user's server of an invite.
    pub async fn change_membership(&self, server: usize, room: usize, change: &Value) -> Got {
        self.make_event(server, room, "membership", change).await
    }

    async fn make_event(&self, server: usize, room: usize, endpoint: &str, body: &Value) -> Got {
        let TestRoom { id, version, .. } = &self.rooms[room];
        let sending = async {
            let json = self.post(server, &room_path(id, endpoint), body).await?;
            let event =
                Pdu::parse(json["event"].to_string().as_bytes(), *version).map_err(nonsense)?;
            event.verify(&self.keys).map_err(nonsense)?;
            let saved = vec![event.id()];
            self.made().push((room, event));
            Ok(Got::Saved { saved, refused: Vec::new(), copies: claimed_copies(&json)? })
        };
        self.call(server, room, Asked::Send, sending).await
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
        let path = room_path(&self.rooms[room].id, &query);
        let asking = async {
            let answer = Answer::read(&parse(&self.fetch(server, &path, None).await?)?)?;
            let link = answer.history.as_ref().ok_or_else(|| nonsense("no history link"))?;
            let proof = match wanted {
                Wanted::None => Some(Proof::Unseen),
                Wanted::Inline => answer.check_inline(self.verifier(room)),
                Wanted::History => None,
            };
            let proof = match proof {
                Some(proof) => proof,
                None => self.check_history(server, room, &answer, link).await,
            };
            Ok(Got::State(Box::new(answer.state(proof))))
        };
        self.call(server, room, at.map_or(Asked::Current, Asked::StateAt), asking).await
    }

    async fn check_history(
        &self,
        server: usize,
        room: usize,
        answer: &Answer,
        link: &str,
    ) -> Proof {
        match self.fetch(server, link, None).await {
            Ok(_) if !self.hostile.is_empty() => Proof::Unseen,
            Ok(certificate) => blocking(|| answer.check(certificate, self.verifier(room))),
            Err(Got::Nonsense(what)) => Proof::Failed(what),
            Err(Got::Busy { .. } | Got::Silence) => Proof::Unseen,
            Err(_) => Proof::Denied,
        }
    }

    /// Has a server's user `@new` join a room. Each stage is a call of its own in the record, and
    /// the outcome is a state only if the server has become a resident.
    pub async fn join(&self, server: usize, room: usize, via: &[&str], patience: Duration) -> Got {
        let request = json!({"user": self.user("new", server), "via": via}).to_string();
        let (path, began) = (room_path(&self.rooms[room].id, "join"), self.now());
        let joining = async {
            let mut reply = self.open(server, &path, Some(request)).await?;
            while let Some(line) = reply.line().await? {
                let status = parse(&line)?;
                let is_denied =
                    status["refused_by"].as_array().is_some_and(|it| it.contains(&status["error"]));
                if is_denied
                    || matches!(status["withdrawn"].as_str(), Some("removed" | "resolved_away"))
                {
                    return Err(Got::Forbidden);
                }
                status["error"].as_str().map_or(Ok(()), |error| Err(nonsense(error)))?;
                let answer = Answer::read(&status)?;
                let proof = answer.check_inline(self.verifier(room)).unwrap_or(Proof::Unseen);
                let got = Got::State(Box::new(answer.state(proof)));
                if status["stage"] == "resident" {
                    return Ok(got);
                }
                self.note(server, room, began, Asked::Join, got);
            }
            Err(Got::Silence)
        };
        self.call(server, room, Asked::Join, in_time(patience, joining)).await
    }

    /// The causes of the losses that a server names. One that does not answer names none.
    pub async fn losses(&self, server: usize) -> Vec<String> {
        let status = self.fetch(server, "/_roomstate/v1/status", None).await;
        let status = status.and_then(|body| parse(&body)).unwrap_or_default();
        let losses = status["losses"].as_array().into_iter().flatten();
        losses.filter_map(|loss| loss["cause"].as_str().map(Into::into)).collect()
    }

    /// Whether a path, such as `/ready`, gives 200 just now.
    pub async fn says_yes(&self, server: usize, path: &str) -> bool {
        in_time(HEALTH_PATIENCE, self.open(server, path, None)).await.is_ok()
    }

    /// The body of a 200, or else what came in its place. It is not recorded.
    pub async fn fetch(
        &self,
        server: usize,
        path: &str,
        body: Option<String>,
    ) -> Result<Vec<u8>, Got> {
        in_time(PATIENCE, async { Ok(self.open(server, path, body).await?.bytes().await?) }).await
    }

    /// The beginning of a 200, however long that takes.
    pub async fn open(
        &self,
        server: usize,
        path: &str,
        body: Option<String>,
    ) -> Result<Reply, Got> {
        require_ok(self.servers[server].open(path, body).await?).await
    }

    /// The answer to a request with a JSON body. It is not recorded.
    pub async fn post(&self, server: usize, path: &str, body: &Value) -> Result<Value, Got> {
        parse(&self.fetch(server, path, Some(body.to_string())).await?)
    }

    fn verifier(&self, room: usize) -> Verifier<'_> {
        let create = self.rooms[room].events.first().map(Pdu::id);
        Verifier { keys: &self.keys, policy: &self.policy, create }
    }

    async fn call(
        &self,
        server: usize,
        room: usize,
        asked: Asked,
        request: impl Future<Output = Result<Got, Got>>,
    ) -> Got {
        let began = self.now();
        let (Ok(got) | Err(got)) = request.await;
        self.note(server, room, began, asked, got.clone());
        got
    }

    /// Adds a call that has just ended to the record.
    pub fn note(&self, server: usize, room: usize, began: Micros, asked: Asked, got: Got) {
        let mut record = self.record();
        record.calls.push(Call { server, room, time: began..self.now(), asked, got });
    }
}

/// A request that takes longer than this has met with silence.
pub async fn in_time<T>(
    patience: Duration,
    request: impl Future<Output = Result<T, Got>>,
) -> Result<T, Got> {
    timeout(patience, request).await.unwrap_or(Err(Got::Silence))
}
