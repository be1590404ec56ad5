//! When a member gives up waiting for a room's notaries, and fetches the history.
//!
//! That cannot be called off, and all members lose the same notaries at the same moment. So a member first makes sure
//! that its own line is up, and then waits for minutes, unless a user waits too or the notaries have left.

use std::time::Duration;

use rand::Rng;

use crate::{Random, Time, Timers};

/// How a member stands at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// Whether no notary has signed its heads lately.
    pub is_read_only: bool,
    /// Whether any resident answers it.
    pub reaches_resident: bool,
    /// Whether a user waits for the room, or a feeder says that the notaries have left it.
    pub is_urgent: bool,
}

/// A member's watch on the silence of its notaries.
#[derive(Clone, Debug)]
pub struct Outage {
    patience: Duration,
    read_only_since: Option<Time>,
    in_reach_since: Option<Time>,
    is_urgent: bool,
}

impl Outage {
    /// Each member has a patience of its own, so that they do not all ask for the history at once.
    pub fn new(random: &mut Random, timers: &Timers) -> Self {
        let patience = random.random_range(timers.join.cross_check.clone());
        Self { patience, read_only_since: None, in_reach_since: None, is_urgent: false }
    }

    /// Takes in a sample, and returns whether the member should fetch the history now.
    pub fn observe(&mut self, now: Time, sample: Sample, timers: &Timers) -> bool {
        let since = |holds: bool, earlier: Option<Time>| holds.then(|| earlier.unwrap_or(now));
        self.read_only_since = since(sample.is_read_only, self.read_only_since);
        self.in_reach_since = since(sample.reaches_resident, self.in_reach_since);
        self.is_urgent = sample.is_read_only && (self.is_urgent || sample.is_urgent);

        let (Some(read_only), Some(in_reach)) = (self.read_only_since, self.in_reach_since) else {
            return false;
        };
        // Once the line is back, the member needs this long to find a feed.
        let search = *timers.feed.feed_search.end() + timers.feed.member_stale;
        match self.is_urgent {
            true => now.since(read_only) >= timers.feed.feed_trial && now.since(in_reach) >= search,
            false => now.since(read_only.max(in_reach)) >= self.patience,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use rand::SeedableRng;

    use super::*;

    const NEVER: Range<u64> = 0..0;

    /// The second at which a member gives up, if it is read-only, offline and asked to send at these seconds.
    fn end_of(seed: u64, [read_only, offline, sends]: [Range<u64>; 3]) -> Option<u64> {
        let mut outage = Outage::new(&mut Random::seed_from_u64(seed), &Timers::DEFAULT);
        (0..5000).step_by(3).find(|second| {
            let sample = Sample {
                is_read_only: read_only.contains(second),
                reaches_resident: !offline.contains(second),
                is_urgent: sends.contains(second),
            };
            outage.observe(Time::ZERO + Duration::from_secs(*second), sample, &Timers::DEFAULT)
        })
    }

    #[test]
    fn a_member_waits_out_its_own_outage_and_a_restart_of_the_notaries() {
        let table = [
            ([60..80, 30..70, NEVER], None),
            ([60..3613, 30..3600, 0..5000], None),
            ([60..170, NEVER, NEVER], None),
            ([60..170, NEVER, 0..30], None),
            ([60..5000, NEVER, 0..5000], Some(63)),
            ([60..5000, NEVER, 90..91], Some(90)),
            ([60..5000, 30..300, 90..91], Some(315)),
        ];
        for (spans, end) in table {
            (0..50).for_each(|seed| assert_eq!(end_of(seed, spans.clone()), end, "{spans:?}"));
        }
    }

    #[test]
    fn members_whose_notaries_are_gone_give_up_one_by_one_within_ten_minutes() {
        let ends = Vec::from_iter((0..200).filter_map(|it| end_of(it, [0..5000, NEVER, NEVER])));
        let in_minute = |minute| ends.iter().filter(|end| (*end - 1) / 60 == minute).count();
        assert_eq!((1..10).map(in_minute).sum::<usize>(), 200);
        assert!((2..10).all(|minute| (10..45).contains(&in_minute(minute))), "{ends:?}");
    }
}
