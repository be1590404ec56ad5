//! Checking another server's word on the state at a join against what witnesses have signed.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedStr;
use roomstate_certificate::{At, JoinProof, SignedAttestation};
use roomstate_event::{Keys, ServerName, VerifyingKey, base64};

use crate::{detached, id, ids};

/// Checks the `proof` that `witness` has given for a join with these `prev_events`.
///
/// `keys` are the witness's, as pairs of key ID and base64. Returns the hash of the state before
/// the join and the hash of that state's members, or raises `ValueError`.
#[pyfunction]
pub fn check_join_proof(
    py: Python,
    proof: &str,
    prev_events: Vec<PyBackedStr>,
    witness: &str,
    keys: Vec<(String, String)>,
) -> PyResult<(String, String)> {
    detached(py, || {
        let known = keys_of(witness, &keys)?;
        let bytes = base64::decode(proof).ok_or(invalid("the proof is no base64"))?;
        let proof = JoinProof::from_bytes(&bytes).map_err(invalid)?;
        let roots =
            proof.check(&At::heads(ids(&prev_events)?), witness, &known).map_err(invalid)?;
        Ok((roots.state.to_string(), proof.members.to_string()))
    })
}

/// The same for an `attestation`, which a witness gives in place of a proof beyond a gap.
///
/// It counts only if it rests on the word of no other servers than these `sources`. Returns the two
/// hashes, and the servers whose word they rest on.
#[pyfunction]
pub fn check_attestation(
    py: Python,
    attestation: &str,
    prev_events: Vec<PyBackedStr>,
    witness: &str,
    keys: Vec<(String, String)>,
    sources: Vec<String>,
) -> PyResult<((String, String), Vec<String>)> {
    detached(py, || {
        let (known, heads) = (keys_of(witness, &keys)?, At::heads(ids(&prev_events)?));
        let bytes = base64::decode(attestation).ok_or(invalid("the attestation is no base64"))?;
        let signed = SignedAttestation::from_bytes(&bytes).map_err(invalid)?;
        let sources = Vec::from_iter(sources.iter().map(ServerName::from));
        let said = signed.check(&heads, witness, &known, &sources).map_err(invalid)?;
        let hashes = (said.state_hash.to_string(), said.members.to_string());
        Ok((hashes, said.sources.iter().map(ToString::to_string).collect()))
    })
}

/// Whether these pairs of `(type, state_key)` and event ID are exactly the state with this hash.
/// With `members_hash`, whether they are exactly its entries that are no members.
#[pyfunction]
#[pyo3(signature = (entries, state_hash, members_hash = None))]
pub fn is_state(
    py: Python,
    entries: Vec<((PyBackedStr, PyBackedStr), PyBackedStr)>,
    state_hash: &str,
    members_hash: Option<&str>,
) -> PyResult<bool> {
    detached(py, || {
        let state_hash = state_hash.parse().map_err(invalid)?;
        let members = members_hash.map(str::parse).transpose().map_err(invalid)?;
        let entries = entries.iter().map(|((kind, key), event)| Ok((&**kind, &**key, id(event)?)));
        let entries: PyResult<Vec<_>> = entries.collect();
        Ok(entries.is_ok_and(|it| roomstate_certificate::is_state(it, state_hash, members)))
    })
}

fn keys_of(witness: &str, keys: &[(String, String)]) -> PyResult<Keys> {
    let mut known = Keys::default();
    for (key_id, key) in keys {
        known.insert(witness, key_id, VerifyingKey::from_base64(key).ok_or(invalid("a bad key"))?);
    }
    Ok(known)
}

fn invalid(why: impl ToString) -> PyErr {
    PyValueError::new_err(why.to_string())
}
