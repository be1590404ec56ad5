//! Finding the stored messages that evade a ban, a kick or a mute, from the timeline alone.
//!
//! What it shows for sure is hidden at once. The witnesses have the last word, in a [second look](super::second_look).

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::ops::Range;

use roomstate_certificate::frame::is_message;
use roomstate_event::{EventId, Pdu};
use roomstate_store::Database;

use super::entries::{Entry, Row, entry_at, entry_of, position_of, store};
use super::progress::Part;
use super::suspects::{self, Reason};
use super::{Inner, View, forgotten};
use crate::rooms::Levels;

/// So many of the newest entries are searched in the transaction that shows a restriction.
const SEARCHED_AT_ONCE: u64 = 512;

/// What has been read of the timeline's end.
pub(super) struct Search {
    /// Each restriction with the shown messages that it forbids.
    forbidden: Vec<(Pdu, BTreeSet<EventId>)>,
    parents: HashMap<EventId, Vec<EventId>>,
    /// Unmerged events with a parent that the timeline lacks.
    above_holes: HashSet<EventId>,
    /// Events whose descendants may lie before them.
    backfilled: BTreeSet<EventId>,
}

/// The messages that a restriction forbids, and is not seen to descend from.
pub(super) struct Evasions {
    pub messages: BTreeSet<EventId>,
    /// Whether the search has met no hole, through which the restriction could lead to them.
    pub are_sure: bool,
}

impl Search {
    pub fn new(restrictions: Vec<Pdu>) -> Self {
        let (parents, above_holes, backfilled) = Default::default();
        let forbidden = restrictions.into_iter().map(|it| (it, BTreeSet::new())).collect();
        Self { forbidden, parents, above_holes, backfilled }
    }

    pub fn read(
        mut self,
        member: &Inner,
        database: &mut Database,
        positions: Range<u64>,
    ) -> io::Result<Self> {
        for position in positions {
            let Some(Entry { event, is_unmerged, is_backfilled, is_repeat, .. }) =
                entry_at(member, database, position)?
            else {
                continue;
            };
            let (id, pdu) = (event.pdu.id(), &event.pdu);
            for parent in pdu.prev_events().iter().filter(|_| is_unmerged) {
                self.above_holes
                    .extend(position_of(member, database, parent)?.is_none().then_some(id));
            }
            self.backfilled.extend((is_backfilled || is_repeat).then_some(id));
            self.parents.insert(id, pdu.prev_events().into());
            for (restriction, ids) in &mut self.forbidden {
                ids.extend((event.is_shown && member.forbids(restriction, pdu)).then_some(id));
            }
        }
        Ok(self)
    }

    pub fn finish(self) -> Vec<Evasions> {
        let sift = |(restriction, mut messages): (Pdu, BTreeSet<EventId>)| {
            let (mut unvisited, mut seen, mut are_sure) = (
                vec![restriction.id()],
                HashSet::new(),
                self.parents.contains_key(&restriction.id()),
            );
            while let Some(id) = unvisited.pop().filter(|_| !messages.is_empty()) {
                messages.remove(&id);
                are_sure &= !self.above_holes.contains(&id);
                unvisited.extend(
                    self.parents.get(&id).into_iter().flatten().filter(|it| seen.insert(**it)),
                );
            }
            Evasions { messages, are_sure }
        };
        self.forbidden.into_iter().map(sift).collect()
    }
}

impl Inner {
    /// Whether a membership or power levels take the right to send an event, if that is a message.
    pub(super) fn forbids(&self, restriction: &Pdu, event: &Pdu) -> bool {
        let levels = Levels { levels: Some(restriction), create: &self.create };
        is_message(event)
            && match restriction.state_key() {
                Some("") => {
                    !event.auth_events().contains(&restriction.id())
                        && !levels.lets_send(event.sender(), event.event_type())
                }
                user => user == Some(event.sender()),
            }
    }
}

/// Hides the newest of the messages that evade some restrictions, which have just entered the timeline.
pub(super) fn hide_newest(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    restrictions: Vec<Pdu>,
) -> io::Result<()> {
    if restrictions.is_empty() {
        return Ok(());
    }
    let extent = view.progress.timeline;
    let start = extent.first.max(extent.next.saturating_sub(SEARCHED_AT_ONCE));
    let mut search = Search::new(restrictions).read(member, database, start..extent.next)?;
    let open =
        if start > extent.first { std::mem::take(&mut search.backfilled) } else { BTreeSet::new() };
    let sure = search.finish().into_iter().filter(|it| it.are_sure);
    hide(member, database, view, sure.flat_map(|it| &it.messages - &open).collect())
}

/// Hides messages until the witnesses have judged them, unless the way to them may lie in a gap.
pub(super) fn hide(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    messages: BTreeSet<EventId>,
) -> io::Result<()> {
    if view.progress.gaps[Part::Recent as usize].is_some() {
        return Ok(());
    }
    for id in messages {
        if let Some((position, mut entry)) = entry_of(member, database, &id)? {
            entry.event.is_shown = false;
            store(member, database, position, &entry)?;
            suspects::store(member, database, &id, Reason::Hidden)?;
            view.note_suspect();
        }
    }
    Ok(())
}

/// A frame may bring an old restriction again, which has been lifted since.
pub(super) fn not_yet_merged(
    member: &Inner,
    database: &mut Database,
    restrictions: Vec<Pdu>,
) -> io::Result<Vec<Pdu>> {
    let mut new = Vec::new();
    for restriction in restrictions {
        let is_new = match Row::of(member, database, &restriction.id())? {
            Some(row) => row.is_unmerged(),
            None => !forgotten::contains(member, database, &restriction.id())?,
        };
        new.extend(is_new.then_some(restriction));
    }
    Ok(new)
}
