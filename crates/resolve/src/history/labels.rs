//! Which events rest on an assumption, and on whose word.

use crate::{Edges, Event};

/// What is taken on trust about one event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trusted {
    /// That it belongs to the room. It has no state, and can be cited only as an auth event.
    Outlier,
    /// The state before it.
    State,
    /// That a redacted copy of it will do.
    Copy,
}

/// What an assumed event rests on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Label {
    /// What is trusted about the event itself, if anything.
    pub own: Option<Trusted>,
    /// One bit for each source whose word it rests on. The history's owner numbers them.
    pub sources: u32,
    /// The newest event, among it and its ancestors, whose state or copy is assumed.
    pub newest: Option<Event>,
}

/// The labels from the first assumed event on. A history without assumptions has none.
#[derive(Clone, Debug, Default)]
pub struct Labels {
    first: usize,
    labels: Vec<Label>,
}

impl Label {
    /// What something rests on that rests on both.
    pub fn and(self, other: Self) -> Self {
        let (sources, newest) = (self.sources | other.sources, self.newest.max(other.newest));
        Self { own: None, sources, newest }
    }
}

impl Labels {
    pub fn first(&self) -> Option<Event> {
        (!self.labels.is_empty()).then(|| Event::from_index(self.first))
    }

    #[inline]
    pub fn get(&self, event: Event) -> Option<Label> {
        let label = self.labels.get(event.index().wrapping_sub(self.first));
        label.copied().filter(|it| it.sources != 0)
    }

    /// Gives a new event the labels of its parents.
    #[inline]
    pub fn push(&mut self, edges: &Edges) {
        if !self.labels.is_empty() {
            let inherited = edges.iter().filter_map(|parent| self.get(parent));
            self.labels.push(inherited.fold(Label::default(), Label::and));
        }
    }

    /// Says what is trusted about the event that was just pushed.
    pub fn trust(&mut self, event: Event, trusted: Trusted, source: u32) {
        if self.labels.is_empty() {
            self.first = event.index();
        }
        let newest = (trusted != Trusted::Outlier).then_some(event);
        let own = Label { own: Some(trusted), sources: 1 << source, newest };
        let inherited = self.labels.pop().unwrap_or_default();
        self.labels.push(Label { own: own.own, ..own.and(inherited) });
    }
}
