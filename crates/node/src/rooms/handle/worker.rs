//! Runs a room's jobs, and hands them to its [`committer`] in groups.

use std::io;
use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use roomstate_federation::now;
use roomstate_protocol::budget::Cost;
use roomstate_room::{FalseTop, Position, RoomError};
use roomstate_store::{Cause, is_damage, is_unreadable, list_event_ids, note_events};

use super::committer::{self, Group};
use super::open_rooms::lacks_descriptors;
use super::{Job, Loaded, RoomHandle, Shared};
use crate::pace::Pace;
use crate::rooms::live::door::{note_unmet_servers_in, withdraw_if_asked};
use crate::rooms::own_events::expect_own_events;
use crate::rooms::{LiveRoom, Standing, Summary, freshness, noting_residents, published};

/// How long a finished job may be kept waiting so that later ones can share its commit. While
/// another commit is in flight it would wait anyway, and the group stays open.
const GROUPING: Duration = Duration::from_millis(2);
/// How long the worker rests when it has run out of jobs at a high join rate.
const GATHERING: Duration = Duration::from_millis(4);
/// A job that keeps joins waiting for this long is worth a line in the log.
const SLOW: Duration = Duration::from_millis(100);
/// How long the worker of a large room waits for another job. The allocator keeps what a large
/// merge has freed for the thread that did it, so such a room should stay on one thread.
const LINGERING: Duration = Duration::from_secs(1);

/// Runs jobs until the queue is empty.
pub(super) fn work(handle: &RoomHandle) {
    loop {
        let pace = handle.pace();
        if pace.run(|| work_at(handle, pace)).is_break() {
            return;
        }
    }
}

/// Breaks when the queue is empty, and continues if the room's pace has changed.
fn work_at(handle: &RoomHandle, pace: Pace) -> ControlFlow<()> {
    let shared = &*handle.0;
    let mut slot = shared.room.lock();
    while shared.pace() == pace {
        let_joins_gather(shared);
        let Some(job) = next_or_retire(shared) else {
            handle.finish_unloading(&mut slot);
            return ControlFlow::Break(());
        };
        if shared.context.stop.failure().is_some() || !handle.is_open() {
            slot.iter_mut().for_each(|it| it.replies.clear());
            continue;
        }
        let is_loading = slot.is_none();
        let run = || {
            let loaded = match &mut *slot {
                Some(loaded) => loaded,
                empty => empty.insert(Box::new(load_for(shared, &job)?)),
            };
            run_job(handle, loaded, job)
        };
        let as_damage = |error| io::Error::new(io::ErrorKind::InvalidData, error);
        let outcome = catch_unwind(AssertUnwindSafe(|| FalseTop::catch(run).map_err(as_damage)?));
        // After a failure the room in memory may be ahead of the disk, or half updated.
        let has_failed = !matches!(outcome, Ok(Ok(())));
        if has_failed || slot.as_ref().is_some_and(|it| it.room.wants_reload()) {
            committer::finish(handle);
            *shared.published.lock() = None;
            *slot = None;
            *shared.unloading.lock() = None;
        }
        if has_failed {
            match outcome.ok().and_then(Result::err) {
                Some(error) if is_loading && lacks_descriptors(&shared.context, &error) => {
                    tracing::warn!(room = shared.room_id.as_str(), %error, "cannot open a room yet");
                    handle.put_off_loading();
                }
                error => recover(handle, error),
            }
        }
    }
    ControlFlow::Continue(())
}

/// At a high join rate, pauses so that several joins share one wake-up and one fsync. Those would
/// otherwise take much of a core that has none to spare.
fn let_joins_gather(shared: &Shared) {
    let is_worth_it = shared.inbox.lock().queue.awaits_many_joins(now().time);
    if is_worth_it && !crate::blocking::threads_are_simulated() {
        std::thread::sleep(GATHERING);
    }
}

fn next_or_retire(shared: &Shared) -> Option<Job> {
    let lingers = shared.summary.borrow().is_large();
    let mut inbox = shared.inbox.lock();
    let mut next = inbox.queue.pop(now().time, &shared.context.budget.lock());
    if next.is_none() && lingers {
        shared.has_job.wait_for(&mut inbox, LINGERING);
        next = inbox.queue.pop(now().time, &shared.context.budget.lock());
    }
    inbox.has_worker = next.is_some();
    next
}

/// Runs one job. If its group has written, the short jobs behind it may join that group.
fn run_job(handle: &RoomHandle, loaded: &mut Loaded, job: Job) -> io::Result<()> {
    let shared @ Shared { context, .. } = &*handle.0;
    if !job.is_short && !loaded.replies.is_empty() {
        end_group(handle, loaded)?;
    }
    *shared.unloading.lock() = None;
    let (start, room) = (Instant::now(), &mut loaded.room);
    if loaded.replies.is_empty() {
        (loaded.began, room.commit_time) = (start, shared.committer.sync_time());
    }
    let conflicts = room.conflicts_met();
    loaded.replies.push((job.work)(room));
    judge_redactions(room);
    if start.elapsed() > SLOW {
        let (took, conflicts) = (start.elapsed(), room.conflicts_met() - conflicts);
        tracing::debug!(room = room.room_id().as_str(), job.name, ?took, conflicts, "a slow job");
    }
    context.metrics.queue_seconds.observe((start - job.queued_at).as_secs_f64());
    context.metrics.job_seconds.observe(start.elapsed().as_secs_f64());
    let is_short_next =
        || shared.inbox.lock().queue.is_short_next(now().time, &context.budget.lock());
    // After a failure the room may be half updated, and no other job must see it.
    let stays_open = job.is_short
        && room.log_mut().needs_commit()
        && !room.log_mut().has_failed()
        && !room.wants_reload()
        && (shared.committer.will_call_back()
            || loaded.began.elapsed() < GROUPING && is_short_next());
    if stays_open { Ok(()) } else { end_group(handle, loaded) }
}

/// Writes one commit for the jobs since the last.
fn end_group(handle: &RoomHandle, loaded: &mut Loaded) -> io::Result<()> {
    let (shared, room, mut commit) = (&*handle.0, &mut loaded.room, None);
    shared.keys.save(room.log_mut())?;
    if room.log_mut().needs_commit() {
        // Only the log can fail here, and the commit then does too.
        let _ = room.present().prepare_commit();
    }
    freshness::note_arrivals(room);
    let published = published::prepare(room);
    if room.log_mut().needs_commit() {
        list_event_ids(room)?;
        let has_lost = !room.context.losses.outstanding_in(room.room_id()).is_empty();
        let is_current = room.is_whole() && !has_lost;
        note_events(room, is_current);
        commit = Some(room.log_mut().write_commit()?);
    }
    let gone = noting_residents::departures(room, Position::new(loaded.before.resolved));
    if let Some(gone) = gone.ok().filter(|it| !it.is_empty()) {
        room.log_mut().commit()?;
        // After a failure the server stops.
        let _ = noting_residents::strike_off(room, &gone);
    }
    let summary = room.summary();
    loaded.before = summary;
    let group = Group {
        commit,
        summary,
        published,
        door_due: room.door.due,
        incarnation: room.incarnation(),
        deliveries: std::mem::take(&mut room.deliveries),
        replies: std::mem::take(&mut loaded.replies),
    };
    committer::hand_over(handle, group);
    Ok(())
}

/// A remote server pays for a room that is loaded again for its sake, or it could keep us loading.
fn load_for(shared: &Shared, job: &Job) -> io::Result<Loaded> {
    let (began, was_idle) = (now().time, shared.lasting.lock().events.is_some());
    let room = load(shared)?;
    if let Some(sender) = job.sender.as_ref().filter(|_| was_idle) {
        shared.context.charge(sender, Cost { time: now().since(began), bytes: 0 });
    }
    let before = *shared.summary.borrow();
    Ok(Loaded { room, replies: Vec::new(), began: Instant::now(), before })
}

fn load(shared: &Shared) -> io::Result<LiveRoom> {
    let (start, room_id) = (Instant::now(), &shared.room_id);
    let mut room = shared.context.room_files.load(&shared.create)?;
    shared.keys.load(room.log_mut())?;
    let was_whole = !shared.context.partial_rooms.contains(room_id);
    shared.context.partial_rooms.reconcile(room_id, room.log_mut())?;
    if was_whole && shared.context.partial_rooms.contains(room_id) {
        let standing = Standing::after_restart(&shared.context, room_id);
        shared.summary.send_modify(|summary| summary.standing = standing);
    }
    expect_own_events(&shared.context, room_id).map_err(io::Error::other)?;
    let (events, recovered) = {
        let mut lasting = shared.lasting.lock();
        (lasting.events.take(), lasting.recovered.unwrap_or(0))
    };
    let has_lost = || {
        let losses = shared.context.losses.outstanding_in(room_id);
        losses.iter().any(|it| it.room_id.is_some() && it.serial > recovered)
    };
    if events.is_some_and(|it| it > room.len()) && !has_lost() {
        let detail = "the room's file has fewer events than when it was unloaded".to_owned();
        shared.context.losses.record(Some(room_id), Cause::OldDisk, detail)?;
    }
    let memory = shared.lasting.lock().memory.take().filter(|_| !has_lost());
    if has_lost() {
        fall_behind(shared);
    }
    // The list of followers may be among what is lost.
    if has_lost() && was_whole {
        note_unmet_servers_in(room.log_mut())?;
    }
    // This is done before the room counts as loaded, and not in the first client's time.
    let as_io = |error| match error {
        RoomError::Log(error) => error,
        error => io::Error::other(error),
    };
    let mut room = withdraw_if_asked(room).map_err(as_io)?;
    room.make_present_tries().map_err(as_io)?;
    let took_ms = start.elapsed().as_millis() as u64;
    match events {
        None => tracing::info!(room = room_id.as_str(), events = room.len(), took_ms, "loaded"),
        Some(_) => tracing::debug!(room = room_id.as_str(), took_ms, "loaded again"),
    }
    let mut room = LiveRoom::new(
        room,
        shared.summary.borrow().standing,
        shared.context.clone(),
        memory.unwrap_or_default(),
    )?;
    judge_redactions(&mut room);
    Ok(room)
}

/// Judges the room's new redactions. A failure of the disk surfaces in the commit, and any other
/// failure is retried after the next job.
fn judge_redactions(room: &mut LiveRoom) {
    if !room.log_mut().has_failed()
        && let Err(error) = crate::rooms::redactions::judge_new(room)
    {
        tracing::warn!(room = room.room_id().as_str(), %error, "cannot judge a redaction yet");
    }
}

/// Sets a damaged file aside, closes a room that cannot be read, or stops the server after any other
/// storage error. `None` stands for a panic.
fn recover(handle: &RoomHandle, error: Option<io::Error>) {
    let (shared, room) = (&*handle.0, handle.room_id());
    let result = match error {
        Some(error) if is_damage(&error) => {
            fall_behind(shared);
            shared.context.room_files.set_aside(&shared.create, &error)
        }
        Some(error) if is_unreadable(&error) => {
            fall_behind(shared);
            handle.remove();
            Ok(())
        }
        Some(error) => Err(error),
        None => {
            tracing::error!(
                room = room.as_str(),
                "a job panicked; the room will be read from disk again"
            );
            Ok(())
        }
    };
    if let Err(error) = result {
        shared.context.stop.fail(format!("room {room}: {error}"));
    }
}

/// After a loss, the room has to catch up again.
fn fall_behind(shared: &Shared) {
    shared.summary.send_modify(|summary| {
        let standing = match summary.standing {
            Standing::Joining => Standing::Joining,
            _ => Standing::Behind,
        };
        *summary = Summary { standing, resolved: 0, waiting: 0, ..*summary };
    });
}
