//! Where an event lies in one server's copy of a room.

use std::ops::{Add, Sub};

use roomstate_resolve::Event;

/// A resolved event's place in this server's log of a room. Ancestors come first, and otherwise the
/// order is that of arrival. A position survives a restart, but other servers have other positions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position(usize);

impl Position {
    /// The create event's position.
    pub const FIRST: Self = Self(0);

    /// The position of the event that has `index` events before it.
    #[inline]
    pub const fn new(index: usize) -> Self {
        Self(index)
    }

    /// How many events come before this one.
    #[inline]
    pub const fn index(self) -> usize {
        self.0
    }

    /// The positions from this one up to `end`, which is left out.
    #[inline]
    pub fn until(
        self,
        end: Self,
    ) -> impl DoubleEndedIterator<Item = Self> + ExactSizeIterator + Clone {
        (self.0..end.0).map(Self)
    }

    /// The position `events` earlier, or the first if there is none so early.
    #[inline]
    pub const fn back(self, events: usize) -> Self {
        Self(self.0.saturating_sub(events))
    }

    /// How many events later this is than `start`, unless it is earlier.
    #[inline]
    pub const fn since(self, start: Self) -> Option<usize> {
        self.0.checked_sub(start.0)
    }

    /// The position of an event of the room's history.
    #[inline]
    pub fn of(event: Event) -> Self {
        Self(event.index())
    }

    /// The event at this position in the room's history.
    #[inline]
    pub fn event(self) -> Event {
        Event::from_index(self.0)
    }
}

impl Add<usize> for Position {
    type Output = Self;

    #[inline]
    fn add(self, events: usize) -> Self {
        Self(self.0 + events)
    }
}

/// How many events later one position is than another.
impl Sub for Position {
    type Output = usize;

    #[inline]
    fn sub(self, earlier: Self) -> usize {
        self.0 - earlier.0
    }
}
