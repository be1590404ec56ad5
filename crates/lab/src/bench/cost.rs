//! What one join costs in a room of this size. Run it at several scales to see what grows.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use roomstate_event::EventId;
use serde_json::Value;

use super::harbor::Harbor;
use super::joining::newcomer::catch_up;
use super::joining::newcomers::{Newcomers, Visitors};
use super::joining::{Stock, runtime};
use super::report::{Report, quantile};
use super::rooms::resolved;
use super::server::pinned;

/// Few enough that joins seldom share any work.
const RATE: usize = 200;
const ROUNDS: usize = 3;

pub fn run(harbor: &Harbor, seed: u64, report: &mut Report) -> Result<()> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut stock = Stock::new(harbor, &mut random)?;
    let Stock { scene, folder, oracle } = &mut stock;
    let (events, state) = (oracle.len(), oracle.state_after(&oracle.heads())?);
    report.figure("events", events as f64, "");
    report.figure("entries", oracle.entries(state) as f64, "");

    let server = scene.start(folder.path(), scene.resident.server(), 0)?;
    report.figure("a resident's memory", server.metric("resident_bytes")? / 1048576.0, "MiB");
    let (mut times, busy) = (Vec::new(), server.busy());
    let claims = runtime()?.block_on(async {
        let mut newcomers =
            Newcomers::gather(scene, oracle.room_ref(), Visitors::Strangers, Vec::new()).await?;
        for _ in 0..ROUNDS {
            times.extend(newcomers.arrive(RATE, &mut random).await?);
        }
        anyhow::Ok(newcomers.claims)
    })?;
    if let Some((before, after)) = busy.zip(server.busy()) {
        report
            .time("stage 1: the resident's processor time", (after - before) / times.len() as u32);
    }
    report.time("stage 1: p50", quantile(&times, 0.5));
    for (part, name) in ["certificate", "welcome"].into_iter().enumerate() {
        let bytes: Vec<_> = claims.iter().map(|claimed| claimed.bytes[part]).collect();
        report.figure(&format!("stage 1: {name}, p50"), quantile(&bytes, 0.5) as f64, "bytes");
        report.figure(&format!("stage 1: {name}, p99"), quantile(&bytes, 0.99) as f64, "bytes");
    }
    catch_up(oracle, &server.url, events)?;
    let all_true = claims.len() == times.len() && claims.iter().all(|it| it.is_true(oracle));
    report.check("every join has a true welcome", all_true);
    drop(server);
    whole_state(&mut stock, events, report)
}

/// `roomstate join` on one core, through two residents that have not served the state before.
fn whole_state(stock: &mut Stock, events: usize, report: &mut Report) -> Result<()> {
    let [contact, _witness] = stock.scene.start_pair(stock.folder.path())?;
    let (folder, mut command) = (tempfile::tempdir()?, pinned(2)?);
    command.args(["join", stock.oracle.room_id(), "--trial", "--json", "--until", "whole-state"]);
    command.args(["--via", stock.scene.resident.server(), "--witness", stock.scene.peer.server()]);
    let output = command.current_dir(&folder).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let statuses = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let status = statuses.last().context("the join has printed nothing")??;
    let took = Duration::from_millis(status["elapsed_ms"].as_u64().context("no time")?);
    report.time("stages 1 and 2", took);

    catch_up(&mut stock.oracle, &contact.url, events)?;
    let join: EventId = serde_json::from_value(status["event_id"].clone())?;
    let truth = resolved(&mut stock.oracle, &join)?;
    let is_whole = status["stage"] == "whole_state" && status["entries_fetched"] == truth.entries;
    let is_true = status["state_hash"] == *truth.state_hash.to_string();
    report.check("the newcomer holds the true state", is_whole && is_true);
    Ok(())
}
