//! How an operator names a room that is to be joined.

use roomstate_event::{RoomId, ServerName, server_of};
use serde::Deserialize;

/// A room, and whom to ask about it.
#[derive(Clone, Debug, PartialEq)]
pub enum RoomName<'a> {
    /// An alias, which must be looked up.
    Alias {
        /// All of it.
        alias: &'a str,
        /// The server that knows it.
        server: &'a str,
    },
    /// A room ID.
    Id(RoomAddress),
}

/// The answer of Matrix's `/query/directory`.
#[derive(Clone, Debug, Deserialize, PartialEq)]
pub struct RoomAddress {
    /// The room.
    pub room_id: RoomId,
    /// Servers that hold it.
    pub servers: Vec<ServerName>,
}

impl<'a> RoomName<'a> {
    /// Reads `#alias:server`, `!id:server`, or a room ID with `?via=server&via=server`.
    pub fn parse(text: &'a str) -> Option<Self> {
        let is_server = |name: &&str| !name.is_empty();
        if text.starts_with('#') {
            return Some(Self::Alias { alias: text, server: server_of(text).filter(is_server)? });
        }
        let (room_id, via) = text.split_once("?via=").or_else(|| Some((text, server_of(text)?)))?;
        let servers = via.split("&via=").map(|name| is_server(&name).then(|| name.into()));
        let (room_id, servers) = (room_id.to_owned(), servers.collect::<Option<_>>()?);
        room_id
            .starts_with('!')
            .then_some(Self::Id(RoomAddress { room_id: room_id.into(), servers }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_must_say_whom_to_ask() {
        let room = |room_id: &RoomId, servers: &[&str]| {
            let servers = servers.iter().map(|&it| it.into()).collect();
            Some(RoomName::Id(RoomAddress { room_id: room_id.into(), servers }))
        };
        for (text, target) in [
            (
                "#a:b.org:8448",
                Some(RoomName::Alias { alias: "#a:b.org:8448", server: "b.org:8448" }),
            ),
            ("!a:b.org", room(&"!a:b.org".into(), &["b.org"])),
            ("!a?via=b.org&via=c.org", room(&"!a".into(), &["b.org", "c.org"])),
            ("!a", None),
            ("#a", None),
            ("!a?via=", None),
            ("a:b.org", None),
        ] {
            assert_eq!(RoomName::parse(text), target, "{text}");
        }
    }
}
