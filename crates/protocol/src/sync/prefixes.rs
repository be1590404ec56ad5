//! How much of a replica's log we hold, found without listing it.
//!
//! A server that has restarted must hold all of each replica's log before it serves. Two replicas resolve
//! events in different orders, but at any quiet moment they held the same ones. So their logs have
//! prefixes of equal length with equal digests, and only what follows the longest of those is listed.

use roomstate_event::EventId;

use super::wire::{self, MAX_LISTED_IDS};

/// The length of each prefix is a multiple of this.
const BLOCK: usize = 64;

/// The digests of one log's prefixes.
#[derive(Debug, Default)]
pub struct Prefixes {
    /// For one block, for two, and so on.
    digests: Vec<u32>,
    length: usize,
    digest: u32,
}

impl Prefixes {
    /// Adds the log's next event.
    pub fn push(&mut self, id: EventId) {
        (self.length, self.digest) = (self.length + 1, wire::digest(self.digest, [id]));
        self.digests.extend(self.length.is_multiple_of(BLOCK).then_some(self.digest));
    }

    /// The digest of the whole log.
    pub fn digest(&self) -> u32 {
        self.digest
    }

    /// The digests that a replica is told, of ever shorter prefixes. A log that fits into one list has none.
    pub fn to_share(&self) -> Vec<u32> {
        shared_blocks(self.length).map(|blocks| self.digests[blocks - 1]).collect()
    }

    /// How many of the first events we hold of a log that has this length and has shared these digests.
    pub fn held_of(&self, length: usize, digests: &[u32]) -> usize {
        let is_same = |(blocks, digest): &(usize, _)| self.digests.get(blocks - 1) == Some(*digest);
        shared_blocks(length).zip(digests).find(is_same).map_or(0, |(blocks, _)| blocks * BLOCK)
    }
}

/// The lengths of the shared prefixes, in blocks. Each lies an eighth further from the end than the last.
fn shared_blocks(length: usize) -> impl Iterator<Item = usize> {
    let blocks = if length > MAX_LISTED_IDS { length / BLOCK } else { 0 };
    let distances = std::iter::successors(Some(0), |back| Some(back + 1 + back / 8));
    distances.take_while(move |&back| back < blocks).map(move |back| blocks - back)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    fn ids(count: usize) -> Vec<EventId> {
        let mut random = crate::Random::seed_from_u64(count as u64);
        (0..count).map(|_| EventId::from_bytes(random.random())).collect()
    }

    fn held(ours: &[EventId], theirs: &[EventId]) -> usize {
        let [mut our_log, mut their_log] = [(); 2].map(|()| Prefixes::default());
        ours.iter().for_each(|&id| our_log.push(id));
        theirs.iter().for_each(|&id| their_log.push(id));
        our_log.held_of(theirs.len(), &their_log.to_share())
    }

    #[test]
    fn little_more_is_listed_than_we_lack_in_whatever_order_the_rest_came() {
        let theirs = ids(100_000);
        for lacking in [0, 1, 500, 30_000] {
            let mut ours = theirs[..100_000 - lacking].to_vec();
            ours[..60_000].reverse();
            ours.extend(ids(100));
            let listed = theirs.len() - held(&ours, &theirs);
            assert!((lacking..=lacking * 9 / 8 + 2 * BLOCK).contains(&listed), "{listed}");
        }
    }

    #[test]
    fn one_early_event_that_we_lack_is_listed() {
        let theirs = ids(100_000);
        for place in [0, 63, 64, 50_000, 99_999] {
            let mut ours = theirs.clone();
            ours[place] = ids(1)[0];
            assert!(held(&ours, &theirs) <= place);
        }
    }

    #[test]
    fn a_length_that_is_made_up_gives_nothing() {
        assert_eq!(Prefixes::default().held_of(usize::MAX, &[0; 1000]), 0);
    }
}
