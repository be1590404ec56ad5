//! From a set of entries to a state that is ready to read.

use roomstate_rules::Key;

use super::bits::Bits;
use super::columns::Columns;
use super::{State, event};
use crate::history::metered::Metered;
use crate::history::{Change, History, Snapshot};
use crate::{Event, apply};

/// Writing a state's arrays afresh costs as much as one read for every so many events.
const EVENTS_FOR_EACH_READ: usize = 32;

/// Makes a state of the history that has these entries, as a change to `base`.
pub fn write(history: &mut History, columns: &Columns, base: &State, entries: &Bits) -> Snapshot {
    let changes = changes(columns, &base.entries, entries);
    if let Some(base) = history.states.touch(base.id) {
        let reads = history.len() / EVENTS_FOR_EACH_READ;
        let entries = changes.iter().map(|&(key, [_, new])| (key, new));
        // Each change takes a few reads at least, and a long auth chain may follow it.
        if 4 * changes.len() <= reads
            && let Ok(state) = apply(&mut Metered::new(history, reads), base, entries)
        {
            return state;
        }
    }
    let like = history.states.nearest_live(base.id);
    let id = match changes.is_empty() {
        true => base.id,
        false => history.states.add(base.id, changes.into_iter().map(|(_, change)| change)),
    };
    let mut by_key = vec![0; columns.key_bound];
    entries.for_each(|it| {
        by_key[columns.keys[it as usize] as usize] = Event::encode(Some(event(it)));
    });
    let state = Snapshot {
        id,
        entries: history.arrays.assign(like.entries, &by_key),
        counts: history.arrays.assign(like.counts, &columns.counts(entries)),
        len: entries.count() as u32,
    };
    history.remember_afresh(state)
}

/// What turns one set of entries into another, in the order of keys.
fn changes(columns: &Columns, old: &Bits, new: &Bits) -> Vec<(Key, Change)> {
    let keys = &columns.keys;
    let (differing, mut changed_keys) = (new.clone() ^ old, Bits::new(columns.key_bound));
    differing.for_each(|it| changed_keys.insert(keys[it as usize]));
    let (mut changes, place_of) = (Vec::new(), changed_keys.ranks());
    changed_keys.for_each(|key| changes.push((Key::from_index(key as usize), [None; 2])));
    differing.for_each(|it| {
        changes[place_of(keys[it as usize])].1[usize::from(new.has(it))] = Some(event(it));
    });
    changes
}
