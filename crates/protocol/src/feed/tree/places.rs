//! The children of a lead or a relay: their places, and what they wish for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;

use roomstate_certificate::marks::MAX_BASES;
use roomstate_event::ServerName;

use super::wire::{Batch, MAX_NAMES, Reply, Report};
use super::{Action, Child, Outbox, StreamId};
use crate::Time;
use crate::feed::updates::Wishes;
use crate::timers::rounds::RoundTimers;

/// The weight of the witness that one address wants most.
const FULL_WEIGHT: u64 = 1000;
/// How many batches are kept for new children.
const MAX_RECENT: usize = 64;

#[derive(Default)]
pub(super) struct Places {
    /// Those whose bases are taken first come first.
    places: Vec<Place>,
    /// The last second's batches, each with the time at which it came.
    recent: VecDeque<(Time, Arc<Batch>)>,
    /// Whether some wish has changed since [`Self::gather`].
    pub has_changed: bool,
}

struct Place {
    stream: StreamId,
    child: Child,
    report: Report,
    reported_at: Time,
}

impl Places {
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn followers(&self) -> u32 {
        self.places.iter().fold(0, |sum, it| sum.saturating_add(it.report.followers))
    }

    /// When a recent batch first came.
    pub fn arrival_of(&self, number: u64) -> Option<Time> {
        self.recent.iter().rev().find(|it| it.1.number == number).map(|it| it.0)
    }

    /// Gives a child a place and the recent batches, or refers it to those that have one.
    pub fn admit(
        &mut self,
        (stream, child, report): (StreamId, Child, Report),
        (depth, most): (u8, usize),
        out: &mut Outbox,
    ) {
        // A server needs one stream. It asks again when it has given up on the old connection.
        let earlier = self.places.iter().find(|it| it.child.name == child.name);
        let is_full = earlier.is_none() && self.places.len() >= most;
        let displaced = if is_full { self.place_to_take(child.address) } else { earlier };
        match displaced.map(|it| it.stream) {
            Some(displaced) => {
                self.remove(displaced);
                out.push(Action::Close(displaced));
            }
            None if is_full => {
                let relays = self.places.iter().take(MAX_NAMES).map(|it| it.child.name.clone());
                return out.push(Action::Reply(stream, Reply::Referred(relays.collect())));
            }
            None => {}
        }
        out.push(Action::Reply(stream, Reply::Granted { depth }));
        for (_, batch) in &self.recent {
            out.push(Action::Send(vec![stream], batch.clone()));
        }
        self.places.push(Place { stream, child, report, reported_at: out.now });
        self.has_changed = true;
    }

    /// The newest child from the address that has the most, if that leaves the shares more even.
    fn place_to_take(&self, address: IpAddr) -> Option<&Place> {
        let shares = self.shares();
        let own = shares.get(&address).copied().unwrap_or(0);
        let share = |it: &Place| shares[&it.child.address];
        self.places.iter().max_by_key(|it| (share(it), it.stream)).filter(|it| share(it) > own + 1)
    }

    fn shares(&self) -> BTreeMap<IpAddr, u64> {
        let mut shares = BTreeMap::new();
        self.places.iter().for_each(|it| *shares.entry(it.child.address).or_default() += 1);
        shares
    }

    pub fn remove(&mut self, stream: StreamId) {
        let before = self.places.len();
        self.places.retain(|it| it.stream != stream);
        self.has_changed |= self.places.len() < before;
    }

    pub fn dismiss_all(&mut self, out: &mut Outbox) {
        self.has_changed |= !self.places.is_empty();
        self.places.drain(..).for_each(|it| out.push(Action::Close(it.stream)));
    }

    /// A child that has vanished would keep its place, and be given as a relay, until its connection has failed.
    pub fn drop_silent(&mut self, timers: &RoundTimers, out: &mut Outbox) {
        let now = out.now;
        for place in self.places.extract_if(.., |it| now.since(it.reported_at) >= timers.lease) {
            self.has_changed = true;
            out.push(Action::Close(place.stream));
        }
    }

    pub fn take_report(&mut self, now: Time, name: &ServerName, report: Report) {
        if let Some(place) = self.places.iter_mut().find(|it| it.child.name == *name) {
            self.has_changed |= place.report != report;
            (place.report, place.reported_at) = (report, now);
        }
    }

    /// Sends a batch to all children. A wish ends with the first round that meets it, and its child goes to the back.
    pub fn pass_on(&mut self, batch: &Arc<Batch>, timers: &RoundTimers, out: &mut Outbox) {
        if !self.places.is_empty() {
            out.push(Action::Send(self.places.iter().map(|it| it.stream).collect(), batch.clone()));
        }
        let is_old = |it: &(Time, _)| out.now.since(it.0) > timers.silence;
        while self.recent.len() >= MAX_RECENT || self.recent.front().is_some_and(is_old) {
            self.recent.pop_front();
        }
        self.recent.push_back((out.now, batch.clone()));
        for round in batch.rounds() {
            let is_served = |place: &mut Place| {
                let (before, bases) = (place.report.bases.len(), &mut place.report.bases);
                bases.retain(|it| !round.question.bases.contains(&it.heads));
                bases.len() < before
            };
            let served = Vec::from_iter(self.places.extract_if(.., is_served));
            self.has_changed |= !served.is_empty();
            self.places.extend(served);
        }
    }

    /// The wishes of the children and our `own`, as one feeder's. Each address has one vote and one turn.
    pub fn gather(&mut self, own: Option<&Wishes>) -> Wishes {
        self.has_changed = false;
        let (shares, mut weights) = (self.shares(), BTreeMap::<&ServerName, u64>::new());
        let votes = self.places.iter().map(|it| (&it.report.witnesses, shares[&it.child.address]));
        for (witnesses, share) in own.map(|it| (&it.witnesses, 1)).into_iter().chain(votes) {
            let most = u64::from(witnesses.values().copied().max().unwrap_or(0).max(1));
            for (name, count) in witnesses {
                *weights.entry(name).or_default() += FULL_WEIGHT * u64::from(*count) / most / share;
            }
        }
        let mut weights = Vec::from_iter(weights);
        weights.sort_by_key(|it| Reverse(it.1));
        let witnesses = weights.into_iter().take(MAX_NAMES);
        let witnesses = witnesses.map(|(name, weight)| (name.clone(), weight.max(1) as u32));

        let mut turns = Vec::new();
        let own = own.iter().flat_map(|it| it.bases.iter().enumerate());
        turns.extend(own.map(|(index, base)| (index as u64, base)));
        let mut earlier = BTreeMap::<IpAddr, u64>::new();
        for Place { child, report, .. } in &self.places {
            let (earlier, share) =
                (earlier.entry(child.address).or_default(), shares[&child.address]);
            turns
                .extend((0..).zip(&report.bases).map(|(index, it)| (*earlier + index * share, it)));
            *earlier += u64::from(!report.bases.is_empty());
        }
        turns.sort_by_key(|it| it.0);
        let mut seen = BTreeSet::new();
        let bases = turns.into_iter().map(|it| it.1).filter(|it| seen.insert(*it));
        Wishes { witnesses: witnesses.collect(), bases: bases.take(MAX_BASES).cloned().collect() }
    }
}

/// The witnesses, the most wanted first.
pub(super) fn ranking(witnesses: &BTreeMap<ServerName, u32>) -> Vec<&ServerName> {
    let mut names = Vec::from_iter(witnesses.keys());
    names.sort_by_key(|it| Reverse(witnesses[*it]));
    names
}
