//! How far a join goes, and whether anybody has asked for that.

use roomstate_protocol::join::residency::Residence;
use serde::{Deserialize, Serialize};

use super::Stage;

/// The last stage of a join. Only a request makes a server a resident *by choice*. On any other way there it
/// [stands in](super::stand_in) for a member.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Goal {
    until: Stage,
    /// Whether the first request has not said how far the join is to go.
    #[serde(default)]
    is_until_open: bool,
    #[serde(default)]
    stands_in_for_member: bool,
}

/// What decides the goal of a verified join, beside the request.
#[derive(Clone, Copy, Default)]
pub(super) struct Circumstances {
    /// The size of the room's state.
    pub entries: u64,
    /// Whether witnesses or notaries have vouched for the join.
    pub is_vouched: bool,
    /// Whether the operator has named witnesses.
    pub has_witnesses: bool,
    /// Whether the settings would let the notaries of a room of this size vouch.
    pub may_use_notaries: bool,
    /// Whether this server holds the room already, by choice.
    pub is_resident: bool,
    /// Whether the join that this one replaces was meant to make a member.
    pub was_meant_as_member: bool,
}

impl Goal {
    /// That of a join through a server that speaks only Matrix, where nobody could feed a member.
    pub(super) const RESIDENT: Self =
        Self { until: Stage::Resident, is_until_open: false, stands_in_for_member: false };

    pub(super) fn new(wish: Option<Stage>, it: Circumstances) -> Self {
        let could_be_member =
            it.is_vouched || it.has_witnesses || it.may_use_notaries && wish.is_some();
        let until = match Residence::of(could_be_member, it.entries) {
            Residence::Required => Stage::Resident,
            Residence::OnRequest if !it.is_resident => wish.unwrap_or(Stage::Verified),
            _ => wish.unwrap_or(Stage::Resident),
        };
        let stands_in_for_member =
            it.was_meant_as_member && until == Stage::Resident && wish != Some(until);
        let mut goal = Self { until, is_until_open: wish.is_none(), stands_in_for_member };
        if !it.is_vouched {
            goal.reside_unasked();
        }
        goal
    }

    pub fn until(self) -> Stage {
        self.until
    }

    pub(super) fn is_open(self) -> bool {
        self.is_until_open
    }

    /// Whether the operator may expect that this server's events do not depend on its own disk.
    pub(super) fn is_meant_as_member(self) -> bool {
        self.stands_in_for_member || self.until < Stage::Resident
    }

    /// The goal after a later request has asked for a stage.
    pub(super) fn after_request(self, wish: Stage) -> Self {
        let stands_in_for_member = self.stands_in_for_member && wish < Stage::Resident;
        Self { until: self.until.max(wish), stands_in_for_member, ..self }
    }

    /// Has the join go on to stage 3, although no request has said so.
    pub(super) fn reside_unasked(&mut self) {
        (self.stands_in_for_member, self.until) = (self.is_meant_as_member(), Stage::Resident);
    }
}

#[cfg(test)]
mod tests {
    use super::Stage::{Resident, Verified, WholeState};
    use super::*;

    #[test]
    fn only_a_request_ends_a_member_s_durability() {
        let small = Circumstances::default();
        let large = Circumstances { entries: 20_000, may_use_notaries: true, ..small };
        let vouched = Circumstances { is_vouched: true, ..large };
        let table = [
            (None, small, Resident, false),
            (Some(Verified), small, Resident, false),
            (None, Circumstances { is_vouched: true, ..small }, Resident, false),
            (Some(Verified), Circumstances { has_witnesses: true, ..small }, Resident, true),
            (None, large, Resident, false),
            (Some(Verified), large, Resident, true),
            (None, Circumstances { has_witnesses: true, ..large }, Resident, true),
            (None, vouched, Verified, true),
            (Some(WholeState), vouched, WholeState, true),
            (Some(Resident), vouched, Resident, false),
            (None, Circumstances { is_resident: true, ..vouched }, Resident, false),
            (None, Circumstances { was_meant_as_member: true, ..small }, Resident, true),
            (Some(Resident), Circumstances { was_meant_as_member: true, ..small }, Resident, false),
        ];
        for (row, (wish, circumstances, until, is_member)) in table.into_iter().enumerate() {
            let mut goal = Goal::new(wish, circumstances);
            assert_eq!((goal.until(), goal.is_meant_as_member()), (until, is_member), "row {row}");
            goal.reside_unasked();
            let goal = goal.after_request(WholeState);
            assert_eq!((goal.until(), goal.is_meant_as_member()), (Resident, is_member));
            assert!(!goal.after_request(Resident).is_meant_as_member());
        }
    }
}
