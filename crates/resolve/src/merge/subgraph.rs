//! The one walk that v2.1 needs: whether an event's auth chain holds a conflicted event.

use hashbrown::HashMap;
use roomstate_rules::Key;
use smallvec::{SmallVec, smallvec};

use crate::{Event, World};

/// The conflicted events in which a path outside the auth difference can end. Most merges have
/// none, and never walk.
#[derive(Debug, Default)]
pub struct Subgraph {
    /// Each with its key and height.
    ends: HashMap<Event, (Key, u32)>,
    /// Worked out when first needed.
    floors: Option<Floors>,
    leads: HashMap<Event, bool>,
}

/// The floors under the ends.
#[derive(Debug)]
struct Floors {
    of_all: Floor,
    by_key: HashMap<Key, Floor>,
    /// Of those that may underlie settings. A new setting can lower it.
    under_settings: Option<Floor>,
}

/// The least height and the least number among some ends. Only an event above both leads to one.
/// The height alone would not do: a busy user's old memberships are higher than new power levels.
#[derive(Clone, Copy, Debug)]
struct Floor {
    height: u32,
    number: usize,
}

impl Subgraph {
    /// Says whether `event` is an end. Returns whether that is news, which calls for
    /// [`forget`](Self::forget).
    pub fn set_end<W: World>(
        &mut self,
        world: &mut W,
        event: Event,
        is_end: bool,
    ) -> Result<bool, W::Error> {
        Ok(if is_end && let Some(key) = world.key(event)? {
            self.ends.insert(event, (key, world.facts(event)?.height)).is_none()
        } else {
            self.ends.remove(&event).is_some()
        })
    }

    /// Forgets what depends on the ends, after some have come or gone. `oldest` has the least
    /// number among those.
    pub fn forget<W: World>(&mut self, oldest: Event) {
        self.floors = None;
        self.leads.retain(|&event, _| !may_descend::<W>(event, oldest.index()));
    }

    /// Says that the world may have more events now, and so other settings.
    pub fn forget_hints(&mut self) {
        if let Some(floors) = &mut self.floors {
            floors.under_settings = None;
        }
    }

    /// Whether there is an end in the auth chain of `start`, which is in the closure of `state`.
    pub fn leads_to_an_end<W: World>(
        &mut self,
        world: &mut W,
        state: W::State,
        start: Event,
    ) -> Result<bool, W::Error> {
        if self.ends.is_empty() || !self.may_lead(world, state, start)? {
            return Ok(false);
        }
        let mut stack: SmallVec<[Event; 8]> = smallvec![start];
        while let Some(&event) = stack.last() {
            if self.leads.contains_key(&event) {
                stack.pop();
                continue;
            }
            let (mut leads, mut unknown) = (false, None);
            if self.may_lead(world, state, event)? {
                for cited in world.auth_events(event)? {
                    match self.leads.get(&cited) {
                        _ if self.ends.contains_key(&cited) => leads = true,
                        Some(&known) => leads |= known,
                        None => unknown = Some(cited),
                    }
                }
            }
            match unknown {
                Some(cited) if !leads => stack.push(cited),
                _ => drop(self.leads.insert(event, leads)),
            }
        }
        Ok(self.leads[&start])
    }

    /// Whether `event` is above some end that could be in its auth chain.
    fn may_lead<W: World>(
        &mut self,
        world: &mut W,
        state: W::State,
        event: Event,
    ) -> Result<bool, W::Error> {
        let floors = self.floors.get_or_insert_with(|| Floors::of(&self.ends));
        let height = world.facts(event)?.height;
        let is_above =
            |floor: &Floor| height > floor.height && may_descend::<W>(event, floor.number);
        if !is_above(&floors.of_all) {
            return Ok(false);
        }
        let under_settings = match floors.under_settings {
            Some(floor) => floor,
            None => *floors.under_settings.insert(floor_under_settings(world, state, &self.ends)?),
        };
        let of_own_key = world.key(event)?.and_then(|key| floors.by_key.get(&key));
        Ok(is_above(&under_settings)
            || world.may_involve_others(event)
            || of_own_key.is_some_and(is_above))
    }
}

/// False only if no event with this number or a greater one is in the auth chain of `event`.
pub fn may_descend<W: World>(event: Event, number: usize) -> bool {
    event.index() > number || !W::NUMBERS_ANCESTORS_FIRST
}

/// Asks about the lowest ends first, and about no more than it must: an answer can cost a proof.
fn floor_under_settings<W: World>(
    world: &mut W,
    state: W::State,
    ends: &HashMap<Event, (Key, u32)>,
) -> Result<Floor, W::Error> {
    let mut ends: SmallVec<[_; 4]> =
        ends.iter().map(|(&end, &(_, height))| (height, end)).collect();
    ends.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| world.id(a.1).cmp(&world.id(b.1))));
    let mut floor = Floor::OF_NONE;
    for (height, end) in ends {
        if world.may_underlie_settings(state, end)? {
            floor.lower_to(end, height);
            if !W::NUMBERS_ANCESTORS_FIRST {
                break;
            }
        }
    }
    Ok(floor)
}

impl Floors {
    fn of(ends: &HashMap<Event, (Key, u32)>) -> Self {
        let mut floors =
            Self { of_all: Floor::OF_NONE, by_key: HashMap::new(), under_settings: None };
        for (&end, &(key, height)) in ends {
            floors.of_all.lower_to(end, height);
            floors.by_key.entry(key).or_insert(Floor::OF_NONE).lower_to(end, height);
        }
        floors
    }
}

impl Floor {
    const OF_NONE: Self = Self { height: u32::MAX, number: usize::MAX };

    fn lower_to(&mut self, end: Event, height: u32) {
        *self = Self { height: self.height.min(height), number: self.number.min(end.index()) };
    }
}
