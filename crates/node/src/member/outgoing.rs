//! An event of our own that is in the outbox.

use roomstate_event::{Pdu, ServerName};

/// One of our events that lies under no statement of the witnesses yet.
#[derive(Clone)]
pub(super) struct Outgoing {
    pub pdu: Pdu,
    /// The residents that have said in this run that they have saved it.
    pub saved_by: Vec<ServerName>,
}

impl Outgoing {
    pub fn new(pdu: Pdu) -> Self {
        Self { pdu, saved_by: Vec::new() }
    }

    pub fn saved(pdu: Pdu, by: ServerName) -> Self {
        Self { saved_by: vec![by], ..Self::new(pdu) }
    }

    /// Each cites the one before it, so it is the deeper one.
    pub fn in_order(mut outbox: Vec<Self>) -> Vec<Self> {
        outbox.sort_by_key(|event| (event.pdu.depth(), event.pdu.origin_server_ts()));
        outbox
    }
}
