//! A planned event that others have overtaken, and what becomes of plans that nobody comes back for.

use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Bytes, to_bytes};
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use roomstate_lab::loopback::Embedded;
use roomstate_protocol::parents::NEAR;
use roomstate_store::copied::MAX_REMEMBERED_PLAN_DELETIONS;
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::harness::{Node, Reply, eventually, room_path};
use crate::members::event_id;
use crate::redacting::{SECRET, disk_has_secret};
use crate::renewing::banner;
use crate::rogue::{Cast, room_of};
use crate::scene::Scene;
use crate::sending::patiently;
use crate::settling::not_now;

#[derive(Clone, PartialEq)]
enum Gate {
    Open,
    /// The next plan is saved, or the next invite signed, and its answer is held back.
    Armed,
    Holding(Bytes),
    /// It saves plans, and hears of no other change to a row.
    Deaf,
}

/// A replica that can keep a send between its plan and its event.
struct SlowReplica {
    gate: Arc<watch::Sender<Gate>>,
    _server: Embedded,
    home: Node,
}

impl SlowReplica {
    fn of(node: Node) -> (Self, Node) {
        let (home, gate) = (Node::new(), Arc::new(watch::Sender::new(Gate::Open)));
        let node = node.with("--replica", &home.name).with("--set", "limits.copy_timeout_ms=90000");
        let shared = gate.clone();
        let filter = move |request, next| pass(shared.clone(), request, next);
        let settings = [format!("replicas={}", node.name)];
        let wrap = |_: &_, routes: Router<_>| routes.route_layer(from_fn(filter));
        let _server = Embedded::start(&home.name, &home.path("data"), &settings, wrap).unwrap();
        let node = node.started();
        node.wait_until_ready();
        (Self { gate, _server, home }, node)
    }

    /// Makes a request, and does something else while that waits for its plan to be saved.
    fn overtake<T: Send>(&self, request: impl FnOnce() -> T + Send, meanwhile: impl FnOnce()) -> T {
        self.gate.send_replace(Gate::Armed);
        std::thread::scope(|scope| {
            let request = scope.spawn(request);
            eventually(|| *self.gate.borrow() != Gate::Armed);
            meanwhile();
            self.gate.send_replace(Gate::Open);
            request.join().unwrap()
        })
    }

    /// The same for every plan that the request saves.
    fn keep_overtaking<T: Send>(
        &self,
        request: impl FnOnce() -> T + Send,
        mut meanwhile: impl FnMut(),
    ) -> T {
        self.gate.send_replace(Gate::Armed);
        std::thread::scope(|scope| {
            let request = scope.spawn(request);
            while {
                eventually(|| request.is_finished() || *self.gate.borrow() != Gate::Armed);
                !request.is_finished()
            } {
                meanwhile();
                self.gate.send_replace(Gate::Armed);
            }
            self.gate.send_replace(Gate::Open);
            request.join().unwrap()
        })
    }

    /// Has a client hang up while its restriction's plan is being saved, and waits until that is given up.
    fn hang_up(&self, node: &Node, room_id: &str, event: &Value) {
        let mut event = event.clone();
        event["content"]["reason"] = json!(SECRET);
        let (address, path, body) = (&node.api, room_path(room_id, "send"), event.to_string());
        let (mut client, length) = (TcpStream::connect(address).unwrap(), body.len());
        self.gate.send_replace(Gate::Armed);
        let head = format!("POST {path} HTTP/1.1\r\nHost: {address}\r\nContent-Length: {length}");
        write!(client, "{head}\r\n\r\n{body}").unwrap();
        eventually(|| *self.gate.borrow() != Gate::Armed);
        drop(client);
        eventually(|| !disk_has_secret(node));
        self.gate.send_replace(Gate::Open);
    }

    /// Has a server crash between a request's plan and its event.
    fn interrupt(&self, node: &mut Node, room_id: &str, event: &Value) {
        let (path, body) = (room_path(room_id, "send"), event.to_string());
        let is_over = || node.try_request("POST", &path, &[], &body).is_none();
        self.overtake(|| eventually(is_over), || node.signal("KILL"));
        node.kill();
        node.start();
        node.wait_until_ready();
    }
}

async fn pass(gate: Arc<watch::Sender<Gate>>, request: Request, next: Next) -> Response {
    let (head, body) = request.into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
    let is_plan = String::from_utf8_lossy(&body).contains(r#""row":"#);
    let is_held = is_plan || head.uri.path().contains("/invite/");
    if *gate.borrow() == Gate::Deaf && head.uri.path().ends_with("/changed") && !is_plan {
        return not_now();
    }
    let response = next.run(Request::from_parts(head, body.clone().into())).await;
    let holding = Gate::Holding(body);
    if is_held && response.status().is_success() && *gate.borrow() == Gate::Armed {
        gate.send_replace(holding.clone());
    }
    drop(gate.subscribe().wait_for(|it| *it != holding).await);
    response
}

fn levels(sender: &str, users: Value, txn_id: &str) -> Value {
    json!({"sender": sender, "type": "m.room.power_levels", "state_key": "", "content": {"users": users}, "txn_id": txn_id})
}

fn message(sender: &str, body: &str) -> Value {
    json!({"sender": sender, "type": "m.room.message", "content": {"body": body}, "txn_id": body})
}

fn send(node: &Node, room_id: &str, event: &Value) -> Reply {
    patiently(|| node.in_room(room_id, "send", event.clone()))
}

fn change(node: &Node, room_id: &str, [sender, user, membership]: [&str; 3]) -> String {
    let change =
        json!({"sender": node.user(sender), "user_id": node.user(user), "membership": membership});
    event_id(&patiently(|| node.in_room(room_id, "membership", change.clone())))
}

/// A room with the moderator `mod`, and the request that demotes that user.
fn moderated_room(node: &Node) -> (String, Value) {
    let alice = node.user("alice");
    let room_id =
        node.create_room(json!({"creator": alice, "room_version": "12", "join_rule": "public"}));
    change(node, &room_id, ["mod", "mod", "join"]);
    event_id(&send(node, &room_id, &levels(&alice, json!({node.user("mod"): 50}), "up")));
    let mut demotion = levels(&alice, json!({}), "down");
    // Renewing the bans would hide a demotion that has undone them.
    demotion["renew_bans"] = false.into();
    (room_id, demotion)
}

fn entry_of_bob(node: &Node, room_id: &str) -> Value {
    entry_of(node, room_id, &node.user("bob"))
}

fn entry_of(node: &Node, room_id: &str, user: &str) -> Value {
    let entry = format!("entry?type=m.room.member&state_key={user}");
    node.get(&room_path(room_id, &entry)).json["entry"].take()
}

#[test]
fn a_demotion_undoes_no_ban_that_was_acknowledged_while_its_plan_was_being_saved() {
    let (replica, node) = SlowReplica::of(Node::new());
    let ((room_id, demotion), mut ban) = (moderated_room(&node), String::new());
    let demote = || send(&node, &room_id, &demotion);
    let demoted = replica.overtake(demote, || ban = change(&node, &room_id, ["mod", "bob", "ban"]));
    assert_eq!(entry_of_bob(&node, &room_id), ban);
    assert_eq!(event_id(&send(&node, &room_id, &demotion)), event_id(&demoted));
}

#[test]
fn a_late_retry_of_a_demotion_is_refused_only_if_it_would_undo_something() {
    for (banner, status) in [("mod", 403), ("alice", 200)] {
        let (replica, mut node) = SlowReplica::of(Node::new());
        let (room_id, demotion) = moderated_room(&node);
        replica.interrupt(&mut node, &room_id, &demotion);
        let ban = change(&node, &room_id, [banner, "bob", "ban"]);
        assert_eq!(send(&node, &room_id, &demotion).status, status);
        assert_eq!(entry_of_bob(&node, &room_id), ban);
    }
}

#[test]
fn a_moderator_who_overtakes_every_draft_of_a_demotion_loses_no_ban_and_is_demoted() {
    let (replica, node) = SlowReplica::of(Node::new());
    let (room_id, demotion) = moderated_room(&node);
    let ban = |user: &str| {
        let ban = json!({"sender": node.user("mod"), "user_id": user, "membership": "ban"});
        (user.to_owned(), patiently(|| node.in_room(&room_id, "membership", ban.clone())))
    };
    let talk = json!({"sender": node.user("alice"), "type": "m.room.message", "content": {}});
    replica.gate.send_replace(Gate::Armed);
    let bans: Vec<_> = std::thread::scope(|scope| {
        let (demoting, mut bans) = (scope.spawn(|| send(&node, &room_id, &demotion)), Vec::new());
        loop {
            eventually(|| demoting.is_finished() || *replica.gate.borrow() != Gate::Armed);
            if demoting.is_finished() {
                break;
            }
            let user = node.user(&format!("bob{}", bans.len()));
            bans.push(scope.spawn(move || ban(&user)));
            event_id(&send(&node, &room_id, &talk));
            // The ban may wait for its turn, so this is only its chance to overtake.
            std::thread::sleep(Duration::from_secs(1));
            replica.gate.send_replace(Gate::Armed);
        }
        event_id(&demoting.join().unwrap());
        bans.into_iter().map(|it| it.join().unwrap()).collect()
    });
    for (user, reply) in bans.iter().filter(|(_, reply)| reply.status != 403) {
        let entry = room_path(&room_id, &format!("entry?type=m.room.member&state_key={user}"));
        assert_eq!(node.get(&entry).json["entry"], event_id(reply));
    }
}

#[test]
fn a_retry_of_a_demotion_undoes_no_ban_that_overtakes_it() {
    let (replica, mut node) = SlowReplica::of(Node::new());
    let (room_id, demotion) = moderated_room(&node);
    replica.interrupt(&mut node, &room_id, &demotion);
    let retry = || send(&node, &room_id, &demotion);
    let retried = replica.overtake(retry, || drop(change(&node, &room_id, ["mod", "bob", "ban"])));
    retried.assert_error(403, "M_FORBIDDEN");
}

/// Has `node` demote the user `mod` of `other`, who bans somebody whenever a plan is being saved.
fn assert_shown_bans_stay(
    replica: &SlowReplica,
    [node, other]: [&Node; 2],
    room_id: &str,
    demotion: &Value,
) {
    let mut bans = Vec::new();
    let ban = || {
        let name = format!("bob{}", bans.len());
        let (user, ban) = (other.user(&name), change(other, room_id, ["mod", &name, "ban"]));
        eventually(|| entry_of(node, room_id, &user) == ban);
        bans.push((user, ban));
    };
    let demoted = event_id(&replica.keep_overtaking(|| send(node, room_id, demotion), ban));
    let levels = room_path(room_id, "entry?type=m.room.power_levels&state_key=");
    eventually(|| node.get(&levels).json["entry"] == demoted);
    for (user, ban) in bans {
        assert_eq!(entry_of(node, room_id, &user), ban);
    }
    assert_eq!(event_id(&send(node, room_id, demotion)), demoted);
}

#[test]
fn a_demotion_undoes_no_ban_of_another_server_that_was_shown() {
    let ((replica, node), other) = (SlowReplica::of(Node::new()), Node::new().started());
    let (room_id, demotion) = moderated_room(&node);
    let join = json!({"user": other.user("mod"), "via": [node.name], "until": "resident"});
    assert_eq!(patiently(|| other.in_room(&room_id, "join", join.clone())).status, 200);
    let promotion = levels(&node.user("alice"), json!({other.user("mod"): 50}), "other");
    let promotion = event_id(&send(&node, &room_id, &promotion));
    let path = room_path(&room_id, "entry?type=m.room.power_levels&state_key=");
    eventually(|| other.get(&path).json["entry"] == promotion);
    assert_shown_bans_stay(&replica, [&node, &other], &room_id, &demotion);
}

#[test]
fn no_plan_holds_back_a_ban() {
    let (replica, node) = SlowReplica::of(Node::new());
    let (room_id, demotion) = moderated_room(&node);
    let mut bans = 0..;
    let ban =
        || drop(change(&node, &room_id, ["mod", &format!("bob{}", bans.next().unwrap()), "ban"]));
    event_id(&replica.keep_overtaking(|| send(&node, &room_id, &demotion), ban));
}

/// The event that the request makes in its place may have reached another server before the disk was lost.
#[test]
fn the_retry_of_a_void_plan_makes_no_event_although_it_would_undo_nothing_by_then() {
    let (replica, mut node) = SlowReplica::of(Node::new());
    let ((room_id, demotion), alice) = (moderated_room(&node), node.user("alice"));
    let (path, slow) = (room_path(&room_id, "send"), message(&alice, SECRET));
    let mut is_overtaken = false;
    let overtake_then_crash = || match std::mem::replace(&mut is_overtaken, true) {
        false => drop(ban_and_demote(&node, &room_id, &demotion)),
        true => node.signal("KILL"),
    };
    let say = || node.try_request("POST", &path, &[], &slow.to_string());
    replica.keep_overtaking(say, overtake_then_crash);
    crate::retrying::wipe(&mut node);
    event_id(&send(&node, &room_id, &levels(&alice, json!({node.user("mod"): 50}), "up again")));
    send(&node, &room_id, &slow).assert_error(403, "M_FORBIDDEN");
    eventually(|| !disk_has_secret(&node) && !disk_has_secret(&replica.home));
}

/// Has `mod` ban `bob`, and then be demoted without a plan. Returns the ban.
fn ban_and_demote(node: &Node, room_id: &str, demotion: &Value) -> String {
    let ban = change(node, room_id, ["mod", "bob", "ban"]);
    event_id(&send(node, room_id, &without_plan(demotion)));
    ban
}

#[test]
fn a_message_that_a_ban_and_a_demotion_overtake_undoes_no_ban() {
    let (replica, node) = SlowReplica::of(Node::new());
    let ((room_id, demotion), mut ban) = (moderated_room(&node), String::new());
    let say = || send(&node, &room_id, &message(&node.user("alice"), "slow"));
    event_id(&replica.overtake(say, || ban = ban_and_demote(&node, &room_id, &demotion)));
    assert_eq!(entry_of_bob(&node, &room_id), ban);
}

#[test]
fn a_demotion_undoes_no_ban_by_passing_over_a_message_from_before_it() {
    let (replica, mut node) = SlowReplica::of(Node::new());
    let (room_id, demotion) = moderated_room(&node);
    let late = message(&node.user("alice"), "late");
    replica.interrupt(&mut node, &room_id, &late);
    let ban = change(&node, &room_id, ["mod", "bob", "ban"]);
    let retry = || drop(event_id(&send(&node, &room_id, &late)));
    event_id(&replica.overtake(|| send(&node, &room_id, &demotion), retry));
    assert_eq!(entry_of_bob(&node, &room_id), ban);
}

#[test]
fn a_late_retry_of_a_message_undoes_no_ban() {
    // After a lost disk, the planned event may have left.
    for (loses_disk, status, events) in [(false, 200, 1), (true, 403, 0)] {
        let (replica, mut node) = SlowReplica::of(Node::new());
        let (room_id, demotion) = moderated_room(&node);
        let late = message(&node.user("alice"), "late");
        replica.interrupt(&mut node, &room_id, &late);
        if loses_disk {
            crate::retrying::wipe(&mut node);
        }
        let ban = ban_and_demote(&node, &room_id, &demotion);
        assert_eq!([(); 2].map(|()| send(&node, &room_id, &late).status), [status; 2]);
        if loses_disk {
            send(&node, &room_id, &late).assert_error(403, "M_FORBIDDEN");
        }
        event_id(&send(&node, &room_id, &message(&node.user("alice"), "merging")));
        assert_eq!(entry_of_bob(&node, &room_id), ban);
        let export = node.get(&room_path(&room_id, "export")).bytes;
        assert_eq!(String::from_utf8_lossy(&export).matches(r#""body":"late""#).count(), events);
    }
}

#[test]
fn a_late_retry_of_a_message_or_a_join_gets_through_after_any_number_of_joins() {
    let (replica, mut node) =
        SlowReplica::of(Node::new().with("--set", "limits.ancient_entries=20"));
    let (room_id, _) = moderated_room(&node);
    let late = [
        message(&node.user("alice"), "late"),
        membership(&node.user("bob"), &node.user("bob"), "join"),
    ];
    late.iter().for_each(|event| replica.interrupt(&mut node, &room_id, event));
    let scene = Scene::around(node, &room_id);
    let (mut player, mut sketch) = (scene.add_player(), scene.sketch(0));
    for number in 0..1200 {
        player.user = format!("@{number}:{}", player.server.name);
        sketch.set_membership(&player, sketch.head(), &player.user, "join");
    }
    scene.deliver(0, &mut sketch);
    for event in &late {
        event_id(&send(&scene.residents[0], &room_id, event));
    }
}

fn membership(sender: &str, user: &str, membership: &str) -> Value {
    json!({"sender": sender, "type": "m.room.member", "state_key": user, "content": {"membership": membership}, "txn_id": membership})
}

fn without_plan(event: &Value) -> Value {
    let mut event = event.clone();
    event["txn_id"].take();
    event
}

#[test]
fn a_kick_lifts_no_ban_that_has_overtaken_its_plan() {
    for is_retry in [true, false] {
        let (replica, mut node) = SlowReplica::of(Node::new());
        let (room_id, _) = moderated_room(&node);
        change(&node, &room_id, ["bob", "bob", "join"]);
        let kick = membership(&node.user("mod"), &node.user("bob"), "leave");
        if is_retry {
            replica.interrupt(&mut node, &room_id, &kick);
        }
        let ban = || drop(change(&node, &room_id, ["alice", "bob", "ban"]));
        replica.overtake(|| send(&node, &room_id, &kick), ban).assert_error(403, "M_FORBIDDEN");
        send(&node, &room_id, &kick).assert_error(403, "M_FORBIDDEN");
    }
}

#[test]
fn a_moderator_s_late_power_levels_undo_no_demotion_and_cannot_stop_one() {
    let (replica, mut node) = SlowReplica::of(Node::new());
    let ((room_id, demotion), alice) = (moderated_room(&node), node.user("alice"));
    let (moderator, bob) = (node.user("mod"), node.user("bob"));
    let with_bob =
        |sender, level, txn_id| levels(sender, json!({&moderator: 50, &bob: level}), txn_id);
    event_id(&send(&node, &room_id, &with_bob(&alice, 10, "first")));
    let late = with_bob(&moderator, 20, "late");
    replica.interrupt(&mut node, &room_id, &late);
    event_id(&send(&node, &room_id, &with_bob(&alice, 0, "second")));
    send(&node, &room_id, &late).assert_error(403, "M_FORBIDDEN");

    let mut level = 0;
    let change_levels = || {
        level += 1;
        event_id(&send(&node, &room_id, &without_plan(&with_bob(&moderator, level, ""))));
    };
    event_id(&replica.keep_overtaking(|| send(&node, &room_id, &demotion), change_levels));
}

#[test]
fn an_invite_that_is_signed_late_undoes_no_ban() {
    let (replica, node) = SlowReplica::of(Node::new());
    let ((room_id, demotion), mut ban) = (moderated_room(&node), String::new());
    let invite =
        without_plan(&membership(&node.user("alice"), &replica.home.user("eve"), "invite"));
    let overtake = || ban = ban_and_demote(&node, &room_id, &demotion);
    event_id(&replica.overtake(|| send(&node, &room_id, &invite), overtake));
    assert_eq!(entry_of_bob(&node, &room_id), ban);
}

#[test]
fn a_crowd_that_overtakes_the_plan_of_a_moderator_s_ban_undoes_no_ban() {
    let (replica, node) = SlowReplica::of(Node::new());
    let (room_id, _) = moderated_room(&node);
    let scene = Scene::around(node, &room_id);
    let (mut player, node) = (scene.add_player(), &scene.residents[0]);
    event_id(&send(
        node,
        &room_id,
        &levels(&node.user("alice"), json!({&player.user: 50}), "more"),
    ));
    let (mut sketch, banned) = (scene.sketch(0), "@banned:x.invalid");
    let fork = sketch.head();
    let first = sketch.set_membership(&player, fork, banned, "ban");
    scene.deliver(0, &mut sketch);
    eventually(|| scene.membership(0, banned) == json!(first));

    let ban = membership(&node.user("alice"), &player.user, "ban");
    let crowd = || {
        for number in 0..100 {
            player.user = format!("@{number}:{}", player.server.name);
            sketch.set_membership(&player, fork, &player.user, "join");
        }
        scene.deliver(0, &mut sketch);
    };
    event_id(&replica.overtake(|| send(node, &room_id, &ban), crowd));
    assert!(banner(&scene, 0, banned).is_some());
}

/// A member with a replica, and a room in which its user `new` has spoken.
fn member_with_replica() -> (Cast, SlowReplica, Node, String) {
    let cast = Cast::new(room_of(20), 1, &[None]);
    let member = Node::new().with("--witness", &cast.rogues[0].name);
    let (replica, member) = SlowReplica::of(member.with_keys(&cast.room.servers.keys()));
    cast.join(&member, &[&cast.honest[0].name], "verified");
    let room_id = cast.room.manifest.room_id.to_string();
    event_id(&send(&member, &room_id, &message(&member.user("new"), "first")));
    (cast, replica, member, room_id)
}

#[test]
fn a_member_s_retry_whose_parent_went_with_the_disk_gets_a_final_answer() {
    let (cast, _replica, mut member, room_id) = member_with_replica();
    cast.rogues[0].on("deliver", async |_| not_now());
    let [parent, child] = ["parent", "child"].map(|body| message(&member.user("new"), body));
    let left = [&parent, &child].map(|event| {
        let mut left = Value::Null;
        eventually(|| {
            left = member.in_room(&room_id, "send", event.clone()).json["event_id"].take();
            left.is_string()
        });
        left
    });
    crate::retrying::wipe(&mut member);
    cast.rogues[0].script.start_over();
    cast.join(&member, &[&cast.honest[0].name], "verified");
    send(&member, &room_id, &child).assert_error(403, "M_FORBIDDEN");

    // Retries in their first order still make both events.
    assert_eq!([parent, child].map(|it| json!(event_id(&send(&member, &room_id, &it)))), left);
}

/// The same, where `mod` is a moderator, and the request that demotes that user.
fn moderating_member() -> (Cast, SlowReplica, Node, String, Value) {
    let (cast, replica, member, room_id) = member_with_replica();
    let (admin, moderator) = (member.user("new"), member.user("mod"));
    change(&member, &room_id, ["mod", "mod", "join"]);
    let path = room_path(&room_id, "entry?type=m.room.power_levels&state_key=");
    let mut content = cast.honest[0].get(&path).json["event"]["content"].take();
    (content["users"][&admin], content["users"][&moderator]) = (json!(100), json!(60));
    cast.set_entry("m.room.power_levels", "", content.clone());
    eventually(|| member.get(&path).json["event"]["content"] == content);
    let mut demotion = levels(&admin, Value::Null, "down");
    content["users"][&moderator] = json!(0);
    (demotion["content"], demotion["renew_bans"]) = (content, json!(false));
    (cast, replica, member, room_id, demotion)
}

#[test]
fn a_member_s_demotion_undoes_no_ban_of_another_server_that_was_shown() {
    let (cast, replica, member, room_id, demotion) = moderating_member();
    let (other, mut content) = (&cast.honest[0], demotion["content"].clone());
    change(other, &room_id, ["mod", "mod", "join"]);
    content["users"][other.user("mod")] = json!(60);
    let promotion = cast.set_entry("m.room.power_levels", "", content);
    let path = room_path(&room_id, "entry?type=m.room.power_levels&state_key=");
    eventually(|| member.get(&path).json["entry"] == json!(promotion));
    assert_shown_bans_stay(&replica, [&member, other], &room_id, &demotion);
}

#[test]
fn no_plan_holds_back_a_member_s_ban_and_the_message_comes_after_it() {
    let (_cast, replica, member, room_id, _) = moderating_member();
    let mut tries = 0;
    // The ban must get through before the plan has timed out.
    eventually(|| {
        tries += 1;
        let (name, mut ban) = (format!("bob{tries}"), String::new());
        let say = || member.in_room(&room_id, "send", message(&member.user("new"), &name));
        let said = replica.overtake(say, || ban = change(&member, &room_id, ["mod", &name, "ban"]));
        said.json["event"]["prev_events"].as_array().is_some_and(|it| it.contains(&json!(ban)))
    });
}

#[test]
fn a_member_s_kick_and_its_later_ban_of_that_user_keep_their_order() {
    let (_cast, replica, member, room_id, _) = moderating_member();
    change(&member, &room_id, ["bob", "bob", "join"]);
    let kick = membership(&member.user("mod"), &member.user("bob"), "leave");
    std::thread::scope(|scope| {
        let mut banning = None;
        let ban = || {
            banning = Some(scope.spawn(|| change(&member, &room_id, ["mod", "bob", "ban"])));
            // The ban should wait for its turn, so this is only its chance to overtake.
            std::thread::sleep(Duration::from_secs(1));
        };
        let kicked = replica.overtake(|| member.in_room(&room_id, "send", kick), ban);
        let ban = banning.unwrap().join().unwrap();
        assert_ne!(kicked.status, 403);
        eventually(|| member.get(&room_path(&room_id, "state")).json["member"]["unconfirmed"] == 0);
        assert_eq!(entry_of_bob(&member, &room_id), ban);
    });
}

#[test]
fn a_member_s_kick_lifts_no_ban_that_it_has_shown_meanwhile() {
    let (cast, replica, member, room_id, _) = moderating_member();
    let mut tries = 0;
    // The ban must be shown before the plan has timed out.
    eventually(|| {
        tries += 1;
        let (name, sender) = (format!("bob{tries}"), member.user("new"));
        let (user, join) = (member.user(&name), change(&member, &room_id, [&name, &name, "join"]));
        eventually(|| entry_of(&cast.honest[0], &room_id, &user) == join);
        let mut kick = membership(&sender, &user, "leave");
        kick["txn_id"] = json!(name);
        let ban = || {
            let ban = cast.set_entry("m.room.member", &user, json!({"membership": "ban"}));
            eventually(|| entry_of(&member, &room_id, &user) == json!(ban));
        };
        let kicked = replica.overtake(|| member.in_room(&room_id, "send", kick.clone()), ban);
        assert_ne!(kicked.status, 200);
        if kicked.status == 403 {
            send(&member, &room_id, &kick).assert_error(403, "M_FORBIDDEN");
        }
        kicked.status == 403
    });
}

#[test]
fn a_member_s_invite_that_is_signed_late_undoes_no_ban() {
    let (cast, replica, member, room_id, demotion) = moderating_member();
    let invite =
        without_plan(&membership(&member.user("new"), &replica.home.user("eve"), "invite"));
    let mut ban = String::new();
    let overtake = || ban = ban_and_demote(&member, &room_id, &demotion);
    event_id(&replica.overtake(|| send(&member, &room_id, &invite), overtake));
    eventually(|| !entry_of(&cast.honest[0], &room_id, &replica.home.user("eve")).is_null());
    assert_eq!(entry_of(&cast.honest[0], &room_id, &member.user("bob")), ban);
}

#[test]
fn a_member_s_late_retry_of_a_message_is_refused_only_if_it_may_have_left_and_would_undo_something()
{
    for (loses_disk, is_demoted, status) in
        [(true, true, 403), (true, false, 200), (false, true, 200), (false, false, 200)]
    {
        let (_cast, replica, mut member, room_id, demotion) = moderating_member();
        let late = message(&member.user("new"), "late");
        replica.interrupt(&mut member, &room_id, &late);
        if loses_disk {
            crate::retrying::wipe(&mut member);
            eventually(|| {
                send(&member, &room_id, &message(&member.user("new"), "back")).status == 200
            });
        }
        let ban = match is_demoted {
            true => ban_and_demote(&member, &room_id, &demotion),
            false => change(&member, &room_id, ["mod", "bob", "ban"]),
        };
        assert_eq!(send(&member, &room_id, &late).status, status);
        eventually(|| entry_of_bob(&member, &room_id) == ban);
    }
}

#[test]
fn a_member_s_retry_of_a_demotion_undoes_no_ban_that_overtakes_it() {
    let (_cast, replica, mut member, room_id, demotion) = moderating_member();
    replica.interrupt(&mut member, &room_id, &demotion);
    let ban = || drop(change(&member, &room_id, ["mod", "bob", "ban"]));
    let retried = replica.overtake(|| send(&member, &room_id, &demotion), ban);
    retried.assert_error(403, "M_FORBIDDEN");
}

#[test]
fn a_member_s_late_retry_of_a_leave_undoes_nothing_and_a_new_transaction_leaves() {
    let (_cast, replica, mut member, room_id, _) = moderating_member();
    let user = member.user("mod");
    let mut leave = json!({"sender": user, "type": "m.room.member", "state_key": user, "content": {"membership": "leave"}, "txn_id": "old"});
    replica.interrupt(&mut member, &room_id, &leave);
    change(&member, &room_id, ["mod", "bob", "ban"]);
    send(&member, &room_id, &leave).assert_error(403, "M_FORBIDDEN");
    leave["txn_id"] = json!("new");
    event_id(&send(&member, &room_id, &leave));
}

#[test]
fn a_member_s_late_retry_of_a_demotion_undoes_no_ban() {
    let (_cast, replica, mut member, room_id, demotion) = moderating_member();
    replica.interrupt(&mut member, &room_id, &demotion);
    let ban = change(&member, &room_id, ["mod", "bob", "ban"]);
    eventually(|| entry_of_bob(&member, &room_id) == ban);
    send(&member, &room_id, &demotion).assert_error(403, "M_FORBIDDEN");
}

#[test]
fn a_member_refuses_the_late_retry_of_a_user_who_has_been_banned_since() {
    let (cast, replica, mut member, room_id) = member_with_replica();
    change(&member, &room_id, ["bob", "bob", "join"]);
    let late = message(&member.user("bob"), "late");
    replica.interrupt(&mut member, &room_id, &late);
    eventually(|| member.get(&cast.path("state")).json["member"]["unconfirmed"] == 0);
    let ban = cast.set_entry("m.room.member", &member.user("bob"), json!({"membership": "ban"}));
    eventually(|| entry_of_bob(&member, &room_id) == json!(ban));
    // The witness would take it, once another user's event had cited it.
    cast.rogues[0].on("deliver", async |_| not_now());
    send(&member, &room_id, &late).assert_error(403, "M_FORBIDDEN");
}

#[test]
fn a_client_that_hangs_up_leaves_no_plan_behind() {
    let (replica, node) = SlowReplica::of(Node::new());
    let room_id = node.create_room(json!({"creator": node.user("alice")}));
    let (path, body) =
        (room_path(&room_id, "send"), message(&node.user("alice"), SECRET).to_string());
    let (address, length) = (&node.api, body.len());
    let mut client = TcpStream::connect(address).unwrap();
    replica.gate.send_replace(Gate::Armed);
    write!(
        client,
        "POST {path} HTTP/1.1\r\nHost: {address}\r\nContent-Length: {length}\r\n\r\n{body}"
    )
    .unwrap();
    eventually(|| *replica.gate.borrow() != Gate::Armed);
    assert!(disk_has_secret(&replica.home));
    drop(client);
    eventually(|| !disk_has_secret(&node) && !disk_has_secret(&replica.home));
}

/// Has the clients of two kicks hang up. One of those users is then banned.
fn assert_retried_kicks_give_way_only_to_a_ban(replica: &SlowReplica, node: &Node, room_id: &str) {
    let [banned, kicked] = ["bob", "eve"].map(|name| {
        let join = change(node, room_id, [name, name, "join"]);
        eventually(|| entry_of(node, room_id, &node.user(name)) == join);
        let mut kick = membership(&node.user("mod"), &node.user(name), "leave");
        kick["txn_id"] = json!(name);
        replica.hang_up(node, room_id, &kick);
        kick
    });
    change(node, room_id, ["mod", "bob", "ban"]);
    send(node, room_id, &banned).assert_error(403, "M_FORBIDDEN");
    assert_eq!(event_id(&send(node, room_id, &kicked)), event_id(&send(node, room_id, &kicked)));
    change(node, room_id, ["mod", "bob", "leave"]);
    change(node, room_id, ["bob", "bob", "join"]);
    send(node, room_id, &banned).assert_error(403, "M_FORBIDDEN");
}

#[test]
fn the_retry_of_a_kick_whose_client_has_hung_up_lifts_no_ban() {
    let (replica, node) = SlowReplica::of(Node::new());
    assert_retried_kicks_give_way_only_to_a_ban(&replica, &node, &moderated_room(&node).0);
}

#[test]
fn the_retry_of_a_member_s_kick_whose_client_has_hung_up_lifts_no_ban() {
    let (_cast, replica, member, room_id, _) = moderating_member();
    assert_retried_kicks_give_way_only_to_a_ban(&replica, &member, &room_id);
}

#[test]
fn the_retry_of_a_member_s_join_rule_whose_client_has_hung_up_undoes_no_later_one() {
    let (_cast, replica, member, room_id, _) = moderating_member();
    let rule = |rule: &str| json!({"sender": member.user("new"), "type": "m.room.join_rules", "state_key": "", "content": {"join_rule": rule}, "txn_id": rule});
    replica.hang_up(&member, &room_id, &rule("knock"));
    replica.hang_up(&member, &room_id, &rule("invite"));
    event_id(&send(&member, &room_id, &rule("invite")));
    send(&member, &room_id, &rule("knock")).assert_error(403, "M_FORBIDDEN");
}

/// Has clients hang up on restrictions of one entry, which `admin` then retries in their order.
fn assert_retries_keep_their_order(replica: &SlowReplica, node: &Node, room_id: &str, admin: &str) {
    let rule = |rule: &str| json!({"sender": node.user(admin), "type": "m.room.join_rules", "state_key": "", "content": {"join_rule": rule}, "txn_id": rule});
    let [ban, unban] = ["ban", "leave"].map(|change| {
        move |name: &str| {
            let mut event = membership(&node.user(admin), &node.user(name), change);
            event["txn_id"] = json!(format!("{change} {name}"));
            event
        }
    });
    let in_order = [rule("knock"), rule("invite"), ban("bob"), unban("bob"), ban("eve")];
    // The first one's plan is renewed after the second one's.
    for event in in_order.iter().chain([&unban("eve"), &rule("knock")]) {
        replica.hang_up(node, room_id, event);
    }
    change(node, room_id, ["mod", "eve", "ban"]);
    in_order.iter().for_each(|event| drop(event_id(&send(node, room_id, event))));
    // The retried ban has only replaced one that came after both requests.
    send(node, room_id, &unban("eve")).assert_error(403, "M_FORBIDDEN");
}

#[test]
fn the_retry_of_a_restriction_does_not_supersede_one_that_was_asked_for_later() {
    let (replica, node) = SlowReplica::of(Node::new());
    assert_retries_keep_their_order(&replica, &node, &moderated_room(&node).0, "alice");
}

#[test]
fn the_retry_of_a_member_s_restriction_does_not_supersede_one_that_was_asked_for_later() {
    let (_cast, replica, member, room_id, _) = moderating_member();
    assert_retries_keep_their_order(&replica, &member, &room_id, "new");
}

#[test]
fn the_retry_of_a_kick_lifts_no_ban_on_a_far_branch() {
    let (replica, node) = SlowReplica::of(Node::new());
    let room_id = node.create_room(json!({"creator": node.user("admin")}));
    let scene = Scene::around(node, &room_id);
    let (node, [moderator, troll]) = (&scene.residents[0], [(); 2].map(|()| scene.add_player()));
    let fork = scene.set_power(0, json!({&moderator.user: 50}));
    let mut sketch = scene.sketch(0);
    sketch.messages(&moderator, fork, 2 * NEAR);
    scene.deliver(0, &mut sketch);
    scene.say(0);
    let kick = membership(&scene.admin(0), &troll.user, "leave");
    replica.hang_up(node, &room_id, &kick);
    sketch.set_membership(&moderator, fork, &troll.user, "ban");
    scene.deliver(0, &mut sketch);
    send(node, &room_id, &kick).assert_error(403, "M_FORBIDDEN");
}

#[test]
fn an_invite_that_its_own_server_has_refused_is_not_listed() {
    let (replica, node) = SlowReplica::of(Node::new());
    let (room_id, demotion) = moderated_room(&node);
    let invited = Node::new().started();
    let invite = membership(&node.user("alice"), &invited.user("eve"), "invite");
    let overtake = || drop(ban_and_demote(&node, &room_id, &demotion));
    replica.overtake(|| send(&node, &room_id, &invite), overtake).assert_error(403, "M_FORBIDDEN");
    eventually(|| invited.get("/_roomstate/v1/invites").json["invites"] == json!([]));
}

#[test]
fn a_replica_that_has_missed_many_deletions_erases_its_plans_all_the_same() {
    let (replica, node) = SlowReplica::of(Node::new());
    let (alice, room_id) =
        (node.user("alice"), node.create_room(json!({"creator": node.user("alice")})));
    replica.gate.send_replace(Gate::Deaf);
    let secret = event_id(&send(&node, &room_id, &message(&alice, SECRET)));
    std::thread::scope(|scope| {
        for client in 0..16 {
            let (node, room_id, alice) = (&node, &room_id, &alice);
            let say =
                move |n| event_id(&send(node, room_id, &message(alice, &format!("{client} {n}"))));
            scope.spawn(move || (0..MAX_REMEMBERED_PLAN_DELETIONS / 7).map(say).for_each(drop));
        }
    });
    replica.gate.send_replace(Gate::Open);
    let redaction =
        json!({"sender": alice, "type": "m.room.redaction", "content": {"redacts": secret}});
    event_id(&send(&node, &room_id, &redaction));
    eventually(|| !disk_has_secret(&node) && !disk_has_secret(&replica.home));
}
