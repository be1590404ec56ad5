//! Users of either kind of server, so that a scenario can be played both ways round.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use roomstate_event::{RoomVersion, server_of};
use roomstate_federation::escape;
use serde_json::{Value, json};

use super::synapse::Account;
use crate::loopback::{Resident, eventually};

/// Somebody who acts through Synapse's client API, or through roomstate's local one.
pub enum User<'a> {
    OfSynapse(Account),
    Ours(&'a Resident, String),
}

impl<'a> User<'a> {
    /// A user of a roomstate server.
    pub fn of(resident: &'a Resident, localpart: &str) -> Self {
        Self::Ours(resident, resident.user(localpart))
    }

    /// The user ID.
    pub fn id(&self) -> &str {
        match self {
            Self::OfSynapse(account) => &account.id,
            Self::Ours(_, id) => id,
        }
    }

    /// The name of the user's server.
    pub fn server(&self) -> &str {
        server_of(self.id()).unwrap_or_default()
    }

    /// Creates a room with this join rule, and returns its ID.
    pub fn create_room(&self, version: RoomVersion, join_rule: &str) -> Result<String> {
        let created = match self {
            Self::OfSynapse(account) => {
                let rules =
                    json!({"type": "m.room.join_rules", "content": {"join_rule": join_rule}});
                let room = json!({
                    "room_version": version, "preset": "public_chat", "initial_state": [rules],
                });
                account.call("POST", "/createRoom", Some(&room))?
            }
            Self::Ours(resident, id) => {
                let room = json!({"creator": id, "room_version": version, "join_rule": join_rule});
                post(resident, "/rooms", room)?
            }
        };
        text(&created, "room_id")
    }

    /// Joins a room through another server. Of a roomstate server it returns the statuses.
    pub fn join(&self, room: &str, via: &str) -> Result<Vec<Value>> {
        match self {
            Self::OfSynapse(account) => {
                account.call("POST", &format!("/join/{room}?via={via}"), Some(&json!({})))?;
                Ok(Vec::new())
            }
            Self::Ours(resident, id) => {
                let request = json!({"user": id, "via": [via]}).to_string();
                let path = format!("/_roomstate/v1/rooms/{room}/join");
                let lines = resident.text("POST", &path, &request)?;
                Ok(lines.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
            }
        }
    }

    /// Joins a room that this user's server has been in before.
    pub fn rejoin(&self, room: &str, via: &str) -> Result<()> {
        self.change(room, "join", &[via], &format!("/join/{room}?via={via}"))
    }

    /// Knocks through another server.
    pub fn knock(&self, room: &str, via: &str) -> Result<()> {
        self.change(room, "knock", &[via], &format!("/knock/{room}?via={via}"))
    }

    /// Leaves a room, or declines an invite to it.
    pub fn leave(&self, room: &str) -> Result<()> {
        self.change(room, "leave", &[], &format!("/rooms/{room}/leave"))
    }

    fn change(&self, room: &str, membership: &str, via: &[&str], client_path: &str) -> Result<()> {
        match self {
            Self::OfSynapse(account) => account.call("POST", client_path, Some(&json!({}))),
            Self::Ours(resident, id) => {
                let change = json!({"user_id": id, "membership": membership, "via": via});
                post(resident, &format!("/rooms/{room}/membership"), change)
            }
        }
        .map(drop)
    }

    /// Whether the user's client would show an invite to the room, with the room's join rules.
    pub fn is_invited(&self, room: &str) -> Result<bool> {
        let preview = match self {
            Self::OfSynapse(account) => {
                // Synapse repeats its answer to the same request.
                let filter = json!({"room": {"rooms": [room]}, "fresh": rand::random::<u32>()});
                let path = format!("/sync?filter={}", escape(&filter.to_string()));
                account.call("GET", &path, None)?["rooms"]["invite"][room]["invite_state"]["events"]
                    .take()
            }
            Self::Ours(resident, id) => {
                let listed = get(resident, "/invites")?;
                let mut invites = listed["invites"].as_array().context("no list")?.iter();
                let invite = invites.find(|it| it["room_id"] == room && it["user_id"] == *id);
                invite.map(|it| it["room_state"].clone()).unwrap_or_default()
            }
        };
        Ok(preview.as_array().into_iter().flatten().any(|it| it["type"] == "m.room.join_rules"))
    }

    /// Changes somebody's membership, in a room that this user's server is in.
    pub fn set_membership(&self, room: &str, user: &str, membership: &str) -> Result<String> {
        self.send(room, "m.room.member", Some(user), json!({"membership": membership}))
    }

    /// Sends a state event with an empty state key.
    pub fn set(&self, room: &str, event_type: &str, content: Value) -> Result<String> {
        self.send(room, event_type, Some(""), content)
    }

    /// Gives somebody a power level, and leaves the other levels as they are.
    pub fn set_level(&self, room: &str, user: &str, level: i64) -> Result<String> {
        let mut levels = self.content(room, "m.room.power_levels", "")?;
        levels["users"][user] = level.into();
        self.set(room, "m.room.power_levels", levels)
    }

    /// The content of an entry of the current state, as the user's server has it.
    pub fn content(&self, room: &str, event_type: &str, state_key: &str) -> Result<Value> {
        let key = escape(state_key);
        match self {
            Self::OfSynapse(account) => {
                account.call("GET", &format!("/rooms/{room}/state/{event_type}/{key}"), None)
            }
            Self::Ours(resident, _) => {
                let entry = get(
                    resident,
                    &format!("/rooms/{room}/entry?type={event_type}&state_key={key}"),
                )?;
                Ok(entry["event"]["content"].clone())
            }
        }
    }

    /// Sends a message.
    pub fn say(&self, room: &str, body: &str) -> Result<String> {
        self.send(room, "m.room.message", None, json!({"msgtype": "m.text", "body": body}))
    }

    /// Redacts an event.
    pub fn redact(&self, room: &str, id: &str) -> Result<String> {
        let Self::OfSynapse(account) = self else {
            return self.send(room, "m.room.redaction", None, json!({"redacts": id}));
        };
        let path = format!("/rooms/{room}/redact/{}/{}", escape(id), rand::random::<u64>());
        text(&account.call("PUT", &path, Some(&json!({})))?, "event_id")
    }

    /// An event that the user's server has taken into the room.
    pub fn event(&self, room: &str, id: &str) -> Result<Value> {
        let id = escape(id);
        match self {
            Self::OfSynapse(account) => {
                account.call("GET", &format!("/rooms/{room}/event/{id}"), None)
            }
            Self::Ours(resident, _) => {
                get(resident, &format!("/rooms/{room}/state/{id}?inline=false"))?;
                get(resident, &format!("/rooms/{room}/events/{id}"))
            }
        }
    }

    /// Sends any event, and returns its ID.
    pub fn send(
        &self,
        room: &str,
        event_type: &str,
        state_key: Option<&str>,
        content: Value,
    ) -> Result<String> {
        let sent = match self {
            Self::OfSynapse(account) => {
                let path = match state_key {
                    Some(key) => format!("/rooms/{room}/state/{event_type}/{}", escape(key)),
                    None => format!("/rooms/{room}/send/{event_type}/{}", rand::random::<u64>()),
                };
                account.call("PUT", &path, Some(&content))?
            }
            Self::Ours(resident, id) => {
                let event = json!({
                    "sender": id, "type": event_type, "state_key": state_key, "content": content,
                });
                post(resident, &format!("/rooms/{room}/send"), event)?
            }
        };
        text(&sent, "event_id")
    }

    /// The events of the room's current state, as the user's server has it.
    pub fn state(&self, room: &str) -> Result<BTreeSet<String>> {
        match self {
            Self::OfSynapse(account) => {
                let state = account.call("GET", &format!("/rooms/{room}/state"), None)?;
                state
                    .as_array()
                    .context("no state")?
                    .iter()
                    .map(|it| text(it, "event_id"))
                    .collect()
            }
            Self::Ours(resident, _) => resident.state(room),
        }
    }
}

/// A `GET` below `/_roomstate/v1` of the local API.
pub fn get(resident: &Resident, path: &str) -> Result<Value> {
    Ok(serde_json::from_str(&resident.text("GET", &format!("/_roomstate/v1{path}"), "")?)?)
}

/// A `POST` there, which is repeated only if the server asks for that.
fn post(resident: &Resident, path: &str, body: Value) -> Result<Value> {
    let answer = eventually("a request is taken", || {
        match resident.text("POST", &format!("/_roomstate/v1{path}"), &body.to_string()) {
            Err(error) if error.to_string().contains("retry_after_ms") => Err(error),
            answer => Ok(answer),
        }
    });
    Ok(serde_json::from_str(&answer??)?)
}

/// A field that must be a string.
pub fn text(object: &Value, field: &str) -> Result<String> {
    object[field].as_str().map(Into::into).with_context(|| format!("no {field} in {object}"))
}
