//! Which address answers for a request, and how much of a listener each address may hold.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::str::FromStr;
use std::sync::Arc;

use axum::http::{Extensions, HeaderMap};
use ipnet::IpNet;
use parking_lot::Mutex;
use roomstate_protocol::admission::Sender;

/// Once three quarters of a quota are taken, an address may hold only this fraction of its limit.
const CROWDED_DIVISOR: usize = 32;

/// The IPv4 address or IPv6 /64 that answers for a request. The listener puts it among the
/// request's extensions. It is `None` behind a proxy that does not name its client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientAddress(pub Option<IpAddr>);

/// An address, or the IPv4 address that it stands for: in a socket for both families, or behind NAT64 (RFC 6052).
pub(crate) fn canonical(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V6(v6) if matches!(v6.segments(), [0x64, 0xff9b, 0, 0, 0, 0, _, _]) => {
            Ipv4Addr::from_bits(v6.to_bits() as u32).into()
        }
        _ => address.to_canonical(),
    }
}

/// The address that answers for a request.
pub(crate) fn sender_address(extensions: &Extensions) -> Option<IpAddr> {
    extensions.get::<ClientAddress>()?.0
}

impl ClientAddress {
    /// The server of this name, as a sender at this address.
    pub fn sender(self, name: &str) -> Sender {
        Sender { name: name.into(), address: self.0 }
    }
}

/// The addresses that the operator has listed as reverse proxies.
#[derive(Clone, Debug, Default)]
pub struct Proxies(Vec<IpNet>);

/// A proxy was not written as an address or a network.
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is neither an address nor a network such as 10.0.0.0/8")]
pub struct BadProxy(String);

impl Proxies {
    /// Reads a list of addresses and networks.
    pub fn parse(list: &[String]) -> Result<Self, BadProxy> {
        let parse = |text: &String| {
            let network =
                IpNet::from_str(text).or_else(|_| IpAddr::from_str(text).map(IpNet::from));
            network.map_err(|_| BadProxy(text.clone()))
        };
        list.iter().map(parse).collect::<Result<_, _>>().map(Self)
    }

    /// Every address, for a listener that only the operator reaches.
    pub fn everybody() -> Self {
        Self(vec![IpNet::V4(Default::default()), IpNet::V6(Default::default())])
    }

    /// The address that answers for a connection.
    pub(crate) fn owner(&self, address: IpAddr) -> ClientAddress {
        ClientAddress(match canonical(address) {
            address if self.0.iter().any(|network| network.contains(&address)) => None,
            // One machine has a whole /64.
            IpAddr::V6(address) => Some(Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into()),
            address => Some(address),
        })
    }

    /// The same for an address that we have called. Anybody can delegate a name to another's server,
    /// so this is never an address that answers for a request.
    pub(crate) fn owner_of_called(&self, address: IpAddr) -> ClientAddress {
        ClientAddress(self.owner(address).0.map(|owner| match owner {
            IpAddr::V4(owner) => owner.to_ipv6_mapped().into(),
            IpAddr::V6(owner) => Ipv6Addr::from_bits(owner.to_bits() | 1).into(),
        }))
    }

    /// The address that answers for a request: the connection's, or else the last one in
    /// `X-Forwarded-For` that is no proxy. Whatever stands before that one, the client wrote.
    pub(crate) fn client(&self, remote: IpAddr, headers: &HeaderMap) -> ClientAddress {
        let lines = headers.get_all("x-forwarded-for").iter().rev();
        let hops = lines.flat_map(|line| line.as_bytes().rsplit(|byte| *byte == b','));
        let hops = hops.map_while(|hop| str::from_utf8(hop).ok()?.trim().parse().ok());
        ClientAddress([remote].into_iter().chain(hops).find_map(|address| self.owner(address).0))
    }
}

/// Something that a listener has a fixed amount of, such as connections. Clones share it.
///
/// The last quarter is kept for addresses that hold little, so that a few busy ones cannot take
/// all.
#[derive(Clone)]
pub(crate) struct Quota {
    total: usize,
    per_address: usize,
    held: Arc<Mutex<Held>>,
}

#[derive(Default)]
struct Held {
    together: usize,
    by_address: HashMap<IpAddr, usize>,
}

/// A part of a quota, which is given back when this is dropped.
pub(crate) struct Share {
    quota: Quota,
    address: ClientAddress,
    amount: usize,
}

impl Quota {
    /// A `per_address` of 0 is no limit.
    pub fn new(total: usize, per_address: usize) -> Self {
        Self { total, per_address, held: Arc::default() }
    }

    /// An amount for an address, or `None` if there is not that much for it.
    pub fn take(&self, address: ClientAddress, amount: usize) -> Option<Share> {
        let mut share = Share { quota: self.clone(), address, amount: 0 };
        share.grow(amount).then_some(share)
    }
}

impl Share {
    /// Takes more, and returns whether there was that much.
    pub fn grow(&mut self, amount: usize) -> bool {
        if amount == 0 {
            return true;
        }
        let Quota { total, per_address, held } = &self.quota;
        let mut held = held.lock();
        let together = held.together + amount;
        let is_crowded = together > total - total / 4;
        let limit = if is_crowded { per_address.div_ceil(CROWDED_DIVISOR) } else { *per_address };
        let own = self.address.0.map(|it| held.by_address.get(&it).unwrap_or(&0) + amount);
        if together > *total || *per_address > 0 && own > Some(limit) {
            return false;
        }
        held.together = together;
        held.by_address.extend(self.address.0.zip(own));
        self.amount += amount;
        true
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut held = self.quota.held.lock();
        held.together -= self.amount;
        let Some(address) = self.address.0 else { return };
        let own = held.by_address.remove(&address).unwrap_or(0) - self.amount;
        held.by_address.extend((own > 0).then_some((address, own)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forwarded_addresses_are_believed_only_from_proxies() {
        let proxies = Proxies::parse(&["127.0.0.1".into(), "10.1.0.0/16".into()]).unwrap();
        let table = [
            ("8.8.8.8", "1.1.1.1", Some("8.8.8.8")),
            ("::ffff:8.8.8.8", "", Some("8.8.8.8")),
            ("64:ff9b::102:304", "", Some("1.2.3.4")),
            ("2a00:1:2:3::9", "", Some("2a00:1:2:3::")),
            ("127.0.0.2", "1.1.1.1", Some("127.0.0.2")),
            ("10.2.0.1", "", Some("10.2.0.1")),
            ("127.0.0.1", "", None),
            ("127.0.0.1", "9.9.9.9, 1.1.1.1", Some("1.1.1.1")),
            ("::ffff:127.0.0.1", "9.9.9.9,1.1.1.1, 10.1.2.3", Some("1.1.1.1")),
            ("127.0.0.1", "\u{e9}, 1.1.1.1", Some("1.1.1.1")),
            ("127.0.0.1", "9.9.9.9, unknown", None),
        ];
        for (remote, forwarded, expected) in table {
            let mut headers = HeaderMap::new();
            headers.insert("x-forwarded-for", forwarded.as_bytes().try_into().unwrap());
            let client = proxies.client(remote.parse().unwrap(), &headers);
            assert_eq!(client.0, expected.map(|it| it.parse().unwrap()), "{remote} {forwarded}");
        }
        assert!(Proxies::parse(&["localhost".into()]).is_err());
    }

    #[test]
    fn busy_addresses_leave_room_for_a_new_one() {
        let quota = Quota::new(2048, 128);
        let from = |number| ClientAddress(Some([10, 0, 0, number].into()));
        let all_for = |number| Vec::from_iter(std::iter::from_fn(|| quota.take(from(number), 1)));
        let taken: Vec<_> = (0..100).map(all_for).collect();
        assert_eq!([taken[0].len(), taken[11].len(), taken[12].len()], [128, 128, 4]);
        assert!(quota.take(from(200), 1).is_some());
        drop(taken);
        assert!(quota.held.lock().by_address.is_empty());
        assert!(quota.take(ClientAddress(None), 2048).is_some());
        assert!(quota.take(ClientAddress(None), 2049).is_none());
    }
}
