//! A server reads nothing from after it has lost its place, whatever it writes.

use axum::Router;
use roomstate_certificate::{Claim, Hash, Link, Statement};
use roomstate_event::{EventId, Pdu, RoomVersion, Template};
use roomstate_federation::{escape, now_ms};
use serde_json::{Value, json};

use crate::attacker::Attacker;
use crate::catching_up::throughout_the_wait;
use crate::federating::import;
use crate::harness::{Node, eventually, room_path};
use crate::member_joins::heads_with;
use crate::rogue::{Cast, room_of};
use crate::scene::{MEMBER, POWER_LEVELS, Player, Scene, Sketch};
use crate::settling::not_now;
use crate::strangers::Stranger;

const VISIBILITY: &str = "m.room.history_visibility";
/// So many events make a branch far, so that a quiet room does not merge it.
const FAR: usize = 1100;

/// A membership event of a player's server, with whatever auth events it likes.
fn forge(scene: &Scene, own: (&Player, &str), membership: &str, cited: [&[EventId]; 2]) -> Pdu {
    forge_at(scene, own, membership, cited, now_ms() + 1000)
}

fn forge_at(
    scene: &Scene,
    (player, user): (&Player, &str),
    membership: &str,
    [prev_events, auth_events]: [&[EventId]; 2],
    origin_server_ts: i64,
) -> Pdu {
    let template = Template {
        room_id: scene.room_id.clone(),
        sender: user.into(),
        event_type: MEMBER.into(),
        state_key: Some(user.into()),
        content: json!({"membership": membership}).to_string(),
        prev_events: prev_events.into(),
        auth_events: auth_events.into(),
        depth: 1,
        origin_server_ts,
    };
    let version = scene.sketch(0).room.version();
    template.build(version).unwrap().sign(player.server.client.signing_key())
}

fn entry(scene: &Scene, event_type: &str, state_key: &str) -> EventId {
    let path = scene.path(&format!("entry?type={event_type}&state_key={state_key}&inline=false"));
    serde_json::from_value(scene.residents[0].get(&path).json["entry"].take()).unwrap()
}

/// Checks that a player gets its removal and not the secret, also after a restart.
#[track_caller]
fn assert_reads_up_to(scene: &mut Scene, player: &Player, removal: EventId, secret: EventId) {
    for _ in 0..2 {
        assert!(!scene.shows(0, player, secret), "it reads the secret");
        assert!(scene.shows(0, player, removal), "it cannot read its removal");
        scene.restart_all();
    }
}

/// Gives the resident a long branch of an honest player, and returns a copy of the room from before.
fn move_far_on(scene: &Scene, honest: &Player) -> (Sketch, EventId) {
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    sketch.messages(honest, fork, FAR);
    scene.deliver(0, &mut sketch);
    (sketch, fork)
}

#[test]
fn a_kicked_server_s_backdated_leave_that_cites_its_knock_opens_nothing() {
    let mut scene = Scene::new(1);
    let player = scene.add_player();
    let rules = scene.set_join_rule("knock");
    let kick = scene.set_membership(0, &player.user, "leave");
    let (secret, levels) = (scene.say(0), entry(&scene, POWER_LEVELS, ""));
    let own = (&player, player.user.as_str());
    let knock = forge(&scene, own, "knock", [&[secret], &[levels, rules, kick]]);
    let leave = forge(&scene, own, "leave", [&[rules], &[levels, knock.id()]]);
    import(&scene.residents[0], &[knock, leave.clone()]);
    assert_eq!(scene.membership(0, &player.user), json!(leave.id()));
    assert_reads_up_to(&mut scene, &player, kick, secret);
}

#[test]
fn a_backdated_join_and_a_leave_that_cites_later_power_levels_open_nothing() {
    let mut scene = Scene::new(1);
    let player = scene.add_player();
    let [public, levels] = ["m.room.join_rules", POWER_LEVELS].map(|it| entry(&scene, it, ""));
    let ban = scene.set_membership(0, &player.user, "ban");
    scene.set_join_rule("invite");
    let secret = scene.say(0);
    let later_levels = scene.set_power(0, json!({"@secret:example.org": 1}));
    let other = format!("@other:{}", player.server.name);
    let join = forge(&scene, (&player, &other), "join", [&[ban], &[levels, public]]);
    let leave =
        forge(&scene, (&player, &other), "leave", [&[join.id()], &[later_levels, join.id()]]);
    import(&scene.residents[0], &[join, leave.clone()]);
    assert_eq!(scene.membership(0, &other), json!(leave.id()));
    assert_reads_up_to(&mut scene, &player, ban, secret);
}

#[test]
fn a_stranger_s_backdated_join_that_cites_its_knock_opens_nothing() {
    let mut scene = Scene::new(1);
    let server = Stranger::serving(Router::new());
    let player = Player { user: format!("@player:{}", server.name), server };
    let [public, levels] = ["m.room.join_rules", POWER_LEVELS].map(|it| entry(&scene, it, ""));
    let (before, rules) = (scene.say(0), scene.set_join_rule("knock"));
    let (secret, own) = (scene.say(0), (&player, player.user.as_str()));
    let knock = forge(&scene, own, "knock", [&[secret], &[levels, rules]]);
    let join = forge(&scene, own, "join", [&[before], &[levels, public, knock.id()]]);
    let leave = forge(&scene, own, "leave", [&[join.id()], &[levels, join.id()]]);
    import(&scene.residents[0], &[knock, join, leave.clone()]);
    eventually(|| scene.membership(0, &player.user) == json!(leave.id()));
    for _ in 0..2 {
        assert!(!scene.shows(0, &player, secret) && !scene.shows(0, &player, leave.id()));
        scene.restart_all();
    }
}

#[test]
fn odd_auth_events_of_a_member_keep_no_other_server_from_reading_its_removal() {
    let mut scene = Scene::new(1);
    let [hostile, kicked, leaver] = [(); 3].map(|()| scene.add_player());
    let (head, join) = (scene.say(0), entry(&scene, MEMBER, &hostile.user));
    let own = (&hostile, hostile.user.as_str());
    let aside = forge(&scene, own, "ban", [&[head], &[join]]);
    let rejected = forge(&scene, own, "join", [&[head], &[aside.id()]]);
    import(&scene.residents[0], &[aside, rejected.clone()]);
    let mut sketch = scene.sketch(0);
    let poisoned = sketch.messages(&hostile, rejected.id(), 1);
    let leave = sketch.set_membership(&leaver, poisoned, &leaver.user, "leave");
    scene.deliver(0, &mut sketch);
    let kick = scene.set_membership(0, &kicked.user, "leave");
    let secret = scene.say(0);
    assert_reads_up_to(&mut scene, &kicked, kick, secret);
    assert_reads_up_to(&mut scene, &leaver, leave, secret);
}

#[test]
fn a_second_user_that_was_never_let_in_opens_nothing_by_leaving_on_the_present() {
    let mut scene = Scene::new(1);
    let player = scene.add_player();
    let rules = scene.set_join_rule("invite");
    let ban = scene.set_membership(0, &player.user, "ban");
    let secret = scene.say(0);
    let mut sketch = scene.sketch(0);
    let other = format!("@other:{}", player.server.name);
    let invite = sketch.set_membership(&player, rules, &other, "invite");
    let player = Player { user: other, ..player };
    let join = sketch.set_membership(&player, invite, &player.user, "join");
    sketch.write(
        &player,
        &[join, secret],
        (MEMBER, Some(&player.user)),
        json!({"membership": "leave"}),
    );
    scene.deliver(0, &mut sketch);
    assert_reads_up_to(&mut scene, &player, ban, secret);
}

/// A banned player's events from before its ban, which would get a second user in.
struct Backdated {
    second: Player,
    sketch: Sketch,
    rules: EventId,
    join: EventId,
}

impl Backdated {
    fn under(scene: &Scene, rule: &str) -> Self {
        let first = scene.add_player();
        let (rules, mut sketch) = (scene.set_join_rule(rule), scene.sketch(0));
        let user = format!("@second:{}", first.server.name);
        let invite = sketch.set_membership(&first, rules, &user, "invite");
        let second = Player { user, ..first };
        let join = sketch.set_membership(&second, invite, &second.user, "join");
        Self { second, sketch, rules, join }
    }

    /// Bans the first user, and waits until its server may deliver nothing more.
    fn ban(&self, scene: &Scene) -> EventId {
        let ban = scene.set_membership(0, &self.second.user.replace("second", "player"), "ban");
        std::thread::sleep(roomstate_protocol::Timers::DEFAULT.admission.delivery_permit);
        ban
    }
}

/// Sends a transaction, whatever comes of it.
fn push(server: &Stranger, node: &Node, events: &[Pdu]) -> bool {
    let pdus = events.iter().map(|it| serde_json::from_str::<Value>(&it.to_json()).unwrap());
    let path = format!("/_matrix/federation/v1/send/{}", rand::random::<u64>());
    server.is_answered(
        server.client.put(&node.name, path).json(&json!({"pdus": Vec::from_iter(pdus)})),
    )
}

#[test]
fn a_withdrawn_knock_brings_no_backdated_join_of_another_user() {
    let mut scene = Scene::new(1);
    let mut it = Backdated::under(&scene, "knock");
    let (ban, secret) = (it.ban(&scene), scene.say(0));
    let third = it.second.user.replace("second", "third");
    let invite = it.sketch.set_membership(&it.second, it.join, &third, "invite");
    let (own, levels) = ((&it.second, third.as_str()), entry(&scene, POWER_LEVELS, ""));
    let knock = forge(&scene, own, "knock", [&[secret], &[levels, it.rules]]);
    let leave = forge(&scene, own, "leave", [&[invite], &[levels, invite]]);
    let events = [vec![knock.clone()], it.sketch.take_unsent(), vec![leave]].concat();
    push(&it.second.server, &scene.residents[0], &events);
    assert_reads_up_to(&mut scene, &it.second, ban, secret);
    assert_eq!(scene.membership(0, &third), json!(knock.id()));
}

#[test]
fn a_waiting_message_brings_no_backdated_join_once_its_server_is_banned() {
    let mut scene = Scene::new(1);
    let mut it = Backdated::under(&scene, "invite");
    it.sketch.messages(&it.second, it.join, 1);
    let events = it.sketch.take_unsent();
    push(&it.second.server, &scene.residents[0], &events[2..]);
    assert_eq!(scene.residents[0].state_at(&events[2]).status, 409);
    let (ban, secret) = (it.ban(&scene), scene.say(0));
    push(&it.second.server, &scene.residents[0], &events);
    assert_reads_up_to(&mut scene, &it.second, ban, secret);
}

/// Closes the room, and has the player's second user leave or be kicked. Returns that user, and a join of
/// it that any message on that join brings back.
fn hide_second_user(scene: &Scene, first: &Player, is_kicked: bool) -> (String, EventId) {
    let [public, levels] = ["m.room.join_rules", POWER_LEVELS].map(|it| entry(scene, it, ""));
    let user = format!("@second:{}", first.server.name);
    let change = |membership, parent, cited, timestamp| {
        let cited = [&[parent][..], &[levels, cited]];
        let event = forge_at(scene, (first, &user), membership, cited, timestamp);
        import(&scene.residents[0], std::slice::from_ref(&event));
        event.id()
    };
    change("join", scene.say(0), public, now_ms());
    let join = change("join", scene.set_join_rule("invite"), public, now_ms());
    if !is_kicked {
        change("leave", join, join, 1);
        return (user, join);
    }
    let (lost, mut sketch) = (change("join", join, public, 1), scene.sketch(0));
    sketch.messages(first, join, 1);
    scene.deliver(0, &mut sketch);
    scene.set_membership(0, &user, "leave");
    (user, lost)
}

#[test]
fn a_user_whom_a_late_message_brings_back_after_a_ban_opens_nothing() {
    for is_kicked in [false, true] {
        let mut scene = Scene::new(1);
        let [first, inviter] = [(); 2].map(|()| scene.add_player());
        let (user, join) = hide_second_user(&scene, &first, is_kicked);
        let mut sketch = scene.sketch(0);
        sketch.messages(&first, join, 1);
        let (ban, secret) = (scene.set_membership(0, &first.user, "ban"), scene.say(0));
        scene.deliver(0, &mut sketch);
        let merge = scene.say(0);
        assert_eq!(scene.membership(0, &user), json!(join));
        assert_reads_up_to(&mut scene, &first, ban, secret);

        let (second, mut sketch) = (Player { user, ..first }, scene.sketch(0));
        let third = second.user.replace("second", "third");
        sketch.set_membership(&second, merge, &second.user, "join");
        sketch.set_membership(&second, merge, &third, "invite");
        for event in sketch.take_unsent() {
            push(&second.server, &scene.residents[0], std::slice::from_ref(&event));
            assert_eq!(scene.residents[0].state_at(&event).status, 404);
        }
        scene.set_membership(0, &second.user, "leave");
        assert_reads_up_to(&mut scene, &second, ban, secret);

        let mut sketch = scene.sketch(0);
        let invite = sketch.set_membership(&inviter, sketch.head(), &second.user, "invite");
        scene.deliver(0, &mut sketch);
        sketch.set_membership(&second, invite, &second.user, "join");
        push(&second.server, &scene.residents[0], &sketch.take_unsent());
        assert!(scene.shows(0, &second, secret), "an invite does not let it back in");
    }
}

#[test]
fn a_join_that_had_lost_and_then_wins_over_its_server_s_only_kick_opens_nothing() {
    let mut scene = Scene::new(1);
    let first = scene.add_player();
    let (user, join) = hide_second_user(&scene, &first, true);
    let (kick, mut sketch) = (entry(&scene, MEMBER, &user), scene.sketch(0));
    sketch.set_membership(&first, kick, &first.user, "leave");
    scene.deliver(0, &mut sketch);
    let (secret, second) = (scene.say(0), Player { user, ..first });
    sketch.messages(&second, join, 1);
    scene.deliver(0, &mut sketch);
    scene.say(0);
    assert_eq!(scene.membership(0, &second.user), json!(join));
    assert_reads_up_to(&mut scene, &second, kick, secret);
}

#[test]
fn a_revived_user_stays_if_it_was_joined_when_the_room_was_closed_again() {
    let mut scene = Scene::new(1);
    let first = scene.add_player();
    let (user, join) = hide_second_user(&scene, &first, false);
    let mut sketch = scene.sketch(0);
    sketch.messages(&first, join, 1);
    scene.set_membership(0, &first.user, "ban");
    scene.set_join_rule("public");
    scene.deliver(0, &mut sketch);
    scene.set_join_rule("invite");
    scene.set_join_rule("knock");
    let message = scene.say(0);
    assert_eq!(scene.membership(0, &user), json!(join));
    assert!(scene.shows(0, &first, message));
    scene.restart_all();
    assert!(scene.shows(0, &first, message));
}

#[test]
fn a_kick_counts_although_a_late_leave_has_taken_its_place() {
    let mut scene = Scene::new(1);
    let first = scene.add_player();
    let cited = [POWER_LEVELS, "m.room.join_rules"].map(|it| entry(&scene, it, ""));
    let (own, head) = ((&first, first.user.as_str()), scene.say(0));
    let older = forge_at(&scene, own, "join", [&[head], &cited], now_ms());
    let newer = forge_at(&scene, own, "join", [&[older.id()], &cited], now_ms());
    import(&scene.residents[0], &[older.clone(), newer]);
    let (user, join) = hide_second_user(&scene, &first, false);
    let leave = forge(&scene, own, "leave", [&[join], &[cited[0], older.id()]]);
    scene.set_membership(0, &first.user, "leave");
    let secret = scene.say(0);
    import(&scene.residents[0], std::slice::from_ref(&leave));
    scene.say(0);
    assert_eq!(scene.membership(0, &first.user), json!(leave.id()));
    assert_eq!(scene.membership(0, &user), json!(join));
    assert!(!scene.shows(0, &first, secret));
    scene.restart_all();
    assert!(!scene.shows(0, &first, secret));
}

#[test]
fn a_user_whose_removal_a_demotion_defeats_reads_on_although_another_was_banned_since() {
    for membership in ["leave", "ban"] {
        let scene = Scene::new(1);
        let [first, moderator, boss] = [(); 3].map(|()| scene.add_player());
        scene.set_power(0, json!({&moderator.user: 50, &boss.user: 100}));
        let (banned, mut sketch) = (first.user.clone(), scene.sketch(0));
        let second = Player { user: banned.replace("player", "second"), ..first };
        let join = sketch.set_membership(&second, sketch.head(), &second.user, "join");
        scene.deliver(0, &mut sketch);
        let (fork, mut sketch) = (scene.set_join_rule("invite"), scene.sketch(0));
        sketch.set_membership(&moderator, fork, &second.user, membership);
        scene.deliver(0, &mut sketch);
        scene.set_membership(0, &banned, "ban");
        let secret = scene.say(0);
        assert!(!scene.shows(0, &second, secret));
        sketch.write(&boss, &[fork], (POWER_LEVELS, Some("")), json!({"users": {&boss.user: 100}}));
        scene.deliver(0, &mut sketch);
        scene.say(0);
        assert_eq!(scene.membership(0, &second.user), json!(join));
        assert!(scene.shows(0, &second, secret));
    }
}

#[test]
fn a_removal_that_its_sender_s_later_demotion_undoes_holds_until_a_new_invite() {
    for membership in ["leave", "ban"] {
        let mut scene = Scene::new(1);
        let [target, moderator, inviter] = [(); 3].map(|()| scene.add_player());
        let join = entry(&scene, MEMBER, &target.user);
        scene.set_power(0, json!({&moderator.user: 100}));
        let (fork, mut sketch) = (scene.set_join_rule("invite"), scene.sketch(0));
        let removal = sketch.set_membership(&moderator, fork, &target.user, membership);
        sketch.write(&moderator, &[removal], (POWER_LEVELS, Some("")), json!({"users": {}}));
        sketch.messages(&target, fork, 1);
        scene.deliver(0, &mut sketch);
        let secret = scene.say(0);
        assert_eq!(scene.membership(0, &target.user), json!(join));
        assert_reads_up_to(&mut scene, &target, removal, secret);

        scene.set_membership(0, &target.user, "leave");
        assert_reads_up_to(&mut scene, &target, removal, secret);
        let (invite, mut sketch) = (invite_by(&scene, &inviter, &target.user), scene.sketch(0));
        sketch.set_membership(&target, invite, &target.user, "join");
        push(&target.server, &scene.residents[0], &sketch.take_unsent());
        assert!(scene.shows(0, &target, secret), "an invite does not let it back in");
    }
}

#[test]
fn a_user_who_has_spoken_since_a_reset_undid_its_kick_stays() {
    let scene = Scene::new(1);
    let [target, moderator] = [(); 2].map(|()| scene.add_player());
    let join = entry(&scene, MEMBER, &target.user);
    scene.set_power(0, json!({&moderator.user: 100}));
    let (fork, mut sketch) = (scene.set_join_rule("invite"), scene.sketch(0));
    let kick = sketch.set_membership(&moderator, fork, &target.user, "leave");
    let demotion =
        sketch.write(&moderator, &[kick], (POWER_LEVELS, Some("")), json!({"users": {}}));
    let old = sketch.messages(&target, fork, 1);
    sketch.write(&target, &[old, demotion], ("m.room.message", None), json!({}));
    scene.deliver(0, &mut sketch);
    assert_is_in_room(&scene, &target, join);
}

#[test]
fn an_invite_that_has_crossed_its_server_s_ban_counts_unless_it_lies_beside_its_sender_s_leave() {
    for is_beside in [false, true] {
        let scene = Scene::new(1);
        let [first, guest, friend] = [(); 3].map(|()| scene.add_player());
        let (banned, mut sketch) = (first.user.clone(), scene.sketch(0));
        let second = Player { user: banned.replace("player", "second"), ..first };
        let mut last = sketch.set_membership(&second, sketch.head(), &second.user, "join");
        for player in [&guest, &friend] {
            last = sketch.set_membership(player, last, &player.user, "leave");
        }
        scene.deliver(0, &mut sketch);
        let (fork, mut sketch) = (scene.set_join_rule("invite"), scene.sketch(0));
        // The resolution goes by the events' times.
        let mut write = |sender, parent, target: &Player, membership| {
            let (id, written_ms) =
                (sketch.set_membership(sender, parent, &target.user, membership), now_ms());
            eventually(|| now_ms() > written_ms);
            id
        };
        let invite = write(&second, fork, &guest, "invite");
        let join = write(&guest, invite, &guest, "join");
        let further = write(&guest, join, &friend, "invite");
        let last = write(&friend, further, &friend, "join");
        write(&second, if is_beside { fork } else { last }, &second, "leave");
        scene.set_membership(0, &banned, "ban");
        scene.deliver(0, &mut sketch);
        let secret = scene.say(0);
        assert_eq!(scene.membership(0, &friend.user), json!(last));
        assert_eq!([&guest, &friend].map(|it| scene.shows(0, it, secret)), [!is_beside; 2]);
    }
}

fn invite_by(scene: &Scene, inviter: &Player, user: &str) -> EventId {
    let mut sketch = scene.sketch(0);
    let invite = sketch.set_membership(inviter, sketch.head(), user, "invite");
    scene.deliver(0, &mut sketch);
    invite
}

#[test]
fn a_user_whose_leave_was_undone_before_another_s_ban_stays() {
    let scene = Scene::new(1);
    let first = scene.add_player();
    let (user, join) = hide_second_user(&scene, &first, false);
    let mut sketch = scene.sketch(0);
    sketch.messages(&first, join, 1);
    scene.deliver(0, &mut sketch);
    scene.set_membership(0, &first.user, "ban");
    let message = scene.say(0);
    assert_eq!(scene.membership(0, &user), json!(join));
    assert!(scene.shows(0, &first, message));
}

#[test]
fn a_demoted_moderator_s_backdated_kick_shuts_no_server_out() {
    let mut scene = Scene::new(1);
    let moderator = scene.add_player();
    let early = scene.set_power(0, json!({&moderator.user: 50}));
    let honest = scene.add_player();
    let join = entry(&scene, MEMBER, &honest.user);
    let (closing, mut sketch) = (scene.set_join_rule("invite"), scene.sketch(0));
    scene.set_power(0, json!({}));
    // The join loses in this merge, and wins again when that is merged with the present.
    let old = sketch.messages(&moderator, early, 1);
    let merge = sketch.write(&moderator, &[old, closing], ("m.room.message", None), json!({}));
    sketch.set_membership(&moderator, merge, &honest.user, "leave");
    scene.deliver(0, &mut sketch);
    let message = scene.say(0);
    assert_eq!(scene.membership(0, &honest.user), json!(join));
    assert!(scene.shows(0, &honest, message));
    scene.restart_all();
    assert!(scene.shows(0, &honest, message));
}

#[test]
fn a_change_of_profile_beside_a_kick_and_a_new_invite_counts() {
    let scene = Scene::new(1);
    let [target, inviter] = [(); 2].map(|()| scene.add_player());
    let rules = scene.set_join_rule("invite");
    let cited = [entry(&scene, POWER_LEVELS, ""), entry(&scene, MEMBER, &target.user), rules];
    scene.set_membership(0, &target.user, "leave");
    invite_by(&scene, &inviter, &target.user);
    let profile = forge(&scene, (&target, &target.user), "join", [&[rules], &cited]);
    import(&scene.residents[0], std::slice::from_ref(&profile));
    assert_is_in_room(&scene, &target, profile.id());
}

/// Merges what has come, and checks that the player has this join, and reads.
fn assert_is_in_room(scene: &Scene, player: &Player, join: EventId) {
    let message = scene.say(0);
    assert_eq!(scene.membership(0, &player.user), json!(join));
    assert!(scene.shows(0, player, message));
}

#[test]
fn a_local_moderator_s_kick_that_its_ban_defeats_shuts_no_server_out() {
    let scene = Scene::new(1);
    let moderator = scene.add_player();
    scene.set_power(0, json!({&moderator.user: 50}));
    let user = moderator.user.replace("player", "second");
    let cited = [POWER_LEVELS, "m.room.join_rules"].map(|it| entry(&scene, it, ""));
    let join = forge_at(&scene, (&moderator, &user), "join", [&[scene.say(0)], &cited], now_ms());
    import(&scene.residents[0], std::slice::from_ref(&join));
    let (fork, mut sketch) = (scene.set_join_rule("invite"), scene.sketch(0));
    sketch.set_membership(&moderator, fork, &user, "leave");
    scene.set_membership(0, &moderator.user, "ban");
    scene.deliver(0, &mut sketch);
    assert_is_in_room(&scene, &Player { user, ..moderator }, join.id());
}

#[test]
fn a_ban_by_a_moderator_whom_both_sides_demote_shuts_no_server_out() {
    let scene = Scene::new(1);
    let [target, moderator, boss] = [(); 3].map(|()| scene.add_player());
    let join = entry(&scene, MEMBER, &target.user);
    scene.set_power(0, json!({&moderator.user: 50, &boss.user: 100}));
    let (fork, mut sketch) = (scene.set_join_rule("invite"), scene.sketch(0));
    scene.set_power(0, json!({&boss.user: 100}));
    let ban = sketch.set_membership(&moderator, fork, &target.user, "ban");
    sketch.write(&boss, &[ban], (POWER_LEVELS, Some("")), json!({"users": {&boss.user: 100}}));
    scene.deliver(0, &mut sketch);
    assert_is_in_room(&scene, &target, join);
}

#[test]
fn a_user_whose_kick_a_reset_has_undone_stays_when_its_inviter_leaves() {
    let scene = Scene::new(1);
    let [target, moderator, inviter, distant] = [(); 4].map(|()| scene.add_player());
    scene.set_power(0, json!({&moderator.user: 50}));
    let (rules, mut sketch) = (scene.set_join_rule("invite"), scene.sketch(0));
    let left = sketch.set_membership(&target, rules, &target.user, "leave");
    let invite = sketch.set_membership(&inviter, left, &target.user, "invite");
    let join = sketch.set_membership(&target, invite, &target.user, "join");
    sketch.set_membership(&moderator, join, &target.user, "leave");
    scene.deliver(0, &mut sketch);
    scene.set_power(0, json!({}));
    invite_by(&scene, &inviter, &target.user);
    sketch.messages(&distant, join, 1);
    scene.deliver(0, &mut sketch);
    assert_is_in_room(&scene, &target, join);

    let mut sketch = scene.sketch(0);
    sketch.set_membership(&inviter, sketch.head(), &inviter.user, "leave");
    scene.deliver(0, &mut sketch);
    assert_is_in_room(&scene, &target, join);
}

#[test]
fn an_acl_that_was_lifted_does_not_come_back_when_resets_drop_both() {
    const ACL: (&str, Option<&str>) = ("m.room.server_acl", Some(""));
    let scene = Scene::new(1);
    let [denied, first, second] = [(); 3].map(|()| scene.add_player());
    let join = entry(&scene, MEMBER, &denied.user);
    for (moderator, allowed) in [(first, "elsewhere"), (second, "*")] {
        let (fork, mut sketch) =
            (scene.set_power(0, json!({&moderator.user: 50})), scene.sketch(0));
        sketch.write(&moderator, &[fork], ACL, json!({"allow": [allowed]}));
        scene.deliver(0, &mut sketch);
        scene.set_power(0, json!({}));
        sketch.messages(&moderator, fork, 1);
        scene.deliver(0, &mut sketch);
        scene.say(0);
    }
    assert_is_in_room(&scene, &denied, join);
}

#[test]
fn a_knock_that_cites_refused_events_does_not_wait_for_them() {
    let scene = Scene::new(1);
    let mut it = Backdated::under(&scene, "knock");
    it.ban(&scene);
    let third = it.second.user.replace("second", "third");
    let auth_events = [entry(&scene, POWER_LEVELS, ""), it.rules];
    let knock = forge(&scene, (&it.second, &third), "knock", [&[it.join], &auth_events]);
    let events = [it.sketch.take_unsent(), vec![knock.clone()]].concat();
    push(&it.second.server, &scene.residents[0], &events);
    scene.residents[0].state_at(&knock).assert_error(404, "M_NOT_FOUND");
}

#[test]
fn a_server_that_lacks_the_history_takes_no_join_from_one_that_may_be_banned() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let (contact, newcomer) = (&cast.rogues[0], cast.newcomer(&[], 0));
    contact.on("packed", async |_| not_now());
    cast.begin_join(&newcomer, &[&contact.name]);
    eventually(|| !contact.script.asked("packed").is_empty());
    let server = Stranger::serving(Router::new());
    let user = format!("@banned:{}", server.name);
    let join = Template {
        room_id: cast.room.manifest.room_id.clone(),
        sender: user.clone(),
        event_type: MEMBER.into(),
        state_key: Some(user),
        content: json!({"membership": "join"}).to_string(),
        prev_events: vec![cast.lie_at()],
        auth_events: vec![cast.lie_at()],
        ..Template::default()
    };
    let sign =
        |it: &Template| it.build(RoomVersion::V12).unwrap().sign(server.client.signing_key());
    let prev_events = vec![sign(&join).id()];
    let message = Template {
        event_type: "m.room.message".into(),
        state_key: None,
        prev_events,
        ..join.clone()
    };
    let join = sign(&join);
    push(&server, &newcomer, &[join.clone(), sign(&message)]);
    assert_ne!(newcomer.state_at(&join).status, 409, "it waits for the history");
}

#[test]
fn a_server_that_lacks_the_history_keeps_no_message_of_a_stranger() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let (contact, newcomer) = (&cast.rogues[0], cast.newcomer(&[], 0));
    contact.on("packed", async |_| not_now());
    cast.begin_join(&newcomer, &[&contact.name]);
    eventually(|| !contact.script.asked("packed").is_empty());
    let stranger = Attacker::new(&cast.room.manifest.room_id);
    let message = stranger.sign(stranger.draft(&[cast.lie_at()], &[cast.lie_at()], 0));
    push(&stranger.server, &newcomer, std::slice::from_ref(&message));
    assert_ne!(newcomer.state_at(&message).status, 409, "it waits for the history");
}

/// The own join in that part may be an earlier one, and the other server banned since.
#[test]
fn part_of_a_history_that_has_our_join_makes_no_server_in_it_a_source() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let (contact, newcomer) = (&cast.rogues[0], cast.newcomer(&[], 0));
    contact.on("heads", |exchange| heads_with(exchange, "caught_up", false.into()));
    let (asked, askers) = std::sync::mpsc::channel();
    let note = async move |headers: axum::http::HeaderMap| {
        let _ = asked.send(headers["authorization"].to_str().unwrap().to_owned());
        axum::http::StatusCode::NOT_FOUND
    };
    let heads = axum::routing::get(note);
    let server = Stranger::serving(Router::new().route("/_roomstate/v1/rooms/{room}/heads", heads));
    let mut at_contact = Node::new();
    at_contact.name = contact.name.clone();
    let user = format!("@banned:{}", server.name);
    let join = server.make_join(&at_contact, &cast.room.manifest.room_id, &user).unwrap();
    server.send_join(&at_contact, &join, true).unwrap();
    cast.begin_join(&newcomer, &[&contact.name]);
    let (room, unknown) = (escape(&cast.room.manifest.room_id), EventId::from_bytes([7; 32]));
    let news = format!("/_roomstate/v1/rooms/{room}/heads?newest={unknown}");
    eventually(|| server.get(&newcomer, &news).is_ok());
    throughout_the_wait(|| assert!(askers.try_iter().all(|it| !it.contains(&newcomer.name))));
}

#[test]
fn a_join_on_an_unmerged_leave_counts_only_if_its_user_could_join_now() {
    let mut scene = Scene::new(1);
    let [leaver, invited, honest] = [(); 3].map(|()| scene.add_player());
    let public = scene.say(0);
    scene.set_join_rule("invite");
    let (mut sketch, closed) = move_far_on(&scene, &honest);
    let secret = sketch.head();
    let leave = sketch.set_membership(&leaver, public, &leaver.user, "leave");
    sketch.set_membership(&leaver, leave, &leaver.user, "join");
    let other_leave = sketch.set_membership(&invited, closed, &invited.user, "leave");
    let invite = sketch.set_membership(&honest, other_leave, &invited.user, "invite");
    sketch.set_membership(&invited, invite, &invited.user, "join");
    scene.deliver(0, &mut sketch);
    assert!(scene.shows(0, &invited, secret));
    assert_reads_up_to(&mut scene, &leaver, leave, secret);
}

#[test]
fn a_ban_that_only_the_whole_resolution_upholds_is_obeyed() {
    for extremities in [0, 100] {
        let mut scene = Scene::new(1);
        let [boss, rogue, moderator, hostile] = [(); 4].map(|()| scene.add_player());
        let users = json!({&boss.user: 100, &rogue.user: 75});
        let mut with_moderator = users.clone();
        with_moderator[&moderator.user] = json!(50);
        let (fork, mut sketch) = (scene.set_power(0, with_moderator), scene.sketch(0));
        let demotion =
            sketch.write(&rogue, &[fork], (POWER_LEVELS, Some("")), json!({"users": users}));
        let secret = sketch.messages(&boss, demotion, FAR);
        scene.deliver(0, &mut sketch);
        sketch.siblings(&boss, fork, extremities);
        sketch.set_membership(&boss, fork, &rogue.user, "ban");
        let ban = sketch.set_membership(&moderator, fork, &hostile.user, "ban");
        scene.deliver(0, &mut sketch);
        if extremities == 0 {
            assert_reads_up_to(&mut scene, &hostile, ban, secret);
        }
        // So many are resolved only when somebody asks.
        eventually(|| scene.membership(0, &hostile.user) == json!(ban));
        assert!(!scene.shows(0, &hostile, secret));
    }
}

#[test]
fn a_ban_that_has_failed_is_obeyed_once_a_later_one_makes_the_resolution_uphold_it() {
    let scene = Scene::new(1);
    let [boss, rogue, moderator, hostile] = [(); 4].map(|()| scene.add_player());
    let users = json!({&boss.user: 100, &rogue.user: 75});
    let mut with_moderator = users.clone();
    with_moderator[&moderator.user] = json!(50);
    let (fork, mut sketch) = (scene.set_power(0, with_moderator), scene.sketch(0));
    let demotion = sketch.write(&rogue, &[fork], (POWER_LEVELS, Some("")), json!({"users": users}));
    let secret = sketch.messages(&boss, demotion, FAR);
    scene.deliver(0, &mut sketch);
    sketch.set_membership(&moderator, fork, &hostile.user, "ban");
    scene.deliver(0, &mut sketch);
    assert!(scene.shows(0, &hostile, secret));
    sketch.set_membership(&boss, fork, &rogue.user, "ban");
    scene.deliver(0, &mut sketch);
    assert!(!scene.shows(0, &hostile, secret));
}

#[test]
fn a_leave_that_is_not_merged_ends_a_server_s_reading() {
    let mut scene = Scene::new(1);
    let [leaver, honest] = [(); 2].map(|()| scene.add_player());
    scene.set_join_rule("invite");
    let (mut sketch, fork) = move_far_on(&scene, &honest);
    let secret = sketch.head();
    assert!(scene.shows(0, &leaver, secret));
    let leave = sketch.set_membership(&leaver, fork, &leaver.user, "leave");
    scene.deliver(0, &mut sketch);
    assert_eq!(scene.membership(0, &leaver.user), json!(leave));
    assert_reads_up_to(&mut scene, &leaver, leave, secret);
}

#[test]
fn a_creator_who_has_left_does_not_get_in_by_a_second_first_join() {
    let (node, server) = (Node::new().started(), Stranger::serving(Router::new()));
    let creator = Player { user: format!("@creator:{}", server.name), server };
    let create = Template {
        sender: creator.user.clone(),
        event_type: "m.room.create".into(),
        state_key: Some(String::new()),
        content: json!({"room_version": "12"}).to_string(),
        ..Template::default()
    };
    let create = create.build(RoomVersion::V12).unwrap();
    let create = create.sign(creator.server.client.signing_key());
    import(&node, std::slice::from_ref(&create));
    let mut scene = Scene::around(node, create.room_id());
    scene.converge();
    let mut sketch = scene.sketch(0);
    let join = sketch.set_membership(&creator, create.id(), &creator.user, "join");
    let set_rule = |sketch: &mut Sketch, parent, rule| {
        sketch.write(
            &creator,
            &[parent],
            ("m.room.join_rules", Some("")),
            json!({"join_rule": rule}),
        )
    };
    let levels = sketch.write(&creator, &[join], (POWER_LEVELS, Some("")), json!({}));
    set_rule(&mut sketch, levels, "public");
    scene.deliver(0, &mut sketch);
    let (honest, mut sketch) = (scene.add_player(), scene.sketch(0));
    let head = sketch.head();
    let closed = set_rule(&mut sketch, head, "invite");
    let leave = sketch.set_membership(&creator, closed, &creator.user, "leave");
    let secret = sketch.messages(&honest, leave, FAR);
    scene.deliver(0, &mut sketch);
    let content = json!({"membership": "join", "displayname": "again"});
    sketch.write(&creator, &[create.id()], (MEMBER, Some(&creator.user)), content);
    scene.deliver(0, &mut sketch);
    assert_eq!(scene.membership(0, &creator.user), json!(leave));
    assert_reads_up_to(&mut scene, &creator, leave, secret);
}

#[test]
fn a_ban_is_obeyed_although_older_unmerged_power_levels_lack_its_moderator() {
    let mut scene = Scene::new(1);
    let [first, second, moderator, hostile] = [(); 4].map(|()| scene.add_player());
    let mut users = json!({&first.user: 100, &second.user: 100});
    let fork = scene.set_power(0, users.clone());
    let mut sketch = scene.sketch(0);
    sketch.write(&first, &[fork], (POWER_LEVELS, Some("")), json!({"users": users, "invite": 10}));
    let older_levels = sketch.take_unsent();
    std::thread::sleep(std::time::Duration::from_millis(2));
    users[&moderator.user] = json!(50);
    let promotion =
        sketch.write(&second, &[fork], (POWER_LEVELS, Some("")), json!({"users": users}));
    sketch.messages(&second, promotion, FAR);
    scene.deliver(0, &mut sketch);
    import(&scene.residents[0], &older_levels);
    let ban = sketch.set_membership(&moderator, promotion, &hostile.user, "ban");
    let secret = sketch.messages(&moderator, ban, 1);
    scene.deliver(0, &mut sketch);
    assert_eq!(scene.membership(0, &hostile.user), json!(ban));
    assert_reads_up_to(&mut scene, &hostile, ban, secret);

    // A moderator whose demotion is merged gains nothing by going back in time.
    let (scene, honest) = (Scene::new(1), &first);
    let [moderator, victim] = [(); 2].map(|()| scene.add_player());
    let promotion = scene.set_power(0, json!({&moderator.user: 50}));
    scene.set_power(0, json!({}));
    let (mut sketch, _) = move_far_on(&scene, &victim);
    let last = sketch.head();
    sketch.set_membership(&moderator, promotion, &victim.user, "ban");
    scene.deliver(0, &mut sketch);
    assert!(scene.shows(0, &victim, last) && !scene.shows(0, honest, last));
}

#[test]
fn a_room_that_becomes_world_readable_keeps_its_earlier_messages_from_strangers() {
    let scene = Scene::new(2);
    let (member, stranger) = (scene.add_player(), Stranger::serving(Router::new()));
    let private = scene.say(0);
    scene.send(0, VISIBILITY, Some(""), json!({"history_visibility": "world_readable"}));
    let public = scene.say(0);
    let name = &scene.residents[0].name;
    let reads = |server: &Stranger, id: EventId| {
        let post = |endpoint| server.client.post(name, scene.remote_path(endpoint));
        let requests = [
            server.client.get(name, format!("/_matrix/federation/v1/event/{id}")),
            post("packed").bytes(id.as_bytes().to_vec()),
            post("events").json(&json!({"ancestors": {"from": [id], "held": [], "limit": 1}})),
            post("events").json(&json!({"ids": [id]})),
        ];
        requests.map(|it| server.bytes(it).unwrap().windows(6).any(|it| it == b"secret"))
    };
    assert_eq!(reads(&member.server, private), [true; 4]);
    assert_eq!(reads(&stranger, public), [true; 4]);
    assert_eq!(reads(&stranger, private), [false; 4]);
}

/// Whether the resident would authorise a player's join of a room that is restricted to the scene's.
fn vouches(scene: &Scene, player: &Player) -> impl Fn() -> bool {
    let node = &scene.residents[0];
    let room_id = node.create_room(json!({"creator": scene.admin(0), "join_rule": "invite"}));
    let allow = json!([{"type": "m.room_membership", "room_id": scene.room_id}]);
    let rules = json!({"join_rule": "restricted", "allow": allow});
    let event = json!({"sender": scene.admin(0), "type": "m.room.join_rules", "state_key": "", "content": rules});
    assert_eq!(node.in_room(&room_id, "send", event).status, 200);
    move || player.server.make_join(node, &room_id, &player.user).is_ok()
}

#[test]
fn a_ban_or_a_leave_that_is_not_merged_stops_a_restricted_join() {
    let scene = Scene::new(1);
    let [moderator, banned, leaver] = [(); 3].map(|()| scene.add_player());
    scene.set_power(0, json!({&moderator.user: 50}));
    let (mut sketch, fork) = move_far_on(&scene, &banned);
    let vouches = [&banned, &leaver].map(|player| vouches(&scene, player));
    assert_eq!(vouches.each_ref().map(|it| it()), [true; 2]);
    sketch.set_membership(&moderator, fork, &banned.user, "ban");
    sketch.set_membership(&leaver, fork, &leaver.user, "leave");
    scene.deliver(0, &mut sketch);
    assert_eq!(vouches.each_ref().map(|it| it()), [false; 2]);
}

#[test]
fn join_rules_that_are_not_merged_stop_a_restricted_join() {
    let scene = Scene::new(1);
    let (node, moderator) = (&scene.residents[0], scene.add_player());
    let (space, guest) =
        (node.create_room(json!({"creator": scene.admin(0)})), Stranger::serving(Router::new()));
    let guest = Player { user: format!("@guest:{}", guest.name), server: guest };
    let join = guest.server.make_join(node, &space, &guest.user).unwrap();
    guest.server.send_join(node, &join, true).unwrap();
    let allowing = |room_id: &str| json!({"join_rule": "restricted", "allow": [{"type": "m.room_membership", "room_id": room_id}]});
    scene.set_power(0, json!({&moderator.user: 50}));
    scene.send(0, "m.room.join_rules", Some(""), allowing(&space));
    let (mut sketch, fork) = move_far_on(&scene, &moderator);
    assert!(scene.offers_join(0, &guest));
    let rules = sketch.write(
        &moderator,
        &[fork],
        ("m.room.join_rules", Some("")),
        allowing(&scene.room_id),
    );
    scene.deliver(0, &mut sketch);
    assert!(!scene.offers_join(0, &guest));
    assert_eq!(scene.detail(0)["restrictions"], json!([rules]));
}

#[test]
fn a_fraud_proof_is_given_only_in_its_own_room() {
    let scene = Scene::new(1);
    let (node, liar, nosy) =
        (&scene.residents[0], scene.add_player(), Stranger::serving(Router::new()));
    let other_room = node.create_room(json!({"creator": scene.admin(0)}));
    let join = nosy.make_join(node, &other_room, &format!("@nosy:{}", nosy.name)).unwrap();
    nosy.send_join(node, &join, true).unwrap();

    let claim = Claim::Seal(Link { id: entry(&scene, MEMBER, &liar.user), seal: Hash::EMPTY });
    let lie = Statement { create: EventId::from_bytes([7; 32]), claim };
    let lie = lie.sign(liar.server.client.signing_key()).to_bytes();
    let dispute = |server: &Stranger, room_id: &str| {
        let path = room_path(&escape(room_id).to_string(), "dispute");
        server.bytes(server.client.post(&node.name, path).bytes(lie.clone()))
    };
    let proof = dispute(&liar.server, &scene.room_id);
    assert!(proof.is_some());
    assert_ne!(dispute(&nosy, &other_room), proof);
    assert_eq!(dispute(&liar.server, &scene.room_id), proof);
}

/// A player leaves on a far branch of a quiet room with this join rule. Returns the leave and the rule.
fn leave_far_behind(scene: &Scene, player: &Player, rule: &str) -> (EventId, EventId) {
    let (honest, rules) = (scene.add_player(), scene.set_join_rule(rule));
    let (mut sketch, fork) = move_far_on(scene, &honest);
    eventually(|| crate::federating::resolved(&scene.residents[0]) == sketch.room.len());
    let leave = sketch.set_membership(player, fork, &player.user, "leave");
    assert!(push(&player.server, &scene.residents[0], &sketch.take_unsent()));
    // It may go on delivering for a moment.
    std::thread::sleep(roomstate_protocol::Timers::DEFAULT.admission.delivery_permit);
    (leave, rules)
}

#[test]
fn a_knock_and_its_withdrawal_behind_a_far_leave_are_judged_at_once() {
    for (rule, status) in [("knock", 200), ("invite", 404)] {
        let scene = Scene::new(1);
        let player = scene.add_player();
        let knocking = scene.set_join_rule("knock");
        scene.set_join_rule("public");
        let (leave, _) = leave_far_behind(&scene, &player, rule);
        let (own, levels) = ((&player, player.user.as_str()), entry(&scene, POWER_LEVELS, ""));
        let knock = forge(&scene, own, "knock", [&[leave], &[levels, knocking, leave]]);
        let withdrawal = forge(&scene, own, "leave", [&[knock.id()], &[levels, knock.id()]]);
        let events = [knock, withdrawal];
        assert!(push(&player.server, &scene.residents[0], &events), "it is put off");
        events.iter().for_each(|it| assert_eq!(scene.residents[0].state_at(it).status, status));
    }
}

#[test]
fn a_join_beside_a_far_leave_does_not_pass_for_a_change_of_profile() {
    let scene = Scene::new(1);
    let player = scene.add_player();
    let (joined, levels) = (entry(&scene, MEMBER, &player.user), entry(&scene, POWER_LEVELS, ""));
    let (leave, rules) = leave_far_behind(&scene, &player, "invite");
    let join = forge(&scene, (&player, &player.user), "join", [&[rules], &[levels, rules, joined]]);
    push(&player.server, &scene.residents[0], std::slice::from_ref(&join));
    scene.residents[0].state_at(&join).assert_error(404, "M_NOT_FOUND");
    assert!(scene.shows(0, &player, leave) && !scene.shows(0, &player, scene.say(0)));
}

#[test]
fn a_server_that_answers_its_ban_at_once_with_a_backdated_join_stays_out() {
    let mut scene = Scene::new(1);
    let mut it = Backdated::under(&scene, "invite");
    let backdated = it.sketch.take_unsent();
    let first = it.second.user.replace("second", "player");
    let auth_events = [entry(&scene, POWER_LEVELS, ""), it.rules, entry(&scene, MEMBER, &first)];
    let profile = forge(&scene, (&it.second, &first), "join", [&[it.rules], &auth_events]);
    // So that the delivery before the ban earns a new permit.
    std::thread::sleep(roomstate_protocol::Timers::DEFAULT.admission.delivery_permit);
    assert!(push(&it.second.server, &scene.residents[0], &[profile]));
    let ban = scene.set_membership(0, &first, "ban");
    push(&it.second.server, &scene.residents[0], &backdated);
    backdated
        .iter()
        .for_each(|it| scene.residents[0].state_at(it).assert_error(404, "M_NOT_FOUND"));
    let secret = scene.say(0);
    assert_reads_up_to(&mut scene, &it.second, ban, secret);
}
