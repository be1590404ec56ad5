//! Which faults strike whom, and when. Several go on at once, one in each lane.

mod strikes;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Random;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use self::strikes::Strikes;
use super::abuse::Abuse;
use super::clients::Clients;
use super::fault::{Fault, Lane};
use super::load::Load;
use super::profile::Profile;
use super::record::{Injected, Micros};
use super::supervisor::Supervisor;
use super::waiting::{rest, within};
use crate::testbed::weather::Trouble;
use crate::testbed::{Defects, Testbed};

/// How long after the end of the other faults the disk faults may still take.
const REBUILDING: Duration = Duration::from_secs(120);
const CALM_BEFORE_LONG_PARTITION: Duration = Duration::from_secs(5);

/// Which faults a run has, and when.
#[derive(Clone)]
pub enum Dealing {
    /// Each of these in its turn, from a shuffled deck. The next disk is lost only once the last
    /// one's server is ready, since one copy elsewhere promises no more than that.
    InTurn(Vec<Fault>),
    /// Only some kinds, and the loss of one disk at most. A bug that needs one fault twice and
    /// another not at all is rarely found by a run that has everything.
    SomeKinds,
    /// Nothing but one partition, for the whole length.
    LongPartition,
}

/// What injects the faults.
pub struct Nemesis {
    pub(super) clients: Arc<Clients>,
    pub(super) load: Arc<Load>,
    pub(super) abuse: Arc<Abuse>,
    pub(super) profile: &'static Profile,
    pub(super) testbed: Arc<dyn Testbed>,
    pub(super) supervisor: Arc<Supervisor>,
    pub(super) dealing: Dealing,
}

impl Dealing {
    /// The faults of the lane that [`Lone`](super::lone::Lone) plays.
    pub fn lone_faults(&self, profile: &Profile, random: &mut Random) -> Vec<Fault> {
        let mut faults = match self {
            Self::InTurn(faults) => faults.clone(),
            Self::SomeKinds => {
                profile.faults.iter().copied().filter(|_| random.random_bool(0.6)).collect()
            }
            Self::LongPartition => Vec::new(),
        };
        faults.retain(|fault| fault.lane() == Lane::Lone);
        faults.shuffle(random);
        faults
    }
}

impl Nemesis {
    /// Injects faults for about so long, and leaves none behind.
    pub async fn play(self: &Arc<Self>, length: Duration, random: &mut Random) -> Result<()> {
        let mut lanes = JoinSet::new();
        for lane in [Lane::Process, Lane::Disk, Lane::Network, Lane::Abuse] {
            let (nemesis, mut random) = (self.clone(), Random::from_rng(random));
            lanes.spawn(async move { nemesis.play_lane(lane, length, &mut random).await });
        }
        while let Some(outcome) = lanes.join_next().await {
            outcome??;
        }
        self.testbed.note("the faults are over");
        let mend = |defects: &mut Defects| *defects = Defects::default();
        self.supervisor.machines.iter().try_for_each(|machine| machine.change_defects(&mend))
    }

    async fn play_lane(&self, lane: Lane, length: Duration, random: &mut Random) -> Result<()> {
        let deck =
            |faults: &[Fault]| faults.iter().copied().filter(|it| it.lane() == lane).collect();
        match &self.dealing {
            Dealing::InTurn(faults) => self.deal_in_turn(deck(faults), length, random).await,
            Dealing::SomeKinds if lane == Lane::Disk => {
                self.deal_one_disk_fault(deck(self.profile.faults), length, random).await
            }
            Dealing::SomeKinds => self.deal_some(deck(self.profile.faults), length, random).await,
            Dealing::LongPartition if lane == Lane::Network => {
                sleep(CALM_BEFORE_LONG_PARTITION).await;
                let (began, side) = (self.clients.now(), (0..self.clients.cast.all()).step_by(2));
                let side = Vec::from_iter(side);
                self.trouble(Trouble::Cut, &side, length).await;
                self.note(Fault::Partition, side, began);
                Ok(())
            }
            Dealing::LongPartition => Ok(()),
        }
    }

    /// Injects each of the faults once, and then more until the time is up.
    async fn deal_in_turn(
        &self,
        mut deck: Vec<Fault>,
        length: Duration,
        random: &mut Random,
    ) -> Result<()> {
        let (end, mut is_first) = (Instant::now() + length, true);
        while !deck.is_empty() && (is_first || Instant::now() < end) {
            deck.shuffle(random);
            for &fault in &deck {
                if !is_first && Instant::now() >= end {
                    break;
                }
                rest(100..700, random).await;
                // A disk fault may have to wait for the other lanes to end, and the first ones do.
                let limit = if is_first { end + REBUILDING } else { end };
                let patience = limit.saturating_duration_since(Instant::now());
                if fault.lane() == Lane::Disk && !within(patience, || self.is_rebuilt()).await {
                    return Ok(());
                }
                self.inject(fault, random).await?;
            }
            is_first = false;
        }
        Ok(())
    }

    async fn deal_some(
        &self,
        mut deck: Vec<Fault>,
        length: Duration,
        random: &mut Random,
    ) -> Result<()> {
        let end = Instant::now() + length;
        deck.retain(|_| random.random_bool(0.6));
        // The first moments are calm, so that there is something to lose.
        rest(1000..2000, random).await;
        while Instant::now() < end {
            if let Some(&fault) = deck.choose(random) {
                self.inject(fault, random).await?;
            }
            rest(200..2000, random).await;
        }
        Ok(())
    }

    async fn deal_one_disk_fault(
        &self,
        deck: Vec<Fault>,
        length: Duration,
        random: &mut Random,
    ) -> Result<()> {
        sleep(length.mul_f64(random.random_range(0.2..0.8))).await;
        let is_first = self.clients.record().disk_losses.is_empty();
        match deck.get(random.random_range(0..=deck.len())).filter(|_| is_first) {
            Some(&fault) => self.inject(fault, random).await,
            None => Ok(()),
        }
    }

    async fn is_rebuilt(&self) -> bool {
        let last = self.clients.record().disk_losses.last().map(|loss| loss.server);
        match last {
            Some(server) => self.clients.says_yes(server, "/ready").await,
            None => true,
        }
    }

    async fn inject(&self, fault: Fault, random: &mut Random) -> Result<()> {
        let (began, mut servers) = (self.clients.now(), self.victims(fault, random));
        let strikes = Strikes(self);
        self.testbed.note(&format!("{fault:?} of {servers:?}"));
        match (fault, fault.lane()) {
            (Fault::Blackout, _) => strikes.black_out(random).await?,
            (Fault::KillMidJoin, _) => servers = strikes.kill_mid_join(servers[0], random).await?,
            (_, Lane::Process) => strikes.strike(fault, servers[0], random).await?,
            (_, Lane::Disk) => strikes.lose_disk(fault, servers[0], random).await?,
            (_, Lane::Abuse | Lane::Lone) => self.abuse.inject(fault, servers[0], random).await?,
            (_, Lane::Network) => {
                let lengths = &self.profile.trouble[usize::from(random.random_bool(0.1))];
                let length = Duration::from_millis(random.random_range(lengths.clone()));
                self.trouble(self.draw_trouble(fault, random), &servers, length).await;
            }
        }
        self.testbed.note(&format!("{fault:?} of {servers:?} is over"));
        self.note(fault, servers, began);
        Ok(())
    }

    fn victims(&self, fault: Fault, random: &mut Random) -> Vec<usize> {
        let (cast, profile) = (self.clients.cast, self.profile);
        let resident = random.random_range(0..cast.residents);
        let anyone =
            random.random_range(0..if profile.strikes_liars { cast.all() } else { cast.honest() });
        match (fault, fault.lane()) {
            (Fault::Blackout, _) => (0..cast.all()).collect(),
            (Fault::KillMidJoin | Fault::KillMidMerge, _) => vec![resident],
            // Damage may come to light at any later time, so one server takes it all, and the
            // others can be held to what they said.
            (Fault::FlippedBits, _) if matches!(self.dealing, Dealing::InTurn(_)) => {
                vec![cast.residents - 1]
            }
            (_, Lane::Process) if random.random_bool(profile.share_at_anyone) => vec![anyone],
            (_, Lane::Network) => {
                (0..cast.all()).filter(|it| *it == resident || random.random_bool(0.3)).collect()
            }
            _ => vec![resident],
        }
    }

    fn draw_trouble(&self, fault: Fault, random: &mut Random) -> Trouble {
        match fault {
            Fault::OneWayPartition if random.random() => Trouble::Mute,
            Fault::OneWayPartition => Trouble::NoCalls,
            Fault::Delay => Trouble::Slow(Duration::from_millis(random.random_range(20..1500))),
            Fault::Loss => Trouble::Lossy(random.random_range(self.profile.loss.clone())),
            _ => Trouble::Cut,
        }
    }

    async fn trouble(&self, trouble: Trouble, side: &[usize], length: Duration) {
        self.testbed.conditions().side = side.to_vec();
        self.testbed.conditions().trouble = Some(trouble);
        sleep(length).await;
        self.testbed.conditions().trouble = None;
    }

    /// A fault without servers has found no occasion.
    fn note(&self, fault: Fault, servers: Vec<usize>, began: Micros) {
        if !servers.is_empty() {
            let time = began..self.clients.now();
            self.clients.record().faults.push(Injected { fault, servers, time });
        }
    }
}
