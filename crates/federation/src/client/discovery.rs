//! From a server name to a host and port, by the steps of the spec's "Resolving server names".

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hickory_resolver::proto::rr::RData;
use tokio::time::{Instant, sleep, timeout};

use super::ClientError;
use super::connection::{Connector, Endpoint};
use super::well_known::{self, LONGEST_LIFETIME, WellKnown};
use crate::HostPort;

const DEFAULT_PORT: u16 = 8448;
const MAX_TARGETS: usize = 3;
/// How long an SRV target may stay silent before the next is tried as well.
const HEAD_START: Duration = Duration::from_secs(2);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const ENDPOINT_LIFETIME: Duration = Duration::from_secs(3600);
/// The next step begins after this long, so that a silent web server or name server leaves time for it.
const STEP_TIMEOUT: Duration = Duration::from_secs(3);
/// The services that SRV records may name, the current one first.
const SERVICES: [&str; 2] = ["_matrix-fed", "_matrix"];

/// One SRV record.
#[derive(Clone)]
pub(super) struct Target {
    priority: u16,
    weight: u16,
    /// Empty if the record says that there is no such service.
    host: String,
    port: u16,
}

/// Where the steps look things up.
pub(super) trait Directory {
    async fn well_known(&self, host: &str) -> WellKnown;
    async fn targets(&self, name: &str) -> Option<Vec<Target>>;
}

/// What has been found out about the way to one server.
#[derive(Clone, Default)]
pub(super) struct Route {
    delegation: Option<Delegation>,
    /// The endpoint of the last attempt, if that has worked, and until when it is used unasked.
    endpoint: Option<(Endpoint, Instant)>,
}

#[derive(Clone)]
struct Delegation {
    name: String,
    received_at: Instant,
    lifetime: Duration,
}

impl Route {
    /// The route for an attempt. Until that has worked, others do not rely on its endpoint.
    pub fn take(&mut self) -> Self {
        Self { delegation: self.delegation.clone(), endpoint: self.endpoint.take() }
    }

    /// Finds where a server listens, and connects. A name with a port or a literal address costs no
    /// round trip.
    pub async fn connect<T, F: Future<Output = Result<T, ClientError>>>(
        &mut self,
        directory: &impl Directory,
        server: &str,
        connect: impl Fn(Endpoint) -> F,
    ) -> Result<T, ClientError> {
        let connect = |endpoint: Endpoint| {
            let connecting = connect(endpoint.clone());
            async { Ok((timeout(CONNECT_TIMEOUT, connecting).await??, endpoint)) }
        };
        let last = self.endpoint.take();
        if let Some((endpoint, until)) = last.clone().filter(|it| Instant::now() < it.1) {
            let (connection, endpoint) = connect(endpoint).await?;
            self.endpoint = Some((endpoint, until));
            return Ok(connection);
        }
        self.delegation.take_if(|it| it.received_at.elapsed() > LONGEST_LIFETIME);
        let through = async |name: String| {
            first_to_answer(endpoints_of(directory, &name).await?, &connect).await
        };
        // After a failure even a fresh delegation is asked for again, since the server may have moved.
        let is_settled = last.is_some()
            && self.delegation.as_ref().is_some_and(|it| it.received_at.elapsed() < it.lifetime);
        let name = HostPort::parse(server).ok_or(ClientError::BadName)?;
        let mut early = None;
        if needs_lookup(name) && !is_settled {
            // A silent web server must not hold us up, and a slow one must still be heard.
            let name = self.name_for(server);
            let meanwhile = async {
                sleep(STEP_TIMEOUT).await;
                through(name).await
            };
            tokio::select! {
                answer = directory.well_known(server) => self.note(answer),
                Ok(connected) = meanwhile => early = Some(connected),
            }
        }
        let (connection, endpoint) = match early {
            Some(connected) => connected,
            None => through(self.name_for(server)).await?,
        };
        let lifetime = self.delegation.as_ref().map_or(Duration::MAX, |it| it.lifetime);
        self.endpoint = Some((endpoint, Instant::now() + lifetime.min(ENDPOINT_LIFETIME)));
        Ok(connection)
    }

    fn name_for(&self, server: &str) -> String {
        self.delegation.as_ref().map_or(server, |it| &it.name).to_owned()
    }

    fn note(&mut self, answer: WellKnown) {
        match answer {
            WellKnown::Delegates(name, lifetime) => {
                self.delegation = Some(Delegation { name, received_at: Instant::now(), lifetime });
            }
            WellKnown::Nothing => self.delegation = None,
            WellKnown::Unavailable => {}
        }
    }
}

/// Where a name listens that is not delegated further, the best place first.
async fn endpoints_of(
    directory: &impl Directory,
    authority: &str,
) -> Result<Vec<Endpoint>, ClientError> {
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
async fn first_to_answer<T, F: Future<Output = Result<T, ClientError>>>(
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
    async fn well_known(&self, host: &str) -> WellKnown {
        well_known::ask(self, host).await
    }

    async fn targets(&self, name: &str) -> Option<Vec<Target>> {
        let found = self.dialer.dns.services(name).await?;
        let targets = found.answers().iter().filter_map(|record| {
            let RData::SRV(srv) = &record.data else { return None };
            let host = srv.target.to_ascii().trim_end_matches('.').to_owned();
            Some(Target { priority: srv.priority, weight: srv.weight, host, port: srv.port })
        });
        Some(targets.collect())
    }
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

    const HOUR: Duration = Duration::from_secs(3600);

    struct Tables;

    /// A web server that takes so many seconds for each of its answers.
    struct Web(std::cell::RefCell<Vec<(u64, WellKnown)>>);

    impl Directory for Web {
        async fn well_known(&self, _: &str) -> WellKnown {
            let (seconds, answer) = self.0.borrow_mut().remove(0);
            sleep(Duration::from_secs(seconds)).await;
            answer
        }

        async fn targets(&self, _: &str) -> Option<Vec<Target>> {
            None
        }
    }

    /// The host that is reached, of those that are up.
    async fn reach(route: &mut Route, web: &Web, up: &[&str]) -> Option<String> {
        let connect = async |it: Endpoint| match up.contains(&&*it.host) {
            true => Ok(it.host),
            false => Err(ClientError::TimedOut),
        };
        route.connect(web, "a.test", connect).await.ok()
    }

    fn to_b() -> WellKnown {
        WellKnown::Delegates("b.test".into(), 24 * HOUR)
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_web_server_is_heard_and_a_silent_one_is_not_waited_for() {
        let web = Web(vec![(15, to_b()), (20, WellKnown::Unavailable)].into());
        assert_eq!(reach(&mut Route::default(), &web, &["b.test"]).await.unwrap(), "b.test");
        let began = Instant::now();
        assert_eq!(reach(&mut Route::default(), &web, &["a.test"]).await.unwrap(), "a.test");
        assert_eq!(began.elapsed(), STEP_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn a_delegation_outlasts_failures_until_it_is_withdrawn() {
        let answers = [to_b(), WellKnown::Unavailable, WellKnown::Nothing].map(|it| (0, it));
        let (web, mut route) = (Web(Vec::from(answers).into()), Route::default());
        let both = ["a.test", "b.test"];
        assert_eq!(reach(&mut route, &web, &both).await.unwrap(), "b.test");
        assert_eq!(reach(&mut route, &web, &[]).await, None);
        for (hours, host, answers_left) in [(0, "b.test", 1), (2, "b.test", 1), (23, "a.test", 0)] {
            sleep(hours * HOUR).await;
            assert_eq!(reach(&mut route, &web, &both).await.unwrap(), host);
            assert_eq!(web.0.borrow().len(), answers_left);
        }
    }

    async fn first_endpoint(server: &str) -> Result<Endpoint, ClientError> {
        Route::default().connect(&Tables, server, async |it| Ok(it)).await
    }

    impl Directory for Tables {
        async fn well_known(&self, host: &str) -> WellKnown {
            let found = DELEGATIONS.iter().find(|it| it.0 == host);
            found.map_or(WellKnown::Nothing, |it| WellKnown::delegating(it.1.into(), HOUR))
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
            let found = first_endpoint(server).await.unwrap();
            assert_eq!((&*found.host, found.port, &*found.authority), (host, port, authority));
        }
        assert!(first_endpoint("not a name").await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn the_next_srv_target_is_tried_when_one_refuses_or_stays_silent() {
        let endpoints = endpoints_of(&Tables, "fed.test").await.unwrap();
        let connect = async |endpoint: Endpoint| match &*endpoint.host {
            "heavy.test" => std::future::pending().await,
            "light.test" => Err(ClientError::PrivateAddress),
            _ => Ok(endpoint.host),
        };
        assert_eq!(first_to_answer(endpoints.clone(), connect).await.unwrap(), "spare.test");
        assert!(first_to_answer(endpoints[1..2].into(), connect).await.is_err());
    }
}
