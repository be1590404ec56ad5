//! The shape of a dispute: which events are vouched for, and which to ask about next.

use roomstate_resolve::{Event, History};

use super::history::ancestors_until;

/// Into how many parts one round cuts the suspects.
const PARTS: usize = 16;
const FAR: u32 = u32::MAX;

/// The events for which an accused server has signed the right seal, and all their ancestors.
/// It lasts from round to round, so that a whole dispute looks at each of them once.
#[derive(Debug, Default)]
pub struct Vouched(Vec<bool>);

/// The shortest ways from right seals down to the events that they vouch for.
#[derive(Default)]
pub struct Ways {
    lowest: usize,
    /// By event from `lowest` up, how many records lead down to it, and the last of them.
    ways: Vec<(u32, Option<Event>)>,
}

impl Vouched {
    /// Takes in right seals. Those that it has already cost nothing.
    pub fn extend(&mut self, history: &History, right: impl IntoIterator<Item = Event>) {
        let new = self.lacking(history, right);
        self.0.resize(self.0.len().max(new.len()), false);
        self.0.iter_mut().zip(new).for_each(|(vouched, new)| *vouched |= new);
    }

    pub fn contains(&self, event: Event) -> bool {
        self.0.get(event.index()) == Some(&true)
    }

    /// The suspects are `wrong` and its ancestors that are not vouched for. This cuts them into
    /// parts, oldest first, and gives the heads of each. The first part with a wrong head then has
    /// a first wrong step.
    pub fn questions(&self, history: &History, wrong: Event) -> Vec<Event> {
        let is_suspect = self.lacking(history, [wrong]);
        let part_len = is_suspect.iter().filter(|&&it| it).count().div_ceil(PARTS);
        let suspects = (0..is_suspect.len()).filter(|&at| is_suspect[at]).map(Event::from_index);
        let mut suspects = suspects.peekable();
        let (mut is_cited, mut heads) = (vec![false; is_suspect.len()], Vec::new());
        while suspects.peek().is_some() {
            let part: Vec<_> = suspects.by_ref().take(part_len).collect();
            for &event in &part {
                history.parents(event).for_each(|parent| is_cited[parent.index()] = true);
            }
            heads.extend(part.iter().rev().filter(|event| !is_cited[event.index()]));
        }
        heads
    }

    /// By event, whether it is among `events` and their ancestors, and is not vouched for.
    fn lacking(&self, history: &History, events: impl IntoIterator<Item = Event>) -> Vec<bool> {
        ancestors_until(history, events, |event| self.contains(event))
    }
}

impl Ways {
    /// The ways from `right` to `lowest` and all later events.
    pub fn down_to(lowest: Event, history: &History, right: impl Iterator<Item = Event>) -> Self {
        let (lowest, mut ways) = (lowest.index(), Vec::new());
        let place = |event: Event| event.index().checked_sub(lowest);
        for at in right.filter_map(place) {
            ways.resize(ways.len().max(at + 1), (FAR, None));
            ways[at].0 = 0;
        }
        for at in (0..ways.len()).rev() {
            let (child, further) = (Event::from_index(lowest + at), ways[at].0.saturating_add(1));
            for parent in history.parents(child).filter_map(place) {
                if further < ways[parent].0 {
                    ways[parent] = (further, Some(child));
                }
            }
        }
        Self { lowest, ways }
    }

    /// How many records it takes to reach the seal of `event`, if there is a way to it.
    pub fn distance(&self, event: Event) -> Option<u32> {
        let way = self.ways.get(event.index().checked_sub(self.lowest)?)?;
        Some(way.0).filter(|&distance| distance != FAR)
    }

    /// The way from a signed seal down to `event`, which has a distance, with both ends.
    pub fn to(&self, event: Event) -> Vec<Event> {
        let last = |event: &Event| self.ways[event.index() - self.lowest].1;
        let mut way: Vec<_> = std::iter::successors(Some(event), last).collect();
        way.reverse();
        way
    }
}
