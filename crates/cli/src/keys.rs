//! `roomstate keys`: an operator's decisions about other servers' keys.

use std::fmt::{self, Display, Formatter};
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use console::style;
use roomstate_event::RoomId;
use roomstate_federation::escape;
use roomstate_node::keys::KeyStatus;
use serde_json::{Value, json};

use crate::api::LocalApi;
use crate::output::{Printable, tell};
use crate::{fetch_keys, files};

const EXAMPLES: &str = "\
All but `fetch` print the server's answer as JSON. docs/protocol/keys.md says when to use which.

Examples:
  roomstate keys fetch events.jsonl --notary matrix.org --out keys.json
  roomstate keys approve gone.example ed25519:abc --from synapse.example
  roomstate keys appoint other.example
  roomstate keys appoint this.example ed25519:next --key 'unpadded+base64'
  roomstate keys add '!room' documents.jsonl";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    server: LocalApi,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Ask a notary for the keys that a room's events are signed with. It needs no running server.
    Fetch(fetch_keys::Args),
    /// Believe a key for good. A room's notary also signs it for all servers of that room.
    Approve(KeyChoice),
    /// Make a key a notary key wherever this server's key is one. That cannot be taken back.
    Appoint {
        #[command(flatten)]
        choice: KeyChoice,
        /// Appoint it in this room alone.
        #[arg(long, value_name = "ROOM_ID")]
        room: Option<RoomId>,
    },
    /// Give a room appointments and key documents, one a line.
    Add {
        /// The room.
        room_id: RoomId,
        /// What `roomstate keys appoint` has printed, or what another server has exported.
        file: PathBuf,
    },
}

#[derive(clap::Args)]
struct KeyChoice {
    /// The server whose key it is. With nothing more, it is asked for its present keys.
    name: String,
    /// The key's ID, such as ed25519:abc.
    key_id: Option<String>,
    /// The key, in unpadded base64.
    #[arg(long, requires = "key_id", conflicts_with = "from")]
    key: Option<String>,
    /// Take this server's word for the key.
    #[arg(long, value_name = "SERVER", requires = "key_id")]
    from: Option<String>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let post = |path: &str, body: &str| {
        args.server.open().call::<Value>("POST", &format!("/_roomstate/v1/{path}"), body)
    };
    match &args.action {
        Action::Fetch(args) => return fetch_keys::run(args),
        Action::Approve(choice) => {
            writeln!(stdout(), "{}", post("keys/approve", &choice.request(None))?)?
        }
        Action::Appoint { choice, room } => {
            let answer = post("keys/appoint", &choice.request(room.as_ref()))?;
            answer["appointments"]
                .as_array()
                .into_iter()
                .flatten()
                .try_for_each(|it| writeln!(stdout(), "{it}"))?;
            tell(format_args!(
                "The residents of {} rooms held here are being told. For any other room, give the \
                 lines above to one of its residents with `roomstate keys add`.",
                answer["rooms"].as_array().map_or(0, Vec::len)
            ));
        }
        Action::Add { room_id, file } => {
            let lines = String::from_utf8(files::read(file)?)?;
            writeln!(stdout(), "{}", post(&format!("rooms/{}/keys", escape(room_id)), &lines)?)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

impl KeyChoice {
    fn request(&self, room_id: Option<&RoomId>) -> String {
        let Self { name, key_id, key, from } = self;
        json!({"server": name, "key_id": key_id, "key": key, "from": from, "room_id": room_id})
            .to_string()
    }
}

/// The lines of `roomstate status` about one room's keys.
pub struct KeyLines<'a>(pub &'a KeyStatus);

impl Display for KeyLines<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let status = self.0;
        match (status.can_split, status.notaries_ignored) {
            (false, _) => write!(f, "\n    notaries: {}", Printable(&status.notaries.join(", ")))?,
            (true, true) => write!(f, "\n    its notaries are ignored here, so it can split")?,
            (true, false) => write!(f, "\n    it names no notaries, so it can split")?,
        }
        if status.no_notary_in_reach {
            write!(
                f,
                "\n    {}",
                style("no notary is in reach: no new server or key gets in").red()
            )?;
        }
        for key in &status.wanted {
            let (server, key_id) = (Printable(&key.server), Printable(&key.key_id));
            let which = if key.disputed { "another key" } else { "the key" };
            write!(f, "\n    lacks {which} {key_id} of {server}")?;
            let Some(builder) = key.built_on_by.as_deref() else { continue };
            let place = if status.can_split { "on each server" } else { "at one of its notaries" };
            write!(
                f,
                ", on which {} has built. If you trust that server, run {place}:",
                Printable(builder)
            )?;
            let [server, key_id, builder] =
                [key.server.as_str(), &key.key_id, builder].map(shell_word);
            write!(f, "\n      roomstate keys approve {server} {key_id} --from {builder}")?;
        }
        status.contradicted.iter().try_for_each(|(server, key_id)| {
            let key = format!("{} of {}", Printable(key_id), Printable(server));
            write!(
                f,
                "\n    a notary has signed the key {}, which our own sources contradict",
                style(key).red()
            )
        })
    }
}

/// A hostile server chooses its key IDs, and the operator may paste them into a shell.
fn shell_word(text: &str) -> String {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || ".:_-".contains(it);
    match text.chars().all(is_plain) {
        true => text.into(),
        false => format!("'{}'", Printable(&text.replace('\'', r"'\''"))),
    }
}
