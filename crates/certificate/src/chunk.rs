//! Entries of a state with their events, proven under its hash.
//!
//! A chunk holds exactly the entries of one [`Range`] of paths, and can be checked alone. The proof
//! that one entry is present or absent is the chunk of the range that only its path is in.

use std::collections::BTreeSet;
use std::sync::Arc;

use roomstate_event::codec::DecodeError;
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{state_leaf, state_path};
use roomstate_trie::{Hash, Path, Proof};

use crate::invalid::require;
use crate::wire::{Decoder, Encoder};
use crate::{Invalid, Kind, RoomRef};

/// A range with more entries than this must be asked for in [halves](Range::halves).
pub const MAX_ENTRIES: usize = 8192;
/// So must one whose chunk would be larger than this.
pub const MAX_BYTES: usize = 4 << 20;
/// How many entries the ranges of [`Range::cover`] have at most, on average.
const USUAL_ENTRIES: u64 = 1024;

/// The paths that begin with the same bits. As text, those bits: `1011`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Range {
    /// Zero from `depth` on.
    path: Path,
    depth: usize,
}

/// What a prover finds at the end of its way into a range.
#[derive(Clone, Debug)]
pub enum Contents {
    /// The range's events, [packed](pack).
    Events(Arc<[u8]>),
    /// The way ends early, at the one leaf of a larger range, which is outside this one.
    Outsider(Path, EventId),
}

impl Range {
    /// The range of all paths.
    pub const ALL: Self = Self { path: Path([0; 32]), depth: 0 };

    /// The range of one entry.
    pub fn entry(event_type: &str, state_key: &str) -> Self {
        Self::of(state_path(event_type, state_key))
    }

    /// The range of one path.
    pub fn of(path: Path) -> Self {
        Self { path, depth: Path::BITS }
    }

    /// Ranges of a handy size that together are a whole state of so many entries. Whoever has a
    /// chunk for each has every entry.
    pub fn cover(entries: u64) -> Vec<Self> {
        let [others, members] = Self::ALL.split();
        let mut members = vec![members];
        while members.len() < 1 << 16 && entries > members.len() as u64 * USUAL_ENTRIES {
            members = members.into_iter().flat_map(Self::split).collect();
        }
        [others].into_iter().chain(members).collect()
    }

    /// The two halves, unless this is one path.
    pub fn halves(self) -> Option<[Self; 2]> {
        (self.depth < Path::BITS).then(|| self.split())
    }

    /// The first path in the range.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// How many bits its paths share.
    pub fn depth(&self) -> usize {
        self.depth
    }

    /// Whether `path` is in the range.
    pub fn contains(&self, path: &Path) -> bool {
        path.agrees_with(&self.path, self.depth)
    }

    fn split(self) -> [Self; 2] {
        [self.path, self.path.turned_right(self.depth)]
            .map(|path| Self { path, depth: self.depth + 1 })
    }
}

impl std::fmt::Display for Range {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (0..self.depth).try_for_each(|depth| write!(f, "{}", self.path.side(depth)))
    }
}

impl std::str::FromStr for Range {
    type Err = &'static str;

    fn from_str(bits: &str) -> Result<Self, Self::Err> {
        let half = |range: Self, bit: char| Some(range.halves()?[bit.to_digit(2)? as usize]);
        bits.chars().try_fold(Self::ALL, half).ok_or("a range is up to 256 binary digits")
    }
}

/// Encodes a chunk.
pub fn write(proof: &Proof, contents: Contents) -> Vec<u8> {
    let mut out = Encoder::after(Kind::Chunk.prefix());
    out.list(&proof.0, |out, sibling| out.hash(&sibling.0));
    out.out.push(matches!(contents, Contents::Outsider(..)).into());
    match contents {
        Contents::Events(packed) => out.out.extend_from_slice(&packed),
        Contents::Outsider(path, id) => {
            out.hash(&path.0);
            out.hash(id.as_bytes());
        }
    }
    out.out
}

/// Encodes a range's events, which are in the order of their paths. Signatures are left out, since
/// the state hash does not cover them.
///
/// The bytes fit behind any proof: references count backwards, and no event cites a trie node.
pub fn pack(events: Vec<Pdu>) -> Arc<[u8]> {
    let mut out = Encoder::after(Vec::new());
    out.expect_events(events.len());
    out.list(events, |out, pdu| out.event(&pdu.retain_signatures(|_, _| false)));
    out.out.into()
}

/// A chunk that has been checked, with other copies of the same events.
pub fn repack(chunk: &[u8], events: Vec<Pdu>) -> Result<Vec<u8>, Invalid> {
    let proof = Proof(Decoder::of_kind(chunk, Kind::Chunk)?.list(Path::BITS, Decoder::hash)?);
    Ok(write(&proof, Contents::Events(pack(events))))
}

/// The events that [`pack`] was given, which had these IDs. Nothing is checked, so this is only for
/// bytes that have never left memory, or whose events are checked afterwards.
pub fn unpack_own(packed: &[u8], room: &RoomRef, ids: &[EventId]) -> Result<Vec<Pdu>, DecodeError> {
    let mut input = Decoder::new(packed);
    require(input.input.count(ids.len())? == ids.len(), "there are more IDs than events")?;
    input.expect_events(ids.len());
    ids.iter().map(|id| input.own_event(room, *id)).collect()
}

/// The events of exactly the entries in `range`, of the state with this hash. Some may be
/// redacted copies, which [`Pdu::is_whole`] tells, but none that [needs to be whole](Pdu::needs_whole).
pub fn check(
    chunk: &[u8],
    room: &RoomRef,
    state_hash: Hash,
    range: Range,
) -> Result<Vec<Pdu>, Invalid> {
    let mut events = Vec::new();
    read(chunk, room, (state_hash, range), true, |event| events.push(event)).map(|()| events)
}

/// Like [`check`], for a server's own chunk of an assumed state, in which any copy may be redacted.
pub fn check_any_copies(
    chunk: &[u8],
    room: &RoomRef,
    state_hash: Hash,
    range: Range,
) -> Result<Vec<Pdu>, Invalid> {
    let mut events = Vec::new();
    read(chunk, room, (state_hash, range), false, |event| events.push(event)).map(|()| events)
}

/// Checks a chunk as [`check`] does, but keeps only the IDs of its events.
pub fn ids(
    chunk: &[u8],
    room: &RoomRef,
    state_hash: Hash,
    range: Range,
) -> Result<Vec<EventId>, Invalid> {
    let mut ids = Vec::new();
    read(chunk, room, (state_hash, range), true, |event| ids.push(event.id())).map(|()| ids)
}

/// The event of one entry of the state with this hash, or `None` if the state has no such entry.
pub fn check_entry(
    proof: &[u8],
    room: &RoomRef,
    state_hash: Hash,
    event_type: &str,
    state_key: &str,
) -> Result<Option<Pdu>, Invalid> {
    Ok(check(proof, room, state_hash, Range::entry(event_type, state_key))?.pop())
}

/// Encodes the proof of one entry without its event. `leaf` is what lies at the end of the way to that entry.
pub fn write_id(proof: &Proof, leaf: Option<(Path, EventId)>) -> Vec<u8> {
    let contents = leaf.map(|(path, id)| Contents::Outsider(path, id));
    write(proof, contents.unwrap_or_else(|| Contents::Events(pack(Vec::new()))))
}

/// The ID in one entry of the state with this hash, from what [`write_id`] has made.
pub fn check_id(proof: &[u8], state_hash: Hash, entry: Range) -> Result<Option<EventId>, Invalid> {
    let input = &mut Decoder::of_kind(proof, Kind::Chunk)?;
    let proof = Proof(input.list(entry.depth, Decoder::hash)?);
    let leaf = match input.flag()? {
        true => Some((Path(input.hash()?.0), input.id()?)),
        false => input.input.count(0).map(|_| None)?,
    };
    input.input.finish()?;
    let hashed = leaf.map(|(path, id)| (path, state_leaf(&path, &id)));
    proof.check(state_hash, &entry.path, hashed.as_slice())?;
    Ok(leaf.filter(|it| it.0 == entry.path).map(|it| it.1))
}

/// The hashes of all that a state has beside some entries, whose chunks have been checked: those of the
/// largest subtrees without any of their paths. Two states have the same if they differ in nothing else.
pub fn beside(state_hash: Hash, chunks: &[(Range, Vec<u8>)]) -> Result<BTreeSet<Hash>, Invalid> {
    let named = BTreeSet::from_iter(chunks.iter().map(|it| it.0.path));
    let is_named =
        |range: Range| named.range(range.path..).next().is_some_and(|it| range.contains(it));
    let mut hashes = BTreeSet::from_iter(chunks.is_empty().then_some(state_hash));
    for (entry, chunk) in chunks {
        let (input, mut way) = (&mut Decoder::of_kind(chunk, Kind::Chunk)?, Range::ALL);
        for sibling in input.list::<_, Vec<_>>(entry.depth, Decoder::hash)? {
            let (halves, side) = (way.split(), entry.path.side(way.depth));
            hashes.extend((!is_named(halves[1 - side])).then_some(sibling));
            way = halves[side];
        }
        if input.flag()? {
            let (path, id) = (Path(input.hash()?.0), input.id()?);
            hashes.extend((!named.contains(&path)).then(|| state_leaf(&path, &id)));
        }
    }
    hashes.remove(&Hash::EMPTY);
    Ok(hashes)
}

/// What `take` is given is not proven until this has returned.
fn read(
    chunk: &[u8],
    room: &RoomRef,
    (state_hash, range): (Hash, Range),
    checks_copies: bool,
    mut take: impl FnMut(Pdu),
) -> Result<(), Invalid> {
    require(chunk.len() <= MAX_BYTES, "the chunk is too large")?;
    let input = &mut Decoder::of_kind(chunk, Kind::Chunk)?;
    let proof = Proof(input.list(range.depth, Decoder::hash)?);
    let mut leaves = Vec::new();
    if input.flag()? {
        let (path, id) = (Path(input.hash()?.0), input.id()?);
        require(!range.contains(&path), "an entry comes without its event")?;
        leaves.push((path, state_leaf(&path, &id)));
    } else {
        let count = input.input.count(MAX_ENTRIES)?;
        input.expect_events(count.min(USUAL_ENTRIES as usize));
        for _ in 0..count {
            let pdu = input.event(room)?;
            let state_key = pdu.state_key().ok_or(DecodeError("an entry is no state event"))?;
            let path = state_path(pdu.event_type(), state_key);
            require(range.contains(&path), "an entry is outside the range")?;
            require(pdu.signatures().len() == 0, "an entry has a signature")?;
            if checks_copies {
                room.check_copy(&pdu)?;
            }
            leaves.push((path, state_leaf(&path, &pdu.id())));
            take(pdu);
        }
    }
    input.input.finish()?;
    require(proof.0.len() == range.depth || leaves.len() <= 1, "the proof stops above the range")?;
    Ok(proof.check(state_hash, &range.path, &leaves)?)
}
