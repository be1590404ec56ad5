//! Accounts, their passwords and their devices.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use argon2::{Argon2, PasswordHasher, PasswordVerifier};
use axum::http::StatusCode;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use parking_lot::Mutex;
use rand::distr::{Alphanumeric, SampleString};
use roomstate_event::{EventId, RoomId};
use roomstate_federation::{MatrixError, now};
use roomstate_node::{JobError, errors};
use roomstate_protocol::Time;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::table::Table;

/// Beyond this, a login ends the oldest session of its account.
const MAX_DEVICES: usize = 256;
const MAX_DEVICE_ID_BYTES: usize = 255;
const MAX_PASSWORD_BYTES: usize = 512;
/// Each hash takes a core and 19 MiB.
const HASHED_AT_ONCE: usize = 2;
const MAX_WAITING_FOR_A_HASH: usize = 256;
const MAX_REGISTRATIONS: usize = 4096;
const REGISTRATION_LIFETIME: Duration = Duration::from_secs(15 * 60);

/// A user's devices are in one row with the account, so that an old copy of a row cannot undo a logout.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Account {
    /// The Argon2id hash, as a PHC string.
    password: String,
    pub display_name: Option<String>,
    /// The rooms that have yet to get that name.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub owed_name: BTreeSet<RoomId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub probation: Option<Probation>,
    /// The oldest first.
    devices: Vec<Device>,
}

/// What is kept of an account whose name may have been a lost one's.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Probation {
    pub registered_ts: i64,
    /// The random text that its memberships carry. An earlier version made none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tag: Option<String>,
    /// The invites of its name that were open when it was made.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub older_invites: BTreeSet<EventId>,
    /// The rooms that did not know the name before.
    pub cleared: BTreeSet<RoomId>,
    /// Whether one did. That room may not be able to show it again.
    #[serde(default)]
    pub is_locked: bool,
    /// The rooms whose news a sync has left out. They have to come anew once they are cleared.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub withheld: BTreeSet<RoomId>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Device {
    id: String,
    /// The SHA-256 of its access token. A token is too random to need a slow hash.
    token_hash: String,
}

/// A device that is logged in.
#[derive(Clone)]
pub(crate) struct Session {
    pub user: String,
    pub device_id: String,
    token_hash: String,
}

pub(crate) struct Accounts {
    pub table: Table<Account>,
    waiting: Semaphore,
    hashing: Semaphore,
}

/// The right to hash one password.
pub(crate) struct HashTurn<'a>(#[expect(dead_code, reason = "held")] [SemaphorePermit<'a>; 2]);

impl Accounts {
    pub fn new(table: Table<Account>) -> Self {
        let [waiting, hashing] = [MAX_WAITING_FOR_A_HASH, HASHED_AT_ONCE].map(Semaphore::new);
        Self { table, waiting, hashing }
    }

    pub fn exists(&self, user: &str) -> bool {
        self.table.read(|accounts| accounts.contains_key(user))
    }

    pub fn display_name(&self, user: &str) -> Option<String> {
        self.table.read(|accounts| accounts.get(user)?.display_name.clone())
    }

    pub async fn hash_turn(&self) -> Result<HashTurn<'_>, MatrixError> {
        let busy = || errors::overloaded("too many are logging in");
        let place = self.waiting.try_acquire().map_err(|_| busy())?;
        Ok(HashTurn([place, self.hashing.acquire().await.map_err(|_| busy())?]))
    }

    /// Makes an account, unless the name is taken. One that `is_returned` replaces an account on probation.
    /// It has yet to be [acknowledged](Table::acknowledge).
    pub async fn create(
        &self,
        user: &str,
        name: &str,
        password: String,
        (probation, is_returned): (Option<Probation>, bool),
    ) -> Result<(), MatrixError> {
        let turn = self.hash_turn().await?;
        let hash = move || {
            let hash = Argon2::default().hash_password(password.as_bytes());
            hash.map(|it| it.to_string()).map_err(MatrixError::internal)
        };
        let password = errors::blocking(hash).await?;
        drop(turn);
        let account = Account {
            password,
            display_name: Some(name.into()),
            owed_name: BTreeSet::new(),
            probation,
            devices: Vec::new(),
        };
        let take = move |old: Option<Account>| match old
            .is_none_or(|it| is_returned && it.probation.is_some())
        {
            true => Ok(Some(account)),
            false => Err(name_in_use()),
        };
        self.table.change_row(user, take).await
    }

    pub async fn has_password(
        &self,
        user: &str,
        password: String,
        _: &HashTurn<'_>,
    ) -> Result<bool, MatrixError> {
        let Some(hash) = self.table.read(|it| Some(it.get(user)?.password.clone())) else {
            return Ok(false);
        };
        let check = move || {
            Ok(Argon2::default().verify_password(password.as_bytes(), hash.as_str()).is_ok())
        };
        errors::blocking(check).await
    }

    /// Logs a device in, and returns its ID and its access token. The device's earlier token ends.
    pub async fn log_in(
        &self,
        user: &str,
        device_id: Option<String>,
    ) -> Result<(String, String), MatrixError> {
        let id = device_id.unwrap_or_else(|| random_text(10).to_uppercase());
        let token = format!("{}.{}", URL_SAFE_NO_PAD.encode(user), random_text(40));
        let device = Device { id: id.clone(), token_hash: hash(&token) };
        self.change(user, move |Account { devices, .. }| {
            devices.retain(|it| it.id != device.id);
            devices.drain(..devices.len().saturating_sub(MAX_DEVICES - 1));
            devices.push(device);
        })
        .await?;
        Ok((id, token))
    }

    /// Logs out one of a user's devices, or all.
    pub async fn log_out(&self, user: &str, device_id: Option<String>) -> Result<(), MatrixError> {
        self.change(user, move |it| {
            it.devices.retain(|it| device_id.as_ref().is_some_and(|id| *id != it.id))
        })
        .await
    }

    pub async fn end_all_sessions(&self) -> Result<(), JobError> {
        let logged_out = |(user, account): (&String, &Account)| {
            (user.clone(), Some(Account { devices: Vec::new(), ..account.clone() }))
        };
        self.table.write(move |accounts| Ok(accounts.iter().map(logged_out).collect())).await
    }

    pub async fn change(
        &self,
        user: &str,
        change: impl FnOnce(&mut Account) + Send + 'static,
    ) -> Result<(), MatrixError> {
        self.edit(user, change).await?;
        self.table.acknowledge(user).await
    }

    /// The same without waiting for the replicas.
    pub async fn edit(
        &self,
        user: &str,
        change: impl FnOnce(&mut Account) + Send + 'static,
    ) -> Result<(), MatrixError> {
        let change = |account: Option<Account>| {
            let mut account = account.ok_or_else(unknown_token)?;
            change(&mut account);
            Ok(Some(account))
        };
        self.table.change_row(user, change).await
    }

    /// The session of an access token, which begins with its user's ID.
    pub fn session(&self, token: &str) -> Result<Session, MatrixError> {
        let user = token.split_once('.').and_then(|it| URL_SAFE_NO_PAD.decode(it.0).ok());
        let user = user.and_then(|it| String::from_utf8(it).ok()).ok_or_else(unknown_token)?;
        let token_hash = hash(token);
        Ok(Session { device_id: self.device_with(&user, &token_hash)?, user, token_hash })
    }

    /// Refuses if a session has ended since its request began.
    pub fn require_lasts(&self, session: &Session) -> Result<(), MatrixError> {
        self.device_with(&session.user, &session.token_hash).map(drop)
    }

    fn device_with(&self, user: &str, token_hash: &str) -> Result<String, MatrixError> {
        let find = |account: &Account| {
            account.devices.iter().find(|it| it.token_hash == token_hash).map(|it| it.id.clone())
        };
        self.table.read(|accounts| accounts.get(user).and_then(find)).ok_or_else(unknown_token)
    }
}

/// The registrations that have shown the token, by the hash of their session.
#[derive(Default)]
pub(crate) struct Registrations(Mutex<VecDeque<(String, Time, Registration)>>);

/// The right to one account.
pub(crate) struct Registration {
    /// The user whose account an earlier request has made, before it was refused, and a hash of what it asked for.
    pub made: Option<(String, String)>,
    /// The name that the operator has given back with this registration's token.
    pub returned: Option<String>,
}

impl Registrations {
    pub fn add(&self, session: &str, registration: Registration) {
        let mut sessions = self.0.lock();
        if sessions.len() == MAX_REGISTRATIONS {
            sessions.pop_front();
        }
        sessions.push_back((hash(session), now().time, registration));
    }

    pub fn has_made_account(&self, session: &str) -> bool {
        let session = hash(session);
        self.0.lock().iter().any(|it| it.0 == session && it.2.made.is_some())
    }

    /// The registration of a session that has shown the token lately.
    pub fn take(&self, session: &str) -> Option<Registration> {
        let (mut sessions, session) = (self.0.lock(), hash(session));
        let found = sessions.iter().rposition(|it| it.0 == session)?;
        let (_, at, registration) = sessions.remove(found)?;
        (now().since(at) < REGISTRATION_LIFETIME).then_some(registration)
    }
}

pub(crate) fn check_lengths(password: &str, device_id: Option<&str>) -> Result<(), MatrixError> {
    if !(1..=MAX_PASSWORD_BYTES).contains(&password.len()) {
        return Err(MatrixError::invalid_param(format!(
            "a password has 1 to {MAX_PASSWORD_BYTES} bytes"
        )));
    }
    match device_id.is_none_or(|it| (1..=MAX_DEVICE_ID_BYTES).contains(&it.len())) {
        true => Ok(()),
        false => Err(MatrixError::invalid_param(format!(
            "a device ID has 1 to {MAX_DEVICE_ID_BYTES} bytes"
        ))),
    }
}

pub(crate) fn random_text(length: usize) -> String {
    Alphanumeric.sample_string(&mut rand::rng(), length)
}

/// Comparing hashes keeps the time taken from telling how much of a guess was right.
pub(crate) fn hash(secret: &str) -> String {
    URL_SAFE_NO_PAD.encode(Sha256::digest(secret))
}

pub(crate) fn name_in_use() -> MatrixError {
    MatrixError::new(StatusCode::BAD_REQUEST, "M_USER_IN_USE", "that name is taken")
}

fn unknown_token() -> MatrixError {
    MatrixError::new(
        StatusCode::UNAUTHORIZED,
        "M_UNKNOWN_TOKEN",
        "that token is unknown, or was logged out",
    )
}
