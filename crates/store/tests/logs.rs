//! Every log behaves like the one in memory, and damage never comes back as data.

use std::fs;
use std::path::Path;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use roomstate_room::{Log, MemoryLog};
use roomstate_store::Table;
use roomstate_store::{Database, FileLog, is_damage};

const TABLE: Table = Table::undeclared("table");
const OTHER: Table = Table::undeclared("other");

fn record(number: usize) -> Vec<u8> {
    let length = if number % 97 == 1 { 70_000 } else { number * 37 % 600 };
    (0..length).map(|index| (index * 31 + number) as u8).collect()
}

fn contents(log: &mut impl Log) -> std::io::Result<Vec<Vec<u8>>> {
    let mut records = Vec::new();
    log.scan(&mut |_, record| {
        records.push(record.to_vec());
        Ok(())
    })?;
    Ok(records)
}

/// Appends, reads and removes in a mix, and returns what remains.
fn exercise(log: &mut impl Log) -> Vec<Vec<u8>> {
    let (mut places, mut buffer) = (Vec::new(), Vec::new());
    for number in 0..3000 {
        places.push((log.append(&record(number)).unwrap(), number));
        let index = number * 7919 % places.len();
        let (at, expected) = places[index];
        log.read(at, &mut buffer).unwrap();
        assert_eq!(buffer, record(expected));
        if number % 5 == 0 {
            log.remove(places.remove(index).0).unwrap();
        }
    }
    contents(log).unwrap()
}

#[test]
fn all_logs_agree_and_a_committed_database_reopens() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("db");
    let expected = exercise(&mut MemoryLog::default());
    assert!(exercise(&mut FileLog::scratch().unwrap()) == expected);

    let mut database = Database::open(&path).unwrap();
    assert!(exercise(&mut database) == expected);
    database.put(TABLE, b"kept", b"1").unwrap();
    database.commit().unwrap();
    database.append(b"never committed").unwrap();
    database.put(TABLE, b"lost", b"2").unwrap();
    drop(database);

    let mut database = Database::open(&path).unwrap();
    assert!(contents(&mut database).unwrap() == expected);
    assert_eq!(database.get(TABLE, b"kept").unwrap().unwrap(), b"1");
    assert_eq!(database.get(TABLE, b"lost").unwrap(), None);
    assert_eq!(database.get(OTHER, b"kept").unwrap(), None);
}

#[test]
fn a_database_has_one_user() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("db");
    drop(Database::open(&path).unwrap());
    let _first = Database::open(&path).unwrap();
    assert_eq!(Database::open(&path).unwrap_err().kind(), std::io::ErrorKind::ResourceBusy);
}

fn small_database(path: &Path) -> Vec<Vec<u8>> {
    let records: Vec<_> =
        (0..60).map(|n| format!("<{n}:{}>", "x".repeat(n * 9)).into_bytes()).collect();
    let mut database = Database::open(path).unwrap();
    for record in &records {
        database.append(record).unwrap();
    }
    database.commit().unwrap();
    records
}

#[test]
fn a_flipped_bit_is_noticed_or_harmless() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("db");
    let records = small_database(&path);
    let intact = fs::read(&path).unwrap();
    let page_headers = (0..intact.len()).filter(|offset| offset % 8192 < 24);
    let mut noticed = 0;
    for offset in page_headers.chain((0..intact.len()).step_by(101)) {
        let mut bytes = intact.clone();
        bytes[offset] ^= 1 << (offset % 8);
        fs::write(&path, bytes).unwrap();
        match Database::open(&path).and_then(|mut database| contents(&mut database)) {
            Ok(found) => assert!(found == records, "byte {offset} changed the log"),
            Err(error) => {
                assert!(is_damage(&error), "byte {offset}: {error}");
                noticed += 1;
            }
        }
    }
    assert!(noticed > 100);
}

#[test]
fn salvage_finds_every_record_but_the_damaged_one() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("db");
    let records = small_database(&path);
    let mut bytes = fs::read(&path).unwrap();
    let target = &records[40];
    let offset = bytes.windows(target.len()).rposition(|window| window == target).unwrap();
    bytes[offset] ^= 4;
    fs::write(&path, bytes).unwrap();

    let mut damaged = Database::open(&path).unwrap();
    assert!(is_damage(&damaged.read(40, &mut Vec::new()).unwrap_err()));
    assert!(damaged.commit().is_err(), "nothing is committed on top of damage");
    let mut intact = Vec::new();
    drop(damaged);
    let keep = |place: Option<u64>, record: &[u8]| intact.extend(place.map(|_| record.to_vec()));
    roomstate_store::Remains::read(&path).unwrap().each_record(keep).unwrap();
    assert!(intact == [&records[..40], &records[41..]].concat());
}

#[test]
fn a_frozen_file_stays_as_it_was_while_commits_go_on() {
    let folder = tempfile::tempdir().unwrap();
    let (path, copy) = (folder.path().join("live.db"), folder.path().join("copy.db"));
    let mut database = Database::open(&path).unwrap();
    let before = exercise(&mut database);
    let frozen = database.freeze().unwrap();
    // More than the journal holds before it is usually written back.
    let grow = |database: &mut Database| {
        for _ in 0..3 {
            database.append(&vec![7; 5 << 20]).and_then(|_| database.commit()).unwrap();
        }
    };
    grow(&mut database);
    fs::write(&copy, database.read_frozen(&frozen, 0..frozen.length()).unwrap().unwrap()).unwrap();
    let mut copy = Database::open(&copy).unwrap();
    assert_eq!(contents(&mut copy).unwrap(), before);
    assert_eq!(copy.read_frozen(&frozen, 0..1).unwrap(), None);

    let length = frozen.length();
    drop(frozen);
    grow(&mut database);
    assert!(fs::metadata(&path).unwrap().len() > length, "it never thaws");
}

/// Older versions of SQLite fail this: they leave old cells in a page that they rebuild.
#[test]
fn a_scrub_leaves_nothing_of_overwritten_records_on_the_disk() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("db");
    let (mut database, mut random) =
        (Database::open(&path).unwrap(), rand::rngs::StdRng::seed_from_u64(1));
    // Removals make SQLite move the other records from page to page.
    let (mut places, mut removed) = (Vec::new(), Vec::new());
    for number in 0..30_000 {
        let words = if number % 500 == 0 { 5000 } else { random.random_range(1..120) };
        match number % 20 {
            0 => places.push(database.append(&b"SECRET".repeat(words)).unwrap()),
            _ => removed.push(database.append(&b"public".repeat(words)).unwrap()),
        }
    }
    removed.shuffle(&mut random);
    removed[..20_000].iter().for_each(|&at| database.remove(at).unwrap());
    let frozen = database.freeze().unwrap();
    places.iter().for_each(|&at| database.replace(at, b"blank").unwrap());
    let is_on_disk = || {
        let mut files = fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap().path());
        files.any(|file| fs::read(file).unwrap().windows(6).any(|it| it == b"SECRET"))
    };
    assert!(!database.scrub().unwrap() && is_on_disk(), "a frozen file was written to");
    drop(frozen);
    assert!(database.scrub().unwrap() && !is_on_disk());
}
