//! Canonical JSON: making it from any JSON text, and reading it in place.
//!
//! Where the spec is silent this follows Synapse: of duplicate keys the last counts, `-0` is `0`,
//! `1e10` is a float, and a lone surrogate is an error. Nothing here recurses into an event.

mod canonical;
mod raw;
mod read;
mod strings;
mod typed;

pub use raw::{Raw, RawRef};
pub use read::{elements, get, integer, members};
pub use strings::string;
pub(crate) use strings::{after_plain_string, write_string};
pub use typed::{from_slice, from_str, split_values};

use canonical::{Numbers, rewrite};

/// The largest integer in canonical JSON. The smallest is its negative.
pub const MAX_INTEGER: i64 = (1 << 53) - 1;

/// How many arrays and objects may enclose one another in an event, the event included.
pub const MAX_NESTING: usize = 127;

/// The like for a text that has events inside it.
const MAX_ENVELOPE_NESTING: usize = 2 * MAX_NESTING;

/// Why some text has no canonical form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum JsonError {
    /// The text breaks off.
    #[error("the JSON ends too early")]
    Truncated,
    /// The text is not JSON, or not UTF-8, from this byte on.
    #[error("invalid JSON at byte {0}")]
    Syntax(usize),
    /// A float, or an integer beyond [`MAX_INTEGER`].
    #[error("a number is a float or lies outside ±(2^53 - 1)")]
    Number,
    /// Over [`MAX_NESTING`].
    #[error("the JSON is nested too deeply")]
    TooDeep,
    /// An array, a string or the like stands where an object must.
    #[error("the JSON is not an object")]
    NotAnObject,
}

/// The canonical form of a JSON text.
pub fn canonical(text: &[u8]) -> Result<String, JsonError> {
    canonical_within(text, MAX_NESTING)
}

/// Like [`canonical`], but floats and large integers stay as they are written, and there is room
/// for an envelope around events. It is for what is not an event itself, such as a transaction.
pub fn canonical_with_any_numbers(text: &[u8]) -> Result<String, JsonError> {
    rewrite(text, MAX_ENVELOPE_NESTING).map(|(json, _)| json)
}

/// A canonical object with a canonical value under a key, in place of any that it had there.
pub fn with_member(json: &str, key: &str, value: &str) -> String {
    let mut all = std::collections::BTreeMap::from_iter(members(json));
    all.insert(key.into(), value);
    object(all.into_iter())
}

/// A canonical object without some of its keys.
pub fn without_members(json: &str, keys: &[&str]) -> String {
    object(members(json).filter(|(key, _)| !keys.contains(&&**key)))
}

/// A text as a JSON string.
pub fn quoted(text: &str) -> String {
    let mut out = Vec::new();
    write_string(text, &mut out);
    into_text(out)
}

pub(crate) fn canonical_within(text: &[u8], max_nesting: usize) -> Result<String, JsonError> {
    match rewrite(text, max_nesting)? {
        (json, Numbers::Canonical) => Ok(json),
        // The offender may have been the value of a duplicate key, and be gone by now.
        (json, Numbers::Other) => match rewrite(json.as_bytes(), max_nesting)? {
            (json, Numbers::Canonical) => Ok(json),
            (_, Numbers::Other) => Err(JsonError::Number),
        },
    }
}

/// The canonical form of an object, in which the values of the `ignored` keys may hold any number.
pub(crate) fn canonical_object(text: &[u8], ignored: &[&str]) -> Result<String, JsonError> {
    let (json, numbers) = rewrite(text, MAX_NESTING)?;
    if !json.starts_with('{') {
        return Err(JsonError::NotAnObject);
    }
    match numbers {
        Numbers::Canonical => Ok(json),
        Numbers::Other => canonical(without_members(&json, ignored).as_bytes()),
    }
}

/// The object with these members, whose keys are in order and whose values are canonical.
pub(crate) fn object(members: impl Iterator<Item = (impl AsRef<str>, impl AsRef<str>)>) -> String {
    let mut out = Vec::with_capacity(64);
    out.push(b'{');
    for (key, value) in members {
        if out.len() > 1 {
            out.push(b',');
        }
        write_string(key.as_ref(), &mut out);
        out.push(b':');
        out.extend_from_slice(value.as_ref().as_bytes());
    }
    out.push(b'}');
    into_text(out)
}

/// JSON that was put together from whole strings and ASCII.
pub(crate) fn into_text(json: Vec<u8>) -> String {
    String::from_utf8(json).expect("JSON is only ever cut at ASCII characters")
}
