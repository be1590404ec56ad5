//! An explanation in stages, so that a busy room is never held for long.

use roomstate_certificate::At;
use roomstate_resolve::{Event, StateId};
use roomstate_room::RoomView;

use crate::Explanation;
use crate::contest::Selection;
use crate::describe::ExplanationWriter;
use crate::excerpt::Excerpt;
use crate::loss::Search;
use crate::question::{ExplainError, MAX_HEADS, Question, Subject};
use crate::replay::Replay;
use crate::rollback::Undone;

/// Answers a question about a room that nobody else is waiting for.
pub fn explain(room: &mut impl RoomView, question: Question) -> Result<Explanation, ExplainError> {
    let mut findings = Inquiry::new(room, question)?.finish(room)?;
    while !findings.search(room) {}
    findings.describe(room)
}

/// A question, while what it needs is copied out of the room. See [`explain`] for the order of
/// calls.
pub struct Inquiry {
    subject: Subject,
    excerpt: Option<Excerpt>,
}

/// A question with the resolver's trace.
pub struct Findings {
    subject: Subject,
    merge: Option<(Replay, Selection)>,
    /// The entry that was asked about, and the search for a change of it that was lost.
    entry: Option<(Option<Event>, Search)>,
}

impl Inquiry {
    /// The most heads whose merge can be explained.
    pub const MAX_HEADS: usize = MAX_HEADS;

    /// Begins.
    pub fn new(room: &mut impl RoomView, mut question: Question) -> Result<Self, ExplainError> {
        question.limit = question.limit.clamp(1, Question::MAX_LIMIT);
        let named = question.at.events().iter().map(|id| room.with_state(id));
        let (named, history) = (named.collect::<Result<Vec<_>, _>>()?, room.events());
        let (event, parents) = match question.at {
            At::Event(_) => (Some(named[0]), history.edges(named[0]).prev.to_vec()),
            At::Heads(_) if (1..=MAX_HEADS).contains(&named.len()) => (None, named),
            At::Heads(_) => return Err(ExplainError::Heads),
        };
        let mut states = Vec::<StateId>::new();
        for state in parents.iter().map(|&parent| history.after(parent)) {
            states.extend((!states.contains(&state)).then_some(state));
        }
        let key = question.key.as_ref().and_then(|(kind, key)| history.names().find(kind, key));
        let excerpt = (states.len() > 1).then(|| Excerpt::new(history, states));
        Ok(Self { subject: Subject { question, event, parents, key }, excerpt })
    }

    /// Copies the next slice of what the merge reads from the room. Returns whether all of it is
    /// copied.
    pub fn gather(&mut self, room: &mut impl RoomView) -> bool {
        room.states().tidy();
        self.excerpt.as_mut().is_none_or(|excerpt| excerpt.copy(room.states()))
    }

    /// Gathers all and resolves it, for a room that nobody else is waiting for.
    pub fn finish(mut self, room: &mut impl RoomView) -> Result<Findings, ExplainError> {
        while !self.gather(room) {}
        self.resolve()
    }

    /// Runs the resolver, which is most of the work and needs no room.
    pub fn resolve(self) -> Result<Findings, ExplainError> {
        let Self { subject, excerpt } = self;
        let wanted = |key, is_contested| match subject.question.key {
            Some(_) => subject.key == Some(key),
            None => is_contested,
        };
        // Parents can have equal states under different names, depending on what arrived first.
        let replay = excerpt.map(Replay::of).transpose()?.filter(|it| !it.turns.is_empty());
        let select =
            |replay| Selection::of(&replay, wanted, subject.question.limit).map(|it| (replay, it));
        let merge = replay.map(select).transpose()?;
        Ok(Findings { subject, merge, entry: None })
    }
}

impl Findings {
    /// Searches the next slice of the room for a lost change. Returns whether the search is over.
    pub fn search(&mut self, room: &mut impl RoomView) -> bool {
        let (Some(key), history) = (self.subject.key, room.states()) else { return true };
        if let Some((_, search)) = &mut self.entry {
            return search.advance(history);
        }
        let resolved = self.merge.as_ref().and_then(|(replay, _)| replay.resolved(key));
        let entry = resolved.unwrap_or_else(|| {
            let of_parent = self.subject.parents.first().map(|&parent| history.after(parent));
            let state = of_parent.or(self.subject.event.map(|event| history.before(event)))?;
            let state = history.snapshot(state);
            history.get(state, key)
        });
        self.entry = Some((entry, Search::new(history, &self.subject.parents, key, entry)));
        false
    }

    /// The entries that the merge undoes, in the order in which they were replayed.
    pub(crate) fn rollbacks(&self) -> Vec<Undone> {
        let Some((replay, selection)) = &self.merge else { return Vec::new() };
        let mut keys = selection.rolled_back.clone();
        keys.sort_unstable_by_key(|(rollback, _)| rollback.lost);
        keys.into_iter().map(|(rollback, winner)| rollback.undone(replay, winner)).collect()
    }

    /// The event that was asked about, unless heads were.
    pub(crate) fn event(&self) -> Option<Event> {
        self.subject.event
    }

    /// Puts the findings into words. This is the last step that reads the room.
    pub fn describe(&self, room: &mut impl RoomView) -> Result<Explanation, ExplainError> {
        let entry = self.entry.as_ref().map(|(entry, search)| (*entry, search.loss(room.states())));
        ExplanationWriter::new(room, &self.subject)
            .explanation(self.merge.as_ref(), entry.unwrap_or_default())
    }
}
