//! The shape of a dispute: which events are vouched for, and which to ask about next.
//!
//! A sweep over millions of events would keep the room from its joins, and most lies are recent.
//! So a round looks back only to a horizon, which recedes as older lies come to light.

use roomstate_resolve::{Event, History};

/// Into how many parts one round cuts the suspects.
const PARTS: usize = 16;
/// The horizon is this many times as far back as the oldest lie, and at least so many events.
const REACH: usize = 4;
const LEAST_REACH: usize = 1 << 16;
const FAR: u32 = u32::MAX;

/// The events for which an accused server has signed the right seal, and all their ancestors.
pub struct Vouched {
    /// The index of the oldest event that is looked at.
    horizon: usize,
    /// By event from there on, how many records lead down to it from such a seal, and the last.
    ways: Vec<(u32, Option<Event>)>,
}

impl Vouched {
    /// The events that the `right` ones vouch for. The result is exact for `oldest_lie` and all
    /// that is newer.
    pub fn by(history: &History, right: impl Iterator<Item = Event>, oldest_lie: Event) -> Self {
        let reach = (REACH * (history.len() - oldest_lie.index())).max(LEAST_REACH);
        let (horizon, mut ways) = (history.len().saturating_sub(reach), Vec::new());
        for place in right.filter_map(|event| event.index().checked_sub(horizon)) {
            ways.resize(ways.len().max(place + 1), (FAR, None));
            ways[place].0 = 0;
        }
        for place in (0..ways.len()).rev() {
            let Some(further) = ways[place].0.checked_add(1) else { continue };
            for parent in parents(history, horizon, place) {
                if further < ways[parent].0 {
                    ways[parent] = (further, Some(Event::from_index(horizon + place)));
                }
            }
        }
        Self { horizon, ways }
    }

    /// How many records it takes to reach the seal of `event`, if it is vouched for.
    pub fn distance(&self, event: Event) -> Option<u32> {
        let way = self.ways.get(event.index().checked_sub(self.horizon)?)?;
        Some(way.0).filter(|&distance| distance != FAR)
    }

    /// The shortest way from a signed seal down to `event`, which is vouched for, with both ends.
    pub fn way_to(&self, event: Event) -> Vec<Event> {
        let child = |event: &Event| self.ways[event.index() - self.horizon].1;
        let mut way: Vec<_> = std::iter::successors(Some(event), child).collect();
        way.reverse();
        way
    }

    /// The suspects are `wrong` and its ancestors that are not vouched for. This cuts them into
    /// parts, oldest first, and gives the heads of each. The first part with a wrong head then has
    /// a first wrong step, or cites a lie from beyond the horizon.
    pub fn questions(&self, history: &History, wrong: Event) -> Vec<Event> {
        let event = |place| Event::from_index(self.horizon + place);
        let mut is_head = vec![false; wrong.index() - self.horizon];
        is_head.push(true);
        let mut suspects = Vec::new();
        for place in (0..is_head.len()).rev() {
            if is_head[place] && self.distance(event(place)).is_none() {
                suspects.push(place);
                parents(history, self.horizon, place).for_each(|parent| is_head[parent] = true);
            }
        }
        suspects.reverse();
        let mut heads = Vec::new();
        for part in suspects.chunks(suspects.len().div_ceil(PARTS).max(1)) {
            let cited = part.iter().flat_map(|&place| parents(history, self.horizon, place));
            cited.for_each(|parent| is_head[parent] = false);
            heads.extend(part.iter().rev().filter(|&&place| is_head[place]).map(|&it| event(it)));
        }
        heads
    }
}

/// The parents on this side of the horizon. Events are named by their distance from it.
fn parents(history: &History, horizon: usize, place: usize) -> impl Iterator<Item = usize> {
    let parents = history.parents(Event::from_index(horizon + place));
    parents.filter_map(move |parent| parent.index().checked_sub(horizon))
}
