//! Random forks, on which users talk and redact while others kick, ban, mute and demote them.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roomstate_event::{EventId, Pdu, SigningKey, Template};
use serde_json::{Value, json};

use crate::compare::TestRoom;

/// A user who is joined at the start, and the key of its server.
pub type Actor<'a> = (&'a str, &'a SigningKey);

/// Adds `count` events on top of a public room's heads, and returns them. The first actor may set the power levels, and
/// stays. About one event in twenty is rejected. `other_levels` are entries of `users` that stay as they are.
pub fn play(
    room: &mut TestRoom,
    actors: &[Actor],
    other_levels: &Value,
    (seed, count): (u64, usize),
) -> Vec<Pdu> {
    let (mut random, version) = (ChaCha8Rng::seed_from_u64(seed), room.version());
    let (mut events, mut ids) = (Vec::new(), room.heads());
    let start_ms = room.timestamp_at(room.end().back(1));
    while events.len() < count {
        let recent = &ids[ids.len().saturating_sub(if random.random_bool(0.9) { 4 } else { 30 })..];
        let parents = random.random_range(1..=2);
        let (sender, key) = *actors[..random.random_range(1..=actors.len())].last().unwrap();
        let mut template = Template {
            room_id: room.room_id().into(),
            sender: sender.into(),
            prev_events: recent.choose_multiple(&mut random, parents).copied().collect(),
            depth: room.len() as u64,
            origin_server_ts: start_ms + events.len() as i64 + random.random_range(-20..20),
            ..act(&mut random, sender, actors, other_levels, &ids)
        };
        let state = room.state_after(&template.prev_events).unwrap();
        template.auth_events = room.auth_events_for(state, &template.build(version).unwrap());
        let event = template.build(version).unwrap().sign(key);
        let is_wanted = room.check_against(state, &event).is_ok() || random.random_bool(0.05);
        if is_wanted && !room.holds(&event.id()) {
            room.insert(&event).unwrap();
            ids.push(event.id());
            events.push(event);
        }
    }
    events
}

fn act(
    random: &mut ChaCha8Rng,
    sender: &str,
    actors: &[Actor],
    other_levels: &Value,
    earlier: &[EventId],
) -> Template {
    let target = actors[1..].choose(random).unwrap().0;
    let membership = |user, it: &str| ("m.room.member", Some(user), json!({"membership": it}));
    let (event_type, state_key, content) = match random.random_range(0..100) {
        0..30 => ("m.room.message", None, json!({"body": "hello"})),
        30..38 => ("m.room.redaction", None, json!({"redacts": earlier.choose(random)})),
        38..55 => membership(sender, "join"),
        55..58 if sender != actors[0].0 => membership(sender, "leave"),
        55..72 => membership(target, "leave"),
        72..80 => membership(target, "ban"),
        80..84 => {
            let rule = ["public", "public", "invite"].choose(random);
            ("m.room.join_rules", Some(""), json!({"join_rule": rule}))
        }
        84..88 => ("m.room.topic", Some(""), json!({"topic": "new"})),
        _ => {
            let mut users = other_levels.clone();
            for (user, _) in &actors[1..] {
                users[user] = json!([-1, 0, 0, 50, 60].choose(random));
            }
            ("m.room.power_levels", Some(""), json!({"users": users}))
        }
    };
    Template {
        event_type: event_type.into(),
        state_key: state_key.map(Into::into),
        content: content.to_string(),
        ..Template::default()
    }
}
