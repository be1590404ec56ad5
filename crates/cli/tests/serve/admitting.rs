//! What a room lets in from strangers and from hostile members, by every way in.

use std::time::Instant;

use axum::Router;
use roomstate_event::{EventId, Pdu, SigningKey, Template};
use roomstate_protocol::Timers;
use serde_json::json;

use crate::abusing::{export, send};
use crate::attacker::Attacker;
use crate::federating::metric;
use crate::harness::{Node, eventually};
use crate::strangers::Stranger;

pub fn holds(node: &Node, event: &Pdu) -> bool {
    node.state_at(event).status == 200
}

fn head_of(node: &Node, room_id: &str) -> [EventId; 1] {
    [export(node, room_id).pop().unwrap().id()]
}

/// Each event is unknown: it has not resolved, does not wait, and is not parked.
#[track_caller]
pub fn assert_unknown(node: &Node, events: &[Pdu]) {
    let statuses = Vec::from_iter(events.iter().map(|event| node.state_at(event).status));
    assert_eq!(statuses, vec![404; events.len()]);
}

fn restart(node: &mut Node) {
    node.kill();
    node.start();
    node.wait_until_ready();
}

fn node_with_room(join_rule: &str) -> (Node, String) {
    let node = Node::new().started();
    let room_id = node.create_room(json!({"creator": node.user("ada"), "join_rule": join_rule}));
    (node, room_id)
}

#[test]
fn a_stranger_adds_nothing_to_a_private_room() {
    let (mut node, room_id) = node_with_room("invite");
    let (stranger, before) = (Attacker::new(&room_id), export(&node, &room_id).len());
    for _ in 0..2 {
        let mut junk = stranger.junk(&node);
        let unknown = [EventId::from_bytes(rand::random())];
        junk.push(stranger.sign(stranger.draft(&unknown, &unknown, 0)));
        for parents in [head_of(&node, &room_id), unknown] {
            junk.push(stranger.sign(Template {
                event_type: "m.room.member".into(),
                state_key: Some(stranger.user()),
                content: json!({"membership": "join"}).to_string(),
                ..stranger.draft(&parents, &unknown, 0)
            }));
        }
        stranger.push(&node, &junk);
        assert_unknown(&node, &junk);
        restart(&mut node);
        assert_eq!(export(&node, &room_id).len(), before);
    }
}

#[test]
fn a_banned_server_adds_nothing_on_the_state_before_its_ban() {
    let (mut node, room_id) = node_with_room("public");
    let banned = Attacker::new(&room_id);
    let (join, second_join) = (banned.join(&node), banned.make_join(&node));
    let ban = json!({"sender": node.user("ada"), "user_id": banned.user(), "membership": "ban"});
    assert_eq!(node.in_room(&room_id, "membership", ban).status, 200);
    for _ in 0..2 {
        let backdated = [banned.message(&[join.id()], &join, 0), second_join.clone()];
        banned.push(&node, &backdated);
        assert_unknown(&node, &backdated);
        restart(&mut node);
    }
}

#[test]
fn a_member_cannot_bring_in_rejected_events_by_any_path() {
    let (mut node, room_id) = node_with_room("public");
    let (stranger, member) = (Attacker::new(&room_id), Attacker::new(&room_id));
    let join = member.join(&node);
    for _ in 0..2 {
        let junk = [stranger.junk(&node), member.junk(&node)].concat();
        // Events under an unknown key would keep a pull or a backfill from ever ending.
        let signed = [&junk[1..3], &junk[4..]].concat();
        let with_valid_last = |events: &[Pdu]| {
            [events, &[member.message(&head_of(&node, &room_id), &join, 0)]].concat()
        };
        member.push(&node, &junk);
        member.gossip(&node, &with_valid_last(&junk));
        member.be_pulled_from(&node, &with_valid_last(&signed));
        let answer = with_valid_last(&signed);
        let bait = member.message(&[answer[answer.len() - 1].id()], &join, 0);
        member.answer_backfill(&node, &bait, &answer);
        assert_unknown(&node, &junk);
        restart(&mut node);
        assert_unknown(&node, &junk);
    }
}

#[test]
fn rejected_events_that_wait_behind_a_missing_one_are_dropped_when_it_comes() {
    let (mut node, room_id) = node_with_room("public");
    let member = Attacker::new(&room_id);
    let join = member.join(&node);
    let trigger = member.message(&[join.id()], &join, 0);
    // A message among the auth events makes them invalid, which shows only once it is here.
    let invalid = || member.sign(member.draft(&[trigger.id()], &[join.id(), trigger.id()], 0));
    let (junk, valid) = ([invalid(), invalid()], member.message(&[trigger.id()], &join, 0));
    send(&member.server, &node, &[&junk[..], std::slice::from_ref(&valid)].concat()).unwrap();
    restart(&mut node);
    node.save(&[trigger]);
    eventually(|| holds(&node, &valid) && junk.iter().all(|it| node.state_at(it).status == 404));
    restart(&mut node);
    assert_unknown(&node, &junk);
}

#[test]
fn all_residents_get_a_rejected_event_that_an_accepted_one_cites() {
    let (first, room_id) = node_with_room("public");
    let (second, member) = (Node::new().started(), Attacker::new(&room_id));
    let join = member.join(&first);
    let cite_junk = |in_one_transaction: bool| {
        let junk = member.junk(&first).split_off(1);
        let citing = member.message(&[junk[0].id(), junk[1].id()], &join, 0);
        if in_one_transaction {
            send(&member.server, &first, &[&junk[..], std::slice::from_ref(&citing)].concat())
                .unwrap();
        } else {
            send(&member.server, &first, &junk).unwrap();
            assert_unknown(&first, &junk);
            member.answer_backfill(&first, &citing, &junk);
        }
        assert_eq!(first.state_at(&citing).json["status"], "accepted");
        citing
    };
    let in_history = cite_junk(true);
    let request = json!({"user": second.user("bo"), "via": [first.name]});
    assert_eq!(second.in_room(&room_id, "join", request).status, 200);
    eventually(|| holds(&second, &in_history));
    for event in [cite_junk(true), cite_junk(false)] {
        eventually(|| holds(&second, &event));
    }
    second.assert_resolves(&export(&first, &room_id));
}

#[test]
fn a_server_whose_join_we_never_saw_gets_in_with_that_join_s_ancestors() {
    let (node, room_id) = node_with_room("public");
    let (vanished, survivor) = (Attacker::new(&room_id), Attacker::new(&room_id));
    let first_join = vanished.make_join(&node);
    let message = vanished.message(&[first_join.id()], &first_join, 0);
    let join_at = |depth| {
        survivor.sign(Template {
            event_type: "m.room.member".into(),
            state_key: Some(survivor.user()),
            content: json!({"membership": "join"}).to_string(),
            depth,
            ..survivor.draft(&[message.id()], first_join.auth_events(), 0)
        })
    };
    // IDs sort by their text, so this one comes before that of 32 zeros.
    let join = (9..).map(join_at).find(|join| join.id() < EventId::from_bytes([0; 32])).unwrap();
    let (junk, hello) =
        (survivor.junk(&node).split_off(1), survivor.message(&[join.id()], &join, 0));
    *survivor.stock.lock() = [&junk[..], &[first_join, message, join]].concat();
    eventually(|| send(&survivor.server, &node, std::slice::from_ref(&hello)).is_ok());
    eventually(|| node.state_at(&hello).json["status"] == "accepted");
    assert_unknown(&node, &junk);
}

#[test]
fn a_stranger_s_join_brings_no_ancestors_that_are_cut_off_from_the_room() {
    let (node, room_id) = node_with_room("public");
    let stranger = Attacker::new(&room_id);
    let auth_events = stranger.make_join(&node).auth_events().to_vec();
    let root = stranger.sign(stranger.draft(&[], &auth_events, 0));
    let child = stranger.sign(stranger.draft(&[root.id()], &auth_events, 0));
    let join = stranger.sign(Template {
        event_type: "m.room.member".into(),
        state_key: Some(stranger.user()),
        content: json!({"membership": "join"}).to_string(),
        ..stranger.draft(&[child.id()], &auth_events, 0)
    });
    let junk = [root, child];
    *stranger.stock.lock() = junk.to_vec();
    let _ = send(&stranger.server, &node, &[join]);
    // The ancestors are fetched at once, and nothing shows that they have been dropped.
    std::thread::sleep(4 * *Timers::DEFAULT.sync.missing_ancestors.start());
    assert_unknown(&node, &junk);
}

/// Each join would pass now, but the room was not yet public in the state before it.
#[test]
fn a_stranger_s_join_that_is_rejected_leaves_none_of_its_ancestors() {
    let (mut node, room_id) = node_with_room("invite");
    let [closed] = head_of(&node, &room_id);
    let rule = json!({"sender": node.user("ada"), "type": "m.room.join_rules", "state_key": "", "content": {"join_rule": "public"}});
    assert_eq!(node.in_room(&room_id, "send", rule).status, 200);
    let ([open], before) = (head_of(&node, &room_id), export(&node, &room_id));
    let join_on = |stranger: &Attacker, parent: EventId| {
        stranger.sign(Template {
            event_type: "m.room.member".into(),
            state_key: Some(stranger.user()),
            content: json!({"membership": "join", "n": rand::random::<u32>()}).to_string(),
            ..stranger.draft(&[parent], &[open], 0)
        })
    };
    let mut junk = Vec::new();
    // The ancestors come with the join, or are fetched: in one answer, or in several.
    for (length, are_pushed) in [(3, true), (3, false), (250, false)] {
        let stranger = Attacker::new(&room_id);
        let next = |last: &Pdu| Some(stranger.sign(stranger.draft(&[last.id()], &[], 0)));
        let first = stranger.sign(stranger.draft(&[closed], &[], 0));
        let mut events = Vec::from_iter(std::iter::successors(Some(first), next).take(length));
        events.push(join_on(&stranger, events[length - 1].id()));
        stranger.offer_ancestors(&events);
        let tried = metric(&node, "refused_entrants_total");
        let _ = send(&stranger.server, &node, &events[if are_pushed { 0 } else { length }..]);
        stranger.offer(&node, &events[length..]);
        let is_taken = || holds(&node, &events[0]);
        eventually(|| is_taken() || metric(&node, "refused_entrants_total") > tried);
        junk.extend(events.into_iter().take(length));
        assert_unknown(&node, &junk);
    }

    // Nor does one such join get in because another cites it.
    let stranger = Attacker::new(&room_id);
    let trigger = Attacker::new(&room_id);
    let trigger = trigger.sign(trigger.draft(&[closed], &[], 0));
    let cited = join_on(&stranger, trigger.id());
    stranger.offer(&node, &[cited.clone(), join_on(&stranger, cited.id())]);
    assert_ne!(node.state_at(&cited).status, 404);
    node.save(std::slice::from_ref(&trigger));
    eventually(|| [200, 404].contains(&node.state_at(&cited).status));
    junk.push(cited);
    for _ in 0..2 {
        assert_unknown(&node, &junk);
        let resolved = node.get("/_roomstate/v1/status").json["rooms"][0]["resolved"].take();
        assert_eq!(resolved, before.len() + 1);
        restart(&mut node);
    }
}

#[test]
fn a_far_side_s_survivor_gets_in_although_another_has_left_its_invite_or_join_waiting() {
    for left in [1, 2] {
        let (node, room_id) = node_with_room("public");
        let (vanished, survivor) = (Attacker::new(&room_id), Attacker::new(&room_id));
        let first_join = vanished.join(&node);
        let rule = json!({"sender": node.user("ada"), "type": "m.room.join_rules", "state_key": "", "content": {"join_rule": "invite"}});
        let rule = node.in_room(&room_id, "send", rule).json["event_id"].take();
        let rule: EventId = serde_json::from_value(rule).unwrap();
        let message = vanished.message(&[rule], &first_join, 0);
        let member = |by: &Attacker, membership: &str, parent: &Pdu, auth: &Pdu| {
            by.sign(Template {
                event_type: "m.room.member".into(),
                state_key: Some(survivor.user()),
                content: json!({"membership": membership}).to_string(),
                ..by.draft(&[parent.id()], &[rule, auth.id()], 0)
            })
        };
        let invite = member(&vanished, "invite", &message, &first_join);
        let way_in = [invite.clone(), member(&survivor, "join", &invite, &invite)];
        // A join that has to wait is not acknowledged.
        assert_eq!(send(&vanished.server, &node, &way_in[..left]).is_ok(), left == 1);
        assert!(way_in[..left].iter().all(|it| node.state_at(it).status == 409));
        drop(vanished);

        survivor.offer_ancestors(&[&[message], &way_in[..]].concat());
        eventually(|| {
            survivor.offer(&node, &way_in);
            node.state_at(&way_in[1]).json["status"] == "accepted"
        });
    }
}

#[test]
fn a_stranger_relays_nothing_although_a_member_or_a_newcomer_s_user_has_named_it() {
    let (first, room_id) = node_with_room("public");
    let (member, stranger) = (Attacker::new(&room_id), Attacker::new(&room_id));
    let join = member.join(&first);
    let valid = [member.message(&[join.id()], &join, 0)];
    *stranger.stock.lock() = valid.to_vec();
    member.hearsay.lock().contacts = vec![stranger.server.name.clone()];

    let second = Node::new().started();
    let via = [&stranger.server.name, &first.name];
    let request = json!({"user": second.user("bo"), "via": via, "until": "resident"});
    assert_eq!(second.in_room(&room_id, "join", request).status, 200);
    let mut nodes = [first, second];
    for _ in 0..2 {
        for node in &mut nodes {
            member.be_compared_with(node);
            assert_unknown(node, &valid);
            restart(node);
        }
    }
    assert_eq!(stranger.hearsay.lock().answers, 0);
}

#[test]
fn a_stranger_does_not_fill_the_gap_behind_a_member_s_event() {
    let (mut node, room_id) = node_with_room("public");
    let (member, stranger) = (Attacker::new(&room_id), Attacker::new(&room_id));
    let join = member.join(&node);
    let junk = stranger.junk(&node).split_off(2);
    let citing = member.message(&[junk[0].id(), EventId::from_bytes([7; 32])], &join, 0);
    send(&member.server, &node, &[citing]).unwrap();
    for _ in 0..2 {
        stranger.push(&node, &junk);
        assert!(export(&node, &room_id).iter().all(|event| event.id() != junk[0].id()));
        restart(&mut node);
    }
}

#[test]
fn a_member_pays_for_the_bad_signatures_that_it_has_us_pull() {
    let node = Node::new().with("--set", "limits.sender_cpu_percent=1").started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let member = Attacker::new(&room_id);
    let join = member.join(&node);
    // The ID of this key is that of the member's own. The door never sees these events.
    let false_key = SigningKey::from_seed(&member.server.name, "a", [1; 32]);
    let forge = |_| {
        let draft = member.draft(&[join.id()], &[join.id()], 60_000);
        draft.build(join.version()).unwrap().sign(&false_key)
    };
    member.offer_ancestors(&Vec::from_iter((0..600).map(forge)));
    let path = member.path(&format!("heads?newest={}", EventId::from_bytes([7; 32])));
    assert!(member.server.is_answered(member.server.client.get(&node.name, path)));
    eventually(|| metric(&node, "over_budget_total") > 0);
}

/// At the price of one check each, these events would never use up the budget.
#[test]
fn a_member_pays_for_each_key_that_a_bad_signature_is_tried_under() {
    let node = Node::new().with("--set", "limits.sender_cpu_percent=1").started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let member = Attacker::new(&room_id);
    let join = member.join(&node);
    let (name, own) = (&member.server.name, member.server.client.signing_key());
    let key = |number: u8| SigningKey::from_seed(name, own.key_id(), [number; 32]);
    for key in (1..100).map(|number| key(number).verifying_key()).chain([own.verifying_key()]) {
        let choice = json!({"server": name, "key_id": own.key_id(), "key": key});
        assert_eq!(node.post("/_roomstate/v1/keys/approve", &choice.to_string()).status, 200);
    }
    let forge = |_| {
        let draft = member.draft(&[join.id()], &[join.id()], 0);
        draft.build(join.version()).unwrap().sign(&key(100))
    };
    member.offer_ancestors(&Vec::from_iter((0..200).map(forge)));
    let path = member.path(&format!("heads?newest={}", EventId::from_bytes([7; 32])));
    assert!(member.server.is_answered(member.server.client.get(&node.name, path)));
    eventually(|| metric(&node, "over_budget_total") > 0);
}

#[test]
fn a_restart_does_not_give_a_server_its_allowance_for_waiting_events_back() {
    let (mut node, room_id) = node_with_room("public");
    let member = Attacker::new(&room_id);
    let join = member.join(&node);
    let leave_one = |node: &Node| {
        let orphan = member.message(&[EventId::from_bytes(rand::random())], &join, 60_000);
        send(&member.server, node, &[orphan]).is_ok()
    };
    assert!((1..100).contains(&(0..100).take_while(|_| leave_one(&node)).count()));
    restart(&mut node);
    assert!(!leave_one(&node));
}

#[test]
fn many_names_at_one_address_store_bytes_at_that_address_s_rate() {
    // Loopback is then an address like any other, as it is without `--trial`.
    let node = Node::new().with("--set", "limits.proxies=").started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let members = [(); 8].map(|()| Attacker::new(&room_id));
    let joins = members.each_ref().map(|member| member.join(&node));
    let stored_by = |turn: usize| {
        let (member, join) = (&members[turn % 8], &joins[turn % 8]);
        let mut parent = [join.id()];
        let events = [(); 20].map(|()| {
            let event = member.message(&parent, join, 60_000);
            parent = [event.id()];
            event
        });
        send(&member.server, &node, &events).is_ok()
    };
    let began = Instant::now();
    let stored_kib =
        (0..200).take_while(|turn| stored_by(*turn)).count() as u64 * 20 * 60_000 / 1024;
    // The documented rate for an address, with a minute's worth at once.
    assert!(stored_kib <= 1024 * (61 + began.elapsed().as_secs()), "{stored_kib} KiB were taken");
    assert!(metric(&node, "over_budget_total") > 0);

    let hello = json!({"sender": node.user("ada"), "type": "m.room.message", "content": {}});
    assert_eq!(node.in_room(&room_id, "send", hello).status, 200);
    let small = members[0].message(&[joins[0].id()], &joins[0], 0);
    eventually(|| send(&members[0].server, &node, std::slice::from_ref(&small)).is_ok());
}

#[test]
fn asking_for_an_event_neither_tells_of_a_private_room_nor_makes_it_work() {
    const ROOMS: usize = 20;
    let mut node = Node::new().started();
    let request = json!({"creator": node.user("ada"), "join_rule": "invite"});
    let rooms = [(); ROOMS].map(|()| node.create_room(request.clone()));
    assert_private_rooms_are_not_asked(&node, &rooms);
    restart(&mut node);
    assert_private_rooms_are_not_asked(&node, &rooms);
}

fn assert_private_rooms_are_not_asked(node: &Node, rooms: &[String]) {
    let stranger = Stranger::serving(Router::new());
    let ask = |id: EventId| {
        stranger.ask(stranger.client.get(&node.name, format!("/_matrix/federation/v1/event/{id}")))
    };
    let [private] = head_of(node, &rooms[0]);
    assert_eq!(ask(private), ask(EventId::from_bytes([7; 32])));
    let jobs_before = metric(node, "job_seconds_count");
    (0..50).for_each(|_| assert_eq!(ask(private), Err("404 M_NOT_FOUND".into())));
    let jobs = metric(node, "job_seconds_count") - jobs_before;
    assert!(jobs < 10 * rooms.len() as u64, "50 requests took {jobs} jobs");
}
