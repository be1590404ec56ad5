//! The `history` basis: every ancestor, streamed, and resolved without Merkle hashing.
//!
//! After the prefix come frames, each a length and that many bytes:
//!
//! 1. the finding, the number of events, the number of origin notes, and whether it is signed;
//! 2. one for each event, ancestors first, with its parents as distances back;
//! 3. for each event that may end a segment, one that says whether it does, and if so the states
//!    that the segment hands over to later ones;
//! 4. for each note, one with its signature and length, and then its events, 1,024 to a frame;
//! 5. if it is signed, the sender's signature on all that came before.

mod authors;
mod check;
mod context;
mod events;
mod plan;
mod segments;
mod threads;
mod unpack;
mod write;

pub(crate) use check::HistoryCheck;
pub use context::Hints;
pub use plan::SegmentPlan;
use roomstate_event::EventId;
pub use threads::Threads;
pub use write::{HistoryWriter, Parent};

/// The most segments that a certificate may have. Starting on one costs a pass over the room.
pub const MAX_SEGMENTS: usize = 64;

/// Room for the largest event. The first frame may be longer by its heads.
const MAX_FRAME_BYTES: usize = 1 << 20;
const NOTED_PER_FRAME: usize = 1024;
const LISTED_PER_FRAME: usize = 1024;

/// An event in an origin note.
#[derive(Clone, Copy, Debug)]
pub enum Noted {
    /// The event at this position of the certificate.
    At(usize),
    /// One that is no ancestor, and is needed only for the running hash.
    Other(EventId),
}
