//! What servers sign.

use roomstate_event::codec::{DecodeError, Reader, Write};
use roomstate_event::{EventId, Keys, SignatureError, SigningKey, VerifyingKey};
use roomstate_resolve::{Link, RULE_SET, Record, Roots};
use roomstate_trie::Hash;

use crate::finding::MAX_HEADS;
use crate::invalid::require;
use crate::wire::{Decoder, Encoder};
use crate::{At, Invalid, Kind};

/// Something that a server has computed about a room. It is true or false for ever.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    /// The room's create event.
    pub create: EventId,
    /// What is said.
    pub claim: Claim,
}

/// The two things that can be said.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Claim {
    /// This event has this seal.
    Seal(Link),
    /// These events have these seals, and the states after them resolve to these roots.
    Resolution {
        /// In the order of their IDs.
        parents: Vec<Link>,
        /// The resolved state.
        roots: Roots,
    },
}

/// A statement with one server's signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signed {
    /// The statement.
    pub statement: Statement,
    /// The signature.
    pub signature: StatementSignature,
}

/// A server's answer in a dispute: its signed seal for an event, and what that is the hash of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Testimony {
    /// The room's create event.
    pub create: EventId,
    /// The record.
    pub record: Record,
    /// The signature on the statement of its seal.
    pub signature: StatementSignature,
}

/// How fresh a witness found the events that it was asked about, in milliseconds since 1970 by its
/// own clock. Each time is the present if those events lack nothing, and zero if it does not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Freshness {
    /// When it received the oldest ancestor of its own parents that those events lack. It is earlier
    /// if they have long lacked a forward extremity that it cannot merge.
    pub complete_until_ms: u64,
    /// Like `complete_until_ms`, for bans, kicks, ACLs, join rules and power levels, whether merged
    /// or not.
    pub restrictions_until_ms: u64,
}

/// A server's signature on a statement, which also covers that server's own times.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementSignature {
    /// The signer.
    pub server: String,
    /// Which of its keys.
    pub key_id: String,
    /// Ed25519.
    pub bytes: [u8; 64],
    /// How fresh the signer found the statement's events.
    pub freshness: Freshness,
}

/// A server's signature on a certificate or an origin note.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signature {
    /// The signer.
    pub server: String,
    /// Which of its keys.
    pub key_id: String,
    /// Ed25519.
    pub bytes: [u8; 64],
}

/// What a signature is for, so that it can serve for nothing else.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Statement,
    Certificate,
    OriginNote,
    // Earlier versions have signed with purpose 3.
    Attestation = 4,
    Marks,
    Batch,
}

impl Statement {
    /// Signs it, and says nothing of how fresh its events are.
    pub fn sign(self, key: &SigningKey) -> Signed {
        self.sign_with(Freshness::UNKNOWN, key)
    }

    /// Signs it. A server must sign only what it computed itself, from the create event on.
    pub fn sign_with(self, freshness: Freshness, key: &SigningKey) -> Signed {
        let signature = Signature::new(key, Purpose::Statement, self.digest(freshness));
        Signed { signature: StatementSignature::new(signature, freshness), statement: self }
    }

    /// Checks one signature on it.
    pub fn check(&self, signature: &StatementSignature, keys: &Keys) -> Result<(), SignatureError> {
        signature.bare().check(keys, Purpose::Statement, self.digest(signature.freshness))
    }

    /// The key under which a signature on it holds. A server may publish further keys under the same
    /// ID, and those may be anybody's.
    pub fn signer(&self, signature: &StatementSignature, keys: &Keys) -> Option<VerifyingKey> {
        signature.bare().signer(keys, Purpose::Statement, self.digest(signature.freshness)).ok()
    }

    fn digest(&self, freshness: Freshness) -> Hash {
        let mut out = Encoder::after(Vec::new());
        self.write(&mut out);
        freshness.write(&mut out.out);
        Hash::of(&[&out.out])
    }

    pub(crate) fn write(&self, out: &mut Encoder) {
        out.hash(self.create.as_bytes());
        self.claim.write(out);
    }
}

impl Claim {
    /// The seals that it asserts.
    pub fn links(&self) -> &[Link] {
        match self {
            Self::Seal(link) => std::slice::from_ref(link),
            Self::Resolution { parents, .. } => parents,
        }
    }

    /// The place in the history that it is about.
    pub fn at(&self) -> At {
        match self {
            Self::Seal(link) => At::Event(link.id),
            Self::Resolution { parents, .. } => At::heads(parents.iter().map(|parent| parent.id)),
        }
    }

    pub(crate) fn write(&self, out: &mut Encoder) {
        out.out.push(matches!(self, Self::Resolution { .. }).into());
        match self {
            Self::Seal(link) => out.link(link),
            Self::Resolution { parents, roots } => {
                out.list(parents, Encoder::link);
                out.roots(roots);
            }
        }
    }

    pub(crate) fn read(input: &mut Decoder) -> Result<Self, DecodeError> {
        if !input.flag()? {
            return Ok(Self::Seal(input.link()?));
        }
        let parents: Vec<Link> = input.list(MAX_HEADS, Decoder::link)?;
        require(
            !parents.is_empty() && parents.is_sorted_by(|a, b| a.id < b.id),
            "the parents are not in order",
        )?;
        Ok(Self::Resolution { parents, roots: input.roots()? })
    }
}

impl Signed {
    /// Checks the signature.
    pub fn check(&self, keys: &Keys) -> Result<(), SignatureError> {
        self.statement.check(&self.signature, keys)
    }

    /// Its encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Encoder::after(Kind::Statement.prefix());
        self.statement.write(&mut out);
        self.signature.write(&mut out.out);
        out.out
    }

    /// Decodes one, without checking its signature.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        let input = &mut Decoder::of_kind(bytes, Kind::Statement)?;
        let statement = Statement { create: input.id()?, claim: Claim::read(input)? };
        Ok(Self { statement, signature: StatementSignature::read_last(&mut input.input)? })
    }
}

impl Testimony {
    /// Signs the seal of `record`.
    pub fn new(create: EventId, record: Record, key: &SigningKey) -> Self {
        let signature = Statement { create, claim: Claim::Seal(record.link()) }.sign(key).signature;
        Self { create, record, signature }
    }

    /// The signed seal alone.
    pub fn signed(&self) -> Signed {
        let statement = Statement { create: self.create, claim: Claim::Seal(self.record.link()) };
        Signed { statement, signature: self.signature.clone() }
    }

    /// Its encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Encoder::after(Kind::Testimony.prefix());
        out.hash(self.create.as_bytes());
        out.record(&self.record);
        self.signature.write(&mut out.out);
        out.out
    }

    /// Decodes one, without checking its signature.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        let input = &mut Decoder::of_kind(bytes, Kind::Testimony)?;
        Ok(Self {
            create: input.id()?,
            record: input.record()?,
            signature: StatementSignature::read_last(&mut input.input)?,
        })
    }
}

impl Freshness {
    /// What a signer says who does not know how fresh the events are.
    pub const UNKNOWN: Self = Self { complete_until_ms: 0, restrictions_until_ms: 0 };

    pub(crate) fn write(self, out: &mut Vec<u8>) {
        out.put_varint(self.complete_until_ms);
        out.put_varint(self.restrictions_until_ms);
    }
}

impl StatementSignature {
    pub(crate) fn new(
        Signature { server, key_id, bytes }: Signature,
        freshness: Freshness,
    ) -> Self {
        Self { server, key_id, bytes, freshness }
    }

    pub(crate) fn bare(&self) -> Signature {
        Signature { server: self.server.clone(), key_id: self.key_id.clone(), bytes: self.bytes }
    }

    /// Appends its encoding: the two times, and then the signature.
    pub fn write(&self, out: &mut Vec<u8>) {
        self.freshness.write(out);
        self.bare().write(out);
    }

    /// Decodes one, without checking it.
    pub fn read(input: &mut Reader) -> Result<Self, DecodeError> {
        let (complete_until_ms, restrictions_until_ms) = (input.varint()?, input.varint()?);
        let freshness = Freshness { complete_until_ms, restrictions_until_ms };
        Ok(Self::new(Signature::read(input)?, freshness))
    }

    pub(crate) fn read_last(input: &mut Reader) -> Result<Self, DecodeError> {
        let signature = Self::read(input)?;
        input.finish().map(|()| signature)
    }
}

impl Signature {
    /// A lead's signature on a batch of shared rounds, in the room that `create` began.
    pub fn of_batch(create: EventId, batch: Hash, key: &SigningKey) -> Self {
        Self::new(key, Purpose::Batch, Hash::of(&[create.as_bytes(), &batch.0]))
    }

    /// Whether it is such a signature.
    pub fn covers_batch(&self, create: EventId, batch: Hash, keys: &Keys) -> bool {
        self.check(keys, Purpose::Batch, Hash::of(&[create.as_bytes(), &batch.0])).is_ok()
    }

    pub(crate) fn new(key: &SigningKey, purpose: Purpose, digest: Hash) -> Self {
        let (server, key_id) = (key.server(), key.key_id());
        Self {
            server: server.into(),
            key_id: key_id.into(),
            bytes: key.sign(&message(purpose, server, key_id, digest)),
        }
    }

    pub(crate) fn check(
        &self,
        keys: &Keys,
        purpose: Purpose,
        digest: Hash,
    ) -> Result<(), SignatureError> {
        self.signer(keys, purpose, digest).map(drop)
    }

    /// The key under which it holds.
    pub(crate) fn signer(
        &self,
        keys: &Keys,
        purpose: Purpose,
        digest: Hash,
    ) -> Result<VerifyingKey, SignatureError> {
        let signature = roomstate_event::Signature::new(&self.server, &self.key_id, &self.bytes);
        keys.signer(signature, &message(purpose, &self.server, &self.key_id, digest)).copied()
    }

    /// Appends its encoding.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_str(&self.server);
        out.put_str(&self.key_id);
        out.extend_from_slice(&self.bytes);
    }

    pub(crate) fn read(input: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { server: input.str()?.into(), key_id: input.str()?.into(), bytes: input.array()? })
    }

    /// Reads a signature after which nothing may follow.
    pub fn read_last(input: &mut Reader) -> Result<Self, DecodeError> {
        let signature = Self::read(input)?;
        input.finish().map(|()| signature)
    }
}

/// The bytes that are signed. They cannot be taken for the JSON that Matrix signs with the same
/// key. They name the signer, so that a server which publishes another's key as its own cannot pass
/// off that one's signatures.
fn message(purpose: Purpose, server: &str, key_id: &str, digest: Hash) -> Vec<u8> {
    let mut message = b"roomstate\0".to_vec();
    // An origin note says who sent what, which holds under any rules.
    message
        .extend([purpose as u8, if matches!(purpose, Purpose::OriginNote) { 0 } else { RULE_SET }]);
    message.put_str(server);
    message.put_str(key_id);
    message.extend_from_slice(&digest.0);
    message
}
