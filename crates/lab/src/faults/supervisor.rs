//! Restarts the servers that end by themselves, as a service manager would.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::sleep;

use super::clients::Clients;
use crate::testbed::{Machine, Testbed};

const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

pub struct Supervisor {
    pub machines: Vec<Arc<dyn Machine>>,
    clients: Arc<Clients>,
    testbed: Arc<dyn Testbed>,
    /// Whoever does something to a machine holds its turn meanwhile.
    turns: Vec<Mutex<Turn>>,
}

/// The right to do something to a machine.
#[derive(Default)]
pub struct Turn {
    /// Whether the server has a reason to stop by itself.
    pub disk_is_bad: bool,
}

impl Supervisor {
    pub fn new(
        clients: &Arc<Clients>,
        testbed: &Arc<dyn Testbed>,
        machines: Vec<Arc<dyn Machine>>,
    ) -> Arc<Self> {
        let turns = machines.iter().map(|_| Mutex::default()).collect();
        Arc::new(Self { machines, clients: clients.clone(), testbed: testbed.clone(), turns })
    }

    /// Supervises for as long as `story` lasts, and then adds the servers' panics to the record.
    pub async fn during<T>(&self, story: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome = tokio::select! {
            outcome = story => outcome,
            Err(error) = self.supervise() => Err(error),
        };
        for machine in &self.machines {
            self.clients.record().crashes.extend(machine.panics()?);
        }
        outcome
    }

    /// Waits until nobody else does anything to a machine. Its server is running then.
    pub async fn take_turn(&self, server: usize) -> Result<MutexGuard<'_, Turn>> {
        let turn = self.turns[server].lock().await;
        self.revive(server, &turn).map(|()| turn)
    }

    async fn supervise(&self) -> Result<()> {
        loop {
            sleep(BETWEEN_LOOKS).await;
            for (server, turn) in self.turns.iter().enumerate() {
                if let Ok(turn) = turn.try_lock() {
                    self.revive(server, &turn)?;
                }
            }
        }
    }

    /// An end without cause goes into the record.
    fn revive(&self, server: usize, turn: &Turn) -> Result<()> {
        let machine = &self.machines[server];
        let Some(ending) = machine.ending()? else { return Ok(()) };
        self.testbed.note(&ending.description);
        if !(turn.disk_is_bad && ending.blames_disk) {
            self.clients.record().crashes.push(ending.description);
        }
        machine.kill()?;
        machine.start()
    }
}
