//! The `history` basis, with and without origin notes, beside the fastest recomputation.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use roomstate_certificate::history::Threads;
use roomstate_certificate::{At, Finding, OriginNote, Trust, Verifier};
use roomstate_event::{Keys, Pdu};
use roomstate_resolve::{History, World};
use roomstate_room::{Hash, Room};
use roomstate_store::FileLog;

use super::Recomputing;
use crate::bench::harbor::Harbor;
use crate::bench::memory::peak_mib;
use crate::bench::report::{Report, Target, timed};

/// Checks both certificates and recomputes the room, on one core. The three take turns every few
/// thousand events, so that a busy machine slows them alike.
pub fn run(
    harbor: &Harbor,
    mut room: Room<FileLog>,
    notes: Vec<OriginNote>,
    report: &mut Report,
) -> Result<Recomputing> {
    let (keys, events) = (&harbor.keys, harbor.manifest.events);
    let at = At::heads(harbor.manifest.heads.iter().copied());
    let [mut making, mut noting] = [Duration::ZERO; 2];
    timed(&mut noting, || notes.iter().try_for_each(|note| note.check(room.create_id(), keys)))?;
    let plain = prove(&mut room, &at, Vec::new(), keys)?;
    let noted = timed(&mut making, || prove(&mut room, &at, notes, keys))?;
    let finding = room.finding(&at)?;
    drop(room);

    let mut checks = [&noted, &plain].map(|bytes| Check::new(bytes, Trust::new(&at, keys)));
    let mut recomputation = Recomputation::default();
    let one_core = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    let (state_hash, [noted_check, plain_check]) = one_core.install(|| -> Result<_> {
        let mut batches = harbor.batches()?;
        while let Some(lines) = timed(&mut recomputation.parsing, || batches.next()) {
            let done = recomputation.take(&lines?, harbor)?;
            checks.iter_mut().try_for_each(|check| check.feed_share(done, events))?;
        }
        Ok((recomputation.finish(&at)?, checks.map(Check::finish)))
    })?;
    let [(with_notes, first), (without_notes, second)] = [noted_check?, plain_check?];

    let recomputing = recomputation.report(events, report);
    let per_event = |certificate: &[u8]| certificate.len() as f64 / events as f64;
    let name = |figure: &str| format!("history, with origin notes: {figure}");
    report.time(&name("making"), making);
    report.time(&name("checking"), with_notes);
    let times = [recomputing.all, with_notes];
    report.ratio(&name("recomputing against that"), times, Target::AtLeast(10.0));
    let ratio = recomputing.without_signatures.div_duration_f64(with_notes.saturating_sub(noting));
    report.figure(&name("the same without signatures"), ratio, "times");
    report.aim(&name("for each event"), per_event(&noted), "bytes", Target::AtMost(150.0));
    report.aim(&name("peak memory"), memory_apart(harbor, &noted)?, "MiB", Target::AtMost(400.0));
    let name = |figure: &str| format!("history, plain events: {figure}");
    report.time(&name("checking"), without_notes);
    let times = [recomputing.all, without_notes];
    report.ratio(&name("recomputing against that"), times, Target::AtLeast(3.0));
    report.figure(&name("for each event"), per_event(&plain), "bytes");
    let agree = first == finding && second == finding && state_hash == finding.state_hash;
    report.check("history: both, the recomputation and the room agree", agree);
    Ok(recomputing)
}

/// The work of a measuring process: checks a certificate for the heads on one thread, and prints
/// its peak memory.
pub fn measure_memory(harbor: &Harbor, certificate: &Path) -> Result<()> {
    let at = At::heads(harbor.manifest.heads.iter().copied());
    let mut verifier = Verifier::on(Trust::new(&at, &harbor.keys), Threads::Caller);
    let (mut file, mut piece) = (File::open(certificate)?, vec![0; 1 << 18]);
    while let read @ 1.. = file.read(&mut piece)? {
        verifier.feed(&piece[..read])?;
    }
    verifier.finish()?;
    println!("{}", peak_mib()?);
    Ok(())
}

fn memory_apart(harbor: &Harbor, certificate: &[u8]) -> Result<f64> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, certificate)?;
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["bench", "--room"]).arg(&harbor.folder).arg("--certificate").arg(file.path());
    let output = command.stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "the measuring process failed: {}", output.status);
    Ok(serde_json::from_slice(&output.stdout)?)
}

fn prove(
    room: &mut Room<FileLog>,
    at: &At,
    notes: Vec<OriginNote>,
    keys: &Keys,
) -> Result<Vec<u8>> {
    let (mut prover, mut certificate) = (room.prove_history(at, notes, keys, None)?, Vec::new());
    while let Some(piece) = prover.next(room, keys)? {
        certificate.extend(piece);
    }
    Ok(certificate)
}

/// A certificate that is being checked.
struct Check<'a> {
    certificate: &'a [u8],
    fed: usize,
    verifier: Verifier<'a>,
    time: Duration,
}

impl<'a> Check<'a> {
    fn new(certificate: &'a [u8], trust: Trust<'a>) -> Self {
        Self { certificate, fed: 0, verifier: Verifier::new(trust), time: Duration::ZERO }
    }

    fn feed_share(&mut self, done: usize, all: usize) -> Result<()> {
        let end = self.certificate.len() * done / all;
        let piece = &self.certificate[std::mem::replace(&mut self.fed, end)..end];
        Ok(timed(&mut self.time, || self.verifier.feed(piece))?)
    }

    fn finish(mut self) -> Result<(Duration, Finding)> {
        let verified = timed(&mut self.time, || self.verifier.finish())?;
        Ok((self.time, verified.finding))
    }
}

/// The least that gives the state hash from plain events: it checks signatures singly, as a
/// resident must, but unlike a resident keeps no tries, seals or log.
#[derive(Default)]
struct Recomputation {
    history: Option<History>,
    parsing: Duration,
    verifying: Duration,
    resolving: Duration,
}

impl Recomputation {
    /// Returns how many events there now are.
    fn take(&mut self, lines: &[String], harbor: &Harbor) -> Result<usize> {
        let events: Vec<Pdu> = timed(&mut self.parsing, || {
            lines.iter().map(|line| harbor.parse(line)).collect::<Result<_>>()
        })?;
        timed(&mut self.verifying, || events.iter().try_for_each(|pdu| pdu.verify(&harbor.keys)))?;
        let history = self.history.get_or_insert_with(|| History::streamed(&events[0]));
        timed(&mut self.resolving, || {
            for event in &events {
                let edges = history.find_edges(event).map_err(|id| anyhow!("{id} is missing"))?;
                history.add(event, &edges)?;
            }
            Ok(history.len())
        })
    }

    fn finish(&mut self, at: &At) -> Result<Hash> {
        let mut history = self.history.take().context("the room has no events")?;
        let heads = at.events().iter().map(|id| history.find(id).context("a head is missing"));
        let heads = heads.collect::<Result<Vec<_>>>()?;
        Ok(timed(&mut self.resolving, || {
            let Ok(state) = history.state_after(&heads);
            history.state_hash(state)
        }))
    }

    fn report(self, events: usize, report: &mut Report) -> Recomputing {
        let without_signatures = self.parsing + self.resolving;
        let all = without_signatures + self.verifying;
        report.figure("events", events as f64, "");
        report.time("recomputing, without tries, seals or log", all);
        report.time("of that, reading and parsing", self.parsing);
        report.time("of that, signatures", self.verifying);
        report.time("of that, resolving", self.resolving);
        Recomputing { all, without_signatures, one_signature: self.verifying / events as u32 }
    }
}
