//! Rooms that split and then heal through many merges, each a little different from the last.
//!
//! This is where work is reused. Between merges, the sides do all that could make reuse unsound:
//! they ban and kick, change power levels and join rules, vouch for joins, and lie about the time.

use crate::reference::{Reference, StateMap, Variant};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roomstate_event::{EventId, Pdu, RoomVersion, Template};
use roomstate_rules::{AuthFields, Names};
use serde_json::{Value, json};

const MEMBER: &str = "m.room.member";
const POWER_LEVELS: &str = "m.room.power_levels";
const JOIN_RULES: &str = "m.room.join_rules";

/// User 0 creates the room, and users up to this one moderate it.
const MODERATORS: usize = 6;

/// The unsigned events of a room with about `users` users, ancestors first.
pub fn room(seed: u64, users: usize, merges: usize) -> Vec<Pdu> {
    let mut author = Author::new(seed, users);
    let mut trunk = author.open();

    let sides = *[2, 2, 3].choose(&mut author.rng).unwrap();
    let mut sides = vec![vec![trunk]; sides];
    for _ in 0..2 * users {
        author.advance(&mut sides);
    }

    let mut merged = Vec::new();
    for _ in 0..merges {
        for _ in 0..author.rng.random_range(0..4) {
            author.advance(&mut sides);
        }
        if author.rng.random_ratio(1, 10) {
            trunk = author.tell_all_sides(trunk, &mut sides);
        }
        let parents = author.parents_of_merge(&sides, &merged);
        let merge = author.act_after(&parents);
        merged.push(merge);
        // Now and then a side learns of a merge, and the conflict changes all at once.
        if author.rng.random_ratio(2, merges as u32) {
            sides[0].push(merge);
        }
    }
    author.events
}

/// A version 12 room in which the conflicted subgraph grows between two similar merges, though the
/// conflicted events at its far end stay the same. Chance does not find this one.
///
/// A moderator whose membership is in conflict sends power levels that both sides learn. They lie
/// on a path to that membership, so they are replayed, and their mainline decides the topic.
pub fn room_with_new_path_to_old_conflict() -> Vec<Pdu> {
    let mut author = Author { skew: 0, ..Author::new(2, 0) };
    assert_eq!(author.version, RoomVersion::V12);
    let join = |user| Act::member(user, user, "join");
    let levels = |sender| Act::state(sender, POWER_LEVELS, json!({ "users": { user(1): 100 } }));
    let topic = || Act::state(0, "m.room.topic", json!({}));

    let create = Act::state(0, "m.room.create", json!({ "room_version": "12" }));
    let public = Act::state(0, JOIN_RULES, json!({ "join_rule": "public" }));
    let trunk = author.chain(&[], [create, join(0), levels(0), public, join(1), join(2), join(2)]);
    let trunk = author.chain(&[trunk], [join(2), Act::member(1, 3, "invite")]);
    let left = author.chain(&[trunk], [1, 2].into_iter().chain(10..50).map(join));
    let right = author.chain(&[trunk], (50..90).map(join));
    author.chain(&[left, right], [join(4)]);

    let news = author.chain(&[trunk], [levels(1)]);
    let left = author.chain(&[left, news], [topic(), join(5), join(6)]);
    let right = author.chain(&[right], [topic()]);
    let right = author.chain(&[right, news], [join(7)]);
    author.chain(&[left, right], [join(8)]);
    author.events
}

/// What an event says.
struct Act {
    sender: String,
    event_type: &'static str,
    state_key: Option<String>,
    content: Value,
}

impl Act {
    fn state(sender: usize, event_type: &'static str, content: Value) -> Act {
        Act { sender: user(sender), event_type, state_key: Some(String::new()), content }
    }

    fn member(sender: usize, target: usize, membership: &str) -> Act {
        let content = json!({ "membership": membership });
        Act { state_key: Some(user(target)), ..Act::state(sender, MEMBER, content) }
    }
}

fn user(number: usize) -> String {
    format!("@u{number}:s{}.test", number % 5)
}

struct Author {
    rng: ChaCha8Rng,
    version: RoomVersion,
    users: usize,
    /// How often, in percent, an event is a moderator's, and how often its clock is far off.
    strife: u32,
    skew: u32,
    reference: Reference,
    events: Vec<Pdu>,
}

impl Author {
    fn new(seed: u64, users: usize) -> Author {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let version = crate::hostile::version_of(seed);
        let [strife, skew] = [[2, 10, 30], [0, 10, 50]].map(|odds| *odds.choose(&mut rng).unwrap());
        let reference = Reference::new(version, Variant::Right);
        Author { rng, version, users, strife, skew, reference, events: Vec::new() }
    }

    /// The history before the split. Returns its last event.
    fn open(&mut self) -> EventId {
        let create = json!({ "creator": user(0), "room_version": self.version.as_str() });
        let mut levels = json!({ "users": {} });
        for moderator in usize::from(self.version.privileged_creators())..=MODERATORS {
            levels["users"][user(moderator)] = json!(100 - 10 * moderator.min(5));
        }
        let opening = [
            Act::state(0, "m.room.create", create),
            Act::member(0, 0, "join"),
            Act::state(0, POWER_LEVELS, levels),
            Act::state(0, JOIN_RULES, json!({ "join_rule": "public" })),
        ];
        let joins = (1..self.users / 2).map(|user| Act::member(user, user, "join"));
        let head = self.chain(&[], opening.into_iter().chain(joins));
        (0..self.users / 4).fold(head, |head, _| self.act_after(&[head]))
    }

    /// Writes one or more events in a row. Returns the last.
    fn chain(&mut self, parents: &[EventId], acts: impl IntoIterator<Item = Act>) -> EventId {
        let mut head = parents.to_vec();
        for act in acts {
            head = vec![self.write(act, &head, &self.reference.state_after(&head))];
        }
        head[0]
    }

    /// One more event on one side, sometimes after a small fork of that side's own.
    fn advance(&mut self, sides: &mut [Vec<EventId>]) {
        let side = &mut sides[self.rng.random_range(0..sides.len())];
        let mut parents = vec![self.recent(side, 1)];
        if self.rng.random_ratio(1, 10) {
            let base = self.recent(side, 5);
            parents.push(self.act_after(&[base]));
        }
        side.push(self.act_after(&parents));
    }

    /// Every side learns of one more event on the trunk, so that an entry changes which is not in
    /// conflict. Often the event removes a moderator whose acts are.
    fn tell_all_sides(&mut self, trunk: EventId, sides: &mut [Vec<EventId>]) -> EventId {
        let state = self.reference.state_after(&[trunk]);
        let moderator = self.rng.random_range(1..=MODERATORS);
        let act = match self.rng.random_range(0..4) {
            0 => Act::member(moderator, moderator, "leave"),
            1 => Act::member(moderator, moderator, "join"),
            _ => self.moderation(&state),
        };
        let news = self.write(act, &[trunk], &state);
        for side in sides {
            let head = self.recent(side, 1);
            side.push(self.act_after(&[head, news]));
        }
        news
    }

    /// Mostly the sides' heads. But news travels slowly, and merges meet other merges.
    fn parents_of_merge(&mut self, sides: &[Vec<EventId>], merged: &[EventId]) -> Vec<EventId> {
        let mut parents = Vec::new();
        for side in sides {
            let lag = *[1, 1, 1, 4, 30].choose(&mut self.rng).unwrap();
            parents.push(self.recent(side, lag));
        }
        if !merged.is_empty() && self.rng.random_ratio(1, 5) {
            parents.push(self.recent(merged, 5));
        }
        if self.rng.random_ratio(1, 25) {
            parents.push(self.stray_parent());
        }
        parents.sort();
        parents.dedup();
        if parents.len() > 2 && self.rng.random_ratio(1, 3) {
            parents.remove(self.rng.random_range(0..parents.len()));
        }
        parents
    }

    /// A parent that puts the whole room in conflict: an ancient event, or one without ancestors.
    fn stray_parent(&mut self) -> EventId {
        match self.rng.random_range(0..4) {
            0 => self.act_after(&[]),
            // The rules accept this, though it is not the room's create event.
            1 if !self.version.room_id_is_create_id() => {
                let create = Act::state(0, "m.room.create", json!({ "creator": user(1) }));
                self.write(Act { state_key: Some("x".into()), ..create }, &[], &StateMap::new())
            }
            _ => self.events[..self.users].choose(&mut self.rng).unwrap().id(),
        }
    }

    fn recent(&mut self, events: &[EventId], among: usize) -> EventId {
        *events[events.len().saturating_sub(among)..].choose(&mut self.rng).unwrap()
    }

    fn act_after(&mut self, parents: &[EventId]) -> EventId {
        let state = self.reference.state_after(parents);
        let act = match self.rng.random_ratio(self.strife, 100) {
            true => self.moderation(&state),
            false => self.ordinary_act(),
        };
        self.write(act, parents, &state)
    }

    fn ordinary_act(&mut self) -> Act {
        let (sender, other) = (self.anyone(), self.anyone());
        let voucher = if self.rng.random() { other } else { other % MODERATORS };
        match self.rng.random_range(0..20) {
            0..6 => Act::member(sender, sender, "join"),
            6..12 => {
                let mut join = Act::member(sender, sender, "join");
                join.content["join_authorised_via_users_server"] = user(voucher).into();
                join
            }
            12..15 => Act::member(voucher, sender, "invite"),
            15..17 if sender > MODERATORS => Act::member(sender, sender, "leave"),
            17 => Act::member(sender, sender, "knock"),
            18 => Act::state(voucher, "m.room.topic", json!({})),
            _ => Act { state_key: None, ..Act::state(sender, "m.room.message", json!({})) },
        }
    }

    fn moderation(&mut self, state: &StateMap) -> Act {
        let sender = self.rng.random_range(0..=MODERATORS);
        let target = self.anyone();
        match self.rng.random_range(0..10) {
            0..3 => Act::member(sender, target, "ban"),
            3..6 => Act::member(sender, target, "leave"),
            6..8 => {
                let rules = ["public", "public", "restricted", "knock_restricted", "invite"];
                Act::state(sender, JOIN_RULES, json!({ "join_rule": rules.choose(&mut self.rng) }))
            }
            _ => {
                let current = state.get(&(POWER_LEVELS.into(), String::new()));
                let current = self.events.iter().find(|event| Some(&event.id()) == current);
                let mut levels: Value =
                    serde_json::from_str(current.map_or("{}", Pdu::content)).unwrap();
                let level = json!([0, 0, 50, 60].choose(&mut self.rng));
                match self.rng.random_ratio(1, 4) {
                    true => levels["invite"] = level,
                    false => levels["users"][user(target)] = level,
                }
                Act::state(sender, POWER_LEVELS, levels)
            }
        }
    }

    /// Anyone but the creator. A few users are much busier than the rest.
    fn anyone(&mut self) -> usize {
        let among = if self.rng.random_ratio(1, 4) { 3 * MODERATORS } else { self.users };
        self.rng.random_range(1..among)
    }

    fn write(&mut self, act: Act, parents: &[EventId], state: &StateMap) -> EventId {
        // Timestamps come in runs, so that event IDs have ties to break.
        let now = self.events.len() as i64 / 3;
        let skewed = self.rng.random_ratio(self.skew, 100);
        let create = self.events.first().map(Pdu::id);
        let derived_room_id = create.filter(|_| self.version.room_id_is_create_id());
        let mut template = Template {
            room_id: derived_room_id.map_or("!room:s0.test".into(), |id| id.to_room_id()),
            sender: act.sender,
            event_type: act.event_type.into(),
            state_key: act.state_key,
            content: act.content.to_string(),
            prev_events: parents.to_vec(),
            auth_events: Vec::new(),
            depth: self.events.len() as u64,
            origin_server_ts: if skewed { self.rng.random_range(0..=2 * now) } else { now },
        };

        let (draft, mut names) = (template.build(self.version).unwrap(), Names::default());
        for key in AuthFields::of(&draft, create.unwrap_or(draft.id()), &mut names).auth_keys() {
            let (event_type, state_key) = names.name(key);
            let cited = state.get(&(event_type.into(), state_key.into())).copied();
            template.auth_events.extend(cited.filter(|&id| Some(id) != derived_room_id));
        }

        let event = template.build(self.version).unwrap();
        let _rejected_events_belong_too = self.reference.insert(&event);
        self.events.push(event.clone());
        event.id()
    }
}
