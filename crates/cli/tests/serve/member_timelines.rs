//! A member comes to the residents' state, and its timeline has what theirs have, or says that it has not.

use roomstate_event::EventId;
use serde_json::{Value, json};

use crate::harness::{Node, eventually};
use crate::members::Reader;
use crate::redacting::has_secret;
use crate::scene::{Player, Scene, Sketch};
use crate::unmerged::join_as_member;

fn state(scene: &Scene, node: &Node) -> Value {
    node.get(&scene.path("state?inline=false")).json
}

/// Waits until the member has the first resident's state, and knows of no gap.
fn until_in_step(scene: &Scene, member: &Node) {
    eventually(|| {
        let (ours, theirs) = (state(scene, member), state(scene, &scene.residents[0]));
        ours["heads"].is_array()
            && ours["heads"] == theirs["heads"]
            && ours["member"]["has_gap"] == false
    });
}

/// Has a player say more than one frame holds, so that all before it comes in a gap.
fn fill_a_frame(sketch: &mut Sketch, player: &Player, parent: EventId) -> EventId {
    let content = json!({"body": "x".repeat(50_000)});
    (0..7).fold(parent, |last, _| {
        sketch.write(player, &[last], ("m.room.message", None), content.clone())
    })
}

#[test]
fn a_member_gets_the_state_of_a_quiet_room_with_more_forward_extremities_than_a_feed_has_heads() {
    let scene = Scene::new(3);
    let (member, mut player) = (join_as_member(&scene), scene.add_player());
    scene.converge();
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    for number in 0..70 {
        player.user = format!("@user{number}:{}", player.server.name);
        sketch.set_membership(&player, fork, &player.user, "join");
    }
    scene.deliver(0, &mut sketch);
    until_in_step(&scene, &member);
    assert_eq!(state(&scene, &member)["unmerged"], 0);
}

#[test]
fn a_member_says_how_many_forward_extremities_its_heads_leave_out() {
    let scene = Scene::new(4);
    let (member, player) = (join_as_member(&scene), scene.add_player());
    scene.converge();
    // Only the player may speak, so no resident can merge.
    let levels = json!({"users": {&player.user: 50}, "events_default": 50});
    scene.send(0, "m.room.power_levels", Some(""), levels);
    scene.set_membership(0, &scene.admin(0), "leave");
    let mut sketch = scene.sketch(0);
    sketch.siblings(&player, sketch.head(), 30);
    scene.deliver(1, &mut sketch);
    eventually(|| state(&scene, &member)["unmerged"] == 11);
}

/// A member that has a message of the admin's, and a player who may try to redact it.
struct Redacting {
    scene: Scene,
    member: Node,
    player: Player,
    message: EventId,
}

impl Redacting {
    fn by_player_with(level: u32) -> Self {
        let scene = Scene::new(3);
        let (member, player) = (join_as_member(&scene), scene.add_player());
        scene.converge();
        scene.set_power(0, json!({&player.user: level}));
        let body = json!({"body": crate::redacting::SECRET});
        let message = scene.send(0, "m.room.message", None, body);
        Reader::new(&scene.room_id).until(&member, &message.to_string());
        Self { scene, member, player, message }
    }

    /// Delivers a redaction that builds on the message alone.
    fn redact(&self, state_key: Option<&str>, is_in_gap: bool) {
        let (mut sketch, content) = (self.scene.sketch(0), json!({"redacts": self.message}));
        let kind = ("m.room.redaction", state_key);
        let redaction = sketch.write(&self.player, &[self.message], kind, content);
        if is_in_gap {
            fill_a_frame(&mut sketch, &self.player, redaction);
        }
        self.scene.deliver(0, &mut sketch);
    }

    #[track_caller]
    fn assert_both_keep_it(&self, is_kept: bool) {
        self.scene.say(0);
        until_in_step(&self.scene, &self.member);
        let path = self.scene.path(&format!("events/{}", self.message));
        let keeps = |node: &Node| has_secret(&node.get(&path).bytes);
        assert_eq!([&self.scene.residents[0], &self.member].map(keeps), [is_kept; 2]);
    }
}

#[test]
fn a_member_obeys_a_moderator_who_has_lost_that_rank_since() {
    for is_in_gap in [false, true] {
        let mut it = Redacting::by_player_with(50);
        it.member.kill();
        it.redact(None, is_in_gap);
        match is_in_gap {
            false => it.scene.set_power(0, json!({})),
            true => it.scene.set_membership(0, &it.player.user, "leave"),
        };
        it.scene.converge();
        it.member.start();
        it.assert_both_keep_it(false);
    }
}

#[test]
fn a_member_ignores_the_redaction_of_a_user_who_has_been_promoted_since() {
    let mut it = Redacting::by_player_with(0);
    it.member.kill();
    it.redact(None, false);
    it.scene.set_power(0, json!({&it.player.user: 50}));
    it.scene.converge();
    it.member.start();
    it.assert_both_keep_it(true);
}

#[test]
fn a_member_ignores_a_former_moderator_s_backdated_redaction() {
    for (is_kicked, state_key, is_in_gap) in
        [(true, Some(""), false), (false, None, false), (false, None, true)]
    {
        let it = Redacting::by_player_with(50);
        match is_kicked {
            true => it.scene.set_membership(0, &it.player.user, "leave"),
            false => it.scene.set_power(0, json!({})),
        };
        until_in_step(&it.scene, &it.member);
        it.redact(state_key, is_in_gap);
        it.assert_both_keep_it(true);
    }
}
