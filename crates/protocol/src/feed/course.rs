//! Whether one feed is still in step with its member.
//!
//! A feeder takes the member to have made each move that it sends. So after a refusal, or a move by another feed, only a
//! new subscription lets it start from the member's heads again.

use roomstate_event::EventId;

use super::updates::Subscription;

/// What a member notes of one subscription.
pub struct Course {
    /// Where the feeder takes the member to be.
    heads: Vec<EventId>,
    /// How many updates in a row the member has refused of this feed, and had of the one before it.
    refusals: usize,
    earlier_refusals: usize,
}

impl Course {
    /// That of a new feed. The same feeder's last one has ended after so many refusals in a row.
    pub fn new(subscription: &Subscription, earlier_refusals: usize) -> Self {
        let heads = subscription.bases.first().map(|it| it.heads.clone()).unwrap_or_default();
        Self { heads, refusals: 0, earlier_refusals }
    }

    /// Whether its next update may take the member back from its `present` heads.
    ///
    /// A feeder that does not know those could mostly go on from them, so it is told first. That holds only for its first
    /// try, or another feeder could keep the member on its branch by moving it all the time.
    pub fn may_rewind(&self, present: &[EventId]) -> bool {
        self.heads == present || self.earlier_refusals > 0
    }

    /// Notes an update with these heads.
    pub fn note(&mut self, heads: Vec<EventId>, is_taken: bool) {
        match is_taken {
            true => *self = Self { heads, refusals: 0, earlier_refusals: 0 },
            false => self.refusals += 1,
        }
    }

    /// Whether to subscribe anew. That is so at the first refusal, and after twice as many each time that it has not helped.
    pub fn is_lost(&self) -> bool {
        self.refusals >= 1.max(2 * self.earlier_refusals)
    }

    /// How many updates in a row the member has refused.
    pub fn refusals(&self) -> usize {
        self.refusals
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::feed::updates::Base;

    fn heads(byte: u8) -> Vec<EventId> {
        vec![EventId::from_bytes([byte; 32])]
    }

    fn course(earlier_refusals: usize) -> Course {
        let (join, bases) = (heads(0)[0], vec![Base { heads: heads(1), events: Vec::new() }]);
        Course::new(
            &Subscription { join, bases, witnesses: Vec::new(), threshold: 1 },
            earlier_refusals,
        )
    }

    #[test]
    fn a_feed_that_another_has_overtaken_rewinds_only_at_its_second_try() {
        assert!(course(0).may_rewind(&heads(1)) && !course(0).may_rewind(&heads(2)));
        let mut second = course(1);
        assert!(second.may_rewind(&heads(2)));
        second.note(heads(3), true);
        assert!(second.may_rewind(&heads(3)) && !second.may_rewind(&heads(4)));
    }

    #[test]
    fn a_member_subscribes_anew_less_often_while_that_does_not_help() {
        let next = |earlier: &usize| {
            let mut course = course(*earlier);
            while !course.is_lost() {
                course.note(heads(2), false);
            }
            Some(course.refusals())
        };
        assert!(std::iter::successors(Some(0), next).take(5).eq([0, 1, 2, 4, 8]));
    }
}
