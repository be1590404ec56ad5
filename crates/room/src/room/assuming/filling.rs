//! Finding out whether the gaps that a room has crossed have been filled since.

use hashbrown::HashSet;
use roomstate_event::{EventId, Pdu};

use crate::{Log, Position, Room, RoomError};

/// One step reads at most so many events, and stops once it has found so many that are lacking.
const MAX_READ: usize = 4096;
const MAX_LACKING: usize = 128;
/// A gap with more events is not walked to its end.
const MAX_WALKED: usize = 1 << 20;

/// A walk from the assumed events down to the resolved ones. It halts at the first events that are lacking, so
/// a gap that nobody can fill costs little. It is of no use after a withdrawal.
#[derive(Debug, Default)]
pub struct Filling {
    /// The first position that has not been looked at.
    next: Option<Position>,
    /// Events without a state, to be looked at. The walk halted at the `lacking` ones.
    pending: Vec<EventId>,
    lacking: Vec<EventId>,
    seen: HashSet<EventId>,
}

/// How far a [`Filling`] has come.
#[derive(Debug, PartialEq, Eq)]
pub enum Filled {
    /// Every assumed event would resolve without the assumptions.
    Wholly,
    /// Nothing is lacking so far. Take another step.
    SoFar,
    /// These events are not here, or only as copies whose signatures are unchecked.
    Lacks(Vec<EventId>),
    /// The gaps have too many events to tell.
    TooLong,
}

impl Filling {
    /// Goes on for a bounded time.
    pub fn step<L: Log>(&mut self, room: &mut Room<L>) -> Result<Filled, RoomError> {
        let halted_at = std::mem::take(&mut self.lacking);
        halted_at.into_iter().try_for_each(|id| self.visit(room, id))?;
        let is_halted = !self.lacking.is_empty();
        for _ in 0..MAX_READ {
            if is_halted || self.lacking.len() >= MAX_LACKING {
                break;
            } else if self.seen.len() > MAX_WALKED {
                return Ok(Filled::TooLong);
            } else if let Some(id) = self.pending.pop() {
                self.visit(room, id)?;
                continue;
            }
            let position = self.next.or(room.first_assumed()).unwrap_or(room.end());
            if !self.lacking.is_empty() {
                break;
            } else if position == room.end() {
                return Ok(Filled::Wholly);
            }
            self.next = Some(position + 1);
            // An outlier counts only if something cites it. A source may have made it up.
            if room.is_assumed_at(position) && !room.is_outlier_at(position) {
                self.visit(room, room.id_at(position))?;
            }
        }
        Ok(if self.lacking.is_empty() {
            Filled::SoFar
        } else {
            Filled::Lacks(self.lacking.clone())
        })
    }

    fn visit<L: Log>(&mut self, room: &mut Room<L>, id: EventId) -> Result<(), RoomError> {
        let position = room.position(&id);
        let is_unchecked = position.map_or(Ok(false), |it| room.is_unverified_at(it))?;
        // Such a copy was taken unjudged, and would have to wait for a whole one.
        let is_trusted =
            position.is_some_and(|it| room.is_outlier_at(it) || room.is_after_gap_at(it));
        let is_unjudged = |it: &Pdu| is_trusted && it.is_too_redacted();
        match room.event(&id)?.filter(|it| !is_unchecked && !is_unjudged(it)) {
            None => self.lacking.push(id),
            Some(event) => {
                let cited = event.prev_events().iter().chain(event.auth_events());
                let cited = cited.filter(|id| !room.has_state(id) && self.seen.insert(**id));
                self.pending.extend(cited);
            }
        }
        Ok(())
    }
}
