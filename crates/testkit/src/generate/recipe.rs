//! What a generated room is made of.

use roomstate_event::{Keys, RoomVersion};

/// The kinds of large room. All but `Harbor` are a smaller ordinary room with one thing in excess.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// #open-harbor: 600,000 members, 2 million state events, and a partition that heals.
    Harbor,
    /// 100,000 state events of everyday life: what the shapes below are compared with.
    Ordinary,
    /// 10,000 power-level changes.
    PowerLevels,
    /// One user with 30,000 membership changes.
    BusyUser,
    /// 5,000 concurrent forks, merged ten at a time.
    Forks,
    /// An invite-only room where each of 30,000 members invites the next.
    InviteChain,
    /// 50 events that have an ancient event as one parent.
    FarBack,
}

/// The ingredients of a room. The same recipe always gives the same events.
#[derive(Clone, Debug)]
pub struct Recipe {
    /// Decides every random choice, and the servers' keys.
    pub seed: u64,
    /// The room version.
    pub version: RoomVersion,
    /// Servers with users in the room. The largest has about a third of them.
    pub servers: usize,
    /// About how many users are joined at the end. One in twenty more have left.
    pub members: usize,
    /// About how many state events there are. One message for every ten comes on top.
    pub state_events: usize,
    /// How many of the state events change the power levels.
    pub power_changes: usize,
    /// State events made during the partition, half on each side. Zero for no partition.
    pub conflicts: usize,
    /// Events that merge the two sides, none of which knows of the others.
    pub competing_merges: usize,
    /// Membership changes of one single user.
    pub busy_user_changes: usize,
    /// Branches that start from one point.
    pub concurrent_forks: usize,
    /// Events with an ancient parent.
    pub far_merges: usize,
    /// Whether the room is invite-only, and each member invites the next.
    pub invite_chain: bool,
    /// The notary keys that the create event names, if any.
    pub notaries: Keys,
}

impl Recipe {
    /// The recipe for `shape` at `scale` times its full size.
    pub fn new(shape: Shape, version: RoomVersion, scale: f64, seed: u64) -> Self {
        let scaled = |full: usize, least: usize| ((full as f64 * scale) as usize).max(least);
        let ordinary = Self {
            seed,
            version,
            servers: scaled(200, 4),
            members: scaled(30_000, 20),
            state_events: scaled(100_000, 80),
            power_changes: scaled(100, 4),
            conflicts: 0,
            competing_merges: 0,
            busy_user_changes: 0,
            concurrent_forks: 0,
            far_merges: 0,
            invite_chain: false,
            notaries: Keys::default(),
        };
        match shape {
            Shape::Harbor => Self {
                servers: scaled(4_000, 4),
                members: scaled(600_000, 20),
                state_events: scaled(2_000_000, 120),
                power_changes: scaled(2_000, 4),
                conflicts: scaled(50_000, 16),
                competing_merges: ((300.0 * scale.sqrt()) as usize).max(4),
                ..ordinary
            },
            Shape::Ordinary => ordinary,
            Shape::PowerLevels => Self { power_changes: scaled(10_000, 8), ..ordinary },
            Shape::BusyUser => Self { busy_user_changes: scaled(30_000, 20), ..ordinary },
            Shape::Forks => Self { concurrent_forks: scaled(5_000, 12), ..ordinary },
            Shape::InviteChain => Self { invite_chain: true, ..ordinary },
            Shape::FarBack => Self { far_merges: scaled(50, 3), ..ordinary },
        }
    }
}

/// Parses the value of a `--scale` option.
pub fn parse_scale(text: &str) -> Result<f64, String> {
    let scale = text.parse().ok().filter(|&scale: &f64| scale > 0.0 && scale <= 10.0);
    scale.ok_or_else(|| "expected a number above 0 and at most 10".to_owned())
}
