//! How long events that have probably arrived may wait for their inquiry.
//!
//! An inquiry takes two questions however many events it is about, and Synapse itself asks none. So it waits for a pause
//! in the talk, and that pause must be longer the more the questions so far have exceeded their share of the events.

use std::time::Duration;

use crate::{Time, Timers};

/// So many events earn one question. A batch that is full thus pays for its own inquiry.
const EVENTS_PER_QUESTION: u32 = 12;
/// So many questions beyond that share need no pause.
const FREE_QUESTIONS: u32 = 2;
/// A debt of more questions than this would not lengthen the pause.
const MAX_DEBT: u32 = 11 * EVENTS_PER_QUESTION;

/// When to ask one follower about one room's events.
#[derive(Clone, Debug, Default)]
pub struct Patience {
    /// How many events it would take to earn the questions that have been asked.
    debt: u32,
    last_inquiry: Option<Time>,
    /// When the first and the last of the events that wait were sent.
    waiting: Option<(Time, Time)>,
}

impl Patience {
    /// Notes that a transaction was answered. A rest since the last inquiry forgives as many questions as the
    /// longest wait would have taken, so a rare event is confirmed at once.
    pub fn note_sent(&mut self, now: Time) {
        let longest = *Timers::DEFAULT.matrix.outbox_patience.end();
        if let Some(rest) = self.last_inquiry.take().map(|it| now.since(it)) {
            let forgiven = rest.div_duration_f32(longest) * (2 * EVENTS_PER_QUESTION) as f32;
            self.debt = self.debt.saturating_sub(forgiven as u32);
        }
        self.waiting = Some((self.waiting.map_or(now, |it| it.0), now));
    }

    /// Ends the wait of the events that have been sent.
    pub fn hurry(&mut self) {
        self.waiting = None;
    }

    /// When the next inquiry is due, unless more is sent.
    pub fn next(&self) -> Time {
        let Some((first, last)) = self.waiting else { return Time::ZERO };
        let pauses = &Timers::DEFAULT.matrix.outbox_patience;
        let excess = (self.debt / EVENTS_PER_QUESTION).checked_sub(FREE_QUESTIONS);
        let pause = excess.map_or(Duration::ZERO, |it| *pauses.start() * (1 << it));
        (last + pause).min(first + *pauses.end())
    }

    /// Notes that an inquiry about so many events begins.
    pub fn note_inquiry(&mut self, now: Time, events: usize) {
        let events = u32::try_from(events).unwrap_or(u32::MAX);
        let debt = (self.debt + events.min(2) * EVENTS_PER_QUESTION).saturating_sub(events);
        *self = Self { debt: debt.min(MAX_DEBT), last_inquiry: Some(now), waiting: None };
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::Random;

    const FULL_BATCH: usize = 25;

    /// Sends an event after each gap. Gives the questions, the longest wait of an event, and that of the last.
    fn talk(gaps_ms: impl IntoIterator<Item = u64>) -> (usize, Duration, Duration) {
        let (mut patience, mut now, mut sent) = (Patience::default(), Time::ZERO, Vec::new());
        let (mut questions, mut longest, mut last) = (0, Duration::ZERO, Duration::ZERO);
        for gap in gaps_ms.into_iter().map(Some).chain([None]) {
            let due = if sent.len() == FULL_BATCH { now } else { patience.next() };
            now = now + Duration::from_millis(gap.unwrap_or(u32::MAX.into()));
            if !sent.is_empty() && due <= now {
                patience.note_inquiry(due, sent.len());
                questions += sent.len().min(2);
                (longest, last) =
                    (longest.max(due.since(sent[0])), due.since(sent[sent.len() - 1]));
                sent.clear();
            }
            patience.note_sent(now);
            sent.push(now);
        }
        (questions, longest, last)
    }

    #[test]
    fn talk_at_any_pace_takes_a_tenth_more_requests_or_one_inquiry_a_minute() {
        let mut random = Random::seed_from_u64(1);
        for mean_ms in [10, 100, 500, 1000, 3000, 10_000, 30_000] {
            let uneven = |_| (-random.random::<f64>().ln() * mean_ms as f64) as u64;
            for gaps in [vec![mean_ms; 5000], (0..5000).map(uneven).collect()] {
                let (minutes, (questions, longest, _)) =
                    (gaps.iter().sum::<u64>() / 60_000, talk(gaps));
                assert!(
                    questions <= 500.max(2 * minutes as usize + 12),
                    "{questions} at {mean_ms} ms"
                );
                assert!(longest <= Duration::from_secs(60), "{longest:?} at {mean_ms} ms");
            }
        }
    }

    #[test]
    fn a_rare_event_is_confirmed_at_once_and_the_end_of_quick_talk_soon() {
        assert_eq!(talk([60_000; 100]), (100, Duration::ZERO, Duration::ZERO));
        assert!(talk([100; 1010]).2 <= Duration::from_millis(500));
        assert_eq!(talk([3000; 1000].into_iter().chain([600_000])).2, Duration::ZERO);
    }
}
