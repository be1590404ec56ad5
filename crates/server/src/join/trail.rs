//! The current states that a newcomer has given on its residents' word.
//!
//! A server's heads never move back, but the next resident may be behind the last, and so may the
//! newcomer's own room when it takes over. So the heads that were given are kept on disk, and
//! whoever answers next must have resolved them.

use std::collections::BTreeSet;
use std::io;

use roomstate_event::EventId;
use roomstate_store::Database;
use serde::{Deserialize, Serialize};

/// Trails, by room ID.
const TABLE: &str = "trails";

/// How far a newcomer has followed a room.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Trail {
    /// Every answer so far is these events or their ancestors.
    pub heads: BTreeSet<EventId>,
    /// Whether the room held here has taken over.
    pub has_ended: bool,
}

impl Trail {
    pub fn load(records: &mut Database, room_id: &str) -> io::Result<Self> {
        let stored = records.get(TABLE, room_id.as_bytes())?;
        Ok(stored.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default())
    }

    /// Notes an answer whose `heads` descend from `passed`. Other answers may have been given
    /// meanwhile. False if the trail has ended, and the answer must not be given.
    pub fn extend(
        records: &mut Database,
        room_id: &str,
        passed: &Self,
        heads: &[EventId],
    ) -> io::Result<bool> {
        let now = Self::load(records, room_id)?;
        let heads = now.heads.difference(&passed.heads).chain(heads).copied().collect();
        if !now.has_ended && heads != now.heads {
            Self { heads, has_ended: false }.store(records, room_id)?;
        }
        Ok(!now.has_ended)
    }

    /// Lets the room take over, if it `has` resolved all that was given. Says whether it may.
    pub fn end(
        records: &mut Database,
        room_id: &str,
        has: impl Fn(&EventId) -> bool,
    ) -> io::Result<bool> {
        let trail = Self::load(records, room_id)?;
        let may_end = trail.heads.iter().all(has);
        if may_end && !trail.has_ended {
            Self { heads: BTreeSet::new(), has_ended: true }.store(records, room_id)?;
        }
        Ok(may_end)
    }

    pub fn delete(records: &mut Database, room_id: &str) -> io::Result<()> {
        records.delete(TABLE, room_id.as_bytes())
    }

    fn store(&self, records: &mut Database, room_id: &str) -> io::Result<()> {
        records.put(TABLE, room_id.as_bytes(), &serde_json::to_vec(self)?)
    }
}
