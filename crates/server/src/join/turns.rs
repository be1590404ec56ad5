//! Which place in the history a newcomer tries next, and when.
//!
//! Each place that is tried makes a join event, so the first gets time to work. It fails if those
//! that it is put to lack its parents, as after a heal. So the next place comes from a server that
//! is alive, and yet has not confirmed any so far: it knows something else.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::offer::Offer;
use crate::witness::{FRESHNESS_WINDOW, Panel};

/// A place that lacks this many of the witnesses' newest events is stale.
pub(super) const STALE: usize = 512;
/// However near the servers are that doubt a place, it gets this long. Each further one gets so
/// much more, since servers that are only busy look like doubters too.
pub(super) const SHORTEST_TURN: Duration = Duration::from_millis(250);
/// What an answer may take beyond a round trip, as for a second copy of the join.
const MARGIN: Duration = Duration::from_millis(100);
/// The same for a contact that has done its part, and whose own place is likely to be no better.
const CONFIRMED_MARGIN: Duration = Duration::from_millis(600);
/// The same when a whole history has to be streamed.
const HISTORY_MARGIN: Duration = Duration::from_secs(15);

/// An offer that has come in.
pub(super) struct Lead {
    pub proposer: String,
    pub is_contact: bool,
    pub offer: Offer,
    pub offered_at: Instant,
    /// Half of what the offer took, which included a handshake.
    pub round_trip: Duration,
}

/// A lead that is being tried.
pub(super) struct Turn {
    pub lead: Lead,
    pub began: Instant,
    /// The witnesses, who were asked about its parents. `None` if the newcomer has none.
    pub panel: Option<Panel>,
    /// Those that were sent the join.
    pub senders: BTreeMap<String, Progress>,
}

/// How far one sender has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Progress {
    Sent,
    /// It has saved the join, and its answer is being checked.
    Saved,
    /// The same, but the check has ended without making the join.
    SavedInVain,
    /// It has answered that it cannot take the join yet.
    Behind,
    Failed,
}

impl Turn {
    pub fn is_under_way(&self) -> bool {
        self.senders.values().any(|it| matches!(it, Progress::Sent | Progress::Saved))
    }

    pub fn is_saved(&self) -> bool {
        self.senders.keys().any(|sender| self.is_saved_by(sender))
    }

    fn is_saved_by(&self, sender: &str) -> bool {
        matches!(self.senders.get(sender), Some(Progress::Saved | Progress::SavedInVain))
    }

    /// Whether a witness finds the place fresh, once it has said.
    pub fn is_fresh_to(&self, witness: &str) -> Option<bool> {
        Some(self.panel.as_ref()?.word_of(witness)?.behind < STALE)
    }
}

impl Lead {
    /// When it should be tried, as things stand.
    pub fn due(&self, turns: &[Turn]) -> Option<Instant> {
        let Some(last) = turns.last() else { return Some(self.offered_at) };
        let soonest = last.began + SHORTEST_TURN * turns.len() as u32;
        let margin = if !self.is_contact {
            // If no contact takes any join, no witness's place will change that.
            let has_confirmed =
                turns.iter().any(|turn| turn.is_fresh_to(&self.proposer) == Some(true));
            (turns.iter().any(Turn::is_saved) && !has_confirmed).then_some(Duration::ZERO)?
        } else if !turns.iter().any(Turn::is_under_way) {
            return Some(self.offered_at);
        } else if last.panel.is_none() {
            HISTORY_MARGIN
        } else if last.is_saved_by(&self.proposer) {
            CONFIRMED_MARGIN
        } else if last.senders.get(&self.proposer) != Some(&Progress::Sent) {
            return Some(soonest);
        } else {
            MARGIN
        };
        let answer_due = self.offered_at.max(last.began + self.round_trip) + margin;
        Some(answer_due.max(soonest))
    }

    /// Whether it claims to have enough more than a stale place to be worth a join of its own.
    /// The stale place's own claim may be a boast, so a witness that finds none of its newest
    /// events there need not outbid it.
    pub fn is_fresher_than(&self, stale: &Turn) -> bool {
        let word = stale.panel.as_ref().and_then(|panel| panel.word_of(&self.proposer));
        self.offer.events >= stale.lead.offer.events.saturating_add(STALE)
            || word.is_some_and(|word| word.behind >= FRESHNESS_WINDOW)
                && self.proposer != stale.lead.proposer
                && !self.offer.has_place_of(&stale.lead.offer)
    }
}
