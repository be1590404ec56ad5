//! Asking each remote server, in one request, about all the idle rooms that it may hold.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use roomstate_event::{RoomId, ServerName};
use roomstate_federation::{ClientError, now};
use roomstate_protocol::hearing::Reply;
use roomstate_protocol::sync::idle_rooms::{Answer, Difference, List, Question, Tag};
use roomstate_protocol::{Backoff, Time};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::PATH;
use crate::rooms::IdleNote;
use crate::sync::{Syncing, TIMERS, hearing};
use crate::{RoomHandle, Standing};

/// How many servers are asked at once.
const SERVERS_AT_ONCE: usize = 256;
/// With more servers than this, rounds get longer. Connections are kept to about so many.
const SERVERS_AT_FULL_PACE: usize = 100;
/// An answer has at most a room ID and a word for each room.
const ANSWER_BYTES_PER_ROOM: usize = 2048;

/// One idle room, as one server is asked about it.
struct Entry {
    room: RoomHandle,
    /// The entry ends when the room no longer has this note.
    note: Arc<IdleNote>,
    tag: Option<Tag>,
    /// After a start, all the room's entries share this. It serves once the last has let go.
    consulting: Option<Arc<()>>,
}

/// The questions to one server.
struct Asker {
    syncing: Syncing,
    name: ServerName,
    /// All askers share these.
    places: Arc<Semaphore>,
    new: mpsc::UnboundedReceiver<Entry>,
    entries: BTreeMap<RoomId, Entry>,
    /// What the server has of those.
    list: List,
    /// When the first request left.
    began: Option<Time>,
}

/// How a round of questions has ended.
enum Round {
    Answered,
    /// The server does not know the question. It speaks only Matrix, or runs an earlier release.
    Unknown,
    Failed,
}

/// Hands each room that is unloaded to the tasks of its servers.
pub(in crate::sync) async fn keep_asking(
    syncing: Syncing,
    mut rooms: mpsc::UnboundedReceiver<RoomHandle>,
) {
    let mut tasks = JoinSet::new();
    let mut askers = BTreeMap::<ServerName, mpsc::UnboundedSender<Entry>>::new();
    let (places, mut batch) = (Arc::new(Semaphore::new(SERVERS_AT_ONCE)), Vec::new());
    while rooms.recv_many(&mut batch, usize::MAX).await > 0 {
        let mut started = Vec::new();
        for (name, entry) in batch.drain(..).flat_map(entries_of) {
            let unsent = match askers.get(&name) {
                Some(asker) => asker.send(entry).err().map(|it| it.0),
                None => Some(entry),
            };
            if let Some(entry) = unsent {
                let (asker, new) = mpsc::unbounded_channel();
                let _ = asker.send(entry);
                askers.insert(name.clone(), asker);
                let (syncing, places) = (syncing.clone(), places.clone());
                let (entries, list, began) = Default::default();
                started.push(Asker { syncing, name, places, new, entries, list, began });
            }
        }
        started.into_iter().for_each(|asker| drop(tasks.spawn(asker.run())));
        if std::iter::from_fn(|| tasks.try_join_next()).count() > 0 {
            askers.retain(|_, asker| !asker.is_closed());
        }
    }
}

fn entries_of(room: RoomHandle) -> Vec<(ServerName, Entry)> {
    let Some(note) = room.idle_note() else { return Vec::new() };
    let consulting = (room.summary().standing == Standing::Consulting).then(Arc::default);
    let entry =
        |tag| Entry { room: room.clone(), note: note.clone(), tag, consulting: consulting.clone() };
    note.sync.servers.iter().map(|(name, tag)| (name.clone(), entry(*tag))).collect()
}

impl Entry {
    fn end_consulting(&mut self) {
        if self.consulting.take().and_then(Arc::into_inner).is_some() {
            self.room.mark_consulted(&self.note);
        }
    }
}

impl Asker {
    /// It ends when no room is left. Whatever is sent to it after that starts another.
    async fn run(mut self) {
        let (timers, mut backoff) = (&TIMERS.sync, Backoff::new(&TIMERS.retry));
        loop {
            self.update_entries();
            if self.entries.is_empty() {
                self.new.close();
                self.update_entries();
                if self.entries.is_empty() {
                    return;
                }
            }
            let pause = match self.round().await {
                Round::Answered => {
                    backoff.reset();
                    timers.idle_round
                }
                Round::Unknown => *TIMERS.matrix.greeting_retry.end(),
                Round::Failed => {
                    let pause = backoff.fail(&mut rand::rng());
                    let has_resident = self.entries.values().any(|it| it.tag.is_some());
                    let pause = if has_resident { pause.min(timers.idle_round) } else { pause };
                    self.give_up_consulting().map_or(pause, |left| pause.min(left))
                }
            };
            self.rest(pause).await;
        }
    }

    /// A long pause ends early when a room turns out to have synced with the server.
    async fn rest(&mut self, pause: Duration) {
        let slowdown = Arc::strong_count(&self.places).div_ceil(SERVERS_AT_FULL_PACE) as u32;
        let is_consulting = self.entries.values().any(|it| it.consulting.is_some());
        let slowdown = if is_consulting { 1 } else { slowdown };
        let (least, pause) = (pause.min(TIMERS.sync.idle_round) * slowdown, pause * slowdown);
        sleep(least).await;
        let resident = async {
            while let Some(entry) = self.new.recv().await {
                let is_resident = entry.tag.is_some();
                self.entries.insert(entry.room.room_id().clone(), entry);
                if is_resident {
                    return;
                }
            }
        };
        let _ = timeout(pause - least, resident).await;
    }

    fn update_entries(&mut self) {
        while let Ok(entry) = self.new.try_recv() {
            self.entries.insert(entry.room.room_id().clone(), entry);
        }
        self.entries
            .retain(|_, it| it.room.idle_note().is_some_and(|note| Arc::ptr_eq(&note, &it.note)));
    }

    /// Asks until the server has the whole list, and has answered for it.
    async fn round(&mut self) -> Round {
        let mut may_begin_anew = true;
        loop {
            let (question, is_all) = self.list.question(&self.entries, |it| it.tag);
            let (asked_at, answer) = self.ask(&question).await;
            let answer = match answer {
                Ok(answer) => answer,
                Err(ClientError::Refused(error)) if matches!(error.status.as_u16(), 404 | 405) => {
                    self.take_as_absent();
                    return Round::Unknown;
                }
                Err(error) => {
                    tracing::debug!(remote = self.name.as_str(), %error, "cannot compare idle rooms");
                    return Round::Failed;
                }
            };
            self.list.apply(&question);
            if !answer.is_list_lost {
                self.take(&answer, asked_at, is_all);
                self.take_heard(&answer, asked_at);
            } else if !std::mem::take(&mut may_begin_anew) {
                self.list = List::default();
                return Round::Failed;
            }
            self.list.follow(&answer);
            if is_all && !answer.is_list_lost {
                return Round::Answered;
            }
            self.entries.retain(|_, it| it.room.is_idle());
        }
    }

    /// Also says when the request left.
    async fn ask(&mut self, question: &Question) -> (Time, Result<Answer, ClientError>) {
        let _place = self.places.acquire().await;
        let (asked_at, rooms) = (now().time, self.list.rooms().len() + question.add.len());
        self.began.get_or_insert(asked_at);
        let request = self.syncing.client.post(&self.name, PATH).json(question);
        let request = request
            .timeout(TIMERS.sync.sync_request)
            .max_response_bytes((rooms + 1) * ANSWER_BYTES_PER_ROOM);
        (asked_at, async { request.send().await?.json().await }.await)
    }

    /// Acts on an answer, which says nothing of the rooms that the server has yet to be told.
    fn take(&mut self, answer: &Answer, asked_at: Time, is_told_all: bool) {
        let (list, hearings) = (&self.list, &self.syncing.context().hearings);
        for (room_id, entry) in
            self.entries.iter_mut().filter(|(id, it)| is_told_all || list.get(id) == Some(it.tag))
        {
            let reply = match answer.rooms.get(room_id) {
                None if entry.tag.is_some() => Reply::NothingNew,
                None => Reply::NotHeld,
                Some(Difference::CatchingUp) => Reply::Inconclusive,
                Some(Difference::Busy) if entry.consulting.is_none() => continue,
                Some(Difference::Busy | Difference::Changed) => {
                    sync_soon(&self.syncing, &entry.room, &self.name);
                    continue;
                }
            };
            // A room that has met a loss meanwhile may no longer have what it had.
            if entry.room.is_idle() {
                hearings.note(room_id, &self.name, reply, asked_at);
                entry.end_consulting();
            }
        }
    }

    /// Notes whom a replica has heard, in the rooms in which it has nothing that we lack.
    fn take_heard(&self, answer: &Answer, asked_at: Time) {
        let context = self.syncing.context();
        if !context.is_replica(&self.name) {
            return;
        }
        let (list, mut unread) = (Vec::from_iter(self.list.rooms()), Vec::new());
        for group in &answer.heard {
            for &(room_id, tag) in group.among(&list) {
                let is_confirmed = tag.is_some() && !answer.rooms.contains_key(room_id);
                let entry =
                    self.entries.get(room_id).filter(|it| it.tag == *tag && it.room.is_idle());
                let Some(entry) = entry.filter(|_| is_confirmed) else { continue };
                context.hearings.with(room_id, |it| {
                    hearing::take_passed_on(it, &group.heard, asked_at);
                    unread.extend(
                        (!it.facts.servers.contains_key(&group.heard.server))
                            .then_some(&entry.room),
                    );
                });
            }
        }
        // Only the room's state tells whether such a server counts.
        for room in unread {
            if !context.hearings.with(room.room_id(), |it| {
                it.has_evidence(now().time + TIMERS.sync.hearing / 3, &TIMERS)
            }) {
                sync_soon(&self.syncing, room, &self.name);
            }
        }
    }

    /// A server that has synced a room without knowing our question has to be asked by that room itself.
    fn take_as_absent(&mut self) {
        self.list = List::default();
        for entry in self.entries.values_mut() {
            match entry.tag {
                Some(_) => sync_soon(&self.syncing, &entry.room, &self.name),
                None => entry.end_consulting(),
            }
        }
    }

    /// A start waits for a silent server as long as a loaded room would. Returns what is left of that time.
    fn give_up_consulting(&mut self) -> Option<Duration> {
        let left = TIMERS.replicas.consult_residents.saturating_sub(now().since(self.began?));
        if !left.is_zero() {
            return Some(left);
        }
        let context = self.syncing.context();
        let is_witness = context.settings.witnesses.servers.contains(&self.name);
        for (room_id, entry) in self.entries.iter_mut().filter(|it| it.1.consulting.is_some()) {
            if is_witness && entry.room.is_idle() {
                context.hearings.set_awaits_witnesses(room_id, true);
            }
            entry.end_consulting();
        }
        None
    }
}

/// Has a room loaded, to sync with a server that may have news.
fn sync_soon(syncing: &Syncing, room: &RoomHandle, name: &ServerName) {
    syncing.room(room).heard_from(name, true);
}
