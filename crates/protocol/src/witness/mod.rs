//! Witnessing: what a witness is asked, the times that it signs, and how those times are read.

mod disagreement;
mod disputes;
mod freshness;
mod load;
mod recent_parents;
mod time_share;
mod wire;

pub use self::disagreement::accusations;
pub use self::disputes::{Declined, DisputeBudget};
pub use self::freshness::{Age, Clocks, SteadyClock};
pub use self::load::Load;
pub use self::recent_parents::{Dag, RecentParents, present};
pub use self::time_share::{COSTLY_FEED_MERGE, TimeShare};
pub use self::wire::{
    AttestationResponse, JoinProofResponse, MAX_QUESTION_BYTES, MAX_QUESTION_HEADS,
    MAX_REPLY_BYTES, Question, WitnessReply, read_testimonies, write_testimonies,
};
