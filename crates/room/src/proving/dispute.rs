//! Finding the first wrong step behind a statement that is not what this room computed.
//!
//! A wrong seal passes to all descendants, and a right one vouches for all ancestors. So each round
//! asks about the older half of the suspects, and keeps one half or the other.

use roomstate_certificate::steps::{Accusation, prove_fraud};
use roomstate_certificate::{At, Claim, Invalid, Signed, Testimony};
use roomstate_event::{EventId, Keys};
use roomstate_resolve::{Event, Link, Record, World};

use super::history::ancestors;
use super::oracle::Oracle;
use super::plan::Route;
use crate::{Log, Room, RoomError};

/// A server that answers is convicted within about log₂ of the events. Stalling gains it no more.
const MAX_ROUNDS: usize = 48;

/// One side of a dispute. The other only has to sign [`Testimony`] for the events that it is asked.
#[derive(Debug)]
pub struct Dispute {
    /// The accused's wrong statement on the oldest event so far, with its record if that has come.
    wrong: (Signed, Option<Record>),
    /// Its right seals.
    right: Vec<(Event, Signed)>,
    asked: Vec<EventId>,
    rounds: usize,
}

/// What to do next in a dispute.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Move {
    /// Ask the accused for testimony on these events, and [`hear`](Dispute::hear) it.
    Ask(Vec<EventId>),
    /// The accused is convicted by this fraud proof.
    Convict(Vec<u8>),
    /// The statement is right.
    Agree,
    /// The accused has stalled for too long. Silence convicts nobody.
    GiveUp,
}

impl Dispute {
    /// How many events one round asks about at most.
    pub const MAX_QUESTIONS: usize = 1024;

    /// Opens a dispute over a statement. The events that it names must be resolved in the room.
    pub fn open<L: Log>(room: &Room<L>, statement: Signed, keys: &Keys) -> Result<Self, Invalid> {
        statement.check(keys)?;
        if statement.statement.create != room.create_id() {
            return Err(Invalid::OtherRoom(statement.statement.create));
        }
        Ok(Self { wrong: (statement, None), right: Vec::new(), asked: Vec::new(), rounds: 0 })
    }

    /// The server that signed the statement.
    pub fn accused(&self) -> &str {
        &self.wrong.0.signature.server
    }

    /// How often it has been asked.
    pub fn rounds(&self) -> usize {
        self.rounds
    }

    /// Takes in one answer. Whatever is not the accused's testimony on a question is ignored.
    pub fn hear<L: Log>(&mut self, room: &Room<L>, testimony: Testimony, keys: &Keys) {
        let (signed, link) = (testimony.signed(), testimony.record.link());
        let Some(question) = self.asked.iter().position(|id| *id == link.id) else { return };
        let Ok(event) = room.resolved(&link.id) else { return };
        if signed.signature.server != self.accused()
            || testimony.create != room.create_id()
            || signed.check(keys).is_err()
        {
            return;
        }
        self.asked.swap_remove(question);
        if room.dag.link(event) == link {
            self.right.push((event, signed));
        } else {
            self.wrong = (signed, Some(testimony.record));
        }
    }

    /// The next move.
    pub fn next<L: Log>(&mut self, room: &mut Room<L>) -> Result<Move, RoomError> {
        let Some(suspect) = self.oldest_wrong_parent(room)? else {
            return self.wrong_by_itself(room);
        };
        let history = &mut room.dag.history;
        let cleared = ancestors(history, self.right.iter().map(|(event, _)| *event));
        let is_cleared = |index: usize| cleared.get(index) == Some(&true);
        if is_cleared(suspect.index()) {
            return self.contradiction(room, suspect);
        }
        if self.rounds == MAX_ROUNDS {
            return Ok(Move::GiveUp);
        }
        let mut open = ancestors(history, [suspect]);
        let suspects: Vec<_> = (0..open.len())
            .filter(|&index| open[index] && !is_cleared(index))
            .map(Event::from_index)
            .collect();
        let older_half = &suspects[..suspects.len().div_ceil(2)];
        older_half
            .iter()
            .flat_map(|&event| history.parents(event))
            .for_each(|parent| open[parent.index()] = false);
        let heads = older_half.iter().rev().filter(|event| open[event.index()]);
        self.asked = heads.take(Self::MAX_QUESTIONS).map(|&event| history.id(event)).collect();
        self.rounds += 1;
        Ok(Move::Ask(self.asked.clone()))
    }

    /// The oldest event for which the wrong statement asserts a wrong seal, its own aside if the
    /// record is here. A record that names the wrong parents is wrong by itself.
    fn oldest_wrong_parent<L: Log>(&self, room: &Room<L>) -> Result<Option<Event>, RoomError> {
        let links: Vec<Link> = match &self.wrong {
            (signed, None) => signed.statement.claim.links().to_vec(),
            (_, Some(record)) => {
                let links = record.prev.iter().chain(&record.auth);
                let parents = room.dag.history.parents(room.resolved(&record.id)?);
                if !parents
                    .map(|parent| room.dag.history.id(parent))
                    .eq(links.clone().map(|link| link.id))
                {
                    return Ok(None);
                }
                links.copied().collect()
            }
        };
        let events =
            links.iter().map(|link| room.resolved(&link.id)).collect::<Result<Vec<_>, _>>()?;
        Ok(events
            .into_iter()
            .zip(links)
            .filter(|(event, link)| room.dag.link(*event) != *link)
            .map(|(event, _)| event)
            .min())
    }

    /// All that the statement builds on is right, so one step shows whether it is.
    fn wrong_by_itself<L: Log>(&self, room: &mut Room<L>) -> Result<Move, RoomError> {
        let statement = &self.wrong.0.statement;
        let step = match (&self.wrong.1, &statement.claim) {
            (Some(record), _) => room.event(&record.id)?,
            (None, Claim::Seal(_)) => return Ok(Move::Agree),
            (None, Claim::Resolution { parents, .. }) => {
                if room.statement(&At::heads(parents.iter().map(|parent| parent.id)))? == *statement
                {
                    return Ok(Move::Agree);
                }
                None
            }
        };
        self.accuse(room, Accusation { statements: Vec::new(), trail: Vec::new(), step })
    }

    /// The accused has vouched for `event` through a descendant, and given it a wrong seal too.
    fn contradiction<L: Log>(&self, room: &mut Room<L>, event: Event) -> Result<Move, RoomError> {
        let history = &mut room.dag.history;
        let route = Route::find(history, self.right.iter().map(|(event, _)| *event), &[event])?;
        let vouching = self.right.iter().find(|(event, _)| route.anchors.contains(event));
        let statements = vouching.map(|(_, signed)| signed.clone()).into_iter().collect();
        let trail = route.trail.iter().rev().map(|&event| history.id(event)).collect();
        self.accuse(room, Accusation { statements, trail, step: None })
    }

    /// Puts the wrong statement and its record at the start of an accusation, and proves that.
    fn accuse<L: Log>(
        &self,
        room: &mut Room<L>,
        mut accusation: Accusation,
    ) -> Result<Move, RoomError> {
        let (signed, record) = self.wrong.clone();
        accusation.statements.insert(0, signed);
        accusation.trail.splice(..0, record.iter().map(|record| record.id));
        let room_ref = room.room_ref();
        let mut oracle = Oracle::new(room);
        oracle.disputed = record;
        let proof = prove_fraud(&room_ref, accusation, &mut oracle);
        oracle.finish(proof).map(Move::Convict)
    }
}
