//! What a witness signs about a room that it has followed across a gap.
//!
//! Its state there rests on other servers' word, so it has no seals to sign, and nothing can prove it
//! wrong. An attestation names those *sources*, and counts only for a verifier that names them all too.
//! It is signed for a purpose of its own, so it can stand in no certificate and in no fraud proof.
//!
//! ```text
//! attestation = prefix  create  list(head)  state_hash  members  varint(entries)  list(source)  signature
//! ```

use std::collections::BTreeSet;

use roomstate_event::codec::Write;
use roomstate_event::{EventId, Keys, ServerName, SigningKey};
use roomstate_resolve::Trust;
use roomstate_trie::Hash;

use crate::invalid::require;
use crate::statement::Purpose;
use crate::wire::{Decoder, Encoder};
use crate::{At, Freshness, Invalid, Kind, MAX_HEADS, Signature, StatementSignature};

/// The state after some events, if some servers have told the truth about a room's gaps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attestation {
    /// The room's create event.
    pub create: EventId,
    /// The events, in the order of their IDs.
    pub heads: Vec<EventId>,
    /// The hash of the state that they resolve to.
    pub state_hash: Hash,
    /// The hash of that state's members, as in a [`JoinProof`](crate::JoinProof).
    pub members: Hash,
    /// How many entries that state has.
    pub entries: u64,
    /// The servers whose word it rests on. There is at least one.
    pub sources: BTreeSet<ServerName>,
}

/// An attestation with one server's signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedAttestation {
    /// What is said.
    pub attestation: Attestation,
    /// The signature, and how fresh the signer found the heads.
    pub signature: StatementSignature,
}

impl Attestation {
    /// Signs it. A server must not attest what rests on its own operator's word.
    pub fn sign(self, freshness: Freshness, key: &SigningKey) -> SignedAttestation {
        let signature = Signature::new(key, Purpose::Attestation, self.digest(freshness));
        let signature = StatementSignature::new(signature, freshness);
        SignedAttestation { attestation: self, signature }
    }

    fn digest(&self, freshness: Freshness) -> Hash {
        let mut out = self.to_bytes();
        freshness.write(&mut out);
        Hash::of(&[&out])
    }

    fn to_bytes(&self) -> Vec<u8> {
        let mut out = Encoder::after(Kind::Attestation.prefix());
        out.hash(self.create.as_bytes());
        out.ids(&self.heads);
        out.hash(&self.state_hash.0);
        out.hash(&self.members.0);
        out.out.put_varint(self.entries);
        out.list(&self.sources, |out, source| out.out.put_str(source));
        out.out
    }
}

impl SignedAttestation {
    /// What is said, if `witness` has signed it about `heads`, and all its sources are among the
    /// verifier's own `sources`. A newcomer believes it once enough witnesses give the same hashes.
    pub fn check(
        &self,
        heads: &At,
        witness: &str,
        keys: &Keys,
        sources: &[ServerName],
    ) -> Result<&Attestation, Invalid> {
        let Self { attestation, signature } = self;
        require(signature.server == witness, "another server has signed it")?;
        let digest = attestation.digest(signature.freshness);
        signature.bare().check(keys, Purpose::Attestation, digest)?;
        if !matches!(heads, At::Heads(heads) if *heads == attestation.heads) {
            return Err(Invalid::OtherEvent);
        }
        // Otherwise a liar could escape its fraud proof before a verifier that names no source.
        require(!attestation.sources.is_empty(), "an attestation names no source")?;
        match attestation.sources.iter().find(|it| !sources.contains(it)) {
            Some(unnamed) => Err(Invalid::UnnamedSource(unnamed.to_string())),
            None => Ok(attestation),
        }
    }

    /// Its encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = self.attestation.to_bytes();
        self.signature.write(&mut out);
        out
    }

    /// Decodes one, without checking it.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        let input = &mut Decoder::of_kind(bytes, Kind::Attestation)?;
        let (create, heads) = (input.id()?, input.list(MAX_HEADS, Decoder::id)?);
        let (state_hash, members, entries) = (input.hash()?, input.hash()?, input.input.varint()?);
        let sources: Vec<ServerName> =
            input.list(Trust::MAX_SOURCES as usize, |it| Ok(it.input.str()?.into()))?;
        require(sources.is_sorted_by(|a, b| a < b), "the sources are not in order")?;
        let sources = sources.into_iter().collect();
        Ok(Self {
            attestation: Attestation { create, heads, state_hash, members, entries, sources },
            signature: StatementSignature::read_last(&mut input.input)?,
        })
    }
}
