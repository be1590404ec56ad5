//! The roomstate side: a contact and two witnesses, and a newcomer that joins through them.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use roomstate_federation::escape;
use roomstate_node::join::{JoinStatus, Stage};
use serde_json::{Value, json};

use super::client::Visit;
use super::course::{Course, State, check};
use super::processor::{Meter, load};
use super::results::Heat;
use crate::interop::synapse::ClientListener;
use crate::loopback::{Resident, eventually};

const PATIENCE: Duration = Duration::from_secs(3600);

/// Three replicas that have just started, so that no newcomer has warmed their caches.
pub struct Residents<'a> {
    course: &'a Course<'a>,
    servers: Vec<Resident>,
    /// The generated room's, and a member for each of them.
    pub state: State,
}

impl<'a> Residents<'a> {
    pub fn start(course: &'a Course) -> Result<Self> {
        let keys = [course.new_key()?, course.new_key()?, course.new_key()?];
        let mut this = Self { course, servers: Vec::new(), state: course.state.clone() };
        for key in &keys {
            let others = keys.iter().map(|it| it.server()).filter(|&it| it != key.server());
            let peers = format!("replicas={}", Vec::from_iter(others).join(","));
            this.servers.push(course.start_resident(key.clone(), peers)?);
        }
        for server in &this.servers {
            let join = json!({"user_id": server.user("resident"), "membership": "join"});
            let sent = server.post(&format!("/{}/membership", course.room_id()), join)?;
            this.state.insert(text(&sent["event_id"])?);
        }
        for server in &this.servers {
            eventually("the residents agree", || {
                let entries = &server.current(course.room_id())?["entries"];
                ensure!(*entries == this.state.len(), "one has {entries} entries");
                Ok(())
            })?;
        }
        Ok(this)
    }

    pub fn contact(&self) -> &str {
        self.servers[0].name()
    }

    pub fn names(&self) -> Vec<String> {
        self.servers.iter().map(|server| server.name().into()).collect()
    }

    /// All three count as "the resident", since the work of a join is spread over them.
    pub fn processes(&self) -> Vec<u32> {
        self.servers.iter().filter_map(Resident::process_id).collect()
    }

    /// Two newcomers get the whole state, one after the other, and the first goes on to stage 3.
    /// Its clock stands still meanwhile.
    pub fn admit_roomstate(&mut self) -> Result<[Heat; 2]> {
        let (newcomer, mut first) = self.admit()?;
        let (other, next) = self.admit()?;
        self.discard(other);

        let meter = self.start_meter(&newcomer)?;
        join(self.course, &newcomer, self.contact(), Stage::Resident)?;
        first.stage_3 = Some(first.whole_state + meter.read());
        let room_id = self.course.room_id();
        eventually("the newcomer has it all", || check(&newcomer.state(room_id)?, &self.state))?;
        self.discard(newcomer);
        Ok([first, next])
    }

    /// The memberships of the state.
    pub fn members(&self) -> State {
        &self.state - &self.course.settings
    }

    /// A newcomer's user visits the room from a Matrix client.
    pub fn admit_client(&self) -> Result<Visit> {
        let listener = ClientListener::new()?;
        let newcomer = self.start_newcomer(&listener.settings())?;
        let (user, place) = (listener.register("ada")?, (self.course.room_id(), self.contact()));
        self.start_meter(&newcomer)?;
        let visit = Visit::make("roomstate through roomstate", &user, place, &mut self.members());
        self.discard(newcomer);
        visit
    }

    fn start_newcomer(&self, settings: &[String]) -> Result<Resident> {
        let witnesses = [format!("witnesses.servers={}", self.names()[1..].join(","))];
        self.course.start(self.course.new_key()?, &[&witnesses, settings].concat())
    }

    fn admit(&mut self) -> Result<(Resident, Heat)> {
        let newcomer = self.start_newcomer(&[])?;
        let meter = self.start_meter(&newcomer)?;
        let (took, status) = join(self.course, &newcomer, self.contact(), Stage::Verified)?;
        join(self.course, &newcomer, self.contact(), Stage::WholeState)?;
        let whole_state = meter.read();
        ensure!(status.basis == "witnesses", "the join rests on {}", status.basis);
        check(&self.state_at_join(&newcomer)?, &self.state)?;
        self.state.insert(status.event_id.to_string());
        let (join_s, entries) = (took.as_secs_f64(), self.state.len());
        Ok((newcomer, Heat { join_s, whole_state, stage_3: None, entries, load: load() }))
    }

    fn start_meter(&self, newcomer: &Resident) -> Result<Meter> {
        Meter::start_at_rest(&self.processes(), newcomer.process_id().as_slice())
    }

    fn state_at_join(&self, newcomer: &Resident) -> Result<State> {
        let (mut state, mut from) = (State::new(), String::new());
        loop {
            let (room_id, range) = (self.course.room_id(), escape(&from).to_string());
            let path = format!("/_roomstate/v1/rooms/{room_id}/join/state?from={range}");
            let page: Value = serde_json::from_str(&newcomer.text("GET", &path, "")?)?;
            for entry in page["entries"].as_array().context("no entries")? {
                ensure!(entry["event"].is_object(), "an entry came without its event");
                state.insert(text(&entry["event_id"])?);
            }
            let Some(next) = page["next"].as_str() else { return Ok(state) };
            from = next.into();
        }
    }

    /// Ends a server and frees its disk. Its log stays.
    fn discard(&self, server: Resident) {
        let data = Resident::folder_of(self.course.folder, server.name());
        drop(server);
        let _ = fs::remove_dir_all(data);
    }
}

impl Drop for Residents<'_> {
    fn drop(&mut self) {
        std::mem::take(&mut self.servers).into_iter().for_each(|server| self.discard(server));
    }
}

/// Also says how long that took.
pub fn join(
    course: &Course,
    newcomer: &Resident,
    via: &str,
    until: Stage,
) -> Result<(Duration, JoinStatus)> {
    let path = format!("/_roomstate/v1/rooms/{}/join", course.room_id());
    let request = json!({"via": [via], "until": until}).to_string();
    let start = Instant::now();
    let statuses = newcomer.text_within(PATIENCE, "POST", &path, &request)?;
    let took = start.elapsed();
    let last: JoinStatus =
        roomstate_event::json::from_str(statuses.lines().last().unwrap_or_default())?;
    ensure!(last.stage == until && last.error.is_none(), "the join ended with {last:?}");
    Ok((took, last))
}

fn text(value: &Value) -> Result<String> {
    value.as_str().map(Into::into).context("no event ID")
}
