//! Who may read a whole history from here just now.
//!
//! Every newcomer knows the popular servers. Turning most of them away sends them to the idle ones.

use std::collections::HashMap;
use std::time::{Duration, Instant};

const MAX_READERS: usize = 8;
/// A reader that has asked for nothing for this long has gone on to another server.
const SILENCE: Duration = Duration::from_secs(10);

/// The readers, and when each last asked.
#[derive(Default)]
pub(super) struct Readers(HashMap<String, Instant>);

impl Readers {
    /// Whether a server has a place, or gets one.
    pub fn admit(&mut self, name: &str, now: Instant) -> bool {
        self.0.retain(|reader, asked_at| reader == name || now < *asked_at + SILENCE);
        let has_place = self.0.len() < MAX_READERS || self.0.contains_key(name);
        if has_place {
            self.0.insert(name.to_owned(), now);
        }
        has_place
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_is_kept_by_using_it() {
        let (mut readers, start) = (Readers::default(), Instant::now());
        assert!((0..MAX_READERS).all(|reader| readers.admit(&reader.to_string(), start)));
        assert!(!readers.admit("late", start + SILENCE / 2));
        assert!((1..MAX_READERS).all(|it| readers.admit(&it.to_string(), start + SILENCE / 2)));
        assert!(readers.admit("late", start + SILENCE));
        assert!(!readers.admit("0", start + SILENCE));
    }
}
