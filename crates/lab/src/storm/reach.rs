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

    /// Whether a notary could sign a newcomer's key when it arrived. A liar does that too.
    pub fn has_notary(self, &Arrival { server, at_ms, .. }: &Arrival) -> bool {
        self.schedule.notaries.iter().any(|&notary| {
            self.schedule.connects(server, notary, at_ms)
                && !self.was_down(notary, at_ms as f64, at_ms as f64)
        })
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

    /// If no quorum could verify a join on its arrival, when one first could. The contact that
    /// sends the join does not count as a witness.
    pub fn quorum_for_join(self, arrival: &Arrival) -> Option<f64> {
        self.return_after(arrival.at_ms as f64, |ms| {
            let in_reach = self.throughout(arrival.server, ms, ms);
            let witnesses = || arrival.witnesses.iter().filter(&in_reach);
            let mut contacts = arrival.contacts.iter().filter(&in_reach);
            contacts.any(|it| witnesses().filter(|other| *other != it).count() >= arrival.threshold)
        })
    }

    /// If fewer than `threshold` honest witnesses were in reach when a message was sent, when
    /// enough first were.
    pub fn quorum_for_message(self, arrival: &Arrival, sent_ms: f64) -> Option<f64> {
        self.return_after(sent_ms, |ms| {
            let in_reach = self.throughout(arrival.server, ms, ms);
            arrival.witnesses.iter().filter(in_reach).count() >= arrival.threshold
        })
    }

    /// If a member lacked a quorum at some time in the `span_ms` after `from_ms`, when one was
    /// first back for that long.
    pub fn lasting_quorum(self, arrival: &Arrival, from_ms: f64, span_ms: f64) -> Option<f64> {
        self.return_after(from_ms, |ms| {
            let in_reach = self.throughout(arrival.server, ms, ms + span_ms);
            arrival.witnesses.iter().filter(in_reach).count() >= arrival.threshold
        })
    }

    /// Unless `holds` at `from_ms`, the first end of a fault at which it does, or else infinity.
    fn return_after(self, from_ms: f64, holds: impl Fn(f64) -> bool) -> Option<f64> {
        let cuts = self.schedule.cuts.iter().map(|cut| cut.span_ms().end);
        let ends = cuts.chain(self.schedule.heal_ms).map(|ms| ms as f64);
        let ends = ends.chain(self.outages.iter().filter_map(|outage| outage.until_ms));
        let returns = ends.filter(|&ms| ms > from_ms && holds(ms));
        (!holds(from_ms)).then(|| returns.fold(f64::INFINITY, f64::min))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_quorum_returns_when_enough_honest_witnesses_are_back_in_reach() {
        // Servers 0 to 2 and the newcomer are on one side, and 3 is on the other. Server 2 lies.
        let schedule: Schedule = serde_json::from_value(json!({
            "machines": 2, "residents": 4, "notaries": [], "heal_ms": 900, "duration_ms": 2000,
            "servers": [
                {"machine": 0}, {"machine": 0}, {"machine": 0, "conduct": "lie"}, {"machine": 1},
                {"machine": 0},
            ],
            "arrivals": [
                {"at_ms": 50, "server": 4, "contacts": [0], "witnesses": [0, 1, 2, 3], "threshold": 2},
            ],
        }))
        .unwrap();
        let outages = [
            Outage { server: 1, from_ms: 100.0, until_ms: Some(400.0) },
            Outage { server: 1, from_ms: 1000.0, until_ms: None },
            Outage { server: 3, from_ms: 1200.0, until_ms: None },
        ];
        let (reach, arrival) =
            (Reach { schedule: &schedule, outages: &outages }, &schedule.arrivals[0]);
        assert_eq!(reach.quorum_for_join(arrival), Some(900.0));
        assert_eq!(
            [60.0, 200.0, 1100.0, 1300.0].map(|ms| reach.quorum_for_message(arrival, ms)),
            [None, Some(400.0), None, Some(f64::INFINITY)]
        );
        let lasting = [10.0, 50.0].map(|span_ms| reach.lasting_quorum(arrival, 60.0, span_ms));
        assert_eq!(lasting, [None, Some(400.0)]);
    }
}
