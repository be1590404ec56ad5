//! JSON strings: finding their ends, escaping and unescaping.

use std::borrow::Cow;

/// The text that a JSON string stands for, or `None` for any other value.
#[inline]
pub fn string(value: &str) -> Option<Cow<'_, str>> {
    let inner = value.strip_prefix('"')?.strip_suffix('"')?;
    if plain_len(inner.as_bytes()) == inner.len() {
        return Some(Cow::Borrowed(inner));
    }
    // A single string, so this parser has nothing to recurse on.
    serde_json::from_str::<String>(value).ok().map(Cow::Owned)
}

/// Writes a string with the fewest escapes that JSON allows.
#[inline]
pub(crate) fn write_string(text: &str, out: &mut Vec<u8>) {
    if plain_len(text.as_bytes()) == text.len() {
        out.push(b'"');
        out.extend_from_slice(text.as_bytes());
        out.push(b'"');
    } else {
        serde_json::to_writer(out, text).expect("writing to memory cannot fail");
    }
}

/// What follows the closing quote, if `text` is the inside of a string that has no escapes.
#[inline]
pub(crate) fn after_plain_string(text: &str) -> Option<&str> {
    text[plain_len(text.as_bytes())..].strip_prefix('"')
}

/// Where a string ends.
pub(super) struct StringEnd {
    /// Just past the closing quote.
    pub at: usize,
    /// Whether it has neither escapes nor control characters, and so is valid and canonical.
    pub plain: bool,
}

/// Finds the end of the string whose opening quote is at `start`.
#[inline]
pub(super) fn string_end(json: &[u8], start: usize) -> Option<StringEnd> {
    let (mut at, mut plain) = (start + 1, true);
    loop {
        at += plain_len(json.get(at..)?);
        match json.get(at)? {
            b'"' => return Some(StringEnd { at: at + 1, plain }),
            b'\\' => at += 2,
            _ => at += 1,
        }
        plain = false;
    }
}

/// How many bytes come before the first quote, backslash or control character.
///
/// Most of an event is strings, so this looks at eight bytes at a time.
#[inline]
fn plain_len(bytes: &[u8]) -> usize {
    const EACH: u64 = u64::MAX / 255;
    // Sets the top bit of the first byte that is under the limit, and of no earlier one.
    let under = |word: u64, limit: u64| word.wrapping_sub(EACH * limit) & !word & (EACH * 0x80);
    let equal = |word: u64, byte: u8| under(word ^ (EACH * u64::from(byte)), 1);

    let (words, tail) = bytes.as_chunks::<8>();
    for (index, word) in words.iter().enumerate() {
        let word = u64::from_le_bytes(*word);
        let found = under(word, 0x20) | equal(word, b'"') | equal(word, b'\\');
        if found != 0 {
            return index * 8 + found.trailing_zeros() as usize / 8;
        }
    }
    let is_plain = |&&byte: &&u8| byte >= 0x20 && byte != b'"' && byte != b'\\';
    words.len() * 8 + tail.iter().take_while(is_plain).count()
}
