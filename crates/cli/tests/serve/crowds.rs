//! A member in a quiet room whose forward extremities no resident can merge.

use roomstate_event::EventId;
use roomstate_protocol::Timers;
use roomstate_protocol::feed::wire::MAX_HEADS;
use roomstate_protocol::parents::NEAR;
use roomstate_protocol::witness::WitnessReply;
use serde_json::{Value, json};

use crate::harness::{Node, eventually};
use crate::members::{Reader, event_id};
use crate::renewing::banner;
use crate::scene::{Player, Scene};
use crate::sending::patiently;
use crate::unmerged::join_as_member;

/// A room in which only a moderator on another server may speak, and perhaps the member's user.
struct Muted {
    scene: Scene,
    member: Node,
    moderator: Player,
}

impl Muted {
    fn with_member_at(level: u32) -> Self {
        Self::with_levels(level, 50)
    }

    fn with_levels(level: u32, events_default: u32) -> Self {
        Self::with_defaults(level, events_default, 0)
    }

    /// The first user of a crowd has no power, whatever the default.
    fn with_defaults(level: u32, events_default: u32, users_default: u32) -> Self {
        let scene = Scene::new(4);
        let (member, moderator) = (join_as_member(&scene), scene.add_player());
        scene.converge();
        let mut users = json!({&moderator.user: 50, member.user("new"): level});
        if users_default > 0 {
            users[format!("@0:{}", moderator.server.name)] = 0.into();
        }
        let levels = json!({"users": users, "events_default": events_default, "users_default": users_default});
        scene.send(0, "m.room.power_levels", Some(""), levels);
        scene.set_membership(0, &scene.admin(0), "leave");
        Self { scene, member, moderator }
    }

    fn state(&self, node: &Node) -> Value {
        node.get(&self.scene.path("state?inline=false")).json
    }

    /// Has so many users join or be banned side by side, and returns them.
    fn crowd(&mut self, count: usize, membership: &str) -> Vec<String> {
        let (mut sketch, player) = (self.scene.sketch(0), &mut self.moderator);
        let users = Vec::from_iter((0..count).map(|it| format!("@{it}:{}", player.server.name)));
        let fork = sketch.head();
        for user in &users {
            if membership == "join" {
                player.user = user.clone();
            }
            sketch.set_membership(player, fork, user, membership);
        }
        self.scene.deliver(1, &mut sketch);
        let resident = &self.scene.residents[1];
        eventually(|| self.state(resident)["heads"].as_array().map(Vec::len) == Some(count));
        users
    }

    fn until_in_step(&self) {
        eventually(|| {
            let (ours, theirs) = (self.state(&self.member), self.state(&self.scene.residents[1]));
            ours["heads"].is_array()
                && [&ours["heads"], &ours["state_hash"]]
                    == [&theirs["heads"], &theirs["state_hash"]]
                && ours["member"]["stale"] == false
        });
    }

    fn member_sends(&self, action: &str, mut request: Value) -> EventId {
        request["sender"] = self.member.user("new").into();
        let reply = patiently(|| self.member.in_room(&self.scene.room_id, action, request.clone()));
        event_id(&reply).parse().unwrap()
    }
}

#[test]
fn a_member_gets_the_state_of_a_crowd_that_nobody_can_merge_and_its_user_can_still_leave() {
    let mut room = Muted::with_member_at(0);
    room.crowd(40, "join");
    room.until_in_step();
    room.member.kill();
    room.member.start();
    room.until_in_step();

    let user = room.member.user("new");
    let leave = room.member_sends("membership", json!({"user_id": user, "membership": "leave"}));
    eventually(|| room.scene.membership(1, &user) == json!(leave));
}

#[test]
fn a_member_keeps_the_state_of_a_crowd_when_all_residents_restart() {
    let mut room = Muted::with_member_at(0);
    room.crowd(40, "join");
    room.until_in_step();
    let before = room.state(&room.member)["state_hash"].clone();
    room.member.kill();
    room.scene.restart_all();
    // It is stale until its first update.
    room.member.start();
    eventually(|| {
        let state = room.state(&room.member);
        assert!(state["state_hash"].is_null() || state["state_hash"] == before, "{state}");
        state["member"]["stale"] == false
    });
}

#[test]
fn a_kick_by_a_member_s_user_who_may_not_speak_undoes_no_ban_in_a_crowd() {
    for membership in ["join", "ban"] {
        let mut room = Muted::with_levels(60, 100);
        room.until_in_step();
        let users = room.crowd(40, membership);
        room.until_in_step();
        let user = room.scene.admin(1);
        let kick = room.member_sends("membership", json!({"user_id": user, "membership": "leave"}));
        eventually(|| room.scene.membership(1, &user) == json!(kick));
        assert!(
            users.iter().all(|it| banner(&room.scene, 1, it).is_some() == (membership == "ban"))
        );
    }
}

#[test]
fn a_member_s_kick_of_a_moderator_undoes_no_ban_that_only_some_of_a_crowd_s_heads_have() {
    assert_that_a_member_renews_the_ban(Muted::with_levels(60, 100), "leave");
}

fn assert_that_a_member_renews_the_ban(mut room: Muted, membership: &str) {
    let (banned, _) = crowd_with_a_ban(&mut room);
    let user = &room.moderator.user;
    let removal =
        room.member_sends("membership", json!({"user_id": user, "membership": membership}));
    eventually(|| room.scene.membership(1, user) == json!(removal));
    eventually(|| banner(&room.scene, 1, &banned) == Some(room.member.user("new")));
}

/// A crowd of joins, on one of which the moderator has banned a user. Returns that user and the ban.
fn crowd_with_a_ban(room: &mut Muted) -> (String, EventId) {
    room.until_in_step();
    let moderator = room.moderator.user.clone();
    let banned = room.crowd(MAX_HEADS, "join").remove(0);
    room.moderator.user = moderator;
    room.until_in_step();
    let head = room.state(&room.member)["heads"][0].as_str().unwrap().parse().unwrap();
    let mut sketch = room.scene.sketch(1);
    let ban = sketch.set_membership(&room.moderator, head, &banned, "ban");
    room.scene.deliver(1, &mut sketch);
    eventually(|| room.scene.membership(1, &banned) == json!(ban));
    room.until_in_step();
    (banned, ban)
}

#[test]
fn a_ban_of_a_moderator_by_a_member_s_user_who_may_not_speak_undoes_no_ban() {
    assert_that_a_member_renews_the_ban(Muted::with_levels(60, 100), "ban");
}

#[test]
fn a_ban_of_a_moderator_by_a_member_s_user_at_the_default_level_undoes_no_ban() {
    assert_that_a_member_renews_the_ban(Muted::with_defaults(70, 100, 70), "ban");
}

#[test]
fn a_ban_of_a_user_without_power_in_a_crowd_brings_no_other_event() {
    let mut room = Muted::with_levels(60, 100);
    let (banned, ban) = crowd_with_a_ban(&mut room);
    let entries = room.state(&room.scene.residents[1])["entries"].as_u64().unwrap();
    let user = "@plain:x.invalid";
    let its_ban = room.member_sends("membership", json!({"user_id": user, "membership": "ban"}));
    eventually(|| room.scene.membership(1, user) == json!(its_ban));
    assert_eq!(room.scene.membership(1, &banned), json!(ban));
    assert_eq!(room.state(&room.scene.residents[1])["entries"], entries + 1);
}

#[test]
fn a_resident_s_user_who_takes_a_moderator_s_power_in_a_crowd_undoes_no_ban() {
    for (events_default, is_ban, joins) in
        [(0, true, 200), (100, true, 200), (0, false, 200), (0, true, 1500)]
    {
        let scene = Scene::new(1);
        let (mut player, resident) = (scene.add_player(), &scene.residents[0]);
        let (sender, moderator) = (resident.user("senior"), player.user.clone());
        let join = json!({"user_id": sender, "membership": "join"});
        event_id(&resident.in_room(&scene.room_id, "membership", join));
        let levels = |level| json!({"users": {&sender: 60, &moderator: level}, "events_default": events_default});
        scene.send(0, "m.room.power_levels", Some(""), levels(50));
        scene.set_membership(0, &scene.admin(0), "leave");
        let mut sketch = scene.sketch(0);
        let (fork, banned) = (sketch.head(), "@banned:x.invalid");
        let ban = sketch.set_membership(&player, fork, banned, "ban");
        for number in 0..joins {
            player.user = format!("@{number}:{}", player.server.name);
            sketch.set_membership(&player, fork, &player.user, "join");
        }
        scene.deliver(0, &mut sketch);
        eventually(|| scene.membership(0, banned) == json!(ban));

        let (kind, key, content) = match is_ban {
            true => ("m.room.member", &*moderator, json!({"membership": "ban"})),
            false => ("m.room.power_levels", "", levels(0)),
        };
        let event = json!({"sender": sender, "type": kind, "state_key": key, "content": content});
        event_id(&patiently(|| resident.in_room(&scene.room_id, "send", event.clone())));
        assert!(banner(&scene, 0, banned).is_some());
    }
}

/// Bans a moderator beside so many forward extremities that lack its ban, and so many that have it.
/// Returns whether that user is still banned, and how many events it took.
fn ban_in_crowd(lacking: usize, having: usize) -> (bool, usize) {
    let scene = Scene::new(1);
    let (player, resident) = (scene.add_player(), &scene.residents[0]);
    scene.set_power(0, json!({&player.user: 50}));
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    let first = sketch.set_membership(&player, fork, "@banned:x.invalid", "ban");
    sketch.siblings(&player, fork, lacking);
    sketch.siblings(&player, first, having);
    scene.deliver(0, &mut sketch);

    let ban = json!({"sender": scene.admin(0), "user_id": player.user, "membership": "ban"});
    let count = || crate::abusing::export(resident, &scene.room_id).len();
    let before = count();
    event_id(&patiently(|| resident.in_room(&scene.room_id, "membership", ban.clone())));
    (banner(&scene, 0, "@banned:x.invalid").is_some(), count() - before)
}

#[test]
fn a_ban_outlasts_its_moderator_in_a_crowd_of_any_size() {
    for (lacking, having) in [(100, 5500), (6000, 0)] {
        let (is_banned, events) = ban_in_crowd(lacking, having);
        assert!(is_banned && events <= 256 + 2, "{events} events");
    }
}

/// A closed room in which a player has left a crowd behind, and a moderator of the resident then
/// gives it this membership.
fn removed_from_a_crowd(membership: &str) -> (Scene, Player, String) {
    let scene = Scene::new(1);
    let (player, resident) = (scene.add_player(), &scene.residents[0]);
    let moderator = resident.user("moderator");
    let change = |user: &str, membership: &str| {
        let change = json!({"sender": moderator, "user_id": user, "membership": membership});
        event_id(&patiently(|| resident.in_room(&scene.room_id, "membership", change.clone())))
    };
    change(&moderator, "join");
    scene.set_power(0, json!({&moderator: 50}));
    let fork = scene.set_join_rule("invite");
    let mut sketch = scene.sketch(0);
    sketch.siblings(&player, fork, 300);
    scene.deliver(0, &mut sketch);
    change(&player.user, membership);
    (scene, player, moderator)
}

#[test]
fn a_removed_server_reads_nothing_new_when_its_moderator_loses_power_in_a_crowd() {
    for (membership, how) in [("ban", "demotion"), ("ban", "own demotion"), ("leave", "ban")] {
        let (scene, player, moderator) = removed_from_a_crowd(membership);
        let before = scene.say(0);
        match how {
            "demotion" => drop(scene.set_power(0, json!({}))),
            "ban" => drop(scene.set_membership(0, &moderator, "ban")),
            _ => {
                let resident = &scene.residents[0];
                let entry = resident.get(&scene.path("entry?type=m.room.power_levels&state_key="));
                let mut content = entry.json["event"]["content"].clone();
                content["users"] = json!({});
                let levels = json!({"sender": moderator, "type": "m.room.power_levels", "state_key": "", "content": content});
                event_id(&resident.in_room(&scene.room_id, "send", levels));
            }
        }
        let after = (0..20).map(|_| scene.say(0)).last().unwrap();
        assert_eq!([before, after].map(|it| scene.shows(0, &player, it)), [false; 2], "{how}");
    }
}

#[test]
fn large_bans_do_not_multiply_the_work_before_the_ban_of_their_sender() {
    let [small, large] = [0, 6000].map(|fields| {
        let scene = Scene::new(1);
        let player = scene.add_player();
        scene.set_power(0, json!({&player.user: 50}));
        let mut sketch = scene.sketch(0);
        let fork = sketch.head();
        sketch.siblings(&player, fork, 3000);
        let mut content = Value::from_iter((0..fields).map(|it| (format!("k{it}"), 0)));
        content["membership"] = "ban".into();
        for user in (0..64).map(|it| format!("@{it}:x.invalid")) {
            sketch.write(&player, &[fork], ("m.room.member", Some(&user)), content.clone());
        }
        scene.deliver(0, &mut sketch);

        let (resident, before) = (&scene.residents[0], scene.residents[0].processor_time());
        let ban = json!({"sender": scene.admin(0), "user_id": player.user, "membership": "ban"});
        event_id(&patiently(|| resident.in_room(&scene.room_id, "membership", ban.clone())));
        resident.processor_time() - before
    });
    assert!(large < 4 * small, "{large} ticks in place of {small}");
}

#[test]
fn a_ban_that_races_its_sender_s_own_ban_in_a_crowd_stays() {
    let scene = Scene::new(1);
    let (mut player, resident) = (scene.add_player(), &scene.residents[0]);
    let moderator = resident.user("moderator");
    let change = |sender: &str, user: &str, membership: &str| {
        let change = json!({"sender": sender, "user_id": user, "membership": membership});
        patiently(|| resident.in_room(&scene.room_id, "membership", change.clone()))
    };
    event_id(&change(&moderator, &moderator, "join"));
    let fork = scene.set_power(0, json!({&moderator: 50}));
    event_id(&change(&moderator, "@first:x.invalid", "ban"));
    let mut sketch = scene.sketch(0);
    let first = sketch.head();
    for number in 0..1600 {
        player.user = format!("@{number}:{}", player.server.name);
        let parent = if number < 1200 { fork } else { first };
        sketch.set_membership(&player, parent, &player.user, "join");
    }
    scene.deliver(0, &mut sketch);

    let admin = scene.admin(0);
    let second = std::thread::scope(|scope| {
        scope.spawn(|| event_id(&change(&admin, &moderator, "ban")));
        change(&moderator, "@second:x.invalid", "ban")
    });
    assert!(banner(&scene, 0, "@first:x.invalid").is_some());
    assert_eq!(banner(&scene, 0, "@second:x.invalid").is_some(), second.status == 200);
}

#[test]
fn closing_a_room_in_a_crowd_brings_no_other_event_however_many_bans_there_are() {
    let scene = Scene::new(1);
    let mut player = scene.add_player();
    let moderators = Vec::from_iter((0..20).map(|it| format!("@{it}:{}", player.server.name)));
    scene.set_power(0, Value::from_iter(moderators.iter().map(|user| (user, 50))));
    let mut sketch = scene.sketch(0);
    let (fork, mut last) = (sketch.head(), sketch.head());
    sketch.siblings(&player, fork, 100);
    for (index, moderator) in moderators.iter().enumerate() {
        player.user = moderator.clone();
        last = sketch.set_membership(&player, last, moderator, "join");
        for user in (0..55).map(|it| format!("@{index}.{it}:x.invalid")) {
            last = sketch.set_membership(&player, last, &user, "ban");
        }
    }
    scene.deliver(0, &mut sketch);
    scene.set_join_rule("invite");
    assert_eq!(scene.sketch(0).room.len(), sketch.room.len() + 1);
}

#[test]
fn a_ban_of_a_moderator_undoes_no_ban_whatever_has_used_up_a_merge_that_was_due() {
    let rooms = ["siblings", "template", "refusal"].map(|case| {
        let scene = Scene::new(1);
        let player = scene.add_player();
        scene.set_power(0, json!({&player.user: 50}));
        let mut sketch = scene.sketch(0);
        let fork = sketch.head();
        let first = sketch.set_membership(&player, fork, "@banned:x.invalid", "ban");
        let last = sketch.messages(&player, first, 2 * NEAR);
        scene.deliver(0, &mut sketch);
        sketch.messages(&player, fork, 1);
        scene.deliver(0, &mut sketch);
        assert_eq!(scene.membership(0, "@banned:x.invalid"), json!(first));
        (case, scene, player, sketch, last)
    });
    std::thread::sleep(
        *Timers::DEFAULT.parents.merge_quiet_period.end() + Timers::DEFAULT.parents.merge_overdue,
    );

    let undone = rooms.map(|(case, scene, player, mut sketch, last)| {
        let resident = &scene.residents[0];
        if case == "siblings" {
            sketch.siblings(&player, last, 25);
            scene.deliver(0, &mut sketch);
        } else if case == "template" {
            scene.template_parents(0);
        } else {
            let sender = resident.user("stranger");
            let message = json!({"sender": sender, "type": "m.room.message", "content": {}});
            let reply = patiently(|| resident.in_room(&scene.room_id, "send", message.clone()));
            assert_eq!(reply.status, 403);
        }
        scene.set_membership(0, &player.user, "ban");
        banner(&scene, 0, "@banned:x.invalid").is_none().then_some(case)
    });
    assert_eq!(undone, [None; 3]);
}

#[test]
fn a_ban_of_a_moderator_undoes_no_ban_that_a_large_crowd_or_far_branches_lack() {
    for (messages, branches) in [(0, 1500), (2 * NEAR, 1), (2 * NEAR, 70)] {
        let scene = Scene::new(1);
        let player = scene.add_player();
        scene.set_power(0, json!({&player.user: 50}));
        let mut sketch = scene.sketch(0);
        let fork = sketch.head();
        let first = sketch.set_membership(&player, fork, "@banned:x.invalid", "ban");
        sketch.messages(&player, first, messages + 1);
        scene.deliver(0, &mut sketch);
        sketch.siblings(&player, fork, branches);
        scene.deliver(0, &mut sketch);

        // It uses up the merge, if that is due by now.
        let resident = &scene.residents[0];
        let refused =
            json!({"sender": resident.user("stranger"), "type": "m.room.message", "content": {}});
        assert_eq!(
            patiently(|| resident.in_room(&scene.room_id, "send", refused.clone())).status,
            403
        );
        let ban = json!({"sender": scene.admin(0), "user_id": player.user, "membership": "ban"});
        event_id(&patiently(|| resident.in_room(&scene.room_id, "membership", ban.clone())));
        assert!(banner(&scene, 0, "@banned:x.invalid").is_some(), "{messages}, {branches}");
    }
}

#[test]
fn a_ban_outlasts_its_moderator_beside_distant_branches() {
    let scene = Scene::new(1);
    let [mut player, moderator] = [(); 2].map(|()| scene.add_player());
    scene.set_power(0, json!({&moderator.user: 50}));
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    let first = sketch.set_membership(&moderator, fork, "@banned:x.invalid", "ban");
    (0..9000).fold(first, |last, number| {
        player.user = format!("@{number}:{}", player.server.name);
        sketch.set_membership(&player, last, &player.user, "join")
    });
    scene.deliver(0, &mut sketch);
    sketch.siblings(&moderator, fork, 60);
    scene.deliver(0, &mut sketch);
    scene.set_membership(0, &moderator.user, "ban");
    assert_eq!(
        scene.sketch(0).room.len(),
        sketch.room.len() + 3,
        "one merge, the ban, its renewal"
    );
    assert!(banner(&scene, 0, "@banned:x.invalid").is_some());
}

/// A room whose ancient branches lack a ban. Returns its sender too.
fn with_ancient_branches(branches: usize) -> (Scene, String) {
    let resident = Node::new().with("--set", "limits.ancient_entries=20").started();
    let room_id = resident.create_room(json!({"creator": resident.user("admin")}));
    let scene = Scene::around(resident, &room_id);
    let [mut player, idle] = [(); 2].map(|()| scene.add_player());
    let moderator = player.user.clone();
    scene.set_power(0, json!({&moderator: 50, &idle.user: 50}));
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    let first = sketch.set_membership(&player, fork, "@banned:x.invalid", "ban");
    (0..NEAR + 100).fold(first, |last, number| {
        player.user = format!("@{number}:{}", player.server.name);
        sketch.set_membership(&player, last, &player.user, "join")
    });
    scene.deliver(0, &mut sketch);
    sketch.siblings(&idle, fork, branches);
    scene.deliver(0, &mut sketch);
    (scene, moderator)
}

#[test]
fn a_ban_outlasts_its_moderator_beside_ancient_branches() {
    let (scene, moderator) = with_ancient_branches(60);
    let before = scene.sketch(0).room.len();
    scene.set_membership(0, &moderator, "ban");
    assert_eq!(scene.sketch(0).room.len(), before + 3, "one merge, the ban, its renewal");
    assert!(banner(&scene, 0, "@banned:x.invalid").is_some());
}

#[test]
fn a_demotion_by_a_member_with_more_heads_than_it_can_cite_undoes_no_ban() {
    let mut room = Muted::with_member_at(100);
    let banned = room.crowd(MAX_HEADS, "ban");
    room.until_in_step();

    let content = json!({"users": {room.member.user("new"): 100}, "events_default": 50});
    let levels = json!({"type": "m.room.power_levels", "state_key": "", "content": content});
    let demotion = room.member_sends("send", levels);
    let levels = room.scene.path("entry?type=m.room.power_levels&state_key=");
    eventually(|| room.scene.residents[1].get(&levels).json["entry"] == json!(demotion));
    let sender = Some(room.member.user("new"));
    eventually(|| banned.iter().all(|user| banner(&room.scene, 1, user) == sender));
    room.until_in_step();
}

#[test]
fn a_member_says_that_it_is_stale_while_a_crowd_is_too_large_for_its_feed() {
    let mut room = Muted::with_member_at(50);
    room.crowd(MAX_HEADS + 10, "join");
    eventually(|| {
        let state = room.state(&room.member);
        state["unmerged"] == 10 && state["member"]["stale"] == true
    });

    let message = room.member_sends("send", json!({"type": "m.room.message", "content": {}}));
    Reader::new(&room.scene.room_id).until(&room.member, &message.to_string());
    room.until_in_step();
}

/// Leaves a message that lags far behind the room's other forward extremity, and returns both.
fn lag(scene: &Scene, player: &Player) -> [EventId; 2] {
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    let last = sketch.messages(player, fork, 2 * NEAR);
    scene.deliver(0, &mut sketch);
    let late = sketch.messages(player, fork, 1);
    scene.deliver(0, &mut sketch);
    [last, late]
}

/// Whether the resident signs times for these heads that leave a member fresh. The question does not
/// say that it is for a feed.
fn is_fresh(scene: &Scene, asker: &Player, heads: &[EventId]) -> Option<bool> {
    let request =
        asker.server.client.post(&scene.residents[0].name, scene.remote_path("statement"));
    let reply = asker.server.fetch(request.json(&json!({"heads": heads}))).ok()?;
    let reply = WitnessReply::from_bytes(&reply).unwrap();
    let age_ms = reply.unix_ms - reply.signed.signature.freshness.complete_until_ms;
    Some(u128::from(age_ms) < Timers::DEFAULT.feed.member_stale.as_millis())
}

#[test]
fn a_witness_that_cannot_merge_a_lagging_message_calls_heads_without_it_outdated() {
    let scene = Scene::new(1);
    let player = scene.add_player();
    let plain = json!({"user_id": scene.residents[0].user("plain"), "membership": "join"});
    event_id(&scene.residents[0].in_room(&scene.room_id, "membership", plain));
    let levels = json!({"users": {&player.user: 50}, "events_default": 50});
    scene.send(0, "m.room.power_levels", Some(""), levels);
    scene.set_membership(0, &scene.admin(0), "leave");
    let [last, late] = lag(&scene, &player);

    eventually(|| is_fresh(&scene, &player, &[last]) == Some(false));
    eventually(|| is_fresh(&scene, &player, &[last, late]) == Some(true));
}

#[test]
fn a_witness_merges_a_lagging_message_although_no_question_says_that_it_is_for_a_feed() {
    let scene = Scene::new(1);
    let player = scene.add_player();
    let [last, _] = lag(&scene, &player);
    eventually(|| is_fresh(&scene, &player, &[last]) == Some(false));
    assert_eq!(scene.sketch(0).room.heads().len(), 1);
}
