//! Finding the events at which the stored state is not the right one.
//!
//! No state is ever listed. Each event takes the wrong entries over from one of its parents, and
//! adds what has changed since then on either side.

use std::collections::BTreeMap;
use std::sync::Arc;

use hashbrown::HashMap;
use roomstate_event::EventId;
use roomstate_resolve::{Change, Event, StateId, World};

use super::{EntryNumber, Group, Reconstruction, StoredState};
use crate::{Footing, Log, RoomError, RoomView};

/// Entries that are stored wrongly, and the events that have inherited them.
#[derive(Clone, Debug)]
pub struct Discrepancy {
    /// The events whose stored state has them, beginning with the one at which they first show.
    /// If there is none, it is the stored current state that has them.
    pub events: Vec<Event>,
    /// The entries that are wrong at the first event, and at none of its parents.
    pub entries: Vec<WrongEntry>,
}

/// One key at which a stored state and the right one differ.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WrongEntry {
    /// Its type and state key, unless the stored event is unknown and was listed without them.
    pub key: Option<(String, String)>,
    /// What is stored.
    pub stored: Option<EventId>,
    /// What the room's events give.
    pub right: Option<EventId>,
}

/// An entry of either state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    Event(Event),
    /// Its event has no verdict, or has another key.
    Alien(EntryNumber),
}

/// How one stored state compares.
#[derive(Clone)]
struct Comparison {
    stored: Group,
    right: StateId,
    /// The items that only the stored state has (above zero), or only the right one.
    wrong: Arc<BTreeMap<Item, i32>>,
    /// The discrepancy that its event is counted under.
    discrepancy: Option<u32>,
}

impl Default for Comparison {
    fn default() -> Self {
        let (stored, right) = (Group::EMPTY, StateId::EMPTY);
        Self { stored, right, wrong: Arc::default(), discrepancy: None }
    }
}

impl<L: Log> Reconstruction<L> {
    /// Compares every stored state, the current one too, with the one that the events give.
    pub fn discrepancies(&mut self) -> Result<Vec<Discrepancy>, RoomError> {
        let (mut found, mut last) = (Vec::<Discrepancy>::new(), Comparison::default());
        let mut compared = HashMap::<Event, Comparison>::new();
        for event in (0..self.events().len()).map(Event::from_index) {
            let Some((stored, right)) = self.both_states(event) else { continue };
            let parents = self.known_prev(event).iter().filter_map(|it| compared.get(it));
            let parents = Vec::from_iter(parents);
            let mut comparison = self.compare(parents.first().unwrap_or(&&last), stored, right);
            let is_new = |item: &&Item| parents.iter().all(|it| !it.wrong.contains_key(*item));
            let is_inherited = parents.iter().any(|it| Arc::ptr_eq(&it.wrong, &comparison.wrong));
            let news = comparison.wrong.keys().take_while(|_| !is_inherited).filter(is_new);
            let entries = self.describe_wrong(&comparison, &Vec::from_iter(news.copied()));
            let shares =
                |it: &&&Comparison| comparison.wrong.keys().any(|k| it.wrong.contains_key(k));
            comparison.discrepancy = parents.iter().find(shares).and_then(|it| it.discrepancy);
            if !entries.is_empty() {
                comparison.discrepancy = Some(found.len() as u32);
                found.push(Discrepancy { events: Vec::new(), entries });
            }
            comparison.discrepancy.iter().for_each(|&it| found[it as usize].events.push(event));
            last = comparison.clone();
            compared.insert(event, comparison);
        }
        if let (Some(stored), Some(_)) = (self.stored.current, self.stored_extremities()) {
            let right = self.present()?.state;
            let comparison = self.compare(&last, stored, right);
            let wrong = Vec::from_iter(comparison.wrong.keys().copied());
            let entries = self.describe_wrong(&comparison, &wrong);
            found
                .extend((!wrong.is_empty()).then_some(Discrepancy { events: Vec::new(), entries }));
        }
        Ok(found)
    }

    /// The events that the homeserver has rejected and the rules accept, or the other way round.
    /// An outlier's verdict may rest on a state that is not here, so its rejection is believed.
    pub fn disputed_verdicts(&self) -> Vec<Event> {
        let (Some(rejected), history) = (&self.stored.rejected, self.events()) else {
            return Vec::new();
        };
        let is_disputed = |&event: &Event| match rejected.contains(&history.id(event)) {
            true => history.verdict(event).is_ok() && self.footing(event) != Footing::Outlier,
            false => {
                history.verdict(event).is_err()
                    && !self.stored.out_of_band.contains(&history.id(event))
            }
        };
        (0..history.len()).map(Event::from_index).filter(is_disputed).collect()
    }

    fn both_states(&self, event: Event) -> Option<(Group, StateId)> {
        let history = self.events();
        let stored = self.stored.states.get(&history.id(event));
        Some(match *stored.filter(|_| self.footing(event) != Footing::Outlier)? {
            StoredState::Before(group) => (group, history.before(event)),
            StoredState::After(group) => (group, history.after(event)),
        })
    }

    fn compare(&mut self, base: &Comparison, stored: Group, right: StateId) -> Comparison {
        let mut steps = BTreeMap::<Item, i32>::new();
        for (entry, is_added) in self.stored.groups.difference(base.stored, stored) {
            *steps.entry(self.item(entry)).or_default() += if is_added { 1 } else { -1 };
        }
        for [old, new] in self.changes_between(base.right, right) {
            for (event, step) in [(old, 1), (new, -1)] {
                event.into_iter().for_each(|it| *steps.entry(Item::Event(it)).or_default() += step);
            }
        }
        steps.retain(|_, step| *step != 0);
        let mut wrong = base.wrong.clone();
        for (item, step) in steps {
            let wrong = Arc::make_mut(&mut wrong);
            let sum = wrong.remove(&item).unwrap_or(0) + step;
            wrong.extend((sum != 0).then_some((item, sum)));
        }
        Comparison { stored, right, wrong, discrepancy: None }
    }

    fn changes_between(&mut self, from: StateId, to: StateId) -> Vec<Change> {
        let history = self.states();
        match history.derivation(to) {
            _ if from == to => Vec::new(),
            (base, changes) if base == from => changes.into(),
            _ => {
                history.tidy();
                let (states, mut changes) = ([from, to].map(|it| history.snapshot(it)), Vec::new());
                history.visit_differing_entries(states, |_, change| changes.push(change));
                changes
            }
        }
    }

    fn item(&self, number: EntryNumber) -> Item {
        let (history, entry) = (self.events(), self.stored.groups.entry(number));
        let has_key = |&event: &Event| entry.key().is_none() || self.key_of(event) == entry.key();
        history.find(&entry.event_id).filter(has_key).map_or(Item::Alien(number), Item::Event)
    }

    fn key_of(&self, event: Event) -> Option<(&str, &str)> {
        self.events().key_at(event).map(|key| self.events().names().name(key))
    }

    /// Pairs the items by their keys. The other half of a pair may have been wrong before.
    fn describe_wrong(&self, comparison: &Comparison, items: &[Item]) -> Vec<WrongEntry> {
        if items.is_empty() {
            return Vec::new();
        }
        let mut by_key = BTreeMap::<_, (bool, [Option<EventId>; 2])>::new();
        for (item, &count) in comparison.wrong.iter() {
            let (key, id) = match *item {
                Item::Event(event) => (self.key_of(event), self.events().id(event)),
                Item::Alien(number) => {
                    let entry = self.stored.groups.entry(number);
                    (entry.key(), entry.event_id)
                }
            };
            let (is_wanted, sides) = by_key.entry(key.ok_or(id)).or_default();
            *is_wanted |= items.binary_search(item).is_ok();
            sides[usize::from(count < 0)] = Some(id);
        }
        let wanted = by_key.into_iter().filter(|(_, (is_wanted, _))| *is_wanted);
        let entry = |(key, (_, [stored, right])): (Result<(&str, &str), _>, (_, [_; 2]))| {
            WrongEntry { key: key.ok().map(|it| (it.0.into(), it.1.into())), stored, right }
        };
        wanted.map(entry).collect()
    }
}
