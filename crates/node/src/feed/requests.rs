//! The endpoints that members use. Their bodies are in [`roomstate_protocol::feed::wire`].

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, State};
use axum::{Extension, Json};
use roomstate_certificate::At;
use roomstate_certificate::chunk::Range;
use roomstate_event::codec::Write;
use roomstate_event::{EventId, Pdu, RoomId};
use roomstate_federation::{MatrixError, Signed};
use roomstate_protocol::Timers;
use roomstate_protocol::admission::{Sender, Source};
use roomstate_protocol::budget::Cost;
use roomstate_protocol::feed::wire::{
    self, BannedRequest, Changes, ChangesRequest, ChunksRequest, MAX_CHANGES, MAX_CHUNKS,
    MAX_DELIVERED, MAX_SENT, Place, PlaceRequest, Receipt, Sent, SentPlace,
};
use roomstate_protocol::witness::{MAX_QUESTION_HEADS, Question};
use tokio::time::timeout;

use super::Feeds;
use crate::author::Transaction;
use crate::author::old_parents::{MAX_NEW_CONFLICT, require_no_reset, unguarded};
use crate::join::loss_of_membership;
use crate::join::resident::MatrixRelay;
use crate::keys::{Unverified, Verified};
use crate::proving::Reader;
use crate::rooms::{Access, Delivery, banned_users, until_current};
use crate::{JobError, LiveRoom, Priority, RoomHandle, errors};

const TIMERS: Timers = Timers::DEFAULT;
/// Roughly what it takes to check one signature, or to read 8 KiB of events.
const CHECK_COST: Duration = Duration::from_micros(100);
/// Without this header nginx would hold a stream back.
pub(super) const UNBUFFERED: [(&str, &str); 1] = [("x-accel-buffering", "no")];

/// Answers with proofs of entries or ranges of a state. One that is too large is empty.
pub(super) async fn chunks(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Vec<u8>, MatrixError> {
    let (ChunksRequest { at, ranges }, room) = (request.json()?, feeds.room(&room_id)?);
    let ranges: Result<Vec<Range>, _> = ranges.iter().map(|bits| bits.parse()).collect();
    let (at, ranges) = (At::from(at), ranges.map_err(MatrixError::invalid_param)?);
    let are_entries = ranges.iter().all(|range| range.halves().is_none());
    require_at_most(ranges.len(), if are_entries { MAX_CHUNKS } else { 1 }, "ranges")?;
    require_at_most(at.events().len(), MAX_QUESTION_HEADS, "heads")?;
    until_resolved(&room, at.events().into()).await?;
    let (sender, mut out) = (request.sender(), Vec::new());
    let find_state = move |room: &mut LiveRoom| {
        require_readable(room, &sender, &at)?;
        Ok(room.state_at(&at)?)
    };
    if !are_entries {
        let chunk = feeds.proving.chunk((&room, request.sender()), ranges[0], find_state).await?;
        out.put_bytes(&chunk.unwrap_or_default());
        return Ok(out);
    }
    let job = move |room: &mut LiveRoom| {
        let state = find_state(room)?;
        for range in ranges {
            out.put_bytes(&room.chunk(state, range)?.unwrap_or_default());
        }
        Ok(out)
    };
    Ok(room.run_as(request.sender(), Priority::Live, job).await?)
}

/// Names the entries in which two states differ, for a member that keeps the whole state.
pub(super) async fn changes(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Json<Changes>, MatrixError> {
    let (ChangesRequest { from, to }, room) = (request.json()?, feeds.room(&room_id)?);
    require_at_most(from.len().max(to.len()), MAX_QUESTION_HEADS, "heads")?;
    until_resolved(&room, [&from[..], &to].concat()).await?;
    let sender = request.sender();
    let job = move |room: &mut LiveRoom| {
        let mut state_after = |heads| {
            let at = At::heads(heads);
            require_readable(room, &sender, &at)?;
            Ok::<_, JobError>(room.state_at(&at)?)
        };
        let states = [state_after(from)?, state_after(to)?];
        Ok(room.differing_keys(states, MAX_CHANGES))
    };
    let entries = room.run_as(request.sender(), Priority::Live, job).await?;
    Ok(Json(Changes { entries }))
}

/// Names the banned users, for a member that is to send a moderator's bans again.
pub(super) async fn banned(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Json<Vec<String>>, MatrixError> {
    let (BannedRequest { at, sender: moderator }, room) = (request.json()?, feeds.room(&room_id)?);
    let (at, sender) = (At::from(at), request.sender());
    require_at_most(at.events().len(), MAX_QUESTION_HEADS, "heads")?;
    until_resolved(&room, at.events().into()).await?;
    let job = move |room: &mut LiveRoom| {
        require_readable(room, &sender, &at)?;
        banned_users(room, &at, moderator.as_deref())
    };
    Ok(Json(room.run_as(request.sender(), Priority::Live, job).await?))
}

/// Streams a certificate on the `history` basis, for the link in one of a member's answers.
pub(super) async fn history(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Body, MatrixError> {
    let (at, room) = (At::from(request.json::<Question>()?), feeds.room(&room_id)?);
    require_at_most(at.events().len(), MAX_QUESTION_HEADS, "heads")?;
    until_resolved(&room, at.events().into()).await?;
    let (sender, asked) = (request.sender(), at.clone());
    let reader = Reader::Member(sender.clone());
    let check = move |room: &mut LiveRoom| require_readable(room, &sender, &asked);
    room.run_as(request.sender(), Priority::Live, check).await?;
    Ok(feeds.proving.stream_history(&room, at, reader).await?)
}

/// Tells a member whether it is still in the room, and who else could feed it.
pub(super) async fn place(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Json<Place>, MatrixError> {
    let (PlaceRequest { join }, room) = (request.json()?, feeds.room(&room_id)?);
    until_resolved(&room, vec![join]).await?;
    let sender = request.sender();
    let job = move |room: &mut LiveRoom| {
        room.require_may_witness()?;
        Ok(match room.present().access(&sender.name)? {
            Access::Whole => require_following(room).map(|()| None)?,
            Access::WorldReadable => Some(room.present().removal_of(&sender.name)?),
            Access::UpTo(last) => Some(last),
            Access::None => Some(Vec::new()),
        })
    };
    let removal = room.run(Priority::Live, job).await?;
    Ok(Json(removal.map_or_else(|| Place::Residents(feeds.referrals(&room)), Place::Removed)))
}

/// Tells a member whether the user of its join is in the room.
pub(super) async fn joined(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Json<bool>, MatrixError> {
    let (PlaceRequest { join }, room) = (request.json()?, feeds.room(&room_id)?);
    until_resolved(&room, vec![join]).await?;
    let sender = request.sender();
    let job = move |room: &mut LiveRoom| {
        room.require_may_witness()?;
        let join = room.held(&join)?;
        if sender.name != *join.origin() {
            return Err(JobError::forbidden("that is no join of your server"));
        }
        let is_in = loss_of_membership(room, &join)?.is_none()
            && room.present().check_acl(&sender.name).is_ok();
        if is_in { require_following(room).map(|()| true) } else { Ok(false) }
    };
    Ok(Json(room.run_as(request.sender(), Priority::Live, job).await?))
}

/// Refuses to speak of the present from a copy that has ended.
fn require_following(room: &mut LiveRoom) -> Result<(), JobError> {
    match crate::rooms::is_out(room)? {
        true => Err(JobError::unavailable("this server no longer follows the room")),
        false => crate::rooms::require_not_stuck(room),
    }
}

/// Tells a server which transactions its own events name. It may have lost them with its disk.
pub(super) async fn sent(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Json<Sent>, MatrixError> {
    let (from, room, asker) = (request.json()?, feeds.room(&room_id)?, request.sender().name);
    let job = move |room: &mut LiveRoom| list_sent(room, &asker, from);
    Ok(Json(room.run_as(request.sender(), Priority::Live, job).await?))
}

fn list_sent(room: &mut LiveRoom, server: &str, from: SentPlace) -> Result<Sent, JobError> {
    room.require_may_witness()?;
    require_following(room)?;
    let mut all = room.sent_by(server);
    all.retain(|&event| room.verdict_at(event).is_ok());
    all.sort_by_cached_key(|&event| (room.timestamp_at(event), room.id_at(event)));
    let place = |room: &LiveRoom, count: usize| {
        let last = count.checked_sub(1).and_then(|index| all.get(index));
        SentPlace { count, last: last.map(|&event| room.id_at(event)) }
    };
    let is_in_step = from.count <= all.len() && place(room, from.count) == from;
    let start = if is_in_step { from.count } else { 0 };
    let end = all.len().min(start + MAX_SENT);
    let (mut transactions, mut old_transactions) = (Vec::new(), Vec::new());
    for &position in &all[start..end] {
        let event = room.event_at(position)?;
        let listed =
            |copy: &Pdu| Transaction::signed_in(copy, server).map(|it| (it.text(), event.id()));
        // Witnesses must list these alike, also if only some of them have the whole copy.
        match listed(&event.redacted()) {
            Some(transaction) => transactions.push(transaction),
            None if event.is_whole() => old_transactions.extend(listed(&event)),
            None => {
                let kept = Transaction::erased_from(room, &event)?.map(Transaction::text);
                let text = kept.or_else(|| Transaction::may_be_lost_from(&event).then(String::new));
                old_transactions.extend(text.map(|it| (it, event.id())));
            }
        }
    }
    Ok(Sent { transactions, old_transactions, next: place(room, end), has_more: end < all.len() })
}

/// Saves a member's own events, as far as the rules allow them now, and passes them on to the
/// servers that speak only Matrix. A member does not know which those are.
pub(super) async fn deliver(
    State(feeds): State<Feeds>,
    Extension(relay): Extension<Arc<dyn MatrixRelay>>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Json<Receipt>, MatrixError> {
    let (wire::Delivery { events, committed, acknowledged }, room) =
        (request.json()?, feeds.room(&room_id)?);
    let acknowledged = acknowledged.unwrap_or(committed).min(committed).min(events.len());
    require_at_most(events.len(), MAX_DELIVERED, "events")?;
    let (sender, mut verified) = (request.sender(), Vec::<Verified>::new());
    // Signatures are checked before the door sees an event, and any stranger gets this far.
    let (context, kib) = (feeds.rooms.context(), request.body.len() >> 10);
    context.check_budget(&sender)?;
    context.charge(&sender, Cost { time: CHECK_COST * (events.len() + kib / 8) as u32, bytes: 0 });
    let mut invalid = None;
    for json in events {
        match check_delivered(&room, &sender, json.get()).await? {
            Ok(event) => verified.push(event),
            Err(reason) => {
                invalid = Some(reason);
                break;
            }
        }
    }
    let mut cited = Vec::from_iter(verified.iter().flat_map(|it| it.prev_events()).copied());
    cited.retain(|id| verified.iter().all(|event| event.id() != *id));
    until_resolved(&room, cited).await?;
    if verified.len() > acknowledged {
        until_current(&room).await;
    }

    let mut events = Vec::from_iter(verified.iter().map(|event| Pdu::clone(event)));
    let receipt = errors::detached(async move {
        let noting = relay.clone();
        let payer = sender.clone();
        let admit = move |room: &mut LiveRoom| {
            admit_all(room, sender, verified, (acknowledged, committed), &*noting)
        };
        let receipt = room.run_as(payer, Priority::Live, admit).await;
        relay.pass_on(&room);
        Ok(receipt?)
    });
    let mut receipt = receipt.await?;
    if receipt.refusal.is_none() {
        (receipt.is_invalid, receipt.refusal) = (invalid.is_some(), invalid);
    }
    events.truncate(receipt.saved);
    if let Some(last) = events.last() {
        feeds.replicas.save_copies_with_past(last).await?;
    }
    Ok(Json(receipt))
}

/// A delivered event with its signatures checked, or why no server can ever take it.
async fn check_delivered(
    room: &RoomHandle,
    sender: &Sender,
    json: &str,
) -> Result<Result<Verified, String>, MatrixError> {
    let event = match Pdu::parse(json.as_bytes(), room.version()) {
        Ok(event) => event,
        Err(error) => return Ok(Err(error.to_string())),
    };
    if sender.name != *event.origin() {
        return Err(MatrixError::forbidden("a member delivers only its own events"));
    }
    match room.keys().verify_seeking(&event, Some(&sender.name)).await {
        Err(error @ Unverified::Bad(_)) => Ok(Err(error.to_string())),
        verified => Ok(Ok(verified?)),
    }
}

fn admit_all(
    room: &mut LiveRoom,
    sender: Sender,
    events: Vec<Verified>,
    (acknowledged, committed): (usize, usize),
    relay: &dyn MatrixRelay,
) -> Result<Receipt, JobError> {
    room.require_serving()?;
    // Nobody would take the events from a server that is out of the room.
    crate::rooms::require_not_left_behind(room)?;
    let (mut delivery, count) = (Delivery::in_order(Source::Pushed(sender)), events.len());
    let unguarded = unguarded(room, &Vec::from_iter(events.iter().map(|it| &**it)), acknowledged);
    for (saved, event) in events.into_iter().enumerate() {
        let allowed = check_now(room, &event, saved < committed, saved >= unguarded);
        let is_invalid = allowed.is_ok();
        match allowed.and_then(|()| admit_one(room, &mut delivery, event, relay)) {
            Ok(()) => {}
            Err(error) if error.retry_after().is_some() => return Err(error),
            Err(error) => {
                return Ok(Receipt { saved, refusal: Some(error.to_string()), is_invalid });
            }
        }
    }
    Ok(Receipt { saved: count, refusal: None, is_invalid: false })
}

/// Unlike an event that another resident has taken, a member's is refused if it would soft-fail.
/// Its user is then told, and nobody has to merge it. For a committed event it is too late for that.
fn check_now(
    room: &mut LiveRoom,
    event: &Pdu,
    is_committed: bool,
    is_guarded: bool,
) -> Result<(), JobError> {
    if room.position(&event.id()).is_some() {
        return Ok(());
    }
    room.present().check_acl(event.origin())?;
    if !(is_committed && room.present().is_in_room(event.origin())?) {
        room.present().check(event)?;
    }
    if is_guarded { require_no_reset(room, event) } else { Ok(()) }
}

fn admit_one(
    room: &mut LiveRoom,
    delivery: &mut Delivery,
    event: Verified,
    relay: &dyn MatrixRelay,
) -> Result<(), JobError> {
    let id = event.id();
    if room.position(&id).is_none() {
        delivery.admit(room, event)??;
        relay.note_taken(room, id)?;
    }
    let position = room.position(&id).ok_or_else(|| JobError::unavailable(LACKING))?;
    room.verdict_at(position).map_err(JobError::forbidden)
}

const LACKING: &str = "this resident does not have all of those events yet";

/// Waits a moment for events that gossip may be about to bring.
pub(super) async fn until_resolved(
    room: &RoomHandle,
    mut ids: Vec<EventId>,
) -> Result<(), JobError> {
    let mut changes = room.watch();
    let waiting = async {
        while !ids.is_empty() {
            changes.mark_unchanged();
            let keep_unresolved = move |room: &mut LiveRoom| {
                ids.retain(|id| room.position(id).is_none());
                Ok(ids)
            };
            ids = room.run(Priority::Live, keep_unresolved).await?;
            if !ids.is_empty() {
                changes.changed().await.map_err(JobError::unavailable)?;
            }
        }
        Ok(())
    };
    timeout(TIMERS.feed.feed_silence, waiting).await.map_err(|_| JobError::unavailable(LACKING))?
}

pub(super) fn require_readable(
    room: &mut LiveRoom,
    sender: &Sender,
    at: &At,
) -> Result<(), JobError> {
    if at.events().is_empty() {
        return Err(JobError::invalid("the request names no heads"));
    }
    for id in at.events() {
        if !room.present().may_read(&sender.name, id)? {
            return Err(JobError::forbidden("your server may not read that state"));
        }
    }
    // After a heal, a feed's heads are far apart. Its feeder and the witnesses have resolved them.
    match room.is_merge_above(at.events(), MAX_NEW_CONFLICT)? {
        true => Err(JobError::unavailable("this resident has not resolved those heads")),
        false => Ok(()),
    }
}

pub(super) fn require_at_most(count: usize, most: usize, what: &str) -> Result<(), JobError> {
    match count <= most {
        true => Ok(()),
        false => Err(JobError::invalid(format!("the request names more than {most} {what}"))),
    }
}
