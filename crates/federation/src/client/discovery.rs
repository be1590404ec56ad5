//! From a server name to a host and port, by the steps of the spec's "Resolving server names".

use std::time::Duration;

use axum::body::Body;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hickory_resolver::proto::rr::RData;
use hyper::header;
use serde::Deserialize;
use tokio::time::timeout;

use super::connection::{Connector, Endpoint};
use super::{ClientError, Lane, Response, dns};
use crate::HostPort;

const DEFAULT_PORT: u16 = 8448;
const HTTPS_PORT: u16 = 443;
const MAX_TARGETS: usize = 3;
/// How long an SRV target may stay silent before the next is tried as well.
const HEAD_START: Duration = Duration::from_secs(2);
const MAX_REDIRECTS: usize = 3;
const MAX_WELL_KNOWN_BYTES: usize = 16 << 10;
/// For each optional step, so that a silent web server or name server leaves time for the rest.
const STEP_TIMEOUT: Duration = Duration::from_secs(3);
/// The services that SRV records may name, the current one first.
const SERVICES: [&str; 2] = ["_matrix-fed", "_matrix"];

/// One SRV record.
#[derive(Clone)]
struct Target {
    priority: u16,
    weight: u16,
    /// Empty if the record says that there is no such service.
    host: String,
    port: u16,
}

/// Where the steps look things up.
trait Directory {
    async fn delegation(&self, host: &str) -> Option<String>;
    async fn targets(&self, name: &str) -> Option<Vec<Target>>;
}

/// Finds where a server listens, the best place first.
/// A name with a port or a literal address costs no round trip.
pub(super) async fn discover(
    connector: &Connector,
    server: &str,
) -> Result<Vec<Endpoint>, ClientError> {
    follow_steps(connector, server).await
}

async fn follow_steps(
    directory: &impl Directory,
    server: &str,
) -> Result<Vec<Endpoint>, ClientError> {
    let parsed = HostPort::parse(server).ok_or(ClientError::BadName)?;
    let mut delegated = None;
    if needs_lookup(parsed) {
        delegated = timeout(STEP_TIMEOUT, directory.delegation(server)).await.ok().flatten();
    }
    let authority = delegated.as_deref().filter(|it| HostPort::parse(it).is_some());
    let authority = authority.unwrap_or(server);
    let endpoint = Endpoint::at(authority, DEFAULT_PORT).ok_or(ClientError::BadName)?;
    if HostPort::parse(authority).is_some_and(needs_lookup)
        && let Ok(Some(targets)) = timeout(STEP_TIMEOUT, best_targets(directory, authority)).await
    {
        let at = |Target { host, port, .. }| Endpoint { host, port, ..endpoint.clone() };
        return Ok(targets.into_iter().take(MAX_TARGETS).map(at).collect());
    }
    Ok(vec![endpoint])
}

async fn best_targets(directory: &impl Directory, host: &str) -> Option<Vec<Target>> {
    for service in SERVICES {
        let mut targets =
            directory.targets(&format!("{service}._tcp.{host}.")).await.unwrap_or_default();
        targets.retain(|target| !target.host.is_empty());
        targets.sort_by_key(|target| (target.priority, u16::MAX - target.weight));
        if !targets.is_empty() {
            return Some(targets);
        }
    }
    None
}

/// Connects to the best of the endpoints that answers. Each gets a head start on the next.
pub(super) async fn first_to_answer<T, F: Future<Output = Result<T, ClientError>>>(
    endpoints: Vec<Endpoint>,
    connect: impl Fn(Endpoint) -> F,
) -> Result<T, ClientError> {
    let (mut untried, mut attempts) = (endpoints.into_iter(), FuturesUnordered::new());
    loop {
        attempts.extend(untried.next().map(&connect));
        match timeout(HEAD_START, attempts.next()).await {
            Ok(Some(Err(_))) if untried.len() + attempts.len() > 0 => {}
            Ok(outcome) => return outcome.unwrap_or(Err(ClientError::BadName)),
            Err(_) => {}
        }
    }
}

fn needs_lookup(name: HostPort) -> bool {
    name.port.is_none() && name.ip().is_none()
}

impl Directory for Connector {
    async fn delegation(&self, host: &str) -> Option<String> {
        well_known(self, host).await
    }

    async fn targets(&self, name: &str) -> Option<Vec<Target>> {
        let found = dns::resolver().ok()?.srv_lookup(name).await.ok()?;
        let targets = found.answers().iter().filter_map(|record| {
            let RData::SRV(srv) = &record.data else { return None };
            let host = srv.target.to_ascii().trim_end_matches('.').to_owned();
            Some(Target { priority: srv.priority, weight: srv.weight, host, port: srv.port })
        });
        Some(targets.collect())
    }
}

/// What `host` delegates to, if anything.
async fn well_known(connector: &Connector, host: &str) -> Option<String> {
    #[derive(Deserialize)]
    struct WellKnown {
        #[serde(rename = "m.server")]
        server: String,
    }

    let (mut authority, mut path) = (host.to_owned(), "/.well-known/matrix/server".to_owned());
    for _ in 0..=MAX_REDIRECTS {
        let endpoint = Endpoint::at(&authority, HTTPS_PORT)?;
        let mut connection = connector.connect(&endpoint, Some(Lane::Interactive)).await.ok()?;
        let request = hyper::Request::get(&path).body(Default::default()).ok()?;
        let response = connection.send(request).await.ok()?;
        if response.status().is_success() {
            let response =
                Response::new(response.map(Body::new), MAX_WELL_KNOWN_BYTES, STEP_TIMEOUT);
            return Some(response.json::<WellKnown>().await.ok()?.server);
        }
        let location = response.headers().get(header::LOCATION)?.to_str().ok()?;
        let location: hyper::Uri = location.parse().ok()?;
        authority = location.authority().map_or(authority, ToString::to_string);
        path = location.path_and_query()?.to_string();
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELEGATIONS: [(&str, &str); 6] = [
        ("to-port.test", "fed.test:1"),
        ("to-address.test", "[2001:db8::1]"),
        ("to-srv.test", "fed.test"),
        ("to-delegating.test", "to-port.test"),
        ("to-nonsense.test", "not a name"),
        ("1.2.3.4", "never-asked.test"),
    ];
    const RECORDS: [(&str, u16, u16, &str, u16); 8] = [
        ("_matrix-fed._tcp.fed.test.", 20, 99, "spare.test", 2),
        ("_matrix-fed._tcp.fed.test.", 10, 1, "light.test", 3),
        ("_matrix-fed._tcp.fed.test.", 10, 9, "heavy.test", 4),
        ("_matrix._tcp.fed.test.", 0, 0, "deprecated.test", 5),
        ("_matrix._tcp.old.test.", 0, 0, "deprecated.test", 6),
        ("_matrix-fed._tcp.none.test.", 0, 0, "", 0),
        ("_matrix-fed._tcp.to-srv.test.", 0, 0, "not-delegated.test", 7),
        ("_matrix-fed._tcp.to-nonsense.test.", 0, 0, "fallback.test", 8),
    ];

    struct Tables;

    impl Directory for Tables {
        async fn delegation(&self, host: &str) -> Option<String> {
            DELEGATIONS.iter().find(|it| it.0 == host).map(|it| it.1.into())
        }

        async fn targets(&self, name: &str) -> Option<Vec<Target>> {
            let target = |&(_, priority, weight, host, port): &(_, _, _, &str, _)| Target {
                priority,
                weight,
                host: host.into(),
                port,
            };
            Some(RECORDS.iter().filter(|it| it.0 == name).map(target).collect())
        }
    }

    /// The authority is the `Host` header, and the name that the certificate must have.
    #[tokio::test]
    async fn names_resolve_by_the_steps_of_the_specification() {
        for (server, host, port, authority) in [
            ("1.2.3.4", "1.2.3.4", 8448, "1.2.3.4"),
            ("[::1]:9", "::1", 9, "[::1]:9"),
            ("fed.test:9", "fed.test", 9, "fed.test:9"),
            ("to-port.test", "fed.test", 1, "fed.test:1"),
            ("to-address.test", "2001:db8::1", 8448, "[2001:db8::1]"),
            ("to-srv.test", "heavy.test", 4, "fed.test"),
            ("to-delegating.test", "to-port.test", 8448, "to-port.test"),
            ("to-nonsense.test", "fallback.test", 8, "to-nonsense.test"),
            ("fed.test", "heavy.test", 4, "fed.test"),
            ("old.test", "deprecated.test", 6, "old.test"),
            ("none.test", "none.test", 8448, "none.test"),
        ] {
            let found = follow_steps(&Tables, server).await.unwrap().remove(0);
            assert_eq!((&*found.host, found.port, &*found.authority), (host, port, authority));
        }
        assert!(follow_steps(&Tables, "not a name").await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn the_next_srv_target_is_tried_when_one_refuses_or_stays_silent() {
        let endpoints = follow_steps(&Tables, "fed.test").await.unwrap();
        let connect = async |endpoint: Endpoint| match &*endpoint.host {
            "heavy.test" => std::future::pending().await,
            "light.test" => Err(ClientError::PrivateAddress),
            _ => Ok(endpoint.host),
        };
        assert_eq!(first_to_answer(endpoints.clone(), connect).await.unwrap(), "spare.test");
        assert!(first_to_answer(endpoints[1..2].into(), connect).await.is_err());
    }
}
