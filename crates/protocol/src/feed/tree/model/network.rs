//! The eight sites between which the model's servers talk, and the troubles that befall them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use roomstate_certificate::marks::{Question, SignedAnswer};
use roomstate_event::ServerName;

use super::server::{Server, answer_to, checked, complete_until, heads, question};
use crate::feed::feeder::{self, Heard};
use crate::feed::lead::{self, Listing, WisherId};
use crate::feed::tree::wire::{Reply, Request};
use crate::feed::tree::{Action, Child, Input, StreamId};
use crate::feed::updates::{Check, Emitted};
use crate::{Random, Time, Timers};

const TIMERS: Timers = Timers::DEFAULT;
/// The time between two events.
const TICK: Duration = Duration::from_millis(200);
/// The time in which an event reaches all residents.
const GOSSIP: Duration = Duration::from_millis(300);

#[derive(Clone, Copy)]
pub(super) enum Lists {
    SameFive,
    SameNine,
    /// Nine witnesses, of which the nth most popular is drawn in proportion to n to the power of -1.5.
    Zipf,
}

#[derive(PartialEq)]
pub(super) enum Trouble {
    None,
    LostAnswers {
        percent: u32,
    },
    /// These vanish without closing a connection.
    Dead(Vec<usize>),
    /// These keep their children, and send them nothing.
    Stalling(Vec<usize>),
    /// This lead keeps to the heads that it has now.
    Censoring(usize),
    /// This lead passes no answer on.
    Withholding(usize),
    /// The even sites cannot reach the odd ones.
    Partition,
}

enum Step {
    Tick,
    Timeout,
    Input(Input),
    Request(usize, Option<StreamId>, Request),
    /// A stream has had no reply in time, unless it is open by now.
    Unopened(StreamId),
    Lead(lead::Input),
    Feeder(feeder::Input<()>),
}

pub(super) struct World {
    now: Time,
    random: Random,
    names: Vec<ServerName>,
    servers: Vec<Server>,
    steps: BTreeMap<(Time, u64), (usize, Step)>,
    next_step: u64,
    trouble: Trouble,
    trouble_at: Time,
}

fn number(name: &str) -> usize {
    name.parse().unwrap()
}

fn heard(signed: Arc<SignedAnswer>) -> Heard {
    Heard { signed, is_outdated: false }
}

fn one_way(from: usize, to: usize) -> Duration {
    Duration::from_millis(3 + 16 * (from % 8).abs_diff(to % 8) as u64)
}

impl World {
    pub fn new(count: usize, lists: Lists, seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let names = Vec::from_iter((0..count).map(|it| ServerName::from(it.to_string())));
        let first = random.random_range(0..count);
        let list = |random: &mut Random| {
            let mut list = Vec::new();
            while list.len() < if matches!(lists, Lists::SameFive) { 5 } else { 9 } {
                let rank = match lists {
                    Lists::Zipf => random.random::<f64>().powi(-2).min(1e9) as usize,
                    _ => list.len(),
                };
                let name = &names[(first + 3 * rank) % count];
                list.extend((!list.contains(name)).then(|| name.clone()));
            }
            list
        };
        let servers =
            Vec::from_iter(names.iter().map(|it| Server::new(it, list(&mut random), &mut random)));
        let (now, steps, trouble, trouble_at) =
            (Time::ZERO, BTreeMap::new(), Trouble::None, Time::ZERO);
        let mut world =
            Self { now, random, names, servers, steps, next_step: 0, trouble, trouble_at };
        for server in 0..count {
            let start = Duration::from_millis(world.random.random_range(0..1000));
            world.after(start, server, Step::Tick);
        }
        world
    }

    pub fn begin(&mut self, trouble: Trouble) {
        (self.trouble, self.trouble_at) = (trouble, self.now);
    }

    pub fn run_until(&mut self, end: Time) {
        while let Some(entry) = self.steps.first_entry().filter(|it| it.key().0 <= end) {
            let ((at, _), (server, step)) = entry.remove_entry();
            self.now = at;
            if !self.is_dead(server) {
                self.take(server, step);
                self.act(server);
            }
        }
        self.now = end;
    }

    /// The leads that more than some stragglers follow, the largest first.
    pub fn leads(&self) -> Vec<usize> {
        let followers = |it: &usize| self.servers[*it].tree.followers();
        let mut leads = Vec::from_iter(self.alive().filter(|it| followers(it) > 10));
        leads.sort_by_key(|it| Reverse(followers(it)));
        leads
    }

    /// The relays that are no witnesses.
    pub fn relays(&self) -> Vec<usize> {
        let is_relay = |it: &Server| it.tree.children() > 0 && it.counts[0] == 0;
        self.alive().filter(|it| is_relay(&self.servers[*it])).collect()
    }

    /// The most questions, and the most other requests, that one server has got since the last call.
    pub fn take_counts(&mut self) -> [u64; 2] {
        let counts =
            Vec::from_iter(self.servers.iter_mut().map(|it| std::mem::take(&mut it.counts)));
        [0, 1].map(|kind| counts.iter().map(|it| it[kind]).max().unwrap())
    }

    /// The time until 99% of the living feeders' members had an event that was sent at `sent`.
    pub fn delay_of(&self, sent: Time) -> Duration {
        let mut delays = Vec::from_iter(self.alive().map(|it| {
            let moves = &self.servers[it].moves;
            moves.iter().find(|it| it.1 >= sent).map_or(Duration::MAX, |it| it.0.since(sent))
        }));
        let index = delays.len() * 99 / 100;
        *delays.select_nth_unstable(index).1
    }

    fn alive(&self) -> impl Iterator<Item = usize> {
        (0..self.servers.len()).filter(|it| !self.is_dead(*it))
    }

    fn is_dead(&self, server: usize) -> bool {
        matches!(&self.trouble, Trouble::Dead(dead) if dead.contains(&server))
    }

    fn reaches(&self, from: usize, to: usize) -> bool {
        !self.is_dead(to) && (self.trouble != Trouble::Partition || from % 2 == to % 2)
    }

    fn after(&mut self, delay: Duration, server: usize, step: Step) {
        self.next_step += 1;
        self.steps.insert((self.now + delay, self.next_step), (server, step));
    }

    /// A request on a new connection crosses five times.
    fn send(&mut self, (from, to): (usize, usize), crossings: u32, step: Step) {
        if self.reaches(from, to) {
            self.after(one_way(from, to) * crossings, to, step);
        }
    }

    fn tell(&mut self, server: usize, input: Input) {
        self.servers[server].tree.handle(self.now, input);
    }

    fn take(&mut self, server: usize, step: Step) {
        let (now, it) = (self.now, &mut self.servers[server]);
        match step {
            Step::Tick => {
                if it.fed_at == Time::ZERO || now.since(it.fed_at) >= TIMERS.feed.feed_overdue {
                    it.subscribe(now);
                }
                it.lead.handle(now, lead::Input::NewEvents);
                it.tree.handle(now, Input::NewEvents);
                self.after(TICK, server, Step::Tick);
            }
            Step::Timeout if it.timeout.take_if(|at| *at <= now).is_none() => {}
            Step::Timeout => {
                it.tree.handle(now, Input::Timeout);
                it.lead.handle(now, lead::Input::Timeout);
                if it.feeder.poll_timeout().is_some_and(|at| at <= now) {
                    it.feeder.handle(now, feeder::Input::Timeout);
                }
            }
            Step::Input(input) => it.tree.handle(now, input),
            Step::Lead(input) => it.lead.handle(now, input),
            Step::Feeder(input) => it.feeder.handle(now, input),
            Step::Request(asker, stream, request) => self.serve(server, asker, stream, request),
            Step::Unopened(stream) if it.streams.get(&stream) == Some(&None) => {
                it.tree.handle(now, Input::Ended(stream))
            }
            Step::Unopened(_) => {}
        }
    }

    fn act_as_lead(&mut self, server: usize, action: lead::Action) {
        match action {
            lead::Action::List(brief) => {
                let is_censoring = self.trouble == Trouble::Censoring(server);
                let until = if is_censoring { self.trouble_at } else { self.now } - GOSSIP;
                let (question, listed_loose) =
                    (question(heads(server, until), &brief.bases), Default::default());
                let listing = Listing { question, listed_loose, is_whole: true, lags: false };
                let it = &mut self.servers[server];
                it.lead.note_leads(it.tree.leads());
                self.take(server, Step::Lead(lead::Input::Listed(Some(listing))));
            }
            lead::Action::Ask(id, witness, question) => {
                let (took, answer) = self.ask(server, &witness, &question);
                self.after(took, server, Step::Lead(lead::Input::Answer(id, witness, answer)));
            }
            lead::Action::Emit(news) => {
                let is_lost = match self.trouble {
                    Trouble::LostAnswers { percent } => self.random.random_ratio(percent, 100),
                    Trouble::Withholding(it) => it == server,
                    _ => false,
                };
                if !is_lost || matches!(news, Emitted::Round(..)) {
                    self.tell(server, Input::Led(news));
                }
            }
        }
    }

    fn act_as_feeder(&mut self, server: usize, action: feeder::Action<()>) {
        let (now, it) = (self.now, &mut self.servers[server]);
        match action {
            feeder::Action::Check(id, _, question) => {
                it.feeder.handle(now, feeder::Input::Checked(id, checked(question)))
            }
            feeder::Action::Propose(id, _, bases, newest) => {
                let goes_on =
                    |it: &Vec<_>| complete_until(&it[0]) >= complete_until(&bases[0].heads[0]);
                let heads = newest.filter(goes_on).map_or(heads(server, now - GOSSIP), |it| it[0]);
                it.feeder.handle(now, feeder::Input::Checked(id, checked(question(heads, &bases))));
            }
            feeder::Action::Ask(id, witness, question) => {
                let (took, answer) = self.ask(server, &witness, &question);
                self.after(
                    took,
                    server,
                    Step::Feeder(feeder::Input::Answered(id, witness, answer.map(heard))),
                );
            }
            feeder::Action::Send(sending) => {
                it.feeder.handle(now, feeder::Input::Sent(sending.members[0].0, true));
                if sending.base.is_some() {
                    it.move_member(now, sending.checked.question.heads[0]);
                    sending
                        .round
                        .into_iter()
                        .for_each(|id| it.tree.handle(now, Input::Checked(id, Check::Served)));
                }
            }
            feeder::Action::Wish(wishes) => it.tree.handle(now, Input::Wished(wishes)),
            _ => {}
        }
    }

    /// Counts a question, and returns the time until it ends, with its answer.
    fn ask(
        &mut self,
        asker: usize,
        name: &str,
        question: &Question,
    ) -> (Duration, Option<Arc<SignedAnswer>>) {
        let witness = number(name);
        if !self.reaches(asker, witness) {
            return (TIMERS.feed.feed_trial, None);
        }
        self.servers[witness].counts[0] += 1;
        (2 * one_way(asker, witness), Some(answer_to(question, name)))
    }

    fn serve(&mut self, server: usize, asker: usize, theirs: Option<StreamId>, request: Request) {
        let name = self.names[asker].clone();
        self.servers[server].counts[1] += 1;
        match (request, theirs) {
            (Request::Follow { lead, avoided, report }, Some(theirs)) => {
                let child = Child { name, address: Ipv4Addr::from(asker as u32).into() };
                let ours =
                    self.servers[server].tree.admit(self.now, child, (&lead, &avoided), report);
                self.servers[server].streams.insert(ours, Some((asker, theirs)));
                match self.servers[asker].streams.get_mut(&theirs) {
                    Some(end) => *end = Some((server, ours)),
                    None => self.after(
                        2 * one_way(server, asker),
                        server,
                        Step::Input(Input::Ended(ours)),
                    ),
                }
            }
            (Request::Report { lead, report }, _) => {
                self.tell(server, Input::Reported { child: name, lead, report });
            }
            _ => {
                let (name, rival) =
                    (self.names[server].clone(), self.servers[server].tree.largest_lead());
                self.send((server, asker), 1, Step::Input(Input::Looked(name, rival)));
            }
        }
    }

    fn act(&mut self, server: usize) {
        loop {
            if let Some(action) = self.servers[server].tree.poll_action() {
                self.carry_out(server, action);
            } else if let Some(action) = self.servers[server].lead.poll_action() {
                self.act_as_lead(server, action);
            } else if let Some(action) = self.servers[server].feeder.poll_action() {
                self.act_as_feeder(server, action);
            } else {
                break;
            }
        }
        let it = &mut self.servers[server];
        if let Some(at) = it.poll_timeout().filter(|at| it.timeout.is_none_or(|old| *at < old)) {
            it.timeout = Some(at);
            self.after(at.since(self.now), server, Step::Timeout);
        }
    }

    fn carry_out(&mut self, server: usize, action: Action) {
        let request = |stream, request| Step::Request(server, stream, request);
        match action {
            Action::Lead(wishes) => {
                let it = &mut self.servers[server];
                it.lead.note_followers(it.tree.followers());
                self.take(server, Step::Lead(lead::Input::Wished(WisherId(0), wishes)))
            }
            Action::Feed(_, Emitted::Round(id, round)) => {
                let it = &mut self.servers[server];
                it.feeder.note_residents(it.tree.crowd());
                it.feeder.handle(self.now, feeder::Input::Round(id, round));
            }
            Action::Feed(_, Emitted::Answer(id, answer)) => {
                self.take(server, Step::Feeder(feeder::Input::Relayed(id, heard(answer))));
            }
            Action::Examine(lead, question) => {
                let omits = self.now.since(complete_until(&question.heads[0]) + GOSSIP)
                    >= TIMERS.rounds.omitted;
                self.tell(server, Input::Examined { lead, omits });
            }
            Action::Follow(stream, parent, it, patience) => {
                self.servers[server].streams.insert(stream, None);
                self.send((server, number(&parent)), 5, request(Some(stream), it));
                self.after(patience, server, Step::Unopened(stream));
            }
            Action::Report(parent, it) => {
                self.send((server, number(&parent)), 1, request(None, it))
            }
            Action::Look(other) => {
                self.send((server, number(&other)), 1, request(None, Request::Look))
            }
            Action::Reply(stream, reply) => {
                let is_granted = matches!(reply, Reply::Granted { .. });
                self.send_down(server, stream, |theirs| Input::Replied(theirs, reply));
                if !is_granted {
                    self.servers[server].streams.remove(&stream);
                }
            }
            Action::Send(..) if matches!(&self.trouble, Trouble::Stalling(it) if it.contains(&server)) =>
                {}
            Action::Send(streams, batch) => {
                for stream in streams {
                    self.send_down(server, stream, |theirs| {
                        Input::Batch(theirs, Arc::clone(&batch))
                    });
                }
            }
            Action::Close(stream) => {
                self.send_down(server, stream, Input::Ended);
                self.servers[server].streams.remove(&stream);
            }
            Action::Left(..) => {}
        }
    }

    /// A stream breaks at its sender's end a minute after something has failed to get through.
    fn send_down(
        &mut self,
        server: usize,
        stream: StreamId,
        input: impl FnOnce(StreamId) -> Input,
    ) {
        let Some(&Some((other, theirs))) = self.servers[server].streams.get(&stream) else {
            return;
        };
        self.send((server, other), 1, Step::Input(input(theirs)));
        if !self.reaches(server, other) {
            self.servers[server].streams.remove(&stream);
            self.after(Duration::from_secs(60), server, Step::Input(Input::Ended(stream)));
        }
    }
}
