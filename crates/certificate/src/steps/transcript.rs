//! What a computation reads, and how that is encoded.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use roomstate_event::codec::{DecodeError, Write};
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{ClosureLeaf, Record, state_leaf};
use roomstate_trie::{Hash, Node, Path};

use super::{MAX_EVENTS, MAX_NAMED, MAX_NODES};
use crate::invalid::require;
use crate::wire::{Decoder, Encoder};
use crate::{Invalid, RoomRef, authorship};

/// Where a computation gets what it opens. Nothing from it is believed until it fits a hash.
pub trait Source {
    /// An event.
    fn event(&mut self, id: &EventId) -> Option<Pdu>;
    /// What an event's seal is the hash of.
    fn record(&mut self, id: &EventId) -> Option<Record>;
    /// A trie node. Its parent has been asked for, or it is a root from a record or an anchor.
    fn node(&mut self, hash: &Hash) -> Option<TrieNode>;
    /// All events in one closure that have the cited event in their auth chain, in order, if none
    /// of them is a room setting. The list only saves a walk, so it may always be left out.
    fn citers(&mut self, cited: Cited) -> Option<Vec<EventId>>;
    /// The key that has signed a third-party invite's token. It only saves trying all that are
    /// offered, so it may always be left out.
    fn invite_signer(&mut self, _invite: &EventId) -> Option<[u8; 32]> {
        None
    }
}

/// A node of either trie.
pub type TrieNode = Node<Hash, TrieLeaf>;

/// A leaf of either trie, with its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrieLeaf {
    /// Of the state trie.
    State(Path, EventId),
    /// Of the closure trie.
    Closure(Path, ClosureLeaf),
}

/// All that one computation reads. As a [`Source`] it gives each thing once, so that what is left
/// over shows.
#[derive(Clone, Debug, Default)]
pub struct Transcript {
    /// Events, by their IDs.
    pub events: HashMap<EventId, Pdu>,
    /// Trie nodes, by their hashes.
    pub nodes: HashMap<Hash, TrieNode>,
    /// Records, by their events' IDs.
    pub records: HashMap<EventId, Record>,
    /// Lists of [citers](Source::citers).
    pub citers: BTreeMap<Cited, Vec<EventId>>,
    /// The [signers](Source::invite_signer) of invites. Only a fraud proof has this list, and only if
    /// its offers have too many keys to try.
    pub signers: Option<BTreeMap<EventId, [u8; 32]>>,
}

/// Notes what is read from a source that has everything.
pub(crate) struct Recorder<'a> {
    pub source: &'a mut dyn Source,
    pub transcript: Transcript,
}

/// An event in one closure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Cited {
    /// The closure is that of the state after this event.
    pub after: EventId,
    /// The event in it.
    pub event: EventId,
}

pub(super) fn hash_of(node: &TrieNode) -> Hash {
    match node {
        Node::Empty => Hash::EMPTY,
        Node::Leaf(TrieLeaf::State(path, id)) => state_leaf(path, id),
        Node::Leaf(TrieLeaf::Closure(path, leaf)) => leaf.hash(path),
        Node::Branch(children) => Hash::branch(children),
    }
}

impl Transcript {
    pub(crate) fn check_all_read(&self) -> Result<(), Invalid> {
        let all_read = self.events.is_empty() && self.nodes.is_empty() && self.records.is_empty();
        let all_used = self.citers.is_empty() && self.signers.iter().all(BTreeMap::is_empty);
        if all_read && all_used { Ok(()) } else { Err(Invalid::Surplus) }
    }

    /// Events and records go by ID. Nodes go by height and then by hash, so that children come
    /// before their parents, which then need not spell out their hashes.
    pub(crate) fn write(&self, out: &mut Encoder) {
        out.list(by_id(&self.events), Encoder::event);
        let mut heights = HashMap::with_capacity(self.nodes.len());
        let mut nodes: Vec<_> = self
            .nodes
            .iter()
            .map(|(hash, node)| (self.height(hash, &mut heights), hash, node))
            .collect();
        nodes.sort_unstable_by_key(|&(height, hash, _)| (height, hash));
        out.list(nodes, |out, (_, hash, node)| {
            write_node(out, node);
            out.implied(&hash.0);
        });
        out.list(by_id(&self.records), Encoder::record);
        out.list(&self.citers, |out, (cited, citers)| {
            out.hash(cited.after.as_bytes());
            out.hash(cited.event.as_bytes());
            out.ids(citers);
        });
    }

    pub(crate) fn read(input: &mut Decoder, room: &RoomRef) -> Result<Self, DecodeError> {
        let events = read_events(input, room)?;
        events.iter().try_for_each(authorship::check_bare)?;
        let nodes: Vec<_> = input.list(MAX_NODES, |input| {
            let node = read_node(input)?;
            let hash = hash_of(&node);
            input.implied(&hash.0);
            Ok((hash, node))
        })?;
        let records: Vec<Record> = input.list(MAX_EVENTS, Decoder::record)?;
        require(records.is_sorted_by(|a, b| a.id < b.id), "the records are not in order")?;

        let transcript = Self {
            events: events.into_iter().map(|pdu| (pdu.id(), pdu)).collect(),
            nodes: nodes.iter().copied().collect(),
            records: records.into_iter().map(|record| (record.id, record)).collect(),
            citers: read_citers(input)?,
            signers: None,
        };
        let (mut heights, mut last) = (HashMap::with_capacity(nodes.len()), None);
        for (hash, node) in nodes {
            let mut below =
                children(&node).iter().filter(|child| transcript.nodes.contains_key(*child));
            let height =
                below.try_fold(0, |most: usize, child| Some(most.max(heights.get(child)? + 1)));
            let place = height.map(|height| (height, hash));
            require(place > last, "the trie nodes are not in order")?;
            heights.extend(height.map(|height| (hash, height)));
            last = place;
        }
        Ok(transcript)
    }

    /// The longest way down from a node through others that are here. The prover's own tries
    /// bound the recursion.
    fn height(&self, hash: &Hash, known: &mut HashMap<Hash, usize>) -> usize {
        if let Some(&height) = known.get(hash) {
            return height;
        }
        let below =
            children(&self.nodes[hash]).iter().filter(|child| self.nodes.contains_key(*child));
        let height = below.map(|child| self.height(child, known) + 1).max().unwrap_or(0);
        known.insert(*hash, height);
        height
    }
}

/// Events in the order of their IDs.
pub(super) fn read_events(input: &mut Decoder, room: &RoomRef) -> Result<Vec<Pdu>, DecodeError> {
    let events: Vec<Pdu> = input.list(MAX_EVENTS, |input| input.event(room))?;
    require(events.is_sorted_by(|a, b| a.id() < b.id()), "the events are not in order")
        .map(|()| events)
}

fn read_citers(input: &mut Decoder) -> Result<BTreeMap<Cited, Vec<EventId>>, DecodeError> {
    let mut named = 0;
    let lists: Vec<_> = input.list(MAX_EVENTS, |input| {
        let cited = Cited { after: input.id()?, event: input.id()? };
        let citers: Vec<_> = input.list(MAX_NAMED - named, Decoder::id)?;
        named += citers.len();
        require(citers.is_sorted_by(|a, b| a < b), "some citers are not in order")?;
        Ok((cited, citers))
    })?;
    require(lists.is_sorted_by(|a, b| a.0 < b.0), "the lists of citers are not in order")?;
    Ok(lists.into_iter().collect())
}

fn by_id<T>(items: &HashMap<EventId, T>) -> impl ExactSizeIterator<Item = &T> {
    let mut items: Vec<_> = items.iter().collect();
    items.sort_unstable_by_key(|(id, _)| *id);
    items.into_iter().map(|(_, item)| item)
}

fn children(node: &TrieNode) -> &[Hash] {
    if let Node::Branch(children) = node { children } else { &[] }
}

fn write_node(out: &mut Encoder, node: &TrieNode) {
    match node {
        Node::Leaf(TrieLeaf::State(path, id)) => {
            out.out.push(1);
            out.hash(&path.0);
            out.hash(id.as_bytes());
        }
        // Only its first byte tells a path in the closure from the event's ID.
        Node::Leaf(TrieLeaf::Closure(path, leaf)) => {
            out.out.extend([2, path.0[0]]);
            out.hash(leaf.id.as_bytes());
            out.hash(&leaf.seal.0);
            out.out.put_varint(leaf.count.into());
        }
        Node::Branch(_) | Node::Empty => {
            out.out.push(0);
            children(node).iter().for_each(|child| out.hash(&child.0));
        }
    }
}

fn read_node(input: &mut Decoder) -> Result<TrieNode, DecodeError> {
    match input.input.byte()? {
        0 => Ok(Node::Branch([input.hash()?, input.hash()?])),
        1 => Ok(Node::Leaf(TrieLeaf::State(Path(input.hash()?.0), input.id()?))),
        2 => {
            let first = input.input.byte()?;
            let leaf = ClosureLeaf { id: input.id()?, seal: input.hash()?, count: input.number()? };
            let mut path = Path(*leaf.id.as_bytes());
            path.0[0] = first;
            Ok(Node::Leaf(TrieLeaf::Closure(path, leaf)))
        }
        _ => Err(DecodeError("unknown kind of trie node")),
    }
}

impl Source for Transcript {
    fn event(&mut self, id: &EventId) -> Option<Pdu> {
        self.events.remove(id)
    }

    fn record(&mut self, id: &EventId) -> Option<Record> {
        self.records.remove(id)
    }

    fn node(&mut self, hash: &Hash) -> Option<TrieNode> {
        self.nodes.remove(hash)
    }

    fn citers(&mut self, cited: Cited) -> Option<Vec<EventId>> {
        self.citers.remove(&cited)
    }

    fn invite_signer(&mut self, invite: &EventId) -> Option<[u8; 32]> {
        self.signers.as_mut()?.remove(invite)
    }
}

impl Source for Recorder<'_> {
    fn event(&mut self, id: &EventId) -> Option<Pdu> {
        let pdu = authorship::bare(&self.source.event(id)?);
        Some(self.transcript.events.entry(*id).or_insert(pdu).clone())
    }

    fn record(&mut self, id: &EventId) -> Option<Record> {
        Some(self.transcript.records.entry(*id).or_insert(self.source.record(id)?).clone())
    }

    fn node(&mut self, hash: &Hash) -> Option<TrieNode> {
        Some(*self.transcript.nodes.entry(*hash).or_insert(self.source.node(hash)?))
    }

    fn citers(&mut self, cited: Cited) -> Option<Vec<EventId>> {
        Some(self.transcript.citers.entry(cited).or_insert(self.source.citers(cited)?).clone())
    }

    fn invite_signer(&mut self, invite: &EventId) -> Option<[u8; 32]> {
        let signers = self.transcript.signers.as_mut()?;
        Some(*signers.entry(*invite).or_insert(self.source.invite_signer(invite)?))
    }
}
