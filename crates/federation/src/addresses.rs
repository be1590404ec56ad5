//! How many connections each address holds, so that one machine cannot take every place.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use parking_lot::Mutex;
use roomstate_protocol::admission::Sender;

use crate::client::is_public;

/// The IPv4 address or IPv6 /64 that answers for a request. The listener puts it among the request's
/// extensions. It is `None` behind a proxy that does not name its client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientAddress(pub Option<IpAddr>);

impl ClientAddress {
    /// The server of this name, as a sender at this address.
    pub fn sender(self, name: &str) -> Sender {
        Sender { name: name.into(), address: self.0 }
    }
}

#[derive(Clone)]
pub(crate) struct Addresses {
    limit: usize,
    open: Arc<Mutex<HashMap<IpAddr, usize>>>,
}

/// One connection's part of its address's limit.
pub(crate) struct Share(Addresses, Option<IpAddr>);

impl Addresses {
    /// A `limit` of 0 is none.
    pub fn new(limit: usize) -> Self {
        Self { limit, open: Arc::default() }
    }

    /// `None` if the address has too many. A private one may be a proxy's, and has no limit.
    pub fn admit(&self, address: IpAddr) -> Option<Share> {
        let address = address.to_canonical();
        if self.limit == 0 || !is_public(address) {
            return Some(Share(self.clone(), None));
        }
        let owner = match address {
            // One machine has a whole /64.
            IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits() >> 64 << 64).into(),
            IpAddr::V4(_) => address,
        };
        let mut open = self.open.lock();
        let count = open.entry(owner).or_default();
        (*count < self.limit).then(|| {
            *count += 1;
            Share(self.clone(), Some(owner))
        })
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let Some(owner) = self.1 else { return };
        let mut open = self.0.open.lock();
        let count = open.entry(owner).or_insert(1);
        *count -= 1;
        if *count == 0 {
            open.remove(&owner);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_machine_gets_its_share_and_a_proxy_gets_all() {
        let addresses = Addresses::new(2);
        let admit = |address: &str| addresses.admit(address.parse().unwrap());
        for same in [
            ["8.8.8.8", "::ffff:8.8.8.8", "8.8.8.8"],
            ["2a00:1:2:3::1", "2a00:1:2:3::2", "2a00:1:2:3:4::"],
        ] {
            let [first, _second] = [0, 1].map(|index| admit(same[index]).unwrap());
            assert!(admit(same[2]).is_none());
            assert!(admit("8.8.8.9").is_some() && admit("2a00:1:2:4::1").is_some());
            drop(first);
            assert!(admit(same[2]).is_some());
        }
        assert!(addresses.open.lock().is_empty());
        let proxied = ["127.0.0.1", "10.0.0.1"].repeat(3).into_iter().map(admit);
        assert!(proxied.collect::<Vec<_>>().iter().all(Option::is_some));
    }
}
