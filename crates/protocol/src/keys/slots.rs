//! Who may have a key fetched when too many fetches are under way.

use std::collections::{BTreeMap, VecDeque};

/// The key fetches that are under way, by the address that caused each.
///
/// Anybody can cause a fetch that hangs, by naming a server that never answers. So a new fetch is
/// never refused. It displaces the oldest fetch of the address that has the most.
#[derive(Debug)]
pub struct FetchSlots<Address, Fetch> {
    by_address: BTreeMap<Address, VecDeque<Fetch>>,
    free: usize,
}

impl<Address: Ord, Fetch: PartialEq> FetchSlots<Address, Fetch> {
    /// Room for this many fetches at once.
    pub fn new(slots: usize) -> Self {
        Self { by_address: BTreeMap::new(), free: slots }
    }

    /// Gives a fetch a slot, and returns the fetch that has to be given up for it, if any.
    pub fn take(&mut self, address: Address, fetch: Fetch) -> Option<Fetch> {
        let mut displaced = None;
        if let Some(free) = self.free.checked_sub(1) {
            self.free = free;
        } else {
            let greediest = self.by_address.values_mut().max_by_key(|fetches| fetches.len());
            displaced = greediest.and_then(VecDeque::pop_front);
            self.by_address.retain(|_, fetches| !fetches.is_empty());
        }
        self.by_address.entry(address).or_default().push_back(fetch);
        displaced
    }

    /// Frees the slot of a fetch that has ended, unless it was displaced.
    pub fn release(&mut self, address: &Address, fetch: &Fetch) {
        let Some(fetches) = self.by_address.get_mut(address) else { return };
        if let Some(index) = fetches.iter().position(|held| held == fetch) {
            fetches.remove(index);
            self.free += 1;
        }
        if fetches.is_empty() {
            self.by_address.remove(address);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_displaces_only_its_own_fetches() {
        let mut slots = FetchSlots::new(4);
        assert!((0..4).all(|fetch| slots.take("flood", fetch).is_none()));
        assert_eq!(slots.take("honest", 1000), Some(0));
        assert!((4..100).all(|fetch| slots.take("flood", fetch) == Some(fetch - 3)));
        slots.release(&"flood", &0);
        slots.release(&"honest", &1000);
        assert_eq!([100, 101].map(|fetch| slots.take("flood", fetch)), [None, Some(97)]);
    }
}
