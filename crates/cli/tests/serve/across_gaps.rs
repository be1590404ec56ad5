//! With `assume.from`, a resident follows a named server across gaps by itself, and says so.

use roomstate_event::{Pdu, SigningKey};
use roomstate_federation::escape;
use roomstate_node::sync::chunk::unpack;
use roomstate_testkit::line::{Flaw, PAGE};
use serde_json::{Value, json};

use crate::abusing::{export, leave_waiting, send};
use crate::attacker::Attacker;
use crate::harness::{BINARY, Node, eventually, room_path};
use crate::source::{Source, create, naming, node_and_source, say, timeline};

const VISIBILITY: &str = "m.room.history_visibility";

#[test]
fn timeline_sends_and_templates_go_on_across_every_flaw_and_a_crash() {
    use Flaw::*;
    let flaws = [
        Purged,
        RedactedInvite,
        RedactedPowerLevels,
        LostKey,
        BadSignature,
        ForeignParent,
        Unparsable,
    ];
    std::thread::scope(|scope| flaws.map(|flaw| drop(scope.spawn(move || follow_across(flaw)))));
}

fn follow_across(flaw: Flaw) {
    let (mut node, source) = node_and_source(true);
    let (room_id, before) = (&source.room_id, source.last());
    let (resolved, token) =
        (node.state_at(&before).json, timeline(&node, room_id, "")["next"].take());
    source.make(flaw);
    source.holder().line.add(source.key(), "m.room.topic", Some(""), json!({"topic": "after"}));
    let last = source.say_to(&node);
    for _ in 0..2 {
        eventually(|| node.state_at(&last).json["status"] == "assumed");
        source.assert_followed_by(&node, &format!("{flaw:?}"));
        assert_eq!(node.state_at(&before).json["seal"], resolved["seal"]);
        node.kill();
        node.start();
        node.wait_until_ready();
    }
    let batch = timeline(&node, room_id, &format!("?from={}", token.as_str().unwrap()));
    let shown = batch["events"].as_array().unwrap().last().unwrap();
    let label = json!([shown["event_id"], shown["assumed"], shown["sources"], batch["limited"]]);
    assert_eq!(label, json!([last.id(), true, [source.server.name], true]), "{flaw:?}");

    let template = source.server.make_join(&node, room_id, &format!("@new:{}", source.server.name));
    assert_eq!(template.unwrap().prev_events(), [last.id()], "{flaw:?}");
    let sent = say(&node, room_id);
    assert_eq!(json!([sent["event"]["prev_events"], sent["assumed"]]), json!([[last.id()], true]));

    let history = node.get(&room_path(room_id, &format!("history?at={}", last.id())));
    assert_eq!((history.status, &history.json["status"]), (409, &json!("assumed")));
    let statement = |event: &Pdu| {
        let question = roomstate_protocol::witness::Question::Event(event.id());
        source.server.client.post(&node.name, room_path(room_id, "statement")).json(&question)
    };
    eventually(|| source.server.is_answered(statement(&before)));
    assert!(!source.server.is_answered(statement(&last)));
}

#[test]
fn a_flawed_event_that_nothing_follows_is_taken_on_the_source_s_word() {
    let (node, source) = node_and_source(true);
    source.make(Flaw::LostKey);
    let last = source.last();
    drop(send(&source.server, &node, std::slice::from_ref(&last)));
    eventually(|| node.state_at(&last).json["status"] == "assumed");
    source.assert_followed_by(&node, "a lost key");
}

#[test]
fn an_export_counts_all_its_assumed_events_while_more_are_coming() {
    let (node, source) = node_and_source(true);
    source.make(Flaw::Purged);
    let (room_id, last) = (&source.room_id, source.say_to(&node));
    eventually(|| node.state_at(&last).json["status"] == "assumed");
    source.assert_followed_by(&node, "a purge");
    let uncounted = || {
        let reply = node.get(&room_path(room_id, "export"));
        let counted: isize = reply.waiting.unwrap().to_str().unwrap().parse().unwrap();
        String::from_utf8(reply.bytes).unwrap().lines().count() as isize - counted
    };
    let at_rest = uncounted();
    std::thread::scope(|scope| {
        let talk = || (0..200).for_each(|_| assert_eq!(say(&node, room_id)["assumed"], true));
        let talkers = [(); 4].map(|()| scope.spawn(talk));
        while !talkers.iter().all(|it| it.is_finished()) {
            assert!(uncounted() <= at_rest);
        }
    });
    assert_eq!(uncounted(), at_rest);
}

#[test]
fn a_gap_that_the_source_can_fill_is_filled() {
    let mut source = Source::new();
    let node = naming(Node::new(), &source.server.name);
    let node = node.with("--set", "assume.patience_s=10").started();
    source.join(&node, &create(&node, &source));
    // All pages together take longer than the node's patience.
    source.holder().page_time = std::time::Duration::from_millis(1200);
    (0..10 * PAGE).for_each(|_| drop(source.say()));
    let last = source.say_to(&node);
    eventually(|| node.state_at(&last).json["state_hash"].is_string());
    assert_eq!((node.state_at(&last).status, source.times_asked("state_ids")), (200, 0));
}

#[test]
fn without_a_source_nothing_is_assumed_and_the_status_names_the_setting() {
    let (node, source) = node_and_source(false);
    source.make(Flaw::Purged);
    let last = source.say_to(&node);
    eventually(|| source.times_asked("backfill") > 3);
    assert_eq!(node.state_at(&last).json["status"], "not_yet_resolvable");
    assert_eq!(source.times_asked("state_ids"), 0);
    let mut status = std::process::Command::new(BINARY);
    let status = status.args(["status", "--api", &node.api]).output().unwrap().stdout;
    let status = String::from_utf8(status).unwrap();
    assert!(status.contains("assume.from"), "{status}");
}

#[test]
fn a_member_s_gap_that_the_source_lacks_has_nobody_asked_for_a_state() {
    let (node, source) = node_and_source(true);
    let mut member = Source::new();
    member.join(&node, &source.room_id);
    member.make(Flaw::ForeignParent);
    let (last, asked) = (member.say_to(&node), source.times_asked("make_leave"));
    eventually(|| source.times_asked("make_leave") > asked + 2);
    assert_eq!(node.state_at(&last).json["status"], "not_yet_resolvable");
    assert_eq!([source.times_asked("state_ids"), member.times_asked("state_ids")], [0, 0]);
}

#[test]
fn a_hundred_gaps_take_one_state_and_a_withdrawal_gives_the_resolved_room() {
    let (mut node, source) = node_and_source(true);
    node.kill();
    for _ in 0..100 {
        source.make(Flaw::Purged);
        source.say();
    }
    node.start();
    let last = source.say_to(&node);
    eventually(|| node.state_at(&last).json["status"] == "assumed");
    assert_eq!(source.times_asked("state_ids"), 1);

    node.kill();
    let node = node.with("--set", "assume.from=").started();
    node.wait_until_ready();
    let listed = node.get(&room_path(&source.room_id, "assumptions")).json["assumptions"][0].take();
    assert_eq!(json!([listed["from"], listed["automatic"]]), json!([source.server.name, true]));
    let events = source.holder().line.events.clone();
    node.save(&events);
    let path = format!("assumptions/state/{}", listed["event_id"].as_str().unwrap());
    let withdrawn = node.try_request("DELETE", &room_path(&source.room_id, &path), &[], "");
    assert_eq!(withdrawn.unwrap().status, 200);
    eventually(|| node.state_at(&last).status == 200);
    node.assert_resolves(&events);
}

#[test]
fn nothing_gets_a_state_from_an_outlier() {
    let (node, source) = node_and_source(true);
    source.make(Flaw::RedactedInvite);
    let invite = source.last();
    let last = source.say_to(&node);
    eventually(|| node.state_at(&last).json["status"] == "assumed");
    let [member, stranger] = [(); 2].map(|()| Attacker::new(&source.room_id));
    let (join, on_outlier) = (member.join(&node), stranger.join_on(&node, invite.id()));
    assert!(stranger.server.send_join(&node, &on_outlier, true).is_err());
    let message = member.message(&[invite.id(), join.id()], &join, 0);
    leave_waiting(&member.server, &node, std::slice::from_ref(&message));
    for event in [&invite, &message] {
        let answer = node.state_at(event).json;
        assert_eq!(
            json!([answer["status"], answer["missing"]]),
            json!(["not_yet_resolvable", [invite.id()]])
        );
    }
    let path = format!("/_matrix/federation/v1/state_ids/{}?event_id=", escape(&source.room_id));
    let state_ids = |event: &Pdu| member.server.get(&node, &format!("{path}{}", event.id()));
    assert_eq!(state_ids(&invite), Err("404 M_NOT_FOUND".into()));
    assert!(state_ids(&last).is_ok());
}

#[test]
fn replicas_that_name_each_other_cross_a_gap_and_refill_a_lost_disk() {
    let mut source = Source::new();
    let nodes = [Node::new(), Node::new()];
    let names = nodes.each_ref().map(|it| it.name.clone());
    let [mut node, replica] = nodes.map(|node| {
        let other = names.iter().find(|it| **it != node.name).unwrap();
        naming(node, &format!("{},{other}", source.server.name)).with("--replica", other).started()
    });
    [&node, &replica].into_iter().for_each(Node::wait_until_ready);
    source.join(&node, &create(&node, &source));
    source.make(Flaw::RedactedInvite);
    source.make(Flaw::Purged);
    let last = source.say_to(&node);
    eventually(|| replica.state_at(&last).json["sources"] == json!([node.name]));
    eventually(|| {
        let path = room_path(&source.room_id, "join_proof?assumed=true");
        let request = source.server.client.post(&replica.name, path);
        let answer = source.server.ask(request.json(&json!({"heads": [last.id()]})));
        answer.expect_err("a replica's word is attested").starts_with("409")
    });
    let sent = say(&node, &source.room_id)["event_id"].take();

    crate::keeping::replace_disk(&mut node);
    let current = |node: &Node| node.get(&room_path(&source.room_id, "state?assumed=true")).json;
    eventually(|| [&node, &replica].iter().all(|it| current(it)["heads"] == json!([sent])));
    assert_eq!(current(&node)["state_hash"], current(&replica)["state_hash"]);
    assert_eq!(say(&node, &source.room_id)["event"]["prev_events"], json!([sent]));
}

#[test]
fn a_source_s_extremity_that_is_forged_in_our_user_s_name_counts_for_nothing() {
    let (node, source) = node_and_source(true);
    let (room_id, said) = (&source.room_id, source.say_to(&node));
    eventually(|| node.state_at(&said).status == 200);
    let forger = SigningKey::from_seed(&node.name, "forged", [3; 32]);
    let forgeries = [
        ("m.room.redaction", json!({"redacts": said.id()})),
        ("m.room.message", json!({"body": "forged"})),
    ];
    for (event_type, content) in forgeries {
        let forged = source.holder().line.add(&forger, event_type, None, content);
        drop(send(&source.server, &node, std::slice::from_ref(&forged)));
        eventually(|| node.state_at(&forged).json["verdict"] == "accepted");
        let shown = timeline(&node, room_id, "")["events"].take();
        let last = shown.as_array().unwrap().last().unwrap();
        assert_eq!(
            json!([last["event_id"], last["event"]["content"]["body"]]),
            json!([said.id(), "hi"])
        );
        assert_eq!(export(&node, room_id).pop().map(|it| it.id()), Some(said.id()));
        let path = format!("/_matrix/federation/v1/event/{}", forged.id());
        assert_eq!(source.server.get(&node, &path), Err("404 M_NOT_FOUND".into()));
        assert_eq!(node.get(&room_path(room_id, &format!("events/{}", forged.id()))).status, 403);
        let graph = node.get(&room_path(room_id, "graph")).json.to_string();
        assert!(graph.contains(&forged.id().to_string()) && !graph.contains(r#""forged""#));
        let packed = |event: &Pdu| {
            let request = source.server.client.post(&node.name, room_path(room_id, "packed"));
            let chunk = source.server.fetch(request.bytes(event.id().as_bytes().to_vec())).unwrap();
            unpack(&chunk, event.version(), &event.room_id().into()).map_or(0, |it| it.len())
        };
        assert_eq!([packed(&said), packed(&forged)], [1, 0]);
    }
}

#[test]
fn a_withdrawal_keeps_strangers_out_until_our_user_opens_the_room_again() {
    let settings = [
        ("m.room.join_rules", "join_rule", json!("public"), json!("invite")),
        (VISIBILITY, "history_visibility", json!("world_readable"), json!("joined")),
    ];
    for (event_type, field, open, closed) in settings {
        let (mut node, source) = node_and_source(true);
        let (room_id, stranger) = (&source.room_id, Attacker::new(&source.room_id));
        let content = |value: &Value| json!({field: value});
        let add =
            |value| source.holder().line.add(source.key(), event_type, Some(""), content(value));
        let opening = add(&open);
        node.save(std::slice::from_ref(&opening));
        let join = stranger.make_join(&node);
        let gets_in = |node: &Node| match event_type {
            VISIBILITY => {
                let path = format!("/_matrix/federation/v1/event/{}", opening.id());
                stranger.server.get(node, &path).is_ok()
            }
            _ => stranger.server.make_join(node, room_id, &stranger.user()).is_ok(),
        };
        eventually(|| gets_in(&node));
        source.make(Flaw::Purged);
        add(&closed);
        source.make(Flaw::Purged);
        let last = source.say_to(&node);
        eventually(|| node.state_at(&last).json["status"] == "assumed");
        eventually(|| {
            let template = source.server.make_join(&node, room_id, last.sender());
            template.is_ok_and(|it| it.prev_events().contains(&last.id()))
        });

        source.holder().refused = "state_ids";
        let path = room_path(room_id, &format!("assumptions/state/{}", last.id()));
        assert_eq!(node.try_request("DELETE", &path, &[], "").unwrap().status, 200);
        eventually(|| node.state_at(&last).json["status"] == "not_yet_resolvable");
        assert!(!gets_in(&node), "{event_type}");
        node.kill();
        node.start();
        say(&node, room_id);
        assert!(!gets_in(&node), "{event_type}");
        if event_type != VISIBILITY {
            assert_eq!(
                stranger.server.send_join(&node, &join, true).err(),
                Some("403 M_FORBIDDEN".into())
            );
        }
        let again = json!({"sender": node.user("ada"), "type": event_type, "state_key": "", "content": content(&open)});
        assert_eq!(node.in_room(room_id, "send", again).status, 200);
        eventually(|| gets_in(&node));
    }
}

#[test]
fn our_undelivered_message_between_two_gaps_is_sent_after_a_withdrawal() {
    let (mut node, source) = node_and_source(true);
    source.follow(&node);
    let cross = || {
        source.make(Flaw::Purged);
        let last = source.say_to(&node);
        eventually(|| node.state_at(&last).json["status"] == "assumed");
        last.id()
    };
    let first = cross();
    source.holder().refused = "send";
    let sent = say(&node, &source.room_id);
    cross();
    let path = room_path(&source.room_id, &format!("assumptions/state/{first}"));
    assert_eq!(node.try_request("DELETE", &path, &[], "").unwrap().status, 200);
    // The transaction that was being repeated goes with the process.
    node.kill();
    source.holder().refused = "";
    node.start();
    eventually(|| source.has_got(&sent));
}

#[test]
fn a_message_between_two_gaps_is_shown_again_whichever_assumption_is_withdrawn() {
    for withdrawn in 0..2 {
        let (node, source) = node_and_source(true);
        let is_assumed = |event: &Pdu| node.state_at(event).json["status"] == "assumed";
        let cross_and_speak = |()| {
            source.make(Flaw::Purged);
            [(); 2].map(|()| {
                let said = source.say_to(&node);
                eventually(|| is_assumed(&said));
                said
            })
        };
        let stretches = [(); 2].map(cross_and_speak);
        let path = format!("assumptions/state/{}", stretches[withdrawn][0].id());
        let path = room_path(&source.room_id, &path);
        assert_eq!(node.try_request("DELETE", &path, &[], "").unwrap().status, 200);
        eventually(|| stretches.iter().flatten().all(is_assumed));
        source.assert_followed_by(&node, "a withdrawal");
    }
}

#[test]
fn a_redaction_that_is_skipped_between_two_gaps_hides_its_target() {
    let (mut node, source) = node_and_source(true);
    let said = source.say_to(&node);
    eventually(|| node.state_at(&said).status == 200);
    source.make(Flaw::Purged);
    let content = json!({"redacts": said.id()});
    let redaction = source.holder().line.add(source.key(), "m.room.redaction", None, content);
    source.make(Flaw::Purged);
    let last = source.say();
    leave_waiting(&source.server, &node, &[redaction, last]);
    let path = room_path(&source.room_id, &format!("events/{}", said.id()));
    eventually(|| node.get(&path).json["content"] == json!({}));
    node.kill();
    source.holder().refused = "make_leave";
    node.start();
    eventually(|| node.get(&path).status == 200);
    assert_eq!(node.get(&path).json["content"], json!({}));
}

#[test]
fn a_message_in_the_wait_before_a_crossing_is_not_made_on_old_parents() {
    let (node, source) = node_and_source(true);
    source.make(Flaw::Purged);
    let last = source.say_to(&node);
    assert_eq!(say(&node, &source.room_id)["event"]["prev_events"], json!([last.id()]));
}

#[test]
fn our_join_rule_that_the_source_never_got_is_merged_with_its_own() {
    let (node, source) = node_and_source(true);
    source.follow(&node);
    let (room_id, event_type) = (&source.room_id, "m.room.join_rules");
    let content = json!({"join_rule": "invite"});
    let rule = json!({"sender": node.user("ada"), "type": event_type, "state_key": "", "content": content});
    let ours = node.in_room(room_id, "send", rule).json;
    // Transactions go in turn, so the node takes the rule for delivered once the message has come.
    eventually(|| source.has_got(&ours));
    let sent = say(&node, room_id);
    eventually(|| source.has_got(&sent));
    source.holder().line.skew_ms = 3_600_000;
    source.make(Flaw::Purged);
    source.holder().line.add(source.key(), event_type, Some(""), json!({"join_rule": "public"}));
    source.make(Flaw::Purged);
    let last = source.say_to(&node);
    eventually(|| node.state_at(&last).json["status"] == "assumed");
    let heads = node.get(&room_path(room_id, "state?assumed=true")).json["heads"].take();
    let mut behind: Vec<_> = serde_json::from_value(heads).unwrap();
    for event in export(&node, room_id).iter().rev() {
        if behind.contains(&event.id()) {
            behind.extend_from_slice(event.prev_events());
        }
    }
    assert!(behind.iter().any(|id| ours["event_id"] == json!(id)));
}
