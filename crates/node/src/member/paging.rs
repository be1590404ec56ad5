//! Pages of old events: for the gaps in the timeline, and after a removal.

use roomstate_certificate::frame::{self, Age, Frame};
use roomstate_certificate::{At, Hash, Link};
use roomstate_event::{EventId, ServerName};
use roomstate_protocol::feed::wire::{MAX_PAGE_STARTS, PageRequest};

use super::progress::{Progress, ids_of};
use super::redactions::Reaches;
use super::residents::Miss;
use super::{Member, MemberError};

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
    /// Decides what a page may do to the timeline, beyond what its frame has proven.
    pub(super) async fn judge_page(
        &self,
        &Wanted { at, state_hash, .. }: &Wanted<'_>,
        page: &mut Frame,
    ) -> Result<Reaches, MemberError> {
        let last_readable = self.view.borrow().progress.last_readable.clone();
        if let Some((last, _)) = last_readable {
            return self.judge_last_page(&last, page).await;
        }
        self.doubt_banned_senders(at, state_hash, page).await?;
        self.hide_backdated(at, state_hash, page).await?;
        self.reaches_in(at, state_hash, page, Age::Old).await
    }

    /// A checked page for which somebody is waiting.
    pub(super) async fn page(&self, wanted: Wanted<'_>) -> Result<Frame, MemberError> {
        let (_, (mut page, _)) = self.ask_residents(&[], |it| self.page_from(it, &wanted)).await?;
        // The resident may lack a redaction that we have, or ignore it.
        self.read(move |_, database, _| {
            for event in &mut page.events {
                super::redactions::erase_if_covered(database, event)?;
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
