//! What a newcomer does when its contacts and witnesses are not enough: it turns to other residents,
//! or checks the whole history.

use roomstate_event::ServerName;

use super::attempt::{Attempt, Sender};
use super::request::Request;
use super::{Action, ChosenBy, Failure, MAX_REFERRALS, Newcomer};

/// A history of up to this many events is checked in about a second.
const SMALL_ROOM_EVENTS: usize = 100_000;
/// How many residents one join is sent to that only templates have named.
const MAX_HELPERS: usize = 2 * MAX_REFERRALS;

impl Newcomer {
    /// Sends each join that needs it to the residents that its proposer has named, and once it is in
    /// doubt to others that are likely to hold its parents.
    pub(super) fn enlist_helpers(&mut self) {
        for index in 0..self.attempts.len() {
            let attempt = &self.attempts[index];
            if !self.needs_helpers(attempt) {
                continue;
            }
            let mut helpers = attempt.helpers.clone();
            // Residents that are merely slow may all be overloaded, and more requests would add to that.
            let is_answered = attempt.is_lacked() || attempt.is_welcomed();
            if helpers.is_empty() || self.has_searched() && is_answered {
                helpers.extend(self.further_helpers(attempt));
            }
            let attempt = &mut self.attempts[index];
            helpers.iter().for_each(|name| attempt.add_sender(name, &self.config.timers));
        }
    }

    /// A signer that the quorum can spare, and the residents that templates name, the signers' first.
    fn further_helpers(&self, attempt: &Attempt) -> Vec<ServerName> {
        let Some(quorum) = self.quorum(&attempt.parents) else { return Vec::new() };
        // Witnesses have enough to do, so they are the last resort.
        let is_overdue = attempt.is_lacked()
            && !attempt.is_welcomed()
            && self.clock.has_reached(attempt.began + self.config.timers.join.contact_overdue);
        let is_spare = |name: &&ServerName| is_overdue && quorum.is_met_without(name);
        let mut helpers = Vec::from_iter(quorum.votes.keys().find(is_spare).cloned());
        let mut templates = Vec::from_iter(self.templates().filter(|it| self.may_propose(it.1)));
        templates.sort_by_key(|(name, ..)| !quorum.votes.contains_key(*name));
        let named = templates.into_iter().flat_map(|(.., it)| self.helpers_named_by(it));
        let enlisted = attempt.senders.keys().filter(|it| !self.servers.contains_key(*it)).count();
        let new = named.filter(|name| !attempt.senders.contains_key(name));
        helpers.extend(new.take(MAX_HELPERS.saturating_sub(enlisted)));
        helpers
    }

    /// Whether a contact has done what it could: it is itself a needed witness, or it lacks the
    /// parents, or it has given a template and is slow to save the join.
    fn needs_helpers(&self, attempt: &Attempt) -> bool {
        let is_stuck = || {
            let is_busy = attempt.has_failure(|failure| matches!(failure, Failure::Busy(..)));
            let is_slow = || {
                (attempt.is_awaited() || is_busy)
                    && self.contacts().any(|(_, remote)| remote.template.is_some())
                    && self.clock.has_reached(self.began + self.config.timers.join.contact_overdue)
            };
            // Beside a notary's statement, no helper's can stand in for a contact's.
            self.chosen_by() == ChosenBy::Operator && (attempt.is_lacked() || is_slow())
        };
        let quorum = self.quorum(&attempt.parents).filter(|_| self.config.policy.is_some());
        let Some(quorum) = quorum else { return false };
        let Some(upheld) = quorum.upheld() else {
            return !attempt.is_welcomed() && self.needs_history() && is_stuck();
        };
        let mut senders =
            attempt.welcomes().filter(|(_, statement)| *statement == upheld).peekable();
        match senders.peek() {
            Some(_) => senders.all(|(name, _)| !quorum.upholds(upheld, name)),
            None => is_stuck(),
        }
    }

    /// Begins with one history, and checks each further contact's beside it once an honest check
    /// could have finished. So liars cannot take up the places, however many they are.
    ///
    /// No check begins after `history_check`. Liars could otherwise stall in turns for ever.
    pub(super) fn check_histories(&mut self) {
        let last_start = self.began + self.config.timers.join.history_check;
        if !self.needs_history() || self.clock.has_reached(last_start) {
            return;
        }
        let welcomes = self
            .attempts
            .iter()
            .flat_map(|attempt| attempt.welcomes().map(|(name, _)| attempt.delivery(name)));
        for delivery in Vec::from_iter(welcomes) {
            // Only one history is checked at a time for each contact that the user has named, with
            // the residents that it refers to. All other residents together count as one more.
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
            timers.join.history_per_event.saturating_mul(events.try_into().unwrap_or(u32::MAX));
        let since = self.history_since.filter(|_| self.senders().any(Sender::is_checking_history));
        since.is_none_or(|since| {
            self.clock.has_reached(since + timers.join.history_head_start + checking)
        })
    }

    /// Whether the whole history has to be checked, because the witnesses cannot be waited for.
    /// They are still asked, and their statements end that check early.
    pub(super) fn needs_history(&self) -> bool {
        let Some(attempt) = self.attempts.last() else { return false };
        let Some(quorum) = self.quorum(&attempt.parents).filter(|_| self.config.policy.is_some())
        else {
            return true;
        };
        let hopeful = attempt.senders.iter().filter(|(_, it)| !it.request.has_failed_for_good());
        let untried = attempt.helpers.iter().filter(|name| !attempt.senders.contains_key(*name));
        let mut senders = hopeful.map(|(name, _)| name).chain(untried);
        // If a contact is a needed witness, one of the others may know another resident.
        let is_impossible = !quorum.is_possible_without("")
            || !senders.any(|name| quorum.is_possible_without(name))
                && attempt.is_welcomed()
                && self.has_heard_from_signers(quorum)
                && self.further_helpers(attempt).is_empty();
        let mut sizes = self.contacts().filter_map(|(_, remote)| remote.template.as_ref()?.events);
        // An operator's witness may be about to get the room, unless it is beyond a gap.
        is_impossible
            && (!quorum.is_possible(|_, failure| failure == Some(&Failure::BeyondGap))
                || self.chosen_by() == ChosenBy::Room
                || sizes.any(|it| it <= SMALL_ROOM_EVENTS))
            || self.have_notaries_failed(attempt, quorum)
            || self.clock.has_reached(self.began + self.config.timers.join.history_after)
    }
}
