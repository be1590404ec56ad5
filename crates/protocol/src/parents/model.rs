//! A room without states or rules, for tests and simulations of the choice of parents.

use std::collections::BTreeSet;

use super::{Ancestors, Effect, Graph, Position};

/// One event of a [`Model`].
#[derive(Clone, Debug)]
pub struct ModelEvent {
    /// Its `prev_events`.
    pub parents: Vec<Position>,
    /// What it does.
    pub effect: Effect,
    /// Its sender's user ID.
    pub sender: String,
    /// Its `origin_server_ts`.
    pub timestamp: i64,
}

/// A graph of events that begins with a create event at the first position.
#[derive(Clone, Debug)]
pub struct Model {
    events: Vec<ModelEvent>,
    extremities: BTreeSet<Position>,
    /// The events that restrict, but fail in the replay. All others are in force.
    pub overruled: BTreeSet<Position>,
}

impl ModelEvent {
    /// A message with these parents, from long ago.
    pub fn message(parents: &[Position]) -> Self {
        let sender = "@user:remote.example".to_owned();
        Self { parents: parents.to_vec(), effect: Effect::Message, sender, timestamp: 0 }
    }
}

impl Default for Model {
    fn default() -> Self {
        let events = vec![ModelEvent::message(&[])];
        let extremities = BTreeSet::from([Position::FIRST]);
        Self { events, extremities, overruled: BTreeSet::new() }
    }
}

impl Model {
    /// Adds an accepted event, and returns its position.
    pub fn push(&mut self, event: ModelEvent) -> Position {
        event.parents.iter().for_each(|parent| _ = self.extremities.remove(parent));
        self.extremities.insert(self.end());
        self.events.push(event);
        self.end().back(1)
    }

    /// Adds `length` messages in a line on top of `parents`, and returns the last.
    pub fn chain(&mut self, parents: &[Position], length: usize) -> Position {
        let first = self.push(ModelEvent::message(parents));
        (1..length).fold(first, |last, _| self.push(ModelEvent::message(&[last])))
    }
}

impl Graph for Model {
    fn end(&self) -> Position {
        Position::new(self.events.len())
    }

    fn forward_extremities(&self) -> Vec<Position> {
        self.extremities.iter().copied().collect()
    }

    fn prev_events(&self, event: Position) -> impl Iterator<Item = Position> {
        self.events[event.index()].parents.iter().copied()
    }

    fn effect(&self, event: Position) -> Effect {
        self.events[event.index()].effect
    }

    fn sender(&self, event: Position) -> &str {
        &self.events[event.index()].sender
    }

    fn timestamp(&self, event: Position) -> i64 {
        self.events[event.index()].timestamp
    }

    fn replay(&mut self, _: &[Position], _: &Ancestors, candidates: &[Position]) -> Vec<Position> {
        candidates.iter().copied().filter(|event| !self.overruled.contains(event)).collect()
    }
}
