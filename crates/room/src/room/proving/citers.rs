//! Finding all that descends from an event by `auth_events`, where that saves a verifier a walk.

use hashbrown::HashSet;
use roomstate_certificate::steps::Cited;
use roomstate_event::EventId;
use roomstate_resolve::{Event, History, SETTINGS, Snapshot, World};
use roomstate_rules::Key;

/// A citer takes about as many bytes as this many records of the walk.
const RECORDS_PER_CITER: u32 = 4;
/// So few are listed anyway: the walk may also go down some busy member's long chain.
const ALWAYS_LISTED: u32 = 16;
/// A room has no index of citers, so they are found by a scan. This bounds it for one certificate.
const MAX_SCANNED: usize = 1 << 27;

/// The searches for one certificate.
#[derive(Default)]
pub struct Search {
    scanned: usize,
}

impl Search {
    /// The citers of an event, theirs and so on. `None` if a setting is among them, or if the
    /// walk is likely to be shorter.
    pub fn citers(&mut self, history: &mut History, cited: Cited) -> Option<Vec<EventId>> {
        let (owner, event) = (history.find(&cited.after)?, history.find(&cited.event)?);
        history.tidy();
        let state = history.snapshot(history.after(owner));
        let power_levels = history.get(state, Key::POWER_LEVELS)?;
        let [Ok(top), Ok(bottom)] = [power_levels, event].map(|event| history.facts(event));
        let most = top.height.saturating_sub(bottom.height) / RECORDS_PER_CITER;
        let most = most.max(ALWAYS_LISTED);

        let (mut found, mut listed) = (Vec::new(), HashSet::<_>::from([event]));
        let mut unfound = citations(history, state, event)?;
        let mut candidates = (event.index() + 1..=owner.index()).map(Event::from_index);
        while unfound > 0 {
            self.scanned += 1;
            if found.len() as u32 + unfound > most || self.scanned > MAX_SCANNED {
                return None;
            }
            let candidate = candidates.next()?;
            let is_listed = |cited: &&Event| **cited >= event && listed.contains(*cited);
            let cites = history.auth_of(candidate).iter().filter(is_listed).count() as u32;
            if cites > 0 && history.count_in(state, candidate) > 0 {
                unfound = unfound - cites + citations(history, state, candidate)?;
                listed.insert(candidate);
                found.push(history.id(candidate));
            }
        }
        found.sort_unstable();
        Some(found)
    }
}

/// How many members of the closure cite this one, unless it is a setting.
fn citations(history: &History, state: Snapshot, event: Event) -> Option<u32> {
    let key = history.key_at(event).filter(|key| !SETTINGS.contains(key))?;
    history.count_in(state, event).checked_sub((history.get(state, key) == Some(event)).into())
}
