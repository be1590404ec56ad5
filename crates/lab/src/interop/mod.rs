//! `roomstate-lab interop`: real Synapse and roomstate processes in one room, on loopback.

pub(crate) mod synapse;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roomstate_event::{RoomVersion, SigningKey};
use serde_json::json;

use self::synapse::{Notary, Synapse};
use crate::loopback::{Resident, eventually, free_port, roomstate_binary};

/// Arguments of `roomstate-lab interop`.
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The interpreter of a virtual environment with tools/synapse/requirements.txt installed.
    #[arg(long)]
    python: PathBuf,
    /// The `roomstate` program. By default, the one beside this program.
    #[arg(long)]
    roomstate: Option<PathBuf>,
    /// Membership changes in each room before Synapse joins it.
    #[arg(long, default_value_t = 60)]
    changes: usize,
    /// Decides the keys and the rooms' histories.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// One JSON object for each step.
    #[arg(long)]
    json: bool,
}

/// Runs the scenario in every room version. After a failure, the servers' logs are kept.
pub fn run(args: Args) -> Result<ExitCode> {
    let binary = roomstate_binary(&args.roomstate)?;
    ensure!(args.python.exists(), "{} is missing", args.python.display());
    let folder = tempfile::tempdir()?;
    let random = ChaCha8Rng::seed_from_u64(args.seed);
    let mut lab = Lab { args: &args, binary: &binary, folder: folder.path(), random };
    let Err(error) = lab.synapse_joins_through_us() else { return Ok(ExitCode::SUCCESS) };
    eprintln!("failed: {error:#}\nthe logs are in {}", folder.keep().display());
    Ok(ExitCode::FAILURE)
}

struct Lab<'a> {
    args: &'a Args,
    binary: &'a Path,
    folder: &'a Path,
    random: ChaCha8Rng,
}

impl Lab<'_> {
    /// The rooms live on `host` and `other`. A third server has a member in each and then
    /// vanishes, so that its key can only come from a notary.
    fn synapse_joins_through_us(&mut self) -> Result<()> {
        let [host, other, vanishing] = [self.key()?, self.key()?, self.key()?];
        let of_host = [format!("peers={}", host.server())];
        let host =
            self.start(host, &[format!("peers={},{}", other.server(), vanishing.server())])?;
        let (other, vanishing) = (self.start(other, &of_host)?, self.start(vanishing, &of_host)?);
        let mut rooms = Vec::new();
        for version in RoomVersion::ALL {
            rooms.push((version, self.populate(version, &host, [&other, &vanishing])?));
        }
        drop(vanishing);

        let keys = json!({host.key.key_id(): host.key.verifying_key().to_string()});
        let notary = Notary { name: host.name(), keys };
        let synapse = Synapse::start(&self.args.python, &self.folder.join("synapse"), &notary)?;
        let key = self.key()?;
        let trusting = self.start(key, &[format!("federation.notaries={}", synapse.name)])?;
        for (version, room) in &rooms {
            self.step(*version, "Synapse joins, with us as its notary", || {
                let join = format!("/join/{room}?via={}", host.name());
                synapse.call("POST", &join, Some(&json!({})))?;
                agree(&synapse, &host, room)
            })?;
            self.step(*version, "events flow both ways", || {
                exchange(&synapse, &host, &other, room)
            })?;
            self.step(*version, "we resolve the room, with Synapse as our notary", || {
                trusting.text("POST", "/_roomstate/v1/import", &host.export(room)?)?;
                agree(&synapse, &trusting, room)
            })?;
        }
        Ok(())
    }

    /// A public room with some history, which returns once the host has all of it.
    fn populate(
        &mut self,
        version: RoomVersion,
        host: &Resident,
        guests: [&Resident; 2],
    ) -> Result<String> {
        let admin = host.user("admin");
        let created = host.post("", json!({"creator": admin, "room_version": version}))?;
        let room = created["room_id"].as_str().context("no room ID")?;
        let change = |server: &Resident, sender: &str, user: &str, membership: &str| {
            let change = json!({"sender": sender, "user_id": user, "membership": membership});
            server.post(&format!("/{room}/membership"), change)
        };
        for guest in guests {
            change(guest, &guest.user("guest"), &guest.user("guest"), "join")?;
        }
        for number in 0..self.args.changes {
            let server = [host, host, guests[0], guests[1]][self.random.random_range(0..4)];
            let user = server.user(&format!("user{number}"));
            change(server, &user, &user, "join")?;
            match self.random.random_range(0..10) {
                0 => change(server, &user, &user, "leave").map(drop)?,
                1 => change(host, &admin, &user, "ban").map(drop)?,
                2 => host.set_state(room, &admin, "m.room.topic", json!({"topic": user}))?,
                _ => {}
            }
        }
        for guest in guests {
            eventually("the roomstate servers agree", || {
                same(host.state(room)?, guest.state(room)?)
            })?;
        }
        Ok(room.into())
    }

    /// Runs and reports a step that returns the size of the state that all agree on.
    fn step(
        &self,
        version: RoomVersion,
        what: &str,
        step: impl FnOnce() -> Result<usize>,
    ) -> Result<()> {
        let (start, version) = (Instant::now(), version.as_str());
        let entries = step().with_context(|| format!("version {version}: {what}"))?;
        let ms = start.elapsed().as_millis() as u64;
        if self.args.json {
            println!(
                "{}",
                json!({"room_version": version, "step": what, "entries": entries, "ms": ms})
            );
        } else {
            println!("version {version}: {what}: the same {entries} entries, after {ms} ms");
        }
        Ok(())
    }

    fn key(&mut self) -> Result<SigningKey> {
        Ok(SigningKey::from_seed(
            &format!("127.0.0.1:{}", free_port()?),
            "lab",
            self.random.random(),
        ))
    }

    fn start(&self, key: SigningKey, settings: &[String]) -> Result<Resident> {
        Resident::start(self.binary, self.folder, key, settings)
    }
}

/// Each side changes the state. `other` has not met Synapse yet, so `host` has to pass it on.
fn exchange(synapse: &Synapse, host: &Resident, other: &Resident, room: &str) -> Result<usize> {
    let late = other.user("late");
    other.post(&format!("/{room}/membership"), json!({"user_id": late, "membership": "join"}))?;
    agree(synapse, other, room)?;
    synapse.call(
        "PUT",
        &format!("/rooms/{room}/send/m.room.message/{room}"),
        Some(&json!({"msgtype": "m.text", "body": "Hello"})),
    )?;
    let renamed = json!({"membership": "join", "displayname": "Sam"});
    synapse.call(
        "PUT",
        &format!("/rooms/{room}/state/m.room.member/{}", synapse.user),
        Some(&renamed),
    )?;
    host.set_state(room, &host.user("admin"), "m.room.name", json!({"name": "Both kinds"}))?;
    agree(synapse, host, room)?;
    agree(synapse, other, room)
}

/// Waits until Synapse's whole state is the resident's, and returns its size.
fn agree(synapse: &Synapse, resident: &Resident, room: &str) -> Result<usize> {
    eventually("Synapse and roomstate agree", || {
        let state = synapse.call("GET", &format!("/rooms/{room}/state"), None)?;
        let events = state.as_array().context("no state")?.iter();
        let theirs = events.filter_map(|event| Some(event["event_id"].as_str()?.into())).collect();
        same(theirs, resident.state(room)?)
    })
}

fn same(first: BTreeSet<String>, second: BTreeSet<String>) -> Result<usize> {
    let differing: Vec<_> = first.symmetric_difference(&second).collect();
    ensure!(differing.is_empty(), "the states differ in {differing:?}");
    Ok(first.len())
}
