//! What a renewal needs from a room, whether this server holds it or is a member of it.

use futures::future::try_join_all;
use roomstate_certificate::{At, Hash};
use roomstate_event::{EventId, Pdu};
use roomstate_protocol::feed::wire::MAX_CHUNKS;
use serde::{Deserialize, Serialize};

use crate::author::NotSent;
use crate::member::{Member, MemberError};
use crate::rooms::banned_users;
use crate::{Author, Draft, JobError, LiveRoom, Priority, RoomHandle};

pub(super) const LEVELS: &str = "m.room.power_levels";

/// A type and a state key.
pub(super) type Key = (String, String);

pub(super) enum RoomView {
    Resident(RoomHandle, Author),
    Member(Member),
}

/// A room's present, in a form that can be read later.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Snapshot {
    pub heads: Vec<EventId>,
    /// The restrictions in force that those lack.
    pub unmerged: Vec<EventId>,
}

/// A place in the room. A member also needs the hash of the state there, to check entries against.
pub(super) struct State(At, Hash);

impl RoomView {
    pub fn create(&self) -> &Pdu {
        match self {
            Self::Resident(room, _) => room.create(),
            Self::Member(member) => member.create(),
        }
    }

    /// The power levels in force, if they are at hand. A resident may have merged and unmerged ones.
    pub async fn known_levels(&self) -> Result<Vec<Pdu>, JobError> {
        match self {
            Self::Resident(room, _) => serving(room, |it| it.present().settings(LEVELS)).await,
            Self::Member(member) => Ok(Vec::from_iter(member.known_levels())),
        }
    }

    pub async fn snapshot(&self) -> Result<Snapshot, JobError> {
        let of_room = |room: &mut LiveRoom| {
            let mut present = room.present();
            let (heads, unmerged) = (present.parents()?, present.restricting_entries()?);
            Ok(Snapshot {
                heads,
                unmerged: unmerged.into_iter().map(|it| room.id_at(it)).collect(),
            })
        };
        match self {
            Self::Resident(room, _) => serving(room, of_room).await,
            Self::Member(member) => Ok(Snapshot { heads: member.heads(), unmerged: Vec::new() }),
        }
    }

    pub async fn events(&self, ids: Vec<EventId>) -> Result<Vec<Pdu>, JobError> {
        match self {
            Self::Resident(room, _) => {
                serving(room, move |room| ids.iter().map(|id| room.held(id)).collect()).await
            }
            Self::Member(it) => Ok(try_join_all(ids.into_iter().map(|id| it.any_event(id))).await?),
        }
    }

    pub async fn state_at(&self, at: At) -> Result<State, JobError> {
        let hash = match self {
            Self::Resident(..) => Hash::EMPTY,
            Self::Member(member) => member.state_at(&at).await?.finding.state_hash,
        };
        Ok(State(at, hash))
    }

    /// The users who may be banned there, by `sender` or by anybody.
    pub async fn banned_users(
        &self,
        at: &At,
        sender: Option<&str>,
    ) -> Result<Vec<String>, JobError> {
        match self {
            Self::Resident(room, _) => {
                let (at, sender) = (at.clone(), sender.map(String::from));
                serving(room, move |room| banned_users(room, &at, sender.as_deref())).await
            }
            Self::Member(member) => Ok(member.banned_users(at, sender).await?),
        }
    }

    /// The events of some entries, as far as the state has them.
    pub async fn entries(&self, state: &State, keys: Vec<Key>) -> Result<Vec<Pdu>, JobError> {
        let State(at, hash) = state;
        match self {
            Self::Resident(room, _) => {
                let at = at.clone();
                let read = move |room: &mut LiveRoom| {
                    let state = room.state_at(&at)?;
                    let ids =
                        Vec::from_iter(keys.iter().flat_map(|it| room.get(state, &it.0, &it.1)));
                    ids.iter().map(|id| room.held(id)).collect()
                };
                serving(room, read).await
            }
            Self::Member(member) => {
                let fetch = |keys| member.proven_entries(at, *hash, keys);
                Ok(try_join_all(keys.chunks(MAX_CHUNKS).map(fetch)).await?.concat())
            }
        }
    }

    /// The same for the present, with our own events and the restrictions that are not merged yet.
    pub async fn present_entries(&self, keys: Vec<Key>) -> Result<Vec<Pdu>, JobError> {
        match self {
            Self::Resident(room, _) => serving(room, move |it| present_entries(it, &keys)).await,
            Self::Member(member) => {
                let keys = Vec::from_iter(keys.iter().map(|(kind, key)| (&**kind, &**key)));
                Ok(member.entries_with_own(&keys).await?)
            }
        }
    }

    pub async fn send_all(&self, drafts: Vec<Draft>) -> Result<NotSent, JobError> {
        match self {
            Self::Resident(room, author) => author.send_all(room, drafts).await,
            Self::Member(member) => {
                let mut not_sent = NotSent::default();
                for draft in drafts {
                    member.until_outbox_has_room().await?;
                    match member.send(draft, None).await {
                        Err(
                            MemberError::Forbidden(_)
                            | MemberError::Refused(..)
                            | MemberError::Invalid(_),
                        ) => not_sent.refused += 1,
                        Err(MemberError::PolicyServer(it)) if it.retry_after().is_none() => {
                            not_sent.refused += 1
                        }
                        Err(MemberError::Outdated) => not_sent.outdated += 1,
                        sent => drop(sent?),
                    }
                }
                Ok(not_sent)
            }
        }
    }
}

async fn serving<T: Send + 'static>(
    room: &RoomHandle,
    job: impl FnOnce(&mut LiveRoom) -> Result<T, JobError> + Send + 'static,
) -> Result<T, JobError> {
    room.wait_briefly_until_serving().await;
    room.run(Priority::Live, |room| room.require_serving().and_then(|()| job(room))).await
}

fn present_entries(room: &mut LiveRoom, keys: &[Key]) -> Result<Vec<Pdu>, JobError> {
    keys.iter()
        .filter_map(|(kind, key)| room.present().entry_in_force(kind, key).transpose())
        .collect()
}
