//! One round at a feeder, and which of its answers a member gets.

use std::collections::BTreeMap;
use std::sync::Arc;

use roomstate_certificate::marks::{Answer, Level, Mark, Question, SignedAnswer, Word};
use roomstate_event::{EventId, ServerName};

use super::{Action, Checked, Heard, KeptId, Subscriber};
use crate::feed::roster::Roster;
use crate::feed::updates::{Round, RoundId};
use crate::feed::view::Count;
use crate::{Time, Timers};

pub(super) struct Kept<C> {
    pub id: KeptId,
    /// When its question was known.
    pub began: Time,
    /// Whether the hedge has passed, after which no member waits for a better answer.
    pub is_overdue: bool,
    origin: Origin,
    check: Check<C>,
    /// Each with a bit for every base on which it agrees with the feeder's own. Those with another state are left out.
    answers: BTreeMap<ServerName, Option<(Heard, u32)>>,
    /// The witnesses that the feeder has asked itself, and when, while that question is open.
    asked: BTreeMap<ServerName, Option<Time>>,
}

enum Origin {
    Source(RoundId, Round),
    /// The feeder has asked by itself, for the members with these heads.
    Feeder(Vec<EventId>),
}

enum Check<C> {
    Running,
    Failed,
    Done(Checked<C>),
}

/// What a round has for one member.
pub(super) enum Outcome<'a, C> {
    /// More answers are due.
    Waiting,
    /// Too few have come, and no more are due.
    Hopeless,
    /// An update. It is a move if the answers vouch for the member's base.
    Update {
        checked: &'a Checked<C>,
        base: Option<usize>,
        answers: Vec<Arc<SignedAnswer>>,
        is_move: bool,
    },
}

impl<C> Kept<C> {
    pub fn of_source(id: KeptId, now: Time, source_id: RoundId, round: Round) -> Self {
        Self::new(id, now, Origin::Source(source_id, round))
    }

    pub fn of_feeder(id: KeptId, now: Time, heads: Vec<EventId>) -> Self {
        Self::new(id, now, Origin::Feeder(heads))
    }

    fn new(id: KeptId, began: Time, origin: Origin) -> Self {
        let (answers, asked) = Default::default();
        Self { id, began, is_overdue: false, origin, check: Check::Running, answers, asked }
    }

    pub fn source_id(&self) -> Option<RoundId> {
        match self.origin {
            Origin::Source(id, _) => Some(id),
            Origin::Feeder(_) => None,
        }
    }

    /// `None` while the feeder is making its own.
    pub fn question(&self) -> Option<&Arc<Question>> {
        match (&self.origin, &self.check) {
            (Origin::Source(_, round), _) => Some(&round.question),
            (_, Check::Done(checked)) => Some(&checked.question),
            _ => None,
        }
    }

    pub fn is_being_checked(&self) -> bool {
        matches!(self.check, Check::Running)
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.check, Check::Failed)
    }

    pub fn hedge_at(&self, timers: &Timers) -> Option<Time> {
        self.question().filter(|_| !self.is_overdue).map(|_| self.began + timers.feed.feed_hedge)
    }

    /// Whether it may serve a member with these present heads.
    pub fn is_for(&self, heads: &Vec<EventId>) -> bool {
        match &self.origin {
            Origin::Source(_, round) => round.question.bases.contains(heads),
            Origin::Feeder(own) => own == heads,
        }
    }

    /// Whether it is of no further use. Slow witnesses get only rounds for all and the feeder's own questions.
    pub fn has_expired(&self, now: Time, timers: &Timers) -> bool {
        let goes_to_slow = !matches!(&self.origin, Origin::Source(_, round) if !round.is_for_all);
        let lasts = if goes_to_slow { timers.feed.feed_late } else { timers.feed.feed_kept };
        now.since(self.began) >= lasts && !self.is_being_checked()
    }

    /// Whether too few of a member's witnesses have answered for it to have been sent this move.
    pub fn lacks_answers_for(&self, member: &Subscriber) -> bool {
        member.witnesses.iter().filter(|it| self.answers.contains_key(*it)).count()
            < member.threshold
    }

    /// Whether the whole move from these heads has fitted in this question, so that a round can afford it.
    pub fn is_short_from(&self, heads: &Vec<EventId>) -> bool {
        let Check::Done(Checked { question, own, .. }) = &self.check else { return false };
        let mut bases = question.bases.iter().zip(&own.answer.levels);
        bases.any(|(base, it)| base == heads && it.level == Level::Whole)
    }

    /// Whether the source looks after this witness.
    pub fn is_led(&self, name: &ServerName) -> bool {
        matches!(&self.origin, Origin::Source(_, round) if round.witnesses.contains(name))
    }

    /// The witnesses whose answers may still come.
    pub fn awaited(&self) -> impl Iterator<Item = &ServerName> {
        let led = match &self.origin {
            Origin::Source(_, round) => &round.witnesses[..],
            Origin::Feeder(_) => &[],
        };
        let asked = self.asked.iter().filter(|it| it.1.is_some()).map(|it| it.0);
        led.iter().chain(asked).filter(|it| !self.answers.contains_key(*it))
    }

    /// Those of a member's witnesses that the feeder has yet to ask itself. A new member does not wait for a round for all.
    fn left_to_feeder<'a>(&self, member: &'a Subscriber, is_new: bool) -> Vec<&'a ServerName> {
        let is_due = match &self.origin {
            Origin::Source(_, round) => round.is_for_all || is_new,
            Origin::Feeder(_) => true,
        };
        let is_left = |it: &&ServerName| !self.is_led(it) && !self.asked.contains_key(*it);
        let left = Vec::from_iter(member.witnesses.iter().filter(|it| is_due && is_left(it)));
        // The others are asked only once those that the source looks after have proven too few.
        let may_do = |it: &&ServerName| match self.answers.get(*it) {
            Some(answer) => answer.is_some(),
            None => self.is_led(it) && !self.is_overdue,
        };
        let is_enough = || member.witnesses.iter().filter(may_do).count() >= member.threshold;
        if left.is_empty() || is_enough() { Vec::new() } else { left }
    }

    /// Asks them. Outside a round for all, a slow one gets a question only now and then: members change feeders when
    /// witnesses are overloaded, and must not add to that.
    pub fn ask_left_out(
        &mut self,
        now: Time,
        (member, is_new): (&Subscriber, bool),
        (roster, timers): (&mut Roster, &Timers),
    ) -> Vec<Action<C>> {
        let Some(question) = self.question().cloned() else { return Vec::new() };
        // A witness that is free again joins a question that others have, and begins no old one.
        let is_begun = self.source_id().is_some() || !self.asked.is_empty();
        if now.since(self.began)
            >= if is_begun { timers.feed.feed_kept } else { timers.feed.feed_round }
        {
            return Vec::new();
        }
        let mut names = self.left_to_feeder(member, is_new);
        let is_for_all = matches!(&self.origin, Origin::Source(_, round) if round.is_for_all);
        names.retain(|it| roster.may_ask(now, it) && (is_for_all || !roster.is_busy(now, it)));
        let asked = member.witnesses.iter().filter(|it| self.asked.contains_key(*it));
        if self.source_id().is_none() && asked.count() + names.len() < member.threshold {
            return Vec::new();
        }
        let ask = |name: &ServerName| {
            roster.note_question(now, name);
            self.asked.insert(name.clone(), Some(now));
            Action::Ask(self.id, name.clone(), question.clone())
        };
        names.into_iter().map(ask).collect()
    }

    /// Returns when it was put.
    pub fn end_question(&mut self, name: &ServerName) -> Option<Time> {
        self.asked.get_mut(name)?.take()
    }

    pub fn note_check(&mut self, now: Time, checked: Option<Checked<C>>) {
        if self.source_id().is_none() {
            self.began = now;
        }
        self.check = checked.map_or(Check::Failed, Check::Done);
        let early = std::mem::take(&mut self.answers).into_values().flatten();
        early.for_each(|(heard, _)| self.note_answer(heard));
    }

    pub fn note_answer(&mut self, heard: Heard) {
        let agreement = match &self.check {
            Check::Done(checked) => agreement(&checked.own.answer, &heard.signed.answer),
            Check::Running | Check::Failed => Some(0),
        };
        let name = heard.signed.signature.server.as_str().into();
        self.answers.entry(name).or_insert(agreement.map(|bits| (heard, bits)));
    }

    /// `is_awaited` says whether a witness is worth waiting for until the hedge.
    pub fn outcome(
        &self,
        member: &Subscriber,
        is_awaited: impl Fn(&ServerName) -> bool,
    ) -> Outcome<'_, C> {
        let Check::Done(checked) = &self.check else { return Outcome::Waiting };
        let base_of = |heads| checked.question.bases.iter().position(|it| it == heads);
        let base = member.bases.iter().find_map(|it| base_of(&it.heads));
        let heard = member.witnesses.iter().filter_map(|it| self.answers.get(it)?.as_ref());
        let is_good = |(heard, bits): &&(Heard, u32)| {
            !heard.is_outdated && base.is_none_or(|base| bits >> base & 1 == 1)
        };
        let signed = |it: &(Heard, u32)| it.0.signed.clone();
        let mut answers =
            Vec::from_iter(heard.clone().filter(is_good).take(member.threshold).map(signed));
        if answers.len() < member.threshold {
            let is_due = |it: &ServerName| member.witnesses.contains(it) && is_awaited(it);
            if !self.is_overdue && self.awaited().any(is_due) {
                return Outcome::Waiting;
            }
            answers = heard.map(signed).collect();
        }
        let said = answers.iter().map(|it| &it.answer).collect();
        match Count::of_checked(&checked.question, said, member.threshold) {
            Some(count) => {
                let is_move = base.is_some_and(|base| count.level_of(base).level >= Level::Safe);
                Outcome::Update { checked, base, answers, is_move }
            }
            None if !self.is_overdue && self.awaited().any(|it| member.witnesses.contains(it)) => {
                Outcome::Waiting
            }
            None => Outcome::Hopeless,
        }
    }
}

/// `threshold` of some answers that agree with the feeder's `own` on every base, if there are so many.
pub fn choose_answers<'a>(
    own: &SignedAnswer,
    answers: impl Iterator<Item = &'a Arc<SignedAnswer>>,
    threshold: usize,
) -> Option<Vec<Arc<SignedAnswer>>> {
    let all = own.answer.levels.len() as u32;
    let agreeing = answers
        .filter(|it| agreement(&own.answer, &it.answer).is_some_and(|it| it.count_ones() == all));
    Some(Vec::from_iter(agreeing.take(threshold).cloned())).filter(|it| it.len() == threshold)
}

/// A bit for each base for which an answer serves a member as well as the feeder's `own` would. `None` if it has
/// another state, or cannot be to the same question.
fn agreement(own: &Answer, answer: &Answer) -> Option<u32> {
    if (own.levels.len(), own.marks.len()) != (answer.levels.len(), answer.marks.len()) {
        return None;
    }
    let is_same = match (&own.word, &answer.word) {
        (Word::Statement(own), Word::Statement(signed)) => own.statement == signed.statement,
        (own, word) => own.state_hash() == word.state_hash(),
    };
    let differences = |(own, mark): (&Option<Mark>, &Option<Mark>)| match (own, mark) {
        (None, _) => 0,
        (Some(own), Some(mark)) if (own.judgement, own.is_in) == (mark.judgement, mark.is_in) => {
            own.new_for ^ mark.new_for
        }
        _ => u32::MAX,
    };
    let differing =
        own.marks.iter().zip(&answer.marks).map(differences).fold(0, |all, it| all | it);
    let levels = own.levels.iter().zip(&answer.levels).enumerate();
    let as_good = levels.filter(|(_, (own, it))| {
        it.level >= own.level && (it.is_far, it.is_crossed) == (own.is_far, own.is_crossed)
    });
    is_same.then(|| as_good.fold(0, |all, (index, _)| all | 1 << index) & !differing)
}

#[cfg(test)]
mod tests {
    use roomstate_certificate::Hash;
    use roomstate_certificate::marks::{Listed, Span};

    use super::super::bench::Bench;
    use super::*;

    #[test]
    fn an_answer_to_a_question_of_another_shape_is_left_out() {
        let id = EventId::from_bytes([1; 32]);
        let answer = |bases, events| {
            let (bases, events) =
                (vec![vec![id]; bases], vec![Listed { id, state_hash: Hash::EMPTY }; events]);
            let question = Question { create: id, heads: vec![id], bases, span: Span::ALL, events };
            Bench::new(1).answer("a", &question).answer.clone()
        };
        let others = [answer(1, 1), answer(0, 1), answer(2, 1), answer(1, 0), answer(1, 2)];
        assert_eq!(
            others.map(|it| agreement(&answer(1, 1), &it)),
            [Some(1), None, None, None, None]
        );
    }
}
