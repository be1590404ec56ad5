//! A stuck resident offers no join, and the server that wants one may have what it lacks.

use roomstate_event::EventId;
use roomstate_node::sync::chunk::unpack;
use serde_json::json;

use crate::abusing::Member;
use crate::catching_up::{wipe, with_key_outside};
use crate::converging::is_stuck;
use crate::harness::{Node, eventually, room_path};
use crate::replicating::{create, has, join, say};

#[test]
fn an_emptied_server_joins_again_although_it_alone_has_what_its_contact_is_stuck_for() {
    let (host, mut node) = (Node::new().started(), with_key_outside(Node::new()).started());
    let room_id = create(&host, "public");
    let eve = Member::of(&host, &room_id);
    join(&node, &room_id, &host);
    let sent = say(&node, &room_id);
    eventually(|| has(&host, &room_id, &sent));
    wipe(&mut node);
    node.start();

    let first = eve.message(vec![eve.join.id()]);
    let second = eve.message(vec![first.id()]);
    let third = eve.message(vec![second.id()]);
    let words = room_path(&room_id, &format!("events/{}", first.id()));
    node.save(&[first, second]);
    host.save(std::slice::from_ref(&third));
    eventually(|| is_stuck(&host));

    let request = json!({"user": node.user("ada"), "via": [host.name], "until": "resident"});
    eventually(|| node.in_room(&room_id, "join", request.clone()).status == 200);
    eventually(|| [&host, &node].iter().all(|it| it.state_at(&third).status == 200));
    eventually(|| {
        [&host, &node].iter().all(|it| it.get(&words).json["content"]["body"].is_string())
    });
}

#[test]
fn posted_events_of_a_room_that_is_not_held_go_only_to_the_operator_s_contacts() {
    let (host, node) = (Node::new().started(), Node::new().started());
    let room_id = create(&host, "public");
    let [named, other] = [(); 2].map(|()| Member::of(&host, &room_id));
    let event = other.message(vec![other.join.id()]);
    node.save(std::slice::from_ref(&event));
    let fetch = |asker: &Member, id: EventId| {
        let request = asker.stranger.client.post(&node.name, room_path(&room_id, "packed"));
        request.bytes(id.as_bytes().to_vec())
    };
    let refusal = |asker: &Member| asker.stranger.refusal(fetch(asker, event.id())).unwrap();
    assert!(refusal(&named).contains("M_NOT_FOUND"));

    let request = json!({"user": node.user("ada"), "via": [named.stranger.name]});
    assert_ne!(node.in_room(&room_id, "join", request).status, 200);
    let chunk = named.stranger.fetch(fetch(&named, event.id())).unwrap();
    let copy = unpack(&chunk, event.version(), &event.room_id().into()).unwrap().remove(0);
    assert_eq!((copy.id(), copy.content()), (event.id(), "{}"));
    assert!(named.stranger.fetch(fetch(&named, other.join.id())).unwrap().is_empty());
    assert!(refusal(&other).contains("M_NOT_FOUND"));
}
