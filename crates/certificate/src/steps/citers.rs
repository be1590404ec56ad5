//! The proof of all that has an event in its auth chain, when no setting does.
//!
//! When an old membership is in conflict, v2.1 asks which events descend from it. Looking down
//! means opening every power-levels event since, and whole chains of renames. Looking up from the
//! membership usually means a few invites, and the closure's counts show that none was left out.

use hashbrown::HashMap;
use roomstate_resolve::{Event, Roots, SETTINGS, World};

use super::partial::Partial;
use super::transcript::Cited;
use crate::Invalid;
use crate::invalid::require;

impl Partial<'_> {
    /// Whether the source shows that `event` is no setting, and that none in the closure of `state`
    /// descends from it.
    pub fn is_clear_of_settings(&mut self, state: Roots, event: Event) -> Result<bool, Invalid> {
        let Some(&after) = self.owners.get(&state) else { return Ok(false) };
        let cited = Cited { after, event: self.id(event) };
        if let Some(&known) = self.cleared.get(&cited) {
            return Ok(known);
        }
        let citers = self.tries.source.citers(cited);
        if let Some(citers) = &citers {
            let citers = citers.iter().map(|id| self.number(id));
            let listed: Vec<_> = [event].into_iter().chain(citers).collect();
            self.check_nothing_else_cites(state, &listed)?;
            self.listed.extend(&listed[1..]);
        }
        self.cleared.insert(cited, citers.is_some());
        Ok(citers.is_some())
    }

    /// Checks that `listed` are members of the closure, that all but the first descend from the
    /// first, that none is a setting, and that no other member cites any of them.
    fn check_nothing_else_cites(&mut self, state: Roots, listed: &[Event]) -> Result<(), Invalid> {
        let mut citations: HashMap<Event, u32> = listed.iter().map(|&event| (event, 0)).collect();
        require(citations.len() == listed.len(), "an event is listed as its own citer")?;
        for &citer in &listed[1..] {
            self.expect_in(state, citer);
            let mut auth = self.auth_events(citer)?;
            auth.retain(|cited| citations.get_mut(cited).map(|count| *count += 1).is_some());
            require(!auth.is_empty(), "a listed citer cites nothing in its list")?;
        }
        for &event in listed {
            let key = self.key(event)?.filter(|key| !SETTINGS.contains(key));
            let Some(key) = key else { return require_citers(false) };
            let count = self.count(state, event)?;
            // What is left of the count can only be the 1 for being in the state.
            require_citers(match count.checked_sub(citations[&event]) {
                Some(0) => count > 0,
                Some(1) => self.entry(state, key)? == Some(event),
                _ => false,
            })?;
        }
        Ok(())
    }
}

fn require_citers(holds: bool) -> Result<(), Invalid> {
    Ok(require(holds, "a list of citers holds a setting, or does not fit the closure")?)
}
