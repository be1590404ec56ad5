//! How much processor time the connections of one address may take.
//!
//! Handshakes, decryption, parsing and signature checks all come before anybody knows a caller's
//! name, and refusing a request costs as much again. So an address that has used too much is not
//! refused. Its connections are left alone for a while, and TCP makes it wait.

use std::collections::HashMap;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::ready;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::ClientAddress;

/// An address may use this much of its future share at once.
const BURST: Duration = Duration::from_secs(5);
/// A pause is this much longer than it need be, so that waking up is not itself most of the work.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);

/// The accounts of all addresses. Clones share them.
#[derive(Clone)]
pub(crate) struct Pacer {
    cpu_percent: u32,
    accounts: Arc<Mutex<Accounts>>,
}

#[derive(Default)]
struct Accounts {
    /// By when each address's time so far will have been paid off.
    paid_off_at: HashMap<IpAddr, Instant>,
    /// The number of accounts at which those that are paid off are next forgotten.
    tidy_at: usize,
}

/// Runs the streams of one HTTP/2 connection at the pace of its address.
#[derive(Clone)]
pub(crate) struct PacedExecutor(pub Pacer, pub ClientAddress);

impl Pacer {
    /// Each address gets this share of one core. 0 is no limit.
    pub fn new(cpu_percent: u32) -> Self {
        Self { cpu_percent, accounts: Arc::default() }
    }

    /// Runs a future, and pauses it while its address has used too much.
    pub async fn run<T>(&self, address: ClientAddress, future: impl Future<Output = T>) -> T {
        let (mut future, mut pause) = (pin!(future), None::<Pin<Box<Sleep>>>);
        poll_fn(|context| {
            // After a pause the future has one turn in any case, so that all of an address's get on.
            pause = pause.take().or_else(|| Some(Box::pin(sleep_until(self.resumes_at(address)?))));
            if let Some(sleep) = &mut pause {
                ready!(sleep.as_mut().poll(context));
                pause = None;
            }
            let (began, polled) = (std::time::Instant::now(), future.as_mut().poll(context));
            self.charge(address, began.elapsed());
            polled
        })
        .await
    }

    /// The end of the address's pause, if it has used too much.
    pub fn resumes_at(&self, address: ClientAddress) -> Option<Instant> {
        let address = address.0?;
        let paid_off_at = *self.accounts.lock().paid_off_at.get(&address)?;
        (paid_off_at > Instant::now() + BURST).then(|| paid_off_at - BURST + SHORTEST_PAUSE)
    }

    pub fn charge(&self, address: ClientAddress, time: Duration) {
        let Some((address, debt)) = address.0.zip((time * 100).checked_div(self.cpu_percent))
        else {
            return;
        };
        let (now, accounts) = (Instant::now(), &mut *self.accounts.lock());
        let paid_off_at = accounts.paid_off_at.entry(address).or_insert(now);
        *paid_off_at = now.max(*paid_off_at) + debt;
        if accounts.paid_off_at.len() > accounts.tidy_at {
            accounts.paid_off_at.retain(|_, paid_off_at| *paid_off_at > now);
            accounts.tidy_at = 2 * accounts.paid_off_at.len() + 64;
        }
    }
}

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for PacedExecutor {
    fn execute(&self, future: F) {
        let Self(pacer, address) = self.clone();
        tokio::spawn(async move { drop(pacer.run(address, future).await) });
    }
}
