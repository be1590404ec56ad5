//! `roomstate join`: run a server for as long as it takes to join a room.

use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::process::ExitCode;
use std::sync::{Arc, mpsc};
use std::{fmt, fs};

use anyhow::{Context, Result};
use futures::StreamExt;
use roomstate_event::{RoomId, ServerName};
use roomstate_node::join::{JoinRequest, JoinStatus, Stage};
use roomstate_server::{Server, Settings};
use serde::Serialize;

use crate::output::{Count, Printable, Printer, tell};
use crate::serve;

#[derive(clap::Args)]
#[group(id = "join")]
#[command(
    after_help = "The contacts fetch this server's key, so they must be able to reach --name. \
    With --trial and no --name, a free loopback port is used, and kept in DIR/trial.name. Run it \
    again to take up an interrupted join, and run `roomstate serve` with the same name and folder \
    to stay in the room.\n\n\
    Example:\n  roomstate join '!room' --via a.example --via b.example --name me.example \\\n    \
    --witness w1.example --witness w2.example --witness w3.example --notary n.example"
)]
pub struct Args {
    /// The room's ID.
    room: RoomId,
    /// A server that holds the room. It need not be trusted. May be repeated.
    #[arg(long, value_name = "HOST:PORT", required = true)]
    via: Vec<ServerName>,
    /// The user to let in [default: @roomstate:NAME].
    #[arg(long, value_name = "USER_ID")]
    user: Option<String>,
    /// How far to go: verified, whole-state or resident. Without witnesses, it also waits until a
    /// second resident has the join, or the history is here.
    #[arg(long, value_name = "STAGE", default_value = "resident")]
    until: Stage,
    /// Print one JSON object for each stage.
    #[arg(long)]
    json: bool,
    #[command(flatten, next_help_heading = "This server")]
    server: serve::Args,
}

#[derive(Serialize)]
struct Report(JoinStatus);

pub fn run(args: Args) -> Result<ExitCode> {
    let mut settings = serve::settings(args.server)?;
    if settings.name.is_empty() && settings.federation.allow_private_addresses {
        settings.listen = trial_address(&settings.data)
            .with_context(|| format!("cannot use {}", settings.data.display()))?;
        settings.name = settings.listen.to_string().into();
    }
    let has_lenders = !settings.replicas.is_empty() || !settings.witnesses.servers.is_empty();
    if !settings.name.is_empty() && settings.federation.notaries.is_empty() && !has_lenders {
        tell(format_args!(
            "warning: with no --notary and no --witness, this join stalls at any event whose server \
             is gone. This server exits after the join, and servers that later check the history \
             need its key. They stall too, unless a notary has it or you run `roomstate serve`."
        ));
    }
    let defaults = Settings::default();
    if settings.api_listen == defaults.api_listen {
        settings.api_listen.set_port(0);
    }
    if settings.log == defaults.log {
        settings.log.level = "error".into();
    }
    let request =
        JoinRequest { user: args.user, via: args.via, until: Some(args.until), content: None };
    let (sender, outcome) = mpsc::channel();
    let end = roomstate_server::run_with(settings, |server, routes| {
        let joining = server.clone();
        server.spawn(async move {
            joining.listening().await;
            let _ = sender.send(follow(&joining, &args.room, request, args.json).await);
            joining.leave_key_behind(&args.room).await;
            joining.stop().request();
        });
        routes
    });
    if end.is_err() {
        return serve::exit_code(end);
    }
    outcome.try_recv().ok().context("interrupted; run it again to go on")?
}

/// A free loopback address. It is the server's name too, so the folder remembers it for the next run.
fn trial_address(data: &Path) -> Result<SocketAddr> {
    let file = data.join("trial.name");
    if file.exists() {
        return Ok(fs::read_to_string(file)?.trim().parse()?);
    }
    let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    fs::create_dir_all(data)?;
    fs::write(file, format!("{address}\n"))?;
    Ok(address)
}

/// Prints each stage as it passes, and progress in between.
async fn follow(
    server: &Arc<Server>,
    room: &RoomId,
    request: JoinRequest,
    json: bool,
) -> Result<ExitCode> {
    let refuse = |error: &str| {
        tell(format_args!("refused: {}", Printable(error)));
        Ok(ExitCode::FAILURE)
    };
    let mut statuses = match server.join(room, request).await {
        Ok(statuses) => Box::pin(statuses),
        Err(error) if error.errcode == "M_INVALID_PARAM" => {
            anyhow::bail!("{}", Printable(&error.message))
        }
        Err(error) => return refuse(&error.to_string()),
    };
    let (mut printed, mut told, mut missing) = (None, (0, 0), Vec::new());
    let (mut keys, mut is_assumed) = (Vec::new(), false);
    while let Some(status) = statuses.next().await {
        if let Some(error) = &status.error {
            return refuse(error);
        }
        if !status.missing.is_empty() && status.missing != missing {
            missing.clone_from(&status.missing);
            tell(format_args!("  no server has given a usable copy of {} yet", missing[0]));
        }
        for (server, key_id) in status.missing_keys.iter().filter(|key| !keys.contains(*key)) {
            tell(format_args!(
                "  waiting for the key {} of {}, which does not give it: name a --notary that \
                 knows it, or pin it with --keys",
                Printable(key_id),
                Printable(server)
            ));
        }
        keys.clone_from(&status.missing_keys);
        is_assumed = status.basis == "assumed";
        let progress = (status.entries_fetched, status.events_fetched);
        if printed.replace(status.stage) != Some(status.stage) {
            let mut printer = Printer::new(json);
            printer.print(&Report(status))?;
            printer.finish()?;
        } else if progress != told && status.stage == Stage::Verified {
            tell(format_args!("  {} of {} entries", status.entries_fetched, status.entries));
        } else if progress != told && status.stage == Stage::Unverified {
            tell(format_args!("  {} fetched", Count(status.events_fetched as usize, "event")));
        } else if progress != told {
            tell(format_args!("  {} recomputed", Count(status.events_fetched as usize, "event")));
        }
        told = progress;
    }
    if server.stop().is_requested() {
        anyhow::bail!("interrupted; run it again to go on");
    }
    Ok(if is_assumed { crate::NOT_YET_RESOLVABLE.into() } else { ExitCode::SUCCESS })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(it) = self;
        match it.stage {
            Stage::Unverified => write!(
                f,
                "not verified: {} has taken the join of {}, and has no certificates. Fetching the \
                 whole history to compute the state.",
                it.sender, it.user
            ),
            Stage::Resident if it.basis == "recomputed" => write!(
                f,
                "resident after {} ms: {} events recomputed, giving {} ({} entries)",
                it.elapsed_ms, it.events_fetched, it.state_hash, it.entries
            ),
            Stage::Verified => {
                writeln!(
                    f,
                    "1. verified after {} ms: {} is in, through {}",
                    it.elapsed_ms, it.user, it.sender
                )?;
                writeln!(f, "   join event  {}", it.event_id)?;
                writeln!(f, "   state hash  {} ({} entries)", it.state_hash, it.entries)?;
                for contact in &it.passed_over {
                    writeln!(f, "   passed over {}", Printable(contact))?;
                }
                if let Some(behind) = it.behind {
                    writeln!(
                        f,
                        "   witnesses   {} (the sender was {behind} events behind)",
                        it.witnesses.join(", ")
                    )?;
                }
                if it.chosen_by == Some(roomstate_protocol::join::ChosenBy::Room) {
                    writeln!(f, "   chosen by   the room, whose notaries they are")?;
                }
                if it.stale {
                    writeln!(
                        f,
                        "   stale       its parents lack a ban or a change of rules, by the witnesses' word"
                    )?;
                }
                write!(
                    f,
                    "   basis       {}, in {} bytes: right if {}",
                    it.basis, it.certificate_bytes, it.assumes
                )?;
                it.advice.iter().try_for_each(|advice| write!(f, "\n   advice      {advice}"))
            }
            Stage::WholeState => write!(
                f,
                "2. whole state after {} ms: {} entries, each checked against {}",
                it.elapsed_ms, it.entries, it.state_hash
            ),
            Stage::Resident => write!(
                f,
                "3. resident after {} ms: {} events recomputed, giving {} too",
                it.elapsed_ms, it.events_fetched, it.state_hash
            ),
        }
    }
}
