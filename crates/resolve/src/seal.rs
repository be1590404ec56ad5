//! Seals: one hash over an event and the whole computation below it.

use roomstate_event::EventId;
use roomstate_event::codec::Write;
use roomstate_trie::Hash;
use smallvec::SmallVec;

use crate::{Edges, Event, Outcome, Roots};

/// The version of the rules, the resolution and the hashing. Whatever changes a seal must raise it:
/// seals of different versions are never compared.
pub const RULE_SET: u8 = 1;

/// An event and its seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link {
    /// The event.
    pub id: EventId,
    /// Its seal.
    pub seal: Hash,
}

/// What a seal is the hash of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// The event.
    pub id: EventId,
    /// Whether an event is accepted.
    pub accepted: bool,
    /// The state before it.
    pub before: Roots,
    /// An event's type and state key, if it is a state event.
    pub key: Option<(String, String)>,
    /// [`Facts::height`](crate::Facts::height).
    pub height: u32,
    /// [`Facts::depth`](crate::Facts::depth).
    pub depth: u32,
    /// [`Facts::power_levels`](crate::Facts::power_levels).
    pub power_levels: Option<Link>,
    /// [`Facts::skip`](crate::Facts::skip).
    pub skip: Option<Link>,
    /// Its `prev_events`.
    pub prev: SmallVec<[Link; 2]>,
    /// Its `auth_events`, the implied one included.
    pub auth: SmallVec<[Link; 4]>,
}

impl Record {
    /// The record of a step. `link` gives the ID and seal of each ancestor that it names.
    pub fn of<E>(
        id: EventId,
        key: Option<(&str, &str)>,
        edges: &Edges,
        outcome: &Outcome<Roots>,
        mut link: impl FnMut(Event) -> Result<Link, E>,
    ) -> Result<Self, E> {
        Ok(Self {
            id,
            accepted: outcome.verdict.is_ok(),
            before: outcome.before,
            key: key.map(|(event_type, state_key)| (event_type.into(), state_key.into())),
            height: outcome.facts.height,
            depth: outcome.facts.depth,
            power_levels: outcome.facts.power_levels.map(&mut link).transpose()?,
            skip: outcome.facts.skip.map(&mut link).transpose()?,
            prev: edges.prev.iter().map(|&event| link(event)).collect::<Result<_, _>>()?,
            auth: edges.auth.iter().map(|&event| link(event)).collect::<Result<_, _>>()?,
        })
    }

    /// The seal: the hash of `0x02 ‖ RULE_SET ‖` the record, with every hash written out.
    pub fn seal(&self) -> Hash {
        let mut bytes = Vec::with_capacity(768);
        bytes.extend([2, RULE_SET]);
        self.write(&mut bytes, |out, hash| out.extend_from_slice(hash));
        Hash::of(&[&bytes])
    }

    /// The event with its seal.
    pub fn link(&self) -> Link {
        Link { id: self.id, seal: self.seal() }
    }

    /// Every ancestor that the record names.
    pub fn links(&self) -> impl Iterator<Item = Link> {
        self.prev.iter().chain(&self.auth).chain(&self.power_levels).chain(&self.skip).copied()
    }

    /// Writes the fields in order. An optional field is a list of none or one, and a list is its
    /// length and its items. IDs and hashes go through `put`.
    pub fn write(&self, out: &mut Vec<u8>, mut put: impl FnMut(&mut Vec<u8>, &[u8; 32])) {
        put(out, self.id.as_bytes());
        out.push(self.accepted.into());
        put(out, &self.before.state.0);
        put(out, &self.before.closure.0);
        out.put_varint(self.before.entries);
        out.push(self.key.is_some().into());
        if let Some((event_type, state_key)) = &self.key {
            out.put_str(event_type);
            out.put_str(state_key);
        }
        out.put_varint(self.height.into());
        out.put_varint(self.depth.into());
        for links in [self.power_levels.as_slice(), self.skip.as_slice(), &self.prev, &self.auth] {
            out.put_varint(links.len() as u64);
            for link in links {
                put(out, link.id.as_bytes());
                put(out, &link.seal.0);
            }
        }
    }
}
