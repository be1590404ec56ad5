//! The full conflicted set, from the parents' entries and closures.

use super::bits::Bits;
use super::chains::LANES;
use super::columns::Columns;

/// All that a resolution depends on.
#[derive(Debug)]
pub struct Conflict {
    /// The entries that all parents have.
    pub unconflicted: Bits,
    /// The full conflicted set.
    pub full: Bits,
    /// The part of it that the first phase replays.
    pub power: Bits,
}

/// Of some sets: what is in any of them, and what is in all.
#[derive(Clone, Debug, Default)]
pub struct Spread {
    pub any: Bits,
    pub all: Bits,
}

impl Spread {
    pub fn of(sets: impl IntoIterator<Item = Bits>) -> Self {
        let spreads = sets.into_iter().map(|set| Self { any: set.clone(), all: set });
        spreads.reduce(Self::join).unwrap_or_default()
    }

    pub fn join(self, other: Self) -> Self {
        Self { any: self.any | &other.any, all: self.all & &other.all }
    }

    /// What is in some, but not in all.
    pub fn some(&self) -> Bits {
        self.any.clone() - &self.all
    }
}

impl Conflict {
    /// The conflict between states with these entries. One pass serves for eight of them.
    pub fn between(columns: &Columns, parents: &[Bits], has_subgraph: bool) -> Self {
        let entries = Spread::of(parents.iter().cloned());
        let conflicted = has_subgraph.then(|| entries.some());
        let sets = Vec::from_iter(parents.iter().chain(&conflicted));
        let mut closures = Vec::from_iter(sets.chunks(LANES).flat_map(|it| columns.closures(it)));
        let below_conflicted = conflicted.and_then(|_| closures.pop());
        Self::new(columns, entries, &Spread::of(closures), below_conflicted)
    }

    /// The conflict between states whose entries and closures are spread like this.
    pub fn of(columns: &Columns, entries: Spread, closures: &Spread, has_subgraph: bool) -> Self {
        let below_conflicted = has_subgraph.then(|| columns.closures(&[&entries.some()]).remove(0));
        Self::new(columns, entries, closures, below_conflicted)
    }

    /// The events that have another part in `other`.
    pub fn difference(&self, other: &Self) -> Bits {
        (self.unconflicted.clone() ^ &other.unconflicted)
            | &(self.full.clone() ^ &other.full)
            | &(self.power.clone() ^ &other.power)
    }

    /// The conflict as far as these events go.
    pub fn within(&self, events: &Bits) -> Self {
        let [unconflicted, full, power] =
            [&self.unconflicted, &self.full, &self.power].map(|set| set.clone() & events);
        Self { unconflicted, full, power }
    }

    /// Only v2.1 gives `below_conflicted`, the closure of the conflicted state set.
    fn new(
        columns: &Columns,
        entries: Spread,
        closures: &Spread,
        below_conflicted: Option<Bits>,
    ) -> Self {
        let mut conflicted = entries.some();
        if let Some(below) = below_conflicted {
            // The rest of the conflicted subgraph is in the auth difference.
            conflicted = columns.with_descendants(conflicted, &(below & &closures.all));
        }
        let full = conflicted | &closures.some();
        Self { unconflicted: entries.all, power: columns.power_set(&full), full }
    }
}
