//! The joins of this server's users that wait for their ancestors.

use std::collections::HashMap;

use roomstate_event::{EventId, is_user_of};

use super::LiveRoom;
use crate::JobError;
use crate::rooms::membership::membership_of;

/// For each waiting event that has been read, the user of ours whose join it is, and its timestamp.
#[derive(Default)]
struct WaitingJoins(HashMap<EventId, Option<(String, i64)>>);

impl LiveRoom {
    /// Whether a join of one of our users, from after a time, is saved here and not resolved yet.
    pub fn has_waiting_join_of(
        &mut self,
        user: &str,
        after_ts: Option<i64>,
    ) -> Result<bool, JobError> {
        let own_name = self.context.settings.name.clone();
        let (WaitingJoins(joins), room) = self.slot();
        let mut known = std::mem::take(joins);
        for id in Vec::from_iter(room.waiting()) {
            let joiner = match known.remove(&id) {
                Some(joiner) => joiner,
                None => (room.event(&id)?)
                    .filter(|it| membership_of(it).as_deref() == Some("join"))
                    .filter(|it| it.state_key() == Some(it.sender()))
                    .filter(|it| is_user_of(&own_name, it.sender()))
                    .map(|it| (it.sender().into(), it.origin_server_ts())),
            };
            joins.insert(id, joiner);
        }
        Ok(joins.values().flatten().any(|(joiner, ts)| joiner == user && Some(*ts) > after_ts))
    }
}
