//! Shared rounds: one *lead* asks the witnesses for all feeders, and those relay the rounds to each other.
//!
//! A [`Tree`] stands between one resident's feeder and its own lead. It sends the feeder's wishes to that lead in
//! a small room, and in a wide one up to another server's. Rounds come back the same way.
//!
//! Nothing here can make a member wrong, since a lead only chooses which question the witnesses are asked.

mod branch;
mod leads;
#[cfg(test)]
mod model;
mod places;
#[cfg(test)]
mod tests;
mod trunk;
pub mod wire;

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use roomstate_certificate::marks::Question;
use roomstate_event::{EventId, ServerName};

use self::branch::{Branch, End};
use self::leads::{Followed, Health, Leads};
use self::places::ranking;
use self::trunk::Trunk;
use self::wire::{Batch, Reply, Report, Request, Rival};
use super::updates::{Base, Check, Emitted, RoundId, Wishes};
use crate::timers::rounds::RoundTimers;
use crate::{Random, Time};

/// How many rounds stay open for their answers.
const OPEN_ROUNDS: usize = 64;

/// Names one stream, from a parent or to a child.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(u64);

/// A server that asks for rounds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Child {
    /// Its name.
    pub name: ServerName,
    /// Where it connects from. Server names are free, so places, votes and turns are shared out by address.
    pub address: IpAddr,
}

/// The operator's numbers.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// In a room with fewer residents, each feeder is its own lead.
    pub shared_from: usize,
    /// How many children get one lead's rounds from this server.
    pub children: usize,
}

/// What has happened.
#[derive(Clone, Debug)]
pub enum Input {
    /// The room has this many residents as far as we know, with this one.
    Residents(usize),
    /// The room has new events, so a round is due.
    NewEvents,
    /// Our feeder has new wishes. It names no witness when it has no member.
    Wished(Wishes),
    /// Our feeder has checked a round.
    Checked(RoundId, Check),
    /// The answer to [`Action::Examine`], if the room has resolved the heads: whether the round neither leads to
    /// nor lists an event that the room has long held.
    Examined {
        /// The round's lead.
        lead: ServerName,
        /// Whether it omits an event.
        omits: bool,
    },
    /// Our own lead has news.
    Led(Emitted),
    /// A child reports on its stream of a lead's rounds.
    Reported {
        /// The child.
        child: ServerName,
        /// The lead.
        lead: ServerName,
        /// The report.
        report: Report,
    },
    /// A parent has replied to [`Action::Follow`].
    Replied(StreamId, Reply),
    /// A parent has sent a batch, which its lead has signed.
    Batch(StreamId, Arc<Batch>),
    /// A stream has failed or ended, or its child may not read the room any more.
    Ended(StreamId),
    /// The answer to [`Action::Look`].
    Looked(ServerName, Option<Rival>),
    /// The time that `poll_timeout` named has come.
    Timeout,
}

/// What the driver must do.
#[derive(Clone, Debug)]
pub enum Action {
    /// Replace the wishes of our own lead. It rests when they name no witness. If it has
    /// [followers](Tree::followers), start it although they name no base.
    Lead(Wishes),
    /// Give our feeder a lead's news. Check the signature of an answer first, unless the lead is this server.
    Feed(ServerName, Emitted),
    /// Hold a lead's round against the room.
    Examine(ServerName, Arc<Question>),
    /// Open a stream from this server. If no reply comes within the time, the stream has ended.
    Follow(StreamId, ServerName, Request, Duration),
    /// Send a parent this request.
    Report(ServerName, Request),
    /// Send this server [`Request::Look`].
    Look(ServerName),
    /// Reply to a child. Its stream ends with that, unless it is granted.
    Reply(StreamId, Reply),
    /// Send these children a batch, if they may still read the room.
    Send(Vec<StreamId>, Arc<Batch>),
    /// End a stream.
    Close(StreamId),
    /// Note that we have left a lead.
    Left(ServerName, Fault),
}

/// Why a feeder leaves a lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It cannot be reached, or its batches have stopped.
    Silent,
    /// Its rounds cannot be resolved here, or move no member.
    Unusable,
    /// Its rounds leave out an event.
    Omits,
    /// Its rounds leave out a base that was wished for.
    IgnoresWish,
    /// It has listed an event with a false state hash.
    FalseHash,
    /// Another lead has more followers.
    Smaller,
}

/// One resident's part in one room's rounds.
pub struct Tree {
    own: ServerName,
    limits: Limits,
    timers: RoundTimers,
    residents: usize,
    is_wide: bool,
    wishes: Wishes,
    /// The witnesses in those, the most wanted first.
    candidates: Vec<ServerName>,
    /// Since when each of their bases has been in no round.
    wished_at: BTreeMap<Vec<EventId>, Time>,
    /// The lead whose rounds our members get.
    active: Option<ServerName>,
    /// Since when they have waited for that lead to serve one of them.
    due_at: Option<Time>,
    leads: Leads,
    trunk: Trunk,
    /// The newest is last.
    rounds: VecDeque<Given>,
    /// The heads of the last round that has served a member. A new lead is asked to start there.
    served: Option<Base>,
    next_round: u64,
    review_at: Time,
    out: Outbox,
}

/// A round that our feeder has been given.
struct Given {
    id: RoundId,
    lead: ServerName,
    /// The lead's own number for it.
    theirs: RoundId,
    question: Arc<Question>,
}

/// What all parts need in order to act.
struct Outbox {
    now: Time,
    random: Random,
    next_stream: u64,
    actions: VecDeque<Action>,
}

impl Outbox {
    fn push(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    fn new_stream(&mut self) -> StreamId {
        self.next_stream += 1;
        StreamId(self.next_stream)
    }
}

impl Tree {
    /// `first_batch` must be beyond the batches that this server has sent before. The time in milliseconds is.
    pub fn new(
        own: ServerName,
        limits: Limits,
        timers: RoundTimers,
        random: Random,
        first_batch: u64,
    ) -> Self {
        Self {
            limits,
            residents: 1,
            is_wide: limits.shared_from <= 1,
            wishes: Wishes::default(),
            candidates: Vec::new(),
            wished_at: BTreeMap::new(),
            active: None,
            due_at: None,
            leads: Leads::new(own.clone(), timers.clone()),
            trunk: Trunk::new(first_batch),
            rounds: VecDeque::new(),
            served: None,
            next_round: 0,
            review_at: Time::ZERO,
            out: Outbox { now: Time::ZERO, random, next_stream: 0, actions: VecDeque::new() },
            own,
            timers,
        }
    }

    /// Tells the tree what has happened.
    pub fn handle(&mut self, now: Time, input: Input) {
        self.out.now = now;
        match input {
            Input::Residents(count) => {
                // A room at the limit must not change back and forth.
                let slack = if self.is_wide { self.limits.shared_from / 4 } else { 0 };
                (self.residents, self.is_wide) = (count, count >= self.limits.shared_from - slack);
            }
            Input::NewEvents => _ = self.due_at.get_or_insert(now),
            Input::Wished(wishes) => self.take_wishes(wishes),
            Input::Checked(id, check) => self.take_check(id, check),
            Input::Examined { lead, omits } => {
                // The first round may be an old one, which its parent had kept.
                match self.leads.get(&lead) {
                    Some(lead) if omits && lead.usable.is_some() => {
                        lead.complaint = Some((Fault::Omits, now))
                    }
                    Some(lead) => lead.usable = Some((lead.usable.map_or(now, |it| it.0), now)),
                    None => {}
                }
            }
            Input::Led(news) => {
                self.feed(&self.own.clone(), &news);
                self.trunk.emit(news);
            }
            Input::Reported { child, lead, report } => match self.leads.get(&lead) {
                _ if lead == self.own => self.trunk.places.take_report(now, &child, report),
                Some(Followed { branch: Some(it), .. }) => {
                    it.places.take_report(now, &child, report)
                }
                _ => {}
            },
            Input::Replied(stream, reply) => self.take_reply(stream, Some(reply)),
            Input::Batch(stream, batch) if !self.take_batch(stream, &batch) => return,
            Input::Batch(..) | Input::Timeout => {}
            Input::Ended(stream) => {
                self.trunk.places.remove(stream);
                self.leads.branches().for_each(|it| it.places.remove(stream));
                self.take_reply(stream, None);
            }
            Input::Looked(teller, rival) => self.trunk.note_rival(&teller, rival),
        }
        self.act();
    }

    /// Takes a [`Request::Follow`]. An [`Action::Reply`] for the stream follows.
    pub fn admit(
        &mut self,
        now: Time,
        child: Child,
        (lead, avoided): (&ServerName, &[ServerName]),
        report: Report,
    ) -> StreamId {
        self.out.now = now;
        let (stream, most) = (self.out.new_stream(), self.limits.children);
        let other = self.leads.first(now, Health::Good).map(|it| &it.name);
        if *lead != self.own {
            let lead =
                self.leads.get(lead).filter(|it| it.health(now, &self.timers) >= Health::Running);
            match lead.and_then(|it| it.branch.as_mut()).and_then(|it| Some((it.depth()?, it))) {
                Some((depth, branch)) => {
                    branch.places.admit((stream, child, report), (depth, most), &mut self.out)
                }
                None => self.out.push(Action::Reply(stream, Reply::Referred(Vec::new()))),
            }
        } else if let Some(other) = other.filter(|it| **it != self.own && !avoided.contains(it)) {
            self.out.push(Action::Reply(stream, Reply::Elsewhere(other.clone())));
        } else {
            self.trunk.places.admit((stream, child, report), (0, most), &mut self.out);
        }
        self.act();
        stream
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.out.actions.pop_front()
    }

    /// When to call [`handle`](Self::handle) with [`Input::Timeout`]. Never, in a small room without children.
    pub fn poll_timeout(&self) -> Option<Time> {
        let review_at = (self.is_wide && self.has_members()).then_some(self.review_at);
        review_at.into_iter().chain(self.trunk.poll_timeout(&self.timers)).min()
    }

    /// Whether there is neither a member nor a child, and so no stream.
    pub fn is_idle(&self) -> bool {
        !self.has_members() && self.trunk.places.is_empty()
    }

    /// How many other feeders follow our own lead.
    pub fn followers(&self) -> u32 {
        self.trunk.places.followers()
    }

    /// The answer to [`Request::Look`].
    pub fn largest_lead(&self) -> Option<Rival> {
        let followed = self
            .leads
            .first(self.out.now, Health::Good)
            .map(|it| (it.standing.followers, &it.name));
        let (followers, lead) =
            followed.into_iter().chain([(self.followers(), &self.own)]).max()?;
        (followers > 0).then(|| Rival { lead: lead.clone(), followers })
    }

    /// How many feeders may be asking the witnesses by themselves when ours does. A resident knows only some of the others.
    /// In a small room each asks by itself anyway, and draws no lots.
    pub fn crowd(&self) -> usize {
        if self.is_wide {
            self.residents.max(self.leads.last_standing.followers as usize)
        } else {
            1
        }
    }

    /// Among how many leads our own is to share the witnesses' time. A few followers do not earn it the full pace.
    pub fn leads(&self) -> usize {
        let others = self.residents.saturating_sub(1);
        others.min(4 * others.div_ceil(self.followers() as usize + 1))
    }

    /// How many children get rounds from this server.
    pub fn children(&self) -> usize {
        let branches = self.leads.followed.iter().filter_map(|it| it.branch.as_ref());
        self.trunk.places.len() + branches.map(|it| it.places.len()).sum::<usize>()
    }

    /// The lead whose rounds our members get, and the servers that send us those.
    pub fn lead(&self) -> Option<(&ServerName, impl Iterator<Item = &ServerName>)> {
        let lead = self.leads.active(self.out.now)?;
        Some((&lead.name, lead.branch.iter().flat_map(|it| it.parents())))
    }

    fn has_members(&self) -> bool {
        !self.candidates.is_empty()
    }

    fn take_wishes(&mut self, wishes: Wishes) {
        let now = self.out.now;
        // A first member gets our own rounds while we look for a lead.
        if !self.has_members() {
            self.leads.follow(now, self.own.clone());
        }
        if wishes.witnesses != self.wishes.witnesses {
            self.candidates = ranking(&wishes.witnesses).into_iter().cloned().collect();
        }
        let since = |heads| self.wished_at.get(heads).copied().unwrap_or(now);
        self.wished_at =
            wishes.bases.iter().map(|it| (it.heads.clone(), since(&it.heads))).collect();
        (self.wishes, self.trunk.places.has_changed) = (wishes, true);
        self.leads.branches().for_each(|it| it.places.has_changed = true);
    }

    fn take_check(&mut self, id: RoundId, check: Check) {
        let Some(Given { lead: name, question, .. }) = self.rounds.iter().rfind(|it| it.id == id)
        else {
            return;
        };
        let Some(lead) = self.leads.get(name) else { return };
        match check {
            Check::Served => {
                lead.has_yet_to_serve = false;
                self.served = Some(Base { heads: question.heads.clone(), events: Vec::new() });
                self.due_at.take_if(|_| self.active.as_ref() == Some(name));
            }
            Check::FalseHash if *name != self.own => {
                self.leads.leave(name, Fault::FalseHash, &mut self.out)
            }
            _ => {}
        }
    }

    /// Gives our feeder the active lead's rounds, under numbers of our own, and the answers to those.
    fn feed(&mut self, lead: &ServerName, news: &Emitted) {
        let news = match news {
            Emitted::Round(..) if self.active.as_ref() != Some(lead) => return,
            Emitted::Round(theirs, round) => {
                self.take_round(&round.question);
                let id = RoundId(self.next_round);
                self.next_round += 1;
                if self.rounds.len() == OPEN_ROUNDS {
                    self.rounds.pop_front();
                }
                self.rounds.push_back(Given {
                    id,
                    lead: lead.clone(),
                    theirs: *theirs,
                    question: round.question.clone(),
                });
                Emitted::Round(id, round.clone())
            }
            Emitted::Answer(theirs, answer) => {
                if !self.wishes.witnesses.contains_key(answer.signature.server.as_str()) {
                    return;
                }
                let round = self.rounds.iter().rfind(|it| it.theirs == *theirs && it.lead == *lead);
                let Some(Given { id, .. }) = round else { return };
                Emitted::Answer(*id, answer.clone())
            }
        };
        self.out.push(Action::Feed(lead.clone(), news));
    }

    fn take_round(&mut self, question: &Question) {
        let (now, mut is_ignored) = (self.out.now, false);
        self.due_at.get_or_insert(now);
        for (heads, since) in &mut self.wished_at {
            *since = if question.bases.contains(heads) { now } else { *since };
            is_ignored |= now.since(*since) >= self.timers.ignored;
        }
        if is_ignored {
            self.complain(Fault::IgnoresWish);
        }
    }

    fn complain(&mut self, why: Fault) {
        let active = self.active.as_ref().and_then(|it| self.leads.get(it));
        active.into_iter().for_each(|it| it.complaint = Some((why, self.out.now)));
    }

    fn take_reply(&mut self, stream: StreamId, reply: Option<Reply>) {
        let now = self.out.now;
        let Some(lead) = self.leads.followed.iter_mut().find(|it| it.has_parent(stream)) else {
            return;
        };
        if reply.is_some() && !std::mem::replace(&mut lead.has_replied, true) {
            lead.began = now;
        }
        let hear = |it: &mut Branch| it.hear(stream, reply, &self.own, &mut self.out).err();
        let (name, end) = (lead.name.clone(), lead.branch.as_mut().and_then(hear));
        match end {
            None => {}
            Some(End::Unreachable) => self.leads.leave(&name, Fault::Silent, &mut self.out),
            Some(End::Elsewhere(other)) => {
                self.leads.leave(&name, Fault::Smaller, &mut self.out);
                // Only a witness of our members' may name a lead that is none.
                if self.candidates.contains(&name) && self.leads.may_follow(now, &other) {
                    self.leads.follow(now, other);
                }
            }
        }
    }

    /// Returns whether it is new.
    fn take_batch(&mut self, stream: StreamId, batch: &Arc<Batch>) -> bool {
        let (now, timers, out) = (self.out.now, &self.timers, &mut self.out);
        let Some(lead) = self.leads.followed.iter_mut().find(|it| it.has_parent(stream)) else {
            return false;
        };
        let Some(branch) = &mut lead.branch else { return false };
        let is_first = branch.heard_at.is_none();
        if !branch.take(stream, batch, timers, out) {
            return false;
        }
        lead.began = if is_first { now } else { lead.began };
        batch.standing.iter().for_each(|it| lead.standing.clone_from(it));
        let is_due = lead.examined_at.is_none_or(|at| now.since(at) >= timers.beat);
        if let Some(round) = batch.rounds().last().filter(|_| is_due) {
            lead.examined_at = Some(now);
            out.push(Action::Examine(lead.name.clone(), round.question.clone()));
        }
        let name = lead.name.clone();
        self.choose_active();
        batch.news.iter().for_each(|it| self.feed(&name, it));
        true
    }

    /// A lead that has just become the active one owes us nothing yet, and has yet to show that it serves.
    fn choose_active(&mut self) {
        let active = self.leads.active(self.out.now).map(|it| &it.name);
        if active != self.active.as_ref() {
            (self.active, self.due_at) = (active.cloned(), None);
            self.wished_at.values_mut().for_each(|it| *it = self.out.now);
            for lead in &mut self.leads.followed {
                lead.has_yet_to_serve |= self.active.as_ref() == Some(&lead.name);
            }
        }
    }

    fn act(&mut self) {
        let now = self.out.now;
        if !self.has_members() {
            self.leads.keep_only(|_| false, &mut self.out);
        } else if !self.is_wide {
            self.leads.keep_only(|it| it.branch.is_none(), &mut self.out);
            if self.leads.followed.is_empty() {
                self.leads.follow(now, self.own.clone());
            }
        } else {
            self.act_in_wide_room();
        }
        self.choose_active();
        self.trunk.act(&self.own, &self.timers, &mut self.out);
        let is_for_us = self.leads.get(&self.own).is_some();
        self.trunk.direct(is_for_us.then_some(&self.wishes), &mut self.out);
    }

    fn act_in_wide_room(&mut self) {
        let now = self.out.now;
        if let Some(ours) = self.leads.get(&self.own) {
            ours.standing = self.trunk.standing(&self.own);
        }
        self.timers.clone_from(&self.leads.timers);
        if self.due_at.is_some_and(|at| now.since(at) >= self.timers.starved) {
            self.complain(Fault::Unusable);
        }
        self.leads.review(&self.candidates, &mut self.out);
        for index in 0..self.leads.followed.len() {
            if let Some(mut branch) = self.leads.followed[index].branch.take() {
                branch.act(
                    (&self.wishes, self.served.as_ref()),
                    || self.leads.avoided(now),
                    &self.timers,
                    &mut self.out,
                );
                self.leads.followed[index].branch = Some(branch);
            }
        }
        self.review_at = now + self.timers.review;
    }
}
