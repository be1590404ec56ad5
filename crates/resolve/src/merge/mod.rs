//! State resolution v2 and v2.1, at a cost that follows the conflict and not the room.
//!
//! There is one algorithm, and it is incremental. A [`Merge`] is told at which keys and events its
//! parents may have changed, and replays only what read those. A first resolution is the same
//! thing, starting from parents that were all equal.
//!
//! Nothing here iterates over a hash table without sorting, since a prover and a verifier must
//! read the same things.

mod conflict;
mod power;
mod replay;
mod subgraph;

use hashbrown::hash_map::Entry;
use hashbrown::{HashMap, HashSet};
use roomstate_rules::Key;

use self::conflict::{Conflict, Observed};
pub use self::power::power_order;
use self::power::{PowerPhase, SortKeys};
pub(crate) use self::replay::replay;
use self::replay::{Base, Written};
use crate::tracer::{Rank, Tracer};
use crate::world::EXPECTED;
use crate::{Event, World, apply, mainline};

/// The resolution of `first` and `others`.
pub fn resolve<W: World>(
    world: &mut W,
    first: W::State,
    others: &[W::State],
) -> Result<W::State, W::Error> {
    if others.iter().all(|&other| other == first) {
        return Ok(first);
    }
    let parents: Vec<_> = [first].iter().chain(others).copied().collect();
    Ok(Merge::new(world, &parents)?.1)
}

/// A resolution, with what it takes to move it to other parents.
#[derive(Debug, Default)]
pub(crate) struct Merge {
    conflict: Conflict,
    power: PowerPhase,
    sort_keys: SortKeys,
    /// The room-wide entries after the power phase. Every later event may read them.
    settings: [Option<Event>; 3],
    /// Mainline positions under those settings, by the power levels that an event cites.
    positions: HashMap<Option<Event>, u32>,
}

type Entries = Vec<(Key, Option<Event>)>;

/// The keys that only power events write.
pub const SETTINGS: [Key; 3] = [Key::POWER_LEVELS, Key::JOIN_RULES, Key::CREATE];

impl Merge {
    /// Resolves two or more states.
    pub fn new<W: World>(
        world: &mut W,
        parents: &[W::State],
    ) -> Result<(Self, W::State), W::Error> {
        let (merge, entries) = Self::entries(world, parents, &mut ())?;
        let base = closest_parent(world, parents, &entries)?;
        Ok((merge, apply(world, base, entries)?))
    }

    /// The same, as far as the resolved entry for every key that is conflicted or replayed.
    pub fn entries<W: World>(
        world: &mut W,
        parents: &[W::State],
        tracer: &mut impl Tracer,
    ) -> Result<(Self, Entries), W::Error> {
        let observed = Observed::by_diff(world, parents)?;
        let mut merge = Self::default();
        let entries = merge.update(world, parents[0], observed, tracer)?;
        Ok((merge, entries))
    }

    /// Moves to `parents`, from others that resolved to `resolved`.
    ///
    /// Outside `keys` and `events`, the new parents must have the same entries and counts among
    /// them as the old ones had, and the first parent the same as the old first.
    pub fn shift<W: World>(
        &mut self,
        world: &mut W,
        resolved: W::State,
        parents: &[W::State],
        keys: &[Key],
        events: &[Event],
    ) -> Result<W::State, W::Error> {
        let observed = Observed::by_lookup(world, parents, keys, events)?;
        let entries = self.update(world, parents[0], observed, &mut ())?;
        apply(world, resolved, entries)
    }

    /// The size of the full conflicted set.
    pub fn size(&self) -> usize {
        self.conflict.size()
    }

    /// The resolved entry for every key at which it may have changed.
    fn update<W: World>(
        &mut self,
        world: &mut W,
        first: W::State,
        observed: Observed,
        tracer: &mut impl Tracer,
    ) -> Result<Entries, W::Error> {
        let mut dirty: Vec<Key> = observed.keys().collect();
        let moved = self.conflict.update(world, first, observed)?;
        let from_unconflicted = !world.version().state_resolution_v2_1();
        let base =
            Base { conflict: &self.conflict, unconflicted: from_unconflicted.then_some(first) };

        if self.power.is_stale(world, &moved, &dirty)? {
            let new = PowerPhase::run(world, &base, &mut self.sort_keys, tracer)?;
            let old = std::mem::replace(&mut self.power, new);
            dirty.extend(old.differences(&self.power));
        }
        dirty.extend(moved.into_iter().map(|(key, _)| key));

        let mut settings = [None; 3];
        for (setting, key) in settings.iter_mut().zip(SETTINGS) {
            *setting = self.power.entry(world, &base, key)?;
        }
        if std::mem::replace(&mut self.settings, settings) != settings {
            self.positions.clear();
            dirty.extend(self.conflict.keys_written());
        }

        let keys = self.conflict.entangled_with(dirty);
        let events = keys.iter().flat_map(|&key| self.conflict.writers(key));
        let events = events.copied().filter(|&event| !self.power.contains(event));
        let events = mainline_order(world, events, settings[0], &mut self.positions, tracer)?;
        let written = replay(world, &events, tracer, |world, key| {
            match SETTINGS.iter().position(|&k| k == key) {
                Some(setting) => Ok(settings[setting]),
                None => self.power.entry(world, &base, key),
            }
        })?;
        keys.into_iter().map(|key| Ok((key, self.resolved(world, first, &written, key)?))).collect()
    }

    /// The last step of the algorithm: unconflicted entries override whatever was replayed.
    fn resolved<W: World>(
        &self,
        world: &mut W,
        first: W::State,
        written: &Written,
        key: Key,
    ) -> Result<Option<Event>, W::Error> {
        let unconflicted = self.conflict.unconflicted(world, first, key)?;
        Ok(unconflicted.or_else(|| written.get(&key).or(self.power.written().get(&key)).copied()))
    }
}

pub(crate) fn mainline_order<W: World>(
    world: &mut W,
    events: impl Iterator<Item = Event>,
    power_levels: Option<Event>,
    positions: &mut HashMap<Option<Event>, u32>,
    tracer: &mut impl Tracer,
) -> Result<Vec<Event>, W::Error> {
    let mut events = Vec::from_iter(events);
    let mut order = Vec::with_capacity(events.len());
    for (at, &event) in events.iter().enumerate() {
        if at % EXPECTED == 0 {
            world.expect(events[at..].iter().copied().take(EXPECTED), false);
        }
        let cited = world.facts(event)?.power_levels;
        let position = match power_levels.map(|_| positions.entry(cited)) {
            None => 0,
            Some(Entry::Occupied(known)) => *known.get(),
            Some(Entry::Vacant(new)) => {
                *new.insert(mainline::shared_depth(world, cited, power_levels)?)
            }
        };
        order.push((position, world.timestamp(event)?, event));
    }
    order.sort_unstable_by(|a, b| {
        (a.0, a.1).cmp(&(b.0, b.1)).then_with(|| world.id(a.2).cmp(&world.id(b.2)))
    });
    order.iter().for_each(|&(position, _, event)| tracer.ordered(event, Rank::Mainline(position)));
    events.iter_mut().zip(order).for_each(|(place, (.., event))| *place = event);
    Ok(events)
}

/// The parent that needs the fewest changes to become the resolution, judged by a sample. Any
/// would do, but an ancient one would have the whole room written and hashed again.
pub(crate) fn closest_parent<W: World>(
    world: &mut W,
    parents: &[W::State],
    entries: &[(Key, Option<Event>)],
) -> Result<W::State, W::Error> {
    const SAMPLE: usize = 32;
    let mut closest = (usize::MAX, parents[0]);
    for &parent in parents.iter().take(SAMPLE) {
        let mut changes = 0;
        for &(key, entry) in entries.iter().step_by(entries.len() / SAMPLE + 1) {
            changes += usize::from(world.entry(parent, key)? != entry);
        }
        if changes < closest.0 {
            closest = (changes, parent);
        }
    }
    Ok(closest.1)
}

fn sorted<T: Ord>(items: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut items: Vec<_> = items.into_iter().collect();
    items.sort_unstable();
    items.dedup();
    items
}

/// Adds to `keys` all that can be reached from them.
fn spread(keys: &mut Vec<Key>, edges: &HashMap<Key, HashSet<Key>>) {
    if edges.is_empty() {
        return;
    }
    let mut seen: HashSet<Key> = keys.iter().copied().collect();
    let mut next = 0;
    while let Some(key) = keys.get(next) {
        keys.extend(edges.get(key).into_iter().flatten().filter(|&&key| seen.insert(key)));
        next += 1;
    }
}
