//! What passes between a source of rounds and a feeder. The source is a lead on the same server, or stands for
//! leads on others, so nothing here is local to one server.

use std::collections::BTreeMap;
use std::sync::Arc;

use roomstate_certificate::marks::{Question, SignedAnswer};
use roomstate_event::ServerName;

use super::Base;

/// The most witnesses that can sign which a lead asks in one round.
pub const MAX_ASKED: usize = 32;

/// Names a round among all that one feeder hears of. A source that joins several leads numbers them anew.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RoundId(pub u64);

/// One proposed move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Round {
    /// What the witnesses are asked.
    pub question: Arc<Question>,
    /// The witnesses that the lead looks after, those that are slow or failing included. A feeder asks any others itself.
    pub witnesses: Vec<ServerName>,
    /// Once a second, a round goes to slow witnesses too. Feeders then ask those that the lead leaves out, so that a
    /// member's witnesses all answer the same question.
    pub is_for_all: bool,
}

/// What a source sends down.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Emitted {
    /// A round has begun.
    Round(RoundId, Round),
    /// A witness has answered. Whoever takes it from the network checks its signature before it gets here.
    Answer(RoundId, Arc<SignedAnswer>),
}

/// All that a feeder wants of the next rounds. It replaces that feeder's earlier wishes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Wishes {
    /// The witnesses, each with the number of members that name it.
    pub witnesses: BTreeMap<ServerName, u32>,
    /// The heads of members that no running round will move, those that have waited longest first. The feeder has
    /// resolved them itself.
    pub bases: Vec<Base>,
}

/// What a feeder has found of a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// It has resolved the heads, and no listed hash differs from its own.
    Usable,
    /// It lacks the heads, or cannot resolve them now.
    Unresolved,
    /// It has another state before a listed event.
    FalseHash,
    /// It has moved members with it.
    Served,
}
