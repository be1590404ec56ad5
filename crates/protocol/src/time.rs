//! Time as an argument.

use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

/// A reading of a monotonic clock, which starts at [`Time::ZERO`] whenever its driver likes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(Duration);

/// The present, by both of a server's clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// The monotonic clock, which all timers use.
    pub time: Time,
    /// The wall clock, in milliseconds since 1970, for the timestamps that other servers read.
    pub unix_ms: i64,
}

impl Time {
    /// The clock's first reading.
    pub const ZERO: Self = Self(Duration::ZERO);

    /// The time that has passed since `earlier`, or zero if that is later.
    pub fn since(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl Now {
    /// The time that has passed since `earlier`, or zero if that is later.
    pub fn since(self, earlier: Time) -> Duration {
        self.time.since(earlier)
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span))
    }
}

impl Sub<Duration> for Time {
    type Output = Self;

    /// Goes back by `span`, but not beyond [`Time::ZERO`].
    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span))
    }
}

impl Add<Duration> for Now {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        let span_ms = i64::try_from(span.as_millis()).unwrap_or(i64::MAX);
        Self { time: self.time + span, unix_ms: self.unix_ms.saturating_add(span_ms) }
    }
}

impl AddAssign<Duration> for Now {
    fn add_assign(&mut self, span: Duration) {
        *self = *self + span;
    }
}
