//! The faults. Several go on at once, each kind drawn in its turn from a shuffled deck.
//!
//! Servers keep one copy elsewhere, so they promise to survive the loss of one disk at a time. The
//! next disk is therefore lost only once the last one's server says that it is ready.

use std::sync::{Mutex, MutexGuard};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use roomstate_event::Pdu;
use rustix::process::Signal;
use serde::Serialize;

use super::abuse::Abuse;
use super::clients::{Clients, Wanted, locked};
use super::hardware::Switch;
use super::load::Load;
use super::machine::{Federation, Machine};
use super::record::{DiskLoss, Got, Injected, Micros};
use super::rooms::MAIN;
use super::weather::Trouble;

/// How many of a server's last acknowledgements are looked up when it comes back.
const AUDITED: usize = 24;
/// How long a fault waits for a server to come back. Only the end of a run insists on it.
const RECOVERY: Duration = Duration::from_secs(10);

/// How long after the end of the other faults the disk faults may still take.
const REBUILDING: Micros = 120_000_000;

/// Something that is done to the servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    Kill,
    Pause,
    /// SIGTERM, and a start soon after.
    Restart,
    KillMidJoin,
    KillMidMerge,
    KillMidRecovery,
    /// Every write that no fsync has followed is lost.
    PowerCut,
    /// Some sectors of those writes are lost.
    TornTail,
    /// All servers lose power at once, so no copy can cover for a write that was not durable.
    Blackout,
    FullDisk,
    FailedFsync,
    SkewedClock,
    EmptyDisk,
    OldDisk,
    FlippedBits,
    /// A machine and its disk are gone just after an acknowledgement.
    DestroyAfterAck,
    Partition,
    OneWayPartition,
    Delay,
    Loss,
    /// Events that cannot be resolved, from the operator and from a stranger.
    Flood,
    AncientMerge,
    SlowReaders,
}

/// Faults of one lane follow each other, and the lanes run side by side.
#[derive(Clone, Copy, PartialEq)]
pub enum Lane {
    Process,
    Disk,
    Network,
    Abuse,
}

impl Fault {
    pub fn lane(self) -> Lane {
        use Fault::*;
        match self {
            EmptyDisk | OldDisk | FlippedBits | DestroyAfterAck => Lane::Disk,
            Partition | OneWayPartition | Delay | Loss => Lane::Network,
            Flood | AncientMerge | SlowReaders => Lane::Abuse,
            _ => Lane::Process,
        }
    }
}

pub struct Nemesis<'a> {
    pub clients: &'a Clients,
    pub load: &'a Load<'a>,
    pub federation: &'a Federation,
    pub abuse: &'a Abuse<'a>,
    /// The server that lost its disk last.
    pub rebuilding: Mutex<Option<usize>>,
}

type Random = ChaCha8Rng;

impl Nemesis<'_> {
    /// Injects each of the faults once, and then more until the time is up.
    pub fn play(&self, faults: &[Fault], until: Micros, random: &mut Random) -> Result<()> {
        let (mut deck, mut first) = (faults.to_vec(), true);
        while !deck.is_empty() && (first || self.clients.now() < until) {
            deck.shuffle(random);
            for &fault in deck.iter().take_while(|_| first || self.clients.now() < until) {
                rest(100..700, random);
                // A disk fault may have to wait for the other lanes to end, and the first ones do.
                while fault.lane() == Lane::Disk && !self.is_rebuilt() {
                    if self.clients.now() > until + if first { REBUILDING } else { 0 } {
                        return Ok(());
                    }
                    rest(20..40, random);
                }
                let began = self.clients.now();
                let servers = self.inject(fault, random)?;
                self.note(fault, servers, began);
            }
            first = false;
        }
        Ok(())
    }

    /// Cuts the servers in two halves for a long time.
    pub fn partition(&self, length: Duration) {
        let (began, side) = (self.clients.now(), (0..self.federation.machines.len()).step_by(2));
        self.note(Fault::Partition, self.trouble(Trouble::Cut, side.collect(), length), began);
    }

    /// Restarts the servers that have ended by themselves.
    pub fn supervise(&self) -> Result<()> {
        for machine in &self.federation.machines {
            if let Ok(mut machine) = machine.try_lock() {
                self.revive(&mut machine)?;
            }
        }
        Ok(())
    }

    fn revive(&self, machine: &mut Machine) -> Result<()> {
        let crash = machine.revive()?;
        self.clients.record().crashes.extend(crash);
        Ok(())
    }

    fn note(&self, fault: Fault, servers: Vec<usize>, began: Micros) {
        if !servers.is_empty() {
            let time = began..self.clients.now();
            self.clients.record().faults.push(Injected { fault, servers, time });
        }
    }

    /// Gives the servers that were struck, which are none if there was no occasion.
    fn inject(&self, fault: Fault, random: &mut Random) -> Result<Vec<usize>> {
        let resident = random.random_range(0..self.clients.residents);
        let trouble = match fault {
            Fault::Partition => Trouble::Cut,
            Fault::OneWayPartition if random.random() => Trouble::Mute,
            Fault::OneWayPartition => Trouble::NoCalls,
            Fault::Delay => Trouble::Slow(Duration::from_millis(random.random_range(20..1500))),
            Fault::Loss => Trouble::Lossy(random.random_range(0.01..0.3)),
            Fault::Blackout => return self.black_out(random),
            Fault::KillMidJoin => return self.kill_mid_join(resident, random),
            _ if fault.lane() == Lane::Disk => return self.lose_disk(fault, resident, random),
            _ if fault.lane() == Lane::Abuse => {
                self.abuse.inject(fault, resident, random)?;
                return Ok(vec![resident]);
            }
            _ => {
                let anyone = random.random_range(0..self.clients.servers.len());
                let is_anyone = fault != Fault::KillMidMerge && random.random_bool(0.4);
                let server = if is_anyone { anyone } else { resident };
                self.strike(fault, server, random)?;
                return Ok(vec![server]);
            }
        };
        let others = (0..self.federation.machines.len()).filter(|_| random.random_bool(0.3));
        let side = others.filter(|&other| other != resident).chain([resident]).collect();
        Ok(self.trouble(trouble, side, Duration::from_millis(random.random_range(500..3000))))
    }

    fn trouble(&self, trouble: Trouble, side: Vec<usize>, length: Duration) -> Vec<usize> {
        let weather = &self.federation.weather;
        weather.conditions().side = side.clone();
        weather.conditions().trouble = Some(trouble);
        sleep(length);
        weather.conditions().trouble = None;
        side
    }

    /// A fault that leaves the disk with all that was made durable.
    fn strike(&self, fault: Fault, server: usize, random: &mut Random) -> Result<()> {
        let mut machine = self.take(server)?;
        match fault {
            Fault::Pause => {
                machine.signal(Signal::STOP)?;
                rest(100..3000, random);
                return machine.signal(Signal::CONT);
            }
            Fault::SkewedClock => {
                let seconds =
                    30_i64.pow(random.random_range(1..=4)) * [-1, 1][random.random_range(0..2)];
                return machine.hardware.set(Switch::SkewSeconds, seconds);
            }
            Fault::Restart => {
                machine.signal(Signal::TERM)?;
                rest(50..500, random);
                machine.kill();
            }
            Fault::KillMidMerge => thread::scope(|scope| {
                let merge = self.abuse.ancient_merge(random);
                scope.spawn(move || self.clients.save(server, MAIN, &[&merge]));
                rest(1..15, random);
                machine.kill();
            }),
            Fault::KillMidRecovery => interrupt_recovery(&mut machine, random)?,
            Fault::PowerCut | Fault::TornTail => {
                machine.hardware.set(Switch::FsyncMs, 30)?;
                rest(100..400, random);
                machine.kill();
                machine.hardware.set(Switch::FsyncMs, 0)?;
                machine
                    .hardware
                    .cut_power(if fault == Fault::PowerCut { 1.0 } else { 0.1 }, random)?;
            }
            Fault::FullDisk | Fault::FailedFsync => {
                let switch =
                    if fault == Fault::FullDisk { Switch::DiskFull } else { Switch::FsyncFails };
                machine.hardware.set(switch, 1)?;
                rest(300..1500, random);
                machine.kill();
                machine.hardware.set(switch, 0)?;
                machine.hardware.cut_power(1.0, random)?;
            }
            _ => machine.kill(),
        }
        rest(0..500, random);
        self.bring_back(server, &mut machine, random)
    }

    fn black_out(&self, random: &mut Random) -> Result<Vec<usize>> {
        let servers: Vec<_> = (0..self.federation.machines.len()).collect();
        let mut machines = servers.iter().map(|&it| self.take(it)).collect::<Result<Vec<_>>>()?;
        machines.iter().try_for_each(|it| it.hardware.set(Switch::FsyncMs, 100))?;
        rest(500..1000, random);
        machines.iter().try_for_each(|it| it.signal(Signal::STOP))?;
        for machine in &mut machines {
            machine.kill();
            machine.hardware.set(Switch::FsyncMs, 0)?;
            machine.hardware.cut_power(1.0, random)?;
            machine.start()?;
        }
        Ok(servers)
    }

    fn kill_mid_join(&self, contact: usize, random: &mut Random) -> Result<Vec<usize>> {
        let Some((newcomer, room)) = self.load.take_join() else { return Ok(Vec::new()) };
        let victim = if random.random() { newcomer } else { contact };
        let mut machine = self.take(victim)?;
        thread::scope(|scope| {
            scope.spawn(|| {
                let via = [&*self.clients.servers[contact].name];
                self.clients.join(newcomer, room, &via, Duration::from_secs(1))
            });
            let longest = 8 << random.random_range(0..6);
            rest(2..longest, random);
            machine.kill();
            self.bring_back(victim, &mut machine, random)
        })?;
        Ok(vec![victim])
    }

    fn is_rebuilt(&self) -> bool {
        locked(&self.rebuilding).is_none_or(|last| self.clients.servers[last].says_yes("/ready"))
    }

    fn lose_disk(&self, fault: Fault, server: usize, random: &mut Random) -> Result<Vec<usize>> {
        // Damage may come to light at any later time, so one server takes it all, and the others
        // can be held to what they said.
        let server = if fault == Fault::FlippedBits { self.clients.residents - 1 } else { server };
        let mut machine = self.take(server)?;
        match fault {
            Fault::OldDisk => {
                machine.kill();
                machine.hardware.back_up()?;
                machine.start()?;
                rest(1000..4000, random);
            }
            Fault::DestroyAfterAck => self.get_acknowledgement(server, random),
            _ => {}
        }
        machine.kill();
        match fault {
            Fault::OldDisk => machine.hardware.go_back()?,
            Fault::FlippedBits => machine.hardware.damage(random)?,
            _ => machine.hardware.wipe()?,
        }
        machine.disk_is_bad |= fault == Fault::FlippedBits;
        let now = self.clients.now();
        let time = now..if fault == Fault::FlippedBits { Micros::MAX } else { now };
        self.clients.record().disk_losses.push(DiskLoss { server, time });
        *locked(&self.rebuilding) = Some(server);
        if random.random_bool(0.3) {
            interrupt_recovery(&mut machine, random)?;
        }
        self.bring_back(server, &mut machine, random)?;
        Ok(vec![server])
    }

    /// Posts a new event, half the time to a server that is cut off and so must not acknowledge it.
    fn get_acknowledgement(&self, server: usize, random: &mut Random) {
        let weather = &self.federation.weather;
        if random.random() {
            weather.conditions().isolated.insert(server);
        }
        let events: Vec<Pdu> = self.abuse.orphans(1, random);
        self.clients.save(server, MAIN, &[&events[0]]);
    }

    fn take(&self, server: usize) -> Result<MutexGuard<'_, Machine>> {
        let mut machine = locked(&self.federation.machines[server]);
        self.revive(&mut machine)?;
        Ok(machine)
    }

    /// Starts a server, and questions it at once. Half the time it is cut off meanwhile, so that
    /// its peers cannot cover for what it has lost.
    fn bring_back(&self, server: usize, machine: &mut Machine, random: &mut Random) -> Result<()> {
        let weather = &self.federation.weather;
        if random.random() {
            weather.conditions().isolated.insert(server);
        }
        machine.start()?;
        within(RECOVERY, || self.clients.servers[server].says_yes("/health"));
        let record = self.clients.record();
        let calls = record.calls.iter().rev().filter(|call| call.server == server);
        let saved =
            calls.filter_map(|call| Some((call.room, *call.saved().iter().choose(random)?)));
        let saved: Vec<_> = saved.take(AUDITED).map(|(room, event)| (room, Some(event))).collect();
        drop(record);
        let current = (0..self.clients.rooms.len()).map(|room| (room, None));
        for (room, at) in saved.into_iter().chain(current) {
            if let Got::Silence = self.clients.ask(server, room, at, Wanted::None) {
                break;
            }
        }
        weather.conditions().isolated.remove(&server);
        Ok(())
    }
}

fn interrupt_recovery(machine: &mut Machine, random: &mut Random) -> Result<()> {
    for longest in [15, 60, 250] {
        machine.kill();
        machine.start()?;
        rest(1..longest, random);
    }
    machine.kill();
    Ok(())
}

pub fn rest(milliseconds: std::ops::Range<u64>, random: &mut impl Rng) {
    sleep(Duration::from_millis(random.random_range(milliseconds)));
}

/// Whether a condition comes true in time.
pub fn within(patience: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let began = std::time::Instant::now();
    while !condition() {
        if began.elapsed() > patience {
            return false;
        }
        sleep(Duration::from_millis(20));
    }
    true
}
