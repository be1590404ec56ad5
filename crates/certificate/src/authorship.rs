//! The copies of events that certificates carry. Every byte of them is checked, so they have no
//! signature that is not needed.

use roomstate_event::codec::DecodeError;
use roomstate_event::{Keys, Pdu, SignatureError, VerifyingKey};
use smallvec::SmallVec;

use crate::Invalid;
use crate::invalid::require;

/// The least of an event that decides its verdict, without signatures.
pub fn bare(pdu: &Pdu) -> Pdu {
    trimmed(pdu, |_, _| false)
}

/// Checks that an event has nothing that [`bare`] would take away.
pub fn check_bare(pdu: &Pdu) -> Result<(), DecodeError> {
    require(pdu.signatures().len() == 0, "an event has a signature that is not needed")?;
    require(bare(pdu).is_whole() == pdu.is_whole(), "an event is whole, and need not be")
}

/// Like [`bare`], with one signature from each required signer but `noted`.
pub fn attested(pdu: &Pdu, keys: &Keys, noted: Option<&str>) -> Pdu {
    let signers = pdu.required_signers().filter(|server| Some(&**server) != noted);
    let chosen: SmallVec<[_; 2]> =
        signers.filter_map(|server| good_signature(pdu, &server, keys)).collect();
    trimmed(pdu, |server, key_id| chosen.contains(&(server, key_id))).without_needless_hints(keys)
}

/// The names of a good signature by `server`, on an event that was admitted. That took one, but
/// another beside it may be junk under a key that became known only later. If no known
/// key serves, the prover has lost the one that did, which the verifier may well have.
fn good_signature<'a>(pdu: &'a Pdu, server: &str, keys: &Keys) -> Option<(&'a str, &'a str)> {
    let by_server = || pdu.signatures().filter(|signature| signature.server == server);
    let is_alone = by_server().count() == 1;
    let good = by_server()
        .find(|signature| is_alone || keys.signer(*signature, &pdu.signed_bytes()).is_ok());
    let unknown = || by_server().find(|signature| keys.get(server, signature.key_id).is_none());
    good.or_else(unknown).map(|signature| (signature.server, signature.key_id))
}

/// Gives `check` the key and signature of each required signer. The origin's may be absent, which
/// is returned as `false`: then only an origin note can show who made the event.
pub fn signatures<'a>(
    pdu: &'a Pdu,
    keys: &'a Keys,
    mut check: impl FnMut(&'a VerifyingKey, &'a [u8; 64]) -> bool,
) -> Result<bool, Invalid> {
    let (mut used, mut complete) = (0, true);
    for server in pdu.required_signers() {
        let refuse = |error| Err(Invalid::Authorship(pdu.id(), error));
        let Some(signature) = pdu.signatures().find(|signature| signature.server == server) else {
            if server != pdu.origin() {
                return refuse(SignatureError::Missing { server: server.into() });
            }
            complete = false;
            continue;
        };
        match keys.candidate(signature, || pdu.signed_bytes()) {
            Ok(key) if check(key, signature.bytes) => used += 1,
            Ok(_) => return refuse(signature.bad()),
            Err(error) => return refuse(error),
        }
    }
    require(used == pdu.signatures().len(), "an event has a signature that is not needed")?;
    Ok(complete)
}

/// Checks every required signature by itself, as a resident does.
pub fn check_singly(pdu: &Pdu, keys: &Keys) -> Result<(), Invalid> {
    let message = pdu.signed_bytes();
    if signatures(pdu, keys, |key, signature| key.verify(&message, signature))? {
        return Ok(());
    }
    Err(Invalid::Authorship(pdu.id(), SignatureError::Missing { server: pdu.origin().into() }))
}

fn trimmed(pdu: &Pdu, keep: impl FnMut(&str, &str) -> bool) -> Pdu {
    let copy = if pdu.needs_whole() { pdu.clone() } else { pdu.redacted() };
    copy.retain_signatures(keep)
}

#[cfg(test)]
mod tests {
    use roomstate_event::{RoomVersion, SigningKey, Template};

    use super::*;

    #[test]
    fn a_prover_that_has_lost_a_key_still_passes_its_signature_on() {
        let key = SigningKey::from_seed("a.test", "ed25519:1", [1; 32]);
        let template = Template {
            room_id: "!room:a.test".into(),
            sender: "@ada:a.test".into(),
            event_type: "m.room.message".into(),
            content: "{}".into(),
            ..Template::default()
        };
        let event = template.build(RoomVersion::V11).unwrap().sign(&key);
        let mut keys = Keys::default();
        keys.insert(key.server(), key.key_id(), key.verifying_key());
        assert_eq!(check_singly(&attested(&event, &Keys::default(), None), &keys), Ok(()));
    }
}
