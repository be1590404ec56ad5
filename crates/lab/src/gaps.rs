//! `roomstate-lab gaps`: generated rooms that lack some events, for measuring the offline commands.
//!
//! The database has those of Synapse's tables and indexes that `roomstate` reads, filled as a
//! running Synapse was seen to fill them. `roomstate-lab audit` is the test against a real one.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, anyhow};
use roomstate_event::{EventId, Keys, Pdu, RoomVersion, SigningKey, json};
use roomstate_resolve::{Change, Event, History, StateId, World};
use roomstate_testkit::generate::{Recipe, Shape, generate, parse_scale};
use rusqlite::{Connection, params};

/// Synapse stores a whole state again after this many differences.
const MOST_DELTAS: u32 = 100;

const TABLES: &str = "
    PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF;
    CREATE TABLE users (name TEXT);
    CREATE TABLE rooms (room_id TEXT PRIMARY KEY, room_version TEXT);
    CREATE TABLE room_stats_state (room_id TEXT, name TEXT, canonical_alias TEXT);
    CREATE TABLE partial_state_rooms (room_id TEXT);
    CREATE TABLE events (stream_ordering INTEGER PRIMARY KEY, topological_ordering BIGINT, event_id TEXT UNIQUE, room_id TEXT, outlier BOOL);
    CREATE INDEX events_in_order ON events (room_id, topological_ordering, stream_ordering);
    CREATE TABLE event_json (event_id TEXT UNIQUE, room_id TEXT, json TEXT, internal_metadata TEXT);
    CREATE TABLE ex_outlier_stream (event_stream_ordering BIGINT, event_id TEXT);
    CREATE TABLE un_partial_stated_event_stream (event_id TEXT, rejection_status_changed BOOL);
    CREATE TABLE rejections (event_id TEXT UNIQUE);
    CREATE TABLE event_to_state_groups (event_id TEXT UNIQUE, state_group BIGINT);
    CREATE INDEX events_of_group ON event_to_state_groups (state_group);
    CREATE TABLE local_current_membership (room_id TEXT, membership TEXT);
    CREATE TABLE event_forward_extremities (event_id TEXT, room_id TEXT);
    CREATE TABLE current_state_events (event_id TEXT, room_id TEXT, type TEXT, state_key TEXT);
    CREATE INDEX current_state_of_room ON current_state_events (room_id);
    CREATE TABLE state_groups (id INTEGER PRIMARY KEY, room_id TEXT);
    CREATE INDEX groups_of_room ON state_groups (room_id);
    CREATE TABLE state_group_edges (state_group BIGINT UNIQUE, prev_state_group BIGINT);
    CREATE TABLE state_groups_state (state_group BIGINT, type TEXT, state_key TEXT, event_id TEXT);
    CREATE INDEX entries_of_group ON state_groups_state (state_group, type, state_key);
    CREATE TABLE server_keys_json (server_name TEXT, key_json BLOB);
    CREATE TABLE server_signature_keys (server_name TEXT, key_id TEXT, verify_key BLOB);";

/// Arguments of `roomstate-lab gaps`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder for whole.jsonl, gaps.jsonl, assumptions.jsonl and keys.json, or homeserver.db.
    #[arg(long, default_value = "gaps")]
    out: PathBuf,
    /// Each room's share of the full size of #open-harbor.
    #[arg(long, default_value_t = 0.01, value_parser = parse_scale)]
    scale: f64,
    /// How many of each room's messages are left out.
    #[arg(long, default_value_t = 1651)]
    gaps: usize,
    /// Write a database with this many rooms, instead of the files of one.
    #[arg(long, value_name = "ROOMS")]
    database: Option<u64>,
    /// The same seed gives the same rooms.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// A whole room, and the events that are to be left out of it.
pub struct RoomWithGaps {
    events: Vec<Pdu>,
    history: History,
    withheld: HashSet<EventId>,
}

/// Writes one room's state groups.
struct GroupWriter<'a> {
    database: &'a Connection,
    room: &'a mut RoomWithGaps,
    /// Each state's group, and how many differences lie between it and a whole state.
    groups: HashMap<StateId, (i64, u32)>,
}

/// Runs the subcommand.
pub fn run(args: Args) -> Result<ExitCode> {
    fs::create_dir_all(&args.out)?;
    let room = |number| {
        let mut recipe =
            Recipe::new(Shape::Harbor, RoomVersion::V12, args.scale, args.seed + number);
        // Two seeds may give the same create event, and so the same room ID.
        let key = SigningKey::from_seed(&format!("notary{number}.example"), "ed25519:a", [1; 32]);
        recipe.notaries.insert(key.server(), key.key_id(), key.verifying_key());
        let generated = generate(&recipe)?;
        anyhow::Ok((RoomWithGaps::new(generated.events, args.gaps)?, generated.servers.keys()))
    };
    let Some(rooms) = args.database else {
        let (mut room, keys) = room(0)?;
        room.write_files(&args.out, &keys)?;
        return Ok(ExitCode::SUCCESS);
    };
    let database = create_database(&args.out.join("homeserver.db"))?;
    for number in 0..rooms {
        let (mut room, keys) = room(number)?;
        room.write_to(&database, &keys)?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Makes an empty SQLite database.
pub fn create_database(file: &Path) -> Result<Connection> {
    let database = Connection::open(file)?;
    database.execute_batch(TABLES)?;
    Ok(database)
}

impl RoomWithGaps {
    /// Takes events with their ancestors first, and spreads the gaps evenly over their messages.
    pub fn new(events: Vec<Pdu>, gaps: usize) -> Result<Self> {
        let mut history = History::new(&events[0]);
        for event in &events {
            let edges = history.find_edges(event).map_err(|id| anyhow!("{id} comes too late"))?;
            history.add(event, &edges)?;
        }
        let heads: HashSet<_> = history.heads().map(|head| history.id(head)).collect();
        let messages =
            events.iter().filter(|it| it.state_key().is_none() && !heads.contains(&it.id()));
        let messages = Vec::from_iter(messages.map(Pdu::id));
        let gaps = gaps.min(messages.len());
        let withheld = (0..gaps).map(|gap| messages[gap * messages.len() / gaps]).collect();
        Ok(Self { events, history, withheld })
    }

    /// Writes the room whole and with its gaps, and the states after the gaps.
    pub fn write_files(&mut self, folder: &Path, keys: &Keys) -> Result<()> {
        fs::write(folder.join("keys.json"), keys.to_json())?;
        let create = |name| File::create(folder.join(name)).map(BufWriter::new);
        let [mut whole, mut with_gaps, mut assumptions] =
            [create("whole.jsonl")?, create("gaps.jsonl")?, create("assumptions.jsonl")?];
        let mut last = None;
        for (event, pdu) in (0..).map(Event::from_index).zip(&self.events) {
            writeln!(whole, "{}", pdu.to_json())?;
            if self.withheld.contains(&pdu.id()) {
                continue;
            }
            writeln!(with_gaps, "{}", pdu.to_json())?;
            if pdu.prev_events().iter().any(|id| self.withheld.contains(id)) {
                let (history, base) = (&mut self.history, last.replace(event));
                let from = base.map_or(StateId::EMPTY, |base| history.before(base));
                let changes = changes(history, [from, history.before(event)]);
                let [remove, add] = [0, 1].map(|side| {
                    Vec::from_iter(changes.iter().filter_map(|it| Some(history.id(it[side]?))))
                });
                let line = match base.map(|base| history.id(base)) {
                    None => serde_json::json!({"event_id": pdu.id(), "state": add}),
                    Some(base) => {
                        serde_json::json!({"event_id": pdu.id(), "base": base, "add": add, "remove": remove})
                    }
                };
                writeln!(assumptions, "{line}")?;
            }
        }
        Ok([whole, with_gaps, assumptions].iter_mut().try_for_each(Write::flush)?)
    }

    /// Adds the room, without its withheld events, to a database.
    pub fn write_to(&mut self, database: &Connection, keys: &Keys) -> Result<()> {
        let (room_id, version) = (self.events[0].room_id().to_string(), self.events[0].version());
        database.execute_batch("BEGIN")?;
        insert(database, "rooms", params![room_id, version.as_str()])?;
        insert(database, "users", params![self.events[0].sender().to_string()])?;
        insert(database, "local_current_membership", params![room_id, "join"])?;
        for (server, key_id, key) in keys.iter() {
            insert(database, "server_signature_keys", params![server, key_id, key.as_bytes()])?;
        }
        let mut writer = GroupWriter { database, room: self, groups: HashMap::new() };
        (0..writer.room.events.len())
            .try_for_each(|it| writer.write_event(Event::from_index(it)))?;
        let history = &mut self.history;
        let heads = Vec::from_iter(history.heads());
        for &head in &heads {
            insert(
                database,
                "event_forward_extremities",
                params![history.id(head).to_string(), room_id],
            )?;
        }
        let Ok(current) = history.state_after(&heads);
        let name = history.names().find("m.room.name", "").and_then(|it| history.get(current, it));
        let name =
            name.and_then(|it| json::string(json::get(self.events[it.index()].content(), "name")?));
        insert(database, "room_stats_state", params![room_id, name.as_deref(), None::<&str>])?;
        for (key, event) in history.entries(current) {
            let ((kind, key), id) = (history.names().name(key), history.id(event).to_string());
            insert(database, "current_state_events", params![id, room_id, kind, key])?;
        }
        Ok(database.execute_batch("COMMIT")?)
    }
}

impl GroupWriter<'_> {
    fn write_event(&mut self, event: Event) -> Result<()> {
        let (pdu, history) = (&self.room.events[event.index()], &self.room.history);
        if self.room.withheld.contains(&pdu.id()) {
            return Ok(());
        }
        let (id, room_id) = (pdu.id().to_string(), pdu.room_id().to_string());
        insert(
            self.database,
            "events",
            params![None::<i64>, pdu.depth() as i64, id, room_id, false],
        )?;
        let mut json = pdu.to_json();
        if let Some(replaced) = history.replaced_by(event) {
            let unsigned = serde_json::json!({"replaces_state": history.id(replaced)});
            json.insert_str(1, &format!(r#""unsigned":{unsigned},"#));
        }
        insert(self.database, "event_json", params![id, room_id, json, "{}"])?;
        if history.verdict(event).is_err() {
            insert(self.database, "rejections", params![id])?;
        }
        let is_after_gap = pdu.prev_events().iter().any(|id| self.room.withheld.contains(id));
        let parent = history.prev_of(event).first().filter(|_| !is_after_gap);
        let (base, after) = (parent.map(|&parent| history.after(parent)), history.after(event));
        let group = self.write_group(base, after)?;
        insert(self.database, "event_to_state_groups", params![id, group])
    }

    /// Stores a state as its difference from `base` if that only adds and replaces, or else whole.
    fn write_group(&mut self, base: Option<StateId>, state: StateId) -> Result<i64> {
        if let Some((group, _)) = self.groups.get(&state) {
            return Ok(*group);
        }
        let history = &mut self.room.history;
        let base = base.and_then(|base| Some((base, *self.groups.get(&base)?)));
        let delta = base.filter(|(_, (_, hops))| *hops < MOST_DELTAS);
        let delta = delta.map(|(base, group)| (changes(history, [base, state]), group));
        let delta = delta.filter(|(changes, _)| changes.iter().all(|[_, new]| new.is_some()));
        insert(self.database, "state_groups", params![None::<i64>, history.room_id().to_string()])?;
        let group = self.database.last_insert_rowid();
        let (entries, hops) = match delta {
            Some((changes, (base, hops))) => {
                insert(self.database, "state_group_edges", params![group, base])?;
                (changes, hops + 1)
            }
            None => (changes(history, [StateId::EMPTY, state]), 0),
        };
        for (key, event) in entries.into_iter().filter_map(|[_, new]| history.key_at(new?).zip(new))
        {
            let ((kind, key), id) = (history.names().name(key), history.id(event).to_string());
            insert(self.database, "state_groups_state", params![group, kind, key, id])?;
        }
        self.groups.insert(state, (group, hops));
        Ok(group)
    }
}

fn changes(history: &mut History, states: [StateId; 2]) -> Vec<Change> {
    history.tidy();
    let (states, mut changes) = (states.map(|state| history.snapshot(state)), Vec::new());
    history.visit_differing_entries(states, |_, change| changes.push(change));
    changes
}

fn insert(database: &Connection, table: &str, row: &[&dyn rusqlite::ToSql]) -> Result<()> {
    let statement = format!("INSERT INTO {table} VALUES ({})", vec!["?"; row.len()].join(", "));
    database.prepare_cached(&statement)?.execute(row)?;
    Ok(())
}
