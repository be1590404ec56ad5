//! Finding a follower's place in the log again. Queues are neither copied nor exported, so a lost disk or
//! a move takes them. The follower's forward extremities show which of our events it has.

use std::collections::BTreeSet;
use std::iter::successors;

use roomstate_event::{EventId, ServerName, server_of};
use roomstate_node::rooms::has_unmet_servers;
use roomstate_node::sync::users_to_ask_for;
use roomstate_node::{JobError, LiveRoom, Priority};
use roomstate_protocol::delivery::{Answer, Question};
use roomstate_room::Position;

use super::checking::ask;
use super::send_transaction;
use crate::RemoteHistory;
use crate::gaps::fetch_missing;
use crate::remote_state::is_passing;
use crate::roster::{Follower, LOOK_BACK, Share, note_taken, roster, store_follower};

/// The position of this server's first event, or how far the log has none.
#[derive(Default)]
struct FirstOwn(Option<Position>);

/// A follower that is `known` to have the events up to one position, and is sent those `after` another.
pub(crate) fn guess_place(
    room: &mut LiveRoom,
    name: &ServerName,
    known: Position,
    after: Position,
) -> Result<Follower, JobError> {
    let may_have_lost = !room.context.losses.all().is_empty() || has_unmet_servers(room)?;
    let later = (after + 1).until(room.end());
    let is_guessed = known < after && (may_have_lost || first_own(room) <= after)
        || may_have_lost && !maybe_taken(room, name, later)?.is_empty();
    Ok(Follower { is_guessed, ..Follower::new(Share::OwnEvents, room.id_at(after)) })
}

/// Those of some events that a member may have handed to us. Followers send their own.
fn maybe_taken(
    room: &mut LiveRoom,
    follower: &ServerName,
    positions: impl Iterator<Item = Position>,
) -> Result<Vec<EventId>, JobError> {
    let senders = [follower.clone(), room.context.settings.name.clone()];
    let mut ids = Vec::new();
    for position in positions {
        let origin = ServerName::from(server_of(room.sender_at(position)).unwrap_or_default());
        if !senders.contains(&origin) && !roster(room)?.followers.contains_key(&origin) {
            ids.push(room.id_at(position));
        }
    }
    Ok(ids)
}

/// Corrects a guessed place, before anything is sent that would move the follower's forward extremities.
/// False if that has to be tried again: while it is down, and for the `tries_left` while it is busy.
pub(super) async fn correct_place(
    history: RemoteHistory<'_>,
    tries_left: &mut u32,
) -> Result<bool, JobError> {
    let RemoteHistory { matrix, room, holder } = history;
    let name = holder.clone();
    let look = move |room: &mut LiveRoom| {
        let is_guessed = roster(room)?.followers.get(&name).is_some_and(|it| it.is_guessed);
        let is_due = is_guessed && room.present().check_acl(&name).is_ok();
        is_due.then(|| users_to_ask_for(room)).transpose()
    };
    let Some(users) = room.run(Priority::Feed, look).await? else { return Ok(true) };
    match send_transaction(matrix, holder, Vec::new()).await {
        Ok(answer) if answer.roomstate => return Ok(true),
        Ok(_) => {}
        Err(_) => return Ok(false),
    }
    let tips = match history.forward_extremities(&users).await {
        Err(error) if *tries_left > 0 && !users.is_empty() && is_passing(&error) => {
            *tries_left -= 1;
            return Ok(false);
        }
        answer => answer.unwrap_or_default().0,
    };
    fetch_missing(matrix.clone(), room.clone(), holder.clone(), tips.clone()).await;
    let (name, shown) = (holder.clone(), last_shown(history).await?);
    room.run(Priority::Bulk, move |room| rewind(room, &name, &tips, shown)).await.map(|()| true)
}

/// An event that a follower shows, sought at doubling distances from its guessed place. A witness without a user
/// is told no forward extremities, and would else send all that has come since the follower's last event.
async fn last_shown(history: RemoteHistory<'_>) -> Result<Option<EventId>, JobError> {
    let name = history.holder.clone();
    let choose = move |room: &mut LiveRoom| {
        let after = roster(room)?.followers.get(&name).map(|it| it.after);
        let Some(guess) = after.and_then(|id| room.position(&id)) else { return Ok(Vec::new()) };
        let distances = successors(Some(0), |it| Some(2 * it + LOOK_BACK));
        let distances = distances.take_while(|it| *it < guess.index());
        Ok(distances.map(|it| room.id_at(guess.back(it))).collect())
    };
    for id in history.room.run(Priority::Bulk, choose).await? {
        if !matches!(ask(history, Question::Event(id)).await, Answer::NotFound | Answer::Failed) {
            return Ok(Some(id));
        }
    }
    Ok(None)
}

/// Puts the place before our oldest event that lies behind neither the `tips` nor an event of the follower's.
/// Our events descend from one another, so that search ends at the first that it has. Members' events
/// count from the one that it has `shown` on.
fn rewind(
    room: &mut LiveRoom,
    name: &ServerName,
    tips: &[EventId],
    shown: Option<EventId>,
) -> Result<(), JobError> {
    let Some(follower) = roster(room)?.followers.get(name).copied() else { return Ok(()) };
    let (first, guess) = (first_own(room), room.position(&follower.after));
    let shown = shown.and_then(|id| room.position(&id)).unwrap_or(Position::FIRST);
    let mut reached = BTreeSet::from_iter(tips.iter().filter_map(|id| room.position(id)));
    let (mut oldest, mut lacking, mut has_own) = (room.end(), Vec::new(), false);
    for position in first.min(shown).until(room.end()).rev() {
        if has_own && position <= shown {
            break;
        }
        let origin = server_of(room.sender_at(position));
        let is_there = reached.remove(&position) || origin == Some(name);
        reached.extend(room.prev_events_at(position).filter(|_| is_there));
        lacking.extend((position > shown && !is_there).then_some(position));
        if Some(position) <= guess && !has_own && origin == Some(&room.context.settings.name) {
            (has_own, oldest) = (is_there, if is_there { oldest } else { position });
        }
    }
    for id in maybe_taken(room, name, lacking.into_iter().rev())? {
        let position = room.position(&id).unwrap_or(oldest);
        // An old branch that we have left aside could reset the follower's state.
        if Some(position) > guess || room.present().has_merged(&id)? {
            oldest = oldest.min(position);
            note_taken(room, id)?;
        }
    }
    let after = if Some(oldest) <= guess { room.id_at(oldest.back(1)) } else { follower.after };
    store_follower(room, name, Follower { after, is_guessed: false, ..follower })
}

fn first_own(room: &mut LiveRoom) -> Position {
    let (context, (FirstOwn(searched), room)) = (room.context.clone(), room.slot());
    let is_own = |it: &Position| server_of(room.sender_at(*it)) == Some(&context.settings.name);
    let found = searched.unwrap_or(Position::FIRST).until(room.end()).find(is_own);
    *searched.insert(found.unwrap_or(room.end()))
}
