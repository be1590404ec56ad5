//! The task that drives one room's [`Publisher`].

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use rand::SeedableRng;
use roomstate_certificate::{At, Statement, StatementSignature};
use roomstate_event::ServerName;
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
use super::packing::Packer;
use crate::witness::Inquiry;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// A member that leaves this many messages unread is too slow, and its feed ends.
const UNREAD_MESSAGES: usize = 16;
const WAITING_APPLICATIONS: usize = 256;
/// The statements of this many rounds are kept, to hold the witnesses' answers against.
const STATEMENTS_KEPT: usize = 8;

type Signature = Arc<StatementSignature>;
/// One message, as its header and the part that members share.
pub(super) type Pieces = [Bytes; 2];

/// A member's request for the feed.
pub(super) struct Application {
    pub sender: Sender,
    pub subscriber: Subscriber,
    pub held: Heads,
    /// It is dropped if there is no place for the member.
    pub granted: oneshot::Sender<mpsc::Receiver<Pieces>>,
}

/// One open feed.
struct OpenFeed {
    sender: Sender,
    held: Heads,
    out: mpsc::Sender<Pieces>,
    /// An update is being packed from `held`, so the next one must wait for a later round.
    is_packing: bool,
}

/// What a piece of work beside the task has come to.
enum Done {
    Chosen(Option<Statement>),
    Answered(Input<Signature>),
    Packed(Vec<(FeedId, Vec<Signature>, Packed)>),
}

#[derive(Clone)]
enum Packed {
    Update(Bytes, Heads),
    Nothing,
    /// The member may not read the room any more.
    Refused,
}

struct Publishing {
    feeds: Feeds,
    room: RoomHandle,
    publisher: Publisher<Signature>,
    outlets: HashMap<FeedId, OpenFeed>,
    next_feed: u64,
    statements: VecDeque<(Heads, Arc<Statement>)>,
    work: FuturesUnordered<BoxFuture<'static, Done>>,
}

/// Starts the task, which ends with its room.
pub(super) fn start(feeds: Feeds, room: RoomHandle) -> mpsc::Sender<Application> {
    let places = feeds.rooms.context().settings.limits.members;
    let publishing = Publishing {
        feeds,
        room: room.clone(),
        publisher: Publisher::new(Timers::DEFAULT, Random::from_rng(&mut rand::rng()), places),
        outlets: HashMap::new(),
        next_feed: 0,
        statements: VecDeque::new(),
        work: FuturesUnordered::new(),
    };
    let (sender, applications) = mpsc::channel(WAITING_APPLICATIONS);
    room.spawn(publishing.run(applications));
    sender
}

impl Publishing {
    async fn run(mut self, mut applications: mpsc::Receiver<Application>) {
        let mut commits = self.room.commits();
        loop {
            tokio::select! {
                Some(application) = applications.recv() => self.consider(application),
                Some(done) = self.work.next() => self.finish(done),
                Some(_) = commits.next(), if !self.outlets.is_empty() => self.tell(Input::NewEvents),
                () = sleep_until(self.publisher.poll_timeout()) => self.tell(Input::Timeout),
            }
            self.act();
        }
    }

    fn tell(&mut self, input: Input<Signature>) {
        self.publisher.handle(now().time, input);
    }

    fn consider(&mut self, Application { sender, subscriber, held, granted }: Application) {
        // A server needs one feed. It asks again when it has given up on the old connection.
        let earlier = self.outlets.iter().find(|(_, outlet)| outlet.sender.name == sender.name);
        earlier.map(|(id, _)| *id).into_iter().for_each(|id| self.end(id));

        let (id, (out, messages)) = (FeedId(self.next_feed), mpsc::channel(UNREAD_MESSAGES));
        self.next_feed += 1;
        self.outlets.insert(id, OpenFeed { sender, held, out, is_packing: false });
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
                Action::Ask(round, witness, heads) => self.ask(round, witness, &heads),
                Action::SendSealed(heads, members) => self.pack(&heads, members),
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
        let room = self.room.clone();
        let choose = |room: &mut LiveRoom| {
            let at = At::heads(room.present().parents_for_feed()?);
            Ok(room.statement(&at)?)
        };
        let choosing = async move { Done::Chosen(room.run(Priority::Live, choose).await.ok()) };
        self.work.push(Box::pin(choosing));
    }

    fn ask(&mut self, round: RoundId, witness: ServerName, heads: &Heads) {
        let ours = self.statements.iter().find(|(asked, _)| asked == heads).map(|it| it.1.clone());
        let (feeds, room, at) = (self.feeds.clone(), self.room.clone(), At::Heads(heads.to_vec()));
        self.work.push(Box::pin(async move {
            let (via, timeout) = (feeds.client.signing_key().server(), Timers::DEFAULT.feed_trial);
            let inquiry = Inquiry { room_id: room.room_id(), at: &at, via, timeout };
            feeds.rooms.context().metrics.feed_questions.inc();
            let signed =
                feeds.witnesses.ask_for_feed(&witness, inquiry).await.ok().map(|it| it.signed);
            let agreeing = signed.filter(|signed| Some(&signed.statement) == ours.as_deref());
            Done::Answered(Input::Answer(round, witness, agreeing.map(|it| it.signature.into())))
        }));
    }

    /// Members that hold the same heads share one job, and mostly one update.
    fn pack(&mut self, heads: &Heads, members: Vec<(FeedId, Vec<Signature>)>) {
        let mut groups = BTreeMap::<Heads, Vec<_>>::new();
        for (id, signatures) in members {
            if let Some(outlet) = self.outlets.get_mut(&id).filter(|outlet| !outlet.is_packing) {
                outlet.is_packing = true;
                let group = groups.entry(outlet.held.clone()).or_default();
                group.push((id, signatures, outlet.sender.clone()));
            }
        }
        for (held, group) in groups {
            let (room, heads) = (self.room.clone(), heads.clone());
            let key = self.feeds.client.signing_key().clone();
            let readers = Vec::from_iter(group.iter().map(|(.., sender)| sender.clone()));
            let job = move |room: &mut LiveRoom| {
                let packer = Packer { key: &key, reader: "", held: &held };
                pack_at_shared_cost(room, packer, &readers, &heads)
            };
            self.work.push(Box::pin(async move {
                let packed = room
                    .run(Priority::Live, job)
                    .await
                    .unwrap_or_default()
                    .into_iter()
                    .chain(std::iter::repeat(Packed::Nothing));
                let each = group.into_iter().zip(packed);
                Done::Packed(each.map(|((id, signatures, _), it)| (id, signatures, it)).collect())
            }));
        }
    }

    fn finish(&mut self, done: Done) {
        match done {
            Done::Chosen(statement) => {
                let heads = statement.as_ref().map(|it| Heads::from(it.claim.at().events()));
                self.statements.truncate(STATEMENTS_KEPT - 1);
                if let Some((heads, statement)) = heads.clone().zip(statement) {
                    self.statements.push_front((heads, statement.into()));
                }
                self.tell(Input::Heads(heads));
            }
            Done::Answered(input) => self.tell(input),
            Done::Packed(all) => {
                for (id, signatures, packed) in all {
                    self.deliver(id, &signatures, packed);
                }
            }
        }
    }

    fn deliver(&mut self, id: FeedId, signatures: &[Signature], packed: Packed) {
        let Some(outlet) = self.outlets.get_mut(&id) else { return };
        outlet.is_packing = false;
        match packed {
            Packed::Update(update, heads) => {
                outlet.held = heads;
                let header = Message::header(signatures.iter().map(|it| &**it), update.len());
                self.send(id, [header.into(), update]);
            }
            Packed::Nothing => {}
            Packed::Refused => self.end(id),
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
    packer: Packer,
    readers: &[Sender],
    heads: &Heads,
) -> Result<Vec<Packed>, JobError> {
    if readers.iter().all(|reader| room.context.check_budget(reader).is_err()) {
        return Ok(Vec::new());
    }
    let began = now().time;
    let packed = pack_for_each(room, packer, readers, heads);
    let sizes = packed.iter().flatten().map(|packed| match packed {
        Packed::Update(update, _) => update.len(),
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
    packer: Packer,
    readers: &[Sender],
    heads: &Heads,
) -> Result<Vec<Packed>, JobError> {
    let (mut all, mut shared) = (Vec::new(), None);
    let is_shared = !room.present().was_ever_hidden()?;
    for reader in readers {
        if let Err(error) = room.present().admit(&reader.name) {
            all.push(if error.retry_after().is_some() { Packed::Nothing } else { Packed::Refused });
        } else if let Some(packed) = &shared {
            all.push(Packed::clone(packed));
        } else {
            let packer = Packer { reader: &reader.name, ..packer };
            let update = packer.update(room, heads)?.to_bytes();
            let packed = Packed::Update(update.into(), heads.clone());
            shared = is_shared.then(|| packed.clone());
            all.push(packed);
        }
    }
    Ok(all)
}
