//! The tokens that users hold.

use std::fmt;
use std::str::FromStr;

use roomstate_event::EventId;
use roomstate_node::JobError;
use roomstate_node::timeline::Token;

/// How far a user has followed the stream. It outlasts a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamToken {
    /// The run of the server that gave it. A restored data folder would use the same serials again.
    pub(crate) run: u32,
    pub(crate) serial: u64,
    /// Whether its holder has followed a stream that was lost, and so may have had any room's events.
    pub(crate) follows_loss: bool,
}

/// Where a page begins or ends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageToken {
    pub(crate) place: Place,
    /// The event after that place. It outlasts the order of a timeline or a log.
    pub(crate) anchor: Option<EventId>,
    /// How far the pages have come in a log with another order, in which they have to skip what follows the place.
    pub(crate) resumed: Option<Place>,
}

/// A place between two of a room's events.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Place {
    /// After the first `position` events of a log.
    Log {
        /// How many events come before it.
        position: usize,
        /// A length that the log has had.
        end: usize,
        /// The log's fingerprint at that length.
        print: u32,
    },
    /// Where the room ended at this point of the stream.
    Stream(StreamToken),
    /// After the first `position` events of a member's timeline.
    Fed {
        /// How many events come before it.
        position: usize,
        /// The timeline's length when the token was given.
        end: usize,
        /// Its epoch then.
        epoch: u32,
    },
    /// In the history that a member has not stored.
    Old(Token),
}

impl Place {
    pub(crate) fn position(&self) -> Option<usize> {
        match self {
            Self::Log { position, .. } | Self::Fed { position, .. } => Some(*position),
            _ => None,
        }
    }
}

impl fmt::Display for StreamToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "s{}_{:x}{}", self.serial, self.run, if self.follows_loss { "_l" } else { "" })
    }
}

impl FromStr for StreamToken {
    type Err = JobError;

    fn from_str(text: &str) -> Result<Self, JobError> {
        let parse = || {
            let (serial, run) = text.strip_prefix('s')?.split_once('_')?;
            let (run, follows_loss) = run.strip_suffix("_l").map_or((run, false), |it| (it, true));
            let (serial, run) = (serial.parse().ok()?, u32::from_str_radix(run, 16).ok()?);
            Some(Self { serial, run, follows_loss })
        };
        parse().ok_or_else(unknown)
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Log { position, end, print } => write!(f, "t{position}_{end}_{print:x}"),
            Self::Fed { position, end, epoch } => write!(f, "f{position}_{end}_{epoch:x}"),
            Self::Stream(token) => token.fmt(f),
            Self::Old(token) => token.fmt(f),
        }
    }
}

impl FromStr for Place {
    type Err = JobError;

    fn from_str(text: &str) -> Result<Self, JobError> {
        let parse = || {
            let (position, rest) = text.strip_prefix(['t', 'f'])?.split_once('_')?;
            let (end, print) = rest.split_once('_')?;
            let print = u32::from_str_radix(print, 16).ok()?;
            let (position, end) = (position.parse().ok()?, end.parse().ok()?);
            Some(match text.starts_with('t') {
                true => Self::Log { position, end, print },
                false => Self::Fed { position, end, epoch: print },
            })
        };
        if let Ok(token @ (Token::Below(_) | Token::Kept(_))) = text.parse() {
            return Ok(Self::Old(token));
        }
        parse().map_or_else(|| text.parse().map(Self::Stream), Ok)
    }
}

impl From<Place> for PageToken {
    fn from(place: Place) -> Self {
        Self { place, anchor: None, resumed: None }
    }
}

impl fmt::Display for PageToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let anchor = self.anchor.map(|it| it.to_string().split_off(1)).unwrap_or_default();
        let resumed = self.resumed.as_ref().map(Place::to_string).unwrap_or_default();
        f.write_str(format!("{}.{anchor}.{resumed}", self.place).trim_end_matches('.'))
    }
}

impl FromStr for PageToken {
    type Err = JobError;

    fn from_str(text: &str) -> Result<Self, JobError> {
        let mut parts = text.splitn(3, '.');
        let place = parts.next().unwrap_or_default().parse()?;
        let anchor = parts.next().filter(|it| !it.is_empty()).map(|it| format!("${it}").parse());
        let anchor = anchor.transpose().map_err(|_| unknown())?;
        Ok(Self { place, anchor, resumed: parts.next().map(str::parse).transpose()? })
    }
}

fn unknown() -> JobError {
    JobError::invalid("that is no token of this server's")
}
