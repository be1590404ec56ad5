//! Canonical JSON, base64, event IDs and the codec.

use proptest::prelude::*;
use roomstate_event::codec::{Reader, Write};
use roomstate_event::json::{self, JsonError};
use roomstate_event::{EventId, base64};
use serde_json::Value;

use crate::sorted;

/// Text that is heavy in what needs escaping, and in characters that sort oddly in UTF-16.
pub const TEXT: &str = "[ab!:,{}\"\\\\/\\x00\n\\x1f\\x7fé\u{ffff}😀]{0,10}";

pub fn any_value() -> impl Strategy<Value = Value> {
    let scalar = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        (-json::MAX_INTEGER..=json::MAX_INTEGER).prop_map(Value::from),
        TEXT.prop_map(Value::from),
    ];
    scalar.prop_recursive(4, 24, 4, |inner| {
        prop_oneof![
            prop::collection::vec(inner.clone(), 0..4).prop_map(Value::from),
            prop::collection::vec((TEXT, inner), 0..4).prop_map(Value::from_iter),
        ]
    })
}

/// The same value with its keys backwards, white space, and every character escaped.
fn scrambled(value: &Value) -> String {
    let escaped = |text: &str| {
        let units: String = text.encode_utf16().map(|unit| format!("\\u{unit:04X}")).collect();
        format!("\"{units}\"")
    };
    let join = |parts: Vec<String>| parts.join(" ,\n");
    match value {
        Value::String(text) => escaped(text),
        Value::Array(values) => format!("[ {}\t]", join(values.iter().map(scrambled).collect())),
        Value::Object(members) => {
            let member =
                |(key, value): (&String, _)| format!("{} : {}", escaped(key), scrambled(value));
            format!("{{ {}\r}}", join(members.iter().rev().map(member).collect()))
        }
        other => other.to_string(),
    }
}

/// The quickest of several tries is compared, and reading the contents once for each level took
/// many times as long.
#[test]
fn sorting_nested_objects_costs_little_more_than_sorting_one() {
    let time_for = |levels: usize| {
        let contents = format!("[{}0]", "0,".repeat(100_000));
        let text = [r#"{"b":0,"a":"#.repeat(levels), contents, "}".repeat(levels)].concat();
        let once = |_| {
            let began = std::time::Instant::now();
            assert!(json::canonical(text.as_bytes()).unwrap().starts_with(r#"{"a":"#));
            began.elapsed()
        };
        (0..50).map(once).min().unwrap()
    };
    assert!(time_for(125) < 5 * time_for(1));
}

#[test]
fn canonical_forms() {
    for (input, expected) in [
        // The spec's examples.
        ("{}", "{}"),
        (r#"{ "one": 1, "two": "Two" }"#, r#"{"one":1,"two":"Two"}"#),
        (r#"{"b":"2","a":"1"}"#, r#"{"a":"1","b":"2"}"#),
        (r#"{"本": 2, "日": 1}"#, r#"{"日":1,"本":2}"#),
        (r#"{"a": "\u65E5"}"#, r#"{"a":"日"}"#),
        (r#"{"a": null}"#, r#"{"a":null}"#),
        (r#"{"a": -0}"#, r#"{"a":0}"#),
        // Where the spec is silent.
        (r#"{"a":1,"b":2,"a":3}"#, r#"{"a":3,"b":2}"#),
        (r#"{"a":1.5,"\u0061":1}"#, r#"{"a":1}"#),
        (r#"{"a!":1,"a":2,"a\n":3}"#, r#"{"a":2,"a\n":3,"a!":1}"#),
        (r#""\/\u0008\u001F\u007f""#, "\"/\\b\\u001f\x7f\""),
        ("[9007199254740991,-9007199254740991]", "[9007199254740991,-9007199254740991]"),
    ] {
        assert_eq!(json::canonical(input.as_bytes()).as_deref(), Ok(expected));
    }
}

#[test]
fn texts_without_a_canonical_form() {
    for number in ["1.0", "1e10", "-0.0", "9007199254740992", "-9007199254740992", "1e999"] {
        assert_eq!(json::canonical(number.as_bytes()), Err(JsonError::Number), "{number}");
    }
    for text in
        ["01", "-", "+1", "1.", "NaN", "[1,]", "{1:1}", "{} x", "[}", r#""\ud800""#, "\"\n\""]
    {
        assert!(matches!(json::canonical(text.as_bytes()), Err(JsonError::Syntax(_))), "{text}");
    }
    for text in ["", "[", r#"{"a":"#, r#"{"a"#, r#""\"#] {
        assert_eq!(json::canonical(text.as_bytes()), Err(JsonError::Truncated), "{text}");
    }
    assert_eq!(json::canonical(&vec![b'['; 1_000_000]), Err(JsonError::TooDeep));
}

#[test]
fn base64_is_read_as_python_reads_it() {
    for text in ["+/8", "+/8=", "-_8", "+/9", "+/8=ignored", "+ /\n8=", "=+/8="] {
        assert_eq!(base64::decode(text), Some(vec![0xfb, 0xff]), "{text}");
    }
    for text in ["A", "AAAAA", "+/ 8", "é"] {
        assert_eq!(base64::decode(text), None, "{text}");
    }
}

#[test]
fn an_id_has_one_spelling() {
    let text = |last| format!("${}{last}", "A".repeat(42));
    assert!(text("A").parse::<EventId>().is_ok());
    for last in ["B", "", "A=", "AA", "+"] {
        assert!(text(last).parse::<EventId>().is_err(), "{last}");
    }
}

proptest! {
    #[test]
    fn any_spelling_gives_the_canonical_form(value in any_value()) {
        for text in [sorted(&value), scrambled(&value)] {
            prop_assert_eq!(json::canonical(text.as_bytes()), Ok(sorted(&value)));
        }
    }

    #[test]
    fn members_and_elements_are_found(value in any_value()) {
        let text = sorted(&value);
        let read = |text| serde_json::from_str::<Value>(text).unwrap();
        let found = match value {
            Value::Array(_) => json::elements(&text).map(read).collect(),
            Value::Object(_) => json::members(&text).map(|(key, value)| (key, read(value))).collect(),
            _ => read(&text),
        };
        prop_assert_eq!(found, value);
    }

    #[test]
    fn only_json_is_accepted(text in r#"([\[\]{}:,"\\ 01.eé-]|"a"|true){0,9}"#) {
        let is_json = serde_json::from_str::<serde::de::IgnoredAny>(&text).is_ok();
        prop_assert_eq!(json::canonical_with_any_numbers(text.as_bytes()).is_ok(), is_json);
        prop_assert!(json::members(&text).count() + json::elements(&text).count() <= text.len());
    }

    #[test]
    fn ids_sort_as_their_text(a: [u8; 32], mut b: [u8; 32], shared in 0..=32usize) {
        b[..shared].copy_from_slice(&a[..shared]);
        let (a, b) = (EventId::from_bytes(a), EventId::from_bytes(b));
        prop_assert_eq!(a.cmp(&b), a.to_string().cmp(&b.to_string()));
        prop_assert_eq!(a.to_string().parse(), Ok(a));
    }

    #[test]
    fn numbers_have_one_encoding(
        value: u64,
        shift in 0..64,
        bytes in prop::collection::vec(prop::sample::select(vec![0, 1, 2, 0x80, 0x80, 0xff, 0xff]), 12),
    ) {
        let mut out = Vec::new();
        out.put_varint(value >> shift);
        prop_assert_eq!(Reader::new(&out).varint(), Ok(value >> shift));

        let mut reader = Reader::new(&bytes);
        if let Ok(value) = reader.varint() {
            out.clear();
            out.put_varint(value);
            prop_assert_eq!([&out, reader.rest()].concat(), bytes);
        }
    }
}
