//! A [`Room`] against the [`Reference`], and against plain walks of the graph.

use std::collections::BTreeSet;

use crate::reference::{Reference, StateMap, Variant};
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{state_hash, state_path};
use roomstate_room::{Algorithm, Answer, MemoryLog, Resolved, Room, StateId};

/// A room in memory.
pub type TestRoom = Room<MemoryLog>;

/// The room of these events, inserted as they are ordered.
pub fn room_of(events: &[Pdu]) -> TestRoom {
    room_with(Algorithm::default(), events)
}

/// The same, with every merge resolved by `algorithm`.
pub fn room_with(algorithm: Algorithm, events: &[Pdu]) -> TestRoom {
    let mut room = Room::create(events[0].clone(), MemoryLog::default()).unwrap();
    room.set_algorithm(algorithm);
    for event in &events[1..] {
        room.insert(event).unwrap();
    }
    room
}

/// The answer at an event, which must be resolved.
pub fn resolved(room: &mut TestRoom, id: &EventId) -> Resolved {
    match room.answer(id).unwrap() {
        Answer::Resolved(resolved) => resolved,
        other => panic!("{id} is {other:?}"),
    }
}

/// A state, in the form that the reference gives.
pub fn spelled_out(room: &mut TestRoom, state: StateId) -> StateMap {
    room.state(state).into_iter().map(|(event_type, key, id)| ((event_type, key), id)).collect()
}

/// How the two differ at an event, if they do.
pub fn difference(room: &mut TestRoom, reference: &Reference, id: &EventId) -> Option<String> {
    let before = room.state_before(id).unwrap();
    let ours = (resolved(room, id).verdict, spelled_out(room, before));
    let theirs = (reference.verdict(id), reference.state_before(id));
    (ours != theirs).then(|| {
        let keys: BTreeSet<_> = ours.1.keys().chain(theirs.1.keys()).collect();
        let entries = keys.into_iter().map(|key| (key, ours.1.get(key), theirs.1.get(key)));
        let entries: Vec<_> = entries.filter(|(_, ours, theirs)| ours != theirs).collect();
        format!("{:?}, not {:?}, at {id}; entries (ours, theirs): {entries:?}", ours.0, theirs.0)
    })
}

/// Verdict, state and state hash at every event, then the heads and what they resolve to.
pub fn assert_agrees(room: &mut TestRoom, events: &[Pdu], name: &str) {
    let reference = Reference::of(events, Variant::Right);
    for (number, id) in events.iter().map(Pdu::id).enumerate() {
        assert_eq!(difference(room, &reference, &id), None, "{name}, event {number}");

        let (answer, state) = (resolved(room, &id), reference.state_before(&id));
        let leaves = state.iter().map(|((event_type, key), id)| (state_path(event_type, key), *id));
        let from_scratch = (state_hash(leaves), state.len() as u64);
        assert_eq!((answer.state_hash, answer.entries), from_scratch, "{name}, event {number}");
    }

    let heads = heads(events, &reference);
    assert_eq!(room.heads(), heads, "{name}");
    let (current, expected) = (room.state_after(&heads).unwrap(), reference.state_after(&heads));
    assert_eq!(spelled_out(room, current), expected, "{name}");
    let chain = auth_chain(events, expected.into_values().collect());
    assert_eq!(BTreeSet::from_iter(room.detach_state(current).auth_chain()), chain, "{name}");
}

/// The accepted events without an accepted descendant.
fn heads(events: &[Pdu], reference: &Reference) -> Vec<EventId> {
    let (mut heads, mut covered) = (BTreeSet::new(), BTreeSet::<EventId>::new());
    for event in events.iter().rev() {
        let (id, accepted) = (event.id(), reference.verdict(&event.id()).is_ok());
        if accepted && !covered.contains(&id) {
            heads.insert(id);
        }
        if accepted || covered.contains(&id) {
            covered.extend(event.prev_events());
        }
    }
    heads.into_iter().collect()
}

fn auth_chain(events: &[Pdu], state: BTreeSet<EventId>) -> BTreeSet<EventId> {
    let mut chain = BTreeSet::new();
    for event in events[1..].iter().rev() {
        if state.contains(&event.id()) || chain.contains(&event.id()) {
            chain.extend(event.auth_events());
            chain.extend(event.version().room_id_is_create_id().then(|| events[0].id()));
        }
    }
    chain
}
