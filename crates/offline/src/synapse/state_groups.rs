//! Synapse's state groups. Each is a whole state, or the entries by which it differs from another.
//!
//! A busy room has a whole one for every hundred changes, which makes this its largest table by
//! far. So whole states are read a few at a time, and kept as their differences.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use roomstate_room::reconstruction::{EntryNumber, Group, StateGroups};

use super::connection::Connection;
use super::event_id;
use crate::InputError;

/// How many groups one query asks for: of the small ones, and of the whole states.
const DELTAS_PER_QUERY: usize = 2000;
const WHOLE_STATES_PER_QUERY: usize = 16;

/// The rows of some groups, by the groups' numbers in the database.
type Rows = HashMap<i64, Vec<Row>>;
/// The number of a key, and its entry. A row without an event ID removes the key.
type Row = (usize, Option<EntryNumber>);

struct Converter<'a> {
    groups: &'a mut StateGroups,
    /// The groups that are stored as differences from each group.
    children: HashMap<i64, Vec<i64>>,
    deltas: Rows,
    /// A number for each type and state key, and the key of each entry.
    keys: HashMap<(Box<str>, Box<str>), usize>,
    key_of: HashMap<EntryNumber, usize>,
    converted: HashMap<i64, Group>,
}

/// A step of the walk over the groups that descend from one whole state.
enum Step {
    /// Converts a group, which is made from this one.
    Enter(i64, Group),
    /// Puts back the entry that a key had before.
    Undo(usize, Option<EntryNumber>),
}

/// Adds a room's groups to `groups`, and returns them by their numbers in the database.
pub fn read(
    connection: &mut Connection,
    room_id: &str,
    groups: &mut StateGroups,
) -> Result<HashMap<i64, Group>, InputError> {
    let query = "SELECT g.id, e.prev_state_group FROM state_groups g \
                 LEFT JOIN state_group_edges e ON e.state_group = g.id WHERE g.room_id = $1";
    let bases = connection.rows(query, &[room_id], |row| (row.integer(0), row.integer(1)))?;
    let bases = BTreeMap::from_iter(bases);
    // A group whose base has been deleted has nothing but its own rows.
    let (deltas, whole): (Vec<i64>, Vec<i64>) =
        bases.keys().partition(|number| bases.contains_key(&bases[number]));
    let (children, rows, keys, key_of, converted) = Default::default();
    let mut converter = Converter { groups, children, deltas: rows, keys, key_of, converted };
    deltas.iter().for_each(|it| converter.children.entry(bases[it]).or_default().push(*it));
    for numbers in deltas.chunks(DELTAS_PER_QUERY) {
        let rows = converter.fetch(connection, numbers)?;
        converter.deltas.extend(rows);
    }
    for numbers in whole.chunks(WHOLE_STATES_PER_QUERY) {
        let mut rows = converter.fetch(connection, numbers)?;
        numbers.iter().for_each(|it| converter.convert(*it, rows.remove(it).unwrap_or_default()));
    }
    Ok(converter.converted)
}

impl Converter<'_> {
    fn fetch(&mut self, connection: &mut Connection, numbers: &[i64]) -> Result<Rows, InputError> {
        let numbers = Vec::from_iter(numbers.iter().map(i64::to_string)).join(",");
        let query = format!(
            "SELECT state_group, event_id, type, state_key FROM state_groups_state \
             WHERE state_group IN ({numbers})"
        );
        let mut rows = Rows::new();
        connection.for_each_row(&query, &[], |row| {
            let (event_type, state_key) = (row.text(2), row.text(3));
            let mut number_key = || {
                let next = self.keys.len();
                *self.keys.entry((event_type.into(), state_key.into())).or_insert(next)
            };
            let id = Some(row.text(1)).filter(|it| !it.is_empty());
            let entry =
                id.map(|id| self.groups.number(event_id(id), Some((event_type, state_key))));
            let key = match entry {
                Some(entry) => *self.key_of.entry(entry).or_insert_with(number_key),
                None => number_key(),
            };
            rows.entry(row.integer(0)).or_default().push((key, entry));
            Ok(())
        })?;
        Ok(rows)
    }

    /// Converts a whole state, and all the groups that descend from it.
    fn convert(&mut self, number: i64, rows: Vec<Row>) {
        let mut state = vec![None; self.keys.len()];
        rows.iter().for_each(|&(key, entry)| state[key] = entry);
        let entries = Vec::from_iter(rows.into_iter().filter_map(|(_, entry)| entry));
        let (whole, mut steps) = (self.groups.add_list(entries), Vec::new());
        self.note(number, whole, &mut steps);
        while let Some(step) = steps.pop() {
            let (number, base) = match step {
                Step::Enter(number, base) => (number, base),
                Step::Undo(key, entry) => {
                    state[key] = entry;
                    continue;
                }
            };
            let (mut added, mut removed) = (Vec::new(), Vec::new());
            for (key, entry) in self.deltas.remove(&number).unwrap_or_default() {
                let before = std::mem::replace(&mut state[key], entry);
                added.extend(entry);
                removed.extend(before);
                steps.push(Step::Undo(key, before));
            }
            let group = self.groups.add_changes(base, added, removed);
            self.note(number, group, &mut steps);
        }
    }

    fn note(&mut self, number: i64, group: Group, steps: &mut Vec<Step>) {
        self.converted.insert(number, group);
        let children = self.children.remove(&number).into_iter().flatten();
        steps.extend(children.map(|child| Step::Enter(child, group)));
    }
}
