//! What a person waits for. One client makes the same requests of either kind of server.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use roomstate_api::Api;
use roomstate_federation::escape;
use serde::Serialize;
use serde_json::{Value, json};

use super::course::State;
use super::processor::load;
use crate::interop::synapse::Account;

const PATIENCE: Duration = Duration::from_secs(3600);

/// All times are from the start of the join.
#[derive(Serialize)]
pub struct Visit {
    heat: &'static str,
    joined_s: f64,
    /// The first message is acknowledged.
    acknowledged_s: f64,
    /// The room is in a `/sync` too.
    synced_s: f64,
    /// The list of members has come.
    listed_s: f64,
    members: usize,
    load: f64,
}

impl Visit {
    /// Joins, talks, syncs and lists the members. Those must be the `members` with the join added.
    pub fn make(
        heat: &'static str,
        user: &Account,
        (room, via): (&str, &str),
        members: &mut State,
    ) -> Result<Self> {
        let api: Api = user.api().with_timeout(PATIENCE);
        let lazy = json!({"room": {"state": {"lazy_load_members": true}}}).to_string();
        let mut news = user.call("GET", "/sync", None)?;
        let began = Instant::now();
        let call = |method, path: &str, body| {
            let text = api.expect(200, method, path, body)?;
            anyhow::Ok((began.elapsed().as_secs_f64(), serde_json::from_str::<Value>(&text)?))
        };
        let (joined_s, _) = call("POST", &format!("/join/{room}?via={via}"), "{}")?;
        let hello = r#"{"msgtype": "m.text", "body": "Hello"}"#;
        let (acknowledged_s, _) =
            call("PUT", &format!("/rooms/{room}/send/m.room.message/1"), hello)?;
        let mut synced_s = 0.0;
        while news["rooms"]["join"][room].is_null() {
            ensure!(began.elapsed() < PATIENCE, "the room is in no sync");
            let since = escape(news["next_batch"].as_str().context("no token")?).to_string();
            let path = format!("/sync?timeout=30000&since={since}&filter={}", escape(&lazy));
            (synced_s, news) = call("GET", &path, "")?;
        }
        let (listed_s, list) = call("GET", &format!("/rooms/{room}/members"), "")?;

        let events = list["chunk"].as_array().context("no members")?;
        let id = |event: &Value| event["event_id"].as_str().map(String::from);
        members.extend(events.iter().filter(|it| it["state_key"] == user.id).filter_map(id));
        super::course::check(&events.iter().filter_map(id).collect(), members)?;
        let (members, load) = (members.len(), load().unwrap_or_default());
        Ok(Self { heat, joined_s, acknowledged_s, synced_s, listed_s, members, load })
    }

    pub fn print(&self, as_json: bool) {
        let Self { heat, joined_s, acknowledged_s, synced_s, listed_s, members, load } = self;
        match as_json {
            true => println!("{}", json!(self)),
            false => println!(
                "{heat}: joined after {joined_s:.3} s, acknowledged after {acknowledged_s:.3}, in a sync after \
                 {synced_s:.3}, and {members} members after {listed_s:.2} (load {load:.0})"
            ),
        }
    }
}
