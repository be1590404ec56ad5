//! What each operation on an event costs, on one core.
//!
//!     cargo run --release -p roomstate-event --example costs

use std::hint::black_box;
use std::time::Instant;

use roomstate_event::codec::Reader;
use roomstate_event::{EventId, Keys, Pdu, RoomVersion, SignatureBatch, SigningKey, Template};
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
    for size in [64, 256, 1024, 4096, 16_384, EVENTS] {
        time(&format!("batches of {size}"), size, |start| {
            let mut batch = SignatureBatch::new();
            joins[start..][..size].iter().for_each(|join| batch.add(join, &keys).unwrap());
            assert!(batch.verify());
        });
    }
    candidates(&joins, &keys);
}

/// Signed joins, each with one parent and three auth events. Server n gets a share of about 1/n.
fn joins() -> (Vec<Pdu>, Keys) {
    let hash = |n: usize| -> [u8; 32] { Sha256::digest(n.to_le_bytes()).into() };
    let id = |n| EventId::from_bytes(hash(n));
    let mut keys = Keys::default();
    let join = |n: usize| {
        let uniform = f64::from(u16::from_le_bytes([hash(n)[0], hash(n)[1]])) / 65_536.0;
        let server = (SERVERS as f64).powf(uniform) as usize;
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

/// Other ways to check signatures. Messages and keys are at hand, which saves them about 1 µs.
fn candidates(joins: &[Pdu], keys: &Keys) {
    use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsBasepointTable};
    use curve25519_dalek::traits::BasepointTable;
    use curve25519_dalek::{EdwardsPoint, Scalar};

    let signed = |join: &Pdu| {
        let signature = join.signatures().next().unwrap();
        let key = *keys.get(signature.server, signature.key_id).unwrap();
        (key, join.signed_bytes(), *signature.bytes)
    };
    let items: Vec<_> = joins.iter().map(signed).collect();
    let point = |i: usize| CompressedEdwardsY(*items[i].0.as_bytes()).decompress().unwrap();
    let points: Vec<_> = (0..EVENTS).map(point).collect();
    let scalars = |i: usize| {
        let (key, message, signature) = &items[i];
        let k = sha2::Sha512::new_with_prefix(&signature[..32]).chain_update(key.as_bytes());
        let k = Scalar::from_bytes_mod_order_wide(&k.chain_update(message).finalize().into());
        (k, Scalar::from_canonical_bytes(*signature.last_chunk().unwrap()).unwrap())
    };
    let holds = |i: usize, r: EdwardsPoint| {
        assert!(r.compress().0 == items[i].2[..32] && !r.is_small_order());
    };
    let dalek: Vec<ed25519_dalek::VerifyingKey> =
        points.iter().map(|&point| point.into()).collect();
    time_each("verify_strict", |i| {
        dalek[i].verify_strict(&items[i].1, &items[i].2.into()).unwrap()
    });
    time_each("key.verify", |i| assert!(items[i].0.verify(&items[i].1, &items[i].2)));
    time_each("without decompressing R", |i| {
        let (k, s) = scalars(i);
        holds(i, EdwardsPoint::vartime_double_scalar_mul_basepoint(&k, &-points[i], &s));
    });
    let mut tables = std::collections::HashMap::new();
    time_each("a 30 KB table for each key", |i| {
        let (k, s) = scalars(i);
        let table = (tables.entry(*items[i].0.as_bytes()))
            .or_insert_with(|| Box::new(EdwardsBasepointTable::create(&points[i])));
        holds(i, EdwardsPoint::mul_base(&s) - table.mul_base(&k));
    });
    time_each("decompressing alone", point);
    for size in [64, 1024, 16_384, EVENTS] {
        time(&format!("zebra, batches of {size}"), size, |start| {
            let mut batch = ed25519_zebra::batch::Verifier::new();
            for (key, message, signature) in &items[start..][..size] {
                let key = ed25519_zebra::VerificationKeyBytes::from(*key.as_bytes());
                batch.queue((key, ed25519_zebra::Signature::from(*signature), message));
            }
            batch.verify(zebra_rand::rng()).unwrap();
        });
    }
}
