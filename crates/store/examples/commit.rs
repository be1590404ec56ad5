//! What it costs to count each commit outside the database.
//!
//!     cargo run --release -p roomstate-store --example commit -- FOLDER

use std::path::PathBuf;
use std::time::Instant;

use roomstate_store::Table;
use roomstate_store::{Database, Store};

const TABLE: Table = Table::undeclared("table");

const COMMITS: u32 = 2000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let parent = PathBuf::from(std::env::args().nth(1).ok_or("name a folder on the disk to time")?);
    let folder = tempfile::tempdir_in(parent)?;
    let mut uncounted = Database::open(&folder.path().join("uncounted.db"))?;
    let counted = Store::open(&folder.path().join("data"), None, |_| ())?.records;
    let mut micros = [Vec::new(), Vec::new()];
    for number in 0..COMMITS {
        let put = |database: &mut Database| database.put(TABLE, &number.to_be_bytes(), &[7; 300]);
        let start = Instant::now();
        put(&mut uncounted).and_then(|()| uncounted.commit())?;
        micros[0].push(start.elapsed().as_micros());
        let start = Instant::now();
        counted.transact(put)?;
        micros[1].push(start.elapsed().as_micros());
    }
    for (name, mut micros) in ["uncounted", "counted"].into_iter().zip(micros) {
        micros.sort_unstable();
        let (p50, p99) = (micros[micros.len() / 2], micros[micros.len() * 99 / 100]);
        println!("{name}: p50 {p50} µs, p99 {p99} µs");
    }
    Ok(())
}
