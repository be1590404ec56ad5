//! Which disputes a resident takes on. The rounds of one are [`roomstate_room::Dispute`]'s.

use std::collections::HashMap;

use roomstate_event::ServerName;

use crate::{Time, Timers};

const MAX_AT_ONCE: usize = 4;

/// One server's disputes, in all its rooms.
#[derive(Debug, Default)]
pub struct DisputeBudget {
    under_way: usize,
    /// The servers that did not answer in a costly dispute, and until when they are left alone.
    silent: HashMap<ServerName, Time>,
}

/// Why a dispute is not begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Declined {
    /// The accused has just been silent. Otherwise it could have the same work done again and again.
    Silent,
    /// Too many others are under way.
    Busy,
}

impl DisputeBudget {
    /// Counts a dispute with `accused` as under way, until [`end`](Self::end) is called.
    pub fn begin(&mut self, now: Time, accused: &ServerName) -> Result<(), Declined> {
        self.silent.retain(|_, until| now < *until);
        if self.silent.contains_key(accused) {
            return Err(Declined::Silent);
        } else if self.under_way >= MAX_AT_ONCE {
            return Err(Declined::Busy);
        }
        self.under_way += 1;
        Ok(())
    }

    /// Says that a dispute has ended, in whatever way.
    pub fn end(&mut self) {
        self.under_way -= 1;
    }

    /// Says that `accused` did not answer in a dispute about a large room.
    pub fn note_silence(&mut self, now: Time, accused: ServerName, timers: &Timers) {
        self.silent.insert(accused, now + timers.witness.rest_after_silence);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_server_is_left_alone_for_a_while_and_takes_no_place_from_others() {
        let (mut budget, timers) = (DisputeBudget::default(), &Timers::DEFAULT);
        let [silent, other] = ["silent", "other"].map(ServerName::from);
        budget.note_silence(Time::ZERO, silent.clone(), timers);
        assert_eq!(budget.begin(Time::ZERO, &silent), Err(Declined::Silent));
        (0..MAX_AT_ONCE).for_each(|_| budget.begin(Time::ZERO, &other).unwrap());
        let later = Time::ZERO + timers.witness.rest_after_silence;
        assert_eq!(budget.begin(later, &silent), Err(Declined::Busy));
        budget.end();
        assert_eq!(budget.begin(later, &silent), Ok(()));
    }
}
