//! Asking the servers whose word makes a room caught up, before that word gets too old.
//!
//! A roomstate server is asked by an ordinary sync. One that speaks only Matrix is asked here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::{ClientError, now};
use roomstate_protocol::Time;
use roomstate_protocol::hearing::{Hearing, MAX_ASKED, Reply};
use roomstate_protocol::sync::Input;
use roomstate_protocol::sync::wire::Heard;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::room::RoomSync;
use super::{Syncing, TIMERS};
use crate::errors::MAY_HAVE_LOST;
use crate::rooms::{
    Context, Lacked, MAX_NAMED, Sign, demoting_servers, last_own_join, note_sign, restore_lead,
    whom_to_ask,
};
use crate::{JobError, LiveRoom, Priority};

/// How many residents, and how many followers, are drawn as worth asking.
const DRAWN: usize = 4;
/// For how many of our users a follower is asked, until it does not refuse.
const USERS_TRIED: usize = 16;

/// Whom to ask now.
#[derive(Default)]
struct Questions {
    residents: Vec<ServerName>,
    followers: Vec<ServerName>,
    /// Those of the followers whose first answer a send waits for.
    awaited: Vec<ServerName>,
    /// Joined users of ours, without which a follower tells us nothing.
    users: Vec<String>,
    /// The newest join of any of our users.
    last_join: Option<EventId>,
}

pub(super) async fn keep_hearing(syncing: Syncing, sync: Arc<RoomSync>) {
    let (mut summary, mut asking) = (sync.room.watch(), BTreeMap::<_, AbortOnDropHandle<_>>::new());
    while summary.wait_for(|it| it.standing.is_serving()).await.is_ok() {
        let (host, residents) = (syncing.clone(), sync.sources());
        let choose = move |room: &mut LiveRoom| choose(&host, room, residents);
        let questions = sync.room.run(Priority::Live, choose).await.unwrap_or_default();
        questions.residents.into_iter().for_each(|name| sync.tell(Input::Ask(name)));
        asking.retain(|_, task| !task.is_finished());
        for name in questions.followers {
            if let Some(join) = questions.last_join.filter(|_| asking.len() < MAX_ASKED) {
                let ours = (questions.users.clone(), join);
                let ask = ask_follower(syncing.clone(), sync.clone(), name.clone(), ours);
                asking.entry(name).or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(ask)));
            }
        }
        let next_look = Instant::now() + Hearing::pace(&TIMERS);
        for name in questions.awaited {
            if let Some(task) = asking.get_mut(&name) {
                let _ = timeout_at(next_look, task).await;
            }
        }
        syncing.context().hearings.note_followers_asked(sync.room.room_id());
        sleep_until(next_look).await;
    }
}

/// Whom this server has heard, for a replica that asks what it has.
pub(super) fn to_pass_on(context: &Context, room_id: &RoomId) -> Vec<Heard> {
    let now = now().time;
    let heard = context.hearings.with(room_id, |it| it.heard(now, &TIMERS));
    let heard = heard.into_iter().take(MAX_NAMED);
    // Rounding must not make a time younger each time that it is passed on.
    let age_ms = |at| now.since(at).as_millis() as u64 + 1;
    heard.map(|(server, at)| Heard { server, age_ms: age_ms(at) }).collect()
}

/// Notes a server that a replica had heard when it was `asked_at`.
pub(super) fn take_passed_on(hearing: &mut Hearing, heard: &Heard, asked_at: Time) {
    let age = Duration::from_millis(heard.age_ms);
    // A time before our own start cannot be told.
    if age <= asked_at.since(Time::ZERO) {
        hearing.note_passed_on(&heard.server, asked_at - age);
    }
}

/// What it means if a roomstate server does not say what it has.
pub(super) fn reply_in(error: &ClientError) -> Reply {
    match error {
        ClientError::Refused(error) if error.status == 403 => Reply::Refused,
        ClientError::Refused(error) if error.has(MAY_HAVE_LOST) => Reply::Silence,
        // A server that speaks only Matrix does not know the endpoint, and says so by another code.
        ClientError::Refused(error) if error.errcode == "M_NOT_FOUND" => Reply::NotHeld,
        _ => Reply::Silence,
    }
}

fn choose(
    syncing: &Syncing,
    room: &mut LiveRoom,
    residents: Vec<ServerName>,
) -> Result<Questions, JobError> {
    let mut all_followers = syncing.host().followers(room)?;
    // A resident may have been taken for a follower.
    all_followers.retain(|name| !residents.contains(name));
    let residents = residents.choose_multiple(&mut rand::rng(), DRAWN).cloned();
    let chosen = Vec::from_iter(all_followers.iter().filter(|it| room.choice_of(it).is_chosen()));
    chosen.iter().try_for_each(|name| restore_lead(room, name))?;
    chosen.iter().try_for_each(|name| look_for_gap(room, name))?;
    let drawn = all_followers.choose_multiple(&mut rand::rng(), DRAWN).chain(chosen);
    let known = drawn.map(|name| (name.clone(), true)).chain(residents.map(|it| (it, false)));
    let mut names = whom_to_ask(room, &Vec::from_iter(known))?;
    let demoting = demoting_followers(room, &all_followers)?;
    names.retain(|name| !demoting.contains(name));
    let names = demoting.iter().cloned().chain(names);
    let (followers, residents) = names.partition::<Vec<_>, _>(|it| all_followers.contains(it));
    let (users, last_join) = match followers.is_empty() {
        true => Default::default(),
        false => (users_to_ask_for(room)?, last_own_join(room)?),
    };
    let is_awaited = |it: &&ServerName| room.choice_of(it).is_chosen() || demoting.contains(it);
    let awaited = followers.iter().filter(is_awaited).cloned().collect();
    Ok(Questions { residents, followers, awaited, users, last_join })
}

/// After a start: some followers that nobody chose, and that may have demoted a moderator meanwhile.
fn demoting_followers(
    room: &mut LiveRoom,
    followers: &[ServerName],
) -> Result<Vec<ServerName>, JobError> {
    if followers.is_empty() || room.context.hearings.has_asked_followers(room.room_id()) {
        return Ok(Vec::new());
    }
    let mut names = Vec::from_iter(demoting_servers(room)?);
    names.retain(|name| followers.contains(name) && !room.choice_of(name).is_chosen());
    names.iter().try_for_each(|name| restore_lead(room, name))?;
    Ok(names.choose_multiple(&mut rand::rng(), DRAWN).cloned().collect())
}

/// A follower has built on events that we cannot take, if the same ones still wait at the next look.
fn look_for_gap(room: &mut LiveRoom, name: &ServerName) -> Result<(), JobError> {
    let mut earlier = room.slot::<Lacked>().0.0.remove(name).unwrap_or_default();
    earlier.retain(|id| room.position(id).is_none() && !room.is_held_up(id));
    earlier.truncate(MAX_NAMED);
    let is_theirs = |id: &EventId| room.is_waiting_from(id, name) && !room.is_held_up(id);
    let lacked = match earlier.is_empty() {
        true => Vec::from_iter(room.waiting().filter(is_theirs).take(MAX_NAMED)),
        false => room.note_gap(name, earlier.clone()).map(|()| earlier)?,
    };
    room.slot::<Lacked>().0.0.insert(name.clone(), lacked);
    Ok(())
}

/// Some of our joined users, for whom a server that speaks only Matrix may be asked what it has.
pub fn users_to_ask_for(room: &mut LiveRoom) -> Result<Vec<String>, JobError> {
    let (context, state) = (room.context.clone(), room.present().state()?);
    let joins = room.joins_of(state, &context.settings.name);
    let drawn = joins.choose_multiple(&mut rand::rng(), USERS_TRIED);
    Ok(drawn.filter_map(|id| Some(room.key_at(room.position(id)?)?.1.into())).collect())
}

async fn ask_follower(
    syncing: Syncing,
    sync: Arc<RoomSync>,
    name: ServerName,
    (users, last_join): (Vec<String>, EventId),
) {
    let asked_at = now().time;
    let reply = match syncing.host().extremities_of_follower(&sync.room, &name, users).await {
        Ok((ids, are_all)) => match take_extremities(&syncing, &sync, &name, ids).await {
            Ok(true) if are_all => Reply::NothingNew,
            _ => Reply::Inconclusive,
        },
        Err(ClientError::Refused(error)) if error.status == 403 => Reply::Refused,
        Err(_) => Reply::Silence,
    };
    let has_join = reply == Reply::Refused
        && syncing.host().is_denied_by_follower(&sync.room, &name, last_join).await;
    syncing.context().hearings.note(sync.room.room_id(), &name, reply, asked_at);
    if reply == Reply::Refused {
        let note = move |room: &mut LiveRoom| {
            note_sign(room, &name, Sign::Refusal { last_join, has_join })
        };
        let _ = sync.room.run_admitted(Priority::Live, note).await;
    }
}

/// Fetches those of a follower's forward extremities that the room lacks, and says whether it has all now.
async fn take_extremities(
    syncing: &Syncing,
    sync: &RoomSync,
    name: &ServerName,
    ids: Vec<EventId>,
) -> Result<bool, JobError> {
    let keep_lacking = |mut ids: Vec<EventId>| {
        sync.room.run(Priority::Live, move |room| {
            // An assumption can make us reject what the follower has built on.
            let is_astray = |it| room.is_assumed_at(it) && room.verdict_at(it).is_err();
            ids.retain(|id| room.position(id).is_none_or(is_astray));
            Ok(ids)
        })
    };
    let (server, sign) = (name.clone(), Sign::Extremities(ids.clone()));
    sync.room.run_admitted(Priority::Live, move |room| note_sign(room, &server, sign)).await?;
    let mut lacking = keep_lacking(ids).await?;
    if !lacking.is_empty() {
        syncing.host().fetch_and_save_from_matrix(&sync.room, name, lacking.clone()).await;
        sync.ask_for_ancestors(name);
        sync.tell_partners();
        lacking = keep_lacking(lacking).await?;
    }
    let (name, has_all) = (name.clone(), lacking.is_empty());
    let note = move |room: &mut LiveRoom| {
        if has_all {
            note_sign(room, &name, Sign::Extremities(Vec::new()))?;
        }
        if has_all && room.has_gap_with(&name) {
            room.note_gap(&name, Vec::new())?;
        }
        if room.choice_of(&name).is_chosen() {
            let lacked = room.slot::<Lacked>().0.0.entry(name).or_default();
            lacked.retain(|_| !has_all);
            lacking.retain(|id| !lacked.contains(id));
            lacked.extend(lacking);
        }
        Ok(has_all)
    };
    sync.room.run(Priority::Live, note).await
}
