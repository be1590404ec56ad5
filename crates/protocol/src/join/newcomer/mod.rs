//! The state machine of stage 1. After each input it applies all of its rules again.

mod notaries;
mod second_template;
mod spared_witnesses;

use std::collections::{BTreeMap, VecDeque};

use roomstate_certificate::{At, Policy, Signed, Statement};
use roomstate_event::ServerName;

use self::second_template::Search;
use super::attempt::{Attempt, Basis, Sender};
use super::quorum::{Quorum, Vote};
use super::request::{Clock, Request};
use super::{
    Action, ChosenBy, Config, Delivery, Failure, Input, JoinTemplate, MAX_REFERRALS, Referral,
};
use crate::keys::NotaryFamilies;
use crate::witness::{Clocks, WitnessReply};
use crate::{Now, Time};

/// A server that is joining a room.
pub struct Newcomer {
    pub(super) config: Config,
    /// Whose witnesses are in `config.policy`.
    chosen_by: ChosenBy,
    /// The notaries of the last template that has named any, until they are taken as witnesses.
    offered_notaries: Option<(Policy, NotaryFamilies)>,
    families: NotaryFamilies,
    pub(super) clock: Clock,
    pub(super) began: Time,
    /// The contacts and the witnesses.
    pub(super) servers: BTreeMap<ServerName, Remote>,
    pub(super) attempts: Vec<Attempt>,
    quorums: Vec<Quorum>,
    pub(super) witness_clocks: Clocks,
    search: Search,
    /// When the first check of a history began.
    pub(super) history_since: Option<Time>,
    /// When most contacts had said no, or turned out to speak only Matrix.
    pub(super) refused_since: Option<Time>,
    pub(super) actions: VecDeque<Action>,
    spares_witnesses: bool,
    is_finished: bool,
}

/// A contact or a witness.
pub(super) struct Remote {
    /// If it is a contact, the contact that the user has named: itself, or the member that has
    /// referred us to it.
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
            chosen_by: ChosenBy::Operator,
            offered_notaries: None,
            families: NotaryFamilies::default(),
            clock: Clock::at(now),
            began: now.time,
            servers: BTreeMap::new(),
            attempts: Vec::new(),
            quorums: Vec::new(),
            witness_clocks: Clocks::default(),
            history_since: None,
            refused_since: None,
            actions: VecDeque::new(),
            spares_witnesses: false,
            is_finished: false,
        };
        for name in newcomer.config.contacts.clone() {
            newcomer.add_contact(&name, &name);
        }
        newcomer.add_witnesses();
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
        let lifetime = self.config.timers.join.stale_join;
        self.quorums.iter_mut().for_each(|quorum| quorum.expire_kept(lifetime, now));
        self.consider_notaries();
        self.check_welcomes();
        if let Some(outcome) = self.joined().map(Ok).or_else(|| self.not_joined().map(Err)) {
            self.is_finished = true;
            return self.actions.push_back(Action::Finish(outcome));
        }
        self.check_histories();
        self.consider_another_template();
        self.enlist_helpers();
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
        if let Some(notaries) = &template.notaries {
            self.offered_notaries = Some((notaries.clone(), template.families.clone()));
        }
        remote.template = Some(template);
        if is_usable && self.attempts.is_empty() {
            self.consider_notaries();
            self.withdraw_witnesses_template_requests();
            self.sign_template_of(name);
        }
    }

    fn on_reply(&mut self, witness: ServerName, at: &At, result: Result<WitnessReply, Failure>) {
        let result = result.and_then(|reply| self.screen_reply(reply));
        let Some(quorum) = self.quorums.iter_mut().find(|quorum| quorum.at == *at) else { return };
        let Some(question) = quorum.questions.get_mut(&witness) else { return };
        match result {
            Ok(WitnessReply { signed, behind, unix_ms, .. }) => {
                let asked = question.sent_at().unwrap_or(self.clock.now.time);
                question.end();
                self.witness_clocks.learn(&witness, unix_ms, asked, self.clock.now);
                quorum.votes.insert(witness, Vote { signed, behind: Some(behind) });
            }
            // A witness that is not in the room may be about to get it.
            Err(failure) => question.fail_for_now(failure, self.clock.now, &mut self.config.random),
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
        let Some(sender) = self.sender_mut(delivery).filter(|it| it.is_being_checked) else {
            return;
        };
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
        let Some(history) = sender.history.as_mut().filter(|it| it.is_in_flight()) else { return };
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

    /// Drops a sender's welcome, unless that has been verified already.
    fn fail_sender(&mut self, delivery: &Delivery, failure: Failure) {
        let Some(attempt) = self.attempts.iter_mut().find(|it| it.join.id() == delivery.join)
        else {
            return;
        };
        let sender = attempt.senders.get_mut(&delivery.sender);
        let Some(sender) = sender.filter(|it| it.verified_on.is_none()) else { return };
        sender.drop_welcome();
        sender.request.fail(failure.clone(), self.clock.now, &mut self.config.random);
        // A contact is not dropped for refusing a join on another server's template. Otherwise a
        // liar's template could get honest contacts dropped.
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
    fn sign_template_of(&mut self, proposer: &ServerName) {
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
        self.attempts.push(attempt);
        self.ask_about_attempt(self.attempts.len() - 1);
    }

    fn ask_about_attempt(&mut self, index: usize) {
        let Attempt { proposer, parents, .. } = &self.attempts[index];
        if let Some(via) = proposer.as_ref().or(self.config.contacts.first()).cloned() {
            self.ask_witnesses(parents.clone(), &via);
        }
    }

    fn ask_witnesses(&mut self, at: At, via: &ServerName) {
        let witnesses = self.servers.iter().filter(|(_, remote)| remote.is_witness);
        let question =
            |(name, _): (&ServerName, _)| (name.clone(), Request::new(&self.config.timers));
        let (all, families) = (Vec::from_iter(witnesses.map(question)), self.families.clone());
        let quorum = self.quorum_mut(at, via);
        quorum.families = families;
        for (witness, question) in all {
            quorum.questions.entry(witness).or_insert(question);
        }
    }

    /// Stops asking the witnesses for templates. The most popular ones are in nearly every
    /// newcomer's list, and have enough to do.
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
        let mut contacts = Vec::from_iter(self.contacts().map(|(name, _)| name.clone()));
        let spared = self.spared();
        contacts.retain(|name| !spared.contains(name));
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

    /// Has each welcome checked once enough witnesses have signed the statement that it starts
    /// from.
    fn check_welcomes(&mut self) {
        let (mut upheld, mut overruled) = (Vec::new(), Vec::new());
        for attempt in &self.attempts {
            let Some(quorum) = self.quorum(&attempt.parents) else { continue };
            for (name, statement) in attempt.welcomes() {
                let (sender, votes) = (&attempt.senders[name], quorum.supporting(statement, name));
                if sender.verified_on.is_some() || sender.is_being_checked {
                    continue;
                } else if self.chosen_by == ChosenBy::Operator && quorum.overrules(statement, name)
                {
                    overruled.push(attempt.delivery(name));
                } else if quorum.upholds(statement, name)
                    && votes.len() > sender.checked_under
                    && self.is_backed(attempt, statement)
                    && self.is_seconded(quorum, (name, statement))
                {
                    let statements = Vec::from_iter(votes.iter().map(|vote| vote.signed.clone()));
                    upheld.push((attempt.delivery(name), statements));
                }
            }
        }
        for (delivery, statements) in upheld {
            if let Some(sender) = self.sender_mut(&delivery) {
                (sender.checked_under, sender.is_being_checked) = (statements.len(), true);
                self.actions.push_back(Action::CheckWelcome(delivery, statements));
            }
        }
        overruled.iter().for_each(|delivery| self.fail_sender(delivery, Failure::Overruled));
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

    fn add_witnesses(&mut self) {
        let witnesses = self.config.policy.iter().flat_map(Policy::witnesses);
        for name in Vec::from_iter(witnesses.filter(|name| self.may_use(name)).cloned()) {
            self.remote(&name).is_witness = true;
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
    pub(super) fn helpers_named_by(&self, template: &JoinTemplate) -> Vec<ServerName> {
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

    pub(super) fn template_of(&self, name: &str) -> Option<&JoinTemplate> {
        self.servers.get(name)?.template.as_ref()
    }

    pub(super) fn senders(&self) -> impl Iterator<Item = &Sender> {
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
