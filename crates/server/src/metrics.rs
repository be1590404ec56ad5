//! Prometheus metrics. No label holds a room or a peer: there are too many of both.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

type Label = [(&'static str, &'static str); 1];

pub(crate) struct Metrics {
    registry: Registry,
    pub events: Family<Label, Counter>,
    pub requests: Family<[(&'static str, String); 2], Counter>,
    pub request_seconds: Family<[(&'static str, String); 1], Histogram>,
    pub queue_seconds: Histogram,
    pub job_seconds: Histogram,
    pub commit_seconds: Histogram,
    pub copy_seconds: Histogram,
    pub copy_failures: Counter,
    pub postponed_events: Counter,
    pub dropped_events: Counter,
    pub over_budget: Counter,
    pub feed_questions: Counter,
    pub feed_bytes: Counter,
    pub stale_members: Gauge,
    pub state_resets: Counter,
    pub damaged_files: Counter,
    pub known_losses: Gauge,
    pub rooms: Gauge,
    pub resolved_events: Gauge,
    pub waiting_events: Gauge,
    pub parked_events: Gauge,
    pub peers: Gauge,
    pub convicted_servers: Gauge,
    pub awaited_peers: Gauge,
    pub missing_keys: Gauge,
    pub rooms_without_notary_in_reach: Gauge,
    pub ready: Gauge,
    resident_bytes: Gauge,
    peak_resident_bytes: Gauge,
}

impl Metrics {
    pub fn new() -> Self {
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
            peers: add(it, "peers", "Replicas in the settings", Gauge::default()),
            convicted_servers: add(
                it,
                "convicted_servers",
                "Servers that a fraud proof convicts",
                Gauge::default(),
            ),
            awaited_peers: add(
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
