//! Telling a state reset from a merge that does its job.
//!
//! A key *goes backwards* if a parent's entry gives way to one that it had replaced, to one from a
//! fork that had lost before, or to nothing, and if a ban or a kick is evaded. The lost
//! entry is *overruled* if it was refused for something that its own branch had not heard of, such
//! as a ban on the other side. Otherwise the key is *reset*.

use hashbrown::HashMap;
use roomstate_resolve::{Event, World};
use roomstate_rules::{AuthFields, Key, Membership, Rule, check};

use crate::RollbackKind;
use crate::excerpt::NotCopied;
use crate::replay::{Replay, Turn};

/// A key that went backwards.
#[derive(Clone, Copy)]
pub struct RolledBackKey {
    /// When the lost entry was replayed.
    pub lost: usize,
    /// The event on another branch that forbids it.
    pub overruled_by: Option<Event>,
}

/// An entry that gave way to an older one, or to none.
#[derive(Clone, Copy)]
pub struct Undone {
    pub lost: Event,
    pub winner: Option<Event>,
    pub cause: Cause,
}

/// Why an entry was undone.
#[derive(Clone, Copy)]
pub enum Cause {
    /// This event on another branch forbids it.
    AnotherBranch(Event),
    /// It broke a rule, when it was checked against another entry than the one that it cites.
    OwnBranch(Option<Event>, Rule),
    /// It passed, and the winner was replayed after it.
    Order,
    /// The stored state after a gap lacks it.
    Gap,
    /// The merge was not traced.
    TooManyHeads,
}

/// Finds the keys of one merge that went backwards.
pub struct RolledBackKeys<'a> {
    replay: &'a Replay,
    /// The refused events that another branch overruled, and what on it did.
    overruled: HashMap<Event, Event>,
    /// What [`Self::had_replaced`] has found. Thousands of events may read the same power levels.
    known: HashMap<[Event; 2], bool>,
}

impl RolledBackKey {
    pub fn kind(&self) -> RollbackKind {
        self.overruled_by.map_or(RollbackKind::Reset, |_| RollbackKind::Overruled)
    }

    /// What happened, in a form that needs the replay no longer.
    pub fn undone(&self, replay: &Replay, winner: Option<Event>) -> Undone {
        let turn = &replay.turns[self.lost];
        let cited = replay.excerpt.row(turn.event).map_or(&[][..], |row| &row.auth);
        let mut found = turn.check.reads.iter().filter_map(|read| read.entry);
        let cause = match (self.overruled_by, turn.check.verdict) {
            (Some(cause), _) => Cause::AnotherBranch(cause),
            (None, Ok(())) => Cause::Order,
            (None, Err(rule)) => Cause::OwnBranch(found.rfind(|it| !cited.contains(it)), rule),
        };
        Undone { lost: turn.event, winner, cause }
    }
}

impl<'a> RolledBackKeys<'a> {
    pub fn new(replay: &'a Replay) -> Result<Self, NotCopied> {
        let mut rollbacks = Self { replay, overruled: HashMap::new(), known: HashMap::new() };
        for turn in replay.turns.iter().filter(|turn| turn.check.verdict.is_err()) {
            let cause = rollbacks.cause_on_another_branch(turn)?;
            rollbacks.overruled.extend(cause.map(|cause| (turn.event, cause)));
        }
        Ok(rollbacks)
    }

    /// What went backwards at a key whose parents `held` these entries, the worst first.
    pub fn at(
        &mut self,
        held: &[Option<Event>],
        winner: Option<Event>,
    ) -> Result<Vec<RolledBackKey>, NotCopied> {
        let losers = held.iter().flatten().copied().filter(|&event| Some(event) != winner);
        let (mut undone, mut unrelated) = (Vec::new(), Vec::new());
        for event in losers {
            match winner {
                Some(winner) if self.had_replaced(winner, event)? => {}
                Some(winner)
                    if !self.had_replaced(event, winner)? && !self.is_evaded(event, winner)? =>
                {
                    unrelated.push(event);
                }
                _ => undone.push(event),
            }
        }
        let is_revived = undone.is_empty() && !held.contains(&winner);
        let found = if is_revived { unrelated } else { undone }.into_iter().filter_map(|event| {
            let (lost, overruled_by) =
                (self.replay.place(event)?, self.overruled.get(&event).copied());
            Some(RolledBackKey { lost, overruled_by })
        });
        let mut found = Vec::from_iter(found);
        found.sort_unstable_by_key(|it| (it.kind(), std::cmp::Reverse(it.lost)));
        Ok(found)
    }

    /// Whether `lost` is a ban or a kick, and nothing like it has passed on the branch of `winner`.
    /// That is no contest between two changes: the target needs no power to write such a branch.
    fn is_evaded(&self, lost: Event, winner: Event) -> Result<bool, NotCopied> {
        let Replay { excerpt, turns, .. } = self.replay;
        let removal = excerpt.row(lost)?;
        if !lifts_removal(&removal.auth_fields, &excerpt.row(winner)?.auth_fields) {
            return Ok(false);
        }
        let (mut at, mut before_lost) = (Some(winner), removal.replaced);
        while let Some(event) = at.filter(|_| at != before_lost) {
            if let Some(later) = before_lost.filter(|&it| it > event) {
                before_lost = excerpt.row(later)?.replaced;
                continue;
            }
            let row = excerpt.row(event)?;
            let passed = self.replay.place(event).is_some_and(|it| turns[it].check.verdict.is_ok());
            if passed && severity(&row.auth_fields) >= severity(&removal.auth_fields) {
                return Ok(false);
            }
            at = row.replaced;
        }
        Ok(true)
    }

    /// Puts back what a refused event cites wherever it read news from another branch. If the rules
    /// then allow it, that news was the cause.
    fn cause_on_another_branch(&mut self, turn: &Turn) -> Result<Option<Event>, NotCopied> {
        let excerpt = &self.replay.excerpt;
        let row = excerpt.row(turn.event)?;
        let has_key =
            |event, key| excerpt.row(event).is_ok_and(|it| it.auth_fields.key() == Some(key));
        let cited = |key| row.auth.iter().copied().find(|&event| has_key(event, key));
        let mut causes = Vec::new();
        for &read in &turn.check.reads {
            // If what it cites was overruled, then so is it.
            let knock_on = cited(read.key).and_then(|it| self.overruled.get(&it).copied());
            match read.entry {
                Some(entry) if self.is_news(turn.event, read.key, entry)? => {
                    causes.push((read.key, entry));
                }
                _ => causes.extend(knock_on.map(|cause| (read.key, cause))),
            }
        }
        let passes_without = |undone: &[(Key, Event)]| {
            let mut state = |key| {
                let read = turn.check.reads.iter().find(|read| read.key == key);
                let stands = read.filter(|_| undone.iter().all(|cause| cause.0 != key));
                let entry = stands.map_or_else(|| cited(key), |read| read.entry);
                Some(excerpt.row(entry?).ok()?.auth_fields.clone())
            };
            check(excerpt.version(), &row.auth_fields, &mut state).is_ok()
        };
        let alone = causes.iter().find(|&&cause| passes_without(&[cause]));
        Ok(alone.or(causes.last().filter(|_| passes_without(&causes))).map(|cause| cause.1))
    }

    /// Whether some parent that brought `event` has neither `entry` nor anything that replaced it.
    fn is_news(&mut self, event: Event, key: Key, entry: Event) -> Result<bool, NotCopied> {
        for parent in self.bringers(event)? {
            match self.replay.excerpt.get(parent, key)? {
                Some(own) if own == entry || self.had_replaced(own, entry)? => {}
                _ => return Ok(true),
            }
        }
        Ok(false)
    }

    /// The parents that have `event` as an entry or, if none does, in their auth chain.
    fn bringers(&self, event: Event) -> Result<Vec<usize>, NotCopied> {
        let excerpt = &self.replay.excerpt;
        let key = excerpt.row(event)?.auth_fields.key().ok_or(NotCopied)?;
        let (mut holding, mut citing) = (Vec::new(), Vec::new());
        for parent in excerpt.parents() {
            if excerpt.get(parent, key)? == Some(event) {
                holding.push(parent);
            } else if excerpt.count_in(parent, event)? > 0 {
                citing.push(parent);
            }
        }
        Ok(if holding.is_empty() { citing } else { holding })
    }

    /// Whether `newer` took the place of `older`, or of one that did, and so on.
    fn had_replaced(&mut self, newer: Event, older: Event) -> Result<bool, NotCopied> {
        if newer <= older {
            return Ok(false);
        }
        if let Some(&known) = self.known.get(&[newer, older]) {
            return Ok(known);
        }
        let mut at = Some(newer);
        while let Some(event) = at.filter(|&event| event > older) {
            at = self.replay.excerpt.row(event)?.replaced;
        }
        self.known.insert([newer, older], at == Some(older));
        Ok(at == Some(older))
    }
}

/// Whether `lost` is a ban and `winner` is none, or `lost` is a kick and `winner` a join.
pub fn lifts_removal(lost: &AuthFields, winner: &AuthFields) -> bool {
    match lost.membership() {
        Some(Membership::Ban) => winner.membership() != Some(Membership::Ban),
        _ => severity(lost) > 0 && winner.membership() == Some(Membership::Join),
    }
}

/// A ban is more than a kick, and all else is nothing.
pub fn severity(event: &AuthFields) -> u8 {
    match event.membership() {
        Some(Membership::Ban) => 2,
        Some(Membership::Leave) if event.key() != Some(event.sender()) => 1,
        _ => 0,
    }
}
