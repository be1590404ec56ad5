//! When a newcomer signs a second template, and whose.
//!
//! Each template that is signed makes a join event, and a join may leave two. The first is signed
//! unchecked, for speed. So the second must work: the witnesses have to vouch for its parents
//! before it is signed, and its other fields have to be those of a witness's own template.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use roomstate_event::ServerName;

use super::Remote;
use crate::join::attempt::Attempt;
use crate::join::quorum::Quorum;
use crate::join::{Failure, JoinTemplate, Newcomer};
use crate::{Backoff, Time, Timers};

/// How many join events one join may leave.
const MAX_JOIN_EVENTS: usize = 2;

/// The search for a second template.
pub(super) struct Search {
    /// Whether the first join is in doubt just now.
    pub is_active: bool,
    /// Whether templates are to be on parents that the witnesses have signed already.
    pub wants_signed: bool,
    /// The pauses between two rounds of asking for templates.
    rounds: Backoff,
    next_round: Time,
    /// When the witnesses may next be asked about a contact's template, and about a witness's.
    next_vetting: [Time; 2],
}

/// What is wrong with the first join.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Doubt {
    /// Too few witnesses have signed its parents, leaving out whichever resident has taken it.
    Unvouched,
    /// The witnesses say that its parents have long lacked a restriction.
    Stale,
    /// Its parents are good, but no resident has taken it.
    TurnedDown,
}

impl Search {
    pub fn new(timers: &Timers) -> Self {
        Self {
            is_active: false,
            wants_signed: false,
            rounds: Backoff::new(&timers.join.template_rounds),
            next_round: Time::ZERO,
            next_vetting: [Time::ZERO; 2],
        }
    }
}

impl Newcomer {
    pub(super) fn consider_another_template(&mut self) {
        if self.needs_history() && self.sign_for_a_contact_that_took_none() {
            return;
        }
        let doubt = self.doubt();
        self.search.is_active = doubt.is_some();
        let Some(doubt) = doubt else { return };
        self.ask_for_templates(doubt);
        if !self.has_an_event_to_spare() {
            return;
        }
        let candidates = self.candidates(doubt);
        let Some(proposer) =
            candidates.iter().find(|it| self.is_vouched_for(it) && self.has_sender(it))
        else {
            return self.vet(&candidates);
        };
        if self.attempts.len() >= MAX_JOIN_EVENTS {
            self.attempts.clear();
        }
        self.search.is_active = false;
        self.sign_template_of(proposer);
    }

    /// Whether a stale join, which is verified, may still be replaced by a fresh one.
    pub(crate) fn may_become_fresh(&self) -> bool {
        let is_open =
            |attempt: &Attempt| self.quorum(&attempt.parents).is_some_and(|it| it.is_open());
        let is_pending = |attempt: &Attempt| {
            attempt.senders.values().all(|sender| sender.verified_on.is_none())
                && attempt.senders.values().any(|sender| !sender.request.has_failed_for_good())
        };
        let may_be_fresh = |name: &ServerName| {
            let parents = self.servers[name].template.as_ref().map(JoinTemplate::parents);
            let quorum = parents.and_then(|parents| self.quorum(&parents));
            quorum.is_none_or(|it| it.upheld().is_none() || it.is_open())
                || self.is_vouched_for(name)
        };
        let is_searching = !self.has_searched()
            || self.servers.values().any(|remote| remote.request.is_unanswered())
            || self.untried_templates().any(|(name, ..)| may_be_fresh(name));
        self.attempts.iter().any(|attempt| is_open(attempt) || is_pending(attempt))
            || self.attempts.len() < MAX_JOIN_EVENTS && is_searching
    }

    /// Whether another join event could be signed now or later.
    pub(crate) fn may_sign_another(&self) -> bool {
        self.attempts.len() < MAX_JOIN_EVENTS || self.are_all_dead()
    }

    /// Whether another join event may be signed now. Two events of an earlier request that no
    /// resident takes would block the room for good, so they give way to a new one. A contact that
    /// is merely behind is first given time to catch up.
    fn has_an_event_to_spare(&self) -> bool {
        self.attempts.len() < MAX_JOIN_EVENTS
            || self.are_all_dead()
                && self.clock.has_reached(self.began + self.config.timers.join.third_join_patience)
    }

    /// Whether the joins are an earlier request's, and seem never to get into the room: every contact
    /// refuses them, or turns them down while no witness has their parents either.
    fn are_all_dead(&self) -> bool {
        self.attempts.iter().all(|attempt| {
            let is_unknown = self.quorum(&attempt.parents).is_none_or(|it| it.votes.is_empty());
            let rules_it_out = |name: &ServerName| match attempt.failure_at(name) {
                Some(Failure::LacksParents(_)) => is_unknown,
                failure => failure.is_some_and(Failure::turns_down),
            };
            attempt.proposer.is_none()
                && !attempt.is_welcomed()
                && self.contacts().all(|(name, _)| rules_it_out(name))
        })
    }

    fn doubt(&self) -> Option<Doubt> {
        let attempt = self.attempts.last()?;
        let quorum = self.quorum(&attempt.parents).filter(|it| it.is_possible_without(""))?;
        let timers = &self.config.timers;
        let has_waited = |wait| self.clock.has_reached(attempt.began + wait);
        // If nobody is there to take the join, another template would not help.
        let has_taker = attempt.is_welcomed()
            || !attempt.helpers.is_empty()
            || self.contacts().any(|(_, it)| it.template.is_some());
        let Some(upheld) = quorum.upheld().filter(|_| self.needed_senders(attempt).is_empty())
        else {
            return (has_taker && has_waited(timers.join.join_doubt)).then_some(Doubt::Unvouched);
        };
        if self.is_stale(quorum, upheld, "")
            && (!quorum.is_open() || has_waited(timers.join.join_doubt))
        {
            return Some(Doubt::Stale);
        }
        let wait =
            if attempt.is_awaited() { timers.join.contact_overdue } else { timers.join.join_doubt };
        let is_turned_down = !attempt.is_welcomed()
            && self.contacts().any(|(name, _)| attempt.is_turned_down_by(name));
        (is_turned_down && has_waited(wait)).then_some(Doubt::TurnedDown)
    }

    /// Begins a round of asking all contacts and witnesses for templates, if one is due.
    fn ask_for_templates(&mut self, doubt: Doubt) {
        if !self.clock.has_reached(self.search.next_round) {
            return;
        }
        self.servers.values_mut().for_each(|remote| remote.request.repeat());
        self.search.wants_signed = doubt == Doubt::Unvouched;
        self.search.next_round =
            self.clock.now.time + self.search.rounds.fail(&mut self.config.random);
        self.clock.has_reached(self.search.next_round);
    }

    /// Whether there has been such a round.
    pub(crate) fn has_searched(&self) -> bool {
        self.search.rounds.failures() > 0
    }

    /// Whether the witnesses that have signed have answered the first round, or the next has begun.
    pub(in crate::join) fn has_heard_from_signers(&self, quorum: &Quorum) -> bool {
        let has_answered = |name| !self.servers[name].request.is_unanswered();
        self.has_searched() && quorum.votes.keys().all(has_answered)
            || self.search.rounds.failures() > 1
    }

    /// The servers whose templates could be the second, the most trustworthy first.
    fn candidates(&self, doubt: Doubt) -> Vec<ServerName> {
        let Some(attempt) = self.attempts.last() else { return Vec::new() };
        let is_first = |name: &ServerName| attempt.proposer.as_ref() == Some(name);
        let is_judge = |name: &ServerName, remote: &Remote| remote.is_witness && !is_first(name);
        let support = |template: &JoinTemplate| {
            let judges = self.templates().filter(|(name, remote, _)| is_judge(name, remote));
            judges.filter(|(.., theirs)| theirs.has_auth_of(template)).count()
        };
        let may_be_judged = self
            .servers
            .iter()
            .any(|(name, remote)| is_judge(name, remote) && !remote.request.has_failed_for_good());
        // A contact that is behind the witnesses would lack a witness's next template as well.
        let wants_contact = doubt == Doubt::TurnedDown && attempt.is_lacked();
        let is_eligible = |(name, remote, template): &(&ServerName, &Remote, &JoinTemplate)| {
            let is_backed = support(template) > 0 || !may_be_judged && !is_first(name);
            is_backed && (remote.contact_of.is_some() || !wants_contact)
                || self.is_out_of_patience()
        };
        let mut candidates = Vec::from_iter(self.untried_templates().filter(is_eligible));
        candidates.sort_by_cached_key(|(name, remote, template)| {
            let is_preferred =
                if wants_contact { remote.contact_of.is_some() } else { remote.is_witness };
            Reverse((support(template), !is_first(name), is_preferred))
        });
        candidates.into_iter().map(|(name, ..)| name.clone()).collect()
    }

    fn untried_templates(&self) -> impl Iterator<Item = (&ServerName, &Remote, &JoinTemplate)> {
        self.templates().filter(|(_, remote, template)| {
            (remote.contact_of.is_some() || !template.has_authoriser())
                && self.may_propose(remote)
                && !self.attempts.iter().any(|attempt| template.is_place_of(&attempt.join))
        })
    }

    /// Whether the witnesses have signed the parents of a server's template. Stale ones will do
    /// only as the last resort of a join that has nothing verified.
    fn is_vouched_for(&self, proposer: &ServerName) -> bool {
        let parents = self.servers[proposer].template.as_ref().map(JoinTemplate::parents);
        let Some(quorum) = parents.and_then(|parents| self.quorum(&parents)) else { return false };
        let has_nothing =
            || !self.is_verified() && !self.attempts.iter().any(|it| self.is_upheld(it));
        quorum.upheld().is_some_and(|upheld| {
            !self.is_stale(quorum, upheld, "") || has_nothing() && self.is_out_of_patience()
        })
    }

    /// The residents that have rightly welcomed a join, if each of them is needed as its witness.
    fn needed_senders<'a>(&self, attempt: &'a Attempt) -> Vec<&'a ServerName> {
        let Some(quorum) = self.quorum(&attempt.parents) else { return Vec::new() };
        let right = attempt.welcomes().filter(|(_, statement)| quorum.upholds(statement, ""));
        let senders = Vec::from_iter(right.map(|(name, _)| name));
        if senders.iter().any(|name| quorum.is_met_without(name)) { Vec::new() } else { senders }
    }

    /// Whether some resident could take a join on a server's template without being needed as its
    /// witness. Otherwise the last join event would be spent on parents that cannot be verified. If only the history can verify it, any sender will do.
    fn has_sender(&self, proposer: &ServerName) -> bool {
        let Some(template) = self.template_of(proposer) else { return false };
        let Some(quorum) = self.quorum(&template.parents()) else { return false };
        let needed = Vec::from_iter(self.attempts.iter().flat_map(|it| self.needed_senders(it)));
        // Other residents are being sent the first join, which is as good for them.
        if !needed.is_empty() {
            return needed.iter().any(|name| quorum.is_met_without(name));
        }
        self.contacts().any(|(name, it)| it.template.is_some() && quorum.is_met_without(name))
            || !self.helpers_named_by(template).is_empty()
            || !self.contacts().any(|(name, _)| quorum.is_possible_without(name))
                && !quorum.questions.is_empty()
            || self.needs_history()
    }

    fn is_upheld(&self, attempt: &Attempt) -> bool {
        attempt.is_welcomed()
            && self.quorum(&attempt.parents).is_some_and(|it| it.upheld().is_some())
    }

    fn is_out_of_patience(&self) -> bool {
        let patience =
            self.config.timers.join.template_patience + self.config.timers.join.join_doubt;
        self.attempts.last().is_some_and(|attempt| self.clock.has_reached(attempt.began + patience))
    }

    /// Asks the witnesses about the best new template of a contact, and of a witness. Each kind has
    /// its own pace, so that many hostile contacts cannot keep a witness's template waiting.
    fn vet(&mut self, candidates: &[ServerName]) {
        for name in candidates {
            let remote = &self.servers[name];
            let kind = usize::from(remote.is_witness);
            let Some(parents) = remote.template.as_ref().map(JoinTemplate::parents) else {
                continue;
            };
            let is_new = self.quorum(&parents).is_none_or(|quorum| quorum.questions.is_empty());
            if is_new && self.clock.has_reached(self.search.next_vetting[kind]) {
                let pause = self.config.timers.join.join_doubt
                    * self.search.rounds.failures().div_ceil(3).max(1);
                self.search.next_vetting[kind] = self.clock.now.time + pause;
                self.ask_witnesses(parents, name);
            }
        }
    }

    /// Without witnesses, nothing tells a good template from a bad one beforehand. A contact that
    /// has turned down every join so far then gets one on its own template: the one that most of them offer,
    /// or else that of the first which the user has named.
    fn sign_for_a_contact_that_took_none(&mut self) -> bool {
        let (Some(first), Some(last)) = (self.attempts.first(), self.attempts.last()) else {
            return false;
        };
        let timers = &self.config.timers;
        let has_waited = |attempt: &Attempt, wait| self.clock.has_reached(attempt.began + wait);
        if !self.has_an_event_to_spare() {
            return false;
        }
        let is_awaited = self.attempts.iter().any(Attempt::is_awaited);
        let took_none = |name: &ServerName| {
            self.attempts
                .iter()
                .all(|it| it.is_turned_down_by(name) && it.proposer.as_ref() != Some(name))
                && self.is_history_overdue_for(name)
                && has_waited(last, timers.join.join_doubt)
                && (!is_awaited || has_waited(first, timers.join.template_patience))
        };
        // A liar may have named more of its own, so the contacts that the user has named take turns.
        let has_had_a_turn = |remote: &Remote| {
            let mut proposers = self.attempts.iter().filter_map(|it| it.proposer.as_ref());
            proposers.any(|proposer| self.servers[proposer].contact_of == remote.contact_of)
        };
        let contacts = self
            .untried_templates()
            .filter(|(name, remote, _)| remote.contact_of.is_some() && took_none(name));
        let contacts = Vec::from_iter(contacts);
        // Every contact that offers a template can take the join on it, and one honest one is enough.
        let offered_by = |template: &JoinTemplate| {
            let alike = contacts.iter().filter(|(.., theirs)| {
                theirs.parents() == template.parents() && theirs.has_auth_of(template)
            });
            BTreeSet::from_iter(alike.map(|(_, remote, _)| &remote.contact_of)).len()
        };
        let proposer = contacts.iter().min_by_key(|(_, remote, template)| {
            let is_its_name = |name| Some(name) == remote.contact_of.as_ref();
            let place = self.config.contacts.iter().position(is_its_name);
            (has_had_a_turn(remote), Reverse(offered_by(template)), place)
        });
        let proposer = proposer.map(|&(name, ..)| name.clone());
        proposer.inspect(|proposer| self.sign_template_of(proposer)).is_some()
    }
}
