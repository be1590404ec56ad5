//! Event bodies of the sizes that real rooms have.

use std::collections::BTreeMap;

use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;

use super::population::word;

/// A join or profile change: most have a display name, and many an avatar.
pub fn join(random: &mut impl Rng, server: &str) -> String {
    let mut content = String::from("{");
    if random.random_ratio(45, 100) {
        let media = Alphanumeric.sample_string(random, 24);
        content += &format!(r#""avatar_url":"mxc://{server}/{media}","#);
    }
    if random.random_ratio(90, 100) {
        content += &format!(r#""displayname":"{}","#, words(random, 2));
    }
    content + r#""membership":"join"}"#
}

/// Any other membership, without a reason.
pub fn membership(membership: &str) -> String {
    format!(r#"{{"membership":"{membership}"}}"#)
}

/// A kick or ban.
pub fn sanction(random: &mut impl Rng, membership: &str) -> String {
    format!(r#"{{"membership":"{membership}","reason":"{}"}}"#, words(random, 5))
}

/// A text message.
pub fn message(random: &mut impl Rng) -> String {
    format!(r#"{{"body":"{}","m.mentions":{{}},"msgtype":"m.text"}}"#, words(random, 24))
}

/// The type and content of a state event that no rule reads.
pub fn decoration(random: &mut impl Rng) -> (&'static str, String) {
    match random.random_range(0..4) {
        0 => ("m.room.name", json!({ "name": words(random, 3) }).to_string()),
        _ => ("m.room.topic", json!({ "topic": words(random, 40) }).to_string()),
    }
}

/// Power levels as clients write them.
pub fn power_levels(users: &BTreeMap<String, i64>, redact: i64) -> String {
    json!({
        "ban": 50,
        "events": {
            "m.room.avatar": 50,
            "m.room.canonical_alias": 50,
            "m.room.encryption": 100,
            "m.room.history_visibility": 100,
            "m.room.name": 50,
            "m.room.power_levels": 100,
            "m.room.server_acl": 100,
            "m.room.tombstone": 150,
            "m.room.topic": 50,
        },
        "events_default": 0,
        "invite": 0,
        "kick": 50,
        "notifications": { "room": 50 },
        "redact": redact,
        "state_default": 50,
        "users": users,
        "users_default": 0,
    })
    .to_string()
}

fn words(random: &mut impl Rng, at_most: usize) -> String {
    let count = random.random_range(1..=at_most);
    let words: Vec<_> =
        (0..count).map(|_| word(random.random(), random.random_range(1..5))).collect();
    words.join(" ")
}
