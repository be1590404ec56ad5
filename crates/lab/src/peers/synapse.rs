//! Synapse's resolver, in a Python process of its own.

use std::io::{BufWriter, Write};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use roomstate_event::{EventId, Pdu};
use serde_json::json;

use super::{Merge, Timed};
use roomstate_testkit::graph::not_in_all;

const SCRIPT: &str = include_str!("time_synapse.py");

pub(super) fn resolve(merge: &Merge, python: &Path) -> Result<Timed> {
    let mut child = Command::new(python)
        .args(["-c", SCRIPT])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .with_context(|| format!("cannot run {}", python.display()))?;
    let sent = send(merge, child.stdin.take().context("Python has no standard input")?);
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "Synapse's resolver failed: {}", output.status);
    sent?;

    let (seconds, state): (f64, Vec<EventId>) = serde_json::from_slice(&output.stdout)?;
    Ok(Timed { elapsed: Duration::try_from_secs_f64(seconds)?, state: state.into_iter().collect() })
}

/// One line that describes the merge, then a line for each event: its ID, a space, and its JSON.
fn send(merge: &Merge, out: impl Write) -> Result<()> {
    let mut out = BufWriter::new(out);
    let entry = |pdu: &&Pdu| json!([pdu.event_type(), pdu.state_key(), pdu.id()]);
    let states: Vec<Vec<_>> = merge.states.iter().map(|s| s.iter().map(entry).collect()).collect();
    let description = json!({
        "room_id": merge.create.room_id(),
        "version": merge.create.version().to_string(),
        "states": states,
        "auth_difference": not_in_all(&merge.auth_chains),
        "subgraph": merge.subgraph,
    });
    writeln!(out, "{description}")?;
    for pdu in &merge.events {
        writeln!(out, "{} {}", pdu.id(), pdu.to_json())?;
    }
    Ok(out.flush()?)
}
