//! The events about one state key or from one user, found without a pass over the room.
//!
//! Each event is on one chain, and links to the one before it there. The index is made only on demand,
//! and the events that it has not reached yet are searched one by one.

use std::ops::Range;

use hashbrown::HashMap;
use roomstate_resolve::{Event, History};
use roomstate_rules::Key;

use super::Room;
use super::restrictions::effect;
use crate::log::Log;
use crate::{Effect, Position};

const MEMBER: &str = "m.room.member";

/// What the events on one chain have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Subject {
    /// They restrict at this key. They have a chain of their own, which their target cannot make longer.
    Restriction(Key),
    /// They are the other state events with this key.
    State(Key),
    /// They have no state key, and are from the user whose membership has this key.
    Message(Key),
}

/// One more than an event's index, or 0 for none.
type Link = u32;

#[derive(Debug, Default)]
pub(crate) struct Subjects {
    /// By event, the one before it on its chain.
    earlier: Vec<Link>,
    /// By key, the newest event of each chain.
    restrictions: HashMap<Key, Link>,
    states: Vec<Link>,
    messages: Vec<Link>,
}

impl<L: Log> Room<L> {
    /// Brings the index up to date, which the searches below need in order to be quick.
    pub fn index_subjects(&mut self) {
        let (history, subjects) = (&self.dag.history, &mut self.dag.subjects);
        for index in subjects.earlier.len()..history.len() {
            let newest = subjects.newest_mut(subject_of(history, Event::from_index(index)));
            let earlier = std::mem::replace(newest, index as Link + 1);
            subjects.earlier.push(earlier);
        }
    }

    /// The positions, `among` some, of the events with this type and state key, the oldest first.
    pub fn positions_of(
        &self,
        event_type: &str,
        state_key: &str,
        among: Range<Position>,
    ) -> Vec<Position> {
        let chains = [Subject::State, Subject::Restriction];
        let mut all =
            chains.map(|it| self.chain((event_type, state_key), it, among.clone())).concat();
        all.sort();
        all
    }

    /// All accepted kicks, bans and unbans of a user, the oldest first.
    pub fn restrictions_of(&self, user: &str) -> Vec<Position> {
        self.chain((MEMBER, user), Subject::Restriction, Position::FIRST..self.end())
    }

    /// A user's events without a state key, the oldest first.
    pub fn messages_of(&self, user: &str) -> Vec<Position> {
        self.chain((MEMBER, user), Subject::Message, Position::FIRST..self.end())
    }

    fn chain(
        &self,
        (event_type, state_key): (&str, &str),
        kind: fn(Key) -> Subject,
        among: Range<Position>,
    ) -> Vec<Position> {
        let (history, subjects) = (&self.dag.history, &self.dag.subjects);
        let Some(subject) = history.names().find(event_type, state_key).map(kind) else {
            return Vec::new();
        };
        let follow = |link: Link| (link as usize).checked_sub(1);
        let linked = std::iter::successors(follow(subjects.newest(subject)), |&it| {
            follow(subjects.earlier[it])
        });
        let (start, end) = (among.start.index(), among.end.index());
        let mut found = Vec::from_iter(linked.take_while(|&it| it >= start).filter(|&it| it < end));
        found.reverse();
        let unindexed = subjects.earlier.len().max(start)..end.min(history.len());
        found.extend(unindexed.filter(|&it| subject_of(history, Event::from_index(it)) == subject));
        found.into_iter().map(Position::new).collect()
    }
}

impl Subjects {
    fn newest(&self, subject: Subject) -> Link {
        let newest = match subject {
            Subject::Restriction(key) => self.restrictions.get(&key),
            Subject::State(key) => self.states.get(key.index()),
            Subject::Message(key) => self.messages.get(key.index()),
        };
        newest.copied().unwrap_or_default()
    }

    fn newest_mut(&mut self, subject: Subject) -> &mut Link {
        let (by_key, key) = match subject {
            Subject::Restriction(key) => return self.restrictions.entry(key).or_default(),
            Subject::State(key) => (&mut self.states, key.index()),
            Subject::Message(key) => (&mut self.messages, key.index()),
        };
        by_key.resize(by_key.len().max(key + 1), 0);
        &mut by_key[key]
    }
}

fn subject_of(history: &History, event: Event) -> Subject {
    match (history.key_at(event), history.sender_at(event)) {
        (None, sender) => Subject::Message(sender),
        (Some(key), sender) if key != sender && effect(history, event) == Effect::Restricts => {
            Subject::Restriction(key)
        }
        (Some(key), _) => Subject::State(key),
    }
}
