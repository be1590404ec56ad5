//! What a run under overload has measured, and its limits.

use std::fmt::{self, Display};

use serde::Serialize;

pub(super) const LEAST_SHARE_OF_PEAK: f64 = 0.8;
pub(super) const LEAST_SHARE_AFTERWARDS: f64 = 0.95;
pub(super) const MOST_GROWTH_MIB: f64 = 256.0;

/// Requests a second, and the server's peak memory.
#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    pub peak: f64,
    pub offered: f64,
    pub useful: f64,
    /// The share that was answered of a light load, soon after.
    pub afterwards: f64,
    pub mib_before: f64,
    pub mib_after: f64,
}

impl Figures {
    /// Whether the server stayed useful and small, and recovered.
    pub fn are_good(&self) -> bool {
        self.useful >= LEAST_SHARE_OF_PEAK * self.peak
            && self.afterwards >= LEAST_SHARE_AFTERWARDS
            && self.mib_after <= self.mib_before + MOST_GROWTH_MIB
    }
}

impl Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { peak, offered, useful, afterwards, mib_before, mib_after } = self;
        write!(
            f,
            "at most {peak:.0} requests a second; of {offered:.0} offered, {useful:.0} were useful "
        )?;
        write!(
            f,
            "({:.0}% of that peak); {mib_before:.0} to {mib_after:.0} MiB; ",
            100.0 * useful / peak
        )?;
        write!(f, "afterwards {:.1}% answered", 100.0 * afterwards)
    }
}
