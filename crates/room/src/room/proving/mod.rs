//! Statements, certificates and chunks.

mod chunks;
mod citers;
mod dispute;
mod history;
mod oracle;
mod packed;
mod plan;
mod suspects;

pub use chunks::{BegunChunk, ChunkDraft, PackedChunk};
pub use dispute::{Dispute, Move};
pub use history::HistoryProver;
pub use plan::Budget;
use roomstate_certificate::steps::{self, Anchor};
use roomstate_certificate::{
    At, Claim, Finding, Hash, Invalid, Kind, Link, MAX_HEADS, RoomRef, Statement,
};
use roomstate_event::codec::DecodeError;
use roomstate_event::{EventId, Keys, SigningKey};
use roomstate_resolve::{Event, Record, Roots, StateId};
use roomstate_trie::subtree;

use self::oracle::Oracle;
pub(crate) use self::packed::PackedRanges;
use crate::commitments::Trie;
use crate::{Log, Room, RoomError};

impl<L: Log> Room<L> {
    /// The room, as certificates name it.
    pub fn room_ref(&self) -> RoomRef {
        RoomRef {
            create: self.create_id(),
            version: self.version(),
            room_id: self.room_id().into(),
        }
    }

    /// The state at a place in the history.
    pub fn state_at(&mut self, at: &At) -> Result<StateId, RoomError> {
        match at {
            At::Event(id) => self.state_before(id),
            At::Heads(heads) => self.state_after(heads),
        }
    }

    /// The answer that a certificate for `at` binds.
    pub fn finding(&mut self, at: &At) -> Result<Finding, RoomError> {
        let events = self.events_at(at)?;
        let (accepted, roots) = match at {
            At::Event(_) => self
                .read_entry(events[0])
                .map(|entry| (entry.saved.verdict.is_ok(), entry.roots))?,
            At::Heads(heads) => (true, self.roots_after(heads)?),
        };
        Ok(Finding {
            room: self.room_ref(),
            at: at.clone(),
            accepted,
            state_hash: roots.state,
            entries: roots.entries,
        })
    }

    /// What a witness signs for `at`: the seal of an event, or the resolution of heads.
    pub fn statement(&mut self, at: &At) -> Result<Statement, RoomError> {
        if at.events().len() > MAX_HEADS {
            return Err(Invalid::from(DecodeError("a statement names at most 16,384 heads")).into());
        }
        let parents: Vec<_> =
            self.events_at(at)?.into_iter().map(|event| self.dag.link(event)).collect();
        let claim = match at {
            At::Event(_) => Claim::Seal(parents[0]),
            At::Heads(heads) => Claim::Resolution { parents, roots: self.roots_after(heads)? },
        };
        Ok(Statement { create: self.create_id(), claim })
    }

    /// An event with its seal, if it is resolved.
    pub fn link(&self, id: &EventId) -> Option<Link> {
        self.sealed(id).ok().map(|event| self.dag.link(event))
    }

    /// What an event's seal is the hash of.
    pub fn record(&mut self, id: &EventId) -> Result<Record, RoomError> {
        let event = self.sealed(id)?;
        let before = self.read_again(event)?.0.roots;
        Ok(self.dag.record(event, before))
    }

    /// A certificate for `at` on the `checkpoint` or `witnesses` basis, from those of `anchors`
    /// that it needs. `keys` are the ones whose signatures on events the verifier can check.
    pub fn prove_steps(
        &mut self,
        kind: Kind,
        at: &At,
        anchors: Vec<Anchor>,
        keys: &Keys,
        sender: &SigningKey,
    ) -> Result<Vec<u8>, RoomError> {
        self.prove_steps_within(Budget::UNLIMITED, kind, at, anchors, keys, sender)
    }

    /// The same, but it gives up with [`RoomError::TooFar`] once it has opened much more than a `budget` is meant for.
    pub fn prove_steps_within(
        &mut self,
        budget: Budget,
        kind: Kind,
        at: &At,
        anchors: Vec<Anchor>,
        keys: &Keys,
        sender: &SigningKey,
    ) -> Result<Vec<u8>, RoomError> {
        let room = self.room_ref();
        self.require_sealed(at.events())?;
        let plan = self.plan(at, anchors)?;
        let mut oracle = Oracle::new(self);
        oracle.allowance = budget.allowance();
        plan.anchors.iter().try_for_each(|anchor| oracle.expect(&anchor.claim))?;
        let certificate = steps::prove(kind, &room, at, plan, &mut oracle, keys, sender);
        oracle.finish(certificate)
    }

    /// The hash of the members' half of the state at `at`. With it, the other entries can be checked alone.
    pub fn members_hash(&mut self, at: &At) -> Result<Hash, RoomError> {
        let state = self.state_at(at)?;
        self.recall_tries(state);
        let dag = &mut self.dag;
        let (mut trie, root) =
            dag.commitments.open(&mut dag.history, &dag.seals, state, Trie::State);
        let Ok((_, proof)) = subtree(&mut trie, root, &Default::default(), 1);
        Ok(proof.0.first().copied().unwrap_or_default())
    }

    fn events_at(&self, at: &At) -> Result<Vec<Event>, RoomError> {
        let ids = at.events();
        if ids.is_empty() || !ids.is_sorted_by(|a, b| a < b) {
            return Err(Invalid::from(DecodeError("there must be heads, in order")).into());
        }
        ids.iter().map(|id| self.sealed(id)).collect()
    }

    fn roots_after(&mut self, heads: &[EventId]) -> Result<Roots, RoomError> {
        let state = self.state_after(heads)?;
        Ok(self.roots(state))
    }
}
