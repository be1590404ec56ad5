//! Shared rounds.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::{millis, secs};

timers! {
    RoundTimers

    /// A lead gathers answers for this long, since each batch costs every relay a write for each child.
    batch: Duration = millis(25),
    /// A lead sends a batch this often, so that feeders can tell silence from a quiet room.
    beat: Duration = millis(300),
    /// A lead that has not been heard for this long has stopped, and so has a parent that is this far behind the other.
    silence: Duration = secs(1),
    /// A server that has a part in shared rounds looks at its timers this often.
    review: Duration = millis(100),
    /// A relay gets this long for its reply, which takes a new connection. Each search in vain adds as much, up to `lease`.
    opening: Duration = millis(1500),
    /// A feeder that lacks a parent asks the lead for more relays after these pauses.
    parent_search: RangeInclusive<Duration> = secs(1)..=secs(30),
    /// A feeder reports a new wish no sooner than this after its last report.
    urgent_report: Duration = millis(200),
    /// It repeats a wish that no round has met after this long.
    repeated_report: Duration = millis(700),
    /// It reports this often in any case, which shows that it is still there.
    report: Duration = secs(3),
    /// A child that has not reported for this long loses its place, and a lead that has been silent for as long is left.
    /// On overloaded machines, giving up sooner would only repeat the work.
    lease: Duration = secs(7),
    /// A feeder tries another lead when none of its members has got a round that was due this long ago.
    starved: Duration = secs(2),
    /// It does so too when a wish has waited this long. A lead that has been silent for as long makes way for another.
    ignored: Duration = secs(3),
    /// And it does so when a round neither leads to nor lists an event that the feeder has held for this long.
    omitted: Duration = millis(1500),
    /// The heads must lead to such an event after this long, which is `feed_lag` more.
    unmerged: Duration = secs(4),
    /// A lead takes one wish for a long move in this time, since each witness has to search all of that move.
    long_move: Duration = secs(2),
    /// A lead has stopped if it gives no usable round for this long, which is a second more than an idle round.
    idle: Duration = millis(3500),
    /// A complaint about a lead stands for this long.
    complaint: Duration = secs(4),
    /// While its lead still runs, a feeder tries others after these pauses.
    trial: RangeInclusive<Duration> = secs(3)..=secs(60),
    /// A feeder keeps away from a lead that it has left for these times.
    shunned: RangeInclusive<Duration> = secs(5)..=secs(600),
    /// For so long after a lead has fallen silent and been left, a feeder takes that as a sign that all servers may be slow.
    slowness: Duration = secs(60),
    /// A lead asks its most wanted witnesses this often whether they have more followers.
    look: Duration = secs(2),
}

impl RoundTimers {
    /// The same with so many times the patience for leads and parents.
    pub(crate) fn stretched(&self, factor: u32) -> Self {
        let [silence, starved, ignored, idle, complaint] =
            [self.silence, self.starved, self.ignored, self.idle, self.complaint]
                .map(|it| it * factor);
        Self { silence, starved, ignored, idle, complaint, ..self.clone() }
    }
}
