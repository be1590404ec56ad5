//! Fetching the content of the timeline's events that came without it.
//!
//! A feeder may have blanked them, or may itself have had no more than a relay's redacted copy. So
//! the witnesses are asked, again and again.

use std::collections::{BTreeMap, HashSet};
use std::io;

use roomstate_certificate::Link;
use roomstate_event::EventId;
use roomstate_protocol::Backoff;
use roomstate_store::Database;
use tokio::time::{sleep, timeout};

use super::entries::{Row, blank_at};
use super::extent::Extent;
use super::paging::Wanted;
use super::{Inner, Member, MemberError, TIMERS, View, timeline};

/// How many pages one round asks for, and how many events each has.
const PAGES: usize = 8;
const PAGE_EVENTS: usize = 64;

/// The events of the timeline that lack their content.
#[derive(Default)]
struct Blanks {
    /// The epoch and the position up to which the timeline has been searched.
    searched: (u32, u64),
    /// By position, each with how often it has been asked for.
    events: BTreeMap<u64, (Link, u32)>,
}

pub(super) async fn keep_fetching(member: &Member) {
    let (mut blanks, mut backoff) = (Blanks::default(), Backoff::new(&TIMERS.sync.whole_copies));
    loop {
        if blanks.events.is_empty() {
            let has_grown =
                |it: &View| (it.progress.timeline.next != blanks.searched.1).then_some(());
            member.until(has_grown).await;
            backoff.reset();
        }
        let pause = backoff.fail(&mut rand::rng());
        sleep(pause).await;
        let update = move |member: &Inner, database: &mut Database, view: &View| {
            blanks.update(member, database, view.progress.timeline).map(|()| blanks)
        };
        blanks = member.read(update).await.unwrap_or_default();
        let (mut asked, mut pages_left) = (HashSet::new(), PAGES);
        while pages_left > 0
            && let Some(link) = blanks.next(&asked)
        {
            asked.insert(link.id);
            let has_helped =
                Box::pin(ask_witnesses(member, link, &mut asked)).await.unwrap_or(false);
            pages_left -= usize::from(!has_helped);
        }
        for (link, tries) in blanks.events.values_mut() {
            *tries += u32::from(asked.contains(&link.id));
        }
    }
}

/// Asks for the page that begins at an event, until a witness has that event whole. Says whether one
/// had, and notes what else the pages had as `asked`.
async fn ask_witnesses(
    member: &Member,
    link: Link,
    asked: &mut HashSet<EventId>,
) -> Result<bool, MemberError> {
    let Some((at, state_hash)) = member.view.borrow().progress.last_state() else {
        return Ok(false);
    };
    let wanted = Wanted { from: &[link], held: &[], limit: PAGE_EVENTS, at: &at, state_hash };
    for witness in Vec::from_iter(member.witnesses()) {
        let asking = timeout(TIMERS.feed.member_patience, member.page_from(witness, &wanted));
        let Ok(Ok((mut page, _))) = asking.await else { continue };
        asked.extend(page.events.iter().map(|event| event.pdu.id()));
        page.events.retain(|event| event.pdu.is_whole());
        let is_whole = page.events.iter().any(|event| event.pdu.id() == link.id);
        // A redaction of an old room names its target only in its whole copy.
        let reaches = member.judge_page(&wanted, &mut page).await?;
        let repeat = move |member: &Inner, database: &mut Database, view: &mut View| {
            timeline::repeat_with_content(member, database, view, page.events, &reaches)
        };
        member.write(repeat).await?;
        if is_whole {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Blanks {
    fn update(
        &mut self,
        member: &Inner,
        database: &mut Database,
        extent: Extent,
    ) -> io::Result<()> {
        if self.searched.0 != extent.epoch {
            *self = Self::default();
        }
        for position in self.searched.1.max(extent.first)..extent.next {
            self.events.extend(blank_at(member, database, position)?.map(|it| (position, (it, 0))));
        }
        self.searched = (extent.epoch, extent.next);
        for (position, (link, tries)) in std::mem::take(&mut self.events) {
            if Row::of(member, database, &link.id)?.is_some_and(|row| row.is_blank()) {
                self.events.insert(position, (link, tries));
            }
        }
        Ok(())
    }

    /// The newest of those that have been asked for least.
    fn next(&self, asked: &HashSet<EventId>) -> Option<Link> {
        let others = self.events.values().rev().filter(|(link, _)| !asked.contains(&link.id));
        others.min_by_key(|(_, tries)| *tries).map(|(link, _)| *link)
    }
}
