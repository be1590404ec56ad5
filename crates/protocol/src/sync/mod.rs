//! Keeping a room up to date with the other servers that hold it.
//!
//! Gossip brings new events fast, and may forget. So a [`RoomSync`] also compares forward
//! extremities with a few contacts, and pulls what it lacks. The same pull heals a partition,
//! refills an empty disk and makes a newcomer a resident.

pub mod chunk;
mod contacts;
pub mod idle_rooms;
mod meshes;
mod prefixes;
pub mod pull;
mod pushes;
mod readers;
mod room;
#[cfg(test)]
mod tests;
mod transfer;
pub mod wire;
mod withheld;

use std::sync::Arc;
use std::time::Duration;

use roomstate_event::ServerName;

pub use self::contacts::{Contacts, Progress};
pub use self::meshes::Meshes;
pub use self::prefixes::Prefixes;
pub use self::pushes::{Push, Pushes};
pub use self::readers::Readers;
pub use self::room::RoomSync;
use self::wire::Heads;
pub use self::withheld::Withheld;
use crate::readiness::{Need, Outcome};
use crate::residents::Residents;

/// What has happened to a [`RoomSync`].
#[derive(Clone, Debug)]
pub enum Input {
    /// Somebody has named a server that may hold the room.
    Introduced(ServerName),
    /// Our operator has chosen this server, as a witness or as the contact of a join.
    Chosen(ServerName),
    /// Our witnesses, which a room without replicas must hear after a loss.
    Witnesses {
        /// Their names.
        names: Vec<ServerName>,
        /// How many of them must hand over.
        threshold: usize,
    },
    /// A server that holds the room has shown itself alive.
    HeardFrom {
        /// The server.
        name: ServerName,
        /// Whether it seems to have events that we lack.
        has_news: bool,
    },
    /// The room needs this server's word that it has nothing new.
    Ask(ServerName),
    /// The sync with a server has to wait for one of the places that all rooms share, or waits no longer.
    Queueing {
        /// The server.
        name: ServerName,
        /// Whether it waits now.
        is_queued: bool,
    },
    /// The room has events that gossip will not bring to the partners.
    HaveNews,
    /// The answer to [`Action::ListJoinedServers`].
    JoinedServers {
        /// Some of them, at random.
        sample: Vec<ServerName>,
        /// Whether those are all.
        is_complete: bool,
    },
    /// The answer to [`Action::SyncWith`].
    Synced(Report),
    /// The room has to catch up. The driver has dropped the syncs that were under way.
    CatchUp(Need),
    /// What is known of the room's losses has changed. `None` once none is listed.
    Lost(Option<Lost>),
    /// A replica that may have lost some of the room knows these as its residents. Or a resident does,
    /// and our own list may be old.
    ResidentsOf(ServerName, Residents),
    /// The room has caught up.
    CaughtUp,
    /// The server's load has changed.
    Load {
        /// Whether the room has minutes of history to fetch, which nobody waits for.
        is_in_background: bool,
        /// The number of rooms that the server holds.
        rooms_held: usize,
    },
    /// The time of [`RoomSync::poll_timeout`] has come.
    Timeout,
}

/// Who can make good what a room may have lost.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lost {
    /// The servers that the folder or its notes know as its residents.
    pub residents: Residents,
    /// The replicas that have come only after the loss. Their copies may be of any age.
    pub later_replicas: Vec<ServerName>,
    /// Whether some replica does not know what the lost disk had, because it is such a one or has
    /// a loss too.
    pub are_replicas_unaware: bool,
    /// Why the replicas may lack something all the same.
    pub doubts: crate::readiness::Doubts,
}

/// What a [`RoomSync`] wants done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Compare with a server, pull what it has, and answer with [`Input::Synced`].
    SyncWith(Request),
    /// Look up which servers are in the room, and answer with [`Input::JoinedServers`].
    ListJoinedServers,
    /// The evidence shows that the room has caught up. Answer with [`Input::CaughtUp`] if it has.
    DeclareCaughtUp,
    /// Open a gossip link, if the server may read the room.
    Dial(ServerName),
    /// Close the gossip link that we opened.
    HangUp(ServerName),
    /// Close every gossip link with a server.
    Disconnect(ServerName),
    /// Close the gossip links of the servers that may no longer read the room.
    CheckNeighbours,
}

/// A sync that is to begin.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// The server to sync with.
    pub name: ServerName,
    /// Whether it is a replica, which shares rejected and waiting events too.
    pub is_replica: bool,
    /// Whether the room is known to have lost events, or this is a replica that can tell.
    pub is_after_loss: bool,
    /// How far its log has been read.
    pub cursor: Option<Cursor>,
    /// The [`Report::goal`] of the last sync, unless that has reached it or got no answer, or the room has started over.
    pub goal: Option<Arc<Heads>>,
}

/// A sync that has ended.
#[derive(Clone, Debug)]
pub struct Report {
    /// The server that was synced with.
    pub name: ServerName,
    /// How it ended.
    pub outcome: Outcome,
    /// How far its log has now been read.
    pub cursor: Option<Cursor>,
    /// For a replica that has to hand over: an answer whose log has all that the replica held when
    /// we first asked, but for waiting events that we have taken.
    pub goal: Option<Arc<Heads>>,
    /// The answer that the sync has aimed at.
    pub answer: Option<Arc<Heads>>,
    /// How long its first answer took.
    pub round_trip: Option<Duration>,
    /// Whether it has brought more events than gossip would have dropped.
    pub was_far_ahead: bool,
    /// Whether we have a gossip link with it.
    pub is_linked: bool,
}

/// A place in another server's log, before which we hold all that it shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// The epoch of the log, in which alone the position holds.
    pub epoch: u32,
    /// The number of events before the place.
    pub position: usize,
}

impl Request {
    /// The goal of the earlier turns, if the server's `latest` answer is of the same run and log.
    /// Aiming at its latest answer instead, a pull could chase a growing log for ever.
    pub fn standing_goal(&self, latest: &Heads) -> Option<Arc<Heads>> {
        let is_same_log =
            |goal: &Arc<Heads>| (goal.run, goal.log.epoch) == (latest.run, latest.log.epoch);
        self.goal.clone().filter(|goal| self.is_after_loss && is_same_log(goal))
    }
}

impl Report {
    /// The report of a sync that has brought nothing.
    pub fn new(request: &Request, outcome: Outcome) -> Self {
        Self {
            name: request.name.clone(),
            outcome,
            cursor: request.cursor,
            goal: request.goal.clone(),
            answer: None,
            round_trip: None,
            was_far_ahead: false,
            is_linked: false,
        }
    }
}
