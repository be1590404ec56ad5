//! Where a fault scenario runs: on real [`processes`], or [`simulated`] on one thread.
//!
//! A scenario sees only a [`Testbed`] and its [`Machine`]s, so the same one runs on both. It makes
//! the network fail through the `weather`, and changes the files of a server through its `disk`.

pub mod disk;
pub mod processes;
pub mod simulated;
pub mod weather;

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use parking_lot::MutexGuard;
use rand_chacha::ChaCha8Rng as Random;
use roomstate_federation::ClientSettings;
use tokio::runtime::{Handle, RuntimeFlavor};

use crate::api::Api;
use crate::misbehave::Conduct;
use weather::Conditions;

/// A network with a fixed number of server names, which go by their numbers.
pub trait Testbed: Send + Sync {
    /// The server names. No two have the same host.
    fn names(&self) -> &[String];

    /// A folder for the files of the run.
    fn folder(&self) -> &Path;

    /// What the network does to the traffic between servers. Clients always get through.
    fn conditions(&self) -> MutexGuard<'_, Conditions>;

    /// Gives a name to a machine that is off and has an empty disk. Its signing key is elsewhere.
    fn install(&self, server: usize, setup: &Setup) -> Result<(Arc<dyn Machine>, Api)>;

    /// Gives a name to routes that run within the scenario, such as the attacker's.
    fn serve(&self, server: usize, routes: Router) -> Result<()>;

    /// How a client that has this name reaches the servers.
    fn way_out(&self, server: usize) -> Result<ClientSettings>;

    /// Adds a line to the story of the run.
    fn note(&self, what: &str);
}

/// What runs on a machine.
#[derive(Clone, Debug, Default)]
pub struct Setup {
    /// Settings as `key=value`. The testbed adds those that it takes to run there.
    pub settings: Vec<String>,
    /// How the server misbehaves. A fake witness vouches for the first server that does.
    pub conduct: Option<Conduct>,
}

/// What is wrong with a machine's hardware. The default is nothing.
#[derive(Clone, Copy, Default)]
pub struct Defects {
    /// How far its clock is off.
    pub skew_seconds: i64,
    /// One write in so many fails. For a real process, every write does unless this is 0.
    pub writes_fail: i64,
    /// Like `writes_fail`, for fsyncs. What was written stays.
    pub fsyncs_fail: i64,
    /// How long an fsync takes. No simulated one takes any time.
    pub fsync_ms: i64,
}

/// One server and its hardware.
pub trait Machine: Send + Sync {
    /// Starts the server, and does not wait for it to listen.
    fn start(&self) -> Result<()>;

    /// Ends the server at once. Its files stay as they are at this instant.
    fn kill(&self) -> Result<()>;

    /// Asks the server to end in an orderly way.
    fn ask_to_stop(&self) -> Result<()>;

    /// Freezes the server, or lets it go on.
    fn pause(&self, is_paused: bool) -> Result<()>;

    /// How the server has ended, if it has done so by itself.
    fn ending(&self) -> Result<Option<Ending>>;

    /// Takes effect at once, also in a running server.
    fn change_defects(&self, change: &dyn Fn(&mut Defects)) -> Result<()>;

    /// After a kill, takes back each write that no fsync has followed, with this probability.
    fn cut_power(&self, share: f64, random: &mut Random) -> Result<()>;

    /// Lets `change` have the data folder, which no server writes to meanwhile.
    fn with_disk(&self, change: &mut dyn FnMut(&Path) -> Result<()>) -> Result<()>;

    /// The panics in the server's log, of tasks too, which leave it running.
    fn panics(&self) -> Result<Vec<String>>;
}

/// How a server has ended by itself.
pub struct Ending {
    /// For people.
    pub description: String,
    /// Whether it ended as a server does whose disk has failed.
    pub blames_disk: bool,
}

/// Runs long work. On real processes, other tasks go on meanwhile.
pub fn blocking<T>(work: impl FnOnce() -> T) -> T {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::MultiThread => tokio::task::block_in_place(work),
        _ => work(),
    }
}
