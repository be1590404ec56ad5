//! Which witnesses are known to hold the bans that a member has.
//!
//! A witness that lacks a ban signs heads without it as fresh. If `threshold` is at most half of the
//! witnesses, all that have signed an update may be such ones.

use std::collections::BTreeSet;

use roomstate_event::ServerName;

use super::{Move, Recency};
use crate::{Time, Timers};

/// The witnesses that held the member's heads when those last may have brought a ban.
#[derive(Clone, Debug, Default)]
pub struct BanHolders(BTreeSet<ServerName>);

impl BanHolders {
    /// Whether these signers' times say anything about the member's bans, as far as a move needs that.
    /// A member that nobody has fed for long takes their word, since its heads may be lost for good.
    pub fn allow(
        &self,
        how: Move,
        signers: &BTreeSet<ServerName>,
        recency: &Recency,
        (now, timers): (Time, &Timers),
    ) -> bool {
        how != Move::Jump
            || self.0.is_empty()
            || !self.0.is_disjoint(signers)
            || recency.is_read_only(now, timers)
    }

    /// Notes a move that the member has made.
    pub fn note_move(&mut self, how: Move, signers: BTreeSet<ServerName>) {
        if matches!(how, Move::Descend | Move::Jump) {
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
        assert!(holders.allow(Move::Jump, &near, &recency, (at(104), timers)));
        assert!(!holders.allow(Move::Jump, &far, &recency, (at(104), timers)));

        // The far witnesses have got the ban at 103.
        holders.add("c".into(), &mut recency, at(104));
        assert!(holders.allow(Move::Jump, &far, &recency, (at(105), timers)));
        assert!(!recency.try_move(at(105), aged(2), Move::Jump, timers));
        assert!(recency.try_move(at(106), aged(0), Move::Jump, timers));
    }
}
