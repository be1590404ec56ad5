//! Why a room has its state: the rule that rejected an event, and how a merge chose each entry.
//!
//! Nothing here resolves anything. The real resolver runs once more with a recorder attached, and
//! this crate puts its trace into words. `docs/operators/explaining.md` is the operator's side.
//!
//! A room does one thing at a time, and a merge can take seconds. So an [`Inquiry`] copies what the
//! merge will read in short slices, and resolves it away from the room. [`explain`] does it all.

mod contest;
mod describe;
mod excerpt;
mod explanation;
mod inquiry;
mod lineage;
mod loss;
mod question;
mod repair;
mod replay;
mod resets;
mod rollback;
mod seals;
mod sentences;
mod summary;

pub use excerpt::predecessor;
pub use explanation::{
    Against, Candidate, Check, Contest, Entry, EventSummary, Explanation, Failure, Loss, Merge,
    Outcome, Phase, Read, Rollback, RollbackKind, Source, Step, TieBreak,
};
pub use inquiry::{Findings, Inquiry, explain};
pub use question::{ExplainError, Question};
pub use repair::Repair;
pub use resets::{Reset, ResetKind, ResetSearch, resets};
pub use seals::{SealPage, keys_of, seals_of};
pub use sentences::{describe, room_name};

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
