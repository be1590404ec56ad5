//! The list of a member's events that need a [second look](super::second_look).

use std::io;

use roomstate_certificate::frame::{SealedEvent, is_message};
use roomstate_event::EventId;
use roomstate_store::Database;
use serde::{Deserialize, Serialize};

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
    /// A second look has hidden it, and a later restriction may undo that.
    Hidden,
}

/// Lists an event that enters the timeline, if there is a reason. That may hide it.
pub(super) fn note(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    SealedEvent { pdu, record, is_shown }: &mut SealedEvent,
    reaches: &Reaches,
) -> io::Result<()> {
    let sets_levels = (pdu.event_type(), pdu.state_key()) == ("m.room.power_levels", Some(""));
    let reason =
        if *is_shown && is_message(pdu) && view.progress.unmerged_bans.contains_key(pdu.sender()) {
            *is_shown = false;
            Reason::Withheld
        } else if reaches.get(&pdu.id()) == Some(&None) {
            *is_shown = false;
            Reason::MayEvadeKick
        } else if record.accepted && (sets_levels || kicked_user(pdu).is_some()) {
            Reason::Restricts
        } else {
            return Ok(());
        };
    view.second_looks = Some(view.progress.timeline.next + 1);
    store(member, database, &pdu.id(), reason)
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
