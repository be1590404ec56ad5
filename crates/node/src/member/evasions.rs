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
use super::progress::{Part, Progress};
use super::suspects::{self, Reason, sets_levels};
use super::{Inner, View, forgotten};
use crate::rooms::Levels;

/// So many of the newest entries are searched in the transaction that shows a restriction.
pub(super) const SEARCHED_AT_ONCE: u64 = 512;
/// Beside a gap, each unread parent on a restriction's way costs a pass. More are left to the witnesses.
const MOST_UNREAD: usize = 16;

/// What has been read of the timeline's end.
pub(super) struct Search {
    /// Each restriction with the shown messages that it forbids.
    forbidden: Vec<(Pdu, BTreeSet<EventId>)>,
    /// Earlier power levels count only for the messages that these forbid too.
    present_levels: Option<Pdu>,
    parents: HashMap<EventId, Vec<EventId>>,
    /// Whether a gap was open, in which the way to a message may lie.
    has_gap: bool,
    /// Unmerged events with a parent that the timeline lacks.
    above_holes: HashSet<EventId>,
    /// Events whose descendants may lie before them.
    backfilled: BTreeSet<EventId>,
}

/// The messages that a restriction forbids, and is not seen to descend from.
pub(super) struct Evasions {
    pub messages: BTreeSet<EventId>,
    /// Those to which it cannot lead through a hole either.
    pub sure: BTreeSet<EventId>,
}

impl Search {
    pub fn new(restrictions: Vec<Pdu>, progress: &Progress) -> Self {
        let has_gap = progress.gaps[Part::Recent as usize].is_some();
        let (parents, above_holes, backfilled) = Default::default();
        let forbidden = restrictions.into_iter().map(|it| (it, BTreeSet::new())).collect();
        Self { forbidden, present_levels: None, parents, has_gap, above_holes, backfilled }
    }

    /// Names the power levels in force, if the restrictions include others.
    pub fn under(self, present_levels: Option<Pdu>) -> Self {
        Self { present_levels, ..self }
    }

    /// Lets the way to a message lead through events that are about to be appended.
    pub fn with_frame(mut self, events: &[Pdu], has_holes: bool) -> Self {
        self.parents.extend(events.iter().map(|it| (it.id(), it.prev_events().into())));
        Self { has_gap: self.has_gap || has_holes, ..self }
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
            let may_be_muted =
                self.present_levels.as_ref().is_none_or(|it| member.forbids(it, pdu));
            for (restriction, ids) in &mut self.forbidden {
                let counts = event.is_shown && (may_be_muted || !sets_levels(restriction));
                ids.extend((counts && member.forbids(restriction, pdu)).then_some(id));
            }
        }
        Ok(self)
    }

    /// Like [`finish`](Self::finish), where the timeline may have `more` entries before those that were read.
    pub fn finish_part(mut self, more: bool) -> Vec<Evasions> {
        let open = if more { std::mem::take(&mut self.backfilled) } else { BTreeSet::new() };
        let narrow = |Evasions { messages, sure }| Evasions { messages, sure: &sure - &open };
        self.finish().into_iter().map(narrow).collect()
    }

    pub fn finish(self) -> Vec<Evasions> {
        let mut children = HashMap::<_, Vec<_>>::new();
        for (id, parents) in self.parents.iter().filter(|_| self.has_gap) {
            parents.iter().for_each(|parent| children.entry(*parent).or_default().push(*id));
        }
        let sift = |(restriction, mut messages): (Pdu, BTreeSet<EventId>)| {
            if messages.is_empty() {
                return Evasions { sure: BTreeSet::new(), messages };
            }
            let ancestors = reached_from(restriction.id(), &self.parents);
            messages.retain(|id| !ancestors.contains(id));
            let unread =
                ancestors.iter().filter(|id| self.has_gap && !self.parents.contains_key(id));
            let is_whole = self.parents.contains_key(&restriction.id())
                && ancestors.is_disjoint(&self.above_holes)
                && unread.clone().count() <= MOST_UNREAD;
            let mut sure = if is_whole { messages.clone() } else { BTreeSet::new() };
            // No event leads to its own descendant.
            for id in unread {
                if !sure.is_empty() {
                    let descendants = reached_from(*id, &children);
                    sure.retain(|it| descendants.contains(it));
                }
            }
            Evasions { messages, sure }
        };
        self.forbidden.into_iter().map(sift).collect()
    }
}

/// An event, and all that these links lead to from it.
fn reached_from(start: EventId, links: &HashMap<EventId, Vec<EventId>>) -> HashSet<EventId> {
    let (mut unvisited, mut seen) = (vec![start], HashSet::from([start]));
    while let Some(id) = unvisited.pop() {
        unvisited.extend(links.get(&id).into_iter().flatten().filter(|it| seen.insert(**it)));
    }
    seen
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
    let search =
        Search::new(restrictions, &view.progress).read(member, database, start..extent.next)?;
    let found = search.finish_part(start > extent.first);
    hide(member, database, view, found.into_iter().flat_map(|it| it.sure).collect())
}

/// Hides messages until the witnesses have judged them.
pub(super) fn hide(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    messages: BTreeSet<EventId>,
) -> io::Result<()> {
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
