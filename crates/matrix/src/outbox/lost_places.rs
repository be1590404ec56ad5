//! Finding a follower's place in the log again. Queues are neither copied nor exported, so a lost disk or
//! a move takes them. The follower's forward extremities show which of our events it has.

use std::collections::BTreeSet;

use roomstate_event::{EventId, ServerName, server_of};
use roomstate_node::rooms::has_unmet_servers;
use roomstate_node::sync::users_to_ask_for;
use roomstate_node::{JobError, LiveRoom, Priority};
use roomstate_room::Position;

use super::send_transaction;
use crate::remote_state::is_passing;
use crate::roster::{Follower, Share, note_taken, roster, store_follower};
use crate::{RemoteHistory, fetch_missing};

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
    let is_guessed = known < after && first_own(room) <= after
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
    let name = holder.clone();
    room.run(Priority::Bulk, move |room| rewind(room, &name, &tips)).await.map(|()| true)
}

/// Puts the place before our oldest event that lies behind neither the `tips` nor an event of the follower's.
/// Our events descend from one another, so the search ends at the first that it has. Members' events
/// count from the guessed place on.
fn rewind(room: &mut LiveRoom, name: &ServerName, tips: &[EventId]) -> Result<(), JobError> {
    let Some(follower) = roster(room)?.followers.get(name).copied() else { return Ok(()) };
    let (first, guess) = (first_own(room), room.position(&follower.after));
    let mut reached = BTreeSet::from_iter(tips.iter().filter_map(|id| room.position(id)));
    let (mut after, mut lacking) = (follower.after, Vec::new());
    for position in first.min(guess.unwrap_or(first)).until(room.end()).rev() {
        let origin = server_of(room.sender_at(position));
        let is_there = reached.remove(&position) || origin == Some(name);
        reached.extend(room.prev_events_at(position).filter(|_| is_there));
        lacking.extend((Some(position) > guess && !is_there).then_some(position));
        if Some(position) <= guess && origin == Some(&room.context.settings.name) {
            if is_there {
                break;
            }
            after = room.id_at(position.back(1));
        }
    }
    maybe_taken(room, name, lacking.into_iter())?
        .into_iter()
        .try_for_each(|id| note_taken(room, id))?;
    store_follower(room, name, Follower { after, is_guessed: false, ..follower })
}

fn first_own(room: &mut LiveRoom) -> Position {
    let (context, (FirstOwn(searched), room)) = (room.context.clone(), room.slot());
    let is_own = |it: &Position| server_of(room.sender_at(*it)) == Some(&context.settings.name);
    let found = searched.unwrap_or(Position::FIRST).until(room.end()).find(is_own);
    *searched.insert(found.unwrap_or(room.end()))
}
