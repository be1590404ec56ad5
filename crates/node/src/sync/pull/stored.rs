//! Taking all that a replica stores of a room with gaps, whether or not it resolves here.
//!
//! A pull inserts only what gets a state, and stops at the first gap. But a replica's log may go on
//! by assumptions that we do not make, and any event there may have been acknowledged.

use roomstate_event::EventId;
use roomstate_protocol::sync::Cursor;
use roomstate_protocol::sync::wire::{LogSummary, MAX_LISTED_IDS};

use super::{Driver, StepError};
use crate::rooms::has_had_user;
use crate::sync::log;
use crate::{JobError, LiveRoom, Priority};

impl Driver<'_> {
    /// Whether the leader is a replica whose log and ours may differ for good.
    pub(super) fn is_across_gaps(&self) -> bool {
        self.request.is_replica
            && self.theirs.shares_rejected
            && (self.theirs.has_assumed || self.sync.room.summary().has_assumptions)
    }

    /// Saves every event of the leader's log that we lack. If we `have_followed` it up to its forward
    /// extremities, those lie behind a gap. False if the log has been renumbered meanwhile.
    pub(super) async fn fetch_stored(&self, have_followed: bool) -> Result<bool, StepError> {
        let LogSummary { epoch, length, .. } = self.theirs.log;
        let start = self.first_unread().await?;
        for first in (start..length).step_by(MAX_LISTED_IDS) {
            let end = length.min(first + MAX_LISTED_IDS);
            let lacking = self.not_kept(self.leader.stored(first..end).await?).await?;
            self.save(&lacking).await?;
            if have_followed {
                let skip = move |room: &mut LiveRoom| {
                    room.skip(lacking);
                    Ok(())
                };
                self.sync.room.run_admitted(Priority::Live, skip).await?;
            }
            if self.leader.heads(None).await?.log.epoch != epoch {
                return Ok(false);
            }
            self.note_read(end);
        }
        self.note_read(start.max(length));
        Ok(true)
    }

    /// Whether the leader has handed over although its forward extremities do not resolve here. After
    /// a loss it has not, if we would follow it across its gap: our present may have been beyond that.
    pub(super) async fn may_stay_behind_gap(&self) -> Result<bool, StepError> {
        let context = self.leader.syncing.context();
        let sources = &context.settings.assume.from;
        let follows_administrators =
            context.settings.assume.administrators && !self.sync.room.keys().names_notaries();
        let would_follow = sources.contains(&self.request.name)
            || self.theirs.follows_source && (follows_administrators || !sources.is_empty());
        let has_lost = !context.losses.outstanding_in(self.sync.room.room_id()).is_empty();
        if !self.request.is_after_loss || would_follow && (has_lost || !self.sync.room.is_whole()) {
            return Ok(false);
        }
        // An event that only awaits its turn, or a key that the leader has, may lie before the gap.
        let is_parked = |id: &EventId| {
            context.parked().is_some_and(|it| it.holds(self.sync.room.room_id(), id))
        };
        let unusable = self.insertion.iter().flat_map(|it| &it.unusable).copied();
        let parked = Vec::from_iter(unusable.filter(is_parked));
        let lacks_key = has_lost && !self.sources.fetch_unchecked(&parked).await?.is_empty();
        let is_settled = |room: &mut LiveRoom| Ok(room.postponed().is_empty());
        Ok(!lacks_key && self.sync.room.run(Priority::Live, is_settled).await?)
    }

    /// Whether what resolves here has ever been the present of one of us. It has not in a room that
    /// the leader has joined across a gap.
    pub(super) async fn has_had_this_present(&self) -> bool {
        let look = |room: &mut LiveRoom| Ok(room.is_whole() || has_had_user(room));
        !self.theirs.follows_source
            || matches!(self.sync.room.run_admitted(Priority::Live, look).await, Ok(true))
    }

    pub(super) async fn not_kept(&self, mut ids: Vec<EventId>) -> Result<Vec<EventId>, JobError> {
        let keep_unknown = move |room: &mut LiveRoom| {
            ids.retain(|id| !room.keeps(id));
            Ok(ids)
        };
        self.sync.room.run(Priority::Live, keep_unknown).await
    }

    async fn first_unread(&self) -> Result<usize, JobError> {
        let theirs = self.theirs.clone();
        let cursor = self.sync.stored_cursors.lock().get(&self.request.name).copied();
        let read = cursor.filter(|it| it.epoch == theirs.log.epoch).map_or(0, |it| it.position);
        let compare = move |room: &mut LiveRoom| {
            let ours = log::log_summary(room).digest.wrapping_add(log::waiting_digest(room)?);
            Ok(match ours == theirs.log.digest.wrapping_add(theirs.waiting) {
                true => theirs.log.length,
                false => read.max(log::held_prefix(room, &theirs)),
            })
        };
        self.sync.room.run(Priority::Live, compare).await
    }

    fn note_read(&self, position: usize) {
        let cursor = Cursor { epoch: self.theirs.log.epoch, position };
        self.sync.stored_cursors.lock().insert(self.request.name.clone(), cursor);
    }
}
