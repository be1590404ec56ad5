//! Events that the rules judge in only a few ways, so that a replay can remember each verdict.

use super::{AuthFields, JoinRule, Kind, TargetServer};
use crate::Membership::{Join, Knock, Leave};

impl AuthFields {
    /// Whether this is a user's own join, leave or knock that no other member has a say in, in the
    /// room that `create` began.
    ///
    /// Unless the power levels are [unreadable](Self::has_unreadable_levels), [`check`](crate::check)
    /// then depends on three things alone: the membership that the event gives, the one that the
    /// user has, and the [join rule](Self::join_rule_number).
    #[inline]
    pub fn is_solo(&self, create: &AuthFields) -> bool {
        let (facts, create) = (self.facts(), create.facts());
        let Kind::Member(change) = facts.kind else { return false };
        matches!(change.membership, Join | Leave | Knock)
            && facts.key == Some(facts.sender)
            && facts.via.is_none_or(|authoriser| authoriser == facts.sender)
            && !change.follows_create
            && change.target_server == TargetServer::Same
            && (create.kind == Kind::Create { federates: true } || facts.server == create.server)
    }

    /// A number below 8 for the join rule that this entry sets, or that holds without one.
    #[inline]
    pub fn join_rule_number(entry: Option<&AuthFields>) -> u8 {
        JoinRule::of(entry) as u8
    }
}

impl JoinRule {
    /// The join rule of a state with this `m.room.join_rules` entry.
    #[inline]
    pub(crate) fn of(entry: Option<&AuthFields>) -> JoinRule {
        match entry.map(|event| event.facts().kind) {
            Some(Kind::JoinRules(rule)) => rule,
            _ => JoinRule::DEFAULT,
        }
    }
}
