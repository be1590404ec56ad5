//! Drives a real `Newcomer`, and answers it as its contacts would.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use roomstate_certificate::{Policy, Signed, Statement};
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, RoomVersion, ServerName, SigningKey};
use roomstate_protocol::join::{
    Action, Config, Delivery, Failure, Input, JoinTemplate, Newcomer, Referral, TemplateQuery,
    TemplateResponse,
};
use roomstate_protocol::parents::{Effect, Joiner};
use roomstate_protocol::witness::present;
use serde_json::json;

use super::costs;
use super::gossip::Gossip;
use super::network::{Server, server_named};
use super::room::EventIndex;
use super::witness::{self, Inquiry};
use super::world::{Inbox, World};
use crate::misbehave::Conduct;
use crate::storm::schedule::Arrival;

const ROOM_ID: &str = "!harbor:elsewhere";
/// The size that templates give for the room, which decides how long a history may take.
const ROOM_EVENTS: usize = 2_000_000;

/// What became of one newcomer's join.
#[derive(Clone, Default)]
pub struct JoinRecord {
    /// The verified join, the resident whose welcome held, and how long the user has waited.
    pub verified: Option<(EventIndex, Server, Duration)>,
    pub is_stale: bool,
    pub templates_asked: usize,
    pub join_events: usize,
    /// Whether it was given parents that a witness on their own side of the partition lacked.
    pub was_too_new: bool,
}

pub struct Joining {
    world: Rc<World>,
    gossip: Rc<Gossip>,
    arrival: Arrival,
    inbox: Inbox<Input>,
    /// The servers whose template is no longer wanted.
    withdrawn: RefCell<BTreeSet<ServerName>>,
}

impl Joining {
    pub fn new(world: Rc<World>, gossip: Rc<Gossip>, arrival: Arrival) -> Rc<Self> {
        let (inbox, withdrawn) = Default::default();
        Rc::new(Self { world, gossip, arrival, inbox, withdrawn })
    }

    pub async fn run(self: Rc<Self>) -> JoinRecord {
        let (clock, began) = (&self.world.clock, self.world.clock.time());
        let (mut newcomer, mut inbox) =
            (Newcomer::new(self.config(), clock.now()), self.inbox.open());
        let mut record = JoinRecord::default();
        loop {
            while let Some(action) = newcomer.poll_action() {
                record.templates_asked +=
                    usize::from(matches!(action, Action::AskForTemplate { .. }));
                record.was_too_new |= self.is_too_new(&action);
                match action {
                    Action::Finish(Err(_)) => return record,
                    Action::Finish(Ok(joined)) => {
                        let Delivery { join, sender } = joined.delivery;
                        let join = self.world.events.borrow().indices(&[join])[0];
                        let verified =
                            Some((join, server_named(&sender), clock.time().since(began)));
                        return JoinRecord { verified, is_stale: joined.is_stale, ..record };
                    }
                    Action::Record(joins) => {
                        record.join_events = joins.len();
                        clock.sleep(costs::NEWCOMER_STEP).await;
                    }
                    action => clock.spawn(self.clone().carry_out(action)),
                }
            }
            let input = clock.next(&mut inbox, newcomer.poll_timeout()).await;
            newcomer.handle(clock.now(), input.unwrap_or(Input::Timeout));
        }
    }

    /// The user talks at once. The message cites only the join, and goes to the welcome's sender.
    pub async fn send_first_message(self: Rc<Self>, join: EventIndex, sender: Server) {
        let (world, unix_ms) = (&self.world, self.world.clock.now().unix_ms);
        let deliver = async {
            let user = world.events.borrow().get(join).sender.clone();
            let event =
                world.events.borrow_mut().add(None, vec![join], Effect::Message, user, unix_ms);
            self.gossip.publish(sender, event);
        };
        let ends = (self.arrival.server, sender);
        world.network.request(ends, world.timers.feed.member_patience, deliver).await;
    }

    /// Whether an action asks a witness about parents that it lacks, although it has been running
    /// all along on the side that they come from.
    fn is_too_new(&self, action: &Action) -> bool {
        let Action::AskWitness { witness, at, via } = action else { return false };
        let (schedule, witness) = (&self.world.network.schedule, server_named(witness));
        self.world.is_resident(witness)
            && schedule.side(witness) == schedule.side(server_named(via))
            && schedule.faults.iter().all(|fault| fault.server != witness)
            && !self
                .world
                .room(witness)
                .log
                .has_all(&self.world.events.borrow().indices(at.events()))
    }

    fn config(&self) -> Config {
        let Arrival { server, contacts, witnesses, threshold, .. } = &self.arrival;
        let name = |server: &Server| self.world.network.name(*server);
        let witnesses = Vec::from_iter(witnesses.iter().map(&name));
        Config {
            key: SigningKey::from_seed(&name(server), "a", [1; 32]),
            contacts: contacts.iter().map(name).collect(),
            policy: Policy::new(witnesses, *threshold).ok(),
            convicted: BTreeSet::new(),
            earlier_joins: Vec::new(),
            timers: self.world.timers.clone(),
            random: self.world.new_random(),
        }
    }

    async fn carry_out(self: Rc<Self>, action: Action) {
        let (world, asker) = (&self.world, self.arrival.server);
        match action {
            Action::Connect(name) => _ = world.network.connect(asker, server_named(&name)),
            Action::AskForTemplate { server, wants_signed } => {
                self.withdrawn.borrow_mut().remove(&server);
                let offering = self.offer_template(server_named(&server), wants_signed);
                let (template, kept) = match self.request(&server, offering).await {
                    Ok((template, kept)) => (Ok(template.into()), kept),
                    Err(failure) => (Err(failure), Vec::new()),
                };
                if !self.withdrawn.borrow().contains(&server) {
                    self.inbox.send(Input::Template(server, template));
                    kept.into_iter().for_each(|it| self.inbox.send(Input::KeptStatement(it)));
                }
            }
            Action::WithdrawTemplateRequest(name) => _ = self.withdrawn.borrow_mut().insert(name),
            Action::AskWitness { witness, at, via } => {
                let (via, patience) = (server_named(&via), world.timers.join.join_request);
                let inquiry = Inquiry { asker, heads: at.events(), via, patience };
                let reply = witness::ask(world, server_named(&witness), inquiry).await;
                self.inbox.send(Input::Reply(witness, at, reply));
            }
            Action::SendJoin(sender, join) => {
                let welcome =
                    self.request(&sender, self.welcome(server_named(&sender), &join)).await;
                self.inbox.send(Input::Welcome(Delivery { join: join.id(), sender }, welcome));
            }
            Action::CheckWelcome(delivery, _) => {
                world.network.work(asker, costs::NEWCOMER_STEP).await;
                self.inbox.send(Input::WelcomeChecked(delivery.clone(), self.check(&delivery)));
            }
            Action::CheckHistory(delivery) => {
                world.clock.sleep(costs::HISTORY).await;
                self.inbox.send(Input::HistoryChecked(delivery.clone(), self.check(&delivery)));
            }
            Action::Record(_) | Action::Finish(_) => {}
        }
    }

    fn check(&self, delivery: &Delivery) -> Result<(), Failure> {
        let lie = self.world.conduct(server_named(&delivery.sender));
        lie.map_or(Ok(()), |_| Err(Failure::Invalid("it lies".into())))
    }

    async fn request<T>(
        &self,
        name: &str,
        serve: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let ends = (self.arrival.server, server_named(name));
        let serve = async {
            match self.world.referrals.borrow().get(&ends.1).cloned() {
                Some(residents) => return Err(Failure::Referred(Referral { residents })),
                None if !self.world.is_resident(ends.1) => return Err(witness::refusal(404)),
                None => {}
            }
            serve.await
        };
        let answer =
            self.world.network.request(ends, self.world.timers.join.join_request, serve).await;
        answer.unwrap_or(Err(Failure::TimedOut))
    }
}

/// What a resident does for the newcomer.
impl Joining {
    async fn offer_template(
        &self,
        server: Server,
        wants_signed: bool,
    ) -> Result<(JoinTemplate, Vec<Signed>), Failure> {
        let (world, now) = (&self.world, self.world.clock.now());
        if world.conduct(server) != Some(Conduct::Stall) {
            witness::obstruct(world, server).await?;
        }
        let witnesses = self.arrival.witnesses.iter().map(|&it| world.network.name(it)).collect();
        let query = TemplateQuery { witnesses, threshold: self.arrival.threshold, wants_signed };
        let (node, events) = (&world.residents[server], world.events.borrow());
        let (parents, statements) = self.signed_parents(server, &query).unwrap_or_else(|| {
            node.dummy_inbox.send(());
            let is_wide = node.sync.borrow().contacts().are_widespread(world.timers);
            let parents = world.room(server).choose(&events, |parents, room| {
                parents.for_template(now, room, Joiner::Verifying { is_wide })
            });
            (parents, Vec::new())
        });
        world.network.charge(server, costs::PROOF + world.room(server).resolve(&events, &parents));
        if node.kept.borrow_mut().note_named(&query.witnesses, now) {
            world.clock.spawn(witness::keep_statements(world.clone(), server));
        }
        let residents = query
            .referrals(|count| node.sync.borrow().contacts().near(count, &mut *world.random()));
        Ok((self.template(events.ids(parents), residents)?, statements))
    }

    /// The parents of kept statements, if the newcomer needs those and they lack no restriction.
    fn signed_parents(
        &self,
        server: Server,
        query: &TemplateQuery,
    ) -> Option<(Vec<EventIndex>, Vec<Signed>)> {
        let (world, now, name) =
            (&self.world, self.world.clock.now(), self.world.network.name(server));
        let signed =
            world.residents[server].kept.borrow().for_template(query, &name, now, world.timers)?;
        let events = world.events.borrow();
        let parents = events.indices(&signed.parents);
        let freshness = world.room(server).freshness(now, &events, &parents);
        (freshness.restrictions_until_ms >= present(now, world.timers))
            .then_some((parents, signed.statements))
    }

    fn template(
        &self,
        parents: Vec<EventId>,
        residents: Vec<ServerName>,
    ) -> Result<JoinTemplate, Failure> {
        let user = format!("@user:{}", self.world.network.name(self.arrival.server));
        let content = r#"{"membership":"join"}"#;
        let response = TemplateResponse {
            room_version: RoomVersion::V11,
            event: Raw::of(&json!({
                "room_id": ROOM_ID, "sender": user, "state_key": user, "type": "m.room.member",
                "content": {"membership": "join"}, "prev_events": parents, "auth_events": [], "depth": 1,
            })).expect("it is JSON"),
            events: Some(ROOM_EVENTS),
            entries: None,
            residents,
            create: None,
            statements: Vec::new(),
            key_documents: Vec::new(),
        };
        response.template_for("", (ROOM_ID, &user), content)
    }

    async fn welcome(&self, server: Server, join: &Pdu) -> Result<Statement, Failure> {
        let (world, now) = (&self.world, self.world.clock.time());
        witness::obstruct(world, server).await?;
        let parents = world.events.borrow().indices(join.prev_events());
        if !world.room(server).log.has_all(&parents) {
            return Err(Failure::LacksParents("not resolved here".into()));
        }
        let (id, sender, timestamp) =
            (Some(join.id()), join.sender().into(), join.origin_server_ts());
        let event = world.events.borrow_mut().add(id, parents, Effect::Joins, sender, timestamp);
        if !world.room(server).log.has(event) {
            world.room(server).with_parents(&world.events.borrow(), |it, _| it.note_join(now));
        }
        self.gossip.publish(server, event);
        world.network.charge(server, costs::PROOF);
        Ok(witness::statement(world, server, join.prev_events()))
    }
}
