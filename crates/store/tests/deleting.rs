//! A deletion that a replica hands back ends only what it has seen.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use roomstate_event::{Pdu, RoomId, RoomVersion, SigningKey, Template};
use roomstate_store::copied::{self, Row};
use roomstate_store::tables;
use roomstate_store::{HandBack, Store};
use tempfile::TempDir;

const ROOM: &str = "!room:a.example";
const YEAR_MS: u64 = 365 * 24 * 3_600_000;

/// A server with one room, and the rows that its replica keeps for it.
struct Site {
    store: Store,
    folder: TempDir,
    at_replica: BTreeMap<Vec<u8>, Row>,
}

impl Site {
    fn with_a_room() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut site = Self { store: open(folder.path()), folder, at_replica: BTreeMap::new() };
        site.hear_replica();
        site.post();
        site.tell_replica();
        site
    }

    fn post(&self) {
        self.store.room_files.undelete(&room()).unwrap();
        self.store.room_files.add(&create_event()).unwrap();
    }

    fn join(&self) {
        self.store.room_files.undelete(&room()).unwrap();
        let join = |it: &mut _| copied::put(it, tables::JOINS, ROOM.as_bytes(), b"join");
        self.store.records.transact(join).unwrap();
    }

    fn delete(&self) {
        if self.has_join() {
            self.store
                .records
                .transact(|it| copied::delete(it, tables::JOINS, ROOM.as_bytes()))
                .unwrap();
        }
        self.store.room_files.delete(&room()).unwrap();
    }

    fn has_join(&self) -> bool {
        self.store.records.transact(|it| it.get(tables::JOINS, ROOM.as_bytes())).unwrap().is_some()
    }

    fn holds_room(&self) -> bool {
        !self.store.room_files.find().unwrap().is_empty()
    }

    fn backup(&self) -> TempDir {
        copy_of(self.folder.path())
    }

    fn restore(&mut self, backup: &TempDir) {
        let folder = copy_of(backup.path());
        fs::write(folder.path().join("rebuilding"), b"").unwrap();
        self.store = open(folder.path());
        self.folder = folder;
    }

    /// The next versions of this disk are a year ahead of any that a restored one gives.
    fn set_clock_ahead(&self) {
        let row = Row {
            owner: None,
            table: tables::PLANS.to_string(),
            key: Vec::new(),
            version: 0,
            is_deleted: true,
            value: Vec::new(),
        };
        let version = self.store.records.transact(copied::last_version).unwrap() + YEAR_MS;
        self.store.records.transact(|it| copied::merge(it, &Row { version, ..row })).unwrap();
    }

    fn tell_replica(&mut self) {
        for row in
            self.store.records.transact(|it| copied::list(it, b"", None, usize::MAX)).unwrap()
        {
            if self.at_replica.get(&row.name()).is_none_or(|it| it.version < row.version) {
                self.at_replica.insert(row.name(), row);
            }
        }
    }

    fn hear_replica(&mut self) {
        let Store { records, room_files, losses, .. } = &self.store;
        let mut hand_back = HandBack::default();
        let take_all = |it: &mut _| {
            self.at_replica.values().try_for_each(|row| hand_back.take(it, row).map(drop))?;
            hand_back.finish(it)
        };
        records.transact(take_all).unwrap();
        for room_id in room_files.follow_marks().unwrap().1 {
            room_files.delete_if_ended(&room_id).unwrap();
        }
        room_files.mark_all(Vec::new(), vec!["b.example".into()], false).unwrap();
        losses.accept(|_| true).unwrap();
        self.tell_replica();
    }

    fn go_on_alone(&self) {
        self.store.room_files.mark_all(Vec::new(), Vec::new(), false).unwrap();
        self.store.losses.accept(|_| true).unwrap();
    }
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Delete,
    Post,
    Undo,
    /// As a member, which has no file of the room.
    Join,
    Backup,
    /// Restores the backup while the replica is away.
    RestoreAlone,
    /// Restores it, and hears the replica first.
    Refill,
    Return,
}

const STEPS: [Step; 8] = [
    Step::Delete,
    Step::Post,
    Step::Undo,
    Step::Join,
    Step::Backup,
    Step::RestoreAlone,
    Step::Refill,
    Step::Return,
];

fn play(steps: &[Step], is_clock_wrong: bool) {
    let mut site = Site::with_a_room();
    let (mut backup, mut is_alone, mut has_deleted_here) = (site.backup(), false, false);
    let mut has_undone_here = false;
    // What the replica was last told, and whether the backup has a decision that it never heard.
    let (mut is_deleted_there, mut is_backup_unheard) = (false, false);
    if is_clock_wrong {
        site.set_clock_ahead();
    }
    for step in steps.iter().chain([&Step::Return]) {
        let is_deleted = |site: &Site| site.store.room_files.is_deleted(&room());
        let (held, joined) = (site.holds_room(), site.has_join());
        has_deleted_here = matches!(step, Step::Delete)
            || has_deleted_here && matches!(step, Step::Backup | Step::Return);
        has_undone_here = matches!(step, Step::Undo | Step::Join)
            || has_undone_here && matches!(step, Step::Backup | Step::Return);
        match step {
            Step::Delete => site.delete(),
            Step::Undo => _ = site.store.room_files.undelete(&room()).unwrap(),
            Step::Join => site.join(),
            Step::Post => site.post(),
            Step::Backup => (backup, is_backup_unheard) = (site.backup(), is_alone),
            Step::RestoreAlone => {
                site.restore(&backup);
                site.go_on_alone();
                is_alone = true;
            }
            Step::Refill => {
                site.restore(&backup);
                site.hear_replica();
                is_alone = false;
                assert!(is_backup_unheard || is_deleted(&site) == is_deleted_there, "{steps:?}");
            }
            Step::Return => {
                site.hear_replica();
                is_alone = false;
                assert_eq!(site.holds_room(), held, "{steps:?}");
                assert!(site.has_join() || !joined, "{steps:?}");
                assert!(!(has_undone_here && is_deleted(&site)), "{steps:?}");
                assert!(is_clock_wrong || is_deleted(&site) || !has_deleted_here, "{steps:?}");
            }
        }
        assert!(!(is_deleted(&site) && site.holds_room()), "{steps:?}");
        if !is_alone {
            site.tell_replica();
            is_deleted_there = is_deleted(&site);
        }
    }
}

fn play_all(is_clock_wrong: bool) {
    for number in 0..STEPS.len().pow(3) {
        let later = [0, 1, 2].map(|place| STEPS[number / STEPS.len().pow(place) % STEPS.len()]);
        play(&[&[Step::Delete], &later[..]].concat(), is_clock_wrong);
    }
}

#[test]
fn no_short_sequence_costs_a_room_that_serves_or_a_confirmed_decision() {
    play_all(false);
}

#[test]
fn nor_does_a_wrong_clock_cost_a_room() {
    play_all(true);
}

#[test]
fn a_room_stays_wanted_after_thousands_of_others() {
    let mut site = deleted_and_restored_alone();
    let others = (0..5000).map(|number| format!("!{number}:a.example").into());
    site.store.room_files.mark_all(others.collect(), Vec::new(), true).unwrap();
    site.hear_replica();
    assert!(site.holds_room());
}

#[test]
fn a_deletion_that_spares_a_room_spares_its_join() {
    let mut site = deleted_and_restored_alone();
    for _ in 0..2 {
        site.hear_replica();
        let join = site.store.records.transact(|it| it.get(tables::JOINS, ROOM.as_bytes()));
        assert_eq!(join.unwrap().unwrap(), b"join");
    }
}

#[test]
fn a_deletion_also_ends_a_join_that_is_handed_back_later() {
    let mut site = Site::with_a_room();
    let backup = site.backup();
    site.join();
    site.tell_replica();
    site.restore(&backup);
    site.go_on_alone();
    site.delete();
    site.hear_replica();
    assert!(!site.has_join(), "the join is back");
    site.restore(&backup);
    site.hear_replica();
    assert!(!site.has_join(), "the replica has kept the join");
}

#[test]
fn a_mark_in_the_room_s_file_outlasts_an_old_server_file() {
    let mut site = Site::with_a_room();
    let backup = site.backup();
    site.store.room_files.delete(&room()).unwrap();
    site.tell_replica();
    site.post();
    site.store.room_files.load(&create_event()).unwrap().log_mut().commit().unwrap();
    let file = fs::read(site.store.folder.room_file(&room())).unwrap();
    site.restore(&backup);
    fs::write(site.store.folder.room_file(&room()), file).unwrap();
    site.hear_replica();
    assert!(site.holds_room() && site.store.folder.room_file(&room()).exists());
}

#[test]
fn an_earlier_version_s_deletion_counts_only_for_a_room_without_a_mark() {
    let mut site = Site::with_a_room();
    let (backup, other) = (site.backup(), RoomId::from("!other:a.example"));
    for room_id in [&room(), &other] {
        let delete = |it: &mut _| copied::put(it, tables::DELETED_ROOMS, room_id.as_bytes(), b"");
        site.store.records.transact(delete).unwrap();
    }
    site.tell_replica();
    site.restore(&backup);
    site.hear_replica();
    assert!(site.holds_room() && site.store.room_files.is_deleted(&other));
}

#[test]
fn an_upgrade_s_mark_gives_way_only_to_a_deletion_that_its_folder_had_not_seen() {
    for has_seen_it in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let mut site = Site { store: open(folder.path()), folder, at_replica: BTreeMap::new() };
        site.store.room_files.add(&create_event()).unwrap();
        let records = site.store.records.clone();
        records.transact(|it| it.delete(tables::LAST_MARKING, b"")).unwrap();
        let before = site.backup();
        records
            .transact(|it| copied::put(it, tables::DELETED_ROOMS, ROOM.as_bytes(), b""))
            .unwrap();
        site.tell_replica();
        // The undoing of the deletion has been forgotten.
        records.transact(|it| it.delete(tables::DELETED_ROOMS, ROOM.as_bytes())).unwrap();
        let upgraded = if has_seen_it { site.backup() } else { before };
        site.store = open(upgraded.path());
        site.hear_replica();
        assert_eq!(site.holds_room(), has_seen_it);
    }
}

#[test]
fn a_folder_that_was_rolled_back_has_the_last_word_and_one_that_is_restored_has_not() {
    for (is_wanted, is_rolled_back) in [(true, true), (false, true), (true, false), (false, false)]
    {
        let folder = tempfile::tempdir().unwrap();
        let mut site = Site { store: open(folder.path()), folder, at_replica: BTreeMap::new() };
        let delete = |it: &mut _| copied::put(it, tables::DELETED_ROOMS, ROOM.as_bytes(), b"");
        match is_wanted {
            true => site.store.room_files.add(&create_event()).unwrap(),
            false => site.store.records.transact(delete).unwrap(),
        }
        site.store.records.transact(|it| it.delete(tables::LAST_MARKING, b"")).unwrap();
        let of_earlier_version = site.backup();
        match is_wanted {
            true => site.store.room_files.delete(&room()).unwrap(),
            false => site.post(),
        }
        site.tell_replica();
        match is_rolled_back {
            true => site.store = open(of_earlier_version.path()),
            false => site.restore(&of_earlier_version),
        }
        for _ in 0..2 {
            site.hear_replica();
            assert_eq!(site.store.room_files.is_deleted(&room()), is_wanted != is_rolled_back);
            assert_eq!(site.holds_room(), is_wanted && is_rolled_back);
        }
    }
}

#[test]
fn a_row_whose_deletion_is_forgotten_does_not_come_back() {
    let mut site = Site::with_a_room();
    site.store.records.transact(|it| copied::put(it, tables::ALIASES, b"0", b"room")).unwrap();
    site.tell_replica();
    let delete_many = |it: &mut _| {
        (0..5000)
            .try_for_each(|key| copied::delete(it, tables::ALIASES, key.to_string().as_bytes()))
    };
    site.store.records.transact(delete_many).unwrap();
    site.hear_replica();
    assert_eq!(site.store.records.transact(|it| it.get(tables::ALIASES, b"0")).unwrap(), None);
    assert!(site.at_replica.values().all(|it| !it.is_in(tables::ALIASES) || it.is_deleted));
}

/// The replica has the deletion of the room and of its join, and the server has gone on without it.
fn deleted_and_restored_alone() -> Site {
    let mut site = Site::with_a_room();
    site.join();
    let backup = site.backup();
    site.delete();
    site.tell_replica();
    site.restore(&backup);
    site.go_on_alone();
    site
}

fn open(folder: &Path) -> Store {
    Store::open(folder, Some("a.example"), |_| ()).unwrap()
}

fn copy_of(folder: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    for name in ["server.db", "server.db-wal", "server.count"] {
        fs::copy(folder.join(name), copy.path().join(name)).unwrap();
    }
    copy
}

fn room() -> RoomId {
    ROOM.into()
}

fn create_event() -> Pdu {
    let template = Template {
        room_id: ROOM.into(),
        sender: "@alice:a.example".into(),
        event_type: "m.room.create".into(),
        state_key: Some(String::new()),
        content: r#"{"room_version":"11"}"#.into(),
        ..Template::default()
    };
    template.build(RoomVersion::V11).unwrap().sign(&SigningKey::from_seed(
        "a.example",
        "a",
        [1; 32],
    ))
}
