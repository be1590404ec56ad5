//! When each replica is asked for its list of rooms.
//!
//! The request also hands over our [`DiskGeneration`](super::DiskGeneration), and its answer
//! returns the last one. After a wipe, only the replicas know which rooms a server held.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use roomstate_event::ServerName;

use crate::readiness::{self, Evidence, Need, Outcome};
use crate::{Backoff, Now, Random, Time, Timers};

/// Keeps a server's list of rooms, and its disk generation, up to date with all its replicas.
pub struct Inventory {
    timers: Timers,
    random: Random,
    replicas: BTreeMap<ServerName, Asking>,
    /// Why the list of rooms may be incomplete.
    need: Option<Need>,
    last_need: Need,
    excused: Option<ServerName>,
    now: Now,
    actions: VecDeque<InventoryAction>,
}

/// What has happened to an [`Inventory`].
#[derive(Clone, Debug)]
pub enum InventoryInput {
    /// A request has ended.
    Asked(ServerName, Outcome),
    /// A replica has asked about a room that we do not hold.
    UnknownRoom(ServerName),
    /// The disk has taken events, so it needs a new generation.
    DiskChanged,
    /// The list of rooms may be incomplete, for this reason. Earlier answers no longer count.
    CatchUp(Need),
    /// A replica has begun a run that is new to us. A copy may have moved from it to one that has
    /// answered already, so earlier answers no longer count. The driver has dropped the requests
    /// that were under way.
    NewRun,
    /// The replica that is [excused](super::in_sync::InSync::excused) has changed.
    Excused(Option<ServerName>),
    /// The time of [`Inventory::poll_timeout`] has come.
    Timeout,
}

/// What an [`Inventory`] wants done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum InventoryAction {
    /// Ask a replica for its rooms, hold them all, and answer with [`InventoryInput::Asked`].
    Ask {
        /// The replica.
        name: ServerName,
        /// Whether its rooms may be ones that we have lost, and not merely new to us.
        is_recovery: bool,
    },
    /// The list of rooms is complete.
    CaughtUp,
}

struct Asking {
    outcome: Option<Outcome>,
    backoff: Backoff,
    /// `None` while a request is under way.
    not_before: Option<Time>,
    regular_at: Time,
    is_urgent: bool,
    /// Whether the request that is under way began before the present need arose.
    is_outdated: bool,
}

impl Inventory {
    /// The inventory of a server that has just started, with this `need`.
    pub fn new(
        now: Now,
        need: Need,
        replicas: &[ServerName],
        timers: Timers,
        random: Random,
    ) -> Self {
        let asking = || Asking {
            outcome: None,
            backoff: Backoff::new(&timers.sync.sync_unreachable),
            not_before: Some(now.time),
            regular_at: now.time,
            is_urgent: true,
            is_outdated: false,
        };
        let replicas = replicas.iter().map(|name| (name.clone(), asking())).collect();
        let mut inventory = Self {
            timers,
            random,
            replicas,
            need: None,
            last_need: need,
            excused: None,
            now,
            actions: VecDeque::new(),
        };
        inventory.handle(now, InventoryInput::CatchUp(need));
        inventory
    }

    /// Takes in what has happened.
    pub fn handle(&mut self, now: Now, input: InventoryInput) {
        self.now = now;
        match input {
            InventoryInput::Asked(name, outcome) => self.record(&name, outcome),
            InventoryInput::UnknownRoom(name) => {
                self.replicas.entry(name).and_modify(|replica| replica.is_urgent = true);
            }
            InventoryInput::DiskChanged => {
                self.replicas.values_mut().for_each(|replica| replica.is_urgent = true);
            }
            InventoryInput::CatchUp(need) => self.start_over(need),
            InventoryInput::NewRun => {
                self.actions.clear();
                self.replicas.values_mut().for_each(|it| it.not_before = Some(now.time));
                // The list may have been complete a moment ago, without the driver having heard so.
                self.start_over(self.last_need);
            }
            InventoryInput::Excused(name) => self.excused = name,
            InventoryInput::Timeout => {}
        }
        self.check_caught_up();
        for (name, replica) in &mut self.replicas {
            if replica.due_at().is_some_and(|at| at <= now.time) {
                (replica.not_before, replica.is_urgent) = (None, false);
                let is_recovery = self.need.is_some();
                self.actions.push_back(InventoryAction::Ask { name: name.clone(), is_recovery });
            }
        }
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<InventoryAction> {
        self.actions.pop_front()
    }

    /// When to call [`handle`](Self::handle) if nothing happens.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.replicas.values().filter_map(Asking::due_at).min()
    }

    /// The replicas that have yet to hand over their rooms.
    pub fn awaited(&self) -> impl Iterator<Item = &ServerName> {
        let awaits = self.need.is_some_and(Need::awaits_replicas);
        self.outcomes().filter(move |it| awaits && !readiness::has_handed_over(it.1)).map(|it| it.0)
    }

    /// Those of the replicas that have to be heard.
    fn outcomes(&self) -> impl Iterator<Item = (&ServerName, Option<Outcome>)> {
        let excused = self.excused.as_ref().filter(|_| self.need == Some(Need::Restart));
        self.replicas
            .iter()
            .filter(move |it| Some(it.0) != excused)
            .map(|(name, it)| (name, it.outcome))
    }

    fn start_over(&mut self, need: Need) {
        (self.need, self.last_need) = (Some(need), need);
        for replica in self.replicas.values_mut() {
            (replica.outcome, replica.is_urgent) = (None, true);
            replica.is_outdated = replica.not_before.is_none();
            replica.not_before = replica.not_before.map(|_| self.now.time);
        }
    }

    fn record(&mut self, name: &ServerName, outcome: Outcome) {
        let Some(replica) = self.replicas.get_mut(name) else { return };
        let pause = if outcome.has_nothing_more() {
            replica.backoff.reset();
            self.timers.replicas.disk_generation
        } else {
            replica.is_urgent = true;
            let pause = replica.backoff.fail(&mut self.random);
            if self.need.is_some() { pause.min(self.timers.replicas.insisting) } else { pause }
        };
        replica.not_before = Some(self.now.time + pause);
        replica.regular_at = self.now.time + self.timers.replicas.room_list;
        // A replica that has handed over its list once has done so, even if it fails later.
        let has_answered = replica.outcome.is_some_and(|it| it.has_nothing_more());
        if std::mem::take(&mut replica.is_outdated) {
            replica.not_before = Some(self.now.time);
        } else if !has_answered || outcome.has_nothing_more() {
            // A replica is given its first generation once the one that it held has been examined.
            if !has_answered && outcome.has_nothing_more() {
                (replica.not_before, replica.is_urgent) = (Some(self.now.time), true);
            }
            replica.outcome = Some(outcome);
        }
    }

    fn check_caught_up(&mut self) {
        let Some(need) = self.need else { return };
        let replicas = &Vec::from_iter(self.outcomes().map(|it| it.1));
        let evidence = Evidence {
            need,
            replicas,
            earlier_replicas: replicas,
            are_replicas_unaware: false,
            doubts: Default::default(),
            residents: None,
            remotes: &[],
            witnesses: (&[], 0),
            has_more_remotes: false,
            waited: Duration::ZERO,
        };
        if readiness::is_caught_up(&evidence, &self.timers) {
            self.need = None;
            self.actions.push_back(InventoryAction::CaughtUp);
        }
    }
}

impl Asking {
    fn due_at(&self) -> Option<Time> {
        self.not_before.map(|at| if self.is_urgent { at } else { at.max(self.regular_at) })
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const ANSWER: Outcome = Outcome::UpToDate { is_whole: true };

    fn inventory(need: Need, replicas: &[&str]) -> Inventory {
        let replicas = Vec::from_iter(replicas.iter().map(|name| ServerName::from(*name)));
        Inventory::new(Now::default(), need, &replicas, Timers::DEFAULT, Random::seed_from_u64(1))
    }

    /// Answers every request for an hour or until it has caught up, which it returns.
    fn catches_up(inventory: &mut Inventory, answer: impl Fn(&str) -> Outcome) -> bool {
        let end = inventory.now.time + Duration::from_secs(3600);
        loop {
            match inventory.poll_action() {
                Some(InventoryAction::CaughtUp) => return true,
                Some(InventoryAction::Ask { name, .. }) => {
                    let outcome = answer(&name);
                    inventory.handle(inventory.now, InventoryInput::Asked(name, outcome));
                }
                None => match inventory.poll_timeout().filter(|time| *time < end) {
                    Some(time) => {
                        inventory.handle(Now { time, unix_ms: 0 }, InventoryInput::Timeout)
                    }
                    None => return false,
                },
            }
        }
    }

    #[test]
    fn only_the_operator_excuses_a_silent_replica() {
        let b_is_silent = |name: &str| if name == "b" { Outcome::Unreachable } else { ANSWER };
        for need in [Need::Restart, Need::Loss] {
            let mut inventory = inventory(need, &["a", "b"]);
            assert!(!catches_up(&mut inventory, b_is_silent));
            assert!(inventory.awaited().eq([&ServerName::from("b")]));
            assert!(catches_up(&mut inventory, |_| ANSWER));
            inventory.handle(inventory.now, InventoryInput::CatchUp(Need::AcceptedLoss));
            assert!(catches_up(&mut inventory, b_is_silent));
        }
    }

    #[test]
    fn an_answer_that_was_asked_for_before_a_loss_does_not_make_up_for_it() {
        let mut inventory = inventory(Need::Restart, &["a"]);
        let ask = Some(InventoryAction::Ask { name: "a".into(), is_recovery: true });
        assert_eq!(inventory.poll_action(), ask);
        inventory.handle(inventory.now, InventoryInput::CatchUp(Need::Loss));
        inventory.handle(inventory.now, InventoryInput::Asked("a".into(), ANSWER));
        assert_eq!([inventory.poll_action(), inventory.poll_action()], [ask, None]);
    }

    #[test]
    fn a_server_without_replicas_has_nobody_to_wait_for_and_nobody_to_make_up_a_loss() {
        assert!(catches_up(&mut inventory(Need::Restart, &[]), |_| ANSWER));
        assert!(!catches_up(&mut inventory(Need::Loss, &[]), |_| ANSWER));
    }

    #[test]
    fn a_replica_s_new_run_has_all_of_them_asked_again() {
        let mut inventory = inventory(Need::Restart, &["a", "b"]);
        let is_only =
            |one| move |name: &str| if name == one { ANSWER } else { Outcome::Unreachable };
        assert!(!catches_up(&mut inventory, is_only("a")));
        inventory.handle(inventory.now, InventoryInput::NewRun);
        assert!(!catches_up(&mut inventory, is_only("b")));
        assert!(catches_up(&mut inventory, |_| ANSWER));
    }
}
