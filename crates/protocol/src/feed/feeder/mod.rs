//! A feeder: which round moves which member, and with whose answers.
//!
//! It takes rounds from any [source](super::updates::Emitted), and keeps them for a few seconds. A member goes from
//! round to round, each of which starts where the one before has ended. For a member that has fallen off that chain,
//! the feeder wishes for its heads, or puts a question of its own.

#[cfg(test)]
pub(super) mod bench;
mod kept;
mod places;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;

use rand::Rng;
use roomstate_certificate::marks::{MAX_BASES, Question, SignedAnswer};
use roomstate_event::{EventId, ServerName};

pub use self::kept::choose_answers;
use self::kept::{Kept, Outcome};
use super::roster::Roster;
use super::updates::{Base, Round, RoundId, Wishes};
use crate::{Random, Time, Timers};

/// How many rounds are kept at most, for whatever a source sends.
const MAX_KEPT: usize = 256;
/// About so many of a room's feeders ask by themselves in one second, when their wishes are unmet.
const ASKERS_A_SECOND: u32 = 10;
/// Each of them then asks about so many bases.
const BASES_A_SECOND: usize = 4;

/// Names one open feed. The driver chooses it, and never uses it twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FeedId(pub u64);

/// Numbers the rounds that a feeder keeps, its own questions included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeptId(u64);

/// What the feeder needs to know of a member.
#[derive(Clone, Debug)]
pub struct Subscriber {
    /// Where it connects from. Server names are free, so places are shared out by address.
    pub address: IpAddr,
    /// Those of its witnesses that are in the room, without this resident: a sender never counts.
    pub witnesses: Vec<ServerName>,
    /// How many of them must sign.
    pub threshold: usize,
    /// Its present heads, and then the earlier ones. There is at least one base.
    pub bases: Vec<Base>,
}

/// A witness's answer, with its signature checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heard {
    /// The answer.
    pub signed: Arc<SignedAnswer>,
    /// Whether its times would make a member stale.
    pub is_outdated: bool,
}

/// What has happened. `C` is what the driver keeps with a checked round.
#[derive(Clone, Debug)]
pub enum Input<C> {
    /// A member has asked for the feed. It is [dismissed](Action::Dismiss) if there is no place.
    Subscribed(FeedId, Subscriber),
    /// A member's feed has ended.
    Unsubscribed(FeedId),
    /// The source has begun a round.
    Round(RoundId, Round),
    /// The source has brought an answer.
    Relayed(RoundId, Heard),
    /// The answer to [`Action::Check`] or [`Action::Propose`], or `None` if the question cannot be used.
    Checked(KeptId, Option<Checked<C>>),
    /// The answer to [`Action::Ask`], or `None` if the question has failed.
    Answered(KeptId, ServerName, Option<Heard>),
    /// The answer to [`Action::Send`] for one member: whether it has been sent the update.
    Sent(FeedId, bool),
    /// The time that `poll_timeout` named has come.
    Timeout,
}

/// A question whose heads the feeder has resolved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checked<C> {
    /// The question.
    pub question: Arc<Question>,
    /// The feeder's own answer.
    pub own: Arc<SignedAnswer>,
    /// Whatever else the driver needs to pack updates.
    pub contents: C,
}

/// What the driver must do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action<C> {
    /// Resolve the heads of the source's round, and answer its question.
    Check(KeptId, RoundId, Arc<Question>),
    /// Make a question for this member, at its cost, from the first of its bases that the room holds. It goes to
    /// these heads if they lead to that base and to the member's join, and otherwise to the room's own.
    Propose(KeptId, FeedId, Vec<Base>, Option<Vec<EventId>>),
    /// Put a question to a witness.
    Ask(KeptId, ServerName, Arc<Question>),
    /// Send each of these members an update.
    Send(Sending<C>),
    /// Tell the source what is wanted now.
    Wish(Wishes),
    /// Tell every member that this resident is still there.
    Heartbeat,
    /// End this member's feed, and refer it to other residents.
    Dismiss(FeedId),
}

/// One update, for members that share a base.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sending<C> {
    /// The source's round, unless the question is the feeder's own.
    pub round: Option<RoundId>,
    /// The question.
    pub checked: Checked<C>,
    /// The index of their base. Without one the update cannot move them, and only shows them the heads.
    pub base: Option<usize>,
    /// Each with its witnesses' answers.
    pub members: Vec<(FeedId, Vec<Arc<SignedAnswer>>)>,
}

/// The feed of one room at one resident.
pub struct Feeder<C> {
    timers: Timers,
    random: Random,
    places: usize,
    residents: u32,
    members: BTreeMap<FeedId, Member>,
    witnesses: BTreeMap<ServerName, Witness>,
    /// Of the witnesses that the feeder asks itself.
    roster: Roster,
    /// The newest is last.
    kept: VecDeque<Kept<C>>,
    next_kept: KeptId,
    /// The source's newest round, however old.
    newest: Option<Round>,
    /// From when the next round for all is put to the witnesses that the source leaves out.
    left_out_at: Time,
    wishes: Wishes,
    /// When unmet wishes are next looked at.
    retry_at: Time,
    heartbeat_at: Time,
    /// The time of the last input, if the members have not been looked after since.
    unreviewed: Option<Time>,
    actions: VecDeque<Action<C>>,
}

struct Member {
    subscriber: Subscriber,
    subscribed_at: Time,
    /// Whether this feed has moved it yet.
    has_moved: bool,
    /// The first round that may still serve it.
    next: KeptId,
    /// The round whose update is being packed, and the heads that it moves the member to.
    sending: Option<(KeptId, Option<Vec<EventId>>)>,
    /// When its heads were last known to be those of a round, or near them. Only such are wished for: any others
    /// may be costly.
    current_at: Option<Time>,
    /// When a round last had its heads as a base, or the feeder last asked for it.
    offered_at: Option<Time>,
    /// When it was last sent an update that could not move it.
    shown_at: Option<Time>,
}

struct Witness {
    named_by: u32,
    /// When it last answered, or was first named.
    heard_at: Time,
    /// Whether it has missed the hedge of a round, and kept none since. Nobody waits for it.
    is_silent: bool,
}

impl<C: Clone> Feeder<C> {
    /// A feeder of up to `places` members.
    pub fn new(timers: Timers, random: Random, places: usize) -> Self {
        Self {
            roster: Roster::new(timers.clone()),
            timers,
            random,
            places,
            residents: 1,
            members: BTreeMap::new(),
            witnesses: BTreeMap::new(),
            kept: VecDeque::new(),
            next_kept: KeptId(0),
            newest: None,
            left_out_at: Time::ZERO,
            wishes: Wishes::default(),
            retry_at: Time::ZERO,
            heartbeat_at: Time::ZERO,
            unreviewed: None,
            actions: VecDeque::new(),
        }
    }

    /// Tells the feeder what has happened. Inputs that come together are best told before the next poll.
    pub fn handle(&mut self, now: Time, input: Input<C>) {
        self.unreviewed = Some(now);
        match input {
            Input::Subscribed(id, subscriber) => self.subscribe(now, id, subscriber),
            Input::Unsubscribed(id) => self.unsubscribe(id),
            Input::Round(id, round) => self.take_round(now, id, round),
            Input::Relayed(round, heard) => {
                let index = self.kept.iter().rposition(|it| it.source_id() == Some(round));
                self.hear(now, index, heard);
            }
            Input::Checked(id, checked) => {
                self.index_of(id)
                    .into_iter()
                    .for_each(|it| self.kept[it].note_check(now, checked.clone()));
            }
            Input::Answered(id, name, heard) => {
                let index = self.index_of(id);
                if let Some(at) = index.and_then(|it| self.kept[it].end_question(&name)) {
                    self.roster.note_outcome(now, (&name, at), heard.is_some(), &mut self.random);
                }
                heard.into_iter().for_each(|it| self.hear(now, index, it));
            }
            Input::Sent(id, is_sent) => {
                self.members.get_mut(&id).into_iter().for_each(|it| it.note_sending(now, is_sent));
            }
            Input::Timeout => {}
        }
    }

    /// Says how many residents the room has.
    pub fn note_residents(&mut self, count: usize) {
        self.residents = u32::try_from(count).unwrap_or(u32::MAX);
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action<C>> {
        if self.actions.is_empty()
            && let Some(now) = self.unreviewed.take()
        {
            self.review(now);
        }
        self.actions.pop_front()
    }

    /// When to call [`handle`](Self::handle) with [`Input::Timeout`]. Never, without members.
    pub fn poll_timeout(&self) -> Option<Time> {
        let hedges = self.kept.iter().filter_map(|it| it.hedge_at(&self.timers));
        hedges.chain([self.heartbeat_at]).min().filter(|_| !self.members.is_empty())
    }

    fn index_of(&self, id: KeptId) -> Option<usize> {
        self.kept.binary_search_by_key(&id, |it| it.id).ok()
    }

    fn subscribe(&mut self, now: Time, id: FeedId, subscriber: Subscriber) {
        if self.members.len() >= self.places {
            let held = self.members.iter().map(|(id, it)| (*id, it.subscriber.address));
            let Some(displaced) = places::to_take(held, subscriber.address) else {
                return self.actions.push_back(Action::Dismiss(id));
            };
            self.unsubscribe(displaced);
            self.actions.push_back(Action::Dismiss(displaced));
        }
        for name in &subscriber.witnesses {
            let unknown = Witness { named_by: 0, heard_at: now, is_silent: false };
            self.witnesses.entry(name.clone()).or_insert(unknown).named_by += 1;
        }
        // An older round may lead to heads that the member has refused, or has left behind.
        let heads = &subscriber.bases[0].heads;
        let is_recent = |it: &&Kept<C>| now.since(it.began) < self.timers.feed.feed_round;
        let newest = self.kept.iter().rposition(|it| it.source_id().is_some());
        let running = self
            .kept
            .iter()
            .skip(newest.unwrap_or(0))
            .filter(is_recent)
            .find(|it| it.is_for(heads));
        let of_source =
            self.kept.iter().filter(|it| it.source_id().is_some()).filter_map(Kept::question);
        let mut questions = of_source.chain(self.newest.as_ref().map(|it| &it.question));
        let is_current = questions.any(|it| it.heads == *heads || it.bases.contains(heads));
        // When a lead fails or the witnesses are overloaded, all members change feeders together. Most must wait.
        let prompt = subscriber.witnesses.iter().filter(|it| !self.witnesses[*it].is_silent);
        let is_crowded = is_current || prompt.count() < subscriber.threshold;
        let waits =
            is_crowded && self.random.random_range(0..self.residents.max(1)) >= ASKERS_A_SECOND;
        // A stale member subscribes anew, and must not lose the answers that it has long waited for.
        let unanswered =
            self.kept.iter().find(|it| it.is_for(heads) && it.lacks_answers_for(&subscriber));
        let next =
            running.into_iter().chain(unanswered).map(|it| it.id).min().unwrap_or(self.next_kept);
        let offered_at = (running.is_some() || waits).then_some(now);
        let member = Member {
            subscriber,
            subscribed_at: now,
            has_moved: false,
            next,
            sending: None,
            current_at: is_current.then_some(now),
            offered_at,
            shown_at: None,
        };
        self.members.insert(id, member);
    }

    fn unsubscribe(&mut self, id: FeedId) {
        for name in self.members.remove(&id).into_iter().flat_map(|it| it.subscriber.witnesses) {
            self.witnesses.entry(name).and_modify(|witness| witness.named_by -= 1);
        }
        self.witnesses.retain(|_, witness| witness.named_by > 0);
        self.roster.retain(|name| self.witnesses.contains_key(name));
    }

    fn take_round(&mut self, now: Time, id: RoundId, mut round: Round) {
        // A source cannot have this feeder ask more often than a lead would.
        round.is_for_all &= self.left_out_at <= now;
        if round.is_for_all {
            self.left_out_at = now + self.timers.feed.feed_round - self.timers.feed.feed_busy_round;
        }
        self.actions.push_back(Action::Check(self.next_kept, id, round.question.clone()));
        self.newest = Some(round.clone());
        self.keep(Kept::of_source(self.next_kept, now, id, round));
    }

    fn keep(&mut self, kept: Kept<C>) {
        self.next_kept.0 += 1;
        if self.kept.len() == MAX_KEPT {
            self.kept.pop_front();
        }
        self.kept.push_back(kept);
    }

    fn hear(&mut self, now: Time, index: Option<usize>, heard: Heard) {
        let Some(witness) = self.witnesses.get_mut(heard.signed.signature.server.as_str()) else {
            return;
        };
        witness.heard_at = now;
        if let Some(kept) = index.map(|it| &mut self.kept[it]) {
            witness.is_silent &= kept.is_overdue;
            kept.note_answer(heard);
        }
    }

    /// Does all that the inputs have made due.
    fn review(&mut self, now: Time) {
        let timers = self.timers.clone();
        self.kept.retain(|it| !it.has_expired(now, &timers));
        self.roster.expire(now, &mut self.random);
        for kept in
            self.kept.iter_mut().filter(|it| it.hedge_at(&timers).is_some_and(|at| at <= now))
        {
            kept.is_overdue = true;
            for name in kept.awaited() {
                self.witnesses.get_mut(name).into_iter().for_each(|it| it.is_silent = true);
            }
        }
        let may_retry = self.retry_at <= now && {
            self.retry_at = now + timers.feed.feed_round;
            self.random.random_range(0..self.residents.max(1)) < ASKERS_A_SECOND
        };
        self.propose(now, may_retry);

        let (mut sendings, mut stranded) = (BTreeMap::new(), Vec::new());
        for id in Vec::from_iter(self.members.keys().copied()) {
            stranded.extend(self.look_after(now, id, &mut sendings));
        }
        self.actions.extend(sendings.into_values().map(Action::Send));
        self.wish(stranded);
        if self.heartbeat_at <= now && !self.members.is_empty() {
            self.heartbeat_at = now + timers.feed.feed_heartbeat;
            self.actions.push_back(Action::Heartbeat);
        }
    }

    /// Puts a question of its own at once for a member that has just come from elsewhere, and now and then for those
    /// that no round has offered a move.
    fn propose(&mut self, now: Time, may_retry: bool) {
        let waited =
            |it: &Member| now.since(it.offered_at.max(it.current_at).unwrap_or(it.subscribed_at));
        let is_new = |it: &Member| it.offered_at.is_none();
        let is_unmet = |it: &Member| {
            let is_current =
                self.newest.as_ref().is_some_and(|newest| newest.question.heads == *it.heads());
            let timers = &self.timers.feed;
            // In a quiet room the next round is not due before that.
            waited(it)
                >= if is_current && it.has_moved { timers.feed_trial } else { timers.feed_unmet }
        };
        let due = self.members.iter().filter(|(_, it)| is_new(it) || may_retry && is_unmet(it));
        let due = due
            .filter(|(_, it)| it.sending.is_none() && (is_new(it) || self.can_be_served(now, it)));
        let mut due = Vec::from_iter(due.map(|(id, it)| (it.offered_at, is_new(it), *id)));
        due.sort_unstable();

        let (first, mut retries) = (self.next_kept, 0);
        for (_, is_new, id) in due {
            let member = &self.members[&id];
            let is_running =
                |it: &Kept<C>| (it.id >= first || it.is_being_checked()) && it.id >= member.next;
            if !self.kept.iter().any(|it| is_running(it) && it.is_for(member.heads())) {
                retries += usize::from(!is_new);
                if !is_new && retries > BASES_A_SECOND {
                    continue;
                }
                let recent =
                    self.kept.iter().rfind(|it| it.source_id().is_some() && !it.has_failed());
                let heads = recent.and_then(|it| Some(it.question()?.heads.clone()));
                let bases = member.subscriber.bases.clone();
                let kept = Kept::of_feeder(self.next_kept, now, bases[0].heads.clone());
                self.actions.push_back(Action::Propose(self.next_kept, id, bases, heads));
                self.keep(kept);
            }
            self.members.entry(id).and_modify(|it| it.offered_at = Some(now));
        }
    }

    /// Whether enough of its witnesses have lately answered, or are left to this feeder.
    fn can_be_served(&self, now: Time, member: &Member) -> bool {
        let is_led = |name: &ServerName| {
            self.kept.iter().rfind(|it| it.source_id().is_some()).is_some_and(|it| it.is_led(name))
        };
        let may_answer = |name: &&ServerName| {
            now.since(self.witnesses[*name].heard_at) < self.timers.feed.feed_late
                || !is_led(name) && self.roster.may_ask(now, name)
        };
        member.subscriber.witnesses.iter().filter(may_answer).count() >= member.subscriber.threshold
    }

    /// Follows a member's way through the rounds: asks the witnesses that it lacks, and sends it the first update that
    /// is ready. Returns the heads to wish for, if that way ends short of the newest round.
    fn look_after(
        &mut self,
        now: Time,
        id: FeedId,
        sendings: &mut BTreeMap<(KeptId, Option<usize>), Sending<C>>,
    ) -> Option<(Time, Vec<EventId>)> {
        let (timers, member) = (&self.timers.feed, self.members.get_mut(&id)?);
        let (mut next, mut heads) = (member.next, member.heads().clone());
        if let Some((sent, Some(to))) = &member.sending {
            (next, heads) = (KeptId(sent.0 + 1), to.clone());
        }
        let is_new = !member.has_moved && now.since(member.subscribed_at) < timers.feed_round;
        // Nobody can tell which round a slow witness will answer, so such a member is wished for in all.
        let prompt = member.subscriber.witnesses.iter().filter(|it| !self.witnesses[*it].is_silent);
        let needs_slow = prompt.count() < member.subscriber.threshold;
        let (mut is_led, mut awaits_own) = (member.has_moved || member.sending.is_some(), false);
        for kept in self.kept.iter_mut().filter(|it| it.id >= next && !it.has_failed()) {
            let (is_for_present, is_on_way) = (kept.is_for(member.heads()), kept.is_for(&heads));
            if !is_for_present && !is_on_way {
                continue;
            }
            let asked = kept.ask_left_out(
                now,
                (&member.subscriber, is_new),
                (&mut self.roster, &self.timers),
            );
            self.actions.extend(asked);
            let mut is_hopeless = kept.is_overdue || needs_slow;
            if is_for_present && member.sending.is_none() {
                member.offered_at = member.offered_at.max(Some(kept.began));
                if kept.source_id().is_none() && kept.is_short_from(member.heads()) {
                    member.current_at = member.current_at.max(Some(kept.began));
                }
                let is_awaited = |name: &ServerName| !self.witnesses[name].is_silent;
                let may_show = member
                    .shown_at
                    .is_none_or(|at| now.since(at) >= timers.feed_round && at < kept.began);
                match kept.outcome(&member.subscriber, is_awaited) {
                    Outcome::Waiting => {}
                    Outcome::Hopeless => is_hopeless = true,
                    Outcome::Update { is_move: false, .. } if !may_show => is_hopeless = true,
                    Outcome::Update { checked, base, answers, is_move } => {
                        is_hopeless = !is_move;
                        member.sending =
                            Some((kept.id, is_move.then(|| checked.question.heads.clone())));
                        let (round, base) = (kept.source_id(), base.filter(|_| is_move));
                        let sending = || Sending {
                            round,
                            checked: checked.clone(),
                            base,
                            members: Vec::new(),
                        };
                        sendings
                            .entry((kept.id, base))
                            .or_insert_with(sending)
                            .members
                            .push((id, answers));
                    }
                }
            }
            let is_sent = matches!(&member.sending, Some((sent, Some(_))) if *sent == kept.id);
            match kept.question() {
                Some(question) if is_sent || is_on_way && !is_hopeless => {
                    heads.clone_from(&question.heads);
                    is_led |= kept.source_id().is_some();
                }
                Some(_) => {}
                None => awaits_own = true,
            }
        }
        let is_on_chain =
            is_led && self.newest.as_ref().is_some_and(|it| it.question.heads == heads);
        let member = &self.members[&id];
        let since = if heads == *member.heads() { member.current_at? } else { now };
        let is_wished = !is_on_chain && !awaits_own && now.since(since) < timers.feed_renewal;
        (is_wished && self.can_be_served(now, member)).then_some((since, heads))
    }

    fn wish(&mut self, mut stranded: Vec<(Time, Vec<EventId>)>) {
        stranded.sort_unstable();
        let mut bases = Vec::<Base>::new();
        for (_, heads) in stranded {
            if bases.len() < MAX_BASES - 1 && bases.iter().all(|it| it.heads != heads) {
                bases.push(Base { heads, events: Vec::new() });
            }
        }
        let named = || self.witnesses.iter().map(|(name, it)| (name, it.named_by));
        let wished = self.wishes.witnesses.iter().map(|(name, count)| (name, *count));
        if bases != self.wishes.bases || !named().eq(wished) {
            let witnesses = named().map(|(name, count)| (name.clone(), count)).collect();
            self.wishes = Wishes { witnesses, bases };
            self.actions.push_back(Action::Wish(self.wishes.clone()));
        }
    }
}

impl Member {
    fn heads(&self) -> &Vec<EventId> {
        &self.subscriber.bases[0].heads
    }

    fn note_sending(&mut self, now: Time, is_sent: bool) {
        match self.sending.take() {
            Some((id, Some(heads))) => {
                self.next = KeptId(id.0 + 1);
                if is_sent {
                    self.subscriber.bases = vec![Base { heads, events: Vec::new() }];
                    (self.current_at, self.has_moved) = (Some(now), true);
                }
            }
            Some((_, None)) => self.shown_at = Some(now),
            None => {}
        }
    }
}
