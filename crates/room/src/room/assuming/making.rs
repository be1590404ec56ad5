//! Putting an assumption into the history, after the outliers that it needs.
//!
//! Each outlier has the one before it as a stand-in parent, and the assumed event has the last. So
//! whatever walks `prev_events` finds the outliers among that event's ancestors, where they belong.

use std::collections::BTreeSet;

use hashbrown::{HashMap, HashSet};
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{Edges, Event, Events, Roots, StateId, Trusted};

use crate::assumed::on_trust::OnTrust;
use crate::assumed::{Assumption, Flaw, Origin, Source, Standing, Unchecked};
use crate::entry::{self, Entry};
use crate::room::waiting::MOST_NAMED;
use crate::{Log, Position, Room, RoomError, check_with};

/// An event has at most 255 edges of a kind.
const MAX_STAND_INS: usize = 200;
/// No event that the rules accept cites more.
const MAX_AUTH_EDGES: usize = 15;
const MEMBER: &str = "m.room.member";
const POWER_LEVELS: &str = "m.room.power_levels";

/// The events that an assumption needs, and that have no position.
#[derive(Default)]
struct Needed {
    /// Auth events first, each with whether the assumed state vouches for it.
    outliers: Vec<(EventId, bool)>,
    seen: HashSet<EventId>,
    absent: BTreeSet<EventId>,
}

/// How one event is taken on trust.
struct Taking<'a> {
    trusted: Trusted,
    origin: &'a Origin,
    prev: Events,
    before: Option<StateId>,
    is_vouched_for: bool,
}

impl<L: Log> Room<L> {
    /// Gives an event the assumed state, and resolves all that then can be. The events that this
    /// takes are those that wait here, or else those of `copies`. Unless the result is
    /// [`InForce`](Standing::InForce), the room is as it was.
    pub fn assume_state(
        &mut self,
        assumption: &Assumption,
        copies: &Unchecked,
    ) -> Result<Standing, RoomError> {
        self.assume_state_sparing(assumption, copies, None, |_, _, _| false)
    }

    /// The same, but a stand-in stays a forward extremity if it `is_spared`, given the assumed state.
    ///
    /// A room that has its `own` state from before the gap takes no new entry unjudged. Each must pass the
    /// rules against those of its `auth_events` that are to be had, or else the entry of `own` stays.
    pub fn assume_state_sparing(
        &mut self,
        assumption: &Assumption,
        copies: &Unchecked,
        own: Option<StateId>,
        is_spared: impl Fn(&mut Self, Position, StateId) -> bool,
    ) -> Result<Standing, RoomError> {
        let Assumption { at, state, stand_ins, origin } = assumption;
        if self.position(at).is_some() {
            return Ok(Standing::Superseded { was_right: self.is_state_before(at, state)? });
        }
        let (event, mut needed) = (self.copy_among(at, copies)?, Needed::default());
        self.gather(state, true, copies, &mut needed)?;
        match &event {
            // The source may have rejected this event, and so says nothing of what it cites.
            Some(event) => self.gather(event.auth_events(), false, copies, &mut needed)?,
            None => drop(needed.absent.insert(*at)),
        }
        let may_lack_some = matches!(origin.source, Source::Named(_));
        let Some(event) = event.filter(|_| may_lack_some || needed.absent.is_empty()) else {
            return Ok(Standing::Incomplete(needed.absent.into_iter().take(MOST_NAMED).collect()));
        };
        let entries = match self.usable_entries(state, may_lack_some, copies)? {
            _ if needed.seen.contains(at) => return Ok(Standing::Unusable(Flaw::Circular)),
            Err(flaw) => return Ok(Standing::Unusable(flaw)),
            Ok(entries) => entries,
        };
        if self.dag.assumptions.number(&origin.source).is_none() {
            return Ok(Standing::Unusable(Flaw::TooManySources));
        }

        let mut prev = Events::new();
        for &(id, is_vouched_for) in &needed.outliers {
            let outlier = self.copy_among(&id, copies)?.ok_or(RoomError::Unresolved(id))?;
            let is_vouched_for =
                is_vouched_for && (own.is_none() || self.turns_on_redaction(&outlier)?);
            let taking =
                Taking { trusted: Trusted::Outlier, origin, prev, before: None, is_vouched_for };
            prev = Events::from_slice(&[self.take_on_trust(&outlier, taking)?]);
        }
        let own = own.map(|state| self.snapshot(state));
        let history = &mut self.dag.history;
        let entry = |event: Event| {
            let key = history.key_at(event)?;
            let is_accepted = history.verdict(event).is_ok();
            Some((key, if is_accepted { event } else { history.get(own?, key)? }))
        };
        let entries = entries.iter().filter_map(|id| history.find(id)).filter_map(entry).collect();
        history.tidy();
        let assumed = history.state_of(&entries).id();
        let mut stand_ins = Vec::from_iter(stand_ins.iter().take(MAX_STAND_INS));
        stand_ins.retain(|id| self.position(id).is_some_and(|it| !is_spared(self, it, assumed)));
        let parents = event.prev_events().iter().chain(stand_ins);
        prev.extend(BTreeSet::from_iter(parents.filter_map(|id| self.dag.history.find(id))));
        // Redaction can change a verdict, so a copy that is too redacted cannot be judged.
        let (before, is_vouched_for) = (Some(assumed), event.is_too_redacted());
        self.take_on_trust(
            &event,
            Taking { trusted: Trusted::State, origin, prev, before, is_vouched_for },
        )?;
        needed.outliers.iter().map(|it| it.0).chain([*at]).try_for_each(|id| self.wake(id))?;
        Ok(Standing::InForce)
    }

    /// Takes a redacted copy of an event that counts only whole, and judges it as it is. The caller
    /// has checked its signatures, and that it is of this room.
    pub fn assume_copy(&mut self, event: &Pdu, origin: &Origin) -> Result<Standing, RoomError> {
        if self.holds(&event.id()) {
            return Ok(Standing::Superseded { was_right: None });
        }
        let prev = match self.dag.history.find_edges(event) {
            Ok(edges) => edges.prev,
            Err(missing) => return Ok(Standing::Incomplete(vec![missing])),
        };
        if self.dag.assumptions.number(&origin.source).is_none() {
            return Ok(Standing::Unusable(Flaw::TooManySources));
        }
        let before = Some(self.state_after(event.prev_events())?);
        let taking = Taking { trusted: Trusted::Copy, origin, prev, before, is_vouched_for: false };
        self.take_on_trust(event, taking)?;
        self.wake(event.id()).map(|()| Standing::InForce)
    }

    /// Whether a redaction may be why the source has accepted an event that the rules reject here. Nothing
    /// shows what was redacted within a gap.
    fn turns_on_redaction(&mut self, event: &Pdu) -> Result<bool, RoomError> {
        // Redaction strips what lets a third party's invite, or a restricted join, pass the rules.
        if event.is_too_redacted() && event.event_type() == MEMBER {
            return Ok(true);
        }
        // Only invites and power levels can pass under redacted power levels alone.
        if !event.needs_whole() || matches!(self.check_against_auth_events(event), Some(Ok(()))) {
            return Ok(false);
        }
        let mut cited = Vec::new();
        for auth_event in self.auth_edges(event, true) {
            let it = self.event_at(Position::of(auth_event))?;
            cited.push(if it.event_type() == POWER_LEVELS { it.redacted() } else { it });
        }
        Ok(check_with(event, &self.event_at(Position::FIRST)?, &cited).is_ok())
    }

    fn is_state_before(
        &mut self,
        at: &EventId,
        state: &[EventId],
    ) -> Result<Option<bool>, RoomError> {
        if self.require_sealed(&[*at]).is_err() {
            return Ok(None);
        }
        let real = HashSet::<_>::from_iter(self.state_ids(self.state_before(at)?));
        Ok(Some(real == state.iter().copied().collect()))
    }

    /// The best copy of an event that has no position.
    fn copy_among(&mut self, id: &EventId, copies: &Unchecked) -> Result<Option<Pdu>, RoomError> {
        let is_of_room =
            |it: &&Pdu| it.room_id() == self.room_id() && it.version() == self.version();
        let offered = copies.get(id).filter(is_of_room).filter(|it| it.id() == *id);
        Ok(self.stored_copy(id)?.or_else(|| offered.cloned()).filter(|it| !it.is_create()))
    }

    /// Adds these events and their auth chains to `needed`.
    fn gather(
        &mut self,
        ids: &[EventId],
        is_vouched_for: bool,
        copies: &Unchecked,
        needed: &mut Needed,
    ) -> Result<(), RoomError> {
        let mut stack = Vec::from_iter(ids.iter().map(|id| (*id, None)));
        while let Some((id, due)) = stack.pop() {
            if let Some(is_vouched_for) = due {
                needed.outliers.push((id, is_vouched_for));
            } else if self.position(&id).is_none() && needed.seen.insert(id) {
                let Some(event) = self.copy_among(&id, copies)? else {
                    needed.absent.insert(id);
                    continue;
                };
                stack.push((id, Some(is_vouched_for && event.state_key().is_some())));
                stack.extend(event.auth_events().iter().map(|id| (*id, None)));
            }
        }
        Ok(())
    }

    fn usable_entries(
        &mut self,
        state: &[EventId],
        may_lack_some: bool,
        copies: &Unchecked,
    ) -> Result<Result<Vec<EventId>, Flaw>, RoomError> {
        let mut by_key = HashMap::with_capacity(state.len());
        for &id in state {
            let owned = |(event_type, key): (&str, &str)| (event_type.to_owned(), key.to_owned());
            let (key, is_accepted) = match self.position(&id) {
                Some(at) => (self.key_at(at).map(owned), self.verdict_at(at).is_ok()),
                None => match self.copy_among(&id, copies)? {
                    Some(it) => (it.state_key().map(|key| owned((it.event_type(), key))), true),
                    None => continue,
                },
            };
            let flaw = match key {
                None => Some(Flaw::NotState(id)),
                // A source goes on naming an entry that was left out at an earlier gap.
                Some(key)
                    if is_accepted
                        || may_lack_some && (key.0 == MEMBER || self.is_outlier(&id)) =>
                {
                    by_key.insert(key, id).filter(|it| *it != id).map(|it| Flaw::Clash(it, id))
                }
                Some(_) => Some(Flaw::Rejected(id)),
            };
            if let Some(flaw) = flaw {
                return Ok(Err(flaw));
            }
        }
        Ok(Ok(by_key.into_values().collect()))
    }

    fn take_on_trust(&mut self, pdu: &Pdu, taking: Taking) -> Result<Event, RoomError> {
        let Taking { trusted, origin, prev, before, is_vouched_for } = taking;
        if !L::IS_SCRATCH {
            self.summarise()?;
        }
        let (erased, waited_at) = (self.erased_copy(pdu), self.dag.waiting.place(&pdu.id()));
        let pdu = erased.as_ref().unwrap_or(pdu);
        let cited = [pdu.prev_events(), pdu.auth_events()].map(Vec::from);
        let on_trust =
            OnTrust { trusted, origin: origin.clone(), is_verified: waited_at.is_some(), cited };
        let edges = Edges { prev, auth: self.auth_edges(pdu, is_vouched_for) };
        let trust = self.dag.assumptions.note(pdu.id(), &on_trust)?;
        let event = self.dag.history.add_assumed(pdu, &edges, (before, is_vouched_for), trust)?;

        let roots = before.map_or(Roots::default(), |state| self.roots(state));
        let dag = &mut self.dag;
        dag.ancient.largest = dag.ancient.largest.max(roots.entries);
        let (link, saved) = (dag.record(event, roots).link(), dag.history.saved(event));
        let entry = Entry { link, roots, edges, saved, on_trust: Some(on_trust.into()) };
        entry::write_resolved(&mut self.buffer, &entry, pdu);
        dag.note(event, link.seal, self.log.append(&self.buffer)?, pdu);
        dag.disregard_if_unchecked(event, &entry);
        if let Some(place) = waited_at {
            dag.waiting.detach(pdu);
            dag.ancient.postponed.retain(|it| *it != pdu.id());
            self.log.remove(place)?;
        }
        Ok(event)
    }

    /// Those of an event's `auth_events` that are here. The resolver relies on what the rules demand
    /// of an accepted event's, so for one that is not judged, any others are left out.
    fn auth_edges(&self, pdu: &Pdu, is_vouched_for: bool) -> Events {
        let (history, mut keys) = (&self.dag.history, HashSet::new());
        let implied = self.version().room_id_is_create_id().then(|| self.create_id());
        let cited = pdu.auth_events().iter().chain(&implied).filter_map(|id| history.find(id));
        let is_regular = |&it: &Event| {
            history.verdict(it).is_ok() && history.key_at(it).is_some_and(|key| keys.insert(key))
        };
        match is_vouched_for {
            true => cited.filter(is_regular).take(MAX_AUTH_EDGES).collect(),
            false => cited.collect(),
        }
    }
}
