//! Prometheus metrics. No label holds a room or a server: there are too many of both.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

type Label = [(&'static str, &'static str); 1];

/// The server's Prometheus metrics.
pub struct Metrics {
    registry: Registry,
    /// Events received, by outcome.
    pub events: Family<Label, Counter>,
    /// Requests, by route and status.
    pub requests: Family<[(&'static str, String); 2], Counter>,
    /// The time to answer, by route.
    pub request_seconds: Family<[(&'static str, String); 1], Histogram>,
    pub(crate) queue_seconds: Histogram,
    pub(crate) job_seconds: Histogram,
    pub(crate) commit_seconds: Histogram,
    pub(crate) copy_seconds: Histogram,
    pub(crate) copy_failures: Counter,
    pub(crate) postponed_events: Counter,
    pub(crate) dropped_events: Counter,
    pub(crate) over_budget: Counter,
    pub(crate) feed_questions: Counter,
    pub(crate) feed_bytes: Counter,
    /// Rooms in which this server is a stale member.
    pub stale_members: Gauge,
    /// Merges that reset the present state.
    pub state_resets: Counter,
    /// Damaged files that were set aside.
    pub damaged_files: Counter,
    /// Losses that the operator has not accepted.
    pub known_losses: Gauge,
    /// Rooms held.
    pub rooms: Gauge,
    /// Events with a state.
    pub resolved_events: Gauge,
    /// Events that lack ancestors.
    pub waiting_events: Gauge,
    /// Events that lack a key or a room.
    pub parked_events: Gauge,
    /// Replicas in the settings.
    pub replicas: Gauge,
    /// Servers that are proven to have lied.
    pub convicted_servers: Gauge,
    /// Replicas that have yet to hand back what was lost.
    pub awaited_replicas: Gauge,
    /// Signing keys that cannot be found.
    pub missing_keys: Gauge,
    /// Rooms none of whose notaries answers.
    pub rooms_without_notary_in_reach: Gauge,
    /// Whether `/ready` says yes.
    pub ready: Gauge,
    resident_bytes: Gauge,
    peak_resident_bytes: Gauge,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let mut registry = Registry::with_prefix("roomstate");
        let it = &mut registry;
        let by_route = Family::new_with_constructor(seconds as fn() -> Histogram);
        Self {
            events: add(it, "events", "Events received, by outcome", Family::default()),
            requests: add(it, "requests", "Requests, by route and status", Family::default()),
            request_seconds: add(it, "request_seconds", "Time to answer, by route", by_route),
            queue_seconds: add(it, "queue_seconds", "Time that jobs wait for a room", seconds()),
            job_seconds: add(it, "job_seconds", "Time that jobs hold a room", seconds()),
            commit_seconds: add(it, "commit_seconds", "Time of each grouped fsync", seconds()),
            copy_seconds: add(
                it,
                "copy_seconds",
                "Time to get copies saved by replicas",
                seconds(),
            ),
            copy_failures: add(
                it,
                "copy_failures",
                "Refusals for want of a copy",
                Counter::default(),
            ),
            dropped_events: add(
                it,
                "dropped_events",
                "Events that the rules of admission did not let into their room",
                Counter::default(),
            ),
            feed_questions: add(
                it,
                "feed_questions",
                "Questions put to witnesses for members",
                Counter::default(),
            ),
            feed_bytes: add(
                it,
                "feed_bytes",
                "Bytes of feeds and pages read as a member",
                Counter::default(),
            ),
            stale_members: add(
                it,
                "stale_members",
                "Rooms in which this server is a stale member",
                Gauge::default(),
            ),
            over_budget: add(
                it,
                "over_budget",
                "Refusals because a remote server or its address had used up its budget",
                Counter::default(),
            ),
            postponed_events: add(
                it,
                "postponed_events",
                "Remote servers' events that had to wait for a turn",
                Counter::default(),
            ),
            state_resets: add(
                it,
                "state_resets",
                "Merges in which Matrix's state resolution reset the present state",
                Counter::default(),
            ),
            damaged_files: add(it, "damaged_files", "Damaged files set aside", Counter::default()),
            known_losses: add(
                it,
                "known_losses",
                "Losses that the operator has not accepted",
                Gauge::default(),
            ),
            rooms: add(it, "rooms", "Rooms held", Gauge::default()),
            resolved_events: add(it, "resolved_events", "Events with a state", Gauge::default()),
            waiting_events: add(
                it,
                "waiting_events",
                "Events that lack ancestors",
                Gauge::default(),
            ),
            parked_events: add(
                it,
                "parked_events",
                "Events that lack a key or a room",
                Gauge::default(),
            ),
            replicas: add(it, "peers", "Replicas in the settings", Gauge::default()),
            convicted_servers: add(
                it,
                "convicted_servers",
                "Servers that a fraud proof convicts",
                Gauge::default(),
            ),
            awaited_replicas: add(
                it,
                "awaited_peers",
                "Replicas that may hold the only copy of what this disk has lost",
                Gauge::default(),
            ),
            rooms_without_notary_in_reach: add(
                it,
                "rooms_without_notary_in_reach",
                "Rooms that no new server or key can enter, because none of their notaries answers",
                Gauge::default(),
            ),
            missing_keys: add(
                it,
                "missing_keys",
                "Signing keys that cannot be found, and hold up a room",
                Gauge::default(),
            ),
            ready: add(it, "ready", "1 if every room is loaded and caught up", Gauge::default()),
            resident_bytes: add(it, "resident_bytes", "Memory in use, on Linux", Gauge::default()),
            peak_resident_bytes: add(
                it,
                "peak_resident_bytes",
                "The most so far",
                Gauge::default(),
            ),
            registry,
        }
    }

    /// The OpenMetrics text.
    pub fn encode(&self) -> String {
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        for (gauge, field) in
            [(&self.resident_bytes, "VmRSS:"), (&self.peak_resident_bytes, "VmHWM:")]
        {
            let kib = status.split_whitespace().skip_while(|word| *word != field).nth(1);
            gauge.set(kib.and_then(|kib| kib.parse().ok()).unwrap_or(0) << 10);
        }
        let mut text = String::new();
        // Writing to a string cannot fail.
        let _ = prometheus_client::encoding::text::encode(&mut text, &self.registry);
        text
    }
}

fn add<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
    registry.register(name, help, metric.clone());
    metric
}

/// From 0.1 ms to half a minute.
fn seconds() -> Histogram {
    Histogram::new(exponential_buckets(0.0001, 2.0, 19))
}
