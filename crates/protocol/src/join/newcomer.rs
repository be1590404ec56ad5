//! The state machine of stage 1. After each input it applies all of its rules again.

use std::collections::{BTreeMap, VecDeque};

use roomstate_certificate::{At, Signed, Statement};
use roomstate_event::{Pdu, ServerName};

use super::attempt::{Attempt, Basis, Sender};
use super::quorum::{Quorum, Vote};
use super::request::{Clock, Request};
use super::second_template::Search;
use super::{
    Action, Config, Delivery, Failure, Input, JoinTemplate, Joined, MAX_REFERRALS, NotJoined,
    Referral,
};
use crate::witness::{Clocks, WitnessReply};
use crate::{Now, Time};

/// A history of up to this many events is checked in about a second.
const SMALL_ROOM_EVENTS: usize = 100_000;

/// A server that is joining a room.
pub struct Newcomer {
    pub(super) config: Config,
    pub(super) clock: Clock,
    began: Time,
    /// The contacts and the witnesses.
    pub(super) servers: BTreeMap<ServerName, Remote>,
    pub(super) attempts: Vec<Attempt>,
    pub(super) quorums: Vec<Quorum>,
    pub(super) witness_clocks: Clocks,
    pub(super) search: Search,
    /// When the first check of a history began.
    history_since: Option<Time>,
    /// When the first join was verified that the witnesses find stale.
    stale_since: Option<Time>,
    /// When most contacts had said no.
    refused_since: Option<Time>,
    pub(super) actions: VecDeque<Action>,
    is_finished: bool,
}

/// A contact or a witness.
pub(super) struct Remote {
    /// For a contact: itself if the user has named it, or else the member that has.
    pub contact_of: Option<ServerName>,
    pub is_witness: bool,
    /// `make_join`. A contact whose request has failed for good is sent nothing more.
    pub request: Request,
    pub template: Option<JoinTemplate>,
}

impl Newcomer {
    /// Begins a join.
    pub fn new(config: Config, now: Now) -> Self {
        let mut newcomer = Self {
            search: Search::new(&config.timers),
            config,
            clock: Clock::at(now),
            began: now.time,
            servers: BTreeMap::new(),
            attempts: Vec::new(),
            quorums: Vec::new(),
            witness_clocks: Clocks::default(),
            history_since: None,
            stale_since: None,
            refused_since: None,
            actions: VecDeque::new(),
            is_finished: false,
        };
        for name in newcomer.config.contacts.clone() {
            newcomer.add_contact(&name, &name);
        }
        let witnesses = newcomer.config.policy.iter().flat_map(|policy| policy.witnesses());
        for name in Vec::from_iter(witnesses.map(|name| ServerName::from(name.as_str()))) {
            if newcomer.may_use(&name) {
                newcomer.remote(&name).is_witness = true;
            }
        }
        for join in std::mem::take(&mut newcomer.config.earlier_joins) {
            newcomer.begin_attempt(Attempt::new(join, None, now.time));
        }
        newcomer.handle(now, Input::Timeout);
        newcomer
    }

    /// Takes in what has happened.
    pub fn handle(&mut self, now: Now, input: Input) {
        self.clock = Clock::at(now);
        if self.is_finished {
            return;
        }
        match input {
            Input::Timeout => {}
            Input::Template(server, result) => self.on_template(&server, result),
            Input::Reply(witness, at, result) => self.on_reply(witness, &at, result),
            Input::KeptStatement(signed) => self.on_kept_statement(signed),
            Input::Welcome(delivery, result) => self.on_welcome(&delivery, result),
            Input::WelcomeChecked(delivery, result) => self.on_welcome_checked(&delivery, result),
            Input::HistoryChecked(delivery, result) => self.on_history_checked(&delivery, result),
        }
        let lifetime = self.config.timers.stale_join;
        self.quorums.iter_mut().for_each(|quorum| quorum.expire_kept(lifetime, now));
        self.check_welcomes();
        if let Some(outcome) = self.joined().map(Ok).or_else(|| self.not_joined().map(Err)) {
            self.is_finished = true;
            return self.actions.push_back(Action::Finish(outcome));
        }
        self.enlist_helpers();
        self.check_histories();
        self.consider_another_template();
        self.send_requests();
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// When to pass in [`Input::Timeout`], if nothing happens before.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.clock.next_timeout().filter(|_| !self.is_finished)
    }
}

/// Inputs.
impl Newcomer {
    fn on_template(&mut self, name: &ServerName, result: Result<Box<JoinTemplate>, Failure>) {
        let Some(remote) = self.servers.get_mut(name) else { return };
        let template = match result {
            _ if remote.request.has_failed_for_good() => return,
            Ok(template) if template.events.is_some() => *template,
            Ok(_) => return self.fail_server(name, Failure::OnlyMatrix),
            Err(failure) => return self.fail_server(name, failure),
        };
        // Only a contact is sent the join, so no other server gets to vouch for a restricted one.
        let is_usable = remote.contact_of.is_some() || !template.has_authoriser();
        remote.request.end();
        remote.template = Some(template);
        if is_usable && self.attempts.is_empty() {
            self.withdraw_witnesses_template_requests();
            self.sign_template_of(name);
        }
    }

    fn on_reply(&mut self, witness: ServerName, at: &At, result: Result<WitnessReply, Failure>) {
        let Some(quorum) = self.quorums.iter_mut().find(|quorum| quorum.at == *at) else { return };
        let Some(question) = quorum.questions.get_mut(&witness) else { return };
        match result {
            Ok(WitnessReply { signed, behind, unix_ms }) => {
                question.end();
                self.witness_clocks.learn(&witness, unix_ms, self.clock.now);
                quorum.votes.insert(witness, Vote { signed, behind: Some(behind) });
            }
            Err(failure) => question.fail(failure, self.clock.now, &mut self.config.random),
        }
    }

    fn on_kept_statement(&mut self, signed: Signed) {
        let (witness, at) = (signed.signature.server.as_str(), signed.statement.claim.at());
        let proposer = self.templates().find(|(_, _, template)| template.parents() == at);
        if let Some(proposer) = proposer.map(|(name, ..)| name.clone())
            && self.servers.get(witness).is_some_and(|remote| remote.is_witness)
        {
            let votes = &mut self.quorum_mut(at, &proposer).votes;
            votes.entry(witness.into()).or_insert(Vote { signed, behind: None });
        }
    }

    fn on_welcome(&mut self, delivery: &Delivery, result: Result<Statement, Failure>) {
        let has_answered = self.template_of(&delivery.sender).is_some();
        let Some(sender) = self.sender_mut(delivery) else { return };
        sender.may_have_saved |= match &result {
            Err(Failure::Unreachable(_)) => has_answered,
            Err(failure) => !failure.turns_down(),
            Ok(_) => true,
        };
        match result {
            Ok(statement) => {
                sender.request.end();
                sender.statement = Some(statement);
            }
            Err(failure) => self.fail_sender(delivery, failure),
        }
    }

    fn on_welcome_checked(&mut self, delivery: &Delivery, result: Result<(), Failure>) {
        let Some(sender) = self.sender_mut(delivery) else { return };
        sender.is_being_checked = false;
        match result {
            Ok(()) => sender.verified_on = Some(Basis::Witnesses),
            // Two witnesses may share a key, and then count once. Another may yet sign.
            Err(Failure::Unvouched) => {}
            Err(failure) => self.fail_sender(delivery, failure),
        }
    }

    fn on_history_checked(&mut self, delivery: &Delivery, result: Result<(), Failure>) {
        let attempt = self.attempts.iter_mut().find(|it| it.join.id() == delivery.join);
        let Some(sender) = attempt.and_then(|it| it.senders.get_mut(&delivery.sender)) else {
            return;
        };
        let Some(history) = &mut sender.history else { return };
        match result {
            Ok(()) => {
                history.end();
                sender.verified_on = Some(Basis::History);
            }
            Err(failure) => {
                history.fail(failure.clone(), self.clock.now, &mut self.config.random);
                if history.has_failed_for_good() {
                    self.fail_sender(delivery, failure);
                }
            }
        }
    }

    fn fail_sender(&mut self, delivery: &Delivery, failure: Failure) {
        let Some(attempt) = self.attempts.iter_mut().find(|it| it.join.id() == delivery.join)
        else {
            return;
        };
        let Some(sender) = attempt.senders.get_mut(&delivery.sender) else { return };
        (sender.statement, sender.checked_under) = (None, 0);
        sender.request.fail(failure.clone(), self.clock.now, &mut self.config.random);
        // A contact may refuse another server's template, or a liar's could get it dropped.
        let remote = self.servers.get(&delivery.sender).filter(|it| it.contact_of.is_some());
        let is_own = attempt.proposer.as_ref() == Some(&delivery.sender);
        let is_excused = matches!(failure, Failure::Refused(_)) && !is_own;
        if remote.is_some() && failure.retry_after().is_none() && !is_excused {
            self.fail_server(&delivery.sender, failure);
        }
    }

    fn fail_server(&mut self, name: &ServerName, failure: Failure) {
        if let Failure::Referred(Referral { residents }) = &failure
            && self.config.contacts.contains(name)
            && !self.remote(name).request.has_failed_for_good()
        {
            residents.iter().take(MAX_REFERRALS).for_each(|it| self.add_contact(it, name));
        }
        if let Some(remote) = self.servers.get_mut(name) {
            remote.request.fail(failure, self.clock.now, &mut self.config.random);
        }
    }
}

/// Rules.
impl Newcomer {
    /// Signs a server's template, and sends the join to all contacts.
    pub(super) fn sign_template_of(&mut self, proposer: &ServerName) {
        let Some(template) = self.template_of(proposer) else { return };
        let helpers = self.helpers_named_by(template);
        let join = match template.sign(self.clock.now.unix_ms, &self.config.key) {
            Ok(join) => join,
            Err(failure) => return self.fail_server(proposer, failure),
        };
        self.actions.extend(helpers.iter().cloned().map(Action::Connect));
        let attempt = Attempt::new(join, Some(proposer.clone()), self.clock.now.time);
        self.begin_attempt(Attempt { helpers, ..attempt });
        // The witnesses work while the join is written to disk.
        self.send_questions();
        let joins = self.attempts.iter().map(|attempt| attempt.join.clone());
        self.actions.push_back(Action::Record(joins.collect()));
    }

    fn begin_attempt(&mut self, attempt: Attempt) {
        if let Some(via) = attempt.proposer.as_ref().or(self.config.contacts.first()).cloned() {
            self.ask_witnesses(attempt.parents.clone(), &via);
        }
        self.attempts.push(attempt);
    }

    pub(super) fn ask_witnesses(&mut self, at: At, via: &ServerName) {
        let witnesses = self.servers.iter().filter(|(_, remote)| remote.is_witness);
        let questions =
            witnesses.map(|(name, _)| (name.clone(), Request::new(&self.config.timers))).collect();
        let quorum = self.quorum_mut(at, via);
        if quorum.questions.is_empty() {
            quorum.questions = questions;
        }
    }

    /// The most popular witnesses are in nearly every newcomer's list, and have enough to do.
    fn withdraw_witnesses_template_requests(&mut self) {
        for (name, remote) in &mut self.servers {
            if remote.contact_of.is_none() && remote.request.is_unanswered() {
                remote.request.end();
                self.actions.push_back(Action::WithdrawTemplateRequest(name.clone()));
            }
        }
    }

    fn send_requests(&mut self) {
        let wants_signed = self.search.wants_signed;
        for (name, remote) in &mut self.servers {
            let is_wanted = remote.contact_of.is_some() || self.attempts.is_empty();
            if (is_wanted || self.search.is_active) && remote.request.take_if_due(&self.clock) {
                let server = name.clone();
                self.actions.push_back(Action::AskForTemplate { server, wants_signed });
            }
        }
        self.send_questions();
        let contacts = Vec::from_iter(self.contacts().map(|(name, _)| name.clone()));
        for attempt in &mut self.attempts {
            contacts.iter().for_each(|name| attempt.add_sender(name, &self.config.timers));
            for (name, sender) in &mut attempt.senders {
                let is_dropped = self.servers.get(name).is_some_and(Remote::is_dropped_contact);
                if !is_dropped && sender.request.take_if_due(&self.clock) {
                    self.actions
                        .push_back(Action::SendJoin(name.clone(), attempt.join.clone().into()));
                }
            }
        }
    }

    fn send_questions(&mut self) {
        for Quorum { at, via, questions, .. } in &mut self.quorums {
            let is_signed = self.attempts.iter().any(|attempt| attempt.parents == *at);
            for (witness, question) in questions {
                if (is_signed || self.search.is_active) && question.take_if_due(&self.clock) {
                    let (witness, at, via) = (witness.clone(), at.clone(), via.clone());
                    self.actions.push_back(Action::AskWitness { witness, at, via });
                }
            }
        }
    }

    /// A welcome costs no work until enough witnesses have signed what it starts from.
    fn check_welcomes(&mut self) {
        let mut overruled = Vec::new();
        for attempt in &mut self.attempts {
            let Some(quorum) = self.quorums.iter().find(|it| it.at == attempt.parents) else {
                continue;
            };
            for (name, sender) in &mut attempt.senders {
                let Some(statement) = &sender.statement else { continue };
                let delivery = Delivery { join: attempt.join.id(), sender: name.clone() };
                let votes = quorum.supporting(statement, name);
                if sender.verified_on.is_some() || sender.is_being_checked {
                    continue;
                } else if quorum.overrules(statement, name) {
                    overruled.push(delivery);
                } else if quorum.upholds(statement, name) && votes.len() > sender.checked_under {
                    (sender.checked_under, sender.is_being_checked) = (votes.len(), true);
                    let statements = votes.iter().map(|vote| vote.signed.clone()).collect();
                    self.actions.push_back(Action::CheckWelcome(delivery, statements));
                }
            }
        }
        overruled.iter().for_each(|delivery| self.fail_sender(delivery, Failure::Overruled));
    }

    /// Sends a join to the residents that its proposer has named, once a contact has done what it
    /// could: it is itself a needed witness, or lacks the parents, or is slow to save the join.
    fn enlist_helpers(&mut self) {
        let overdue_at = self.began + self.config.timers.contact_overdue;
        let has_live_contact = self.contacts().any(|(_, remote)| remote.template.is_some());
        for index in 0..self.attempts.len() {
            let attempt = &self.attempts[index];
            let Some(quorum) = self.quorum(&attempt.parents) else { continue };
            let Some(upheld) = quorum.upheld() else { continue };
            let right = attempt.welcomes().filter(|(_, statement)| *statement == upheld);
            let are_needed = Vec::from_iter(right.map(|(name, _)| !quorum.upholds(upheld, name)));
            let is_slow =
                attempt.is_awaited() || attempt.has_failure(|it| matches!(it, Failure::Busy(..)));
            let needs_help = match are_needed.is_empty() {
                true => {
                    attempt.is_lacked()
                        || has_live_contact && is_slow && self.clock.has_reached(overdue_at)
                }
                false => !are_needed.contains(&false),
            };
            if needs_help {
                let mut helpers = attempt.helpers.clone();
                if attempt.proposer.is_none() || helpers.is_empty() {
                    let named = self.templates().flat_map(|(.., it)| self.helpers_named_by(it));
                    helpers.extend(named.take(MAX_REFERRALS));
                }
                if helpers.is_empty() {
                    self.ask_contacts_again();
                }
                let attempt = &mut self.attempts[index];
                helpers.iter().for_each(|name| attempt.add_sender(name, &self.config.timers));
            }
        }
    }

    /// Begins with one history, and checks each further contact's beside it once an honest check
    /// could have finished. So liars cannot take up the places, however many they are.
    fn check_histories(&mut self) {
        if !self.needs_history() {
            return;
        }
        let welcomes = self
            .attempts
            .iter()
            .flat_map(|attempt| attempt.welcomes().map(|(name, _)| attempt.delivery(name)));
        for delivery in Vec::from_iter(welcomes) {
            // A member's referrals share its place, and all helpers share one.
            let group = |name| self.servers.get(name).and_then(|it| it.contact_of.as_ref());
            let senders = self.attempts.iter().flat_map(|attempt| &attempt.senders);
            let mut checking = senders.filter(|(_, sender)| sender.is_checking_history());
            if checking.any(|(name, _)| group(name) == group(&delivery.sender))
                || !self.is_history_overdue_for(&delivery.sender)
            {
                continue;
            }
            let attempt = self.attempts.iter_mut().find(|it| it.join.id() == delivery.join);
            let Some(sender) = attempt.and_then(|it| it.senders.get_mut(&delivery.sender)) else {
                continue;
            };
            let history = sender.history.get_or_insert_with(|| Request::new(&self.config.timers));
            if history.take_if_due(&self.clock) {
                self.history_since.get_or_insert(self.clock.now.time);
                self.actions.push_back(Action::CheckHistory(delivery));
            }
        }
    }

    /// Whether no history is being checked, or the first check has taken longer than the room
    /// needs by the size that this contact gives. A liar's figure delays nobody but the liar.
    pub(super) fn is_history_overdue_for(&self, contact: &str) -> bool {
        let events = self.template_of(contact).and_then(|template| template.events).unwrap_or(0);
        let timers = &self.config.timers;
        let checking =
            timers.history_per_event.saturating_mul(events.try_into().unwrap_or(u32::MAX));
        let since = self.history_since.filter(|_| self.senders().any(Sender::is_checking_history));
        since.is_none_or(|since| {
            self.clock.has_reached(since + timers.history_head_start + checking)
        })
    }

    /// Whether the witnesses cannot be waited for. They are still asked, and may end the check.
    pub(super) fn needs_history(&self) -> bool {
        let Some(attempt) = self.attempts.last() else { return false };
        let Some(quorum) = self.quorum(&attempt.parents).filter(|_| self.config.policy.is_some())
        else {
            return true;
        };
        let hopeful = attempt.senders.iter().filter(|(_, it)| !it.request.has_failed_for_good());
        let mut senders = hopeful.map(|(name, _)| name).chain(&attempt.helpers);
        // A contact that is a needed witness may be about to meet another resident.
        let is_impossible = !quorum.is_possible_without("")
            || !senders.any(|name| quorum.is_possible_without(name))
                && attempt.is_welcomed()
                && self.clock.has_reached(attempt.began + self.config.timers.wait_for_helper);
        let mut sizes = self.contacts().filter_map(|(_, remote)| remote.template.as_ref()?.events);
        is_impossible && sizes.any(|events| events <= SMALL_ROOM_EVENTS)
            || self.clock.has_reached(self.began + self.config.timers.history_after)
    }

    /// The best verified join. A stale one is held back while a fresher one is in sight.
    fn joined(&mut self) -> Option<Joined> {
        let verified = self.attempts.iter().flat_map(|attempt| {
            attempt.senders.keys().filter_map(|name| self.describe(attempt, name))
        });
        let best = verified.min_by_key(|joined| (joined.is_stale, joined.behind))?;
        if best.is_stale {
            let since = *self.stale_since.get_or_insert(self.clock.now.time);
            let has_waited = self.clock.has_reached(since + self.config.timers.wait_for_fresher);
            if !has_waited && self.may_become_fresh() {
                return None;
            }
        }
        Some(Joined { passed_over: self.failures(|name| *name != best.delivery.sender), ..best })
    }

    fn describe(&self, attempt: &Attempt, name: &ServerName) -> Option<Joined> {
        let sender = attempt.senders.get(name)?;
        let (basis, statement) = (sender.verified_on?, sender.statement.as_ref()?);
        let quorum = self.quorum(&attempt.parents).filter(|_| basis == Basis::Witnesses);
        let votes = quorum.iter().flat_map(|quorum| quorum.supporting(statement, name));
        let mut behind = Vec::from_iter(votes.filter_map(|vote| vote.behind));
        behind.sort_unstable();
        Some(Joined {
            delivery: attempt.delivery(name),
            is_stale: quorum.is_some_and(|quorum| self.is_stale(quorum, statement, name)),
            behind: behind.get(behind.len() / 2).copied(),
            passed_over: Vec::new(),
        })
    }

    pub(super) fn is_stale(&self, quorum: &Quorum, statement: &Statement, sender: &str) -> bool {
        quorum.age(statement, sender, &self.witness_clocks, self.clock.now)
            >= self.config.timers.stale_join
    }

    pub(super) fn is_verified(&self) -> bool {
        self.senders().any(|sender| sender.verified_on.is_some())
    }

    /// The failure to report, if there is nothing left to wait for.
    fn not_joined(&mut self) -> Option<NotJoined> {
        let is_busy = |it: &Sender| it.is_being_checked || it.is_checking_history();
        if self.is_verified() || self.senders().any(is_busy) {
            return None;
        }
        let has_no_chance = |name: &ServerName| self.has_refused_every_chance(name);
        let is_hopeless = self.contacts().all(|(name, _)| has_no_chance(name))
            && !self.senders().any(|it| it.statement.is_some() || it.request.is_in_flight());
        let is_late = self.clock.has_reached(self.began + self.config.timers.join_deadline);
        if !is_hopeless && !is_late && !self.is_refused_by_most() {
            return None;
        }
        let kept = self.attempts.iter().filter(|it| it.may_be_saved() || it.proposer.is_none());
        let maybe_saved: Vec<Pdu> = kept.map(|attempt| attempt.join.clone()).collect();
        Some(NotJoined { contacts: self.failures(|_| true), maybe_saved })
    }

    /// Whether a contact has refused every join, and none on its own template can follow.
    fn has_refused_every_chance(&self, name: &ServerName) -> bool {
        let has_refused = |attempt: &Attempt| {
            attempt.senders.get(name).is_some_and(|it| it.request.has_failed_for_good())
        };
        let is_tried = |template: &JoinTemplate| {
            self.attempts.iter().any(|attempt| template.is_place_of(&attempt.join))
        };
        !self.attempts.is_empty()
            && self.attempts.iter().all(has_refused)
            && (self.template_of(name).is_some_and(is_tried) || !self.may_sign_another())
    }

    /// A refusal is faster than any template, so the contacts that have not said no get a moment.
    fn is_refused_by_most(&mut self) -> bool {
        let has_refused = |name: &&ServerName| {
            let failure = self.servers.get(*name).and_then(|it| it.request.failure.as_ref());
            matches!(failure, Some(Failure::Refused(_) | Failure::OnlyMatrix))
        };
        let refusals = self.config.contacts.iter().filter(has_refused).count();
        let has_hope = self.contacts().any(|(_, remote)| remote.template.is_some())
            || self.attempts.iter().any(Attempt::is_welcomed);
        if 2 * refusals <= self.config.contacts.len() || has_hope {
            return false;
        }
        let since = *self.refused_since.get_or_insert(self.clock.now.time);
        self.clock.has_reached(since + self.config.timers.wait_after_refusal)
    }

    /// What became of the contacts that `filter` picks, if anything went wrong with them.
    fn failures(&self, filter: impl Fn(&ServerName) -> bool) -> Vec<(ServerName, Failure)> {
        let failure_of = |name: &ServerName, remote: &Remote| {
            let sender = self.attempts.last().and_then(|attempt| attempt.senders.get(name));
            let history = sender.and_then(|it| it.history.as_ref());
            let requests = [Some(&remote.request), history, sender.map(|it| &it.request)];
            let failure = requests.into_iter().flatten().find_map(|it| it.failure.clone());
            let is_welcomed = sender.is_some_and(|it| it.statement.is_some());
            let silence = if is_welcomed { Failure::Unvouched } else { Failure::TimedOut };
            failure.or((!self.is_verified()).then_some(silence))
        };
        let contacts = self.servers.iter().filter(|it| it.1.contact_of.is_some() && filter(it.0));
        contacts.filter_map(|(name, it)| Some((name.clone(), failure_of(name, it)?))).collect()
    }
}

/// Look-ups.
impl Newcomer {
    fn add_contact(&mut self, name: &ServerName, named_by: &ServerName) {
        if *name == *self.config.key.server() {
            return;
        }
        self.remote(name).contact_of.get_or_insert_with(|| named_by.clone());
        match self.config.convicted.contains(name) {
            true => self.fail_server(name, Failure::Convicted),
            false => self.remote(name).request.repeat(),
        }
    }

    fn remote(&mut self, name: &ServerName) -> &mut Remote {
        self.servers.entry(name.clone()).or_insert_with(|| {
            if !self.config.convicted.contains(name) {
                self.actions.push_back(Action::Connect(name.clone()));
            }
            let request = Request::new(&self.config.timers);
            Remote { contact_of: None, is_witness: false, request, template: None }
        })
    }

    fn may_use(&self, name: &ServerName) -> bool {
        *name != *self.config.key.server() && !self.config.convicted.contains(name)
    }

    /// The residents in a template that could be senders. A witness could not vouch for itself.
    fn helpers_named_by(&self, template: &JoinTemplate) -> Vec<ServerName> {
        let is_new = |name: &&ServerName| self.may_use(name) && !self.servers.contains_key(*name);
        let named = template.residents.iter().filter(|_| self.config.policy.is_some());
        named.filter(is_new).take(MAX_REFERRALS).cloned().collect()
    }

    /// The contacts that have not been dropped.
    pub(super) fn contacts(&self) -> impl Iterator<Item = (&ServerName, &Remote)> {
        self.servers.iter().filter(|(_, it)| it.contact_of.is_some() && !it.is_dropped_contact())
    }

    /// The last template of each server that has not been dropped.
    pub(super) fn templates(&self) -> impl Iterator<Item = (&ServerName, &Remote, &JoinTemplate)> {
        let usable = self.servers.iter().filter(|(_, it)| !it.request.has_failed_for_good());
        usable.filter_map(|(name, remote)| Some((name, remote, remote.template.as_ref()?)))
    }

    fn template_of(&self, name: &str) -> Option<&JoinTemplate> {
        self.servers.get(name)?.template.as_ref()
    }

    fn senders(&self) -> impl Iterator<Item = &Sender> {
        self.attempts.iter().flat_map(|attempt| attempt.senders.values())
    }

    fn sender_mut(&mut self, delivery: &Delivery) -> Option<&mut Sender> {
        let attempt = self.attempts.iter_mut().find(|it| it.join.id() == delivery.join)?;
        attempt.senders.get_mut(&delivery.sender)
    }

    pub(super) fn quorum(&self, at: &At) -> Option<&Quorum> {
        self.quorums.iter().find(|quorum| quorum.at == *at)
    }

    fn quorum_mut(&mut self, at: At, via: &ServerName) -> &mut Quorum {
        let index = self.quorums.iter().position(|quorum| quorum.at == at).unwrap_or_else(|| {
            let threshold = self.config.policy.as_ref().map_or(1, |policy| policy.threshold());
            self.quorums.push(Quorum::new(at, via.clone(), threshold));
            self.quorums.len() - 1
        });
        &mut self.quorums[index]
    }
}

impl Remote {
    fn is_dropped_contact(&self) -> bool {
        self.contact_of.is_some() && self.request.has_failed_for_good()
    }
}
