//! Where a user is, and where this server cannot tell.
//!
//! The index only suggests. It may be behind a room, and a room may be behind its user. So a refusal or
//! an omission rests on the index only if no [`Doubt`] is found here.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use roomstate_event::RoomId;
use roomstate_node::join::SavedJoin;
use roomstate_node::member::{Member, MemberError};
use roomstate_node::rooms::membership_of;
use roomstate_node::timeline::fingerprint;
use roomstate_node::{JobError, LiveRoom, MEMBER, Priority, RoomHandle};
use roomstate_room::Position;
use tokio::time::timeout;

use super::Users;
use crate::following::Following;
use crate::index::{Membership, UserRoom};
use crate::reader::not_in_room;

/// How long a question about all rooms waits for those that have changed since their last mark.
const PATIENCE_FOR_ALL_ROOMS: Duration = Duration::from_secs(10);

/// Why the index may be wrong about a user's place in a room.
pub(super) enum Doubt {
    /// Another server has taken the user's join, and the room here lacks it.
    Joining,
    /// The room could not be marked, and has a membership of the user that its last mark lacks.
    Behind { is_join: bool, failure: JobError },
    /// A loss may have taken the user's join.
    MayHaveLost(JobError),
    /// A member has no sign of the user, and no proof that the state lacks it.
    Unproven,
}

impl Users {
    /// Every room in which a user has or has had a membership, in the order of their IDs.
    pub async fn rooms_of(&self, user: &str) -> Result<Vec<UserRoom>, JobError> {
        let following = self.settled(Some(user)).await?;
        let (doubts, mut rooms) = (self.doubts(user).await?, following.index.rooms_of(user));
        for (room_id, doubt) in doubts {
            match doubt {
                Doubt::Joining => {
                    rooms.retain(|it| it.room_id != room_id);
                    let reason = self.host.still_fetching(&room_id);
                    rooms.push(UserRoom::unavailable(room_id, reason));
                }
                Doubt::Behind { failure, .. } | Doubt::MayHaveLost(failure) => return Err(failure),
                Doubt::Unproven => {}
            }
        }
        rooms.sort_by(|one, other| one.room_id.cmp(&other.room_id));
        Ok(rooms)
    }

    /// Refuses an answer that would pass for all of a user's rooms, while a loss may have taken one that nothing names.
    pub fn require_every_room(&self) -> Result<(), JobError> {
        match self.host.may_have_had_other_rooms() {
            true => Err(JobError::unavailable(
                "this server has lost its disk and its notes, and may have had rooms that no replica knows. \
                 Its operator ends this wait by `roomstate accept-loss`",
            )),
            false => Ok(()),
        }
    }

    /// The rooms that a user has joined, for an answer that cannot name those that are [not covered](Self::not_covered).
    pub async fn all_joined_rooms(&self, user: &str) -> Result<Vec<RoomId>, JobError> {
        self.require_every_room()?;
        let following = self.following().await?;
        for room_id in self.host.member_rooms() {
            if self.is_restored(&room_id) && following.may_lack(&room_id, user) {
                self.room_of(user, &room_id).await?;
            }
        }
        let rooms = self.rooms_of(user).await?.into_iter();
        Ok(rooms.filter(|it| it.membership() == Membership::Join).map(|it| it.room_id).collect())
    }

    /// A user's place in one room, with all that the room has committed so far. If this server cannot
    /// tell, that is an error with a retry hint. A stranger is told nothing of the room's troubles.
    pub async fn room_of(
        &self,
        user: &str,
        room_id: &RoomId,
    ) -> Result<Option<UserRoom>, JobError> {
        let following = self.following().await?;
        let is_joined = |it: &Option<UserRoom>| it.as_ref().is_some_and(UserRoom::is_joined);
        // This comes first, since a join that is no longer on its way is in the mark that follows.
        let is_joining = !is_joined(&following.index.room_of(user, room_id))
            && self.is_joining(user, room_id).await?;
        let look = async || {
            let settled = following.settle_for(room_id, Some(user)).await;
            let room = following.index.room_of(user, room_id);
            let Err(failure) = settled else { return Ok(room) };
            let is_concerned = room.as_ref().is_some_and(|it| it.entry.has_been_joined())
                || self.is_restored(room_id)
                || !matches!(
                    self.doubt_after(following, (user, room_id), &failure).await?,
                    None | Some(Doubt::Unproven)
                );
            if is_concerned { Err(failure) } else { Ok(room) }
        };
        let room = look().await?;
        if is_joined(&room) {
            return Ok(room);
        }
        if is_joining || self.is_joining(user, room_id).await? {
            return Err(self.host.still_fetching(room_id));
        }
        match self.host.member(room_id) {
            Some(member) if member.has_join_of(user).await? => {
                member.until_events_are_fed(user).await;
                let room = Some(look().await?).filter(is_joined);
                room.ok_or_else(|| MemberError::LacksOwnEvent.into())
            }
            _ => Ok(room),
        }
    }

    /// Refuses a user who has never been in a room.
    pub async fn require_has_been_joined(
        &self,
        user: &str,
        room_id: &RoomId,
    ) -> Result<(), JobError> {
        let has_been = |room: Option<UserRoom>| room.is_some_and(|it| it.entry.has_been_joined());
        // Once true it stays true, so a busy room's next mark need not be waited for.
        let known = self.following().await?.index.room_of(user, room_id);
        if !known.as_ref().is_some_and(UserRoom::is_joined)
            && self.is_joining(user, room_id).await?
        {
            return Err(self.host.still_fetching(room_id));
        }
        let mut is_known = has_been(known);
        if let Some(member) = self.host.member(room_id).filter(|_| !is_known) {
            is_known = member.has_join_of(user).await?;
        }
        (is_known || has_been(self.room_of(user, room_id).await?))
            .then_some(())
            .ok_or_else(not_in_room)
    }

    /// The rooms in which this server cannot tell at present whether a user is.
    pub async fn not_covered(&self, user: &str) -> Result<Vec<RoomId>, JobError> {
        Ok(self.doubts(user).await?.into_iter().map(|it| it.0).collect())
    }

    /// Whether a user has ever joined, knocked on or left a room that this server has held.
    pub async fn has_acted(&self, user: &str) -> Result<bool, JobError> {
        let following = self.settled(None).await?;
        for room in following.unread_rooms().iter().filter_map(|it| self.rooms.get(it)) {
            let user = user.to_owned();
            let search = move |room: &mut LiveRoom| {
                Ok(memberships_of(room, &user, 0).into_iter().any(|it| room.sender_at(it) == user))
            };
            if room.run(Priority::Live, search).await? {
                return Ok(true);
            }
        }
        Ok(following.index.rooms_of(user).iter().any(|it| it.entry.has_acted))
    }

    /// All rooms about which the index may be wrong for a user. Ask before reading the index.
    pub(super) async fn doubts(&self, user: &str) -> Result<Vec<(RoomId, Doubt)>, JobError> {
        let (following, mut doubts) = (self.following().await?, Vec::new());
        let losses = self.rooms.context().losses.outstanding().into_iter();
        let lossy = BTreeSet::from_iter(losses.flat_map(|it| it.room_id));
        let mut rooms = BTreeSet::from_iter(following.unread_rooms());
        rooms.extend(lossy.iter().cloned().chain(self.host.unfinished_joins(user)));
        rooms
            .extend(self.host.member_rooms().into_iter().filter(|it| following.may_lack(it, user)));
        rooms.extend(following.rooms_with_waiting());
        for room_id in rooms {
            let known = || following.index.room_of(user, &room_id);
            let is_joined = || known().is_some_and(|it| it.is_joined());
            let doubt = if !is_joined() && self.is_joining(user, &room_id).await? {
                Some(Doubt::Joining)
            } else if !is_joined() && lossy.contains(&room_id) {
                let refusal = "a room has a known loss: see `roomstate status`";
                Some(Doubt::MayHaveLost(JobError::unavailable(refusal)))
            } else if let Some(failure) = following.failure_of(&room_id) {
                self.doubt_after(following, (user, &room_id), &failure).await?
            } else {
                following.may_lack(&room_id, user).then_some(Doubt::Unproven)
            };
            doubts.extend(doubt.map(|it| (room_id, it)));
        }
        Ok(doubts)
    }

    /// The index, once each room has been looked at as it is now.
    async fn settled(&self, user: Option<&str>) -> Result<&Following, JobError> {
        self.host.require_room_list()?;
        let following = self.following().await?;
        let rooms = following.worth_settling(following.room_ids());
        let settling = join_all(rooms.iter().map(|room_id| following.settle_for(room_id, user)));
        let refusal = |_| JobError::unavailable("this server is still reading its rooms");
        timeout(PATIENCE_FOR_ALL_ROOMS, settling).await.map(|_| following).map_err(refusal)
    }

    /// Whether only a member's witnesses can tell who is in its room, whatever loss the operator has accepted.
    fn is_restored(&self, room_id: &RoomId) -> bool {
        self.host.member(room_id).is_some_and(|it| it.is_in_charge() && it.is_restored())
    }

    /// Whether this server has signed a join for a user that its copy of the room has not resolved.
    async fn is_joining(&self, user: &str, room_id: &RoomId) -> Result<bool, JobError> {
        if self.host.awaits_join(room_id.clone(), user.into()).await? {
            return Ok(true);
        }
        let room = self.rooms.get(room_id).filter(|it| it.summary().waiting > 0);
        let is_members = self.host.member(room_id).is_some_and(|it| it.is_in_charge());
        let Some(room) = room.filter(|_| !is_members) else { return Ok(false) };
        let user = user.to_owned();
        let given_up = SavedJoin::withdrawn_ts(&self.rooms.context().records, room_id).await?;
        room.run_admitted(Priority::Live, move |room| room.has_waiting_join_of(&user, given_up))
            .await
    }

    /// What it means for a user that a room could not be marked.
    async fn doubt_after(
        &self,
        following: &Following,
        (user, room_id): (&str, &RoomId),
        failure: &JobError,
    ) -> Result<Option<Doubt>, JobError> {
        let (known, failure) = (following.index.room_of(user, room_id), failure.clone());
        let is_joined = known.as_ref().is_some_and(UserRoom::is_joined);
        let member = self.host.member(room_id).filter(Member::is_in_charge);
        let newer = match (&member, self.rooms.get(room_id)) {
            (Some(member), _) if member.may_have_lost_users() => {
                return Ok(Some(
                    match is_joined || unmarked_on_member(member, user, false).await? == Some(true)
                    {
                        true => Doubt::Behind { is_join: true, failure },
                        false => Doubt::MayHaveLost(failure),
                    },
                ));
            }
            (Some(member), _) => unmarked_on_member(member, user, is_joined).await?,
            (None, Some(room)) if !room.is_closed() => {
                unmarked_in_log(following, &room, user).await?
            }
            (None, _) => None,
        };
        let may_lack = following.may_lack(room_id, user);
        Ok(match newer {
            Some(is_join) => Some(Doubt::Behind { is_join, failure }),
            None if may_lack && known.is_some_and(|it| it.membership() == Membership::Leave) => {
                Some(Doubt::Behind { is_join: false, failure })
            }
            None => may_lack.then_some(Doubt::Unproven),
        })
    }
}

/// If a member has made a membership for a user that the index lacks, whether that is a join.
async fn unmarked_on_member(
    member: &Member,
    user: &str,
    is_joined: bool,
) -> Result<Option<bool>, JobError> {
    let mut own = member.unconfirmed_events().into_iter();
    Ok(match own.rfind(|it| it.event_type() == MEMBER && it.state_key() == Some(user)) {
        Some(event) => Some(membership_of(&event).as_deref() == Some("join")),
        None if is_joined => None,
        None => member.users_with_joins().await?.iter().any(|it| it == user).then_some(true),
    })
}

/// If a room's log has a membership of a user beyond the room's last mark, whether the newest is a join.
async fn unmarked_in_log(
    following: &Following,
    room: &RoomHandle,
    user: &str,
) -> Result<Option<bool>, JobError> {
    let (mark, user) = (following.index.latest_mark(room.room_id()), user.to_owned());
    let search = move |room: &mut LiveRoom| {
        let marked = mark.as_ref().map(|it| &it.extent).filter(|it| {
            it.fed.is_none()
                && it.end <= room.len()
                && fingerprint(room, Position::new(it.end)) == it.print
        });
        let newest = memberships_of(room, &user, marked.map_or(0, |it| it.end)).pop();
        Ok(newest.map(|it| room.membership_at(it) == Some(roomstate_room::Membership::Join)))
    };
    room.run_admitted(Priority::Live, search).await
}

/// A user's accepted memberships from a position on, the oldest first.
fn memberships_of(room: &mut LiveRoom, user: &str, first: usize) -> Vec<Position> {
    let mut events = room.positions_of(MEMBER, user, Position::new(first)..room.end());
    events.retain(|&it| room.verdict_at(it).is_ok());
    events
}
