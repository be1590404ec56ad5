//! Reading canonical JSON in place. A value is just the slice of text that spells it.
//!
//! Given text that is not canonical, these functions may miss things, but never panic.

use std::borrow::Cow;

use super::strings::{string, string_end};

/// The keys and values of an object, in order. Any other value has none.
pub fn members(object: &str) -> impl Iterator<Item = (Cow<'_, str>, &str)> {
    let mut rest = object.strip_prefix('{').unwrap_or_default();
    std::iter::from_fn(move || {
        let key = string(next_value(&mut rest)?)?;
        Some((key, next_value(&mut rest)?))
    })
}

/// The value that an object has for a key.
pub fn get<'a>(object: &'a str, key: &str) -> Option<&'a str> {
    members(object).find(|(candidate, _)| candidate == key).map(|(_, value)| value)
}

/// The values in an array, in order. Any other value has none.
pub fn elements(array: &str) -> impl Iterator<Item = &str> {
    let mut rest = array.strip_prefix('[').unwrap_or_default();
    std::iter::from_fn(move || next_value(&mut rest))
}

/// The number that a value stands for, or `None` for any other value.
pub fn integer(value: &str) -> Option<i64> {
    value.parse().ok()
}

/// Splits off a value and the one character of punctuation after it.
#[inline]
fn next_value<'a>(rest: &mut &'a str) -> Option<&'a str> {
    let bytes = rest.as_bytes();
    let (mut at, mut open) = (0, 0usize);
    loop {
        match bytes.get(at)? {
            b'"' => {
                at = string_end(bytes, at)?.at;
                continue;
            }
            b',' | b':' | b']' | b'}' if open == 0 => break,
            b'[' | b'{' => open += 1,
            b']' | b'}' => open -= 1,
            _ => {}
        }
        at += 1;
    }
    let value = &rest[..at];
    *rest = &rest[at + 1..];
    (at > 0).then_some(value)
}
