//! Certificates of steps, which are small enough to go with their answer.

use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Checkpoint, Kind};
use roomstate_event::{EventId, Keys, SigningKey};
use roomstate_room::{Budget, RoomError};

use super::Proving;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// For a client that names its checkpoint. It holds up the room for about a second, and covers
/// a merge of some 25,000 conflicting entries.
const REQUESTED: Budget = Budget::of_steps(5000);
/// For a client that names none. It covers a merge of some 1,000 entries, so that polling a room
/// just after a partition has healed does not keep the room busy.
const UNREQUESTED: Budget = Budget::of_steps(300);

/// A certificate that goes with its answer.
pub struct Inline {
    pub bytes: Vec<u8>,
    /// The seals that it starts from, if it is on the `checkpoint` basis.
    pub checkpoint: Option<Checkpoint>,
}

/// What an inline certificate starts from.
pub enum Start {
    /// A statement that this server's witnesses have signed.
    Witnesses(Anchor),
    /// The seals of these events, which the client holds.
    Checkpoint(Vec<EventId>),
    /// The seals of the parents, which a client that follows the room event by event holds.
    Parents,
}

/// Why there is no inline certificate.
#[derive(Debug, thiserror::Error)]
pub enum InlineError {
    /// Only the `history` basis can prove the answer at a fair cost.
    #[error("a certificate from there would cost too much")]
    TooCostly,
    /// The room could not run the job.
    #[error(transparent)]
    Room(#[from] JobError),
}

impl Proving {
    /// The inline certificate for a place in a room.
    pub async fn certify(
        &self,
        room: &RoomHandle,
        at: At,
        start: Start,
    ) -> Result<Inline, InlineError> {
        let (keys, sender) = (room.keys().event_keys(), self.client.signing_key().clone());
        let _ready = room.recall(&at).await?;
        let is_requested = matches!(start, Start::Checkpoint(_));
        let job = move |room: &mut LiveRoom| {
            let mut prover = Prover { room, at: &at, keys: &keys, sender: &sender };
            match start {
                Start::Witnesses(anchor) => prover.on_witnesses(anchor).map(Some),
                Start::Checkpoint(since) => prover.on_checkpoint(&since, REQUESTED),
                Start::Parents => prover.on_parents(),
            }
        };
        let priority = if is_requested { Priority::Bulk } else { Priority::Live };
        room.run(priority, job).await?.ok_or(InlineError::TooCostly)
    }
}

/// Its methods give `None` for a certificate that would cost too much.
struct Prover<'a> {
    room: &'a mut LiveRoom,
    at: &'a At,
    keys: &'a Keys,
    sender: &'a SigningKey,
}

impl Prover<'_> {
    fn on_witnesses(&mut self, anchor: Anchor) -> Result<Inline, JobError> {
        Ok(Inline {
            bytes: self.prove(Kind::Witnesses, vec![anchor], Budget::UNLIMITED)?,
            checkpoint: None,
        })
    }

    /// An event whose own step costs too much is proven from its own seal.
    fn on_parents(&mut self) -> Result<Option<Inline>, JobError> {
        match self.at {
            At::Heads(heads) => self.on_checkpoint(heads, UNREQUESTED),
            At::Event(id) => {
                let parents = self.room.held(id)?.prev_events().to_vec();
                match self.on_checkpoint(&parents, UNREQUESTED)? {
                    None => self.on_checkpoint(&[*id], UNREQUESTED),
                    inline => Ok(inline),
                }
            }
        }
    }

    fn on_checkpoint(
        &mut self,
        held: &[EventId],
        budget: Budget,
    ) -> Result<Option<Inline>, JobError> {
        let proven = self.room.check_budget(self.at, held, budget).and_then(|()| {
            let mut anchors = Vec::new();
            for id in held {
                let claim = self.room.statement(&At::Event(*id))?.claim;
                anchors.push(Anchor { claim, signatures: Vec::new() });
            }
            let seals = anchors.iter().flat_map(|anchor| anchor.claim.links()).copied().collect();
            let checkpoint = Some(Checkpoint { create: self.room.create_id(), seals });
            Ok(Inline { bytes: self.prove(Kind::Checkpoint, anchors, budget)?, checkpoint })
        });
        match proven {
            Err(RoomError::TooFar | RoomError::Unprovable(_)) => Ok(None),
            proven => Ok(Some(proven?)),
        }
    }

    fn prove(
        &mut self,
        kind: Kind,
        anchors: Vec<Anchor>,
        budget: Budget,
    ) -> Result<Vec<u8>, RoomError> {
        self.room.prove_steps_within(budget, kind, self.at, anchors, self.keys, self.sender)
    }
}
