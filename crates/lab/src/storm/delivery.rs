//! How long the newcomers' first messages took to reach the residents and the other members.

use std::ops::Range;

use super::figure::{Figure, Target, percentile, sorted};
use super::headline::{ByQuorum, wait};
use super::inbox::Inbox;
use super::outcome::{JoinRow, Outcome};

pub const TARGET_MS: f64 = 2_000.0;
/// How many of the slowest messages are listed, for the heal and for the rest of the storm.
const SLOWEST: usize = 5;
const NEVER: Range<f64> = 0.0..0.0;

/// A server that should get a message, and when it did.
struct Receipt {
    server: usize,
    seen_ms: Option<f64>,
    /// If it is a member that was short of witnesses, when enough were back.
    quorum_ms: Option<f64>,
}

/// Where one message spent its time.
struct Journey {
    sender: usize,
    sent_ms: f64,
    /// The first resident, the one at 99% of the residents, and the server at 99% of all, with their waits.
    stops: [(usize, f64); 3],
}

impl Journey {
    fn leg_ms(&self, leg: usize) -> f64 {
        let before = leg.checked_sub(1).map_or(0.0, |last| self.stops[last].1);
        (self.stops[leg].1 - before).max(0.0)
    }
}

/// Which of a message's receipts a figure is about.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Route {
    InReach,
    /// The message was sent on the other side, before all live residents had merged.
    AcrossTheHeal,
    ShortOfWitnesses,
    /// Its receiver is on default settings.
    OnDefaults,
}

impl Outcome {
    pub(super) fn delivery_figures(&self) -> Vec<Figure> {
        let target = Some(Target::P99(TARGET_MS));
        let residents_only = self.each_message(Route::InReach, self.schedule.residents, NEVER);
        let times = |route| self.each_message(route, usize::MAX, NEVER);
        let journeys = self.journeys();
        let leg = |name, leg: usize| {
            Figure::new((name, "ms"), None, journeys.iter().map(|it| Some(it.leg_ms(leg))))
        };
        vec![
            Figure::new(
                ("a message reaches 99% of residents and members in reach", "ms"),
                target,
                times(Route::InReach),
            ),
            Figure::new(("  of the residents alone", "ms"), None, residents_only),
            leg("  from its request to the first resident", 0),
            leg("  from there to 99% of the residents", 1),
            leg("  from there to 99% of all", 2),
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
            Figure::new(
                ("  apart: to those on default settings", "ms"),
                None,
                times(Route::OnDefaults),
            ),
        ]
    }

    /// A line for each of the slowest messages.
    pub(super) fn slowest_messages(&self) -> Vec<String> {
        let mut journeys = self.journeys();
        journeys.retain(|it| it.stops[2].1 > TARGET_MS);
        journeys.sort_by(|a, b| b.stops[2].1.total_cmp(&a.stops[2].1));
        let describe = |Journey { sender, sent_ms, stops }: &Journey| {
            let [first, residents, all] = stops.map(|(server, wait_ms)| {
                let was_down = self.reach().was_down(server, *sent_ms, sent_ms + wait_ms);
                let remark = if was_down { ", down meanwhile" } else { "" };
                format!("{:.1} s (server {server}{remark})", wait_ms / 1e3)
            });
            format!(
                "Slow: server {sender} at {:.1} s. A resident after {first}, 99% of them after \
                 {residents}, 99% of all after {all}",
                sent_ms / 1e3
            )
        };
        let (in_heal, others): (Vec<_>, Vec<_>) =
            journeys.into_iter().partition(|it| self.merging().contains(&it.sent_ms));
        [in_heal, others].iter().flat_map(|it| it.iter().take(SLOWEST)).map(describe).collect()
    }

    fn journeys(&self) -> Vec<Journey> {
        let (stride, merged_ms) = (self.schedule.message_stride(), self.all_merged_ms());
        let journey = |join: &JoinRow| {
            let sent_ms = sent_ms(join)?;
            let receipts = self.receipts(join.arrival / stride, sent_ms);
            let in_reach = receipts
                .filter(|it| self.route(join, it, sent_ms, merged_ms) == Some(Route::InReach));
            let wait = |it: Receipt| (it.server, it.seen_ms.unwrap_or(f64::INFINITY) - sent_ms);
            let mut all = Vec::from_iter(in_reach.map(wait));
            all.sort_by(|a, b| a.1.total_cmp(&b.1));
            let mut residents = all.clone();
            residents.retain(|(server, _)| *server < self.schedule.residents);
            let p99 = |waits: &[_]| waits[(waits.len() * 99).div_ceil(100) - 1];
            let stops = [*residents.first()?, p99(&residents), p99(&all)];
            Some(Journey { sender: join.server, sent_ms, stops })
        };
        self.joins
            .iter()
            .filter(|it| it.arrival.is_multiple_of(stride))
            .filter_map(journey)
            .collect()
    }

    /// For each message that is timed, how long 99% of its receivers waited: those for which both
    /// ends had a quorum, and the others. The share counts pairs of a message and a receiver.
    pub(super) fn delivery_by_quorum(&self) -> ByQuorum {
        self.by_quorum(|probe, sent_ms| self.receipts(probe, sent_ms).collect())
    }

    /// The same for the clients that are recorded.
    pub(super) fn sync_by_quorum(&self) -> ByQuorum {
        self.by_quorum(|probe, sent_ms| {
            let receipts = self.joins.iter().flat_map(|join| {
                let inboxes =
                    self.households.get(&join.server).into_iter().flat_map(|it| &it.inboxes);
                inboxes.filter_map(|inbox| self.receipt(join, inbox, probe, sent_ms))
            });
            receipts.collect()
        })
    }

    fn by_quorum(&self, receipts: impl Fn(usize, f64) -> Vec<Receipt>) -> ByQuorum {
        let (stride, merged_ms) = (self.schedule.message_stride(), self.all_merged_ms());
        let (mut all, mut pairs, mut pairs_without) = (ByQuorum::default(), 0, 0);
        for join in self.joins.iter().filter(|join| join.arrival.is_multiple_of(stride)) {
            let Some(sent_ms) = sent_ms(join) else { continue };
            let sender_ms = join.message_quorum_ms.map(|ms| join.at_ms as f64 + ms);
            let (mut with, mut without) = (Vec::new(), Vec::new());
            for to in receipts(join.arrival / stride, sent_ms) {
                let route = self.route(join, &to, sent_ms, merged_ms);
                if matches!(route, None | Some(Route::AcrossTheHeal)) {
                    continue;
                }
                match sender_ms.into_iter().chain(to.quorum_ms).reduce(f64::max) {
                    None => with.push(wait(sent_ms, to.seen_ms)),
                    Some(return_ms) => without.push(wait(return_ms, to.seen_ms)),
                }
            }
            pairs += with.len() + without.len();
            pairs_without += without.len();
            all.with.extend(nearly_all(with));
            all.after_return.extend(nearly_all(without));
        }
        ByQuorum { share_without: pairs_without as f64 / pairs as f64, ..all }
    }

    pub(super) fn delivery_ms(&self, percent: usize) -> f64 {
        percentile(&sorted(self.deliveries()), percent)
    }

    pub(super) fn deliveries(&self) -> Vec<Option<f64>> {
        self.each_message(Route::InReach, usize::MAX, NEVER)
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
            let sent_ms = sent_ms(join)?;
            if unless_sent.contains(&sent_ms) {
                return None;
            }
            let from_ms = if route == Route::AcrossTheHeal { merged_ms } else { sent_ms };
            let receipts = self.receipts(join.arrival / stride, sent_ms).filter(|it| {
                it.server < below && self.route(join, it, sent_ms, merged_ms) == Some(route)
            });
            nearly_all(receipts.map(|it| wait(from_ms, it.seen_ms)))
        };
        probes.filter_map(time).collect()
    }

    fn receipts(&self, probe: usize, sent_ms: f64) -> impl Iterator<Item = Receipt> {
        let residents = self.timelines.values().map(move |it| Receipt {
            server: it.server,
            seen_ms: seen_ms(&it.messages_ms, probe),
            quorum_ms: None,
        });
        let members = self.joins.iter().filter_map(move |join| {
            self.receipt(join, self.inboxes.get(&join.server)?, probe, sent_ms)
        });
        residents.chain(members)
    }

    /// There is none for a reader that began after the message was sent.
    fn receipt(
        &self,
        join: &JoinRow,
        inbox: &Inbox,
        probe: usize,
        sent_ms: f64,
    ) -> Option<Receipt> {
        inbox.since_ms.filter(|since_ms| *since_ms < sent_ms)?;
        let arrival = &self.schedule.arrivals[join.arrival];
        Some(Receipt {
            server: join.server,
            seen_ms: seen_ms(&inbox.probes_ms, probe),
            quorum_ms: self.reach().lasting_quorum(arrival, sent_ms, TARGET_MS),
        })
    }

    /// There is none to a server that is down or cut off for another reason than the partition.
    fn route(&self, join: &JoinRow, to: &Receipt, sent_ms: f64, merged_ms: f64) -> Option<Route> {
        let is_far = self.schedule.side(join.server) != self.schedule.side(to.server);
        let is_across = is_far && sent_ms < merged_ms;
        let from_ms = if is_across { merged_ms } else { sent_ms };
        self.reach().throughout(join.server, from_ms, from_ms + TARGET_MS)(&&to.server).then_some(
            match (to.quorum_ms.is_some(), is_across) {
                (_, false) if self.schedule.servers[to.server].default_settings => {
                    Route::OnDefaults
                }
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

/// How long 99% of a message's receivers waited, if it has any.
pub(super) fn nearly_all(waits: impl IntoIterator<Item = Option<f64>>) -> Option<Option<f64>> {
    let waits = sorted(waits);
    (!waits.is_empty()).then(|| Some(percentile(&waits, 99)))
}

/// When a newcomer asked for its first message to be sent, if that was ever acknowledged.
/// The messages of those on default settings are not timed, since they may wait for the history.
fn sent_ms(join: &JoinRow) -> Option<f64> {
    let verified_ms = join.first_message_ms.and(join.verified_ms)?;
    (!join.default_settings).then_some(join.at_ms as f64 + verified_ms)
}

fn seen_ms(times: &[Option<u32>], probe: usize) -> Option<f64> {
    times.get(probe).copied().flatten().map(f64::from)
}
