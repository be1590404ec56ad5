//! What is taken on trust where a room's history has a gap, and the answers that rest on it.

pub(crate) mod ascent;
pub(crate) mod hashing;
pub(crate) mod on_trust;

use std::collections::HashMap;
use std::fmt;

use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_resolve::Verdict;
use roomstate_trie::Hash;

pub use self::ascent::{Ascent, GapEnd};

/// Somebody's word on the state before an event whose ancestors are not all here.
#[derive(Clone, Debug)]
pub struct Assumption {
    /// That event.
    pub at: EventId,
    /// The state's events, as `/state_ids` lists them.
    pub state: Vec<EventId>,
    /// Events that are taken to be its ancestors, behind the gap. They carry no state to it, and
    /// stop being forward extremities.
    pub stand_ins: Vec<EventId>,
    /// Whose word it is.
    pub origin: Origin,
}

/// Copies of events of the room. Only their IDs have been checked.
pub type Unchecked = HashMap<EventId, Pdu>;

/// Where an assumption came from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin {
    /// Whose word it is.
    pub source: Source,
    /// When it was made, in milliseconds since 1970.
    pub made_at_ms: i64,
}

/// Whose word an assumption is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    /// A server that the settings name. Members that it lists and that the room cannot take are left out.
    Named(ServerName),
    /// The operator's, who may have had it from a server. Nothing that rests on it may ever be signed.
    Operator(Option<ServerName>),
}

/// Names an assumption. There is at most one of each kind for an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// The state before this event.
    State(EventId),
    /// The copy of this event.
    Copy(EventId),
}

/// What has become of an assumption.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Answers may rest on it.
    InForce,
    /// Not yet: these events of the state or its auth chain have not come. At most 64.
    Incomplete(Vec<EventId>),
    /// No room can have that state.
    Unusable(Flaw),
    /// The event has a state without it.
    Superseded {
        /// For a state, whether it was the real one.
        was_right: Option<bool>,
    },
}

/// What is wrong with an assumed state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    /// It names an event that has no state key.
    #[error("{0} is not a state event")]
    NotState(EventId),
    /// It names an event that the rules reject.
    #[error("{0} is rejected, and so in no state")]
    Rejected(EventId),
    /// It names two events for one entry.
    #[error("{0} and {1} have the same type and state key")]
    Clash(EventId, EventId),
    /// It needs the very event that it is said to come before.
    #[error("the state depends on the event that it comes before")]
    Circular,
    /// The room rests on as many sources as it can tell apart.
    #[error("the room's assumptions already have 32 different sources")]
    TooManySources,
}

/// An answer that is right only if the assumptions are. It has no seal, and no certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assumed {
    /// What it is about.
    pub place: Place,
    /// The hash of the state.
    pub state_hash: Hash,
    /// How many entries the state has.
    pub entries: u64,
    /// If it was asked for, the whole state, in the order of type and state key.
    pub state: Option<Vec<(String, String, EventId)>>,
    /// The assumptions that it rests on: at least one.
    pub rests_on: Vec<Subject>,
}

/// Where in the room an assumed state is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    /// Before an event, which has this verdict.
    Before(EventId, Verdict),
    /// After the heads, in the order of their IDs.
    After(Vec<EventId>),
}

impl Source {
    /// The server whose word it is, if any.
    pub fn server(&self) -> Option<&ServerName> {
        match self {
            Self::Named(server) => Some(server),
            Self::Operator(server) => server.as_ref(),
        }
    }
}

impl Subject {
    /// The event that it is about.
    pub fn event(self) -> EventId {
        let (Self::State(id) | Self::Copy(id)) = self;
        id
    }

    /// "state" or "copy".
    pub fn kind(self) -> &'static str {
        if matches!(self, Self::State(_)) { "state" } else { "copy" }
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::State(at) => write!(f, "the state before {at}"),
            Self::Copy(id) => write!(f, "the redacted copy of {id}"),
        }
    }
}
