//! Servers that speak only Matrix.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::{millis, secs};

timers! {
    MatrixTimers

    /// A transaction that has failed is sent again after these pauses, which grow gently.
    outbox_retry: RangeInclusive<Duration> = millis(500)..=secs(600),
    /// A follower is asked for the last event of a transaction after these pauses. It is taken to have
    /// dropped what it lacks once it has stored nothing more for the longest.
    outbox_check: RangeInclusive<Duration> = millis(100)..=secs(2),
    /// After a burst, a follower is asked at most this often which of a room's events have arrived.
    outbox_inquiries: Duration = secs(2),
    /// In steady talk, that inquiry waits for a pause of this length. No event waits for more than the longest.
    outbox_patience: RangeInclusive<Duration> = millis(250)..=secs(60),
    /// Questions about single events that we only relay go to a follower at this interval.
    outbox_relayed_questions: Duration = millis(250),
    /// An event that a follower does not show is sent again after these pauses, which grow gently.
    outbox_repeat: RangeInclusive<Duration> = secs(1)..=secs(600),
    /// An event that a room could not take from a transaction is asked for after these pauses.
    refetch_retry: RangeInclusive<Duration> = millis(500)..=secs(600),
    /// Such events are given up once their sender has not got into the room for this long.
    refetch_stranger: Duration = secs(24 * 3600),
    /// A server that an import has brought has this long to say what it runs.
    greeting: Duration = secs(10),
    /// A greeting keeps its place for this long at least, which spreads those of a large room.
    greeting_pace: Duration = millis(500),
    /// Each follower is greeted this often at most.
    greeting_round: Duration = secs(90),
    /// A greeting that has failed is repeated after these pauses, which grow gently.
    greeting_retry: RangeInclusive<Duration> = secs(1)..=secs(600),
    /// A kick or a ban is offered to its user's server for this long, if that server is not in the room
    /// and nothing else will tell it.
    removal_notice: Duration = secs(7 * 24 * 3600),
    /// An open invite is looked at again after a quarter of its age, within these bounds.
    invite_looks: RangeInclusive<Duration> = secs(2)..=secs(300),
    /// This often the invites in a room that this server has left are asked about.
    stranded_invite_looks: Duration = secs(30),
    /// From this age on, an invite that its sender disowns is hidden from its user.
    invite_settles: Duration = secs(10),
    /// A template or a page of history is waited for this long. Synapse waits as long for a
    /// template, so servers this slow get by.
    slowest_answer: Duration = secs(20),
    /// A room looks for a gap to cross after these pauses. The first is also how long it waits for a
    /// missing ancestor, once it has an assumption.
    gap_rounds: RangeInclusive<Duration> = secs(2)..=secs(30),
    /// What a crossed gap lacks is asked for after these pauses, which grow gently.
    gap_refills: RangeInclusive<Duration> = secs(2)..=secs(3600),
    /// After a first few, a room withdraws its own assumptions this often at most.
    own_withdrawals: Duration = secs(600),
    /// The next administrator is followed once a higher one's server has been unreachable for this long.
    source_absence: Duration = secs(3600),
    /// Sends wait this long at most for the crossing of a gap on which an administrator's server has built.
    crossing_wait: Duration = secs(20),
    /// The states at all ends of a gap are fetched for this long at most: briefly for a join, and longer in a room
    /// whose users would miss the events that are skipped otherwise.
    full_cut: RangeInclusive<Duration> = secs(10)..=secs(60),
    /// A whole state can be hundreds of megabytes, which Synapse builds before it answers.
    matrix_state: Duration = secs(300),
    /// A stranger's join counts as rejected if resolving its ancestors takes longer than this. The
    /// far side of a partition with 25,000 events takes about a second.
    entrant_trial: Duration = secs(30),
    /// A walk down a gap ends after this long, so that a server cannot lead us on for ever.
    gap_descent: Duration = secs(600),
    /// How long a list of followers that we have read is not asked for again, if ours still differs.
    followers_memory: Duration = secs(10),
    /// A new follower's join waits no longer than this for another resident to hear of it.
    followers_swap: Duration = secs(2),
    /// A resident asks this often what the servers run whose joins others have brought it.
    newcomers_round: Duration = secs(2),
    /// Synapse may have to load a large room's state before it answers `send_join`.
    matrix_send_join: Duration = secs(120),
    /// Our user waits this long for the invited server to sign an invite.
    matrix_invite: Duration = secs(30),
    /// How long the list of invites waits for a room to say which of them have ended.
    invite_check: Duration = secs(2),
    /// A task that sends transactions is woken for this server's own events. After other events it
    /// looks at the room within this time, which is how it finds that its destination has left.
    outbox_idle: Duration = secs(30),
    /// A transaction that is not answered in this time is sent again.
    matrix_transaction: Duration = secs(60),
    /// For so long, a follower whose answer names no event is taken to be still joining.
    follower_joining: Duration = secs(120),
    /// The pauses of a plain join between rounds of asking every known server for what is missing.
    plain_join_rounds: RangeInclusive<Duration> = millis(500)..=secs(60),
}
