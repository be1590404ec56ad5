//! A room with summaries and checkpoints, against one that has neither.

use std::ops::Range;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Kind};
use roomstate_event::{EventId, Keys, Pdu, RoomVersion, Template};
use roomstate_testkit::generate::{Recipe, Shape, generate};
use roomstate_testkit::script::{ALICE, Script};
use roomstate_testkit::{hostile, partition};
use serde_json::json;

use super::*;
use crate::{MemoryLog, Visit};

/// Counts the resolved events that are scanned, and the tops and the waiting events that are read.
#[derive(Clone, Default)]
struct TestLog<const IS_SCRATCH: bool> {
    log: MemoryLog,
    events_read: usize,
    tops_read: usize,
    waiting_read: usize,
}

impl<const IS_SCRATCH: bool> Log for TestLog<IS_SCRATCH> {
    const IS_SCRATCH: bool = IS_SCRATCH;

    fn append(&mut self, record: &[u8]) -> io::Result<u64> {
        self.log.append(record)
    }

    fn read(&mut self, at: u64, record: &mut Vec<u8>) -> io::Result<()> {
        self.log.read(at, record)?;
        self.tops_read += usize::from(record[0] == entry::TOP);
        self.waiting_read += usize::from(record[0] == entry::WAITING);
        Ok(())
    }

    fn replace(&mut self, at: u64, record: &[u8]) -> io::Result<()> {
        self.log.replace(at, record)
    }

    fn remove(&mut self, at: u64) -> io::Result<()> {
        self.log.remove(at)
    }

    fn scan(&mut self, visit: &mut Visit) -> io::Result<()> {
        self.scan_range(0..u64::MAX, visit)
    }

    fn scan_range(&mut self, places: Range<u64>, visit: &mut Visit) -> io::Result<()> {
        self.log.scan_range(places, &mut |at, record| {
            self.events_read += usize::from(record[0] == entry::RESOLVED);
            visit(at, record)
        })
    }

    fn find_last(&mut self, kind: u8) -> io::Result<Option<u64>> {
        self.log.find_last(kind)
    }
}

type Plain = Room<TestLog<true>>;
type Saving = Room<TestLog<false>>;

fn room_of<L: Log + Default>(events: &[Pdu]) -> Room<L> {
    let mut room = Room::create(events[0].clone(), L::default()).unwrap();
    events.iter().for_each(|event| _ = room.insert(event).unwrap());
    room
}

fn restarted(room: &Saving) -> Saving {
    Room::restore(TestLog { events_read: 0, ..room.log.clone() }).unwrap()
}

fn harbor() -> Vec<Pdu> {
    generate(&Recipe::new(Shape::Harbor, RoomVersion::V12, 0.003, 1)).unwrap().events
}

/// The certificate of the step to an event, and the proof of its sender's membership before it.
fn proofs(room: &mut Room<impl Log>, event: &Pdu) -> [Vec<u8>; 2] {
    let anchor = |id: &EventId| {
        let claim = room.statement(&At::Event(*id)).unwrap().claim;
        Anchor { claim, signatures: Vec::new() }
    };
    let mut parents = event.prev_events().to_vec();
    parents.sort_unstable();
    parents.dedup();
    let (anchors, at) = (parents.iter().map(anchor).collect(), At::Event(event.id()));
    let sender = hostile::signing_key("a.test");
    let step = room.prove_steps(Kind::Checkpoint, &at, anchors, &Keys::default(), &sender);
    let state = room.state_before(&event.id()).unwrap();
    [step.unwrap(), room.prove_entry(state, "m.room.member", event.sender()).unwrap()]
}

#[test]
fn restarts_and_questions_about_old_states_change_no_byte_of_any_answer() {
    let hostile = (0..3).map(|seed| hostile::long_room(seed, hostile::version_of(seed), 6).pdus);
    for (seed, events) in (0..).zip(hostile.chain([partition::room(1, 40, 750), harbor()])) {
        let (mut room, mut plain): (Saving, Plain) = (room_of(&events[..1]), room_of(&events[..1]));
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        for batch in events.chunks(events.len() / 30) {
            // Events wait for each other, and some come as redacted copies first.
            let mut batch = batch.to_vec();
            let redacted = batch.iter().step_by(9).filter(|it| !it.needs_whole());
            batch.extend(Vec::from_iter(redacted.map(Pdu::redacted)));
            batch.shuffle(random);
            for event in &batch {
                assert_eq!(room.insert(event).unwrap(), plain.insert(event).unwrap());
                if random.random_ratio(1, 2 * batch.len() as u32) {
                    room = restarted(&room);
                }
            }
            for _ in 0..4 {
                let old = &events[random.random_range(1..room.len())];
                assert!(proofs(&mut room, old) == proofs(&mut plain, old), "seed {seed}");
            }
        }
        let mut room = restarted(&room);
        assert_eq!(room.heads(), plain.heads());
        assert!(room.redacted().eq(plain.redacted()));
        for event in &events {
            assert_eq!(room.answer(&event.id()).unwrap(), plain.answer(&event.id()).unwrap());
        }
    }
}

#[test]
fn a_restart_reads_few_events_and_no_state_needs_its_whole_tries() {
    let events = harbor();
    let (room, mut plain): (Saving, Plain) = (room_of(&events), room_of(&events));
    for event in events.iter().rev().take(events.len() * 3 / 4).step_by(211) {
        let mut room = restarted(&room);
        assert!(room.log.events_read < events.len() / 5, "{} events", room.log.events_read);
        let state = room.state_before(&event.id()).unwrap();
        room.recall(state);
        assert!(room.read_tops_near(state), "no top leads to the state before {}", event.id());
        let expected = plain.state_before(&event.id()).unwrap();
        assert_eq!(room.roots(state), plain.roots(expected));
    }
}

#[test]
fn a_new_event_starts_from_the_present_tries_unless_its_parents_are_far_from_them() {
    let events = harbor();
    let room: Saving = room_of(&events);
    let message = |parents: &[&Pdu]| {
        let template = Template {
            room_id: events[0].room_id().to_string(),
            sender: events[0].sender().into(),
            event_type: "m.room.message".into(),
            content: "{}".into(),
            prev_events: parents.iter().map(|it| it.id()).collect(),
            ..Template::default()
        };
        template.build(RoomVersion::V12).unwrap()
    };
    let recent = events.len() - RECENT_EVENTS - 10;
    for (first, is_far) in [(recent, false), (events.len() / 2, true), (events.len() / 8, true)] {
        for parents in [vec![&events[first]], Vec::from_iter(&events[first - 10..=first])] {
            let mut room = restarted(&room);
            room.state_hash(room.state_before(&events[events.len() - 1].id()).unwrap());
            room.log.tops_read = 0;
            room.insert(&message(&parents)).unwrap();
            assert_eq!(room.log.tops_read > 0, is_far, "{} parents at {first}", parents.len());
        }
    }
}

#[test]
fn a_restart_whose_newest_events_are_on_an_old_parent_makes_no_tries_from_nothing() {
    let events = harbor();
    let mut room: Saving = room_of(&events);
    let join = |room: &mut Saving, number: usize, parent: EventId| {
        let user = format!("@eve{number}:a.test");
        let mut template = Template {
            room_id: events[0].room_id().to_string(),
            sender: user.clone(),
            event_type: "m.room.member".into(),
            state_key: Some(user),
            content: r#"{"membership":"join"}"#.into(),
            prev_events: vec![parent],
            ..Template::default()
        };
        let (state, draft) = (room.state_after(&[parent]), template.build(RoomVersion::V12));
        template.auth_events = room.auth_events_for(state.unwrap(), &draft.unwrap());
        let event = template.build(RoomVersion::V12).unwrap();
        room.insert(&event).unwrap();
        assert_eq!(room.verdict_at(room.end().back(1)), Ok(()));
        event.id()
    };
    let old = events[events.len() / 3].id();
    let newest = (0..3).fold(old, |parent, number| join(&mut room, number, parent));

    let mut room = restarted(&room);
    room.make_present_tries().unwrap();
    let present = room.state_before(&events[events.len() - 1].id()).unwrap();
    assert!(room.dag.commitments.is_near_present(&mut room.dag.history, present));
    assert!(std::mem::take(&mut room.log.tops_read) > 0);
    join(&mut room, 3, newest);
    assert!(room.log.tops_read > 0, "the old branch's tries were made from the present ones");
}

#[test]
fn unfolding_reaches_all_of_the_present_tries() {
    let events = harbor();
    let mut room = restarted(&room_of(&events));
    room.make_present_tries().unwrap();
    let state = room.dag.history.before(room.dag.history.heads().next_back().unwrap());
    // Another state is used after that one, and so is the one that is unfolded.
    let other = room.state_before(&events[events.len() - 20].id()).unwrap();
    assert_ne!(room.state_hash(state), room.state_hash(other));
    room.dag.checkpoints.folded_parts = 1 << PART_DEPTH;
    while room.is_folded() {
        room.unfold_some();
    }
    let (branches, dag) = (room.dag.commitments.branches(), &mut room.dag);
    for trie in Trie::BOTH {
        let (mut view, root) = dag.commitments.open(&mut dag.history, &dag.seals, state, trie);
        let Ok(_) = leaves(&mut view, root, 0, usize::MAX);
    }
    assert_eq!(dag.commitments.branches(), branches);
}

#[test]
fn summaries_and_tops_that_make_no_sense_only_cost_time() {
    let events = partition::room(2, 40, 300);
    let (room, mut plain): (Saving, Plain) = (room_of(&events), room_of(&events));
    let spoil_hash = |record: &mut Vec<u8>| *record.last_mut().unwrap() ^= 0x10;
    let cut_short = |record: &mut Vec<u8>| record.truncate(record.len() / 2);
    let damages = [
        (entry::TOP, spoil_hash as fn(&mut Vec<u8>)),
        (entry::TOP, cut_short),
        (entry::SAVED_STATE, cut_short),
        (entry::SUMMARY, |record| record.truncate(3)),
    ];
    for (kind, damage) in damages {
        let mut log = room.log.clone();
        let mut spoil = |at, record: &[u8]| {
            let mut record = record.to_vec();
            (record[0] == kind).then(|| damage(&mut record));
            log.replace(at, &record)
        };
        room.log.clone().scan(&mut spoil).unwrap();
        for event in events[1..].iter().step_by(53) {
            let mut room = Room::restore(log.clone()).unwrap();
            assert!(proofs(&mut room, event) == proofs(&mut plain, event), "kind {kind}");
        }
    }
}

/// The log has no checksums, so this is what a forger of those could do.
#[test]
fn a_forged_checkpoint_is_reported_without_a_panic_and_a_log_without_it_is_whole() {
    let events = partition::room(2, 40, 300);
    let (room, mut plain): (Saving, Plain) = (room_of(&events), room_of(&events));
    let (random, mut reported) = (&mut ChaCha8Rng::seed_from_u64(1), 0);
    for _ in 0..600 {
        let (mut log, mut rescued) = (room.log.clone(), room.log.clone());
        let mut forge = |at, record: &[u8]| {
            let mut record = record.to_vec();
            if matches!(record[0], entry::SAVED_STATE | entry::TOP) && random.random_ratio(1, 3) {
                let index = random.random_range(3..record.len());
                record[index] ^= 1 << random.random_range(0..8);
                log.replace(at, &record)?;
            }
            if entry::is_derived(&record) { rescued.remove(at) } else { Ok(()) }
        };
        room.log.clone().scan(&mut forge).unwrap();
        let (mut room, event) =
            (Room::restore(log).unwrap(), &events[random.random_range(1..events.len())]);
        let ask = || {
            for heads in [&[event.id()][..], &[event.id(), events[events.len() - 1].id()]] {
                let state = room.state_after(heads).unwrap();
                let _ = room.prove_entry(state, "m.room.member", event.sender());
            }
        };
        if FalseTop::catch(ask).is_err() {
            reported += 1;
            assert!(
                proofs(&mut Room::restore(rescued).unwrap(), event) == proofs(&mut plain, event)
            );
        }
    }
    assert!(reported > 0);
}

#[test]
fn the_hashing_of_a_far_result_is_known_beforehand_and_can_all_be_done_in_steps() {
    let mut script = Script::new(RoomVersion::V12);
    let joins = Vec::from_iter((0..6000).map(|user| script.join(&format!("@{user}:b.test"))));
    let closed =
        script.add(script.state(ALICE, "m.room.join_rules", "", json!({"join_rule": "invite"})));
    let saved: Saving = room_of(&script.fixture.pdus);
    // The first merge loses the later joins, and the second has two old parents.
    for parents in [[closed, joins[3000]], [joins[4000], joins[10]]] {
        let mut room = restarted(&saved);
        room.make_present_tries().unwrap();
        assert!(room.hashing_work(&[closed]).unwrap() < 100);
        let branches = room.dag.commitments.branches();
        assert!(room.hashing_work(&parents).unwrap() >= 2000);
        assert_eq!(room.dag.commitments.branches(), branches);

        while !room.prepare_for_child(&parents) {}
        assert_eq!(room.hashing_work(&parents).unwrap(), 0);
        let merge = script.finish(script.message(&parents));
        let seals = [room, restarted(&saved)].map(|mut room| {
            room.insert(&merge).unwrap();
            room.answer(&merge.id()).unwrap()
        });
        assert_eq!(seals[0], seals[1]);
    }
}

#[test]
fn questions_about_the_end_of_a_line_that_is_resolving_do_not_read_it_again_and_again() {
    let mut script = Script::new(RoomVersion::V12);
    (0..200).for_each(|_| _ = script.add(script.message(&[script.head])));
    let (first, line) = script.fixture.pdus.split_at(4);
    let mut room: Plain = room_of(first);
    room.postpone_woken(true);
    line.iter().for_each(|event| _ = room.insert_postponed(event).unwrap());
    for event in line {
        let answer = room.answer(&script.head).unwrap();
        assert_eq!(answer, crate::Answer::Waiting { missing: Vec::new() });
        room.resume(&event.id()).unwrap();
    }
    assert!(room.log.waiting_read < 5 * line.len(), "{}", room.log.waiting_read);
}
