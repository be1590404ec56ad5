//! Drawing the schedule of a storm on Harborline from a seed.

use std::ops::Range;

use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::schedule::{Arrival, Attack, Blow, Cut, Fault, SITES, Schedule, Server, UserJoin};
use crate::misbehave::Conduct;

/// Each side then has three honest witnesses besides the contact, even with a liar among its five.
pub const MIN_RESIDENTS: usize = 10;
const CONTACTS: usize = 3;
const WITNESSES: usize = 9;
const THRESHOLD: usize = 3;
const MAX_LYING_WITNESSES: usize = 2;
const NEWCOMERS_PER_FAKE: usize = 30;
const NOTARIES_PER_SIDE: usize = 2;
/// The exponent of Zipf's law.
const SKEW: Range<f64> = 1.3..1.8;
/// One newcomer in so many knows, as its first contact, another that has only just joined. One in
/// four of those knows nobody else.
const NEWCOMERS_PER_NEW_CONTACT: u32 = 20;
const JUST_JOINED_MS: Range<u64> = 2_000..20_000;
const OUTAGE_MS: Range<u64> = 20_000..40_000;
const NOTARY_OUTAGE_MS: u64 = 60_000;
const SERVERS_PER_ATTACKER: usize = 50;
const ATTACK_MS: u64 = 120_000;
const SERVERS_PER_SLOW_DISK: u32 = 20;
/// From a disk that spins to one that is shared with a backup.
const SLOW_FSYNC_MS: Range<u32> = 10..50;
/// When each burst begins, as a share of the duration. Each brings a tenth of the newcomers.
const BURSTS: [f64; 5] = [0.1, 0.25, HEAL, 0.6, LAST_BURST];
const HEAL: f64 = 0.4;
const LAST_BURST: f64 = 0.8;

/// London, Warsaw, Virginia, Chicago | Oregon, São Paulo, Tokyo, Singapore, roughly.
const ROUND_TRIPS_MS: [[u64; SITES]; SITES] = [
    [2, 30, 75, 90, 135, 185, 215, 165],
    [30, 2, 105, 115, 160, 210, 230, 170],
    [75, 105, 2, 25, 65, 115, 150, 215],
    [90, 115, 25, 2, 45, 130, 135, 200],
    [135, 160, 65, 45, 2, 175, 95, 165],
    [185, 210, 115, 130, 175, 2, 230, 230],
    [215, 230, 150, 135, 95, 230, 2, 70],
    [165, 170, 215, 200, 165, 230, 70, 2],
];

/// How large a storm is, and what goes wrong in it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Weather {
    pub seed: u64,
    pub machines: usize,
    pub residents: usize,
    pub newcomers: usize,
    pub duration_ms: u64,
    pub users_per_hour: u64,
    pub without: Vec<Hardship>,
}

/// Something that a storm can be run without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hardship {
    /// Round trips between sites, and links of limited speed.
    Delays,
    /// The partition and its heal.
    Partition,
    /// Residents that lie, stall or refuse, and fake newcomers.
    Liars,
    /// Kills and pauses.
    Faults,
    /// The hostile server, as one server in fifty.
    Attackers,
    /// A one-way cut between two sites, after the heal.
    Cut,
    /// One server in twenty has a slow disk.
    SlowDisks,
}

struct Draw {
    random: ChaCha8Rng,
    schedule: Schedule,
    /// The residents, most popular first.
    ranking: Vec<usize>,
    popularity: WeightedIndex<f64>,
}

impl Weather {
    /// Needs at least [`MIN_RESIDENTS`], and two machines if there is a partition.
    pub fn schedule(&self) -> Schedule {
        let mut draw = Draw::new(self);
        draw.notaries();
        if self.has(Hardship::Liars) {
            draw.liars();
        }
        draw.peers();
        draw.arrivals();
        draw.new_contacts();
        draw.users(self.users_per_hour);
        if self.has(Hardship::Faults) {
            draw.faults();
        }
        if self.has(Hardship::Attackers) {
            draw.attackers();
        }
        if self.has(Hardship::Cut) {
            draw.cut();
        }
        if self.has(Hardship::SlowDisks) {
            draw.slow_disks();
        }
        draw.schedule
    }

    /// The residents, most popular first, and an endless draw of them by popularity.
    pub(super) fn popularity(&self) -> (Vec<usize>, impl Iterator<Item = usize>) {
        let Draw { mut random, ranking, popularity, .. } = Draw::new(self);
        // The schedule's own draws have used the first stream.
        random.set_stream(1);
        (ranking.clone(), popularity.sample_iter(random).map(move |rank| ranking[rank]))
    }

    pub fn has(&self, hardship: Hardship) -> bool {
        !self.without.contains(&hardship)
    }
}

impl Draw {
    fn new(weather: &Weather) -> Self {
        let &Weather { machines, residents, newcomers, duration_ms, .. } = weather;
        let places = (0..residents).chain(0..newcomers).map(|number| number % machines);
        let schedule = Schedule {
            machines,
            residents,
            servers: places.map(|machine| Server { machine, ..Server::default() }).collect(),
            notaries: Vec::new(),
            arrivals: Vec::new(),
            users: Vec::new(),
            faults: Vec::new(),
            attacks: Vec::new(),
            cuts: Vec::new(),
            spam: Vec::new(),
            wide: None,
            heal_ms: weather.has(Hardship::Partition).then(|| share(duration_ms, HEAL)),
            round_trips_ms: weather.has(Hardship::Delays).then_some(ROUND_TRIPS_MS),
            duration_ms,
        };
        let mut random = ChaCha8Rng::seed_from_u64(weather.seed);
        let mut ranking: Vec<_> = (0..residents).collect();
        ranking.shuffle(&mut random);
        // Zipf's law, but the first is drawn at least a third of the time.
        let skew = random.random_range(SKEW);
        let mut weights: Vec<_> = (1..=residents).map(|rank| (rank as f64).powf(-skew)).collect();
        weights[0] = weights[0].max(weights[1..].iter().sum::<f64>() / 2.0);
        let popularity = WeightedIndex::new(weights).expect("there are several residents");
        Self { random, schedule, ranking, popularity }
    }

    /// The first residents of each side, whatever the seed, so that one prepared room serves all.
    fn notaries(&mut self) {
        for side in 0..2 {
            let residents =
                (0..self.schedule.residents).filter(|&it| self.schedule.side(it) == side);
            self.schedule.notaries.extend(Vec::from_iter(residents.take(NOTARIES_PER_SIDE)));
        }
    }

    /// One in each ten of the ranking, so that some are popular. The very first is to be killed.
    fn liars(&mut self) {
        let conducts = [Conduct::Lie, Conduct::Stall, Conduct::Refuse].into_iter().cycle();
        for (ten, conduct) in self.ranking.clone().chunks_exact(10).zip(conducts) {
            let others = ten[1..].iter().filter(|it| !self.schedule.notaries.contains(it));
            let Some(&server) = others.choose(&mut self.random) else { continue };
            if self.honest_on(self.schedule.side(server)).len() > THRESHOLD + 1 {
                self.schedule.servers[server].conduct = Some(conduct);
            }
        }
        let newcomers = self.schedule.residents..self.schedule.servers.len();
        let fakes = newcomers.len() / NEWCOMERS_PER_FAKE;
        for server in newcomers.choose_multiple(&mut self.random, fakes) {
            self.schedule.servers[server].conduct = Some(Conduct::Vouch);
        }
    }

    /// Each resident knows three of its own side and one of any.
    fn peers(&mut self) {
        for side in 0..2 {
            let honest = self.honest_on(side);
            for server in 0..self.schedule.residents {
                if self.schedule.side(server) != side {
                    continue;
                }
                // A ring through the honest ones keeps the side in one piece.
                let next = honest.iter().position(|&it| it == server).map_or(0, |it| it + 1);
                let mut peers = vec![honest[next % honest.len()]];
                let spare = honest.iter().copied().filter(|&it| it != server && it != peers[0]);
                let more = spare.choose_multiple(&mut self.random, 2);
                peers.extend(more);
                let rest = (0..self.schedule.residents)
                    .filter(|it| *it != server && !peers.contains(it))
                    .choose(&mut self.random);
                peers.extend(rest);
                self.schedule.servers[server].peers = peers;
            }
        }
    }

    fn arrivals(&mut self) {
        let Schedule { residents, duration_ms, .. } = self.schedule;
        let mut newcomers: Vec<_> = (residents..self.schedule.servers.len()).collect();
        newcomers.shuffle(&mut self.random);
        let burst = newcomers.len().div_ceil(10);
        let fakes: Vec<_> =
            newcomers.iter().copied().filter(|&it| !self.schedule.is_honest(it)).collect();
        for (number, &server) in newcomers.iter().enumerate() {
            let at_ms = match BURSTS.get(number / burst) {
                Some(&start) => {
                    let per_second = 60 + 10 * (number / burst);
                    share(duration_ms, start) + (number % burst * 1000 / per_second) as u64
                }
                None => self.random.random_range(0..duration_ms),
            };
            let mut contacts = Vec::new();
            self.fill(&mut contacts, CONTACTS, |_, _, _| true);
            let fake = fakes.choose(&mut self.random).copied().filter(|&it| it != server);
            let fake = fake.filter(|_| self.random.random_ratio(1, 10));
            let witnesses = self.witnesses(fake);
            let arrival = Arrival { at_ms, server, contacts, witnesses, threshold: THRESHOLD };
            self.schedule.arrivals.push(arrival);
        }
        self.schedule.arrivals.sort_by_key(|it| it.at_ms);
    }

    fn new_contacts(&mut self) {
        for number in 0..self.schedule.arrivals.len() {
            if !self.random.random_ratio(1, NEWCOMERS_PER_NEW_CONTACT) {
                continue;
            }
            let (schedule, arrival) = (&self.schedule, &self.schedule.arrivals[number]);
            let recent = schedule.arrivals[..number].iter().filter(|it| {
                JUST_JOINED_MS.contains(&(arrival.at_ms - it.at_ms))
                    && schedule.is_honest(it.server)
            });
            let Some(contact) = recent.choose(&mut self.random).map(|it| it.server) else {
                continue;
            };
            let contacts = &mut self.schedule.arrivals[number].contacts;
            contacts[0] = contact;
            if self.random.random_ratio(1, 4) {
                contacts.truncate(1);
            }
        }
    }

    fn witnesses(&mut self, fake: Option<usize>) -> Vec<usize> {
        let mut list = Vec::new();
        for side in 0..=usize::from(self.schedule.heal_ms.is_some()) {
            self.fill(&mut list, (side + 1) * THRESHOLD, |schedule, _, server| {
                schedule.is_honest(server) && schedule.side(server) == side
            });
        }
        list.extend(fake);
        for &popular in self.ranking.iter().filter(|&&it| self.schedule.is_honest(it)).take(2) {
            if !list.contains(&popular) && self.random.random_ratio(19, 20) {
                list.push(popular);
            }
        }
        self.fill(&mut list, WITNESSES, |schedule, list, server| {
            let liars = list.iter().filter(|&&it| !schedule.is_honest(it)).count();
            schedule.is_honest(server) || liars < MAX_LYING_WITNESSES
        });
        list.shuffle(&mut self.random);
        list
    }

    fn users(&mut self, per_hour: u64) {
        for _ in 0..per_hour * self.schedule.duration_ms / 3_600_000 {
            let mut home = Vec::new();
            self.fill(&mut home, 1, |schedule, _, server| schedule.is_honest(server));
            let at_ms = self.random.random_range(0..self.schedule.duration_ms);
            self.schedule.users.push(UserJoin { at_ms, server: home[0] });
        }
        self.schedule.users.sort_by_key(|it| it.at_ms);
    }

    /// One of the two most popular residents is paused during the partition, and a notary is killed
    /// at any time. In the burst at the heal the most popular is killed, and one in fifty of the
    /// others killed or paused. In the last burst, the most popular is paused.
    fn faults(&mut self) {
        let duration_ms = self.schedule.duration_ms;
        let burst_ms = (self.schedule.arrivals.len() as u64 * 100 / 80).max(2);
        let burst = |start| share(duration_ms, start)..share(duration_ms, start) + burst_ms;
        let others = self.ranking[1..].iter().copied().filter(|&it| self.schedule.is_honest(it));
        let others = others.choose_multiple(&mut self.random, self.ranking.len().div_ceil(50));
        let struck = [self.ranking[0]].into_iter().chain(others);
        for (server, blow) in struck.zip([Blow::Kill, Blow::Pause].into_iter().cycle()) {
            self.strike(server, blow, burst(HEAL), OUTAGE_MS);
        }
        self.strike(self.ranking[0], Blow::Pause, burst(LAST_BURST), OUTAGE_MS);

        let popular =
            self.ranking.iter().copied().filter(|&it| self.schedule.is_honest(it)).take(2);
        let witness = popular.choose(&mut self.random).expect("most residents are honest");
        let early = share(duration_ms, BURSTS[0] / 2.0)..share(duration_ms, BURSTS[1]);
        self.strike(witness, Blow::Pause, early, OUTAGE_MS);
        let notary = *self.schedule.notaries.choose(&mut self.random).expect("there are notaries");
        let any_time = 0..share(duration_ms, LAST_BURST);
        self.strike(notary, Blow::Kill, any_time, NOTARY_OUTAGE_MS..NOTARY_OUTAGE_MS + 1);
    }

    /// In a short storm an outage lasts a sixth of it at most. One server's outages never overlap.
    fn strike(&mut self, server: usize, blow: Blow, start_ms: Range<u64>, length_ms: Range<u64>) {
        let for_ms = self.random.random_range(length_ms).min(self.schedule.duration_ms / 6);
        for _ in 0..100 {
            let at_ms = self.random.random_range(start_ms.clone());
            let overlaps = |it: &Fault| {
                it.server == server && it.at_ms <= at_ms + for_ms && at_ms <= it.at_ms + it.for_ms
            };
            if !self.schedule.faults.iter().any(overlaps) {
                return self.schedule.faults.push(Fault { at_ms, server, blow, for_ms });
            }
        }
    }

    /// Each attacks three residents of its own side, by popularity, for two minutes.
    fn attackers(&mut self) {
        let Schedule { machines, duration_ms, .. } = self.schedule;
        let for_ms = ATTACK_MS.min(duration_ms / 2);
        for _ in 0..self.schedule.servers.len() / SERVERS_PER_ATTACKER {
            let (server, machine) =
                (self.schedule.servers.len(), self.random.random_range(0..machines));
            self.schedule.servers.push(Server { machine, attacker: true, ..Server::default() });
            let mut victims = Vec::new();
            self.fill(&mut victims, CONTACTS, |schedule, _, it| {
                schedule.is_honest(it) && schedule.side(it) == schedule.side(server)
            });
            let (at_ms, seed) = (
                self.random.random_range(0..duration_ms - for_ms),
                self.random.random::<u32>().into(),
            );
            self.schedule.attacks.push(Attack { at_ms, server, victims, seed, for_ms });
        }
    }

    /// Schedules the one-way cut. It begins just before the fourth burst, and cuts some site off
    /// from the most popular resident's.
    fn cut(&mut self) {
        let duration_ms = self.schedule.duration_ms;
        let to_site = self.schedule.site(self.ranking[0]);
        let from_site = (to_site + self.random.random_range(1..SITES)) % SITES;
        let for_ms = self.random.random_range(OUTAGE_MS).min(duration_ms / 6);
        let at_ms = share(duration_ms, BURSTS[3]) - self.random.random_range(0..=for_ms / 2);
        self.schedule.cuts.push(Cut { at_ms, from_site, to_site, for_ms });
    }

    fn slow_disks(&mut self) {
        for server in self.schedule.servers.iter_mut().filter(|it| !it.attacker) {
            if self.random.random_ratio(1, SERVERS_PER_SLOW_DISK) {
                server.fsync_ms = Some(self.random.random_range(SLOW_FSYNC_MS));
            }
        }
    }

    /// Adds residents by popularity until the list has this length.
    fn fill(
        &mut self,
        list: &mut Vec<usize>,
        length: usize,
        fits: impl Fn(&Schedule, &[usize], usize) -> bool,
    ) {
        let is_wanted =
            |list: &[usize], server| !list.contains(&server) && fits(&self.schedule, list, server);
        while list.len() < length && self.ranking.iter().any(|&it| is_wanted(list, it)) {
            let server = self.ranking[self.popularity.sample(&mut self.random)];
            if is_wanted(list, server) {
                list.push(server);
            }
        }
    }

    /// Residents, most popular first.
    fn honest_on(&self, side: usize) -> Vec<usize> {
        let is_on = |&it: &usize| self.schedule.is_honest(it) && self.schedule.side(it) == side;
        self.ranking.iter().copied().filter(is_on).collect()
    }
}

fn share(duration_ms: u64, share: f64) -> u64 {
    (duration_ms as f64 * share) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_full_storm_is_the_one_that_is_described() {
        let weather = Weather {
            seed: 1,
            machines: 1000,
            residents: 1000,
            newcomers: 3000,
            duration_ms: 600_000,
            users_per_hour: 40_000,
            without: Vec::new(),
        };
        let schedule = weather.schedule();
        schedule.check().unwrap();
        assert_eq!(schedule, weather.schedule());
        assert_eq!((0..1000).filter(|&it| !schedule.is_honest(it)).count(), 100);

        let (killed, heal) = (schedule.faults[0].server, schedule.heal_ms.unwrap());
        let count =
            |test: &dyn Fn(&&Arrival) -> bool| schedule.arrivals.iter().filter(test).count();
        assert!(count(&|it| it.contacts[0] == killed) >= 900);
        let lists = (0..1000).map(|server| count(&|it| it.witnesses.contains(&server)));
        assert!(lists.filter(|&lists| lists > 2700).count() >= 2);
        assert!(count(&|it| it.contacts.len() == 1 && it.contacts[0] >= 1000) >= 20);
        assert_eq!((schedule.attacks.len(), schedule.cuts.len()), (80, 1));
        assert!(schedule.faults.iter().all(|it| it.for_ms >= 20_000));
        let is_notary_outage =
            |it: &Fault| schedule.notaries.contains(&it.server) && it.for_ms == 60_000;
        assert!(schedule.faults.iter().any(is_notary_outage));
        assert!(count(&|it| (heal..heal + 1000).contains(&it.at_ms)) >= 60);
        for Arrival { witnesses, .. } in &schedule.arrivals {
            let honest: Vec<_> = witnesses.iter().filter(|&&it| schedule.is_honest(it)).collect();
            let on_side_1: usize = honest.iter().map(|&&it| schedule.side(it)).sum();
            assert!(witnesses.len() == 9 && honest.len() >= 7);
            assert!(on_side_1 >= 3 && honest.len() - on_side_1 >= 3);
        }
    }
}
