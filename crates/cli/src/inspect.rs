//! `roomstate inspect`: the inspector on a dump or a database, without a server.

use std::io::IsTerminal;
use std::net::SocketAddr;
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, Result, ensure};
use roomstate_event::RoomId;
use roomstate_explain::room_name;
use roomstate_federation::{Limits, Listener, escape};
use roomstate_offline::{Input, InputError, RoomListing};
use roomstate_room::RoomView;
use roomstate_server::{Archive, termination};

use crate::input::{EVENTS_HELP, Reading, label};
use crate::output::tell;

const EXAMPLES: &str =
    "It prints the page's address, and runs until it is stopped. It needs no keys, and \
changes nothing. A room of a database is read when it is opened.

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
    // This copy outlives the runtime, inside which a PostgreSQL client must not be dropped.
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
            () = listener.serve(routes.clone(), std::future::pending()) => {}
            () = termination()? => {}
        }
        std::process::exit(0)
    });
    runtime.shutdown_background();
    served
}

/// Lists a database's rooms, or reads the one that is meant. That one's ID is returned too.
fn open(source: &[String], mut reading: Reading) -> Result<(Archive, Option<RoomId>)> {
    let mut input = Input::open(source)?;
    reading.be_lenient(&input);
    let options = reading.options(&input)?;
    if input.is_database() && reading.choice.room.is_none() {
        let rooms = input.rooms()?;
        let open = move |room_id: &str| {
            reading.open_in(&mut input, Some(room_id), &options).map_err(|it| format!("{it:#}"))
        };
        return Ok((Archive::new(label(source), rooms, Box::new(open)), None));
    }
    let mut opened = reading.open_in(&mut input, reading.choice.room.as_deref(), &options)?;
    let room = opened.room.as_mut().ok_or(InputError::NoCreate)?;
    let present = room.present()?.state;
    let listing = RoomListing {
        room_id: room.room().room_id().into(),
        room_version: room.room().version().to_string(),
        name: room_name(room, present)?,
        events: (room.events().len() + room.unjudged().count()) as u64,
    };
    let (room_id, mut opened) = (listing.room_id.clone(), Some(opened));
    let take = move |_: &str| opened.take().ok_or_else(|| "the room cannot be read again".into());
    Ok((Archive::new(label(source), vec![listing], Box::new(take)), Some(room_id)))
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
