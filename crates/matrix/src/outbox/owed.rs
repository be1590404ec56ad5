//! The events that one follower is owed, and what is to be done about each. There is no I/O here.

use std::collections::VecDeque;

use roomstate_event::EventId;
use roomstate_protocol::{Backoff, Time, Timers};

/// Synapse throws away a room's inbox once 100 events are in it, whoever has sent them.
const MAX_UNDER_WAY: usize = 50;
/// While so many are owed, no more are taken from the log.
const MAX_OWED: usize = 4096;
/// Synapse never stores some events, such as spam. So many answered transactions take about two hours.
const MAX_SENDINGS: u32 = 36;
/// Synapse also shows outliers, which no client sees, and it makes those around each hole.
const SENDINGS_BESIDE_A_HOLE: u32 = 3;
/// So many of the events after a lacking one stay owed for as long as that, and are then sent once more.
const DOUBTED_AFTER_A_HOLE: usize = 8;
const MAX_GIVEN_UP: usize = 1024;

/// The events that a follower has not shown yet, in the order in which it is to get them.
#[derive(Default)]
pub(super) struct Owed {
    entries: Vec<Entry>,
    given_up: VecDeque<EventId>,
    /// Whether the last check found an event lacking.
    is_beside_hole: bool,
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

/// What the answer to a transaction said of an event.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Mention {
    /// It is in the follower's inbox.
    Named,
    /// The answer names no event at all, as Synapse's does while it is joining.
    PassedOver,
    Unnamed,
}

/// Whether a follower has shown an event that it was asked for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Finding {
    Shown,
    NotShown,
}

/// A change that has to be stored.
#[derive(Debug, PartialEq)]
pub(super) enum Change {
    GivenUp(EventId),
    Removed(EventId),
}

impl Owed {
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

    /// Notes what asking for those has found.
    pub fn note_checked(&mut self, findings: &[(EventId, Finding)], now: Time) -> Vec<Change> {
        let (mut changes, mut has_hole) = (Vec::new(), false);
        let backoff = Backoff::gentle(&Timers::DEFAULT.matrix.outbox_repeat);
        for &(id, finding) in findings {
            let Some(index) = self.entries.iter().position(|it| it.id == id) else { continue };
            let mut earlier = self.entries[..index].iter().rev().take(DOUBTED_AFTER_A_HOLE);
            let follows_hole = earlier.any(|it| it.is_lacking);
            let entry = &mut self.entries[index];
            let (sendings, followed_hole) = (entry.sendings, entry.follows_hole);
            (entry.is_lacking, entry.follows_hole) = (finding == Finding::NotShown, follows_hole);
            has_hole |= entry.is_lacking;
            let may_be_outlier = (follows_hole || followed_hole) && sendings < MAX_SENDINGS
                || (has_hole || self.is_beside_hole) && sendings < SENDINGS_BESIDE_A_HOLE;
            if finding == Finding::Shown && !may_be_outlier {
                self.entries.remove(index);
                changes.push(Change::Removed(id));
            } else if sendings >= MAX_SENDINGS {
                self.entries.remove(index);
                self.given_up.push_back(id);
                changes.push(Change::GivenUp(id));
            } else {
                let pause = backoff.longest_pause_after(sendings.saturating_sub(1));
                self.entries[index].phase = Phase::RepeatAt(now + pause);
            }
        }
        self.is_beside_hole = has_hole;
        let excess = self.given_up.len().saturating_sub(MAX_GIVEN_UP);
        changes.extend(self.given_up.drain(..excess).map(Change::Removed));
        changes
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
        let find = |(id, _)| (id, if lacks(id) { Finding::NotShown } else { Finding::Shown });
        owed.note_checked(&Vec::from_iter(owed.unchecked().into_iter().map(find)), now)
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
}
