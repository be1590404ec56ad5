//! What enough witnesses state alike about one question.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_certificate::marks::{Answer, BaseLevel, Judgement, Level, Question, SignedAnswer};
use roomstate_certificate::{Hash, Policy};
use roomstate_event::{EventId, Keys, ServerName};

/// The answers of at least `threshold` witnesses that agree on the state after a question's heads.
#[derive(Debug)]
pub struct Count<'a> {
    pub(super) question: &'a Question,
    pub(super) answers: Vec<&'a Answer>,
    pub(super) state_hash: Hash,
    pub(super) threshold: usize,
}

/// Whose answers a member counts.
pub struct Voters<'a> {
    /// Its witnesses, and their threshold.
    pub policy: &'a Policy,
    /// Their keys.
    pub keys: &'a Keys,
    /// The servers whose word its operator takes at a gap.
    pub sources: &'a [ServerName],
    /// Those that never count: the server that has handed the answers over, and anybody who is convicted.
    pub is_excluded: &'a dyn Fn(&str) -> bool,
}

/// What is known of one listed event, for one base. A part is `None` if too few state it alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Tally {
    pub id: EventId,
    pub judgement: Option<Judgement>,
    pub is_in: Option<bool>,
    pub is_new: Option<bool>,
    /// At least one witness says that the heads lead to it.
    pub may_be_in: bool,
    /// It is old only by the word of witnesses that have crossed a gap, and so cannot tell.
    pub is_old_by_guess: bool,
}

impl<'a> Count<'a> {
    /// Checks the signatures, and counts each witness and each key once.
    pub fn of(question: &'a Question, signed: &'a [SignedAnswer], voters: &Voters) -> Option<Self> {
        let (mut signers, mut keys) = (BTreeSet::new(), BTreeSet::new());
        let counts = |it: &&'a SignedAnswer| {
            let server = it.signature.server.as_str();
            voters.policy.witnesses().contains(server)
                && !(voters.is_excluded)(server)
                && signers.insert(server)
                && (it.check(question, voters.keys, voters.sources))
                    .is_ok_and(|key| keys.insert(*key.as_bytes()))
        };
        let answers = signed.iter().filter(counts).map(|it| &it.answer);
        Self::of_checked(question, answers.collect(), voters.policy.threshold())
    }

    pub(crate) fn of_checked(
        question: &'a Question,
        mut answers: Vec<&'a Answer>,
        threshold: usize,
    ) -> Option<Self> {
        let state_hash = agreed(answers.iter().filter_map(|it| it.word.state_hash()), threshold)?;
        answers.retain(|it| it.word.state_hash() == Some(state_hash));
        Some(Self { question, answers, state_hash, threshold })
    }

    /// The hash of the state after the heads.
    pub fn state_hash(&self) -> Hash {
        self.state_hash
    }

    /// The answers that agree on it.
    pub fn answers(&self) -> &[&'a Answer] {
        &self.answers
    }

    /// Whether too few of them have resolved the heads from the create event on.
    pub fn is_attested(&self) -> bool {
        self.answers.iter().filter(|it| it.word.sources().is_none()).count() < self.threshold
    }

    pub(super) fn base_of(&self, heads: &[EventId]) -> Option<usize> {
        self.question.bases.iter().position(|it| it == heads)
    }

    /// The highest level that enough vouch for. A far witness has not sought all overtaken events, so it
    /// must not make up the number for a near one.
    pub(super) fn level(&self, base: usize) -> BaseLevel {
        let among = |is_far| {
            let said =
                self.answers.iter().map(|it| it.levels[base]).filter(|it| it.is_far == is_far);
            let mut levels = Vec::from_iter(said.clone().map(|it| it.level));
            levels.sort_unstable();
            let level = levels.into_iter().nth_back(self.threshold - 1).unwrap_or(Level::None);
            let sure = said.filter(|it| it.level >= level && !it.is_crossed);
            BaseLevel {
                level,
                is_far,
                is_crossed: level > Level::None && sure.count() < self.threshold,
            }
        };
        Some(among(false)).filter(|it| it.level > Level::None).unwrap_or_else(|| among(true))
    }

    pub(super) fn tallies(&self, base: usize) -> impl Iterator<Item = Tally> {
        self.question.events.iter().enumerate().map(move |(index, listed)| {
            let votes = || {
                self.answers.iter().filter_map(move |it| Some((it.marks[index]?, it.levels[base])))
            };
            let on_base = || votes().filter(|(_, said)| said.level != Level::Unknown);
            let is_old = agreed(on_base().map(|(it, _)| !it.is_new_for(base)), self.threshold);
            let is_new = is_old.map(|it| !it);
            let sure = on_base().filter(|(it, said)| !it.is_new_for(base) && !said.is_crossed);
            Tally {
                id: listed.id,
                judgement: agreed(votes().map(|(it, _)| it.judgement), self.threshold),
                is_in: agreed(votes().map(|(it, _)| it.is_in), self.threshold),
                is_new,
                may_be_in: votes().any(|(it, _)| it.is_in),
                is_old_by_guess: is_new == Some(false) && sure.count() < self.threshold,
            }
        })
    }
}

/// The least of the values that have enough votes. Each of those has an honest witness's.
pub(super) fn agreed<T: Ord>(votes: impl Iterator<Item = T>, threshold: usize) -> Option<T> {
    let mut counts = BTreeMap::new();
    votes.for_each(|vote| *counts.entry(vote).or_insert(0) += 1);
    counts.into_iter().find(|(_, count)| *count >= threshold).map(|(vote, _)| vote)
}

#[cfg(test)]
mod tests {
    use roomstate_certificate::marks::{Span, Word};
    use roomstate_certificate::{Attestation, Freshness};
    use roomstate_event::SigningKey;

    use super::*;

    const SOURCE: &str = "source";

    fn question() -> Question {
        let id = |byte| EventId::from_bytes([byte; 32]);
        Question {
            create: id(0),
            heads: vec![id(2)],
            bases: vec![vec![id(1)]],
            span: Span::ALL,
            events: Vec::new(),
        }
    }

    /// A server whose name begins with a capital letter has the key of the one with the small letter.
    fn key(server: &str) -> SigningKey {
        SigningKey::from_seed(server, "ed25519:1", [server.as_bytes()[0].to_ascii_lowercase(); 32])
    }

    fn answer(server: &str, state: u8, level: BaseLevel) -> SignedAnswer {
        let Question { create, heads, .. } = question();
        let (state_hash, sources) = (Hash([state; 32]), [SOURCE.into()].into());
        let attestation =
            Attestation { create, heads, state_hash, members: state_hash, entries: 1, sources };
        let word = Word::Attestation(attestation.sign(Freshness::UNKNOWN, &key(server)));
        Answer { word, levels: vec![level], marks: Vec::new() }.sign(
            &question(),
            Vec::new(),
            &key(server),
        )
    }

    /// The level, if two of the witnesses agree.
    fn count(answers: &[SignedAnswer], sources: &[ServerName]) -> Option<BaseLevel> {
        let mut keys = Keys::default();
        for key in ["a", "A", "b", "c", "feeder", "stranger"].map(key) {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        let policy = Policy::new(["a", "A", "b", "c", "feeder"].map(Into::into), 2).unwrap();
        let voters =
            Voters { policy: &policy, keys: &keys, sources, is_excluded: &|it| it == "feeder" };
        Count::of(&question(), answers, &voters).map(|it| it.level(0))
    }

    const fn near(level: Level) -> BaseLevel {
        BaseLevel { level, is_far: false, is_crossed: false }
    }

    #[test]
    fn only_distinct_witnesses_with_one_state_and_named_sources_count() {
        let with = |second, state| {
            [answer("a", 1, near(Level::Whole)), answer(second, state, near(Level::Whole))]
        };
        assert!(count(&with("b", 1), &[SOURCE.into()]).is_some());
        assert_eq!(count(&with("b", 1), &[]), None);
        for (second, state) in [("a", 1), ("A", 1), ("feeder", 1), ("stranger", 1), ("b", 2)] {
            assert_eq!(count(&with(second, state), &[SOURCE.into()]), None, "{second}");
        }
    }

    #[test]
    fn a_level_needs_enough_witnesses_that_are_all_near_or_all_far() {
        let far = |level| BaseLevel { is_far: true, ..near(level) };
        for (said, expected) in [
            ([near(Level::Whole), near(Level::Safe), near(Level::None)], near(Level::Safe)),
            ([near(Level::Whole), near(Level::Whole), far(Level::Safe)], near(Level::Whole)),
            ([near(Level::Whole), far(Level::Safe), far(Level::Safe)], far(Level::Safe)),
            ([near(Level::Whole), far(Level::Safe), near(Level::None)], far(Level::None)),
        ] {
            let answers = Vec::from_iter(
                ["a", "b", "c"].iter().zip(said).map(|(it, level)| answer(it, 1, level)),
            );
            assert_eq!(count(&answers, &[SOURCE.into()]), Some(expected), "{said:?}");
        }
    }
}
