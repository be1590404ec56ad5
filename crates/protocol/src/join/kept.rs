//! A resident's store of witnesses' statements, for newcomers whose witnesses have just gone down.
//!
//! While newcomers name witnesses, the resident asks those about its own parents every few
//! seconds. When too few of a newcomer's witnesses answer, its template stays on the last parents
//! that enough of them have signed, and brings those signatures.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use roomstate_certificate::Signed;
use roomstate_event::{EventId, ServerName};

use super::TemplateQuery;
use crate::witness::Clocks;
use crate::{Now, Time, Timers};

/// How many names are remembered. Anybody who may join can name any.
const MAX_NAMED: usize = 256;
/// How many of those are asked: the residents that were named most often.
const MAX_ASKED: usize = 32;

/// One room's kept statements.
#[derive(Debug, Default)]
pub struct KeptStatements {
    /// How often each witness was named, and when last.
    named: BTreeMap<ServerName, (u32, Time)>,
    /// The witnesses that did not answer in the last round.
    silent: BTreeSet<ServerName>,
    /// What the last few rounds have brought, the newest first.
    rounds: VecDeque<SignedParents>,
}

/// Parents for a template, with witnesses' statements on them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedParents {
    /// The parents.
    pub parents: Vec<EventId>,
    /// The statements, at most one from each witness.
    pub statements: Vec<Signed>,
}

impl KeptStatements {
    /// Notes the witnesses that a newcomer has named. Returns whether there were none before, so
    /// that the rounds have to be started.
    pub fn note_named(&mut self, witnesses: &[ServerName], now: Now) -> bool {
        let was_idle = self.named.is_empty();
        for witness in witnesses {
            if self.named.len() < MAX_NAMED || self.named.contains_key(witness) {
                let (count, last) = self.named.entry(witness.clone()).or_default();
                (*count, *last) = (count.saturating_add(1), now.time);
            }
        }
        was_idle && !self.named.is_empty()
    }

    /// The witnesses to ask in this round. If there are none, the rounds end.
    pub fn begin_round(
        &mut self,
        mut is_resident: impl FnMut(&str) -> bool,
        now: Now,
        timers: &Timers,
    ) -> Vec<ServerName> {
        self.named.retain(|name, (_, last)| {
            now.since(*last) < timers.join.witness_interest && is_resident(name)
        });
        if self.named.is_empty() {
            *self = Self::default();
        }
        let mut named = Vec::from_iter(&self.named);
        named.sort_by_key(|(_, (count, _))| std::cmp::Reverse(*count));
        named.into_iter().take(MAX_ASKED).map(|(name, _)| name.clone()).collect()
    }

    /// Keeps what a round has brought. The resident has computed the same statement itself.
    pub fn end_round(&mut self, asked: Vec<ServerName>, round: SignedParents, timers: &Timers) {
        let has_signed = |name: &str| round.statements.iter().any(|it| it.signature.server == name);
        self.silent = asked.into_iter().filter(|name| !has_signed(name)).collect();
        self.rounds.push_front(round);
        let rounds = timers.join.stale_join.div_duration_f64(timers.join.kept_statements_round);
        self.rounds.truncate(rounds as usize + 1);
    }

    /// The newest parents that enough of a newcomer's witnesses have signed, if too few of them
    /// answer. If this resident, `own_name`, is one of them, it can sign when it is asked.
    ///
    /// A rare witness was often in no round before a popular one went down. So a newcomer that asks
    /// for signed parents gets parents that the silent ones have signed, and asks the others about
    /// those.
    pub fn for_template(
        &self,
        query: &TemplateQuery,
        own_name: &str,
        now: Now,
        timers: &Timers,
    ) -> Option<SignedParents> {
        let answering = query.witnesses.iter().filter(|name| !self.silent.contains(*name)).count();
        if answering >= query.threshold && !query.wants_signed {
            return None;
        }
        let own = usize::from(query.witnesses.iter().any(|name| *name == *own_name));
        let counts = |signed: &&Signed| {
            let age = Clocks::default().age_of(&signed.signature, now).restrictions;
            query.witnesses.iter().any(|name| *name == *signed.signature.server)
                && age.saturating_add(timers.join.template_patience) < timers.join.stale_join
        };
        let mut rounds = self.rounds.iter().map(|round| SignedParents {
            parents: round.parents.clone(),
            statements: round.statements.iter().filter(counts).cloned().collect(),
        });
        let with = |needed: usize| rounds.clone().find(|it| it.statements.len() >= needed.max(1));
        let stands_in = |SignedParents { statements, .. }: &SignedParents| {
            let is_silent = |it: &&Signed| self.silent.contains(it.signature.server.as_str());
            let kept = statements.iter().filter(is_silent).count();
            query.wants_signed && kept > 0 && kept + answering >= query.threshold
        };
        // Our own signature is of no use if we turn out to be the sender.
        let enough = with(query.threshold).or_else(|| with(query.threshold.saturating_sub(own)));
        enough.or_else(|| rounds.find(stands_in))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::join::tests::{id, signed, statement};

    const TIMERS: Timers = Timers::DEFAULT;

    fn at(seconds: u64) -> Now {
        Now::default() + Duration::from_secs(1000 + seconds)
    }

    fn query(wants_signed: bool) -> TemplateQuery {
        TemplateQuery { witnesses: vec!["a".into(), "b".into()], threshold: 2, wants_signed }
    }

    /// A round at the time `seconds`, about the parent of that number.
    fn round(kept: &mut KeptStatements, seconds: u8, answering: &[&str]) {
        let (now, parent) = (at(seconds.into()), id(seconds));
        let asked = kept.begin_round(|_| true, now, &TIMERS);
        let sign = |name: &&str| signed(name, statement(parent, false), now.unix_ms as u64);
        let statements = answering.iter().map(sign).collect();
        kept.end_round(asked, SignedParents { parents: vec![parent], statements }, &TIMERS);
    }

    #[test]
    fn a_template_stays_on_the_last_signed_parents_while_too_few_answer_and_they_are_recent() {
        let mut kept = KeptStatements::default();
        let parents = |kept: &KeptStatements, wants_signed, seconds| {
            kept.for_template(&query(wants_signed), "us", at(seconds), &TIMERS).map(|it| it.parents)
        };
        assert!(kept.note_named(&query(false).witnesses, at(0)));
        [0, 5].into_iter().for_each(|seconds| round(&mut kept, seconds, &["a", "b"]));
        assert_eq!((parents(&kept, false, 6), parents(&kept, true, 6)), (None, Some(vec![id(5)])));
        [10, 15, 20, 25, 30].into_iter().for_each(|seconds| round(&mut kept, seconds, &["a"]));
        assert_eq!(
            (parents(&kept, false, 33), parents(&kept, false, 35)),
            (Some(vec![id(5)]), None)
        );
    }

    #[test]
    fn a_kept_signature_stands_in_for_a_silent_witness_beside_one_that_was_never_asked() {
        let mut kept = KeptStatements::default();
        kept.note_named(&["a".into()], at(0));
        round(&mut kept, 0, &["a"]);
        let parents = |kept: &KeptStatements, wants_signed, seconds| {
            kept.for_template(&query(wants_signed), "us", at(seconds), &TIMERS).map(|it| it.parents)
        };
        assert_eq!(parents(&kept, true, 1), None);
        round(&mut kept, 5, &[]);
        assert_eq!((parents(&kept, false, 6), parents(&kept, true, 6)), (None, Some(vec![id(0)])));
        assert_eq!(parents(&kept, true, 30), None);
    }

    #[test]
    fn only_residents_are_asked_and_only_while_newcomers_name_them() {
        let mut kept = KeptStatements::default();
        kept.note_named(&query(false).witnesses, at(0));
        assert!(!kept.note_named(&query(false).witnesses, at(1)));
        assert_eq!(kept.begin_round(|name| name == "b", at(2), &TIMERS), [ServerName::from("b")]);
        assert!(
            kept.begin_round(|_| true, at(2) + TIMERS.join.witness_interest, &TIMERS).is_empty()
        );
        assert!(kept.note_named(&query(false).witnesses, at(200)));
    }
}
