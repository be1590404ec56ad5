//! The generated room: a common history, and what each side adds to it during the split.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use roomstate_event::{EventId, Keys, MAX_PREV_EVENTS, Pdu, Template};
use roomstate_room::{Log, Room};
use roomstate_store::FileLog;
use roomstate_store::import::{EventsFile, Import};
use roomstate_testkit::generate::{Manifest, Recipe, write_room};

use super::stage::Stage;

pub struct History {
    pub manifest: Manifest,
    /// Each side's events, one a line.
    pub sides: [String; 2],
    /// The message that follows the heal and cites both sides, as a line. It is empty until then.
    pub merge: String,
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
        let (merge, common_events) = (String::new(), partition.common.len());
        let history = Self { manifest, sides, merge, common_events, file };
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
        self.common_events + self.since_the_split().lines().count()
    }

    /// Both sides' events, and their merge once there is one.
    pub fn since_the_split(&self) -> String {
        self.sides.concat() + &self.merge
    }

    /// Has the room's creator write a message on `heads`. `entry` looks up the state after them.
    pub fn merge_heads(
        &mut self,
        heads: &[EventId],
        entry: impl Fn(&str, &str) -> Result<EventId>,
    ) -> Result<()> {
        ensure!(heads.len() <= MAX_PREV_EVENTS, "one event cannot cite all forward extremities");
        let version = self.manifest.room_version;
        let parse = |line: &str| Pdu::parse(line.as_bytes(), version);
        let first_line = BufReader::new(File::open(&self.file)?).lines().next();
        let create = parse(&first_line.context("the room has no events")??)?;
        let sides = self.sides.iter().flat_map(|side| side.lines());
        let sides = sides.map(parse).collect::<Result<Vec<_>, _>>()?;
        let mut auth_events =
            vec![entry("m.room.power_levels", "")?, entry("m.room.member", create.sender())?];
        auth_events.extend((!version.room_id_is_create_id()).then(|| create.id()));
        let message = Template {
            room_id: self.manifest.room_id.clone(),
            sender: create.sender().into(),
            event_type: "m.room.message".into(),
            state_key: None,
            content: r#"{"msgtype": "m.text", "body": "We are all back"}"#.into(),
            prev_events: heads.into(),
            auth_events,
            depth: 1 + sides.iter().map(Pdu::depth).max().unwrap_or_default(),
            origin_server_ts: sides.iter().map(Pdu::origin_server_ts).max().unwrap_or_default(),
        };
        let servers = self.manifest.servers();
        let key = servers.signing_keys().iter().find(|key| key.server() == create.origin());
        let key = key.context("the creator's server has no key")?;
        self.merge = message.build(version)?.sign(key).to_json() + "\n";
        Ok(())
    }

    /// Does what `roomstate resolve` does, with both sides and some `later` events.
    pub fn recompute(&mut self, later: &str, keys: &Keys) -> Result<Recomputed> {
        let mut file = File::options().append(true).open(&self.file)?;
        file.write_all((self.since_the_split() + later).as_bytes())?;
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
