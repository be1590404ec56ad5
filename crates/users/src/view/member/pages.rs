//! Where a member's pages begin and end. Residents give them in their own order, branch by branch.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use roomstate_event::EventId;
use roomstate_node::member::{Frontier, StoredEvent};
use roomstate_node::timeline::{Timeline, Token};

use super::{MemberView, STORED_AT_ONCE, state_of};
use crate::extent::Extent;
use crate::token::Place;
use crate::view::facts::{Found, Goal, Result, View, unanswered};

/// Scrolling back begins at the branches that the timeline has within this many of the feed's events before the place.
const SEARCHED_FOR_BRANCHES: usize = 256;

impl MemberView<'_> {
    /// See [`View::events_before`].
    pub(super) async fn page(
        &mut self,
        extent: &Extent,
        (from, to): (&Place, Option<&Goal>),
        count: usize,
    ) -> Result<(Vec<Found>, Option<Place>)> {
        let mut frontier = match from {
            Place::Old(token) => self.frontier_of(token).await?,
            &Place::Fed { position, end, .. } if extent.ends_at_heads && end == extent.end => {
                self.branches_before_removal(extent, position..end).await?.into_iter().collect()
            }
            &Place::Fed { position, end, .. } => self
                .branches_before(extent, position..end, to.and_then(|it| it.place.position()))
                .await?
                .into_iter()
                .collect(),
            _ => Frontier::default(),
        };
        let tips = self.arrived_since(to, frontier.tips(), |id| *id).await?;
        if tips.is_empty() {
            return Ok((Vec::new(), None));
        }
        frontier.narrow_to(tips);
        let page = Timeline::Member(self.member.clone())
            .backward(Some(Token::Below(frontier)), count)
            .await?;
        if page.is_limited {
            return Err(unanswered());
        }
        let (mut events, mut next) = (Vec::new(), page.next);
        for event in self.arrived_since(to, page.events, |it| it.pdu.id()).await? {
            let stored = self.member.stored_event(event.pdu.id()).await?;
            events.push((event, stored.map_or(0, |it| it.position as usize)));
        }
        if let Some(Token::Below(frontier)) = &next
            && self.arrived_since(to, frontier.tips(), |id| *id).await?.is_empty()
        {
            next = None;
        }
        Ok((self.shown(extent, events).await?, next.map(Place::Old)))
    }

    async fn frontier_of(&self, token: &Token) -> Result<Frontier> {
        Timeline::frontier_of(self.member, token.clone()).await
    }

    /// Those of some events that this server did not have at a goal. So each branch ends by itself.
    async fn arrived_since<T>(
        &self,
        goal: Option<&Goal>,
        mut events: Vec<T>,
        id_of: impl Fn(&T) -> EventId,
    ) -> Result<Vec<T>> {
        let Some(Goal { place, extent }) = goal else { return Ok(events) };
        let (floor, mut older, mut unplaced) = (place.position(), BTreeSet::new(), Vec::new());
        let has_gap = self.member.status().has_gap;
        for id in Vec::from_iter(events.iter().map(&id_of)) {
            match self.member.stored_event(id).await?.zip(floor) {
                Some((stored, floor)) => {
                    older.extend(((stored.position as usize) < floor).then_some(id))
                }
                None => unplaced.push(id),
            }
        }
        let heads = match place {
            Place::Old(token) => Some(self.frontier_of(token).await?.tips()),
            _ => extent.as_ref().and_then(|it| Some(it.fed.as_ref()?.heads.clone())),
        };
        let has_all_since = floor >= Some(self.first_position()) && (!has_gap || heads.is_none());
        match heads {
            _ if has_all_since => older.extend(unplaced),
            Some(heads) => older.extend(self.member.ancestors_among(&unplaced, &heads).await?),
            // They may have left the timeline since. A repeat does less harm than a loss.
            None => {}
        }
        events.retain(|it| !older.contains(&id_of(it)));
        Ok(events)
    }

    /// The newest events on each branch, once those at some positions are taken away. With a `floor`,
    /// the branches are those of all events from there on.
    async fn branches_before(
        &mut self,
        extent: &Extent,
        given: Range<usize>,
        floor: Option<usize>,
    ) -> Result<BTreeSet<EventId>> {
        let (fed, _, _) = state_of(extent)?;
        let (mut tips, mut passed) = (BTreeSet::new(), HashSet::new());
        let oldest = self.first_position().max(floor.unwrap_or_default().min(given.start));
        let (mut end, mut searched) = (given.end, 0);
        while end > oldest && (floor.is_some() || searched < SEARCHED_FOR_BRANCHES) {
            let start = end.saturating_sub(STORED_AT_ONCE).max(oldest);
            for StoredEvent { position, event, is_backfilled, .. } in
                self.stored(start..end).await?
            {
                let (own, parents) = ([event.pdu.id()], event.pdu.prev_events());
                // The stream has left out what filled a gap, and no later event need cite that.
                let is_given = given.contains(&(position as usize)) && !is_backfilled;
                let [wanted, unwanted] = if is_given { [parents, &own] } else { [&own, parents] };
                tips.extend(wanted.iter().copied());
                passed.extend(unwanted.iter().copied());
                searched += usize::from(!is_given && !is_backfilled);
            }
            end = start;
        }
        tips.retain(|id| !passed.contains(id));
        if tips.is_empty() && floor < Some(self.first_position()) || given.end == extent.end {
            tips.extend(fed.heads.iter().filter(|id| !passed.contains(*id)));
        }
        self.within(extent, tips.into_iter().collect()).await
    }

    /// The same for the end of a former member's extent. The timeline may have only later events there.
    async fn branches_before_removal(
        &mut self,
        extent: &Extent,
        given: Range<usize>,
    ) -> Result<BTreeSet<EventId>> {
        let mut stored = self.stored(given).await?;
        stored.retain(|it| !it.is_backfilled);
        let given =
            self.within(extent, stored.iter().map(|it| it.event.pdu.id()).collect()).await?;
        stored.retain(|it| given.contains(&it.event.pdu.id()));
        let mut tips =
            BTreeSet::from_iter(stored.iter().flat_map(|it| it.event.pdu.prev_events()).copied());
        tips.extend(&state_of(extent)?.0.heads);
        Ok(&tips - &given)
    }
}
