//! An attestation counts only for a verifier that names its sources, and never as a statement.

use roomstate_certificate::{
    At, Attestation, Freshness, Hash, Invalid, JoinProof, Signed, SignedAttestation, Trust, verify,
};
use roomstate_event::ServerName;
use roomstate_testkit::fixture::{Fixture, WITNESSES};
use roomstate_testkit::hostile::signing_key;

const SOURCES: [&str; 2] = ["one.example", "two.example"];

fn attest(fixture: &Fixture, sources: &[&str]) -> SignedAttestation {
    let attestation = Attestation {
        create: fixture.room.create_id(),
        heads: fixture.room.heads(),
        state_hash: Hash([1; 32]),
        members: Hash([2; 32]),
        entries: 3,
        sources: sources.iter().map(|&it| it.into()).collect(),
    };
    let freshness = Freshness { complete_until_ms: 4, restrictions_until_ms: 5 };
    attestation.sign(freshness, &signing_key(WITNESSES[0]))
}

fn check(fixture: &Fixture, bytes: &[u8], named: &[&str]) -> Result<Attestation, Invalid> {
    let named = Vec::from_iter(named.iter().map(|&it| ServerName::from(it)));
    let heads = At::heads(fixture.room.heads());
    SignedAttestation::from_bytes(bytes)?
        .check(&heads, WITNESSES[0], &fixture.keys, &named)
        .cloned()
}

#[test]
fn an_attestation_counts_only_if_the_verifier_names_all_its_sources() {
    let fixture = Fixture::new(1);
    let signed = attest(&fixture, &SOURCES);
    let under = |named: &[&str]| check(&fixture, &signed.to_bytes(), named);
    assert_eq!(under(&SOURCES).as_ref(), Ok(&signed.attestation));
    assert!(under(&[SOURCES[1], "three.example", SOURCES[0]]).is_ok());
    assert_eq!(under(&SOURCES[..1]), Err(Invalid::UnnamedSource(SOURCES[1].into())));
    assert_eq!(under(&[]), Err(Invalid::UnnamedSource(SOURCES[0].into())));
    assert!(check(&fixture, &attest(&fixture, &[]).to_bytes(), &[]).is_err());
}

#[test]
fn an_attestation_holds_for_its_own_witness_heads_and_bytes_alone() {
    let fixture = Fixture::new(1);
    let (signed, named) = (attest(&fixture, &SOURCES), SOURCES.map(ServerName::from));
    let (heads, others) = (At::heads(fixture.room.heads()), At::heads([fixture.pdus[4].id()]));
    assert!(signed.check(&heads, WITNESSES[1], &fixture.keys, &named).is_err());
    let elsewhere = signed.check(&others, WITNESSES[0], &fixture.keys, &named);
    assert_eq!(elsewhere, Err(Invalid::OtherEvent));
    for at in 0..signed.to_bytes().len() {
        let mut tampered = signed.to_bytes();
        tampered[at] ^= 1;
        assert!(check(&fixture, &tampered, &SOURCES).is_err(), "{at}");
    }
}

#[test]
fn an_attestation_is_no_statement_and_no_certificate() {
    let fixture = Fixture::new(1);
    let (bytes, heads) = (attest(&fixture, &SOURCES).to_bytes(), At::heads(fixture.room.heads()));
    assert!(Signed::from_bytes(&bytes).is_err());
    assert!(JoinProof::from_bytes(&[&[0; 32], &bytes[..]].concat()).is_err());
    assert!(verify(&bytes, Trust::new(&heads, &fixture.keys)).is_err());
}
