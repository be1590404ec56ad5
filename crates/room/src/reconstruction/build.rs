//! Giving each event that waits a verdict, and a state if there is any way to one.
//!
//! An event has its state from its `prev_events` if they all have one, and otherwise from what is
//! stored. With neither it is an outlier. Without its whole auth chain it stays unjudged.

use hashbrown::{HashMap, HashSet};
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{Edges, Event, Events, Fork, Past, StateId, World};
use roomstate_rules::Key;

use super::{Detached, EntryNumber, Group, Reconstruction, StoredState};
use crate::assumed::{Flaw, Standing, Subject};
use crate::room::waiting::MOST_NAMED;
use crate::{Footing, Log, RoomError, RoomView};

/// One pass over the events that wait.
struct Builder<'a, L> {
    room: &'a mut Reconstruction<L>,
    /// The events whose turn has come, and that wait for others to have theirs.
    under_way: HashSet<EventId>,
    /// The events whose auth chain is incomplete.
    unjudged: HashSet<EventId>,
    /// The stored state that was used last. The next one costs its difference from this one.
    last: (Group, StateId),
}

/// The entries by which a stored state differs from the last one, and what is wrong with it.
#[derive(Default)]
struct Changes {
    entries: HashMap<Key, Option<Event>>,
    absent: Vec<EventId>,
    flaw: Option<Flaw>,
}

impl<L: Log> Reconstruction<L> {
    pub(super) fn build(&mut self) -> Result<(), RoomError> {
        // In the order of depth an event's parents are nearly always done, and so is most of the
        // state at a gap. This order also makes the outcome independent of that of the input.
        let mut order = Vec::new();
        for id in Vec::from_iter(self.room.waiting().chain(self.copies.keys().copied())) {
            let Some(pdu) = self.copy_of(&id)? else { continue };
            self.redactions.note(&pdu);
            order.push((pdu.depth(), id));
        }
        order.sort_unstable_by(|a, b| b.cmp(a));
        self.fork = Some(Fork::of(self.room.events()));
        let last = (Group::EMPTY, StateId::EMPTY);
        let (under_way, unjudged) = Default::default();
        let mut builder = Builder { room: self, under_way, unjudged, last };
        builder.work_out(order.into_iter().map(|(_, id)| (id, false)).collect())?;
        builder.use_loose_state();
        Ok(())
    }
}

impl<L: Log> Builder<'_, L> {
    /// Works through a stack of events, each with whether it is being taken up again.
    fn work_out(&mut self, mut stack: Vec<(EventId, bool)>) -> Result<(), RoomError> {
        while let Some((id, is_resumed)) = stack.pop() {
            if !is_resumed && !self.is_open(&id) {
                continue;
            }
            self.under_way.insert(id);
            let Some(pdu) = self.room.copy_of(&id)? else { continue };
            let first = self.try_to_add(&pdu)?;
            if first.is_empty() {
                self.under_way.remove(&id);
            } else {
                stack.push((id, true));
                stack.extend(first.into_iter().map(|id| (id, false)));
            }
        }
        Ok(())
    }

    /// Adds an event if it can be judged, or else returns the events that must have their turn first.
    fn try_to_add(&mut self, pdu: &Pdu) -> Result<Vec<EventId>, RoomError> {
        let first = self.open_among(pdu.prev_events().iter().chain(pdu.auth_events()).copied());
        if !first.is_empty() {
            return Ok(first);
        }
        let (room, id) = (&*self.room, pdu.id());
        let history = room.events();
        let auth = Edges::auth_of(pdu, history.create_id(), |id| history.find(id).ok_or(*id));
        let stored = room.stored.states.get(&id).copied();
        let auth = match auth {
            Ok(auth) => auth,
            Err(absent) => {
                let reason = stored.map(|_| (id, Standing::Incomplete(vec![absent])));
                self.room.unusable.extend(reason);
                self.unjudged.insert(id);
                return Ok(Vec::new());
            }
        };
        let mut own = Vec::from_iter(room.copies.contains_key(&id).then_some(Subject::Copy(id)));
        let prev = pdu.prev_events().iter().map(|id| room.with_state(id).ok());
        if let Some(prev) = prev.collect::<Option<Events>>() {
            let mut basis = room.joint_basis(own.clone(), &prev);
            if basis.is_empty() {
                basis = room.joint_basis(Vec::new(), &auth);
            }
            // With no assumption to name, it cites an outlier that nobody has vouched for.
            if !basis.is_empty() {
                self.add(pdu, auth, Past::Parents(prev))?;
                self.room.bases.push(basis);
                return Ok(Vec::new());
            }
        }
        let mut state = None;
        if let Some(stored) = stored {
            let group = self.group_before(pdu, &auth, stored);
            let difference = self.room.stored.groups.difference(self.last.0, group);
            let first = self.open_among(self.added_events(&difference));
            if !first.is_empty() {
                return Ok(first);
            }
            state = self.take_state(id, group, &difference, stored);
        }
        own.extend(state.map(|_| Subject::State(id)));
        self.add_detached(pdu, auth, state)?;
        self.room.bases.push(own.into());
        Ok(Vec::new())
    }

    /// Whether an event is here, and has yet to have its turn.
    fn is_open(&self, id: &EventId) -> bool {
        self.room.events().find(id).is_none()
            && !self.under_way.contains(id)
            && !self.unjudged.contains(id)
            && self.room.has(id)
    }

    fn open_among(&self, ids: impl Iterator<Item = EventId>) -> Vec<EventId> {
        ids.filter(|id| self.is_open(id)).collect()
    }

    fn added_events(&self, difference: &[(EntryNumber, bool)]) -> impl Iterator<Item = EventId> {
        let added = difference.iter().filter(|(_, is_added)| *is_added);
        added.map(|(entry, _)| self.room.stored.groups.entry(*entry).event_id)
    }

    fn add(&mut self, pdu: &Pdu, auth: Events, past: Past) -> Result<Event, RoomError> {
        let has_verdicts = self.room.stored.rejected.is_some();
        let is_vouched_for = has_verdicts && self.room.copies.contains_key(&pdu.id());
        let add = if is_vouched_for { Fork::add_accepted } else { Fork::add };
        Ok(add(self.fork(), pdu, auth, past)?)
    }

    fn add_detached(
        &mut self,
        pdu: &Pdu,
        auth: Events,
        state: Option<StateId>,
    ) -> Result<(), RoomError> {
        let (room, prev) = (&*self.room, pdu.prev_events().iter());
        let lacking = prev.clone().filter(|id| state.is_some() && room.with_state(id).is_err());
        let detached = Detached {
            has_state: state.is_some(),
            known_prev: prev.filter_map(|id| room.events().find(id)).collect(),
            lacking: lacking.copied().collect(),
        };
        let event = self.add(pdu, auth, state.map_or(Past::Unknown, Past::State))?;
        self.room.detached.insert(event, detached);
        Ok(())
    }

    /// The stored state before an event. If the one after it is stored, the event is taken out,
    /// and what it is said to have replaced is put back. Failing that, it is what the event cites.
    fn group_before(&mut self, pdu: &Pdu, auth: &[Event], stored: StoredState) -> Group {
        let (StoredState::After(after), Some(state_key)) = (stored, pdu.state_key()) else {
            return stored.group();
        };
        let (history, groups) = (self.room.events(), &self.room.stored.groups);
        let is_own = |entry: &EntryNumber| groups.entry(*entry).event_id == pdu.id();
        let difference = groups.difference(self.last.0, after).into_iter();
        let Some(own) = difference.filter(|it| it.1).map(|it| it.0).find(is_own) else {
            return after;
        };
        let key = (pdu.event_type(), state_key);
        let has_key = |&cited: &Event| history.key_at(cited) == history.names().find(key.0, key.1);
        let cited = auth.iter().copied().find(has_key).map(|cited| history.id(cited));
        let replaced = self.room.stored.replaced.get(&pdu.id()).copied().or(cited);
        let replaced = replaced.map(|id| self.room.stored.groups.number(id, Some(key)));
        self.room.stored.groups.add_changes(after, replaced, [own])
    }

    /// Makes a state of the fork from a stored one, or notes why that cannot be done.
    fn take_state(
        &mut self,
        at: EventId,
        group: Group,
        difference: &[(EntryNumber, bool)],
        stored: StoredState,
    ) -> Option<StateId> {
        let Changes { entries, mut absent, flaw } = self.changes(difference);
        absent.sort_unstable();
        absent.truncate(MOST_NAMED);
        let incomplete = (!absent.is_empty()).then_some(Standing::Incomplete(absent));
        if let (StoredState::Before(_), Some(reason)) =
            (stored, flaw.map(Standing::Unusable).or(incomplete))
        {
            self.room.unusable.push((at, reason));
            return None;
        }
        let base = self.last.1;
        self.last = (group, self.fork().derive(base, entries));
        Some(self.last.1)
    }

    fn changes(&mut self, difference: &[(EntryNumber, bool)]) -> Changes {
        let base = self.last.1;
        let [base] = self.fork().snapshots([base]);
        let (history, mut changes) = (self.room.events(), Changes::default());
        let (added, removed): (Vec<_>, Vec<_>) = difference.iter().partition(|it| it.1);
        for (number, is_added) in removed.into_iter().chain(added) {
            let id = self.room.stored.groups.entry(number).event_id;
            let Some(event) = history.find(&id) else {
                let is_under_way = is_added && self.under_way.contains(&id);
                changes.flaw = changes.flaw.or(is_under_way.then_some(Flaw::Circular));
                changes.absent.extend(is_added.then_some(id));
                continue;
            };
            let key = history.key_at(event);
            let held = |key| changes.entries.get(&key).copied().unwrap_or(history.get(base, key));
            let flaw = match (key, is_added, key.and_then(held)) {
                (Some(key), false, held) if held == Some(event) => {
                    changes.entries.insert(key, None);
                    None
                }
                (_, false, _) => None,
                (None, ..) => Some(Flaw::NotState(id)),
                _ if history.verdict(event).is_err() => Some(Flaw::Rejected(id)),
                (.., Some(other)) if other != event => Some(Flaw::Clash(history.id(other), id)),
                (Some(key), ..) => changes.entries.insert(key, Some(event)).and(None),
            };
            changes.flaw = changes.flaw.or(flaw);
        }
        changes
    }

    /// An answer to `/state` need not come with its event. Then it is all that is known.
    fn use_loose_state(&mut self) {
        let is_loose = self.room.stored.extremities.is_empty()
            && self.room.on_footing(Footing::AfterGap).next().is_none();
        let Some(group) = self.room.stored.current.filter(|_| is_loose) else { return };
        let (difference, base) =
            (self.room.stored.groups.difference(self.last.0, group), self.last.1);
        let entries = self.changes(&difference).entries;
        self.room.loose_state = Some(self.fork().derive(base, entries));
    }

    fn fork(&mut self) -> &mut Fork {
        self.room.fork.as_mut().expect("the builder has made it")
    }
}
