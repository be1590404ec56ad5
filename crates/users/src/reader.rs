//! One user's way into one room.

use std::collections::BTreeSet;
use std::sync::Arc;

use roomstate_event::EventId;
use roomstate_matrix::MEMBER;
use roomstate_node::rooms::may_redact_others;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_room::{Position, StateId};

use crate::events::{
    EventFilter, MAX_SEARCHED, MAX_TIMELINE_BYTES, SEARCHED_AT_ONCE, ShownEvent, entries_of_type,
    read_events, timeline_in,
};
use crate::index::Index;
use crate::mark::{Extent, Mark, has_log};
use crate::token::PageToken;

/// Gives only what its user may see. For a former member the room ends with the leave, the kick or the ban.
pub struct Reader {
    room: RoomHandle,
    index: Index,
    user: String,
    extent: Extent,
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
}

/// The refusal for a stranger, whether or not there is such a room.
pub fn not_in_room() -> JobError {
    JobError::forbidden("you are not in that room")
}

impl Reader {
    pub(crate) async fn open(
        room: RoomHandle,
        index: Index,
        mark: Arc<Mark>,
        user: &str,
    ) -> Result<Self, JobError> {
        let name = user.to_owned();
        let look = move |room: &mut LiveRoom| {
            room.require_serving()?;
            mark.extent.require_fit(room)?;
            mark.extent.seen_by(room, &name)?.ok_or_else(not_in_room)
        };
        let extent = room.run(Priority::Live, look).await?;
        Ok(Self { room, index, user: user.into(), extent })
    }

    /// Up to `limit` events from a place on, and no further than `to`. Without `from`, it begins at one end of the room.
    pub async fn page(
        &self,
        [from, to]: [Option<PageToken>; 2],
        direction: Direction,
        limit: usize,
        filter: EventFilter,
    ) -> Result<Page, JobError> {
        let tokens = [self.in_log(from).await?, self.in_log(to).await?];
        self.run(move |room, extent, user| {
            let mut ends = [Position::FIRST, Position::new(extent.end)];
            if direction == Direction::Backward {
                ends.reverse();
            }
            let place = |side: usize| {
                tokens[side].map_or(Ok(ends[side]), |it| position_of(room, extent, it))
            };
            let (start, goal) = (place(0)?, place(1)?);
            let (mut at, mut events, mut bytes) = (start, Vec::new(), 0);
            let is_full = |count, bytes| count == limit || bytes >= MAX_TIMELINE_BYTES;
            let remains = |at| if direction == Direction::Forward { at < goal } else { at > goal };
            while remains(at)
                && !is_full(events.len(), bytes)
                && at.index().abs_diff(start.index()) < MAX_SEARCHED
            {
                let step = (limit - events.len()).max(at.index().abs_diff(start.index()));
                let step = step.min(SEARCHED_AT_ONCE);
                let (slice, next) = match direction {
                    Direction::Forward => (at..goal.min(at + step), goal.min(at + step)),
                    Direction::Backward => (goal.max(at.back(step))..at, goal.max(at.back(step))),
                };
                let mut found = timeline_in(room, extent, slice, &filter)?;
                if direction == Direction::Backward {
                    found.reverse();
                }
                at = next;
                for event in found {
                    if is_full(events.len(), bytes) {
                        at = event.position + usize::from(direction == Direction::Backward);
                        break;
                    }
                    if event.is_for(room, user)? {
                        bytes += event.size_bytes();
                        events.push(event);
                    }
                }
            }
            // New events may come, so only an empty page ends the way forward.
            let goes_on = remains(at) || direction == Direction::Forward && !events.is_empty();
            Ok(Page { events, start: extent.token(start), next: goes_on.then(|| extent.token(at)) })
        })
        .await
    }

    /// One event, or 404 if there is no such event that the user may see.
    pub async fn event(&self, id: EventId) -> Result<ShownEvent, JobError> {
        self.run(move |room, extent, user| {
            let unknown = || JobError::not_found("there is no such event, or you may not see it");
            let at = room.position(&id).filter(|it| it.index() < extent.end).ok_or_else(unknown)?;
            let found = timeline_in(room, extent, at..at + 1, &EventFilter::default())?.pop();
            let event = found.ok_or_else(unknown)?;
            event.is_for(room, user)?.then_some(event).ok_or_else(unknown)
        })
        .await
    }

    /// One entry of the state.
    pub async fn entry(&self, event_type: &str, key: &str) -> Result<Option<ShownEvent>, JobError> {
        let (event_type, key, mut found) = (event_type.to_owned(), key.to_owned(), None);
        let find =
            move |room: &mut LiveRoom, state| Vec::from_iter(room.get(state, &event_type, &key));
        self.read_state(find, |mut events| found = events.pop()).await.map(|()| found)
    }

    /// The memberships of those who have sent some events.
    pub async fn senders_of(&self, events: &[ShownEvent]) -> Result<Vec<ShownEvent>, JobError> {
        let senders = BTreeSet::from_iter(events.iter().map(|it| it.pdu.sender().to_owned()));
        let find = move |room: &mut LiveRoom, state| {
            senders.iter().filter_map(|it| room.get(state, MEMBER, it)).collect()
        };
        let mut found = Vec::new();
        self.read_state(find, |events| found.extend(events)).await.map(|()| found)
    }

    /// Hands the state to `take` in slices, all of it or the entries of one type.
    pub async fn entries(
        &self,
        event_type: Option<&'static str>,
        take: impl FnMut(Vec<ShownEvent>),
    ) -> Result<(), JobError> {
        let find = move |room: &mut LiveRoom, state| match event_type {
            Some(event_type) => entries_of_type(room, state, event_type),
            None => room.state_ids(state),
        };
        self.read_state(find, take).await
    }

    /// Refuses unless the user may redact an event: an own one, or any with the power to. Other servers obey
    /// whatever redaction comes from the server of its target, so only this server can check that.
    pub async fn require_may_redact(&self, id: EventId) -> Result<(), JobError> {
        self.run(move |room, extent, user| {
            let state = extent.state(room)?;
            let target = room.position(&id).filter(|it| it.index() < extent.end);
            let target = target.ok_or_else(|| JobError::not_found("there is no such event"))?;
            match room.sender_at(target) == user || may_redact_others(room, state, user)? {
                true => Ok(()),
                false => Err(JobError::forbidden("you may not redact other users' events")),
            }
        })
        .await
    }

    async fn read_state(
        &self,
        find: impl FnOnce(&mut LiveRoom, StateId) -> Vec<EventId> + Send + 'static,
        take: impl FnMut(Vec<ShownEvent>),
    ) -> Result<(), JobError> {
        let list = self.run(move |room, extent, _| {
            let state = extent.state(room)?;
            let mut ids = find(room, state);
            // A log is read fastest in its own order.
            ids.sort_by_cached_key(|id| room.position(id));
            Ok(ids)
        });
        read_events(&self.room, &list.await?, self.extent.end, take).await
    }

    /// The place in the log for which a token of the stream stands.
    async fn in_log(&self, token: Option<PageToken>) -> Result<Option<PageToken>, JobError> {
        let Some(PageToken::Stream(token)) = token else { return Ok(token) };
        let serial = self.index.serial_of(token).ok_or_else(expired)?;
        let mark = self.index.mark_at(self.room.room_id(), serial).await?.ok_or_else(expired)?;
        Ok(Some(mark.extent.token(Position::new(mark.extent.end))))
    }

    async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut LiveRoom, &Extent, &str) -> Result<T, JobError> + Send + 'static,
    ) -> Result<T, JobError> {
        let (extent, user) = (self.extent.clone(), self.user.clone());
        let job = move |room: &mut LiveRoom| {
            room.require_serving()?;
            extent.require_fit(room)?;
            job(room, &extent, &user)
        };
        self.room.run(Priority::Live, job).await
    }
}

fn position_of(room: &LiveRoom, extent: &Extent, token: PageToken) -> Result<Position, JobError> {
    match token {
        PageToken::Log { position, end, print } if end == 0 || has_log(room, end, print) => {
            Ok(Position::new(position.min(extent.end)))
        }
        _ => Err(expired()),
    }
}

fn expired() -> JobError {
    JobError::invalid("that token has expired, or is older than your join: begin again without one")
}
