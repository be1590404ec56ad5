//! The task that drives one room's [`Publisher`].

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use rand::SeedableRng;
use roomstate_certificate::{SealsSignature, StatementSignature};
use roomstate_event::{EventId, ServerName};
use roomstate_federation::{now, sleep_until};
use roomstate_protocol::admission::Sender;
use roomstate_protocol::budget::Cost;
use roomstate_protocol::feed::publisher::{
    Action, FeedId, Heads, Input, Publisher, RoundId, Subscriber,
};
use roomstate_protocol::feed::wire::Message;
use roomstate_protocol::{Random, Timers};
use tokio::sync::{mpsc, oneshot};

use super::Feeds;
use super::packing::{Body, Lack, Round};
use crate::witness::Inquiry;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// A member that leaves this many messages unread is too slow, and its feed ends.
const UNREAD_MESSAGES: usize = 16;
const WAITING_APPLICATIONS: usize = 256;
/// What it costs this resident and a witness together to keep a connection for a `feed_round`. All rooms share it.
/// A question that fails costs as much again.
const CONNECTION_COST: Duration = Duration::from_millis(5);
/// What each further question on that connection costs.
const QUESTION_COST: Duration = Duration::from_micros(200);

/// What one witness has signed in a round.
struct Signatures {
    heads: StatementSignature,
    unmerged: Option<Box<SealsSignature>>,
}

/// A member, with what its witnesses have signed.
type Served = (FeedId, Vec<Arc<Signatures>>);
type News = Input<Arc<Signatures>, Arc<Round>>;
/// One message, as its header and the part that members share.
pub(super) type Pieces = [Bytes; 2];

/// A member's request for the feed.
pub(super) struct Application {
    pub sender: Sender,
    pub subscriber: Subscriber,
    pub held: Heads,
    /// The member does not wait for unmerged events that were sent before this.
    pub since_ms: i64,
    /// Whether the member is to be told once the room gets a policy entry, which may come in a gap.
    pub awaits_policy: bool,
    /// It is dropped if there is no place for the member.
    pub granted: oneshot::Sender<mpsc::Receiver<Pieces>>,
}

/// One open feed.
struct OpenFeed {
    sender: Sender,
    witnesses: Vec<ServerName>,
    held: Heads,
    since_ms: i64,
    awaits_policy: bool,
    /// The unmerged events that the member has been sent or does not need, from its first round on.
    unmerged: Option<Heads>,
    out: mpsc::Sender<Pieces>,
    /// An update is being packed from `held`, so the next one must wait for a later round.
    is_packing: bool,
}

/// What a piece of work beside the task has come to.
enum Done {
    News(News),
    Updates(Arc<Round>, Vec<(Served, Packed)>),
    Unmerged(Arc<Round>, Vec<(Served, Packed)>),
}

#[derive(Clone)]
enum Packed {
    Body(Body),
    Nothing,
    /// The member may not read the room any more.
    Refused,
}

struct Publishing {
    feeds: Feeds,
    room: RoomHandle,
    publisher: Publisher<Arc<Signatures>, Arc<Round>>,
    outlets: HashMap<FeedId, OpenFeed>,
    next_feed: u64,
    work: FuturesUnordered<BoxFuture<'static, Done>>,
}

/// Starts the task, which ends with its last feed, so that the room can be unloaded.
pub(super) fn start(feeds: Feeds, room: RoomHandle) -> mpsc::Sender<Application> {
    let places = feeds.rooms.context().settings.limits.members;
    let publishing = Publishing {
        feeds,
        room: room.clone(),
        publisher: Publisher::new(Timers::DEFAULT, Random::from_rng(&mut rand::rng()), places),
        outlets: HashMap::new(),
        next_feed: 0,
        work: FuturesUnordered::new(),
    };
    let (sender, applications) = mpsc::channel(WAITING_APPLICATIONS);
    room.spawn(publishing.run(applications));
    sender
}

impl Publishing {
    async fn run(mut self, mut applications: mpsc::Receiver<Application>) {
        let (mut commits, mut non_joins) = (self.room.commits(), None);
        loop {
            tokio::select! {
                Some(application) = applications.recv() => self.consider(application),
                Some(done) = self.work.next() => self.finish(done),
                Some(_) = commits.next(), if !self.outlets.is_empty() => {
                    let are_joins = non_joins.replace(self.room.summary().non_joins) == non_joins;
                    self.tell(if are_joins { Input::NewJoins } else { Input::NewEvents });
                }
                () = sleep_until(self.publisher.poll_timeout()) => self.tell(Input::Timeout),
            }
            self.act();
            if self.outlets.is_empty() && self.work.is_empty() {
                let _publishers = self.feeds.publishers.lock();
                if applications.is_empty() {
                    return applications.close();
                }
            }
        }
    }

    fn tell(&mut self, input: News) {
        self.publisher.handle(now().time, input);
    }

    fn consider(&mut self, application: Application) {
        let Application { sender, mut subscriber, held, since_ms, awaits_policy, granted } =
            application;
        subscriber.witnesses.sort_by_cached_key(|it| self.feeds.failed_witnesses.contains(it));
        // A server needs one feed. It asks again when it has given up on the old connection.
        let earlier = self.outlets.iter().find(|(_, outlet)| outlet.sender.name == sender.name);
        earlier.map(|(id, _)| *id).into_iter().for_each(|id| self.end(id));

        let (id, (out, messages)) = (FeedId(self.next_feed), mpsc::channel(UNREAD_MESSAGES));
        self.next_feed += 1;
        let (unmerged, witnesses) = (None, subscriber.witnesses.clone());
        self.outlets.insert(
            id,
            OpenFeed {
                sender,
                witnesses,
                held,
                since_ms,
                awaits_policy,
                unmerged,
                out,
                is_packing: false,
            },
        );
        self.tell(Input::Subscribed(id, subscriber));
        self.act();
        if self.outlets.contains_key(&id) && granted.send(messages).is_ok() {
            self.send(id, heartbeat());
        }
    }

    fn act(&mut self) {
        while let Some(action) = self.publisher.poll_action() {
            match action {
                Action::ChooseHeads => self.choose_heads(),
                Action::Ask(id, witness, round) => self.ask(id, witness, round),
                Action::SendSealed(round, members) => self.pack_updates(&round, members),
                Action::Heartbeat => {
                    let mut ids = Vec::from_iter(self.outlets.keys().copied());
                    ids.sort_unstable();
                    ids.into_iter().for_each(|id| self.send(id, heartbeat()));
                }
                Action::Dismiss(id) => self.end(id),
            }
        }
    }

    fn choose_heads(&mut self) {
        let residents = self.feeds.syncs.room(&self.room).last_heard(usize::MAX);
        self.publisher.note_residents(residents.len());
        let room = self.room.clone();
        self.work.push(Box::pin(async move {
            let round = room.run(Priority::Feed, Round::choose).await;
            Done::News(Input::Heads(round.ok().map(Arc::new)))
        }));
    }

    fn ask(&mut self, id: RoundId, witness: ServerName, round: Arc<Round>) {
        let payers = self.charge_for_question(&witness);
        let (feeds, room, at) = (self.feeds.clone(), self.room.clone(), round.statement.claim.at());
        self.work.push(Box::pin(async move {
            let (via, timeout) =
                (feeds.client.signing_key().server(), Timers::DEFAULT.feed.feed_trial);
            let inquiry = Inquiry { room_id: room.room_id(), at: &at, via, timeout };
            feeds.rooms.context().metrics.feed_questions.inc();
            let began = now().time;
            let reply = feeds.witnesses.ask_for_feed(&witness, inquiry, &round.unmerged).await;
            let (took, error) = (now().since(began), reply.as_ref().err());
            tracing::debug!(?id, %witness, ?took, ?error, "a question for the feed has ended");
            let agreeing = reply.ok().filter(|reply| reply.signed.statement == round.statement);
            if agreeing.is_none() {
                let share = Cost { time: CONNECTION_COST / payers.len().max(1) as u32, bytes: 0 };
                payers.iter().for_each(|payer| feeds.rooms.context().charge(payer, share));
                feeds.failed_witnesses.note(&witness);
            }
            let signatures =
                agreeing.map(|it| Signatures { heads: it.signed.signature, unmerged: it.unmerged });
            Done::News(Input::Answer(id, witness, signatures.map(Arc::new)))
        }));
    }

    /// The members that name a witness share the cost of a question to it. One that has run out of
    /// its budget loses its feed, so that its other witnesses are not asked either.
    fn charge_for_question(&mut self, witness: &ServerName) -> Vec<Sender> {
        let payers = self.outlets.iter().filter(|(_, it)| it.witnesses.contains(witness));
        let payers = BTreeMap::from_iter(payers.map(|(id, it)| (*id, it.sender.clone())));
        let share =
            Cost { time: self.cost_of_question(witness) / payers.len().max(1) as u32, bytes: 0 };
        for (id, payer) in &payers {
            let context = self.feeds.rooms.context();
            context.charge(payer, share);
            if context.check_budget(payer).is_err() {
                self.end(*id);
            }
        }
        payers.into_values().collect()
    }

    fn cost_of_question(&self, witness: &ServerName) -> Duration {
        let (mut paid, now) = (self.feeds.paid_connections.lock(), now().time);
        if paid.get(witness).is_some_and(|until| now < *until) {
            return QUESTION_COST;
        }
        if paid.len() == paid.capacity() {
            paid.retain(|_, until| now < *until);
        }
        paid.insert(witness.clone(), now + Timers::DEFAULT.feed.feed_round);
        CONNECTION_COST
    }

    /// Members that hold the same heads share one job, and mostly one update.
    fn pack_updates(&mut self, round: &Arc<Round>, members: Vec<Served>) {
        let mut groups = BTreeMap::<Heads, Vec<_>>::new();
        for member in members {
            if let Some(outlet) = self.outlets.get_mut(&member.0).filter(|it| !it.is_packing) {
                outlet.is_packing = true;
                groups.entry(outlet.held.clone()).or_default().push(member);
            } else {
                self.tell(Input::NewEvents);
            }
        }
        for (held, group) in groups {
            let round = round.clone();
            let lack = Lack::Update { held };
            let packing = self.pack(group, round.clone(), lack);
            self.work.push(Box::pin(async move { Done::Updates(round, packing.await) }));
        }
    }

    /// Packs for each member the unmerged events that it lacks, and that all its signatures cover.
    fn pack_unmerged(&mut self, round: &Arc<Round>, members: Vec<Served>) {
        let mut groups = BTreeMap::<(Heads, Vec<EventId>), Vec<_>>::new();
        for member in members.into_iter().filter(|_| !round.unmerged.links.is_empty()) {
            let Some(outlet) = self.outlets.get_mut(&member.0) else { continue };
            let sent =
                outlet.unmerged.get_or_insert_with(|| round.unmerged_before(outlet.since_ms));
            let signatures =
                Vec::from_iter(member.1.iter().filter_map(|it| it.unmerged.as_deref()));
            let signed = round.unmerged.covered_by(member.1.len(), &signatures);
            let wanted = signed.iter().map(|it| it.id).filter(|id| !sent.contains(id));
            groups.entry((sent.clone(), wanted.collect())).or_default().push(member);
        }
        for ((sent, wanted), group) in groups.into_iter().filter(|((_, it), _)| !it.is_empty()) {
            let round = round.clone();
            let packing = self.pack(group, round.clone(), Lack::Unmerged { sent, wanted });
            self.work.push(Box::pin(async move { Done::Unmerged(round, packing.await) }));
        }
    }

    fn pack(
        &self,
        group: Vec<Served>,
        round: Arc<Round>,
        lack: Lack,
    ) -> BoxFuture<'static, Vec<(Served, Packed)>> {
        let key = self.feeds.client.signing_key().clone();
        let readers = Vec::from_iter(group.iter().map(|(id, _)| self.outlets[id].sender.clone()));
        let job = move |room: &mut LiveRoom| {
            pack_at_shared_cost(room, &readers, |room, reader| {
                round.pack(room, reader, &lack, &key)
            })
        };
        let room = self.room.clone();
        Box::pin(async move {
            let packed = room.run(Priority::Feed, job).await.unwrap_or_default();
            let packed = packed.into_iter().chain(std::iter::repeat(Packed::Nothing));
            group.into_iter().zip(packed).collect()
        })
    }

    fn finish(&mut self, done: Done) {
        match done {
            Done::News(input) => {
                if let Input::Answer(round, witness, Some(signatures)) = &input {
                    let age = self.feeds.witnesses.clocks().age_of(&signatures.heads, now());
                    if age.complete.max(age.restrictions) >= Timers::DEFAULT.feed.member_stale {
                        self.tell(Input::Outdated(*round, witness.clone()));
                    }
                }
                if let Input::Heads(Some(round)) = &input {
                    let (heads, unmerged) = (round.heads.len(), round.unmerged.links.len());
                    tracing::debug!(heads, unmerged, round.lags, "a round of the feed begins");
                }
                if matches!(&input, Input::Heads(Some(round)) if round.lags) {
                    self.tell(Input::NewEvents);
                }
                self.tell(input);
            }
            Done::Updates(round, all) => {
                for ((id, _), _) in all.iter().filter(|_| round.has_policy) {
                    if self
                        .outlets
                        .get_mut(id)
                        .is_some_and(|it| std::mem::take(&mut it.awaits_policy))
                    {
                        self.send(*id, [Message::HasPolicy.to_bytes().into(), Bytes::new()]);
                    }
                }
                let served = all.into_iter().filter_map(|(to, it)| self.send_update(to, it));
                let served = served.collect();
                self.pack_unmerged(&round, served);
            }
            Done::Unmerged(round, all) => {
                all.into_iter().for_each(|(to, packed)| self.send_unmerged(&round, to, packed));
            }
        }
    }

    /// Returns the member if it has been sent the update.
    fn send_update(&mut self, (id, signatures): Served, packed: Packed) -> Option<Served> {
        let outlet = self.outlets.get_mut(&id)?;
        outlet.is_packing = false;
        match packed {
            Packed::Body(Body { bytes, tips }) => {
                outlet.held = tips;
                let header = Message::header(signatures.iter().map(|it| &it.heads), bytes.len());
                self.send(id, [header.into(), bytes]);
                return Some((id, signatures));
            }
            Packed::Nothing => {}
            Packed::Refused => self.end(id),
        }
        None
    }

    fn send_unmerged(&mut self, round: &Round, (id, signatures): Served, packed: Packed) {
        // The member judges them against its last update, which must therefore be this round's.
        if let Some(outlet) = self.outlets.get_mut(&id).filter(|it| it.held == round.heads)
            && let Packed::Body(Body { bytes, tips }) = packed
        {
            outlet.unmerged = Some(tips);
            let signatures =
                Vec::from_iter(signatures.iter().flat_map(|it| it.unmerged.as_deref()));
            self.send(
                id,
                [Message::unmerged_header(signatures.into_iter(), bytes.len()).into(), bytes],
            );
        }
    }

    fn send(&mut self, id: FeedId, pieces: Pieces) {
        if self.outlets.get(&id).is_some_and(|outlet| outlet.out.try_send(pieces).is_err()) {
            self.end(id);
        }
    }

    fn end(&mut self, id: FeedId) {
        self.outlets.remove(&id);
        self.tell(Input::Unsubscribed(id));
    }
}

fn heartbeat() -> Pieces {
    [Bytes::from_static(&Message::HEARTBEAT), Bytes::new()]
}

/// The readers share the cost, so many members in step pay next to nothing, and names that ask for
/// old heads together gain nothing by it. The bytes of an update that they share count once.
fn pack_at_shared_cost(
    room: &mut LiveRoom,
    readers: &[Sender],
    pack: impl Fn(&mut LiveRoom, &str) -> Result<Body, JobError>,
) -> Result<Vec<Packed>, JobError> {
    if readers.iter().all(|reader| room.context.check_budget(reader).is_err()) {
        return Ok(Vec::new());
    }
    let began = now().time;
    let packed = pack_for_each(room, readers, pack);
    let sizes = packed.iter().flatten().map(|packed| match packed {
        Packed::Body(body) => body.bytes.len(),
        Packed::Nothing | Packed::Refused => 0,
    });
    let share = Cost {
        time: now().since(began) / readers.len() as u32,
        bytes: sizes.max().unwrap_or(0) / readers.len(),
    };
    readers.iter().for_each(|reader| room.context.charge(reader, share));
    packed
}

/// Each reader's access is checked now, after the heads were chosen, so none gets an event from
/// after a ban that this room holds.
fn pack_for_each(
    room: &mut LiveRoom,
    readers: &[Sender],
    pack: impl Fn(&mut LiveRoom, &str) -> Result<Body, JobError>,
) -> Result<Vec<Packed>, JobError> {
    let mut all = Vec::new();
    for reader in readers {
        if let Err(error) = room.present().require_gossip_access(&reader.name) {
            all.push(if error.retry_after().is_some() { Packed::Nothing } else { Packed::Refused });
        } else {
            all.push(Packed::Body(pack(room, &reader.name)?));
        }
    }
    Ok(all)
}
