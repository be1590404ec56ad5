//! Which accepted events a user is not shown, however long ago they came.

use std::collections::{HashMap, HashSet};

use roomstate_event::{EventId, Pdu, server_of};
use roomstate_protocol::parents::Position;

use super::Present;
use crate::JobError;

impl Present<'_> {
    /// Those of the accepted events that an entry of the present forbids, each with whether it is
    /// shown all the same: it is if it is an ancestor of all that forbids it.
    pub fn forbidden<'e>(
        &mut self,
        events: impl Iterator<Item = &'e Pdu>,
    ) -> Result<HashMap<EventId, bool>, JobError> {
        let (view, room) = self.view()?;
        let (events, positions): (Vec<_>, Vec<_>) =
            events.filter_map(|it| Some((it, room.position(&it.id())?))).unzip();
        let forbidding = room.forbidding(view.state, &view.restrictions, &positions);
        let mut pairs = Vec::new();
        for ((event, position), forbidding) in events.into_iter().zip(positions).zip(forbidding) {
            // A message may rest on a join that is not merged yet.
            if forbidding.is_empty() || event.state_key().is_none() && self.check(event).is_ok() {
                continue;
            }
            for entry in forbidding {
                pairs.push([position, self.true_removal(entry)?]);
            }
        }
        let mut is_shown = HashMap::new();
        for ([event, _], precedes) in pairs.iter().zip(self.room.precede(&pairs)) {
            *is_shown.entry(self.room.id_at(*event)).or_insert(true) &= precedes;
        }
        Ok(is_shown)
    }

    /// Those of the soft-failed messages that only wait for the merge of an unban, a promotion or an
    /// opening. Each descends from the entries which that replaces, so it evades none of them.
    pub fn allowed_once_merged<'e>(
        &mut self,
        messages: impl Iterator<Item = &'e Pdu>,
    ) -> Result<HashSet<EventId>, JobError> {
        let mut pairs = Vec::new();
        for message in messages {
            let (view, room) = self.view()?;
            let Some(position) = room.position(&message.id()) else { continue };
            let replaced = room.replaced_permissions(view.state, &view.restrictions, position);
            if !replaced.is_empty() && self.passes_replayed(message)? {
                pairs.extend(replaced.into_iter().map(|entry| [entry, position]));
            }
        }
        let mut follows_all = HashMap::new();
        for ([_, message], precedes) in pairs.iter().zip(self.room.precede(&pairs)) {
            *follows_all.entry(self.room.id_at(*message)).or_insert(true) &= precedes;
        }
        Ok(follows_all.into_iter().filter_map(|(id, follows)| follows.then_some(id)).collect())
    }

    /// The kick that a user's own leave has passed over, or else the event itself. A leave that cites
    /// a join loses to a kick, so it is no such thing if it is the user's entry.
    fn true_removal(&mut self, event: Position) -> Result<Position, JobError> {
        let (view, room) = self.view()?;
        let user = room.sender_at(event).to_owned();
        let is_own = room.key_at(event) == Some(("m.room.member", &user));
        let cites_replaced =
            room.auth_events_at(event).any(|it| Some(it) == room.replaced_at(event));
        if !is_own || cites_replaced && room.is_entry_of(view.state, event) {
            return Ok(event);
        }
        let server = server_of(&user).unwrap_or_default();
        let stand_in = self.memory.late_removals.stand_in(self.room, server, None, event);
        Ok(stand_in.filter(|&it| self.room.key_at(it) == self.room.key_at(event)).unwrap_or(event))
    }
}
