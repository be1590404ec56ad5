//! How much a room had at one moment.

use std::collections::BTreeSet;

use roomstate_event::EventId;
use serde::{Deserialize, Serialize};

use crate::token::Place;

/// How many events one request looks at in search of those that it wants.
pub(crate) const MAX_SEARCHED: usize = 2048;
/// How many withheld events an extent lists.
pub(crate) const MAX_WITHHELD: usize = 128;
/// How many entries are looked at in search of those that a client must be told to drop.
pub(crate) const MAX_FORMER_ENTRIES: usize = 1024;

/// How much a room had, and its state then.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    /// The length of a resident's log, or of a member's timeline.
    pub end: usize,
    /// The log's fingerprint there, or the timeline's epoch.
    pub print: u32,
    /// How many of the log's events had got their content late.
    pub made_whole: usize,
    /// How often an event's content had been shown again, after a waiting redaction had hidden it.
    #[serde(default)]
    pub shown_again: usize,
    /// The positions of the newest events that are left out for now: messages whose content is missing or hidden, and
    /// redactions that are not obeyed. One that a later extent no longer lists is news.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub withheld: Vec<usize>,
    /// Those of them whose events a member's timeline has a second time, whole. They are never news.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub repeated: Vec<usize>,
    /// The positions in the log of the heads that give the state.
    pub heads: Vec<usize>,
    pub joined: u64,
    pub invited: u64,
    /// Whether the history visibility may ever have been narrower than `shared`.
    pub is_narrowed: bool,
    /// Whether it is a former member's, and so has only the heads and their ancestors.
    #[serde(skip)]
    pub ends_at_heads: bool,
    /// The state, if this server is a member. It then has no count of the room's users.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fed: Option<Box<FedState>>,
}

/// A state that a member's witnesses have signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FedState {
    pub heads: Vec<EventId>,
    pub state_hash: String,
    pub entries: u64,
    /// This server's join counts as an entry before the feed has brought it.
    pub pending_join: Option<EventId>,
    /// Whether the timeline lacked events that the heads lead to.
    pub has_gap: bool,
    /// Whether all members were searched for our users, and the timeline has missed no event since.
    #[serde(default)]
    pub has_all_users: bool,
    /// Our users whom an event of the timeline has named before the state had them, the newest last. That event
    /// may be merged later.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaited: Vec<String>,
}

impl Extent {
    /// The events that it withholds, and a `later` one does not.
    pub fn released_by(&self, later: &Self) -> impl Iterator<Item = usize> {
        let unseen = self.withheld.iter().copied().filter(|it| !self.repeated.contains(it));
        unseen.filter(|it| *it < later.end && !later.withheld.contains(it))
    }

    /// Whether one of its events has been given before some `late` one, which then comes out of order.
    pub fn has_overtaken(&self, late: &BTreeSet<usize>) -> bool {
        let mut later = late.first().map_or(self.end, |first| first + 1)..self.end;
        later.any(|it| !late.contains(&it) && !self.withheld.contains(&it))
    }

    /// The token of the place before a position.
    pub fn token(&self, position: usize) -> Place {
        match self.fed {
            None => Place::Log { position, end: self.end, print: self.print },
            Some(_) => Place::Fed { position, end: self.end, epoch: self.print },
        }
    }
}
