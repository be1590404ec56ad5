//! Every reading route, against each trouble that a room can be in. It gives the truth or a retry hint, it tells a
//! stranger nothing, and once the trouble is over it gives the truth.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use roomstate_federation::escape;
use serde_json::json;

use super::site::Site;
use super::{Person, V3, definite, fill, in_room, ok, text, with_clients};
use crate::catching_up::{
    lose_the_room_s_file, paired, put_back, take_snapshot, wipe, with_key_outside,
};
use crate::harness::{Node, Reply, eventually};
use crate::rogue::{Cast, room_of};
use crate::settling::not_now;

const TOPIC: &str = "m.room.topic";

/// A room, the event of one of its entries, and the type of that.
struct Truth<'a>(&'a String, &'a String, &'a str);

impl Truth<'_> {
    /// The path of each route that reads rooms, with a text that a true answer to `user` has.
    fn reads(&self, user: &String) -> Vec<(String, String)> {
        let Self(room_id, entry, kind) = *self;
        let routes = roomstate_client::endpoints().into_iter().filter(|it| it.0 == "GET");
        let read = |(_, route): (_, String)| {
            let route = route.strip_prefix(V3)?;
            let (kind, sign): (_, &str) = match route.trim_start_matches("/rooms/{room_id}") {
                "/sync" | "/messages" | "/state" | "/event/{event_id}" => (kind, entry),
                it if it.starts_with("/state/{event_type}") => (kind, entry),
                "/members" | "/joined_members" => (kind, user),
                "/joined_rooms" => (kind, room_id),
                "/user/{user_id}/rooms/{room_id}/account_data/{event_type}" => {
                    ("org.roomstate.status", "caught_up")
                }
                "/login"
                | "/register/available"
                | "/capabilities"
                | "/pushrules/"
                | "/account/whoami"
                | "/profile/{user_id}"
                | "/profile/{user_id}/displayname"
                | "/directory/room/{room_alias}"
                | "/user/{user_id}/filter/{filter_id}" => return None,
                _ => panic!("this test does not know {route}"),
            };
            let (kind, key) = (&kind.into(), &String::new());
            let values = [
                ("room_id", room_id),
                ("user_id", user),
                ("event_id", entry),
                ("event_type", kind),
                ("state_key", key),
            ];
            let filter = json!({"types": [kind]}).to_string();
            let query =
                format!("?dir=b&limit=1&format=event&membership=join&filter={}", escape(&filter));
            Some((fill(route, &values) + &query, sign.into()))
        };
        routes.filter_map(read).collect()
    }

    /// Returns whether no read was put off.
    #[track_caller]
    fn is_given_to(&self, joined: &Person) -> bool {
        let mut is_given = true;
        for (path, sign) in self.reads(&joined.user) {
            let reply = joined.get(&path);
            let is_true = reply.status == 200 && reply.json.to_string().contains(&sign);
            assert!(is_true || self.is_put_off(&reply), "{path}: {} {}", reply.status, reply.json);
            is_given &= is_true;
        }
        is_given
    }

    /// `/sync` says so in the room's status, or gives a room that is on its way with a later answer.
    /// A page may name the next.
    fn is_put_off(&self, reply: &Reply) -> bool {
        let room = &reply.json["rooms"]["join"][self.0];
        let is_unavailable =
            room["account_data"]["events"][0]["content"]["unavailable"].is_string();
        reply.retry_after
            || reply.json["chunk"] == json!([]) && reply.json["end"].is_string()
            || reply.json["next_batch"].is_string() && (room.is_null() || is_unavailable)
    }

    #[track_caller]
    fn assert_kept_from(&self, stranger: &Person) {
        let unknown = Truth(&"!unknown:example.org".into(), self.1, self.2).reads(&stranger.user);
        for ((path, _), (other, _)) in self.reads(&stranger.user).into_iter().zip(unknown) {
            let (reply, expected) = (stranger.get(&path), stranger.get(&other));
            assert!(!reply.json.to_string().contains(self.1), "{path}: {}", reply.json);
            assert!(path == other || reply.json == expected.json, "{path}: {}", reply.json);
        }
    }

    #[track_caller]
    fn assert_outlasts(&self, [joined, stranger]: &[Person; 2], end_trouble: impl FnOnce()) {
        assert!(!self.is_given_to(joined), "the room is in no trouble");
        self.assert_kept_from(stranger);
        end_trouble();
        eventually(|| self.is_given_to(joined));
        self.assert_kept_from(stranger);
    }
}

fn unlimited(node: Node) -> Node {
    with_clients(node).with("--set", "client.sends_per_second=100000")
}

fn people(node: &Node) -> [Person; 2] {
    ["bob", "eve"].map(|it| Person::register(node, it))
}

#[test]
fn a_room_that_is_being_joined_and_joined_again() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let node = unlimited(Node::new()).with_keys(&cast.room.servers.keys()).started();
    let (contact, people) = (&cast.rogues[0], people(&node));
    let (room_id, create) =
        (&cast.room.manifest.room_id.to_string(), &cast.room.events[0].id().to_string());
    let (truth, join) = (
        Truth(room_id, create, "m.room.create"),
        format!("/join/{}?via={}", escape(room_id), escape(&contact.name)),
    );
    for is_first in [true, false] {
        for endpoint in ["heads", "log", "packed"] {
            contact.on(endpoint, async |_| not_now());
        }
        // It is not acknowledged while only the contact has the room.
        let joined = people[0].post(&join, json!({}));
        assert!(joined.retry_after || !is_first && joined.status == 200);
        // The few events that a returning server lacks may come by other ways.
        assert!(!(truth.is_given_to(&people[0]) && is_first));
        truth.assert_kept_from(&people[1]);
        contact.script.start_over();
        eventually(|| truth.is_given_to(&people[0]));
        ok(definite(|| people[0].post(&in_room(room_id, "leave"), json!({}))));
    }
}

#[test]
fn a_room_that_a_user_is_invited_to_and_that_is_then_deleted() {
    let (home, node) = (super::server(), unlimited(Node::new()).started());
    let (ada, [bob, eve]) = (Person::register(&home, "ada"), people(&node));
    let room_id = &ada.create(json!({"preset": "private_chat", "invite": [bob.user, eve.user]}));
    let topic = &ada.set(room_id, TOPIC, json!({"topic": "secret"}));
    let truth = Truth(room_id, topic, TOPIC);
    truth.assert_kept_from(&bob);
    bob.join(room_id);
    eventually(|| truth.is_given_to(&bob));
    truth.assert_kept_from(&eve);
    let delete = || node.try_request("DELETE", &format!("/_roomstate/v1/rooms/{room_id}"), &[], "");
    eventually(|| delete().unwrap().status == 200);
    eventually(|| !bob.get(&in_room(room_id, "state")).retry_after);
    [&bob, &eve].into_iter().for_each(|it| truth.assert_kept_from(it));
    assert_eq!(ok(bob.get("/joined_rooms"))["joined_rooms"], json!([]));
}

#[test]
fn a_room_whose_membership_is_suspended() {
    let mut site = Site::with_member();
    let (ada, people) = (Person::register(&site.home, "ada"), people(site.guests()));
    let room_id = &ada.create(json!({"preset": "public_chat"}));
    site.bring_into(room_id, &ada);
    people[0].join(room_id);
    let topic = &ada.set(room_id, TOPIC, json!({"topic": "new"}));
    site.settle(room_id);
    let member = site.guests_mut();
    member.kill();
    member.arguments.extend(["--set", "client.sends_per_second=100000"].map(String::from));
    let flag = member.arguments.iter().position(|it| it == "--witness").unwrap();
    let witness = Vec::from_iter(member.arguments.drain(flag..flag + 2));
    member.start();
    Truth(room_id, topic, TOPIC).assert_outlasts(&people, || {
        member.kill();
        member.arguments.extend(witness);
        member.start();
    });
}

#[test]
fn a_room_on_a_disk_that_is_emptied_or_restored_or_lacks_its_file() {
    for fault in [wipe, put_back, lose_the_room_s_file] {
        let [mut node, mut replica] =
            paired(unlimited(with_key_outside(Node::new())), Node::new()).map(Node::started);
        node.wait_until_ready();
        let people = people(&node);
        let room_id = &people[0].create(json!({"topic": "old"}));
        take_snapshot(&mut node);
        let topic = &people[0].set(room_id, TOPIC, json!({"topic": "new"}));
        replica.kill();
        fault(&mut node);
        node.launch();
        Truth(room_id, topic, TOPIC).assert_outlasts(&people, || replica.start());
    }
}

#[test]
fn a_room_that_is_overloaded() {
    let node = unlimited(Node::new()).with("--set", "limits.room_queue=4").started();
    let [bob, eve] = people(&node);
    let (room_id, is_over, was_full) =
        (&bob.create(json!({})), AtomicBool::new(false), AtomicBool::new(false));
    let set_topic = |number: u32| {
        let (path, topic) = (in_room(room_id, "state/m.room.topic"), number.to_string());
        text(&ok(definite(|| bob.put(&path, json!({"topic": topic}))))["event_id"])
    };
    let walk = || {
        for number in 0..10 {
            let topic = &set_topic(number);
            Truth(room_id, topic, TOPIC).is_given_to(&bob);
            Truth(room_id, topic, TOPIC).assert_kept_from(&eve);
        }
    };
    let message = json!({"sender": bob.user, "type": "m.room.message", "content": {}});
    thread::scope(|scope| {
        for _ in 0..24 {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    was_full.fetch_or(
                        node.in_room(room_id, "send", message.clone()).retry_after,
                        Relaxed,
                    );
                }
            });
        }
        let outcome = scope.spawn(|| (eventually(|| was_full.load(Relaxed)), walk())).join();
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
    let topic = &set_topic(10);
    eventually(|| Truth(room_id, topic, TOPIC).is_given_to(&bob));
}
