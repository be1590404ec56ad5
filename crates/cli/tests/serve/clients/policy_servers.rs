//! Rooms with a policy server, on a resident and on a member.

use std::time::Instant;

use roomstate_event::{Pdu, RoomVersion};
use roomstate_federation::escape;
use roomstate_lab::policy_server::{PolicyServer, Service};
use roomstate_protocol::Timers;
use serde_json::{Value, json};

use super::site::Site;
use super::{Person, bodies, in_room, ok, text, with_clients};
use crate::harness::{Node, Reply, eventually, room_path};

const POLICY: &str = "m.room.policy";

/// Ada's room, in which the guest Bob has power too.
struct Moderated {
    site: Site,
    policy: PolicyServer,
    room_id: String,
    ada: Person,
    bob: Person,
    /// Whether the set-up was so slow that a contact may have taken a join without the signature.
    was_slow: bool,
}

impl Moderated {
    /// The guests' server comes into the room before the policy server is set, or after.
    fn new(site: Site, guests_come_first: bool) -> Self {
        let began = Instant::now();
        let policy = PolicyServer::start(RoomVersion::V12).unwrap();
        let (ada, bob) =
            (Person::register(&site.home, "ada"), Person::register(site.guests(), "bob"));
        let levels = json!({"users": {&bob.user: 100}});
        let room_id =
            ada.create(json!({"preset": "public_chat", "power_level_content_override": levels}));
        ada.say(&room_id, "early spam");
        policy.join(&room_id, &site.home.name).unwrap();
        guests_come_first.then(|| site.bring_into(&room_id, &ada));
        ada.set(&room_id, POLICY, policy.entry());
        (!guests_come_first).then(|| site.bring_into(&room_id, &ada));
        site.settle(&room_id);
        ok(patiently(|| bob.try_join(&room_id)));
        site.settle(&room_id);
        let was_slow = began.elapsed() >= Timers::DEFAULT.author.policy_patience;
        Self { site, policy, room_id, ada, bob, was_slow }
    }

    fn push(&self, body: &str, is_approved: bool) -> Pdu {
        self.policy.say(&self.room_id, &[&self.site.home.name], body, is_approved).unwrap()
    }

    /// The events that have followed the first policy entry, but for dummy events.
    fn later_events(&self) -> Vec<Pdu> {
        self.site.settle(&self.room_id);
        let export = self.site.home.get(&room_path(&self.room_id, "export")).bytes;
        let lines = str::from_utf8(&export).unwrap().lines();
        let events = lines.map(|it| Pdu::parse(it.as_bytes(), RoomVersion::V12).unwrap());
        let events = events.filter(|it| it.event_type().starts_with("m.room."));
        events.skip_while(|it| it.event_type() != POLICY).skip(1).collect()
    }

    fn timeline(&self, rest: &str) -> (Vec<String>, Value) {
        let answer = patiently(|| self.site.guests().get(&room_path(&self.room_id, rest))).json;
        let events = answer["events"].as_array().into_iter().flatten();
        (bodies(&Vec::from_iter(events.map(|it| it["event"].clone()))), answer)
    }

    /// Waits until the guests' server has these messages after the early one, by both APIs.
    #[track_caller]
    fn assert_shown(&self, expected: &[&str]) {
        let newest_first = Vec::from_iter(expected.iter().rev().chain(&["early spam"]).copied());
        eventually(|| {
            let shown = self.timeline("messages").0;
            assert!(shown.iter().all(|it| newest_first.contains(&it.as_str())), "{shown:?}");
            shown == newest_first
        });
        eventually(|| bodies(&self.bob.page_through(&self.room_id, "b", "")) == newest_first);
    }

    /// What becomes of Bob's request, if something else happens while the policy server is silent about it.
    fn while_held(
        &self,
        text: &str,
        request: impl FnOnce(&Person) -> Reply + Send,
        meanwhile: impl FnOnce(),
    ) -> Reply {
        self.policy.set_service(Service::Silent);
        std::thread::scope(|scope| {
            let bob = &self.bob;
            let held = scope.spawn(move || request(bob));
            eventually(|| self.policy.times_asked(text) > 0);
            meanwhile();
            self.policy.set_service(Service::Working);
            held.join().unwrap()
        })
    }
}

/// The first answer that does not ask for a retry, as that of a stale member does.
fn patiently(request: impl Fn() -> Reply) -> Reply {
    let mut reply = None;
    eventually(|| reply.insert(request()).status != 503);
    reply.unwrap()
}

fn own_events_are_signed_or_not_sent(room: Moderated) {
    let Moderated { site, policy, room_id, bob, .. } = &room;
    let refused = patiently(|| bob.try_say(room_id, "our spam"));
    refused.assert_error(400, "M_FORBIDDEN");
    assert_eq!(refused.json["error"], "that is spam");
    let hello = || ok(patiently(|| bob.try_say(room_id, "hello")));
    assert_eq!(hello(), hello());
    ok(patiently(|| bob.put(&in_room(room_id, "state/m.room.topic"), json!({"topic": "Tea"}))));
    let name = format!("/profile/{}/displayname", escape(&bob.user));
    eventually(|| {
        bob.put(&name, json!({"displayname": "Bob"}));
        room.later_events().iter().any(|it| it.content().contains("Bob"))
    });
    let elsewhere = Node::new().started();
    for (action, user) in [("invite", elsewhere.user("eve")), ("ban", site.home.user("mallory"))] {
        ok(patiently(|| bob.post(&in_room(room_id, action), json!({"user_id": user}))));
    }
    eventually(|| room.later_events().iter().any(|it| it.content().contains("\"ban\"")));

    let events = room.later_events();
    let is_excused = |it: &Pdu| room.was_slow && it.sender().starts_with("@bot:");
    assert!(events.iter().all(|it| policy.has_signed(it) || is_excused(it)), "{events:#?}");
    let count = |text| events.iter().filter(|it| it.to_json().contains(text)).count();
    assert_eq!(["our spam", "\"hello\""].map(count), [0, 1]);
    assert!(count("\"Tea\"") > 0 && count("@eve:") > 0);
}

#[test]
fn a_residents_events_are_signed_or_not_sent() {
    own_events_are_signed_or_not_sent(Moderated::new(Site::alone(), true));
}

#[test]
fn planned_events_are_signed_or_not_sent() {
    let (home, replica) = (with_clients(Node::new()), Node::new());
    let home = home.with("--replica", &replica.name).started();
    let replica = replica.with("--replica", &home.name).started();
    [&home, &replica].into_iter().for_each(Node::wait_until_ready);
    own_events_are_signed_or_not_sent(Moderated::new(Site::at(home), true));
}

#[test]
fn a_members_events_are_signed_or_not_sent() {
    own_events_are_signed_or_not_sent(Moderated::new(Site::with_member(), false));
}

fn refused_events_are_hidden(mut room: Moderated) {
    room.bob.sync(0);
    room.bob.rooms.clear();
    let spam = room.push("their spam", false);
    room.push("unsigned", false);
    room.push("approved", true);
    room.assert_shown(&["unsigned", "approved"]);
    assert_eq!(room.policy.times_asked("approved") + room.policy.times_asked("early"), 0);
    let heard = bodies(&room.bob.hear(&room.room_id, "approved").timeline);
    assert!(!heard.contains(&"their spam".into()), "{heard:?}");
    let path = in_room(&room.room_id, &format!("event/{}", escape(&spam.id().to_string())));
    assert_eq!(patiently(|| room.bob.get(&path)).status, 404);
    assert_eq!(room.site.home.state_at(&spam).json["status"], "accepted");
    eventually(|| {
        let (all, answer) = room.timeline("timeline?all=true");
        all.contains(&"their spam".into()) && answer["limited"] == false
    });
    room.site.settle(&room.room_id);

    // What a failing policy server has not judged is missing, and the timeline says so.
    room.policy.set_service(Service::Failing);
    assert_eq!(room.bob.try_say(&room.room_id, "not now").status, 503);
    let since = format!("timeline?from={}", text(&room.timeline("timeline").1["next"]));
    room.push("unanswered", false);
    room.push("approved earlier", true);
    eventually(|| room.timeline(&format!("{since}&all=true")).0.len() == 2);
    let (shown, answer) = room.timeline(&since);
    assert_eq!(json!([shown, answer["limited"]]), json!([["approved earlier"], true]));

    // Its removal needs no signature. Refusals outlast that, and a restart.
    room.site.settle(&room.room_id);
    ok(patiently(|| room.bob.put(&in_room(&room.room_id, "state/m.room.policy"), json!({}))));
    ok(patiently(|| room.bob.try_say(&room.room_id, "free spam")));
    room.site.settle(&room.room_id);
    room.site.guests_mut().kill();
    room.site.guests_mut().start();
    room.assert_shown(&["unsigned", "approved", "unanswered", "approved earlier", "free spam"]);
}

#[test]
fn a_resident_hides_what_is_refused() {
    refused_events_are_hidden(Moderated::new(Site::alone(), true));
}

#[test]
fn a_member_hides_what_is_refused() {
    refused_events_are_hidden(Moderated::new(Site::with_member(), true));
}

#[test]
fn a_silent_policy_server_holds_up_only_its_event_which_is_then_checked_again() {
    let room = Moderated::new(Site::alone(), true);
    let Moderated { room_id, ada, bob, .. } = &room;
    let meanwhile = || {
        room.push("approved", true);
        room.assert_shown(&["approved"]);
        ada.set(room_id, POLICY, json!({}));
        ada.act(room_id, "ban", bob);
    };
    let reply = room.while_held("too late", |bob| bob.try_say(room_id, "too late"), meanwhile);
    assert_ne!(reply.status, 200);
    assert!(!room.later_events().iter().any(|it| it.content().contains("too late")));
}

#[test]
fn a_policy_server_without_a_joined_user_is_not_asked() {
    let room = Moderated::new(Site::with_member(), true);
    let Moderated { site, policy, room_id, ada, bob, .. } = &room;
    ok(ada.post(&in_room(room_id, "kick"), json!({"user_id": policy.user})));
    ada.say(room_id, "a resident's spam");
    site.settle(room_id);
    ok(patiently(|| bob.try_say(room_id, "a member's spam")));
    room.assert_shown(&["a resident's spam", "a member's spam"]);
    assert_eq!(policy.times_asked("spam"), 0);
}

#[test]
fn unread_spam_stays_hidden_when_the_entry_of_its_time_is_redacted() {
    let room = Moderated::new(Site::alone(), true);
    let Moderated { policy, room_id, ada, .. } = &room;
    let mut entry = policy.entry();
    entry["note"] = "old".into();
    let old = ada.set(room_id, POLICY, entry);
    room.push("their spam", false);
    room.push("approved", true);
    ada.set(room_id, POLICY, policy.entry());
    ok(ada.put(&in_room(room_id, &format!("redact/{}/1", escape(&old))), json!({})));
    room.assert_shown(&["approved"]);
}
