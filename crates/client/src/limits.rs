//! How often a user or an address may do something.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roomstate_federation::{ClientAddress, MatrixError, now};
use roomstate_node::{ClientApiSettings, errors};
use roomstate_protocol::admission::Sender;
use roomstate_protocol::budget::{Budget, Cost, Rates};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Ten seconds' worth of logins or of sends may come at once.
const BURST: Duration = Duration::from_secs(10);
/// A user may read this many times as often as send.
const READS_PER_SEND: u32 = 5;
/// At the default rate, the members of the largest room can be listed three times at once.
const STATE_BURST: Duration = Duration::from_secs(400);
const PAGE_BURST: Duration = Duration::from_secs(60);
/// An event in a page costs a resident about as much as this many entries.
const ENTRIES_PER_PAGED_EVENT: u32 = 5;
/// So many of the largest syncs may wait to be read, and at least a GiB.
const UNREAD_SYNCS: usize = 32;
/// After the first wrong guesses, one is allowed in this time.
const GUESS_INTERVAL: Duration = Duration::from_secs(6);
const FREE_GUESSES_FROM_AN_ADDRESS: u32 = 10;
/// More than one address may make, so that it takes several to keep a user from logging in.
const FREE_GUESSES_AT_A_SECRET: u32 = 30;

pub(crate) struct Limits {
    /// Whatever writes, by user.
    pub sends: Limit,
    /// Whatever reads a room, and each sync that gives whole states, by user.
    pub reads: Limit,
    /// What a member fetches for lists of entries, for the states in syncs, and for pages, by user. Residents
    /// give all its users one budget, and each of these keeps one user to a part of that.
    pub fetched_lists: Limit,
    pub fetched_states: Limit,
    pub fetched_pages: Limit,
    /// Logins and registrations, by address.
    pub logins: Limit,
    /// Questions that go to other servers, by address.
    pub queries: Limit,
    /// The syncs with a token that have given whole states all the same, by user.
    pub renewed_syncs: Limit,
    /// The MiB of syncs that have yet to be read.
    unread_mib: Arc<Semaphore>,
    guesses_from: Limit,
    guesses_at: Limit,
}

/// A rate for each of many names.
pub(crate) struct Limit {
    interval: Duration,
    budget: Mutex<Budget>,
    refusal: &'static str,
}

impl Limits {
    pub fn new(settings: &ClientApiSettings) -> Self {
        let per_second =
            |rate: u32, refusal| Limit::new(Duration::from_secs(1) / rate, BURST, refusal);
        let guesses = |free: u32| {
            Limit::new(GUESS_INTERVAL, (free - 1) * GUESS_INTERVAL, "too many wrong guesses")
        };
        let fetched = |entries: u32, burst| {
            let interval = entries * Duration::from_secs(1) / settings.fetched_per_second;
            Limit::new(interval, burst, "you are reading too much that other servers must supply")
        };
        Self {
            fetched_lists: fetched(1, STATE_BURST),
            fetched_states: fetched(1, STATE_BURST),
            fetched_pages: fetched(ENTRIES_PER_PAGED_EVENT, PAGE_BURST),
            sends: per_second(settings.sends_per_second, "you are sending too fast"),
            reads: per_second(
                settings.sends_per_second.saturating_mul(READS_PER_SEND),
                "you are reading too fast",
            ),
            logins: per_second(settings.logins_per_second, "too many logins from your address"),
            queries: per_second(settings.sends_per_second, "too many questions for other servers"),
            renewed_syncs: per_second(
                settings.sends_per_second.saturating_mul(READS_PER_SEND),
                "too many of your syncs begin anew",
            ),
            unread_mib: Semaphore::new(
                settings.sync_mib.saturating_mul(UNREAD_SYNCS).clamp(1 << 10, 1 << 24),
            )
            .into(),
            guesses_from: guesses(FREE_GUESSES_FROM_AN_ADDRESS),
            guesses_at: guesses(FREE_GUESSES_AT_A_SECRET),
        }
    }

    /// Counts an answer until the result is dropped. One of less than a MiB always gets out.
    pub fn hold_unread(&self, bytes: usize) -> Result<OwnedSemaphorePermit, MatrixError> {
        let held = self.unread_mib.clone().try_acquire_many_owned((bytes >> 20) as u32);
        held.map_err(|_| errors::overloaded("too many large syncs have yet to be read"))
    }

    /// Refuses after too many wrong guesses at an account's password, or at the registration token.
    pub fn check_guess(&self, secret: &str, address: ClientAddress) -> Result<(), MatrixError> {
        self.guesses_from
            .check(&guesser(secret, address))
            .and_then(|()| self.guesses_at.check(secret))
    }

    pub fn note_wrong_guess(&self, secret: &str, address: ClientAddress) {
        self.guesses_from.charge(&guesser(secret, address), 1);
        self.guesses_at.charge(secret, 1);
    }
}

/// Behind a proxy that does not name its clients, one user's mistakes must not lock all others out.
fn guesser(secret: &str, address: ClientAddress) -> String {
    address.0.map_or_else(|| secret.into(), |it| it.to_string())
}

/// The name under which an address is limited.
pub(crate) fn name_of(address: ClientAddress) -> String {
    address.0.map(|it| it.to_string()).unwrap_or_default()
}

impl Limit {
    fn new(interval: Duration, burst: Duration, refusal: &'static str) -> Self {
        let budget = Budget::new(Rates { cpu_percent: 100, bytes_per_second: 0 }, burst).into();
        Self { interval, budget, refusal }
    }

    /// Counts a request as so many actions, or refuses it with 429.
    pub fn take(&self, name: &str, actions: usize) -> Result<(), MatrixError> {
        self.check(name).map(|()| self.charge(name, actions))
    }

    /// Refuses with 429 while a name has used up its share.
    pub fn check(&self, name: &str) -> Result<(), MatrixError> {
        let wait = self.budget.lock().wait(now().time, &Sender::from(name));
        wait.map_or(Ok(()), |it| {
            Err(MatrixError::overloaded(self.refusal, it + Duration::from_millis(1)))
        })
    }

    /// Counts actions that have been done.
    pub fn charge(&self, name: &str, actions: usize) {
        let cost = Cost { time: self.interval.saturating_mul(actions as u32), bytes: 0 };
        self.budget.lock().charge(now().time, &Sender::from(name), cost);
    }
}
