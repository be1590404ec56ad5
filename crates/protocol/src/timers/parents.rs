//! Choosing parents.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::{millis, secs};

timers! {
    ParentTimers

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
    /// Feeds leave lagging branches to events for this long. A feed's merge is no event, so no other
    /// feeder would see it and stand back, and members get those branches' events anyway.
    feed_merge_overdue: Duration = secs(30),
    /// A witness lets heads leave a forward extremity out for this long. By then every honest feeder
    /// has merged it, or has it among its heads.
    longest_left_out: Duration = secs(45),
    /// After a burst, new events build on one far event of each origin in this time.
    far_event_interval: Duration = secs(5),
    /// Those that an origin has made beyond that are built on once no further one has come for this
    /// long. Residents fetch them from each other, so by then all have had time for all of them.
    far_events_ended: Duration = secs(60),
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
}
