//! Where the time goes: how long each phase's tail is, and what the servers did meanwhile.

use serde::Serialize;
use serde_json::{Value, json};

use super::figure::{percentile, sorted};
use super::meter::{Spent, Stretch};
use super::outcome::Outcome;

/// When half, 90% and the last had finished. Each is timed from its own start.
#[derive(Serialize)]
struct Phase {
    count: usize,
    half_ms: f64,
    p90_ms: f64,
    last_ms: f64,
}

/// Thread time over the time on the clock. With several threads, a share can be over 1.
#[derive(Debug, PartialEq, Serialize)]
struct Shares {
    servers: usize,
    computing: f64,
    run_queue: f64,
    disk: f64,
}

impl Outcome {
    /// The fields `phases`, `time_shares` and `sent_mib` of the last line.
    pub(super) fn phase_summary(&self) -> [(&'static str, Value); 3] {
        fn object<T: Serialize>(rows: Vec<(&str, T)>) -> Value {
            rows.into_iter().map(|(name, row)| (name, json!(row))).collect()
        }
        let sent_mib = |by_residents| {
            let usage = self
                .usage
                .iter()
                .filter(|it| (it.server < self.schedule.residents) == by_residents);
            let sent = sorted(usage.filter_map(|it| it.sent_mib).map(Some));
            json!({"p50": percentile(&sent, 50), "worst": percentile(&sent, 100)})
        };
        [
            ("phases", object(self.phases())),
            ("time_shares", object(self.time_shares())),
            ("sent_mib", json!({"resident": sent_mib(true), "newcomer": sent_mib(false)})),
        ]
    }

    pub(super) fn print_phases(&self) {
        let head = |title: &str, [a, b, c]: [&str; 3]| {
            println!("\n{title:<58}{:>6}{a:>10}{b:>10}{c:>10}", "count");
        };
        head("When each phase had finished", ["half", "90%", "last"]);
        for (name, Phase { count, half_ms, p90_ms, last_ms }) in self.phases() {
            let name = name.replace('_', " ");
            println!("{name:<58}{count:>6}{half_ms:>10.1}{p90_ms:>10.1}{last_ms:>10.1} ms");
        }
        head("What the servers' threads did", ["computing", "run queue", "disk"]);
        for (name, Shares { servers, computing, run_queue, disk }) in self.time_shares() {
            let [a, b, c] = [computing, run_queue, disk].map(|share| 100.0 * share);
            println!("{:<58}{servers:>6}{a:>10.1}{b:>10.1}{c:>10.1} %", name.replace('_', " "));
        }
        println!();
    }

    fn phases(&self) -> Vec<(&'static str, Phase)> {
        let joins = || self.joins.iter().filter(|join| join.living_contact);
        let phases = [
            ("verified", sorted(joins().map(|it| it.right_ms()))),
            ("first_message", sorted(joins().map(|it| it.first_message_ms))),
            ("delivery", sorted(self.deliveries())),
            ("merge", sorted(self.merge_times(false))),
        ];
        let phase = |(name, times): (_, Vec<f64>)| {
            let [half_ms, p90_ms, last_ms] = [50, 90, 100].map(|it| percentile(&times, it));
            (!times.is_empty())
                .then_some((name, Phase { count: times.len(), half_ms, p90_ms, last_ms }))
        };
        phases.into_iter().filter_map(phase).collect()
    }

    fn time_shares(&self) -> Vec<(&'static str, Shares)> {
        let all = |stretch| {
            let of_stretch = self.spent.iter().filter(|(_, it, _)| *it == stretch);
            Vec::from_iter(of_stretch.map(|&(server, _, spent)| (server, spent)))
        };
        let without_servers = |all: &[(usize, Spent)]| Vec::from_iter(all.iter().map(|it| it.1));
        let mut merging = all(Stretch::Merging);
        let heal_ms = self.schedule.heal_ms.unwrap_or(0) as f64;
        merging
            .retain(|(server, it)| !self.reach().was_down(*server, heal_ms, heal_ms + it.wall_ms));
        let [joining, joining_last] = with_tail(without_servers(&all(Stretch::Joining)));
        let [merging, merging_last] = with_tail(without_servers(&merging));
        let mut serving = without_servers(&all(Stretch::Serving));
        serving.sort_by(|a, b| b.computing_ms.total_cmp(&a.computing_ms));
        let rows = [
            ("newcomers_joining", joining),
            ("last_newcomers_joining", joining_last),
            ("residents_merging", merging),
            ("last_residents_merging", merging_last),
            ("residents", Shares::of(&serving)),
            ("busiest_resident", Shares::of(&serving[..serving.len().min(1)])),
        ];
        rows.into_iter().filter(|(_, shares)| shares.servers > 0).collect()
    }
}

/// The shares of the 90% that finished first, and of the others, which always have the very last.
fn with_tail(mut all: Vec<Spent>) -> [Shares; 2] {
    all.sort_by(|a, b| a.wall_ms.total_cmp(&b.wall_ms));
    let (first, last) = all.split_at(all.len() * 9 / 10);
    [first, last].map(Shares::of)
}

impl Shares {
    fn of(all: &[Spent]) -> Self {
        let sum = |time: fn(&Spent) -> f64| all.iter().map(time).sum::<f64>();
        let wall_ms = sum(|it| it.wall_ms);
        Self {
            servers: all.len(),
            computing: sum(|it| it.computing_ms) / wall_ms,
            run_queue: sum(|it| it.queued_ms) / wall_ms,
            disk: sum(|it| it.disk_ms) / wall_ms,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tail_has_shares_of_its_own() {
        let quick = Spent { wall_ms: 100.0, computing_ms: 50.0, queued_ms: 25.0, disk_ms: 0.0 };
        let slow = Spent { wall_ms: 1000.0, computing_ms: 0.0, queued_ms: 0.0, disk_ms: 750.0 };
        assert_eq!(
            with_tail([vec![slow], vec![quick; 9]].concat()),
            [
                Shares { servers: 9, computing: 0.5, run_queue: 0.25, disk: 0.0 },
                Shares { servers: 1, computing: 0.0, run_queue: 0.0, disk: 0.75 },
            ]
        );
    }
}
