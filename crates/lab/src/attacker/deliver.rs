//! Every path by which an event can reach an honest server.

use std::time::Duration;

use futures::FutureExt;
use roomstate_event::{EventId, Pdu};
use roomstate_federation::{Gossip, Validation, escape, now_ms};
use roomstate_node::sync::chunk::Packer;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::diary::Admission;
use super::forge::{Clock, Content, Forge};
use super::{Attacker, Channel, MATRIX, ROOMSTATE, Random};

const EVENTS_PER_TRANSACTION: usize = 50;
const EVENTS_PER_COPY: usize = 100;
const EVENTS_PER_OFFER: usize = 48;
const GOSSIP_MESSAGE_BYTES: usize = 32 << 10;
/// A gossip link takes about this long to join the mesh. It is then kept for as long again.
const GOSSIP_WARM_UP: Duration = Duration::from_millis(1500);

/// How a batch is handed over.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Path {
    /// In Matrix transactions.
    Send,
    /// As copies to keep, which only a replica should ask for.
    Copies,
    /// As the events that a server offers to one that cannot pull them.
    Offer,
    /// As a member hands its users' events to its feeder.
    Deliver,
    /// Over a gossip link, where the network has those.
    Gossip,
    /// Only the last event is sent, and the victim has to ask for its ancestors.
    Backfill,
    /// The attacker says that it has news, and is pulled from.
    Pull,
    /// As the ancestors of a join, through `send_join`.
    SendJoin,
    /// As the ancestors of a join, through roomstate's own endpoint for joins.
    VerifiedJoin,
}

impl Channel<'_> {
    /// Hands over a batch, whose ancestors come first.
    pub(super) async fn deliver(&self, events: &[Pdu], path: Path, random: &mut Random) {
        let Some(last) = events.last() else { return };
        self.attacker.diary().note_deliveries(&self.identity.name, events.iter().map(Pdu::id));
        match path {
            Path::Send => self.send(events).await,
            Path::Copies => self.copy(events).await,
            Path::Offer | Path::Deliver => self.hand_over(events, path).await,
            Path::Gossip => self.gossip(events).await,
            Path::Backfill => self.send(std::slice::from_ref(last)).await,
            Path::Pull => {
                self.attacker.memory.lock().publish(events);
                self.announce(last.id()).await;
            }
            Path::SendJoin | Path::VerifiedJoin => {
                let (attacker, key) = (self.attacker, &self.identity.key_for(self.victim));
                let join = Forge { attacker, memory: &mut attacker.memory.lock(), key, random }
                    .event(vec![last.id()], Content::Join, Clock::Present);
                if let Some(join) = join {
                    self.submit_join(&join, path).await;
                }
            }
        }
    }

    /// Says that the attacker's log ends with this event.
    pub(super) async fn announce(&self, newest: EventId) {
        let query = format!("heads?newest={}", escape(&newest.to_string()));
        self.ask(self.get(self.room_path(&query))).await;
    }

    /// Joins as any server would, from the victim's template. The join is signed for `party`.
    pub(super) async fn join(&self, party: &str, path: Path) -> Option<()> {
        let (user, version) =
            (Attacker::user_of(&self.identity.name), self.attacker.target.version);
        let query = format!("{}/{}?ver={version}", self.room(), escape(&user));
        let asked_at = Instant::now();
        let answer = self.ask(self.get(format!("{MATRIX}/make_join/{query}"))).await?;
        self.note_admission(&user, asked_at);
        let mut template = serde_json::from_slice::<Value>(&answer).ok()?["event"].take();
        template["origin_server_ts"] = now_ms().into();
        template.as_object_mut()?.remove("hashes");
        let join = Pdu::from_unhashed_json(template.to_string().as_bytes(), version).ok()?;
        let join = join.sign(&self.identity.key_for(party));
        self.attacker.memory.lock().keep_forged(&join);
        self.submit_join(&join, path).await?;
        self.catch_up().await
    }

    async fn submit_join(&self, join: &Pdu, path: Path) -> Option<()> {
        let request = match path {
            Path::VerifiedJoin => self.put(self.room_path("join")).bytes(join.to_json()),
            _ => {
                let (room, id) = (self.room(), join.id().to_string());
                let query = format!("{room}/{}?omit_members=true", escape(&id));
                self.put(format!("/_matrix/federation/v2/send_join/{query}")).json(&as_json(join))
            }
        };
        let asked_at = Instant::now();
        self.attacker.diary().note_deliveries(&self.identity.name, [join.id()]);
        self.ask(request).await?;
        self.note_admission(join.sender(), asked_at);
        self.attacker.memory.lock().make_citable(join);
        Some(())
    }

    fn note_admission(&self, user: &str, asked_at: Instant) {
        let admission = Admission { user: user.into(), server: self.victim.into(), asked_at };
        self.attacker.diary().admissions.push(admission);
    }

    async fn send(&self, events: &[Pdu]) {
        for events in events.chunks(EVENTS_PER_TRANSACTION) {
            let pdus: Vec<_> = events.iter().map(as_json).collect();
            let body = json!({"origin": self.identity.name, "origin_server_ts": 0, "pdus": pdus});
            let path = format!("{MATRIX}/send/{}", self.attacker.diary().requests_made);
            if self.ask(self.put(path).json(&body)).await.is_none() {
                return;
            }
        }
    }

    async fn copy(&self, events: &[Pdu]) {
        for events in events.chunks(EVENTS_PER_COPY) {
            let lines = Vec::from_iter(events.iter().map(Pdu::to_json)).join("\n");
            if self.ask(self.post(format!("{ROOMSTATE}/copies")).bytes(lines)).await.is_none() {
                return;
            }
        }
    }

    async fn hand_over(&self, events: &[Pdu], path: Path) {
        for events in events.chunks(EVENTS_PER_OFFER) {
            let request = if path == Path::Offer {
                let mut packer = Packer::default();
                events.iter().for_each(|event| packer.push(event));
                self.post(self.room_path("offer")).bytes(packer.finish())
            } else {
                let events = Vec::from_iter(events.iter().map(as_json));
                self.post(self.room_path("deliver")).json(&json!({"events": events}))
            };
            if self.ask(request).await.is_none() {
                return;
            }
        }
    }

    /// Opens a gossip link, publishes the events, and studies what it overhears.
    pub(super) async fn gossip(&self, events: &[Pdu]) {
        let client = self.identity.client_for(self.victim);
        let (overheard, mut rumours) = tokio::sync::mpsc::unbounded_channel();
        let asked_at = Instant::now();
        let gossip = Gossip::start(client, self.room_path("gossip"), move |rumour| {
            let _ = overheard.send(rumour.data);
            async { Validation::Ignore }.boxed()
        });
        gossip.dial(gossip.permit(self.victim));
        sleep(GOSSIP_WARM_UP).await;
        let mut events = events.iter().peekable();
        while events.peek().is_some() {
            let mut packer = Packer::default();
            while let Some(event) = events.next_if(|_| packer.size() < GOSSIP_MESSAGE_BYTES) {
                packer.push(event);
            }
            // The first byte is the number of key documents.
            gossip.publish([vec![0], packer.finish()].concat());
        }
        sleep(GOSSIP_WARM_UP).await;
        while let Ok(rumour) = rumours.try_recv() {
            self.attacker.study(self.identity, self.victim, asked_at, &rumour);
        }
    }
}

pub fn as_json(event: &Pdu) -> Value {
    serde_json::from_str(&event.to_json()).unwrap_or_default()
}
