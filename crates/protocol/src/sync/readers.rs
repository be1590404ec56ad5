//! Who may read a whole history from here just now.
//!
//! Every newcomer knows the popular servers. Turning most of them away sends them to the idle ones.

use std::collections::BTreeMap;
use std::net::IpAddr;

use roomstate_event::ServerName;

use crate::admission::Sender;
use crate::budget::{Account, NAMES_PER_ADDRESS};
use crate::{Now, Time, Timers};

const MAX_READERS: usize = 8;
const MAX_WAITING: usize = 4096;

/// The servers that read old history from here, and those that wait to.
#[derive(Default)]
pub struct Readers {
    places: BTreeMap<ServerName, Asker>,
    /// One for each address, so that no supply of names goes before an honest server.
    waiting: BTreeMap<Account, Asker>,
}

#[derive(Clone, Copy)]
struct Asker {
    /// When it got its place, or was first turned away.
    since: Time,
    asked_at: Time,
    address: Option<IpAddr>,
}

impl Readers {
    /// Whether a server has a place, or gets one. A witness that `is_in_demand` has only one.
    /// Server names cost nothing, so one address gets only a few.
    pub fn admit(
        &mut self,
        now: Now,
        reader: &Sender,
        is_in_demand: bool,
        timers: &Timers,
    ) -> bool {
        let (name, address) = (reader.name.as_str(), reader.address);
        let (most, new) = (
            if is_in_demand { 1 } else { MAX_READERS },
            Asker { since: now.time, asked_at: now.time, address },
        );
        while self.places.len() > most {
            remove_least(&mut self.places, |it| it.since);
        }
        if let Some(place) = self.places.get_mut(name) {
            place.asked_at = now.time;
            return true;
        }
        self.places.retain(|_, place| now.since(place.asked_at) < timers.sync.reader_silence);
        let neighbours =
            self.places.values().filter(|it| address.is_some() && it.address == address);
        if neighbours.count() >= NAMES_PER_ADDRESS as usize {
            return false;
        }
        let account = Account::scarcest(reader);
        let waiter = self.waiting.entry(account.clone()).or_insert(new);
        waiter.asked_at = now.time;
        if !self.is_due(now, &account, most, timers) {
            if self.waiting.len() > MAX_WAITING {
                remove_least(&mut self.waiting, |it| it.asked_at);
            }
            return false;
        }
        if self.places.len() == most {
            remove_least(&mut self.places, |it| it.since);
        }
        self.waiting.remove(&account);
        self.places.insert(name.into(), new);
        true
    }

    /// Whether there is a place for a waiter. Those that have waited long go in order, and may also
    /// take the place of a reader that has stayed as long.
    fn is_due(&self, now: Now, account: &Account, most: usize, timers: &Timers) -> bool {
        let is_overdue = |it: &Asker| it.asked_at.since(it.since) >= timers.sync.reader_wait;
        let is_still_there = |it: &Asker| now.since(it.asked_at) < timers.sync.reader_wait;
        let waiter = &self.waiting[account];
        let ahead = self.waiting.values().filter(|it| it.since < waiter.since);
        let ahead = ahead.filter(|it| is_overdue(it) && is_still_there(it)).count();
        let has_stayed =
            |it: &&Asker| is_overdue(waiter) && now.since(it.since) >= timers.sync.reader_wait;
        ahead < most - self.places.len() + self.places.values().filter(has_stayed).count()
    }
}

fn remove_least<K: Clone + Ord>(askers: &mut BTreeMap<K, Asker>, time_of: fn(&Asker) -> Time) {
    let least = askers.iter().min_by_key(|(_, asker)| time_of(asker));
    least.map(|(key, _)| key.clone()).map(|key| askers.remove(&key));
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn admit(readers: &mut Readers, name: impl ToString, is_in_demand: bool, second: u64) -> bool {
        let now = Now::default() + Duration::from_secs(second);
        readers.admit(now, &name.to_string().into(), is_in_demand, &Timers::DEFAULT)
    }

    #[test]
    fn a_place_is_kept_by_using_it() {
        let readers = &mut Readers::default();
        assert!((0..MAX_READERS).all(|reader| admit(readers, reader, false, 0)));
        assert!(!admit(readers, "late", false, 5));
        assert!((1..MAX_READERS).all(|reader| admit(readers, reader, false, 5)));
        assert!(admit(readers, "late", false, 10));
        assert!(!admit(readers, 0, false, 10));
    }

    #[test]
    fn many_names_at_one_address_leave_places_for_others() {
        let readers = &mut Readers::default();
        let is_let_in = |name: &usize| {
            let reader =
                Sender { name: name.to_string().into(), address: Some([10, 0, 0, 1].into()) };
            readers.admit(Now::default(), &reader, false, &Timers::DEFAULT)
        };
        assert_eq!((0..1000).filter(is_let_in).count(), 2);
        assert!(admit(readers, "other", false, 0));
    }

    #[test]
    fn a_witness_in_demand_keeps_one_reader() {
        let readers = &mut Readers::default();
        let admitted = |is_in_demand| {
            (0..MAX_READERS).filter(|it| admit(readers, it, is_in_demand, 0)).count()
        };
        assert_eq!([false, true, false].map(admitted), [MAX_READERS, 1, MAX_READERS]);
    }

    #[test]
    fn names_that_take_turns_leave_another_reader_a_whole_stay_at_a_witness_in_demand() {
        let readers = &mut Readers::default();
        let mut is_let_in = |second: u64| {
            let now = Now::default() + Duration::from_secs(second);
            // One name reads all the time, and in each second another has waited long enough.
            for name in [100, (second % 70) as u8] {
                let address = Some([10, 0, 0, name % 2].into());
                let hostile = Sender { name: name.to_string().into(), address };
                readers.admit(now, &hostile, true, &Timers::DEFAULT);
            }
            second > 0 && admit(readers, "honest", true, second)
        };
        let first = (0..200).find(|&second| is_let_in(second)).unwrap();
        assert!((first + 1..first + 60).all(is_let_in));
    }

    #[test]
    fn readers_that_never_finish_cannot_keep_another_out() {
        let readers = &mut Readers::default();
        let mut is_let_in = |second| {
            (0..MAX_READERS).for_each(|squatter| _ = admit(readers, squatter, false, second));
            admit(readers, "late", false, second)
        };
        assert!((0..60).all(|second| !is_let_in(second)));
        assert!((60..120).all(is_let_in));
    }
}
