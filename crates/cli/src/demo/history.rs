//! The generated room: a common history, and what each side adds to it during the split.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use roomstate_event::Keys;
use roomstate_room::{Log, Room};
use roomstate_store::FileLog;
use roomstate_store::import::{EventsFile, Import};
use roomstate_testkit::generate::{Manifest, Recipe, write_room};

use super::stage::Stage;

pub struct History {
    pub manifest: Manifest,
    /// Each side's events, one a line.
    pub sides: [String; 2],
    common_events: usize,
    /// The common history.
    file: PathBuf,
}

/// The room, worked out from nothing but its events.
pub struct Recomputed {
    pub room: Room<FileLog>,
    pub time: Duration,
    pub threads: usize,
}

impl History {
    /// Generates the room, and puts its common history into the stage's stock. The generator's own
    /// heal is thrown away, since that is the servers' job.
    pub fn generate(recipe: &Recipe, stage: &Stage) -> Result<Self> {
        let (manifest, file) = (write_room(recipe, &stage.path(""))?, stage.path("events.jsonl"));
        let partition = manifest.partition.clone().context("the room has no partition")?;
        let events = File::options().read(true).write(true).open(&file)?;
        let (mut lines, mut common_bytes) = (BufReader::new(&events), 0);
        for _ in partition.common.clone() {
            common_bytes += lines.skip_until(b'\n')?;
        }
        let mut sides = [String::new(), String::new()];
        for (text, side) in sides.iter_mut().zip(partition.sides) {
            side.lines.into_iter().try_for_each(|_| lines.read_line(text).map(drop))?;
        }
        events.set_len(common_bytes as u64)?;

        let keys = manifest.servers().keys();
        let history = Self { manifest, sides, common_events: partition.common.len(), file };
        roomstate_node::preload(&stage.stock(), keys.clone(), |log| {
            history.resolve(&Import::new(&keys), log)
        })?;
        Ok(history)
    }

    /// How many events all servers have before the split.
    pub fn common_events(&self) -> usize {
        self.common_events
    }

    /// How many they have after the heal.
    pub fn all_events(&self) -> usize {
        self.common_events + self.sides.iter().map(|side| side.lines().count()).sum::<usize>()
    }

    /// Does what `roomstate resolve` does, with both sides and some `later` events.
    pub fn recompute(&mut self, later: &str, keys: &Keys) -> Result<Recomputed> {
        let mut file = File::options().append(true).open(&self.file)?;
        file.write_all((self.sides.concat() + later).as_bytes())?;
        let (import, began) = (Import::new(keys), Instant::now());
        let room = self.resolve(&import, FileLog::scratch()?)?;
        Ok(Recomputed { room, time: began.elapsed(), threads: import.threads.get() })
    }

    fn resolve<L: Log>(&self, import: &Import, log: L) -> Result<Room<L>> {
        let mut bad_lines = Vec::new();
        let imported = import.run(&mut EventsFile::open(&self.file)?, log, &mut bad_lines)?;
        ensure!(bad_lines.is_empty() && imported.unresolved().is_empty(), "an event is unusable");
        imported.room.context("the room has no create event")
    }
}
