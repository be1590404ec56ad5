//! Comparing two plain lists of state, such as two servers' answers to `/state`.

use std::collections::{HashMap, HashSet};
use std::fmt::{self, Display, Formatter};

use anyhow::{Result, bail};
use roomstate_offline::read_state_list;
use serde::Serialize;

use super::report::{DifferingEntry, write_entries};
use crate::output::{Count, Printable};

/// Nothing in it has been checked: a list has no ancestors to resolve, and mostly no signatures.
#[derive(Serialize)]
pub struct ListReport {
    status: &'static str,
    sides: [Side; 2],
    differing_entries: usize,
    entries: Vec<DifferingEntry>,
}

#[derive(Serialize)]
struct Side {
    name: String,
    entries: usize,
}

/// The comparison, if both names are files that list a state.
pub fn compare(names: [&str; 2], limit: usize) -> Result<Option<ListReport>> {
    let read = |name: &str| match std::fs::metadata(name).is_ok_and(|it| it.is_file()) {
        true => read_state_list(name.as_ref()),
        false => Ok(None),
    };
    let lists = match [read(names[0])?, read(names[1])?] {
        [Some(a), Some(b)] => [a, b],
        [None, None] => return Ok(None),
        // An answer to `/state` is also a dump of a room.
        _ if names.iter().any(|name| name.contains("://")) => return Ok(None),
        [a, _] => {
            let list = names[usize::from(a.is_none())];
            bail!("{list} lists a state, and can be compared only with another such list")
        }
    };
    let keys = lists.iter().flatten().filter_map(|it| Some((it.event_id, it.key.clone()?)));
    let keys: HashMap<_, _> = keys.collect();
    let states = lists.each_ref().map(|list| HashSet::from_iter(list.iter().map(|it| it.event_id)));
    let mut entries = super::differing(&states, |_, ids| {
        Ok(ids.iter().map(|id| keys.get(id).cloned()).collect())
    })?;
    let differing_entries = entries.len();
    entries.truncate(limit);
    let sides = [0, 1].map(|side| Side { name: names[side].into(), entries: states[side].len() });
    let status = if differing_entries == 0 { "same" } else { "differs" };
    Ok(Some(ListReport { status, sides, differing_entries, entries }))
}

impl ListReport {
    pub fn is_same(&self) -> bool {
        self.differing_entries == 0
    }
}

impl Display for ListReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "Two lists of state")?;
        for (letter, Side { name, entries }) in ['A', 'B'].iter().zip(&self.sides) {
            write!(f, "\n  {letter}  {}: {}", Printable(name), Count(*entries, "entry"))?;
        }
        write_entries(f, "They", self.differing_entries, &self.entries)
    }
}
