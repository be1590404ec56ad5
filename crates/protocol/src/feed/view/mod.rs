//! A member's rules for [checked moves](roomstate_certificate::marks). It judges no event itself: it believes
//! each fact that `threshold` of its witnesses state alike.
//!
//! The member need not trust whoever has chosen the heads, the bases, the list and the answers. With fewer
//! than `threshold` liars among its witnesses:
//!
//! - its state is true, and its heads lead to every restriction that its earlier heads did;
//! - it shows no message that a ban in that state hides, and obeys no such redaction;
//! - once no gap is open and nothing is pending, its timeline is exact, or it has said `limited`.
//!
//! `model/` checks that in random rooms.

mod count;
mod ledger;
#[cfg(test)]
mod model;
mod poll;
mod trail;

use std::collections::BTreeSet;

use roomstate_certificate::marks::{Judgement, Level, PageKey, Span};
use roomstate_event::EventId;
use serde::{Deserialize, Serialize};

use self::count::Tally;
pub use self::count::{Count, Voters};
pub use self::ledger::{Decided, Entry, Ledger, MoveNumber, Selection};
pub use self::poll::{Agreement, Facts};
pub use self::trail::Stop;
use self::trail::Trail;

/// Beyond these numbers, the oldest are given up.
const MAX_GAPS: usize = 64;
const MAX_PENDING: usize = 8192;
/// A gap of more events than this is given up. The backlog of a long partition fits.
pub const LARGEST_GAP: usize = 40_000;

/// All that a member stores of a room's moves, beside its [`Ledger`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    trail: Trail,
    gaps: Vec<Gap>,
    pending: Vec<Pending>,
    /// Whether one of those is not in the timeline.
    lacks_pending: bool,
    limitations: u64,
    gaps_given_up: u64,
}

/// A move whose list may have lacked events. They are asked for in pages, from the newest down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The heads before the move.
    pub base: Vec<EventId>,
    /// The heads after it.
    pub to: Stop,
    /// The timestamp and the ID from which on all events are known.
    known_from: Option<(i64, EventId)>,
    /// How many events its pages have put into the timeline.
    fetched: usize,
}

/// Events on which the witnesses have yet to agree. They are asked about at the present heads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pending {
    /// The heads for which they may be new.
    pub base: Vec<EventId>,
    /// The events.
    pub events: BTreeSet<EventId>,
}

/// How the new heads lie to those before them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Moved {
    /// They may have left a branch behind.
    pub may_drop: bool,
    /// Every event that they add is known to be in.
    pub is_complete: bool,
    /// Those of the added events that may be restrictions.
    pub restrictions: Vec<EventId>,
}

/// Why a member does not take a move or a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Too few witnesses vouch for the list from any heads of this member's.
    #[error("too few witnesses vouch for that list of events")]
    Unvouched,
    /// It starts from earlier heads, and may lack a restriction that has come since.
    #[error("those heads may lack a ban or the like that this server has seen")]
    MayLackRestriction,
    /// It leaves a branch behind for heads that are not as fresh.
    #[error("those heads drop events, and are older than this server's")]
    Outdated,
    /// It is no move, or no page that this member has yet to get.
    #[error("that answers another question")]
    OtherQuestion,
}

/// The move that some marks are about.
struct Source<'a> {
    base: &'a [EventId],
    at: MoveNumber,
    is_page: bool,
}

impl Gap {
    /// Where the next page has to end.
    pub fn until(&self) -> Option<PageKey> {
        self.known_from.map(|(timestamp, id)| PageKey { timestamp, id })
    }
}

/// A view without heads.
impl Default for View {
    fn default() -> Self {
        Self::new(Vec::new())
    }
}

impl View {
    /// Begins at the `prev_events` of a verified join, in the order of their IDs.
    pub fn new(heads: Vec<EventId>) -> Self {
        let (gaps, pending, lacks_pending, limitations, gaps_given_up) = Default::default();
        Self { trail: Trail::new(heads), gaps, pending, lacks_pending, limitations, gaps_given_up }
    }

    /// Begins at heads whose timeline may lack events since the heads `base`.
    pub fn with_gap(heads: Vec<EventId>, base: Vec<EventId>) -> Self {
        let mut view = Self::new(heads);
        view.open_gap(base);
        view
    }

    /// The present heads.
    pub fn heads(&self) -> &[EventId] {
        &self.trail.present.heads
    }

    /// The heads that a move may start from, the present ones first, each with the events that its list must have.
    pub fn bases(&self) -> impl Iterator<Item = (&Stop, Vec<EventId>)> {
        self.trail.stops().map(|it| (it, self.trail.restrictions_after(it.number).collect()))
    }

    /// The open gaps, the oldest first.
    pub fn gaps(&self) -> &[Gap] {
        &self.gaps
    }

    /// The pending events.
    pub fn pending(&self) -> &[Pending] {
        &self.pending
    }

    /// Whether the timeline lacks events that the member is still asking for.
    pub fn lacks_events(&self) -> bool {
        !self.gaps.is_empty() || self.lacks_pending && !self.pending.is_empty()
    }

    /// Rises whenever the timeline may have come to lack an event for good. Readers are then told `limited`.
    pub fn limitations(&self) -> u64 {
        self.limitations
    }

    /// Rises with each gap that is left open for good. It may hold redactions of anything before it.
    pub fn gaps_given_up(&self) -> u64 {
        self.gaps_given_up
    }

    /// Whether a move to other heads would start from earlier ones than the present.
    pub fn would_rewind(&self, count: &Count) -> bool {
        self.start_of(count).is_ok_and(|(start, _)| start.number < self.trail.present.number)
    }

    /// Moves to a question's heads. `is_as_fresh` says whether the witnesses find those as fresh as the present ones.
    pub fn take_move(
        &mut self,
        ledger: &mut impl Ledger,
        count: &Count,
        is_as_fresh: bool,
    ) -> Result<Moved, Refusal> {
        if count.question.span != Span::ALL {
            return Err(Refusal::OtherQuestion);
        }
        if count.question.heads == self.heads() {
            self.stay(ledger, count);
            return Ok(Moved { may_drop: false, is_complete: true, restrictions: Vec::new() });
        }
        let (start, base) = self.start_of(count)?;
        let (tallies, said) = (Vec::from_iter(count.tallies(base)), count.level(base));
        let is_rewind = start.number < self.trail.present.number;
        if is_rewind && !self.keeps_restrictions_after(start.number, &tallies) {
            return Err(Refusal::MayLackRestriction);
        }
        let is_dropped = |it: &Tally| it.is_in == Some(false) && it.is_new == Some(false);
        if !is_as_fresh && (is_rewind || tallies.iter().any(is_dropped)) {
            return Err(Refusal::Outdated);
        }
        let may_be_dropped = |it: &Tally| {
            is_dropped(it) || it.is_in != Some(true) && ledger.entry(&it.id).is_merged()
        };
        let may_drop = is_rewind || said.is_far || tallies.iter().any(may_be_dropped);
        let is_complete = said.level == Level::Whole
            && !(said.is_far || said.is_crossed)
            && tallies.iter().all(|it| it.is_in.is_some() || !it.may_be_in);

        self.trail.advance(start.number, count.question.heads.clone());
        let source = Source { base: &start.heads, at: self.trail.present.number, is_page: false };
        if said.is_far {
            self.begin_timeline(ledger);
        } else if is_rewind {
            let later = ledger.select(Selection::MarkedAfter(start.number));
            self.withhold(ledger, later.into_iter().chain(self.all_pending()), source.base);
        }
        let mut brings_restriction = false;
        for tally in &tallies {
            brings_restriction |= self.take_mark(ledger, tally, &source);
        }
        // These witnesses may never have had a loose event, and so cannot list it as overtaken.
        if brings_restriction || said.level < Level::Whole || said.is_crossed {
            self.withhold_loose(ledger, source.base);
        }
        match said.level {
            Level::Safe if !said.is_far => self.open_gap(start.heads.clone()),
            Level::Whole if said.is_crossed => self.note_unlisted(source.at),
            _ => {}
        }
        let restrictions = self.trail.restrictions_after(source.at - 1).collect();
        self.keep_limits(ledger);
        Ok(Moved { may_drop, is_complete, restrictions })
    }

    /// Moves without a list to heads that lead to the present ones. A removed member gets its last events so.
    pub fn move_by_gap(&mut self, ledger: &mut impl Ledger, heads: Vec<EventId>) {
        let Stop { number, heads: base } = self.trail.present.clone();
        if heads != base {
            self.trail.advance(number, heads);
            self.withhold_loose(ledger, &base);
            self.open_gap(base);
            self.keep_limits(ledger);
        }
    }

    /// Takes the next page of a gap.
    pub fn take_page(&mut self, ledger: &mut impl Ledger, count: &Count) -> Result<(), Refusal> {
        let (heads, Span { from, until }) = (&count.question.heads, count.question.span);
        let is_next = |gap: &Gap| {
            gap.to.heads == *heads && gap.until() == until && count.base_of(&gap.base).is_some()
        };
        let goes_on = from.zip(until).is_none_or(|(from, until)| from < until);
        let index =
            self.gaps.iter().position(is_next).filter(|_| goes_on).ok_or(Refusal::OtherQuestion)?;
        let gap = self.gaps[index].clone();
        let base = count.base_of(&gap.base).ok_or(Refusal::OtherQuestion)?;
        let said = count.level(base);
        if said.level < Level::Whole {
            return Err(Refusal::Unvouched);
        }
        let source = Source { base: &gap.base, at: gap.to.number, is_page: true };
        for tally in count.tallies(base) {
            let was_stored = ledger.entry(&tally.id).is_stored;
            self.take_mark(ledger, &tally, &source);
            self.gaps[index].fetched +=
                usize::from(!was_stored && ledger.entry(&tally.id).is_stored);
        }
        if said.is_crossed || said.is_far {
            self.note_unlisted(source.at);
        }
        match from {
            Some(_) if self.gaps[index].fetched > LARGEST_GAP => self.give_up_gap(gap.to.number),
            Some(PageKey { timestamp, id }) => self.gaps[index].known_from = Some((timestamp, id)),
            None => drop(self.gaps.remove(index)),
        }
        self.keep_limits(ledger);
        Ok(())
    }

    /// Takes the marks of pending events.
    pub fn settle(&mut self, ledger: &mut impl Ledger, count: &Count) -> Result<(), Refusal> {
        if count.question.heads != self.heads() {
            return Err(Refusal::OtherQuestion);
        }
        for Pending { base, events } in self.pending.clone() {
            let source = Source { base: &base, at: self.trail.present.number, is_page: false };
            let tallies = count.base_of(&base).into_iter().flat_map(|it| count.tallies(it));
            tallies
                .filter(|it| events.contains(&it.id))
                .for_each(|it| _ = self.take_mark(ledger, &it, &source));
        }
        self.keep_limits(ledger);
        Ok(())
    }

    /// Has the witnesses asked about some stored events. Those that are withheld stay so until then.
    pub fn ask_again(&mut self, events: impl IntoIterator<Item = EventId>) {
        let heads = self.heads().to_vec();
        events.into_iter().for_each(|id| self.add_pending(id, &heads));
    }

    /// Lets the member go back to any earlier heads. Its operator has given up the witnesses that held its restrictions.
    pub fn forget_restrictions(&mut self) {
        let all = Vec::from_iter(self.trail.restrictions_after(0));
        all.iter().for_each(|id| self.trail.drop_restriction(id));
        if !std::mem::take(&mut self.gaps).is_empty() {
            (self.limitations, self.gaps_given_up) = (self.limitations + 1, self.gaps_given_up + 1);
        }
    }

    /// Ends the gap of one move, on which the witnesses have long differed. Their silence is no reason.
    pub fn give_up_gap(&mut self, number: MoveNumber) {
        self.gaps.retain(|it| it.to.number != number);
        self.gaps_given_up += 1;
        self.note_unlisted(number);
    }

    /// The same for the pending events of one base. Those that are withheld stay so.
    pub fn give_up_pending(&mut self, base: &[EventId]) {
        self.pending.retain(|it| it.base != base);
        self.limitations += 1;
    }

    /// Takes the marks of a question about the present heads. It can bring only loose events, and so needs no level.
    fn stay(&mut self, ledger: &mut impl Ledger, count: &Count) {
        let Stop { number, heads } = self.trail.present.clone();
        let source = Source { base: &heads, at: number, is_page: false };
        let tallies = count.base_of(&heads).into_iter().flat_map(|it| count.tallies(it));
        tallies.for_each(|it| _ = self.take_mark(ledger, &it, &source));
        self.keep_limits(ledger);
    }

    fn open_gap(&mut self, base: Vec<EventId>) {
        self.gaps.push(Gap { base, to: self.trail.present.clone(), known_from: None, fetched: 0 });
    }

    /// The newest of our stops from which the move is safe, and its place among the bases.
    fn start_of(&self, count: &Count) -> Result<(Stop, usize), Refusal> {
        let safe_base = |stop: &Stop| {
            count.base_of(&stop.heads).filter(|&it| count.level(it).level >= Level::Safe)
        };
        self.trail
            .stops()
            .find_map(|it| Some((it.clone(), safe_base(it)?)))
            .ok_or(Refusal::Unvouched)
    }

    /// An open gap may hide a restriction that no list has shown yet.
    fn keeps_restrictions_after(&self, number: MoveNumber, tallies: &[Tally]) -> bool {
        let is_in = |id| tallies.iter().any(|it| it.id == id && it.is_in == Some(true));
        self.gaps.iter().all(|it| it.to.number <= number)
            && self.trail.restrictions_after(number).all(is_in)
    }

    /// Returns whether the event may be a restriction that the member did not have in force.
    fn take_mark(&mut self, ledger: &mut impl Ledger, tally: &Tally, source: &Source) -> bool {
        let (id, old) = (tally.id, ledger.entry(&tally.id));
        let judgement = tally.judgement.filter(|it| *it != Judgement::Wait);
        let mark = judgement.zip(tally.is_in).map(|(judgement, is_in)| Decided {
            judgement,
            is_in,
            at: source.at,
        });
        // A list may name events that nobody holds.
        if mark.is_none()
            && !tally.may_be_in
            && old.mark.is_none()
            && !self.is_pending(&id)
            && self.gaps.is_empty()
        {
            return false;
        }
        let (is_restriction, is_present) =
            (ledger.is_restriction(&id), source.at == self.trail.present.number);
        let may_restrict = is_restriction != Some(false) && judgement != Some(Judgement::Rejected);

        // Any other loose event comes once it is merged, and so comes only once.
        let comes_loose = judgement == Some(Judgement::Shown) && ledger.may_come_loose(&id);
        // But earlier heads may lead to a pending one, and after a rewind to those it would pass for old.
        let is_kept_loose =
            !source.is_page && (comes_loose || old.is_stored || self.is_pending(&id));

        let mut entry = old;
        if old.mark.is_none_or(|it| it.at <= source.at) {
            entry.mark = mark.or(old.mark);
            entry.is_withheld = match mark {
                Some(it) if !it.is_in && is_kept_loose && !comes_loose && !old.is_shown() => true,
                Some(_) => old.is_withheld && !is_present,
                None => old.is_withheld || !old.is_stored,
            };
        }
        let is_wanted = |mark: Decided| mark.is_in || is_kept_loose && is_restriction != Some(true);
        let is_due = mark.is_some_and(is_wanted) && tally.is_new == Some(true);
        entry.is_stored |= is_due && is_restriction.is_some();
        ledger.set_entry(&id, entry);

        if may_restrict
            && tally.is_new != Some(false)
            && tally.may_be_in
            && mark.is_none_or(|it| it.is_in)
        {
            self.trail.note_restriction(id, source.at);
        } else if is_present && mark.is_some_and(|it| !it.is_in) {
            self.trail.drop_restriction(&id);
        }
        if mark.is_none() || !entry.is_stored && (is_due || tally.is_new.is_none()) {
            self.add_pending(id, source.base);
        } else if is_present {
            for pending in
                self.pending.iter_mut().filter(|it| entry.is_stored || it.base == source.base)
            {
                pending.events.remove(&id);
            }
        }
        self.limitations += u64::from(tally.is_old_by_guess && tally.may_be_in && !entry.is_stored);
        let was_in_force = old.is_stored && old.mark.is_some_and(|it| it.is_in);
        may_restrict && !was_in_force && (entry.is_stored || self.is_pending(&id))
    }

    /// Withholds each loose or pending event that the present move has not decided.
    fn withhold_loose(&mut self, ledger: &mut impl Ledger, base: &[EventId]) {
        let (mut doubted, present) = (ledger.select(Selection::Loose), self.trail.present.number);
        doubted.extend(self.all_pending());
        doubted.retain(|id| ledger.entry(id).mark.is_some_and(|it| it.at < present));
        self.withhold(ledger, doubted, base);
    }

    fn withhold(
        &mut self,
        ledger: &mut impl Ledger,
        events: impl IntoIterator<Item = EventId>,
        base: &[EventId],
    ) {
        for id in events {
            let entry = ledger.entry(&id);
            ledger.set_entry(&id, Entry { is_withheld: true, ..entry });
            self.add_pending(id, base);
        }
    }

    /// The witnesses have not sought the overtaken events among all that is stored.
    fn begin_timeline(&mut self, ledger: &mut impl Ledger) {
        ledger.clear();
        (self.gaps, self.pending) = Default::default();
        self.note_unlisted(self.trail.present.number);
    }

    /// A move has added events that no list will name. Any of them may be a restriction.
    fn note_unlisted(&mut self, number: MoveNumber) {
        self.trail.forbid_going_before(number);
        self.limitations += 1;
    }

    fn keep_limits(&mut self, ledger: &mut impl Ledger) {
        self.pending.retain(|it| !it.events.is_empty());
        while self.gaps.len() > MAX_GAPS {
            self.give_up_gap(self.gaps[0].to.number);
        }
        while self.pending.iter().map(|it| it.events.len()).sum::<usize>() > MAX_PENDING {
            self.give_up_pending(&self.pending[0].base.clone());
        }
        // The mark of an event that we lack serves only to overrule a page's older one.
        if self.gaps.is_empty() {
            let (pending, others): (Vec<_>, Vec<_>) =
                ledger.select(Selection::Unstored).into_iter().partition(|id| self.is_pending(id));
            others.iter().for_each(|id| ledger.set_entry(id, Entry::default()));
            self.lacks_pending = !pending.is_empty();
        }
    }

    fn add_pending(&mut self, id: EventId, base: &[EventId]) {
        match self.pending.iter_mut().find(|it| it.base == base) {
            Some(pending) => _ = pending.events.insert(id),
            None => self.pending.push(Pending { base: base.into(), events: [id].into() }),
        }
    }

    fn is_pending(&self, id: &EventId) -> bool {
        self.pending.iter().any(|it| it.events.contains(id))
    }

    fn all_pending(&self) -> Vec<EventId> {
        self.pending.iter().flat_map(|it| &it.events).copied().collect()
    }
}
