//! What readers have got of the events that a timeline hides and later shows.
//!
//! A token is only a position, so the timeline cannot tell one reader from another. It remembers whether any has
//! passed an event while that was shown, and whether any has while it was hidden.

use std::collections::BTreeSet;
use std::ops::Range;

/// The readers of this run.
pub(super) struct Passers {
    /// No reader has passed a position from here on.
    read_until: u64,
    /// The positions of events that were shown at first, and that no reader has passed since they were hidden.
    hidden_unread: BTreeSet<u64>,
}

/// How readers get an event that is hidden no longer.
#[derive(Debug, PartialEq)]
pub(super) enum Return {
    /// None has missed it.
    InPlace,
    /// None has it, so it comes again at the end.
    Repeat,
    /// Only some may lack it, so all are told `limited`.
    Limited,
}

impl Passers {
    /// The readers of earlier runs may have passed all positions before the `end`.
    pub fn new(end: u64) -> Self {
        Self { read_until: end, hidden_unread: BTreeSet::new() }
    }

    pub fn note_read(&mut self, positions: Range<u64>) {
        self.read_until = self.read_until.max(positions.end);
        self.hidden_unread.retain(|it| !positions.contains(it));
    }

    /// Notes that a shown event is hidden. Returns whether a reader may have it.
    pub fn hide(&mut self, position: u64) -> bool {
        self.hidden_unread.insert(position);
        position < self.read_until
    }

    /// Notes that a hidden event is shown, which a reader may or may not have.
    pub fn show(&mut self, position: u64, may_have_it: bool) -> Return {
        match (self.hidden_unread.remove(&position), may_have_it) {
            (true, _) => Return::InPlace,
            (false, false) => Return::Repeat,
            (false, true) => Return::Limited,
        }
    }

    /// Notes that an event has left the timeline.
    pub fn forget(&mut self, position: u64) {
        self.hidden_unread.remove(&position);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_are_told_limited_only_if_some_have_an_event_and_others_have_missed_it() {
        for (before, meanwhile, expected) in [
            (0..0, 0..0, Return::InPlace),
            (0..9, 9..12, Return::InPlace),
            (0..5, 5..9, Return::Repeat),
            (0..9, 0..9, Return::Limited),
        ] {
            let mut passers = Passers::new(0);
            passers.note_read(before);
            let may_have_it = passers.hide(5);
            passers.note_read(meanwhile);
            assert_eq!(passers.show(5, may_have_it), expected);
        }
        assert!(Passers::new(9).hide(5), "a reader of an earlier run may have it");
    }
}
