//! Signatures on any JSON object: key responses, requests, third-party invites.

use serde_json::{Value, json};

use crate::json::{JsonError, canonical_with_any_numbers, without_members};
use crate::{Keys, Signature, SignatureError, SigningKey, base64};

/// What a signature on this object covers: its canonical form without `signatures` and `unsigned`.
pub fn signable_json(text: &[u8]) -> Result<String, JsonError> {
    let canonical = canonical_with_any_numbers(text)?;
    if !canonical.starts_with('{') {
        return Err(JsonError::NotAnObject);
    }
    Ok(without_members(&canonical, &["signatures", "unsigned"]))
}

/// Adds a signature to an object, beside those that it has. It is for objects of our own
/// making, since a `Value` cannot hold all that another server can send.
pub fn sign_json(value: &mut Value, key: &SigningKey) -> Result<(), JsonError> {
    let signature = key.sign(signable_json(value.to_string().as_bytes())?.as_bytes());
    let mut place = value;
    for name in ["signatures", key.server()] {
        place = &mut place[name];
        if !place.is_object() {
            *place = json!({});
        }
    }
    place[key.key_id()] = base64::encode(signature).into();
    Ok(())
}

/// Checks that a server has signed an object.
pub fn verify_json(value: &Value, server: &str, keys: &Keys) -> Result<(), SignatureError> {
    let message = signable_json(value.to_string().as_bytes());
    let signatures: Vec<(&str, [u8; 64])> = (value["signatures"][server].as_object().into_iter())
        .flatten()
        .filter_map(|(key_id, text)| Some((key_id.as_str(), base64::decode_array(text.as_str()?)?)))
        .collect();
    let signatures = signatures.iter().map(|(key_id, bytes)| Signature::new(server, key_id, bytes));
    keys.check_signatures(
        server,
        message.as_deref().unwrap_or_default().as_bytes(),
        signatures,
        |key, text, signature| message.is_ok() && key.verify(text, signature),
    )
}
