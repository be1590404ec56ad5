//! Why a certificate is refused.

use roomstate_event::codec::DecodeError;
use roomstate_event::{EventId, SignatureError};
use roomstate_resolve::{FalseClaim, HistoryError, RULE_SET};
use roomstate_trie::ProofError;

/// Why a certificate, a chunk or a fraud proof is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// The bytes are not the one encoding of anything.
    #[error("malformed: {0}")]
    Malformed(DecodeError),
    /// It was made under other rules, and says nothing about these.
    #[error("made under rule set {0}, and this is rule set {RULE_SET}")]
    OtherRuleSet(u8),
    /// It is about another room.
    #[error("about another room, which {0} began")]
    OtherRoom(EventId),
    /// Its events would fit a create event that the sender made up as well as the real one.
    #[error(
        "the event does not descend from the create event, so the verifier must name the room's \
         create event itself"
    )]
    RoomNotPinned,
    /// It is about another event.
    #[error("about another event than the one asked for")]
    OtherEvent,
    /// An event in it cannot be part of the room.
    #[error("the event {0}: {1}")]
    Event(EventId, HistoryError),
    /// An event in it is not shown to come from its sender.
    #[error("the event {0}: {1}")]
    Authorship(EventId, SignatureError),
    /// Some event's signature is bad. A batch does not tell which.
    #[error("an event has a bad signature")]
    BadBatch,
    /// A sender's, witness's or origin's signature is bad, or under an unknown key.
    #[error(transparent)]
    Signature(#[from] SignatureError),
    /// It leaves out something that the computation reads.
    #[error("it leaves out {0}")]
    Incomplete(String),
    /// It holds something that the computation does not read.
    #[error("it holds something that is never read")]
    Surplus,
    /// Checking it would take more memory or time than a verifier gives.
    #[error("it is too costly to check")]
    TooCostly,
    /// Only the sender's word stands behind a seal.
    #[error("nothing that is trusted leads to the seal of {0}")]
    Unanchored(EventId),
    /// What it starts from does not agree with itself, or with a step.
    #[error("its anchors contradict the computation at {0}")]
    Contradiction(EventId),
    /// The computation gives another answer than the one it claims.
    #[error("the answer that it claims is not the one that follows from it")]
    WrongAnswer,
    /// A verdict or a state that a history hints at does not follow from its events.
    #[error("a verdict or a state that it hints at does not follow from its events")]
    WrongHint,
    /// It rests on a basis that the verifier does not accept.
    #[error("it rests on the `{0}` basis, for which the verifier has no settings")]
    NoSuchTrust(&'static str),
    /// It is an attestation, and rests on the word of a server that the verifier has not named.
    #[error("it rests on the word of {0:?}, which the verifier does not name as a source")]
    UnnamedSource(String),
    /// It starts from something that is not in the checkpoint.
    #[error("it starts from a seal that the checkpoint does not hold")]
    NotInCheckpoint,
    /// Too few of the verifier's witnesses vouch for what it starts from.
    #[error("{found} of the verifier's witnesses vouch for it, and {needed} must")]
    TooFewWitnesses {
        /// How many do, without the sender and any convicted.
        found: usize,
        /// The threshold.
        needed: usize,
    },
    /// It starts from what a fraud proof has refuted.
    #[error("it starts from statements that a fraud proof has refuted")]
    Refuted,
    /// A supposed fraud proof shows nothing wrong.
    #[error("the statements are consistent, so there is no fraud")]
    NoFraud,
    /// A chunk does not fit the state hash.
    #[error(transparent)]
    Proof(#[from] ProofError),
}

// Not `#[from]`: that makes it the source too, and a chain of errors would say it twice.
impl From<DecodeError> for Invalid {
    fn from(error: DecodeError) -> Self {
        Self::Malformed(error)
    }
}

impl From<FalseClaim> for Invalid {
    fn from(FalseClaim: FalseClaim) -> Self {
        Self::WrongHint
    }
}

pub(crate) fn require(holds: bool, otherwise: &'static str) -> Result<(), DecodeError> {
    if holds { Ok(()) } else { Err(DecodeError(otherwise)) }
}
