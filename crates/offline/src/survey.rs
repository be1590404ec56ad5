//! All that is wrong with a room, and all that nothing can be said of. `audit` and the inspector show it.

use std::collections::HashSet;

use roomstate_explain::{ExplainError, Reset, ResetKind, ResetSearch};
use roomstate_resolve::Event;
use roomstate_room::RoomView;
use roomstate_room::reconstruction::Discrepancy;
use serde::Serialize;

use crate::{MissingRows, OpenedRoom, StoredFaults};

/// What a look at all of a room has found.
#[derive(Default)]
pub struct Survey {
    /// The state resets, ancestors first.
    pub resets: Vec<Reset>,
    /// The entries that are stored wrongly.
    pub states: Vec<Discrepancy>,
    /// The events whose stored verdict is wrong.
    pub verdicts: Vec<Event>,
    /// State events that were either replaced within a gap, or dropped with their branch.
    pub overtaken: Vec<Event>,
    /// State events that lost a merge to one that they may have replaced.
    pub perhaps_reset: Vec<Event>,
    /// What could not be looked at.
    pub unexamined: Option<Unexamined>,
}

/// What nothing can be said of.
#[derive(Serialize)]
pub struct Unexamined {
    /// Events that have no state, apart from a database's outliers.
    pub events: usize,
    /// Events that cannot be read.
    pub unreadable: usize,
    /// Entries of stored states whose events cannot be judged.
    pub entries: usize,
    /// States that may differ from the stored ones only because events have been redacted.
    pub after_pruning: usize,
    /// What a database's tables lack.
    pub missing_rows: MissingRows,
}

impl Survey {
    /// Looks at all of a room.
    pub fn of(opened: &mut OpenedRoom) -> Result<Self, ExplainError> {
        let StoredFaults { states, verdicts, unjudged, after_pruning: doubt } =
            opened.stored_faults()?;
        let (events, unreadable) = (opened.unexamined(), opened.unreadable());
        let (entries, missing_rows) = (unjudged.len(), opened.missing_rows.clone());
        let after_pruning = doubt.count();
        let unexamined = (events + unreadable + entries + after_pruning > 0
            || !missing_rows.is_empty())
        .then_some(Unexamined { events, unreadable, entries, after_pruning, missing_rows });
        let mut overtaken = opened.overtaken_in_gaps()?;
        let Some(room) = &mut opened.room else {
            return Ok(Self { unexamined, ..Self::default() });
        };
        let present = room.present()?;
        let mut search = ResetSearch::run(room, &present.heads, present.state)?;
        search.look_behind_gaps(room, &opened.behind_gaps)?;
        let (perhaps_reset, mut resets) = (search.undecided(room)?, search.finish(room)?);
        // An entry that cannot be judged is left out of the state after a gap, which is no loss.
        let unjudged = HashSet::<_>::from_iter(unjudged.into_iter().filter_map(|it| it.key));
        resets.retain(|it| {
            let is_left_out = it.kind == ResetKind::Gap && it.winner.is_none();
            !(is_left_out && unjudged.contains(&(it.event_type.clone(), it.state_key.clone())))
        });
        let history = room.events();
        let key_of = |it: &Reset| history.names().find(&it.event_type, &it.state_key);
        let reset = HashSet::<_>::from_iter(resets.iter().map(key_of));
        overtaken.retain(|&it| !reset.contains(&history.key_at(it)));
        resets.retain(|it| !doubt.covers(it.at.and_then(|id| history.find(&id)), key_of(it)));
        Ok(Self { resets, states, verdicts, overtaken, perhaps_reset, unexamined })
    }
}
