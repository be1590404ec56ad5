//! When a member asks about a gap or about pending events, whom it asks, and when it gives up.
//!
//! A resident's answer serves many members, so residents come first, the feeder before the others. They can
//! choose answers that decide nothing, so after a while the member asks its witnesses itself. Only what it
//! hears from those can make it give up, and their silence never does.

use std::time::Duration;

use rand::Rng;

use crate::{Backoff, Time, Timers};

/// The chase after one gap, or after the pending events of one base.
pub struct Pursuit {
    timers: Timers,
    due: Time,
    pauses: Backoff,
    appeal_at: Time,
    appeal_pauses: Backoff,
    /// How many attempts have failed: those that were no appeals, and the others.
    turns: [usize; 2],
    /// Since when every answer of the witnesses has left the matter open.
    discord_since: Option<Time>,
}

/// The next question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    /// How many servers to pass over: residents from the feeder on, or in an appeal the witnesses.
    pub turn: usize,
    /// Whether the member puts that server's question to the witnesses itself.
    pub is_appeal: bool,
}

/// What an attempt has brought.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fruit {
    /// A good part of what is wanted. The next attempt follows after this rest.
    Progress(Duration),
    /// Enough witnesses have answered, and that has decided little or nothing.
    Discord,
    /// No resident, or too few witnesses, have answered.
    Silence,
}

impl Pursuit {
    /// One whose first attempt is due after a `pause`.
    pub fn new(now: Time, pause: Duration, timers: Timers, random: &mut impl Rng) -> Self {
        let mut appeal_pauses = Backoff::new(&timers.feed.member_appeal);
        Self {
            due: now + pause,
            pauses: Backoff::new(&timers.feed.member_pursuit),
            appeal_at: now + appeal_pauses.fail(random),
            appeal_pauses,
            turns: [0; 2],
            discord_since: None,
            timers,
        }
    }

    /// When the next attempt is due.
    pub fn due(&self) -> Time {
        self.due
    }

    /// That attempt.
    pub fn attempt(&self, now: Time) -> Attempt {
        let is_appeal = self.appeal_at <= now;
        Attempt { turn: self.turns[usize::from(is_appeal)], is_appeal }
    }

    /// Notes what an attempt has brought. Returns whether to give up.
    pub fn note(&mut self, now: Time, made: Attempt, fruit: Fruit, random: &mut impl Rng) -> bool {
        if let Fruit::Progress(rest) = fruit {
            self.pauses.reset();
            (self.due, self.discord_since) = (now + rest, None);
            // A way that works is kept.
            if !made.is_appeal {
                self.appeal_pauses.reset();
                self.appeal_at = self.due + self.appeal_pauses.fail(random);
            }
            return false;
        }
        self.due = now + self.pauses.fail(random);
        self.turns[usize::from(made.is_appeal)] += 1;
        if !made.is_appeal {
            return false;
        }
        self.appeal_at = now + self.appeal_pauses.fail(random);
        self.discord_since = self.discord_since.or(Some(now)).filter(|_| fruit == Fruit::Discord);
        self.discord_since.is_some_and(|it| now.since(it) >= self.timers.feed.member_discord)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::Random;

    /// The second of each attempt within an hour, and whether the last has given up.
    fn run(seed: u64, fruit: impl Fn(Attempt) -> Fruit) -> (Vec<(u64, Attempt)>, bool) {
        let (random, mut made) = (&mut Random::seed_from_u64(seed), Vec::new());
        let mut pursuit = Pursuit::new(Time::ZERO, Duration::from_secs(1), Timers::DEFAULT, random);
        while pursuit.due() < Time::ZERO + Duration::from_secs(3600) {
            let (now, attempt) = (pursuit.due(), pursuit.attempt(pursuit.due()));
            made.push((now.since(Time::ZERO).as_secs(), attempt));
            if pursuit.note(now, attempt, fruit(attempt), random) {
                return (made, true);
            }
        }
        (made, false)
    }

    #[test]
    fn the_feeder_is_asked_first_then_other_residents_and_the_witnesses_only_late_and_seldom() {
        for seed in 0..20 {
            let (made, has_given_up) = run(seed, |_| Fruit::Discord);
            assert_eq!(made[0], (1, Attempt { turn: 0, is_appeal: false }));
            assert_eq!(made[1].1, Attempt { turn: 1, is_appeal: false });
            let appeals = Vec::from_iter(made.iter().filter(|it| it.1.is_appeal).map(|it| it.0));
            assert!((22..=40).contains(&appeals[0]) && appeals.len() <= 9, "{appeals:?}");
            let turns = made.iter().filter(|it| it.1.is_appeal).map(|it| it.1.turn);
            assert!(turns.eq(0..appeals.len()), "each witness must get its turn");
            assert!(has_given_up && appeals[appeals.len() - 1] >= appeals[0] + 600);
        }
    }

    #[test]
    fn neither_silence_nor_the_answers_that_residents_choose_make_a_member_give_up() {
        assert!(!run(1, |_| Fruit::Silence).1);
        assert!(!run(1, |it| if it.is_appeal { Fruit::Silence } else { Fruit::Discord }).1);
    }

    #[test]
    fn a_way_that_brings_progress_is_kept() {
        let progress = Fruit::Progress(Duration::from_secs(1));
        let (made, _) = run(1, |_| progress);
        assert!(made.iter().all(|it| it.1 == Attempt { turn: 0, is_appeal: false }));
        let (made, _) = run(1, |it| if it.is_appeal { progress } else { Fruit::Discord });
        assert!(made.iter().filter(|it| it.0 > 40).all(|it| it.1.is_appeal));
    }
}
