//! An outcome, set against the targets.

use std::fs;
use std::path::Path;

use anyhow::Result;
use roomstate_server::join::Stage;
use serde::Serialize;
use serde_json::{Value, json};

use super::outcome::{JoinRow, Outcome, was_down};
use super::records::{Usage, place_of};

/// The time after the heal that is reported apart.
const AFTERMATH_MS: u64 = 30_000;
const SPREAD_TARGET_MS: u64 = 3_000;

/// A line of the report. In JSON, an infinite figure is `null`.
#[derive(Debug, Serialize)]
struct Figure {
    figure: &'static str,
    unit: &'static str,
    count: usize,
    p50: f64,
    p99: f64,
    worst: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<Target>,
    #[serde(skip_serializing_if = "Option::is_none")]
    met: Option<bool>,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
enum Target {
    P99(f64),
    Worst(f64),
}

impl Figure {
    fn new(
        (figure, unit): (&'static str, &'static str),
        target: Option<Target>,
        values: impl IntoIterator<Item = Option<f64>>,
    ) -> Self {
        let values = sorted(values);
        let [p50, p99, worst] = [50, 99, 100].map(|percent| percentile(&values, percent));
        let met = target.map(|target| match target {
            Target::P99(limit) => p99 <= limit,
            Target::Worst(limit) => worst <= limit,
        });
        Self { figure, unit, count: values.len(), p50, p99, worst, target, met }
    }

    fn print(&self) {
        let Self { figure, unit, count, p50, p99, worst, .. } = self;
        let verdict = if self.met == Some(true) { "met" } else { "MISSED" };
        let target = match self.target {
            Some(Target::P99(limit)) => format!("p99 <= {limit}: {verdict}"),
            Some(Target::Worst(limit)) => format!("worst <= {limit}: {verdict}"),
            None => String::new(),
        };
        println!("{figure:<58}{count:>6}{p50:>10.1}{p99:>10.1}{worst:>10.1} {unit:<4} {target}");
    }
}

impl Outcome {
    /// Whether every promise was kept. A missed target is not a broken promise.
    pub fn is_sound(&self) -> bool {
        let counts = [self.wrong(), self.unfinished(), self.lost, self.unacknowledged()];
        counts == [0; 4] && self.disagreeing.is_empty() && self.troubles.is_empty()
    }

    pub fn print(&self, as_json: bool) {
        let mut figures =
            [self.join_figures(), self.event_figures()].into_iter().flatten().collect::<Vec<_>>();
        figures.extend(self.usage_figures());
        figures.retain(|figure| figure.count > 0);
        self.complaints().take(20).for_each(|complaint| eprintln!("{complaint}"));
        if as_json {
            figures.iter().for_each(|figure| println!("{}", json!(figure)));
        } else {
            println!("{:<58}{:>6}{:>10}{:>10}{:>10}", "", "count", "p50", "p99", "worst");
            figures.iter().for_each(Figure::print);
            if let Some(share) = self.fresh_share() {
                let verdict = if share >= 0.99 { "met" } else { "MISSED" };
                println!(
                    "From 30 s after the heal, {:.1}% of joins descend from both sides (99%: {verdict})",
                    100.0 * share
                );
            }
        }
        println!("{}", self.summary());
    }

    /// One line for each join and for each user, for plots.
    pub fn write_rows(&self, folder: &Path) -> Result<()> {
        fn lines(rows: &[impl Serialize]) -> String {
            rows.iter().map(|row| format!("{}\n", json!(row))).collect()
        }
        fs::create_dir_all(folder)?;
        fs::write(folder.join("joins.jsonl"), lines(&self.joins))?;
        Ok(fs::write(folder.join("users.jsonl"), lines(&self.users))?)
    }

    fn summary(&self) -> Value {
        let at = |stage, percent| {
            let times = sorted(self.in_reach().map(|join| time_to(stage, join)));
            (stage <= self.until).then(|| percentile(&times, percent))
        };
        let apart = || self.joins.iter().filter(|join| !join.in_reach);
        json!({
            "joins": self.joins.len(),
            "wrong": self.wrong(),
            "unfinished": self.unfinished(),
            "verified_p50_ms": at(Stage::Verified, 50),
            "verified_p99_ms": at(Stage::Verified, 99),
            "whole_state_p50_ms": at(Stage::WholeState, 50),
            "whole_state_p99_ms": at(Stage::WholeState, 99),
            "no_honest_contact": apart().count(),
            "no_honest_contact_failed": apart().filter(|it| it.verified_ms.is_none()).count(),
            "on_history": self.joins.iter().filter(|it| it.basis.as_deref() == Some("history")).count(),
            "fresh_share": self.fresh_share(),
            "users": self.users.len(),
            "unacknowledged": self.unacknowledged(),
            "lost": self.lost,
            "disagreeing": self.disagreeing.len(),
            "troubles": self.troubles.len(),
            "residents": self.schedule.residents,
            "room_events": self.room_events,
        })
    }

    fn complaints(&self) -> impl Iterator<Item = String> {
        let wrong = (self.joins.iter())
            .filter_map(|it| Some(format!("the join of server {}: {}", it.server, it.wrong?)));
        let unfinished = self.joins.iter().filter(|it| self.is_unfinished(it)).map(|it| {
            let error = it.error.as_deref().unwrap_or("--patience has run out");
            format!("the join of server {} at {} ms is unfinished: {error}", it.server, it.at_ms)
        });
        let disagreeing = self.disagreeing.iter().map(|it| format!("server {it} disagrees"));
        wrong.chain(self.troubles.iter().cloned()).chain(unfinished).chain(disagreeing)
    }

    fn join_figures(&self) -> Vec<Figure> {
        let verified = |name, limit: Option<f64>, wanted: &dyn Fn(&JoinRow) -> bool| {
            let joins = self.in_reach().filter(|join| wanted(join));
            Figure::new((name, "ms"), limit.map(Target::P99), joins.map(|join| join.verified_ms))
        };
        let is_after = |join: &JoinRow| {
            self.schedule.heal_ms.is_some_and(|it| (it..it + AFTERMATH_MS).contains(&join.at_ms))
        };
        let each = |value: fn(&JoinRow) -> Option<u64>| {
            self.in_reach().filter_map(value).map(|value| Some(value as f64))
        };
        let reached = |stage| self.in_reach().filter(move |_| stage <= self.until);
        let after_end = |join: &JoinRow| {
            let ms = join.at_ms as f64 + join.resident_ms? - self.schedule.duration_ms as f64;
            Some(ms.max(0.0) / 1000.0)
        };
        let apart = self.joins.iter().filter(|join| !join.in_reach && join.verified_ms.is_some());
        vec![
            verified("verified join", Some(3000.0), &|_| true),
            verified("  first contact honest and in reach", Some(1000.0), &|it| {
                it.first_contact_in_reach
            }),
            verified("  too few witnesses in reach besides the contact", None, &|it| {
                it.floor_ms.is_none()
            }),
            verified("  in the 30 s after the heal", Some(3000.0), &is_after),
            verified("    descends from both sides", Some(3000.0), &|it| {
                is_after(it) && it.from_both_sides
            }),
            verified("    is itself the merge", Some(3000.0), &|it| {
                is_after(it) && it.is_the_merge
            }),
            Figure::new(("  the floor that round trips set", "ms"), None, each(|it| it.floor_ms)),
            Figure::new(("  certificate", "B"), None, each(|it| it.certificate_bytes)),
            Figure::new(
                ("verified later, with no honest contact in reach at first", "ms"),
                None,
                apart.map(|join| join.verified_ms),
            ),
            Figure::new(
                ("whole state", "ms"),
                Some(Target::P99(30_000.0)),
                reached(Stage::WholeState).map(|join| join.whole_state_ms),
            ),
            Figure::new(
                ("resident", "s"),
                None,
                reached(Stage::Resident).map(|join| Some(join.resident_ms? / 1000.0)),
            ),
            Figure::new(
                ("  after the storm's end", "s"),
                Some(Target::Worst(1200.0)),
                reached(Stage::Resident).map(after_end),
            ),
        ]
    }

    fn event_figures(&self) -> Vec<Figure> {
        let schedule = &self.schedule;
        let users = |in_outage| {
            let users = self.users.iter().filter(move |user| user.in_outage == in_outage);
            users.map(|user| user.acknowledged_ms)
        };
        let probes = self.users.iter().step_by(schedule.probe_stride()).enumerate();
        let spreads = |at_heal| {
            let is_at_heal = move |at_ms| {
                let span = |heal: u64| heal.saturating_sub(SPREAD_TARGET_MS)..heal + AFTERMATH_MS;
                schedule.heal_ms.is_some_and(|heal| span(heal).contains(&at_ms))
            };
            let probes = probes.clone().filter(move |(_, it)| is_at_heal(it.at_ms) == at_heal);
            let probes = probes.filter(|(_, user)| !user.in_outage);
            probes.map(|(probe, user)| self.spread_ms(probe, user.server, user.at_ms))
        };
        let merged = |disturbed| {
            let heal = schedule.heal_ms.filter(|_| !schedule.users.is_empty()).map(|it| it as f64);
            let timelines = heal
                .into_iter()
                .flat_map(|heal| self.timelines.values().zip(std::iter::repeat(heal)));
            timelines
                .filter(move |(it, heal)| {
                    was_down(&self.outages, it.server, *heal, heal + AFTERMATH_MS as f64)
                        == disturbed
                })
                .map(|(it, heal)| Some(f64::from(it.merged_ms?) - heal))
        };
        let spread_target = Some(Target::P99(SPREAD_TARGET_MS as f64));
        vec![
            Figure::new(
                ("a user's join is acknowledged", "ms"),
                Some(Target::P99(1000.0)),
                users(false),
            ),
            Figure::new(("  apart: its server is killed or paused", "ms"), None, users(true)),
            Figure::new(
                ("an event reaches 99% of the residents in reach", "ms"),
                spread_target,
                spreads(false),
            ),
            Figure::new(
                ("  apart: from 3 s before the heal to 30 s after", "ms"),
                None,
                spreads(true),
            ),
            Figure::new(
                ("a resident has merged both sides, after the heal", "ms"),
                Some(Target::Worst(AFTERMATH_MS as f64)),
                merged(false),
            ),
            Figure::new(("  apart: killed or paused meanwhile", "ms"), None, merged(true)),
        ]
    }

    /// From when a user asks to join until 99% of the honest, running residents in reach have it.
    fn spread_ms(&self, probe: usize, home: usize, at_ms: u64) -> Option<f64> {
        let (from, to) = (at_ms as f64, (at_ms + SPREAD_TARGET_MS) as f64);
        let timelines = self.timelines.values().filter(|it| {
            self.schedule.connects(home, it.server, at_ms)
                && !was_down(&self.outages, it.server, from, to)
        });
        let times =
            sorted(timelines.map(|it| Some(f64::from((*it.probes_ms.get(probe)?)?) - from)));
        Some(percentile(&times, 99)).filter(|ms| ms.is_finite())
    }

    fn usage_figures(&self) -> Vec<Figure> {
        let each = |value: fn(&Usage) -> Option<f64>, residents: bool| {
            let is_wanted = move |it: &&Usage| (it.server < self.schedule.residents) == residents;
            self.usage.iter().filter(is_wanted).filter_map(value).map(Some)
        };
        let pair = |names: [&'static str; 2], unit, limit: Option<f64>, value| {
            [true, false].map(|residents| {
                let name = names[usize::from(!residents)];
                Figure::new((name, unit), limit.map(Target::Worst), each(value, residents))
            })
        };
        let pairs = [
            pair(["memory of a resident", "memory of a newcomer"], "MiB", Some(700.0), |it| {
                Some(it.memory_mib)
            }),
            pair(["disk of a resident", "disk of a newcomer"], "MiB", Some(1024.0), |it| {
                Some(it.disk_mib)
            }),
            pair(["CPU of a resident", "CPU of a newcomer"], "s", None, |it| Some(it.cpu_seconds)),
            pair(["sockets of a resident", "sockets of a newcomer"], "", None, |it| {
                Some(it.connections as f64)
            }),
            pair(["sent by a resident", "sent by a newcomer"], "MiB", None, |it| it.sent_mib),
        ];
        let hosts = self.hosts_sent_mib.iter().copied().map(Some);
        pairs
            .into_iter()
            .flatten()
            .chain([
                Figure::new(("sent by a host", "MiB"), None, hosts),
                Figure::new(
                    ("the network: a first handshake takes more than planned", "ms"),
                    None,
                    self.first_packets_ms.iter().copied().map(Some),
                ),
                Figure::new(
                    ("the network: the heal comes later than planned", "ms"),
                    None,
                    self.healed_ms.iter().copied(),
                ),
            ])
            .collect()
    }

    fn fresh_share(&self) -> Option<f64> {
        let from_ms = self.schedule.heal_ms? + AFTERMATH_MS;
        let joins = || self.in_reach().filter(|join| join.at_ms >= from_ms);
        let (fresh, all) = (joins().filter(|join| join.from_both_sides).count(), joins().count());
        (all > 0).then(|| fresh as f64 / all as f64)
    }

    fn in_reach(&self) -> impl Iterator<Item = &JoinRow> {
        self.joins.iter().filter(|join| join.in_reach)
    }

    fn wrong(&self) -> usize {
        self.joins.iter().filter(|join| join.wrong.is_some()).count()
    }

    /// With no honest contact in reach, a clear failure is a way to finish too.
    fn is_unfinished(&self, join: &JoinRow) -> bool {
        let has_failed_clearly =
            !join.in_reach && join.verified_ms.is_none() && join.error.is_some();
        time_to(self.until, join).is_none() && !has_failed_clearly
    }

    fn unfinished(&self) -> usize {
        self.joins.iter().filter(|join| self.is_unfinished(join)).count()
    }

    fn unacknowledged(&self) -> usize {
        self.users.iter().filter(|user| user.acknowledged_ms.is_none()).count()
    }
}

fn time_to(stage: Stage, join: &JoinRow) -> Option<f64> {
    [join.verified_ms, join.whole_state_ms, join.resident_ms][place_of(stage)]
}

fn sorted(values: impl IntoIterator<Item = Option<f64>>) -> Vec<f64> {
    let mut values: Vec<_> = values.into_iter().map(|it| it.unwrap_or(f64::INFINITY)).collect();
    values.sort_by(f64::total_cmp);
    values
}

/// By nearest rank, so it is a value that was measured. Not a number if there are none.
fn percentile(sorted: &[f64], percent: usize) -> f64 {
    let rank = (sorted.len() * percent).div_ceil(100);
    rank.checked_sub(1).map_or(f64::NAN, |index| sorted[index])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_never_finishes_counts_as_infinite() {
        let figure = |unfinished| {
            let values = (1..=200).map(|ms| (ms > unfinished).then_some(f64::from(ms)));
            Figure::new(("", ""), Some(Target::P99(500.0)), values)
        };
        assert_eq!((figure(0).p50, figure(0).p99, figure(0).worst), (100.0, 198.0, 200.0));
        assert_eq!((figure(2).met, figure(2).worst), (Some(true), f64::INFINITY));
        assert_eq!((figure(3).met, figure(3).p99), (Some(false), f64::INFINITY));
    }
}
