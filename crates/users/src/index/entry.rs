//! One user's place in one room.

use roomstate_event::EventId;
use roomstate_node::invite::Invite;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::mark::OwnEntry;

/// A user's standing in a room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Membership {
    /// In the room.
    Join,
    /// Asked in.
    Invite,
    /// Asking to be let in.
    Knock,
    /// Gone, or no longer invited.
    Leave,
    /// Kept out.
    Ban,
}

/// One user's place in one room, and when in the stream that has changed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// The user's entry in the room's state, if the room is held.
    pub held: Option<(Membership, EventId)>,
    /// An open invite from another server.
    pub invite: Option<Invite>,
    /// An invite or a join in the room's state that has ended elsewhere.
    pub declined: Option<EventId>,
    /// When the membership last changed.
    pub changed: u64,
    /// When the last stay began, and how many there have been.
    pub joined: u64,
    pub stays: u32,
    /// When the last stay ended, if it has.
    pub left: Option<u64>,
    /// When the stay before that ended.
    #[serde(default)]
    pub left_before: Option<u64>,
    /// When the user last stopped being invited.
    #[serde(default)]
    pub invite_ended: Option<u64>,
    /// Whether the user has ever sent a membership. It outlasts the room.
    pub has_acted: bool,
}

impl Entry {
    pub fn membership(&self) -> Membership {
        self.shown().0
    }

    /// The membership, and the event that a user who is not joined is told of.
    pub fn shown(&self) -> (Membership, Option<EventId>) {
        match (self.held, &self.invite) {
            (Some((Membership::Join, id)), _) if self.declined != Some(id) => {
                (Membership::Join, None)
            }
            (_, Some(invite)) => (Membership::Invite, Some(invite.event_id)),
            (Some((membership, id)), None) if self.declined != Some(id) => (membership, Some(id)),
            _ => (Membership::Leave, None),
        }
    }

    /// Whether the room's state has a join of the user's that has ended elsewhere.
    pub fn has_unseen_removal(&self) -> bool {
        self.declined.is_some_and(|id| self.held == Some((Membership::Join, id)))
    }

    /// Whether it says nothing of a membership, as after damage to the index.
    pub fn is_blank(&self) -> bool {
        self.changed == 0
    }

    pub fn has_been_joined(&self) -> bool {
        self.stays > 0
    }

    /// Whether the user's last stay had begun at this point of the stream, and had not ended.
    pub fn was_joined_at(&self, serial: u64) -> bool {
        self.has_been_joined() && self.joined <= serial && self.left.is_none_or(|it| serial < it)
    }

    /// Whether only an invite that has ended is left of it.
    pub fn is_ended_invite(&self) -> bool {
        self.held.is_none() && self.invite.is_none() && !self.has_acted
    }

    /// Takes in the room's state at this point of the stream.
    pub fn set_held(&mut self, own: Option<OwnEntry>, serial: u64) {
        let held = own.as_ref().map(|it| (it.membership.into(), it.event_id));
        self.has_acted |= own.as_ref().is_some_and(|it| it.has_acted);
        // A whole stay may lie between two marks.
        let has_missed_stay = own.is_some_and(|it| it.has_been_joined) && !self.has_been_joined();
        self.change(serial, |entry| {
            if held != entry.held && held.is_some_and(|it| it.0 != Membership::Invite) {
                entry.invite = None;
            }
            entry.held = held;
        });
        if has_missed_stay && !self.has_been_joined() {
            (self.joined, self.stays, self.left) = (serial, 1, Some(serial));
        }
    }

    /// Makes a change, and dates what it does to the membership.
    pub fn change(&mut self, serial: u64, change: impl FnOnce(&mut Self)) {
        let before = self.shown();
        change(self);
        if self.shown() == before {
            return;
        }
        self.changed = serial;
        if before.0 == Membership::Invite {
            self.invite_ended = Some(serial);
        }
        if self.membership() == Membership::Join {
            self.left_before = self.left;
            (self.joined, self.stays, self.left) = (serial, self.stays.saturating_add(1), None);
        } else if before.0 == Membership::Join {
            self.left = Some(serial);
        }
    }
}

impl From<roomstate_room::Membership> for Membership {
    fn from(membership: roomstate_room::Membership) -> Self {
        use roomstate_room::Membership::*;
        match membership {
            Join => Self::Join,
            Invite => Self::Invite,
            Knock => Self::Knock,
            Leave => Self::Leave,
            Ban => Self::Ban,
        }
    }
}
