//! A lead: when to propose a move, from which bases, and which witnesses to ask about it.
//!
//! It works in rounds, each of which is one question. So a witness gets one question a round from this lead,
//! however many members name it. New events start a round at once, within a budget. Nothing that is safe rests on
//! a lead: it only chooses the question.

mod doubts;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use roomstate_certificate::marks::{MAX_BASES, Question, SignedAnswer};
use roomstate_event::{EventId, ServerName};

use self::doubts::Doubts;
use super::roster::Roster;
use super::updates::{Base, Emitted, MAX_ASKED, Round, RoundId, Wishes};
use crate::{Random, Time, Timers};

/// So many leads can each have a round for every `feed_busy_round`. More share that many rounds.
const LEADS_AT_FULL_PACE: u32 = 16;
/// How many rounds are remembered, for their late answers.
const OPEN_ROUNDS: usize = 64;

/// Names a feeder, or a relay that speaks for several. The driver chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WisherId(pub u64);

/// What has happened.
#[derive(Clone, Debug)]
pub enum Input {
    /// A wisher has come, or has changed its wishes.
    Wished(WisherId, Wishes),
    /// It has gone.
    Left(WisherId),
    /// The room has new events.
    NewEvents,
    /// It has new joins and nothing else. Those use half of the budget at most, so a message finds some left.
    NewJoins,
    /// The answer to [`Action::List`], or `None` if the room cannot give one now.
    Listed(Option<Listing>),
    /// The answer to [`Action::Ask`], with its signature checked, or `None` if the question has failed.
    Answer(RoundId, ServerName, Option<Arc<SignedAnswer>>),
    /// The time that `poll_timeout` named has come.
    Timeout,
}

/// What the driver must do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Choose the heads that a new event would get, and list the move to them.
    List(Brief),
    /// Put a question to a witness.
    Ask(RoundId, ServerName, Arc<Question>),
    /// Send this to every wisher.
    Emit(Emitted),
}

/// What a question is to have, beside the move from its bases.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Brief {
    /// The bases, the previous heads first. Those that the room lacks are left out.
    pub bases: Vec<Base>,
    /// Events to list again, since witnesses have differed on them or have missed them.
    pub again: Vec<EventId>,
    /// The loose events that earlier rounds have listed. They are listed again only with a restriction.
    pub listed_loose: BTreeSet<EventId>,
    /// Those among them that are listed again all the same, unless they are memberships: some member has missed a round.
    pub missed_loose: BTreeSet<EventId>,
}

/// A question that the room has made.
#[derive(Clone, Debug)]
pub struct Listing {
    /// The question.
    pub question: Arc<Question>,
    /// The loose events that it or an earlier one has listed.
    pub listed_loose: BTreeSet<EventId>,
    /// Whether it has all that the lead takes its moves to need.
    pub is_whole: bool,
    /// Whether the heads leave events out only to spare the witnesses, so that the next round is due.
    pub lags: bool,
}

/// The lead of one room at one resident.
pub struct Lead {
    timers: Timers,
    random: Random,
    /// How many leads may be asking the same witnesses.
    leads: u32,
    has_followers: bool,
    wishers: BTreeMap<WisherId, Wishes>,
    /// The wisher whose bases go first in the next round, or the one after it.
    turn: WisherId,
    /// When each wished base last started a round, as long as it may not start another.
    tried: BTreeMap<Vec<EventId>, Time>,
    roster: Roster,
    doubts: Doubts,
    /// The newest is last.
    rounds: VecDeque<OpenRound>,
    /// Whether the round that is being listed is for all witnesses.
    listing: Option<bool>,
    listed_loose: BTreeSet<EventId>,
    /// Those that the last round for all witnesses found listed.
    loose_for_all: BTreeSet<EventId>,
    round_began: Option<Time>,
    /// When the rounds so far will have been paid for, at one for each `feed_busy_round`.
    paid_off_at: Time,
    /// From when a round is for all witnesses again.
    for_all_at: Time,
    has_news: bool,
    has_joins: bool,
    /// Whether the last round had news. Members then expect the next one promptly.
    had_news: bool,
    actions: VecDeque<Action>,
}

struct OpenRound {
    id: RoundId,
    round: Round,
    is_whole: bool,
    asked_at: BTreeMap<ServerName, Time>,
    first_answer: Option<Arc<SignedAnswer>>,
}

impl Lead {
    /// A lead that nobody follows yet.
    pub fn new(timers: Timers, random: Random) -> Self {
        Self {
            roster: Roster::new(timers.clone()),
            doubts: Doubts::new(timers.clone()),
            timers,
            random,
            leads: 1,
            has_followers: false,
            wishers: BTreeMap::new(),
            turn: WisherId(0),
            tried: BTreeMap::new(),
            rounds: VecDeque::new(),
            listing: None,
            listed_loose: BTreeSet::new(),
            loose_for_all: BTreeSet::new(),
            round_began: None,
            paid_off_at: Time::ZERO,
            for_all_at: Time::ZERO,
            has_news: false,
            has_joins: false,
            had_news: false,
            actions: VecDeque::new(),
        }
    }

    /// Tells the lead what has happened.
    pub fn handle(&mut self, now: Time, input: Input) {
        match input {
            Input::Wished(id, wishes) => self.take_wishes(now, id, wishes),
            Input::Left(id) => drop(self.wishers.remove(&id)),
            Input::NewEvents => self.has_news = true,
            Input::NewJoins => self.has_joins = true,
            Input::Listed(listing) => {
                self.round_began = Some(now);
                self.paid_off_at = self.paid_off_at.max(now) + self.cost_of_round();
                if let (Some(is_for_all), Some(listing)) = (self.listing.take(), listing) {
                    self.begin_round(now, listing, is_for_all);
                }
            }
            Input::Answer(round, witness, answer) => self.hear(now, round, &witness, answer),
            Input::Timeout => {}
        }
        if self.poll_timeout().is_some_and(|at| at <= now) {
            self.had_news = self.has_news || self.has_joins;
            (self.has_news, self.has_joins) = (false, false);
            let brief = self.brief(now);
            self.actions.push_back(Action::List(brief));
        }
    }

    /// Says how many leads the room may have. A popular witness gets a question for each round of each.
    pub fn note_leads(&mut self, count: usize) {
        self.leads = u16::try_from(count).unwrap_or(u16::MAX).into();
    }

    /// Says how many other servers follow. They need its rounds before they can trust it with a wish.
    pub fn note_followers(&mut self, count: u32) {
        self.has_followers = count > 0;
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// When to call [`handle`](Self::handle) with [`Input::Timeout`]. Never, while nobody wants a witness, or
    /// before anybody follows or has wished for a base.
    pub fn poll_timeout(&self) -> Option<Time> {
        let has_wish = self.wishers.values().any(|it| !it.bases.is_empty());
        let is_wanted = self.wishers.values().any(|it| !it.witnesses.is_empty());
        if self.listing.is_some()
            || !is_wanted
            || self.rounds.is_empty() && !has_wish && !self.has_followers
        {
            return None;
        }
        let timers = &self.timers.feed;
        let affordable_at =
            self.paid_off_at - timers.feed_round.saturating_sub(timers.feed_busy_round);
        Some(match self.round_began {
            None => Time::ZERO,
            Some(_) if self.has_news => affordable_at,
            Some(began) if self.has_joins => affordable_at.max(began + 2 * timers.feed_busy_round),
            Some(began) if self.had_news && began < self.for_all_at => self.for_all_at,
            Some(began) if self.had_news || has_wish || self.doubts.are_open() => {
                began + timers.feed_round
            }
            Some(began) => began + timers.feed_idle_round,
        })
    }

    fn cost_of_round(&self) -> Duration {
        let timers = &self.timers.feed;
        let share = timers.feed_busy_round * self.leads / LEADS_AT_FULL_PACE;
        share.min(timers.feed_round).max(timers.feed_busy_round)
    }

    /// A base that no round can move must not keep starting rounds.
    fn take_wishes(&mut self, now: Time, id: WisherId, mut wishes: Wishes) {
        wishes.bases.truncate(MAX_BASES - 1);
        self.has_news |= wishes.bases.iter().any(|it| {
            self.tried.get(&it.heads).is_none_or(|at| now.since(*at) >= self.timers.feed.feed_kept)
        });
        self.wishers.insert(id, wishes);
    }

    fn brief(&mut self, now: Time) -> Brief {
        let is_for_all = self.for_all_at <= now;
        self.listing = Some(is_for_all);
        let base_of =
            |it: &OpenRound| Base { heads: it.round.question.heads.clone(), events: Vec::new() };
        let mut bases = Vec::from_iter(self.rounds.back().map(base_of));
        // Members that need a slow or a rare witness go from one round for all to the next.
        let has_stragglers = is_for_all && self.has_stragglers(now);
        let last_for_all = self.rounds.iter().rfind(|it| it.round.is_for_all);
        bases.extend(last_for_all.filter(|_| has_stragglers).map(base_of));
        bases.dedup();
        let has_wish = self.add_wished_bases(now, &mut bases);
        let missed_loose = match has_wish {
            true => self.listed_loose.clone(),
            false if has_stragglers => &self.listed_loose - &self.loose_for_all,
            false => BTreeSet::new(),
        };
        let listed_loose = self.listed_loose.clone();
        Brief { bases, again: self.doubts.next_list(now), listed_loose, missed_loose }
    }

    fn has_stragglers(&self, now: Time) -> bool {
        let Some(OpenRound { round, .. }) = self.rounds.back() else { return false };
        let mut wanted = self.wishers.values().flat_map(|it| it.witnesses.keys());
        wanted.any(|it| !round.witnesses.contains(it) || self.roster.is_slow(now, it))
    }

    /// Takes one base from each wisher in turn, and so on. Returns whether it has taken any.
    fn add_wished_bases(&mut self, now: Time, bases: &mut Vec<Base>) -> bool {
        self.tried.retain(|_, at| now.since(*at) < self.timers.feed.feed_kept);
        let in_turn =
            Vec::from_iter(self.wishers.range(self.turn..).chain(self.wishers.range(..self.turn)));
        let by_rank = (0..MAX_BASES).flat_map(|rank| {
            in_turn.iter().filter_map(move |(id, it)| Some((**id, it.bases.get(rank)?)))
        });
        let mut has_taken = false;
        for (wisher, wished) in by_rank {
            if let Some(base) = bases.iter_mut().find(|it| it.heads == wished.heads) {
                base.events.extend(&wished.events);
            } else if bases.len() < MAX_BASES {
                bases.push(wished.clone());
            } else {
                self.turn = wisher;
                break;
            }
            self.tried.insert(wished.heads.clone(), now);
            has_taken = true;
        }
        has_taken
    }

    fn begin_round(&mut self, now: Time, listing: Listing, is_for_all: bool) {
        let Listing { question, listed_loose, is_whole, lags } = listing;
        self.has_news |= lags;
        self.roster.expire(now, &mut self.random);
        self.listed_loose = listed_loose;
        if is_for_all {
            self.for_all_at = now + self.timers.feed.feed_round;
            self.loose_for_all.clone_from(&self.listed_loose);
        }
        let id = RoundId(self.rounds.back().map_or(0, |it| it.id.0 + 1));
        let round = Round { question, witnesses: self.choose_witnesses(), is_for_all };
        if self.rounds.len() == OPEN_ROUNDS {
            self.rounds.pop_front();
        }
        self.actions.push_back(Action::Emit(Emitted::Round(id, round.clone())));
        let witnesses = round.witnesses.clone();
        let asked_at = BTreeMap::new();
        self.rounds.push_back(OpenRound { id, round, is_whole, asked_at, first_answer: None });
        // Overloaded witnesses all fail. They rest together, since a member needs their answers to one question.
        let are_failed_due = is_for_all
            && witnesses
                .iter()
                .any(|it| self.roster.has_failed(it) && self.roster.may_ask(now, it));
        for name in &witnesses {
            let is_due = match are_failed_due {
                true => self.roster.may_ask_early(name),
                false => {
                    self.roster.may_ask(now, name)
                        && (is_for_all || !self.roster.is_slow(now, name))
                }
            };
            if is_due {
                self.ask(now, self.rounds.len() - 1, name);
            }
        }
    }

    /// The most wanted witnesses that can sign, and as many of those before them that cannot.
    fn choose_witnesses(&mut self) -> Vec<ServerName> {
        let mut wanted = BTreeMap::<&ServerName, u64>::new();
        for (name, count) in self.wishers.values().flat_map(|it| &it.witnesses) {
            *wanted.entry(name).or_default() += u64::from(*count);
        }
        self.roster.retain(|name| wanted.contains_key(name));
        let mut ranked = Vec::from_iter(wanted);
        ranked.sort_by_key(|(_, count)| Reverse(*count));
        let (mut chosen, mut counts) = (Vec::new(), [0; 2]);
        for (name, _) in ranked {
            if counts[0] == MAX_ASKED {
                break;
            }
            let count = &mut counts[usize::from(self.roster.has_failed(name))];
            *count += 1;
            chosen.extend((*count <= MAX_ASKED).then(|| name.clone()));
        }
        chosen
    }

    fn ask(&mut self, now: Time, index: usize, name: &ServerName) {
        let OpenRound { id, round, asked_at, .. } = &mut self.rounds[index];
        if round.witnesses.contains(name) && !asked_at.contains_key(name) {
            asked_at.insert(name.clone(), now);
            self.roster.note_question(now, name);
            self.actions.push_back(Action::Ask(*id, name.clone(), round.question.clone()));
        }
    }

    fn hear(
        &mut self,
        now: Time,
        id: RoundId,
        name: &ServerName,
        answer: Option<Arc<SignedAnswer>>,
    ) {
        let Some(round) = self.rounds.iter_mut().find(|it| it.id == id) else {
            return;
        };
        let Some(&asked_at) = round.asked_at.get(name) else { return };
        let is_back =
            self.roster.note_outcome(now, (name, asked_at), answer.is_some(), &mut self.random);
        let Some(answer) = answer else { return };
        let first = round.first_answer.get_or_insert_with(|| answer.clone());
        let question = (&*round.round.question, round.is_whole);
        self.has_joins |= self.doubts.note(now, question, &answer, first);
        self.actions.push_back(Action::Emit(Emitted::Answer(id, answer)));
        if is_back && let Some(for_all) = self.rounds.iter().rposition(|it| it.round.is_for_all) {
            self.ask(now, for_all, name);
        }
    }
}
