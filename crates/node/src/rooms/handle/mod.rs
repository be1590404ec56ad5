//! The way to a room from any task.

mod committer;
mod holds;
mod open_rooms;
mod phase;
mod worker;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::TryFutureExt;
use futures::future::BoxFuture;
use parking_lot::{Condvar, Mutex};
use roomstate_certificate::At;
use roomstate_event::{Pdu, RoomId, RoomVersion, ServerName};
use roomstate_federation::{caller, now};
use roomstate_protocol::admission::Sender;
use roomstate_protocol::budget::Cost;
use roomstate_protocol::queue::{Queue, Ticket};
use roomstate_protocol::{Time, Timers};
use roomstate_store::PartialRooms;
use tokio::runtime;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot, watch};
use tokio_util::sync::CancellationToken;

use self::committer::Committer;
use self::holds::{Hold, Holds};
pub use self::holds::{idle, idle_if};
pub(super) use self::open_rooms::{OpenRooms, Urgency, lacks_descriptors, too_few_descriptors};
use self::phase::{Phase, Unloading};
use super::commits::{CommitLog, Commits};
use super::idle_note::Stored;
use super::live::LastingMemory;
use super::standing::{Standing, Summary};
use super::{Context, LiveRoom, Priority, Published};
use crate::JobError;
use crate::blocking::Erased;
use crate::keys::RoomKeys;
use crate::pace::Pace;

/// How many templates and joins may be on their way through a room's queue and back. It is reached when the
/// core is behind, or the room has stood still for a second of a storm.
const MAX_TEMPLATES: usize = 128;
const MAX_RECALL_JOBS: usize = 8;

/// A room that the server holds. Cheap to clone. Unless it is [unheld](Self::unheld), it keeps the room
/// from being unloaded.
#[derive(Clone)]
pub struct RoomHandle(Arc<Shared>, Option<Arc<Hold>>);

/// A job of any type. There are hundreds, and a generic or unboxed future would be compiled into each caller.
struct AnyJob {
    name: &'static str,
    job: Box<AnyWork>,
}

type AnyWork = dyn FnOnce(&mut LiveRoom) -> Result<Erased, JobError> + Send;
type AnyResult<'a> = BoxFuture<'a, Result<Erased, JobError>>;

impl AnyJob {
    fn new<T: Send + 'static>(
        job: impl FnOnce(&mut LiveRoom) -> Result<T, JobError> + Send + 'static,
    ) -> Self {
        let name = std::any::type_name_of_val(&job);
        Self { name, job: Box::new(move |room| job(room).map(Erased::new)) }
    }
}

pub(super) struct Shared {
    pub context: Arc<Context>,
    pub room_id: RoomId,
    pub create: Pdu,
    pub keys: RoomKeys,
    pub inbox: Mutex<Inbox>,
    /// Wakes a worker that lingers.
    pub has_job: Condvar,
    /// Locked by the worker for as long as it runs. Empty until loaded, and after a failure.
    room: Mutex<Option<Box<Loaded>>>,
    committer: Committer,
    /// That of the first job.
    runtime: OnceLock<runtime::Handle>,
    published: Mutex<Option<Arc<Published>>>,
    open_rooms: Arc<OpenRooms>,
    phase: Mutex<Phase>,
    holds: Arc<Holds>,
    unloading: Mutex<Option<Unloading>>,
    lasting: Mutex<Lasting>,
    pub summary: watch::Sender<Summary>,
    /// When the door next has work of its own.
    pub door_due: watch::Sender<Option<Time>>,
    pub commits: watch::Sender<CommitLog>,
    /// Cancelled when the room is removed, or the server stops.
    closed: CancellationToken,
    pub is_removed: AtomicBool,
    templates: Semaphore,
    /// The room keeps only a few old states ready, so questions about them take turns.
    old_state: Semaphore,
    is_in_background: AtomicBool,
}

impl Shared {
    /// Starts the worker or the committer on the room's runtime, since a caller's may end first. A worker
    /// at a lower [`Pace`] is outside it too, and a thread that it added to the pool would inherit its
    /// priority. So a task does that for both.
    fn start(&self, work: impl FnOnce() + Send + 'static) {
        let own = self.runtime.get_or_init(runtime::Handle::current);
        match runtime::Handle::try_current() {
            Ok(current) if current.id() == own.id() => drop(crate::blocking::spawn(work)),
            _ => drop(own.spawn(async { drop(crate::blocking::spawn(work)) })),
        }
    }

    pub fn pace(&self) -> Pace {
        if self.is_in_background.load(Ordering::Relaxed) { Pace::Idle } else { Pace::Full }
    }
}

/// A room in memory, and the group of jobs that has yet to be handed to its committer.
struct Loaded {
    room: LiveRoom,
    replies: Vec<Reply>,
    /// When the first of those jobs began.
    began: Instant,
    /// The room before it.
    before: Summary,
}

/// What an unloading leaves for the next load.
struct Lasting {
    /// How many events the room had.
    events: Option<usize>,
    /// As in its last [`IdleNote`](super::IdleNote).
    recovered: Option<u64>,
    memory: Option<LastingMemory>,
}

pub(super) struct Inbox {
    pub queue: Queue<Job>,
    pub has_worker: bool,
}

pub(super) struct Job {
    pub queued_at: Instant,
    /// Where in the code it comes from, for the log.
    pub name: &'static str,
    /// Whether finished jobs may be kept waiting for it, to share its commit.
    pub is_short: bool,
    /// Who pays if the room has to be loaded again for it.
    pub sender: Option<Sender>,
    pub work: Box<dyn FnOnce(&mut LiveRoom) -> Reply + Send>,
}

/// Hands a job's result to its caller. Dropping it instead tells the caller to try again.
pub(super) type Reply = Box<dyn FnOnce() + Send>;

impl RoomHandle {
    /// An unheld handle of a room that is idle if its note is `stored`, and otherwise due.
    pub(super) fn new(
        (context, open_rooms): (Arc<Context>, Arc<OpenRooms>),
        create: Pdu,
        standing: Standing,
        stored: Option<Stored>,
    ) -> Self {
        let (keys, (note, documents)) = (context.keys.room(&create), stored.unzip());
        documents.into_iter().for_each(|it| keys.load_later(it));
        let inbox = Mutex::new(Inbox { queue: Queue::new(&Timers::DEFAULT), has_worker: false });
        let summary = Summary {
            skipped: 0,
            has_assumptions: false,
            may_have_policy: false,
            loaded: false,
            standing,
            resolved: note.as_ref().map_or(0, |it| it.resolved),
            waiting: 0,
            postponed: 0,
            made_whole: note.as_ref().map_or(0, |it| it.made_whole),
            erasures: 0,
            non_joins: 0,
            turns_taken: 0,
            wants_dummy_event: false,
            has_crowded_feed: false,
            wants_current_state: false,
            needs_scrub: false,
            is_warming_up: false,
        };
        let summary = watch::Sender::new(summary);
        let events = note.as_ref().map(|it| it.resolved);
        let shared = Arc::new(Shared {
            open_rooms,
            phase: Mutex::new(note.map_or(Phase::Due, |it| Phase::Idle(Arc::new(it)))),
            holds: Arc::default(),
            unloading: Mutex::default(),
            lasting: Mutex::new(Lasting { events, recovered: events.map(|_| 0), memory: None }),
            room_id: create.room_id().into(),
            closed: context.stop.child_token(),
            is_removed: AtomicBool::new(false),
            commits: watch::Sender::default(),
            door_due: watch::Sender::default(),
            keys,
            context,
            create,
            inbox,
            has_job: Condvar::new(),
            room: Mutex::new(None),
            committer: Committer::default(),
            runtime: OnceLock::new(),
            published: Mutex::default(),
            summary,
            templates: Semaphore::new(MAX_TEMPLATES),
            old_state: Semaphore::new(1),
            is_in_background: AtomicBool::new(false),
        });
        let room = Self(shared, None);
        if events.is_none() {
            room.0.open_rooms.add_due(&room);
        }
        room
    }

    /// The create event, which identifies the room.
    pub fn create(&self) -> &Pdu {
        &self.0.create
    }

    /// The keys that count for the room's events.
    pub fn keys(&self) -> &RoomKeys {
        &self.0.keys
    }

    pub(super) fn context(&self) -> &Context {
        &self.0.context
    }

    /// The room ID.
    pub fn room_id(&self) -> &RoomId {
        &self.0.room_id
    }

    /// The room version.
    pub fn version(&self) -> RoomVersion {
        self.0.create.version()
    }

    /// The room as of its last commit. It never waits for the room.
    pub fn summary(&self) -> Summary {
        if !self.0.summary.borrow().loaded {
            self.notice_losses();
        }
        *self.0.summary.borrow()
    }

    /// Answers from the published present at the expense of `sender`, without waiting for the room.
    /// `None` means that it takes a job.
    pub(crate) fn read_published<T>(
        &self,
        sender: Option<&Sender>,
        read: impl FnOnce(&Published) -> Option<T>,
    ) -> Result<Option<T>, JobError> {
        let (context, published) = (&self.0.context, self.0.published.lock().clone());
        let Some(published) = published.filter(|it| {
            !(it.has_expired()
                || self.is_closed()
                || context.hearings.awaits_witnesses(self.room_id()))
        }) else {
            return Ok(None);
        };
        let (sender, began) = (sender.cloned().or_else(caller), now().time);
        sender.iter().try_for_each(|it| context.check_budget(it))?;
        let answer = read(&published);
        sender.inspect(|it| context.charge(it, Cost { time: now().since(began), bytes: 0 }));
        Ok(answer)
    }

    /// Whether the room is new here, so that nobody waits for anything that it does.
    pub(crate) fn is_joining(&self) -> bool {
        self.summary().standing == Standing::Joining
    }

    /// Whether the room has ever had all its history here.
    pub fn is_whole(&self) -> bool {
        !self.0.context.partial_rooms.contains(self.room_id())
    }

    /// Records durably that the room has all its history.
    pub async fn mark_whole(&self) -> Result<(), JobError> {
        let (partial_rooms, room_id) =
            (self.0.context.partial_rooms.clone(), self.room_id().clone());
        let marked = room_id.clone();
        let unmark = move |room: &mut LiveRoom| Ok(PartialRooms::unmark(&marked, room.log_mut())?);
        self.run_admitted(Priority::Live, unmark).await?;
        let remove = move || partial_rooms.remove(&room_id).map_err(JobError::unavailable);
        crate::errors::blocking_job(remove).await
    }

    /// Whether the room has minutes of history to fetch, and nobody waits for it. Its work then
    /// takes only idle time, and it keeps out of other servers' meshes and contacts.
    pub(crate) fn is_in_background(&self) -> bool {
        self.pace() == Pace::Idle
    }

    pub(crate) fn set_in_background(&self, is_in_background: bool) {
        self.0.is_in_background.store(is_in_background, Ordering::Relaxed);
    }

    /// How work for this room competes for a core.
    pub(crate) fn pace(&self) -> Pace {
        self.0.pace()
    }

    /// Wakes whenever the [`summary`](Self::summary) changes.
    pub fn watch(&self) -> watch::Receiver<Summary> {
        self.0.summary.subscribe()
    }

    /// Gives a room that is catching up a moment to finish, before a client's request is refused.
    pub async fn wait_briefly_until_serving(&self) {
        let (mut summary, patience) = (self.watch(), Timers::DEFAULT.replicas.catching_up_patience);
        let serving = async {
            if !self.summary().standing.is_serving() {
                let _ = self.load().await;
            }
            drop(summary.wait_for(|it| it.standing.is_serving()).await);
        };
        let _ = tokio::time::timeout(patience, serving).await;
    }

    /// A listener to every event that the room commits, whichever way it came in.
    pub fn commits(&self) -> Commits {
        Commits::new(self.0.commits.subscribe())
    }

    pub(super) fn watch_door(&self) -> watch::Receiver<Option<Time>> {
        self.0.door_due.subscribe()
    }

    /// Resolves once the room has been removed, or the server is stopping.
    pub fn closed(&self) -> impl Future<Output = ()> + Send + use<> {
        self.0.closed.clone().cancelled_owned()
    }

    /// Whether it is [closed](Self::closed) already.
    pub fn is_closed(&self) -> bool {
        self.0.closed.is_cancelled()
    }

    /// Whether it was deleted, or cannot be read. The server's stopping does not count.
    pub fn is_removed(&self) -> bool {
        self.0.is_removed.load(Ordering::Acquire)
    }

    /// Whether both are one room. A room that was deleted and is held again is another.
    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Ends the room's tasks, refuses all further jobs, and blocks until its file is closed.
    pub(super) fn close(&self) {
        self.remove();
        self.0.has_job.notify_one();
        let mut slot = self.0.room.lock();
        committer::finish(self);
        *slot = None;
    }

    fn remove(&self) {
        self.0.is_removed.store(true, Ordering::Release);
        self.0.closed.cancel();
        self.end_tasks(&mut self.0.phase.lock(), Phase::Due);
    }

    /// Runs a job with the room to itself, or refuses with 429 if too many wait at that priority.
    ///
    /// The result comes back only once everything that the job wrote or could have seen is
    /// durable. A job whose caller has gone by the time that its turn comes is skipped. In a
    /// handler of a federation request, the job runs [as](Self::run_as) that request's [`caller`].
    pub fn run<T: Send + 'static>(
        &self,
        priority: Priority,
        job: impl FnOnce(&mut LiveRoom) -> Result<T, JobError> + Send + 'static,
    ) -> impl Future<Output = Result<T, JobError>> + Send {
        self.admit(None, priority, AnyJob::new(job)).map_ok(Erased::restore)
    }

    /// Like [`run`](Self::run), at a remote server's expense. The job waits behind those of senders
    /// that have used less, and is refused with 429 while the sender is over its budget.
    pub fn run_as<T: Send + 'static>(
        &self,
        sender: Sender,
        priority: Priority,
        job: impl FnOnce(&mut LiveRoom) -> Result<T, JobError> + Send + 'static,
    ) -> impl Future<Output = Result<T, JobError>> + Send {
        self.admit(Some(sender), priority, AnyJob::new(job)).map_ok(Erased::restore)
    }

    fn admit(&self, sender: Option<Sender>, priority: Priority, job: AnyJob) -> AnyResult<'_> {
        Box::pin(async move {
            let sender = sender.or_else(caller);
            if let Some(sender) = &sender {
                self.0.context.check_budget_for(priority, sender)?;
            }
            self.check_queue(priority, sender.as_ref())?;
            self.submit(sender, priority, 1, job).await
        })
    }

    /// Like [`run`](Self::run), on behalf of a remote server, which must be allowed to read the
    /// whole room.
    pub async fn run_for<T: Send + 'static>(
        &self,
        server: &ServerName,
        priority: Priority,
        job: impl FnOnce(&mut LiveRoom) -> Result<T, JobError> + Send + 'static,
    ) -> Result<T, roomstate_federation::MatrixError> {
        let server = server.to_owned();
        let job = move |room: &mut LiveRoom| {
            room.present().require_full_access(&server).and_then(|()| job(room))
        };
        Ok(self.run(priority, job).await?)
    }

    /// Refuses a remote server unless it may read the whole room.
    pub async fn require_full_access(
        &self,
        server: &ServerName,
    ) -> Result<(), roomstate_federation::MatrixError> {
        self.run_for(server, Priority::Live, |_| Ok(())).await
    }

    /// If the state at `at` is an old one, gets it ready in jobs so short that joins hardly wait for
    /// them. It stays ready for as long as the result is held.
    pub async fn recall(&self, at: &At) -> Result<Option<SemaphorePermit<'_>>, JobError> {
        let asked = at.clone();
        if !self.run(Priority::Live, move |room| Ok(room.is_old(&asked))).await? {
            return Ok(None);
        }
        let turn = self.0.old_state.acquire().await.ok();
        // Whatever is left after these jobs is done by the job that needs it.
        for _ in 0..MAX_RECALL_JOBS {
            let at = at.clone();
            if self.run(Priority::Live, move |room| Ok(room.recall_in_part(&at))).await? {
                break;
            }
        }
        Ok(turn)
    }

    /// Takes a place among the joins that are beginning, or refuses with 429. Refusing a join at
    /// its first request wastes the least, and leaves the core to the joins that have begun.
    pub(crate) fn template_turn(&self) -> Result<SemaphorePermit<'_>, JobError> {
        self.0.templates.try_acquire().map_err(|_| JobError::overloaded("too many are joining"))
    }

    /// Charges a remote server for the part of a bulk transfer that is not done in a job.
    pub(crate) fn charge_bulk(&self, sender: &Sender, time: Duration) {
        if !self.0.context.is_replica(&sender.name) {
            let mut budget = self.0.context.budget_for(Priority::Bulk).lock();
            budget.charge(now().time, sender, Cost { time, bytes: 0 });
        }
    }

    /// Refuses with 429 if the queue is full.
    pub(crate) fn check_queue(
        &self,
        priority: Priority,
        sender: Option<&Sender>,
    ) -> Result<(), JobError> {
        let Shared { context, inbox, .. } = &*self.0;
        let sender = sender.filter(|it| !context.is_replica(&it.name));
        if inbox.lock().queue.is_full(priority, sender, context.settings.limits.room_queue) {
            return Err(JobError::overloaded("too much is waiting for this room"));
        }
        Ok(())
    }

    /// Like [`run`](Self::run), for work that some other limit has let in. It is never refused, but
    /// it counts against later jobs. A bulk job waits for its caller's budget.
    pub async fn run_admitted<T: Send + 'static>(
        &self,
        priority: Priority,
        job: impl FnOnce(&mut LiveRoom) -> Result<T, JobError> + Send + 'static,
    ) -> Result<T, JobError> {
        let (sender, context) = (caller(), &self.0.context);
        while let Some(sender) = sender.as_ref().filter(|_| priority == Priority::Bulk)
            && let Err(refusal) = context.check_budget_for(priority, sender)
        {
            tokio::time::sleep(refusal.retry_after().unwrap_or_default()).await;
        }
        self.run_admitted_as(sender, priority, 1, job).await
    }

    /// Like [`run_admitted`](Self::run_admitted), and at the expense of `sender`, if there is one.
    pub(crate) fn run_admitted_as<T: Send + 'static>(
        &self,
        sender: Option<Sender>,
        priority: Priority,
        weight: usize,
        job: impl FnOnce(&mut LiveRoom) -> Result<T, JobError> + Send + 'static,
    ) -> impl Future<Output = Result<T, JobError>> + Send {
        self.submit_boxed(sender, priority, weight, AnyJob::new(job)).map_ok(Erased::restore)
    }

    fn submit_boxed(
        &self,
        sender: Option<Sender>,
        priority: Priority,
        weight: usize,
        job: AnyJob,
    ) -> AnyResult<'_> {
        Box::pin(self.submit(sender, priority, weight, job))
    }

    async fn submit(
        &self,
        sender: Option<Sender>,
        priority: Priority,
        weight: usize,
        AnyJob { name, job }: AnyJob,
    ) -> Result<Erased, JobError> {
        let sender = sender.filter(|it| !self.0.context.is_replica(&it.name));
        let hold = self.0.holds.take();
        self.open_for_job().await?;
        let ticket = Ticket { priority, weight, sender: sender.clone(), arrived: now().time };
        let (answer, receiver) = oneshot::channel();
        let work = Box::new(move |room: &mut LiveRoom| -> Reply {
            if answer.is_closed() {
                return Box::new(|| ());
            }
            let (began, at_the_door) = (now().time, room.door.time_spent);
            let result = job(room);
            if let Some(sender) = sender {
                // The door has its own rules for who pays for the time that events take.
                let time = now().since(began).saturating_sub(room.door.time_spent - at_the_door);
                let mut budget = room.context.budget_for(priority).lock();
                budget.charge(now().time, &sender, Cost { time, bytes: 0 });
            }
            Box::new(move || drop(answer.send(result)))
        });
        let is_short = priority <= Priority::Live;
        let job =
            Job { queued_at: Instant::now(), name, is_short, sender: ticket.sender.clone(), work };
        self.enqueue(ticket, job, hold);
        receiver
            .await
            .map_err(|_| JobError::unavailable("the room is being recovered or closed"))?
    }

    /// Gives the worker an empty job, after which it commits what it has left open.
    fn wake_worker(&self) {
        let ticket =
            Ticket { priority: Priority::Live, weight: 0, sender: None, arrived: now().time };
        let work = Box::new(|_: &mut LiveRoom| -> Reply { Box::new(|| ()) });
        let (queued_at, name) = (Instant::now(), "commit");
        let job = Job { queued_at, name, is_short: true, sender: None, work };
        self.enqueue(ticket, job, self.0.holds.take());
    }

    /// This is not generic, so that the code which starts a worker is not compiled for every job.
    /// The queue takes over from the `hold`, since a room is unloaded only when that is empty.
    fn enqueue(&self, ticket: Ticket, job: Job, hold: Hold) {
        let had_worker = {
            let mut inbox = self.0.inbox.lock();
            inbox.queue.push(ticket, job);
            drop(hold);
            std::mem::replace(&mut inbox.has_worker, true)
        };
        if had_worker {
            self.0.has_job.notify_one();
        } else {
            let room = self.unheld();
            self.0.start(move || worker::work(&room));
        }
    }
}
