//! An event as a timeline has it.

use roomstate_event::Pdu;
use roomstate_event::codec::DecodeError;
use roomstate_trie::Hash;

use crate::frame::{SealedEvent, UncheckedSignatures};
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

impl From<SealedEvent> for JudgedEvent {
    fn from(SealedEvent { pdu, record, is_shown, signatures }: SealedEvent) -> Self {
        let (is_accepted, state_hash) = (record.accepted, record.before.state);
        Self { pdu, is_accepted, state_hash, is_shown, signatures }
    }
}
