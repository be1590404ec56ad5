//! Checks a certificate on the `witnesses` basis, and then one entry under its state hash.
//!
//!     cargo run -p roomstate-certificate --example verify

use roomstate_certificate::{At, Policy, Trust, chunk, verify};
use roomstate_event::Keys;

// The verifier's own: the question, and the servers' keys.
const EVENT: &str = "$6XJcQPIT8y4CoME31kFGhLsfcfRAcT95l6YCtP1csI4";
const KEYS: &[u8] = include_bytes!("keys.json");

// From a sender that is not trusted.
const CERTIFICATE: &[u8] = include_bytes!("witnesses-seal.cert");
const BOBS_ENTRY: &[u8] = include_bytes!("banned.entry");

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (at, keys) = (At::Event(EVENT.parse()?), Keys::from_json(KEYS)?);
    let witnesses = ["w1.example", "w2.example", "w3.example", "w4.example"];
    let policy = Policy::new(witnesses.map(Into::into), 3)?;

    // With neither a policy nor a checkpoint, only the `history` basis would pass.
    let trust = Trust { policy: Some(&policy), ..Trust::new(&at, &keys) };
    let verified = verify(CERTIFICATE, trust)?;
    let finding = &verified.finding;
    println!("accepted: {}; state before it: {}", finding.accepted, finding.state_hash);
    println!("verified by {}, assuming that {}", verified.basis, verified.basis.assumes());

    let (room, state_hash) = (&finding.room, finding.state_hash);
    match chunk::check_entry(BOBS_ENTRY, room, state_hash, "m.room.member", "@bob:b.example")? {
        Some(event) => println!("Bob's membership: {}", event.content()),
        None => println!("Bob has no membership"),
    }
    Ok(())
}
