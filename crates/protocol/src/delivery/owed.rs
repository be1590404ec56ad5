//! The events that one follower is owed, and what is to be done about each.

use std::collections::VecDeque;

use roomstate_event::EventId;

use super::{Finding, Mention};
use crate::{Backoff, Time, Timers};

/// Synapse throws away a room's inbox once 100 events are in it, whoever has sent them.
const MAX_UNDER_WAY: usize = 50;
/// While so many are owed, no more are taken from the log.
const MAX_OWED: usize = 4096;
/// During a hold, other servers' events keep no more places than these. Any member can make a gap, and the
/// events behind it must not keep later ones off the list.
const MAX_HELD: usize = MAX_OWED / 2;
/// Synapse never stores some events, such as spam. So many answered transactions take about two hours.
const MAX_SENDINGS: u32 = 36;
/// An event that is only known to be held may be an outlier, and Synapse makes those around each hole.
const SENDINGS_BESIDE_A_HOLE: u32 = 3;
/// So many of the events after a lacking one stay owed for as long as that, and are then sent once more.
const DOUBTED_AFTER_A_HOLE: usize = 8;
const MAX_GIVEN_UP: usize = 1024;
/// A follower with a long inbox may still ask for the parent of an earlier carrier.
const MAX_CARRIERS: usize = 4;

/// The events that a follower has not shown yet, in the order in which it is to get them.
#[derive(Default)]
pub struct Owed {
    entries: Vec<Entry>,
    given_up: VecDeque<EventId>,
    /// Whether the last check found an event lacking.
    is_beside_hole: bool,
    hold: Option<Hold>,
    /// The newest carriers, each with its parent.
    carriers: VecDeque<(EventId, EventId)>,
}

/// Why no carrier can be judged for an event that a follower drops. The operator can end that, so nothing is given up meanwhile.
#[derive(Clone, Debug, PartialEq)]
pub enum Hold {
    /// These of the follower's forward extremities have no state here.
    Gap(Vec<EventId>),
    /// It names them only to a server with a user in the room, and knows none of ours.
    NoUser,
}

struct Entry {
    id: EventId,
    phase: Phase,
    sendings: u32,
    /// What the last check has found of it, and of those just before it.
    is_lacking: bool,
    follows_hole: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Due,
    Sent(Mention),
    RepeatAt(Time),
}

/// A change that has to be stored.
#[derive(Debug, PartialEq)]
pub enum Change {
    /// The event is no longer sent, but still counted.
    GivenUp(EventId),
    /// It is still owed, but off the list until that [has room](Owed::has_room_for_shelved).
    Shelved(EventId),
    /// It is off the list.
    Removed(EventId),
}

impl Owed {
    /// Puts an event at the end of the list.
    pub fn add(&mut self, id: EventId, is_given_up: bool) {
        match is_given_up {
            true => self.given_up.push_back(id),
            false => self.entries.push(Entry {
                id,
                phase: Phase::Due,
                sendings: 0,
                is_lacking: false,
                follows_hole: false,
            }),
        }
    }

    /// How many more to take from the log. A follower that is down holds no more than one transaction.
    pub fn wanted(&self) -> usize {
        let due = self.entries.iter().filter(|it| it.phase == Phase::Due).count();
        MAX_UNDER_WAY.saturating_sub(due).min(MAX_OWED.saturating_sub(self.entries.len()))
    }

    /// Whether events that were [shelved](Change::Shelved) may be taken from the log again.
    pub fn has_room_for_shelved(&self) -> bool {
        self.entries.len() + MAX_UNDER_WAY <= MAX_HELD
    }

    /// Those that are still being tried.
    pub fn open(&self) -> impl ExactSizeIterator<Item = EventId> {
        self.entries.iter().map(|it| it.id)
    }

    /// Those of them that the follower has not been seen to drop.
    pub fn undropped(&self) -> impl Iterator<Item = EventId> {
        let is_first_try =
            |it: &&Entry| it.sendings <= u32::from(matches!(it.phase, Phase::Sent(_)));
        self.entries.iter().filter(is_first_try).map(|it| it.id)
    }

    /// The first of them that the follower has dropped every time, after enough tries for an inbox that was full.
    pub fn first_dropped(&self) -> Option<(EventId, u32)> {
        let mut lacking = self.entries.iter().filter(|it| it.is_lacking);
        lacking
            .next()
            .filter(|it| it.sendings >= SENDINGS_BESIDE_A_HOLE)
            .map(|it| (it.id, it.sendings))
    }

    /// The newest of those that are no longer sent.
    pub fn given_up(&self) -> impl ExactSizeIterator<Item = EventId> {
        self.given_up.iter().copied()
    }

    /// The events to send now. A repeat takes along all later ones that wait for theirs.
    pub fn due(&mut self, now: Time) -> Vec<EventId> {
        let is_early = |it: &&mut Entry| !matches!(it.phase, Phase::RepeatAt(at) if at <= now);
        for entry in self.entries.iter_mut().skip_while(is_early) {
            if let Phase::RepeatAt(_) = entry.phase {
                entry.phase = Phase::Due;
            }
        }
        let with = |phase| self.entries.iter().filter(move |it| it.phase == phase);
        let places = MAX_UNDER_WAY.saturating_sub(with(Phase::Sent(Mention::Named)).count());
        with(Phase::Due).take(places).map(|it| it.id).collect()
    }

    /// When the next repeat is due.
    pub fn next_repeat(&self) -> Option<Time> {
        let at = |it: &Entry| if let Phase::RepeatAt(at) = it.phase { Some(at) } else { None };
        self.entries.iter().filter_map(at).min()
    }

    /// Notes the answer to a transaction.
    pub fn note_sent(&mut self, sent: &[(EventId, Mention)]) {
        for &(id, mention) in sent {
            if let Some(entry) = self.entries.iter_mut().find(|it| it.id == id) {
                (entry.phase, entry.sendings) = (Phase::Sent(mention), entry.sendings + 1);
            }
        }
    }

    /// The events to ask for next.
    pub fn unchecked(&self) -> Vec<(EventId, Mention)> {
        let sent = |it: &Entry| match it.phase {
            Phase::Sent(mention) => Some((it.id, mention)),
            _ => None,
        };
        self.entries.iter().filter_map(sent).take(MAX_UNDER_WAY).collect()
    }

    /// Whether so many await their check that it must not be put off, lest sending has to wait.
    pub fn is_check_urgent(&self) -> bool {
        self.unchecked().len() >= MAX_UNDER_WAY / 2
    }

    /// Whether nothing suggests that the follower has dropped an event.
    pub fn is_all_well(&self) -> bool {
        let is_well = |it: &Entry| match it.phase {
            Phase::Due => it.sendings == 0,
            phase => phase == Phase::Sent(Mention::Named) && it.sendings == 1,
        };
        !self.is_beside_hole && self.entries.iter().all(is_well)
    }

    /// Notes what asking for those has found.
    pub fn note_checked(
        &mut self,
        findings: &[(EventId, Finding)],
        is_own: impl Fn(EventId) -> bool,
        now: Time,
    ) -> Vec<Change> {
        let (mut changes, mut has_hole) = (Vec::new(), false);
        let backoff = Backoff::gentle(&Timers::DEFAULT.matrix.outbox_repeat);
        for &(id, finding) in findings {
            let Some(index) = self.entries.iter().position(|it| it.id == id) else { continue };
            let mut earlier = self.entries[..index].iter().rev().take(DOUBTED_AFTER_A_HOLE);
            let follows_hole = earlier.any(|it| it.is_lacking);
            let entry = &mut self.entries[index];
            let (sendings, followed_hole) = (entry.sendings, entry.follows_hole);
            (entry.is_lacking, entry.follows_hole) = (finding == Finding::Lacking, follows_hole);
            has_hole |= entry.is_lacking;
            let is_doubted = has_hole || self.is_beside_hole || finding == Finding::Tied;
            let may_be_outlier = (follows_hole || followed_hole) && sendings < MAX_SENDINGS
                || is_doubted && sendings < SENDINGS_BESIDE_A_HOLE;
            if finding == Finding::InTimeline || finding != Finding::Lacking && !may_be_outlier {
                self.entries.remove(index);
                changes.push(Change::Removed(id));
            } else if self.hold.is_some() && index >= MAX_HELD && !is_own(id) {
                self.entries.remove(index);
                changes.push(Change::Shelved(id));
            } else if sendings >= MAX_SENDINGS && self.hold.is_none() {
                self.entries.remove(index);
                self.given_up.push_back(id);
                changes.push(Change::GivenUp(id));
            } else {
                let pause = backoff.longest_pause_after(sendings.saturating_sub(1));
                self.entries[index].phase = Phase::RepeatAt(now + pause);
            }
        }
        self.is_beside_hole = has_hole;
        if !self.entries.iter().any(|it| it.is_lacking) {
            self.hold = None;
        }
        let excess = self.given_up.len().saturating_sub(MAX_GIVEN_UP);
        changes.extend(self.given_up.drain(..excess).map(Change::Removed));
        changes
    }

    /// What its events wait for.
    pub fn hold(&self) -> Option<&Hold> {
        self.hold.as_ref()
    }

    /// Notes that, or that they wait for nothing. The tries during a hold do not count, so once it has
    /// ended, all is repeated at once.
    pub fn note_hold(&mut self, hold: Option<Hold>) {
        if std::mem::replace(&mut self.hold, hold).is_some() && self.hold.is_none() {
            for entry in &mut self.entries {
                entry.sendings = entry.sendings.min(SENDINGS_BESIDE_A_HOLE);
                if let Phase::RepeatAt(_) = entry.phase {
                    entry.phase = Phase::Due;
                }
            }
        }
    }

    /// Notes that the follower is sent a carrier for an event.
    pub fn note_carrier(&mut self, carrier: EventId, event: EventId) {
        self.carriers.truncate(MAX_CARRIERS - 1);
        self.carriers.push_front((carrier, event));
    }

    /// The event that one of these carries.
    pub fn carried_by(&self, ids: &[EventId]) -> Option<EventId> {
        self.carriers.iter().find(|it| ids.contains(&it.0)).map(|it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: u8) -> EventId {
        EventId::from_bytes([number; 32])
    }

    fn owing(count: u8) -> Owed {
        let mut owed = Owed::default();
        (0..count).for_each(|it| owed.add(id(it), false));
        owed
    }

    fn send(owed: &mut Owed, now: Time, mention: Mention) -> Vec<EventId> {
        let due = owed.due(now);
        owed.note_sent(&Vec::from_iter(due.iter().map(|it| (*it, mention))));
        due
    }

    fn check(owed: &mut Owed, now: Time, lacks: impl Fn(EventId) -> bool) -> Vec<Change> {
        let find = |(id, _)| (id, if lacks(id) { Finding::Lacking } else { Finding::Held });
        owed.note_checked(
            &Vec::from_iter(owed.unchecked().into_iter().map(find)),
            |it| it == id(0),
            now,
        )
    }

    #[test]
    fn only_unchecked_events_in_the_follower_s_inbox_hold_up_the_rest() {
        for (mention, next) in
            [(Mention::Named, 0), (Mention::PassedOver, 50), (Mention::Unnamed, 50)]
        {
            let mut owed = owing(150);
            assert_eq!(send(&mut owed, Time::ZERO, mention).len(), 50);
            assert_eq!(owed.due(Time::ZERO).len(), next, "{mention:?}");
            check(&mut owed, Time::ZERO, |_| true);
            assert_eq!(owed.due(Time::ZERO), Vec::from_iter((50..100).map(id)));
        }
    }

    #[test]
    fn all_from_the_first_lacking_event_on_is_repeated_and_only_that_one_is_given_up() {
        let (mut owed, mut now, mut sent) = (owing(12), Some(Time::ZERO), Vec::new());
        while let Some(time) = now {
            sent.push(send(&mut owed, time, Mention::Named));
            check(&mut owed, time, |it| it == id(1));
            now = owed.next_repeat();
        }
        let expected = [0..12, 1..12, 1..12, 1..10];
        assert_eq!(sent[..4], expected.map(|it| Vec::from_iter(it.map(id))));
        assert_eq!(sent.len(), MAX_SENDINGS as usize);
        assert_eq!((owed.open().len(), Vec::from_iter(owed.given_up())), (0, vec![id(1)]));
    }

    /// Sends and checks whatever is due, for so many repeats at most, and says when the next is due.
    fn repeat(owed: &mut Owed, mut now: Time, repeats: u32, finding: Finding) -> Time {
        for _ in 0..repeats {
            while !send(owed, now, Mention::Named).is_empty() {
                let findings = Vec::from_iter(owed.unchecked().iter().map(|it| (it.0, finding)));
                owed.note_checked(&findings, |it| it == id(0), now);
            }
            now = owed.next_repeat().unwrap_or(now);
        }
        now
    }

    #[test]
    fn only_an_event_that_may_be_an_outlier_is_sent_again_although_it_is_there() {
        use Finding::{Held, InTimeline, Lacking, Tied};
        for (findings, left) in [
            ([Lacking, InTimeline], vec![id(0)]),
            ([Lacking, Held], vec![id(0), id(1)]),
            ([Held, Held], vec![]),
            ([InTimeline, Tied], vec![id(1)]),
        ] {
            let mut owed = owing(2);
            send(&mut owed, Time::ZERO, Mention::Named);
            owed.note_checked(&[(id(0), findings[0]), (id(1), findings[1])], |_| true, Time::ZERO);
            assert_eq!(Vec::from_iter(owed.open()), left, "{findings:?}");
        }
    }

    #[test]
    fn nothing_is_given_up_during_a_hold_and_all_is_tried_anew_after_it() {
        [Hold::Gap(vec![id(99)]), Hold::NoUser].into_iter().for_each(check_hold);
    }

    fn check_hold(hold: Hold) {
        let mut owed = owing(3);
        let now = repeat(&mut owed, Time::ZERO, SENDINGS_BESIDE_A_HOLE, Finding::Lacking);
        owed.note_hold(Some(hold));
        repeat(&mut owed, now, 3 * MAX_SENDINGS, Finding::Lacking);
        assert_eq!((owed.due(now), owed.open().len()), (vec![], 3));

        owed.note_hold(None);
        assert_eq!(owed.due(now).len(), 3);
        let now = repeat(&mut owed, now, MAX_SENDINGS / 2, Finding::Lacking);
        assert_eq!((owed.open().len(), owed.first_dropped().map(|it| it.0)), (3, Some(id(0))));
        repeat(&mut owed, now, MAX_SENDINGS, Finding::Lacking);
        assert_eq!((owed.open().len(), owed.given_up().len()), (0, 3));
    }

    #[test]
    fn other_servers_events_behind_a_gap_leave_room_for_ours_and_stay_owed() {
        let (mut owed, mut others) = (Owed::default(), Vec::new());
        for number in 1..MAX_OWED as u16 {
            let mut bytes = [1; 32];
            bytes[..2].copy_from_slice(&number.to_le_bytes());
            others.push(EventId::from_bytes(bytes));
        }
        others.iter().chain([&id(0)]).for_each(|it| owed.add(*it, false));
        owed.entries.iter_mut().for_each(|it| it.sendings = MAX_SENDINGS);
        owed.note_hold(Some(Hold::Gap(vec![id(99)])));
        let mut changes = Vec::new();
        while !send(&mut owed, Time::ZERO, Mention::Named).is_empty() {
            changes.extend(check(&mut owed, Time::ZERO, |_| true));
        }
        let (kept, shelved) = others.split_at(MAX_HELD);
        assert_eq!(changes, Vec::from_iter(shelved.iter().copied().map(Change::Shelved)));
        assert_eq!(Vec::from_iter(owed.open()), [kept, &[id(0)]].concat());
        assert_eq!((owed.wanted(), owed.has_room_for_shelved()), (MAX_UNDER_WAY, false));

        owed.note_hold(None);
        repeat(&mut owed, Time::ZERO, 1, Finding::InTimeline);
        assert_eq!((owed.has_room_for_shelved(), owed.given_up().len()), (true, 0));
    }

    #[test]
    fn only_the_newest_carriers_are_kept() {
        let mut owed = Owed::default();
        (0..=MAX_CARRIERS as u8).for_each(|it| owed.note_carrier(id(it), id(100 + it)));
        assert_eq!([0, 1].map(|it| owed.carried_by(&[id(it)])), [None, Some(id(101))]);
    }
}
