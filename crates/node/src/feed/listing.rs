//! The room's part in making a question: for a lead's round, for a feeder's own move, and for a page.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use roomstate_certificate::At;
use roomstate_certificate::marks::{Listed, MAX_LISTED, PageKey, Question, Span};
use roomstate_event::EventId;
use roomstate_protocol::admission::Sender;
use roomstate_protocol::feed::lead::{Brief, Listing};
use roomstate_protocol::feed::list::{Candidates, List};
use roomstate_protocol::feed::updates::Base;
use roomstate_protocol::witness::MAX_QUESTION_HEADS;
use roomstate_room::moves::{Difference, Walk, Wanted};
use roomstate_room::{Effect, Position};

use super::differences::{self, sealed_positions};
use super::{descent, marks};
use crate::rooms::{Access, require_not_stuck};
use crate::{JobError, LiveRoom};

/// So many of the newest loose events are listed. Any others come when they are merged.
const MOST_LOOSE: usize = 256;
/// A new timeline begins with so many events.
const FIRST_EVENTS: usize = 64;

/// The question of a lead's round.
pub(super) fn round(room: &mut LiveRoom, brief: Brief) -> Result<Listing, JobError> {
    let (heads, lags) = choose_heads(room)?;
    let payer = marks::payer(room, &None);
    Ok(Listing { lags, ..list(room, &payer, heads, brief)? })
}

/// A feeder's own question for a member with these `bases` and this `join`. It goes to the heads of the newest round if
/// those lead to both, since the next round starts there.
pub(super) fn proposal(
    room: &mut LiveRoom,
    member: &Sender,
    (bases, join): (Vec<Base>, EventId),
    newest: Option<Vec<EventId>>,
) -> Result<Arc<Question>, JobError> {
    let mut base = bases.into_iter().find(|it| sealed_positions(room, &it.heads).is_some());
    base.iter_mut().for_each(|it| it.events.push(join));
    let wanted = Vec::from_iter(base.iter().flat_map(|it| &it.heads).copied().chain([join]));
    let leads_there = |heads: &Vec<EventId>| {
        room.require_merged(heads, member.clone()).is_ok()
            && !descent::are_ancestors(room, &wanted, heads).contains(&false)
    };
    let heads = match newest.filter(leads_there) {
        Some(heads) => heads,
        None => choose_heads(room)?.0,
    };
    // A burst of joins leaves hundreds loose, and each newcomer would have its witnesses judge them all.
    let listed_loose =
        BTreeSet::from_iter(loose_events(room, &heads)?.into_iter().map(|it| room.id_at(it)));
    let (bases, missed_loose) = (Vec::from_iter(base), listed_loose.clone());
    let brief = Brief { bases, again: Vec::new(), listed_loose, missed_loose };
    Ok(list(room, member, heads, brief)?.question)
}

/// The question about the newest events of a move that lie before `until`, and about some that witnesses have `missed`.
pub(super) fn page(
    room: &mut LiveRoom,
    reader: &Sender,
    (base, heads): (Vec<EventId>, Vec<EventId>),
    until: Option<PageKey>,
    missed: &[EventId],
) -> Result<Arc<Question>, JobError> {
    let (positions, state) = marks::resolve(room, reader, &heads)?;
    let bases = vec![base];
    let difference = differences::find(room, reader, (&positions, state), &bases)?;
    let walk = difference.walk();
    let (mut list, span) =
        List::of_page(difference.wanted(), until, |it| copy_bytes(room, is_new(walk, it), it));
    list.add_while_fitting(positions_of(room, missed).into_iter(), &mut |_| 0);
    if matches!(room.present().access(&reader.name)?, Access::UpTo(_)) {
        leave_out_after_removal(room, reader, &mut list);
    }
    question(room, heads, bases, span, list)
}

/// A loose event may follow the reader's removal. Those beside it stay, such as the reader's own last messages.
fn leave_out_after_removal(room: &mut LiveRoom, reader: &Sender, list: &mut List) {
    let mut are_known = |events: &[Position]| {
        let ids = Vec::from_iter(events.iter().map(|&it| room.id_at(it)));
        room.present().require_none_after_removal(&reader.name, &ids).is_ok()
    };
    let listed = Vec::from_iter(BTreeSet::from_iter(list.events.iter().copied()));
    let mut doubted = Vec::from_iter(listed.chunks(MAX_QUESTION_HEADS));
    while let Some(events) = doubted.pop() {
        match events {
            _ if are_known(events) => {}
            [event] => _ = list.events.remove(event),
            _ => doubted.extend(events.chunks(events.len().div_ceil(2))),
        }
    }
}

/// The question about as many of some pending events as fit.
pub(super) fn pending(
    room: &mut LiveRoom,
    heads: Vec<EventId>,
    bases: Vec<Base>,
) -> Result<Arc<Question>, JobError> {
    let events = positions_of(room, bases.iter().flat_map(|it| &it.events));
    let mut list = List::default();
    let mut size_of = |it| copy_bytes(room, true, it);
    list.add_while_fitting(events.into_iter(), &mut size_of);
    question(room, heads, bases.into_iter().map(|it| it.heads).collect(), Span::ALL, list)
}

/// The heads, and whether they leave events out only to spare the witnesses.
fn choose_heads(room: &mut LiveRoom) -> Result<(Vec<EventId>, bool), JobError> {
    require_not_stuck(room)?;
    room.present().note_feed();
    let (heads, lags) = room.present().parents_for_feed()?;
    Ok((At::heads(heads).events().into(), lags))
}

fn list(
    room: &mut LiveRoom,
    payer: &Sender,
    heads: Vec<EventId>,
    brief: Brief,
) -> Result<Listing, JobError> {
    let Brief { mut bases, again, mut listed_loose, missed_loose } = brief;
    room.require_sealed(&heads)?;
    let (positions, state) = (positions_of(room, &heads), room.state_after(&heads)?);
    bases.retain(|it| sealed_positions(room, &it.heads).is_some());
    let mut required = positions_of(room, bases.iter().flat_map(|it| &it.events));
    let bases = Vec::from_iter(bases.into_iter().map(|it| it.heads));
    let difference = differences::find(room, payer, (&positions, state), &bases)?;
    let (walk, wanted) = (difference.walk(), difference.wanted());
    required.extend(positions.iter().filter(|&&it| is_new(walk, it)));

    // With a restriction or a gap, a member withholds each loose event that the move does not decide.
    let restricts =
        |it: &Wanted| is_new(walk, it.event) && room.effect_at(it.event) == Effect::Restricts;
    let lists_all_loose = wanted.len() > MAX_LISTED || wanted.iter().any(restricts);
    let loose = loose_events(room, &heads)?;
    let loose_ids = BTreeSet::from_iter(loose.iter().map(|&it| room.id_at(it)));
    listed_loose.retain(|id| loose_ids.contains(id));
    let is_due = |&event: &Position| {
        let (id, is_membership) = (room.id_at(event), room.membership_at(event).is_some());
        lists_all_loose
            || !listed_loose.contains(&id)
            || !is_membership && missed_loose.contains(&id)
    };
    let mut others = first_events(room, &difference, &heads);
    // Messages go ahead of joins, and each kind in the order in which it came.
    let mut due = Vec::from_iter(loose.iter().copied().filter(is_due));
    due.sort_by_key(|&it| (room.membership_at(it).is_some(), it));
    others.extend(due.into_iter().chain(positions_of(room, &again)));

    let candidates = Candidates { wanted, required: &required, others: &others };
    let list = List::of_round(&candidates, |it| {
        copy_bytes(room, is_new(walk, it) || loose.contains(&it), it)
    });
    let is_whole = wanted.iter().all(|it| list.events.contains(&it.event));
    listed_loose
        .extend(loose.iter().filter(|it| list.events.contains(it)).map(|&it| room.id_at(it)));
    let question = question(room, heads, bases, Span::ALL, list)?;
    Ok(Listing { question, listed_loose, is_whole, lags: false })
}

/// The newest events of the heads, if a base is so far that its members begin a new timeline.
fn first_events(room: &LiveRoom, difference: &Difference, heads: &[EventId]) -> Vec<Position> {
    let empty =
        Span { from: None, until: Some(PageKey { timestamp: i64::MIN, id: room.create_id() }) };
    match difference.levels(empty, &HashSet::new()).0.iter().any(|it| it.is_far) {
        true => room.events_between(heads, &[], FIRST_EVENTS, 16 * FIRST_EVENTS),
        false => Vec::new(),
    }
}

/// The newest of the events that the heads leave out.
fn loose_events(room: &mut LiveRoom, heads: &[EventId]) -> Result<Vec<Position>, JobError> {
    let tips = room.present().unmerged_for_feed(heads)?;
    Ok(room.present().unmerged_events(&tips, heads, MOST_LOOSE))
}

fn question(
    room: &mut LiveRoom,
    heads: Vec<EventId>,
    bases: Vec<Vec<EventId>>,
    span: Span,
    list: List,
) -> Result<Arc<Question>, JobError> {
    let mut events = Vec::new();
    for event in BTreeSet::from_iter(list.events) {
        let id = room.id_at(event);
        events.extend(
            marks::state_hash_before(room, &id)?.map(|state_hash| Listed { id, state_hash }),
        );
    }
    Ok(Arc::new(Question { create: room.create_id(), heads, bases, span, events }))
}

fn positions_of<'a>(room: &LiveRoom, ids: impl IntoIterator<Item = &'a EventId>) -> Vec<Position> {
    ids.into_iter().filter_map(|id| room.position(id)).collect()
}

/// Whether some base does not lead to an event. Below the walk that holds only for loose ones, which this misses.
fn is_new(walk: &Walk, event: Position) -> bool {
    walk.descent(event).is_some_and(|it| it.new_for != 0)
}

/// What an event's copy takes in an update. An event that cannot be read fails the packing.
fn copy_bytes(room: &mut LiveRoom, is_sent: bool, event: Position) -> usize {
    match is_sent {
        true => room.event_at(event).map_or(0, |it| it.size_bytes()),
        false => 0,
    }
}
