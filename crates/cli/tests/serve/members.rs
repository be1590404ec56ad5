//! Members, which take part in a room from their verified join on, and never fetch its history.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use std::time::Duration;

use roomstate_lab::loopback::{Network, copy_folder};
use serde_json::{Value, json};

use crate::federating::{metric, through};
use crate::harness::{BINARY, Node, Reply, eventually, room_path};
use crate::joining::last_status;

/// Alice's room, with residents that are strangers to each other and have default settings. The
/// first has made the room, and the next two are every member's witnesses.
pub struct Harbor {
    pub network: Network,
    pub residents: Vec<Node>,
    pub room: String,
}

/// A client that follows a timeline.
pub struct Reader {
    path: String,
    next: Option<String>,
    pub events: Vec<Value>,
}

impl Harbor {
    pub fn new(residents: usize, version: &str) -> Self {
        Self::of(residents, version, |node| node)
    }

    /// With residents that `set_up` has given further settings.
    pub fn of(residents: usize, version: &str, set_up: impl Fn(Node) -> Node) -> Self {
        let network = Network::new(|_, _| Duration::ZERO).unwrap();
        let residents = Vec::from_iter(
            (0..residents).map(|_| through(&network, set_up(Node::new())).started()),
        );
        let host = &residents[0];
        let room =
            host.create_room(json!({"creator": host.user("alice"), "room_version": version}));
        for node in &residents[1..] {
            let join = json!({"user": node.user("bot"), "via": [host.name], "until": "resident"});
            last_status(&node.in_room(&room, "join", join));
        }
        let harbor = Self { network, residents, room };
        harbor.until_all_agree(&[]);
        harbor
    }

    pub fn newcomer(&self) -> Node {
        let witnesses = self.residents[1..3].iter();
        through(
            &self.network,
            witnesses.fold(Node::new(), |node, it| node.with("--witness", &it.name)),
        )
    }

    /// A server whose user `new` has just joined.
    pub fn member(&self) -> Node {
        let node = self.newcomer().started();
        self.join(&node, "verified");
        node
    }

    pub fn join(&self, node: &Node, until: &str) -> Value {
        let join =
            json!({"user": node.user("new"), "via": [self.residents[0].name], "until": until});
        last_status(&node.in_room(&self.room, "join", join))
    }

    pub fn try_say(&self, node: &Node, user: &str, body: &str) -> Reply {
        let message =
            json!({"sender": node.user(user), "type": "m.room.message", "content": {"body": body}});
        node.in_room(&self.room, "send", message)
    }

    #[track_caller]
    pub fn say(&self, node: &Node, user: &str, body: &str) -> String {
        event_id(&self.try_say(node, user, body))
    }

    pub fn alice_says(&self, body: &str) -> String {
        self.say(&self.residents[0], "alice", body)
    }

    #[track_caller]
    pub fn change(&self, node: &Node, sender: &str, user: &str, membership: &str) -> String {
        let change =
            json!({"sender": node.user(sender), "user_id": user, "membership": membership});
        event_id(&node.in_room(&self.room, "membership", change))
    }

    pub fn get(&self, node: &Node, rest: &str) -> Value {
        node.get(&room_path(&self.room, rest)).json
    }

    pub fn standing(&self, member: &Node) -> Value {
        self.get(member, "timeline?limit=1")["member"].clone()
    }

    pub fn reader(&self) -> Reader {
        Reader::new(&self.room)
    }

    /// Waits until the members and all residents report one state after the same heads.
    pub fn until_all_agree(&self, members: &[&Node]) {
        let state = |node: &Node| {
            let state = self.get(node, "state?inline=false");
            json!([state["heads"], state["state_hash"], state["entries"]])
        };
        eventually(|| {
            let first = state(&self.residents[0]);
            !first[1].is_null()
                && self.residents.iter().chain(members.iter().copied()).all(|it| state(it) == first)
        });
    }

    fn assert_verifies(&self, member: &Node, answer: &Value) {
        assert_verifies(member, &[&self.residents[1].name, &self.residents[2].name], answer);
    }
}

/// Checks a member's answer with `roomstate verify`, under two of the member's own witnesses.
pub fn assert_verifies(member: &Node, witnesses: &[&String], answer: &Value) {
    fs::write(member.path("policy"), json!({"witnesses": witnesses, "threshold": 2}).to_string())
        .unwrap();
    fs::write(member.path("keys"), member.get("/_roomstate/v1/keys").bytes).unwrap();
    fs::write(member.path("answer"), answer.to_string()).unwrap();
    let mut command = Command::new(BINARY);
    command.current_dir(member.folder.path());
    command.args(["verify", "answer", "--keys", "keys", "--policy", "policy"]);
    match answer["event_id"].as_str() {
        Some(id) => command.args(["--at", id]),
        None => command.args(
            answer["heads"]
                .as_array()
                .unwrap()
                .iter()
                .flat_map(|it| ["--after", it.as_str().unwrap()]),
        ),
    };
    let output = command.output().unwrap();
    assert!(output.status.success(), "{answer}: {}", String::from_utf8_lossy(&output.stderr));
}

impl Reader {
    pub fn new(room_id: &str) -> Self {
        Self { path: room_path(room_id, "timeline"), next: None, events: Vec::new() }
    }

    /// Follows the timeline until it has shown this event.
    #[track_caller]
    pub fn until(&mut self, node: &Node, id: &str) {
        let has_shown = |events: &[Value]| events.iter().any(|event| event["event_id"] == id);
        eventually(|| {
            if has_shown(&self.events) {
                return true;
            }
            let from = self.next.as_ref().map_or(String::new(), |next| format!("&from={next}"));
            let reply = node.get(&format!("{}?limit=500&timeout=1000{from}", self.path));
            if reply.status == 200 {
                assert_eq!(reply.json["limited"], false);
                self.events.extend(reply.json["events"].as_array().unwrap().iter().cloned());
                self.next = reply.json["next"].as_str().map(Into::into);
            }
            has_shown(&self.events)
        });
    }

    pub fn bodies(&self) -> Vec<&str> {
        self.events.iter().filter_map(|event| event["event"]["content"]["body"].as_str()).collect()
    }
}

#[track_caller]
pub fn event_id(reply: &Reply) -> String {
    reply.json["event_id"]
        .as_str()
        .filter(|_| reply.status == 200)
        .unwrap_or_else(|| panic!("{}", reply.json))
        .into()
}

fn numbered(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|number| format!("{prefix} {number}")).collect()
}

#[test]
fn a_newcomer_talks_at_once_and_never_holds_the_room() {
    for version in ["10", "11", "12"] {
        let harbor = Harbor::new(4, version);
        let (bob, carol) = (harbor.member(), harbor.member());
        let (mut at_bob, mut at_carol, mut at_alice) =
            (harbor.reader(), harbor.reader(), harbor.reader());
        let hello = harbor.say(&carol, "new", "hello");
        at_bob.until(&bob, &hello);
        let reply = harbor.say(&bob, "new", "hello yourself");
        at_alice.until(&harbor.residents[0], &reply);
        let welcome = harbor.alice_says("welcome");

        for (reader, node) in
            [(&mut at_bob, &bob), (&mut at_carol, &carol), (&mut at_alice, &harbor.residents[0])]
        {
            reader.until(node, &welcome);
            assert_eq!(reader.bodies(), ["hello", "hello yourself", "welcome"]);
        }
        harbor.until_all_agree(&[&bob, &carol]);
        assert_eq!(fs::read_dir(bob.path("data/rooms")).unwrap().count(), 0);
    }
}

#[test]
fn a_member_gives_a_residents_answers_with_certificates_of_its_own_witnesses() {
    let harbor = Harbor::new(4, "12");
    let (host, old) = (&harbor.residents[0], harbor.alice_says("before the join"));
    let member = harbor.member();
    let recent =
        numbered("recent", 5).iter().map(|body| harbor.alice_says(body)).collect::<Vec<_>>();
    harbor.until_all_agree(&[&member]);

    let entry = |user: &str| format!("entry?type=m.room.member&state_key={}", host.user(user));
    let mut questions =
        vec!["state".into(), entry("alice"), entry("nobody"), format!("state/{old}")];
    questions.extend([format!("{}&at={old}", entry("alice")), format!("state?heads={old}")]);
    questions.extend(recent.iter().map(|id| format!("state/{id}")));
    for question in questions {
        let (ours, theirs) = (harbor.get(&member, &question), harbor.get(host, &question));
        for field in ["heads", "event_id", "status", "state_hash", "entries", "seal", "entry"] {
            assert_eq!(ours[field], theirs[field], "{field} of {question}: {ours}");
        }
        assert_eq!(ours["basis"], "witnesses");
        harbor.assert_verifies(&member, &ours);
    }
    assert!(harbor.get(&member, "state")["age_ms"].is_u64());
    assert_eq!(harbor.get(&member, "entries")["state"], harbor.get(host, "entries")["state"]);
    assert_eq!(harbor.get(&member, &format!("events/{old}"))["content"]["body"], "before the join");
}

#[test]
fn a_members_users_join_moderate_and_leave() {
    let harbor = Harbor::new(4, "12");
    let (host, member) = (&harbor.residents[0], harbor.member());
    let topic = json!({"sender": member.user("new"), "type": "m.room.topic", "state_key": "", "content": {"topic": "boats"}});
    member.in_room(&harbor.room, "send", topic.clone()).assert_error(403, "M_FORBIDDEN");
    harbor.try_say(&member, "second", "not joined yet").assert_error(403, "M_FORBIDDEN");
    let mut foreign = topic.clone();
    foreign["sender"] = host.user("alice").into();
    member.in_room(&harbor.room, "send", foreign).assert_error(403, "M_FORBIDDEN");

    let levels = json!({"users": {member.user("new"): 50}});
    let levels = json!({"sender": host.user("alice"), "type": "m.room.power_levels", "state_key": "", "content": levels});
    let mut reader = harbor.reader();
    reader.until(&member, &event_id(&host.in_room(&harbor.room, "send", levels)));
    let set = event_id(&member.in_room(&harbor.room, "send", topic.clone()));
    assert_eq!(event_id(&member.in_room(&harbor.room, "send", topic)), set);

    harbor.change(&member, "second", &member.user("second"), "join");
    harbor.say(&member, "second", "me too");
    let ban = harbor.change(&member, "new", &harbor.residents[3].user("troll"), "ban");
    harbor.until_all_agree(&[&member]);
    let entry = format!("entry?type=m.room.member&state_key={}", harbor.residents[3].user("troll"));
    assert_eq!(harbor.get(host, &entry)["entry"], ban);

    harbor.change(&member, "second", &member.user("second"), "leave");
    harbor.say(&member, "new", "goodbye");
    let leave = harbor.change(&member, "new", &member.user("new"), "leave");
    reader.until(&member, &leave);
    assert_eq!(reader.bodies(), ["me too", "goodbye"]);
    eventually(|| harbor.standing(&member)["removed"] == true);
    harbor.try_say(&member, "new", "too late").assert_error(403, "M_FORBIDDEN");

    harbor.join(&member, "verified");
    harbor.reader().until(host, &harbor.say(&member, "new", "back again"));
}

#[test]
fn a_banned_member_learns_of_its_ban_and_of_nothing_after_it() {
    let harbor = Harbor::new(4, "11");
    let (host, member, mut reader) = (&harbor.residents[0], harbor.member(), harbor.reader());
    reader.until(&member, &harbor.alice_says("last warning"));
    let ban = harbor.change(host, "alice", &member.user("new"), "ban");
    harbor.alice_says("secret");
    reader.until(&member, &ban);
    eventually(|| harbor.standing(&member)["removed"] == true);
    member.get(&room_path(&harbor.room, "state")).assert_error(403, "M_FORBIDDEN");
    assert!(!harbor.get(&member, "timeline?all=true").to_string().contains("secret"));
    assert!(!harbor.get(&member, "join")["error"].is_null());
}

#[test]
fn a_member_carries_on_after_a_kill_with_all_that_it_missed_and_sends_nothing_twice() {
    let harbor = Harbor::new(4, "12");
    let (mut member, mut reader) = (harbor.member(), harbor.reader());
    let once = json!({"sender": member.user("new"), "type": "m.room.message", "content": {"body": "once"}, "txn_id": "1"});
    let sent = event_id(&member.in_room(&harbor.room, "send", once.clone()));
    reader.until(&member, &sent);
    member.kill();
    // More than one frame holds, so the rest is a gap.
    let missed = numbered(&"x".repeat(2000), 300);
    let ids = Vec::from_iter(missed.iter().map(|body| harbor.alice_says(body)));
    member.start();

    assert_eq!(event_id(&member.in_room(&harbor.room, "send", once)), sent);
    ids.iter().rev().step_by(50).chain(&ids[..1]).for_each(|id| reader.until(&member, id));
    eventually(|| harbor.standing(&member)["has_gap"] == false);
    reader.until(&member, &harbor.say(&member, "new", "back"));
    let expected = missed.iter().map(String::as_str).chain(["once", "back"]);
    assert_eq!(reader.bodies().len(), 302);
    assert_eq!(BTreeSet::from_iter(reader.bodies()), expected.collect());
}

#[test]
fn a_member_that_has_lost_its_disk_joins_again_and_its_client_is_told() {
    let harbor = Harbor::new(4, "12");
    let mut member = harbor.member();
    harbor.reader().until(&member, &harbor.say(&member, "new", "first life"));
    let token = harbor.get(&member, "timeline")["next"].as_str().unwrap().to_owned();
    member.kill();
    fs::remove_dir_all(member.path("data")).unwrap();
    member.start();
    harbor.join(&member, "verified");
    harbor.reader().until(&harbor.residents[0], &harbor.say(&member, "new", "second life"));
    assert_eq!(harbor.get(&member, &format!("timeline?from={token}"))["limited"], true);
}

#[test]
fn a_member_with_an_old_disk_tells_its_client_that_the_timeline_is_another() {
    let harbor = Harbor::new(4, "12");
    let mut member = harbor.member();
    harbor.until_all_agree(&[&member]);
    assert!(harbor.get(&member, "state?inline=false")["certificate"].is_string());
    member.kill();
    copy_folder(&member.path("data"), &member.path("old")).unwrap();
    member.start();
    harbor.reader().until(&member, &harbor.alice_says("before"));
    let token = harbor.get(&member, "timeline")["next"].as_str().unwrap().to_owned();

    member.kill();
    fs::remove_dir_all(member.path("data")).unwrap();
    fs::rename(member.path("old"), member.path("data")).unwrap();
    fs::write(member.path("data/rebuilding"), "").unwrap();
    member.start();
    harbor.reader().until(&member, &harbor.alice_says("after"));
    assert_eq!(harbor.get(&member, &format!("timeline?from={token}"))["limited"], true);
}

#[test]
fn a_member_outlives_its_feeders_and_is_read_only_without_any() {
    let mut harbor = Harbor::new(5, "12");
    let (member, mut reader) = (harbor.member(), harbor.reader());
    reader.until(&member, &harbor.alice_says("one"));
    let feeder = harbor.standing(&member)["feeder"].as_str().unwrap().to_owned();
    let paused = harbor.residents.iter().find(|node| node.name == feeder).unwrap();
    assert!(harbor.residents[1..3].iter().all(|witness| witness.name != feeder));
    paused.signal("STOP");
    reader.until(&member, &harbor.say(&harbor.residents[1], "bot", "two"));
    reader.until(&member, &harbor.say(&member, "new", "three"));
    assert_ne!(harbor.standing(&member)["feeder"], feeder);
    paused.signal("CONT");

    harbor.residents.iter_mut().for_each(Node::kill);
    eventually(|| harbor.standing(&member)["read_only"] == true);
    assert_eq!(harbor.get(&member, "state")["member"]["stale"], true);
    let refused = harbor.try_say(&member, "new", "into the void");
    refused.assert_error(503, "M_UNKNOWN");
    assert!(refused.json["error"].as_str().unwrap().contains("read-only"));

    harbor.residents.iter_mut().for_each(Node::start);
    eventually(|| harbor.standing(&member)["stale"] == false);
    reader.until(&member, &harbor.say(&member, "new", "four"));
    assert_eq!(reader.bodies(), ["one", "two", "three", "four"]);
}

#[test]
fn without_its_witnesses_a_member_says_that_it_is_stale_and_sends_only_what_cannot_undo_a_ban() {
    let mut harbor = Harbor::new(4, "12");
    let (member, mut reader) = (harbor.member(), harbor.reader());
    let sealed = harbor.alice_says("sealed");
    reader.until(&member, &sealed);
    harbor.residents[1].kill();
    eventually(|| harbor.standing(&member)["stale"] == true);

    let own = harbor.try_say(&member, "new", "mine");
    own.assert_error(503, "M_UNKNOWN");
    harbor.reader().until(&harbor.residents[3], own.json["event_id"].as_str().unwrap());
    let unsigned = harbor.say(&harbor.residents[3], "bot", "unsigned");
    let ours = harbor.get(&member, "state");
    let theirs = harbor.get(&harbor.residents[0], &format!("state?heads={sealed}"));
    assert_eq!((&ours["heads"], &ours["state_hash"]), (&theirs["heads"], &theirs["state_hash"]));
    harbor.assert_verifies(&member, &ours);
    assert_eq!(ours["member"]["stale"], true);
    let join = json!({"user_id": member.user("second"), "membership": "join"});
    let held_back = member.in_room(&harbor.room, "membership", join);
    held_back.assert_error(503, "M_UNKNOWN");
    assert!(held_back.json["event_id"].is_null());

    harbor.residents[1].start();
    reader.until(&member, &unsigned);
    assert_eq!(reader.bodies(), ["sealed", "mine", "unsigned"]);
    eventually(|| harbor.standing(&member)["stale"] == false);
}

#[test]
fn what_a_member_sends_while_cut_off_from_its_witnesses_outlives_its_feeder() {
    let mut harbor = Harbor::new(3, "12");
    let (member, mut reader) = (harbor.member(), harbor.reader());
    reader.until(&member, &harbor.alice_says("sealed"));
    harbor.until_all_agree(&[&member]);
    eventually(|| harbor.standing(&member)["feeder"] == harbor.residents[0].name);
    harbor.network.split([harbor.residents[0].name.as_str(), member.name.as_str()]);
    harbor.alice_says("only on the feeder's disk");
    let sent = ["first", "second"].map(|body| {
        let mut unacknowledged = harbor.try_say(&member, "new", body);
        unacknowledged.assert_error(503, "M_UNKNOWN");
        unacknowledged.json["event_id"].take().as_str().unwrap().to_owned()
    });

    harbor.residents[0].kill();
    harbor.network.split([]);
    for id in sent {
        let path = format!("state/{id}");
        eventually(|| harbor.get(&harbor.residents[1], &path)["status"] == "accepted");
    }
}

#[test]
fn after_a_heal_a_member_gets_the_far_side_but_not_what_evades_a_ban() {
    let harbor = Harbor::new(5, "12");
    let (host, far) = (&harbor.residents[0], &harbor.residents[4]);
    harbor.change(far, "troll", &far.user("troll"), "join");
    let (member, mut reader) = (harbor.member(), harbor.reader());
    harbor.until_all_agree(&[&member]);

    harbor.network.split([far.name.as_str()]);
    reader.until(&member, &harbor.change(host, "alice", &far.user("troll"), "ban"));
    let evasion = harbor.say(far, "troll", "evasion");
    let far_side = numbered("far", 400);
    let ids = Vec::from_iter(far_side.iter().map(|body| harbor.say(far, "bot", body)));
    harbor.network.split([]);
    eventually(|| harbor.get(host, &format!("state/{}", ids[399]))["status"] == "accepted");
    let merge = harbor.alice_says("merge");
    [&merge, &ids[0], &ids[399]].into_iter().for_each(|id| reader.until(&member, id));

    harbor.until_all_agree(&[&member]);
    assert_eq!(
        BTreeSet::from_iter(reader.bodies()),
        far_side.iter().map(String::as_str).chain(["merge"]).collect()
    );
    assert_eq!(harbor.get(&member, &format!("state/{evasion}"))["status"], "accepted");
    assert!(!harbor.get(host, "timeline?limit=500").to_string().contains("evasion"));
}

#[test]
fn after_a_heal_a_member_also_gets_what_the_far_side_has_sent_before_its_join() {
    let harbor = Harbor::new(5, "12");
    let (host, far) = (&harbor.residents[0], &harbor.residents[4]);
    harbor.network.split([far.name.as_str()]);
    // More than one frame holds, so the rest is a gap.
    let early = numbered(&"x".repeat(2000), 200);
    let ids = Vec::from_iter(early.iter().map(|body| harbor.say(far, "bot", body)));
    let (member, mut reader) = (harbor.member(), harbor.reader());
    reader.until(&member, &harbor.alice_says("near"));
    let late = harbor.say(far, "bot", "late");
    harbor.network.split([]);
    eventually(|| harbor.get(host, &format!("state/{late}"))["status"] == "accepted");
    let merge = harbor.alice_says("merge");

    [&merge, &late].into_iter().chain(&ids).for_each(|id| reader.until(&member, id));
    eventually(|| harbor.standing(&member)["has_gap"] == false);
    assert_eq!(reader.bodies().len(), early.len() + 3);
}

#[test]
fn members_and_residents_scroll_back_to_the_start_and_obey_redactions() {
    let harbor = Harbor::new(4, "12");
    let host = &harbor.residents[0];
    let old = numbered("old", 25);
    old.iter().for_each(|body| drop(harbor.alice_says(body)));
    let (member, mut reader) = (harbor.member(), harbor.reader());
    let (regret, kept) = (harbor.say(&member, "new", "regrettable"), harbor.alice_says("kept"));
    [&regret, &kept].into_iter().for_each(|id| reader.until(&member, id));
    for (node, user, target) in [(&member, "new", &kept), (host, "alice", &regret)] {
        let redaction = json!({"sender": node.user(user), "type": "m.room.redaction", "content": {"redacts": target}});
        reader.until(&member, &event_id(&node.in_room(&harbor.room, "send", redaction)));
    }
    let timeline = harbor.get(&member, "timeline").to_string();
    assert!(timeline.contains("kept") && !timeline.contains("regrettable"));

    harbor.until_all_agree(&[&member]);
    for node in [&member, host] {
        let (mut page, mut events) = (harbor.get(node, "messages?limit=7"), Vec::new());
        while let Some(next) = {
            events.extend(page["events"].as_array().unwrap().iter().map(|it| it["event"].clone()));
            page["next"].as_str()
        } {
            page = harbor.get(node, &format!("messages?limit=7&from={next}"));
        }
        let bodies = events.iter().rev().filter_map(|event| event["content"]["body"].as_str());
        assert!(bodies.eq(old.iter().map(String::as_str).chain(["kept"])));
        assert_eq!(events.last().unwrap()["type"], "m.room.create");
    }
    let is_on_disk = |file| {
        fs::read(member.path(file)).unwrap_or_default().windows(11).any(|it| it == b"regrettable")
    };
    eventually(|| !is_on_disk("data/server.db") && !is_on_disk("data/server.db-wal"));
}

#[test]
fn a_member_becomes_a_resident_while_its_user_talks_and_its_client_misses_nothing() {
    let harbor = Harbor::new(4, "12");
    let (mut member, mut reader) = (harbor.member(), harbor.reader());
    reader.until(&member, &harbor.say(&member, "new", "as a member"));
    let said = numbered("meanwhile", 40);
    std::thread::scope(|scope| {
        scope.spawn(|| harbor.join(&member, "resident"));
        for body in &said {
            harbor.say(&member, "new", body);
            std::thread::sleep(Duration::from_millis(50));
        }
    });
    eventually(|| harbor.standing(&member).is_null());
    member.kill();
    member.start();
    member.wait_until_ready();
    reader.until(&member, &harbor.say(&member, "new", "as a resident"));
    assert_eq!(reader.bodies()[1..41], said);
    assert_eq!(reader.bodies().len(), 42);
    harbor.until_all_agree(&[&member]);
}

#[test]
fn a_token_from_beyond_a_former_members_timeline_does_not_upset_the_room() {
    let harbor = Harbor::new(4, "12");
    let (member, mut reader) = (harbor.member(), harbor.reader());
    reader.until(&member, &harbor.say(&member, "new", "as a member"));
    harbor.join(&member, "resident");
    eventually(|| harbor.standing(&member).is_null());
    let (epoch, _) = reader.next.as_ref().unwrap().split_once('.').unwrap();
    let reply = member.get(&format!("{}?limit=500&from={epoch}.{}", reader.path, u64::MAX));
    assert_eq!((reply.status, &reply.json["events"]), (200, &json!([])));
}

#[test]
fn a_member_that_becomes_a_resident_while_it_fills_a_gap_still_shows_all_of_that_gap() {
    let harbor = Harbor::new(4, "12");
    let (mut member, mut reader) = (harbor.member(), harbor.reader());
    reader.until(&member, &harbor.alice_says("before"));
    member.kill();
    let missed = numbered(&"x".repeat(60_000), 150);
    let ids = Vec::from_iter(missed.iter().map(|body| harbor.alice_says(body)));
    member.start();
    reader.until(&member, &ids[ids.len() - 1]);

    harbor.join(&member, "resident");
    reader.until(&member, &harbor.alice_says("after"));
    assert_eq!(reader.bodies().len(), missed.len() + 2);
}

#[test]
fn a_full_resident_refers_members_on_and_witnesses_are_asked_for_all_of_them_at_once() {
    let mut harbor = Harbor::new(4, "12");
    let full = &mut harbor.residents[3];
    full.kill();
    full.arguments.extend(["--set".into(), "limits.members=0".into()]);
    full.start();
    let members = Vec::from_iter((0..6).map(|_| harbor.member()));
    let hello = harbor.alice_says("hello");
    for member in &members {
        harbor.reader().until(member, &hello);
        eventually(|| harbor.standing(member)["feeder"] == harbor.residents[0].name);
    }
    // A slow join's second event would start a round too.
    harbor.until_all_agree(&Vec::from_iter(&members));
    let (began, before) =
        (std::time::Instant::now(), metric(&harbor.residents[0], "feed_questions"));
    for body in numbered("more", 3) {
        harbor.reader().until(&members[0], &harbor.alice_says(&body));
    }
    let questions = metric(&harbor.residents[0], "feed_questions") - before;
    // Each of the three messages starts a round of its own.
    assert!((2..=2 * (began.elapsed().as_secs() + 2 + 3)).contains(&questions), "{questions}");
}

#[test]
fn the_commands_send_to_a_room_and_follow_it() {
    let harbor = Harbor::new(4, "12");
    let member = harbor.member();
    let run = |arguments: &[&str]| {
        let output =
            Command::new(BINARY).args(arguments).args(["--api", &member.api]).output().unwrap();
        (output.status.code(), String::from_utf8(output.stdout).unwrap())
    };
    let (user, room) = (member.user("new"), &harbor.room);
    let (code, id) = run(&["send", room, "--as", &user, "ahoy \u{1b}[2J"]);
    assert_eq!(code, Some(0));
    assert_eq!(run(&["send", room, "--as", &member.user("stranger"), "ahoy"]).0, Some(1));
    harbor.reader().until(&member, id.trim());
    let (code, lines) = run(&["follow", room, "--once"]);
    assert_eq!(code, Some(0));
    assert!(lines.contains(&format!("{user}  ahoy ")) && !lines.contains('\u{1b}'), "{lines}");
}
