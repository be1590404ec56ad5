//! Looking up host names.
//!
//! Anybody can have us look up names whose servers are slow. The system's `getaddrinfo` takes a thread
//! for each and cannot be cancelled, so it is not used. A lookup here ends when it is dropped.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use hickory_resolver::config::{LookupIpStrategy, NameServerConfig, ResolveHosts, ResolverConfig};
use hickory_resolver::lookup::Lookup;
use hickory_resolver::net::runtime::TokioRuntimeProvider;
use hickory_resolver::{Resolver, TokioResolver};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::hosts_file::HostsFile;

const HOSTS_FILE: &str = "/etc/hosts";
const SETTINGS: [&str; 2] = ["/etc/resolv.conf", HOSTS_FILE];
const MAX_IDLE: usize = 32;

/// When each of the [`SETTINGS`] was last changed, and its size.
type Version = [Option<(SystemTime, u64)>; 2];
type Answer = OnceCell<Result<Vec<IpAddr>, String>>;

#[derive(Default)]
pub(super) struct Dns {
    /// Resolvers that are kept for reuse, since building one costs more than a lookup. Each serves one
    /// lookup at a time, so that no name waits behind a slow one on a connection to the name server.
    idle: Mutex<Vec<(Version, TokioResolver)>>,
    hosts: Mutex<Option<(Version, Arc<HostsFile>)>>,
    awaited: Mutex<HashMap<String, Weak<Answer>>>,
}

impl Dns {
    /// A host's addresses. The two families take turns, since only one of them may have a route.
    pub async fn addresses(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        if let Ok(address) = host.parse() {
            return Ok(vec![address]);
        }
        let found = self.look_up(host, settings_version()).await?;
        let (v4, v6): (Vec<_>, Vec<_>) = found.into_iter().partition(IpAddr::is_ipv4);
        let turns = 0..v4.len().max(v6.len());
        Ok(turns.flat_map(|turn| [v4.get(turn), v6.get(turn)]).flatten().copied().collect())
    }

    /// A name's SRV records, if it has any.
    pub async fn services(&self, name: &str) -> Option<Lookup> {
        let (version, resolver) = self.take(settings_version()).ok()?;
        let found = resolver.srv_lookup(name).await;
        self.give_back(version, resolver);
        found.ok()
    }

    /// As in the C library, no name server is asked about a name that the hosts file has.
    async fn look_up(&self, host: &str, version: Version) -> io::Result<Vec<IpAddr>> {
        if let Some(listed) = self.hosts_file(version).addresses(host) {
            return Ok(listed.to_vec());
        }
        let ask = async || {
            let (version, resolver) = self.take(version).map_err(|error| error.to_string())?;
            let found = resolver.lookup_ip(host).await.map_err(|error| error.to_string());
            self.give_back(version, resolver);
            Ok(found?.iter().collect())
        };
        self.answer_for(host).get_or_init(ask).await.clone().map_err(io::Error::other)
    }

    /// Further attempts to connect begin beside one that hangs. They all wait for one lookup.
    fn answer_for(&self, host: &str) -> Arc<Answer> {
        let mut awaited = self.awaited.lock();
        if awaited.len() == awaited.capacity() {
            awaited.retain(|_, answer| answer.strong_count() > 0);
        }
        let answer = awaited.get(host).and_then(Weak::upgrade).unwrap_or_default();
        awaited.insert(host.to_owned(), Arc::downgrade(&answer));
        answer
    }

    fn hosts_file(&self, version: Version) -> Arc<HostsFile> {
        let mut hosts = self.hosts.lock();
        hosts.take_if(|(read_for, _)| *read_for != version);
        // A failure, such as a lack of file descriptors, is not remembered.
        let read = || Some((version, HostsFile::parse(&std::fs::read(HOSTS_FILE).ok()?).into()));
        *hosts = hosts.take().or_else(read);
        hosts.as_ref().map(|(_, file)| Arc::clone(file)).unwrap_or_default()
    }

    fn take(&self, version: Version) -> io::Result<(Version, TokioResolver)> {
        let kept = self.idle.lock().pop().filter(|(built_for, _)| *built_for == version);
        kept.map_or_else(|| Ok((version, resolver()?)), Ok)
    }

    fn give_back(&self, version: Version, resolver: TokioResolver) {
        let mut idle = self.idle.lock();
        if idle.len() < MAX_IDLE {
            idle.push((version, resolver));
        }
    }
}

fn settings_version() -> Version {
    SETTINGS.map(|path| {
        let metadata = std::fs::metadata(path).ok()?;
        Some((metadata.modified().ok()?, metadata.len()))
    })
}

/// A resolver that asks the name servers that are set now.
fn resolver() -> io::Result<TokioResolver> {
    let mut builder = Resolver::builder_tokio().unwrap_or_else(|_| {
        // This is what the C library does if no name server is set.
        let local = NameServerConfig::udp_and_tcp(Ipv4Addr::LOCALHOST.into());
        let config = ResolverConfig::from_parts(None, Vec::new(), vec![local]);
        Resolver::builder_with_config(config, TokioRuntimeProvider::default())
    });
    builder.options_mut().ip_strategy = LookupIpStrategy::Ipv4AndIpv6;
    // Each resolver would parse and keep a copy of its own.
    builder.options_mut().use_hosts_file = ResolveHosts::Never;
    // The pool remembers the routes that work. A stranger would choose what else is remembered.
    builder.options_mut().cache_size = 0;
    builder.build().map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn lookups_of_one_name_share_an_answer_only_while_they_overlap() {
        let dns = Dns::default();
        let [first, second, other] = ["a", "a", "b"].map(|host| dns.answer_for(host));
        first.set(Ok(Vec::new())).unwrap();
        assert!(second.initialized() && !other.initialized());
        drop((first, second));
        assert!(!dns.answer_for("a").initialized());
    }

    #[tokio::test]
    async fn a_name_with_only_one_family_in_the_hosts_file_waits_for_no_name_server() {
        let (dns, version) = (Dns::default(), [None; 2]);
        *dns.hosts.lock() = Some((version, HostsFile::parse(b"127.0.0.7 replica").into()));
        let found = dns.look_up("replica", version).now_or_never().expect("it waits");
        assert_eq!(found.unwrap(), [Ipv4Addr::new(127, 0, 0, 7)]);
        assert!(dns.idle.lock().is_empty(), "a resolver was built");
    }

    #[tokio::test]
    async fn a_resolver_is_used_again_unless_it_is_busy_or_the_settings_have_changed() {
        let (dns, old, new) = (Dns::default(), [None; 2], [Some((SystemTime::UNIX_EPOCH, 1)); 2]);
        let (_, first) = dns.take(old).unwrap();
        let gets_first =
            |version| std::ptr::eq(dns.take(version).unwrap().1.options(), first.options());
        dns.give_back(old, first.clone());
        assert_eq!([gets_first(old), gets_first(old)], [true, false]);
        dns.give_back(old, first.clone());
        assert!(!gets_first(new));
    }
}
