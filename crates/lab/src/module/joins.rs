//! A Synapse with the module joins rooms that live on a stock Synapse, and is lied to.
//!
//! Its witnesses are two honest roomstate servers and the liar, which have joined by `auto_join`.
//! A stock Synapse is told the same lies where it could be, to show that they work.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use roomstate_event::{RoomVersion, SigningKey};
use serde_json::{Value, json};

use super::liar::{Liar, Lie};
use super::{Bench, Report};
use crate::interop::synapse::{Account, Synapse, modules};
use crate::loopback::{Resident, eventually, free_port, roomstate_binary};

/// The rooms that all three witnesses hold. Two more are held by fewer.
const WITNESSED: [&str; 7] =
    ["honest", "template", "send_join", "state_ids", "restart", "witness", "ours"];

struct Scene<'a> {
    bench: &'a Bench<'a>,
    home: Synapse,
    admin: Account,
    rooms: Vec<Room>,
    witnesses: [Resident; 2],
    liar: Liar,
}

struct Room {
    name: &'static str,
    id: String,
    /// The ban of a user, which a liar would like a newcomer not to know of.
    ban: String,
}

/// A Synapse that joins, on a database of its own.
struct Newcomer<'a> {
    scene: &'a Scene<'a>,
    database: &'static str,
    synapse: Synapse,
    user: Account,
}

pub(super) fn run(bench: &Bench, report: &mut Report) -> Result<()> {
    let scene = Scene::start(bench)?;
    let (home, liar) = (scene.home.name(), scene.liar.name());
    let stock = Newcomer::start(&scene, "stock", new_key()?, None)?;
    let strict = Newcomer::start(&scene, "verifying", new_key()?, Some("refuse"))?;

    for (figure, newcomer) in [("stock_join_ms", &stock), ("join_ms", &strict)] {
        let start = Instant::now();
        newcomer.join("honest", &[home])?;
        report.note(figure, start.elapsed().as_millis() as u64);
        ensure!(newcomer.has_true_state("honest")?, "an honest join ends in a wrong state");
    }
    ensure!(strict.join("unwitnessed", &[home]).is_err(), "a join that nobody vouches for passes");

    let without_ban = |room| scene.room(room).map(|room| Lie::Without(room.ban.clone()));
    let (mut refused, mut stock_accepted) = (Vec::new(), 0);
    scene.telling(&Lie::NoTopic, || {
        stock_accepted += stock.join("send_join", &[liar]).is_ok() as u64;
        // A newcomer that joins through the home server must find that join there.
        stock.has_true_state("send_join")?;
        refused.push(("send_join", strict.join("send_join", &[liar]).is_err()));
        ensure!(strict.join_and_check("send_join", &[liar, home])?, "no other server is tried");
        // The liar's template may have parents that no other server can follow.
        let state = scene.true_state(scene.room("send_join")?)?;
        let last_taken = scene.liar.last_join().context("the liar has taken no join")?;
        ensure!(!state.contains(&last_taken), "the next server is sent the liar's template");
        Ok(())
    })?;
    scene.telling(&without_ban("state_ids")?, || {
        stock_accepted += !stock.join_and_check("state_ids", &[liar])? as u64;
        refused.push(("state_ids", strict.join_and_check("state_ids", &[liar])?));
        Ok(())
    })?;
    let through_home = || strict.join_and_check("template", &[liar, home]);
    refused.push(("template", scene.telling(&Lie::WithheldParent, through_home)?));
    let outvoted = || strict.join_and_check("witness", &[home]);
    refused.push(("witness", scene.telling(&Lie::FalseProof, outvoted)?));
    let needed = || Ok(strict.join("half_witnessed", &[home]).is_err());
    refused.push(("half_witnessed", scene.telling(&Lie::FalseProof, needed)?));

    scene.telling(&Lie::Silence, || strict.join("restart", &[liar]))?;
    let key = strict.synapse.key.clone();
    drop(strict);
    let lenient = scene.telling(&without_ban("restart")?, || {
        Newcomer::start(&scene, "verifying", key, Some("join"))
    })?;
    refused.push(("restart", lenient.has_true_state("restart")?));
    scene.liar.tell(None);
    ensure!(lenient.join_and_check("unwitnessed", &[home])?, "the lenient setting refuses");
    let key = lenient.synapse.key.clone();
    drop(lenient);
    let without_module = Newcomer::start(&scene, "verifying", key, None)?;
    ensure!(without_module.join_and_check("honest", &[home])?, "removing the module breaks a room");
    scene.roomstate_joins().context("roomstate joins through Synapse")?;

    let accepted = Vec::from_iter(refused.iter().filter(|it| !it.1).map(|it| it.0));
    report.note("lies_refused", refused.len() - accepted.len());
    report.note("lies_accepted", accepted.len());
    report.note("stock_lies_accepted", stock_accepted);
    report.require(accepted.is_empty(), &format!("lies are accepted: {accepted:?}"));
    report.require(stock_accepted == 2, "the lies do not even work on a stock Synapse");
    Ok(())
}

impl<'a> Scene<'a> {
    fn start(bench: &'a Bench) -> Result<Self> {
        let home =
            Synapse::start(&bench.python, &bench.folder.join("home"), new_key()?, json!({}))?;
        let admin = home.register("admin")?;
        let names = WITNESSED.into_iter().chain(["half_witnessed", "unwitnessed"]);
        let versions = RoomVersion::ALL.into_iter().rev().cycle();
        let rooms = names.zip(versions).map(|(name, version)| create_room(&admin, name, version));
        let rooms = rooms.collect::<Result<Vec<_>>>()?;

        let settings = |count: usize| {
            let aliases = rooms[..count].iter().map(|it| format!("#{}:{}", it.name, home.name()));
            [format!("auto_join={}", Vec::from_iter(aliases).join(",")), "threads=2".into()]
        };
        let (all, binary) = (WITNESSED.len(), roomstate_binary(&bench.args.roomstate)?);
        let witness = |count| Resident::start(&binary, bench.folder, new_key()?, &settings(count));
        let witnesses = [witness(all + 1)?, witness(all)?];
        let liar = Liar::start(&bench.folder.join("liar"), &settings(all + 1))?;
        let scene = Self { bench, home, admin, rooms, witnesses, liar };
        for name in WITNESSED {
            let room = scene.room(name)?;
            eventually("the witnesses hold the rooms", || {
                let (state, liar) = (scene.true_state(room)?, scene.liar.embedded.server());
                let members = scene.admin.call("GET", &room.path("joined_members"), None)?;
                ensure!(members["joined"].as_object().is_some_and(|it| it.len() == 4));
                ensure!(liar.room(&room.id.as_str().into())?.summary().standing.is_serving());
                scene.witnesses.iter().try_for_each(|witness| {
                    (witness.state(&room.id)? == state).then_some(()).context("it is behind")
                })
            })?;
        }
        Ok(scene)
    }

    fn room(&self, name: &str) -> Result<&Room> {
        self.rooms.iter().find(|room| room.name == name).context("no such room")
    }

    fn true_state(&self, room: &Room) -> Result<BTreeSet<String>> {
        let events = self.admin.call("GET", &room.path("state"), None)?;
        let events = events.as_array().into_iter().flatten();
        Ok(events.filter_map(|event| Some(event["event_id"].as_str()?.into())).collect())
    }

    /// Fails unless the lie is told, during `act` or soon after.
    fn telling<T>(&self, lie: &Lie, act: impl FnOnce() -> Result<T>) -> Result<T> {
        self.liar.tell(Some(lie.clone()));
        let outcome = act().with_context(|| format!("{lie:?}"))?;
        eventually("the lie is told", || self.liar.has_lied().then_some(()).context("not yet"))?;
        Ok(outcome)
    }

    /// A roomstate server gets the same proof when it joins through the stock Synapse.
    fn roomstate_joins(&self) -> Result<()> {
        let (bench, room) = (self.bench, self.room("ours")?);
        let names = self.witnesses.each_ref().map(Resident::name);
        let settings = [format!("witnesses.servers={}", names.join(","))];
        let binary = roomstate_binary(&bench.args.roomstate)?;
        let newcomer = Resident::start(&binary, bench.folder, new_key()?, &settings)?;
        let path = format!("/_roomstate/v1/rooms/{}/join", room.id);
        let statuses =
            newcomer.text("POST", &path, &json!({"via": [self.home.name()]}).to_string())?;
        let first: Value = serde_json::from_str(statuses.lines().next().unwrap_or_default())?;
        ensure!(first["stage"] == "verified" && first["basis"] == "witnesses", "{first}");
        let message = json!({"sender": first["user"], "type": "m.room.message", "content": {"body": "Hello"}});
        let sent = newcomer.post(&format!("/{}/send", room.id), message)?;
        let event = room.path(&format!("event/{}", sent["event_id"].as_str().unwrap_or_default()));
        eventually("its message reaches Synapse", || self.admin.call("GET", &event, None))?;
        eventually("it holds the room", || {
            (newcomer.state(&room.id)? == self.true_state(room)?).then_some(()).context("not yet")
        })
    }
}

impl Room {
    fn path(&self, rest: &str) -> String {
        format!("/rooms/{}/{rest}", self.id)
    }
}

impl<'a> Newcomer<'a> {
    /// Starts a Synapse, with the module if there is a setting for `unverifiable`. Starting one on
    /// the same database again is a restart.
    fn start(
        scene: &'a Scene,
        database: &'static str,
        key: SigningKey,
        unverifiable: Option<&str>,
    ) -> Result<Self> {
        let Bench { postgres, python, folder, .. } = scene.bench;
        let folder = folder.join(database);
        if !folder.exists() {
            postgres.rows(&format!("CREATE DATABASE {database} TEMPLATE template0"))?;
        }
        let mut settings = json!({"database": postgres.synapse_settings()});
        settings["database"]["args"]["dbname"] = database.into();
        if let Some(unverifiable) = unverifiable {
            let [first, second] = scene.witnesses.each_ref().map(Resident::name);
            let witnesses = [first, second, scene.liar.name()];
            let config =
                json!({"mode": "on", "witnesses": witnesses, "unverifiable": unverifiable});
            settings["modules"] = modules(config);
        }
        let synapse = Synapse::start(python, &folder, key, settings)?;
        let user = synapse.register(unverifiable.unwrap_or("stock"))?;
        Ok(Self { scene, database, synapse, user })
    }

    fn join(&self, room: &str, via: &[&str]) -> Result<()> {
        let path = format!("/join/{}?via={}", self.scene.room(room)?.id, via.join("&via="));
        self.user.call("POST", &path, Some(&json!({}))).map(drop)
    }

    fn join_and_check(&self, room: &str, via: &[&str]) -> Result<bool> {
        self.join(room, via)?;
        self.has_true_state(room)
    }

    /// Waits for the whole state, and for the home server to have the newcomer's join.
    fn has_true_state(&self, room: &str) -> Result<bool> {
        let room = self.scene.room(room)?;
        let rows = |what: &str| {
            let query = format!("SELECT {what} WHERE room_id = '{}'", room.id);
            self.scene.bench.postgres.rows_in(self.database, &query)
        };
        eventually("the whole state arrives", || {
            ensure!(rows("1 FROM partial_state_rooms")?.is_empty(), "it is still partial");
            let held = BTreeSet::from_iter(rows("event_id FROM current_state_events")?);
            let true_state = self.scene.true_state(room)?;
            ensure!(held.is_subset(&true_state), "the home server is behind");
            Ok(held == true_state)
        })
    }
}

fn create_room(admin: &Account, name: &'static str, version: RoomVersion) -> Result<Room> {
    let wanted = json!({
        "room_version": version, "preset": "public_chat", "room_alias_name": name, "topic": name,
    });
    let text = |answer: Value, field| answer[field].as_str().map(str::to_owned).context(field);
    let id = text(admin.call("POST", "/createRoom", Some(&wanted))?, "room_id")?;
    let path = format!("/rooms/{id}/state/m.room.member/@mallory:far.test");
    let ban = text(admin.call("PUT", &path, Some(&json!({"membership": "ban"})))?, "event_id")?;
    Ok(Room { name, id, ban })
}

fn new_key() -> Result<SigningKey> {
    Ok(SigningKey::from_seed(&format!("127.0.0.1:{}", free_port()?), "lab", rand::random()))
}
