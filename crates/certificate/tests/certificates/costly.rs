//! Small certificates that would take a verifier's memory or time without end. Their anchors lie,
//! as those of a fraud proof do, and those of a certificate if too many witnesses lie.

use roomstate_certificate::chunk::{self, Contents, Range};
use roomstate_certificate::steps::{
    Anchor, Case, Draft, MAX_BYTES, MAX_EVENTS, MAX_NAMED, MAX_NODES, MAX_READS, Plan, TrieLeaf,
    TrieNode, check_fraud_within, prove,
};
use roomstate_certificate::{
    At, Claim, Hash, Invalid, Kind, Link, MAX_HEADS, Record, Roots, Verifier,
};
use roomstate_event::codec::Write;
use roomstate_event::{EventId, Pdu, RoomVersion, Template};
use roomstate_resolve::{ClosureLeaf, state_hash, state_path};
use roomstate_room::{Budget, RoomError};
use roomstate_testkit::tamper::Forgery;
use roomstate_trie::{Path, Proof};
use serde_json::json;

use roomstate_testkit::refused;
use roomstate_testkit::script::{self, ALICE, Script};

const VERSION: RoomVersion = RoomVersion::V12;
const TOPIC: &str = "m.room.topic";

/// A small room with two messages at its end, before which the states can be anything.
struct Trap {
    script: Script,
    forgery: Forgery,
    parents: [EventId; 2],
}

impl Trap {
    fn new() -> Self {
        let mut script = Script::new(VERSION);
        let base = script.head;
        let parents = [(); 2].map(|()| script.add(script.message(&[base])));
        Self { forgery: Forgery::of(&mut script.fixture.room).unwrap(), script, parents }
    }

    fn roots(&mut self, parent: usize) -> &mut Roots {
        &mut self.forgery.store.records.get_mut(&self.parents[parent]).unwrap().before
    }

    /// So many events like `template`, each after the last and after `beside`.
    fn chain(&mut self, template: Template, length: usize, beside: &[EventId]) -> Vec<Pdu> {
        let auth_events = self.script.finish(template.clone()).auth_events().to_vec();
        let (mut template, mut last) = (Template { auth_events, ..template }, self.parents[0]);
        let next = |_| {
            template.prev_events = [&[last], beside].concat();
            let pdu = script::signed(&template, VERSION);
            last = pdu.id();
            pdu
        };
        (0..length).map(next).collect()
    }

    fn merges(&mut self, length: usize) -> Vec<Pdu> {
        self.chain(self.script.message(&[]), length, &[self.parents[1]])
    }

    /// A certificate with all of the forgery in it, for the last of `steps`.
    fn draft(&mut self, mut steps: Vec<Pdu>) -> Draft {
        let mut finding = self.script.fixture.room.finding(&At::Event(self.parents[0])).unwrap();
        finding.at = At::Event(steps.last().map_or(self.parents[0], Pdu::id));
        steps.sort_by_key(Pdu::id);
        let claims = self.parents.map(|id| Claim::Seal(self.forgery.store.records[&id].link()));
        let anchors = claims.map(|claim| Anchor { claim, signatures: Vec::new() }).into();
        let plan = Plan { anchors, ancestor_path: self.parents.into(), steps };
        Draft { kind: Kind::Witnesses, finding, transcript: self.forgery.store.clone(), plan }
    }

    fn spring(mut self, steps: Vec<Pdu>) -> String {
        let draft = self.draft(steps);
        let fixture = &self.script.fixture;
        refused!(fixture.check(&draft), Invalid::TooFewWitnesses { .. });
        fixture.check_steps(&draft).unwrap_err().to_string()
    }
}

fn made_up(number: usize) -> Link {
    Link { id: EventId::from_bytes(Hash::of(&[&number.to_le_bytes()]).0), seal: Hash::EMPTY }
}

#[test]
fn branches_that_share_a_child_do_not_unfold() {
    let mut trap = Trap::new();
    let leaf = trap.roots(0).state;
    trap.roots(0).state =
        (0..200).fold(leaf, |below, _| trap.forgery.node(TrieNode::Branch([below; 2])));
    let merge = trap.merges(1);
    assert_eq!(trap.spring(merge), "malformed: a trie's branches share a child");
}

#[test]
fn leaves_in_the_wrong_place_do_not_lead_down_for_ever() {
    let mut trap = Trap::new();
    for parent in 0..2 {
        // Both turn left from their second bit on, and the first is taken for them.
        let path = Path(std::array::from_fn(|index| u8::from(index == 0 && parent == 1) << 7));
        let leaf = trap.forgery.node(TrieNode::Leaf(TrieLeaf::State(path, made_up(0).id)));
        trap.roots(parent).state = trap.forgery.node(TrieNode::Branch([leaf, Hash::EMPTY]));
    }
    let merge = trap.merges(1);
    assert_eq!(trap.spring(merge), "malformed: a trie is too deep");
}

/// One after the other, since each goes up to its limit.
#[test]
fn there_is_a_limit_to_nodes_reads_and_names() {
    // The topic is 250 branches down, so each change of it makes 250 more.
    let mut trap = Trap::new();
    let mut neighbour = state_path(TOPIC, "");
    neighbour.0[31] ^= 0x20;
    let state = Forgery::state_before(&mut trap.script.fixture.room, &trap.parents[0]).unwrap();
    let leaves = state.iter().map(|((kind, key), id)| TrieLeaf::State(state_path(kind, key), *id));
    trap.roots(0).state =
        trap.forgery.trie(leaves.chain([TrieLeaf::State(neighbour, made_up(0).id)]));
    let topics = trap.chain(trap.script.state(ALICE, TOPIC, "", json!({})), MAX_NODES / 240, &[]);
    assert_eq!(trap.spring(topics), Invalid::TooCostly.to_string());

    // Two closures differ in every count, and each step compares them.
    let (mut trap, leaves) = (Trap::new(), 10_000);
    for parent in 0..2 {
        let leaf = |Link { id, seal }| {
            TrieLeaf::Closure(
                Path(*id.as_bytes()),
                ClosureLeaf { id, seal, count: parent as u32 + 1 },
            )
        };
        trap.roots(parent).closure = trap.forgery.trie((0..leaves).map(made_up).map(leaf));
    }
    let merges = trap.merges(MAX_READS / (4 * leaves));
    let (mut draft, records) = (trap.draft(merges), &trap.forgery.store.records);
    let known = records.values().map(|record| Claim::Seal(record.link()));
    draft.plan.anchors = known.map(|claim| Anchor { claim, signatures: Vec::new() }).collect();
    refused!(trap.script.fixture.check_steps(&draft), Invalid::TooCostly);

    // Each record names twenty events, and the last of them has the next record.
    let mut trap = Trap::new();
    let (mut draft, mut record) =
        (trap.draft(Vec::new()), trap.forgery.store.records[&trap.parents[0]].clone());
    for first in (0..MAX_NAMED + 20).step_by(20) {
        let prev = (first + 1..first + 20).map(made_up).chain([record.link()]).collect();
        record = Record { id: made_up(first).id, prev, ..record };
        draft.transcript.records.insert(record.id, record.clone());
        draft.plan.ancestor_path.push(record.id);
    }
    draft.plan.ancestor_path.reverse();
    draft.plan.anchors[0].claim = Claim::Seal(record.link());
    refused!(trap.script.fixture.check_steps(&draft), Invalid::TooCostly);
}

#[test]
fn what_is_too_long_to_decode_is_neither_made_nor_read() {
    let mut trap = Trap::new();
    let mut parents: Vec<_> = (0..MAX_HEADS).map(made_up).collect();
    parents.sort();
    let claim = Claim::Resolution { parents, roots: Roots::default() };
    let [mut many_links, mut long_path] = [(); 2].map(|()| trap.draft(Vec::new()));
    many_links
        .plan
        .anchors
        .extend(vec![Anchor { claim, signatures: Vec::new() }; MAX_NAMED / MAX_HEADS]);
    long_path.plan.ancestor_path.resize(MAX_EVENTS + 1, trap.parents[0]);
    let fixture = &trap.script.fixture;
    for mut draft in [many_links, long_path] {
        refused!(fixture.check(&draft), Invalid::Malformed(_));
        let (room, at, source) = (&draft.finding.room, &draft.finding.at, &mut draft.transcript);
        refused!(
            prove(draft.kind, room, at, draft.plan, source, &fixture.keys, &fixture.sender),
            Invalid::TooCostly
        );
    }
}

#[test]
fn there_is_a_limit_to_bytes() {
    let mut trap = Trap::new();
    let draft = trap.draft(Vec::new());
    let fixture = &trap.script.fixture;
    let mut bytes = draft.sign(&fixture.sender);
    bytes.resize(MAX_BYTES + 1, 0);
    refused!(Draft::from_bytes(&bytes), Invalid::Malformed(_));
    refused!(Verifier::new(fixture.trust(&draft.finding.at)).feed(&bytes), Invalid::Malformed(_));

    let large = |key: usize| {
        trap.script.state(ALICE, TOPIC, &key.to_string(), json!({"a": "a".repeat(60_000)}))
    };
    let mut events: Vec<_> = (0..72).map(|key| large(key).build(VERSION).unwrap()).collect();
    let path = |pdu: &Pdu| state_path(TOPIC, pdu.state_key().unwrap());
    events.sort_by_key(path);
    let hash = state_hash(events.iter().map(|pdu| (path(pdu), pdu.id())));
    let chunk = chunk::write(&Proof::default(), Contents::Events(chunk::pack(events)));
    let all: Range = "".parse().unwrap();
    refused!(chunk::check(&chunk, &draft.finding.room, hash, all), Invalid::Malformed(_));
}

#[test]
fn a_fraud_proof_is_refused_before_its_few_bytes_unfold_into_much_memory() {
    let fixture = Script::new(VERSION).fixture;
    let (room, transcript, plan) = (fixture.room.room_ref(), Default::default(), Plan::default());
    let mut proof = Case { room, transcript, plan }.to_bytes();
    // It keeps the first of its seven lists, and gets 100,000 branches of three bytes each.
    proof.truncate(proof.len() - 6);
    proof.put_varint(100_000);
    proof.extend([0, 1, 1].repeat(100_000));
    let refusal = check_fraud_within(&proof, &fixture.keys, 20 * proof.len()).unwrap_err();
    assert_eq!(refusal.to_string(), "malformed: it would take too much memory");
}

#[test]
fn every_list_is_refused_by_its_length_alone() {
    const TOO_LONG: &str = "malformed: a list is longer than its limit";
    let with_count = |bytes: &[u8], from_end: usize| {
        let mut bytes = bytes[..bytes.len() - from_end].to_vec();
        bytes.put_varint(MAX_NODES as u64 + 1);
        bytes
    };
    let mut trap = Trap::new();
    let mut draft = Draft { transcript: Default::default(), ..trap.draft(Vec::new()) };
    let refusal = |draft: &Draft, from_end| {
        let bytes = draft.sign(&trap.script.fixture.sender);
        let signature = Draft::from_bytes(&bytes).unwrap().1.len();
        Draft::from_bytes(&with_count(&bytes, signature + from_end)).unwrap_err().to_string()
    };
    // The last anchor's signatures, and then each of the seven lists of a certificate.
    assert_eq!(refusal(&draft, 1), TOO_LONG);
    draft.plan = Plan::default();
    (1..=7).for_each(|from_end| assert_eq!(refusal(&draft, from_end), TOO_LONG));

    let chunk =
        with_count(&chunk::write(&Proof::default(), Contents::Events(chunk::pack(Vec::new()))), 1);
    let outcome = chunk::check(&chunk, &draft.finding.room, Hash::EMPTY, "".parse().unwrap());
    assert_eq!(outcome.unwrap_err().to_string(), TOO_LONG);
}

#[test]
fn no_checkpoint_serves_from_so_far_back_that_resolving_the_room_would_be_cheaper() {
    let mut script = Script::new(VERSION);
    let joins = Vec::from_iter((0..1000).map(|user| script.join(&format!("@{user}:b.test"))));
    let (at, budget) = (At::Event(script.head), Budget::of_steps(5000));
    let mut check = |since: usize| script.fixture.room.check_budget(&at, &[joins[since]], budget);
    assert!(matches!((check(900), check(0)), (Ok(()), Err(RoomError::TooFar))));
}
