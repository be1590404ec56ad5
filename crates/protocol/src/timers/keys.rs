//! Keys.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::{millis, secs};

timers! {
    KeyTimers

    /// Our own signing key counts as new for this long after its file was made.
    new_own_key: Duration = secs(24 * 3600),
    /// A server that does not give its own key document within this time is not waited for, and is asked again.
    key_fetch: Duration = secs(5),
    /// A server is not asked for its keys again before these pauses. The longest is short, because
    /// a partition may heal at any moment.
    key_refetch: RangeInclusive<Duration> = millis(250)..=secs(10),
    /// A key's own server, or the server that delivered its event, is given this long before
    /// notaries are asked too. All residents want a new key at once, and they share a few notaries.
    key_head_start: Duration = secs(1),
    /// A notary answers with what it holds after trying the keys' servers for this long.
    notary_refresh: Duration = secs(6),
    /// A notary, or a server that lends keys, is waited for this long: its own tries, and the way back.
    notary_answer: Duration = secs(7),
    /// A request that needs a key signed is refused after this long, while its sender still waits
    /// and can be told the cause.
    key_for_request: Duration = secs(4),
    /// A new room names the replicas and notaries whose keys are known within this time.
    notary_keys_for_new_room: Duration = secs(2),
    /// A server that is about to stop for good waits this long for others to fetch its key.
    key_farewell: Duration = secs(2),
    /// Our notaries are asked to sign our key again after this long, well before it expires.
    staple_lifetime: Duration = secs(6 * 3600),
    /// The keys that parked events await, and our own staple, are sought again after these pauses.
    key_search: RangeInclusive<Duration> = millis(500)..=secs(60),
    /// The status names a missing key for this long after an event last needed it.
    missing_key_listed: Duration = secs(3600),
    /// Newly learnt keys that come this close together share a commit. In a storm every join brings one.
    key_write: Duration = millis(20),
    /// A key on which nothing rests yet is synced this long after it was learnt, unless another commit has
    /// taken it along. A sync at once would be in the way of the write that usually follows.
    key_sync: Duration = secs(2),
    /// Key documents that no event needs are dropped this long after they were chosen, so that the
    /// events that were on their way in count too.
    key_eviction: Duration = secs(2),
}
