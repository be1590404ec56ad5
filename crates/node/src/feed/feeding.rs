//! The task that drives one room's [`Feeder`].

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rand::SeedableRng;
use roomstate_certificate::marks::{Question, SignedAnswer};
use roomstate_event::{EventId, ServerName};
use roomstate_federation::{now, sleep_until};
use roomstate_protocol::admission::Sender;
use roomstate_protocol::budget::Cost;
use roomstate_protocol::feed::feeder::{
    Action, FeedId, Feeder, Heard, Input, KeptId, Sending, Subscriber,
};
use roomstate_protocol::feed::updates::{self as wire, Base, Emitted, Message, RoundId};
use roomstate_protocol::{Random, Timers};
use tokio::sync::{mpsc, oneshot};

use super::leading::Link;
use super::requests::until_resolved;
use super::updates::{self, Check, Checked, Contents};
use super::{Feeds, listing};
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// A member that leaves this many messages unread is too slow, and its feed ends.
const UNREAD_MESSAGES: usize = 16;
const WAITING_APPLICATIONS: usize = 256;

type News = Input<Arc<Contents>>;
/// One message, as its header and the part that members share.
pub(super) type Pieces = [Bytes; 2];
/// The members, each with the witnesses that it names.
type Payers = Arc<Mutex<BTreeMap<FeedId, (Sender, Vec<ServerName>)>>>;

/// The way to a room's task.
pub(super) struct Handle {
    applications: mpsc::Sender<Application>,
    payers: Payers,
}

/// A member's request for the feed.
pub(super) struct Application {
    pub sender: Sender,
    pub subscriber: Subscriber,
    pub join: EventId,
    /// Whether the member is to be told once the room gets a policy entry, which may come in a gap.
    pub awaits_policy: bool,
    /// It is dropped if there is no place for the member.
    pub granted: oneshot::Sender<mpsc::Receiver<Pieces>>,
}

struct OpenFeed {
    sender: Sender,
    join: EventId,
    awaits_policy: bool,
    out: mpsc::Sender<Pieces>,
}

/// What a piece of work beside the task has come to.
enum Done {
    News(News),
    Packed(Sending<Arc<Contents>>, Vec<Packed>),
}

#[derive(Clone)]
enum Packed {
    Body(Bytes),
    Nothing,
    /// The member may not read the room any more.
    Refused,
}

struct Feeding {
    feeds: Feeds,
    room: RoomHandle,
    feeder: Feeder<Arc<Contents>>,
    source: Link,
    outlets: BTreeMap<FeedId, OpenFeed>,
    payers: Payers,
    next_feed: u64,
    work: FuturesUnordered<BoxFuture<'static, Done>>,
}

impl Feeds {
    /// A room's task ends only under this lock, so it misses no application.
    pub(super) fn subscribe(&self, room: &RoomHandle, application: Application) {
        let mut feeders = self.feeders.lock();
        feeders.retain(|_, it| !it.applications.is_closed());
        let feeder =
            feeders.entry(room.room_id().into()).or_insert_with(|| start(self.clone(), room));
        let _ = feeder.applications.try_send(application);
    }

    /// This server's members that name a witness. They share the cost of a question to it.
    pub(super) fn members_naming(&self, room: &RoomHandle, witness: &ServerName) -> Vec<Sender> {
        let payers =
            self.feeders.lock().get(room.room_id()).map(|it| it.payers.clone()).unwrap_or_default();
        let payers = payers.lock();
        payers.values().filter(|it| it.1.contains(witness)).map(|it| it.0.clone()).collect()
    }
}

/// Starts the task, which ends with its last feed and question, so that the room can be unloaded.
fn start(feeds: Feeds, room: &RoomHandle) -> Handle {
    let (places, payers) = (feeds.rooms.context().settings.limits.members, Payers::default());
    let feeding = Feeding {
        source: feeds.source_of_rounds(room),
        feeds,
        room: room.clone(),
        feeder: Feeder::new(Timers::DEFAULT, Random::from_rng(&mut rand::rng()), places),
        outlets: BTreeMap::new(),
        payers: payers.clone(),
        next_feed: 0,
        work: FuturesUnordered::new(),
    };
    let (applications, receiver) = mpsc::channel(WAITING_APPLICATIONS);
    room.spawn(feeding.run(receiver));
    Handle { applications, payers }
}

impl Feeding {
    async fn run(mut self, mut applications: mpsc::Receiver<Application>) {
        loop {
            tokio::select! {
                Some(application) = applications.recv() => self.consider(application),
                Some(emitted) = self.source.rounds.recv() => self.take(emitted),
                Some(done) = self.work.next() => self.finish(done),
                () = sleep_until(self.feeder.poll_timeout()) => self.tell(Input::Timeout),
            }
            while let Ok(emitted) = self.source.rounds.try_recv() {
                self.take(emitted);
            }
            self.act();
            if self.outlets.is_empty() && self.work.is_empty() {
                let _feeders = self.feeds.feeders.lock();
                if applications.is_empty() {
                    return applications.close();
                }
            }
        }
    }

    fn tell(&mut self, input: News) {
        self.feeder.handle(now().time, input);
    }

    fn consider(&mut self, application: Application) {
        let Application { sender, subscriber, join, awaits_policy, granted } = application;
        // A server needs one feed. It asks again when it has given up on the old connection, or has refused a move.
        let earlier = self.outlets.iter().find(|(_, outlet)| outlet.sender.name == sender.name);
        earlier.map(|(id, _)| *id).into_iter().for_each(|id| self.end(id));

        let (id, (out, messages)) = (FeedId(self.next_feed), mpsc::channel(UNREAD_MESSAGES));
        self.next_feed += 1;
        self.payers.lock().insert(id, (sender.clone(), subscriber.witnesses.clone()));
        self.outlets.insert(id, OpenFeed { sender, join, awaits_policy, out });
        self.tell(Input::Subscribed(id, subscriber));
        self.act();
        if self.outlets.contains_key(&id) && granted.send(messages).is_ok() {
            self.send(id, notice(&Message::Heartbeat));
        }
    }

    fn take(&mut self, emitted: Emitted) {
        match emitted {
            Emitted::Round(id, round) => {
                self.feeder.note_residents(
                    self.feeds.outlook(self.room.room_id()).map_or(1, |it| it.crowd),
                );
                self.end_feeds_over_budget();
                self.tell(Input::Round(id, round));
            }
            Emitted::Answer(id, signed) => {
                self.tell(Input::Relayed(id, heard(&self.feeds, signed)))
            }
        }
    }

    /// Otherwise their witnesses would go on being asked.
    fn end_feeds_over_budget(&mut self) {
        let context = self.feeds.rooms.context();
        let over = self.outlets.iter().filter(|(_, it)| context.check_budget(&it.sender).is_err());
        Vec::from_iter(over.map(|it| *it.0)).into_iter().for_each(|id| self.end(id));
    }

    fn act(&mut self) {
        while let Some(action) = self.feeder.poll_action() {
            match action {
                Action::Check(id, round, question) => self.check(id, round, question),
                Action::Propose(id, member, bases, newest) => {
                    self.propose(id, member, bases, newest)
                }
                Action::Ask(id, witness, question) => {
                    let (feeds, payers) =
                        (self.feeds.clone(), self.feeds.members_naming(&self.room, &witness));
                    let asking = self.feeds.ask(&self.room, witness.clone(), question, payers);
                    let news = move |it: Option<_>| {
                        Input::Answered(id, witness, it.map(|it| heard(&feeds, it)))
                    };
                    self.work.push(asking.map(news).map(Done::News).boxed());
                }
                Action::Send(sending) => self.pack(sending),
                Action::Wish(wishes) => drop(self.source.wishes.send_replace(wishes)),
                Action::Heartbeat => {
                    let heartbeat = notice(&Message::Heartbeat);
                    let ids = Vec::from_iter(self.outlets.keys().copied());
                    ids.into_iter().for_each(|id| self.send(id, heartbeat.clone()));
                }
                Action::Dismiss(id) => self.end(id),
            }
        }
    }

    fn check(&mut self, id: KeptId, round: RoundId, question: Arc<Question>) {
        let (feeds, room, checks) =
            (self.feeds.clone(), self.room.clone(), self.source.checks.clone());
        self.work.push(Box::pin(async move {
            let checked = check_round(&feeds, &room, question).await;
            let found = checked.as_ref().map_or_else(|it| *it, |_| wire::Check::Usable);
            checks.inspect(|it| _ = it.try_send((round, found)));
            Done::News(Input::Checked(id, checked.ok()))
        }));
    }

    fn propose(
        &mut self,
        id: KeptId,
        member: FeedId,
        bases: Vec<Base>,
        newest: Option<Vec<EventId>>,
    ) {
        self.end_feeds_over_budget();
        let Some(OpenFeed { sender, join, .. }) = self.outlets.get(&member) else {
            return self.tell(Input::Checked(id, None));
        };
        let (feeds, room, sender, join) =
            (self.feeds.clone(), self.room.clone(), sender.clone(), *join);
        let proposing = async move {
            // The member's heads may be on their way here. Earlier ones serve only if they have vanished.
            let _ = until_resolved(&room, bases[0].heads.clone()).await;
            let payer = sender.clone();
            let job = move |room: &mut LiveRoom| {
                let question = listing::proposal(room, &payer, (bases, join), newest)?;
                Check::begin(room, Some(payer), question)
            };
            room.run_as(sender, Priority::Feed, job).await?.finish(&feeds, &room).await
        };
        self.work.push(Box::pin(async move {
            let checked = proposing.await;
            let listed =
                checked.as_ref().map(|it| (it.question.bases.len(), it.question.events.len()));
            tracing::debug!(?listed, "this feeder asks by itself");
            Done::News(Input::Checked(id, checked.ok()))
        }));
    }

    /// Members that share a base share one job, and mostly one body.
    fn pack(&mut self, mut sending: Sending<Arc<Contents>>) {
        sending.members.retain(|(id, _)| self.outlets.contains_key(id));
        let readers =
            Vec::from_iter(sending.members.iter().map(|(id, _)| self.outlets[id].sender.clone()));
        let (checked, bases) = (sending.checked.clone(), sending.base.map_or(0, |it| 1 << it));
        let job = move |room: &mut LiveRoom| pack_at_shared_cost(room, &readers, &checked, bases);
        let room = self.room.clone();
        self.work.push(Box::pin(async move {
            Done::Packed(sending, room.run(Priority::Feed, job).await.unwrap_or_default())
        }));
    }

    fn finish(&mut self, done: Done) {
        let (Sending { round, checked, base, members }, packed) = match done {
            Done::News(input) => return self.tell(input),
            Done::Packed(sending, packed) => (sending, packed),
        };
        if let (Some(round), Some(_), Some(checks)) = (round, base, &self.source.checks) {
            let _ = checks.try_send((round, wire::Check::Served));
        }
        let packed = packed.into_iter().chain(std::iter::repeat(Packed::Nothing));
        for ((id, answers), packed) in members.into_iter().zip(packed) {
            self.tell(Input::Sent(id, matches!(packed, Packed::Body(_))));
            match packed {
                Packed::Body(body) => self.send_update(id, &checked, &answers, body),
                Packed::Nothing => {}
                Packed::Refused => self.end(id),
            }
        }
    }

    fn send_update(
        &mut self,
        id: FeedId,
        checked: &Checked,
        answers: &[Arc<SignedAnswer>],
        body: Bytes,
    ) {
        let outlet = self.outlets.get_mut(&id).filter(|_| checked.contents.has_policy);
        if outlet.is_some_and(|it| std::mem::take(&mut it.awaits_policy)) {
            self.send(id, notice(&Message::HasPolicy));
        }
        let header = Message::header(updates::fitting(answers, body.len()).into_iter(), body.len());
        self.send(id, [header.into(), body]);
    }

    fn send(&mut self, id: FeedId, pieces: Pieces) {
        if self.outlets.get(&id).is_some_and(|outlet| outlet.out.try_send(pieces).is_err()) {
            self.end(id);
        }
    }

    fn end(&mut self, id: FeedId) {
        self.outlets.remove(&id);
        self.payers.lock().remove(&id);
        self.tell(Input::Unsubscribed(id));
    }
}

fn notice(message: &Message) -> Pieces {
    [message.to_bytes().into(), Bytes::new()]
}

/// What a witness misses is a hint for the lead, and no member needs it.
fn heard(feeds: &Feeds, mut signed: Arc<SignedAnswer>) -> Heard {
    if !signed.missing.is_empty() {
        Arc::make_mut(&mut signed).missing.clear();
    }
    Heard { is_outdated: feeds.is_outdated(&signed), signed }
}

async fn check_round(
    feeds: &Feeds,
    room: &RoomHandle,
    question: Arc<Question>,
) -> Result<Checked, wire::Check> {
    // Another server that leads pays for its rounds, and its far merges take turns with other servers'.
    let lead = feeds.rounds_status(room.room_id()).and_then(|it| it.lead);
    let lead =
        lead.filter(|it| **it != *feeds.witnesses.own_name()).map(|it| Sender::from(it.as_str()));
    let begin = async || {
        let (question, payer) = (question.clone(), lead.clone());
        let job = move |room: &mut LiveRoom| Check::begin(room, payer, question);
        match lead.clone() {
            Some(lead) => room.run_as(lead, Priority::Feed, job).await,
            None => room.run(Priority::Feed, job).await,
        }
    };
    let check = match begin().await {
        Ok(check) => Ok(check),
        Err(_) => {
            async { until_resolved(room, question.heads.clone()).await.and(begin().await) }.await
        }
    };
    match check {
        Ok(check) if check.survey.has_false_hash => Err(wire::Check::FalseHash),
        Ok(check) => check.finish(feeds, room).await.map_err(|_| wire::Check::Unresolved),
        Err(_) => Err(wire::Check::Unresolved),
    }
}

/// The readers share the cost, so many members in step pay next to nothing, and names that ask for
/// old heads together gain nothing by it. The bytes of an update that they share count once.
///
/// Each reader's access is checked now, after the heads were chosen, so none gets an event from
/// after a ban that this room holds.
fn pack_at_shared_cost(
    room: &mut LiveRoom,
    readers: &[Sender],
    checked: &Checked,
    bases: u32,
) -> Result<Vec<Packed>, JobError> {
    if readers.iter().all(|reader| room.context.check_budget(reader).is_err()) {
        return Ok(Vec::new());
    }
    let (began, mut all, mut bytes) = (now().time, Vec::new(), 0);
    for reader in readers {
        all.push(match room.present().require_gossip_access(&reader.name) {
            Ok(()) => {
                let body = updates::pack_shared(room, checked, &reader.name, bases)?;
                bytes = bytes.max(body.len());
                Packed::Body(body)
            }
            Err(error) if error.retry_after().is_some() => Packed::Nothing,
            Err(_) => Packed::Refused,
        });
    }
    let share =
        Cost { time: now().since(began) / readers.len() as u32, bytes: bytes / readers.len() };
    readers.iter().for_each(|reader| room.context.charge(reader, share));
    Ok(all)
}
