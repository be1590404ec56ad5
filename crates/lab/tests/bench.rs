//! The benchmark runs, and finds every answer right. Its times are not judged here.

use std::process::Command;

use serde_json::Value;

#[test]
fn every_check_of_the_resolver_suites_passes_in_a_small_room() {
    let suites = ["merges", "intake", "memory", "cliffs", "orders"];
    for version in ["10", "12"] {
        let output = Command::new(env!("CARGO_BIN_EXE_roomstate-lab"))
            .args(["bench", "--json", "--scale", "0.005", "--room-version", version])
            .args(suites)
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
        let lines: Vec<_> = lines.map(Result::unwrap).collect();
        for suite in suites {
            assert!(lines.iter().any(|line| line["suite"] == suite && line["right"] == true));
        }
        assert_eq!(lines.last().unwrap()["wrong"], 0);
    }
}
