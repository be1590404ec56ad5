//! Honest servers come to one state, and one that cannot says so.

use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use roomstate_event::{EventId, Keys, Pdu, RoomVersion, Template};
use roomstate_federation::MatrixError;
use roomstate_node::sync::chunk::Packer;
use roomstate_protocol::sync::wire::Heads;
use serde_json::{Value, json};

use crate::abusing::send;
use crate::catching_up::{
    accept_loss, losses, network, present, put_back, take_snapshot, throughout_the_wait,
};
use crate::federating::{federation, metric, start, through};
use crate::harness::{Node, eventually, room_path};
use crate::replicating::{create, has, join, restart, say};
use crate::rogue::{Cast, room_of};
use crate::scene::Scene;
use crate::strangers::Stranger;

/// A Matrix server with one user in a room.
struct Visitor {
    server: Stranger,
    user: String,
    join: Pdu,
}

impl Visitor {
    fn joining(node: &Node, room_id: &str) -> Self {
        let server = Stranger::serving(Router::new());
        let user = format!("@visitor:{}", server.name);
        let join = server.make_join(node, room_id, &user).unwrap();
        server.send_join(node, &join, true).unwrap();
        Self { server, user, join }
    }

    /// A message, until `change` makes it something else.
    fn event(&self, parent: EventId, levels: EventId, change: impl FnOnce(&mut Template)) -> Pdu {
        let mut template = Template {
            room_id: self.join.room_id().into(),
            sender: self.user.clone(),
            event_type: "m.room.message".into(),
            content: "{}".into(),
            prev_events: vec![parent],
            auth_events: vec![levels, self.join.id()],
            origin_server_ts: self.join.origin_server_ts() + 1,
            ..Template::default()
        };
        change(&mut template);
        template.build(RoomVersion::V12).unwrap().sign(self.server.client.signing_key())
    }

    /// Two chains of joins that grow in turn, with a message hanging off each join.
    fn flood(&self, parent: EventId, levels: EventId, rules: EventId) -> Vec<Pdu> {
        let (mut tips, mut events) = ([parent; 2], Vec::new());
        for number in 0..16_000 {
            let user = format!("@{number}:{}", self.server.name);
            let join = self.event(tips[number % 2], levels, |it| {
                (it.event_type, it.state_key) = ("m.room.member".into(), Some(user.clone()));
                (it.sender, it.auth_events) = (user.clone(), vec![levels, rules]);
                it.content = r#"{"membership":"join"}"#.into();
            });
            tips[number % 2] = join.id();
            let message = self.event(join.id(), levels, |it| {
                (it.sender, it.auth_events) = (user, vec![levels, join.id()]);
            });
            events.extend([join, message]);
        }
        events
    }
}

fn entry(node: &Node, room_id: &str, event_type: &str, state_key: &str) -> Value {
    let query = format!("entry?type={event_type}&state_key={state_key}&inline=false");
    node.get(&room_path(room_id, &query)).json
}

fn id_in(field: &Value) -> EventId {
    field.as_str().unwrap().parse().unwrap()
}

fn levels(node: &Node, room_id: &str) -> EventId {
    id_in(&entry(node, room_id, "m.room.power_levels", "")["entry"])
}

fn set_state(node: &Node, room_id: &str, event_type: &str, content: Value) -> EventId {
    let sender = node.user("ada");
    let event = json!({"sender": sender, "type": event_type, "state_key": "", "content": content});
    id_in(&node.in_room(room_id, "send", event).json["event_id"])
}

fn is_caught_up(node: &Node, room_id: &str) -> Option<bool> {
    present(node, room_id).json["caught_up"].as_bool()
}

/// The status of a server's only room.
fn status(node: &Node) -> Value {
    node.get("/_roomstate/v1/status").json["rooms"][0].take()
}

pub fn is_stuck(node: &Node) -> bool {
    status(node)["detail"]["stuck"] == true
}

fn offers_a_join(node: &Node, room_id: &str) -> bool {
    let server = Stranger::serving(Router::new());
    server.make_join(node, room_id, &format!("@new:{}", server.name)).is_ok()
}

#[test]
fn a_gap_that_the_contact_has_built_on_is_admitted_until_the_operator_accepts_it() {
    let (mut host, mut node) = (Node::new().started(), Node::new().started());
    let room_id = host.create_room(json!({"creator": host.user("ada"), "notaries": []}));
    join(&node, &room_id, &host);
    node.kill();
    drop(Visitor::joining(&host, &room_id));
    assert_eq!(say(&host, &room_id).status, 200);
    node.start();
    eventually(|| is_stuck(&node));
    host.kill();
    restart(&mut node);
    node.wait_until_ready();
    let answer = present(&node, &room_id).json;
    assert!(answer["caught_up"] == false && answer["waiting"].as_u64() > Some(0), "{answer}");
    assert!(is_stuck(&node) && !offers_a_join(&node, &room_id));
    assert_eq!(say(&node, &room_id).status, 200);
    accept_loss(&node);
    assert!(!is_stuck(&node) && offers_a_join(&node, &room_id));
    let answer = present(&node, &room_id).json;
    assert_eq!((&answer["waiting"], &answer["caught_up"]), (&json!(0), &json!(false)));
}

#[test]
fn a_replica_lends_the_new_key_of_a_known_server() {
    let network = network();
    let nodes = federation(3, &Keys::default(), |_, _| true);
    let nodes = start(nodes.into_iter().map(|node| through(&network, node)));
    let room_id = nodes[0].create_room(json!({"creator": nodes[0].user("ada"), "notaries": []}));
    let mut visitor = Node::new().started();
    join(&visitor, &room_id, &nodes[0]);
    let early = say(&visitor, &room_id);
    eventually(|| nodes.iter().all(|node| has(node, &room_id, &early)));

    network.split([nodes[2].name.as_str()]);
    nodes[2].signal("STOP");
    visitor.kill();
    std::fs::remove_file(visitor.path("data/signing.key")).unwrap();
    visitor.start();
    let late = say(&visitor, &room_id);
    eventually(|| has(&nodes[0], &room_id, &late));
    visitor.kill();
    nodes[2].signal("CONT");
    network.split([]);
    eventually(|| has(&nodes[2], &room_id, &late));
}

#[test]
fn a_witness_signs_no_fresh_time_while_an_event_waits_that_was_posted_to_its_replica() {
    let mut room = room_of(20);
    let [parent, child] = <[_; 2]>::try_from(room.events.split_off(room.events.len() - 2)).unwrap();
    let cast = Cast::new(room, 2, &[]);
    let ([contact, witness], room_id) = (&cast.honest[..], &cast.room.manifest.room_id) else {
        panic!()
    };
    contact.save(&[child]);
    eventually(|| is_stuck(witness));
    let (newcomer, behind) =
        (cast.newcomer(&[&witness.name], 1), cast.hermit(cast.room.events.len(), None));
    assert_eq!(cast.join(&newcomer, &[&behind.name], "verified")["stale"], true);
    assert_ne!(is_caught_up(&newcomer, room_id), Some(true));
    contact.save(&[parent]);
    eventually(|| !is_stuck(witness) && is_caught_up(&newcomer, room_id) == Some(true));
}

#[test]
fn a_posted_event_that_lacks_its_key_gets_a_server_and_its_replica_stuck() {
    let nodes = Node::replicas();
    let room_id = create(&nodes[0], "public");
    let (visitor, levels) = (Visitor::joining(&nodes[0], &room_id), levels(&nodes[0], &room_id));
    let unpublished = roomstate_event::SigningKey::from_seed(&visitor.server.name, "b", [2; 32]);
    let event = visitor.event(visitor.join.id(), levels, |_| ()).unsigned_copy().sign(&unpublished);
    nodes[0].save(&[event]);
    eventually(|| {
        nodes.iter().all(|node| is_stuck(node) && is_caught_up(node, &room_id) == Some(false))
    });
}

#[test]
fn a_member_s_waiting_event_gets_neither_a_server_nor_its_replica_stuck() {
    let nodes = Node::replicas();
    let room_id = create(&nodes[0], "public");
    let visitor = Visitor::joining(&nodes[0], &room_id);
    let orphan = visitor.event(EventId::from_bytes([7; 32]), levels(&nodes[0], &room_id), |_| ());
    let pdus = json!({"pdus": [serde_json::from_str::<Value>(&orphan.to_json()).unwrap()]});
    let request = visitor.server.client.put(&nodes[0].name, "/_matrix/federation/v1/send/1");
    visitor.server.ask(request.json(&pdus)).unwrap();
    assert_eq!(nodes[1].state_at(&orphan).status, 409);
    throughout_the_wait(|| assert!(!nodes.iter().any(is_stuck)));
    assert!(nodes.iter().all(|node| offers_a_join(node, &room_id)));
}

#[test]
fn a_server_that_has_left_does_not_call_its_state_complete() {
    let (host, node) = (Node::new().started(), Node::new().started());
    let room_id = create(&host, "public");
    join(&node, &room_id, &host);
    assert_eq!(is_caught_up(&node, &room_id), Some(true));
    let leave = json!({"user_id": node.user("ada"), "membership": "leave"});
    assert_eq!(node.in_room(&room_id, "membership", leave).status, 200);
    assert_eq!(is_caught_up(&node, &room_id), Some(false));
    assert_eq!(node.get("/ready").status, 200);
}

#[test]
fn an_old_folder_gets_its_own_events_back_from_a_server_that_it_takes_for_a_stranger() {
    let (mut host, other) = (Node::new().started(), Node::new().started());
    let room_id = create(&host, "invite");
    take_snapshot(&mut host);
    set_state(&host, &room_id, "m.room.join_rules", json!({"join_rule": "public"}));
    join(&other, &room_id, &host);
    let (ours, theirs) = (say(&host, &room_id), say(&other, &room_id));
    eventually(|| has(&other, &room_id, &ours));
    put_back(&mut host);
    host.start();
    eventually(|| has(&host, &room_id, &ours) && has(&host, &room_id, &theirs));
    eventually(|| losses(&host)[0]["recovered"] == true);
}

#[test]
fn a_removed_server_brings_the_event_of_another_that_undoes_its_removal() {
    let network = network();
    let [host, node] = [(); 2].map(|()| through(&network, Node::new()).started());
    let room_id = create(&host, "public");
    let moderator = Visitor::joining(&host, &room_id);
    join(&node, &room_id, &host);
    let users = json!({"users": {&moderator.user: 50}});
    let fork = set_state(&host, &room_id, "m.room.power_levels", users);
    eventually(|| levels(&node, &room_id) == fork);
    let joined = entry(&host, &room_id, "m.room.member", &node.user("ada"))["entry"].take();
    let resignation = moderator.event(fork, fork, |it| {
        (it.event_type, it.state_key) = ("m.room.power_levels".into(), Some(String::new()));
    });
    let ban = moderator.event(fork, fork, |it| {
        (it.event_type, it.state_key) = ("m.room.member".into(), Some(node.user("ada")));
        it.content = r#"{"membership":"ban"}"#.into();
        it.auth_events.push(id_in(&joined));
        it.origin_server_ts += 1;
    });
    network.split([node.name.as_str()]);
    host.save(&[ban]);
    node.save(&[resignation]);
    let sent = say(&node, &room_id);
    network.split([]);
    eventually(|| has(&host, &room_id, &sent));
    assert_eq!(entry(&host, &room_id, "m.room.member", &node.user("ada"))["entry"], joined);
}

/// Has a user of a resident change a membership.
fn set_membership(scene: &Scene, resident: usize, [sender, user]: [&str; 2], membership: &str) {
    let body = json!({"sender": sender, "user_id": user, "membership": membership});
    let reply = scene.residents[resident].in_room(&scene.room_id, "membership", body);
    assert_eq!(reply.status, 200, "{}", reply.json);
}

#[test]
fn a_removed_server_gets_back_in_by_the_join_of_a_user_who_undid_the_removal_and_left() {
    let scene = Scene::new(2);
    let (moderator, boss) = (scene.residents[0].user("moderator"), scene.residents[1].user("boss"));
    set_membership(&scene, 0, [&moderator; 2], "join");
    scene.set_power(0, json!({&moderator: 50, &boss: 100}));
    scene.converge();
    let joined = scene.membership(0, &scene.admin(1));
    scene.split(&[1]);
    set_membership(&scene, 0, [&moderator, &scene.admin(1)], "ban");
    set_membership(&scene, 1, [&boss; 2], "join");
    let content = json!({"users": {&boss: 100}});
    let demotion =
        json!({"sender": boss, "type": "m.room.power_levels", "state_key": "", "content": content});
    assert_eq!(scene.residents[1].in_room(&scene.room_id, "send", demotion).status, 200);
    set_membership(&scene, 1, [&boss; 2], "leave");
    scene.split(&[]);
    scene.converge();
    assert_eq!(scene.membership(0, &scene.admin(1)), joined);
}

/// Two residents with one user each, who have no power, and a moderator. The second has joined
/// through the first.
fn two_residents_and_a_moderator() -> (Scene, crate::scene::Player, [String; 2]) {
    let scene = Scene::new(2);
    let (moderator, plain) = (scene.add_player(), scene.residents[0].user("plain"));
    set_membership(&scene, 0, [&plain; 2], "join");
    scene.set_power(0, json!({&moderator.user: 50}));
    scene.set_membership(0, &scene.admin(0), "leave");
    scene.converge();
    let users = [plain, scene.admin(1)];
    (scene, moderator, users)
}

#[test]
fn servers_that_take_each_other_for_removed_both_learn_of_their_own_removal() {
    let (mut scene, moderator, users) = two_residents_and_a_moderator();
    scene.split(&[1]);
    let bans = [1, 0].map(|resident| {
        let mut sketch = scene.sketch(1 - resident);
        let ban = sketch.set_membership(&moderator, sketch.head(), &users[resident], "ban");
        scene.deliver(1 - resident, &mut sketch);
        ban
    });
    scene.restart_all();
    scene.split(&[]);
    let says = |resident: usize, ban: EventId| {
        scene.detail(resident)["removed_by"].as_array().is_some_and(|it| it.contains(&json!(ban)))
    };
    eventually(|| says(0, bans[1]) && says(1, bans[0]));
    scene.converge();
}

#[test]
fn a_server_that_only_its_own_refused_events_keep_in_the_room_is_in_doubt() {
    let (scene, moderator, [plain, _]) = two_residents_and_a_moderator();
    scene.split(&[1]);
    let mut sketch = scene.sketch(1);
    let ban = sketch.set_membership(&moderator, sketch.head(), &plain, "ban");
    let rules = ("m.room.join_rules", Some(""));
    let closing = sketch.write(&moderator, &[ban], rules, json!({"join_rule": "invite"}));
    scene.deliver(1, &mut sketch);
    let other = scene.residents[0].user("other");
    set_membership(&scene, 0, [&other; 2], "join");
    scene.split(&[]);
    eventually(|| is_caught_up(&scene.residents[0], &scene.room_id) == Some(false));
    assert!(!is_stuck(&scene.residents[1]));
    assert!(!scene.sketch(0).room.heads().contains(&closing));
}

#[test]
fn a_member_raises_no_doubt_by_giving_the_kick_of_one_user_as_our_removal() {
    let scene = Scene::new(2);
    let (node, guest) = (&scene.residents[0], scene.residents[0].user("guest"));
    set_membership(&scene, 0, [&guest; 2], "join");
    let kick = scene.set_membership(0, &guest, "leave");
    let (asked, first_asked) = std::sync::mpsc::channel();
    let refuse = async move |uri: axum::http::Uri| {
        if uri.query() != Some("as_removed=true") {
            return MatrixError::forbidden("no").with("up_to", json!([kick])).into_response();
        }
        let _ = asked.send(());
        let heads = json!({"heads": [kick], "caught_up": true, "contacts": [], "epoch": 0, "length": 1, "digest": 0});
        axum::Json(heads).into_response()
    };
    let heads = axum::routing::get(refuse);
    let member = Stranger::serving(Router::new().route("/_roomstate/v1/rooms/{room}/heads", heads));
    let join = member.make_join(node, &scene.room_id, &format!("@cy:{}", member.name)).unwrap();
    member.send_join(node, &join, true).unwrap();
    member.get(node, &scene.remote_path(&format!("heads?newest={kick}"))).unwrap();
    eventually(|| first_asked.try_recv().is_ok());
    eventually(|| says(&scene, 0, true));
    throughout_the_wait(|| assert_eq!(is_caught_up(node, &scene.room_id), Some(true)));
}

/// The refusal is the one that any member could make up, and here the two servers do differ.
#[test]
fn a_server_is_in_doubt_if_one_that_has_missed_its_return_names_its_old_kick() {
    let mut scene = Scene::new(3);
    let (moderator, user) = (scene.add_player(), scene.admin(1));
    scene.set_power(0, json!({&moderator.user: 50}));
    scene.converge();
    let kick = scene.set_membership(0, &user, "leave");
    scene.converge();
    scene.split(&[2]);
    let request = json!({"user": user, "via": [scene.residents[0].name], "until": "resident"});
    scene.residents[1].in_room(&scene.room_id, "join", request);
    scene.say(1);
    let (mut sketch, rules) = (scene.sketch(2), ("m.room.join_rules", Some("")));
    sketch.write(&moderator, &[kick], rules, json!({"join_rule": "invite"}));
    scene.deliver(2, &mut sketch);
    scene.residents[0].kill();
    scene.split(&[]);
    eventually(|| is_caught_up(&scene.residents[1], &scene.room_id) == Some(false));
    assert_eq!(scene.membership(2, &user), json!(kick));
    assert_ne!(scene.membership(1, &user), json!(kick));
}

/// A room whose second resident has this power, and a host name of its own, since an ACL knows no ports.
fn residents_on_two_hosts(power: u32) -> Scene {
    let (mut scene, mut node) = (Scene::new(1), Node::new());
    node.name = node.name.replace("127.0.0.1", "localhost");
    scene.join_as_resident(through(&scene.network, node).started(), 0);
    scene.set_power(0, json!({scene.admin(1): power}));
    scene.converge();
    scene
}

fn deny(scene: &Scene, resident: usize, hosts: &[&str]) {
    scene.send(resident, "m.room.server_acl", Some(""), json!({"allow": ["*"], "deny": hosts}));
}

fn says(scene: &Scene, resident: usize, caught_up: bool) -> bool {
    is_caught_up(&scene.residents[resident], &scene.room_id) == Some(caught_up)
}

#[test]
fn servers_that_deny_each_other_are_both_in_doubt_until_they_lift_that() {
    let mut scene = residents_on_two_hosts(100);
    scene.split(&[1]);
    deny(&scene, 0, &["localhost"]);
    deny(&scene, 1, &["127.0.0.1"]);
    scene.restart_all();
    scene.split(&[]);
    eventually(|| says(&scene, 0, false) && says(&scene, 1, false));
    scene.split(&[1]);
    scene.restart_all();
    assert!(says(&scene, 0, false) && says(&scene, 1, false));
    [0, 1].into_iter().for_each(|resident| deny(&scene, resident, &[]));
    scene.split(&[]);
    scene.converge();
    eventually(|| says(&scene, 0, true) && says(&scene, 1, true));
}

#[test]
fn a_server_that_denies_the_one_that_bans_it_is_in_doubt_alone() {
    let mut scene = residents_on_two_hosts(100);
    scene.split(&[1]);
    scene.set_membership(0, &scene.admin(1), "ban");
    deny(&scene, 1, &["127.0.0.1"]);
    scene.restart_all();
    scene.split(&[]);
    eventually(|| says(&scene, 1, false));
    throughout_the_wait(|| assert!(says(&scene, 0, true)));
}

#[test]
fn a_denied_administrator_raises_doubt_beside_another_resident_until_it_is_demoted() {
    let mut scene = residents_on_two_hosts(100);
    scene.add_resident(0);
    scene.converge();
    scene.split(&[1]);
    deny(&scene, 0, &["localhost"]);
    deny(&scene, 1, &["127.0.0.1"]);
    scene.converge_among(&[0, 2]);
    scene.split(&[]);
    eventually(|| says(&scene, 1, false));
    throughout_the_wait(|| assert!(says(&scene, 0, false) && says(&scene, 2, false)));
    scene.set_power(0, json!({}));
    eventually(|| says(&scene, 0, true) && says(&scene, 2, true));
    scene.residents[2].kill();
    eventually(|| says(&scene, 0, false));
    scene.residents[2].start();
    eventually(|| says(&scene, 0, true));
    throughout_the_wait(|| assert!(says(&scene, 0, true)));
}

#[test]
fn a_denied_moderator_that_may_set_no_acl_raises_no_doubt_by_a_ban() {
    let mut node = Node::new();
    node.name = node.name.replace("127.0.0.1", "localhost");
    let node = node.started();
    let room_id = node.create_room(json!({"creator": node.user("admin")}));
    let (scene, acl) = (Scene::around(node, &room_id), "m.room.server_acl");
    let moderator = scene.add_player();
    let levels = |level| json!({"users": {&moderator.user: 50}, "events": {acl: level}});
    scene.send(0, "m.room.power_levels", Some(""), levels(100));
    let (mut sketch, nobody) = (scene.sketch(0), scene.residents[0].user("nobody"));
    sketch.set_membership(&moderator, sketch.head(), &nobody, "ban");
    let mut packer = Packer::default();
    packer.push(&sketch.take_unsent()[0]);
    let (chunk, server) = (packer.finish(), &moderator.server);
    let offer = |scene: &Scene| {
        let request = server.client.post(&scene.residents[0].name, scene.remote_path("overlooked"));
        server.is_answered(request.bytes(chunk.clone()))
    };
    deny(&scene, 0, &["127.0.0.1"]);
    throughout_the_wait(|| assert!(offer(&scene) && says(&scene, 0, true)));
    scene.send(0, "m.room.power_levels", Some(""), levels(50));
    eventually(|| offer(&scene) && says(&scene, 0, false));
}

#[test]
fn a_banned_server_cannot_pass_its_own_or_a_forged_event_off_as_overlooked() {
    let host = Node::new().started();
    let room_id = create(&host, "public");
    let [banned, member] = [(); 2].map(|()| Visitor::joining(&host, &room_id));
    let ban = json!({"sender": host.user("ada"), "user_id": banned.user, "membership": "ban"});
    assert_eq!(host.in_room(&room_id, "membership", ban).status, 200);
    let (parent, levels) = (member.join.id(), levels(&host, &room_id));
    let [own, genuine] = [&banned, &member].map(|it| it.event(parent, levels, |_| ()));
    let forged = [host.user("ada"), member.user.clone()]
        .map(|sender| banned.event(parent, levels, |it| it.sender = sender));
    let mut packer = Packer::default();
    forged.iter().chain([&own, &genuine]).for_each(|event| packer.push(event));
    let request = banned.server.client.post(&host.name, room_path(&room_id, "overlooked"));
    assert!(banned.server.is_answered(request.bytes(packer.finish())));
    eventually(|| host.state_at(&genuine).status == 200);
    forged.iter().chain([&own]).for_each(|it| host.state_at(it).assert_error(404, "M_NOT_FOUND"));
    assert_eq!(losses(&host), json!([]));
}

#[test]
fn a_mirror_follows_the_server_that_joined_through_it_or_says_that_it_cannot() {
    let cast = Cast::new(room_of(20), 1, &[]);
    let (mirror, room_id) = (&cast.honest[0], &cast.room.manifest.room_id);
    let node = cast.newcomer(&[], 0);
    join(&node, room_id, mirror);
    let _visitor = Visitor::joining(&node, room_id);
    let sent = say(&node, room_id);
    eventually(|| has(mirror, room_id, &sent));
    eventually(|| is_caught_up(mirror, room_id) == Some(true));

    // A server without a user could now read what it must not.
    cast.set_state("m.room.history_visibility", json!({"history_visibility": "joined"}));
    eventually(|| is_caught_up(mirror, room_id) == Some(false));
    assert_eq!(mirror.get("/ready").status, 200);
}

#[test]
fn a_mirror_that_has_a_room_from_an_export_finds_out_that_it_cannot_follow() {
    let [host, mirror] = [(); 2].map(|()| Node::new().started());
    let room_id = create(&host, "public");
    let export = host.get(&room_path(&room_id, "export")).bytes;
    let sent = say(&host, &room_id);
    mirror.post("/_roomstate/v1/import", str::from_utf8(&export).unwrap());
    let refusing = || mirror.get("/_roomstate/v1/status").json["rooms"][0]["refused_by"].take();
    eventually(|| refusing() == json!([host.name]));
    eventually(|| is_caught_up(&mirror, &room_id) == Some(false));
    assert!(!has(&mirror, &room_id, &sent));
    assert_eq!(mirror.get("/ready").status, 200);
}

#[test]
fn a_mirror_stays_in_doubt_when_the_server_that_refused_it_goes_down() {
    let [mut host, mirror] = [(); 2].map(|()| Node::new().started());
    let room_id = create(&host, "public");
    let export = host.get(&room_path(&room_id, "export")).bytes;
    say(&host, &room_id);
    mirror.post("/_roomstate/v1/import", str::from_utf8(&export).unwrap());
    let refusing = || mirror.get("/_roomstate/v1/status").json["rooms"][0]["refused_by"].take();
    eventually(|| refusing() == json!([host.name]));
    eventually(|| is_caught_up(&mirror, &room_id) == Some(false));
    host.kill();
    for _ in 0..2 {
        throughout_the_wait(|| assert_eq!(is_caught_up(&mirror, &room_id), Some(false)));
    }
    accept_loss(&mirror);
    assert_eq!(is_caught_up(&mirror, &room_id), Some(false));
}

/// The second server has not joined through a mirror, and so refuses both. The first refuses one.
#[test]
fn a_refusal_puts_mirrors_in_doubt_only_once_no_server_of_the_room_shares_with_them() {
    let cast = Cast::new(room_of(20), 2, &[]);
    let (mirrors, room_id) = (&cast.honest, &cast.room.manifest.room_id);
    let [mut first, second] = [(); 2].map(|()| cast.newcomer(&[], 0));
    join(&first, room_id, &mirrors[0]);
    join(&second, room_id, &first);
    let is_refused = |mirror: &Node| {
        let status = mirror.get("/_roomstate/v1/status").json;
        status["rooms"][0]["refused_by"].to_string().contains(&second.name)
    };
    eventually(|| is_refused(&mirrors[0]));
    let all_say = |it| mirrors.iter().all(|mirror| is_caught_up(mirror, room_id) == Some(it));
    eventually(|| all_say(true));
    throughout_the_wait(|| assert!(all_say(true)));
    first.kill();
    eventually(|| is_caught_up(&mirrors[0], room_id) == Some(false));
}

/// A mirror that has a source looks for no other, so it asks the refuser only once that has called.
#[test]
fn a_mirror_with_a_source_shows_a_member_s_refusal_until_its_server_is_gone() {
    let cast = Cast::new(room_of(20), 1, &[]);
    let (mirror, room_id) = (&cast.honest[0], &cast.room.manifest.room_id);
    let source = cast.newcomer(&[], 0);
    join(&source, room_id, mirror);
    let refuse = get(async || MatrixError::forbidden("not in this room"));
    let refuser =
        Stranger::serving(Router::new().route("/_roomstate/v1/rooms/{room_id}/heads", refuse));
    let its_join = refuser.make_join(mirror, room_id, &format!("@it:{}", refuser.name)).unwrap();
    refuser.send_join(mirror, &its_join, true).unwrap();
    refuser.get(mirror, &room_path(room_id, &format!("heads?newest={}", its_join.id()))).unwrap();
    let name = refuser.name.clone();
    let is_refused = || status(mirror)["refused_by"].to_string().contains(&name);
    eventually(is_refused);
    let sent = say(&source, room_id);
    eventually(|| has(mirror, room_id, &sent) && is_caught_up(mirror, room_id) == Some(true));
    drop(refuser);
    eventually(|| !is_refused() && is_caught_up(mirror, room_id) == Some(true));
}

#[test]
fn the_refusal_of_a_contact_without_a_user_puts_a_resident_in_doubt() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let (contact, room_id) = (&cast.rogues[0], &cast.room.manifest.room_id);
    let node = cast.newcomer(&[], 0);
    cast.join(&node, &[&contact.name], "resident");
    let other = cast.newcomer(&[], 0);
    join(&other, room_id, &node);
    eventually(|| is_caught_up(&node, room_id) == Some(true));
    contact.on("heads", async |_| MatrixError::forbidden("not in this room").into_response());
    eventually(|| is_caught_up(&node, room_id) == Some(false));
    contact.script.start_over();
    eventually(|| is_caught_up(&node, room_id) == Some(true));
}

fn with_witness(node: Node, witness: &Node) -> Node {
    node.with("--witness", &witness.name).with("--threshold", "1")
}

#[test]
fn a_mirror_whose_source_keeps_events_back_names_that_source_and_who_refuses_it() {
    let cast = Cast::new(room_of(20), 1, &[]);
    let (mirror, room_id) = (&cast.honest[0], &cast.room.manifest.room_id);
    let heads = present(mirror, room_id).ids("heads");
    let nothing_new = get(async move || Json(Heads { heads, caught_up: true, ..Heads::default() }));
    let source =
        Stranger::serving(Router::new().route("/_roomstate/v1/rooms/{room_id}/heads", nothing_new));
    let source_s_join =
        source.make_join(mirror, room_id, &format!("@source:{}", source.name)).unwrap();
    source.send_join(mirror, &source_s_join, true).unwrap();
    let [mut first, second] = [(); 2].map(|()| cast.newcomer(&[], 0));
    join(&first, room_id, mirror);
    join(&second, room_id, &first);
    let status = || mirror.get("/_roomstate/v1/status").json["rooms"][0].take();
    eventually(|| status()["refused_by"].to_string().contains(&second.name));
    source
        .get(mirror, &room_path(room_id, &format!("heads?newest={}", source_s_join.id())))
        .unwrap();
    first.kill();
    // A server offers the mirror its own users' events, so this must be somebody else's.
    let withheld = Visitor::joining(&second, room_id).join;
    let heard = || present(mirror, room_id).json["heard"].take();
    eventually(|| heard()[0]["server"] == json!(source.name));
    throughout_the_wait(|| {
        assert!(status()["refused_by"].to_string().contains(&second.name));
        assert!(!heard().to_string().contains(&second.name));
    });
    assert_ne!(mirror.state_at(&withheld).status, 200);
}

/// After a loss the witness is asked, and it refuses a server that has no user.
#[test]
fn a_witness_s_refusal_does_not_put_a_resident_s_replica_in_doubt() {
    let host = Node::new().started();
    let room_id = create(&host, "public");
    let nodes = federation(2, &Keys::default(), |_, _| true);
    let mut nodes = start(nodes.into_iter().map(|node| with_witness(node, &host)));
    join(&nodes[0], &room_id, &host);
    eventually(|| is_caught_up(&nodes[1], &room_id) == Some(true));
    nodes[1].kill();
    std::fs::write(nodes[1].path("data/rebuilding"), "").unwrap();
    nodes[1].start();
    nodes[1].wait_until_ready();
    eventually(|| is_caught_up(&nodes[1], &room_id) == Some(true));
    throughout_the_wait(|| assert_eq!(is_caught_up(&nodes[1], &room_id), Some(true)));
}

#[test]
fn a_restarted_server_is_in_doubt_until_its_witnesses_have_answered() {
    let mut host = Node::new().started();
    let mut node = with_witness(Node::new(), &host).started();
    let room_id = create(&host, "public");
    join(&node, &room_id, &host);
    take_snapshot(&mut node);
    let sent = say(&host, &room_id);
    eventually(|| has(&node, &room_id, &sent));
    host.kill();
    put_back(&mut node);
    node.start();
    node.wait_until_ready();
    assert_eq!(is_caught_up(&node, &room_id), Some(false));
    host.start();
    eventually(|| is_caught_up(&node, &room_id) == Some(true));
    assert!(has(&node, &room_id, &sent));
}

#[test]
fn only_a_limit_that_the_operator_can_raise_ends_the_fetching_of_a_far_side() {
    let network = network();
    let home = through(&network, Node::new()).with("--set", "limits.stranger_history_mib=1");
    let mut home = home.started();
    let [mut far, last] = [(); 2].map(|()| through(&network, Node::new()).started());
    let notaries = [&home.name, &far.name];
    let room_id = home.create_room(
        json!({"creator": home.user("ada"), "join_rule": "public", "notaries": notaries}),
    );
    join(&far, &room_id, &home);
    // The last server can check the history, because it has met the room's creator.
    join(&last, &create(&home, "public"), &home);
    network.split([home.name.as_str()]);
    let content = json!({"body": "x".repeat(40_000)});
    let message = json!({"sender": far.user("ada"), "type": "m.room.message", "content": content});
    (0..60).for_each(|_| assert_eq!(far.in_room(&room_id, "send", message.clone()).status, 200));
    join(&last, &room_id, &far);
    let theirs = say(&last, &room_id);
    far.kill();
    network.split([]);
    eventually(|| metric(&home, "refused_entrants") > 0);
    assert!(!has(&home, &room_id, &theirs));
    home.kill();
    let home = home.with("--set", "limits.stranger_history_mib=8").started();
    eventually(|| has(&home, &room_id, &theirs));
}

#[test]
fn a_ban_on_a_lagging_branch_stays_in_the_current_state_however_slow_that_is() {
    let node = Node::new().started();
    let room_id = create(&node, "public");
    let [moderator, victim, flooder] = [(); 3].map(|()| Visitor::joining(&node, &room_id));
    let users = json!({"users": {&moderator.user: 50}});
    let fork = set_state(&node, &room_id, "m.room.power_levels", users);
    let rules = id_in(&entry(&node, &room_id, "m.room.join_rules", "")["entry"]);
    let mut events = vec![flooder.event(fork, fork, |_| ())];
    for _ in 0..2000 {
        events.push(flooder.event(events.last().unwrap().id(), fork, |_| ()));
    }
    let tip = events.last().unwrap().id();
    events.push(moderator.event(fork, fork, |it| {
        (it.event_type, it.state_key) = ("m.room.member".into(), Some(victim.user.clone()));
        it.content = r#"{"membership":"ban"}"#.into();
        it.auth_events.push(victim.join.id());
    }));
    events.extend(flooder.flood(tip, fork, rules));
    crate::federating::import(&node, &events);
    eventually(|| {
        let answer = entry(&node, &room_id, "m.room.member", &victim.user);
        let membership = answer["event"]["content"]["membership"].as_str();
        assert!(matches!(membership, Some("ban") | None), "{answer}");
        membership.is_some()
    });
}

#[test]
fn a_topic_that_the_current_state_has_shown_stays_in_it_however_slow_that_is() {
    let mut node = Node::new().started();
    let room_id = create(&node, "public");
    let [moderator, flooder] = [(); 2].map(|()| Visitor::joining(&node, &room_id));
    let users = json!({"users": {&moderator.user: 50}});
    let fork = set_state(&node, &room_id, "m.room.power_levels", users);
    let rules = id_in(&entry(&node, &room_id, "m.room.join_rules", "")["entry"]);
    let mut events = vec![flooder.event(fork, fork, |_| ())];
    for _ in 0..2000 {
        events.push(flooder.event(events.last().unwrap().id(), fork, |_| ()));
    }
    let tip = events.last().unwrap().id();
    let topic = moderator.event(fork, fork, |it| {
        (it.event_type, it.state_key) = ("m.room.topic".into(), Some(String::new()));
    });
    let is_shown = |node: &Node| {
        let answer = entry(node, &room_id, "m.room.topic", "");
        assert!(answer["errcode"].is_string() || answer["entry"] == json!(topic.id()), "{answer}");
        answer["entry"].is_string()
    };
    events.push(topic.clone());
    crate::federating::import(&node, &std::mem::take(&mut events));
    eventually(|| is_shown(&node));
    events.extend(flooder.flood(tip, fork, rules));
    crate::federating::import(&node, &events);
    eventually(|| is_shown(&node));
    restart(&mut node);
    // Now only the whole state will do.
    eventually(|| is_shown(&node));
}

#[test]
fn the_explanation_of_a_state_with_too_many_heads_has_a_ban_on_a_lagging_branch() {
    let node = Node::new().started();
    let room_id = create(&node, "public");
    let [moderator, victim, flooder] = [(); 3].map(|()| Visitor::joining(&node, &room_id));
    let users = json!({"users": {&moderator.user: 50}});
    let fork = set_state(&node, &room_id, "m.room.power_levels", users);
    let mut events = vec![flooder.event(fork, fork, |_| ())];
    for _ in 0..2000 {
        events.push(flooder.event(events.last().unwrap().id(), fork, |_| ()));
    }
    let tip = events.last().unwrap().id();
    for number in 0..300 {
        events.push(flooder.event(tip, fork, |it| it.content = json!({"n": number}).to_string()));
    }
    let ban = moderator.event(fork, fork, |it| {
        (it.event_type, it.state_key) = ("m.room.member".into(), Some(victim.user.clone()));
        it.content = r#"{"membership":"ban"}"#.into();
        it.auth_events.push(victim.join.id());
    });
    events.push(ban.clone());
    crate::federating::import(&node, &events);
    let question = format!("explain?type=m.room.member&state_key={}", victim.user);
    eventually(|| {
        let reply = node.get(&room_path(&room_id, &question));
        let is_answered = reply.status == 200;
        assert!(!is_answered || reply.json.to_string().contains(&ban.id().to_string()));
        is_answered
    });
}

#[test]
fn every_absent_ancestor_is_missing_although_another_only_waits() {
    let node = Node::new().started();
    let room_id = create(&node, "public");
    let (visitor, levels) = (Visitor::joining(&node, &room_id), levels(&node, &room_id));
    let absent = [1, 2, 3].map(|byte| EventId::from_bytes([byte; 32]));
    let mut events = vec![visitor.event(absent[0], levels, |_| ())];
    for id in &absent[1..] {
        let parent = events.last().unwrap().id();
        events.push(visitor.event(parent, levels, |it| it.prev_events.push(*id)));
    }
    node.save(&events);
    let mut room = node.get("/_roomstate/v1/status").json["rooms"][0].take();
    let mut missing: Vec<EventId> =
        serde_json::from_value(room["detail"]["missing"].take()).unwrap();
    missing.sort();
    assert_eq!(missing, absent);
}

#[test]
fn a_resident_is_asked_for_what_it_has_although_its_events_wait_for_many_that_it_lacks() {
    let [node, other] = [(); 2].map(|()| Node::new().started());
    let room_id = create(&node, "public");
    let (visitor, levels) = (Visitor::joining(&node, &room_id), levels(&node, &room_id));
    join(&other, &room_id, &node);
    // More than one request names. Each that comes waits for an event that the other lacks too.
    let on = |parent| visitor.event(parent, levels, |_| ());
    let parents = Vec::from_iter((0..140).map(|byte| on(EventId::from_bytes([byte; 32]))));
    let children = Vec::from_iter(parents.iter().map(|parent| on(parent.id())));
    other.save(&parents);
    node.save(&children);
    let waiting = || node.get("/_roomstate/v1/rooms").json["rooms"][0]["waiting"].take();
    eventually(|| waiting() == parents.len() + children.len());
}

#[test]
fn a_resident_is_asked_for_an_ancestor_although_a_member_keeps_leaving_events_waiting() {
    let [node, other] = [(); 2].map(|()| Node::new().started());
    let room_id = create(&node, "public");
    let (visitor, levels) = (Visitor::joining(&node, &room_id), levels(&node, &room_id));
    join(&other, &room_id, &node);
    let leave_orphan = || {
        let content = json!({"number": rand::random::<u32>()}).to_string();
        let orphan = visitor.event(EventId::from_bytes([7; 32]), levels, |it| it.content = content);
        _ = send(&visitor.server, &node, &[orphan]);
    };
    // It is rejected, so no pull brings it.
    let parent = visitor.event(visitor.join.id(), levels, |it| {
        (it.event_type, it.state_key) = ("m.room.name".into(), Some(String::new()));
    });
    let child = visitor.event(parent.id(), levels, |_| ());
    other.save(std::slice::from_ref(&parent));
    assert_eq!(other.state_at(&parent).json["status"], "rejected");
    leave_orphan();
    node.save(std::slice::from_ref(&child));
    eventually(|| {
        leave_orphan();
        node.state_at(&child).status == 200
    });
}
