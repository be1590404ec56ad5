//! Finding the [followers](super::followers) among servers whose events the operator has brought.
//!
//! Each is sent an empty transaction, whose answer says what it runs. A room may have thousands,
//! of which many are gone, so none is taken for a follower before it has answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join_all, ready};
use futures::{StreamExt, stream};
use roomstate_event::ServerName;
use roomstate_federation::{HostPort, now};
use roomstate_node::rooms::{has_unmet_servers, idle, note_all_servers_met, note_unmet_servers};
use roomstate_node::tables::OLDER_ROOMS_NOTED;
use roomstate_node::{Commit, JobError, LiveRoom, Priority, RoomHandle, Source};
use roomstate_protocol::{Backoff, Time, Timers};
use tokio::time::{sleep, timeout};

use super::Matrix;
use super::followers::{self, add_follower, follow_with};
use super::former_followers::recall_removed;
use super::outbox::{Answer, send_transaction};
use super::roster::roster;

const TIMERS: Timers = Timers::DEFAULT;
/// How many servers of one room are greeted at once.
pub(super) const GREETED_AT_ONCE: usize = 32;

/// Begins to greet in every room. `found` are those that the folder had at the start.
pub(super) async fn start(matrix: Matrix, found: Vec<RoomHandle>) {
    let _ = note_older_rooms(&matrix, found).await;
    matrix.rooms.clone().for_each_room(move |room| keep_greeting(matrix.clone(), room));
}

/// Tells each follower that we are back, until it answers, and now and then that we are still here. A
/// Synapse sends only its own events, and none for ten minutes or more after a failure, unless it hears
/// from us. We cannot tell that it has had one.
pub(super) async fn resume_and_greet(matrix: Matrix) {
    matrix.spawn(crate::handshake::declines::resume(matrix.clone()));
    let mut names = followers::resume(&matrix).await;
    let mut backoff = Backoff::gentle(&TIMERS.matrix.greeting_retry);
    loop {
        let next_round = now().time + TIMERS.matrix.greeting_round.max(time_for(names.len()));
        while !names.is_empty() && now().time < next_round {
            let greet = |name| {
                let matrix = &matrix;
                async move { send_greeting(matrix, &name).await.is_none().then_some(name) }
            };
            let silent = stream::iter(names).map(greet).buffer_unordered(GREETED_AT_ONCE);
            names = silent.filter_map(ready).collect().await;
            let pause = pause_before_retry(&mut backoff, names.len());
            sleep(pause.min(next_round.since(now().time))).await;
        }
        sleep(next_round.since(now().time)).await;
        names = followers::all_allowed(&matrix).await;
    }
}

/// Earlier versions did not note what the operator had brought, so any of their rooms may be such.
async fn note_older_rooms(matrix: &Matrix, found: Vec<RoomHandle>) -> Result<(), JobError> {
    let (records, losses) = (&matrix.rooms.context().records, &matrix.rooms.context().losses);
    if records.run(|it| it.get(OLDER_ROOMS_NOTED, &[])).await?.is_some() {
        return Ok(());
    }
    let note = |room: &mut LiveRoom| Ok(note_unmet_servers(room)?);
    let noted = join_all(found.iter().map(|room| room.run_admitted(Priority::Bulk, note))).await;
    noted.into_iter().collect::<Result<(), _>>()?;
    // A room that cannot be read gets its note at a later start.
    if losses.all().iter().flat_map(|it| &it.room_id).any(|it| losses.unreadable(it).is_some()) {
        return Ok(());
    }
    records.run(|it| it.put(OLDER_ROOMS_NOTED, &[], &[])).await
}

/// Greets a room's unmet servers, and again after growing pauses those that have not answered.
async fn keep_greeting(matrix: Matrix, room: RoomHandle) {
    let (mut commits, mut summary) = (room.commits(), room.watch());
    let mut retries = BTreeMap::<ServerName, (Backoff, Time)>::new();
    while summary.wait_for(|it| it.standing.is_serving()).await.is_ok() {
        let _ = follow_with(&matrix, &room, recall_removed).await;
        let Ok(unmet) = room.run(Priority::Bulk, unmet_servers).await else {
            sleep(*TIMERS.matrix.greeting_retry.start()).await;
            continue;
        };
        retries.retain(|name, _| unmet.as_ref().is_some_and(|it| it.contains(name)));
        let is_due = |name: &ServerName| retries.get(name).is_none_or(|it| it.1 <= now().time);
        let due = Vec::from_iter(unmet.iter().flatten().filter(|it| is_due(it)).cloned());
        let greetings = due.clone().into_iter().map(|name| greet(&matrix, &room, name));
        let answers = stream::iter(greetings).buffered(GREETED_AT_ONCE);
        let answered = answers.filter(|&has_answered| ready(has_answered)).count().await;
        let silent = unmet.as_ref().map_or(0, BTreeSet::len) - answered;
        for name in due {
            let new = || (Backoff::gentle(&TIMERS.matrix.greeting_retry), now().time);
            let (backoff, next_try) = retries.entry(name).or_insert_with(new);
            *next_try = now().time + pause_before_retry(backoff, silent);
        }
        // While the note is there, any event may be the one that gives us something to send.
        let is_news =
            |it: Commit| unmet.is_some() || it.source.is_none_or(|it| it == Source::Operator);
        let news = async { while commits.next().await.is_some_and(|it| !is_news(it)) {} };
        match retries.values().map(|(_, next_try)| *next_try).min() {
            Some(next_try) => drop(timeout(next_try.since(now().time), news).await),
            None => idle(news).await,
        }
        let pauses = if unmet.is_some() { &TIMERS.matrix.greeting_retry } else { &TIMERS.retry };
        // Listing a room's servers takes longer the more it has.
        sleep((time_for(silent) / GREETED_AT_ONCE as u32).max(*pauses.start())).await;
        while commits.try_next().is_some() {}
    }
}

/// A room's `silent` servers share one place among the greetings, so their number adds no work.
fn pause_before_retry(backoff: &mut Backoff, silent: usize) -> Duration {
    backoff.fail(&mut rand::rng()).max(time_for(silent))
}

/// How long so many greetings take, one after the other.
fn time_for(greetings: usize) -> Duration {
    TIMERS.matrix.greeting_pace.mul_f64(greetings as f64)
}

/// The servers to greet now, or `None` if all have been met.
fn unmet_servers(room: &mut LiveRoom) -> Result<Option<BTreeSet<ServerName>>, JobError> {
    if !has_unmet_servers(room)? {
        return Ok(None);
    }
    if !takes_part(room) {
        return Ok(Some(BTreeSet::new()));
    }
    let present = room.present().state()?;
    let mut names = BTreeSet::from_iter(room.joined_servers(present));
    names.retain(|name| !is_ours(room, name) && HostPort::parse(name).is_some());
    let roster = roster(room)?;
    names.retain(|name| !roster.has_met(name));
    // The present may lack a join that still waits, or that is on a branch yet to be merged.
    if names.is_empty() && room.waiting_len() == 0 && has_merged_all(room)? {
        note_all_servers_met(room)?;
        return Ok(None);
    }
    Ok(Some(names))
}

/// A server that only holds a room has nothing to send, and need not tell anybody of its copy.
pub(super) fn takes_part(room: &mut LiveRoom) -> bool {
    let settings = &room.context.clone().settings;
    let mut ours = settings.replica_names().into_iter().chain([settings.name.clone()]);
    ours.any(|name| room.has_heard_of(&name))
}

pub(super) fn is_ours(room: &LiveRoom, name: &ServerName) -> bool {
    *name == room.context.settings.name || room.context.settings.is_replica(name)
}

fn has_merged_all(room: &mut LiveRoom) -> Result<bool, JobError> {
    let parents = room.present().parents()?;
    Ok(room.heads().iter().all(|head| parents.contains(head)))
}

/// Returns whether the server has answered. One of which nothing is noted here stays unmet.
pub(super) async fn greet(matrix: &Matrix, room: &RoomHandle, name: ServerName) -> bool {
    match send_greeting(matrix, &name).await {
        Some(Answer { roomstate: false, .. }) => drop(add_follower(matrix, room, &name).await),
        Some(Answer { roomstate: true, .. }) => {
            let note = move |room: &mut LiveRoom| Ok(roster(room)?.mistaken.insert(name));
            let _ = room.run(Priority::Bulk, note).await;
        }
        None => return false,
    }
    true
}

async fn send_greeting(matrix: &Matrix, name: &ServerName) -> Option<Answer> {
    let greeting = timeout(TIMERS.matrix.greeting, send_transaction(matrix, name, Vec::new()));
    tokio::join!(greeting, sleep(TIMERS.matrix.greeting_pace)).0.ok()?.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thousands_of_dead_servers_get_two_greetings_a_second_and_a_single_one_is_soon_tried_again() {
        let pause = |silent| {
            pause_before_retry(&mut Backoff::gentle(&TIMERS.matrix.greeting_retry), silent)
        };
        assert!(pause(4000) >= Duration::from_secs(2000) && pause(1) <= Duration::from_secs(1));
    }
}
