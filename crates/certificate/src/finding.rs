//! What a certificate says, and what that rests on.

use std::fmt;

use roomstate_event::codec::{DecodeError, Write};
use roomstate_event::{EventId, ServerName};
use roomstate_resolve::Link;
use roomstate_trie::Hash;

use crate::invalid::require;
use crate::wire::{Decoder, Encoder, RoomRef};

/// How many heads a statement or a certificate of steps can resolve. `history` takes any number.
pub const MAX_HEADS: usize = 16_384;

/// A place in a room's history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum At {
    /// Just before an event.
    Event(EventId),
    /// After all of these events, which are in order. For a room's heads, its current state.
    Heads(Vec<EventId>),
}

/// An answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    /// The room.
    pub room: RoomRef,
    /// Where in it.
    pub at: At,
    /// The event's verdict. Always true after heads.
    pub accepted: bool,
    /// The hash of the state there.
    pub state_hash: Hash,
    /// How many entries that state has.
    pub entries: u64,
}

/// An answer that has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified {
    /// The answer.
    pub finding: Finding,
    /// What it rests on.
    pub basis: Basis,
    /// Who signed the certificate.
    pub sender: Option<String>,
    /// The seals of the event or the heads, for a later checkpoint. `history` computes none.
    pub seals: Vec<Link>,
}

/// What an answer rests on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Basis {
    /// Every ancestor was opened and resolved.
    History,
    /// Steps from seals that the verifier held.
    Checkpoint,
    /// Steps from statements by the verifier's own witnesses.
    Witnesses {
        /// Those that vouched.
        witnesses: Vec<ServerName>,
        /// How many had to, for each statement.
        threshold: usize,
    },
}

impl Basis {
    /// `history`, `checkpoint` or `witnesses`.
    pub fn name(&self) -> &'static str {
        match self {
            Self::History => "history",
            Self::Checkpoint => "checkpoint",
            Self::Witnesses { .. } => "witnesses",
        }
    }

    /// What must be true for the answer to be right, beyond SHA-256 and Ed25519.
    pub fn assumes(&self) -> String {
        match self {
            Self::History => "the servers' keys are theirs".into(),
            Self::Checkpoint => {
                "the servers' keys are theirs, and the checkpoint's seals are right".into()
            }
            Self::Witnesses { threshold: 1, .. } => {
                "the servers' keys are theirs, and none of the witnesses lies".into()
            }
            Self::Witnesses { threshold, .. } => format!(
                "the servers' keys are theirs, and fewer than {threshold} of the witnesses lie"
            ),
        }
    }
}

impl fmt::Display for Basis {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Witnesses { witnesses, .. } => write!(f, "witnesses ({})", witnesses.join(", ")),
            _ => f.write_str(self.name()),
        }
    }
}

impl At {
    /// After `heads`, in whatever order they are given.
    pub fn heads(heads: impl IntoIterator<Item = EventId>) -> Self {
        let mut heads: Vec<_> = heads.into_iter().collect();
        heads.sort_unstable();
        heads.dedup();
        Self::Heads(heads)
    }

    /// The event, or the heads.
    pub fn events(&self) -> &[EventId] {
        match self {
            Self::Event(id) => std::slice::from_ref(id),
            Self::Heads(heads) => heads,
        }
    }
}

impl Finding {
    pub(crate) fn write(&self, out: &mut Encoder) {
        self.room.write(out);
        match &self.at {
            At::Event(id) => {
                out.out.push(self.accepted.into());
                out.hash(id.as_bytes());
            }
            At::Heads(heads) => {
                out.out.push(2);
                out.ids(heads);
            }
        }
        out.hash(&self.state_hash.0);
        out.out.put_varint(self.entries);
    }

    pub(crate) fn read(input: &mut Decoder, max_heads: usize) -> Result<Self, DecodeError> {
        let (room, status) = (RoomRef::read(input)?, input.input.byte()?);
        let at = match status {
            0 | 1 => At::Event(input.id()?),
            2 => At::Heads(input.list(max_heads, Decoder::id)?),
            _ => return Err(DecodeError("unknown status")),
        };
        require(
            !at.events().is_empty() && at.events().is_sorted_by(|a, b| a < b),
            "the heads are not in order",
        )?;
        Ok(Self {
            room,
            at,
            accepted: status > 0,
            state_hash: input.hash()?,
            entries: input.input.varint()?,
        })
    }
}
