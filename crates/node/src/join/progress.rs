//! One join, as the tasks that work on it and the clients that watch it share it.

use std::convert::Infallible;
use std::sync::Arc;

use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use roomstate_event::{RoomId, ServerName};
use roomstate_protocol::Timers;
use roomstate_store::Database;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::JoinError;
use super::newcomer::Holders;
use super::saved::SavedJoin;
use super::{JoinStatus, Stage, StateFile, Withdrawal};
use crate::JobError;
use crate::Records;

/// One join.
pub struct Join {
    /// The room that is joined.
    pub room_id: RoomId,
    pub(super) user: String,
    records: Records,
    began: Instant,
    /// Empty until stage 1 has passed or failed.
    progress: watch::Sender<Option<Result<SavedJoin, JoinError>>>,
    /// The room's join that this one is to replace, until stage 1 is over.
    pub(super) earlier: Mutex<Option<Arc<Join>>>,
    /// Held from reading the status until its change is stored and shown.
    saving: tokio::sync::Mutex<()>,
    /// The entries of stage 2, for as long as there is no room to ask instead.
    pub(super) state_file: Mutex<Option<Arc<StateFile>>>,
    pub(super) holders: Holders,
    /// This is cancelled when the join is forgotten or made anew. Nothing of it is stored after
    /// that.
    pub ended: CancellationToken,
}

impl Join {
    pub(super) fn new(room_id: RoomId, user: &str, records: Records) -> Arc<Self> {
        Arc::new(Self {
            room_id,
            user: user.into(),
            records,
            began: Instant::now(),
            progress: watch::Sender::new(None),
            earlier: Mutex::default(),
            saving: Default::default(),
            state_file: Mutex::default(),
            holders: Holders::default(),
            ended: CancellationToken::new(),
        })
    }

    /// What is stored of the join, once stage 1 has passed.
    pub fn saved(&self) -> Option<SavedJoin> {
        self.progress.borrow().clone()?.ok()
    }

    /// Reads what is [saved](Self::saved) without copying it. Every change waits for `read`.
    pub(super) fn read<T>(&self, read: impl FnOnce(&SavedJoin) -> T) -> Option<T> {
        self.progress.borrow().as_ref()?.as_ref().ok().map(read)
    }

    /// Where the join stands, once stage 1 has passed.
    pub fn status(&self) -> Option<JoinStatus> {
        self.read(|saved| saved.status.clone())
    }

    /// The whole state at the join, once stage 2 has passed and until stage 3 has.
    pub fn whole_state(&self) -> Option<Arc<StateFile>> {
        let is_sound = self.status().is_some_and(|status| status.error.is_none());
        self.state_file.lock().clone().filter(|_| is_sound)
    }

    /// Publishes the outcome of stage 1.
    pub(super) fn conclude_stage_1(&self, outcome: Result<SavedJoin, JoinError>) {
        self.progress.send_replace(Some(outcome));
        *self.earlier.lock() = None;
    }

    /// This join, or the earlier one while that goes on.
    pub(super) fn in_force(self: &Arc<Self>) -> Arc<Self> {
        self.earlier.lock().clone().unwrap_or_else(|| self.clone())
    }

    /// Waits for the outcome of stage 1.
    pub(super) async fn stage_1(&self) -> Result<SavedJoin, JoinError> {
        let mut progress = self.progress.subscribe();
        let outcome = progress.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        outcome.unwrap_or_else(|| Err(JobError::internal("the join has no outcome").into()))
    }

    /// Waits until stage 1 has passed and the join meets a condition.
    pub async fn until(&self, condition: impl Fn(&SavedJoin) -> bool) {
        let holds = |it: &Option<Result<SavedJoin, _>>| matches!(it, Some(Ok(it)) if condition(it));
        drop(self.progress.subscribe().wait_for(holds).await);
    }

    /// Yields `first`, and then each change without the evidence, until the stage `until`, an
    /// error or a withdrawal. `adapt` comes first for each. A fetch that the residents deny, or that has
    /// stalled, may never end, so that is an error for the request, though not for the join.
    pub(super) fn statuses(
        self: Arc<Self>,
        first: JoinStatus,
        until: Stage,
        adapt: impl Fn(JoinStatus) -> JoinStatus + Clone,
    ) -> impl Stream<Item = JoinStatus> {
        let adapt = move |status| {
            let mut status: JoinStatus = adapt(status);
            let denial = status.denials().next().filter(|_| status.stage < until).cloned();
            let stall = status.advice.clone().filter(|_| status.stalled && status.stage < until);
            status.error = status.error.or(denial).or(stall);
            status
        };
        let goes_on = move |status: &JoinStatus| {
            status.stage < until && status.error.is_none() && status.withdrawn.is_none()
        };
        let mut progress = self.progress.subscribe();
        if self.status().is_some_and(|status| !goes_on(&adapt(status))) {
            progress.mark_changed();
        }
        let first = adapt(first);
        let later = stream::unfold(goes_on(&first).then_some(progress), move |progress| {
            let adapt = adapt.clone();
            async move {
                let mut progress = progress?;
                until_status_is_due(&mut progress).await?;
                let status = progress.borrow_and_update().clone()?.ok()?.status.without_evidence();
                let status = adapt(status);
                let progress = goes_on(&status).then_some(progress);
                Some((status, progress))
            }
        });
        stream::once(async { first }).chain(later)
    }

    pub(super) fn elapsed_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    /// Changes the status in memory alone, which is enough for progress.
    pub fn update(&self, change: impl FnOnce(&mut SavedJoin)) {
        self.progress.send_modify(|progress| {
            if let Some(Ok(saved)) = progress {
                change(saved);
                saved.status.elapsed_ms = self.elapsed_ms();
            }
        });
    }

    /// Changes the status durably. Nobody sees the change before it is on disk.
    pub async fn save(&self, change: impl Fn(&mut SavedJoin)) -> Result<(), JobError> {
        let _turn = self.saving.lock().await;
        // Unboxed, its copies of the record would enlarge every task that may ever save.
        let storing = self.saved().map(|mut saved| {
            change(&mut saved);
            Box::pin(self.store(saved))
        });
        let Some(storing) = storing else { return Ok(()) };
        storing.await.map(|()| self.update(change))
    }

    /// Lets every [`save`](Self::save) wait until something has happened, or the join has ended.
    pub(super) async fn put_off_saving(&self, until: impl Future<Output = ()>) {
        let _turn = self.saving.lock().await;
        self.ended.run_until_cancelled(until).await;
    }

    pub(super) async fn store(&self, saved: SavedJoin) -> Result<(), JobError> {
        let ended = self.ended.clone();
        let store = move |records: &mut Database| match ended.is_cancelled() {
            true => Ok(()),
            false => saved.store(records),
        };
        self.records.run(store).await
    }

    /// Says that the join no longer holds, and why. Its evidence stays in the status. Asking for
    /// the room again makes a new join.
    pub async fn withdraw(&self, withdrawal: Withdrawal, reason: String) {
        let room = self.room_id.as_str();
        match withdrawal {
            Withdrawal::Refuted => tracing::error!(
                room,
                reason,
                "THE VERIFIED JOIN WAS WRONG: too many witnesses lied, or keys were forged"
            ),
            Withdrawal::Left => tracing::info!(room, reason, "the join is withdrawn"),
            _ => tracing::warn!(room, reason, "the join is withdrawn"),
        }
        let error = (withdrawal != Withdrawal::Left).then_some(reason);
        let record = |SavedJoin { status, distrusts_notaries, .. }: &mut SavedJoin| {
            *distrusts_notaries |= withdrawal.discredits_stage_1();
            (status.withdrawn, status.error) = (Some(withdrawal), error.clone());
        };
        let _ = self.save(record).await;
    }

    /// Does some work with the join's contacts, and begins it anew whenever a request has named further ones.
    pub(super) async fn with_contacts<F: Future<Output = ()>>(
        &self,
        work: impl Fn(Vec<ServerName>) -> F,
    ) -> Infallible {
        loop {
            let contacts = self.saved().map(|saved| saved.contacts).unwrap_or_default();
            let working = work(contacts.clone()).then(|()| std::future::pending());
            tokio::select! {
                biased;
                () = self.until(|saved| saved.contacts != contacts) => {}
                never = working => return never,
            }
        }
    }

    /// Says that a withdrawn join holds again.
    pub(super) async fn reinstate(&self) {
        tracing::info!(room = %self.room_id, "the user is in the room again");
        let _ = self.save(|it| (it.status.withdrawn, it.status.error) = (None, None)).await;
    }
}

/// Waits for a change, but not so long that the listener closes the silent connection. `None` once the
/// join is gone.
async fn until_status_is_due<T>(progress: &mut watch::Receiver<T>) -> Option<()> {
    timeout(*Timers::DEFAULT.retry.end(), progress.changed()).await.unwrap_or(Ok(())).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_join_without_news_is_reported_before_its_connection_counts_as_idle() {
        let (join, mut progress) = watch::channel(());
        let idle = roomstate_federation::Limits::default().idle_timeout;
        assert_eq!(timeout(idle, until_status_is_due(&mut progress)).await, Ok(Some(())));
        drop(join);
        assert_eq!(until_status_is_due(&mut progress).await, None);
    }
}
