//! Drives each resident's real `Feeder` and `Lead`. Their questions list no events, and the answers have no marks.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use roomstate_certificate::marks::{Answer, BaseLevel, Level, Question, SignedAnswer, Span, Word};
use roomstate_certificate::{Freshness, Signature, Signed};
use roomstate_event::{EventId, ServerName};
use roomstate_protocol::feed::feeder::{self, Checked, FeedId, Feeder, Heard, Sending};
use roomstate_protocol::feed::follower;
use roomstate_protocol::feed::lead::{self, Lead, Listing, WisherId};
use roomstate_protocol::feed::tree::{self, Limits, Tree};
use roomstate_protocol::feed::updates::{Base, Check, Emitted};
use roomstate_protocol::witness::Clocks;

use super::costs;
use super::member::{Member, REFERRALS};
use super::network::{Server, server_named};
use super::rounds::{self, Application, Streams};
use super::witness::{self, Inquiry};
use super::world::{Inbox, World};

/// How many members a resident feeds by default.
const PLACES: usize = 100;
const LIMITS: Limits = Limits { shared_from: 32, children: 32 };

/// What others can reach of one resident's feed.
#[derive(Default)]
pub struct Post {
    pub inbox: Inbox<News>,
    pub outlets: RefCell<BTreeMap<FeedId, Rc<Member>>>,
}

pub enum News {
    Feeder(feeder::Input<()>),
    Lead(lead::Input),
    Streams(rounds::News),
    Commit,
}

struct Feeding {
    world: Rc<World>,
    posts: Rc<[Post]>,
    server: Server,
    feeder: Feeder<()>,
    lead: Lead,
    tree: Tree,
    streams: Streams,
}

pub async fn run(world: Rc<World>, posts: Rc<[Post]>, server: Server) {
    let (timers, name, mut inbox) =
        (world.timers.clone(), world.network.name(server), posts[server].inbox.open());
    let mut it = Feeding {
        feeder: Feeder::new(timers.clone(), world.new_random(), PLACES),
        lead: Lead::new(timers.clone(), world.new_random()),
        tree: Tree::new(name, LIMITS, timers.rounds, world.new_random(), 0),
        streams: Streams::new(world.clone(), server, {
            let posts = Rc::downgrade(&posts);
            Rc::new(move |to, news| {
                posts
                    .upgrade()
                    .into_iter()
                    .for_each(|it| it[to].inbox.send(News::Streams(news.clone())))
            })
        }),
        world,
        posts,
        server,
    };
    it.take(Some(News::Commit));
    loop {
        let timeouts = [it.feeder.poll_timeout(), it.lead.poll_timeout(), it.tree.poll_timeout()];
        let news = it.world.clock.next(&mut inbox, timeouts.into_iter().flatten().min()).await;
        it.take(news);
        it.act();
    }
}

impl Feeding {
    fn take(&mut self, news: Option<News>) {
        let now = self.world.clock.time();
        match news {
            Some(News::Feeder(input)) => self.feeder.handle(now, input),
            Some(News::Lead(input)) => self.lead.handle(now, input),
            Some(News::Streams(rounds::News::Application(it))) => {
                let Application { child, lead, avoided, report, from } = *it;
                self.streams.connect(self.tree.admit(now, child, (&lead, &avoided), report), from);
            }
            Some(News::Streams(rounds::News::Input(input))) => self.tree.handle(now, input),
            Some(News::Streams(rounds::News::Look(asker))) => {
                self.streams.answer_look(asker, self.tree.largest_lead())
            }
            Some(News::Commit) => {
                // The world must not keep the posts alive, since their members keep it.
                let (posts, server) = (Rc::downgrade(&self.posts), self.server);
                let tell = move || {
                    posts.upgrade().into_iter().for_each(|it| it[server].inbox.send(News::Commit))
                };
                self.world.residents[server].on_commit.set(Some(Box::new(tell)));
                self.lead.handle(now, lead::Input::NewEvents);
                self.tree.handle(now, tree::Input::NewEvents);
            }
            None => {
                self.tree.handle(now, tree::Input::Timeout);
                self.lead.handle(now, lead::Input::Timeout);
                if self.feeder.poll_timeout().is_some_and(|at| at <= now) {
                    self.feeder.handle(now, feeder::Input::Timeout);
                }
            }
        }
    }

    fn act(&mut self) {
        loop {
            if let Some(action) = self.tree.poll_action() {
                self.act_in_tree(action);
            } else if let Some(action) = self.lead.poll_action() {
                self.act_as_lead(action);
            } else if let Some(action) = self.feeder.poll_action() {
                self.act_as_feeder(action);
            } else {
                return;
            }
        }
    }

    fn act_in_tree(&mut self, action: tree::Action) {
        let (world, server, now) = (self.world.clone(), self.server, self.world.clock.time());
        match action {
            tree::Action::Lead(wishes) => {
                self.lead.note_followers(self.tree.followers());
                self.lead.handle(now, lead::Input::Wished(WisherId(0), wishes))
            }
            tree::Action::Feed(_, Emitted::Round(id, round)) => {
                self.feeder.note_residents(self.tree.crowd());
                self.feeder.handle(now, feeder::Input::Round(id, round));
            }
            tree::Action::Feed(_, Emitted::Answer(id, signed)) => {
                world.network.charge(server, costs::STATEMENT);
                self.feeder.handle(now, feeder::Input::Relayed(id, heard(&world, signed)));
            }
            tree::Action::Examine(lead, question) => self.later(async move {
                witness::until_held(&world, server, &question.heads).await?;
                let (now, events) = (world.clock.now(), world.events.borrow());
                let freshness =
                    world.room(server).freshness(now, &events, &events.indices(&question.heads));
                let lacked_ms = (now.unix_ms as u64).saturating_sub(freshness.complete_until_ms);
                let omits = lacked_ms >= world.timers.rounds.unmerged.as_millis() as u64;
                Some(News::Streams(rounds::News::Input(tree::Input::Examined { lead, omits })))
            }),
            action => self.streams.carry_out(action),
        }
    }

    fn act_as_lead(&mut self, action: lead::Action) {
        let (world, server) = (self.world.clone(), self.server);
        match action {
            lead::Action::List(brief) => {
                self.count_residents();
                self.lead.note_leads(self.tree.leads());
                self.later(async move {
                    let question = propose(&world, server, brief.bases, None).await;
                    let listed_loose = Default::default();
                    let listing = question.map(|question| Listing {
                        question,
                        listed_loose,
                        is_whole: true,
                        lags: false,
                    });
                    Some(News::Lead(lead::Input::Listed(listing)))
                });
            }
            lead::Action::Ask(id, name, question) => self.later(async move {
                let answer = ask(&world, server, &name, &question).await;
                Some(News::Lead(lead::Input::Answer(id, name, answer)))
            }),
            lead::Action::Emit(news) => {
                self.tree.handle(world.clock.time(), tree::Input::Led(news))
            }
        }
    }

    fn act_as_feeder(&mut self, action: feeder::Action<()>) {
        let (world, server) = (self.world.clone(), self.server);
        match action {
            feeder::Action::Check(id, _, question) => self.later(async move {
                Some(News::Feeder(feeder::Input::Checked(
                    id,
                    check(&world, server, question).await,
                )))
            }),
            feeder::Action::Propose(id, _, bases, newest) => self.later(async move {
                witness::until_held(&world, server, &bases[0].heads).await;
                let checking = async {
                    check(&world, server, propose(&world, server, bases, newest).await?).await
                };
                Some(News::Feeder(feeder::Input::Checked(id, checking.await)))
            }),
            feeder::Action::Ask(id, name, question) => self.later(async move {
                let answer = ask(&world, server, &name, &question).await;
                Some(News::Feeder(feeder::Input::Answered(
                    id,
                    name,
                    answer.map(|it| heard(&world, it)),
                )))
            }),
            feeder::Action::Send(sending) => self.send_updates(sending),
            feeder::Action::Wish(wishes) => {
                self.count_residents();
                self.tree.handle(world.clock.time(), tree::Input::Wished(wishes));
            }
            feeder::Action::Heartbeat => {
                let heard = || follower::Input::Heard(world.network.name(server));
                self.posts[server]
                    .outlets
                    .borrow()
                    .keys()
                    .for_each(|id| _ = self.send(*id, heard()));
            }
            feeder::Action::Dismiss(id) => {
                let referrals = world.recommended(server, REFERRALS);
                self.send(id, follower::Input::Ended(world.network.name(server), referrals));
                self.posts[server].outlets.borrow_mut().remove(&id);
            }
        }
    }

    fn count_residents(&mut self) {
        let others =
            self.world.residents[self.server].sync.borrow().contacts().last_heard(usize::MAX);
        self.tree.handle(self.world.clock.time(), tree::Input::Residents(others.len() + 1));
    }

    fn later(&self, work: impl Future<Output = Option<News>> + 'static) {
        let (posts, server) = (self.posts.clone(), self.server);
        self.world.clock.spawn(async move {
            work.await.into_iter().for_each(|it| posts[server].inbox.send(it))
        });
    }

    fn send_updates(&mut self, Sending { round, checked, base, members }: Sending<()>) {
        let now = self.world.clock.now();
        self.world.network.charge(self.server, costs::PROOF);
        if let Some((round, _)) = round.zip(base) {
            self.tree.handle(now.time, tree::Input::Checked(round, Check::Served));
        }
        for (id, answers) in members {
            self.feeder.handle(now.time, feeder::Input::Sent(id, true));
            let Some(member) = self.posts[self.server].outlets.borrow().get(&id).cloned() else {
                continue;
            };
            let signatures = answers.iter().map(|it| &statement(it).signature);
            let age = Clocks::default().age(signatures, member.threshold(), now).complete;
            let proven = follower::Input::Proven(self.world.network.name(self.server), age);
            if base.is_some() && self.send(id, proven) {
                member.heads.replace(checked.question.heads.clone());
            }
        }
    }

    /// Returns whether it will arrive.
    fn send(&self, id: FeedId, input: follower::Input) -> bool {
        let Some(member) = self.posts[self.server].outlets.borrow().get(&id).cloned() else {
            return false;
        };
        let Some(arrival) = self.world.network.send(self.server, member.server()) else {
            return false;
        };
        self.world.network.connect(member.server(), self.server);
        self.world.clock.call_at(arrival, move || member.inbox.send(input));
        true
    }
}

/// A question about the `newest` round's heads if those go on from the first base, and otherwise about our own.
async fn propose(
    world: &World,
    server: Server,
    mut bases: Vec<Base>,
    newest: Option<Vec<EventId>>,
) -> Option<Arc<Question>> {
    bases.retain(|it| world.room(server).log.has_all(&world.events.borrow().indices(&it.heads)));
    let goes_on = |heads: &Vec<EventId>| {
        bases.iter().take(1).all(|it| level(world, server, &it.heads, heads) == Level::Whole)
    };
    let mut heads = match newest.filter(goes_on) {
        Some(heads) => heads,
        None => {
            let (events, mut room, now) =
                (world.events.borrow(), world.room(server), world.clock.time());
            let heads = room.choose(&events, |parents, room| parents.for_feed(now, room));
            world.residents[server].dummy_inbox.send(());
            world.network.charge(server, room.resolve(&events, &heads));
            events.ids(heads)
        }
    };
    heads.sort_unstable();
    world.network.work(server, costs::PROOF).await;
    let (create, bases) =
        (EventId::from_bytes([0; 32]), bases.into_iter().map(|it| it.heads).collect());
    let question = Question { create, heads, bases, span: Span::ALL, events: Vec::new() };
    world.network.is_up(server).then(|| question.into())
}

/// The feeder's own answer. Another server's large merge has to wait for its turn.
async fn check(world: &World, server: Server, question: Arc<Question>) -> Option<Checked<()>> {
    witness::until_held(world, server, &question.heads).await?;
    let cost = {
        let (events, mut room) = (world.events.borrow(), world.room(server));
        let heads =
            Some(events.indices(&question.heads)).filter(|it| !room.needs_turn(&events, it))?;
        room.resolve(&events, &heads)
    };
    world.network.work(server, costs::STATEMENT + cost).await;
    let signature = witness::signature(world, server, Freshness::UNKNOWN);
    let word = Signed { statement: witness::statement(world, server, &question.heads), signature };
    Some(Checked { own: answer(world, server, &question, word), question, contents: () })
}

async fn ask(
    world: &World,
    asker: Server,
    witness: &ServerName,
    question: &Question,
) -> Option<Arc<SignedAnswer>> {
    let (witness, patience) = (server_named(witness), world.timers.feed.feed_trial);
    world.residents.get(witness).inspect(|it| it.feed_questions.update(|count| count + 1));
    let inquiry = Inquiry { asker, heads: &question.heads, via: asker, patience };
    let reply = witness::ask(world, witness, inquiry).await.ok()?;
    Some(answer(world, witness, question, reply.signed))
}

fn answer(world: &World, signer: Server, question: &Question, word: Signed) -> Arc<SignedAnswer> {
    let said = |base: &Vec<EventId>| BaseLevel {
        level: level(world, signer, base, &question.heads),
        is_far: false,
        is_crossed: false,
    };
    let signature =
        Signature { server: word.signature.server.clone(), key_id: String::new(), bytes: [0; 64] };
    let (levels, marks) = (question.bases.iter().map(said).collect(), Vec::new());
    let answer = Answer { word: Word::Statement(word), levels, marks };
    Arc::new(SignedAnswer { answer, missing: Vec::new(), signature })
}

/// A move is vouched for unless it loses a side of the partition.
fn level(world: &World, signer: Server, base: &[EventId], heads: &[EventId]) -> Level {
    let events = world.events.borrow();
    let sides = |ids| events.indices(ids).into_iter().fold(0, |all, it| all | events.get(it).sides);
    match world.room(signer).log.has_all(&events.indices(base)) {
        true if sides(base) & !sides(heads) == 0 => Level::Whole,
        true => Level::None,
        false => Level::Unknown,
    }
}

fn statement(signed: &SignedAnswer) -> &Signed {
    match &signed.answer.word {
        Word::Statement(statement) => statement,
        Word::Attestation(_) => unreachable!("the model's room has no gaps"),
    }
}

fn heard(world: &World, signed: Arc<SignedAnswer>) -> Heard {
    let age = Clocks::default().age_of(&statement(&signed).signature, world.clock.now());
    Heard { is_outdated: age.longest() >= world.timers.feed.member_stale, signed }
}
