//! What the resolver did, step by step, for those who ask why.

use roomstate_rules::{AuthFields, Key};
use smallvec::SmallVec;

use crate::merge::Merge;
use crate::tracer::{Rank, Read, Tracer};
use crate::{Event, Verdict, World, step};

/// One run of the rules on one event.
#[derive(Clone, Debug)]
pub struct Check {
    /// What the rules looked up, in order.
    pub reads: SmallVec<[Read; 4]>,
    /// What they decided.
    pub verdict: Verdict,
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
    event: &AuthFields,
    auth: &[Event],
    before: W::State,
) -> Result<Vec<Check>, W::Error> {
    let mut recorder = Recorder::default();
    step::verdict(world, event, auth, Some(before), &mut recorder).map(|_| recorder.checks)
}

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
