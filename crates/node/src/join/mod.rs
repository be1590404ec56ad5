//! The verified join. `docs/protocol/joining.md` has the whole picture.
//!
//! 1. `newcomer`: a contact saves the join, and the state hash at it is verified.
//! 2. `whole_state`: every entry comes from many residents, and is checked against that hash.
//! 3. `residency`: all history is fetched and recomputed, and must give the same hash.
//!
//! `stages` takes a join through them, and `upkeep` looks after it meanwhile and afterwards. Until
//! stage 3 has passed, the server takes part by its `membership`. `cross_check` keeps watch on the
//! room's notaries, if they are its witnesses. `resident` is the contact's side.

mod automatic;
mod clearing;
pub mod client;
mod cross_check;
mod erasure;
mod error;
mod feeders;
mod goal;
mod history;
mod history_memory;
mod membership;
mod newcomer;
mod next_step;
mod parts;
mod pending;
mod progress;
mod proven_parents;
mod refusals;
mod residency;
pub mod resident;
mod returning;
mod saved;
mod second_disk;
mod stages;
mod stalls;
mod stand_in;
mod standing;
mod state_file;
mod status;
mod unwitnessed;
mod upkeep;
mod verified;
mod whole_state;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::Stream;
use parking_lot::Mutex;
use roomstate_certificate::At;
use roomstate_event::{RoomId, ServerName, is_user_of, json};
use roomstate_federation::{HostPort, MatrixError, now_ms};
use roomstate_protocol::Timers;
use roomstate_protocol::join::residency::Residence;
use roomstate_store::copied::Row;

pub use self::error::JoinError;
use self::goal::Goal;
pub use self::history_memory::HistoryMemory;
pub use self::parts::Parts;
pub use self::progress::Join;
pub use self::proven_parents::ProvenParents;
pub use self::residency::Residency;
pub use self::returning::LeftBehind;
pub use self::saved::{SavedJoin, unfinished_rooms};
pub use self::stages::{PlainJoin, PlainJoins};
pub use self::stalls::Stalls;
pub(crate) use self::state_file::StateFile;
pub use self::status::{ComputedJoin, JoinRequest, JoinStatus, Stage, Withdrawal};
pub(crate) use self::upkeep::loss_of_membership;
pub use self::upkeep::require_join_holds;
pub use self::verified::{SealedJoin, VerifiedJoin};
use crate::member::{Member, Members, Successor};
use crate::rooms::{Rooms, has_lost_its_place, remaining_without_us};
use crate::{JobError, LiveRoom, Priority, RoomHandle, Standing, errors};

/// How many servers a join may name.
pub const MAX_CONTACTS: usize = 16;
/// How many joins may be in stage 1 at once.
const MAX_JOINS: usize = 1024;

/// This server's joins, under way or done.
pub struct Joins {
    /// The joins whose history does not come.
    pub stalls: Stalls,
    parts: Parts,
    rooms: Rooms,
    members: Members,
    residency: Residency,
    by_room: Mutex<BTreeMap<RoomId, Arc<Join>>>,
    /// For the joins in stage 1.
    places: Arc<tokio::sync::Semaphore>,
    history_turn: tokio::sync::Mutex<()>,
    /// At a start, thousands of joins would otherwise take a thread each to look for erasures.
    erasures_turn: tokio::sync::Mutex<()>,
    /// A join is begun and is saved either before a deletion, or after it.
    deleting: tokio::sync::RwLock<()>,
    failed_auto_joins: Mutex<BTreeMap<String, String>>,
}

impl Joins {
    /// No join is known before [`resume`](Self::resume).
    pub fn new(parts: Parts, rooms: Rooms, members: Members, residency: Residency) -> Self {
        let (by_room, history_turn, deleting, failed_auto_joins) = Default::default();
        Self {
            stalls: Stalls::default(),
            parts,
            rooms,
            members,
            residency,
            by_room,
            places: Arc::new(tokio::sync::Semaphore::new(MAX_JOINS)),
            history_turn,
            erasures_turn: Default::default(),
            deleting,
            failed_auto_joins,
        }
    }

    /// The join of a room that is in force. A new one takes its place only once it has passed stage 1.
    pub fn get(&self, room_id: &RoomId) -> Result<Arc<Join>, JoinError> {
        self.latest(room_id).map(|it| it.in_force())
    }

    /// The last that was asked for, which may have no record yet.
    pub fn latest(&self, room_id: &RoomId) -> Result<Arc<Join>, JoinError> {
        self.by_room.lock().get(room_id).cloned().ok_or(JoinError::NotFound)
    }

    /// Every join in force, in the order of their room IDs.
    pub fn all(&self) -> Vec<Arc<Join>> {
        self.by_room.lock().values().map(Join::in_force).collect()
    }

    /// The entries of `auto_join` that have not passed stage 1, each with its last error.
    pub fn failed_auto_joins(&self) -> BTreeMap<String, String> {
        self.failed_auto_joins.lock().clone()
    }

    /// Whether a join of the room may have been taken already, although the room is not held yet.
    pub fn is_beginning(&self, room_id: &RoomId) -> bool {
        self.latest(room_id).is_ok_and(|join| join.status().is_none_or(|it| it.is_unverified()))
    }

    /// Whether a join of the room is verified, and on its way to making this server a resident.
    pub fn is_fetching(&self, room_id: &RoomId) -> bool {
        self.get(room_id).ok().and_then(|join| join.saved()).is_some_and(|saved| {
            let (until, status) = (saved.goal.until(), saved.status);
            until == Stage::Resident && status.stage < until && status.error.is_none()
        })
    }

    /// Joins a room, or takes its join further. Returns once stage 1 has passed or failed.
    /// The stream gives each new status until the join has gone as far as asked.
    pub async fn join(
        self: &Arc<Self>,
        plain: Arc<dyn PlainJoins>,
        room_id: &RoomId,
        request: JoinRequest,
    ) -> Result<impl Stream<Item = JoinStatus> + use<>, JoinError> {
        // A replica may be about to bring back a join that this disk has lost.
        self.residency.replicas.require_heard().await?;
        let wish = request.until;
        let user = request.user.clone().unwrap_or_else(|| format!("@roomstate:{}", self.name()));
        let via = request.via.iter().filter(|name| self.is_contact(name)).take(MAX_CONTACTS);
        let via = Vec::from_iter(via.cloned());
        let mut gives_up_others = false;
        if let Ok(join) = self.get(room_id)
            && is_user_of(self.name(), &user)
        {
            gives_up_others = wish == Some(Stage::Resident)
                && join.read(|it| it.goal.is_meant_as_member()) == Some(true);
            Self::note_request(&join, wish, &via).await?;
        }
        let (asked_ms, known) = (now_ms(), self.get(room_id).ok().and_then(|it| it.status()));
        let mut lapsed = self.lapsed_join(room_id, &user, &via, gives_up_others).await?;
        let mut checked = known.map(|it| it.event_id);
        let has_left = self.get(room_id).is_err() && self.left_room(room_id).await?.is_some();
        let (join, saved) = loop {
            let no_deletion = self.deleting.read().await;
            let out = (lapsed.clone(), has_left);
            let join = self.find_or_begin(plain.clone(), room_id, &user, request.clone(), out)?;
            drop(no_deletion);
            match join.stage_1().await {
                // That another user was refused says nothing about this one.
                Err(_) if join.user != user => {}
                // It has gone on with the event of an earlier request, and the user may be out since.
                Ok(saved)
                    if saved.events()?.0.origin_server_ts() < asked_ms
                        && checked.replace(saved.status.event_id) != checked =>
                {
                    lapsed = self.lapsed_join(room_id, &user, &via, gives_up_others).await?;
                }
                outcome => break (join, outcome?),
            }
        };
        if saved.status.stage == Stage::Resident {
            self.require_caught_up(room_id, &via).await?;
        }
        if saved.status.user != user {
            if let Some(advice) = saved.status.advice.as_ref().filter(|_| saved.status.stalled) {
                let reason = format!("this server's join of that room has stalled: {advice}");
                return Err(JobError::unavailable(reason).into());
            }
            if self.left_room(room_id).await?.is_some() {
                return Err(JobError::unavailable("this server is returning to the room").into());
            }
            return Err(JoinError::OtherUser { first: saved.status.user, further: user });
        }
        let until = Self::take_further(&join, &saved, wish).await?;
        Ok(join.statuses(saved.status, until, std::convert::identity))
    }

    /// Stores a repeated request's contacts, and its wish to be a resident. That is the way out for a member whose
    /// witnesses are of no use, so it comes before anything is asked of those.
    async fn note_request(
        join: &Join,
        wish: Option<Stage>,
        via: &[ServerName],
    ) -> Result<(), JobError> {
        let note = |saved: &mut SavedJoin| {
            let before = saved.goal;
            if wish == Some(Stage::Resident) {
                saved.goal = before.after_request(Stage::Resident);
            }
            saved.add_contacts(via) || saved.goal != before
        };
        match join.saved().is_some_and(|mut it| note(&mut it)) {
            true => join.save(|saved| _ = note(saved)).await,
            false => Ok(()),
        }
    }

    /// A join's status, with the servers that refuse this one the room although it has joined, and with its user's
    /// removal from a room in which others stay.
    pub async fn status_of(&self, join: &Join) -> Option<JoinStatus> {
        let mut status = self.stored_status_of(join)?;
        if let Some(member) = self.members.taking_part(&join.room_id)
            && status.withdrawn.is_none()
            && let Some(Ok((event, _))) = join.read(SavedJoin::events)
        {
            membership::note_user_s_removal(&member, &event, &mut status).await;
        }
        Some(status)
    }

    /// The same as far as it takes no request.
    pub fn stored_status_of(&self, join: &Join) -> Option<JoinStatus> {
        let mut status = join.status()?;
        if status.stage == Stage::Resident && status.withdrawn.is_none() {
            status.note_denials(&self.rooms.context().hearings.refusing(&join.room_id));
        }
        Some(status)
    }

    /// Takes a room's join further on behalf of another user, whatever has become of the first.
    pub async fn go_on(
        &self,
        room_id: &RoomId,
        until: Stage,
    ) -> Result<impl Stream<Item = JoinStatus> + use<>, JoinError> {
        let join = self.latest(room_id)?;
        let saved = join.stage_1().await?;
        Self::take_further(&join, &saved, Some(until)).await?;
        // A room that has been fetched reaches the last stage without its first user.
        let (rooms, room_id) = (self.rooms.clone(), room_id.clone());
        let overlook_removal = move |status: JoinStatus| {
            let is_fetched =
                rooms.get(&room_id).is_some_and(|it| it.summary().standing.is_serving());
            let is_out = status.may_be_reinstated() || status.withdrawn == Some(Withdrawal::Left);
            match is_fetched && is_out {
                true => JoinStatus { withdrawn: None, error: None, ..status },
                false => status,
            }
        };
        Ok(join.statuses(saved.status, until, overlook_removal))
    }

    /// Returns the stage that the request is to wait for.
    async fn take_further(
        join: &Join,
        saved: &SavedJoin,
        wish: Option<Stage>,
    ) -> Result<Stage, JoinError> {
        // Nobody waits for a recomputation that only checks on the notaries.
        let planned = if saved.rests_on_notaries() { Stage::Verified } else { saved.goal.until() };
        let residence = Residence::of(!saved.status.witnesses.is_empty(), saved.status.entries);
        let by_default = if residence == Residence::OnRequest { planned } else { Stage::Resident };
        let until = wish.unwrap_or(by_default);
        let raised = |mut goal: Goal| {
            if until == Stage::Resident {
                goal.reside_unasked();
            }
            wish.map_or(goal, |wish| goal.after_request(wish))
        };
        if raised(saved.goal) != saved.goal {
            join.save(|saved| saved.goal = raised(saved.goal)).await?;
        }
        Ok(until)
    }

    /// The room, if it goes on without this server as far as our copy knows, and no member answers for it.
    async fn left_room(&self, room_id: &RoomId) -> Result<Option<RoomHandle>, JobError> {
        let room = self.rooms.get(room_id).filter(|it| it.summary().standing.is_serving());
        let room = room.filter(|_| self.members.in_charge(room_id).is_none());
        let Some(room) = room else { return Ok(None) };
        let remaining = room.run(Priority::Join, remaining_without_us).await?;
        Ok((!remaining.is_empty()).then_some(room))
    }

    /// The stored join of a room, if a request must make a new one: this server is out of the room or has lost
    /// it, or the join is the user's, who is out. The join's status says so only later.
    /// A request that `gives_up_others` ends a stand-in's need of other servers, so their silence does not stop it.
    async fn lapsed_join(
        &self,
        room_id: &RoomId,
        user: &str,
        via: &[ServerName],
        gives_up_others: bool,
    ) -> Result<Option<Arc<Join>>, JoinError> {
        let Ok(join) = self.latest(room_id) else { return Ok(None) };
        let saved = join.saved().filter(|it| it.status.withdrawn.is_none());
        let Some(saved) = saved else { return Ok(None) };
        if saved.status.user != user {
            if self.members.in_charge(room_id).is_some_and(|it| it.ending().is_some()) {
                return Ok(Some(join));
            }
            let Some(room) = self.left_room(room_id).await? else { return Ok(None) };
            // Until our copy has the join, it is the copy that is out of date.
            let has_join = move |room: &mut LiveRoom| Ok(room.position(&saved.status.event_id));
            return Ok(room.run(Priority::Join, has_join).await?.map(|_| join));
        }
        let is_in = match (self.members.in_charge(room_id), self.rooms.get(room_id)) {
            (Some(member), _) => member.is_joined(user).await.map_err(JobError::from)?,
            (None, Some(room)) if saved.status.stage == Stage::Resident => {
                self.require_caught_up(room_id, via).await?;
                let (event, _) = saved.events()?;
                let mut refusing = self.rooms.context().hearings.refusing(room_id);
                refusing.retain(|name| via.contains(name));
                let old = event.clone();
                let look = move |room: &mut LiveRoom| loss_of_membership(room, &old);
                room.run(Priority::Join, look).await?.is_none()
                    && !refusals::is_still_refused(&self.parts.client, &refusing, &event).await
                    && self
                        .still_stands(&room, &event, via)
                        .await?
                        .or(gives_up_others.then_some(true))
                        .ok_or_else(standing::silence)?
            }
            (None, _) if matches!(saved.status.stage, Stage::Verified | Stage::WholeState) => {
                unwitnessed::is_joined(&self.parts.client, &saved, via).await?
            }
            (None, _) if saved.status.stage == Stage::Unverified => {
                self.may_still_stand(&saved).await?
            }
            // A finished join is worth nothing without its room.
            (None, _) => false,
        };
        Ok((!is_in).then_some(join))
    }

    /// A join that was done is no longer, while its room is behind. The servers that the new request
    /// names may be the only ones that can bring the room back.
    async fn require_caught_up(
        &self,
        room_id: &RoomId,
        via: &[ServerName],
    ) -> Result<(), JobError> {
        let room = self.rooms.get(room_id).filter(|it| !it.summary().standing.is_serving());
        let Some(room) = room else { return Ok(()) };
        for name in via {
            self.residency.sync.room(&room).add_contact(name, None).await?;
        }
        let (mut summary, patience) =
            (room.watch(), 2 * Timers::DEFAULT.replicas.consult_residents);
        let caught_up = summary.wait_for(|it| it.standing.is_serving());
        let refusal = |_| JobError::unavailable("this server is catching up with the room");
        tokio::time::timeout(patience, caught_up).await.map(drop).map_err(refusal)
    }

    /// Takes up the joins that a restart has interrupted, and begins those of `auto_join`.
    pub fn resume(self: &Arc<Self>, plain: Arc<dyn PlainJoins>) -> Result<(), JobError> {
        let mut replaced = Vec::new();
        for saved in saved::all(&self.rooms.context().losses)? {
            if saved.status.stage == Stage::Resident {
                // Nothing erases redacted content from a copy that the promotion has left behind.
                let copy = self.rooms.context().folder.current_state_file(&saved.status.room_id);
                crate::member::remove_whole_state(&copy).map_err(JobError::unavailable)?;
                // An earlier version has left a suspended membership behind too.
                let (room_id, id) = (&saved.status.room_id, saved.status.event_id);
                if self.members.is_suspended(room_id)
                    || self.members.in_charge(room_id).is_some_and(|it| it.join() == id)
                {
                    replaced.push(self.members.end(room_id, Successor::Other));
                }
            }
            // A known loss ends once the memberships that are there from the start are confirmed.
            if self.members.get(&saved.status.room_id).is_none()
                && let Some(beginning) = membership::saved_beginning(&saved)
            {
                self.members.begin_if_lost(beginning);
            }
            self.take_up(plain.clone(), saved);
        }
        let joins = self.clone();
        self.parts.stop.spawn(async move {
            futures::future::join_all(replaced).await;
            joins.members.hand_own_events_to(joins.rooms.all());
        });
        for entry in &self.rooms.context().settings.auto_join {
            self.parts.stop.spawn(automatic::join(self.clone(), plain.clone(), entry.clone()));
        }
        Ok(())
    }

    /// Takes up a join, or the forgetting of one, that a replica has handed back and that is stored.
    /// It is newer than the one that this disk had. Only a join that is in stage 1 here goes on instead.
    pub async fn restore(
        self: &Arc<Self>,
        plain: Arc<dyn PlainJoins>,
        row: Row,
    ) -> Result<(), JobError> {
        let room_id = RoomId::from(&*String::from_utf8_lossy(&row.key));
        match (self.latest(&room_id), json::from_slice(&row.value)) {
            (Ok(_), _) if row.is_deleted => {
                self.forget(&room_id).await.map_err(MatrixError::from)?
            }
            (Ok(older), Ok(saved)) if older.saved().is_some() => {
                self.end_older(&older, &saved).await?;
                self.take_up(plain, saved);
            }
            (Err(_), Ok(saved)) => self.take_up(plain, saved),
            _ => return Ok(()),
        }
        if let Ok(join) = self.get(&room_id) {
            self.parts.stop.spawn(stages::restore_contacts(self.clone(), join));
        }
        Ok(())
    }

    /// Ends a join, and drops what it has kept that the `newer` record has no use for.
    async fn end_older(&self, older: &Join, newer: &SavedJoin) -> Result<(), JobError> {
        older.ended.cancel();
        let is_same = older.status().is_some_and(|it| it.event_id == newer.status.event_id);
        older
            .update(|it| it.status.error = Some("a replica has a later record of the join".into()));
        if is_same && newer.status.stage < Stage::Resident {
            return Ok(());
        }
        if !is_same || self.members.in_charge(&older.room_id).is_some() {
            return self.clear(&older.room_id, Successor::Other).await;
        }
        self.remove_state_files(&older.room_id).await
    }

    fn take_up(self: &Arc<Self>, plain: Arc<dyn PlainJoins>, mut saved: SavedJoin) {
        saved.status.stalled = false;
        let join =
            Join::new(saved.status.room_id.clone(), &saved.status.user, self.parts.records.clone());
        join.conclude_stage_1(Ok(saved));
        self.by_room.lock().insert(join.room_id.clone(), join.clone());
        let joins = self.clone();
        self.parts.stop.spawn(async move {
            // A replica may have a later record, which would lose against any that is stored now.
            let waiting = join.put_off_saving(joins.residency.replicas.until_heard());
            let carrying_on = stages::carry_on(joins.clone(), plain, join.clone());
            tokio::join!(Box::pin(waiting), Box::pin(carrying_on));
        });
    }

    /// Keeps joins from beginning and from being saved, for as long as the result is held.
    pub async fn pause_for_deletion(&self) -> impl Send + use<'_> {
        self.deleting.write().await
    }

    /// Ends the refusal of a deleted room, for a join that a contact has taken.
    pub async fn undelete(&self, room_id: &RoomId) -> Result<(), JobError> {
        let (rooms, id) = (self.rooms.clone(), room_id.clone());
        let was_deleted = errors::blocking_job(move || rooms.undelete_for_join(&id)).await?;
        if self.residency.replicas.note_joined(room_id, was_deleted).await? {
            // A join goes ahead without copies. The replicas are told again until they have heard.
            let _ = self.residency.replicas.save_records(None).await;
        }
        Ok(())
    }

    /// Whether [`forget`](Self::forget) would find something.
    pub async fn is_stored(&self, room_id: &RoomId) -> Result<bool, JobError> {
        let key = room_id.clone();
        let is_stored = self.parts.records.run(move |records| saved::is_stored(records, &key));
        Ok(is_stored.await? || self.get(room_id).is_ok())
    }

    /// Stops a join and deletes what is stored of it, so that the next request starts afresh. The
    /// user does not leave the room by this, and a room that has caught up stays.
    pub async fn forget(&self, room_id: &RoomId) -> Result<(), JoinError> {
        let join = self.by_room.lock().remove(room_id);
        if let Some(join) = &join {
            join.update(|saved| saved.status.error = Some("the join is forgotten".into()));
            join.ended.cancel();
        }
        if self.has_only_fetched_part_of(room_id).await {
            self.residency.replicas.note_discarded(room_id);
            let (rooms, room_id) = (self.rooms.clone(), room_id.to_owned());
            errors::blocking_job(move || rooms.discard(&room_id)).await?;
        }
        self.clear(room_id, Successor::None).await?;
        if let Some(Ok((event, create))) = join.as_ref().and_then(|it| it.read(SavedJoin::events)) {
            self.members.erase_own_events(&create).await?;
            if let Some(room) = self.rooms.get(room_id) {
                // A room that cannot be read must not keep its join from being forgotten.
                let note = move |room: &mut LiveRoom| room.note_forgotten_join(&event);
                let _ = room.run_admitted(Priority::Live, note).await;
            }
        }
        let key = room_id.to_owned();
        let delete = move |records: &mut _| {
            let was_stored = saved::delete(records, &key)?;
            Ok((was_stored, records.scrub()?))
        };
        let (was_stored, is_scrubbed) = self.parts.records.run(delete).await?;
        if !is_scrubbed {
            self.residency.replicas.scrub_records_soon();
        }
        (was_stored || join.is_some()).then_some(()).ok_or(JoinError::NotFound)
    }

    /// Whether a room has no more than what a join has fetched. What the operator has posted, or damage
    /// has left, was acknowledged, and goes only with a deletion.
    async fn has_only_fetched_part_of(&self, room_id: &RoomId) -> bool {
        let room = self.rooms.get(room_id).filter(|it| it.summary().standing == Standing::Joining);
        let Some(room) = room else { return false };
        let has_posted =
            room.run_admitted(Priority::Live, |room| Ok(crate::rooms::has_unmet_servers(room)?));
        !has_posted.await.unwrap_or(false)
    }

    /// Refuses if state resolution has undone the join by which this server got the room. Residents
    /// then tell it nothing more, so its newest state would pass for the current one for ever.
    pub async fn require_not_resolved_away(&self, room_id: &RoomId) -> Result<(), JoinError> {
        let status = self.get(room_id).ok().and_then(|join| join.status());
        let status = status.filter(|status| status.withdrawn == Some(Withdrawal::ResolvedAway));
        let Some(reason) = status.and_then(|status| status.error) else { return Ok(()) };
        let is_cut_off = match self.rooms.get(room_id) {
            Some(room) => room.run(Priority::Live, has_lost_its_place).await,
            None => Ok::<_, JobError>(true),
        };
        match is_cut_off? {
            true => Err(JoinError::Withdrawn(reason)),
            false => Ok(()),
        }
    }

    /// A resident's certificate on the `history` basis, in pieces, for a member's client. The member
    /// checks it first, which takes as much as a join without witnesses, so it fetches one at a time.
    pub async fn history_for(&self, member: &Member, at: &At) -> Result<Vec<Bytes>, JobError> {
        let _turn = self.history_turn.lock().await;
        history::fetch_for(&self.parts, member, at).await
    }

    /// Has other servers fetch our key before this server stops for good, since nobody could check
    /// its join without it.
    pub async fn leave_key_behind(&self, room_id: &RoomId) {
        let Some(saved) = self.get(room_id).ok().and_then(|join| join.saved()) else { return };
        let mut keepers = self.rooms.context().settings.federation.notaries.clone();
        keepers.extend(saved.residents.iter().cloned());
        keepers.sort_unstable();
        keepers.dedup();
        self.parts.keys.keyring().leave_own_key_with(&keepers).await;
    }

    fn find_or_begin(
        self: &Arc<Self>,
        plain: Arc<dyn PlainJoins>,
        room_id: &RoomId,
        user: &str,
        mut request: JoinRequest,
        (lapsed, has_left): (Option<Arc<Join>>, bool),
    ) -> Result<Arc<Join>, JoinError> {
        if room_id.starts_with('#') {
            return Err(JoinError::Alias);
        }
        if !is_user_of(self.name(), user) {
            return Err(JoinError::ForeignUser(self.name().into()));
        }
        let is_deleted = self.rooms.require_not_deleted(room_id).is_err();
        let mut joins = self.by_room.lock();
        let earlier = joins.get(room_id).cloned();
        let stands = |join: &&Arc<Join>| {
            !lapsed.as_ref().is_some_and(|lapsed| Arc::ptr_eq(lapsed, join))
                && join.status().is_none_or(|it| !is_deleted && !it.gives_way_to(&request))
        };
        if let Some(join) = earlier.as_ref().filter(stands) {
            return Ok(join.clone());
        }
        let standing = self.rooms.get(room_id).map(|it| it.summary().standing);
        let is_held = matches!(standing, Some(Standing::Current | Standing::Consulting));
        if earlier.is_none() && is_held && !has_left {
            return Err(JoinError::Held);
        }
        let is_contact = |name| self.is_contact(name);
        if !(1..=MAX_CONTACTS).contains(&request.via.len()) || !request.via.iter().all(is_contact) {
            return Err(JoinError::Contacts);
        }
        let place = self.places.clone().try_acquire_owned().map_err(|_| JoinError::TooMany)?;
        let lost = earlier.iter().filter_map(|join| join.status());
        for lost in lost.filter(|status| status.withdrawn == Some(Withdrawal::Lost)) {
            if request.via.iter().any(|name| !lost.held_by.contains(name)) {
                request.via.retain(|name| !lost.held_by.contains(name));
            }
        }
        let join = Join::new(room_id.into(), user, self.parts.records.clone());
        join.earlier.lock().clone_from(&earlier);
        joins.insert(join.room_id.clone(), join.clone());
        let new =
            stages::NewJoin { join: join.clone(), user: user.into(), request, earlier, place };
        self.parts.stop.spawn(new.run(self.clone(), plain));
        Ok(join)
    }

    /// Takes a failed join off the list, and puts back the one that it was to replace.
    fn give_up(&self, failed: &Arc<Join>, earlier: Option<Arc<Join>>) {
        let mut joins = self.by_room.lock();
        if joins.get(&failed.room_id).is_some_and(|join| Arc::ptr_eq(join, failed)) {
            joins.remove(&failed.room_id);
            joins.extend(earlier.map(|earlier| (earlier.room_id.clone(), earlier)));
        } else if let Some(forgotten) = earlier {
            forgotten.ended.cancel();
        }
    }

    fn is_contact(&self, name: &ServerName) -> bool {
        HostPort::parse(name).is_some() && name != self.name()
    }

    fn name(&self) -> &str {
        self.parts.client.signing_key().server()
    }
}
