//! Matrix's unpadded base64: written one way, read as forgivingly as Synapse reads it.

use base64::Engine;
use base64::engine::GeneralPurpose;
use base64::engine::general_purpose::STANDARD_NO_PAD;

/// Unpadded base64 in the standard alphabet.
pub fn encode(bytes: impl AsRef<[u8]>) -> String {
    STANDARD_NO_PAD.encode(bytes)
}

/// Reads what Python's decoder reads once the text is padded to a multiple of four: either
/// alphabet, other ASCII characters skipped, nothing after the first complete padding.
///
/// Whether a content hash matches and whether a third-party invite is signed both depend on this,
/// so a stricter reader would reach other verdicts than the rest of the network.
pub fn decode(text: &str) -> Option<Vec<u8>> {
    if let Ok(bytes) = STANDARD_NO_PAD.decode(text) {
        return Some(bytes);
    }
    if !text.is_ascii() {
        return None;
    }
    let padding = std::iter::repeat_n(b'=', text.len().next_multiple_of(4) - text.len());
    let mut bytes = Vec::new();
    let (mut bits, mut digits, mut pads) = (0u32, 0, 0);
    for character in text.bytes().chain(padding) {
        if let Some(value) = digit_value(character) {
            (bits, digits, pads) = (bits << 6 | u32::from(value), (digits + 1) % 4, 0);
            if digits != 1 {
                bytes.push((bits >> ((8 - 2 * digits) % 8)) as u8);
            }
        } else if character == b'=' && digits >= 2 {
            pads += 1;
            if digits + pads == 4 {
                return Some(bytes);
            }
        }
    }
    (digits == 0).then_some(bytes)
}

/// Like [`decode`], for a value of known length such as a key or a signature.
pub fn decode_array<const N: usize>(text: &str) -> Option<[u8; N]> {
    decode(text)?.try_into().ok()
}

fn digit_value(character: u8) -> Option<u8> {
    match character {
        b'A'..=b'Z' => Some(character - b'A'),
        b'a'..=b'z' => Some(character - b'a' + 26),
        b'0'..=b'9' => Some(character - b'0' + 52),
        b'+' | b'-' => Some(62),
        b'/' | b'_' => Some(63),
        _ => None,
    }
}

/// The length of a SHA-256 hash in unpadded base64.
pub(crate) const HASH_CHARS: usize = 43;

pub(crate) fn encode_hash(alphabet: &GeneralPurpose, hash: &[u8; 32]) -> [u8; HASH_CHARS] {
    let mut text = [0; HASH_CHARS];
    alphabet.encode_slice(hash, &mut text).expect("32 bytes take 43 characters");
    text
}

/// Accepts only what [`encode_hash`] writes.
pub(crate) fn decode_hash(alphabet: &GeneralPurpose, text: &str) -> Option<[u8; 32]> {
    let mut hash = [0; 32];
    (alphabet.decode_slice(text, &mut hash) == Ok(32)).then_some(hash)
}
