//! Real servers on one thread, with a simulated network, clock and disk.
//!
//! A run is a process of its own, on a `platform` whose clock and entropy are ours. Each `machine`
//! is a `host` that runs in its turn, and they talk over the `network`. The scenario runs on one
//! more host. A `processor` charges for merges. The `trace` tells what happened.

mod host;
mod machine;
mod network;
pub(crate) mod platform;
mod processor;
pub(crate) mod trace;

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::body::Body;
use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use rand::Rng;
use roomstate_federation::ClientSettings;
use roomstate_server::Routers;

use super::weather::Conditions;
use super::{Defects, Machine, Setup, Testbed};
use crate::api::Api;
use host::Host;
use machine::SimulatedMachine;
use network::{Line, Network};
use platform::Platform;
use processor::Processor;

/// The clock moves by up to this much at once, and then each host runs until it has to wait.
const LONGEST_TICK_MICROS: u64 = 10_000;

struct Simulation {
    network: Arc<Network>,
    cost_of_a_conflict: Duration,
    machines: Mutex<Vec<Arc<SimulatedMachine>>>,
}

/// Runs a scenario on a testbed with so many names, and with its files in the current folder.
/// A process can do this once, and only on the simulated platform.
pub fn simulate<T>(
    servers: usize,
    random: &mut impl Rng,
    scenario: impl AsyncFnOnce(Arc<dyn Testbed>) -> Result<T>,
) -> Result<T> {
    simulate_at_cost(servers, Duration::ZERO, random, scenario)
}

/// The same, but a server stands still for so long for each conflicted event that it has resolved.
pub fn simulate_at_cost<T>(
    servers: usize,
    cost_of_a_conflict: Duration,
    random: &mut impl Rng,
    scenario: impl AsyncFnOnce(Arc<dyn Testbed>) -> Result<T>,
) -> Result<T> {
    let mut platform = Platform::connect()?;
    trace::begin();
    roomstate_node::simulate_threads(thread_delay);
    let (director, latency) = (Host::new()?, Duration::from_millis(1 << random.random_range(1..8)));
    trace::note(format_args!("! one way takes up to {latency:?}"));
    let network = Network::new(servers, latency, director.handle.clone());
    let simulation =
        Arc::new(Simulation { network, cost_of_a_conflict, machines: Mutex::default() });
    let mut scenario = pin!(scenario(simulation.clone()));
    loop {
        platform.advance(Duration::from_micros(random.random_range(1..LONGEST_TICK_MICROS)));
        platform.enter(Defects::default())?;
        if let Some(outcome) = director.settle(&mut scenario) {
            // Nothing is left to learn from an orderly end of the servers.
            std::mem::forget((simulation, director));
            return outcome;
        }
        simulation.machines.lock().iter().try_for_each(|machine| machine.run(&platform))?;
    }
}

/// Most work finds a thread at once. Some waits, so that other work overtakes it or a kill does.
fn thread_delay() -> Option<Duration> {
    rand::random_bool(0.3).then(|| Duration::from_micros(1 << rand::random_range(8..17)))
}

impl Testbed for Simulation {
    fn names(&self) -> &[String] {
        &self.network.names
    }

    fn folder(&self) -> &Path {
        Path::new(".")
    }

    fn conditions(&self) -> MutexGuard<'_, Conditions> {
        self.network.conditions.lock()
    }

    fn install(&self, server: usize, setup: &Setup) -> Result<(Arc<dyn Machine>, Api)> {
        self.note(&format!("s{server} has {setup:?}"));
        let processor = Processor::new(self.cost_of_a_conflict);
        let machine = Arc::new(SimulatedMachine::new(&self.network, server, setup, processor)?);
        self.machines.lock().push(machine.clone());
        let network = self.network.clone();
        let transport = move |request: axum::http::Request<String>| {
            network.send(None, server, request.map(Body::from)).boxed()
        };
        Ok((machine, Api::new(&self.network.names[server], Arc::new(transport))))
    }

    fn serve(&self, server: usize, federation: Router) -> Result<()> {
        self.network
            .listen(server, Routers { federation, local: Router::new(), client: Router::new() });
        Ok(())
    }

    fn way_out(&self, server: usize) -> Result<ClientSettings> {
        let carrier = Arc::new(Line(self.network.clone(), server));
        Ok(ClientSettings { carrier: Some(carrier), ..ClientSettings::default() })
    }

    fn note(&self, what: &str) {
        trace::note(format_args!("! {what}"));
    }
}
