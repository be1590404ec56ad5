//! A room at one point of the stream.

use roomstate_event::{EventId, is_user_of};
use roomstate_matrix::MEMBER;
use roomstate_node::timeline::fingerprint;
use roomstate_node::{JobError, LiveRoom};
use roomstate_room::{Membership, Position, StateId};
use serde::{Deserialize, Serialize};

use crate::host::Status;
use crate::token::PageToken;
use crate::visibility::{Stay, is_narrowed_among, line_of, membership_event};

/// Beyond this many changed entries, looking at the whole state costs no more.
pub(crate) const MAX_CHANGED_ENTRIES: usize = 10_000;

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

/// How much a room had, and its state then.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    /// The length of the log.
    pub end: usize,
    /// The log's fingerprint there.
    pub print: u32,
    /// How many events had got their content late.
    pub made_whole: usize,
    /// The positions of the heads that give the state.
    pub heads: Vec<usize>,
    pub joined: u64,
    pub invited: u64,
    /// Whether the history visibility has ever been narrower than `shared`.
    pub is_narrowed: bool,
}

/// The entry of one of this server's users.
pub(crate) struct OwnEntry {
    pub membership: Membership,
    pub event_id: EventId,
    /// Whether the user has sent it, or one that it replaces.
    pub has_acted: bool,
    pub has_been_joined: bool,
}

/// The entries of this server's users that have changed between two extents.
pub(crate) struct OwnEntries {
    pub changed: Vec<(String, Option<OwnEntry>)>,
    /// Whether these are all that there are, since the earlier extent is unknown.
    pub are_all: bool,
}

impl Extent {
    /// The extent of a room whose state `heads` give.
    pub fn measure(
        room: &mut LiveRoom,
        heads: &[EventId],
        earlier: Option<&Self>,
    ) -> Result<(Self, OwnEntries), JobError> {
        let (state, earlier) = (room.state_after(heads)?, earlier.filter(|it| it.fits(room)));
        let heads = heads.iter().filter_map(|id| room.position(id)).map(Position::index);
        let (heads, start) = (Vec::from_iter(heads), earlier.map_or(0, |it| it.end));
        // The room may have grown since the heads were found.
        let end = heads.iter().map(|head| head + 1).fold(start, usize::max);
        let new = Position::new(start).until(Position::new(end));
        let mut extent = Self {
            is_narrowed: earlier.is_some_and(|it| it.is_narrowed) || is_narrowed_among(room, new)?,
            print: fingerprint(room, Position::new(end)),
            made_whole: room.made_whole(0).len(),
            joined: 0,
            invited: 0,
            heads,
            end,
        };
        let own_name = room.context.settings.name.clone();
        let changed = earlier.map(|it| extent.count_since(room, it, state)).transpose()?.flatten();
        let are_all = changed.is_none();
        let mut users = changed.unwrap_or_else(|| {
            for id in room.state_ids(state) {
                extent.count(room, room.position(&id), 1);
            }
            let own = room.memberships_of(state, &own_name).into_iter();
            own.filter_map(|it| Some(room.key_at(it)?.1.into())).collect()
        });
        users.retain(|user| is_user_of(&own_name, user));
        let changed = users.into_iter().map(|user| {
            let entry = OwnEntry::of(room, state, &user);
            (user, entry)
        });
        Ok((extent, OwnEntries { changed: changed.collect(), are_all }))
    }

    /// Counts the members from an earlier count. Returns those who have changed, unless they are too many.
    fn count_since(
        &mut self,
        room: &mut LiveRoom,
        earlier: &Self,
        state: StateId,
    ) -> Result<Option<Vec<String>>, JobError> {
        let before = earlier.state(room)?;
        let Some(keys) = room.differing_keys([before, state], MAX_CHANGED_ENTRIES) else {
            return Ok(None);
        };
        (self.joined, self.invited) = (earlier.joined, earlier.invited);
        let users = Vec::from_iter(keys.into_iter().filter(|it| it.0 == MEMBER).map(|it| it.1));
        for user in &users {
            for (state, step) in [(state, 1), (before, -1)] {
                let entry = membership_event(room, state, user);
                self.count(room, entry, step);
            }
        }
        Ok(Some(users))
    }

    fn count(&mut self, room: &LiveRoom, entry: Option<Position>, step: i64) {
        let count = match entry.and_then(|it| room.membership_at(it)) {
            Some(Membership::Join) => &mut self.joined,
            Some(Membership::Invite) => &mut self.invited,
            _ => return,
        };
        *count = count.saturating_add_signed(step);
    }

    /// Whether the room's log still begins with the one that was measured. A repair or a refill ends that.
    pub fn fits(&self, room: &LiveRoom) -> bool {
        has_log(room, self.end, self.print) && self.made_whole <= room.made_whole(0).len()
    }

    pub fn require_fit(&self, room: &LiveRoom) -> Result<(), JobError> {
        let refusal = || JobError::unavailable("the room was repaired meanwhile");
        self.fits(room).then_some(()).ok_or_else(refusal)
    }

    pub fn head_ids(&self, room: &LiveRoom) -> Vec<EventId> {
        self.heads.iter().map(|&head| room.id_at(Position::new(head))).collect()
    }

    pub fn state(&self, room: &mut LiveRoom) -> Result<StateId, JobError> {
        let heads = self.head_ids(room);
        Ok(room.state_after(&heads)?)
    }

    /// The token of the place before a position.
    pub fn token(&self, position: Position) -> PageToken {
        PageToken::Log { position: position.index(), end: self.end, print: self.print }
    }

    /// What a user may read: all of this extent, or the part up to the end of that user's last stay.
    pub fn seen_by(&self, room: &mut LiveRoom, user: &str) -> Result<Option<Self>, JobError> {
        let state = self.state(room)?;
        Ok(match Stay::of(room, state, user) {
            Stay::Lasts => Some(self.clone()),
            Stay::EndedBy(event) => Some(Self {
                end: event.index() + 1,
                print: fingerprint(room, event + 1),
                heads: vec![event.index()],
                joined: 0,
                invited: 0,
                ..*self
            }),
            Stay::Never => None,
        })
    }
}

/// Whether the room's log has this fingerprint at this length.
pub(crate) fn has_log(room: &LiveRoom, end: usize, print: u32) -> bool {
    end <= room.len() && fingerprint(room, Position::new(end)) == print
}

impl OwnEntry {
    fn of(room: &mut LiveRoom, state: StateId, user: &str) -> Option<Self> {
        let entry = membership_event(room, state, user)?;
        let has_been_joined = !matches!(Stay::of(room, state, user), Stay::Never);
        Some(Self {
            membership: room.membership_at(entry)?,
            event_id: room.id_at(entry),
            has_acted: line_of(room, entry).any(|it| room.sender_at(it) == user),
            has_been_joined,
        })
    }
}
