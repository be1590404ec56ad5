//! Chunks of a state. A large one is made in parts, of which only the reading needs the room.

use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use roomstate_certificate::RoomRef;
use roomstate_certificate::chunk::{self, Contents, Range};
use roomstate_event::EventId;
use roomstate_event::codec::DecodeError;
use roomstate_resolve::StateId;
use roomstate_trie::{Hash, Node, Nodes, Proof, leaves, subtree};

use super::packed::Packed;
use crate::commitments::Trie;
use crate::{Log, PackedEvent, Position, Room, RoomError};

/// A range's events lie all over the log, so this many take a millisecond or two to read.
const EVENTS_READ_AT_ONCE: usize = 128;
/// The log's copies have signatures, which a chunk leaves out.
const MOST_BYTES_READ: usize = 2 * chunk::MAX_BYTES;

/// A chunk that has been [begun](Room::begin_chunk).
#[derive(Debug)]
pub enum BegunChunk {
    /// What [`Room::chunk`] gives. Nothing was left to pack.
    Complete(Option<Vec<u8>>),
    /// Its events have to be [read](Room::read_for_chunk), and then [packed](ChunkDraft::pack).
    Draft(Box<ChunkDraft>),
}

/// A chunk whose events have yet to be packed.
#[derive(Debug)]
pub struct ChunkDraft {
    room: RoomRef,
    range: Range,
    proof: Proof,
    hash: Hash,
    leaves: Arc<[u32]>,
    /// What the range held in another state, with the IDs of those events. They are not read again.
    earlier: Option<(Packed, Vec<EventId>)>,
    /// The leaves that are to be read, in the log's order, and the events of the first so many.
    wanted: Vec<Position>,
    read: Vec<PackedEvent>,
    bytes_left: usize,
    generation: u64,
}

/// A range's events, for the room to [keep](Room::keep_chunk).
#[derive(Debug)]
pub struct PackedChunk {
    range: Range,
    proof: Proof,
    packed: Packed,
    generation: u64,
}

impl<L: Log> Room<L> {
    /// The entries of `state` in `range`, proven. `None` if they must be asked for in halves.
    pub fn chunk(&mut self, state: StateId, range: Range) -> Result<Option<Vec<u8>>, RoomError> {
        let mut draft = match self.begin_chunk(state, range) {
            BegunChunk::Complete(chunk) => return Ok(chunk),
            BegunChunk::Draft(draft) => draft,
        };
        while !draft.is_read() {
            self.read_for_chunk(&mut draft)?;
        }
        let Some(packed) = draft.pack()? else { return Ok(None) };
        let bytes = packed.to_bytes();
        self.keep_chunk(packed);
        Ok(bytes)
    }

    /// The proof that `state` has this entry, with its event, or that it has none.
    pub fn prove_entry(
        &mut self,
        state: StateId,
        event_type: &str,
        state_key: &str,
    ) -> Result<Vec<u8>, RoomError> {
        let proof = self.chunk(state, Range::entry(event_type, state_key))?;
        Ok(proof.ok_or(DecodeError("one event does not fit in a chunk"))?)
    }

    /// The same without the event, for [`chunk::check_id`].
    pub fn prove_id(&mut self, state: StateId, entry: Range) -> Vec<u8> {
        self.dag.history.tidy();
        self.recall_tries(state);
        let dag = &mut self.dag;
        let (mut trie, root) =
            dag.commitments.open(&mut dag.history, &dag.seals, state, Trie::State);
        let Ok((node, proof)) = subtree(&mut trie, root, entry.path(), entry.depth());
        let leaf = match trie.open(node, proof.0.len()) {
            Ok(Node::Leaf(leaf)) => Some((trie.path(leaf), Position::new(leaf as usize))),
            _ => None,
        };
        chunk::write_id(&proof, leaf.map(|(path, event)| (path, self.id_at(event))))
    }

    /// The first part of [`chunk`](Self::chunk), which reads no event.
    pub fn begin_chunk(&mut self, state: StateId, range: Range) -> BegunChunk {
        self.dag.history.tidy();
        self.recall_tries(state);
        let (dag, position) = (&mut self.dag, |&leaf: &u32| Position::new(leaf as usize));
        let (mut trie, root) =
            dag.commitments.open(&mut dag.history, &dag.seals, state, Trie::State);
        let Ok((node, proof)) = subtree(&mut trie, root, range.path(), range.depth());
        if let Ok(Node::Leaf(leaf)) = trie.open(node, proof.0.len())
            && !range.contains(&trie.path(leaf))
        {
            let outsider = Contents::Outsider(trie.path(leaf), self.id_at(position(&leaf)));
            return BegunChunk::Complete(Some(chunk::write(&proof, outsider)));
        }
        let (hash, earlier) = (trie.hash(node), dag.packed.get(&range));
        if let Some(packed) = earlier.as_ref().filter(|it| it.hash == hash) {
            return BegunChunk::Complete(write(&proof, packed));
        }
        let Ok(leaves) = leaves(&mut trie, node, proof.0.len(), chunk::MAX_ENTRIES + 1);
        if leaves.len() > chunk::MAX_ENTRIES {
            return BegunChunk::Complete(None);
        }
        let at_hand = HashSet::<_>::from_iter(earlier.iter().flat_map(|it| &it.leaves[..]));
        let mut wanted =
            Vec::from_iter(leaves.iter().filter(|it| !at_hand.contains(it)).map(position));
        wanted.sort_unstable();
        let with_ids = |packed: Packed| {
            let ids = packed.leaves.iter().map(|leaf| self.id_at(position(leaf))).collect();
            (packed, ids)
        };
        BegunChunk::Draft(Box::new(ChunkDraft {
            room: self.room_ref(),
            range,
            proof,
            hash,
            leaves: leaves.into(),
            earlier: earlier.clone().map(with_ids),
            wanted,
            read: Vec::new(),
            bytes_left: MOST_BYTES_READ,
            generation: self.dag.packed.generation(),
        }))
    }

    /// Reads some more of a draft's events. The room must not have been restored since it was begun.
    pub fn read_for_chunk(&mut self, draft: &mut ChunkDraft) -> Result<(), RoomError> {
        let unread = &draft.wanted[draft.read.len()..];
        let next = &unread[..unread.len().min(EVENTS_READ_AT_ONCE)];
        draft.read.extend(self.packed_events(next, &mut draft.bytes_left)?);
        Ok(())
    }

    /// Keeps a range for the next to ask, unless one of the room's events has been erased or
    /// replaced since its chunk was begun.
    pub fn keep_chunk(&mut self, PackedChunk { range, packed, generation, .. }: PackedChunk) {
        if generation == self.dag.packed.generation() {
            self.dag.packed.insert(range, packed);
        }
    }
}

impl ChunkDraft {
    /// How many entries the chunk has.
    pub fn entries(&self) -> usize {
        self.leaves.len()
    }

    /// Whether all its events have been read, or more than fit.
    pub fn is_read(&self) -> bool {
        self.read.len() == self.wanted.len() || self.bytes_left == 0
    }

    /// Packs the events, once it [is read](Self::is_read). `None` if they are sure to be too much
    /// for one chunk.
    pub fn pack(self) -> Result<Option<PackedChunk>, RoomError> {
        let Self { room, range, proof, hash, leaves, generation, .. } = self;
        let mut by_leaf = HashMap::with_capacity(leaves.len());
        if let Some((Packed { leaves, bytes, .. }, ids)) = self.earlier {
            by_leaf.extend(leaves.iter().copied().zip(chunk::unpack_own(&bytes, &room, &ids)?));
        }
        for (position, event) in self.wanted.into_iter().zip(self.read) {
            by_leaf.insert(position.index() as u32, event.unpack(room.version, &room.room_id)?);
        }
        let events: Option<Vec<_>> = leaves.iter().map(|leaf| by_leaf.remove(leaf)).collect();
        let bytes = events.map(chunk::pack).filter(|it| it.len() <= chunk::MAX_BYTES);
        let packed = bytes.map(|bytes| Packed { hash, leaves, bytes });
        Ok(packed.map(|packed| PackedChunk { range, proof, packed, generation }))
    }
}

impl PackedChunk {
    /// What [`Room::chunk`] gives.
    pub fn to_bytes(&self) -> Option<Vec<u8>> {
        write(&self.proof, &self.packed)
    }
}

fn write(proof: &Proof, packed: &Packed) -> Option<Vec<u8>> {
    let bytes = chunk::write(proof, Contents::Events(packed.bytes.clone()));
    Some(bytes).filter(|bytes| bytes.len() <= chunk::MAX_BYTES)
}

#[cfg(test)]
mod tests {
    use roomstate_event::RoomVersion;
    use roomstate_testkit::generate::{Recipe, Shape, generate};

    use super::*;
    use crate::MemoryLog;

    #[test]
    fn a_chunk_is_read_in_parts_and_not_kept_if_a_copy_has_changed_meanwhile() {
        let events = generate(&Recipe::new(Shape::Harbor, RoomVersion::V12, 0.001, 1));
        let events = events.unwrap().events;
        let whole = &events[events.len() - 2];
        let is_late = |it: &&roomstate_event::Pdu| it.state_key().is_some() && !it.needs_whole();
        let late = events.iter().rev().skip(200).find(is_late).unwrap();
        let mut room = Room::create(events[0].clone(), MemoryLog::default()).unwrap();
        for event in &events {
            let is_redacted = event.id() == late.id();
            room.insert(&if is_redacted { event.redacted() } else { event.clone() }).unwrap();
        }
        let state = room.state_before(&whole.id()).unwrap();
        let pack = |room: &mut Room<MemoryLog>| {
            let BegunChunk::Draft(mut draft) = room.begin_chunk(state, Range::ALL) else {
                panic!("the range was kept")
            };
            room.read_for_chunk(&mut draft).unwrap();
            assert!(!draft.is_read());
            while !draft.is_read() {
                room.read_for_chunk(&mut draft).unwrap();
            }
            draft.pack().unwrap().unwrap()
        };
        let outdated = pack(&mut room);
        room.insert(late).unwrap();
        room.keep_chunk(outdated);

        let packed = pack(&mut room);
        let bytes = packed.to_bytes();
        room.keep_chunk(packed);
        assert!(
            matches!(room.begin_chunk(state, Range::ALL), BegunChunk::Complete(it) if it == bytes)
        );
        let hash = room.state_hash(state);
        let entries = chunk::check(&bytes.unwrap(), &room.room_ref(), hash, Range::ALL).unwrap();
        assert_eq!(entries.len() as u64, room.entries(state));
    }
}
