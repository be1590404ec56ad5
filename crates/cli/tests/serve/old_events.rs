//! A member reads events from before its join as a resident does, whatever the resident that it asks first gives it.

use roomstate_certificate::marks::Listed;
use roomstate_certificate::{Hash, RoomRef};
use roomstate_protocol::feed::updates::Events;
use serde_json::{Value, json};

use crate::harness::{Node, eventually};
use crate::rogue::{Cast, room_of};

/// A member that has joined through the rogue, and has two honest witnesses.
fn member_of(cast: &Cast) -> Node {
    let member = cast.newcomer(&[&cast.honest[0].name, &cast.honest[1].name], 2);
    cast.join(&member, &[&cast.rogues[0].name], "verified");
    eventually(|| member.get(&cast.path("state")).status == 200);
    member
}

/// All that scrolling back gives of the generated events, in the order of their IDs.
fn history(cast: &Cast, node: &Node) -> Vec<Value> {
    let (mut events, mut from) = (Vec::new(), Some(String::new()));
    while let Some(query) = from {
        let page = node.get(&cast.path(&format!("messages?all=true&limit=40{query}")));
        assert_eq!((page.status, &page.json["limited"]), (200, &json!(false)), "{}", page.json);
        let fields = |it: &Value| json!([it["event_id"], it["status"], it["state_hash"]]);
        events.extend(page.json["events"].as_array().unwrap().iter().map(fields));
        from = page.json["next"].as_str().map(|token| format!("&from={token}"));
    }
    events.retain(|it| cast.room.events.iter().any(|event| it[0] == event.id().to_string()));
    events.sort_by_key(Value::to_string);
    events
}

#[test]
fn a_resident_cannot_change_what_scrolling_back_gives() {
    let cast = Cast::new(room_of(20), 2, &[None]);
    let truth = history(&cast, &cast.honest[0]);
    assert_eq!(truth.len(), cast.room.events.len());
    let lies: [fn(&mut Events); 5] = [
        |events| events.0[0].1 = Hash([7; 32]),
        |events| events.0.iter_mut().for_each(|it| it.1 = Listed::bare(it.0.id()).state_hash),
        |events| events.0.reverse(),
        |events| events.0.push(events.0[0].clone()),
        |events| events.0.clear(),
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let (member, rogue) = (member_of(&cast), &cast.rogues[0]);
        let room = RoomRef::of(&cast.room.events[0]);
        rogue.script.start_over();
        rogue.on("events", move |exchange| {
            let room = room.clone();
            exchange.changed(async move |bytes| {
                let mut events = Events::from_bytes(bytes, &room).unwrap();
                lie(&mut events);
                *bytes = events.to_bytes();
            })
        });
        assert_eq!(history(&cast, &member), truth, "lie {number}");
        assert!(!rogue.script.asked("events").is_empty(), "lie {number} was not told");
    }
}

#[test]
fn a_resident_cannot_change_the_state_at_an_event_or_withhold_it() {
    let cast = Cast::new(room_of(20), 2, &[None]);
    let lies: [fn(&mut Vec<u8>); 2] = [|bytes| bytes[40] ^= 1, |bytes| *bytes = vec![0]];
    for lie in lies {
        let (member, rogue) = (member_of(&cast), &cast.rogues[0]);
        rogue.script.start_over();
        rogue.on("records", move |exchange| exchange.changed(async move |bytes| lie(bytes)));
        let path = cast.path(&format!("state/{}", cast.lie_at()));
        let (given, truth) = (member.get(&path).json, cast.honest[0].get(&path).json);
        for field in ["status", "state_hash", "entries", "seal"] {
            assert_eq!(given[field], truth[field], "{given}");
        }
        assert!(given["basis"] == "witnesses" && !rogue.script.asked("records").is_empty());
    }
}
