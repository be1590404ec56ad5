//! All replicas must have the same list of replicas.
//!
//! A server that has started waits for those on its own list. A copy on any other would be missed.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use roomstate_event::ServerName;
use roomstate_store::tables::AGREED_REPLICAS;
use tokio::sync::watch;

use crate::rooms::Context;

/// Our list, and what the others have said of theirs.
pub(super) struct Agreement {
    context: Arc<Context>,
    /// The replicas, with this server among them.
    pub list: BTreeSet<ServerName>,
    /// Whether this data folder may acknowledge events.
    is_reached: watch::Sender<bool>,
    disagreeing: Mutex<BTreeSet<ServerName>>,
}

impl Agreement {
    pub fn load(context: Arc<Context>) -> Self {
        let settings = &context.settings;
        let list = BTreeSet::from_iter(settings.replicas.iter().chain([&settings.name]).cloned());
        let stored = context.records.transact(|it| it.get(AGREED_REPLICAS, b"")).ok().flatten();
        let stored = stored.and_then(|json| serde_json::from_slice(&json).ok());
        let is_reached = watch::Sender::new(list.len() == 1 || stored.as_ref() == Some(&list));
        Self { context, list, is_reached, disagreeing: Mutex::default() }
    }

    /// Whether a replica's list is ours.
    pub fn compare(&self, replica: &ServerName, theirs: &BTreeSet<ServerName>) -> bool {
        let (mut disagreeing, is_same) = (self.disagreeing.lock(), *theirs == self.list);
        if is_same {
            disagreeing.remove(replica);
        } else if disagreeing.insert(replica.clone()) {
            let ours = &self.list;
            tracing::warn!(%replica, ?ours, ?theirs, "a replica has another list of `replicas`");
        }
        is_same
    }

    pub fn disagreeing(&self) -> Vec<ServerName> {
        self.disagreeing.lock().iter().cloned().collect()
    }

    /// Records that every replica has shown our list.
    pub async fn reach(&self) {
        if !*self.is_reached.borrow() {
            let list = self.list.clone();
            let store = move |it: &mut roomstate_store::Database| {
                it.put(AGREED_REPLICAS, b"", &serde_json::to_vec(&list)?)
            };
            let _ = self.context.records.run(store).await;
        }
        self.waive();
    }

    /// Lets the folder acknowledge for this run.
    pub fn waive(&self) {
        self.is_reached.send_replace(true);
    }

    pub async fn until_reached(&self) {
        let _ = self.is_reached.subscribe().wait_for(|it| *it).await;
    }

    /// Why nothing is acknowledged, if that is for want of an agreement.
    pub fn refusal(&self) -> Option<String> {
        (!*self.is_reached.borrow()).then(|| match self.disagreeing().first() {
            Some(name) => format!("{name} does not list the same `replicas` as this server"),
            None => "some have yet to show that they list the same `replicas`".into(),
        })
    }
}
