//! Whether an old join still stands, so that it can answer a request to join.
//!
//! A resident's own copy cannot tell. Nobody sends a server its own removal in a hurry, so it asks.

use std::collections::BTreeSet;

use futures::future::join_all;
use roomstate_event::{Pdu, ServerName};
use roomstate_federation::ClientError;
use roomstate_protocol::Timers;
use tokio::time::timeout;

use super::{Joins, MAX_CONTACTS, client, refusals};
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// What another server says about the user of a join. Of several answers, the greatest counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Answer {
    /// It has no copy of the room, as a member has none.
    NotHeld,
    Unknown,
    In,
    Out,
}

impl Joins {
    /// Refuses with a retry hint, unless a join that is in force in our copy of the room is known to be
    /// so elsewhere. `via` are the servers that the request has named.
    pub async fn require_standing(
        &self,
        room: &RoomHandle,
        join: &Pdu,
        via: &[ServerName],
    ) -> Result<(), JobError> {
        self.is_confirmed(room, join, via).await?.then_some(()).ok_or_else(silence)
    }

    /// The same, but it gives false if nobody can tell.
    pub async fn is_confirmed(
        &self,
        room: &RoomHandle,
        join: &Pdu,
        via: &[ServerName],
    ) -> Result<bool, JobError> {
        match self.still_stands(room, join, via).await? {
            None => Ok(false),
            Some(true) => Ok(true),
            Some(false) => Err(JobError::unavailable(
                "another server says that the user has been removed, and this one has yet to get that event",
            )),
        }
    }

    /// Asks the servers `via`, or others if none of those can tell. One no is enough, since a liar gains only
    /// a join that was asked for.
    pub(super) async fn still_stands(
        &self,
        room: &RoomHandle,
        join: &Pdu,
        via: &[ServerName],
    ) -> Result<Option<bool>, JobError> {
        let named = via.iter().filter(|it| self.is_contact(it)).take(MAX_CONTACTS);
        let named = BTreeSet::from_iter(named.cloned());
        let holders = &self.known_holders(room) - &named;
        let mut answer = self.ask_all(room, join, &named).await;
        if answer < Answer::In {
            answer = answer.max(self.ask_all(room, join, &holders).await);
        }
        if answer < Answer::In {
            let others = &(&self.joined_servers(room).await? - &named) - &holders;
            // The servers of an imported room may never have known of this copy.
            let heard =
                Some(self.ask_all(room, join, &others).await).filter(|it| *it >= Answer::In);
            answer = heard.unwrap_or(answer);
        }
        Ok((answer != Answer::Unknown).then_some(answer != Answer::Out))
    }

    fn known_holders(&self, room: &RoomHandle) -> BTreeSet<ServerName> {
        let mut names = self.residency.sync.room(room).last_heard(MAX_CONTACTS);
        names.extend(self.get(room.room_id()).ok().and_then(|it| Some(it.status()?.sender)));
        names.into_iter().filter(|it| !self.rooms.context().is_replica(it)).collect()
    }

    async fn joined_servers(&self, room: &RoomHandle) -> Result<BTreeSet<ServerName>, JobError> {
        let list = |room: &mut LiveRoom| {
            let state = room.present().state()?;
            Ok(room.joined_servers(state))
        };
        let names = room.run(Priority::Join, list).await?.into_iter();
        Ok(names.filter(|it| self.is_contact(it)).take(MAX_CONTACTS).collect())
    }

    async fn ask_all(&self, room: &RoomHandle, join: &Pdu, names: &BTreeSet<ServerName>) -> Answer {
        let ask = async |name: &ServerName| {
            let asking = timeout(Timers::DEFAULT.feed.member_stale, self.ask(room, join, name));
            let answer = asking.await.ok().flatten().unwrap_or(Answer::Unknown);
            if answer == Answer::Out {
                self.residency.sync.room(room).heard_from(name, true);
            }
            match answer == Answer::Unknown && has_gone(room, name).await {
                true => Answer::NotHeld,
                false => answer,
            }
        };
        let answers = join_all(Vec::from_iter(names.iter().map(ask))).await;
        answers.into_iter().max().unwrap_or(Answer::NotHeld)
    }

    async fn ask(&self, room: &RoomHandle, join: &Pdu, name: &ServerName) -> Option<Answer> {
        match refusals::ask(&self.parts.client, name, join).await {
            Ok(is_in) => Some(if is_in { Answer::In } else { Answer::Out }),
            Err(ClientError::Refused(it)) if it.errcode == "M_NOT_FOUND" => Some(Answer::NotHeld),
            Err(ClientError::Refused(it)) if it.retry_after().is_none() => {
                self.ask_in_matrix(room, join, name).await
            }
            Err(_) => None,
        }
    }

    /// The template of a leave cites the user's membership as that server has it. It is never signed.
    async fn ask_in_matrix(
        &self,
        room: &RoomHandle,
        join: &Pdu,
        name: &ServerName,
    ) -> Option<Answer> {
        let auth_events = match client::cited_by_leave(&self.parts.client, name, join).await {
            Err(ClientError::Refused(it)) if it.status == 403 => return Some(Answer::Out),
            cited => cited.ok()?.auth_events,
        };
        let user = join.sender().to_owned();
        let compare = move |room: &mut LiveRoom| {
            let mut known = auth_events.iter().filter_map(|id| room.position(id));
            Ok(known.any(|it| room.key_at(it) == Some(("m.room.member", &*user))))
        };
        let is_known = room.run(Priority::Join, compare).await.ok()?;
        Some(if is_known { Answer::In } else { Answer::Out })
    }
}

pub(super) fn silence() -> JobError {
    JobError::unavailable("no other server says whether that user is still in the room")
}

/// Whether a server has had users in the room, and has none now. Its silence then hides nothing.
pub(super) async fn has_gone(room: &RoomHandle, name: &ServerName) -> bool {
    let name = name.clone();
    let look = move |room: &mut LiveRoom| {
        Ok(room.present().has_had_user(&name) && !room.present().is_in_room(&name)?)
    };
    room.run(Priority::Join, look).await.unwrap_or(false)
}
