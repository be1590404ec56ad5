//! A member ignores a redaction that evades a kick which a state reset has undone, however it comes.
//! Nobody's word makes it ignore a rightful one.

use axum::Json;
use axum::response::IntoResponse;
use roomstate_event::EventId;
use roomstate_protocol::feed::wire::Shown;
use serde_json::{Value, json};

use crate::harness::{Node, eventually};
use crate::members::Reader;
use crate::rogue::{Cast, room_of};
use crate::scene::{POWER_LEVELS, Player, Scene};
use crate::settling::not_now;

/// A room with two moderators, and a member whose two witnesses and contact can be made to lie.
struct Stage {
    cast: Cast,
    scene: Scene,
    member: Node,
    reader: Reader,
    senior: Player,
    junior: Player,
    target: EventId,
}

impl Stage {
    fn new() -> Self {
        let mut cast = Cast::new(room_of(20), 1, &[None, None, None]);
        cast.set_state(POWER_LEVELS, json!({"users": {cast.honest[0].user("admin"): 200}}));
        let member = cast.newcomer(&[&cast.rogues[0].name, &cast.rogues[1].name], 2);
        cast.join(&member, &[&cast.rogues[2].name], "verified");
        let scene = Scene::around(cast.honest.remove(0), &cast.room.manifest.room_id);
        scene.set_membership(0, &scene.admin(0), "join");
        let [senior, junior] = [(); 2].map(|()| scene.add_player());
        let (reader, target) = (Reader::new(&scene.room_id), scene.say(0));
        let mut stage = Self { cast, scene, member, reader, senior, junior, target };
        stage.set_senior_s_level(100);
        stage.target = stage.settle();
        stage
    }

    fn set_senior_s_level(&self, level: u8) -> EventId {
        let users =
            json!({self.scene.admin(0): 200, &self.senior.user: level, &self.junior.user: 50});
        self.scene.set_power(0, users)
    }

    /// Waits until the member has all events up to a new message, and returns that.
    fn settle(&mut self) -> EventId {
        let said = self.scene.say(0);
        self.reader.until(&self.member, &said.to_string());
        eventually(|| {
            self.member.get(&self.scene.path("state")).json["member"]["has_gap"] == false
        });
        said
    }

    fn set_junior(&self, sender: &Player, parent: EventId, membership: &str) -> EventId {
        let mut sketch = self.scene.sketch(0);
        let event = sketch.set_membership(sender, parent, &self.junior.user, membership);
        self.scene.deliver(0, &mut sketch);
        event
    }

    fn junior_sends(&self, parent: EventId, kind: &str, content: Value) -> EventId {
        let mut sketch = self.scene.sketch(0);
        let event = sketch.write(&self.junior, &[parent], (kind, None), content);
        self.scene.deliver(0, &mut sketch);
        event
    }

    fn redact(&self, parent: EventId) -> EventId {
        self.junior_sends(parent, "m.room.redaction", json!({"redacts": self.target}))
    }

    fn kick(&self) -> EventId {
        self.set_junior(&self.senior, self.target, "leave")
    }

    /// Has a reset undo the kick, and returns the event after that.
    fn undo(&self, kick: EventId) -> EventId {
        self.set_senior_s_level(0);
        self.junior_sends(self.target, "m.room.message", json!({}));
        let merge = self.scene.say(0);
        assert_ne!(self.scene.membership(0, &self.junior.user), json!(kick));
        merge
    }

    fn has_erased(&mut self) -> bool {
        self.settle();
        let event = self.member.get(&self.scene.path(&format!("events/{}", self.target)));
        assert_eq!(event.status, 200);
        event.json["content"] == json!({})
    }

    /// The witnesses deny every redaction, or else they answer no such question.
    fn spoil_witnesses(&self, lie: bool) {
        for witness in &self.cast.rogues {
            witness.on("shown", move |_| async move {
                if lie { Json(["no"]).into_response() } else { not_now() }
            });
        }
    }
}

/// The junior moderator redacts on the event that `history` returns.
fn assert_obeyed_whatever_the_witnesses_say(history: fn(&mut Stage) -> EventId) {
    for lie in [true, false] {
        let mut stage = Stage::new();
        stage.spoil_witnesses(lie);
        let parent = history(&mut stage);
        stage.settle();
        stage.redact(parent);
        assert!(stage.has_erased(), "{lie}");
    }
}

#[test]
fn witnesses_have_no_say_on_a_moderator_who_has_joined_again() {
    assert_obeyed_whatever_the_witnesses_say(|stage| {
        let join = stage.set_junior(&stage.junior, stage.kick(), "join");
        stage.set_junior(&stage.junior, join, "join")
    });
}

#[test]
fn witnesses_have_no_say_on_a_moderator_who_has_joined_again_much_later() {
    assert_obeyed_whatever_the_witnesses_say(|stage| {
        stage.kick();
        let (said, mut sketch) = (stage.settle(), stage.scene.sketch(0));
        let last = sketch.messages(&stage.senior, said, 4200);
        stage.scene.deliver(0, &mut sketch);
        stage.set_junior(&stage.junior, last, "join")
    });
}

#[test]
fn witnesses_have_no_say_on_a_moderator_who_has_left_and_joined_after_a_reset() {
    assert_obeyed_whatever_the_witnesses_say(|stage| {
        let kick = stage.kick();
        stage.settle();
        stage.undo(kick);
        let said = stage.settle();
        let leave = stage.set_junior(&stage.junior, said, "leave");
        stage.set_junior(&stage.junior, leave, "join")
    });
}

#[test]
fn witnesses_have_no_say_on_a_kick_that_a_demoted_moderator_has_backdated() {
    assert_obeyed_whatever_the_witnesses_say(|stage| {
        stage.set_senior_s_level(0);
        stage.settle();
        stage.kick();
        stage.settle()
    });
}

#[test]
fn a_restart_does_not_make_a_member_obey_a_kicked_moderator() {
    let mut stage = Stage::new();
    for resident in &stage.cast.rogues {
        resident.on("kicks", |_| async { Json(json!([])).into_response() });
    }
    stage.kick();
    stage.set_senior_s_level(0);
    stage.settle();
    stage.member.kill();
    stage.member.start();
    stage.settle();
    stage.redact(stage.target);
    assert!(!stage.has_erased());
}

#[test]
fn a_member_ignores_a_kicked_moderator_s_redaction_that_it_gets_before_the_kick() {
    let mut stage = Stage::new();
    stage.member.kill();
    // No frame holds all these, so the kick comes in a gap.
    let last = (0..7).fold(stage.undo(stage.kick()), |last, _| {
        stage.junior_sends(last, "m.room.message", json!({"body": "x".repeat(50_000)}))
    });
    let redaction = stage.redact(last);
    for room in stage.cast.rogues.iter().flat_map(|it| it.server().rooms()) {
        let find =
            || room.run(roomstate_node::Priority::Live, move |it| Ok(it.position(&redaction)));
        eventually(|| crate::harness::block_on(find()).unwrap().is_some());
    }
    stage.member.start();
    assert!(!stage.has_erased());
}

#[test]
fn a_feed_goes_on_while_the_witnesses_do_not_judge_a_redaction() {
    let mut stage = Stage::new();
    stage.spoil_witnesses(false);
    stage.kick();
    stage.set_senior_s_level(0);
    stage.settle();
    stage.redact(stage.target);
    assert!(!stage.has_erased());

    for witness in &stage.cast.rogues {
        witness.on("shown", |_| async { Json([Shown::RedactsAny]).into_response() });
    }
    eventually(|| stage.has_erased());
}

#[test]
fn a_redaction_waits_for_silent_witnesses_and_reaches_clients_once_they_answer() {
    let mut stage = Stage::new();
    stage.spoil_witnesses(false);
    for witness in &stage.cast.rogues[..2] {
        witness.on("kicks", |_| async { not_now() });
    }
    let redaction = stage.redact(stage.target);
    assert!(!stage.has_erased());

    for witness in &stage.cast.rogues {
        witness.on("shown", |_| async { Json([Shown::RedactsAny]).into_response() });
    }
    stage.reader.until(&stage.member, &redaction.to_string());
    assert!(stage.has_erased());
}

#[test]
fn witnesses_cannot_give_a_redaction_more_reach_than_its_power_levels() {
    for is_late in [false, true] {
        let mut stage = Stage::new();
        stage.spoil_witnesses(false);
        let lie = |stage: &Stage| {
            for witness in &stage.cast.rogues {
                witness.on("shown", |_| async { Json([Shown::RedactsAny]).into_response() });
            }
        };
        stage.junior = stage.scene.add_player();
        stage.target = stage.settle();
        stage.kick();
        stage.scene.set_power(0, json!({stage.scene.admin(0): 200}));
        stage.settle();
        if !is_late {
            lie(&stage);
        }
        let redaction = stage.redact(stage.target);
        if is_late {
            stage.settle();
            lie(&stage);
        }
        stage.reader.until(&stage.member, &redaction.to_string());
        assert!(!stage.has_erased(), "{is_late}");
    }
}
