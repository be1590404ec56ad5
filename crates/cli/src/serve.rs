//! `roomstate serve`: run a server.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use roomstate_node::DiskFailure;
use roomstate_server::Settings;
use roomstate_store::StoreError;

use crate::output::tell;

const EXAMPLES: &str = "Flags win over the environment (ROOMSTATE_COPIES, ROOMSTATE_LOG__LEVEL), \
which wins over --config. dist/roomstate.toml explains every setting. The inspector is at \
--api-listen, for a browser.

Examples:
  roomstate serve --name 127.0.0.1:8448 --listen 127.0.0.1:8448 --data data
  roomstate serve --config /etc/roomstate/roomstate.toml --set log.level=debug
  roomstate serve --name 127.0.0.1:8448 --trial --replica 127.0.0.1:8449";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A TOML file of settings.
    #[arg(long, value_name = "FILE", env = "ROOMSTATE_CONFIG")]
    config: Option<PathBuf>,
    /// The Matrix server name, by which other servers reach this one.
    #[arg(long, value_name = "HOST:PORT")]
    name: Option<String>,
    /// The address for federation, over TLS [default: 0.0.0.0:8448].
    #[arg(long, value_name = "ADDR")]
    listen: Option<String>,
    /// The address of the local API; off loopback it needs a token [default: 127.0.0.1:8228].
    #[arg(long, value_name = "ADDR")]
    api_listen: Option<String>,
    /// The folder for everything that is stored. It is made if need be [default: data].
    #[arg(long, value_name = "DIR")]
    data: Option<String>,
    /// Pinned server keys, as {"server": {"ed25519:id": "unpadded base64"}}.
    #[arg(long)]
    keys: Option<String>,
    /// This server's signing key. It is made if need be [default: DIR/signing.key].
    #[arg(long, value_name = "FILE")]
    signing_key: Option<String>,
    /// A server that holds copies of every room, and lists this one too. May be repeated.
    #[arg(long = "replica", value_name = "HOST:PORT")]
    replicas: Vec<String>,
    /// A server whose word is taken when joining a room. May be repeated.
    #[arg(long = "witness", value_name = "HOST:PORT")]
    witnesses: Vec<String>,
    /// How many witnesses must agree [default: more than half].
    #[arg(long, value_name = "N")]
    threshold: Option<String>,
    /// A server that is trusted to vouch for other servers' keys. May be repeated.
    #[arg(long = "notary", value_name = "HOST:PORT")]
    notaries: Vec<String>,
    /// For trying out several servers at home: accept self-signed certificates and private addresses,
    /// do not limit 127.0.0.1 as if it were one server, and make no DIR.notes beside the data folder.
    // It saves a trial from needing certificates and public addresses. No gain was measured. It is
    // off because others could then pose as any server, or aim our requests at internal services.
    // Use it only on one machine or a private network. See journal/wire.md and
    // journal/admission.md.
    #[arg(long)]
    trial: bool,
    /// Any other setting, such as limits.rooms=10. May be repeated.
    #[arg(long, value_name = "KEY=VALUE", value_parser = key_and_value)]
    set: Vec<(String, String)>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    exit_code(roomstate_server::run(settings(args)?))
}

/// The settings, from the file, the environment and the flags, each beating the last.
pub fn settings(args: Args) -> Result<Settings> {
    let list = |names: Vec<String>| (!names.is_empty()).then(|| names.join(","));
    let trial = args.trial.then(|| "true".to_owned());
    let flags = [
        ("name", args.name),
        ("listen", args.listen),
        ("api_listen", args.api_listen),
        ("data", args.data),
        ("keys", args.keys),
        ("signing_key", args.signing_key),
        ("replicas", list(args.replicas)),
        ("witnesses.servers", list(args.witnesses)),
        ("witnesses.threshold", args.threshold),
        ("federation.notaries", list(args.notaries)),
        ("federation.accept_self_signed", trial.clone()),
        ("federation.allow_private_addresses", trial),
        ("limits.proxies", args.trial.then(|| "127.0.0.1,::1".to_owned())),
    ];
    let flags = flags.into_iter().filter_map(|(key, value)| Some((key.to_owned(), value?)));
    let mut settings =
        Settings::load(args.config.as_deref(), environment(), flags.chain(args.set))?;
    if !args.trial && settings.age_notes.is_none() && settings.place_for_age_notes().is_none() {
        let data = PathBuf::from_iter(std::path::absolute(&settings.data)?.components());
        settings.age_notes = Some(data.with_added_extension("notes"));
    }
    Ok(settings)
}

/// The variables that could be settings.
pub fn environment() -> impl Iterator<Item = (String, String)> {
    std::env::vars_os()
        .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)))
}

/// How a server's end is reported.
pub fn exit_code(end: Result<()>) -> Result<ExitCode> {
    match end {
        Err(error) if error.is::<DiskFailure>() || error.chain().any(is_disk_failure) => {
            tell(format_args!("error: {error:#}"));
            Ok(ExitCode::FAILURE)
        }
        other => other.map(|()| ExitCode::SUCCESS),
    }
}

/// A start that fails in this way may succeed later, so the service manager should try again.
fn is_disk_failure(cause: &(dyn std::error::Error + 'static)) -> bool {
    let wrapped = cause.downcast_ref().and_then(StoreError::as_io);
    cause.downcast_ref().or(wrapped).is_some_and(roomstate_store::is_disk_failure)
}

fn key_and_value(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
    Ok((key.into(), value.into()))
}
