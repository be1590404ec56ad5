//! Who could have helped whom at a given time, by the schedule and the outages that were recorded.

use super::records::Outage;
use super::schedule::{Arrival, Schedule};

/// A signature that a resident has kept counts for this long, so a witness is not missed before.
const KEPT_SIGNATURE_MS: f64 = 30_000.0;

#[derive(Clone, Copy)]
pub struct Reach<'a> {
    pub schedule: &'a Schedule,
    pub outages: &'a [Outage],
}

impl<'a> Reach<'a> {
    /// Whether the server was killed, paused or not yet ready again at any time in this span.
    pub fn was_down(self, server: usize, from_ms: f64, to_ms: f64) -> bool {
        let overlaps =
            |it: &Outage| it.from_ms <= to_ms && it.until_ms.is_none_or(|end| from_ms < end);
        self.outages.iter().any(|outage| outage.server == server && overlaps(outage))
    }

    /// A filter for the honest servers that ran, and that `asker` could reach, all through a span.
    pub fn throughout(
        self,
        asker: usize,
        from_ms: f64,
        to_ms: f64,
    ) -> impl Fn(&&usize) -> bool + 'a {
        move |&&server| {
            self.schedule.is_honest(server)
                && [from_ms, to_ms]
                    .iter()
                    .all(|&ms| self.schedule.connects(asker, server, ms as u64))
                && !self.was_down(server, from_ms, to_ms)
        }
    }

    /// A filter for the honest servers that a newcomer could reach when it arrived.
    pub fn on_arrival(self, arrival: &Arrival) -> impl Fn(&&usize) -> bool + 'a {
        self.throughout(arrival.server, arrival.at_ms as f64, arrival.at_ms as f64)
    }

    /// Whether too few witnesses were in reach on arrival, and no more had been in the 30 s before.
    pub fn was_long_short_of_witnesses(self, arrival: &Arrival) -> bool {
        let seconds = (0..=KEPT_SIGNATURE_MS as u64).step_by(1000);
        let mut times = seconds.map(|ago_ms| arrival.at_ms.saturating_sub(ago_ms) as f64);
        times.all(|ms| {
            let in_reach = self.throughout(arrival.server, ms, ms);
            arrival.witnesses.iter().filter(in_reach).count() < arrival.threshold
        })
    }
}
