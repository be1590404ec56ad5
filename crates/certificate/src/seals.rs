//! One signature on the seals of many events.
//!
//! A statement about heads makes a witness resolve them. This one makes it compute nothing, so it
//! serves for the forward extremities that nobody has merged yet. A witness signs those that it
//! holds, and does not wait for the others.

use std::collections::BTreeSet;

use roomstate_event::codec::{DecodeError, Reader, Write};
use roomstate_event::{EventId, Keys, SignatureError, SigningKey, VerifyingKey};
use roomstate_trie::Hash;

use crate::statement::Purpose;
use crate::{Link, Policy, Signature};

/// The most events that one list has.
pub const MAX_SEALS: usize = 512;

/// Some events of a room, with their seals.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seals {
    /// The room's create event.
    pub create: EventId,
    /// The events, in the order in which they were asked about.
    pub links: Vec<Link>,
}

/// A witness's signature on those of some [`Seals`] that it has computed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SealsSignature {
    /// One bit for each event, which is set if the signature covers it.
    covered: Vec<u8>,
    /// The signature.
    pub signature: Signature,
}

impl Seals {
    /// Checks one signature.
    pub fn check(&self, signed: &SealsSignature, keys: &Keys) -> Result<(), SignatureError> {
        self.signer(signed, keys).map(drop)
    }

    fn signer(&self, signed: &SealsSignature, keys: &Keys) -> Result<VerifyingKey, SignatureError> {
        let digest = digest(self.create, self.covered_by(1, &[signed]).iter());
        signed.signature.signer(keys, Purpose::Seals, digest)
    }

    /// The links that at least `threshold` of these signatures claim to cover.
    pub fn covered_by(&self, threshold: usize, signatures: &[&SealsSignature]) -> Vec<Link> {
        let count = |index| signatures.iter().filter(|signed| signed.covers(index)).count();
        let covered = self.links.iter().enumerate().filter(|(index, _)| count(*index) >= threshold);
        covered.map(|(_, link)| *link).collect()
    }

    /// The links that enough of the policy's witnesses have signed. Those for which `is_excluded`
    /// holds do not count, such as the sender and anybody who is convicted.
    pub fn vouched(
        &self,
        signatures: &[SealsSignature],
        (policy, keys): (&Policy, &Keys),
        is_excluded: impl Fn(&str) -> bool,
    ) -> Vec<Link> {
        // Names that share a key are one witness, as in a certificate.
        let (mut signers, mut used_keys) = (BTreeSet::new(), BTreeSet::new());
        let counts = |signed: &&SealsSignature| {
            let server = signed.signature.server.as_str();
            policy.witnesses().contains(server)
                && !is_excluded(server)
                && signers.insert(server.to_owned())
                && self.signer(signed, keys).is_ok_and(|key| used_keys.insert(*key.as_bytes()))
        };
        self.covered_by(policy.threshold(), &Vec::from_iter(signatures.iter().filter(counts)))
    }

    /// Appends its encoding.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.create.as_bytes());
        out.put_varint(self.links.len() as u64);
        out.extend(self.links.iter().flat_map(bytes_of));
    }

    /// Decodes one.
    pub fn read(input: &mut Reader) -> Result<Self, DecodeError> {
        let (create, mut links) = (EventId::from_bytes(input.array()?), Vec::new());
        for _ in 0..input.count(MAX_SEALS)? {
            links
                .push(Link { id: EventId::from_bytes(input.array()?), seal: Hash(input.array()?) });
        }
        Ok(Self { create, links })
    }
}

impl SealsSignature {
    /// Signs the links that are there. Each stands in the place of the event that was asked about.
    pub fn new(create: EventId, links: &[Option<Link>], key: &SigningKey) -> Self {
        let bits = |eight: &[Option<Link>]| {
            eight.iter().rev().fold(0, |byte, link| byte << 1 | u8::from(link.is_some()))
        };
        let signature = Signature::new(key, Purpose::Seals, digest(create, links.iter().flatten()));
        Self { covered: links.chunks(8).map(bits).collect(), signature }
    }

    /// Appends its encoding.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_bytes(&self.covered);
        self.signature.write(out);
    }

    /// Decodes one, without checking it.
    pub fn read(input: &mut Reader) -> Result<Self, DecodeError> {
        let covered = Some(input.bytes()?).filter(|bits| bits.len() <= MAX_SEALS / 8);
        let covered = covered.ok_or(DecodeError("a signature covers too many seals"))?.into();
        Ok(Self { covered, signature: Signature::read(input)? })
    }

    fn covers(&self, index: usize) -> bool {
        self.covered.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }
}

fn bytes_of(link: &Link) -> impl Iterator<Item = u8> {
    link.id.as_bytes().iter().chain(&link.seal.0).copied()
}

fn digest<'a>(create: EventId, links: impl Iterator<Item = &'a Link>) -> Hash {
    Hash::of(&[create.as_bytes(), &Vec::from_iter(links.flat_map(bytes_of))])
}

#[cfg(test)]
mod tests {
    use super::*;

    const WITNESSES: [&str; 3] = ["a", "b", "c"];

    fn key(server: &str) -> SigningKey {
        SigningKey::from_seed(server, "ed25519:1", [server.as_bytes()[0]; 32])
    }

    fn seals() -> Seals {
        let link = |byte| Link { id: EventId::from_bytes([byte; 32]), seal: Hash([!byte; 32]) };
        Seals { create: EventId::from_bytes([99; 32]), links: (0..10).map(link).collect() }
    }

    /// The signature of a server that holds the events in this range.
    fn signed(server: &str, held: std::ops::Range<usize>) -> SealsSignature {
        let Seals { create, links } = seals();
        let links = links.into_iter().enumerate().map(|(at, it)| held.contains(&at).then_some(it));
        SealsSignature::new(create, &Vec::from_iter(links), &key(server))
    }

    /// What two of the three witnesses vouch for, if `c` is the sender.
    fn vouched(seals: &Seals, signatures: &[SealsSignature]) -> Vec<Link> {
        let mut keys = Keys::default();
        for key in ["a", "b", "c", "stranger"].map(key) {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        let policy = Policy::new(WITNESSES.map(Into::into), 2).unwrap();
        seals.vouched(signatures, (&policy, &keys), |server| server == "c")
    }

    #[test]
    fn a_seal_counts_once_enough_distinct_witnesses_cover_it() {
        let all = seals();
        assert_eq!(vouched(&all, &[signed("a", 0..9), signed("b", 3..10)]), all.links[3..9]);
        for second in ["a", "c", "stranger"] {
            assert_eq!(vouched(&all, &[signed("a", 0..10), signed(second, 0..10)]), []);
        }
    }

    #[test]
    fn two_names_with_one_key_are_one_witness() {
        let (all, mut keys) = (seals(), Keys::default());
        let signatures = ["a", "b"].map(|server| {
            let key = SigningKey::from_seed(server, "a", [1; 32]);
            keys.insert(server, key.key_id(), key.verifying_key());
            SealsSignature::new(all.create, &[Some(all.links[0])], &key)
        });
        let policy = Policy::new(WITNESSES.map(Into::into), 2).unwrap();
        assert_eq!(all.vouched(&signatures, (&policy, &keys), |_| false), []);
    }

    #[test]
    fn no_changed_bit_makes_another_seal_count() {
        let (all, mut bytes) = (seals(), Vec::new());
        all.write(&mut bytes);
        [signed("a", 0..9), signed("b", 3..10)].iter().for_each(|it| it.write(&mut bytes));
        let count = |bytes: &[u8]| {
            let input = &mut Reader::new(bytes);
            let seals = Seals::read(input)?;
            let links =
                vouched(&seals, &[SealsSignature::read(input)?, SealsSignature::read(input)?]);
            assert!(
                links.is_empty() || (seals.create, &links[..]) == (all.create, &all.links[3..9])
            );
            Ok::<_, DecodeError>(links.len())
        };
        assert_eq!(count(&bytes).unwrap(), 6);
        for bit in 0..8 * bytes.len() {
            let mut changed = bytes.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            let _ = count(&changed);
        }
    }
}
