//! Key documents, files of keys and signing keys: whatever is read can be written and read again.

#![no_main]

use roomstate_event::{Keys, SigningKey};
use roomstate_federation::KeyDocument;

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Some(document) = KeyDocument::parse(text) {
        assert_eq!(KeyDocument::parse(document.json()).unwrap().json(), document.json());
    }
    if let Ok(keys) = Keys::from_json(text.as_bytes()) {
        assert_eq!(Keys::from_json(keys.to_json().as_bytes()).unwrap().to_json(), keys.to_json());
    }
    if let Ok(key) = SigningKey::from_file_text("a.test", text) {
        let again = SigningKey::from_file_text("a.test", &key.to_file_text()).unwrap();
        assert_eq!(again.to_file_text(), key.to_file_text());
    }
});
