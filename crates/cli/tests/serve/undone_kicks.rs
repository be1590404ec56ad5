//! A member ignores a redaction that evades a kick which a state reset has undone, however it comes.
//! One witness's word does not make it ignore a rightful one.

use std::sync::Arc;

use parking_lot::Mutex;
use roomstate_certificate::marks::{Answer, Judgement, Question};
use roomstate_event::EventId;
use serde_json::{Value, json};

use crate::forging::{ALL_WAYS, Lies};
use crate::harness::{Node, eventually};
use crate::members::Reader;
use crate::rogue::{Cast, Rogue, room_of};
use crate::scene::{POWER_LEVELS, Player, Scene};

/// A room with two moderators, and a member whose contact and witnesses can be made to lie. It needs two of those.
struct Stage {
    cast: Cast,
    scene: Scene,
    member: Node,
    reader: Reader,
    senior: Player,
    junior: Player,
    target: EventId,
    redactions: Arc<Mutex<Vec<EventId>>>,
    lies: Lies,
    is_put_off: bool,
}

impl Stage {
    fn new() -> Self {
        Self::with_witnesses(2)
    }

    fn with_witnesses(count: usize) -> Self {
        let mut cast = Cast::new(room_of(20), 1, &vec![None; 1 + count]);
        cast.set_state(POWER_LEVELS, json!({"users": {cast.honest[0].user("admin"): 200}}));
        let member = cast.newcomer(&Vec::from_iter(cast.rogues[1..].iter().map(|it| &it.name)), 2);
        cast.join(&member, &[&cast.rogues[0].name], "verified");
        let scene = Scene::around(cast.honest.remove(0), &cast.room.manifest.room_id);
        scene.set_membership(0, &scene.admin(0), "join");
        let [senior, junior] = [(); 2].map(|()| scene.add_player());
        let (reader, target) = (Reader::new(&scene.room_id), scene.say(0));
        let (redactions, lies, is_put_off) = Default::default();
        let mut stage = Self {
            cast,
            scene,
            member,
            reader,
            senior,
            junior,
            target,
            redactions,
            lies,
            is_put_off,
        };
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
        // An event that waits for its judgement counts as a gap.
        eventually(|| {
            self.is_put_off
                || self.member.get(&self.scene.path("state")).json["member"]["has_gap"] == false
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
        self.redactions.lock().extend((kind == "m.room.redaction").then_some(event));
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

    /// From now on, these servers judge the junior moderator's redactions so, as witnesses and as feeders.
    fn have_judged(&self, liars: &[Rogue], judgement: Judgement) {
        let redactions = self.redactions.clone();
        let lie = move |question: &Question, answer: &mut Answer| {
            for (listed, mark) in question.events.iter().zip(&mut answer.marks) {
                let is_judged = !listed.is_bare() && redactions.lock().contains(&listed.id);
                mark.iter_mut().filter(|_| is_judged).for_each(|it| it.judgement = judgement);
            }
        };
        for liar in liars {
            let lie = lie.clone();
            self.lies.in_marks(liar, lie.clone());
            self.lies.in_updates(liar, ALL_WAYS, move |forger, update| {
                forger.resign(&update.shared.question, &mut update.shared.own, &lie);
            });
        }
    }

    fn have_all_judge(&mut self, judgement: Judgement) {
        self.is_put_off = judgement == Judgement::Wait;
        self.have_judged(&self.cast.rogues, judgement);
    }
}

/// The junior moderator redacts on the event that `history` returns. One of three witnesses denies it, or does not judge it.
fn assert_obeyed_whatever_one_witness_says(history: fn(&mut Stage) -> EventId) {
    for judgement in [Judgement::Hidden, Judgement::Wait] {
        let mut stage = Stage::with_witnesses(3);
        stage.have_judged(&stage.cast.rogues[1..2], judgement);
        let parent = history(&mut stage);
        stage.settle();
        stage.redact(parent);
        assert!(stage.has_erased(), "{judgement:?}");
        eventually(|| stage.lies.count() > 0);
    }
}

#[test]
fn one_witness_has_no_say_on_a_moderator_who_has_joined_again() {
    assert_obeyed_whatever_one_witness_says(|stage| {
        let join = stage.set_junior(&stage.junior, stage.kick(), "join");
        stage.set_junior(&stage.junior, join, "join")
    });
}

#[test]
fn one_witness_has_no_say_on_a_moderator_who_has_joined_again_much_later() {
    assert_obeyed_whatever_one_witness_says(|stage| {
        stage.kick();
        let (said, mut sketch) = (stage.settle(), stage.scene.sketch(0));
        let last = sketch.messages(&stage.senior, said, 4200);
        stage.scene.deliver(0, &mut sketch);
        stage.set_junior(&stage.junior, last, "join")
    });
}

#[test]
fn one_witness_has_no_say_on_a_moderator_who_has_left_and_joined_after_a_reset() {
    assert_obeyed_whatever_one_witness_says(|stage| {
        let kick = stage.kick();
        stage.settle();
        stage.undo(kick);
        let said = stage.settle();
        let leave = stage.set_junior(&stage.junior, said, "leave");
        stage.set_junior(&stage.junior, leave, "join")
    });
}

#[test]
fn one_witness_has_no_say_on_a_kick_that_a_demoted_moderator_has_backdated() {
    assert_obeyed_whatever_one_witness_says(|stage| {
        stage.set_senior_s_level(0);
        stage.settle();
        stage.kick();
        stage.settle()
    });
}

#[test]
fn a_restart_does_not_make_a_member_obey_a_kicked_moderator() {
    let mut stage = Stage::with_witnesses(3);
    stage.have_judged(&stage.cast.rogues[..2], Judgement::RedactsAny);
    stage.kick();
    stage.set_senior_s_level(0);
    stage.settle();
    stage.member.kill();
    stage.member.start();
    stage.settle();
    stage.redact(stage.target);
    assert!(!stage.has_erased());
    assert_ne!(stage.lies.count(), 0);
}

#[test]
fn a_member_ignores_a_kicked_moderator_s_redaction_that_it_gets_before_the_kick() {
    let mut stage = Stage::new();
    stage.member.kill();
    // No update holds all these, so the kick may come after the redaction.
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
    stage.have_all_judge(Judgement::Wait);
    stage.kick();
    stage.set_senior_s_level(0);
    stage.settle();
    stage.redact(stage.target);
    assert!(!stage.has_erased());
    assert_ne!(stage.lies.count(), 0);

    stage.have_all_judge(Judgement::RedactsAny);
    eventually(|| stage.has_erased());
}

#[test]
fn a_redaction_waits_for_silent_witnesses_and_reaches_clients_once_they_answer() {
    let mut stage = Stage::new();
    stage.have_all_judge(Judgement::Wait);
    let redaction = stage.redact(stage.target);
    assert!(!stage.has_erased());
    assert_ne!(stage.lies.count(), 0);

    stage.have_all_judge(Judgement::RedactsAny);
    stage.reader.until(&stage.member, &redaction.to_string());
    assert!(stage.has_erased());
}

#[test]
fn witnesses_cannot_give_a_redaction_more_reach_than_its_power_levels() {
    for is_late in [false, true] {
        let mut stage = Stage::new();
        stage.have_all_judge(if is_late { Judgement::Wait } else { Judgement::RedactsAny });
        stage.junior = stage.scene.add_player();
        stage.target = stage.settle();
        stage.kick();
        stage.scene.set_power(0, json!({stage.scene.admin(0): 200}));
        stage.settle();
        let redaction = stage.redact(stage.target);
        if is_late {
            stage.settle();
            stage.have_all_judge(Judgement::RedactsAny);
        }
        stage.reader.until(&stage.member, &redaction.to_string());
        assert!(!stage.has_erased(), "{is_late}");
        assert_ne!(stage.lies.count(), 0);
    }
}
