//! What an audit finds in one room.

use anyhow::Result;
use roomstate_event::{EventId, RoomId};
use roomstate_explain::{Reset, describe, room_name};
use roomstate_offline::{InputError, OpenedRoom, RoomListing, Survey, Unexamined};
use roomstate_room::reconstruction::{Discrepancy, Reconstruction, WrongEntry};
use roomstate_room::{Footing, RoomView};
use roomstate_store::FileLog;
use serde::Serialize;

type Room = Reconstruction<FileLog>;

/// One room, and all that was found in it.
pub struct RoomAudit {
    pub room_id: RoomId,
    pub name: Option<String>,
    pub version: String,
    /// How many events have a state, and so were looked at.
    pub events: usize,
    pub gaps: usize,
    pub is_verified: bool,
    pub findings: Vec<Finding>,
}

#[derive(Serialize)]
#[serde(tag = "finding", rename_all = "snake_case")]
pub enum Finding {
    StateReset(Reset),
    WrongState(WrongState),
    /// The homeserver has rejected an event that the rules accept, or the other way round.
    WrongVerdict {
        event_id: EventId,
        event: String,
        origin_server_ts: i64,
        /// Why the rules reject it. Null if they accept it.
        rule: Option<String>,
        assumed: bool,
    },
    Incomplete(Unexamined),
    /// What is sound or damaged, depending on what events say that the database lacks.
    CannotTell {
        /// State events before a gap that would be in the current state, had their branch not led
        /// into that gap.
        entries: Vec<OpenEntry>,
        /// Events that must be forward extremities, unless a missing event builds on them.
        extremities: Vec<EventId>,
        /// State events that lost a merge to one that they may have replaced.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        resets: Vec<OpenEntry>,
    },
    Skipped {
        reason: String,
    },
}

/// A state event whose fate is in doubt.
#[derive(Serialize)]
pub struct OpenEntry {
    pub event_id: EventId,
    /// The event in words.
    pub event: String,
}

/// Entries that are stored wrongly, from one event on.
#[derive(Serialize)]
pub struct WrongState {
    /// The event at which they first show. Null if it is the stored current state that has them.
    pub event_id: Option<EventId>,
    pub origin_server_ts: Option<i64>,
    /// The number of that event's state group.
    pub state_group: Option<i64>,
    pub entries: Vec<Entry>,
    /// That event, and all that have inherited one of the entries.
    pub events: Vec<EventId>,
    pub assumed: bool,
}

#[derive(Serialize)]
pub struct Entry {
    #[serde(rename = "type")]
    pub event_type: Option<String>,
    pub state_key: Option<String>,
    pub stored: Option<EventId>,
    pub right: Option<EventId>,
    /// The difference in words.
    pub why: String,
}

/// The last line of an audit.
#[derive(Default, Serialize)]
#[serde(tag = "finding", rename = "totals")]
pub struct Totals {
    pub rooms: usize,
    pub events: usize,
    pub gaps: usize,
    pub resets: usize,
    pub resets_in_effect: usize,
    pub wrong_states: usize,
    pub wrong_verdicts: usize,
    pub skipped_rooms: usize,
    pub incomplete_rooms: usize,
    pub undecided_rooms: usize,
    pub unverified_rooms: usize,
}

impl RoomAudit {
    /// Audits one room.
    pub fn of(mut opened: OpenedRoom) -> Result<Self> {
        let Survey { resets, states, verdicts, overtaken, perhaps_reset, unexamined } =
            Survey::of(&mut opened)?;
        let extremities = opened.childless.clone();
        let room = opened.room.as_mut().ok_or(InputError::NoCreate)?;
        let present = room.present()?;
        let mut findings = Vec::from_iter(resets.into_iter().map(Finding::StateReset));
        for discrepancy in states {
            findings.push(Finding::WrongState(WrongState::of(
                room,
                discrepancy,
                present.is_assumed,
            )?));
        }
        for event in verdicts {
            findings.push(Finding::WrongVerdict {
                event_id: room.id_of(event),
                event: describe(room, event)?,
                origin_server_ts: room.events().timestamp_of(event),
                rule: room.events().verdict(event).err().map(|rule| rule.to_string()),
                assumed: room.footing(event) != Footing::Resolved,
            });
        }
        findings.extend(unexamined.map(Finding::Incomplete));
        if overtaken.len() + extremities.len() + perhaps_reset.len() > 0 {
            let mut open =
                |it| Ok(OpenEntry { event_id: room.id_of(it), event: describe(room, it)? });
            let entries = overtaken.into_iter().map(&mut open).collect::<Result<_>>()?;
            let resets = perhaps_reset.into_iter().map(open).collect::<Result<_>>()?;
            findings.push(Finding::CannotTell { entries, extremities, resets });
        }
        Ok(Self {
            room_id: room.room().room_id().into(),
            name: room_name(room, present.state)?,
            version: room.room().version().to_string(),
            events: room.all_with_state().count(),
            gaps: room.on_footing(Footing::AfterGap).count(),
            is_verified: opened.is_verified,
            findings,
        })
    }

    pub fn skipped(room: &RoomListing, reason: String) -> Self {
        let RoomListing { room_id, name, room_version: version, .. } = room.clone();
        let findings = vec![Finding::Skipped { reason }];
        Self { room_id, name, version, events: 0, gaps: 0, is_verified: true, findings }
    }
}

impl WrongState {
    fn of(room: &mut Room, discrepancy: Discrepancy, is_present_assumed: bool) -> Result<Self> {
        let first = discrepancy.events.first().copied();
        let entries = discrepancy.entries.into_iter().map(|entry| Entry::of(room, entry));
        let entries = entries.collect::<Result<_>>()?;
        let event_id = first.map(|event| room.id_of(event));
        let group = event_id.and_then(|id| room.stored().states.get(&id));
        Ok(Self {
            event_id,
            origin_server_ts: first.map(|event| room.events().timestamp_of(event)),
            state_group: group.and_then(|it| room.stored().group_numbers.get(&it.group()).copied()),
            entries,
            events: discrepancy.events.iter().map(|&event| room.id_of(event)).collect(),
            assumed: first.map_or(is_present_assumed, |it| room.footing(it) != Footing::Resolved),
        })
    }
}

impl Entry {
    fn of(room: &mut Room, WrongEntry { key, stored, right }: WrongEntry) -> Result<Self> {
        let mut words = |id: Option<EventId>| -> Result<String> {
            let Some(id) = id else { return Ok("nothing".into()) };
            Ok(match room.events().find(&id) {
                Some(event) if room.events().verdict(event).is_ok() => describe(room, event)?,
                Some(event) => format!("{}, which the rules reject", describe(room, event)?),
                None if room.has(&id) => "an event whose auth chain is incomplete".into(),
                None => "an event that is missing or unusable".into(),
            })
        };
        let why = format!("It has {}, and should have {}.", words(stored)?, words(right)?);
        let (event_type, state_key) = key.unzip();
        Ok(Self { event_type, state_key, stored, right, why })
    }
}

impl Totals {
    pub fn add(&mut self, room: &RoomAudit) {
        self.rooms += 1;
        self.events += room.events;
        self.gaps += room.gaps;
        self.unverified_rooms += usize::from(!room.is_verified);
        for finding in &room.findings {
            *match finding {
                Finding::StateReset(reset) => {
                    self.resets_in_effect += usize::from(reset.in_effect);
                    &mut self.resets
                }
                Finding::WrongState(_) => &mut self.wrong_states,
                Finding::WrongVerdict { .. } => &mut self.wrong_verdicts,
                Finding::Incomplete { .. } => &mut self.incomplete_rooms,
                Finding::CannotTell { .. } => &mut self.undecided_rooms,
                Finding::Skipped { .. } => &mut self.skipped_rooms,
            } += 1;
        }
    }
}
