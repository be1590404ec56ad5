//! What the newcomer's witnesses have signed about one set of parents.

use std::collections::BTreeMap;
use std::time::Duration;

use roomstate_certificate::{At, Signed, Statement};
use roomstate_event::ServerName;

use super::Failure;
use super::request::Request;
use crate::Now;
use crate::keys::NotaryFamilies;
use crate::witness::Clocks;

/// The witnesses' statements on one set of parents.
#[derive(Debug)]
pub(super) struct Quorum {
    pub at: At,
    /// The server that has proposed those parents.
    pub via: ServerName,
    threshold: usize,
    /// Empty unless the witnesses are the room's notaries.
    pub families: NotaryFamilies,
    /// Empty until the witnesses are asked. Statements that came with a template need no question.
    pub questions: BTreeMap<ServerName, Request>,
    pub votes: BTreeMap<ServerName, Vote>,
}

/// One witness's statement.
#[derive(Debug)]
pub(super) struct Vote {
    pub signed: Signed,
    /// How far behind the witness finds the parents, if the newcomer has asked it itself.
    pub behind: Option<usize>,
}

impl Quorum {
    pub fn new(at: At, via: ServerName, threshold: usize) -> Self {
        let families = NotaryFamilies::default();
        Self { at, via, threshold, families, questions: BTreeMap::new(), votes: BTreeMap::new() }
    }

    /// Drops the statements that came with a template once they are `lifetime` old by our own
    /// clock. A contact could otherwise use them for ever, by making live witnesses fail.
    pub fn expire_kept(&mut self, lifetime: Duration, now: Now) {
        let age = |vote: &Vote| Clocks::default().age_of(&vote.signed.signature, now).restrictions;
        self.votes.retain(|_, vote| vote.behind.is_some() || age(vote) < lifetime);
    }

    /// The votes for exactly this statement. Those of the sender and its family never count.
    pub fn supporting(&self, statement: &Statement, sender: &str) -> Vec<&Vote> {
        let others =
            self.votes.iter().filter(|(witness, _)| self.families.are_independent(witness, sender));
        others.map(|(_, vote)| vote).filter(|vote| vote.signed.statement == *statement).collect()
    }

    /// Whether as many witnesses as the threshold, the sender aside, have signed this.
    pub fn upholds(&self, statement: &Statement, sender: &str) -> bool {
        self.supporting(statement, sender).len() >= self.threshold
    }

    /// A statement that as many witnesses as the threshold have signed.
    pub fn upheld(&self) -> Option<&Statement> {
        self.statements().find(|statement| self.upholds(statement, ""))
    }

    /// Whether a welcome from `sender` could be verified with the votes so far.
    pub fn is_met_without(&self, sender: &str) -> bool {
        self.statements().any(|statement| self.upholds(statement, sender))
    }

    /// Whether the witnesses uphold something else, and not this.
    pub fn overrules(&self, statement: &Statement, sender: &str) -> bool {
        !self.upholds(statement, sender)
            && self.statements().any(|other| other != statement && self.upholds(other, sender))
    }

    /// How long the parents have lacked a restriction, by those who have signed `statement`.
    pub fn age(&self, statement: &Statement, sender: &str, clocks: &Clocks, now: Now) -> Duration {
        let votes = self.supporting(statement, sender);
        clocks
            .age(votes.iter().map(|vote| &vote.signed.signature), self.threshold, now)
            .restrictions
    }

    /// Whether enough witnesses other than `sender` have signed or may still do so.
    pub fn is_possible_without(&self, sender: &str) -> bool {
        self.is_possible(|witness, failure| {
            !self.families.are_independent(witness, sender)
                || !self.votes.contains_key(witness)
                    && failure.is_some_and(|it| it.retry_after().is_none())
        })
    }

    /// Whether enough witnesses are left beside those that are out, by their names or their last failures.
    pub fn is_possible(&self, is_out: impl Fn(&str, Option<&Failure>) -> bool) -> bool {
        let left = self.questions.iter().filter(|(name, it)| !is_out(name, it.failure.as_ref()));
        left.count() >= self.threshold
    }

    /// Whether some witness has yet to give any answer.
    pub fn is_open(&self) -> bool {
        self.questions.values().any(Request::is_unanswered)
    }

    fn statements(&self) -> impl Iterator<Item = &Statement> {
        self.votes.values().map(|vote| &vote.signed.statement)
    }
}
