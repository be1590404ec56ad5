//! Where a prover cuts a history into segments, and which states it hints at.

use roomstate_resolve::{Event, History, StateId};

use super::{HistoryWriter, MAX_SEGMENTS};

/// Working out the hints of one cut may follow this many changes. A dearer cut is left out.
const CHANGES_PER_CUT: usize = 1 << 20;
/// All cuts together may follow this many for each event. That also bounds the size of the hints.
const CHANGES_PER_EVENT: usize = 8;
/// What the smallest history may follow.
const LEAST_CHANGES: usize = 1 << 14;
/// One event in so many is looked at to see whether it is a large merge.
const SAMPLED: usize = 8;
/// A merge is large if its parents' states lie further apart than this in the tree of states.
const LARGE_MERGE: usize = 512;
/// A large merge takes about as long as this many ordinary events.
const LARGE_MERGE_WORK: usize = 2048;

/// The hints of one certificate, which are worked out a little at a time.
#[derive(Debug)]
pub struct SegmentPlan {
    /// The last event of each segment that is planned and not written, the last first.
    ends: Vec<Event>,
    /// The events with a child beyond the next planned end, each with its last child. The last first.
    handovers: Vec<(Event, Event)>,
    /// The state after the last handover that is written.
    handed_over: StateId,
    /// The next cut, once work on it has begun.
    cut: Option<Cut>,
    /// How many changes may be followed for the cuts that are left.
    budget: usize,
}

#[derive(Debug)]
struct Cut {
    /// The handovers that are still to be worked out, the last first.
    pending: Vec<Event>,
    /// The others, as [`HistoryWriter::segment`] takes them.
    hints: Vec<(usize, Vec<usize>)>,
    state: StateId,
    budget: usize,
}

impl SegmentPlan {
    /// Cuts `events` into at most `segments`, of about equal work. They are all the certificate's
    /// events, and its answer is the resolution of the states after `asked`.
    pub fn new(
        history: &History,
        events: impl DoubleEndedIterator<Item = Event> + Clone,
        asked: &[Event],
        segments: usize,
    ) -> Self {
        let ends = choose_ends(history, events.clone(), segments.min(MAX_SEGMENTS));
        let budget = (CHANGES_PER_EVENT * history.len()).max(LEAST_CHANGES);
        let (mut has_child, mut handovers) = (vec![false; history.len()], Vec::new());
        let answer = (Event::from_index(history.len()), asked);
        let children = [answer].into_iter().chain(events.rev().map(|it| (it, history.prev_of(it))));
        let mut earlier_ends = ends.iter().copied().peekable();
        for (child, parents) in children {
            earlier_ends.next_if(|&end| end >= child);
            let Some(&end) = earlier_ends.peek() else { break };
            for &parent in parents {
                if !std::mem::replace(&mut has_child[parent.index()], true) && parent <= end {
                    handovers.push((parent, child));
                }
            }
        }
        handovers.sort_unstable_by(|a, b| b.cmp(a));
        Self { ends, handovers, handed_over: StateId::EMPTY, cut: None, budget }
    }

    /// Whether a segment may end with this event. Ask before any hints are written.
    pub fn may_end_with(&self, event: Event) -> bool {
        self.ends.binary_search_by(|end| event.cmp(end)).is_ok()
    }

    /// Works out one handover, or writes a cut whose handovers are all worked out or cost too much.
    /// Returns false if all is written. `position` tells where an event is in the certificate.
    pub fn advance(
        &mut self,
        history: &History,
        position: impl Fn(Event) -> usize,
        writer: &mut HistoryWriter,
    ) -> bool {
        let Some(&end) = self.ends.last() else { return false };
        let later = self.handovers.partition_point(|&(event, _)| event > end);
        let cut = self.cut.get_or_insert_with(|| {
            let crossing = self.handovers[later..].iter().filter(|&&(_, child)| child > end);
            let (pending, budget) =
                (crossing.map(|it| it.0).collect(), self.budget.min(CHANGES_PER_CUT));
            self.budget -= budget;
            Cut { pending, hints: Vec::new(), state: self.handed_over, budget }
        });
        if let Some(event) = cut.pending.pop() {
            let states = [std::mem::replace(&mut cut.state, history.after(event)), cut.state];
            if let Some(listed) = history.changed_entries(states, &mut cut.budget) {
                cut.hints.push((position(event), listed.into_iter().map(&position).collect()));
                return true;
            }
            writer.segment(None);
        } else {
            writer.segment(Some(&cut.hints));
            self.handovers.truncate(later);
            self.handed_over = cut.state;
        }
        self.budget += cut.budget;
        self.cut = None;
        self.ends.pop();
        true
    }
}

/// The last event of each segment but the last, the latest first. The last segment has no events:
/// hashing the answer is work enough.
fn choose_ends(
    history: &History,
    events: impl DoubleEndedIterator<Item = Event> + Clone,
    segments: usize,
) -> Vec<Event> {
    if segments < 2 {
        return Vec::new();
    }
    let sample = events.clone().step_by(SAMPLED);
    let mut large = Vec::from_iter(sample.filter(|&event| is_large_merge(history, event)));
    let all = events.clone().count() + large.len() * SAMPLED * LARGE_MERGE_WORK;
    let (mut ends, mut done) = (Vec::new(), 0);
    for event in events.rev() {
        if done * (segments - 1) >= all * ends.len() {
            ends.push(event);
        }
        done += 1 + large.pop_if(|it| *it == event).map_or(0, |_| SAMPLED * LARGE_MERGE_WORK);
    }
    ends
}

fn is_large_merge(history: &History, event: Event) -> bool {
    let &[first, .., last] = history.prev_of(event) else { return false };
    let mut states = [first, last].map(|parent| history.after(parent));
    (0..LARGE_MERGE).all(|_| {
        let [older, newer] = [states[0].min(states[1]), states[0].max(states[1])];
        states = [older, history.derivation(newer).0];
        older != newer
    })
}
