//! Finding the first wrong step behind a statement that is not what this room computed.
//!
//! A wrong seal passes to all descendants, and a right one vouches for all ancestors. So each round
//! cuts the suspects into parts, asks about each, and keeps the oldest that is wrong. It ends with
//! a wrong record whose parents are right, or with a wrong seal that a right one vouches for.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use hashbrown::HashMap;
use roomstate_certificate::steps::{Accusation, prove_fraud, prove_wrong_room};
use roomstate_certificate::{At, Claim, Invalid, Signed, Testimony};
use roomstate_event::{EventId, Keys};
use roomstate_resolve::{Event, History, Link, Record, World};

use super::oracle::Oracle;
use super::suspects::Vouched;
use crate::{Log, Room, RoomError};

/// In how many rounds the accused may leave questions open. Any other round makes progress.
const MAX_STALLS: usize = 16;
/// A longer way from a right seal to a wrong one is cut short by asking about points on it.
const MAX_ANCESTOR_PATH: usize = 32;

/// One side of a dispute. The other only has to sign [`Testimony`] for the events that it is asked.
#[derive(Debug)]
pub struct Dispute {
    /// The statement in dispute, and then every wrong answer.
    wrong: Vec<Evidence>,
    /// The right answers.
    right: Vec<(Event, Signed)>,
    asked: Vec<EventId>,
    rounds: usize,
    stalls: usize,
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

/// Something that the accused signed, with the record behind it if that has come.
#[derive(Debug)]
struct Evidence {
    signed: Signed,
    record: Option<Record>,
}

/// A wrong seal.
#[derive(Clone, Copy)]
struct Lie<'a> {
    event: Event,
    evidence: &'a Evidence,
    /// Whether it takes the record to see it.
    in_record: bool,
}

impl Dispute {
    /// How many events one round asks about at most.
    pub const MAX_QUESTIONS: usize = 1024;

    /// Opens a dispute over a statement. The events that it names must be resolved in the room. If
    /// it names another create event, one of them is enough.
    pub fn open<L: Log>(room: &Room<L>, statement: Signed, keys: &Keys) -> Result<Self, Invalid> {
        statement.check(keys)?;
        let is_ours = |link: &Link| room.position(&link.id).is_some();
        if statement.statement.create != room.create_id()
            && !statement.statement.claim.links().iter().any(is_ours)
        {
            return Err(Invalid::OtherRoom(statement.statement.create));
        }
        let wrong = vec![Evidence { signed: statement, record: None }];
        Ok(Self { wrong, right: Vec::new(), asked: Vec::new(), rounds: 0, stalls: 0 })
    }

    /// The server that signed the statement.
    pub fn accused(&self) -> &str {
        &self.wrong[0].signed.signature.server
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
            self.wrong.push(Evidence { signed, record: Some(testimony.record) });
        }
    }

    /// The next move.
    pub fn next<L: Log>(&mut self, room: &mut Room<L>) -> Result<Move, RoomError> {
        let named = self.wrong[0].signed.statement.claim.links().iter().map(|link| link.id);
        if room.require_sealed(&Vec::from_iter(named)).is_err() {
            return Ok(Move::GiveUp);
        }
        if self.wrong[0].signed.statement.create != room.create_id() {
            return refute_create_event(room, &self.wrong[0].signed);
        }
        let mut lies = Vec::new();
        for evidence in &self.wrong {
            let below = evidence.lies_below(room);
            if below.is_empty() {
                return evidence.wrong_by_itself(room);
            }
            let own = evidence.record.iter().filter_map(|record| room.resolved(&record.id).ok());
            lies.extend(own.map(|event| Lie { event, evidence, in_record: false }));
            let in_record = evidence.record.is_some();
            lies.extend(below.into_iter().map(|event| Lie { event, evidence, in_record }));
        }
        let Some(&oldest) = lies.iter().min_by_key(|lie| lie.event) else { return Ok(Move::Agree) };
        let history = &room.dag.history;
        let vouched =
            Vouched::by(history, self.right.iter().map(|(event, _)| *event), oldest.event);
        // A lie that is vouched for comes first, and the nearest of those. Else the oldest.
        let rank = |lie: &Lie| (vouched.distance(lie.event).unwrap_or(u32::MAX), lie.event);
        let lie = lies.into_iter().min_by_key(rank).unwrap_or(oldest);
        let questions = match vouched.distance(lie.event).map(|_| vouched.way_to(lie.event)) {
            None => vouched.questions(history, lie.event),
            Some(way) if way.len() <= MAX_ANCESTOR_PATH => {
                return self.contradiction(room, lie, &way);
            }
            Some(way) => {
                let stride = way.len().div_ceil(Self::MAX_QUESTIONS).max(MAX_ANCESTOR_PATH / 2);
                way.into_iter().step_by(stride).skip(1).collect()
            }
        };

        self.stalls += usize::from(!self.asked.is_empty());
        if self.stalls > MAX_STALLS {
            return Ok(Move::GiveUp);
        }
        let questions = questions.into_iter().take(Self::MAX_QUESTIONS);
        self.asked = questions.map(|event| history.id(event)).collect();
        self.rounds += 1;
        Ok(Move::Ask(self.asked.clone()))
    }

    /// The accused has given an event a wrong seal, and vouched for its right one along `way`.
    fn contradiction<L: Log>(
        &self,
        room: &mut Room<L>,
        lie: Lie,
        way: &[Event],
    ) -> Result<Move, RoomError> {
        let vouching = self.right.iter().find(|(event, _)| *event == way[0]);
        let statements = vouching.map(|(_, signed)| signed.clone()).into_iter().collect();
        let ancestor_path =
            way[..way.len() - 1].iter().map(|&event| room.dag.history.id(event)).collect();
        let record = lie.evidence.record.clone().filter(|_| lie.in_record);
        accuse(
            room,
            &lie.evidence.signed,
            record,
            Accusation { statements, ancestor_path, step: None },
        )
    }
}

impl Evidence {
    /// The events to which it gives wrong seals, its own aside if the record is here. A record that
    /// names the wrong parents is wrong by itself.
    fn lies_below<L: Log>(&self, room: &Room<L>) -> Vec<Event> {
        let history = &room.dag.history;
        let links: Vec<Link> = match &self.record {
            None => self.signed.statement.claim.links().to_vec(),
            Some(record) => {
                let links = record.prev.iter().chain(&record.auth).copied();
                let parents = history.find(&record.id).into_iter().flat_map(|e| history.parents(e));
                if !parents.map(|parent| history.id(parent)).eq(links.clone().map(|link| link.id)) {
                    return Vec::new();
                }
                links.collect()
            }
        };
        let wrong = |link: Link| history.find(&link.id).filter(|&e| room.dag.link(e) != link);
        links.into_iter().filter_map(wrong).collect()
    }

    /// All that it builds on is right, so one step shows whether it is.
    fn wrong_by_itself<L: Log>(&self, room: &mut Room<L>) -> Result<Move, RoomError> {
        let statement = &self.signed.statement;
        let at = match &statement.claim {
            Claim::Seal(link) => At::Event(link.id),
            Claim::Resolution { parents, .. } => At::heads(parents.iter().map(|parent| parent.id)),
        };
        if room.statement(&at)? == *statement {
            return Ok(Move::Agree);
        }
        let step = self.record.as_ref().map(|record| room.event(&record.id)).transpose()?.flatten();
        let accusation = Accusation { statements: Vec::new(), ancestor_path: Vec::new(), step };
        accuse(room, &self.signed, self.record.clone(), accusation)
    }
}

/// Refutes a statement that puts events of this room under another create event. Events that do not
/// descend from any create event could be in both rooms, and convict nobody.
fn refute_create_event<L: Log>(room: &mut Room<L>, signed: &Signed) -> Result<Move, RoomError> {
    let history = &room.dag.history;
    let named = signed.statement.claim.links().iter().filter_map(|link| history.find(&link.id));
    let Some(descent) = descent_to_create(history, named) else { return Ok(Move::GiveUp) };
    let descent: Vec<_> =
        descent.into_iter().map(|event| room.read_pdu(event)).collect::<Result<_, _>>()?;
    Ok(Move::Convict(prove_wrong_room(&room.room_ref(), signed, &descent)))
}

/// A way from one of `starts` down to the create event, along the parents that events spell out.
/// Trying the oldest event first keeps it short.
fn descent_to_create(history: &History, starts: impl Iterator<Item = Event>) -> Option<Vec<Event>> {
    let mut children: HashMap<Event, Option<Event>> = starts.map(|start| (start, None)).collect();
    let mut frontier: BinaryHeap<_> = children.keys().copied().map(Reverse).collect();
    let create = Event::from_index(0);
    while !children.contains_key(&create) {
        let Reverse(event) = frontier.pop()?;
        let edges = history.edges(event);
        for &parent in edges.prev.iter().chain(edges.written_auth(history.version())) {
            if children.try_insert(parent, Some(event)).is_ok() {
                frontier.push(Reverse(parent));
            }
        }
    }
    let mut descent: Vec<_> = std::iter::successors(Some(create), |it| children[it]).collect();
    descent.reverse();
    Some(descent)
}

/// Puts a wrong statement and its record at the start of an accusation, and proves that.
fn accuse<L: Log>(
    room: &mut Room<L>,
    wrong: &Signed,
    record: Option<Record>,
    mut accusation: Accusation,
) -> Result<Move, RoomError> {
    accusation.statements.insert(0, wrong.clone());
    accusation.ancestor_path.splice(..0, record.iter().map(|record| record.id));
    let room_ref = room.room_ref();
    let mut oracle = Oracle::new(room);
    oracle.disputed = record;
    let proof = prove_fraud(&room_ref, accusation, &mut oracle);
    oracle.finish(proof).map(Move::Convict)
}
