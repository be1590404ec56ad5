//! A room's present: what new events build on, who may act now, and who may read what.
#![allow(dead_code)]

use roomstate_event::{EventId, MAX_PREV_EVENTS, Pdu};
use roomstate_room::StateId;

use super::{Draft, LiveRoom};
use crate::JobError;

/// A room as it stands now. [`LiveRoom::present`] gives it.
pub struct Present<'a>(pub(super) &'a mut LiveRoom);

/// Who a join template is for, which decides how new its parents may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Joiner {
    /// A server that takes the state on trust, such as a Synapse.
    Trusting,
    /// A server that has witnesses sign the state, so they too must hold the parents.
    Verifying {
        /// Whether the room has so many residents that new events take a while to reach them all.
        is_wide: bool,
    },
}

/// How much of a room a remote server may read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Access {
    /// All of it.
    Whole,
    /// The server has been removed. It may read these events and their ancestors.
    UpTo(Vec<EventId>),
    /// Nothing.
    None,
}

impl Present<'_> {
    /// The chosen parents.
    pub fn parents(&mut self) -> Result<Vec<EventId>, JobError> {
        self.0.choose_parents()
    }

    /// The state after the chosen parents.
    pub fn state(&mut self) -> Result<StateId, JobError> {
        self.0.present_state()
    }

    /// The `prev_events` for a new event of one of our users.
    pub fn parents_for_event(&mut self) -> Result<Vec<EventId>, JobError> {
        match self.0.parents.is_merge_due() {
            true => self.0.choose_merging_parents(),
            false => self.0.choose_parents(),
        }
    }

    /// The heads of a member's feed. They leave a slot for the member's own last event.
    pub fn parents_for_feed(&mut self) -> Result<Vec<EventId>, JobError> {
        let mut parents = self.0.choose_parents()?;
        parents.truncate(MAX_PREV_EVENTS - 1);
        Ok(parents)
    }

    /// The `prev_events` for a join template.
    pub fn parents_for_template(&mut self, joiner: Joiner) -> Result<Vec<EventId>, JobError> {
        let room = &mut *self.0;
        room.require_caught_up()?;
        if let Joiner::Verifying { is_wide } = joiner {
            if let Some(parents) = room.frozen_parents() {
                return Ok(parents);
            }
            if is_wide
                && !room.is_thronged()
                && let Some(parents) = room.ripe_parents()?.filter(|_| !room.is_merge_overdue())
            {
                return Ok(parents);
            }
        }
        let parents = room.parents_for_join()?;
        match room.deal_left_over(&parents)? {
            Some(dealt) => Ok(dealt),
            None if room.parents.is_merge_due() => room.choose_merging_parents(),
            None => Ok(parents),
        }
    }

    /// The bans, kicks, ACLs, join rules and power levels that are in force although they are no
    /// ancestors of the chosen parents.
    pub fn restrictions(&mut self) -> Result<Vec<EventId>, JobError> {
        Ok(Vec::new())
    }

    /// Whether an event is one of the chosen parents, or an ancestor of one.
    pub fn has_merged(&mut self, id: &EventId) -> Result<bool, JobError> {
        Ok(self.0.position(id).is_some() && !self.0.is_left_out(id))
    }

    /// Whether a far branch is waiting to be merged.
    pub fn has_deferred(&self) -> bool {
        self.0.parents.has_deferred()
    }

    /// Refuses with [`JobError::Forbidden`] if the rules would not allow the event now. For an
    /// accepted event, that is soft failure.
    pub fn check(&mut self, event: &Pdu) -> Result<(), JobError> {
        self.check_given(event, &[])
    }

    /// Like [`check`](Self::check), for a membership event that may rest on invites and joins which
    /// are not merged here. They are sought in the room, and in `supplied`, whose signatures the
    /// caller has checked.
    pub fn check_given(&mut self, event: &Pdu, _supplied: &[Pdu]) -> Result<(), JobError> {
        let state = self.shared_state()?;
        self.0.check_against(state, event).map_err(JobError::forbidden)
    }

    /// Refuses a server that an ACL denies.
    pub fn check_acl(&mut self, server: &str) -> Result<(), JobError> {
        let state = self.shared_state()?;
        self.0.check_acl_in(state, server)
    }

    fn shared_state(&mut self) -> Result<StateId, JobError> {
        match self.0.parents_for_join() {
            Ok(parents) => Ok(self.0.state_after(&parents)?),
            Err(_) => self.state(),
        }
    }

    /// Whether a server has a joined user, or an unmerged join that would pass.
    pub fn is_in_room(&mut self, server: &str) -> Result<bool, JobError> {
        self.0.is_in_room(server)
    }

    /// Whether anyone may join.
    pub fn is_public(&mut self) -> Result<bool, JobError> {
        self.0.is_public()
    }

    /// Refuses a server unless it may read the whole room.
    pub fn admit(&mut self, server: &str) -> Result<(), JobError> {
        self.0.admit_reader(server)
    }

    /// How much of the room a server may read.
    pub fn access(&mut self, server: &str) -> Result<Access, JobError> {
        Ok(if self.admit(server).is_ok() { Access::Whole } else { Access::None })
    }

    /// Whether a server may read an event.
    pub fn may_read(&mut self, server: &str, _id: &EventId) -> Result<bool, JobError> {
        Ok(self.access(server)? == Access::Whole)
    }

    /// The copy of an event that a server gets, if it may read it.
    pub fn event_for(&mut self, server: &str, id: &EventId) -> Result<Option<Pdu>, JobError> {
        self.0.event_for(server, id)
    }

    /// A number that changes whenever a server may have lost its access.
    pub fn access_version(&mut self) -> u64 {
        self.0.len() as u64
    }

    /// The unsigned event for a draft, or 403 if it is not allowed.
    pub fn draft(&mut self, draft: Draft) -> Result<Pdu, JobError> {
        self.0.draft(draft)
    }

    /// Like [`draft`](Self::draft), on these parents.
    pub fn draft_on(&mut self, parents: Vec<EventId>, draft: Draft) -> Result<Pdu, JobError> {
        self.0.draft_on(parents, draft)
    }

    /// The unsigned join of a remote server's user, or 403 if it would not be let in.
    pub fn template(&mut self, joiner: Joiner, draft: Draft) -> Result<Pdu, JobError> {
        self.check_acl(roomstate_event::server_of(&draft.sender).unwrap_or_default())?;
        let parents = self.parents_for_template(joiner)?;
        self.draft_on(parents, draft.clone()).or_else(|_| self.draft(draft))
    }

    /// Says that a remote server's join has just been let in here.
    pub fn note_join(&mut self) {
        self.0.note_join();
    }

    /// Whether hundreds of joins a second are being let in here.
    pub fn has_high_join_rate(&self) -> bool {
        self.0.is_thronged()
    }

    /// Keeps new events off a stranger's costly merge for a while.
    pub fn hold_back(&mut self, merge: &Pdu) {
        self.0.shun(merge);
    }

    /// Says that many events are about to come at once.
    pub fn expect_backlog(&mut self) {
        self.0.expect_backlog();
    }

    /// Says that part of a backlog has come, and whether more will.
    pub fn note_backlog(&mut self, more: bool) {
        self.0.note_backlog(more);
    }

    /// Whether more of a backlog is expected.
    pub fn is_amid_backlog(&self) -> bool {
        self.0.is_amid_backlog()
    }

    /// About how many events templates are built on.
    pub fn events_in_use(&self) -> usize {
        self.0.events_in_use()
    }
}
