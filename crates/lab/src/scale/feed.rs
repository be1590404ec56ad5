//! Drives each resident's real `Publisher` and each member's real `Follower`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::rc::Rc;
use std::time::Duration;

use roomstate_certificate::StatementSignature;
use roomstate_event::ServerName;
use roomstate_protocol::Time;
use roomstate_protocol::feed::follower::{self, Follower};
use roomstate_protocol::feed::publisher::{self, FeedId, Publisher, Subscriber};
use roomstate_protocol::join::MAX_RESIDENTS;
use roomstate_protocol::witness::Clocks;

use super::costs;
use super::network::{Server, server_named};
use super::room::EventIndex;
use super::witness::{self, Inquiry};
use super::world::{Inbox, World};
use crate::storm::schedule::Arrival;

/// How many members a resident feeds by default.
const PLACES: usize = 100;
/// How many other residents a member is referred to.
const REFERRALS: usize = 8;

type Signature = Rc<StatementSignature>;

pub struct Feeds {
    world: Rc<World>,
    feeders: Vec<Feeder>,
    feeds_opened: Cell<u64>,
    pub members: RefCell<Vec<Rc<Member>>>,
}

#[derive(Default)]
struct Feeder {
    inbox: Inbox<publisher::Input<Signature>>,
    outlets: RefCell<BTreeMap<FeedId, Rc<Member>>>,
}

pub struct Member {
    arrival: Arrival,
    join: EventIndex,
    inbox: Inbox<follower::Input>,
    feeds: RefCell<BTreeMap<Server, FeedId>>,
    fresh_until: Cell<Time>,
    stale_for: Cell<Duration>,
}

/// The residents' side.
impl Feeds {
    pub fn new(world: Rc<World>) -> Self {
        let feeders = world.residents.iter().map(|_| Feeder::default()).collect();
        Self { world, feeders, feeds_opened: Cell::default(), members: RefCell::default() }
    }

    pub async fn publish(self: Rc<Self>, server: Server) {
        let (world, mut inbox) = (&self.world, self.feeders[server].inbox.open());
        let mut publisher = Publisher::new(world.timers.clone(), world.new_random(), PLACES);
        loop {
            let input = world.clock.next(&mut inbox, publisher.poll_timeout()).await;
            publisher.handle(world.clock.time(), input.unwrap_or(publisher::Input::Timeout));
            std::iter::from_fn(|| publisher.poll_action()).for_each(|it| self.act(server, it));
        }
    }

    fn act(self: &Rc<Self>, server: Server, action: publisher::Action<Signature>) {
        use publisher::Action::*;
        let (world, feeder) = (&self.world, &self.feeders[server]);
        let heard = || follower::Input::Heard(world.network.name(server));
        match action {
            ChooseHeads => self.choose_heads(server),
            Ask(round, name, heads) => {
                let this = self.clone();
                world.clock.spawn(async move {
                    let patience = this.world.timers.feed.feed_trial;
                    let inquiry = Inquiry { asker: server, heads: &heads, via: server, patience };
                    let reply = witness::ask(&this.world, server_named(&name), inquiry).await.ok();
                    let agreeing =
                        reply.filter(|_| this.world.conduct(server_named(&name)).is_none());
                    let signature = agreeing.map(|reply| reply.signed.signature.into());
                    this.feeders[server]
                        .inbox
                        .send(publisher::Input::Answer(round, name, signature));
                });
            }
            SendSealed(_, members) => {
                world.network.charge(server, costs::PROOF);
                members.into_iter().for_each(|(id, signed)| self.send_sealed(server, id, signed));
            }
            Heartbeat => {
                feeder.outlets.borrow().keys().for_each(|id| self.send(server, *id, heard()))
            }
            Dismiss(id) => {
                let referrals = world.recommended(server, REFERRALS);
                self.send(
                    server,
                    id,
                    follower::Input::Ended(world.network.name(server), referrals),
                );
                feeder.outlets.borrow_mut().remove(&id);
            }
        }
    }

    fn choose_heads(self: &Rc<Self>, server: Server) {
        let (world, this, now) = (&self.world, self.clone(), self.world.clock.time());
        let (events, mut room) = (world.events.borrow(), world.room(server));
        let heads = room.choose(&events, |parents, room| parents.for_feed(now, room));
        self.world.residents[server].dummy_inbox.send(());
        let done = world.network.charge(server, room.resolve(&events, &heads));
        let input =
            publisher::Input::Heads(world.network.is_up(server).then(|| events.ids(heads).into()));
        world.clock.call_at(done, move || this.feeders[server].inbox.send(input));
        // The world must not keep the feeds alive, since they keep it.
        let feeds = Rc::downgrade(self);
        world.residents[server].on_commit.set(Some(Box::new(move || {
            let tell = |it: Rc<Self>| it.feeders[server].inbox.send(publisher::Input::NewEvents);
            feeds.upgrade().into_iter().for_each(tell);
        })));
    }

    fn send_sealed(&self, server: Server, id: FeedId, signatures: Vec<Signature>) {
        let (count, now) = (signatures.len(), self.world.clock.now());
        let age = Clocks::default().age(signatures.iter().map(Rc::as_ref), count, now).complete;
        self.send(server, id, follower::Input::Proven(self.world.network.name(server), age));
    }

    fn send(&self, server: Server, id: FeedId, input: follower::Input) {
        let Some(member) = self.feeders[server].outlets.borrow().get(&id).cloned() else { return };
        let network = &self.world.network;
        if let Some(arrival) = network.send(server, member.arrival.server) {
            network.connect(member.arrival.server, server);
            self.world.clock.call_at(arrival, move || member.inbox.send(input));
        }
    }
}

/// The members' side.
impl Feeds {
    /// Follows the room, from the moment that `sender`'s welcome of `join` has been verified.
    pub async fn follow(self: Rc<Self>, arrival: Arrival, join: EventIndex, sender: Server) {
        let (world, now) = (&self.world, self.world.clock.time());
        let witnesses = arrival.witnesses.iter().map(|&it| world.network.name(it)).collect();
        let mut residents = world.recommended(sender, MAX_RESIDENTS);
        residents.push(world.network.name(sender));
        let (timers, policy) = (world.timers.clone(), (witnesses, arrival.threshold));
        let mut follower = Follower::new(now, timers, world.new_random(), policy, residents, None);
        world.referrals.borrow_mut().insert(arrival.server, follower.residents());
        let (inbox, feeds, stale_for) = Default::default();
        let fresh_until = Cell::new(now + world.timers.feed.member_stale);
        let member = Rc::new(Member { arrival, join, inbox, feeds, fresh_until, stale_for });
        self.members.borrow_mut().push(member.clone());
        let mut inbox = member.inbox.open();
        loop {
            while let Some(action) = follower.poll_action() {
                self.carry_out(&member, action);
            }
            let input = world.clock.next(&mut inbox, follower.poll_timeout()).await;
            if let Some(follower::Input::Proven(_, age)) = input {
                let now = world.clock.time();
                member.note_proof(now, now + world.timers.feed.member_stale - age);
            }
            follower.handle(world.clock.time(), input.unwrap_or(follower::Input::Timeout));
        }
    }

    fn carry_out(self: &Rc<Self>, member: &Rc<Member>, action: follower::Action) {
        let clock = &self.world.clock;
        match action {
            follower::Action::Open(name) => {
                let id = FeedId(self.feeds_opened.replace(self.feeds_opened.get() + 1));
                member.feeds.borrow_mut().insert(server_named(&name), id);
                clock.spawn(self.clone().open(member.clone(), name, id));
            }
            follower::Action::Close(name) => {
                let server = server_named(&name);
                let id = member.feeds.borrow_mut().remove(&server);
                if let Some((id, feeder)) = id.zip(self.feeders.get(server)) {
                    feeder.outlets.borrow_mut().remove(&id);
                    feeder.inbox.send(publisher::Input::Unsubscribed(id));
                }
            }
            follower::Action::AskWitnesses(names) => (names.iter().map(|name| server_named(name)))
                .for_each(|it| clock.spawn(self.clone().ask_for_residents(member.clone(), it))),
            follower::Action::Probe(names) => {
                names.into_iter().for_each(|it| clock.spawn(self.clone().probe(member.clone(), it)))
            }
            follower::Action::Removed => {}
        }
    }

    /// Only an honest resident that holds the member's join serves it.
    fn serves(&self, server: Server, member: &Member) -> bool {
        self.world.conduct(server).is_none() && self.world.room(server).log.has(member.join)
    }

    async fn open(self: Rc<Self>, member: Rc<Member>, name: ServerName, id: FeedId) {
        let (world, server, own) = (&self.world, server_named(&name), member.arrival.server);
        let is_wanted = || member.feeds.borrow().get(&server) == Some(&id);
        let subscribe = async {
            (is_wanted() && self.serves(server, &member)).then_some(())?;
            let witnesses = member.arrival.witnesses.iter().filter(|&&it| it != server);
            let subscriber = Subscriber {
                address: Ipv4Addr::from(own as u32).into(),
                witnesses: witnesses.map(|&it| world.network.name(it)).collect(),
                threshold: member.arrival.threshold,
            };
            self.feeders[server].outlets.borrow_mut().insert(id, member.clone());
            self.feeders[server].inbox.send(publisher::Input::Subscribed(id, subscriber));
            Some(())
        };
        let answer =
            world.network.request((own, server), world.timers.feed.feed_trial, subscribe).await;
        match answer.flatten() {
            _ if !is_wanted() => {}
            Some(()) => member.inbox.send(follower::Input::Heard(name)),
            None => member.inbox.send(follower::Input::Ended(name, Vec::new())),
        }
    }

    async fn probe(self: Rc<Self>, member: Rc<Member>, name: ServerName) {
        let (world, ends) = (&self.world, (member.arrival.server, server_named(&name)));
        if world.network.request(ends, world.timers.feed.feed_trial, async {}).await.is_some() {
            member.inbox.send(follower::Input::Reached(name));
        }
    }

    async fn ask_for_residents(self: Rc<Self>, member: Rc<Member>, witness: Server) {
        let (world, ends) = (&self.world, (member.arrival.server, witness));
        let refer =
            async { self.serves(witness, &member).then(|| world.recommended(witness, REFERRALS)) };
        if let Some(Some(residents)) =
            world.network.request(ends, world.timers.feed.feed_trial, refer).await
        {
            member.inbox.send(follower::Input::Referred(world.network.name(witness), residents));
        }
    }
}

impl Member {
    /// How long it has been stale, in all.
    pub fn stale_for(&self, now: Time) -> Duration {
        self.stale_for.get() + now.since(self.fresh_until.get())
    }

    fn note_proof(&self, now: Time, fresh_until: Time) {
        if fresh_until > now.max(self.fresh_until.get()) {
            self.stale_for.set(self.stale_for(now));
            self.fresh_until.set(fresh_until);
        }
    }
}
