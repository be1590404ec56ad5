//! Servers that try to leave us more work, or make us hold more memory, than they have paid for.

use std::time::Duration;

use roomstate_event::{EventId, Pdu};
use serde_json::json;

use crate::abusing::{Member, export, room_with_an_ancient_member, send};
use crate::harness::{Node, eventually};
use crate::replicating::say;
use crate::rogue::{Cast, room_of};

/// A line of merges with an ancient parent, each with a plain child.
fn ancient_merges(eve: &Member, mut last: EventId, count: usize) -> Vec<Pdu> {
    let next = |number| {
        let ancient = (number % 2 == 0).then(|| eve.join.id());
        let event = eve.message([last].into_iter().chain(ancient).collect());
        last = event.id();
        event
    };
    (0..2 * count).map(next).collect()
}

#[test]
fn no_event_builds_on_the_child_of_an_ancient_merge() {
    let mut node = Node::new().with("--set", "limits.ancient_entries=20").started();
    let (room_id, eve, mut head) = room_with_an_ancient_member(&node);
    let events = ancient_merges(&eve, head, 1);
    send(&eve.stranger, &node, &events).unwrap();
    eventually(|| node.state_at(&events[1]).status == 200);
    for _ in 0..2 {
        assert_eq!(say(&node, &room_id).status, 200);
        let said = export(&node, &room_id).pop().unwrap();
        assert_eq!(said.prev_events(), [head]);
        head = said.id();
        node.kill();
        node.start();
        node.wait_until_ready();
    }
}

#[test]
fn only_a_few_seconds_of_merges_can_be_left_waiting_and_the_others_get_in_later() {
    let node = Node::new().with("--set", "limits.ancient_entries=20").started();
    let (room_id, eve, head) = room_with_an_ancient_member(&node);
    // Nothing is worked out before this comes, however slowly the others do.
    let trigger = eve.message(vec![head]);
    let events = ancient_merges(&eve, trigger.id(), 600);
    let refusal = events.chunks(50).find_map(|part| send(&eve.stranger, &node, part).err());
    assert_eq!(refusal.as_deref(), Some("429 M_LIMIT_EXCEEDED"));

    send(&eve.stranger, &node, &[trigger]).unwrap();
    let present = || node.get(&crate::harness::room_path(&room_id, "state?inline=false")).json;
    eventually(|| present()["waiting"] == 0);
    for part in events.chunks(50) {
        eventually(|| send(&eve.stranger, &node, part).is_ok());
    }
    eventually(|| node.state_at(&events[events.len() - 1]).status == 200);
}

#[test]
fn a_room_that_is_catching_up_spends_no_time_on_merges_that_it_does_not_need_for_that() {
    let mut nodes = Node::replicas()
        .map(|it| it.with("--set", "limits.ancient_entries=20").with("--set", "copies=0"));
    for node in &mut nodes {
        node.kill();
        node.start();
    }
    nodes.iter().for_each(Node::wait_until_ready);
    let [first, second] = &mut nodes;
    let (_, eve, head) = room_with_an_ancient_member(first);
    let events = ancient_merges(&eve, head, 1);
    second.kill();
    first.kill();
    first.start();
    eventually(|| send(&eve.stranger, first, &events).is_ok());
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(first.state_at(&events[0]).status, 503);

    second.start();
    eventually(|| first.state_at(&events[1]).status == 200);
}

#[test]
fn a_history_is_given_up_when_its_check_takes_too_much_memory() {
    let cast = Cast::new(room_of(5000), 1, &[]);
    let via = [&cast.honest[0].name];
    let [small, enough] = [1, 8].map(|mib| {
        let node = Node::new().with("--set", &format!("limits.history_check_mib={mib}"));
        node.with_keys(&cast.room.servers.keys()).started()
    });
    let refusal = cast.ask_to_join(&small, &via, "verified").json;
    assert!(refusal["error"].as_str().unwrap().contains("history_check_mib"), "{refusal}");
    assert_eq!(cast.join(&enough, &via, "verified")["basis"], json!("history"));
}
