//! The server as a process: threads, logs, signals and the service manager.

use std::io::{self, IsTerminal};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use roomstate_node::{LogSettings, Settings};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::{AppState, Server, federation_routes, serve};

/// Each busy room takes one blocking thread. They are started on demand and end when they have been
/// idle a while.
const MAX_BLOCKING_THREADS: usize = 256;
/// How long a stopping server waits for a room's job. Leaving one unfinished loses nothing that
/// was acknowledged.
const GRACE: Duration = Duration::from_secs(5);

/// Runs a server until it gets SIGINT or SIGTERM, or its disk fails.
pub fn run(settings: Settings) -> Result<()> {
    run_with(settings, |_, routes| routes)
}

/// Like [`run`], but the caller can start tasks of its own and wrap the federation routes.
pub fn run_with(
    settings: Settings,
    extend: impl FnOnce(&Arc<Server>, Router<AppState>) -> Router<AppState>,
) -> Result<()> {
    settings.check()?;
    start_logging(&settings.log)?;
    // Every connection and room takes descriptors, and the usual soft limit is 1,024.
    #[cfg(unix)]
    let _ = rlimit::increase_nofile_limit(1 << 16);
    // Once there are threads, Linux stops the process for tens of milliseconds whenever its table
    // of descriptors doubles, which it does in the middle of a burst. So it is made large now.
    #[cfg(target_os = "linux")]
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), 4000);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(settings.thread_count())
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .enable_all()
        .build()?;
    let result = runtime.block_on(async {
        let signal = termination()?;
        let server = Server::open(settings)?;
        let stop = server.stop().clone();
        server.spawn(async move {
            signal.await;
            tracing::info!("stopping");
            stop.request();
        });
        serve(&server, extend(&server, federation_routes(&server)), tell_service_manager).await
    });
    runtime.shutdown_timeout(GRACE);
    result
}

fn start_logging(settings: &LogSettings) -> Result<()> {
    // Any other word would pass for a module, and turn the whole log off.
    let is_unknown = |it: &&str| {
        !it.contains('=') && !it.starts_with("roomstate") && it.parse::<LevelFilter>().is_err()
    };
    if let Some(word) = settings.level.split(',').find(is_unknown) {
        anyhow::bail!(
            "cannot use log.level: {word:?} is none of error, warn, info, debug and trace"
        );
    }
    // The gossip library announces itself for every room, and warns of every message that a slow
    // neighbour misses, which pulling makes up for. Naming it in the settings undoes this.
    let levels = format!("libp2p=error,{}", settings.level);
    let mut levels: Targets = levels.parse().context("cannot use log.level")?;
    // To an operator, `roomstate_server` is the whole server, whichever crate writes the line.
    let whole = levels.iter().find(|(target, _)| *target == "roomstate_server").map(|it| it.1);
    for part in ["roomstate_node", "roomstate_matrix"] {
        if !levels.iter().any(|(target, _)| target == part) {
            levels.extend(whole.map(|level| (part, level)));
        }
    }
    let lines = tracing_subscriber::fmt::layer().with_writer(io::stderr).with_target(false);
    let lines = match settings.json {
        true => lines.json().flatten_event(true).boxed(),
        false => lines.with_ansi(io::stderr().is_terminal()).boxed(),
    };
    // A program that embeds the server may have set up its own logging.
    let _ = tracing_subscriber::registry().with(lines.with_filter(levels)).try_init();
    Ok(())
}

/// From this call on, SIGINT and SIGTERM end the future and not the process.
#[cfg(unix)]
pub fn termination() -> io::Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Ends at Ctrl-C.
#[cfg(not(unix))]
pub fn termination() -> io::Result<impl Future<Output = ()>> {
    Ok(async { drop(tokio::signal::ctrl_c().await) })
}

/// Tells systemd that the server is ready as soon as it listens, since catching up may need
/// replicas that start after it.
fn tell_service_manager() {
    #[cfg(unix)]
    let _ = sd_notify::notify(&[sd_notify::NotifyState::Ready]);
}
