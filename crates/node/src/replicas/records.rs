//! Replicas keep each other's key documents, and the [rows](copied) that cannot be had again.
//!
//! A server that has changed a row asks its replicas to come and take it, or hands it over if a send
//! waits for it. After a start it takes all that each of them has: its own rows, and those of the others.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, Ordering};

use axum::extract::{Query, State};
use axum::routing::post;
use axum::{Json, Router};
use bytes::Bytes;
use roomstate_event::{EventId, Keys, Pdu, RoomId, ServerName, base64};
use roomstate_federation::{ClientError, KeyDocument, MatrixError, Signed};
use roomstate_protocol::{Backoff, Timers};
use roomstate_store::copied::{self, Row};
use roomstate_store::tables::Holds;
use roomstate_store::{Database, HandBack};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::Replicas;
use super::in_sync::SenderQuery;
use crate::{JobError, Priority, errors};

const ROWS_PATH: &str = "/_roomstate/v1/records/rows";
const KEYS_PATH: &str = "/_roomstate/v1/records/keys";
const PINNED_PATH: &str = "/_roomstate/v1/records/pinned";
const CHANGED_PATH: &str = "/_roomstate/v1/records/changed";
const PAGE_BYTES: usize = 1 << 20;
/// A page ends with the row that fills it, which may be a large fraud proof.
const MAX_PAGE_BYTES: usize = 128 << 20;

/// How far each replica's rows have been taken since our start.
pub(super) struct Taken {
    /// Tells the replicas that we may have rows below the version that they have taken: we have restarted, perhaps
    /// with another disk, or a replica has handed some back.
    run: AtomicU32,
    by_replica: HashMap<ServerName, Mutex<Option<Progress>>>,
    /// Held from storing rows of our own until they have taken effect, so that the newest does so last.
    restoring: Mutex<()>,
}

/// A replica's run, and the last version of its own rows.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Progress {
    run: u32,
    version: u64,
}

#[derive(Serialize, Deserialize)]
struct RowQuery {
    /// The name of the last row of the previous page, in base64.
    after: String,
    /// While its run lasts, only the answering server's own later changes are wanted.
    taken: Option<Progress>,
}

#[derive(Serialize, Deserialize)]
struct RowPage {
    /// A row without an owner is the answering server's. A page that is not full is the last.
    rows: Vec<Row>,
    progress: Progress,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum KeyQuery {
    /// The documents of the servers whose names come after this one.
    After(String),
    Of(Vec<String>),
}

#[derive(Default, Serialize, Deserialize)]
struct Changed {
    /// A room whose appointments or key documents have changed as well.
    room_id: Option<RoomId>,
    /// The one row that has to be saved, in place of all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    row: Option<Row>,
    /// The events that must have resolved first, and their room.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    past: Option<(RoomId, Vec<EventId>)>,
}

impl Taken {
    pub fn new(replicas: &[ServerName]) -> Self {
        let by_replica = replicas.iter().map(|name| (name.clone(), Mutex::default())).collect();
        Self { run: rand::random::<u32>().into(), by_replica, restoring: Mutex::default() }
    }
}

impl Replicas {
    /// Has as many replicas as the settings require save our [copied rows](copied) as they are now,
    /// and the appointments and key documents of a room. Otherwise it refuses with a retry hint.
    pub async fn save_records(&self, room_id: Option<&RoomId>) -> Result<usize, JobError> {
        self.place_change(Changed { room_id: room_id.cloned(), ..Changed::default() }).await
    }

    /// The same for one row alone, and for the ancestors of an `event` that is yet to be saved.
    pub(crate) async fn save_row(&self, row: Row, event: Option<&Pdu>) -> Result<(), JobError> {
        let past =
            event.map(|it| (it.room_id().into(), [it.prev_events(), it.auth_events()].concat()));
        self.place_change(Changed { row: Some(row), past, ..Changed::default() }).await.map(drop)
    }

    /// Gets the remains of replaced rows off the disk in a moment, once for all who ask meanwhile.
    pub fn scrub_records_soon(&self) {
        let shared = self.0.clone();
        if !shared.is_scrub_due.swap(true, Ordering::AcqRel) {
            self.0.context.stop.spawn(async move {
                tokio::time::sleep(Timers::DEFAULT.disk.scrub_delay).await;
                shared.is_scrub_due.store(false, Ordering::Release);
                shared.context.records.scrub().await;
            });
        }
    }

    async fn place_change(&self, changed: Changed) -> Result<usize, JobError> {
        let body = serde_json::to_vec(&changed).map_err(JobError::internal)?;
        self.place_request(CHANGED_PATH, || body.into()).await
    }
}

/// Takes the rows that a replica has changed since they were last taken.
pub(super) async fn take_changed_rows(
    replicas: &Replicas,
    replica: &ServerName,
) -> Result<(), ClientError> {
    take_rows(replicas, replica, true).await
}

/// Tells a replica of every change, also of those that no acknowledgement waits for.
pub(super) async fn keep_telling(replicas: Replicas, replica: ServerName) {
    let mut changes = replicas.0.context.records.0.rows_to_copy();
    let mut backoff = Backoff::new(&Timers::DEFAULT.retry);
    // Our last run may have ended before it had told of a change.
    changes.mark_changed();
    let deletions = async || replicas.0.context.records.run(copied::deletions).await;
    let Ok(mut told) = deletions().await else { return };
    while changes.changed().await.is_ok() {
        let request = || replicas.0.client.post(&replica, CHANGED_PATH).json(&Changed::default());
        while request().send().await.is_err() {
            let pause = backoff.fail(&mut rand::rng());
            tokio::time::sleep(pause).await;
        }
        backoff.reset();
        // A plan whose deletion is forgotten would stay there, words and all. Taken back, it is deleted anew.
        let Ok(now) = deletions().await else { return };
        let has_missed_none = now - told < copied::MAX_REMEMBERED_PLAN_DELETIONS as u64 / 2;
        if has_missed_none || take_rows(&replicas, &replica, false).await.is_ok() {
            told = now;
        }
    }
}

/// Takes all rows and key documents that a replica has. They are durable when this returns.
pub(super) async fn take_all(replicas: &Replicas, replica: &ServerName) -> Result<(), ClientError> {
    let keys = async {
        let mut after = String::new();
        while let Some(last) = take_keys(replicas, replica, &KeyQuery::After(after)).await? {
            after = last;
        }
        borrow_pinned(replicas, replica, None).await
    };
    let taking = futures::future::try_join(keys, take_rows(replicas, replica, false));
    taking.await.map(drop)
}

/// Takes a replica's documents for the keys that have signed these events, given as JSON.
pub(super) async fn take_keys_of_signers(
    replicas: &Replicas,
    replica: &ServerName,
    events: &[Bytes],
) -> Result<(), ClientError> {
    let mut signers = Vec::from_iter(events.iter().flat_map(|it| crate::keys::signers_in(it)));
    signers.sort_unstable();
    signers.dedup();
    take_keys(replicas, replica, &KeyQuery::Of(signers)).await.map(drop)
}

/// Takes a replica's documents for the keys that this server has sought in vain.
pub(super) async fn take_missing_keys(
    replicas: &Replicas,
    replica: &ServerName,
) -> Result<(), ClientError> {
    let missing = replicas.0.context.keys.missing(None);
    let servers = Vec::from_iter(missing.into_iter().map(|(server, _)| server));
    if !servers.is_empty() {
        take_keys(replicas, replica, &KeyQuery::Of(servers.clone())).await?;
        borrow_pinned(replicas, replica, Some(servers)).await?;
    }
    Ok(())
}

/// Takes the keys that a replica has pinned, of some `servers` or of all. Those that came with an import
/// or a backup are in no document.
async fn borrow_pinned(
    replicas: &Replicas,
    replica: &ServerName,
    servers: Option<Vec<String>>,
) -> Result<(), ClientError> {
    let context = &replicas.0.context;
    if !context.settings.federation.borrow_keys {
        return Ok(());
    }
    let json: String = ask(replicas, replica, PINNED_PATH, &servers).await?;
    let keyring = replicas.0.keyring.clone();
    let adopt = move || {
        let keys = Keys::from_json(json.as_bytes()).map_err(JobError::unavailable)?;
        keyring.adopt_pinned(&keys);
        Ok(())
    };
    errors::blocking_job(adopt).await?;
    Ok(context.records.try_flush().await?)
}

/// Returns the last server of a page that is full.
async fn take_keys(
    replicas: &Replicas,
    replica: &ServerName,
    query: &KeyQuery,
) -> Result<Option<String>, ClientError> {
    let (context, mut last) = (&replicas.0.context, None);
    if !context.settings.federation.borrow_keys {
        return Ok(None);
    }
    let page: Vec<(String, String)> = ask(replicas, replica, KEYS_PATH, query).await?;
    let is_full = page.iter().map(|(_, json)| json.len()).sum::<usize>() >= PAGE_BYTES;
    for (name, json) in page {
        if let Some(document) = KeyDocument::parse(&json) {
            last = Some(document.server().to_owned());
            context.keys.keyring().adopt(&name, document);
        }
        tokio::task::coop::consume_budget().await;
    }
    context.records.try_flush().await?;
    Ok(last.filter(|_| is_full))
}

async fn take_rows(
    replicas: &Replicas,
    replica: &ServerName,
    only_changes: bool,
) -> Result<(), ClientError> {
    let Some(taken) = replicas.0.taken.by_replica.get(replica) else { return Ok(()) };
    let mut taken = taken.lock().await;
    let mut query = RowQuery { after: String::new(), taken: taken.filter(|_| only_changes) };
    let (mut at_first_page, mut hand_back) = (None, None);
    loop {
        let RowPage { rows, progress } = ask(replicas, replica, ROWS_PATH, &query).await?;
        if at_first_page.get_or_insert(progress).run != progress.run {
            return Err(ClientError::BadResponse("its rows have changed meanwhile".into()));
        }
        query.after = rows.last().map(|it| base64::encode(it.name())).unwrap_or_default();
        let is_last = rows.iter().map(Row::bytes).sum::<usize>() < PAGE_BYTES;
        // A row that is stored must also take effect, even if whoever asked has hung up.
        let merging = merge(replicas.clone(), replica.clone(), rows, hand_back, is_last);
        hand_back = tokio::spawn(merging).await.map_err(JobError::internal)??;
        if is_last {
            break;
        }
    }
    *taken = at_first_page;
    Ok(())
}

/// Takes one page. The `hand_back` begins with the first of our own rows, and goes on to the next page.
async fn merge(
    replicas: Replicas,
    from: ServerName,
    rows: Vec<Row>,
    mut hand_back: Option<HandBack>,
    is_last: bool,
) -> Result<Option<HandBack>, JobError> {
    let own_name = replicas.0.context.settings.name.clone();
    let has_own_rows =
        hand_back.is_some() || rows.iter().any(|row| row.owner.as_deref() == Some(&*own_name));
    let _alone = if has_own_rows { Some(replicas.0.taken.restoring.lock().await) } else { None };
    let shared = replicas.0.clone();
    let merge = move |records: &mut Database| {
        let mut changed = Vec::new();
        for row in rows {
            let owner = row.owner.clone().unwrap_or_else(|| from.to_string());
            let row = Row { owner: Some(owner).filter(|it| *it != *own_name), ..row };
            let is_news = match row.owner {
                Some(_) => copied::merge(records, &row)?,
                None => hand_back.get_or_insert_default().take(records, &row)?,
            };
            changed.extend(is_news.then_some(row));
        }
        if let Some(hand_back) = hand_back.take_if(|_| is_last) {
            changed.extend(hand_back.finish(records)?);
        }
        if changed.iter().any(|row: &Row| row.owner.is_none()) {
            shared.taken.run.fetch_add(1, Ordering::AcqRel);
        }
        Ok((changed, hand_back))
    };
    let (changed, hand_back) = replicas.0.context.records.run(merge).await?;
    // The earlier version may have had words that are redacted now, or will be.
    if changed.iter().filter_map(Row::table).any(|it| it.holds() == Holds::Content) {
        replicas.scrub_records_soon();
    }
    if changed.iter().any(roomstate_store::rejoins::is_one) {
        replicas.0.new_rejoins.notify_one();
    }
    for row in changed.into_iter().filter(|row| row.owner.is_none()) {
        replicas.host().restore_row(row).await?;
    }
    if has_own_rows && is_last {
        replicas.host().follow_deletions().await?;
    }
    Ok(hand_back)
}

async fn ask<T: DeserializeOwned>(
    replicas: &Replicas,
    replica: &ServerName,
    path: &str,
    query: &impl Serialize,
) -> Result<T, ClientError> {
    let request = replicas.0.client.post(replica, path.to_owned()).json(query);
    request.max_response_bytes(MAX_PAGE_BYTES).send_insisting().await?.json().await
}

pub(super) fn routes() -> Router<Replicas> {
    Router::new()
        .route(ROWS_PATH, post(serve_rows))
        .route(KEYS_PATH, post(serve_keys))
        .route(PINNED_PATH, post(serve_pinned))
        .route(CHANGED_PATH, post(take_changes))
}

/// A server that is not our replica is told that there is nothing.
async fn serve_rows(
    State(replicas): State<Replicas>,
    request: Signed,
) -> Result<Json<RowPage>, MatrixError> {
    let (RowQuery { after, taken }, run) =
        (request.json()?, replicas.0.taken.run.load(Ordering::Acquire));
    if !replicas.0.context.is_replica(&request.origin) {
        return Ok(Json(RowPage { rows: Vec::new(), progress: Progress { run: 0, version: 0 } }));
    }
    let after = base64::decode(&after).ok_or(MatrixError::invalid_param("`after` is no base64"))?;
    let since = taken.filter(|it| it.run == run).map(|it| it.version);
    let list = move |records: &mut Database| {
        let progress = Progress { run, version: copied::last_version(records)? };
        Ok(RowPage { rows: copied::list(records, &after, since, PAGE_BYTES)?, progress })
    };
    Ok(Json(replicas.0.context.records.run(list).await?))
}

async fn serve_keys(
    State(replicas): State<Replicas>,
    request: Signed,
) -> Result<Json<Vec<(String, String)>>, MatrixError> {
    let keyring = &replicas.0.keyring;
    Ok(Json(match request.json()? {
        _ if !replicas.0.context.is_replica(&request.origin) => Vec::new(),
        KeyQuery::After(server) => keyring.saved_documents(&server, PAGE_BYTES),
        KeyQuery::Of(servers) => {
            servers.iter().flat_map(|it| keyring.saved_documents_of(it)).collect()
        }
    }))
}

/// The answer is the text of a keys file.
async fn serve_pinned(
    State(replicas): State<Replicas>,
    request: Signed,
) -> Result<Json<String>, MatrixError> {
    let mut servers: Option<Vec<String>> = request.json()?;
    if !replicas.0.context.is_replica(&request.origin) {
        servers = Some(Vec::new());
    }
    errors::blocking(move || Ok(Json(replicas.0.keyring.pinned_of(servers).to_json()))).await
}

/// Succeeds once all that the sender had changed before it asked is durable here.
async fn take_changes(
    State(replicas): State<Replicas>,
    Query(sender): Query<SenderQuery>,
    request: Signed,
) -> Result<&'static str, MatrixError> {
    if !replicas.0.context.is_replica(&request.origin) {
        return Err(super::not_listed());
    }
    let Changed { room_id, row, past } = request.json()?;
    if let Some((room_id, events)) = past {
        let room = super::past::held_room(&replicas, &request.origin, Some(room_id))?;
        super::past::pull_until_resolved(&replicas, &room, &request.origin, events).await?;
    }
    match row {
        Some(row) => keep_row(&replicas, &request.origin, row).await?,
        None => take_rows(&replicas, &request.origin, true).await.map_err(errors::unavailable)?,
    }
    // A room that is not held yet takes its documents before it takes its events.
    if let Some(room) = room_id.and_then(|room_id| replicas.0.rooms.get(&room_id)) {
        room.keys().take_kept_from(&request.origin).await.map_err(errors::unavailable)?;
        room.run_admitted(Priority::Live, |_| Ok(())).await?;
    }
    replicas.0.in_sync.require_counted(&request.origin, sender).await?;
    Ok("{}")
}

async fn keep_row(replicas: &Replicas, owner: &ServerName, row: Row) -> Result<(), MatrixError> {
    let row = Row { owner: Some(owner.to_string()), ..row };
    let keep = move |records: &mut Database| {
        copied::merge(records, &row)?;
        Ok(copied::held_version(records, &row)? == Some(row.version))
    };
    let is_kept = replicas.0.context.records.run(keep).await?;
    is_kept.then_some(()).ok_or_else(|| errors::unavailable("a later version of that row is here"))
}
