//! The events that a member may have answered for or linked to, although its room may lack them later.
//!
//! A member answers for whatever its witnesses have, and its room takes over without waiting for all
//! that. Witnesses deny no event, so only this list tells such a link from one that was never given.

use std::io;

use roomstate_event::EventId;
use roomstate_store::Database;
use roomstate_store::tables::MEMBER_LINKS;

use super::entries::entry_of;
use super::{Ending, Inner, Member, MemberError};

impl Member {
    /// Records the events of a link that is about to be given. The handover sees to those in the timeline.
    pub async fn note_link(&self, events: &[EventId]) -> Result<(), MemberError> {
        let events = events.to_vec();
        self.read(move |member, database, view| {
            let is_in_charge = !matches!(view.progress.ending, Some(Ending::Resident(_)));
            for id in events {
                if !is_in_charge || entry_of(member, database, &id)?.is_none() {
                    note(member, database, &id)?;
                }
            }
            Ok(())
        })
        .await
    }

    /// One of these events to which a link may have been given before the handover.
    pub async fn linked_among(&self, events: Vec<EventId>) -> Result<Option<EventId>, MemberError> {
        self.read(move |member, database, _| {
            for id in events {
                if database.get(MEMBER_LINKS, &key(member, &id))?.is_some() {
                    return Ok(Some(id));
                }
            }
            Ok(None)
        })
        .await
    }
}

pub(super) fn note(member: &Inner, database: &mut Database, id: &EventId) -> io::Result<()> {
    match database.get(MEMBER_LINKS, &key(member, id))? {
        Some(_) => Ok(()),
        None => database.put(MEMBER_LINKS, &key(member, id), &[]),
    }
}

fn key(member: &Inner, id: &EventId) -> Vec<u8> {
    member.tables.key(id.as_bytes())
}
