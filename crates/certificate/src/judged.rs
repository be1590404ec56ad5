//! An event as a timeline has it.

use roomstate_event::Pdu;
use roomstate_event::codec::DecodeError;
use roomstate_trie::Hash;

use crate::wire::{Decoder, Encoder};
use crate::{Invalid, RoomRef};

const SHOWN: u8 = 1;
/// Formats 7 and earlier have the event's record in place of its verdict and state hash.
const WITHOUT_RECORD: u8 = 2;
const ACCEPTED: u8 = 4;

/// An event with its verdict, and whether users get it.
#[derive(Clone, Debug)]
pub struct JudgedEvent {
    /// The event, without unchecked signatures.
    pub pdu: Pdu,
    /// Whether the rules have accepted it.
    pub is_accepted: bool,
    /// The hash of the state before it.
    pub state_hash: Hash,
    /// Whether a user should see it: it is accepted, and evades no restriction.
    pub is_shown: bool,
    /// The signatures that it came with.
    pub signatures: UncheckedSignatures,
}

/// An event's signatures, as a resident has given them. Nothing proves them, so they are kept apart
/// from the event, and serve only to [pass it on](JudgedEvent::signed_copy).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UncheckedSignatures(Vec<(String, String, [u8; 64])>);

impl JudgedEvent {
    /// An event that is not shown, from any copy of it.
    pub fn new(copy: Pdu, state_hash: Hash, is_accepted: bool) -> Self {
        let signatures = UncheckedSignatures::of(&copy);
        let pdu = copy.retain_signatures(|_, _| false);
        Self { pdu, is_accepted, state_hash, is_shown: false, signatures }
    }

    /// The event with its signatures, for a server that checks them.
    pub fn signed_copy(&self) -> Pdu {
        self.signatures.added_to(&self.pdu)
    }

    /// The form in which a member stores it.
    pub fn to_bytes(&self) -> Vec<u8> {
        let flags = SHOWN * u8::from(self.is_shown) + ACCEPTED * u8::from(self.is_accepted);
        let mut out = Encoder::after(vec![WITHOUT_RECORD + flags]);
        out.event(&self.signed_copy());
        out.hash(&self.state_hash.0);
        out.out
    }

    /// Decodes what a member of any version has stored. It proves nothing.
    pub fn from_bytes(bytes: &[u8], room: &RoomRef) -> Result<Self, Invalid> {
        let mut input = Decoder::new(bytes);
        let (flags, pdu) = (input.input.byte()?, input.event(room)?);
        let (state_hash, is_accepted) = match flags & !SHOWN {
            0 => input.record().map(|it| (it.before.state, it.accepted))?,
            rest if rest & !ACCEPTED == WITHOUT_RECORD => (input.hash()?, rest & ACCEPTED != 0),
            _ => return Err(DecodeError("unknown flags").into()),
        };
        input.input.finish()?;
        Ok(Self { is_shown: flags & SHOWN != 0, ..Self::new(pdu, state_hash, is_accepted) })
    }
}

impl UncheckedSignatures {
    /// Those of a copy.
    pub fn of(copy: &Pdu) -> Self {
        Self(copy.signatures().map(|it| (it.server.into(), it.key_id.into(), *it.bytes)).collect())
    }

    /// Whether there are none, as for an event that an earlier version has stored.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The event with them, unless they make it too large to be read, as those of a padded redacted copy could.
    fn added_to(&self, pdu: &Pdu) -> Pdu {
        let sign = |copy: Pdu, (server, key_id, bytes): &(String, String, _)| {
            copy.with_signature(server, key_id, *bytes)
        };
        let copy = self.0.iter().fold(pdu.clone(), sign);
        if copy.check_size().is_ok() { copy } else { pdu.clone() }
    }
}

/// Whether an event is judged as a message. A redaction erases whether or not it has a state key.
pub fn is_message(pdu: &Pdu) -> bool {
    pdu.state_key().is_none() || pdu.redacts().is_some()
}

#[cfg(test)]
mod tests {
    use roomstate_event::{RoomVersion, SigningKey, Template};

    use super::*;
    use crate::{Record, Roots};

    #[test]
    fn an_event_is_read_back_as_this_format_or_an_earlier_one_has_stored_it() {
        let create = Template {
            room_id: "!room:a".into(),
            sender: "@me:a".into(),
            event_type: "m.room.create".into(),
            state_key: Some(String::new()),
            content: r#"{"room_version":"11"}"#.into(),
            ..Template::default()
        };
        let key = SigningKey::from_seed("a", "ed25519:1", [1; 32]);
        let (copy, state) = (create.build(RoomVersion::V11).unwrap().sign(&key), Hash([7; 32]));
        for (accepted, is_shown) in [(true, true), (true, false), (false, false)] {
            let before = Roots { state, closure: Hash::EMPTY, entries: 0 };
            let (key, height, depth, power_levels, skip, prev, auth) = Default::default();
            let id = copy.id();
            let mut earlier = Encoder::after(vec![is_shown.into()]);
            earlier.event(&copy);
            earlier.record(&Record {
                id,
                accepted,
                before,
                key,
                height,
                depth,
                power_levels,
                skip,
                prev,
                auth,
            });
            let event = JudgedEvent { is_shown, ..JudgedEvent::new(copy.clone(), state, accepted) };
            for bytes in [earlier.out, event.to_bytes()] {
                let read = JudgedEvent::from_bytes(&bytes, &RoomRef::of(&copy)).unwrap();
                assert_eq!(
                    (read.is_accepted, read.is_shown, read.state_hash),
                    (accepted, is_shown, state)
                );
                assert_eq!(read.signed_copy().to_json(), copy.to_json());
                assert_eq!(read.pdu.signatures().len(), 0);
            }
        }
    }
}
