//! A join is acknowledged only once it [would outlast another server's disk](outlasts_a_disk).

use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use roomstate_event::RoomId;
use roomstate_protocol::Timers;
use roomstate_protocol::join::spreading::outlasts_a_disk;
use tokio::time::timeout;

use super::{Join, JoinStatus, Joins, SavedJoin, Stage};
use crate::JobError;

impl Joins {
    /// Refuses while a single resident has the room and this user's join.
    pub fn require_second_disk(&self, room_id: &RoomId, user: &str) -> Result<(), JobError> {
        let status = self.get(room_id).ok().and_then(|it| it.status());
        match status.filter(|it| it.user == user && is_on_one_disk(it)) {
            Some(status) => Err(JobError::unavailable(refusal(&status))),
            None => Ok(()),
        }
    }

    /// The statuses that answer a request. Their end acknowledges the join, so it waits for a second disk. If that does
    /// not come, or the server stops first, a last status has the error.
    pub fn acknowledge<S: Stream<Item = JoinStatus>>(
        self: &Arc<Self>,
        statuses: S,
    ) -> impl Stream<Item = JoinStatus> + use<S> {
        let (joins, unsafe_in) = (self.clone(), Arc::new(Mutex::new(None)));
        let noted = unsafe_in.clone();
        let note = move |it: &JoinStatus| {
            *noted.lock() = (is_on_one_disk(it) && !has_ended(it)).then(|| it.clone());
        };
        let failure = async move {
            let shown = unsafe_in.lock().take()?;
            let join = joins.get(&shown.room_id).ok();
            let join = join.filter(|it| it.read(|it| it.status.event_id) == Some(shown.event_id));
            if let Some(join) = &join {
                tokio::select! {
                    () = while_on_its_way(join) => {}
                    () = joins.parts.stop.requested() => {}
                }
            }
            failure_in(join.and_then(|it| it.status()).unwrap_or(shown))
        };
        let statuses = statuses.take_until(self.parts.stop.requested()).inspect(note);
        statuses.chain(stream::once(failure).filter_map(std::future::ready))
    }
}

/// Waits while the join is on one disk, and more of the room keeps coming.
async fn while_on_its_way(join: &Join) {
    let progress = |SavedJoin { status, .. }: &SavedJoin| {
        let goes_on = is_on_one_disk(status) && !has_ended(status);
        goes_on.then_some((status.entries_fetched, status.events_fetched))
    };
    while let Some(seen) = join.read(progress).flatten() {
        let more = join.until(|it| progress(it) != Some(seen));
        if timeout(Timers::DEFAULT.join.second_disk, more).await.is_err() {
            return;
        }
    }
}

fn failure_in(mut status: JoinStatus) -> Option<JoinStatus> {
    let denial = status.denials().next().cloned();
    let lack = is_on_one_disk(&status).then(|| denial.unwrap_or_else(|| refusal(&status)));
    status.error = status.error.or(lack);
    status.error.is_some().then(|| status.without_evidence())
}

fn is_on_one_disk(status: &JoinStatus) -> bool {
    let is_room_here = status.stage == Stage::Resident;
    status.basis == "history" && !outlasts_a_disk(status.held_by.len(), is_room_here)
}

fn has_ended(status: &JoinStatus) -> bool {
    status.error.is_some() || status.withdrawn.is_some() || status.denials().next().is_some()
}

fn refusal(JoinStatus { sender, .. }: &JoinStatus) -> String {
    format!(
        "only {sender} has that room and your join so far. This server goes on fetching its history, \
         and the room comes once that is here"
    )
}
