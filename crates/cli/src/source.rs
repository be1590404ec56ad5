//! A room to ask about: an export, which is resolved here, or a running server's copy.

use std::collections::HashSet;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use roomstate_certificate::At;
use roomstate_event::{EventId, Pdu, RoomId, RoomVersion};
use roomstate_explain::{Explanation, Question, SealPage, explain, keys_of, seals_of};
use roomstate_federation::escape;
use roomstate_node::sync::room_path;
use roomstate_room::{RULE_SET, Room};
use roomstate_store::FileLog;
use roomstate_store::import::Imported;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::api::{Api, Refusal};
use crate::input::RoomFiles;
use crate::output::Missing;

/// What it takes to open a source.
#[derive(clap::Args)]
pub struct Access {
    /// For an export: the servers' keys, as {"server": {"ed25519:id": "unpadded base64"}}.
    #[arg(long)]
    keys: Option<PathBuf>,
    /// For an export: the room's create event [default: that of most events].
    #[arg(long, value_name = "EVENT_ID")]
    create: Option<EventId>,
    /// For an export: how many threads check signatures [default: one for each core].
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// For a server: the room [default: its only one].
    #[arg(long, value_name = "ROOM_ID")]
    pub room: Option<RoomId>,
    /// For a server: its api_token. With two servers that have different ones, give both in order.
    #[arg(long, env = "ROOMSTATE_API_TOKEN", hide_env_values = true)]
    token: Vec<String>,
}

pub enum Source {
    File(Box<Imported<FileLog>>),
    Server(Api, RoomId),
}

/// The room as a source holds it.
pub struct Holding {
    pub room_id: RoomId,
    pub version: RoomVersion,
    pub resolved: usize,
    /// Events that it has, and cannot resolve yet.
    pub unresolved: usize,
}

/// A resolved event's verdict, and the state before it.
#[derive(Deserialize, Serialize)]
pub struct Answer {
    pub status: String,
    pub state_hash: String,
    pub entries: u64,
    pub seal: String,
}

impl Access {
    /// Opens a file or a URL. If it is a server, it is the `nth` that was named.
    pub fn open(&self, argument: &str, nth: usize, room: Option<&RoomId>) -> Result<Source> {
        if Api::is_url(argument) {
            let token = self.token.get(nth).or(self.token.first());
            let api = Api::new(argument, token.map(String::as_str));
            let room = self.room.as_ref().or(room);
            let room = room.map_or_else(|| api.only_room(), |room| Ok(room.clone()))?;
            return Ok(Source::Server(api, room));
        }
        let keys = self.keys.clone().with_context(|| format!("to read {argument}, give --keys"))?;
        let Self { create, threads, .. } = *self;
        Ok(Source::File(
            RoomFiles { events: argument.into(), keys, create, threads }.import()?.into(),
        ))
    }
}

impl Source {
    /// The explanation, or what the place waits for. Without a place, it is of the current state.
    pub fn explain(
        &mut self,
        at: Option<At>,
        key: Option<(String, String)>,
        limit: usize,
    ) -> Result<Result<Explanation, (EventId, Missing)>> {
        for id in at.iter().flat_map(At::events) {
            if let Err(missing) = self.answer(id)? {
                return Ok(Err((*id, missing)));
            }
        }
        Ok(Ok(match self {
            Self::File(imported) => {
                let waiting = at.is_none().then(|| imported.unresolved().len());
                let room = room_of(imported)?;
                let at = at.unwrap_or_else(|| At::heads(room.heads()));
                Explanation { waiting, ..explain(room, Question { at, key, limit })? }
            }
            Self::Server(api, room) => {
                let mut query = format!("explain?limit={limit}&{}", place(at.as_ref()));
                if let Some((event_type, state_key)) = &key {
                    query +=
                        &format!("&type={}&state_key={}", escape(event_type), escape(state_key));
                }
                api.get(&room_path(room, &query))?
            }
        }))
    }

    /// The answer at an event, or what is missing for it.
    pub fn answer(&mut self, id: &EventId) -> Result<Result<Answer, Missing>> {
        let answer = match self {
            Self::File(it) => serde_json::to_value(crate::resolve::status(it, id, false)?)?,
            Self::Server(api, room) => {
                let reply = api.get(&room_path(room, &format!("state/{id}?inline=false")));
                match reply.as_ref().err().and_then(Refusal::behind) {
                    Some(Refusal { status: 409, body }) => body.clone(),
                    // It does not have the event, and with 503 it is still catching up.
                    Some(Refusal { status: 404 | 503, .. }) if holds(api, room)? => {
                        return Ok(Err(Missing::new(vec![*id], |_| None)));
                    }
                    _ => reply?,
                }
            }
        };
        Ok(match answer.get("missing") {
            Some(_) => Err(serde_json::from_value(answer)?),
            None => Ok(serde_json::from_value(answer)?),
        })
    }

    pub fn holding(&mut self) -> Result<Holding> {
        // A server answers this once it has read the room from disk.
        self.page(0..1, false)?;
        match self {
            Self::File(imported) => {
                let unresolved = imported.unresolved().len();
                let room = room_of(imported)?;
                let (room_id, version) = (room.room_id().into(), room.version());
                Ok(Holding { room_id, version, resolved: room.len(), unresolved })
            }
            Self::Server(api, room) => {
                let mut overview = api.overview(Some(room))?;
                ensure!(
                    overview.rule_set == RULE_SET,
                    "{} has rule set {} and this program {RULE_SET}, so their seals cannot be compared",
                    api.url(),
                    overview.rule_set
                );
                let room = overview.rooms.pop().context("the server does not list the room")?;
                let parked: usize = overview.parked.iter().map(|it| it.events).sum();
                let (resolved, unresolved) = (room.resolved, room.waiting + parked);
                Ok(Holding {
                    room_id: room.room_id,
                    version: room.room_version,
                    resolved,
                    unresolved,
                })
            }
        }
    }

    /// The resolved events at some positions with their seals, or only the tips among them.
    pub fn page(&mut self, positions: Range<usize>, tips: bool) -> Result<Vec<(EventId, String)>> {
        let page = match self {
            Self::File(imported) => SealPage::of(room_of(imported)?, positions, tips),
            Self::Server(api, room) => {
                let Range { start, end } = positions;
                api.get(&room_path(room, &format!("seals?from={start}&to={end}&tips={tips}")))?
            }
        };
        ensure!(!page.seals.is_empty(), "a server has lost events meanwhile: try again");
        Ok(page.seals)
    }

    /// The seal of each of up to a page of events, if it is resolved.
    pub fn seals(&mut self, ids: &[EventId]) -> Result<Vec<Option<String>>> {
        let seals = match self {
            Self::File(imported) => seals_of(room_of(imported)?, ids),
            Self::Server(api, room) => {
                api.call("POST", &room_path(room, "seals"), &serde_json::to_string(ids)?)?
            }
        };
        ensure!(seals.len() == ids.len(), "a server gave the wrong number of seals");
        Ok(seals)
    }

    /// An event, if it is here.
    pub fn event(&mut self, id: &EventId, version: RoomVersion) -> Result<Option<Pdu>> {
        match self {
            Self::File(imported) => Ok(room_of(imported)?.event(id)?),
            Self::Server(api, room) => {
                let reply = api.get::<Value>(&room_path(room, &format!("events/{id}")));
                match reply.as_ref().err().and_then(Refusal::behind) {
                    Some(Refusal { status: 404 | 503, .. }) => Ok(None),
                    _ => Ok(Some(Pdu::parse(reply?.to_string().as_bytes(), version)?)),
                }
            }
        }
    }

    /// Its heads. Of a server that has very many, some.
    pub fn heads(&mut self) -> Result<Vec<EventId>> {
        match self {
            Self::File(imported) => Ok(room_of(imported)?.heads()),
            Self::Server(api, room) => {
                let detail = api.overview(Some(room))?.rooms.pop().and_then(|room| room.detail);
                Ok(detail.with_context(|| format!("{} is busy: try again", api.url()))?.heads)
            }
        }
    }

    /// The events of the state at a place, or of the current one.
    pub fn state(&mut self, at: Option<&At>) -> Result<HashSet<EventId>> {
        match self {
            Self::File(imported) => {
                let room = room_of(imported)?;
                let state =
                    room.state_at(&at.cloned().unwrap_or_else(|| At::heads(room.heads())))?;
                Ok(room.state_ids(state).into_iter().collect())
            }
            Self::Server(api, room) => {
                api.get(&room_path(room, &format!("state_ids?{}", place(at))))
            }
        }
    }

    /// The type and state key of each event, if it is a resolved state event.
    pub fn keys(&mut self, ids: &[EventId]) -> Result<Vec<Option<(String, String)>>> {
        let pages = ids.chunks(SealPage::EVENTS).map(|ids| match self {
            Self::File(imported) => Ok(keys_of(room_of(imported)?, ids)),
            Self::Server(api, room) => {
                api.call("POST", &room_path(room, "state_keys"), &serde_json::to_string(ids)?)
            }
        });
        Ok(pages.collect::<Result<Vec<_>>>()?.concat())
    }
}

fn room_of(imported: &mut Imported<FileLog>) -> Result<&mut Room<FileLog>> {
    imported.room.as_mut().context("the export has no create event under a known key")
}

fn holds(api: &Api, room: &RoomId) -> Result<bool> {
    Ok(!api.overview(Some(room))?.rooms.is_empty())
}

/// A place as a query. Event IDs need no escaping there.
fn place(at: Option<&At>) -> String {
    let ids = |at: &At| Vec::from_iter(at.events().iter().map(EventId::to_string)).join(",");
    match at {
        None => String::new(),
        Some(at @ At::Event(_)) => format!("at={}", ids(at)),
        Some(at @ At::Heads(_)) => format!("heads={}", ids(at)),
    }
}
