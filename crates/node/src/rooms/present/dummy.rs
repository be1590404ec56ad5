//! Drafting dummy events, and what takes their place in a feed if none of our users may send one.

use roomstate_event::{EventId, Pdu};
use roomstate_federation::now;
use roomstate_protocol::feed::wire::MAX_HEADS;
use roomstate_room::Position;

use super::{Draft, Present, held};
use crate::JobError;

/// How many of our users in the room are tried as the sender. Most likely all of them may send it,
/// or none.
const SENDERS_TRIED: usize = 8;

impl Draft {
    /// An event that does nothing but merge its parents. A repeated join would need no power to send
    /// messages, but it undoes a concurrent kick or leave.
    pub fn dummy(sender: String) -> Self {
        let event_type = "org.matrix.dummy_event".into();
        Self {
            sender,
            event_type,
            state_key: None,
            content: "{}".into(),
            condition: super::Condition::RulesAlone,
        }
    }

    pub(crate) fn is_dummy(&self) -> bool {
        self.content == "{}" && *self == Self::dummy(self.sender.clone())
    }
}

impl Present<'_> {
    /// Those of our users that are tried as the sender of a dummy event.
    pub fn dummy_senders(&mut self) -> Result<Vec<String>, JobError> {
        let state = self.state()?;
        let joins = self.room.joins_of(state, &self.context.settings.name);
        // Anybody can be the sender of the creator's first join.
        let user = |id| Ok(held(self.room, &id)?.state_key().unwrap_or_default().into());
        joins.into_iter().take(SENDERS_TRIED).map(user).collect()
    }

    /// An unsigned dummy event of the first of the `senders` that may send one.
    pub fn draft_dummy(
        &mut self,
        senders: Vec<String>,
        parents: Vec<EventId>,
    ) -> Result<Pdu, JobError> {
        for sender in senders {
            match self.draft_on(parents.clone(), Draft::dummy(sender)) {
                Err(JobError::Forbidden(_)) => {}
                outcome => return outcome,
            }
        }
        Err(JobError::forbidden("no user of this server may send it"))
    }

    /// Whether one of our users may send a dummy event now.
    pub fn can_merge(&mut self) -> Result<bool, JobError> {
        let (senders, parents) = (self.dummy_senders()?, self.parents()?);
        match self.draft_dummy(senders, parents) {
            Err(JobError::Forbidden(_)) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    /// How many forward extremities the chosen parents leave out that could be merged now.
    pub(crate) fn mergeable(&mut self) -> Result<usize, JobError> {
        let chosen = self.parents()?;
        let chosen = Vec::from_iter(chosen.iter().filter_map(|id| self.room.position(id)));
        let (parents, graph) = self.parts();
        Ok(parents.left_out(now().time, &graph, &chosen).len())
    }

    /// The `prev_events` for a dummy event that merges those, whether or not that is due.
    pub(crate) fn parents_for_merge(&mut self) -> Result<Vec<EventId>, JobError> {
        match self.is_amid_backlog() {
            true => self.parents_for_event(),
            false => self.derive(|parents, graph| parents.for_merge(now().time, graph)),
        }
    }

    /// The oldest forward extremity that `heads` leave out, if a feed should have had it by now.
    pub fn overdue_extremity(&mut self, heads: &[Position]) -> Option<Position> {
        let (parents, graph) = self.parts();
        parents.overdue_extremity(now().time, &graph, heads)
    }

    /// The heads of a feed with all other forward extremities beside them, once one of those is overdue
    /// and we cannot merge it. That lasts while any is left out, or the members' state would move back.
    pub(super) fn widen_feed(&mut self, heads: Vec<EventId>) -> Result<Vec<EventId>, JobError> {
        let heads = Vec::from_iter(heads.iter().filter_map(|id| self.room.position(id)));
        let last = std::mem::take(&mut self.memory.wide_heads);
        if last.is_empty() && (self.overdue_extremity(&heads).is_none() || self.can_merge()?) {
            return Ok(self.ids(&heads));
        }
        let (parents, graph) = self.parts();
        let mut added = parents.left_out(now().time, &graph, &heads);
        // If not all fit, those go first that keep the heads descending from the last ones.
        added.reverse();
        added.sort_by_key(|tip| !last.contains(tip));
        added.truncate(MAX_HEADS.saturating_sub(heads.len()));
        let all = [&heads[..], &added].concat();
        if !added.is_empty() {
            self.memory.wide_heads.clone_from(&all);
        }
        Ok(self.ids(&all))
    }
}
