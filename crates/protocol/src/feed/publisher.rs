//! The resident's side of the feed: when to ask which witnesses, and whom to send a frame.
//!
//! The resident works in rounds. Each round has one choice of heads, and asks as few witnesses
//! about them as will satisfy every member. So a witness gets one question a round from this
//! resident, however many members name it. New events start a round at once, within a budget.
//! A message waits for the slowest of the witnesses, so the nearest are asked.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use roomstate_event::{EventId, ServerName};

use crate::{Backoff, Random, Time, Timers};

/// How many rounds stay open for late signatures.
const OPEN_ROUNDS: usize = 20;
/// So many residents can each have a round for every `feed_busy_round`. More share that many rounds.
const RESIDENTS_AT_FULL_PACE: u32 = 16;

/// The forward extremities that a round is about. A driver may have more to say about a round.
pub type Heads = Arc<[EventId]>;

/// Names one open feed. The driver chooses it, and never uses it twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FeedId(pub u64);

/// Names one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RoundId(u64);

/// What the publisher needs to know of a member.
#[derive(Clone, Debug)]
pub struct Subscriber {
    /// Where it connects from. Server names are free, so places are shared out by address.
    pub address: IpAddr,
    /// Those of its witnesses that are in the room, without this resident: a sender never counts.
    pub witnesses: Vec<ServerName>,
    /// How many of them must sign.
    pub threshold: usize,
}

/// What has happened. `S` is a witness's signature, and `H` is what a round is about.
#[derive(Clone, Debug)]
pub enum Input<S, H = Heads> {
    /// A member has asked for the feed. It is [dismissed](Action::Dismiss) if there is no place.
    Subscribed(FeedId, Subscriber),
    /// A member's feed has ended.
    Unsubscribed(FeedId),
    /// The room has new events.
    NewEvents,
    /// It has new joins and nothing else. Those use half of the budget at most, so a message finds some left.
    NewJoins,
    /// The answer to [`Action::ChooseHeads`], or `None` if the room cannot give one now.
    Heads(Option<H>),
    /// The answer to [`Action::Ask`], or `None` if the witness has not signed what we would.
    Answer(RoundId, ServerName, Option<S>),
    /// This comes before an answer whose times would make a member stale.
    Outdated(RoundId, ServerName),
    /// The time that `poll_timeout` named has come.
    Timeout,
}

/// What the driver must do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action<S, H = Heads> {
    /// Choose the parents that a new event would get.
    ChooseHeads,
    /// Ask a witness what these heads resolve to.
    Ask(RoundId, ServerName, H),
    /// Send each of these members a frame up to the heads, with these signatures.
    SendSealed(H, Vec<(FeedId, Vec<S>)>),
    /// Tell every member that this resident is still there.
    Heartbeat,
    /// End this member's feed, and refer it to other residents.
    Dismiss(FeedId),
}

/// The feed of one room at one resident.
pub struct Publisher<S, H = Heads> {
    timers: Timers,
    random: Random,
    places: usize,
    /// How many residents may be asking the same witnesses.
    residents: u32,
    members: BTreeMap<FeedId, Member>,
    witnesses: BTreeMap<ServerName, Witness>,
    /// The newest is last.
    rounds: VecDeque<Round<S, H>>,
    next_round: RoundId,
    round_began: Option<Time>,
    /// When the rounds so far will have been paid for, at one for each `feed_busy_round`.
    paid_off_at: Time,
    /// From when a round is for all witnesses again.
    for_all_at: Time,
    has_news: bool,
    has_joins: bool,
    /// Whether the last round had news. Members then expect the next one promptly.
    had_news: bool,
    is_choosing: bool,
    heartbeat_at: Time,
    actions: VecDeque<Action<S, H>>,
}

struct Member {
    subscriber: Subscriber,
    /// The first round that may still be sealed for it. An earlier one would move its heads back.
    sealed_from: RoundId,
}

struct Witness {
    named_by: usize,
    /// Whether it missed the hedge when it was last asked.
    is_slow: bool,
    /// The least time that it has taken to sign.
    round_trip: Duration,
    asked_at: Time,
    /// Whether it has called heads outdated that another witness found fresh. A member goes by the oldest
    /// of its signatures, so one such witness would keep it stale.
    dissents: bool,
    backoff: Backoff,
    rests_until: Time,
}

struct Round<S, H> {
    id: RoundId,
    heads: H,
    began: Time,
    /// Whether slow witnesses are asked too. Each is spared the other rounds, and all must sign the same.
    is_for_all: bool,
    /// When other witnesses are next asked in place of the slow ones.
    hedge_at: Option<Time>,
    questions: BTreeMap<ServerName, Question<S>>,
    /// The witnesses that have called the heads outdated.
    outdated_by: BTreeSet<ServerName>,
}

enum Question<S> {
    /// It was asked at this time.
    Open(Time),
    /// The same, but no member counts on its answer.
    Late(Time),
    Failed,
    Signed(S),
}

impl<S: Clone, H: Clone> Publisher<S, H> {
    /// A publisher that feeds up to `places` members.
    pub fn new(timers: Timers, random: Random, places: usize) -> Self {
        Self {
            timers,
            random,
            places,
            residents: RESIDENTS_AT_FULL_PACE,
            members: BTreeMap::new(),
            witnesses: BTreeMap::new(),
            rounds: VecDeque::new(),
            next_round: RoundId(0),
            round_began: None,
            paid_off_at: Time::ZERO,
            for_all_at: Time::ZERO,
            has_news: false,
            has_joins: false,
            had_news: false,
            is_choosing: false,
            heartbeat_at: Time::ZERO,
            actions: VecDeque::new(),
        }
    }

    /// Tells the publisher what has happened.
    pub fn handle(&mut self, now: Time, input: Input<S, H>) {
        match input {
            Input::Subscribed(id, subscriber) => self.subscribe(now, id, subscriber),
            Input::Unsubscribed(id) => self.unsubscribe(id),
            Input::NewEvents => self.has_news = true,
            Input::NewJoins => self.has_joins = true,
            Input::Heads(heads) => {
                self.is_choosing = false;
                self.round_began = Some(now);
                self.paid_off_at = self.paid_off_at.max(now) + self.cost_of_round();
                heads.into_iter().for_each(|heads| self.begin_round(now, heads));
            }
            Input::Answer(round, witness, signature) => self.hear(now, round, witness, signature),
            Input::Outdated(id, witness) => {
                if let Some(round) = self.rounds.iter_mut().find(|round| round.id == id) {
                    round.outdated_by.insert(witness);
                }
            }
            Input::Timeout => {}
        }
        if !self.members.is_empty() {
            self.act_on_timers(now);
        }
    }

    /// Says how many other residents are known. A popular witness gets a question for each round of each.
    pub fn note_residents(&mut self, count: usize) {
        self.residents = u16::try_from(count).unwrap_or(u16::MAX).into();
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action<S, H>> {
        self.actions.pop_front()
    }

    /// When to call [`handle`](Self::handle) with [`Input::Timeout`]. Never, without members.
    pub fn poll_timeout(&self) -> Option<Time> {
        let hedges = self.rounds.iter().filter_map(|round| round.hedge_at);
        let times = hedges.chain(self.next_round_at()).chain([self.heartbeat_at]);
        times.min().filter(|_| !self.members.is_empty())
    }

    fn cost_of_round(&self) -> Duration {
        let timers = &self.timers.feed;
        let share = timers.feed_busy_round * self.residents / RESIDENTS_AT_FULL_PACE;
        share.min(timers.feed_round).max(timers.feed_busy_round)
    }

    fn subscribe(&mut self, now: Time, id: FeedId, subscriber: Subscriber) {
        if self.members.len() >= self.places {
            let Some(displaced) = self.place_to_take(subscriber.address) else {
                return self.actions.push_back(Action::Dismiss(id));
            };
            self.unsubscribe(displaced);
            self.actions.push_back(Action::Dismiss(displaced));
        }
        for name in &subscriber.witnesses {
            let unknown = || Witness {
                named_by: 0,
                is_slow: false,
                round_trip: Duration::MAX,
                asked_at: Time::ZERO,
                dissents: false,
                backoff: Backoff::new(&self.timers.feed.feed_witness_retry),
                rests_until: Time::ZERO,
            };
            self.witnesses.entry(name.clone()).or_insert_with(unknown).named_by += 1;
        }
        self.has_news = true;
        // The heads of a round that is over may be older than those that the member has already.
        let is_running = self.next_round_at().is_some_and(|at| now < at);
        let running = self.rounds.back().filter(|_| is_running).map(|round| round.id);
        let sealed_from = running.unwrap_or(self.next_round);
        self.members.insert(id, Member { subscriber, sealed_from });
        if running.is_some() {
            self.ask_enough(now, self.rounds.len() - 1);
            self.send_sealed(now, self.rounds.len() - 1);
        }
    }

    /// The newest member from the address that has the most, if that leaves the shares more even.
    fn place_to_take(&self, address: IpAddr) -> Option<FeedId> {
        let mut shares = BTreeMap::<IpAddr, (usize, FeedId)>::new();
        for (id, member) in &self.members {
            let share = shares.entry(member.subscriber.address).or_insert((0, *id));
            *share = (share.0 + 1, *id);
        }
        let own = shares.get(&address).map_or(0, |(count, _)| *count);
        shares.into_values().max().filter(|(most, _)| *most > own + 1).map(|(_, id)| id)
    }

    fn unsubscribe(&mut self, id: FeedId) {
        for name in self.members.remove(&id).into_iter().flat_map(|it| it.subscriber.witnesses) {
            self.witnesses.entry(name).and_modify(|witness| witness.named_by -= 1);
        }
        self.witnesses.retain(|_, witness| witness.named_by > 0);
    }

    fn next_round_at(&self) -> Option<Time> {
        let timers = &self.timers.feed;
        let affordable_at =
            self.paid_off_at - timers.feed_round.saturating_sub(timers.feed_busy_round);
        (!self.is_choosing).then(|| match self.round_began {
            None => Time::ZERO,
            Some(_) if self.has_news => affordable_at,
            Some(began) if self.has_joins => affordable_at.max(began + 2 * timers.feed_busy_round),
            Some(began) if self.had_news && began < self.for_all_at => self.for_all_at,
            Some(began) if self.had_news => began + timers.feed_round,
            Some(began) => began + timers.feed_idle_round,
        })
    }

    fn act_on_timers(&mut self, now: Time) {
        for index in 0..self.rounds.len() {
            if self.rounds[index].hedge_at.take_if(|at| *at <= now).is_some() {
                self.hedge(now, index);
            }
        }
        if self.next_round_at().is_some_and(|at| at <= now) {
            (self.is_choosing, self.had_news) = (true, self.has_news || self.has_joins);
            (self.has_news, self.has_joins) = (false, false);
            self.actions.push_back(Action::ChooseHeads);
        }
        if self.heartbeat_at <= now {
            self.heartbeat_at = now + self.timers.feed.feed_heartbeat;
            self.actions.push_back(Action::Heartbeat);
        }
    }

    fn begin_round(&mut self, now: Time, heads: H) {
        let (id, questions) = (self.next_round, BTreeMap::new());
        self.next_round.0 += 1;
        if self.rounds.len() == OPEN_ROUNDS {
            self.rounds.pop_front();
        }
        let (began, outdated_by) = (now, BTreeSet::new());
        let is_for_all = self.for_all_at <= now;
        if is_for_all {
            self.for_all_at = now + self.timers.feed.feed_round;
        }
        self.rounds.push_back(Round {
            id,
            heads,
            began,
            is_for_all,
            hedge_at: None,
            questions,
            outdated_by,
        });
        self.ask_enough(now, self.rounds.len() - 1);
        if is_for_all {
            self.look_for_nearer_witness(now);
        }
    }

    /// If the newest round counts on a far witness, also asks the one that was asked longest ago.
    fn look_for_nearer_witness(&mut self, now: Time) {
        let Some(round) = self.rounds.back_mut() else { return };
        let far = self.timers.sync.far_round_trip..Duration::MAX;
        if !round.questions.keys().any(|name| far.contains(&self.witnesses[name].round_trip)) {
            return;
        }
        let unasked = self.witnesses.iter_mut().filter(|it| !round.questions.contains_key(it.0));
        let rested = unasked.filter(|(_, witness)| witness.rests_until <= now);
        if let Some((name, witness)) = rested.min_by_key(|(_, witness)| witness.asked_at) {
            witness.asked_at = now;
            round.questions.insert(name.clone(), Question::Late(now));
            self.actions.push_back(Action::Ask(round.id, name.clone(), round.heads.clone()));
        }
    }

    fn hedge(&mut self, now: Time, index: usize) {
        for (name, question) in &mut self.rounds[index].questions {
            if let (Question::Open(at), Some(witness)) = (&question, self.witnesses.get_mut(name)) {
                (*question, witness.is_slow) = (Question::Late(*at), true);
            }
        }
        self.ask_enough(now, index);
        self.send_sealed(now, index);
    }

    /// Asks more witnesses, until each member that waits for this round can expect enough
    /// signatures, or has no more witnesses to ask.
    fn ask_enough(&mut self, now: Time, index: usize) {
        let is_recent = now < self.rounds[index].began + self.timers.feed.feed_round;
        let round = &mut self.rounds[index];
        for member in self.members.values().filter(|it| it.sealed_from <= round.id) {
            let threshold = member.subscriber.threshold;
            let witnesses = round.witnesses_for(now, &member.subscriber, &self.witnesses);
            let is_expected = |name: &&ServerName| {
                matches!(round.questions.get(*name), Some(Question::Open(_) | Question::Signed(_)))
            };
            let lacking = threshold.saturating_sub(witnesses.clone().filter(is_expected).count());
            if lacking == 0 {
                continue;
            }
            let unasked = witnesses.filter(|name| !round.questions.contains_key(*name));
            let mut unasked: Vec<_> = unasked.map(|name| (name, &self.witnesses[name])).collect();
            unasked.retain(|(_, witness)| round.may_ask(now, witness));
            unasked.sort_by_key(|(_, witness)| witness.rank(&self.timers));
            // In a partition half of the untried ones are out of reach, and each guess would cost a hedge.
            let is_overdue = |name: &ServerName| {
                self.witnesses[name].is_slow
                    && matches!(round.questions.get(name), Some(Question::Late(_)))
            };
            let is_searching = member.subscriber.witnesses.iter().any(is_overdue)
                && unasked.iter().take(lacking).any(|(_, witness)| witness.is_untried());
            let spare = unasked.split_off(lacking.min(unasked.len()));
            unasked.extend(spare.into_iter().filter(|(_, it)| is_searching && it.is_untried()));
            for (name, _) in unasked {
                round.questions.insert(name.clone(), Question::Open(now));
                if is_recent {
                    round.hedge_at.get_or_insert(now + self.timers.feed.feed_hedge);
                }
                self.actions.push_back(Action::Ask(round.id, name.clone(), round.heads.clone()));
            }
        }
        // One that has failed gets one question at a time.
        for (name, question) in &round.questions {
            let failed = self.witnesses.get_mut(name).filter(|it| it.backoff.failures() > 0);
            if let (Question::Open(at), Some(witness)) = (question, failed) {
                witness.rests_until = *at + *self.timers.feed.feed_witness_retry.end();
            }
        }
    }

    fn hear(&mut self, now: Time, round: RoundId, name: ServerName, signature: Option<S>) {
        let index = self.rounds.iter().position(|it| it.id == round);
        let Some(witness) = self.witnesses.get_mut(&name) else { return };
        let asked_at = match index.and_then(|index| self.rounds[index].questions.get(&name)) {
            Some(Question::Open(at) | Question::Late(at)) => Some(*at),
            _ => None,
        };
        let took = asked_at.map_or(Duration::MAX, |at| now.since(at));
        witness.asked_at = asked_at.unwrap_or(now);
        let is_back = signature.is_some() && (witness.is_slow || witness.backoff.failures() > 0);
        if signature.is_some() {
            witness.backoff.reset();
            (witness.rests_until, witness.round_trip) = (now, witness.round_trip.min(took));
        } else {
            // A question waits at a witness that lacks the heads. One should be there when they come.
            witness.rests_until = witness.asked_at + witness.backoff.fail(&mut self.random);
        }
        let Some(index) = index else { return };
        let is_signed = signature.is_some();
        let answer = signature.map_or(Question::Failed, Question::Signed);
        let question = self.rounds[index].questions.insert(name, answer);
        witness.is_slow =
            !matches!(question, Some(Question::Open(_))) && took >= self.timers.feed.feed_hedge;
        let has_new_dissent = self.note_dissent(index);
        if is_back && let Some(for_all) = self.rounds.iter().rposition(|it| it.is_for_all) {
            self.ask_enough(now, for_all);
        }
        if !is_signed || has_new_dissent || is_back {
            self.ask_enough(now, self.rounds.len() - 1);
        }
        self.send_sealed(now, index);
    }

    /// Compares the times that the witnesses have signed in a round. Returns whether one has begun to dissent.
    fn note_dissent(&mut self, index: usize) -> bool {
        let Round { questions, outdated_by, .. } = &self.rounds[index];
        let signers = questions.iter().filter(|(_, it)| matches!(it, Question::Signed(_)));
        let signers = signers.map(|(name, _)| (name, outdated_by.contains(name)));
        if signers.clone().all(|(_, dissents)| dissents) {
            return false;
        }
        let mut is_new = false;
        for (name, dissents) in signers {
            if let Some(witness) = self.witnesses.get_mut(name) {
                is_new |= dissents && !witness.dissents;
                witness.dissents = dissents;
            }
        }
        is_new
    }

    fn send_sealed(&mut self, now: Time, index: usize) {
        let (round, mut served) = (&self.rounds[index], Vec::new());
        let signature = |name: &ServerName| match round.questions.get(name) {
            Some(Question::Signed(signature)) => Some(signature),
            _ => None,
        };
        for (id, member) in self.members.iter_mut().filter(|(_, it)| it.sealed_from <= round.id) {
            let signatures =
                round.witnesses_for(now, &member.subscriber, &self.witnesses).filter_map(signature);
            if signatures.clone().count() >= member.subscriber.threshold {
                served.push((*id, signatures.take(member.subscriber.threshold).cloned().collect()));
                member.sealed_from = RoundId(round.id.0 + 1);
            }
        }
        if !served.is_empty() {
            self.actions.push_back(Action::SendSealed(round.heads.clone(), served));
        }
    }
}

impl Witness {
    fn is_untried(&self) -> bool {
        self.round_trip == Duration::MAX && !self.is_slow && self.backoff.failures() == 0
    }

    /// The lowest are asked first. Among those that are about as near, members share the same few.
    fn rank(&self, timers: &Timers) -> impl Ord + use<> {
        let distance = self.round_trip.as_millis() / timers.sync.far_round_trip.as_millis();
        (self.backoff.failures(), self.is_slow, distance, Reverse(self.named_by))
    }
}

impl<S, H> Round<S, H> {
    fn may_ask(&self, now: Time, witness: &Witness) -> bool {
        witness.rests_until <= now && (self.is_for_all || !witness.is_slow)
    }

    /// The witnesses that serve a member in this round. Those that dissent do only if the others are too few.
    fn witnesses_for<'a>(
        &self,
        now: Time,
        member: &'a Subscriber,
        all: &'a BTreeMap<ServerName, Witness>,
    ) -> impl Iterator<Item = &'a ServerName> + Clone + use<'a, S, H> {
        let can_sign = |name: &&ServerName| match self.questions.get(*name) {
            Some(question) => matches!(question, Question::Open(_) | Question::Signed(_)),
            None => self.may_ask(now, &all[*name]),
        };
        let others = member.witnesses.iter().filter(|name| !all[*name].dissents);
        let needs_all = others.filter(can_sign).count() < member.threshold;
        member.witnesses.iter().filter(move |name| needs_all || !all[*name].dissents)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    /// A publisher in a room that always has news, whose witnesses answer after 50 ms unless down.
    struct Bench {
        publisher: Publisher<ServerName>,
        now: Time,
        down: Vec<&'static str>,
        /// These call all heads outdated.
        gloomy: Vec<&'static str>,
        delay_ms: u64,
        /// These answer four times as late.
        far: Vec<&'static str>,
        news: Input<ServerName>,
        answers: BTreeMap<(Time, u64), Input<ServerName>>,
        actions: Vec<Action<ServerName>>,
    }

    impl Bench {
        /// Its budget is one round a second.
        fn new(places: usize) -> Self {
            let mut timers = Timers::DEFAULT;
            timers.feed.feed_busy_round = timers.feed.feed_round;
            Self::with(timers, places)
        }

        fn with(timers: Timers, places: usize) -> Self {
            let publisher = Publisher::new(timers, Random::seed_from_u64(1), places);
            let (down, gloomy, far, answers, actions) = Default::default();
            let (now, delay_ms, news) = (Time::ZERO, 50, Input::NewEvents);
            Self { publisher, now, down, gloomy, delay_ms, far, news, answers, actions }
        }

        fn subscribe(&mut self, id: u64, address: u8, witnesses: &[&str], threshold: usize) {
            let witnesses = witnesses.iter().map(|name| ServerName::from(*name)).collect();
            let subscriber =
                Subscriber { address: [10, 0, 0, address].into(), witnesses, threshold };
            self.publisher.handle(self.now, Input::Subscribed(FeedId(id), subscriber));
        }

        fn run(&mut self, seconds: u64) {
            self.run_for(Duration::from_secs(seconds));
        }

        fn run_for(&mut self, span: Duration) {
            self.actions.clear();
            let end = self.now + span;
            while self.now < end {
                while let Some(action) = self.publisher.poll_action() {
                    self.answer(&action);
                    self.actions.push(action);
                }
                let timeout = self.publisher.poll_timeout().unwrap_or(end).min(end);
                let answer = self.answers.first_entry().filter(|it| it.key().0 <= timeout);
                let (at, input) =
                    answer.map_or((timeout, Input::Timeout), |it| (it.key().0, it.remove()));
                self.now = self.now.max(at);
                if let Input::Answer(round, name, Some(_)) = &input
                    && self.gloomy.contains(&name.as_str())
                {
                    self.publisher.handle(self.now, Input::Outdated(*round, name.clone()));
                }
                self.publisher.handle(self.now, input);
                self.publisher.handle(self.now, self.news.clone());
            }
        }

        fn answer(&mut self, action: &Action<ServerName>) {
            let (delay_ms, input) = match action.clone() {
                Action::ChooseHeads => (0, Input::Heads(Some([].into()))),
                Action::Ask(round, name, _) if self.down.contains(&&*name) => {
                    (3000, Input::Answer(round, name, None))
                }
                Action::Ask(round, name, _) => {
                    let factor = if self.far.contains(&&*name) { 4 } else { 1 };
                    (factor * self.delay_ms, Input::Answer(round, name.clone(), Some(name)))
                }
                _ => return,
            };
            let at = self.now + Duration::from_millis(delay_ms);
            self.answers.insert((at, self.actions.len() as u64), input);
        }

        fn questions_to(&self, witness: &str) -> usize {
            let is_asked =
                |it: &&Action<_>| matches!(it, Action::Ask(_, name, _) if name == witness);
            self.actions.iter().filter(is_asked).count()
        }

        fn sealed_for(&self, id: u64) -> Vec<Vec<&str>> {
            let served = self.actions.iter().flat_map(|action| match action {
                Action::SendSealed(_, served) => &served[..],
                _ => &[],
            });
            let own = served.filter(|(served, _)| *served == FeedId(id));
            own.map(|(_, names)| names.iter().map(ServerName::as_str).collect()).collect()
        }
    }

    #[test]
    fn a_thousand_members_cost_each_needed_witness_one_question_a_second() {
        let mut bench = Bench::new(1000);
        for id in 0..1000 {
            bench.subscribe(id, 1, &[["c", "d", "e"][id as usize % 3], "a", "b"], 2);
        }
        bench.run(10);
        assert_eq!(["a", "b", "c", "d", "e"].map(|it| bench.questions_to(it)), [10, 10, 0, 0, 0]);
        assert_eq!(bench.sealed_for(999), vec![["a", "b"]; 10]);
    }

    #[test]
    fn a_message_in_a_quiet_room_starts_a_round_at_once() {
        let Bench { mut publisher, mut now, .. } = Bench::with(Timers::DEFAULT, 1);
        let subscriber = Subscriber { address: [0; 4].into(), witnesses: Vec::new(), threshold: 1 };
        publisher.handle(now, Input::Subscribed(FeedId(1), subscriber));
        for pause_ms in [1, 1, 1, 900, 1, 1, 300, 300] {
            assert!(
                std::iter::from_fn(|| publisher.poll_action()).any(|it| it == Action::ChooseHeads)
            );
            publisher.handle(now, Input::Heads(Some([].into())));
            now = now + Duration::from_millis(pause_ms);
            publisher.handle(now, Input::NewEvents);
        }
    }

    #[test]
    fn a_busy_room_has_five_rounds_a_second_of_which_a_silent_witness_gets_one() {
        let mut bench = Bench::with(Timers::DEFAULT, 10);
        bench.down = vec!["a"];
        bench.subscribe(1, 1, &["a", "b"], 2);
        bench.subscribe(2, 2, &["b"], 1);
        bench.run(2);
        bench.run(10);
        assert_eq!((bench.questions_to("b"), bench.sealed_for(2).len()), (50, 50));
        assert!((1..=10).contains(&bench.questions_to("a")));
    }

    #[test]
    fn many_residents_together_ask_a_witness_no_more_than_sixteen_do_down_to_a_round_a_second() {
        for (residents, questions) in [(3, 100), (16, 100), (32, 50), (64, 25), (1000, 20)] {
            let mut bench = Bench::with(Timers::DEFAULT, 10);
            bench.publisher.note_residents(residents);
            bench.subscribe(1, 1, &["a"], 1);
            bench.run(3);
            bench.run(20);
            assert_eq!(bench.questions_to("a"), questions, "among {residents}");
        }
    }

    #[test]
    fn a_stream_of_joins_leaves_a_message_its_round_at_once() {
        let mut bench = Bench::with(Timers::DEFAULT, 10);
        bench.news = Input::NewJoins;
        bench.subscribe(1, 1, &["a"], 1);
        bench.run(2);
        bench.run(10);
        assert_eq!(bench.sealed_for(1).len(), 25);
        for _ in 0..10 {
            bench.run_for(Duration::from_millis(530));
            bench.publisher.handle(bench.now, Input::NewEvents);
            bench.run_for(Duration::from_millis(1));
            assert_eq!(bench.questions_to("a"), 1);
        }
    }

    #[test]
    fn near_witnesses_take_the_place_of_far_ones_and_looking_for_them_delays_no_round() {
        let mut bench = Bench::with(Timers::DEFAULT, 10);
        (bench.far, bench.down) = (vec!["a", "b"], vec!["c", "d"]);
        bench.subscribe(1, 1, &["a", "b", "c", "d"], 2);
        bench.run_for(Duration::from_millis(2100));
        bench.run(10);
        assert_eq!(bench.sealed_for(1), vec![["a", "b"]; 50]);
        assert!(bench.questions_to("c") + bench.questions_to("d") <= 10);

        bench.down.clear();
        bench.run(10);
        bench.run(10);
        assert_eq!(["a", "b", "c", "d"].map(|it| bench.questions_to(it)), [0, 0, 50, 50]);
    }

    #[test]
    fn a_witness_that_has_got_its_backlog_signs_the_newest_heads_without_a_rest() {
        for silent_ms in (4000..20_000).step_by(700) {
            let mut bench = Bench::with(Timers::DEFAULT, 10);
            bench.down = vec!["a"];
            bench.subscribe(1, 1, &["a", "b"], 2);
            bench.run_for(Duration::from_millis(silent_ms));
            bench.down.clear();
            for ((at, number), answer) in std::mem::take(&mut bench.answers) {
                let (at, answer) = match answer {
                    Input::Answer(round, name, None) => {
                        (bench.now, Input::Answer(round, name.clone(), Some(name)))
                    }
                    other => (at, other),
                };
                bench.answers.insert((at, number), answer);
            }
            bench.run(2);
            bench.run(1);
            assert_eq!(bench.sealed_for(1).len(), 5, "after {silent_ms} ms");
        }
    }

    #[test]
    fn witnesses_that_have_become_slow_at_different_times_sign_the_same_rounds() {
        let mut bench = Bench::with(Timers::DEFAULT, 10);
        bench.delay_ms = 700;
        bench.subscribe(1, 1, &["a"], 1);
        bench.run_for(Duration::from_millis(2500));
        bench.subscribe(2, 2, &["b"], 1);
        bench.run_for(Duration::from_millis(2300));
        bench.subscribe(3, 3, &["a", "b", "c"], 3);
        bench.run(5);
        bench.run(10);
        assert_eq!((bench.sealed_for(3).len(), bench.questions_to("a")), (10, 10));
    }

    #[test]
    fn a_silent_witness_is_replaced_within_its_round_and_is_then_left_alone() {
        let mut bench = Bench::new(10);
        bench.down = vec!["a"];
        bench.subscribe(1, 1, &["a", "b", "c"], 2);
        bench.run(10);
        assert_eq!(bench.sealed_for(1), vec![["b", "c"]; 10]);
        assert_eq!(bench.questions_to("a"), 1);
    }

    #[test]
    fn a_member_whose_witnesses_are_mostly_cut_off_is_served_in_its_first_round() {
        let mut bench = Bench::new(10);
        bench.down = vec!["a", "b", "c", "d", "e", "f"];
        bench.subscribe(1, 1, &["a", "b", "c", "d", "e", "f", "g", "h", "i"], 3);
        bench.run(1);
        assert_eq!(bench.sealed_for(1), [["g", "h", "i"]]);
    }

    #[test]
    fn any_number_of_untried_witnesses_that_are_cut_off_cost_one_hedge() {
        let mut bench = Bench::with(Timers::DEFAULT, 10);
        bench.down = vec!["c", "d", "e", "f", "g"];
        bench.subscribe(1, 1, &["a", "b", "c", "d", "e", "f", "g", "h", "i"], 3);
        bench.run_for(Timers::DEFAULT.feed.feed_hedge + Duration::from_millis(100));
        assert_eq!(bench.sealed_for(1).first(), Some(&vec!["a", "b", "h"]));
        bench.run(1);
        bench.run(10);
        assert_eq!(["c", "g", "h", "i"].map(|it| bench.questions_to(it)), [0, 0, 50, 0]);
    }

    #[test]
    fn a_member_that_is_short_of_witnesses_gets_nothing_until_they_are_back_and_holds_up_no_other()
    {
        let mut bench = Bench::new(10);
        bench.down = vec!["a"];
        bench.subscribe(1, 1, &["a", "b"], 2);
        bench.subscribe(2, 2, &["b"], 1);
        bench.run(20);
        assert_eq!([1, 2].map(|id| bench.sealed_for(id).len()), [0, 20]);
        assert!(bench.questions_to("a") < 15, "a witness that is down is asked less often");

        bench.down.clear();
        bench.run(15);
        bench.run(5);
        assert_eq!(bench.sealed_for(1).len(), 5);
    }

    #[test]
    fn a_member_that_comes_in_the_middle_of_a_round_does_not_wait_for_the_next() {
        let mut bench = Bench::new(10);
        bench.subscribe(1, 1, &["a", "b"], 2);
        bench.run_for(Timers::DEFAULT.feed.feed_round / 4);
        bench.subscribe(2, 2, &["a", "b"], 2);
        bench.subscribe(3, 3, &["a", "c"], 2);
        bench.run_for(Timers::DEFAULT.feed.feed_round / 4);
        assert_eq!([1, 2, 3].map(|id| bench.sealed_for(id).len()), [0, 1, 1]);
        assert_eq!(["a", "b", "c"].map(|it| bench.questions_to(it)), [0, 0, 1]);
    }

    #[test]
    fn a_witness_that_alone_calls_the_heads_outdated_serves_only_members_that_need_it() {
        let mut bench = Bench::new(10);
        bench.gloomy = vec!["a"];
        bench.subscribe(1, 1, &["a", "b", "c"], 2);
        bench.subscribe(2, 2, &["a", "b"], 2);
        bench.run(10);
        assert_eq!(bench.sealed_for(1), vec![["b", "c"]; 10]);
        assert_eq!(bench.sealed_for(2), vec![["a", "b"]; 10]);

        bench.down = vec!["c"];
        bench.run(10);
        assert_eq!(bench.sealed_for(1), vec![["a", "b"]; 10]);
    }

    #[test]
    fn a_dissenting_witness_is_left_out_of_rounds_that_overlap_too() {
        let mut bench = Bench::with(Timers::DEFAULT, 10);
        (bench.gloomy, bench.delay_ms) = (vec!["a"], 300);
        bench.subscribe(1, 1, &["a", "b", "c"], 2);
        bench.run(3);
        bench.run(10);
        assert_eq!(bench.sealed_for(1), vec![["b", "c"]; 50]);
    }

    #[test]
    fn no_further_witnesses_are_asked_when_all_call_the_heads_outdated() {
        let mut bench = Bench::new(10);
        bench.gloomy = vec!["a", "b", "c"];
        bench.subscribe(1, 1, &["a", "b", "c"], 2);
        bench.run(10);
        assert_eq!((bench.sealed_for(1).len(), bench.questions_to("c")), (10, 0));
    }

    #[test]
    fn five_rounds_a_second_go_on_through_silence_dissent_and_recovery() {
        let mut bench = Bench::with(Timers::DEFAULT, 10);
        bench.subscribe(1, 1, &["a", "b", "c"], 2);
        bench.subscribe(2, 2, &["a", "b"], 2);
        let mut after = |down: &[&'static str], gloomy: &[&'static str], seconds| {
            (bench.down, bench.gloomy) = (down.into(), gloomy.into());
            bench.run(seconds);
            bench.run(10);
            let sealed =
                [1, 2].map(|id| Vec::from_iter(bench.sealed_for(id).iter().map(|it| it.concat())));
            (sealed, ["a", "c"].map(|it| bench.questions_to(it)))
        };
        let (sealed, [_, to_c]) = after(&[], &["a", "b", "c"], 2);
        assert_eq!(sealed, [["ab"; 50]; 2]);
        assert_eq!(to_c, 0, "no further witness is asked if all dissent");

        let (sealed, [to_a, _]) = after(&["a"], &[], 5);
        assert_eq!(sealed, [vec!["bc"; 50], vec![]]);
        assert!(to_a < 8, "a witness that is down is asked less often, not {to_a} times");

        assert_eq!(after(&[], &["a"], 15).0, [["bc"; 50], ["ab"; 50]]);

        // A round that waits for the silent witness is overtaken by the next.
        let (sealed, [_, to_c]) = after(&["c"], &["a"], 5);
        assert_eq!(sealed, [vec!["ab"; 50 - to_c], vec!["ab"; 50]]);
        assert!(to_c < 8, "{to_c}");
    }

    #[test]
    fn one_address_cannot_keep_all_the_places() {
        let mut bench = Bench::new(4);
        (1..=5).for_each(|id| bench.subscribe(id, 66, &["a"], 1));
        (6..=8).for_each(|id| bench.subscribe(id, 7, &["a"], 1));
        bench.run(1);
        bench.actions.retain(|action| matches!(action, Action::Dismiss(_)));
        assert_eq!(bench.actions, [5, 4, 3, 8].map(|id| Action::Dismiss(FeedId(id))));
    }

    #[test]
    fn a_publisher_without_members_does_nothing() {
        let mut bench = Bench::new(4);
        bench.subscribe(1, 1, &["a"], 1);
        bench.run(2);
        bench.publisher.handle(bench.now, Input::Unsubscribed(FeedId(1)));
        bench.run(1);
        bench.run(10);
        assert_eq!((bench.publisher.poll_timeout(), bench.actions), (None, Vec::new()));
    }
}
