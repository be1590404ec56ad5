//! What a member stores about single events.

use roomstate_certificate::marks::Judgement;
use roomstate_event::EventId;

/// Counts a member's moves.
pub type MoveNumber = u64;

/// A member's stored entries. All that one call of the [`View`](super::View) changes here belongs in one
/// transaction with the view itself, and a failure of the disk surfaces in its commit.
pub trait Ledger {
    /// An event's entry, or the default if it has none.
    fn entry(&mut self, id: &EventId) -> Entry;

    /// Replaces it. An entry that [is stored](Entry::is_stored) for the first time puts its event into the timeline.
    fn set_entry(&mut self, id: &EventId, entry: Entry);

    /// The events whose entries [match](Selection::matches).
    fn select(&mut self, selection: Selection) -> Vec<EventId>;

    /// Empties the timeline, and forgets all marks.
    fn clear(&mut self);

    /// Whether an event may be shown before the heads lead to it. Witnesses mark an old loose event as they do a new one.
    fn may_come_loose(&mut self, id: &EventId) -> bool;

    /// Whether an event is a ban, a kick, an ACL, a join rule or power levels. `None` if the member has no
    /// copy of it, neither stored nor from the message at hand.
    fn is_restriction(&mut self, id: &EventId) -> Option<bool>;
}

/// What a member knows of one event.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Entry {
    /// The latest mark on which enough witnesses have agreed.
    pub mark: Option<Decided>,
    /// It is in the timeline.
    pub is_stored: bool,
    /// That mark may be out of date, so it does not count until the witnesses have given another.
    pub is_withheld: bool,
}

/// A mark on which enough witnesses have agreed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decided {
    /// What a timeline does with the event.
    pub judgement: Judgement,
    /// The heads led to it.
    pub is_in: bool,
    /// The move at whose heads that was so.
    pub at: MoveNumber,
}

/// The entries that a rule needs all at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Selection {
    /// Those whose marks say that the heads do not lead to them.
    Loose,
    /// Those whose events are not in the timeline.
    Unstored,
    /// Those whose marks came after this move.
    MarkedAfter(MoveNumber),
}

impl Entry {
    /// Whether readers get the event.
    pub fn is_shown(&self) -> bool {
        self.is_stored && self.current().is_some_and(|it| it.judgement >= Judgement::Shown)
    }

    /// Whether the heads are known to lead to the event. One of our own is owed to the room unless they are.
    pub fn is_merged(&self) -> bool {
        self.current().is_some_and(|it| it.is_in)
    }

    /// How far a redaction is to be obeyed now, which cannot be undone. `cited` is the most that the power
    /// levels which it cites allow, so that no witnesses can have more erased.
    pub fn reach(&self, cited: Judgement) -> Option<Judgement> {
        let mark = self.current().filter(|it| self.is_stored && it.is_in)?;
        Some(mark.judgement.min(cited)).filter(|it| *it >= Judgement::RedactsOwn)
    }

    fn current(&self) -> Option<Decided> {
        self.mark.filter(|_| !self.is_withheld)
    }
}

impl Selection {
    /// Whether an entry is among them.
    pub fn matches(self, entry: &Entry) -> bool {
        *entry != Entry::default()
            && match self {
                Self::Loose => entry.mark.is_some_and(|it| !it.is_in),
                Self::Unstored => !entry.is_stored,
                Self::MarkedAfter(number) => entry.mark.is_some_and(|it| it.at > number),
            }
    }
}
