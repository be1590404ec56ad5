//! How much a witness is asked, and how often it takes a question that costs a large merge.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{Time, Timers};

/// A witness that has had this many questions within `WitnessTimers::witness_demand` is in demand.
const QUESTIONS_IN_DEMAND: usize = 48;

/// The recent questions to one witness, in all of its rooms.
#[derive(Debug, Default)]
pub struct Load {
    /// When the last few newcomers' questions came, the newest first.
    asked: VecDeque<Time>,
    /// When the next question about ancient events may be taken.
    next_ancient: Time,
}

impl Load {
    /// Records a newcomer's question about a large room.
    pub fn note_question(&mut self, now: Time) {
        self.asked.push_front(now);
        self.asked.truncate(QUESTIONS_IN_DEMAND);
    }

    /// Whether so many newcomers rely on the witness that it should keep its processor for them.
    pub fn is_in_demand(&self, now: Time, timers: &Timers) -> bool {
        let oldest = self.asked.get(QUESTIONS_IN_DEMAND - 1);
        oldest.is_some_and(|&at| now.since(at) < timers.witness.witness_demand)
    }

    /// Takes on a question about ancient events, or returns how long its asker has to wait.
    pub fn take_ancient_question(&mut self, now: Time, timers: &Timers) -> Result<(), Duration> {
        if now < self.next_ancient {
            return Err(self.next_ancient.since(now));
        }
        self.next_ancient = now + timers.witness.rest_after_ancient_question;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMERS: &Timers = &Timers::DEFAULT;

    #[test]
    fn a_witness_is_in_demand_only_while_many_questions_are_recent() {
        let mut load = Load::default();
        for _ in 0..QUESTIONS_IN_DEMAND {
            assert!(!load.is_in_demand(Time::ZERO, TIMERS));
            load.note_question(Time::ZERO);
        }
        assert!(load.is_in_demand(Time::ZERO, TIMERS));
        assert!(!load.is_in_demand(Time::ZERO + TIMERS.witness.witness_demand, TIMERS));
    }

    #[test]
    fn a_refused_ancient_question_does_not_prolong_the_rest() {
        let (mut load, rest) = (Load::default(), TIMERS.witness.rest_after_ancient_question);
        let mut ask_after = |time| load.take_ancient_question(Time::ZERO + time, TIMERS);
        assert_eq!(ask_after(Duration::ZERO), Ok(()));
        assert_eq!(ask_after(rest / 2), Err(rest / 2));
        assert_eq!(ask_after(rest), Ok(()));
        assert_eq!(ask_after(rest), Err(rest));
    }
}
