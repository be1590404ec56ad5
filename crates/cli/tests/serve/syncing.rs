//! Syncing with servers that are no replicas: hostile ones, removed ones, and the last of a far side.

use std::fs;
use std::time::Duration;

use axum::extract::Query;
use axum::routing::{get, post};
use axum::{Json, Router};
use roomstate_event::{EventId, Keys, Pdu, RoomVersion, SigningKey, Template};
use roomstate_federation::escape;
use roomstate_lab::loopback::Network;
use serde_json::{Value, json};

use crate::federating::{federation, metric, start, through};
use crate::harness::{Node, eventually, room_path};
use crate::replicating::{create, has, join, restart, say};
use crate::strangers::Stranger;

fn heads(node: &Node, room_id: &str) -> Vec<EventId> {
    node.get(&room_path(room_id, "state")).ids("heads")
}

fn overview(node: &Node) -> Value {
    node.get("/_roomstate/v1/status").json["rooms"][0].take()
}

/// Makes messages under a server's key, with the `auth_events` of one that its user `ada` has sent.
fn messages_of(node: &Node, room_id: &str) -> impl Fn(&str, &[EventId], usize) -> Pdu + use<> {
    let sent = say(node, room_id).json["event"].to_string();
    let sent = Pdu::parse(sent.as_bytes(), RoomVersion::V12).unwrap();
    let key = fs::read_to_string(node.path("data/signing.key")).unwrap();
    let key = SigningKey::from_file_text(&node.name, &key).unwrap();
    move |user, parents, number| {
        let template = Template {
            room_id: sent.room_id().into(),
            sender: format!("@{user}:{}", key.server()),
            event_type: "m.room.message".into(),
            content: json!({"number": number}).to_string(),
            prev_events: parents.to_vec(),
            auth_events: sent.auth_events().to_vec(),
            ..Template::default()
        };
        template.build(RoomVersion::V12).unwrap().sign(&key)
    }
}

/// A server that claims a long log, lists whatever part is asked for, and never delivers an event.
pub fn boaster() -> Stranger {
    let invented = || EventId::from_bytes(rand::random());
    let heads = async move || {
        Json(
            json!({"heads": [invented()], "caught_up": true, "contacts": [], "epoch": 1, "length": 50_000, "digest": 0}),
        )
    };
    let log = async move |Query(query): Query<std::collections::HashMap<String, usize>>| {
        let positions = (query["from"]..query["to"]).step_by(query["step"]);
        Vec::from_iter(positions.flat_map(|_| *invented().as_bytes()))
    };
    Stranger::serving(
        Router::new()
            .route("/_roomstate/v1/rooms/{room}/heads", get(heads))
            .route("/_roomstate/v1/rooms/{room}/log", get(log))
            .route("/_roomstate/v1/rooms/{room}/packed", post(std::future::pending::<()>)),
    )
}

#[test]
fn members_that_claim_to_be_ahead_and_stall_keep_nobody_from_catching_up() {
    let mut nodes = start(federation(2, &Keys::default(), |_, _| true));
    let room_id = create(&nodes[0], "public");
    let boasters = [boaster(), boaster(), boaster()];
    for boaster in &boasters {
        let join =
            boaster.make_join(&nodes[0], &room_id, &format!("@bo:{}", boaster.name)).unwrap();
        assert!(boaster.put_join(&nodes[0], &join));
    }
    let message = messages_of(&nodes[0], &room_id);
    let parents = heads(&nodes[0], &room_id);
    let siblings = Vec::from_iter((0..1000).map(|number| message("ada", &parents, number)));
    nodes[0].save(&siblings);
    let path = format!(
        "/_roomstate/v1/rooms/{}/heads?newest={}",
        escape(&room_id),
        EventId::from_bytes([7; 32])
    );
    let boast_to = |node: &Node| boasters.iter().for_each(|boaster| drop(boaster.get(node, &path)));

    nodes[1].kill();
    fs::remove_dir_all(nodes[1].path("data")).unwrap();
    nodes[1].start();
    eventually(|| {
        nodes.iter().for_each(boast_to);
        nodes[1].get("/ready").status == 200
    });
    assert_eq!(heads(&nodes[1], &room_id).len(), siblings.len());

    let mut newcomer = Node::new().started();
    join(&newcomer, &room_id, &nodes[0]);
    restart(&mut newcomer);
    eventually(|| {
        boast_to(&newcomer);
        overview(&newcomer)["caught_up"] == true
            && heads(&newcomer, &room_id) == heads(&nodes[0], &room_id)
    });
}

#[test]
fn a_rejected_event_reaches_a_remote_server_only_as_an_ancestor() {
    let nodes = start(federation(2, &Keys::default(), |_, _| true));
    let (room_id, mut member) = (create(&nodes[0], "public"), Node::new().started());
    join(&member, &room_id, &nodes[0]);
    let message = messages_of(&nodes[0], &room_id);
    // This one passes against its `auth_events`, so the member's door would let it in.
    let before_the_join = nodes[0].get(&room_path(&room_id, "export")).bytes;
    let first = before_the_join.split(|byte| *byte == b'\n').next().unwrap();
    let too_early = message("ada", &[Pdu::parse(first, RoomVersion::V12).unwrap().id()], 0);
    let outsider = message("nobody", &[too_early.id()], 1);
    let rejected = [too_early, outsider];
    member.kill();
    nodes[0].save(&rejected);
    let later = say(&nodes[0], &room_id);
    member.start();
    eventually(|| has(&member, &room_id, &later));
    for event in &rejected {
        assert_eq!(nodes[1].state_at(event).json["status"], "rejected");
        member.state_at(event).assert_error(404, "M_NOT_FOUND");
    }

    let citing = message("ada", &[heads(&nodes[0], &room_id)[0], rejected[1].id()], 2);
    nodes[0].save(std::slice::from_ref(&citing));
    eventually(|| member.state_at(&citing).json["status"] == "accepted");
}

#[test]
fn a_server_that_was_banned_while_away_learns_of_it_and_of_nothing_later() {
    let (node, mut banned) = (Node::new().started(), Node::new().started());
    let room_id = create(&node, "public");
    join(&banned, &room_id, &node);
    banned.kill();
    let before = say(&node, &room_id);
    let ban =
        json!({"user_id": banned.user("ada"), "sender": node.user("ada"), "membership": "ban"});
    let ban = node.in_room(&room_id, "membership", ban);
    let after = say(&node, &room_id);

    banned.start();
    eventually(|| overview(&banned)["detail"]["removed_by"] == json!([ban.json["event_id"]]));
    eventually(|| overview(&banned)["standing"] == "current");
    assert_eq!(overview(&banned)["caught_up"], false, "it hears nothing more of the room");
    assert_eq!(banned.get("/ready").status, 200);
    assert!(has(&banned, &room_id, &before) && !has(&banned, &room_id, &after));
}

#[test]
fn the_last_server_of_a_far_side_gets_back_in() {
    // The last side has said more before that server's join than may wait, or be kept in a pull.
    for (join_rule, long_messages) in [("public", 0), ("invite", 0), ("invite", 300)] {
        let network = Network::new(|_, _| Duration::ZERO).unwrap();
        let [mut home, mut far, mut last] =
            [(); 3].map(|()| through(&network, Node::new()).started());
        let notaries = [&home.name, &far.name];
        let room_id = home.create_room(
            json!({"creator": home.user("ada"), "join_rule": join_rule, "notaries": notaries}),
        );
        let invite_and_join = |host: &Node, guest: &Node| {
            let invite = json!({"user_id": guest.user("ada"), "sender": host.user("ada"), "membership": "invite"});
            assert_eq!(host.in_room(&room_id, "membership", invite).status, 200);
            join(guest, &room_id, host);
        };
        invite_and_join(&home, &far);
        // The last server can check the history, because it has met the room's creator.
        let other_room = create(&home, "public");
        join(&last, &other_room, &home);

        network.split([home.name.as_str()]);
        let early = say(&far, &room_id);
        for _ in 0..long_messages {
            let content = json!({"body": "x".repeat(40_000)});
            let message =
                json!({"sender": far.user("ada"), "type": "m.room.message", "content": content});
            assert_eq!(far.in_room(&room_id, "send", message).status, 200);
        }
        invite_and_join(&far, &last);
        let (theirs, ours) = (say(&last, &room_id), say(&home, &room_id));
        far.kill();
        network.split([]);
        eventually(|| has(&home, &room_id, &early) && has(&home, &room_id, &theirs));
        eventually(|| has(&last, &room_id, &ours));

        [&mut home, &mut last].into_iter().for_each(restart);
        let (theirs, ours) = (say(&last, &room_id), say(&home, &room_id));
        eventually(|| has(&home, &room_id, &theirs) && has(&last, &room_id, &ours));
    }
}

#[test]
fn a_mirror_without_a_user_in_the_room_gets_its_newcomer_s_messages() {
    let (creator, mirror) = (Node::new().started(), Node::new().started());
    let room_id = create(&creator, "public");
    let export = String::from_utf8(creator.get(&room_path(&room_id, "export")).bytes).unwrap();
    assert_eq!(mirror.post("/_roomstate/v1/import", &export).json["refused"], json!([]));
    eventually(|| mirror.get(&room_path(&room_id, "state")).status == 200);
    let mut newcomer = Node::new().started();
    join(&newcomer, &room_id, &mirror);
    restart(&mut newcomer);
    let sent = say(&newcomer, &room_id);
    eventually(|| has(&mirror, &room_id, &sent));
}

#[test]
fn an_invite_of_one_of_its_users_does_not_cut_a_mirror_off() {
    let (mut creator, mirror) = (Node::new().started(), Node::new().started());
    let room_id = create(&creator, "public");
    let export = String::from_utf8(creator.get(&room_path(&room_id, "export")).bytes).unwrap();
    assert_eq!(mirror.post("/_roomstate/v1/import", &export).json["refused"], json!([]));
    eventually(|| mirror.get(&room_path(&room_id, "state")).status == 200);
    let [mut newcomer, member] = [(); 2].map(|()| Node::new().started());
    join(&newcomer, &room_id, &mirror);
    join(&member, &room_id, &mirror);
    creator.kill();

    let invite = json!({
        "sender": member.user("ada"), "type": "m.room.member", "state_key": mirror.user("x"),
        "content": {"membership": "invite"},
    });
    let invite = member.in_room(&room_id, "send", invite);
    eventually(|| has(&newcomer, &room_id, &invite) && has(&mirror, &room_id, &invite));
    restart(&mut newcomer);
    let sent = say(&newcomer, &room_id);
    eventually(|| has(&mirror, &room_id, &sent));
}

#[test]
fn gossip_goes_to_the_busy_room_and_not_to_the_first() {
    let (node, member) =
        (Node::new().with("--set", "limits.gossip_rooms=1").started(), Node::new().started());
    let [_quiet, busy] = [(); 2].map(|()| create(&node, "public"));
    join(&member, &busy, &node);
    let links = |node| metric(node, r#"rooms/{room_id}/gossip",status="101""#);
    eventually(|| {
        assert_eq!(say(&node, &busy).status, 200);
        links(&node) + links(&member) > 0
    });
}

#[test]
fn a_deleted_room_is_no_longer_synced() {
    let [node, clock, member] = [(); 3].map(|()| Node::new().started());
    let [deleted, kept] = [&node, &clock].map(|node| create(node, "public"));
    join(&member, &deleted, &node);
    join(&member, &kept, &clock);
    let syncs = |node| metric(node, r#"rooms/{room_id}/heads",status="200""#);
    let syncs_after = |rounds| {
        let later = syncs(&clock) + rounds;
        eventually(|| syncs(&clock) >= later);
        syncs(&node)
    };
    assert!(syncs_after(0) < syncs_after(3));
    assert_eq!(crate::deleting::delete_room(&member, &[&deleted]), Some(0));
    assert_eq!(syncs_after(1), syncs_after(3));
}
