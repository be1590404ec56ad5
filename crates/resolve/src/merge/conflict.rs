//! The full conflicted set.
//!
//! The conflicted state set is where the parents' states differ, and the auth difference is where
//! their closures do. Neither needs a walk along an auth chain.

use std::collections::BTreeSet;

use hashbrown::{HashMap, HashSet};
use roomstate_event::MAX_PREV_EVENTS;
use roomstate_rules::Key;

use super::subgraph::{Subgraph, may_descend};
use super::{SETTINGS, sorted, spread};
use crate::world::EXPECTED;
use crate::{Event, Events, World};

/// Beyond this many differences, repeats are removed on the way, so that memory follows the size of
/// the conflict and not that times the number of parents.
const TIDY_ABOVE: usize = 1 << 21;

/// The full conflicted set, with who writes and who reads each key.
#[derive(Debug, Default)]
pub struct Conflict {
    keys: HashMap<Key, Contest>,
    events: HashMap<Event, Standing>,
    size: usize,
    power_events: BTreeSet<Event>,
    subgraph: Subgraph,
    /// For each key, the other keys that its writers may read. The two only ever grow.
    reads: HashMap<Key, HashSet<Key>>,
    /// The reverse of `reads`: for each key, the other keys whose writers may read it.
    read_by: HashMap<Key, HashSet<Key>>,
}

/// How the parents stand at some keys and events.
#[derive(Debug, Default)]
pub struct Observed {
    /// The parents' entries where they conflict, and none where they don't.
    entries: Vec<(Key, Events)>,
    presence: Vec<(Event, Presence)>,
}

/// Whose closures an event is in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Presence {
    #[default]
    AllOrNone,
    SomeWithFirst,
    SomeWithoutFirst,
}

#[derive(Debug, Default)]
struct Contest {
    conflicted: Events,
    writers: Events,
}

#[derive(Clone, Copy, Debug, Default)]
struct Standing {
    conflicted: bool,
    presence: Presence,
    in_full_set: bool,
    /// How many events of the full conflicted set cite it. Only v2.1 counts.
    citers: u32,
    /// How many events of the auth difference that the first parent has cite it. Likewise.
    citers_in_first: u32,
}

impl Standing {
    /// Whether it is in the full conflicted set whatever the subgraph is.
    fn is_disputed(&self) -> bool {
        self.conflicted || self.presence != Presence::AllOrNone
    }
}

/// The first difference that is found at an event tells whether the first parent has it.
fn first_for_each_event(mut found: Vec<(Event, Presence)>) -> Vec<(Event, Presence)> {
    found.sort_by_key(|(event, _)| *event);
    found.dedup_by_key(|(event, _)| *event);
    found
}

impl Observed {
    /// Everywhere that the parents differ.
    pub fn by_diff<W: World>(world: &mut W, parents: &[W::State]) -> Result<Self, W::Error> {
        // Whatever is not the same in all differs between two neighbours too. Thousands of
        // forward extremities along one branch are each near the next, and far from the first.
        let earlier = |at| if parents.len() > MAX_PREV_EVENTS { at - 1 } else { 0 };
        let (mut entries, mut presence, mut tidy_above) = (Vec::new(), Vec::new(), TIDY_ABOVE);
        for at in 1..parents.len() {
            let pair = [parents[earlier(at)], parents[at]];
            for (key, sides) in world.differing_entries(pair)? {
                entries.extend(sides.into_iter().flatten().map(|event| (key, event)));
            }
            for (event, counts) in world.differing_counts(pair)? {
                match counts {
                    [_, 0] => presence.push((event, Presence::SomeWithFirst)),
                    [0, _] => presence.push((event, Presence::SomeWithoutFirst)),
                    _ => {}
                }
            }
            if entries.len() + presence.len() > tidy_above {
                (entries, presence) = (sorted(entries), first_for_each_event(presence));
                tidy_above = TIDY_ABOVE.max(2 * (entries.len() + presence.len()));
            }
        }
        let entries = sorted(entries);
        let entries = entries.chunk_by(|a, b| a.0 == b.0);
        let entries = entries.map(|same| (same[0].0, same.iter().map(|e| e.1).collect()));
        Ok(Self { entries: entries.collect(), presence: first_for_each_event(presence) })
    }

    /// At these keys and events.
    pub fn by_lookup<W: World>(
        world: &mut W,
        parents: &[W::State],
        keys: &[Key],
        events: &[Event],
    ) -> Result<Self, W::Error> {
        let mut observed = Self::default();
        for &key in keys {
            let entries = parents.iter().map(|&parent| world.entry(parent, key));
            let entries = sorted(entries.collect::<Result<Vec<_>, _>>()?);
            let conflicted = entries.iter().flatten().copied().filter(|_| entries.len() > 1);
            observed.entries.push((key, conflicted.collect()));
        }
        for &event in events {
            let holds = parents.iter().map(|&parent| Ok(world.count(parent, event)? > 0));
            let holds = holds.collect::<Result<Vec<_>, _>>()?;
            let presence = match holds[0] {
                first if !holds.contains(&!first) => Presence::AllOrNone,
                true => Presence::SomeWithFirst,
                false => Presence::SomeWithoutFirst,
            };
            observed.presence.push((event, presence));
        }
        Ok(observed)
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.entries.iter().map(|(key, _)| *key)
    }
}

impl Conflict {
    /// Takes in what was observed. Returns the events that entered or left the full conflicted set.
    pub fn update<W: World>(
        &mut self,
        world: &mut W,
        first: W::State,
        observed: Observed,
    ) -> Result<Vec<(Key, Event)>, W::Error> {
        let has_subgraph = world.version().state_resolution_v2_1();
        self.keys.reserve(observed.entries.len());
        self.events.reserve(observed.entries.len() + observed.presence.len());

        let mut touched = Vec::new();
        for (key, new) in observed.entries {
            let old = &mut self.keys.entry(key).or_default().conflicted;
            for (events, conflicted) in [(&*old, false), (&new, true)] {
                for &event in events {
                    self.events.entry(event).or_default().conflicted = conflicted;
                    touched.push(event);
                }
            }
            *old = new;
        }
        for (at, &(event, new)) in observed.presence.iter().enumerate() {
            if has_subgraph && at % EXPECTED == 0 {
                world.expect(observed.presence[at..].iter().map(|it| it.0).take(EXPECTED), false);
            }
            let old = std::mem::replace(&mut self.events.entry(event).or_default().presence, new);
            let change = i32::from(new == Presence::SomeWithFirst)
                - i32::from(old == Presence::SomeWithFirst);
            touched.push(event);
            if has_subgraph && change != 0 {
                for cited in world.auth_events(event)? {
                    let citers = &mut self.events.entry(cited).or_default().citers_in_first;
                    *citers = citers.saturating_add_signed(change);
                    touched.push(cited);
                }
            }
        }

        // An ancient merge has millions of events, so nothing is held longer than it is needed.
        drop(observed.presence);
        let mut touched = sorted(touched);
        touched.shrink_to_fit();
        self.subgraph.forget_hints();
        if has_subgraph && let Some(oldest) = self.update_subgraph_ends(world, first, &touched)? {
            self.subgraph.forget::<W>(oldest);
            let undecided = self.events.iter().filter(|(_, it)| it.citers > 0 && !it.is_disputed());
            let affected = undecided
                .map(|(&event, _)| event)
                .filter(|&it| may_descend::<W>(it, oldest.index()));
            touched = sorted(touched.into_iter().chain(affected));
        }
        self.settle(world, first, touched, has_subgraph)
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn contains(&self, event: Event) -> bool {
        self.events.get(&event).is_some_and(|standing| standing.in_full_set)
    }

    pub fn power_events(&self) -> impl Iterator<Item = Event> {
        self.power_events.iter().copied()
    }

    /// The events of the full conflicted set that have this key.
    pub fn writers(&self, key: Key) -> &[Event] {
        self.keys.get(&key).map_or(&[], |contest| &contest.writers)
    }

    pub fn keys_written(&self) -> impl Iterator<Item = Key> {
        self.keys.iter().filter(|(_, contest)| !contest.writers.is_empty()).map(|(key, _)| *key)
    }

    /// The entry that all parents agree on, given one of them.
    pub fn unconflicted<W: World>(
        &self,
        world: &mut W,
        parent: W::State,
        key: Key,
    ) -> Result<Option<Event>, W::Error> {
        let conflicted = self.keys.get(&key).is_some_and(|contest| !contest.conflicted.is_empty());
        if conflicted { Ok(None) } else { world.entry(parent, key) }
    }

    /// What must be replayed when `keys` change: the keys whose outcome depends on them, and the
    /// keys that those depend on in turn. Dependence on the settings is not tracked.
    pub fn entangled_with(&self, keys: Vec<Key>) -> Vec<Key> {
        let mut keys = sorted(keys);
        spread(&mut keys, &self.read_by);
        spread(&mut keys, &self.reads);
        sorted(keys)
    }

    /// A path of the conflicted subgraph leaves the auth difference only on its way down to a
    /// conflicted event that all parents have, and that has a citer which they all have too. The
    /// count shows whether there is one. Returns the first of `touched` that has become or has
    /// ceased to be such an end.
    fn update_subgraph_ends<W: World>(
        &mut self,
        world: &mut W,
        first: W::State,
        touched: &[Event],
    ) -> Result<Option<Event>, W::Error> {
        let mut changed = None;
        for &event in touched {
            let standing = self.events[&event];
            let mut is_end = standing.conflicted && standing.presence == Presence::AllOrNone;
            if is_end && let Some(key) = world.key(event)? {
                let in_state = u32::from(world.entry(first, key)? == Some(event));
                is_end = world.count(first, event)? > standing.citers_in_first + in_state;
            }
            if self.subgraph.set_end(world, event, is_end)? {
                changed.get_or_insert(event);
            }
        }
        Ok(changed)
    }

    /// Decides anew whether each of `pending` is in the full conflicted set, and follows that on.
    fn settle<W: World>(
        &mut self,
        world: &mut W,
        first: W::State,
        mut pending: Vec<Event>,
        has_subgraph: bool,
    ) -> Result<Vec<(Key, Event)>, W::Error> {
        let (mut moved, mut unexpected) = (Vec::new(), pending.len());
        while let Some(event) = pending.pop() {
            if pending.len() < unexpected {
                unexpected = pending.len().saturating_sub(EXPECTED);
                world.expect(pending[unexpected..].iter().copied(), has_subgraph);
            }
            let standing = self.events.entry(event).or_default();
            let belongs = standing.is_disputed()
                || (standing.citers > 0 && self.subgraph.leads_to_an_end(world, first, event)?);
            if std::mem::replace(&mut standing.in_full_set, belongs) == belongs {
                continue;
            }
            moved.extend(self.index(world, event, belongs)?.map(|key| (key, event)));
            if has_subgraph {
                for cited in world.auth_events(event)? {
                    let citers = &mut self.events.entry(cited).or_default().citers;
                    *citers = if belongs { *citers + 1 } else { *citers - 1 };
                    if *citers == u32::from(belongs) {
                        pending.push(cited);
                    }
                }
            }
        }
        Ok(moved)
    }

    /// Files an event that enters or leaves the full conflicted set. Returns its key.
    fn index<W: World>(
        &mut self,
        world: &mut W,
        event: Event,
        enters: bool,
    ) -> Result<Option<Key>, W::Error> {
        let auth_fields = world.auth_fields(event)?;
        let Some(key) = auth_fields.key() else { return Ok(None) };
        let writers = &mut self.keys.entry(key).or_default().writers;
        if !enters {
            self.size -= 1;
            writers.retain(|writer| *writer != event);
            self.power_events.remove(&event);
            return Ok(Some(key));
        }
        self.size += 1;
        writers.push(event);
        if auth_fields.is_power_event() {
            self.power_events.insert(event);
            return Ok(Some(key));
        }
        for read in
            auth_fields.auth_keys().into_iter().filter(|k| *k != key && !SETTINGS.contains(k))
        {
            self.reads.entry(key).or_default().insert(read);
            self.read_by.entry(read).or_default().insert(key);
        }
        Ok(Some(key))
    }
}
