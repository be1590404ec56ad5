//! A question that a member has put to its witnesses itself, and what it reads from their marks outside a move.

use std::collections::BTreeSet;

use roomstate_certificate::Hash;
use roomstate_certificate::marks::{Answer, BaseLevel, Judgement, Level, Listed, Question};
use roomstate_event::EventId;

use super::count::{Count, agreed};

/// A question with the answers of its [`Count`], which it owns.
#[derive(Clone, Debug)]
pub struct Agreement {
    question: Question,
    answers: Vec<Answer>,
    state_hash: Hash,
    threshold: usize,
}

/// What enough witnesses state alike of one listed event. A part is `None` if too few do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Facts {
    /// The event. Its state hash is true if any part is known, unless the question is about descent.
    pub listed: Listed,
    /// What a timeline does with it at the heads.
    pub judgement: Option<Judgement>,
    /// Whether the rules have accepted it. Witnesses that differ on the judgement may agree on this.
    pub is_accepted: Option<bool>,
    /// Whether users get it. The same holds.
    pub is_shown: Option<bool>,
    /// Whether the heads lead to it.
    pub is_in: Option<bool>,
}

impl Agreement {
    /// The question.
    pub fn question(&self) -> &Question {
        &self.question
    }

    /// The count, without another check of the signatures.
    pub fn count(&self) -> Count<'_> {
        let Self { question, answers, state_hash, threshold } = self;
        Count {
            question,
            answers: answers.iter().collect(),
            state_hash: *state_hash,
            threshold: *threshold,
        }
    }
}

impl Agreement {
    /// Takes each mark out of the count that the `feeder`'s own contradicts, unless an independent witness has
    /// given it too. That is for a room's notaries, of which one is enough otherwise.
    pub fn seconded(
        mut self,
        feeder: &Answer,
        are_independent: impl Fn(&str, &str) -> bool,
    ) -> Self {
        let all = self.answers.clone();
        for (answer, as_given) in self.answers.iter_mut().zip(&all) {
            let others = Vec::from_iter(
                all.iter().filter(|it| are_independent(it.word.signer(), as_given.word.signer())),
            );
            for (index, mark) in answer.marks.iter_mut().enumerate() {
                let is_alike = |other: &Answer| are_alike([as_given, other], index);
                let is_seconded = others.iter().any(|it| is_alike(it) == Some(true));
                mark.take_if(|_| is_alike(feeder) == Some(false) && !is_seconded);
            }
        }
        self
    }
}

/// Whether two answers say the same of one event, unless one has no mark for it.
fn are_alike([one, other]: [&Answer; 2], index: usize) -> Option<bool> {
    let (ours, theirs) = ((*one.marks.get(index)?)?, (*other.marks.get(index)?)?);
    let levels = one.levels.iter().zip(&other.levels).enumerate();
    let mut known = levels.filter(|(_, (a, b))| a.level.min(b.level) != Level::Unknown);
    let is_as_new = known.all(|(base, _)| ours.is_new_for(base) == theirs.is_new_for(base));
    Some((ours.judgement, ours.is_in) == (theirs.judgement, theirs.is_in) && is_as_new)
}

impl From<Count<'_>> for Agreement {
    fn from(Count { question, answers, state_hash, threshold }: Count) -> Self {
        let answers = answers.into_iter().cloned().collect();
        Self { question: question.clone(), answers, state_hash, threshold }
    }
}

impl Count<'_> {
    /// What is known of each listed event, in the order of the list.
    pub fn facts(&self) -> impl Iterator<Item = Facts> {
        self.question.events.iter().enumerate().map(|(index, &listed)| {
            let marks = || self.answers.iter().filter_map(|it| it.marks[index]);
            let reaches = |least| agreed(marks().map(|it| it.judgement >= least), self.threshold);
            Facts {
                is_accepted: reaches(Judgement::Hidden),
                is_shown: reaches(Judgement::Shown),
                listed,
                judgement: agreed(marks().map(|it| it.judgement), self.threshold),
                is_in: agreed(marks().map(|it| it.is_in), self.threshold),
            }
        })
    }

    /// The listed events that the base with this index leads to, unless one is undecided.
    pub fn led_to_by(&self, base: usize) -> Option<BTreeSet<EventId>> {
        let mut ancestors = BTreeSet::new();
        for tally in self.question.bases.get(base).map(|_| self.tallies(base))? {
            ancestors.extend((!tally.is_new?).then_some(tally.id));
        }
        Some(ancestors)
    }

    /// How complete the list is for the base with this index.
    pub fn level_of(&self, base: usize) -> BaseLevel {
        let unknown = BaseLevel { level: Level::Unknown, is_far: false, is_crossed: false };
        self.question.bases.get(base).map_or(unknown, |_| self.level(base))
    }
}

#[cfg(test)]
mod tests {
    use roomstate_certificate::marks::{Mark, Span, Word};
    use roomstate_certificate::{Attestation, Freshness};
    use roomstate_event::SigningKey;

    use super::*;

    const ID: EventId = EventId::from_bytes([1; 32]);

    fn answer((server, judgement): (&str, Judgement)) -> Answer {
        let (state_hash, members, sources) = (Hash::EMPTY, Hash::EMPTY, BTreeSet::new());
        let attestation =
            Attestation { create: ID, heads: vec![ID], state_hash, members, entries: 1, sources };
        let key = SigningKey::from_seed(server, "ed25519:1", [1; 32]);
        let word = Word::Attestation(attestation.sign(Freshness::UNKNOWN, &key));
        Answer {
            word,
            levels: Vec::new(),
            marks: vec![Some(Mark { judgement, is_in: true, new_for: 0 })],
        }
    }

    #[test]
    fn a_notary_s_mark_that_the_feeder_contradicts_needs_a_second_family() {
        use Judgement::{Hidden, Shown};
        let events = vec![Listed { id: ID, state_hash: Hash::EMPTY }];
        let question =
            Question { create: ID, heads: vec![ID], bases: Vec::new(), span: Span::ALL, events };
        for (notaries, expected) in [
            (&[("a", Shown)][..], Some(Shown)),
            (&[("a", Hidden)], None),
            (&[("a", Hidden), ("b", Shown)], Some(Shown)),
            (&[("a", Hidden), ("a2", Hidden)], None),
            (&[("a", Hidden), ("b", Hidden)], Some(Hidden)),
        ] {
            let answers = Vec::from_iter(notaries.iter().copied().map(answer));
            let count = Count::of_checked(&question, answers.iter().collect(), 1).unwrap();
            let are_independent = |one: &str, other: &str| one[..1] != other[..1];
            let seconded =
                Agreement::from(count).seconded(&answer(("feeder", Shown)), are_independent);
            assert_eq!(
                seconded.count().facts().next().unwrap().judgement,
                expected,
                "{notaries:?}"
            );
        }
    }
}
