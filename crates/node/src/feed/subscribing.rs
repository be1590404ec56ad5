//! `POST updates`, by which a member opens its feed.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::{IpAddr, Ipv6Addr};

use axum::body::Body;
use axum::extract::{Path, State};
use axum::response::IntoResponse;
use futures::{StreamExt, stream};
use roomstate_certificate::marks::{MAX_BASES, MAX_LISTED};
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::{MatrixError, Signed};
use roomstate_protocol::feed::feeder::Subscriber;
use roomstate_protocol::feed::updates::{Base, Message, Subscription};
use roomstate_protocol::feed::wire::MAX_WITNESSES;
use roomstate_protocol::witness::MAX_QUESTION_HEADS;
use tokio::sync::oneshot;

use super::Feeds;
use super::feeding::Application;
use super::requests::{UNBUFFERED, require_at_most, until_resolved};
use crate::policy::RoomPolicy;
use crate::{JobError, LiveRoom, Priority};

/// Streams the feed, for as long as the member reads it and may.
pub(super) async fn updates(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<impl IntoResponse, MatrixError> {
    let Subscription { join, bases, witnesses, threshold } = request.json()?;
    require_at_most(witnesses.len(), MAX_WITNESSES, "witnesses")?;
    require_bases(&bases)?;
    bases
        .iter()
        .try_for_each(|it| require_at_most(it.events.len(), MAX_LISTED, "events for one base"))?;
    let (room, sender) = (feeds.room(&room_id)?, request.sender());
    until_resolved(&room, vec![join]).await?;

    let is_witness = witnesses.iter().any(|it| **it == *feeds.witnesses.own_name());
    let named = BTreeSet::from_iter(&witnesses).len() - usize::from(is_witness);
    let reader = sender.name.clone();
    let admit = move |room: &mut LiveRoom| {
        room.present().require_gossip_access(&reader)?;
        room.require_serving()?;
        crate::rooms::require_not_stuck(room)?;
        Ok((others_in_room(room, witnesses), RoomPolicy::of_present(room)?.is_some()))
    };
    let (witnesses, has_policy) = room.run_as(sender.clone(), Priority::Live, admit).await?;
    let are_too_few =
        witnesses.len() < named && witnesses.len() + usize::from(is_witness) < threshold;
    let notices = [
        (are_too_few, Message::TooFewWitnesses),
        (feeds.rooms.unloads() && !room.summary().is_large(), Message::RestWhenQuiet),
        (has_policy, Message::HasPolicy),
    ];
    let notices = notices.into_iter().filter(|it| it.0).map(|it| it.1.to_bytes().into());

    let address = sender.address.unwrap_or(IpAddr::V6(Ipv6Addr::UNSPECIFIED));
    let subscriber = Subscriber { address, witnesses, threshold: threshold.max(1), bases };
    let (granted, grant) = oneshot::channel();
    feeds.subscribe(
        &room,
        Application { sender, subscriber, join, awaits_policy: !has_policy, granted },
    );
    let Ok(mut messages) = grant.await else {
        let full = MatrixError::from(JobError::overloaded("this resident feeds all that it can"));
        return Err(full.with("residents", serde_json::json!(feeds.referrals(&room))));
    };
    let pieces = stream::poll_fn(move |context| messages.poll_recv(context)).flat_map(stream::iter);
    let pieces = pieces.filter(|piece| std::future::ready(!piece.is_empty()));
    let body = Body::from_stream(stream::iter(notices).chain(pieces).map(Ok::<_, Infallible>));
    Ok((UNBUFFERED, body))
}

/// Those of a member's witnesses that this server asks, each once and in the member's order.
///
/// Otherwise a member could have us ask any server in the world, every second. That a server may read the room is not
/// enough, because in a world-readable room every server may.
pub(super) fn others_in_room(
    room: &mut LiveRoom,
    mut witnesses: Vec<ServerName>,
) -> Vec<ServerName> {
    let mut seen = BTreeSet::from([room.context.settings.name.clone()]);
    witnesses.retain(|name| {
        seen.insert(name.clone())
            && (room.context.is_replica(name)
                || room.present().check_acl(name).is_ok()
                    && matches!(room.present().is_in_room(name), Ok(true)))
    });
    witnesses
}

/// Refuses bases that no question could have.
pub(super) fn require_bases(bases: &[Base]) -> Result<(), JobError> {
    require_at_most(bases.len(), MAX_BASES, "bases")?;
    if bases.is_empty() {
        return Err(JobError::invalid("the request names no base"));
    }
    bases.iter().try_for_each(|it| require_heads(&it.heads))
}

/// The same for one set of heads.
pub(super) fn require_heads(heads: &[EventId]) -> Result<(), JobError> {
    require_at_most(heads.len(), MAX_QUESTION_HEADS, "heads in one set")?;
    match !heads.is_empty() && heads.is_sorted_by(|a, b| a < b) {
        true => Ok(()),
        false => {
            Err(JobError::invalid("heads must be one or more events, in the order of their IDs"))
        }
    }
}
