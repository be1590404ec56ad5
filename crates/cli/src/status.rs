//! `roomstate status`: how a running server is doing.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use console::style;
use roomstate_api::overview::{
    Heard, JoinOverview, MemberStatus, MembershipOverview, Overview, ParkedOverview, RoomOverview,
    RoundsStatus,
};
use roomstate_event::RoomId;
use roomstate_node::Standing;
use roomstate_node::join::Stage;
use roomstate_node::room_path;
use roomstate_node::sync::{Agreement, ServerAgreement};
use serde::Serialize;

use crate::api::LocalApi;
use crate::output::{Count, Printable, Printer};
use crate::{NOT_YET_RESOLVABLE, REFUSED};

/// In how many rooms other servers are asked whether they agree.
const ROOMS_COMPARED: usize = 8;
/// How many of a room's forward extremities are shown, and how many missing things of each kind.
/// `--json` has more.
const FEW: usize = 5;

const EXAMPLES: &str = "\
The exit code is 1 if another server signs a different seal than this one, or if a join has
failed after stage 1. Otherwise it is 3 if saved events are not yet resolvable.

Examples:
  roomstate status
  roomstate status --api http://10.0.0.2:8228 --token secret --room '!room' --json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    server: LocalApi,
    /// Show this room alone.
    #[arg(long, value_name = "ROOM_ID")]
    room: Option<RoomId>,
    /// Do not have it ask other servers whether they agree, which it does in the first 8 rooms.
    #[arg(long)]
    local: bool,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    server: Overview,
    /// How many saved events cannot be resolved yet, in the rooms listed and among the parked.
    waiting: usize,
    /// By room, what other servers have just said.
    agreement: BTreeMap<RoomId, Vec<ServerAgreement>>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let api = args.server.open();
    let server = api.overview(args.room.as_ref())?;
    let knows_room = server.rooms.len() + server.parked.len() + server.joins.len() > 0
        || !server.failed_auto_joins.is_empty();
    ensure!(args.room.is_none() || knows_room, "{} knows nothing of that room", api.url());

    let ask = |room: &RoomOverview| {
        Ok((room.room_id.clone(), api.get(&room_path(&room.room_id, "peers"))?))
    };
    let asked = server.rooms.iter().filter(|room| !args.local && room.detail.is_some());
    let agreement: BTreeMap<_, Vec<ServerAgreement>> = std::thread::scope(|scope| {
        let asking = Vec::from_iter(asked.take(ROOMS_COMPARED).map(|it| scope.spawn(|| ask(it))));
        asking.into_iter().filter_map(|thread| thread.join().ok()).collect::<Result<_>>()
    })?;

    let is_broken = agreement.values().flatten().any(|it| it.agreement == Agreement::Disagrees)
        || server.joins.iter().filter_map(|it| it.status.as_ref()).any(|it| it.error.is_some());
    let waiting = server.rooms.iter().map(|room| room.waiting);
    let waiting = waiting.chain(server.parked.iter().map(|parked| parked.events)).sum();
    let mut printer = Printer::new(args.json);
    printer.print(&Report { server, waiting, agreement })?;
    printer.finish()?;
    Ok(match (is_broken, waiting) {
        (true, _) => REFUSED.into(),
        (false, 1..) => NOT_YET_RESOLVABLE.into(),
        (false, 0) => ExitCode::SUCCESS,
    })
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Overview {
            name, version, key_id, rooms, parked, peers: replicas, joins, fraud, ..
        } = &self.server;
        let readiness = match self.server.ready {
            true => style("ready").green(),
            false => style("not ready: loading, or catching up with its replicas").yellow(),
        };
        write!(f, "{} is {readiness}", style(Printable(name)).bold())?;
        write!(f, " (roomstate {}, key {})", Printable(version), Printable(key_id))?;

        let awaited = &self.server.awaited_peers;
        list(f, "until `roomstate accept-loss` it waits to hear from", awaited, awaited.len())?;
        let out = self.server.out_of_sync.as_slice();
        list(f, "this replica is silent, and is out until it answers", out, out.len())?;

        let held = Vec::from_iter(&self.server.awaited_residents);
        if !held.is_empty() {
            let title = "Rooms that wait for their residents, or for `roomstate accept-loss`";
            section(f, title, &held, |f, (room_id, names)| {
                write!(f, "\n  {}", Printable(room_id))?;
                list(f, "has yet to hear from", names, names.len())
            })?;
        }
        if !self.server.losses.is_empty() {
            let title = "Known losses, listed until `roomstate accept-loss`";
            section(f, title, &self.server.losses, crate::accept_loss::describe)?;
        }
        let is_member = !self.server.memberships.is_empty();
        let title = if is_member { "Rooms of which it is a resident" } else { "Rooms" };
        section(f, title, rooms, |f, room| self.room(f, room))?;
        if self.server.more_rooms > 0 {
            write!(f, "\n  ... and {}: see --room", Count(self.server.more_rooms, "more room"))?;
        }
        if !self.server.memberships.is_empty() {
            section(f, "Rooms of which it is a member", &self.server.memberships, membership)?;
        }
        if !parked.is_empty() {
            section(f, "Parked events, which cannot enter their room yet", parked, parked_events)?;
        }
        section(f, "Replicas", replicas, |f, other| {
            let health = if other.failing { style(", failing").red() } else { style("") };
            write!(f, "\n  {}{health}", Printable(&other.name))
        })?;
        section(f, "Joins", joins, join)?;
        let failed = Vec::from_iter(&self.server.failed_auto_joins);
        if !failed.is_empty() {
            section(
                f,
                "Rooms of `auto_join` that it keeps trying",
                &failed,
                |f, (entry, error)| {
                    let error = style(Printable(error)).yellow();
                    write!(f, "\n  {}  not joined yet: {error}", Printable(entry))
                },
            )?;
        }
        section(f, "Fraud proofs", fraud, |f, it| {
            write!(f, "\n  {} lied about {}", style(Printable(&it.server)).red(), it.event_id)
        })
    }
}

impl Report {
    fn room(&self, f: &mut Formatter<'_>, room: &RoomOverview) -> fmt::Result {
        let standing = match room.standing {
            Standing::Current if room.caught_up => style("caught up").green(),
            Standing::Current if room.detail.as_ref().is_some_and(|it| it.stuck) => {
                style("stuck").red()
            }
            Standing::Current => style("serving, but not known to be caught up").yellow(),
            Standing::Consulting => style("consulting its other servers").yellow(),
            Standing::Behind => style("catching up").yellow(),
            Standing::Joining => style("joining").yellow(),
        };
        let (id, events) = (style(Printable(&room.room_id)).bold(), Count(room.resolved, "event"));
        write!(f, "\n  {id}  version {}, {standing}, {events}", room.room_version)?;
        if room.waiting > 0 {
            write!(f, ", {}", style(format!("{} waiting", room.waiting)).yellow())?;
        }
        room.rounds.iter().try_for_each(|it| rounds(f, it))?;
        let Some(detail) = &room.detail else {
            return write!(f, "\n    busy, or being read from disk");
        };
        if detail.stuck {
            write!(
                f,
                "\n    offers no joins until it can take what waits, or `roomstate accept-loss`"
            )?;
        }
        match detail.heard.first() {
            Some(Heard { server, at_ms }) => {
                let seconds = roomstate_federation::now_ms().saturating_sub(*at_ms).max(0) / 1000;
                write!(f, "\n    heard {} {seconds} s ago", Printable(server))?;
            }
            None if !room.caught_up => {
                write!(f, "\n    has heard no other server since it started")?
            }
            None => {}
        }
        if let Some(name) = room.refused_by.first() {
            let count = Count(room.refused_by.len(), "server");
            write!(
                f,
                "\n    {count} will not share the room with this one, such as {}",
                Printable(name)
            )?;
        }
        list(f, "head", &detail.heads, detail.head_count)?;
        list(f, "lacks the ancestor", &detail.missing, detail.missing.len())?;
        list(f, "lacks a whole copy of", &detail.missing_whole, detail.missing_whole.len())?;
        write!(f, "{}", crate::keys::KeyLines(&detail.keys))?;
        list(f, "obeys, but has yet to merge", &detail.restrictions, detail.restrictions.len())?;
        list(
            f,
            "this server is out of the room since",
            &detail.removed_by,
            detail.removed_by.len(),
        )?;
        for reset in &detail.state_resets {
            write!(f, "\n    a state reset has undone {}:", Count(reset.entries, "state event"))?;
            for entry in &reset.undone {
                write!(
                    f,
                    "\n      {} {:?} {}",
                    entry.event_type.escape_debug(),
                    entry.state_key,
                    entry.event_id
                )?;
            }
        }
        if detail.postponed > 0 {
            let events = Count(detail.postponed, "event");
            write!(f, "\n    {events} on very old parents put off, since each is a huge merge")?;
        }
        for it in &detail.undelivered {
            let events = Count(it.owed + it.given_up, "event");
            write!(f, "\n    {events} not delivered to {}, {} given up", it.server, it.given_up)?;
            if it.behind_gap {
                write!(f, ": it has built beyond a gap that this server has not crossed")?;
            } else if it.needs_user {
                write!(f, ": they wait until a user of this server has joined the room")?;
            }
        }
        let lacks_some = detail.stuck
            || detail.undelivered.iter().any(|it| it.behind_gap)
            || !detail.missing.is_empty()
            || !detail.missing_whole.is_empty()
            || !detail.missing_keys.is_empty();
        if let Some(name) = detail.advised_notary.as_deref().map(Printable) {
            let cure = "in `federation.notaries`, if you trust it with that";
            write!(f, "\n    {name} made the room, and may have the missing keys: name it {cure}")?;
        }
        if lacks_some && detail.assume_from.is_empty() {
            write!(
                f,
                "\n    if what it lacks never comes: name a server to follow in `assume.from`"
            )?;
        }
        if let Some(obstacle) = &detail.assume_obstacle {
            write!(f, "\n    a gap is not crossed: {}", Printable(obstacle))?;
        }
        for source in &detail.sources {
            let name = Printable(source.as_ref().map_or("the operator", |it| it.as_str()));
            write!(f, "\n    its state is assumed, on the word of {name}")?;
        }
        if detail.skipped > 0 {
            write!(f, "\n    {} skipped across a gap", Count(detail.skipped, "event"))?;
        }
        if detail.assumptions > 0 {
            write!(
                f,
                "\n    {}: see `roomstate assume list`",
                Count(detail.assumptions, "assumption")
            )?;
        }
        let others = self.agreement.get(&room.room_id).into_iter().flatten();
        others.into_iter().try_for_each(|other| agreement(f, other, room.resolved))
    }
}

fn rounds(f: &mut Formatter<'_>, it: &RoundsStatus) -> fmt::Result {
    match (&it.lead, &it.parents[..]) {
        (Some(lead), [parent, ..]) if parent == lead => {
            write!(f, "\n    follows the rounds of {}", Printable(lead))?
        }
        (Some(lead), [parent, ..]) => write!(
            f,
            "\n    follows the rounds of {}, through {}",
            Printable(lead),
            Printable(parent)
        )?,
        _ if it.followers > 0 => {
            write!(f, "\n    leads the rounds of {}", Count(it.followers as usize, "other feeder"))?
        }
        _ => return Ok(()),
    }
    if it.children > 0 {
        write!(f, ", and sends them to {}", Count(it.children, "resident"))?;
    }
    Ok(())
}

fn agreement(f: &mut Formatter<'_>, other: &ServerAgreement, ours: usize) -> fmt::Result {
    let gap = Count(other.resolved.unwrap_or(ours).abs_diff(ours), "event");
    let at = other.at.map(|id| id.to_string()).unwrap_or_default();
    let finding = match other.agreement {
        Agreement::Agrees => style("agrees".into()).green(),
        Agreement::Behind => style(format!("is {gap} behind")),
        Agreement::Ahead => style(format!("is {gap} ahead")),
        Agreement::Forked => {
            style("has events that we lack, and lacks some of ours".into()).yellow()
        }
        Agreement::Disagrees => {
            style(format!("DISAGREES at {at}: run `roomstate diff`")).red().bold()
        }
        Agreement::Unknown => style("does not say".into()).yellow(),
    };
    write!(f, "\n    {} {finding}", Printable(&other.name))?;
    other.error.iter().try_for_each(|error| write!(f, " ({})", Printable(error)))
}

fn membership(f: &mut Formatter<'_>, it: &MembershipOverview) -> fmt::Result {
    let member = &it.member;
    let standing = match member {
        MemberStatus { removed: true, .. } => style("removed").red(),
        MemberStatus { read_only: true, .. } => style("read-only").red(),
        MemberStatus { stale: true, .. } => style("stale").yellow(),
        _ => style("up to date").green(),
    };
    let id = style(Printable(&it.room_id)).bold();
    write!(f, "\n  {id}  version {}, {standing}", it.room_version)?;
    if let Some(feeder) = &member.feeder {
        let residents = Count(member.residents, "resident");
        write!(f, "\n    fed by {}, and knows {residents}", Printable(feeder))?;
    }
    if member.unconfirmed > 0 {
        write!(f, "\n    {} of its own on the way", Count(member.unconfirmed, "event"))?;
    }
    member.warnings.iter().try_for_each(|it| write!(f, "\n    {}", style(Printable(it)).yellow()))
}

fn parked_events(f: &mut Formatter<'_>, parked: &ParkedOverview) -> fmt::Result {
    write!(f, "\n  {}  {}", Printable(&parked.room_id), Count(parked.events, "event"))?;
    if parked.needs_create {
        write!(f, "\n    lacks the room's create event")?;
    }
    keys(f, &parked.missing_keys)
}

fn keys(f: &mut Formatter<'_>, missing: &[(String, String)]) -> fmt::Result {
    let keys = missing.iter().map(|(server, id)| format!("{id} of {server}"));
    list(f, "lacks the key", &Vec::from_iter(keys), missing.len())
}

fn join(f: &mut Formatter<'_>, join: &JoinOverview) -> fmt::Result {
    write!(f, "\n  {}  ", Printable(&join.room_id))?;
    let Some(it) = &join.status else { return write!(f, "stage 1 is under way") };
    let (basis, events) = (Printable(&it.basis), Count(it.events_fetched as usize, "event"));
    match it.stage {
        Stage::Unverified => write!(f, "{}; {events} fetched", style("unverified").yellow())?,
        Stage::Verified if it.entries_fetched == 0 => {
            write!(f, "1. verified by {basis}; {} entries, not fetched", it.entries)?;
        }
        Stage::Verified => {
            write!(f, "1. verified by {basis}; {} of {} entries", it.entries_fetched, it.entries)?;
        }
        Stage::WholeState => write!(f, "2. whole state; {events} recomputed")?,
        Stage::Resident => write!(f, "3. resident")?,
    }
    write!(f, "\n    {} through {}", Printable(&it.user), Printable(&it.sender))?;
    list(f, "lacks the ancestor", &it.missing, it.missing.len())?;
    list(f, "refused by", &it.refused_by, it.refused_by.len())?;
    if let Some(advice) = it.advice.as_ref().filter(|_| it.stage == Stage::Unverified) {
        let label = if it.stalled { "stalled" } else { "held up" };
        write!(f, "\n    {}: {}", style(label).yellow(), Printable(advice))?;
    }
    it.error.iter().try_for_each(|error| write!(f, "\n    {}", style(Printable(error)).red()))
}

fn section<T>(
    f: &mut Formatter<'_>,
    title: &str,
    items: &[T],
    item: impl Fn(&mut Formatter<'_>, &T) -> fmt::Result,
) -> fmt::Result {
    write!(f, "\n\n{}{}", style(title).bold(), if items.is_empty() { ": none" } else { "" })?;
    items.iter().try_for_each(|it| item(f, it))
}

/// The first few of `total` things, each on a line.
fn list(f: &mut Formatter<'_>, label: &str, items: &[impl Display], total: usize) -> fmt::Result {
    for item in items.iter().take(FEW) {
        write!(f, "\n    {label} {}", Printable(&item.to_string()))?;
    }
    if total > FEW { write!(f, ", and more") } else { Ok(()) }
}
