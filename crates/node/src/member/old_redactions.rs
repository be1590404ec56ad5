//! The redactions that a member's feed has not brought, of events that the rules need whole.
//!
//! Any other old event shows by its copy that it is redacted. For these a resident gives a list, which counts as a
//! blank copy does: unless one of the witnesses that are asked contradicts it. So it is never stored, and erases nothing.

use std::collections::HashSet;
use std::sync::Arc;

use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::{ClientError, now};
use roomstate_protocol::Time;
use roomstate_protocol::feed::wire::{MAX_REDACTED, RedactedRequest};
use roomstate_room::is_kept_whole;

use super::entries::Row;
use super::residents::Miss;
use super::{Member, MemberError, TIMERS};

/// An ID with its quotes and its comma.
const BYTES_PER_ID: usize = 48;

/// A resident's list.
pub(super) struct OldRedactions {
    targets: Arc<HashSet<EventId>>,
    /// How many gaps had opened when it was asked for. A later one may hold further redactions.
    gaps_opened: u64,
    /// When to ask again, if the residents or the witnesses have not answered.
    doubted_from: Option<Time>,
}

impl Member {
    /// Those of some events that have words which users must not see, although their copies are whole.
    pub(super) async fn redacted_unseen(
        &self,
        mut events: Vec<Pdu>,
    ) -> Result<Vec<EventId>, MemberError> {
        events.retain(|it| is_kept_whole(it) && !it.redacted().is_whole());
        let mut ids = Vec::from_iter(events.iter().map(Pdu::id));
        ids.retain(|id| self.view.borrow().outgoing(id).is_none());
        if ids.is_empty() {
            return Ok(ids);
        }
        // What has come in the feed is followed by its redaction, and can be read while no resident answers.
        let (mut ids, are_all_fed) = self
            .read(|member, database, _| {
                let mut are_all_fed = true;
                for id in &ids {
                    are_all_fed = are_all_fed && Row::of(member, database, id)?.is_some();
                }
                Ok((ids, are_all_fed))
            })
            .await?;
        let targets = match are_all_fed {
            true => self.last_old_redactions().unwrap_or_default(),
            false => Box::pin(self.old_redactions()).await?,
        };
        ids.retain(|id| targets.contains(id));
        Ok(ids)
    }

    fn last_old_redactions(&self) -> Option<Arc<HashSet<EventId>>> {
        self.old_redactions.lock().as_ref().map(|it| it.targets.clone())
    }

    async fn old_redactions(&self) -> Result<Arc<HashSet<EventId>>, MemberError> {
        let _turn = self.listing_redactions.lock().await;
        let progress = self.view.borrow().progress.clone();
        let is_current = |it: &&OldRedactions| {
            it.gaps_opened == progress.gaps_opened
                && it.doubted_from.is_none_or(|at| now().time < at)
        };
        if let Some(list) = self.old_redactions.lock().as_ref().filter(is_current) {
            return Ok(list.targets.clone());
        }
        let (at, _) = progress.last_state().ok_or(MemberError::Removed)?;
        let request = &RedactedRequest { heads: at.events().into() };
        let ask = async |server: ServerName| -> Result<HashSet<EventId>, ClientError> {
            let request = self.post(&server, "redacted", request);
            request.max_response_bytes(MAX_REDACTED * BYTES_PER_ID).send().await?.json().await
        };
        let ask_resident = async |it| ask(it).await.map_err(Miss::from);
        let (mut targets, mut is_sure) = match self.ask_residents(&[], ask_resident).await {
            Ok((_, targets)) => (targets, true),
            Err(error) => (Arc::unwrap_or_clone(self.last_old_redactions().ok_or(error)?), false),
        };
        if is_sure && !targets.is_empty() {
            match self.answers_of_enough(self.policy.threshold(), ask).await {
                Ok(lists) => targets.retain(|id| lists.iter().all(|it| it.contains(id))),
                Err(_) => is_sure = false,
            }
        }
        let doubted_from = (!is_sure).then(|| now().time + *TIMERS.sync.whole_copies.end());
        let (targets, gaps_opened) = (Arc::new(targets), progress.gaps_opened);
        *self.old_redactions.lock() =
            Some(OldRedactions { targets: targets.clone(), gaps_opened, doubted_from });
        Ok(targets)
    }
}
