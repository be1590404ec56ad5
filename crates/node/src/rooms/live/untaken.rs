//! The events that others have built on, and that a room has not been able to take.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::io;

use roomstate_event::{EventId, ServerName};
use roomstate_federation::now;
use roomstate_protocol::hearing::Relation;
use roomstate_protocol::sync::wire::{pack_ids, unpack_ids};
use roomstate_protocol::{Time, Timers};
use roomstate_room::Room;
use roomstate_store::Database;
use roomstate_store::tables::{POSTED_WAITING, UNTAKEN_EVENTS};

use super::LiveRoom;
use super::door::{dismiss_waiting_removals, join_contacts};
use crate::JobError;
use crate::rooms::Context;

const MAX_SERVERS: usize = 64;
/// How many events stand for one gap.
pub(crate) const MAX_NAMED: usize = 8;

/// Those events, by who has brought or named them.
#[derive(Default)]
pub(crate) struct Untaken {
    gaps: BTreeMap<ServerName, Vec<EventId>>,
    /// The oldest first. Some may have resolved since.
    posted: VecDeque<(EventId, Time)>,
    /// At this length, all of `posted` are looked through.
    next_pruning: usize,
    /// What the operator has told us to disregard, until the room is next loaded.
    dismissed: (HashSet<ServerName>, HashSet<EventId>),
    /// The senders of those events. They stay when the events have resolved.
    pub dismissed_senders: HashSet<String>,
}

impl Untaken {
    pub fn load(room: &mut Room<Database>) -> io::Result<Self> {
        let mut untaken = Self::default();
        room.log_mut().each(UNTAKEN_EVENTS, |name, ids| {
            untaken.gaps.insert((&*String::from_utf8_lossy(name)).into(), unpack_ids(ids));
        })?;
        room.log_mut().each(POSTED_WAITING, |id, _| {
            untaken.posted.extend(unpack_ids(id).into_iter().map(|id| (id, now().time)));
        })?;
        Ok(untaken)
    }

    /// A server that the operator has chosen is never crowded out.
    fn note_gap(
        &mut self,
        room: &mut Room<Database>,
        (server, is_chosen): (&ServerName, bool),
        ids: Vec<EventId>,
    ) -> io::Result<()> {
        let known = self.gaps.get(server);
        let has_place = is_chosen || known.is_some() || self.gaps.len() < MAX_SERVERS;
        if ids.is_empty() && self.gaps.remove(server).is_some() {
            room.log_mut().delete(UNTAKEN_EVENTS, server.as_bytes())?;
        } else if !ids.is_empty()
            && has_place
            && self.gaps.get(server) != Some(&ids)
            && !self.dismissed.0.contains(server)
        {
            room.log_mut().put(
                UNTAKEN_EVENTS,
                server.as_bytes(),
                &pack_ids(ids.iter().copied()),
            )?;
            self.gaps.insert(server.clone(), ids);
        }
        Ok(())
    }

    /// Each server's events that are known to exist, and have not resolved here.
    pub fn gaps<'a>(
        &'a self,
        room: &'a Room<Database>,
    ) -> impl Iterator<Item = (ServerName, Vec<EventId>)> {
        let lacking = |ids: &[EventId]| {
            Vec::from_iter(
                ids.iter()
                    .copied()
                    .filter(|id| room.position(id).is_none() && !room.skipped().contains(id)),
            )
        };
        let gaps = self.gaps.iter().map(move |(server, ids)| (server.clone(), lacking(ids)));
        gaps.filter(|(_, ids)| !ids.is_empty())
    }

    /// Whether the operator has told us to go on without what a server has built on.
    pub fn is_dismissed(&self, server: &ServerName) -> bool {
        self.dismissed.0.contains(server)
    }

    /// The same for an event that waits.
    pub fn is_event_dismissed(&self, id: &EventId) -> bool {
        self.dismissed.1.contains(id)
    }

    fn dismiss(&mut self, room: &mut Room<Database>) -> io::Result<()> {
        self.dismissed.1.extend(room.waiting());
        for server in std::mem::take(&mut self.gaps).into_keys() {
            room.log_mut().delete(UNTAKEN_EVENTS, server.as_bytes())?;
            self.dismissed.0.insert(server);
        }
        for (id, _) in self.posted.drain(..) {
            room.log_mut().delete(POSTED_WAITING, id.as_bytes())?;
            self.dismissed.1.insert(id);
        }
        Ok(())
    }

    fn note_posted(
        &mut self,
        room: &mut Room<Database>,
        context: &Context,
        id: EventId,
    ) -> io::Result<()> {
        let is_new = waits(room, context, &id)
            && !self.dismissed.1.contains(&id)
            && room.log_mut().get(POSTED_WAITING, id.as_bytes())?.is_none();
        if is_new {
            room.log_mut().put(POSTED_WAITING, id.as_bytes(), b"")?;
            self.posted.push_back((id, now().time));
        }
        if self.posted.len() > self.next_pruning {
            let (waiting, resolved) =
                self.posted.drain(..).partition(|it| waits(room, context, &it.0));
            self.posted = waiting;
            self.next_pruning = 2 * self.posted.len();
            resolved
                .iter()
                .try_for_each(|it| room.log_mut().delete(POSTED_WAITING, it.0.as_bytes()))?;
        }
        Ok(())
    }

    /// The oldest posted events that lack an ancestor or a key, and since when.
    fn posted_waiting(
        &mut self,
        room: &mut Room<Database>,
        context: &Context,
    ) -> io::Result<Vec<(EventId, Time)>> {
        while let Some((id, _)) = self.posted.pop_front_if(|it| !waits(room, context, &it.0)) {
            room.log_mut().delete(POSTED_WAITING, id.as_bytes())?;
        }
        let lacks_ancestor = |id: &EventId| waits(room, context, id) && !room.is_held_up(id);
        Ok(self.posted.iter().copied().filter(|it| lacks_ancestor(&it.0)).take(MAX_NAMED).collect())
    }
}

impl LiveRoom {
    /// Notes an event that an operator has posted, here or to a replica, if it has to wait.
    pub(crate) fn note_posted(&mut self, id: EventId) -> Result<(), JobError> {
        Ok(self.untaken.note_posted(&mut self.room, &self.context, id)?)
    }

    /// Some posted events that wait for an ancestor or a key, for the replicas to know.
    pub(crate) fn posted_waiting(&mut self) -> Result<Vec<EventId>, JobError> {
        Ok(self
            .untaken
            .posted_waiting(&mut self.room, &self.context)?
            .into_iter()
            .map(|it| it.0)
            .collect())
    }

    /// Whether a posted event has waited for longer than its ancestors take to follow it.
    pub(crate) fn has_overdue_posted(&mut self) -> Result<bool, JobError> {
        Ok(self
            .untaken
            .posted_waiting(&mut self.room, &self.context)?
            .iter()
            .any(|it| is_overdue(it.1)))
    }

    /// Whether a server has built on events that the room could not take, when it was last asked.
    pub(crate) fn has_gap_with(&self, server: &ServerName) -> bool {
        self.untaken.gaps.contains_key(server)
    }

    /// What the operator has chosen a server as, if anything.
    pub(crate) fn choice_of(&self, server: &ServerName) -> Relation {
        Relation {
            is_replica: self.context.is_replica(server),
            is_witness: self.context.settings.witnesses.servers.contains(server),
            is_contact: join_contacts(self).any(|contact| contact == (server, true)),
            ..Relation::default()
        }
    }

    /// Records some events on which a server builds and that the room cannot take, or that there are none.
    pub(crate) fn note_gap(
        &mut self,
        server: &ServerName,
        ids: Vec<EventId>,
    ) -> Result<(), JobError> {
        let is_chosen = self.choice_of(server).is_chosen();
        self.context.hearings.outdate(self.room.room_id());
        Ok(self.untaken.note_gap(&mut self.room, (server, is_chosen), ids)?)
    }

    /// Forgets the gaps that have been recorded. One that is still there is recorded again.
    pub(super) fn forget_gaps(&mut self) -> Result<(), JobError> {
        let servers = Vec::from_iter(self.untaken.gaps.keys().cloned());
        servers.iter().try_for_each(|server| self.note_gap(server, Vec::new()))
    }

    /// Says whether the room's witnesses have yet to show that its disk is not an old one.
    pub(crate) fn set_awaits_witnesses(&mut self, awaits: bool) {
        self.context.hearings.set_awaits_witnesses(self.room_id(), awaits);
    }

    /// Has the room go on without the events and the witnesses that it waits for now, because the
    /// operator has accepted their loss. That is no evidence of having caught up.
    pub fn dismiss_doubts(&mut self) -> Result<(), JobError> {
        dismiss_waiting_removals(self)?;
        for id in Vec::from_iter(self.waiting()) {
            let sender = self.held(&id)?.sender().into();
            self.untaken.dismissed_senders.insert(sender);
        }
        self.set_awaits_witnesses(false);
        self.context.hearings.with_leads(self.room.room_id(), |leads| {
            leads.values_mut().for_each(|it| it.is_dismissed = true);
        });
        Ok(self.untaken.dismiss(&mut self.room)?)
    }
}

/// Whether an event is saved and has not resolved, in the room or parked outside it.
fn waits(room: &Room<Database>, context: &Context, id: &EventId) -> bool {
    let is_parked = || context.parked().is_some_and(|it| it.holds(room.room_id(), id));
    room.is_waiting(id) && !room.skipped().contains(id) || !room.holds(id) && is_parked()
}

fn is_overdue(since: Time) -> bool {
    now().since(since) >= Timers::DEFAULT.sync.posted_patience
}

#[cfg(test)]
mod tests {
    use roomstate_event::{RoomVersion, Template};

    use super::*;
    use crate::rooms::Rooms;
    use crate::rooms::stuck::may_sign_fresh_time;
    use crate::{Priority, Settings, Standing};

    #[tokio::test]
    async fn a_room_that_is_read_from_disk_again_still_awaits_its_witnesses() {
        let folder = tempfile::tempdir().unwrap();
        let (name, data) = ("a.example".into(), folder.path().into());
        let (context, client) =
            Context::open(Settings { name, data, ..Settings::default() }, None).unwrap();
        let rooms = Rooms::find(context, |_| false).unwrap();
        let template = Template {
            sender: "@ada:a.example".into(),
            event_type: "m.room.create".into(),
            state_key: Some(String::new()),
            content: r#"{"room_version":"12"}"#.into(),
            ..Template::default()
        };
        let create = template.build(RoomVersion::V12).unwrap().sign(client.signing_key());
        let room = rooms.add(create, Standing::Current).unwrap();
        assert!(room.run(Priority::Live, may_sign_fresh_time).await.unwrap());
        let wait_and_fail = move |room: &mut LiveRoom| -> Result<(), JobError> {
            room.set_awaits_witnesses(true);
            panic!("this has the room read again")
        };
        room.run(Priority::Live, wait_and_fail).await.unwrap_err();
        assert!(!room.run(Priority::Live, may_sign_fresh_time).await.unwrap());
    }
}
