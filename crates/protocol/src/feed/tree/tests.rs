use std::collections::BTreeSet;
use std::time::Duration;

use roomstate_certificate::marks::{Answer, Question, SignedAnswer, Span, Word};
use roomstate_certificate::{
    Attestation, Freshness, Hash, Signature, SignedAttestation, StatementSignature,
};

use rand::SeedableRng;
use roomstate_event::{Keys, SigningKey};

use super::wire::{Frames, Standing, UncheckedBatch};
use super::*;
use crate::Timers;
use crate::feed::updates::{Base, Round};

fn id(byte: u8) -> EventId {
    EventId::from_bytes([byte; 32])
}

pub(super) fn round(heads: EventId, bases: &[EventId]) -> Round {
    let (heads, bases) = (vec![heads], bases.iter().map(|it| vec![*it]).collect());
    let question = Question { create: id(0), heads, bases, span: Span::ALL, events: Vec::new() };
    Round { question: question.into(), witnesses: Vec::new(), is_for_all: false }
}

/// The tree checks no signature, so none is made.
pub(super) fn answer(witness: &str) -> Arc<SignedAnswer> {
    let (server, key_id, bytes, hash) = (witness.to_owned(), String::new(), [0; 64], Hash([0; 32]));
    let signature = Signature { server: server.clone(), key_id: key_id.clone(), bytes };
    let (heads, sources) = (vec![id(1)], BTreeSet::from(["source".into()]));
    let attestation =
        Attestation { create: id(0), heads, state_hash: hash, members: hash, entries: 1, sources };
    let on_word = StatementSignature { server, key_id, bytes, freshness: Freshness::UNKNOWN };
    let word = Word::Attestation(SignedAttestation { attestation, signature: on_word });
    let answer = Answer { word, levels: Vec::new(), marks: Vec::new() };
    Arc::new(SignedAnswer { answer, missing: Vec::new(), signature })
}

fn wishes(witnesses: &[&str], bases: &[u8]) -> Wishes {
    let bases = bases.iter().map(|it| Base { heads: vec![id(*it)], events: Vec::new() });
    Wishes {
        witnesses: witnesses.iter().map(|it| ((*it).into(), 1)).collect(),
        bases: bases.collect(),
    }
}

fn report(witnesses: &[&str], bases: &[u8]) -> Report {
    let Wishes { witnesses, bases } = wishes(witnesses, bases);
    Report { followers: 1, witnesses, bases }
}

/// How the leads `a`, `b` and `c` behave towards the tree of `us`.
#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    Honest,
    Refusing,
    Silent,
    Unresolvable,
    Omitting,
    Withholding,
    IgnoringWishes,
    Lying,
}

struct Bench {
    tree: Tree,
    now: Time,
    /// Those that are not named are honest.
    conducts: BTreeMap<&'static str, Conduct>,
    streams: BTreeMap<StreamId, ServerName>,
    /// All that the tree has asked for.
    actions: Vec<Action>,
    batches: u64,
}

impl Bench {
    fn new(residents: usize, children: usize) -> Self {
        let (limits, random) = (Limits { shared_from: 32, children }, Random::seed_from_u64(1));
        let tree = Tree::new("us".into(), limits, Timers::DEFAULT.rounds, random, 0);
        let (now, conducts, streams, actions, batches) = Default::default();
        let mut bench = Self { tree, now, conducts, streams, actions, batches };
        bench.tell(Input::Residents(residents));
        bench
    }

    /// A feeder in a wide room that has followed `a` for some seconds.
    fn following() -> Self {
        let mut bench = Self::new(64, 32);
        bench.tell(Input::Wished(wishes(&["a", "b", "c"], &[])));
        bench.run(5);
        assert_eq!(bench.lead(), "a");
        bench
    }

    fn tell(&mut self, input: Input) -> Vec<Action> {
        self.tree.handle(self.now, input);
        self.drain()
    }

    fn drain(&mut self) -> Vec<Action> {
        let actions = Vec::from_iter(std::iter::from_fn(|| self.tree.poll_action()));
        self.actions.extend(actions.iter().cloned());
        actions
    }

    fn lead(&self) -> &str {
        self.tree.lead().map_or("", |it| it.0)
    }

    fn admit(&mut self, name: &str, address: u8, lead: &str, report: Report) -> (StreamId, Reply) {
        let child = Child { name: name.into(), address: [10, 0, 0, address].into() };
        let stream = self.tree.admit(self.now, child, (&lead.into(), &["shunned".into()]), report);
        let reply = self.drain().into_iter().find_map(|it| match it {
            Action::Reply(_, reply) => Some(reply),
            _ => None,
        });
        (stream, reply.unwrap())
    }

    fn own_leads_wishes(&self) -> Wishes {
        let mut told = self.actions.iter().rev().filter_map(|it| match it {
            Action::Lead(wishes) => Some(wishes.clone()),
            _ => None,
        });
        told.next().unwrap_or_default()
    }

    fn left(&self) -> Vec<(&str, Fault)> {
        let left = self.actions.iter().filter_map(|it| match it {
            Action::Left(name, why) => Some((name.as_str(), *why)),
            _ => None,
        });
        left.collect()
    }

    /// Each lead takes us as its own child, and has five rounds a second.
    fn run(&mut self, seconds: u64) {
        for _ in 0..5 * seconds {
            self.now = self.now + Duration::from_millis(200);
            self.batches += 1;
            self.tell(Input::Timeout);
            for (stream, lead) in self.streams.clone() {
                let bases = match self.conduct(&lead) {
                    Conduct::Silent => continue,
                    Conduct::IgnoringWishes => Vec::new(),
                    _ => vec![id(7)],
                };
                let standing = Standing { followers: 9, successors: vec!["c".into()], rival: None };
                let news = vec![Emitted::Round(RoundId(self.batches), round(id(1), &bases))];
                self.tell(Input::Batch(
                    stream,
                    Batch::new(self.batches, Some(standing), news).into(),
                ));
            }
            while let Some(index) = self.actions.iter().position(Self::needs_answer) {
                let action = self.actions.remove(index);
                self.answer(action).into_iter().for_each(|it| _ = self.tell(it));
            }
        }
    }

    fn conduct(&self, lead: &str) -> Conduct {
        self.conducts.get(lead).copied().unwrap_or(Conduct::Honest)
    }

    fn needs_answer(action: &Action) -> bool {
        matches!(
            action,
            Action::Follow(..) | Action::Close(_) | Action::Examine(..) | Action::Feed(..)
        )
    }

    fn answer(&mut self, action: Action) -> Option<Input> {
        match action {
            Action::Follow(stream, lead, ..) if self.conduct(&lead) == Conduct::Refusing => {
                Some(Input::Ended(stream))
            }
            Action::Follow(stream, lead, ..) => {
                self.streams.insert(stream, lead);
                Some(Input::Replied(stream, Reply::Granted { depth: 0 }))
            }
            Action::Close(stream) => self.streams.remove(&stream).and(None),
            Action::Examine(lead, _) => match self.conduct(&lead) {
                Conduct::Unresolvable => None,
                conduct => Some(Input::Examined { lead, omits: conduct == Conduct::Omitting }),
            },
            Action::Feed(lead, Emitted::Round(id, _)) => match self.conduct(&lead) {
                Conduct::Unresolvable | Conduct::Withholding => None,
                Conduct::Lying => Some(Input::Checked(id, Check::FalseHash)),
                _ => Some(Input::Checked(id, Check::Served)),
            },
            _ => None,
        }
    }

    /// Follows `a` through the relays `x` and `y`, and returns the streams from those.
    fn through_relays() -> (Self, [StreamId; 2]) {
        let mut bench = Self::new(64, 32);
        let first = opened(&bench.tell(Input::Wished(wishes(&["a"], &[]))))[0].0;
        let referral = Reply::Referred(vec!["x".into(), "y".into(), "us".into()]);
        let mut streams = opened(&bench.tell(Input::Replied(first, referral)));
        streams.sort_by(|a, b| a.1.cmp(&b.1));
        assert_eq!(Vec::from_iter(streams.iter().map(|it| it.1.as_str())), ["x", "y"]);
        let streams = [streams[0].0, streams[1].0];
        streams
            .iter()
            .for_each(|it| _ = bench.tell(Input::Replied(*it, Reply::Granted { depth: 1 })));
        (bench, streams)
    }

    /// Returns whether our feeder has got the batch's round.
    fn relay(&mut self, stream: StreamId, number: u64) -> bool {
        let news = vec![Emitted::Round(RoundId(number), round(id(1), &[]))];
        let actions = self.tell(Input::Batch(stream, Batch::new(number, None, news).into()));
        actions.iter().any(|it| matches!(it, Action::Feed(..)))
    }

    fn parents(&self) -> Vec<&str> {
        let mut parents = Vec::from_iter(self.tree.lead().unwrap().1.map(|it| it.as_str()));
        parents.sort_unstable();
        parents
    }
}

fn opened(actions: &[Action]) -> Vec<(StreamId, ServerName)> {
    let opened = actions.iter().filter_map(|it| match it {
        Action::Follow(stream, parent, ..) => Some((*stream, parent.clone())),
        _ => None,
    });
    opened.collect()
}

#[test]
fn in_a_small_room_each_feeder_is_its_own_lead_and_needs_no_timer() {
    let mut bench = Bench::new(31, 32);
    bench.tell(Input::Wished(wishes(&["a"], &[7])));
    assert_eq!((bench.lead(), bench.own_leads_wishes()), ("us", wishes(&["a"], &[7])));
    for news in
        [Emitted::Round(RoundId(0), round(id(1), &[])), Emitted::Answer(RoundId(0), answer("a"))]
    {
        assert!(
            matches!(&bench.tell(Input::Led(news.clone()))[..], [Action::Feed(_, it)] if *it == news)
        );
    }
    assert_eq!((opened(&bench.actions), bench.tree.poll_timeout()), (Vec::new(), None));
}

#[test]
fn our_own_lead_rests_while_another_is_followed_and_a_room_at_the_limit_does_not_flap() {
    let mut bench = Bench::following();
    for (residents, lead) in [(64, "a"), (24, "a"), (23, "us"), (31, "us"), (32, "c")] {
        bench.tell(Input::Residents(residents));
        bench.run(2);
        assert_eq!(
            (bench.lead(), bench.own_leads_wishes().witnesses.is_empty()),
            (lead, lead != "us")
        );
    }
    bench.tell(Input::Wished(Wishes::default()));
    bench.run(1);
    assert!(
        bench.tree.is_idle() && bench.streams.is_empty() && bench.tree.poll_timeout().is_none()
    );
}

#[test]
fn a_lead_that_fails_is_left_for_its_successor_within_seconds() {
    for (conduct, seconds, why) in [
        (Conduct::Silent, 3, Fault::Silent),
        (Conduct::Unresolvable, 4, Fault::Unusable),
        (Conduct::Omitting, 3, Fault::Omits),
        (Conduct::Withholding, 4, Fault::Unusable),
        (Conduct::IgnoringWishes, 5, Fault::IgnoresWish),
        (Conduct::Lying, 1, Fault::FalseHash),
    ] {
        let mut bench = Bench::following();
        bench.conducts.insert("a", conduct);
        bench.tell(Input::Wished(wishes(&["a", "b", "c"], &[7])));
        bench.run(seconds);
        assert_eq!((bench.lead(), bench.left()), ("c", vec![("a", why)]));
        assert_eq!(bench.streams.len(), 1);
    }
}

#[test]
fn servers_that_give_no_rounds_are_passed_over() {
    let mut bench = Bench::new(64, 32);
    bench.conducts.extend([("a", Conduct::Refusing), ("b", Conduct::Silent)]);
    bench.tell(Input::Wished(wishes(&["a", "b", "c"], &[])));
    assert_eq!(bench.lead(), "us");
    bench.run(2);
    assert_eq!(bench.lead(), "c");
}

#[test]
fn a_lead_that_takes_seconds_to_reply_is_taken_if_no_other_is_quicker() {
    let mut bench = Bench::new(64, 32);
    bench.conducts.extend(["a", "b"].map(|it| (it, Conduct::Silent)));
    bench.tell(Input::Wished(wishes(&["a", "b"], &[])));
    bench.run(6);
    bench.conducts.remove("a");
    bench.run(1);
    assert_eq!(bench.lead(), "a");
    assert!(bench.left().iter().all(|it| it.0 != "a"));
}

#[test]
fn a_feeder_grows_more_patient_when_one_lead_after_another_pauses() {
    let mut bench = Bench::following();
    for _ in 0..8 {
        let lead = ["a", "b", "c"].into_iter().find(|it| *it == bench.lead()).unwrap();
        bench.conducts.insert(lead, Conduct::Silent);
        bench.run(3);
        bench.conducts.clear();
        bench.run(3);
    }
    assert_eq!(
        bench.left().iter().filter(|it| it.1 == Fault::Silent).count(),
        2,
        "{:?}",
        bench.left()
    );
}

#[test]
fn a_feeder_whose_members_no_lead_can_serve_stays_and_tries_others_ever_more_rarely() {
    let mut bench = Bench::following();
    bench.conducts.extend(["a", "b", "c"].map(|it| (it, Conduct::Withholding)));
    bench.run(300);
    let left = bench.left();
    assert!((5..=10).contains(&left.len()) && left.iter().all(|it| it.0 != "a"), "{left:?}");
}

#[test]
fn a_successor_that_none_of_our_members_names_is_not_tried() {
    let mut bench = Bench::following();
    bench.tell(Input::Wished(wishes(&["a", "b"], &[])));
    bench.conducts.insert("a", Conduct::Silent);
    bench.run(3);
    assert_eq!(bench.lead(), "b");
}

#[test]
fn a_witness_that_follows_a_lead_sends_feeders_there_unless_they_avoid_it() {
    for (lead, expected) in
        [("a", Reply::Elsewhere("a".into())), ("shunned", Reply::Granted { depth: 0 })]
    {
        let mut bench = Bench::new(64, 32);
        bench.tell(Input::Wished(wishes(&[lead], &[])));
        bench.run(2);
        assert_eq!(bench.admit("x", 1, "us", report(&["w"], &[])).1, expected);
        assert_eq!(bench.admit("y", 2, lead, report(&["w"], &[])).1, Reply::Granted { depth: 1 });
        assert_eq!(
            bench.admit("z", 3, "other", report(&["w"], &[])).1,
            Reply::Referred(Vec::new())
        );
    }
}

#[test]
fn places_are_shared_out_by_address_and_the_rest_are_referred() {
    let mut bench = Bench::new(64, 3);
    let mut admit = |name, address| bench.admit(name, address, "us", report(&["w"], &[])).1;
    let (granted, referred) = (Reply::Granted { depth: 0 }, |names: [&str; 3]| {
        Reply::Referred(names.map(Into::into).into())
    });
    assert_eq!([admit("h1", 1), admit("h2", 1), admit("h3", 1)].to_vec(), vec![granted.clone(); 3]);
    assert_eq!(admit("h4", 1), referred(["h1", "h2", "h3"]));
    assert_eq!([admit("x", 2), admit("y", 3), admit("x", 2)].to_vec(), vec![granted; 3]);
    assert_eq!(admit("z", 4), referred(["h1", "y", "x"]));
    assert_eq!(bench.tree.children(), 3);
}

#[test]
fn a_child_that_stops_reporting_loses_its_place_and_the_lead_rests() {
    let mut bench = Bench::new(64, 3);
    bench.admit("x", 1, "us", report(&["w"], &[]));
    bench.admit("y", 2, "us", report(&["w"], &[]));
    bench.run(5);
    bench.tell(Input::Reported {
        child: "y".into(),
        lead: "us".into(),
        report: report(&["w"], &[]),
    });
    bench.run(5);
    assert_eq!(bench.tree.children(), 1);
    bench.run(5);
    assert!(bench.tree.is_idle() && bench.own_leads_wishes() == Wishes::default());
}

#[test]
fn each_address_has_one_vote_and_one_turn_and_a_wish_ends_with_its_round() {
    let mut bench = Bench::new(64, 32);
    for (name, first) in [("h1", 100), ("h2", 140), ("h3", 180)] {
        let mut greedy = report(&["crony"], &Vec::from_iter(first..first + 32));
        greedy.witnesses.insert("crony".into(), u32::MAX);
        bench.admit(name, 1, "us", greedy);
    }
    bench.admit("x", 2, "us", report(&["w"], &[1, 2, 3]));
    bench.admit("y", 3, "us", report(&["w"], &[4]));
    let bases = |it: &Bench| {
        Vec::from_iter(it.own_leads_wishes().bases.iter().map(|it| it.heads[0].as_bytes()[0]))
    };
    assert_eq!(bases(&bench)[..7], [100, 1, 4, 140, 2, 180, 3]);
    assert_eq!(
        places::ranking(&bench.own_leads_wishes().witnesses),
        [&"w".into(), &"crony".into()] as [&ServerName; 2]
    );

    bench.now = bench.now + Duration::from_millis(100);
    bench.tell(Input::Led(Emitted::Round(RoundId(0), round(id(9), &[id(100), id(1), id(4)]))));
    assert_eq!(bases(&bench)[..5], [140, 2, 180, 3, 101]);
}

#[test]
fn a_relay_passes_its_childrens_wishes_up_to_both_parents_and_counts_them_once() {
    let (mut bench, [x, _]) = Bench::through_relays();
    bench.relay(x, 1);
    bench.now = bench.now + Duration::from_millis(300);
    bench.actions.clear();
    assert_eq!(bench.admit("child", 1, "a", report(&["w"], &[5])).1, Reply::Granted { depth: 2 });
    let reports = bench.actions.iter().filter_map(|it| match it {
        Action::Report(_, Request::Report { report, .. }) => Some(report),
        _ => None,
    });
    let said = Vec::from_iter(reports.map(|it| (it.followers, it.witnesses.len(), it.bases.len())));
    assert_eq!(said, [(2, 2, 1), (0, 2, 1)]);
}

#[test]
fn each_batch_counts_once_and_a_parent_that_leaves_one_out_or_stalls_is_dropped() {
    let (mut bench, [x, y]) = Bench::through_relays();
    let taken =
        [(x, 1), (y, 1), (y, 2), (x, 2), (x, 4), (y, 3)].map(|(from, it)| bench.relay(from, it));
    assert_eq!((taken, bench.parents()), ([true, false, true, false, false, true], vec!["y"]));

    let (mut bench, [x, y]) = Bench::through_relays();
    let taken = [(y, 1), (x, 1), (y, 2), (y, 3), (x, 3)].map(|(from, it)| bench.relay(from, it));
    assert_eq!((taken, bench.parents()), ([true, false, true, true, false], vec!["y"]));

    let (mut bench, [x, y]) = Bench::through_relays();
    bench.relay(x, 1);
    for (number, parents) in [(2, vec!["x", "y"]), (3, vec!["y"])] {
        bench.now = bench.now + Duration::from_millis(600);
        assert!(bench.relay(y, number));
        assert_eq!(bench.parents(), parents);
    }
    assert_eq!(opened(&bench.actions).last().unwrap().1, "a", "it looks for another");
}

#[test]
fn a_relay_that_goes_further_from_the_lead_dismisses_its_children() {
    let (mut bench, [x, y]) = Bench::through_relays();
    bench.relay(x, 1);
    bench.admit("child", 1, "a", report(&["w"], &[]));
    let mut reopen = |ended, depth| {
        bench.now = bench.now + Duration::from_millis(10);
        let mut actions = bench.tell(Input::Ended(ended));
        while opened(&actions).is_empty() {
            bench.now = bench.now + Duration::from_millis(100);
            actions = bench.tell(Input::Timeout);
        }
        let referral = Reply::Referred(vec!["child".into()]);
        let stream = opened(&bench.tell(Input::Replied(opened(&actions)[0].0, referral)))[0].0;
        bench.tell(Input::Replied(stream, Reply::Granted { depth }));
        (bench.parents().join(" "), bench.tree.children())
    };
    assert_eq!(reopen(x, 3), ("y".into(), 1));
    assert_eq!(reopen(y, 3), ("child".into(), 0));
}

#[test]
fn a_large_lead_names_a_rival_only_on_that_ones_own_word() {
    for (followers, teller, claimed, is_named) in [
        (100, "w", 200, true),
        (100, "w", 50, false),
        (100, "v", 200, false),
        (10, "v", 200, true),
        (10, "z", 200, false),
    ] {
        let mut bench = Bench::new(64, 32);
        bench.admit("x", 1, "us", Report { followers, ..report(&["v", "w"], &[]) });
        bench.run(2);
        bench.tell(Input::Looked(
            teller.into(),
            Some(Rival { lead: "w".into(), followers: claimed }),
        ));
        let rival = bench.tree.trunk.standing(&"us".into()).rival;
        assert_eq!(rival, is_named.then(|| "w".into()), "{followers} {teller} {claimed}");
    }
}

#[test]
fn a_batch_survives_the_wire_and_no_spoilt_one_does() {
    let key = SigningKey::from_seed("lead", "ed25519:1", [1; 32]);
    let mut keys = Keys::default();
    keys.insert(key.server(), key.key_id(), key.verifying_key());
    let standing = Standing { followers: 5, successors: vec!["b".into()], rival: Some("c".into()) };
    let round = Round { witnesses: vec!["a".into()], is_for_all: true, ..round(id(1), &[id(2)]) };
    let answers = ["a", "bb", "c"].map(|it| Emitted::Answer(RoundId(3), answer(it)));
    let news = [&[Emitted::Round(RoundId(3), round)], &answers[..]].concat();
    let batch = Batch::new(9, Some(standing), news);
    let frame = batch.frame(id(0), &key).to_vec();
    let read = |bytes: &[u8], create| {
        let mut frames = Frames::default();
        bytes.chunks(7).for_each(|it| frames.push(it));
        UncheckedBatch::from_frame(frames.pop().ok()??).ok()?.check(create, &keys)
    };

    let copy = read(&frame, id(0)).unwrap();
    assert_eq!((copy.number, &copy.standing, &copy.news), (9, &batch.standing, &batch.news));
    assert_eq!(**copy.frame(id(0), &SigningKey::from_seed("relay", "ed25519:1", [2; 32])), frame);
    assert!(read(&frame, id(1)).is_none(), "it is for another room");
    for index in 0..frame.len() {
        let mut spoilt = frame.clone();
        spoilt[index] ^= 1;
        assert!(
            read(&spoilt, id(0)).is_none() && read(&frame[..index], id(0)).is_none(),
            "byte {index}"
        );
    }
    let one_more =
        Batch::new(9, batch.standing.clone(), batch.news[..3].into()).frame(id(0), &key).len();
    assert!(
        frame.len() - one_more + 20 < answer("c").to_bytes().len(),
        "the statement is sent once"
    );
}
