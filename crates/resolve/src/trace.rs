//! What the resolver did, step by step, for those who ask why.
//!
//! The verdict and the merge tell a [`Tracer`] of every read and decision. Ordinarily that is `()`,
//! and the calls compile to nothing.

use roomstate_rules::{Gist, Key};
use smallvec::SmallVec;

use crate::merge::Merge;
use crate::{Event, Verdict, World, step};

/// One run of the rules on one event.
#[derive(Clone, Debug)]
pub struct Check {
    /// What the rules looked up, in order.
    pub reads: SmallVec<[Read; 4]>,
    /// What they decided.
    pub verdict: Verdict,
}

/// One look-up by the rules.
#[derive(Clone, Copy, Debug)]
pub struct Read {
    /// The key.
    pub key: Key,
    /// What was found.
    pub entry: Option<Event>,
    /// Whether it was sought among the event's own `auth_events`, and not in a state.
    pub in_auth_events: bool,
}

/// What placed an event in the order of replay. Ties go by timestamp, and then by ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rank {
    /// In the first phase.
    Power {
        /// Its sender's power, according to its `auth_events`. The greater goes first.
        sender: i64,
        /// How many events were in order by the time that all its `auth_events` were.
        ready_after: usize,
    },
    /// In the second phase: its position on the mainline. The lesser goes first.
    Mainline(u32),
}

/// A state resolution as it happened.
#[derive(Debug, Default)]
pub struct MergeTrace {
    /// The full conflicted set, in the order of replay.
    pub replayed: Vec<(Event, Rank, Check)>,
    /// The resolved entry for every key that was conflicted or replayed.
    pub entries: Vec<(Key, Option<Event>)>,
}

/// Resolves two or more states as [`resolve`](crate::resolve) does, but makes no new state.
pub fn trace_merge<W: World>(world: &mut W, parents: &[W::State]) -> Result<MergeTrace, W::Error> {
    let mut recorder = Recorder::default();
    let (_, entries) = Merge::entries(world, parents, &mut recorder)?;
    let replayed = recorder.order.into_iter().zip(recorder.checks);
    let replayed = replayed.map(|((event, rank), check)| (event, rank, check)).collect();
    Ok(MergeTrace { replayed, entries })
}

/// Judges an event as [`step`](crate::step()) does: by which events it cites, against those, and
/// against the state before it. The first check that fails is the last.
pub fn trace_verdict<W: World>(
    world: &mut W,
    event: &Gist,
    auth: &[Event],
    before: W::State,
) -> Result<Vec<Check>, W::Error> {
    let mut recorder = Recorder::default();
    step::verdict(world, event, auth, Some(before), &mut recorder).map(|_| recorder.checks)
}

/// Listens to the resolver.
pub(crate) trait Tracer {
    /// `event` is the next in the order of replay.
    fn ordered(&mut self, _event: Event, _rank: Rank) {}
    /// The rules have looked something up.
    fn read(&mut self, _read: Read) {}
    /// The rules have decided, on what they read since they last did.
    fn decided(&mut self, _verdict: Verdict) {}
}

impl Tracer for () {}

#[derive(Default)]
struct Recorder {
    order: Vec<(Event, Rank)>,
    checks: Vec<Check>,
    reads: SmallVec<[Read; 4]>,
}

impl Tracer for Recorder {
    fn ordered(&mut self, event: Event, rank: Rank) {
        self.order.push((event, rank));
    }

    fn read(&mut self, read: Read) {
        self.reads.push(read);
    }

    fn decided(&mut self, verdict: Verdict) {
        self.checks.push(Check { reads: std::mem::take(&mut self.reads), verdict });
    }
}
