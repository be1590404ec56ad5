//! A power level, and the ways in which an event may write one.

use std::cmp::Reverse;
use std::sync::Arc;

use roomstate_event::{RoomVersion, json};

/// A power level. Before room version 10 it can have thousands of digits, and all of them count.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Power(Magnitude);

/// The derived order is the order of the numbers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Magnitude {
    HugeNegative(Reverse<Arc<Digits>>),
    Plain(i64),
    Huge(Arc<Digits>),
    Infinite,
}

/// How many decimal digits there are, and those digits. The first is not zero.
type Digits = (usize, Box<str>);

/// Python refuses a string with more digits, unless its settings say otherwise.
const MAX_DIGITS: usize = 4300;

/// The zero of each script that has decimal digits in Unicode 14, as in Python 3.11. The other nine
/// digits follow it. Verdicts depend on this table, so it must not grow with Unicode.
const ZEROS: [u32; 66] = [
    0x30, 0x660, 0x6f0, 0x7c0, 0x966, 0x9e6, 0xa66, 0xae6, 0xb66, 0xbe6, 0xc66, 0xce6, 0xd66,
    0xde6, 0xe50, 0xed0, 0xf20, 0x1040, 0x1090, 0x17e0, 0x1810, 0x1946, 0x19d0, 0x1a80, 0x1a90,
    0x1b50, 0x1bb0, 0x1c40, 0x1c50, 0xa620, 0xa8d0, 0xa900, 0xa9d0, 0xa9f0, 0xaa50, 0xabf0, 0xff10,
    0x104a0, 0x10d30, 0x11066, 0x110f0, 0x11136, 0x111d0, 0x112f0, 0x11450, 0x114d0, 0x11650,
    0x116c0, 0x11730, 0x118e0, 0x11950, 0x11c50, 0x11d50, 0x11da0, 0x16a60, 0x16ac0, 0x16b50,
    0x1d7ce, 0x1d7d8, 0x1d7e2, 0x1d7ec, 0x1d7f6, 0x1e140, 0x1e2f0, 0x1e950, 0x1fbf0,
];

impl Power {
    /// The power of a version 12 creator.
    pub const CREATOR: Power = Power(Magnitude::Infinite);

    /// Roughly how much memory it takes beside itself.
    pub(crate) fn bytes(&self) -> usize {
        let (Magnitude::Huge(digits) | Magnitude::HugeNegative(Reverse(digits))) = &self.0 else {
            return 0;
        };
        digits.0 + 3 * size_of::<Digits>()
    }

    /// Reads a level from canonical JSON. Before version 10, Synapse takes whatever Python's `int`
    /// takes, which is more than the specification's strings.
    pub fn read(value: &str, version: RoomVersion) -> Option<Power> {
        match (json::integer(value), value) {
            (Some(level), _) => Some(level.into()),
            _ if version.integer_power_levels() => None,
            (_, "true" | "false") => Some(i64::from(value == "true").into()),
            _ => Power::from_text(&json::string(value)?),
        }
    }

    /// A number to show, which JSON can hold. Levels beyond ±(2^53 - 1) become that, and a
    /// creator's becomes 2^53.
    pub fn clamped(&self) -> i64 {
        match self.0 {
            Magnitude::HugeNegative(_) => -json::MAX_INTEGER,
            Magnitude::Plain(level) => level.clamp(-json::MAX_INTEGER, json::MAX_INTEGER),
            Magnitude::Huge(_) => json::MAX_INTEGER,
            Magnitude::Infinite => json::MAX_INTEGER + 1,
        }
    }

    /// The level, if it fits.
    pub(crate) fn as_i64(&self) -> Option<i64> {
        if let Magnitude::Plain(level) = self.0 { Some(level) } else { None }
    }

    /// White space, a sign, and runs of digits with one `_` between them.
    pub(crate) fn from_text(text: &str) -> Option<Power> {
        let text = text.trim();
        let runs = text.strip_prefix(['+', '-']).unwrap_or(text).split('_');
        let digits =
            runs.clone().flat_map(str::chars).map(ascii_digit).collect::<Option<String>>()?;
        if digits.len() > MAX_DIGITS || runs.clone().any(str::is_empty) {
            return None;
        }
        let sign = if text.starts_with('-') { "-" } else { "" };
        let huge = || {
            let significant = digits.trim_start_matches('0');
            Arc::new((significant.len(), significant.into()))
        };
        Some(Power(match [sign, &digits].concat().parse() {
            Ok(level) => Magnitude::Plain(level),
            Err(_) if sign.is_empty() => Magnitude::Huge(huge()),
            Err(_) => Magnitude::HugeNegative(Reverse(huge())),
        }))
    }
}

impl From<i64> for Power {
    #[inline]
    fn from(level: i64) -> Power {
        Power(Magnitude::Plain(level))
    }
}

fn ascii_digit(digit: char) -> Option<char> {
    let zero = ZEROS[..ZEROS.partition_point(|&zero| zero <= digit.into())].last()?;
    char::from_digit(u32::from(digit) - zero, 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Option<Power> {
        Power::read(&format!("\"{text}\""), RoomVersion::V9)
    }

    #[test]
    fn a_string_is_read_as_python_reads_it() {
        let longest = format!("{}50", "0".repeat(MAX_DIGITS - 2));
        for text in ["50", "+050", " 5_0\\n", "\u{a0}50\u{3000}", "٥0", "𝟓𝟘", &longest] {
            assert_eq!(read(text), Some(50.into()), "{text}");
        }
        let too_long = format!("0{longest}");
        for text in ["", "-", "- 5", "+-5", "_5", "5_", "5__0", "5.0", "5e1", "0x5", "⁵", &too_long]
        {
            assert_eq!(read(text), None, "{text}");
        }
        // A digit since Unicode 15.
        assert_eq!(read("\u{11f55}"), None);
        assert_eq!(Power::read("true", RoomVersion::V9), Some(1.into()));
        assert_eq!(Power::read("\"50\"", RoomVersion::V10), None);
    }

    #[test]
    fn levels_of_any_size_are_in_order() {
        let sizes = [0, 9, 10, (1 << 63) - 1, 1 << 63, (1 << 63) + 1, u128::MAX / 5, u128::MAX];
        let negative = sizes[1..].iter().rev().map(|size| format!("-{size}"));
        let texts = negative.chain(sizes.map(|size| format!("00{size}")));
        let levels = texts.map(|text| read(&text).unwrap()).chain([Power::CREATOR]);
        assert!(levels.is_sorted_by(|lower, higher| lower < higher));
    }
}
