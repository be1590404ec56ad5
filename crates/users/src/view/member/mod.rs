//! The view of a room of which this server is a member: its own timeline, and what residents prove.

mod order;
mod pages;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use roomstate_certificate::{At, Hash, JudgedEvent, chunk};
use roomstate_event::{EventId, Pdu, is_user_of};
use roomstate_node::invite::{Stripped, preview_on_member};
use roomstate_node::member::{Member, MemberError, Snapshot, StoredEvent};
use roomstate_node::rooms::membership_of;
use roomstate_node::{JobError, MEMBER};
use roomstate_protocol::Timers;
use roomstate_room::Membership;
use tokio::time::timeout;

use super::facts::{
    Found, Goal, Hole, Key, Part, Result, Resumed, Slice, Step, View, key_of, member_key,
    unanswered,
};
use super::proofs::Proofs;
use crate::extent::{Extent, FedState, MAX_FORMER_ENTRIES, MAX_SEARCHED, MAX_WITHHELD};
use crate::token::Place;

/// How many memberships of one user are followed back in search of a join.
const MAX_MEMBERSHIPS: usize = 32;
/// How many users are [awaited](FedState::awaited). Beyond that, all members are searched.
const MAX_AWAITED: usize = 64;
const KEYS_PER_SLICE: usize = 32;
const STATES_ASKED_AT_ONCE: usize = 8;
/// How many of the timeline's events are read at once.
const STORED_AT_ONCE: usize = 256;

pub(super) struct MemberView<'a> {
    member: &'a Member,
    proofs: &'a Proofs,
    /// The hash of the state before each event that has been read.
    states_before: HashMap<EventId, Hash>,
}

impl<'a> MemberView<'a> {
    pub fn new(member: &'a Member, proofs: &'a Proofs) -> Self {
        Self { member, proofs, states_before: HashMap::new() }
    }

    fn first_position(&self) -> usize {
        self.member.snapshot().map_or(0, |it| it.positions.start as usize)
    }

    async fn stored(&self, positions: Range<usize>) -> Result<Vec<StoredEvent>> {
        Ok(self.member.stored_events(positions.start as u64..positions.end as u64).await?)
    }

    /// Those keys of the state events at some positions that are `wanted`, each with its newest event, and whether
    /// events are missing there.
    async fn keys_at(
        &self,
        positions: Range<usize>,
        wanted: impl Fn(&Key) -> bool,
    ) -> Result<(BTreeMap<Key, EventId>, bool)> {
        let first = self.first_position();
        let (mut keys, mut count) = (BTreeMap::new(), 0);
        for start in (positions.start.max(first)..positions.end).step_by(STORED_AT_ONCE) {
            let stored = self.stored(start..positions.end.min(start + STORED_AT_ONCE)).await?;
            let keyed =
                stored.iter().filter_map(|it| key_of(&it.event.pdu).zip(Some(it.event.pdu.id())));
            keys.extend(keyed.filter(|it| wanted(&it.0)));
            count += stored.len();
        }
        Ok((keys, count < positions.len()))
    }

    async fn own_event(&self, id: EventId) -> Result<Pdu> {
        match self.member.unconfirmed_event(&id) {
            Some(event) => Ok(event),
            None => Ok(self.member.event(id).await?.pdu),
        }
    }

    async fn pending_join(&self, fed: &FedState) -> Result<Option<(Key, Pdu)>> {
        let Some(id) = fed.pending_join else { return Ok(None) };
        self.own_event(id).await.map(|join| Some((member_key(join.sender()), join)))
    }

    async fn entries(&self, extent: &Extent, keys: &[Key]) -> Result<HashMap<Key, Pdu>> {
        let (fed, at, hash) = state_of(extent)?;
        let join = self.pending_join(fed).await?.filter(|it| keys.contains(&it.0));
        let mut keys = keys.to_vec();
        keys.retain(|key| join.as_ref().is_none_or(|it| it.0 != *key));
        let mut entries = self.proofs.entries(self.member, (&at, hash), &keys).await?;
        entries.extend(join);
        Ok(entries)
    }

    /// The entries in a range, unless it must be asked for in halves.
    async fn range(&self, extent: &Extent, range: chunk::Range) -> Result<Option<Vec<Pdu>>> {
        let (fed, at, hash) = state_of(extent)?;
        let mut chunks = match self.member.chunks(&at, hash, &[range]).await {
            Ok(chunks) => chunks,
            Err(_) => {
                self.require_in_reach().await?;
                self.member.chunks_patiently(&at, hash, &[range]).await?
            }
        };
        let chunk = chunks.pop().flatten();
        let Some(mut events) = chunk.map(|it| it.events) else { return Ok(None) };
        if let Some((key, join)) = self.pending_join(fed).await?
            && range.contains(chunk::Range::entry(&key.0, &key.1).path())
        {
            events.retain(|it| it.state_key() != Some(&key.1));
            events.push(join);
        }
        Ok(Some(events))
    }

    /// Our users among all members, if one request gives those.
    async fn own_users(&self, extent: &Extent) -> Option<Vec<String>> {
        let (fed, at, hash) = state_of(extent).ok()?;
        let [_, members] = chunk::Range::cover(fed.entries)[..] else { return None };
        let chunk = self.member.chunks(&at, hash, &[members]).await.ok()?.pop()??;
        let users = chunk.events.iter().filter_map(Pdu::state_key);
        Some(users.filter(|it| is_user_of(self.member.own_name(), it)).map(Into::into).collect())
    }

    /// Refuses unless a resident proves something soon.
    pub async fn require_in_reach(&self) -> Result<()> {
        let Snapshot { heads, state_hash, .. } =
            self.member.snapshot().ok_or(MemberError::Resident)?;
        let (at, hash) = (At::heads(heads), state_hash.parse().map_err(JobError::internal)?);
        let create = [("m.room.create".into(), String::new())];
        let asking = self.member.proven_entries(&at, hash, &create);
        let silence = |_| JobError::unavailable("no resident has answered");
        timeout(Timers::DEFAULT.feed.member_stale, asking).await.map_err(silence)??;
        Ok(())
    }

    /// Erases what is redacted, since a resident may lack a redaction or ignore it.
    async fn found(&self, events: Vec<(Pdu, usize)>) -> Result<Vec<Found>> {
        let erased = self
            .member
            .redactions_for_users(events.iter().map(|it| it.0.clone()).collect())
            .await?;
        let mut found = Vec::new();
        for (pdu, position) in events {
            found.push(match erased.get(&pdu.id()) {
                Some(&by) => {
                    let redaction = match by {
                        Some(id) => self.member.stored_event(id).await?,
                        None => None,
                    };
                    let redaction = redaction.map(|it| (it.event.pdu, it.position as usize));
                    Found { pdu: pdu.redacted(), position, redaction, lacks_content: false }
                }
                None => Found { lacks_content: !pdu.is_whole(), pdu, position, redaction: None },
            });
        }
        Ok(found)
    }

    async fn shown(
        &mut self,
        extent: &Extent,
        mut events: Vec<(JudgedEvent, usize)>,
    ) -> Result<Vec<Found>> {
        events.retain(|it| it.0.is_shown);
        let within = self.within(extent, events.iter().map(|it| it.0.pdu.id()).collect()).await?;
        events.retain(|it| within.contains(&it.0.pdu.id()));
        self.states_before.extend(events.iter().map(|it| (it.0.pdu.id(), it.0.state_hash)));
        self.found(events.into_iter().map(|(event, at)| (event.pdu, at)).collect()).await
    }

    /// Those of some earlier positions, and of some new ones, whose messages still lack their content.
    async fn withheld(&self, earlier: &[usize], new: Range<usize>) -> Result<Vec<usize>> {
        let mut stored = Vec::new();
        for &position in earlier {
            stored.extend(self.stored(position..position + 1).await?);
        }
        // A longer span is limited anyway.
        stored.extend(
            self.stored(new.start.max(new.end.saturating_sub(MAX_SEARCHED))..new.end).await?,
        );
        stored.retain(|StoredEvent { event, .. }| {
            event.is_shown && !event.pdu.is_whole() && event.pdu.state_key().is_none()
        });
        let blanks = stored.into_iter().map(|it| (it.event.pdu, it.position as usize)).collect();
        let blanks = self.found(blanks).await?.into_iter().filter(|it| it.lacks_content);
        let mut positions = Vec::from_iter(blanks.map(|it| it.position));
        Ok(positions.split_off(positions.len().saturating_sub(MAX_WITHHELD)))
    }

    /// Those of an extent's withheld positions whose events it has again, whole.
    async fn repeated(&self, extent: &Extent) -> Result<Vec<usize>> {
        let mut positions = Vec::new();
        for &position in &extent.withheld {
            if let Some(blank) = self.stored(position..position + 1).await?.pop()
                && let Some(newest) = self.member.stored_event(blank.event.pdu.id()).await?
                && newest.event.pdu.is_whole()
                && (newest.position as usize) < extent.end
            {
                positions.push(position);
            }
        }
        Ok(positions)
    }

    /// Whether some events cite one that has filled a gap only after an extent's end.
    async fn cite_later(&self, extent: &Extent, events: &[Found]) -> Result<bool> {
        let mut cited =
            BTreeSet::from_iter(events.iter().flat_map(|it| it.pdu.prev_events()).copied());
        events.iter().for_each(|it| _ = cited.remove(&it.pdu.id()));
        for id in cited {
            if self
                .member
                .stored_event(id)
                .await?
                .is_some_and(|it| it.position as usize >= extent.end)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// An event of an extent, with its position.
    async fn judged(&self, extent: &Extent, id: EventId) -> Result<Option<(JudgedEvent, usize)>> {
        let heads = &state_of(extent)?.0.heads;
        Ok(match self.member.stored_event(id).await? {
            Some(it) if (it.position as usize) < extent.end => {
                Some((it.event, it.position as usize))
            }
            // Witnesses answer this at once, and would wait for an event that they are asked to sign.
            _ if self.member.ancestors_among(&[id], heads).await?.is_empty() => None,
            _ => Some((self.member.event(id).await?, 0)),
        })
    }

    async fn state_before(&self, id: EventId) -> Result<Hash> {
        match self.states_before.get(&id) {
            Some(hash) => Ok(*hash),
            None => Ok(self.member.event(id).await?.state_hash),
        }
    }
}

#[async_trait]
impl View for MemberView<'_> {
    fn fits(&self, extent: &Extent) -> bool {
        extent.fed.is_some() && self.member.has_had(extent.print, extent.end as u64)
    }

    fn require_ready(&self) -> Result<()> {
        if self.member.is_restored() {
            return Err(JobError::unavailable(
                "this server has lost data, and the witnesses of a room have yet to confirm its membership: \
                 wait for them, or forget that join",
            ));
        }
        self.member.is_in_charge().then_some(()).ok_or_else(|| MemberError::Resident.into())
    }

    async fn measure(
        &mut self,
        _: &[EventId],
        earlier: Option<&Extent>,
        mut users: BTreeSet<String>,
    ) -> Result<(Extent, BTreeSet<String>)> {
        self.require_ready()?;
        let Snapshot { epoch, positions, heads, state_hash, entries, pending_join, has_gap } =
            self.member.snapshot().ok_or(MemberError::Resident)?;
        let earlier = earlier.filter(|it| self.fits(it));
        let (before, end) = (earlier.and_then(|it| it.fed.as_deref()), positions.end as usize);
        // No resident's word on what has changed may decide who reads on.
        let is_unchanged = before
            .is_some_and(|it| (&it.state_hash, it.pending_join) == (&state_hash, pending_join));
        let is_own = |key: &Key| key.0 == MEMBER && is_user_of(self.member.own_name(), &key.1);
        let (named, has_holes) = self.keys_at(earlier.map_or(0, |it| it.end)..end, is_own).await?;
        let named = BTreeSet::from_iter(named.into_keys().map(|it| it.1));
        let mut awaited = before.map_or(Vec::new(), |it| it.awaited.clone());
        awaited.retain(|it| !named.contains(it));
        awaited.extend(named.iter().cloned());
        awaited.retain(|it| !users.contains(it));
        match before {
            Some(_) if is_unchanged => users.clear(),
            Some(_) => users.extend(awaited.iter().cloned()),
            None => drop(users.insert(self.own_event(self.member.join()).await?.sender().into())),
        }
        users.extend(named);
        let has_holes =
            awaited.drain(..awaited.len().saturating_sub(MAX_AWAITED)).len() > 0 || has_holes;
        // A join can be in a gap, or have reached the timeline on a branch that is only merged now.
        if has_holes || has_gap || !is_unchanged {
            users.extend(self.member.users_with_joins().await?);
        }
        let had_all_users = !has_holes && before.is_some_and(|it| it.has_all_users);
        let fed = FedState {
            heads,
            state_hash,
            entries,
            pending_join,
            has_gap,
            has_all_users: had_all_users,
            awaited,
        };
        let fed = Some(fed.into());
        let mut extent = Extent { end, print: epoch, is_narrowed: true, fed, ..Extent::default() };
        if let Some(earlier) = earlier {
            extent.withheld = self.withheld(&earlier.withheld, earlier.end..end).await?;
            extent.repeated = self.repeated(&extent).await?;
        }
        // Our users may have been in the room since before the timeline.
        if (has_holes || before.is_none())
            && let Some(own) = self.own_users(&extent).await
        {
            users.extend(own);
            extent.fed.iter_mut().for_each(|it| it.has_all_users = true);
        }
        Ok((extent, users))
    }

    async fn up_to(&mut self, extent: &Extent, last: EventId) -> Result<Extent> {
        let (fed, _, _) = state_of(extent)?;
        // After this server's own removal, the state is at hand.
        if fed.heads == [last] && self.member.ending().is_some() {
            return Ok(Extent { ends_at_heads: true, ..extent.clone() });
        }
        let finding = self.member.state_at(&At::heads([last])).await?.finding;
        let stored = self.member.stored_event(last).await?.filter(|it| !it.is_backfilled);
        let end = stored.map_or(extent.end, |it| extent.end.min(it.position as usize + 1));
        let (state_hash, entries) = (finding.state_hash.to_string(), finding.entries);
        let fed =
            FedState { heads: vec![last], state_hash, entries, pending_join: None, ..fed.clone() };
        Ok(Extent { end, ends_at_heads: true, fed: Some(fed.into()), ..extent.clone() })
    }

    async fn within(&mut self, extent: &Extent, ids: Vec<EventId>) -> Result<BTreeSet<EventId>> {
        match extent.ends_at_heads {
            true => Ok(self.member.ancestors_among(&ids, &state_of(extent)?.0.heads).await?),
            false => Ok(ids.into_iter().collect()),
        }
    }

    fn resume(
        &mut self,
        from: &Extent,
        to: &Extent,
        _: Option<&Member>,
    ) -> Result<Option<Resumed>> {
        let late = from.released_by(to).collect();
        let is_limited = state_of(to)?.0.has_gap && from.end < to.end || from.has_overtaken(&late);
        Ok(self.fits(from).then(|| Resumed { from: from.clone(), late, is_limited }))
    }

    async fn events(
        &mut self,
        extent: &Extent,
        positions: Range<usize>,
    ) -> Result<(Vec<Found>, Option<Hole>)> {
        let (count, stored) = (positions.len(), self.stored(positions).await?);
        // A handover empties the timeline.
        self.require_ready()?;
        let in_order = stored.into_iter().filter(|it| !it.is_backfilled);
        let mut events = Vec::from_iter(in_order.map(|it| (it.event, it.position as usize)));
        let judging = self.member.hide_unapproved(events.iter_mut().map(|it| &mut it.0).collect());
        let unanswered = judging.await?.then_some(Hole::Unanswered);
        let (has_fewer, mut shown) = (events.len() < count, self.shown(extent, events).await?);
        shown.iter_mut().for_each(|it| it.lacks_content |= extent.withheld.contains(&it.position));
        let lacks_some =
            has_fewer || extent.ends_at_heads && self.cite_later(extent, &shown).await?;
        Ok((shown, lacks_some.then_some(Hole::Unstored).or(unanswered)))
    }

    async fn events_before(
        &mut self,
        extent: &Extent,
        places: (&Place, Option<&Goal>),
        count: usize,
    ) -> Result<(Vec<Found>, Option<Place>)> {
        self.page(extent, places, count).await
    }

    async fn event(&mut self, extent: &Extent, id: EventId) -> Result<Option<Found>> {
        let mut event = self.judged(extent, id).await?;
        if let Some((event, _)) = &event {
            self.member.seek_redaction_of(&event.pdu).await?;
        }
        if self.member.hide_unapproved(event.iter_mut().map(|it| &mut it.0).collect()).await? {
            return Err(unanswered());
        }
        Ok(self.shown(extent, Vec::from_iter(event)).await?.pop())
    }

    async fn sender_of(&mut self, extent: &Extent, id: EventId) -> Result<Option<String>> {
        Ok(self.judged(extent, id).await?.map(|it| it.0.pdu.sender().into()))
    }

    fn adopt(&self, extent: &Extent, place: &Place, _: Option<&Member>) -> Option<Place> {
        match *place {
            Place::Fed { position, end, epoch } if self.member.has_had(epoch, end as u64) => {
                let [position, end] = [position, end].map(|it| it.min(extent.end));
                Some(Place::Fed { position, end, epoch })
            }
            Place::Log { position: 0, end: 0, .. } | Place::Old(_) => Some(place.clone()),
            _ => None,
        }
    }

    async fn is_approved(&mut self, position: usize) -> Result<bool> {
        let mut stored = self.stored(position..position + 1).await?;
        self.member.hide_unapproved(stored.iter_mut().map(|it| &mut it.event).collect()).await?;
        Ok(stored.iter().any(|it| it.event.is_shown))
    }

    async fn is_obeyed(&mut self, redaction: &Found) -> Result<bool> {
        Ok(self.member.has_obeyed(&redaction.pdu).await?)
    }

    async fn entries_before(&mut self, wanted: Vec<(EventId, Key)>) -> Result<Vec<Option<Pdu>>> {
        let (mut hashes, mut by_state) = (Vec::new(), HashMap::<_, (_, Vec<Key>)>::new());
        for (id, key) in &wanted {
            let hash = self.state_before(*id).await?;
            hashes.push(hash);
            by_state.entry(hash).or_insert((At::Event(*id), Vec::new())).1.push(key.clone());
        }
        let (member, proofs) = (self.member, self.proofs);
        let asking = Vec::from_iter(by_state.into_iter().map(|(hash, (at, keys))| async move {
            proofs.entries(member, (&at, hash), &keys).await.map(|it| (hash, it))
        }));
        let states: HashMap<_, _> =
            stream::iter(asking).buffer_unordered(STATES_ASKED_AT_ONCE).try_collect().await?;
        let entries =
            hashes.iter().zip(&wanted).map(|(hash, (_, key))| states.get(hash)?.get(key).cloned());
        let entries = Vec::from_iter(entries);
        let erased =
            member.redactions_for_users(entries.iter().flatten().cloned().collect()).await?;
        let erase = |it: Pdu| if erased.contains_key(&it.id()) { it.redacted() } else { it };
        Ok(entries.into_iter().map(|it| it.map(erase)).collect())
    }

    async fn entry_ids(&mut self, extent: &Extent, keys: &[Key]) -> Result<Vec<Option<EventId>>> {
        let entries = self.entries(extent, keys).await?;
        Ok(keys.iter().map(|key| entries.get(key).map(Pdu::id)).collect())
    }

    async fn memberships(&mut self, extent: &Extent, users: &[String]) -> Result<Vec<Vec<Step>>> {
        let keys = Vec::from_iter(users.iter().map(|it| member_key(it)));
        let (mut entries, mut lines) = (self.entries(extent, &keys).await?, Vec::new());
        for key in keys {
            let (mut entry, mut line) = (entries.remove(&key), Vec::new());
            while let Some(step) = entry.take().as_ref().and_then(step_of) {
                if step.membership != Membership::Join && line.len() < MAX_MEMBERSHIPS {
                    entry =
                        self.entries_before(vec![(step.id, key.clone())]).await?.pop().flatten();
                }
                line.push(step);
            }
            lines.push(line);
        }
        Ok(lines)
    }

    async fn changed_keys(&mut self, from: &Extent, to: &Extent) -> Result<Option<Vec<Key>>> {
        let ((_, earlier, before), (_, later, after)) = (state_of(from)?, state_of(to)?);
        if before == after {
            return Ok(Some(Vec::new()));
        }
        let known = self.keys_at(from.end..to.end, |_| true).await?.0.into_keys().collect();
        Ok(self.member.changed_keys([(&earlier, before), (&later, after)], known).await?)
    }

    async fn former_entries(&mut self, extent: &Extent) -> Result<Option<Vec<Pdu>>> {
        let (mut newest, _) = self.keys_at(0..extent.end, |_| true).await?;
        if newest.len() > MAX_FORMER_ENTRIES {
            return Ok(None);
        }
        let entries = self.entries(extent, &Vec::from_iter(newest.keys().cloned())).await?;
        newest.retain(|key, _| !entries.contains_key(key));
        let mut events = Vec::new();
        for id in newest.into_values() {
            let stored = self.member.stored_event(id).await?.map(|it| it.event);
            events.extend(stored.filter(|it| it.is_accepted).map(|it| it.pdu.redacted()));
        }
        Ok(Some(events))
    }

    async fn last_early_event(&mut self, given: &BTreeSet<usize>) -> Result<Option<usize>> {
        let Some((first, last)) = given.first().zip(given.last()) else { return Ok(None) };
        let stored = self.stored(first.saturating_sub(order::SEARCHED_BEFORE)..last + 1).await?;
        let events = stored.iter().map(|StoredEvent { position, event, .. }| {
            (*position as usize, event.pdu.id(), event.pdu.prev_events())
        });
        // What follows a repeat may lie any way back.
        let has_repeat =
            stored.iter().any(|it| it.is_repeat && given.contains(&(it.position as usize)));
        let before_all = first.checked_sub(1).filter(|_| has_repeat);
        Ok(order::last_early(&Vec::from_iter(events), given).max(before_all))
    }

    async fn some_members(
        &mut self,
        extent: &Extent,
        most_entries: u64,
    ) -> Result<Option<Vec<(String, bool)>>> {
        let entries = state_of(extent)?.0.entries;
        let Some(range) = chunk::Range::cover(entries).pop().filter(|_| entries <= most_entries)
        else {
            return Ok(None);
        };
        let Some(mut events) = self.range(extent, range).await? else { return Ok(None) };
        let is_in = |it| matches!(membership_of(it).as_deref(), Some("join" | "invite"));
        events.sort_by_key(Pdu::depth);
        Ok(events.iter().map(|it| Some((it.state_key()?.into(), is_in(it)))).collect())
    }

    fn slices(&mut self, extent: &Extent, part: Part) -> Result<Vec<Slice>> {
        // The first range has all but the members.
        let cover = chunk::Range::cover(state_of(extent)?.0.entries);
        let (ranges, mut keys) = match part {
            Part::All => (&cover[..], Vec::new()),
            Part::Members => (&cover[1..], Vec::new()),
            Part::Settings(keys) => (&cover[..1], keys),
            Part::Only(keys) => (&[][..], keys),
        };
        keys.sort_unstable();
        keys.dedup();
        let keys = keys.chunks(KEYS_PER_SLICE).map(|it| Slice::Keys(it.into()));
        Ok(ranges.iter().copied().map(Slice::Proven).chain(keys).collect())
    }

    async fn read(&mut self, extent: &Extent, slice: Slice) -> Result<(Vec<Found>, Vec<Slice>)> {
        let events = match slice {
            Slice::Keys(keys) => self.entries(extent, &keys).await?.into_values().collect(),
            Slice::Proven(range) => match self.range(extent, range).await? {
                Some(events) => events,
                None => {
                    return Ok((
                        Vec::new(),
                        range.halves().into_iter().flatten().map(Slice::Proven).collect(),
                    ));
                }
            },
            Slice::Log(_) => return Err(JobError::internal("a resident's slice")),
        };
        Ok((self.found(events.into_iter().map(|it| (it, 0)).collect()).await?, Vec::new()))
    }

    async fn preview(&mut self, invite: EventId) -> Result<Vec<Stripped>> {
        preview_on_member(self.member, invite).await
    }
}

fn state_of(extent: &Extent) -> Result<(&FedState, At, Hash)> {
    let fed = extent.fed.as_deref().ok_or_else(|| JobError::internal("a resident's extent"))?;
    let hash = fed.state_hash.parse().map_err(JobError::internal)?;
    Ok((fed, At::heads(fed.heads.iter().copied()), hash))
}

fn step_of(event: &Pdu) -> Option<Step> {
    let membership = match &*membership_of(event)? {
        "join" => Membership::Join,
        "invite" => Membership::Invite,
        "knock" => Membership::Knock,
        "ban" => Membership::Ban,
        _ => Membership::Leave,
    };
    Some(Step { id: event.id(), membership, is_own: event.state_key() == Some(event.sender()) })
}
