//! The bounded queue in front of a room.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::IpAddr;

use crate::admission::Sender;
use crate::budget::Budget;
use crate::{Time, Timers};
use roomstate_event::ServerName;

/// Every so often the oldest job goes first whatever its priority, so that none starves.
const TURNS_BETWEEN_OLDEST: u64 = 16;
const BACKLOG_LANE: usize = 2;
const BULK_LANE: usize = 3;
/// One remote server or address may fill this fraction of the queue.
const SHARE_DIVISOR: usize = 4;

/// The join rate is high if this many jobs of joins arrive within `ParentTimers::high_join_rate`. Most joins
/// have one job.
const HIGH_JOIN_RATE_JOBS: usize = 20;

/// What kind of work a job is. Each kind has its own bound in a room's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// Someone is waiting to be let into the room.
    Join,
    /// New events, and questions with short answers. They take turns with joins.
    Live,
    /// What members and Matrix servers are sent of new events. It takes many times as long as taking
    /// those events in, and each round covers all that came meanwhile, so it can wait for joins.
    Feed,
    /// The events that a heal or a restart has left a resident to catch up on.
    Backlog,
    /// Transfers of a whole state or history.
    Bulk,
}

/// What decides a job's place in the queue.
pub struct Ticket {
    /// The kind of work.
    pub priority: Priority,
    /// How much the job counts against the queue's limit.
    pub weight: usize,
    /// The remote server that the job is for.
    pub sender: Option<Sender>,
    /// When the job was queued.
    pub arrived: Time,
}

/// Joins and live jobs share the first lane. Within a lane, jobs go in the order of their arrival,
/// except that a sender's jobs count as arriving only when its costs so far are paid off.
pub struct Queue<T> {
    timers: &'static Timers,
    /// By turn, and then by number. A turn may have become later since it was worked out.
    lanes: [BTreeMap<(Time, u64), (Ticket, T)>; 4],
    weights: HashMap<(Priority, Holder), usize>,
    /// When the last few jobs of joins arrived, the newest first.
    join_arrivals: VecDeque<Time>,
    pushed: u64,
    popped: u64,
    /// Since when no job of a backlog has run.
    live_since: Option<Time>,
    last_bulk: Option<Time>,
}

/// Whom a job's weight counts against.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Holder {
    ThisServer,
    AllRemoteServers,
    Address(IpAddr),
    Name(ServerName),
}

impl<T> Queue<T> {
    /// An empty queue.
    pub fn new(timers: &'static Timers) -> Self {
        let (lanes, weights, join_arrivals) = Default::default();
        Self {
            timers,
            lanes,
            weights,
            join_arrivals,
            pushed: 0,
            popped: 0,
            live_since: None,
            last_bulk: None,
        }
    }

    /// Frees the memory that earlier jobs have left behind.
    pub fn shrink(&mut self) {
        self.lanes.iter_mut().filter(|lane| lane.is_empty()).for_each(BTreeMap::clear);
        self.weights.shrink_to_fit();
    }

    /// Whether nothing waits, but joins come so fast that some soon will.
    pub fn awaits_many_joins(&self, now: Time) -> bool {
        let oldest = self.join_arrivals.get(HIGH_JOIN_RATE_JOBS - 1);
        self.lanes.iter().all(BTreeMap::is_empty)
            && oldest.is_some_and(|&at| now.since(at) < self.timers.parents.high_join_rate)
    }

    /// Whether another job of this sender should be refused. Remote servers cannot fill the queue
    /// for our own users, and those that have filled it cannot keep out one that has nothing in it.
    pub fn is_full(&self, priority: Priority, sender: Option<&Sender>, limit: usize) -> bool {
        let weight = |holder| self.weights.get(&(priority, holder)).copied().unwrap_or(0);
        let Some(sender) = sender else { return weight(Holder::ThisServer) >= limit };
        match (weight(holder_of(sender)), weight(Holder::AllRemoteServers)) {
            (0, together) => together >= 2 * limit,
            (own, together) => own >= limit / SHARE_DIVISOR || together >= limit,
        }
    }

    /// Adds a job, whether or not the queue [is full](Self::is_full).
    pub fn push(&mut self, ticket: Ticket, job: T) {
        for holder in holders(&ticket) {
            *self.weights.entry((ticket.priority, holder)).or_default() += ticket.weight;
        }
        if ticket.priority == Priority::Join {
            self.join_arrivals.truncate(HIGH_JOIN_RATE_JOBS - 1);
            self.join_arrivals.push_front(ticket.arrived);
        }
        let lane = (ticket.priority as usize).saturating_sub(1);
        self.lanes[lane].insert((ticket.arrived, self.pushed), (ticket, job));
        self.pushed += 1;
    }

    /// Takes the job whose turn it is.
    pub fn pop(&mut self, now: Time, budget: &Budget) -> Option<T> {
        let lane = self.next_lane(now, budget)?;
        self.take(now, lane)
    }

    /// Whether it is the turn of a join or a live job.
    pub fn is_short_next(&mut self, now: Time, budget: &Budget) -> bool {
        self.next_lane(now, budget) == Some(0)
    }

    fn next_lane(&mut self, now: Time, budget: &Budget) -> Option<usize> {
        for lane in &mut self.lanes {
            while let Some(first) = lane.first_entry()
                && let (Ticket { sender: Some(sender), arrived, .. }, _) = first.get()
                && let (turn, (listed, number)) = (budget.turn(*arrived, sender), *first.key())
                && turn > listed
            {
                let entry = first.remove();
                lane.insert((turn, number), entry);
            }
        }
        if !self.lanes[BACKLOG_LANE].is_empty() && self.has_live_turn_ended(now) {
            return Some(BACKLOG_LANE);
        }
        let lanes = self.lanes.iter().enumerate();
        let mut fronts = lanes.filter_map(|(index, lane)| Some((lane.keys().next()?, index)));
        let oldest_first = (self.popped + 1).is_multiple_of(TURNS_BETWEEN_OLDEST);
        let first = fronts.next()?;
        let bulk_rests =
            self.last_bulk.is_some_and(|at| now.since(at) < self.timers.sync.bulk_turn);
        let others = fronts.filter(|&(_, lane)| oldest_first && !(lane == BULK_LANE && bulk_rests));
        Some(others.fold(first, Ord::min).1)
    }

    fn has_live_turn_ended(&self, now: Time) -> bool {
        self.live_since.is_some_and(|since| now.since(since) >= self.timers.sync.live_turn)
    }

    /// A remote server's job that waits behind our own pull, and gets what live jobs have left of their turn.
    ///
    /// A pull's leader is in debt for the events that we take from it. In a heal it pulls from us too,
    /// and by its debt it would get nothing until our pull had ended.
    fn upload_behind_pull(&self, now: Time) -> Option<(Time, u64)> {
        let jobs = self.lanes[BACKLOG_LANE].iter();
        let (place, (key, _)) = jobs.enumerate().find(|(_, (_, job))| job.0.sender.is_some())?;
        (place > 0 && !self.has_live_turn_ended(now)).then_some(*key)
    }

    fn take(&mut self, now: Time, lane: usize) -> Option<T> {
        let upload = (lane == BACKLOG_LANE).then(|| self.upload_behind_pull(now)).flatten();
        let is_live = lane != BACKLOG_LANE || upload.is_some();
        self.live_since = is_live.then(|| self.live_since.unwrap_or(now));
        self.last_bulk = if lane == BULK_LANE { Some(now) } else { self.last_bulk };
        let next = upload.or_else(|| self.lanes[lane].keys().next().copied())?;
        let (ticket, job) = self.lanes[lane].remove(&next)?;
        for key in holders(&ticket).map(|holder| (ticket.priority, holder)) {
            let left = self.weights.remove(&key).unwrap_or(0).saturating_sub(ticket.weight);
            self.weights.extend((left > 0).then_some((key, left)));
        }
        self.popped += 1;
        Some(job)
    }
}

fn holder_of(sender: &Sender) -> Holder {
    sender.address.map_or_else(|| Holder::Name(sender.name.clone()), Holder::Address)
}

fn holders(ticket: &Ticket) -> impl Iterator<Item = Holder> + use<> {
    let own = ticket.sender.as_ref().map(holder_of);
    let all = if own.is_some() { Holder::AllRemoteServers } else { Holder::ThisServer };
    own.into_iter().chain([all])
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use crate::budget::{Cost, Rates};

    use super::*;

    fn budget() -> Budget {
        Budget::new(
            Rates { cpu_percent: 20, bytes_per_second: 0 },
            Timers::DEFAULT.admission.budget_burst,
        )
    }

    fn ticket(priority: Priority, sender: Option<&str>) -> Ticket {
        Ticket { priority, weight: 1, sender: sender.map(Sender::from), arrived: Time::ZERO }
    }

    #[test]
    fn only_a_high_rate_of_joins_is_worth_waiting_for() {
        let (jobs, within) = (HIGH_JOIN_RATE_JOBS, Timers::DEFAULT.parents.high_join_rate);
        let mut queue = Queue::new(&Timers::DEFAULT);
        for (priority, count, awaits) in [
            (Priority::Live, jobs, false),
            (Priority::Join, jobs - 1, false),
            (Priority::Join, 1, true),
        ] {
            (0..count).for_each(|_| queue.push(ticket(priority, None), ()));
            assert!(!queue.awaits_many_joins(Time::ZERO));
            while queue.pop(Time::ZERO, &budget()).is_some() {}
            assert_eq!(queue.awaits_many_joins(Time::ZERO), awaits);
        }
        assert!(!queue.awaits_many_joins(Time::ZERO + within));
    }

    #[test]
    fn short_jobs_go_first_but_bulk_is_not_starved() {
        let (mut queue, budget) = (Queue::new(&Timers::DEFAULT), budget());
        queue.push(ticket(Priority::Bulk, None), "bulk");
        queue.push(ticket(Priority::Backlog, None), "backlog");
        (0..100).for_each(|_| queue.push(ticket(Priority::Join, None), "join"));
        let order: Vec<_> = std::iter::from_fn(|| queue.pop(Time::ZERO, &budget)).collect();
        let place = |name| order.iter().position(|job| *job == name);
        assert_eq!((place("join"), place("bulk"), place("backlog")), (Some(0), Some(15), Some(31)));
        assert_eq!((order.len(), queue.weights.len()), (102, 0));
    }

    #[test]
    fn many_short_jobs_do_not_give_bulk_more_turns() {
        let (mut queue, budget, mut now) = (Queue::new(&Timers::DEFAULT), budget(), Time::ZERO);
        (0..100).for_each(|_| queue.push(ticket(Priority::Bulk, None), "bulk"));
        (0..1000).for_each(|_| queue.push(ticket(Priority::Live, None), "live"));
        let order = [(); 1000].map(|()| {
            now = now + Timers::DEFAULT.sync.bulk_turn / 400;
            queue.pop(now, &budget).unwrap()
        });
        assert_eq!(order.iter().filter(|job| **job == "bulk").count(), 3);
    }

    #[test]
    fn a_backlog_and_slow_live_jobs_take_turns() {
        let (mut queue, budget, mut now) = (Queue::new(&Timers::DEFAULT), budget(), Time::ZERO);
        for _ in 0..4 {
            queue.push(ticket(Priority::Live, None), "live");
            queue.push(ticket(Priority::Backlog, None), "backlog");
        }
        let order = [(); 6].map(|()| {
            now = now + Timers::DEFAULT.sync.live_turn / 2;
            queue.pop(now, &budget).unwrap()
        });
        assert_eq!(order, ["live", "live", "backlog", "live", "live", "backlog"]);
    }

    #[test]
    fn a_leader_in_debt_is_served_amid_our_pull_but_only_within_the_live_turn() {
        let (mut queue, mut budget, mut now) = (Queue::new(&Timers::DEFAULT), budget(), Time::ZERO);
        budget.charge(now, &"leader".into(), Cost { time: Duration::from_secs(1), bytes: 0 });
        for _ in 0..10 {
            queue.push(ticket(Priority::Backlog, None), "pull");
            queue.push(ticket(Priority::Backlog, Some("leader")), "upload");
        }
        (0..3).for_each(|_| queue.push(ticket(Priority::Live, None), "live"));
        let order = [(); 9].map(|()| {
            now = now + Timers::DEFAULT.sync.live_turn / 2;
            queue.pop(now, &budget).unwrap()
        });
        assert_eq!(order.join(" "), "live live pull live upload pull upload upload pull");
    }

    #[test]
    fn a_flood_that_is_queued_already_falls_behind_as_soon_as_it_has_cost_something() {
        let (mut queue, mut budget) = (Queue::new(&Timers::DEFAULT), budget());
        (0..100).for_each(|_| queue.push(ticket(Priority::Join, Some("flood")), "flood"));
        queue.push(ticket(Priority::Join, Some("newcomer")), "newcomer");
        queue.push(ticket(Priority::Live, None), "user");
        assert_eq!(queue.pop(Time::ZERO, &budget), Some("flood"));
        let cost = Cost { time: Duration::from_millis(1), bytes: 0 };
        budget.charge(Time::ZERO, &"flood".into(), cost);
        assert_eq!(
            [(); 3].map(|()| queue.pop(Time::ZERO, &budget).unwrap()),
            ["newcomer", "user", "flood"]
        );
    }

    #[test]
    fn remote_servers_fill_the_queue_only_for_themselves() {
        let mut queue = Queue::new(&Timers::DEFAULT);
        let is_full = |queue: &Queue<()>, name: Option<&str>| {
            queue.is_full(Priority::Live, name.map(Sender::from).as_ref(), 100)
        };
        for name in ["a", "b", "c", "d", "e"] {
            while !is_full(&queue, Some(name)) {
                queue.push(ticket(Priority::Live, Some(name)), ());
            }
        }
        assert_eq!(queue.lanes[0].len(), 101);
        assert!(!is_full(&queue, None) && !is_full(&queue, Some("newcomer")));
    }
}
