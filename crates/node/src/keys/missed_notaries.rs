//! Finding out when a room's notaries are in reach again, although no key is wanted of them.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use futures::{StreamExt, stream};
use roomstate_event::ServerName;
use roomstate_protocol::{Backoff, Timers};

use super::{KeyStore, MissingKey, RoomKeys};

const ASKED_AT_ONCE: usize = 8;

impl KeyStore {
    /// Asks each such notary again and again, once for all of its rooms.
    pub(super) async fn keep_asking_missed_notaries(&self) {
        let mut backoff = Backoff::new(&Timers::DEFAULT.keys.key_search);
        loop {
            if self.rooms_without_notary().is_empty() {
                self.0.notaries_missed.notified().await;
                backoff.reset();
            }
            let pause = backoff.fail(&mut rand::rng());
            tokio::time::sleep(pause).await;
            let rooms = self.rooms_without_notary().into_iter();
            let notaries = BTreeSet::from_iter(rooms.flat_map(|it| it.notary_names()));
            stream::iter(notaries)
                .for_each_concurrent(ASKED_AT_ONCE, |it| self.ask_again(it))
                .await;
        }
    }

    async fn ask_again(&self, notary: ServerName) {
        let own =
            MissingKey::from((self.own_key().server().into(), self.own_key().key_id().into()));
        if self.keyring().ask_notary(&notary, &[own]).await.is_some() {
            let rooms = self.rooms_without_notary().into_iter();
            let reached = rooms.filter(|it| it.notary_keys().knows(&notary));
            for room in reached.filter_map(|it| it.shared) {
                room.is_out_of_reach.store(false, Ordering::Relaxed);
            }
        }
    }

    fn rooms_without_notary(&self) -> Vec<RoomKeys> {
        self.rooms(None).into_iter().filter(RoomKeys::has_no_notary_in_reach).collect()
    }
}
