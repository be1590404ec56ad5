//! What makes an event invalid whichever way it arrives.

use std::borrow::Cow;

use super::Pdu;
use crate::json::MAX_INTEGER;
use crate::keys::KEY_ID_PREFIX;
use crate::{EventError, EventId, server_of};

/// The size limit of an event, as canonical JSON with its signatures.
pub const MAX_EVENT_BYTES: usize = 65_536;

/// The most `prev_events` that an event may have.
pub const MAX_PREV_EVENTS: usize = 20;

/// The most `auth_events` that an event may have, counting version 12's implied create event.
pub const MAX_AUTH_EVENTS: usize = 10;

/// The most that is looked at for one event. White space, escapes and `unsigned` do not count
/// towards an event's size, so its text may be much longer than [`MAX_EVENT_BYTES`].
pub const MAX_INPUT_BYTES: usize = 16 * MAX_EVENT_BYTES;

const MAX_IDENTIFIER_LEN: usize = 255;

/// No sender's server has a longer name. Each signature holds its server's name, so without this
/// bound a long name over many key IDs would cost their product in memory.
pub(super) const MAX_SIGNER_BYTES: usize = 4 * MAX_IDENTIFIER_LEN;

impl Pdu {
    /// Whether the sender, room ID, type or state key takes over 255 bytes.
    ///
    /// This is only ever so before room version 11, where Synapse keeps an event that is within 255
    /// *characters*, and rejects it.
    pub fn has_overlong_identifier(&self) -> bool {
        self.identifiers().iter().any(|(_, text)| text.len() > MAX_IDENTIFIER_LEN)
    }

    /// Checks all that is the same in every copy of the event.
    pub(super) fn check_fields(&self) -> Result<(), EventError> {
        for (field, text) in self.identifiers() {
            let too_long = text.len() > MAX_IDENTIFIER_LEN
                && (self.version.strict_byte_limits() || text.chars().count() > MAX_IDENTIFIER_LEN);
            require(!too_long, field, "take at most 255 bytes")?;
        }
        require(server_of(self.sender()).is_some(), "sender", "name a server")?;
        require(self.depth <= MAX_INTEGER as u64, "depth", "lie within 0 and 2^53 - 1")?;
        let in_range = (-MAX_INTEGER..=MAX_INTEGER).contains(&self.origin_server_ts);
        require(in_range, "origin_server_ts", "lie within ±(2^53 - 1)")?;
        require(self.prev_count <= MAX_PREV_EVENTS, "prev_events", "list at most 20 events")?;
        // Synapse's database cannot hold such an event, so most of the network never has it.
        let prev = self.prev_events();
        let repeats = (1..prev.len()).any(|index| prev[..index].contains(&prev[index]));
        require(!repeats, "prev_events", "list no event twice")?;

        let mut auth_count = self.auth_events().len();
        if self.has_derived_room_id() {
            require(self.is_create(), "state_key", "be empty in a version 12 create event")?;
        } else if self.version.room_id_is_create_id() {
            require(self.room_id().starts_with('!'), "room_id", "start with `!` in version 12")?;
            let create = EventId::from_room_id(self.room_id());
            let cites_create = create.is_some_and(|create| self.auth_events().contains(&create));
            require(!cites_create, "auth_events", "leave out the create event in version 12")?;
            auth_count += 1;
        }
        require(auth_count <= MAX_AUTH_EVENTS, "auth_events", "come to at most 10 events")?;

        // Nobody could sign for such an authoriser, so no copy of the event would be admitted.
        let can_sign = |server: Cow<str>| server.len() <= MAX_SIGNER_BYTES;
        let signable = self.authorising_server().is_none_or(|server| server.is_some_and(can_sign));
        require(signable, "join_authorised_via_users_server", "be a user ID")
    }

    /// Checks this copy's size. A signature that it still lacks counts as the shortest possible,
    /// so that leaving signatures out is no way round the limit.
    ///
    /// Every reader takes a copy that passes. Only [`sign`](Self::sign) and
    /// [`with_signature`](Self::with_signature) can make one that does not.
    pub fn check_size(&self) -> Result<(), EventError> {
        // Escapes make six bytes of one, and a signer's name may appear twice.
        if 12 * self.text.len() + 128 * self.signatures.len() < MAX_EVENT_BYTES - 4096 {
            return Ok(());
        }
        let mut signed = self.clone();
        for server in self.required_signers() {
            if !self.signatures().any(|signature| signature.server == server) {
                signed.set_signature(&server, &[KEY_ID_PREFIX], [0; 64]);
            }
        }
        match signed.to_json().len() {
            ..=MAX_EVENT_BYTES => Ok(()),
            size => Err(EventError::TooLarge(size)),
        }
    }

    fn identifiers(&self) -> [(&'static str, &str); 4] {
        [
            ("sender", self.sender()),
            ("room_id", self.room_id()),
            ("type", self.event_type()),
            ("state_key", self.state_key().unwrap_or_default()),
        ]
    }
}

#[inline]
pub(super) fn require(
    holds: bool,
    field: &'static str,
    must: &'static str,
) -> Result<(), EventError> {
    if holds { Ok(()) } else { Err(EventError::Malformed { field, must }) }
}
