//! `roomstate-lab attack`: the hostile server as a process of its own.

use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use roomstate_event::RoomVersion;
use roomstate_federation::{ClientSettings, Identity, Limits, Listener};
use serde_json::json;

use super::{Attacker, Target};

/// The options of `roomstate-lab attack`.
#[derive(clap::Args)]
pub struct Args {
    /// Decides its moves [default: a random one].
    #[arg(long)]
    seed: Option<u64>,
    /// One of its server names. May be repeated.
    #[arg(long, required = true, value_name = "HOST:PORT")]
    name: Vec<String>,
    /// Where each of those names listens [default: the name itself].
    #[arg(long, value_name = "IP:PORT")]
    listen: Vec<SocketAddr>,
    /// The room that it attacks.
    #[arg(long, value_name = "ROOM_ID")]
    room: String,
    /// That room's version.
    #[arg(long, default_value = "12")]
    room_version: RoomVersion,
    /// A server that holds the room. Attack only servers of your own. May be repeated.
    #[arg(long, required = true, value_name = "HOST:PORT")]
    victim: Vec<String>,
    /// A proxy for all of its connections, as in the setting `federation.proxy`.
    #[arg(long, value_name = "URL")]
    proxy: Option<String>,
    /// The pause between two moves.
    #[arg(long, default_value_t = 200, value_name = "MILLISECONDS")]
    pause_ms: u64,
    /// How long it goes on [default: until it is killed].
    #[arg(long)]
    seconds: Option<u64>,
    /// Print one JSON object at the end.
    #[arg(long)]
    json: bool,
}

/// Runs the command. Each move is a line on standard error.
pub fn run(args: Args) -> Result<ExitCode> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(attack(args))?;
    Ok(ExitCode::SUCCESS)
}

async fn attack(args: Args) -> Result<()> {
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let target = Target { room_id: args.room, version: args.room_version, victims: args.victim };
    let names = args.name.iter().map(|it| (it.clone(), trial_settings(args.proxy.clone())));
    let attacker = Attacker::new(seed, target, names.collect())?;
    for (identity, name) in args.name.iter().enumerate() {
        let address = args.listen.get(identity).copied().or_else(|| name.parse().ok());
        serve(
            address.with_context(|| format!("{name} needs --listen"))?,
            attacker.routes(identity),
        )?;
    }
    let announce = |what: String| eprintln!("{what}");
    let moves = async {
        for identity in 0..args.name.len() {
            attacker.enter(identity, announce).await;
        }
        loop {
            attacker.make_a_move(announce).await;
            tokio::time::sleep(Duration::from_millis(args.pause_ms)).await;
        }
    };
    let length = args.seconds.map_or(Duration::MAX, Duration::from_secs);
    let _: Result<(), _> = tokio::time::timeout(length, moves).await;
    let diary = attacker.diary();
    match args.json {
        true => println!("{}", json!({"seed": seed, "moves": diary.moves})),
        false => println!("seed {seed} made these moves: {:?}", diary.moves),
    }
    Ok(())
}

/// How a server reaches others that have private addresses and sign their own certificates.
pub fn trial_settings(proxy: Option<String>) -> ClientSettings {
    ClientSettings {
        accept_self_signed: true,
        allow_private_addresses: true,
        proxy,
        ..ClientSettings::default()
    }
}

/// Serves routes over TLS, for as long as the runtime lasts.
pub fn serve(address: SocketAddr, routes: axum::Router) -> Result<()> {
    let tls = Identity::self_signed(&address.to_string())?;
    let listener = Listener::bind(address, Some(tls), Limits::default())
        .with_context(|| format!("cannot listen on {address}"))?;
    tokio::spawn(listener.serve(routes, std::future::pending()));
    Ok(())
}
