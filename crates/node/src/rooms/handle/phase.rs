//! Opening a room, and unloading it.
//!
//! A room's handle is never replaced, and only its one worker reads or closes its file. So no room is
//! open twice, and a job that comes during an unloading just runs after it, and loads the room again.
//! The worker unloads a room only if no [hold](super::holds) has been taken since it was found idle,
//! and every job and every poll of a task begins by taking one.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use roomstate_federation::now;
use roomstate_protocol::{Time, Timers};
use tokio_util::sync::CancellationToken;

use super::holds::idle;
use super::open_rooms::Urgency;
use super::{Loaded, RoomHandle, Shared, committer};
use crate::JobError;
use crate::keys::RoomKeys;
use crate::rooms::commits::CommitLog;
use crate::rooms::{IdleNote, LiveRoom, Priority, Standing};

pub(super) enum Phase {
    /// It is loaded, or about to be, and its tasks run until the token is cancelled.
    Open { tasks: CancellationToken, used_at: Time },
    /// It is unloaded, and has nothing to do.
    Idle(Arc<IdleNote>),
    /// It is unloaded, and may have something to do.
    Due,
}

/// The finding that a room is idle.
pub(super) struct Unloading {
    note: IdleNote,
    keys: Vec<String>,
    /// The room's holds at that time.
    calm: u64,
}

impl RoomHandle {
    /// A handle that keeps the room loaded, as do those that [`Rooms`](crate::rooms::Rooms) gives out.
    pub fn held(&self) -> Self {
        Self(self.0.clone(), Some(Arc::new(self.0.holds.take())))
    }

    /// A handle that may be kept for good. Its jobs load the room, but do not count as use.
    pub fn unheld(&self) -> Self {
        Self(self.0.clone(), None)
    }

    /// Whether the room is unloaded, and has nothing to do.
    pub fn is_idle(&self) -> bool {
        self.idle_note().is_some()
    }

    /// Whether it has been idle since the start.
    pub fn has_been_idle(&self) -> bool {
        self.0.lasting.lock().recovered.is_some()
    }

    /// What is known of the room, if it [is idle](Self::is_idle).
    pub(crate) fn idle_note(&self) -> Option<Arc<IdleNote>> {
        self.notice_losses();
        match &*self.0.phase.lock() {
            Phase::Idle(note) if !self.is_removed() => Some(note.clone()),
            _ => None,
        }
    }

    /// Whether the room is loaded, or about to be.
    pub(crate) fn is_open(&self) -> bool {
        self.tasks().is_some()
    }

    /// Has an idle room loaded when its turn comes.
    pub(crate) fn load_soon(&self) {
        let mut phase = self.0.phase.lock();
        if matches!(*phase, Phase::Idle(_)) {
            *phase = Phase::Due;
            self.0.open_rooms.add_due(self);
        }
    }

    /// Waits until the room has been read from disk.
    pub async fn load(&self) -> Result<(), JobError> {
        match self.summary().loaded {
            true => Ok(()),
            false => self.run_admitted(Priority::Live, |_| Ok(())).await,
        }
    }

    /// Says that a room which has had this note since the start has consulted its other servers.
    pub(crate) fn mark_consulted(&self, note: &Arc<IdleNote>) {
        self.notice_losses();
        if matches!(&*self.0.phase.lock(), Phase::Idle(same) if Arc::ptr_eq(same, note)) {
            self.0.summary.send_modify(|summary| summary.standing = Standing::Current);
        }
    }

    /// Runs a task until it ends, or the room is [closed](Self::closed) or unloaded. It keeps the room
    /// loaded, except while it is [`idle`].
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let _hold = self.0.holds.take();
        self.spawn_until(self.open(), task);
    }

    /// Runs a task as [`spawn`](Self::spawn) does, anew whenever the room is loaded, until one ends by
    /// itself. It never loads the room.
    pub(crate) async fn whenever_loaded<F: Future<Output = ()>>(&self, task: impl Fn() -> F) {
        let mut summary = self.watch();
        let repeat = async {
            loop {
                let _ = idle(summary.wait_for(|it| it.loaded)).await;
                let has_ended = match self.tasks() {
                    Some(tasks) => until_cancelled(tasks, Box::pin(task())).await.is_some(),
                    None => false,
                };
                if has_ended || self.is_closed() {
                    return;
                }
            }
        };
        self.track(repeat).await;
    }

    pub(in crate::rooms) fn spawn_until(
        &self,
        tasks: CancellationToken,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        self.spawn_boxed(tasks, Box::pin(task));
    }

    fn spawn_boxed(&self, tasks: CancellationToken, task: BoxFuture<'static, ()>) {
        tokio::spawn(self.track(until_cancelled(tasks, task)));
    }

    /// For how long an open room has not been used, if nothing holds it.
    pub(in crate::rooms) fn unused_for(&self) -> Option<Duration> {
        match &*self.0.phase.lock() {
            Phase::Open { used_at, .. } => self.0.holds.calm().map(|_| now().since(*used_at)),
            _ => None,
        }
    }

    /// Unloads the room if `describe` finds it idle, and nothing happens to it meanwhile.
    pub(in crate::rooms) async fn unload(
        &self,
        describe: impl FnOnce(&mut LiveRoom) -> Result<Option<IdleNote>, JobError> + Send + 'static,
    ) {
        let shared = self.0.clone();
        let look = move |room: &mut LiveRoom| {
            let Some(calm) = shared.holds.calm() else { return Ok(()) };
            let Ok(Some(note)) = describe(room) else {
                shared.note_use();
                return Ok(());
            };
            let file = room.log_mut();
            let keys = shared.keys.save(file).and_then(|()| RoomKeys::saved_in(file))?;
            *shared.unloading.lock() = Some(Unloading { note, keys, calm });
            Ok(())
        };
        let _ = self.run_admitted(Priority::Bulk, look).await;
    }

    /// Opens the room, and waits a while for a place if there is none.
    pub(super) async fn open_for_job(&self) -> Result<(), JobError> {
        let (Shared { context, open_rooms, .. }, began) = (&*self.0, now().time);
        let timers = &Timers::DEFAULT;
        while !self.is_open()
            && let Err(refusal) = open_rooms.require_place(context, Urgency::Request)
        {
            if now().since(began) >= timers.sync.sync_request {
                return Err(refusal);
            }
            tokio::time::sleep(*timers.retry.start()).await;
        }
        self.open();
        if self.1.is_some() {
            self.0.note_use();
        }
        Ok(())
    }

    /// Opens the room unless it is open, and returns the token that ends its tasks.
    pub(in crate::rooms) fn open(&self) -> CancellationToken {
        if let Some(tasks) = self.tasks() {
            return tasks;
        }
        self.notice_losses();
        let mut phase = self.0.phase.lock();
        match &*phase {
            Phase::Open { tasks, .. } => return tasks.clone(),
            _ if self.is_removed() => return self.0.closed.clone(),
            _ => {}
        }
        let tasks = self.0.closed.child_token();
        *phase = Phase::Open { tasks: tasks.clone(), used_at: now().time };
        self.0.open_rooms.add(self, &tasks);
        tasks
    }

    /// An unloaded room has no task to notice a loss, so whoever looks at it does.
    pub(super) fn notice_losses(&self) {
        let Shared { context, room_id, summary, lasting, .. } = &*self.0;
        let newest = context.losses.outstanding_in(room_id).iter().map(|it| it.serial).max();
        let Some(newest) = newest else { return };
        let mut phase = self.0.phase.lock();
        if matches!(*phase, Phase::Open { .. })
            || lasting.lock().recovered.is_none_or(|it| it >= newest)
        {
            return;
        }
        let standing = Standing::after_restart(context, room_id);
        summary.send_if_modified(|it| std::mem::replace(&mut it.standing, standing) != standing);
        if matches!(std::mem::replace(&mut *phase, Phase::Due), Phase::Idle(_)) {
            self.0.open_rooms.add_due(self);
        }
    }

    /// For the worker, when it has run out of jobs: carries out an unloading that still stands.
    pub(super) fn finish_unloading(&self, slot: &mut Option<Box<Loaded>>) {
        let Some(Unloading { note, keys, calm }) = self.0.unloading.lock().take() else { return };
        committer::finish(self);
        let (mut phase, note) = (self.0.phase.lock(), Arc::new(note));
        let stands = self.0.holds.calm() == Some(calm) && self.0.context.stop.failure().is_none();
        let Some(loaded) = slot.take_if(|_| stands) else { return };
        {
            let mut lasting = self.0.lasting.lock();
            (lasting.events, lasting.recovered) = (Some(note.resolved), Some(note.recovered));
        }
        self.end_tasks(&mut phase, Phase::Idle(note.clone()));
        drop(phase);
        let memory = loaded.room.close();
        self.0.lasting.lock().memory = Some(memory);
        self.0.inbox.lock().queue.shrink();
        self.0.committer.shrink();
        note.store(&self.0.context, self.room_id(), keys);
        self.0.open_rooms.tell_of_unloading(self);
        tracing::debug!(room = self.room_id().as_str(), "unloaded");
    }

    /// For the worker: gives up a room that could not be read for want of descriptors, to try again later.
    pub(super) fn put_off_loading(&self) {
        self.end_tasks(&mut self.0.phase.lock(), Phase::Due);
        self.0.open_rooms.add_due(self);
    }

    pub(super) fn end_tasks(&self, phase: &mut Phase, next: Phase) {
        if let Phase::Open { tasks, .. } = std::mem::replace(phase, next) {
            tasks.cancel();
            self.0.open_rooms.remove(self.room_id());
        }
        self.0.summary.send_if_modified(|summary| std::mem::take(&mut summary.loaded));
        *self.0.published.lock() = None;
        self.0.commits.send_replace(CommitLog::default());
    }

    fn tasks(&self) -> Option<CancellationToken> {
        match &*self.0.phase.lock() {
            Phase::Open { tasks, .. } => Some(tasks.clone()),
            _ => None,
        }
    }

    /// A poll whose hold has come too late for an unloading waits here until that has ended its task.
    fn track<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        let shared = self.0.clone();
        self.0.holds.track(move || drop(shared.phase.lock()), future)
    }
}

impl Shared {
    pub(super) fn note_use(&self) {
        if let Phase::Open { used_at, .. } = &mut *self.phase.lock() {
            *used_at = now().time;
        }
    }
}

/// Unlike the token's own method, this never polls the future once the token is cancelled.
async fn until_cancelled<F: Future>(token: CancellationToken, future: F) -> Option<F::Output> {
    tokio::select! {
        biased;
        () = token.cancelled() => None,
        outcome = future => Some(outcome),
    }
}
