//! `roomstate follow`: prints a room's events as they reach a running server.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use roomstate_event::RoomId;
use roomstate_event::json::{self, Raw};
use roomstate_federation::escape;
use roomstate_node::member::MemberStatus;
use serde::{Deserialize, Serialize};

use crate::api::{LocalApi, Refusal};
use crate::output::{Printable, Printer, tell};

const EXAMPLES: &str = "\
The server may be a member of the room or a resident. Rejected events, and those that evade a ban,
are left out. With --json each line also has a `next`, from which --from carries on.

Examples:
  roomstate follow '!room'
  roomstate follow '!room' --last 100 --once --json";

/// How long one request waits for news. A member's warnings are looked at this often.
const POLL_MS: u64 = 5000;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The room's ID.
    room: RoomId,
    /// Begin with this many of the newest events.
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..=500))]
    last: u16,
    /// Begin after this token, which an earlier run has printed.
    #[arg(long, value_name = "TOKEN", conflicts_with = "last")]
    from: Option<String>,
    /// Stop once the events that have come so far are printed.
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    server: LocalApi,
    /// Print one JSON object for each event.
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize)]
struct Batch {
    events: Vec<Line>,
    next: String,
    limited: bool,
    member: Option<MemberStatus>,
}

/// An event as the server describes it.
#[derive(Serialize, Deserialize)]
struct Line(BTreeMap<String, Raw>);

pub fn run(Args { room, last, mut from, once, server, json }: Args) -> Result<ExitCode> {
    let (api, timeout) = (server.open(), if once { 0 } else { POLL_MS });
    let mut warned = Vec::new();
    loop {
        let start = from
            .as_ref()
            .map_or(format!("limit={last}"), |it| format!("limit=500&from={}", escape(it)));
        let path =
            format!("/_roomstate/v1/rooms/{}/timeline?timeout={timeout}&{start}", escape(&room));
        let Batch { events, next, limited, member } = match api.get(&path) {
            // Once there is a token, a server that restarts or catches up is only waited for.
            Err(error)
                if !once
                    && from.is_some()
                    && Refusal::behind(&error).is_none_or(|it| it.status == 503) =>
            {
                warn_of(vec![format!("{error:#}")], &mut warned);
                std::thread::sleep(Duration::from_secs(1));
                continue;
            }
            batch => batch?,
        };
        if limited {
            tell(format_args!("warning: some events are missing here"));
        }
        let (mut printer, count) = (Printer::new(json), events.len());
        for (index, mut line) in events.into_iter().enumerate() {
            // Carrying on from within a batch repeats that batch, and misses nothing.
            let next = if index + 1 == count { Some(&next) } else { from.as_ref() };
            line.0.insert("next".into(), Raw::of(&next)?);
            printer.print(&line)?;
        }
        printer.finish()?;
        let is_removed = member.as_ref().is_some_and(|member| member.removed);
        warn_of(member.map(|member| member.warnings).unwrap_or_default(), &mut warned);
        if from.replace(next.clone()) == Some(next) && (once || is_removed) {
            return Ok(if is_removed { ExitCode::from(crate::REFUSED) } else { ExitCode::SUCCESS });
        }
    }
}

fn warn_of(warnings: Vec<String>, warned: &mut Vec<String>) {
    for warning in warnings.iter().filter(|warning| !warned.contains(warning)) {
        tell(format_args!("warning: {}", Printable(warning)));
    }
    *warned = warnings;
}

impl Display for Line {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let field = |name| self.0.get(name).map_or("", Raw::get);
        let text = |object, key| json::get(object, key).and_then(json::string);
        let (event, content) =
            (field("event"), json::get(field("event"), "content").unwrap_or("{}"));
        let event_type = text(event, "type").unwrap_or_default();
        let what = match (&*event_type, text(content, "body")) {
            ("m.room.member", _) => {
                let (membership, user) = (text(content, "membership"), text(event, "state_key"));
                format!("{}: {}", membership.unwrap_or_default(), user.unwrap_or_default())
            }
            _ if field("redacted") == "true" => format!("{event_type}, redacted"),
            ("m.room.message", Some(body)) => body.into(),
            _ => format!("{event_type} {content}"),
        };
        let sender = text(event, "sender").unwrap_or_default();
        write!(f, "{}  {}", Printable(&sender), Printable(&what))
    }
}
