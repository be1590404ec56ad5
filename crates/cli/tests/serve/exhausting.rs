//! Servers that try to leave us more work, or make us hold more memory, than they have paid for.

use std::sync::Arc;
use std::time::Duration;

use axum::routing::post;
use axum::{Json, Router};
use futures::FutureExt;
use parking_lot::Mutex;
use roomstate_event::codec::Write;
use roomstate_event::{EventId, Pdu, RoomVersion, SigningKey, Template};
use roomstate_federation::{Gossip, KeyDocument, Validation, escape};
use roomstate_node::sync::chunk::Packer;
use roomstate_protocol::Timers;
use roomstate_protocol::keys::RetiredKey;
use serde_json::json;

use crate::abusing::{
    ancient_merges, builds_on, export, room_with_an_ancient_member, send, send_until_resolved,
};
use crate::admitting::holds;
use crate::attacker::Attacker;
use crate::federating::metric;
use crate::harness::{Node, Reply, eventually, room_path};
use crate::replicating::say;
use crate::rogue::{Cast, room_of};
use crate::strangers::Stranger;

#[test]
fn no_event_builds_on_the_child_of_a_supply_of_ancient_merges() {
    let mut node = Node::new().with("--set", "limits.ancient_entries=20").started();
    let (room_id, eve, head) = room_with_an_ancient_member(&node);
    let events = ancient_merges(&eve, head, 60);
    send_until_resolved(&eve.stranger, &node, &events);
    for _ in 0..2 {
        assert!(!builds_on(&node, &room_id, "ada", events[60].id()));
        node.kill();
        node.start();
        node.wait_until_ready();
    }
}

/// A Synapse builds on every merge, and its events are excluded with those.
#[test]
fn what_a_moderator_builds_on_a_supply_of_merges_is_shown_and_its_ban_is_built_on() {
    let node = Node::new().with("--set", "limits.ancient_entries=20").started();
    let (room_id, eve, _) = room_with_an_ancient_member(&node);
    let moderator = Attacker::new(&room_id);
    let join = moderator.join(&node);
    let levels = json!({"sender": node.user("ada"), "type": "m.room.power_levels", "state_key": "",
        "content": {"users": {moderator.user(): 50}}});
    let id_in = |mut reply: Reply| reply.json["event_id"].take().as_str().unwrap().parse().unwrap();
    let levels: EventId = id_in(node.in_room(&room_id, "send", levels));
    let set = |event_type: &str, state_key: &str, parent: &Pdu, auth: &[EventId]| {
        moderator.sign(Template {
            event_type: event_type.into(),
            state_key: Some(state_key.into()),
            content: r#"{"membership":"ban"}"#.into(),
            ..moderator.draft(&[parent.id()], &[&[levels, join.id()], auth].concat(), 0)
        })
    };
    let has = |event: &Pdu, at: &str| {
        let (event_type, key) = (event.event_type(), event.state_key().unwrap());
        let query = format!("entry?type={event_type}&state_key={key}&inline=false{at}");
        node.get(&room_path(&room_id, &query)).json["entry"] == json!(event.id())
    };
    let is_built_on = |event: &Pdu| has(event, &format!("&at={}", id_in(say(&node, &room_id))));

    let merges = ancient_merges(&eve, levels, 60);
    send_until_resolved(&eve.stranger, &node, &merges);
    let topic = set("m.room.topic", "", &merges[119], &[]);
    moderator.send_all(&node, std::slice::from_ref(&topic));
    eventually(|| has(&topic, ""));
    assert!(!is_built_on(&topic));
    let ban = set("m.room.member", eve.join.sender(), &topic, &[eve.join.id()]);
    moderator.send_all(&node, std::slice::from_ref(&ban));
    eventually(|| is_built_on(&ban));
    assert!(is_built_on(&topic));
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
    let present = || node.get(&room_path(&room_id, "state?inline=false")).json;
    eventually(|| present()["waiting"] == 0);
    for part in events.chunks(50) {
        eventually(|| send(&eve.stranger, &node, part).is_ok());
    }
    eventually(|| node.state_at(&events[events.len() - 1]).status == 200);
}

/// The room of an ancient member, a second member that hands out events, and that one's join.
fn room_with_a_far_parent(node: &Node) -> (String, Attacker, Pdu, Pdu) {
    let (room_id, eve, _) = room_with_an_ancient_member(node);
    let member = Attacker::new(&room_id);
    let join = member.join(node);
    (room_id, member, join, eve.message(vec![eve.join.id()]))
}

/// A line of merges that all cite `far`.
fn merges_with(far: &Pdu, member: &Attacker, join: &Pdu, count: usize) -> Vec<Pdu> {
    let mut last = join.id();
    let next = |_| {
        let merge = member.message(&[last, far.id()], join, 0);
        last = merge.id();
        merge
    };
    (0..count).map(next).collect()
}

/// How many events are acknowledged, until one is refused.
fn acknowledged(member: &Attacker, node: &Node, events: &[Pdu]) -> usize {
    events.chunks(1).take_while(|one| send(&member.server, node, one).is_ok()).count()
}

#[test]
fn merges_that_come_before_their_far_parent_are_acknowledged_only_up_to_the_limit() {
    let mut node = Node::new().with("--set", "limits.ancient_entries=20").started();
    let (_, member, join, far) = room_with_a_far_parent(&node);
    let merges = merges_with(&far, &member, &join, 600);
    // Neither sending them again nor a restart gets the others acknowledged.
    for _ in 0..2 {
        assert_eq!([(); 2].map(|()| acknowledged(&member, &node, &merges)), [2; 2]);
        node.kill();
        node.start();
        node.wait_until_ready();
    }
    member.send_all(&node, &[far]);
    eventually(|| holds(&node, &merges[1]));
    member.send_all(&node, &merges);
    eventually(|| holds(&node, &merges[599]));
}

/// Nothing tells how old their parents will be when the auth event comes, nor how large the room.
#[test]
fn events_with_one_parent_are_acknowledged_or_parked_only_up_to_the_limit() {
    let mut node = Node::new().started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let member = Attacker::new(&room_id);
    let (join, late) = (member.join(&node), member.make_join(&node));
    let unpublished = SigningKey::from_seed(&member.server.name, "later", [1; 32]);
    let parked = |_| member.draft(&[join.id()], &[join.id()], 0).build(RoomVersion::V12).unwrap();
    let parked = Vec::from_iter((0..600).map(parked).map(|it| it.sign(&unpublished)));
    assert_eq!(acknowledged(&member, &node, &parked), 512);

    let waiting = Vec::from_iter((0..600).map(|_| member.message(&[join.id()], &late, 0)));
    for _ in 0..2 {
        assert_eq!(acknowledged(&member, &node, &waiting), 512);
        node.kill();
        node.start();
        node.wait_until_ready();
    }
    member.send_all(&node, &[late]);
    eventually(|| waiting[..512].iter().all(|it| holds(&node, it)));
    member.send_all(&node, &waiting);
    eventually(|| waiting.iter().all(|it| holds(&node, it)));
}

/// One user's joins, each of which replaces the last. All their states have the same size.
fn repeated_joins(member: &Attacker, first: &Pdu, count: usize) -> Vec<Pdu> {
    let mut last = first.id();
    let next = |_| {
        let join = member.sign(Template {
            event_type: "m.room.member".into(),
            state_key: Some(member.user()),
            content: first.content().into(),
            ..member.draft(&[last], &[first.auth_events(), &[last]].concat(), 0)
        });
        last = join.id();
        join
    };
    (0..count).map(next).collect()
}

#[test]
fn merges_that_lack_an_auth_event_count_as_all_state_events_however_small_the_state() {
    let node = Node::new().started();
    let member = Attacker::new(&node.create_room(json!({"creator": node.user("ada")})));
    let joins = repeated_joins(&member, &member.join(&node), 4000);
    crate::federating::import(&node, &joins);
    eventually(|| holds(&node, &joins[3999]));
    let late = member.make_join(&node);
    let merge = |_| member.message(&[joins[0].id(), joins[3999].id()], &late, 0);
    assert_eq!(acknowledged(&member, &node, &Vec::from_iter((0..600).map(merge))), 131);
}

#[test]
fn merges_of_unknown_parents_count_as_large_however_small_the_room_is_so_far() {
    let node = Node::new().started();
    let member = Attacker::new(&node.create_room(json!({"creator": node.user("ada")})));
    let join = member.join(&node);
    let merges = merges_with(&member.message(&[join.id()], &join, 0), &member, &join, 600);
    assert_eq!(acknowledged(&member, &node, &merges), 2);
}

/// With a second's rest after each, these would keep the state changing for over six minutes.
#[test]
fn merges_that_nothing_cites_are_worked_out_without_a_rest_once_they_are_acknowledged() {
    let node = Node::new().with("--set", "limits.ancient_entries=20").started();
    let (room_id, eve, head) = room_with_an_ancient_member(&node);
    let old = export(&node, &room_id).split_off(10);
    let merges = Vec::from_iter(old[..400].iter().map(|it| eve.message(vec![it.id(), head])));
    merges.chunks(50).for_each(|part| drop(send(&eve.stranger, &node, part).unwrap()));
    eventually(|| node.get(&room_path(&room_id, "state?inline=false")).json["waiting"] == 0);
}

#[test]
fn merges_are_parked_only_up_to_the_limit() {
    let node = Node::new().with("--set", "limits.ancient_entries=20").started();
    let (_, member, join, far) = room_with_a_far_parent(&node);
    let unpublished = SigningKey::from_seed(&member.server.name, "later", [1; 32]);
    let merge = |_| member.draft(&[join.id(), far.id()], &[join.id()], 0).build(RoomVersion::V12);
    let merges = Vec::from_iter((0..600).map(|number| merge(number).unwrap().sign(&unpublished)));
    assert_eq!(acknowledged(&member, &node, &merges), 2);
}

#[test]
fn fetched_merges_whose_far_parent_comes_last_go_on_only_while_somebody_has_them() {
    let node = Node::new().with("--set", "limits.ancient_entries=20").started();
    let (room_id, member, join, far) = room_with_a_far_parent(&node);
    let merges = merges_with(&far, &member, &join, 2200);
    let bait = member.message(&[merges[2199].id()], &join, 0);
    let missing = || node.state_at(&bait).json["missing"].take();
    member.offer_ancestors(&merges);
    member.send_all(&node, std::slice::from_ref(&bait));
    eventually(|| missing() == json!([far.id()]));

    member.offer_ancestors(&[]);
    std::thread::sleep(Timers::DEFAULT.admission.deliverer_gone);
    node.save(&[far]);
    eventually(|| holds(&node, &bait) || missing()[0].is_string());
    assert!(!holds(&node, &bait));
    member.offer_ancestors(&merges);
    // Each question about the bait would have the room read all that still waits, between any two merges.
    let waiting = || node.get(&room_path(&room_id, "state?inline=false")).json["waiting"].take();
    eventually(|| waiting() == 0 && holds(&node, &bait));
}

#[test]
fn nobody_builds_on_a_steady_supply_of_large_merges() {
    let cast = Cast::new(room_of(30_000), 1, &[]);
    let (node, room_id) = (&cast.honest[0], &cast.room.manifest.room_id);
    let [member, relay] = [(); 2].map(|()| Attacker::new(room_id));
    let [_, join] = [&relay, &member].map(|it| it.join(node));
    let user = json!({"user_id": node.user("ada"), "membership": "join"});
    assert_eq!(node.in_room(room_id, "membership", user).status, 200);
    // None is ancient, and they are too far apart for one merge to be like the last.
    let old = [0, 1, 2, 3, 4].map(|it| cast.room.events[100 + 6000 * it].id());
    let (mut last, mut subsets) = (join.clone(), (1..32).cycle());
    let mut is_built_on = |merges| {
        for subset in subsets.by_ref().take(merges) {
            let far = (0..5).filter(|bit| subset >> bit & 1 == 1).map(|bit| old[bit]);
            let merge = member.message(&Vec::from_iter(far.chain([last.id()])), &join, 0);
            last = member.message(&[merge.id()], &join, 0);
            relay.send_all(node, &[merge, last.clone()]);
        }
        eventually(|| holds(node, &last));
        let said = say(node, room_id).json["event_id"].take();
        let said = node.get(&cast.path(&format!("events/{}", said.as_str().unwrap())));
        String::from_utf8(said.bytes).unwrap().contains(&last.id().to_string())
    };
    assert!(is_built_on(1));
    eventually(|| !is_built_on(20));
}

/// A room in which merges are large but not ancient, with one resident that has a user.
struct LargeRoom(Cast);

impl LargeRoom {
    fn new() -> Self {
        let cast = Cast::new(room_of(30_000), 1, &[]);
        let user = json!({"user_id": cast.honest[0].user("ada"), "membership": "join"});
        let reply = cast.honest[0].in_room(&cast.room.manifest.room_id, "membership", user);
        assert_eq!(reply.status, 200);
        Self(cast)
    }

    fn member(&self) -> (Attacker, Pdu) {
        let member = Attacker::new(&self.0.room.manifest.room_id);
        let join = member.join(&self.0.honest[0]);
        (member, join)
    }

    /// A new event of the resident's user.
    fn say(&self) -> EventId {
        let said = say(&self.0.honest[0], &self.0.room.manifest.room_id).json["event_id"].take();
        serde_json::from_value(said).unwrap()
    }

    /// The present, and some of five old events that are far from each other.
    fn far_parents(&self, number: usize, present: EventId) -> Vec<EventId> {
        let far = (0..5).filter(|bit| (1 + number % 31) >> bit & 1 == 1);
        far.map(|bit| self.0.room.events[100 + 6000 * bit].id()).chain([present]).collect()
    }

    /// Delivers merges with a child each, and says whether the resident builds on any of them.
    fn builds_on(&self, merges: &[Pdu], (member, join): &(Attacker, Pdu)) -> bool {
        let children = Vec::from_iter(merges.iter().map(|it| member.message(&[it.id()], join, 0)));
        let node = &self.0.honest[0];
        member.send_all(node, &[merges, &children].concat());
        eventually(|| children.iter().all(|child| holds(node, child)));
        let said = node.get(&self.0.path(&format!("events/{}", self.say())));
        let said = String::from_utf8(said.bytes).unwrap();
        children.iter().any(|child| said.contains(&child.id().to_string()))
    }

    /// Has `deliverer` bring large merges until the resident no longer builds on them.
    fn supply(&self, deliverer: &(Attacker, Pdu), merge: impl Fn(&[EventId]) -> Pdu) {
        let mut numbers = 0..;
        eventually(|| {
            let present = self.say();
            let batch = numbers.by_ref().take(8).map(|it| merge(&self.far_parents(it, present)));
            !self.builds_on(&Vec::from_iter(batch), deliverer)
        });
    }
}

#[test]
fn nobody_builds_on_a_second_maker_s_supply_of_merges_that_were_cheap_as_the_first_one_s_twins() {
    let room = LargeRoom::new();
    let [first, second] = [(); 2].map(|()| room.member());
    room.supply(&first, |parents| first.0.message(parents, &first.1, 0));
    room.supply(&second, |parents| {
        room.builds_on(&[first.0.message(parents, &first.1, 0)], &first);
        second.0.message(parents, &second.1, 0)
    });
}

#[test]
fn a_relay_s_own_merge_is_built_on_after_it_has_brought_too_many_of_an_unknown_server() {
    let room = LargeRoom::new();
    let (node, relay) = (&room.0.honest[0], room.member());
    let key = SigningKey::from_seed("127.0.0.1:1", "a", [1; 32]);
    let choice =
        json!({"server": key.server(), "key_id": key.key_id(), "key": key.verifying_key()});
    assert_eq!(node.post("/_roomstate/v1/keys/approve", &choice.to_string()).status, 200);
    let user = format!("@eve:{}", key.server());
    let sign = |draft| {
        Template { sender: user.clone(), ..draft }.build(RoomVersion::V12).unwrap().sign(&key)
    };
    let join = sign(Template {
        event_type: "m.room.member".into(),
        state_key: Some(user.clone()),
        content: relay.1.content().into(),
        ..relay.0.draft(&[room.say()], relay.1.auth_events(), 0)
    });
    relay.0.send_all(node, std::slice::from_ref(&join));
    room.supply(&relay, |parents| sign(relay.0.draft(parents, &[join.id()], 0)));
    let own = relay.0.message(&room.far_parents(0, room.say()), &relay.1, 0);
    assert!(room.builds_on(&[own], &relay));
}

#[test]
fn a_pull_takes_an_event_that_its_leader_lists_after_a_thousand_large_merges_before_those() {
    let room = LargeRoom::new();
    let (node, (leader, _), (eve, join)) = (&room.0.honest[0], room.member(), room.member());
    let present = room.say();
    let merge = |number: usize| {
        let old = [100 + 13 * number, 15_000 + 7 * number].map(|it| room.0.room.events[it].id());
        eve.message(&[old[0], old[1], present], &join, 0)
    };
    let message = eve.message(&[present], &join, 0);
    let log = Vec::from_iter((0..1000).map(|it| merge(it * 387 % 1000)).chain([message]));
    leader.be_pulled_from(node, &log);
    let [last_merge, message] = [999, 1000].map(|it| log[it].id());
    let resolved = export(node, join.room_id());
    let first = resolved.iter().map(Pdu::id).find(|id| [last_merge, message].contains(id));
    assert_eq!(first, Some(message));
}

#[test]
fn a_helper_brings_the_chunks_that_a_pull_s_leader_leaves_hanging() {
    let node = Node::new().started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let [leader, helper] = [(); 2].map(|()| Attacker::new(&room_id));
    let held = helper.join(&node);
    let backlog = repeated_joins(&leader, &leader.join(&node), 2100);
    // The helper's forward extremity is no news, so it never leads a pull itself.
    *helper.stock.lock() = [&backlog[..], &[held]].concat();
    helper.be_compared_with(&node);
    leader.hearsay.lock().stalls = true;
    leader.be_pulled_from(&node, &backlog);
    assert!(holds(&node, &backlog[0]));
}

#[test]
fn a_pull_of_large_events_keeps_those_that_have_come_before_the_rest() {
    let node = Node::new().started();
    let leader = Attacker::new(&node.create_room(json!({"creator": node.user("ada")})));
    let join = leader.join(&node);
    let mut chain = vec![join.clone()];
    for _ in 0..80 {
        chain.push(leader.message(&[chain[chain.len() - 1].id()], &join, 64_000));
    }
    leader.hearsay.lock().stalls_at = Some(chain[80].id());
    leader.offer_ancestors(&chain);
    eventually(|| {
        let path = leader.path(&format!("heads?newest={}", chain[80].id()));
        leader.server.is_answered(leader.server.client.get(&node.name, path));
        holds(&node, &chain[30])
    });
}

#[test]
fn merges_of_states_of_one_size_count_as_what_they_put_in_conflict() {
    let mut nodes = Node::replicas().map(|it| it.with("--set", "copies=0"));
    let [first, second] = &mut nodes;
    let member = Attacker::new(&first.create_room(json!({"creator": first.user("ada")})));
    let joins = repeated_joins(&member, &member.join(first), 20_000);
    crate::federating::import(first, &joins);
    eventually(|| holds(first, &joins[19_999]));
    // No merge is worked out while the room waits for its replica.
    second.kill();
    first.kill();
    first.start();
    let merge = |number: usize| {
        let parents = [0, 100, 200, 19_000].map(|it| joins[it + number].id());
        [member.message(&parents, &joins[0], 0)]
    };
    member.send_all(first, &merge(0));
    let is_taken = |number: &usize| send(&member.server, first, &merge(*number)).is_ok();
    assert_eq!((1..100).find(|number| !is_taken(number)), Some(27));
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

/// Has the node believe ten keys of a server under each of ten IDs, and signs under all those IDs.
fn under_many_keys(node: &Node, server: &str) -> impl Fn(Template) -> Pdu {
    let key = move |id: u8, seed: u8| SigningKey::from_seed(server, &format!("k{id}"), [seed; 32]);
    for key in (0..10).flat_map(|id| (0..10).map(move |seed| key(id, seed))) {
        let choice = json!({"server": server, "key_id": key.key_id(), "key": key.verifying_key()});
        assert_eq!(node.post("/_roomstate/v1/keys/approve", &choice.to_string()).status, 200);
    }
    move |draft| (0..10).fold(draft.build(RoomVersion::V12).unwrap(), |it, id| it.sign(&key(id, 9)))
}

/// At the price of one check each, these events would never use up the budget.
#[test]
fn a_stranger_pays_for_every_key_under_which_its_signatures_are_tried() {
    let node = Node::new().with("--set", "limits.sender_cpu_percent=1").started();
    let room_id = node.create_room(json!({"creator": node.user("ada"), "notaries": []}));
    let stranger = Attacker::new(&room_id);
    let create = EventId::from_room_id(&room_id).unwrap();
    let event = under_many_keys(&node, &stranger.server.name)(stranger.draft(&[create], &[], 0));
    let outcome = send(&stranger.server, &node, &vec![event; 50]);
    assert_eq!(outcome, Err("429 M_LIMIT_EXCEEDED".into()));
}

/// Nor would these, which are fetched as the ancestors of its join.
#[test]
fn a_stranger_pays_for_those_keys_too_if_its_events_are_fetched() {
    let node = Node::new().with("--set", "limits.sender_cpu_percent=2").started();
    let room_id = node.create_room(json!({"creator": node.user("ada"), "notaries": []}));
    let stranger = Attacker::new(&room_id);
    let (sign, join) = (under_many_keys(&node, &stranger.server.name), stranger.make_join(&node));
    let mut parents = join.prev_events().to_vec();
    let ancestors = [(); 100].map(|()| {
        let event = sign(stranger.draft(&parents, &[], 0));
        parents = vec![event.id()];
        event
    });
    stranger.offer_ancestors(&ancestors);
    let join = stranger.sign(Template {
        event_type: "m.room.member".into(),
        state_key: Some(stranger.user()),
        content: join.content().into(),
        ..stranger.draft(&parents, join.auth_events(), 0)
    });
    stranger.offer(&node, &[join]);
    eventually(|| metric(&node, "over_budget_total") > 0);
}

/// A message with key documents that nobody has signed, each with a hundred keys.
fn with_junk_documents(count: usize, event: &Pdu) -> Vec<u8> {
    let key = json!({"key": SigningKey::from_seed("junk.example", "a", [1; 32]).verifying_key()});
    let keys =
        serde_json::Map::from_iter((0..100).map(|id| (format!("ed25519:{id}"), key.clone())));
    let name = format!("{}.example", rand::random::<u64>());
    let junk =
        json!({"server_name": name, "valid_until_ts": 1, "signatures": {}, "verify_keys": keys});
    let (mut message, mut packer) = (vec![count as u8], Packer::default());
    (0..count).for_each(|_| message.put_str(&junk.to_string()));
    packer.push(event);
    [message, packer.finish()].concat()
}

#[test]
fn gossip_is_relayed_only_if_it_is_new_and_lean() {
    let node = Node::new().started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let [member, listener] = [(); 2].map(|()| Attacker::new(&room_id));
    let (join, old) = (member.join(&node), listener.join(&node));
    let heard = Arc::new(Mutex::new(Vec::new()));
    let note = heard.clone();
    let listening = listener.server.runtime.block_on(async {
        Gossip::start(listener.server.client.clone(), listener.path("gossip"), move |message| {
            note.lock().push(message.data);
            async { Validation::Ignore }.boxed()
        })
    });
    let (speaking, new) = (member.start_gossip(), || member.message(&[join.id()], &join, 0));
    let (mut unwanted, mut wanted) = (Vec::new(), Vec::new());
    eventually(|| {
        [&speaking, &listening].iter().for_each(|mesh| mesh.dial(mesh.permit(&node.name)));
        let again = old.sign(&SigningKey::from_seed("other.example", "a", rand::random()));
        let messages =
            [(0, again), (1, new()), (0, new())].map(|(count, it)| with_junk_documents(count, &it));
        messages.iter().for_each(|message| speaking.publish(message.clone()));
        let [again, padded, good] = messages;
        unwanted.extend([again, padded]);
        wanted.push(good);
        heard.lock().iter().filter(|message| wanted.contains(message)).count() >= 5
    });
    assert!(!heard.lock().iter().any(|message| unwanted.contains(message)));
}

/// At the price of their one event, these messages would never use up the budget.
#[test]
fn a_neighbour_pays_for_the_key_documents_in_its_gossip() {
    let node = Node::new().with("--set", "limits.sender_cpu_percent=2").started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let member = Attacker::new(&room_id);
    let (join, speaking) = (member.join(&node), member.start_gossip());
    eventually(|| {
        speaking.dial(speaking.permit(&node.name));
        speaking.publish(with_junk_documents(16, &join));
        metric(&node, "over_budget_total") > 0
    });
}

/// An honest neighbour relays messages as they came, so hostile ones can make it send such gossip.
#[test]
fn costly_gossip_from_a_neighbour_holds_up_none_of_its_other_events() {
    let node = Node::new().with("--set", "limits.sender_cpu_percent=2").started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let relay = Attacker::new(&room_id);
    let (join, speaking) = (relay.join(&node), relay.start_gossip());
    eventually(|| {
        speaking.dial(speaking.permit(&node.name));
        speaking.publish(with_junk_documents(16, &join));
        metric(&node, "over_budget_total") > 0
    });
    send(&relay.server, &node, &[relay.message(&[join.id()], &join, 0)]).unwrap();
}

fn heavy_document(number: usize, notary: &Stranger) -> KeyDocument {
    let own = SigningKey::from_seed(&format!("{number}.example"), "a", [1; 32]);
    let retire =
        |id| RetiredKey { id: format!("ed25519:{id}"), key: own.verifying_key(), expired_ms: 1 };
    let document = KeyDocument::publishing(&own, &Vec::from_iter((0..150).map(retire)), 1);
    document.unwrap().countersigned(notary.client.signing_key()).unwrap()
}

/// A stranger that answers every request for documents with the same page, and says that more follow.
fn with_endless_pages(room_id: &str, documents: Vec<String>) -> Attacker {
    let page = json!({"documents": documents, "is_last": false});
    let serve_page = post(async move |_query: String| Json(page));
    Attacker::serving(room_id, Router::new().route("/_roomstate/v1/rooms/{room}/keys", serve_page))
}

/// Has a stranger offer a join whose one unknown ancestor is forged with `key`. That event is long even
/// when it is redacted.
fn offer_join_on_forgery(node: &Node, stranger: &Attacker, key: &SigningKey) {
    let forged = Template {
        sender: format!("@eve:{}", key.server()),
        event_type: "m.room.power_levels".into(),
        state_key: Some(String::new()),
        content: json!({"ban": "x".repeat(60_000)}).to_string(),
        ..stranger.draft(stranger.make_join(node).prev_events(), &[], 0)
    };
    let forged = forged.build(RoomVersion::V12).unwrap().sign(key);
    // JSON has no hint of the key that has signed.
    let forged = Pdu::parse(forged.to_json().as_bytes(), RoomVersion::V12).unwrap();
    stranger.offer_ancestors(std::slice::from_ref(&forged));
    stranger.offer(node, &[stranger.join_on(node, forged.id())]);
}

/// A room with more documents than it holds on to tries each page of a deliverer's documents in turn.
#[test]
fn a_stranger_pays_for_each_page_of_documents_under_which_its_events_are_tried_again() {
    let node = Node::new().with("--set", "limits.sender_cpu_percent=5").started();
    let notary = Stranger::serving(Router::new());
    let create = json!({"creator": node.user("ada"), "notaries": [notary.name]});
    let room_id = node.create_room(create);
    let stapler = notary.as_another(SigningKey::from_seed("127.0.0.1:2", "a", [2; 32]));
    for number in 0..250 {
        stapler.staple(&heavy_document(number, &notary));
        let path = format!("/_matrix/federation/v1/make_join/{}/x", escape(&room_id));
        notary.is_answered(stapler.get(&node.name, path));
    }
    let key = |seed| SigningKey::from_seed("127.0.0.1:1", "a", [seed; 32]);
    let document = |seed| {
        let document = KeyDocument::publishing(&key(seed), &[], 1).unwrap();
        document.countersigned(notary.client.signing_key()).unwrap().json().to_owned()
    };
    let stranger = with_endless_pages(&room_id, (1..16).map(document).collect());
    let own = KeyDocument::publishing(stranger.server.client.signing_key(), &[], i64::MAX >> 20);
    stranger
        .server
        .client
        .staple(&own.unwrap().countersigned(notary.client.signing_key()).unwrap());
    offer_join_on_forgery(&node, &stranger, &key(0));
    eventually(|| metric(&node, "over_budget_total") > 0);
}

#[test]
fn a_stranger_pays_for_pages_of_documents_that_no_notary_has_signed() {
    let node = Node::new().with("--set", "limits.sender_cpu_percent=2").started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let key = SigningKey::from_seed("127.0.0.1:1", "a", [1; 32]);
    let document = KeyDocument::publishing(&key, &[], 1).unwrap().json().to_owned();
    let stranger = with_endless_pages(&room_id, vec![document; 1000]);
    offer_join_on_forgery(&node, &stranger, &key);
    eventually(|| metric(&node, "over_budget_total") > 0);
}

#[test]
fn stapled_key_documents_have_one_limit_over_all_rooms() {
    let (node, notary) = (Node::new().started(), Stranger::serving(Router::new()));
    let create = || json!({"creator": node.user("ada"), "notaries": [notary.name]});
    let rooms = [(); 3].map(|()| node.create_room(create()));
    // They would just fit into each room by itself.
    let documents = Vec::from_iter((0..180).map(|number| heavy_document(number, &notary)));
    let stranger = notary.as_another(SigningKey::from_seed("127.0.0.1:1", "a", [2; 32]));
    for document in &documents {
        stranger.staple(document);
        for room_id in &rooms {
            let path = format!("/_matrix/federation/v1/make_join/{}/x", escape(room_id));
            notary.is_answered(stranger.get(&node.name, path));
        }
    }
    let new_in = |document: &KeyDocument| {
        node.post(&room_path(&rooms[0], "keys"), document.json()).json["new"].clone()
    };
    assert_eq!([new_in(&documents[179]), new_in(&documents[0])], [0, 1]);
}
