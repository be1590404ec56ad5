//! A room of independent residents on default settings, with servers in it that the test plays.

use std::time::Duration;

use axum::Router;
use roomstate_event::{EventId, Pdu, RoomVersion, Template};
use roomstate_federation::{Keyring, escape, now_ms};
use roomstate_lab::loopback::Network;
use roomstate_room::{MemoryLog, Position, Room};
use serde_json::{Value, json};

use crate::federating::{import, through};
use crate::harness::{Node, eventually, resolve, room_path};
use crate::joining::last_status;
use crate::strangers::Stranger;

pub const MEMBER: &str = "m.room.member";
pub const POWER_LEVELS: &str = "m.room.power_levels";
const V1: &str = "/_matrix/federation/v1";

/// The first resident has created the room. No resident is another's replica.
pub struct Scene {
    pub residents: Vec<Node>,
    pub room_id: String,
    pub network: Network,
    /// A server that is not in the room, and asks for templates.
    passer_by: Stranger,
}

/// A server with one user, whose events the test writes.
pub struct Player {
    pub server: Stranger,
    pub user: String,
}

/// A copy of the room, on which events can be written anywhere.
pub struct Sketch {
    pub room: Room<MemoryLog>,
    unsent: Vec<Pdu>,
}

impl Scene {
    pub fn new(residents: usize) -> Self {
        let network = Network::new(|_, _| Duration::ZERO).unwrap();
        let creator = through(&network, Node::new()).started();
        let room_id = creator.create_room(json!({"creator": creator.user("admin")}));
        let passer_by = Stranger::serving(Router::new());
        let mut scene = Self { residents: vec![creator], room_id, network, passer_by };
        (1..residents).for_each(|_| scene.add_resident(0));
        scene
    }

    /// A room that one server already holds.
    pub fn around(resident: Node, room_id: &str) -> Self {
        let network = Network::new(|_, _| Duration::ZERO).unwrap();
        let passer_by = Stranger::serving(Router::new());
        Self { residents: vec![resident], room_id: room_id.into(), network, passer_by }
    }

    /// Has a new server join through a resident.
    pub fn add_resident(&mut self, contact: usize) {
        self.join_as_resident(self.new_server(), contact);
    }

    pub fn new_server(&self) -> Node {
        through(&self.network, Node::new()).started()
    }

    pub fn join_as_resident(&mut self, node: Node, contact: usize) {
        let via = [&self.residents[contact].name];
        let join = json!({"user": node.user("admin"), "via": via, "until": "resident"});
        last_status(&node.in_room(&self.room_id, "join", join));
        self.residents.push(node);
    }

    pub fn add_player(&self) -> Player {
        self.add_stranger(Router::new(), "roomstate/0")
    }

    /// A player that passes for a Synapse, and so is sent Matrix's transactions.
    pub fn add_synapse(&self, routes: Router<Keyring>) -> Player {
        self.add_stranger(routes, "Synapse/1")
    }

    fn add_stranger(&self, routes: Router<Keyring>, user_agent: &'static str) -> Player {
        let (server, contact) = (Stranger::serving(routes), &self.residents[0]);
        let user = format!("@player:{}", server.name);
        let join = server.make_join(contact, &self.room_id, &user).unwrap();
        let path =
            format!("/_matrix/federation/v2/send_join/{}/{}", escape(&self.room_id), join.id());
        let request = server.client.put(&contact.name, path).user_agent(user_agent);
        server.ask(request.json(&serde_json::from_str::<Value>(&join.to_json()).unwrap())).unwrap();
        Player { server, user }
    }

    /// The user of a resident.
    pub fn admin(&self, resident: usize) -> String {
        self.residents[resident].user("admin")
    }

    /// Has a resident's user send an event.
    #[track_caller]
    pub fn send(
        &self,
        resident: usize,
        event_type: &str,
        state_key: Option<&str>,
        content: Value,
    ) -> EventId {
        let sender = self.admin(resident);
        let event = json!({"sender": sender, "type": event_type, "state_key": state_key, "content": content});
        let reply = self.residents[resident].in_room(&self.room_id, "send", event);
        assert_eq!(reply.status, 200, "{}", reply.json);
        serde_json::from_value(reply.json["event_id"].clone()).unwrap()
    }

    #[track_caller]
    pub fn say(&self, resident: usize) -> EventId {
        self.send(resident, "m.room.message", None, json!({"body": "secret"}))
    }

    #[track_caller]
    pub fn set_membership(&self, resident: usize, user: &str, membership: &str) -> EventId {
        self.send(resident, MEMBER, Some(user), json!({"membership": membership}))
    }

    #[track_caller]
    pub fn set_power(&self, resident: usize, users: Value) -> EventId {
        self.send(resident, POWER_LEVELS, Some(""), json!({"users": users}))
    }

    #[track_caller]
    pub fn set_join_rule(&self, rule: &str) -> EventId {
        self.send(0, "m.room.join_rules", Some(""), json!({"join_rule": rule}))
    }

    pub fn path(&self, rest: &str) -> String {
        room_path(&self.room_id, rest)
    }

    /// The same as another server writes it.
    pub fn remote_path(&self, rest: &str) -> String {
        room_path(&escape(&self.room_id).to_string(), rest)
    }

    /// What the status says of the room.
    pub fn detail(&self, resident: usize) -> Value {
        self.residents[resident].get("/_roomstate/v1/status").json["rooms"][0]["detail"].take()
    }

    /// The event that a resident's current state has for a user.
    pub fn membership(&self, resident: usize, user: &str) -> Value {
        let path = self.path(&format!("entry?type={MEMBER}&state_key={user}"));
        self.residents[resident].get(&path).json["entry"].take()
    }

    pub fn sketch(&self, resident: usize) -> Sketch {
        Sketch::of(&self.residents[resident], &self.room_id)
    }

    /// Hands a resident the new events of a sketch, as its operator could.
    pub fn deliver(&self, resident: usize, sketch: &mut Sketch) {
        import(&self.residents[resident], &sketch.take_unsent());
    }

    /// Whether these residents report the same forward extremities and the same state.
    pub fn agree(&self, residents: &[usize]) -> bool {
        let current = |&resident: &usize| {
            let answer = self.residents[resident].get(&self.path("state?inline=false")).json;
            answer["state_hash"].is_string().then(|| json!([answer["heads"], answer["state_hash"]]))
        };
        let answers: Vec<_> = residents.iter().map(current).collect();
        answers.iter().all(|answer| answer.is_some() && *answer == answers[0])
    }

    pub fn converge_among(&self, residents: &[usize]) {
        eventually(|| self.agree(residents));
    }

    pub fn converge(&self) {
        self.converge_among(&Vec::from_iter(0..self.residents.len()));
    }

    pub fn restart_all(&mut self) {
        self.residents.iter_mut().for_each(Node::kill);
        self.residents.iter_mut().for_each(Node::start);
        self.residents.iter().for_each(Node::wait_until_ready);
    }

    /// Cuts these residents off from the others. No residents heals the network.
    pub fn split(&self, side: &[usize]) {
        self.network.split(side.iter().map(|&resident| self.residents[resident].name.as_str()));
    }

    /// The `prev_events` of a join template for a server that is not in the room.
    pub fn template_parents(&self, resident: usize) -> Vec<EventId> {
        let user = format!("@new:{}", self.passer_by.name);
        let join = self.passer_by.make_join(&self.residents[resident], &self.room_id, &user);
        join.unwrap().prev_events().to_vec()
    }

    /// Whether a resident hands a player an event.
    pub fn shows(&self, resident: usize, player: &Player, event: EventId) -> bool {
        let path = format!("{V1}/backfill/{}?v={event}&limit=1", escape(&self.room_id));
        let answer = player.server.get(&self.residents[resident], &path);
        answer.is_ok_and(|answer| answer["pdus"] != json!([]))
    }

    /// Whether a resident would let a player's user join.
    pub fn offers_join(&self, resident: usize, player: &Player) -> bool {
        player.server.make_join(&self.residents[resident], &self.room_id, &player.user).is_ok()
    }
}

impl Sketch {
    pub fn of(node: &Node, room_id: &str) -> Self {
        let export = node.get(&room_path(room_id, "export")).bytes;
        let lines = export.split(|byte| *byte == b'\n').filter(|line| !line.is_empty());
        let events: Vec<_> =
            lines.map(|line| Pdu::parse(line, RoomVersion::V12).unwrap()).collect();
        Self { room: resolve(&events), unsent: Vec::new() }
    }

    /// The events that have been written since the last call.
    pub fn take_unsent(&mut self) -> Vec<Pdu> {
        std::mem::take(&mut self.unsent)
    }

    /// The only forward extremity.
    pub fn head(&self) -> EventId {
        let [head] = self.room.heads()[..] else { panic!("the room has forked") };
        head
    }

    /// Writes an event of a player's user, which the rules must accept.
    pub fn write(
        &mut self,
        player: &Player,
        parents: &[EventId],
        (event_type, state_key): (&str, Option<&str>),
        content: Value,
    ) -> EventId {
        let mut template = Template {
            room_id: self.room.room_id().into(),
            sender: player.user.clone(),
            event_type: event_type.into(),
            state_key: state_key.map(Into::into),
            content: content.to_string(),
            prev_events: parents.to_vec(),
            depth: self.room.len() as u64,
            origin_server_ts: now_ms(),
            ..Template::default()
        };
        let (state, version) = (self.room.state_after(parents).unwrap(), self.room.version());
        template.auth_events = self.room.auth_events_for(state, &template.build(version).unwrap());
        let event = template.build(version).unwrap().sign(player.server.client.signing_key());
        self.room.insert(&event).unwrap();
        assert_eq!(self.room.verdict_at(Position::new(self.room.len() - 1)), Ok(()));
        self.unsent.push(event);
        self.room.id_at(Position::new(self.room.len() - 1))
    }

    pub fn set_membership(
        &mut self,
        player: &Player,
        parent: EventId,
        user: &str,
        membership: &str,
    ) -> EventId {
        self.write(player, &[parent], (MEMBER, Some(user)), json!({"membership": membership}))
    }

    /// Writes a line of messages, and returns the last.
    pub fn messages(&mut self, player: &Player, parent: EventId, count: usize) -> EventId {
        (0..count).fold(parent, |last, _| {
            self.write(player, &[last], ("m.room.message", None), json!({}))
        })
    }

    pub fn siblings(&mut self, player: &Player, parent: EventId, count: usize) {
        (0..count).for_each(|_| _ = self.messages(player, parent, 1));
    }

    /// Whether `event` is one of `tips`, or an ancestor of one.
    pub fn descends(&self, tips: &[EventId], event: EventId) -> bool {
        let mut ancestors = roomstate_protocol::parents::Ancestors::default();
        let tips: Vec<_> = tips.iter().map(|id| self.room.position(id).unwrap()).collect();
        ancestors.add(&tips, |position| self.room.prev_events_at(position));
        ancestors.contains(self.room.position(&event).unwrap())
    }
}
