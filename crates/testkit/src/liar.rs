//! A server that lies, and keeps its story straight.
//!
//! It lies about one event, and gives every descendant the seal that follows from that. Its records
//! fit its seals, its statements fit its records, and its certificates hold in every hash. Only a
//! recomputation, an honest witness or a dispute shows it up.
//!
//! It reads the truth from an honest [`Room`], which may go on growing, and which every call must
//! be given.

use std::collections::HashMap;

use anyhow::{Context, Result, bail};
use roomstate_certificate::history::{Hints, HistoryWriter, Parent};
use roomstate_certificate::steps::{self, Anchor, Draft, Plan, Transcript};
use roomstate_certificate::{
    At, Claim, Finding, Hash, Kind, Link, Record, Roots, Signed, Statement, Testimony,
};
use roomstate_event::codec::Write;
use roomstate_event::{EventId, Keys, Pdu, SigningKey};
use roomstate_resolve::RULE_SET;
use roomstate_room::{Dispute, Log, Move, Position, Room, StateId};

use crate::forgery::Forgery;

/// One false story about a room. Liars that begin with the same lie collude.
#[derive(Clone, Debug)]
pub struct Liar {
    /// The first wrong record.
    first: Record,
    /// The true roots before that event. They stand in for those of every later state.
    frozen: Roots,
    /// The wrong seals.
    seals: HashMap<EventId, Hash>,
    /// The first position in the room that has not been looked at.
    next: Position,
}

impl Liar {
    /// Reverses the verdict of `event`, and has nothing from there on change the state. If that
    /// event is a ban, the ban is left out. Events that do not descend from it keep their seals.
    pub fn new(room: &mut Room<impl Log>, event: &EventId) -> Result<Self> {
        Self::with(room, event, |record| record.accepted ^= true)
    }

    /// A liar with any lie in the record of `event`.
    pub fn with(
        room: &mut Room<impl Log>,
        event: &EventId,
        lie: impl FnOnce(&mut Record),
    ) -> Result<Self> {
        let mut first = room.record(event)?;
        let frozen = first.before;
        lie(&mut first);
        let next = room.position(event).context("the event is not resolved")? + 1;
        Ok(Self { seals: [(*event, first.seal())].into(), first, frozen, next })
    }

    /// Whether its story differs from the truth at this place.
    pub fn lies_at(&mut self, room: &mut Room<impl Log>, at: &At) -> Result<bool> {
        self.catch_up(room)?;
        Ok(at.events().iter().any(|id| self.seals.contains_key(id)))
    }

    /// The state that it claims. That is a real one, so the room can prove its entries and chunks.
    pub fn state_at(&mut self, room: &mut Room<impl Log>, at: &At) -> Result<StateId> {
        let truly_at = if self.lies_at(room, at)? { &At::Event(self.first.id) } else { at };
        Ok(room.state_at(truly_at)?)
    }

    /// The record that it claims.
    pub fn record(&mut self, room: &mut Room<impl Log>, id: &EventId) -> Result<Record> {
        self.catch_up(room)?;
        Ok(self.retell(room.record(id)?))
    }

    /// What it would sign as a witness.
    pub fn statement(&mut self, room: &mut Room<impl Log>, at: &At) -> Result<Statement> {
        let (lies, mut statement) = (self.lies_at(room, at)?, room.statement(at)?);
        match &mut statement.claim {
            Claim::Seal(link) => self.relink(link),
            Claim::Resolution { parents, roots } => {
                parents.iter_mut().for_each(|parent| self.relink(parent));
                *roots = if lies { self.frozen } else { *roots };
            }
        }
        Ok(statement)
    }

    /// Its answer in a dispute.
    pub fn testify(
        &mut self,
        room: &mut Room<impl Log>,
        id: &EventId,
        key: &SigningKey,
    ) -> Result<Testimony> {
        Ok(Testimony::new(room.create_id(), self.record(room, id)?, key))
    }

    /// The answer that it claims.
    pub fn finding(&mut self, room: &mut Room<impl Log>, at: &At) -> Result<Finding> {
        let (accepted, roots) = match self.statement(room, at)?.claim {
            Claim::Seal(link) => self.record(room, &link.id).map(|it| (it.accepted, it.before))?,
            Claim::Resolution { roots, .. } => (true, roots),
        };
        let (state_hash, entries) = (roots.state, roots.entries);
        Ok(Finding { room: room.room_ref(), at: at.clone(), accepted, state_hash, entries })
    }

    /// A certificate of steps from its own statement on `at`, which `colluders` sign.
    pub fn certificate(
        &mut self,
        room: &mut Room<impl Log>,
        kind: Kind,
        at: &At,
        colluders: &[SigningKey],
        sender: &SigningKey,
    ) -> Result<Vec<u8>> {
        let statement = self.statement(room, at)?;
        let signatures =
            colluders.iter().map(|key| statement.clone().sign(key).signature).collect();
        let mut transcript = Transcript::default();
        let create = room.event_at(Position::FIRST)?.unsigned_copy();
        let create = if create.needs_whole() { create } else { create.redacted() };
        transcript.events.insert(create.id(), create);
        if let At::Event(id) = at {
            transcript.records.insert(*id, self.record(room, id)?);
        }
        let anchors = vec![Anchor { claim: statement.claim, signatures }];
        let plan = Plan { anchors, ..Plan::default() };
        Ok(Draft { kind, finding: self.finding(room, at)?, transcript, plan }.sign(sender))
    }

    /// A certificate of one true step to `join` from its false statement on the parents, and that
    /// statement. It has the very form of an honest contact's.
    pub fn step_to(
        &mut self,
        room: &mut Room<impl Log>,
        join: &Pdu,
        keys: &Keys,
        sender: &SigningKey,
    ) -> Result<(Vec<u8>, Statement)> {
        let statement = self.statement(room, &At::heads(join.prev_events().iter().copied()))?;
        let anchors = vec![Anchor { claim: statement.claim.clone(), signatures: Vec::new() }];
        let plan = Plan { anchors, steps: vec![join.clone()], ..Plan::default() };
        let wanted = |id: &EventId| [self.first.id, join.id()].contains(id);
        let source = &mut Forgery::with_states(room, wanted)?.store;
        let (room, at) = (room.room_ref(), At::Event(join.id()));
        Ok((steps::prove(Kind::Witnesses, &room, &at, plan, source, keys, sender)?, statement))
    }

    /// A certificate on the `history` basis: the true events under its own answer.
    pub fn history(
        &mut self,
        room: &mut Room<impl Log>,
        at: &At,
        keys: &Keys,
        sender: &SigningKey,
    ) -> Result<Vec<u8>> {
        let mut is_ancestor = vec![false; room.len()];
        for position in
            at.events().iter().filter_map(|id| room.position(id)).chain([Position::FIRST])
        {
            is_ancestor[position.index()] = true;
        }
        let mut positions = Vec::new();
        for position in room.all_positions().rev() {
            if is_ancestor[position.index()] {
                room.parents_at(position).for_each(|parent| is_ancestor[parent.index()] = true);
                positions.push(position);
            }
        }
        positions.reverse();
        let mut writer = HistoryWriter::new(&self.finding(room, at)?, positions.len(), 0, true);
        for &position in &positions {
            let pdu = room.event_at(position)?;
            let place_of = |parent| positions.partition_point(|&earlier| earlier < parent);
            let parent = |at| Parent { position: place_of(at), key: room.key_at(at) };
            let hints =
                Hints { is_rejected: room.verdict_at(position).is_err(), ..Hints::default() };
            writer.event(&pdu, room.parents_at(position).map(parent), hints, keys, false);
        }
        writer.sign(sender);
        Ok(writer.take())
    }

    /// Works out the wrong seals of the events that have come since the last call.
    fn catch_up(&mut self, room: &mut Room<impl Log>) -> Result<()> {
        for position in std::mem::replace(&mut self.next, room.end()).until(room.end()) {
            if room.parents_at(position).any(|parent| self.seals.contains_key(&room.id_at(parent)))
            {
                let id = room.id_at(position);
                self.seals.insert(id, self.retell(room.record(&id)?).seal());
            }
        }
        Ok(())
    }

    fn retell(&self, truth: Record) -> Record {
        if truth.id == self.first.id {
            return self.first.clone();
        }
        let mut record = truth.clone();
        let links = record.prev.iter_mut().chain(&mut record.auth);
        links
            .chain(&mut record.power_levels)
            .chain(&mut record.skip)
            .for_each(|it| self.relink(it));
        if record == truth { truth } else { Record { before: self.frozen, ..record } }
    }

    fn relink(&self, link: &mut Link) {
        link.seal = *self.seals.get(&link.id).unwrap_or(&link.seal);
    }
}

/// `body` as a certificate of steps that `sender` has signed, whatever is in it.
pub fn sign_anything(body: &[u8], sender: &SigningKey) -> Vec<u8> {
    let mut names = Vec::new();
    names.put_str(sender.server());
    names.put_str(sender.key_id());
    let message = [&b"roomstate\0\x01"[..], &[RULE_SET], &names, &Hash::of(&[body]).0].concat();
    [body, &names, &sender.sign(&message)].concat()
}

/// How a dispute went.
#[derive(Clone, Debug)]
pub struct Trial {
    /// The last move, which is not [`Move::Ask`].
    pub outcome: Move,
    /// How often the accused was asked.
    pub rounds: usize,
    /// About how many events, in all.
    pub questions: usize,
}

/// Disputes `statement` from `room`. `accused` gives the answers to each round's questions, which
/// travel as bytes.
pub fn dispute<L: Log>(
    room: &mut Room<L>,
    statement: Signed,
    keys: &Keys,
    mut accused: impl FnMut(&mut Room<L>, &[EventId]) -> Result<Vec<Testimony>>,
) -> Result<Trial> {
    let (mut dispute, mut questions) = (Dispute::open(room, statement, keys)?, 0);
    for _ in 0..room.len() + 100 {
        let asked = match dispute.next(room)? {
            Move::Ask(asked) => asked,
            outcome => return Ok(Trial { outcome, rounds: dispute.rounds(), questions }),
        };
        questions += asked.len();
        for answer in accused(room, &asked)? {
            dispute.hear(room, Testimony::from_bytes(&answer.to_bytes())?, keys);
        }
    }
    bail!("the dispute does not end")
}
