//! From a server name to a host and port, by the steps of the spec's "Resolving server names".

use std::time::Duration;

use axum::body::Body;
use hickory_resolver::Resolver;
use hickory_resolver::proto::rr::RData;
use hyper::header;
use serde::Deserialize;
use tokio::time::timeout;

use super::connection::{Connector, Endpoint};
use super::{ClientError, Lane, Response};
use crate::ServerName;

const DEFAULT_PORT: u16 = 8448;
const HTTPS_PORT: u16 = 443;
const MAX_REDIRECTS: usize = 3;
const MAX_WELL_KNOWN_BYTES: usize = 16 << 10;
/// For each optional step, so that a silent web server or name server leaves time for the rest.
const STEP_TIMEOUT: Duration = Duration::from_secs(3);

/// Finds where a server listens. A name with a port or a literal address costs no round trip.
pub(super) async fn discover(connector: &Connector, server: &str) -> Result<Endpoint, ClientError> {
    let parsed = ServerName::parse(server).ok_or(ClientError::BadName)?;
    let mut delegated = None;
    if needs_lookup(parsed) {
        delegated = timeout(STEP_TIMEOUT, well_known(connector, server)).await.ok().flatten();
    }
    let authority = delegated.as_deref().unwrap_or(server);
    let mut endpoint = Endpoint::at(authority, DEFAULT_PORT).ok_or(ClientError::BadName)?;
    if ServerName::parse(authority).is_some_and(needs_lookup)
        && let Ok(Some((host, port))) = timeout(STEP_TIMEOUT, srv_record(authority)).await
    {
        (endpoint.host, endpoint.port) = (host, port);
    }
    Ok(endpoint)
}

fn needs_lookup(name: ServerName) -> bool {
    name.port.is_none() && name.ip().is_none()
}

/// The valid server name that `host` delegates to, if any.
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
            let server = response.json::<WellKnown>().await.ok()?.server;
            return ServerName::parse(&server).is_some().then_some(server);
        }
        let location = response.headers().get(header::LOCATION)?.to_str().ok()?;
        let location: hyper::Uri = location.parse().ok()?;
        authority = location.authority().map_or(authority, ToString::to_string);
        path = location.path_and_query()?.to_string();
    }
    None
}

async fn srv_record(host: &str) -> Option<(String, u16)> {
    let resolver = Resolver::builder_tokio().ok()?.build().ok()?;
    for service in ["_matrix-fed", "_matrix"] {
        let Ok(found) = resolver.srv_lookup(format!("{service}._tcp.{host}.")).await else {
            continue;
        };
        let records = found.answers().iter().filter_map(|record| match &record.data {
            RData::SRV(srv) => Some(srv),
            _ => None,
        });
        if let Some(best) = records.min_by_key(|srv| (srv.priority, u16::MAX - srv.weight)) {
            return Some((best.target.to_ascii().trim_end_matches('.').to_owned(), best.port));
        }
    }
    None
}
