//! What other servers may cost us, in processor time and in bytes kept.
//!
//! A budget is a rate and never a cap. Each account holds one time, by which its costs so far will
//! have been paid off at that rate. A sender is refused while that time lies too far ahead, and
//! senders take turns in the order of their times, so one that has used nothing goes first.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::Duration;

use roomstate_event::ServerName;

use crate::Time;
use crate::admission::{Sender, Source};

/// One address has the budget of this many server names, since honest servers share machines too.
pub const NAMES_PER_ADDRESS: u32 = 2;
/// A server pays this fraction of the cost of other servers' events that it relays. An honest relay
/// must be able to pass on all that a hostile address gets in at its end, and the honest events too.
pub(crate) const RELAY_DIVISOR: u32 = 2 * NAMES_PER_ADDRESS;

/// What some work has cost.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    /// The time for which it held a thread.
    pub time: Duration,
    /// The size of the events that it stored.
    pub bytes: usize,
}

/// The rates at which one server name may cost us. Zero means no limit.
#[derive(Clone, Copy, Debug)]
pub struct Rates {
    /// Its share of one processor core, in percent.
    pub cpu_percent: u32,
    /// The bytes of events that it may have us store each second.
    pub bytes_per_second: usize,
}

/// The accounts of all senders, by name and by address.
#[derive(Debug)]
pub struct Budget {
    rates: Rates,
    burst: Duration,
    paid_off_at: HashMap<Account, Time>,
    /// The number of accounts at which those that are paid off are next forgotten.
    tidy_at: usize,
}

/// What costs are counted against.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Account {
    /// A server name, of which anybody can make more.
    Name(ServerName),
    /// An address, with all the names at it.
    Address(IpAddr),
}

impl Account {
    /// The one of a sender's accounts of which it cannot simply make more.
    pub fn scarcest(sender: &Sender) -> Self {
        sender.address.map_or_else(|| Self::Name(sender.name.clone()), Self::Address)
    }
}

impl Budget {
    /// A budget of which nobody has used anything. A `burst`'s worth of it may be used at once.
    pub fn new(rates: Rates, burst: Duration) -> Self {
        Self { rates, burst, paid_off_at: HashMap::new(), tidy_at: 0 }
    }

    /// Charges a cost to the sender's name and to its address.
    pub fn charge(&mut self, now: Time, sender: &Sender, cost: Cost) {
        let Rates { cpu_percent, bytes_per_second } = self.rates;
        let for_time = (cost.time * 100).checked_div(cpu_percent).unwrap_or_default();
        let for_bytes = Duration::try_from_secs_f64(cost.bytes as f64 / bytes_per_second as f64);
        let debt = for_time.max(for_bytes.unwrap_or_default());
        for account in accounts(sender) {
            let share = if matches!(account, Account::Name(_)) { 1 } else { NAMES_PER_ADDRESS };
            let paid_off_at = self.paid_off_at.entry(account).or_default();
            *paid_off_at = now.max(*paid_off_at) + debt / share;
        }
        if self.paid_off_at.len() > self.tidy_at {
            self.paid_off_at.retain(|_, paid_off_at| *paid_off_at > now);
            self.tidy_at = 2 * self.paid_off_at.len() + 64;
        }
    }

    /// Charges for a new event that `origin` has signed, and that a source has delivered.
    ///
    /// Gossip is charged to the origin too, so that a flood counts at every server and not only at
    /// the first. But only the deliverer's account ever holds an event up: an origin could
    /// otherwise spend its budget at one server, and so stop all that others have built on it.
    pub fn charge_event(&mut self, now: Time, source: &Source, origin: &str, cost: Cost) {
        let Some(sender) = source.sender() else { return };
        if matches!(source, Source::Pushed(_)) || sender.name == *origin {
            return self.charge(now, sender, cost);
        }
        let share =
            Cost { time: cost.time / RELAY_DIVISOR, bytes: cost.bytes / RELAY_DIVISOR as usize };
        self.charge(now, sender, share);
        // The origin has been refused nothing, so its debt would have no bound.
        if matches!(source, Source::Gossiped(_)) && self.wait(now, &origin.into()).is_none() {
            self.charge(now, &origin.into(), cost);
        }
    }

    /// The place in a queue of a job that arrived at `arrived`. The earliest goes first.
    pub fn turn(&self, arrived: Time, sender: &Sender) -> Time {
        let times = accounts(sender).filter_map(|account| self.paid_off_at.get(&account).copied());
        times.fold(arrived, Time::max)
    }

    /// How long the sender has to wait before it may cost us more, if it has to.
    pub fn wait(&self, now: Time, sender: &Sender) -> Option<Duration> {
        self.turn(now, sender).since(now).checked_sub(self.burst).filter(|wait| !wait.is_zero())
    }
}

fn accounts(sender: &Sender) -> impl Iterator<Item = Account> {
    [Account::Name(sender.name.clone())].into_iter().chain(sender.address.map(Account::Address))
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATES: Rates = Rates { cpu_percent: 10, bytes_per_second: 1000 };
    const BURST: Duration = crate::Timers::DEFAULT.admission.budget_burst;

    fn sender(name: &str, address: u8) -> Sender {
        Sender { name: name.into(), address: Some([10, 0, 0, address].into()) }
    }

    /// The number of pieces of work that greedy senders get done in an hour.
    fn done_in_an_hour(cost: Cost, sender_of: impl Fn(u32) -> Sender) -> u32 {
        let (mut budget, mut done) = (Budget::new(RATES, BURST), 0);
        for second in 0..(3600 - BURST.as_secs()) {
            let now = Time::ZERO + Duration::from_secs(second);
            while budget.wait(now, &sender_of(done)).is_none() {
                budget.charge(now, &sender_of(done), cost);
                done += 1;
            }
        }
        done
    }

    #[test]
    fn a_sender_gets_its_rate_for_ever_whatever_names_or_addresses_it_uses() {
        let time = Cost { time: Duration::from_millis(100), bytes: 0 };
        let bytes = Cost { time: Duration::ZERO, bytes: 1000 };
        for cost in [time, bytes] {
            assert_eq!(done_in_an_hour(cost, |_| sender("one", 1)), 3600);
            assert_eq!(done_in_an_hour(cost, |count| sender("one", count as u8)), 3600);
            let with_many_names = done_in_an_hour(cost, |count| sender(&count.to_string(), 1));
            assert_eq!(with_many_names, 3600 * NAMES_PER_ADDRESS - 1);
        }
    }

    #[test]
    fn an_honest_relay_keeps_up_with_a_flood_whose_origins_it_makes_pay() {
        let mut budget = Budget::new(RATES, BURST);
        let (relay, cost) = (Sender::from("relay"), Cost { time: Duration::ZERO, bytes: 1000 });
        let mut now = Time::ZERO;
        // Each second brings all that one hostile address can get in, and an honest server's share.
        for _ in 0..3600 {
            for origin in ["hostile", "hostile", "honest"] {
                assert_eq!(budget.wait(now, &relay), None);
                budget.charge_event(now, &Source::Gossiped(relay.clone()), origin, cost);
            }
            now = now + Duration::from_secs(1);
        }
        let debt = budget.turn(now, &"hostile".into()).since(now);
        assert!(debt >= BURST && debt < 2 * BURST, "{debt:?}");
        assert_eq!(budget.wait(now, &"honest".into()), None);
    }

    #[test]
    fn a_newcomer_goes_before_a_heavy_sender_but_not_for_ever() {
        let mut budget = Budget::new(RATES, BURST);
        let (heavy, newcomer) = (sender("heavy", 1), sender("new", 2));
        budget.charge(Time::ZERO, &heavy, Cost { time: Duration::from_secs(1), bytes: 0 });
        let newcomer_at =
            |seconds| budget.turn(Time::ZERO + Duration::from_secs(seconds), &newcomer);
        assert!(newcomer_at(9) < budget.turn(Time::ZERO, &heavy));
        assert!(newcomer_at(11) > budget.turn(Time::ZERO, &heavy));
    }

    #[test]
    fn accounts_that_are_paid_off_are_forgotten() {
        let mut budget = Budget::new(RATES, BURST);
        for second in 0..10_000 {
            let (now, name) = (Time::ZERO + Duration::from_secs(second), second.to_string());
            budget.charge(now, &name.into(), Cost { time: Duration::ZERO, bytes: 500 });
        }
        assert!(budget.paid_off_at.len() < 100);
    }

    #[test]
    fn a_rate_of_zero_is_no_limit() {
        let mut budget = Budget::new(Rates { cpu_percent: 0, bytes_per_second: 0 }, BURST);
        budget.charge(Time::ZERO, &sender("one", 1), Cost { time: 9 * BURST, bytes: 1 << 40 });
        assert_eq!(budget.wait(Time::ZERO, &sender("one", 1)), None);
    }
}
