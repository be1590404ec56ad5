//! Made-up rooms, as TARDIS's scenarios and ruma's fixtures are: events without hashes or
//! signatures, under IDs like `$CREATE`. Each is turned into a real, unsigned PDU with a real ID.

use std::collections::{BTreeMap, HashMap, HashSet};

use roomstate_event::{EventId, Pdu, RoomVersion, Template, server_of};
use roomstate_room::reconstruction::{Stored, StoredState};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Map, Value};
use sha2::{Digest, Sha256};

use crate::InputError;
use crate::data::Spool;

const CREATE: &str = "m.room.create";
/// What TARDIS takes where a scenario gives no time: the start of 2024, and a second for each event.
const FIRST_TIME_MS: i64 = 1_704_067_200_000;
const STEP_MS: i64 = 1000;

/// The made-up events of all files.
#[derive(Default)]
pub struct Scenario {
    events: Vec<Sketch>,
    settings: Settings,
}

/// The top-level fields of a TARDIS file.
#[derive(Default, Deserialize)]
struct Settings {
    room_version: Option<String>,
    room_id: Option<String>,
    #[serde(default)]
    precalculated_state_after: BTreeMap<String, Vec<String>>,
}

#[derive(Deserialize)]
struct Sketch {
    event_id: String,
    #[serde(rename = "type")]
    event_type: String,
    sender: String,
    state_key: Option<String>,
    #[serde(default)]
    content: Map<String, Value>,
    prev_events: Vec<String>,
    auth_events: Vec<String>,
    origin_server_ts: Option<i64>,
    room_id: Option<String>,
    hashes: Option<IgnoredAny>,
}

/// Turns sketches into PDUs, ancestors first.
struct Mint {
    version: RoomVersion,
    room_id: String,
    /// By its made-up ID, each event's real ID and depth.
    made: HashMap<String, (EventId, u64)>,
}

impl Scenario {
    /// Takes the events of a file if most of them are made up, and says whether they are.
    pub fn take<'a>(&mut self, text: &str, events: impl Iterator<Item = &'a str>) -> bool {
        let sketches = events.map(|event| serde_json::from_str::<Sketch>(event).ok());
        let Some(sketches) = sketches.collect::<Option<Vec<_>>>() else { return false };
        if 2 * sketches.iter().filter(|it| it.is_made_up()).count() <= sketches.len() {
            return false;
        }
        self.events.extend(sketches);
        if let Some(settings) = super::parse(text.trim(), '{') {
            self.settings = settings;
        }
        true
    }

    /// Writes the PDUs. Returns what the scenario calls each, and the states that it stores.
    pub fn write(
        mut self,
        spool: &mut Spool,
    ) -> Result<(Vec<(String, EventId)>, Stored), InputError> {
        let (mut names, mut stored) = (Vec::new(), Stored::default());
        let mut time = FIRST_TIME_MS - STEP_MS;
        for sketch in &mut self.events {
            time = *sketch.origin_server_ts.get_or_insert(time.saturating_add(STEP_MS));
        }
        let Some(mut mint) = self.mint()? else { return Ok((names, stored)) };
        for sketch in self.ancestors_first() {
            let pdu = mint.make(sketch)?;
            spool.push(pdu.to_json().as_bytes())?;
            names.push((sketch.event_id.clone(), pdu.id()));
        }
        for (at, state) in &self.settings.precalculated_state_after {
            let entries =
                state.iter().map(|name| stored.groups.number(mint.id(name), None)).collect();
            stored.states.insert(mint.id(at), StoredState::After(stored.groups.add_list(entries)));
        }
        Ok((names, stored))
    }

    fn mint(&self) -> Result<Option<Mint>, InputError> {
        let create = self.events.iter().find(|it| it.event_type == CREATE);
        let Some(first) = create.or(self.events.first()) else { return Ok(None) };
        let declared = create.and_then(|it| it.content.get("room_version")?.as_str());
        let version = declared.or(self.settings.room_version.as_deref()).unwrap_or("10").parse();
        let version = version.map_err(|error| first.unusable(error))?;
        let invented = || format!("!scenario:{}", server_of(&first.sender).unwrap_or_default());
        let room_id =
            first.room_id.clone().or(self.settings.room_id.clone()).unwrap_or_else(invented);
        Ok(Some(Mint { version, room_id, made: HashMap::new() }))
    }

    /// Each event once, the create event first. A cycle is cut where it closes.
    fn ancestors_first(&self) -> Vec<&Sketch> {
        let by_name: HashMap<_, _> = self.events.iter().map(|it| (&it.event_id, it)).collect();
        let creates = self.events.iter().filter(|it| it.event_type == CREATE);
        let mut stack = Vec::from_iter(creates.chain(&self.events).rev().map(|it| (it, false)));
        let (mut order, mut seen) = (Vec::new(), HashSet::new());
        while let Some((sketch, is_due)) = stack.pop() {
            if is_due {
                order.push(sketch);
            } else if seen.insert(&sketch.event_id) {
                stack.push((sketch, true));
                let parents = sketch.prev_events.iter().chain(&sketch.auth_events);
                stack.extend(parents.filter_map(|name| Some((*by_name.get(name)?, false))));
            }
        }
        order
    }
}

impl Mint {
    fn make(&mut self, sketch: &Sketch) -> Result<Pdu, InputError> {
        let mut content = sketch.content.clone();
        let is_create = sketch.event_type == CREATE && sketch.prev_events.is_empty();
        if is_create {
            content.entry("room_version").or_insert(self.version.as_str().into());
        }
        let depths = sketch.prev_events.iter().filter_map(|name| Some(self.made.get(name)?.1));
        // After a gap, the order of the file is all that tells which events are newer.
        let depth = depths.max().unwrap_or(self.made.len() as u64) + 1;
        // Scenarios that were written for an earlier room version cite the create event.
        let implied = EventId::from_room_id(&self.room_id);
        let cited = sketch.auth_events.iter().map(|name| self.id(name));
        let template = Template {
            room_id: self.room_id.clone(),
            sender: sketch.sender.clone(),
            event_type: sketch.event_type.clone(),
            state_key: sketch.state_key.clone(),
            content: Value::from(content).to_string(),
            prev_events: sketch.prev_events.iter().map(|name| self.id(name)).collect(),
            auth_events: cited.filter(|id| Some(*id) != implied).collect(),
            depth,
            origin_server_ts: sketch.origin_server_ts.unwrap_or_default(),
        };
        let pdu = template.build(self.version).map_err(|error| sketch.unusable(error))?;
        if is_create {
            self.room_id = pdu.room_id().into();
        }
        self.made.insert(sketch.event_id.clone(), (pdu.id(), depth));
        Ok(pdu)
    }

    /// The real ID of an event. One that the scenario lacks gets an ID that no event has.
    fn id(&self, name: &str) -> EventId {
        let made = self.made.get(name).map(|(id, _)| *id).or(name.parse().ok());
        made.unwrap_or_else(|| EventId::from_bytes(Sha256::digest(name).into()))
    }
}

impl Sketch {
    fn is_made_up(&self) -> bool {
        let mut cited = self.prev_events.iter().chain(&self.auth_events);
        self.hashes.is_none() || cited.any(|id| id.parse::<EventId>().is_err())
    }

    fn unusable(&self, error: roomstate_event::EventError) -> InputError {
        InputError::Scenario(self.event_id.clone(), error.to_string())
    }
}
