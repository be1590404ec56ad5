//! A room whose history is a single line with flaws in it, and a Matrix server's answers about it.

use std::collections::{BTreeMap, HashMap};

use roomstate_event::{EventId, Pdu, RoomVersion, SigningKey, Template};
use serde_json::{Value, json};

/// How many events one answer to `backfill` has.
pub const PAGE: usize = 3;
const CREATE: &str = "m.room.create";
const JOIN_RULES: &str = "m.room.join_rules";
const MEMBER: &str = "m.room.member";
const POWER_LEVELS: &str = "m.room.power_levels";

/// Why nobody can resolve what follows an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// It is gone.
    Purged,
    /// It is an invite, and only its redacted copy is left.
    RedactedInvite,
    /// The same for power levels.
    RedactedPowerLevels,
    /// Its server has vanished with its key.
    LostKey,
    /// Its signature does not hold.
    BadSignature,
    /// One of its parents has never existed.
    ForeignParent,
    /// It is not canonical JSON.
    Unparsable,
}

/// The room, as one server has it.
#[derive(Default)]
pub struct Line {
    /// Each follows the one before.
    pub events: Vec<Pdu>,
    /// What is added to each new event's timestamp.
    pub skew_ms: i64,
    /// What the server gives in place of an event, if anything.
    flawed: HashMap<EventId, Option<Value>>,
}

impl Line {
    /// A public room that the [user of](user_of) a key begins at that time.
    pub fn found(version: RoomVersion, key: &SigningKey, unix_ms: i64) -> Self {
        let (user, is_creator_listed) = (user_of(key), !version.room_id_is_create_id());
        let create = Template {
            room_id: if is_creator_listed { format!("!line:{}", key.server()) } else { "".into() },
            sender: user.clone(),
            depth: 1,
            origin_server_ts: unix_ms,
            ..draft(CREATE, Some(""), json!({"room_version": version, "creator": user}))
        };
        let events = vec![create.build(version).unwrap().sign(key)];
        let mut line = Self { events, ..Self::default() };
        let users = if is_creator_listed { json!({&user: 100}) } else { json!({}) };
        line.add(key, MEMBER, Some(&user), json!({"membership": "join"}));
        line.add(key, POWER_LEVELS, Some(""), json!({"users": users}));
        line.add(key, JOIN_RULES, Some(""), json!({"join_rule": "public"}));
        line
    }

    /// Adds an event of the [user of](user_of) a key.
    pub fn add(
        &mut self,
        key: &SigningKey,
        kind: &str,
        state_key: Option<&str>,
        content: Value,
    ) -> Pdu {
        self.add_draft(key, draft(kind, state_key, content))
    }

    /// Adds a message.
    pub fn say(&mut self, key: &SigningKey) -> Pdu {
        self.add(key, "m.room.message", None, json!({"body": "hi"}))
    }

    /// Adds an event with a flaw. The key's user must have power, and no server may be at `vacant_name`.
    pub fn spoil(&mut self, flaw: Flaw, key: &SigningKey, vacant_name: &str) {
        let mut join = |key: SigningKey| {
            self.add(&key, MEMBER, Some(&user_of(&key)), json!({"membership": "join"}))
        };
        let event = match flaw {
            Flaw::LostKey => join(SigningKey::from_seed(vacant_name, "1", [1; 32])),
            Flaw::BadSignature => join(SigningKey::from_seed(key.server(), "a", [2; 32])),
            Flaw::Purged => self.say(key),
            Flaw::RedactedInvite | Flaw::Unparsable => {
                let content = json!({"membership": "invite", "reason": "coins"});
                self.add(key, MEMBER, Some(&format!("@spam:{}", key.server())), content)
            }
            Flaw::RedactedPowerLevels => {
                let levels = self.events.iter().rfind(|it| it.event_type() == POWER_LEVELS);
                let mut content = as_value(levels.unwrap())["content"].take();
                content["notifications"] = json!({"room": 5});
                self.add(key, POWER_LEVELS, Some(""), content)
            }
            Flaw::ForeignParent => {
                let prev_events = vec![EventId::from_bytes([1; 32])];
                self.add_draft(
                    key,
                    Template { prev_events, ..draft("m.room.message", None, json!({})) },
                )
            }
        };
        let mut copy = as_value(&event);
        match flaw {
            Flaw::RedactedInvite | Flaw::RedactedPowerLevels => copy = as_value(&event.redacted()),
            Flaw::Unparsable => copy["content"]["weight"] = json!(0.5),
            _ => {}
        }
        self.flawed.insert(event.id(), Some(copy).filter(|_| flaw != Flaw::Purged));
    }

    /// The state before an event, or else after all.
    pub fn state_before(&self, at: Option<EventId>) -> BTreeMap<(&str, &str), EventId> {
        self.before(at)
            .filter_map(|it| Some(((it.event_type(), it.state_key()?), it.id())))
            .collect()
    }

    /// The server's copy of an event.
    pub fn copy(&self, id: EventId) -> Option<Value> {
        let whole = || self.events.iter().find(|it| it.id() == id).map(as_value);
        self.flawed.get(&id).cloned().unwrap_or_else(whole)
    }

    /// The server's answer to a request, or `None` for a 404. The path is that below the version in
    /// `/_matrix/federation/`. Whatever join is sent is taken.
    pub fn answer(&mut self, path: &str, query: &[(String, String)], body: &str) -> Option<Value> {
        let ((endpoint, rest), version) = (path.split_once('/')?, self.events.first()?.version());
        let named = Vec::from_iter(query.iter().filter_map(|it| it.1.parse::<EventId>().ok()));
        let at = named.iter().copied().find(|id| self.events.iter().any(|it| it.id() == *id));
        let state = Vec::from_iter(self.state_before(at).into_values());
        let mut chain = Vec::from_iter(self.before(at).flat_map(|it| it.auth_events()).copied());
        chain.push(self.events[0].id());
        chain.sort_unstable();
        chain.dedup();
        let copies = |ids: &[EventId]| Vec::from_iter(ids.iter().filter_map(|id| self.copy(*id)));
        Some(match endpoint {
            "make_join" | "make_leave" => {
                let (user, membership) = (rest.split_once('/')?.1, &endpoint["make_".len()..]);
                let draft = draft(MEMBER, Some(user), json!({"membership": membership}));
                json!({"room_version": version, "event": as_value(&self.placed(user, draft))})
            }
            "send_join" => {
                let answer = json!({"state": copies(&state), "auth_chain": copies(&chain)});
                self.events.push(Pdu::parse(body.as_bytes(), version).ok()?);
                answer
            }
            "event" => json!({"pdus": [self.copy(rest.parse().ok()?)?]}),
            "backfill" => {
                let older =
                    self.events.iter().rev().map(Pdu::id).skip_while(|id| !named.contains(id));
                json!({"pdus": Vec::from_iter(older.map_while(|id| self.copy(id)).take(PAGE))})
            }
            "state_ids" if at.is_some() => json!({"pdu_ids": state, "auth_chain_ids": chain}),
            "state" if at.is_some() => {
                json!({"pdus": copies(&state), "auth_chain": copies(&chain)})
            }
            "send" => json!({"pdus": {}}),
            _ => return None,
        })
    }

    fn before(&self, at: Option<EventId>) -> impl Iterator<Item = &Pdu> {
        self.events.iter().take_while(move |it| Some(it.id()) != at)
    }

    fn add_draft(&mut self, key: &SigningKey, draft: Template) -> Pdu {
        let event = self.placed(&user_of(key), draft).sign(key);
        self.events.push(event.clone());
        event
    }

    /// A user's event at the end of the line.
    fn placed(&self, sender: &str, mut draft: Template) -> Pdu {
        let (state, last) = (self.state_before(None), &self.events[self.events.len() - 1]);
        let mut keys = vec![(POWER_LEVELS, ""), (MEMBER, sender)];
        keys.extend((draft.event_type == MEMBER).then_some((JOIN_RULES, "")));
        keys.extend((!last.version().room_id_is_create_id()).then_some((CREATE, "")));
        draft.auth_events = keys.iter().filter_map(|key| state.get(key).copied()).collect();
        draft.prev_events.push(last.id());
        (draft.room_id, draft.sender) = (last.room_id().into(), sender.into());
        draft.depth = last.depth() + 1;
        draft.origin_server_ts = last.origin_server_ts() + 1 + self.skew_ms;
        draft.build(last.version()).unwrap()
    }
}

/// The one user of a key's server.
pub fn user_of(key: &SigningKey) -> String {
    format!("@ada:{}", key.server())
}

fn draft(event_type: &str, state_key: Option<&str>, content: Value) -> Template {
    let (event_type, state_key) = (event_type.into(), state_key.map(Into::into));
    Template { event_type, state_key, content: content.to_string(), ..Template::default() }
}

fn as_value(event: &Pdu) -> Value {
    serde_json::from_str(&event.to_json()).unwrap()
}
