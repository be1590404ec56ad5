//! Moving parked events into their rooms, once what they await has come.

use std::sync::Arc;
use std::time::Duration;

use roomstate_federation::MatrixError;
use tokio::time::{sleep, timeout};

use super::Incoming;
use super::parked::Awaits;
use crate::{Delivery, Priority, Server, errors};

const EVENTS_AT_ONCE: usize = 1024;
const KEYS_AT_ONCE: usize = 5000;
/// In a storm every join brings a key. Those that come this close together share an fsync.
const BETWEEN_FLUSHES: Duration = Duration::from_millis(20);
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

impl Server {
    /// Releases every parked event that is due. Each stays parked until it is durable in its room.
    pub(crate) async fn release_parked(self: &Arc<Self>) -> Result<(), MatrixError> {
        let _alone = self.intake.releasing.lock().await;
        while let Some((source, names)) = self.parked.due(EVENTS_AT_ONCE, |it| self.has_come(it)) {
            let (server, wanted) = (self.clone(), names.clone());
            let events = errors::blocking(move || server.parked.read(&wanted)).await?;
            let events = events.into_iter().map(Incoming::Json).collect();
            let (screened, _) = self.screen(&source, Priority::Bulk, events).await?;
            let delivery = || Delivery::parked(source.clone());
            let (_, wanting) = super::insert(delivery, Priority::Bulk, screened).await?;

            let mut done: Vec<_> = names.into_iter().map(Some).collect();
            for (index, wanting) in wanting {
                if let Some(name) = done[index].take() {
                    self.parked.now_awaits(name, wanting.awaits);
                }
            }
            let (server, done) = (self.clone(), Vec::from_iter(done.into_iter().flatten()));
            errors::blocking(move || server.parked.remove(&done)).await?;
        }
        Ok(())
    }

    /// Whether some parked event only has yet to be released.
    pub(crate) fn has_parked_due(&self) -> bool {
        self.parked.due(1, |awaits| self.has_come(awaits)).is_some()
    }

    fn has_come(&self, awaits: &Awaits) -> bool {
        match awaits {
            Awaits::Key(server, key_id) => self.keyring().keys().get(server, key_id).is_some(),
            Awaits::Room(room_id) => self.rooms.get(room_id).is_some(),
        }
    }

    /// Releases parked events whenever that may have become possible.
    pub(crate) async fn keep_releasing(self: Arc<Self>) {
        let mut learnt = self.keyring().learnt();
        loop {
            if let Err(error) = self.release_parked().await {
                tracing::warn!(%error, "cannot release parked events yet");
                sleep(FIRST_PAUSE).await;
                continue;
            }
            tokio::select! {
                // What an event awaits can arrive between its screening and its parking.
                () = self.parked.bell.notified() => {}
                _ = learnt.changed() => {
                    self.records().flush().await;
                    sleep(BETWEEN_FLUSHES).await;
                }
            }
        }
    }

    /// Seeks the keys that parked events await, less and less often while nothing new is parked.
    pub(crate) async fn keep_seeking_keys(self: Arc<Self>) {
        let mut pause = FIRST_PAUSE;
        loop {
            let wanted = self.parked.wanted_keys(KEYS_AT_ONCE);
            if !wanted.is_empty() {
                self.keyring().obtain(wanted, None).await;
                sleep(FIRST_PAUSE).await;
            }
            pause = match timeout(pause, self.parked.key_bell.notified()).await {
                Ok(()) => FIRST_PAUSE,
                Err(_) => LONGEST_PAUSE.min(pause * 2),
            };
        }
    }
}
