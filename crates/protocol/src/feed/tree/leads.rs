//! Which leads a feeder follows. It keeps one that works, and leaves that only when another has proved to work.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use roomstate_event::ServerName;

use super::branch::Branch;
use super::wire::{MAX_NAMES, Standing};
use super::{Action, Fault, Outbox, StreamId};
use crate::timers::rounds::RoundTimers;
use crate::{Backoff, Time};

/// How many leads are tried at once while none runs.
const MAX_LEADS: usize = 3;
/// How many are remembered that have been left.
const MAX_SHUNNED: usize = 128;
/// The most that a feeder's patience is stretched.
const MAX_STRETCH: usize = 3;

pub(super) struct Leads {
    own: ServerName,
    usual_timers: RoundTimers,
    /// Those are stretched while one lead after another seems to fail. Each change of lead adds to an overload.
    pub timers: RoundTimers,
    /// When the last leads were left that had run, and then fell silent.
    slow_at: VecDeque<Time>,
    /// The oldest first.
    pub followed: Vec<Followed>,
    shunned: BTreeMap<ServerName, Shunned>,
    /// What the last lead that worked has said of itself.
    pub last_standing: Standing,
    trial_at: Time,
    trials: Backoff,
}

pub(super) struct Followed {
    pub name: ServerName,
    /// There is none if the lead is this server.
    pub branch: Option<Branch>,
    pub standing: Standing,
    /// When we began to follow it. That moves once to its first reply, and once to its first batch.
    pub began: Time,
    pub has_replied: bool,
    /// When a round of its was last sent to be examined.
    pub examined_at: Option<Time>,
    /// When its first and its last round were found usable.
    pub usable: Option<(Time, Time)>,
    /// Whether our members have got its rounds, and none has served them yet.
    pub has_yet_to_serve: bool,
    pub complaint: Option<(Fault, Time)>,
}

struct Shunned {
    until: Time,
    backoff: Backoff,
}

/// How far a lead can be relied on. Each step includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    /// No batch comes. This server counts so as long as nobody else follows it.
    Silent,
    /// Its batches come.
    Running,
    /// We have no complaint.
    Unblamed,
    /// Its rounds can be used.
    Good,
    /// They have been for so long that a complaint would have come.
    Proven,
}

impl Followed {
    pub fn health(&self, now: Time, timers: &RoundTimers) -> Health {
        let Some(branch) = &self.branch else {
            return if self.standing.followers > 0 { Health::Proven } else { Health::Silent };
        };
        let usable = self.usable.filter(|(_, last)| now.since(*last) < timers.idle);
        match usable {
            _ if branch.heard_at.is_none_or(|at| now.since(at) >= timers.silence) => Health::Silent,
            _ if self.complaint.is_some() => Health::Running,
            None if now.since(self.began) >= timers.idle => Health::Running,
            None => Health::Unblamed,
            Some((first, _)) if now.since(first) < timers.silence => Health::Good,
            Some(_) if self.has_yet_to_serve => Health::Good,
            Some(_) => Health::Proven,
        }
    }

    pub fn has_parent(&self, stream: StreamId) -> bool {
        self.branch.as_ref().is_some_and(|it| it.has_parent(stream))
    }

    fn size(&self) -> impl Ord {
        (self.standing.followers, Reverse(&self.name))
    }

    /// How long nothing has come from another server.
    fn silent_for(&self, now: Time) -> Option<Duration> {
        Some(now.since(self.branch.as_ref()?.heard_at.unwrap_or(self.began)))
    }
}

impl Leads {
    pub fn new(own: ServerName, timers: RoundTimers) -> Self {
        let (slow_at, followed, shunned, last_standing, trial_at) = Default::default();
        let trials = Backoff::new(&timers.trial);
        let usual_timers = timers.clone();
        Self {
            own,
            usual_timers,
            timers,
            slow_at,
            followed,
            shunned,
            last_standing,
            trial_at,
            trials,
        }
    }

    pub fn get(&mut self, name: &ServerName) -> Option<&mut Followed> {
        self.followed.iter_mut().find(|it| it.name == *name)
    }

    pub fn branches(&mut self) -> impl Iterator<Item = &mut Branch> {
        self.followed.iter_mut().filter_map(|it| it.branch.as_mut())
    }

    /// The first lead that is at least so healthy.
    pub fn first(&self, now: Time, health: Health) -> Option<&Followed> {
        self.followed.iter().find(|it| it.health(now, &self.timers) >= health)
    }

    /// The one lead whose rounds our members get. Each change costs them a wish.
    pub fn active(&self, now: Time) -> Option<&Followed> {
        let mut healths = [Health::Unblamed, Health::Running, Health::Silent].into_iter();
        healths.find_map(|it| self.first(now, it))
    }

    /// The leads that a witness should not send us to.
    pub fn avoided(&self, now: Time) -> Vec<ServerName> {
        let shunned = self.shunned.iter().filter(|it| now < it.1.until).map(|it| it.0);
        self.followed.iter().map(|it| &it.name).chain(shunned).take(MAX_NAMES).cloned().collect()
    }

    pub fn may_follow(&self, now: Time, name: &ServerName) -> bool {
        self.shunned.get(name).is_none_or(|it| it.until <= now)
            && self.followed.iter().all(|it| it.name != *name)
    }

    pub fn follow(&mut self, now: Time, name: ServerName) {
        self.followed.push(Followed {
            branch: (name != self.own).then(|| Branch::new(name.clone(), &self.timers)),
            name,
            standing: Standing::default(),
            began: now,
            has_replied: false,
            examined_at: None,
            usable: None,
            has_yet_to_serve: false,
            complaint: None,
        });
    }

    /// Leaves a lead. We keep away from another server for a while, and for longer after each fault.
    pub fn leave(&mut self, name: &ServerName, why: Fault, out: &mut Outbox) {
        let has_run = self.get(name).and_then(|it| it.branch.as_ref()?.heard_at).is_some();
        if has_run && why == Fault::Silent {
            self.slow_at.truncate(MAX_STRETCH - 1);
            self.slow_at.push_front(out.now);
        }
        self.keep_only(|it| it.name != *name, out);
        if *name == self.own {
            return;
        }
        out.push(Action::Left(name.clone(), why));
        self.shunned.retain(|_, it| out.now.since(it.until) < *self.timers.shunned.end());
        if self.shunned.len() >= MAX_SHUNNED {
            let first = self.shunned.iter().min_by_key(|it| it.1.until).map(|it| it.0.clone());
            first.into_iter().for_each(|it| _ = self.shunned.remove(&it));
        }
        let new = || Shunned { until: Time::ZERO, backoff: Backoff::new(&self.timers.shunned) };
        let shunned = self.shunned.entry(name.clone()).or_insert_with(new);
        shunned.until = out.now
            + match why {
                Fault::Smaller => *self.timers.shunned.start(),
                _ => shunned.backoff.fail(&mut out.random),
            };
    }

    /// Leaves the leads that are not wanted, and blames none.
    pub fn keep_only(&mut self, is_wanted: impl Fn(&Followed) -> bool, out: &mut Outbox) {
        let unwanted = self.followed.extract_if(.., |it| !is_wanted(it));
        unwanted.filter_map(|it| it.branch).for_each(|mut it| it.close(out));
    }

    /// Leaves and tries leads. The `candidates` are our members' witnesses, the most wanted first.
    pub fn review(&mut self, candidates: &[ServerName], out: &mut Outbox) {
        let now = out.now;
        self.slow_at.retain(|at| now.since(*at) < self.timers.slowness);
        self.timers = self.usual_timers.stretched(self.slow_at.len().max(1) as u32);
        for lead in &mut self.followed {
            lead.complaint.take_if(|it| now.since(it.1) >= self.timers.complaint);
        }
        while let Some((name, why)) = self.to_leave(now) {
            self.leave(&name, why, out);
        }
        let proven = self.first(now, Health::Proven).map(|it| &it.standing);
        if let Some(standing) = proven.filter(|it| **it != self.last_standing) {
            self.last_standing = standing.clone();
        }
        if let Some(name) = self.next_to_try(candidates, out) {
            self.follow(now, name);
        }
    }

    fn to_leave(&self, now: Time) -> Option<(ServerName, Fault)> {
        let health = |lead: &Followed| lead.health(now, &self.timers);
        let proven = self.followed.iter().enumerate().filter(|it| health(it.1) == Health::Proven);
        let best = proven.max_by_key(|it| it.1.size()).map(|it| it.0);
        let first_running = self.followed.iter().position(|it| health(it) >= Health::Running);
        let is_full = self.followed.len() >= MAX_LEADS;
        let patience = if is_full { self.timers.ignored } else { self.timers.lease };
        self.followed.iter().enumerate().find_map(|(index, lead)| {
            let is_replaced = best.is_some_and(|best| index < best);
            let is_trial = first_running.is_some_and(|it| it < index);
            let why = match (health(lead), lead.silent_for(now)) {
                (Health::Silent, Some(span)) if is_replaced || span >= patience => Fault::Silent,
                // Our own rounds only bridge the search. If all feeders kept to theirs, no witness could lead.
                (Health::Silent, None) if first_running.is_some() => Fault::Smaller,
                (Health::Silent, None) if now.since(lead.began) >= self.timers.ignored => {
                    Fault::Smaller
                }
                (Health::Running, _) if is_replaced || is_trial => {
                    lead.complaint.map_or(Fault::Unusable, |it| it.0)
                }
                (Health::Proven, _) if best != Some(index) => Fault::Smaller,
                (Health::Unblamed | Health::Good, _)
                    if is_replaced && lead.size() < self.followed[best?].size() =>
                {
                    Fault::Smaller
                }
                (Health::Good, _) if is_trial && now.since(lead.began) >= 2 * self.timers.idle => {
                    Fault::Unusable
                }
                _ => return None,
            };
            Some((lead.name.clone(), why))
        })
    }

    fn next_to_try(&mut self, candidates: &[ServerName], out: &mut Outbox) -> Option<ServerName> {
        let (now, timers) = (out.now, &self.timers);
        if let Some(lead) = self.first(now, Health::Unblamed) {
            let rival = lead.standing.rival.as_ref().filter(|_| self.followed.len() == 1)?;
            return self.may_follow(now, rival).then(|| rival.clone());
        }
        let is_running = self.first(now, Health::Running).is_some();
        let is_awaited = |it: &Followed| {
            it.health(now, timers) == Health::Silent
                && it.silent_for(now).is_some_and(|it| it < timers.silence)
        };
        if is_running && now < self.trial_at
            || self.followed.len() >= MAX_LEADS
            || self.followed.iter().any(is_awaited)
        {
            return None;
        }
        // A lead that has failed us makes nobody a lead whom our members do not name.
        let is_known = |it: &&ServerName| **it == self.own || candidates.contains(it);
        let successors = self.last_standing.successors.iter().filter(is_known);
        let mut names = successors.chain(candidates.iter().filter(|it| **it != self.own));
        let name = names.find(|it| self.may_follow(now, it))?.clone();
        if name == self.own {
            // Once is enough: the next one is tried at once, and sends us back if others follow us.
            self.last_standing.successors.retain(|it| *it != name);
        }
        if is_running {
            if now.since(self.trial_at) > *timers.trial.end() {
                self.trials.reset();
            }
            self.trial_at = now + self.trials.fail(&mut out.random);
        }
        Some(name)
    }
}
