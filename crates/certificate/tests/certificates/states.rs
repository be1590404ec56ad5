//! Provers that compute a wrong state, and make every hash and signature of their own fit it.

use std::collections::HashSet;

use rayon::prelude::*;
use roomstate_certificate::steps::{Draft, Plan, prove};
use roomstate_certificate::{
    At, Checkpoint, Claim, Invalid, Kind, Record, Statement, Trust, verify,
};
use roomstate_event::{EventId, Pdu, json};
use roomstate_testkit::reference::{Reference, StateMap, Variant};
use roomstate_testkit::tamper::Forgery;

use roomstate_testkit::fixture::{Fixture, WITNESSES, anchor, draft, history};
use roomstate_testkit::refused;

/// One event of a hostile room, and all that it takes to lie about it.
struct Scene<'a> {
    fixture: &'a mut Fixture,
    truth: &'a Forgery,
    reference: &'a Reference,
    pdu: Pdu,
    /// How many lies led to a wrong answer, all of which were refused.
    refused: usize,
}

/// Lets `lie` loose on events of hostile rooms, which must give it `at_least` wrong answers to try.
fn attack(
    seeds: impl IntoParallelIterator<Item = u64>,
    at_least: usize,
    lie: impl Fn(&mut Scene) + Sync,
) {
    let in_room = |seed| {
        let fixture = &mut Fixture::new(seed);
        let truth = &Forgery::of(&mut fixture.room).unwrap();
        let (pdus, mut refused) = (fixture.pdus.clone(), 0);
        let reference = &Reference::of(&pdus, Variant::Right);
        for pdu in pdus.into_iter().skip(1) {
            let mut scene = Scene { fixture, truth, reference, pdu, refused: 0 };
            lie(&mut scene);
            refused += scene.refused;
        }
        refused
    };
    let refused: usize = seeds.into_par_iter().map(in_room).sum();
    println!("{refused} wrong answers refused");
    assert!(refused >= at_least, "only {refused} lies changed an answer");
}

impl Scene<'_> {
    fn state(&self) -> StateMap {
        self.reference.state_before(&self.pdu.id())
    }

    fn is_merge(&self) -> bool {
        self.pdu.prev_events().len() > 1
    }

    fn states_of_parents(&self) -> Vec<StateMap> {
        self.pdu.prev_events().iter().map(|id| self.reference.state_after(&[*id])).collect()
    }

    /// Says that this is the state before the event, and seals that.
    fn claim(&mut self, state: &StateMap) {
        if *state != self.state() {
            let id = self.pdu.id();
            let mut forgery = self.truth.clone();
            let before = forgery.commit(state, &forgery.counts(state));
            forgery.store.records.entry(id).and_modify(|record| record.before = before);
            self.present(forgery, &[id], Vec::new());
        }
    }

    /// Falsifies the record of a parent, and takes an honest step from there.
    fn step_from(&mut self, parent: EventId, lie: impl FnOnce(&mut Forgery, &mut Record)) {
        let mut forgery = self.truth.clone();
        let mut record = forgery.store.records[&parent].clone();
        lie(&mut forgery, &mut record);
        forgery.store.records.insert(parent, record);
        let own = &self.truth.store.records[&self.pdu.id()];
        let parents: Vec<_> = own.prev.iter().chain(&own.auth).map(|link| link.id).collect();
        self.present(forgery, &parents, vec![self.pdu.clone()]);
    }

    /// The certificate that follows from a store, with the seals of `anchored` signed by `signers`.
    fn certify(
        &self,
        mut from: Forgery,
        anchored: &[EventId],
        signers: &[&str],
        steps: Vec<Pdu>,
    ) -> Option<Draft> {
        let (room, at) = (self.fixture.room.room_ref(), At::Event(self.pdu.id()));
        let seal = |id| Statement {
            create: room.create,
            claim: Claim::Seal(from.store.records[id].link()),
        };
        let anchors = anchored.iter().map(|id| anchor(&seal(id), signers)).collect();
        let plan = Plan { anchors, ancestor_path: Vec::new(), steps };
        let Fixture { keys, sender, .. } = &*self.fixture;
        Some(draft(&prove(Kind::Witnesses, &room, &at, plan, &mut from.store, keys, sender).ok()?))
    }

    /// Offers a false answer in every way that a sender could, on all three bases.
    fn present(&mut self, forgery: Forgery, anchored: &[EventId], steps: Vec<Pdu>) {
        let honest = self.certify(self.truth.clone(), anchored, &WITNESSES, steps.clone()).unwrap();
        let Some(false_draft) = self.certify(forgery, anchored, &WITNESSES[..3], steps) else {
            return;
        };
        let (fixture, finding) = (&*self.fixture, &false_draft.finding);
        if *finding == honest.finding {
            return;
        }
        // The lie is flawless: with as many colluders as the threshold, it passes.
        assert_eq!(fixture.check(&false_draft).unwrap().finding, *finding);

        let seals = honest.plan.anchors.iter().flat_map(|anchor| anchor.claim.links());
        let checkpoint =
            Checkpoint { create: finding.room.create, seals: seals.copied().collect() };
        let trust = Trust { checkpoint: Some(&checkpoint), ..fixture.trust(&finding.at) };
        let check = |draft: Draft| verify(&draft.sign(&fixture.sender), trust);

        // One colluder too few, and beside them the honest witnesses' signatures on the truth.
        let mut colluded = false_draft.clone();
        for (anchor, true_anchor) in colluded.plan.anchors.iter_mut().zip(&honest.plan.anchors) {
            anchor.signatures.splice(2.., true_anchor.signatures[2..].iter().cloned());
        }
        refused!(check(colluded), Invalid::TooFewWitnesses { found: 2, needed: 3 });
        refused!(
            check(Draft { kind: Kind::Checkpoint, ..false_draft.clone() }),
            Invalid::NotInCheckpoint
        );
        for kind in [Kind::Checkpoint, Kind::Witnesses] {
            let anchored_in_truth =
                Draft { kind, plan: honest.plan.clone(), ..false_draft.clone() };
            refused!(check(anchored_in_truth), Invalid::Unanchored(_) | Invalid::Incomplete(_));
            refused!(
                check(Draft { kind, finding: finding.clone(), ..honest.clone() }),
                Invalid::WrongAnswer
            );
        }
        let on_history = history(finding, &fixture.ancestors(&finding.at), &[], &fixture.keys);
        refused!(verify(&on_history, trust), Invalid::WrongAnswer);
        self.refused += 1;
    }
}

#[test]
fn leaving_out_a_ban() {
    attack(0..12, 50, |scene| {
        for (key, id) in scene.state() {
            let content = scene.truth.store.events[&id].content();
            if json::get(content, "membership") == Some(r#""ban""#) {
                let mut state = scene.state();
                let cited = scene.truth.store.records[&id].auth.iter().map(|link| link.id);
                let mut earlier =
                    cited.filter(|id| scene.truth.store.records[id].key == Some(key.clone()));
                state.remove(&key);
                state.extend(earlier.next().map(|id| (key, id)));
                scene.claim(&state);
            }
        }
    });
}

#[test]
fn choosing_the_genuine_event_that_lost() {
    attack(0..6, 100, |scene| {
        let parents = if scene.is_merge() { scene.states_of_parents() } else { Vec::new() };
        for (key, loser) in parents.into_iter().flatten() {
            scene.claim(&scene.state().into_iter().chain([(key, loser)]).collect());
        }
    });
}

#[test]
fn returning_one_parents_state() {
    attack(0..6, 100, |scene| {
        scene.states_of_parents().iter().for_each(|state| scene.claim(state))
    });
}

#[test]
fn swapping_a_tie_break_or_making_another_mistake() {
    for variant in [
        Variant::SwappedTieBreak,
        Variant::NoTimestamp,
        Variant::NoAuthDifference,
        Variant::NoMainline,
    ] {
        attack(0..18, 3, |scene| {
            if scene.is_merge() {
                let wrong = Reference::of(&scene.fixture.pdus, variant);
                scene.claim(&wrong.state_before(&scene.pdu.id()));
            }
        });
    }
}

/// Resolves a merge with each of the events that `choose` gives left out or let in. It sees the
/// full conflicted set, and the part of that which only the v2.1 subgraph puts there.
fn toggle_each(
    scene: &mut Scene,
    choose: impl Fn(&Scene, &HashSet<EventId>, HashSet<EventId>) -> Vec<EventId>,
) {
    let (parents, mut full) = (scene.pdu.prev_events().to_vec(), HashSet::new());
    scene.reference.tampered_state_after(&parents, |set| full = set.clone());
    let states = scene.states_of_parents();
    let closures: Vec<_> = states.iter().map(|state| scene.truth.counts(state)).collect();
    let is_in_subgraph_only = |id: &EventId| {
        closures.iter().all(|closure| closure.contains_key(id))
            && !states.iter().any(|state| state.values().any(|entry| entry == id))
    };
    let subgraph = full.iter().copied().filter(is_in_subgraph_only).collect();
    for id in choose(scene, &full, subgraph) {
        let toggle = |set: &mut HashSet<_>| *set = &*set ^ &[id].into();
        scene.claim(&scene.reference.tampered_state_after(&parents, toggle));
    }
}

#[test]
fn dropping_one_event_of_the_auth_difference() {
    attack(0..12, 10, |scene| {
        toggle_each(scene, |scene, full, subgraph| {
            let entries = scene.states_of_parents().into_iter().flat_map(StateMap::into_values);
            (&(full - &subgraph) - &entries.collect()).into_iter().collect()
        });
    });
}

#[test]
fn dropping_one_event_of_the_subgraph() {
    let version_12 = (0..60u64).into_par_iter().map(|room| 3 * room + 2);
    attack(version_12, 3, |scene| {
        toggle_each(scene, |_, _, subgraph| subgraph.into_iter().collect())
    });
}

#[test]
fn adding_one_event_to_the_auth_difference_or_the_subgraph() {
    attack(0..12, 10, |scene| {
        toggle_each(scene, |scene, full, _| {
            let shared = scene.truth.counts(&scene.state()).into_keys();
            shared.filter(|id| !full.contains(id)).collect()
        });
    });
}

/// A count of 0 takes an event out of one parent's closure, and a count for an event that is not
/// there puts it in. Either changes the auth difference, and any other count the subgraph.
#[test]
fn lying_about_a_count() {
    attack(0..6, 10, |scene| {
        let (true, Some(&parent)) = (scene.is_merge(), scene.pdu.prev_events().first()) else {
            return;
        };
        let state = scene.reference.state_before(&parent);
        let closures =
            scene.states_of_parents().into_iter().flat_map(|state| scene.truth.counts(&state));
        for id in closures.map(|(id, _)| id).collect::<HashSet<_>>() {
            for count in [0, 1, 9] {
                scene.step_from(parent, |forgery, record| {
                    let mut counts = forgery.counts(&state);
                    counts.insert(id, count);
                    counts.retain(|_, count| *count > 0);
                    record.before = forgery.commit(&state, &counts);
                });
            }
        }
    });
}

#[test]
fn lying_about_an_auth_events_verdict() {
    for truth in [true, false] {
        attack(0..24, 3, |scene| {
            for id in scene.pdu.auth_events().to_vec() {
                if scene.truth.store.records[&id].accepted == truth {
                    scene.step_from(id, |_, record| record.accepted = !truth);
                }
            }
        });
    }
}

#[test]
fn lying_about_the_verdict_or_the_number_of_entries() {
    attack(0..3, 300, |scene| {
        let id = scene.pdu.id();
        let lies: [fn(&mut Record); 2] = [|it| it.accepted ^= true, |it| it.before.entries += 1];
        for lie in lies {
            let mut forgery = scene.truth.clone();
            forgery.store.records.entry(id).and_modify(lie);
            scene.present(forgery, &[id], Vec::new());
        }
    });
}
