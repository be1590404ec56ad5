//! Every duration that the protocol uses.

use std::ops::RangeInclusive;
use std::time::Duration;

/// Declares each timer once, with its reason and its default.
macro_rules! timers {
    ($($(#[$reason:meta])+ $name:ident: $kind:ty = $default:expr,)*) => {
        /// The protocol's timers, each with its reason. A range is the shortest and the longest
        /// pause of a [`Backoff`](crate::Backoff), unless its reason says otherwise.
        #[derive(Clone, Debug)]
        pub struct Timers {
            $($(#[$reason])+ pub $name: $kind,)*
        }

        impl Timers {
            /// The timers that servers use.
            pub const DEFAULT: Self = Self { $($name: $default,)* };
        }
    };
}

timers! {
    /// A server that is too busy for a request tells its sender to come back after this long.
    retry_hint: Duration = secs(1),
    /// A failed request is repeated after these pauses, where no other timer applies.
    retry: RangeInclusive<Duration> = millis(250)..=secs(30),

    // Keys.
    /// Our own signing key counts as new for this long after its file was made.
    new_own_key: Duration = secs(24 * 3600),
    /// A server that does not give its own key document within this time counts as out of reach.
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
    /// Newly learnt keys that come this close together share an fsync. In a storm every join brings one.
    key_flush: Duration = millis(20),
    /// Key documents that no event needs are dropped this long after they were chosen, so that the
    /// events that were on their way in count too.
    key_eviction: Duration = secs(2),

    // Admission and budgets.
    /// A sender may use this much of its future budget at once, which is enough for a heal's backlog.
    budget_burst: Duration = secs(60),
    /// A sender may use this much of its budget for whole states and histories at once. The largest
    /// room is read once without a pause.
    bulk_budget_burst: Duration = secs(900),
    /// About how long the merge of a partition's two sides takes in a large room. A request that
    /// needs it is told to come back then.
    large_merge: Duration = millis(300),
    /// The origin of a large merge waits at least this long for its next one.
    shortest_merge_rest: Duration = secs(1),
    /// How long a reader of a whole state keeps its only place while others want one.
    large_reply_stay: Duration = secs(600),
    /// When a server's events are held up behind a postponed one, that one is looked at again this
    /// much later. Held-up events come in bursts, which then share one look.
    sponsoring: Duration = millis(100),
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

    // Choosing parents.

    /// An event that has been here for this long is never dropped from the chosen parents again.
    /// Until then we may leave it for another server's merge, and so save a large merge of our own.
    settling: Duration = secs(30),
    /// Lagging branches are merged once none has grown or been merged for this long, so that one
    /// merge takes in many. Each server draws its own length from the range.
    merge_quiet_period: RangeInclusive<Duration> = secs(3)..=secs(9),
    /// In a room that is never quiet, a resident begins to merge the forward extremities that do not
    /// fit into a feed after this long.
    crowded_feed: RangeInclusive<Duration> = secs(30)..=secs(60),
    /// It then sends its dummy events this far apart.
    dummy_event_pause: Duration = millis(200),
    /// It stops when it has neither fed nor witnessed a feed for this long, which is four idle rounds.
    feed_abandoned: Duration = secs(10),
    /// A far branch or a restriction waits at most this long and one quiet period. With
    /// `merge_overdue` that stays under the 30 seconds in which templates must descend from a ban.
    longest_deferral: Duration = secs(15),
    /// Lagging branches that one merge has no slots for wait another quiet period, unless they hold a
    /// restriction. That goes on for this long at most, unless the oldest of them is merged.
    /// With zero they do not wait at all.
    longest_merge_series: Duration = secs(120),
    /// A merge that is due is left for this long to events whose state no witness has to sign.
    merge_overdue: Duration = secs(3),
    /// Templates must descend from a ban within 30 seconds, even if no dummy event has merged it.
    longest_unmerged_restriction: Duration = secs(29),
    /// A large room leaves an unfinished backlog with many restrictions unmerged until it is this old.
    longest_heal: Duration = secs(120),
    /// Feeds leave lagging branches to events for this long. A feed's merge is no event, so no other
    /// feeder would see it and stand back, and members get those branches' events anyway.
    feed_merge_overdue: Duration = secs(30),
    /// A witness lets heads leave a forward extremity out for this long. By then every honest feeder
    /// has merged it, or has it among its heads.
    longest_left_out: Duration = secs(45),
    /// While another server's large merge is being worked out, ours waits this long for it.
    foreign_merge: Duration = secs(2),
    /// New events keep off a remote server's costly merge for this long.
    costly_deferral: Duration = secs(600),
    /// That ends sooner, once none has come for this long for each that is held back.
    turn_for_costly_merge: Duration = secs(60),
    /// A backlog of which nothing has come for this long has stalled, and is not waited for.
    backlog_silence: Duration = secs(6),
    /// Other residents may still be fetching their backlog for this long after we have ours.
    others_backlog: Duration = secs(6),
    /// Templates stay on the pre-heal parents for this long at most, and not twice in twice this.
    longest_pre_heal: Duration = secs(24),
    /// Gossip takes this long to reach nearly every resident.
    propagation: Duration = secs(1),
    /// All residents cut the propagated extremities at multiples of this, and so offer the same.
    propagation_step: Duration = millis(250),
    /// In a busy room, all joins within this time share one choice of parents.
    shared_choice: Duration = millis(8),
    /// The join rate is high if 32 joins are let in within this time, which is 320 a second.
    high_join_rate: Duration = millis(100),
    /// A forward extremity is left for this long to the join that was told to merge it.
    dealt_extremity: Duration = millis(500),
    /// In a busy room, permissions rest on one state for this long, unless a state event other
    /// than a join arrives. Joins take nothing away from anybody.
    shared_state: Duration = millis(250),
    /// A busy room that nobody asks about chooses its parents this often, and stores them.
    idle_choice: Duration = secs(1),

    // Syncing with other residents.
    /// A room syncs with a partner and one other contact this often, to find what gossip dropped.
    sync_round: Duration = millis(1500),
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
    /// A pull holds its room for this long at a time, so that joins get their turn.
    transfer_slice: Duration = millis(20),
    /// A backlog waits this long for joins and live events between two of its jobs. It must be in
    /// before its first ban is due, or every resident merges a half of its own.
    live_turn: Duration = millis(12),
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

    // Replicas and readiness.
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
    /// A server that waits for its replicas repeats an unanswered request after this long, and asks
    /// again this soon after one has failed.
    insisting: Duration = millis(750),
    /// A posted event's wait, or another server's refusal, puts a room's present in doubt after this
    /// long. Events are often posted a little out of order, and a join takes a moment to spread.
    doubt: Duration = secs(5),
    /// A full list of the residents that have answered takes a new one at most this often.
    known_residents: Duration = secs(600),

    // The verified join.
    /// A newcomer's failed request is repeated after these pauses, on top of any retry hint. The
    /// first is short, because a contact that lacks the join's parents is about to get them.
    join_retry: RangeInclusive<Duration> = millis(150)..=secs(2),
    /// One request of a join may take this long.
    join_request: Duration = secs(8),
    /// A join fails if it is not verified after this long, unless a history is being checked.
    join_deadline: Duration = secs(30),
    /// Once most contacts have said that the user may not join, the others get this long.
    wait_after_refusal: Duration = secs(2),
    /// After this long even the furthest contact has had its two round trips, so the join is sent
    /// to other residents too.
    contact_overdue: Duration = millis(550),
    /// If the only contact is a needed witness, it gets this long to name another resident.
    wait_for_helper: Duration = secs(2),
    /// A join event that the witnesses or the contacts have not confirmed within this time may be
    /// on parents that they lack, so a second template is sought.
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

    // Answers and their certificates.

    /// A request for the current state waits this long for a resolution of all forward extremities
    /// that is being worked out beside the room. Then it gets the state of the chosen parents.
    whole_state_patience: Duration = secs(2),
    /// A reader that has taken nothing of a `history` certificate for this long gives up its place
    /// to one that has none. TCP's buffers make an honest reader pause for a few seconds.
    history_reader_stall: Duration = secs(10),
    /// Sending a history makes a server ask a room's busiest origins for fresh notes, at most this often.
    note_gathering: Duration = secs(60),

    // Witnessing.
    /// A witness that gets a few dozen questions within this time is a popular one, in a storm.
    witness_demand: Duration = secs(120),
    /// A witness rounds the times that it signs down to this, so that one signature serves all the
    /// newcomers that ask about the same parents together.
    freshness_step: Duration = millis(100),
    /// A witness remembers its parents this often. That bounds the walk which finds those times.
    parents_snapshot: Duration = secs(1),
    /// A question waits this long for events that are still on their way to the witness.
    witness_patience: Duration = secs(3),
    /// A waiting question is tried again no more often than these pauses allow. In a heal the room
    /// changes all the time.
    witness_looks: RangeInclusive<Duration> = millis(10)..=millis(160),
    /// Events that gossip has not brought within this time are pulled from the server that the
    /// asker names.
    witness_pull: Duration = millis(300),
    /// After a question that costs a large merge, a witness takes no other such for this long.
    rest_after_ancient_question: Duration = secs(20),
    /// An answer of the local API waits this long for witnesses' signatures.
    vouching: Duration = secs(1),
    /// A newcomer waits this long before it has disagreements disputed. By then the slower witnesses
    /// have answered, and the residents that it asks have got its join and let it in.
    dispute_delay: Duration = secs(3),
    /// In a large room, a server that has not answered in a dispute is left alone for this long.
    rest_after_silence: Duration = secs(120),
    /// How long a dispute waits for another one with the same server to end.
    dispute_turn: Duration = secs(20),
    /// A server that takes longer for one round of a dispute counts as silent, which convicts nobody.
    dispute_round: Duration = secs(3),
    /// A dispute ends after this long, so that a slow liar cannot keep its turn.
    dispute: Duration = secs(60),

    // The feed to members.
    /// A resident asks its members' witnesses about new heads no more often than this.
    feed_round: Duration = secs(1),
    /// A feed's heads may lack an event for this long, if that spares the witnesses a costly merge.
    /// With the next round and its questions, that must stay below `member_stale`.
    feed_lag: Duration = millis(2500),
    /// A resident asks those witnesses this often when nothing happens, so that its members never
    /// become stale.
    feed_idle_round: Duration = millis(2500),
    /// A resident asks other witnesses in place of those that have not signed this long into a
    /// round.
    feed_hedge: Duration = millis(450),
    /// A resident leaves a witness that has failed to sign alone for these pauses.
    feed_witness_retry: RangeInclusive<Duration> = secs(1)..=secs(4),
    /// A resident sends something on each feed this often, so that its members can tell silence
    /// from a quiet room.
    feed_heartbeat: Duration = millis(300),
    /// A member looks for another feeder when it has heard nothing for this long.
    feed_silence: Duration = secs(1),
    /// After an update with new heads the next is due a round later. A member tries a second feed
    /// when that has not come in this time, long before it would be stale.
    feed_overdue: Duration = millis(1800),
    /// A new feed gets this long for its first message, which takes a new connection.
    feed_opening: Duration = millis(1500),
    /// A new feed gets this long for its first proof, which waits for the next round.
    feed_trial: Duration = secs(3),
    /// A member that finds no good feed tries each resident, and asks its witnesses, after these
    /// pauses.
    feed_search: RangeInclusive<Duration> = millis(500)..=secs(10),
    /// A member that has been stale for this long asks its feeder for a new feed, since a feeder decides
    /// at the start which of the witnesses are in the room.
    feed_renewal: Duration = secs(10),
    /// A member that has been removed asks its witnesses after these pauses whether a merge has undone that.
    member_return: RangeInclusive<Duration> = secs(2)..=secs(60),
    /// A member is stale when its witnesses last called its heads complete this long ago. It then
    /// also holds back state events, since a stale kick can undo a ban.
    member_stale: Duration = secs(5),
    /// A stale member asks its witnesses for their time again this often, since a clock may have moved.
    member_clocks: Duration = secs(60),
    /// A member sends nothing when no heads have been proven to it for this long, since a late
    /// event is an expensive merge for everybody.
    member_read_only: Duration = secs(30),
    /// A member's request goes to the next resident as well when one has not answered in this time.
    member_hedge: Duration = millis(600),
    /// A request for a page that fills a gap goes to the next resident after this long. Such a page
    /// is large, and after a heal every resident is busy with them, so asking the next one sooner
    /// would only multiply that load.
    member_gap_hedge: Duration = secs(2),
    /// A member gives up on a user's request after this long.
    member_patience: Duration = secs(10),
    /// A member offers its event to another resident after these pauses, until the feed brings it.
    member_offer: RangeInclusive<Duration> = secs(5)..=secs(60),
    /// A member begins to fill gaps in its timeline no more often than this, because anybody can
    /// make one appear by citing an old event.
    member_gap: Duration = secs(2),
    /// It waits this long before it fetches the part of a gap that is older than its join, and rests
    /// no longer between pages. The residents are busiest just after a heal.
    member_old_gap: Duration = secs(20),
    /// How long a member waits for a resident's template for another server. Synapse waits a minute,
    /// in which every resident that the member knows can be tried.
    relayed_template: Duration = secs(3),
    /// How long a member waits for a resident to take another server's signed membership event. The
    /// answer to a join can be the room's whole state.
    relayed_change: Duration = secs(30),

    // Our own users' requests.
    /// For this long after a refusal that left an event or a room behind, an equal request without
    /// a transaction ID is taken for a retry.
    refusal_memory: Duration = secs(600),
    /// A request for a state event that was made this recently is a retry, whatever may be waiting
    /// on a far branch.
    state_retry: Duration = secs(60),
    /// A write batch waits no longer than this for the one before it, whose replica may be far away.
    write_batch: Duration = millis(50),

    // The disk.
    /// Redacted content is overwritten on the disk after this long, so that a burst of redactions
    /// shares the cost.
    scrub_delay: Duration = secs(1),

    // Servers that speak only Matrix.
    /// A transaction that has failed is sent again after these pauses, which grow gently.
    outbox_retry: RangeInclusive<Duration> = millis(500)..=secs(600),
    /// An event that a room could not take from a transaction is asked for after these pauses.
    refetch_retry: RangeInclusive<Duration> = millis(500)..=secs(600),
    /// Such events are given up once their sender has not got into the room for this long.
    refetch_stranger: Duration = secs(24 * 3600),
    /// A server that an import has brought has this long to say what it runs.
    greeting: Duration = secs(10),
    /// A greeting keeps its place for this long at least, which spreads those of a large room.
    greeting_pace: Duration = millis(500),
    /// One that has failed is repeated after these pauses, which grow gently.
    greeting_retry: RangeInclusive<Duration> = secs(1)..=secs(600),
    /// A kick or a ban is offered to its user's server after these pauses, since that server is
    /// not in the room and nothing else will tell it.
    removal_notice: [Duration; 4] = [secs(0), secs(2), secs(10), secs(60)],
    /// A server that takes longer for a page of history is passed over for the next.
    matrix_page: Duration = secs(20),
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
    /// For so long, a follower that has answered for no event yet is taken to be still joining.
    follower_joining: Duration = secs(120),
    /// The pauses of a plain join between rounds of asking every known server for what is missing.
    plain_join_rounds: RangeInclusive<Duration> = millis(500)..=secs(60),
}

impl Default for Timers {
    fn default() -> Self {
        Self::DEFAULT
    }
}

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}
