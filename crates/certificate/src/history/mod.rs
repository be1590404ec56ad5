//! The `history` basis: every ancestor, streamed, and resolved without Merkle hashing.
//!
//! After the prefix come frames, each a length and that many bytes:
//!
//! 1. the finding, the number of events, the number of origin notes, and whether it is signed;
//! 2. one for each event, ancestors first, with its parents as distances back;
//! 3. for each note, one with its signature and length, and then its events, 1,024 to a frame;
//! 4. if it is signed, the sender's signature on all that came before.

mod check;
mod write;

pub(crate) use check::HistoryCheck;
use roomstate_event::EventId;
pub use write::HistoryWriter;

/// Room for the largest event. The first frame may be longer by its heads.
const MAX_FRAME_BYTES: usize = 1 << 20;
const NOTED_PER_FRAME: usize = 1024;

/// An event in an origin note.
#[derive(Clone, Copy, Debug)]
pub enum Noted {
    /// The event at this position of the certificate.
    At(usize),
    /// One that is no ancestor, and is needed only for the running hash.
    Other(EventId),
}
