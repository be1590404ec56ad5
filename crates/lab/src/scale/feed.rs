//! Drives each member's real `Follower`.

use std::cell::{Cell, RefCell};
use std::net::Ipv4Addr;
use std::rc::Rc;

use roomstate_event::ServerName;
use roomstate_protocol::feed::feeder::{FeedId, Input, Subscriber};
use roomstate_protocol::feed::follower::{self, Follower};
use roomstate_protocol::feed::updates::Base;
use roomstate_protocol::join::MAX_RESIDENTS;

use super::feeder::{self, News, Post};
use super::member::{Member, REFERRALS};
use super::network::{Server, server_named};
use super::room::EventIndex;
use super::world::World;
use crate::storm::schedule::Arrival;

pub struct Feeds {
    world: Rc<World>,
    feeders: Rc<[Post]>,
    feeds_opened: Cell<u64>,
    pub members: RefCell<Vec<Rc<Member>>>,
}

impl Feeds {
    pub fn new(world: Rc<World>) -> Self {
        let feeders = world.residents.iter().map(|_| Post::default()).collect();
        Self { world, feeders, feeds_opened: Cell::default(), members: RefCell::default() }
    }

    /// The residents' side.
    pub fn publish(&self, server: Server) -> impl Future<Output = ()> + use<> {
        feeder::run(self.world.clone(), self.feeders.clone(), server)
    }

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
        let mut heads = world.events.borrow().ids(world.events.borrow().get(join).parents.clone());
        heads.sort_unstable();
        let heads = heads.into();
        let member = Rc::new(Member { arrival, join, heads, inbox, feeds, fresh_until, stale_for });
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
                    feeder.inbox.send(News::Feeder(Input::Unsubscribed(id)));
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
                bases: vec![Base { heads: member.heads.borrow().clone(), events: Vec::new() }],
            };
            self.feeders[server].outlets.borrow_mut().insert(id, member.clone());
            self.feeders[server].inbox.send(News::Feeder(Input::Subscribed(id, subscriber)));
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
