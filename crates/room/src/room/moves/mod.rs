//! What a witness finds between the bases and the heads of a [checked move](roomstate_certificate::marks), in a room
//! with its whole history.

mod search;
mod walk;

use std::collections::HashSet;
use std::ops::Range;

use roomstate_certificate::marks::{BaseLevel, Level, MAX_BASES, MAX_MISSING, PageKey, Span};
use roomstate_resolve::StateId;

use self::search::Concern;
use self::walk::indices;
pub use self::walk::{Bases, Descent, Walk};
use crate::{Effect, Log, Position, Room};

/// How much a witness searches.
#[derive(Clone, Copy, Debug)]
pub struct MoveLimits {
    /// It searches so many events up to the heads, and as many after them. A base is far if more events lie
    /// between, or more entries differ.
    pub events: usize,
    /// A base is also far if the move changes the rights of those events' senders more often than this.
    pub causes: usize,
    /// A list is safe with so many of the newest dropped and overtaken events.
    pub urgent: usize,
}

/// A move from some bases to one set of heads, before any state is compared.
#[derive(Debug)]
pub struct Move {
    walk: Walk,
    limits: MoveLimits,
    window: Range<Position>,
    /// The kicks and bans that are added for some base that is not far, with those bases.
    removals: Vec<(Position, Bases)>,
    known: Bases,
    far: Bases,
    /// The bases that lead to a restriction which the heads do not lead to.
    forgetful: Bases,
}

/// All that a move's list should have.
#[derive(Debug)]
pub struct Difference {
    moved: Move,
    /// The newest first.
    wanted: Vec<Wanted>,
}

/// An event that a list should have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wanted {
    /// Its position.
    pub event: Position,
    /// Its place in the order of pages.
    pub key: PageKey,
    /// The bases for which it is added, dropped, overtaken or freed.
    pub whole_for: Bases,
    /// Those for which it is among the newest dropped and overtaken events.
    pub urgent_for: Bases,
}

impl MoveLimits {
    /// Those of a server.
    pub const DEFAULT: Self = Self { events: 1 << 17, causes: 8192, urgent: 256 };
}

impl<L: Log> Room<L> {
    /// Walks between the heads and up to [`MAX_BASES`] bases. An empty base stands for one that the room lacks.
    pub fn begin_move(
        &self,
        heads: &[Position],
        bases: &[Vec<Position>],
        limits: MoveLimits,
    ) -> Move {
        let walk = Walk::new(heads, bases, |it| self.prev_events_at(it));
        let (mut counts, mut far, mut forgetful) = ([0; MAX_BASES], 0, 0);
        let mut removals = Vec::new();
        for (event, [added, dropped]) in walk.between() {
            if dropped & !forgetful != 0 && self.effect_at(event) == Effect::Restricts {
                forgetful |= dropped;
            }
            for index in indices((added | dropped) & !far) {
                counts[index] += 1;
                far |= Bases::from(counts[index] > limits.events) << index;
            }
            if added & !far != 0 && self.removed_by(event).is_some() {
                removals.push((event, added));
            }
        }
        let end = heads.iter().max().map_or(Position::FIRST, |&it| it + 1);
        let window = end.back(limits.events)..self.end().min(end + limits.events);
        Move { known: walk.bases(), walk, limits, window, removals, far, forgetful }
    }

    /// Finds what the list should have. It takes the `state` after the heads, and that after each base whose state the
    /// move [needs](Move::needs_state_of). A base that lacks its state is unknown.
    pub fn difference(
        &mut self,
        mut moved: Move,
        state: StateId,
        base_states: &[Option<StateId>],
    ) -> Difference {
        let base_states = std::array::from_fn(|index| base_states.get(index).copied().flatten());
        let mut found = self.overtaken_and_freed(&mut moved, state, &base_states);
        let searched = moved.searched();
        let mut events = Vec::new();
        for (event, [added, dropped]) in
            moved.walk.between().filter(|(_, it)| (it[0] | it[1]) & searched != 0)
        {
            let Concern { hides, frees } = found.remove(&event).unwrap_or_default();
            events.push((event, [added | frees, dropped | hides]));
        }
        events.extend(found.into_iter().rev().map(|(event, it)| (event, [it.frees, it.hides])));
        let wanted = |(event, [other, urgent]): (Position, [Bases; 2])| {
            let key = PageKey { timestamp: self.timestamp_at(event), id: self.id_at(event) };
            Wanted {
                event,
                key,
                whole_for: (other | urgent) & searched,
                urgent_for: urgent & searched,
            }
        };
        // Positions differ from server to server, so they must not decide which events are the newest.
        let mut wanted =
            Vec::from_iter(events.into_iter().map(wanted).filter(|it| it.whole_for != 0));
        wanted.sort_by_key(|it| std::cmp::Reverse(it.key));
        let mut counts = [0; MAX_BASES];
        for event in &mut wanted {
            for index in indices(event.urgent_for) {
                counts[index] += 1;
                event.urgent_for &= !(Bases::from(counts[index] > moved.limits.urgent) << index);
            }
        }
        Difference { moved, wanted }
    }
}

impl Move {
    /// Whether [`Room::difference`] needs the state after the base with this index.
    pub fn needs_state_of(&self, index: usize) -> bool {
        index < MAX_BASES && self.searched() >> index & 1 == 1
    }

    fn searched(&self) -> Bases {
        self.known & !self.far & !self.forgetful
    }
}

impl Difference {
    /// Who leads to which event.
    pub fn walk(&self) -> &Walk {
        &self.moved.walk
    }

    /// The events that a list should have, the newest first. There are none for a base that is unknown, far or
    /// cannot be safe.
    pub fn wanted(&self) -> &[Wanted] {
        &self.wanted
    }

    /// How complete a list is for each base, and the first events that it lacks, the urgent ones before all.
    pub fn levels(
        &self,
        span: Span,
        listed: &HashSet<Position>,
    ) -> ([BaseLevel; MAX_BASES], Vec<Position>) {
        let lacking =
            || self.wanted.iter().filter(|it| span.contains(it.key) && !listed.contains(&it.event));
        // A page follows a move that was safe.
        let urgent_for = |it: &Wanted| if span == Span::ALL { it.urgent_for } else { 0 };
        let [unsafe_for, partial_for] =
            lacking().fold([0, 0], |all, it| [all[0] | urgent_for(it), all[1] | it.whole_for]);
        let Move { known, far, forgetful, .. } = self.moved;
        let level = |index: usize| {
            let has = |bases: Bases| bases >> index & 1 == 1;
            let level = match () {
                () if !has(known) => Level::Unknown,
                () if has(forgetful | unsafe_for) => Level::None,
                () if has(far | partial_for) => Level::Safe,
                () => Level::Whole,
            };
            BaseLevel { level, is_far: has(far & known), is_crossed: false }
        };
        let urgent = lacking().filter(|it| urgent_for(it) != 0);
        let missing = urgent.chain(lacking().filter(|it| urgent_for(it) == 0));
        (std::array::from_fn(level), missing.take(MAX_MISSING).map(|it| it.event).collect())
    }
}
