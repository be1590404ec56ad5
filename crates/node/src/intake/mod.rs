//! How events get in, from the operator and from other servers alike.
//!
//! An event is *screened* (parsed, its signatures checked), and then either offered to its room's
//! [door](Delivery) or, if its key or its room is still unknown, *parked*. Either way it is durable
//! before the caller hears back.

mod erasure;
mod key_eviction;
mod parked;
mod redacted;
mod release;
mod screen;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use roomstate_event::{EventId, Pdu, RoomId};
use roomstate_federation::now;
use roomstate_protocol::Timers;
use roomstate_protocol::admission::{Role, Sender};
use roomstate_room::Inserted;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub use self::key_eviction::keep_evicting;
pub use self::parked::Parked;
pub(crate) use self::parked::ParkedEvent;
pub use self::parked::{Lacks, ParkedOverview, Provenance};
pub use self::redacted::Redacted;
use self::screen::Screened;
use crate::keys::Verified;
use crate::rooms::{Entitlement, ParkedEvents, Rooms, is_join};
use crate::{Delivery, JobError, LiveRoom, Priority, RoomHandle, Settings, Source, errors};

/// About what it takes to parse a small event and check its signature, good or bad.
pub(crate) const SCREENING_TIME: Duration = Duration::from_micros(80);
const BULK_BATCHES_AT_ONCE: usize = 2;
/// Keys are sought for this many of the events that a stranger delivers together.
const MAX_SOUGHT: usize = 8;

/// An event on its way in. Its signatures have yet to be checked.
#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "it lives for the length of one request")]
pub enum Incoming {
    /// As JSON, of any room version.
    Json(Bytes),
    /// Already parsed or unpacked, under its room's version.
    Parsed(Pdu),
}

impl From<Bytes> for Incoming {
    fn from(json: Bytes) -> Self {
        Self::Json(json)
    }
}

impl From<Pdu> for Incoming {
    fn from(event: Pdu) -> Self {
        Self::Parsed(event)
    }
}

impl Incoming {
    fn weight(&self) -> usize {
        match self {
            Self::Json(json) => weight_of(json.len()),
            Self::Parsed(event) => weight_of(event.size_bytes()),
        }
    }

    fn json(&self) -> Bytes {
        match self {
            Self::Json(json) => json.clone(),
            Self::Parsed(event) => event.to_json().into(),
        }
    }
}

/// An event that is durable here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Saved {
    /// Its ID.
    pub id: EventId,
    /// If not, it is parked, and has another ID under some versions that its room may have.
    pub is_id_certain: bool,
    /// What its room made of it, or `None` if it is parked.
    pub inserted: Option<Inserted>,
}

/// How some events have come.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Arrival {
    source: Source,
    provenance: Provenance,
    /// Whether somebody may have been told already that they are saved. It is too late to drop them then.
    is_acknowledged: bool,
}

impl Arrival {
    /// Whether a remote server has sent them unasked, to us or to the replica that passes them on.
    fn is_pushed_by_remote(&self) -> bool {
        matches!(self.source, Source::Pushed(_)) && self.provenance == Provenance::Remote
    }
}

/// What became of each event of a submission, in order. An error with a retry hint is not final.
pub type Outcomes = Vec<Result<Saved, JobError>>;

/// The events of one room whose signatures are good, each with its index in the submission.
type Ready = VecDeque<(usize, Verified)>;

/// The way in for events whose signatures are yet to be checked.
pub struct Intake {
    rooms: Rooms,
    /// The events that await a key or a room.
    pub parked: Parked,
    /// The events that have come only as redacted copies.
    pub redacted: Redacted,
    /// Whether the server knows of every room that it held before its start.
    has_room_list: Box<dyn Fn() -> bool + Send + Sync>,
    /// One permit for each live event that awaits screening. Taken before any work is spent on it,
    /// so that under overload a refusal costs next to nothing.
    live: Arc<Semaphore>,
    bulk: Arc<Semaphore>,
    screening: Semaphore,
    /// Held while a room's parked events are released, so that no two tasks release the same ones.
    releasing: parking_lot::Mutex<BTreeMap<RoomId, Weak<tokio::sync::Mutex<()>>>>,
}

impl Intake {
    /// Reads the parked events from disk. Until `has_room_list`, an unknown room may be a lost one.
    pub fn open(
        rooms: Rooms,
        has_room_list: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Result<Arc<Self>, JobError> {
        let context = rooms.context().clone();
        let settings = &context.settings;
        let intake = Arc::new(Self {
            live: Arc::new(Semaphore::new(settings.limits.intake_events as usize)),
            bulk: Arc::new(Semaphore::new(BULK_BATCHES_AT_ONCE)),
            screening: Semaphore::new(settings.thread_count()),
            releasing: Default::default(),
            parked: Parked::load(context.clone(), rooms.clone())?,
            redacted: Redacted::default(),
            has_room_list: Box::new(has_room_list),
            rooms,
        });
        context.parked.get_or_init(|| Arc::<Self>::downgrade(&intake));
        Ok(intake)
    }

    /// Waits for the batches that are queued for screening just now. They then reach their rooms
    /// together, and share each room's fsync.
    async fn let_others_catch_up(&self) {
        drop(self.screening.acquire().await);
    }

    fn settings(&self) -> &Settings {
        &self.rooms.context().settings
    }

    /// Takes in events of any rooms, in any order. They are durable *here* when this
    /// returns; an acknowledgement also needs copies on the replicas.
    ///
    /// When the server is busy, `Live` events get 429 and `Bulk` ones wait for their turn.
    pub async fn submit(
        self: &Arc<Self>,
        source: Source,
        priority: Priority,
        events: Vec<impl Into<Incoming>>,
    ) -> Result<Outcomes, JobError> {
        self.submit_relayed(source, Provenance::default(), priority, events).await
    }

    /// Like [`submit`](Self::submit), for a replica that says where it has the events from.
    pub async fn submit_relayed(
        self: &Arc<Self>,
        source: Source,
        provenance: Provenance,
        priority: Priority,
        events: Vec<impl Into<Incoming>>,
    ) -> Result<Outcomes, JobError> {
        // A replica delivers in bulk only what it hands back. A remote server's event that it has parked
        // is kept whatever we make of it, or that server's whole transaction would fail again and again.
        let (provenance, is_acknowledged) = match source.sender() {
            None => (Provenance::Operator, false),
            Some(it) if self.settings().is_replica(&it.name) => {
                (provenance, priority == Priority::Bulk || provenance == Provenance::Remote)
            }
            Some(_) => (Provenance::Remote, false),
        };
        let arrival = Arrival { source: source.clone(), provenance, is_acknowledged };
        let events: Vec<Incoming> = events.into_iter().map(Into::into).collect();
        let weight = events.iter().map(Incoming::weight).sum();
        if let Source::Pushed(_) | Source::Gossiped(_) = &source {
            self.rooms.context().charge_for_reading(&source, SCREENING_TIME * weight as u32)?;
        }
        let permit = self.reserve(priority, weight).await?;
        let intake = self.clone();
        // The work goes on to its end even if the client hangs up.
        tokio::spawn(async move {
            let screened = intake.screen(&arrival, priority, events.clone()).await?;
            if source == Source::Operator && priority == Priority::Live && events.len() > 1 {
                intake.let_others_catch_up().await;
            }
            // From here on each room's own queue is the bound, so a stuck room holds up no other.
            drop(permit);
            let outcomes = intake.take_in(arrival, priority, events, screened).await?;
            outcomes.iter().for_each(|outcome| intake.count(outcome));
            Ok(outcomes)
        })
        .await
        .map_err(JobError::internal)?
    }

    /// Takes a place among the events that await screening.
    async fn reserve(
        &self,
        priority: Priority,
        weight: usize,
    ) -> Result<Option<OwnedSemaphorePermit>, JobError> {
        Ok(match priority {
            Priority::Join => None,
            Priority::Feed | Priority::Backlog | Priority::Bulk => {
                self.bulk.clone().acquire_owned().await.ok()
            }
            Priority::Live => {
                let permits = weight.min(self.settings().limits.intake_events as usize) as u32;
                let permit = self.live.clone().try_acquire_many_owned(permits);
                Some(
                    permit
                        .map_err(|_| JobError::overloaded("too many events are on their way in"))?,
                )
            }
        })
    }

    async fn take_in(
        self: &Arc<Self>,
        arrival: Arrival,
        priority: Priority,
        events: Vec<Incoming>,
        (screened, opened): (Vec<Screened>, Vec<RoomId>),
    ) -> Result<Outcomes, JobError> {
        let source = arrival.source.clone();
        let delivery = || Delivery::new(source.clone());
        let (mut outcomes, mut unverified) = insert(delivery, priority, screened).await?;
        let (mut indices, mut to_park, mut of_strangers) = (Vec::new(), Vec::new(), Vec::new());
        for (index, outcome) in outcomes.iter().enumerate().filter(|_| arrival.is_acknowledged) {
            let keep = |error| self.with_verdict(&arrival, &events[index].json(), error);
            unverified.extend(outcome.as_ref().err().and_then(keep).map(|it| (index, it)));
        }
        for (index, it) in unverified {
            let checked = self.check_unverified(&source, priority, &it.event).await;
            let is_late_join = is_join(&it.event) && matches!(checked, Ok(Some(_)));
            let (claim, work) = match checked {
                Ok(Some((role, _))) if role.is_stranger() => {
                    of_strangers.push((index, it.event));
                    continue;
                }
                Ok(Some((Role::InRoom, work))) => (Entitlement::Member, work),
                Ok(Some((_, work))) => (Entitlement::Unknown, work),
                Ok(None) if arrival.is_acknowledged => (Entitlement::Saved, 0),
                Ok(None) => (Entitlement::Unknown, 0),
                Err(error) => {
                    outcomes[index] = Err(error);
                    continue;
                }
            };
            let parking = (it, events[index].json(), claim, work);
            if let (Source::Pushed(sender), true) = (&source, is_late_join) {
                outcomes[index] = Err(self.park_unacknowledged(sender, parking).await?);
                continue;
            }
            indices.push(index);
            to_park.push(parking);
        }
        if !of_strangers.is_empty() {
            let (indices, events): (Vec<_>, Vec<_>) = of_strangers.into_iter().unzip();
            let screened = self.screen_seeking(&source, events).await;
            let (taken, _) = insert(delivery, priority, screened).await?;
            indices.into_iter().zip(taken).for_each(|(index, it)| outcomes[index] = it);
        }
        if !to_park.is_empty() {
            let (intake, stranger) = (self.clone(), self.remote_server(&source));
            let posted =
                to_park.iter().filter(|_| source == Source::Operator).map(|it| &it.0.event);
            let posted = Vec::from_iter(posted.map(|it| (RoomId::from(it.room_id()), it.id())));
            let parked =
                errors::blocking_job(move || intake.parked.park(&arrival, stranger, to_park));
            indices.into_iter().zip(parked.await?).for_each(|(index, it)| outcomes[index] = it);
            self.note_posted(&posted).await?;
        }
        for room_id in &opened {
            self.release_parked(room_id).await;
        }
        Ok(outcomes)
    }

    /// Parks a pushed join like one that gossip has brought, and returns the answer for its sender. Once
    /// acknowledged, it would have to be taken whenever its key comes, also after its sender's ban.
    async fn park_unacknowledged(
        self: &Arc<Self>,
        sender: &Sender,
        join: (ParkedEvent, Bytes, Entitlement, u64),
    ) -> Result<JobError, JobError> {
        let (intake, source) = (self.clone(), Source::Gossiped(sender.clone()));
        let stranger = self.remote_server(&source);
        let arrival = Arrival { source, provenance: Provenance::Remote, is_acknowledged: false };
        let park = move || intake.parked.park(&arrival, stranger, vec![join]);
        let refusal = errors::blocking_job(park).await?.into_iter().find_map(Result::err);
        Ok(refusal
            .unwrap_or_else(|| JobError::unavailable("the key of that join is not known yet")))
    }

    /// Tells the rooms of the operator's events that were parked, since their presents lack those.
    async fn note_posted(&self, posted: &[(RoomId, EventId)]) -> Result<(), JobError> {
        for posted in posted.chunk_by(|one, next| one.0 == next.0) {
            let Some(room) = self.rooms.get(&posted[0].0) else { continue };
            let ids = Vec::from_iter(posted.iter().map(|it| it.1));
            let note =
                move |room: &mut LiveRoom| ids.into_iter().try_for_each(|id| room.note_posted(id));
            room.run_admitted(Priority::Live, note).await?;
        }
        Ok(())
    }

    /// Refuses a remote server's event that its room would not take once the key has come, and
    /// otherwise says what that server is to the room, and how much work the event may be.
    async fn check_unverified(
        &self,
        source: &Source,
        priority: Priority,
        event: &Pdu,
    ) -> Result<Option<(Role, u64)>, JobError> {
        let room = self.remote_server(source).and_then(|_| self.rooms.get(&event.room_id().into()));
        let Some(room) = room else { return Ok(None) };
        let (event, delivery) = (event.clone(), Delivery::new(source.clone()));
        let check = move |room: &mut LiveRoom| delivery.check_unverified(room, &event).map(Some);
        room.run_admitted_as(source.sender().cloned(), priority, 1, check).await
    }

    /// Screens a stranger's events while their keys are sought. They are never parked: that would
    /// acknowledge them, and let anybody fill the space for parked events for good.
    async fn screen_seeking(&self, source: &Source, events: Vec<Pdu>) -> Vec<Screened> {
        let deliverer = source.sender().map(|sender| sender.name.as_str());
        let screen = async |(number, event): (usize, Pdu)| {
            let room = self.rooms.get(&event.room_id().into()).filter(|_| number < MAX_SOUGHT);
            let Some(room) = room else {
                return Screened::Refused(JobError::overloaded("too many keys are unknown"));
            };
            let outcome = room.keys().verify_seeking(&event, deliverer).await;
            // The keys that it has been checked under were not known before.
            let _ = self.charge_for_signatures(source, room.keys(), &event);
            match outcome {
                Ok(event) => Screened::Ready(room, event),
                Err(error) => Screened::Refused(error.into()),
            }
        };
        futures::future::join_all(events.into_iter().enumerate().map(screen)).await
    }

    /// The deliverer, unless it is the operator or a replica. Only those can start a room.
    fn remote_server(&self, source: &Source) -> Option<Arc<str>> {
        let name = &source.sender()?.name;
        (!self.settings().is_replica(name)).then(|| name.as_str().into())
    }

    fn count(&self, outcome: &Result<Saved, JobError>) {
        let outcome = match outcome.as_ref().map(|saved| saved.inserted) {
            Ok(Some(Inserted::Resolved)) => "resolved",
            Ok(Some(Inserted::Waiting)) => "waiting",
            Ok(Some(Inserted::Duplicate)) => "duplicate",
            Ok(None) => "parked",
            Err(_) => "refused",
        };
        self.rooms.context().metrics.events.get_or_create(&[("outcome", outcome)]).inc();
    }
}

impl ParkedEvents for Intake {
    fn holds(&self, room_id: &RoomId, id: &EventId) -> bool {
        self.parked.is_waiting(room_id, id)
    }

    fn cites(&self, id: &EventId) -> bool {
        self.parked.cites(id)
    }

    fn has_any(&self, room_id: &RoomId) -> bool {
        self.parked.waiting_in(room_id) > 0
    }

    fn additions(&self) -> u64 {
        self.parked.additions()
    }

    fn posted(&self, room_id: &RoomId, id: &EventId) -> Result<Option<Pdu>, JobError> {
        self.parked.posted(room_id, id)
    }
}

/// A large event counts as several, so that a limit on events is one on memory too.
pub(crate) fn weight_of(bytes: usize) -> usize {
    1 + bytes / 4096
}

/// What an event's further signature checks take. Each hashes the whole event, and is made again to
/// note which key has signed.
pub(crate) fn time_for_checks(event: &Pdu, checks: usize) -> Duration {
    SCREENING_TIME * (2 * checks * weight_of(event.signed_bytes().len())) as u32
}

/// Offers the events that are ready to their rooms, and returns the others with their indices.
async fn insert(
    delivery: impl Fn() -> Delivery,
    priority: Priority,
    screened: Vec<Screened>,
) -> Result<(Outcomes, Vec<(usize, ParkedEvent)>), JobError> {
    let (mut outcomes, mut to_park) = (Outcomes::new(), Vec::new());
    let mut by_room = BTreeMap::<String, (RoomHandle, Ready)>::new();
    for (index, screened) in screened.into_iter().enumerate() {
        outcomes.push(match screened {
            Screened::Refused(error) => Err(error),
            Screened::Park(it) => {
                let saved = it.saved();
                to_park.push((index, it));
                Ok(saved)
            }
            Screened::Ready(room, event) => {
                let id = event.id();
                let (_, ready) =
                    by_room.entry(room.room_id().into()).or_insert((room, Ready::new()));
                ready.push_back((index, event));
                Ok(Saved { id, is_id_certain: true, inserted: None })
            }
        });
    }
    let deliveries = by_room.into_values().map(|(room, ready)| {
        let delivery = delivery();
        async move {
            let (indices, events): (Vec<_>, Vec<_>) = ready.into_iter().unzip();
            let admitted = deliver(&room, delivery, priority, events).await?;
            Ok::<_, JobError>(indices.into_iter().zip(admitted))
        }
    });
    for (index, admitted) in futures::future::try_join_all(deliveries).await?.into_iter().flatten()
    {
        match (&mut outcomes[index], admitted) {
            (Ok(saved), Ok(inserted)) => saved.inserted = Some(inserted),
            (outcome, Err(error)) => *outcome = Err(error),
            (Err(_), Ok(_)) => {}
        }
    }
    Ok((outcomes, to_park))
}

/// Offers events to a room in their order, in as many short jobs as that takes. Joins and other
/// senders get their turns between the jobs.
pub async fn deliver(
    room: &RoomHandle,
    mut delivery: Delivery,
    priority: Priority,
    events: Vec<Verified>,
) -> Result<Vec<Result<Inserted, JobError>>, JobError> {
    let (mut events, mut outcomes) = (VecDeque::from(events), Vec::new());
    while !events.is_empty() {
        let weight = events.iter().map(|event| weight_of(event.size_bytes())).sum();
        let sender = delivery.sender().cloned();
        let job = move |room: &mut LiveRoom| {
            let began = now().time;
            while let Some(event) = events.pop_front() {
                outcomes.push(delivery.admit(room, event)?);
                if now().since(began) >= Timers::DEFAULT.admission.delivery_slice {
                    break;
                }
            }
            Ok((delivery, events, outcomes))
        };
        (delivery, events, outcomes) = room.run_admitted_as(sender, priority, weight, job).await?;
    }
    Ok(outcomes)
}
