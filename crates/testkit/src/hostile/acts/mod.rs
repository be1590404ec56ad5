//! What the users of a hostile room try to do. Mostly it is allowed, or nearly so.

mod third_party;

use serde_json::{Value, json};

use super::dice::Dice;
use super::{CREATOR, USERS};

pub const CREATE: &str = "m.room.create";
pub const MEMBER: &str = "m.room.member";
pub const POWER_LEVELS: &str = "m.room.power_levels";
pub const JOIN_RULES: &str = "m.room.join_rules";
pub const THIRD_PARTY_INVITE: &str = "m.room.third_party_invite";
pub const AUTHORISER: &str = "join_authorised_via_users_server";

const JOIN_RULE_NAMES: [&str; 5] = ["public", "invite", "knock", "restricted", "knock_restricted"];
pub const NAMED_LEVELS: [&str; 7] =
    ["users_default", "events_default", "state_default", "ban", "kick", "redact", "invite"];
const LEVELS: [i64; 9] = [-1, 0, 0, 25, 50, 50, 75, 100, 101];
const BAD_USER_IDS: [&str; 6] = ["", "bob", "@bob", "bob:b.test", "@:", "@bob:not a host"];

/// An event without its place in the room.
pub struct Act {
    pub sender: &'static str,
    pub event_type: &'static str,
    pub state_key: Option<String>,
    pub content: Value,
}

impl Act {
    pub fn state(
        sender: &'static str,
        event_type: &'static str,
        key: &str,
        content: Value,
    ) -> Self {
        Self { sender, event_type, state_key: Some(key.to_owned()), content }
    }

    pub fn member(sender: &'static str, target: &str, membership: &str) -> Self {
        Self::state(sender, MEMBER, target, json!({ "membership": membership }))
    }

    pub fn message(sender: &'static str) -> Self {
        Self {
            sender,
            event_type: "m.room.message",
            state_key: None,
            content: json!({"body": "hi"}),
        }
    }

    /// The spec's selection of auth events, as (type, state key).
    pub fn auth_keys(&self) -> Vec<(&'static str, &str)> {
        let mut keys = vec![(CREATE, ""), (POWER_LEVELS, ""), (MEMBER, self.sender)];
        if self.event_type == MEMBER {
            keys.extend(self.state_key.as_deref().map(|target| (MEMBER, target)));
            let membership = self.content["membership"].as_str();
            if matches!(membership, Some("join" | "invite" | "knock")) {
                keys.push((JOIN_RULES, ""));
            }
            let token = self.content["third_party_invite"]["signed"]["token"].as_str();
            match membership {
                Some("join") => keys.extend(self.content[AUTHORISER].as_str().map(|u| (MEMBER, u))),
                Some("invite") => keys.extend(token.map(|token| (THIRD_PARTY_INVITE, token))),
                _ => {}
            }
        }
        keys.sort_unstable();
        keys.dedup();
        keys
    }
}

/// An event's sender and content.
pub type Said = (&'static str, Value);

/// The state that an act is made for.
pub struct Scene<'a> {
    pub entry: &'a dyn Fn(&str, &str) -> Option<Said>,
    /// Users whose power is unlimited, and who may not be named in the power levels.
    pub creators: &'a [&'static str],
    pub dice: &'a mut Dice,
}

impl Scene<'_> {
    /// Chooses what happens next.
    pub fn act(&mut self) -> Act {
        let mut act = match self.dice.below(100) {
            0..18 => self.join(),
            18..22 => self.own_membership(&["join", "invite", "knock"], "leave"),
            22..26 => self.knock(),
            26..32 => self.moderate(&["", "leave", "knock"], "invite"),
            32..39 => self.moderate(&["join", "invite", "ban", "knock"], "leave"),
            39..44 => self.moderate(&["join", "leave"], "ban"),
            44..61 => self.change_power_levels(),
            61..68 => self.change_join_rules(),
            68..76 => third_party::act(self),
            76..94 => self.other_state(),
            _ => Act::message(self.user_with(&["join"])),
        };
        if self.dice.percent(7) {
            self.twist(&mut act);
        }
        act
    }

    /// Power levels to start a room with: several moderators, so that they can fight as equals.
    pub fn first_power_levels(&mut self) -> Act {
        let mut content = json!({"users": {}, "state_default": self.dice.pick(&[0, 50])});
        if self.dice.percent(40) {
            content[self.dice.pick(&["invite", "ban", "kick"])] = json!(self.dice.pick(&[25, 75]));
            content["events"]["m.room.topic"] = json!(self.dice.pick(&[0, 75, 100]));
        }
        for user in USERS.into_iter().filter(|user| !self.creators.contains(user)) {
            if user == CREATOR {
                content["users"][user] = json!(100);
            } else if self.dice.percent(65) {
                content["users"][user] = json!(self.dice.pick(&[25, 50, 50, 75, 100]));
            }
        }
        Act::state(CREATOR, POWER_LEVELS, "", content)
    }

    /// Usually a user with one of these memberships ("" is none), sometimes anyone.
    pub fn user_with(&mut self, memberships: &[&str]) -> &'static str {
        let has = |user: &&str| {
            let content = self.content(MEMBER, user);
            memberships.contains(&content["membership"].as_str().unwrap_or(""))
        };
        let fitting: Vec<_> = USERS.into_iter().filter(has).collect();
        let anyone = fitting.is_empty() || self.dice.percent(10);
        self.dice.pick(if anyone { &USERS } else { &fitting })
    }

    /// A member, more likely a powerful one.
    pub fn moderator(&mut self) -> &'static str {
        let candidates = [self.user_with(&["join"]), self.user_with(&["join"])];
        candidates[usize::from(self.level(candidates[1]) > self.level(candidates[0]))]
    }

    fn content(&self, event_type: &str, state_key: &str) -> Value {
        (self.entry)(event_type, state_key).map_or(Value::Null, |(_, content)| content)
    }

    fn level(&self, user: &str) -> i64 {
        let levels = self.content(POWER_LEVELS, "");
        if self.creators.contains(&user) || (levels.is_null() && user == CREATOR) {
            return i64::MAX;
        }
        levels["users"][user].as_i64().or(levels["users_default"].as_i64()).unwrap_or(0)
    }

    fn join(&mut self) -> Act {
        let mut act = self.own_membership(&["", "leave", "invite", "knock", "join", "ban"], "join");
        let rules = self.content(JOIN_RULES, "");
        let restricted =
            rules["join_rule"].as_str().is_some_and(|rule| rule.contains("restricted"));
        if self.dice.percent(if restricted { 85 } else { 5 }) {
            act.content[AUTHORISER] = json!(self.user_with(&["join"]));
        }
        act
    }

    fn knock(&mut self) -> Act {
        let rules = self.content(JOIN_RULES, "");
        let allowed = rules["join_rule"].as_str().is_some_and(|rule| rule.starts_with("knock"));
        match self.dice.below(10) {
            0..6 if !allowed => self.change_join_rules(),
            0 => self.moderate(&["", "leave"], "knock"),
            1 => self.own_membership(&["invite", "ban"], "knock"),
            _ => self.own_membership(&["", "leave", "knock"], "knock"),
        }
    }

    fn own_membership(&mut self, from: &[&str], to: &str) -> Act {
        let user = self.user_with(from);
        Act::member(user, user, to)
    }

    fn moderate(&mut self, from: &[&str], to: &str) -> Act {
        Act::member(self.moderator(), self.user_with(from), to)
    }

    fn change_join_rules(&mut self) -> Act {
        let rule = if self.dice.percent(25) { "public" } else { self.dice.pick(&JOIN_RULE_NAMES) };
        Act::state(self.moderator(), JOIN_RULES, "", json!({ "join_rule": rule }))
    }

    fn change_power_levels(&mut self) -> Act {
        let mut content = self.content(POWER_LEVELS, "");
        if content.is_null() {
            return Act { sender: self.moderator(), ..self.first_power_levels() };
        }
        let sender = self.moderator();
        for _ in 0..self.dice.pick(&[0, 1, 1, 1, 2]) {
            let (section, name) = match self.dice.below(10) {
                0..5 => (Some("users"), self.dice.pick(&USERS)),
                5 => (Some("events"), self.dice.pick(&["m.room.topic", POWER_LEVELS, JOIN_RULES])),
                6 => (Some("notifications"), "room"),
                _ => (None, self.dice.pick(&NAMED_LEVELS)),
            };
            if self.creators.contains(&name) && self.dice.percent(80) {
                continue;
            }
            let levels = match section {
                Some(section) => section_of(&mut content, section),
                None => &mut content,
            };
            levels[name] = json!(self.dice.pick(&LEVELS));
            if let Some(levels) = levels.as_object_mut().filter(|_| self.dice.percent(20)) {
                levels.remove(name);
            }
        }
        Act::state(sender, POWER_LEVELS, "", content)
    }

    fn other_state(&mut self) -> Act {
        let sender = self.moderator();
        let (event_type, state_key) = match self.dice.below(10) {
            0..5 => ("m.room.topic", ""),
            5..7 => ("m.room.name", ""),
            7 => ("org.example.owned", self.dice.pick(&[sender, sender, CREATOR, "@", "é"])),
            // These look like power events, and are none.
            8 => (self.dice.pick(&[POWER_LEVELS, JOIN_RULES]), "other"),
            _ => (self.dice.pick(&["m.room.aliases", "m.room.redaction"]), "a.test"),
        };
        Act::state(sender, event_type, state_key, json!({}))
    }

    /// Makes an act odd: a value of the wrong type, a missing field, a strange target.
    fn twist(&mut self, act: &mut Act) {
        let odd = odd_value(self.dice);
        match (act.event_type, self.dice.below(8)) {
            (_, 0) => act.state_key = None,
            (_, 1) => act.content = json!({}),
            (MEMBER, 2) => act.content["membership"] = odd,
            (MEMBER, 3) => act.state_key = Some(self.dice.pick(&BAD_USER_IDS).to_owned()),
            (MEMBER, 4) => act.content["third_party_invite"] = odd,
            (MEMBER, 5) => act.content[AUTHORISER] = self.dice.pick(&[odd, json!(CREATOR)]),
            (MEMBER, _) => act.sender = self.dice.pick(&USERS),
            (JOIN_RULES, _) => act.content["join_rule"] = odd,
            (POWER_LEVELS, 2) => act.content[self.dice.pick(&NAMED_LEVELS)] = odd,
            (POWER_LEVELS, 3) => {
                section_of(&mut act.content, "users")[self.dice.pick(&USERS)] = odd
            }
            (POWER_LEVELS, 4) => {
                section_of(&mut act.content, "users")[self.dice.pick(&BAD_USER_IDS)] = json!(0)
            }
            (POWER_LEVELS, 5) => section_of(&mut act.content, "events")["m.room.name"] = odd,
            (POWER_LEVELS, _) => {
                act.content[self.dice.pick(&["users", "events", "notifications", "other"])] = odd;
            }
            (_, 2) => act.state_key = Some("é".repeat(128)),
            (_, 3) => act.event_type = CREATE,
            _ => act.content["odd"] = odd,
        }
    }
}

/// A JSON value that is unlikely to have the type that its reader expects.
pub fn odd_value(dice: &mut Dice) -> Value {
    let values =
        json!([null, true, false, 0, 1, -7, "", "50", "private", [], ["join"], {}, {"a": 1}]);
    dice.pick(values.as_array().expect("written as an array"))
}

/// A section of power levels that can be written to. Old room versions accept one of any type.
fn section_of<'a>(content: &'a mut Value, name: &str) -> &'a mut Value {
    if !content[name].is_object() {
        content[name] = json!({});
    }
    &mut content[name]
}
