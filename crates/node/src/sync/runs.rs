//! Which start of each replica its answers have come from.
//!
//! A copy may move from one replica to another that we have asked already, and then leave the first
//! with its disk. So a server that is catching up counts only the answers that it has asked for since
//! it last learnt of a new run, or of a change in who is in sync.

use std::collections::HashMap;

use parking_lot::Mutex;
use roomstate_event::ServerName;
use tokio::sync::watch;

pub(crate) struct Runs {
    /// A random number for this start of our own.
    pub own: u32,
    known: Mutex<HashMap<ServerName, u32>>,
    excused: Mutex<Option<ServerName>>,
    /// Changes with each run that is new to us.
    news: watch::Sender<()>,
}

impl Runs {
    pub fn new() -> Self {
        Self {
            own: rand::random(),
            known: Mutex::default(),
            excused: Mutex::default(),
            news: watch::Sender::new(()),
        }
    }

    /// Notes the run that a replica has named in an answer.
    pub fn note(&self, replica: &ServerName, run: u32) {
        let mut known = self.known.lock();
        if known.insert(replica.clone(), run) != Some(run) {
            self.news.send_replace(());
        }
    }

    /// Notes the replica that a restart need not hear.
    pub fn excuse(&self, replica: Option<ServerName>) {
        let mut excused = self.excused.lock();
        if std::mem::replace(&mut *excused, replica) != *excused {
            self.news.send_replace(());
        }
    }

    /// Whether a restart need not hear this replica.
    pub fn excuses(&self, replica: &ServerName) -> bool {
        self.excused.lock().as_ref() == Some(replica)
    }

    /// The run that a replica has last named.
    pub fn of(&self, replica: &ServerName) -> Option<u32> {
        self.known.lock().get(replica).copied()
    }

    /// Changes whenever a replica names a run that is new to us, or another one is excused.
    pub fn watch(&self) -> watch::Receiver<()> {
        self.news.subscribe()
    }
}
