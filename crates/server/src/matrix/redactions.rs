//! Which messages have been redacted, so that Matrix's endpoints no longer hand out their content.
//!
//! A redaction changes no verdict and no state, so the room itself knows nothing of them.

use std::collections::HashMap;

use roomstate_event::{EventId, Pdu, json};

use crate::{JobError, LiveRoom};

/// Messages that one job reads.
const MAX_READ: usize = 1024;
const DEFAULT_REDACT_LEVEL: i64 = 50;

/// The accepted redactions in the room's log, as far as it has been searched.
#[derive(Default)]
pub(super) struct Redactions {
    searched: usize,
    /// For each target: whether somebody with the power to has redacted it, or its own server.
    by_target: HashMap<EventId, Vec<Redactor>>,
}

/// A redaction can come before its target, so who may redact what is settled when that is read.
#[derive(PartialEq, Eq)]
enum Redactor {
    Moderator,
    Server(String),
}

impl LiveRoom {
    /// Searches on for a moment, and says whether the end of the log was reached.
    pub(super) fn search_for_redactions(&mut self) -> Result<bool, JobError> {
        let mut read = 0;
        while self.matrix.redactions.searched < self.len() && read < MAX_READ {
            let position = self.matrix.redactions.searched;
            if !self.is_state_at(position) && self.verdict_at(position).is_ok() {
                let event = self.event_at(position)?;
                self.note_redaction(&event)?;
                read += 1;
            }
            self.matrix.redactions.searched += 1;
        }
        Ok(self.matrix.redactions.searched == self.len())
    }

    /// The event, or its redacted copy if it is a message that a redaction was found for.
    pub(super) fn censored(&self, event: Pdu) -> Pdu {
        let mut redactors = self.matrix.redactions.by_target.get(&event.id()).into_iter().flatten();
        let counts = |redactor: &Redactor| match redactor {
            Redactor::Moderator => true,
            Redactor::Server(name) => name == event.origin(),
        };
        if event.state_key().is_none() && redactors.any(counts) { event.redacted() } else { event }
    }

    fn note_redaction(&mut self, event: &Pdu) -> Result<(), JobError> {
        let Some(target) = event.redacts() else { return Ok(()) };
        let redactor = match self.may_redact_others(event)? {
            true => Redactor::Moderator,
            false => Redactor::Server(event.origin().into()),
        };
        let redactors = self.matrix.redactions.by_target.entry(target).or_default();
        if !redactors.contains(&redactor) {
            redactors.push(redactor);
        }
        Ok(())
    }

    fn may_redact_others(&mut self, redaction: &Pdu) -> Result<bool, JobError> {
        let (state, sender) = (self.state_before(&redaction.id())?, redaction.sender());
        let is_creator = self.creators()?.iter().any(|creator| creator == sender);
        let Some(levels) = self.setting(state, "m.room.power_levels")? else {
            return Ok(is_creator);
        };
        let level = |object, name| json::get(object, name).and_then(json::integer);
        let own = json::get(levels.content(), "users").and_then(|users| level(users, sender));
        let own = own.or(level(levels.content(), "users_default")).unwrap_or(0);
        let needed = level(levels.content(), "redact").unwrap_or(DEFAULT_REDACT_LEVEL);
        Ok(own >= needed || is_creator && self.version().privileged_creators())
    }

    /// Who made the room, and in version 12 whoever shares that rank.
    pub(super) fn creators(&mut self) -> Result<Vec<String>, JobError> {
        let create = self.event_at(0)?;
        let more = json::get(create.content(), "additional_creators");
        let more = more.filter(|_| self.version().privileged_creators());
        let more = more.into_iter().flat_map(json::elements).filter_map(json::string);
        Ok([create.sender().into()].into_iter().chain(more.map(Into::into)).collect())
    }
}
