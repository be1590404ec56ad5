//! A room's seals in pages, for finding where two rooms part.
//!
//! A seal covers the whole computation below it. So whoever has the same seals for a page's *tips*,
//! its events without a child in the page, has every event of the page, and agrees on them all.

use roomstate_event::EventId;
use roomstate_room::{Log, Position, Room, RoomView};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Events with their seals, ancestors first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SealPage {
    /// Pairs of an event ID and its seal.
    #[schema(value_type = Vec<Vec<String>>)]
    pub seals: Vec<(EventId, String)>,
}

impl SealPage {
    /// How many events a page covers at most.
    pub const EVENTS: usize = 16_384;

    /// The events at `positions`, as far as one page goes, or only the tips among them.
    pub fn of(room: &Room<impl Log>, positions: std::ops::Range<usize>, only_tips: bool) -> Self {
        let first = positions.start.min(room.len());
        let positions = first..positions.end.clamp(first, room.len().min(first + Self::EVENTS));
        let (first, positions) = (Position::new(first), positions.map(Position::new));
        let mut is_listed = vec![true; positions.len()];
        if only_tips {
            let parents = positions
                .clone()
                .filter(|&it| !room.is_assumed_at(it))
                .flat_map(|position| room.parents_at(position));
            parents.filter_map(|it| it.since(first)).for_each(|it| is_listed[it] = false);
        }
        let listed = positions
            .filter(|&position| is_listed[position - first] && !room.is_assumed_at(position));
        Self { seals: listed.map(|it| (room.id_at(it), room.seal_at(it).to_string())).collect() }
    }
}

/// The seal of each of these events that is resolved.
pub fn seals_of(room: &Room<impl Log>, ids: &[EventId]) -> Vec<Option<String>> {
    ids.iter().map(|id| Some(room.link(id)?.seal.to_string())).collect()
}

/// The type and state key of each of these events that is a resolved state event.
pub fn keys_of(room: &impl RoomView, ids: &[EventId]) -> Vec<Option<(String, String)>> {
    let history = room.events();
    let name = |id| {
        let (event_type, state_key) = history.names().name(history.key_at(history.find(id)?)?);
        Some((event_type.into(), state_key.into()))
    };
    ids.iter().map(name).collect()
}
