//! Which events count as redacted. A database keeps their content for days, and a dump for good.

use hashbrown::HashMap;
use roomstate_event::{EventId, Pdu, json};
use roomstate_resolve::{Event, World};
use roomstate_rules::{Key, Power, sender_power};

use super::Reconstruction;
use crate::{Log, Room, RoomError, RoomView};

const DEFAULT_REDACT_LEVEL: i64 = 50;

/// The redactions that no server of ours has judged, by their target.
#[derive(Debug, Default)]
pub(super) struct Redactions(HashMap<EventId, Vec<EventId>>);

impl Redactions {
    pub fn resolved_in(room: &mut Room<impl Log>) -> Result<Self, RoomError> {
        let mut this = Self::default();
        for position in Vec::from_iter(room.unjudged_redactions()) {
            this.note(&room.pdu(position.event())?);
        }
        Ok(this)
    }

    pub fn note(&mut self, event: &Pdu) {
        if let Some(target) = event.redacts() {
            self.0.entry(target).or_default().push(event.id());
        }
    }
}

impl<L: Log> Reconstruction<L> {
    /// Whether an accepted redaction names `target`, and comes from its server or from a user whom
    /// the power levels that it cites allow to redact.
    pub(super) fn has_redaction_of(&mut self, target: &Pdu) -> Result<bool, RoomError> {
        for id in self.redactions.0.get(&target.id()).cloned().unwrap_or_default() {
            let accepted = self.events().find(&id).filter(|&it| self.events().verdict(it).is_ok());
            if let Some(redaction) = accepted
                && (self.pdu(redaction)?.origin() == target.origin()
                    || self.may_redact_others(redaction)?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What is left of the redacted events of which the rules read more.
    pub(super) fn redacted_forms(&mut self) -> Result<HashMap<EventId, Pdu>, RoomError> {
        let targets = self.redactions.0.keys().filter_map(|id| self.events().find(id));
        let targets = Vec::from_iter(targets.filter(|&it| self.events().key_at(it).is_some()));
        let mut forms = HashMap::new();
        for target in targets {
            let event = self.pdu(target)?;
            if event.redacted().is_too_redacted() && self.has_redaction_of(&event)? {
                forms.insert(event.id(), event.redacted());
            }
        }
        Ok(forms)
    }

    fn may_redact_others(&mut self, redaction: Event) -> Result<bool, RoomError> {
        let history = self.events();
        let cited = |key| {
            history.auth_of(redaction).iter().copied().find(|&it| history.key_at(it) == Some(key))
        };
        let (version, levels) = (history.version(), cited(Key::POWER_LEVELS));
        let mut state = |key| cited(key).map(|it| history.auth_fields_at(it));
        let power = sender_power(version, &history.auth_fields_at(redaction), &mut state);
        let levels = levels.map(|it| self.pdu(it)).transpose()?;
        let needed = levels.and_then(|it| Power::read(json::get(it.content(), "redact")?, version));
        Ok(power >= needed.unwrap_or(DEFAULT_REDACT_LEVEL.into()))
    }
}
