//! What is to be explained, and why it may not be.

use roomstate_certificate::At;
use roomstate_resolve::Event;
use roomstate_room::RoomError;
use roomstate_rules::Key;

use crate::excerpt::NotCopied;

/// Each parent's entry is listed for each key that is shown.
pub(crate) const MAX_HEADS: usize = 256;

/// What to explain.
#[derive(Clone, Debug)]
pub struct Question {
    /// An event, or the state after some heads.
    pub at: At,
    /// A type and a state key, to go into that entry alone.
    pub key: Option<(String, String)>,
    /// How many keys, candidates and steps to list, up to [`Self::MAX_LIMIT`].
    pub limit: usize,
}

/// Why there is no explanation.
#[derive(Debug, thiserror::Error)]
pub enum ExplainError {
    /// An event is not resolved, or the room's log failed.
    #[error(transparent)]
    Room(#[from] RoomError),
    /// The question names no heads, or too many.
    #[error("a merge of 1 to {MAX_HEADS} heads can be explained; name some of them")]
    Heads,
    /// A bug.
    #[error("the resolver read something that was not copied for it")]
    Incomplete,
}

/// A question in the room's own numbers.
pub(crate) struct Subject {
    pub question: Question,
    pub event: Option<Event>,
    pub parents: Vec<Event>,
    /// None also if the room has never heard of the key.
    pub key: Option<Key>,
}

impl Question {
    /// The default `limit`, which fills a screen or two.
    pub const USUAL_LIMIT: usize = 10;
    /// Every event that is listed has to be read from the room's log.
    pub const MAX_LIMIT: usize = 200;
}

impl From<NotCopied> for ExplainError {
    fn from(_: NotCopied) -> Self {
        Self::Incomplete
    }
}
