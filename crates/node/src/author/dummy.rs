//! Dummy events, which merge far branches where no user's event does.
//!
//! Synapse sends them too, when a room has too many forward extremities. Here they have two uses.
//! In a large room, users' events, feeds and templates leave far branches to them, so that nobody
//! waits for the merge (rule 7 of `docs/protocol/present-state.md`).
//! And a feed has only so many heads, and its feeder may leave far branches out. In a quiet room
//! nothing else would merge those.

use rand::Rng;
use roomstate_event::{EventId, MAX_PREV_EVENTS};
use roomstate_protocol::Timers;
use tokio::time::{sleep, timeout};

use super::signer::Signer;
use super::{Author, uncertified};
use crate::policy_server::Need;
use crate::rooms::idle;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

impl Author {
    /// Sends a dummy event whenever one is wanted. After a failure, events, feeds and templates
    /// merge for themselves for a while.
    pub async fn keep_merging_far_branches(self, room: RoomHandle) {
        let mut summary = room.watch();
        while idle(summary.wait_for(|it| it.wants_dummy_event)).await.is_ok() {
            let Err(error) = self.merge_far_branches(&room).await else { continue };
            tracing::info!(room = %room.room_id(), %error, "cannot merge far branches");
            note_sender(&room, false).await;
            sleep(*Timers::DEFAULT.retry.end()).await;
            note_sender(&room, true).await;
        }
    }

    async fn merge_far_branches(&self, room: &RoomHandle) -> Result<(), JobError> {
        room.keys().certify_own_key().await.map_err(uncertified)?;
        until_allowed(room).await?;
        let choose = |room: &mut LiveRoom| {
            Ok((room.present().parents_for_dummy_event()?, room.present().has_other_side()))
        };
        let (Some(parents), is_heal) = room.run_admitted(Priority::Live, choose).await? else {
            return Ok(());
        };
        loop {
            let (parents, key) = (parents.clone(), self.key.clone());
            let merge = move |room: &mut LiveRoom, signer: &mut Signer| {
                if is_overtaken(room, &parents, is_heal)? || !room.may_send_dummy_event() {
                    return Ok(());
                }
                room.require_merged(&parents, key.server().into())?;
                let senders = room.present().dummy_senders()?;
                let unsigned = room.present().draft_dummy(senders, parents)?;
                signer.admit(room, unsigned).map(drop)
            };
            let mut summary = room.watch();
            let turns_taken = summary.borrow().turns_taken;
            match self.run_signing(room, (Priority::Live, true), Need::Optional, merge).await {
                Err(JobError::Overloaded { retry_after, .. }) => {
                    let next_turn = summary.wait_for(|it| it.turns_taken != turns_taken);
                    let _ = timeout(retry_after, next_turn).await;
                }
                outcome => return outcome,
            }
        }
    }

    /// Sends dummy events while the room has more forward extremities than a feed has heads, or one that
    /// is overdue. Each resident waits for a time of its own, so that one goes first and the others
    /// stand back.
    pub async fn keep_merging_crowds(self, room: RoomHandle) {
        let mut summary = room.watch();
        while idle(summary.wait_for(|it| it.has_crowded_feed)).await.is_ok() {
            let longest = rand::rng().random_range(Timers::DEFAULT.parents.crowded_feed);
            let _ = timeout(longest, until_quiet(&room)).await;
            if let Err(error) = self.merge_crowd(&room).await {
                tracing::info!(room = %room.room_id(), %error, "cannot merge forward extremities");
                sleep(error.retry_after().unwrap_or(*Timers::DEFAULT.retry.end())).await;
            }
        }
    }

    /// Goes on for as long as that helps a member. It does not if many residents merge at once, or
    /// if extremities come as fast as they go.
    async fn merge_crowd(&self, room: &RoomHandle) -> Result<(), JobError> {
        room.keys().certify_own_key().await.map_err(uncertified)?;
        let mut most = usize::MAX;
        loop {
            until_allowed(room).await?;
            let key = self.key.clone();
            let merge = move |room: &mut LiveRoom, signer: &mut Signer| {
                let Some(extremities) = room.present().crowd().filter(|it| *it <= most) else {
                    return Ok(None);
                };
                let (senders, parents) =
                    (room.present().dummy_senders()?, room.present().parents_for_crowd()?);
                if parents.len() < 2 {
                    return Ok(None);
                }
                room.require_merged(&parents, key.server().into())?;
                let unsigned = room.present().draft_dummy(senders, parents)?;
                signer.admit(room, unsigned).map(|_| Some(extremities))
            };
            let merging = self.run_signing(room, (Priority::Live, true), Need::Optional, merge);
            let Some(before) = merging.await? else {
                return Ok(());
            };
            most = before.saturating_sub(MAX_PREV_EVENTS / 2);
            sleep(Timers::DEFAULT.parents.dummy_event_pause).await;
        }
    }
}

async fn until_allowed(room: &RoomHandle) -> Result<(), JobError> {
    let may_send = |room: &mut LiveRoom| Ok(room.may_send_dummy_event());
    while !room.run_admitted(Priority::Live, may_send).await? {
        sleep(Timers::DEFAULT.retry_hint).await;
    }
    Ok(())
}

async fn until_quiet(room: &RoomHandle) {
    let period = rand::rng().random_range(Timers::DEFAULT.parents.merge_quiet_period);
    let (mut summary, mut resolved) = (room.watch(), room.summary().resolved);
    while let Ok(Ok(now)) = timeout(period, summary.wait_for(|it| it.resolved != resolved)).await {
        resolved = now.resolved;
    }
}

/// Whether another resident's merge has made ours unnecessary. If every resident sent the merge that it
/// had once chosen, each of those would make more of them wait and choose one.
fn is_overtaken(room: &mut LiveRoom, parents: &[EventId], is_heal: bool) -> Result<bool, JobError> {
    let mut present = room.present();
    if is_heal {
        return Ok(!present.has_other_side());
    }
    parents.iter().try_fold(true, |are_merged, id| Ok(are_merged && present.has_merged(id)?))
}

async fn note_sender(room: &RoomHandle, has_sender: bool) {
    let note = move |room: &mut LiveRoom| {
        room.present().note_dummy_sender(has_sender);
        Ok(())
    };
    let _ = room.run_admitted(Priority::Live, note).await;
}
