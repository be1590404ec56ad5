//! `roomstate keys fetch`: gets the keys that a room's events are signed with from a notary.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use roomstate_event::json::Raw;
use roomstate_event::{Keys, SigningKey};
use roomstate_federation::{Client, ClientError, ClientSettings, KeyDocument};
use roomstate_offline::Input;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::input::{EVENTS_HELP, read_keys};
use crate::output::{Count, tell};
use crate::progress::Reporter;
use crate::{NOT_YET_RESOLVABLE, files};

/// A notary may have to ask each of these servers, and wait for those that are gone.
const SERVERS_PER_QUERY: usize = 20;
const TIMEOUT: Duration = Duration::from_secs(120);
const MAX_REPLY_BYTES: usize = 16 << 20;
const MOST_NAMED: usize = 5;

#[derive(clap::Args)]
#[group(id = "fetch")]
pub struct Args {
    #[arg(required = true, help = EVENTS_HELP)]
    events: Vec<String>,
    /// The server to ask, such as matrix.org or your own. Each further one is asked for what is
    /// still missing. It learns which servers have taken part in the room.
    #[arg(long, value_name = "SERVER", required = true)]
    notary: Vec<String>,
    /// The keys file. If it exists, its keys stay and are not asked for.
    #[arg(long, value_name = "KEYS")]
    out: PathBuf,
    /// One room of a database [default: all of them].
    #[arg(long, value_name = "ROOM")]
    room: Option<String>,
    /// Accept a self-signed certificate.
    // It reaches the notary of a trial. No gain was measured. It is off because anybody on the path
    // could then hand us false keys. Use it only on one machine or a private network. No journal
    // entry weighs it; journal/real-rooms.md says why keys are fetched.
    #[arg(long)]
    trial: bool,
}

/// Servers and key IDs.
type Wanted = BTreeSet<(String, String)>;

pub fn run(args: &Args) -> Result<ExitCode> {
    let mut keys = if args.out.exists() { read_keys(&args.out)? } else { Keys::default() };
    let mut wanted = wanted_keys(args)?;
    let (signed_with, runtime) =
        (wanted.len(), tokio::runtime::Builder::new_current_thread().enable_all().build()?);
    // Key requests need no signature, so any name and key will do. The operator has named the notary.
    let anonymous = SigningKey::from_seed("localhost", "ed25519:fetch", rand::random());
    let settings = ClientSettings {
        accept_self_signed: args.trial,
        allow_private_addresses: true,
        ..ClientSettings::default()
    };
    let client = runtime.block_on(async { Client::new(anonymous, &settings) })?;
    let mut failure = None;
    for notary in &args.notary {
        wanted.retain(|(server, key_id)| keys.get(server, key_id).is_none());
        if let Err(error) = runtime.block_on(ask(&client, notary, &wanted, &mut keys)) {
            failure = Some(error.context(format!("cannot ask {notary}")));
        }
    }
    wanted.retain(|(server, key_id)| keys.get(server, key_id).is_none());
    if !keys.is_empty() || failure.is_none() {
        files::write(&args.out, (keys.to_json() + "\n").as_bytes())?;
        let (file, found) = (args.out.display(), signed_with - wanted.len());
        tell(format_args!("{file} has {found} of the {} needed", Count(signed_with, "key")));
    }
    if wanted.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    failure.map_or(Ok(()), Err)?;
    let named = wanted.iter().take(MOST_NAMED);
    named.for_each(|(server, key_id)| {
        tell(format_args!("    {key_id} of {server} is not to be had"))
    });
    tell("  Ask another notary, or read the room with --unverified.");
    Ok(NOT_YET_RESOLVABLE.into())
}

fn wanted_keys(args: &Args) -> Result<Wanted> {
    let mut input = Input::open(&args.events)?;
    if !input.is_database() || args.room.is_some() {
        return Ok(input.read(args.room.as_deref())?.wanted_keys()?);
    }
    let mut wanted = Wanted::new();
    for room in input.rooms()? {
        match input.read(Some(&room.room_id)) {
            Ok(mut data) => wanted.extend(data.wanted_keys()?),
            Err(error) if error.is_about_one_room() => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(wanted)
}

/// Adds the keys of those documents that the notary has signed, and that are of a wanted server.
async fn ask(client: &Client, notary: &str, wanted: &Wanted, keys: &mut Keys) -> Result<()> {
    let mut queries = BTreeMap::<&str, BTreeMap<&str, Value>>::new();
    for (server, key_id) in wanted {
        queries.entry(server).or_default().insert(key_id, json!({"minimum_valid_until_ts": 0}));
    }
    if queries.is_empty() {
        return Ok(());
    }
    let own: Raw = client.get(notary, "/_matrix/key/v2/server").send().await?.json().await?;
    let own =
        KeyDocument::parse(own.get()).filter(|it| it.server() == notary && it.is_self_signed());
    let notary_keys = keys_of(&own.context("it publishes no valid key document")?);
    keys.extend(&notary_keys.only_of(queries.remove_entry(notary).map(|(name, _)| name)));
    let (queries, mut failure) = (Vec::from_iter(queries), Ok(()));
    let mut reporter = Reporter::new(queries.len() as u64);
    reporter.doing(format!("asking {notary}"));
    for (number, batch) in (0..).zip(queries.chunks(SERVERS_PER_QUERY)) {
        reporter.advance(number * SERVERS_PER_QUERY as u64);
        let batch = BTreeMap::from_iter(batch.iter().map(|(server, key_ids)| (*server, key_ids)));
        // A roomstate notary also signs the keys that its operator has pinned, if it is asked to.
        let body = json!({"server_keys": batch, "org.roomstate.with_pinned": true});
        // One server that the notary chokes on should not cost the keys of all the others.
        let documents = query(client, notary, body).await;
        let documents = documents.map_err(|error| failure = Err(error)).unwrap_or_default();
        let is_good = |it: &KeyDocument| {
            batch.contains_key(it.server()) && it.is_signed_by(notary, &notary_keys)
        };
        documents.into_iter().filter(is_good).for_each(|it| keys.extend(&keys_of(&it)));
    }
    reporter.finish();
    Ok(failure?)
}

async fn query(
    client: &Client,
    notary: &str,
    body: Value,
) -> Result<Vec<KeyDocument>, ClientError> {
    #[derive(Deserialize)]
    struct Reply {
        server_keys: Vec<Raw>,
    }
    let request = client.post(notary, "/_matrix/key/v2/query").json(&body);
    let reply: Reply =
        request.timeout(TIMEOUT).max_response_bytes(MAX_REPLY_BYTES).send().await?.json().await?;
    Ok(reply.server_keys.iter().filter_map(|it| KeyDocument::parse(it.get())).collect())
}

fn keys_of(document: &KeyDocument) -> Keys {
    let mut keys = Keys::default();
    document.keys().iter().for_each(|it| _ = keys.insert(document.server(), &it.id, it.key));
    keys
}
