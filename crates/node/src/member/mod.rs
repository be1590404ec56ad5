//! Being a member of a room: taking part by checking proofs, without holding the history.
//!
//! A server is a member from the moment that its join is verified. It then follows one resident's
//! feed (`following`) unless the room is quiet (`resting`), takes the moves that its witnesses vouch for
//! (`updates`, `moves`), keeps the newest events (`timeline`), asks for those that it lacks (`gaps`, `pending`),
//! makes its users' events (`sending`, `delivery`), and answers for states (`answers`). `docs/protocol/members.md` has
//! the whole picture, and `feed` is the resident's side.

mod ancestry;
mod answers;
mod authoring;
mod banned;
mod blanks;
mod changes;
mod conditions;
mod delivery;
mod discretion;
mod ending;
mod entries;
mod error;
mod extent;
mod fetching;
mod following;
mod forgotten;
mod frontier;
mod gaps;
mod handover;
mod invites;
mod ledger;
mod left_branch;
mod links;
mod marks;
mod migration;
mod moves;
mod notaries;
mod old_redactions;
mod outgoing;
mod owed;
mod own_copies;
mod own_joins;
mod own_tips;
mod parents;
mod passers;
mod pending;
mod plans;
mod policy;
mod progress;
mod quiet;
mod quorum;
mod reach;
mod reading;
mod redacted_levels;
mod redactions;
mod relay;
mod removal;
mod residents;
mod resting;
mod restored;
mod scrolling;
mod second_opinion;
mod sending;
mod timeline;
mod transactions;
mod updates;
mod whole_state;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use roomstate_certificate::{Link, Policy, RoomRef};
use roomstate_event::{EventId, Pdu, RoomId, ServerName};
use roomstate_federation::{Client, now};
use roomstate_protocol::feed::Recency;
use roomstate_protocol::feed::wire::MAX_HEADS;
use roomstate_protocol::witness::Age;
use roomstate_protocol::{Time, Timers};
use roomstate_store::{Database, Loss};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use utoipa::ToSchema;

pub use self::answers::Proven;
pub use self::ending::Ending;
pub(crate) use self::ending::Successor;
pub use self::error::MemberError;
pub(crate) use self::extent::Cursor;
pub use self::frontier::Frontier;
use self::outgoing::Outgoing;
use self::progress::{OUTBOX, OWED, Progress, Tables};
pub use self::reading::{Snapshot, StoredEvent};
pub use self::residents::Chunk;
use self::whole_state::WholeState;
pub(crate) use self::whole_state::{Seed, remove_whole_state, seed_while_there};
use crate::author::retries::{Transaction, Turns};
use crate::keys::RoomKeys;
use crate::recent_failures::RecentFailures;
use crate::refusals::Refusals;
use crate::rooms::{Context, Heard, member_erasures};
use crate::witness::{Convictions, RoomWitnesses, WitnessClient};

const TIMERS: Timers = Timers::DEFAULT;
/// A member warns its operator when it knows fewer residents than this.
const ENOUGH_RESIDENTS: usize = 3;

/// The rooms of which this server is, or was, a member. Clones share everything.
#[derive(Clone)]
pub struct Members {
    services: Arc<Services>,
    by_room: Arc<RwLock<BTreeMap<RoomId, Member>>>,
    /// The create events of the stored memberships that cannot go on, because the settings name no witnesses.
    suspended: Arc<Mutex<BTreeMap<RoomId, Pdu>>>,
}

/// What a member needs from the rest of the server.
struct Services {
    context: Arc<Context>,
    client: Client,
    witnesses: WitnessClient,
    convictions: Convictions,
    /// How many rooms this server is, or was, a member of.
    memberships: AtomicUsize,
    quiet: quiet::QuietList,
    places: resting::Places,
    /// The feeders that some room has lately hung up on.
    failed_feeders: RecentFailures,
    /// The notaries that have lately been waited for in vain.
    silent_notaries: RecentFailures,
    /// By held room, the transactions of the events from a membership whose parents it lacks.
    owed_to_rooms: Mutex<BTreeMap<RoomId, Vec<Transaction>>>,
}

/// What a verified join has established.
pub struct Beginning {
    /// The room's create event.
    pub create: Pdu,
    /// The signed join.
    pub join: Pdu,
    /// The join's parents, and the state that they resolve to.
    pub parents: Vec<Link>,
    /// The hash of the state before the join.
    pub state_hash: roomstate_certificate::Hash,
    /// The number of entries in that state.
    pub entries: u64,
    /// How fresh the witnesses found those parents, unless the join is from before a restart.
    pub age: Option<Age>,
    /// The power levels in that state.
    pub power_levels: Option<Pdu>,
    /// The join rules in that state.
    pub join_rules: Option<Pdu>,
    /// Whether the room has a policy entry, if a resident has said so.
    pub has_policy: Option<bool>,
    /// The resident that has saved the join.
    pub sender: ServerName,
    /// The residents that the member may ask.
    pub residents: Vec<ServerName>,
    /// If its witnesses are the room's notaries, their appointments.
    pub notary_appointments: Option<Vec<String>>,
}

/// This server's membership of one room. It is cheap to clone.
#[derive(Clone)]
pub struct Member(Arc<Inner>);

/// What the clones of a [`Member`] share.
pub struct Inner {
    services: Arc<Services>,
    policy: RoomWitnesses,
    create: Pdu,
    room: RoomRef,
    keys: RoomKeys,
    tables: Tables,
    view: watch::Sender<View>,
    /// Held from reading the view, through the transaction, until the new view is published.
    writing: Mutex<()>,
    /// Held while the heads move, and to keep them from moving.
    moving: tokio::sync::Mutex<()>,
    /// Held while an event is made, so that each cites the one before.
    authoring: authoring::Authoring,
    /// Taken before that, and held while the event's plan is saved too. A restriction without a plan goes first.
    planning: tokio::sync::Mutex<()>,
    /// Taken before both, so that the restrictions of one entry keep their order.
    restricting: Turns,
    /// The last event made and the leaps until then, if the heads led to all that it builds on.
    in_step: Mutex<Option<(EventId, u64)>>,
    /// The last events that were dropped from the outbox unsaved, and why.
    given_up: Mutex<VecDeque<(EventId, MemberError)>>,
    listing: Mutex<transactions::Listing>,
    /// The events of entries that were proven lately: the power levels and our users' joins.
    known_entries: Mutex<BTreeMap<(String, String), Pdu>>,
    /// Our users' joins from before the heads last moved to another branch, which may lack them.
    doubted_joins: Mutex<BTreeMap<String, Pdu>>,
    blank_entries: Mutex<residents::BlankEntries>,
    old_redactions: Mutex<Option<old_redactions::OldRedactions>>,
    /// Held while those are asked for.
    listing_redactions: tokio::sync::Mutex<()>,
    cited_levels: Mutex<fetching::CitedLevels>,
    policy_entries: Mutex<policy::PolicyEntries>,
    /// Held while a resident is asked which events the policy server has not approved.
    judging: tokio::sync::Mutex<()>,
    contacts: Mutex<residents::Contacts>,
    refusals: Refusals,
    /// The copy of the whole state, while one is kept.
    whole_state: Mutex<Weak<Mutex<WholeState>>>,
    passers: Mutex<passers::Passers>,
    /// Rung when content has been erased from the timeline.
    erased: tokio::sync::Notify,
    /// Whoever holds a receiver waits for the feed. The bell is rung for each new one.
    feed_users: watch::Sender<()>,
    has_feed_user: tokio::sync::Notify,
    closed: CancellationToken,
}

/// All that a member knows at one moment.
#[derive(Clone)]
struct View {
    progress: Progress,
    /// By the feed alone. [`Inner::recency`] has all that is known.
    recency: Recency,
    /// How many updates it has taken since the start.
    updates: u64,
    /// How many of those went to another branch or over a gap.
    leaps: u64,
    /// By witness, when it last found that our heads lacked nothing.
    heard: BTreeMap<ServerName, Time>,
    /// Our events that the witnesses may not have yet, ancestors first.
    outbox: Vec<Outgoing>,
    /// How many others of our events the heads do not lead to.
    owed: usize,
}

/// How this server stands in a room of which it is a member.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct MemberStatus {
    /// The resident whose feed it follows, if one is audible. A quiet room may have none.
    #[schema(value_type = Option<String>)]
    pub feeder: Option<ServerName>,
    /// How long ago its witnesses last found that its heads lacked nothing, if that is known.
    pub age_ms: Option<u64>,
    /// Whether it may lack recent events: its witnesses have not confirmed its heads lately, or those
    /// leave some out.
    pub stale: bool,
    /// When each witness last found that its heads lacked nothing. An answer has this beside the status.
    #[serde(skip)]
    pub heard: Vec<Heard>,
    /// Whether it can send nothing, because no resident has proven any heads lately.
    pub read_only: bool,
    /// Whether its witnesses have said that it is no longer in the room.
    pub removed: bool,
    /// Whether its timeline has a gap that it is still trying to fill.
    pub has_gap: bool,
    /// How many of its events its witnesses may not have yet.
    pub unconfirmed: usize,
    /// How many forward extremities its heads leave out, as its feeder has last said.
    #[serde(default)]
    pub unmerged: usize,
    /// How many residents it knows.
    pub residents: usize,
    /// What the operator should know, in words.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

impl MemberStatus {
    /// The status to give beside a state of this `age`. The member may have moved on since it read that.
    pub fn beside(self, age: Option<Duration>) -> Self {
        Self { stale: self.stale || age.is_none_or(|age| age >= TIMERS.feed.member_stale), ..self }
    }
}

impl Members {
    /// Reads the memberships from disk. They rest until they are [started](Self::start).
    pub fn load(
        context: Arc<Context>,
        client: Client,
        witnesses: WitnessClient,
        convictions: Convictions,
    ) -> anyhow::Result<Self> {
        let losses = context.losses.outstanding();
        if losses.iter().any(Loss::has_salvaged_records) {
            context.records.transact(progress::recover_from_damage)?;
        }
        let stored = context.records.transact(progress::load_all)?;
        let policy = context.settings.witnesses.policy().ok().flatten();
        let (count, threshold) = policy.map_or((0, 1), |it| (it.witnesses().len(), it.threshold()));
        let services = Arc::new(Services {
            context,
            client,
            witnesses,
            convictions,
            memberships: AtomicUsize::new(0),
            quiet: quiet::QuietList::new(count, threshold),
            places: resting::Places::default(),
            failed_feeders: RecentFailures::default(),
            silent_notaries: RecentFailures::default(),
            owed_to_rooms: Mutex::default(),
        });
        let members = Self { services, by_room: Arc::default(), suspended: Arc::default() };
        for (create, mut progress, outbox) in stored {
            let Some(policy) = members.policy_of(&create, &progress.notary_appointments) else {
                tracing::warn!(
                    room = create.room_id(),
                    "this server was a member of the room, which needs witnesses: name some, or join again to become a resident"
                );
                members.suspended.lock().insert(create.room_id().into(), create);
                continue;
            };
            // A handover has given out positions beyond the timeline's end, and nothing follows it.
            if !matches!(progress.ending, Some(Ending::Resident(_))) {
                progress.begin_epoch();
            }
            // Rows may be lost from the middle of the timeline too.
            if losses.iter().any(|loss| loss.room_id.is_none()) {
                (progress.timeline.epoch, progress.earlier_epochs) = (rand::random(), Vec::new());
            }
            // An earlier version has stored it, and has seen to the losses that are over.
            let is_sound = losses.iter().all(|loss| loss.room_id.is_some());
            let outlived =
                if is_sound { restored::newest_loss(&members.services.context) } else { 0 };
            progress.last_loss.get_or_insert(outlived);
            let view = members.restored_view(progress, outbox, &policy);
            members.insert(Member::new(members.services.clone(), policy, create, view));
        }
        members.services.context.records.transact(|database| {
            members.all().iter().try_for_each(|member| {
                let mut view = member.view.borrow().clone();
                migration::migrate(member, database, &mut view.progress)?;
                entries::take_in_spare_copies(member, database)?;
                redactions::move_earlier_rows(member, database)?;
                moves::forget_lost_witnesses(member, database, &mut view)?;
                member.tables.store_progress(database, &view.progress)?;
                member.view.send_replace(view);
                Ok(())
            })
        })?;
        Ok(members)
    }

    /// Sets the memberships that were read from disk to work.
    pub fn start(&self) {
        let (services, all) = (&self.services, self.all());
        all.iter().for_each(Member::start);
        services.context.stop.spawn(self.clone().keep_outliving_losses());
        // One after another, since each takes a thread to read its rows.
        services.context.stop.spawn(async move {
            for member in all {
                member.resume_work().await;
            }
        });
        for (index, witness) in
            self.operators_policy().iter().flat_map(|it| it.witnesses()).enumerate()
        {
            services.context.stop.spawn(quiet::keep_asking(
                services.clone(),
                index,
                witness.clone(),
            ));
        }
    }

    /// Makes this server a member, unless it is one already by this join or has no witnesses.
    pub async fn begin(&self, beginning: Beginning) -> Result<Option<Member>, MemberError> {
        let earlier = self.get(&beginning.create.room_id().into());
        if let Some(member) = earlier.clone().filter(|it| it.join() == beginning.join.id()) {
            return Ok(Some(member));
        }
        let policy = self.policy_of(&beginning.create, &beginning.notary_appointments);
        let Some(policy) = policy else { return Ok(None) };
        let successor = Successor::JoinOf(beginning.join.sender().into());
        match earlier {
            Some(earlier) => earlier.erase(successor).await?,
            None => self.end(&beginning.create.room_id().into(), successor).await?,
        }
        Ok(Some(self.begin_under(policy, beginning)))
    }

    /// Begins a membership again if its rows are lost, and its join is not.
    pub fn begin_if_lost(&self, beginning: Beginning) {
        if self.get(&beginning.create.room_id().into()).is_none()
            && let Some(policy) = self.policy_of(&beginning.create, &beginning.notary_appointments)
        {
            self.begin_under(policy, beginning);
        }
    }

    fn begin_under(&self, policy: RoomWitnesses, beginning: Beginning) -> Member {
        // The timeline begins anew, so a client is told that it has missed what has passed meanwhile.
        let (mut progress, loss) =
            (Progress::new(&beginning), restored::newest_loss(&self.services.context));
        (progress.last_loss, progress.is_restored) =
            (Some(loss), loss > 0 && beginning.age.is_none());
        let Beginning { create, join, age, power_levels, sender, .. } = beginning;
        let recency = age.map(|age| Recency::proven(now().time, age)).unwrap_or_default();
        let outbox = vec![Outgoing::saved(join.clone(), sender.clone())];
        let member = Member::new(
            self.services.clone(),
            policy,
            create,
            View::new(progress, recency, outbox),
        );
        power_levels.into_iter().chain([join]).for_each(|event| member.remember_entry(event));
        member.contacts.lock().helper = Some(sender);
        member.store_beginning();
        self.insert(member.clone());
        member.start();
        member.spawn(member.clone().resume_work());
        if member.is_restored() {
            member.spawn(restored::outlive_loss(member.clone()));
        }
        member
    }

    /// Ends a membership at once. The result erases all that was kept of it but its erasures, the hashes of its
    /// transaction IDs, and the events that it owes a successor.
    pub(crate) fn end(
        &self,
        room_id: &RoomId,
        successor: Successor,
    ) -> impl Future<Output = Result<(), MemberError>> + use<> {
        let suspended = self.suspended.lock().remove(room_id);
        let (member, records) =
            (self.by_room.write().remove(room_id), self.services.context.records.clone());
        self.services.memberships.fetch_sub(member.iter().len(), Ordering::Relaxed);
        async move {
            if let Some(tables) = suspended.as_ref().map(Tables::of) {
                let erase = move |database: &mut Database| {
                    tables.owe_all(database, OUTBOX)?;
                    tables.erase(database)?;
                    tables.retain(database, OWED, |_, _| successor != Successor::None)
                };
                records.run(erase).await?;
            } else if let Some(member) = member {
                member.erase(successor).await?;
            } else {
                return Ok(());
            }
            records.scrub_soon();
            Ok(())
        }
    }

    /// Whether a membership of the room is stored, and waits for the settings to name witnesses.
    pub fn is_suspended(&self, room_id: &RoomId) -> bool {
        self.suspended.lock().contains_key(room_id)
    }

    /// The rooms of all such memberships.
    pub fn suspended(&self) -> Vec<RoomId> {
        self.suspended.lock().keys().cloned().collect()
    }

    /// How this server stands in each room for which a membership answers, or would with witnesses.
    pub fn statuses(&self) -> Vec<(Pdu, MemberStatus)> {
        let warning = "This membership is suspended, because the settings name no witnesses. Name some, \
                       or join with `until: resident`.";
        let suspended = MemberStatus {
            stale: true,
            read_only: true,
            warnings: vec![warning.into()],
            ..MemberStatus::default()
        };
        let running = self.all().into_iter().filter(Member::is_in_charge);
        let mut all = Vec::from_iter(running.map(|it| (it.create.clone(), it.status())));
        all.extend(self.suspended.lock().values().map(|it| (it.clone(), suspended.clone())));
        all
    }

    /// The membership of a room, also one that has ended.
    pub fn get(&self, room_id: &RoomId) -> Option<Member> {
        self.by_room.read().get(room_id).cloned()
    }

    /// The membership that answers for a room, which it does until this server is a resident.
    pub fn in_charge(&self, room_id: &RoomId) -> Option<Member> {
        self.get(room_id).filter(Member::is_in_charge)
    }

    /// The membership by which this server is in a room right now.
    pub fn taking_part(&self, room_id: &RoomId) -> Option<Member> {
        self.get(room_id).filter(|member| member.ending().is_none())
    }

    /// Every membership, in the order of the rooms' IDs.
    pub fn all(&self) -> Vec<Member> {
        self.by_room.read().values().cloned().collect()
    }

    fn restored_view(&self, progress: Progress, outbox: Vec<Outgoing>, policy: &Policy) -> View {
        let signatures = progress.signatures();
        let age = self.services.witnesses.clocks().age(&signatures, policy.threshold(), now());
        View::new(progress, Recency::restored(now().time, age), outbox)
    }

    /// A membership keeps the notaries that it began with, unless the operator has turned them off since.
    fn policy_of(&self, create: &Pdu, appointments: &Option<Vec<String>>) -> Option<RoomWitnesses> {
        let Services { context, witnesses, .. } = &*self.services;
        let appointments =
            appointments.as_ref().filter(|_| context.settings.witnesses.use_room_notaries);
        appointments
            .and_then(|it| {
                RoomWitnesses::of_room(witnesses, (create, context.keys.room(create)), it)
            })
            .or_else(|| self.operators_policy())
    }

    fn operators_policy(&self) -> Option<RoomWitnesses> {
        let policy = self.services.context.settings.witnesses.policy().ok().flatten();
        RoomWitnesses::of_operator(&self.services.witnesses, policy)
    }

    fn insert(&self, member: Member) {
        if self.by_room.write().insert(member.room_id().into(), member).is_none() {
            self.services.memberships.fetch_add(1, Ordering::Relaxed);
        }
    }
}

impl View {
    fn new(progress: Progress, recency: Recency, outbox: Vec<Outgoing>) -> Self {
        Self { progress, recency, updates: 0, leaps: 0, heard: BTreeMap::new(), outbox, owed: 0 }
    }
}

impl std::ops::Deref for Member {
    type Target = Inner;

    fn deref(&self) -> &Inner {
        &self.0
    }
}

impl Member {
    fn new(services: Arc<Services>, policy: RoomWitnesses, create: Pdu, view: View) -> Self {
        Self(Arc::new(Inner {
            keys: services.context.keys.room(&create),
            closed: services.context.stop.child_token(),
            contacts: Mutex::new(residents::Contacts::new(view.progress.residents.clone())),
            room: RoomRef::of(&create),
            tables: Tables::of(&create),
            in_step: Mutex::new(
                view.progress.certificate.is_none().then_some((view.progress.join, 0)),
            ),
            passers: Mutex::new(passers::Passers::new(view.progress.timeline.next)),
            view: watch::Sender::new(view),
            writing: Mutex::default(),
            moving: tokio::sync::Mutex::default(),
            authoring: Default::default(),
            planning: tokio::sync::Mutex::default(),
            restricting: Turns::default(),
            given_up: Mutex::default(),
            listing: Mutex::default(),
            known_entries: Mutex::default(),
            blank_entries: Mutex::default(),
            doubted_joins: Mutex::default(),
            old_redactions: Mutex::default(),
            listing_redactions: tokio::sync::Mutex::default(),
            cited_levels: Mutex::default(),
            policy_entries: Mutex::default(),
            judging: tokio::sync::Mutex::default(),
            refusals: Refusals::default(),
            whole_state: Mutex::default(),
            erased: tokio::sync::Notify::new(),
            feed_users: watch::Sender::default(),
            has_feed_user: tokio::sync::Notify::new(),
            services,
            policy,
            create,
        }))
    }

    /// The room's ID.
    pub fn room_id(&self) -> &RoomId {
        &self.room.room_id
    }

    /// The room's create event.
    pub fn create(&self) -> &Pdu {
        &self.create
    }

    /// The keys that count for the room's events, as far as this member has needed them.
    pub fn keys(&self) -> &RoomKeys {
        &self.keys
    }

    /// Waits until a feed has shown this member to be up to date, or the membership has ended.
    pub async fn until_up_to_date(&self) {
        let is_settled = |view: &View| {
            let (now, recency) = (now().time, self.recency(view));
            view.progress.ending.is_some()
                || !recency.is_read_only(now, &TIMERS) && !recency.is_stale(now, &TIMERS)
        };
        self.closed.run_until_cancelled(self.until(|view| is_settled(view).then_some(()))).await;
    }

    /// The join by which this server became a member.
    pub fn join(&self) -> EventId {
        self.view.borrow().progress.join
    }

    /// How the membership has ended, if it has.
    pub fn ending(&self) -> Option<Ending> {
        self.view.borrow().progress.ending.clone()
    }

    /// Whether it answers for its room, which it does until this server is a resident.
    pub fn is_in_charge(&self) -> bool {
        !matches!(self.ending(), Some(Ending::Resident(_)))
    }

    /// Waits until the membership has ended. It never returns for one that is forgotten first.
    pub async fn ended(&self) -> Ending {
        self.until(|view| view.progress.ending.clone()).await
    }

    /// Waits until this server is in the room, as it may be again after a removal.
    pub async fn until_taking_part(&self) {
        self.until(|view| view.progress.ending.is_none().then_some(())).await;
    }

    /// Waits until this member is read-only, and a feeder has said that too few of its witnesses are in the room.
    pub async fn until_witnesses_are_absent(&self) {
        while self.ending().is_some()
            || !self.status().read_only
            || !self.contacts.lock().lacks_witnesses
            || self.waits_for_upgrades()
        {
            tokio::time::sleep(TIMERS.feed.member_stale).await;
        }
    }

    /// Waits until the room has more forward extremities than any feed has heads, and nobody merges them. The
    /// witnesses show that by calling its heads outdated for longer than a change of feeders takes.
    pub(crate) async fn until_feeds_are_too_narrow(&self) {
        let is_full = |View { progress, .. }: &View| {
            progress.heads.seals.len() == MAX_HEADS
                && progress.unmerged > 0
                && progress.ending.is_none()
        };
        let is_outdated = |view: &View| {
            let recency = self.recency(view);
            recency.is_stale(now().time, &TIMERS) && !recency.is_read_only(now().time, &TIMERS)
        };
        loop {
            self.until(|it| (is_full(it) && is_outdated(it)).then_some(())).await;
            let has_recovered = self.until(|it| (!is_outdated(it)).then_some(()));
            if timeout(TIMERS.feed.feed_renewal, has_recovered).await.is_err()
                && is_full(&self.view.borrow())
            {
                return;
            }
        }
    }

    /// Waits until the room has taken over from the member.
    pub async fn handed_over(&self) {
        self.until(|view| matches!(view.progress.ending, Some(Ending::Resident(_))).then_some(()))
            .await;
    }

    /// Ends a membership whose join was wrong, and discards its timeline and its erasures.
    pub async fn refute(&self) {
        self.discredit(Ending::Refuted).await;
    }

    /// Ends a membership whose events nobody gives, and discards its timeline. Its heads and its erasures
    /// stay, since they may be true.
    pub async fn give_up_as_lost(&self) {
        self.discredit(Ending::Lost).await;
    }

    async fn discredit(&self, ending: Ending) {
        let end = |member: &Inner, database: &mut Database, view: &mut View| {
            if !matches!(view.progress.ending, Some(Ending::Resident(_) | Ending::Refuted)) {
                if ending == Ending::Refuted {
                    member_erasures::forget(database, member.create.room_id())?;
                }
                view.progress.ending = Some(ending);
            }
            timeline::prune(member, database, &mut view.progress.timeline, 0)
        };
        let _ = self.write(end).await;
    }

    /// Whether this is the join that began the membership, and no feed has brought it yet.
    pub fn awaits_join(&self, join: &EventId) -> bool {
        let view = self.view.borrow();
        view.progress.join == *join && view.outgoing(join).is_some()
    }

    /// Ends a membership whose join the witnesses refuse, unless a feed has brought that join.
    pub async fn end_if_never_in(&self) {
        let end = |_: &Inner, _: &mut Database, view: &mut View| {
            if view.outgoing(&view.progress.join).is_some() {
                view.progress.ending.get_or_insert(Ending::Removed(None));
            }
            Ok(())
        };
        let _ = self.write(end).await;
    }

    /// How this server stands in the room.
    pub fn status(&self) -> MemberStatus {
        let (view, contacts, now) = (self.view.borrow(), self.contacts.lock(), now().time);
        let removed = matches!(view.progress.ending, Some(Ending::Removed(_) | Ending::Refuted));
        let (recency, mut heard) = (self.recency(&view), view.heard.clone());
        for (witness, at) in self.confirmations(&view) {
            let heard_at = heard.entry(witness).or_default();
            *heard_at = at.max(*heard_at);
        }
        let (stale, read_only) =
            (recency.is_stale(now, &TIMERS), recency.is_read_only(now, &TIMERS));
        let residents = contacts.residents.len();
        let outdated = Vec::from_iter(contacts.outdated().map(ServerName::as_str)).join(", ");
        let upgrade = format!(
            "These servers run an earlier version, and serve this one again once they are upgraded: {outdated}."
        );
        let warnings = [
            (!removed && stale && !outdated.is_empty(), upgrade.as_str()),
            (removed, "This server is no longer in the room."),
            (
                !removed && read_only,
                "This server is read-only until a resident and its witnesses are in reach. \
                 If they have crossed a gap, set `assume.from` and join with `until: resident`.",
            ),
            (!removed && stale, "The witnesses have not confirmed this server's view lately."),
            (
                !removed && view.progress.unmerged > 0,
                "The room has events that nobody has merged yet.",
            ),
            (
                !removed && contacts.lacks_witnesses,
                "Too few of this server's witnesses have a user in the room, so it gets no feed. \
                 Name others, or join with `until: resident`.",
            ),
            (residents < ENOUGH_RESIDENTS, "This server knows fewer than three residents."),
        ];
        MemberStatus {
            feeder: contacts.feeder.clone(),
            age_ms: recency.age(now).longest().as_millis().try_into().ok(),
            stale: stale || view.progress.unmerged > 0,
            heard: heard.into_iter().map(|(name, at)| Heard::new(name, at)).collect(),
            read_only: read_only || removed,
            removed,
            has_gap: view.progress.has_gap(),
            unmerged: view.progress.unmerged,
            unconfirmed: view.outbox.len() + view.owed,
            residents,
            warnings: warnings.into_iter().filter(|it| it.0).map(|it| it.1.into()).collect(),
        }
    }

    fn start(&self) {
        let member = self.clone();
        let taking_part = async move {
            let is_over = |view: &View| {
                matches!(
                    view.progress.ending,
                    Some(Ending::Refuted | Ending::Lost | Ending::Resident(_))
                )
                .then_some(())
            };
            tokio::select! {
                biased;
                () = member.until(is_over) => {}
                () = following::follow_whenever_in_the_room(&member) => {}
                () = gaps::keep_filling(&member) => {}
                () = pending::keep_settling(&member) => {}
                () = blanks::keep_asking_residents(&member) => {}
                () = blanks::keep_asking_witnesses(&member) => {}
                () = owed::keep_watch(&member) => {}
                () = parents::keep_confirming(&member) => {}
                () = redacted_levels::keep_restoring(&member) => {}
            }
        };
        self.spawn(taking_part);
        self.spawn(delivery::keep_offering(self.clone()));
        self.spawn(redactions::keep_scrubbing(self.clone()));
    }

    /// Wakes the tasks for which an earlier run or membership has left work.
    async fn resume_work(self) {
        let count = |member: &Inner, database: &mut Database, view: &mut View| {
            member.tables.count(database, OWED).map(|count| view.owed = count)
        };
        let _ = self.write(count).await;
    }

    /// Runs a task until it ends, the membership is forgotten or the server stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        // Unboxed, the task would take its size twice.
        tokio::spawn(self.closed.clone().run_until_cancelled_owned(Box::pin(task)));
    }

    /// Waits until the view has something that `find` is looking for.
    async fn until<T>(&self, mut find: impl FnMut(&View) -> Option<T>) -> T {
        let mut views = self.view.subscribe();
        loop {
            if let Some(found) = find(&views.borrow_and_update()) {
                return found;
            }
            // The sender lives as long as `self`, so this does not fail.
            let _ = views.changed().await;
        }
    }

    /// Reads from the member's tables, which agree with the view that `read` is given.
    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Inner, &mut Database, &View) -> io::Result<T> + Send + 'static,
    ) -> Result<T, MemberError> {
        self.with_tables(|member, view| {
            let records = &member.services.context.records;
            Ok(records.transact(|database| read(member, database, &view))?)
        })
        .await
    }

    /// Changes the tables and the view together. The view is published once the rest is durable.
    async fn write<T: Send + 'static>(
        &self,
        change: impl FnOnce(&Inner, &mut Database, &mut View) -> io::Result<T> + Send + 'static,
    ) -> Result<T, MemberError> {
        self.with_tables(|member, mut view| {
            if member.closed.is_cancelled() {
                return Err(MemberError::Stopping);
            }
            let before = view.progress.clone();
            let result = member.services.context.records.transact(|database| {
                let result = change(member, database, &mut view)?;
                view.progress.first_unsaved = outgoing::first_unsaved(&view.outbox);
                if view.progress.differs_on_disk_from(&before) {
                    member.tables.store_progress(database, &view.progress)?;
                }
                Ok(result)
            })?;
            member.view.send_replace(view);
            Ok(result)
        })
        .await
    }

    async fn with_tables<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Inner, View) -> Result<T, MemberError> + Send + 'static,
    ) -> Result<T, MemberError> {
        let (member, turn) = (self.clone(), self.authoring.prolong());
        let working = crate::blocking::spawn(move || {
            let (_turn, _writing) = (turn, member.writing.lock());
            let view = member.view.borrow().clone();
            work(&member, view)
        });
        working.await.map_err(|_| MemberError::Stopping)?
    }

    /// The first rows become durable with the join's own record, and share its fsync.
    fn store_beginning(&self) {
        let view = self.view.borrow();
        for (table, key, value) in
            self.tables.first_rows(&self.create, &view.progress, &view.outbox)
        {
            self.services.context.records.put_soon(table, &key, &value);
        }
    }

    /// Ends the member's tasks and deletes its rows.
    async fn erase(&self, successor: Successor) -> Result<(), MemberError> {
        self.closed.cancel();
        self.read(move |member, database, view| {
            let mut view = view.clone();
            // At a handover each of these has entered the room, become owed or been refused.
            if matches!(view.progress.ending, Some(Ending::Resident(_))) {
                view.outbox.clear();
            }
            delivery::leave_over(member, database, &view, &successor)?;
            member.tables.erase(database)?;
            member.tables.retain(database, OWED, |_, _| successor != Successor::None)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_state_is_called_stale_although_the_member_has_caught_up_since_reading_it() {
        let fresh = r#"{"stale": false, "read_only": false, "removed": false, "has_gap": false,
            "unconfirmed": 0, "residents": 3}"#;
        let beside = |age| serde_json::from_str::<MemberStatus>(fresh).unwrap().beside(age).stale;
        assert!(beside(Some(TIMERS.feed.member_stale)) && beside(None));
        assert!(!beside(Some(Duration::ZERO)));
    }
}
