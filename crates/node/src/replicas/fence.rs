//! Keeping out the copies that a replica has sent before its last start.
//!
//! Such a copy may still be on its way when its sender has lost its disk and refilled. The sender
//! would then find no trace of the event, and make a second one for the client's retry. So each copy
//! carries a *ticket* from its receiver, which changes when either of the two starts. A running sender
//! is told the new ticket and tries again, and one that has stopped cannot.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, Ordering};

use roomstate_event::ServerName;
use tokio::sync::{RwLock, RwLockReadGuard};

/// The tickets that we have given to the replicas, and theirs for us.
pub(super) struct Fence {
    given: HashMap<ServerName, RwLock<Given>>,
    received: HashMap<ServerName, AtomicU32>,
}

pub(super) struct Given {
    ticket: u32,
    /// The run that the replica has last named.
    term: Option<u32>,
}

/// While this is held, the replica's next ticket has to wait.
pub(super) type Pass<'a> = RwLockReadGuard<'a, Given>;

impl Fence {
    /// The `run` is a random number for this start.
    pub fn new(run: u32, replicas: Vec<ServerName>) -> Self {
        let first = || RwLock::new(Given { ticket: run, term: None });
        Self {
            given: replicas.iter().map(|name| (name.clone(), first())).collect(),
            received: replicas.into_iter().map(|name| (name, AtomicU32::new(0))).collect(),
        }
    }

    /// The ticket that a replica has last given us.
    pub fn ticket_from(&self, replica: &ServerName) -> u32 {
        self.received.get(replica).map_or(0, |it| it.load(Ordering::Acquire))
    }

    pub fn receive(&self, replica: &ServerName, ticket: u32) {
        self.received.get(replica).inspect(|it| it.store(ticket, Ordering::Release));
    }

    /// The ticket for a replica that names this run. Any other run than the last gets a new one.
    pub async fn ticket_for(&self, replica: &ServerName, term: u32) -> Option<u32> {
        let lock = self.given.get(replica)?;
        if lock.read().await.term != Some(term) {
            let mut given = lock.write().await;
            if given.term.replace(term) != Some(term) {
                given.ticket = given.ticket.wrapping_add(1);
            }
        }
        Some(lock.read().await.ticket)
    }

    /// Lets a replica's copies in, or else gives its present ticket. Earlier versions show none.
    pub async fn enter(
        &self,
        replica: &ServerName,
        ticket: Option<u32>,
    ) -> Result<Option<Pass<'_>>, u32> {
        let Some((lock, ticket)) = self.given.get(replica).zip(ticket) else { return Ok(None) };
        let given = lock.read().await;
        if given.ticket == ticket { Ok(Some(given)) } else { Err(given.ticket) }
    }
}
