//! The checker passes an honest record, and notices each way of spoiling it.

use roomstate_event::{EventId, Pdu};
use roomstate_testkit::hostile;

use super::{Findings, Oracle, check, check_answers, events};
use crate::faults::fault::Fault;
use crate::faults::promise::Promise;
use crate::faults::record::*;

/// Three servers that are given one room and asked about it, one call after the other.
struct Story {
    events: Vec<Pdu>,
    oracle: Oracle,
    record: Record,
}

impl Story {
    fn new() -> Self {
        let events = hostile::room_of(1).pdus;
        let oracle = Oracle::new(events.iter()).unwrap();
        let record = Record {
            residents: 3,
            replicas: 3,
            healed: 1000,
            converged: Some(Ok(1000)),
            ..Record::default()
        };
        let mut story = Self { events, oracle, record };
        let ids: Vec<_> = story.events.iter().map(Pdu::id).collect();
        story.call(
            0,
            Asked::Save(ids.clone()),
            Got::Saved { saved: ids.clone(), refused: Vec::new(), copies: 1 },
        );
        story.call(
            0,
            Asked::Send,
            Got::Saved { saved: Vec::new(), refused: Vec::new(), copies: 1 },
        );
        story.answer(0, Place::Before(story.last()));
        for server in 0..3 {
            story.answer(server, story.oracle.heads());
            story.record.holdings.push(Holding {
                server,
                room: 0,
                events: ids.clone(),
                ..Holding::default()
            });
        }
        story
    }

    fn last(&self) -> EventId {
        self.events[self.events.len() - 1].id()
    }

    fn now(&self) -> Micros {
        10 * self.record.calls.len() as Micros
    }

    fn call(&mut self, server: usize, asked: Asked, got: Got) {
        let time = self.now() + 1..self.now() + 5;
        self.record.calls.push(Call { server, room: 0, time, asked, got });
    }

    /// Adds the right answer, which the caller may spoil.
    fn answer(&mut self, server: usize, at: Place) -> &mut State {
        let (accepted, state_hash, entries) = self.oracle.right(&at).unwrap();
        let asked =
            if let Place::Before(event) = at { Asked::StateAt(event) } else { Asked::Current };
        let (seals, waiting, caught_up, proof) = (Vec::new(), Some(0), Some(true), Proof::Verified);
        let state = State { at, accepted, state_hash, entries, seals, waiting, caught_up, proof };
        self.call(server, asked, Got::State(Box::new(state)));
        match &mut self.record.calls.last_mut().unwrap().got {
            Got::State(state) => state,
            _ => unreachable!(),
        }
    }

    fn answer_at_last(&mut self) -> &mut State {
        self.answer(1, Place::Before(self.last()))
    }

    fn fall_behind(&mut self) {
        self.answer(0, Place::After(vec![self.events[0].id()]));
        self.answer(0, self.oracle.heads());
    }

    fn lose_disk(&mut self) {
        self.record.disk_losses.push(DiskLoss { server: 0, time: self.now()..self.now() });
    }

    fn waits(&mut self, server: usize, event: usize, missing: &[usize]) {
        let missing = missing.iter().map(|&number| self.events[number].id()).collect();
        let got = Got::NotYetResolvable { missing, lacks_keys: false };
        self.call(server, Asked::StateAt(self.events[event].id()), got);
    }
}

#[track_caller]
fn expect(broken: &[Promise], spoil: impl FnOnce(&mut Story)) {
    let mut story = Story::new();
    spoil(&mut story);
    let found = check(&story.record, &mut [story.oracle]).broken;
    let mut promises: Vec<_> = found.iter().map(|(promise, _)| *promise).collect();
    promises.dedup();
    assert_eq!(promises, broken, "{found:?}");
}

#[test]
fn what_faults_may_cost_is_no_breach() {
    expect(&[], |_| {});
    expect(&[], |it| it.call(0, Asked::Current, Got::Busy { retry_hint: true }));
    expect(&[], |it| it.call(0, Asked::Current, Got::Silence));
    expect(&[], |it| it.call(1, Asked::StateAt(it.last()), Got::Unknown));
    expect(&[], |it| it.waits(1, 2, &[0]));
}

#[test]
fn wrong_answers_and_bad_certificates_are_noticed() {
    expect(&[Promise::RightState], |it| it.answer_at_last().state_hash.insert(0, '0'));
    expect(&[Promise::RightState], |it| it.answer_at_last().accepted ^= true);
    expect(&[Promise::RightState], |it| it.answer_at_last().entries += 1);
    expect(&[Promise::RightState], |it| {
        let seal = (it.last(), "00".into());
        it.answer_at_last().seals.push(seal);
    });
    expect(&[Promise::RightState], |it| it.record.holdings[1].damaged.push("{".into()));
    expect(&[Promise::Certificates], |it| it.answer_at_last().proof = Proof::Failed("no".into()));
    expect(&[Promise::Certificates], |it| it.answer_at_last().proof = Proof::Denied);
}

#[test]
fn a_join_that_is_withdrawn_without_a_cause_is_noticed() {
    expect(&[Promise::ClearRefusal], |it| it.call(3, Asked::Current, Got::Forbidden));
    expect(&[], |it| it.call(3, Asked::Join, Got::Forbidden));
    for server in [0, 3] {
        expect(&[Promise::ClearRefusal], |it| {
            it.call(server, Asked::StateAt(it.last()), Got::Forbidden)
        });
    }
}

#[test]
fn a_removed_member_may_refuse_only_what_does_not_lead_to_anything_that_it_has_shown() {
    for (refused, is_blamed) in [(0, true), (1, true), (2, false)] {
        let mut story = Story::new();
        story.answer(3, Place::Before(story.events[1].id()));
        story.call(3, Asked::StateAt(story.events[refused].id()), Got::Forbidden);
        let (calls, mut findings) = (Vec::from_iter(&story.record.calls), Findings::default());
        super::answers::shown_history_stays_readable(&calls, &story.oracle, &mut findings);
        assert_eq!(!findings.broken.is_empty(), is_blamed, "event {refused}");
    }
}

#[test]
fn a_current_state_that_hides_a_gap_is_noticed() {
    let guess = &[Promise::NoGuess][..];
    for (waiting, caught_up, broken) in
        [(1, false, &[][..]), (0, false, guess), (0, true, guess), (1, true, guess)]
    {
        expect(broken, |it| {
            let (later, (create, last)) =
                (it.record.calls.split_off(0), (it.events[0].id(), it.last()));
            let saved = Got::Saved { saved: vec![create, last], refused: Vec::new(), copies: 1 };
            it.call(0, Asked::Save(vec![create, last]), saved);
            let state = it.answer(0, Place::After(vec![create]));
            (state.waiting, state.caught_up) = (Some(waiting), Some(caught_up));
            let delay =
                |call: Call| Call { time: call.time.start + 20..call.time.end + 20, ..call };
            it.record.calls.extend(later.into_iter().map(delay));
        });
    }
}

#[test]
fn a_fooled_newcomer_is_noticed() {
    expect(&[Promise::RightState], |it| {
        it.answer(3, Place::Before(it.last())).state_hash.insert(0, '0');
        it.record.calls.last_mut().unwrap().asked = Asked::Join;
    });
}

#[test]
fn a_refusal_does_not_hide_that_a_server_ended_on_old_heads() {
    expect(&[Promise::Converges], |it| {
        it.record.calls.retain(|call| call.server != 2);
        it.answer(2, Place::After(vec![it.events[0].id()]));
        it.call(2, Asked::Current, Got::Busy { retry_hint: true });
    });
}

#[test]
fn forgetting_is_noticed() {
    expect(&[Promise::NothingLost], |it| {
        it.call(0, Asked::StateAt(it.events[3].id()), Got::Unknown)
    });
    expect(&[Promise::NothingLost], |it| it.waits(0, 2, &[0]));
    expect(&[Promise::NothingLost], Story::fall_behind);
    expect(&[Promise::NothingLost], |it| {
        it.record.holdings.iter_mut().for_each(|it| _ = it.events.pop())
    });
}

#[test]
fn only_a_newcomer_s_own_answers_may_rest_on_an_event_that_no_resident_has() {
    let answer_at_it = |server: usize, asked: Option<Asked>, loses_disk: bool| {
        let mut story = Story::new();
        story.record.calls.clear();
        story.answer(server, Place::Before(story.last()));
        if let Some(asked) = asked {
            story.record.calls[0].asked = asked;
        }
        if loses_disk {
            story.lose_disk();
        }
        let (last, others) = story.events.split_last().unwrap();
        let mut oracle = Oracle::new(others.iter()).unwrap().set_aside(vec![last.clone()]);
        story.record.holdings.iter_mut().for_each(|it| _ = it.events.pop());
        let found = check_answers(&story.record, std::slice::from_mut(&mut oracle)).broken;
        let is_loss = |(promise, what): &(Promise, String)| {
            *promise == Promise::NothingLost && what.contains("no resident has")
        };
        assert!(found.iter().all(|(promise, _)| *promise != Promise::RightState), "{found:?}");
        found.iter().any(is_loss)
    };
    assert!(answer_at_it(0, None, false), "a resident has answered for it");
    assert!(answer_at_it(3, Some(Asked::Join), false), "it is a verified join");
    assert!(!answer_at_it(3, None, false), "only the newcomer has answered for it");
    assert!(!answer_at_it(0, None, true), "it was never acknowledged, and went with a disk");
}

#[test]
fn an_acknowledgement_is_held_to_its_copies() {
    let claim = |copies| Got::Saved { saved: Vec::new(), refused: Vec::new(), copies };
    expect(&[Promise::NothingLost], |it| it.call(0, Asked::Send, claim(0)));
    expect(&[Promise::NothingLost], |it| it.call(3, Asked::Send, claim(1)));
    let deny_after = |lost_disks: &[usize], broken: &[Promise]| {
        expect(broken, |it| {
            // Without a current state from the others, promise 6 demands nothing.
            it.record.calls.retain(|call| call.server == 0);
            for &server in lost_disks {
                let time = it.record.calls[0].time.end + 50..it.record.calls[0].time.end + 50;
                it.record.disk_losses.push(DiskLoss { server, time });
            }
            let asked = Asked::StateAt(it.events[3].id());
            it.record.calls.push(Call {
                server: 0,
                room: 0,
                time: 90..95,
                asked,
                got: Got::Unknown,
            });
        })
    };
    deny_after(&[0], &[Promise::NothingLost]);
    deny_after(&[0, 1], &[]);
}

#[test]
fn a_posted_event_without_its_content_is_noticed_whether_or_not_the_servers_agree() {
    let mut story = Story::new();
    story.record.converged = Some(Err("other heads".into()));
    let broken = |story: &Story| {
        let mut findings = Findings::default();
        events::keep_their_content(&story.record, 0, &story.events, &[], &mut findings);
        findings.broken.len()
    };
    assert_eq!(broken(&story), 0);
    story.record.holdings[1].blank.extend([story.events[0].id()]);
    assert_eq!(broken(&story), 1);
}

#[test]
fn guesses_are_noticed() {
    expect(&[Promise::NoGuess], |it| it.record.calls[0].time = 500..505);
    expect(&[Promise::NoGuess], |it| it.waits(1, 2, &[]));
    expect(&[Promise::NoGuess], |it| it.waits(1, 2, &[9]));
}

#[test]
fn lacking_what_only_one_replica_had_is_noticed() {
    expect(&[Promise::CatchesUpFirst], |it| {
        it.record.calls.retain(|call| call.server != 2);
        it.call(1, Asked::Current, Got::Busy { retry_hint: true });
        it.lose_disk();
        it.fall_behind();
    });
}

#[test]
fn answering_from_an_empty_disk_is_noticed() {
    expect(&[Promise::CatchesUpFirst], |it| {
        it.lose_disk();
        it.fall_behind();
    });
    // That event was also acknowledged with a copy.
    expect(&[Promise::CatchesUpFirst, Promise::NothingLost], |it| {
        it.lose_disk();
        it.call(0, Asked::StateAt(it.events[0].id()), Got::Unknown);
    });
}

#[test]
fn bad_refusals_disagreement_and_silence_are_noticed() {
    expect(&[Promise::ClearRefusal], |it| {
        it.call(0, Asked::Current, Got::Busy { retry_hint: false })
    });
    expect(&[Promise::ClearRefusal], |it| it.call(0, Asked::Current, Got::Nonsense("500".into())));
    expect(&[Promise::Converges], |it| it.record.converged = Some(Err("other heads".into())));
    expect(&[Promise::StaysUp], |it| it.record.crashes.push("panicked".into()));
    expect(&[Promise::EnoughAnswered], |it| {
        (0..20).for_each(|_| it.call(0, Asked::Send, Got::Silence))
    });
}

#[test]
fn a_server_is_no_more_available_for_being_slow() {
    let send_for = |seconds: Micros, got: Got, broken: &[Promise]| {
        expect(broken, |it| {
            it.call(0, Asked::Send, got.clone());
            it.record.healed = seconds * 1_000_000;
            it.record.calls.last_mut().unwrap().time.end = it.record.healed;
        })
    };
    let saved = || Got::Saved { saved: Vec::new(), refused: Vec::new(), copies: 1 };
    // Half of the calls are answered, or all.
    send_for(1, Got::Busy { retry_hint: true }, &[Promise::EnoughAnswered]);
    send_for(11, saved(), &[Promise::EnoughAnswered]);
    send_for(9, saved(), &[]);
}

#[test]
fn refusals_that_no_fault_excuses_are_noticed() {
    let refuse = |asked: Asked, fault: Fault, servers: &[usize], broken: &[Promise]| {
        expect(broken, |it| {
            let (servers, time) = (servers.to_vec(), it.now()..1000);
            it.record.faults.push(Injected { fault, servers, time });
            (0..4).for_each(|_| it.call(0, asked.clone(), Got::Busy { retry_hint: true }));
        })
    };
    refuse(Asked::Current, Fault::Kill, &[0], &[]);
    refuse(Asked::Current, Fault::Kill, &[1], &[Promise::EnoughAnswered]);
    refuse(Asked::Current, Fault::Partition, &[0], &[Promise::EnoughAnswered]);
    refuse(Asked::Send, Fault::Partition, &[0], &[]);
    refuse(Asked::Send, Fault::Pause, &[1, 2], &[]);
    refuse(Asked::Send, Fault::Partition, &[0, 1], &[Promise::EnoughAnswered]);
}
