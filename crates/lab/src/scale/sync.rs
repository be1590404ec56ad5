//! Drives a resident's real `RoomSync`, and the real `Pull` of each of its syncs.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use rand::seq::index::sample;
use roomstate_event::EventId;
use roomstate_protocol::readiness::Outcome;
use roomstate_protocol::sync::pull::{Answer, Ending, Fetched, NEARBY, Pull, Step};
use roomstate_protocol::sync::wire::{Heads, LogSummary, MAX_HEADS, SHARED_CONTACTS};
use roomstate_protocol::sync::{Action, Input, Report, Request, chunk};
use roomstate_room::Position;

use super::costs;
use super::gossip::Gossip;
use super::network::{Server, server_named};
use super::room::EventIndex;
use super::world::{Obstacle, World};

/// The number of joined servers that are looked up at a time, as possible residents.
const GUESSES: usize = 32;
/// So many chunks are fetched at once, and so take one round trip.
const CHUNKS_IN_FLIGHT: usize = 8;

#[derive(Clone)]
pub struct Syncing {
    pub world: Rc<World>,
    pub gossip: Rc<Gossip>,
    pub server: Server,
}

impl Syncing {
    pub async fn run(self) {
        let (world, node) = (&self.world, &self.world.residents[self.server]);
        let mut inbox = node.sync_inbox.open();
        for &peer in &world.network.schedule.servers[self.server].peers {
            world.heard_from(self.server, peer, true);
        }
        loop {
            let timeout = node.sync.borrow().poll_timeout();
            let input = world.clock.next(&mut inbox, timeout).await.unwrap_or(Input::Timeout);
            // A server that is down does not find out that the others are silent.
            while !world.network.is_up(self.server) {
                world.clock.sleep(world.timers.sync.sync_pause).await;
            }
            node.sync.borrow_mut().handle(world.clock.now(), input);
            std::iter::from_fn(|| node.sync.borrow_mut().poll_action()).for_each(|it| self.act(it));
        }
    }

    fn act(&self, action: Action) {
        let (world, server) = (&self.world, self.server);
        match action {
            Action::SyncWith(request) => {
                let this = self.clone();
                world.clock.spawn(async move {
                    let report = this.sync_with(&request).await;
                    let is_linked = this.gossip.links(server).contains(&server_named(&report.name));
                    this.tell(Input::Synced(Report { is_linked, ..report }));
                });
            }
            Action::ListJoinedServers => {
                let all = world.network.machines.len();
                let sample = sample(&mut *world.random(), all, GUESSES.min(all));
                let sample = sample.into_iter().map(|it| world.network.name(it)).collect();
                self.tell(Input::JoinedServers { sample, is_complete: all <= GUESSES });
            }
            Action::Dial(name) => self.gossip.dial(server, server_named(&name)),
            Action::HangUp(name) => self.gossip.hang_up(server, server_named(&name)),
            Action::Disconnect(name) => self.gossip.disconnect(server, server_named(&name)),
            Action::DeclareCaughtUp | Action::CheckNeighbours => {}
        }
    }

    fn tell(&self, input: Input) {
        self.world.residents[self.server].sync_inbox.send(input);
    }

    async fn sync_with(&self, request: &Request) -> Report {
        let (world, leader) = (&self.world, server_named(&request.name));
        let (began, newest) = (world.clock.time(), world.room(self.server).log.newest());
        let heads = async { world.is_resident(leader).then(|| self.heads_of(leader, newest)) };
        let asking =
            world.network.request((self.server, leader), world.timers.sync.sync_request, heads);
        let theirs = match asking.await {
            Some(Some(theirs)) => theirs,
            Some(None) => return Report::new(request, Outcome::Absent),
            None => return Report::new(request, Outcome::Unreachable),
        };
        let round_trip = Some(world.clock.time().since(began));
        theirs.contacts.iter().for_each(|name| self.tell(Input::Introduced(name.as_str().into())));

        let mut pull =
            Pull::new(world.clock.now(), request, &theirs, world.timers.sync.transfer_turn);
        let mut last_timestamp = None;
        let ending = self.take_steps(&mut pull, leader, &theirs, &mut last_timestamp).await;
        let outcome = match ending {
            Some(Ending::UpToDate) => Outcome::UpToDate { is_whole: true },
            Some(Ending::Later | Ending::FarEventsLeft) => Outcome::Ahead,
            Some(Ending::Failed(_)) | None => Outcome::Unhelpful,
        };
        let age = |at| Duration::from_millis(world.clock.now().unix_ms.abs_diff(at));
        let has_reached_present =
            last_timestamp.is_some_and(|at| age(at) < world.timers.parents.settling);
        let has_all = matches!(ending, Some(Ending::UpToDate | Ending::FarEventsLeft))
            && (!theirs.amid_backlog || has_reached_present);
        if pull.has_transfer() && has_all {
            self.note_backlog(false);
        }
        let (cursor, was_far_ahead) = (pull.cursor(), pull.inserted() > NEARBY);
        Report { cursor, round_trip, was_far_ahead, ..Report::new(request, outcome) }
    }

    /// The leader's answer to `GET …/heads`.
    fn heads_of(&self, leader: Server, our_newest: Option<EventIndex>) -> Heads {
        let world = &self.world;
        let (events, mut room) = (world.events.borrow(), world.room(leader));
        world.heard_from(leader, self.server, our_newest.is_some_and(|it| !room.log.has(it)));
        let (now, log) = (world.clock.time(), &room.log);
        Heads {
            heads: events.ids(log.extremities.iter().rev().take(MAX_HEADS).map(|&it| log.at(it))),
            has_more_heads: log.extremities.len() > MAX_HEADS,
            log: LogSummary { length: log.len(), ..LogSummary::default() },
            contacts: world.recommended(leader, SHARED_CONTACTS),
            amid_backlog: room.with_parents(&events, |parents, _| parents.is_amid_backlog(now)),
            caught_up: true,
            ..Heads::default()
        }
    }

    /// Carries out a pull. Returns `None` if the leader has stopped answering.
    async fn take_steps(
        &self,
        pull: &mut Pull,
        leader: Server,
        theirs: &Heads,
        last_timestamp: &mut Option<i64>,
    ) -> Option<Ending> {
        let world = &self.world;
        loop {
            let answer = match pull.poll_action()? {
                Step::Compare { lists_all } => {
                    let mut lacking = self.lacking(world.events.borrow().indices(&theirs.heads));
                    if lists_all && lacking.is_empty() {
                        lacking = self.lacking(self.list_extremities(leader).await?);
                    }
                    Answer::Compared { lacking, ours: LogSummary::default() }
                }
                Step::RequestTransfer => Answer::Granted(self.request_transfer(leader)),
                Step::Sample { part, step } => {
                    let samples = self.list(leader, part, step).await?;
                    let log = &world.room(self.server).log;
                    Answer::Sampled(samples.into_iter().take_while(|&it| log.has(it)).count())
                }
                Step::List(part) => {
                    let listed = self.list(leader, part, 1).await?;
                    let knows_first = world.room(self.server).log.has(*listed.first()?);
                    Answer::Listed { knows_first, lacking: self.lacking(listed) }
                }
                Step::Fetch(ids) => self.fetch(pull, leader, &ids, last_timestamp).await?,
                Step::End(ending) => return Some(ending),
            };
            pull.handle(world.clock.now(), answer);
        }
    }

    fn lacking(&self, listed: Vec<EventIndex>) -> Vec<EventId> {
        let log = &self.world.room(self.server).log;
        self.world.events.borrow().ids(listed.into_iter().filter(|&event| !log.has(event)))
    }

    async fn ask<T>(&self, leader: Server, serve: impl FnOnce() -> T) -> Option<T> {
        let patience = self.world.timers.sync.leader_patience;
        self.world.network.request((self.server, leader), patience, async { serve() }).await
    }

    async fn list(&self, leader: Server, part: Range<usize>, step: usize) -> Option<Vec<usize>> {
        let list = || {
            let log = &self.world.room(leader).log;
            part.step_by(step).map(|position| log.at(Position::new(position))).collect()
        };
        self.ask(leader, list).await
    }

    async fn list_extremities(&self, leader: Server) -> Option<Vec<EventIndex>> {
        let list = || {
            let log = &self.world.room(leader).log;
            log.extremities.iter().map(|&position| log.at(position)).collect()
        };
        self.ask(leader, list).await
    }

    fn request_transfer(&self, leader: Server) -> bool {
        let (world, now) = (&self.world, self.world.clock.now());
        let mut sync = world.residents[self.server].sync.borrow_mut();
        let is_granted = sync.request_transfer(now, &world.network.name(leader));
        if is_granted {
            let (events, mut room) = (world.events.borrow(), world.room(self.server));
            room.with_parents(&events, |parents, room| parents.expect_backlog(now, room));
        }
        is_granted
    }

    fn note_backlog(&self, more: bool) {
        let (events, now) = (self.world.events.borrow(), self.world.clock.time());
        let mut room = self.world.room(self.server);
        room.with_parents(&events, |parents, _| parents.note_backlog(now, more));
    }

    /// Fetches events from the leader alone, and inserts them a slice of time at a time.
    /// `last_timestamp` becomes that of the last event that was new.
    async fn fetch(
        &self,
        pull: &Pull,
        leader: Server,
        ids: &[EventId],
        last_timestamp: &mut Option<i64>,
    ) -> Option<Answer> {
        let (world, name) = (&self.world, self.world.network.name(leader));
        let keeps_transfer = |events| {
            let mut sync = world.residents[self.server].sync.borrow_mut();
            !pull.has_transfer() || sync.transferred(world.clock.now(), &name, events)
        };
        let slice =
            world.timers.sync.transfer_slice.div_duration_f64(costs::BACKLOG_EVENT) as usize;
        let (wanted, mut inserted) = (world.events.borrow().indices(ids), 0);
        let (mut waited, mut result) = (Duration::ZERO, Fetched::All);
        for (number, chunk) in wanted.chunks(chunk::MAX_EVENTS).enumerate() {
            let packing = costs::PACKED_EVENT * chunk.len() as u32;
            let pack = || world.network.charge(leader, packing);
            match number % CHUNKS_IN_FLIGHT {
                0 => self.ask(leader, pack).await?,
                _ => pack(),
            };
            let before = inserted;
            let chunks_left = (wanted.len().div_ceil(chunk::MAX_EVENTS) - number) as u32;
            let patience = world.timers.sync.far_events_patience.saturating_mul(chunks_left);
            let mut rest = chunk;
            while !rest.is_empty() {
                let goes_past = waited >= patience;
                let batch = &rest[..rest.len().min(if goes_past { 1 } else { slice })];
                if pull.has_transfer() {
                    self.note_backlog(true);
                }
                let (new, obstacle) = world.insert(self.server, batch, costs::BACKLOG_EVENT);
                let newest = world.room(self.server).log.newest().filter(|_| new > 0);
                *last_timestamp =
                    newest.map(|it| world.events.borrow().get(it).timestamp).or(*last_timestamp);
                if new > 0 {
                    self.gossip.retry_waiting(self.server);
                    world.network.work(self.server, Duration::ZERO).await;
                }
                inserted += new;
                match obstacle {
                    None => rest = &rest[batch.len()..],
                    Some(obstacle) if goes_past => {
                        let far_events = &world.residents[self.server].far_events;
                        if let Obstacle::Turn(event) = obstacle
                            && !far_events.has_line_of(&world.events.borrow(), event)
                        {
                            world.ask_for_turn(self.server, event);
                        }
                        world.network.charge(self.server, costs::STATEMENT);
                        (rest, result) = (&rest[1..], Fetched::AllButFar);
                    }
                    Some(Obstacle::Turn(event)) => {
                        keeps_transfer(0);
                        world.ask_for_turn(self.server, event);
                        let began = world.clock.time();
                        let turn = world.residents[self.server].far_events.next_turn();
                        world.clock.before(began + world.timers.retry_hint, turn).await;
                        waited += world.clock.time().since(began);
                    }
                    Some(Obstacle::Parent(_)) => {
                        return Some(Answer::Fetched {
                            inserted,
                            result: Fetched::AncestorsMissing,
                        });
                    }
                }
            }
            if !keeps_transfer(inserted - before) || world.clock.time() >= pull.turn_ends() {
                return Some(Answer::Fetched { inserted, result: Fetched::Interrupted });
            }
        }
        Some(Answer::Fetched { inserted, result })
    }
}
