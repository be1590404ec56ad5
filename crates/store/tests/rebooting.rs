//! What a note in the machine's memory tells of a data folder.
#![cfg(target_os = "linux")]

use std::process::Command;

use roomstate_store::{Store, begin_boot_note};

/// `r` starts a server, `b` begins its note, `w` commits, `s` takes a snapshot, `p` puts that back, `i` opens the
/// folder as an import does, and `x` reboots the machine.
fn is_as_left_after(steps: &str) -> bool {
    let place = tempfile::tempdir().unwrap();
    let (data, snapshot) = (place.path().join("data"), place.path().join("snapshot"));
    let mut store: Option<Store> = None;
    for (run, step) in (0..).zip(steps.chars().chain(['r'])) {
        match (step, store.clone()) {
            ('b', Some(it)) => {
                it.records.transact(|db| begin_boot_note(&it.folder, db, run)).unwrap()
            }
            ('w', Some(it)) => {
                it.records.transact(|db| db.put("t", b"", &run.to_le_bytes())).unwrap()
            }
            ('s', _) => {
                let copying = Command::new("cp").arg("-a").args([&data, &snapshot]).status();
                assert!(copying.unwrap().success());
            }
            ('x', Some(it)) => {
                let name = it.records.transact(|db| db.get("boot note", b"")).unwrap().unwrap();
                let place = std::env::var("RUNTIME_DIRECTORY").unwrap_or("/dev/shm".into());
                std::fs::remove_file(format!(
                    "{place}/roomstate-run-{}",
                    String::from_utf8_lossy(&name)
                ))
                .unwrap();
            }
            (_, running) => {
                drop((running, store.take()));
                if step == 'p' {
                    std::fs::remove_dir_all(&data).unwrap();
                    std::fs::rename(&snapshot, &data).unwrap();
                } else {
                    let name = (step == 'r').then_some("a.example");
                    store = Some(Store::open(&data, name, |_| ()).unwrap());
                }
            }
        }
    }
    store.unwrap().folder.boot_note().is_folder_as_left()
}

#[test]
fn only_the_folder_that_the_last_run_has_left_passes_for_it() {
    for steps in ["rb", "rwbw", "rbwrbw", "rbwsp"] {
        assert!(is_as_left_after(steps), "{steps}");
    }
    for steps in ["rw", "rbwx", "rbswp", "rsbp", "rbsrbp", "rbsrp", "rbswpr", "rbwr", "rbwi"] {
        assert!(!is_as_left_after(steps), "{steps}");
    }
}
