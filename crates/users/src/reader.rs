//! One user's way into one room.

use std::sync::Arc;

use futures::FutureExt;
use futures::stream::BoxStream;
use roomstate_event::{EventId, Pdu};
use roomstate_node::member::Member;
use roomstate_node::{JobError, MEMBER};

use crate::events::{
    EventFilter, MAX_TIMELINE_BYTES, ShownEvent, read_entries, read_state, slices_of, timeline_of,
};
use crate::extent::{Extent, MAX_SEARCHED};
use crate::index::Index;
use crate::mark::Mark;
use crate::token::{PageToken, Place};
use crate::unfed::Unfed;
use crate::view::{Goal, Hole, Part, Source, View, member_key, unanswered};
use crate::visibility::seen_by;

/// How many events a page reads at once. It ends only between two such steps, so its size may pass its limit by that much.
const PAGED_AT_ONCE: usize = 16;

/// A state's entries, in slices that are read as they are taken.
pub type Entries = BoxStream<'static, Result<Vec<ShownEvent>, JobError>>;

/// Gives only what its user may see. For a former member the room ends with the leave, the kick or the ban.
pub struct Reader {
    source: Source,
    index: Index,
    user: String,
    extent: Extent,
    unfed: Unfed,
}

/// Which way to page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// To older events.
    Backward,
    /// To newer events.
    Forward,
}

/// Some of a room's events.
pub struct Page {
    /// The events, in the direction of paging. There may be none although more follow.
    pub events: Vec<ShownEvent>,
    /// Where they begin.
    pub start: PageToken,
    /// Where to go on from, if there may be more.
    pub next: Option<PageToken>,
    /// About how many events were looked at.
    pub searched: usize,
}

/// The refusal for a stranger, whether or not there is such a room.
pub fn not_in_room() -> JobError {
    JobError::forbidden("you are not in that room")
}

/// What a user asks for in a page.
#[derive(Clone)]
struct PageRequest {
    from: Option<PageToken>,
    to: Option<PageToken>,
    /// What the room had at `to`, if that is a token of the stream.
    extent_at_goal: Option<Extent>,
    direction: Direction,
    limit: usize,
    filter: EventFilter,
}

impl Reader {
    pub(crate) async fn open(
        source: Source,
        index: Index,
        (mark, unfed): (Arc<Mark>, Unfed),
        user: &str,
    ) -> Result<Self, JobError> {
        let name = user.to_owned();
        let seen = source.run(move |view| {
            Box::pin(async move {
                view.require_ready()?;
                seen_by(view, &mark.extent, &name).await
            })
        });
        let extent = seen.await?.ok_or_else(not_in_room)?;
        Ok(Self { source, index, user: user.into(), extent, unfed })
    }

    /// The room as it was at a token of the stream from the user's present stay. Any other token changes nothing.
    pub async fn at(mut self, token: PageToken) -> Result<Self, JobError> {
        let (Place::Stream(token), room_id) = (token.place, self.source.room_id()) else {
            return Ok(self);
        };
        let room = self.index.room_of(&self.user, room_id).filter(|it| it.is_joined());
        let serial = self
            .index
            .serial_of(token)
            .filter(|&at| room.is_some_and(|it| it.entry.was_joined_at(at)));
        if let Some(serial) = serial
            && let Some((mark, true)) = self.index.mark_at(room_id, serial).await?
        {
            let earlier = mark.extent.clone();
            let fitting = self
                .source
                .run(|view| Box::pin(async move { Ok(view.fits(&earlier).then_some(earlier)) }));
            self.extent = fitting.await?.unwrap_or(self.extent);
        }
        Ok(self)
    }

    /// Whether this server is a member of the room, so that residents supply what is read.
    pub fn is_fetched(&self) -> bool {
        self.extent.fed.is_some()
    }

    /// Up to `limit` events from a place on, and no further than `to`. Without `from`, it begins at one end of the room.
    pub async fn page(
        &self,
        [from, to]: [Option<PageToken>; 2],
        direction: Direction,
        limit: usize,
        filter: EventFilter,
    ) -> Result<Page, JobError> {
        let has_newest =
            if direction == Direction::Forward { to.is_none() } else { from.is_none() };
        self.unfed.require_none(|it| has_newest || it.redacts().is_some())?;
        let is_forward = direction == Direction::Forward;
        let from = match from {
            Some(token) => Some(self.in_log(Some(token), is_forward).await?.0.ok_or_else(expired)?),
            None => None,
        };
        let (to, extent_at_goal) = self.in_log(to, !is_forward).await?;
        let request = PageRequest { from, to, extent_at_goal, direction, limit, filter };
        let (extent, user, former) = (self.extent.clone(), self.user.clone(), self.source.former());
        self.source
            .read_timeline(move |view| request.read(view, extent, user, former).boxed())
            .await
    }

    /// One event, or 404 if there is no such event that the user may see.
    pub async fn event(&self, id: EventId) -> Result<ShownEvent, JobError> {
        self.unfed.require_none(|it| it.redacts() == Some(id))?;
        let (extent, user) = (self.extent.clone(), self.user.clone());
        let found = self.source.read_timeline(move |view| {
            Box::pin(async move {
                view.require_fit(&extent)?;
                let mut found = Vec::from_iter(view.event(&extent, id).await?);
                // Its redaction may still be on its way, and its sender knows that it exists.
                found.iter_mut().for_each(|it| it.lacks_content &= it.pdu.sender() != user);
                timeline_of(view, (&extent, found), &EventFilter::default(), Some(&user)).await
            })
        });
        let unknown = JobError::not_found("there is no such event, or you may not see it");
        found.await?.pop().ok_or_else(|| self.unfed.or_refusal(unknown, |it| it.id() == id))
    }

    /// One entry of the state.
    pub async fn entry(&self, event_type: &str, key: &str) -> Result<Option<ShownEvent>, JobError> {
        let keys = vec![(event_type.into(), key.into())];
        let entry = read_entries(&self.source, &self.extent, keys).await?.pop();
        let id = entry.as_ref().map(|it| it.pdu.id());
        self.unfed.require_none(|it| {
            it.event_type() == event_type && it.state_key() == Some(key) && Some(it.id()) != id
                || id.is_some() && it.redacts() == id
        })?;
        Ok(entry)
    }

    /// A refusal that rests on an entry, or a 503 if an event of this server is about to replace that.
    pub fn refusal_by_entry(&self, event_type: &str, key: &str, refusal: JobError) -> JobError {
        self.unfed
            .or_refusal(refusal, |it| it.event_type() == event_type && it.state_key() == Some(key))
    }

    /// The memberships of those who have sent some events.
    pub async fn senders_of(&self, events: &[ShownEvent]) -> Result<Vec<ShownEvent>, JobError> {
        let senders = events.iter().map(|it| member_key(it.pdu.sender())).collect();
        read_entries(&self.source, &self.extent, senders).await
    }

    /// The whole state.
    pub async fn state(&self) -> Result<Entries, JobError> {
        self.entries(Part::All).await
    }

    /// The memberships in the state.
    pub async fn members(&self) -> Result<Entries, JobError> {
        self.entries(Part::Members).await
    }

    /// Who has sent an event, whether or not the user may see it.
    pub async fn sender_of(&self, id: EventId) -> Result<String, JobError> {
        let extent = self.extent.clone();
        let read = self.source.run(move |view| {
            Box::pin(async move {
                view.require_fit(&extent)?;
                view.sender_of(&extent, id).await
            })
        });
        let unknown = JobError::not_found("there is no such event");
        read.await?.ok_or_else(|| self.unfed.or_refusal(unknown, |it| it.id() == id))
    }

    async fn entries(&self, part: Part) -> Result<Entries, JobError> {
        let is_part = |it: &Pdu| matches!(part, Part::All) || it.event_type() == MEMBER;
        self.unfed
            .require_none(|it| it.state_key().is_some() && is_part(it) || it.redacts().is_some())?;
        let slices = slices_of(&self.source, &self.extent, part).await?;
        Ok(read_state(&self.source, &self.extent, slices))
    }

    /// The place in the log for which a token of the stream stands, and the room's extent there. If its mark is no
    /// longer kept, an earlier one does where that only `adds_events`. Such a token
    /// has no place if its room was skipped, since its holder may lack any earlier event.
    async fn in_log(
        &self,
        token: Option<PageToken>,
        adds_events: bool,
    ) -> Result<(Option<PageToken>, Option<Extent>), JobError> {
        let Some(PageToken { place: Place::Stream(token), .. }) = token else {
            return Ok((token, None));
        };
        let serial = self.index.serial_of(token).ok_or_else(expired)?;
        let found = self.index.mark_at(self.source.room_id(), serial).await?;
        let (mark, _) =
            found.filter(|(_, is_exact)| *is_exact || adds_events).ok_or_else(expired)?;
        if mark.is_skipped && adds_events {
            return Ok((None, None));
        }
        Ok((Some(mark.extent.token(mark.extent.end).into()), Some(mark.extent.clone())))
    }
}

impl PageRequest {
    async fn read(
        self,
        view: &mut dyn View,
        extent: Extent,
        user: String,
        former: Option<Member>,
    ) -> Result<Page, JobError> {
        view.require_fit(&extent)?;
        let is_forward = self.direction == Direction::Forward;
        if is_forward && self.from.is_none() && extent.fed.is_some() {
            return Err(only_back());
        }
        let adopt = |view: &dyn View, it: &PageToken| {
            view.adopt(&extent, &it.place, former.as_ref()).ok_or_else(expired)
        };
        let to = self
            .to
            .as_ref()
            .map(|it| adopt(view, it))
            .transpose()?
            .map(|place| Goal { place, extent: self.extent_at_goal });
        let start = self
            .from
            .unwrap_or_else(|| extent.token(if is_forward { 0 } else { extent.end }).into());
        let first = match is_forward {
            true => adopt(view, &start)?,
            false => view
                .turn_back(&extent, (&start, to.as_ref()), former.as_ref())?
                .ok_or_else(expired)?,
        };
        let goal = to.as_ref().map_or(extent.end, |it| it.place.position().unwrap_or_default());
        let (mut next, mut events) = (Some(first), Vec::<ShownEvent>::new());
        let (mut searched, mut bytes) = (0, 0);
        while let Some(at) = &next
            && events.len() < self.limit
            && bytes < MAX_TIMELINE_BYTES
            && searched < MAX_SEARCHED
        {
            let step = (self.limit - events.len()).min(PAGED_AT_ONCE);
            let found;
            if is_forward {
                let at = at.position().ok_or_else(only_back)?;
                if at >= goal {
                    // New events may come, so only an empty page ends the way forward.
                    next.take_if(|_| events.is_empty());
                    break;
                }
                found = match view.events(&extent, at..goal.min(at + step)).await? {
                    (in_order, None) => in_order,
                    (_, Some(Hole::Unstored)) => return Err(only_back()),
                    (_, Some(Hole::Unanswered)) => return Err(unanswered()),
                };
                next = Some(extent.token(goal.min(at + step)));
            } else {
                (found, next) = view.events_before(&extent, (at, to.as_ref()), step).await?;
            }
            let shown = timeline_of(view, (&extent, found), &self.filter, Some(&user)).await?;
            // Each step may be a request to a resident, however short it is.
            searched += PAGED_AT_ONCE;
            bytes += shown.iter().map(ShownEvent::size_bytes).sum::<usize>();
            events.extend(shown);
        }
        let anchor = events.last().filter(|_| !is_forward).map(|it| it.pdu.id());
        let next = next.map(|place| match view.has_passed_before(&place) {
            true => PageToken { resumed: Some(place), ..start.clone() },
            false => PageToken { place, anchor, resumed: None },
        });
        Ok(Page { events, start, next, searched })
    }
}

fn only_back() -> JobError {
    JobError::invalid(
        "this server has not stored that part of the room, and can only page through it backwards",
    )
}

fn expired() -> JobError {
    JobError::invalid("that token has expired, or is older than your join: begin again without one")
}
