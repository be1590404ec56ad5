//! The offline resolution of one room, in one process and with nothing going wrong.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result};
use roomstate_event::{EventId, Pdu};
use roomstate_room::{Answer, Membership, MemoryLog, Position, Room};

use crate::faults::record::Place;

pub struct Oracle {
    room: Room<MemoryLog>,
    right: HashMap<Place, Option<Right>>,
    /// Events that exist, but that the residents need not end up with.
    set_aside: Vec<Pdu>,
}

/// The one right answer at some place: the verdict, the state hash and the number of entries.
pub type Right = (bool, String, u64);

/// A set of a room's events, by position.
pub type Events = Vec<bool>;

impl Oracle {
    /// Takes events in any order, and perhaps more than once.
    pub fn new<'a>(events: impl Iterator<Item = &'a Pdu> + Clone) -> Result<Self> {
        let is_first = |event: &&Pdu| event.is_create() && event.prev_events().is_empty();
        let create =
            events.clone().find(is_first).context("no server has the room's create event")?;
        let mut room = Room::create(create.clone(), MemoryLog::default())?;
        for event in events {
            room.insert(event)?;
        }
        Ok(Self { room, right: HashMap::new(), set_aside: Vec::new() })
    }

    /// Keeps more events, which count only from [`Self::take_in_the_rest`] on.
    pub fn set_aside(self, set_aside: Vec<Pdu>) -> Self {
        Self { set_aside, ..self }
    }

    /// Resolves the events that were set aside.
    pub fn take_in_the_rest(&mut self) {
        self.set_aside.drain(..).for_each(|event| drop(self.room.insert(&event)));
        self.right.retain(|_, right| right.is_some());
    }

    /// `None` if the events there, or their ancestors, exist nowhere.
    pub fn right(&mut self, place: &Place) -> Option<Right> {
        let room = &mut self.room;
        let compute = || match place {
            Place::Before(event) => match room.answer(event).ok()? {
                Answer::Resolved(it) => {
                    Some((it.verdict.is_ok(), it.state_hash.to_string(), it.entries))
                }
                _ => None,
            },
            Place::After(heads) => {
                let state = room.state_after(heads).ok()?;
                Some((true, room.state_hash(state).to_string(), room.entries(state)))
            }
        };
        self.right.entry(place.clone()).or_insert_with(compute).clone()
    }

    pub fn seal(&mut self, event: &EventId) -> Option<String> {
        match self.room.answer(event).ok()? {
            Answer::Resolved(resolved) => Some(resolved.seal.to_string()),
            _ => None,
        }
    }

    /// An entry of the state that all the events resolve to.
    pub fn current_entry(&mut self, event_type: &str, state_key: &str) -> Option<EventId> {
        let state = self.room.state_after(&self.room.heads()).ok()?;
        self.room.get(state, event_type, state_key)
    }

    /// Whether a server's user `@new` has joined, and is not joined in some state that takes that join
    /// in: its merge with one other state event, with some `reported` heads, or with all events.
    pub fn undoes_join_of(&mut self, server: &str, reported: &BTreeSet<&[EventId]>) -> bool {
        let (room, user) = (&mut self.room, format!("@new:{server}"));
        let joins =
            room.positions_of("m.room.member", &user, Position::FIRST..room.end()).into_iter();
        let joins = joins.filter(|&it| room.membership_at(it) == Some(Membership::Join));
        let joins = Vec::from_iter(joins.map(|it| room.id_at(it)));
        let state_events = room.all_positions().rev().filter(|&it| room.key_at(it).is_some());
        let others = [room.heads()].into_iter().chain(reported.iter().map(|it| it.to_vec()));
        let others = Vec::from_iter(others.chain(state_events.map(|it| vec![room.id_at(it)])));
        let mut merges = others.iter().flat_map(|other| joins.iter().map(move |it| (other, it)));
        merges.any(|(other, join)| {
            // An ancestor of another head would add an older state to the merge.
            let mut heads = other.clone();
            if !self.descends(other, &[*join]) {
                heads.retain(|head| !self.descends(&[*join], &[*head]));
                heads.push(*join);
            }
            let state = self.room.state_after(&heads);
            state.is_ok_and(|state| !self.room.has_joined_member(state, server))
        })
    }

    /// Whether a resident that got the events in the order of this `log` has had, after a join of the server's
    /// user `@new`, forward extremities without that user. It may have been asked just then.
    pub fn passes_without_join_of(&mut self, server: &str, log: &[EventId]) -> bool {
        let (user, mut heads, mut has_joined) = (format!("@new:{server}"), Vec::new(), false);
        let accepted = Vec::from_iter(log.iter().filter(|id| self.is_accepted(id)));
        accepted.into_iter().any(|id| {
            heads.retain(|head| !self.descends(&[*id], &[*head]));
            heads.push(*id);
            let room = &mut self.room;
            let Some(position) = room.position(id) else { return false };
            has_joined |= room.key_at(position) == Some(("m.room.member", &user))
                && room.membership_at(position) == Some(Membership::Join);
            has_joined
                && room.state_after(&heads).is_ok_and(|it| !room.has_joined_member(it, server))
        })
    }

    pub fn is_accepted(&self, event: &EventId) -> bool {
        self.room.position(event).is_some_and(|position| self.room.verdict_at(position).is_ok())
    }

    /// Whether any event cites this one.
    pub fn has_children(&self, event: &EventId) -> bool {
        let Some(position) = self.position(event) else { return false };
        (position..self.room.len()).any(|later| {
            self.room.parents_at(Position::new(later)).any(|it| it == Position::new(position))
        })
    }

    pub fn heads(&self) -> Place {
        let mut heads = self.room.heads();
        heads.sort_unstable();
        Place::After(heads)
    }

    /// Where an event is in an order that has ancestors first.
    pub fn position(&self, event: &EventId) -> Option<usize> {
        self.room.position(event).map(Position::index)
    }

    pub fn knows_all(&self, events: &[EventId]) -> bool {
        events.iter().all(|event| self.position(event).is_some())
    }

    /// An event's `prev_events` and `auth_events`.
    pub fn parents(&self, event: &EventId) -> Vec<EventId> {
        let parents = self.room.position(event).into_iter().flat_map(|it| self.room.parents_at(it));
        parents.map(|parent| self.room.id_at(parent)).collect()
    }

    /// For each position, the greatest of `value` over that event and its ancestors.
    pub fn greatest_below(&self, value: impl Fn(&EventId) -> u64) -> Vec<u64> {
        let mut greatest = Vec::with_capacity(self.room.len());
        for position in self.room.all_positions() {
            let parents = self.room.parents_at(position).map(|parent| greatest[parent.index()]);
            greatest.push(parents.fold(value(&self.room.id_at(position)), u64::max));
        }
        greatest
    }

    /// These events and their ancestors.
    pub fn past(&self, events: &[EventId]) -> Events {
        self.past_from(0, events)
    }

    /// Whether each of `old` is one of `new`, or an ancestor of one.
    pub fn descends(&self, new: &[EventId], old: &[EventId]) -> bool {
        let old: Option<Vec<usize>> = old.iter().map(|event| self.position(event)).collect();
        let Some(old) = old else { return false };
        let past = self.past_from(old.iter().copied().min().unwrap_or(0), new);
        old.iter().all(|&position| past[position])
    }

    fn past_from(&self, lowest: usize, events: &[EventId]) -> Events {
        let mut past = vec![false; self.room.len()];
        let mut stack: Vec<usize> =
            events.iter().filter_map(|event| self.position(event)).collect();
        while let Some(position) = stack.pop() {
            if position >= lowest && !std::mem::replace(&mut past[position], true) {
                stack.extend(self.room.parents_at(Position::new(position)).map(Position::index));
            }
        }
        past
    }
}
