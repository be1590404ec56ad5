//! Who may read a room, and how much of it.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use roomstate_event::{EventId, Pdu, json};
use roomstate_federation::MatrixError;
use roomstate_room::StateId;

use super::acl;
use crate::{JobError, LiveRoom};

/// How long a server may go on reading after it has left, because each look at the current state
/// may cost a resolution.
const ADMISSION: Duration = Duration::from_secs(2);
const VISIBILITY: &str = "m.room.history_visibility";

/// The servers that were found to be in the room, and since when the list has been kept.
#[derive(Default)]
pub(super) struct Admitted(HashSet<String>, Option<Instant>);

/// What the room's history-visibility events say, as far as its log has been searched for them.
#[derive(Default)]
pub(super) struct Secrecy {
    searched: usize,
    ever_hidden: bool,
}

impl LiveRoom {
    /// Refuses a server unless the operator listed it as a peer, or the room's ACL allows it and
    /// either it has a joined user or the room is world-readable.
    pub(super) fn admit_reader(&mut self, server: &str) -> Result<(), JobError> {
        let Admitted(admitted, since) = self.slot::<Admitted>().0;
        if since.is_none_or(|since| since.elapsed() > ADMISSION) {
            (*admitted, *since) = (HashSet::new(), Some(Instant::now()));
        }
        if admitted.contains(server) || self.context.settings.is_replica(server) {
            return Ok(());
        }
        let state = self.present_state()?;
        self.check_acl_in(state, server)?;
        if !self.has_joined_member(state, server)
            && self.visibility(state)? != "world_readable"
            && !self.has_joined_lately(state, server)?
        {
            // Its join may be among the events that we still lack.
            self.require_caught_up().map_err(|error| error.with(crate::sync::UNDECIDED, true))?;
            return Err(MatrixError::forbidden("your server is not in this room").into());
        }
        self.slot::<Admitted>().0.0.insert(server.to_owned());
        Ok(())
    }

    /// Whether a server has a joined user, on any strand.
    pub(super) fn is_in_room(&mut self, server: &str) -> Result<bool, JobError> {
        let state = self.present_state()?;
        Ok(self.has_joined_member(state, server) || self.has_joined_lately(state, server)?)
    }

    /// Whether a strand that is yet to be merged has a join from `server` that `present` would allow.
    fn has_joined_lately(&mut self, present: StateId, server: &str) -> Result<bool, JobError> {
        for head in Vec::from_iter(self.deferred_heads()) {
            let state = self.state_after(&[head])?;
            for id in self.joins_of(state, server) {
                let join = self.held(&id)?;
                if self.check_against(present, &join).is_ok() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether anyone may join.
    pub(super) fn is_public(&mut self) -> Result<bool, JobError> {
        let state = self.present_state()?;
        let rules = self.setting(state, "m.room.join_rules")?;
        Ok(rules.is_some_and(|it| json::get(it.content(), "join_rule") == Some(r#""public""#)))
    }

    /// The copy of an event that an admitted server gets. A message from while it was not in the
    /// room is redacted, if the room's history visibility says so. State is needed to resolve.
    pub(super) fn event_for(
        &mut self,
        server: &str,
        id: &EventId,
    ) -> Result<Option<Pdu>, JobError> {
        let Some(event) = self.event(id)? else { return Ok(None) };
        if event.state_key().is_some() || self.context.settings.is_replica(server) {
            return Ok(Some(event));
        }
        let state = match self.position(id) {
            Some(_) if !self.was_ever_hidden()? => return Ok(Some(event)),
            Some(_) => self.state_before(id)?,
            None => return Ok(Some(event.redacted())),
        };
        let visible = self.has_joined_member(state, server) || !hides(&self.visibility(state)?);
        Ok(Some(if visible { event } else { event.redacted() }))
    }

    /// Whether any event has tried to hide history. If none has, no old state needs to be recalled,
    /// which costs far more than reading an event.
    fn was_ever_hidden(&mut self) -> Result<bool, JobError> {
        let searched = self.slot::<Secrecy>().0.searched;
        for position in self.positions_of(VISIBILITY, "", searched) {
            let event = self.event_at(position)?;
            self.slot::<Secrecy>().0.ever_hidden |= hides(&visibility_in(Some(event)));
        }
        self.slot::<Secrecy>().0.searched = self.len();
        Ok(self.slot::<Secrecy>().0.ever_hidden)
    }

    /// The state that a new event would be made on or, while we catch up, the newest that we have.
    pub(super) fn present_state(&mut self) -> Result<StateId, JobError> {
        let parents = match self.require_caught_up() {
            Ok(()) => self.choose_parents()?,
            Err(_) => {
                self.heads().into_iter().max_by_key(|it| self.position(it)).into_iter().collect()
            }
        };
        Ok(self.state_after(&parents)?)
    }

    pub(super) fn check_acl_in(&mut self, state: StateId, server: &str) -> Result<(), JobError> {
        match self.setting(state, "m.room.server_acl")? {
            Some(event) if !acl::allows(event.content(), server) => {
                Err(MatrixError::forbidden("your server is banned from this room").into())
            }
            _ => Ok(()),
        }
    }

    fn visibility(&mut self, state: StateId) -> Result<String, JobError> {
        Ok(visibility_in(self.setting(state, VISIBILITY)?))
    }
}

fn visibility_in(event: Option<Pdu>) -> String {
    let value = event.as_ref().and_then(|it| json::get(it.content(), "history_visibility"));
    value.and_then(json::string).map_or("shared".into(), Into::into)
}

fn hides(visibility: &str) -> bool {
    matches!(visibility, "invited" | "joined")
}
