//! What Matrix's own resolution has taken from the present state: state resets, which are reported,
//! and servers that a merge has removed, which may read enough to learn of it.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_event::{EventId, MAX_PREV_EVENTS, server_of};
use roomstate_federation::now;
use roomstate_protocol::Time;
use roomstate_protocol::parents::Position;
use roomstate_store::tables::{PRESENT_STATE, REMOVED_BY_MERGE};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Present, View, read, write};
use crate::JobError;

const RESETS_KEY: &str = "state_resets";
const MAX_RESETS_KEPT: usize = 10;
const MAX_ENTRIES_NAMED: usize = 10;

/// A merge after which the present state went backwards, although nothing new forbade what it lost.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StateReset {
    /// When it was noticed, in milliseconds since 1970.
    pub noticed_ms: i64,
    /// The events after which the state was first found to be reset, or the newest 20 of them.
    #[schema(value_type = Vec<String>)]
    pub parents: Vec<EventId>,
    /// How many entries were undone.
    pub entries: usize,
    /// The ten oldest of them.
    pub undone: Vec<UndoneEntry>,
}

/// A state entry that a reset has undone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UndoneEntry {
    /// Its type.
    #[serde(rename = "type")]
    pub event_type: String,
    /// Its state key.
    pub state_key: String,
    /// The event that is no longer in force.
    #[schema(value_type = String)]
    pub event_id: EventId,
}

impl Present<'_> {
    /// The last state resets of the present state, newest first.
    pub fn state_resets(&mut self) -> Result<Vec<StateReset>, JobError> {
        if self.standing.is_serving() {
            self.renew_view()?;
        }
        read(self.room, PRESENT_STATE, RESETS_KEY)
    }

    /// Reports a reset that only the resolution of all forward extremities has so far, because it
    /// comes from a branch that is not merged, and lets it correct the restrictions.
    /// Call it once that resolution is at hand.
    pub fn note_current_state(&mut self) -> Result<(), JobError> {
        self.renew_view()?;
        let (view, room) = self.view()?;
        let extremities: Vec<_> = room.head_positions().collect();
        if extremities == view.parents
            || std::mem::replace(&mut view.compared_at, room.len()) == room.len()
        {
            return Ok(());
        }
        let states = [view.state, room.state_after(&room.heads())?];
        let change = room.losses(states, [&|it| view.merged.contains(it), &|_| true]);
        self.check_restrictions((&self.room.heads(), self.room.end()), now().time)?;
        self.report_reset(&change.reset, &extremities)
    }

    /// Lets the resolution of some `heads` correct the restrictions. They were all forward extremities
    /// when the room ended at the given position.
    pub(in crate::rooms) fn check_restrictions(
        &mut self,
        heads: (&[EventId], Position),
        began: Time,
    ) -> Result<(), JobError> {
        self.renew_view()?;
        let (parents, mut graph) = self.parts();
        if !parents.unmerged_restricting().is_empty() {
            graph.restrictions_of(parents)?;
            graph.check_against(heads, began)?;
        }
        self.memory.last_replay.wants_current_state = false;
        self.renew_view()
    }

    /// Reports and stores what was lost from one view to the next.
    pub(super) fn note_losses(&mut self, old: &View, new: &View) -> Result<(), JobError> {
        let (was_merged, is_merged) = (|it| old.merged.contains(it), |it| new.merged.contains(it));
        let change = self.room.losses([old.state, new.state], [&was_merged, &is_merged]);
        self.memory.revisions += u64::from(change.is_more_than_joins);
        if change.has_lost_non_join || self.has_hidden_events()? {
            self.note_unhidden([old.state, new.state])?;
        }
        if !change.removed.is_empty() || !change.reset.is_empty() {
            // Otherwise a restart would find the same losses again, between later parents.
            self.store_parents()?;
        }
        let mut removed = BTreeMap::<String, Vec<_>>::new();
        for (join, remover) in change.removed {
            let server = server_of(self.room.sender_at(join)).unwrap_or_default();
            removed.entry(server.to_owned()).or_default().push((join, remover));
        }
        let mut assumed =
            self.room.assumptions().iter().filter_map(|it| self.room.position(&it.0.event()));
        let crosses_gap = !removed.is_empty()
            && assumed.any(|it| self.room.is_after_gap_at(it) && is_merged(it) && !was_merged(it));
        for (server, joins) in removed {
            if self.room.has_joined_member(new.state, &server) {
                continue;
            }
            let removals = self.memory.revived_joins.removals(self.room, old, &server)?;
            let mut tips = BTreeSet::new();
            for (join, remover) in joins {
                if self.revived(join, &removals)?.is_none() {
                    tips.extend(match remover {
                        // Nothing shows where in the gap the server lost its place.
                        _ if crosses_gap => vec![join],
                        Some(remover) => vec![remover],
                        None => new.parents.clone(),
                    });
                }
            }
            if !tips.is_empty() {
                let tips = self.ids(&Vec::from_iter(tips));
                write(self.room, REMOVED_BY_MERGE, &server, &tips)?;
            }
        }
        self.report_reset(&change.reset, &new.parents)
    }

    fn report_reset(&mut self, lost: &[Position], parents: &[Position]) -> Result<(), JobError> {
        if lost.is_empty() {
            return Ok(());
        }
        let name = |&event: &Position| {
            let (event_type, state_key) = self.room.key_at(event).unwrap_or_default();
            let (event_type, state_key) = (event_type.to_owned(), state_key.to_owned());
            UndoneEntry { event_type, state_key, event_id: self.room.id_at(event) }
        };
        let undone: Vec<_> = lost.iter().take(MAX_ENTRIES_NAMED).map(name).collect();
        let mut resets: Vec<StateReset> = read(self.room, PRESENT_STATE, RESETS_KEY)?;
        // The current state may have shown the same reset before its branch was merged.
        if resets.iter().any(|reset| reset.undone == undone) {
            return Ok(());
        }
        let reset = StateReset {
            noticed_ms: now().unix_ms,
            parents: self.ids(&parents[parents.len().saturating_sub(MAX_PREV_EVENTS)..]),
            entries: lost.len(),
            undone,
        };
        tracing::warn!(
            room = self.room.room_id().as_str(),
            entries = reset.entries,
            undone = serde_json::to_string(&reset.undone).unwrap_or_default(),
            parents = serde_json::to_string(&reset.parents).unwrap_or_default(),
            "state reset: Matrix's state resolution has undone entries of the present state"
        );
        self.context.metrics.state_resets.inc();
        resets.insert(0, reset);
        resets.truncate(MAX_RESETS_KEPT);
        write(self.room, PRESENT_STATE, RESETS_KEY, &resets)
    }
}
