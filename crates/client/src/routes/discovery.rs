//! What this server can do, and what it lacks.

use roomstate_event::RoomVersion;
use ruma::api::client::discovery::{get_capabilities, get_supported_versions};
use ruma::api::client::push::get_pushrules_all;
use serde_json::{Map, json};

use super::creation::DEFAULT_VERSION;
use crate::accounts::Session;
use crate::wire::{Answer, Call, reply, reply_json};

pub(super) async fn versions(_: Call) -> Answer {
    reply(get_supported_versions::Response::new(vec!["r0.6.1".into(), "v1.1".into()]))
}

pub(super) async fn capabilities(_: Call, _: Session, _: get_capabilities::v3::Request) -> Answer {
    let available = Map::from_iter(RoomVersion::ALL.map(|it| (it.to_string(), "stable".into())));
    let lacking = json!({"enabled": false});
    reply_json(json!({"capabilities": {
        "m.room_versions": {"default": DEFAULT_VERSION, "available": available},
        "m.change_password": lacking,
        "m.set_avatar_url": lacking,
        "m.3pid_changes": lacking,
    }}))
}

/// There is no push, but some clients never sync without this answer.
pub(super) async fn push_rules(_: Call, _: Session, _: get_pushrules_all::v3::Request) -> Answer {
    reply_json(
        json!({"global": {"override": [], "content": [], "room": [], "sender": [], "underride": []}}),
    )
}
