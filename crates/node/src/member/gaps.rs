//! Filling the gaps that moves leave in the timeline, page by page from the newest events down.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use roomstate_certificate::marks::{Level, PageKey};
use roomstate_event::EventId;
use roomstate_federation::{now, sleep_until};
use roomstate_protocol::feed::updates::Subject;
use roomstate_protocol::feed::view::{Count, Gap, MoveNumber};
use roomstate_protocol::feed::{Attempt, Fruit, Pursuit};

use super::progress::{Moves, Progress};
use super::residents::Miss;
use super::timeline::Arrival;
use super::updates::Marked;
use super::{Member, TIMERS, View, moves};

/// Gaps are filled no faster than this. After a heal all members have one at the same moment, and
/// the residents' uplinks must stay free for joins.
const BYTES_A_SECOND: u32 = 1 << 20;
/// After a page from before its join, a member rests this many times as long as the page took. So it
/// slows down when its own machine or the resident's is busy.
const REST_AFTER_OLD_PAGE: u32 = 50;
/// It does not rest so with more gaps than this, since it can keep only so many.
const MOST_RESTING: usize = 16;
/// A resident could hold a member up with pages that have next to nothing.
const LEAST_PAGE_BYTES: usize = 8 << 10;

impl Progress {
    /// Whether a gap may lack what has happened since this server joined. Its users are waiting for that.
    pub(super) fn lacks_recent_events(&self) -> bool {
        self.moves.gaps().iter().any(|it| !self.is_old(it))
    }

    /// Whether it is still fetching events for its timeline, or their content.
    pub(super) fn has_gap(&self) -> bool {
        self.moves.lacks_events() || self.new_blanks.is_some()
    }

    /// Whether all that a gap still lacks is dated before the join, as most of a heal's backlog is. Senders choose
    /// their own times, so that is fetched too, but slowly.
    fn is_old(&self, gap: &Gap) -> bool {
        gap.until().is_some_and(|it| it.timestamp < self.joined_ms)
    }
}

impl Member {
    /// The page of the events between the heads `base` and `heads` that ends at `until`, and its size.
    pub(super) async fn page(
        &self,
        (base, heads): (&[EventId], &[EventId]),
        until: Option<PageKey>,
        attempt: Attempt,
    ) -> Result<(Marked, usize), Miss> {
        let until = until.map(|it| (it.timestamp, it.id));
        let is_enough = |count: &Count| {
            count.level_of(0).level == Level::Whole
                && count.facts().all(|it| it.judgement.is_some())
        };
        let subject = Subject::Page { base: base.into(), until };
        self.ask_for_marks(heads.into(), subject, attempt, is_enough).await
    }

    /// Waits until the gaps or the pending events may be others than in `seen`.
    pub(super) async fn until_other_than(&self, seen: &Arc<Moves>) {
        let differs = |View { progress, .. }: &View| {
            (progress.moves.gaps(), progress.moves.pending()) != (seen.gaps(), seen.pending())
        };
        self.until(|view| differs(view).then_some(())).await;
    }
}

/// Fills each gap. One page is under way at a time.
pub(super) async fn keep_filling(member: &Member) {
    let mut pursuits = BTreeMap::<MoveNumber, Pursuit>::new();
    loop {
        let seen = member.view.borrow().progress.moves.clone();
        pursuits.retain(|number, _| seen.gaps().iter().any(|it| it.to.number == *number));
        for gap in seen.gaps() {
            let begin = || Pursuit::new(now().time, Duration::ZERO, TIMERS, &mut rand::rng());
            pursuits.entry(gap.to.number).or_insert_with(begin);
        }
        let next = seen.gaps().iter().min_by_key(|it| pursuits[&it.to.number].due());
        tokio::select! {
            biased;
            () = member.until_other_than(&seen) => continue,
            () = sleep_until(next.map(|it| pursuits[&it.to.number].due())) => {}
        }
        let Some((gap, pursuit)) = next.and_then(|it| Some((it, pursuits.get_mut(&it.to.number)?)))
        else {
            continue;
        };
        let (attempt, number) = (pursuit.attempt(now().time), gap.to.number);
        let fruit = Box::pin(fill_some(member, gap, attempt)).await;
        if pursuit.note(now().time, attempt, fruit, &mut rand::rng()) {
            let give_up = move |member: &_, database: &mut _, view: &mut _| {
                moves::change(member, database, view, |moves, _| moves.give_up_gap(number))
            };
            let _ = member.write(give_up).await;
        }
    }
}

async fn fill_some(member: &Member, gap: &Gap, attempt: Attempt) -> Fruit {
    let began = now().time;
    let (page, bytes) = match member.page((&gap.base, &gap.to.heads), gap.until(), attempt).await {
        Ok(page) => page,
        Err(Miss(reason)) => {
            tracing::debug!(room = member.room_id().as_str(), reason, "no page of a gap has come");
            return member.fruit_of_silence();
        }
    };
    let (took, from) = (now().since(began), page.agreement.question().span.from);
    let take = move |member: &_, database: &mut _, view: &mut _| {
        moves::take_page(member, database, view, (&page, Arrival::Late))
    };
    let taken = member.write(take).await;
    tracing::debug!(room = member.room_id().as_str(), bytes, ?taken, "a page of a gap has come");
    if !matches!(taken, Ok(Ok(()))) || from.is_some() && bytes < LEAST_PAGE_BYTES {
        return Fruit::Discord;
    }
    tokio::time::sleep(Duration::from_secs(bytes as u64) / BYTES_A_SECOND).await;
    let (progress, longest) = (&member.view.borrow().progress, TIMERS.feed.member_old_gap);
    let can_wait = from.is_some_and(|it| it.timestamp < progress.joined_ms)
        && progress.moves.gaps().len() <= MOST_RESTING;
    Fruit::Progress(match can_wait {
        true if progress.is_old(gap) => longest.min(took * REST_AFTER_OLD_PAGE),
        true => longest.mul_f64(rand::rng().random_range(0.5..1.0)),
        false => Duration::ZERO,
    })
}
