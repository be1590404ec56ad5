//! How much a witness is asked.

use std::collections::VecDeque;

use crate::{Time, Timers};

/// A witness that has had this many questions within `WitnessTimers::witness_demand` is in demand.
const QUESTIONS_IN_DEMAND: usize = 48;

/// The recent questions to one witness, in all of its rooms.
#[derive(Debug, Default)]
pub struct Load {
    /// When the last few newcomers' questions came, the newest first.
    asked: VecDeque<Time>,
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
}
