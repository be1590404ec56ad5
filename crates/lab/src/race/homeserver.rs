//! The Synapse side: one process with default caches, on a PostgreSQL of its own.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use roomstate_event::SigningKey;
use serde_json::{Value, json};

use super::client::Visit;
use super::course::{Course, State, check};
use super::postgres::Postgres;
use super::processor::{Meter, load};
use super::results::Heat;
use crate::interop::synapse::{Account, Synapse, modules, trusting};

const PATIENCE: Duration = Duration::from_secs(3600);
const POLL: Duration = Duration::from_millis(100);

pub struct Homeserver<'a> {
    course: &'a Course<'a>,
    pub user: Account,
    // Dropped first, so that it does not outlive its database.
    synapse: Synapse,
    database: Postgres,
}

impl<'a> Homeserver<'a> {
    /// Starts a Synapse that talks to the `known` servers and the notary alone. So it never looks
    /// the generated servers up, and a resident is spared passing a join on to all of them.
    pub fn start(
        course: &'a Course,
        port: u16,
        known: &[String],
        module: Option<Value>,
    ) -> Result<Self> {
        let python = course.args.python.as_ref().context("--python is needed")?;
        let folder = course.folder.join(format!("synapse-{port}"));
        let log = folder.with_extension("postgres.log");
        let database = Postgres::start(course.args.postgres.as_deref(), &log)?;
        let key = course.notary.server().client().signing_key();
        let mut settings = trusting(key);
        settings["database"] = database.synapse_settings();
        settings["federation"] = json!({});
        // Neither is part of a join, and both would keep it busy for minutes after one.
        settings["stats"] = json!({"enabled": false});
        settings["update_user_directory_from_worker"] = "nobody".into();
        settings["federation_domain_whitelist"] =
            known.iter().map(String::as_str).chain([key.server()]).collect();
        if let Some(config) = module {
            settings["modules"] = modules(config);
        }
        let own_key = SigningKey::from_seed(&format!("127.0.0.1:{port}"), "lab", rand::random());
        let synapse = Synapse::start(python, &folder, own_key, settings)?;
        let this = Self { course, user: synapse.register("sam")?, synapse, database };
        this.wait_until_empty("background_updates")?;
        Ok(this)
    }

    pub fn name(&self) -> &str {
        self.synapse.name()
    }

    pub fn processes(&self) -> [u32; 2] {
        [self.synapse.process_id(), self.database.process_id()]
    }

    /// Joins, waits for the whole state, and checks it against `state` with the join added.
    pub fn join(&self, via: &str, residents: &[u32], state: &mut State) -> Result<Heat> {
        let meter = Meter::start_at_rest(residents, &self.processes())?;
        let path = format!("/join/{}?via={via}", self.course.room_id());
        self.user.call("POST", &path, Some(&json!({})))?;
        let join_s = meter.read().seconds;
        self.wait_until_empty("partial_state_rooms")?;
        let whole_state = meter.read();

        state.extend(self.database.rows("SELECT event_id FROM local_current_membership")?);
        let held = self.database.rows("SELECT event_id FROM current_state_events")?;
        check(&held.into_iter().collect(), state)?;
        Ok(Heat { join_s, whole_state, stage_3: None, entries: state.len(), load: load() })
    }

    /// Has its user's client visit the room, and prints how long that took.
    pub fn visit(&self, heat: &'static str, via: &str, members: &mut State) -> Result<()> {
        let visit = Visit::make(heat, &self.user, (self.course.room_id(), via), members)?;
        visit.print(self.course.args.json);
        self.wait_until_empty("partial_state_rooms")
    }

    /// Does the housekeeping that would otherwise be counted against the next join.
    pub fn become_resident(&self) -> Result<()> {
        self.database.rows("VACUUM ANALYZE")?;
        self.database.rows("CHECKPOINT").map(drop)
    }

    /// Looks at most a hundredth of the time late, but for `POLL`.
    fn wait_until_empty(&self, table: &str) -> Result<()> {
        let start = Instant::now();
        while !self.database.rows(&format!("SELECT 1 FROM {table} LIMIT 1"))?.is_empty() {
            ensure!(start.elapsed() < PATIENCE, "Synapse's {table} is still not empty");
            sleep(POLL.max(start.elapsed() / 100));
        }
        Ok(())
    }
}
