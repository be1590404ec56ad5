//! Random histories of replicas that run the real [`InSync`] and [`Inventory`].
//!
//! Servers crash, links are cut, and messages are lost or come late. Disks are emptied, or put back
//! to any earlier state, mostly in secret. No event spreads unless a rule requires that.

use std::collections::BTreeSet;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::*;
use crate::readiness::{Need, Outcome};
use crate::replicas::{Inventory, InventoryAction, InventoryInput};
use crate::{Now, Random, Timers};

const SILENCE: Duration = Duration::from_secs(30);
const TICK: Duration = Duration::from_secs(11);
const FAULTS: usize = 60;
/// Enough to show each [`Omission`].
const SEEDS: u64 = 10_000;

/// A step that the driver leaves out, to show that the model would notice.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Omission {
    HandOver,
    Fence,
    AskingTheOthers,
    AwaitingTheOthersAtAReturn,
    Certainty,
}

#[derive(Clone, Default, PartialEq)]
struct Disk {
    /// One bit for each.
    events: u128,
    absence: Option<Absence>,
}

#[derive(Default)]
struct Server {
    disk: Disk,
    snapshots: Vec<Disk>,
    /// Whether its disk has gone back since it was last ready.
    is_lost: bool,
    process: Option<Process>,
}

struct Process {
    run: u32,
    in_sync: InSync,
    inventory: Inventory,
    runs: BTreeMap<usize, u32>,
    /// Goes up when the inventory drops its requests.
    attempt: u32,
    excused: Option<ServerName>,
    is_ready: bool,
    /// What had been acknowledged when it started.
    owed: u128,
    hand_over: Option<(HandOver, BTreeSet<usize>)>,
    /// The copies that each of its events has.
    copies: BTreeMap<u128, usize>,
}

/// A request, and later its answer.
struct Exchange {
    from: usize,
    to: usize,
    run: u32,
    request: Request,
    answer: Option<(u32, View, u128)>,
}

enum Request {
    Rooms { asked: Asked, attempt: u32, is_recovery: bool },
    HandOver(Asked, HandOver),
    Copy(u128, Certainty),
}

struct World {
    random: Random,
    now: Now,
    copies: usize,
    omission: Option<Omission>,
    names: Vec<ServerName>,
    servers: Vec<Server>,
    exchanges: Vec<Exchange>,
    cut: BTreeSet<(usize, usize)>,
    written: u32,
    acknowledged: u128,
    excused_restarts: usize,
}

type Verdict = Result<(), &'static str>;

impl World {
    fn new(seed: u64, size: usize, copies: usize, omission: Option<Omission>) -> Self {
        let mut world = Self {
            random: Random::seed_from_u64(seed),
            now: Now::default(),
            copies,
            omission,
            names: (0..size).map(|it| it.to_string().into()).collect(),
            servers: (0..size).map(|_| Server::default()).collect(),
            exchanges: Vec::new(),
            cut: BTreeSet::new(),
            written: 0,
            acknowledged: 0,
            excused_restarts: 0,
        };
        (0..size).for_each(|it| world.start(it, Need::Restart));
        world
    }

    fn play(&mut self) -> Verdict {
        let size = self.servers.len();
        let mut victim = 0;
        for _ in 0..FAULTS {
            let [one, other] = [(); 2].map(|()| self.random.random_range(0..size));
            victim = if self.random.random_ratio(1, 3) { other } else { victim };
            match self.random.random_range(0..10) {
                0..5 => self.cut = (0..size).flat_map(|it| [(one, it), (it, one)]).collect(),
                5 => self.cut.clear(),
                6 => _ = self.cut.remove(&(one, other)) || self.cut.insert((one, other)),
                _ => {}
            }
            match self.random.random_range(0..16) {
                0..5 => self.lose_disk(victim),
                5..8 => self.start(victim, Need::Restart),
                8 => self.servers[victim].process = None,
                _ => self.start_the_dead(),
            }
            for _ in 0..*[1, 2, 3, 9, 9].choose(&mut self.random).unwrap() {
                self.tick(true)?;
            }
        }
        self.heal()
    }

    /// Once the faults end, all are ready and all count on each other.
    fn heal(&mut self) -> Verdict {
        self.cut.clear();
        self.start_the_dead();
        (0..20).try_for_each(|_| self.tick(false))?;
        let is_well = |it: &Process| it.is_ready && it.in_sync.absence.is_none();
        let are_well = self.servers.iter().all(|it| it.process.as_ref().is_some_and(is_well));
        are_well.then_some(()).ok_or("the replicas do not recover")
    }

    fn start_the_dead(&mut self) {
        for at in 0..self.servers.len() {
            if self.servers[at].process.is_none() {
                self.start(at, Need::Restart);
            }
        }
    }

    fn start(&mut self, at: usize, need: Need) {
        let (mut others, stored) = (self.names.clone(), self.servers[at].disk.absence.clone());
        others.remove(at);
        let mut in_sync = InSync::new(self.now.time, &others, self.copies, SILENCE, stored);
        if need == Need::Loss {
            in_sync.note_loss();
        }
        let random = Random::from_rng(&mut self.random);
        self.servers[at].process = Some(Process {
            run: self.random.random(),
            in_sync,
            inventory: Inventory::new(self.now, need, &others, Timers::DEFAULT, random),
            runs: BTreeMap::new(),
            attempt: 0,
            excused: None,
            is_ready: false,
            owed: self.acknowledged,
            hand_over: None,
            copies: BTreeMap::new(),
        });
    }

    fn lose_disk(&mut self, at: usize) {
        let lost = self.servers.iter().filter(|it| it.is_lost).count();
        let server = &mut self.servers[at];
        if server.is_lost || lost < self.copies {
            let reach = *[2, 8, usize::MAX].choose(&mut self.random).unwrap();
            let old = server.snapshots.iter().rev().take(reach).choose(&mut self.random).cloned();
            server.disk = old.filter(|_| self.random.random_ratio(7, 8)).unwrap_or_default();
            server.is_lost = true;
            let is_known = self.random.random_ratio(1, 8);
            self.start(at, if is_known { Need::Loss } else { Need::Restart });
        }
    }

    fn tick(&mut self, is_rough: bool) -> Verdict {
        self.now += TICK;
        for at in 0..self.servers.len() {
            if let Some(process) = &mut self.servers[at].process {
                process.hand_over = None;
                process.inventory.handle(self.now, InventoryInput::DiskChanged);
                self.drive(at)?;
            }
        }
        let mut late = Vec::new();
        while let Some(next) = (0..self.exchanges.len()).choose(&mut self.random) {
            let exchange = self.exchanges.swap_remove(next);
            match if is_rough { self.random.random_range(0..40) } else { u32::MAX } {
                0..3 => late.push(exchange),
                3 => self.end(Exchange { answer: None, ..exchange })?,
                4 => {
                    self.exchanges.push(exchange);
                    self.write();
                }
                _ if exchange.answer.is_some() => self.end(exchange)?,
                _ => self.deliver(exchange)?,
            }
        }
        self.exchanges = late;
        self.check_copies()
    }

    /// Each acknowledged event is on all the disks that it claims, but for those that are refilling.
    fn check_copies(&self) -> Verdict {
        let mut on_more_than = vec![0; self.copies + 1];
        for server in &self.servers {
            let mut events = if server.is_lost { u128::MAX } else { server.disk.events };
            for held in &mut on_more_than {
                (*held, events) = (*held | events, *held & events);
            }
        }
        (self.acknowledged & !on_more_than[self.copies] == 0).then_some(()).ok_or("too few copies")
    }

    fn write(&mut self) {
        let from = self.random.random_range(0..self.servers.len());
        let Server { disk, process: Some(process), .. } = &mut self.servers[from] else { return };
        let Some(event) = 1u128.checked_shl(self.written) else { return };
        disk.events |= event;
        self.written += 1;
        let unfenced = (self.omission == Some(Omission::Fence)).then_some(Certainty::InTouch);
        let in_reach =
            (0..self.names.len()).filter(|to| *to != from && !self.cut.contains(&(from, *to)));
        let counting = in_reach.filter_map(|to| {
            Some((to, process.in_sync.certainty_for(self.now.time, &self.names[to]).or(unfenced)?))
        });
        for (to, certainty) in counting.choose_multiple(&mut self.random, self.copies) {
            let request = Request::Copy(event, certainty);
            self.exchanges.push(Exchange { from, to, run: process.run, request, answer: None });
        }
    }

    fn deliver(&mut self, mut exchange: Exchange) -> Verdict {
        let (Exchange { from, to, .. }, now) = (&exchange, self.now.time);
        let (sender, is_cut, to) = (&self.names[*from], self.cut.contains(&(*from, *to)), *to);
        let Server { disk, process, .. } = &mut self.servers[to];
        let Some(process) = process.as_mut().filter(|_| !is_cut) else { return self.end(exchange) };
        let view = match &exchange.request {
            Request::Rooms { asked, .. } | Request::HandOver(asked, _) => {
                Some(process.in_sync.answer(now, sender, &asked.view))
            }
            Request::Copy(event, certainty) => {
                disk.events |= event;
                let counts = |certainty| process.in_sync.counts_copy(now, sender, certainty);
                let counts = match self.omission {
                    Some(Omission::Fence) => true,
                    Some(Omission::Certainty) => counts(Certainty::InTouch),
                    _ => counts(*certainty),
                };
                counts.then(View::default)
            }
        };
        exchange.answer = view.map(|view| (process.run, view, disk.events));
        self.exchanges.extend(exchange.answer.is_some().then_some(exchange));
        self.drive(to)
    }

    /// Gives the asker its answer, or tells it that there is none.
    fn end(&mut self, Exchange { from, to, run, request, answer }: Exchange) -> Verdict {
        let (Server { disk, process, .. }, now) = (&mut self.servers[from], self.now);
        let Some(process) = process.as_mut().filter(|it| it.run == run) else { return Ok(()) };
        let name = self.names[to].clone();
        match (request, answer) {
            (Request::Rooms { attempt, .. }, _) if attempt != process.attempt => {}
            (Request::Rooms { .. }, None) => {
                process.inventory.handle(now, InventoryInput::Asked(name, Outcome::Unreachable));
            }
            (Request::Rooms { asked, is_recovery, .. }, Some((run, view, events))) => {
                process.in_sync.answered(now.time, &name, asked, run, view);
                disk.events |= if is_recovery { events } else { 0 };
                if process.runs.insert(to, run) != Some(run) && !process.is_ready {
                    process.attempt += 1;
                    process.inventory.handle(now, InventoryInput::NewRun);
                } else {
                    let outcome = Outcome::UpToDate { is_whole: true };
                    process.inventory.handle(now, InventoryInput::Asked(name, outcome));
                }
            }
            (Request::HandOver(asked, order), Some((run, view, events))) => {
                process.in_sync.answered(now.time, &name, asked, run, view);
                disk.events |= if self.omission == Some(Omission::HandOver) { 0 } else { events };
                if let Some((_, awaited)) = process.hand_over.as_mut().filter(|it| it.0 == order)
                    && awaited.remove(&to)
                    && awaited.is_empty()
                {
                    process.in_sync.handed_over(&order);
                    process.hand_over = None;
                }
            }
            (Request::HandOver(..), None) => {}
            (Request::Copy(event, _), answer) => {
                let copies = process.copies.entry(event).or_default();
                *copies += usize::from(answer.is_some());
                self.acknowledged |= if *copies == self.copies { event } else { 0 };
            }
        }
        self.drive(from)
    }

    /// Stores what a server's machines have decided, and carries it out.
    fn drive(&mut self, from: usize) -> Verdict {
        let Server { disk, snapshots, is_lost, process } = &mut self.servers[from];
        let Some(process) = process else { return Ok(()) };
        let (in_sync, run, now) = (&mut process.in_sync, process.run, self.now);
        if self.omission == Some(Omission::AwaitingTheOthersAtAReturn) {
            in_sync.absence.take_if(|it| it.stage == Stage::Returning);
        }
        disk.absence = in_sync.to_store();
        if snapshots.last() != Some(disk) {
            snapshots.push(disk.clone());
        }
        let excused = match self.omission {
            Some(Omission::AskingTheOthers) => {
                disk.absence.as_ref().filter(|it| it.stage == Stage::Out).map(|it| &it.replica)
            }
            _ => in_sync.excused(),
        };
        if excused != process.excused.as_ref() {
            process.excused = excused.cloned();
            process.inventory.handle(now, InventoryInput::Excused(excused.cloned()));
        }
        let index = |name: &ServerName| self.names.iter().position(|it| it == name).unwrap();
        let mut send =
            |to, request| self.exchanges.push(Exchange { from, to, run, request, answer: None });
        if let Some(order) = in_sync.hand_over()
            && process.hand_over.as_ref().is_none_or(|it| it.0 != order)
        {
            let awaited = BTreeSet::from_iter(order.from.iter().map(index));
            awaited
                .iter()
                .for_each(|to| send(*to, Request::HandOver(in_sync.ask(now.time), order.clone())));
            process.hand_over = Some((order, awaited));
        }
        while let Some(action) = process.inventory.poll_action() {
            if let InventoryAction::Ask { name, is_recovery } = action {
                let (asked, attempt) = (in_sync.ask(now.time), process.attempt);
                send(index(&name), Request::Rooms { asked, attempt, is_recovery });
            } else if process.owed & !disk.events == 0 {
                (process.is_ready, *is_lost) = (true, false);
                in_sync.note_ready();
                self.excused_restarts += usize::from(process.excused.is_some());
            } else {
                return Err("a server is ready without an acknowledged event");
            }
        }
        Ok(())
    }
}

#[test]
fn no_acknowledged_event_is_less_safe_than_its_copies_say() {
    for (size, copies, seeds) in [(3, 1, SEEDS), (4, 1, 1000), (4, 2, 1000), (3, 2, 1000)] {
        let mut excused_restarts = 0;
        for seed in 0..seeds {
            let mut world = World::new(seed, size, copies, None);
            assert_eq!(world.play(), Ok(()), "seed {seed}, {size} servers, {copies} copies");
            excused_restarts += world.excused_restarts;
        }
        println!("{size} servers, {copies} copies: {excused_restarts} restarts without a replica");
        assert_eq!(excused_restarts > 0, size > copies + 1);
    }
}

#[test]
fn the_model_loses_an_event_if_any_step_is_left_out() {
    use Omission::*;
    for omission in [HandOver, Fence, AskingTheOthers, AwaitingTheOthersAtAReturn, Certainty] {
        let failure = |seed| Some((seed, World::new(seed, 3, 1, Some(omission)).play().err()?));
        let found = (0..SEEDS).find_map(failure);
        println!("{omission:?}: {found:?}");
        assert!(found.is_some(), "{omission:?}");
    }
}
