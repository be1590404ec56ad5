//! Assumptions in a room's history: what rests on them, and on whose word.
//!
//! An event is *assumed* if the state before it or its copy is taken on trust, if it is an *outlier*
//! that such a state needs, or if it cites an assumed event. It has a position like any other. The
//! room works out a seal for it, since its tries need one, but never gives that out.
//!
//! An assumption stays when the missing ancestors come. A [`Filling`] tells when they have, and
//! [`Room::without_assumptions`] ends it.

mod attesting;
mod filling;
mod gaps;
mod making;
mod unchecked;
mod unknown_restrictions;
mod withdrawing;

use roomstate_certificate::At;
use roomstate_event::codec::DecodeError;
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{Event, Label, Trust, Trusted, World};

pub use self::filling::{Filled, Filling};
use super::Dag;
use crate::assumed::on_trust::OnTrust;
use crate::assumed::{Assumed, Origin, Place, Source, Subject};
use crate::entry::Entry;
use crate::{Log, Position, Room, RoomError};

/// The assumptions that a room's history has.
#[derive(Debug, Default)]
pub struct Assumptions {
    /// By their bits in a [`Label`].
    sources: Vec<Source>,
    made: Vec<(Subject, Origin)>,
}

impl<L: Log> Room<L> {
    /// The assumptions in the history, oldest first.
    pub fn assumptions(&self) -> &[(Subject, Origin)] {
        &self.dag.assumptions.made
    }

    /// Whether any event is assumed. After a repair, outliers may be all that is left of an assumption.
    pub fn has_assumed_events(&self) -> bool {
        self.dag.history.first_assumed().is_some()
    }

    /// The position of the first such event. No withdrawal moves those before it.
    pub fn first_assumed(&self) -> Option<Position> {
        self.dag.history.first_assumed().map(Position::of)
    }

    /// How many events rest on an assumption. It looks at every event since the first of them.
    pub fn assumed_len(&self) -> usize {
        let first = self.first_assumed().unwrap_or(self.end());
        first.until(self.end()).filter(|&it| self.is_assumed_at(it)).count()
    }

    /// Whether the event at a position rests on an assumption.
    pub fn is_assumed_at(&self, position: Position) -> bool {
        self.dag.history.label(position.event()).is_some()
    }

    /// Whether the event at a position has no state. [`Self::state_after`] takes it to have the empty one.
    pub fn is_outlier_at(&self, position: Position) -> bool {
        self.dag.history.is_outlier(position.event())
    }

    /// Whether an event is here as an outlier.
    pub fn is_outlier(&self, id: &EventId) -> bool {
        self.labels_of(&[*id]).any(|label| label.own == Some(Trusted::Outlier))
    }

    /// Whether an event has an outlier among its `prev_events`, and so gets no state from them.
    pub fn follows_outlier(&self, event: &Pdu) -> bool {
        event.prev_events().iter().any(|id| self.is_outlier(id))
    }

    /// Whether the state before the event at a position is somebody's word.
    pub fn is_after_gap_at(&self, position: Position) -> bool {
        self.dag.history.label(position.event()).is_some_and(|it| it.own == Some(Trusted::State))
    }

    /// Whose word these events rest on, in order. It is empty unless one of them is assumed.
    pub fn sources_of(&self, ids: &[EventId]) -> Vec<Source> {
        let bits = self.labels_of(ids).fold(Label::default(), Label::and).sources;
        let all = self.dag.assumptions.sources.iter().enumerate();
        let mut sources =
            Vec::from_iter(all.filter(|it| bits >> it.0 & 1 == 1).map(|it| it.1.clone()));
        sources.sort_unstable();
        sources
    }

    /// The answer at a place, if it rests on an assumption. It names the newest assumption behind
    /// each of the place's events.
    pub fn assumed(&mut self, at: &At, with_state: bool) -> Result<Option<Assumed>, RoomError> {
        if let Some(outlier) = at.events().iter().find(|id| self.is_outlier(id)) {
            return Err(RoomError::Unresolved(*outlier));
        }
        let mut rests_on =
            Vec::from_iter(at.events().iter().filter_map(|id| self.subject_behind(id)));
        rests_on.sort_unstable();
        rests_on.dedup();
        if rests_on.is_empty() {
            return Ok(None);
        }
        let state = self.state_at(at)?;
        let (place, state_hash, entries) = match at {
            At::Event(id) => {
                let Entry { saved, roots, .. } = self.read_entry(self.resolved(id)?)?;
                (Place::Before(*id, saved.verdict), roots.state, roots.entries)
            }
            At::Heads(ids) => {
                (Place::After(ids.clone()), self.state_hash(state), self.entries(state))
            }
        };
        let state = with_state.then(|| self.state(state));
        Ok(Some(Assumed { place, state_hash, entries, state, rests_on }))
    }

    /// Refuses if one of these events is assumed.
    pub fn require_sealed(&self, ids: &[EventId]) -> Result<(), RoomError> {
        match ids.iter().find(|&&id| self.labels_of(&[id]).next().is_some()) {
            Some(id) => Err(RoomError::Assumed(*id)),
            None => Ok(()),
        }
    }

    /// An event whose seal may be given out.
    pub(crate) fn sealed(&self, id: &EventId) -> Result<Event, RoomError> {
        self.require_sealed(&[*id]).and_then(|()| self.resolved(id))
    }

    fn labels_of(&self, ids: &[EventId]) -> impl Iterator<Item = Label> {
        let history = &self.dag.history;
        let ids = if history.first_assumed().is_some() { ids } else { &[] };
        ids.iter().filter_map(|id| history.label(history.find(id)?))
    }

    /// An event that only cites an outlier rests on the assumption which that outlier came with.
    fn subject_behind(&self, id: &EventId) -> Option<Subject> {
        let (history, label) = (&self.dag.history, self.labels_of(&[*id]).next()?);
        let newest = label.newest.or_else(|| {
            let assumed_parent =
                |&it: &Event| history.parents(it).find(|&it| history.label(it).is_some());
            let outlier = std::iter::successors(history.find(id), assumed_parent)
                .find(|&it| history.is_outlier(it))?;
            (outlier.index()..history.len())
                .map(Event::from_index)
                .find(|&it| !history.is_outlier(it))
        });
        let newest = newest.or(history.find(id))?;
        Some(match history.label(newest)?.own {
            Some(Trusted::Copy) => Subject::Copy(history.id(newest)),
            _ => Subject::State(history.id(newest)),
        })
    }
}

impl Assumptions {
    /// The number of a source, unless it is one too many.
    fn number(&mut self, source: &Source) -> Option<u32> {
        if !self.sources.contains(source) && self.sources.len() < Trust::MAX_SOURCES as usize {
            self.sources.push(source.clone());
        }
        self.sources.iter().position(|it| it == source).map(|it| it as u32)
    }

    /// Takes note of an event that is about to be added.
    fn note(&mut self, id: EventId, on_trust: &OnTrust) -> Result<Trust, DecodeError> {
        let OnTrust { trusted, origin, .. } = on_trust;
        let source = self.number(&origin.source).ok_or(DecodeError("too many sources"))?;
        match trusted {
            Trusted::State => self.made.push((Subject::State(id), origin.clone())),
            Trusted::Copy => self.made.push((Subject::Copy(id), origin.clone())),
            Trusted::Outlier => {}
        }
        Ok(Trust { trusted: *trusted, source })
    }
}

impl Dag {
    pub fn restore_assumed(
        &mut self,
        pdu: &Pdu,
        entry: &Entry,
        on_trust: &OnTrust,
    ) -> Result<Event, RoomError> {
        let trust = self.assumptions.note(pdu.id(), on_trust)?;
        Ok(self.history.restore_assumed(pdu, &entry.edges, &entry.saved, trust)?)
    }
}
