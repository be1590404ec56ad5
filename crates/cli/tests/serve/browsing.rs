//! What the inspector asks, against what the events themselves say.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_event::{EventId, Pdu, RoomVersion};
use roomstate_room::Position;
use roomstate_room::browse::{Filter, Scan, Search, Vicinity};
use roomstate_testkit::hostile;
use serde_json::{Value, json};

use crate::harness::{Node, resolve, room_path};

fn listed(list: &Value) -> Vec<EventId> {
    let events = list.as_array().unwrap().iter();
    events.map(|it| it["event_id"].as_str().unwrap().parse().unwrap()).collect()
}

fn children(events: &[Pdu], id: EventId) -> BTreeSet<EventId> {
    events.iter().filter(|it| it.prev_events().contains(&id)).map(Pdu::id).collect()
}

#[test]
fn a_search_gives_the_state_and_a_vicinity_the_nearest_events_in_slices_of_any_size() {
    for seed in 0..12 {
        let events = hostile::room(seed, RoomVersion::V12).pdus;
        let mut room = resolve(&events);
        for (event, budget) in events.iter().zip([1, 7, 1000].into_iter().cycle()) {
            let state = room.state_before(&event.id()).unwrap();
            let mut search = Search::new(state, String::new(), Filter::All, 0, usize::MAX);
            while !search.advance(&room, budget) {}
            let mut expected = room.state_ids(state);
            expected.sort_unstable();
            search.found.sort_unstable();
            assert_eq!(search.found, expected);

            let mut vicinity = Vicinity::of(&mut room, event.id(), 30).unwrap().unwrap();
            while !vicinity.advance(&room, budget) {}
            let spots = vicinity.spots(&mut room).unwrap();
            let shown: BTreeMap<_, _> = spots.iter().map(|it| (it.pdu.id(), it.children)).collect();
            assert!(shown.len() == spots.len() && shown.len() <= 30);
            let mut next_to = children(&events, event.id());
            next_to.extend(event.prev_events().iter().chain([&event.id()]));
            assert!(next_to.len() > 30 || next_to.iter().all(|id| shown.contains_key(id)));
            assert!(shown.iter().all(|(&id, &count)| count == children(&events, id).len()));
        }
    }
}

#[test]
fn pages_filters_and_landmarks_leave_nothing_out() {
    let hostile::HostileRoom { pdus, keys, .. } = hostile::room(3, RoomVersion::V11);
    let (node, mut room) = (Node::new().with_keys(&keys).started(), resolve(&pdus));
    node.save(&pdus);
    let ask = |rest: String| node.get(&room_path(pdus[0].room_id(), &rest));
    let at = room.heads()[0];
    let state = room.state_before(&at).map(|state| room.state(state)).unwrap();
    let check = |terms: &str, is_wanted: &dyn Fn(&str, &str) -> bool| {
        let (mut found, mut next) = (Vec::new(), json!(0));
        while !next.is_null() {
            let page = ask(format!("search?at={at}&limit=2&skip={next}&{terms}")).json;
            found.extend(listed(&page["entries"]));
            next = page["next"].clone();
        }
        let wanted = state.iter().filter(|(kind, key, _)| is_wanted(kind, key));
        let mut wanted: Vec<_> = wanted.map(|entry| entry.2).collect();
        found.sort_unstable();
        wanted.sort_unstable();
        assert!(!wanted.is_empty() && found == wanted, "{terms}");
    };
    check("", &|_, _| true);
    check("only=settings", &|kind, _| kind != "m.room.member");
    check("text=%40", &|_, key| key.contains('@'));
    check("text=power", &|kind, _| kind.contains("power"));

    let rejected = (0..room.len()).filter(|&it| room.verdict_at(Position::new(it)).is_err());
    let rejected: BTreeSet<_> =
        rejected.map(|it| room.id_at(Position::new(it)).to_string()).collect();
    let (mut found, mut from) = (BTreeSet::new(), pdus[0].id().to_string());
    while let Some(at) =
        ask(format!("graph?at={from}&seek=rejected&newer=true")).json["at"].as_str()
    {
        from = at.into();
        found.insert(from.clone());
    }
    assert!(!found.is_empty() && found == rejected);
}

#[test]
fn the_graph_has_events_that_wait_and_what_they_wait_for() {
    let hostile::HostileRoom { pdus, keys, .. } = hostile::room(3, RoomVersion::V12);
    let waiting = pdus.iter().rfind(|it| !it.prev_events().is_empty()).unwrap();
    let withheld = waiting.prev_events()[0];
    let node = Node::new().with_keys(&keys).started();
    node.try_save(pdus.iter().filter(|it| it.id() != withheld)).unwrap();
    let ask = |rest: String| node.get(&room_path(pdus[0].room_id(), &rest));
    let graph = ask(format!("graph?at={}", waiting.id())).json;
    let place = listed(&graph["events"]).iter().position(|id| *id == waiting.id()).unwrap();
    let shown = &graph["events"][place];
    assert_eq!(shown["status"], "not_yet_resolvable");
    assert!(shown["missing"].as_array().unwrap().contains(&json!(withheld)));
    assert_eq!(ask("graph?seek=waiting".into()).status, 200);
    let count = ask("graph?limit=1".into()).json["waiting"].take();
    assert!(count.as_u64() > Some(0) && count == ask("state".into()).json["waiting"], "{count}");
    ask(format!("graph?at={withheld}")).assert_error(404, "M_NOT_FOUND");
}
