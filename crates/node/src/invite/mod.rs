//! An invite from another server, and what its user is shown of the room.
//!
//! `roomstate-matrix` receives and keeps invites, and `roomstate-users` lists them. What they share is here, so that
//! neither waits for the other to be compiled.

mod preview;

use std::net::IpAddr;
use std::time::Duration;

use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, RoomId, RoomVersion, ServerName, server_of};
use roomstate_federation::{HostPort, now_ms};
use roomstate_protocol::Timers;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::preview::{PREVIEW, Stripped, preview, preview_for, preview_on_member, stripped};
use crate::MEMBER;

/// An invite of one of this server's users that has not been answered.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Invite {
    /// The room.
    #[schema(value_type = String)]
    pub room_id: RoomId,
    /// Its version.
    #[schema(value_type = String)]
    pub room_version: RoomVersion,
    /// Who is invited.
    pub user_id: String,
    /// Who invites. That user's server is the one to join or decline through.
    pub sender: String,
    /// The invite's event.
    #[schema(value_type = String)]
    pub event_id: EventId,
    /// When it came, by this server's clock.
    pub received_ts: i64,
    /// In a list, when it was last known to stand: now, if the inviter's server or a view of the room that
    /// is caught up has just said so, and otherwise when it came. It may have ended since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirmed_ts: Option<i64>,
    /// What the sender's server says about the room. None of it is verified.
    pub room_state: Vec<Stripped>,
    /// The invite's content, unless it is over 4 KiB, or this server has it in the room, where it can be redacted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub content: Option<Raw>,
    /// The IP address that it came from, if that is known. An IPv6 address stands for its /64.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub address: Option<IpAddr>,
    /// Whether its sender's server or our witnesses have said that it has ended, when they last answered.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[schema(ignore)]
    pub is_disowned: bool,
    /// Whether our own view of the room has it, and so gives its description. A member keeps the last one, for after its leave.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[schema(ignore)]
    pub is_in_room: bool,
    /// Whether its sender's server delivers it again by itself, for as long as it has not had our answer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[schema(ignore)]
    pub is_retried: bool,
}

/// The room, the user and the inviting server. Any server can claim to invite to any room, so
/// one's invite must not replace another's.
pub type Key = [String; 3];

impl Invite {
    /// What its user is told about the room, ending with the invite.
    pub fn preview(&self) -> Vec<Stripped> {
        let mut events = self.room_state.clone();
        events.retain(|it| it.event_type != MEMBER || it.state_key != self.user_id);
        let bare = Stripped::invite(&self.sender, &self.user_id);
        let content = self.content.clone();
        events.extend(bare.map(|it| Stripped { content: content.unwrap_or(it.content), ..it }));
        events
    }

    /// The server that it names as the room's creator. Nothing vouches for that.
    pub fn creator(&self) -> Option<ServerName> {
        let create = self.room_state.iter().find(|it| it.event_type == "m.room.create")?;
        server_of(&create.sender).filter(|it| HostPort::parse(it).is_some()).map(Into::into)
    }

    /// Keeps only the create event, or else what is `given`.
    pub fn leave_to_room(&mut self, given: Option<Vec<Stripped>>) {
        match given {
            Some(given) => self.room_state = given,
            None => self.room_state.retain(|it| it.event_type == "m.room.create"),
        }
        (self.is_in_room, self.is_disowned, self.content) = (true, false, None);
    }

    /// Whether its sender may have yet to put it into the room. It is shown as soon as we have signed it.
    pub fn is_young(&self) -> bool {
        Duration::from_millis(now_ms().abs_diff(self.received_ts))
            < Timers::DEFAULT.matrix.matrix_invite
    }

    /// Tells it from another invite, and from itself when it is delivered again.
    pub fn delivery(&self) -> (EventId, i64) {
        (self.event_id, self.received_ts)
    }

    /// Whether two copies differ in nothing.
    pub fn is_like(&self, other: &Self) -> bool {
        serde_json::to_vec(self).ok() == serde_json::to_vec(other).ok()
    }

    /// What it is kept under.
    pub fn key(&self) -> Key {
        [self.room_id.as_str(), &self.user_id, server_of(&self.sender).unwrap_or_default()]
            .map(Into::into)
    }

    /// Whether a membership cites this invite, or says that it was made after this had come.
    pub fn is_before(&self, event: &Pdu) -> bool {
        self.received_ts <= event.origin_server_ts() || event.auth_events().contains(&self.event_id)
    }
}
