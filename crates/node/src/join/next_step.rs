//! What a join does after stage 1. That follows from what was asked and what is held, at each start and request.

use super::{SavedJoin, Stage, Withdrawal};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    /// Compute the state behind a join that a Matrix server has taken.
    Verify,
    /// Stages 2 and 3, as far as they are wanted.
    Fetch,
    /// The record says that the join is finished, and the room is not here.
    FetchAgain,
    /// A request or a merge may yet take the join further.
    Wait,
    None,
}

/// What this server has of the room.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum RoomCopy {
    /// It may be here, or a replica or the end of a loss may bring it.
    Unsettled,
    Lacking,
    Deleted,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Facts {
    wanted: Stage,
    reached: Stage,
    withdrawn: Option<Withdrawal>,
    has_failed: bool,
    rests_on_notaries: bool,
    copy: RoomCopy,
}

impl Facts {
    pub fn of(saved: &SavedJoin, copy: RoomCopy) -> Self {
        Self {
            wanted: saved.goal.until(),
            reached: saved.status.stage,
            withdrawn: saved.status.withdrawn,
            has_failed: saved.status.error.is_some(),
            rests_on_notaries: saved.rests_on_notaries(),
            copy,
        }
    }

    pub fn next_step(self) -> Step {
        if self.reached == Stage::Resident {
            let is_lacking = self.copy == RoomCopy::Lacking && self.withdrawn.is_none();
            return if is_lacking { Step::FetchAgain } else { Step::None };
        }
        match self.withdrawn {
            // Its history may yet come, and then it holds again.
            Some(Withdrawal::Lost) => {}
            // The history decides if only a notary's word has ended it.
            Some(Withdrawal::Removed | Withdrawal::ResolvedAway)
                if self.rests_on_notaries && self.wanted == Stage::Resident => {}
            Some(Withdrawal::Removed | Withdrawal::ResolvedAway) => return Step::Wait,
            _ if self.has_failed => return Step::None,
            _ => {}
        }
        match self.reached {
            Stage::Unverified => Step::Verify,
            Stage::Verified if self.wanted < Stage::WholeState => Step::Wait,
            _ => Step::Fetch,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::RoomCopy::{Deleted, Lacking, Unsettled};
    use super::Stage::{Resident, Unverified, Verified, WholeState};
    use super::Step::{Fetch, FetchAgain, Verify, Wait};
    use super::Withdrawal::{Left, Lost, Refuted, Removed, ResolvedAway};
    use super::*;

    #[test]
    fn the_next_step_follows_from_what_was_asked_and_what_is_held() {
        // On the operator's witnesses, and on the room's notaries.
        let table = [
            (Resident, Unverified, None, Unsettled, [Verify; 2]),
            (Verified, Verified, None, Lacking, [Wait; 2]),
            (WholeState, Verified, None, Lacking, [Fetch; 2]),
            (WholeState, WholeState, None, Lacking, [Fetch; 2]),
            (Resident, WholeState, None, Unsettled, [Fetch; 2]),
            (Resident, Verified, Some(Lost), Lacking, [Fetch; 2]),
            (Verified, Verified, Some(Lost), Lacking, [Wait; 2]),
            (Resident, Verified, Some(Refuted), Lacking, [Step::None; 2]),
            (Resident, Verified, Some(Removed), Lacking, [Wait, Fetch]),
            (Resident, Verified, Some(ResolvedAway), Lacking, [Wait, Fetch]),
            (WholeState, Verified, Some(Removed), Lacking, [Wait; 2]),
            (Resident, Resident, None, Unsettled, [Step::None; 2]),
            (Resident, Resident, None, Lacking, [FetchAgain; 2]),
            (Resident, Resident, None, Deleted, [Step::None; 2]),
            (Resident, Resident, Some(Left), Lacking, [Step::None; 2]),
            (Resident, Resident, Some(Removed), Lacking, [Step::None; 2]),
        ];
        for (wanted, reached, withdrawn, copy, steps) in table {
            let has_failed = withdrawn.is_some_and(|it| it != Left);
            for (rests_on_notaries, step) in [false, true].into_iter().zip(steps) {
                let facts =
                    Facts { wanted, reached, withdrawn, has_failed, rests_on_notaries, copy };
                assert_eq!(facts.next_step(), step, "{facts:?}");
            }
        }
    }
}
