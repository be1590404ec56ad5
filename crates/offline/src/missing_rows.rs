//! What a database lacks.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

/// By table, at least how many rows of one room are absent or unusable.
#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct MissingRows(BTreeMap<&'static str, usize>);

impl MissingRows {
    /// Whether nothing is missing.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn add(&mut self, table: &'static str, rows: usize) {
        if rows > 0 {
            *self.0.entry(table).or_default() += rows;
        }
    }

    /// For rows that may have been counted already.
    pub(crate) fn at_least(&mut self, table: &'static str, rows: usize) {
        self.add(table, rows.saturating_sub(self.0.get(table).copied().unwrap_or(0)));
    }
}

impl Display for MissingRows {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let tables = self.0.iter().map(|(table, rows)| format!("{table} (at least {rows})"));
        write!(f, "rows that are missing or unusable in {}", Vec::from_iter(tables).join(", "))
    }
}
