//! What taking in a whole room costs on one core, beside its signatures alone.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use roomstate_event::{Keys, Pdu};

use super::harbor::Harbor;
use super::report::{Report, Target, timed};
use super::rooms::{begin, fill, hash_is_right, seals};

/// Ed25519 alone is timed on one event in so many.
const SAMPLE: usize = 8;

/// Reads, parses, verifies and inserts every event. The stages take turns every few thousand
/// events, so that a busy machine slows them alike.
pub fn run(harbor: &Harbor, report: &mut Report) -> Result<()> {
    let [mut parsing, mut verifying, mut inserting, mut sampled] = [Duration::ZERO; 4];
    let (mut room, mut ids, mut samples) = (None, Vec::new(), 0);
    let mut batches = harbor.batches()?;
    while let Some(lines) = timed(&mut parsing, || batches.next()) {
        let events: Vec<Pdu> = timed(&mut parsing, || {
            lines?.iter().map(|line| harbor.parse(line)).collect::<Result<_>>()
        })?;
        timed(&mut verifying, || events.iter().try_for_each(|event| event.verify(&harbor.keys)))?;
        for event in events.iter().step_by(SAMPLE) {
            sampled += ed25519_alone(event, &harbor.keys)?;
            samples += 1;
        }
        let room = match &mut room {
            Some(room) => room,
            None => room.insert(begin(&events)?),
        };
        timed(&mut inserting, || fill(room, &events))?;
        ids.extend(events.iter().map(Pdu::id));
    }
    let (mut room, count) = (room.context("the room has no events")?, ids.len() as u32);
    let (total, signatures) = (parsing + verifying + inserting, sampled * count / samples);
    report.figure("events", count.into(), "");
    report.time("for each: reading and parsing, with both hashes", parsing / count);
    report.time("for each: checking its signature", verifying / count);
    report.time("for each: of that, Ed25519 alone", signatures / count);
    report.time("for each: resolving, hashing, sealing and logging", inserting / count);
    report.time("in all", total);
    report.ratio("in all, against Ed25519 alone", [total, signatures], Target::AtMost(2.0));
    report.figure("rejected", seals(&mut room, ids)?.1 as f64, "events");
    let mut heads = room.heads();
    heads.retain(|head| !harbor.manifest.heads.contains(head));
    report.check("the heads are the generator's", heads.is_empty());
    report.check(
        "the last state hash is that of the entries",
        hash_is_right(&mut room, &harbor.manifest.heads[0])?,
    );
    Ok(())
}

fn ed25519_alone(event: &Pdu, keys: &Keys) -> Result<Duration> {
    let signature = event.signatures().next().context("an event is not signed")?;
    let key = keys.get(signature.server, signature.key_id).context("a key is missing")?;
    let (message, mut time) = (event.signed_bytes(), Duration::ZERO);
    ensure!(
        timed(&mut time, || key.verify(message.as_ref(), signature.bytes)),
        "a signature is bad"
    );
    Ok(time)
}
