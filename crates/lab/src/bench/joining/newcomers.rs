//! Newcomers that arrive at random, whether or not earlier ones have finished.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use rand::Rng;
use rand::seq::IndexedRandom;
use roomstate_certificate::{At, RoomRef};
use roomstate_federation::{Client, ClientError};
use tokio::time::{Instant, sleep, sleep_until};

use super::newcomer::{Claimed, ask, join};
use super::scene::{Scene, client};

/// How long each rate is kept up.
pub const SECONDS: usize = 4;
/// How long a newcomer leaves its connection open. A real one does until the resident closes it.
const LINGERING: Duration = Duration::from_secs(2);
/// What a request that was refused or timed out counts as.
pub const NEVER: Duration = Duration::from_secs(60);

/// Who comes, and how.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Visitors {
    /// Servers whose keys the resident has, and that keep their connections.
    Kept,
    /// Known servers, with a new TLS connection for each join.
    Tls,
    /// Like `Tls`, at a resident that has each join copied by a replica.
    Copied,
    /// Known servers, with a new QUIC connection for each join.
    Quic,
    /// A new server for each join, over QUIC, that staples its key.
    Strangers,
    /// Like `Strangers`, but each asks the resident as a witness: for a template, its key and a
    /// statement.
    Askers,
}

/// The newcomers of one room.
pub struct Newcomers {
    scene: Arc<Scene>,
    room: RoomRef,
    visitors: Visitors,
    kept: Vec<Client>,
    questions: Vec<At>,
    /// All that they were told.
    pub claims: Vec<Claimed>,
}

impl Visitors {
    /// The name in the report.
    pub fn name(self) -> &'static str {
        match self {
            Self::Kept => "kept connections",
            Self::Tls => "new TLS connections",
            Self::Copied => "new TLS connections and a peer",
            Self::Quic => "new QUIC connections",
            Self::Strangers => "new servers",
            Self::Askers => "as a witness",
        }
    }
}

impl Newcomers {
    /// A server that keeps its connection opens it with a first join, which is not timed.
    pub async fn gather(
        scene: &Arc<Scene>,
        room: RoomRef,
        visitors: Visitors,
        questions: Vec<At>,
    ) -> Result<Self> {
        let (mut kept, mut claims) = (Vec::new(), Vec::new());
        for key in scene.acquaintances.iter().filter(|_| visitors == Visitors::Kept) {
            let client = client(key, false)?;
            claims.push(join(&client, &scene.resident, &room).await?);
            kept.push(client);
        }
        Ok(Self { scene: scene.clone(), room, visitors, kept, questions, claims })
    }

    /// How long after it was due each was done. Nobody tries twice.
    pub async fn arrive(&mut self, rate: usize, random: &mut impl Rng) -> Result<Vec<Duration>> {
        let clients = (0..rate * SECONDS).map(|_| self.client(random));
        let clients = clients.collect::<Result<Vec<_>>>()?;
        let (mut due, mut tasks) = (Instant::now(), Vec::new());
        for client in clients {
            due += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / rate as f64);
            let question = self.questions.choose(random).cloned();
            let question = question.filter(|_| self.visitors == Visitors::Askers);
            let (scene, room) = (self.scene.clone(), self.room.clone());
            sleep_until(due).await;
            tasks.push(tokio::spawn(async move {
                let claimed = match question {
                    Some(at) => ask(&client, &scene.resident, &room, at).await,
                    None => join(&client, &scene.resident, &room).await,
                };
                let took = due.elapsed();
                sleep(LINGERING).await;
                (claimed, took)
            }));
        }
        let mut times = Vec::new();
        for task in tasks {
            times.push(match task.await? {
                (Ok(claimed), took) => {
                    self.claims.push(claimed);
                    took
                }
                (Err(error), _) if error.is::<ClientError>() => NEVER,
                (Err(error), _) => return Err(error.context("a wrong answer")),
            });
        }
        Ok(times)
    }

    fn client(&self, random: &mut impl Rng) -> Result<Client> {
        let acquaintance = random.random_range(0..self.scene.acquaintances.len());
        let key = &self.scene.acquaintances[acquaintance];
        match self.visitors {
            Visitors::Kept => Ok(self.kept[acquaintance].clone()),
            Visitors::Tls | Visitors::Copied => client(key, false),
            Visitors::Quic => client(key, true),
            Visitors::Strangers | Visitors::Askers => {
                let (key, document) = self.scene.stranger(random)?;
                client(&key, true).inspect(|client| client.staple(&document))
            }
        }
    }
}
