//! Keeping out the copies that a replica has sent before its last start.
//!
//! Such a copy may still be on its way when its sender has lost its disk and refilled. The sender
//! would then find no trace of the event, and make a second one for the client's retry. So each request
//! names a *term*, and a replica's new term ends its earlier ones.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicU32, Ordering};

use roomstate_event::ServerName;
use tokio::sync::{RwLock, RwLockReadGuard};

/// No request is on its way for so many starts.
const MAX_TERMS: usize = 16;

/// Our own term, and the replicas'.
pub(super) struct Fence {
    own: AtomicU32,
    /// The present one first.
    terms: HashMap<ServerName, RwLock<VecDeque<u32>>>,
}

/// While this is held, the replica's next term has to wait.
pub(super) type Pass<'a> = RwLockReadGuard<'a, VecDeque<u32>>;

impl Fence {
    /// The `run` is a random number for this start.
    pub fn new(run: u32, replicas: Vec<ServerName>) -> Self {
        let terms = replicas.into_iter().map(|name| (name, RwLock::default())).collect();
        Self { own: AtomicU32::new(run), terms }
    }

    pub fn own_term(&self) -> u32 {
        self.own.load(Ordering::Acquire)
    }

    /// Begins a new term, since a replica takes this one for ended. Terms have no order, so a late
    /// request from before our start can cause that, if the replica had never heard of its term.
    pub fn renew(&self, ended: u32) {
        let next = ended.wrapping_add(1);
        let _ = self.own.compare_exchange(ended, next, Ordering::AcqRel, Ordering::Acquire);
    }

    /// Lets a replica's request in, unless its term has ended.
    pub async fn enter(&self, replica: &ServerName, term: u32) -> Option<Pass<'_>> {
        let lock = self.terms.get(replica)?;
        let mut terms = lock.read().await;
        if !terms.contains(&term) {
            drop(terms);
            let mut changing = lock.write().await;
            if !changing.contains(&term) {
                changing.push_front(term);
                changing.truncate(MAX_TERMS);
            }
            terms = changing.downgrade();
        }
        (terms.front() == Some(&term)).then_some(terms)
    }
}
