//! The attack scenario: honest servers on default settings share a room with a hostile server.
//!
//! The `story` lets the attacker in as a member or keeps it out as a stranger, has it banned, and
//! restarts every server, while users talk and newcomers join. Then `check` holds what happened
//! against the five promises of `SECURITY.md`.

mod check;
mod story;

use std::sync::Arc;

use anyhow::Result;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Random;
use roomstate_event::{Keys, RoomVersion};

use super::cast::{Cast, Servers, THRESHOLD, others};
use super::check::Findings;
use super::clients::Clients;
use super::supervisor::Supervisor;
use crate::attacker::{Attacker, Target};
use crate::testbed::{Setup, Testbed, blocking};
use story::Story;

/// The number of the only room.
const ROOM: usize = 0;
/// The server that creates the room, and whose user is its administrator.
const HOME: usize = 0;
/// The server with the room's moderator.
const MODERATED: usize = 1;
/// The first servers are everybody's witnesses.
const WITNESSES: usize = 3;

/// What a seed decides before its run begins.
#[derive(Debug)]
pub struct Plot {
    cast: Cast,
    /// What becomes of each of the attacker's names. They are numbered after the honest servers.
    careers: Vec<Career>,
    version: RoomVersion,
    is_public: bool,
    notaries: Notaries,
    has_partition: bool,
    /// Whether the attacker's names stop answering before the servers restart.
    vanishes: bool,
}

/// What becomes of one of the attacker's names.
#[derive(Clone, Copy, Debug)]
struct Career {
    /// It is invited if need be, and joins. A stranger to a public room may still join by itself.
    enters: bool,
    sanction: Option<Sanction>,
}

/// How one of the attacker's names is thrown out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Sanction {
    Ban,
    /// By a moderator who leaves right afterwards.
    BanByModerator,
    Acl,
    BanAndAcl,
}

/// Which notaries the honest servers have in their settings.
#[derive(Clone, Copy, Debug)]
enum Notaries {
    None,
    Shared,
    /// Each half of the servers has its own.
    Split,
}

impl Plot {
    pub fn draw(random: &mut Random) -> Self {
        use Sanction::*;
        let career = |random: &mut Random| Career {
            enters: random.random_bool(0.7),
            sanction: [Ban, BanByModerator, Acl, BanAndAcl].get(random.random_range(0..6)).copied(),
        };
        let notaries = [Notaries::None, Notaries::None, Notaries::Shared, Notaries::Split];
        Self {
            cast: Cast { residents: random.random_range(3..=4), newcomers: 2, liars: 0 },
            careers: (0..random.random_range(1..=3)).map(|_| career(random)).collect(),
            version: *RoomVersion::ALL.choose(random).unwrap_or(&RoomVersion::V12),
            is_public: random.random_bool(0.65),
            notaries: *notaries.choose(random).unwrap_or(&Notaries::None),
            has_partition: random.random_bool(0.3),
            vanishes: random.random_bool(0.4),
        }
    }

    /// How many server names it takes.
    pub fn names(&self) -> usize {
        self.cast.honest() + self.careers.len()
    }

    /// Plays the story, and judges it.
    pub async fn run(
        self,
        testbed: Arc<dyn Testbed>,
        mut random: Random,
    ) -> Result<(Arc<Clients>, Findings)> {
        testbed.note(&format!("{self:?}"));
        let (honest, hostile) = testbed.names().split_at(self.cast.honest());
        let setups = (0..honest.len()).map(|server| self.setup(server, honest, &mut random));
        let Servers { machines, apis } = Servers::start(&*testbed, setups.collect(), None)?;
        let mut clients = Clients::new(self.cast, apis, Vec::new(), Keys::default()).await?;
        clients.record().replicas = 0;
        clients.hostile = hostile.to_vec();
        clients
            .create_room(HOME, self.version, if self.is_public { "public" } else { "invite" })
            .await?;
        let clients = Arc::new(clients);

        let room_id = clients.rooms[ROOM].id.clone();
        let victims = honest[..self.cast.residents].to_vec();
        let target = Target { room_id, version: self.version, victims };
        let numbers = honest.len()..self.names();
        let names =
            numbers.clone().map(|it| Ok((testbed.names()[it].clone(), testbed.way_out(it)?)));
        let attacker = Attacker::new(random.random(), target, names.collect::<Result<_>>()?)?;
        for (identity, number) in numbers.enumerate() {
            testbed.serve(number, attacker.routes(identity))?;
        }

        let supervisor = Supervisor::new(&clients, &testbed, machines);
        let story = Story::new(self, &clients, testbed, attacker, &supervisor);
        supervisor.during(story.play(Random::from_rng(&mut random))).await?;
        let findings = blocking(|| check::judge(&story))?;
        Ok((clients, findings))
    }

    /// No server has replicas or pinned keys. Most newcomers name witnesses.
    fn setup(&self, server: usize, names: &[String], random: &mut Random) -> Setup {
        let notary = match self.notaries {
            Notaries::None => None,
            Notaries::Shared => Some(2),
            Notaries::Split => Some(1 + server % 2),
        };
        let notary = notary.filter(|notary| *notary != server);
        let mut settings =
            Vec::from_iter(notary.map(|it| format!("federation.notaries={}", names[it])));
        if server >= WITNESSES && random.random_bool(0.7) {
            settings.push(format!("witnesses.servers={}", others(names, server, 0..WITNESSES)));
            settings.push(format!("witnesses.threshold={THRESHOLD}"));
        }
        Setup { settings, conduct: None }
    }
}
