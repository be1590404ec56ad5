//! New events: from what their author chooses to an unsigned PDU.

use roomstate_event::{EventId, Pdu, Template, server_of};
use roomstate_federation::{now, now_ms};
use roomstate_room::StateId;

use super::{Joiner, Present, held};
use crate::JobError;

const MAX_DEPTH: u64 = (1 << 53) - 1;

/// What the author of a new event chooses. The room supplies the rest.
#[derive(Clone, Debug)]
pub struct Draft {
    /// The sender's user ID.
    pub sender: String,
    /// The `type`.
    pub event_type: String,
    /// The state key, for a state event.
    pub state_key: Option<String>,
    /// A JSON object.
    pub content: String,
}

impl Present<'_> {
    /// The unsigned event for a draft, or 403 if it is not allowed.
    pub fn draft(&mut self, draft: Draft) -> Result<Pdu, JobError> {
        let parents = self.parents_for_event()?;
        let is_ours = server_of(&draft.sender) == Some(&self.context.settings.name);
        let lacks_something =
            self.has_deferred() || parents.len() > self.memory.parents.chosen().len();
        match self.draft_on(parents, draft.clone()) {
            Err(JobError::Forbidden(_)) if is_ours && lacks_something => self.draft_on_merge(draft),
            outcome => outcome,
        }
    }

    /// Like [`draft`](Self::draft), on these parents. The event must be allowed there, and now.
    pub fn draft_on(&mut self, parents: Vec<EventId>, draft: Draft) -> Result<Pdu, JobError> {
        let (event, state) = self.build(parents, draft)?;
        self.room.check_against(state, &event).map_err(JobError::forbidden)?;
        self.check(&event).map(|()| event)
    }

    /// The unsigned join of a remote server's user, or 403 if it would not be let in.
    pub fn template(&mut self, joiner: Joiner, draft: Draft) -> Result<Pdu, JobError> {
        let parents = self.parents_for_template(joiner)?;
        self.check_acl(server_of(&draft.sender).unwrap_or_default())?;
        // Older parents may lack the invite.
        self.draft_on(parents, draft.clone()).or_else(|_| self.draft(draft))
    }

    /// The event on a merge of the far branches, since what allows it may be on one of those.
    fn draft_on_merge(&mut self, draft: Draft) -> Result<Pdu, JobError> {
        let (parents, mut graph) = self.parts();
        let merge = parents.for_merge(now().time, &mut graph);
        let (mut merged, mut unmerged) =
            (parents.merged().clone(), parents.unmerged_restricting().to_vec());
        merged.add(&merge, |event| self.room.prev_events_at(event));
        unmerged.retain(|&event| !merged.contains(event));
        let (event, state) = self.build(self.ids(&merge), draft)?;
        let restrictions = self.room.replay(state, &unmerged, |event| merged.contains(event));
        self.room.check_twice(state, &restrictions, &[], &event).map_err(JobError::forbidden)?;
        Ok(event)
    }

    /// The event, and the state before it.
    fn build(
        &mut self,
        prev_events: Vec<EventId>,
        draft: Draft,
    ) -> Result<(Pdu, StateId), JobError> {
        let state = self.room.state_after(&prev_events)?;
        let mut depth = 0;
        for parent in &prev_events {
            depth = depth.max(held(self.room, parent)?.depth() + 1);
        }
        let Draft { sender, event_type, state_key, content } = draft;
        let mut template = Template {
            room_id: self.room.room_id().into(),
            sender,
            event_type,
            state_key,
            content,
            prev_events,
            auth_events: Vec::new(),
            depth: depth.min(MAX_DEPTH),
            origin_server_ts: now_ms(),
        };
        let version = self.room.version();
        template.auth_events = self.room.auth_events_for(state, &template.build(version)?);
        Ok((template.build(version)?, state))
    }
}
