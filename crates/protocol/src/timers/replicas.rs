//! Replicas and readiness.

use std::time::Duration;

use super::{millis, secs};

timers! {
    ReplicaTimers

    /// A replica that has yet to answer is taken to be this far away.
    assumed_round_trip: Duration = millis(100),
    /// A replica gets twice its round trip and this much more to save a copy. Then the next is asked too.
    copy_hedge: Duration = millis(50),
    /// A copy waits this long for ancestors that gossip is probably bringing, before they are pulled.
    copy_overtaken: Duration = millis(100),
    /// A copy waits this long for the pull of its ancestors, which leaves its sender time to ask
    /// another replica.
    copy_pull: Duration = secs(3),
    /// A replica that has failed is the last to be asked for copies for this long.
    replica_failure_memory: Duration = secs(30),
    /// A disk's generation moves on at most this often, since each costs every replica an fsync.
    disk_generation: Duration = millis(500),
    /// An idle server asks each replica this often whether it has new rooms.
    room_list: Duration = secs(10),
    /// A restarted server without replicas waits this long for a room's other servers, before it
    /// serves there. Any of them may have vanished, so it cannot wait for ever.
    consult_residents: Duration = secs(10),
    /// A client's request that needs the present waits this long for a room that is catching up,
    /// before it is refused. Catching up often ends sooner, and no client can ask in a tight loop.
    catching_up_patience: Duration = millis(250),
    /// A deletion waits this long for the room's last events to reach the other servers, and is then refused.
    deletion_patience: Duration = secs(10),
    /// The join of a deleted room waits this long for a replica to say whether it has deleted the room too.
    rejoin_patience: Duration = secs(2),
    /// A server that waits for its replicas repeats an unanswered request after this long, and asks
    /// again this soon after one has failed.
    insisting: Duration = millis(750),
}
