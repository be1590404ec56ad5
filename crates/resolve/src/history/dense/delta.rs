//! Resolving a conflict that is nearly an earlier one, by replaying only where the two differ.
//!
//! When one event on an ancient parent has arrived, every server merges it with a head of its own.
//!
//! An event *depends* on the keys that it may read or that it cites. What a key resolves to follows
//! from the conflict at that key, at the keys that its events depend on, and so on. That holds for the
//! order too, since Kahn's algorithm orders a set that has its own ancestors as it orders the whole.

use super::bits::Bits;
use super::columns::Columns;
use super::conflict::Conflict;
use super::replay;
use crate::SETTINGS;
use crate::history::History;

/// If dependence reaches further than so many passes follow it, all is replayed.
const MOST_PASSES: usize = 8;

/// What `conflict` resolves to, given an earlier conflict and its result. There is no answer if the
/// settings may differ, since every event depends on those.
pub fn resolve(
    history: &History,
    columns: &Columns,
    conflict: &Conflict,
    (earlier, result): (&Conflict, &Bits),
) -> Option<Bits> {
    let mut keys = Bits::new(columns.key_bound.max(SETTINGS.len()));
    conflict.difference(earlier).for_each(|it| keys.insert(columns.keys[it as usize]));
    let dependencies = columns.dependencies.iter().filter(|it| conflict.full.has(it.event));
    let dependencies = Vec::from_iter(dependencies.map(|it| it.keys));
    spread(&mut keys, dependencies.iter().map(|&[key, needed]| [needed, key]))?;
    for setting in SETTINGS.map(|key| key.index() as u32) {
        (!keys.has(setting)).then(|| keys.insert(setting))?;
    }
    spread(&mut keys, dependencies.iter().rev().copied())?;

    let events = columns.with_keys(&keys);
    let part = replay::resolve(history, columns, &conflict.within(&events));
    Some(part | &(result.clone() - &events))
}

/// Adds the second key of each pair whose first is there, until nothing is left to add.
fn spread(keys: &mut Bits, pairs: impl Iterator<Item = [u32; 2]> + Clone) -> Option<()> {
    let mut adds_nothing = || {
        let before = keys.count();
        pairs.clone().for_each(|[from, to]| keys.insert_if(to, keys.has(from)));
        keys.count() == before
    };
    (0..MOST_PASSES).any(|_| adds_nothing()).then_some(())
}
