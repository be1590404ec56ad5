//! The newest part of a room's DAG, in pieces that one publication shares with the next.

use std::cell::Cell;
use std::sync::Arc;

use roomstate_protocol::witness::Dag;
use roomstate_room::Position;

use crate::rooms::LiveRoom;

const PIECE_EVENTS: usize = 128;
/// A heal's backlog fits.
const MOST_EVENTS: usize = 1 << 16;

pub(super) struct RecentEvents {
    first_piece: usize,
    pieces: Vec<Arc<Piece>>,
}

#[derive(Default)]
struct Piece {
    /// For each event, where its `prev_events` begin, where its parents of both kinds do, and their end.
    bounds: Vec<[u32; 3]>,
    parents: Vec<Position>,
}

/// One reader's walk through those events.
pub(super) struct Walk<'a> {
    events: &'a RecentEvents,
    /// Whether it has needed an older event, so that its result is worthless.
    pub has_left: Cell<bool>,
}

impl RecentEvents {
    /// Those from about `start` on.
    pub fn of(room: &LiveRoom, start: usize, last: Option<&Self>) -> Self {
        let first_piece = start.max(room.len().saturating_sub(MOST_EVENTS)) / PIECE_EVENTS;
        let pieces = (first_piece..room.len().div_ceil(PIECE_EVENTS)).map(|number| {
            let full =
                last.and_then(|it| it.piece(number)).filter(|it| it.bounds.len() == PIECE_EVENTS);
            full.cloned().unwrap_or_else(|| Arc::new(Piece::of(room, number * PIECE_EVENTS)))
        });
        Self { first_piece, pieces: pieces.collect() }
    }

    pub fn walk(&self) -> Walk<'_> {
        Walk { events: self, has_left: Cell::new(false) }
    }

    fn piece(&self, number: usize) -> Option<&Arc<Piece>> {
        self.pieces.get(number.checked_sub(self.first_piece)?)
    }
}

impl Piece {
    fn of(room: &LiveRoom, start: usize) -> Self {
        let mut piece = Self::default();
        for event in (start..room.len().min(start + PIECE_EVENTS)).map(Position::new) {
            let start = piece.parents.len();
            piece.parents.extend(room.prev_events_at(event));
            let middle = piece.parents.len();
            piece.parents.extend(room.parents_at(event));
            piece.bounds.push([start, middle, piece.parents.len()].map(|it| it as u32));
        }
        piece
    }
}

impl Walk<'_> {
    /// An event's `prev_events` and `auth_events`.
    pub fn parents(&self, event: Position) -> impl Iterator<Item = Position> {
        self.list(event, 1).iter().copied()
    }

    fn list(&self, event: Position, which: usize) -> &[Position] {
        let found = self.events.piece(event.index() / PIECE_EVENTS).and_then(|piece| {
            let bounds = piece.bounds.get(event.index() % PIECE_EVENTS)?;
            Some(&piece.parents[bounds[which] as usize..bounds[which + 1] as usize])
        });
        self.has_left.set(self.has_left.get() || found.is_none());
        found.unwrap_or_default()
    }
}

impl Dag for Walk<'_> {
    fn prev_events(&self, event: Position) -> impl Iterator<Item = Position> {
        self.list(event, 0).iter().copied()
    }
}
