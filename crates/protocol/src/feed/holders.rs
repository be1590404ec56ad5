//! Which witnesses are known to hold the bans that a member has.
//!
//! A witness that lacks a ban signs heads without it as fresh, and so may one that lies. Only among
//! `threshold` witnesses that all hold it is one sure to give it away.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_event::ServerName;

use crate::Time;
use crate::witness::Age;

/// The witnesses that hold the member's bans, each with the moment since which that is known.
#[derive(Clone, Debug, Default)]
pub struct BanHolders(BTreeMap<ServerName, Time>);

impl BanHolders {
    /// The holders of heads that these witnesses have signed for.
    pub fn of(signers: BTreeSet<ServerName>, now: Time) -> Self {
        Self(signers.into_iter().map(|signer| (signer, now)).collect())
    }

    /// Notes that a witness has shown just now that it holds the member's bans.
    pub fn add(&mut self, witness: ServerName, now: Time) {
        self.0.entry(witness).or_insert(now);
    }

    /// Whether a witness is a known holder.
    pub fn contains(&self, witness: &ServerName) -> bool {
        self.0.contains_key(witness)
    }

    /// Whether each of these signers had the member's bans when it found no restriction lacking in
    /// heads of this `age`.
    pub fn vouch_for(&self, signers: &BTreeSet<ServerName>, age: Age, now: Time) -> bool {
        let held_by_then = |since: &Time| age.restrictions <= now.since(*since);
        signers.iter().all(|signer| self.0.get(signer).is_some_and(held_by_then))
    }

    /// Leaves only the holders among the `witnesses`, if those are enough for this feeder.
    pub fn narrow(&self, witnesses: &mut Vec<ServerName>, feeder: &ServerName, threshold: usize) {
        if witnesses.iter().filter(|it| *it != feeder && self.contains(it)).count() >= threshold {
            witnesses.retain(|witness| self.contains(witness));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    fn aged(seconds: u64) -> Age {
        Age { complete: Duration::ZERO, restrictions: Duration::from_secs(seconds) }
    }

    fn names<const N: usize>(names: [&str; N]) -> BTreeSet<ServerName> {
        BTreeSet::from(names.map(ServerName::from))
    }

    #[test]
    fn witnesses_that_got_a_ban_after_the_member_cannot_move_it_to_heads_without_that_ban() {
        let (near, far) = (names(["a", "b"]), names(["c", "d"]));
        let mut holders = BanHolders::of(near.clone(), at(100));
        assert!(holders.vouch_for(&near, aged(0), at(101)));
        assert!(!holders.vouch_for(&far, aged(0), at(101)));

        // The far witnesses have got the ban at 103.
        far.iter().for_each(|witness| holders.add(witness.clone(), at(104)));
        assert!(!holders.vouch_for(&far, aged(2), at(105)));
        assert!(holders.vouch_for(&far, aged(0), at(106)));
        assert!(holders.vouch_for(&near, aged(2), at(105)), "those had it before");
    }

    #[test]
    fn one_holder_among_the_signers_is_not_enough() {
        let holders = BanHolders::of(names(["honest", "liar"]), at(100));
        assert!(!holders.vouch_for(&names(["liar", "far"]), aged(0), at(110)));
    }

    #[test]
    fn nobody_is_taken_to_hold_the_bans_from_before_the_join() {
        assert!(!BanHolders::default().vouch_for(&names(["a"]), aged(0), at(100)));
    }

    #[test]
    fn a_feeder_can_be_made_to_ask_the_holders() {
        let all = ["a", "b", "c", "d"].map(ServerName::from);
        let narrowed = |holders: &[ServerName], feeder: &str| {
            let mut witnesses = all.to_vec();
            let holders = BanHolders::of(holders.iter().cloned().collect(), at(0));
            holders.narrow(&mut witnesses, &feeder.into(), 2);
            witnesses
        };
        assert_eq!(narrowed(&all[2..], "feeder"), all[2..]);
        assert_eq!(narrowed(&all[2..], "c"), all);
        assert_eq!(narrowed(&[], "feeder"), all);
    }
}
