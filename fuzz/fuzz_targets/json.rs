//! Canonical JSON, against `serde_json`: the same value, in a form that does not change again.

#![no_main]

use roomstate_event::json::{self, canonical, canonical_with_any_numbers};
use roomstate_event::signable_json;
use serde_json::Value;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (_, loose) = (signable_json(input), canonical_with_any_numbers(input));
    let Ok(text) = canonical(input) else { return };
    assert_eq!(loose.unwrap(), text);
    assert_eq!(canonical(text.as_bytes()).unwrap(), text);
    // It reads less deeply than we do.
    let Ok(value) = serde_json::from_str::<Value>(&text) else {
        return assert!(text.matches(['[', '{']).count() >= 128);
    };
    // And to it, `-0` is no integer.
    if !input.windows(2).any(|pair| pair == b"-0")
        && let Ok(original) = serde_json::from_slice::<Value>(input)
    {
        assert_eq!(original, value);
    }
    assert_eq!(value.to_string(), text);
    assert_eq!(json::string(&text).as_deref(), value.as_str());
    assert_eq!(json::integer(&text), value.as_i64());
    let elements = value.as_array().into_iter().flatten().map(Value::to_string);
    assert!(json::elements(&text).map(String::from).eq(elements));
    let members = value.as_object().into_iter().flatten().map(|(k, v)| (k.clone(), v.to_string()));
    assert!(json::members(&text).map(|(k, v)| (k.into_owned(), v.to_owned())).eq(members));
});
