//! Which replicas are asked to save the copies for one acknowledgement, and when.

use std::collections::VecDeque;

use roomstate_event::ServerName;

use super::Replica;
use crate::{Now, Time, Timers};

/// The placing of one batch of copies. It asks the best replicas, and one more whenever one of
/// those refuses or is slow.
pub struct Placement<'a> {
    timers: &'a Timers,
    /// The best first.
    untried: VecDeque<Replica>,
    asked: Vec<Replica>,
    required: usize,
    copies: usize,
    /// Where there is another machine, a copy on this one is no answer to losing this one.
    needs_other_machine: bool,
    hedge_at: Option<Time>,
    actions: VecDeque<PlacementAction>,
}

/// What has happened to a [`Placement`].
#[derive(Clone, Debug)]
pub enum PlacementInput {
    /// The events are durable on this replica.
    Saved(ServerName),
    /// This replica has refused, or cannot be reached.
    Failed(ServerName),
    /// The time of [`Placement::poll_timeout`] has come.
    Timeout,
}

/// What a [`Placement`] wants done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PlacementAction {
    /// Ask this replica to save the events.
    Ask(ServerName),
    /// Acknowledge the events, with this many copies.
    Acknowledge(usize),
    /// Refuse the events with a retry hint, since too few replicas are left to ask.
    Refuse,
}

impl<'a> Placement<'a> {
    /// Begins to place `copies` copies. A server without replicas requires none.
    pub fn new(now: Now, mut replicas: Vec<Replica>, copies: usize, timers: &'a Timers) -> Self {
        replicas
            .sort_by_key(|it| (it.is_failing(now, timers), !it.is_on_other_machine, it.round_trip));
        let required = if replicas.is_empty() { 0 } else { copies };
        let mut placement = Self {
            timers,
            needs_other_machine: required > 0 && replicas.iter().any(|it| it.is_on_other_machine),
            untried: replicas.into(),
            asked: Vec::new(),
            required,
            copies: 0,
            hedge_at: None,
            actions: VecDeque::new(),
        };
        placement.advance(now, required);
        placement
    }

    /// Takes in what has happened.
    pub fn handle(&mut self, now: Now, input: PlacementInput) {
        let more = match input {
            PlacementInput::Saved(name) => {
                let Some(replica) = self.take_asked(&name) else { return };
                self.copies += 1;
                self.needs_other_machine &= !replica.is_on_other_machine;
                0
            }
            PlacementInput::Failed(name) => usize::from(self.take_asked(&name).is_some()),
            PlacementInput::Timeout => usize::from(self.hedge_at.is_some_and(|at| at <= now.time)),
        };
        self.advance(now, more);
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<PlacementAction> {
        self.actions.pop_front()
    }

    /// When the next replica is to be asked, if those that were asked stay silent.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.hedge_at.filter(|_| !self.untried.is_empty())
    }

    fn take_asked(&mut self, name: &ServerName) -> Option<Replica> {
        let index = self.asked.iter().position(|replica| replica.name == *name)?;
        Some(self.asked.swap_remove(index))
    }

    fn advance(&mut self, now: Now, more: usize) {
        if self.copies >= self.required && !self.needs_other_machine {
            return self.actions.push_back(PlacementAction::Acknowledge(self.copies));
        }
        if self.needs_other_machine && self.copies + 1 >= self.required {
            self.untried.retain(|replica| replica.is_on_other_machine);
        }
        let more = more.max(self.asked.is_empty().into()).min(self.untried.len());
        for replica in self.untried.drain(..more) {
            self.hedge_at = Some(now.time + replica.patience(self.timers));
            self.actions.push_back(PlacementAction::Ask(replica.name.clone()));
            self.asked.push(replica);
        }
        if self.asked.is_empty() {
            self.actions.push_back(PlacementAction::Refuse);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::PlacementAction::*;
    use super::PlacementInput::*;
    use super::*;

    /// Replicas with one-letter names. Those in capitals are on other machines.
    fn placement(names: &str, copies: usize) -> Placement<'static> {
        let replica = |name: char| {
            Replica::new(name.to_string().into(), name.is_uppercase(), &Timers::DEFAULT)
        };
        Placement::new(
            Now::default(),
            names.chars().map(replica).collect(),
            copies,
            &Timers::DEFAULT,
        )
    }

    fn after(placement: &mut Placement, input: PlacementInput) -> Vec<PlacementAction> {
        let time = match input {
            Timeout => placement.poll_timeout().unwrap(),
            _ => Time::ZERO,
        };
        placement.handle(Now { time, unix_ms: 0 }, input);
        actions(placement)
    }

    fn actions(placement: &mut Placement) -> Vec<PlacementAction> {
        std::iter::from_fn(|| placement.poll_action()).collect()
    }

    #[test]
    fn without_replicas_or_without_copies_it_says_zero() {
        assert_eq!(actions(&mut placement("", 1)), [Acknowledge(0)]);
        assert_eq!(actions(&mut placement("AB", 0)), [Acknowledge(0)]);
    }

    #[test]
    fn a_slow_or_refusing_replica_is_replaced_and_each_counts_once() {
        let mut placement = placement("ABCD", 2);
        assert_eq!(actions(&mut placement), [Ask("A".into()), Ask("B".into())]);
        assert_eq!(after(&mut placement, Saved("A".into())), []);
        assert_eq!(after(&mut placement, Saved("A".into())), []);
        assert_eq!(after(&mut placement, Saved("stranger".into())), []);
        assert_eq!(after(&mut placement, Timeout), [Ask("C".into())]);
        assert_eq!(after(&mut placement, Failed("C".into())), [Ask("D".into())]);
        assert_eq!(placement.poll_timeout(), None);
        assert_eq!(after(&mut placement, Saved("B".into())), [Acknowledge(2)]);
    }

    #[test]
    fn too_few_replicas_are_never_enough() {
        let mut placement = placement("A", 2);
        assert_eq!(actions(&mut placement), [Ask("A".into())]);
        assert_eq!(after(&mut placement, Saved("A".into())), [Refuse]);
    }

    #[test]
    fn a_copy_on_this_machine_does_not_stand_in_for_one_on_another() {
        let mut placement = placement("aB", 1);
        assert_eq!(actions(&mut placement), [Ask("B".into())]);
        assert_eq!(after(&mut placement, Failed("B".into())), [Refuse]);
    }

    #[test]
    fn the_last_copy_is_not_asked_of_this_machine_while_no_other_has_one() {
        let mut placement = placement("abcD", 2);
        assert_eq!(actions(&mut placement), [Ask("D".into()), Ask("a".into())]);
        assert!(placement.poll_timeout().is_some());
        assert_eq!(after(&mut placement, Saved("a".into())), []);
        assert_eq!(placement.poll_timeout(), None);
        assert_eq!(after(&mut placement, Failed("D".into())), [Refuse]);
    }

    #[test]
    fn the_quickest_replica_is_asked_first_unless_it_has_just_failed() {
        let (timers, ms) = (&Timers::DEFAULT, std::time::Duration::from_millis);
        let [mut far, mut near] =
            ["far", "near"].map(|name| Replica::new(name.into(), true, timers));
        for _ in 0..40 {
            far.answered(ms(200));
            near.answered(ms(10));
        }
        let first_asked = |near: &Replica, now: Now| {
            let mut placement = Placement::new(now, vec![far.clone(), near.clone()], 1, timers);
            (actions(&mut placement), placement.poll_timeout().unwrap().since(now.time))
        };
        let (asked, patience) = first_asked(&near, Now::default());
        assert_eq!(asked, [Ask("near".into())]);
        assert!(patience.abs_diff(2 * ms(10) + timers.replicas.copy_hedge) < ms(1), "{patience:?}");
        near.failed(Now::default());
        assert_eq!(first_asked(&near, Now::default() + ms(1)).0, [Ask("far".into())]);
        let later = Now::default() + timers.replicas.replica_failure_memory;
        assert_eq!(first_asked(&near, later).0, [Ask("near".into())]);
    }
}
