//! One host's share of a storm, from starting its servers to its last record.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::{FutureExt, join_all, pending, try_join_all};
use roomstate_event::EventId;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::clients::Clients;
use super::clock::Clock;
use super::drive::Driver;
use super::fleet::{Fleet, Yard};
use super::inbox::Inbox;
use super::load;
use super::meter::Stretch;
use super::moderation::{Audit, present_token};
use super::network::Network;
use super::observe::{Observer, Scribes};
use super::probe::Prober;
use super::process::{Process, sent_by_machine_mib};
use super::readers::Readers;
use super::records::{Current, Ending, Goals, Record, Recorder, Usage};

/// The time for gossip links to form, which residents have had for long when a real storm comes.
const WARM_UP: Duration = Duration::from_secs(3);
/// How long the last events get to spread before the residents must agree, and members be fresh.
const SETTLING: Duration = Duration::from_secs(30);
/// Members are promised the residents' heads this long after the last fault.
const MERGING: Duration = Duration::from_secs(120);
/// The same across hosts, from the deadline on. Nearly all joins have ended long before.
pub const LAST_WAIT: Duration = Duration::from_secs(10);
/// How long a server may take to obey the last redaction, once the storm is over.
const OBEYING: Duration = Duration::from_secs(10);
const MEASURING_INTERVAL: Duration = Duration::from_secs(1);
/// A newcomer's meter is read from this long before its arrival.
const METER_LEAD_MS: f64 = 2_000.0;
const METER_INTERVAL: Duration = Duration::from_millis(50);
/// The pause after a round of readings is so many times as long, so that they disturb little.
const METER_REST: u32 = 9;
const CURRENT: &str = "state?inline=false";

pub struct Host<'a> {
    pub yard: Yard<'a>,
    pub recorder: &'a Recorder,
    pub goals: Goals,
    /// How long joins may go on after the schedule's end.
    pub patience: Duration,
    /// This host's number, and when all hosts start. Without it, every machine is played here.
    pub share: Option<(usize, SystemTime)>,
}

impl Host<'_> {
    pub async fn run(&self) -> Result<()> {
        let (cast, schedule) = (self.yard.cast, &self.yard.cast.schedule);
        let mut servers =
            Vec::from_iter((0..schedule.servers.len()).filter(|&it| self.is_here(it)));
        let network = match self.yard.proxied {
            true => Some(Network::start(cast, &servers).await?),
            false => None,
        };
        servers.retain(|&it| !schedule.servers[it].attacker);
        eprintln!("starting {} servers", servers.len());
        let fleet = Arc::new(self.yard.launch(&servers).await?);
        servers.retain(|&it| it >= schedule.residents && schedule.is_honest(it));
        let room_id = &self.yard.stock.manifest.room_id;
        let clients = Clients::register(cast, room_id, &servers, self.yard.clients).await?;
        let readers = Readers::new(cast, clients);
        let tokens = self.residents_tokens(&fleet).await?;
        let clock = self.await_start(&fleet).await;
        if let Some(network) = &network {
            network.begin(clock).await?;
        }
        let sent_before = sent_by_machine_mib();

        eprintln!("the storm begins, and lasts {} s", schedule.duration_ms / 1000);
        let (measuring, is_over) = mpsc::channel::<()>();
        let measured = Arc::downgrade(&fleet);
        std::thread::spawn(move || {
            while is_over.recv_timeout(MEASURING_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
                measured
                    .upgrade()
                    .iter()
                    .flat_map(|it| it.values())
                    .for_each(|it| _ = it.measure());
            }
        });
        self.set_meters(&fleet);
        let reading = keep_reading(&fleet, clock);
        let holding =
            schedule.wide.as_ref().map(|it| load::hold(&fleet, &it.witnesses, it.cpu_percent));
        let observers = self.play(&fleet, clock, network.as_ref(), &readers).await;
        drop((measuring, reading, holding));

        self.record_usage(&fleet, network.as_ref()).await?;
        self.record_time_spent(&fleet);
        let sent_mib = sent_by_machine_mib().zip(sent_before).map(|(now, before)| now - before);
        readers.inboxes().into_iter().for_each(|it| self.recorder.write(&Record::Inbox(it)));
        for household in readers.clients.households() {
            self.recorder.write(&Record::Household(household));
        }
        self.record_endings(&fleet).await;
        self.record_audits(&fleet, &tokens, readers.inboxes()).await;
        let mut scribes = Scribes::new(schedule, self.share.is_some());
        for observer in &observers {
            self.record_timeline(&fleet, observer, &mut scribes).await;
        }
        let (host, sent_mib) = self.share.map_or((0, None), |(host, _)| (host, sent_mib));
        self.recorder.write(&Record::Done { host, sent_mib });
        fleet.values().for_each(|process| process.kill());
        Ok(())
    }

    fn is_here(&self, server: usize) -> bool {
        let machine = self.yard.cast.schedule.servers[server].machine;
        self.share.is_none_or(|(host, _)| machine == host)
    }

    async fn await_start(&self, fleet: &Fleet) -> Clock {
        let start = self.share.map_or(SystemTime::now() + WARM_UP, |(_, at)| at);
        if let Some(late) = self.share.and(start.elapsed().ok()) {
            self.recorder.trouble(format!("a host was ready {late:.0?} after the start"));
        }
        let Clock { start } = Clock::starting_at(start);
        eprintln!("ready, with {:.0?} to spare", start - Instant::now());
        sleep_until(start - Duration::from_secs(1)).await;
        let Yard { cast, stock, .. } = self.yard;
        for (&server, process) in fleet.range(..cast.schedule.residents) {
            let expected = stock.events_at_start(cast, cast.schedule.side(server));
            if Instant::now() < start && process.api.resolved().await > Some(expected) {
                self.recorder.trouble(format!("server {server} has heard from the other side"));
            }
        }
        fleet.values().for_each(|process| process.forget_cpu_time());
        // One machine can wait for itself. Several have to keep to the clock.
        Clock { start: if self.share.is_some() { start } else { start.max(Instant::now()) } }
    }

    async fn play(
        &self,
        fleet: &Fleet,
        clock: Clock,
        network: Option<&Network>,
        readers: &Readers,
    ) -> Vec<Observer> {
        let (cast, schedule) = (self.yard.cast, &self.yard.cast.schedule);
        let deadline = clock.at(schedule.duration_ms) + self.patience;
        let (stock, recorder, goals) = (self.yard.stock, self.recorder, self.goals);
        let driver =
            Driver { cast, stock, fleet, recorder, clock, goals, network, readers, deadline };
        let attacks = schedule.attacks.iter().filter(|it| self.is_here(it.server));
        let attacking = join_all(attacks.map(async |attack| {
            sleep_until(clock.at(attack.at_ms)).await;
            match self.yard.attack(attack) {
                Ok(_running) => sleep(Duration::from_millis(attack.for_ms)).await,
                Err(error) => recorder.trouble(format!("an attacker does not start: {error:#}")),
            }
        }));
        let probing = async {
            if let Some((host, _)) = self.share.filter(|_| network.is_none()) {
                Prober { cast, host, clock, recorder: self.recorder }.run().await;
            }
        };
        let playing = async {
            let _ = tokio::join!(driver.play(), attacking, timeout_at(deadline, probing));
            match self.share {
                // No host knows whether the others still need its servers.
                Some(_) => sleep_until(deadline + LAST_WAIT).await,
                None => self.settle(fleet, readers).await,
            }
        };
        let mut observers: Vec<_> = schedule
            .honest_residents()
            .filter(|it| fleet.contains_key(it))
            .map(Observer::new)
            .collect();
        let watching = observers.iter_mut().map(|it| {
            let api = &fleet[&it.server].api;
            it.watch(api, clock)
        });
        tokio::select! {
            () = playing => {}
            // With no honest resident here, there is nothing to watch.
            () = join_all(watching).then(|_| pending()) => {}
        }
        observers
    }

    /// That residents have the same events is not the end: they may be about to merge extremities
    /// for which a feed has no room.
    async fn settle(&self, fleet: &Fleet, readers: &Readers) {
        let began = Instant::now();
        match self.until_agreed(fleet, readers, |it| it.member.is_none(), began + SETTLING).await {
            Ok(()) => eprintln!("the residents agree after {:.0?}", began.elapsed()),
            Err(why) => self.recorder.trouble(format!("after {SETTLING:?}, {why}")),
        }
        match self.until_agreed(fleet, readers, |_| true, began + MERGING).await {
            Ok(()) => eprintln!("all agree after {:.0?}", began.elapsed()),
            Err(why) => eprintln!("after {MERGING:?}, {why}"),
        }
    }

    /// Waits until the states that `count` have been one and the same for a second.
    async fn until_agreed(
        &self,
        fleet: &Fleet,
        readers: &Readers,
        counts: fn(&Current) -> bool,
        deadline: Instant,
    ) -> Result<()> {
        let mut last = None;
        loop {
            match self.agreed_state(fleet, readers, counts).await {
                Ok(state) if Some(&state) == last.as_ref() => return Ok(()),
                Err(why) if Instant::now() >= deadline => return Err(why),
                Ok(_) if Instant::now() >= deadline => return Ok(()),
                outcome => last = outcome.ok(),
            }
            sleep_until(deadline.min(Instant::now() + Duration::from_secs(1))).await;
        }
    }

    /// The heads and the hash of the states that `count`, if every honest server in the room has a
    /// fresh state, and every member has been shown the messages that it is due.
    async fn agreed_state(
        &self,
        fleet: &Fleet,
        readers: &Readers,
        counts: fn(&Current) -> bool,
    ) -> Result<(BTreeSet<EventId>, String)> {
        ensure!(readers.have_all(self.yard.cast), "a timeline lacks messages");
        let states = self.honest(fleet).map(async |(&server, process)| {
            let is_resident = server < self.yard.cast.schedule.residents;
            if !is_resident && process.api.get_bytes("join").await.is_err() {
                return Ok(None);
            }
            let state = process.api.get::<Current>(CURRENT).await;
            let state = state.map_err(|error| anyhow!("server {server} has no state: {error}"))?;
            ensure!(state.is_fresh(), "server {server} is stale");
            Ok(counts(&state).then(|| (BTreeSet::from_iter(state.heads), state.state_hash)))
        });
        let mut states = BTreeSet::from_iter(try_join_all(states).await?.into_iter().flatten());
        ensure!(states.len() == 1, "there are {} different states", states.len());
        states.pop_first().context("there is no state")
    }

    fn honest<'a>(&self, fleet: &'a Fleet) -> impl Iterator<Item = (&'a usize, &'a Process)> {
        fleet.iter().filter(|(server, _)| self.yard.cast.schedule.is_honest(**server))
    }

    async fn record_usage(&self, fleet: &Fleet, network: Option<&Network>) -> Result<()> {
        for (&server, process) in fleet {
            if let Some(crash) = process.crash() {
                self.recorder.trouble(format!("server {server} has crashed: {crash}"));
            }
            let sent_mib = match network {
                Some(it) => Some(it.traffic(server).await?.sent as f64 / f64::from(1 << 20)),
                None => None,
            };
            self.recorder.write(&Record::Usage(Usage { server, sent_mib, ..process.measure() }));
        }
        Ok(())
    }

    /// Residents are read all the time, and newcomers until their first message is acknowledged.
    fn set_meters(&self, fleet: &Fleet) {
        for (&server, process) in self.honest(fleet) {
            let from_ms = self.arrival_ms(server).map_or(0.0, |ms| ms - METER_LEAD_MS);
            process.meter.lock().wanted_ms = from_ms..f64::INFINITY;
        }
    }

    fn arrival_ms(&self, server: usize) -> Option<f64> {
        let mut arrivals = self.yard.cast.schedule.arrivals.iter();
        arrivals.find(|it| it.server == server).map(|it| it.at_ms as f64)
    }

    fn record_time_spent(&self, fleet: &Fleet) {
        let schedule = &self.yard.cast.schedule;
        for (&server, process) in self.honest(fleet) {
            let until_ms = process.meter.lock().wanted_ms.end;
            if server < schedule.residents {
                self.record_stretch(
                    fleet,
                    server,
                    Stretch::Serving,
                    0.0..schedule.duration_ms as f64,
                );
            } else if let Some(at_ms) = self.arrival_ms(server).filter(|_| until_ms.is_finite()) {
                self.record_stretch(fleet, server, Stretch::Joining, at_ms..until_ms);
            }
        }
    }

    fn record_stretch(&self, fleet: &Fleet, server: usize, stretch: Stretch, span_ms: Range<f64>) {
        if let Some(spent) = fleet[&server].meter.lock().spent(span_ms) {
            self.recorder.write(&Record::Spent(server, stretch, spent));
        }
    }

    async fn record_endings(&self, fleet: &Fleet) {
        let endings = self.honest(fleet).map(async |(&server, process)| {
            let state = process.api.get(CURRENT).await;
            let error = state.as_ref().err().map(ToString::to_string);
            Ending { server, state: state.ok(), error }
        });
        join_all(endings).await.into_iter().for_each(|it| self.recorder.write(&Record::Ending(it)));
    }

    /// Where each honest resident's timeline stands before the storm, if spam is to come.
    async fn residents_tokens(&self, fleet: &Fleet) -> Result<BTreeMap<usize, String>> {
        let schedule = &self.yard.cast.schedule;
        let audited = schedule.honest_residents().filter(|it| fleet.contains_key(it));
        let tokens = audited
            .filter(|_| !schedule.spam.is_empty())
            .map(async |server| anyhow::Ok((server, present_token(&fleet[&server].api).await?)));
        Ok(try_join_all(tokens).await?.into_iter().collect())
    }

    async fn record_audits(
        &self,
        fleet: &Fleet,
        tokens: &BTreeMap<usize, String>,
        inboxes: Vec<Inbox>,
    ) {
        let (spam, deadline) = (&self.yard.cast.schedule.spam, Instant::now() + OBEYING);
        let residents = tokens.iter().map(|(&server, token)| (server, token, -1.0, None));
        let newcomers = inboxes.iter().filter(|_| !spam.is_empty()).filter_map(|inbox| {
            let (token, since_ms) = inbox.first_token.as_ref()?;
            Some((inbox.server, token, *since_ms, Some(&inbox.sightings.faults)))
        });
        let audits = residents.chain(newcomers).map(async |(server, token, since_ms, earlier)| {
            let due =
                Vec::from_iter((0..spam.len()).filter(|&it| since_ms < spam[it].at_ms as f64));
            let Process { api, data, .. } = &fleet[&server];
            let mut audit = Audit::of(server, api, data, token, &due).await;
            while !audit.faults.is_empty() && Instant::now() < deadline {
                sleep(Duration::from_secs(1)).await;
                audit = Audit::of(server, api, data, token, &due).await;
            }
            audit.faults.extend(earlier.into_iter().flatten().cloned());
            self.recorder.write(&Record::Audit(audit));
        });
        join_all(audits).await;
    }

    async fn record_timeline(&self, fleet: &Fleet, observer: &Observer, scribes: &mut Scribes) {
        let (Yard { cast, stock, preamble, .. }, server) = (&self.yard, observer.server);
        match observer.records(&fleet[&server].api, cast, stock, preamble, scribes).await {
            Ok(records) => {
                records.iter().for_each(|record| self.recorder.write(record));
                if let Some(Record::Timeline(timeline)) = records.last()
                    && let Some((heal_ms, merged_ms)) =
                        cast.schedule.heal_ms.zip(timeline.merged_ms)
                {
                    let span_ms = heal_ms as f64..merged_ms.into();
                    self.record_stretch(fleet, server, Stretch::Merging, span_ms);
                }
            }
            Err(error) => {
                self.recorder.trouble(format!("server {server} exports nothing: {error:#}"))
            }
        }
    }
}

/// Reads the fleet's meters until the result is dropped.
fn keep_reading(fleet: &Arc<Fleet>, clock: Clock) -> mpsc::Sender<()> {
    let ((reading, is_over), fleet) = (mpsc::channel(), Arc::downgrade(fleet));
    std::thread::spawn(move || {
        let mut pause = Duration::ZERO;
        while is_over.recv_timeout(pause) == Err(mpsc::RecvTimeoutError::Timeout) {
            let began = Instant::now();
            for process in fleet.upgrade().iter().flat_map(|it| it.values()) {
                if process.meter.lock().is_due(clock.now_ms()) {
                    let folder = process.folder_in_proc();
                    process.meter.lock().read(clock.now_ms(), folder.as_deref());
                }
            }
            pause = METER_INTERVAL.max(METER_REST * began.elapsed());
        }
    });
    reading
}
