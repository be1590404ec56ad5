//! Pages of old events: for the gaps in the timeline, for scrolling back, and after a removal.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use roomstate_certificate::frame::{self, Age, Frame, SealedEvent};
use roomstate_certificate::{At, Checkpoint, Claim, Hash, Link};
use roomstate_event::{EventId, ServerName};
use roomstate_federation::now;
use roomstate_protocol::Random;
use roomstate_protocol::feed::wire::{MAX_PAGE_STARTS, PageRequest};
use roomstate_protocol::witness::MAX_QUESTION_HEADS;
use roomstate_store::Database;
use tokio::time::{sleep, timeout};

use super::ending::Ending;
use super::extent::LARGEST_GAP;
use super::progress::{Gap, Part, Progress, ids_of};
use super::redactions::Reaches;
use super::residents::Miss;
use super::{Inner, Member, MemberError, TIMERS, View, timeline};

/// Gaps are filled no faster than this. After a heal all members have one at the same moment, and
/// the residents' uplinks must stay free for joins.
const BYTES_A_SECOND: u32 = 1 << 20;
/// After a page from before its join, a member rests this many times as long as the page took. So it
/// slows down when its own machine or the resident's is busy.
const REST_AFTER_OLD_PAGE: u32 = 50;

/// Which old events are wanted, and under which state.
pub(super) struct Wanted<'a> {
    pub from: &'a [Link],
    pub held: &'a [EventId],
    pub limit: usize,
    pub at: &'a At,
    pub state_hash: Hash,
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
        for (gap, links) in self.gaps.iter_mut().zip([&lacking - old, &lacking & old]) {
            if !links.is_empty() {
                let from = Checkpoint { create: self.heads.create, seals: Vec::new() };
                let gap = gap.get_or_insert(Gap { from, held: held.into(), fetched: 0 });
                let all = BTreeSet::from_iter(links.into_iter().chain(gap.from.seals.drain(..)));
                gap.from.seals.extend(all);
            }
        }
    }

    pub(super) fn parsed_state_hash(&self) -> Result<Hash, MemberError> {
        self.state_hash.parse().map_err(MemberError::unanswered)
    }
}

impl Member {
    /// Up to `limit` of the events `from` and their ancestors, the newest first, and where the next
    /// page begins. Without `from`, it begins at the heads.
    pub async fn scroll_back(
        &self,
        from: Option<Vec<Link>>,
        limit: usize,
    ) -> Result<(Vec<SealedEvent>, Vec<Link>), MemberError> {
        let progress = self.current_progress().await?;
        let from = from.unwrap_or_else(|| progress.heads.seals.clone());
        let (at, state_hash) = (&progress.at(), progress.parsed_state_hash()?);
        let wanted = Wanted { from: &from, held: &[], limit, at, state_hash };
        let events = self.page(wanted).await?.events;
        Ok(going_back(from, events))
    }

    /// A checked page for which somebody is waiting.
    pub(super) async fn page(&self, wanted: Wanted<'_>) -> Result<Frame, MemberError> {
        let (_, (mut page, _)) = self.ask_residents(&[], |it| self.page_from(it, &wanted)).await?;
        // The resident may lack a redaction that we have, or ignore it.
        self.read(move |member, database, _| {
            for event in &mut page.events {
                super::redactions::erase_if_covered(member, database, event)?;
            }
            Ok(page)
        })
        .await
    }

    /// One resident's page, checked, and its size.
    async fn page_from(
        &self,
        resident: ServerName,
        &Wanted { from, held, limit, at, state_hash }: &Wanted<'_>,
    ) -> Result<(Frame, usize), Miss> {
        let from = &from[..from.len().min(MAX_PAGE_STARTS)];
        let request =
            PageRequest { from: ids_of(from), held: held.into(), heads: at.events().into(), limit };
        let request = self.post(&resident, "page", &request).max_response_bytes(frame::MAX_BYTES);
        let bytes = request.send().await?.bytes().await?;
        self.services.context.metrics.feed_bytes.inc_by(bytes.len() as u64);
        let context = frame::Context { create: &self.create, state_hash, age: Age::Old };
        let page = frame::verify(&bytes, context, from)?;
        if page.events.is_empty() && held.is_empty() && !from.is_empty() {
            return Err("it has left out events that the heads lead to".into());
        }
        Ok((page, bytes.len()))
    }
}

/// The events of a page that began at `from`, newest first, and where the next page begins.
pub(crate) fn going_back(
    from: Vec<Link>,
    mut events: Vec<SealedEvent>,
) -> (Vec<SealedEvent>, Vec<Link>) {
    let mut next = BTreeSet::from_iter(from);
    events.reverse();
    for event in &events {
        next.remove(&event.record.link());
        next.extend(event.record.prev.iter().copied());
    }
    (events, next.into_iter().collect())
}

/// Fills this part of each gap that the feed leaves.
pub(super) async fn keep_filling_gaps(member: &Member, part: Part) {
    let mut random = Random::from_rng(&mut rand::rng());
    loop {
        member.until(|view| view.progress.gaps[part as usize].as_ref().map(drop)).await;
        if part == Part::Old {
            sleep(TIMERS.member_old_gap.mul_f64(random.random_range(0.5..1.0))).await;
        }
        let (mut source, mut began) = (None, now().time);
        while let Some(bytes) = fill_some(member, part, &mut source).await {
            let rest = match part {
                Part::Recent => Duration::ZERO,
                Part::Old => TIMERS.member_old_gap.min(now().since(began) * REST_AFTER_OLD_PAGE),
            };
            sleep(rest.max(Duration::from_secs(bytes as u64) / BYTES_A_SECOND)).await;
            began = now().time;
        }
        sleep(TIMERS.member_gap).await;
    }
}

/// Fetches one page of the gap, and returns its size if there may be more. The `source` of the
/// page before is asked first.
async fn fill_some(member: &Member, part: Part, source: &mut Option<ServerName>) -> Option<usize> {
    let progress = member.view.borrow().progress.clone();
    let (gap, at) = (progress.gaps[part as usize].as_ref()?, &progress.at());
    let (from, state_hash) = (&gap.from.seals, progress.parsed_state_hash().ok()?);
    let wanted = Wanted { from, held: &gap.held, limit: frame::MAX_EVENTS, at, state_hash };
    let mut residents = member.before_witnesses(member.contacts.lock().for_a_gap());
    residents.sort_by_key(|name| Some(name) != source.as_ref());
    // The feeder has surely resolved these heads, and its connection is open. But it may have made the
    // gap on purpose, so it is asked for the first page only, and is not believed if it leaves anything out.
    let is_first = part == Part::Recent && gap.fetched == 0;
    let feeder = member.contacts.lock().proven_feeder.clone().filter(|_| is_first);
    let from_feeder = async {
        let feeder = feeder?;
        let asking = timeout(TIMERS.member_hedge, member.page_from(feeder.clone(), &wanted));
        let (page, bytes) = asking.await.ok()?.ok()?;
        let is_blank = |event: &SealedEvent| event.is_shown && !event.pdu.is_whole();
        (!page.events.is_empty() && !page.events.iter().any(is_blank))
            .then_some((feeder, (page, bytes)))
    };
    let ask = |resident| member.page_from(resident, &wanted);
    let (resident, (mut page, bytes)) = match from_feeder.await {
        Some(answer) => answer,
        None => {
            let answer = member.ask_in_order(residents, TIMERS.member_gap_hedge, ask).await.ok()?;
            *source = Some(answer.0.clone());
            answer
        }
    };
    tracing::debug!(%resident, ?part, events = page.events.len(), "a page of a gap has come");
    let reaches = judge_page(member, at, state_hash, &mut page).await.ok()?;
    let asked = Vec::from_iter(from.iter().take(MAX_PAGE_STARTS).copied());
    let is_last = page.events.is_empty();
    let narrow = move |member: &Inner, database: &mut Database, view: &mut View| {
        narrow_gap(member, database, view, part, &asked, (page.events, &reaches))
    };
    member.write(narrow).await.ok().filter(|()| !is_last).map(|()| bytes)
}

/// Decides what a page may do to the timeline, beyond what its frame has proven.
async fn judge_page(
    member: &Member,
    at: &At,
    state_hash: Hash,
    page: &mut Frame,
) -> Result<Reaches, MemberError> {
    member.hide_backdated_redactions(at, state_hash, page).await?;
    member.reaches_in(at, state_hash, page, Age::Old).await
}

fn narrow_gap(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    part: Part,
    asked: &[Link],
    (events, reaches): (Vec<SealedEvent>, &Reaches),
) -> io::Result<()> {
    let Some(mut gap) = view.progress.gaps[part as usize].take() else { return Ok(()) };
    // An empty page says that all of those are older than the gap.
    let mut settled = BTreeSet::from_iter(events.iter().map(|event| event.record.link()));
    settled.extend(asked.iter().filter(|_| events.is_empty()));
    gap.from.seals.retain(|link| !settled.contains(link));
    gap.fetched += events.len();
    let old = view.progress.cited_only_before_join(&events);
    let mut lacking = timeline::append(member, database, view, (events, reaches), None)?;
    lacking.retain(|link| !gap.held.contains(&link.id) && !gap.from.seals.contains(link));
    if part == Part::Recent {
        view.progress.widen_gaps(&lacking & &old, &old, &gap.held);
        lacking = &lacking - &old;
    }
    gap.from.seals.extend(lacking);

    if gap.fetched > LARGEST_GAP || gap.from.seals.len() > LARGEST_GAP {
        // The gap may hold redactions of anything before it, so those contents must not be kept.
        tracing::warn!(
            room = member.create.room_id(),
            "leaving a large gap in the timeline unfilled"
        );
        let extent = &mut view.progress.timeline;
        timeline::prune(member, database, extent, 0)?;
        (extent.first, extent.next) = (extent.first + 1, extent.next + 1);
    } else if !gap.from.seals.is_empty() {
        view.progress.gaps[part as usize] = Some(gap);
    }
    Ok(())
}

/// Ends a membership, after fetching the events up to the one that removed this server. Each
/// witness has said which those are.
pub(super) async fn read_to_the_end(member: &Member, mut last_readable: Vec<Vec<EventId>>) {
    tracing::warn!(
        room = member.room_id().as_str(),
        "the witnesses say that this server is no longer in the room"
    );
    last_readable.retain(|last| (1..=MAX_QUESTION_HEADS).contains(&last.len()));
    last_readable.dedup();
    let (mut events, mut reaches) = (Vec::new(), Reaches::new());
    while events.is_empty()
        && let Some(last) = last_readable.pop()
    {
        (events, reaches) = last_events(member, &At::heads(last)).await.unwrap_or_default();
    }
    let own_name = member.services.client.signing_key().server();
    let is_removal = |pdu: &&roomstate_event::Pdu| {
        pdu.event_type() == "m.room.server_acl"
            || pdu.state_key().and_then(roomstate_event::server_of) == Some(own_name)
    };
    let removed_by =
        events.last().map(|event| &event.pdu).filter(is_removal).map(|pdu| pdu.sender().to_owned());
    let end = move |member: &Inner, database: &mut Database, view: &mut View| {
        timeline::append(member, database, view, (events, &reaches), None)?;
        view.progress.ending.get_or_insert(Ending::Removed(removed_by));
        view.progress.gaps = Default::default();
        Ok(())
    };
    let _ = member.write(end).await;
}

async fn last_events(member: &Member, at: &At) -> Option<(Vec<SealedEvent>, Reaches)> {
    let anchor = member.ask_witnesses(at).await.ok()?;
    let Claim::Resolution { parents, roots } = anchor.claim else { return None };
    let held = &member.view.borrow().progress.head_ids();
    let wanted =
        Wanted { from: &parents, held, limit: frame::MAX_EVENTS, at, state_hash: roots.state };
    let mut page = member.page(wanted).await.ok()?;
    let reaches = judge_page(member, at, roots.state, &mut page).await.ok()?;
    Some((page.events, reaches))
}
