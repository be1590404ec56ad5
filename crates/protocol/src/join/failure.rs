//! Why a request to a contact or a witness has come to nothing.

use std::time::Duration;

use roomstate_certificate::Invalid;
use roomstate_event::ServerName;
use serde::{Deserialize, Serialize};

/// Why a request or a check has failed. Each text continues "the server …: ".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// No connection could be made, or it broke.
    #[error("unreachable: {0}")]
    Unreachable(String),
    /// No answer came in time.
    #[error("timed out")]
    TimedOut,
    /// The server may do better later, and says when to ask again.
    #[error("{0}")]
    Busy(String, Duration),
    /// The server lacks an event that the join cites, and has not saved the join.
    #[error("{0}")]
    LacksParents(String),
    /// The server is only a member of the room.
    #[error("it is no resident of the room, and names others")]
    Referred(Referral),
    /// The room goes on without the server, which therefore has no say about the join.
    #[error("it is no longer in the room")]
    HasLeft,
    /// The server has said no.
    #[error(transparent)]
    Refused(Refusal),
    /// The server's template shows that it does not run roomstate.
    #[error("it speaks only Matrix, and has no certificates")]
    OnlyMatrix,
    /// The server has crossed a gap by an assumption, and has no seal for the join's parents.
    #[error("it holds the room only beyond a gap in its history, and so can prove no state")]
    BeyondGap,
    /// The answer is malformed, or does not hold.
    #[error("its answer is refused: {0}")]
    Invalid(String),
    /// As many witnesses as the threshold have signed something else than the sender has.
    #[error("the witnesses say otherwise")]
    Overruled,
    /// The newcomer holds a fraud proof against the server.
    #[error("it is convicted of fraud")]
    Convicted,
    /// The answer may be right, but too few witnesses have signed what it starts from.
    #[error("too few witnesses vouch for its answer")]
    Unvouched,
    /// The answer cannot be checked without a key of this server.
    #[error("a signing key of {0} cannot be found")]
    UnknownKey(String),
}

/// A Matrix error without a hint to try again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{status} {errcode}: {message}")]
pub struct Refusal {
    /// The HTTP status.
    pub status: u16,
    /// Such as `M_FORBIDDEN`.
    pub errcode: String,
    /// The server's own words.
    pub message: String,
}

/// How a member answers `make_join` or `PUT …/join` from a roomstate server: with 404
/// `M_NOT_FOUND`, and these fields beside `errcode`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Referral {
    /// Residents of the room. The first `MAX_REFERRALS` take the member's place as contacts.
    pub residents: Vec<ServerName>,
}

impl Failure {
    /// The least pause before the same request is made again, or `None` if the failure is final.
    pub fn retry_after(&self) -> Option<Duration> {
        match self {
            Self::Busy(_, hint) => Some(*hint),
            Self::Unreachable(_)
            | Self::TimedOut
            | Self::LacksParents(_)
            | Self::Unvouched
            | Self::UnknownKey(_) => Some(Duration::ZERO),
            _ => None,
        }
    }

    /// Whether the server does not seem to run roomstate.
    pub fn shows_only_matrix(&self) -> bool {
        match self {
            Self::Refused(Refusal { status, errcode, .. }) => {
                errcode == "M_UNRECOGNIZED" || matches!(status, 404 | 405) && errcode == "M_UNKNOWN"
            }
            other => *other == Self::OnlyMatrix,
        }
    }

    /// Whether the server says that it does not hold the room. A proxy's 404 does not.
    pub(super) fn denies_holding(&self) -> bool {
        matches!(self, Self::Refused(it) if it.status == 404 && it.errcode == "M_NOT_FOUND")
    }

    /// Whether the server says that it is no resident of the room. A proxy's 404 does not. Nor does
    /// [`HasLeft`](Self::HasLeft), which a notary in the room also gives for parents from before its last start.
    pub(super) fn shows_absence(&self) -> bool {
        matches!(self, Self::Referred(_))
            || self.denies_holding()
            || matches!(self, Self::Refused(it) if it.errcode == "M_UNRECOGNIZED")
    }

    /// Whether a server that was sent a join says that it has not taken it.
    pub fn turns_down(&self) -> bool {
        matches!(
            self,
            Self::LacksParents(_)
                | Self::Referred(_)
                | Self::HasLeft
                | Self::BeyondGap
                | Self::Refused(_)
        )
    }
}

impl From<Invalid> for Failure {
    fn from(invalid: Invalid) -> Self {
        Self::Invalid(invalid.to_string())
    }
}
