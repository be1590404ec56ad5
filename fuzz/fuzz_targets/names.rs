//! Short texts: the `X-Matrix` header, server names, event IDs and Base64.

#![no_main]

use roomstate_event::{EventId, base64};
use roomstate_federation::{Authorization, HostPort};

libfuzzer_sys::fuzz_target!(|text: &str| {
    Authorization::parse(text);
    if let Some(name) = HostPort::parse(text) {
        assert!(text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-.:[]".contains(&byte)));
        assert!(name.ip().is_some() || !text.contains('['));
    }
    if let Ok(id) = text.parse::<EventId>() {
        assert_eq!(id.to_string(), text);
    }
    let bytes = base64::decode(text);
    if let Some(array) = base64::decode_array::<32>(text) {
        assert_eq!(bytes.as_deref(), Some(&array[..]));
    }
});
