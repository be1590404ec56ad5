//! A notary's signature on our own key, which the client staples to its requests.
//!
//! It travels on with our first event. Without it, every resident has to fetch our key for itself.

use std::time::Duration;

use futures::future::{FutureExt, select_all};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::notary::QUERY_PATH;
use super::{KeyDocument, Keyring};
use crate::now_ms;

const LIFETIME: Duration = Duration::from_secs(6 * 3600);
/// Between tries we rest as long as we have been trying, within these bounds. So a notary that is
/// swamped, and lets its callers time out, is soon left in peace.
const PAUSE: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(60)];

#[derive(Default)]
pub(super) struct Stapling {
    is_done: watch::Sender<bool>,
    hurry: Notify,
}

impl Keyring {
    /// Keeps our key stapled. It runs for as long as it is polled, unless there are no notaries.
    pub async fn keep_stapled(self) {
        // Others' stapled keys are of use only with the keys of whichever notary signed them.
        for notary in self.notaries().filter(|notary| !self.keys().knows(notary)) {
            let (keyring, notary) = (self.clone(), notary.to_owned());
            tokio::spawn(async move { keyring.get_acquainted(&notary).await });
        }
        while self.notaries().next().is_some() {
            // Each at its own pace, so that one which is out of reach holds up no other.
            let asking = self.notaries().map(|notary| self.get_notarised_by(notary).boxed());
            let (document, ..) = select_all(asking).await;
            self.0.client.staple(&document);
            self.0.stapling.is_done.send_replace(true);
            sleep(LIFETIME).await;
        }
    }

    /// Waits until our key is stapled, and has the notaries asked again at once if it is not.
    pub async fn until_stapled(&self) {
        let Stapling { is_done, hurry } = &self.0.stapling;
        if self.notaries().next().is_some() && !*is_done.borrow() {
            hurry.notify_waiters();
            let _ = is_done.subscribe().wait_for(|is_done| *is_done).await;
        }
    }

    async fn get_notarised_by(&self, notary: &str) -> KeyDocument {
        let (key_id, began) = (self.0.client.signing_key().key_id(), Instant::now());
        loop {
            self.ask(notary, QUERY_PATH, &[(self.own_name().into(), key_id.into())]).await;
            let lasting = now_ms() + LIFETIME.as_millis() as i64;
            let fits = |it: &KeyDocument| it.key(key_id).is_some() && it.valid_until_ms() > lasting;
            if let Some(document) = self.notarised(self.own_name()).into_iter().find(fits) {
                return document;
            }
            let pause = began.elapsed().clamp(PAUSE[0], PAUSE[1]);
            let pause = pause.mul_f64(rand::random_range(0.5..1.0));
            let _ = timeout(pause, self.0.stapling.hurry.notified()).await;
        }
    }
}
