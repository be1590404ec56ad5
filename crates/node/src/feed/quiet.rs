//! Telling a member, as its witness, which of its quiet rooms are still current. No idle room is loaded
//! for that. [`roomstate_protocol::feed::quiet`] has the idea.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::sync::{Arc, Weak};

use axum::body::Body;
use axum::extract::State;
use axum::response::IntoResponse;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use roomstate_certificate::Freshness;
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::{MatrixError, Signed, now};
use roomstate_protocol::admission::Sender;
use roomstate_protocol::budget::Cost;
use roomstate_protocol::feed::quiet::{Answer, Finding, MAX_CHANGES, Question, SignedAnswer};
use roomstate_protocol::feed::wire::MAX_HEADS;
use roomstate_protocol::hearing::Facts;
use roomstate_protocol::{Time, Timers};
use serde::Serialize;
use tokio::sync::broadcast;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Feeds;
use super::requests::{UNBUFFERED, require_at_most};
use crate::errors::blocking;
use crate::rooms::{Context, IdleNote, freshness_of, has_had_user};
use crate::{JobError, LiveRoom, Priority, RoomHandle};

const TIMERS: Timers = Timers::DEFAULT;
/// How many loaded rooms are asked at once.
const ROOMS_AT_ONCE: usize = 16;
/// With more unread changes the response ends, and the next answer has them all.
const UNREAD_CHANGES: usize = 256;
const MAX_ID_BYTES: usize = 64;

/// The lists that members ask about.
#[derive(Default)]
pub(super) struct Lists(Mutex<HashMap<ServerName, List>>);

/// Between questions it has only rooms that its member may read, so strangers take no memory.
struct List {
    last_question: String,
    asked_at: Time,
    entries: BTreeMap<RoomId, Entry>,
    changes: broadcast::Sender<RoomId>,
}

struct Entry {
    room: RoomHandle,
    heads: Arc<[EventId]>,
    /// What the member was last told.
    told: Finding,
    /// What the present question has found.
    found: Found,
    /// The note of the idle room, if the heads were found current by it.
    current_by: Weak<IdleNote>,
    /// How many events the room had when the member was last found to be allowed to read it.
    readable_at: Option<usize>,
    /// The task that reports a change between two questions. A new entry has none.
    watcher: Option<AbortOnDropHandle<()>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Found {
    Finding(Finding),
    /// The member may not read the room, or the room is gone.
    Refused,
    /// Only a job can tell.
    NeedsJob,
}

pub(super) async fn serve(
    State(feeds): State<Feeds>,
    request: Signed,
) -> Result<impl IntoResponse, MatrixError> {
    let (asker, question) = (request.sender(), request.json::<Question>()?);
    require_at_most(question.add.len() + question.remove.len(), MAX_CHANGES, "rooms")?;
    require_at_most(question.id.len(), MAX_ID_BYTES, "bytes as its ID")?;
    question.add.iter().try_for_each(|it| require_at_most(it.1.len(), MAX_HEADS, "heads"))?;
    let (context, payer) = (feeds.rooms.context().clone(), asker.clone());
    context.check_budget(&asker)?;

    let mut list = feeds.quiet_lists.take(&asker.name, &question)?;
    list.apply(&feeds, &question);
    let changes = list.changes.subscribe();
    let mut list = blocking(move || {
        let began = now().time;
        for entry in list.entries.values_mut() {
            entry.found = entry.look(&context, &payer.name);
        }
        context.charge(&payer, Cost { time: now().since(began), bytes: 0 });
        Ok(list)
    })
    .await?;
    list.ask_loaded_rooms(&asker).await;
    let rooms = list.conclude(&asker);
    let unix_ms = feeds.rooms.context().witness_clock.at(now().time).unix_ms as u64;
    let answer = Answer { rooms, listed: list.entries.len(), unix_ms };
    let answer = SignedAnswer::new(answer, &asker.name, &question, feeds.client.signing_key());
    feeds.quiet_lists.keep(asker.name, list);

    let changes = stream::unfold(changes, |mut changes| async move {
        Some((line(&changes.recv().await.ok()?), changes))
    });
    let lines =
        stream::iter([line(&answer)]).chain(changes.take_until(sleep(TIMERS.feed.member_stale)));
    Ok((UNBUFFERED, Body::from_stream(lines.map(Ok::<_, Infallible>))))
}

fn line(value: &impl Serialize) -> String {
    serde_json::to_string(value).unwrap_or_default() + "\n"
}

impl Lists {
    /// The list that a question goes on from. While one question has it, any other finds it lost.
    fn take(&self, asker: &ServerName, question: &Question) -> Result<List, JobError> {
        let (entries, changes) = match (self.0.lock().remove(asker), &question.after) {
            (_, None) => (BTreeMap::new(), broadcast::Sender::new(UNREAD_CHANGES)),
            (Some(list), Some(id)) if list.last_question == *id => (list.entries, list.changes),
            _ => return Err(JobError::invalid("this witness no longer has that list")),
        };
        Ok(List { last_question: question.id.clone(), asked_at: now().time, entries, changes })
    }

    fn keep(&self, asker: ServerName, list: List) {
        let mut lists = self.0.lock();
        if lists.len() == lists.capacity() {
            lists.retain(|_, it| now().since(it.asked_at) < TIMERS.feed.member_read_only);
        }
        lists.extend((!list.entries.is_empty()).then_some((asker, list)));
    }
}

impl List {
    fn apply(&mut self, feeds: &Feeds, Question { add, remove, .. }: &Question) {
        for room_id in remove.iter().chain(add.iter().map(|it| &it.0)) {
            self.entries.remove(room_id);
        }
        for (room_id, heads) in add {
            let Some(room) = feeds.rooms.get_unheld(room_id) else { continue };
            let (heads, told, found) = (heads[..].into(), Finding::Unknown, Found::NeedsJob);
            let (current_by, readable_at, watcher) = Default::default();
            let entry = Entry { room, heads, told, found, current_by, readable_at, watcher };
            self.entries.insert(room_id.clone(), entry);
        }
    }

    /// A room that is slow to answer must not make all the others stale.
    async fn ask_loaded_rooms(&mut self, asker: &Sender) {
        let open =
            Vec::from_iter(self.entries.values_mut().filter(|it| it.found == Found::NeedsJob));
        let asking = stream::iter(open).for_each_concurrent(ROOMS_AT_ONCE, |entry| async move {
            let (found, events) = ask_room(&entry.room, asker, &entry.heads).await;
            (entry.found, entry.readable_at) = (found, events);
        });
        let _ = timeout(TIMERS.feed.member_hedge, asking).await;
    }

    /// Returns the findings that are new, and drops the entries that have ended.
    fn conclude(&mut self, asker: &Sender) -> BTreeMap<RoomId, Finding> {
        let mut news = BTreeMap::new();
        self.entries.retain(|room_id, entry| {
            let (finding, stays) = match (entry.found, entry.watcher.is_none()) {
                // A room that the asker may not read looks like one that is not held.
                (Found::Refused, true) => (Finding::Unknown, false),
                (Found::Refused, false) => (Finding::Changed, false),
                (Found::NeedsJob | Found::Finding(Finding::Busy), true) => (Finding::Busy, false),
                (Found::NeedsJob | Found::Finding(Finding::Busy), false) => {
                    (Finding::Unknown, true)
                }
                (Found::Finding(finding), _) => (finding, finding != Finding::Changed),
            };
            if std::mem::replace(&mut entry.told, finding) != finding {
                news.insert(room_id.clone(), finding);
            }
            if stays && entry.watcher.is_none() {
                let (room, heads) = (entry.room.clone(), entry.heads.clone());
                let watching =
                    watch(room, asker.clone(), heads, entry.readable_at, self.changes.clone());
                entry.watcher = Some(AbortOnDropHandle::new(tokio::spawn(watching)));
            }
            stays
        });
        news
    }
}

impl Entry {
    /// What can be found without a job. [`judge`] is the same for a loaded room.
    fn look(&mut self, context: &Context, asker: &ServerName) -> Found {
        let Some(note) = self.room.idle_note() else {
            return match self.room.is_open() && self.room.summary().standing.is_caught_up() {
                _ if self.room.is_removed() => Found::Refused,
                true => Found::NeedsJob,
                false => Found::Finding(Finding::Busy),
            };
        };
        if self.current_by.as_ptr() == Arc::as_ptr(&note) {
            return Found::Finding(Finding::Current);
        }
        let (hearings, room_id) = (&context.hearings, self.room.room_id());
        let (has_user, is_in) =
            hearings.with(room_id, |it| (it.facts.has_user, is_in_room(&it.facts)));
        if !note.sync.is_reader(asker) && self.readable_at != Some(note.resolved) {
            // Only the note of a server with a user lists all the room's servers.
            return if has_user || !is_in { Found::Refused } else { Found::NeedsJob };
        }
        self.readable_at = Some(note.resolved);
        if !note.sync.heads.heads.heads.iter().all(|id| self.heads.contains(id)) {
            return Found::Finding(Finding::Changed);
        }
        if !is_in
            || !self.room.summary().standing.is_caught_up()
            || hearings.awaits_witnesses(room_id)
        {
            return Found::Finding(Finding::Unknown);
        }
        self.current_by = Arc::downgrade(&note);
        Found::Finding(Finding::Current)
    }
}

/// A server that merely holds a copy of a room hears nothing of its new events.
fn is_in_room(facts: &Facts) -> bool {
    !facts.is_removed
        && (facts.has_user || facts.servers.values().any(|it| it.is_replica && it.is_joined))
}

/// Also says how many events the room had, if the asker may read it.
async fn ask_room(
    room: &RoomHandle,
    asker: &Sender,
    heads: &Arc<[EventId]>,
) -> (Found, Option<usize>) {
    let (name, heads) = (asker.name.clone(), heads.clone());
    let job = move |room: &mut LiveRoom| Ok((judge(room, &name, &heads)?, room.len()));
    match room.run_as(asker.clone(), Priority::Feed, job).await {
        Ok((finding, events)) => (Found::Finding(finding), Some(events)),
        Err(error) if error.retry_after().is_some() => (Found::Finding(Finding::Busy), None),
        Err(_) => (Found::Refused, None),
    }
}

fn judge(room: &mut LiveRoom, asker: &str, heads: &[EventId]) -> Result<Finding, JobError> {
    room.require_may_witness()?;
    room.present().require_gossip_access(asker)?;
    let positions: Option<Vec<_>> = heads.iter().map(|id| room.position(id)).collect();
    let Some(positions) = positions else { return Ok(Finding::Unknown) };
    if !room.heads().iter().all(|id| heads.contains(id)) {
        return Ok(Finding::Changed);
    }
    let is_fresh = has_had_user(room) && freshness_of(room, &positions)? != Freshness::UNKNOWN;
    Ok(if is_fresh { Finding::Current } else { Finding::Unknown })
}

/// Reports when a room, which had so many `events`, has moved beyond the heads.
async fn watch(
    room: RoomHandle,
    asker: Sender,
    heads: Arc<[EventId]>,
    mut events: Option<usize>,
    changes: broadcast::Sender<RoomId>,
) {
    let mut summary = room.watch();
    loop {
        let grown = summary.wait_for(|it| Some(it.resolved) != events).await.map(|it| it.resolved);
        let Ok(resolved) = grown else { return };
        events = Some(resolved);
        let (found, _) = Box::pin(ask_room(&room, &asker, &heads)).await;
        if matches!(found, Found::Refused | Found::Finding(Finding::Changed | Finding::Busy)) {
            return drop(changes.send(room.room_id().clone()));
        }
    }
}
