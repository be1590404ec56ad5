//! A server starts on a folder in which one stored blob was changed behind its checksum: a parked
//! event, an origin note, a key document, a join. It refuses the folder, or runs.

#![no_main]

use std::fs;
use std::path::PathBuf;
use std::sync::LazyLock;

use roomstate_fuzz::mangle::mangle;
use roomstate_fuzz::servers::{Federation, NAMES, ROOM, assumptions, runtime};
use roomstate_sandbox::loopback::copy_folder;
use roomstate_node::{LiveRoom, Priority, keep_note};
use roomstate_store::Database;

const SHELVES: [&str; 14] = [
    "assumptions",
    "trails",
    "create",
    "format",
    "keys",
    "pinned",
    "retired",
    "followers",
    "notes",
    "runs",
    "marks",
    "peers",
    "parked",
    "joins",
];

struct Blob {
    server: usize,
    file: PathBuf,
    shelf: &'static str,
    name: Vec<u8>,
    value: Vec<u8>,
}

static STOCK: LazyLock<(Federation, Vec<Blob>)> = LazyLock::new(|| {
    let stock = Federation::new();
    runtime().block_on(async {
        let room = stock.play().await[0].rooms().remove(0);
        for (path, body) in assumptions() {
            stock.ask(0, "PUT", &path, body.into()).await;
        }
        let keep = |room: &mut LiveRoom| Ok(keep_note(room, &ROOM.notes[0], &ROOM.servers.keys())?);
        assert!(room.run(Priority::Live, keep).await.unwrap());
    });
    stock.unplug();
    let blobs = (0..NAMES.len()).flat_map(|server| blobs_of(&stock, server)).collect();
    (stock, blobs)
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (Some((&choice, changes)), (stock, blobs)) = (input.split_first(), &*STOCK) else { return };
    let (blob, federation) = (&blobs[usize::from(choice) % blobs.len()], Federation::new());
    let (data, mut value) = (federation.data(blob.server), blob.value.clone());
    copy_folder(&stock.data(blob.server), &data).unwrap();
    mangle(&mut value, changes);
    let mut database = Database::open(&data.join(&blob.file)).unwrap();
    database.put(blob.shelf, &blob.name, &value).unwrap();
    database.close().unwrap();
    runtime().block_on(async {
        let Some(server) = federation.start(blob.server) else { return };
        for room in server.rooms() {
            let catch_up = |room: &mut LiveRoom| {
                room.mark_caught_up();
                Ok(())
            };
            let _ = room.run(Priority::Live, catch_up).await;
        }
        federation.look_around().await;
    });
});

fn blobs_of(stock: &Federation, server: usize) -> Vec<Blob> {
    let data = stock.data(server);
    let entries = ["", "rooms"].into_iter().flat_map(|it| fs::read_dir(data.join(it)));
    let mut paths: Vec<_> = entries.flatten().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "db"));
    paths.sort();
    let mut blobs = Vec::new();
    for path in paths {
        let (mut database, file) =
            (Database::open(&path).unwrap(), path.strip_prefix(&data).unwrap());
        for shelf in SHELVES {
            let add = |name: &[u8], value: &[u8]| {
                blobs.push(Blob {
                    server,
                    file: file.into(),
                    shelf,
                    name: name.into(),
                    value: value.into(),
                })
            };
            database.each(shelf, add).unwrap();
        }
    }
    blobs
}
