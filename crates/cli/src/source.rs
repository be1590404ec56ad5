//! A room to ask about: an export, which is resolved here, or a running server's copy.

use std::collections::HashSet;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use roomstate_certificate::At;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, RoomId, RoomVersion};
use roomstate_explain::{Explanation, Question, SealPage, explain, keys_of, seals_of};
use roomstate_federation::escape;
use roomstate_node::room_path;
use roomstate_offline::OpenedRoom;
use roomstate_room::reconstruction::Reconstruction;
use roomstate_room::{RULE_SET, RoomView};
use roomstate_store::FileLog;
use serde::{Deserialize, Serialize};

use crate::api::{Api, Refusal};
use crate::input::Reading;
use crate::output::Missing;

/// What it takes to open a source.
#[derive(clap::Args)]
pub struct Access {
    #[command(flatten)]
    reading: Reading,
    /// For a server: its api_token. With two servers that have different ones, give both in order.
    #[arg(long, env = "ROOMSTATE_API_TOKEN", hide_env_values = true)]
    token: Vec<String>,
}

pub enum Source {
    File(Box<OpenedRoom>),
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

/// An event's verdict, and the state before it.
#[derive(Deserialize, Serialize)]
pub struct Answer {
    pub status: String,
    /// The verdict, if the status is "assumed".
    #[serde(skip_serializing_if = "Option::is_none")]
    pub verdict: Option<String>,
    pub state_hash: String,
    pub entries: u64,
    /// An assumed answer has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seal: Option<String>,
}

impl Answer {
    /// "accepted" or "rejected", whether that is assumed or not.
    pub fn verdict(&self) -> &str {
        self.verdict.as_ref().unwrap_or(&self.status)
    }

    /// Whether the two have the same verdict and the same state.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.verdict() == other.verdict() && self.state_hash == other.state_hash
    }
}

impl Access {
    /// Opens files, a database or a server's URL. If it is a server, it is the `nth` that was named.
    pub fn open(&self, names: &[String], nth: usize, room: Option<&str>) -> Result<Source> {
        match names {
            [url] if Api::is_url(url) => {
                let token = self.token.get(nth).or(self.token.first());
                let api = Api::new(url, token.map(String::as_str));
                let room = self.reading.choice.room.as_deref().or(room);
                let room = room.map_or_else(|| api.only_room(), |room| Ok(room.into()))?;
                Ok(Source::Server(api, room))
            }
            _ => Ok(Source::File(self.reading.open(names, room)?.into())),
        }
    }
}

impl Source {
    /// Whether all its events' signatures were checked.
    pub fn is_verified(&self) -> bool {
        !matches!(self, Self::File(opened) if !opened.is_verified)
    }

    /// Whether any of its states rests on an assumption. Those of a server never do here.
    pub fn assumes_anything(&self) -> bool {
        let Self::File(opened) = self else { return false };
        opened.room.as_ref().is_some_and(Reconstruction::assumes_anything)
    }

    /// Prepares for questions about most of its events.
    pub fn expect_all_answers(&mut self) {
        if let Self::File(opened) = self {
            opened.room.iter_mut().for_each(Reconstruction::hash_all);
        }
    }

    /// For each of up to a page of events, whether it has a state here.
    pub fn have_states(&mut self, ids: &[EventId]) -> Result<Vec<bool>> {
        let Self::File(opened) = self else {
            return Ok(self.seals(ids)?.iter().map(Option::is_some).collect());
        };
        let room = room_of(opened)?;
        Ok(ids.iter().map(|id| room.with_state(id).is_ok()).collect())
    }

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
            Self::File(opened) => {
                let unresolved = opened.unresolved_len();
                let is_stored_wrongly =
                    opened.is_stored_wrongly(at.as_ref().map_or(&[], At::events))?;
                let room = room_of(opened)?;
                let waiting = at.is_none().then(|| room.without_state(unresolved));
                let at = at.map_or_else(|| heads_of(room).map(At::heads), Ok)?;
                ensure!(!at.events().is_empty(), "a list of state has no events to explain it by");
                let found = explain(room, Question { at, key, limit })?;
                let contradicts_store = found.contradicts_store || is_stored_wrongly;
                Explanation { waiting, contradicts_store, ..found }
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
        let is_assumed_here = answer["status"] == "assumed" && matches!(self, Self::File(_));
        Ok(match answer.get("missing") {
            Some(_) if !is_assumed_here => Err(serde_json::from_value(answer)?),
            _ => Ok(serde_json::from_value(answer)?),
        })
    }

    pub fn holding(&mut self) -> Result<Holding> {
        // A server answers this once it has read the room from disk.
        self.page(0..1, false)?;
        match self {
            Self::File(opened) => {
                let unresolved = opened.unresolved_len();
                let room = room_of(opened)?;
                Ok(Holding {
                    room_id: room.room().room_id().into(),
                    version: room.room().version(),
                    resolved: room.all_with_state().count(),
                    unresolved: room.without_state(unresolved),
                })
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

    /// The resolved events at some positions with their seals, or only the tips among them. Where
    /// anything is assumed, it is the events that have a state, with empty seals.
    pub fn page(&mut self, positions: Range<usize>, tips: bool) -> Result<Vec<(EventId, String)>> {
        let page = match self {
            Self::File(opened) => match room_of(opened)? {
                room if room.assumes_anything() => {
                    let events = room.all_with_state().skip(positions.start).take(positions.len());
                    SealPage { seals: events.map(|it| (room.id_of(it), String::new())).collect() }
                }
                room => SealPage::of(room.room(), positions, tips),
            },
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
            Self::File(opened) => seals_of(room_of(opened)?.room(), ids),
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
            Self::File(opened) => Ok(room_of(opened)?.copy_of(id)?),
            Self::Server(api, room) => {
                let reply = api.get::<Raw>(&room_path(room, &format!("events/{id}")));
                match reply.as_ref().err().and_then(Refusal::behind) {
                    Some(Refusal { status: 404 | 503, .. }) => Ok(None),
                    _ => Ok(Some(Pdu::parse(reply?.get().as_bytes(), version)?)),
                }
            }
        }
    }

    /// The source's forward extremities. A server that has very many gives only some.
    pub fn heads(&mut self) -> Result<Vec<EventId>> {
        match self {
            Self::File(opened) => heads_of(room_of(opened)?),
            Self::Server(api, room) => {
                let detail = api.overview(Some(room))?.rooms.pop().and_then(|room| room.detail);
                Ok(detail.with_context(|| format!("{} is busy: try again", api.url()))?.heads)
            }
        }
    }

    /// The events of the state at a place, or of the current one.
    pub fn state(&mut self, at: Option<&At>) -> Result<HashSet<EventId>> {
        match self {
            Self::File(opened) => {
                let room = room_of(opened)?;
                let state = match at {
                    Some(at) => room.state_at(at)?,
                    None => room.present()?.state,
                };
                Ok(room.list(state).into_iter().map(|(.., id)| id).collect())
            }
            Self::Server(api, room) => {
                api.get(&room_path(room, &format!("state_ids?{}", place(at))))
            }
        }
    }

    /// The type and state key of each event, if it is a resolved state event.
    pub fn keys(&mut self, ids: &[EventId]) -> Result<Vec<Option<(String, String)>>> {
        let pages = ids.chunks(SealPage::EVENTS).map(|ids| match self {
            Self::File(opened) => Ok(keys_of(room_of(opened)?, ids)),
            Self::Server(api, room) => {
                api.call("POST", &room_path(room, "state_keys"), &serde_json::to_string(ids)?)
            }
        });
        Ok(pages.collect::<Result<Vec<_>>>()?.concat())
    }
}

fn heads_of(room: &mut Reconstruction<FileLog>) -> Result<Vec<EventId>> {
    Ok(room.present()?.heads.into_iter().map(|head| room.id_of(head)).collect())
}

fn room_of(opened: &mut OpenedRoom) -> Result<&mut Reconstruction<FileLog>> {
    opened.room.as_mut().context("the export has no create event under a known key")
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
