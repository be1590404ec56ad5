//! What holds for a resident holds for a member too: its links work, a redaction erases, and it gets
//! over a known loss.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use roomstate_event::{EventId, Pdu};
use roomstate_lab::loopback::{Network, copy_folder};
use roomstate_node::Priority;
use roomstate_store::Database;
use roomstate_store::tables;
use serde_json::{Value, json};

use crate::federating::{metric, through};
use crate::forging::Lies;
use crate::harness::{BINARY, Node, block_on, eventually, room_path};
use crate::members::{Harbor, event_id};
use crate::redacting::{SECRET, disk_has_secret, has_secret};
use crate::rogue::{Cast, Rogue, room_of};
use crate::settling::not_now;

/// Fetches the certificate that an answer links to, and checks it with the member's own keys.
fn assert_history_verifies(member: &Node, room_id: &str, answer: &Value) {
    let history = member.get(answer["history"].as_str().unwrap());
    assert_eq!(history.status, 200, "{}", history.json);
    fs::write(member.path("history"), history.bytes).unwrap();
    let keys = member.get(&format!("/_roomstate/v1/keys?room_id={room_id}"));
    fs::write(member.path("keys"), keys.bytes).unwrap();
    let mut command = Command::new(BINARY);
    command.current_dir(member.folder.path()).args(["verify", "history", "--keys=keys", "--json"]);
    let heads = answer["heads"].as_array().into_iter().flatten();
    command.args(heads.map(|head| format!("--after={}", head.as_str().unwrap())));
    command.args(answer["event_id"].as_str().map(|id| format!("--at={id}")));
    let output = command.output().unwrap();
    let verified: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    assert_eq!(verified["state_hash"], answer["state_hash"], "{output:?}");
    assert_eq!(verified["basis"], "history");
}

#[test]
fn a_member_s_history_links_work() {
    for version in ["10", "12"] {
        let harbor = Harbor::new(4, version);
        let (old, member) = (harbor.alice_says("before the join"), harbor.member());
        harbor.until_all_agree(&[&member]);
        for question in ["state".into(), format!("state/{old}"), "join".into()] {
            assert_history_verifies(&member, &harbor.room, &harbor.get(&member, &question));
        }
        eventually(|| harbor.get(&member, "state")["caught_up"] == true);
        eventually(|| harbor.get(&member, "state")["heard"][0]["at_ms"].is_i64());
        assert_eq!(fs::read_dir(member.path("data/rooms")).unwrap().count(), 0);
    }
}

#[test]
fn a_member_hands_on_no_history_that_does_not_hold() {
    let cast = Cast::new(room_of(20), 0, &[None, None]);
    let [contact, witness] = &cast.rogues[..] else { panic!() };
    let member = cast.newcomer(&[&witness.name], 1);
    cast.join(&member, &[&contact.name], "verified");
    let spoil = |rogue: &Rogue| {
        rogue.on("history", |exchange| exchange.changed(async |bytes| bytes[2000] ^= 1));
    };
    spoil(contact);
    eventually(|| member.get(&cast.path("state")).status == 200);
    let answer = member.get(&cast.path("state")).json;
    assert_history_verifies(&member, &cast.room.manifest.room_id, &answer);
    spoil(witness);
    member.get(answer["history"].as_str().unwrap()).assert_error(503, "M_UNKNOWN");
}

#[test]
fn a_member_erases_a_target_that_comes_after_its_redaction() {
    let cast = Cast::new(room_of(20), 1, &[None, None, None]);
    let (host, witnesses) = (&cast.honest[0], [&cast.rogues[1].name, &cast.rogues[2].name]);
    let send = |kind: &str, content: Value| {
        let event = json!({"sender": host.user("ada"), "type": kind, "content": content});
        let event = host.post(&cast.path("send"), &event.to_string()).json["event"].to_string();
        Pdu::parse(event.as_bytes(), cast.room.events[0].version()).unwrap()
    };
    let join = json!({"user_id": host.user("ada"), "membership": "join"}).to_string();
    assert_eq!(host.post(&cast.path("membership"), &join).status, 200);
    let network = Network::new(|_, _| Duration::ZERO).unwrap();
    let member = witnesses.iter().fold(Node::new(), |node, name| node.with("--witness", name));
    let mut member = through(&network, member.with_keys(&cast.room.servers.keys())).started();
    network.split([host.name.as_str()]);
    cast.join(&member, &[&cast.rogues[0].name], "verified");
    eventually(|| member.get(&cast.path("state")).status == 200);

    // The residents hand the target out only after its redaction, and then whole.
    member.kill();
    let target = Arc::new(send("m.room.message", json!({"body": SECRET})));
    (0..10).for_each(|_| drop(send("m.room.message", json!({"body": "x".repeat(50_000)}))));
    let redaction = send("m.room.redaction", json!({"redacts": target.id()}));
    let (lies, is_due) = (Lies::default(), Arc::new(AtomicBool::new(false)));
    for rogue in &cast.rogues {
        let (whole, is_due) = (target.clone(), is_due.clone());
        lies.in_copies(rogue, move |copy| match copy.id() == whole.id() {
            true => is_due.load(Ordering::SeqCst).then(|| Pdu::clone(&whole)),
            false => Some(copy),
        });
    }
    let (id, count) = (redaction.id(), |it: &Rogue| it.server().rooms()[0].summary().resolved);
    let has_all = |rogue: &Rogue| {
        let room = rogue.server().rooms().remove(0);
        let position = room.run(Priority::Live, move |room| Ok(room.position(&id)));
        block_on(position).unwrap().is_some() && crate::federating::resolved(host) == count(rogue)
    };
    eventually(|| cast.rogues.iter().all(has_all));
    // A slow join may leave two events.
    assert!((14..=15).contains(&(count(&cast.rogues[0]) - cast.room.events.len())));
    member.start();

    let timeline = || member.get(&cast.path("timeline?limit=100"));
    let shows = |event: &Pdu| {
        let events = timeline().json["events"].as_array().cloned().unwrap_or_default();
        events.iter().any(|it| it["event_id"] == event.id().to_string())
    };
    eventually(|| shows(&redaction));
    assert!(!shows(&target));
    let withheld = lies.count();
    is_due.store(true, Ordering::SeqCst);
    eventually(|| shows(&target));
    assert!(!has_secret(&timeline().bytes));
    assert!(lies.count() > withheld);
    eventually(|| !disk_has_secret(&member));
}

#[test]
fn redacted_state_leaves_a_member_that_keeps_the_whole_state_and_so_does_a_forgotten_room() {
    let harbor = Harbor::new(4, "12");
    let (host, alice) = (&harbor.residents[0], harbor.residents[0].user("alice"));
    let send = |kind: &str, state_key: Option<&str>, content: Value| {
        let event =
            json!({"sender": alice, "type": kind, "state_key": state_key, "content": content});
        host.in_room(&harbor.room, "send", event).json["event_id"].take()
    };
    let topic = send("m.room.topic", Some(""), json!({"topic": SECRET}));
    let name = send("m.room.name", Some(""), json!({"name": SECRET}));
    let mut member = harbor.newcomer().started();
    harbor.join(&member, "whole_state");
    eventually(|| disk_has_secret(&member));
    send("m.room.name", Some(""), json!({"name": "Harmless"}));
    harbor.until_all_agree(&[&member]);
    for target in [topic, name] {
        send("m.room.redaction", None, json!({"redacts": target}));
    }
    for _restart in 0..2 {
        eventually(|| !disk_has_secret(&member));
        let path = room_path(&harbor.room, "join/state?type=m.room.topic");
        eventually(|| member.get(&path).json["entries"][0]["redacted"] == true);
        member.kill();
        member.start();
    }

    harbor.reader().until(&member, &harbor.alice_says(SECRET));
    let forgotten = member.try_request("DELETE", &room_path(&harbor.room, "join"), &[], "");
    assert_eq!(forgotten.unwrap().status, 200);
    assert!(!disk_has_secret(&member));
}

#[test]
fn the_link_in_a_join_on_history_asks_for_patience_until_the_room_is_here() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let (contact, node) = (&cast.rogues[0], cast.newcomer(&[], 0));
    contact.on("chunk", async |_| not_now());
    contact.on("packed", async |_| not_now());
    let status = cast.begin_join(&node, &[&contact.name]);
    let link = status["history"].as_str().unwrap();
    node.get(link).assert_error(503, "M_UNKNOWN");
    contact.script.start_over();
    eventually(|| node.get(link).status == 200);
    assert_history_verifies(&node, &cast.room.manifest.room_id, &status);
}

#[test]
fn a_late_retry_at_a_member_gets_the_same_signed_event() {
    let harbor = Harbor::new(4, "12");
    let member = harbor.member();
    let message = json!({"sender": member.user("new"), "type": "m.room.message", "content": {}, "txn_id": "1"});
    let first = member.in_room(&harbor.room, "send", message.clone()).json;
    eventually(|| harbor.standing(&member)["unconfirmed"] == 0);
    assert_eq!(member.in_room(&harbor.room, "send", message).json["event"], first["event"]);
}

#[test]
fn a_redaction_erases_a_message_whose_place_in_the_index_a_member_has_lost() {
    let harbor = Harbor::new(4, "12");
    let (mut member, host) = (harbor.member(), &harbor.residents[0]);
    let (mut reader, target) = (harbor.reader(), harbor.alice_says(SECRET));
    reader.until(&member, &target);
    member.kill();
    let database = rusqlite::Connection::open(member.path("data/server.db")).unwrap();
    database.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    drop(database);
    let (create, id): (EventId, EventId) =
        (harbor.room.replace('!', "$").parse().unwrap(), target.parse().unwrap());
    let (path, key) =
        (member.path("data/server.db"), [&create.as_bytes()[..16], id.as_bytes()].concat());
    let mut bytes = fs::read(&path).unwrap();
    let places = Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(&key)));
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| bytes[at + key.len() - 1] ^= 1);
    fs::write(&path, bytes).unwrap();
    member.start();

    let redaction = json!({"sender": host.user("alice"), "type": "m.room.redaction", "content": {"redacts": target}});
    let redaction = event_id(&host.in_room(&harbor.room, "send", redaction));
    let timeline = || member.get(&room_path(&harbor.room, "timeline?limit=500"));
    eventually(|| timeline().json["events"].to_string().contains(&redaction));
    assert!(!has_secret(&timeline().bytes));
}

#[test]
fn a_member_gets_over_a_known_loss_once_its_witnesses_confirm_its_feed() {
    let harbor = Harbor::new(4, "12");
    let mut member = harbor.member();
    harbor.until_all_agree(&[&member]);
    member.kill();
    fs::remove_file(member.path("data/server.count")).unwrap();
    harbor.network.split([member.name.as_str()]);
    member.start();
    member.get(&room_path(&harbor.room, "state")).assert_error(503, "M_UNKNOWN");
    let status = member.get("/_roomstate/v1/status").json;
    assert_eq!(status["memberships"][0]["member"]["read_only"], true);
    member.get("/ready").assert_error(503, "M_UNKNOWN");

    harbor.network.split([]);
    member.wait_until_ready();
    assert_eq!(member.get("/_roomstate/v1/status").json["losses"][0]["recovered"], true);
    harbor.say(&member, "new", "still here");
}

#[test]
fn a_member_that_restarts_among_witnesses_without_its_ban_keeps_that_ban() {
    let harbor = Harbor::new(6, "12");
    let names = Vec::from_iter(harbor.residents.iter().map(|node| node.name.as_str()));
    let witnesses = harbor.residents[3..5].iter();
    let member = witnesses.fold(harbor.newcomer(), |node, it| node.with("--witness", &it.name));
    let mut member = member.with("--threshold", "2").started();
    let join =
        json!({"user": member.user("new"), "via": [names[0], names[5]], "until": "verified"});
    assert_eq!(member.in_room(&harbor.room, "join", join).status, 200);
    harbor.until_all_agree(&[&member]);

    harbor.network.split(names[3..].iter().copied());
    let host = &harbor.residents[0];
    let ban = harbor.change(host, "alice", &host.user("spammer"), "ban");
    eventually(|| harbor.get(&member, "state")["heads"] == json!([ban]));
    member.kill();
    harbor.network.split(names[3..].iter().copied().chain([member.name.as_str()]));
    let far = harbor.say(&harbor.residents[5], "bot", "far");
    let questions = || metric(&harbor.residents[5], "feed_questions");
    let before = questions();
    member.start();
    // Each two questions make an update that could have moved it.
    eventually(|| {
        assert_eq!(harbor.get(&member, "state")["heads"], json!([ban]));
        questions() >= before + 16
    });

    harbor.network.split([]);
    eventually(|| harbor.get(host, &format!("state/{far}"))["status"] == "accepted");
    harbor.alice_says("merge");
    harbor.until_all_agree(&[&member]);
}

/// A member of a room with five residents. The second to fourth are its witnesses.
fn member_of_three_witnesses(harbor: &Harbor, threshold: &str) -> Node {
    let member = harbor.newcomer().with("--witness", &harbor.residents[3].name);
    let member = member.with("--threshold", threshold).started();
    let via = [&harbor.residents[0].name, &harbor.residents[4].name];
    let join = json!({"user": member.user("new"), "via": via, "until": "verified"});
    assert_eq!(member.in_room(&harbor.room, "join", join).status, 200);
    harbor.until_all_agree(&[&member]);
    member
}

#[test]
fn a_witness_that_lies_and_one_that_lacks_a_ban_do_not_move_a_member_off_that_ban() {
    let mut harbor = Harbor::new(5, "12");
    let member = member_of_three_witnesses(&harbor, "2");
    let names = Vec::from_iter(harbor.residents.iter().map(|node| node.name.clone()));
    let (liar, before) = (&mut harbor.residents[2], tempfile::tempdir().unwrap());
    liar.kill();
    copy_folder(liar.folder.path(), before.path()).unwrap();
    liar.start();

    harbor.network.split(names[3..].iter().map(String::as_str));
    let host = &harbor.residents[0];
    let ban = harbor.change(host, "alice", &host.user("spammer"), "ban");
    eventually(|| harbor.get(&member, "state")["heads"] == json!([ban]));
    // From here on the liar acts as if it had never had the ban.
    let liar = &mut harbor.residents[2];
    liar.kill();
    harbor.network.split(names[2..].iter().chain([&member.name]).map(String::as_str));
    fs::remove_dir_all(liar.folder.path()).unwrap();
    copy_folder(before.path(), liar.folder.path()).unwrap();
    liar.start();
    let far = harbor.say(&harbor.residents[4], "bot", "far");
    eventually(|| harbor.get(&harbor.residents[2], "state")["heads"] == json!([far]));

    let questions = || metric(&harbor.residents[4], "feed_questions");
    let before = questions();
    eventually(|| {
        assert_eq!(harbor.get(&member, "state")["heads"], json!([ban]));
        questions() >= before + 16 && harbor.standing(&member)["stale"] == true
    });

    harbor.network.split([]);
    eventually(|| {
        harbor.get(&harbor.residents[0], &format!("state/{far}"))["status"] == "accepted"
    });
    harbor.alice_says("merge");
    harbor.until_all_agree(&[&member]);
}

#[test]
fn a_member_leaves_heads_without_a_ban_that_have_vanished_with_their_witness() {
    for restarts in [true, false] {
        let mut harbor = Harbor::new(5, "12");
        let mut member = member_of_three_witnesses(&harbor, "1");
        let far = harbor.residents[3..].iter().chain([&member]);
        harbor.network.split(far.map(|node| node.name.as_str()));
        let feeder = &harbor.residents[4];
        let invite = harbor.change(feeder, "bot", &feeder.user("other"), "invite");
        let last = (0..3).fold(invite, |_, _| harbor.say(feeder, "bot", "lost"));
        eventually(|| harbor.get(&member, "state")["heads"] == json!([last]));

        harbor.residents[3..].iter_mut().for_each(Node::kill);
        if restarts {
            member.kill();
            member.start();
        }
        let message = harbor.alice_says("still here");
        // More than a frame holds, so that the message comes in a gap.
        let last = (0..7).fold(String::new(), |_, _| harbor.alice_says(&"x".repeat(50_000)));
        harbor.network.split([]);
        eventually(|| harbor.get(&member, "state")["heads"] == json!([last]));
        harbor.reader().until(&member, &message);
        eventually(|| harbor.standing(&member)["has_gap"] == false);
    }
}

#[test]
fn a_member_leaves_a_vanished_message_that_came_with_a_ban_which_all_witnesses_have() {
    let mut harbor = Harbor::new(5, "12");
    let mut member = member_of_three_witnesses(&harbor, "1");
    member.kill();
    let host = &harbor.residents[0];
    harbor.change(host, "alice", &host.user("spammer"), "ban");
    harbor.until_all_agree(&[]);
    let far = harbor.residents[3..].iter().chain([&member]);
    harbor.network.split(far.map(|node| node.name.as_str()));
    let lost = harbor.say(&harbor.residents[4], "bot", "lost");
    eventually(|| harbor.get(&harbor.residents[3], "state")["heads"] == json!([lost]));
    member.start();
    eventually(|| harbor.get(&member, "state")["heads"] == json!([lost]));

    harbor.residents[3..].iter_mut().for_each(Node::kill);
    harbor.network.split([]);
    let message = harbor.alice_says("still here");
    eventually(|| harbor.get(&member, "state")["heads"] == json!([message]));
}

#[test]
fn a_gap_whose_events_have_vanished_keeps_no_later_gap_from_being_filled() {
    let mut harbor = Harbor::new(5, "12");
    let mut member = member_of_three_witnesses(&harbor, "1");
    member.kill();
    let far = harbor.residents[3..].iter().chain([&member]);
    harbor.network.split(far.map(|node| node.name.as_str()));
    // That takes ten seconds to fetch.
    let (feeder, large) = (&harbor.residents[4], "x".repeat(50_000));
    let lost = (0..200).fold(String::new(), |_, _| harbor.say(feeder, "bot", &large));
    eventually(|| harbor.get(&harbor.residents[3], "state")["heads"] == json!([lost]));
    member.start();
    eventually(|| harbor.get(&member, "state")["heads"] == json!([lost]));
    harbor.residents[3..].iter_mut().for_each(Node::kill);
    member.kill();

    let named = member.arguments.iter().position(|it| *it == harbor.residents[3].name).unwrap();
    member.arguments.drain(named - 1..=named);
    let message = harbor.alice_says("still here");
    (0..7).for_each(|_| _ = harbor.alice_says(&large));
    harbor.network.split([]);
    member.start();
    harbor.reader().until(&member, &message);
}

#[test]
fn a_member_keeps_a_ban_that_has_vanished_with_its_witness_until_that_is_no_longer_named() {
    let mut harbor = Harbor::new(5, "12");
    let levels = json!({"users": {harbor.residents[4].user("bot"): 50}});
    let levels = json!({"sender": harbor.residents[0].user("alice"), "type": "m.room.power_levels", "state_key": "", "content": levels});
    event_id(&harbor.residents[0].in_room(&harbor.room, "send", levels));
    let mut member = member_of_three_witnesses(&harbor, "1");
    member.kill();
    let mut member = member.with("--set", "limits.timeline_events=100").started();
    harbor.until_all_agree(&[&member]);
    let far = harbor.residents[3..].iter().chain([&member]);
    harbor.network.split(far.map(|node| node.name.as_str()));
    let feeder = &harbor.residents[4];
    // More than the member's timeline holds, so that it cannot pass the ban on.
    (0..110).for_each(|_| _ = harbor.say(feeder, "bot", "lost"));
    let last = harbor.say(feeder, "bot", "lost");
    eventually(|| harbor.get(&member, "state")["heads"] == json!([last]));
    let ban = harbor.change(feeder, "bot", &feeder.user("spammer"), "ban");
    eventually(|| harbor.get(&member, "state")["heads"] == json!([ban]));

    harbor.residents[3..].iter_mut().for_each(Node::kill);
    member.kill();
    member.start();
    harbor.network.split([]);
    let message = harbor.alice_says("still here");
    let questions = || harbor.residents[..3].iter().map(|it| metric(it, "feed_questions"));
    let before: u64 = questions().sum();
    eventually(|| {
        assert_eq!(harbor.get(&member, "state")["heads"], json!([ban]));
        questions().sum::<u64>() >= before + 8
    });

    member.kill();
    let named = member.arguments.iter().position(|it| *it == harbor.residents[3].name).unwrap();
    member.arguments.drain(named - 1..=named);
    member.start();
    eventually(|| harbor.get(&member, "state")["heads"] == json!([message]));
}

#[test]
fn a_member_s_damaged_database_goes_once_its_loss_is_accepted_and_a_redaction_is_obeyed() {
    for accepts_first in [true, false] {
        let harbor = Harbor::new(4, "12");
        let (mut member, host) = (harbor.member(), &harbor.residents[0]);
        let target = harbor.alice_says(SECRET);
        harbor.reader().until(&member, &harbor.alice_says("a bit flips here"));
        member.signal("TERM");
        member.exit_status();
        let mut bytes = fs::read(member.path("data/server.db")).unwrap();
        let place = bytes.windows(9).position(|it| it == b"bit flips").unwrap();
        bytes[place] ^= 1;
        fs::write(member.path("data/server.db"), bytes).unwrap();
        member.start();
        member.wait_until_ready();
        let accept = |member: &Node| member.post("/_roomstate/v1/losses/accept", "");
        accepts_first.then(|| accept(&member));
        assert!(disk_has_secret(&member));

        let redaction = json!({"sender": host.user("alice"), "type": "m.room.redaction", "content": {"redacts": target}});
        let redaction = event_id(&host.in_room(&harbor.room, "send", redaction));
        eventually(|| harbor.get(&member, "timeline").to_string().contains(&redaction));
        if !accepts_first {
            member.kill();
            member.start();
            accept(&member);
        }
        eventually(|| !disk_has_secret(&member));
    }
}

#[test]
fn a_resident_keeps_no_event_that_a_damaged_membership_has_left_over() {
    let mut node = Node::new().started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let tag = crate::abusing::export(&node, &room_id)[0].id();
    node.signal("TERM");
    node.exit_status();
    // The other row is of a room that a new join may yet bring back.
    let file = node.path("data/server.db");
    let mut records = Database::open(&file).unwrap();
    records.put(tables::member::OWED, tag.as_bytes(), SECRET.as_bytes()).unwrap();
    records.put(tables::member::OWED, &[7; 32], b"other").and_then(|()| records.close()).unwrap();
    assert!(disk_has_secret(&node));
    node.start();
    eventually(|| !disk_has_secret(&node));
    node.kill();
    assert!(Database::open(&file).unwrap().get(tables::member::OWED, &[7; 32]).unwrap().is_some());
}

#[test]
fn a_member_that_is_restarted_without_witnesses_denies_nothing_until_its_room_is_deleted() {
    let harbor = Harbor::new(3, "12");
    let mut member = harbor.member();
    let said = room_path(&harbor.room, &format!("events/{}", harbor.say(&member, "new", SECRET)));
    member.kill();
    let mut member = member.without("--witness").without("--witness").started();
    assert_eq!(member.get(&said).status, 503);
    // No witness is left to say that it has this server's message.
    assert_eq!(crate::deleting::delete_room(&member, &[&harbor.room]), Some(2));
    assert_eq!(member.get(&said).status, 503);
    for option in ["--force", "--undo"] {
        assert_eq!(crate::deleting::delete_room(&member, &[&harbor.room, option]), Some(0));
    }
    member.kill();
    member.start();
    assert_eq!(member.get(&said).status, 404);
    eventually(|| !disk_has_secret(&member));
}

/// A member that has got a message with the secret, and is restarted after a bit has flipped in its
/// row of progress and one in that message's position.
fn member_without_progress() -> (Harbor, Node, String) {
    let harbor = Harbor::new(4, "12");
    let mut member = harbor.member();
    // A timeline that begins again does not soon get as far as the message's row.
    for _ in 0..20 {
        harbor.alice_says("earlier");
    }
    harbor.until_all_agree(&[&member]);
    let target = harbor.alice_says(SECRET);
    harbor.reader().until(&member, &target);
    member.signal("TERM");
    member.exit_status();
    let mut bytes = fs::read(member.path("data/server.db")).unwrap();
    let [create, id] = [&harbor.room.replace('!', "$"), &target].map(|it| it.parse::<EventId>());
    let (create, id) = (create.unwrap(), id.unwrap());
    let position = [b"member positions", &create.as_bytes()[..16], id.as_bytes()].concat();
    for row in [&b"earlier_epochs"[..], &position] {
        let places = Vec::from_iter((0..bytes.len()).filter(|&it| bytes[it..].starts_with(row)));
        assert!(!places.is_empty());
        places.into_iter().for_each(|place| bytes[place + row.len()] ^= 1);
    }
    fs::write(member.path("data/server.db"), bytes).unwrap();
    member.start();
    (harbor, member, target)
}

#[test]
fn a_member_shows_no_timeline_that_was_salvaged_from_the_log_of_a_deleted_file() {
    let harbor = Harbor::new(3, "12");
    let mut member = harbor.member();
    let earlier = harbor.alice_says("earlier");
    harbor.reader().until(&member, &earlier);
    member.kill();
    fs::remove_file(member.path("data/server.db")).unwrap();
    member.start();
    // A salvaged row may lack its position, and its event would then be shown again.
    let mut reader = harbor.reader();
    reader.until(&member, &harbor.alice_says("later"));
    assert_eq!(reader.bodies(), ["later"]);
    eventually(|| harbor.get(&member, "messages").to_string().contains(&earlier));
}

#[test]
fn a_member_that_has_lost_its_progress_gets_ready_without_its_operator() {
    let (_harbor, member, _) = member_without_progress();
    member.wait_until_ready();
}

#[test]
fn a_member_that_has_lost_its_progress_keeps_no_words_where_no_redaction_finds_them() {
    let (harbor, member, target) = member_without_progress();
    member.post("/_roomstate/v1/losses/accept", "");
    let host = &harbor.residents[0];
    let redaction = json!({"sender": host.user("alice"), "type": "m.room.redaction", "content": {"redacts": target}});
    event_id(&host.in_room(&harbor.room, "send", redaction));
    eventually(|| !disk_has_secret(&member));
}
