//! One of three replicas stays away. The other two restart, and must serve again without an operator.
//!
//! Then it returns, and one of the two is put back to the time when it was out.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng as Random;
use serde_json::{Value, json};

use super::{GROUP, Loss, NAMES, PATIENCE, ROOM, Story};
use crate::faults::clients::Wanted;
use crate::faults::fault::Fault;
use crate::faults::promise::Promise;
use crate::faults::record::Got;
use crate::faults::waiting::{rest, within};
use crate::testbed::disk;

/// After so long a restart must no longer wait for a silent replica.
const ABSENCE: Duration = Duration::from_secs(60);

impl Story {
    pub(super) async fn do_without_a_replica(&mut self, random: &mut Random) -> Result<()> {
        let (supervisor, mut roles) =
            (self.supervisor.clone(), [0, 1, 2].map(|it| GROUP.start + it));
        roles.shuffle(random);
        let ([one, other, gone], machines) = (roles, &supervisor.machines);
        if !self.converge().await {
            return Ok(());
        }
        let turns = futures::future::try_join_all(roles.map(|it| supervisor.take_turn(it))).await?;
        // The only copy of this event goes with the replica.
        self.testbed.conditions().isolated.extend([other]);
        self.rename(one, random).await?;
        let (began, is_killed) = (self.clients.now(), random.random_bool(0.5));
        self.testbed.conditions().isolated = [gone].into();
        if is_killed {
            machines[gone].kill()?;
        }
        let end = tokio::time::Instant::now() + ABSENCE;
        while tokio::time::Instant::now() < end {
            self.rename(roles[random.random_range(0..2)], random).await?;
            rest(0..4000, random).await;
        }
        if self.says_caught_up(gone).await {
            self.findings
                .add(Promise::NoGuess, format!("server {gone} is cut off, and says `caught_up`"));
        }
        for server in (0..NAMES).filter(|it| *it != gone) {
            if !within(PATIENCE, || self.says_caught_up(server)).await {
                self.findings
                    .add(Promise::Converges, format!("server {server} never says `caught_up`"));
            }
        }
        for servers in [vec![one], vec![other], vec![one, other]] {
            let (began, last) = (self.clients.now(), self.rename(one, random).await?);
            servers.iter().try_for_each(|it| machines[*it].kill())?;
            machines[servers[0]].with_disk(&mut disk::back_up)?;
            servers.iter().try_for_each(|it| machines[*it].start())?;
            for &server in &servers {
                self.question(server, &[last], Duration::from_secs(1)).await;
                if !within(PATIENCE, || self.clients.says_yes(server, "/ready")).await {
                    let what =
                        format!("server {server} waits for server {gone}, which is long gone");
                    self.findings.add(Promise::Converges, what);
                    return Ok(());
                }
            }
            self.note_fault(Fault::Kill, servers, began);
        }
        self.testbed.conditions().isolated.clear();
        if is_killed {
            machines[gone].start()?;
        }
        self.note_fault(if is_killed { Fault::Kill } else { Fault::Partition }, vec![gone], began);
        if self.converge().await {
            // This is acknowledged only once the replica counts again.
            self.rename(gone, random).await?;
            rest(10_000..15_000, random).await;
            for server in roles {
                if !within(PATIENCE, || self.counts_all_replicas(server)).await {
                    let what = format!("server {server} never lets server {gone} back in");
                    self.findings.add(Promise::Converges, what);
                    return Ok(());
                }
            }
            let began = self.clients.now();
            self.lose(one, &*machines[one], Loss::Machine, random).await?;
            self.note_fault(Fault::OldDisk, vec![one], began);
            drop(turns);
            self.converge().await;
        }
        Ok(())
    }

    async fn counts_all_replicas(&self, server: usize) -> bool {
        let body = self.clients.fetch(server, "/_roomstate/v1/status", None).await;
        let status = body.ok().and_then(|it| serde_json::from_slice::<Value>(&it).ok());
        // A replica on its way back is no longer out, but counts only once nobody is awaited.
        status.is_some_and(|it| it["out_of_sync"].is_null() && it["awaited_peers"] == json!([]))
    }

    async fn says_caught_up(&self, server: usize) -> bool {
        let present = self.clients.ask(server, ROOM, None, Wanted::None).await;
        matches!(present, Got::State(state) if state.caught_up == Some(true))
    }
}
