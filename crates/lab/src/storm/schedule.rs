//! All that happens in a storm, decided before it begins. `docs/contributors/storm.md` describes the JSON.

use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::misbehave::Conduct;

/// Machines are split into this many sites. The partition runs between the two halves.
pub const SITES: usize = 8;

/// Servers are named by their place in `servers`, and times are milliseconds from the start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    pub machines: usize,
    /// So many of the first servers hold the room. The others are newcomers.
    pub residents: usize,
    pub servers: Vec<Server>,
    /// Every server's notaries.
    pub notaries: Vec<usize>,
    pub arrivals: Vec<Arrival>,
    #[serde(default)]
    pub users: Vec<UserJoin>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub attacks: Vec<Attack>,
    #[serde(default)]
    pub cuts: Vec<Cut>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spam: Vec<Spam>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wide: Option<Wide>,
    /// When the partition ends. It has been there since before the servers started.
    #[serde(default)]
    pub heal_ms: Option<u64>,
    /// Between each two sites. Without it, the network is left as it is.
    #[serde(default)]
    pub round_trips_ms: Option<[[u64; SITES]; SITES]>,
    pub duration_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Server {
    pub machine: usize,
    /// How it misbehaves, unless it is honest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub conduct: Option<Conduct>,
    /// Whether it is the hostile server, which runs none of roomstate. See `attacks`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub attacker: bool,
    /// Whether it is a newcomer with neither witnesses nor notaries in its settings.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub default_settings: bool,
    /// How long each of its fsyncs takes on top.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fsync_ms: Option<u32>,
    /// The residents that a resident has met before the storm.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub peers: Vec<usize>,
}

/// A newcomer's join.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Arrival {
    pub at_ms: u64,
    pub server: usize,
    pub contacts: Vec<usize>,
    pub witnesses: Vec<usize>,
    pub threshold: usize,
}

/// A new user of a resident joins the room.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UserJoin {
    pub at_ms: u64,
    pub server: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_ms: u64,
    pub server: usize,
    pub blow: Blow,
    /// After this long the server is started again, or woken.
    pub for_ms: u64,
}

/// A hostile server joins, and then makes moves that `seed` decides.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attack {
    pub at_ms: u64,
    pub server: usize,
    pub victims: Vec<usize>,
    pub seed: u64,
    pub for_ms: u64,
}

/// A spammer joins and talks, is banned and redacted, and talks on. A resident gets those events.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Spam {
    pub at_ms: u64,
    pub server: usize,
}

/// What a wide storm adds to a schedule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wide {
    /// Those that all newcomers name.
    pub witnesses: Vec<usize>,
    /// The part of one core that each of them may use.
    pub cpu_percent: u16,
    /// From now on nobody arrives, and the heal is over.
    pub calm_ms: u64,
    /// The witness that asks most questions is killed now, and stays dead to the storm's end.
    pub death_ms: u64,
    pub talk: Vec<Remark>,
}

/// A member's user sends a message.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Remark {
    pub at_ms: u64,
    pub server: usize,
}

impl Wide {
    /// The parts of the storm that are reported apart.
    pub fn stretches(&self, schedule: &Schedule) -> [(&'static str, Range<u64>); 3] {
        [
            ("heal", schedule.heal_ms.unwrap_or(0)..self.calm_ms),
            ("calm", self.calm_ms..self.death_ms),
            ("after_death", self.death_ms..schedule.duration_ms),
        ]
    }
}

/// All that one site sends to another is lost for a while.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cut {
    pub at_ms: u64,
    pub from_site: usize,
    pub to_site: usize,
    pub for_ms: u64,
}

impl Cut {
    pub fn span_ms(&self) -> Range<u64> {
        self.at_ms..self.at_ms + self.for_ms
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Blow {
    Kill,
    Pause,
}

/// The group that has `server`, if `servers` are split evenly into groups of five at most.
pub fn replica_group(servers: &[usize], server: usize) -> &[usize] {
    let groups = servers.len().div_ceil(5);
    let group =
        |it: usize| &servers[it * servers.len() / groups..(it + 1) * servers.len() / groups];
    (0..groups).map(group).find(|it| it.contains(&server)).unwrap_or_default()
}

impl Schedule {
    /// Refuses a schedule that cannot be run. The other methods rely on this.
    pub fn check(&self) -> Result<()> {
        ensure!((1..=self.servers.len()).contains(&self.residents), "there must be residents");
        let mut named = (self.servers.iter().flat_map(|it| &it.peers).chain(&self.notaries))
            .chain(self.arrivals.iter().flat_map(|it| it.contacts.iter().chain(&it.witnesses)))
            .chain(self.attacks.iter().flat_map(|it| it.victims.iter().chain([&it.server])))
            .chain(self.faults.iter().map(|it| &it.server));
        ensure!(named.all(|&server| server < self.servers.len()), "a server is not in `servers`");
        let is_attacker = |server: usize| self.servers[server].attacker;
        let is_complete = |it: &Attack| is_attacker(it.server) && !it.victims.is_empty();
        ensure!(self.attacks.iter().all(is_complete), "an attack needs an attacker and victims");
        let mut running = (0..self.residents).chain(self.faults.iter().map(|it| it.server));
        ensure!(!running.any(is_attacker), "an attacker is no resident, and has no faults");
        let mut waiting = Vec::from_iter(self.servers.iter().map(|it| !it.attacker));
        for &Arrival { server, ref witnesses, .. } in &self.arrivals {
            let is_new = waiting.get_mut(server).is_some_and(std::mem::take);
            ensure!(is_new && server >= self.residents, "server {server} cannot arrive");
            let has_both = self.servers[server].default_settings && !witnesses.is_empty();
            ensure!(!has_both, "server {server} is on default settings, and so has no witnesses");
        }
        ensure!(self.users.iter().all(|it| it.server < self.residents), "users need a resident");
        let takes_spam = |it: &Spam| it.server < self.residents && self.is_honest(it.server);
        ensure!(self.spam.iter().all(takes_spam), "spam needs an honest resident");
        if let Some(Wide { witnesses, cpu_percent, calm_ms, death_ms, talk }) = &self.wide {
            let are_residents = witnesses.iter().all(|&it| it < self.residents);
            ensure!(are_residents && !witnesses.is_empty(), "a wide storm needs witnesses");
            let times = [self.heal_ms.unwrap_or(0), *calm_ms, *death_ms, self.duration_ms];
            ensure!(times.is_sorted_by(|a, b| a < b), "a wide storm's times are out of order");
            ensure!(
                *cpu_percent > 0 && self.faults.is_empty(),
                "a wide storm's witnesses must run"
            );
            let arrives = |it: &Remark| self.arrivals.iter().any(|new| new.server == it.server);
            ensure!(talk.iter().all(arrives), "only newcomers talk");
        }
        ensure!(self.servers.iter().all(|it| it.machine < self.machines), "too few `machines`");
        let mut has_resident = vec![false; self.machines];
        self.servers[..self.residents].iter().for_each(|it| has_resident[it.machine] = true);
        ensure!(!has_resident.contains(&false), "every machine needs a resident");
        Ok(())
    }

    pub fn talk(&self) -> &[Remark] {
        self.wide.as_ref().map_or(&[], |it| &it.talk)
    }

    /// Machines are dealt to the sites in contiguous blocks.
    pub fn site_of_machine(&self, machine: usize) -> usize {
        machine * SITES / self.machines
    }

    pub fn site(&self, server: usize) -> usize {
        self.site_of_machine(self.servers[server].machine)
    }

    /// 0 or 1. Without a partition, all are on side 0.
    pub fn side(&self, server: usize) -> usize {
        usize::from(self.heal_ms.is_some() && self.site(server) >= SITES / 2)
    }

    pub fn is_honest(&self, server: usize) -> bool {
        self.servers[server].conduct.is_none() && !self.servers[server].attacker
    }

    /// Whether a notary's lie can give this newcomer a false state.
    pub fn trusts_a_liar(&self, server: usize) -> bool {
        self.servers[server].default_settings && !self.notaries.iter().all(|&it| self.is_honest(it))
    }

    /// The first outage of the room's notary, if it has only one.
    pub fn outage_of_lone_notary(&self) -> Option<&Fault> {
        self.faults.iter().filter(|it| self.notaries == [it.server]).min_by_key(|it| it.at_ms)
    }

    /// How many servers are not honest.
    pub fn attackers(&self) -> usize {
        (0..self.servers.len()).filter(|&it| !self.is_honest(it)).count()
    }

    pub fn honest_residents(&self) -> impl Iterator<Item = usize> {
        (0..self.residents).filter(|&server| self.is_honest(server))
    }

    /// A server's replicas, with itself among them. The honest residents of each side form groups.
    pub fn replicas(&self, server: usize) -> Vec<usize> {
        let side = self.honest_residents().filter(|&it| self.side(it) == self.side(server));
        replica_group(&Vec::from_iter(side), server).to_vec()
    }

    /// Whether the partition and the cuts let a request and its answer pass between two servers.
    pub fn connects(&self, one: usize, other: usize, at_ms: u64) -> bool {
        (self.side(one) == self.side(other) || self.heal_ms.is_none_or(|heal| at_ms >= heal))
            && self.cut(one, other, at_ms).or(self.cut(other, one, at_ms)).is_none()
    }

    /// The cut that loses what one server sends to another at this time.
    pub fn cut(&self, from: usize, to: usize, at_ms: u64) -> Option<&Cut> {
        let sites = (self.site(from), self.site(to));
        self.cuts
            .iter()
            .find(|it| (it.from_site, it.to_site) == sites && it.span_ms().contains(&at_ms))
    }

    pub fn round_trip_ms(&self, one: usize, other: usize) -> u64 {
        let apart = self.servers[one].machine != self.servers[other].machine;
        let table = self.round_trips_ms.as_ref().filter(|_| apart);
        table.map_or(0, |table| table[self.site(one)][self.site(other)])
    }

    /// Those among `servers` that are honest, and that the partition lets the newcomer reach.
    pub fn honest_in_reach(&self, arrival: &Arrival, servers: &[usize]) -> Vec<usize> {
        let helps = |&server: &usize| {
            self.is_honest(server) && self.connects(arrival.server, server, arrival.at_ms)
        };
        servers.iter().copied().filter(helps).collect()
    }

    /// What stage 1 would take if only round trips counted, through the best honest contact.
    ///
    /// A QUIC handshake takes one. The template takes one more to the nearest contact or witness.
    /// Then the join and the questions take one each. Keys and the second copy are taken as free.
    pub fn floor_ms(&self, arrival: &Arrival) -> Option<u64> {
        let round_trip = |server| self.round_trip_ms(arrival.server, server);
        let asked = [&arrival.contacts[..], &arrival.witnesses].concat();
        let template =
            2 * self.honest_in_reach(arrival, &asked).into_iter().map(round_trip).min()?;
        let answered = |server| template.max(round_trip(server)) + round_trip(server);
        let through = |contact| {
            let witnesses = self.honest_in_reach(arrival, &arrival.witnesses).into_iter();
            let mut heard: Vec<_> = witnesses.filter(|&it| it != contact).map(answered).collect();
            heard.sort_unstable();
            Some(answered(contact).max(*heard.get(arrival.threshold.checked_sub(1)?)?))
        };
        self.honest_in_reach(arrival, &arrival.contacts).into_iter().filter_map(through).min()
    }

    /// Residents time the arrival of one user's join in so many, which keeps their records small.
    pub fn probe_stride(&self) -> usize {
        self.users.len().div_ceil(200).max(1)
    }

    /// The same for the newcomers' messages, which members time too.
    pub fn message_stride(&self) -> usize {
        self.arrivals.len().div_ceil(300).max(1)
    }
}
