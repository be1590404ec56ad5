//! Merging the forward extremities that are there before a moderator loses its power.
//!
//! A later merge with one that lacks a ban, a kick or a demotion by that moderator would undo it. Bans are
//! [renewed](crate::renewal) afterwards, but the others cannot be, and an undone ban lets its server read meanwhile.

use roomstate_room::Position;

use super::Author;
use super::signer::Signer;
use crate::policy_server::Need;
use crate::{Draft, JobError, LiveRoom, Priority, RoomHandle};

/// They merge an extremity of each of 4,000 servers.
const MAX_DUMMY_EVENTS: usize = 256;
/// They also end once their merges have put so many events in conflict, which is some seconds of work.
const MAX_CONFLICTS: u64 = 1 << 20;

impl Author {
    /// Sends dummy events before a `draft` that may take a moderator's power. Nobody may hold that draft
    /// up, so they are limited, and a failure is ignored.
    pub(super) async fn merge_before(&self, room: &RoomHandle, draft: &Draft) {
        let (mut left_out, mut conflicts) = (usize::MAX, 0);
        for _ in 0..if draft.restricts() { MAX_DUMMY_EVENTS } else { 0 } {
            let draft = draft.clone();
            let merge = move |room: &mut LiveRoom, signer: &mut Signer| {
                let before = room.conflicts_met();
                let left_out = merge_once(room, draft, left_out, signer)?;
                Ok((left_out, room.conflicts_met().saturating_sub(before)))
            };
            let merging = self.run_signing(room, (Priority::Live, false), Need::Optional, merge);
            let Ok((Some(count), met)) = merging.await else { return };
            (left_out, conflicts) = (count, conflicts + met);
            if conflicts >= MAX_CONFLICTS {
                return;
            }
        }
    }
}

/// Returns how many extremities were left out before it, if another dummy event may follow. None follows
/// one that has not helped, nor the merge of a distant state, which takes a turn at every other resident.
fn merge_once(
    room: &mut LiveRoom,
    draft: Draft,
    left_out_earlier: usize,
    signer: &mut Signer,
) -> Result<Option<usize>, JobError> {
    let left_out = room.present().mergeable()?;
    if !(1..left_out_earlier).contains(&left_out) {
        return Ok(None);
    }
    let (levels, create) =
        (room.present().settings("m.room.power_levels")?, room.event_at(Position::FIRST)?);
    if !draft.may_take_power(&levels, &create) {
        return Ok(None);
    }
    let (sender, chosen) = (draft.sender.clone(), room.present().parents()?);
    room.present().draft_on(chosen, draft)?;
    let parents = room.present().parents_for_merge()?;
    let is_distant = room.is_costly(&parents)? || room.distance_from_present(&parents)? > 0;
    let senders = [vec![sender], room.present().dummy_senders()?].concat();
    let unsigned = room.present().draft_dummy(senders, parents)?;
    signer.admit(room, unsigned)?;
    Ok((!is_distant).then_some(left_out))
}
