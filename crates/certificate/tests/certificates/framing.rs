//! Accusers that want an honest server convicted, or pad a proof against a liar.

use rayon::prelude::*;
use roomstate_certificate::steps::Case;
use roomstate_certificate::{
    At, Claim, Conviction, Hash, Invalid, Link, RoomRef, Signed, Statement, check_fraud,
};
use roomstate_event::{EventId, RoomVersion};
use roomstate_room::{HistoryError, Move};
use roomstate_testkit::hostile::signing_key;
use roomstate_testkit::liar::{Liar, Trial};
use roomstate_testkit::tamper::Forgery;
use serde_json::json;

use crate::disputes::{try_liar, try_penitent};
use roomstate_testkit::fixture::{Fixture, WITNESSES, anchor};
use roomstate_testkit::refused;
use roomstate_testkit::script::{self, BOB, MEMBER, Script};

const LIAR: &str = WITNESSES[0];
const HONEST: &str = WITNESSES[1];

/// The fraud proof that ends a dispute over a wrong verdict for this event.
fn case(
    fixture: &mut Fixture,
    id: EventId,
    dispute: fn(&mut Fixture, &mut Liar, &At) -> Trial,
) -> Case {
    let mut liar = Liar::new(&mut fixture.room, &id).unwrap();
    let Move::Convict(proof) = dispute(fixture, &mut liar, &At::Event(id)).outcome else {
        panic!()
    };
    Case::from_bytes(&proof).unwrap()
}

/// The case against a liar, turned on a server that signed the truth about the same event.
fn turned_on_honest(fixture: &mut Fixture, id: EventId) -> Case {
    let mut case = case(fixture, id, try_liar);
    case.plan.anchors = vec![anchor(&fixture.room.statement(&At::Event(id)).unwrap(), &[HONEST])];
    case.transcript.records.insert(id, fixture.room.record(&id).unwrap());
    case
}

fn check(fixture: &Fixture, case: &Case) -> Result<Conviction, Invalid> {
    check_fraud(&case.to_bytes(), &fixture.keys)
}

#[test]
fn no_step_and_no_resolution_convicts_an_honest_server() {
    (0..18).into_par_iter().for_each(|seed| {
        let fixture = &mut Fixture::new(seed);
        let everything = Forgery::of(&mut fixture.room).unwrap().store;
        for pdu in fixture.pdus.clone() {
            let mut case = turned_on_honest(fixture, pdu.id());
            refused!(check(fixture, &case), Invalid::NoFraud);
            let mut false_record = case.clone();
            false_record.transcript.records.entry(pdu.id()).and_modify(|it| it.accepted ^= true);
            refused!(check(fixture, &false_record), Invalid::Unanchored(_));

            if let Ok(parents) = fixture.room.statement(&At::heads(pdu.prev_events().to_vec())) {
                case.plan.anchors.push(anchor(&parents, &[HONEST]));
                case.transcript.nodes.extend(&everything.nodes);
                refused!(check(fixture, &case), Invalid::NoFraud);
            }
        }
    });
}

#[test]
fn a_conviction_comes_back_from_its_record() {
    let fixture = &mut Fixture::new(2);
    let case = case(fixture, fixture.pdus[20].id(), try_liar);
    let record = check(fixture, &case).unwrap().to_own_record();
    let restored = Conviction::from_own_record(&record).unwrap();
    assert_eq!((restored.server(), restored.to_own_record()), (LIAR, record));
}

#[test]
fn a_liars_statement_cannot_be_laid_at_an_honest_door() {
    let fixture = &mut Fixture::new(2);
    let id = fixture.pdus[20].id();
    let contradiction = case(fixture, id, try_penitent);
    assert_eq!(check(fixture, &contradiction).unwrap().server(), LIAR);

    let mut two_servers = contradiction.clone();
    let true_claim = two_servers.plan.anchors[1].claim.clone();
    let truth = Statement { create: fixture.room.create_id(), claim: true_claim };
    two_servers.plan.anchors[1] = anchor(&truth, &[HONEST]);
    refused!(check(fixture, &two_servers), Invalid::Malformed(_));
    two_servers.plan.anchors.reverse();
    refused!(check(fixture, &two_servers), Invalid::Malformed(_));

    two_servers.plan.anchors[1].signatures = two_servers.plan.anchors[0].signatures.clone();
    refused!(check(fixture, &two_servers), Invalid::Signature(_));
}

/// Redacted, these power levels let Bob invite, and the honest verdict would look wrong.
#[test]
fn nor_can_a_redacted_copy_or_another_room() {
    let mut script = Script::new(RoomVersion::V10);
    script.join(BOB);
    let invite = script.state(BOB, MEMBER, "@carol:a.test", json!({"membership": "invite"}));
    let invite = script.add(invite);
    let fixture = &mut script.fixture;
    let honest = turned_on_honest(fixture, invite);
    let mut redacted = honest.clone();
    redacted.transcript.events.entry(fixture.pdus[2].id()).and_modify(|it| *it = it.redacted());
    refused!(check(fixture, &redacted), Invalid::Event(_, HistoryError::NeedsWhole));

    let other = script::create(RoomVersion::V10, 1).build(RoomVersion::V10).unwrap();
    let mut elsewhere = Case { room: RoomRef::of(&other), ..honest };
    elsewhere.transcript.events.insert(other.id(), other);
    refused!(check(fixture, &elsewhere), Invalid::Signature(_));
}

#[test]
fn a_fraud_proof_has_nothing_to_spare() {
    let mut script = Script::new(RoomVersion::V12);
    let whole = script.finish(script.message(&[script.head]));
    let id = script.insert(whole.clone());
    let fixture = &mut script.fixture;
    let (step, contradiction) = (case(fixture, id, try_liar), case(fixture, id, try_penitent));
    let spare_record = fixture.room.record(&id).unwrap();
    let changed = |case: &Case, change: &dyn Fn(&mut Case)| {
        let mut case = case.clone();
        change(&mut case);
        check(fixture, &case)
    };
    refused!(changed(&contradiction, &|it| it.plan.ancestor_path.push(id)), Invalid::Surplus);
    refused!(
        changed(&contradiction, &|it| it.plan.steps = step.plan.steps.clone()),
        Invalid::Surplus
    );
    refused!(
        changed(&contradiction, &|it| drop(it.transcript.records.insert(id, spare_record.clone()))),
        Invalid::Surplus
    );
    refused!(changed(&step, &|it| it.plan.anchors.clear()), Invalid::NoFraud);

    let signature = &step.plan.anchors[0].signatures[0];
    let malformed: [&dyn Fn(&mut Case); 6] = [
        &|it| it.plan.anchors.extend(contradiction.plan.anchors.clone()),
        &|it| it.plan.anchors[0].signatures.push(signature.clone()),
        &|it| it.plan.anchors[0].signatures.clear(),
        &|it| it.plan.steps[0] = it.plan.steps[0].sign(&signing_key("a.test")),
        &|it| it.plan.steps[0] = whole.unsigned_copy(),
        &|it| {
            it.plan.steps.push(fixture.pdus[1].unsigned_copy());
            it.plan.steps.sort_by_key(|pdu| pdu.id());
        },
    ];
    malformed
        .into_iter()
        .for_each(|change| refused!(changed(&step, change), Invalid::Malformed(_)));
}

#[test]
fn a_resolution_names_each_parent_once_and_in_order() {
    let fixture = &mut Fixture::new(0);
    let at = At::heads(fixture.pdus[..2].iter().map(|pdu| pdu.id()));
    let statement = fixture.room.statement(&at).unwrap();
    let Claim::Resolution { parents, roots } = &statement.claim else { panic!() };
    let junk = Link { seal: Hash::EMPTY, ..parents[0] };
    for parents in [vec![], vec![parents[1], parents[0]], vec![parents[0], junk]] {
        let claim = Claim::Resolution { parents, roots: *roots };
        let signed = Statement { claim, ..statement }.sign(&signing_key(LIAR));
        refused!(Signed::from_bytes(&signed.to_bytes()), Invalid::Malformed(_));
    }
}
