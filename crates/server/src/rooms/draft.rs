//! New events: which parents they get, and what authorises them.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use roomstate_event::{EventId, Keys, MAX_PREV_EVENTS, Pdu, SigningKey, Template};
use roomstate_federation::{MatrixError, now_ms};
use roomstate_room::StateId;

use super::LiveRoom;
use crate::JobError;

/// How far back to look from a soft-failed head for good events that only it leads to.
const MAX_RESCUE_STEPS: usize = 256;
/// How long a backlog takes to reach nearly all servers once a partition has healed.
const SETTLING: Duration = Duration::from_secs(20);
const MAX_DEPTH: u64 = (1 << 53) - 1;

/// What the author of a new event chooses. The room supplies the rest.
#[derive(Clone, Debug)]
pub struct Draft {
    /// The sender's user ID.
    pub sender: String,
    /// The `type`.
    pub event_type: String,
    /// The state key, for a state event.
    pub state_key: Option<String>,
    /// A JSON object.
    pub content: String,
}

/// Soft failure depends on the order of arrival, so none of this is stored, hashed or reported.
#[derive(Default)]
pub(super) struct Parents {
    /// Heads that failed against the current state. Leaving them out of later resolutions keeps
    /// an old fork from making each of those larger than the last.
    soft_failed: HashSet<EventId>,
    /// Good events that no head leads to but a soft-failed one.
    rescued: Vec<EventId>,
    /// The last event that this server made.
    last_own: Option<EventId>,
    /// The last choice, and the number of resolved events when it was made.
    chosen: Option<(usize, Vec<EventId>)>,
    /// The choice before the last backlog, and when that began.
    settled: Option<(Instant, Vec<EventId>)>,
}

impl LiveRoom {
    /// The unsigned event for a draft, on top of the room's heads, or 403 if it would be rejected.
    pub fn draft(&mut self, draft: Draft) -> Result<Pdu, JobError> {
        let parents = self.choose_parents()?;
        self.draft_on(parents, draft)
    }

    /// Remembers the parents of the moment, before many events come at once.
    pub(crate) fn expect_backlog(&mut self) {
        if self.settled_parents().is_none() {
            self.parents.settled = self.choose_parents().ok().map(|it| (Instant::now(), it));
        }
    }

    /// The parents from before a backlog that is so recent that other servers may still lack it.
    pub(crate) fn settled_parents(&self) -> Option<Vec<EventId>> {
        let recent = self.parents.settled.as_ref().filter(|(since, _)| since.elapsed() < SETTLING);
        recent.map(|(_, parents)| parents.clone())
    }

    /// Like [`draft`](Self::draft), on these parents.
    pub(crate) fn draft_on(
        &mut self,
        prev_events: Vec<EventId>,
        draft: Draft,
    ) -> Result<Pdu, JobError> {
        let state = self.state_after(&prev_events)?;
        let mut depth = 0;
        for parent in &prev_events {
            depth = depth.max(self.held(parent)?.depth() + 1);
        }
        let Draft { sender, event_type, state_key, content } = draft;
        let mut template = Template {
            room_id: self.room_id().into(),
            sender,
            event_type,
            state_key,
            content,
            prev_events,
            auth_events: Vec::new(),
            depth: depth.min(MAX_DEPTH),
            origin_server_ts: now_ms(),
        };
        let version = self.version();
        template.auth_events = self.auth_events_for(state, &template.build(version)?);
        let event = template.build(version)?;
        self.check_against(state, &event).map_err(MatrixError::forbidden)?;
        Ok(event)
    }

    /// Makes, signs and inserts an event of one of this server's users.
    pub(crate) fn author(&mut self, draft: Draft, key: &SigningKey) -> Result<Pdu, JobError> {
        // Parsing it as others will catches an event that its signature made too large.
        let json = self.draft(draft)?.sign(key).to_json();
        let event = Pdu::parse(json.as_bytes(), self.version())?;
        let mut own = Keys::default();
        own.insert(key.server(), key.key_id(), key.verifying_key());
        event.verify(&own).map_err(MatrixError::forbidden)?;
        self.insert(&event)?;
        self.parents.last_own = Some(event.id());
        Ok(event)
    }

    /// The parents for a new event: every head that is not soft-failed, so that forks close with
    /// the next event and no server has to send one just to merge.
    pub fn choose_parents(&mut self) -> Result<Vec<EventId>, JobError> {
        self.require_caught_up()?;
        if let Some((length, chosen)) = &self.parents.chosen
            && *length == self.len()
        {
            return Ok(chosen.clone());
        }
        let mut heads = self.heads();
        let all: HashSet<_> = heads.iter().copied().collect();
        self.parents.soft_failed.retain(|head| all.contains(head));
        heads.retain(|head| !self.parents.soft_failed.contains(head));
        heads.append(&mut self.parents.rescued);
        if heads.is_empty() {
            heads.extend(all.iter().copied());
        }
        let mut chosen = self.at_most_twenty(heads);
        if chosen.len() > 1 {
            chosen = self.without_soft_failures(chosen, &all)?;
        }
        self.parents.chosen = Some((self.len(), chosen.clone()));
        Ok(chosen)
    }

    /// Of too many heads: our own first, since our users' memberships are there, then the newest
    /// and the oldest by turns, so that a flood of either kind cannot keep the others unmerged.
    fn at_most_twenty(&self, mut heads: Vec<EventId>) -> Vec<EventId> {
        heads.sort_by_cached_key(|head| self.position(head));
        heads.dedup();
        if heads.len() <= MAX_PREV_EVENTS {
            return heads;
        }
        let mut chosen = Vec::new();
        if let Some(index) = heads.iter().position(|head| Some(*head) == self.parents.last_own) {
            chosen.push(heads.remove(index));
        }
        let by_turns = heads.iter().rev().zip(&heads).flat_map(|(newer, older)| [*newer, *older]);
        chosen.extend(by_turns.take(MAX_PREV_EVENTS - chosen.len()));
        chosen
    }

    fn without_soft_failures(
        &mut self,
        candidates: Vec<EventId>,
        heads: &HashSet<EventId>,
    ) -> Result<Vec<EventId>, JobError> {
        let current = self.state_after(&candidates)?;
        let (mut kept, mut suspects) = (Vec::new(), Vec::new());
        for id in &candidates {
            let event = self.held(id)?;
            if !heads.contains(id) {
                suspects.push(*id);
            } else if self.is_in(current, &event) || self.check_against(current, &event).is_ok() {
                kept.push(*id);
            } else {
                self.parents.soft_failed.insert(*id);
                suspects.extend(event.prev_events());
            }
        }
        if kept.is_empty() {
            // Heads can defeat one another, and the room must go on.
            self.parents.soft_failed.retain(|head| !candidates.contains(head));
            return Ok(candidates);
        }
        self.rescue(&mut kept, suspects, current)?;
        Ok(kept)
    }

    /// Adds the nearest ancestors of soft-failed heads that the current state has and `kept` lacks.
    fn rescue(
        &mut self,
        kept: &mut Vec<EventId>,
        mut suspects: Vec<EventId>,
        current: StateId,
    ) -> Result<(), JobError> {
        let mut seen = HashSet::new();
        while let Some(id) = suspects.pop().filter(|_| seen.len() < MAX_RESCUE_STEPS) {
            if !seen.insert(id) {
                continue;
            }
            let event = self.held(&id)?;
            if !self.is_in(current, &event) {
                suspects.extend(event.prev_events());
                continue;
            }
            let without = self.state_after(kept)?;
            if !self.is_in(without, &event) {
                self.parents.rescued.push(id);
                if kept.len() < MAX_PREV_EVENTS {
                    kept.push(id);
                }
            }
        }
        Ok(())
    }

    fn is_in(&mut self, state: StateId, event: &Pdu) -> bool {
        event.state_key().and_then(|key| self.get(state, event.event_type(), key))
            == Some(event.id())
    }

    /// An event that a resolved event or a state refers to, and that the room must therefore hold.
    pub fn held(&mut self, id: &EventId) -> Result<Pdu, JobError> {
        Ok(self.event(id)?.ok_or_else(|| MatrixError::internal(format!("{id} is not held")))?)
    }
}
