//! Damage to any file of a data folder is either harmless or a known loss, and a crash is neither.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use roomstate_event::{Pdu, RoomVersion, SigningKey, Template};
use roomstate_room::{Log, Room};
use roomstate_store::Table;
use roomstate_store::copied;
use roomstate_store::tables::{self, ASSUMPTIONS};
use roomstate_store::{Cause, Database, Store, StoreError, is_damage, list_event_ids};

const TABLE: Table = Table::undeclared("table");

const NAME: &str = "example.org";
const COMMITS: usize = 12;

/// The files of a folder, by their paths within it.
type Image = BTreeMap<PathBuf, Vec<u8>>;

fn open(path: &Path) -> Store {
    Store::open(path, Some(NAME), |error| panic!("{error}")).unwrap()
}

fn events() -> Vec<Pdu> {
    chain(COMMITS as u64)
}

fn chain(length: u64) -> Vec<Pdu> {
    let key = SigningKey::from_seed(NAME, "a", [1; 32]);
    let mut events: Vec<Pdu> = Vec::new();
    for depth in 1..=length {
        let template = Template {
            room_id: format!("!room:{NAME}"),
            sender: format!("@alice:{NAME}"),
            event_type: if depth == 1 { "m.room.create" } else { "m.room.message" }.into(),
            state_key: (depth == 1).then(String::new),
            content: format!(r#"{{"room_version":"11","text":"{}"}}"#, "x".repeat(900)),
            prev_events: Vec::from_iter(events.last().map(Pdu::id)),
            auth_events: Vec::from_iter(events.first().map(Pdu::id)),
            depth,
            origin_server_ts: 1,
        };
        events.push(template.build(RoomVersion::V11).unwrap().sign(&key));
    }
    events
}

/// Commits an event and a row to the room, and a row to the server's records.
fn commit(store: &Store, room: &mut Room<Database>, event: &Pdu) {
    let put = |it: &mut Database| it.put(TABLE, event.id().as_bytes(), &[7; 900]);
    room.insert(event).unwrap();
    put(room.log_mut()).and_then(|()| room.log_mut().commit()).unwrap();
    store.records.transact(put).unwrap();
}

/// A folder after each of its commits as a crash would leave it, and last after a clean stop.
fn images(events: &[Pdu]) -> Vec<Image> {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path());
    store.room_files.add(&events[0]).unwrap();
    let (mut room, mut images) = (store.room_files.load(&events[0]).unwrap(), Vec::new());
    for event in events {
        commit(&store, &mut room, event);
        images.push(image_of(folder.path()));
    }
    drop((room, store));
    images.push(image_of(folder.path()));
    images
}

fn image_of(folder: &Path) -> Image {
    let entries = [folder, &folder.join("rooms")].map(|it| fs::read_dir(it).unwrap());
    let files =
        entries.into_iter().flatten().map(|it| it.unwrap().path()).filter(|it| it.is_file());
    files.map(|it| (it.strip_prefix(folder).unwrap().into(), fs::read(it).unwrap())).collect()
}

fn unpack(image: &Image) -> tempfile::TempDir {
    // Thousands of folders are opened, and none needs a real fsync.
    let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    for name in ["rooms", "joins"] {
        fs::create_dir(folder.path().join(name)).unwrap();
    }
    image.iter().for_each(|(name, bytes)| fs::write(folder.path().join(name), bytes).unwrap());
    folder
}

/// Opens a folder as a server does. Says whether it has all of `events`, and what it knows it lost.
fn inspect(folder: &Path, events: &[Pdu]) -> (bool, Vec<Cause>) {
    let store = open(folder);
    let has_rows = |it: &mut Database| {
        let row = |event: &Pdu| it.get(TABLE, event.id().as_bytes());
        Ok(events.iter().map(row).all(|row| row.is_ok_and(|it| it == Some(vec![7; 900]))))
    };
    let creates = store.room_files.find().unwrap();
    let mut is_whole = creates.len() == 1 && store.records.transact(has_rows).unwrap();
    for create in creates {
        let mut room = store.room_files.load(&create).unwrap();
        for event in events {
            let found = room.event(&event.id()).unwrap();
            is_whole &= found.is_some_and(|it| it.to_json() == event.to_json());
        }
        is_whole &= has_rows(room.log_mut()).unwrap();
    }
    (is_whole, store.losses.outstanding().iter().map(|loss| loss.cause).collect())
}

/// Deletion, and truncations and flipped bits throughout. Headers get the most.
fn damaged_versions(bytes: &[u8]) -> impl Iterator<Item = (String, Option<Vec<u8>>)> {
    let length = bytes.len();
    let in_headers = (0..length).filter(move |at| *at < 100 || length < 99_000 && at % 8192 < 20);
    let flips = in_headers.chain((0..length).step_by(length / 150 + 1)).map(|at| {
        let mut flipped = bytes.to_vec();
        flipped[at] ^= 1 << (at % 8);
        (format!("a bit flipped at {at}"), Some(flipped))
    });
    let cuts = (0..length).step_by(length / 30 + 1).chain((0..length).step_by(8192));
    let cuts =
        cuts.chain([length - 1]).map(|at| (format!("cut at {at}"), Some(bytes[..at].into())));
    flips.chain(cuts).chain([("deleted".into(), None)])
}

fn damage_every_file(image: &Image, events: &[Pdu]) {
    for (name, bytes) in image {
        let mut harmed = 0;
        for (damage, version) in damaged_versions(bytes) {
            let mut image = image.clone();
            image.remove(name);
            image.extend(version.map(|bytes| (name.clone(), bytes)));
            let (folder, what) = (unpack(&image), format!("{}, {damage}", name.display()));
            let outcome = std::panic::catch_unwind(|| inspect(folder.path(), events));
            let (is_whole, losses) = outcome.unwrap_or_else(|_| panic!("{what}"));
            assert!(is_whole || !losses.is_empty(), "{what}: the loss is silent");
            if !losses.is_empty() {
                assert_ne!(inspect(folder.path(), events).1, [], "{what}: a restart forgets it");
                harmed += 1;
            }
        }
        assert!(harmed > 0, "nothing that was done to {} mattered", name.display());
    }
}

#[test]
fn after_a_crash_damage_to_any_file_is_harmless_or_known() {
    let events = events();
    let image = &images(&events)[COMMITS - 1];
    assert_eq!(image.len(), 6, "two databases, each with its log and its count");
    damage_every_file(image, &events);
}

#[test]
fn a_file_that_is_cut_inside_a_large_row_is_a_known_loss() {
    let (events, folder) = (events(), tempfile::tempdir().unwrap());
    let store = open(folder.path());
    store.room_files.add(&events[0]).unwrap();
    let mut room = store.room_files.load(&events[0]).unwrap();
    commit(&store, &mut room, &events[0]);
    let put = |it: &mut Database| it.put(TABLE, b"large", &[7; 100_000]);
    put(room.log_mut()).and_then(|()| room.log_mut().commit()).unwrap();
    store.records.transact(put).unwrap();
    drop((room, store));
    let whole = image_of(folder.path());
    for name in whole.keys().filter(|name| name.extension().is_some_and(|it| it == "db")) {
        for lost in [1000, 4000, 8000, 20_000] {
            let mut image = whole.clone();
            image.insert(name.clone(), whole[name][..whole[name].len() - lost].into());
            assert_ne!(inspect(unpack(&image).path(), &events[..1]).1, [], "{name:?}, {lost}");
        }
    }
}

#[test]
fn after_a_clean_stop_damage_to_any_file_is_harmless_or_known() {
    let events = events();
    damage_every_file(&images(&events)[COMMITS], &events);
}

/// The records and the rows of a file that is too large to be checked when it is opened.
const LARGE: (u64, u64) = (24_000, 200);

fn large_value(number: u64) -> Vec<u8> {
    // One in eight needs an overflow page.
    number.to_le_bytes().repeat(if number.is_multiple_of(8) { 1500 } else { 200 })
}

/// Checks a large file as a server does in the background. If that finds nothing, every record and
/// row is read by its key, and must be right.
fn check_large_file(file: &Path) -> std::io::Result<()> {
    let mut database = Database::open_checked(file)?;
    while database.has_unchecked_records() {
        database.check_some_records()?;
    }
    let mut record = Vec::new();
    for at in 0..LARGE.0 {
        database.read(at, &mut record)?;
        assert!(record == large_value(at), "record {at}");
    }
    for row in 0..LARGE.1 {
        assert!(database.get(TABLE, &row.to_le_bytes())? == Some(large_value(row)), "row {row}");
    }
    Ok(())
}

fn write_large_log(path: &Path) {
    let mut database = Database::open_unsynced(path).unwrap();
    (0..LARGE.0).for_each(|at| assert_eq!(database.append(&large_value(at)).unwrap(), at));
    database.close().unwrap();
}

/// Lowers a key in an inner page of a large log, and returns the record that this hides.
fn hide_a_record(path: &Path) -> u64 {
    // A cell of an inner page is a page number and a key, which has two bytes here.
    let bytes = fs::read(path).unwrap();
    let cell_at = |page: usize, number: usize| {
        let pointer = page + 12 + 2 * number;
        page + usize::from(u16::from_be_bytes([bytes[pointer], bytes[pointer + 1]]))
    };
    let page = (8192..bytes.len()).step_by(8192).find(|&it| bytes[it] == 5 && bytes[it + 3] > 0);
    let mut keys = (100..200).map(|number| cell_at(page.unwrap(), number) + 4);
    let key = keys.find(|&key| bytes[key + 1] < 128 && bytes[key + 1] % 2 == 1).unwrap();
    let hidden = u64::from(bytes[key] & 127) << 7 | u64::from(bytes[key + 1]);
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[bytes[key + 1] ^ 1], key as u64 + 1).unwrap();
    hidden
}

#[test]
fn the_background_check_finds_a_wrong_inner_key_that_came_after_the_opening() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("large.db");
    write_large_log(&path);
    let mut database = Database::open_checked(&path).unwrap();
    let hidden = hide_a_record(&path);
    let error = loop {
        assert!(database.has_unchecked_records(), "the check has passed");
        if let Err(error) = database.check_some_records() {
            break error;
        }
    };
    assert!(
        is_damage(&error) && error.to_string().contains(&format!("{hidden} is gone")),
        "{error}"
    );
}

#[test]
fn a_record_that_a_wrong_inner_key_hides_is_not_taken_for_a_removed_one() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("large.db");
    write_large_log(&path);
    let hidden = hide_a_record(&path);

    let look_up = Database::open(&path).unwrap().scan_range(hidden..hidden + 1, &mut |_, _| Ok(()));
    assert!(is_damage(&look_up.unwrap_err()));
    assert!(is_damage(&Database::open_checked(&path).unwrap_err()));
}

#[test]
fn a_wrong_child_pointer_cell_count_or_free_page_in_a_large_file_is_found_at_once() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("large.db");
    let mut database = Database::open_unsynced(&path).unwrap();
    (0..LARGE.0).for_each(|at| assert_eq!(database.append(&large_value(at)).unwrap(), at));
    (1000..1100).for_each(|at| database.remove(at).unwrap());
    database.close().unwrap();
    assert!(Database::open_checked(&path).unwrap().has_unchecked_records());

    let bytes = fs::read(&path).unwrap();
    let mut pages = (2 * 8192..bytes.len()).step_by(8192);
    let inner = pages.clone().find(|&it| bytes[it] == 5 && bytes[it + 3] > 0).unwrap();
    let cell = inner + usize::from(u16::from_be_bytes([bytes[inner + 212], bytes[inner + 213]]));
    let leaf = pages.rfind(|&it| bytes[it] == 13 && bytes[it + 4] % 2 == 1).unwrap();
    let free_list = (u32::from_be_bytes(*bytes[32..].first_chunk().unwrap()) as usize - 1) * 8192;
    let file = fs::File::options().write(true).open(&path).unwrap();
    let flips = [("child", cell + 3, 2), ("count", leaf + 4, 1), ("free", free_list + 10, 8)];
    let unnoticed = flips.into_iter().filter(|&(_, at, bit)| {
        file.write_all_at(&[bytes[at] ^ bit], at as u64).unwrap();
        let is_noticed = Database::open_checked(&path).is_err_and(|error| is_damage(&error));
        file.write_all_at(&[bytes[at]], at as u64).unwrap();
        !is_noticed
    });
    assert_eq!(Vec::from_iter(unnoticed), []);
}

#[test]
fn damage_to_a_file_of_more_than_64_mib_is_harmless_or_known() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("large.db");
    let mut database = Database::open_unsynced(&path).unwrap();
    (0..LARGE.0).for_each(|at| assert_eq!(database.append(&large_value(at)).unwrap(), at));
    (0..LARGE.1).for_each(|it| database.put(TABLE, &it.to_le_bytes(), &large_value(it)).unwrap());
    database.close().unwrap();
    assert!(Database::open_checked(&path).unwrap().has_unchecked_records());
    check_large_file(&path).unwrap();

    // The B-trees' inner pages have no checksums.
    let bytes = fs::read(&path).unwrap();
    let pages = || (0..bytes.len()).step_by(8192);
    let inner = pages().filter(|&page| matches!(bytes[page], 2 | 5) && bytes[page + 1] == 0);
    let in_inner = inner.step_by(3).flat_map(|page| [4, 11, 13, 8189, 8191].map(|at| page + at));
    let in_others = pages().step_by(700).flat_map(|page| [3, 4, 9, 8000].map(|at| page + at));
    let (file, mut harmed) = (fs::File::options().write(true).open(&path).unwrap(), 0);
    let mut expect_known = |what: String, start: usize, end: usize| {
        let outcome = std::panic::catch_unwind(|| check_large_file(&path));
        if let Err(error) = outcome.unwrap_or_else(|_| panic!("{what}: the loss is silent")) {
            assert!(is_damage(&error), "{what}: {error}");
            harmed += 1;
        }
        file.write_all_at(&bytes[start..end], start as u64).unwrap();
    };
    for at in in_inner.chain(in_others) {
        file.write_all_at(&[bytes[at] ^ 1 << (at / 8192 % 8)], at as u64).unwrap();
        expect_known(format!("a bit flipped at {at}"), at, at + 1);
    }
    for cut in [1, 8192, 1 << 20].map(|lost| bytes.len() - lost) {
        file.set_len(cut as u64).unwrap();
        expect_known(format!("cut at {cut}"), cut, bytes.len());
    }
    assert!(harmed > 40, "only {harmed} mattered");
    check_large_file(&path).unwrap();
}

#[test]
fn losing_any_set_of_files_is_known() {
    let events = events();
    let whole = &images(&events)[COMMITS - 1];
    for lost in 1..1 << whole.len() {
        let kept = whole.iter().enumerate().filter(|(index, _)| lost >> index & 1 == 0);
        let image: Image = kept.map(|(_, (name, bytes))| (name.clone(), bytes.clone())).collect();
        assert_ne!(inspect(unpack(&image).path(), &events).1, [], "with {:?}", image.keys());
    }
}

#[test]
fn a_crash_between_a_commit_and_its_count_is_no_loss_and_hides_none() {
    let events = events();
    let images = images(&events);
    let is_count = |name: &PathBuf| name.extension().is_some_and(|it| it == "count");
    let with_counts_of = |databases: &Image, counts: &Image| {
        let mut image = databases.clone();
        image.extend(counts.clone().into_iter().filter(|(name, _)| is_count(name)));
        unpack(&image)
    };
    let folder = with_counts_of(&images[5], &images[4]);
    assert_eq!(inspect(folder.path(), &events[..6]), (true, vec![]));

    // That run may have served the uncounted commit, so losing it now is a loss.
    let folder = with_counts_of(&images[4], &image_of(folder.path()));
    assert_eq!(inspect(folder.path(), &events[..6]), (false, vec![Cause::CommitsMissing; 2]));
}

#[test]
fn an_accepted_loss_stays_accepted_and_a_newer_one_is_not_recovered_with_an_older() {
    let events = events();
    let mut image = images(&events).remove(COMMITS - 1);
    image.retain(|name, _| !name.starts_with("rooms"));
    let folder = unpack(&image);
    assert_eq!(inspect(folder.path(), &events).1, [Cause::CommitsMissing]);

    let store = open(folder.path());
    let older = store.losses.all().remove(0);
    store.losses.record(older.room_id.as_ref(), older.cause, "again".into()).unwrap();
    store.losses.mark_recovered(older.serial, false).unwrap();
    assert_eq!(store.losses.outstanding_in(&events[0].room_id().into()).len(), 1);
    assert_eq!(store.losses.outstanding_in(&"!other".into()).len(), 0);
    store.losses.accept(|_| true).unwrap();
    drop(store);
    assert_eq!(inspect(folder.path(), &events), (false, vec![]));
}

#[test]
fn a_folder_keeps_to_the_first_server_name_that_it_is_opened_under() {
    let folder = tempfile::tempdir().unwrap();
    let open_as = |name| Store::open(folder.path(), name, |_| ()).map(drop);
    for name in [None, Some(NAME), None, Some(NAME)] {
        open_as(name).unwrap();
    }
    assert!(matches!(open_as(Some("other.org")), Err(StoreError::OtherServer { .. })));
}

#[test]
fn a_folder_of_store_format_1_is_upgraded_in_place_without_a_loss() {
    let events = events();
    let mut image = images(&events).remove(COMMITS);
    image.retain(|name, _| name.extension().is_some_and(|it| it == "db"));
    let folder = unpack(&image);
    for name in image.keys() {
        let file = folder.path().join(name);
        let mut database = Database::open(&file).unwrap();
        if name == Path::new("server.db") {
            let stamp = format!("store format 1 and rule set {}", roomstate_room::RULE_SET);
            database.put(tables::FOLDER_FORMAT, b"", stamp.as_bytes()).unwrap();
        }
        let first_row = database.get(tables::TALLY, b"").unwrap().unwrap();
        assert_eq!(first_row.len(), 16, "version 0.1.0 would take this folder for a damaged one");
        database.close().unwrap();
        let sql = "DELETE FROM blobs WHERE shelf = 'tally' AND length(name) > 0";
        rusqlite::Connection::open(&file).unwrap().execute(sql, []).unwrap();
    }
    for _start in 0..2 {
        assert_eq!(inspect(folder.path(), &events), (true, vec![]));
    }
    let room_file = image.keys().find(|name| name.starts_with("rooms")).unwrap();
    fs::remove_file(folder.path().join(room_file)).unwrap();
    assert_eq!(inspect(folder.path(), &events), (false, vec![Cause::CommitsMissing]));
}

/// A folder in which each event is also a row of `server.db`.
fn large_image(events: &[Pdu], crashes: bool) -> Image {
    let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let store = open(folder.path());
    store.room_files.add(&events[0]).unwrap();
    let mut room = store.room_files.load(&events[0]).unwrap();
    for events in events.chunks(8) {
        for event in events {
            room.insert(event).unwrap();
        }
        list_event_ids(&mut room).and_then(|()| room.log_mut().commit()).unwrap();
        let put = |records: &mut Database| {
            let mut rows = events.iter().map(|it| (it.id(), it.to_json()));
            rows.try_for_each(|(id, json)| records.put(TABLE, id.as_bytes(), json.as_bytes()))
        };
        store.records.transact(put).unwrap();
    }
    let _open = crashes.then_some((room, store));
    image_of(folder.path())
}

/// Zeroes each 4 KiB of each database and log in turn. Whatever has no byte on the pages that this
/// touches must come back.
fn zero_every_sector(image: &Image, events: &[Pdu]) {
    for (name, bytes) in image.iter().filter(|(it, _)| it.extension().unwrap() != "count") {
        let is_log = name.extension().unwrap() == "db-wal";
        let (header, page) = if is_log { (32, 8192 + 24) } else { (0, 8192) };
        for start in (0..bytes.len()).step_by(4096) {
            let (mut image, end) = (image.clone(), bytes.len().min(start + 4096));
            image.get_mut(name).unwrap()[start..end].fill(0);
            let first = header + start.saturating_sub(header) / page * page;
            let touched = &bytes[first..header + (end - header).div_ceil(page) * page];
            let folder = unpack(&image);
            let store = open(folder.path());
            let mut room = store.room_files.load(&events[0]).unwrap();
            for event in events {
                let id = event.id();
                let row = store.records.transact(|it| it.get(TABLE, id.as_bytes())).unwrap();
                let is_kept = room.event(&id).unwrap().is_some() && row.is_some();
                let is_touched = || touched.windows(32).any(|it| it == id.as_bytes());
                assert!(is_kept || is_touched(), "{name:?} at {start}: depth {}", event.depth());
            }
        }
    }
}

#[test]
fn a_lost_sector_costs_only_what_was_on_its_pages() {
    let events = chain(40);
    for crashes in [false, true] {
        zero_every_sector(&large_image(&events, crashes), &events);
    }
}

#[test]
fn the_commits_after_a_flipped_bit_in_the_server_s_log_count_deletions_included() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path());
    let put = |key: &[u8], value: &[u8]| store.records.transact(|it| it.put(TABLE, key, value));
    put(b"gone", b"").and_then(|()| put(b"first", b"DAMAGED")).unwrap();
    put(b"large", &[7; 100_000]).unwrap();
    store.records.transact(|it| it.delete(TABLE, b"gone")).unwrap();
    let mut image = image_of(folder.path());
    let log = image.get_mut(Path::new("server.db-wal")).unwrap();
    let at = log.windows(7).position(|it| it == b"DAMAGED").unwrap();
    log[at] ^= 1;
    let folder = unpack(&image);
    let store = open(folder.path());
    let get = |key: &str| store.records.transact(|it| it.get(TABLE, key.as_bytes())).unwrap();
    let expected = [None, Some(b"DAMAGED".to_vec()), Some(vec![7; 100_000])];
    assert!(["gone", "first", "large"].map(get) == expected);
    assert_eq!(store.losses.all()[0].cause, Cause::CommitsMissing);
}

#[test]
fn an_older_log_beside_a_newer_file_costs_nothing() {
    let events = chain(40);
    let (older, mut image) = (large_image(&events[..16], true), large_image(&events, false));
    image.extend(older.into_iter().filter(|(name, _)| name.extension().unwrap() == "db-wal"));
    let folder = unpack(&image);
    assert_eq!(count_kept(folder.path(), &events), (40, 40));
    assert_eq!(open(folder.path()).losses.all(), []);
}

#[test]
fn a_damaged_log_is_salvaged_although_its_count_is_lost_too() {
    let events = chain(40);
    let mut image = large_image(&events, true);
    image.retain(|name, _| name.extension().unwrap() != "count");
    let logs = image.iter_mut().filter(|(name, _)| name.extension().unwrap() == "db-wal");
    // This is in the first frame's checksum.
    logs.for_each(|(_, log)| log[50] ^= 1);
    assert_eq!(count_kept(unpack(&image).path(), &events), (40, 40));
}

/// How many events of a [`large_image`] its room has, and how many `server.db` has.
fn count_kept(folder: &Path, events: &[Pdu]) -> (usize, usize) {
    let store = open(folder);
    let room = store.room_files.load(&events[0]).unwrap();
    let row = |event: &Pdu| store.records.transact(|it| it.get(TABLE, event.id().as_bytes()));
    (room.len(), events.iter().filter_map(|it| row(it).unwrap()).count())
}

#[test]
fn a_repair_does_not_delete_a_room_again_that_was_brought_back() {
    let (events, folder) = (events(), tempfile::tempdir().unwrap());
    let store = open(folder.path());
    // These put the deletions on another page than the list of rooms and the record counts.
    for table in ["d", "s"] {
        let fill = |it: &mut Database| {
            (0..40).try_for_each(|key| it.put(Table::undeclared(table), &[key], &[7; 900]))
        };
        store.records.transact(fill).unwrap();
    }
    store.room_files.delete(&events[0].room_id().into()).unwrap();
    let log = Path::new("server.db-wal");
    let undone_from = image_of(folder.path())[log].len();
    store.room_files.add(&events[0]).unwrap();
    let mut room = store.room_files.load(&events[0]).unwrap();
    events.iter().try_for_each(|event| room.insert(event).map(drop)).unwrap();
    room.log_mut().commit().unwrap();
    let whole = image_of(folder.path());
    for frame in (undone_from..whole[log].len()).step_by(8192 + 24) {
        let mut image = whole.clone();
        image.get_mut(log).unwrap()[frame + 24..][..4096].fill(0);
        let folder = unpack(&image);
        let store = open(folder.path());
        let creates = store.room_files.find().unwrap();
        let kept = creates.first().map(|it| store.room_files.load(it).unwrap().len());
        assert_eq!(kept, Some(events.len()), "zeros in the frame at {frame}");
    }
}

#[test]
fn an_unfinished_repair_leaves_no_copy_once_the_file_proves_sound() {
    let events = events();
    let mut image = images(&events).remove(COMMITS);
    let databases = image.iter().filter(|(name, _)| name.extension().unwrap() == "db");
    let copies = databases.map(|(name, bytes)| (name.with_extension("rescued"), bytes.clone()));
    let copies = Image::from_iter(copies);
    image.extend(copies.clone());
    let folder = unpack(&image);
    assert_eq!(inspect(folder.path(), &events), (true, vec![]));
    assert!(!copies.keys().any(|name| folder.path().join(name).exists()));
}

#[test]
fn a_loss_that_ended_while_its_room_was_unreadable_is_outstanding_once_that_is_read() {
    let events = events();
    let folder = unpack(&images(&events)[COMMITS]);
    let (store, room_id) = (open(folder.path()), events[0].room_id().into());
    for cause in [Cause::Damaged, Cause::Unreadable] {
        store.losses.record(Some(&room_id), cause, String::new()).unwrap();
    }
    store.losses.mark_recovered(store.losses.all()[0].serial, false).unwrap();
    drop(store);
    assert_eq!(inspect(folder.path(), &events).1, [Cause::Damaged]);
}

/// Makes two changes to an assumption, and gives the folder once for each frame of the second
/// change, with that frame damaged. The assumption and its version are on different pages.
fn after_a_damaged_change(
    changes: [fn(&mut Database) -> std::io::Result<()>; 2],
) -> (copied::Row, Vec<Image>) {
    let (folder, log) = (tempfile::tempdir().unwrap(), Path::new("server.db-wal"));
    let store = open(folder.path());
    for table in ["b", "s"] {
        let fill = |it: &mut Database| {
            (0..40).try_for_each(|key| it.put(Table::undeclared(table), &[key], &[7; 900]))
        };
        store.records.transact(fill).unwrap();
    }
    store.records.transact(changes[0]).unwrap();
    let changed_from = image_of(folder.path())[log].len();
    store.records.transact(changes[1]).unwrap();
    let whole = image_of(folder.path());
    let frames = (changed_from..whole[log].len()).step_by(8192 + 24);
    let images = frames.map(|frame| {
        let mut image = whole.clone();
        image.get_mut(log).unwrap()[frame + 24..][..8192].fill(0);
        image
    });
    let mut rows = store.records.transact(|it| copied::list(it, b"", None, usize::MAX)).unwrap();
    (rows.remove(0), images.collect())
}

fn assume_old(records: &mut Database) -> std::io::Result<()> {
    copied::put(records, ASSUMPTIONS, b"key", b"old")
}

fn assumption_in(store: &Store) -> Option<Vec<u8>> {
    store.records.transact(|it| it.get(ASSUMPTIONS, b"key")).unwrap()
}

#[test]
fn a_repair_brings_back_no_row_whose_deletion_is_on_an_intact_page() {
    let (_, images) =
        after_a_damaged_change([assume_old, |it| copied::delete(it, ASSUMPTIONS, b"key")]);
    let is_back = |image: &&Image| assumption_in(&open(unpack(image).path())).is_some();
    // In one frame, the damage has destroyed the record of the deletion itself.
    assert!(images.len() > 2);
    assert_eq!(images.iter().filter(is_back).count(), 1);
}

#[test]
fn a_replica_s_copy_replaces_a_value_that_a_repair_has_brought_back() {
    let (copy, images) =
        after_a_damaged_change([assume_old, |it| copied::put(it, ASSUMPTIONS, b"key", b"new")]);
    for folder in images.iter().map(unpack) {
        let store = open(folder.path());
        store.records.transact(|it| copied::merge(it, &copy)).unwrap();
        assert_eq!(assumption_in(&store).unwrap(), b"new");
    }
}
