//! A room on a real data folder, for tests.
#![expect(clippy::disallowed_methods, reason = "these events need no door")]

use roomstate_event::{EventId, RoomVersion, SigningKey, Template};
use tempfile::TempDir;

use super::{Context, LiveRoom, RoomHandle, Rooms, Standing};
use crate::Settings;

pub const ADMIN: &str = "@admin:a.example";

/// A room with only its create event, on a server with these replicas.
pub fn open(replicas: &[&str]) -> (TempDir, RoomHandle, SigningKey) {
    let folder = tempfile::tempdir().unwrap();
    let (name, data) = ("a.example".into(), folder.path().into());
    let replicas = replicas.iter().map(|it| (*it).into()).collect();
    let settings = Settings { name, data, replicas, ..Settings::default() };
    let (context, client) = Context::open(settings, None).unwrap();
    let rooms = Rooms::find(context, |_| false).unwrap();
    let create = draft(ADMIN, "m.room.create", Some(""), r#"{"room_version":"12"}"#);
    let create = create.build(RoomVersion::V12).unwrap().sign(client.signing_key());
    let room = rooms.add(create, Standing::Current).unwrap();

    (folder, room, client.signing_key().clone())
}

/// The events that make it a public room.
pub fn opening() -> Vec<Template> {
    vec![
        membership(ADMIN, "join"),
        draft(ADMIN, "m.room.join_rules", Some(""), r#"{"join_rule":"public"}"#),
    ]
}

/// Adds an event on top of all others, unless it names its parents.
pub fn append(room: &mut LiveRoom, key: &SigningKey, mut template: Template) -> EventId {
    template.room_id = room.room_id().into();
    if template.prev_events.is_empty() {
        template.prev_events = room.heads();
    }
    let state = room.state_after(&template.prev_events).unwrap();
    template.auth_events = room.auth_events_for(state, &template.build(RoomVersion::V12).unwrap());
    let event = template.build(RoomVersion::V12).unwrap().sign(key);
    room.insert(&event).unwrap();
    assert!(room.verdict_at(room.end().back(1)).is_ok());
    event.id()
}

pub fn draft(sender: &str, event_type: &str, state_key: Option<&str>, content: &str) -> Template {
    Template {
        sender: sender.into(),
        event_type: event_type.into(),
        state_key: state_key.map(Into::into),
        content: content.into(),
        ..Template::default()
    }
}

pub fn membership(user: &str, membership: &str) -> Template {
    draft(user, "m.room.member", Some(user), &format!(r#"{{"membership":"{membership}"}}"#))
}

pub fn ban(user: &str) -> Template {
    draft(ADMIN, "m.room.member", Some(user), r#"{"membership":"ban"}"#)
}
