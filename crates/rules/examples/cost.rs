//! What the rules cost in time and memory, on one core with warm caches.
//!
//!     cargo run --release -p roomstate-rules --example cost

use std::hint::black_box;
use std::time::Instant;

use roomstate_event::{Pdu, RoomVersion, SigningKey, Template, base64};
use roomstate_rules::{AuthFields, Key, Names, check};

const VERSION: RoomVersion = RoomVersion::V11;
const ADMIN: &str = "@admin:example.org";

fn main() {
    let mut names = Names::default();
    let before = resident_mib();
    for number in 0..700_000 {
        names.key("m.room.member", &user(number));
    }
    println!("700,000 names: {} MiB", resident_mib() - before);

    let create = event("m.room.create", "", "{}");
    let mut auth_fields = |pdu: &Pdu| AuthFields::of(pdu, create.id(), &mut names);
    let users: Vec<_> = (0..200).map(|number| format!(r#""{}":50"#, user(number))).collect();
    let levels =
        event("m.room.power_levels", "", &format!(r#"{{"users":{{{}}}}}"#, users.join(",")));
    let (before, mut held) = (resident_mib(), Vec::new());
    time("read power levels of 200 users", 10_000, || held.push(auth_fields(&levels)));
    println!("10,000 of those: {} MiB", resident_mib() - before);

    let join = event("m.room.member", ADMIN, r#"{"displayname":"Admin","membership":"join"}"#);
    time("read a join", 1_000_000, || auth_fields(&join));
    let public = event("m.room.join_rules", "", r#"{"join_rule":"public"}"#);
    let [room, public, join] = [&create, &public, &join].map(&mut auth_fields);
    let [offer, invite] = hostile_third_party_invite().each_ref().map(auth_fields);
    let mut state = |key| match key {
        Key::CREATE => Some(room.clone()),
        Key::JOIN_RULES => Some(public.clone()),
        _ => Some(&offer).filter(|offer| offer.key() == Some(key)).cloned(),
    };
    time("check a public join", 10_000_000, || check(VERSION, black_box(&join), &mut state));
    time("check a hostile third-party invite", 1, || check(VERSION, &invite, &mut state));
    time("check it again", 1000, || check(VERSION, &invite, &mut state));
}

/// As many keys as fit into an event, and as long a message to try them on.
fn hostile_third_party_invite() -> [Pdu; 2] {
    let key = |number: u16| {
        let seed = std::array::from_fn(|at| number.to_le_bytes()[at % 2]);
        SigningKey::from_seed("example.org", "ed25519:1", seed)
    };
    let entry = |key: SigningKey| {
        format!(r#"{{"public_key":"{}"}}"#, base64::encode(key.verifying_key().as_bytes()))
    };
    let keys = (0..1060).map(key).map(entry).collect::<Vec<_>>().join(",");
    let (filler, signature) = ("x".repeat(64_000), base64::encode(key(0).sign(b"")));
    let signed = format!(
        r#"{{"x":"{filler}","mxid":"@b:x","token":"t","signatures":{{"x":{{"ed25519:1":"{signature}"}}}}}}"#
    );
    let invite = format!(r#"{{"membership":"invite","third_party_invite":{{"signed":{signed}}}}}"#);
    [
        event("m.room.third_party_invite", "t", &format!(r#"{{"public_keys":[{keys}]}}"#)),
        event("m.room.member", "@b:x", &invite),
    ]
}

fn user(number: usize) -> String {
    format!("@user{number}:server{}.example.org", number % 4000)
}

fn event(event_type: &str, state_key: &str, content: &str) -> Pdu {
    let template = Template {
        room_id: "!room:example.org".into(),
        sender: ADMIN.into(),
        event_type: event_type.into(),
        state_key: Some(state_key.into()),
        content: content.into(),
        ..Template::default()
    };
    template.build(VERSION).expect("the event is within the limits")
}

fn time<T>(what: &str, times: u32, mut work: impl FnMut() -> T) {
    let start = Instant::now();
    for _ in 0..times {
        black_box(work());
    }
    println!("{what}: {:?}", start.elapsed() / times);
}

/// Zero on a system other than Linux.
fn resident_mib() -> i64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kib = status.split_whitespace().skip_while(|&word| word != "VmRSS:").nth(1);
    kib.and_then(|kib| kib.parse().ok()).unwrap_or(0) / 1024
}
