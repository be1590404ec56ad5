//! Contacts that are needed as witnesses.
//!
//! The sender of a welcome does not count as a witness, and a room's alias often lists our witnesses. If only such
//! contacts offer a verified join, one through a Matrix server is better, since all the witnesses can prove that.
//! So they are spared the join for as long as that is in sight.

use roomstate_event::ServerName;

use crate::join::{ChosenBy, Newcomer};

impl Newcomer {
    /// Says that a join through a Matrix server can follow this one, and that this can be repeated if the witnesses
    /// do not prove that.
    pub fn spare_witnesses(&mut self) {
        self.spares_witnesses = true;
    }

    /// The contacts that are not to be sent the join just now.
    pub(in crate::join) fn spared(&self) -> Vec<ServerName> {
        let quorum = self.attempts.first().and_then(|it| self.quorum(&it.parents));
        let may_spare = self.spares_witnesses && self.chosen_by == ChosenBy::Operator;
        let Some(quorum) = quorum.filter(|it| may_spare && it.is_possible_without("")) else {
            return Vec::new();
        };
        // Any other witness may be down, until it has signed.
        let is_needed =
            |name: &ServerName| quorum.questions.contains_key(name) && !quorum.is_met_without(name);
        let needed = self.contacts().map(|(name, _)| name).filter(|it| is_needed(it));
        let needed = Vec::from_iter(needed.cloned());
        let has_other_sender = || {
            self.contacts().any(|(name, it)| it.template.is_some() && !is_needed(name))
                || self.templates().any(|(.., it)| !self.helpers_named_by(it).is_empty())
                || self.attempts.iter().any(|it| it.is_welcomed() || it.proposer.is_none())
        };
        let may_first_be_plain = || {
            let first = self.config.contacts.first().filter(|it| !is_needed(it));
            first.and_then(|it| self.servers.get(it)).is_some_and(|it| it.request.is_unanswered())
                && !self.clock.has_reached(self.began + self.config.timers.join.plain_join_after)
        };
        let is_better = !needed.is_empty()
            && !has_other_sender()
            && (self.will_plain_join_do() || may_first_be_plain());
        if is_better { needed } else { Vec::new() }
    }
}
