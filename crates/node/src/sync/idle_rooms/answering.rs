//! Telling other servers, without loading any room, whether their idle rooms are still up to date.

use std::collections::{BTreeMap, HashMap};

use axum::Json;
use axum::extract::State;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::{MatrixError, Signed, now};
use roomstate_protocol::Time;
use roomstate_protocol::admission::Sender;
use roomstate_protocol::budget::Cost;
use roomstate_protocol::sync::idle_rooms::{
    Answer, Difference, HeardInRooms, IdleRoom, List, MAX_CHANGES, Question, Tag, Tagged,
};
use roomstate_protocol::sync::wire::Heads;
use tokio::time::timeout;

use crate::errors::blocking;
use crate::sync::heads::{heads_for, renewed};
use crate::sync::log::Reader;
use crate::sync::{Syncing, TIMERS, hearing};
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// How many entries all lists together may have that no room has vouched for. Anybody can make those up.
const MAX_UNVOUCHED: usize = 1 << 16;
/// A list is dropped when its server has missed so many rounds.
const MISSED_ROUNDS: u32 = 24;
const MAX_ROOM_ID_BYTES: usize = 255;
/// How many loaded rooms are asked at once.
const ROOMS_AT_ONCE: usize = 16;

/// The lists that other servers ask about.
#[derive(Default)]
pub(in crate::sync) struct Lists(Mutex<HashMap<ServerName, Kept>>);

struct Kept {
    list: List,
    unvouched: usize,
    asked_at: Time,
}

/// What is found for a list.
#[derive(Default)]
struct Findings {
    differences: BTreeMap<RoomId, Difference>,
    /// How many rooms are here, and may be read by the asker.
    vouched: usize,
    /// The rooms that have to answer for themselves.
    loaded: Vec<(RoomHandle, Tag)>,
    heard: Vec<HeardInRooms>,
}

impl Lists {
    /// Keeps a list. The server that has made up the most loses its own first.
    fn keep(&self, name: ServerName, list: List, vouched: usize) {
        let (mut lists, now) = (self.0.lock(), now().time);
        if list.rooms().is_empty() {
            return;
        }
        if lists.len() == lists.capacity() {
            lists.retain(|_, it| now.since(it.asked_at) < TIMERS.sync.idle_round * MISSED_ROUNDS);
        }
        let unvouched = list.rooms().len() - vouched;
        lists.insert(name, Kept { list, unvouched, asked_at: now });
        while unvouched > 0 && lists.values().map(|it| it.unvouched).sum::<usize>() > MAX_UNVOUCHED
        {
            let greediest =
                lists.iter().max_by_key(|(name, it)| (it.unvouched, *name)).map(|it| it.0.clone());
            greediest.map(|name| lists.remove(&name));
        }
    }
}

impl Findings {
    /// Notes how a room that the asker may read compares.
    fn compare(&mut self, room_id: &RoomId, expected: Tag, (tag, is_serving): (Tag, bool)) {
        self.vouched += usize::from(tag == expected);
        match (tag == expected, is_serving) {
            (true, true) => {}
            (true, false) => self.note(room_id, Difference::CatchingUp),
            (false, _) => self.note(room_id, Difference::Changed),
        }
    }

    fn note(&mut self, room_id: &RoomId, difference: Difference) {
        self.differences.insert(room_id.clone(), difference);
    }
}

pub(in crate::sync) async fn serve(
    State(syncing): State<Syncing>,
    request: Signed,
) -> Result<Json<Answer>, MatrixError> {
    let (asker, question) = (request.sender(), request.json::<Question>()?);
    if question.add.len() + question.remove.len() > MAX_CHANGES
        || question.add.iter().any(|it| it.0.len() > MAX_ROOM_ID_BYTES)
    {
        return Err(MatrixError::invalid_param(format!(
            "name at most {MAX_CHANGES} rooms, by valid IDs"
        )));
    }
    syncing.context().check_budget(&asker)?;
    // While one question has the list, any other finds it lost.
    let mut list =
        syncing.idle_lists.0.lock().remove(&asker.name).map(|it| it.list).unwrap_or_default();
    let (host, payer) = (syncing.clone(), asker.clone());
    let look = move || {
        let began = now().time;
        let findings = list.apply(&question).then(|| look_through(&host, &payer.name, &list));
        host.context().charge(&payer, Cost { time: now().since(began), bytes: 0 });
        Ok((list, findings))
    };
    let (mut list, Some(mut findings)) = blocking(look).await? else {
        return Ok(Json(Answer { is_list_lost: true, ..Answer::default() }));
    };
    ask_loaded_rooms(&syncing, &asker, &mut findings).await;
    let answer = Answer { is_list_lost: false, rooms: findings.differences, heard: findings.heard };
    list.follow(&answer);
    syncing.idle_lists.keep(asker.name, list, findings.vouched);
    Ok(Json(answer))
}

/// An idle room's answer to a resident that is up to date with it. Anything else needs the room itself.
pub(in crate::sync) fn heads_of(
    syncing: &Syncing,
    room: &RoomHandle,
    asker: &ServerName,
    newest: Option<EventId>,
) -> Option<Heads> {
    let note = room.idle_note().filter(|it| it.sync.is_settled_with(asker))?;
    let heads = &noted_answer(syncing, &note.sync, asker)?.heads;
    let has_news = newest.is_some_and(|id| !heads.heads.contains(&id));
    (!has_news).then(|| renewed(syncing, room, heads.clone()))
}

/// What an idle room would answer, if the asker was found to be allowed to read it.
fn noted_answer<'a>(
    syncing: &Syncing,
    room: &'a IdleRoom,
    asker: &ServerName,
) -> Option<&'a Tagged> {
    match syncing.context().is_replica(asker) {
        _ if !room.is_reader(asker) => None,
        true => room.heads_for_replicas.as_deref(),
        false => Some(&room.heads),
    }
}

/// A server that may not read a room learns only what its refusal would tell it: that the room is held.
fn look_through(syncing: &Syncing, asker: &ServerName, list: &List) -> Findings {
    let (mut findings, knows_all_rooms) = (Findings::default(), *syncing.replicas_heard.borrow());
    // This comes first, since a server that is heard later may have brought events.
    if syncing.context().is_replica(asker) {
        let heard_in = |(room_id, tag): (_, &Option<Tag>)| {
            let mut heard =
                tag.map(|_| hearing::to_pass_on(syncing.context(), room_id)).unwrap_or_default();
            heard.retain(|it| {
                it.server != *asker && u128::from(it.age_ms) < TIMERS.sync.hearing.as_millis()
            });
            heard
        };
        findings.heard = HeardInRooms::gather(list.rooms().iter().map(heard_in));
    }
    let mut due = 0;
    for (room_id, expected) in list.rooms() {
        let room = syncing.rooms.get_unheld(room_id).filter(|it| !it.is_removed());
        match (room, *expected) {
            (None, _) if !knows_all_rooms => findings.note(room_id, Difference::Busy),
            (None, None) => {}
            (None, Some(_)) | (Some(_), None) => findings.note(room_id, Difference::Changed),
            (Some(room), Some(expected)) => match room.idle_note() {
                Some(note) => match noted_answer(syncing, &note.sync, asker) {
                    Some(ours) => findings.compare(
                        room_id,
                        expected,
                        (ours.tag, room.summary().standing.is_serving()),
                    ),
                    None => findings.note(room_id, Difference::Changed),
                },
                None => {
                    findings.note(room_id, Difference::Busy);
                    // Thousands of rooms may wait for their turn to be loaded, and only a few may skip it.
                    due += usize::from(!room.is_open());
                    if room.is_open() || due <= ROOMS_AT_ONCE {
                        findings.loaded.push((room, expected));
                    }
                }
            },
        }
    }
    findings
}

/// The rooms that do not answer within half the asker's patience stay busy.
async fn ask_loaded_rooms(syncing: &Syncing, asker: &Sender, findings: &mut Findings) {
    let ask = |(room, expected): (RoomHandle, Tag)| {
        let (host, asker, name) = (syncing.clone(), asker.clone(), asker.name.clone());
        let describe = move |room: &mut LiveRoom| {
            room.present().require_full_access(&name)?;
            let heads = heads_for(&host, Reader::admit(room, &name)?, Vec::new())?;
            Ok((Tag::of(&heads), heads.caught_up))
        };
        async move {
            let found = room.run_as(asker, Priority::Live, describe).await;
            (room, expected, found)
        }
    };
    let mut answers =
        stream::iter(std::mem::take(&mut findings.loaded)).map(ask).buffer_unordered(ROOMS_AT_ONCE);
    let gather = async {
        while let Some((room, expected, found)) = answers.next().await {
            match found {
                Ok(found) => {
                    findings.differences.remove(room.room_id());
                    findings.compare(room.room_id(), expected, found);
                }
                Err(JobError::Overloaded { .. } | JobError::Unavailable(_)) => {}
                Err(_) => findings.note(room.room_id(), Difference::Changed),
            }
        }
    };
    let _ = timeout(TIMERS.sync.sync_request / 2, gather).await;
}
