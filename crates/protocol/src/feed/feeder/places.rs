//! Who gets a feed when all places are taken.

use std::collections::BTreeMap;
use std::net::IpAddr;

use super::FeedId;

/// The newest feed from the address that has the most, if giving it to `address` leaves the shares more even.
/// The feeds that are `held` come oldest first.
pub(super) fn to_take(
    held: impl Iterator<Item = (FeedId, IpAddr)>,
    address: IpAddr,
) -> Option<FeedId> {
    let mut shares = BTreeMap::<IpAddr, (usize, FeedId)>::new();
    for (id, holder) in held {
        let share = shares.entry(holder).or_insert((0, id));
        *share = (share.0 + 1, id);
    }
    let own = shares.get(&address).map_or(0, |(count, _)| *count);
    shares.into_values().max().filter(|(most, _)| *most > own + 1).map(|(_, id)| id)
}
