//! Who may run a room's one large transfer, so that no event is fetched and checked twice.
//!
//! Anybody in the room can claim to be far ahead, and then stall or trickle. So the lease goes to
//! the server that has delivered fastest, and every second turn to one that has not had its chance.
//! However many names a hostile server has, it cannot take two turns in a row from a better source.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use roomstate_event::ServerName;

use crate::{Now, Time, Timers};

/// The lease, and the servers that wait for it.
#[derive(Default)]
pub(super) struct Transfers {
    lease: Option<Lease>,
    /// The servers that are far ahead, each with the time since which it has waited.
    waiting: BTreeMap<ServerName, Time>,
    last_turns: BTreeMap<ServerName, LastTransfer>,
    /// Whether the last turn was somebody's chance to show that it is faster.
    was_trial: bool,
}

struct Lease {
    holder: ServerName,
    since: Time,
    progress_at: Time,
    events: usize,
}

#[derive(Clone, Copy)]
struct LastTransfer {
    ended: Time,
    events_per_minute: u64,
}

impl Transfers {
    /// Whether `name` holds the lease or gets it. If not, it waits.
    pub fn request(&mut self, now: Now, name: &ServerName) -> bool {
        if self.lease.is_none() {
            self.grant(now, name.clone());
        } else if self.holder() != Some(name) {
            self.waiting.entry(name.clone()).or_insert(now.time);
        }
        self.holder() == Some(name)
    }

    /// Records that `name` has brought new events. False if it no longer holds the lease.
    pub fn delivered(&mut self, now: Now, name: &ServerName, events: usize) -> bool {
        // A lease that ran out while nobody else wanted it is as good as new.
        let is_holder = self.request(now, name);
        if let Some(lease) = self.lease.as_mut().filter(|_| is_holder) {
            (lease.progress_at, lease.events) = (now.time, lease.events + events);
        }
        is_holder
    }

    /// Records the end of a sync. Returns whether that has freed the lease.
    pub fn finished(&mut self, now: Now, name: &ServerName, has_more: bool) -> bool {
        if has_more {
            self.waiting.entry(name.clone()).or_insert(now.time);
        } else {
            self.waiting.remove(name);
        }
        let was_holder = self.holder() == Some(name);
        if was_holder {
            self.revoke(now);
        }
        self.lease.is_none()
    }

    /// Ends the holder's turn.
    pub fn revoke(&mut self, now: Now) {
        let Some(Lease { holder, since, events, .. }) = self.lease.take() else { return };
        let millis = now.since(since).as_millis().max(1) as u64;
        let turn =
            LastTransfer { ended: now.time, events_per_minute: events as u64 * 60_000 / millis };
        self.last_turns.insert(holder, turn);
    }

    /// Gives a free lease to the next server, and returns all that were waiting. The others are
    /// to be compared with again, since the last transfer may have brought all that they had.
    /// Among those that have had no turn, a higher `trust` goes first.
    pub fn pass_on<Trust: Ord>(
        &mut self,
        now: Now,
        timers: &Timers,
        trust: impl Fn(&ServerName) -> Trust,
    ) -> Vec<ServerName> {
        self.last_turns.retain(|_, turn| now.since(turn.ended) < timers.sync.transfer_memory);
        let waiting = std::mem::take(&mut self.waiting);
        let speed = |name| self.last_turns.get(name).map(|turn| turn.events_per_minute);
        let fastest =
            waiting.keys().filter(|name| speed(*name).is_some()).max_by_key(|name| speed(*name));
        let untried = waiting.iter().filter(|(name, _)| speed(*name).is_none());
        let untried = untried.min_by_key(|(name, since)| (Reverse(trust(name)), **since));
        let untried = untried.map(|(name, _)| name);
        let is_trial = !self.was_trial || fastest.is_none_or(|name| speed(name) == Some(0));
        let next = if is_trial { untried.or(fastest) } else { fastest }.cloned();
        if let Some(name) = next {
            self.grant(now, name);
        }
        let names = waiting.keys().cloned().collect();
        self.waiting = waiting;
        self.waiting.retain(|name, _| self.lease.as_ref().is_none_or(|it| it.holder != *name));
        names
    }

    /// Forgets the servers that are not to get the next turn.
    pub fn retain(&mut self, may_be_next: impl Fn(&ServerName) -> bool) {
        self.waiting.retain(|name, _| may_be_next(name));
    }

    pub fn is_waiting(&self, name: &ServerName) -> bool {
        self.waiting.contains_key(name)
    }

    pub fn holder(&self) -> Option<&ServerName> {
        self.lease.as_ref().map(|lease| &lease.holder)
    }

    /// When the lease runs out, if a holder may stand still for `patience`.
    pub fn expires_at(&self, patience: Duration) -> Option<Time> {
        self.lease.as_ref().map(|lease| lease.progress_at + patience)
    }

    /// Whether the holder has really brought events, which a mere claim to be ahead does not show.
    pub fn is_delivering(&self) -> bool {
        self.lease.as_ref().is_some_and(|lease| lease.events > 0)
    }

    fn grant(&mut self, now: Now, holder: ServerName) {
        self.waiting.remove(&holder);
        self.was_trial = !self.last_turns.contains_key(&holder);
        self.lease = Some(Lease { holder, since: now.time, progress_at: now.time, events: 0 });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The number of turns out of 100 that the honest server gets, when `hostile` names the
    /// competitor that claims to be ahead in each turn. Every turn takes 20 s, in which a
    /// competitor trickles.
    fn honest_turns(hostile: impl Fn(usize) -> String) -> usize {
        let (mut transfers, mut now) = (Transfers::default(), Now::default());
        let mut turns = 0;
        for turn in 0..100 {
            transfers.request(now, &hostile(turn).into());
            transfers.request(now, &"honest".into());
            let holder = transfers.holder().unwrap().clone();
            let is_honest = holder == *"honest";
            turns += usize::from(is_honest);
            now += Duration::from_secs(20);
            assert!(transfers.delivered(now, &holder, if is_honest { 100_000 } else { 10 }));
            assert!(transfers.finished(now, &holder, true));
            transfers.pass_on(now, &Timers::DEFAULT, |_| false);
        }
        turns
    }

    #[test]
    fn a_server_that_trickles_gets_few_turns() {
        assert!(honest_turns(|_| "a".into()) >= 85);
    }

    #[test]
    fn new_names_get_at_most_every_second_turn() {
        assert!(honest_turns(|turn| format!("a{turn}")) >= 49);
    }

    #[test]
    fn a_holder_that_was_replaced_must_stop() {
        let (mut transfers, now) = (Transfers::default(), Now::default());
        let [slow, next] = ["slow", "next"].map(ServerName::from);
        assert!(transfers.request(now, &slow) && !transfers.request(now, &next));
        assert!(!transfers.is_delivering());
        transfers.revoke(now);
        transfers.pass_on(now, &Timers::DEFAULT, |_| false);
        assert!(!transfers.delivered(now, &slow, 1) && transfers.delivered(now, &next, 1));
        assert!(transfers.is_delivering());
    }
}
