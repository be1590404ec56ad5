//! What residents hold when the clock starts.
//!
//! Importing the common history is most of the work and is the same for every storm, so it is
//! done once, into a folder that can be carried to other machines:
//!
//! ```text
//! stock.json                   the room's recipe and manifest
//! common/                      a data folder with the history before the partition
//! side0.jsonl, side1.jsonl     what each side has made since
//! ```

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use roomstate_event::{EventId, Keys, Pdu, RoomVersion, Template};
use roomstate_testkit::generate::{Manifest, Partition, Recipe, Shape, write_room};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::cast::{Cast, is_loopback};

pub const VERSION: RoomVersion = RoomVersion::V12;

/// What `stock.json` holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stock {
    pub scale: f64,
    pub manifest: Manifest,
    pub partition: Partition,
    /// The room's notaries as a keys file, if it names any.
    #[serde(default)]
    notaries: Option<String>,
    /// The last event of the common history, as JSON.
    last_common: String,
    power_levels: EventId,
    join_rules: EventId,
}

/// The events that make the storm's residents members of the generated room.
pub struct Preamble {
    /// One join for each, in a chain that starts before the partition.
    pub joins: Vec<Pdu>,
    /// For each side, the event that merges those with its backlog: its only head at the start.
    pub tips: [Pdu; 2],
}

impl Stock {
    /// Generates a room, and imports it with the given build of the server.
    pub fn prepare(
        folder: &Path,
        roomstate: &Path,
        scale: f64,
        seed: u64,
        notaries: Keys,
    ) -> Result<Self> {
        fs::create_dir_all(folder)?;
        let generated = tempfile::tempdir_in(folder)?;
        let named = (!notaries.is_empty()).then(|| notaries.to_json());
        let manifest = write_room(&Recipe { notaries, ..recipe(scale, seed) }, generated.path())?;
        let partition = manifest.partition.clone().context("the room has no partition")?;
        let events = generated.path().join("events.jsonl");
        let (last_common, [power_levels, join_rules]) = split(&events, &partition, folder)?;

        let mut import = Command::new(roomstate);
        import.arg("import").arg(events).arg("--keys").arg(generated.path().join("keys.json"));
        let output = import.arg("--data").arg(folder.join("common")).output();
        let output = output.with_context(|| format!("cannot run {}", roomstate.display()))?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

        let stock = Self {
            scale,
            manifest,
            partition,
            notaries: named,
            last_common,
            power_levels,
            join_rules,
        };
        fs::write(folder.join("stock.json"), serde_json::to_string(&stock)?)?;
        Ok(stock)
    }

    pub fn read(folder: &Path) -> Result<Self> {
        let path = folder.join("stock.json");
        let json = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_slice(&json)?)
    }

    pub fn recipe(&self) -> Recipe {
        Recipe { notaries: self.notaries(), ..recipe(self.scale, self.manifest.seed) }
    }

    pub fn notaries(&self) -> Keys {
        self.notaries
            .as_ref()
            .and_then(|it| Keys::from_json(it.as_bytes()).ok())
            .unwrap_or_default()
    }

    /// The address of the room's notaries, if it was prepared for a storm on one machine.
    pub fn loopback_host(&self) -> Option<String> {
        let keys: BTreeMap<String, IgnoredAny> =
            serde_json::from_str(self.notaries.as_ref()?).ok()?;
        let (host, _port) = keys.keys().next()?.rsplit_once(':')?;
        is_loopback(host).then(|| host.to_owned())
    }

    /// How many events a resident on this side starts with.
    pub fn events_at_start(&self, cast: &Cast, side: usize) -> usize {
        let Partition { common, sides, .. } = &self.partition;
        common.len() + sides[side].lines.len() + cast.schedule.residents + 1
    }

    pub fn preamble(&self, cast: &Cast) -> Result<Preamble> {
        let make = |server, after: &Pdu, fill: &dyn Fn(&mut Template)| {
            let mut template = Template {
                room_id: self.manifest.room_id.clone(),
                sender: cast.first_user(server),
                event_type: "m.room.member".into(),
                state_key: Some(cast.first_user(server)),
                content: r#"{"membership":"join"}"#.into(),
                prev_events: vec![after.id()],
                auth_events: vec![self.power_levels, self.join_rules],
                depth: after.depth() + 1,
                origin_server_ts: after.origin_server_ts() + 1,
            };
            fill(&mut template);
            template.build(VERSION).map(|event| event.sign(&cast.resident_key(server)))
        };
        let mut joins = vec![Pdu::parse(self.last_common.as_bytes(), VERSION)?];
        for server in 0..cast.schedule.residents {
            joins.push(make(server, &joins[server], &|_| {})?);
        }
        joins.remove(0);
        let [first, second] = self.partition.sides.each_ref().map(|side| {
            make(0, &joins[joins.len() - 1], &|tip| {
                (tip.event_type, tip.state_key) = ("m.room.message".into(), None);
                tip.content = r#"{"body":"Is anybody there?","msgtype":"m.text"}"#.into();
                tip.prev_events.extend(&side.heads);
                tip.auth_events = vec![self.power_levels, joins[0].id()];
                tip.depth += side.lines.len() as u64;
            })
        });
        Ok(Preamble { tips: [first?, second?], joins })
    }
}

impl Preamble {
    /// All that a side holds beyond the common history, one event a line.
    pub fn backlog(&self, folder: &Path, side: usize) -> Result<String> {
        let mut lines = fs::read_to_string(folder.join(format!("side{side}.jsonl")))?;
        lines.extend(self.joins.iter().chain([&self.tips[side]]).map(|it| it.to_json() + "\n"));
        Ok(lines)
    }
}

fn recipe(scale: f64, seed: u64) -> Recipe {
    Recipe::new(Shape::Harbor, VERSION, scale, seed)
}

/// Moves the sides' lines to files of their own, and cuts `events` down to the common history.
/// Returns its last line, and its last power levels and join rules.
fn split(events: &Path, partition: &Partition, folder: &Path) -> Result<(String, [EventId; 2])> {
    const ENDINGS: [&str; 2] =
        [r#""type":"m.room.power_levels"}"#, r#""type":"m.room.join_rules"}"#];
    let mut lines = BufReader::new(File::open(events)?).lines();
    let (mut bytes, mut last, mut settings) = (0, String::new(), [String::new(), String::new()]);
    for line in lines.by_ref().take(partition.common.len()) {
        last = line?;
        bytes += last.len() as u64 + 1;
        if let Some(setting) = ENDINGS.iter().position(|ending| last.ends_with(ending)) {
            settings[setting].clone_from(&last);
        }
    }
    for (number, side) in partition.sides.iter().enumerate() {
        let mut file = BufWriter::new(File::create(folder.join(format!("side{number}.jsonl")))?);
        for line in lines.by_ref().take(side.lines.len()) {
            writeln!(file, "{}", line?)?;
        }
        file.flush()?;
    }
    File::options().write(true).open(events)?.set_len(bytes)?;
    let [power_levels, join_rules] = settings.map(|json| Pdu::parse(json.as_bytes(), VERSION));
    Ok((last, [power_levels?.id(), join_rules?.id()]))
}
