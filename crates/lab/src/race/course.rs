//! What all heats share: the room, its right state, and a notary for its servers' keys.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use roomstate_event::SigningKey;
use roomstate_federation::{KeyDocument, now_ms};
use roomstate_room::Room;
use roomstate_testkit::generate::{GeneratedRoom, Manifest, Recipe, Shape, generate};

use super::Args;
use crate::loopback::{Embedded, Resident, copy_folder, free_port, roomstate_binary};

const HARBOR_MEMBERS: f64 = 600_000.0;
const WEEK_MS: i64 = 7 * 86_400_000;

/// The IDs of a state's events.
pub type State = BTreeSet<String>;

pub struct Course<'a> {
    pub args: &'a Args,
    pub members: usize,
    pub manifest: Manifest,
    /// After the last generated event.
    pub state: State,
    /// Those of its entries that are no memberships.
    pub settings: State,
    pub notary: Embedded,
    pub folder: &'a Path,
}

impl<'a> Course<'a> {
    /// Generates #open-harbor at this size, with its forks and its healed partition.
    pub fn lay(args: &'a Args, members: usize, folder: &'a Path) -> Result<Self> {
        let scale = members as f64 / HARBOR_MEMBERS;
        let harbor = Recipe::new(Shape::Harbor, args.room_version, scale, args.seed);
        let state_events = ((members as f64 * args.churn) as usize).max(120);
        let GeneratedRoom { events, manifest, servers, .. } =
            generate(&Recipe { members, state_events, ..harbor })?;

        let (mut state, mut settings) = (State::new(), State::new());
        roomstate_node::preload(&folder.join("stock"), servers.keys(), |log| {
            let mut room = Room::create(events[0].clone(), log)?;
            for event in &events {
                room.insert(event)?;
            }
            let current = room.state_after(&room.heads())?;
            state.extend(room.state_ids(current).iter().map(ToString::to_string));
            settings
                .extend(room.state_ids_without_members(current).iter().map(ToString::to_string));
            Ok(room)
        })?;

        let name = format!("127.0.0.1:{}", free_port()?);
        let notary = Embedded::start(&name, &folder.join("notary"), &[], |_, routes| routes)?;
        let course = Self { args, members, manifest, state, settings, notary, folder };
        servers.signing_keys().iter().try_for_each(|key| course.publish(key))?;
        Ok(course)
    }

    pub fn room_id(&self) -> &str {
        &self.manifest.room_id
    }

    /// A key for a roomstate server on a free port.
    pub fn new_key(&self) -> Result<SigningKey> {
        let name = format!("127.0.0.1:{}", free_port()?);
        Ok(SigningKey::from_seed(&name, "lab", rand::random()))
    }

    /// Starts a roomstate server that holds the room. The notary keeps its key when it is gone.
    pub fn start_resident(&self, key: SigningKey, setting: String) -> Result<Resident> {
        self.publish(&key)?;
        copy_folder(&self.folder.join("stock"), &Resident::folder_of(self.folder, key.server()))?;
        self.start(key, &[setting])
    }

    /// Starts a roomstate server that knows the notary.
    pub fn start(&self, key: SigningKey, settings: &[String]) -> Result<Resident> {
        let notaries = [format!("federation.notaries={}", self.notary.server().name())];
        let settings = [settings, &notaries].concat();
        Resident::start(&roomstate_binary(&self.args.roomstate)?, self.folder, key, &settings)
    }

    /// The generated servers do not exist, so the notary is handed what it would have fetched.
    fn publish(&self, key: &SigningKey) -> Result<()> {
        let document =
            KeyDocument::publishing(key, &[], now_ms() + WEEK_MS).context("a bad name")?;
        self.notary.server().keyring().restore(key.server(), document.json());
        Ok(())
    }
}

/// Fails unless a newcomer holds exactly the right state.
pub fn check(held: &State, right: &State) -> Result<()> {
    let (lacking, extra) = (right.difference(held).count(), held.difference(right).count());
    ensure!(held == right, "a wrong state: it lacks {lacking} events and has {extra} others");
    Ok(())
}
