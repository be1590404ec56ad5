//! A stuck resident offers no join, and the server that wants one may have what it lacks.

use std::time::{Duration, Instant};

use roomstate_event::{EventId, RoomVersion};
use roomstate_federation::now_ms;
use roomstate_node::sync::chunk::unpack;
use roomstate_protocol::Timers;
use roomstate_testkit::line::{Flaw, Line};
use serde_json::json;

use crate::abusing::Member;
use crate::catching_up::{wipe, with_key_outside};
use crate::converging::is_stuck;
use crate::harness::{Node, eventually, room_path};
use crate::replicating::{create, has, join, say};
use crate::source::Source;

#[test]
fn a_resident_offers_no_old_parents_once_its_matrix_contact_has_sent_an_event_beyond_a_gap() {
    let (node, source) = beside_a_matrix_contact();
    source.make(Flaw::Purged);
    source.say_to(&node);
    assert_eq!(parents_offered(&node, &source), Err("503 M_UNKNOWN".into()));
}

#[test]
fn a_resident_makes_no_event_of_any_kind_until_it_has_what_its_matrix_contact_has_sent() {
    let (node, source) = beside_a_matrix_contact();
    source.make(Flaw::Purged);
    source.say_to(&node);
    let (ada, guest) = (node.user("ada"), format!("@guest:{}", source.server.name));
    let message = json!({"sender": ada, "type": "m.room.message", "content": {}});
    let membership = |user: &str, membership: &str| json!({"sender": ada, "type": "m.room.member", "state_key": user, "content": {"membership": membership}});
    for mut event in [message.clone(), membership(&ada, "leave"), membership(&guest, "invite")] {
        for _ in ["without a transaction", "with one"] {
            let reply = node.in_room(&source.room_id, "send", event.clone());
            assert_eq!(reply.status, 503, "{event}");
            assert!(reply.json["error"].as_str().unwrap().contains("assume.from"), "{event}");
            event["txn_id"] = rand::random::<u64>().to_string().into();
        }
    }
    let events = source.holder().line.events.clone();
    node.save(&events);
    eventually(|| node.in_room(&source.room_id, "send", message.clone()).status == 200);
}

#[test]
fn a_restarted_resident_asks_its_matrix_contact_before_it_offers_parents() {
    let (mut node, source) = beside_a_matrix_contact();
    node.kill();
    let missed = source.say();
    source.holder().page_time = Duration::from_secs(1);
    let began = Instant::now();
    node.start();
    let mut parents = Err(String::new());
    eventually(|| {
        parents = parents_offered(&node, &source);
        parents.is_ok()
    });
    let may_have_given_up = began.elapsed() >= Timers::DEFAULT.sync.posted_patience;
    assert!(parents == Ok(vec![missed.id()]) || may_have_given_up, "{parents:?}");

    eventually(|| node.state_at(&missed).status == 200);
    node.kill();
    source.holder().refused = "make_leave";
    node.start();
    eventually(|| parents_offered(&node, &source) == Ok(vec![missed.id()]));
}

fn beside_a_matrix_contact() -> (Node, Source) {
    let (node, mut source) = (Node::new().started(), Source::new());
    source.holder().line = Line::found(RoomVersion::V12, source.key(), now_ms() - 1000);
    source.room_id = source.last().room_id().into();
    let request =
        json!({"user": node.user("ada"), "via": [source.server.name], "until": "resident"});
    assert_eq!(node.in_room(&source.room_id, "join", request).status, 200);
    eventually(|| node.get(&room_path(&source.room_id, "state")).json["caught_up"] == true);
    (node, source)
}

fn parents_offered(node: &Node, source: &Source) -> Result<Vec<EventId>, String> {
    let user = format!("@new:{}", source.server.name);
    source.server.make_join(node, &source.room_id, &user).map(|it| it.prev_events().to_vec())
}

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
