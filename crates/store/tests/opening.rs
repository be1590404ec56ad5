//! What opening a data folder finds out: that it is in use, or that it is old.

use std::path::Path;
use std::{fs, io};

use roomstate_store::{Database, Store, StoreError};

const NAME: &str = "example.org";

fn commit(store: &Store, times: u8) {
    (0..times).for_each(|it| store.records.transact(|db| db.put("table", b"", &[it])).unwrap());
}

fn is_in_use(data: &Path) -> bool {
    let opened = Store::open(data, None, |_| ());
    matches!(opened, Err(StoreError::Io(it)) if it.kind() == io::ErrorKind::ResourceBusy)
}

#[test]
fn a_folder_that_is_in_use_is_refused_before_its_log_is_judged() {
    let data = tempfile::tempdir().unwrap();
    let store = Store::open(data.path(), Some(NAME), |_| ()).unwrap();
    let log = data.path().join("server.db-wal");
    // This is what another process sees if it reads the log just before a checkpoint.
    let seen = fs::read(&log).unwrap();
    commit(&store, 2);
    store.records.transact(Database::scrub).unwrap();
    fs::write(&log, &seen).unwrap();
    assert!(is_in_use(data.path()));
    assert!(fs::read(&log).is_ok_and(|it| it == seen), "the log was set aside");

    let part = store.room_files.clone();
    drop(store);
    assert!(is_in_use(data.path()));
    drop(part);
    assert!(!is_in_use(data.path()));
}
