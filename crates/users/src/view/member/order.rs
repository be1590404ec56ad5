//! A member's timeline is in the order of arrival. A lagging branch can come from its end, and a new feeder can
//! bring what was a gap.

use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;

/// How many events before a span are looked at too.
pub(super) const SEARCHED_BEFORE: usize = 64;

/// The last position whose event has an ancestor at a later one that is `given`. Each event has its position and its parents.
pub(super) fn last_early<Id: Copy + Eq + Hash>(
    events: &[(usize, Id, &[Id])],
    given: &BTreeSet<usize>,
) -> Option<usize> {
    let shown = events.iter().filter(|it| given.contains(&it.0));
    // For each event, the last given position among itself and its ancestors.
    let (mut latest, mut early) = (HashMap::<_, _>::from_iter(shown.map(|it| (it.1, it.0))), None);
    for &(position, id, parents) in events {
        let ancestor = parents.iter().filter_map(|it| latest.get(it).copied()).max();
        if let Some(ancestor) = ancestor.filter(|it| *it > position) {
            latest.entry(id).and_modify(|it| *it = ancestor.max(*it)).or_insert(ancestor);
            early = Some(position);
        }
    }
    early
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_event_after_the_last_early_one_precedes_its_ancestor() {
        // Each word is an event and its parents. Those in brackets are not given.
        for (timeline, early) in [
            ("a ba cb", None),
            ("a b cab", None),
            ("ba a cb", Some(0)),
            ("cb dc x a ba ed", Some(1)),
            ("(ba) a", Some(0)),
            ("(ba) cb a", Some(1)),
            ("ba (a) cb", None),
            ("(a) ba cb a", Some(2)),
        ] {
            let words = timeline.split(' ').enumerate();
            let given = words.clone().filter(|it| !it.1.starts_with('(')).map(|it| it.0).collect();
            let events = words.map(|(at, it)| (at, it.trim_matches(['(', ')']).as_bytes()));
            let events = Vec::from_iter(events.map(|(at, it)| (at, it[0], &it[1..])));
            assert_eq!(last_early(&events, &given), early, "{timeline}");
        }
    }
}
