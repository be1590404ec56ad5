//! The next event of some kind.

use std::ops::Range;

use roomstate_resolve::{Event, World};

use super::Scan;
use crate::{Footing, Position, RoomView};

/// A kind of event that is worth a look.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Landmark {
    /// It fails the rules.
    Rejected,
    /// It has several `prev_events`.
    Merge,
    /// It sets power levels or join rules, or kicks or bans.
    Power,
    /// It lies right after a gap, and its state is another server's word.
    Gap,
    /// Its ID begins with this text.
    Prefix(String),
}

/// A search for the first or the last [`Landmark`] among some positions.
#[derive(Debug)]
pub struct Seek {
    landmark: Landmark,
    positions: Range<usize>,
    backwards: bool,
    /// Its position, once the scan is finished.
    pub found: Option<Position>,
}

impl Seek {
    /// The nearest one below a position.
    pub fn before(position: Position, landmark: Landmark) -> Self {
        Self { landmark, positions: 0..position.index(), backwards: true, found: None }
    }

    /// The nearest one above a position.
    pub fn after(position: Position, landmark: Landmark) -> Self {
        Self {
            landmark,
            positions: position.index() + 1..usize::MAX,
            backwards: false,
            found: None,
        }
    }
}

impl Scan for Seek {
    fn advance(&mut self, room: &impl RoomView, budget: usize) -> bool {
        self.positions.end = self.positions.end.min(room.events().len());
        let is_it = |at: &usize| self.landmark.is(room, Event::from_index(*at));
        let found = match self.backwards {
            true => self.positions.by_ref().rev().take(budget).find(is_it),
            false => self.positions.by_ref().take(budget).find(is_it),
        };
        self.found = found.map(Position::new);
        found.is_some() || self.positions.is_empty()
    }
}

impl Landmark {
    fn is(&self, room: &impl RoomView, event: Event) -> bool {
        let history = room.events();
        match self {
            Self::Gap => room.footing(event) == Footing::AfterGap,
            Self::Prefix(prefix) => history.id(event).to_string().starts_with(prefix),
            Self::Rejected => history.verdict(event).is_err(),
            Self::Merge => history.prev_of(event).len() > 1,
            Self::Power => history.auth_fields_at(event).is_power_event(),
        }
    }
}
