//! Unverified joins whose history does not come.
//!
//! The operator's join goes on, since the operator can cure that while its user is in the room. A client can do
//! nothing but wait, so its join is given up.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use roomstate_event::{RoomId, ServerName};
use roomstate_protocol::Timers;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::{Join, JoinStatus};

/// How many rooms whose joins were given up are remembered.
const MAX_GIVEN_UP: usize = 1024;

/// Tells of stalled joins, and remembers those that were given up. Each cure takes a restart, which forgets them.
#[derive(Default)]
pub struct Stalls {
    overdue: Mutex<BTreeSet<RoomId>>,
    news: Notify,
    given_up: Mutex<BTreeMap<RoomId, GivenUp>>,
}

struct GivenUp {
    contact: ServerName,
    advice: String,
    until: Instant,
}

impl Stalls {
    /// Has a join's status say what holds it up, if anything does, and whether it has stalled.
    pub fn note(&self, join: &Join, advice: Option<String>, stalled: bool) {
        let old = join.read(|it| (it.status.advice.clone(), it.status.stalled));
        if stalled && old.as_ref().is_some_and(|it| !it.1) {
            tracing::warn!(room = %join.room_id, advice, "the join has stalled");
        }
        let new = (advice, stalled);
        if old.as_ref() != Some(&new) {
            join.update(|it| (it.status.advice, it.status.stalled) = new);
        }
    }

    /// Notes that a room's join has stalled for long enough to be given up, if it is a client's.
    pub fn note_overdue(&self, room_id: &RoomId) {
        self.overdue.lock().insert(room_id.clone());
        self.news.notify_one();
    }

    /// Waits for such rooms. Each further round of a join notes its room again.
    pub async fn next_overdue(&self) -> BTreeSet<RoomId> {
        self.news.notified().await;
        std::mem::take(&mut self.overdue.lock())
    }

    /// Remembers that a stalled join is given up.
    pub fn note_given_up(&self, status: &JoinStatus) {
        let (mut given_up, now) = (self.given_up.lock(), Instant::now());
        given_up.retain(|_, it| it.until > now);
        if given_up.len() < MAX_GIVEN_UP {
            let (contact, advice) =
                (status.sender.clone(), status.advice.clone().unwrap_or_default());
            let until = now + Timers::DEFAULT.join.stalled_join_kept;
            given_up.insert(status.room_id.clone(), GivenUp { contact, advice, until });
        }
    }

    /// The cause and the cure, if a join through one of these servers has been given up, and that was not told
    /// a while ago. The cause may have passed since.
    pub fn tell_given_up(&self, room_id: &RoomId, via: &[ServerName]) -> Option<String> {
        let (mut given_up, now) = (self.given_up.lock(), Instant::now());
        let join =
            given_up.get_mut(room_id).filter(|it| it.until > now && via.contains(&it.contact))?;
        join.until = join.until.min(now + Timers::DEFAULT.join.stalled_join_retry);
        Some(join.advice.clone())
    }
}
