//! Who may read a whole history from here just now.
//!
//! Every newcomer knows the popular servers. Turning most of them away sends them to the idle ones.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use lru::LruCache;

const MAX_READERS: usize = 8;
/// A reader that has asked for nothing for this long has gone on to another server.
const SILENCE: Duration = Duration::from_secs(10);
/// Who has been turned away for this long takes the oldest place. Otherwise a few members could
/// keep every newcomer out for good, just by asking now and then.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
const MAX_WAITING: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

pub(super) struct Readers {
    places: BTreeMap<String, Place>,
    /// When each of the others was first turned away.
    waiting: LruCache<String, Instant>,
}

struct Place {
    since: Instant,
    asked_at: Instant,
}

impl Default for Readers {
    fn default() -> Self {
        Self { places: BTreeMap::new(), waiting: LruCache::new(MAX_WAITING) }
    }
}

impl Readers {
    /// Whether a server has a place, or gets one. A witness that `is_in_demand` has only one.
    pub fn admit(&mut self, name: &str, is_in_demand: bool, now: Instant) -> bool {
        let most = if is_in_demand { 1 } else { MAX_READERS };
        while self.places.len() > most {
            self.turn_out_oldest();
        }
        if let Some(place) = self.places.get_mut(name) {
            place.asked_at = now;
            return true;
        }
        self.places.retain(|_, place| now < place.asked_at + SILENCE);
        if self.places.len() == most {
            if now < *self.waiting.get_or_insert(name.to_owned(), || now) + LONGEST_WAIT {
                return false;
            }
            self.turn_out_oldest();
        }
        self.waiting.pop(name);
        self.places.insert(name.to_owned(), Place { since: now, asked_at: now });
        true
    }

    fn turn_out_oldest(&mut self) {
        let oldest = self.places.iter().min_by_key(|(_, place)| place.since);
        oldest.map(|(name, _)| name.clone()).map(|name| self.places.remove(&name));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_is_kept_by_using_it() {
        let (mut readers, start) = (Readers::default(), Instant::now());
        assert!((0..MAX_READERS).all(|reader| readers.admit(&reader.to_string(), false, start)));
        assert!(!readers.admit("late", false, start + SILENCE / 2));
        assert!((1..MAX_READERS).all(|it| readers.admit(
            &it.to_string(),
            false,
            start + SILENCE / 2
        )));
        assert!(readers.admit("late", false, start + SILENCE));
        assert!(!readers.admit("0", false, start + SILENCE));
    }

    #[test]
    fn a_witness_in_demand_keeps_one_reader() {
        let (mut readers, now) = (Readers::default(), Instant::now());
        let mut admitted = |is_in_demand| {
            (0..MAX_READERS).filter(|it| readers.admit(&it.to_string(), is_in_demand, now)).count()
        };
        assert_eq!([false, true, false].map(&mut admitted), [MAX_READERS, 1, MAX_READERS]);
    }

    #[test]
    fn readers_that_never_finish_cannot_keep_another_out() {
        let (mut readers, start) = (Readers::default(), Instant::now());
        let mut is_let_in = |second| {
            let now = start + Duration::from_secs(second);
            (0..MAX_READERS)
                .for_each(|squatter| _ = readers.admit(&squatter.to_string(), false, now));
            readers.admit("late", false, now)
        };
        assert!((0..60).all(|second| !is_let_in(second)));
        assert!((60..120).all(is_let_in));
    }
}
