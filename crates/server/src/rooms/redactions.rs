//! Which redactions a room obeys, and getting the erased content off the disk.
//!
//! The [`Room`] does the erasing, so no reader of a room has to think of redactions. They are
//! judged after the job that resolved them, and before any other job runs.

use std::time::Duration;

use roomstate_event::{EventId, Pdu, json};
use roomstate_protocol::Timers;
use roomstate_room::{Reach, Room};
use roomstate_store::{Database, Scrub, Scrubbed};

use super::{LiveRoom, Priority, RoomHandle};
use crate::{JobError, Records};

const MEMBER: &str = "m.room.member";
const POWER_LEVELS: &str = "m.room.power_levels";
const DEFAULT_REDACT_LEVEL: i64 = 50;
/// The rest after a pass over a file is as long as reading the file at this rate would take.
const SCRUBBED_BYTES_PER_SECOND: u64 = 1 << 20;

/// How many of the room's erasures a scrub has been requested for.
#[derive(Default)]
struct Noted(u64);

/// Judges the redactions that have resolved, which erases the targets of those that are obeyed.
pub(super) fn judge_new(room: &mut LiveRoom) -> Result<(), JobError> {
    if room.unjudged_redaction().is_some() {
        let (state, restrictions) = (room.present().state()?, room.present().restrictions()?);
        while let Some(position) = room.unjudged_redaction() {
            let redaction = room.event_at(position)?;
            let keys = [(MEMBER, redaction.sender()), (POWER_LEVELS, "")];
            let entries = keys.map(|(kind, state_key)| room.get(state, kind, state_key));
            let in_force = Vec::from_iter(entries.iter().flatten().chain(&restrictions).copied());
            let reach = reach_of(room, &redaction, position, &in_force)?;
            room.judge(position, reach)?;
        }
    }
    let (Noted(noted), room) = room.slot();
    if std::mem::replace(noted, room.erasures()) != room.erasures() {
        room.log_mut().request_scrub()?;
    }
    Ok(())
}

/// A redaction reaches as far as its own `auth_events` allow, unless it soft-fails: its sender had
/// left, been banned or been demoted when it arrived, on a branch that it does not build on.
///
/// A server that catches up judges many events at once. So each event `in_force` now is traced back
/// to the one that was in force at the redaction's `position`.
fn reach_of(
    room: &mut Room<Database>,
    redaction: &Pdu,
    position: usize,
    in_force: &[EventId],
) -> Result<Reach, JobError> {
    let (sender, create) = (redaction.sender(), room.event_at(0)?);
    let cited_levels = cited(room, position, (POWER_LEVELS, ""));
    let levels = cited_levels.map(|position| room.event_at(position)).transpose()?;
    let mut reach = reach_under(levels.as_ref(), &create, sender);

    let in_force = Vec::from_iter(in_force.iter().filter_map(|id| room.position(id)));
    for newest in in_force {
        let is_relevant = |key: &(&str, &str)| [(MEMBER, sender), (POWER_LEVELS, "")].contains(key);
        let Some(key) = room.key_at(newest).filter(is_relevant) else { continue };
        let replaced = |&event: &usize| cited(room, event, key);
        let then = std::iter::successors(Some(newest), replaced).find(|&it| it < position);
        let Some(then) = then else { continue };
        let built_on = std::iter::successors(replaced(&position), replaced);
        if built_on.take_while(|&it| it >= then).any(|it| it == then) {
            continue;
        }
        let then = room.event_at(then)?;
        reach = reach.min(match then.event_type() {
            POWER_LEVELS => reach_under(Some(&then), &create, sender),
            _ if json::get(then.content(), "membership") == Some(r#""join""#) => Reach::Anybody,
            _ => Reach::Nobody,
        });
    }
    Ok(reach)
}

/// The position of the auth event with this type and state key that an event cites.
fn cited(room: &Room<Database>, position: usize, key: (&str, &str)) -> Option<usize> {
    room.auth_events_at(position).find(|&cited| room.key_at(cited) == Some(key))
}

/// How far the redactions of a joined user reach under these power levels.
fn reach_under(levels: Option<&Pdu>, create: &Pdu, user: &str) -> Reach {
    let outranks_levels = levels.is_none() || create.version().privileged_creators();
    if outranks_levels && creators(create).iter().any(|creator| creator == user) {
        return Reach::Anybody;
    }
    let content = levels.map_or("{}", Pdu::content);
    let level = |name| json::get(content, name).and_then(json::integer);
    let listed = |list, name| json::get(json::get(content, list)?, name).and_then(json::integer);
    let own = listed("users", user).or(level("users_default")).unwrap_or(0);
    if own < listed("events", "m.room.redaction").or(level("events_default")).unwrap_or(0) {
        Reach::Nobody
    } else if own < level("redact").unwrap_or(DEFAULT_REDACT_LEVEL) {
        Reach::OwnServer
    } else {
        Reach::Anybody
    }
}

/// Who made the room, and in version 12 whoever shares that rank.
pub(crate) fn creators(create: &Pdu) -> Vec<String> {
    let more = json::get(create.content(), "additional_creators");
    let more = more.filter(|_| create.version().privileged_creators());
    let more = more.into_iter().flat_map(json::elements).filter_map(json::string);
    [create.sender().into()].into_iter().chain(more.map(Into::into)).collect()
}

/// Overwrites what is left of erased content in a room's files. `server.db` is covered too, because
/// the content may have been parked there.
pub(crate) async fn keep_scrubbing(room: RoomHandle, records: Records) {
    let mut summary = room.watch();
    let rests = Timers::DEFAULT.scrub_rest;
    while summary.wait_for(|summary| summary.needs_scrub).await.is_ok() {
        // The room's file comes last, because the end of its pass withdraws the request.
        let mut bytes = 0;
        if let Some(length) = scrub(|at| records.run(move |database| database.scrub(at))).await {
            let step = |at| move |room: &mut LiveRoom| Ok(room.log_mut().scrub(at)?);
            let in_room = scrub(|at| room.run_admitted(Priority::Bulk, 1, step(at))).await;
            bytes = length + in_room.unwrap_or(0);
        }
        let rest = Duration::from_secs(bytes / SCRUBBED_BYTES_PER_SECOND);
        tokio::time::sleep(rest.clamp(*rests.start(), *rests.end())).await;
    }
}

/// Makes one pass over a file, and returns its length. `None` means that the pass must be repeated.
async fn scrub<E, F>(step: impl Fn(Scrub) -> F) -> Option<u64>
where F: Future<Output = Result<Scrubbed, E>>,
{
    let mut progress = Scrub::default();
    loop {
        match step(progress).await.ok()? {
            Scrubbed::Partly(further) => progress = further,
            Scrubbed::Wholly(bytes) => return Some(bytes),
            Scrubbed::Frozen => return None,
        }
    }
}
