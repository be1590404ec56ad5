//! The task that drives one room's [`Lead`].

use std::collections::BTreeMap;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered, SelectAll};
use futures::{FutureExt, StreamExt};
use rand::SeedableRng;
use roomstate_federation::{now, sleep_until};
use roomstate_protocol::feed::lead::{Action, Input, Lead, WisherId};
use roomstate_protocol::feed::updates::{Check, Emitted, RoundId, Wishes};
use roomstate_protocol::{Random, Timers};
use tokio::sync::{mpsc, watch};

use super::{Feeds, listing};
use crate::{Priority, RoomHandle};

/// A follower that leaves so many rounds and answers unread misses the next.
const UNREAD: usize = 1024;

/// A feeder's end of its connection to a source of rounds, which goes on for as long as this lives.
pub(super) struct Link {
    pub wishes: watch::Sender<Wishes>,
    pub rounds: mpsc::Receiver<Emitted>,
    /// Where the feeder says what it has found of each round, if the source cares.
    pub checks: Option<mpsc::Sender<(RoundId, Check)>>,
}

/// The lead's end of a [`Link`].
pub(super) struct Follower {
    wishes: watch::Receiver<Wishes>,
    rounds: mpsc::Sender<Emitted>,
}

struct Leading {
    feeds: Feeds,
    room: RoomHandle,
    lead: Lead,
    followers: BTreeMap<WisherId, mpsc::Sender<Emitted>>,
    next_follower: u64,
    wishes: SelectAll<BoxStream<'static, Input>>,
    work: FuturesUnordered<BoxFuture<'static, Input>>,
}

impl Feeds {
    /// Follows this server's own lead, which runs while anybody does.
    pub(super) fn lead(&self, room: &RoomHandle) -> Link {
        let ((wish, wishes), (emit, rounds)) =
            (watch::channel(Wishes::default()), mpsc::channel(UNREAD));
        // A room's task ends only under this lock, so it misses no follower.
        let mut leads = self.leads.lock();
        leads.retain(|_, lead| !lead.is_closed());
        let lead = leads.entry(room.room_id().into()).or_insert_with(|| start(self.clone(), room));
        let _ = lead.send(Follower { wishes, rounds: emit });
        Link { wishes: wish, rounds, checks: None }
    }
}

fn start(feeds: Feeds, room: &RoomHandle) -> mpsc::UnboundedSender<Follower> {
    let leading = Leading {
        feeds,
        room: room.clone(),
        lead: Lead::new(Timers::DEFAULT, Random::from_rng(&mut rand::rng())),
        followers: BTreeMap::new(),
        next_follower: 0,
        wishes: SelectAll::new(),
        work: FuturesUnordered::new(),
    };
    let (sender, followers) = mpsc::unbounded_channel();
    room.spawn(leading.run(followers));
    sender
}

impl Leading {
    async fn run(mut self, mut newcomers: mpsc::UnboundedReceiver<Follower>) {
        let (mut commits, mut non_joins) = (self.room.commits(), None);
        loop {
            let input = tokio::select! {
                Some(follower) = newcomers.recv() => self.admit(follower),
                Some(input) = self.wishes.next() => input,
                Some(input) = self.work.next() => input,
                Some(_) = commits.next() => {
                    let are_joins = non_joins.replace(self.room.summary().non_joins) == non_joins;
                    if are_joins { Input::NewJoins } else { Input::NewEvents }
                }
                () = sleep_until(self.lead.poll_timeout()) => Input::Timeout,
            };
            if let Input::Left(id) = &input {
                self.followers.remove(id);
            }
            if matches!(input, Input::Wished(..)) {
                let status = self.feeds.rounds_status(self.room.room_id());
                self.lead.note_followers(status.map_or(0, |it| it.followers));
            }
            self.lead.handle(now().time, input);
            while let Some(action) = self.lead.poll_action() {
                self.act(action);
            }
            if self.followers.is_empty() {
                let _leads = self.feeds.leads.lock();
                if newcomers.is_empty() {
                    return newcomers.close();
                }
            }
        }
    }

    fn admit(&mut self, Follower { mut wishes, rounds }: Follower) -> Input {
        let id = WisherId(self.next_follower);
        self.next_follower += 1;
        self.followers.insert(id, rounds);
        let first = Input::Wished(id, wishes.borrow_and_update().clone());
        let changes = stream::unfold(wishes, move |mut wishes| async move {
            wishes.changed().await.ok()?;
            let input = Input::Wished(id, wishes.borrow_and_update().clone());
            Some((input, wishes))
        });
        self.wishes.push(changes.chain(stream::iter([Input::Left(id)])).boxed());
        first
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::List(brief) => {
                self.lead
                    .note_leads(self.feeds.outlook(self.room.room_id()).map_or(1, |it| it.leads));
                let room = self.room.clone();
                self.work.push(Box::pin(async move {
                    let listing =
                        room.run(Priority::Feed, |room| listing::round(room, brief)).await;
                    let listed = listing
                        .as_ref()
                        .map(|it| (it.question.bases.len(), it.question.events.len()));
                    tracing::debug!(?listed, "a round of the feed begins");
                    Input::Listed(listing.ok())
                }));
            }
            Action::Ask(id, witness, question) => {
                let payers = self.feeds.members_naming(&self.room, &witness);
                let asking = self.feeds.ask(&self.room, witness.clone(), question, payers);
                self.work.push(asking.map(move |it| Input::Answer(id, witness, it)).boxed());
            }
            Action::Emit(emitted) => {
                self.followers.values().for_each(|it| _ = it.try_send(emitted.clone()));
            }
        }
    }
}
