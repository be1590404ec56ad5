//! Real servers keep every promise in the simulation, and a seed replays its run exactly.
//!
//! A failure here names its seed. `roomstate-lab simulate --seed N --trace` shows it again.
#![cfg(target_os = "linux")]

use std::process::Command;

use serde_json::Value;

/// The summary of a run that must pass.
fn simulate(first: u64, seeds: u64, more: &[&str]) -> Value {
    let output = Command::new(env!("CARGO_BIN_EXE_roomstate-lab"))
        .args(["simulate", "--json", "--seed", &first.to_string(), "--seeds", &seeds.to_string()])
        .args(more)
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn every_promise_is_kept_under_every_kind_of_fault() {
    let summary = simulate(1, 48, &[]);
    assert_eq!(summary["faults"].as_object().unwrap().len(), 21, "{summary}");
    assert!(summary["joins"].as_u64().unwrap() >= 48, "{summary}");
}

#[test]
fn a_hostile_server_cannot_split_stop_or_read_a_room() {
    let summary = simulate(1, 48, &["--hostile"]);
    // Eight kinds of move, and every path of delivery but gossip.
    assert_eq!(summary["faults"].as_object().unwrap().len(), 16, "{summary}");
    assert!(summary["joins"].as_u64().unwrap() >= 4 * 48, "{summary}");
}

#[test]
fn a_hostile_feeder_costs_members_only_time() {
    let summary = simulate(1, 24, &["--members"]);
    assert!(summary["answers_checked"].as_u64().unwrap() >= 100 * 24, "{summary}");
}

#[test]
fn a_hostile_lead_or_relay_costs_members_only_time() {
    let summary = simulate(1, 12, &["--members", "--shared-rounds"]);
    assert!(summary["answers_checked"].as_u64().unwrap() >= 100 * 12, "{summary}");
}

#[test]
fn a_notary_that_dies_or_lies_costs_newcomers_on_default_settings_only_time() {
    let summary = simulate(1, 8, &["--notaries"]);
    for outcome in [
        "true join on a notary",
        "true join on history",
        "false join",
        "lost join",
        "refused join",
        "stayed a member",
    ] {
        assert!(summary["faults"][outcome].as_u64() > Some(0), "{outcome}: {summary}");
    }
}

#[test]
fn a_member_on_the_room_s_notaries_recovers_from_partitions_and_bans() {
    let summary = simulate(1, 8, &["--notaries", "--notary-partitions"]);
    assert_eq!(summary["faults"].as_object().unwrap().len(), 8, "{summary}");
}

#[test]
fn two_replicas_restart_without_a_third_that_is_long_gone() {
    let summary = simulate(1, 4, &["--replica-gone"]);
    assert_eq!(summary["faults"]["old-disk"], 4, "{summary}");
}

#[test]
fn a_server_that_comes_back_with_less_catches_up_before_it_answers() {
    let summary = simulate(1, 8, &["--comebacks"]);
    assert_eq!(
        summary["faults"],
        serde_json::json!({"empty-disk": 2 * 8, "old-disk": 4 * 8}),
        "{summary}"
    );
}

#[test]
fn merges_of_the_whole_room_hide_no_join_from_members() {
    let summary = simulate(1, 12, &["--merges"]);
    assert!(summary["faults"]["ancient-merge"].as_u64().unwrap() >= 10 * 12, "{summary}");
    assert!(summary["faults"]["kill"].as_u64().unwrap() >= 3 * 12, "{summary}");
    // Each room has about 2,200 events to begin with.
    assert!(summary["acknowledged"].as_u64().unwrap() >= 2300 * 12, "{summary}");
}

#[test]
#[ignore = "an unoptimised seed exceeds its processor time, so .ci/lanes/optimised runs this"]
fn rooms_that_are_unloaded_under_faults_lose_nothing() {
    simulate(1, 2, &["--many-rooms"]);
}

#[test]
fn an_attack_replays_exactly() {
    simulate(101, 2, &["--hostile", "--twice"]);
}

/// Each run is a process of its own, at other addresses and in another folder.
#[test]
fn a_seed_replays_exactly_and_another_does_not() {
    let digest = |first, more| simulate(first, 4, more)["digest"].clone();
    let alone = digest(101, &["--threads", "1"]);
    assert_eq!(digest(101, &["--twice"]), alone);
    assert_ne!(digest(105, &[]), alone);
}
