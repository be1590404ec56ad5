//! Changing a state, and keeping its closure in step.

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use roomstate_rules::Key;

use crate::{Event, World};

/// `state` with these entries set or removed. No key may be named twice.
pub fn apply<W: World>(
    world: &mut W,
    state: W::State,
    entries: impl IntoIterator<Item = (Key, Option<Event>)>,
) -> Result<W::State, W::Error> {
    let mut changes = Vec::new();
    for (key, new) in entries {
        let old = world.entry(state, key)?;
        if old != new {
            changes.push((key, [old, new]));
        }
    }
    if changes.is_empty() {
        return Ok(state);
    }
    changes.sort_unstable();
    let counts = recount(world, state, &changes)?;
    world.derive(state, &changes, &counts)
}

/// The counts that these changes alter, in the order of their events.
pub(crate) fn recount<W: World>(
    world: &mut W,
    state: W::State,
    changes: &[(Key, [Option<Event>; 2])],
) -> Result<Vec<(Event, u32)>, W::Error> {
    let mut counts = HashMap::<Event, [u32; 2]>::with_capacity(changes.len() + 6);
    let mut pending = Vec::with_capacity(8);
    // Counting up comes first. A new membership cites the old one, which then never leaves the
    // closure only to return with its whole chain.
    for (side, change) in [(1, 1), (0, -1)] {
        pending.extend(changes.iter().filter_map(|(_, events)| events[side]));
        while let Some(event) = pending.pop() {
            let [_, count] = match counts.entry(event) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => unknown.insert([world.count(state, event)?; 2]),
            };
            let was_member = *count > 0;
            *count = count.saturating_add_signed(change);
            if was_member != (*count > 0) {
                pending.extend(world.auth_events(event)?);
            }
        }
    }
    let altered = counts.into_iter().filter(|(_, [old, new])| old != new);
    let mut altered: Vec<_> = altered.map(|(event, [_, new])| (event, new)).collect();
    altered.sort_unstable();
    Ok(altered)
}
