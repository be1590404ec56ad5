//! A dense merge on another thread, so that the history stays free meanwhile.

use std::sync::{Arc, RwLock};

use super::columns::Columns;
use super::{Unwritten, Workspace, read};
use crate::Event;
use crate::history::{History, StateId};

/// A merge that has yet to be worked out.
#[derive(Debug)]
pub struct DetachedMerge {
    history: History,
    parents: Vec<StateId>,
    /// A copy, since the history goes on adding to its own.
    columns: Columns,
}

/// The result of a [`DetachedMerge`], for the history that it was taken from.
#[derive(Debug)]
pub struct FinishedMerge {
    parents: Vec<StateId>,
    columns: Columns,
    merged: Option<Unwritten>,
}

impl History {
    /// Lets another thread resolve the states after `events`. Only the columns are copied for that.
    pub fn detach_merge(&mut self, events: &[Event]) -> DetachedMerge {
        let columns = read(&self.dense.0.get_or_insert_default().columns).clone();
        DetachedMerge {
            parents: self.states_after(events).to_vec(),
            history: self.share(),
            columns,
        }
    }

    /// Takes in the result, which is then remembered like any other. Events may have come meanwhile.
    pub fn adopt_merge(&mut self, FinishedMerge { parents, columns, merged }: FinishedMerge) {
        let Some(mut merged) = merged else { return };
        if self.dense.events() < columns.len() {
            self.dense.0.get_or_insert_default().columns = Arc::new(RwLock::new(columns));
        }
        let resolved = self.with_columns(|workspace, history, columns| {
            let states = merged.bases.iter_mut().map(|it| &mut it.entries);
            states.chain([&mut merged.entries]).for_each(|it| it.resize(history.len()));
            workspace.write(history, columns, merged)
        });
        resolved.inspect(|it| self.reuse.note_result(&parents, it.id));
    }
}

impl DetachedMerge {
    /// Works it out, which may take seconds.
    pub fn resolve(self) -> FinishedMerge {
        let Self { history, parents, mut columns } = self;
        columns.catch_up(&history);
        let merged = (parents.len() > 1 && !columns.is_irregular)
            .then(|| Workspace::default().resolve(&history, &columns, &parents));
        FinishedMerge { parents, columns, merged }
    }
}
