//! Small hostile rooms: seeded, validly signed, and as confusing as we can make them.
//!
//! A handful of users fight over a room on branches that keep forking and merging, with lying
//! clocks and careless `auth_events`, and build on each other's rejected events. `graph` chooses
//! each event's parents, `acts` and `third_party` what it says, `spelling` how it writes power
//! levels, and this module what it cites.
//! The plain [`Reference`] resolver tells the state at each point, so that most events are accepted
//! and the conflicts are real.

mod acts;
mod dice;
mod graph;
mod spelling;

use std::collections::HashMap;

use roomstate_event::{EventId, Keys, Pdu, RoomVersion, SigningKey, Template};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::reference::{Reference, StateMap, Variant};
use acts::{Act, CREATE, JOIN_RULES, MEMBER, POWER_LEVELS, Said, Scene};
use dice::Dice;
use graph::Graph;

const CREATOR: &str = USERS[0];
const USERS: [&str; 7] = [
    "@alice:a.test",
    "@bob:b.test",
    "@carol:a.test",
    "@dave:c.test:8448",
    "@erin:b.test",
    "@frank:a.test",
    "@Grâce:c.test:8448",
];
const SERVERS: [&str; 3] = ["a.test", "b.test", "c.test:8448"];

/// A hostile room of about 50 to 110 events.
pub struct HostileRoom {
    /// Ancestors first, and the create event, which is always accepted, before all.
    /// A few are redacted copies, where that will do.
    pub pdus: Vec<Pdu>,
    /// The keys that signed them, the same for every room.
    pub keys: Keys,
}

/// The room for this seed. Successive seeds take turns at the room versions.
pub fn room_of(seed: u64) -> HostileRoom {
    room(seed, version_of(seed))
}

/// The version of [`room_of`] this seed.
pub fn version_of(seed: u64) -> RoomVersion {
    // Versions 6 to 10 have much in common, and share one turn in three.
    RoomVersion::ALL[[seed / 3 % 5, 5, 6][(seed % 3) as usize] as usize]
}

/// The room for this seed and version.
pub fn room(seed: u64, version: RoomVersion) -> HostileRoom {
    long_room(seed, version, 1)
}

/// A room `stretch` times as long as usual.
pub fn long_room(seed: u64, version: RoomVersion, stretch: usize) -> HostileRoom {
    let mut author = Author::new(seed, version);
    author.open();
    for _ in 0..stretch * (40 + author.dice.below(60)) {
        let parents = author.graph.parents(&mut author.dice);
        author.write(parents, |scene| scene.act());
    }
    author.write(author.graph.tips(), |_| Act::message(CREATOR));

    let mut keys = Keys::default();
    for key in &author.signers {
        keys.insert(key.server(), key.key_id(), key.verifying_key());
    }
    HostileRoom { pdus: author.pdus, keys }
}

/// The key with which `server` signs in hostile rooms.
pub fn signing_key(server: &str) -> SigningKey {
    SigningKey::from_seed(server, "ed25519:1", Sha256::digest(server).into())
}

/// Writes one room.
struct Author {
    seed: u64,
    version: RoomVersion,
    dice: Dice,
    graph: Graph,
    reference: Reference,
    signers: [SigningKey; 3],
    creators: Vec<&'static str>,
    /// How often, in percent, an event's `auth_events` are not the ones that they should be.
    carelessness: usize,
    pdus: Vec<Pdu>,
    said: HashMap<EventId, Said>,
}

impl Author {
    fn new(seed: u64, version: RoomVersion) -> Self {
        let mut dice = Dice::new(seed);
        let creators = match version.privileged_creators() {
            true => USERS[..dice.pick(&[1, 1, 2])].to_vec(),
            false => Vec::new(),
        };
        Self {
            seed,
            version,
            graph: Graph::new(&mut dice),
            reference: Reference::new(version, Variant::Right),
            signers: SERVERS.map(signing_key),
            creators,
            carelessness: dice.pick(&[5, 15, 30]),
            dice,
            pdus: Vec::new(),
            said: HashMap::new(),
        }
    }

    /// An orderly start, so that there is something to fight over. Some rooms skip parts of it.
    fn open(&mut self) {
        let create = Act::state(CREATOR, CREATE, "", self.create_content());
        self.append(create, Vec::new(), Vec::new());
        let founder = self.said[&self.pdus[0].id()].1["creator"].as_str();
        let founder = match self.version.creator_is_sender() {
            true => CREATOR,
            false => USERS.into_iter().find(|user| Some(*user) == founder).unwrap_or(CREATOR),
        };
        self.extend(|_| Act::member(founder, founder, "join"));
        if self.dice.percent(95) {
            let public = json!({"join_rule": "public"});
            self.extend(|_| Act::state(founder, JOIN_RULES, "", public));
        }
        if self.dice.percent(85) {
            self.extend(|scene| Act { sender: founder, ..scene.first_power_levels() });
        }
        for user in &USERS[..2 + self.dice.below(4)] {
            self.extend(|_| Act::member(user, user, "join"));
        }
    }

    fn create_content(&mut self) -> Value {
        let mut content = json!({"room_version": self.version, "seed": self.seed.to_string()});
        // Where `creator` counts it need not be the sender, and elsewhere it must be ignored.
        content["creator"] = json!(if self.dice.percent(10) { USERS[2] } else { CREATOR });
        if self.creators.len() > 1 || (self.creators.is_empty() && self.dice.percent(10)) {
            content["additional_creators"] = json!([USERS[1]]);
        }
        if self.dice.percent(8) {
            content["m.federate"] = acts::odd_value(&mut self.dice);
        }
        content
    }

    fn extend(&mut self, choose: impl FnOnce(&mut Scene) -> Act) {
        let parents = Vec::from_iter(self.pdus.last().map(Pdu::id));
        let (act, auth_events) = self.plan(&parents, choose);
        self.append(act, parents, auth_events);
    }

    fn write(&mut self, parents: Vec<EventId>, choose: impl FnOnce(&mut Scene) -> Act) {
        // Some senders act on what they saw on another branch, or long ago.
        let elsewhere = parents.is_empty() || self.dice.percent(self.carelessness / 3);
        let viewpoint = if elsewhere { vec![self.any_event()] } else { parents.clone() };
        let (mut act, mut auth_events) = self.plan(&viewpoint, choose);
        if parents.is_empty() && self.dice.percent(10) {
            (act.event_type, act.state_key) = (CREATE, Some(String::new()));
        }
        if self.dice.percent(self.carelessness) {
            self.spoil(&mut auth_events);
        }
        self.dice.shuffle(&mut auth_events);
        self.append(act, parents, auth_events);
    }

    /// An act for the state after `viewpoint`, with its proper `auth_events`.
    fn plan(
        &mut self,
        viewpoint: &[EventId],
        choose: impl FnOnce(&mut Scene) -> Act,
    ) -> (Act, Vec<EventId>) {
        let state = self.reference.state_after(viewpoint);
        let entry = |event_type: &str, state_key: &str| {
            lookup(&state, event_type, state_key).map(|id| self.said[&id].clone())
        };
        let act =
            choose(&mut Scene { entry: &entry, creators: &self.creators, dice: &mut self.dice });
        let keys = act.auth_keys();
        let auth_events = keys.iter().filter_map(|key| lookup(&state, key.0, key.1)).collect();
        (act, auth_events)
    }

    /// Swaps an auth event for a stale or rejected one, leaves one out, or adds one too many.
    fn spoil(&mut self, auth_events: &mut Vec<EventId>) {
        let Some(victim) = self.dice.pick_if_any(auth_events) else { return };
        let key_of = |pdu: &Pdu| (pdu.event_type().to_owned(), pdu.state_key().map(str::to_owned));
        let key = self.pdus.iter().find(|pdu| pdu.id() == victim).map(key_of);
        let alike = self.pdus.iter().filter(|pdu| Some(key_of(pdu)) == key).map(Pdu::id);
        let alike = alike.filter(|id| self.graph.events().contains(id));
        let alike = self.dice.pick(&Vec::from_iter(alike));
        let choice = self.dice.below(10);
        if choice < 8 {
            auth_events.retain(|id| *id != victim);
        }
        match choice {
            0..3 => {}
            3..9 => auth_events.push(alike),
            _ => auth_events.push(self.any_event()),
        }
    }

    fn any_event(&mut self) -> EventId {
        self.dice.pick(self.graph.events())
    }

    /// Adds the event, unless it is no valid PDU, is there already, or starts another room.
    fn append(&mut self, act: Act, prev_events: Vec<EventId>, mut auth_events: Vec<EventId>) {
        let create = self.pdus.first();
        if self.version.room_id_is_create_id() {
            auth_events.retain(|id| Some(*id) != create.map(Pdu::id));
        }
        let mut content = act.content.clone();
        if act.event_type == POWER_LEVELS && !self.version.integer_power_levels() {
            spelling::respell_levels(&mut content, self.seed, &mut self.dice);
        }
        let first_room_id = || format!("!hostile-{}-{}:a.test", self.version, self.seed);
        let template = Template {
            room_id: create.map_or_else(first_room_id, |create| create.room_id().to_owned()),
            sender: act.sender.to_owned(),
            event_type: act.event_type.to_owned(),
            state_key: act.state_key,
            content: content.to_string(),
            prev_events,
            auth_events,
            // Nobody checks the depth, so nothing may rely on it.
            depth: self.dice.below(100) as u64,
            origin_server_ts: self.graph.timestamp(&mut self.dice),
        };
        let Some(pdu) = template.build(self.version).ok().and_then(|pdu| self.sign(pdu)) else {
            return;
        };
        let second_create = act.event_type == CREATE && !self.pdus.is_empty();
        let rival = second_create && pdu.prev_events().is_empty();
        let other_room =
            (rival && pdu.auth_events().is_empty()) || pdu.room_id() != template.room_id;
        if self.said.contains_key(&pdu.id()) || (second_create && other_room) {
            return;
        }
        // Rejected events stay, and are built on like any other.
        let _ = self.reference.insert(&pdu);
        // Nothing builds on the two kinds that Synapse is known to treat otherwise, since it could
        // not be our judge on their descendants.
        let unreadable = act.event_type == MEMBER && act.content.get("membership").is_none();
        if !unreadable && !rival {
            self.graph.add(pdu.id(), pdu.prev_events(), &mut self.dice);
        }
        self.said.insert(pdu.id(), (act.sender, act.content));
        let redact = !pdu.needs_whole() && !pdu.is_create() && self.dice.percent(3);
        self.pdus.push(if redact { pdu.redacted() } else { pdu });
    }

    fn sign(&self, pdu: Pdu) -> Option<Pdu> {
        let mut servers = pdu.required_signers().chain([pdu.origin().into()]);
        servers.try_fold(pdu.clone(), |signed, server| {
            Some(signed.sign(self.signers.iter().find(|key| key.server() == server)?))
        })
    }
}

fn lookup(state: &StateMap, event_type: &str, state_key: &str) -> Option<EventId> {
    state.get(&(event_type.to_owned(), state_key.to_owned())).copied()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rayon::prelude::*;
    use roomstate_rules::Rule;

    use super::*;

    /// These reject a room's own create event. The judge's odd rooms cover them.
    const STILLBORN: [Rule; 4] = [
        Rule::CreateRoomId,
        Rule::CreateUnknownVersion,
        Rule::CreateWithoutCreator,
        Rule::CreateBadAdditionalCreators,
    ];

    #[test]
    fn every_rule_rejects_something_and_most_events_pass() {
        let verdicts_of = |seed| {
            let pdus = room_of(seed).pdus;
            let reference = Reference::of(&pdus, Variant::Right);
            Vec::from_iter(pdus.iter().map(|pdu| reference.verdict(&pdu.id())))
        };
        let verdicts: Vec<_> = (0..300).into_par_iter().flat_map(verdicts_of).collect();
        let seen: BTreeSet<Rule> = verdicts.iter().filter_map(|verdict| verdict.err()).collect();
        let unseen = Vec::from_iter(Rule::ALL.iter().copied().filter(|rule| !seen.contains(rule)));
        assert_eq!(unseen, STILLBORN);
        assert!(verdicts.iter().filter(|verdict| verdict.is_ok()).count() > verdicts.len() / 2);
    }

    #[test]
    fn the_rarer_ways_in_are_sometimes_accepted() {
        let mut ways = vec!["third_party_invite\":{\"display", acts::AUTHORISER, "\"knock\"}"];
        for seed in 0..30 {
            let pdus = room_of(seed).pdus;
            let reference = Reference::of(&pdus, Variant::Right);
            let members = pdus.iter().filter(|pdu| pdu.event_type() == MEMBER);
            for pdu in members.filter(|pdu| reference.verdict(&pdu.id()).is_ok()) {
                ways.retain(|way| !pdu.content().contains(way));
            }
        }
        assert!(ways.is_empty(), "never accepted: {ways:?}");
    }

    #[test]
    fn a_seed_gives_the_same_validly_signed_room() {
        for seed in 0..6 {
            let HostileRoom { pdus, keys } = room_of(seed);
            assert_eq!(pdus, room_of(seed).pdus);
            for pdu in pdus {
                let parsed = Pdu::parse(pdu.to_json().as_bytes(), pdu.version()).unwrap();
                assert_eq!(parsed.id(), pdu.id());
                assert_eq!(parsed.verify(&keys), Ok(()));
            }
        }
    }

    /// Only old versions accept power levels with a section that is no object, and then rarely.
    #[test]
    fn a_room_goes_on_after_odd_power_levels() {
        assert!(!room_of(400_005).pdus.is_empty());
    }
}
