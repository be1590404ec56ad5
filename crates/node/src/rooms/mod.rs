//! The rooms that a server holds.
//!
//! A [`Room`] is single-threaded and may be busy for seconds. So each one
//! sits behind a [`RoomHandle`], which queues jobs for it and borrows a thread only while there
//! are some. An idle room costs no thread, and a busy one holds up nobody else. On a server with many
//! rooms, an idle one is unloaded too.

mod banned;
mod claim;
mod commits;
mod context;
mod current_state;
mod demotions;
mod freshness;
mod handle;
mod hearings;
mod idle_note;
mod known_residents;
mod levels;
mod live;
pub mod member_erasures;
mod membership;
mod noting_residents;
mod outdated;
mod own_events;
mod own_place;
mod preload;
mod present;
mod published;
mod redaction_limits;
mod redactions;
mod resuming;
mod scrubbing;
mod slots;
mod standing;
mod stuck;
mod template_jobs;
#[cfg(test)]
pub(crate) mod test_room;
mod unloading;
pub mod unread_events;
mod warming;

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};
use roomstate_event::{Pdu, RoomId, RoomVersion};
pub use roomstate_protocol::admission::Source;
pub(crate) use roomstate_protocol::allowance::Entitlement;
pub use roomstate_protocol::queue::Priority;
use roomstate_room::{Answer, MemoryLog, Room};
use roomstate_store::{Loss, RoomFiles, forget_holding};
use tokio::sync::{Notify, mpsc, watch};

pub(crate) use self::banned::banned_users;
pub(crate) use self::claim::whom_to_ask;
pub use self::claim::{Claim, Heard};
pub use self::commits::{Commit, Commits};
pub use self::context::Context;
pub(crate) use self::context::ParkedEvents;
pub use self::current_state::{keep_checking_restrictions, merge_beside};
pub(crate) use self::demotions::demoting_servers;
pub use self::demotions::{administrators, demotions_among};
pub use self::freshness::Observation;
pub(crate) use self::freshness::{BEHIND_WINDOW, freshness_of, observe};
use self::handle::{OpenRooms, Urgency};
pub use self::handle::{RoomHandle, idle, idle_if};
pub use self::hearings::Hearings;
pub(crate) use self::idle_note::IdleNote;
pub(crate) use self::known_residents::KnownResidents;
pub use self::levels::is_privileged;
pub(crate) use self::levels::{Levels, creators};
pub use self::live::LiveRoom;
pub use self::live::door::{
    Delivery, add_join_contact, close_for_deletion, has_unmet_servers, note_all_servers_met,
    note_unmet_servers, role_as_source,
};
pub(crate) use self::live::door::{
    close_way_in, entrant, is_closed_for_deletion, is_in_room, is_join, is_removed_behind_gap,
    join_contacts, ways_in,
};
pub(crate) use self::live::untaken::MAX_NAMED;
pub use self::membership::restricts;
pub use self::membership::{membership_in, membership_of};
pub(crate) use self::noting_residents::{is_resident, note_residents, renew_residents};
pub use self::outdated::{
    Act, Sign, may_hide_demotion, note_sign, require_current, servers_that_removed_us,
};
pub(crate) use self::outdated::{last_own_join, restore_lead};
pub(crate) use self::own_events::{excuse_own_events, was_stored_here};
pub use self::own_place::has_present;
pub(crate) use self::own_place::{
    has_had_user, has_lost_its_place, is_kept_by_resolution, is_out, other_servers_but,
};
pub use self::own_place::{
    other_servers, remaining_with_power_over, remaining_without_us, require_not_left_behind,
};
pub use self::preload::{preload, preload_residents};
pub(crate) use self::present::{ACL, Unwanted, cite_renewed, loses_a_level, require_harmless};
pub use self::present::{
    Access, Condition, Draft, Joiner, Present, StateReset, UndoneEntry, acl_allows,
};
pub(crate) use self::published::{Published, kept_statements, note_question, note_template};
pub(crate) use self::stuck::Lacked;
pub use self::stuck::{is_stuck, require_not_stuck};
pub(crate) use self::template_jobs::Applicants;
pub use self::template_jobs::{run_unless_stuck, until_current};
pub use self::unloading::keep_loading;
pub(crate) use self::unloading::keep_unloading;

pub use self::redactions::{imported as imported_redactions, leave_behind};
pub(crate) use self::redactions::{
    keep_old_transaction, precede_first_loss, reach_now, reaches_under,
};
pub use self::resuming::keep_resuming;
pub use self::scrubbing::{keep_removing_damaged_copies, keep_scrubbing};
pub use self::standing::{Standing, Summary};
pub use self::warming::{hashing_threads, keep_warming_up};
use crate::JobError;

/// Why the events of a deleted room are refused. Replicas tell that case by these words.
pub const DELETED: &str = "this server's operator has deleted that room";

/// The rooms that a server holds. Cheap to clone.
#[derive(Clone)]
pub struct Rooms {
    context: Arc<Context>,
    registry: Arc<RwLock<Registry>>,
    open_rooms: Arc<OpenRooms>,
    /// Held while a room is added, so that the slow part does not hold up look-ups.
    adding: Arc<Mutex<()>>,
}

#[derive(Default)]
struct Registry {
    /// These are unheld.
    handles: BTreeMap<RoomId, RoomHandle>,
    additions: watch::Sender<()>,
    /// Each is rung when its room is added. A member's join waits for good, and must not wake for other rooms.
    awaited: HashMap<RoomId, Weak<Notify>>,
}

impl Registry {
    fn bell_of(&mut self, room_id: &RoomId) -> Arc<Notify> {
        if self.awaited.len() == self.awaited.capacity() {
            self.awaited.retain(|_, bell| bell.strong_count() > 0);
        }
        let bell = self.awaited.get(room_id).and_then(Weak::upgrade).unwrap_or_default();
        self.awaited.insert(room_id.clone(), Arc::downgrade(&bell));
        bell
    }
}

impl Rooms {
    /// Finds the rooms in the data folder. Each is read from disk by its first job.
    pub fn find(context: Arc<Context>, is_joining: impl Fn(&str) -> bool) -> anyhow::Result<Self> {
        let (registry, adding) = Default::default();
        let rooms = Self { context, registry, open_rooms: Arc::new(OpenRooms::new()), adding };
        let creates = rooms.context.room_files.find()?;
        known_residents::note_all(&rooms.context)?;
        let mut notes = match creates.len() > rooms.kept_loaded() {
            true => IdleNote::read_all(&rooms.context)?,
            false => Default::default(),
        };
        for create in creates {
            let room_id = RoomId::from(create.room_id());
            if is_joining(&room_id) {
                rooms.context.partial_rooms.add(&room_id)?;
            }
            let standing = Standing::after_restart(&rooms.context, &room_id);
            let is_intact = standing == Standing::Consulting
                && rooms.context.losses.unreadable(&room_id).is_none();
            let note = notes.remove(&room_id).filter(|_| is_intact);
            let is_alone = note.as_ref().is_some_and(|it| it.0.sync.servers.is_empty());
            rooms.insert(create, if is_alone { Standing::Current } else { standing }, note);
        }
        Ok(rooms)
    }

    /// The room, if it is held. It is not unloaded while the result is kept.
    pub fn get(&self, room_id: &RoomId) -> Option<RoomHandle> {
        self.registry.read().handles.get(room_id).map(RoomHandle::held)
    }

    /// Like [`get`](Self::get), but the result is [unheld](RoomHandle::unheld).
    pub(crate) fn get_unheld(&self, room_id: &RoomId) -> Option<RoomHandle> {
        self.registry.read().handles.get(room_id).cloned()
    }

    /// The settings, records, metrics and the like, which all of a server's parts share.
    pub fn context(&self) -> &Arc<Context> {
        &self.context
    }

    /// Every room that is idle now, and then each room that is unloaded.
    pub(crate) fn unloadings(&self) -> mpsc::UnboundedReceiver<RoomHandle> {
        self.open_rooms.unloadings(self.matching(RoomHandle::is_idle))
    }

    /// Changes whenever a room is added.
    pub(crate) fn additions(&self) -> watch::Receiver<()> {
        self.registry.read().additions.subscribe()
    }

    /// Waits until a room is held, and is not [closed](RoomHandle::closed). The result is
    /// [unheld](RoomHandle::unheld).
    pub(crate) async fn once_held(&self, room_id: &RoomId) -> RoomHandle {
        loop {
            let added = {
                let mut registry = self.registry.write();
                match registry.handles.get(room_id).filter(|it| !it.is_closed()) {
                    Some(room) => return room.clone(),
                    None => registry.bell_of(room_id).notified_owned(),
                }
            };
            added.await;
        }
    }

    /// [Spawns](RoomHandle::spawn) a task for every room that is loaded, now and whenever one is. Its handle
    /// is [unheld](RoomHandle::unheld). Unless it ends or is [`idle`], the room is never unloaded.
    pub fn for_each_room<F>(&self, mut task: impl FnMut(RoomHandle) -> F + Send + 'static)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let mut rooms = self.open_rooms.openings();
        self.context().stop.spawn(async move {
            while let Some((room, tasks)) = rooms.recv().await {
                room.spawn_until(tasks, task(room.unheld()));
            }
        });
    }

    /// Closes a room, which ends its tasks and refuses its jobs, and deletes its files. It cannot
    /// be [added](Self::add) again until it is [undeleted](Self::undelete). It blocks.
    pub fn delete(&self, room_id: &RoomId) -> Result<(), JobError> {
        self.remove(room_id, |files| files.delete(room_id).map(|()| true)).map(drop)
    }

    /// The same for a deletion that has come back from a replica, [unless it spares the
    /// room](RoomFiles::delete_if_ended). Says whether the room is deleted.
    pub fn delete_if_ended(&self, room_id: &RoomId) -> Result<bool, JobError> {
        self.remove(room_id, |files| files.delete_if_ended(room_id))
    }

    /// Like [`delete`](Self::delete), but the room can be added again.
    pub fn discard(&self, room_id: &RoomId) -> Result<(), JobError> {
        self.remove(room_id, |files| files.discard(room_id).map(|()| true)).map(drop)
    }

    fn remove(
        &self,
        room_id: &RoomId,
        remove_files: impl FnOnce(&RoomFiles) -> std::io::Result<bool>,
    ) -> Result<bool, JobError> {
        let _adding = self.adding.lock();
        let room = self.registry.write().handles.remove(room_id);
        room.iter().for_each(RoomHandle::close);
        let Context { room_files, partial_rooms, records, .. } = &*self.context;
        IdleNote::forget(&self.context, room_id)?;
        if !remove_files(room_files).map_err(|error| self.fail(room_id, &error))? {
            let standing = Standing::after_restart(&self.context, room_id);
            room.iter().for_each(|it| drop(self.insert(it.create().clone(), standing, None)));
            return Ok(false);
        }
        records.transact(|it| forget_holding(it, room_id))?;
        self.context.hearings.forget(room_id);
        partial_rooms.remove(room_id).map_err(|error| self.fail(room_id, &error))?;
        tracing::info!(room = room_id.as_str(), "deleted a room");
        Ok(true)
    }

    /// Whether a room is deleted, once any deletion that is under way has ended. It blocks.
    pub fn is_deleted(&self, room_id: &RoomId) -> bool {
        let _adding = self.adding.lock();
        self.context.room_files.is_deleted(room_id)
    }

    /// Ends a room's deletion, [also one that only a replica remembers](RoomFiles::undelete), and says
    /// whether it was deleted here. It blocks.
    pub fn undelete(&self, room_id: &RoomId) -> Result<bool, JobError> {
        let _adding = self.adding.lock();
        self.context.room_files.undelete(room_id).map_err(|it| self.fail(room_id, &it))
    }

    /// The same, just before a join's record is stored.
    pub(crate) fn undelete_for_join(&self, room_id: &RoomId) -> Result<bool, JobError> {
        let _adding = self.adding.lock();
        self.context.room_files.undelete_for_join(room_id).map_err(|it| self.fail(room_id, &it))
    }

    /// Keeps a room that is held from a deletion that only a replica remembers. It blocks.
    pub fn keep(&self, room_id: &RoomId) -> Result<(), JobError> {
        let _adding = self.adding.lock();
        let kept = self.get(room_id).map(|_| self.context.room_files.undelete(room_id));
        kept.transpose().map(drop).map_err(|error| self.fail(room_id, &error))
    }

    /// Refuses a room that the operator has deleted.
    pub fn require_not_deleted(&self, room_id: &RoomId) -> Result<(), JobError> {
        match self.context.room_files.is_deleted(room_id) {
            true => Err(JobError::forbidden(DELETED)),
            false => Ok(()),
        }
    }

    /// How many rooms are held.
    pub fn count(&self) -> usize {
        self.registry.read().handles.len()
    }

    /// How many of them are loaded, or about to be.
    pub fn count_loaded(&self) -> usize {
        self.open_rooms.count()
    }

    /// Whether there are so many rooms that the idle ones are unloaded.
    pub(crate) fn unloads(&self) -> bool {
        self.count() > self.kept_loaded()
    }

    fn kept_loaded(&self) -> usize {
        self.open_rooms.affordable(self.context.settings.limits.rooms_kept_loaded)
    }

    /// Every room, in the order of their IDs. None is unloaded while its handle is kept, so a loop that
    /// runs a job in each must drop them as it goes.
    pub fn all(&self) -> Vec<RoomHandle> {
        self.matching(|_| true)
    }

    /// Those of [`all`](Self::all) that pass a quick test, which must not look up any room.
    pub fn matching(&self, test: impl Fn(&RoomHandle) -> bool) -> Vec<RoomHandle> {
        self.registry.read().handles.values().filter(|it| test(it)).map(RoomHandle::held).collect()
    }

    /// Whether every room passes a quick test, which must not look up any room.
    pub fn are_all(&self, test: impl Fn(&RoomHandle) -> bool) -> bool {
        self.registry.read().handles.values().all(test)
    }

    /// The room with this create event's room ID, added durably if it is new. It is whole unless it
    /// is `Joining`. It blocks.
    pub fn add(&self, create: Pdu, standing: Standing) -> Result<RoomHandle, JobError> {
        let most_rooms = self.context.settings.limits.rooms;
        self.add_within(most_rooms, create, standing, standing != Standing::Joining, None)
    }

    /// Like [`add`](Self::add), for a room whose create event the operator has posted. After a loss
    /// that may be an old export, which has to catch up as a backup does.
    pub fn add_posted(&self, create: Pdu, standing: Standing) -> Result<(), JobError> {
        let _posting = self.context.posting.lock();
        let (most_rooms, loss) = (self.context.settings.limits.rooms, self.context.loss_of_rooms());
        if loss.is_none() && standing == Standing::Behind {
            self.context.room_files.note_early(&create.room_id().into())?;
        }
        let standing = if loss.is_some() { Standing::Behind } else { standing };
        self.keep(self.add_within(most_rooms, create, standing, true, loss)?.room_id())
    }

    /// Like [`add`](Self::add), for a room that is to be fetched from a replica. No limit keeps it
    /// out, since it may have events that this server has acknowledged.
    pub fn add_for_replica(&self, create: Pdu, standing: Standing) -> Result<RoomHandle, JobError> {
        self.add_within(usize::MAX, create, standing, false, None)
    }

    /// Notes that the operator has posted or made a room's create event. If the room is whole
    /// nowhere, because its first server lost its disk at once, it then begins here. It blocks.
    pub fn note_posted(&self, room_id: &RoomId) -> Result<(), JobError> {
        let is_catching_up = !self.context.losses.outstanding_in(room_id).is_empty()
            || self.get(room_id).is_some_and(|it| !it.summary().standing.is_caught_up());
        let noted = self.context.partial_rooms.note_posted(room_id, is_catching_up);
        noted.map_err(|error| self.fail(room_id, &error))
    }

    fn add_within(
        &self,
        most_rooms: usize,
        create: Pdu,
        standing: Standing,
        is_whole: bool,
        after_loss: Option<Loss>,
    ) -> Result<RoomHandle, JobError> {
        let _adding = self.adding.lock();
        if let Some(handle) = self.get(&create.room_id().into()) {
            return Ok(handle);
        }
        self.require_not_deleted(&create.room_id().into())?;
        if !can_start_room(&create) {
            return Err(JobError::invalid("that is not a valid create event"));
        }
        if self.registry.read().handles.len() >= most_rooms {
            return Err(JobError::overloaded(format!(
                "this server holds as many rooms as it is allowed to: limits.rooms is {most_rooms}"
            )));
        }
        // A replica's room may have to wait for a place, but not for the descriptors that list it.
        let is_for_replica = most_rooms == usize::MAX;
        match is_for_replica {
            true => self.open_rooms.require_descriptors(&self.context)?,
            false => self.open_rooms.require_place(&self.context, Urgency::Request)?,
        }
        let (Context { room_files, partial_rooms, losses, .. }, room_id) =
            (&*self.context, &create.room_id().into());
        // The mark comes first, so that no crash leaves an empty room that passes for whole.
        let marked =
            if is_whole { partial_rooms.remove(room_id) } else { partial_rooms.add(room_id) };
        marked
            .and_then(|()| after_loss.iter().try_for_each(|loss| losses.pass_on(loss, room_id)))
            .and_then(|()| room_files.add(&create))
            .map_err(|error| self.fail(room_id, &error))?;
        tracing::info!(room = create.room_id(), "holding a new room");
        let room = self.insert(create, standing, None);
        if !is_for_replica
            || self.open_rooms.require_place(&self.context, Urgency::Background).is_ok()
        {
            room.open();
        }
        Ok(room)
    }

    /// Stops the server after a failed write.
    fn fail(&self, room_id: &RoomId, error: &std::io::Error) -> JobError {
        if handle::lacks_descriptors(&self.context, error) {
            return handle::too_few_descriptors();
        }
        self.context.stop.fail(format!("room {room_id}: {error}"));
        JobError::unavailable("the server is stopping")
    }

    fn insert(
        &self,
        create: Pdu,
        standing: Standing,
        note: Option<idle_note::Stored>,
    ) -> RoomHandle {
        let parts = (self.context.clone(), self.open_rooms.clone());
        let handle = RoomHandle::new(parts, create, standing, note);
        let mut registry = self.registry.write();
        registry.handles.insert(handle.room_id().into(), handle.clone());
        registry.additions.send_replace(());
        if let Some(bell) = registry.awaited.remove(handle.room_id()).and_then(|it| it.upgrade()) {
            bell.notify_waiters();
        }
        handle.held()
    }
}

/// Whether the event is a create event that the rules accept, and that every reader takes for the same.
///
/// In versions 6 to 10 its ID and signatures hold under any of them, so whoever has told us the
/// version could otherwise choose the rules.
pub fn can_start_room(event: &Pdu) -> bool {
    check_create(event).is_ok()
}

/// Says why an event [cannot start a room](can_start_room).
pub(crate) fn check_create(event: &Pdu) -> Result<(), JobError> {
    let invalid = || JobError::invalid("that is not a valid create event");
    if RoomVersion::declared_in(event.content()) != Ok(event.version()) {
        return Err(invalid());
    }
    event.check_size().map_err(JobError::invalid)?;
    let answer =
        Room::create(event.clone(), MemoryLog::default()).and_then(|mut it| it.answer(&event.id()));
    let Ok(Answer::Resolved(resolved)) = answer else { return Err(invalid()) };
    let rejected = |rule| JobError::invalid(format!("the rules reject this create event: {rule}"));
    resolved.verdict.map_err(rejected)
}
