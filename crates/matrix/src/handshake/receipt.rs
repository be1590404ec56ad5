//! The answer to `send_join`, `send_knock` or `send_leave`. It can hold a room's whole state, of which little is kept.

use std::collections::BTreeSet;

use roomstate_event::json::{self, Raw};
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::{ClientError, HostPort, Request};
use roomstate_protocol::Timers;
use roomstate_protocol::join::first_entries;
use roomstate_protocol::join::plain::MAX_HOLDERS;

use crate::{MEMBER, listing, membership_of};

/// Synapse reads as much. A server may list all members, although it was asked not to.
const MAX_BYTES: usize = 500 << 20;
/// A state with more entries beside its members cannot be held against the witnesses' hash.
const MAX_ENTRIES: usize = 1 << 18;
/// An honest answer has far fewer of those events that are kept whole.
const MAX_KEPT: usize = 64;

/// What the resident answers to the signed event. Nothing in it has been checked.
#[derive(Default)]
pub(crate) struct Receipt {
    pub event: Option<Raw>,
    /// The state without its members.
    pub entries: Vec<(String, String, EventId)>,
    /// The create event, the power levels and the join rules.
    pub settings: Vec<Pdu>,
    /// The servers in the room.
    pub present: BTreeSet<ServerName>,
    /// The servers that have sent one of the `entries`.
    pub senders: BTreeSet<ServerName>,
    /// What the answer to a knock says about the room.
    pub knock_room_state: Vec<Raw>,
}

impl Receipt {
    /// Sends the request that hands `event` over.
    pub async fn of(request: Request, event: &Pdu) -> Result<Self, ClientError> {
        let mut receipt = Self::default();
        let take = |field: &str, json: &str| match field {
            "event" => receipt.event = json.parse().ok(),
            "state" => receipt.take_entry(json, event),
            "servers_in_room" => {
                json::from_str::<String>(json).iter().for_each(|it| note(&mut receipt.present, it))
            }
            "knock_room_state" if receipt.knock_room_state.len() < MAX_KEPT => {
                receipt.knock_room_state.extend(json.parse())
            }
            _ => {}
        };
        listing::read(request, (MAX_BYTES, Timers::DEFAULT.matrix.matrix_send_join), take).await?;
        Ok(receipt)
    }

    fn take_entry(&mut self, json: &str, ours: &Pdu) {
        let Ok(event) = Pdu::parse(json.as_bytes(), ours.version()) else { return };
        let Some(key) = event.state_key().map(|key| (event.event_type(), key)) else { return };
        if key.0 == MEMBER {
            if membership_of(&event).as_deref() == Some("join") {
                note(&mut self.present, event.origin());
            }
            return;
        }
        note(&mut self.senders, event.origin());
        if self.entries.len() < MAX_ENTRIES {
            self.entries.push((key.0.into(), key.1.into(), event.id()));
        }
        if first_entries(ours.sender()).contains(&key) && self.settings.len() < MAX_KEPT {
            self.settings.push(event);
        }
    }
}

fn note(servers: &mut BTreeSet<ServerName>, name: &str) {
    if servers.len() < MAX_HOLDERS && HostPort::parse(name).is_some() {
        servers.insert(name.into());
    }
}
