//! Joins that another server has taken, and that this server's own copy of the room lacks.
//!
//! Such a user is in the room, whatever that copy says. It may be the copy from before a leave.

use std::sync::Arc;

use futures::future::join_all;
use roomstate_event::{EventId, Pdu, RoomId, ServerName};
use roomstate_federation::ClientError;
use roomstate_protocol::Timers;
use tokio::time::timeout;

use super::{JoinError, JoinStatus, Joins, MAX_CONTACTS, PlainJoins, SavedJoin, Stage};
use super::{client, refusals, saved};
use crate::rooms::remaining_without_us;
use crate::{JobError, LiveRoom, Priority};

/// How many of a user's joins of one room are remembered that were signed and never verified.
const MAX_UNVERIFIED: usize = 4;

impl Joins {
    /// The refusal of a request that needs such a join. It says what holds an unverified one up.
    pub fn still_fetching(&self, room_id: &RoomId) -> JobError {
        let status = self.unfinished(room_id).filter(|it| it.stage == Stage::Unverified);
        let advice = status.and_then(|it| it.advice).map(|it| format!(". So far {it}"));
        let advice = advice.unwrap_or_default();
        JobError::unavailable(format!(
            "this server has joined that room, and is still fetching it{advice}"
        ))
    }

    /// Whether a user's join of a room is taken, and neither a membership nor the room has it.
    pub async fn is_pending_for(&self, room_id: &RoomId, user: &str) -> Result<bool, JobError> {
        Ok(self.pending(room_id, |it| it.user == user).await?.is_some())
    }

    /// Such a join, if a server that speaks only Matrix has taken it, with the servers that could take a leave.
    /// The room's history may never come.
    pub async fn awaiting_history(
        &self,
        room_id: &RoomId,
        user: &str,
    ) -> Result<Option<(EventId, Vec<ServerName>)>, JobError> {
        let matters = |it: &JoinStatus| it.user == user && it.stage == Stage::Unverified;
        let saved =
            self.pending(room_id, matters).await?.and_then(|()| self.get(room_id).ok()?.saved());
        Ok(saved.map(|it| (it.status.event_id, [vec![it.status.sender], it.residents].concat())))
    }

    /// Gives such a join up, since its user has left. If it has taken the place of another user's, that goes on again.
    pub async fn note_left_before_history(
        self: &Arc<Self>,
        plain: Arc<dyn PlainJoins>,
        room_id: &RoomId,
        user: &str,
    ) -> Result<(), JoinError> {
        let Ok(join) = self.get(room_id) else { return Ok(()) };
        let is_users = |it: &SavedJoin| it.status.user == user;
        if join.read(|it| it.replaced.iter().any(is_users)) == Some(true) {
            join.save(|saved| saved.replaced.retain(|it| !is_users(it))).await?;
        }
        if self.awaiting_history(room_id, user).await?.is_none() {
            return Ok(());
        }
        let mut replaced = join.read(|it| it.replaced.clone()).unwrap_or_default();
        let Some(mut earlier) = replaced.pop() else { return self.forget(room_id).await };
        earlier.replaced = replaced;
        earlier.holders = join.read(|it| it.holders.clone()).unwrap_or_default();
        let _no_other_join = self.deleting.write().await;
        if !self.latest(room_id).is_ok_and(|it| Arc::ptr_eq(&it, &join)) {
            return Err(JobError::unavailable("another join of that room is under way").into());
        }
        join.update(|it| it.status.error = Some("the user has left".into()));
        join.ended.cancel();
        self.take_up(plain, earlier.clone());
        Ok(self.parts.records.run(move |records| earlier.store(records)).await?)
    }

    /// Whether the user of an unverified join is still in the room, unless the server that took it says otherwise.
    /// That server gives a removed one no history, so nothing else would tell.
    pub(super) async fn may_still_stand(&self, saved: &SavedJoin) -> Result<bool, JobError> {
        let (join, _) = saved.events()?;
        let asking = client::cited_by_leave(&self.parts.client, &saved.status.sender, &join);
        Ok(match timeout(Timers::DEFAULT.feed.member_stale, asking).await {
            Ok(Ok(cited)) => cited.auth_events.contains(&join.id()),
            Ok(Err(ClientError::Refused(refusal))) => refusal.status != 403,
            _ => true,
        })
    }

    /// The rooms in which a user's join may be pending.
    pub fn unfinished_by(&self, user: &str) -> Vec<RoomId> {
        let own = self.all().into_iter().filter(|it| it.user == user).map(|it| it.room_id.clone());
        own.filter(|it| self.unfinished(it).is_some()).collect()
    }

    /// Refuses while this server's copy of a room still has it out, although its new join is verified.
    pub async fn require_not_returning(&self, room_id: &RoomId) -> Result<(), JobError> {
        let pending = self.pending(room_id, |it| it.stage > Stage::Unverified).await?;
        let Some(room) = pending.and(self.rooms.get(room_id)) else { return Ok(()) };
        let remaining = room.run(Priority::Live, remaining_without_us).await?;
        remaining.is_empty().then_some(()).ok_or_else(|| self.still_fetching(room_id))
    }

    /// The servers through which a user leaves, if a join of its was signed and never verified. A resident may
    /// have taken that, and this server would not know.
    pub async fn takers_of_unverified(
        &self,
        room_id: &RoomId,
        user: &str,
    ) -> Result<Vec<ServerName>, JobError> {
        let is_in = self.members.taking_part(room_id).is_some()
            || self.rooms.get(room_id).is_some() && self.left_room(room_id).await?.is_none();
        if is_in || !self.has_unverified(room_id, user).await? {
            return Ok(Vec::new());
        }
        let earlier = self.get(room_id).ok().and_then(|it| it.saved()).ok_or_else(|| {
            JobError::unavailable("a join of that user may have been taken: finish it, or leave `via` a server in the room")
        })?;
        Ok(earlier.residents.into_iter().rev().take(MAX_CONTACTS).collect())
    }

    /// Whether a join of a user's was signed and never verified.
    pub async fn has_unverified(&self, room_id: &RoomId, user: &str) -> Result<bool, JobError> {
        Ok(!self.unverified_of(room_id, user).await?.is_empty())
    }

    /// All such joins.
    pub async fn unverified_of(
        &self,
        room_id: &RoomId,
        user: &str,
    ) -> Result<Vec<EventId>, JobError> {
        Ok(saved::signed_joins(&self.parts.records, room_id, user)
            .await?
            .iter()
            .map(Pdu::id)
            .collect())
    }

    /// The join to hand to a Matrix server, on whose template `new` is signed. If that cites an earlier one of
    /// those, the server has taken that, and gets it again. Otherwise `new` becomes one of them, durably.
    pub async fn join_to_hand_over(&self, new: Pdu) -> Result<Pdu, JobError> {
        let (room_id, user) = (&new.room_id().into(), new.sender());
        let mut joins = saved::signed_joins(&self.parts.records, room_id, user).await?;
        if let Some(taken) = joins.iter().find(|it| new.auth_events().contains(&it.id())) {
            return Ok(taken.clone());
        }
        joins.push(new.clone());
        joins.drain(..joins.len().saturating_sub(MAX_UNVERIFIED));
        saved::set_signed_joins(&self.parts.records, room_id, user, joins).await?;
        Ok(new)
    }

    /// Has nothing go on with some of them, since a leave is to end them. The next request signs a new one.
    pub async fn give_up_unverified(
        &self,
        room_id: &RoomId,
        user: &str,
        ids: &[EventId],
    ) -> Result<(), JobError> {
        let joins = saved::signed_joins(&self.parts.records, room_id, user).await?;
        let (ended, kept): (Vec<_>, _) = joins.into_iter().partition(|it| ids.contains(&it.id()));
        if !ended.is_empty() {
            saved::set_signed_joins(&self.parts.records, room_id, user, kept).await?;
        }
        Ok(())
    }

    /// Whether one of some contacts has such a join and its user in the room, unless some cannot tell.
    /// The first that answers decides, since a later one may not have heard of a kick.
    pub async fn is_unverified_taken(
        &self,
        room_id: &RoomId,
        user: &str,
        via: &[ServerName],
    ) -> Option<bool> {
        let joins = saved::signed_joins(&self.parts.records, room_id, user).await.ok()?;
        let ask_all = |join| {
            join_all(
                via.iter()
                    .map(move |name| refusals::ask_any_server(&self.parts.client, name, join)),
            )
        };
        let answers = join_all(Vec::from_iter(joins.iter().map(ask_all))).await;
        let is_taken =
            answers.iter().any(|it| it.iter().find_map(|it| it.as_ref().ok()) == Some(&true));
        (is_taken || answers.iter().flatten().all(Result::is_ok)).then_some(is_taken)
    }

    fn unfinished(&self, room_id: &RoomId) -> Option<JoinStatus> {
        let join = self.get(room_id).ok().filter(|_| self.members.taking_part(room_id).is_none());
        let stands = |it: &JoinStatus| it.error.is_none() && it.withdrawn.is_none();
        join?.status().filter(|it| it.stage < Stage::Resident && stands(it))
    }

    async fn pending(
        &self,
        room_id: &RoomId,
        matters: impl Fn(&JoinStatus) -> bool,
    ) -> Result<Option<()>, JobError> {
        let Some(join) = self.unfinished(room_id).filter(matters).map(|it| it.event_id) else {
            return Ok(None);
        };
        if self.members.get(room_id).is_some_and(|it| it.join() == join) {
            return Ok(None);
        }
        let room = self.rooms.get(room_id).filter(|it| it.summary().standing.is_serving());
        let Some(room) = room else { return Ok(Some(())) };
        let lacks = move |room: &mut LiveRoom| Ok(room.position(&join).is_none().then_some(()));
        room.run(Priority::Live, lacks).await
    }
}
