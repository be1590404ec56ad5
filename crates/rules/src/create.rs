//! Rule 1: the create event.

use std::net::Ipv6Addr;

use roomstate_event::{Pdu, server_of};

use crate::Power;
use crate::json::Json;
use crate::{Key, Names, Rule};

/// What Synapse 1.167 recognises as a room version.
const KNOWN_VERSIONS: &str = "1 2 3 4 5 6 7 8 9 10 11 12 \
    org.matrix.msc3757.10 org.matrix.msc3757.11 org.matrix.hydra.11";

/// Who made the room.
#[derive(Clone, Debug)]
pub(crate) struct Create {
    /// Whose first join needs no invitation. Before version 11 the content names anyone, or no user.
    pub creator: Option<Key>,
    /// The creator and any additional ones, sorted.
    creators: Box<[Key]>,
}

impl Create {
    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&*self.creators)
    }

    pub(crate) fn read(pdu: &Pdu, names: &mut Names) -> Result<Create, Rule> {
        let version = pdu.version();
        let [additional, creator, room_version] =
            Json::content_of(pdu).pick(["additional_creators", "creator", "room_version"]);

        // Rule 1.1. Synapse would ignore auth events here, and then follow them when it resolves.
        Rule::CreateHasPrevEvents.unless(pdu.prev_events().is_empty())?;
        Rule::CreateHasAuthEvents.unless(pdu.auth_events().is_empty())?;
        // Rule 1.2. In version 12, a create event that has a room ID at all does not parse.
        let own_room_id = server_of(pdu.room_id()) == Some(pdu.origin());
        Rule::CreateRoomId.unless(version.room_id_is_create_id() || own_room_id)?;
        // Rule 1.3.
        Rule::CreateUnknownVersion.unless(room_version.is_none_or(is_known_version))?;

        let creator = if version.creator_is_sender() {
            Some(names.user(pdu.sender()))
        } else {
            // Rule 1.4 of versions 6 to 10.
            creator.ok_or(Rule::CreateWithoutCreator)?.as_str().map(|user| names.user(&user))
        };
        let mut creators = Vec::from_iter(creator);
        // Rule 1.4.
        if let Some(additional) = additional.filter(|_| version.privileged_creators()) {
            for user in additional.elements().ok_or(Rule::CreateBadAdditionalCreators)? {
                let user = user.as_str().filter(|user| is_valid_user_id(user));
                creators.push(names.user(&user.ok_or(Rule::CreateBadAdditionalCreators)?));
            }
        }
        creators.sort_unstable();
        Ok(Create { creator, creators: creators.into() })
    }

    pub(crate) fn is_creator(&self, user: Key) -> bool {
        self.creators.binary_search(&user).is_ok()
    }

    pub(crate) fn creators(&self) -> impl Iterator<Item = Key> {
        self.creators.iter().copied()
    }
}

fn is_known_version(version: Json) -> bool {
    version.as_str().is_some_and(|version| KNOWN_VERSIONS.split(' ').any(|known| known == version))
}

/// Like Synapse, this takes any local part at all, and looks closely only at the server name.
fn is_valid_user_id(user: &str) -> bool {
    let Some((_, server)) = user.strip_prefix('@').and_then(|rest| rest.split_once(':')) else {
        return false;
    };
    let (host, port) = match server.rsplit_once(':') {
        Some((host, port)) if !server.ends_with(']') => (host, Some(port)),
        _ => (server, None),
    };
    user.len() <= 255 && is_valid_host(host) && port.is_none_or(is_valid_port)
}

fn is_valid_host(host: &str) -> bool {
    let is_label = |label: &str| {
        !label.is_empty() && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    };
    match host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        Some(address) => address.parse::<Ipv6Addr>().is_ok(),
        None => host.split('.').all(is_label),
    }
}

/// Synapse takes whatever Python reads as an integer.
fn is_valid_port(port: &str) -> bool {
    Power::from_text(port).is_some()
}
