//! What the honest servers have shown, granted and asked of the attacker.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_event::EventId;
use tokio::time::Instant;

const CANARY_PREFIX: &[u8] = b"canary-";
const CANARY_DIGITS: usize = 6;

/// Text for an honest user to say. The attacker recognises it in any answer of any format.
pub fn canary(number: usize) -> String {
    format!("canary-{number:0CANARY_DIGITS$}")
}

/// Something of the room that the attacker can get to see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Secret {
    /// The [`canary`] with this number.
    Canary(usize),
    /// An event, whole or redacted.
    Event(EventId),
}

/// That an honest server has shown something to one of the attacker's names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sighting {
    /// The attacker's name.
    pub identity: String,
    /// The honest server.
    pub server: String,
    /// What it showed.
    pub secret: Secret,
}

/// That an honest server has given a template for a join, or has taken one.
#[derive(Clone, Debug)]
pub struct Admission {
    /// Whose join it is.
    pub user: String,
    /// The honest server.
    pub server: String,
    /// When the request began.
    pub asked_at: Instant,
}

/// The attacker's own record of an attack.
#[derive(Default)]
pub struct Diary {
    /// When the last request began that each sighting came from.
    pub sightings: BTreeMap<Sighting, Instant>,
    /// Every join that was not refused.
    pub admissions: Vec<Admission>,
    /// The names that have handed over each of the attacker's events.
    pub deliveries: BTreeMap<EventId, BTreeSet<String>>,
    /// How many requests the attacker has made.
    pub requests_made: usize,
    /// How many requests each honest server has made of the attacker.
    pub requests_received: BTreeMap<String, usize>,
    /// How often each kind of move was made, and each path of delivery taken.
    pub moves: BTreeMap<String, usize>,
}

impl Diary {
    /// Notes these events, and every canary in `bytes`.
    pub(super) fn note_sightings(
        &mut self,
        identity: &str,
        server: &str,
        asked_at: Instant,
        events: impl Iterator<Item = Secret>,
        bytes: &[u8],
    ) {
        for secret in events.chain(canaries_in(bytes)) {
            let sighting = Sighting { identity: identity.into(), server: server.into(), secret };
            let latest = self.sightings.entry(sighting).or_insert(asked_at);
            *latest = asked_at.max(*latest);
        }
    }

    pub(super) fn note_deliveries(
        &mut self,
        identity: &str,
        events: impl IntoIterator<Item = EventId>,
    ) {
        for event in events {
            self.deliveries.entry(event).or_default().insert(identity.into());
        }
    }

    pub(super) fn count(&mut self, kind: impl std::fmt::Debug) {
        *self.moves.entry(format!("{kind:?}")).or_default() += 1;
    }
}

fn canaries_in(bytes: &[u8]) -> impl Iterator<Item = Secret> {
    bytes.windows(CANARY_PREFIX.len() + CANARY_DIGITS).filter_map(|window| {
        let digits = str::from_utf8(window.strip_prefix(CANARY_PREFIX)?).ok()?;
        digits.parse().ok().map(Secret::Canary)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn canaries_are_found_amid_any_bytes() {
        let bytes = [b"\xff\0canary-", canary(7).as_bytes(), b"9", canary(81).as_bytes()].concat();
        assert_eq!(Vec::from_iter(canaries_in(&bytes)), [Secret::Canary(7), Secret::Canary(81)]);
    }
}
