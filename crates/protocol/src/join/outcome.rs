//! When stage 1 is over, and what it reports.

use std::collections::BTreeSet;

use roomstate_certificate::Statement;
use roomstate_event::{Pdu, ServerName};

use super::attempt::{Attempt, Basis, Sender};
use super::newcomer::Remote;
use super::quorum::Quorum;
use super::{Failure, JoinTemplate, Joined, MAX_REFERRALS, Newcomer, NotJoined, Referral, Refusal};

/// The statuses of a refusal that are about the user or the room. A 401 would say that our user's
/// token is wrong.
const PASSED_ON: [u16; 3] = [403, 404, 400];

impl Newcomer {
    /// The best verified join. A stale one is held back while a fresher one is in sight.
    pub(super) fn joined(&self) -> Option<Joined> {
        let verified = self.attempts.iter().flat_map(|attempt| {
            attempt.senders.keys().filter_map(|name| self.describe(attempt, name))
        });
        let best = verified.min_by_key(|joined| (joined.is_stale, joined.behind))?;
        if best.is_stale {
            let since = self.attempts.last()?.began;
            let has_waited =
                self.clock.has_reached(since + self.config.timers.join.wait_for_fresher);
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
            >= self.config.timers.join.stale_join
    }

    pub(super) fn is_verified(&self) -> bool {
        self.senders().any(|sender| sender.verified_on.is_some())
    }

    /// The failure to report, if there is nothing left to wait for.
    pub(super) fn not_joined(&mut self) -> Option<NotJoined> {
        let is_busy = |it: &Sender| it.is_being_checked || it.is_checking_history();
        if self.is_verified() || self.senders().any(is_busy) {
            return None;
        }
        let has_no_chance = |name: &ServerName| self.has_refused_every_chance(name);
        let is_hopeless = self.contacts().all(|(name, _)| has_no_chance(name))
            && !self.senders().any(|it| it.statement.is_some() || it.request.is_in_flight());
        let is_late = self.clock.has_reached(self.began + self.config.timers.join.join_deadline);
        if !is_hopeless && !is_late && !self.is_no_offer_coming() {
            return None;
        }
        let kept = self.attempts.iter().filter(|it| it.may_be_saved() || it.proposer.is_none());
        let maybe_saved: Vec<Pdu> = kept.map(|attempt| attempt.join.clone()).collect();
        let contacts = self.failures(|_| true);
        let refusal = PASSED_ON.iter().find_map(|status| self.agreed_refusal(&contacts, *status));
        let plain = contacts.iter().filter(|(_, failure)| failure.shows_only_matrix());
        let are_most_plain = self.are_most(plain.map(|(name, _)| name));
        let templates = self.servers.values().filter_map(|it| it.template.as_ref());
        let named = templates.flat_map(|it| it.residents.iter().take(MAX_REFERRALS));
        let residents = contacts.iter().map(|it| &it.0).chain(named).cloned().collect();
        let has_spared_witnesses = !self.spared().is_empty();
        Some(NotJoined {
            contacts,
            maybe_saved,
            residents,
            refusal,
            are_most_plain,
            has_spared_witnesses,
        })
    }

    /// A refusal with this status, if most contacts have given one and no other has offered a join.
    fn agreed_refusal(&self, contacts: &[(ServerName, Failure)], status: u16) -> Option<Refusal> {
        let mut refusals = Vec::new();
        for (name, failure) in contacts {
            match failure {
                Failure::Refused(it) if it.status == status => refusals.push((name, it)),
                _ if self.template_of(name).is_some() => return None,
                _ => {}
            }
        }
        let (_, first) = refusals.first()?;
        self.are_most(refusals.iter().map(|(name, _)| *name)).then(|| Refusal::clone(first))
    }

    /// Whether these servers are most of the named contacts. A resident stands for the member that
    /// has brought us to it, and together they stand for a member that names no others.
    fn are_most<'a>(&self, servers: impl Iterator<Item = &'a ServerName>) -> bool {
        let servers = BTreeSet::from_iter(servers);
        let names_only_those = |name: &&ServerName| {
            self.referrals_with_say(name).is_some_and(|it| it.is_subset(&servers))
        };
        let named = servers.iter().filter_map(|name| self.servers[*name].contact_of.as_ref());
        let named = named.chain(self.contacts_with_say().filter(names_only_those));
        2 * BTreeSet::from_iter(named).len() > BTreeSet::from_iter(self.contacts_with_say()).len()
    }

    /// The named contacts, but for those that have left the room, and members that name only such servers.
    fn contacts_with_say(&self) -> impl Iterator<Item = &ServerName> {
        self.config.contacts.iter().filter(|name| {
            !self.has_left(name) && self.referrals_with_say(name).is_none_or(|it| !it.is_empty())
        })
    }

    /// If a contact has referred us to some residents, those of them that have not left the room.
    fn referrals_with_say(&self, contact: &ServerName) -> Option<BTreeSet<&ServerName>> {
        match self.failure_of(contact)? {
            Failure::Referred(Referral { residents }) if !residents.is_empty() => {
                Some(residents.iter().take(MAX_REFERRALS).filter(|it| !self.has_left(it)).collect())
            }
            _ => None,
        }
    }

    fn has_left(&self, name: &ServerName) -> bool {
        self.failure_of(name) == Some(&Failure::HasLeft)
    }

    fn failure_of(&self, name: &ServerName) -> Option<&Failure> {
        self.servers.get(name)?.request.failure.as_ref()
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

    /// Whether no contact offers a verified join, and the rest are not worth waiting for. A refusal comes faster
    /// than a template, so they are given as long as a request may take, or less if a plain join will do.
    fn is_no_offer_coming(&mut self) -> bool {
        let spared = self.spared();
        let has_hope =
            self.contacts().any(|(name, it)| it.template.is_some() && !spared.contains(name))
                || self.attempts.iter().any(Attempt::is_welcomed);
        let will_plain_do = self.will_plain_join_do();
        if has_hope || !(will_plain_do || spared.is_empty() && self.is_refused_by_most()) {
            return false;
        }
        let since = *self.refused_since.get_or_insert(self.clock.now.time);
        let timers = &self.config.timers.join;
        if !will_plain_do {
            return self.clock.has_reached(since + timers.join_request);
        }
        let is_down = |it: &Remote| matches!(it.request.failure, Some(Failure::Unreachable(_)));
        self.contacts().all(|(name, remote)| is_down(remote) || spared.contains(name))
            || self.clock.has_reached(since + timers.plain_join_after)
    }

    /// Whether most contacts have refused the user or have no certificates, or all have left the room.
    fn is_refused_by_most(&self) -> bool {
        let has_refused = |name: &&ServerName| {
            matches!(
                self.failure_of(name),
                Some(Failure::Refused(_) | Failure::OnlyMatrix | Failure::BeyondGap)
            )
        };
        let with_say = self.contacts_with_say().count();
        with_say == 0 || 2 * self.config.contacts.iter().filter(has_refused).count() > with_say
    }

    /// Whether a contact speaks only Matrix, and is the user's first choice or has most others with it.
    /// Any contact can pose as such a server.
    pub(super) fn will_plain_join_do(&self) -> bool {
        let is_plain =
            |name: &ServerName| self.failure_of(name).is_some_and(Failure::shows_only_matrix);
        let has_no_proof = |name: &&ServerName| {
            is_plain(name) || self.failure_of(name) == Some(&Failure::BeyondGap)
        };
        self.config.contacts.first().is_some_and(is_plain)
            || self.config.contacts.iter().any(is_plain)
                && self.are_most(self.servers.keys().filter(has_no_proof))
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
