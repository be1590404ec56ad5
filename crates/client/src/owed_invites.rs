//! The invites of a new room. Its request cannot fail for one of them, since the client would create the room again.
//!
//! So they are stored, here and on the replicas, before the first is tried. Each is owed until it is made or refused,
//! or its sender takes it back, for a week at most. It comes late, and so replaces no membership.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use parking_lot::Mutex;
use roomstate_event::RoomId;
use roomstate_federation::{MatrixError, now_ms};
use roomstate_node::author::Turns;
use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};

use crate::table::Table;

/// Each makes this server call another for a week.
const MAX_OWED_PER_USER: usize = 1024;

pub(crate) struct OwedInvites {
    /// By room ID.
    pub table: Table<Wish>,
    /// The rooms that have a task which tries again.
    pub retried: Mutex<HashSet<RoomId>>,
    /// An invite is not taken back while it is on its way.
    pub turns: Turns,
}

/// The invites that a request has asked for.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Wish {
    pub sender: String,
    pub invited: Vec<String>,
    pub is_direct: bool,
    owed_since_ts: i64,
}

impl Wish {
    pub fn new(sender: &str, invited: &[OwnedUserId], is_direct: bool) -> Self {
        let mut seen = BTreeSet::new();
        let invited = invited.iter().filter(|it| seen.insert(*it)).map(ToString::to_string);
        Self {
            sender: sender.into(),
            invited: invited.collect(),
            is_direct,
            owed_since_ts: now_ms(),
        }
    }

    pub fn age(&self) -> Duration {
        Duration::from_millis(now_ms().abs_diff(self.owed_since_ts))
    }
}

impl OwedInvites {
    pub fn new(table: Table<Wish>) -> Self {
        Self { table, retried: Mutex::default(), turns: Turns::default() }
    }

    /// Refuses a user who would be owed too many.
    pub fn require_room_for(&self, wish: &Wish) -> Result<(), MatrixError> {
        let owed: usize = self.table.read(|rows| {
            rows.values().filter(|it| it.sender == wish.sender).map(|it| it.invited.len()).sum()
        });
        match wish.invited.is_empty() || owed + wish.invited.len() <= MAX_OWED_PER_USER {
            true => Ok(()),
            false => Err(MatrixError::forbidden(format!(
                "{owed} invites to your earlier rooms have not been delivered yet. Leave those rooms, \
                 or create this one without `invite`"
            ))),
        }
    }

    /// Stores a room's invites. If the replicas cannot have them, nothing is owed.
    pub async fn owe(&self, room_id: &RoomId, wish: Wish) -> Result<(), MatrixError> {
        if wish.invited.is_empty() {
            return Ok(());
        }
        let stored = self.table.update(room_id, |_| Ok(Some(wish))).await;
        if stored.is_err() {
            self.table.change_row(room_id, |_| Ok(None)).await?;
        }
        stored
    }

    pub fn wish_for(&self, room_id: &RoomId, user: &str) -> Option<Wish> {
        self.table.get(room_id).filter(|wish| wish.invited.iter().any(|it| it == user))
    }

    pub async fn end(&self, room_id: &RoomId, user: &str) -> Result<(), MatrixError> {
        let user = user.to_owned();
        let without_user = move |mut wish: Wish| {
            wish.invited.retain(|it| *it != user);
            (!wish.invited.is_empty()).then_some(wish)
        };
        self.table.change_row(room_id, |wish| Ok(wish.and_then(without_user))).await
    }
}
