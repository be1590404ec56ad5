//! What all the formats share: their first bytes, and a table that lets each hash appear once.

mod room;

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};
use roomstate_event::codec::{DecodeError, Reader, Write};
use roomstate_event::{EventId, MAX_AUTH_EVENTS, MAX_PREV_EVENTS, Pdu};
use roomstate_resolve::{Link, RULE_SET, Record, Roots};
use roomstate_trie::Hash;

pub use self::room::RoomRef;
use crate::Invalid;
use crate::invalid::require;

/// `RSC`, and the version of the format.
const MAGIC: [u8; 4] = *b"RSC\x01";
/// Room versions before 11 allow 255 characters of any width.
const MAX_NAME_BYTES: usize = 4 * 255;
/// About how many new hashes an event brings if it is far from the others: its own, and those that
/// it cites.
const HASHES_PER_EVENT: usize = 4;
/// An item of a list is held this many times over, by vectors that grow and by hash maps.
const COPIES: usize = 3;
/// What a hash takes in the table.
const TABLE_BYTES: usize = 64;
/// What a byte of a packed event can come to, once the rules have read it too.
const UNPACKED_BYTES_PER_BYTE: usize = 8;

/// What some bytes are. It is their sixth, after the magic and the rule set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A certificate on the `history` basis.
    History,
    /// A certificate on the `checkpoint` basis.
    Checkpoint,
    /// A certificate on the `witnesses` basis.
    Witnesses,
    /// A fraud proof.
    Fraud,
    /// Entries of a state.
    Chunk,
    /// A signed statement.
    Statement,
    /// A signed seal with its record.
    Testimony,
    /// A fraud proof against a statement that puts an event under another room's create event.
    WrongRoom,
    // Earlier versions have used kind 8.
    /// A signed state that rests on other servers' word.
    Attestation = 9,
    /// A proposed move of a member's heads.
    MarksQuestion,
    /// A witness's signed answer to that.
    Marks,
}

impl Kind {
    /// How many bytes tell the kind.
    pub const PREFIX: usize = 6;

    const ALL: [Self; 11] = [
        Self::History,
        Self::Checkpoint,
        Self::Witnesses,
        Self::Fraud,
        Self::Chunk,
        Self::Statement,
        Self::Testimony,
        Self::WrongRoom,
        Self::Attestation,
        Self::MarksQuestion,
        Self::Marks,
    ];

    /// The kind of what starts with `bytes`.
    pub fn of(bytes: &[u8]) -> Result<Self, Invalid> {
        let mut input = Reader::new(bytes);
        require(input.array()? == MAGIC, "not in version 1 of roomstate's format")?;
        match input.byte()? {
            RULE_SET => {
                let number = input.byte()?;
                let kind = Self::ALL.into_iter().find(|&it| it as u8 == number);
                Ok(kind.ok_or(DecodeError("unknown kind"))?)
            }
            other => Err(Invalid::OtherRuleSet(other)),
        }
    }

    /// Whether it is for [`check_fraud`](crate::check_fraud).
    pub fn is_fraud_proof(self) -> bool {
        matches!(self, Self::Fraud | Self::WrongRoom)
    }

    pub(crate) fn prefix(self) -> Vec<u8> {
        [&MAGIC[..], &[RULE_SET, self as u8]].concat()
    }
}

/// Writes a hash as 0 and its 32 bytes the first time, and later as how far back in the table it
/// is. The table starts with the hash of the empty trie.
pub(crate) struct Encoder {
    pub out: Vec<u8>,
    table: Table,
}

/// Reads what an [`Encoder`] wrote, and refuses a hash that is written out twice.
pub(crate) struct Decoder<'a> {
    pub input: Reader<'a>,
    table: Table,
    /// How much more memory the things that are read may take. Three bytes can stand for hundreds.
    pub memory_left: usize,
}

type Ids = smallvec::SmallVec<[EventId; 4]>;

#[derive(Default)]
struct Table {
    hashes: Vec<[u8; 32]>,
    /// Of each hash in `hashes`.
    places: HashTable<usize>,
    hasher: DefaultHashBuilder,
}

impl Table {
    fn new() -> Self {
        let mut table = Self::default();
        table.enter(&Hash::EMPTY.0);
        table
    }

    fn reserve(&mut self, more: usize) {
        self.hashes.reserve(more);
        self.places.reserve(more, |&place| self.hasher.hash_one(self.hashes[place]));
    }

    /// Returns how far back the hash was, if it was there already.
    fn enter(&mut self, hash: &[u8; 32]) -> Option<usize> {
        let Self { hashes, places, hasher } = self;
        let (len, rehash) = (hashes.len(), |&place: &usize| hasher.hash_one(hashes[place]));
        let entry = places.entry(hasher.hash_one(hash), |&place| hashes[place] == *hash, rehash);
        let place = *entry.or_insert(len).get();
        hashes.extend((place == len).then_some(hash));
        (place < len).then(|| len - place)
    }

    fn put(&mut self, out: &mut Vec<u8>, hash: &[u8; 32]) {
        let back = self.enter(hash);
        out.put_varint(back.unwrap_or(0) as u64);
        if back.is_none() {
            out.extend_from_slice(hash);
        }
    }
}

impl Encoder {
    /// Continues after `out`.
    pub fn after(out: Vec<u8>) -> Self {
        Self { out, table: Table::new() }
    }

    pub fn hash(&mut self, hash: &[u8; 32]) {
        self.table.put(&mut self.out, hash);
    }

    /// Makes room for the hashes of so many events.
    pub fn expect_events(&mut self, count: usize) {
        self.table.reserve(count * HASHES_PER_EVENT);
    }

    /// Enters a hash that the reader works out by itself.
    pub fn implied(&mut self, hash: &[u8; 32]) {
        self.table.enter(hash);
    }

    pub fn list<T>(
        &mut self,
        items: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
        mut put: impl FnMut(&mut Self, T),
    ) {
        let items = items.into_iter();
        self.out.put_varint(items.len() as u64);
        items.for_each(|item| put(self, item));
    }

    pub fn ids(&mut self, ids: &[EventId]) {
        self.list(ids, |out, id| out.hash(id.as_bytes()));
    }

    pub fn link(&mut self, link: &Link) {
        self.hash(link.id.as_bytes());
        self.hash(&link.seal.0);
    }

    pub fn roots(&mut self, roots: &Roots) {
        self.hash(&roots.state.0);
        self.hash(&roots.closure.0);
        self.out.put_varint(roots.entries);
    }

    pub fn event(&mut self, pdu: &Pdu) {
        self.ids(pdu.prev_events());
        self.ids(pdu.auth_events());
        pdu.pack_body(&mut self.out);
        self.implied(pdu.id().as_bytes());
    }

    pub fn record(&mut self, record: &Record) {
        record.write(&mut self.out, |out, hash| self.table.put(out, hash));
        self.implied(&record.seal().0);
    }
}

impl<'a> Decoder<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { input: Reader::new(bytes), table: Table::new(), memory_left: usize::MAX }
    }

    /// Starts after the prefix, which must be that of `kind`.
    pub fn of_kind(bytes: &'a [u8], kind: Kind) -> Result<Self, Invalid> {
        require(Kind::of(bytes)? == kind, "of another kind than expected")?;
        Ok(Self::new(&bytes[Kind::PREFIX..]))
    }

    pub fn hash(&mut self) -> Result<Hash, DecodeError> {
        let back = usize::try_from(self.input.varint()?).unwrap_or(usize::MAX);
        if back > 0 {
            let place = self.table.hashes.len().checked_sub(back);
            return place
                .map(|place| Hash(self.table.hashes[place]))
                .ok_or(DecodeError("a reference leads before the table"));
        }
        let hash = self.input.array()?;
        require(self.implied(&hash), "a hash is written out twice")?;
        Ok(Hash(hash))
    }

    /// Enters a hash into the table. Returns whether it is new.
    pub fn implied(&mut self, hash: &[u8; 32]) -> bool {
        self.table.enter(hash).is_none()
    }

    /// Makes room for the hashes of so many events.
    pub fn expect_events(&mut self, count: usize) {
        self.table.reserve(count * HASHES_PER_EVENT);
    }

    /// At most `max` items. Room is made only for those that have been read.
    pub fn list<T, C: FromIterator<T>>(
        &mut self,
        max: usize,
        mut read: impl FnMut(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<C, DecodeError> {
        let count = self.input.count(max)?;
        self.spend(count.saturating_mul(COPIES * size_of::<T>() + TABLE_BYTES))?;
        (0..count).map(|_| read(self)).collect()
    }

    fn spend(&mut self, bytes: usize) -> Result<(), DecodeError> {
        let left = self.memory_left.checked_sub(bytes);
        self.memory_left = left.ok_or(DecodeError("it would take too much memory"))?;
        Ok(())
    }

    pub fn flag(&mut self) -> Result<bool, DecodeError> {
        let byte = self.input.byte()?;
        require(byte <= 1, "a flag is neither 0 nor 1").map(|()| byte == 1)
    }

    pub fn number(&mut self) -> Result<u32, DecodeError> {
        self.input.varint()?.try_into().map_err(|_| DecodeError("a number is too large"))
    }

    /// A type or a state key.
    fn name(&mut self) -> Result<String, DecodeError> {
        let name = self.input.str()?;
        require(name.len() <= MAX_NAME_BYTES, "a type or state key is too long")?;
        Ok(name.into())
    }

    pub fn id(&mut self) -> Result<EventId, DecodeError> {
        Ok(EventId::from_bytes(self.hash()?.0))
    }

    pub fn link(&mut self) -> Result<Link, DecodeError> {
        Ok(Link { id: self.id()?, seal: self.hash()? })
    }

    pub fn roots(&mut self) -> Result<Roots, DecodeError> {
        Ok(Roots { state: self.hash()?, closure: self.hash()?, entries: self.input.varint()? })
    }

    pub fn event(&mut self, room: &RoomRef) -> Result<Pdu, DecodeError> {
        self.event_by(|body, prev, auth| {
            Pdu::unpack_body(body, room.version, &room.room_id, prev, auth)
        })
    }

    /// An event that we have packed ourselves, and whose ID we know.
    pub fn own_event(&mut self, room: &RoomRef, id: EventId) -> Result<Pdu, DecodeError> {
        self.event_by(|body, prev, auth| {
            Pdu::unpack_stored(body, room.version, &room.room_id, prev, auth, id)
        })
    }

    fn event_by(
        &mut self,
        unpack: impl FnOnce(&mut Reader, &[EventId], &[EventId]) -> Result<Pdu, DecodeError>,
    ) -> Result<Pdu, DecodeError> {
        let (mut prev, mut auth) = (Ids::new(), Ids::new());
        for (ids, max) in [(&mut prev, MAX_PREV_EVENTS), (&mut auth, MAX_AUTH_EVENTS)] {
            for _ in 0..self.input.count(max)? {
                ids.push(self.id()?);
            }
        }
        let unread = self.input.rest().len();
        let pdu = unpack(&mut self.input, &prev, &auth)?;
        let unpacked = (unread - self.input.rest().len()) * UNPACKED_BYTES_PER_BYTE;
        self.spend(
            (prev.len() + auth.len()) * size_of::<EventId>() + pdu.room_id().len() + unpacked,
        )?;
        self.implied(pdu.id().as_bytes());
        Ok(pdu)
    }

    /// The inverse of [`Record::write`].
    pub fn record(&mut self) -> Result<Record, DecodeError> {
        let record = Record {
            id: self.id()?,
            accepted: self.flag()?,
            before: self.roots()?,
            key: match self.flag()? {
                true => Some((self.name()?, self.name()?)),
                false => None,
            },
            height: self.number()?,
            depth: self.number()?,
            power_levels: self.flag()?.then(|| self.link()).transpose()?,
            skip: self.flag()?.then(|| self.link()).transpose()?,
            prev: self.list(MAX_PREV_EVENTS, Self::link)?,
            auth: self.list(MAX_AUTH_EVENTS + 1, Self::link)?,
        };
        self.implied(&record.seal().0);
        Ok(record)
    }
}
