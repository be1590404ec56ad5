//! A member refuses nothing on a state that lacks an event which it has acknowledged.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use roomstate_federation::escape;
use roomstate_protocol::feed::updates::Message;
use serde_json::json;

use super::{Person, bodies, in_room, ok, text, with_clients};
use crate::harness::{Node, Reply, eventually};
use crate::members::Harbor;
use crate::rogue::{Cast, room_of};

/// The first answer that is no request to try again.
#[track_caller]
fn definite(mut ask: impl FnMut() -> Reply) -> Reply {
    let mut reply = None;
    eventually(|| reply.insert(ask()).status != 503);
    reply.unwrap()
}

/// A member whose feeds bring nothing once it has delivered an event with some words, until the flag is cleared.
fn member_unfed_after(words: &'static str) -> (Cast, Node, Arc<AtomicBool>) {
    let (cast, is_silent) =
        (Cast::new(room_of(20), 0, &[None, None]), Arc::<AtomicBool>::default());
    for rogue in &cast.rogues {
        let flag = is_silent.clone();
        rogue.on("updates", move |exchange| {
            let flag = flag.clone();
            exchange
                .feed(move |it| if flag.load(Ordering::SeqCst) { Message::Heartbeat } else { it })
        });
        let flag = is_silent.clone();
        rogue.on("deliver", move |exchange| {
            let has_words = String::from_utf8_lossy(&exchange.asked.body).contains(words);
            flag.fetch_or(has_words, Ordering::SeqCst);
            exchange.answer()
        });
    }
    let member = with_clients(Node::new()).with("--witness", &cast.rogues[1].name);
    let member = member.with_keys(&cast.room.servers.keys()).started();
    cast.join(&member, &[&cast.rogues[0].name], "verified");
    (cast, member, is_silent)
}

#[test]
fn a_user_whose_join_the_feed_has_not_brought_is_not_refused() {
    let (cast, member, is_silent) = member_unfed_after("@bob:");
    let room_id = &*cast.room.manifest.room_id;
    let (mut bob, stranger) = (Person::register(&member, "bob"), Person::register(&member, "eve"));

    ok(definite(|| bob.try_join(room_id)));
    let asked = [
        bob.try_say(room_id, "hello"),
        bob.get(&in_room(room_id, "messages?dir=b")),
        bob.get(&in_room(room_id, "joined_members")),
        bob.post(&in_room(room_id, "invite"), json!({"user_id": stranger.user})),
    ];
    asked.iter().for_each(|it| assert!(matches!(it.status, 200 | 503), "{}", it.json));
    stranger.try_say(room_id, "me too").assert_error(403, "M_FORBIDDEN");
    stranger.get(&in_room(room_id, "state")).assert_error(403, "M_FORBIDDEN");

    cast.rogues.iter().for_each(|it| it.script.start_over());
    is_silent.store(false, Ordering::SeqCst);
    ok(definite(|| bob.try_say(room_id, "hello")));
    eventually(|| bob.get(&in_room(room_id, "messages?dir=b")).json.to_string().contains("hello"));
    // The message may have come in a gap, which a sync leaves to paging.
    let mut heard = Vec::new();
    eventually(|| {
        let timeline = &bob.sync(200)["rooms"]["join"][room_id]["timeline"];
        heard = timeline["events"].as_array().map(|it| bodies(it)).unwrap_or_default();
        if timeline["limited"] == true {
            let path = format!("messages?dir=b&from={}", escape(&text(&timeline["prev_batch"])));
            let page = ok(definite(|| bob.get(&in_room(room_id, &path))));
            heard.extend(bodies(page["chunk"].as_array().unwrap()));
        }
        heard.retain(|it| it == "hello");
        !heard.is_empty()
    });
    assert_eq!(heard, ["hello"]);
}

#[test]
fn a_message_that_the_feed_has_not_brought_is_not_denied() {
    let (cast, member, _) = member_unfed_after("oops");
    let (room_id, bob) = (&*cast.room.manifest.room_id, Person::register(&member, "bob"));
    ok(definite(|| bob.try_join(room_id)));
    ok(definite(|| bob.get(&in_room(room_id, "joined_members"))));
    let id = escape(&text(&ok(definite(|| bob.try_say(room_id, "oops")))["event_id"])).to_string();
    let asked = [
        bob.get(&in_room(room_id, &format!("event/{id}"))),
        bob.put(&in_room(room_id, &format!("redact/{id}/1")), json!({})),
    ];
    asked.iter().for_each(|it| assert!(matches!(it.status, 200 | 503), "{}", it.json));
}

#[test]
fn a_user_is_not_refused_while_the_heads_are_on_a_branch_from_before_its_join() {
    let harbor = Harbor::new(5, "12");
    let names = Vec::from_iter(harbor.residents.iter().map(|it| it.name.as_str()));
    let member = with_clients(harbor.newcomer()).with("--witness", names[3]);
    let mut member = member.with("--threshold", "1").started();
    let join =
        json!({"user": member.user("new"), "via": [names[0], names[4]], "until": "verified"});
    assert_eq!(member.in_room(&harbor.room, "join", join).status, 200);
    harbor.until_all_agree(&[&member]);
    let bob = Person::register(&member, "bob");
    let heads = |node: &Node| harbor.get(node, "state?inline=false")["heads"].take();

    harbor.network.split(names[3..].iter().copied());
    ok(definite(|| bob.try_join(&harbor.room)));
    ok(definite(|| bob.get(&in_room(&harbor.room, "joined_members"))));
    member.kill();
    harbor.network.split(names[3..].iter().copied().chain([member.name.as_str()]));
    let far = harbor.say(&harbor.residents[4], "bot", "far");
    member.start();
    eventually(|| heads(&member) == json!([far]));
    // The member offers the join again on this side. Once that is saved, a write can be made.
    let is_made = |reply: &Reply| {
        if reply.status != 200 {
            reply.assert_error(503, "M_UNKNOWN");
        }
        reply.status == 200
    };
    let (witness, said) = (&harbor.residents[3], bob.try_say(&harbor.room, "hello"));
    if is_made(&said) {
        let path = format!("state/{}?inline=false", escape(&text(&said.json["event_id"])));
        assert_eq!(harbor.get(witness, &path)["status"], "accepted");
    }
    let has_left = is_made(&bob.post(&in_room(&harbor.room, "leave"), json!({})));
    if has_left {
        let path = format!("entry?type=m.room.member&state_key={}", escape(&bob.user));
        assert_eq!(harbor.get(witness, &path)["event"]["content"]["membership"], "leave");
        ok(definite(|| bob.try_join(&harbor.room)));
    }

    harbor.network.split([]);
    ok(definite(|| bob.try_say(&harbor.room, "hello")));
    if has_left {
        // A kick beside the new join would lose to it.
        harbor.until_all_agree(&[&member]);
    }
    harbor.change(&harbor.residents[0], "alice", &bob.user, "leave");
    harbor.until_all_agree(&[&member]);
    definite(|| bob.try_say(&harbor.room, "again")).assert_error(403, "M_FORBIDDEN");
}
