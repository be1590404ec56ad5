//! Our own users' requests.

use std::time::Duration;

use super::{millis, secs};

timers! {
    AuthorTimers

    /// For this long after a refusal that left an event or a room behind, an equal request without
    /// a transaction ID is taken for a retry.
    refusal_memory: Duration = secs(600),
    /// A request for a state event that was made this recently is a retry, whatever may be waiting
    /// on a far branch.
    state_retry: Duration = secs(60),
    /// A write batch waits no longer than this for the one before it, whose replica may be far away.
    write_batch: Duration = millis(50),
    /// How long a policy server may take to sign an event. Synapse waits as long.
    policy_request: Duration = secs(30),
    /// How long a reader waits for that, or an event that can go without the signature.
    policy_patience: Duration = secs(5),
}
