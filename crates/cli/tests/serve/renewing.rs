//! Whoever takes a moderator's power sends that moderator's bans again.

use roomstate_event::EventId;
use serde_json::{Value, json};

use crate::catching_up::wipe;
use crate::harness::{Node, Reply, eventually, room_path};
use crate::members::event_id;
use crate::scene::{Player, Scene};
use crate::sending::patiently;
use crate::unmerged::join_as_member;

const BANNED: &str = "@banned:x.invalid";
const MEMBER: &str = "m.room.member";

fn entry(node: &Node, room_id: &str, event_type: &str, state_key: &str) -> Value {
    let query = format!("entry?type={event_type}&state_key={state_key}&inline=false");
    patiently(|| node.get(&room_path(room_id, &query))).json["event"].take()
}

/// Who has banned a user, if that user is banned.
pub fn banner(scene: &Scene, resident: usize, user: &str) -> Option<String> {
    let event = entry(&scene.residents[resident], &scene.room_id, MEMBER, user);
    event["sender"].as_str().filter(|_| event["content"]["membership"] == "ban").map(Into::into)
}

/// Demotes as Synapse does, which leaves the bans open to a state reset.
pub fn demote_all_without_renewal(scene: &Scene) {
    let mut event = declining(levels(json!({"users": {}})));
    event["sender"] = scene.admin(0).into();
    event_id(&patiently(|| scene.residents[0].in_room(&scene.room_id, "send", event.clone())));
}

/// A room whose moderator is on another server, and has banned some users since `fork`.
struct Moderated {
    scene: Scene,
    moderator: Player,
    fork: EventId,
}

impl Moderated {
    fn with_bans(users: &[impl AsRef<str>]) -> Self {
        Self::in_scene(Scene::new(1), json!({}), users)
    }

    fn in_scene(scene: Scene, mut levels: Value, users: &[impl AsRef<str>]) -> Self {
        let moderator = scene.add_player();
        scene.converge();
        levels[&moderator.user] = 50.into();
        let fork = scene.set_power(0, levels);
        let mut sketch = scene.sketch(0);
        let ban = json!({"membership": "ban", "reason": "spam"});
        users.iter().fold(fork, |last, user| {
            sketch.write(&moderator, &[last], (MEMBER, Some(user.as_ref())), ban.clone())
        });
        scene.deliver(0, &mut sketch);
        Self { scene, moderator, fork }
    }

    fn removal(&self, membership: &str) -> Value {
        json!({"type": MEMBER, "state_key": self.moderator.user, "content": {"membership": membership}})
    }

    fn send(&self, mut event: Value) -> Reply {
        event["sender"] = self.scene.admin(0).into();
        patiently(|| self.scene.residents[0].in_room(&self.scene.room_id, "send", event.clone()))
    }

    /// Puts all that the moderator has done in conflict.
    fn fork_late(&self) {
        let mut sketch = self.scene.sketch(0);
        sketch.messages(&self.moderator, self.fork, 1);
        self.scene.deliver(0, &mut sketch);
    }
}

fn levels(content: Value) -> Value {
    json!({"type": "m.room.power_levels", "state_key": "", "content": content})
}

fn declining(mut request: Value) -> Value {
    request["renew_bans"] = false.into();
    request
}

#[test]
fn bans_the_acl_and_the_join_rule_outlast_every_loss_of_power_and_a_late_fork() {
    let settings = [
        ("m.room.server_acl", json!({"allow": ["*"], "deny": ["x.invalid"]})),
        ("m.room.join_rules", json!({"join_rule": "invite"})),
    ];
    for way in ["ban", "leave", "demotion", "higher levels"] {
        let room = Moderated::with_bans(&[BANNED]);
        let (scene, mut sketch) = (&room.scene, room.scene.sketch(0));
        for (kind, content) in &settings {
            sketch.write(&room.moderator, &[sketch.head()], (kind, Some("")), content.clone());
        }
        scene.deliver(0, &mut sketch);
        let higher = json!({"users": {&room.moderator.user: 50}, "ban": 60, "state_default": 60});
        let reply = room.send(match way {
            "demotion" => levels(json!({})),
            "higher levels" => levels(higher),
            membership => room.removal(membership),
        });
        assert_eq!(reply.json["renewed"], json!({"sent": 3, "refused": 0, "unfinished": false}));

        room.fork_late();
        let entry = |kind, key| entry(&scene.residents[0], &scene.room_id, kind, key);
        assert_eq!(banner(scene, 0, BANNED), Some(scene.admin(0)), "{way}");
        assert_eq!(entry(MEMBER, BANNED)["content"]["reason"], "spam");
        for (kind, content) in &settings {
            assert_eq!(entry(kind, "")["content"], *content, "{way}");
        }
    }
}

#[test]
fn a_rogue_s_bans_are_not_renewed_until_the_request_is_repeated_without_declining() {
    let room = Moderated::with_bans(&[BANNED]);
    event_id(&room.send(declining(room.removal("ban"))));
    // It has no power left for these to take, and the second is not even allowed.
    event_id(&room.send(levels(json!({"users": {&room.moderator.user: 0}}))));
    assert_eq!(room.send(levels(json!({"users": {"no user": 1}}))).status, 403);
    event_id(&room.send(levels(json!({"users": {&room.moderator.user: 50}}))));
    assert_eq!(banner(&room.scene, 0, BANNED), Some(room.moderator.user.clone()));

    assert_eq!(room.send(room.removal("ban")).json["renewed"]["sent"], 1);
    assert_eq!(banner(&room.scene, 0, BANNED), Some(room.scene.admin(0)));
}

#[test]
fn a_late_retry_of_the_removal_bans_nobody_who_was_let_back_in() {
    let scene = Scene::new(1);
    let users = ["unbanned", "rejoined"].map(|it| scene.residents[0].user(it));
    let room = Moderated::in_scene(scene, json!({}), &users);
    let mut removal = room.removal("ban");
    removal["txn_id"] = "once".into();
    let first = room.send(removal.clone());
    assert_eq!(first.json["renewed"]["sent"], 2);
    for user in &users {
        room.scene.set_membership(0, user, "leave");
    }
    let join = json!({"user_id": users[1], "membership": "join"});
    event_id(&room.scene.residents[0].in_room(&room.scene.room_id, "membership", join));

    let before = room.scene.sketch(0).room.len();
    assert_eq!(event_id(&room.send(removal)), event_id(&first));
    assert_eq!(room.scene.sketch(0).room.len(), before);
}

#[test]
fn thousands_of_bans_are_renewed_once_each_across_a_crash_and_without_a_retry() {
    let users = Vec::from_iter((0..3000).map(|it| format!("@{it}:x.invalid")));
    let mut room = Moderated::with_bans(&users);
    let (before, mut ban) = (room.scene.sketch(0).room.len(), room.removal("ban"));
    ban["sender"] = room.scene.admin(0).into();
    let node = &room.scene.residents[0];
    let resolved = |node: &Node| {
        node.get("/_roomstate/v1/rooms").json["rooms"][0]["resolved"].as_u64().unwrap_or(0) as usize
    };
    std::thread::scope(|scope| {
        scope.spawn(|| node.try_request("POST", &room.scene.path("send"), &[], &ban.to_string()));
        eventually(|| resolved(node) > before);
        node.signal("KILL");
    });
    room.scene.restart_all();
    eventually(|| resolved(&room.scene.residents[0]) > before + users.len());

    room.fork_late();
    let mut sketch = room.scene.sketch(0);
    assert_eq!(sketch.room.len(), before + users.len() + 2);
    let state = sketch.room.state_after(&sketch.room.heads()).unwrap();
    assert!(users.iter().all(|user| sketch.room.get(state, MEMBER, user).is_some()));
}

#[test]
fn a_renewal_that_a_stop_interrupts_outlasts_a_lost_disk() {
    let users = Vec::from_iter((0..3000).map(|it| format!("@{it}:x.invalid")));
    let [node, _replica] = Node::replicas();
    let room_id = node.create_room(json!({"creator": node.user("admin")}));
    let mut room = Moderated::in_scene(Scene::around(node, &room_id), json!({}), &users);
    let mut kick = room.removal("leave");
    kick["sender"] = room.scene.admin(0).into();
    let (scene, admin) = (&mut room.scene, Some(kick["sender"].as_str().unwrap().to_owned()));
    let node = &scene.residents[0];
    let has_begun = || banner(scene, 0, &users[64]) == admin;
    std::thread::scope(|scope| {
        scope.spawn(|| node.try_request("POST", &scene.path("send"), &[], &kick.to_string()));
        eventually(has_begun);
        node.signal("TERM");
    });
    wipe(&mut scene.residents[0]);
    scene.residents[0].start();

    eventually(|| banner(scene, 0, &users[2999]) == admin);
}

#[test]
fn a_member_s_user_renews_more_bans_than_its_outbox_holds() {
    renew_as_a_member(false);
}

#[test]
fn a_member_goes_on_renewing_after_a_crash() {
    renew_as_a_member(true);
}

fn renew_as_a_member(crashes: bool) {
    let scene = Scene::new(4);
    let mut member = join_as_member(&scene);
    let (sender, users) =
        (member.user("new"), Vec::from_iter((0..70).map(|it| format!("@{it}:x.invalid"))));
    let room = Moderated::in_scene(scene, json!({&sender: 100}), &users);
    let scene = &room.scene;
    eventually(|| !entry(&member, &scene.room_id, MEMBER, &users[69]).is_null());

    let mut demotion = levels(json!({"users": {&sender: 100}}));
    demotion["sender"] = json!(sender);
    let (path, body) = (scene.path("send"), demotion.to_string());
    let is_over =
        || member.try_request("POST", &path, &[], &body).is_none_or(|it| it.status == 200);
    std::thread::scope(|scope| {
        scope.spawn(|| eventually(is_over));
        if crashes {
            eventually(|| banner(scene, 0, &users[0]).as_ref() == Some(&sender));
            member.signal("KILL");
        }
    });
    if crashes {
        member.kill();
        member.start();
    }
    let are_renewed = || users.iter().all(|it| banner(scene, 0, it).as_ref() == Some(&sender));
    eventually(are_renewed);
    room.fork_late();
    assert!(are_renewed());
}

#[test]
fn a_user_who_may_kick_and_not_ban_is_told_that_the_bans_stay_at_risk() {
    let room = Moderated::with_bans(&[BANNED]);
    let (node, room_id) = (&room.scene.residents[0], &room.scene.room_id);
    let kicker = node.user("kicker");
    event_id(&node.in_room(
        room_id,
        "membership",
        json!({"user_id": kicker, "membership": "join"}),
    ));
    let users = json!({&room.moderator.user: 50, &kicker: 60});
    event_id(&room.send(declining(levels(json!({"users": users, "ban": 70})))));
    let kick = json!({"sender": kicker, "user_id": room.moderator.user, "membership": "leave"});
    let reply = patiently(|| node.in_room(room_id, "membership", kick.clone()));
    assert_eq!(reply.json["renewed"], json!({"sent": 0, "refused": 1, "unfinished": false}));
}

#[test]
fn an_entry_that_cannot_be_sent_again_holds_up_no_other() {
    let room = Moderated::with_bans(&[BANNED]);
    let (scene, mut sketch) = (&room.scene, room.scene.sketch(0));
    // Synapse could not store an event with such labels, so we make none.
    let acl = json!({"allow": ["*"], "org.matrix.labels": 5});
    sketch.write(&room.moderator, &[sketch.head()], ("m.room.server_acl", Some("")), acl);
    scene.deliver(0, &mut sketch);
    let reply = room.send(room.removal("ban"));
    assert_eq!(reply.json["renewed"], json!({"sent": 1, "refused": 1, "unfinished": false}));
    assert_eq!(banner(scene, 0, BANNED), Some(scene.admin(0)));
}
