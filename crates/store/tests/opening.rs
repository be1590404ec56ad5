//! What opening a data folder finds out: that it is in use, or that it is old.

use std::path::{Path, PathBuf};
use std::{fs, io};

use roomstate_event::{Pdu, RoomVersion, SigningKey, Template};
use roomstate_store::Table;
use roomstate_store::{Cause, Database, Store, StoreError};

const TABLE: Table = Table::undeclared("table");

const NAME: &str = "example.org";

fn commit(store: &Store, times: u8) {
    (0..times).for_each(|it| store.records.transact(|db| db.put(TABLE, b"", &[it])).unwrap());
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

/// A machine with a data folder, and a place for the notes of its age.
struct Machine(tempfile::TempDir);

impl Machine {
    /// Its server has run twice, and the folder `copy` is from between those runs.
    fn with_a_copy(data: &str) -> Self {
        let machine = Self(tempfile::tempdir().unwrap());
        commit(&machine.start(data), 5);
        machine.copy(data, "copy");
        commit(&machine.start(data), 2);
        machine
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn start(&self, data: &str) -> Store {
        let notes = self.path("notes");
        Store::open_noting_age(&self.path(data), Some(NAME), Some(&notes), false, |_| ()).unwrap()
    }

    fn is_old(&self, data: &str) -> bool {
        self.start(data).losses.outstanding().iter().any(|it| it.cause == Cause::OldDisk)
    }

    fn empty(&self, folder: &str) {
        let _ = fs::remove_dir_all(self.path(folder));
        fs::create_dir(self.path(folder)).unwrap();
    }

    fn copy(&self, from: &str, to: &str) {
        self.empty(to);
        for name in ["server.db", "server.count"] {
            fs::copy(self.path(from).join(name), self.path(to).join(name)).unwrap();
        }
    }

    fn link(&self, name: &str, target: &str) {
        let _ = fs::remove_file(self.path(name));
        std::os::unix::fs::symlink(target, self.path(name)).unwrap();
    }
}

#[test]
fn a_start_on_an_empty_folder_does_not_make_a_copy_current() {
    for is_accepted in [false, true] {
        let machine = Machine::with_a_copy("data");
        machine.empty("data");
        machine.start("data").losses.accept(|_| is_accepted).unwrap();
        assert_eq!(machine.is_old("data"), !is_accepted);
        machine.copy("copy", "data");
        assert!(machine.is_old("data"));
    }
}

#[test]
fn an_older_file_of_a_room_does_not_make_a_copy_current() {
    let (machine, create) = (Machine::with_a_copy("data"), create_event());
    let store = machine.start("data");
    store.room_files.add(&create).unwrap();
    let file = store.folder.room_file(&create.room_id().into());
    let files = [file.with_extension("count"), file];
    let [first, second, _] = [(); 3].map(|()| {
        let mut room = store.room_files.load(&create).unwrap();
        for _ in 0..5 {
            room.log_mut().put(TABLE, b"", b"").and_then(|()| room.log_mut().commit()).unwrap();
        }
        drop(room);
        files.each_ref().map(|it| fs::read(it).unwrap())
    });
    for copy in [first, second] {
        files.iter().zip(copy).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
        for expected in [1, 0] {
            store.room_files.load(&create).unwrap();
            assert_eq!(store.losses.accept(|_| true).unwrap().len(), expected);
        }
    }
}

#[test]
fn a_new_replica_whose_loss_was_taken_over_has_not_come_after_that_loss() {
    let data = tempfile::tempdir().unwrap();
    let store = Store::open(data.path(), Some(NAME), |_| ()).unwrap();
    let replicas = ["emptied.example", "other.example"].map(Into::into);
    store.losses.take_over(&replicas[0]).unwrap();
    store.losses.pass_on(&store.losses.all()[0], &create_event().room_id().into()).unwrap();
    store.losses.mark_unknown_to(&replicas, true).unwrap();
    let of_room = store.losses.outstanding().remove(0);
    assert_eq!(replicas.map(|it| of_room.is_older_than(&it)), [false, true]);
}

fn create_event() -> Pdu {
    let template = Template {
        room_id: format!("!room:{NAME}"),
        sender: format!("@alice:{NAME}"),
        event_type: "m.room.create".into(),
        state_key: Some(String::new()),
        content: r#"{"room_version":"11"}"#.into(),
        prev_events: Vec::new(),
        auth_events: Vec::new(),
        depth: 1,
        origin_server_ts: 1,
    };
    template.build(RoomVersion::V11).unwrap().sign(&SigningKey::from_seed(NAME, "a", [1; 32]))
}

#[test]
fn imports_do_not_make_a_copy_current() {
    for is_put_back in [false, true] {
        let machine = Machine::with_a_copy("data");
        if is_put_back {
            machine.copy("copy", "data");
        }
        (0..2).for_each(|_| commit(&Store::open(&machine.path("data"), None, |_| ()).unwrap(), 20));
        assert_eq!([(); 2].map(|()| machine.is_old("data")), [is_put_back; 2]);
    }
}

#[test]
fn a_link_that_leads_to_another_disk_keeps_its_notes() {
    // An earlier version knew the notes only by the link's target.
    let machine = Machine::with_a_copy("disk");
    machine.link("data", "disk");
    assert!(!machine.is_old("data"));
    machine.empty("empty");
    machine.link("data", "empty");
    assert!(machine.is_old("data"));
    machine.link("data", "copy");
    assert!(machine.is_old("data"));

    // The target's own name leads to them too, and another folder has others.
    machine.empty("copy");
    assert!(machine.is_old("copy") && !machine.is_old("other"));
}

#[test]
fn the_notes_of_a_link_s_target_count_and_begin_anew_once_they_are_lost() {
    let machine = Machine::with_a_copy("disk");
    machine.link("data", "disk");
    machine.copy("copy", "disk");
    assert!(machine.is_old("data"));
    for entry in fs::read_dir(machine.path("notes")).unwrap().map(Result::unwrap) {
        if entry.file_type().unwrap().is_dir() {
            fs::remove_dir_all(entry.path()).unwrap();
        }
    }
    for expected in [false, true] {
        machine.empty("disk");
        let store = machine.start("data");
        assert_eq!(!store.losses.all().is_empty(), expected);
    }
}

#[test]
fn of_two_separate_notes_the_later_counts_under_both_names() {
    for (earlier, later) in [("data", "disk"), ("disk", "data")] {
        for name in ["data", "disk"] {
            let machine = Machine::with_a_copy(earlier);
            fs::rename(machine.path(earlier), machine.path(later)).unwrap();
            commit(&machine.start(later), 2);
            machine.copy(later, "copy");
            commit(&machine.start(later), 20);
            fs::rename(machine.path(later), machine.path("disk")).unwrap();
            machine.link("data", "disk");
            if name == "disk" {
                assert!(!machine.is_old("data"));
                machine.copy("disk", "copy");
                commit(&machine.start("data"), 2);
            }
            machine.copy("copy", "disk");
            assert!(machine.is_old(name), "moved to {later}, started as {name}");
        }
    }
}

/// Commits to a room's file alone, and returns the folder's store.
fn commit_to_a_room(store: Store) -> Store {
    let mut room = store.room_files.load(&create_event()).unwrap();
    room.log_mut().put(TABLE, b"", b"").and_then(|()| room.log_mut().commit()).unwrap();
    store
}

#[test]
fn of_two_separate_notes_the_higher_count_of_each_file_is_kept() {
    let (machine, create) = (Machine::with_a_copy("disk"), create_event());
    let room_id = create.room_id().into();
    machine.start("disk").room_files.add(&create).unwrap();
    let file = commit_to_a_room(machine.start("disk")).folder.room_file(&room_id);
    let files = [file.with_extension("count"), file];
    let copies = files.each_ref().map(|it| fs::read(it).unwrap());
    fs::rename(machine.path("disk"), machine.path("data")).unwrap();
    commit_to_a_room(machine.start("data")).folder.set_residents_note(&room_id, b"ban").unwrap();
    fs::rename(machine.path("data"), machine.path("disk")).unwrap();
    files.iter().zip(copies).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    machine.link("data", "disk");
    let store = commit_to_a_room(machine.start("data"));
    assert!(store.losses.all().iter().any(|it| it.room_id.as_ref() == Some(&room_id)));
    assert_eq!(store.folder.residents_note(&room_id).unwrap(), b"ban");
}

#[test]
fn a_folder_under_a_new_path_finds_the_notes_of_its_last_one() {
    let (machine, room_id) = (Machine::with_a_copy("data"), create_event().room_id().into());
    machine.start("data").folder.set_residents_note(&room_id, b"ban").unwrap();
    assert!(machine.is_old("copy"));
    assert_eq!(machine.start("copy").folder.residents_note(&room_id).unwrap(), b"ban");

    // The two go their own ways from then on, and a move is no loss.
    commit(&machine.start("copy"), 20);
    for (from, to) in [("data", "moved"), ("moved", "data")] {
        fs::rename(machine.path(from), machine.path(to)).unwrap();
        assert!(!machine.is_old(to));
    }
}
