//! The kinds of fault.

use serde::Serialize;

/// Something that is done to the servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    Kill,
    Pause,
    /// SIGTERM, and a start soon after.
    Restart,
    KillMidJoin,
    KillMidMerge,
    KillMidRecovery,
    /// Every write that no fsync has followed is lost.
    PowerCut,
    /// Some sectors of those writes are lost.
    TornTail,
    /// All servers lose power at once, so no copy can cover for a write that was not durable.
    Blackout,
    FullDisk,
    FailedFsync,
    SkewedClock,
    EmptyDisk,
    OldDisk,
    FlippedBits,
    /// A machine and its disk are gone just after an acknowledgement.
    DestroyAfterAck,
    /// A machine and its disk are gone after it has sent events while it could reach every server
    /// but its replicas.
    WipeAfterCutOff,
    Partition,
    OneWayPartition,
    Delay,
    Loss,
    /// Events that cannot be resolved, from the operator and from a stranger.
    Flood,
    AncientMerge,
    SlowReaders,
    /// A stranger joins, promises to keep copies, perhaps leaves, and vanishes.
    Visit,
    /// The server on default settings loses power in the middle of a request.
    KillMidSend,
    /// The server on default settings loses power, and then one of its files has one bit flipped,
    /// is cut short or is emptied.
    QuietDamage,
}

/// Faults of one lane follow each other, and the lanes run side by side.
#[derive(Clone, Copy, PartialEq)]
pub enum Lane {
    Process,
    Disk,
    Network,
    Abuse,
    /// The server on default settings, and strangers.
    Lone,
}

impl Fault {
    pub fn lane(self) -> Lane {
        use Fault::*;
        match self {
            EmptyDisk | OldDisk | FlippedBits | DestroyAfterAck | WipeAfterCutOff => Lane::Disk,
            Visit | KillMidSend | QuietDamage => Lane::Lone,
            Partition | OneWayPartition | Delay | Loss => Lane::Network,
            Flood | AncientMerge | SlowReaders => Lane::Abuse,
            _ => Lane::Process,
        }
    }
}
