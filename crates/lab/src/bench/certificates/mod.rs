//! What certificates cost to make, to send and to check, beside recomputing the room.

mod checkpoints;
mod history;
mod joins;

use std::time::Duration;

use anyhow::{Context, Result};
use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Kind, Trust, Verified, verify};
use roomstate_event::{Keys, SigningKey};
use roomstate_room::Room;
use roomstate_store::FileLog;

use self::checkpoints::Checkpoints;
pub use self::history::measure_memory;
use self::joins::Joins;
use super::harbor::Harbor;
use super::report::{Report, timed};
use super::rooms::begin;

/// A resident takes the room in, and makes certificates of steps on the way, as a warm server
/// would. Then it makes two of the whole history, which are checked beside a recomputation.
pub fn run(harbor: &Harbor, report: &mut Report) -> Result<()> {
    let servers = harbor.manifest.servers();
    let (sender, others) = servers.signing_keys().split_first().context("there are no servers")?;
    let mut joins = Joins::new(&harbor.manifest, others)?;
    let mut checkpoints = Checkpoints::new(&harbor.manifest);
    let (mut resident, mut line) = (None, 0);
    for lines in harbor.batches()? {
        let events = harbor.parse_all(&lines?)?;
        let resident = match &mut resident {
            Some(resident) => resident,
            None => resident.insert(Resident { room: begin(&events)?, keys: &harbor.keys, sender }),
        };
        for event in &events {
            resident.room.insert(event)?;
            joins.after(line, event, resident)?;
            checkpoints.after(line, resident)?;
            line += 1;
        }
    }
    let resident = resident.context("the room has no events")?;
    let recomputing = history::run(harbor, resident.room, harbor.notes()?, report)?;
    joins.report(&recomputing, report);
    checkpoints.report(&recomputing, report);
    Ok(())
}

/// What it takes to get the state without a certificate.
struct Recomputing {
    all: Duration,
    without_signatures: Duration,
    one_signature: Duration,
}

/// The server that makes the certificates.
struct Resident<'a> {
    room: Room<FileLog>,
    keys: &'a Keys,
    sender: &'a SigningKey,
}

/// One certificate of steps, made and checked.
struct Sample {
    bytes: usize,
    making: Duration,
    checking: Duration,
    /// How many signatures were checked.
    signatures: u32,
    right: bool,
}

impl Resident<'_> {
    fn sample(
        &mut self,
        kind: Kind,
        anchors: Vec<Anchor>,
        steps: usize,
        trust: Trust,
    ) -> Result<(Sample, Verified)> {
        let at: &At = trust.at;
        let stapled: usize = anchors.iter().map(|anchor| anchor.signatures.len()).sum();
        let [mut making, mut checking] = [Duration::ZERO; 2];
        let certificate = timed(&mut making, || {
            self.room.prove_steps(kind, at, anchors, self.keys, self.sender)
        })?;
        let verified = timed(&mut checking, || verify(&certificate, trust))?;
        let right = verified.finding == self.room.finding(at)?;
        let (bytes, signatures) = (certificate.len(), (stapled + steps + 1) as u32);
        Ok((Sample { bytes, making, checking, signatures, right }, verified))
    }
}

impl Sample {
    fn checking_without_signatures(&self, recomputing: &Recomputing) -> Duration {
        self.checking.saturating_sub(recomputing.one_signature * self.signatures)
    }
}

fn kib(bytes: usize) -> f64 {
    bytes as f64 / 1024.0
}
