//! The room's notaries as a newcomer's witnesses.
//!
//! A notary can forge any server's events, so a newcomer that checks the history believes it too. But the
//! operator has not chosen it, so it may only confirm what a contact says:
//!
//! - A welcome counts only if a contact has signed the same statement.
//! - Only a contact's template is signed, and only the residents in such a one are sent the join.
//! - A notary counts only while it is in the room.
//! - A notary overrules nobody. If it contradicts the contacts, the history decides.
//! - No notary counts for a sender of its own family.
//! - A second family must sign too, unless all others say that they are not in the room. Without it, the history decides.

use roomstate_certificate::{Freshness, Statement};
use roomstate_event::ServerName;

use super::Remote;
use crate::join::attempt::Attempt;
use crate::join::quorum::Quorum;
use crate::join::{ChosenBy, Failure, Newcomer};
use crate::witness::WitnessReply;

/// What the notaries of other families make of a statement.
#[derive(PartialEq)]
enum SecondOpinion {
    Agrees,
    Contradicts,
    Awaited,
    /// They are down, or refuse. Liars may have brought that about.
    Withheld,
    /// There are none, or each says that it is not in the room.
    Absent,
}

impl Newcomer {
    /// Whose witnesses the next actions are about.
    pub fn chosen_by(&self) -> ChosenBy {
        self.chosen_by
    }

    /// Turns to the notaries, unless enough of the operator's witnesses may hold the room. A later template
    /// may bring the appointments of more.
    pub(super) fn consider_notaries(&mut self) {
        let may_hold_room = |attempt: &Attempt| {
            let quorum = self.quorum(&attempt.parents);
            quorum.is_some_and(|it| it.is_possible(|_, it| it.is_some_and(Failure::denies_holding)))
        };
        if self.chosen_by == ChosenBy::Operator && self.config.policy.is_some() {
            let is_in_use = self.is_verified() || self.senders().any(|it| it.is_being_checked);
            if is_in_use || self.attempts.is_empty() || self.attempts.iter().any(may_hold_room) {
                return;
            }
        }
        let Some((policy, families)) = self.offered_notaries.take() else { return };
        if std::mem::replace(&mut self.chosen_by, ChosenBy::Room) == ChosenBy::Operator {
            self.servers.values_mut().for_each(|remote| remote.is_witness = false);
            self.quorums.clear();
        }
        (self.config.policy, self.families) = (Some(policy), families);
        self.add_witnesses();
        (0..self.attempts.len()).for_each(|index| self.ask_about_attempt(index));
    }

    /// Refuses a notary's reply that has no time. A server that is out of the room signs none.
    pub(super) fn screen_reply(&self, reply: WitnessReply) -> Result<WitnessReply, Failure> {
        let is_in = reply.signed.signature.freshness != Freshness::UNKNOWN;
        (is_in || self.chosen_by == ChosenBy::Operator).then_some(reply).ok_or(Failure::HasLeft)
    }

    /// Whether a server may choose the join's parents, or its sender.
    pub(in crate::join) fn may_propose(&self, remote: &Remote) -> bool {
        self.chosen_by == ChosenBy::Operator || remote.contact_of.is_some()
    }

    /// Whether a welcome that starts from this statement may count, once the witnesses have signed it.
    pub(super) fn is_backed(&self, attempt: &Attempt, statement: &Statement) -> bool {
        self.chosen_by == ChosenBy::Operator
            || self.contacts_statements(attempt).any(|it| it == statement)
    }

    /// Whether a statement that one notary has signed needs to wait for no other.
    pub(super) fn is_seconded(&self, quorum: &Quorum, welcome: (&ServerName, &Statement)) -> bool {
        self.chosen_by == ChosenBy::Operator
            || matches!(
                self.second_opinion(quorum, welcome),
                SecondOpinion::Agrees | SecondOpinion::Absent
            )
    }

    fn second_opinion(
        &self,
        quorum: &Quorum,
        (sender, statement): (&ServerName, &Statement),
    ) -> SecondOpinion {
        let agrees = |name: &&ServerName| {
            *name == sender
                || quorum.votes.get(*name).is_some_and(|it| it.signed.statement == *statement)
        };
        let signers = Vec::from_iter(quorum.questions.keys().filter(agrees));
        let is_second =
            |name: &str| signers.iter().any(|it| self.families.are_independent(it, name));
        let may_sign = |failure: &Failure| {
            !matches!(failure, Failure::Unreachable(_)) && failure.retry_after().is_some()
        };
        let others = quorum.questions.iter().filter(|(name, _)| is_second(name));
        let mut failures = Vec::from_iter(others.map(|(_, question)| question.failure.as_ref()));
        failures.retain(|it| !it.is_some_and(Failure::shows_absence));
        if signers.iter().any(|name| is_second(name)) {
            SecondOpinion::Agrees
        } else if quorum.votes.values().any(|it| it.signed.statement != *statement) {
            SecondOpinion::Contradicts
        } else if failures.is_empty() {
            SecondOpinion::Absent
        } else if failures.iter().any(|it| it.is_none_or(may_sign)) {
            SecondOpinion::Awaited
        } else {
            SecondOpinion::Withheld
        }
    }

    /// Whether it is no use to wait for the notaries: each has left the room, refuses or is down, or
    /// one contradicts a contact, or none will second the first.
    pub(in crate::join) fn have_notaries_failed(&self, attempt: &Attempt, quorum: &Quorum) -> bool {
        let has_waited =
            || self.clock.has_reached(attempt.began + self.config.timers.join.template_patience);
        let is_out = |name: &str, failure: Option<&Failure>| match failure {
            _ if self.servers[name].request.failure == Some(Failure::HasLeft) => true,
            Some(Failure::Unreachable(_)) => has_waited(),
            failure => failure.is_some_and(|it| it.retry_after().is_none()),
        };
        let is_disputed = |it| {
            let opinion = self.second_opinion(quorum, it);
            matches!(opinion, SecondOpinion::Contradicts | SecondOpinion::Withheld)
        };
        let is_contradicted = || {
            (self.contacts_statements(attempt).any(|it| quorum.overrules(it, ""))
                || attempt.is_welcomed() && attempt.welcomes().all(is_disputed))
                && has_waited()
        };
        self.chosen_by == ChosenBy::Room && (!quorum.is_possible(is_out) || is_contradicted())
    }

    /// What contacts have signed about a join's parents, as senders or as notaries.
    fn contacts_statements<'a>(
        &'a self,
        attempt: &'a Attempt,
    ) -> impl Iterator<Item = &'a Statement> {
        let votes = self.quorum(&attempt.parents).into_iter().flat_map(|it| &it.votes);
        let all = attempt.welcomes().chain(votes.map(|(name, it)| (name, &it.signed.statement)));
        let is_contact =
            |name: &ServerName| self.servers.get(name).is_some_and(|it| it.contact_of.is_some());
        all.filter(move |(name, _)| is_contact(name)).map(|(_, statement)| statement)
    }
}
