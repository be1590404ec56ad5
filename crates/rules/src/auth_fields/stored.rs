//! Auth fields as bytes, so that a restart need not read each event again.

use roomstate_event::codec::{DecodeError, Reader, Write};

use super::{AuthFields, Facts, JoinRule, Kind, MemberChange, Membership, Repr, TargetServer};
use crate::{Key, Names};

const UNKNOWN: DecodeError = DecodeError("an event's auth fields are malformed");

// The kind takes one byte. A membership has its own number, its target's server in the next two
// bits, and whether it follows the create event in the bit after those.
const OTHER: u8 = 0x40;
const REDACTION: u8 = 0x41;
const JOIN_RULES: u8 = 0x80;

const MEMBERSHIPS: [Membership; 5] =
    [Membership::Join, Membership::Invite, Membership::Knock, Membership::Leave, Membership::Ban];
const TARGET_SERVERS: [TargetServer; 3] =
    [TargetServer::Same, TargetServer::Other, TargetServer::Missing];
const RULES: [JoinRule; 3] = [JoinRule::Public, JoinRule::Invite, JoinRule::Knock];

impl AuthFields {
    /// Writes the fields, and says whether it could. Those of rare events, such as power levels,
    /// must be read from the event again.
    #[must_use]
    pub fn write(&self, out: &mut Vec<u8>) -> bool {
        let Repr::Plain(Facts { key, sender, server, event_type, via, kind }) = self.0 else {
            return false;
        };
        let Some(kind) = byte_of(kind) else { return false };
        let number = |key: Option<Key>| key.map_or(0, |key| key.index() as u64 + 1);
        out.push(kind);
        out.put_varint(number(key));
        out.put_varint(number(Some(sender).filter(|&sender| Some(sender) != key)));
        out.put_varint(number(via));
        out.put_varint(server.0.into());
        out.put_varint(event_type.0.into());
        true
    }

    /// Reads what [`Self::write`] wrote, with the same names.
    #[inline]
    pub fn read(input: &mut Reader, names: &Names) -> Result<Self, DecodeError> {
        let kind = kind_of(input.byte()?).ok_or(UNKNOWN)?;
        let mut key = || match input.varint()? {
            0 => Ok(None),
            number if number <= names.len() as u64 => {
                Ok(Some(Key::from_index(number as usize - 1)))
            }
            _ => Err(UNKNOWN),
        };
        let (key, sender, via) = (key()?, key()?, key()?);
        let sender = sender.or(key).ok_or(UNKNOWN)?;
        let (server, event_type) = (names.read_symbol(input)?, names.read_symbol(input)?);
        Ok(Self(Repr::Plain(Facts { key, sender, server, event_type, via, kind })))
    }
}

fn byte_of(kind: Kind) -> Option<u8> {
    match kind {
        Kind::Member(MemberChange { membership, target_server, follows_create }) => Some(
            index_in(&MEMBERSHIPS, membership)?
                | index_in(&TARGET_SERVERS, target_server)? << 3
                | u8::from(follows_create) << 5,
        ),
        Kind::JoinRules(rule) => Some(JOIN_RULES | index_in(&RULES, rule)?),
        Kind::Redaction => Some(REDACTION),
        Kind::Other => Some(OTHER),
        Kind::Flawed(_) | Kind::Create { .. } => None,
    }
}

#[inline]
fn kind_of(byte: u8) -> Option<Kind> {
    Some(match byte {
        ..OTHER => Kind::Member(MemberChange {
            membership: *MEMBERSHIPS.get(usize::from(byte & 7))?,
            target_server: *TARGET_SERVERS.get(usize::from(byte >> 3 & 3))?,
            follows_create: byte >> 5 == 1,
        }),
        OTHER => Kind::Other,
        REDACTION => Kind::Redaction,
        _ => Kind::JoinRules(*RULES.get(usize::from(byte ^ JOIN_RULES))?),
    })
}

fn index_in<T: PartialEq>(all: &[T], one: T) -> Option<u8> {
    all.iter().position(|it| *it == one).map(|index| index as u8)
}
