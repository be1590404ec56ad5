//! Syncing with other residents.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::{millis, secs};

timers! {
    SyncTimers

    /// A room syncs with a partner and one other contact this often, to find what gossip dropped.
    sync_round: Duration = millis(1500),
    /// A remote server is asked about all idle rooms this often, so their evidence outlasts a few lost answers.
    idle_round: Duration = secs(5),
    /// A resident that lacks our events for this long, and does not call, is handed them. The shorter time
    /// counts while no other server calls either.
    call_back: RangeInclusive<Duration> = secs(5)..=secs(60),
    /// What it has not taken is offered again after these pauses.
    pushes_again: RangeInclusive<Duration> = secs(5)..=secs(600),
    /// A short request that has had no answer for this long has failed.
    sync_request: Duration = secs(5),
    /// Two syncs with one server are at least this far apart, however often it says that it has news.
    sync_pause: Duration = millis(250),
    /// A silent server is tried again after these pauses, so the end of a partition is soon noticed.
    sync_unreachable: RangeInclusive<Duration> = millis(250)..=secs(4),
    /// A server with a longer round trip is far away, so gossip takes a while to reach it.
    far_round_trip: Duration = millis(60),
    /// A large transfer that brings nothing for this long loses its lease. Its first events take
    /// a dozen round trips to come.
    transfer_stall: Duration = secs(5),
    /// A transfer in the background keeps its lease for this long, because it stands still whenever
    /// the machine is busy.
    background_transfer_stall: Duration = secs(60),
    /// After this long another server may lead a pull, so a slow one does not set the pace.
    transfer_turn: Duration = secs(20),
    /// In the background a leader's turn lasts this long, because nobody waits and fewer changes of
    /// leader save work.
    background_transfer_turn: Duration = secs(60),
    /// A pull waits this long for the turns of far events, for each chunk that it has left. Then it takes
    /// what does not descend from one, and the next pull fetches the rest again.
    far_events_patience: Duration = secs(1),
    /// A pull holds its room for this long at a time, so that joins get their turn. After each slice, all
    /// the backlog's restrictions are replayed.
    transfer_slice: Duration = millis(40),
    /// A backlog waits this long for joins and live events between two of its jobs. It must be in
    /// before its first ban is due, or every resident merges a half of its own.
    live_turn: Duration = millis(24),
    /// A busy room runs one bulk job in this time, so servers that are becoming residents cost it little.
    bulk_turn: Duration = millis(500),
    /// In the background a pull holds its room for this long at a time, because longer slices mean
    /// fewer commits.
    background_transfer_slice: Duration = secs(1),
    /// On a slow disk a slice lasts as long as a commit, for which a join waits anyway, up to this.
    longest_slice: Duration = millis(200),
    /// A pull's leader has this long for a list or a chunk, however many requests that takes.
    leader_patience: Duration = secs(15),
    /// A helper has only this long for a chunk, since the leader can stand in.
    helper_patience: Duration = secs(3),
    /// A reader of old history that has asked for nothing for this long has gone to another server.
    reader_silence: Duration = secs(10),
    /// A reader that has been turned away for this long takes the oldest place, so that a few
    /// members cannot keep every newcomer out by asking now and then.
    reader_wait: Duration = secs(60),
    /// Missing ancestors are asked for after these pauses. Most come by themselves before the first.
    missing_ancestors: RangeInclusive<Duration> = millis(500)..=secs(8),
    /// Whole copies of events that came redacted are asked for after these pauses.
    whole_copies: RangeInclusive<Duration> = secs(15)..=secs(60),
    /// Replicas are asked after these pauses whether they obey a redaction that we ignore.
    replica_redactions: RangeInclusive<Duration> = secs(1)..=secs(15),
    /// Gossip goes out at most this often, so that a busy room sends large messages, not many.
    gossip_batch: Duration = millis(10),
    /// A gossiped event waits this long for a parent that it has overtaken, and as long again for a pull.
    gossip_overtaken: Duration = millis(400),
    /// A room's events count half as much after this long, when the busiest rooms are given gossip.
    activity_half_life: Duration = secs(60),
    /// A server's speed in its last transfer counts for this long. Then it gets another chance.
    transfer_memory: Duration = secs(150),
    /// A room is caught up for this long after a server has shown that it has nothing which we lack.
    hearing: Duration = secs(30),
    /// A room is stuck once a posted event has waited this long. Events are often posted out of order.
    posted_patience: Duration = secs(5),
}
