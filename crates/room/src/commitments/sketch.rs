//! Estimating how many entries two states differ in, without comparing them.

use roomstate_resolve::{Event, History, Snapshot};

/// With so many counters an estimate is usually within a quarter of the truth.
const COUNTERS: usize = 32;

/// A count sketch: each entry of a state adds 1 or -1 to a counter that its number picks. The
/// entries that two states share cancel out, so only the differences between sketches mean anything.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sketch([i32; COUNTERS]);

impl Sketch {
    /// The sketch of the second state, if this is the first one's.
    pub fn moved(mut self, history: &History, states: [Snapshot; 2]) -> Self {
        history.visit_differing_entries(states, |_, [old, new]| {
            old.into_iter().for_each(|event| self.count(event, -1));
            new.into_iter().for_each(|event| self.count(event, 1));
        });
        self
    }

    /// About how many events are an entry of only one of the two states.
    pub fn distance(&self, other: &Self) -> usize {
        self.0.iter().zip(&other.0).map(|(a, b)| (a.abs_diff(*b) as usize).pow(2)).sum()
    }

    fn count(&mut self, event: Event, change: i32) {
        // The finaliser of SplitMix64. Consecutive numbers must not get alternating signs.
        let mixed = (event.index() as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb) >> 32;
        self.0[mixed as usize % COUNTERS] += if mixed >> 31 == 0 { change } else { -change };
    }
}
