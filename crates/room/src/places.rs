//! Where the log has each resolved event, in under three bytes an event.

use hashbrown::HashMap;
use roomstate_resolve::Event;

/// So many events in a row share a start. Their records nearly always lie close together.
const BLOCK: usize = 16;
const ELSEWHERE: u16 = u16::MAX;

#[derive(Debug, Default)]
pub struct RecordOffsets {
    /// By block.
    starts: Vec<u64>,
    /// By event, how far its record is from its block's start.
    offsets: Vec<u16>,
    elsewhere: HashMap<Event, u64>,
}

impl RecordOffsets {
    pub fn get(&self, event: Event) -> u64 {
        match self.offsets[event.index()] {
            ELSEWHERE => self.elsewhere[&event],
            offset => self.starts[event.index() / BLOCK] + u64::from(offset),
        }
    }

    /// Records the place of an event that has one already, or of the next event.
    pub fn set(&mut self, event: Event, place: u64) {
        let at = event.index();
        self.starts.resize(self.starts.len().max(at / BLOCK + 1), place);
        self.offsets.resize(self.offsets.len().max(at + 1), 0);
        let offset = place.checked_sub(self.starts[at / BLOCK]).and_then(|it| it.try_into().ok());
        self.offsets[at] = offset.unwrap_or(ELSEWHERE);
        if self.offsets[at] == ELSEWHERE {
            self.elsewhere.insert(event, place);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn near_and_far_places_come_back() {
        let mut expected: Vec<u64> =
            (0..100).map(|at| at * at * 97 + (at / 50) * (1 << 40)).collect();
        expected[1] = u64::from(ELSEWHERE);
        let mut places = RecordOffsets::default();
        (0..100).for_each(|at| places.set(Event::from_index(at), expected[at]));
        for (at, place) in [(0, 1 << 50), (16, 3), (63, expected[48] + 1)] {
            expected[at] = place;
            places.set(Event::from_index(at), place);
        }
        assert!((0..100).all(|at| places.get(Event::from_index(at)) == expected[at]));
    }
}
