//! Every kind of judgement survives every way in which a room's events are moved.

use roomstate_event::{Pdu, RoomVersion};
use serde_json::json;

use super::{
    CAROL, SECRET, Scene, assert_erased, has_secret, node, serves_whole, stopped_after_importing,
    stopped_node,
};
use crate::clients::erased_words::Searcher;
use crate::harness::{Node, eventually, room_path};
use crate::keeping::replace_disk;
use crate::replicating::restart;
use crate::support::{ALICE, BOB};

/// A room with a redaction of each kind, all of which come after the message `gap`.
struct Judged {
    scene: Scene,
    gap: Pdu,
    erased: Vec<Pdu>,
    kept: Vec<Pdu>,
}

impl Judged {
    /// Bob loses his right by `remove`, on a parent.
    fn new(version: RoomVersion, remove: fn(&mut Scene, &Pdu)) -> Self {
        let mut scene = Scene::new(version);
        let gap = scene.say(CAROL, "hello");
        let [by_moderator, by_author, crossed, unnamed] =
            [(); 4].map(|()| scene.say(CAROL, SECRET));
        let topic = scene.add(ALICE, "m.room.topic", Some(""), json!({"topic": SECRET}));
        let [evidence, stripped] = ["evidence", "stripped"].map(|it| scene.say(CAROL, it));
        *scene.events.last_mut().unwrap() = stripped.redacted();
        let fork = scene.say(BOB, "Carol may not redact this");
        let [late, late_evidence] = [SECRET, "late"].map(|it| scene.say(CAROL, it));
        scene.events.truncate(scene.events.len() - 2);

        let mut last = fork.clone();
        for (sender, target) in
            [(BOB, &by_moderator), (BOB, &topic), (CAROL, &by_author), (CAROL, &fork)]
        {
            last = scene.redact_after(&last, sender, target);
        }
        // Before room version 11 this one then names no target.
        let redaction = scene.redact_after(&last, BOB, &unnamed);
        last = scene.redact_after(&redaction, BOB, &redaction);
        [&crossed, &late].into_iter().for_each(|it| drop(scene.redact_after(&last, BOB, it)));
        remove(&mut scene, if version == RoomVersion::V10 { &last } else { &fork });
        for target in [&evidence, &stripped, &late_evidence] {
            scene.redact_after(&last, BOB, target);
        }
        let erased = vec![by_moderator, by_author, crossed, topic, late, unnamed];
        Self { scene, gap, erased, kept: vec![evidence, stripped, fork, late_evidence] }
    }

    fn of_each_kind() -> [Self; 3] {
        fn remove(scene: &mut Scene, parent: &Pdu, sender: &str, how: &str) {
            scene.add_after(
                parent.id(),
                sender,
                "m.room.member",
                Some(BOB),
                json!({"membership": how}),
            );
        }
        [
            Self::new(RoomVersion::V10, |scene, parent| remove(scene, parent, ALICE, "ban")),
            Self::new(RoomVersion::V11, |scene, parent| remove(scene, parent, BOB, "leave")),
            Self::new(RoomVersion::V12, |scene, parent| {
                scene.add_after(parent.id(), ALICE, "m.room.power_levels", Some(""), json!({}));
            }),
        ]
    }

    fn post_to(&self, node: &Node) {
        self.scene.events.chunks(1).for_each(|event| node.save(event));
    }

    /// Offers every target whole, and then searches the routes and the files.
    fn check(&self, node: Node) {
        self.check_locally(&node);
        // Its users join a room that it has only been given.
        let searcher = Searcher::in_own_copy(node, self.gap.room_id(), self.gap.version());
        let erased = Vec::from_iter(self.erased.iter().map(Pdu::id));
        assert_eq!(searcher.routes_with(SECRET, &erased), [""; 0]);
        let with_kept = searcher.routes_with("evidence", &[self.kept[0].id()]);
        assert!(
            ["/packed", "/messages"].iter().all(|end| with_kept.iter().any(|it| it.ends_with(end))),
            "{with_kept:?}"
        );
    }

    fn check_locally(&self, node: &Node) {
        let room_id = self.gap.room_id();
        eventually(|| node.get(&room_path(room_id, "state")).status == 200);
        node.save(&[&self.erased[..], &self.kept].concat());
        for (number, event) in self.erased.iter().enumerate() {
            eprintln!("version {}, erased target {number}", event.version());
            eventually(|| !serves_whole(node, event));
        }
        self.erased.iter().for_each(|it| assert_erased(node, room_id, it.id()));
        for route in ["timeline", "messages"] {
            let reply = node.get(&room_path(room_id, route));
            assert!(reply.status == 200 && !has_secret(&reply.bytes), "{route}: {}", reply.json);
        }
        assert_eq!(Vec::from_iter(self.kept.iter().map(|it| serves_whole(node, it))), [true; 4]);
    }
}

#[test]
fn every_judgement_survives_two_exports() {
    for judged in Judged::of_each_kind() {
        let (first, path) = (node(), room_path(judged.gap.room_id(), "export"));
        judged.post_to(&first);
        let second = stopped_after_importing(&first.get(&path).bytes).started();
        let third = stopped_after_importing(&second.get(&path).bytes).started();
        [first, second, third].into_iter().for_each(|it| judged.check(it));
    }
}

#[test]
fn every_judgement_survives_a_withdrawal() {
    for mut judged in Judged::of_each_kind() {
        let (node, Judged { scene, gap, erased, .. }) = (node(), &mut judged);
        let state = scene.room.state_before(&gap.id()).unwrap();
        let state = json!({"state": scene.room.state_ids(state)}).to_string();
        let path = room_path(gap.room_id(), &format!("assumptions/state/{}", erased[0].id()));
        for event in scene.events.chunks(1).filter(|it| it[0].id() != gap.id()) {
            node.save(event);
            if event[0].id() == erased[0].id() {
                assert_eq!(node.try_request("PUT", &path, &[], &state).unwrap().status, 200);
            }
        }
        node.save(std::slice::from_ref(gap));
        assert!(node.try_request("DELETE", &path, &[], "").unwrap().status < 300);
        eventually(|| scene.events.iter().all(|it| node.state_at(it).status == 200));
        judged.check(node);
    }
}

#[test]
fn every_judgement_survives_the_refill_of_one_replica_after_the_other() {
    for judged in Judged::of_each_kind() {
        let (first, second) = (stopped_node(), stopped_node());
        let first = first.with("--replica", &second.name).started();
        let mut nodes = [second.with("--replica", &first.name).started(), first];
        nodes.iter().for_each(Node::wait_until_ready);
        judged.post_to(&nodes[0]);
        nodes.iter_mut().for_each(replace_disk);
        nodes.iter().for_each(|it| judged.check_locally(it));
        let [second, _first] = nodes;
        judged.check(second);
    }
}

#[test]
fn a_waiting_redaction_hides_across_restarts_until_its_ancestors_decide() {
    for is_rightful in [true, false] {
        let (mut scene, mut node) = (Scene::new(RoomVersion::V12), node());
        let (target, other) = (scene.say(CAROL, SECRET), scene.say(BOB, "not Carol's"));
        node.save(&scene.events);
        let gap = scene.say(CAROL, "hello");
        node.save(&[
            scene.redact_after(&gap, BOB, &target),
            scene.redact_after(&gap, CAROL, &other),
        ]);
        if !is_rightful {
            let ban = json!({"membership": "ban"});
            node.save(&[scene.add_after(other.id(), ALICE, "m.room.member", Some(BOB), ban)]);
        }
        for _restart in 0..2 {
            assert_eq!([&target, &other].map(|it| serves_whole(&node, it)), [false, true]);
            restart(&mut node);
        }
        node.save(&[gap]);
        assert_eq!([&target, &other].map(|it| serves_whole(&node, it)), [!is_rightful, true]);
    }
}
