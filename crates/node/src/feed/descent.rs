//! Which events some heads lead to.

use roomstate_event::EventId;
use roomstate_protocol::feed::AncestorCache;
use roomstate_protocol::parents::Ancestors;

use crate::LiveRoom;

/// Some events and all their ancestors by `prev_events`. Unknown IDs are passed over.
pub(super) fn ancestors(room: &mut LiveRoom, of: &[EventId]) -> Ancestors {
    let (cache, room) = room.slot::<AncestorCache>();
    let tips = Vec::from_iter(of.iter().filter_map(|id| room.position(id)));
    cache.ancestors(&tips, |event| room.prev_events_at(event))
}

/// For each of some events, whether it is among `of` or their ancestors.
pub(super) fn are_ancestors(room: &mut LiveRoom, events: &[EventId], of: &[EventId]) -> Vec<bool> {
    let (cache, room) = room.slot::<AncestorCache>();
    let tips = Vec::from_iter(of.iter().filter_map(|id| room.position(id)));
    let events = Vec::from_iter(events.iter().map(|id| room.position(id)));
    let known = events.iter().flatten().copied();
    let ancestors = cache.ancestors_among(known, &tips, |event| room.prev_events_at(event));
    events.iter().map(|event| event.is_some_and(|it| ancestors.contains(it))).collect()
}
