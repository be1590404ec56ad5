//! Changes to honest bytes, for inputs whose IDs and signatures differ from run to run.

const EXTREMES: [&str; 12] = [
    "",
    "0",
    "-1",
    "1e999",
    "4294967295",
    "9223372036854775807",
    "18446744073709551615",
    "null",
    "true",
    "[]",
    "{}",
    "\\u0000é",
];

/// Makes one change for each four bytes of `input`. Half of the kinds swap a whole word or number,
/// and so tend to leave JSON well formed.
pub fn mangle(bytes: &mut Vec<u8>, input: &[u8]) {
    for &[kind, high, low, value] in input.as_chunks().0.iter().take(16) {
        let Some(at) = usize::from(u16::from_be_bytes([high, low])).checked_rem(bytes.len()) else {
            return bytes.push(value);
        };
        let replacement = match kind % 6 {
            0 | 1 => EXTREMES[usize::from(value) % EXTREMES.len()].as_bytes().to_vec(),
            2 => bytes[word_at(bytes, usize::from(value) * bytes.len() / 256)].to_vec(),
            3 => {
                bytes[at] = value;
                continue;
            }
            4 => {
                bytes.splice(at..at, vec![value; usize::from(kind / 6) + 1]);
                continue;
            }
            _ => {
                bytes.drain(at..bytes.len().min(at + usize::from(value)));
                continue;
            }
        };
        bytes.splice(word_at(bytes, at), replacement);
    }
}

fn word_at(bytes: &[u8], at: usize) -> std::ops::Range<usize> {
    let is_edge = |byte: &u8| b"\"{}[],:\n".contains(byte);
    let start = bytes[..at].iter().rposition(is_edge).map_or(0, |edge| edge + 1);
    start..bytes[at..].iter().position(is_edge).map_or(bytes.len(), |length| at + length)
}
