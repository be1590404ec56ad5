//! The last join that this member has made for each of its users.
//!
//! A join is acknowledged before the feed brings it, and the heads may later move to a branch from before
//! it. A state without that user is then no reason to refuse it.

use std::io;

use roomstate_event::{EventId, Pdu};
use roomstate_store::Database;

use super::progress::OWN_JOINS;
use super::{Inner, Member, MemberError};
use crate::rooms::membership_of;

const MEMBER: &str = "m.room.member";

impl Member {
    /// Whether this member has made a join for a user, and knows of nothing that has ended it.
    pub async fn has_join_of(&self, user: &str) -> Result<bool, MemberError> {
        let key = self.tables.key(user);
        let read = self.read(move |_, database, view| Ok((stored(database, &key)?, view.clone())));
        let (join, view) = read.await?;
        let is_users = |it: &Pdu| it.event_type() == MEMBER && it.state_key() == Some(user);
        let unconfirmed = view.outbox.iter().rfind(|it| is_users(&it.pdu) && it.may_be_saved());
        let join = match (unconfirmed, join) {
            _ if view.progress.ending.is_some() => return Ok(false),
            (Some(event), _) => return Ok(is_join(&event.pdu)),
            (None, Some(join)) => join,
            (None, None) => return Ok(false),
        };
        let (at, state_hash) = (view.progress.at(), view.progress.parsed_state_hash()?);
        let mut entry =
            self.proven_entries(&at, state_hash, &[(MEMBER.into(), user.into())]).await?;
        let stands = match entry.pop() {
            Some(it) if is_join(&it) => true,
            Some(it) if membership_of(&it).as_deref() == Some("ban") => false,
            Some(it) if it.auth_events().contains(&join) => false,
            _ => self.ancestors_among(&[join], at.events()).await?.is_empty(),
        };
        if !stands {
            let key = self.tables.key(user);
            self.write(move |_, database, _| match stored(database, &key)? == Some(join) {
                true => database.delete(OWN_JOINS, &key),
                false => Ok(()),
            })
            .await?;
        }
        Ok(stands)
    }

    /// The users for whom this member has made a join. Some may have left since.
    pub async fn users_with_joins(&self) -> Result<Vec<String>, MemberError> {
        self.read(|member, database, _| {
            let (tag, mut users) = (member.tables.key([]), Vec::new());
            database.each_in(OWN_JOINS, &tag[..]..&member.tables.key([u8::MAX]), |key, _| {
                users.extend(key.strip_prefix(&*tag).map(|it| String::from_utf8_lossy(it).into()));
            })?;
            Ok(users)
        })
        .await
    }
}

/// Notes an event of ours that the witnesses have, if it is a join.
pub(super) fn note(member: &Inner, database: &mut Database, event: &Pdu) -> io::Result<()> {
    match is_join(event) {
        true => database.put(OWN_JOINS, &member.tables.key(event.sender()), event.id().as_bytes()),
        false => Ok(()),
    }
}

fn stored(database: &mut Database, key: &[u8]) -> io::Result<Option<EventId>> {
    Ok(database.get(OWN_JOINS, key)?.and_then(|it| it.try_into().ok()).map(EventId::from_bytes))
}

fn is_join(event: &Pdu) -> bool {
    event.state_key() == Some(event.sender()) && membership_of(event).as_deref() == Some("join")
}
