//! Every endpoint from which the attacker might learn something, or which might cost the victim.

use rand::Rng;
use rand::seq::IndexedRandom;
use roomstate_event::EventId;
use roomstate_federation::{Request, escape};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use super::{Attacker, Channel, MATRIX, PATIENCE, ROOMSTATE, Random};

const PAGE: usize = 100;
const ID_BYTES: usize = size_of::<EventId>();

impl Channel<'_> {
    /// Learns the victim's forward extremities, the events before them and their auth events.
    pub(super) async fn catch_up(&self) -> Option<()> {
        let answer = self.ask(self.get(self.room_path("heads"))).await?;
        let answer: Value = serde_json::from_slice(&answer).ok()?;
        let extremities: Vec<EventId> = serde_json::from_value(answer["heads"].clone()).ok()?;
        let newest = *extremities.first()?;
        {
            let mut memory = self.attacker.memory.lock();
            (memory.extremities, memory.heads_answer) = (extremities, Some(answer));
        }
        self.ask(self.backfill(newest)).await?;
        if self.attacker.memory.lock().entry("m.room.join_rules", "", 0).is_none() {
            self.ask(self.event_auth(newest)).await?;
        }
        Some(())
    }

    /// Pulls the end of the victim's log, as a resident does.
    pub(super) async fn pull(&self) -> Option<()> {
        let log = self.ask(self.get(self.room_path("log?from=0&to=32768&step=1"))).await?;
        let newest = log.slice(log.len().saturating_sub(PAGE * ID_BYTES)..);
        self.ask(self.post(self.room_path("packed")).bytes(newest)).await.map(drop)
    }

    /// Takes the victim's feed for a while, as a member that has another victim for its witness.
    pub(super) async fn follow(&self, random: &mut Random) -> Option<()> {
        let held = *self.attacker.memory.lock().learnt.choose(random)?;
        let mut witnesses = self.attacker.target.victims.clone();
        witnesses.push(self.identity.name.to_string());
        let body = json!({"join": held, "bases": [{"heads": [held]}], "witnesses": witnesses, "threshold": 1});
        let request = self.identity.disguise(self.post(self.room_path("updates")).json(&body));
        self.attacker.diary().requests_made += 1;
        let listening = async {
            let mut feed = request.send().await.ok()?;
            loop {
                let (awaited_since, piece) = (Instant::now(), feed.chunk().await.ok()??);
                self.attacker.study(self.identity, self.victim, awaited_since, &piece);
            }
        };
        timeout(PATIENCE, listening).await.ok()?
    }

    /// Asks a few endpoints about events that any of the attacker's names has heard of.
    pub(super) async fn probe(&self, random: &mut Random) {
        let mut ids: Vec<EventId> = {
            let memory = self.attacker.memory.lock();
            let recent = memory.learnt.iter().rev().take(PAGE).chain(memory.forged.last());
            memory.extremities.iter().chain(recent).copied().collect()
        };
        ids.push(EventId::from_bytes(random.random()));
        for _ in 0..4 {
            let newest_first = random.random::<f64>().powi(3) * ids.len() as f64;
            self.ask(self.question(ids[newest_first as usize], &ids, random)).await;
        }
    }

    fn question(&self, id: EventId, others: &[EventId], random: &mut Random) -> Request {
        let (room, event) = (self.room(), escape(&id.to_string()).to_string());
        let others: Vec<EventId> = others.choose_multiple(random, PAGE).copied().collect();
        let other = *others.first().filter(|_| random.random()).unwrap_or(&id);
        let user = escape(&Attacker::user_of(&self.identity.name)).to_string();
        let (version, post) = (self.attacker.target.version, |endpoint, body: Value| {
            self.post(self.room_path(endpoint)).json(&body)
        });
        match random.random_range(0..26) {
            0 => self.get(format!("{MATRIX}/event/{event}")),
            1 => self.backfill(id),
            2 => self.event_auth(id),
            3 => self.get(format!("{MATRIX}/state/{room}?event_id={event}")),
            4 => self.get(format!("{MATRIX}/state_ids/{room}?event_id={event}")),
            5 => self
                .post(format!("{MATRIX}/get_missing_events/{room}"))
                .json(&json!({"earliest_events": [], "latest_events": [id], "limit": PAGE})),
            6 => self
                .post(self.room_path("packed"))
                .bytes(Vec::from_iter(others.iter().flat_map(|id| *id.as_bytes()))),
            7 => self.get(self.room_path(&format!("state/{event}/history"))),
            8 => self.get(self.room_path(&format!("state/{event}/chunk?range="))),
            9 => self.get(self.room_path("signers")),
            10 => self.post(self.room_path("statement")).json(&json!({"heads": others})),
            11 => self.post(self.room_path("testimony")).json(&others),
            12 => self.get(format!("{ROOMSTATE}/copies?after=")),
            13 => self.get(format!("{ROOMSTATE}/rooms?after=")),
            14 => self.get(self.room_path("extremities")),
            15 => self.get(self.room_path("waiting")),
            16 => self.get(format!("{MATRIX}/make_leave/{room}/{user}")),
            17 => self.get(format!("{MATRIX}/make_knock/{room}/{user}?ver={version}")),
            18 => post("keys", json!({})),
            19 => post("followers", json!({"followers": [self.identity.name]})),
            20 => post("join_proof", json!({"heads": [id]})),
            21 => post("place", json!({"join": id})),
            22 => self.ask_as_member(id, other),
            23 => post("chunks", json!({"at": {"heads": [id]}, "ranges": [""]})),
            24 => post("changes", json!({"from": [other], "to": [id]})),
            _ => self.post(self.room_path("dispute")).bytes(id.as_bytes().to_vec()),
        }
    }

    /// The event's ID chooses among the ways in which a member gets events outside its feed.
    fn ask_as_member(&self, id: EventId, other: EventId) -> Request {
        let marked = |heads: EventId, subject: Value| {
            (
                "marked",
                json!({"heads": [heads], "subject": subject, "witnesses": [], "threshold": 0}),
            )
        };
        let (endpoint, body) = match id.as_bytes()[0] % 4 {
            0 => ("events", json!({"ids": [id]})),
            1 => ("events", json!({"ancestors": {"from": [id], "held": [], "limit": PAGE}})),
            2 => marked(id, json!({"page": {"base": [other]}})),
            _ => marked(other, json!({"pending": [{"heads": [other], "events": [id]}]})),
        };
        self.post(self.room_path(endpoint)).json(&body)
    }

    fn backfill(&self, from: EventId) -> Request {
        let query = format!("v={}&limit={PAGE}", escape(&from.to_string()));
        self.get(format!("{MATRIX}/backfill/{}?{query}", self.room()))
    }

    fn event_auth(&self, id: EventId) -> Request {
        self.get(format!("{MATRIX}/event_auth/{}/{}", self.room(), escape(&id.to_string())))
    }
}
