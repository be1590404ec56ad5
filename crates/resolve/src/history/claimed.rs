//! A history whose verdicts, and some of whose states, are claimed by a sender who may lie.
//!
//! The claims cut the history into *segments* that can be resolved side by side. A *handover* is an
//! event whose state a later segment builds on. Each segment takes the claimed states of earlier
//! handovers on trust, and checks the claims about its own events. If all segments pass, then all
//! claims are true: the earliest false one would have been checked against true inputs.

use std::ops::Range;
use std::sync::Arc;

use roomstate_event::Pdu;
use roomstate_rules::{AuthFields, Key, Rule};

use super::events::Arrival;
use super::prefetch::touch;
use super::segment::{FalseClaim, Outline, SegmentResolver};
use super::{History, HistoryError, StateId};
use crate::step::{derive_facts, verdict};
use crate::{Edges, Event};

/// Stands for whichever rule rejects an event. No resolution depends on which one it is.
const SOME_RULE: Rule = Rule::RejectedAuthEvent;
/// The position of the child of an event whose state is wanted at the very end.
const AFTER_ALL: u32 = u32::MAX;

/// Takes all events first, and then the states of the handovers, in order.
#[derive(Debug)]
pub struct ClaimedHistory {
    history: History,
    outline: Outline,
    /// By key, the entry in the state that was claimed last.
    entries: Vec<Option<Event>>,
    /// The third-party invites that are claimed to be accepted, and have not been judged.
    invites: Vec<Event>,
    detail_bytes: usize,
}

impl ClaimedHistory {
    /// An empty history. `create` must be added too.
    pub fn new(create: &Pdu) -> Self {
        let (outline, entries, invites) = Default::default();
        Self { history: History::new(create), outline, entries, invites, detail_bytes: 0 }
    }

    /// Brings into the cache what [`Self::add`] will read of these `auth_events`.
    pub fn prefetch(&self, cited: impl Iterator<Item = Event>) {
        let known = cited.filter(|event| event.index() < self.history.len());
        touch(known, |event| self.history.events.row(event).touch());
    }

    /// Adds an event with its claimed verdict. An accepted event is judged by its `auth_events` at
    /// once, so that even under false claims every auth chain is a valid one. Only a third-party invite
    /// is left to [`Self::judge_invites`], since that is costly and nobody may have signed it.
    ///
    /// `membership` may name an `m.room.member` event whose state key is this event's sender.
    pub fn add(
        &mut self,
        pdu: &Pdu,
        edges: &Edges,
        membership: Option<Event>,
        is_accepted: bool,
    ) -> Result<Result<(), FalseClaim>, HistoryError> {
        let history = &mut self.history;
        history.admit(pdu)?;
        let auth_fields = match membership.and_then(|event| history.key_at(event)) {
            Some(sender) => {
                AuthFields::with_sender(pdu, sender, history.create, &mut history.names)
            }
            None => history.auth_fields_of(pdu),
        };
        self.detail_bytes += auth_fields.detail_bytes();
        if is_accepted && auth_fields.redeems_invite() {
            self.invites.push(Event::from_index(history.len()));
        } else if is_accepted && !passes(history, &auth_fields, &edges.auth) {
            return Ok(Err(FalseClaim));
        }
        let verdict = if is_accepted { Ok(()) } else { Err(SOME_RULE) };
        let Ok(facts) = derive_facts(history, &auth_fields, verdict, &edges.auth);
        let (id, timestamp, before) = (pdu.id(), pdu.origin_server_ts(), StateId::EMPTY);
        let arrival = Arrival { id, auth_fields, timestamp, verdict, facts, before };
        let event = history.events.push(arrival, edges);
        let last_child = &mut self.outline.last_child;
        edges.prev.iter().for_each(|parent| last_child[parent.index()] = event.index() as u32);
        last_child.push(0);
        Ok(Ok(()))
    }

    /// Judges the third-party invites by their `auth_events`. That must come before any resolution.
    pub fn judge_invites(&mut self, should_stop: impl Fn() -> bool) -> Result<(), FalseClaim> {
        let history = &mut self.history;
        let is_valid = |invite| {
            let (auth_fields, edges) = (history.auth_fields_at(invite), history.edges(invite));
            !should_stop() && passes(history, &auth_fields, &edges.auth)
        };
        self.invites.drain(..).all(is_valid).then_some(()).ok_or(FalseClaim)
    }

    /// Roughly how much memory the events take beyond their rows: their details, and their names with
    /// room to grow.
    pub fn variable_bytes(&self) -> usize {
        self.detail_bytes + 2 * self.history.names.bytes()
    }

    /// An event's claimed verdict, and its `prev_events`.
    pub fn event(&self, event: Event) -> (bool, &[Event]) {
        (self.history.verdict(event).is_ok(), self.history.prev_of(event))
    }

    /// Ends the events, and names those whose states the final answer is the resolution of.
    pub fn ask_about(&mut self, events: Vec<Event>) {
        events.iter().for_each(|event| self.outline.last_child[event.index()] = AFTER_ALL);
        self.outline.asked = events;
    }

    /// The handovers of a segment with these positions.
    pub fn handovers(&self, segment: Range<usize>) -> impl DoubleEndedIterator<Item = Event> {
        let end = segment.end;
        segment
            .filter(move |&at| self.outline.last_child[at] as usize >= end)
            .map(Event::from_index)
    }

    /// Takes the state after the next handover, as [`History::changed_entries`] lists it against
    /// the state after the previous one.
    pub fn claim_state(&mut self, handover: Event, listed: &[Event]) -> Result<(), FalseClaim> {
        let history = &mut self.history;
        let entry = |&event: &Event| -> Option<(Key, Event)> {
            let is_possible = event <= handover && history.verdict(event).is_ok();
            is_possible.then(|| history.key_at(event)).flatten().map(|key| (key, event))
        };
        let mut listed: Vec<_> =
            listed.iter().map(entry).collect::<Option<_>>().ok_or(FalseClaim)?;
        listed.sort_unstable_by_key(|&(key, _)| key);
        if !listed.is_sorted_by(|a, b| a.0 < b.0) || !history.states.has_room() {
            return Err(FalseClaim);
        }
        self.entries.resize(history.names.len(), None);
        let changes = listed.into_iter().map(|(key, event)| {
            let entry = &mut self.entries[key.index()];
            let new = Some(event).filter(|_| *entry != Some(event));
            [std::mem::replace(entry, new), new]
        });
        let base = self.outline.handovers.last().map_or(StateId::EMPTY, |&(_, state)| state);
        self.outline.handovers.push((handover, history.states.add(base, changes)));
        Ok(())
    }

    /// A resolver for each of `count` threads.
    pub fn into_resolvers(mut self, count: usize) -> Vec<SegmentResolver> {
        self.outline.names = std::mem::take(&mut self.history.names);
        let outline = Arc::new(self.outline);
        let resolver = |_| {
            let history = History { dense: self.history.dense.share(), ..self.history.share() };
            SegmentResolver::new(history, outline.clone())
        };
        (0..count).map(resolver).collect()
    }
}

fn passes(history: &mut History, auth_fields: &AuthFields, auth: &[Event]) -> bool {
    verdict(history, auth_fields, auth, None, &mut ()) == Ok(Ok(()))
}
