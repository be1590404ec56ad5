//! The answers of a member, which has verified what a resident computes.

use std::convert::Infallible;

use axum::body::Body;
use axum::http::StatusCode;
use futures::stream;
use roomstate_certificate::chunk::Range;
use roomstate_federation::MatrixError;
use roomstate_node::member::{Chunk, Member, Proven};

use super::answer::{AnswerQuery, Resolved};
use super::place::Place;
use crate::Server;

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

/// Whether a room's `error` is about a link that this server gave before it became a resident.
pub(super) async fn has_given_link(
    member: &Member,
    place: &Place,
    error: &MatrixError,
) -> Result<bool, MatrixError> {
    let is_lacking = matches!(error.status, StatusCode::NOT_FOUND | StatusCode::CONFLICT);
    match place.spelt_out() {
        Ok(Some(at)) if is_lacking => Ok(member.may_have_linked(at.events()).await?),
        _ => Ok(false),
    }
}

async fn prove(member: &Member, place: &Place) -> Result<Proven, MatrixError> {
    let Some(at) = place.spelt_out()? else { return Ok(member.current().await?) };
    let proven = member.state_at(&at).await?;
    member.note_link(at.events()).await?;
    Ok(proven)
}
