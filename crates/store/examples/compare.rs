//! SQLite against redb, as the log of a room of 2.2 million events.
//!
//!     cargo run --release -p roomstate-store --example compare -- sqlite|redb FILE write|read

use std::path::Path;
use std::time::Instant;
use std::{env, fs};

use redb::{ReadableDatabase, ReadableTable, TableDefinition};
use roomstate_room::Log;
use roomstate_store::Database;

const RECORDS: u64 = 2_200_000;
const TABLE: TableDefinition<u64, &[u8]> = TableDefinition::new("log");

trait Contender {
    fn append_and_commit(&mut self, places: std::ops::Range<u64>);
    fn read_all(&mut self, places: &mut dyn Iterator<Item = u64>) -> usize;
    fn scan_all(&mut self) -> usize;
}

impl Contender for Database {
    fn append_and_commit(&mut self, places: std::ops::Range<u64>) {
        for at in places {
            self.append(&record(at)).unwrap();
        }
        self.commit().unwrap();
    }

    fn read_all(&mut self, places: &mut dyn Iterator<Item = u64>) -> usize {
        let mut buffer = Vec::new();
        places.map(|at| self.read(at, &mut buffer).map(|()| buffer.len()).unwrap()).sum()
    }

    fn scan_all(&mut self) -> usize {
        let mut bytes = 0;
        self.scan(&mut |_, record| {
            bytes += record.len();
            Ok(())
        })
        .unwrap();
        bytes
    }
}

fn checked(stored: &[u8]) -> usize {
    let (record, checksum) = stored.split_last_chunk().unwrap();
    assert_eq!(crc32fast::hash(record).to_le_bytes(), *checksum);
    record.len()
}

impl Contender for redb::Database {
    fn append_and_commit(&mut self, places: std::ops::Range<u64>) {
        let transaction = self.begin_write().unwrap();
        let mut table = transaction.open_table(TABLE).unwrap();
        for at in places {
            let mut stored = record(at);
            stored.extend(crc32fast::hash(&stored).to_le_bytes());
            table.insert(at, &*stored).unwrap();
        }
        drop(table);
        transaction.commit().unwrap();
    }

    fn read_all(&mut self, places: &mut dyn Iterator<Item = u64>) -> usize {
        let table = self.begin_read().unwrap().open_table(TABLE).unwrap();
        places.map(|at| checked(table.get(at).unwrap().unwrap().value())).sum()
    }

    fn scan_all(&mut self) -> usize {
        let table = self.begin_read().unwrap().open_table(TABLE).unwrap();
        table.iter().unwrap().map(|entry| checked(entry.unwrap().1.value())).sum()
    }
}

fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (value ^ (value >> 31)).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 8
}

/// 240 to 320 bytes, and one in 200 of 2 KiB as a power-level event would be: 289 on average.
fn record(at: u64) -> Vec<u8> {
    let length = if mix(at).is_multiple_of(200) { 2048 } else { 240 + mix(at) % 81 };
    vec![at as u8; length as usize]
}

fn timed(what: &str, count: u64, work: impl FnOnce()) {
    let start = Instant::now();
    work();
    let seconds = start.elapsed().as_secs_f64();
    println!("{what}: {seconds:.3} s, {:.2} us each", seconds * 1e6 / count as f64);
}

fn main() {
    let arguments: Vec<_> = env::args().collect();
    let path = Path::new(&arguments[2]);
    let start = Instant::now();
    let mut store: Box<dyn Contender> = match &*arguments[1] {
        "sqlite" => Box::new(Database::open(path).unwrap()),
        _ => Box::new(redb::Builder::new().set_cache_size(2 << 20).create(path).unwrap()),
    };
    println!("open: {:.3} s", start.elapsed().as_secs_f64());
    if arguments[3] == "write" {
        let mut next = 0;
        for (group, groups) in [(1000, 2132), (32, 2000), (1, 4000)] {
            timed(&format!("append, {group} a commit"), group * groups, || {
                for _ in 0..groups {
                    store.append_and_commit(next..next + group);
                    next += group;
                }
            });
        }
        // Leave as a crash would, so that the next open has to recover.
        std::mem::forget(store);
    } else {
        timed("scan", RECORDS, || assert!(store.scan_all() > 0));
        let mut places = (0..500_000).map(|index| mix(index) % RECORDS);
        timed("random read", 500_000, || assert!(store.read_all(&mut places) > 0));
    }
    println!("file: {} MiB", fs::metadata(path).unwrap().len() >> 20);
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
}
