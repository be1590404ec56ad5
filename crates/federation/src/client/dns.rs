//! Looking up host names.
//!
//! Anybody can have us look up names whose servers are slow. The system's `getaddrinfo` takes a thread
//! for each and cannot be cancelled, so it is not used. A lookup here ends when it is dropped.

use std::io;
use std::net::{IpAddr, Ipv4Addr};

use hickory_resolver::config::{LookupIpStrategy, NameServerConfig, ResolverConfig};
use hickory_resolver::net::runtime::TokioRuntimeProvider;
use hickory_resolver::{Resolver, TokioResolver};

/// A host's addresses. The two families take turns, since only one of them may have a route.
pub(super) async fn addresses(host: &str) -> io::Result<Vec<IpAddr>> {
    if let Ok(address) = host.parse() {
        return Ok(vec![address]);
    }
    let found = resolver()?.lookup_ip(host).await.map_err(io::Error::other)?;
    let (v4, v6): (Vec<_>, Vec<_>) = found.iter().partition(IpAddr::is_ipv4);
    let turns = 0..v4.len().max(v6.len());
    Ok(turns.flat_map(|turn| [v4.get(turn), v6.get(turn)]).flatten().copied().collect())
}

/// A resolver that goes by `/etc/resolv.conf` and `/etc/hosts` as they are now.
pub(super) fn resolver() -> io::Result<TokioResolver> {
    let mut builder = Resolver::builder_tokio().unwrap_or_else(|_| {
        // This is what the C library does if no name server is set.
        let local = NameServerConfig::udp_and_tcp(Ipv4Addr::LOCALHOST.into());
        let config = ResolverConfig::from_parts(None, Vec::new(), vec![local]);
        Resolver::builder_with_config(config, TokioRuntimeProvider::default())
    });
    builder.options_mut().ip_strategy = LookupIpStrategy::Ipv4AndIpv6;
    builder.build().map_err(io::Error::other)
}
