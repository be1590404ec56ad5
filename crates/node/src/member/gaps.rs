//! The gaps that a feed leaves in the timeline, and how they are filled.
//!
//! A page proves its events, but not that they are the ones which the member lacks. That a gap ends, and
//! that a page does not go beyond its end, is believed only of the witnesses.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use roomstate_certificate::frame::{self, Frame, SealedEvent};
use roomstate_certificate::{At, Checkpoint, Hash, Link};
use roomstate_event::{EventId, ServerName};
use roomstate_federation::now;
use roomstate_protocol::Random;
use roomstate_protocol::feed::wire::{MAX_HEADS, MAX_PAGE_STARTS};
use roomstate_store::Database;
use tokio::time::{sleep, timeout};

use super::ending::Ending;
use super::entries::{entry_at, entry_of};
use super::extent::LARGEST_GAP;
use super::first_look::{FirstLook, Place};
use super::paging::Wanted;
use super::progress::{Gap, OWED, OWN_COPIES, Part, Progress, ids_of};
use super::redactions::Reaches;
use super::residents::Miss;
use super::{Inner, Member, MemberError, TIMERS, View, timeline};
use crate::rooms::membership_of;

/// Gaps are filled no faster than this. After a heal all members have one at the same moment, and
/// the residents' uplinks must stay free for joins.
const BYTES_A_SECOND: u32 = 1 << 20;
/// After a page from before its join, a member rests this many times as long as the page took. So it
/// slows down when its own machine or the resident's is busy.
const REST_AFTER_OLD_PAGE: u32 = 50;
/// How far the end of a gap is moved back after one failed page.
const MOST_STEPS_BACK: usize = 64;
/// The question about a page also covers so many of the links that it leaves. Most gaps then need no further page.
const LINKS_ASKED_AHEAD: usize = 128;

/// A page of a gap, with only events that the gap lacks.
pub(super) struct GapPage {
    pub frame: Frame,
    /// Links of the gap and parents of the page that the heads from before the gap lead to.
    older: BTreeSet<EventId>,
    bytes: usize,
}

/// What a page has done to the timeline.
struct Filled {
    /// The page's events, and how many of them were new. The others say nothing about the gap's size.
    events: HashSet<EventId>,
    new: usize,
    /// Their parents that the timeline lacks, and those that only events from before the join cite.
    lacking: BTreeSet<Link>,
    old: BTreeSet<Link>,
    /// As in [`GapPage`].
    older: BTreeSet<EventId>,
}

/// What one page of a gap passes on to the next.
#[derive(Default)]
struct Filler {
    /// The resident that is asked first.
    source: Option<ServerName>,
    /// Whether no resident had some page of this gap.
    has_failed: bool,
    /// Links that go first. A page begins at its newest link, so a feed that keeps adding some would starve the others.
    passed_over: BTreeSet<Link>,
}

impl Progress {
    /// The parents that these events cite, if all that cite them are older than the join.
    pub(super) fn cited_only_before_join(&self, events: &[SealedEvent]) -> BTreeSet<Link> {
        let cited = |are_old: bool| {
            let events = events.iter();
            let events =
                events.filter(|it| (it.pdu.origin_server_ts() < self.joined_ms) == are_old);
            BTreeSet::from_iter(events.flat_map(|event| &event.record.prev).copied())
        };
        &cited(true) - &cited(false)
    }

    /// Notes events that the heads after `held` lead to, and that the timeline lacks. Those among
    /// `old` are not urgent.
    pub(super) fn widen_gaps(
        &mut self,
        lacking: BTreeSet<Link>,
        old: &BTreeSet<Link>,
        held: &[EventId],
    ) {
        // A frame may bring no event, and its gap must still count as the later one.
        let after_others = self.gaps.iter().flatten().map(|gap| gap.opened_at + 1);
        let opened_at = after_others.fold(self.timeline.next, u64::max);
        self.gaps_opened += u64::from(!lacking.is_empty());
        self.widen(Part::Recent, &lacking - old, (held, opened_at));
        self.widen(Part::Old, &lacking & old, (held, opened_at));
    }

    /// A gap keeps the oldest `held` of all its links. Newer heads may lead to those links already.
    fn widen(&mut self, part: Part, links: BTreeSet<Link>, (held, opened_at): (&[EventId], u64)) {
        if links.is_empty() {
            return;
        }
        let from = Checkpoint { create: self.heads.create, seals: Vec::new() };
        let new = Gap { from, held: held.into(), fetched: 0, opened_at };
        let gap = self.gaps[part as usize].get_or_insert(new);
        if opened_at < gap.opened_at {
            (gap.held, gap.opened_at) = (held.into(), opened_at);
        }
        let all = BTreeSet::from_iter(links.into_iter().chain(gap.from.seals.drain(..)));
        gap.from.seals.extend(all);
    }

    /// Moves a gap on by a page that began at the links `asked`. Returns those that it has passed over, if it has
    /// left nothing else to do.
    ///
    /// Only the oldest `held` of the open gaps settles a link. Newer heads also lead to what the earlier gap lacks,
    /// and that gap may never get there: it stops at each event that a frame has brought from its midst.
    fn narrow(&mut self, part: Part, asked: &[Link], page: Filled) -> BTreeSet<Link> {
        let Filled { events, new, mut lacking, old, older } = page;
        let Some(mut gap) = self.gaps[part as usize].take() else { return BTreeSet::new() };
        let mut links = BTreeSet::from_iter(gap.from.seals.drain(..));
        links.retain(|link| !events.contains(&link.id));
        lacking.retain(|link| !gap.held.contains(&link.id) && !links.contains(link));
        let below_held = links.union(&lacking).filter(|link| older.contains(&link.id));
        let below_held = BTreeSet::from_iter(below_held.copied());
        (links, lacking) = (&links - &below_held, &lacking - &below_held);

        let (other, since) = (part.other(), (&gap.held[..], gap.opened_at));
        if self.gaps[other as usize].as_ref().is_some_and(|it| it.opened_at < gap.opened_at) {
            self.widen(other, below_held, since);
        }
        if part == Part::Recent {
            self.widen(Part::Old, &lacking & &old, since);
            lacking = &lacking - &old;
        }
        let mut passed_over = BTreeSet::new();
        gap.fetched += new.max(usize::from(!events.is_empty()));
        if lacking.is_empty() {
            passed_over.extend(asked.iter().filter(|link| links.contains(link)));
            // What the feed has added meanwhile is a gap of its own size.
            if passed_over.is_empty() {
                gap.fetched = gap.fetched.min(1);
            }
        }
        gap.from.seals.extend(links.into_iter().chain(lacking));
        if !gap.from.seals.is_empty() {
            self.gaps[part as usize] = Some(gap);
        } else if let Some(later) = &mut self.gaps[other as usize]
            && gap.opened_at < later.opened_at
        {
            (later.held, later.opened_at) = (gap.held, gap.opened_at);
        }
        passed_over
    }

    /// The heads under whose state pages are proven, and the hash of that state.
    pub(super) fn last_state(&self) -> Option<(At, Hash)> {
        match &self.last_readable {
            Some((last, state_hash)) => Some((At::heads(last.clone()), state_hash.parse().ok()?)),
            None => Some((self.at(), self.parsed_state_hash().ok()?)),
        }
    }
}

impl Member {
    /// One resident's page of a gap, if the witnesses agree with it about where the gap ends.
    pub(super) async fn gap_page_from(
        &self,
        resident: ServerName,
        wanted: &Wanted<'_>,
    ) -> Result<GapPage, Miss> {
        let page = self.page_from(resident, wanted).await?;
        Ok(self.confirm_page(page, wanted).await?.ok_or("its page does not fit the gap")?)
    }

    /// The first good page of one of these residents. A further one is not asked merely because the
    /// witnesses are slow, which would multiply the questions to them.
    async fn gap_page(
        &self,
        mut residents: Vec<ServerName>,
        wanted: &Wanted<'_>,
    ) -> Result<(ServerName, GapPage), MemberError> {
        loop {
            let ask = |resident| self.page_from(resident, wanted);
            let (source, page) =
                self.ask_in_order(residents.clone(), TIMERS.feed.member_gap_hedge, ask).await?;
            match self.confirm_page(page, wanted).await? {
                Some(page) => return Ok((source, page)),
                None => residents.retain(|it| *it != source),
            }
        }
    }

    /// Gives nothing for a page that leaves out all of the gap, or has events from before it.
    async fn confirm_page(
        &self,
        (frame, bytes): (Frame, usize),
        wanted: &Wanted<'_>,
    ) -> Result<Option<GapPage>, MemberError> {
        if frame.events.is_empty() {
            let asked = ids_of(&wanted.from[..wanted.from.len().min(MAX_PAGE_STARTS)]);
            let older = self.older_than_gap(&asked, wanted.held).await?;
            return Ok((older.len() >= asked.len()).then_some(GapPage { frame, older, bytes }));
        }
        // If any event of the page is older than the gap, then so is one that has no parent in the page.
        let ids = HashSet::<EventId>::from_iter(frame.events.iter().map(|event| event.pdu.id()));
        let events = frame.events.iter().map(|event| &event.pdu);
        let oldest = events.filter(|it| !it.prev_events().iter().any(|id| ids.contains(id)));
        let oldest = Vec::from_iter(oldest.map(|event| event.id()));
        let cited = frame.events.iter().flat_map(|event| &event.record.prev);
        let left = cited.chain(wanted.from).map(|link| link.id).filter(|id| !ids.contains(id));
        let ahead = BTreeSet::from_iter(left).into_iter().take(LINKS_ASKED_AHEAD);
        let asked = Vec::from_iter(oldest.iter().copied().chain(ahead));
        let older = self.older_than_gap(&asked, wanted.held).await?;
        let fits = !oldest.iter().any(|id| older.contains(id));
        Ok(fits.then_some(GapPage { frame, older, bytes }))
    }

    /// The feeder has surely resolved the heads, and its connection is open. But it may have made the
    /// gap on purpose, so it is asked for the first page only, and is not believed if it blanks anything.
    async fn first_page_from_feeder(&self, wanted: &Wanted<'_>) -> Option<GapPage> {
        let feeder = self.contacts.lock().proven_feeder.clone()?;
        let page = timeout(TIMERS.feed.member_gap_hedge, self.page_from(feeder, wanted)).await;
        let page = self.confirm_page(page.ok()?.ok()?, wanted).await.ok()??;
        let is_blank = |event: &SealedEvent| event.is_shown && !event.pdu.is_whole();
        (!page.frame.events.iter().any(is_blank)).then_some(page)
    }
}

/// Fills this part of each gap that the feed leaves.
pub(super) async fn keep_filling(member: &Member, part: Part) {
    let (mut random, mut filler) = (Random::from_rng(&mut rand::rng()), Filler::default());
    loop {
        filler.has_failed &= member.view.borrow().progress.gaps[part as usize].is_some();
        let count =
            |view: &View| Some(view.progress.gaps[part as usize].as_ref()?.from.seals.len());
        // Any user can cite very many old events, and each update stores those links until they are settled.
        if member.until(count).await <= MAX_PAGE_STARTS && part == Part::Old {
            sleep(TIMERS.feed.member_old_gap.mul_f64(random.random_range(0.5..1.0))).await;
        }
        filler.source = None;
        while let Some(rest) = Box::pin(fill_some(member, part, &mut filler)).await {
            sleep(rest).await;
        }
        sleep(TIMERS.feed.member_gap).await;
    }
}

/// Fetches one page of the gap, and says how long to rest if there may be more.
async fn fill_some(member: &Member, part: Part, filler: &mut Filler) -> Option<Duration> {
    let (Filler { source, has_failed, passed_over }, began) = (filler, now().time);
    let progress = member.view.borrow().progress.clone();
    let (gap, (at, state_hash)) = (progress.gaps[part as usize].as_ref()?, progress.last_state()?);
    let links = readable_links(member, &progress, part).await?;
    let from =
        &mut if *has_failed { present_branch_first(member, links, &at).await? } else { links };
    if from.iter().any(|link| passed_over.contains(link)) {
        from.retain(|link| passed_over.contains(link));
    }
    let wanted = Wanted { from, held: &gap.held, limit: frame::MAX_EVENTS, at: &at, state_hash };
    let is_first = part == Part::Recent && gap.fetched == 0;
    let mut page = if is_first { member.first_page_from_feeder(&wanted).await } else { None };
    if page.is_none() {
        let mut residents = member.before_witnesses(member.contacts.lock().for_a_gap());
        residents.sort_by_key(|name| Some(name) != source.as_ref());
        let Ok(answer) = member.gap_page(residents, &wanted).await else {
            *has_failed = true;
            step_back_from_left_branch(member, part, gap, &at).await;
            return None;
        };
        (*source, page) = (Some(answer.0), Some(answer.1));
    }
    let mut page = page?;
    tracing::debug!(?source, ?part, events = page.frame.events.len(), "a page of a gap has come");
    let reaches = member.judge_page(&wanted, &mut page.frame).await.ok()?;
    let took = now().since(began);
    let place = Place::Gap { opened_at: gap.opened_at };
    let look = match progress.ending {
        None => Box::pin(member.first_look((&at, state_hash), &page.frame, place)).await.ok()?,
        Some(_) => FirstLook::default(),
    };
    let is_last = page.frame.events.is_empty() && from.len() <= MAX_PAGE_STARTS;
    let bytes = page.bytes;
    // One backdated event must not slow down the newer ones behind it.
    let is_old = |it: &SealedEvent| it.pdu.origin_server_ts() < progress.joined_ms;
    let can_wait = part == Part::Old && page.frame.events.first().is_some_and(is_old);
    let (asked, held, asked_at) = (from.clone(), gap.held.clone(), progress.timeline.next);
    let narrow = move |member: &Inner, database: &mut Database, view: &mut View| {
        let is_same_gap =
            view.progress.gaps[part as usize].as_ref().is_some_and(|it| it.held == held);
        let is_over = !matches!(view.progress.ending, None | Some(Ending::Removed(_)));
        let since = asked_at..view.progress.timeline.next;
        if is_over || !is_same_gap || is_outdated(member, database, &page.frame, since)? {
            return Ok(BTreeSet::new());
        }
        let start = view.progress.timeline.next;
        let passed_over = narrow_gap(member, database, view, (part, &asked), page, &reaches)?;
        look.hide(member, database, view, start).map(|()| passed_over)
    };
    *passed_over = member.write(narrow).await.ok()?;
    let rest = if can_wait { took * REST_AFTER_OLD_PAGE } else { Duration::ZERO };
    let least = Duration::from_secs(bytes as u64) / BYTES_A_SECOND;
    (!is_last).then_some(rest.min(TIMERS.feed.member_old_gap).max(least))
}

/// Those links that the heads `at` lead to, or else all. The others may have vanished with a branch that the
/// member has left, and no resident answers for a page if it lacks one of its links.
async fn present_branch_first(member: &Member, links: Vec<Link>, at: &At) -> Option<Vec<Link>> {
    let present = member.ancestors_among(&ids_of(&links), at.events()).await.ok()?;
    let is_due = |link: &Link| present.is_empty() || present.contains(&link.id);
    Some(links.into_iter().filter(is_due).collect())
}

/// The heads from before a gap may be on a branch that the member has left, and that has vanished with the
/// servers that had it. No witness can then say where the gap ends. So those that the heads `at` do not lead to
/// give way to their parents. That loses nothing, since the timeline has them.
async fn step_back_from_left_branch(member: &Member, part: Part, gap: &Gap, at: &At) -> Option<()> {
    let mut held = BTreeSet::from_iter(gap.held.iter().copied());
    for _ in 0..MOST_STEPS_BACK {
        let asked = Vec::from_iter(held.iter().copied());
        let kept = member.ancestors_among(&asked, at.events()).await.ok()?;
        let left = &held - &kept;
        let parents = member.read(|member, database, _| parents_of(member, database, left));
        let earlier = &kept | &parents.await.ok()?;
        if earlier == held || earlier.is_empty() || earlier.len() > MAX_HEADS {
            break;
        }
        held = earlier;
    }
    let before = gap.held.clone();
    let step_back = move |_: &Inner, _: &mut Database, View { progress, .. }: &mut View| {
        if let Some(gap) = progress.gaps[part as usize].as_mut().filter(|it| it.held == before) {
            gap.held = held.into_iter().collect();
        }
        Ok(())
    };
    member.write(step_back).await.ok()
}

/// The parents of some events. One that the timeline lacks stands for its own.
fn parents_of(
    member: &Inner,
    database: &mut Database,
    events: BTreeSet<EventId>,
) -> io::Result<BTreeSet<EventId>> {
    let mut parents = BTreeSet::new();
    for id in events {
        let entry = entry_of(member, database, &id)?;
        parents.extend(entry.map_or(vec![id], |(_, it)| it.event.pdu.prev_events().into()));
    }
    Ok(parents)
}

/// The links of a gap that residents will answer for. After a removal those are its ancestors, and once
/// only others are left, the gap is given up.
async fn readable_links(member: &Member, progress: &Progress, part: Part) -> Option<Vec<Link>> {
    let mut links = progress.gaps[part as usize].as_ref()?.from.seals.clone();
    let Some((last, _)) = &progress.last_readable else { return Some(links) };
    let readable = member.ancestors_among(&ids_of(&links), last).await.ok()?;
    links.retain(|link| readable.contains(&link.id));
    if links.is_empty() {
        let asked = progress.gaps[part as usize].clone();
        let give_up = move |_: &Inner, _: &mut Database, View { progress, .. }: &mut View| {
            if progress.last_readable.is_some() && progress.gaps[part as usize] == asked {
                progress.gaps[part as usize] = None;
                progress.timeline.skip();
            }
            Ok(())
        };
        let _ = member.write(give_up).await;
    }
    (!links.is_empty()).then_some(links)
}

/// Whether the entries at these positions remove a sender of the page, which was judged without that.
fn is_outdated(
    member: &Inner,
    database: &mut Database,
    page: &Frame,
    positions: std::ops::Range<u64>,
) -> io::Result<bool> {
    let senders = HashSet::<&str>::from_iter(page.events.iter().map(|event| event.pdu.sender()));
    for position in positions {
        if let Some(event) = entry_at(member, database, position)?.map(|entry| entry.event.pdu)
            && event.state_key().is_some_and(|user| senders.contains(user))
            && matches!(membership_of(&event).as_deref(), Some("ban" | "leave"))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Appends a page, and returns what [`Progress::narrow`] does.
fn narrow_gap(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    (part, asked): (Part, &[Link]),
    GapPage { frame: Frame { events, .. }, older, .. }: GapPage,
    reaches: &Reaches,
) -> io::Result<BTreeSet<Link>> {
    let ids = events.iter().map(|event| event.pdu.id()).collect();
    let (old, before) =
        (view.progress.cited_only_before_join(&events), view.progress.timeline.next);
    let lacking =
        timeline::append(member, database, view, (events, reaches), timeline::Arrival::Gap)?;
    let new = (view.progress.timeline.next - before) as usize;
    let passed_over =
        view.progress.narrow(part, asked, Filled { events: ids, new, lacking, old, older });

    let is_too_large = |gap: &mut Gap| gap.fetched > LARGEST_GAP;
    if view.progress.gaps[part as usize].take_if(is_too_large).is_some() {
        tracing::warn!(
            room = member.create.room_id(),
            "leaving a large gap in the timeline unfilled"
        );
        leave_unfilled(member, database, view)?;
    }
    Ok(passed_over)
}

/// A gap may hold redactions of anything before it, so without it those contents must not be kept.
pub(super) fn leave_unfilled(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
) -> io::Result<()> {
    view.progress.timeline.skip();
    (view.progress.has_erased, view.progress.outdates_state_files) = (true, true);
    member.tables.owe_all(database, OWN_COPIES)?;
    view.owed = member.tables.count(database, OWED)?;
    timeline::prune(member, database, &mut view.progress.timeline, 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(byte: u8) -> EventId {
        EventId::from_bytes([byte; 32])
    }

    fn link(byte: u8) -> BTreeSet<Link> {
        BTreeSet::from([Link { id: id(byte), seal: Hash([0; 32]) }])
    }

    /// A page that brings these events and nothing to go on with, or finds them older than its gap.
    fn page(events: &[u8], older: &[u8]) -> Filled {
        let (lacking, old) = Default::default();
        let older = older.iter().copied().map(id).collect();
        Filled { events: events.iter().copied().map(id).collect(), new: 100, lacking, old, older }
    }

    fn links(progress: &Progress, part: Part) -> Vec<Link> {
        progress.gaps[part as usize].clone().map_or(Vec::new(), |gap| gap.from.seals)
    }

    #[test]
    fn only_the_heads_from_before_all_open_gaps_settle_a_link() {
        for (first, old) in [(Part::Old, link(1)), (Part::Recent, link(2))] {
            let mut progress = Progress::at_head(id(0));
            progress.widen_gaps(link(1), &old, &[id(10)]);
            progress.widen_gaps(link(2), &old, &[id(20)]);

            let mut first_ends = progress.clone();
            first_ends.narrow(first, &[], page(&[1], &[]));
            assert_eq!(first_ends.gaps[first.other() as usize].clone().unwrap().held, [id(10)]);

            progress.narrow(first.other(), &[], page(&[], &[2]));
            assert_eq!(ids_of(&links(&progress, first)), [id(1), id(2)]);
            progress.narrow(first, &[], page(&[1], &[2]));
            assert_eq!(progress.gaps, [None, None]);
        }
    }

    #[test]
    fn a_feed_that_adds_a_link_during_each_page_starves_no_other_and_makes_no_gap_large() {
        let mut progress = Progress::at_head(id(0));
        progress.widen_gaps(&link(1) | &link(2), &link(0), &[id(10)]);
        for (added, brought, passed_over) in [(3, &[2][..], link(1)), (4, &[1, 3], BTreeSet::new())]
        {
            let asked = links(&progress, Part::Recent);
            progress.widen_gaps(link(added), &link(0), &[id(20)]);
            assert_eq!(progress.narrow(Part::Recent, &asked, page(brought, &[])), passed_over);
        }
        assert_eq!(progress.gaps[Part::Recent as usize].clone().unwrap().fetched, 1);
    }

    #[test]
    fn links_that_move_to_a_newer_gap_keep_the_heads_from_before_their_own() {
        let mut progress = Progress::at_head(id(0));
        let old_held = |it: &Progress| it.gaps[Part::Old as usize].clone().unwrap().held;
        progress.widen_gaps(link(1), &link(1), &[id(20)]);
        progress.widen(Part::Old, link(2), (&[id(10)], 3));
        assert_eq!(old_held(&progress), [id(10)]);
        progress.widen_gaps(link(3), &link(3), &[id(30)]);
        assert_eq!(old_held(&progress), [id(10)]);
    }
}
