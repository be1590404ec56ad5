//! A join that is answered "verified" has let its user in, and one that has not says so.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::Router;
use axum::response::{IntoResponse, Response};
use roomstate_event::{EventId, Pdu, RoomVersion, SigningKey, Template};
use roomstate_federation::{ClientError, MatrixError};
use roomstate_node::{Draft, LiveRoom, Priority, Source};
use roomstate_protocol::Timers;
use roomstate_protocol::join::Welcome;
use roomstate_room::Log;
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::federating::resolved;
use crate::harness::{Node, Reply, eventually, resolve};
use crate::joining::last_status;
use crate::members::{Harbor, Reader};
use crate::rogue::{Cast, Exchange, room_of};
use crate::scene::{Player, Scene, Sketch};
use crate::settling::not_now;
use crate::strangers::Stranger;
use crate::unmerged::join_as_member;

/// Asks until the answer is no retry hint.
fn ask_to_join(harbor: &Harbor, node: &Node, user: &str) -> Reply {
    let join =
        json!({"user": node.user(user), "via": [harbor.residents[0].name], "until": "verified"});
    let mut reply = None;
    eventually(|| reply.insert(node.in_room(&harbor.room, "join", join.clone())).status != 503);
    reply.unwrap()
}

fn until_all_have(harbor: &Harbor, user: &str, event_id: &Value) {
    let path = format!("entry?type=m.room.member&state_key={user}");
    eventually(|| {
        harbor.residents[..3].iter().all(|it| harbor.get(it, &path)["entry"] == *event_id)
    });
}

#[test]
fn a_user_who_leaves_and_at_once_joins_again_is_in_the_room() {
    let harbor = Harbor::new(4, "12");
    let member = harbor.member();
    for (node, user) in [(&member, "new"), (&harbor.residents[3], "bot")] {
        let first = last_status(&ask_to_join(&harbor, node, user))["event_id"].take();
        assert_eq!(last_status(&ask_to_join(&harbor, node, user))["event_id"], first);
        let leave = json!(harbor.change(node, user, &node.user(user), "leave"));
        let second = last_status(&ask_to_join(&harbor, node, user))["event_id"].take();
        assert_ne!(second, first);
        let path = format!("entry?type=m.room.member&state_key={}", node.user(user));
        // A slow join makes a further event, which may win.
        let has_it = |resident| {
            let answer = harbor.get(resident, &path);
            let mut cited = answer["event"]["auth_events"].as_array().into_iter().flatten();
            answer["entry"] == second
                || answer["event"]["content"]["membership"] == "join"
                    && cited.any(|id| [&leave, &second].contains(&id))
        };
        eventually(|| harbor.residents[..3].iter().all(has_it));
    }
}

#[test]
fn a_member_s_banned_first_user_is_refused_while_its_second_goes_on() {
    let harbor = Harbor::new(4, "12");
    let member = harbor.member();
    let second = last_status(&ask_to_join(&harbor, &member, "ann"))["event_id"].take();
    until_all_have(&harbor, &member.user("ann"), &second);
    let ban = harbor.change(&harbor.residents[0], "alice", &member.user("new"), "ban");
    until_all_have(&harbor, &member.user("new"), &json!(ban));

    ask_to_join(&harbor, &member, "new").assert_error(403, "M_FORBIDDEN");
    assert_eq!(last_status(&ask_to_join(&harbor, &member, "ann"))["event_id"], second);
}

#[test]
fn a_further_user_gets_to_the_last_stage_although_the_first_was_kicked() {
    let harbor = Harbor::new(4, "12");
    let (member, contact) = (harbor.member(), &harbor.residents[0]);
    let second = last_status(&ask_to_join(&harbor, &member, "ann"))["event_id"].take();
    until_all_have(&harbor, &member.user("ann"), &second);
    let kick = harbor.change(contact, "alice", &member.user("new"), "leave");
    until_all_have(&harbor, &member.user("new"), &json!(kick));

    let join = json!({"user": member.user("ann"), "via": [contact.name], "until": "resident"});
    for _again in 0..2 {
        let mut reply = None;
        eventually(|| {
            reply.insert(member.in_room(&harbor.room, "join", join.clone())).status != 503
        });
        let status = last_status(&reply.unwrap());
        assert_eq!([&status["stage"], &status["error"]], [&json!("resident"), &Value::Null]);
    }
}

#[test]
fn a_join_that_only_its_contact_has_and_the_witnesses_refuse_is_withdrawn() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let (keeper, witness) = (cast.hermit(cast.room.events.len(), None), &cast.rogues[0]);
    for endpoint in ["join", "deliver"] {
        witness.on(endpoint, async |_| MatrixError::forbidden("banned").into_response());
    }
    let node = cast.newcomer(&[&witness.name], 1);
    cast.join(&node, &[&keeper.name], "verified");
    eventually(|| node.get(&cast.path("join")).json["withdrawn"] == "resolved_away");
}

#[test]
fn a_restricted_join_is_offered_to_others_with_its_authoriser_s_signature() {
    let mut cast = Cast::new(room_of(20), 1, &[None]);
    let (contact, witness) = (&cast.honest[0], &cast.rogues[0]);
    let node = cast.newcomer(&[&witness.name], 1);
    let space = contact.create_room(json!({"creator": contact.user("ada")}));
    let join = json!({"user": node.user("new"), "via": [contact.name]});
    last_status(&node.in_room(&space, "join", join));
    let allow = json!([{"type": "m.room_membership", "room_id": space}]);
    let ada = json!({"user_id": contact.user("ada"), "membership": "join"});
    let ada = contact.post(&cast.path("membership"), &ada.to_string()).json["event"].to_string();
    cast.room.events.push(Pdu::parse(ada.as_bytes(), RoomVersion::V12).unwrap());
    cast.set_state("m.room.power_levels", json!({"invite": 0}));
    cast.set_state("m.room.join_rules", json!({"join_rule": "restricted", "allow": allow}));
    let all = cast.room.events.len() + 2;
    eventually(|| witness.server().rooms().iter().any(|room| room.summary().resolved == all));

    cast.join(&node, &[&contact.name], "verified");
    eventually(|| {
        let offers = witness.script.asked("join");
        let mut joins = offers.iter().map(|it| Pdu::parse(&it.body, RoomVersion::V12).unwrap());
        joins.any(|join| join.signatures().any(|it| it.server == contact.name))
    });
}

#[test]
fn a_member_is_back_in_once_a_merge_has_brought_its_join_back() {
    let scene = Scene::new(3);
    let moderator = scene.add_player();
    scene.set_power(0, json!({&moderator.user: 50}));
    scene.converge();
    let mut sketch = scene.sketch(0);
    let mut member = join_as_member(&scene);
    let mut reader = Reader::new(&scene.room_id);
    reader.until(&member, &scene.say(0).to_string());
    let mut set_rule = |rule: &str| {
        let kind = ("m.room.join_rules", Some(""));
        sketch.write(&moderator, &[sketch.head()], kind, json!({"join_rule": rule}));
        scene.deliver(0, &mut sketch);
    };
    let withdrawn = |member: &Node| member.get(&scene.path("join")).json["withdrawn"].take();
    set_rule("invite");
    eventually(|| withdrawn(&member) == "resolved_away");
    member.kill();
    member.start();
    set_rule("public");
    eventually(|| withdrawn(&member).is_null());
    Reader::new(&scene.room_id).until(&member, &scene.say(0).to_string());
}

#[test]
fn a_request_for_the_whole_state_ends_when_its_user_leaves() {
    let cast = Cast::new(room_of(20), 0, &[None, None]);
    cast.rogues.iter().for_each(|rogue| rogue.on("chunk", async |_| not_now()));
    let (node, via) = (cast.newcomer(&[&cast.rogues[1].name], 1), [&cast.rogues[0].name]);
    std::thread::scope(|scope| {
        let joining = scope.spawn(|| cast.join(&node, &via, "whole_state"));
        eventually(|| cast.rogues.iter().any(|rogue| !rogue.script.asked("chunk").is_empty()));
        let leave = json!({"user_id": node.user("new"), "membership": "leave", "txn_id": "1"});
        eventually(|| node.post(&cast.path("membership"), &leave.to_string()).status == 200);
        assert_eq!(joining.join().unwrap()["withdrawn"], "left");
    });
}

#[test]
fn a_join_whose_history_only_a_lost_contact_has_is_withdrawn_and_made_again_through_another() {
    let mut room = room_of(20);
    let secret = room.events.pop().unwrap();
    let mut cast = Cast::new(room, 0, &[None]);
    cast.room.events.push(secret);
    let (lost, other) = (cast.hermit(cast.room.events.len(), None), &cast.rogues[0]);
    ["chunk", "packed"].into_iter().for_each(|endpoint| lost.on(endpoint, async |_| not_now()));
    other.on("make_join", |_| pending());
    let (node, via) = (cast.newcomer(&[], 0), [&lost.name, &other.name]);
    let first = cast.begin_join(&node, &via);
    eventually(|| node.get(&cast.path("join")).json["withdrawn"] == "lost");

    other.script.start_over();
    let second = cast.join(&node, &via, "resident");
    assert_ne!(second["event_id"], first["event_id"]);
    assert_eq!((&second["stage"], &second["sender"]), (&json!("resident"), &json!(other.name)));
}

#[test]
fn a_member_whose_witness_has_no_user_in_the_room_goes_on_to_fetch_it() {
    let cast = Cast::new(room_of(22_000), 0, &[]);
    let [contact, witness] = [(); 2].map(|()| cast.hermit(cast.room.events.len(), None));
    let node = cast.newcomer(&[&witness.name], 1);
    let join = json!({"user": node.user("new"), "via": [contact.name]});
    let status = last_status(&node.post(&cast.path("join"), &join.to_string()));
    assert_eq!((&status["stage"], &status["basis"]), (&json!("verified"), &json!("witnesses")));
    eventually(|| !contact.script.asked("chunk").is_empty());
}

#[test]
fn a_member_that_becomes_a_resident_while_it_asks_its_witness_answers_as_a_resident() {
    let cast = Cast::new(room_of(20), 0, &[None, None]);
    let (via, witness) = ([&cast.rogues[0].name], &cast.rogues[1]);
    let (node, old) = (cast.newcomer(&[&witness.name], 1), cast.room.events[5].id().to_string());
    cast.join(&node, &via, "verified");
    let path = cast.path(&format!("state/{old}?inline=false"));
    let (is_resident, is_asked) = (watch::Sender::new(false), Arc::new(AtomicBool::new(false)));
    let (residence, asked) = (is_resident.subscribe(), is_asked.clone());
    // The witness's late refusal shows whose answer is given.
    witness.on("statement", move |exchange| {
        let is_about_it = String::from_utf8_lossy(&exchange.asked.body).contains(&old);
        asked.fetch_or(is_about_it, Ordering::Relaxed);
        let mut residence = residence.clone();
        async move {
            if !is_about_it {
                return exchange.answer().await;
            }
            let _ = residence.wait_for(|it| *it).await;
            MatrixError::not_found("no such event here").into_response()
        }
    });
    std::thread::scope(|scope| {
        scope.spawn(|| {
            eventually(|| is_asked.load(Ordering::Relaxed));
            assert_eq!(cast.join(&node, &via, "resident")["stage"], "resident");
            is_resident.send_replace(true);
        });
        let mut reply = None;
        eventually(|| reply.insert(node.get(&path)).status != 503);
        let Reply { status, json, .. } = reply.unwrap();
        assert_eq!(status, 200, "{json}");
        assert_eq!(node.get(json["history"].as_str().unwrap()).status, 200);
    });
}

#[test]
fn a_user_who_asks_while_another_is_being_refused_gets_in() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let (contact, node) = (&cast.rogues[0], cast.newcomer(&[], 0));
    let is_first = Arc::new(AtomicBool::new(true));
    contact.on("make_join", move |exchange| {
        let is_first = is_first.swap(false, Ordering::Relaxed);
        async move {
            if !is_first {
                return exchange.answer().await;
            }
            tokio::time::sleep(Duration::from_secs(2)).await;
            MatrixError::forbidden("banned").into_response()
        }
    });
    std::thread::scope(|scope| {
        scope.spawn(|| cast.ask_to_join(&node, &[&contact.name], "verified"));
        eventually(|| !contact.script.asked("make_join").is_empty());
        let join = json!({"user": node.user("ann"), "via": [contact.name]});
        let status = last_status(&node.post(&cast.path("join"), &join.to_string()));
        assert_eq!(status["user"], node.user("ann"));
    });
}

#[test]
fn a_member_goes_on_if_another_user_s_join_crosses_its_last_user_s_leave() {
    let scene = Scene::new(3);
    let member = join_as_member(&scene);
    let leave = json!({"user_id": member.user("new"), "membership": "leave"});
    assert_eq!(member.in_room(&scene.room_id, "membership", leave).status, 200);
    scene.converge();
    let mut room = scene.sketch(0).room;
    let mut join = Template {
        room_id: scene.room_id.clone(),
        sender: member.user("ann"),
        event_type: "m.room.member".into(),
        state_key: Some(member.user("ann")),
        content: json!({"membership": "join"}).to_string(),
        prev_events: room.heads(),
        origin_server_ts: roomstate_federation::now_ms(),
        ..Template::default()
    };
    let state = room.state_after(&join.prev_events).unwrap();
    join.auth_events = room.auth_events_for(state, &join.build(RoomVersion::V12).unwrap());
    let key = std::fs::read_to_string(member.path("data/signing.key")).unwrap();
    let key = SigningKey::from_file_text(&member.name, &key).unwrap();
    eventually(|| member.get(&scene.path("join")).json["withdrawn"] == "left");

    scene.residents[0].save(&[join.build(RoomVersion::V12).unwrap().sign(&key)]);
    eventually(|| member.get(&scene.path("state")).status == 200);
}

/// A slow join may have a second event, which a prompt leave does not build on.
#[test]
fn a_member_has_left_if_its_leave_wins_a_merge_with_a_second_join() {
    let scene = Scene::new(3);
    let (mut member, player) = (join_as_member(&scene), scene.add_player());
    scene.converge();
    let (fork, mut sketch) = (scene.say(0), scene.sketch(0));
    Reader::new(&scene.room_id).until(&member, &fork.to_string());
    member.kill();
    let key = std::fs::read_to_string(member.path("data/signing.key")).unwrap();
    let key = SigningKey::from_file_text(&member.name, &key).unwrap();
    let (state, now_ms) =
        (sketch.room.state_after(&[fork]).unwrap(), roomstate_federation::now_ms());
    let [join, leave] = [("join", now_ms), ("leave", now_ms + 1)].map(|(membership, time)| {
        let mut event = Template {
            room_id: scene.room_id.clone(),
            sender: member.user("new"),
            event_type: "m.room.member".into(),
            state_key: Some(member.user("new")),
            content: json!({"membership": membership}).to_string(),
            prev_events: vec![fork],
            origin_server_ts: time,
            ..Template::default()
        };
        event.auth_events =
            sketch.room.auth_events_for(state, &event.build(RoomVersion::V12).unwrap());
        event.build(RoomVersion::V12).unwrap().sign(&key)
    });
    scene.residents[0].save(&[join]);
    scene.converge();
    // This waits for the leave, so that it is the newest event of the merge.
    sketch.room.insert(&leave).unwrap();
    sketch.messages(&player, leave.id(), 1);
    let message = sketch.take_unsent();
    scene.residents.iter().for_each(|it| it.save(&message));
    scene.residents[0].save(&[leave]);
    scene.converge();
    member.start();
    let withdrawal = || member.get(&scene.path("join")).json["withdrawn"].take();
    eventually(|| withdrawal().is_string());
    assert_eq!(withdrawal(), "left");
}

/// A newcomer without witnesses, whose only contact gives it no history, and the status of its join.
fn amid_the_fetch(cast: &Cast) -> (Node, Value) {
    let (contact, node) = (&cast.rogues[0], cast.newcomer(&[], 0));
    ["log", "packed"].into_iter().for_each(|endpoint| contact.on(endpoint, async |_| not_now()));
    let status = cast.begin_join(&node, &[&contact.name]);
    (node, status)
}

/// Has the room's creator ban or kick the user of a join, at the first rogue.
fn remove(cast: &Cast, status: &Value, membership: &str) {
    let draft = Draft {
        condition: roomstate_node::Condition::RulesAlone,
        sender: cast.room.events[0].sender().into(),
        event_type: "m.room.member".into(),
        state_key: status["user"].as_str().map(Into::into),
        content: json!({"membership": membership}).to_string(),
    };
    let room = cast.rogues[0].server().rooms().remove(0);
    let drafting = room.run(Priority::Live, |room| room.present().draft(draft));
    let event = crate::harness::block_on(drafting).unwrap();
    save_at_rogue(cast, vec![signed_by_creator(cast, event)]);
}

fn save_at_rogue(cast: &Cast, events: Vec<Pdu>) {
    let saving = cast.rogues[0].server().intake().submit(Source::Operator, Priority::Live, events);
    assert!(crate::harness::block_on(saving).unwrap().iter().all(Result::is_ok));
}

fn signed_by_creator(cast: &Cast, event: Pdu) -> Pdu {
    let keys = cast.room.servers.signing_keys();
    event.sign(keys.iter().find(|key| *key.server() == *cast.room.events[0].origin()).unwrap())
}

/// A line of the creator's messages after the generated room, dated long ago.
fn old_messages(cast: &Cast, count: usize) -> Vec<Pdu> {
    let (mut room, create) = (resolve(&cast.room.events), &cast.room.events[0]);
    let mut message = Template {
        room_id: create.room_id().into(),
        sender: create.sender().into(),
        event_type: "m.room.message".into(),
        content: "{}".into(),
        prev_events: room.heads(),
        ..Template::default()
    };
    let state = room.state_after(&message.prev_events).unwrap();
    message.auth_events = room.auth_events_for(state, &message.build(create.version()).unwrap());
    let next = || {
        let event = signed_by_creator(cast, message.build(create.version()).unwrap());
        message.prev_events = vec![event.id()];
        event
    };
    std::iter::repeat_with(next).take(count).collect()
}

/// Changes one field of what a rogue says about its log.
pub async fn heads_with(exchange: Exchange, field: &str, value: Value) -> Response {
    let change = async |bytes: &mut Vec<u8>| {
        let mut heads: Value = serde_json::from_slice(bytes).unwrap();
        heads[field] = value;
        *bytes = heads.to_string().into();
    };
    exchange.changed(change).await
}

fn ask_again(cast: &Cast, node: &Node) -> Reply {
    let (via, mut reply) = ([&cast.rogues[0].name], None);
    eventually(|| reply.insert(cast.ask_to_join(node, &via, "verified")).status != 503);
    reply.unwrap()
}

#[test]
fn a_user_who_is_removed_during_the_fetch_is_not_told_verified_for_the_old_join() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let (node, first) = amid_the_fetch(&cast);
    let join_again = || cast.begin_join(&node, &[&cast.rogues[0].name])["event_id"].take();
    assert_eq!(join_again(), first["event_id"]);
    remove(&cast, &first, "leave");
    assert_ne!(join_again(), first["event_id"]);
    remove(&cast, &first, "ban");
    ask_again(&cast, &node).assert_error(403, "M_FORBIDDEN");
}

#[test]
fn a_repeated_join_gets_a_retry_hint_while_no_resident_says_that_the_user_is_in() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let (node, _) = amid_the_fetch(&cast);
    cast.rogues[0].on("joined", async |_| not_now());
    let reply = cast.ask_to_join(&node, &[&cast.rogues[0].name], "verified");
    assert_eq!((reply.status, reply.retry_after), (503, true));
}

#[test]
fn a_join_is_shown_as_refused_during_the_fetch_while_the_residents_say_that_its_user_is_out() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let (mut node, _) = amid_the_fetch(&cast);
    cast.rogues[0].on("joined", async |_| "false".into_response());
    let room_id = &cast.room.manifest.room_id;
    eventually(|| crate::lost_joins::is_refused_by(&node, room_id, &cast.rogues[0].name));

    node.kill();
    cast.rogues[0].script.start_over();
    node.start();
    eventually(|| node.get(&cast.path("join")).json["stage"] == "resident");
    let status = node.get(&cast.path("join")).json;
    assert!(status["withdrawn"].is_null() && status["refused_by"].is_null());
}

#[test]
fn a_request_that_waits_for_the_history_hears_of_a_ban_in_it() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let (contact, node) = (&cast.rogues[0], cast.newcomer(&[], 0));
    // A pull that began with the heads from before the ban would end without it.
    ["heads", "log", "packed"].into_iter().for_each(|it| contact.on(it, async |_| not_now()));
    std::thread::scope(|scope| {
        let joining = scope.spawn(|| cast.join(&node, &[&contact.name], "resident"));
        eventually(|| node.get(&cast.path("join")).json["stage"] == "whole_state");
        remove(&cast, &node.get(&cast.path("join")).json, "ban");
        contact.script.start_over();
        assert_eq!(joining.join().unwrap()["withdrawn"], "removed");
    });
}

#[test]
fn a_join_whose_only_holder_lets_its_history_trickle_is_withdrawn() {
    let mut cast = Cast::new(room_of(20), 0, &[]);
    let other = cast.hermit(cast.room.events.len(), None);
    let admitted = AtomicUsize::new(10);
    cast.room.events.extend(old_messages(&cast, 400));
    let slow = cast.hermit(cast.room.events.len(), None);
    slow.on("heads", move |exchange| {
        let length = admitted.fetch_add(1, Ordering::Relaxed);
        async move {
            tokio::time::sleep(Duration::from_secs(1)).await;
            heads_with(exchange, "length", length.into()).await
        }
    });
    other.on("make_join", |_| pending());
    other.on("heads", async |_| not_now());
    let node = cast.newcomer(&[], 0);
    cast.begin_join(&node, &[&slow.name, &other.name]);
    eventually(|| node.get(&cast.path("join")).json["withdrawn"] == "lost");
}

#[test]
fn a_join_that_was_given_up_as_lost_holds_again_if_its_history_comes_after_a_restart() {
    let mut cast = Cast::new(room_of(20), 0, &[]);
    let other = cast.hermit(cast.room.events.len(), None);
    cast.room.events.extend(old_messages(&cast, 1));
    let busy = cast.hermit(cast.room.events.len(), None);
    ["log", "packed"].into_iter().for_each(|endpoint| busy.on(endpoint, async |_| not_now()));
    other.on("make_join", |_| pending());
    other.on("heads", async |_| not_now());
    let mut node = cast.newcomer(&[], 0);
    cast.begin_join(&node, &[&busy.name, &other.name]);
    eventually(|| node.get(&cast.path("join")).json["withdrawn"] == "lost");

    node.kill();
    busy.script.start_over();
    node.start();
    eventually(|| node.get(&cast.path("join")).json["stage"] == "resident");
    assert!(node.get(&cast.path("join")).json["withdrawn"].is_null());
}

#[test]
fn residents_that_a_holder_names_do_not_outweigh_a_contact_that_lacks_the_join_s_parents() {
    let mut cast = Cast::new(room_of(20), 0, &[]);
    let other = cast.hermit(cast.room.events.len(), None);
    cast.room.events.extend(old_messages(&cast, 1));
    // One accomplice becomes the second holder, and the other takes the join when it is asked.
    let gang = [(); 3].map(|()| cast.hermit(cast.room.events.len(), None));
    for (rogue, endpoint) in gang.iter().flat_map(|it| [(it, "log"), (it, "packed")]) {
        rogue.on(endpoint, async |_| not_now());
    }
    let accomplices = [1, 2].map(|it| gang[it].name.as_str().into());
    gang[0].on("join", move |exchange| {
        let residents = accomplices.to_vec();
        exchange.changed(async move |bytes| {
            *bytes = Welcome { residents, ..Welcome::from_bytes(bytes).unwrap() }.to_bytes();
        })
    });
    other.on("make_join", |_| pending());
    other.on("heads", async |_| not_now());
    let node = cast.newcomer(&[], 0);
    cast.join(&node, &[&gang[0].name, &other.name], "verified");
    eventually(|| node.get(&cast.path("join")).json["withdrawn"] == "lost");
    assert!(gang.iter().all(|it| !it.script.asked("join").is_empty()));
}

#[test]
fn a_join_is_not_taken_for_undone_while_the_parents_are_from_before_a_backlog() {
    let cast = Cast::new(room_of(3000), 0, &[None]);
    let (contact, (node, _)) = (&cast.rogues[0], amid_the_fetch(&cast));
    // A backlog that does not end in the present may be only the half that the contact has so far.
    save_at_rogue(&cast, old_messages(&cast, 1));
    contact.on("heads", |exchange| heads_with(exchange, "amid_backlog", true.into()));
    let asked = contact.script.asked("heads").len();
    eventually(|| contact.script.asked("heads").len() > asked);
    ["log", "packed"].into_iter().for_each(|endpoint| contact.on(endpoint, Exchange::answer));

    let mut status = cast.join(&node, &[&contact.name], "resident");
    let began = Instant::now();
    while began.elapsed() < Timers::DEFAULT.parents.backlog_silence {
        assert_eq!((&status["stage"], &status["error"]), (&json!("resident"), &Value::Null));
        status = node.get(&cast.path("join")).json;
    }
}

#[test]
fn a_join_is_not_taken_for_undone_because_its_check_cannot_read_the_invite() {
    let mut cast = Cast::new(room_of(20), 0, &[None]);
    let server = Stranger::serving(Router::new());
    let (user, creator) = (format!("@new:{}", server.name), cast.room.events[0].clone());
    let mut room = resolve(&cast.room.events);
    let mut write = |sender: &str, (event_type, state_key): (&str, &str), content: Value| {
        let mut template = Template {
            room_id: creator.room_id().into(),
            sender: sender.into(),
            event_type: event_type.into(),
            state_key: Some(state_key.into()),
            content: content.to_string(),
            prev_events: room.heads(),
            origin_server_ts: roomstate_federation::now_ms(),
            ..Template::default()
        };
        let state = room.state_after(&template.prev_events).unwrap();
        template.auth_events =
            room.auth_events_for(state, &template.build(creator.version()).unwrap());
        let event = template.build(creator.version()).unwrap();
        room.insert(&event).unwrap();
        event
    };
    let member = ("m.room.member", user.as_str());
    let rule = write(creator.sender(), ("m.room.join_rules", ""), json!({"join_rule": "invite"}));
    let content = json!({"membership": "invite", "reason": "to be spoilt"});
    let invite = write(creator.sender(), member, content);
    let join = write(&user, member, json!({"membership": "join"}));
    let rule = signed_by_creator(&cast, rule);
    cast.room.events.push(rule.clone());
    // Only the check reads the invite, and only while the join is on a far branch.
    let far = [signed_by_creator(&cast, invite), join.clone().sign(server.client.signing_key())];
    save_at_rogue(&cast, [vec![rule], old_messages(&cast, 1100), far.to_vec()].concat());
    let ask = || {
        let request = server.client.post(&cast.rogues[0].name, cast.path("joined"));
        server.fetch(request.json(&json!({"join": join.id()})))
    };
    eventually(|| ask().is_ok_and(|answer| answer == "true"));

    let spoil = |room: &mut LiveRoom| {
        let mut place = None;
        room.log_mut().scan(&mut |at, record| {
            place = record.windows(12).any(|it| it == b"to be spoilt").then_some(at).or(place);
            Ok(())
        })?;
        Ok::<_, roomstate_node::JobError>(room.log_mut().replace(place.unwrap(), &[0])?)
    };
    let room = cast.rogues[0].server().rooms().remove(0);
    crate::harness::block_on(room.run(Priority::Live, spoil)).unwrap();
    let answer = ask();
    assert!(
        matches!(&answer, Err(ClientError::Refused(it)) if it.status.is_server_error()),
        "{answer:?}"
    );
}

#[test]
fn a_server_whose_join_has_lost_on_another_branch_may_read_why_and_nothing_later() {
    for (distance, is_ban) in [(1, false), (1100, false), (1100, true)] {
        let scene = Scene::new(1);
        let (talker, server) = (scene.add_player(), Stranger::serving(Router::new()));
        let late = Player { user: format!("@late:{}", server.name), server };
        let fork = scene.sketch(0).head();
        let cause = match is_ban {
            true => scene.set_membership(0, &late.user, "ban"),
            false => scene.set_join_rule("invite"),
        };
        let (later, mut sketch) = (scene.say(0), scene.sketch(0));
        assert!(!scene.shows(0, &late, cause));
        sketch.messages(&talker, later, distance);
        scene.deliver(0, &mut sketch);
        sketch.set_membership(&late, fork, &late.user, "join");
        scene.deliver(0, &mut sketch);
        assert_reads_up_to(&scene, &sketch, &late, [cause, later]);
    }
}

/// An import is acknowledged once it is saved, which may be before its events are resolved.
#[track_caller]
fn assert_reads_up_to(scene: &Scene, sketch: &Sketch, late: &Player, [cause, later]: [EventId; 2]) {
    assert!(!scene.shows(0, late, later), "it reads on");
    eventually(|| resolved(&scene.residents[0]) == sketch.room.len());
    assert!(scene.shows(0, late, cause), "it cannot read the cause");
    assert!(!scene.shows(0, late, later), "it reads on");
}

#[test]
fn a_server_whose_join_has_crossed_an_acl_may_read_that_and_nothing_later() {
    let scene = Scene::new(1);
    let (admin, server) = (scene.add_player(), Stranger::serving(Router::new()));
    let late = Player { user: format!("@late:{}", server.name), server };
    let (fork, mut sketch) = (scene.set_power(0, json!({&admin.user: 100})), scene.sketch(0));
    let kind = ("m.room.server_acl", Some(""));
    let acl = sketch.write(&admin, &[fork], kind, json!({"allow": ["elsewhere"]}));
    scene.deliver(0, &mut sketch);
    assert!(!scene.shows(0, &late, acl));
    let join = sketch.set_membership(&late, fork, &late.user, "join");
    let later = sketch.write(&admin, &[acl, join], ("m.room.message", None), json!({}));
    scene.deliver(0, &mut sketch);
    assert_reads_up_to(&scene, &sketch, &late, [acl, later]);
}

#[test]
fn a_kicked_server_that_buries_its_kick_under_knocks_does_not_pass_for_one_whose_join_has_lost() {
    let scene = Scene::new(1);
    let player = scene.add_player();
    scene.set_membership(0, &player.user, "leave");
    let (secret, rule) = (scene.say(0), scene.set_join_rule("knock"));
    let mut sketch = scene.sketch(0);
    (0..300).fold(rule, |last, _| sketch.set_membership(&player, last, &player.user, "knock"));
    scene.deliver(0, &mut sketch);
    eventually(|| resolved(&scene.residents[0]) == sketch.room.len());
    assert!(!scene.shows(0, &player, secret));
    scene.set_membership(0, &player.user, "ban");
    assert!(!scene.shows(0, &player, secret));
}

#[test]
fn a_kick_that_an_accomplice_buries_under_invites_still_ends_what_its_server_reads() {
    let scene = Scene::new(1);
    let [player, accomplice] = [(); 2].map(|()| scene.add_player());
    let kick = scene.set_membership(0, &player.user, "leave");
    let mut sketch = scene.sketch(0);
    (0..300).fold(kick, |last, _| sketch.set_membership(&accomplice, last, &player.user, "invite"));
    scene.deliver(0, &mut sketch);
    eventually(|| resolved(&scene.residents[0]) == sketch.room.len());
    scene.set_membership(0, &accomplice.user, "ban");
    let secret = scene.say(0);
    scene.set_join_rule("invite");
    assert!(!scene.shows(0, &player, secret));
}

#[test]
fn the_answers_and_links_of_a_member_hold_while_it_lacks_the_event_as_a_resident() {
    let cast = Cast::new(room_of(20), 1, &[None]);
    let (witness, create) = (&cast.honest[0], &cast.room.events[0]);
    let mut node = cast.newcomer(&[&witness.name], 1);
    cast.join(&node, &[&cast.rogues[0].name], "verified");
    // It is rejected, so no sync brings it.
    let template = Template {
        room_id: create.room_id().into(),
        sender: format!("@outsider:{}", create.origin()),
        event_type: "m.room.message".into(),
        content: "{}".into(),
        prev_events: vec![create.id()],
        ..Template::default()
    };
    let keys = cast.room.servers.signing_keys();
    let key = keys.iter().find(|key| *key.server() == *create.origin()).unwrap();
    let event = template.build(create.version()).unwrap().sign(key);
    witness.save(std::slice::from_ref(&event));
    eventually(|| node.state_at(&event).status == 200);
    let (before, id) = (node.state_at(&event).json, event.id());
    let link = before["history"].as_str().unwrap().to_owned();

    cast.join(&node, &[&cast.rogues[0].name], "resident");
    eventually(|| node.get(&cast.path("export")).status == 200);
    node.kill();
    node.start();
    node.wait_until_ready();
    let export = crate::sending::patiently(|| node.get(&cast.path("export")));
    assert!(export.status == 200 && !String::from_utf8_lossy(&export.bytes).contains("@outsider"));

    let ask = |rest: String| crate::sending::patiently(|| node.get(&cast.path(&rest)));
    for rest in ["state/", "state?at=", "entries?at=", "entry?type=m.room.create&at="] {
        let reply = ask(format!("{rest}{id}"));
        assert_eq!(
            (reply.status, &reply.json["state_hash"]),
            (200, &before["state_hash"]),
            "{rest}"
        );
    }
    assert_eq!(ask(format!("events/{id}")).status, 200);
    for rest in ["explain?at=", "explain?heads=", "state_ids?at=", "search?at=", "graph?at="] {
        ask(format!("{rest}{id}")).assert_error(409, "M_NOT_YET_RESOLVABLE");
        assert_eq!(ask(format!("{rest}{}", EventId::from_bytes([7; 32]))).status, 404, "{rest}");
    }
    let history = crate::sending::patiently(|| node.get(&link));
    assert_eq!(history.status, 200, "{}", history.json);
    let unknown = cast.path(&format!("history?at={}", EventId::from_bytes([7; 32])));
    assert_eq!(node.get(&unknown).status, 404);
    assert_eq!(ask(format!("state/{}", EventId::from_bytes([7; 32]))).status, 404);
}

#[test]
fn a_membership_does_not_end_if_a_user_joins_while_its_last_page_is_fetched() {
    let cast = Cast::new(room_of(20), 0, &[None, None]);
    let (node, via) = (cast.newcomer(&[&cast.rogues[1].name], 1), [&cast.rogues[0].name]);
    cast.join(&node, &via, "verified");
    let state = || node.get(&cast.path("state?inline=false"));
    eventually(|| state().json["member"]["unconfirmed"] == 0);
    let (release, released) = watch::channel(false);
    for rogue in &cast.rogues {
        let released = released.clone();
        rogue.script.start_over();
        rogue.on("marked", move |exchange| {
            let mut released = released.clone();
            async move {
                drop(released.wait_for(|it| *it).await);
                exchange.answer().await
            }
        });
    }
    let set = |user, membership| {
        let body = json!({"user_id": node.user(user), "membership": membership, "txn_id": "1"});
        node.post(&cast.path("membership"), &body.to_string()).status
    };
    eventually(|| set("new", "leave") == 200);
    eventually(|| cast.rogues.iter().any(|it| !it.script.asked("marked").is_empty()));

    let join = json!({"user": node.user("second"), "via": via, "until": "verified"}).to_string();
    let join = || node.post(&cast.path("join?stream=false"), &join);
    let events = || cast.rogues[1].server().rooms()[0].summary().resolved;
    let (before, delivered) = (events(), cast.rogues[1].script.asked("deliver").len());
    std::thread::scope(|scope| {
        scope.spawn(|| eventually(|| join().status == 200));
        eventually(|| events() > before);
        release.send_replace(true);
    });
    eventually(|| {
        let state = state();
        assert_ne!(state.status, 403);
        state.json["member"]["unconfirmed"] == 0
    });
    let joins = cast.rogues.iter().flat_map(|it| it.script.asked("make_join")).count();
    let deliveries = cast.rogues[1].script.asked("deliver").len();
    assert!(
        joins == 0 || deliveries == delivered,
        "the membership has ended under the second join"
    );
}
