//! The proof for a join through a server without certificates.

use roomstate_certificate::{At, Invalid, JoinProof, is_state};
use roomstate_event::{EventId, Pdu};
use roomstate_testkit::fixture::{Fixture, WITNESSES};
use roomstate_testkit::hostile::signing_key;

fn proof_of(fixture: &mut Fixture, parents: &At) -> JoinProof {
    let signed = fixture.room.statement(parents).unwrap().sign(&signing_key(WITNESSES[0]));
    JoinProof { members: fixture.room.members_hash(parents).unwrap(), signed }
}

fn entries(state: &[Pdu]) -> impl Iterator<Item = (&str, &str, EventId)> {
    state.iter().map(|pdu| (pdu.event_type(), pdu.state_key().unwrap(), pdu.id()))
}

#[test]
fn only_the_true_states_fit_a_join_proof() {
    for seed in 1..=12 {
        let mut fixture = Fixture::new(seed);
        let parents = At::heads(fixture.room.heads());
        let proof = JoinProof::from_bytes(&proof_of(&mut fixture, &parents).to_bytes()).unwrap();
        let hash = proof.check(&parents, WITNESSES[0], &fixture.keys).unwrap().state;
        let state = fixture.room.state_at(&parents).unwrap();
        let (ids, mut state) = (fixture.room.state_ids(state), fixture.pdus);
        state.retain(|pdu| ids.contains(&pdu.id()));
        assert!(is_state(entries(&state), hash, None));
        for at in 0..state.len() {
            let (mut lacking, is_member) =
                (state.clone(), state[at].event_type() == "m.room.member");
            let left_out = lacking.remove(at);
            assert!(!is_state(entries(&lacking), hash, None));
            assert_eq!(is_state(entries(&lacking), hash, Some(proof.members)), is_member);
            let other = (left_out.event_type(), left_out.state_key().unwrap(), lacking[0].id());
            assert!(!is_state(entries(&state).chain([other]), hash, None));
        }
    }
}

#[test]
fn a_join_proof_holds_for_its_own_witness_and_parents_alone() {
    let mut fixture = Fixture::new(1);
    let [parents, others] = [4, 5].map(|at| At::heads([fixture.pdus[at].id()]));
    let (proof, keys) = (proof_of(&mut fixture, &parents), &fixture.keys);
    assert!(proof.check(&parents, WITNESSES[1], keys).is_err());
    assert_eq!(proof.check(&others, WITNESSES[0], keys), Err(Invalid::OtherEvent));
    for at in size_of_val(&proof.members)..proof.to_bytes().len() {
        let mut tampered = proof.to_bytes();
        tampered[at] ^= 1;
        let tampered = JoinProof::from_bytes(&tampered);
        assert!(tampered.and_then(|it| it.check(&parents, WITNESSES[0], keys)).is_err(), "{at}");
    }
}
