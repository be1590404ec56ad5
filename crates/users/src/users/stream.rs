//! One stream for all of a user's rooms.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use roomstate_event::RoomId;
use roomstate_node::JobError;
use roomstate_node::invite::Stripped;
use roomstate_node::member::Member;
use roomstate_protocol::Timers;
use tokio::time::{Instant, sleep_until, timeout};

use super::Users;
use super::place::Doubt;
use crate::allowance::Allowance;
use crate::events::read_entries;
use crate::following::Following;
use crate::host::{Status, reason_of};
use crate::index::{Change, Index, Membership, UserRoom};
use crate::mark::Mark;
use crate::span::{Known, Span, SpanOptions};
use crate::token::SyncToken;
use crate::view::member_key;
use crate::visibility::seen_by;

/// How long a request waits for a room that has changed since its last mark. The rest comes with the next.
const PATIENCE: Duration = Duration::from_secs(1);
const ROOMS_READ_AT_ONCE: usize = 16;
const MAX_FAILURES: usize = 3;

/// What is new for a user.
pub struct News {
    /// Where to go on from.
    pub next: SyncToken,
    /// The rooms in which something has happened.
    pub rooms: Vec<RoomNews>,
    /// The user's [turn](Users::turn_of), to be kept for as long as the answer is in memory.
    pub turn: Option<tokio::sync::OwnedSemaphorePermit>,
}

/// What is new for a user in one room.
pub struct RoomNews {
    /// The room.
    pub room_id: RoomId,
    /// The user's membership now.
    pub membership: Membership,
    /// Whether a stay or an invite of the user's has ended since the token.
    pub has_left: bool,
    /// The events and the state. An invited user has none, and nor has a room that is unavailable.
    pub span: Option<Arc<Span>>,
    /// What an invited user is told about the room, ending with the invite.
    pub preview: Vec<Stripped>,
    /// How far the room can be relied on, if the user does not know that yet.
    pub status: Option<Status>,
}

/// Where a user is in the stream.
#[derive(Clone, Copy, PartialEq)]
enum Since {
    Start,
    Serial(u64),
    /// The user has a token of a stream that has been lost.
    Unknown,
}

impl Since {
    fn serial(self) -> Option<u64> {
        if let Self::Serial(serial) = self { Some(serial) } else { None }
    }
}

impl Users {
    /// What has happened after a token in those of a user's rooms that are `wanted`. If that is nothing, it waits
    /// until the deadline. Without a token, it gives each room as it is now.
    pub async fn news(
        &self,
        user: &str,
        (token, deadline): (Option<SyncToken>, Instant),
        options: &SpanOptions,
        wanted: impl Fn(&UserRoom) -> bool,
    ) -> Result<News, JobError> {
        self.host.require_room_list()?;
        if token.is_none() {
            self.require_every_room()?;
        }
        let following = self.following().await?;
        let index = &following.index;
        let (point, named) = token.map(|it| (it.point, it.rooms)).unzip();
        let mut since = point
            .map_or(Since::Start, |it| index.serial_of(it).map_or(Since::Unknown, Since::Serial));
        let follows_loss = since == Since::Unknown || point.is_some_and(|it| it.follows_loss);
        self.settle_rooms_of(following, user, since).await;
        let (unlisted, undecided) = match since {
            Since::Serial(_) if !follows_loss => Default::default(),
            _ => self.unlisted_rooms(index, user, since, named.unwrap_or_default()).await?,
        };
        let (mut changes, mut failures) = (index.watch(user), 0);
        loop {
            changes.mark_unchanged();
            let turn = self.turn_of(user).await?;
            let (mut next, mut rooms) =
                index.changed_since(user, since.serial().filter(|_| !options.whole_state));
            next.point.follows_loss = follows_loss;
            next.rooms.retain(|it| !undecided.contains(&it.0));
            next.rooms.splice(..0, undecided.iter().map(|it| (it.clone(), false)));
            rooms.retain(|it| !it.entry.is_blank());
            for room in &unlisted {
                if !rooms.iter().any(|it| it.room_id == room.room_id) {
                    rooms.push(room.clone());
                }
            }
            rooms.retain(&wanted);
            let allowance = Allowance::new(options.max_bytes);
            let reads = Vec::from_iter(rooms.iter().map(|it| {
                // The stream has never had a room that is not listed.
                let is_unlisted = it.entry.is_blank() && since != Since::Start;
                let since = if is_unlisted { Since::Unknown } else { since };
                self.read_or_skip(index, user, it, (since, follows_loss), (options, &allowance))
            }));
            let outcomes: Vec<_> = stream::iter(reads).buffered(ROOMS_READ_AT_ONCE).collect().await;
            let Some(rooms) = outcomes.into_iter().collect::<Result<Option<Vec<_>>, _>>()? else {
                // The token must come after the marks that say so.
                failures += 1;
                match failures < MAX_FAILURES {
                    true => continue,
                    false => return Err(JobError::unavailable("one of the rooms cannot be read")),
                }
            };
            let rooms = Vec::from_iter(rooms.into_iter().flatten());
            if !rooms.is_empty() || since.serial().is_none() || options.whole_state {
                return Ok(News { next, rooms, turn: Some(turn) });
            }
            drop(turn);
            since = Since::Serial(next.point.serial);
            tokio::select! {
                Ok(()) = changes.changed() => {}
                () = sleep_until(deadline) => return Ok(News { next, rooms, turn: None }),
                () = self.rooms.context().stop.requested() => return Ok(News { next, rooms, turn: None }),
            }
        }
    }

    /// Lets a user see what that user has just done. A first answer should have all rooms, too.
    async fn settle_rooms_of(&self, following: &Following, user: &str, since: Since) {
        if since.serial().is_none() {
            let members =
                self.host.member_rooms().into_iter().filter_map(|it| self.host.member(&it));
            let recovering = members.filter(Member::may_have_lost_users).map(async |member| {
                member.until_recovered().await;
                following.settle(member.room_id()).await
            });
            let _ =
                timeout(Timers::DEFAULT.feed.member_stale, join_all(Vec::from_iter(recovering)))
                    .await;
        }
        let rooms = match since {
            Since::Serial(_) => following.index.room_ids_of(user),
            _ => following.room_ids(),
        };
        let rooms = following.worth_settling(rooms);
        let settling = rooms.iter().map(|it| following.settle_for(it, Some(user)));
        let _ = timeout(PATIENCE, join_all(settling)).await;
    }

    /// A first answer is a list of the user's rooms. So it names those that the index lacks as unavailable.
    /// It also takes back the rooms that are `named` by a token of a lost stream, and that have no sign of the user.
    /// The second list has those that cannot be taken back yet. The next token names them again.
    async fn unlisted_rooms(
        &self,
        index: &Index,
        user: &str,
        since: Since,
        mut named: Vec<(RoomId, bool)>,
    ) -> Result<(Vec<UserRoom>, Vec<RoomId>), JobError> {
        let (mut rooms, mut undecided, is_first) = (vec![], vec![], since.serial().is_none());
        let is_unknown = |id: &RoomId| index.room_of(user, id).is_none_or(|it| it.entry.is_blank());
        named.retain(|(id, is_invite)| is_first || !is_invite && is_unknown(id));
        if !is_first && named.is_empty() {
            return Ok((rooms, undecided));
        }
        if !named.is_empty() {
            let open = self.host.invites().await;
            named.retain(|(id, _)| !open.iter().any(|it| it.user_id == user && it.room_id == *id));
        }
        for (room_id, doubt) in self.doubts(user).await? {
            // A stranger's token can name any room, and must not tell which one is in trouble.
            let is_in_doubt = |(id, is_invite): &mut (RoomId, bool)| match doubt {
                Doubt::Joining | Doubt::Behind { .. } => *id == room_id,
                Doubt::MayHaveLost(_) | Doubt::Unproven => !*is_invite,
            };
            undecided.extend(named.extract_if(.., is_in_doubt).filter(|it| !it.1).map(|it| it.0));
            // The stream gives any other room once it is here, and could not take back one that never comes.
            // A refusal would keep every user from all other rooms.
            if let Doubt::Behind { is_join: true, failure } = doubt
                && is_first
            {
                rooms.push(UserRoom::unavailable(room_id, failure));
            }
        }
        if self.host.may_have_had_other_rooms() {
            let reason = "this server may have lost that room: see `roomstate status`";
            for (room_id, _) in named.extract_if(.., |(_, is_invite)| !*is_invite) {
                let room = UserRoom::unavailable(room_id.clone(), JobError::unavailable(reason));
                rooms.extend(is_first.then_some(room));
                undecided.push(room_id);
            }
        }
        undecided.retain(is_unknown);
        rooms.extend(named.into_iter().map(|it| UserRoom::forgotten(it.0)));
        Ok((rooms, undecided))
    }

    /// A room's news, if it has any. One room that cannot be read must not hold up the others, so it is
    /// marked as skipped, and the outcome is `None`. Whoever passes that mark gets the room anew later.
    async fn read_or_skip(
        &self,
        index: &Index,
        user: &str,
        room: &UserRoom,
        since: (Since, bool),
        options: (&SpanOptions, &Allowance),
    ) -> Result<Option<Option<RoomNews>>, JobError> {
        match self.read(index, user, room, since, options).await {
            Ok(news) => Ok(Some(news)),
            Err(_) if self.has_become_resident(room).await? => Ok(None),
            Err(error) => self.skip(&room.room_id, reason_of(error)).await.map(|()| None),
        }
    }

    /// Has all who follow a room get it anew, since one of them has been kept from a part of it.
    pub async fn give_anew(&self, room_id: &RoomId) -> Result<(), JobError> {
        self.skip(room_id, "the room is being read again".into()).await?;
        let _ = self.following().await?.settle(room_id).await;
        Ok(())
    }

    async fn skip(&self, room_id: &RoomId, reason: String) -> Result<(), JobError> {
        let following = self.following().await?;
        let change = Change::Unavailable { room_id: room_id.clone(), reason, is_skipped: true };
        following.index.save(change).await?;
        following.note_outdated(room_id);
        Ok(())
    }

    /// Whether a member's mark has been followed by a resident's.
    async fn has_become_resident(&self, room: &UserRoom) -> Result<bool, JobError> {
        let is_members = |mark: Option<Arc<Mark>>| mark.is_some_and(|it| it.extent.fed.is_some());
        if !is_members(room.mark.clone())
            || self.host.member(&room.room_id).is_none_or(|it| it.is_in_charge())
        {
            return Ok(false);
        }
        let following = self.following().await?;
        let _ = following.settle(&room.room_id).await;
        Ok(!is_members(following.index.latest_mark(&room.room_id)))
    }

    async fn read(
        &self,
        index: &Index,
        user: &str,
        room @ UserRoom { room_id, entry, mark }: &UserRoom,
        (since, follows_loss): (Since, bool),
        wishes @ (options, allowance): (&SpanOptions, &Allowance),
    ) -> Result<Option<RoomNews>, JobError> {
        let (membership, is_new) = (entry.membership(), Some(entry.changed) > since.serial());
        let mut news = RoomNews {
            room_id: room_id.clone(),
            membership,
            has_left: since != Since::Start && entry.left.max(entry.invite_ended) > since.serial(),
            span: None,
            preview: Vec::new(),
            status: None,
        };
        let stayed = since.serial().filter(|&it| entry.was_joined_at(it));
        // Whoever returns has the state of its last stay, or of its token if that is older.
        let last_stay = since.serial().zip(entry.left_before).map(|(at, left)| at.min(left - 1));
        let kept = match stayed.or(last_stay) {
            Some(serial) => index.mark_at(room_id, serial).await?,
            None => None,
        };
        let earlier = kept.clone().filter(|it| it.1 && stayed.is_some()).map(|it| it.0);
        let known_status = earlier.as_ref().filter(|_| !options.whole_state).map(|it| &it.status);
        news.status = room.status().filter(|&it| known_status != Some(it)).cloned();
        let earlier = earlier.filter(|it| !it.is_skipped);
        let has_stayed =
            |serial| entry.stays > 1 || entry.has_been_joined() && entry.joined <= serial;
        let has_had_events = follows_loss || since.serial().is_some_and(has_stayed);
        let known = match (&earlier, kept.filter(|it| !it.0.is_skipped)) {
            (Some(earlier), _) => Known::Exactly(earlier.extent.clone()),
            (None, Some((older, _))) => Known::AtLeast(older.extent.clone()),
            (None, None) if has_had_events => Known::Something,
            (None, None) => Known::Nothing,
        };
        match (membership, mark.as_ref().filter(|it| !it.is_skipped)) {
            (Membership::Join, Some(mark)) => {
                let source = self.sources.of(room_id)?;
                let shared = match earlier.as_ref().filter(|_| !options.whole_state) {
                    Some(earlier) if earlier.extent == mark.extent => {
                        return Ok(news.status.is_some().then_some(news));
                    }
                    Some(earlier) => Some(self.spans.get(&source, [earlier, mark], options).await?),
                    None => None,
                };
                let span = match shared.filter(|_| !allowance.is_spent()) {
                    Some(span) if span.suits(&source, user).await? => {
                        allowance.spend(span.size_bytes());
                        span
                    }
                    _ => {
                        if earlier.is_none() || options.whole_state {
                            source.require_in_reach().await?;
                        }
                        Arc::new(
                            Span::read(&source, (known, mark.extent.clone()), wishes, Some(user))
                                .await?,
                        )
                    }
                };
                news.span = Some(span).filter(|it| !it.is_empty());
            }
            (Membership::Join, None) => {}
            (Membership::Invite, mark) => match self.preview(room, mark).await? {
                Some(preview) => news.preview = preview,
                None => return Ok(None),
            },
            _ if !is_new => return Ok(None),
            (_, Some(mark)) if entry.shown().1.is_some() => {
                let has_news = Some(entry.left.unwrap_or_default()) > since.serial();
                let may_repeat = follows_loss && earlier.is_none();
                let marks = (known, mark.clone());
                let mut span =
                    self.last_span(user, room_id, marks, has_news.then_some(wishes)).await?;
                // An invite may have taken the place of the last stay's end.
                span.is_limited |=
                    may_repeat || (span.is_whole_state || !has_news) && has_had_events;
                news.span = Some(Arc::new(span));
            }
            // The end of the last stay cannot be read, so the user is told that something is missing.
            _ if entry.left > since.serial() => news.span = Some(Span::missing().into()),
            _ => {}
        }
        let has_news =
            membership != Membership::Join || news.span.is_some() || news.status.is_some();
        Ok(has_news.then_some(news))
    }

    /// What a user who is not joined is told: with `options` the end of the last stay, and in any case the own membership.
    async fn last_span(
        &self,
        user: &str,
        room_id: &RoomId,
        (from, mark): (Known, Arc<Mark>),
        options: Option<(&SpanOptions, &Allowance)>,
    ) -> Result<Span, JobError> {
        let (source, name, latest) = (self.sources.of(room_id)?, user.to_owned(), mark.clone());
        let own_key = member_key(user);
        let seen = source
            .run(move |view| async move { seen_by(view, &latest.extent, &name).await }.boxed());
        let mut span = match seen.await?.zip(options) {
            Some((to, options)) => {
                Span::read(&source, (from.clone(), to), options, Some(user)).await?
            }
            None => Span::default(),
        };
        let own = read_entries(&source, &mark.extent, vec![own_key]).await?.pop();
        if let Some(mut own) =
            own.filter(|own| span.timeline.iter().all(|it| it.pdu.id() != own.pdu.id()))
        {
            (own.is_in_force, own.redacted_because) =
                (true, own.redacted_because.map(|it| it.redacted()));
            let is_given = matches!(from, Known::Exactly(it) if it.fed.is_none() && own.position < it.end)
                && mark.extent.fed.is_none();
            span.state.retain(|it| {
                it.pdu.state_key() != Some(user) || it.pdu.event_type() != own.pdu.event_type()
            });
            span.timeline.extend((!is_given).then(|| own.clone()));
            span.state.push(own);
        }
        Ok(span)
    }

    /// An invite in a room that is skipped has none. It is given once that room can be read.
    async fn preview(
        &self,
        UserRoom { room_id, entry, .. }: &UserRoom,
        mark: Option<&Arc<Mark>>,
    ) -> Result<Option<Vec<Stripped>>, JobError> {
        match (&entry.invite, entry.held.filter(|_| mark.is_some())) {
            (Some(invite), held)
                if !invite.is_in_room || held.is_none_or(|it| it.1 != invite.event_id) =>
            {
                Ok(Some(invite.preview()))
            }
            (_, Some((_, invite))) => {
                self.sources.of(room_id)?.run(move |view| view.preview(invite)).await.map(Some)
            }
            (_, None) => Ok(None),
        }
    }
}
