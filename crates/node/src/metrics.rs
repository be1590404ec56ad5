//! Prometheus metrics. No label holds a room or a server: there are too many of both.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

/// A counter with the label `outcome`.
pub type ByOutcome = Family<[(&'static str, &'static str); 1], Counter>;

/// Declares each metric once. Its comment is its help text, and its field's name is its own unless
/// `as` gives another.
macro_rules! metrics {
    ($(#[doc = $help:literal] $vis:vis $field:ident $(as $name:literal)?: $kind:ty $(= $new:expr)?,)*) => {
        /// The server's Prometheus metrics.
        pub struct Metrics {
            registry: Registry,
            $(#[doc = $help] $vis $field: $kind,)*
        }

        impl Metrics {
            pub(crate) fn new() -> Self {
                let mut registry = Registry::with_prefix("roomstate");
                $(
                    let $field: $kind = metrics!(@first $($new,)? Default::default());
                    let name = metrics!(@first $($name,)? stringify!($field));
                    registry.register(name, $help.trim().trim_end_matches('.'), $field.clone());
                )*
                Self { registry, $($field,)* }
            }
        }
    };
    (@first $first:expr $(, $other:expr)?) => {
        $first
    };
}

metrics! {
    /// Events received, by outcome.
    pub events: ByOutcome,
    /// Requests, by route and status.
    pub requests: Family<[(&'static str, String); 2], Counter>,
    /// Time to answer, by route.
    pub request_seconds: Family<[(&'static str, String); 1], Histogram> = Family::new_with_constructor(seconds),
    /// Time that jobs wait for a room.
    pub(crate) queue_seconds: Histogram = seconds(),
    /// Time that jobs hold a room.
    pub(crate) job_seconds: Histogram = seconds(),
    /// Time of each grouped fsync.
    pub(crate) commit_seconds: Histogram = seconds(),
    /// Time to get copies saved by replicas.
    pub(crate) copy_seconds: Histogram = seconds(),
    /// Refusals for want of a copy.
    pub(crate) copy_failures: Counter,
    /// Remote servers' events that had to wait for a turn.
    pub(crate) postponed_events: Counter,
    /// Events that the rules of admission did not let into their room.
    pub(crate) dropped_events: Counter,
    /// Strangers whose joins were not taken after their ancestors had been asked for.
    pub(crate) refused_entrants: Counter,
    /// Refusals because a remote server or its address had used up its budget.
    pub(crate) over_budget: Counter,
    /// This server's joins, by outcome: the basis of the verified state, none, or failed.
    pub(crate) joins: Family<[(&'static str, String); 1], Counter>,
    /// Time until a join that succeeded had let its user in.
    pub(crate) join_seconds: Histogram = seconds(),
    /// Questions put to witnesses, by outcome: answered, refused or unreachable.
    pub witness_questions: ByOutcome,
    /// Questions put to witnesses for members.
    pub(crate) feed_questions: Counter,
    /// Rounds of other leads that this server's members were fed from.
    pub(crate) shared_rounds: Counter,
    /// Bytes of rounds sent to other residents.
    pub(crate) relayed_bytes: Counter,
    /// Leads that this server has left, by reason.
    pub(crate) leads_left: Family<[(&'static str, &'static str); 1], Counter>,
    /// Streams of rounds to other residents.
    pub round_streams: Gauge,
    /// Rooms in which this server follows another's rounds.
    pub rooms_with_other_lead: Gauge,
    /// Bytes of feeds and pages read as a member.
    pub(crate) feed_bytes: Counter,
    /// Rooms in which this server is a stale member.
    pub stale_members: Gauge,
    /// Merges in which Matrix's state resolution reset the present state.
    pub state_resets: Counter,
    /// Damaged files set aside.
    pub damaged_files: Counter,
    /// Losses that the operator has not accepted.
    pub known_losses: Gauge,
    /// Space that is left on the data folder's disk, on Linux.
    pub disk_free_bytes: Gauge,
    /// The size of the data folder's disk, on Linux.
    pub disk_size_bytes: Gauge,
    /// Rooms held.
    pub rooms: Gauge,
    /// Rooms that are in memory.
    pub loaded_rooms: Gauge,
    /// Events with a state.
    pub resolved_events: Gauge,
    /// Events that lack ancestors.
    pub waiting_events: Gauge,
    /// Events that lack a key or a room.
    pub parked_events: Gauge,
    /// Replicas in the settings.
    pub replicas as "peers": Gauge,
    /// Servers that a fraud proof convicts.
    pub convicted_servers: Gauge,
    /// Replicas that may hold the only copy of what this disk has lost.
    pub awaited_replicas as "awaited_peers": Gauge,
    /// Signing keys that cannot be found, and hold up a room.
    pub missing_keys: Gauge,
    /// Rooms that no new server or key can enter, because none of their notaries answers.
    pub rooms_without_notary_in_reach: Gauge,
    /// Pairs of a room and a Matrix server that drops our events until we have crossed a gap there, or have a user there.
    pub queues_behind_gaps: Gauge,
    /// 1 if every room is loaded and caught up.
    pub ready: Gauge,
    /// Always 1. The label has roomstate's version.
    build_info: Family<[(&'static str, &'static str); 1], Gauge>,
    /// Memory in use, on Linux.
    resident_bytes: Gauge,
    /// The most memory that has been in use, on Linux.
    peak_resident_bytes: Gauge,
}

impl Metrics {
    /// The OpenMetrics text.
    pub fn encode(&self) -> String {
        self.build_info.get_or_create(&[("version", env!("CARGO_PKG_VERSION"))]).set(1);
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

/// From 0.1 ms to half a minute.
fn seconds() -> Histogram {
    Histogram::new(exponential_buckets(0.0001, 2.0, 19))
}
