//! The joins that Matrix clients ask for.

mod fetch_limit;
mod interrupted;
mod stalled;

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use roomstate_event::{RoomId, ServerName, server_of};
use roomstate_federation::{HostPort, MatrixError};
use roomstate_matrix::{Change, change_through};
use roomstate_node::join::{JoinError, JoinRequest, JoinStatus, MAX_CONTACTS, Stage};
use roomstate_node::rooms::{Act, remaining_without_us, require_current};
use roomstate_node::{Draft, JobError, Priority, errors};
use roomstate_protocol::Timers;
use roomstate_store::copied::Row;
use roomstate_users::JoinBasis;

use self::interrupted::Attempt;
pub(super) use self::interrupted::{end_attempts, has_ended_attempt};
use super::account_tags::tagged;
use super::members::{note_return, removers_of};
use super::rooms::send_event;
use crate::Server;

/// Without witnesses, a client's join waits this long for the room's history. After that, the room comes with a later sync.
const PATIENCE_FOR_HISTORY: Duration = Duration::from_secs(20);
/// Each try can cost a room's history, and it is a contact's word that brings it about.
const MAX_UNASKED_TRIES: u32 = 8;

/// Takes up what a restart has interrupted, and looks out for joins that stall.
pub(crate) async fn resume(server: Arc<Server>) {
    server.spawn(stalled::keep_giving_up(server.clone()));
    fetch_limit::resume(server.clone()).await;
    for attempt in Attempt::all(&server).await {
        server.spawn(finish_if_taken(server.clone(), attempt));
    }
}

/// Takes up a client's join that a replica has handed back.
pub(crate) async fn restore(server: &Arc<Server>, row: &Row) -> Result<(), JobError> {
    if let Some(attempt) = Attempt::restore(server, row).await? {
        server.spawn(finish_if_taken(server.clone(), attempt));
    }
    Ok(())
}

/// Has a user's unverified join followed by a leave instead, if that join turns out to be taken.
pub(super) async fn note_leave(
    server: &Arc<Server>,
    room_id: &RoomId,
    user: &str,
) -> Result<(), MatrixError> {
    if let Some(attempt) = Attempt::note_leave(server, room_id, user).await? {
        server.spawn(finish_if_taken(server.clone(), attempt));
    }
    Ok(())
}

/// The servers that may have taken a user's failed join, if this server knows nothing else of that room.
pub(super) async fn takers_of_failed_join(
    server: &Server,
    room_id: &RoomId,
    user: &str,
) -> Result<Vec<ServerName>, MatrixError> {
    let is_unknown = server.joins.latest(room_id).is_err()
        && server.rooms.get(room_id).is_none()
        && server.matrix.inviters(room_id, user).is_empty();
    if !is_unknown || !server.joins.has_unverified(room_id, user).await? {
        return Ok(Vec::new());
    }
    Ok(Attempt::stored(server, room_id, user).await?.map(|it| it.via).unwrap_or_default())
}

/// Goes on with a join that has not been verified, once a contact says that the room has its user by it.
/// That user could not do so itself: its invite is used up, and it may know no server of the room.
/// If the join fails again and again, or the user has left, a leave ends it.
async fn finish_if_taken(server: Arc<Server>, attempt: Attempt) {
    let (Attempt { room_id, via, .. }, draft) = (&attempt, attempt.draft());
    let (mut pauses, mut retries) = (Attempt::pauses(), Attempt::retries());
    while attempt.turns_out_taken(&server, &mut pauses).await {
        if attempt.has_left || retries.failures() >= MAX_UNASKED_TRIES {
            if end_by_leave(&server, room_id, &draft.sender, via).await.is_ok() {
                break;
            }
        } else if let Some(clients) = server.client_api.get()
            && let Ok(_place) = clients.reserve_room(&draft.sender, room_id).await
            && let Ok(_) = join_as_newcomer(&server, room_id, &draft, (via, &mut Vec::new())).await
        {
            break;
        }
        let pause = retries.fail(&mut rand::rng());
        tokio::time::sleep(pause).await;
    }
    attempt.end(&server).await;
}

async fn end_by_leave(
    server: &Server,
    room_id: &RoomId,
    user: &str,
    via: &[ServerName],
) -> Result<(), MatrixError> {
    let joins = server.joins.unverified_of(room_id, user).await?;
    change_through(&server.matrix, via, room_id, user, Change::Leave, "{}", None).await?;
    Ok(server.joins.give_up_unverified(room_id, user, &joins).await?)
}

/// A member's state has its own events only once its feed has brought them back.
pub(super) async fn until_in_force(server: &Server, room_id: &RoomId, sender: &str) {
    if let Some(member) = server.members.taking_part(room_id) {
        member.until_events_are_fed(sender).await;
    }
}

pub(super) fn basis_of(server: &Server, room_id: &RoomId) -> JoinBasis {
    match server.joins.get(room_id).ok().and_then(|join| join.status()) {
        Some(JoinStatus { basis, assumes, witnesses, chosen_by, .. }) => {
            JoinBasis { basis, assumes, witnesses, chosen_by }
        }
        None => JoinBasis {
            basis: "recomputed".into(),
            assumes: JoinStatus::RECOMPUTED_ASSUMES.into(),
            ..JoinBasis::default()
        },
    }
}

pub(super) async fn join(
    server: Arc<Server>,
    room_id: RoomId,
    draft: Draft,
    mut via: Vec<ServerName>,
) -> Result<JoinBasis, MatrixError> {
    let draft = tagged(&server, Some(&room_id), draft, None);
    let held = server
        .rooms
        .get(&room_id)
        .filter(|it| it.is_whole() && server.members.in_charge(&room_id).is_none());
    let remaining = match &held {
        // A room that does not serve names nobody, and may begin to serve before the join is made.
        Some(room) => {
            room.wait_briefly_until_serving().await;
            room.run(Priority::Join, |it| {
                it.require_serving().and_then(|()| remaining_without_us(it))
            })
            .await?
        }
        None => Vec::new(),
    };
    let is_in_room =
        held.is_some() && remaining.is_empty() || server.members.taking_part(&room_id).is_some();
    via.extend(server.matrix.inviters(&room_id, &draft.sender).into_iter().chain(remaining));
    via.extend(
        server
            .joins
            .get(&room_id)
            .ok()
            .and_then(|it| it.saved())
            .into_iter()
            .flat_map(|it| [it.status.sender].into_iter().chain(it.status.held_by)),
    );
    via.extend(server.matrix.creators_named_in_invites(&room_id, &draft.sender));
    via.extend(server_of(&room_id).map(Into::into));
    let mut contacts = Vec::new();
    for name in via.into_iter().filter(|it| it != server.name() && HostPort::parse(it).is_some()) {
        contacts
            .extend((contacts.len() < MAX_CONTACTS && !contacts.contains(&name)).then_some(name));
    }
    // Our copy lacks a removal that was made behind a gap, and sends are refused for that.
    let refusing = server.rooms.context().hearings.refusing(&room_id);
    let may_be_removed = async || {
        let (Some(room), draft) = (&held, draft.clone()) else { return false };
        let check = move |room: &mut _| require_current(room, Act::Send(&draft));
        contacts.iter().any(|it| refusing.contains(it))
            && room.run(Priority::Join, check).await.is_err()
    };
    let is_doubted = is_in_room && may_be_removed().await;
    // The room's record is of its first user's join, and a refusal lets no other take its place.
    let record = server.joins.get(&room_id).ok().and_then(|it| it.status());
    let removers = match is_doubted && record.is_some_and(|it| it.user != draft.sender) {
        true => removers_of(&server, &room_id).await?,
        false => Vec::new(),
    };
    let is_made = match is_in_room && !is_doubted {
        _ if !removers.is_empty() => false,
        true => match join_here(&server, &room_id, &draft).await {
            // Another server may be able to authorise a restricted join.
            Err(error) if error.errcode.starts_with("M_UNABLE_TO_") && !contacts.is_empty() => {
                false
            }
            sent => {
                sent?;
                until_in_force(&server, &room_id, &draft.sender).await;
                true
            }
        },
        false => {
            let attempt = Attempt::begin(&server, &room_id, &draft, &contacts).await?;
            let (mut met, was_young) =
                (Vec::new(), server.matrix.has_young_invite(&room_id, &draft.sender));
            let mut outcome =
                join_as_newcomer(&server, &room_id, &draft, (&contacts, &mut met)).await;
            // An invite is shown once we have signed it, which is before its server puts it into the room.
            if outcome.as_ref().is_err_and(|it| it.status == 403)
                && !server.matrix.inviters(&room_id, &draft.sender).is_empty()
            {
                tokio::time::sleep(Timers::DEFAULT.matrix.invite_check).await;
                outcome = join_as_newcomer(&server, &room_id, &draft, (&contacts, &mut met)).await;
            }
            let attempt = attempt.with_contacts(&server, met).await?;
            server.spawn(finish_if_taken(server.clone(), attempt));
            match outcome {
                // A verified join has closed the invite, so a later refusal is final.
                Err(refusal)
                    if was_young
                        && refusal.status == 403
                        && !server.matrix.inviters(&room_id, &draft.sender).is_empty() =>
                {
                    return Err(errors::unavailable("that invite may not be in the room yet"));
                }
                outcome => outcome?,
            }
        }
    };
    if !is_made {
        let Draft { sender, content, .. } = &draft;
        let joining = change_through(
            &server.matrix,
            if removers.is_empty() { &contacts } else { &removers },
            &room_id,
            sender,
            Change::Join,
            content,
            None,
        );
        // Our own copy has us in the room, so another server's refusal is not the last word.
        let joined = joining.await.map_err(|error| match error.status.as_u16() {
            403 | 404 if is_doubted && removers.is_empty() => errors::unavailable(error.message),
            _ => error,
        })?;
        server.replicas().save_copies(&[joined.0.to_json().into()]).await?;
        if let Some(clients) = server.client_api.get() {
            clients.correct_name_in(&joined.0).await?;
        }
    }
    note_return(&server, &room_id, &draft.sender).await?;
    server.joins.require_second_disk(&room_id, &draft.sender)?;
    Ok(basis_of(&server, &room_id))
}

/// Joins a room that this server is in. That may have come about only since the client has asked.
async fn join_here(
    server: &Arc<Server>,
    room_id: &RoomId,
    draft: &Draft,
) -> Result<(), MatrixError> {
    if let Some(clients) = server.client_api.get() {
        clients.require_own_way_in(&draft.sender, room_id).await?;
    }
    send_event(server, room_id, draft.clone(), None, false).await.map(drop)
}

/// Returns false if the room is held without ever having been joined, so that its events need no verifying.
/// The servers that may have a failed join are added to `met`.
async fn join_as_newcomer(
    server: &Arc<Server>,
    room_id: &RoomId,
    draft: &Draft,
    (via, met): (&[ServerName], &mut Vec<ServerName>),
) -> Result<bool, MatrixError> {
    server.rooms.require_not_deleted(room_id)?;
    stalled::refuse_repetition(server, room_id, via)?;
    // A room that the operator has brought in has no limit.
    let has_join = server.joins.get(room_id).is_ok_and(|it| it.status().is_some());
    let mut is_new = !has_join && server.rooms.get(room_id).is_none();
    if is_new && server.settings().witnesses.servers.is_empty() {
        fetch_limit::require_not_too_large(server, room_id).await?;
    }
    // The history may come at once. Whether the limit applies is known only after stage 1.
    let limit = is_new.then(|| fetch_limit::impose(server, room_id));
    let (user, content) = (Some(draft.sender.clone()), Some(draft.content.clone()));
    let request = JoinRequest { user, via: via.into(), until: None, content };
    let statuses = match server.joins.join(Arc::new(server.matrix.clone()), room_id, request).await
    {
        Err(JoinError::Held) => return Ok(false),
        Err(JoinError::Contacts) => {
            return Err(MatrixError::not_found(
                "no server is known to be in that room: join by alias, or give `via`",
            ));
        }
        Err(JoinError::OtherUser { .. }) => {
            is_new = false;
            join_here(server, room_id, draft).await?;
            server.joins.go_on(room_id, Stage::Verified).await?.boxed()
        }
        Err(error) => {
            if let JoinError::Unverifiable { outcome, .. } = &error
                && !outcome.maybe_saved.is_empty()
            {
                met.extend(outcome.residents.iter().cloned());
            }
            return Err(error.into());
        }
        Ok(statuses) => statuses.boxed(),
    };
    if is_new {
        fetch_limit::watch(server, room_id).await?;
    }
    drop(limit);
    // The join may be that of an earlier request, and its user may have another name by now.
    let saved = server.joins.get(room_id).ok().and_then(|it| it.saved());
    if let Some(saved) = saved.filter(|it| it.status.user == draft.sender)
        && let Some(clients) = server.client_api.get()
    {
        clients.correct_name_in(&saved.events()?.0).await?;
    }
    server.replicas().save_records(None).await?;
    let (server, room_id, draft) = (server.clone(), room_id.clone(), draft.clone());
    let is_member = server.members.taking_part(&room_id).is_some();
    let finishing = errors::detached(async move {
        // A member's user can talk at once.
        let statuses = if is_member { stream::empty().boxed() } else { statuses };
        let last =
            statuses.take_until(server.stop().requested()).fold(None, async |_, it| Some(it)).await;
        if let Some(JoinStatus { error: Some(reason), .. }) = last {
            fetch_limit::require_not_too_large(&server, &room_id).await?;
            return Err(MatrixError::forbidden(reason));
        }
        let saved = server.joins.get(&room_id).ok().and_then(|it| it.saved());
        if let Some(saved) = saved.filter(|it| !is_member && it.status.user == draft.sender)
            && let Some(room) = server.rooms.get(&room_id)
        {
            roomstate_node::join::require_join_holds(&room, saved.events()?.0).await?;
        }
        Ok(())
    });
    tokio::time::timeout(PATIENCE_FOR_HISTORY, finishing).await.unwrap_or(Ok(())).map(|()| true)
}
