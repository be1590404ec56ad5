//! One user's way into one room.

use std::sync::Arc;

use futures::FutureExt;
use futures::stream::BoxStream;
use roomstate_event::{EventId, Pdu};
use roomstate_matrix::MEMBER;
use roomstate_node::JobError;
use roomstate_node::member::Member;

use crate::events::{
    EventFilter, MAX_SEARCHED, MAX_TIMELINE_BYTES, ShownEvent, read_entries, read_state, slices_of,
    timeline_of,
};
use crate::extent::Extent;
use crate::index::Index;
use crate::mark::Mark;
use crate::token::PageToken;
use crate::unfed::Unfed;
use crate::view::{Hole, Part, Source, View, member_key};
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
        let (from, to) = (self.in_log(from).await?, self.in_log(to).await?);
        let request = PageRequest { from, to, direction, limit, filter };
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
                let found = Vec::from_iter(view.event(&extent, id).await?);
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

    /// The place in the log for which a token of the stream stands.
    async fn in_log(&self, token: Option<PageToken>) -> Result<Option<PageToken>, JobError> {
        let Some(PageToken::Stream(token)) = token else { return Ok(token) };
        let serial = self.index.serial_of(token).ok_or_else(expired)?;
        let mark = self.index.mark_at(self.source.room_id(), serial).await?.ok_or_else(expired)?;
        Ok(Some(mark.extent.token(mark.extent.end)))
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
        let [from, to] = [self.from, self.to].map(|token| {
            token.map(|it| view.adopt(&extent, it, former.as_ref()).ok_or_else(expired)).transpose()
        });
        let (start, to) =
            (from?.unwrap_or_else(|| extent.token(if is_forward { 0 } else { extent.end })), to?);
        let goal = to.as_ref().map_or(extent.end, |it| it.position().unwrap_or_default());
        let (mut next, mut events) = (Some(start.clone()), Vec::new());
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
                let (in_order, hole) = view.events(&extent, at..goal.min(at + step)).await?;
                found = (hole != Some(Hole::Unstored)).then_some(in_order).ok_or_else(only_back)?;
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
