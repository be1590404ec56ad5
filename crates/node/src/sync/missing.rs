//! Asking by ID for ancestors that events wait for.
//!
//! Pulling brings all that a roomstate server has accepted. This is for the rest: ancestors that
//! only a Matrix server has, that are themselves waiting elsewhere, or that we once dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all, ready};
use parking_lot::Mutex;
use rand::seq::{IteratorRandom, SliceRandom};
use roomstate_event::{EventId, ServerName};
use roomstate_protocol::Backoff;
use roomstate_protocol::admission::Role;
use roomstate_protocol::sync::Input;
use roomstate_room::Inserted;
use tokio::time::{sleep, timeout};

use super::client::Remote;
use super::entrants::try_entrant;
use super::room::{MAX_HOLDERS, RoomSync};
use super::{Syncing, TIMERS};
use crate::rooms::{Applicants, role_as_source};
use crate::{LiveRoom, Outcomes, Priority, Source};

/// Each request is for a random few of the missing events, so that IDs which nobody has cannot
/// starve the rest.
pub(super) const ASKED: usize = 128;

#[derive(Clone, PartialEq)]
pub(super) enum Holder {
    Roomstate(ServerName),
    Matrix(ServerName),
}

/// Residents and Matrix servers are asked side by side. Any member can have itself asked next, again
/// and again, and take its time to answer.
pub(super) async fn keep_fetching_ancestors(syncing: Syncing, sync: Arc<RoomSync>) {
    let holders = &sync.matrix_holders;
    let resident = |pause| {
        let sync = &sync;
        async move {
            sleep(pause).await;
            sync.residents(1).into_iter().map(Holder::Roomstate).collect()
        }
    };
    let last_displaced = Mutex::new(None);
    let matrix_server = |pause| {
        let (sync, last_displaced) = (&sync, &last_displaced);
        async move {
            let is_named = timeout(pause, holders.added.notified()).await.is_ok();
            let names = holders.names.lock().clone();
            // Those that other names have pushed off the list take turns, while their events wait.
            let mut displaced = BTreeSet::new();
            if names.len() == MAX_HOLDERS {
                displaced = deliverers(sync).await;
                displaced.retain(|it| !names.contains(it));
            }
            let mut last = last_displaced.lock();
            *last = displaced
                .iter()
                .find(|&it| Some(it) > last.as_ref())
                .or(displaced.first())
                .cloned();
            // A server that keeps having itself named gets only every other turn.
            let named = names.front().filter(|_| is_named);
            let other = names.iter().filter(|&it| Some(it) != named).choose(&mut rand::rng());
            named.into_iter().chain(other).chain(&*last).cloned().map(Holder::Matrix).collect()
        }
    };
    tokio::join!(
        keep_asking(&syncing, &sync, resident),
        keep_asking(&syncing, &sync, matrix_server),
        keep_asking(&syncing, &sync, |pause| former_holders(&sync, pause)),
        keep_asking_applicants(&syncing, &sync),
    );
}

/// While posted events wait, the known residents that no longer sync. One that has lost its disk may
/// have been [posted](super::posted) their ancestors.
async fn former_holders(sync: &RoomSync, pause: Duration) -> Vec<Holder> {
    sleep(pause).await;
    let list = |room: &mut LiveRoom| match room.has_overdue_posted()? {
        true => Ok(room.known_residents()?.names.clone()),
        false => Ok(BTreeSet::new()),
    };
    let known = sync.room.run(Priority::Live, list).await.unwrap_or_default();
    let holding = sync.residents(known.len());
    known.into_iter().filter(|name| !holding.contains(name)).map(Holder::Roomstate).collect()
}

/// A newcomer may have been posted those ancestors too. It is a stranger, so it is asked only for what posted
/// events cite, and nothing else is taken from it.
async fn keep_asking_applicants(syncing: &Syncing, sync: &RoomSync) {
    let mut summary = sync.room.watch();
    while summary.wait_for(|it| it.waiting > 0).await.is_ok() {
        sleep(*TIMERS.sync.missing_ancestors.end()).await;
        let take = |room: &mut LiveRoom| Ok(std::mem::take(&mut room.slot::<Applicants>().0.0));
        let names = sync.room.run(Priority::Live, take).await.unwrap_or_default();
        let ask =
            |name| async move { while fetch_posted(syncing, sync, &name).await == Some(true) {} };
        join_all(names.into_iter().map(ask)).await;
    }
}

/// Says whether anything new came.
async fn fetch_posted(syncing: &Syncing, sync: &RoomSync, name: &ServerName) -> Option<bool> {
    let choose = |room: &mut LiveRoom| Ok(room.missing_by_source().remove(&None));
    let ids = some_of(sync.room.run(Priority::Live, choose).await.ok()??.into_iter());
    let remote = Remote { syncing, room: &sync.room, name };
    let mut events = remote.packed(&ids, TIMERS.sync.sync_request).await.ok()?;
    events.retain(|it| ids.contains(&it.id()));
    let signed = syncing.keep_signed(events, name).await;
    let outcomes = syncing.host().submit(Source::Operator, Priority::Live, signed).await.ok()?;
    sync.tell_partners();
    let mut inserted = outcomes.iter().flatten().filter_map(|it| it.inserted);
    Some(inserted.any(|it| it != Inserted::Duplicate))
}

/// The servers that have delivered the events which wait.
async fn deliverers(sync: &RoomSync) -> BTreeSet<ServerName> {
    let list = |room: &mut LiveRoom| {
        let sources = room.missing_by_source().into_keys().flatten();
        Ok(sources.map(|[deliverer, _]| deliverer.clone()).collect())
    };
    sync.room.run(Priority::Live, list).await.unwrap_or_default()
}

/// `next` gives the servers to ask, after this pause at most. One that brings something new, or is slow
/// to answer, is left to a task of its own, since a member can have ever more to bring, or never answer.
async fn keep_asking<F: Future<Output = Vec<Holder>>>(
    syncing: &Syncing,
    sync: &Arc<RoomSync>,
    next: impl Fn(Duration) -> F,
) {
    let mut summary = sync.room.watch();
    // Each task holds a clone while it runs. None is replaced, since its answer would stay in memory.
    let mut tasks = Vec::<(Holder, Arc<()>)>::new();
    let mut backoff = Backoff::new(&TIMERS.sync.missing_ancestors);
    while summary.wait_for(|it| it.waiting > 0).await.is_ok() {
        let pause = backoff.fail(&mut rand::rng());
        for holder in next(pause).await {
            let mut turn = fetch_ancestors(syncing.clone(), sync.clone(), holder.clone()).boxed();
            let rest = match timeout(*TIMERS.sync.missing_ancestors.end(), &mut turn).await {
                Ok(false) => continue,
                Ok(true) => ready(true).boxed(),
                Err(_) => turn,
            };
            if tasks.len() < MAX_HOLDERS
                && !tasks.iter().any(|(other, it)| *other == holder && Arc::strong_count(it) > 1)
            {
                let wanted = Arc::new(());
                tasks.push((holder.clone(), wanted.clone()));
                sync.room.spawn(ask_on(rest, syncing.clone(), sync.clone(), holder, wanted));
            }
        }
        if !tasks.is_empty() || sync.room.summary().waiting == 0 {
            backoff.reset();
        }
        tasks.retain(|(_, wanted)| Arc::strong_count(wanted) > 1);
        // A server that keeps sending such events does not get to set our pace.
        sleep(*TIMERS.sync.missing_ancestors.start() / 5).await;
    }
}

/// Ends a server's turn, and gives it more for as long as they bring something new.
async fn ask_on(
    mut turn: BoxFuture<'static, bool>,
    syncing: Syncing,
    sync: Arc<RoomSync>,
    holder: Holder,
    wanted: Arc<()>,
) {
    while turn.await && Arc::strong_count(&wanted) > 1 {
        turn = fetch_ancestors(syncing.clone(), sync.clone(), holder.clone()).boxed();
    }
}

/// Returns whether anything new came. Nobody is asked during a transfer or a backfill.
async fn fetch_ancestors(syncing: Syncing, sync: Arc<RoomSync>, holder: Holder) -> bool {
    if sync.is_transferring() || Arc::strong_count(&sync.matrix_holders.backfills) > 1 {
        return false;
    }
    let (Holder::Matrix(name) | Holder::Roomstate(name)) = holder.clone();
    let choose = move |room: &mut LiveRoom| Ok(missing_to_ask(room, &name));
    let ids = sync.room.run(Priority::Live, choose).await.unwrap_or_default();
    let outcomes = fetch(&syncing, &sync, &holder, ids).await;
    let any = |wanted| outcomes.iter().flatten().any(|saved| saved.inserted == Some(wanted));
    if any(Inserted::Resolved) {
        sync.tell(Input::HaveNews);
    }
    any(Inserted::Resolved) || any(Inserted::Waiting)
}

/// The missing events to ask a server for. Those that its own events wait for come first. It may be
/// waiting for those itself, so they leave half of the request to the others.
///
/// Any member can make thousands up, and have honest servers pass its events on. So deliverers take
/// turns, and within a deliverer's turn the origins do.
pub fn missing_to_ask(room: &LiveRoom, holder: &str) -> Vec<EventId> {
    let (mut own, mut posted, mut delivered) = (Vec::new(), Vec::new(), BTreeMap::new());
    for (source, ids) in room.missing_by_source() {
        let lists = match source {
            None => &mut posted,
            Some(servers) if servers.iter().any(|it| **it == *holder) => &mut own,
            Some([deliverer, _]) => delivered.entry(deliverer).or_default(),
        };
        lists.push(some_of(ids.into_iter()));
    }
    let delivered = in_turn(delivered.into_values().map(in_turn).collect());
    // An event waits for one ancestor at a time, and may lack others.
    let any = some_of(room.missing(usize::MAX).into_iter());
    let (own, others) = (in_turn(own), in_turn(vec![in_turn(posted), delivered, any]));
    let (first, rest) = own.split_at(own.len().min(ASKED / 2));
    in_turn(vec![[first, &others, rest].concat()])
}

/// Each list's first ID, then each one's second, and so on, until a request is full.
fn in_turn(mut lists: Vec<Vec<EventId>>) -> Vec<EventId> {
    lists.shuffle(&mut rand::rng());
    let (mut ids, turns) = (Vec::new(), lists.iter().map(Vec::len).max().unwrap_or(0));
    for id in (0..turns).flat_map(|turn| lists.iter().filter_map(move |list| list.get(turn))) {
        if ids.len() < ASKED && !ids.contains(id) {
            ids.push(*id);
        }
    }
    ids
}

/// A random event that waits for one of the `missing`. The holder's own come first, since any member
/// can leave events waiting that the holder has never seen.
pub fn waiter_known_to(room: &LiveRoom, holder: &str, missing: &[EventId]) -> Option<EventId> {
    let missing = missing.iter().filter(|id| !room.holds(id));
    let waiters = Vec::from_iter(missing.flat_map(|id| room.direct_waiters(id)));
    let theirs = waiters.iter().filter(|id| room.is_waiting_from(id, holder));
    theirs.choose(&mut rand::rng()).or(waiters.iter().choose(&mut rand::rng())).copied()
}

/// As many of the IDs as are asked for at once, chosen and ordered at random.
pub(super) fn some_of(ids: impl Iterator<Item = EventId>) -> Vec<EventId> {
    let mut ids = ids.choose_multiple(&mut rand::rng(), ASKED);
    ids.shuffle(&mut rand::rng());
    ids
}

pub(super) async fn fetch(
    syncing: &Syncing,
    sync: &RoomSync,
    holder: &Holder,
    ids: Vec<EventId>,
) -> Outcomes {
    let (Holder::Matrix(name) | Holder::Roomstate(name)) = holder;
    let server = name.clone();
    // The room would take nothing from a stranger, who is not to learn these IDs either.
    let role = sync.room.run(Priority::Live, move |room| role_as_source(room, &server)).await;
    match role {
        Ok(Role::Entering) => {
            sync.room.spawn(try_entrant(syncing.clone(), sync.room.clone(), name.clone()));
            return Outcomes::new();
        }
        Ok(role) if !role.is_stranger() && !ids.is_empty() => {}
        _ => return Outcomes::new(),
    }
    match holder {
        Holder::Matrix(name) => {
            syncing.host().fetch_and_save_from_matrix(&sync.room, name, ids).await
        }
        Holder::Roomstate(name) => {
            fetch_by_id(Remote { syncing, room: &sync.room, name }, &ids).await
        }
    }
}

/// Asks a roomstate server for some events, and offers them to the room.
pub(super) async fn fetch_by_id(remote: Remote<'_>, ids: &[EventId]) -> Outcomes {
    let events = remote.packed(ids, TIMERS.sync.sync_request).await.unwrap_or_else(|error| {
        tracing::debug!(remote = remote.name, %error, "cannot fetch events by ID");
        Vec::new()
    });
    let source = Source::Fetched(remote.name.into());
    remote.syncing.host().submit(source, Priority::Live, events).await.unwrap_or_default()
}
