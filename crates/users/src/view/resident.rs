//! The view of a room that this server holds.

use std::collections::{BTreeSet, HashSet};
use std::iter::successors;
use std::ops::Range;

use async_trait::async_trait;
use roomstate_event::{EventId, Pdu, is_user_of};
use roomstate_node::invite::{Stripped, preview_for};
use roomstate_node::member::{Ending, Member};
use roomstate_node::timeline::{Judge, Token, fingerprint, judge_old};
use roomstate_node::{JobError, LiveRoom, MEMBER};
use roomstate_room::{Membership, Position, StateId};

use super::facts::{Found, Goal, Hole, Key, Part, Result, Resumed, Slice, Step, View, unanswered};
use super::past::Past;
use crate::audience::{Audience, HISTORY_VISIBILITY};
use crate::extent::{Extent, MAX_FORMER_ENTRIES, MAX_SEARCHED, MAX_WITHHELD};
use crate::token::{PageToken, Place};

/// Beyond this many changed entries, looking at the whole state costs no more.
const MAX_CHANGED_ENTRIES: usize = 10_000;
/// How much of a state one job reads, so that a large one does not hold up its room.
const EVENTS_PER_SLICE: usize = 2048;
const BYTES_PER_SLICE: usize = 2 << 20;

pub(super) struct ResidentView<'a> {
    room: &'a mut LiveRoom,
    /// The heads that were last asked about, and their state.
    resolved: Option<(Vec<usize>, StateId)>,
    past: Option<Past>,
    judge: Judge,
    /// The events that pages skip, because they follow the token at which those began.
    passed: BTreeSet<usize>,
    /// The events that pages give although they lie before their goal, because they were shown only later.
    late: BTreeSet<usize>,
}

impl<'a> ResidentView<'a> {
    pub fn new(room: &'a mut LiveRoom) -> Self {
        Self {
            room,
            resolved: None,
            past: None,
            judge: Judge::default(),
            passed: BTreeSet::new(),
            late: BTreeSet::new(),
        }
    }

    fn state(&mut self, extent: &Extent) -> Result<StateId> {
        if let Some((_, state)) = self.resolved.as_ref().filter(|it| it.0 == extent.heads) {
            return Ok(*state);
        }
        let heads = extent.heads.iter().map(|&head| self.room.id_at(Position::new(head)));
        let heads = Vec::from_iter(heads);
        let state = self.room.state_after(&heads)?;
        self.resolved = Some((extent.heads.clone(), state));
        Ok(state)
    }

    fn entry(&mut self, state: StateId, event_type: &str, key: &str) -> Option<Position> {
        self.room.get(state, event_type, key).and_then(|id| self.room.position(&id))
    }

    fn has(&mut self, extent: &Extent, event: Position) -> bool {
        let (&[removal], true) = (&extent.heads[..], extent.ends_at_heads) else {
            return event.index() < extent.end;
        };
        let removal = Position::new(removal);
        self.past.take_if(|it| it.last != removal);
        self.past.get_or_insert_with(|| Past::of(self.room, removal)).contains(self.room, event)
    }

    fn has_log(&self, end: usize, print: u32) -> bool {
        end <= self.room.len() && fingerprint(self.room, Position::new(end)) == print
    }

    fn found(&mut self, pdu: Pdu, position: Position) -> Result<Found> {
        let redaction = match self.redaction_of(&pdu) {
            Some(at) => Some((self.room.event_at(at)?, at.index())),
            None => None,
        };
        let (pdu, lacks_content) = (self.as_shown(pdu), self.room.lacks_content_at(position));
        Ok(Found { pdu, position: position.index(), redaction, lacks_content })
    }

    /// A client cannot do without the create event's content.
    fn redaction_of(&self, event: &Pdu) -> Option<Position> {
        self.room.redaction_reaching(event).filter(|_| !event.is_create())
    }

    /// The rules need some redacted events whole, and users do not.
    fn as_shown(&self, event: Pdu) -> Pdu {
        if event.is_whole() && self.redaction_of(&event).is_some() {
            event.redacted()
        } else {
            event
        }
    }

    fn is_obeyed_at(&mut self, redaction: Position) -> Result<bool> {
        let target = self.room.target_at(redaction)?;
        let target = target.map(|id| self.room.event(&id)).transpose()?.flatten();
        Ok(target.is_some_and(|it| self.redaction_of(&it).is_some()))
    }

    /// Those of some earlier positions, and of some new ones, that a timeline leaves out for now.
    fn withheld(&mut self, earlier: &[usize], new: Range<usize>) -> Result<Vec<usize>> {
        // A longer span is limited anyway.
        let new = new.start.max(new.end.saturating_sub(MAX_SEARCHED))..new.end;
        let blanks = self.room.lacking_content_from(Position::new(new.start));
        // A client would keep the blank copy of a hidden message, also once the redaction has failed.
        let blanks = blanks.chain(self.room.hidden_positions());
        let suspects =
            blanks.chain(self.room.doubtful_redactions(MAX_SEARCHED)).map(Position::index);
        let suspects = suspects.filter(|it| new.contains(it)).chain(earlier.iter().copied());
        let mut withheld = Vec::new();
        for at in BTreeSet::from_iter(suspects.map(Position::new)) {
            let is_withheld = self.room.key_at(at).is_none()
                && (self.room.lacks_content_at(at)
                    || self.room.is_hidden_at(at)
                    || self.room.event_at(at)?.event_type() == "m.room.redaction"
                        && !self.is_obeyed_at(at)?);
            withheld.extend(is_withheld.then_some(at.index()));
        }
        Ok(withheld.split_off(withheld.len().saturating_sub(MAX_WITHHELD)))
    }

    /// For a token from a timeline or a log with another order: a position before which all its events lie, and
    /// those there that it has passed. In doubt an event is not among those, and so may be given twice.
    fn passed_by(
        &self,
        token: &PageToken,
        former: Option<&Member>,
    ) -> Option<(usize, BTreeSet<usize>)> {
        let anchor = token.anchor.and_then(|it| self.room.position(&it));
        if let Place::Fed { position, epoch, .. } = token.place
            && let Some((end, mut later)) = self.handed_over(former, epoch, position)
        {
            // What has filled a gap comes late in a timeline.
            if let Some(mut past) = anchor.map(|it| Past::of(self.room, it)) {
                later.retain(|&it| {
                    it == past.last.index() || !past.contains(self.room, Position::new(it))
                });
            }
            return Some((end, later.into_iter().collect()));
        }
        let mut passed = BTreeSet::from([anchor?.index()]);
        for event in anchor?.until(self.room.end()) {
            if self.room.prev_events_at(event).any(|it| passed.contains(&it.index())) {
                passed.insert(event.index());
            }
        }
        Some((self.room.len(), passed))
    }

    fn count(&self, extent: &mut Extent, entry: Option<Position>, step: i64) {
        let count = match entry.and_then(|it| self.room.membership_at(it)) {
            Some(Membership::Join) => &mut extent.joined,
            Some(Membership::Invite) => &mut extent.invited,
            _ => return,
        };
        *count = count.saturating_add_signed(step);
    }

    /// Counts the members from an earlier count. Returns those who have changed, unless they are too many.
    fn count_since(
        &mut self,
        extent: &mut Extent,
        earlier: &Extent,
        state: StateId,
    ) -> Result<Option<BTreeSet<String>>> {
        let before = self.state(earlier)?;
        let Some(keys) = self.room.differing_keys([before, state], MAX_CHANGED_ENTRIES) else {
            return Ok(None);
        };
        (extent.joined, extent.invited) = (earlier.joined, earlier.invited);
        let users =
            BTreeSet::from_iter(keys.into_iter().filter(|it| it.0 == MEMBER).map(|it| it.1));
        for user in &users {
            for (state, step) in [(state, 1), (before, -1)] {
                let entry = self.entry(state, MEMBER, user);
                self.count(extent, entry, step);
            }
        }
        Ok(Some(users))
    }

    /// The events of the earlier extent that have got their content between the two.
    fn late_events(&self, from: &Extent, to: &Extent) -> Vec<Position> {
        let late = self.room.made_whole(from.made_whole);
        let late = late.take(to.made_whole.saturating_sub(from.made_whole));
        late.filter(|it| it.index() < from.end.min(to.end)).collect()
    }

    /// Those whose content has been shown again between the two. A reader may have had them before.
    fn shown_again(&mut self, from: &Extent, to: &Extent) -> Result<Vec<Position>> {
        let mut present = self.room.present();
        let ids = present.shown_again()?.iter().take(to.shown_again).skip(from.shown_again);
        let ids = Vec::from_iter(ids.copied());
        let positions = ids.iter().filter_map(|id| self.room.position(id));
        Ok(positions.filter(|it| it.index() < from.end.min(to.end)).collect())
    }

    /// Where the log ended at a member's handover, and those of its events which that member's timeline
    /// had from a position on, or lacked.
    fn handed_over(
        &self,
        former: Option<&Member>,
        epoch: u32,
        position: usize,
    ) -> Option<(usize, Vec<usize>)> {
        let member = former.filter(|it| it.has_had(epoch, position as u64))?;
        let Ending::Resident(handover) = member.ending()? else { return None };
        let events = handover.events.get(position.checked_sub(handover.first as usize)?..)?;
        let positions = events.iter().map(|id| self.room.position(id).map(Position::index));
        let positions = positions.collect::<Option<BTreeSet<_>>>()?;
        // The create event stands for events that were missing.
        let is_whole = !handover.is_limited && !positions.contains(&0);
        let end = self.room.position(&handover.newest)?.index() + 1;
        is_whole.then(|| (end, positions.into_iter().collect()))
    }
}

#[async_trait]
impl View for ResidentView<'_> {
    fn fits(&self, extent: &Extent) -> bool {
        extent.fed.is_none()
            && self.has_log(extent.end, extent.print)
            && extent.made_whole <= self.room.made_whole(0).len()
    }

    fn require_ready(&self) -> Result<()> {
        self.room.require_serving()
    }

    async fn measure(
        &mut self,
        heads: &[EventId],
        earlier: Option<&Extent>,
        known: BTreeSet<String>,
    ) -> Result<(Extent, BTreeSet<String>)> {
        let (state, earlier) = (self.room.state_after(heads)?, earlier.filter(|it| self.fits(it)));
        let heads = heads.iter().filter_map(|id| self.room.position(id)).map(Position::index);
        let (heads, start) = (Vec::from_iter(heads), earlier.map_or(0, |it| it.end));
        // The room may have grown since the heads were found.
        let end = heads.iter().map(|head| head + 1).fold(start, usize::max);
        let shown_again = self.room.present().shown_again()?.len();
        let mut extent = Extent {
            withheld: self.withheld(earlier.map_or(&[], |it| &it.withheld), start..end)?,
            is_narrowed: earlier.is_some_and(|it| it.is_narrowed),
            print: fingerprint(self.room, Position::new(end)),
            made_whole: self.room.made_whole(0).len(),
            shown_again,
            heads,
            end,
            ..Extent::default()
        };
        let new = Position::new(start)..Position::new(end);
        for position in self.room.positions_of(HISTORY_VISIBILITY, "", new) {
            extent.is_narrowed = extent.is_narrowed
                || Audience::set_by(&self.room.event_at(position)?) != Audience::Shared;
        }
        let own_name = self.room.context.settings.name.clone();
        let changed = earlier.map(|it| self.count_since(&mut extent, it, state)).transpose()?;
        let mut users = changed.flatten().unwrap_or_else(|| {
            for id in self.room.state_ids(state) {
                self.count(&mut extent, self.room.position(&id), 1);
            }
            let own = self.room.memberships_of(state, &own_name).into_iter();
            own.filter_map(|it| Some(self.room.key_at(it)?.1.into())).chain(known).collect()
        });
        users.retain(|user| is_user_of(&own_name, user));
        Ok((extent, users))
    }

    async fn up_to(&mut self, extent: &Extent, last: EventId) -> Result<Extent> {
        let last = self.room.position(&last).ok_or(JobError::Unresolved(last))?;
        let (end, print) = (last.index() + 1, fingerprint(self.room, last + 1));
        Ok(Extent {
            end,
            print,
            heads: vec![last.index()],
            joined: 0,
            invited: 0,
            ends_at_heads: true,
            fed: None,
            ..extent.clone()
        })
    }

    async fn within(&mut self, extent: &Extent, ids: Vec<EventId>) -> Result<BTreeSet<EventId>> {
        let is_within =
            |id: &EventId| self.room.position(id).is_some_and(|it| self.has(extent, it));
        Ok(ids.into_iter().filter(is_within).collect())
    }

    fn resume(
        &mut self,
        from: &Extent,
        to: &Extent,
        former: Option<&Member>,
    ) -> Result<Option<Resumed>> {
        let Some(fed) = &from.fed else {
            if !self.fits(from) {
                return Ok(None);
            }
            let (states, end) =
                ([self.state(from)?, self.state(to)?], Position::new(from.end.min(to.end)));
            let mut unhidden = self.room.present().unhidden(states, end);
            let mut again = self.shown_again(from, to)?;
            again.retain(|&it| {
                self.room.key_at(it).is_none() && !from.withheld.contains(&it.index())
            });
            unhidden.extend(again);
            let whole =
                self.late_events(from, to).into_iter().filter(|&it| self.room.key_at(it).is_none());
            let has_unhidden = !unhidden.is_empty();
            let late =
                whole.chain(unhidden).map(Position::index).chain(from.released_by(to)).collect();
            // A longer span is limited anyway.
            let mut new = from.end.max(to.end.saturating_sub(MAX_SEARCHED))..to.end;
            let has_crossed = new.any(|it| self.room.is_after_gap_at(Position::new(it)));
            let is_limited = has_unhidden || has_crossed || from.has_overtaken(&late);
            return Ok(Some(Resumed { from: from.clone(), late, is_limited }));
        };
        let handed_over = self.handed_over(former, from.print, from.end).filter(|_| !fed.has_gap);
        let heads = fed.pending_join.map_or_else(|| fed.heads.clone(), |join| vec![join]);
        let heads: Option<Vec<_>> =
            heads.iter().map(|id| self.room.position(id).map(Position::index)).collect();
        Ok(handed_over.zip(heads).map(|((end, unseen), heads)| {
            let print = fingerprint(self.room, Position::new(end));
            let late = BTreeSet::from_iter(unseen.into_iter().filter(|&it| it < end.min(to.end)));
            let is_overtaken = fed.pending_join.is_none()
                && !late.is_empty()
                && heads.iter().any(|&head| {
                    let mut past = Past::of(self.room, Position::new(head));
                    late.iter().any(|&it| it < head && past.contains(self.room, Position::new(it)))
                });
            Resumed {
                from: Extent { end, print, heads, fed: None, ..to.clone() },
                late,
                is_limited: is_overtaken,
            }
        }))
    }

    async fn events(
        &mut self,
        extent: &Extent,
        positions: Range<usize>,
    ) -> Result<(Vec<Found>, Option<Hole>)> {
        let [start, end] = [positions.start, positions.end].map(Position::new);
        let (late, mut shown) =
            (HashSet::<_>::from_iter(self.room.made_whole(extent.made_whole)), vec![]);
        let (judged, lacks_answers) = self.judge.between(self.room, start, end)?;
        for event in judged.into_iter().filter(|it| it.is_shown) {
            let id = event.pdu.id();
            let position = self.room.position(&id).ok_or(JobError::Unresolved(id))?;
            if !self.has(extent, position) {
                continue;
            }
            let mut found = self.found(event.pdu, position)?;
            found.lacks_content |=
                late.contains(&position) || extent.withheld.contains(&position.index());
            shown.push(found);
        }
        Ok((shown, lacks_answers.then_some(Hole::Unanswered)))
    }

    async fn events_before(
        &mut self,
        extent: &Extent,
        (from, to): (&Place, Option<&Goal>),
        count: usize,
    ) -> Result<(Vec<Found>, Option<Place>)> {
        let goal = to.and_then(|it| it.place.position()).unwrap_or_default();
        let from = from.position().unwrap_or_default();
        let (start, end) = match (goal..from).rfind(|it| !self.passed.contains(it)) {
            Some(last) => (goal.max((last + 1).saturating_sub(count)), last + 1),
            None => match self.late.range(..from.min(goal)).next_back() {
                Some(&late) => (late, late + 1),
                None => return Ok((Vec::new(), None)),
            },
        };
        let (mut events, None) = self.events(extent, start..end).await? else {
            return Err(unanswered());
        };
        events.retain(|it| !self.passed.contains(&it.position));
        events.reverse();
        let has_more = start > goal || self.late.first().is_some_and(|&it| it < start);
        Ok((events, has_more.then(|| extent.token(start))))
    }

    async fn event(&mut self, extent: &Extent, id: EventId) -> Result<Option<Found>> {
        let at = self.room.position(&id).filter(|&it| self.has(extent, it));
        let Some(at) = at.map(Position::index) else { return Ok(None) };
        let (mut events, None) = self.events(extent, at..at + 1).await? else {
            return Err(unanswered());
        };
        let is_hidden = self.room.is_hidden_at(Position::new(at));
        Ok(events.pop().map(|it| Found { lacks_content: it.lacks_content && !is_hidden, ..it }))
    }

    async fn sender_of(&mut self, extent: &Extent, id: EventId) -> Result<Option<String>> {
        let at = self.room.position(&id).filter(|&it| self.has(extent, it));
        Ok(at.map(|it| self.room.sender_at(it).into()))
    }

    fn adopt(&self, extent: &Extent, place: &Place, former: Option<&Member>) -> Option<Place> {
        let position = match *place {
            Place::Log { position, end, print } if end == 0 || self.has_log(end, print) => position,
            Place::Fed { position, epoch, .. } => {
                let (end, later) = self.handed_over(former, epoch, position)?;
                later.first().copied().unwrap_or(end)
            }
            Place::Old(Token::Below(ref frontier)) => {
                frontier.tips().iter().filter_map(|id| self.room.position(id)).max()?.index() + 1
            }
            _ => return None,
        };
        Some(extent.token(position.min(extent.end)))
    }

    fn turn_back(
        &mut self,
        extent: &Extent,
        (from, to): (&PageToken, Option<&Goal>),
        former: Option<&Member>,
    ) -> Result<Option<Place>> {
        if let Some(earlier) = to.and_then(|it| it.extent.as_ref()) {
            self.late = self.resume(earlier, extent, former)?.map(|it| it.late).unwrap_or_default();
        }
        let same = self
            .adopt(extent, &from.place, former)
            .filter(|_| !matches!(from.place, Place::Fed { .. }));
        if same.is_some() {
            return Ok(same);
        }
        let Some((end, passed)) = self.passed_by(from, former) else { return Ok(None) };
        self.passed = passed;
        let resumed = from.resumed.as_ref().and_then(|it| self.adopt(extent, it, former));
        Ok(resumed.or_else(|| Some(extent.token(end.min(extent.end)))))
    }

    fn has_passed_before(&self, place: &Place) -> bool {
        self.passed.first().is_some_and(|&it| Some(it) < place.position())
    }

    async fn is_approved(&mut self, position: usize) -> Result<bool> {
        Ok(judge_old(self.room, [Position::new(position)])?.0.iter().any(|it| it.is_shown))
    }

    async fn is_obeyed(&mut self, redaction: &Found) -> Result<bool> {
        self.is_obeyed_at(Position::new(redaction.position))
    }

    fn is_outlier(&self, id: &EventId) -> bool {
        self.room.position(id).is_some_and(|it| self.room.is_outlier_at(it))
    }

    async fn entries_before(&mut self, wanted: Vec<(EventId, Key)>) -> Result<Vec<Option<Pdu>>> {
        let find = |(id, (event_type, key)): (EventId, Key)| {
            let event = self.room.position(&id).ok_or(JobError::Unresolved(id))?;
            let entry = if self.room.is_outlier_at(event) {
                None
            } else if self.room.key_at(event) == Some((&event_type, &key)) {
                self.room.replaced_at(event)
            } else {
                let before = self.room.state_before(&id)?;
                self.entry(before, &event_type, &key)
            };
            Ok(entry.map(|it| self.room.event_at(it)).transpose()?.map(|it| self.as_shown(it)))
        };
        wanted.into_iter().map(find).collect()
    }

    async fn entry_ids(&mut self, extent: &Extent, keys: &[Key]) -> Result<Vec<Option<EventId>>> {
        let state = self.state(extent)?;
        Ok(keys.iter().map(|(event_type, key)| self.room.get(state, event_type, key)).collect())
    }

    async fn memberships(&mut self, extent: &Extent, users: &[String]) -> Result<Vec<Vec<Step>>> {
        let state = self.state(extent)?;
        let line_of = |user: &String| {
            let (entry, room) = (self.entry(state, MEMBER, user), &*self.room);
            let is_join = |it| room.membership_at(it) == Some(Membership::Join);
            let line = successors(entry, |&it| room.replaced_at(it).filter(|_| !is_join(it)));
            Vec::from_iter(line.map_while(|it| {
                let (id, is_own) = (room.id_at(it), room.sender_at(it) == user);
                Some(Step { id, membership: room.membership_at(it)?, is_own })
            }))
        };
        Ok(users.iter().map(line_of).collect())
    }

    async fn changed_keys(&mut self, from: &Extent, to: &Extent) -> Result<Option<Vec<Key>>> {
        let states = [self.state(from)?, self.state(to)?];
        let Some(mut keys) = self.room.differing_keys(states, MAX_CHANGED_ENTRIES) else {
            return Ok(None);
        };
        for position in [self.late_events(from, to), self.shown_again(from, to)?].concat() {
            if self.room.is_entry_of(states[1], position) {
                keys.extend(self.room.key_at(position).map(|it| (it.0.into(), it.1.into())));
            }
        }
        Ok(Some(keys))
    }

    async fn former_entries(&mut self, extent: &Extent) -> Result<Option<Vec<Pdu>>> {
        let state = self.state(extent)?;
        let positions = self.room.without_entry_in(state, Position::new(extent.end));
        let are_few = positions.len() <= MAX_FORMER_ENTRIES;
        let events = positions.into_iter().map(|it| Ok(self.room.event_at(it)?.redacted()));
        are_few.then(|| events.collect()).transpose()
    }

    fn withdrawn_entries(&mut self, extent: &Extent) -> Result<Vec<Pdu>> {
        let state = self.state(extent)?;
        self.room.withdrawn_entries(state)
    }

    async fn some_members(
        &mut self,
        extent: &Extent,
        most_entries: u64,
    ) -> Result<Option<Vec<(String, bool)>>> {
        let (state, room) = (self.state(extent)?, &mut *self.room);
        if room.entries(state) > most_entries {
            return Ok(None);
        }
        let entries = room.state_ids(state).into_iter().filter_map(|id| room.position(&id));
        let member = |it| {
            let is_in = matches!(room.membership_at(it)?, Membership::Join | Membership::Invite);
            Some((room.key_at(it)?.1.into(), is_in))
        };
        Ok(Some(BTreeSet::from_iter(entries).into_iter().filter_map(member).collect()))
    }

    fn slices(&mut self, extent: &Extent, part: Part) -> Result<Vec<Slice>> {
        let (state, room) = (self.state(extent)?, &mut *self.room);
        let (mut ids, keys) = match &part {
            Part::All | Part::Members => (room.state_ids(state), &[][..]),
            Part::Settings(keys) => (room.state_ids_without_members(state), &keys[..]),
            Part::Only(keys) => (Vec::new(), &keys[..]),
        };
        ids.extend(keys.iter().filter_map(|(event_type, key)| room.get(state, event_type, key)));
        let mut positions = Vec::from_iter(ids.iter().filter_map(|id| room.position(id)));
        if let Part::Members = part {
            positions.retain(|&it| room.key_at(it).is_some_and(|it| it.0 == MEMBER));
        }
        // A log is read fastest in its own order.
        positions.sort_unstable();
        positions.dedup();
        Ok(positions.chunks(EVENTS_PER_SLICE).map(|it| Slice::Log(it.into())).collect())
    }

    async fn read(&mut self, _: &Extent, slice: Slice) -> Result<(Vec<Found>, Vec<Slice>)> {
        let Slice::Log(positions) = slice else {
            return Err(JobError::internal("a member's slice"));
        };
        let (mut found, mut bytes) = (Vec::new(), 0);
        for &position in &positions {
            if bytes >= BYTES_PER_SLICE {
                let rest = Slice::Log(positions[found.len()..].into());
                return Ok((found, vec![rest]));
            }
            let event = self.room.event_at(position)?;
            bytes += event.size_bytes();
            found.push(self.found(event, position)?);
        }
        Ok((found, Vec::new()))
    }

    async fn preview(&mut self, invite: EventId) -> Result<Vec<Stripped>> {
        preview_for(self.room, &invite)
    }
}
