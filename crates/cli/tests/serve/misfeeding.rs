//! A member's timeline comes out as a resident's, whatever its feeder and one of its witnesses do, and whenever it is killed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use roomstate_certificate::Hash;
use roomstate_certificate::marks::{Answer, Judgement, Level, Listed, MAX_LISTED, Question};
use roomstate_event::EventId;
use roomstate_lab::loopback::Network;
use roomstate_node::Priority;
use roomstate_protocol::feed::updates::Message;
use serde_json::{Value, json};

use crate::federating::through;
use crate::forging::{ALL_WAYS, Lies, Way};
use crate::harness::{Node, block_on, eventually};
use crate::members::Reader;
use crate::rogue::{Cast, Rogue, room_of};
use crate::scene::{POWER_LEVELS, Player, Scene};
use crate::settling::not_now;

/// A member that needs two of three witnesses, and reaches only those and its feeder. All four can be made to lie.
struct Stage {
    member: Node,
    cast: Cast,
    scene: Scene,
    reader: Reader,
    troll: Player,
    /// An event from long before the member's join, which stays out of its timeline.
    old: EventId,
    lies: Lies,
    _network: Network,
}

impl Stage {
    fn new() -> Self {
        let mut cast = Cast::new(room_of(20), 1, &[None; 4]);
        cast.set_state(POWER_LEVELS, json!({"users": {cast.honest[0].user("admin"): 100}}));
        let scene = Scene::around(cast.honest.remove(0), &cast.room.manifest.room_id);
        scene.set_membership(0, &scene.admin(0), "join");
        let (troll, old) = (scene.add_player(), cast.room.events.last().unwrap().id());
        let network = Network::new(|_, _| Duration::ZERO).unwrap();
        let member =
            cast.rogues[1..].iter().fold(Node::new(), |node, it| node.with("--witness", &it.name));
        let member = member.with("--threshold", "2").with_keys(&cast.room.servers.keys());
        let (member, reader) = (through(&network, member).started(), Reader::new(&scene.room_id));
        network.split([scene.residents[0].name.as_str()]);
        let mut stage = Self {
            member,
            cast,
            scene,
            reader,
            troll,
            old,
            lies: Lies::default(),
            _network: network,
        };
        stage.until_all_hold(stage.scene.say(0));
        stage.cast.join(&stage.member, &[&stage.feeder().name], "verified");
        stage.until_shown(stage.scene.say(0));
        eventually(|| stage.standing()["feeder"] == stage.feeder().name);
        stage
    }

    fn feeder(&self) -> &Rogue {
        &self.cast.rogues[0]
    }

    fn standing(&self) -> Value {
        self.member.get(&self.scene.path("timeline?limit=1")).json["member"].take()
    }

    fn until_shown(&mut self, event: EventId) {
        self.reader.until(&self.member, &event.to_string());
    }

    fn until_all_hold(&self, event: EventId) {
        for room in self.cast.rogues.iter().flat_map(|it| it.server().rooms()) {
            let find = || room.run(Priority::Live, move |it| Ok(it.position(&event)));
            eventually(|| block_on(find()).unwrap().is_some());
        }
    }

    /// The troll sends a line of messages, which are returned.
    fn troll_says(&self, parent: EventId, count: usize) -> Vec<EventId> {
        let (mut sketch, mut line) = (self.scene.sketch(0), vec![parent]);
        (0..count).for_each(|at| line.push(sketch.messages(&self.troll, line[at], 1)));
        self.scene.deliver(0, &mut sketch);
        line.split_off(1)
    }

    /// While the member is down, the troll says more than one list holds.
    fn miss_a_backlog(&mut self) -> Vec<EventId> {
        self.member.kill();
        let said = self.troll_says(self.scene.say(0), 8 * MAX_LISTED);
        self.until_all_hold(said[said.len() - 1]);
        said
    }

    /// A message is redacted, and the troll is banned between two messages. No page of the timeline has the ban and
    /// the second, and in the end it has all else once.
    fn assert_follows_a_moderator(&mut self) {
        let target = self.scene.say(0);
        let goodbye = self.troll_says(target, 1)[0];
        let redaction = self.scene.send(0, "m.room.redaction", None, json!({"redacts": target}));
        let ban = self.scene.set_membership(0, &self.troll.user, "ban");
        let (evasion, last) = (self.troll_says(goodbye, 1)[0], self.scene.say(0));
        eventually(|| {
            let timeline = self.member.get(&self.scene.path("timeline?limit=500")).json;
            let events = timeline["events"].as_array().cloned().unwrap_or_default();
            let find = |id: EventId| events.iter().find(|it| it["event_id"] == json!(id));
            assert!(find(self.old).is_none(), "history has come");
            assert!(find(ban).is_none() || find(evasion).is_none(), "{timeline}");
            [goodbye, redaction, ban, last].iter().all(|&it| find(it).is_some())
                && find(target).is_some_and(|it| it["event"]["content"] == json!({}))
        });
        self.assert_reads_once(&[target, goodbye, redaction, ban, last]);
    }

    /// The reader is never told `limited`, and the member comes to the resident's state.
    fn assert_reads_once(&mut self, events: &[EventId]) {
        events.iter().for_each(|&it| self.until_shown(it));
        let state = |node: &Node| {
            node.get(&self.scene.path("state?inline=false")).json["state_hash"].take()
        };
        eventually(|| {
            self.standing()["has_gap"] == false
                && state(&self.member) == state(&self.scene.residents[0])
        });
        self.until_shown(self.scene.say(0));
        let mut ids = Vec::from_iter(self.reader.events.iter().map(|it| it["event_id"].as_str()));
        ids.sort_unstable();
        assert!(ids.windows(2).all(|it| it[0] != it[1]), "an event has come twice");
    }

    fn assert_outlasts_the_lies(mut self) {
        self.assert_follows_a_moderator();
        assert_ne!(self.lies.count(), 0);
    }

    /// One witness lies, and the feeder hands on only its answer and one other.
    fn conspire(&self, lie: fn(&Question, &mut Answer)) {
        let witnesses = [1, 2].map(|it| self.cast.rogues[it].name.clone());
        self.lies.in_marks(&self.cast.rogues[1], lie);
        Lies::default().in_updates(self.feeder(), ALL_WAYS, move |forger, update| {
            let question = &update.shared.question;
            update.answers = witnesses.iter().filter_map(|it| forger.ask(it, question)).collect();
            forger.resign(question, &mut update.shared.own, lie);
        });
    }
}

#[test]
fn a_feeder_that_leaves_an_event_out_of_each_list_hides_none() {
    let stage = Stage::new();
    stage.lies.in_updates(stage.feeder(), ALL_WAYS, |forger, update| {
        let listed = Vec::from_iter(update.shared.question.events.iter().map(|it| it.id));
        if let Some((_, rest)) = listed.split_first() {
            forger.relist(update, rest.to_vec());
        }
    });
    stage.assert_outlasts_the_lies();
}

#[test]
fn a_feeder_that_leaves_out_an_overtaken_message_does_not_keep_it_beside_its_ban() {
    let mut stage = Stage::new();
    let moderator = stage.scene.add_player();
    let fork = stage.scene.set_power(0, json!({stage.scene.admin(0): 100, &moderator.user: 50}));
    let evasion = stage.troll_says(fork, 1)[0];
    stage.until_shown(evasion);
    // A loose message would be withheld in any case.
    eventually(|| stage.member.get(&stage.scene.path("state")).json["heads"] == json!([evasion]));
    stage.lies.in_updates(stage.feeder(), ALL_WAYS, move |forger, update| {
        let listed = Vec::from_iter(update.shared.question.events.iter().map(|it| it.id));
        if listed.contains(&evasion) {
            forger.relist(update, listed.into_iter().filter(|it| *it != evasion));
        }
    });
    let mut sketch = stage.scene.sketch(0);
    let ban = sketch.set_membership(&moderator, fork, &stage.troll.user, "ban");
    stage.scene.deliver(0, &mut sketch);
    stage.scene.say(0);
    eventually(|| {
        let timeline =
            stage.member.get(&stage.scene.path("timeline?limit=500")).json["events"].to_string();
        let has = |id: EventId| timeline.contains(&format!(r#""event_id":"{id}""#));
        assert!(!(has(ban) && has(evasion)));
        has(ban)
    });
    stage.assert_reads_once(&[ban]);
    assert_ne!(stage.lies.count(), 0);
}

#[test]
fn a_feeder_that_pads_its_lists_brings_no_history_and_makes_nobody_ask_for_what_nobody_holds() {
    let stage = Stage::new();
    let (old, absent) = (stage.old, EventId::from_bytes([7; 32]));
    stage.lies.in_updates(stage.feeder(), ALL_WAYS, move |forger, update| {
        let listed = Vec::from_iter(update.shared.question.events.iter().map(|it| it.id));
        forger.relist(update, listed.into_iter().chain([old]));
        update.shared.question.events.push(Listed { id: absent, state_hash: Hash::EMPTY });
        forger.ask_again(update);
    });
    let scripts = Vec::from_iter(stage.cast.rogues.iter().map(|it| it.script.clone()));
    stage.assert_outlasts_the_lies();
    let asked = scripts.iter().flat_map(|it| [it.asked("marked"), it.asked("events")].concat());
    assert!(
        !asked
            .into_iter()
            .any(|it| String::from_utf8_lossy(&it.body).contains(&absent.to_string()))
    );
}

#[test]
fn a_feeder_that_withholds_the_copies_of_bans_and_redactions_keeps_nothing_from_a_member() {
    let stage = Stage::new();
    stage.lies.in_copies(stage.feeder(), |it| (it.event_type() == "m.room.message").then_some(it));
    stage.assert_outlasts_the_lies();
}

#[test]
fn a_feeder_that_withholds_every_copy_keeps_nothing_from_a_member() {
    let stage = Stage::new();
    stage.lies.in_copies(stage.feeder(), |_| None);
    stage.assert_outlasts_the_lies();
}

#[test]
fn a_feeder_and_one_witness_that_turn_each_judgement_round_only_cost_time() {
    let stage = Stage::new();
    stage.conspire(|_, answer| {
        for mark in answer.marks.iter_mut().flatten() {
            let is_hidden = mark.judgement == Judgement::Hidden;
            mark.judgement = if is_hidden { Judgement::Shown } else { Judgement::Hidden };
        }
    });
    stage.assert_outlasts_the_lies();
}

#[test]
fn a_feeder_and_one_witness_that_call_each_event_old_only_cost_time() {
    let stage = Stage::new();
    stage.conspire(|_, answer| answer.marks.iter_mut().flatten().for_each(|it| it.new_for = 0));
    stage.assert_outlasts_the_lies();
}

#[test]
fn a_feeder_and_one_witness_that_deny_each_event_only_cost_time() {
    let stage = Stage::new();
    stage.conspire(|_, answer| answer.marks.fill(None));
    stage.assert_outlasts_the_lies();
}

#[test]
fn a_feeder_and_one_witness_that_claim_a_far_move_do_not_empty_the_timeline() {
    let stage = Stage::new();
    stage.conspire(|_, answer| {
        answer.levels.iter_mut().for_each(|it| (it.level, it.is_far) = (Level::Safe, true));
    });
    stage.assert_outlasts_the_lies();
}

#[test]
fn a_member_that_misses_every_other_move_misses_no_event() {
    let mut stage = Stage::new();
    let moves = Arc::<AtomicUsize>::default();
    for rogue in &stage.cast.rogues {
        let moves = moves.clone();
        rogue.on_feeds(move |message| {
            let lists_some =
                matches!(&message, Message::Update(it) if !it.shared.question.events.is_empty());
            let is_lost = lists_some && moves.fetch_add(1, Ordering::SeqCst) % 2 == 0;
            if is_lost { Message::Heartbeat } else { message }
        });
    }
    stage.assert_follows_a_moderator();
    assert!(moves.load(Ordering::SeqCst) >= 2);
}

#[test]
fn a_member_that_is_killed_twice_amid_a_gap_and_loses_its_feeder_gets_every_event_once() {
    let mut stage = Stage::new();
    let (said, allowed) = (stage.miss_a_backlog(), Arc::<AtomicBool>::default());
    for rogue in &stage.cast.rogues {
        let allowed = allowed.clone();
        rogue.on("marked", move |exchange| {
            let goes_on = Way::of(&exchange.asked) != Some(Way::Page)
                || allowed.swap(false, Ordering::SeqCst);
            async move { if goes_on { exchange.answer().await } else { not_now() } }
        });
    }
    stage.member.start();
    stage.until_shown(said[said.len() - 1]);
    for _ in 0..2 {
        assert_eq!(stage.standing()["has_gap"], true);
        let newest = |stage: &Stage| {
            stage.member.get(&stage.scene.path("timeline?limit=1")).json["next"].take()
        };
        let before = newest(&stage);
        eventually(|| {
            allowed.store(true, Ordering::SeqCst);
            newest(&stage) != before
        });
        allowed.store(false, Ordering::SeqCst);
        stage.member.kill();
        stage.member.start();
        stage.until_shown(stage.scene.say(0));
    }
    drop(stage.cast.rogues.remove(0));
    stage.cast.rogues.iter().for_each(|it| it.script.start_over());
    stage.assert_reads_once(&said);
}

#[test]
fn a_member_that_is_killed_with_pending_events_gets_them_once_they_are_judged() {
    let mut stage = Stage::new();
    let target = stage.scene.say(0);
    stage.until_shown(target);
    let is_put_off = Arc::new(AtomicBool::new(true));
    let flag = is_put_off.clone();
    let put_off = move |_: &Question, answer: &mut Answer| {
        let marks = answer.marks.iter_mut().flatten().filter(|_| flag.load(Ordering::SeqCst));
        marks.for_each(|it| it.judgement = Judgement::Wait);
    };
    stage.cast.rogues.iter().for_each(|it| stage.lies.in_marks(it, put_off.clone()));
    let said = stage.scene.say(0);
    let redaction = stage.scene.send(0, "m.room.redaction", None, json!({"redacts": target}));
    eventually(|| {
        stage.member.get(&stage.scene.path("state?inline=false")).json["heads"]
            == json!([redaction])
    });
    let timeline =
        stage.member.get(&stage.scene.path("timeline?limit=500")).json["events"].to_string();
    assert!(!timeline.contains(&said.to_string()) && stage.lies.count() > 0);

    stage.member.kill();
    is_put_off.store(false, Ordering::SeqCst);
    stage.member.start();
    stage.assert_reads_once(&[said, redaction]);
    let target = stage.member.get(&stage.scene.path(&format!("events/{target}")));
    assert_eq!(target.json["content"], json!({}));
}
