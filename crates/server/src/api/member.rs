//! The answers of a member, which has verified what a resident computes.

use std::convert::Infallible;

use axum::body::Body;
use futures::stream;
use roomstate_certificate::At;
use roomstate_certificate::chunk::Range;
use roomstate_event::{EventId, RoomId};
use roomstate_federation::MatrixError;
use roomstate_node::member::{Chunk, Member, MemberError, Proven};

use super::answer::{AnswerQuery, Resolved};
use super::place::Place;
use super::unresolvable::owed_among;
use crate::Server;

/// The membership that answers for a place. After the handover it still does for the events that it has
/// answered for, as long as the room lacks them.
pub(super) async fn answering(
    server: &Server,
    room_id: &RoomId,
    place: &Place,
) -> Result<Option<Member>, MatrixError> {
    let Some(member) = server.members.get(room_id) else { return Ok(None) };
    if member.is_in_charge() {
        return Ok(Some(member));
    }
    let Ok(Some(at)) = place.spelt_out() else { return Ok(None) };
    Ok(owed_among(server, room_id, at.events().into()).await?.map(|_| member))
}

/// The state at a place.
pub(super) async fn state(
    member: &Member,
    place: &Place,
    wishes: &AnswerQuery,
) -> Result<Resolved, MatrixError> {
    let (proven, is_present) = (prove(member, place).await?, place.is_present());
    Resolved::of_member(proven, is_present.then(|| member.status()), wishes)
}

/// The state at a place, and a range of it. That begins where `choose` says for a state of so many
/// entries, and is narrow enough to fit in one chunk.
pub(super) async fn chunk(
    member: &Member,
    place: &Place,
    wishes: &AnswerQuery,
    choose: impl FnOnce(u64) -> Range,
) -> Result<(Resolved, Range, Chunk), MatrixError> {
    let proven = prove(member, place).await?;
    let (finding, status) = (proven.finding.clone(), place.is_present().then(|| member.status()));
    let (answer, mut range) =
        (Resolved::of_member(proven, status, wishes)?, choose(finding.entries));
    loop {
        if let Some(chunk) =
            member.chunks(&finding.at, finding.state_hash, &[range]).await?.pop().flatten()
        {
            return Ok((answer, range, chunk));
        }
        [range, _] =
            range.halves().ok_or_else(|| MatrixError::internal("an entry is too large"))?;
    }
}

/// A certificate on the `history` basis, which a resident has made.
pub(super) async fn history(
    server: &Server,
    member: &Member,
    place: &Place,
) -> Result<Body, MatrixError> {
    let at = prove(member, place).await?.finding.at;
    let pieces = server.joins.history_for(member, &at).await?;
    Ok(Body::from_stream(stream::iter(pieces.into_iter().map(Ok::<_, Infallible>))))
}

/// One event, as JSON.
pub(super) async fn event(member: &Member, id: EventId) -> Result<String, MatrixError> {
    let event = or_unknown(member, id, member.event(id).await).await?;
    member.note_link(&[id]).await?;
    Ok(event.pdu.to_json())
}

async fn prove(member: &Member, place: &Place) -> Result<Proven, MatrixError> {
    let Some(at) = place.spelt_out()? else { return Ok(member.current().await?) };
    let proven = match (&at, member.state_at(&at).await) {
        (At::Event(id), outcome) => or_unknown(member, *id, outcome).await?,
        (_, outcome) => outcome?,
    };
    member.note_link(at.events()).await?;
    Ok(proven)
}

/// Witnesses that are asked to sign an event wait for it, and never deny it. If that was in vain, and they
/// agree that the room's present does not lead to it, it is unknown, as it would be to a resident.
async fn or_unknown<T>(
    member: &Member,
    id: EventId,
    outcome: Result<T, MemberError>,
) -> Result<T, MemberError> {
    let Err(failure) = outcome else { return outcome };
    let Some(present) = member.snapshot() else { return Err(failure) };
    let is_unknown = member.ending().is_none()
        && !member.is_restored()
        && !member.status().stale
        && member.unconfirmed_event(&id).is_none()
        && member.stored_event(id).await?.is_none()
        && member.linked_among(vec![id]).await?.is_none()
        && member.ancestors_among(&[id], &present.heads).await.is_ok_and(|it| it.is_empty());
    Err(if is_unknown { MemberError::UnknownEvent } else { failure })
}
