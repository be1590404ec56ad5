//! The list of a member's events that need a [second look](super::second_look).

use std::io;

use roomstate_certificate::frame::{SealedEvent, is_message};
use roomstate_event::{EventId, Pdu};
use roomstate_store::Database;
use serde::{Deserialize, Serialize};

use super::entries::position_of;
use super::progress::SECOND_LOOKS;
use super::redactions::Reaches;
use super::undone_kicks::kicked_user;
use super::{Inner, View};

/// Why an event is listed.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Reason {
    /// It is a ban, a kick or power levels, which earlier messages may evade.
    Restricts,
    /// It is a redaction that the witnesses have yet to judge. Clients get it once they have.
    MayEvadeKick,
    /// It has not been shown, since an unmerged ban of its sender has been.
    Withheld,
    /// It was shown, and is hidden until the witnesses have judged it.
    Hidden,
    /// It evades a restriction, which may yet lose. That is a removal, or the power levels `mute`.
    Evaded { mute: Option<EventId>, was_shown: bool },
}

impl Reason {
    pub fn evaded(member: &Inner, message: &Pdu, was_shown: bool) -> Self {
        let levels = member.known_entry("m.room.power_levels", "");
        let mute = levels.filter(|it| member.forbids(it, message)).map(|it| it.id());
        Self::Evaded { mute, was_shown }
    }
}

impl View {
    /// Gives the list a version that it has not had.
    pub(super) fn note_suspect(&mut self) {
        self.second_looks = Some(rand::random());
    }
}

/// Lists an event that enters the timeline, if there is a reason. That may hide it.
pub(super) fn note(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    SealedEvent { pdu, record, is_shown, .. }: &mut SealedEvent,
    reaches: &Reaches,
) -> io::Result<()> {
    let reason =
        if *is_shown && is_message(pdu) && view.progress.unmerged_bans.contains_key(pdu.sender()) {
            *is_shown = false;
            Reason::Withheld
        } else if reaches.get(&pdu.id()) == Some(&None) {
            *is_shown = false;
            Reason::MayEvadeKick
        } else if record.accepted && (sets_levels(pdu) || kicked_user(pdu).is_some()) {
            Reason::Restricts
        } else if !*is_shown && record.accepted && is_message(pdu) && pdu.redacts().is_none() {
            // One with a position has been shown before it was merged.
            return match position_of(member, database, &pdu.id())? {
                Some(_) => Ok(()),
                None => store(member, database, &pdu.id(), Reason::evaded(member, pdu, false)),
            };
        } else {
            return Ok(());
        };
    view.note_suspect();
    store(member, database, &pdu.id(), reason)
}

pub(super) fn sets_levels(event: &Pdu) -> bool {
    (event.event_type(), event.state_key()) == ("m.room.power_levels", Some(""))
}

pub(super) fn store(
    member: &Inner,
    database: &mut Database,
    id: &EventId,
    reason: Reason,
) -> io::Result<()> {
    database.put(SECOND_LOOKS, &member.tables.key(id.as_bytes()), &serde_json::to_vec(&reason)?)
}

pub(super) fn all(member: &Inner, database: &mut Database) -> io::Result<Vec<(EventId, Reason)>> {
    let mut all = Vec::new();
    member.tables.each(database, SECOND_LOOKS, |key, json| {
        let id = key.last_chunk().copied().map(EventId::from_bytes);
        all.extend(id.zip(serde_json::from_slice(json).ok()));
    })?;
    Ok(all)
}
