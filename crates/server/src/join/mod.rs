//! The verified join. `docs/joining.md` has the whole picture.
//!
//! 1. `race` and `attempt`: a contact saves the join, and the state hash at it is verified.
//! 2. `whole_state`: every entry comes from many residents, checked against that hash.
//! 3. `settle`: all history is fetched and recomputed, and must give the same hash.
//!
//! Until then, `follow` gives the current state. Through a server without certificates, the join
//! is a `plain` one.

mod attempt;
mod follow;
mod history;
pub(crate) mod offer;
mod plain;
pub mod protocol;
mod race;
pub(crate) mod resident;
mod settle;
mod state_file;
mod status;
mod trail;
mod turns;
mod whole_state;

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roomstate_certificate::{Conviction, Finding, RoomRef, Signed};
use roomstate_event::{Pdu, RoomVersion, base64, server_of};
use roomstate_federation::{HostPort, MatrixError};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

pub(crate) use self::follow::Followed;
pub(crate) use self::state_file::StateFile;
pub use self::status::{JoinRequest, JoinStatus, Stage};
pub(crate) use self::trail::Trail;
use crate::overview::JoinOverview;
use crate::{Records, Server, errors};

/// Joins that have passed stage 1, by room ID.
const SHELF: &str = "joins";
const MAX_CONTACTS: usize = 16;
const MAX_JOINS: usize = 1024;
/// Chunks of state that may be waiting to be made, for all newcomers together.
const MAX_UPLOADS: usize = 32;
/// Stage 3 begins beside stage 2 once that has taken this long, or got nothing for a `STALL`.
const HEAD_START: Duration = Duration::from_secs(120);
const STALL: Duration = Duration::from_secs(10);
/// How long stages 2 and 3 rest after a failure that may pass.
const SETBACK: Duration = Duration::from_secs(2);

/// This server's joins, under way or done.
pub(crate) struct Joins {
    by_room: Mutex<BTreeMap<String, Arc<Join>>>,
    uploads: Semaphore,
}

/// One join.
pub(crate) struct Join {
    room_id: String,
    began: Instant,
    /// Empty until stage 1 has passed.
    progress: watch::Sender<Option<Result<Saved, MatrixError>>>,
    /// The entries of stage 2, for as long as there is no room to ask instead.
    state: Mutex<Option<Arc<StateFile>>>,
    replaced: CancellationToken,
}

/// What survives a restart.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Saved {
    status: JoinStatus,
    until: Stage,
    room_version: u8,
    /// The signed join and the signed create event, as JSON.
    join: String,
    create: String,
    /// The statement that stage 1 rests on, in base64, unless it rests on `history`.
    anchor: Option<String>,
    /// Servers that hold the room: those that were only named first, and our contacts last.
    residents: Vec<String>,
}

/// What stage 1 has established, parsed again.
struct Verified {
    finding: Finding,
    join: Pdu,
    create: Pdu,
    residents: Vec<String>,
}

impl Default for Joins {
    fn default() -> Self {
        Self { by_room: Mutex::default(), uploads: Semaphore::new(MAX_UPLOADS) }
    }
}

impl Joins {
    pub fn get(&self, room_id: &str) -> Result<Arc<Join>, MatrixError> {
        self.by_room
            .lock()
            .get(room_id)
            .cloned()
            .ok_or_else(|| MatrixError::not_found("this server has not joined that room"))
    }

    /// Whether a join of the room may have been taken already, although the room is not held yet.
    pub fn is_beginning(&self, room_id: &str) -> bool {
        self.get(room_id).is_ok_and(|join| join.status().is_none_or(|it| it.is_unverified()))
    }

    pub fn all(&self) -> Vec<Arc<Join>> {
        self.by_room.lock().values().cloned().collect()
    }
}

impl Server {
    /// Joins a room. Returns once stage 1 has passed or failed; the rest goes on by itself, also
    /// after a restart. The stream gives each new status until the join has gone as far as asked.
    ///
    /// Asking again for a room gives the join that is there, and takes it further if need be.
    /// Only an unverified one is made anew, if the contact that took it is no longer named.
    pub async fn join(
        self: &Arc<Self>,
        room_id: &str,
        request: JoinRequest,
    ) -> Result<impl futures::Stream<Item = JoinStatus> + use<>, MatrixError> {
        let until = request.until;
        let user = request.user.clone().unwrap_or_else(|| format!("@roomstate:{}", self.name()));
        let join = self.find_or_begin(room_id, &user, request)?;
        let mut progress = join.progress.subscribe();
        let outcome =
            progress.wait_for(Option::is_some).await.map_err(MatrixError::internal)?.clone();
        let saved = outcome.ok_or_else(|| MatrixError::internal("the join has no outcome"))??;
        if saved.status.user != user {
            return Err(MatrixError::invalid_param(format!(
                "{} is joining that room; others can join once this server is a resident",
                saved.status.user
            )));
        }
        if saved.until < until {
            join.save(self, |saved| saved.until = until).await?;
        }
        Ok(status::follow(saved.status, progress, until))
    }

    /// For a server that is about to leave for good. Nobody can check its join without its key.
    pub async fn leave_key_behind(&self, room_id: &str) {
        let Some(saved) = self.joins.get(room_id).ok().and_then(|join| join.saved()) else {
            return;
        };
        let settings = self.settings();
        let mut keepers =
            [&settings.federation.notaries[..], &settings.witnesses.servers, &saved.residents]
                .concat();
        keepers.sort_unstable();
        keepers.dedup();
        self.keyring().leave_own_key_with(&keepers).await;
    }

    /// Takes up the joins that a restart has interrupted.
    pub(crate) fn resume_joins(self: &Arc<Self>) -> Result<(), MatrixError> {
        for saved in stored_joins(self.records())? {
            let join = Join::new(&saved.status.room_id);
            join.progress.send_replace(Some(Ok(saved)));
            self.joins.by_room.lock().insert(join.room_id.clone(), join.clone());
            self.spawn(join.carry_on(self.clone()));
        }
        Ok(())
    }

    /// A fraud proof overrules any number of signatures, also those that a join has relied on.
    ///
    /// Mostly it refutes an earlier seal, and not the very statement of stage 1. One convicted
    /// witness may have been right there, so it takes all of them to leave the join with no basis.
    pub(crate) async fn reconsider_joins(&self, conviction: &Conviction) {
        for join in self.joins.all() {
            let Some(Saved { status, anchor: Some(anchor), .. }) = join.saved() else { continue };
            let anchor = base64::decode(&anchor).and_then(|it| Signed::from_bytes(&it).ok());
            let finding = if anchor.is_some_and(|it| conviction.statements() == [it.statement]) {
                format!("the fraud proof against {} refutes stage 1", conviction.server())
            } else if status.witnesses.iter().all(|name| self.witnessing.convictions.names(name)) {
                "there is a fraud proof against every witness of stage 1".into()
            } else {
                continue;
            };
            if status.stage < Stage::Resident && status.error.is_none() {
                join.contradict(self, finding).await;
            }
        }
    }

    fn find_or_begin(
        self: &Arc<Self>,
        room_id: &str,
        user: &str,
        request: JoinRequest,
    ) -> Result<Arc<Join>, MatrixError> {
        if !user.starts_with('@') || server_of(user) != Some(self.name()) {
            return Err(MatrixError::invalid_param(format!(
                "the user must be of the form @name:{}",
                self.name()
            )));
        }
        let mut joins = self.joins.by_room.lock();
        let earlier = joins.get(room_id).cloned();
        if let Some(join) = earlier.as_ref().filter(|join| !join.gives_way_to(&request)) {
            return Ok(join.clone());
        }
        if earlier.is_none() && self.rooms.get(room_id).is_some() {
            return Err(MatrixError::invalid_param(
                "this server holds that room already: change the user's membership instead",
            ));
        }
        let is_contact = |name: &String| HostPort::parse(name).is_some() && name != self.name();
        if !(1..=MAX_CONTACTS).contains(&request.via.len()) || !request.via.iter().all(is_contact) {
            return Err(MatrixError::invalid_param(format!(
                "`via` must name 1 to {MAX_CONTACTS} other servers"
            )));
        }
        if joins.values().filter(|join| join.saved().is_none()).count() >= MAX_JOINS {
            return Err(errors::overloaded("too many joins are under way"));
        }
        let join = Join::new(room_id);
        joins.insert(room_id.to_owned(), join.clone());
        self.spawn(join.clone().run(self.clone(), user.to_owned(), request, earlier));
        Ok(join)
    }
}

impl Join {
    fn new(room_id: &str) -> Arc<Self> {
        Arc::new(Self {
            room_id: room_id.to_owned(),
            began: Instant::now(),
            progress: watch::Sender::new(None),
            state: Mutex::new(None),
            replaced: CancellationToken::new(),
        })
    }

    /// Where the join stands, once stage 1 has passed.
    pub fn status(&self) -> Option<JoinStatus> {
        self.saved().map(|saved| saved.status)
    }

    /// The same, in brief.
    pub fn overview(&self) -> JoinOverview {
        let status = self.status().map(JoinStatus::without_evidence);
        JoinOverview { room_id: self.room_id.clone(), status }
    }

    /// The whole state at the join, once stage 2 has passed and until stage 3 has.
    pub fn whole_state(&self) -> Option<Arc<StateFile>> {
        self.state
            .lock()
            .clone()
            .filter(|_| self.status().is_some_and(|status| status.error.is_none()))
    }

    /// Any contact can pose as a Matrix server, take the join, and never deliver its history.
    fn gives_way_to(&self, request: &JoinRequest) -> bool {
        self.status().is_some_and(|status| {
            status.stage == Stage::Unverified
                && !request.via.is_empty()
                && !request.via.contains(&status.sender)
        })
    }

    /// The `earlier` join goes on until this one has passed stage 1, and stays if it does not.
    async fn run(
        self: Arc<Self>,
        server: Arc<Server>,
        user: String,
        request: JoinRequest,
        earlier: Option<Arc<Self>>,
    ) {
        let verified = async {
            let may_be_plain = server.settings().federation.plain_joins;
            let mut saved = match race::run(&server, &self.room_id, &user, &request).await {
                Err(error) if may_be_plain && plain::is_called_for(&error) => {
                    plain::begin(&server, &self.room_id, &user, &request).await
                }
                outcome => outcome,
            }?;
            saved.status.elapsed_ms = self.began.elapsed().as_millis() as u64;
            server.close_invites(&self.room_id, &user).await?;
            if let Some(earlier) = &earlier {
                earlier.update(|it| it.status.error = Some("the join has been made anew".into()));
                earlier.replaced.cancel();
            }
            store(&server, &saved).await.map(|()| saved)
        };
        let outcome = verified.await;
        match &outcome {
            Ok(Saved { status, .. }) => tracing::info!(
                room = self.room_id,
                sender = status.sender,
                basis = status.basis,
                stage = ?status.stage,
                status.elapsed_ms,
                "joined"
            ),
            Err(error) => {
                tracing::warn!(room = self.room_id, %error, "cannot join");
                let mut joins = server.joins.by_room.lock();
                joins.remove(&self.room_id);
                joins.extend(earlier.map(|earlier| (self.room_id.clone(), earlier)));
            }
        }
        self.progress.send_replace(Some(outcome));
        self.carry_on(server).await;
    }

    async fn carry_on(self: Arc<Self>, server: Arc<Server>) {
        let goes_on = |it: &Saved| it.status.error.is_none() && it.status.stage < Stage::Resident;
        while let Some(saved) = self.saved().filter(goes_on)
            && let Err(error) = self.later_stages(&server, &saved).await
        {
            // Such as a disk that is full for a while. What has been fetched is not lost.
            if error.retry_after().is_some() {
                tracing::warn!(room = self.room_id, %error, "the join is held up");
                *self.state.lock() = None;
                sleep(SETBACK).await;
                continue;
            }
            // Stopping cancels work, and `roomstate join` stops as soon as it has seen the last stage.
            if !server.stop().is_requested() {
                tracing::error!(room = self.room_id, %error, "the join cannot go on; a restart takes it up again");
            }
            self.update(|saved| saved.status.error = Some(error.message));
        }
    }

    async fn later_stages(&self, server: &Arc<Server>, saved: &Saved) -> Result<(), MatrixError> {
        if saved.status.stage == Stage::Unverified {
            let finishing = plain::finish(server, self, saved);
            return self.replaced.run_until_cancelled(finishing).await.unwrap_or(Ok(()));
        }
        let verified =
            saved.parse().ok_or_else(|| MatrixError::internal("the saved join is unusable"))?;
        self.wanted(Stage::WholeState).await?;
        let stage_2 = async {
            let state = whole_state::fetch(server, self, &verified).await?;
            *self.state.lock() = Some(state);
            self.reach(server, Stage::WholeState).await?;
            std::future::pending().await
        };
        let stage_3 = async {
            self.give_stage_2_a_head_start().await;
            self.wanted(Stage::Resident).await?;
            settle::run(server, self, &verified).await
        };
        let is_right = tokio::select! { failed = stage_2 => failed, settled = stage_3 => settled }?;
        // Nothing comes back for the file once the last stage is saved. Readers still have it open.
        let path = server.folder().state_file(&self.room_id);
        errors::blocking(move || {
            roomstate_store::remove_if_there(&path).map_err(errors::unavailable)
        })
        .await?;
        if is_right {
            self.reach(server, Stage::Resident).await?;
        }
        *self.state.lock() = None;
        Ok(())
    }

    /// Only liars have the chunks of a false state. If stage 3 waited for all of stage 2, they
    /// could keep it from ever showing them up.
    async fn give_stage_2_a_head_start(&self) {
        let (mut progress, end) = (self.progress.subscribe(), Instant::now() + HEAD_START);
        let (mut fetched, mut stalled_at) = (0, Instant::now() + STALL);
        while let Some(status) = self.status().filter(|status| status.stage < Stage::WholeState) {
            if status.entries_fetched > fetched {
                (fetched, stalled_at) = (status.entries_fetched, Instant::now() + STALL);
            }
            if timeout_at(stalled_at.min(end), progress.changed()).await.is_err() {
                return;
            }
        }
    }

    async fn wanted(&self, stage: Stage) -> Result<(), MatrixError> {
        let is_wanted = |progress: &Option<Result<Saved, _>>| matches!(progress, Some(Ok(saved)) if saved.until >= stage);
        self.progress.subscribe().wait_for(is_wanted).await.map(drop).map_err(MatrixError::internal)
    }

    async fn reach(&self, server: &Server, stage: Stage) -> Result<(), MatrixError> {
        tracing::info!(room = self.room_id, ?stage, "the join has reached its next stage");
        self.save(server, |saved| saved.status.stage = saved.status.stage.max(stage)).await
    }

    /// Stage 1 was wrong. The certificate stays in the status, as evidence.
    async fn contradict(&self, server: &Server, finding: String) {
        tracing::error!(
            room = self.room_id,
            finding,
            "THE VERIFIED JOIN WAS WRONG: too many witnesses lied, or keys were forged"
        );
        let _ = self.save(server, |saved| saved.status.error = Some(finding)).await;
    }

    fn saved(&self) -> Option<Saved> {
        self.progress.borrow().clone()?.ok()
    }

    /// Changes the status in memory alone, which is enough for progress.
    fn update(&self, change: impl FnOnce(&mut Saved)) {
        self.progress.send_modify(|progress| {
            if let Some(Ok(saved)) = progress {
                change(saved);
                saved.status.elapsed_ms = self.began.elapsed().as_millis() as u64;
            }
        });
    }

    /// Changes the status, and then stores it. If a crash comes between, the work is done again.
    async fn save(
        &self,
        server: &Server,
        change: impl FnOnce(&mut Saved),
    ) -> Result<(), MatrixError> {
        self.update(change);
        match self.saved() {
            Some(saved) => store(server, &saved).await,
            None => Ok(()),
        }
    }
}

/// The rooms whose history a join is still fetching. They have yet to catch up, whether or not this
/// server has peers, and since that may never end, they do not keep it from being ready.
pub(crate) fn unfinished_rooms(records: &Records) -> Result<HashSet<String>, MatrixError> {
    let mut joins = stored_joins(records)?;
    joins.retain(|it| it.until == Stage::Resident && it.status.stage < Stage::Resident);
    Ok(joins.into_iter().map(|it| it.status.room_id).collect())
}

fn stored_joins(records: &Records) -> Result<Vec<Saved>, MatrixError> {
    let mut stored = Vec::new();
    records.transact(|it| it.each(SHELF, |_, json| stored.extend(serde_json::from_slice(json))))?;
    Ok(stored)
}

async fn store(server: &Server, saved: &Saved) -> Result<(), MatrixError> {
    let (room_id, json) =
        (saved.status.room_id.clone(), serde_json::to_vec(saved).map_err(MatrixError::internal)?);
    server.records().run(move |records| records.put(SHELF, room_id.as_bytes(), &json)).await
}

impl Saved {
    fn parse(&self) -> Option<Verified> {
        let parse = |json: &str| {
            Pdu::parse(json.as_bytes(), RoomVersion::from_number(self.room_version)?).ok()
        };
        let (join, create) = (parse(&self.join)?, parse(&self.create)?);
        let finding = Finding {
            room: RoomRef::of(&create),
            at: roomstate_certificate::At::Event(join.id()),
            accepted: true,
            state_hash: self.status.state_hash.parse().ok()?,
            entries: self.status.entries,
        };
        Some(Verified { finding, join, create, residents: self.residents.clone() })
    }
}
