//! Offering a verified join to further residents, until a second one has it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use roomstate_event::ServerName;

use crate::{Backoff, Timers};

/// A join is safe from one resident's lost disk or ill will once this many have it.
pub const HOLDERS_WANTED: usize = 2;
/// How many residents are offered the join in one round.
const OFFERS_IN_A_ROUND: usize = 3;

/// Whether a join without witnesses would outlast any one other server's disk. The history that it was checked on has
/// no signatures to pass on, so that takes the fetched room, or a second resident among its `holders`.
pub fn outlasts_a_disk(holders: usize, is_room_here: bool) -> bool {
    is_room_here || holders >= HOLDERS_WANTED
}

/// Whose turn it is to be offered the join.
pub struct Spreading {
    residents: VecDeque<ServerName>,
    pauses: Backoff,
    /// How many residents this round may still look at, and how many of those it may ask.
    looks_left: usize,
    offers_left: usize,
}

impl Spreading {
    /// Begins with the last of `residents`, since those are the servers that the user has named.
    pub fn new(residents: &[ServerName], timers: &Timers) -> Self {
        let residents = residents.iter().rev().cloned().collect();
        Self {
            residents,
            pauses: Backoff::new(&timers.join.join_spreading),
            looks_left: 0,
            offers_left: 0,
        }
    }

    /// Begins a round, and returns the pause before its first offer.
    pub fn begin_round(&mut self, random: &mut impl Rng) -> Duration {
        (self.looks_left, self.offers_left) = (self.residents.len(), OFFERS_IN_A_ROUND);
        self.pauses.fail(random)
    }

    /// The next resident to offer the join to, unless the round is over.
    pub fn next_offer(
        &mut self,
        holders: &BTreeSet<ServerName>,
        is_convicted: impl Fn(&ServerName) -> bool,
    ) -> Option<ServerName> {
        while holders.len() < HOLDERS_WANTED && self.offers_left > 0 && self.looks_left > 0 {
            self.looks_left -= 1;
            self.residents.rotate_left(1);
            let resident = self.residents.back()?;
            if !holders.contains(resident) && !is_convicted(resident) {
                self.offers_left -= 1;
                return Some(resident.clone());
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::Random;

    #[test]
    fn each_round_goes_on_where_the_last_ended_until_two_residents_hold_the_join() {
        let round = |spreading: &mut Spreading, holders: &[&str]| {
            let holders = holders.iter().map(|&name| name.into()).collect();
            spreading.begin_round(&mut Random::seed_from_u64(1));
            let offers = std::iter::from_fn(|| spreading.next_offer(&holders, |it| *it == "liar"));
            Vec::from_iter(offers).join(" ")
        };
        let residents = ["d", "c", "liar", "b", "sender", "a"].map(ServerName::from);
        let mut spreading = Spreading::new(&residents, &Timers::DEFAULT);
        assert_eq!(round(&mut spreading, &["sender"]), "a b c");
        assert_eq!(round(&mut spreading, &["sender"]), "d a b");
        assert_eq!(round(&mut spreading, &["sender", "b"]), "");
        assert_eq!(round(&mut Spreading::new(&residents[4..], &Timers::DEFAULT), &["sender"]), "a");
    }
}
