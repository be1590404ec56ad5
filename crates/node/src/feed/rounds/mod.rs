//! Shared rounds: the task that drives one room's [`Tree`], between this server's feeder, its lead and other residents.

mod children;
mod omissions;
mod parents;
mod requests;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rand::SeedableRng;
use roomstate_certificate::marks::{Question, SignedAnswer};
use roomstate_event::{RoomId, ServerName};
use roomstate_federation::{now, sleep_until};
use roomstate_protocol::feed::tree::wire::Rival;
use roomstate_protocol::feed::tree::{Action, Fault, Input, Limits, StreamId, Tree};
use roomstate_protocol::feed::updates::{Check, Emitted, RoundId, Wishes};
use roomstate_protocol::timers::rounds::RoundTimers;
use roomstate_protocol::{Random, Time, Timers};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::{CancellationToken, DropGuard};
use utoipa::ToSchema;

use self::children::Children;
use self::omissions::Omissions;
use self::requests::Application;
pub(super) use self::requests::rounds;
use super::Feeds;
use super::leading::Link;
use crate::RoomHandle;

const TIMERS: RoundTimers = Timers::DEFAULT.rounds;
/// The length of each queue between the task and its feeder, its parents and the requests.
const QUEUE: usize = 1024;
/// How many checks and requests may be running beside the task. Any further one is left out.
const MAX_WORK: usize = 1024;
/// For how many rounds answers are taken.
const OPEN_ROUNDS: usize = 32;

/// A resident's part in a room's rounds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RoundsStatus {
    /// The server whose rounds its members get, which may be itself. Null if it has no member, or no lead.
    #[schema(value_type = Option<String>)]
    pub lead: Option<ServerName>,
    /// The servers that send it those rounds: the lead, or up to two relays.
    #[schema(value_type = Vec<String>)]
    pub parents: Vec<ServerName>,
    /// How many residents it sends rounds to.
    pub children: usize,
    /// How many other feeders say that they follow its own rounds, directly or through relays.
    pub followers: u32,
}

/// What the task tells the rest of the server.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Outlook {
    pub status: RoundsStatus,
    /// How many feeders may be asking the witnesses by themselves.
    pub crowd: usize,
    /// Among how many leads our own is to share the witnesses' time.
    pub leads: usize,
    largest_lead: Option<Rival>,
}

/// The way to the task of each room that has a member or a child.
#[derive(Default)]
pub(super) struct Trees(Mutex<HashMap<RoomId, Handle>>);

struct Handle {
    visits: mpsc::Sender<Visit>,
    /// A room has one feeder at a time, so few of these wait.
    feeders: mpsc::UnboundedSender<Feeder>,
    outlook: watch::Receiver<Outlook>,
}

enum Visit {
    Application(Application),
    Input(Input),
}

/// Our end of the feeder's [`Link`].
struct Feeder {
    wishes: watch::Receiver<Wishes>,
    rounds: mpsc::Sender<Emitted>,
    checks: mpsc::Receiver<(RoundId, Check)>,
}

/// What a piece of work beside the task has come to.
enum Done {
    Input(Input),
    /// Another lead's answer bears its witness's good signature.
    Answer(RoundId, Arc<SignedAnswer>),
    Nothing,
}

struct Driver {
    feeds: Feeds,
    room: RoomHandle,
    tree: Tree,
    feeder: Option<Feeder>,
    lead: Option<Link>,
    /// A stream from a parent is read until its guard is dropped.
    parents: BTreeMap<StreamId, DropGuard>,
    visits: mpsc::Sender<Visit>,
    children: Children,
    omissions: Omissions,
    /// Other leads' rounds, each with the witnesses whose answers have come.
    open: VecDeque<(RoundId, Arc<Question>, BTreeSet<String>)>,
    count_at: Time,
    outlook: watch::Sender<Outlook>,
    work: FuturesUnordered<BoxFuture<'static, Done>>,
}

impl Feeds {
    /// This server's part in a room's rounds, if it has any.
    pub fn rounds_status(&self, room_id: &RoomId) -> Option<RoundsStatus> {
        self.outlook(room_id).map(|it| it.status)
    }

    /// The sum over all rooms of the residents that get rounds from here, and of the rooms that follow another lead.
    pub fn rounds_totals(&self) -> (usize, usize) {
        let trees = self.trees.0.lock();
        let running = trees.values().filter(|it| !it.visits.is_closed());
        running.fold((0, 0), |(children, led), it| {
            let status = &it.outlook.borrow().status;
            (children + status.children, led + usize::from(!status.parents.is_empty()))
        })
    }

    pub(super) fn outlook(&self, room_id: &RoomId) -> Option<Outlook> {
        let trees = self.trees.0.lock();
        trees.get(room_id).filter(|it| !it.visits.is_closed()).map(|it| it.outlook.borrow().clone())
    }

    /// Where this server's feeder gets its rounds from.
    pub(super) fn source_of_rounds(&self, room: &RoomHandle) -> Link {
        let (wish, wishes) = watch::channel(Wishes::default());
        let ((emit, rounds), (check, checks)) = (mpsc::channel(QUEUE), mpsc::channel(QUEUE));
        self.with_tree(room, |it| _ = it.feeders.send(Feeder { wishes, rounds: emit, checks }));
        Link { wishes: wish, rounds, checks: Some(check) }
    }

    /// A room's task ends only under this lock, so it misses no visit.
    fn with_tree<T>(&self, room: &RoomHandle, visit: impl FnOnce(&Handle) -> T) -> T {
        let mut trees = self.trees.0.lock();
        if trees.get(room.room_id()).is_none_or(|it| it.visits.is_closed()) {
            trees.retain(|_, it| !it.visits.is_closed());
        }
        visit(trees.entry(room.room_id().clone()).or_insert_with(|| start(self.clone(), room)))
    }
}

/// Starts the task, which ends with its last member and child, so that the room can be unloaded.
fn start(feeds: Feeds, room: &RoomHandle) -> Handle {
    let settings = &feeds.rooms.context().settings;
    let limits = Limits {
        shared_from: settings.limits.shared_rounds_from,
        children: settings.limits.round_streams,
    };
    let (random, first_batch) = (Random::from_rng(&mut rand::rng()), now().unix_ms as u64);
    let ((visits, visitors), (feeders, newcomers)) =
        (mpsc::channel(QUEUE), mpsc::unbounded_channel());
    let (tell, outlook) = watch::channel(Outlook::default());
    let driver = Driver {
        tree: Tree::new(settings.name.clone(), limits, TIMERS, random, first_batch),
        children: Children::new(feeds.clone(), room.clone()),
        omissions: Omissions::default(),
        feeds,
        room: room.clone(),
        feeder: None,
        lead: None,
        parents: BTreeMap::new(),
        visits: visits.clone(),
        open: VecDeque::new(),
        count_at: Time::ZERO,
        outlook: tell,
        work: FuturesUnordered::new(),
    };
    room.spawn(driver.run(visitors, newcomers));
    Handle { visits, feeders, outlook }
}

impl Driver {
    async fn run(
        mut self,
        mut visits: mpsc::Receiver<Visit>,
        mut feeders: mpsc::UnboundedReceiver<Feeder>,
    ) {
        let mut commits = self.room.commits();
        loop {
            tokio::select! {
                Some(mut feeder) = feeders.recv() => {
                    feeder.wishes.mark_changed();
                    self.feeder = Some(feeder);
                }
                input = hear_feeder(&mut self.feeder) => self.tell(input),
                Some(news) = async { self.lead.as_mut()?.rounds.recv().await } => self.tell(Input::Led(news)),
                Some(visit) = visits.recv() => self.receive(visit),
                Some(done) = self.work.next() => self.finish(done),
                stream = self.children.next_ended() => self.tell(Input::Ended(stream)),
                Some(_) = commits.next() => self.tell(Input::NewEvents),
                () = sleep_until(self.tree.poll_timeout()) => self.tell(Input::Timeout),
            }
            while let Some(action) = self.tree.poll_action() {
                self.act(action);
            }
            self.publish();
            if self.feeder.is_none() && self.tree.is_idle() {
                let _trees = self.feeds.trees.0.lock();
                if visits.is_empty() && feeders.is_empty() {
                    return visits.close();
                }
            }
        }
    }

    fn tell(&mut self, input: Input) {
        let now = now().time;
        if self.count_at <= now {
            self.count_at = now + TIMERS.silence;
            let others = self.feeds.syncs.room(&self.room).last_heard(usize::MAX).len();
            self.tree.handle(now, Input::Residents(others + 1));
        }
        self.tree.handle(now, input);
    }

    fn receive(&mut self, visit: Visit) {
        match visit {
            Visit::Input(input) => self.tell(input),
            Visit::Application(application) => {
                let Application { lead, avoided, report, outlet } = application;
                let stream = self.tree.admit(now().time, outlet.child(), (&lead, &avoided), report);
                self.children.add(stream, outlet);
            }
        }
    }

    fn finish(&mut self, done: Done) {
        match done {
            Done::Input(input) => self.tell(input),
            Done::Answer(id, signed) => self.give_feeder(Emitted::Answer(id, signed)),
            Done::Nothing => {}
        }
    }

    fn act(&mut self, action: Action) {
        let (feeds, room) = (self.feeds.clone(), self.room.clone());
        match action {
            Action::Lead(wishes) if wishes.witnesses.is_empty() => self.lead = None,
            Action::Lead(wishes) => {
                self.publish();
                self.lead.get_or_insert_with(|| feeds.lead(&room)).wishes.send_replace(wishes);
            }
            Action::Feed(lead, news) if *lead == *feeds.witnesses.own_name() => {
                self.give_feeder(news)
            }
            Action::Feed(_, news) => self.relay_to_feeder(news),
            Action::Examine(lead, question) => {
                let examining = self.omissions.examine(room, &lead, question);
                let done = |omits| Done::Input(Input::Examined { lead, omits });
                self.begin(examining.map(|it| it.map_or(Done::Nothing, done)));
            }
            Action::Follow(stream, parent, request, patience) => {
                let (end, visits) = (CancellationToken::new(), self.visits.clone());
                self.parents.insert(stream, end.clone().drop_guard());
                let reading =
                    parents::follow(feeds, room, (stream, parent), (request, patience), visits);
                self.room.spawn(end.run_until_cancelled_owned(reading).map(drop));
            }
            Action::Report(parent, request) => {
                self.begin(parents::post(&feeds, &room, &parent, &request).map(|_| Done::Nothing));
            }
            Action::Look(other) => {
                let looking = parents::look(&feeds, &room, &other);
                self.begin(looking.map(|rival| Done::Input(Input::Looked(other, rival))));
            }
            Action::Reply(stream, reply) => self.children.reply(stream, &reply),
            Action::Send(streams, batch) => self.children.send(streams, batch),
            Action::Close(stream) => {
                self.parents.remove(&stream);
                self.children.remove(stream);
            }
            Action::Left(lead, why) => {
                let why = reason(why);
                tracing::debug!(room = room.room_id().as_str(), %lead, why, "this feeder has left a lead");
                feeds.rooms.context().metrics.leads_left.get_or_create(&[("reason", why)]).inc();
            }
        }
    }

    fn begin(&mut self, work: impl Future<Output = Done> + Send + 'static) {
        if self.work.len() < MAX_WORK {
            self.work.push(work.boxed());
        }
    }

    /// Another lead's answer counts only under its witness's signature, and is checked once.
    fn relay_to_feeder(&mut self, news: Emitted) {
        match news {
            Emitted::Round(id, ref round) => {
                self.feeds.rooms.context().metrics.shared_rounds.inc();
                self.open.truncate(OPEN_ROUNDS - 1);
                self.open.push_front((id, round.question.clone(), BTreeSet::new()));
                self.omissions.note(round.question.clone());
                self.publish();
                self.give_feeder(news);
            }
            Emitted::Answer(id, signed) => {
                let Some((_, question, heard)) = self.open.iter_mut().find(|it| it.0 == id) else {
                    return;
                };
                if heard.insert(signed.signature.server.clone()) {
                    let (witnesses, question) = (self.feeds.witnesses.clone(), question.clone());
                    self.begin(async move {
                        let checked = witnesses.check_marks(&question, &signed).await;
                        checked.map_or(Done::Nothing, |()| Done::Answer(id, signed))
                    });
                }
            }
        }
    }

    fn give_feeder(&self, news: Emitted) {
        self.feeder.as_ref().map(|it| it.rounds.try_send(news));
    }

    fn publish(&self) {
        let (lead, parents) = self.tree.lead().unzip();
        let status = RoundsStatus {
            lead: lead.cloned(),
            parents: parents.into_iter().flatten().cloned().collect(),
            children: self.tree.children(),
            followers: self.tree.followers(),
        };
        self.outlook.send_replace(Outlook {
            status,
            crowd: self.tree.crowd(),
            leads: self.tree.leads(),
            largest_lead: self.tree.largest_lead(),
        });
    }
}

async fn hear_feeder(slot: &mut Option<Feeder>) -> Input {
    let Some(feeder) = slot else { return std::future::pending().await };
    tokio::select! {
        Some((id, check)) = feeder.checks.recv() => return Input::Checked(id, check),
        changed = feeder.wishes.changed() => if changed.is_ok() {
            return Input::Wished(feeder.wishes.borrow_and_update().clone());
        }
    }
    *slot = None;
    Input::Wished(Wishes::default())
}

fn reason(fault: Fault) -> &'static str {
    match fault {
        Fault::Silent => "silent",
        Fault::Unusable => "unusable",
        Fault::Omits => "omits_event",
        Fault::IgnoresWish => "ignores_wish",
        Fault::FalseHash => "false_hash",
        Fault::Smaller => "smaller",
    }
}
