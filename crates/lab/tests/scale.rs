//! The protocol's state machines in a short storm, in which a burst of joins meets the first merge.

use clap::Parser;
use roomstate_lab::scale::{Args, Report, simulate};

const STORM: &str = "--residents 40 --newcomers 1500";
const SMALL_STORM: &str = "--residents 40 --newcomers 200";
const LARGE_MERGES: &str = "there are too many large merges";

#[test]
fn the_storm_and_the_heal_keep_within_every_limit() {
    let report = run(STORM, "");
    assert!(report.failures().is_empty(), "{:?}\n{report}", report.failures());
    assert!(!report.large_merges.is_empty() && report.join_ms_after_heal.at(50) > 0, "{report}");
}

#[test]
fn without_the_pre_heal_parents_witnesses_lack_what_they_are_asked_about() {
    let report = run(STORM, "--without pre-heal-parents");
    assert!(
        report.failures().contains(&"witnesses lack the parents of too many joins"),
        "{report}"
    );
}

#[test]
fn without_deferred_merges_even_a_small_storm_has_too_many() {
    assert_eq!(run(SMALL_STORM, "").failures(), [""; 0]);
    let report = run(SMALL_STORM, "--without deferred-merges");
    assert!(report.failures().contains(&LARGE_MERGES), "{report}");
}

#[test]
fn honest_events_and_bans_are_built_on_in_time_although_each_resident_gets_another_far_branch() {
    let report = run("--residents 24 --newcomers 0", "--conflicts 4096 --attack branch-for-each");
    assert!(report.failures().is_empty(), "{:?}\n{report}", report.failures());
    assert!(report.hostile_events > 0 && report.built_on_ms.at(50) > 0, "{report}");
}

#[test]
fn a_seed_gives_one_run() {
    let [first, again, other] =
        ["--seed 1", "--seed 1", "--seed 2"].map(|seed| run("--residents 12 --newcomers 50", seed));
    assert_eq!(first, again);
    assert_ne!(first, other);
}

fn run(size: &str, more: &str) -> Report {
    let line = format!("scale --duration 60 {size} {more}");
    simulate(&Args::parse_from(line.split_whitespace())).unwrap()
}
