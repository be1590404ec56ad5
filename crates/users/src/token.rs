//! The tokens that users hold.

use std::fmt;
use std::str::FromStr;

use roomstate_event::{EventId, RoomId, base64};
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

/// A [`StreamToken`] as a user gets it. It names that user's newest rooms, since a server that has lost the stream
/// could not otherwise take back those that it has lost with it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncToken {
    pub(crate) point: StreamToken,
    /// Those that the user is in or is invited to, the latest first, each with whether it is an invite.
    pub(crate) rooms: Vec<(RoomId, bool)>,
}

/// In a token's text, the rooms follow this.
const ROOMS: &str = "_r";
/// A token is sent in a URL, so it names only as many rooms as fit in this.
const MAX_ROOM_BYTES: usize = 384;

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
            let (serial, run) = text.split(ROOMS).next()?.strip_prefix('s')?.split_once('_')?;
            let (run, follows_loss) = run.strip_suffix("_l").map_or((run, false), |it| (it, true));
            let (serial, run) = (serial.parse().ok()?, u32::from_str_radix(run, 16).ok()?);
            Some(Self { serial, run, follows_loss })
        };
        parse().ok_or_else(unknown)
    }
}

impl fmt::Display for SyncToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut list = String::new();
        for (room_id, is_invite) in self.rooms.iter().filter(|it| !it.0.contains('\0')) {
            if list.len() + room_id.len() + 2 > MAX_ROOM_BYTES {
                break;
            }
            list.extend([if *is_invite { "i" } else { "" }, room_id, "\0"]);
        }
        let list = base64::encode(list).replace('+', "-").replace('/', "_");
        write!(f, "{}{}{list}", self.point, if list.is_empty() { "" } else { ROOMS })
    }
}

impl FromStr for SyncToken {
    type Err = JobError;

    fn from_str(text: &str) -> Result<Self, JobError> {
        let list = base64::decode(text.split_once(ROOMS).unwrap_or_default().1);
        let list = list.filter(|it| it.len() <= MAX_ROOM_BYTES).ok_or_else(unknown)?;
        let rooms = str::from_utf8(&list).map_err(|_| unknown())?.split_terminator('\0');
        let read = |it: &str| match it.strip_prefix('i') {
            Some(room_id) => (room_id.into(), true),
            None => (it.into(), false),
        };
        Ok(Self { point: text.parse()?, rooms: rooms.map(read).collect() })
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
