//! The `witnesses` basis: what a newcomer gets for its join.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Finding, Kind, Policy, Trust, chunk};
use roomstate_event::{Pdu, SigningKey};
use roomstate_testkit::generate::Manifest;

use super::{Recomputing, Resident, Sample, kib};
use crate::bench::report::{Report, Target, quantile, timed};

const WITNESSES: usize = 5;
const THRESHOLD: usize = 3;
/// The ordinary joins are those among so many lines before the partition.
const ORDINARY_LINES: usize = 4000;
/// The heal's joins are those in it, and among so many lines after it.
const LINES_AFTER_HEAL: usize = 1000;

/// Certificates for joins, each made as soon as the resident has the join.
pub struct Joins<'a> {
    witnesses: &'a [SigningKey],
    policy: Policy,
    groups: Vec<Group>,
}

struct Group {
    name: &'static str,
    lines: Range<usize>,
    /// With the four entry proofs that a newcomer needs.
    samples: Vec<Sample>,
}

impl<'a> Joins<'a> {
    pub fn new(manifest: &Manifest, servers: &'a [SigningKey]) -> Result<Self> {
        let witnesses = servers.get(..WITNESSES).context("there are too few servers")?;
        let policy = Policy::new(witnesses.iter().map(|key| key.server().into()), THRESHOLD);
        let partition = manifest.partition.as_ref();
        let calm = partition.map_or(manifest.events, |partition| partition.common.end);
        let heal = partition.map(|p| ("at the heal", p.heal.start..p.heal.end + LINES_AFTER_HEAL));
        let groups = [("ordinary", calm.saturating_sub(ORDINARY_LINES)..calm)].into_iter();
        let group = |(name, lines)| Group { name, lines, samples: Vec::new() };
        let groups = groups.chain(heal).map(group).collect();
        Ok(Self { witnesses, policy: policy.map_err(|error| anyhow!(error))?, groups })
    }

    /// The resident has just taken in `event`.
    pub fn after(&mut self, line: usize, event: &Pdu, resident: &mut Resident) -> Result<()> {
        let Some(group) = self.groups.iter_mut().find(|group| group.lines.contains(&line)) else {
            return Ok(());
        };
        if !event.content().contains(r#""membership":"join""#) {
            return Ok(());
        }
        // A witness can sign this before the join exists. Signing the join's seal is cheaper still.
        let statement = resident.room.statement(&At::heads(event.prev_events().iter().copied()))?;
        let signers = self.witnesses[..THRESHOLD].iter();
        let signatures = signers.map(|key| statement.clone().sign(key).signature).collect();
        let anchors = vec![Anchor { claim: statement.claim, signatures }];
        let at = At::Event(event.id());
        let trust = Trust { policy: Some(&self.policy), ..Trust::new(&at, resident.keys) };
        let (mut sample, verified) = resident.sample(Kind::Witnesses, anchors, 1, trust)?;
        add_entries(&mut sample, &verified.finding, event.sender(), resident)?;
        group.samples.push(sample);
        Ok(())
    }

    pub fn report(self, recomputing: &Recomputing, report: &mut Report) {
        for Group { name, samples, .. } in self.groups {
            let name = |figure: &str| format!("witnesses, {name}: {figure}");
            let sizes: Vec<_> = samples.iter().map(|sample| sample.bytes).collect();
            let time = |share, of: &dyn Fn(&Sample) -> Duration| {
                quantile(&samples.iter().map(of).collect::<Vec<_>>(), share)
            };
            report.figure(&name("joins, each with 4 entry proofs"), samples.len() as f64, "");
            report.figure(&name("median size"), kib(quantile(&sizes, 0.5)), "KiB");
            report.aim(
                &name("p99 size"),
                kib(quantile(&sizes, 0.99)),
                "KiB",
                Target::AtMost(128.0),
            );
            report.time(&name("making, median"), time(0.5, &|sample| sample.making));
            let making = time(0.99, &|sample| sample.making).as_secs_f64() * 1e3;
            report.aim(&name("making, p99"), making, "ms", Target::AtMost(1.0));
            let checking = time(0.99, &|sample| sample.checking);
            report.time(&name("checking, p99"), checking);
            let times = [recomputing.all, checking];
            report.ratio(&name("recomputing against that"), times, Target::AtLeast(10_000.0));
            let unsigned = time(0.99, &|sample| sample.checking_without_signatures(recomputing));
            let ratio = recomputing.without_signatures.div_duration_f64(unsigned);
            report.figure(&name("the same without signatures"), ratio, "times");
            report.check(&name("all as the room says"), samples.iter().all(|sample| sample.right));
        }
    }
}

fn add_entries(
    sample: &mut Sample,
    finding: &Finding,
    user: &str,
    Resident { room, .. }: &mut Resident,
) -> Result<()> {
    let state = room.state_at(&finding.at)?;
    let settings = ["m.room.create", "m.room.power_levels", "m.room.join_rules"];
    let keys = settings.map(|event_type| (event_type, "")).into_iter();
    for (event_type, state_key) in keys.chain([("m.room.member", user)]) {
        let proof = timed(&mut sample.making, || room.prove_entry(state, event_type, state_key))?;
        let event = timed(&mut sample.checking, || {
            chunk::check_entry(&proof, &finding.room, finding.state_hash, event_type, state_key)
        })?;
        sample.bytes += proof.len();
        sample.right &= event.map(|event| event.id()) == room.get(state, event_type, state_key);
    }
    Ok(())
}
