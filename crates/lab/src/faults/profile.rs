//! How hard the one fault scenario presses on each testbed.
//!
//! Real processes get a few long runs with large rooms. The simulation gets thousands of short ones,
//! each of which must be cheap.

use std::ops::Range;
use std::time::Duration;

use super::fault::Fault;
use super::fault::Fault::*;

/// The sizes, rates and lengths of the scenario. Times without a unit in their type are in
/// milliseconds. A `think` is a mean, and a range is drawn from evenly.
pub struct Profile {
    /// The faults that the testbed can inject.
    pub faults: &'static [Fault],
    pub posters: usize,
    pub readers: usize,
    /// Few users get in each other's way, and many make a large state.
    pub users_per_server: usize,
    /// A post has up to two to this power of events.
    pub largest_post_log2: u32,
    /// Whether servers write to the main room, and newcomers must get into it in the end. A hostile
    /// room's own story may close it.
    pub main_room_is_open: bool,
    /// Whether a merge with an ancient parent is cheap enough to be posted all the time.
    pub merges_are_cheap: bool,
    /// Above 1, clients prefer the first residents.
    pub popularity: f64,
    pub think_before_retry: f64,
    pub think_between_posts: f64,
    pub think_between_sends: f64,
    pub think_between_reads: f64,
    pub think_between_joins: f64,
    /// The share of readers' questions that are about an event, and not about the present.
    pub share_at_events: f64,
    /// In which part of the run joins begin.
    pub joins_begin: Range<f64>,
    /// The share of process faults that strike any server, and not a resident.
    pub share_at_anyone: f64,
    pub strikes_liars: bool,
    /// How long a server stays down after a fault.
    pub downtime: Range<u64>,
    /// How long a server runs on a failing disk.
    pub failing_disk: Range<u64>,
    /// Whether a power cut can take writes back. Otherwise a blackout makes them fail.
    pub can_cut_power: bool,
    pub before_blackout: Range<u64>,
    /// How much older an old disk is.
    pub age_of_old_disk: Range<u64>,
    /// How long each of three interrupted starts lasts at most.
    pub interrupted_starts: [u64; 3],
    /// Whether a disk can fail in only some of its writes.
    pub has_flaky_disks: bool,
    /// How long trouble in the network lasts, and how long one time in ten.
    pub trouble: [Range<u64>; 2],
    /// The share of traffic that a lossy network loses.
    pub loss: Range<f64>,
    /// The length of a flood's chain of events without a parent.
    pub orphans: usize,
    /// How many transactions a stranger adds to a flood.
    pub flood_transactions: usize,
    pub after_abuse: Range<u64>,
    /// How many of a server's last acknowledgements are looked up when it comes back.
    pub audited: usize,
    pub before_audit: Range<u64>,
    pub audit_patience: Duration,
    pub export_patience: Duration,
}

/// For `roomstate-lab faults`.
pub const PROCESSES: Profile = Profile {
    faults: &[
        Kill,
        Pause,
        Restart,
        KillMidJoin,
        KillMidMerge,
        KillMidRecovery,
        PowerCut,
        TornTail,
        Blackout,
        FullDisk,
        FailedFsync,
        SkewedClock,
        EmptyDisk,
        OldDisk,
        FlippedBits,
        DestroyAfterAck,
        WipeAfterCutOff,
        Partition,
        OneWayPartition,
        Delay,
        Loss,
        Flood,
        AncientMerge,
        Visit,
        KillMidSend,
        QuietDamage,
        SlowReaders,
    ],
    posters: 6,
    readers: 4,
    users_per_server: 40,
    largest_post_log2: 10,
    main_room_is_open: true,
    merges_are_cheap: false,
    popularity: 1.5,
    think_before_retry: 30.0,
    think_between_posts: 10.0,
    think_between_sends: 50.0,
    think_between_reads: 10.0,
    think_between_joins: 300.0,
    share_at_events: 0.8,
    joins_begin: 0.1..1.0,
    share_at_anyone: 0.4,
    strikes_liars: false,
    downtime: 0..500,
    failing_disk: 300..1500,
    can_cut_power: true,
    before_blackout: 500..1000,
    age_of_old_disk: 1000..4000,
    interrupted_starts: [15, 60, 250],
    has_flaky_disks: false,
    trouble: [500..3000, 500..3000],
    loss: 0.01..0.3,
    orphans: 200,
    flood_transactions: 20,
    after_abuse: 500..1500,
    audited: 24,
    before_audit: 0..1,
    audit_patience: Duration::from_secs(20),
    export_patience: Duration::from_secs(600),
};

/// For `roomstate-lab simulate`.
pub const SIMULATION: Profile = Profile {
    faults: &[
        Kill,
        Pause,
        KillMidRecovery,
        Blackout,
        FullDisk,
        FailedFsync,
        SkewedClock,
        EmptyDisk,
        OldDisk,
        FlippedBits,
        DestroyAfterAck,
        WipeAfterCutOff,
        Partition,
        OneWayPartition,
        Delay,
        Loss,
        Flood,
        AncientMerge,
        Visit,
        KillMidSend,
        QuietDamage,
    ],
    posters: 3,
    readers: 2,
    users_per_server: 3,
    largest_post_log2: 5,
    main_room_is_open: false,
    merges_are_cheap: true,
    popularity: 1.0,
    think_before_retry: 300.0,
    think_between_posts: 300.0,
    think_between_sends: 400.0,
    think_between_reads: 120.0,
    think_between_joins: 500.0,
    share_at_events: 0.7,
    joins_begin: 0.05..0.8,
    share_at_anyone: 1.0,
    strikes_liars: true,
    downtime: 0..800,
    failing_disk: 100..1000,
    can_cut_power: false,
    before_blackout: 100..500,
    age_of_old_disk: 500..3000,
    interrupted_starts: [20, 100, 500],
    has_flaky_disks: true,
    // Some last until the servers' timeouts have run out.
    trouble: [300..3000, 300..15_000],
    loss: 0.05..0.5,
    orphans: 1,
    flood_transactions: 0,
    after_abuse: 0..1,
    audited: 6,
    before_audit: 20..400,
    audit_patience: Duration::from_secs(1),
    export_patience: Duration::from_secs(8),
};
