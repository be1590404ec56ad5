//! `ruma-state-res`, in this process.

use std::collections::HashMap;
use std::time::Instant;

use anyhow::{Context, Result};
use roomstate_event::{EventId, Pdu};
use ruma::events::TimelineEventType;
use ruma::state_res::utils::event_id_set::EventIdSet;
use ruma::state_res::{self, StateMap};
use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId, RoomId, RoomVersionId, UserId};
use serde_json::value::RawValue;

use super::{Merge, Timed};
use roomstate_testkit::graph::EventSet;

/// A borrowed ID spares ruma an allocation for each of its many clones.
type Id<'a> = &'a ruma::EventId;

pub(super) fn resolve(merge: &Merge) -> Result<Timed> {
    let version = RoomVersionId::try_from(merge.create.version().to_string())?;
    let rules = version.rules().context("ruma does not know the room version")?;
    let algorithm = rules.state_res.v2_rules().context("ruma would use state resolution v1")?;

    let mut ids = HashMap::new();
    for pdu in &merge.events {
        ids.insert(pdu.id(), OwnedEventId::try_from(pdu.id().to_string())?);
    }
    let mut events = HashMap::new();
    for pdu in &merge.events {
        events.insert(&*ids[&pdu.id()], Event::new(pdu, &ids)?);
    }
    let entry = |pdu: &&Pdu| {
        let state_key = pdu.state_key().unwrap_or_default().to_owned();
        ((pdu.event_type().into(), state_key), &*ids[&pdu.id()])
    };
    let states: Vec<StateMap<Id>> =
        merge.states.iter().map(|state| state.iter().map(entry).collect()).collect();
    let id_set = |set: &EventSet| set.iter().map(|id| &*ids[id]).collect::<EventIdSet<Id>>();
    let auth_chains = merge.auth_chains.iter().map(id_set).collect();
    let subgraph = std::cell::Cell::new(merge.subgraph.as_ref().map(id_set));

    let start = Instant::now();
    let state = state_res::resolve(
        &rules.authorization,
        algorithm,
        &states,
        auth_chains,
        |id| events.get(id),
        |_| subgraph.take(),
    )?;
    let elapsed = start.elapsed();

    let state = state.values().map(|id| id.as_str().parse()).collect::<Result<_, _>>()?;
    Ok(Timed { elapsed, state })
}

struct Event<'a> {
    id: Id<'a>,
    room_id: &'a RoomId,
    sender: &'a UserId,
    origin_server_ts: MilliSecondsSinceUnixEpoch,
    event_type: TimelineEventType,
    state_key: Option<&'a str>,
    content: &'a RawValue,
    prev_events: Vec<Id<'a>>,
    auth_events: Vec<Id<'a>>,
}

impl<'a> Event<'a> {
    fn new(pdu: &'a Pdu, ids: &'a HashMap<EventId, OwnedEventId>) -> Result<Event<'a>> {
        // The rules ask of `prev_events` only whether it is the create event alone.
        let sole_parent = Some(pdu.prev_events()).filter(|parents| parents.len() == 1);
        let known = |list: &[EventId]| list.iter().filter_map(|id| Some(&**ids.get(id)?)).collect();
        Ok(Event {
            id: &ids[&pdu.id()],
            room_id: pdu.room_id().try_into()?,
            sender: pdu.sender().try_into()?,
            origin_server_ts: MilliSecondsSinceUnixEpoch(pdu.origin_server_ts().try_into()?),
            event_type: pdu.event_type().into(),
            state_key: pdu.state_key(),
            content: serde_json::from_str(pdu.content())?,
            prev_events: known(sole_parent.unwrap_or_default()),
            auth_events: known(pdu.auth_events()),
        })
    }
}

impl<'a> state_res::Event for Event<'a> {
    type Id = Id<'a>;

    fn event_id(&self) -> &Id<'a> {
        &self.id
    }

    fn room_id(&self) -> Option<&RoomId> {
        Some(self.room_id)
    }

    fn sender(&self) -> &UserId {
        self.sender
    }

    fn origin_server_ts(&self) -> MilliSecondsSinceUnixEpoch {
        self.origin_server_ts
    }

    fn event_type(&self) -> &TimelineEventType {
        &self.event_type
    }

    fn content(&self) -> &RawValue {
        self.content
    }

    fn state_key(&self) -> Option<&str> {
        self.state_key
    }

    fn prev_events(&self) -> Box<dyn DoubleEndedIterator<Item = &Id<'a>> + '_> {
        Box::new(self.prev_events.iter())
    }

    fn auth_events(&self) -> Box<dyn DoubleEndedIterator<Item = &Id<'a>> + '_> {
        Box::new(self.auth_events.iter())
    }

    fn redacts(&self) -> Option<&Id<'a>> {
        None
    }

    fn rejected(&self) -> bool {
        false
    }
}
