//! Settling which event a transaction makes, before any other server can get that event.
//!
//! An event leaves this server before it is acknowledged. If the disk is then lost, or another server
//! has taken the event and its answer is lost, nobody can tell whether it exists. So the signed event is
//! first saved as a *plan*, here and on the replicas, which pass it on to nobody. A retry goes on with that.
//!
//! The room moves on meanwhile. If the event would [undo](super::overtaken) some of that, the replicas save that
//! its plan is *void*. The event is then made like one without a plan, and a retry can only find it or be refused.
//!
//! If a request ends before its event can have left, its retry makes a new one. The plan of a restriction
//! then stays as *unsent*, because that retry must still give way to what has superseded the first request.
//! The retry of a request from before that one has not, so each such plan names those that it found.
//!
//! A crash leaves no such note. But most events leave only after their commit, in a held room or a member's outbox. So
//! if this disk has lost nothing since the plan was written, and lacks that commit, the event has not left either.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use roomstate_event::{EventId, Pdu, RoomId, RoomVersion, ServerName};
use roomstate_store::copied;
use roomstate_store::tables::PLANS;
use roomstate_store::{Database, intact_stretch};
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedMutexGuard;

use super::overtaken::{SUPERSEDED, can_be_superseded, is_superseded, would_hide, would_undo};
use super::retries::{self, Transaction};
use super::signer::{Signer, has_past};
use super::{Author, admit, draft_of, save_once, sign_alone};
use crate::policy_server::Need;
use crate::rooms::{membership_of, restricts};
use crate::{Condition, Draft, JobError, LiveRoom, Priority, RoomHandle, policy};

/// How many earlier requests for its entry a plan names.
const MAX_PREDECESSORS: usize = 64;

/// One request's turn at its transaction. Cheap to clone.
#[derive(Clone)]
pub struct Planner {
    author: Author,
    transaction: Transaction,
    condition: Condition,
    /// It goes with each write, which runs on even if the client hangs up.
    _turn: Arc<OwnedMutexGuard<()>>,
}

/// An event that has yet to be acknowledged, and where it goes.
#[derive(Clone)]
pub struct Plan {
    pub(crate) event: Pdu,
    /// Who takes the event, unless it is saved in a room that is held here.
    pub elsewhere: Option<Elsewhere>,
    /// Whether another event may have been made in its place.
    pub(super) is_void: bool,
    /// Whether none has been, and a retry may make one.
    pub(super) is_unsent: bool,
    /// The transactions that had plans for the same entry when this restriction was first asked for.
    pub(super) predecessors: Vec<String>,
    /// The [stretch without a loss](intact_stretch) in which the lack of its commit proves that the event has not left,
    /// mixed with a number for the place of that commit: 0 for a held room.
    pub(super) stretch: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct StoredPlan {
    version: RoomVersion,
    event: String,
    elsewhere: Option<Elsewhere>,
    #[serde(default)]
    is_void: bool,
    #[serde(default)]
    is_unsent: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    predecessors: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stretch: Option<u64>,
}

/// The servers to which a member hands an event.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Elsewhere {
    /// Its witnesses, by way of its outbox.
    Witnesses,
    /// The resident on whose template the event is.
    Resident(Taker),
}

/// The resident that is to put one of our users' own membership changes into the room.
#[derive(Clone, Serialize, Deserialize)]
pub struct Taker {
    /// Its name.
    pub name: ServerName,
    /// Whether it runs roomstate.
    pub runs_roomstate: bool,
}

impl Author {
    /// Waits until no other request works on a draft's transaction, if it has one.
    pub async fn planner_for(
        &self,
        room_id: &RoomId,
        draft: &Draft,
        txn_id: Option<&str>,
    ) -> Result<Option<Planner>, JobError> {
        let (Some(transaction), _) = retries::identify(room_id, draft, txn_id)? else {
            return Ok(None);
        };
        Ok(Some(self.planner(transaction, draft.condition).await))
    }

    pub(super) async fn planner(&self, transaction: Transaction, condition: Condition) -> Planner {
        let _turn = Arc::new(self.turns.take(transaction.digest()).await);
        Planner { author: self.clone(), transaction, condition, _turn }
    }
}

impl Planner {
    /// Whether plans outlast this disk. Otherwise they are of use only for an event that leaves before it is saved.
    pub fn has_copies(&self) -> bool {
        self.author.replicas.required_copies() > 0
    }

    /// The transaction.
    pub fn transaction(&self) -> Transaction {
        self.transaction
    }

    /// The plan of an earlier request, whose event may exist.
    pub async fn earlier(&self) -> Result<Option<Plan>, JobError> {
        Ok(self.stored().await?.filter(|plan| !plan.is_unsent))
    }

    /// The plan of an earlier request, if its event has never left and can be superseded.
    pub(crate) async fn unsent(&self) -> Result<Option<Plan>, JobError> {
        Ok(self.stored().await?.filter(|plan| plan.is_unsent && can_be_superseded(&plan.event)))
    }

    pub(super) async fn stored(&self) -> Result<Option<Plan>, JobError> {
        self.author.replicas.require_heard().await?;
        let row = self.with_row(|records, key| records.get(PLANS, key)).await?;
        row.map(|it| Plan::read(&it)).transpose()
    }

    /// The residents that were handed an event under any transaction, and are not known to have taken it.
    pub async fn failed_takers(&self) -> Result<Vec<ServerName>, JobError> {
        self.with_row(|records, _| {
            let mut takers = Vec::new();
            let read = |json: &[u8]| Plan::read(json).ok()?.into_taker();
            records.each(PLANS, |_, json| takers.extend(read(json).map(|it| it.name)))?;
            Ok(takers)
        })
        .await
    }

    /// The event of an earlier plan, signed with our present key too.
    pub fn follow(&self, plan: &Plan) -> Result<Pdu, JobError> {
        if plan.is_void {
            return Err(Plan::overtaken());
        }
        Ok(plan.event.clone().try_sign(&self.author.key)?)
    }

    /// What the first request has asked for, if it left a plan. A membership's way depends on that.
    pub async fn first_draft(&self, draft: Draft) -> Result<Draft, JobError> {
        Ok(self.earlier().await?.map_or(draft, |plan| self.draft_of(&plan.event)))
    }

    /// The draft of a planned event, with the request's condition.
    pub(crate) fn draft_of(&self, planned: &Pdu) -> Draft {
        Draft { condition: self.condition, ..draft_of(planned) }
    }

    /// Saves the plan of an event that is to be handed to another server. Only one that `is_new`
    /// cannot have left yet.
    pub async fn save_for(
        &self,
        takers: Elsewhere,
        event: &Pdu,
        is_new: bool,
    ) -> Result<(), JobError> {
        self.save(Plan::of(event.clone(), Some(takers)), is_new).await
    }

    /// Saves the plan of a new event that goes straight into the outbox of the membership that began with `join`.
    pub(crate) async fn save_for_outbox(&self, event: &Pdu, join: EventId) -> Result<(), JobError> {
        let plan = Plan::of(event.clone(), Some(Elsewhere::Witnesses));
        self.save(Plan { stretch: Some(place_of(join)), ..plan }, true).await
    }

    /// Whether that membership would list the transaction of a plan whose event had left.
    pub(crate) async fn would_be_listed(
        &self,
        plan: &Plan,
        join: EventId,
    ) -> Result<bool, JobError> {
        let present = self.with_row(move |records, _| stretch_at(records, place_of(join)));
        Ok(plan.stretch == Some(present.await?))
    }

    /// Makes the plan of an event that has never left void. Its words go, since a redaction would
    /// name the other event.
    pub(crate) async fn void(
        &self,
        event: &Pdu,
        elsewhere: Option<Elsewhere>,
    ) -> Result<Unsent, JobError> {
        self.save(Plan { is_void: true, ..Plan::of(event.redacted(), elsewhere) }, true).await?;
        self.author.replicas.scrub_records_soon();
        Ok(Unsent(Some(self.clone())))
    }

    /// The transaction's signed event in a room that is held here, once its plan is saved.
    pub async fn event_in(
        &self,
        room: &RoomHandle,
        priority: Priority,
        draft: Draft,
    ) -> Result<Pdu, JobError> {
        Ok(self.plan_in(room, priority, draft).await?.0)
    }

    /// Deletes the plan, because the transaction's event is safely listed.
    pub async fn discard(&self) -> Result<(), JobError> {
        if self.with_row(Plan::delete).await? {
            self.author.replicas.scrub_records_soon();
        }
        Ok(())
    }

    /// The same, without anybody waiting for it.
    pub fn discard_soon(&self) {
        let planner = self.clone();
        self.author.rooms.context().stop.spawn(async move { drop(planner.discard().await) });
    }

    /// Gives up a plan whose event has never left, so that a retry makes another.
    pub(crate) async fn abandon(&self) -> Result<(), JobError> {
        self.retire(true).await
    }

    /// Has all retries of an unsent restriction refused, since it is superseded.
    pub(crate) async fn refuse_for_good(&self) -> Result<(), JobError> {
        self.retire(false).await
    }

    /// Deletes the plan, but for the redacted copy of a restriction.
    async fn retire(&self, is_unsent: bool) -> Result<(), JobError> {
        let retire = move |records: &mut Database, key: &[u8]| {
            let plan = records.get(PLANS, key)?.and_then(|row| Plan::read(&row).ok());
            let Some(plan) = plan.filter(|it| draft_of(&it.event).restricts()) else {
                return Plan::delete(records, key);
            };
            let plan = Plan { event: plan.event.redacted(), is_void: true, is_unsent, ..plan };
            copied::put(records, PLANS, key, &plan.to_row()?).map(|()| true)
        };
        if self.with_row(retire).await? {
            self.author.replicas.scrub_records_soon();
        }
        Ok(())
    }

    /// Plans the transaction's event, and then saves it in its room.
    pub(super) async fn save_in(
        &self,
        room: &RoomHandle,
        priority: Priority,
        draft: Draft,
    ) -> Result<Pdu, JobError> {
        let (event, is_new) = self.plan_in(room, priority, draft.clone()).await?;
        Box::pin(self.author.holds.outwait(&event)).await;
        let (planner, planned) = (self.clone(), event.clone());
        let save = move |room: &mut LiveRoom| planner.admit_planned(room, (planned, is_new));
        match room.run_admitted(priority, save).await {
            Ok(Some(event)) => return Ok(event),
            Ok(None) if is_new => {}
            Ok(None) => return Err(Plan::overtaken()),
            Err(error) if is_new && error.is_forbidden() => {
                return self.abandon().await.and(Err(error));
            }
            Err(error) => return Err(error),
        }
        let (unsent, planner) = (self.void(&event, None).await?, self.clone());
        // One job chooses the parents and admits the event, so nothing can overtake it again.
        let unsent = Arc::new(Mutex::new(Some(unsent)));
        let save = move |room: &mut LiveRoom, signer: &mut Signer| {
            let outcome = planner.replace(room, &event, draft, signer);
            if let Some(unsent) = unsent.lock().take_if(|_| !signer.is_waiting()) {
                unsent.keep();
            }
            Ok(outcome)
        };
        match self.author.run_signing(room, (priority, true), Need::Required, save).await? {
            Err(error) => self.abandon().await.and(Err(error)),
            Ok(saved) => saved.ok_or_else(|| JobError::forbidden(SUPERSEDED)),
        }
    }

    /// Saves another event in place of one whose plan is void, unless that is superseded.
    fn replace(
        &self,
        room: &mut LiveRoom,
        void: &Pdu,
        draft: Draft,
        signer: &mut Signer,
    ) -> Result<Option<Pdu>, JobError> {
        if is_superseded(room, void, |_| false)? {
            return Ok(None);
        }
        save_once(room, draft, Some(self.transaction), signer).map(Some)
    }

    /// Gives nothing if the event would undo those that have overtaken it.
    fn admit_planned(
        &self,
        room: &mut LiveRoom,
        (event, is_new): (Pdu, bool),
    ) -> Result<Option<Pdu>, JobError> {
        let transaction = Some(self.transaction);
        if let Some(event) = retries::event_of(room, transaction)? {
            return Ok(Some(event));
        }
        require_still_allowed(room, &event, self.draft_of(&event))?;
        if would_undo(room, &event)? || is_new && would_hide(room, &event)? {
            return Ok(None);
        }
        let event = admit(room, sign_alone(event, &self.author.key)?)?;
        retries::note(room, transaction, event.id()).map(|()| Some(event))
    }

    /// Also says whether the event is new.
    async fn plan_in(
        &self,
        room: &RoomHandle,
        priority: Priority,
        draft: Draft,
    ) -> Result<(Pdu, bool), JobError> {
        let (mut earlier, planner) = (self.stored().await?, self.clone());
        if let Some(plan @ Plan { stretch: Some(_), .. }) = &mut earlier {
            // Loading the room may bring a loss to light.
            room.run(priority, |room| room.require_serving()).await?;
            let present = self.with_row(|records, _| stretch_at(records, 0)).await?;
            plan.is_unsent |= plan.stretch == Some(present);
        }
        let choose = move |room: &mut LiveRoom| planner.choose(room, earlier, draft);
        let Some((event, is_new)) = room.run(priority, choose).await? else {
            return self.refuse_for_good().await.and(Err(JobError::forbidden(SUPERSEDED)));
        };
        let event = policy::with_signature(room, event).await?;
        self.save(Plan::of(event.clone(), None), is_new).await.map(|()| (event, is_new))
    }

    /// Gives nothing if the `earlier` plan is unsent and superseded.
    fn choose(
        &self,
        room: &mut LiveRoom,
        mut earlier: Option<Plan>,
        draft: Draft,
    ) -> Result<Option<(Pdu, bool)>, JobError> {
        if let Some(event) = retries::event_of(room, Some(self.transaction))? {
            return Ok(Some((event, false)));
        }
        room.require_serving()?;
        if let Some(unsent) = earlier.take_if(|plan| plan.is_unsent)
            && is_superseded(room, &unsent.event, |entry| unsent.comes_after(entry))?
        {
            return Ok(None);
        }
        let has_past = |plan: &Plan| has_past(room, &plan.event);
        let can_follow = |plan: &Plan| plan.clone().into_taker().is_none() && has_past(plan);
        if earlier.as_ref().is_some_and(|plan| plan.elsewhere.is_some() && !can_follow(plan)) {
            return Err(JobError::forbidden(Plan::dead_end(
                "this server made it as a member, and it has not come back",
            )));
        }
        // A resident's event leaves only once replicas have its past. If that is lost, it never has.
        if let Some(plan) = earlier.filter(|plan| plan.is_void || has_past(plan)) {
            let event = self.follow(&plan)?;
            require_still_allowed(room, &event, self.draft_of(&event))?;
            return match would_undo(room, &event)? {
                true => Err(Plan::overtaken()),
                false => Ok(Some((event, false))),
            };
        }
        let unsigned = self.transaction.mark(&super::unsigned_event(room, draft)?)?;
        Ok(Some((unsigned.try_sign(&self.author.key)?, true)))
    }

    async fn save(&self, plan: Plan, is_new: bool) -> Result<(), JobError> {
        let in_held_room = plan.elsewhere.is_none().then(|| plan.event.clone());
        // The write has the guard meanwhile, so that no deletion comes before it.
        let unsent = Unsent(is_new.then(|| self.clone()));
        let write = move |records: &mut Database, key: &[u8]| {
            let predecessors = predecessors_of(records, key, &plan.event)?;
            // An invite may be handed to its user's server first. A late restriction has to be asked for anew.
            let place = plan.stretch.filter(|_| {
                is_new
                    && membership_of(&plan.event).as_deref() != Some("invite")
                    && !restricts(&plan.event)
            });
            let stretch = place.map(|it| stretch_at(records, it)).transpose()?;
            let json = Plan { predecessors, stretch, ..plan }.to_row()?;
            Ok((copied::renew(records, PLANS, key, json)?, unsent))
        };
        let (row, mut unsent) = self.with_row(write).await?;
        self.author.note_plan();
        let placed = self.author.replicas.save_row(row, in_held_room.as_ref()).await;
        if unsent.0.take().is_some() && placed.is_err() {
            self.abandon().await?;
        }
        placed
    }

    async fn with_row<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Database, &[u8]) -> io::Result<T> + Send + 'static,
    ) -> Result<T, JobError> {
        let (planner, records) = (self.clone(), &self.author.rooms.context().records);
        let work = move |records: &mut Database| {
            let planner = planner;
            work(records, &planner.transaction.digest())
        };
        records.run(work).await
    }
}

/// Abandons a new plan if its client hangs up, as happens if it cannot be saved. A retry that comes
/// much later should get the parents of its own time.
pub(crate) struct Unsent(Option<Planner>);

impl Unsent {
    /// Leaves the plan alone from now on.
    pub fn keep(mut self) {
        self.0 = None;
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        if let Some(planner) = self.0.take() {
            let stop = planner.author.rooms.context().stop.clone();
            stop.spawn(async move { drop(planner.abandon().await) });
        }
    }
}

impl Plan {
    /// What a retry is told whose plan cannot be followed. A second event could double the first.
    pub(crate) fn dead_end(reason: &str) -> String {
        format!(
            "the event of that txn_id cannot be sent, since {reason}. \
             Another server may have it, so only a new txn_id makes another"
        )
    }

    /// Whether an event was asked for before this one, although it may have been made later.
    pub(crate) fn comes_after(&self, event: &Pdu) -> bool {
        let transaction = Transaction::signed_in(event, self.event.origin());
        transaction.is_some_and(|it| self.predecessors.contains(&it.text()))
    }

    fn of(event: Pdu, elsewhere: Option<Elsewhere>) -> Self {
        let stretch = elsewhere.is_none().then_some(0);
        Self {
            event,
            elsewhere,
            is_void: false,
            is_unsent: false,
            predecessors: Vec::new(),
            stretch,
        }
    }

    fn overtaken() -> JobError {
        JobError::forbidden(Self::dead_end("it would undo later changes"))
    }

    /// The resident that was handed the event, if it is on a resident's template.
    pub fn into_taker(self) -> Option<Taker> {
        match self.elsewhere? {
            Elsewhere::Resident(taker) => Some(taker),
            Elsewhere::Witnesses => None,
        }
    }

    /// Deletes a transaction's plan, and says whether there was one.
    pub(crate) fn delete(records: &mut Database, transaction: &[u8]) -> io::Result<bool> {
        match records.get(PLANS, transaction)? {
            Some(_) => copied::delete(records, PLANS, transaction).map(|()| true),
            None => Ok(false),
        }
    }

    pub(super) fn read(row: &[u8]) -> Result<Self, JobError> {
        let StoredPlan { version, event, elsewhere, is_void, is_unsent, predecessors, stretch } =
            serde_json::from_slice(row).map_err(JobError::internal)?;
        let event = Pdu::parse_stored(event.as_bytes(), version).map_err(JobError::internal)?;
        Ok(Self { event, elsewhere, is_void, is_unsent, predecessors, stretch })
    }

    pub(super) fn to_row(&self) -> serde_json::Result<Vec<u8>> {
        let (version, event) = (self.event.version(), self.event.to_json());
        let Self { elsewhere, is_void, is_unsent, predecessors, stretch, .. } = self.clone();
        serde_json::to_vec(&StoredPlan {
            version,
            event,
            elsewhere,
            is_void,
            is_unsent,
            predecessors,
            stretch,
        })
    }
}

fn stretch_at(records: &mut Database, place: u64) -> io::Result<u64> {
    Ok(intact_stretch(records, rand::random())? ^ place)
}

/// A membership's transactions end with it, so its join tells that place from any other.
fn place_of(join: EventId) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| join.as_bytes()[index]))
}

/// The predecessors of the transaction `key`, which are settled by its first plan. Another user's ban is
/// none, since a kick was not meant to lift that.
fn predecessors_of(records: &mut Database, key: &[u8], event: &Pdu) -> io::Result<Vec<String>> {
    let Some(state_key) = event.state_key().filter(|_| can_be_superseded(event)) else {
        return Ok(Vec::new());
    };
    if let Some(own) = records.get(PLANS, key)?.and_then(|row| Plan::read(&row).ok()) {
        return Ok(own.predecessors);
    }
    let is_rival = |it: &Pdu| {
        (it.event_type(), it.state_key()) == (event.event_type(), Some(state_key))
            && it.room_id() == event.room_id()
            && (state_key.is_empty() || it.sender() == event.sender())
    };
    let mut rivals = Vec::new();
    records.each(PLANS, |_, row| {
        // An outage can leave thousands of plans, and most need not be parsed.
        if str::from_utf8(row).is_ok_and(|it| it.contains(state_key)) {
            rivals.extend(Plan::read(row).ok().map(|plan| plan.event).filter(is_rival));
        }
    })?;
    rivals.sort_by_key(Pdu::origin_server_ts);
    let newest = rivals.iter().rev().take(MAX_PREDECESSORS);
    Ok(newest.filter_map(Transaction::of).map(Transaction::text).collect())
}

/// The room moves on while a plan is being saved. What allows the event may also be on a far branch,
/// which only drafting looks at.
fn require_still_allowed(room: &mut LiveRoom, event: &Pdu, draft: Draft) -> Result<(), JobError> {
    room.require_serving()?;
    match room.present().check(event) {
        Ok(()) if draft.condition == Condition::RulesAlone => Ok(()),
        Ok(()) | Err(JobError::Forbidden(_)) => room.present().draft(draft).map(drop),
        outcome => outcome,
    }
}
