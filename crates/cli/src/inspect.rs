//! `roomstate inspect`: the inspector on a dump or a database, without a server.

use std::io::IsTerminal;
use std::net::SocketAddr;
use std::process::{Command, ExitCode, Stdio};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use roomstate_event::RoomId;
use roomstate_explain::room_name;
use roomstate_federation::{Limits, Listener, escape};
use roomstate_offline::{Input, InputError, OpenedRoom, Options, RoomListing};
use roomstate_room::RoomView;
use roomstate_server::{Archive, RoomSource, termination};

use crate::input::{EVENTS_HELP, Reading, label};
use crate::output::tell;

const EXAMPLES: &str =
    "It prints the page's address, and runs until it is stopped. It needs no keys, and \
changes nothing. A room is read when it is opened, and again at each reload.

Examples:
  roomstate inspect events.jsonl
  roomstate inspect homeserver.db
  roomstate inspect postgresql://synapse@localhost/synapse --listen 127.0.0.1:8010";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[arg(required = true, value_name = "FILE-OR-DATABASE", help = EVENTS_HELP)]
    source: Vec<String>,
    /// Where the page is served. Any address but a loopback one needs --token.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// Have the page ask for this token. Without one, any user of this machine can read the rooms.
    #[arg(long, env = "ROOMSTATE_API_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Only print the address, and start no browser.
    #[arg(long)]
    no_browser: bool,
    #[command(flatten)]
    reading: Reading,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { source, listen, token, no_browser, reading } = args;
    let token = token.filter(|token| !token.is_empty());
    ensure!(listen.ip().is_loopback() || token.is_some(), "to listen on {listen}, give --token");
    let (archive, first_room) = open(&source, reading)?;
    let routes = archive.routes(token);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let served = runtime.block_on(async {
        let listener = Listener::bind(listen, None, Limits::default());
        let listener = listener.with_context(|| format!("cannot listen on {listen}"))?;
        let place = first_room.map(|id| format!("#room={}", escape(&id))).unwrap_or_default();
        let address = format!("http://{}/{place}", listener.local_addr()?);
        println!("{address}");
        tell("The inspector is open at that address. Ctrl-C ends it.");
        if !no_browser && std::io::stdout().is_terminal() {
            start_browser(&address);
        }
        // A request may be reading a large room, and there is nothing to save.
        tokio::select! {
            () = listener.serve(routes, std::future::pending()) => {}
            () = termination()? => {}
        }
        std::process::exit(0)
    });
    runtime.shutdown_background();
    served
}

/// Lists a database's rooms, or reads the one that is meant. That one's ID is returned too.
fn open(names: &[String], mut reading: Reading) -> Result<(Archive, Option<RoomId>)> {
    let input = Input::open(names)?;
    reading.be_lenient(&input);
    let (options, is_database) = (reading.options(&input)?, input.is_database());
    let (chosen, names) = (reading.choice.room.clone(), names.to_vec());
    let mut source =
        Inspected { names, reading, options, is_database, stamps: None, only: None, unshown: None };
    if !is_database || chosen.is_some() {
        source.unshown = Some(source.read_only_room(chosen.as_deref())?);
    }
    let (rooms, first) = (source.list()?, source.only.as_ref().map(|it| it.room_id.clone()));
    Ok((Archive::new(label(&source.names), rooms, Box::new(source)), first))
}

/// The files or the database. Each read opens them anew, so that a database may restart meanwhile.
struct Inspected {
    names: Vec<String>,
    reading: Reading,
    options: Options,
    is_database: bool,
    /// Of the files, just before they were last read.
    stamps: Option<Vec<(SystemTime, u64)>>,
    /// The room, if only one is shown, and what was read of it before anybody asked.
    only: Option<RoomListing>,
    unshown: Option<(OpenedRoom, SystemTime)>,
}

impl Inspected {
    fn list(&mut self) -> Result<Vec<RoomListing>> {
        match &self.only {
            Some(only) => Ok(vec![only.clone()]),
            None => Ok(Input::open(&self.names)?.rooms()?),
        }
    }

    fn read(&mut self, room: Option<&str>) -> Result<(OpenedRoom, SystemTime)> {
        let (stamps, began) = (self.stamps_now(), SystemTime::now());
        let opened = self.reading.open_in(&mut Input::open(&self.names)?, room, &self.options)?;
        self.stamps = stamps;
        Ok((opened, began))
    }

    fn read_only_room(&mut self, room: Option<&str>) -> Result<(OpenedRoom, SystemTime)> {
        let (mut opened, began) = self.read(room)?;
        let room = opened.room.as_mut().ok_or(InputError::NoCreate)?;
        let present = room.present()?.state;
        self.only = Some(RoomListing {
            room_id: room.room().room_id().into(),
            room_version: room.room().version().to_string(),
            name: room_name(room, present)?,
            events: (room.events().len() + room.unjudged().count()) as u64,
        });
        Ok((opened, began))
    }

    /// When each file was last written, and its size. `None` if one is a pipe, which is read once.
    fn stamps_now(&self) -> Option<Vec<(SystemTime, u64)>> {
        let stamp = |name: &String| {
            let file = std::fs::metadata(name).ok().filter(|it| it.is_file() && name != "-")?;
            Some((file.modified().ok()?, file.len()))
        };
        self.names.iter().map(stamp).collect()
    }
}

impl RoomSource for Inspected {
    fn rooms(&mut self) -> Result<Vec<RoomListing>, String> {
        self.list().map_err(|it| format!("{it:#}"))
    }

    fn open(&mut self, room_id: &str) -> Result<(OpenedRoom, SystemTime), String> {
        let read = match (self.unshown.take(), &self.only) {
            (Some(unshown), _) => Ok(unshown),
            (None, Some(_)) => self.read_only_room(Some(room_id)),
            (None, None) => self.read(Some(room_id)),
        };
        read.map_err(|it| format!("{it:#}"))
    }

    fn may_have_changed(&self) -> bool {
        self.is_database || (self.stamps.is_some() && self.stamps != self.stamps_now())
    }
}

/// Where there is no desktop, the printed address has to do.
fn start_browser(address: &str) {
    let has_desktop =
        ["DISPLAY", "WAYLAND_DISPLAY"].iter().any(|it| std::env::var_os(it).is_some());
    let program =
        if cfg!(target_os = "macos") { Some("open") } else { has_desktop.then_some("xdg-open") };
    if let Some(program) = program {
        let _ =
            Command::new(program).arg(address).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
    }
}
