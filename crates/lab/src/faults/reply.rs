//! What the local API's responses mean for the record.

use serde_json::Value;

use super::record::Got;
use crate::api::{NoAnswer, Reply};

impl From<NoAnswer> for Got {
    fn from(_: NoAnswer) -> Self {
        Self::Silence
    }
}

/// Passes a 200, and tells what any other status means.
pub async fn require_ok(reply: Reply) -> Result<Reply, Got> {
    let (status, retry_hint) = (reply.status, reply.retry_hint);
    if status == 200 {
        return Ok(reply);
    }
    let json = parse(&reply.bytes().await?).map_err(|got| nonsense(format!("{status} {got:?}")))?;
    Err(match status {
        409 if json["status"] == "not_yet_resolvable" => Got::NotYetResolvable {
            missing: serde_json::from_value(json["missing"].clone()).map_err(nonsense)?,
            lacks_keys: json["missing_keys"].get(0).is_some(),
        },
        _ if !json["errcode"].is_string() => nonsense(format!("{status} {json}")),
        403 => Got::Forbidden,
        404 => Got::Unknown,
        429 | 503 => Got::Busy { retry_hint },
        502 => Got::NoContact(json["error"].to_string()),
        _ => nonsense(format!("{status} {json}")),
    })
}

pub fn parse(body: &[u8]) -> Result<Value, Got> {
    serde_json::from_slice(body).map_err(|_| nonsense(String::from_utf8_lossy(body)))
}

/// Reads the answer to a post of events.
pub fn acknowledgement(json: &Value) -> Result<Got, Got> {
    let refused = json["refused"].as_array().ok_or_else(|| nonsense(json))?;
    Ok(Got::Saved {
        saved: serde_json::from_value(json["saved"].clone()).map_err(nonsense)?,
        refused: refused.iter().map(Value::to_string).collect(),
        copies: claimed_copies(json)?,
    })
}

pub fn claimed_copies(acknowledgement: &Value) -> Result<usize, Got> {
    let copies = acknowledgement["copies"].as_u64();
    Ok(copies.ok_or_else(|| nonsense("an acknowledgement without `copies`"))? as usize)
}

pub fn nonsense(what: impl ToString) -> Got {
    Got::Nonsense(what.to_string())
}
