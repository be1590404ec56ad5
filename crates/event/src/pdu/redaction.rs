//! The redaction algorithm.

use std::borrow::Cow;

use super::{
    CREATE, HISTORY_VISIBILITY, Hashes, JOIN_RULES, MEMBER, POWER_LEVELS, Pdu, REDACTION, append,
};
use crate::json;

/// What redaction leaves of the parts of an event that it touches.
pub(super) struct Stripped {
    pub content: Cow<'static, str>,
    pub extra: String,
}

impl Pdu {
    /// The redacted copy, with the same ID and signatures. It is still whole if there was nothing
    /// to strip.
    #[must_use]
    pub fn redacted(&self) -> Pdu {
        let mut copy = self.clone();
        if let Some(stripped) = self.strip() {
            if let Hashes::Implied = self.hashes {
                copy.hashes = Hashes::Usual(self.content_hash());
            }
            copy.content = append(&mut copy.text, &[&stripped.content]);
            copy.extra = append(&mut copy.text, &[&stripped.extra]);
            copy.whole = false;
        }
        copy
    }

    /// The event that this one redacts, if it is a redaction. Before version 11 it is named beside
    /// the content.
    pub fn redacts(&self) -> Option<crate::EventId> {
        let place =
            if self.version.updated_redaction() { self.content() } else { self.str(self.extra) };
        let target = json::get(place, "redacts").filter(|_| self.event_type() == REDACTION)?;
        json::string(target)?.parse().ok()
    }

    /// What redaction leaves, or `None` if it would leave everything.
    pub(super) fn strip(&self) -> Option<Stripped> {
        let (content, extra) = (self.redacted_content(), self.redacted_extra());
        // Redaction only removes, so the same length means the same text.
        let untouched = content.as_ref().is_none_or(|kept| kept.len() == self.content().len())
            && extra.len() == self.str(self.extra).len();
        let content = || content.unwrap_or_else(|| self.content().to_owned().into());
        (!untouched).then(|| Stripped { content: content(), extra })
    }

    /// `None` if all of it is kept, whatever it holds.
    fn redacted_content(&self) -> Option<Cow<'static, str>> {
        let updated = self.version.updated_redaction();
        let event_type = self.event_type();
        match (event_type, self.usual_membership()) {
            (CREATE, _) if updated => return None,
            (MEMBER, Some(bare)) => return Some(bare.into()),
            _ => {}
        }
        let kept = json::members(self.content()).filter_map(|(key, value)| {
            let is_kept = match (event_type, &*key) {
                (MEMBER, "third_party_invite") if updated && value.starts_with('{') => {
                    let signed = json::members(value).filter(|(key, _)| key == "signed");
                    return Some((key, Cow::Owned(json::object(signed))));
                }
                (MEMBER, "membership")
                | (CREATE, "creator")
                | (JOIN_RULES, "join_rule")
                | (POWER_LEVELS, "ban" | "kick" | "redact" | "state_default")
                | (POWER_LEVELS, "events" | "events_default" | "users" | "users_default")
                | (HISTORY_VISIBILITY, "history_visibility") => true,
                (JOIN_RULES, "allow") => self.version.restricted_joins(),
                (MEMBER, "join_authorised_via_users_server") => {
                    self.version.redaction_keeps_authoriser()
                }
                (POWER_LEVELS, "invite") | (REDACTION, "redacts") => updated,
                _ => false,
            };
            is_kept.then_some((key, Cow::Borrowed(value)))
        });
        Some(json::object(kept).into())
    }

    fn redacted_extra(&self) -> String {
        if self.version.updated_redaction() {
            return String::new();
        }
        let is_kept = |key: &str| matches!(key, "membership" | "origin" | "prev_state");
        extra_object(json::members(self.str(self.extra)).filter(|(key, _)| is_kept(key)))
    }
}

/// The value of [`Pdu::extra`] for these members.
pub(super) fn extra_object<'a>(members: impl Iterator<Item = (Cow<'a, str>, &'a str)>) -> String {
    let mut members = members.peekable();
    if members.peek().is_none() { String::new() } else { json::object(members) }
}
