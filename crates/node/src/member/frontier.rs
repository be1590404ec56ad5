//! How far a client has scrolled back through a member's room, which has no order of its own.

use std::collections::BTreeSet;

use roomstate_event::{EventId, Pdu};
use roomstate_protocol::feed::wire::MAX_PAGE_STARTS;

/// The second half of a given event's entry. Earlier versions have any other event's seal there.
const GIVEN: [u8; 32] = roomstate_certificate::Hash::EMPTY.0;
const OPEN: [u8; 32] = [u8::MAX; 32];

/// Where scrolling back goes on.
///
/// ```text
/// frontier = (event_id  GIVEN | anything else[32])…
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frontier {
    /// These events and their ancestors are yet to come.
    open: BTreeSet<EventId>,
    /// Ancestors of those that the client has been given already.
    given: BTreeSet<EventId>,
}

impl Frontier {
    /// The newest events that are yet to come. There are none at the room's start.
    pub fn tips(&self) -> Vec<EventId> {
        self.open.iter().copied().collect()
    }

    /// Goes on from only some of its [tips](Self::tips).
    pub fn narrow_to(&mut self, tips: Vec<EventId>) {
        self.open = tips.into_iter().collect();
    }

    /// How many events it names.
    pub(crate) fn size(&self) -> usize {
        if self.open.is_empty() { 0 } else { self.open.len() + self.given.len() }
    }

    /// The events at which the next page begins.
    pub(super) fn starts(&self) -> Vec<EventId> {
        self.open.iter().take(MAX_PAGE_STARTS).copied().collect()
    }

    /// Passes a page in which each event comes before its parents, and takes out of it what the client has had.
    pub(super) fn pass<T>(&mut self, page: &mut Vec<T>, pdu_of: impl Fn(&T) -> &Pdu) {
        // A page begins at only so many events, and may pass ancestors of the others.
        let may_come_again = self.open.len() > MAX_PAGE_STARTS;
        page.retain(|event| {
            let id = pdu_of(event).id();
            self.open.remove(&id);
            self.open.extend(pdu_of(event).prev_events());
            if may_come_again { self.given.insert(id) } else { !self.given.remove(&id) }
        });
    }

    /// Its encoding.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let open = self.open.iter().map(|id| [*id.as_bytes(), OPEN]);
        open.chain(self.given.iter().map(|id| [*id.as_bytes(), GIVEN]))
            .flatten()
            .flatten()
            .collect()
    }

    /// Decodes one.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (hashes, []) = bytes.as_chunks::<32>() else { return None };
        let (pairs, []) = hashes.as_chunks::<2>() else { return None };
        let mut frontier = Self::default();
        for &[id, kind] in pairs {
            let set = if kind == GIVEN { &mut frontier.given } else { &mut frontier.open };
            set.insert(EventId::from_bytes(id));
        }
        Some(frontier)
    }
}

impl FromIterator<EventId> for Frontier {
    fn from_iter<I: IntoIterator<Item = EventId>>(tips: I) -> Self {
        Self { open: tips.into_iter().collect(), given: BTreeSet::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_seals_in_an_earlier_versions_token_are_ignored() {
        let [tip, had] = [1, 2].map(|it| EventId::from_bytes([it; 32]));
        let earlier = [[1; 32], [7; 32], [2; 32], GIVEN].concat();
        let frontier = Frontier::from_bytes(&earlier).unwrap();
        assert_eq!(frontier, Frontier { open: [tip].into(), given: [had].into() });
        assert_eq!(Frontier::from_bytes(&frontier.to_bytes()), Some(frontier));
        assert_eq!(Frontier::from_bytes(&earlier[..96]), None);
    }
}
