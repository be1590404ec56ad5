//! A withdrawal gives nobody a right that the assumed state had denied it.
//!
//! While a gap is open again, the room has the state from before that gap. A removal, join rule, history
//! visibility or ACL from beyond it still restricts, until it has been judged anew, a new assumption gives
//! a present, or one of our users overrules it: by an invite, or by a new event of that type.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_event::{EventId, Pdu, server_of};
use roomstate_federation::now_ms;
use roomstate_room::{Membership, Position, Room, SERVER_ACL};
use roomstate_store::Database;
use roomstate_store::tables::PRESENT_STATE;
use serde::{Deserialize, Serialize};

use super::access::{JOIN_RULES, MEMBER, VISIBILITY, is_public};
use super::{Present, acl, read, write};
use crate::JobError;
use crate::rooms::membership_of;

const KEY: &str = "withdrawn removals";
const MAX_REMOVALS_PER_SERVER: usize = 8;

/// What assumed events had denied, when the assumptions were last withdrawn.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Withdrawn {
    withdrawn_at_ms: i64,
    /// The events that had removed each server.
    by_server: BTreeMap<String, Vec<EventId>>,
    /// The JSON of the assumed join rule, history visibility and ACL, by type.
    #[serde(default)]
    settings: BTreeMap<String, String>,
    /// The servers that were in the room or invited, if the join rule was assumed.
    #[serde(default)]
    admitted: BTreeSet<String>,
    /// The forward extremities then.
    #[serde(default)]
    heads: Vec<EventId>,
    /// The events whose states had been assumed, oldest first.
    #[serde(default)]
    crossings: Vec<EventId>,
    /// Until the room has been read again, the assumed events still have their verdicts.
    #[serde(skip)]
    awaits_reload: bool,
}

impl Withdrawn {
    pub fn load(room: &mut Room<Database>) -> Self {
        read(room, PRESENT_STATE, KEY).unwrap_or_default()
    }
}

impl Present<'_> {
    /// Stores who is shut out now, before the assumptions are withdrawn.
    pub(in crate::rooms) fn keep_restrictions(&mut self) -> Result<(), JobError> {
        let (mut by_server, mut admitted) = (BTreeMap::new(), BTreeSet::new());
        let settings = self.assumed_settings()?;
        for server in Vec::from_iter(self.room.servers_heard_of().map(String::from)) {
            if settings.contains_key(JOIN_RULES) && self.is_admitted(&server)? {
                admitted.insert(server.clone());
            }
            let removals = if self.is_still_shut_out(&server)? {
                self.memory.withdrawn.by_server[&server].clone()
            } else if self.denying_acl(&server)?.is_some() || !self.is_in_room(&server)? {
                self.assumed_removals(&server)?
            } else {
                continue;
            };
            by_server.extend((!removals.is_empty()).then_some((server, removals)));
        }
        let heads = [self.withdrawn_heads(), self.room.heads()].concat();
        let mut crossings = self.withdrawn_crossings();
        crossings.extend(self.room.assumptions().iter().map(|it| it.0.event()));
        self.memory.withdrawn = Withdrawn {
            crossings,
            heads,
            withdrawn_at_ms: now_ms(),
            by_server,
            settings,
            admitted,
            awaits_reload: true,
        };
        write(self.room, PRESENT_STATE, KEY, &self.memory.withdrawn)
    }

    /// The former forward extremities that have waited since a withdrawal.
    pub(in crate::rooms) fn withdrawn_heads(&self) -> Vec<EventId> {
        let heads = self.memory.withdrawn.heads.iter().copied();
        heads.filter(|id| self.room.is_waiting(id) && !self.room.skipped().contains(id)).collect()
    }

    /// The events that have lost their assumed states by a withdrawal, and still lack ancestors.
    pub fn withdrawn_crossings(&self) -> Vec<EventId> {
        let events = self.memory.withdrawn.crossings.iter().copied();
        events.filter(|id| self.room.is_waiting(id) && !self.room.is_held_up(id)).collect()
    }

    /// The withdrawn events that had removed a server.
    pub(in crate::rooms) fn withdrawn_removals(&self, server: &str) -> Vec<EventId> {
        self.memory.withdrawn.by_server.get(server).cloned().unwrap_or_default()
    }

    /// Whether a withdrawn removal of a server still holds.
    pub(in crate::rooms) fn is_still_shut_out(&mut self, server: &str) -> Result<bool, JobError> {
        let Some(removals) = self.memory.withdrawn.by_server.get(server).cloned() else {
            return Ok(false);
        };
        let is_over = self.are_settled(&removals)? || self.has_new_invite(server)?;
        // It stays over, although an invite is soon replaced.
        if is_over {
            self.memory.withdrawn.by_server.remove(server);
            write(self.room, PRESENT_STATE, KEY, &self.memory.withdrawn)?;
        }
        Ok(!is_over)
    }

    /// Whether a withdrawn removal, ACL or join rule keeps a server out.
    pub(super) fn is_kept_out(&mut self, server: &str) -> Result<bool, JobError> {
        if self.is_still_shut_out(server)? || self.is_still_denied(server)? {
            return Ok(true);
        }
        if self.memory.withdrawn.admitted.contains(server) || !self.is_still_closed()? {
            return Ok(false);
        }
        let is_invited = self.has_new_invite(server)?;
        if is_invited {
            self.memory.withdrawn.admitted.insert(server.into());
            write(self.room, PRESENT_STATE, KEY, &self.memory.withdrawn)?;
        }
        Ok(!is_invited)
    }

    /// Whether a withdrawn ACL denies a server. It cannot deny us, or a source that lies would keep us out.
    pub(super) fn is_still_denied(&mut self, server: &str) -> Result<bool, JobError> {
        let denies = |it: Pdu| !acl::allows(it.content(), server);
        let is_ours =
            self.context.settings.name == *server || self.context.settings.is_replica(server);
        Ok(!is_ours && self.withdrawn_setting(SERVER_ACL)?.is_some_and(denies))
    }

    /// Refuses to draft a join that a withdrawn join rule would not have allowed.
    pub(super) fn check_withdrawn_join_rule(&mut self, event: &Pdu) -> Result<(), JobError> {
        if membership_of(event).as_deref() != Some("join") || !self.is_still_closed()? {
            return Ok(());
        }
        let (view, room) = self.view()?;
        let entry = room.get(view.state, MEMBER, event.sender()).and_then(|id| room.position(&id));
        match entry.and_then(|it| room.membership_at(it)) {
            Some(Membership::Join | Membership::Invite) => Ok(()),
            _ => Err(JobError::forbidden(
                "the room was closed beyond a gap, so this takes an invite",
            )),
        }
    }

    /// The withdrawn event of this type with an empty state key, if it still restricts.
    pub(super) fn withdrawn_setting(&mut self, event_type: &str) -> Result<Option<Pdu>, JobError> {
        let json = self.memory.withdrawn.settings.get(event_type);
        let Some(event) = json.and_then(|it| Pdu::parse(it.as_bytes(), self.room.version()).ok())
        else {
            return Ok(None);
        };
        let (view, room) = self.view()?;
        let entry = room.get(view.state, event_type, "").and_then(|id| room.position(&id));
        if !entry.is_some_and(|it| self.is_new_and_ours(it)) && !self.are_settled(&[event.id()])? {
            return Ok(Some(event));
        }
        self.memory.withdrawn.settings.remove(event_type);
        write(self.room, PRESENT_STATE, KEY, &self.memory.withdrawn).map(|()| None)
    }

    fn is_still_closed(&mut self) -> Result<bool, JobError> {
        Ok(self.withdrawn_setting(JOIN_RULES)?.is_some_and(|it| !is_public(&it)))
    }

    /// Whether withdrawn events have been judged anew, or a new assumption has taken their place.
    fn are_settled(&mut self, ids: &[EventId]) -> Result<bool, JobError> {
        if self.memory.withdrawn.awaits_reload {
            return Ok(false);
        }
        let withdrawn_at_ms = self.memory.withdrawn.withdrawn_at_ms;
        let (view, room) = self.view()?;
        let is_judged = |id: &EventId| {
            let position = room.position(id);
            position.is_some_and(|it| view.merged.contains(it) || room.verdict_at(it).is_err())
        };
        let mut newer = room.assumptions().iter().filter(|it| it.1.made_at_ms >= withdrawn_at_ms);
        // What waits is unknown to the new source, or lies between two of its gaps.
        let may_be_unknown = |id| room.is_waiting(id) && !room.skipped().contains(id);
        Ok(ids.iter().all(is_judged)
            || newer.any(|it| is_judged(&it.0.event())) && !ids.iter().any(may_be_unknown))
    }

    fn has_new_invite(&mut self, server: &str) -> Result<bool, JobError> {
        Ok(self.invites_of(server)?.into_iter().any(|it| self.is_new_and_ours(it)))
    }

    fn invites_of(&mut self, server: &str) -> Result<Vec<Position>, JobError> {
        let (view, room) = self.view()?;
        let mut entries = room.memberships_of(view.state, server);
        entries.retain(|&it| room.membership_at(it) == Some(Membership::Invite));
        Ok(entries)
    }

    fn is_new_and_ours(&self, event: Position) -> bool {
        server_of(self.room.sender_at(event)) == Some(&self.context.settings.name)
            && self.room.timestamp_at(event) >= self.memory.withdrawn.withdrawn_at_ms
    }

    fn is_admitted(&mut self, server: &str) -> Result<bool, JobError> {
        Ok((self.is_in_room(server)? || !self.invites_of(server)?.is_empty())
            && !self.is_kept_out(server)?)
    }

    /// They include those that an earlier withdrawal has left in force.
    fn assumed_settings(&mut self) -> Result<BTreeMap<String, String>, JobError> {
        let mut assumed = BTreeMap::new();
        for event_type in [JOIN_RULES, VISIBILITY, SERVER_ACL] {
            let mut events = self.settings(event_type)?;
            events.retain(|it| {
                self.room.position(&it.id()).is_none_or(|it| self.room.is_assumed_at(it))
            });
            // A redacted ACL would deny every server.
            events.retain(|it| event_type != SERVER_ACL || it.is_whole());
            assumed.extend(events.pop().map(|it| (event_type.to_owned(), it.to_json())));
        }
        Ok(assumed)
    }

    fn assumed_removals(&mut self, server: &str) -> Result<Vec<EventId>, JobError> {
        let (acl, leaves) = (self.denying_acl(server)?, self.unmerged_leaves(server)?);
        let (view, room) = self.view()?;
        let entries = room.memberships_of(view.state, server).into_iter();
        let entries = entries.map(|it| room.restricted_by(&view.restrictions, it).unwrap_or(it));
        let removes = |&it: &Position| {
            matches!(room.membership_at(it), Some(Membership::Ban | Membership::Leave))
        };
        let mut removals = Vec::from_iter(entries.chain(leaves).filter(removes));
        removals.sort_unstable_by_key(|&it| std::cmp::Reverse(room.timestamp_at(it)));
        let assumed = acl.into_iter().chain(removals).filter(|&it| room.is_assumed_at(it));
        Ok(assumed.take(MAX_REMOVALS_PER_SERVER).map(|it| room.id_at(it)).collect())
    }
}
