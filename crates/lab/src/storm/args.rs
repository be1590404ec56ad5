//! The command line. Figures are compared across versions, so options keep their meaning.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use roomstate_node::join::Stage;
use roomstate_testkit::generate::parse_scale;

use super::defaults::{LoneNotary, unconfigure};
use super::harborline::{Hardship, MIN_RESIDENTS, Weather};
use super::lists::{Lists, Quorum};
use super::moderator::add_spammers;
use super::records::{Goals, Script, place_of};
use super::wide;
use crate::loopback::roomstate_binary;

/// Arguments of `roomstate-lab storm`.
#[derive(Debug, clap::Args)]
#[command(after_help = "docs/contributors/storm.md has the scenario, the figures and the files.")]
pub struct Args {
    /// The share of the full size: 1,000 residents, 3,000 newcomers, 2 million events, 10 minutes.
    #[arg(long, default_value_t = 0.01, value_parser = parse_scale)]
    scale: f64,
    /// The same seed gives the same room and the same schedule.
    #[arg(long, default_value_t = 1)]
    pub(super) seed: u64,
    /// How far every newcomer goes: verified, whole-state or resident [default: one in ten
    /// becomes a resident, and the others stay members].
    #[arg(long, value_name = "STAGE")]
    until: Option<Stage>,
    /// One newcomer in so many becomes a resident.
    #[arg(long, default_value = "10", value_name = "N", conflicts_with = "until")]
    one_resident_in: NonZeroUsize,
    /// Replay this schedule instead of drawing one.
    #[arg(long, value_name = "FILE", conflicts_with_all = [
        "residents", "newcomers", "duration", "users_per_hour", "without", "calm",
        "one_default_in", "lone_notary", "lists", "spammers", "wide"
    ])]
    schedule: Option<PathBuf>,
    /// The build of the server to measure [default: the one beside this program].
    #[arg(long, value_name = "PATH")]
    roomstate: Option<PathBuf>,
    /// A setting for every server, such as threads=1. May be repeated.
    #[arg(long, value_name = "KEY=VALUE")]
    pub(super) set: Vec<String>,
    /// Insist that the room's create event names the schedule's notaries. It does by default,
    /// unless it was prepared with --no-room-notaries.
    #[arg(long)]
    pub(super) room_notaries: bool,
    /// The room names no notaries, like one that Synapse has made.
    #[arg(long, conflicts_with = "room_notaries")]
    pub(super) no_room_notaries: bool,
    /// Newcomers have no notaries in their settings, and so have no key signed beforehand.
    #[arg(long)]
    pub(super) unknown_notaries: bool,
    /// One newcomer in so many has neither witnesses nor notaries in its settings. These are
    /// reported apart.
    #[arg(long, value_name = "N")]
    one_default_in: Option<NonZeroUsize>,
    /// The room has only one notary.
    #[arg(long, value_name = "FATE", conflicts_with = "no_room_notaries")]
    lone_notary: Option<LoneNotary>,
    /// How newcomers choose witnesses [default: three of nine, with a quorum on each side].
    #[arg(long, value_name = "KIND", conflicts_with = "wide", group = "listing")]
    lists: Option<Lists>,
    /// The threshold and length of those lists [default: 3-of-9 if blind, 3-of-5 if shared].
    #[arg(long, value_name = "K-of-N", requires = "listing")]
    quorum: Option<Quorum>,
    /// So many spammers come during the storm. A moderator bans each, and redacts its words.
    #[arg(long, value_name = "N")]
    spammers: Option<u16>,
    /// Many servers in a small room name the same witnesses, whose lead dies. It reports their load.
    #[arg(long, group = "listing", conflicts_with_all = ["hosts", "lone_notary", "one_resident_in"])]
    wide: bool,
    /// The part of one core that each witness of a wide storm may use.
    #[arg(long, default_value_t = 100, value_name = "PERCENT", requires = "wide")]
    witness_cpu: u16,
    /// So many users of each honest newcomer join, and follow the room with Matrix clients.
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub(super) clients: u16,
    /// The headline is the share of newcomers whose join is verified within this time.
    #[arg(long, default_value_t = 1000, value_name = "MS")]
    pub(super) limit_ms: u32,
    /// Where to leave the records, and a line for each join.
    #[arg(long, value_name = "DIR")]
    pub(super) out: Option<PathBuf>,
    /// Leave the servers' logs there too.
    #[arg(long, requires = "out")]
    pub(super) logs: bool,
    /// Where the servers' folders are made, and removed again. To measure, name a folder on a disk
    /// [default: the temporary folder].
    #[arg(long, value_name = "DIR")]
    pub(super) data: Option<PathBuf>,
    /// One JSON object a line.
    #[arg(long)]
    pub(super) json: bool,

    /// The size of the room alone.
    #[arg(long, value_parser = parse_scale, help_heading = "Size", conflicts_with = "prepared")]
    room_scale: Option<f64>,
    /// At least 10 [default: by --scale, or one for each host].
    #[arg(long, help_heading = "Size")]
    residents: Option<usize>,
    /// Empty servers that join [default: three for each resident].
    #[arg(long, help_heading = "Size")]
    newcomers: Option<usize>,
    /// How long newcomers keep arriving [default: by --scale, but 90 s or more with a partition].
    #[arg(long, value_name = "SECONDS", help_heading = "Size", value_parser = clap::value_parser!(u64).range(1..100_000))]
    duration: Option<u64>,
    /// How long joins may go on after that [default: 45, 90 or 1200, by --until].
    #[arg(long, value_name = "SECONDS", help_heading = "Size")]
    patience: Option<u32>,
    /// How fast users of the residents join.
    #[arg(long, default_value_t = 40_000, help_heading = "Size")]
    users_per_hour: u32,
    /// Leave these out of the scenario.
    #[arg(long, value_delimiter = ',', help_heading = "Size")]
    without: Vec<Hardship>,
    /// Leave them all out.
    #[arg(long, help_heading = "Size")]
    calm: bool,

    /// The machines: names with commas between them, or a file with one name a line.
    #[arg(long, help_heading = "Across machines")]
    hosts: Option<String>,
    /// This machine's place among them, from 0.
    #[arg(long, value_name = "I", help_heading = "Across machines", requires_all = [
        "hosts", "start_at", "out"
    ])]
    pub(super) host_index: Option<usize>,
    /// When the storm begins, in seconds since 1970.
    #[arg(long, value_name = "SECONDS", help_heading = "Across machines", requires = "hosts")]
    pub(super) start_at: Option<f64>,
    /// Each host's servers take three ports each, from this one on.
    #[arg(long, default_value_t = 10_000, value_name = "PORT", help_heading = "Across machines")]
    pub(super) first_port: u16,
    /// Use the room that --prepare has left here.
    #[arg(long, value_name = "DIR", help_heading = "Across machines")]
    pub(super) prepared: Option<PathBuf>,

    /// Generate and import the room, for any number of storms.
    #[arg(long, value_name = "DIR", group = "instead", help_heading = "Instead of a storm")]
    pub(super) prepare: Option<PathBuf>,
    /// Print the sites, the round trips and when to heal. With --json, print the schedule.
    #[arg(long, group = "instead", help_heading = "Instead of a storm")]
    pub(super) plan: bool,
    /// Check and report the records that hosts have left in these folders.
    #[arg(long, value_name = "DIR", num_args = 1.., group = "instead", help_heading = "Instead of a storm")]
    pub(super) report: Vec<PathBuf>,
    /// Be one of the processes that carry a storm's connections.
    #[arg(long, group = "instead", hide = true)]
    pub(super) serve_proxies: bool,
}

impl Args {
    pub(super) fn room_scale(&self) -> f64 {
        self.room_scale.unwrap_or(if self.wide { wide::ROOM_SCALE } else { self.scale })
    }

    fn until(&self) -> Option<Stage> {
        self.until.or(self.wide.then_some(Stage::Verified))
    }

    pub(super) fn goals(&self) -> Goals {
        self.until().map_or(Goals::OneResidentIn(self.one_resident_in), Goals::All)
    }

    pub(super) fn patience(&self) -> Duration {
        let furthest = place_of(self.until().unwrap_or(Stage::Resident));
        Duration::from_secs(self.patience.unwrap_or([45, 90, 1200][furthest]).into())
    }

    pub(super) fn roomstate(&self) -> Result<PathBuf> {
        Ok(std::path::absolute(roomstate_binary(&self.roomstate)?)?)
    }

    pub(super) fn hosts(&self) -> Result<Option<Vec<String>>> {
        let Some(hosts) = &self.hosts else { return Ok(None) };
        let text =
            if Path::new(hosts).is_file() { fs::read_to_string(hosts)? } else { hosts.clone() };
        let hosts: Vec<_> = text.replace(',', " ").split_whitespace().map(String::from).collect();
        ensure!(hosts.len() >= 2, "--hosts needs a file or a list with at least two names");
        Ok(Some(hosts))
    }

    /// On one host, each resident is given a machine of its own.
    pub(super) fn script(&self, hosts: Option<usize>) -> Result<Script> {
        if let Some(file) = &self.schedule {
            let context = || format!("cannot use {}", file.display());
            let json = fs::read(file).with_context(context)?;
            return Ok(Script::Given(serde_json::from_slice(&json).with_context(context)?));
        }
        let scaled = |full: f64| (full * self.scale).round() as usize;
        let residents =
            self.residents.unwrap_or(hosts.unwrap_or(scaled(1000.0)).max(MIN_RESIDENTS));
        ensure!(residents >= MIN_RESIDENTS, "a storm needs {MIN_RESIDENTS} residents or more");
        let mut without =
            if self.calm { Hardship::value_variants() } else { &self.without }.to_vec();
        without.extend(wide::WITHOUT.into_iter().filter(|_| self.wide));
        // Freshness is measured from 30 s after the heal on.
        let shortest = if without.contains(&Hardship::Partition) { 10 } else { 90 };
        let usual = if self.wide { wide::SECONDS } else { scaled(600.0).max(shortest) as u64 };
        let weather = Weather {
            seed: self.seed,
            machines: hosts.unwrap_or(residents),
            residents,
            newcomers: self.newcomers.unwrap_or(3 * residents),
            duration_ms: 1000 * self.duration.unwrap_or(usual),
            users_per_hour: self.users_per_hour.into(),
            without,
        };
        let drawn = weather.schedule();
        let mut schedule = drawn.clone();
        if let Some(lists) = self.lists.or(self.wide.then_some(Lists::Shared)) {
            lists.apply(self.quorum, &weather, &mut schedule)?;
        }
        if self.wide {
            wide::widen(&mut schedule, self.witness_cpu, self.seed);
        }
        if let Some(one_in) = self.one_default_in {
            unconfigure(&mut schedule, one_in);
        }
        if let Some(fate) = self.lone_notary {
            fate.apply(&mut schedule)?;
        }
        let spammers = self.spammers.unwrap_or(if self.wide { wide::SPAMMERS } else { 0 });
        add_spammers(&mut schedule, spammers.into());
        Ok(if schedule == drawn { Script::Drawn(weather) } else { Script::Given(schedule.into()) })
    }
}
