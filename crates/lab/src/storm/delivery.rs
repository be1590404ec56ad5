//! How long the newcomers' first messages took to reach the residents and the other members.

use std::ops::Range;

use super::figure::{Figure, Target, percentile, sorted};
use super::outcome::{JoinRow, Outcome};

const TARGET_MS: f64 = 2_000.0;
const NEVER: Range<f64> = 0.0..0.0;

/// A server that should get a message, and when it did.
struct Receipt {
    server: usize,
    seen_ms: Option<f64>,
    is_short_of_witnesses: bool,
}

/// Which of a message's receipts a figure is about.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Route {
    InReach,
    /// The message was sent on the other side, before all live residents had merged.
    AcrossTheHeal,
    ShortOfWitnesses,
}

impl Outcome {
    pub(super) fn delivery_figures(&self) -> Vec<Figure> {
        let target = Some(Target::P99(TARGET_MS));
        let residents_only = self.each_message(Route::InReach, self.schedule.residents, NEVER);
        let times = |route| self.each_message(route, usize::MAX, NEVER);
        vec![
            Figure::new(
                ("a message reaches 99% of residents and members in reach", "ms"),
                target,
                times(Route::InReach),
            ),
            Figure::new(("  of the residents alone", "ms"), None, residents_only),
            Figure::new(
                ("  if it was not sent while residents were merging", "ms"),
                None,
                self.each_message(Route::InReach, usize::MAX, self.merging()),
            ),
            Figure::new(
                ("  across the heal, once all live residents have merged", "ms"),
                target,
                times(Route::AcrossTheHeal),
            ),
            Figure::new(
                ("  apart: members that are short of witnesses", "ms"),
                None,
                times(Route::ShortOfWitnesses),
            ),
        ]
    }

    pub(super) fn delivery_ms(&self, percent: usize) -> f64 {
        percentile(&sorted(self.each_message(Route::InReach, usize::MAX, NEVER)), percent)
    }

    pub(super) fn delivery_outside_heal_p99_ms(&self) -> f64 {
        percentile(&sorted(self.each_message(Route::InReach, usize::MAX, self.merging())), 99)
    }

    fn merging(&self) -> Range<f64> {
        self.schedule.heal_ms.map_or(NEVER, |it| it as f64..self.all_merged_ms())
    }

    /// For each message that is timed, how long 99% of the servers numbered below `below` waited.
    /// Messages that were sent in the span `unless_sent` are left out.
    fn each_message(
        &self,
        route: Route,
        below: usize,
        unless_sent: Range<f64>,
    ) -> Vec<Option<f64>> {
        let (stride, merged_ms) = (self.schedule.message_stride(), self.all_merged_ms());
        let probes = self.joins.iter().filter(|join| join.arrival.is_multiple_of(stride));
        let time = |join: &JoinRow| {
            let sent_ms = join.at_ms as f64 + join.first_message_ms.and(join.verified_ms)?;
            if unless_sent.contains(&sent_ms) {
                return None;
            }
            let from_ms = if route == Route::AcrossTheHeal { merged_ms } else { sent_ms };
            let receipts = self.receipts(join.arrival / stride, sent_ms).filter(|it| {
                it.server < below && self.route(join, it, sent_ms, merged_ms) == Some(route)
            });
            let waits = sorted(receipts.map(|it| Some((it.seen_ms? - from_ms).max(0.0))));
            (!waits.is_empty()).then(|| Some(percentile(&waits, 99)))
        };
        probes.filter_map(time).collect()
    }

    fn receipts(&self, probe: usize, sent_ms: f64) -> impl Iterator<Item = Receipt> {
        let seen = move |times: &[Option<u32>]| times.get(probe).copied().flatten().map(f64::from);
        let residents = self.timelines.values().map(move |it| Receipt {
            server: it.server,
            seen_ms: seen(&it.messages_ms),
            is_short_of_witnesses: false,
        });
        let members = self.joins.iter().filter_map(move |join| {
            let inbox = self.inboxes.get(&join.server)?;
            inbox.since_ms.filter(|since_ms| *since_ms < sent_ms)?;
            let arrival = &self.schedule.arrivals[join.arrival];
            let witnesses = self.reach().throughout(arrival.server, sent_ms, sent_ms + TARGET_MS);
            Some(Receipt {
                server: join.server,
                seen_ms: seen(&inbox.probes_ms),
                is_short_of_witnesses: arrival.witnesses.iter().filter(witnesses).count()
                    < arrival.threshold,
            })
        });
        residents.chain(members)
    }

    /// There is none to a server that is down or cut off for another reason than the partition.
    fn route(&self, join: &JoinRow, to: &Receipt, sent_ms: f64, merged_ms: f64) -> Option<Route> {
        let is_far = self.schedule.side(join.server) != self.schedule.side(to.server);
        let is_across = is_far && sent_ms < merged_ms;
        let from_ms = if is_across { merged_ms } else { sent_ms };
        self.reach().throughout(join.server, from_ms, from_ms + TARGET_MS)(&&to.server).then_some(
            match (to.is_short_of_witnesses, is_across) {
                (true, false) => Route::ShortOfWitnesses,
                (_, true) => Route::AcrossTheHeal,
                (false, false) => Route::InReach,
            },
        )
    }

    /// When the last of the residents that ran through the heal had merged both sides.
    fn all_merged_ms(&self) -> f64 {
        let heal_ms = self.schedule.heal_ms.unwrap_or(0) as f64;
        heal_ms + self.merge_times(false).flatten().fold(0.0, f64::max)
    }
}
