//! Synapse and roomstate are asked the same questions, and ruma's types read both answers.
//!
//! Synapse itself asks some of these only after a gap, and forgives what another server might not.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, ensure};
use roomstate_event::Pdu;
use roomstate_federation::escape;
use ruma::api::federation::authorization::get_event_authorization;
use ruma::api::federation::backfill::get_backfill;
use ruma::api::federation::discovery::{
    get_remote_server_keys, get_server_keys, get_server_version,
};
use ruma::api::federation::event::{
    get_event, get_missing_events, get_room_state, get_room_state_ids,
};
use ruma::api::federation::membership::{
    prepare_join_event, prepare_knock_event, prepare_leave_event,
};
use ruma::api::{IncomingResponse, IncomingResponseExt};
use ruma::exports::http;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::Lab;
use super::compare::{agree, arrives, events, same};
use super::joins::join_unverified;
use super::user::User;

const V1: &str = "/_matrix/federation/v1";

type Ids = BTreeSet<String>;

/// A third server in the room, which asks the other two.
struct Examiner<'a> {
    lab: &'a Lab<'a>,
    key: &'a roomstate_event::SigningKey,
    examined: [&'a str; 2],
    room: String,
}

pub fn answer_alike(lab: &Lab) -> Result<()> {
    let (resident, third) = (lab.resident()?, lab.resident()?);
    let (sam, ada, tim) =
        (lab.synapse_user("sam")?, User::of(&resident, "ada"), User::of(&third, "tim"));
    let room = &sam.create_room(lab.version, "public")?;
    join_unverified(lab, &ada, room)?;
    join_unverified(lab, &tim, room)?;
    sam.set_level(room, ada.id(), 50)?;
    sam.set(room, "m.room.join_rules", json!({"join_rule": lab.closed_join_rule()}))?;
    agree(room, &[&sam, &ada, &tim])?;
    // Our two servers know each other only from Synapse's events.
    let topic = ada.set(room, "m.room.topic", json!({"topic": "Questions"}))?;
    arrives(&sam, room, &topic)?;
    arrives(&tim, room, &topic)?;

    let examined = [lab.synapse.name(), resident.name()];
    let examiner = Examiner { lab, key: &third.key, examined, room: escape(room).to_string() };
    lab.step("ruma reads the same from both kinds of server", || {
        examiner.identities()?;
        examiner.history(&events(lab, &resident, room)?)?;
        examiner.templates(tim.id(), &third.user("new"))?;
        Ok("12 endpoints".into())
    })
}

impl Examiner<'_> {
    fn identities(&self) -> Result<()> {
        for server in self.examined {
            let version: get_server_version::v1::Response =
                self.ask(server, &format!("{V1}/version"), None)?;
            ensure!(version.server.is_some_and(|it| it.name.is_some() && it.version.is_some()));
            let keys: get_server_keys::v2::Response =
                self.ask(server, "/_matrix/key/v2/server", None)?;
            ensure!(keys.server_key.deserialize()?.server_name == server);
        }
        let query = format!("/_matrix/key/v2/query/{}", self.key.server());
        self.alike(&query, None, |it: get_remote_server_keys::v2::Response| {
            let keys = it.server_keys.first().context("no keys")?.deserialize()?.verify_keys;
            Ok(keys.iter().map(|(id, key)| format!("{id} {}", key.key)).collect())
        })
    }

    fn history(&self, events: &[Pdu]) -> Result<()> {
        let [early, last] = [&events[2], &events[events.len() - 1]].map(|it| it.id().to_string());
        let (room, at) = (&self.room, escape(&last));
        let path = format!("{V1}/event/{at}");
        self.alike(&path, None, |it: get_event::v1::Response| self.ids(&[it.pdu]))?;
        let path = format!("{V1}/event_auth/{room}/{at}");
        self.alike(&path, None, |it: get_event_authorization::v1::Response| {
            self.ids(&it.auth_chain)
        })?;
        let path = format!("{V1}/backfill/{room}?v={at}&limit=4");
        self.alike(&path, None, |it: get_backfill::v1::Response| self.ids(&it.pdus))?;
        for limit in [3, 20] {
            let gap = json!({"earliest_events": [early], "latest_events": [last], "limit": limit, "min_depth": 0});
            let path = format!("{V1}/get_missing_events/{room}");
            self.alike(&path, Some(&gap), |it: get_missing_events::v1::Response| {
                self.ids(&it.events)
            })?;
        }
        let path = format!("{V1}/state/{room}?event_id={at}");
        self.alike(&path, None, |it: get_room_state::v1::Response| self.ids(&it.pdus))?;
        self.alike(&path, None, |it: get_room_state::v1::Response| self.ids(&it.auth_chain))?;
        let path = format!("{V1}/state_ids/{room}?event_id={at}");
        self.alike(&path, None, |it: get_room_state_ids::v1::Response| {
            Ok(it.pdu_ids.iter().map(ToString::to_string).collect())
        })
    }

    /// Checks that Synapse and roomstate choose the same parents and auth events.
    fn templates(&self, member: &str, outsider: &str) -> Result<()> {
        let path = |verb: &str, user: &str| {
            format!(
                "{V1}/make_{verb}/{}/{}?ver={}",
                self.room,
                escape(user),
                self.lab.version.as_str()
            )
        };
        let cited = |template: Box<RawValue>| {
            let event = Pdu::from_unhashed_json(template.get().as_bytes(), self.lab.version)?;
            let parents = event.prev_events().iter().map(|id| format!("prev {id}"));
            Ok(parents.chain(event.auth_events().iter().map(|id| format!("auth {id}"))).collect())
        };
        self.alike(&path("join", member), None, |it: prepare_join_event::v1::Response| {
            cited(it.event)
        })?;
        self.alike(&path("leave", member), None, |it: prepare_leave_event::v1::Response| {
            cited(it.event)
        })?;
        if !self.lab.version.knocking() {
            return Ok(());
        }
        self.alike(&path("knock", outsider), None, |it: prepare_knock_event::v1::Response| {
            cited(it.event)
        })
    }

    /// Asks both, and compares what `read` finds in their answers.
    fn alike<R: IncomingResponse>(
        &self,
        path: &str,
        body: Option<&Value>,
        read: impl Fn(R) -> Result<Ids>,
    ) -> Result<()> {
        let [theirs, ours] = self.examined.map(|server| read(self.ask(server, path, body)?));
        let (theirs, ours) = (theirs?, ours?);
        ensure!(!theirs.is_empty(), "{path}: an empty answer shows nothing");
        same(&theirs, &ours).context(path.to_owned())
    }

    fn ask<R: IncomingResponse>(
        &self,
        server: &str,
        path: &str,
        body: Option<&Value>,
    ) -> Result<R> {
        let json = self.lab.ask_with(self.key, server, path, body)?.to_string();
        let response = R::try_from_http_response(http::Response::new(json.as_bytes()));
        response.map_err(|error| anyhow!("ruma cannot read {server}{path}: {error}"))
    }

    fn ids(&self, events: &[Box<RawValue>]) -> Result<Ids> {
        let id = |json: &RawValue| {
            Ok(Pdu::parse(json.get().as_bytes(), self.lab.version)?.id().to_string())
        };
        events.iter().map(|json| id(json)).collect()
    }
}
