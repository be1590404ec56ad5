//! One room's place in the federation, and the loop that keeps it level with its contacts.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom};
use roomstate_event::EventId;
use roomstate_federation::{Gossip, HostPort};
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use super::contacts::{Contacts, GRACE, MAX_CONTACTS, MAX_VISITS, Outcome, Visit};
use super::elsewhere::Elsewhere;
use super::{missing, pull, spread};
use crate::join::Trail;
use crate::{LiveRoom, Priority, RoomHandle, Server, Standing};

/// Between regular rounds, each of which compares with two contacts.
const ROUND: Duration = Duration::from_millis(1500);
/// With more rooms than this, rounds get longer, so that a server's visits a second are bounded.
const ROOMS_AT_FULL_PACE: usize = 64;
/// Between looks at whether a contact's pause is over, while there is hurry.
const GLANCE: Duration = Duration::from_millis(100);
/// How many of the server's peers a room begins with.
const FIRST_CONTACTS: usize = 16;
/// A transfer that makes no progress for this long no longer keeps others from starting.
/// Its first chunk takes a dozen round trips to come.
const LEASE: Duration = Duration::from_secs(5);
/// An unhurried transfer also stands still whenever the machine is busy.
const UNHURRIED_LEASE: Duration = Duration::from_secs(60);
/// An unhurried room needs one source. Thousands of them must not all keep asking the popular ones.
const UNHURRIED_VISITS: usize = 2;
const MAX_UNSPREAD_EVENTS: usize = 4096;

/// The servers that one room exchanges events with.
pub struct Circle {
    pub(super) room: RoomHandle,
    pub(super) contacts: Mutex<Contacts>,
    /// A server with very many rooms has meshes for only some. The others rely on comparing.
    pub(super) gossip: Option<Gossip>,
    pub(super) suspects: missing::Suspects,
    pub(crate) elsewhere: Elsewhere,
    own_name: String,
    unspread: mpsc::Sender<EventId>,
    wake: Notify,
    /// The number of the large transfer that began last, and when it last made progress.
    transfer: Mutex<(u64, Option<Instant>)>,
}

impl Circle {
    pub(super) fn start(server: &Arc<Server>, room: &RoomHandle, with_gossip: bool) -> Arc<Self> {
        let (unspread, to_spread) = mpsc::channel(MAX_UNSPREAD_EVENTS);
        let circle = Arc::new(Self {
            room: room.clone(),
            contacts: Mutex::default(),
            gossip: with_gossip.then(|| spread::start_mesh(server, room)),
            suspects: missing::Suspects::default(),
            elsewhere: Elsewhere::default(),
            own_name: server.name().to_owned(),
            unspread,
            wake: Notify::new(),
            transfer: Mutex::default(),
        });
        server.spawn(Rounds::new(server.clone(), circle.clone()).run());
        server.spawn(spread::keep_publishing(server.keyring().clone(), circle.clone(), to_spread));
        server.spawn(missing::keep_fetching(server.clone(), circle.clone()));
        circle
    }

    /// Names a server that holds the room, and has it compared with at once.
    pub fn add_contact(&self, name: &str) {
        if name != self.own_name {
            self.contacts.lock().add(name);
            self.heard_from(name, true);
        }
    }

    /// Some servers that hold the room and have been answering.
    pub fn residents(&self, count: usize) -> Vec<String> {
        self.contacts.lock().answering(count)
    }

    /// The same, but near ones.
    pub fn near_residents(&self, count: usize) -> Vec<String> {
        self.contacts.lock().near(count)
    }

    /// Some servers that hold the room, even if they have only just turned up.
    pub(crate) fn acquaintances(&self, count: usize) -> Vec<String> {
        self.contacts.lock().last_heard(count)
    }

    /// Whether gossip takes a noticeable time to reach the room's servers.
    pub fn is_wide(&self) -> bool {
        self.contacts.lock().are_widespread()
    }

    /// Passes on events that entered the federation here. Only resolved ones go out.
    pub fn spread(&self, events: impl IntoIterator<Item = EventId>) {
        if events.into_iter().any(|id| self.unspread.try_send(id).is_err()) {
            self.tell_partners();
        }
    }

    /// Lets the partners know that there is something to pull.
    pub(super) fn tell_partners(&self) {
        self.contacts.lock().tell_partners();
        self.wake.notify_one();
    }

    /// Takes a name on hearsay. While we catch up, new names would only keep us from finishing.
    pub(super) fn introduce(&self, name: &str) {
        let mut contacts = self.contacts.lock();
        let welcome = contacts.are_few() || self.room.summary().standing == Standing::Current;
        if welcome && name != self.own_name && HostPort::parse(name).is_some() {
            contacts.add(name);
        }
    }

    pub(crate) fn heard_from(&self, name: &str, has_news: bool) {
        self.introduce(name);
        self.heard_from_if_known(name, has_news);
    }

    /// The same for a server that may be a stranger to the room, and must then stay one.
    pub(crate) fn heard_from_if_known(&self, name: &str, has_news: bool) {
        self.contacts.lock().heard_from(name, has_news, Instant::now());
        if has_news {
            self.wake.notify_one();
        }
    }

    /// A contact may be there on hearsay, or have been banned since, and a link shows every event.
    async fn dial(self: Arc<Self>, name: String) {
        if self.room.run_for(&name, Priority::Live, |_| Ok(())).await.is_ok()
            && let Some(gossip) = self.mesh()
        {
            gossip.dial(&name);
        }
    }

    /// The right to run a large transfer, so that no event is fetched and checked twice.
    pub(super) fn take_lease(&self) -> Option<Lease<'_>> {
        let mut transfer = self.transfer.lock();
        transfer.1.is_none_or(|at| at.elapsed() > self.lease_time()).then(|| {
            *transfer = (transfer.0 + 1, Some(Instant::now()));
            Lease { circle: self, number: transfer.0 }
        })
    }

    pub(crate) fn is_transferring(&self) -> bool {
        self.transfer.lock().1.is_some_and(|at| at.elapsed() <= self.lease_time())
    }

    fn lease_time(&self) -> Duration {
        if self.room.is_unhurried() { UNHURRIED_LEASE } else { LEASE }
    }

    /// The mesh, if it may have links. A room that is far from the newest events can relay none,
    /// so to its neighbours it would be a hole in the mesh.
    pub(super) fn mesh(&self) -> Option<&Gossip> {
        self.gossip.as_ref().filter(|_| !self.room.is_unhurried())
    }
}

pub(super) struct Lease<'a> {
    circle: &'a Circle,
    number: u64,
}

impl Lease<'_> {
    /// Notes progress. False if another transfer has taken over and is making progress too.
    pub fn renew(&mut self) -> bool {
        let mut transfer = self.circle.transfer.lock();
        let ours = transfer.0 == self.number || transfer.1.is_none();
        if ours {
            self.number = transfer.0;
            transfer.1 = Some(Instant::now());
        }
        ours
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        let mut transfer = self.circle.transfer.lock();
        if transfer.0 == self.number {
            transfer.1 = None;
        }
    }
}

/// The loop behind a [`Circle`].
struct Rounds {
    server: Arc<Server>,
    circle: Arc<Circle>,
    visits: JoinSet<(Visit, Outcome, bool)>,
    /// The epoch of our own log that the contacts' outcomes are about, and when it was first seen.
    catching_up: Option<(u32, Instant)>,
}

impl Rounds {
    fn new(server: Arc<Server>, circle: Arc<Circle>) -> Self {
        Self { server, circle, visits: JoinSet::new(), catching_up: None }
    }

    async fn run(mut self) {
        for peer in self.server.peers().ranked().iter().take(FIRST_CONTACTS) {
            self.circle.contacts.lock().add(&peer.name);
        }
        let mut next_round = Instant::now();
        loop {
            let behind = self.circle.room.summary().standing != Standing::Current;
            if behind {
                self.check_progress().await;
            }
            let now = Instant::now();
            let regular = now >= next_round;
            if regular {
                let crowding = self.server.sync.rooms().div_ceil(ROOMS_AT_FULL_PACE) as u32;
                next_round =
                    now + (ROUND * crowding.max(1)).mul_f64(rand::random_range(0.75..1.25));
                self.begin_round().await;
            }
            let hurry = self.start_visits(regular, behind);
            tokio::select! {
                Some(Ok((visit, outcome, far_ahead))) = self.visits.join_next() => {
                    self.end_visit(visit, outcome, far_ahead);
                }
                () = self.circle.wake.notified() => {}
                () = sleep_until((if hurry { now + GLANCE } else { next_round }).into()) => {}
            }
        }
    }

    async fn begin_round(&self) {
        let peers = self.server.peers().ranked();
        if let Some(peer) = peers.choose(&mut rand::rng()) {
            self.circle.introduce(&peer.name);
        }
        // One that has been silent since we started may be our only way across a partition.
        let silent = peers.iter().filter(|peer| peer.configured && peer.is_failing());
        if let Some(peer) = silent.choose(&mut rand::rng()) {
            self.circle.introduce(&peer.name);
            self.circle.contacts.lock().try_again(&peer.name);
        }
        // A neighbour that has left the room, or was banned, must stop hearing of it.
        let Some(gossip) = &self.circle.gossip else { return };
        let mut neighbours = gossip.neighbours();
        if !neighbours.is_empty() {
            let keep_unwelcome = move |room: &mut LiveRoom| {
                neighbours.retain(|name| room.present().admit(name).is_err());
                Ok(neighbours)
            };
            let unwelcome = self.circle.room.run(Priority::Live, keep_unwelcome).await;
            unwelcome.iter().flatten().for_each(|name| gossip.expel(name));
        }
    }

    /// Says whether some visit is only waiting for a pause to end.
    fn start_visits(&mut self, regular: bool, behind: bool) -> bool {
        let at_once = match self.circle.room.is_unhurried() {
            true if self.circle.is_transferring() => return false,
            true => UNHURRIED_VISITS,
            false => MAX_VISITS,
        };
        let mut contacts = self.circle.contacts.lock();
        for mut visit in contacts.due(Instant::now(), at_once, regular, behind) {
            let (server, circle) = (self.server.clone(), self.circle.clone());
            self.visits.spawn(async move {
                let _turn = server.sync.visits.acquire().await;
                let (outcome, far_ahead) = pull::visit(&server, &circle, &mut visit).await;
                (visit, outcome, far_ahead)
            });
        }
        behind || contacts.any_urgent()
    }

    fn end_visit(&self, visit: Visit, outcome: Outcome, far_ahead: bool) {
        let name = visit.name.clone();
        if outcome == Outcome::Unreachable {
            self.server.peers().failed(&name);
        }
        let mut contacts = self.circle.contacts.lock();
        let former_partners = contacts.partners();
        contacts.visited(visit, outcome, far_ahead, Instant::now());
        if far_ahead {
            contacts.tell_partners();
        }
        let Some(gossip) = self.circle.mesh() else { return };
        if outcome == Outcome::Unreachable {
            gossip.expel(&name);
        }
        let partners = contacts.partners();
        former_partners
            .iter()
            .filter(|it| !partners.contains(it))
            .for_each(|it| gossip.hang_up(it));
        if contacts.should_dial(&name, gossip.neighbours().contains(&name)) {
            self.server.spawn(self.circle.clone().dial(name));
        }
    }

    fn is_level(&self, waited: Duration) -> bool {
        let Self { server, .. } = self;
        let is_peer = |name: &str| server.peers().is_configured(name);
        let mut contacts = self.circle.contacts.lock();
        if !contacts.caught_up(waited, is_peer) {
            return false;
        }
        // A peer that has answered here may be about to say that our disk has gone back.
        let may_know_more = |name: &String| is_peer(name) && !server.sync.marks.has_examined(name);
        let is_in_doubt = || contacts.answering(MAX_CONTACTS).iter().any(may_know_more);
        if !server.has_surveyed() && (is_in_doubt() || server.is_rebuilding()) {
            return false;
        }
        // A server that we only met may be stale, so its word is not taken for theirs at once.
        if waited < GRACE && contacts.lacks_word_from(is_peer) {
            return false;
        }
        let is_behind = self.circle.room.summary().standing == Standing::Behind;
        if (is_behind || !server.has_surveyed())
            && waited < server.patience_with_peers()
            && !contacts.has_quorum_of(waited, is_peer)
        {
            return false;
        }
        if contacts.level_with_a_resident() {
            return true;
        }
        // Before we conclude that nobody has more, the peers that we left out are asked too.
        let mut others = self.server.peers().ranked().into_iter();
        while contacts.has_room()
            && let Some(peer) = others.next()
        {
            contacts.add(&peer.name);
        }
        // A room that is new to us cannot be complete on the word of those who are behind as well.
        is_behind && contacts.caught_up(waited, is_peer)
    }

    /// Declares the room caught up once the visits show it. They count only if they were made
    /// since the room was last read from disk, because damage may have cost it events.
    async fn check_progress(&mut self) {
        let level_at = self.catching_up.filter(|(_, since)| self.is_level(since.elapsed()));
        // Whatever its peers say, a newcomer knows from stage 1 that these events exist.
        let join =
            self.server.joins.get(self.circle.room.room_id()).ok().and_then(|it| it.status());
        let join = join.filter(|it| it.error.is_none());
        let declare = move |room: &mut LiveRoom| {
            let epoch = room.tally().epoch;
            let has = |id: &EventId| room.position(id).is_some();
            let end_trail = |records: &mut _| Trail::end(records, room.room_id(), has);
            if level_at.is_some_and(|(level_at, _)| level_at == epoch)
                && join.iter().flat_map(|it| &it.prev_events).all(has)
                && (join.is_none() || room.context.records.transact(end_trail)?)
            {
                room.mark_caught_up();
            }
            Ok(epoch)
        };
        if let Ok(epoch) = self.circle.room.run(Priority::Live, declare).await
            && self.catching_up.is_none_or(|(known, _)| known != epoch)
        {
            self.catching_up = Some((epoch, Instant::now()));
            self.visits = JoinSet::new();
            self.circle.contacts.lock().start_over();
        }
    }
}
