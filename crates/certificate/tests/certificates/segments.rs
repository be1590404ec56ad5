//! Hints let the segments of a history be resolved side by side. None of them is believed.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use roomstate_certificate::history::{Hints, HistoryWriter, MAX_SEGMENTS, Threads};
use roomstate_certificate::{At, Finding, Invalid, Verifier};
use roomstate_event::{EventId, RoomVersion, Template};
use roomstate_resolve::{ClaimedHistory, Event, History};
use roomstate_testkit::fixture::{Fixture, true_hints, write_events};
use roomstate_testkit::generate::{Recipe, Shape, generate};
use roomstate_testkit::refused;
use roomstate_testkit::script::{ALICE, BOB, MEMBER, Script, signed};
use serde_json::json;

/// The outcome, which must be the same on one thread and on several.
fn check(fixture: &Fixture, at: &At, certificate: &[u8]) -> Result<Finding, Invalid> {
    let on = |threads| {
        let mut verifier = Verifier::on(fixture.trust(at), threads);
        verifier.feed(certificate)?;
        Ok(verifier.finish()?.finding)
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap();
    let outcome = on(Threads::Caller);
    assert_eq!(pool.install(|| on(Threads::Pool)), outcome);
    outcome
}

#[test]
fn hostile_rooms_give_the_same_answer_however_they_are_cut() {
    for seed in 0..40 {
        let mut fixture = Fixture::new(seed);
        let places = fixture.places().into_iter().rev().step_by(17);
        for (at, segments) in places.zip([5, MAX_SEGMENTS, 2, 11].into_iter().cycle()) {
            let certificate = fixture.on_history_in(segments, &at, fixture.notes(), false);
            let truth = fixture.room.finding(&at).unwrap();
            assert_eq!(check(&fixture, &at, &certificate), Ok(truth), "seed {seed}");
        }
    }
}

/// Large enough for several batches of events, and for states that take several frames.
#[test]
fn so_does_a_large_room_with_a_heal() {
    let room = generate(&Recipe::new(Shape::Harbor, RoomVersion::V10, 0.01, 3)).unwrap();
    let mut fixture = Fixture::of(room.events, room.servers.keys());
    let at = At::heads(fixture.room.heads());
    let [whole, cut] =
        [1, 8].map(|count| fixture.on_history_in(count, &at, room.notes.clone(), false));
    assert!(cut.len() > whole.len() + 8 * 1024, "it has too few hints");
    assert_eq!(check(&fixture, &at, &cut), Ok(fixture.room.finding(&at).unwrap()));
}

/// A room in which Bob joins and is banned, and then says something that is rejected.
struct Banned {
    fixture: Fixture,
    at: At,
    /// The positions of the join, the ban and Bob's message.
    positions: [usize; 3],
    /// What would be found without the ban.
    without_ban: Finding,
}

impl Banned {
    fn new() -> Self {
        let mut script = Script::new(RoomVersion::V12);
        let join = script.join(BOB);
        let early = script.finish(Template { sender: BOB.into(), ..script.message(&[join]) });
        let ban = script.add(script.state(ALICE, MEMBER, BOB, json!({"membership": "ban"})));
        let late = Template {
            sender: BOB.into(),
            auth_events: early.auth_events().into(),
            ..script.message(&[ban])
        };
        let late = script.insert(signed(&late, RoomVersion::V12));
        let at = At::Event(script.add(script.message(&[late])));
        let mut fixture = script.fixture;
        let position = |id: EventId| fixture.pdus.iter().position(|it| it.id() == id).unwrap();
        let positions = [join, ban, late].map(position);
        let without_ban =
            Finding { at: at.clone(), ..fixture.room.finding(&At::Event(ban)).unwrap() };
        Self { fixture, at, positions, without_ban }
    }

    /// With hints that `lie` has changed, and one cut after Bob's message if `listed` is given.
    fn check(
        &self,
        finding: &Finding,
        lie: impl Fn(&mut [Hints]),
        listed: Option<Vec<usize>>,
    ) -> Result<Finding, Invalid> {
        let (events, late) = (&self.fixture.pdus, self.positions[2]);
        let mut hints = true_hints(events);
        hints[late].may_end_segment = true;
        lie(&mut hints);
        let mut writer = HistoryWriter::new(finding, events.len(), 0, false);
        write_events(&mut writer, events, &hints, &[], &self.fixture.keys);
        writer.segment(listed.map(|listed| [(late, listed)]).as_ref().map(|it| &it[..]));
        check(&self.fixture, &self.at, &writer.take())
    }
}

#[test]
fn a_hinted_state_that_leaves_out_a_ban() {
    let mut room = Banned::new();
    let ([join, ban, late], truth) = (room.positions, room.fixture.room.finding(&room.at).unwrap());
    let with = |more: &[usize]| Some((0..join).chain(more.iter().copied()).collect());
    assert_eq!(room.check(&truth, |_| (), with(&[ban])), Ok(truth.clone()));
    assert_eq!(room.check(&truth, |_| (), None), Ok(truth.clone()));

    // The last segment agrees with this lie. Only the first one can tell.
    refused!(room.check(&room.without_ban, |_| (), with(&[join])), Invalid::WrongHint);
    refused!(room.check(&room.without_ban, |_| (), with(&[ban])), Invalid::WrongAnswer);
    // A true answer does not excuse a false hint, or one that is no state at all.
    for more in [&[][..], &[join], &[join, ban], &[ban, late]] {
        refused!(room.check(&truth, |_| (), with(more)), Invalid::WrongHint);
    }
}

#[test]
fn a_hinted_verdict_that_is_false() {
    let mut room = Banned::new();
    let ([_, ban, late], truth) = (room.positions, room.fixture.room.finding(&room.at).unwrap());
    let no_ban =
        |hints: &mut [Hints]| [hints[ban].is_rejected, hints[late].is_rejected] = [true, false];
    refused!(room.check(&room.without_ban, no_ban, None), Invalid::WrongHint);
    for position in 0..room.fixture.pdus.len() {
        let flip = |hints: &mut [Hints]| hints[position].is_rejected ^= true;
        refused!(room.check(&truth, flip, None), Invalid::WrongHint);
    }
}

#[test]
fn a_check_that_nobody_waits_for_stops() {
    let Banned { mut fixture, at, .. } = Banned::new();
    let certificate = fixture.on_history_in(3, &at, Vec::new(), false);
    let mut verifier = Verifier::new(fixture.trust(&at));
    verifier.feed(&certificate).unwrap();
    refused!(verifier.finish_unless(|| true), Invalid::TooCostly);
}

#[test]
fn there_is_a_limit_to_segments() {
    let mut script = Script::new(RoomVersion::V12);
    (0..MAX_SEGMENTS).for_each(|_| _ = script.add(script.message(&[script.head])));
    let (at, mut fixture) = (At::Event(script.head), script.fixture);
    let (finding, events) = (fixture.room.finding(&at).unwrap(), &fixture.pdus);
    let with_cuts = |cuts| {
        let hints =
            (0..events.len()).map(|at| Hints { is_rejected: false, may_end_segment: at < cuts });
        let mut writer = HistoryWriter::new(&finding, events.len(), 0, false);
        write_events(&mut writer, events, &Vec::from_iter(hints), &[], &fixture.keys);
        (0..cuts).for_each(|_| writer.segment(None));
        check(&fixture, &at, &writer.take())
    };
    assert!(with_cuts(MAX_SEGMENTS - 1).is_ok());
    refused!(with_cuts(MAX_SEGMENTS), Invalid::Malformed(_));
}

/// A later segment may be begun before the lie in an earlier one is found.
#[test]
fn a_segment_survives_any_claims_about_earlier_ones() {
    let outcomes = (0..200).into_par_iter().map(|seed| {
        let (pdus, mut dice) = (Fixture::new(seed).pdus, ChaCha8Rng::seed_from_u64(seed));
        let (mut truth, mut claimed) = (History::new(&pdus[0]), ClaimedHistory::new(&pdus[0]));
        let mut entries = Vec::new();
        for pdu in &pdus {
            let edges = truth.find_edges(pdu).unwrap();
            let event = truth.add(pdu, &edges).unwrap();
            // Whatever its `auth_events` allow is claimed to be accepted.
            match claimed.add(pdu, &edges, None, true).unwrap() {
                Ok(()) => entries.extend(truth.key_at(event).map(|key| (key, event))),
                Err(_) => claimed.add(pdu, &edges, None, false).unwrap().unwrap(),
            }
        }
        let end = pdus.len();
        let cut = if seed % 2 == 0 { end } else { end * 2 / 3 };
        claimed.ask_about((end - 12..end).map(Event::from_index).collect());
        for handover in Vec::from_iter(claimed.handovers(0..cut)) {
            let mut listed = entries.clone();
            listed.retain(|&(_, event)| event <= handover && dice.random_ratio(1, 3));
            listed.sort_unstable();
            listed.dedup_by_key(|(key, _)| *key);
            let listed = Vec::from_iter(listed.into_iter().map(|(_, event)| event));
            claimed.claim_state(handover, &listed).unwrap();
        }
        let mut resolver = claimed.into_resolvers(1).remove(0);
        resolver.check(cut..end, || false).map(|()| resolver.answer())
    });
    assert!((100..200).contains(&outcomes.filter(Result::is_ok).count()));
}
