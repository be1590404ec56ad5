//! The joins of this server's users that wait for their ancestors.

use std::collections::{BTreeSet, HashMap};

use roomstate_event::{EventId, Pdu, is_user_of};
use roomstate_store::tables::FORGOTTEN_JOINS;

use super::LiveRoom;
use crate::JobError;
use crate::rooms::membership::membership_of;

/// For each waiting event that has been read, what it is if one of our users joins or leaves by it.
#[derive(Default)]
struct WaitingJoins(HashMap<EventId, Option<Change>>);

struct Change {
    user: String,
    ts: i64,
    is_leave: bool,
}

impl Change {
    fn of(event: &Pdu, own_name: &str) -> Option<Self> {
        let (user, membership) = (event.sender(), membership_of(event)?);
        let is_own = event.state_key() == Some(user) && is_user_of(own_name, user);
        (is_own && matches!(&*membership, "join" | "leave")).then(|| Self {
            user: user.into(),
            ts: event.origin_server_ts(),
            is_leave: membership == "leave",
        })
    }
}

impl LiveRoom {
    /// Whether a join of one of our users, from after a time, is saved here and not resolved yet. It does not count
    /// once it is given up, or a later leave of its user's waits too.
    pub fn has_waiting_join_of(
        &mut self,
        user: &str,
        after_ts: Option<i64>,
    ) -> Result<bool, JobError> {
        let own = self.waiting_changes()?.filter(|it| it.user == user);
        let Some((ts, false)) = own.map(|it| (it.ts, it.is_leave)).max() else { return Ok(false) };
        let forgotten = self.log_mut().get(FORGOTTEN_JOINS, user.as_bytes())?;
        let forgotten = forgotten.and_then(|it| it.try_into().ok()).map(i64::from_be_bytes);
        Ok(Some(ts) > after_ts.max(forgotten))
    }

    /// Those of our users who [have such a join](Self::has_waiting_join_of).
    pub fn users_with_waiting_join(&mut self) -> Result<Vec<String>, JobError> {
        let changing = BTreeSet::from_iter(self.waiting_changes()?.map(|it| it.user.clone()));
        let mut users = Vec::new();
        for user in changing {
            users.extend(self.has_waiting_join_of(&user, None)?.then_some(user));
        }
        Ok(users)
    }

    fn waiting_changes(&mut self) -> Result<impl Iterator<Item = &Change>, JobError> {
        let own_name = self.context.settings.name.clone();
        let (WaitingJoins(changes), room) = self.slot();
        let mut known = std::mem::take(changes);
        for id in Vec::from_iter(room.waiting()) {
            let change = match known.remove(&id) {
                Some(change) => change,
                None => room.event(&id)?.and_then(|it| Change::of(&it, &own_name)),
            };
            changes.insert(id, change);
        }
        Ok(changes.values().flatten())
    }

    /// Says that nothing goes on with a join, which may wait here for good.
    pub(crate) fn note_forgotten_join(&mut self, join: &Pdu) -> Result<(), JobError> {
        let ts = join.origin_server_ts().to_be_bytes();
        Ok(self.log_mut().put(FORGOTTEN_JOINS, join.sender().as_bytes(), &ts)?)
    }
}
