//! What a member keeps from servers that may have no right to it.
//!
//! A member holds too little of the state to tell whether a server is in the room. So it goes by the
//! restrictions that pass in its feed, and leaves the decision to others when it is in doubt.

use roomstate_certificate::JudgedEvent;
use roomstate_event::{Pdu, json};
use serde::{Deserialize, Serialize};

/// What the restrictions so far mean for a member.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Discretion {
    /// Whether every join rule since our join has been `public`.
    is_public: bool,
}

impl Discretion {
    pub fn new(join_rules: Option<&Pdu>) -> Self {
        Self { is_public: join_rules.is_some_and(is_public) }
    }

    /// Whether anybody may be told who the room's residents are.
    pub fn is_public(&self) -> bool {
        self.is_public
    }

    /// Takes in an event that is new to the timeline.
    pub fn note(&mut self, event: &JudgedEvent) {
        let pdu = &event.pdu;
        if !event.is_accepted {
            return;
        }
        if (pdu.event_type(), pdu.state_key()) == ("m.room.join_rules", Some("")) {
            self.is_public &= is_public(pdu);
        }
    }
}

fn is_public(join_rules: &Pdu) -> bool {
    json::get(join_rules.content(), "join_rule") == Some(r#""public""#)
}
