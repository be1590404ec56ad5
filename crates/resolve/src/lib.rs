//! State resolution and the step function.
//!
//! [`step`] takes an event and its parents to the event's verdict and the state before it. It is
//! pure, and generic over the [`World`] that it reads: a [`History`] holds everything, and a
//! verifier holds only what a certificate opens. A [`Record`] commits to the outcome.

mod closure;
mod commitment;
mod history;
mod mainline;
mod merge;
mod seal;
mod step;
mod trace;
mod tracer;
mod world;

pub use closure::apply;
pub use commitment::{ClosureLeaf, Roots, closure_path, state_hash, state_leaf, state_path};
pub use history::{
    Algorithm, Change, ClaimedHistory, DetachedMerge, DetachedState, FalseClaim, FinishedMerge,
    Fork, History, HistoryError, Hosted, Label, Moment, Past, Saved, SegmentResolver, Snapshot,
    StateId, Trust, Trusted, begins_room, check_copy,
};
pub use merge::{SETTINGS, power_order, resolve};
pub use seal::{Link, RULE_SET, Record};
pub use step::{Edges, Outcome, Verdict, step};
pub use trace::{Check, MergeTrace, trace_merge, trace_verdict};
pub use tracer::{Rank, Read};
pub use world::{Event, Events, Facts, World};

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
