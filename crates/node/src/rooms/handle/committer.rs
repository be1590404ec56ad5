//! Makes a room's commits durable, and only then lets out what depends on them.
//!
//! 1. The worker writes a commit, hands it over, and goes on.
//! 2. Commits are released in order. One that has written nothing waits for those before it, since its
//!    jobs may have read them.
//! 3. One sync covers all the commits that wait for it.
//! 4. After a failed sync nothing is released, and the server stops.
//! 5. A thread is borrowed only while commits wait. Nobody waits for that thread to start: whoever needs
//!    the commits [finished](finish) does that work itself.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roomstate_federation::now;
use roomstate_protocol::Time;
use roomstate_room::Position;
use roomstate_store::Unsynced;

use super::{Reply, RoomHandle, Shared};
use crate::rooms::{Published, Source, Summary};

/// All that a group of jobs has to tell.
pub(super) struct Group {
    /// `None` if it has written nothing.
    pub commit: Option<Unsynced>,
    pub summary: Summary,
    pub published: Option<Arc<Published>>,
    pub door_due: Option<Time>,
    pub incarnation: u64,
    pub deliveries: Vec<(Range<Position>, Source)>,
    pub replies: Vec<Reply>,
}

#[derive(Default)]
pub(super) struct Committer {
    line: Mutex<Line>,
    /// Held by whoever syncs and releases.
    turn: Mutex<()>,
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<Group>,
    /// Whether any group has yet to be released.
    is_busy: bool,
    /// Whether the worker has left a group open until then.
    is_awaited: bool,
    sync_time: Duration,
}

impl Committer {
    /// Whether a commit is in flight. If so, the worker gets a job when none is any more.
    pub fn will_call_back(&self) -> bool {
        let mut line = self.line.lock();
        line.is_awaited = line.is_busy;
        line.is_busy
    }

    /// Frees the memory that earlier groups have left behind.
    pub fn shrink(&self) {
        self.line.lock().waiting.shrink_to_fit();
    }

    /// How long the last sync took.
    pub fn sync_time(&self) -> Duration {
        self.line.lock().sync_time
    }
}

/// For the worker: has a group released once it is durable.
pub(super) fn hand_over(handle: &RoomHandle, group: Group) {
    let mut line = handle.0.committer.line.lock();
    line.is_awaited = false;
    if !line.is_busy && group.commit.is_none() {
        drop(line);
        return release(&handle.0, group);
    }
    line.waiting.push_back(group);
    if !std::mem::replace(&mut line.is_busy, true) {
        drop(line);
        let room = handle.unheld();
        handle.0.start(move || finish(&room));
    }
}

/// Returns once nothing is in flight. It blocks.
pub(super) fn finish(handle: &RoomHandle) {
    let shared @ Shared { committer, context, .. } = &*handle.0;
    let _turn = committer.turn.lock();
    loop {
        let mut line = committer.line.lock();
        let readers = line.waiting.iter().take_while(|it| it.commit.is_none()).count();
        let count = if readers > 0 { readers } else { line.waiting.len() };
        let groups = Vec::from_iter(line.waiting.drain(..count));
        line.is_busy = count > 0;
        let calls_back = !line.is_busy && std::mem::take(&mut line.is_awaited);
        drop(line);
        if groups.is_empty() {
            if calls_back {
                handle.wake_worker();
            }
            return;
        }
        if let Some(newest) = groups.iter().rev().find_map(|it| it.commit.as_ref()) {
            let began = now().time;
            if let Err(error) = newest.sync() {
                context.stop.fail(format!("room {}: {error}", shared.room_id));
            }
            committer.line.lock().sync_time = now().since(began);
            context.metrics.commit_seconds.observe(now().since(began).as_secs_f64());
        }
        groups.into_iter().for_each(|group| release(shared, group));
    }
}

fn release(shared: &Shared, group: Group) {
    let Group { summary, published, door_due, incarnation, deliveries, replies, .. } = group;
    if shared.context.stop.failure().is_some() {
        return;
    }
    *shared.published.lock() = published;
    shared.summary.send_if_modified(|old| std::mem::replace(old, summary) != summary);
    shared.door_due.send_if_modified(|old| std::mem::replace(old, door_due) != door_due);
    let end = Position::new(summary.resolved);
    if shared.commits.send_if_modified(|log| log.extend(incarnation, end, deliveries)) {
        shared.note_use();
    }
    replies.into_iter().for_each(|reply| reply());
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::sync::oneshot;

    use crate::rooms::test_room::{append, open, opening};
    use crate::rooms::{LiveRoom, Priority};

    /// Runs two jobs that write and one that reads while the disk hangs. Returns which were answered
    /// afterwards, and how many events were announced.
    #[expect(clippy::await_holding_lock, reason = "that is what makes the disk hang")]
    async fn after_a_hanging_disk(fails: bool) -> (Vec<bool>, usize) {
        let (_folder, room, key) = open(&[]);
        room.load().await.unwrap();
        let (turn, mut replies) = (room.0.committer.turn.lock(), Vec::new());
        for event in opening().into_iter().map(Some).chain([None]) {
            let ((ran, has_run), key) = (oneshot::channel(), key.clone());
            let job =
                move |room: &mut LiveRoom| Ok(ran.send(event.map(|it| append(room, &key, it))));
            let mut reply = Box::pin(room.run(Priority::Live, job));
            assert!((&mut reply).now_or_never().is_none());
            has_run.await.unwrap();
            replies.push(reply);
        }
        assert!(replies.iter_mut().all(|it| it.now_or_never().is_none()));
        assert_eq!(room.summary().resolved, 1);
        if fails {
            room.context().stop.fail("the disk is full".into());
        }
        drop(turn);
        let replies = futures::future::join_all(replies).await;
        (replies.iter().map(Result::is_ok).collect(), room.summary().resolved)
    }

    #[tokio::test]
    async fn jobs_run_while_a_commit_is_in_flight_and_are_answered_after_it() {
        assert_eq!(after_a_hanging_disk(false).await, (vec![true; 3], 3));
    }

    #[tokio::test]
    async fn a_room_in_the_background_commits_too() {
        let (_folder, room, key) = open(&[]);
        room.set_in_background(true);
        let job = move |room: &mut LiveRoom| Ok(append(room, &key, opening().remove(0)));
        room.run(Priority::Live, job).await.unwrap();
        assert_eq!(room.summary().resolved, 2);
    }

    #[tokio::test]
    async fn nothing_is_told_of_a_commit_that_has_failed() {
        assert_eq!(after_a_hanging_disk(true).await, (vec![false; 3], 1));
    }
}
