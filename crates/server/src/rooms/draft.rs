//! New events: from what their author chooses to a PDU.
//! [`parents`](super::parents) says where they go.

use roomstate_event::{EventId, Keys, Pdu, SigningKey, Template, server_of};
use roomstate_federation::{MatrixError, now_ms};

use super::LiveRoom;
use crate::keys::Verified;
use crate::{Delivery, JobError, Source};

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

impl LiveRoom {
    /// The unsigned event for a draft, on top of the room's heads, or 403 if it would be rejected.
    pub(super) fn draft(&mut self, draft: Draft) -> Result<Pdu, JobError> {
        let parents = self.choose_parents()?;
        self.draft_from(parents, draft)
    }

    /// Like [`draft`](Self::draft), given the choice of parents.
    pub(super) fn draft_from(
        &mut self,
        parents: Vec<EventId>,
        draft: Draft,
    ) -> Result<Pdu, JobError> {
        if self.parents.is_merge_due() {
            return self.draft_on_all(draft);
        }
        match self.draft_on(parents, draft.clone()) {
            // What allows the event may be on a strand that was left for later.
            Err(_) if self.is_ours(&draft.sender) && self.parents.has_deferred() => {
                self.draft_on_all(draft)
            }
            outcome => outcome,
        }
    }

    /// Like [`draft`](Self::draft), on these parents.
    pub(super) fn draft_on(
        &mut self,
        prev_events: Vec<EventId>,
        draft: Draft,
    ) -> Result<Pdu, JobError> {
        let state = self.state_after(&prev_events)?;
        let mut depth = 0;
        for parent in &prev_events {
            depth = depth.max(self.held(parent)?.depth() + 1);
        }
        let Draft { sender, event_type, state_key, content } = draft;
        let mut template = Template {
            room_id: self.room_id().into(),
            sender,
            event_type,
            state_key,
            content,
            prev_events,
            auth_events: Vec::new(),
            depth: depth.min(MAX_DEPTH),
            origin_server_ts: now_ms(),
        };
        let version = self.version();
        template.auth_events = self.auth_events_for(state, &template.build(version)?);
        let event = template.build(version)?;
        self.check_against(state, &event).map_err(MatrixError::forbidden)?;
        Ok(event)
    }

    /// Makes, signs and inserts an event of one of this server's users.
    pub(crate) fn author(&mut self, draft: Draft, key: &SigningKey) -> Result<Pdu, JobError> {
        // Parsing it as others will catches an event that its signature made too large.
        let json = self.draft(draft)?.sign(key).to_json();
        let event = Pdu::parse(json.as_bytes(), self.version())?;
        let mut own = Keys::default();
        own.insert(key.server(), key.key_id(), key.verifying_key());
        event.verify(&own).map_err(MatrixError::forbidden)?;
        Delivery::new(Source::Operator).admit(self, Verified::own(event.clone()))??;
        self.parents.note_own(event.id());
        Ok(event)
    }

    fn draft_on_all(&mut self, draft: Draft) -> Result<Pdu, JobError> {
        let parents = self.choose_merging_parents()?;
        self.draft_on(parents, draft)
    }

    fn is_ours(&self, user: &str) -> bool {
        server_of(user) == Some(&self.context.settings.name)
    }
}
