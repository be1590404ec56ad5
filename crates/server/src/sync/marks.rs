//! How a server finds out that its disk has gone back in time.
//!
//! A disk cannot tell how old it is, but a peer can. Each run of a server has a random number and
//! a counter, which it writes to its disk and then leaves with its peers. A peer that holds a mark
//! which the disk has never reached has seen a later disk. A first start meets no mark at all.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use roomstate_federation::MatrixError;
use roomstate_store::Cause;
use serde::{Deserialize, Serialize};

use crate::{Server, errors};

/// The least time between two ticks, each of which costs an fsync here and on the peers.
pub(super) const TICK: Duration = Duration::from_millis(500);
/// The last tick of each of our runs.
const RUNS_SHELF: &str = "runs";
/// The last mark of each configured peer.
const MARKS_SHELF: &str = "marks";

/// A moment in the life of a server's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub(super) run: u32,
    pub(super) tick: u64,
}

#[derive(Default)]
pub(super) struct Marks {
    /// The peers whose mark has been looked at in this run. Only those are given a new one.
    examined: Mutex<HashSet<String>>,
    /// The last tick that is durable, when that was, and how many events were held then.
    last: tokio::sync::Mutex<Option<(u64, Instant, usize)>>,
}

impl Marks {
    pub fn has_examined(&self, peer: &str) -> bool {
        self.examined.lock().contains(peer)
    }
}

impl Server {
    /// The mark to leave with a peer. It moves on only if events have come, so that an idle server
    /// writes nothing.
    pub(super) async fn mark_for(&self, peer: &str) -> Result<Option<Mark>, MatrixError> {
        if !self.sync.marks.has_examined(peer) {
            return Ok(None);
        }
        let in_rooms = self.rooms().into_iter().map(|room| room.summary());
        let held = self.parked.len() + in_rooms.map(|it| it.resolved + it.waiting).sum::<usize>();
        let (run, mut last) = (self.sync.epoch, self.sync.marks.last.lock().await);
        if last.is_none_or(|(_, at, held_then)| held_then != held && at.elapsed() >= TICK) {
            let tick = last.map_or(0, |(tick, ..)| tick + 1);
            let (name, value) = (run.to_be_bytes(), tick.to_be_bytes());
            self.records().run(move |records| records.put(RUNS_SHELF, &name, &value)).await?;
            *last = Some((tick, Instant::now(), held));
        }
        Ok(last.map(|(tick, ..)| Mark { run, tick }))
    }

    /// Looks at the mark that a peer holds for us, and begins to rebuild if it is from a later disk.
    pub(super) async fn examine(&self, peer: &str, mark: Option<Mark>) -> Result<(), MatrixError> {
        if let Some(Mark { run, tick }) = mark.filter(|_| !self.sync.marks.has_examined(peer)) {
            let stored = self.records().run(move |it| it.get(RUNS_SHELF, &run.to_be_bytes()));
            let reached = stored.await?.and_then(|it| it.try_into().ok()).map(u64::from_be_bytes);
            if reached < Some(tick) {
                let detail = format!("this disk is empty or old: {peer} has seen a later one");
                let losses = self.losses().clone();
                let record = move || losses.record(None, Cause::OldDisk, detail);
                errors::blocking(move || record().map_err(errors::unavailable)).await?;
            }
        }
        self.sync.marks.examined.lock().insert(peer.into());
        Ok(())
    }

    /// Keeps a peer's new mark, if it gives one, and returns the one before.
    pub(super) async fn swap_mark(
        &self,
        peer: String,
        new: Option<Mark>,
    ) -> Result<Option<Mark>, MatrixError> {
        self.records()
            .run(move |records| {
                let held = records.get(MARKS_SHELF, peer.as_bytes())?;
                let held = held.and_then(|json| serde_json::from_slice(&json).ok());
                if new.is_some() && new != held {
                    records.put(MARKS_SHELF, peer.as_bytes(), &serde_json::to_vec(&new)?)?;
                }
                Ok(held)
            })
            .await
    }
}
