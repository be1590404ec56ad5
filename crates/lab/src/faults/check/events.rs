//! Whether acknowledgements mean what they say, and requests leave just the events that they should.

use std::collections::{HashMap, HashSet};

use roomstate_event::{EventId, Pdu};

use super::{Findings, seconds};
use crate::faults::promise::Promise;
use crate::faults::record::{Asked, Call, Got, Holding, Micros, Record};

/// A join leaves one event, or two if it needed a second template.
const MOST_JOIN_EVENTS: usize = 2;

/// A server with replicas claims a copy, and one without claims none. Whatever was acknowledged
/// with a copy is never denied by its server, even after that server's disk was wiped or put back.
pub fn copies_are_as_claimed(record: &Record, findings: &mut Findings) {
    let mut copied: HashMap<(usize, EventId), &Call> = HashMap::new();
    for call in &record.calls {
        match (&call.asked, &call.got) {
            (_, Got::Saved { copies, .. }) if (*copies > 0) != (call.server < record.replicas) => {
                findings.blame(Promise::NothingLost, call, format!("{copies} copies are claimed"));
            }
            (_, Got::Saved { saved, copies: 1.., .. }) => {
                copied.extend(saved.iter().map(|event| ((call.server, *event), call)));
            }
            (Asked::StateAt(event), Got::Unknown) => {
                if let Some(earlier) = copied.get(&(call.server, *event))
                    && earlier.time.end < call.time.start
                    && is_covered(record, earlier, call.time.end)
                {
                    let when = seconds(earlier.time.end);
                    let what = format!("{event} is unknown, and had a copy at {when:.3} s");
                    findings.blame(Promise::NothingLost, call, what);
                }
            }
            _ => {}
        }
    }
}

/// Whether no more disks were lost since an acknowledgement than it has copies.
fn is_covered(record: &Record, call: &Call, until: Micros) -> bool {
    let Got::Saved { copies, .. } = call.got else { return false };
    let losses = record.disk_losses.iter();
    losses.filter(|it| it.time.start <= until && call.time.start <= it.time.end).count() <= copies
}

/// Checks the events that the servers made in one room, as they are held in the end.
pub fn are_as_asked_for(record: &Record, room: usize, made: &[&Pdu], findings: &mut Findings) {
    let holdings = record.holdings.iter().filter(|holding| holding.room == room);
    let held: HashSet<&EventId> = holdings.clone().flat_map(|holding| &holding.events).collect();
    let events: HashMap<EventId, &Pdu> =
        made.iter().filter(|it| held.contains(&it.id())).map(|it| (it.id(), *it)).collect();
    joins_leave_few_events(record, room, events.values().copied(), findings);
    retries_leave_one_event(record, events.values().copied(), findings);

    let redactions = || made.iter().filter_map(|event| Some((event.id(), event.redacts()?)));
    let saved: HashSet<&EventId> = record.calls.iter().flat_map(Call::saved).collect();
    for holding in holdings {
        let (server, blank) = (holding.server, &holding.blank);
        if let Some((_, id)) =
            redactions().find(|(id, target)| saved.contains(id) && !blank.contains(target))
        {
            findings
                .add(Promise::Erased, format!("server {server} exports the redacted {id} whole"));
        }
    }
}

/// No acknowledged event is exported without its content, unless it was posted so or is redacted.
pub fn keep_their_content(
    record: &Record,
    room: usize,
    posted: &[Pdu],
    made: &[&Pdu],
    findings: &mut Findings,
) {
    let mut owed: HashSet<EventId> = record.calls.iter().flat_map(Call::saved).copied().collect();
    let blank = posted.iter().filter(|it| !it.is_whole()).map(Pdu::id);
    let redacted = posted.iter().chain(made.iter().copied()).filter_map(Pdu::redacts);
    blank.chain(redacted).for_each(|id| _ = owed.remove(&id));
    for Holding { server, blank, .. } in record.holdings.iter().filter(|it| it.room == room) {
        if let Some(id) = blank.iter().find(|id| owed.contains(id)) {
            let what = format!("server {server} exports {id} without its content");
            findings.add(Promise::NothingLost, what);
        }
    }
}

/// Every newcomer joins as `@new`.
pub fn joins_leave_few_events<'a>(
    record: &Record,
    room: usize,
    events: impl Iterator<Item = &'a Pdu>,
    findings: &mut Findings,
) {
    let mut joins: HashMap<&str, usize> = HashMap::new();
    for event in events.filter(|it| it.sender().starts_with("@new:") && it.state_key().is_some()) {
        *joins.entry(event.origin()).or_default() += 1;
    }
    for (server, name) in record.names.iter().enumerate() {
        let count = joins.get(&**name).copied().unwrap_or(0);
        if count > MOST_JOIN_EVENTS {
            findings.add(
                Promise::SentOnce,
                format!("server {server} has {count} joins in room {room}"),
            );
        }
    }
}

/// Clients never say the same twice, but repeat requests under their transaction IDs. Only a server
/// without replicas may forget those with its disk.
fn retries_leave_one_event<'a>(
    record: &Record,
    events: impl Iterator<Item = &'a Pdu>,
    findings: &mut Findings,
) {
    let mut seen = HashSet::new();
    let must_know = |server| server < record.replicas || !record.disk_lost(server, 0, Micros::MAX);
    for event in events.filter(|it| it.is_whole() && !it.sender().starts_with("@new:")) {
        let server = record.names.iter().position(|name| name == event.origin());
        if !seen.insert((event.sender(), event.event_type(), event.state_key(), event.content()))
            && server.is_some_and(must_know)
        {
            findings.add(Promise::SentOnce, format!("{} was sent twice", event.content()));
        }
    }
}
