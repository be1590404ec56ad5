//! New events: from what their author chooses to an unsigned PDU.

use roomstate_event::{EventId, MAX_PREV_EVENTS, Pdu, Template, json, server_of};
use roomstate_federation::{now, now_ms};
use roomstate_room::{Effect, Position, StateId, is_restriction};

use super::condition::{Condition, Unwanted, cite_renewed, require_harmless};
use super::{Joiner, Present, held};
use crate::JobError;
use crate::rooms::levels::Levels;
use crate::rooms::membership_of;

const MAX_DEPTH: u64 = (1 << 53) - 1;

/// What the author of a new event chooses. The room supplies the rest.
#[derive(Clone, Debug, PartialEq)]
pub struct Draft {
    /// The sender's user ID.
    pub sender: String,
    /// The `type`.
    pub event_type: String,
    /// The state key, for a state event.
    pub state_key: Option<String>,
    /// A JSON object.
    pub content: String,
    /// What must hold where the event is made.
    pub condition: Condition,
}

impl From<Unwanted> for JobError {
    fn from(unwanted: Unwanted) -> Self {
        match unwanted {
            Unwanted::Forbidden(reason) => Self::Forbidden(reason),
            Unwanted::Invalid(reason) => Self::invalid(reason),
            Unwanted::Outdated => Self::Outdated,
        }
    }
}

impl Draft {
    /// The event of this moment on parents whose greatest depth is given, without its `auth_events`.
    pub fn on(self, room_id: &str, prev_events: Vec<EventId>, depth: Option<u64>) -> Template {
        let Self { sender, event_type, state_key, content, condition } = self;
        Template {
            room_id: room_id.into(),
            sender,
            event_type,
            state_key,
            content,
            prev_events,
            auth_events: Vec::new(),
            depth: depth.map_or(0, |it| MAX_DEPTH.min(it + 1)),
            origin_server_ts: match condition {
                Condition::Backdated { ts, .. } => ts,
                _ => now_ms(),
            },
        }
    }

    /// Whether an event is this very change, from the same sender.
    pub(crate) fn is_met_by(&self, event: &Pdu) -> bool {
        (event.sender(), event.event_type(), event.state_key())
            == (&*self.sender, &*self.event_type, self.state_key.as_deref())
            && !matches!(self.condition, Condition::Backdated { .. })
            && json::canonical(self.content.as_bytes()).is_ok_and(|it| it == event.content())
    }

    /// Whether it is a ban, a kick, an unban, an ACL, a join rule or power levels.
    pub(crate) fn restricts(&self) -> bool {
        #[derive(serde::Deserialize)]
        struct Content {
            membership: String,
        }

        let removes = || {
            json::from_str(&self.content)
                .is_ok_and(|it: Content| matches!(&*it.membership, "ban" | "leave"))
        };
        let key = (&*self.event_type, self.state_key.as_deref());
        is_restriction(key, &self.sender, removes)
    }

    /// Whether it may take the power of a user who has restricted others, under any of these power levels.
    pub(crate) fn may_take_power(&self, levels: &[Pdu], create: &Pdu) -> bool {
        let target = self.state_key.as_deref().unwrap_or_default();
        let is_moderator = |levels| Levels { levels: Some(levels), create }.lets_restrict(target);
        self.restricts()
            && match &*self.event_type {
                "m.room.member" => levels.is_empty() || levels.iter().any(is_moderator),
                other => other == "m.room.power_levels",
            }
    }
}

impl Present<'_> {
    /// The unsigned event for a draft, or 403 if it is not allowed.
    pub fn draft(&mut self, draft: Draft) -> Result<Pdu, JobError> {
        let condition = draft.condition;
        let kick = (condition == Condition::Kick).then(|| draft.clone());
        let mut event = self.draft_by_the_rules(draft)?;
        // In a flood of joins, the usual parents may lack that of the user who is to be kicked.
        if let Some(kick) = kick
            && self.require_condition(condition, &event, None).is_err()
            && let Some(entry) = self.unmerged_entry(event.state_key().unwrap_or_default())?
        {
            event = self.draft_on_entry(event.prev_events().into(), entry, kick)?;
        }
        match condition {
            Condition::RulesAlone | Condition::Renews { stands: false, .. } => {}
            Condition::Renews { ban, stands: true } => {
                if self.id_in_force(event.event_type(), event.state_key().unwrap_or_default())?
                    != Some(ban)
                {
                    return Err(JobError::Outdated);
                }
            }
            Condition::InPlaceOf(_) | Condition::Backdated { .. } => {
                let entry =
                    self.entry_in_force(event.event_type(), event.state_key().unwrap_or_default())?;
                condition.require(
                    &event,
                    entry.as_slice(),
                    &self.room.event_at(Position::FIRST)?,
                )?;
            }
            _ => {
                self.require_condition(condition, &event, None)?;
                // A restriction that no slot was left for counts as well.
                if let unmerged @ Some(_) = self.unmerged_restriction_under(&event)? {
                    self.require_condition(condition, &event, unmerged)?;
                }
            }
        }
        let redacted = event.redacts().map(|id| self.room.event(&id)).transpose()?.flatten();
        require_harmless(&event, redacted.as_ref())?;
        Ok(event)
    }

    /// The entry under a key, with our own events and the restrictions that are not merged yet.
    pub(crate) fn entry_in_force(
        &mut self,
        event_type: &str,
        key: &str,
    ) -> Result<Option<Pdu>, JobError> {
        self.id_in_force(event_type, key)?.map(|id| held(self.room, &id)).transpose()
    }

    fn id_in_force(&mut self, event_type: &str, key: &str) -> Result<Option<EventId>, JobError> {
        let (state, unmerged) = (self.state_with_own()?, self.restricting_entries()?);
        let restriction =
            unmerged.into_iter().rfind(|&it| self.room.key_at(it) == Some((event_type, key)));
        let id = restriction
            .map(|it| self.room.id_at(it))
            .or_else(|| self.room.get(state, event_type, key));
        Ok(id)
    }

    /// Refuses unless an event meets a condition by the entries that it cites, with a `newer` one in place of its like.
    pub(crate) fn require_condition(
        &mut self,
        condition: Condition,
        event: &Pdu,
        newer: Option<Position>,
    ) -> Result<(), JobError> {
        if condition == Condition::RulesAlone {
            return Ok(());
        }
        let mut cited = Vec::from_iter(newer.map(|it| self.room.event_at(it)).transpose()?);
        for id in event.auth_events() {
            cited.push(held(self.room, id)?);
        }
        Ok(condition.require(event, &cited, &self.room.event_at(Position::FIRST)?)?)
    }

    fn draft_by_the_rules(&mut self, draft: Draft) -> Result<Pdu, JobError> {
        let parents = self.parents_for_event()?;
        let is_ours = server_of(&draft.sender) == Some(&self.context.settings.name);
        let lacks_something =
            self.has_deferred() || parents.len() > self.memory.parents.chosen().len();
        let mut outcome = self.draft_on(parents.clone(), draft.clone());
        if matches!(outcome, Err(JobError::Forbidden(_))) && is_ours && lacks_something {
            outcome = self.draft_on_merge(draft.clone());
        }
        if matches!(outcome, Err(JobError::Forbidden(_)))
            && let Some(entry) = self.unmerged_entry(&draft.sender)?
        {
            return self.draft_on_entry(parents, entry, draft);
        }
        outcome
    }

    /// The user's last invite or join, if a flood or a fork has kept it out of the chosen parents.
    pub(crate) fn unmerged_entry(&mut self, user: &str) -> Result<Option<EventId>, JobError> {
        let (view, room) = self.view()?;
        let is_theirs = |&event: &Position| {
            room.key_at(event) == Some(("m.room.member", user)) && room.verdict_at(event).is_ok()
        };
        let last = view.merged.others(room.end()).rev().find(is_theirs);
        let last = last.map(|event| room.event_at(event)).transpose()?;
        let lets_in =
            |event: &Pdu| matches!(membership_of(event).as_deref(), Some("invite" | "join"));
        Ok(last.filter(lets_in).map(|event| event.id()))
    }

    /// The event on the usual parents and its sender's `entry` (rule 5). If the slots are full, that takes the
    /// place of a parent that is neither chosen, nor ours, nor a restriction.
    fn draft_on_entry(
        &mut self,
        mut parents: Vec<EventId>,
        entry: EventId,
        draft: Draft,
    ) -> Result<Pdu, JobError> {
        let (chosen, restrictions) = (self.parents()?, self.restrictions()?);
        parents.retain(|id| *id != entry);
        let own = self.ids(&Vec::from_iter(self.memory.parents.unmerged_own()));
        parents.sort_by_key(|id| [&chosen, &own, &restrictions].map(|it| !it.contains(id)));
        parents.truncate(MAX_PREV_EVENTS - 1);
        parents.push(entry);
        self.draft_on(parents, draft)
    }

    /// Like [`draft`](Self::draft), on these parents. The event must be allowed there, and now.
    pub fn draft_on(&mut self, parents: Vec<EventId>, draft: Draft) -> Result<Pdu, JobError> {
        let (event, state) = self.build(parents, draft)?;
        self.room.check_against(state, &event).map_err(JobError::forbidden)?;
        self.check_withdrawn_join_rule(&event)?;
        self.check(&event).map(|()| event)
    }

    /// The unsigned join of a remote server's user, or 403 if it would not be let in.
    pub fn template(&mut self, joiner: Joiner, draft: Draft) -> Result<Pdu, JobError> {
        let parents = self.parents_for_template(joiner)?;
        self.check_not_shut_out(server_of(&draft.sender).unwrap_or_default())?;
        // Older parents may lack the invite.
        self.draft_on(parents, draft.clone()).or_else(|_| self.draft(draft))
    }

    /// The event on a merge of the far branches, since what allows it may be on one of those.
    fn draft_on_merge(&mut self, draft: Draft) -> Result<Pdu, JobError> {
        let (parents, mut graph) = self.parts();
        let merge = parents.for_merge(now().time, &mut graph);
        let (mut merged, mut unmerged) =
            (parents.merged().clone(), parents.unmerged_restricting().to_vec());
        merged.add(&merge, |event| self.room.prev_events_at(event));
        unmerged.retain(|&event| !merged.contains(event));
        let (event, state) = self.build(self.ids(&merge), draft)?;
        let restrictions = self.room.replay(state, &unmerged, |event| merged.contains(event));
        self.room.check_twice(state, &restrictions, &[], &event).map_err(JobError::forbidden)?;
        self.check_withdrawn_join_rule(&event).map(|()| event)
    }

    /// The event, and the state before it.
    fn build(
        &mut self,
        prev_events: Vec<EventId>,
        draft: Draft,
    ) -> Result<(Pdu, StateId), JobError> {
        let state = self.room.state_after(&prev_events)?;
        let mut depth = None;
        for parent in &prev_events {
            depth = depth.max(Some(held(self.room, parent)?.depth()));
        }
        let condition = draft.condition;
        let mut template = draft.on(self.room.room_id(), prev_events, depth);
        let version = self.room.version();
        template.auth_events = self.room.auth_events_for(state, &template.build(version)?);
        // No event is read, since a moderator's bans may be large.
        if let Condition::Renews { ban, .. } = condition
            && let Some(position) = self.room.position(&ban)
        {
            let cited = self.ids(&Vec::from_iter(self.room.auth_events_at(position)));
            let user = template.state_key.as_deref().unwrap_or_default();
            let entry = self.room.get(state, "m.room.member", user).map(|id| {
                (
                    id,
                    self.room
                        .position(&id)
                        .is_some_and(|it| self.room.effect_at(it) == Effect::Restricts),
                )
            });
            cite_renewed((ban, &cited), entry, &mut template.auth_events);
        }
        Ok((template.build_for_sending(version)?, state))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rooms::test_room::{ADMIN, append, ban, draft, membership, open, opening};
    use crate::rooms::{LiveRoom, Priority, restricts};

    #[tokio::test]
    async fn a_resident_a_member_and_an_author_agree_on_what_restricts() {
        let setting = |event_type, key| draft(ADMIN, event_type, Some(key), "{}");
        let user = "@user:b.example";
        let cases = [
            (membership(user, "join"), false),
            (membership(user, "leave"), false),
            (ban(user), true),
            (setting("m.room.power_levels", ""), true),
            (setting("m.room.power_levels", "other"), false),
            (setting("m.room.server_acl", ""), true),
            (setting("m.room.server_acl", "other"), false),
            (setting("m.room.topic", ""), false),
        ];
        let (_folder, room, key) = open(&[]);
        let job = move |room: &mut LiveRoom| {
            for (event, expected) in opening().into_iter().zip([false, true]).chain(cases) {
                let id = append(room, &key, event.clone());
                let Template { sender, event_type, state_key, content, .. } = event;
                let draft = Draft {
                    sender,
                    event_type,
                    state_key,
                    content,
                    condition: Condition::RulesAlone,
                };
                let is_effect = room.effect_at(room.end().back(1)) == Effect::Restricts;
                let found = [is_effect, restricts(&room.held(&id)?), draft.restricts()];
                assert_eq!(found, [expected; 3], "{draft:?}");
            }
            Ok(())
        };
        room.run(Priority::Live, job).await.unwrap();
    }
}
