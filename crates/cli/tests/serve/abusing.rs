//! Strangers that try to use up what all others need: a room's time, and room for keys and events.

use std::collections::HashSet;

use axum::routing::get;
use axum::{Json, Router};
use roomstate_event::{EventId, Pdu, RoomVersion, SigningKey, Template, base64, sign_json};
use roomstate_federation::{Identity, Limits, Listener};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::federating::metric;
use crate::harness::{Node, eventually, free_address, room_path};
use crate::replicating::say;
use crate::rogue::{Cast, room_of};
use crate::strangers::Stranger;

/// A stranger with a user in a room.
pub struct Member {
    pub stranger: Stranger,
    pub join: Pdu,
}

impl Member {
    pub fn of(node: &Node, room_id: &str) -> Self {
        let stranger = Stranger::serving(Router::new());
        let join = stranger.make_join(node, room_id, &format!("@eve:{}", stranger.name)).unwrap();
        stranger.send_join(node, &join, true).unwrap();
        Self { stranger, join }
    }

    pub fn message(&self, prev_events: Vec<EventId>) -> Pdu {
        message(&self.join, self.stranger.client.signing_key(), prev_events)
    }
}

fn message(join: &Pdu, key: &SigningKey, prev_events: Vec<EventId>) -> Pdu {
    let template = Template {
        room_id: join.room_id().into(),
        sender: format!("@eve:{}", key.server()),
        event_type: "m.room.message".into(),
        content: format!(r#"{{"body":"{}"}}"#, rand::random::<u64>()),
        prev_events,
        auth_events: vec![join.id()],
        ..Template::default()
    };
    template.build(RoomVersion::V12).unwrap().sign(key)
}

pub fn send(from: &Stranger, node: &Node, events: &[Pdu]) -> Result<Value, String> {
    let parse = |event: &Pdu| serde_json::from_str::<Value>(&event.to_json()).unwrap();
    let pdus: Vec<_> = events.iter().map(parse).collect();
    let body = json!({"origin": from.name, "origin_server_ts": 0, "pdus": pdus});
    let path = format!("/_matrix/federation/v1/send/{}", rand::random::<u64>());
    from.ask(from.client.put(&node.name, path).json(&body))
}

/// A busy room answers 200 too, with an error for each event that it has put off.
fn has_all(answer: Value) -> bool {
    answer["pdus"].as_object().unwrap().values().all(|it| *it == json!({}))
}

/// Sends transactions until the room holds their events, whether or not it has acknowledged them.
pub fn leave_waiting(from: &Stranger, node: &Node, events: &[Pdu]) {
    let is_held = |event| node.state_at(event).status != 404;
    for part in events.chunks(50) {
        eventually(|| send(from, node, part).is_ok_and(has_all) || part.iter().all(is_held));
    }
}

pub fn export(node: &Node, room_id: &str) -> Vec<Pdu> {
    let lines = String::from_utf8(node.get(&room_path(room_id, "export")).bytes).unwrap();
    lines.lines().map(|line| Pdu::parse(line.as_bytes(), RoomVersion::V12).unwrap()).collect()
}

#[test]
fn merges_with_ancient_parents_take_turns_and_get_the_right_answer() {
    [false, true].into_iter().for_each(check_stacked_merges);
}

fn check_stacked_merges(has_event_on_top: bool) {
    let mut node = Node::new().with("--set", "limits.ancient_entries=20").started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let eve = Member::of(&node, &room_id);
    let add_member = |node: &Node, number: usize| {
        let request = json!({"user_id": node.user(&format!("u{number}")), "membership": "join"});
        assert_eq!(node.in_room(&room_id, "membership", request).status, 200);
        export(node, &room_id).pop().unwrap()
    };
    (0..29).for_each(|number| drop(add_member(&node, number)));
    let head = add_member(&node, 29).id();

    // They are stacked up behind one event, so that all could be resolved at one stroke.
    let trigger = eve.message(vec![head]);
    let merges: Vec<_> = (0..6).map(|_| eve.message(vec![trigger.id(), eve.join.id()])).collect();
    let on_top = has_event_on_top.then(|| eve.message(vec![merges[5].id()]));
    let stack = [merges, Vec::from_iter(on_top)].concat();
    leave_waiting(&eve.stranger, &node, &stack);
    send(&eve.stranger, &node, std::slice::from_ref(&trigger)).unwrap();
    // The event on top counts too, if it has woken in a job whose time was up.
    assert!(
        (6..=6 + u64::from(has_event_on_top)).contains(&metric(&node, "postponed_events_total"))
    );

    // Some have to outlast a crash, which only those do that are acknowledged.
    eventually(|| send(&eve.stranger, &node, &stack).is_ok_and(has_all));
    node.kill();
    node.start();
    eventually(|| stack.iter().all(|it| node.state_at(it).status == 200));
    node.assert_resolves(&export(&node, &room_id));

    let head = add_member(&node, 30).id();
    let merge = eve.message(vec![head, eve.join.id()]);
    send(&eve.stranger, &node, std::slice::from_ref(&merge)).unwrap();
    eventually(|| node.state_at(&merge).json["status"] == "accepted");
    assert_eq!(add_member(&node, 31).prev_events(), [merge.id()]);
}

/// A room in which a thousand users have joined since the member did, and its newest event.
pub fn room_with_an_ancient_member(node: &Node) -> (String, Member, EventId) {
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let eve = Member::of(node, &room_id);
    for number in 0..1100 {
        let request = json!({"user_id": node.user(&format!("u{number}")), "membership": "join"});
        assert_eq!(node.in_room(&room_id, "membership", request).status, 200);
    }
    let head = export(node, &room_id).pop().unwrap().id();
    (room_id, eve, head)
}

/// The decoys came first.
#[test]
fn decoys_on_an_ancient_parent_do_not_hold_up_an_event_that_another_waits_for() {
    let mut node = Node::new().with("--set", "limits.ancient_entries=20").started();
    let (room_id, eve, head) = room_with_an_ancient_member(&node);
    // The ancient states are then no longer in memory.
    node.kill();
    node.start();
    node.wait_until_ready();
    let ancient = export(&node, &room_id).split_off(10);
    let decoys = Vec::from_iter(ancient[..500].iter().map(|it| eve.message(vec![it.id()])));
    decoys.chunks(50).for_each(|part| drop(send(&eve.stranger, &node, part).unwrap()));
    let wanted = eve.message(vec![ancient[500].id()]);
    let merge = eve.message(vec![wanted.id(), head]);
    let child = eve.message(vec![merge.id()]);
    send(&eve.stranger, &node, &[wanted, merge, child.clone()]).unwrap();
    eventually(|| node.state_at(&child).status == 200);
}

/// A rejected child has one resident resolve an event at once, as its operator does here. Such a child
/// is not passed on, and the next resident must not take a second for each of those events.
#[test]
fn costly_events_that_one_resident_was_made_to_hurry_do_not_clog_another() {
    let [first, mut second] =
        [(); 2].map(|()| Node::new().with("--set", "limits.ancient_entries=20").started());
    let (room_id, eve, head) = room_with_an_ancient_member(&first);
    crate::replicating::join(&second, &room_id, &first);
    second.kill();
    let ancient = export(&first, &room_id).split_off(10);
    for parents in ancient[..400].chunks(25) {
        let merges = Vec::from_iter(parents.iter().map(|it| eve.message(vec![it.id(), head])));
        first.save(&merges);
    }
    second.start();
    let resolved =
        |node: &Node| node.get("/_roomstate/v1/status").json["rooms"][0]["resolved"].as_u64();
    eventually(|| resolved(&second).map(|count| count + 20) >= resolved(&first));
}

/// An event waits for one parent at a time.
#[test]
fn each_postponed_parent_of_an_event_gets_its_turn_as_the_event_moves_on_to_it() {
    let node = Node::new().with("--set", "limits.ancient_entries=20").started();
    let (room_id, eve, head) = room_with_an_ancient_member(&node);
    let ancient = export(&node, &room_id).split_off(10);
    let merges = Vec::from_iter(ancient[..400].iter().map(|it| eve.message(vec![it.id(), head])));
    let cite = |events: &[Pdu]| eve.message(events.iter().map(Pdu::id).collect());
    let children = Vec::from_iter(merges.chunks(20).map(cite));
    let top = cite(&children);
    leave_waiting(&eve.stranger, &node, &[merges, children, vec![top.clone()]].concat());
    eventually(|| node.state_at(&top).status == 200);
}

/// Has a member leave `events` waiting and run up a debt of ten minutes. Another member builds on the
/// last of them, and must not wait for that debt.
fn built_on_despite_a_debt(events: fn(&Member, &[Pdu], EventId) -> Vec<Pdu>) {
    let mut node = Node::new().with("--set", "limits.ancient_entries=20").started();
    let (room_id, mut eve, head) = room_with_an_ancient_member(&node);
    let (ancient, honest) = (export(&node, &room_id).split_off(10), Member::of(&node, &room_id));
    let unauthorised = |number: usize| Template {
        room_id: room_id.clone(),
        sender: eve.join.sender().into(),
        event_type: "m.room.message".into(),
        content: json!({"number": number, "body": "x".repeat(64_000)}).to_string(),
        prev_events: vec![head],
        ..Template::default()
    };
    let key = eve.stranger.client.signing_key();
    let large = (0..10).map(|it| unauthorised(it).build(RoomVersion::V12).unwrap().sign(key));
    let mut debt = Vec::from_iter(large);
    debt.push(eve.message(debt.iter().map(Pdu::id).collect()));
    // All wait for this join, which comes when the debt is made.
    eve.join = eve.stranger.make_join(&node, &room_id, eve.join.sender()).unwrap();
    let events = events(&eve, &ancient, head);
    leave_waiting(&eve.stranger, &node, &events);
    node.kill();
    node.arguments.extend(["--set".into(), "limits.sender_kib_per_s=1".into()]);
    node.start();
    node.wait_until_ready();
    send(&eve.stranger, &node, &debt).unwrap();
    send(&honest.stranger, &node, std::slice::from_ref(&eve.join)).unwrap();

    let built = honest.message(vec![events[events.len() - 1].id()]);
    send(&honest.stranger, &node, std::slice::from_ref(&built)).unwrap();
    eventually(|| node.state_at(&built).status == 200);
    assert!(send(&eve.stranger, &node, &[eve.message(vec![head])]).is_err());
}

#[test]
fn a_debtor_s_decoys_do_not_hold_up_an_event_that_another_builds_on() {
    built_on_despite_a_debt(|eve, ancient, head| {
        let mut events = Vec::from_iter(ancient[..400].iter().map(|it| eve.message(vec![it.id()])));
        events.push(eve.message(vec![events[399].id(), head]));
        events
    });
}

#[test]
fn each_parent_that_waits_for_a_debt_gets_its_turn_as_an_event_moves_on_to_it() {
    built_on_despite_a_debt(|eve, ancient, head| {
        let merge = |far: &Pdu| eve.message(vec![far.id(), head]);
        let cite = |events: &[Pdu]| eve.message(events.iter().map(Pdu::id).collect());
        let merges = Vec::from_iter(ancient[..400].iter().map(merge));
        let children = Vec::from_iter(merges.chunks(20).map(cite));
        let top = cite(&children);
        [merges, children, vec![top]].concat()
    });
}

#[test]
fn a_large_fork_that_the_resolution_discards_does_not_make_the_present_ancient() {
    let mut node = Node::new().with("--set", "limits.ancient_entries=20").started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let [banned, member] = [(); 2].map(|()| Member::of(&node, &room_id));
    let ban =
        json!({"sender": node.user("ada"), "user_id": banned.join.sender(), "membership": "ban"});
    assert_eq!(node.in_room(&room_id, "membership", ban).status, 200);
    let mut tip = member.join.id();
    let fork = (0..40).map(|number| {
        let template = Template {
            room_id: room_id.clone(),
            sender: banned.join.sender().into(),
            event_type: "m.room.third_party_invite".into(),
            state_key: Some(number.to_string()),
            content: "{}".into(),
            prev_events: vec![tip],
            auth_events: vec![banned.join.id()],
            ..Template::default()
        };
        let key = banned.stranger.client.signing_key();
        let event = template.build(RoomVersion::V12).unwrap().sign(key);
        tip = event.id();
        event
    });
    let fork = Vec::from_iter(fork);
    send(&member.stranger, &node, &fork).unwrap();
    assert_eq!(node.state_at(&fork[39]).json["status"], "accepted");

    for _ in 0..2 {
        let old = export(&node, &room_id).into_iter().rfind(|it| it.origin() == node.name.as_str());
        (0..1100).for_each(|_| assert_eq!(say(&node, &room_id).status, 200));
        let lagging = member.message(vec![old.unwrap().id()]);
        send(&member.stranger, &node, std::slice::from_ref(&lagging)).unwrap();
        eventually(|| {
            assert_eq!(say(&node, &room_id).status, 200);
            export(&node, &room_id).iter().any(|it| it.prev_events().contains(&lagging.id()))
        });
        node.kill();
        node.start();
        node.wait_until_ready();
    }
}

/// A line of merges with an ancient parent, each with a plain child.
pub fn ancient_merges(eve: &Member, mut last: EventId, count: usize) -> Vec<Pdu> {
    let next = |number| {
        let ancient = (number % 2 == 0).then(|| eve.join.id());
        let event = eve.message([last].into_iter().chain(ancient).collect());
        last = event.id();
        event
    };
    (0..2 * count).map(next).collect()
}

/// Sends events until the room has resolved them all.
pub fn send_until_resolved(from: &Stranger, node: &Node, events: &[Pdu]) {
    events.chunks(50).for_each(|part| eventually(|| send(from, node, part).is_ok()));
    eventually(|| node.state_at(&events[events.len() - 1]).status == 200);
}

/// Whether a new message of the node's user descends from an event.
pub fn builds_on(node: &Node, room_id: &str, user: &str, event: EventId) -> bool {
    let request = json!({"sender": node.user(user), "type": "m.room.message", "content": {}});
    let said = node.in_room(room_id, "send", request).json["event_id"].take();
    let mut ancestors = HashSet::from([serde_json::from_value::<EventId>(said).unwrap()]);
    for event in export(node, room_id).iter().rev() {
        if ancestors.contains(&event.id()) {
            ancestors.extend(event.prev_events());
        }
    }
    ancestors.contains(&event)
}

/// Two replicas with a user each, in a room with an ancient member. Returns its newest event too.
fn replicas_with_an_ancient_member() -> ([Node; 2], String, Member, EventId) {
    let mut nodes = Node::replicas()
        .map(|it| it.with("--set", "limits.ancient_entries=20").with("--set", "copies=0"));
    for node in &mut nodes {
        node.kill();
        node.start();
    }
    nodes.iter().for_each(Node::wait_until_ready);
    let [first, second] = &nodes;
    let (room_id, eve, _) = room_with_an_ancient_member(first);
    eventually(|| crate::federating::resolved(second) == crate::federating::resolved(first));
    let request = json!({"user_id": second.user("bob"), "membership": "join"});
    assert_eq!(second.in_room(&room_id, "membership", request).status, 200);
    let head = export(second, &room_id).pop().unwrap();
    eventually(|| first.state_at(&head).status == 200);
    (nodes, room_id, eve, head.id())
}

/// Otherwise one resident's turns for the merges would force them on all others at once.
#[test]
fn a_supply_of_ancient_merges_that_a_replica_passes_on_is_not_built_on_there_either() {
    let ([first, second], room_id, eve, head) = replicas_with_an_ancient_member();
    let events = ancient_merges(&eve, head, 60);
    send_until_resolved(&eve.stranger, &first, &events);
    eventually(|| second.state_at(&events[119]).status == 200);
    assert!(!builds_on(&second, &room_id, "bob", events[119].id()));
    second.assert_resolves(&export(&second, &room_id));
}

/// The resident that was down catches up with the merges, where the other took them as they came.
#[test]
fn a_restarted_resident_builds_on_the_same_merges_as_the_others_and_they_on_its_events() {
    for (count, is_built_on) in [(1, true), (60, false)] {
        let ([first, mut second], room_id, eve, head) = replicas_with_an_ancient_member();
        second.kill();
        let events = ancient_merges(&eve, head, count);
        send_until_resolved(&eve.stranger, &first, &events);
        second.start();
        second.wait_until_ready();
        let top = events[events.len() - 1].id();
        assert_eq!(builds_on(&second, &room_id, "bob", top), is_built_on);
        let said = export(&second, &room_id).pop().unwrap();
        eventually(|| first.state_at(&said).status == 200);
        let parent = events.iter().position(|it| said.prev_events().contains(&it.id()));
        assert!(builds_on(&first, &room_id, "ada", said.id()), "its parent is number {parent:?}");
        assert_eq!(builds_on(&first, &room_id, "ada", top), is_built_on);
    }
}

#[test]
fn a_resident_that_is_catching_up_serves_only_after_an_ancient_merge() {
    let ([first, mut second], room_id, eve, head) = replicas_with_an_ancient_member();
    second.kill();
    let merge = eve.message(vec![head, eve.join.id()]);
    let child = eve.message(vec![merge.id()]);
    first.save(&[merge, child.clone()]);

    second.start();
    second.wait_until_ready();
    assert_eq!(second.state_at(&child).json["status"], "accepted");
    second.assert_resolves(&export(&second, &room_id));
}

#[test]
fn in_a_large_room_a_dummy_event_merges_a_far_branch_and_no_template_does() {
    let node = Node::new().with("--set", "limits.ancient_entries=20").started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let eve = Member::of(&node, &room_id);
    (0..1100).for_each(|_| assert_eq!(say(&node, &room_id).status, 200));
    let last = || export(&node, &room_id).pop().unwrap();
    let (head, lagging) = (last().id(), eve.message(vec![eve.join.id()]));
    send(&eve.stranger, &node, std::slice::from_ref(&lagging)).unwrap();

    let user = format!("@new:{}", eve.stranger.name);
    eventually(|| {
        let template = eve.stranger.make_join(&node, &room_id, &user).unwrap();
        assert!(!template.prev_events().contains(&lagging.id()));
        template.prev_events() != [head]
    });
    assert_eq!(last().event_type(), "org.matrix.dummy_event");
    assert_eq!(last().prev_events(), [head, lagging.id()]);
}

#[test]
fn a_dummy_event_merges_an_ancient_branch_and_the_next_event_builds_on_it() {
    let node = Node::new().with("--set", "limits.ancient_entries=20").started();
    let (room_id, eve, _) = room_with_an_ancient_member(&node);
    let ancient = eve.message(vec![eve.join.id()]);
    send_until_resolved(&eve.stranger, &node, std::slice::from_ref(&ancient));
    eventually(|| builds_on(&node, &room_id, "ada", ancient.id()));
    let events = export(&node, &room_id);
    let merge = events.iter().find(|it| it.prev_events().contains(&ancient.id())).unwrap();
    assert_eq!(merge.event_type(), "org.matrix.dummy_event");
    node.assert_resolves(&events);
}

#[test]
fn a_server_in_the_room_may_leave_waiting_events_when_strangers_have_taken_all() {
    let node = Node::new().with("--set", "limits.all_strangers_waiting_mib=0").started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let (member, fake) = (Member::of(&node, &room_id), Stranger::serving(Router::new()));
    let unknown = || vec![EventId::from_bytes(rand::random())];
    let too_many = Err("429 M_LIMIT_EXCEEDED".into());
    let from_fake = message(&member.join, fake.client.signing_key(), unknown());
    send(&fake, &node, std::slice::from_ref(&from_fake)).unwrap();
    assert_eq!(node.state_at(&from_fake).status, 404);

    let send_one = || send(&member.stranger, &node, &[member.message(unknown())]);
    assert!(send_one().is_ok());
    assert!((0..1000).any(|_| send_one() == too_many));
}

/// A server that does nothing but publish a key document of nearly the largest size.
fn bulky_server(runtime: &Runtime) -> SigningKey {
    let _inside = runtime.enter();
    let tls = Some(Identity::self_signed("127.0.0.1").unwrap());
    let listener = Listener::bind(free_address().parse().unwrap(), tls, Limits::default()).unwrap();
    let name = listener.local_addr().unwrap().to_string();
    let key = SigningKey::from_seed(&name, "ed25519:a", rand::random());
    let mut document = json!({
        "server_name": name,
        "valid_until_ts": 1u64 << 50,
        "verify_keys": {key.key_id(): {"key": base64::encode(key.verifying_key().as_bytes())}},
        "padding": "x".repeat(15_000),
    });
    sign_json(&mut document, &key).unwrap();
    let routes = Router::new().route("/_matrix/key/v2/server", get(async move || Json(document)));
    runtime.spawn(listener.serve(routes, std::future::pending()));
    key
}

#[test]
fn fake_servers_lose_their_place_in_the_key_store_and_those_with_events_keep_it() {
    let mut node = Node::new().with("--set", "limits.stranger_keys_mib=1").started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let (eve, runtime) = (Member::of(&node, &room_id), Runtime::new().unwrap());
    let held = |node: &Node, keys: &[SigningKey]| {
        let servers: serde_json::Map<_, _> =
            keys.iter().map(|key| (key.server().into(), json!({}))).collect();
        let query = eve.stranger.client.post(&node.name, "/_matrix/key/v2/query");
        let answer = eve.stranger.ask(query.json(&json!({"server_keys": servers}))).unwrap();
        answer["server_keys"].as_array().unwrap().len()
    };
    let servers: Vec<_> = (0..54).map(|_| bulky_server(&runtime)).collect();
    let (fakes, with_events) = servers.split_at(48);
    eventually(|| held(&node, fakes) == fakes.len());
    // Rejected and waiting events need their keys too. These come last, and so would go first.
    for (number, key) in with_events.iter().enumerate() {
        let parent = if number % 2 == 0 { eve.join.id() } else { EventId::from_bytes([1; 32]) };
        let event = message(&eve.join, key, vec![parent]);
        node.save(std::slice::from_ref(&event));
        eventually(|| node.state_at(&event).json["missing_keys"][0].is_null());
    }

    drop(runtime);
    eventually(|| held(&node, fakes) < fakes.len() / 2);
    node.kill();
    node.start();
    assert!(held(&node, fakes) < fakes.len() / 2);
    assert_eq!(held(&node, with_events), with_events.len());
}

#[test]
fn only_questions_that_a_newcomer_would_ask_keep_readers_away_from_a_witness() {
    // A smaller room has no limit on readers.
    let cast = Cast::new(room_of(81_000), 1, &[]);
    let (node, room_id) = (&cast.honest[0], &cast.room.manifest.room_id);
    let members = [(); 2].map(|()| Member::of(node, room_id));
    let stranger = Stranger::serving(Router::new());
    let readers_after = |room_id: &str, question: Value| {
        for _ in 0..50 {
            let request = stranger.client.post(&node.name, room_path(room_id, "statement"));
            stranger.is_answered(request.json(&question));
        }
        let may_read = |Member { stranger, .. }: &&Member| {
            let path = cast.path("log?from=0&to=1000&step=1");
            stranger.is_answered(stranger.client.get(&node.name, path))
        };
        members.iter().filter(may_read).count()
    };
    // Whoever knows a room's ID knows that of its create event.
    let create_of = |room_id: &str| EventId::from_room_id(room_id).unwrap();
    let small = node.create_room(json!({"creator": node.user("ada")}));
    assert_eq!(readers_after("!none:a", json!("junk")), 2);
    assert_eq!(readers_after(room_id, json!({"event": create_of(room_id)})), 2);
    assert_eq!(readers_after(&small, json!({"heads": [create_of(&small)]})), 2);
    assert_eq!(readers_after(room_id, json!({"heads": [members[1].join.id()]})), 1);
}
