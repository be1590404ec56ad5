//! Hostile servers at the endpoints for members, and at a member itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use axum::Router;
use axum::response::IntoResponse;
use axum::routing::post;
use roomstate_certificate::RoomRef;
use roomstate_certificate::marks::MAX_LISTED;
use roomstate_event::{EventId, Pdu};
use roomstate_federation::{ClientError, Request, escape};
use roomstate_protocol::Timers;
use roomstate_protocol::feed::updates::{Events, Message, Messages, Update};
use roomstate_protocol::sync::wire::pack_ids;
use roomstate_room::Position;
use serde_json::{Value, json};

use crate::federating::{metric, through};
use crate::harness::{Node, Reply, eventually, room_path};
use crate::joining::last_status;
use crate::rogue::{Cast, room_of};
use crate::scene::Scene;
use crate::strangers::Stranger;

const VISIBILITY: &str = "m.room.history_visibility";

pub fn request(scene: &Scene, server: &Stranger, endpoint: &str, body: &Value) -> Request {
    let path = format!("/_roomstate/v1/rooms/{}/{endpoint}", escape(&scene.room_id));
    server.client.post(&scene.residents[0].name, path).json(body)
}

/// The first update of a feed, unless that is refused or ends.
fn first_update(scene: &Scene, server: &Stranger, subscription: &Value) -> Option<Update> {
    let request = request(scene, server, "updates", subscription);
    server.runtime.block_on(async {
        let (mut response, mut messages) = (request.send().await.ok()?, Messages::default());
        loop {
            messages.push(&response.chunk().await.ok()??);
            while let Some(message) = messages.pop().unwrap() {
                if let Message::Update(update) = message {
                    return Some(*update);
                }
            }
        }
    })
}

fn events_of(scene: &Scene, update: &Update) -> Vec<EventId> {
    let create = scene.sketch(0).room.event_at(Position::FIRST).unwrap();
    update.shared.copies(&RoomRef::of(&create)).unwrap().iter().map(Pdu::id).collect()
}

fn subscription(held: EventId, witnesses: &[&String]) -> Value {
    json!({"join": held, "bases": [{"heads": [held]}], "witnesses": witnesses, "threshold": 1})
}

/// The body of `marked`, which has no witness asked.
pub fn marked(heads: &[EventId], subject: Value) -> Value {
    json!({"heads": heads, "subject": subject, "witnesses": [], "threshold": 0})
}

pub fn page(base: &[EventId]) -> Value {
    json!({"page": {"base": base, "until": null}})
}

pub fn pending(base: &[EventId], events: &[EventId]) -> Value {
    json!({"pending": [{"heads": base, "events": events}]})
}

fn ancestors(from: &[EventId], held: &[EventId], limit: usize) -> Value {
    json!({"ancestors": {"from": from, "held": held, "limit": limit}})
}

fn has_secret(bytes: &[u8]) -> bool {
    bytes.windows(6).any(|it| it == b"secret")
}

#[test]
fn hidden_history_is_in_no_update_or_page() {
    let scene = Scene::new(2);
    let hidden = scene.send(0, VISIBILITY, Some(""), json!({"history_visibility": "joined"}));
    let secret = scene.say(0);
    let player = scene.add_player();
    let subscription = subscription(hidden, &[&scene.residents[1].name]);
    let update = first_update(&scene, &player.server, &subscription).unwrap();
    assert!(events_of(&scene, &update).contains(&secret));
    assert!(!has_secret(&update.to_bytes()));

    let reveal = |base: EventId, id: EventId| {
        let requests = [
            ("events", ancestors(&[id], &[], 1)),
            ("events", json!({"ids": [id]})),
            ("marked", marked(&[id], page(&[base]))),
            ("marked", marked(&[id], pending(&[base], &[id]))),
        ];
        requests.map(|(endpoint, body)| {
            has_secret(
                &player.server.bytes(request(&scene, &player.server, endpoint, &body)).unwrap(),
            )
        })
    };
    assert_eq!(reveal(hidden, secret), [false; 4]);
    assert_eq!(reveal(secret, scene.say(0)), [true; 4]);
}

#[test]
fn a_backlog_does_not_crowd_the_new_messages_out_of_an_update() {
    let scene = Scene::new(2);
    let player = scene.add_player();
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    let far = sketch.messages(&player, fork, MAX_LISTED);
    std::thread::sleep(Timers::DEFAULT.feed.member_stale + Timers::DEFAULT.feed.feed_round);
    let held = scene.say(0);
    let new = scene.say(0);
    scene.deliver(0, &mut sketch);
    let mut sketch = scene.sketch(0);
    sketch.write(&player, &[new, far], ("m.room.message", None), json!({}));
    scene.deliver(0, &mut sketch);
    scene.converge();

    let subscription = subscription(held, &[&scene.residents[1].name]);
    let update = first_update(&scene, &player.server, &subscription).unwrap();
    assert!(events_of(&scene, &update).contains(&new));
}

#[test]
fn neither_a_stranger_nor_a_banned_server_reads_by_the_endpoints_for_members() {
    let scene = Scene::new(1);
    let (player, stranger) = (scene.add_player(), Stranger::serving(Router::new()));
    scene.set_join_rule("invite");
    let ban = scene.set_membership(0, &player.user, "ban");
    let later = [scene.say(0), scene.send(0, "m.room.topic", Some(""), json!({"topic": "secret"}))];
    for (server, late) in
        [&player.server, &stranger].into_iter().flat_map(|it| later.map(|id| (it, id)))
    {
        for (endpoint, body) in [
            ("updates", subscription(ban, &[])),
            ("marked", marked(&[late], page(&[ban]))),
            ("marked", marked(&[ban], page(&[late]))),
            ("marked", marked(&[ban], pending(&[ban], &[late]))),
            ("marked", marked(&[], pending(&[ban], &[late]))),
            ("events", ancestors(&[late], &[], 9)),
            ("events", ancestors(&[ban, late], &[], 9)),
            ("chunks", json!({"at": {"heads": [late]}, "ranges": [""]})),
            ("chunks", json!({"at": {"event": late}, "ranges": [""]})),
            ("chunks", json!({"at": {"heads": []}, "ranges": [""]})),
            ("banned", json!({"at": {"heads": [late]}})),
            ("changes", json!({"from": [ban], "to": [late]})),
            ("changes", json!({"from": [late], "to": [ban]})),
        ] {
            assert!(!server.is_answered(request(&scene, server, endpoint, &body)), "{body}");
        }
        let by_id = server.bytes(request(&scene, server, "events", &json!({"ids": [late]})));
        assert!(by_id.is_none_or(|it| it == Events::default().to_bytes()));
    }
    let place = |server| request(&scene, server, "place", &json!({"join": later[1]}));
    assert_eq!(player.server.ask(place(&player.server)), Ok(json!({"removed": [ban]})));
    assert_eq!(stranger.ask(place(&stranger)), Ok(json!({"removed": []})));
}

#[test]
fn no_odd_request_of_a_member_makes_a_resident_panic() {
    let scene = Scene::new(2);
    let (player, last) = (scene.add_player(), scene.say(0));
    let (create, unknown) =
        (scene.sketch(0).room.id_at(Position::FIRST), EventId::from_bytes([7; 32]));
    let lists = [vec![], vec![create], vec![last; 64], vec![last, create]];
    let mut requests = Vec::new();
    for (one, other) in lists.iter().flat_map(|one| lists.iter().map(move |it| (one, it))) {
        requests.push(("changes", json!({"from": one, "to": other})));
        for (held, limit) in [(&[unknown][..], 0), (other, usize::MAX)] {
            requests.push(("events", ancestors(one, held, limit)));
            requests.push(("marked", marked(one, page(held))));
            requests.push(("marked", marked(one, pending(held, other))));
        }
        requests.push(("events", json!({"ids": one})));
    }
    for range in ["", "2", "é", &"1".repeat(255), &"0".repeat(256), &"1".repeat(257)] {
        for at in [json!({"event": create}), json!({"heads": [create]}), json!({"event": last})] {
            requests.push(("chunks", json!({"at": at, "ranges": [range]})));
        }
    }
    let create_json: Value =
        serde_json::from_str(&scene.sketch(0).room.event_at(Position::FIRST).unwrap().to_json())
            .unwrap();
    for events in [json!([]), json!([null]), json!([{}]), json!([create_json])] {
        requests.push(("deliver", json!({"events": events})));
    }
    let server = &player.server;
    for (endpoint, body) in requests {
        let answer = server.fetch(request(&scene, server, endpoint, &body));
        let is_fault =
            matches!(&answer, Err(ClientError::Refused(it)) if it.status.as_u16() == 500);
        assert!(!is_fault, "{endpoint} {body}");
    }
    for held in lists {
        let witnesses = ["", "[", &server.name];
        let body = json!({"join": last, "bases": [{"heads": held}], "witnesses": witnesses, "threshold": usize::MAX});
        let refusal = server.refusal(request(&scene, server, "updates", &body));
        assert!(
            refusal.as_ref().is_none_or(|it| it.contains("400") && held.len() != 1),
            "{refusal:?}"
        );
        let honest = subscription(last, &[&scene.residents[1].name]);
        first_update(&scene, &scene.add_player().server, &honest).unwrap();
    }
    let log = std::fs::read_to_string(scene.residents[0].path("log")).unwrap();
    assert!(!log.contains("panicked"), "{log}");
}

#[test]
fn a_reader_of_a_world_readable_room_cannot_have_a_third_party_questioned() {
    let scene = Scene::new(2);
    let open = scene.send(0, VISIBILITY, Some(""), json!({"history_visibility": "world_readable"}));
    scene.say(0);
    let questions = Arc::new(AtomicUsize::new(0));
    let counted = questions.clone();
    let count = async move || counted.fetch_add(1, Ordering::Relaxed).to_string();
    let routes = Router::new().route("/_roomstate/v1/rooms/{room}/statement", post(count));
    let (bystander, onlooker) = (Stranger::serving(routes), Stranger::serving(Router::new()));
    let (reader, naming) = (scene.add_player().server, subscription(open, &[&bystander.name]));
    assert!(!onlooker.is_answered(request(&scene, &onlooker, "updates", &naming)));
    let feed = request(&scene, &reader, "updates", &naming);
    let _open = reader.runtime.block_on(feed.send()).unwrap();
    // Each of these takes a round, in which the witnesses of all members are asked.
    let (other, honest) = (scene.add_player(), subscription(open, &[&scene.residents[1].name]));
    (0..3).for_each(|_| drop(first_update(&scene, &other.server, &honest).unwrap()));
    assert_eq!(questions.load(Ordering::Relaxed), 0);
}

#[test]
fn members_that_ask_for_old_heads_in_pairs_pay_for_their_updates() {
    let mut scene = Scene::new(2);
    let (players, old) = ([scene.add_player(), scene.add_player()], scene.say(0));
    let mut sketch = scene.sketch(0);
    sketch.messages(&players[0], old, 200);
    scene.deliver(0, &mut sketch);
    scene.converge();
    restart_with(&mut scene.residents[0], "limits.sender_kib_per_s=1");
    // Each update is far more than a second's budget. A first round puts both in step.
    let [one, other] = &players;
    let body = subscription(old, &[&scene.residents[1].name]);
    for _ in 0..12 {
        let feeds = [one, other].map(|it| {
            it.server.runtime.block_on(request(&scene, &it.server, "updates", &body).send())
        });
        if feeds.iter().all(Result::is_err) {
            return assert_ne!(metric(&scene.residents[0], "over_budget"), 0);
        }
        for (mut feed, player) in
            feeds.into_iter().zip(&players).filter_map(|(it, player)| Some((it.ok()?, player)))
        {
            let is_heartbeat = |bytes: Option<axum::body::Bytes>| {
                bytes.is_some_and(|it| it.iter().all(|byte| *byte == 0))
            };
            while player.server.runtime.block_on(feed.chunk()).is_ok_and(is_heartbeat)
                && metric(&scene.residents[0], "over_budget") == 0
            {}
        }
    }
    panic!("they were never refused");
}

#[test]
fn a_stranger_pays_for_the_signatures_in_its_deliveries() {
    let mut scene = Scene::new(1);
    let (player, last) = (scene.add_player(), scene.say(0));
    let mut sketch = scene.sketch(0);
    sketch.messages(&player, last, 1);
    scene.set_membership(0, &player.user, "ban");
    restart_with(&mut scene.residents[0], "limits.sender_cpu_percent=1");
    let event = sketch.room.event_at(Position::new(sketch.room.len() - 1)).unwrap().to_json();
    let body = json!({"events": vec![serde_json::from_str::<Value>(&event).unwrap(); 64]});
    let deliver = || player.server.ask(request(&scene, &player.server, "deliver", &body));
    eventually(|| deliver().is_err_and(|error| error.starts_with("429")));
}

#[test]
fn a_member_pays_for_the_questions_to_its_witnesses() {
    let mut scene = Scene::new(1);
    let players = [(); 16].map(|()| scene.add_player());
    let last = scene.say(0);
    restart_with(&mut scene.residents[0], "limits.sender_cpu_percent=1");
    let mut body = subscription(last, &players.each_ref().map(|it| &it.server.name));
    body["threshold"] = 16.into();
    // Each new feed has all of its witnesses asked at once.
    let server = &players[0].server;
    while metric(&scene.residents[0], "over_budget") == 0 {
        let asked = metric(&scene.residents[0], "feed_questions");
        assert!(asked < 1000, "{asked} questions were free");
        let feed = server.runtime.block_on(request(&scene, server, "updates", &body).send());
        eventually(|| feed.is_err() || metric(&scene.residents[0], "feed_questions") > asked);
    }
}

#[test]
fn every_endpoint_that_makes_a_room_work_is_charged_to_its_caller() {
    let mut scene = Scene::new(1);
    let (player, last) = (scene.add_player(), scene.say(0));
    let mut sketch = scene.sketch(0);
    sketch.messages(&player, last, 1024);
    let events = sketch.take_unsent();
    scene.residents[0].save(&events);
    restart_with(&mut scene.residents[0], "limits.sender_cpu_percent=1");
    let (server, node) = (&player.server, &scene.residents[0]);
    // This is a large transfer, and most of its time is the room's. So on any machine it takes more
    // than a hundredth of the time.
    let ids = pack_ids(events.iter().map(Pdu::id));
    let packed = || server.client.post(&node.name, scene.remote_path("packed")).bytes(ids.clone());
    assert!(server.is_answered(packed()));
    // This one's handler does not mention a budget.
    let place = || server.ask(request(&scene, server, "place", &json!({"join": last})));
    eventually(|| !server.is_answered(packed()) && place().is_err_and(|it| it.starts_with("429")));
    scene.say(0);
}

fn restart_with(node: &mut Node, setting: &str) {
    node.kill();
    node.arguments.extend(["--set".into(), setting.into()]);
    node.start();
    node.wait_until_ready();
}

/// A member with two honest witnesses. It has joined through a rogue, which has named three more.
fn among_rogues() -> (Cast, Node) {
    let cast = Cast::new(room_of(20), 2, &[None; 4]);
    let node = cast.newcomer(&[&cast.honest[0].name, &cast.honest[1].name], 2);
    let names = Vec::from_iter(cast.rogues.iter().map(|rogue| &rogue.name));
    cast.join(&node, &names, "verified");
    eventually(|| {
        let member = standing(&cast, &node);
        member["stale"] == false && member["feeder"].is_string() && member["residents"] == 6
    });
    (cast, node)
}

fn standing(cast: &Cast, node: &Node) -> Value {
    node.get(&cast.path("state")).json["member"].take()
}

fn say(cast: &Cast, node: &Node) -> Reply {
    let content = json!({"body": "secret"});
    let message = json!({"sender": node.user("new"), "type": "m.room.message", "content": content});
    node.post(&cast.path("send"), &message.to_string())
}

#[test]
fn a_feeder_and_the_residents_that_it_has_named_cannot_refuse_a_member_s_events() {
    let (cast, node) = among_rogues();
    for rogue in &cast.rogues {
        rogue.on("deliver", async |_| {
            axum::Json(json!({"saved": 0, "refusal": "no"})).into_response()
        });
    }
    let sent = say(&cast, &node);
    assert_eq!(sent.status, 200, "{}", sent.json);
}

#[test]
fn a_member_gives_its_messages_to_no_server_that_cannot_show_that_it_reads_the_room() {
    let cast = Cast::new(room_of(20), 3, &[None]);
    let (node, rogue) = (cast.newcomer(&[&cast.honest[0].name], 1), &cast.rogues[0]);
    // It is like a banned resident: it has taken the join, and can prove nothing since.
    rogue.on("updates", async |_| crate::settling::not_now());
    cast.join(&node, &[&rogue.name], "verified");
    eventually(|| {
        let member = standing(&cast, &node);
        member["feeder"].is_string() && node.get(&cast.path("state")).json["basis"] == "witnesses"
    });
    assert_eq!(say(&cast, &node).status, 200);
    assert_eq!(rogue.script.asked("deliver").len(), 0);
}

#[test]
fn a_server_that_sends_only_heartbeats_gets_no_message_of_a_member() {
    let cast = Cast::new(room_of(20), 0, &[None; 3]);
    let [witness, contact, idler] = &cast.rogues[..] else { panic!() };
    let is_idler_s_turn = Arc::new(AtomicBool::new(false));
    witness.on("updates", async |_| crate::settling::not_now());
    idler.on("updates", |exchange| exchange.feed(|_| Message::Heartbeat));
    let has_ended = is_idler_s_turn.clone();
    contact.on("updates", move |exchange| exchange.feed_until(has_ended.clone()));
    let node = cast.newcomer(&[&witness.name], 1);
    cast.join(&node, &[&contact.name, &idler.name], "verified");
    eventually(|| standing(&cast, &node)["feeder"] == contact.name);
    eventually(|| node.get(&cast.path("state")).json["basis"] == "witnesses");

    is_idler_s_turn.store(true, Ordering::Relaxed);
    eventually(|| standing(&cast, &node)["feeder"] == idler.name);
    assert_eq!(say(&cast, &node).status, 200);
    assert_eq!(idler.script.asked("deliver").len(), 0);
}

#[test]
fn a_feeder_gets_none_of_a_member_s_events_after_an_acl_or_later() {
    let cast = Cast::new(room_of(20), 1, &[None]);
    let (witness, feeder) = (&cast.honest[0], &cast.rogues[0]);
    let mut node = cast.newcomer(&[&witness.name], 1);
    cast.join(&node, &[&feeder.name], "verified");
    let has_come = |node: &Node, id: &Value| {
        let timeline = node.get(&cast.path("timeline?all=true&limit=1000")).json;
        timeline["events"].as_array().into_iter().flatten().any(|it| it["event_id"] == *id)
    };
    let acl = cast.set_state("m.room.server_acl", json!({"allow": ["*"]}));
    eventually(|| has_come(&node, &json!(acl)));
    node.kill();
    node.start();
    eventually(|| standing(&cast, &node)["stale"] == false);
    eventually(|| standing(&cast, &node)["feeder"] == feeder.name);

    let first = say(&cast, &node).json["event_id"].take();
    assert!(first.is_string() && feeder.script.asked("deliver").is_empty());
    eventually(|| has_come(&node, &first));
    eventually(|| say(&cast, &node).status == 200);
    assert!(feeder.script.asked("deliver").is_empty());
}

#[test]
fn a_member_names_a_private_room_s_residents_only_to_a_server_that_may_join() {
    let scene = Scene::new(2);
    let node = through(&scene.network, Node::new().with("--witness", &scene.residents[1].name));
    let mut node = node.with("--threshold", "1").started();
    let join =
        json!({"user": node.user("new"), "via": [scene.residents[0].name], "until": "verified"});
    last_status(&node.in_room(&scene.room_id, "join", join));
    let (stranger, room) = (Stranger::serving(Router::new()), escape(&scene.room_id).to_string());
    let user = format!("@sam:{}", stranger.name);
    let is_referred = |node: &Node| {
        let template = format!("/_matrix/federation/v1/make_join/{room}/{}?ver=12", escape(&user));
        let join = stranger.client.put(&node.name, format!("/_roomstate/v1/rooms/{room}/join"));
        [stranger.client.get(&node.name, template), join.bytes("{}")].map(|request| {
            let answer = stranger.runtime.block_on(request.send());
            matches!(answer, Err(ClientError::Refused(error)) if error.has("residents"))
        })
    };
    assert_eq!(is_referred(&node), [true; 2]);
    scene.set_join_rule("invite");
    eventually(|| is_referred(&node) == [false; 2]);
    node.kill();
    node.start();
    assert_eq!(is_referred(&node), [false; 2]);

    let invited = scene.new_server();
    scene.set_membership(0, &invited.user("new"), "invite");
    scene.converge();
    let join = json!({"user": invited.user("new"), "via": [node.name]});
    last_status(&invited.in_room(&scene.room_id, "join", join));
}

#[test]
fn a_stranger_cannot_flood_residents_through_a_member() {
    let (cast, node) = among_rogues();
    let (stranger, id) = (Stranger::serving(Router::new()), EventId::from_bytes([7; 32]));
    let path =
        format!("/_matrix/federation/v2/send_leave/{}/{id}", escape(&cast.room.manifest.room_id));
    let junk = |bytes: usize| {
        let request = stranger.client.put(&node.name, &path).user_agent("Synapse/1");
        stranger.ask(request.json(&json!({"junk": "x".repeat(bytes)}))).unwrap_err()
    };
    let relayed = || -> usize {
        let asked = cast.rogues.iter().flat_map(|rogue| rogue.script.asked(&id.to_string()));
        asked.map(|asked| asked.body.len()).sum()
    };
    let refusal = junk(3 << 20);
    assert_eq!(relayed(), 0, "{refusal}");
    assert!((0..200).any(|_| junk(1000).starts_with("429")), "{} bytes were relayed", relayed());
    assert_ne!(relayed(), 0);
    assert_eq!(say(&cast, &node).status, 200);
}

#[test]
fn a_kicked_moderator_s_backdated_redaction_erases_nothing_in_a_member_s_gap() {
    let scene = Scene::new(2);
    let player = scene.add_player();
    scene.set_power(0, json!({&player.user: 50}));
    let node = through(&scene.network, Node::new().with("--witness", &scene.residents[1].name));
    let mut node = node.with("--threshold", "1").started();
    let join =
        json!({"user": node.user("new"), "via": [scene.residents[0].name], "until": "verified"});
    last_status(&node.in_room(&scene.room_id, "join", join));
    let copy_of = |node: &Node, id: EventId| {
        let timeline = node.get(&scene.path("timeline?all=true&limit=1000")).json;
        let mut events = timeline["events"].as_array().into_iter().flatten();
        events.find(|it| it["event_id"] == json!(id)).map(|it| it["event"]["content"].clone())
    };
    let target = scene.say(0);
    let (mut sketch, kick) = (scene.sketch(0), scene.set_membership(0, &player.user, "leave"));
    eventually(|| copy_of(&node, kick).is_some() && copy_of(&node, target).is_some());

    // More follows the redaction than one update holds.
    let content = json!({"redacts": target});
    let redaction = sketch.write(&player, &[target], ("m.room.redaction", None), content);
    sketch.messages(&player, redaction, 400);
    node.kill();
    scene.deliver(0, &mut sketch);
    scene.say(0);
    scene.converge();
    node.start();
    eventually(|| copy_of(&node, redaction).is_some());
    let kept = Some(json!({"body": "secret"}));
    assert_eq!([&scene.residents[0], &node].map(|it| copy_of(it, target)), [kept.clone(), kept]);
}

#[test]
fn a_resident_known_only_by_hearsay_is_offered_no_message_of_a_private_room() {
    let [mut host, mirror] = Node::replicas();
    let (node, admin) = (Node::new().started(), host.user("admin"));
    let [private, public] = ["invite", "public"].map(|rule| {
        let room = host.create_room(json!({"creator": admin, "join_rule": rule}));
        let invite = json!({"sender": admin, "user_id": node.user("new"), "membership": "invite"});
        assert_eq!(host.in_room(&room, "membership", invite).status, 200);
        let join =
            json!({"user": node.user("new"), "via": [host.name, mirror.name], "until": "resident"});
        last_status(&node.in_room(&room, "join", join));
        room
    });
    // From here on, the mirror can have the newcomer's events only from the newcomer.
    host.kill();
    let say = |room: &str| {
        let message = json!({"sender": node.user("new"), "type": "m.room.message", "content": {}});
        let id = node.in_room(room, "send", message).json["event_id"].take();
        room_path(room, &format!("state/{}", id.as_str().unwrap()))
    };
    let secret = say(&private);
    for _ in 0..3 {
        let said = say(&public);
        eventually(|| mirror.get(&said).status == 200);
    }
    assert_eq!(mirror.get(&secret).status, 404);
}
