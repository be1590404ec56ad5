//! Which witnesses are known to hold the bans that a member has.
//!
//! A witness that lacks a ban signs heads without it as fresh. If `threshold` is at most half of the
//! witnesses, all that have signed an update may be such ones.

use std::collections::BTreeSet;

use roomstate_event::ServerName;

use super::{Move, Recency};
use crate::Time;

/// The witnesses that held the member's heads when those last may have brought a ban.
#[derive(Clone, Debug, Default)]
pub struct BanHolders(BTreeSet<ServerName>);

impl BanHolders {
    /// The holders after a restart. Those that have signed the stored heads held every ban in them.
    pub fn restored(signers: BTreeSet<ServerName>) -> Self {
        Self(signers)
    }

    /// Whether these signers' times say anything about the member's bans, as far as a move needs that.
    pub fn allow(&self, how: Move, signers: &BTreeSet<ServerName>) -> bool {
        how != Move::Jump || self.0.is_empty() || !self.0.is_disjoint(signers)
    }

    /// Leaves so many of the `witnesses` that any `threshold` of them include a holder.
    pub fn narrow(&self, witnesses: &mut Vec<ServerName>, threshold: usize) {
        if witnesses.iter().any(|witness| self.0.contains(witness)) {
            let mut others = 1..threshold;
            witnesses.retain(|witness| self.0.contains(witness) || others.next().is_some());
        }
    }

    /// Notes a move that the member has made. Its first heads have all the bans from before its join.
    pub fn note_move(&mut self, how: Move, signers: BTreeSet<ServerName>) {
        if matches!(how, Move::Descend | Move::Jump) || self.0.is_empty() {
            self.0 = signers;
        }
    }

    /// Notes that a further witness has shown just now that it holds the member's heads.
    pub fn add(&mut self, witness: ServerName, recency: &mut Recency, now: Time) {
        if self.0.insert(witness) {
            recency.note_late_witnesses(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Timers;
    use crate::witness::Age;

    #[test]
    fn witnesses_that_got_a_ban_after_the_member_cannot_move_it_to_heads_without_that_ban() {
        let (timers, at) = (&Timers::DEFAULT, |seconds| Time::ZERO + Duration::from_secs(seconds));
        let aged =
            |seconds| Age { complete: Duration::ZERO, restrictions: Duration::from_secs(seconds) };
        let [near, far] =
            [["a", "b"], ["c", "d"]].map(|it| BTreeSet::from(it.map(ServerName::from)));
        let (mut holders, mut recency) = (BanHolders::default(), Recency::proven(at(100), aged(0)));
        holders.note_move(Move::Descend, near.clone());
        assert!(holders.allow(Move::Jump, &near));
        assert!(!holders.allow(Move::Jump, &far));

        // The far witnesses have got the ban at 103.
        holders.add("c".into(), &mut recency, at(104));
        assert!(holders.allow(Move::Jump, &far));
        assert!(!recency.try_move(at(105), aged(2), Move::Jump, timers));
        assert!(recency.try_move(at(106), aged(0), Move::Jump, timers));
    }

    #[test]
    fn the_signers_of_the_first_heads_hold_the_bans_from_before_the_join() {
        let [near, far] = ["a", "b"].map(|it| BTreeSet::from([ServerName::from(it)]));
        let mut holders = BanHolders::default();
        holders.note_move(Move::Extend, near);
        assert!(!holders.allow(Move::Jump, &far));
    }

    #[test]
    fn a_feeder_can_be_made_to_ask_a_holder() {
        let all = ["a", "b", "c", "d"].map(ServerName::from);
        let narrowed = |holders: &[ServerName]| {
            let mut witnesses = all.to_vec();
            BanHolders::restored(holders.iter().cloned().collect()).narrow(&mut witnesses, 2);
            witnesses
        };
        assert_eq!(narrowed(&all[2..]), ["a", "c", "d"].map(ServerName::from));
        assert_eq!(narrowed(&[]), all);
    }
}
