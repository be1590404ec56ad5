//! Which events a room takes in, and from whom. `docs/protocol/admission.md` gives the reasons.
//!
//! Admission decides only what is stored. It never changes the verdict or the state at an event.
//! An event that is refused is taken later if a stored event cites it, so whatever one honest
//! server has built on, every other can admit.

use std::net::IpAddr;

use roomstate_event::{Pdu, ServerName, json, server_of};
use serde::{Deserialize, Serialize};

/// Who delivered an event, and how.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    /// The local API, or this server itself.
    Operator,
    /// A server that sent it unasked, and will be told that it is saved.
    Pushed(Sender),
    /// A neighbour in the room's gossip mesh, which is told nothing.
    Gossiped(Sender),
    /// A server that we asked for it.
    Fetched(Sender),
}

/// Another server, as the one who answers for the cost of a request or a delivery.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "StoredSender")]
pub struct Sender {
    /// The server's name. Anybody can make up new ones.
    pub name: ServerName,
    /// The address that its request came from, if there was a request and the address is known.
    pub address: Option<IpAddr>,
}

/// Version 0.1 stored a sender as its name alone.
#[derive(Deserialize)]
#[serde(untagged)]
enum StoredSender {
    Name(ServerName),
    Whole { name: ServerName, address: Option<IpAddr> },
}

impl From<StoredSender> for Sender {
    fn from(stored: StoredSender) -> Self {
        match stored {
            StoredSender::Name(name) => name.into(),
            StoredSender::Whole { name, address } => Self { name, address },
        }
    }
}

impl Source {
    /// The server that delivered the event, unless it was the operator.
    pub fn sender(&self) -> Option<&Sender> {
        match self {
            Self::Operator => None,
            Self::Pushed(sender) | Self::Gossiped(sender) | Self::Fetched(sender) => Some(sender),
        }
    }
}

impl<Name: Into<ServerName>> From<Name> for Sender {
    fn from(name: Name) -> Self {
        Self { name: name.into(), address: None }
    }
}

/// What a deliverer is to a room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The operator, or one of its replicas.
    Trusted,
    /// A server that we fetch from while the room is catching up, and that our join or the room names.
    HistorySource,
    /// A server with a joined user, or a contact of our own join that has never had one.
    InRoom,
    /// A contact that has taken our own join, which waits for its ancestors. It may deliver those,
    /// although our old view of the room does not show it as a member.
    TookOurJoin,
    /// A stranger whose own join passes now, and waits for its ancestors. It may deliver those once
    /// a trial has shown that the join is accepted.
    Entering,
    /// Any other server, a banned one included.
    Stranger,
}

impl Role {
    /// Whether the deliverer is held to a budget. A room that is catching up serves nobody, and
    /// has to take its history as it is.
    pub fn is_metered(self) -> bool {
        !matches!(self, Self::Trusted | Self::HistorySource)
    }

    /// Whether the deliverer is not known to be in the room.
    pub fn is_outsider(self) -> bool {
        self == Self::TookOurJoin || self.is_stranger()
    }

    /// Whether the deliverer is known to be outside the room, and nobody has vouched for it.
    pub fn is_stranger(self) -> bool {
        matches!(self, Self::Entering | Self::Stranger)
    }
}

/// The membership events that a server outside a room may send to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnMembership {
    /// One of its users joins.
    Join,
    /// One of its users is invited.
    Invite,
    /// One of its users knocks.
    Knock,
    /// One of its users rejects an invite or withdraws a knock.
    Leave,
}

impl OwnMembership {
    /// Whether it gets its server in, or lets it join. Only such an event may bring ancestors, since
    /// those may hold a backdated join that the resolution upholds.
    pub fn is_way_in(self) -> bool {
        matches!(self, Self::Join | Self::Invite)
    }

    /// What kind of membership event of `server`'s own this is, if any.
    pub fn of(event: &Pdu, server: &str) -> Option<Self> {
        let user = event.state_key().filter(|_| event.event_type() == "m.room.member")?;
        let membership = json::get(event.content(), "membership").and_then(json::string)?;
        match &*membership {
            _ if server_of(user) != Some(server) => None,
            "invite" => Some(Self::Invite),
            _ if user != event.sender() => None,
            "join" => Some(Self::Join),
            "knock" => Some(Self::Knock),
            "leave" => Some(Self::Leave),
            _ => None,
        }
    }
}

/// What a room can tell about an event without resolving any state.
#[derive(Clone, Copy, Debug, Default)]
pub struct Candidate {
    /// The room has the event already, or has another that waits for it and may take it from here.
    pub is_known: bool,
    /// Its `auth_events` are at hand, and it fails against them.
    pub fails_auth_events: bool,
    /// One of its `prev_events` or `auth_events` has not resolved here.
    pub lacks_ancestors: bool,
    /// It is a membership event of the deliverer's own.
    pub membership: Option<OwnMembership>,
}

/// Why a room does not take an event from this deliverer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The event is rejected whatever the state, and nothing cites it.
    #[error("the event fails against its own auth_events")]
    FailsAuthEvents,
    /// A stranger sent something other than its own membership.
    #[error("your server is not in this room")]
    NotInRoom,
    /// A stranger sent its own membership, which the room's present state forbids.
    #[error("the room's present state does not allow this membership event")]
    NotAllowedNow,
    /// A stranger's knock or leave cites events that it may not deliver.
    #[error("the event's ancestors are not all here yet")]
    AncestorsMissing,
    /// The room cannot tell yet whether the deliverer is in it.
    #[error("this server is catching up with the room")]
    CatchingUp,
}

impl Refusal {
    /// Whether the sender should try again.
    pub fn is_temporary(self) -> bool {
        matches!(self, Self::AncestorsMissing | Self::CatchingUp)
    }
}

/// Decides whether a room takes an event. `passes_now` checks it against the room's present state,
/// and is called only for a stranger's own membership.
pub fn decide<E>(
    role: Role,
    event: Candidate,
    passes_now: impl FnOnce() -> Result<bool, E>,
) -> Result<Result<(), Refusal>, E> {
    use OwnMembership::{Knock, Leave};
    Ok(match (role, event.membership) {
        (Role::Trusted, _) => Ok(()),
        _ if event.is_known => Ok(()),
        _ if event.fails_auth_events => Err(Refusal::FailsAuthEvents),
        (Role::HistorySource | Role::InRoom, _) => Ok(()),
        (Role::TookOurJoin | Role::Entering | Role::Stranger, None) => Err(Refusal::NotInRoom),
        (_, Some(_)) if !passes_now()? => Err(Refusal::NotAllowedNow),
        (_, Some(Knock | Leave)) if event.lacks_ancestors => Err(Refusal::AncestorsMissing),
        (_, Some(_)) => Ok(()),
    })
}

/// Whether an event that has to wait for its ancestors is acknowledged to its deliverer. One that
/// is not may expire.
pub fn acknowledges_waiting(source: &Source, role: Role) -> bool {
    role == Role::Trusted
        || matches!(source, Source::Pushed(_)) && role != Role::TookOurJoin && !role.is_stranger()
}

#[cfg(test)]
mod tests {
    use roomstate_event::{RoomVersion, Template};

    use super::OwnMembership::*;
    use super::Refusal::*;
    use super::Role::*;
    use super::*;

    #[test]
    fn each_role_may_deliver_only_its_share() {
        let message = Candidate::default();
        let invalid = Candidate { fails_auth_events: true, ..message };
        let cited = Candidate { is_known: true, ..invalid };
        let orphan = Candidate { lacks_ancestors: true, ..message };
        let own = |kind, event| Candidate { membership: Some(kind), ..event };
        // The third column is the present state's answer, or `None` where it must not be asked.
        let table = [
            (Trusted, invalid, None, Ok(())),
            (HistorySource, message, None, Ok(())),
            (HistorySource, invalid, None, Err(FailsAuthEvents)),
            (InRoom, message, None, Ok(())),
            (InRoom, orphan, None, Ok(())),
            (InRoom, invalid, None, Err(FailsAuthEvents)),
            (InRoom, cited, None, Ok(())),
            (InRoom, own(Join, message), None, Ok(())),
            (Entering, message, None, Err(NotInRoom)),
            (Entering, cited, None, Ok(())),
            (Stranger, message, None, Err(NotInRoom)),
            (Stranger, orphan, None, Err(NotInRoom)),
            (Stranger, cited, None, Ok(())),
            (Stranger, own(Join, invalid), None, Err(FailsAuthEvents)),
            (Stranger, own(Join, message), Some(true), Ok(())),
            (Stranger, own(Join, message), Some(false), Err(NotAllowedNow)),
            (Stranger, own(Join, orphan), Some(true), Ok(())),
            (Stranger, own(Join, orphan), Some(false), Err(NotAllowedNow)),
            (Stranger, own(Invite, orphan), Some(true), Ok(())),
            (Stranger, own(Knock, message), Some(true), Ok(())),
            (Stranger, own(Knock, orphan), Some(true), Err(AncestorsMissing)),
            (Stranger, own(Leave, orphan), Some(true), Err(AncestorsMissing)),
        ];
        for (role, event, passes, expected) in table {
            let decision = decide(role, event, || passes.ok_or("the present state was asked"));
            assert_eq!(decision, Ok(expected), "{role:?} {event:?}");
        }
    }

    #[test]
    fn a_membership_is_a_server_s_own_only_if_its_user_asks_for_it_or_is_invited() {
        let table = [
            ("@a:own", "@a:own", "join", Some(Join)),
            ("@a:own", "@a:own", "knock", Some(Knock)),
            ("@a:own", "@a:own", "leave", Some(Leave)),
            ("@b:other", "@a:own", "invite", Some(Invite)),
            ("@a:own", "@b:other", "invite", None),
            ("@b:other", "@b:other", "join", None),
            ("@b:own", "@a:own", "leave", None),
            ("@a:own", "@a:own", "ban", None),
        ];
        for (sender, user, membership, expected) in table {
            let template = Template {
                room_id: "!room:own".into(),
                sender: sender.into(),
                event_type: "m.room.member".into(),
                state_key: Some(user.into()),
                content: format!(r#"{{"membership":"{membership}"}}"#),
                ..Template::default()
            };
            let event = template.build(RoomVersion::V11).unwrap();
            assert_eq!(OwnMembership::of(&event, "own"), expected, "{sender} {user} {membership}");
        }
    }

    #[test]
    fn only_a_push_from_inside_the_room_is_acknowledged_while_it_waits() {
        let sender = || Sender::from("remote");
        assert!(acknowledges_waiting(&Source::Pushed(sender()), InRoom));
        assert!(acknowledges_waiting(&Source::Fetched(sender()), Trusted));
        assert!(!acknowledges_waiting(&Source::Pushed(sender()), Stranger));
        assert!(!acknowledges_waiting(&Source::Gossiped(sender()), InRoom));
        assert!(!acknowledges_waiting(&Source::Fetched(sender()), InRoom));
    }
}
