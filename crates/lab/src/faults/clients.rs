//! The requests that clients make. Each goes into the record with its outcome.

use std::io::{BufRead, BufReader};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use roomstate_certificate::Policy;
use roomstate_event::{EventId, Keys, Pdu, RoomVersion, SigningKey};
use serde_json::{Value, json};

use super::answer::{Answer, Verifier};
use super::api::{Api, nonsense, room_path};
use super::record::{Asked, Call, Got, Micros, Proof, Record};
use super::rooms::{Rooms, TestRoom};
use crate::loopback::eventually;

/// How long a client waits for an answer. It is longer than a server waits for a copy.
pub const PATIENCE: Duration = Duration::from_secs(8);
/// How many witnesses a verifier wants. At most one server lies.
pub const THRESHOLD: usize = 2;

/// The servers as their clients see them.
pub struct Clients {
    /// The residents, and then the newcomers.
    pub servers: Vec<Api>,
    pub residents: usize,
    /// Servers that are asked nothing, but that newcomers name as contacts.
    pub liars: Vec<String>,
    pub rooms: Vec<TestRoom>,
    pub keys: Keys,
    pub founder: SigningKey,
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
    /// Waits for the servers, learns their keys, and has them create a room of each version.
    pub fn new(servers: Vec<Api>, residents: usize, liars: Vec<Api>, rooms: Rooms) -> Result<Self> {
        let Rooms { mut rooms, mut keys, founder } = rooms;
        let ask = |api: &Api, path: &str, body: Option<&str>| {
            let json = || api.json(path, body, PATIENCE).map_err(|got| anyhow!("{got:?}"));
            eventually(&format!("{} answers {path}", api.name), json)
        };
        for api in servers.iter().chain(&liars) {
            let known =
                Keys::from_json(ask(api, "/_roomstate/v1/keys", None)?.to_string().as_bytes())?;
            for (server, key_id, key) in known.iter().filter(|(server, ..)| *server == api.name) {
                keys.insert(server, key_id, *key);
            }
        }
        for (number, version) in RoomVersion::ALL.into_iter().enumerate() {
            let home = number % residents;
            let creator = format!("@admin:{}", servers[home].name);
            let request = json!({"creator": creator, "room_version": version}).to_string();
            let created = ask(&servers[home], "/_roomstate/v1/rooms", Some(&request))?;
            let id = serde_json::from_value(created["room_id"].clone())?;
            rooms.push(TestRoom { id, version, events: Vec::new(), home: Some(home) });
        }
        let liars: Vec<String> = liars.into_iter().map(|api| api.name).collect();
        let witnesses =
            servers[..residents].iter().map(|api| api.name.clone()).chain(liars.clone());
        let threshold = THRESHOLD.max(liars.len() + 1);
        let policy =
            Policy::new(witnesses, threshold.min(residents)).map_err(|error| anyhow!(error))?;
        let record = Mutex::new(Record { residents, ..Record::default() });
        let (began, made) = (Instant::now(), Mutex::default());
        Ok(Self { servers, residents, liars, rooms, keys, founder, policy, began, record, made })
    }

    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    pub fn record(&self) -> MutexGuard<'_, Record> {
        locked(&self.record)
    }

    pub fn made(&self) -> MutexGuard<'_, Vec<(usize, Pdu)>> {
        locked(&self.made)
    }

    /// Posts events, and tells whether that was acknowledged.
    pub fn save(&self, server: usize, room: usize, events: &[&Pdu]) -> bool {
        let body: String = events.iter().map(|event| event.to_json() + "\n").collect();
        let asked = Asked::Save(events.iter().map(|event| event.id()).collect());
        let got = self.call(server, room, asked, |api| {
            acknowledgement(&api.json("/_roomstate/v1/events", Some(&body), PATIENCE)?)
        });
        matches!(got, Got::Saved { .. })
    }

    /// Has a server make an event.
    pub fn send(&self, server: usize, room: usize, event: &Value) {
        let TestRoom { id, version, .. } = &self.rooms[room];
        self.call(server, room, Asked::Send, |api| {
            let json = api.json(&room_path(id, "send"), Some(&event.to_string()), PATIENCE)?;
            let pdu =
                Pdu::parse(json["event"].to_string().as_bytes(), *version).map_err(nonsense)?;
            pdu.verify(&self.keys).map_err(nonsense)?;
            let saved = vec![pdu.id()];
            self.made().push((room, pdu));
            Ok(Got::Saved { saved, refused: Vec::new() })
        });
    }

    /// Asks for the state before an event, or for the current state.
    pub fn ask(&self, server: usize, room: usize, at: Option<EventId>, wanted: Wanted) -> Got {
        let place = at.map(|event| format!("/{event}")).unwrap_or_default();
        let query = format!("state{place}?inline={}", wanted == Wanted::Inline);
        let path = room_path(&self.rooms[room].id, &query);
        self.call(server, room, at.map_or(Asked::Current, Asked::StateAt), |api| {
            let answer = Answer::read(&api.json(&path, None, PATIENCE)?)?;
            let link = answer.history.as_ref().ok_or_else(|| nonsense("no history link"))?;
            let history = || match api.open(link, None, PATIENCE).and_then(|it| it.ok()?.bytes()) {
                Ok(certificate) => answer.check(certificate, self.verifier()),
                Err(Got::Nonsense(what)) => Proof::Failed(what),
                Err(_) => Proof::Unseen,
            };
            let proof = match wanted {
                Wanted::None => Proof::Unseen,
                Wanted::Inline => answer.check_inline(self.verifier()).unwrap_or_else(history),
                Wanted::History => history(),
            };
            Ok(Got::State(Box::new(answer.state(proof))))
        })
    }

    /// Has a newcomer join a room. Its outcome is a state only if it has become a resident.
    pub fn join(&self, server: usize, room: usize, via: &[&str], patience: Duration) -> Got {
        let request = json!({"user": format!("@new:{}", self.servers[server].name), "via": via});
        let (path, began) = (room_path(&self.rooms[room].id, "join"), self.now());
        self.call(server, room, Asked::Join, |api| {
            let reply = api.open(&path, Some(&request.to_string()), patience)?.ok()?;
            for line in BufReader::new(reply.body).lines() {
                let line = line.map_err(|_| Got::Silence)?;
                let json: Value = serde_json::from_str(&line).map_err(nonsense)?;
                let answer = Answer::read(&json)?;
                let proof = answer.check_inline(self.verifier()).unwrap_or(Proof::Unseen);
                let got = Got::State(Box::new(answer.state(proof)));
                match (&json["error"], &json["stage"]) {
                    (Value::String(error), _) => return Err(nonsense(error)),
                    (_, stage) if stage == "resident" => return Ok(got),
                    _ => self.note(server, room, began, Asked::Join, got),
                }
            }
            Err(Got::Silence)
        })
    }

    fn verifier(&self) -> Verifier<'_> {
        Verifier { keys: &self.keys, policy: &self.policy }
    }

    fn call(
        &self,
        server: usize,
        room: usize,
        asked: Asked,
        request: impl FnOnce(&Api) -> Result<Got, Got>,
    ) -> Got {
        let began = self.now();
        let (Ok(got) | Err(got)) = request(&self.servers[server]);
        self.note(server, room, began, asked, got.clone());
        got
    }

    /// Adds a call that has just ended to the record.
    pub fn note(&self, server: usize, room: usize, began: Micros, asked: Asked, got: Got) {
        let mut record = self.record();
        record.calls.push(Call { server, room, time: began..self.now(), asked, got });
    }
}

/// Reads the answer to a post of events.
pub fn acknowledgement(json: &Value) -> Result<Got, Got> {
    let refused = json["refused"].as_array().ok_or_else(|| nonsense(json))?;
    Ok(Got::Saved {
        saved: serde_json::from_value(json["saved"].clone()).map_err(nonsense)?,
        refused: refused.iter().map(Value::to_string).collect(),
    })
}

/// A thread that panics fails the run anyway, so a poisoned lock needs no care.
pub fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
