//! One real server on a simulated machine, which can be killed, paused and given another disk.

use std::fs;
use std::future::pending;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use rand::Rng;
use roomstate_server::{Server, Settings};
use tokio::task::JoinHandle;

use super::host::Host;
use super::network::{Line, Network};
use super::platform::{Defects, Platform};
use super::trace;
use crate::faults::hardware::damage_a_file;
use crate::hostile::signing_key;
use crate::loopback::copy_folder;
use crate::misbehave::{self, Conduct};

/// How long a server whose disk has failed goes on with the requests that are open.
const CLOSING: Duration = Duration::from_millis(500);

pub struct Machine {
    pub defects: Defects,
    pub is_paused: bool,
    /// Whether the server has a reason to stop by itself.
    pub disk_is_bad: bool,
    number: usize,
    settings: Settings,
    lies: bool,
    network: Arc<Network>,
    /// The server's tasks, and the one among them that ends when it stops, and tells why.
    process: Option<(Host, JoinHandle<Result<()>>)>,
}

impl Machine {
    /// A machine that is off, with an empty disk. Its key is kept elsewhere.
    pub fn new(
        network: &Arc<Network>,
        number: usize,
        settings: Settings,
        lies: bool,
    ) -> Result<Self> {
        let name = network.names[number].clone();
        let key_file = PathBuf::from(format!("s{number}.key"));
        fs::write(&key_file, signing_key(&name).to_file_text())?;
        let data = format!("s{number}").into();
        fs::create_dir(&data)?;
        Ok(Self {
            defects: Defects::default(),
            is_paused: false,
            disk_is_bad: false,
            number,
            settings: Settings { name, data, signing_key: Some(key_file), ..settings },
            lies,
            network: network.clone(),
            process: None,
        })
    }

    /// Lets the server do all that it can without time passing.
    pub fn run(&self, platform: &Platform) -> Result<()> {
        if let Some((host, _)) = self.process.as_ref().filter(|_| !self.is_paused) {
            platform.enter(self.defects)?;
            trace::set_running(Some(self.number));
            host.settle(pending::<()>());
            trace::set_running(None);
        }
        Ok(())
    }

    /// Starts the server, and does not wait for it to listen.
    pub fn start(&mut self) -> Result<()> {
        trace::note(format_args!("! s{} starts", self.number));
        let (host, line) = (Host::new()?, Line(self.network.clone(), self.number));
        let main = host.handle.spawn(serve(self.settings.clone(), line, self.lies));
        self.process = Some((host, main));
        Ok(())
    }

    /// The files stay as they are at this instant. Dropping a database would tidy them up, so the
    /// next start gets a copy that is taken first.
    pub fn kill(&mut self) -> Result<()> {
        let Some(process) = self.process.take() else { return Ok(()) };
        trace::note(format_args!("! s{} is killed", self.number));
        let image = self.settings.data.with_extension("image");
        copy_folder(&self.settings.data, &image)?;
        self.network.close(self.number);
        drop(process);
        self.put_in(&image)
    }

    /// Restarts a server that has ended, as a service manager would. Tells of an end without cause.
    pub fn revive(&mut self) -> Result<Option<String>> {
        let Some((_, main)) = self.process.as_mut().filter(|(_, main)| main.is_finished()) else {
            return Ok(None);
        };
        let ending = format!("s{} has stopped: {:?}", self.number, main.now_or_never());
        trace::note(format_args!("! {ending}"));
        self.kill()?;
        self.start()?;
        Ok((!self.disk_is_bad).then_some(ending))
    }

    /// Copies the data aside, for [`go_back`](Self::go_back).
    pub fn back_up(&self) -> Result<()> {
        copy_folder(&self.settings.data, &self.settings.data.with_extension("backup"))
    }

    pub fn go_back(&self) -> Result<()> {
        self.put_in(&self.settings.data.with_extension("backup"))
    }

    pub fn wipe(&self) -> Result<()> {
        fs::remove_dir_all(&self.settings.data)?;
        Ok(fs::create_dir(&self.settings.data)?)
    }

    pub fn damage(&mut self, random: &mut impl Rng) -> Result<()> {
        self.disk_is_bad = true;
        damage_a_file(&self.settings.data, random)
    }

    fn put_in(&self, disk: &Path) -> Result<()> {
        self.wipe()?;
        Ok(fs::rename(disk, &self.settings.data)?)
    }
}

async fn serve(settings: Settings, line: Line, lies: bool) -> Result<()> {
    let (network, number) = (line.0.clone(), line.1);
    let server = Server::open_on(settings, Some(Arc::new(line)))?;
    let mut routes = server.federation_routes();
    if lies {
        routes = misbehave::Args::anywhere(Conduct::Lie).wrap(&server, routes);
    }
    network.listen(number, server.start(routes)?);
    server.stop().requested().await;
    network.close(number);
    tokio::time::sleep(CLOSING).await;
    Ok(())
}
