//! What a member keeps from servers that may have no right to it.
//!
//! A member holds too little of the state to tell whether a server is in the room. So it goes by the
//! restrictions that pass in its feed, and leaves the decision to others when it is in doubt.

use roomstate_certificate::frame::SealedEvent;
use roomstate_event::{Pdu, ServerName, json, server_of};
use roomstate_federation::now_ms;
use roomstate_room::SERVER_ACL;
use serde::{Deserialize, Serialize};

use crate::rooms::membership_of;

/// What the restrictions so far mean for a member.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Discretion {
    /// When an event came that may have removed a resident that we know. In a quiet room, such a
    /// resident can go on feeding us. So our events go to the witnesses alone, until a feed has
    /// brought one of them back, which only a server that may read the room can do.
    doubted_since_ms: Option<i64>,
    /// Whether every join rule since our join has been `public`.
    is_public: bool,
}

impl Discretion {
    pub fn new(join_rules: Option<&Pdu>) -> Self {
        Self { doubted_since_ms: None, is_public: join_rules.is_some_and(is_public) }
    }

    /// Whether the feeder may be given our users' events.
    pub fn trusts_feeders(&self) -> bool {
        self.doubted_since_ms.is_none()
    }

    /// Whether anybody may be told who the room's residents are.
    pub fn is_public(&self) -> bool {
        self.is_public
    }

    /// Takes in an event that is new to the timeline.
    pub fn note(&mut self, event: &SealedEvent, own_name: &str, residents: &[ServerName]) {
        let pdu = &event.pdu;
        if !event.record.accepted {
            return;
        }
        let is_later = |since_ms: &mut i64| pdu.origin_server_ts() > *since_ms;
        self.doubted_since_ms.take_if(|since| pdu.origin() == own_name && is_later(since));
        if may_remove_one_of(pdu, residents) {
            self.doubted_since_ms = Some(now_ms());
        }
        if (pdu.event_type(), pdu.state_key()) == ("m.room.join_rules", Some("")) {
            self.is_public &= is_public(pdu);
        }
    }
}

fn may_remove_one_of(event: &Pdu, servers: &[ServerName]) -> bool {
    let Some(state_key) = event.state_key() else { return false };
    match event.event_type() {
        SERVER_ACL => true,
        "m.room.member" => {
            matches!(membership_of(event).as_deref(), Some("ban" | "leave"))
                && servers.iter().any(|name| server_of(state_key) == Some(name))
        }
        _ => false,
    }
}

fn is_public(join_rules: &Pdu) -> bool {
    json::get(join_rules.content(), "join_rule") == Some(r#""public""#)
}
