//! Opening a membership of format 7 or an earlier one, in which the member judged events itself.
//!
//! The timeline's rows stay as they are, and stand for their own [marks](super::ledger). What was still to be judged
//! becomes pending, and the open gaps become one.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::Arc;

use roomstate_certificate::is_message;
use roomstate_event::{EventId, Pdu};
use roomstate_protocol::feed::view::Entry as Marked;
use roomstate_store::Database;
use serde::Deserialize;

use super::entries::{Entry, Row, entry_at, entry_of, store};
use super::progress::{Earlier, KICKS, Moves, Progress, SECOND_LOOKS};
use super::reach::POWER_LEVELS;
use super::{Inner, ledger};
use crate::rooms::{Levels, restricts};

type Links = HashMap<EventId, Vec<EventId>>;

/// Why an event was listed for a second look.
#[derive(Deserialize, PartialEq)]
enum Reason {
    /// Earlier messages may evade it.
    Restricts,
    MayEvadeKick,
    Withheld,
    Hidden,
    Evaded {
        was_shown: bool,
    },
}

/// Does nothing to a membership of the present format.
pub(super) fn migrate(
    member: &Inner,
    database: &mut Database,
    progress: &mut Progress,
) -> io::Result<()> {
    let Earlier { gaps, has_listed_restrictions } = std::mem::take(&mut progress.earlier);
    if gaps.is_empty() {
        return Ok(());
    }
    let mut moves = match gaps.into_iter().flatten().min_by_key(|it| it.opened_at) {
        None => Moves::new(sorted(progress.head_ids())),
        Some(gap) => {
            let last = progress.last_readable.iter().flat_map(|(last, _)| last).copied();
            let heads = progress.head_ids().into_iter().chain(last).collect();
            Moves::with_gap(sorted(heads), sorted(gap.held))
        }
    };
    let (mut restrictions, mut doubted) = (Vec::new(), Vec::new());
    for (id, reason) in second_looks(member, database)? {
        if reason == Reason::Restricts {
            let merged = entry_of(member, database, &id)?.filter(|(_, it)| !it.is_unmerged);
            restrictions.extend(merged.map(|(_, it)| it.event.pdu));
        } else {
            doubted
                .push((id, matches!(reason, Reason::Hidden | Reason::Evaded { was_shown: true })));
        }
    }
    for position in progress.timeline.first..progress.timeline.next {
        let row = Row::at(member, database, position)?;
        let row = row.filter(|it| it.is_unmerged() || it.is_repeat() || !has_listed_restrictions);
        let Some(mut entry) = row.and_then(|it| it.decode(member)) else { continue };
        if entry.is_repeat {
            entry.was_shown = true;
            store(member, database, position, &entry)?;
        }
        let (id, Entry { event, is_unmerged, .. }) = (entry.event.pdu.id(), entry);
        if is_unmerged {
            let marked = ledger::load(member, database, &id)?;
            ledger::save(member, database, &id, marked)?;
        } else if !has_listed_restrictions && event.is_accepted && restricts(&event.pdu) {
            let is_past =
                event.pdu.event_type() == POWER_LEVELS && Some(id) != progress.power_levels;
            restrictions.extend((!is_past).then_some(event.pdu));
        }
    }
    doubted.extend(
        evaders(member, database, progress, &restrictions)?.into_iter().map(|id| (id, true)),
    );
    for (id, was_shown) in doubted {
        let Some((position, mut entry)) = entry_of(member, database, &id)? else { continue };
        let marked = Marked { is_withheld: true, ..ledger::load(member, database, &id)? };
        ledger::save(member, database, &id, marked)?;
        (entry.event.is_shown, entry.was_shown) = (false, entry.was_shown || was_shown);
        store(member, database, position, &entry)?;
        moves.ask_again([id]);
    }
    progress.moves = Arc::new(moves);
    [SECOND_LOOKS, KICKS].into_iter().try_for_each(|it| member.tables.clear(database, it))
}

fn second_looks(member: &Inner, database: &mut Database) -> io::Result<Vec<(EventId, Reason)>> {
    let mut all = Vec::new();
    member.tables.each(database, SECOND_LOOKS, |key, json| {
        let id = key.last_chunk().copied().map(EventId::from_bytes);
        all.extend(id.zip(serde_json::from_slice(json).ok()));
    })?;
    Ok(all)
}

/// The shown messages that one of some restrictions forbids, and that the timeline puts neither before nor after it.
fn evaders(
    member: &Inner,
    database: &mut Database,
    progress: &Progress,
    restrictions: &[Pdu],
) -> io::Result<BTreeSet<EventId>> {
    let forbids = |restriction: &Pdu, message: &Pdu| match restriction.event_type() {
        POWER_LEVELS => !Levels { levels: Some(restriction), create: &member.create }
            .lets_send(message.sender(), message.event_type()),
        _ => restriction.state_key() == Some(message.sender()),
    };
    let (mut parents, mut children) = (Links::new(), Links::new());
    let mut forbidden = vec![BTreeSet::new(); restrictions.len()];
    let end = if restrictions.is_empty() { 0 } else { progress.timeline.next };
    for position in progress.timeline.first..end {
        let Some(Entry { event, .. }) = entry_at(member, database, position)? else { continue };
        let (id, pdu) = (event.pdu.id(), &event.pdu);
        parents.insert(id, pdu.prev_events().into());
        pdu.prev_events().iter().for_each(|it| children.entry(*it).or_default().push(id));
        for (restriction, ids) in restrictions.iter().zip(&mut forbidden) {
            ids.extend(
                (event.is_shown && is_message(pdu) && forbids(restriction, pdu)).then_some(id),
            );
        }
    }
    let beside = |(restriction, ids): (&Pdu, BTreeSet<_>)| {
        &(&ids - &reached(restriction.id(), &parents)) - &reached(restriction.id(), &children)
    };
    Ok(restrictions.iter().zip(forbidden).filter(|it| !it.1.is_empty()).flat_map(beside).collect())
}

/// All that these links lead to from an event.
fn reached(start: EventId, links: &Links) -> BTreeSet<EventId> {
    let (mut unvisited, mut seen) = (vec![start], BTreeSet::new());
    while let Some(id) = unvisited.pop() {
        unvisited.extend(links.get(&id).into_iter().flatten().filter(|it| seen.insert(**it)));
    }
    seen
}

fn sorted(mut heads: Vec<EventId>) -> Vec<EventId> {
    heads.sort_unstable();
    heads.dedup();
    heads
}
