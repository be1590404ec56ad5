//! Finding out what the servers run whose joins other residents have brought.
//!
//! The resident that took a join may go down before it has told anybody of a new
//! [follower](super::followers). So each resident asks the one that has brought it the join, which
//! answers only what it knows for sure. If that fails, it greets the new server itself. Only the
//! neighbours of a silent resident do so, and all the others hear the outcome from those.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::{Path, State};
use futures::{StreamExt, stream};
use roomstate_event::{EventId, RoomId, ServerName, server_of};
use roomstate_federation::{ClientError, HostPort, MatrixError, Signed, now, sleep_until};
use roomstate_node::rooms::{Commits, has_unmet_servers, idle_if};
use roomstate_node::tables::NEWCOMERS;
use roomstate_node::{Commit, JobError, LiveRoom, Priority, RoomHandle, Source, room_path};
use roomstate_protocol::{Backoff, Time, Timers};
use roomstate_room::{Effect, Position};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Matrix;
use super::followers::{MAX_FOLLOWERS, hear_of};
use super::greetings::{GREETED_AT_ONCE, greet, is_ours, takes_part};
use super::roster::{LOOK_BACK, roster};

const TIMERS: Timers = Timers::DEFAULT;
/// A resident that is unsure is asked so often. An answer may take one round for each hop of the join.
const MAX_QUESTIONS: u32 = 12;

/// The servers of one room of which we do not know yet what they run.
#[derive(Default)]
struct Newcomers {
    all: BTreeMap<ServerName, Newcomer>,
    /// The log has been searched for joins up to here.
    searched: Position,
}

struct Newcomer {
    /// Who has brought its join. If that is not known, any resident is asked.
    resident: Option<ServerName>,
    questions: u32,
    greetings: Backoff,
    not_before: Time,
}

/// The newcomers that are due, by the resident to ask. Those without one are greeted.
type Round = BTreeMap<Option<ServerName>, Vec<ServerName>>;

/// What a resident says of the servers that it was asked about. The others run roomstate.
#[derive(Default, Deserialize, Serialize)]
pub(super) struct Answer {
    followers: BTreeSet<ServerName>,
    unsure: BTreeSet<ServerName>,
}

/// Follows a room's joins, and finds the followers among their servers.
pub(super) async fn keep_meeting(matrix: Matrix, room: RoomHandle) {
    let (mut commits, mut new) = (room.commits(), Vec::new());
    loop {
        new.extend(std::iter::from_fn(|| commits.try_next()));
        let (unsearched, any_resident) = (new.clone(), matrix.sync.room(&room).residents(1).pop());
        let plan = move |room: &mut LiveRoom| {
            unsearched.iter().try_for_each(|commit| search(room, commit))?;
            let round = due(room, any_resident)?;
            Ok((round, newcomers(room)?.all.values().map(|it| it.not_before).min()))
        };
        let planned = room.run_admitted(Priority::Feed, plan).await;
        let (round, next_round) = planned.inspect(|_| new.clear()).unwrap_or_default();
        // The pause keeps the room loaded, so without newcomers it only spares a busy room some jobs.
        let pause = if next_round.is_some() {
            TIMERS.matrix.newcomers_round
        } else {
            *TIMERS.retry.start()
        };
        let work = async {
            meet(&matrix, &room, round).await;
            sleep(pause).await;
        };
        // The room soon forgets who has delivered what, so we listen all the while.
        tokio::select! {
            biased;
            () = work => {}
            () = gather(&mut commits, &mut new) => return,
        }
        if new.is_empty() {
            tokio::select! {
                biased;
                commit = commits.next() => new.extend(commit),
                () = idle_if(next_round.is_none(), sleep_until(next_round)) => {}
            }
        }
    }
}

async fn gather(commits: &mut Commits, new: &mut Vec<Commit>) {
    while let Some(commit) = commits.next().await {
        new.push(commit);
    }
}

/// Tells a resident which of some servers are followers.
pub(super) async fn answer(
    State(matrix): State<Matrix>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Json<Answer>, MatrixError> {
    let (room, mut names) = (matrix.room(&room_id)?, request.json::<Vec<ServerName>>()?);
    names.truncate(MAX_FOLLOWERS);
    let sort = move |room: &mut LiveRoom| {
        let searched = newcomers(room)?.searched;
        let (unsearched, mut answer) = (joiners(room, searched, room.end()), Answer::default());
        for name in names {
            if roster(room)?.followers.contains_key(&name) {
                answer.followers.insert(name);
            } else if newcomers(room)?.all.contains_key(&name)
                || unsearched.contains(&name)
                || !room.has_heard_of(&name)
            {
                answer.unsure.insert(name);
            }
        }
        Ok(answer)
    };
    Ok(Json(room.run_for(&request.origin, Priority::Live, sort).await?))
}

async fn meet(matrix: &Matrix, room: &RoomHandle, mut round: Round) {
    // A greeting may take long, and the room's other newcomers need not wait for it.
    let (greeter, greeted, names) = (matrix.clone(), room.clone(), round.remove(&None));
    if let Some(names) = names {
        room.spawn(async move {
            let greetings = names.into_iter().map(|name| greet(&greeter, &greeted, name));
            stream::iter(greetings).buffered(GREETED_AT_ONCE).count().await;
        });
    }
    let questions = round.into_iter().filter_map(|(resident, names)| Some((resident?, names)));
    let questions = Vec::from_iter(questions.map(|(it, names)| ask(matrix, room, it, names)));
    stream::iter(questions).buffered(GREETED_AT_ONCE).count().await;
}

async fn ask(
    matrix: &Matrix,
    room: &RoomHandle,
    resident: ServerName,
    names: Vec<ServerName>,
) -> Result<(), MatrixError> {
    let request = matrix.client.post(&resident, room_path(room.room_id(), "newcomers"));
    let request = request.json(&names).timeout(TIMERS.matrix.greeting);
    let answer = match async { request.send().await?.json::<Answer>().await }.await {
        Ok(answer) => Some(answer),
        // A resident that is busy is still there, and will find out.
        Err(ClientError::Refused(error)) if error.retry_after().is_some() => return Ok(()),
        Err(_) => None,
    };
    if let Some(Answer { followers, .. }) = &answer {
        let followers = names.iter().filter(|it| followers.contains(*it));
        hear_of(matrix, room, followers.cloned().collect()).await?;
    }
    let note = move |room: &mut LiveRoom| {
        for name in names {
            match &answer {
                Some(answer) if answer.unsure.contains(&name) => {}
                // One that has not become a follower yet has its join on a branch that is not merged.
                Some(answer) if answer.followers.contains(&name) => {}
                Some(_) => forget(room, &name)?,
                None => {
                    _ = newcomers(room)?
                        .all
                        .entry(name)
                        .and_modify(|it| it.questions = MAX_QUESTIONS)
                }
            }
        }
        Ok(())
    };
    Ok(room.run_admitted(Priority::Feed, note).await?)
}

/// Forgets the newcomers that need no more looking into, and lists those whose turn it is.
fn due(room: &mut LiveRoom, any_resident: Option<ServerName>) -> Result<Round, JobError> {
    let (mut round, is_serving) = (Round::new(), room.require_serving().is_ok());
    let is_due = |it: &Newcomer| is_serving && it.not_before <= now().time;
    let names = newcomers(room)?.all.iter().filter(|it| is_due(it.1)).map(|it| it.0.clone());
    for name in Vec::from_iter(names.take(MAX_FOLLOWERS)) {
        let newcomer = newcomers(room)?.all.get_mut(&name);
        let resident = newcomer.and_then(|it| it.take_turn(any_resident.as_ref()));
        // A server that has brought its own join has shown what it runs.
        if resident.as_ref() == Some(&name)
            || roster(room)?.has_met(&name)
            || resident.is_none() && !room.present().is_in_room(&name)?
        {
            forget(room, &name)?;
        } else if resident.is_some() || takes_part(room) && room.present().check_acl(&name).is_ok()
        {
            round.entry(resident).or_default().push(name);
        }
    }
    Ok(round)
}

/// Notes the servers whose joins are among a commit's events.
fn search(room: &mut LiveRoom, commit: &Commit) -> Result<(), JobError> {
    let (start, end) =
        (commit.positions.start.max(newcomers(room)?.searched), commit.positions.end);
    if commit.incarnation != room.incarnation() || start >= end {
        return Ok(());
    }
    let names = joiners(room, start, end);
    let resident = match &commit.source {
        Some(Source::Pushed(from) | Source::Gossiped(from) | Source::Fetched(from)) => {
            Some(from.name.clone())
        }
        Some(Source::Operator) | None => None,
    };
    // All the servers of a room that has something from the operator are greeted anyway.
    let is_greeted = resident.is_none() && has_unmet_servers(room)?;
    for name in names.iter().filter(|_| !is_greeted && commit.source != Some(Source::Operator)) {
        if !roster(room)?.has_met(name) && !newcomers(room)?.all.contains_key(name) {
            let row = resident.as_ref().map_or(&[][..], |it| it.as_bytes());
            room.log_mut().put(NEWCOMERS, name.as_bytes(), row)?;
            newcomers(room)?.all.insert(name.clone(), Newcomer::new(resident.clone()));
        }
    }
    newcomers(room)?.searched = end;
    if names.is_empty() { Ok(()) } else { store_searched(room, end) }
}

/// The other servers that have a join in a part of the log.
fn joiners(room: &LiveRoom, start: Position, end: Position) -> BTreeSet<ServerName> {
    let joins = start.until(end).filter(|&it| room.effect_at(it) == Effect::Joins);
    let names = BTreeSet::from_iter(joins.filter_map(|it| server_of(room.sender_at(it))));
    let names = names.into_iter().filter(|it| HostPort::parse(it).is_some()).map(ServerName::from);
    names.filter(|it| !is_ours(room, it)).collect()
}

fn forget(room: &mut LiveRoom, name: &ServerName) -> Result<(), JobError> {
    newcomers(room)?.all.remove(name);
    Ok(room.log_mut().delete(NEWCOMERS, name.as_bytes())?)
}

fn store_searched(room: &mut LiveRoom, end: Position) -> Result<(), JobError> {
    let last = room.id_at(end.back(1));
    Ok(room.log_mut().put(NEWCOMERS, &[], last.as_bytes())?)
}

fn newcomers(room: &mut LiveRoom) -> Result<&mut Newcomers, JobError> {
    let newcomers = match room.slot::<Option<Newcomers>>().0.take() {
        Some(newcomers) => newcomers,
        None => read(room)?,
    };
    Ok(room.slot::<Option<Newcomers>>().0.insert(newcomers))
}

fn read(room: &mut LiveRoom) -> Result<Newcomers, JobError> {
    let name_in = |bytes: &[u8]| ServerName::from(&*String::from_utf8_lossy(bytes));
    let (mut all, mut last) = (BTreeMap::new(), None);
    room.log_mut().each(NEWCOMERS, |name, row| match name {
        [] => last = row.try_into().ok().map(EventId::from_bytes),
        _ => _ = all.insert(name_in(name), Newcomer::new((!row.is_empty()).then(|| name_in(row)))),
    })?;
    // Without that row, the events that were read from disk are searched only if they are recent.
    let searched = last.and_then(|id| room.position(&id)).map(|it| it + 1);
    Ok(Newcomers { all, searched: searched.unwrap_or(room.end().back(LOOK_BACK)) })
}

impl Newcomer {
    /// The first question waits for a round, in which the resident that took the join notes what it knows.
    fn new(resident: Option<ServerName>) -> Self {
        let greetings = Backoff::gentle(&TIMERS.matrix.greeting_retry);
        Self {
            resident,
            questions: 0,
            greetings,
            not_before: now().time + TIMERS.matrix.newcomers_round,
        }
    }

    /// The resident to ask now. Without one, the newcomer is to be greeted.
    fn take_turn(&mut self, any_resident: Option<&ServerName>) -> Option<ServerName> {
        let resident = self.resident.as_ref().or(any_resident).cloned();
        let resident = resident.filter(|_| self.questions < MAX_QUESTIONS);
        match resident {
            Some(_) => self.questions += 1,
            None => {
                let pause = self.greetings.fail(&mut rand::rng());
                self.not_before = now().time + TIMERS.matrix.greeting + pause;
            }
        }
        resident
    }
}
