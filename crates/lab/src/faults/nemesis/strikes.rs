//! The faults of processes and of disks, and the questions that a server gets when it comes back.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use rand::Rng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng as Random;
use roomstate_event::EventId;
use serde_json::json;
use tokio::time::timeout;

use super::Nemesis;
use crate::faults::clients::Wanted;
use crate::faults::fault::Fault;
use crate::faults::record::{DiskLoss, Micros};
use crate::faults::rooms::MAIN;
use crate::faults::waiting::{rest, within};
use crate::testbed::{Defects, Machine, disk};

/// How long a fault waits for a server to come back. Only the end of a run insists on it.
const RECOVERY: Duration = Duration::from_secs(10);
const INTERRUPTED_JOIN_PATIENCE: Duration = Duration::from_secs(1);

/// The nemesis, at work on machines.
pub struct Strikes<'a>(pub &'a Nemesis);

impl Strikes<'_> {
    /// A fault that leaves the disk with all that was made durable.
    pub async fn strike(&self, fault: Fault, server: usize, random: &mut Random) -> Result<()> {
        let Nemesis { supervisor, profile, clients, abuse, .. } = self.0;
        let (_turn, machine) = (supervisor.take_turn(server).await?, self.machine(server));
        match fault {
            Fault::Pause => {
                machine.pause(true)?;
                rest(100..3000, random).await;
                return machine.pause(false);
            }
            Fault::SkewedClock => {
                let sign = if random.random() { 1 } else { -1 };
                let seconds = sign * 30_i64.pow(random.random_range(1..=4));
                return machine.change_defects(&|it| it.skew_seconds = seconds);
            }
            Fault::Restart => {
                machine.ask_to_stop()?;
                rest(50..500, random).await;
            }
            Fault::KillMidMerge => {
                let (merge, wait) = ([&abuse.ancient_merge(random)], rest(1..15, random));
                let kill = async {
                    wait.await;
                    machine.kill()
                };
                tokio::join!(clients.save(server, MAIN, &merge), kill).1?;
            }
            Fault::KillMidRecovery => self.interrupt_recovery(server, random).await?,
            Fault::PowerCut | Fault::TornTail => {
                machine.change_defects(&|it| it.fsync_ms = 30)?;
                rest(100..400, random).await;
            }
            Fault::FullDisk | Fault::FailedFsync => {
                let (writes, fsyncs) = (random.random_range(1..20), random.random_range(1..4));
                machine.change_defects(&|it| match fault {
                    Fault::FullDisk => it.writes_fail = writes,
                    _ => it.fsyncs_fail = fsyncs,
                })?;
                rest(profile.failing_disk.clone(), random).await;
            }
            _ => {}
        }
        self.switch_off(server)?;
        match fault {
            Fault::PowerCut | Fault::FullDisk | Fault::FailedFsync => {
                machine.cut_power(1.0, random)?
            }
            Fault::TornTail => machine.cut_power(0.1, random)?,
            _ => {}
        }
        rest(profile.downtime.clone(), random).await;
        self.bring_back(server, random).await
    }

    /// The last writes of all servers are lost at once. So no copy can cover for an answer that
    /// left before its write was durable.
    pub async fn black_out(&self, random: &mut Random) -> Result<()> {
        let Nemesis { supervisor, profile, .. } = self.0;
        let (machines, mut turns) = (&supervisor.machines, Vec::new());
        for server in 0..machines.len() {
            turns.push(supervisor.take_turn(server).await?);
        }
        let endanger = |defects: &mut Defects| match profile.can_cut_power {
            true => defects.fsync_ms = 100,
            false => defects.writes_fail = 1,
        };
        machines.iter().try_for_each(|machine| machine.change_defects(&endanger))?;
        rest(profile.before_blackout.clone(), random).await;
        machines.iter().try_for_each(|machine| machine.pause(true))?;
        for (server, machine) in machines.iter().enumerate() {
            self.switch_off(server)?;
            machine.cut_power(1.0, random)?;
            machine.start()?;
        }
        Ok(())
    }

    /// Kills a newcomer or its contact, and tells which. There may be no join left to interrupt.
    pub async fn kill_mid_join(&self, contact: usize, random: &mut Random) -> Result<Vec<usize>> {
        let Nemesis { supervisor, clients, load, .. } = self.0;
        let Some((newcomer, room)) = load.take_join() else { return Ok(Vec::new()) };
        let victim = if random.random() { newcomer } else { contact };
        let (_turn, via) = (supervisor.take_turn(victim).await?, [&*clients.servers[contact].name]);
        let kill = async {
            rest(2..8 << random.random_range(0..6), random).await;
            self.switch_off(victim)?;
            self.bring_back(victim, random).await
        };
        tokio::join!(clients.join(newcomer, room, &via, INTERRUPTED_JOIN_PATIENCE), kill).1?;
        Ok(vec![victim])
    }

    pub async fn lose_disk(&self, fault: Fault, server: usize, random: &mut Random) -> Result<()> {
        let Nemesis { supervisor, clients, profile, abuse, .. } = self.0;
        let (mut turn, machine) = (supervisor.take_turn(server).await?, self.machine(server));
        if fault == Fault::OldDisk {
            machine.with_disk(&mut disk::back_up)?;
            rest(profile.age_of_old_disk.clone(), random).await;
        } else if fault == Fault::DestroyAfterAck {
            // Half the time it is cut off, and so must not acknowledge.
            self.isolate(server, random.random());
            let event = match profile.merges_are_cheap && random.random() {
                true => abuse.ancient_merge(random),
                false => abuse.orphans(1, random).remove(0),
            };
            clients.save(server, MAIN, &[&event]).await;
        } else if fault == Fault::WipeAfterCutOff {
            self.send_without_replicas(server, random).await;
        }
        self.switch_off(server)?;
        machine.with_disk(&mut |data| match fault {
            Fault::OldDisk => disk::go_back(data),
            Fault::FlippedBits if random.random_bool(0.3) => {
                disk::flip_bits(data, random).and_then(|()| disk::damage_quietly(data, random))
            }
            Fault::FlippedBits => disk::flip_bits(data, random),
            _ => disk::wipe(data),
        })?;
        // Damage may come to light at any later time.
        let (now, is_damaged) = (clients.now(), fault == Fault::FlippedBits);
        turn.disk_is_bad |= is_damaged;
        let time = now..if is_damaged { Micros::MAX } else { now };
        clients.record().disk_losses.push(DiskLoss { server, time });
        if random.random_bool(0.3) {
            self.interrupt_recovery(server, random).await?;
        }
        if fault == Fault::WipeAfterCutOff {
            // Only its replicas can now give back what it has acknowledged.
            self.cut_links(server, clients.cast.newcomer_numbers());
        }
        self.bring_back(server, random).await?;
        self.cut_links(server, []);
        Ok(())
    }

    /// A copy at a server that is no replica must not count.
    async fn send_without_replicas(&self, server: usize, random: &mut Random) {
        let clients = &self.0.clients;
        self.cut_links(server, clients.cast.replicas());
        let user = clients.user("last", server);
        let content =
            json!({"membership": "join", "displayname": random.random::<u64>().to_string()});
        let join =
            json!({"sender": user, "type": "m.room.member", "state_key": user, "content": content});
        clients.send(server, clients.rooms.len() - 1, &join).await;
    }

    fn cut_links(&self, server: usize, others: impl IntoIterator<Item = usize>) {
        let links = others.into_iter().flat_map(|other| [(server, other), (other, server)]);
        self.0.testbed.conditions().cut_links = links.collect();
    }

    /// Each start ends early, and some at a write.
    async fn interrupt_recovery(&self, server: usize, random: &mut Random) -> Result<()> {
        let (machine, profile) = (self.machine(server), self.0.profile);
        for longest in profile.interrupted_starts {
            self.switch_off(server)?;
            if profile.has_flaky_disks && random.random() {
                machine.change_defects(&|it| it.writes_fail = 30)?;
            }
            machine.start()?;
            rest(1..longest, random).await;
        }
        self.switch_off(server)
    }

    fn machine(&self, server: usize) -> &dyn Machine {
        &*self.0.supervisor.machines[server]
    }

    /// Kills a server, and mends its disk.
    fn switch_off(&self, server: usize) -> Result<()> {
        self.machine(server).kill()?;
        let mend = |it: &mut Defects| {
            *it = Defects { skew_seconds: it.skew_seconds, ..Defects::default() }
        };
        self.machine(server).change_defects(&mend)
    }

    fn isolate(&self, server: usize, is_isolated: bool) {
        let testbed = &self.0.testbed;
        let has_changed = match is_isolated {
            true => testbed.conditions().isolated.insert(server),
            false => testbed.conditions().isolated.remove(&server),
        };
        if has_changed {
            testbed.note(&format!("s{server} is cut off: {is_isolated}"));
        }
    }

    /// Starts a server, and questions it at once. Half the time it is cut off meanwhile, so that
    /// its replicas cannot cover for what it has lost.
    async fn bring_back(&self, server: usize, random: &mut Random) -> Result<()> {
        let Nemesis { clients, profile, .. } = self.0;
        self.isolate(server, random.random());
        self.machine(server).start()?;
        rest(profile.before_audit.clone(), random).await;
        within(RECOVERY, || clients.says_yes(server, "/health")).await;
        if server < clients.cast.honest() {
            let questions = self.audit(server, random).into_iter();
            let asking = questions.map(|(room, at)| async move {
                clients.ask(server, room, at, Wanted::None).await;
                if at.is_none() {
                    clients.record().note_audit(server, room);
                }
            });
            let _ = timeout(profile.audit_patience, join_all(asking)).await;
        }
        self.isolate(server, false);
        Ok(())
    }

    /// The last events that a server has acknowledged, and the present of every room.
    fn audit(&self, server: usize, random: &mut Random) -> Vec<(usize, Option<EventId>)> {
        let (record, rooms) = (self.0.clients.record(), 0..self.0.clients.rooms.len());
        let calls = record.calls.iter().rev().filter(|call| call.server == server);
        let saved =
            calls.filter_map(|it| Some((it.room, Some(*it.saved().iter().choose(random)?))));
        saved.take(self.0.profile.audited).chain(rooms.map(|room| (room, None))).collect()
    }
}
