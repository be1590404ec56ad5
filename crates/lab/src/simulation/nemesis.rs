//! The faults of one seed: those of processes, of the network and of clients side by side, and
//! the loss of one disk. One copy elsewhere promises no more than that.
//!
//! Each seed draws only some kinds. A bug that needs one fault twice and another not at all is
//! rarely found by a run that has everything.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use futures::try_join;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Random;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep, timeout};

use super::clients::Clients;
use super::load::Load;
use super::machine::Machine;
use super::platform::Defects;
use super::trace::{self, now};
use crate::faults::clients::Wanted;
use crate::faults::nemesis::Fault::{self, *};
use crate::faults::record::{DiskLoss, Injected};
use crate::faults::weather::Trouble;

const PROCESS: &[Fault] =
    &[Kill, Pause, KillMidRecovery, Blackout, FullDisk, FailedFsync, SkewedClock];
const NETWORK: &[Fault] = &[Partition, OneWayPartition, Delay, Loss];
const ABUSE: &[Fault] = &[Flood, AncientMerge];
const DISK: &[Fault] = &[EmptyDisk, OldDisk, FlippedBits, DestroyAfterAck];
/// How many of a server's last acknowledgements are looked up when it comes back.
const AUDITED: usize = 6;

pub struct Nemesis<'a> {
    clients: &'a Clients,
    load: &'a Load<'a>,
    machines: &'a [RefCell<Machine>],
    /// Whoever does something to a machine holds its lock meanwhile.
    locks: Vec<Mutex<()>>,
}

impl<'a> Nemesis<'a> {
    pub fn new(clients: &'a Clients, load: &'a Load, machines: &'a [RefCell<Machine>]) -> Self {
        Self { clients, load, machines, locks: machines.iter().map(|_| Mutex::new(())).collect() }
    }

    /// Injects faults for about so long, and leaves none behind.
    pub async fn play(&self, length: Duration, random: &mut Random) -> Result<()> {
        let (end, mut fork) = (Instant::now() + length, || Random::from_rng(random));
        let [process, network, abuse] =
            [PROCESS, NETWORK, ABUSE].map(|it| self.lane(it, end, fork()));
        let disk = async {
            let mut random = fork();
            sleep(length.mul_f64(random.random_range(0.2..0.8))).await;
            let is_first = self.clients.record.borrow().disk_losses.is_empty();
            match DISK.get(random.random_range(0..=DISK.len())).filter(|_| is_first) {
                Some(&fault) => self.inject(fault, &mut random).await,
                None => Ok(()),
            }
        };
        try_join!(process, network, abuse, disk)?;
        self.machines.iter().for_each(|machine| machine.borrow_mut().defects = Defects::default());
        trace::note("! the faults are over");
        Ok(())
    }

    /// Restarts the servers that end by themselves, for as long as it is polled.
    pub async fn supervise(&self) -> Result<()> {
        loop {
            sleep(Duration::from_millis(200)).await;
            for (server, lock) in self.locks.iter().enumerate() {
                if lock.try_lock().is_ok() {
                    self.revive(server)?;
                }
            }
        }
    }

    fn revive(&self, server: usize) -> Result<()> {
        let crash = self.machines[server].borrow_mut().revive()?;
        self.clients.record.borrow_mut().crashes.extend(crash);
        Ok(())
    }

    async fn lane(&self, kinds: &[Fault], end: Instant, mut random: Random) -> Result<()> {
        let deck: Vec<_> = kinds.iter().filter(|_| random.random_bool(0.6)).collect();
        // The first moments are calm, so that there is something to lose.
        rest(1000..2000, &mut random).await;
        while Instant::now() < end {
            if let Some(&&fault) = deck.choose(&mut random) {
                self.inject(fault, &mut random).await?;
            }
            rest(200..2000, &mut random).await;
        }
        Ok(())
    }

    async fn inject(&self, fault: Fault, random: &mut Random) -> Result<()> {
        let (cast, began) = (self.clients.cast, now());
        let [resident, anyone] = [cast.residents, cast.all()].map(|it| random.random_range(0..it));
        let servers = match fault {
            Blackout => (0..cast.all()).collect(),
            _ if NETWORK.contains(&fault) => {
                (0..cast.all()).filter(|it| *it == resident || random.random_bool(0.3)).collect()
            }
            _ if PROCESS.contains(&fault) => vec![anyone],
            _ => vec![resident],
        };
        trace::note(format_args!("! {fault:?} of {servers:?}"));
        match fault {
            Blackout => self.black_out(random).await?,
            Flood | AncientMerge => {
                self.clients.save(resident, &[&self.load.odd_event(fault == Flood, random)]).await;
            }
            _ if NETWORK.contains(&fault) => self.trouble(fault, &servers, random).await,
            _ if PROCESS.contains(&fault) => self.strike(fault, anyone, random).await?,
            _ => self.lose_disk(fault, resident, random).await?,
        }
        trace::note(format_args!("! {fault:?} of {servers:?} is over"));
        self.clients.record.borrow_mut().faults.push(Injected {
            fault,
            servers,
            time: began..now(),
        });
        Ok(())
    }

    async fn trouble(&self, fault: Fault, side: &[usize], random: &mut Random) {
        let conditions = &self.clients.network.conditions;
        conditions.lock().side = side.to_vec();
        conditions.lock().trouble = Some(match fault {
            Partition => Trouble::Cut,
            OneWayPartition if random.random() => Trouble::Mute,
            OneWayPartition => Trouble::NoCalls,
            Delay => Trouble::Slow(Duration::from_millis(random.random_range(20..1500))),
            _ => Trouble::Lossy(random.random_range(0.05..0.5)),
        });
        // Some last until the servers' timeouts have run out.
        let longest = if random.random_bool(0.1) { 15_000 } else { 3000 };
        rest(300..longest, random).await;
        conditions.lock().trouble = None;
    }

    /// A fault that leaves the disk with all that was made durable.
    async fn strike(&self, fault: Fault, server: usize, random: &mut Random) -> Result<()> {
        let (_held, machine) = (self.take(server).await?, &self.machines[server]);
        match fault {
            Pause => {
                machine.borrow_mut().is_paused = true;
                rest(100..3000, random).await;
                machine.borrow_mut().is_paused = false;
                return Ok(());
            }
            SkewedClock => {
                let sign = if random.random() { 1 } else { -1 };
                machine.borrow_mut().defects.skew_seconds =
                    sign * 30_i64.pow(random.random_range(1..=4));
                return Ok(());
            }
            KillMidRecovery => self.interrupt_recovery(server, random).await?,
            FullDisk | FailedFsync => {
                let defects = &mut machine.borrow_mut().defects;
                match fault {
                    FullDisk => defects.writes_fail = random.random_range(1..20),
                    _ => defects.fsyncs_fail = random.random_range(1..4),
                }
            }
            _ => {}
        }
        if matches!(fault, FullDisk | FailedFsync) {
            rest(100..1000, random).await;
        }
        self.switch_off(server)?;
        rest(0..800, random).await;
        self.bring_back(server, random).await
    }

    /// No disk takes another write, and soon after all servers are dead. So no copy can cover for
    /// an answer that left before its write.
    async fn black_out(&self, random: &mut Random) -> Result<()> {
        let mut held = Vec::new();
        for server in 0..self.machines.len() {
            held.push(self.take(server).await?);
        }
        self.machines.iter().for_each(|machine| machine.borrow_mut().defects.writes_fail = 1);
        rest(100..500, random).await;
        for server in 0..self.machines.len() {
            self.switch_off(server)?;
            self.machines[server].borrow_mut().start()?;
        }
        Ok(())
    }

    async fn lose_disk(&self, fault: Fault, server: usize, random: &mut Random) -> Result<()> {
        let (_held, machine) = (self.take(server).await?, &self.machines[server]);
        if fault == OldDisk {
            machine.borrow().back_up()?;
            rest(500..3000, random).await;
        } else if fault == DestroyAfterAck {
            // Half the time it is cut off, and so must not acknowledge.
            self.isolate(server, random.random());
            self.clients.save(server, &[&self.load.odd_event(random.random(), random)]).await;
        }
        self.switch_off(server)?;
        match fault {
            OldDisk => machine.borrow().go_back()?,
            FlippedBits => machine.borrow_mut().damage(random)?,
            _ => machine.borrow().wipe()?,
        }
        // Damage may come to light at any later time.
        let time = now()..if fault == FlippedBits { u64::MAX } else { now() };
        self.clients.record.borrow_mut().disk_losses.push(DiskLoss { server, time });
        if random.random_bool(0.3) {
            self.interrupt_recovery(server, random).await?;
        }
        self.bring_back(server, random).await
    }

    /// Each start ends early, and some at a write.
    async fn interrupt_recovery(&self, server: usize, random: &mut Random) -> Result<()> {
        for longest in [20, 100, 500] {
            self.switch_off(server)?;
            self.machines[server].borrow_mut().defects.writes_fail = 30 * random.random_range(0..2);
            self.machines[server].borrow_mut().start()?;
            rest(1..longest, random).await;
        }
        self.switch_off(server)
    }

    async fn take(&self, server: usize) -> Result<MutexGuard<'_, ()>> {
        let held = self.locks[server].lock().await;
        self.revive(server).map(|()| held)
    }

    /// Kills a server, and mends its disk.
    fn switch_off(&self, server: usize) -> Result<()> {
        let mut machine = self.machines[server].borrow_mut();
        machine.defects =
            Defects { skew_seconds: machine.defects.skew_seconds, ..Defects::default() };
        machine.kill()
    }

    fn isolate(&self, server: usize, is_isolated: bool) {
        let isolated = &mut self.clients.network.conditions.lock().isolated;
        if if is_isolated { isolated.insert(server) } else { isolated.remove(&server) } {
            trace::note(format_args!("! s{server} is cut off: {is_isolated}"));
        }
    }

    /// Starts a server, and questions it at once. Half the time it is cut off meanwhile, so that
    /// its peers cannot cover for what it has lost.
    async fn bring_back(&self, server: usize, random: &mut Random) -> Result<()> {
        self.isolate(server, random.random());
        self.machines[server].borrow_mut().start()?;
        rest(20..400, random).await;
        let saved: Vec<_> = {
            let record = self.clients.record.borrow();
            let calls = record.calls.iter().rev().filter(|call| call.server == server);
            let saved =
                calls.filter_map(|it| Some((it.room, Some(*it.saved().iter().choose(random)?))));
            saved.take(AUDITED).collect()
        };
        let current = (0..self.clients.rooms.len()).map(|room| (room, None));
        let questions =
            saved.into_iter().chain(current).filter(|_| server < self.clients.cast.honest());
        let asking = questions.map(|(room, at)| self.clients.ask(server, room, at, Wanted::None));
        let _ = timeout(Duration::from_secs(1), join_all(asking)).await;
        self.isolate(server, false);
        Ok(())
    }
}

async fn rest(milliseconds: Range<u64>, random: &mut Random) {
    sleep(Duration::from_millis(random.random_range(milliseconds))).await;
}
