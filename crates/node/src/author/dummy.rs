//! Dummy events, which merge far branches where no user's event does.
//!
//! Synapse sends them too, when a room has too many forward extremities. Here they have three uses.
//! Merging an ancient branch costs every server about as much as the whole room, so no user's event
//! does that. And in a large room, feeds and templates leave all far branches to events, and users'
//! events leave the other side of a partition, so that it can be merged beside the room.
//! Last, a feed has only so many heads, and its feeder may leave far branches out. In a quiet room
//! nothing else would merge those. They also go before a restriction that would undo others at a later merge.

use std::time::Duration;

use rand::Rng;
use roomstate_event::{EventId, MAX_PREV_EVENTS, SigningKey};
use roomstate_federation::now;
use roomstate_protocol::Timers;
use roomstate_protocol::merges::ancient_merge_delay;
use roomstate_room::{Effect, Position};
use tokio::time::{sleep, timeout};

use super::overtaken::Endangered;
use super::{Author, sign_and_admit, uncertified};
use crate::{Draft, JobError, LiveRoom, Priority, RoomHandle};

/// The most dummy events that go before one restriction. They merge an extremity of each of 4,000 servers.
const MAX_BEFORE_RESTRICTION: usize = 256;
/// How often one request may seek the restrictions that it endangers, which can take a second.
const MAX_SEARCHES_BEFORE_RESTRICTION: usize = 3;
/// The dummy events also end once their merges have put so many events in conflict, which is some seconds of work.
const MAX_CONFLICTS_BEFORE_RESTRICTION: u64 = 1 << 20;

/// What the dummy events before one restriction have found out and used up.
#[derive(Default)]
struct MergesBefore {
    /// How often the endangered restrictions have been sought, and the room's end at the last time.
    searches: (usize, Position),
    endangered: Option<Endangered>,
    conflicts: u64,
}

impl Author {
    /// Sends a dummy event whenever one is wanted. After a failure, events, feeds and templates
    /// merge for themselves for a while.
    pub async fn keep_merging_far_branches(self, room: RoomHandle) {
        let mut summary = room.watch();
        while summary.wait_for(|it| it.wants_dummy_event).await.is_ok() {
            let Err(error) = self.merge_far_branches(&room).await else { continue };
            tracing::info!(room = %room.room_id(), %error, "cannot merge far branches");
            note_sender(&room, false).await;
            sleep(*Timers::DEFAULT.retry.end()).await;
            note_sender(&room, true).await;
        }
    }

    async fn merge_far_branches(&self, room: &RoomHandle) -> Result<(), JobError> {
        room.keys().certify_own_key().await.map_err(uncertified)?;
        let choose = |room: &mut LiveRoom| {
            Ok((room.present().parents_for_dummy_event()?, room.present().has_other_side()))
        };
        let (Some(parents), is_heal) = room.run_admitted(Priority::Live, choose).await? else {
            return Ok(());
        };
        // Others' merges go first, and must not keep ours from its turn for ever.
        let deadline = now().time + Timers::DEFAULT.parents.longest_deferral;
        loop {
            let (parents, key) = (parents.clone(), self.key.clone());
            let merge = move |room: &mut LiveRoom| {
                if is_overtaken(room, is_heal)? {
                    return Ok(());
                } else if now().time < deadline {
                    require_turn(room, &parents, &key)?;
                }
                let senders = room.present().dummy_senders()?;
                let unsigned = room.present().draft_dummy(senders, parents)?;
                sign_and_admit(room, unsigned, &key).map(drop)
            };
            let mut summary = room.watch();
            let adopted = summary.borrow().merges_adopted;
            match room.run_admitted(Priority::Live, merge).await {
                Err(JobError::Overloaded { retry_after, .. }) => {
                    let next_merge = summary.wait_for(|it| it.merges_adopted != adopted);
                    let _ = timeout(retry_after, next_merge).await;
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
        while summary.wait_for(|it| it.has_crowded_feed).await.is_ok() {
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
            let key = self.key.clone();
            let merge = move |room: &mut LiveRoom| {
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
                sign_and_admit(room, unsigned, &key).map(|_| Some(extremities))
            };
            let Some(before) = room.run_admitted(Priority::Live, merge).await? else {
                return Ok(());
            };
            most = before.saturating_sub(MAX_PREV_EVENTS / 2);
            sleep(Timers::DEFAULT.parents.dummy_event_pause).await;
        }
    }

    /// Before a `draft` that takes a moderator's power, merges the extremities that lack one of its restrictions,
    /// which would otherwise be undone. Nobody may hold the draft up, so a failure is ignored.
    pub(super) async fn merge_before(&self, room: &RoomHandle, draft: &Draft) {
        if !draft.restricts() {
            return;
        }
        let mut merges = MergesBefore::default();
        for _ in 0..MAX_BEFORE_RESTRICTION {
            let (draft, key) = (draft.clone(), self.key.clone());
            let merge = move |room: &mut LiveRoom| {
                Ok(merge_once_before(room, draft, &mut merges, &key)?.then_some(merges))
            };
            let Ok(Some(so_far)) = room.run(Priority::Live, merge).await else { return };
            merges = so_far;
        }
    }

    /// Merges a room's ancient branches after a random delay. It begins again whenever a costly
    /// merge resolves, since that may be another resident's.
    pub async fn keep_merging_ancient_branches(self, room: RoomHandle) {
        let longest = Duration::from_secs(self.rooms.context().settings.limits.ancient_merge_s);
        let mut summary = room.watch();
        while let Ok(round) =
            summary.wait_for(|it| it.ancient_round.is_some()).await.map(|it| it.ancient_round)
        {
            let delay = ancient_merge_delay(longest, &mut rand::rng());
            if timeout(delay, summary.wait_for(|it| it.ancient_round != round)).await.is_err()
                && let Err(error) = self.merge_ancient_branches(&room, round).await
            {
                tracing::info!(room = %room.room_id(), %error, "cannot merge ancient branches");
                sleep(longest).await;
            }
        }
    }

    async fn merge_ancient_branches(
        &self,
        room: &RoomHandle,
        round: Option<u64>,
    ) -> Result<(), JobError> {
        room.keys().certify_own_key().await.map_err(uncertified)?;
        let choose = |room: &mut LiveRoom| {
            Ok((room.present().dummy_senders()?, room.present().parents_for_ancient_merge()?))
        };
        let (senders, parents) = room.run(Priority::Bulk, choose).await?;
        while !senders.is_empty() && room.summary().ancient_round == round {
            let (senders, parents, key) = (senders.clone(), parents.clone(), self.key.clone());
            let merge = move |room: &mut LiveRoom| {
                room.require_merged(&parents, key.server().into())?;
                let unsigned = room.present().draft_dummy(senders, parents)?;
                let event = sign_and_admit(room, unsigned, &key)?;
                room.present().hold_back(&event, Duration::ZERO);
                Ok(())
            };
            match room.run(Priority::Bulk, merge).await {
                Err(JobError::Overloaded { retry_after, .. }) => sleep(retry_after).await,
                outcome => return outcome,
            }
        }
        Ok(())
    }
}

/// Returns whether another dummy event may follow. None follows the merge of a distant state: each waits
/// for a long turn of its own at every other resident, and the restriction waits for all. The work of a
/// merge is no measure for that, since a few hundred joins side by side already make it large.
fn merge_once_before(
    room: &mut LiveRoom,
    draft: Draft,
    merges: &mut MergesBefore,
    key: &SigningKey,
) -> Result<bool, JobError> {
    let conflicts_before = room.conflicts_met();
    let (usual, mergeable) = room.present().parents_and_mergeable()?;
    if mergeable.iter().all(|&tip| usual.contains(&room.id_at(tip))) {
        return Ok(false);
    }
    let restriction = room.present().draft_on(usual, draft)?;
    let endangered = match &mut merges.endangered {
        Some(known) => known,
        unknown => {
            merges.searches = (merges.searches.0 + 1, room.end());
            unknown.insert(Endangered::by(room, &restriction)?)
        }
    };
    let tips = endangered.extremities_at_odds(room, &restriction, mergeable);
    if tips.is_empty() {
        // A restriction that has come meanwhile may be endangered too.
        let (searches, searched) = merges.searches;
        let has_more = searched.until(room.end()).any(|it| room.effect_at(it) == Effect::Restricts);
        merges.endangered = None;
        return Ok(has_more && searches < MAX_SEARCHES_BEFORE_RESTRICTION);
    }
    let parents = room.present().parents_for_merge_of(&tips)?;
    let is_distant = room.is_costly(&parents)? || room.distance_from_present(&parents)? > 0;
    let senders = [vec![restriction.sender().into()], room.present().dummy_senders()?].concat();
    let mut unsigned = room.present().draft_dummy(senders, parents.clone());
    for entry in Draft::dummy_entries(&restriction) {
        if matches!(unsigned, Err(JobError::Forbidden(_))) {
            unsigned = room.present().draft_on(parents.clone(), entry);
        }
    }
    sign_and_admit(room, unsigned?, key)?;
    merges.conflicts += room.conflicts_met().saturating_sub(conflicts_before);
    Ok(!is_distant && merges.conflicts < MAX_CONFLICTS_BEFORE_RESTRICTION)
}

async fn until_quiet(room: &RoomHandle) {
    let period = rand::rng().random_range(Timers::DEFAULT.parents.merge_quiet_period);
    let (mut summary, mut resolved) = (room.watch(), room.summary().resolved);
    while let Ok(Ok(now)) = timeout(period, summary.wait_for(|it| it.resolved != resolved)).await {
        resolved = now.resolved;
    }
}

/// Whether another resident's merge has made ours unnecessary, or most likely will. If every resident
/// sent the merge that it had once chosen, each of those would make more of them wait and choose one.
fn is_overtaken(room: &mut LiveRoom, is_heal: bool) -> Result<bool, JobError> {
    let mut present = room.present();
    Ok(match is_heal {
        true => !present.has_other_side(),
        false => present.awaits_foreign_merge() && present.restrictions()?.is_empty(),
    })
}

/// Refuses with a retry hint until other servers' large merges are done, and then ours is.
fn require_turn(
    room: &mut LiveRoom,
    parents: &[EventId],
    key: &SigningKey,
) -> Result<(), JobError> {
    match room.present().awaits_foreign_merge() {
        true => Err(JobError::overloaded("another server's merge goes first")),
        false => room.require_merged(parents, key.server().into()),
    }
}

async fn note_sender(room: &RoomHandle, has_sender: bool) {
    let note = move |room: &mut LiveRoom| {
        room.present().note_dummy_sender(has_sender);
        Ok(())
    };
    let _ = room.run_admitted(Priority::Live, note).await;
}
