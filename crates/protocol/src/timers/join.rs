//! The verified join.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::{millis, secs};

timers! {
    JoinTimers

    /// A newcomer's failed request is repeated after these pauses, on top of any retry hint. The
    /// first is short, because a contact that lacks the join's parents is about to get them.
    join_retry: RangeInclusive<Duration> = millis(150)..=secs(1),
    /// One request of a join may take this long.
    join_request: Duration = secs(8),
    /// A user who has just left waits this long for a template that knows of the leave.
    leave_arrives: Duration = secs(5),
    /// A join fails if it is not verified after this long, unless a history is being checked.
    join_deadline: Duration = secs(30),
    /// If the first contact or most speak only Matrix, the others get this long before the join is made in that way.
    plain_join_after: Duration = secs(2),
    /// While a verified join can be had instead, the witnesses get this long to prove a Matrix server's template.
    /// A contact that names parents which it withholds delays the join by that much.
    proof_of_plain_join: Duration = secs(2),
    /// A join through a Matrix server has stalled once none of its history has come for this long.
    plain_join_stall: Duration = secs(120),
    /// The same while its contact does not answer, or a source may yet take it across a gap.
    plain_join_outage: Duration = secs(600),
    /// A client's stalled join that has used up an invite is given up only after this long, since a cure may yet come.
    /// The next request for a room whose join was given up is told why for as long.
    stalled_join_kept: Duration = secs(3600),
    /// Once a request has been told that, the next join through the same contact is made after this long.
    stalled_join_retry: Duration = secs(60),
    /// After this long even the furthest contact has had its two round trips, so the join is sent
    /// to other residents too.
    contact_overdue: Duration = millis(550),
    /// A join event that the witnesses or the contacts have not confirmed within this time may be
    /// on parents that they lack, so a second template is sought. A member's event then goes to all witnesses.
    join_doubt: Duration = millis(300),
    /// The pauses between two rounds of asking for a second template.
    template_rounds: RangeInclusive<Duration> = millis(300)..=secs(4),
    /// A silent server is waited for this long before a second join event is made without it.
    template_patience: Duration = secs(1),
    /// A join is stale if its parents have lacked a restriction for this long. A witness's
    /// signature that a resident has kept counts for as long.
    stale_join: Duration = secs(30),
    /// A verified join that is stale is held back, while a fresher one is sought, until this long
    /// after the last join event was signed. When a long partition heals there is none at first.
    wait_for_fresher: Duration = millis(1800),
    /// Two join events that no resident has welcomed for this long give way to a third.
    third_join_patience: Duration = secs(15),
    /// If too few witnesses have vouched within this time, the whole history is checked instead.
    history_after: Duration = secs(15),
    /// The first history is checked alone for this long, and `history_per_event` for each event.
    history_head_start: Duration = secs(1),
    /// Fetching and checking a history takes a little less than this for each of its events.
    history_per_event: Duration = Duration::from_micros(15),
    /// A newcomer offers its join to further residents after these pauses, until two have it.
    join_spreading: RangeInclusive<Duration> = secs(2)..=secs(600),
    /// A join without witnesses is given up as lost if twice in a row its history is late after this
    /// long, and other residents lack its parents. They are asked as often whether its user is in.
    join_stall: Duration = secs(20),
    /// A member that believes the room's notaries has other servers check its heads as often as the second
    /// of these. One that lacks them for as long as the first objects.
    cross_check: RangeInclusive<Duration> = secs(120)..=secs(600),
    /// A room of `auto_join` may not exist yet, or not be open to this server for days.
    automatic_joins: RangeInclusive<Duration> = secs(1)..=secs(600),
    /// A server that has joined looks this often, at most, whether its user is still in the room.
    membership_check: Duration = secs(1),
    /// A resident asks the witnesses that its newcomers name this often. Their signatures count for
    /// `stale_join`, so this is how much of that time is gone when a witness goes down.
    kept_statements_round: Duration = secs(5),
    /// A witness that has not answered that question within this time is taken to be down.
    kept_statements_timeout: Duration = secs(2),
    /// A resident stops asking a witness that no newcomer has named for this long.
    witness_interest: Duration = secs(60),
    /// A `history` check is given up after this long. Events that an origin note is to cover are
    /// held until it comes, so this also bounds the memory that a liar can take. A join that is
    /// this old begins no further check.
    history_check: Duration = secs(20 * 60),
    /// A contact whose history stream is silent for this long has stalled.
    history_silence: Duration = secs(30),
    /// A request whose join is on one resident's disk alone fails once nothing of the room has come for this long.
    second_disk: Duration = secs(60),
    /// How long a join waits for a notary. It then goes without, and all residents must fetch our key.
    wait_for_staple: Duration = millis(600),
    /// A join's status shows its progress this often, which is enough for a progress bar.
    join_progress: Duration = millis(500),
    /// A create event whose signature cannot be checked is fetched from the next resident after this long.
    create_event_retry: Duration = secs(2),
    /// Stage 3 begins beside stage 2 once that has taken this long, so that liars cannot hold it up.
    whole_state_head_start: Duration = secs(120),
    /// Stage 3 also begins once stage 2 has got nothing for this long.
    whole_state_stall: Duration = secs(10),
    /// A resident that takes longer for a chunk of the state loses that chunk to another.
    state_chunk: Duration = secs(6),
    /// How long a resident that lacks the join is left alone, while gossip brings it.
    state_chunk_pause: Duration = millis(500),
    /// If a resident still lacks the join after this long, our contact has not passed it on, so we
    /// send it ourselves.
    join_withheld: Duration = secs(3),
    /// The state's file is synced this often, so that little is left to wait for at the end.
    state_file_sync: Duration = secs(1),
}
