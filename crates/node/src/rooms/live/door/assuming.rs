//! The way in for assumptions, and their way out.

use std::collections::HashSet;

use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::now;
use roomstate_room::assumed::{Assumption, Origin, Source, Standing, Unchecked};
use roomstate_room::{Position, Room, RoomError, StateId};
use roomstate_store::Database;
use roomstate_store::tables::{WITHDRAW_ASSUMPTIONS, WITHDRAWN_ENTRIES};

use super::{fetched_joins, queue};
use crate::rooms::redaction_limits::keep_limits;
use crate::{JobError, LiveRoom};

/// One withdrawal notes so many, the newest first.
const MAX_WITHDRAWN_NOTED: usize = 2048;

impl LiveRoom {
    /// Like [`Room::assume_state`]. The events that wake are treated as any others that do.
    ///
    /// A stand-in with a restriction that the state's source has missed stays, to be merged. The word of a
    /// source that it follows by itself is also held against the room's [own state](Self::own_state).
    pub fn assume_state(
        &mut self,
        assumption: &Assumption,
        copies: &Unchecked,
    ) -> Result<Standing, JobError> {
        let is_named = matches!(assumption.origin.source, Source::Named(_));
        let own = if is_named { self.own_state()? } else { None };
        let name = self.context.settings.name.clone();
        let is_spared = |room: &mut Room<Database>, head, assumed| {
            room.has_restriction_unknown_to(head, assumed)
                || own.is_some() && room.is_set_back_by(head, assumed, &name)
        };
        self.assume(|room| room.assume_state_sparing(assumption, copies, own, is_spared))
    }

    /// The present state, once one of our users is in it. Until then the room may lack any part of the past,
    /// even the true events of an earlier server of our name. A room that is catching up after a restart has one.
    pub fn own_state(&mut self) -> Result<Option<StateId>, JobError> {
        let name = self.context.settings.name.clone();
        let has_joined = self.is_whole() && self.present().is_in_room(&name)?;
        has_joined.then(|| self.present().state()).transpose()
    }

    /// Whether the room follows this server across gaps.
    pub fn follows(&self, server: &ServerName) -> bool {
        self.context.settings.assume.from.contains(server)
            || self.context.hearings.sources(self.room_id()).servers.contains(server)
    }

    /// The same for [`Room::assume_copy`].
    pub fn assume_copy(&mut self, event: &Pdu, origin: &Origin) -> Result<Standing, JobError> {
        self.assume(|room| room.assume_copy(event, origin))
    }

    /// Goes on without these waiting events, because the room has all forward extremities of `source`.
    /// That server gets its allowance back for those that it was told are saved.
    pub fn skip_waiting(&mut self, ids: Vec<EventId>, source: &ServerName) -> Result<(), JobError> {
        self.room.skip(ids);
        self.door.ledger.remove_where(&mut self.room, |room, id, entry| {
            entry.is_acknowledged && entry.sender.name == *source && room.skipped().contains(id)
        })?;
        self.forget_gaps()
    }

    /// Takes the assumption at an event, and all later ones, out of the history. Positions change then,
    /// so the room is read from disk again for that, after this job.
    pub fn withdraw_assumptions(&mut self, from: EventId) -> Result<(), JobError> {
        let asked = first_to_withdraw(&mut self.room)?;
        let Some(first) = self.position(&from).into_iter().chain(asked).min() else {
            return Ok(());
        };
        self.note_withdrawn_entries(first)?;
        let first = self.id_at(first);
        keep_limits(&mut self.room)?;
        self.present().keep_restrictions()?;
        self.door.is_withdrawing = true;
        Ok(self.room.log_mut().put(WITHDRAW_ASSUMPTIONS, b"", first.as_bytes())?)
    }

    /// An event for each entry that clients may have got before a withdrawal, and that a state lacks.
    pub fn withdrawn_entries(&mut self, state: StateId) -> Result<Vec<Pdu>, JobError> {
        let (version, mut events) = (self.event_at(Position::FIRST)?.version(), Vec::new());
        let read = |_: &[u8], json: &[u8]| events.extend(Pdu::parse_stored(json, version));
        self.room.log_mut().each(WITHDRAWN_ENTRIES, read)?;
        events.retain(|it| {
            self.get(state, it.event_type(), it.state_key().unwrap_or_default()).is_none()
        });
        Ok(events)
    }

    fn note_withdrawn_entries(&mut self, first: Position) -> Result<(), JobError> {
        let mut noted = HashSet::new();
        for at in (0..self.len()).rev().map(Position::new) {
            // The entries of an assumed state lie before its event.
            let goes = at >= first && self.verdict_at(at).is_ok() || self.is_outlier_at(at);
            let Some(key) = self.key_at(at).filter(|_| goes) else { continue };
            let key = serde_json::json!(key).to_string();
            if noted.len() < MAX_WITHDRAWN_NOTED && noted.insert(key.clone()) {
                let event = self.event_at(at)?.redacted().to_json();
                self.room.log_mut().put(WITHDRAWN_ENTRIES, key.as_bytes(), event.as_bytes())?;
            }
        }
        Ok(())
    }

    /// Whether the room is about to be read from disk again.
    pub fn wants_reload(&self) -> bool {
        self.door.is_withdrawing
    }

    fn assume(
        &mut self,
        make: impl FnOnce(&mut Room<Database>) -> Result<Standing, RoomError>,
    ) -> Result<Standing, JobError> {
        fetched_joins::enter_in_ledger(self)?;
        let standing = make(&mut self.room)?;
        if standing == Standing::InForce {
            self.door.ledger.remove_where(&mut self.room, |room, id, _| !room.is_waiting(id))?;
            queue::resume_new(self, now().time, true)?;
        }
        Ok(standing)
    }
}

/// Carries out a [withdrawal](LiveRoom::withdraw_assumptions) in a room that is being loaded.
pub(crate) fn withdraw_if_asked(mut room: Room<Database>) -> Result<Room<Database>, RoomError> {
    let Some(first) = first_to_withdraw(&mut room)? else { return Ok(room) };
    room.log_mut().delete(WITHDRAW_ASSUMPTIONS, b"")?;
    match room.is_assumed_at(first) {
        true => room.without_assumptions_from(first),
        false => room.without_assumptions(),
    }
}

fn first_to_withdraw(room: &mut Room<Database>) -> Result<Option<Position>, RoomError> {
    let Some(row) = room.log_mut().get(WITHDRAW_ASSUMPTIONS, b"")? else { return Ok(None) };
    let named = row.try_into().ok().and_then(|id| room.position(&EventId::from_bytes(id)));
    Ok(Some(named.unwrap_or(Position::FIRST)))
}
