//! A merge in which an old membership is in conflict, under a long chain of power levels.

use roomstate_certificate::steps::{Cited, Draft};
use roomstate_certificate::{At, Checkpoint, Invalid, Trust, verify};
use roomstate_event::{EventId, RoomVersion};
use serde_json::json;

use roomstate_testkit::script::{ALICE, BOB, MEMBER, POWER_LEVELS, Script};

const CAROL: &str = "@carol:b.test";
const MISFIT: &str = "a list of citers holds a setting, or does not fit the closure";

/// Bob joins and invites Carol, who joins. After many power levels and renames of
/// Alice's, he renames himself, as Alice sets a topic.
struct Rename {
    script: Script,
    join: EventId,
    /// The invite and Carol's join, and perhaps power levels of Carol's.
    citers: Vec<EventId>,
    parents: [EventId; 2],
    draft: Draft,
    checkpoint: Checkpoint,
}

impl Rename {
    fn new(power_levels: usize, one_by_carol: bool) -> Self {
        let mut script = Script::new(RoomVersion::V12);
        let set_levels = |script: &mut Script, sender| {
            let levels = json!({"users": {BOB: 50, CAROL: 50}});
            script.add(script.state(sender, POWER_LEVELS, "", levels))
        };
        set_levels(&mut script, ALICE);
        let join = script.join(BOB);
        let invite = script.add(script.state(BOB, MEMBER, CAROL, json!({"membership": "invite"})));
        let mut citers = vec![invite, script.join(CAROL)];
        citers.extend(one_by_carol.then(|| set_levels(&mut script, CAROL)));
        for _ in 0..power_levels {
            set_levels(&mut script, ALICE);
            script.join(ALICE);
        }
        let topic = script.state(ALICE, "m.room.topic", "", json!({}));
        let rename = script.join(BOB);
        let parents = [script.add(topic), rename];
        let at = At::Event(script.add(script.message(&parents)));
        let (certificate, checkpoint) = script.fixture.on_checkpoint(&at, &parents);
        let (draft, _) = Draft::from_bytes(&certificate).unwrap();
        Self { script, join, citers, parents, draft, checkpoint }
    }

    fn check(&self, draft: &Draft) -> Result<(), Invalid> {
        let (fixture, at) = (&self.script.fixture, At::Event(self.script.head));
        let trust = Trust { checkpoint: Some(&self.checkpoint), ..fixture.trust(&at) };
        verify(&draft.sign(&fixture.sender), trust).map(drop)
    }

    /// Why the certificate is refused, once it lists these as all that descends from Bob's join.
    fn refusal(&mut self, citers: &[EventId]) -> String {
        let (mut draft, mut citers) = (self.draft.clone(), citers.to_vec());
        citers.sort_unstable();
        // A merge with the create event opens all that a liar could need.
        let far = [self.parents[0], self.script.fixture.room.create_id()];
        let (everything, _) = self.script.fixture.on_checkpoint(&At::heads(far), &far);
        let everything = Draft::from_bytes(&everything).unwrap().0.transcript;
        draft.transcript.nodes.extend(everything.nodes);
        draft.transcript.records.extend(everything.records);
        draft.transcript.citers.insert(Cited { after: self.parents[0], event: self.join }, citers);
        self.check(&draft).unwrap_err().to_string()
    }
}

#[test]
fn the_certificate_does_not_grow_with_the_chain() {
    let [young, old] = [40, 400].map(|power_levels| Rename::new(power_levels, false));
    for rename in [&young, &old] {
        assert_eq!(rename.check(&rename.draft), Ok(()));
        assert_eq!(rename.draft.transcript.citers.len(), 1);
    }
    let records = |rename: &Rename| rename.draft.transcript.records.len();
    assert!(records(&old) < records(&young) + 20, "{} and {}", records(&young), records(&old));
}

#[test]
fn a_list_must_be_exactly_the_citers() {
    let mut rename = Rename::new(40, false);
    let [invite, join] = rename.citers[..] else { panic!() };
    assert!(rename.refusal(&[]).contains(MISFIT));
    assert!(rename.refusal(&[invite]).contains(MISFIT));
    // The rename cites the join too, and makes up its count, but is on the other fork.
    assert!(rename.refusal(&[rename.parents[1]]).contains(MISFIT));
    assert!(rename.refusal(&[join]).contains("cites nothing in its list"));
    assert!(rename.refusal(&[invite, join, rename.join]).contains("its own citer"));
    let mut unasked = rename.draft.clone();
    unasked.transcript.citers.insert(Cited { after: join, event: invite }, Vec::new());
    assert_eq!(rename.check(&unasked), Err(Invalid::Surplus));
}

#[test]
fn lists_and_their_events_come_in_order() {
    let rename = Rename::new(40, false);
    let mut reversed = rename.draft.clone();
    reversed.transcript.citers.values_mut().for_each(|citers| citers.reverse());
    assert!(rename.check(&reversed).unwrap_err().to_string().contains("not in order"));

    // With an empty plan, which takes three bytes, the one list is the end of the certificate.
    let mut draft = Draft { plan: Default::default(), ..rename.draft.clone() };
    draft.transcript.citers.values_mut().for_each(Vec::clear);
    let bytes = draft.sign(&rename.script.fixture.sender);
    let body = &bytes[..bytes.len() - Draft::from_bytes(&bytes).unwrap().1.len() - 3];
    draft.transcript.citers.clear();
    let without = draft.sign(&rename.script.fixture.sender);
    let (start, list) = body.split_at((0..).find(|&at| body[at] != without[at]).unwrap() + 1);
    let refusal = |lists: &[&[u8]]| {
        let bytes = [&start[..start.len() - 1], &lists.concat(), &[0; 3]].concat();
        Draft::from_bytes(&bytes).unwrap_err().to_string()
    };
    assert!(refusal(&[&[2], list, list]).contains("not in order"));
    assert!(refusal(&[&[1], &list[..list.len() - 1], &[0xff; 3], &[1]]).contains("its limit"));
}

#[test]
fn power_levels_that_do_descend_from_the_membership_cannot_be_hidden() {
    let mut rename = Rename::new(40, true);
    assert_eq!(rename.check(&rename.draft), Ok(()));
    assert!(rename.draft.transcript.citers.is_empty() && rename.draft.transcript.events.len() > 40);
    let citers = rename.citers.clone();
    assert!(rename.refusal(&citers[..2]).contains(MISFIT));
    // With every power-levels event since, the counts add up.
    let all = rename.script.fixture.pdus.iter().map(|pdu| pdu.id());
    let mut since: Vec<_> = all.skip_while(|id| *id != citers[0]).collect();
    since.retain(|id| ![rename.parents[1], rename.script.head].contains(id));
    assert!(rename.refusal(&since).contains(MISFIT));
}
