//! Admission and budgets.

use std::time::Duration;

use super::{millis, secs};

timers! {
    AdmissionTimers

    /// A sender may use this much of its future budget at once, which is enough for a heal's backlog.
    budget_burst: Duration = secs(60),
    /// A sender may use this much of its budget for whole states and histories at once. The largest
    /// room is read once without a pause.
    bulk_budget_burst: Duration = secs(900),
    /// About how long the merge of a partition's two sides takes in a large room. A request that
    /// needs it is told to come back then.
    large_merge: Duration = millis(300),
    /// How long a reader of a whole state keeps its only place while others want one.
    large_reply_stay: Duration = secs(600),
    /// A deliverer that has left no event waiting for this long has gone. Far events that it has stacked
    /// up without an acknowledgement are then dropped as they wake.
    deliverer_gone: Duration = secs(8),
    /// A job stops taking in events after this long, so that joins get their turn.
    delivery_slice: Duration = millis(10),
    /// A server that was found to be in a room may deliver for this long without another look,
    /// because each look at the present state may cost a merge. A ban, a kick or an ACL ends that.
    delivery_permit: Duration = secs(1),
    /// A transaction from a server whose join is unknown here waits this long for that join, and as
    /// long again for the join's ancestors. Then its sender is told to try again.
    unknown_join: Duration = secs(3),
    /// While a join is this new, the signature of a request that brings it is not checked as well.
    new_join: Duration = secs(3),
    /// A waiting event that was never acknowledged is forgotten after this long. Its ancestors have
    /// been asked for dozens of times by then.
    unacknowledged_waiting: Duration = secs(600),
}
