//! The iterative auth checks.

use hashbrown::HashMap;
use roomstate_rules::Key;

use super::conflict::Conflict;
use crate::step::judge;
use crate::tracer::{Read, Tracer};
use crate::world::{EXPECTED, find};
use crate::{Event, World};

/// The events of a larger replay have far fewer keys than their number.
const MOST_RESERVED: usize = 1 << 17;

/// The entries that a replay has set.
pub type Written = HashMap<Key, Event>;

/// The state that the first replay starts from.
pub struct Base<'a, State> {
    pub conflict: &'a Conflict,
    /// A parent whose unconflicted entries count. v2.1 starts from nothing.
    pub unconflicted: Option<State>,
}

impl<State: Copy> Base<'_, State> {
    pub fn entry<W: World<State = State>>(
        &self,
        world: &mut W,
        key: Key,
    ) -> Result<Option<Event>, W::Error> {
        self.unconflicted.map_or(Ok(None), |parent| self.conflict.unconflicted(world, parent, key))
    }
}

/// Checks each event against the state so far, with its own `auth_events` for what that lacks.
///
/// No verdicts are looked up: a closure holds accepted events only.
pub fn replay<W: World>(
    world: &mut W,
    order: &[Event],
    tracer: &mut impl Tracer,
    mut start: impl FnMut(&mut W, Key) -> Result<Option<Event>, W::Error>,
) -> Result<Written, W::Error> {
    let mut written = Written::with_capacity(order.len().min(MOST_RESERVED));
    for (at, &event) in order.iter().enumerate() {
        if at % EXPECTED == 0 {
            world.expect(order[at..].iter().copied().take(EXPECTED), true);
        }
        let (auth_fields, auth) = (world.auth_fields(event)?, world.auth_events(event)?);
        let verdict = judge(world, &auth_fields, tracer, |world, key| {
            let so_far = match written.get(&key) {
                Some(&entry) => Some(entry),
                None => start(world, key)?,
            };
            let entry = if so_far.is_some() { so_far } else { find(world, &auth, key)? };
            Ok(Read { key, entry, in_auth_events: so_far.is_none() })
        })?;
        if verdict.is_ok() {
            written.extend(auth_fields.key().map(|key| (key, event)));
        }
    }
    Ok(written)
}
