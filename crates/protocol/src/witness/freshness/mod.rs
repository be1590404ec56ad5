//! How fresh a state is, by the times that its witnesses have signed.
//!
//! Any server's wall clock may be set while it runs. So a witness signs by a [`SteadyClock`], and
//! a reader keeps its [`Clocks`] against its own monotonic clock. A witness's clock then changes
//! only when it restarts, and a signature from the future or the past is the sign of that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roomstate_certificate::{Freshness, StatementSignature};
use roomstate_event::ServerName;

use crate::{Now, Time, Timers};

/// A reading that is off by no more than this may be due to rounding or drift.
const SLACK_MS: i64 = 5;
/// A signed time may lie this far in the future before its witness's clock must be read again.
const FUTURE_SLACK_MS: i64 = 250;
/// A witness whose signatures stay old is asked for its time ever more rarely, but at least this often.
const LONGEST_REST: Duration = Duration::from_secs(60);

/// The clock by which a witness signs: the wall clock at its start, and the time that has passed since.
#[derive(Clone, Copy, Debug)]
pub struct SteadyClock {
    start: Now,
}

/// What each witness's clock showed when our monotonic clock began. A witness that we have never
/// asked ourselves is taken to have our wall clock's time.
#[derive(Clone, Debug, Default)]
pub struct Clocks {
    at_zero_ms: BTreeMap<ServerName, i64>,
    /// The witnesses that have signed a time in the future since they were last asked, and when we saw that.
    outrun_at: BTreeMap<ServerName, Time>,
    /// Since when each witness's signatures have all read as stale.
    old_since: BTreeMap<ServerName, Time>,
    /// When [`Clocks::examine`] last named each witness.
    named_at: BTreeMap<ServerName, Time>,
}

/// How long ago a state was last known to be up to date. [`Duration::MAX`] means "not known".
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Age {
    /// How long the state has lacked an event that the witness's chosen parents lead to.
    pub complete: Duration,
    /// How long it has lacked a ban, a kick, an ACL, a join rule or power levels.
    pub restrictions: Duration,
}

impl Age {
    /// No witness has given a time that can be read.
    pub const UNKNOWN: Self = Self { complete: Duration::MAX, restrictions: Duration::MAX };

    /// How long the state has lacked anything. A witness calls a state complete if it has the
    /// witness's chosen parents, and those may lack a ban.
    pub fn longest(self) -> Duration {
        self.complete.max(self.restrictions)
    }
}

impl SteadyClock {
    /// A clock that shows the wall clock's time now.
    pub fn new(start: Now) -> Self {
        Self { start }
    }

    /// The present by this clock.
    pub fn at(&self, time: Time) -> Now {
        Now { time, ..self.start + time.since(self.start.time) }
    }
}

impl Clocks {
    /// Whether a witness has been asked, and has signed nothing since that contradicts its answer.
    pub fn knows(&self, witness: &str) -> bool {
        self.at_zero_ms.contains_key(witness) && !self.outrun_at.contains_key(witness)
    }

    /// Takes each of these witnesses that has not been asked to be as far ahead as any that has,
    /// since it may be our own clock that is slow. Returns false if none has been asked.
    pub fn assume_the_worst_of(&mut self, witnesses: &BTreeSet<ServerName>) -> bool {
        let Some(most_ms) = self.furthest_ahead(witnesses) else { return false };
        for name in witnesses {
            self.at_zero_ms.entry(name.clone()).or_insert(most_ms);
        }
        true
    }

    /// Takes in good signatures that somebody has passed on from some of our `witnesses`, and
    /// returns those signers that should be asked for their time now.
    ///
    /// One that has signed a time in the future gives no age until it has answered. Otherwise that
    /// time would pass for the present when our reading of its clock gets there.
    ///
    /// One whose times are both stale may have restarted with an earlier clock. More often the
    /// feeder lags, and all of its members see that at once, so the pauses grow.
    pub fn examine(
        &mut self,
        signatures: &[StatementSignature],
        witnesses: &BTreeSet<ServerName>,
        now: Time,
        timers: &Timers,
    ) -> Vec<ServerName> {
        let (assumed_ms, mut due) = (self.furthest_ahead(witnesses), Vec::new());
        for signature in signatures {
            let Some(witness) = witnesses.get(signature.server.as_str()) else { continue };
            let at_zero_ms = self.at_zero_ms.get(witness).copied().or(assumed_ms);
            if at_zero_ms.is_some_and(|it| is_in_future(signature, shown_at(it, now))) {
                self.outrun_at.entry(witness.clone()).or_insert(now);
            }
            let stale = timers.feed.member_stale;
            let rest = if !self.knows(witness) {
                stale
            } else if at_zero_ms.is_some_and(|it| is_older(signature, shown_at(it, now), stale)) {
                let since = *self.old_since.entry(witness.clone()).or_insert(now);
                (now.since(since) / 2).min(LONGEST_REST).max(stale)
            } else {
                self.old_since.remove(witness);
                continue;
            };
            if self.named_at.get(witness).is_none_or(|at| now.since(*at) >= rest) {
                self.named_at.insert(witness.clone(), now);
                due.push(witness.clone());
            }
        }
        due
    }

    /// Notes the time that a witness has given in a reply to our own question, which was sent at
    /// `asked` and answered `now`.
    ///
    /// The witness read its clock at some moment in between, so a slow reply says little. What was
    /// believed stays if it fits. Otherwise the earliest moment is assumed, since that can only make
    /// a state look older than it is.
    pub fn learn(&mut self, witness: &str, its_unix_ms: u64, asked: Time, now: Now) {
        let at_zero = |unix_ms: i64, time: Time| unix_ms.saturating_sub(shown_at(0, time));
        let [least, most] = [now.time, asked].map(|it| at_zero(signed(its_unix_ms), it));
        let was_outrun = self.outrun_at.get(witness).is_some_and(|at| *at <= asked);
        if was_outrun {
            self.outrun_at.remove(witness);
        }
        let ours_ms = at_zero(now.unix_ms, now.time);
        let believed_ms = self.at_zero_ms.entry(witness.into()).or_insert(ours_ms);
        let fitting = least.saturating_sub(SLACK_MS)..=most.saturating_add(SLACK_MS);
        if was_outrun || !fitting.contains(believed_ms) {
            *believed_ms = most;
        }
    }

    /// The age of a state, which is that of the oldest of its `threshold` freshest signatures.
    /// One of those is honest, so fewer liars than `threshold` cannot make a state look fresh.
    ///
    /// The caller has checked that the signatures are good, and are its own witnesses'. A witness
    /// that has signed several times counts once, with its freshest times.
    pub fn age<'a>(
        &self,
        signatures: impl IntoIterator<Item = &'a StatementSignature>,
        threshold: usize,
        now: Now,
    ) -> Age {
        let mut by_witness = BTreeMap::new();
        for signature in signatures {
            let age = self.age_of(signature, now);
            let best = by_witness.entry(&signature.server).or_insert(age);
            best.complete = best.complete.min(age.complete);
            best.restrictions = best.restrictions.min(age.restrictions);
        }
        let at_threshold = |pick: fn(&Age) -> Duration| {
            let mut ages = Vec::from_iter(by_witness.values().map(pick));
            ages.sort_unstable();
            ages.get(threshold.saturating_sub(1)).copied().unwrap_or(Duration::MAX)
        };
        Age {
            complete: at_threshold(|age| age.complete),
            restrictions: at_threshold(|age| age.restrictions),
        }
    }

    /// The age that one signature gives, read by its witness's clock. It is unknown if that
    /// clock has yet to get there.
    pub fn age_of(&self, signature: &StatementSignature, now: Now) -> Age {
        let witness = signature.server.as_str();
        let read_ms = self.at_zero_ms.get(witness).map(|it| shown_at(*it, now.time));
        if self.outrun_at.contains_key(witness)
            || read_ms.is_some_and(|it| is_in_future(signature, it))
        {
            return Age::UNKNOWN;
        }
        let its_now_ms = read_ms.unwrap_or(now.unix_ms);
        let since = |until_ms| match until_ms {
            0 => Duration::MAX,
            _ => Duration::from_millis(its_now_ms.saturating_sub(signed(until_ms)).max(0) as u64),
        };
        let Freshness { complete_until_ms, restrictions_until_ms } = signature.freshness;
        Age { complete: since(complete_until_ms), restrictions: since(restrictions_until_ms) }
    }

    fn furthest_ahead(&self, witnesses: &BTreeSet<ServerName>) -> Option<i64> {
        witnesses.iter().filter_map(|name| self.at_zero_ms.get(name)).max().copied()
    }
}

fn shown_at(at_zero_ms: i64, time: Time) -> i64 {
    at_zero_ms.saturating_add(time.since(Time::ZERO).as_millis() as i64)
}

fn is_in_future(signature: &StatementSignature, its_now_ms: i64) -> bool {
    latest_ms(signature) > its_now_ms.saturating_add(FUTURE_SLACK_MS)
}

/// A signature without times has no age.
fn is_older(signature: &StatementSignature, its_now_ms: i64, age: Duration) -> bool {
    (1..=its_now_ms.saturating_sub(age.as_millis() as i64)).contains(&latest_ms(signature))
}

fn latest_ms(signature: &StatementSignature) -> i64 {
    let Freshness { complete_until_ms, restrictions_until_ms } = signature.freshness;
    signed(complete_until_ms.max(restrictions_until_ms))
}

fn signed(unix_ms: u64) -> i64 {
    i64::try_from(unix_ms).unwrap_or(i64::MAX)
}

#[cfg(test)]
mod model;

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Now = Now { time: Time::ZERO, unix_ms: 100_000 };

    fn age(clocks: &Clocks, threshold: usize, times: &[(&str, u64, u64)]) -> [Option<u64>; 2] {
        let signatures = Vec::from_iter(times.iter().map(|&(server, complete, restrictions)| {
            let freshness =
                Freshness { complete_until_ms: complete, restrictions_until_ms: restrictions };
            let (server, key_id) = (server.into(), "ed25519:a".into());
            StatementSignature { server, key_id, bytes: [0; 64], freshness }
        }));
        let age = clocks.age(&signatures, threshold, NOW);
        [age.complete, age.restrictions].map(|age| age.as_millis().try_into().ok())
    }

    #[test]
    fn a_state_is_as_fresh_as_the_oldest_of_its_freshest_signatures() {
        let times = [("a", 99_000, 90_000), ("b", 97_000, 99_500), ("c", 0, 95_000)];
        let clocks = Clocks::default();
        assert_eq!(age(&clocks, 1, &times), [Some(1000), Some(500)]);
        assert_eq!(age(&clocks, 2, &times), [Some(3000), Some(5000)]);
        assert_eq!(age(&clocks, 3, &times), [None, Some(10_000)]);
        assert_eq!(age(&clocks, 4, &times), [None, None]);
    }

    #[test]
    fn one_liar_cannot_make_a_state_fresh_by_signing_twice_or_in_the_future() {
        let times = [("liar", u64::MAX, u64::MAX), ("liar", 100_000, 100_000), ("b", 1000, 2000)];
        assert_eq!(age(&Clocks::default(), 2, &times), [Some(99_000), Some(98_000)]);
    }

    #[test]
    fn a_slow_reply_makes_no_state_look_fresher() {
        for ahead_ms in [0, -60_000, 60_000] {
            let its = |unix_ms: i64| (unix_ms + ahead_ms) as u64;
            let mut clocks = Clocks::default();
            clocks.learn("a", its(NOW.unix_ms + 10), NOW.time, NOW + Duration::from_secs(3));
            let [complete, _] = age(&clocks, 1, &[("a", its(95_000), its(95_000))]);
            assert!(complete.is_some_and(|ms| (5000..=5010).contains(&ms)), "{complete:?}");
        }
    }

    #[test]
    fn each_time_is_read_by_its_witness_s_clock() {
        let mut clocks = Clocks::default();
        clocks.learn("slow", 40_000, NOW.time, NOW);
        clocks.learn("fast", 160_000, NOW.time, NOW);
        assert_eq!(age(&clocks, 1, &[("slow", 39_000, 40_000)]), [Some(1000), Some(0)]);
        assert_eq!(age(&clocks, 1, &[("fast", 100_000, 159_000)]), [Some(60_000), Some(1000)]);
    }
}
