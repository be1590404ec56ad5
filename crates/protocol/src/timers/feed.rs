//! The feed to members.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::{millis, secs};

timers! {
    FeedTimers

    /// A round with new heads is followed by another within this time. A slow witness is asked no more often.
    feed_round: Duration = secs(1),
    /// New events start a round at once, but only one in this time on average. A room can save up a
    /// `feed_round` of those.
    feed_busy_round: Duration = millis(200),
    /// A feed's heads may lack an event for this long, if that spares the witnesses a costly merge.
    /// With the next round and its questions, that must stay below `member_stale`.
    feed_lag: Duration = millis(2500),
    /// A resident asks those witnesses this often when nothing happens, so that its members never
    /// become stale.
    feed_idle_round: Duration = millis(2500),
    /// A feeder keeps a round for this long, for answers that are late and for members that are behind.
    feed_kept: Duration = secs(4),
    /// A witness that has lately failed gets this long for an answer. It may be overloaded, and its work would be wasted.
    feed_late: Duration = secs(10),
    /// A long move and the answers to its pages are kept for this long, since all members ask for the same after a heal.
    feed_page: Duration = secs(60),
    /// A feeder may ask by itself for a member that no round has offered a move for this long.
    feed_unmet: Duration = millis(1500),
    /// A lead lists an event again for this long, while the witnesses' marks for it differ.
    feed_doubt: Duration = secs(30),
    /// A witness that has not answered this long into a round is slow, and no member waits for it.
    feed_hedge: Duration = millis(450),
    /// A resident leaves a witness that has failed to sign alone for these pauses, counted from its question.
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
    /// A member asks residents about a gap or a pending event after these pauses, while that brings nothing.
    member_pursuit: RangeInclusive<Duration> = secs(1)..=secs(10),
    /// It asks its witnesses itself after these pauses. Many members may have the same question at once.
    member_appeal: RangeInclusive<Duration> = secs(30)..=secs(120),
    /// It gives up on a gap or a pending event once its witnesses have differed about that for this long.
    member_discord: Duration = secs(600),
    /// A member asks its witnesses about its own events no more often than this, because anybody can
    /// give it cause by citing an old event.
    member_gap: Duration = secs(2),
    /// A member waits this long before it fetches the part of a gap that is older than its join, and rests
    /// no longer between pages. The residents are busiest just after a heal.
    member_old_gap: Duration = secs(20),
    /// How long a member waits for a resident's template for another server. Synapse waits a minute,
    /// in which every resident that the member knows can be tried.
    relayed_template: Duration = secs(3),
    /// How long a member waits for a resident to take another server's signed membership event. The
    /// answer to a join can be the room's whole state.
    relayed_change: Duration = secs(30),
}
