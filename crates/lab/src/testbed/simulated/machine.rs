//! One real server on a simulated machine, which can be killed, paused and given another disk.

use std::fs;
use std::future::pending;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::FutureExt;
use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng as Random;
use roomstate_server::{Server, Settings};
use roomstate_testkit::hostile::signing_key;
use tokio::task::JoinHandle;

use super::host::Host;
use super::network::{Line, Network};
use super::platform::Platform;
use super::processor::Processor;
use super::trace;
use crate::loopback::copy_folder;
use crate::misbehave::{self, Conduct};
use crate::testbed::{Defects, Ending, Machine, Setup, disk};

/// How long a server whose disk has failed goes on with the requests that are open.
const CLOSING: Duration = Duration::from_millis(500);

pub struct SimulatedMachine {
    number: usize,
    settings: Settings,
    conduct: Option<Conduct>,
    network: Arc<Network>,
    processor: Processor,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    defects: Defects,
    is_paused: bool,
    /// The server's tasks, and the one among them that ends when it stops, and tells why.
    process: Option<(Host, JoinHandle<Result<()>>)>,
}

impl SimulatedMachine {
    pub fn new(
        network: &Arc<Network>,
        number: usize,
        setup: &Setup,
        processor: Processor,
    ) -> Result<Self> {
        let name = &network.names[number];
        fs::write(format!("s{number}.key"), signing_key(name).to_file_text())?;
        fs::create_dir(format!("s{number}"))?;
        let needed = [
            format!("name={name}"),
            format!("data=s{number}"),
            format!("signing_key=s{number}.key"),
            "threads=2".into(),
            // libp2p keeps its timers on a thread of its own.
            "limits.gossip_rooms=0".into(),
        ];
        let pair = |setting: &String| {
            let (key, value) = setting.split_once('=').context("expected KEY=VALUE")?;
            Ok((key.into(), value.into()))
        };
        let pairs = needed.iter().chain(&setup.settings).map(pair).collect::<Result<Vec<_>>>()?;
        let (settings, network) = (Settings::load(None, [], pairs)?, network.clone());
        Ok(Self {
            number,
            settings,
            conduct: setup.conduct,
            network,
            processor,
            state: Mutex::default(),
        })
    }

    /// Lets the server do all that it can without time passing.
    pub fn run(&self, platform: &Platform) -> Result<()> {
        let state = self.state.lock();
        if let Some((host, _)) = state.process.as_ref().filter(|_| !state.is_paused) {
            platform.enter(state.defects)?;
            if self.processor.is_busy() {
                return Ok(());
            }
            trace::set_running(Some(self.number));
            host.settle(pending::<()>());
            trace::set_running(None);
        }
        Ok(())
    }
}

impl Machine for SimulatedMachine {
    fn start(&self) -> Result<()> {
        trace::note(format_args!("! s{} starts", self.number));
        let (host, line) = (Host::new()?, Line(self.network.clone(), self.number));
        let main = host.handle.spawn(serve(
            self.settings.clone(),
            line,
            self.conduct,
            self.processor.clone(),
        ));
        self.state.lock().process = Some((host, main));
        Ok(())
    }

    /// Dropping a database would tidy its files up, so the next start gets a copy from before.
    fn kill(&self) -> Result<()> {
        let mut state = self.state.lock();
        state.is_paused = false;
        let Some(process) = state.process.take() else { return Ok(()) };
        trace::note(format_args!("! s{} is killed", self.number));
        let image = self.settings.data.with_extension("image");
        copy_folder(&self.settings.data, &image)?;
        self.network.close(self.number);
        drop(process);
        disk::replace(&self.settings.data, &image)
    }

    fn ask_to_stop(&self) -> Result<()> {
        bail!("a simulated server has no orderly end")
    }

    fn pause(&self, is_paused: bool) -> Result<()> {
        self.state.lock().is_paused = is_paused;
        Ok(())
    }

    fn ending(&self) -> Result<Option<Ending>> {
        let mut state = self.state.lock();
        Ok(state.process.as_mut().filter(|(_, main)| main.is_finished()).map(|(_, main)| {
            let description = format!("s{} has stopped: {:?}", self.number, main.now_or_never());
            Ending { description, blames_disk: true }
        }))
    }

    fn change_defects(&self, change: &dyn Fn(&mut Defects)) -> Result<()> {
        change(&mut self.state.lock().defects);
        Ok(())
    }

    /// What a simulated write has put in a file stays there, synced or not.
    fn cut_power(&self, _share: f64, _random: &mut Random) -> Result<()> {
        Ok(())
    }

    fn with_disk(&self, change: &mut dyn FnMut(&Path) -> Result<()>) -> Result<()> {
        change(&self.settings.data)
    }

    /// The panics are in the trace, which all servers share.
    fn panics(&self) -> Result<Vec<String>> {
        Ok(trace::take_panics())
    }
}

async fn serve(
    settings: Settings,
    line: Line,
    conduct: Option<Conduct>,
    processor: Processor,
) -> Result<()> {
    let (network, number) = (line.0.clone(), line.1);
    let server = Server::open_on(settings, Some(Arc::new(line)))?;
    let mut routes = roomstate_server::federation_routes(&server);
    if let Some(conduct) = conduct {
        routes = misbehave::Args::anywhere(conduct).wrap(&server, routes);
    }
    network.listen(number, roomstate_server::start(&server, routes)?);
    processor.charge_for_merges(&server);
    server.stop().requested().await;
    network.close(number);
    tokio::time::sleep(CLOSING).await;
    Ok(())
}
