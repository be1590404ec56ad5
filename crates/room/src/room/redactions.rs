//! Redactions, which erase content from the log.
//!
//! A redaction changes no verdict and no state. Whether it is obeyed depends on what had arrived
//! before it, so the room's owner judges each one, once. The room keeps those judgements in its
//! log, and from then on holds and hands out only the redacted copy of each target.
//!
//! An assumption can be withdrawn, so nothing is lost for one. A redaction that rests on an assumption,
//! or was judged by an assumed present, only *hides* its target: readers get the redacted copy, and the
//! log keeps the whole one. The owner can have a redaction that waits for ancestors do the same.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use roomstate_event::{EventId, Pdu, server_of};
use roomstate_resolve::{Event, World};
use smallvec::SmallVec;

use super::Dag;
use crate::entry::{self, Judgement, Reach};
use crate::{Log, Position, Room, RoomError};

#[derive(Debug, Default)]
pub(crate) struct Redactions {
    /// The accepted redactions that have not been judged yet.
    pub unjudged: BTreeSet<Event>,
    /// The obeyed redactions by their target, which need not have arrived.
    obeyed: HashMap<EventId, SmallVec<[(Event, Reach); 1]>>,
    /// Those of them whose judgement is provisional, with their targets.
    provisional: BTreeMap<(Event, Reach), BTreeSet<EventId>>,
    /// The redactions that were judged not to reach everybody, with their targets, in that order.
    /// Those that have come without a target are among them.
    pub limited: Vec<(Event, Option<EventId>)>,
    /// The targets of obeyed redactions before room version 11, whose redacted copies name none.
    targets: HashMap<Event, EventId>,
    /// The events whose content has followed their redacted copy, in that order.
    pub made_whole: Vec<Event>,
    /// The redactions that have begun to wait since the owner last asked.
    pub newly_waiting: Vec<EventId>,
    /// By target, the waiting redactions that hide it, each with the only server whose events it reaches.
    hiding: HashMap<EventId, BTreeMap<EventId, Option<String>>>,
    erasures: u64,
    pub acls_made_whole: u64,
}

impl Redactions {
    pub fn obeyed_targets(&self) -> impl Iterator<Item = &EventId> {
        self.obeyed.keys()
    }
}

impl<L: Log> Room<L> {
    /// The position of the first accepted redaction that has not been [judged](Self::judge).
    pub fn unjudged_redaction(&self) -> Option<Position> {
        self.unjudged_redactions().next()
    }

    /// The positions of all those, in order.
    pub fn unjudged_redactions(&self) -> impl Iterator<Item = Position> {
        self.dag.redactions.unjudged.iter().map(|&event| Position::of(event))
    }

    /// Settles how far the redaction at a position reaches. If its target is within reach, that is
    /// erased now, or else when it arrives. A later judgement can only make it reach further.
    pub fn judge(&mut self, position: Position, reach: Reach) -> Result<(), RoomError> {
        let Some(target) = self.target_at(position)? else {
            self.dag.redactions.unjudged.remove(&position.event());
            return Ok(());
        };
        self.judge_naming(position, target, reach)
    }

    /// The same, given its target, which a redaction that is itself redacted may no longer name.
    pub fn judge_naming(
        &mut self,
        position: Position,
        target: EventId,
        reach: Reach,
    ) -> Result<(), RoomError> {
        let is_provisional = self.has_assumed_events();
        self.keep_judgement(Judgement {
            redaction: position.event(),
            target,
            reach,
            is_provisional,
        })
    }

    /// The same for a reach that owes nothing to the room's present.
    pub fn judge_for_good(
        &mut self,
        position: Position,
        target: EventId,
        reach: Reach,
    ) -> Result<(), RoomError> {
        self.keep_judgement(Judgement {
            redaction: position.event(),
            target,
            reach,
            is_provisional: false,
        })
    }

    /// Obeys a redaction that has no position here, and that is known to reach `target`. The create event
    /// stands in for it.
    pub fn obey_unplaced(&mut self, target: EventId) -> Result<(), RoomError> {
        self.judge_for_good(Position::FIRST, target, Reach::Anybody)
    }

    /// The redactions that have begun to wait for ancestors since the last call, or since the restore.
    pub fn take_newly_waiting_redactions(&mut self) -> Vec<EventId> {
        std::mem::take(&mut self.dag.redactions.newly_waiting)
    }

    /// Hides the target of a redaction that cannot be judged yet, unless that is from another server than
    /// `origin`. The log keeps no trace of it.
    pub fn hide_for(&mut self, redaction: EventId, target: EventId, origin: Option<String>) {
        self.dag.redactions.hiding.entry(target).or_default().insert(redaction, origin);
        self.outdate_copies_of(&target);
    }

    /// Ends that.
    pub fn stop_hiding_for(&mut self, redaction: &EventId, target: &EventId) {
        let hiding = &mut self.dag.redactions.hiding;
        if hiding.get_mut(target).is_some_and(|it| it.remove(redaction).is_some() && it.is_empty())
        {
            hiding.remove(target);
        }
        self.outdate_copies_of(target);
    }

    /// Whether nothing but such a redaction keeps the content of the event at a position from readers.
    pub fn is_hidden_at(&self, position: Position) -> bool {
        let (id, origin) = (self.id_at(position), self.dag.origin_of(position.event()));
        self.dag.is_reached_by_waiting(&id, origin)
            && !self.is_redacted_at(position)
            && !self.lacks_content_at(position)
    }

    /// The positions of all such events.
    pub fn hidden_positions(&self) -> BTreeSet<Position> {
        let targets = self.dag.redactions.hiding.keys().filter_map(|id| self.position(id));
        targets.filter(|&it| self.is_hidden_at(it)).collect()
    }

    fn outdate_copies_of(&mut self, target: &EventId) {
        if self.holds(target) {
            self.dag.redactions.erasures += 1;
            self.dag.forget_copies();
        }
    }

    /// The redactions that are obeyed only on an assumption.
    pub fn provisional_redactions(&self) -> BTreeSet<Position> {
        let all =
            self.dag.redactions.obeyed.values().flatten().map(|it| (Position::of(it.0), it.1));
        all.filter(|it| self.is_provisional_at(it.0, it.1)).map(|it| it.0).collect()
    }

    /// Whether a redaction reaches so far only on an assumption.
    pub fn is_provisional_at(&self, position: Position, reach: Reach) -> bool {
        reach != Reach::Nobody
            && (self.is_assumed_at(position)
                || self
                    .dag
                    .redactions
                    .provisional
                    .get(&(position.event(), reach))
                    .is_some_and(|it| !it.is_empty()))
    }

    fn keep_judgement(&mut self, judgement: Judgement) -> Result<(), RoomError> {
        let Judgement { redaction, target, reach, .. } = judgement;
        entry::write_judgement(&mut self.buffer, &judgement);
        self.log.append(&self.buffer)?;
        self.dag.note_judgement(judgement);
        if self.is_provisional_at(Position::of(redaction), reach) {
            self.outdate_copies_of(&target);
        }
        self.erase(target)
    }

    /// The target of the redaction at a position, if it is known.
    pub fn target_at(&mut self, position: Position) -> Result<Option<EventId>, RoomError> {
        let named = self.read_stored(position.event())?.1.redacts();
        Ok(named.or(self.dag.redactions.targets.get(&position.event()).copied()))
    }

    /// How far the redaction at a position was judged to reach, if it has been judged.
    pub fn reach_at(&mut self, position: Position) -> Result<Option<Reach>, RoomError> {
        let redaction = position.event();
        let (target, redactions) = (self.target_at(position)?, &self.dag.redactions);
        if redactions.unjudged.contains(&redaction) {
            return Ok(None);
        }
        let obeyed = target.and_then(|it| redactions.obeyed.get(&it)).into_iter().flatten();
        let reach = obeyed.filter(|(it, _)| *it == redaction).map(|(_, reach)| *reach).max();
        Ok(Some(reach.unwrap_or(Reach::Nobody)))
    }

    /// The judged redactions that are not known to reach their targets. `searched` is 0 at first, and
    /// then leaves out those of earlier calls.
    pub fn ignored_redactions(&self, searched: &mut usize) -> Vec<Position> {
        let (dag, limited) = (&self.dag, &self.dag.redactions.limited);
        let is_reached = |target| {
            dag.history
                .find(target)
                .is_some_and(|it| dag.is_within_reach(target, dag.origin_of(it)))
        };
        let new = limited.iter().skip(std::mem::replace(searched, limited.len()));
        new.filter(|(_, target)| !target.as_ref().is_some_and(is_reached))
            .map(|(it, _)| Position::of(*it))
            .collect()
    }

    /// The redactions that are unjudged, and the last `count` of those that were judged not to reach everybody.
    pub fn doubtful_redactions(&self, count: usize) -> impl Iterator<Item = Position> {
        let limited = self.dag.redactions.limited.iter().rev().take(count);
        limited.map(|it| Position::of(it.0)).chain(self.unjudged_redactions())
    }

    /// The redactions whose copies have come without a target, and that have none yet. `searched` is as above.
    pub fn unnamed_redactions(&self, searched: &mut usize) -> Vec<Position> {
        let Redactions { limited, targets, .. } = &self.dag.redactions;
        let new = limited.iter().skip(std::mem::replace(searched, limited.len()));
        new.filter(|(it, target)| target.is_none() && !targets.contains_key(it))
            .map(|(it, _)| Position::of(*it))
            .collect()
    }

    /// Whether an event before a position is erased by a redaction from there on that no longer names it.
    pub fn is_erased_unnamed_before(&self, first: Position) -> bool {
        self.dag.redactions.targets.iter().any(|(&redaction, target)| {
            let redaction = Position::of(redaction);
            redaction >= first
                && self.is_redacted_at(redaction)
                && self.position(target).is_some_and(|it| it < first)
        })
    }

    /// How far a redaction was judged to reach, for an export. The target
    /// comes with it if this copy no longer names that.
    pub fn reach_to_export(
        &mut self,
        event: &Pdu,
    ) -> Result<Option<(Reach, Option<EventId>)>, RoomError> {
        let Some(position) = self.position(&event.id()) else { return Ok(None) };
        let Some(target) = event.redacts() else {
            let Some(&target) = self.dag.redactions.targets.get(&position.event()) else {
                return Ok(None);
            };
            return Ok(self.reach_at(position)?.map(|it| (it, Some(target))));
        };
        let reach = match self.position(&target) {
            _ if self.verdict_at(position).is_err() => None,
            Some(it) if self.is_redacted_at(it) => {
                let reach = self.reach_at(position)?;
                reach.filter(|&it| it != Reach::Nobody && !self.is_provisional_at(position, it))
            }
            Some(_) => self.reach_at(position)?.and(Some(Reach::Nobody)),
            None => self.reach_at(position)?,
        };
        Ok(reach.map(|it| (it, None)))
    }

    /// Erases whatever the stored judgements cover. An older file under a newer write-ahead log can
    /// have a judgement together with its target's content.
    pub(super) fn erase_again(&mut self) -> Result<(), RoomError> {
        let targets = BTreeSet::from_iter(self.dag.redactions.obeyed.keys().copied());
        targets.into_iter().try_for_each(|target| self.erase(target))
    }

    /// Replaces an event with its redacted copy, if an obeyed redaction covers it.
    fn erase(&mut self, target: EventId) -> Result<(), RoomError> {
        let copy = self.stored_copy(&target)?.and_then(|it| self.erased_copy(&it));
        copy.map_or(Ok(()), |copy| self.store_instead(copy))
    }

    /// Erases an event whose content is only hidden, because its author has asked for that here.
    pub fn erase_hidden(&mut self, target: EventId) -> Result<(), RoomError> {
        let stored = self.stored_copy(&target)?.filter(|it| it.is_whole() && self.is_erased(it));
        stored.map_or(Ok(()), |stored| self.store_instead(stored.redacted()))
    }

    fn store_instead(&mut self, copy: Pdu) -> Result<(), RoomError> {
        let target = copy.id();
        let place = match self.dag.history.find(&target) {
            Some(event) => {
                let entry = self.read_entry(event)?;
                entry::write_resolved(&mut self.buffer, &entry, &copy);
                self.dag.places.get(event)
            }
            None => {
                entry::write_waiting(&mut self.buffer, &copy);
                self.dag.waiting.place(&target).ok_or(RoomError::Unresolved(target))?
            }
        };
        self.dag.recent = Default::default();
        if copy.state_key().is_some() {
            self.dag.packed.clear();
        }
        Ok(self.log.replace(place, &self.buffer)?)
    }

    /// Whether an obeyed redaction covers this event, so that its content must not be passed on.
    pub fn is_erased(&self, event: &Pdu) -> bool {
        self.dag.is_erased(event)
    }

    /// The position of the first obeyed redaction that has erased this event.
    pub fn redaction_of(&self, event: &Pdu) -> Option<Position> {
        self.redaction_reaching(event).filter(|_| !is_kept_whole(event))
    }

    /// The same, also for an event that is kept whole.
    pub fn redaction_reaching(&self, event: &Pdu) -> Option<Position> {
        let obeyed = self.dag.redactions.obeyed.get(&event.id());
        let mut obeyed = obeyed.into_iter().flatten().filter(|it| it.0 != Position::FIRST.event());
        obeyed.find(|it| self.dag.reaches(it, event.origin())).map(|it| Position::of(it.0))
    }

    /// Whether an obeyed redaction reaches the event at a position. Unlike
    /// [`is_erased`](Self::is_erased), it holds for the events that are kept whole too.
    pub fn is_redacted_at(&self, position: Position) -> bool {
        let origin = self.dag.origin_of(position.event());
        self.dag.is_within_reach(&self.id_at(position), origin)
    }

    /// The same for an event of the server `origin` that need not be here.
    pub fn is_within_reach(&self, target: &EventId, origin: &str) -> bool {
        self.dag.is_within_reach(target, origin)
    }

    /// Whether that holds without any assumption, so that the event's content may be destroyed.
    pub fn is_redacted_for_good(&self, target: &EventId, origin: &str) -> bool {
        let mut redactions = self.dag.redactions.obeyed.get(target).into_iter().flatten();
        let is_final = |it: &(Event, Reach)| {
            self.dag.history.label(it.0).is_none()
                && !self.dag.redactions.provisional.get(it).is_some_and(|it| it.contains(target))
        };
        redactions.any(|it| self.dag.reaches(it, origin) && is_final(it))
    }

    /// Whether any redaction has been obeyed, whether or not its target is here.
    pub fn has_obeyed_redaction(&self) -> bool {
        !self.dag.redactions.obeyed.is_empty()
    }

    /// How many events have had their content erased since the room was opened. Copies of events
    /// that are kept outside the room are stale once this has changed.
    pub fn erasures(&self) -> u64 {
        self.dag.redactions.erasures
    }

    /// Whether only a redacted copy has come of the event at a position, and a whole one is wanted.
    /// Anybody who relays an event can redact it, since its ID and its signatures still hold.
    pub fn lacks_content_at(&self, position: Position) -> bool {
        self.dag.redacted.contains(&position.event())
    }

    /// The positions of all such events from `first` on, in order.
    pub fn lacking_content_from(&self, first: Position) -> impl Iterator<Item = Position> {
        self.dag.redacted.range(first.event()..).map(|&event| Position::of(event))
    }

    /// Whether inserting `pdu` would replace a redacted copy that the room holds.
    pub fn is_better_copy(&mut self, pdu: &Pdu) -> Result<bool, RoomError> {
        let id = pdu.id();
        let lacks_content = match (self.dag.history.find(&id), self.dag.waiting.place(&id)) {
            (Some(event), _) => self.dag.redacted.contains(&event),
            (None, Some(place)) => pdu.is_whole() && !self.read_waiting(place)?.is_whole(),
            (None, None) => false,
        };
        Ok(lacks_content && pdu.is_whole() && !self.is_erased(pdu))
    }

    /// The events that have got their content only later, in that order, but for the first `skipped`.
    /// The list survives a restore.
    pub fn made_whole(&self, skipped: usize) -> impl ExactSizeIterator<Item = Position> {
        self.dag.redactions.made_whole.iter().skip(skipped).map(|&event| Position::of(event))
    }

    /// How many ACLs have got their content only later, since the room was opened.
    pub fn acls_made_whole(&self) -> u64 {
        self.dag.redactions.acls_made_whole
    }

    /// The copy to keep in place of `event`, if that has content which is to be erased.
    pub(crate) fn erased_copy(&mut self, event: &Pdu) -> Option<Pdu> {
        let is_due =
            self.is_erased(event) && self.is_redacted_for_good(&event.id(), event.origin());
        let copy = (event.is_whole() && is_due).then(|| event.redacted());
        let copy = copy.filter(|copy| !copy.is_whole())?;
        self.dag.redactions.erasures += 1;
        Some(copy)
    }
}

impl Dag {
    pub fn is_erased(&self, event: &Pdu) -> bool {
        !is_kept_whole(event) && self.is_within_reach(&event.id(), event.origin())
    }

    /// The copy of a stored event that readers get.
    pub fn shown_copy(&self, stored: Pdu) -> Pdu {
        let is_hidden = self.is_targeted(&stored.id()) && self.is_erased(&stored)
            || self.is_reached_by_waiting(&stored.id(), stored.origin()) && !is_kept_whole(&stored);
        if is_hidden { stored.redacted() } else { stored }
    }

    fn is_reached_by_waiting(&self, target: &EventId, origin: &str) -> bool {
        let mut waiting = self.redactions.hiding.get(target).into_iter().flatten();
        waiting.any(|(_, only)| only.as_ref().is_none_or(|it| it == origin))
    }

    /// Whether an event's content may be hidden.
    pub fn is_targeted(&self, id: &EventId) -> bool {
        self.history.first_assumed().is_some() && self.redactions.obeyed.contains_key(id)
            || self.redactions.hiding.contains_key(id)
    }

    /// Drops the copies of events that are kept in memory.
    pub fn forget_copies(&mut self) {
        self.recent = Default::default();
        self.packed.clear();
    }

    pub fn note_judgement(&mut self, judgement: Judgement) {
        let Judgement { redaction, target, reach, is_provisional } = judgement;
        if is_provisional {
            self.redactions.provisional.entry((redaction, reach)).or_default().insert(target);
        } else if let Some(targets) = self.redactions.provisional.get_mut(&(redaction, reach)) {
            targets.remove(&target);
        }
        self.redactions.unjudged.remove(&redaction);
        self.redactions
            .limited
            .extend((reach != Reach::Anybody).then_some((redaction, Some(target))));
        if reach == Reach::Nobody {
            return;
        }
        self.redactions.obeyed.entry(target).or_default().push((redaction, reach));
        if !self.history.version().updated_redaction() && redaction != Position::FIRST.event() {
            self.redactions.targets.insert(redaction, target);
        }
        // No whole copy of the target is wanted any more, unless it is an ACL.
        if let Some(event) = self.history.find(&target)
            && self.history.key_at(event).map(|key| self.history.names().name(key)) != Some(ACL)
            && self.is_within_reach(&target, self.origin_of(event))
        {
            self.redacted.remove(&event);
        }
    }

    fn is_within_reach(&self, target: &EventId, origin: &str) -> bool {
        let mut redactions = self.redactions.obeyed.get(target).into_iter().flatten();
        redactions.any(|it| self.reaches(it, origin))
    }

    fn reaches(&self, &(redaction, reach): &(Event, Reach), origin: &str) -> bool {
        reach == Reach::Anybody || self.origin_of(redaction) == origin
    }

    fn origin_of(&self, event: Event) -> &str {
        server_of(self.history.names().name(self.history.sender_at(event)).1).unwrap_or_default()
    }
}

const ACL: (&str, &str) = ("m.room.server_acl", "");

/// The rules read more of some events than redaction leaves. A create event names the room's
/// version and its notaries, and a redacted ACL would shut every server out.
pub fn is_kept_whole(event: &Pdu) -> bool {
    event.needs_whole()
        || event.is_create()
        || event.state_key().is_some_and(|state_key| (event.event_type(), state_key) == ACL)
}
