//! Certificates for this server's answers.

use std::sync::Arc;

use axum::body::Body;
use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Checkpoint, Kind};
use roomstate_event::{EventId, Keys, SigningKey};
use roomstate_federation::MatrixError;
use roomstate_room::RoomError;

use crate::{JobError, LiveRoom, Priority, RoomHandle, Server, errors};

/// Each holds a few bytes for every event of its room, and the room's notes.
pub(crate) const MAX_HISTORY_STREAMS: usize = 4;
/// Proving a merge repeats it and more. One larger than this is proven only for a client that
/// names its checkpoint, so that polling a room just after a heal does not keep the room busy.
const MAX_UNASKED_CONFLICT: usize = 1000;

/// A certificate that is small enough to go with its answer.
pub(crate) struct Inline {
    pub bytes: Vec<u8>,
    /// The seals that it starts from, if it is on the `checkpoint` basis.
    pub checkpoint: Option<Checkpoint>,
}

impl Server {
    /// The inline certificate for a place in a room, from the seals of the events `since` if the
    /// client names any. `None` if only the `history` basis can prove it.
    pub(crate) async fn certify(
        self: &Arc<Self>,
        room: &RoomHandle,
        at: At,
        since: Vec<EventId>,
    ) -> Result<Option<Inline>, MatrixError> {
        let (keys, sender) = (self.keys_snapshot(), self.signing_key().clone());
        let vouched = if since.is_empty() { self.vouch(room, &at).await } else { None };
        let job = move |room: &mut LiveRoom| match vouched {
            Some(anchor) => {
                let bytes = room.prove_steps(Kind::Witnesses, &at, vec![anchor], &keys, &sender)?;
                Ok(Some(Inline { bytes, checkpoint: None }))
            }
            None if since.is_empty() => from_parents(room, &at, &keys, &sender),
            None => from_checkpoint(room, &at, &since, &keys, &sender),
        };
        Ok(room.run(Priority::Live, job).await?)
    }

    /// A certificate on the `history` basis, written as it is read. The room does other work
    /// between pieces. Unless it is `signed`, checking it does not need this server's key.
    pub async fn stream_history(
        self: &Arc<Self>,
        room: &RoomHandle,
        at: At,
        signed: bool,
    ) -> Result<Body, MatrixError> {
        let place = self.history_streams.clone().try_acquire_owned();
        let place = place.map_err(|_| errors::overloaded("too many histories are being sent"))?;
        room.count_origins().await?;
        let (keys, key) = (self.keys_snapshot(), self.signing_key().clone());
        let begin = {
            let keys = keys.clone();
            move |room: &mut LiveRoom| {
                let notes = room.notes(&key)?;
                let prover = room.prove_history(&at, notes, &keys, signed.then_some(key))?;
                Ok((prover, room.incarnation()))
            }
        };
        let (prover, incarnation) = room.run(Priority::Bulk, begin).await?;
        self.spawn(self.clone().gather_notes(room.clone()));

        let room = room.clone();
        let pieces = futures::stream::try_unfold((prover, place), move |(mut prover, place)| {
            let (room, keys) = (room.clone(), keys.clone());
            async move {
                let job = move |room: &mut LiveRoom| {
                    room.require_incarnation(incarnation)?;
                    Ok(prover.next(room, &keys)?.map(|piece| (piece, (prover, place))))
                };
                room.run_admitted(Priority::Bulk, 1, job).await
            }
        });
        Ok(Body::from_stream(pieces))
    }
}

/// One step, which is what a client that follows the room event by event can check.
fn from_parents(
    room: &mut LiveRoom,
    at: &At,
    keys: &Keys,
    sender: &SigningKey,
) -> Result<Option<Inline>, JobError> {
    let parents = match at {
        At::Event(id) => room.held(id)?.prev_events().to_vec(),
        At::Heads(heads) => heads.clone(),
    };
    if room.conflict_size(&parents)? <= MAX_UNASKED_CONFLICT
        && let Some(inline) = from_checkpoint(room, at, &parents, keys, sender)?
    {
        return Ok(Some(inline));
    }
    match at {
        At::Event(id) => from_checkpoint(room, at, &[*id], keys, sender),
        At::Heads(_) => Ok(None),
    }
}

fn from_checkpoint(
    room: &mut LiveRoom,
    at: &At,
    held: &[EventId],
    keys: &Keys,
    sender: &SigningKey,
) -> Result<Option<Inline>, JobError> {
    let mut anchors = Vec::new();
    for id in held {
        let claim = room.statement(&At::Event(*id))?.claim;
        anchors.push(Anchor { claim, signatures: Vec::new() });
    }
    let seals = anchors.iter().flat_map(|anchor| anchor.claim.links()).copied().collect();
    let checkpoint = Some(Checkpoint { create: room.create_id(), seals });
    match room.prove_steps(Kind::Checkpoint, at, anchors, keys, sender) {
        Ok(bytes) => Ok(Some(Inline { bytes, checkpoint })),
        Err(RoomError::TooFar | RoomError::Unprovable(_)) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
