//! The one walk that v2.1 needs: whether an event's auth chain holds a conflicted event.

use hashbrown::HashMap;

use crate::{Event, World};

/// The conflicted events in which a path outside the auth difference can end. Most merges have
/// none, and never walk.
#[derive(Debug, Default)]
pub struct Subgraph {
    /// Each with its height.
    ends: HashMap<Event, u32>,
    /// The least of those heights, once it was needed. Nothing at or below it leads to an end.
    floor: Option<u32>,
    leads: HashMap<Event, bool>,
}

impl Subgraph {
    /// Says whether `event` is an end. Returns whether that is news.
    pub fn set_end<W: World>(
        &mut self,
        world: &mut W,
        event: Event,
        is_end: bool,
    ) -> Result<bool, W::Error> {
        let changed = if is_end {
            self.ends.insert(event, world.facts(event)?.height).is_none()
        } else {
            self.ends.remove(&event).is_some()
        };
        if changed {
            self.floor = None;
            self.leads = HashMap::new();
        }
        Ok(changed)
    }

    /// Whether there is an end in the auth chain of `start`.
    pub fn leads_to_an_end<W: World>(
        &mut self,
        world: &mut W,
        start: Event,
    ) -> Result<bool, W::Error> {
        if self.floor.is_none() {
            self.floor = self.ends.values().copied().min();
        }
        let Some(floor) = self.floor else { return Ok(false) };
        let mut stack = vec![start];
        while let Some(&event) = stack.last() {
            if self.leads.contains_key(&event) {
                stack.pop();
                continue;
            }
            let (mut leads, mut unknown) = (false, None);
            if world.facts(event)?.height > floor {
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
}
