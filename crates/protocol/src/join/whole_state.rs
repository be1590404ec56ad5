//! Stage 2 of a join: which resident is asked for which range of the state, and when.
//!
//! Each chunk is checked alone against the verified hash, so a bad one costs only its source.

use std::collections::VecDeque;

use roomstate_certificate::Hash;
use roomstate_certificate::chunk::Range;
use roomstate_event::ServerName;

use crate::{Time, Timers};

/// How many residents are asked at once. With more of them, each is asked for fewer ranges, which
/// it has more likely packed already.
const SOURCES_AT_ONCE: usize = 16;
/// This many requests keep a connection with a long round trip busy.
const REQUESTS_IN_FLIGHT: usize = 32;
const MAX_REQUESTS_PER_SOURCE: usize = 4;

/// A range to ask one resident for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChunkRequest {
    /// The resident.
    pub source: ServerName,
    /// The range.
    pub range: Range,
}

/// What came of a [`ChunkRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkOutcome {
    /// The chunk matches the verified hash.
    Verified,
    /// The source says that the range does not fit in one chunk.
    TooLarge,
    /// The source has refused, but may do better later.
    NotNow,
    /// The source has failed, or lied.
    Useless,
}

/// The download of the whole state.
pub struct StateDownload {
    timers: &'static Timers,
    began: Time,
    sources: Vec<ServerName>,
    wanted: VecDeque<Range>,
    /// One slot is one request in flight. Spare slots wait their turn behind those that work.
    slots: VecDeque<ServerName>,
    /// How many requests are under way or paused.
    in_flight: usize,
    /// The requests that were refused for now, with the ends of their pauses.
    paused: VecDeque<(Time, ChunkRequest)>,
    /// When all sources get their slots again, if all slots are spent.
    renewal: Option<Time>,
}

impl StateDownload {
    /// Begins to fetch the `wanted` ranges. The first `sources` are preferred.
    pub fn new(
        now: Time,
        sources: Vec<ServerName>,
        wanted: VecDeque<Range>,
        timers: &'static Timers,
    ) -> Self {
        let (slots, paused) = Default::default();
        Self {
            timers,
            began: now,
            sources,
            wanted,
            slots,
            in_flight: 0,
            paused,
            renewal: Some(now),
        }
    }

    /// Whether every range has come.
    pub fn is_complete(&self) -> bool {
        self.wanted.is_empty() && self.in_flight == 0
    }

    /// From when on a source that lacks the join is handed it. Until then gossip may bring it.
    pub fn hands_over_join_at(&self) -> Time {
        self.began + self.timers.join.join_withheld
    }

    /// The next request to send. No new slots go to a source that `is_convicted`.
    pub fn poll_request(
        &mut self,
        now: Time,
        is_convicted: impl Fn(&ServerName) -> bool,
    ) -> Option<ChunkRequest> {
        self.end_pauses(now);
        if self.renewal.take_if(|at| *at <= now).is_some() {
            let groups = self.sources.chunks(SOURCES_AT_ONCE);
            let slots = groups.flat_map(|group| [group; MAX_REQUESTS_PER_SOURCE]).flatten();
            self.slots.extend(slots.filter(|name| !is_convicted(name)).cloned());
        }
        if self.slots.is_empty() && self.in_flight == 0 {
            let rest = now.since(self.began).clamp(
                self.timers.join.state_chunk_pause / 8,
                8 * self.timers.join.state_chunk_pause,
            );
            self.renewal.get_or_insert(now + rest);
        }
        let source = self.slots.front().filter(|_| self.in_flight < REQUESTS_IN_FLIGHT)?;
        let range = take_nearest(source, &mut self.wanted)?;
        self.in_flight += 1;
        self.slots.pop_front().map(|source| ChunkRequest { source, range })
    }

    /// When to call [`poll_request`](Self::poll_request) again, if no request ends sooner.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.paused.front().map(|(until, _)| *until).or(self.renewal)
    }

    /// Takes in what came of a request.
    pub fn handle(&mut self, now: Time, request: ChunkRequest, outcome: ChunkOutcome) {
        match (outcome, request.range.halves()) {
            (ChunkOutcome::NotNow, _) => {
                return self.paused.push_back((now + self.timers.join.state_chunk_pause, request));
            }
            (ChunkOutcome::Verified, _) => self.slots.push_front(request.source),
            // The source loses this slot, since otherwise a liar could have ranges halved for ever.
            (ChunkOutcome::TooLarge, Some(halves)) => self.wanted.extend(halves),
            (ChunkOutcome::TooLarge | ChunkOutcome::Useless, _) => {
                self.wanted.push_front(request.range);
                self.slots.retain(|other| *other != request.source);
            }
        }
        self.in_flight -= 1;
    }

    fn end_pauses(&mut self, now: Time) {
        while let Some((_, request)) = self.paused.pop_front_if(|(until, _)| *until <= now) {
            self.in_flight -= 1;
            self.wanted.push_front(request.range);
            // At first every source lacks the join, so this one keeps its turn. The sources at the
            // back are our witnesses, which have enough to do.
            match now < self.hands_over_join_at() {
                true => self.slots.push_front(request.source),
                false => self.slots.push_back(request.source),
            }
        }
    }
}

/// The range that is nearest to the hash of `source`'s name. So all newcomers ask it for the same
/// ranges, however many other sources they have, and it packs those once.
fn take_nearest(source: &ServerName, wanted: &mut VecDeque<Range>) -> Option<Range> {
    // The first bit of a path only says whether it is a member's.
    let point = |[a, b, c, d, ..]: [u8; 32]| u32::from_be_bytes([a, b, c, d]) << 1;
    let own = point(Hash::of(&[source.as_bytes()]).0);
    wanted.remove((0..wanted.len()).min_by_key(|&at| point(wanted[at].path().0) ^ own)?)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use super::*;

    const TIMERS: &Timers = &Timers::DEFAULT;
    const ROUND_TRIP: Duration = Duration::from_millis(100);

    /// Downloads the state of a large room, from sources whose names say how they behave.
    /// Returns how long that took, and how often each source was asked.
    fn download(names: &[&str]) -> (Duration, BTreeMap<ServerName, usize>) {
        let sources = names.iter().map(|&name| name.into()).collect();
        let mut download =
            StateDownload::new(Time::ZERO, sources, Range::cover(600_000).into(), TIMERS);
        let (mut now, mut asked, mut covered) = (Time::ZERO, BTreeMap::new(), 0.0);
        while !download.is_complete() {
            let next = || download.poll_request(now, |name| *name == "convicted");
            let requests = Vec::from_iter(std::iter::from_fn(next));
            assert!(requests.len() <= REQUESTS_IN_FLIGHT && now < Time::ZERO + 600 * ROUND_TRIP);
            now = if requests.is_empty() {
                download.poll_timeout().unwrap()
            } else {
                now + ROUND_TRIP
            };
            for request in requests {
                *asked.entry(request.source.clone()).or_default() += 1;
                let outcome = match request.source.as_str() {
                    "lies" => ChunkOutcome::Useless,
                    "halves" => ChunkOutcome::TooLarge,
                    "late" if now.since(Time::ZERO).as_secs() < 5 => ChunkOutcome::NotNow,
                    "down" if now.since(Time::ZERO).as_secs() < 20 => ChunkOutcome::Useless,
                    _ => ChunkOutcome::Verified,
                };
                if outcome == ChunkOutcome::Verified {
                    covered += 0.5f64.powi(request.range.depth() as i32);
                }
                download.handle(now, request, outcome);
            }
        }
        assert_eq!(covered, 1.0, "every range comes exactly once");
        (now.since(Time::ZERO), asked)
    }

    #[test]
    fn a_liar_loses_its_slots_and_a_convict_gets_none() {
        let (_, asked) = download(&["lies", "halves", "convicted", "honest"]);
        assert_eq!([asked["lies"], asked["halves"]], [MAX_REQUESTS_PER_SOURCE; 2]);
        assert!(!asked.contains_key("convicted"));
    }

    #[test]
    fn newcomers_ask_a_source_for_the_same_range_and_other_sources_for_others() {
        let first = |name: &str, skipped| {
            let mut wanted = VecDeque::from(Range::cover(600_000));
            wanted.rotate_left(skipped);
            take_nearest(&name.into(), &mut wanted).unwrap()
        };
        assert_eq!(first("a", 0), first("a", 7));
        assert!(first("a", 0) != first("b", 0) && first("b", 0) != first("c", 0));
    }

    #[test]
    fn several_sources_share_the_work() {
        let ((alone, _), (together, asked)) = (download(&["a"]), download(&["a", "b", "c", "d"]));
        assert!(together * 3 < alone && asked.len() == 4, "{alone:?} {together:?}");
    }

    #[test]
    fn a_source_that_is_late_or_down_is_asked_again_but_not_all_the_time() {
        let (usual, asked) = download(&["honest"]);
        for (name, away_s, most_rounds) in [("late", 5, 10), ("down", 20, 12)] {
            let (took, times) = download(&[name]);
            assert!(took < usual + Duration::from_secs(away_s + 5), "{name}: {took:?}");
            let wasted = times[name] - asked["honest"];
            assert!(wasted <= most_rounds * MAX_REQUESTS_PER_SOURCE, "{name}: {wasted}");
        }
    }
}
