//! A room at one point of the stream.

use std::collections::BTreeSet;

use roomstate_event::EventId;
use roomstate_node::JobError;
use roomstate_room::Membership;
use serde::{Deserialize, Serialize};

use crate::extent::Extent;
use crate::host::Status;
use crate::view::{Step, View};
use crate::visibility::Stay;

/// A room at one point of the stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Mark {
    /// Its point in the stream.
    pub serial: u64,
    /// How many marks the room has had before.
    pub number: u64,
    pub extent: Extent,
    pub status: Status,
    /// Whether a token may have passed this mark although its holder was not given the events before it.
    pub is_skipped: bool,
}

/// The entry of one of this server's users.
pub(crate) struct OwnEntry {
    pub membership: Membership,
    pub event_id: EventId,
    /// Whether the user has sent it, or one that it replaces.
    pub has_acted: bool,
    pub has_been_joined: bool,
}

/// The entries of this server's users that may have changed between two extents.
pub(crate) type OwnEntries = Vec<(String, Option<OwnEntry>)>;

/// The extent of a room as it is now. See [`View::measure`]. The entries of the users `sought` come in any case.
pub(crate) async fn measure(
    view: &mut dyn View,
    heads: Vec<EventId>,
    earlier: Option<Extent>,
    [known, sought]: [BTreeSet<String>; 2],
) -> Result<(Extent, OwnEntries), JobError> {
    let (extent, users) = view.measure(&heads, earlier.as_ref(), known).await?;
    let users = Vec::from_iter(&users | &sought);
    let lines = view.memberships(&extent, &users).await?;
    Ok((extent, users.into_iter().zip(lines.iter().map(|it| OwnEntry::of(it))).collect()))
}

impl OwnEntry {
    fn of(line: &[Step]) -> Option<Self> {
        let &Step { id, membership, .. } = line.first()?;
        let has_been_joined = !matches!(Stay::of(line), Stay::Never);
        Some(Self {
            membership,
            event_id: id,
            has_acted: line.iter().any(|it| it.is_own),
            has_been_joined,
        })
    }
}
