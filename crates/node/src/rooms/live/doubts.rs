//! What a room knows that its present lacks, beyond the events that wait in it.
//!
//! A server in doubt says so in its answers, and signs no fresh time. It stays ready and goes on
//! writing, or one hostile event could stop every refill. Any member can make an event wait, or list
//! one that nobody can check, so only the operator and those whom it has named can raise a doubt.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::io;

use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::now;
use roomstate_protocol::sync::wire::{pack_ids, unpack_ids};
use roomstate_protocol::{Time, Timers};
use roomstate_room::Room;
use roomstate_store::Database;
use tokio_util::sync::CancellationToken;

use super::LiveRoom;
use crate::JobError;
use crate::rooms::Context;

/// By server, some events of its log that could not be taken.
const GAPS_TABLE: &str = "gaps";
/// The events that an operator has posted, here or to a replica, and that had to wait.
const POSTED_TABLE: &str = "posted waiting";
/// By server that our ACL denies, a redacted copy of the event by which it has shut us out in turn.
const DENIALS_TABLE: &str = "denials";
const MAX_SERVERS: usize = 64;
/// How many events stand for one gap.
pub(crate) const MAX_NAMED: usize = 8;

/// What has given a room cause for doubt.
#[derive(Default)]
pub(crate) struct Doubts {
    gaps: BTreeMap<ServerName, Vec<EventId>>,
    /// The servers that will not let us read.
    refusing: BTreeMap<ServerName, Refusal>,
    denials: BTreeMap<ServerName, Pdu>,
    /// The oldest first. Some may have resolved since.
    posted: VecDeque<(EventId, Time)>,
    /// At this length, all of `posted` are looked through.
    next_pruning: usize,
    /// Whether too few of the witnesses that held the room have answered since the start.
    pub awaits_witnesses: bool,
    /// The room's servers deny that our join holds, until this is cancelled.
    denial: Option<CancellationToken>,
    /// The replicas that have last said the same of their join.
    denied_replicas: HashSet<ServerName>,
    /// What the operator has told us to disregard, until the room is next loaded.
    dismissed: (HashSet<ServerName>, HashSet<EventId>),
}

struct Refusal {
    since: Time,
    has_shown_removal: bool,
    /// The events on which that server builds, if it has named them.
    building_on: Vec<EventId>,
    /// Whether another server of the room shares with us, as a mirror.
    has_other_source: bool,
}

impl Refusal {
    /// Anybody can join and pass for a source, so only the refuser can show that we miss nothing.
    fn is_harmless(&self, room: &Room<Database>) -> bool {
        self.has_other_source
            && !self.building_on.is_empty()
            && self.building_on.iter().all(|id| room.position(id).is_some())
    }
}

/// How a sync with another server has ended, as far as that bears on doubts.
pub(crate) enum Finding {
    /// It has built on these events, of which nobody gave a copy that could be checked. Or it is
    /// a replica that has got them while it was handing over.
    Gap(Vec<EventId>),
    /// It says that we may not read the room. To a mirror, it may name the events on which it builds.
    Refusal(Vec<EventId>),
    /// It says so too, and gives these events as our removal. Nobody but replicas shares the room.
    Removal(Vec<EventId>),
    /// We have all that it has.
    Nothing,
    /// It has not said.
    Silence,
}

impl Doubts {
    pub fn load(room: &mut Room<Database>) -> io::Result<Self> {
        let mut doubts = Self::default();
        room.log_mut().each(GAPS_TABLE, |name, ids| {
            doubts.gaps.insert((&*String::from_utf8_lossy(name)).into(), unpack_ids(ids));
        })?;
        room.log_mut().each(POSTED_TABLE, |id, _| {
            doubts.posted.extend(unpack_ids(id).into_iter().map(|id| (id, now().time)));
        })?;
        let version = room.version();
        room.log_mut().each(DENIALS_TABLE, |_, json| {
            let event = Pdu::parse(json, version).ok();
            doubts.denials.extend(event.map(|it| (it.origin().into(), it)));
        })?;
        Ok(doubts)
    }

    /// Takes over what the room's file does not tell, from before the room was read again.
    pub fn inherit(&mut self, Self { awaits_witnesses, denial, denied_replicas, .. }: Self) {
        (self.awaits_witnesses, self.denial) = (awaits_witnesses, denial);
        self.denied_replicas = denied_replicas;
    }

    /// The events by which servers that we deny have shut us out.
    pub fn denials(&self) -> Vec<Pdu> {
        self.denials.values().cloned().collect()
    }

    /// Records one of those, and returns whether it is news.
    pub fn note_denial(&mut self, room: &mut Room<Database>, event: &Pdu) -> io::Result<bool> {
        let (server, event) = (ServerName::from(event.origin()), event.redacted());
        let is_news = self.denials.len() < MAX_SERVERS
            && !self.denials.contains_key(&server)
            && !self.dismissed.0.contains(&server);
        if is_news {
            room.log_mut().put(DENIALS_TABLE, server.as_bytes(), event.to_json().as_bytes())?;
            self.denials.insert(server, event);
        }
        Ok(is_news)
    }

    pub fn forget_denial(&mut self, room: &mut Room<Database>, server: &str) -> io::Result<()> {
        self.denials.remove(server);
        room.log_mut().delete(DENIALS_TABLE, server.as_bytes())
    }

    /// Whether an earlier sync with this server has left something to doubt.
    pub fn concern(&self, server: &ServerName) -> bool {
        self.gaps.contains_key(server)
            || self.refusing.contains_key(server)
            || self.denied_replicas.contains(server)
    }

    /// Records how a sync has ended. A server that is `trusted` is never crowded out.
    pub fn note(
        &mut self,
        room: &mut Room<Database>,
        (server, is_trusted): (&ServerName, bool),
        finding: Finding,
    ) -> io::Result<()> {
        let has_place = is_trusted || self.gaps.len() + self.refusing.len() < MAX_SERVERS;
        let may_doubt = (has_place || self.concern(server)) && !self.dismissed.0.contains(server);
        let earlier = self.refusing.remove(server).filter(|it| !it.is_harmless(room));
        let since = earlier.map_or(now().time, |it| it.since);
        let mut refuse = |has_shown_removal, building_on| {
            let refusal =
                Refusal { since, has_shown_removal, building_on, has_other_source: false };
            self.refusing.insert(server.clone(), refusal);
        };
        match finding {
            Finding::Refusal(building_on) if may_doubt => refuse(false, building_on),
            Finding::Removal(_) if may_doubt => refuse(true, Vec::new()),
            Finding::Gap(ids) if may_doubt && self.gaps.get(server) != Some(&ids) => {
                room.log_mut().put(
                    GAPS_TABLE,
                    server.as_bytes(),
                    &pack_ids(ids.iter().copied()),
                )?;
                self.gaps.insert(server.clone(), ids);
            }
            Finding::Nothing if self.gaps.remove(server).is_some() => {
                room.log_mut().delete(GAPS_TABLE, server.as_bytes())?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Each server's events that are known to exist, and have not resolved here.
    pub fn gaps<'a>(
        &'a self,
        room: &'a Room<Database>,
    ) -> impl Iterator<Item = (ServerName, Vec<EventId>)> {
        let lacking = |ids: &[EventId]| {
            Vec::from_iter(ids.iter().copied().filter(|id| room.position(id).is_none()))
        };
        let gaps = self.gaps.iter().map(move |(server, ids)| (server.clone(), lacking(ids)));
        gaps.filter(|(_, ids)| !ids.is_empty())
    }

    /// The servers that have refused us for longer than our join takes to reach them.
    pub fn refusing(&self, room: &Room<Database>) -> impl Iterator<Item = ServerName> {
        let lasting = self.refusing.iter().filter(|(_, it)| is_overdue(it.since));
        lasting.filter(|(_, it)| !it.is_harmless(room)).map(|(server, _)| server.clone())
    }

    /// Whether a server's refusal has named no events, and another server shares with us.
    pub fn is_stood_in_for(&self, server: &ServerName) -> bool {
        self.refusing.get(server).is_some_and(|it| it.has_other_source && it.building_on.is_empty())
    }

    /// Whether a server has backed its refusal with an event that removes us.
    pub fn has_shown_removal(&self, server: &ServerName) -> bool {
        self.refusing.get(server).is_some_and(|it| it.has_shown_removal)
    }

    /// Whether our join is withdrawn on the word of the room's servers.
    pub fn is_join_denied(&self) -> bool {
        self.denial.as_ref().is_some_and(|it| !it.is_cancelled())
    }

    /// Whether the join of a replica is withdrawn in that way. We may hold the room through it alone.
    pub fn is_replica_denied(&self) -> bool {
        !self.denied_replicas.is_empty()
    }

    pub fn has_refusals(&self) -> bool {
        !self.refusing.is_empty()
    }

    /// Says that some server shares with this mirror, which excuses the refusals that withhold nothing.
    pub fn note_source(&mut self, room: &Room<Database>) {
        self.refusing.values_mut().for_each(|it| it.has_other_source = true);
        self.refusing.retain(|_, it| !it.is_harmless(room));
    }

    fn note_posted(
        &mut self,
        room: &mut Room<Database>,
        context: &Context,
        id: EventId,
    ) -> io::Result<()> {
        let is_new = waits(room, context, &id)
            && !self.dismissed.1.contains(&id)
            && room.log_mut().get(POSTED_TABLE, id.as_bytes())?.is_none();
        if is_new {
            room.log_mut().put(POSTED_TABLE, id.as_bytes(), b"")?;
            self.posted.push_back((id, now().time));
        }
        if self.posted.len() > self.next_pruning {
            let (waiting, resolved) =
                self.posted.drain(..).partition(|it| waits(room, context, &it.0));
            self.posted = waiting;
            self.next_pruning = 2 * self.posted.len();
            resolved
                .iter()
                .try_for_each(|it| room.log_mut().delete(POSTED_TABLE, it.0.as_bytes()))?;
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
            room.log_mut().delete(POSTED_TABLE, id.as_bytes())?;
        }
        let lacks_ancestor = |id: &EventId| waits(room, context, id) && !room.is_held_up(id);
        Ok(self.posted.iter().copied().filter(|it| lacks_ancestor(&it.0)).take(MAX_NAMED).collect())
    }
}

impl LiveRoom {
    /// Notes an event that an operator has posted, here or to a replica, if it has to wait.
    pub(crate) fn note_posted(&mut self, id: EventId) -> Result<(), JobError> {
        Ok(self.doubts.note_posted(&mut self.room, &self.context, id)?)
    }

    /// Some posted events that wait for an ancestor or a key, for the replicas to know.
    pub(crate) fn posted_waiting(&mut self) -> Result<Vec<EventId>, JobError> {
        Ok(self
            .doubts
            .posted_waiting(&mut self.room, &self.context)?
            .into_iter()
            .map(|it| it.0)
            .collect())
    }

    /// Whether a posted event has waited for longer than its ancestors take to follow it.
    pub(crate) fn has_overdue_posted(&mut self) -> Result<bool, JobError> {
        Ok(self
            .doubts
            .posted_waiting(&mut self.room, &self.context)?
            .iter()
            .any(|it| is_overdue(it.1)))
    }

    /// Says whether the room's witnesses have yet to show that its disk is not an old one.
    pub(crate) fn set_awaits_witnesses(&mut self, awaits: bool) {
        self.doubts.awaits_witnesses = awaits;
    }

    /// The servers that have refused us for longer than our join takes to reach them.
    pub(crate) fn refusing(&self) -> Vec<ServerName> {
        self.doubts.refusing(&self.room).collect()
    }

    /// Says that the room's servers deny our join, until `denial` is cancelled.
    pub(crate) fn doubt_until(&mut self, denial: CancellationToken) {
        self.doubts.denial = Some(denial);
    }

    /// Whether the room's servers deny our join, for the replicas to know.
    pub(crate) fn is_join_denied(&self) -> bool {
        self.doubts.is_join_denied()
    }

    /// Records what a replica has said about its own join.
    pub(crate) fn note_join_of_replica(&mut self, replica: ServerName, is_denied: bool) {
        self.doubts.denied_replicas.remove(&replica);
        self.doubts.denied_replicas.extend(is_denied.then_some(replica));
    }

    /// Disregards all present causes for doubt, because the operator has accepted them as a loss.
    pub fn dismiss_doubts(&mut self) -> Result<(), JobError> {
        super::door::dismiss_waiting_removals(self)?;
        let (doubts, log) = (&mut self.doubts, self.room.log_mut());
        doubts.awaits_witnesses = false;
        doubts.denied_replicas.clear();
        for server in std::mem::take(&mut doubts.gaps).into_keys() {
            log.delete(GAPS_TABLE, server.as_bytes())?;
            doubts.dismissed.0.insert(server);
        }
        for server in std::mem::take(&mut doubts.denials).into_keys() {
            log.delete(DENIALS_TABLE, server.as_bytes())?;
            doubts.dismissed.0.insert(server);
        }
        doubts.dismissed.0.extend(std::mem::take(&mut doubts.refusing).into_keys());
        for (id, _) in doubts.posted.drain(..) {
            log.delete(POSTED_TABLE, id.as_bytes())?;
            doubts.dismissed.1.insert(id);
        }
        Ok(())
    }
}

/// Whether an event is saved and has not resolved, in the room or parked outside it.
fn waits(room: &Room<Database>, context: &Context, id: &EventId) -> bool {
    let is_parked = || context.parked().is_some_and(|it| it.holds(room.room_id(), id));
    room.is_waiting(id) || room.position(id).is_none() && is_parked()
}

fn is_overdue(since: Time) -> bool {
    now().since(since) >= Timers::DEFAULT.replicas.doubt
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::Arc;

    use roomstate_event::{RoomVersion, Template};

    use super::*;
    use crate::rooms::{Completeness, Gaps, Rooms};
    use crate::{Priority, Settings, Standing};

    pub struct NoGaps;

    impl Gaps for NoGaps {
        fn are_assumed(&self, _: &mut LiveRoom) -> Result<bool, JobError> {
            Ok(false)
        }
        fn has_assumed_user(&self, _: &mut LiveRoom, _: &str) -> Result<bool, JobError> {
            Ok(false)
        }
        fn answerable(&self, _: &mut LiveRoom, _: Vec<EventId>) -> Result<Vec<EventId>, JobError> {
            Ok(Vec::new())
        }
        fn have_narrowed(&self, _: &mut LiveRoom) {}
    }

    #[tokio::test]
    async fn a_room_that_is_read_from_disk_again_stays_in_doubt() {
        let folder = tempfile::tempdir().unwrap();
        let (name, data) = ("a.example".into(), folder.path().into());
        let (context, client) =
            Context::open(Settings { name, data, ..Settings::default() }, None).unwrap();
        let rooms = Rooms::find(context, Arc::new(NoGaps), |_| false).unwrap();
        let causes: [fn(&mut LiveRoom); 3] = [
            |room| room.doubt_until(CancellationToken::new()),
            |room| room.note_join_of_replica("b.example".into(), true),
            |room| room.set_awaits_witnesses(true),
        ];
        for (number, cause) in causes.into_iter().enumerate() {
            let template = Template {
                sender: format!("@{number}:a.example"),
                event_type: "m.room.create".into(),
                state_key: Some(String::new()),
                content: r#"{"room_version":"12"}"#.into(),
                ..Template::default()
            };
            let create = template.build(RoomVersion::V12).unwrap().sign(client.signing_key());
            let room = rooms.add(create, Standing::Current).unwrap();
            let look = |room: &mut LiveRoom| Ok(Completeness::of(room)?.is_complete);
            assert!(room.run(Priority::Live, look).await.unwrap());
            let doubt_and_fail = move |room: &mut LiveRoom| -> Result<(), JobError> {
                cause(room);
                panic!("this has the room read again")
            };
            room.run(Priority::Live, doubt_and_fail).await.unwrap_err();
            assert!(!room.run(Priority::Live, look).await.unwrap());
        }
    }
}
