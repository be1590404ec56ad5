//! What each operation on an event costs, on one core.
//!
//!     cargo run --release -p roomstate-event --example costs

use std::hint::black_box;
use std::time::Instant;

use roomstate_event::codec::Reader;
use roomstate_event::{
    EventId, Keys, Pdu, RoomVersion, SignatureBatch, SigningKey, Template, verify_all,
};
use sha2::{Digest, Sha256};

const VERSION: RoomVersion = RoomVersion::V11;
const ROOM_ID: &str = "!open-harbor:harborline.example";
const EVENTS: usize = 65_536;
const SERVERS: usize = 4_000;

fn main() {
    let (joins, keys) = joins();
    let json: Vec<_> = joins.iter().map(Pdu::to_json).collect();
    let whole: Vec<_> = joins.iter().map(body).collect();
    let redacted: Vec<_> =
        joins.iter().map(|join| body(&join.redacted().unsigned_copy())).collect();
    println!(
        "bytes: JSON {}, body {}, redacted and unsigned {}",
        json[999].len(),
        whole[999].len(),
        redacted[999].len()
    );

    time_each("SHA-256 of the JSON, for scale", |i| Sha256::digest(&json[i]));
    time_each("parse", |i| Pdu::parse(json[i].as_bytes(), VERSION).unwrap());
    time_each("to_json", |i| joins[i].to_json());
    time_each("pack_body", |i| body(&joins[i]));
    for (name, bodies) in [("unpack_body, whole", &whole), ("unpack_body, redacted", &redacted)] {
        time_each(name, |i| {
            let (prev, auth) = (joins[i].prev_events(), joins[i].auth_events());
            Pdu::unpack_body(&mut Reader::new(&bodies[i]), VERSION, ROOM_ID, prev, auth).unwrap()
        });
    }
    time_each("unpack_stored", |i| {
        let (prev, auth, id) = (joins[i].prev_events(), joins[i].auth_events(), joins[i].id());
        Pdu::unpack_stored(&mut Reader::new(&whole[i]), VERSION, ROOM_ID, prev, auth, id).unwrap()
    });
    time_each("verify", |i| joins[i].verify(&keys).unwrap());
    for size in [128, 1024, 4096] {
        time(&format!("strict batches of {size}"), size, |start| {
            assert!(!verify_all(&joins[start..][..size], &keys, [7; 32]).contains(&false));
        });
    }
    for size in [64, 256, 1024, 4096, 16_384, EVENTS] {
        time(&format!("batches of {size}"), size, |start| {
            let mut batch = SignatureBatch::new();
            joins[start..][..size].iter().for_each(|join| batch.add(join, &keys).unwrap());
            assert!(batch.verify());
        });
    }
}

/// Signed joins, each with one parent and three auth events. Server n gets a share of about 1/n,
/// but for the first, which has a third.
fn joins() -> (Vec<Pdu>, Keys) {
    let hash = |n: usize| -> [u8; 32] { Sha256::digest(n.to_le_bytes()).into() };
    let id = |n| EventId::from_bytes(hash(n));
    let mut keys = Keys::default();
    let join = |n: usize| {
        let uniform = f64::from(u16::from_le_bytes([hash(n)[0], hash(n)[1]])) / 65_536.0;
        let server = (SERVERS as f64).powf((1.4 * uniform - 0.4).max(0.0)) as usize;
        let key = SigningKey::from_seed(&format!("server{server}.example"), "a_XYZw", hash(server));
        keys.insert(key.server(), key.key_id(), key.verifying_key());
        let user = format!("@user{n}:{}", key.server());
        let template = Template {
            room_id: ROOM_ID.into(),
            sender: user.clone(),
            event_type: "m.room.member".into(),
            state_key: Some(user),
            content: format!(r#"{{"displayname":"User {n}","membership":"join"}}"#),
            prev_events: vec![id(n)],
            auth_events: vec![id(0), id(1), id(2)],
            depth: 100_000 + n as u64,
            origin_server_ts: 1_700_000_000_000 + n as i64,
        };
        template.build(VERSION).unwrap().sign(&key)
    };
    ((0..EVENTS).map(join).collect(), keys)
}

fn body(event: &Pdu) -> Vec<u8> {
    let mut body = Vec::with_capacity(256);
    event.pack_body(&mut body);
    body
}

fn time_each<T>(name: &str, work: impl FnMut(usize) -> T) {
    time(name, 1, work);
}

/// Prints the best and the worst of three passes over all events, `step` of them to a call.
fn time<T>(name: &str, step: usize, mut work: impl FnMut(usize) -> T) {
    let mut passes = [(); 3].map(|()| {
        let started = Instant::now();
        (0..EVENTS).step_by(step).for_each(|start| drop(black_box(work(start))));
        started.elapsed().as_secs_f64() * 1e6 / EVENTS as f64
    });
    passes.sort_by(f64::total_cmp);
    println!("{name:36} {:6.2} to {:6.2} µs an event", passes[0], passes[2]);
}
