//! The streams and requests between the residents' real `Tree`s.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::rc::Rc;
use std::time::Duration;

use roomstate_event::ServerName;
use roomstate_protocol::feed::tree::wire::{Reply, Report, Request, Rival};
use roomstate_protocol::feed::tree::{Action, Child, Input, StreamId};

use super::network::{Server, server_named};
use super::world::World;
use super::{costs, witness};

/// What comes from another resident.
#[derive(Clone)]
pub enum News {
    Application(Box<Application>),
    Input(Input),
    Look(Server),
}

#[derive(Clone)]
pub struct Application {
    pub child: Child,
    pub lead: ServerName,
    pub avoided: Vec<ServerName>,
    pub report: Report,
    pub from: End,
}

/// One end of a stream, and where it notes the other end.
#[derive(Clone)]
pub struct End {
    server: Server,
    stream: StreamId,
    ends: Ends,
}

type Ends = Rc<RefCell<BTreeMap<StreamId, Option<(Server, StreamId)>>>>;

/// One resident's ends of its streams.
pub struct Streams {
    world: Rc<World>,
    server: Server,
    deliver: Rc<dyn Fn(Server, News)>,
    ends: Ends,
}

impl Streams {
    pub fn new(world: Rc<World>, server: Server, deliver: Rc<dyn Fn(Server, News)>) -> Self {
        Self { world, server, deliver, ends: Ends::default() }
    }

    /// Joins a child's stream to ours, unless the child has given it up.
    pub fn connect(&self, ours: StreamId, child: End) {
        self.ends.borrow_mut().insert(ours, Some((child.server, child.stream)));
        match child.ends.borrow_mut().get_mut(&child.stream) {
            Some(end) => *end = Some((self.server, ours)),
            None => (self.deliver)(self.server, News::Input(Input::Ended(ours))),
        }
    }

    pub fn answer_look(&self, asker: Server, rival: Option<Rival>) {
        self.send(asker, News::Input(Input::Looked(self.world.network.name(self.server), rival)));
    }

    pub fn carry_out(&self, action: Action) {
        let opening = self.world.timers.rounds.opening;
        match action {
            Action::Follow(stream, parent, request, patience) => {
                self.request(&parent, Some(stream), request, patience)
            }
            Action::Report(parent, request) => self.request(&parent, None, request, opening),
            Action::Look(other) => self.request(&other, None, Request::Look, opening),
            Action::Reply(stream, reply) => {
                let is_granted = matches!(reply, Reply::Granted { .. });
                self.write(stream, |theirs| Input::Replied(theirs, reply));
                self.ends.borrow_mut().retain(|id, _| is_granted || *id != stream);
            }
            Action::Send(streams, batch) => {
                streams
                    .into_iter()
                    .for_each(|it| self.write(it, |theirs| Input::Batch(theirs, batch.clone())));
            }
            Action::Close(stream) => {
                self.write(stream, Input::Ended);
                self.ends.borrow_mut().remove(&stream);
            }
            _ => {}
        }
    }

    fn request(
        &self,
        to: &ServerName,
        stream: Option<StreamId>,
        request: Request,
        patience: Duration,
    ) {
        let (world, deliver, ends) = (self.world.clone(), self.deliver.clone(), self.ends.clone());
        let (server, to, name) =
            (self.server, server_named(to), self.world.network.name(self.server));
        ends.borrow_mut().extend(stream.map(|it| (it, None)));
        let news = match (request, stream) {
            (Request::Follow { lead, avoided, report }, Some(stream)) => {
                let child = Child { name, address: Ipv4Addr::from(server as u32).into() };
                let from = End { server, stream, ends };
                News::Application(Box::new(Application { child, lead, avoided, report, from }))
            }
            (Request::Report { lead, report }, _) => {
                News::Input(Input::Reported { child: name, lead, report })
            }
            _ => News::Look(server),
        };
        self.world.clock.spawn(async move {
            let serve = async {
                witness::obstruct(&world, to)
                    .await
                    .ok()
                    .filter(|()| world.is_resident(to))
                    .map(|()| deliver(to, news))
            };
            let served = world.network.request((server, to), patience, serve).await;
            if let (Some(stream), None) = (stream, served.flatten()) {
                deliver(server, News::Input(Input::Ended(stream)));
            }
        });
    }

    fn write(&self, stream: StreamId, input: impl FnOnce(StreamId) -> Input) {
        if let Some(&Some((other, theirs))) = self.ends.borrow().get(&stream) {
            self.world.network.charge(other, costs::STATEMENT);
            self.send(other, News::Input(input(theirs)));
        }
    }

    fn send(&self, to: Server, news: News) {
        let deliver = self.deliver.clone();
        if let Some(arrival) = self.world.network.send(self.server, to) {
            self.world.clock.call_at(arrival, move || deliver(to, news));
        }
    }
}
