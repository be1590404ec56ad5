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

/// For each value of twelve bits, its two characters.
pub(crate) struct Pairs([[u8; 2]; 4096]);

pub(crate) static STANDARD_PAIRS: Pairs = Pairs::ending_in(*b"+/");
pub(crate) static URL_SAFE_PAIRS: Pairs = Pairs::ending_in(*b"-_");

impl Pairs {
    const fn ending_in(last: [u8; 2]) -> Self {
        let mut alphabet = *b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789..";
        [alphabet[62], alphabet[63]] = last;
        let (mut pairs, mut bits) = ([[0; 2]; 4096], 0);
        while bits < pairs.len() {
            pairs[bits] = [alphabet[bits / 64], alphabet[bits % 64]];
            bits += 1;
        }
        Self(pairs)
    }

    /// Hashing an event spells out five hashes or so, which the general encoder is slow at.
    #[inline]
    pub fn encode_hash(&self, hash: &[u8; 32]) -> [u8; HASH_CHARS] {
        let mut text = [0; HASH_CHARS];
        let pair = |bits: u64| self.0[bits as usize % 4096];
        for (group, characters) in text.as_chunks_mut::<8>().0.iter_mut().enumerate() {
            let bits = u64::from_be_bytes(std::array::from_fn(|at| hash[6 * group + at]));
            characters.copy_from_slice([52, 40, 28, 16].map(|by| pair(bits >> by)).as_flattened());
        }
        let bits = u64::from(u16::from_be_bytes([hash[30], hash[31]]));
        [text[40], text[41]] = pair(bits >> 4);
        text[42] = pair(bits << 8)[0];
        text
    }
}

/// Accepts only what [`Pairs::encode_hash`] writes.
pub(crate) fn decode_hash(alphabet: &GeneralPurpose, text: &str) -> Option<[u8; 32]> {
    let mut hash = [0; 32];
    (alphabet.decode_slice(text, &mut hash) == Ok(32)).then_some(hash)
}

#[cfg(test)]
mod tests {
    use base64::engine::general_purpose::URL_SAFE_NO_PAD;
    use sha2::{Digest, Sha256};

    use super::*;

    #[test]
    fn hashes_are_spelled_as_the_general_encoder_spells_them() {
        for hash in (0..=255).map(|seed: u8| Sha256::digest([seed]).into()) {
            assert_eq!(STANDARD_PAIRS.encode_hash(&hash), STANDARD_NO_PAD.encode(hash).as_bytes());
            assert_eq!(URL_SAFE_PAIRS.encode_hash(&hash), URL_SAFE_NO_PAD.encode(hash).as_bytes());
        }
    }
}
