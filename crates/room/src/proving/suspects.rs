//! The shape of a dispute: which events are vouched for, and which to ask about next.

use roomstate_resolve::{Event, History};

use super::history::ancestors;

/// Into how many parts one round cuts the suspects.
const PARTS: usize = 16;
const FAR: u32 = u32::MAX;

/// The events for which an accused server has signed the right seal, and all their ancestors.
pub struct Vouched {
    /// By event, how many records lead down to it from such a seal, and the last of them.
    ways: Vec<(u32, Option<Event>)>,
}

impl Vouched {
    pub fn by(history: &History, right: impl IntoIterator<Item = Event>) -> Self {
        let mut ways = Vec::new();
        for event in right {
            ways.resize(ways.len().max(event.index() + 1), (FAR, None));
            ways[event.index()].0 = 0;
        }
        for child in (0..ways.len()).rev().map(Event::from_index) {
            let further = ways[child.index()].0.saturating_add(1);
            for parent in history.parents(child) {
                if further < ways[parent.index()].0 {
                    ways[parent.index()] = (further, Some(child));
                }
            }
        }
        Self { ways }
    }

    /// How many records it takes to reach the seal of `event`, if it is vouched for.
    pub fn distance(&self, event: Event) -> Option<u32> {
        self.ways.get(event.index()).map(|way| way.0).filter(|&distance| distance != FAR)
    }

    /// The shortest way from a signed seal down to `event`, which is vouched for, with both ends.
    pub fn way_to(&self, event: Event) -> Vec<Event> {
        let mut way: Vec<_> =
            std::iter::successors(Some(event), |event| self.ways[event.index()].1).collect();
        way.reverse();
        way
    }

    /// The suspects are `wrong` and its ancestors that are not vouched for. This cuts them into
    /// parts, oldest first, and gives the heads of each. The first part with a wrong head then has
    /// a first wrong step.
    pub fn questions(&self, history: &History, wrong: Event) -> Vec<Event> {
        let mut is_head = ancestors(history, [wrong]);
        let suspects: Vec<_> = (0..is_head.len())
            .map(Event::from_index)
            .filter(|&event| is_head[event.index()] && self.distance(event).is_none())
            .collect();
        let mut heads = Vec::new();
        for part in suspects.chunks(suspects.len().div_ceil(PARTS).max(1)) {
            let parents = part.iter().flat_map(|&event| history.parents(event));
            parents.for_each(|parent| is_head[parent.index()] = false);
            heads.extend(part.iter().rev().filter(|event| is_head[event.index()]));
        }
        heads
    }
}
