//! Pages of old events: for the gaps in the timeline, for scrolling back, and after a removal.

use std::collections::BTreeSet;

use roomstate_certificate::frame::{self, Age, Frame, SealedEvent};
use roomstate_certificate::{At, Hash, Link};
use roomstate_event::{EventId, ServerName};
use roomstate_protocol::feed::wire::{MAX_PAGE_STARTS, PageRequest};

use super::progress::{Progress, ids_of};
use super::redactions::Reaches;
use super::residents::Miss;
use super::{Member, MemberError};

/// How many links are kept for all clients that scroll back through a wide fork, at 64 bytes each.
const MOST_KEPT_LINKS: usize = 1 << 17;

/// Which old events are wanted, and under which state.
pub(super) struct Wanted<'a> {
    pub from: &'a [Link],
    pub held: &'a [EventId],
    pub limit: usize,
    pub at: &'a At,
    pub state_hash: Hash,
}

impl Progress {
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
        let mut page = self.page(wanted).await?;
        self.hide_backdated(at, state_hash, &mut page).await?;
        Ok(going_back(from, page.events))
    }

    /// Keeps the place at which a client goes on scrolling back, and returns its name.
    pub(crate) fn keep_scrollback(&self, links: Vec<Link>) -> Hash {
        let name = Hash::of(&Vec::from_iter(links.iter().map(|link| &link.seal.0[..])));
        let (mut kept, mut count) = (self.wide_scrollbacks.lock(), 0);
        kept.retain(|(_, links)| {
            count += links.len();
            count <= MOST_KEPT_LINKS
        });
        kept.push_front((name, links));
        name
    }

    /// The place with that name, unless it has been forgotten.
    pub(crate) fn kept_scrollback(&self, name: Hash) -> Option<Vec<Link>> {
        self.wide_scrollbacks.lock().iter().find(|it| it.0 == name).map(|it| it.1.clone())
    }

    /// Decides what a page may do to the timeline, beyond what its frame has proven.
    pub(super) async fn judge_page(
        &self,
        &Wanted { at, state_hash, .. }: &Wanted<'_>,
        page: &mut Frame,
    ) -> Result<Reaches, MemberError> {
        self.hide_backdated(at, state_hash, page).await?;
        self.reaches_in(at, state_hash, page, Age::Old).await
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
    pub(super) async fn page_from(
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
fn going_back(from: Vec<Link>, mut events: Vec<SealedEvent>) -> (Vec<SealedEvent>, Vec<Link>) {
    let mut next = BTreeSet::from_iter(from);
    events.reverse();
    for event in &events {
        next.remove(&event.record.link());
        next.extend(event.record.prev.iter().copied());
    }
    (events, next.into_iter().collect())
}
