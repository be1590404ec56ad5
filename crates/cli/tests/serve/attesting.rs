//! Beyond a gap, a witness attests what it has on a named server's word, and signs nothing else.

use roomstate_certificate::{At, Attestation, JoinProof, SignedAttestation, is_state};
use roomstate_event::{EventId, Keys, VerifyingKey, base64};
use roomstate_testkit::line::Flaw;
use serde_json::{Value, json};

use crate::harness::{Node, eventually, room_path};
use crate::source::{Source, node_and_source};

#[test]
fn a_witness_attests_its_source_s_state_and_never_its_operator_s() {
    let (mut node, source) = node_and_source(true);
    let before = source.last().id();
    source.make(Flaw::RedactedInvite);
    let outlier = source.last().id();
    source.make(Flaw::Purged);
    let last = source.say_to(&node);
    eventually(|| node.state_at(&last).json["status"] == "assumed");
    for _ in 0..2 {
        eventually(|| ask(&node, &source, &[last.id()], ASSUMED).is_ok());
        let attested = attestation(&node, &source, last.id());
        let holder = source.holder();
        let entries =
            || holder.line.state_before(None).into_iter().map(|((kind, key), id)| (kind, key, id));
        assert!(is_state(entries(), attested.state_hash, None));
        assert!(is_state(entries(), attested.state_hash, Some(attested.members)));
        drop(holder);
        node.kill();
        node.start();
    }
    eventually(|| ask(&node, &source, &[before], ASSUMED).is_ok());
    let resolved = ask(&node, &source, &[before], ASSUMED).unwrap();
    assert!(JoinProof::from_bytes(&decode(&resolved["proof"])).is_ok(), "{resolved}");
    let refusal = Err("409 M_NOT_YET_RESOLVABLE".into());
    assert_eq!(ask(&node, &source, &[last.id()], ""), refusal);
    assert!(ask(&node, &source, &[outlier], ASSUMED).is_err());

    source.holder().refused = "state_ids";
    source.make(Flaw::Purged);
    let by_hand = source.say();
    node.save(std::slice::from_ref(&by_hand));
    let state =
        json!({"state": Vec::from_iter(source.holder().line.state_before(None).into_values())});
    let path = room_path(&source.room_id, &format!("assumptions/state/{}", by_hand.id()));
    assert_eq!(node.try_request("PUT", &path, &[], &state.to_string()).unwrap().status, 200);
    for heads in [&[by_hand.id()][..], &[by_hand.id(), last.id()]] {
        eventually(|| ask(&node, &source, heads, ASSUMED) == refusal);
    }
}

const ASSUMED: &str = "?assumed=true";

fn ask(node: &Node, source: &Source, heads: &[EventId], query: &str) -> Result<Value, String> {
    let path = room_path(&source.room_id, &format!("join_proof{query}"));
    source.server.ask(source.server.client.post(&node.name, path).json(&json!({"heads": heads})))
}

fn attestation(node: &Node, source: &Source, head: EventId) -> Attestation {
    let answer = ask(node, source, &[head], ASSUMED).unwrap();
    let signed = SignedAttestation::from_bytes(&decode(&answer["attestation"])).unwrap();
    let (mut keys, published) =
        (Keys::default(), source.server.get(node, "/_matrix/key/v2/server"));
    for (key_id, key) in published.unwrap()["verify_keys"].as_object().unwrap() {
        let key = VerifyingKey::from_base64(key["key"].as_str().unwrap());
        keys.insert(&node.name, key_id, key.unwrap());
    }
    let named = [source.server.name.as_str().into()];
    signed.check(&At::heads([head]), &node.name, &keys, &named).unwrap().clone()
}

fn decode(text: &Value) -> Vec<u8> {
    base64::decode(text.as_str().unwrap()).unwrap()
}
