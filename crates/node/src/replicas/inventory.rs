//! Learning from the replicas which rooms to hold, and ending a known loss once all is back.

use std::collections::{BTreeSet, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Once;
use std::sync::atomic::Ordering;

use axum::extract::{Query, State};
use axum::routing::get;
use axum::{Json, Router};
use roomstate_event::json::Raw;
use roomstate_event::{Pdu, RoomVersion, ServerName};
use roomstate_federation::{ClientError, MatrixError, Signed, escape, now, sleep_until};
use roomstate_protocol::readiness::{Need, Outcome};
use roomstate_protocol::replicas::in_sync::{InSync, View};
use roomstate_protocol::replicas::{DiskGeneration, InventoryAction, InventoryInput};
use roomstate_protocol::{Time, Timers};
use roomstate_store::{Cause, Loss};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::generations::{Held, OwnLoss};
use super::{Replicas, copies};
use crate::{JobError, LiveRoom, Priority, RoomHandle, Standing, errors};

const PATH: &str = "/_roomstate/v1/rooms";
const ROOMS_PER_PAGE: usize = 64;
/// A page also ends once it has this much, so that a slow link carries it in time.
const FULL_PAGE_BYTES: usize = 64 << 10;
const MAX_PAGE_BYTES: usize = 8 << 20;
/// A version that no list has, so that whoever has seen it is given the whole list.
const UNSEEN: u64 = 0;

#[derive(Deserialize)]
struct PageQuery {
    /// The room ID that the last page ended with.
    after: String,
    /// The `version` that the asker last saw. While that is current, there is nothing to list.
    seen: u64,
    /// The asker's new [`DiskGeneration`].
    run: Option<u32>,
    tick: Option<u64>,
    #[serde(default)]
    refills: u64,
    /// Whether the asker may lack some of its own records.
    #[serde(default)]
    lacks_records: bool,
    /// The asker's run, for which it wants a [ticket](super::fence).
    term: Option<u32>,
    /// The asker's [`OwnLoss`].
    lost_ms: Option<u64>,
    #[serde(default)]
    is_unnoted: bool,
    /// The asker's [`View`], as JSON.
    view: Option<String>,
}

#[derive(Default, Deserialize, Serialize)]
struct Page {
    creates: Vec<Raw>,
    next: Option<String>,
    version: u64,
    /// Whether the answering server's own list is known to be complete.
    is_complete: bool,
    /// For a replica, whether the answering server has lost something that no replica has given back.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_lost: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    own_loss: Option<OwnLoss>,
    /// The last generation that the asker left here.
    generation: Option<Held>,
    /// Whether the answering server may have lost some of the asker's records since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    lacks_records: bool,
    /// For a replica that reads the whole list, the answering server's own generation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    own_generation: Option<DiskGeneration>,
    /// For a replica, the answering server's run, and its replicas with itself among them.
    #[serde(default)]
    run: u32,
    #[serde(default)]
    replicas: BTreeSet<ServerName>,
    /// For a replica, what its copies have to [show](super::fence).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ticket: Option<u32>,
    /// For a replica, whom the answering server takes to be in sync.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    view: Option<View>,
    /// Whether this page or an earlier one has a room that is deleted here.
    #[serde(skip)]
    lists_deleted_room: bool,
}

/// Carries out what the inventory decides.
pub(super) struct Driver {
    replicas: Replicas,
    requests: JoinSet<(ServerName, Result<Page, ClientError>)>,
    /// The version of each replica's list, as of when we last held all its rooms.
    seen: HashMap<ServerName, u64>,
    /// The newest known loss that the replicas are being asked about.
    loss: Option<u64>,
    /// Whether the operator has given up the replicas that are silent.
    has_given_up: bool,
    /// Whether every replica has shown our list in this run.
    has_agreed: bool,
    /// Whether the note outside the folder names all replicas or none, if this run has decided that.
    are_noted: Option<bool>,
    new_runs: watch::Receiver<()>,
}

impl Driver {
    pub fn new(replicas: Replicas) -> Self {
        Self {
            has_given_up: false,
            has_agreed: false,
            are_noted: None,
            new_runs: replicas.0.syncing.runs.watch(),
            replicas,
            requests: JoinSet::new(),
            seen: HashMap::new(),
            loss: None,
        }
    }

    pub async fn run(mut self) {
        let (replicas, mut losses) =
            (self.replicas.clone(), self.replicas.0.context.losses.watch());
        let mut new_runs = self.new_runs.clone();
        let mut confirming = replicas.host().until_memberships_are_confirmed();
        loop {
            self.follow_losses();
            while let Some(action) = { replicas.0.inventory.lock().poll_action() } {
                if action == InventoryAction::CaughtUp {
                    let (marking, are_given_up) = (replicas.clone(), self.has_given_up);
                    let mark = move || marking.host().mark_rooms(are_given_up);
                    let Ok(()) = errors::blocking_job(mark).await else { return };
                    self.agree().await;
                }
                self.act(action);
            }
            self.end_losses().await;
            self.note_replicas().await;
            let timeout = replicas.0.inventory.lock().poll_timeout();
            tokio::select! {
                Some(Ok((name, result))) = self.requests.join_next() => {
                    // The answer may have brought a loss to light, which it does not make up for.
                    self.follow_losses();
                    if !self.follow_runs() {
                        replicas.tell(self.outcome_of(name, result));
                    }
                }
                _ = new_runs.changed() => { self.follow_runs(); }
                () = sleep_until(timeout) => replicas.tell(InventoryInput::Timeout),
                () = replicas.0.wake.notified() => {}
                () = self.replicas.0.syncing.a_room_recovered() => {}
                _ = losses.changed() => {}
                count = &mut confirming, if replicas.0.memberships.get().is_none() => {
                    replicas.0.memberships.get_or_init(|| count);
                }
            }
        }
    }

    /// Starts over if a replica has named a new run while they are being heard. Returns whether it did.
    fn follow_runs(&mut self) -> bool {
        let starts_over =
            self.new_runs.borrow_and_update().has_changed() && !*self.replicas.0.are_heard.borrow();
        if starts_over {
            self.requests = JoinSet::new();
            self.replicas.tell(InventoryInput::Excused(self.replicas.out_of_sync()));
            self.replicas.tell(InventoryInput::NewRun);
        }
        starts_over
    }

    async fn agree(&mut self) {
        let room_files = self.replicas.0.context.room_files.clone();
        let _ = crate::blocking::spawn(move || room_files.settle_early(None)).await;
        if self.has_given_up || self.replicas.out_of_sync().is_some() {
            return self.replicas.0.agreement.waive();
        }
        self.has_agreed = true;
        self.replicas.0.generations.count_earlier_refills().await;
        self.note_replicas().await;
        self.replicas.0.agreement.reach().await;
    }

    /// Notes outside the folder whether the replicas can list all its rooms. They cannot until a loss
    /// that none of them knew is accepted, and a second loss must not hide that.
    async fn note_replicas(&mut self) {
        let context = self.replicas.0.context.clone();
        let know_all = context.loss_unknown_to_replicas().is_none();
        let is_open = know_all && (!self.has_agreed || context.losses.may_lack_anything());
        if !is_open && self.are_noted.replace(know_all) != Some(know_all) {
            let names = if know_all { context.settings.replica_names() } else { Vec::new() };
            let _ = crate::blocking::spawn(move || context.folder.note_replicas(&names)).await;
        }
    }

    /// Starts over at a new loss, and when the operator gives up the replicas that are awaited.
    fn follow_losses(&mut self) {
        let replicas = self.replicas.clone();
        let is_giving_up = replicas.0.is_giving_up.swap(false, Ordering::AcqRel);
        let newest =
            self.replicas.0.context.losses.outstanding().iter().map(|loss| loss.serial).max();
        let is_new = newest > self.loss && !replicas.all().is_empty();
        if is_giving_up {
            replicas.0.syncing.note_accepted_loss();
        }
        // A loss also leaves the list with its room, when that is deleted.
        let has_ended = newest.is_none() && (is_giving_up || self.loss.is_some());
        if is_new || has_ended && !*replicas.0.are_heard.borrow() {
            self.has_given_up = !is_new && (is_giving_up || self.has_given_up);
            let need = match (is_new, self.has_given_up) {
                (true, _) => Need::Loss,
                (false, true) => Need::AcceptedLoss,
                (false, false) => Need::Restart,
            };
            replicas.0.are_heard.send_replace(false);
            let mut inventory = replicas.0.inventory.lock();
            let stale = Vec::from_iter(std::iter::from_fn(|| inventory.poll_action()));
            inventory.handle(now(), InventoryInput::CatchUp(need));
            inventory.handle(now(), InventoryInput::Excused(None));
            drop(inventory);
            stale
                .into_iter()
                .filter(|it| *it != InventoryAction::CaughtUp)
                .for_each(|it| self.act(it));
            self.loss = newest;
        }
    }

    fn act(&mut self, action: InventoryAction) {
        match action {
            InventoryAction::Ask { name, is_recovery } => {
                if self.replicas.0.to_reread.lock().remove(&name) {
                    self.seen.remove(&name);
                }
                let seen = self.seen.get(&name).copied().filter(|_| !is_recovery).unwrap_or(UNSEEN);
                let standing = if is_recovery { Standing::Behind } else { Standing::Joining };
                let replicas = self.replicas.clone();
                self.requests.spawn(async move {
                    let result = hold_rooms_of(&replicas, &name, seen, standing).await;
                    (name, result)
                });
            }
            InventoryAction::CaughtUp => {
                self.replicas.0.are_heard.send_replace(true);
            }
        }
    }

    fn outcome_of(
        &mut self,
        name: ServerName,
        result: Result<Page, ClientError>,
    ) -> InventoryInput {
        let outcome = match result {
            Ok(page) => {
                self.seen.insert(name.clone(), page.version);
                Outcome::UpToDate { is_whole: page.is_complete }
            }
            Err(error) => {
                tracing::debug!(replica = %name, %error, "cannot ask for rooms");
                self.replicas.update(&name, |replica| replica.failed(now()));
                Outcome::Unreachable
            }
        };
        InventoryInput::Asked(name, outcome)
    }

    /// Records as recovered each loss whose rooms have all caught up since.
    async fn end_losses(&self) {
        let outstanding = self.replicas.0.context.losses.outstanding();
        for loss in outstanding.iter().filter(|it| self.is_made_good(it)) {
            if self.replicas.0.generations.end_loss(loss).await.is_ok() {
                tracing::info!("caught up after a known loss: {}", loss.detail);
            }
        }
    }

    fn is_made_good(&self, loss: &Loss) -> bool {
        let mut rooms = self.replicas.0.rooms.all();
        rooms.retain(|room| loss.room_id.as_ref().is_none_or(|id| id == room.room_id()));
        let has_asked_everybody = match self.replicas.all().is_empty() {
            // A loss is passed on to a room before that room is added.
            _ if loss.room_id.is_some() && rooms.is_empty() => false,
            true if loss.room_id.is_some() => true,
            // Residents have saved all that a member has acknowledged.
            true => self.replicas.0.memberships.get().is_some_and(|memberships| {
                memberships + rooms.len() > 0
                    || matches!(loss.cause, Cause::Restored | Cause::OldDisk)
            }),
            false => *self.replicas.0.are_heard.borrow() && Some(loss.serial) <= self.loss,
        };
        // A room that is still being joined has acknowledged nothing, but may have held copies.
        let has_recovered = |room: &RoomHandle| {
            self.replicas.0.syncing.room(room).has_recovered(loss.serial)
                || room.is_removed()
                || room.is_joining() && self.replicas.all().is_empty()
        };
        has_asked_everybody && rooms.iter().all(has_recovered)
    }
}

/// Takes all that a replica has beside the events of its rooms, or fails.
pub(super) async fn hold_every_room_of(
    replicas: &Replicas,
    replica: &ServerName,
) -> Result<(), ClientError> {
    match hold_rooms_of(replicas, replica, UNSEEN, Standing::Joining).await? {
        Page { version: UNSEEN, .. } => Err(lacks_key(replica)),
        Page { lists_deleted_room: true, .. } => {
            Err(ClientError::BadResponse("a room that is deleted here, but not there".into()))
        }
        _ => Ok(()),
    }
}

/// Takes the rooms and the rows of a replica that has all which was acknowledged with its help.
pub(super) async fn hold_complete_list_of(
    replicas: &Replicas,
    replica: &ServerName,
) -> Result<(), ClientError> {
    match hold_rooms_of(replicas, replica, UNSEEN, Standing::Joining).await? {
        Page { version: UNSEEN, .. } => Err(lacks_key(replica)),
        page => page.require_complete(),
    }
}

/// Like [`ask_for_run`], and fails unless the replica has all which was acknowledged with its help.
pub(super) async fn ask_if_complete(
    replicas: &Replicas,
    replica: &ServerName,
) -> Result<(), ClientError> {
    read_page(replicas, replica, UNSEEN, "").await?.require_complete()
}

impl Page {
    fn require_complete(&self) -> Result<(), ClientError> {
        match self.is_complete {
            true => Ok(()),
            false => Err(ClientError::BadResponse("it is catching up itself".into())),
        }
    }
}

/// Has a replica name its run and its [`View`].
pub(super) async fn ask_for_run(
    replicas: &Replicas,
    replica: &ServerName,
) -> Result<(), ClientError> {
    read_page(replicas, replica, UNSEEN, "").await.map(drop)
}

/// Holds every room that a replica lists, takes back what it has parked, and returns its last page.
async fn hold_rooms_of(
    replicas: &Replicas,
    replica: &ServerName,
    seen: u64,
    standing: Standing,
) -> Result<Page, ClientError> {
    if seen == UNSEEN {
        // What is taken before a replica's run is known does not count. And how rows are taken depends
        // on whether it has seen a later disk.
        if replicas.0.syncing.runs.of(replica).is_none()
            || !replicas.0.generations.is_examined_by(replica)
        {
            read_page(replicas, replica, seen, "").await?;
        }
        // The keys of the rooms' create events come first, and so does which rooms were deleted.
        super::records::take_all(replicas, replica).await?;
    } else {
        super::records::take_missing_keys(replicas, replica).await?;
    }
    let (mut after, mut version, mut is_whole) = (String::new(), None, true);
    let mut lists_deleted_room = false;
    loop {
        let mut page = read_page(replicas, replica, seen, &after).await?;
        page.version = *version.get_or_insert(page.version);
        is_whole &= hold_listed(replicas, replica, &mut page, standing).await;
        lists_deleted_room |= page.lists_deleted_room;
        if let Some(next) = page.next.take() {
            if next <= after {
                return Err(ClientError::BadResponse("a list that does not end".into()));
            }
            after = next;
            continue;
        }
        if !is_whole && standing == Standing::Behind {
            return Err(lacks_key(replica));
        }
        // The rooms come first, so that no parked create event starts one of them otherwise.
        if page.version != seen || seen == UNSEEN {
            copies::reclaim(replicas, replica, seen == UNSEEN).await?;
        }
        // A page comes last, because it tells whether the run is still the same.
        if seen == UNSEEN {
            read_page(replicas, replica, page.version, "").await?;
        }
        if let Some(generation) = page.own_generation {
            replicas.0.generations.keep_first(replica.clone(), generation).await?;
        }
        // A key that is lacking may turn up, so the list is then to be read again.
        return Ok(Page {
            version: if is_whole { page.version } else { UNSEEN },
            lists_deleted_room,
            ..page
        });
    }
}

/// Returns whether every create event's signature could be checked.
async fn hold_listed(
    replicas: &Replicas,
    replica: &ServerName,
    page: &mut Page,
    standing: Standing,
) -> bool {
    let mut creates = Vec::from_iter(page.creates.iter().filter_map(parse_create));
    creates.retain(|create| replicas.0.rooms.get(&create.room_id().into()).is_none());
    let lacking = creates.len();
    creates.retain(|create| replicas.0.rooms.require_not_deleted(&create.room_id().into()).is_ok());
    page.lists_deleted_room = creates.len() < lacking;
    creates.is_empty() || replicas.host().hold_rooms(replica, creates, standing).await
}

async fn read_page(
    replicas: &Replicas,
    name: &ServerName,
    seen: u64,
    after: &str,
) -> Result<Page, ClientError> {
    let generations = &replicas.0.generations;
    let generation = generations.for_replica(name).await?;
    let generation = generation.map(|DiskGeneration { run, tick, refills }| {
        let context = &replicas.0.context;
        let lacks_records = context.losses.may_lack_anything() || context.loss_of_rooms().is_some();
        format!("&run={run}&tick={tick}&refills={refills}&lacks_records={lacks_records}")
    });
    let term = replicas.0.syncing.runs.own;
    let loss = generations.own_loss_for(name).await?;
    let loss = loss.map(|it| format!("&lost_ms={}&is_unnoted={}", it.noticed_ms, it.is_unnoted));
    let asked = replicas.0.in_sync.step(|it, now| it.ask(now)).await?;
    let view = serde_json::to_string(&asked.view).map_err(JobError::internal)?;
    let view = escape(&view);
    let path = format!(
        "{PATH}?seen={seen}&term={term}&view={view}&after={}{}{}",
        escape(after),
        generation.unwrap_or_default(),
        loss.unwrap_or_default()
    );
    let request = replicas.0.client.get(name, path).timeout(Timers::DEFAULT.sync.sync_request);
    let began = now().time;
    let page: Page =
        request.max_response_bytes(MAX_PAGE_BYTES).send_insisting().await?.json().await?;
    replicas.update(name, |replica| replica.answered(now().since(began)));
    if !replicas.0.agreement.compare(name, &page.replicas) {
        return Err(ClientError::BadResponse("another list of replicas".into()));
    }
    generations.examine(name, page.generation, page.own_loss.is_some()).await?;
    if page.lacks_records && !replicas.has_own_records() {
        generations.note_lacking(name);
    }
    if let Some(loss) = page.own_loss {
        generations.share_loss_of(name, loss, &replicas.0.rooms).await?;
    }
    if page.has_lost {
        replicas.0.context.note_unaware(name).await?;
    }
    replicas.0.syncing.runs.note(name, page.run);
    let view = page.view.clone().unwrap_or_default();
    take_view(replicas, |it, now| it.answered(now, name, asked, page.run, view)).await?;
    page.ticket.inspect(|ticket| replicas.0.fence.receive(name, *ticket));
    Ok(page)
}

/// Runs a step that may change which replica a restart need not hear.
async fn take_view<T>(
    replicas: &Replicas,
    step: impl FnOnce(&mut InSync, Time) -> T,
) -> Result<T, JobError> {
    let step = |machine: &mut InSync, now| {
        let result = step(machine, now);
        replicas.0.syncing.runs.excuse(machine.excused().cloned());
        result
    };
    replicas.0.in_sync.step(step).await
}

/// The error for a replica's room whose create event cannot be checked. Becoming ready without such
/// a room would make its acknowledged events look lost.
fn lacks_key(replica: &ServerName) -> ClientError {
    static TOLD: Once = Once::new();
    TOLD.call_once(|| {
        tracing::error!(
            replica = replica.as_str(),
            "a replica's room was created under a key that we cannot get. If it was ours, restore \
             signing_key. If its server stays away, pin it with `keys`, or name a notary that knows it"
        );
    });
    ClientError::BadResponse("a room under an unknown key".into())
}

fn parse_create(json: &Raw) -> Option<Pdu> {
    let json = json.get().as_bytes();
    let create = Pdu::parse(json, RoomVersion::of_create_event(json).ok()?).ok()?;
    roomstate_room::begins_room(&create).then_some(create)
}

pub(super) fn routes() -> Router<Replicas> {
    Router::new().route(PATH, get(serve_rooms))
}

/// Lists the rooms that the asker may read: for a replica, all of them.
async fn serve_rooms(
    State(replicas): State<Replicas>,
    Query(query): Query<PageQuery>,
    request: Signed,
) -> Result<Json<Page>, MatrixError> {
    let PageQuery { after, seen, run, tick, refills, term, lost_ms, is_unnoted, view, .. } = query;
    let (sender, origin) = (request.sender(), request.origin);
    // Whatever the asker takes from us after this, no earlier copy of its own can come behind it.
    let ticket = match term {
        Some(term) => replicas.0.fence.ticket_for(&origin, term).await,
        None => None,
    };
    let (mut rooms, generations) = (replicas.0.rooms.all(), &replicas.0.generations);
    let is_replica = replicas.0.context.settings.is_replica(&origin);
    if let Some(noticed_ms) = lost_ms.filter(|_| is_replica) {
        let loss = OwnLoss { noticed_ms, is_unnoted };
        generations.share_loss_of(&origin, loss, &replicas.0.rooms).await?;
    }
    let is_complete = replicas.has_own_records();
    let mut page = Page { version: UNSEEN, is_complete, ticket, ..Page::default() };
    // For any other server the list also changes with memberships, so it has no version.
    if is_replica {
        let mut hasher = DefaultHasher::new();
        (page.run, page.replicas) =
            (replicas.0.syncing.runs.own, replicas.0.agreement.list.clone());
        (page.run, Vec::from_iter(rooms.iter().map(|it| it.room_id()))).hash(&mut hasher);
        replicas.0.context.parked().map(|it| it.additions()).hash(&mut hasher);
        page.version = hasher.finish();
        page.has_lost = replicas.0.context.losses.may_lack_anything();
        page.own_loss = generations.own_loss_for(&origin).await?;
        let theirs = view.and_then(|json| serde_json::from_str(&json).ok()).unwrap_or_default();
        page.view = Some(take_view(&replicas, |it, now| it.answer(now, &origin, &theirs)).await?);
        let new = run.zip(tick).map(|(run, tick)| DiskGeneration { run, tick, refills });
        let memory = generations.swap(origin.clone(), new, query.lacks_records).await?;
        (page.generation, page.lacks_records) =
            (memory.generation.map(Held::from), memory.lacks_records);
        if seen == UNSEEN {
            page.own_generation = generations.for_replica(&origin).await?;
        }
    }
    rooms.retain(|room| {
        room.room_id().as_str() > after.as_str() && (seen == UNSEEN || seen != page.version)
    });
    for room in rooms {
        let name = sender.name.clone();
        let may_read =
            move |room: &mut LiveRoom| Ok(room.present().require_full_access(&name).is_ok());
        if is_replica || room.run_as(sender.clone(), Priority::Bulk, may_read).await? {
            page.creates.push(room.create().into());
        }
        let bytes: usize = page.creates.iter().map(|it| it.get().len()).sum();
        if page.creates.len() == ROOMS_PER_PAGE || bytes >= FULL_PAGE_BYTES {
            page.next = Some(room.room_id().into());
            break;
        }
    }
    Ok(Json(page))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Settings;
    use crate::rooms::test_room::{ADMIN, draft};
    use crate::rooms::{Context, Rooms};

    #[tokio::test]
    async fn a_stop_makes_no_loss_good() {
        let folder = tempfile::tempdir().unwrap();
        let (name, data) = ("a.example".into(), folder.path().join("data"));
        let (context, client) =
            Context::open(Settings { name, data, ..Settings::default() }, None).unwrap();
        let create = draft(ADMIN, "m.room.create", Some(""), r#"{"room_version":"12"}"#);
        let create = create.build(RoomVersion::V12).unwrap().sign(client.signing_key());
        context.losses.record(None, Cause::Restored, String::new()).unwrap();
        let rooms = Rooms::find(context.clone(), |_| false).unwrap();
        rooms.add(create, Standing::Behind).unwrap();
        let replicas = Replicas::new(rooms, client, context.keys.keyring().clone());
        replicas.0.memberships.get_or_init(|| 0);

        context.stop.request();
        Driver::new(replicas).end_losses().await;
        assert_eq!(context.losses.outstanding().len(), 1);
    }
}
