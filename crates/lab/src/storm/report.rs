//! An outcome, set against the targets.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::Result;
use roomstate_node::join::Stage;
use serde::Serialize;
use serde_json::{Value, json};

use super::delivery;
use super::figure::{Figure, Target, percentile, sorted};
use super::headline::{AFTER_QUORUM_TARGET_MS, ByQuorum, Headline, wait};
use super::outcome::{JoinRow, Outcome};
use super::records::{Usage, Wait, place_of};
use super::schedule::Blow;
use super::split::Camp;

/// The time after the heal that is reported apart.
const AFTERMATH_MS: u64 = 30_000;
const SPREAD_TARGET_MS: u64 = 2_000;
const MERGE_TARGET_MS: f64 = 10_000.0;
/// The promise also allows for recomputing the state, which this does not.
const REFUTATION_TARGET_MS: f64 = 300_000.0;

impl Outcome {
    /// Whether every promise was kept. A missed target is not a broken promise.
    pub fn is_sound(&self) -> bool {
        let counts =
            [self.wrong(), self.unfinished(), self.lost, self.unacknowledged(), self.undelivered()];
        counts == [0; 5]
            && self.disagreeing.is_empty()
            && self.troubles.is_empty()
            && self.spam_shown().next().is_none()
    }

    pub fn print(&self, as_json: bool, limit_ms: u32) {
        let headline = Headline::of(&self.joins, limit_ms);
        let mut figures = [
            self.quorum_figures(limit_ms),
            self.join_figures(),
            self.delivery_figures(),
            self.event_figures(),
        ]
        .into_iter()
        .flatten()
        .collect::<Vec<_>>();
        figures.extend(self.default_figures());
        figures.extend(self.usage_figures());
        figures.retain(|figure| figure.count > 0);
        self.complaints().take(20).for_each(|complaint| eprintln!("{complaint}"));
        if as_json {
            figures.iter().for_each(|figure| println!("{}", json!(figure)));
        } else {
            println!("{:<58}{:>6}{:>10}{:>10}{:>10}", "", "count", "p50", "p99", "worst");
            figures.iter().for_each(Figure::print);
            self.slowest_messages().iter().for_each(|line| println!("{line}"));
            if let Some(share) = self.fresh_share() {
                let verdict = if share >= 0.99 { "met" } else { "MISSED" };
                println!(
                    "From 30 s after the heal, {:.1}% of joins descend from both sides (99%: {verdict})",
                    100.0 * share
                );
            }
            self.print_phases();
            self.print_width();
            self.print_file_systems();
            headline.print();
        }
        let mut summary = self.summary(&headline);
        self.phase_summary().into_iter().for_each(|(field, value)| summary[field] = value);
        println!("{summary}");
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

    fn print_file_systems(&self) {
        for name in &self.file_systems {
            let remark = match name.as_str() {
                "tmpfs" | "ramfs" => ", where an fsync is free. Give --data a folder on a disk",
                _ => "",
            };
            println!("The data folders were on {name}{remark}.");
        }
    }

    fn summary(&self, headline: &Headline) -> Value {
        let at = |stage, percent| {
            percentile(&sorted(self.bound_for(stage).map(|join| time_to(stage, join))), percent)
        };
        let first_message =
            |percent| percentile(&sorted(self.in_reach().map(|it| it.first_message_ms)), percent);
        let with_witnesses = |time: fn(&JoinRow) -> Option<f64>| {
            percentile(&sorted(self.in_reach().filter(|it| !it.short_of_witnesses).map(time)), 99)
        };
        let apart = || self.joins.iter().filter(|join| !join.in_reach);
        let after_quorum = self.joins_after_quorum().chain(self.messages_after_quorum());
        json!({
            "headline": headline,
            "by_quorum": {
                "verified": ByQuorum::of_joins(&self.joins).summary(),
                "first_message": ByQuorum::of_first_messages(&self.joins).summary(),
                "delivery": self.delivery_by_quorum().summary(),
                "sync": self.sync_by_quorum().summary(),
            },
            "moderation": {
                "spammers": self.schedule.spam.len(),
                "audited": self.audits.len(),
                "with_kept_words": self.audits.iter().filter(|it| it.has_kept_words).count(),
                "faulty": BTreeSet::from_iter(self.spam_shown().map(|it| it.0)).len(),
            },
            "clients": {
                "users": self.households.len() + self.clients_joins().count(),
                "limited_syncs": self.households.values().map(|it| it.limited_syncs).sum::<usize>(),
                "with_expired_tokens": self.households.values().flat_map(|it| &it.inboxes).filter(|it| it.limited).count(),
            },
            "wide": self.wide_summary(),
            "file_systems": self.file_systems,
            "joins": self.joins.len(),
            "wrong": self.wrong(),
            "unfinished": self.unfinished(),
            "attackers": self.schedule.attackers(),
            "verified_p50_ms": at(Stage::Verified, 50),
            "verified_p99_ms": at(Stage::Verified, 99),
            "first_message_p50_ms": first_message(50),
            "first_message_p99_ms": first_message(99),
            "with_witnesses": {
                "verified_p99_ms": with_witnesses(|it| it.verified_ms),
                "first_message_p99_ms": with_witnesses(|it| it.first_message_ms),
                "left_out": self.in_reach().filter(|it| it.short_of_witnesses).count(),
            },
            "with_quorum": {
                "first_message_p99_ms": percentile(&sorted(self.messages_with_quorum()), 99),
                "left_out": self.messages_after_quorum().count(),
                "after_return_worst_ms": percentile(&sorted(after_quorum.chain([Some(0.0)])), 100),
            },
            "on_defaults": {
                "joins": self.on_defaults().count(),
                "verified_p99_ms": percentile(&sorted(self.on_defaults().map(|it| it.verified_ms)), 99),
                "first_message_p99_ms": percentile(&sorted(self.on_defaults().map(|it| it.first_message_ms)), 99),
                "misled": self.misled().count(),
            },
            "delivery_p50_ms": self.delivery_ms(50),
            "delivery_p99_ms": self.delivery_ms(99),
            "delivery_outside_heal_p99_ms": self.delivery_outside_heal_p99_ms(),
            "merged_worst_ms": percentile(&sorted(self.merge_times(false)), 100),
            "undelivered": self.undelivered(),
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
            "split": Vec::from_iter(self.split.iter().map(|camp| camp.servers.len())),
            "troubles": self.troubles.len(),
            "residents": self.schedule.residents,
            "room_events": self.room_events,
            "room_notaries": self.room_notaries,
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
        let undelivered = self.joins.iter().filter(|it| it.undelivered > 0).map(|it| {
            format!(
                "the timeline and clients of server {} lack {} messages",
                it.server, it.undelivered
            )
        });
        let unheard = (self.unheard()).map(|(server, count)| {
            format!("the timeline of server {server} lacks {count} remarks")
        });
        let troubles = self.troubles.iter().cloned();
        let split = self.split.iter().map(Camp::complaint);
        let unmoderated =
            self.spam_shown().map(|(server, fault)| format!("server {server}: {fault}"));
        let roomless = self.households.values().flat_map(|it| {
            let error = it.error.as_deref().unwrap_or("nothing was refused");
            let clients = it.inboxes.iter().zip(["first", "last"]);
            clients.filter(|(inbox, _)| inbox.since_ms.is_none()).map(move |(_, which)| {
                format!("the {which} client of server {} never got the room: {error}", it.server)
            })
        });
        let shut_out =
            self.households.values().filter(|it| it.joins_ms.contains(&None)).map(|it| {
                let error = it.error.as_deref().unwrap_or("--patience has run out");
                format!("a client of server {} has not joined: {error}", it.server)
            });
        split
            .chain(wrong)
            .chain(unmoderated)
            .chain(troubles)
            .chain(unfinished)
            .chain(shut_out)
            .chain(roomless)
            .chain(disagreeing)
            .chain(undelivered)
            .chain(unheard)
    }

    fn quorum_figures(&self, limit_ms: u32) -> Vec<Figure> {
        let steps = [
            (ByQuorum::of_joins(&self.joins), "verified join", limit_ms.into()),
            (ByQuorum::of_first_messages(&self.joins), "first message", 1500.0),
            (self.delivery_by_quorum(), "a message reaches 99%", delivery::TARGET_MS),
            (self.sync_by_quorum(), "it reaches 99% of /syncs", delivery::TARGET_MS),
        ];
        let figures = |(times, name, target_ms): (ByQuorum, &str, f64)| {
            times.figures(&format!("with a quorum in reach: {name}"), target_ms)
        };
        steps.into_iter().flat_map(figures).collect()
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
        let reached = |stage| self.bound_for(stage);
        let after_end = |join: &JoinRow| {
            let ms = join.at_ms as f64 + join.resident_ms? - self.schedule.duration_ms as f64;
            Some(ms.max(0.0) / 1000.0)
        };
        let apart = self.joins.iter().filter(|join| !join.in_reach && join.verified_ms.is_some());
        vec![
            verified("verified join", Some(1000.0), &|_| true),
            verified("  first contact honest and in reach", Some(1000.0), &|it| {
                it.first_contact_in_reach
            }),
            verified("  too few witnesses in reach besides the contact", None, &|it| {
                it.floor_ms.is_none()
            }),
            verified("  too few witnesses in reach for 30 s", None, &|it| it.short_of_witnesses),
            Figure::new(
                ("  without a quorum on arrival: from its return", "ms"),
                Some(Target::Worst(AFTER_QUORUM_TARGET_MS)),
                self.joins_after_quorum(),
            ),
            verified("  in the 30 s after the heal", Some(1500.0), &is_after),
            verified("    descends from both sides", None, &|it| {
                is_after(it) && it.from_both_sides
            }),
            verified("    is itself the merge", None, &|it| is_after(it) && it.is_the_merge),
            Figure::new(("  the floor that round trips set", "ms"), None, each(|it| it.floor_ms)),
            Figure::new(("  certificate", "B"), None, each(|it| it.certificate_bytes)),
            Figure::new(
                ("the first message is acknowledged", "ms"),
                Some(Target::P99(1500.0)),
                self.in_reach().map(|join| join.first_message_ms),
            ),
            Figure::new(
                ("  sent with a quorum in reach", "ms"),
                Some(Target::P99(1500.0)),
                self.messages_with_quorum(),
            ),
            Figure::new(
                ("  sent without: from the quorum's return", "ms"),
                Some(Target::Worst(AFTER_QUORUM_TARGET_MS)),
                self.messages_after_quorum(),
            ),
            Figure::new(
                ("  downloaded by then, by those that stay members", "KiB"),
                Some(Target::P99(256.0)),
                each(|it| Some(it.downloaded_bytes.filter(|_| it.until == Stage::Verified)? >> 10)),
            ),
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

    fn default_figures(&self) -> [Figure; 5] {
        let on_history = self.on_defaults().filter(|it| it.basis.as_deref() == Some("history"));
        [
            Figure::new(
                ("on default settings: verified join", "ms"),
                None,
                self.on_defaults().map(|it| it.verified_ms),
            ),
            Figure::new(
                ("  that rests on the history", "ms"),
                None,
                on_history.map(|it| it.verified_ms),
            ),
            Figure::new(
                ("  the first message is acknowledged", "ms"),
                None,
                self.on_defaults().map(|it| it.first_message_ms),
            ),
            Figure::new(
                ("  a send is acknowledged, with the only notary down", "ms"),
                None,
                self.joins.iter().filter_map(|it| it.without_notary).map(Wait::ms),
            ),
            Figure::new(
                ("  a join on a lying notary's word is withdrawn", "ms"),
                Some(Target::Worst(REFUTATION_TARGET_MS)),
                self.misled().map(Wait::ms),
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
        let spread_target = Some(Target::P99(SPREAD_TARGET_MS as f64));
        vec![
            Figure::new(
                ("a user's join is acknowledged", "ms"),
                Some(Target::P99(1000.0)),
                users(false),
            ),
            Figure::new(("  apart: its server is killed or paused", "ms"), None, users(true)),
            Figure::new(("  apart: by a newcomer's client", "ms"), None, self.clients_joins()),
            Figure::new(
                ("a user's join reaches 99% of the residents in reach", "ms"),
                spread_target,
                spreads(false),
            ),
            Figure::new(
                ("  apart: from 2 s before the heal to 30 s after", "ms"),
                None,
                spreads(true),
            ),
            Figure::new(
                ("a resident has merged both sides, after the heal", "ms"),
                Some(Target::Worst(MERGE_TARGET_MS)),
                self.merge_times(false),
            ),
            Figure::new(
                ("  apart: killed or paused meanwhile", "ms"),
                None,
                self.merge_times(true),
            ),
            Figure::new(
                ("a killed resident is ready, from its start", "ms"),
                None,
                self.restarts(),
            ),
        ]
    }

    fn restarts(&self) -> impl Iterator<Item = Option<f64>> {
        let kills = self.schedule.faults.iter().filter(|it| it.blow == Blow::Kill);
        kills.filter_map(|kill| {
            let started_ms = (kill.at_ms + kill.for_ms) as f64;
            let mut outages = self.outages.iter().filter(|it| it.server == kill.server);
            let outage =
                outages.find(|it| (kill.at_ms as f64..started_ms).contains(&it.from_ms))?;
            Some(outage.until_ms.map(|ms| ms - started_ms))
        })
    }

    /// From the heal until each resident had merged both sides, for those that were down or not.
    pub(super) fn merge_times(&self, disturbed: bool) -> impl Iterator<Item = Option<f64>> {
        let heal = self.schedule.heal_ms.filter(|_| !self.schedule.users.is_empty());
        heal.into_iter().map(|ms| ms as f64).flat_map(move |heal| {
            let was_down = move |it| self.reach().was_down(it, heal, heal + AFTERMATH_MS as f64);
            let timelines =
                self.timelines.values().filter(move |it| was_down(it.server) == disturbed);
            timelines.map(move |it| Some(f64::from(it.merged_ms?) - heal))
        })
    }

    /// From when a user asks to join until 99% of the honest, running residents in reach have it.
    fn spread_ms(&self, probe: usize, home: usize, at_ms: u64) -> Option<f64> {
        let (from, to) = (at_ms as f64, (at_ms + SPREAD_TARGET_MS) as f64);
        let in_reach = self.reach().throughout(home, from, to);
        let timelines = self.timelines.values().filter(|it| in_reach(&&it.server));
        let times =
            sorted(timelines.map(|it| Some(f64::from((*it.probes_ms.get(probe)?)?) - from)));
        Some(percentile(&times, 99)).filter(|ms| ms.is_finite())
    }

    fn usage_figures(&self) -> Vec<Figure> {
        const KINDS: [&str; 4] =
            ["a resident", "a member", "a newcomer that goes on", "one on default settings"];
        let kind_of = |it: &JoinRow| {
            if it.default_settings { 3 } else { 1 + usize::from(it.until > Stage::Verified) }
        };
        let kinds = BTreeMap::from_iter(self.joins.iter().map(|it| (it.server, kind_of(it))));
        let mut figures = Vec::new();
        let mut add = |what: &str,
                       unit,
                       limits: [Option<f64>; 3],
                       value: fn(&Usage) -> Option<f64>| {
            for (kind, who) in KINDS.iter().enumerate() {
                let usage =
                    self.usage.iter().filter(|it| *kinds.get(&it.server).unwrap_or(&0) == kind);
                let (name, target) = (
                    format!("{what} {who}"),
                    limits.get(kind).copied().flatten().map(Target::Worst),
                );
                figures.push(Figure::new((&name, unit), target, usage.filter_map(value).map(Some)));
            }
        };
        add("memory of", "MiB", [Some(350.0), None, Some(700.0)], |it| Some(it.memory_mib));
        let own = |it: &Usage| Some(it.own_memory_mib).filter(|mib| *mib > 0.0);
        add("  without the program's pages, of", "MiB", [None, Some(32.0), None], own);
        add("disk of", "MiB", [Some(1024.0), None, Some(1024.0)], |it| Some(it.disk_mib));
        add("CPU of", "s", [None; 3], |it| Some(it.cpu_seconds));
        add("sockets of", "", [None; 3], |it| Some(it.connections as f64));
        add("sent by", "MiB", [None; 3], |it| it.sent_mib);
        figures.extend([
            Figure::new(
                ("sent by a host", "MiB"),
                None,
                self.hosts_sent_mib.iter().copied().map(Some),
            ),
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
        ]);
        figures
    }

    fn fresh_share(&self) -> Option<f64> {
        let from_ms = self.schedule.heal_ms? + AFTERMATH_MS;
        let joins = || self.in_reach().filter(|join| join.at_ms >= from_ms);
        let (fresh, all) = (joins().filter(|join| join.from_both_sides).count(), joins().count());
        (all > 0).then(|| fresh as f64 / all as f64)
    }

    /// Without those on default settings, which have figures of their own.
    fn in_reach(&self) -> impl Iterator<Item = &JoinRow> {
        self.joins.iter().filter(|join| join.in_reach && !join.default_settings)
    }

    fn on_defaults(&self) -> impl Iterator<Item = &JoinRow> {
        self.joins.iter().filter(|join| join.in_reach && join.default_settings)
    }

    fn misled(&self) -> impl Iterator<Item = Wait> {
        self.joins.iter().filter_map(|join| join.misled)
    }

    /// A message that was never sent stays among these, as infinite.
    fn messages_with_quorum(&self) -> impl Iterator<Item = Option<f64>> {
        let joins = self.in_reach().filter(|join| join.message_quorum_ms.is_none());
        joins.map(|join| join.first_message_ms)
    }

    fn messages_after_quorum(&self) -> impl Iterator<Item = Option<f64>> {
        self.in_reach().filter_map(|it| Some(wait(it.message_quorum_ms?, it.first_message_ms)))
    }

    fn joins_after_quorum(&self) -> impl Iterator<Item = Option<f64>> {
        self.in_reach().filter_map(|it| Some(wait(it.join_quorum_ms?, it.verified_ms)))
    }

    /// Those in reach that were to go as far as this.
    fn bound_for(&self, stage: Stage) -> impl Iterator<Item = &JoinRow> {
        self.in_reach().filter(move |join| stage <= join.until)
    }

    fn undelivered(&self) -> usize {
        self.joins.iter().map(|join| join.undelivered).chain(self.unheard().map(|it| it.1)).sum()
    }

    fn wrong(&self) -> usize {
        self.joins.iter().filter(|join| join.wrong.is_some()).count()
    }

    /// With no honest contact in reach, a clear failure is a way to finish too.
    fn is_unfinished(&self, join: &JoinRow) -> bool {
        let has_failed_clearly =
            !join.in_reach && join.verified_ms.is_none() && join.error.is_some();
        time_to(join.until, join).and(join.first_message_ms).is_none() && !has_failed_clearly
            || [join.misled, join.without_notary].iter().flatten().any(|it| it.until_ms.is_none())
    }

    fn unfinished(&self) -> usize {
        self.joins.iter().filter(|join| self.is_unfinished(join)).count()
    }

    fn unacknowledged(&self) -> usize {
        let joins = self.users.iter().map(|user| user.acknowledged_ms).chain(self.clients_joins());
        joins.filter(Option::is_none).count() + self.unsaid()
    }

    fn clients_joins(&self) -> impl Iterator<Item = Option<f64>> {
        self.households.values().flat_map(|it| it.joins_ms.iter().copied())
    }

    /// Each way in which a server has not obeyed the moderator.
    fn spam_shown(&self) -> impl Iterator<Item = (usize, &String)> {
        let audits = self.audits.iter().map(|it| (it.server, &it.faults));
        let all = audits.chain(self.households.values().map(|it| (it.server, &it.faults)));
        all.flat_map(|(server, faults)| faults.iter().map(move |fault| (server, fault)))
    }
}

fn time_to(stage: Stage, join: &JoinRow) -> Option<f64> {
    [join.verified_ms, join.whole_state_ms, join.resident_ms][place_of(stage)]
}
