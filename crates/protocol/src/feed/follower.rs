//! The member's side of the feed: which resident to follow, and when to look for another.
//!
//! A feeder can prove nothing false, but it can fall silent or keep a member on an old branch. So
//! the member watches the time up to which its witnesses call the feed complete. When that stops
//! advancing, or a busy feed misses its next round, it tries another feed beside the first, and keeps the fresher one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use roomstate_event::ServerName;

use crate::{Backoff, Random, Time, Timers};

/// How many residents a member remembers, and how many it takes from one referral.
const MAX_RESIDENTS: usize = 64;
const MAX_REFERRALS: usize = 16;
/// So many of the most promising residents are probed when a feed is silent.
const PROBED: usize = 8;

/// What has happened.
#[derive(Clone, Debug)]
pub enum Input {
    /// A feeder has sent something.
    Heard(ServerName),
    /// A feeder has proven heads that the member's witnesses called complete this long ago.
    Proven(ServerName, Duration),
    /// The heads that it has just proven are new, so its next update is due a round later.
    Advanced(ServerName),
    /// A feed was refused, has broken, or has sent something false. The feeder may name others.
    Ended(ServerName, Vec<ServerName>),
    /// A witness has answered [`Action::AskWitnesses`] with these residents.
    Referred(ServerName, Vec<ServerName>),
    /// A resident has answered [`Action::Probe`].
    Reached(ServerName),
    /// A witness has answered that this server is no longer in the room.
    CalledRemoved(ServerName),
    /// The time that `poll_timeout` named has come.
    Timeout,
}

/// What the driver must do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Ask this resident for its feed.
    Open(ServerName),
    /// Hang up on this resident.
    Close(ServerName),
    /// Find out which of these residents are in reach.
    Probe(Vec<ServerName>),
    /// Ask these witnesses for residents, and whether this server is still in the room.
    AskWitnesses(Vec<ServerName>),
    /// Enough witnesses have said that this server has lost its place. Nothing follows this.
    Removed,
}

/// A member's choice of its feeder.
pub struct Follower {
    timers: Timers,
    random: Random,
    witnesses: BTreeSet<ServerName>,
    threshold: usize,
    residents: BTreeMap<ServerName, Resident>,
    /// The feed that is kept, and perhaps one that is on trial.
    feeds: Vec<Feed>,
    /// While a feed is audible but stale, the witnesses may be down, and searching will not help.
    trials: Pace,
    questions: Pace,
    /// The witnesses that have not been asked in the present turn, the next one last.
    unasked: Vec<ServerName>,
    has_asked_only_one: bool,
    called_removed: BTreeSet<ServerName>,
    has_ended: bool,
    timeout: Option<Time>,
    actions: VecDeque<Action>,
}

struct Resident {
    pace: Pace,
    /// A hostile contact can name any servers, so those that a witness has named are tried first.
    is_named_by_witness: bool,
    /// A random rank, which spreads members over the residents.
    rank: u32,
    probed_at: Option<Time>,
    /// Whether it has yet to answer the last probe.
    is_silent: bool,
}

struct Feed {
    resident: ServerName,
    opened: Time,
    heard: Option<Time>,
    fresh_until: Option<Time>,
    /// When the member last took its heads.
    proven_at: Option<Time>,
    /// When its next update is overdue, if the last one was new.
    overdue_at: Option<Time>,
    has_been_fresh: bool,
}

/// Something that is done less and less often while it does not help.
struct Pace {
    backoff: Backoff,
    not_before: Time,
}

impl Follower {
    /// Begins to follow a room, of which these `residents` are known. Its `last_feeder` is tried first.
    pub fn new(
        now: Time,
        timers: Timers,
        random: Random,
        (witnesses, threshold): (BTreeSet<ServerName>, usize),
        residents: Vec<ServerName>,
        last_feeder: Option<ServerName>,
    ) -> Self {
        let mut follower = Self {
            trials: Pace::new(&timers),
            questions: Pace::new(&timers),
            timers,
            random,
            witnesses: witnesses.clone(),
            threshold,
            residents: BTreeMap::new(),
            feeds: Vec::new(),
            unasked: Vec::new(),
            has_asked_only_one: false,
            called_removed: BTreeSet::new(),
            has_ended: false,
            timeout: None,
            actions: VecDeque::new(),
        };
        witnesses.into_iter().chain(residents).for_each(|name| follower.learn(name, false));
        match last_feeder.filter(|it| follower.residents.contains_key(it)) {
            Some(feeder) => follower.open(now, feeder),
            None => _ = follower.open_next(now),
        }
        follower.handle(now, Input::Timeout);
        follower
    }

    /// Tells the follower what has happened.
    pub fn handle(&mut self, now: Time, input: Input) {
        if self.has_ended {
            return;
        }
        match input {
            Input::Heard(name) => self.feed(&name).into_iter().for_each(|it| it.heard = Some(now)),
            Input::Proven(name, age) => self.note_proof(now, &name, age),
            Input::Advanced(name) => {
                let overdue_at = Some(now + self.timers.feed.feed_overdue);
                self.feed(&name).into_iter().for_each(|feed| feed.overdue_at = overdue_at);
            }
            Input::Ended(name, referrals) => {
                self.drop_feed(now, &name);
                referrals.into_iter().take(MAX_REFERRALS).for_each(|it| self.learn(it, false));
            }
            Input::Referred(witness, residents) => {
                self.called_removed.remove(&witness);
                residents.into_iter().take(MAX_REFERRALS).for_each(|it| self.learn(it, true));
            }
            Input::Reached(name) => {
                _ = self.residents.entry(name).and_modify(|it| it.is_silent = false)
            }
            Input::CalledRemoved(witness) => {
                let is_first = self.called_removed.is_empty() && self.witnesses.contains(&witness);
                self.called_removed.extend(self.witnesses.get(&witness).cloned());
                if is_first && self.has_asked_only_one {
                    self.ask_witnesses(false);
                }
            }
            Input::Timeout => {}
        }
        if self.called_removed.len() >= self.threshold {
            (self.has_ended, self.timeout) = (true, None);
            return self.actions.push_back(Action::Removed);
        }
        self.search_if_need_be(now);
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// When to call [`handle`](Self::handle) with [`Input::Timeout`].
    pub fn poll_timeout(&self) -> Option<Time> {
        self.timeout
    }

    /// The resident whose feed is audible and the freshest. If all are stale, as in a heal, it is the one
    /// whose heads the member has, since it may have to refuse the others'.
    pub fn feeder(&self, now: Time) -> Option<&ServerName> {
        let audible = self.feeds.iter().filter(|it| it.heard.is_some() && now < self.silent_at(it));
        let rank = |feed: &&Feed| (feed.fresh_until.filter(|until| now < *until), feed.proven_at);
        audible.max_by_key(rank).map(|feed| &feed.resident)
    }

    /// Whether a resident's open feed has proven fresh heads. Anybody can send heartbeats, and a
    /// banned server can prove old heads.
    pub fn has_been_fresh(&self, resident: &ServerName) -> bool {
        self.feeds.iter().any(|feed| feed.resident == *resident && feed.has_been_fresh)
    }

    /// The residents that are known, the most promising first.
    pub fn residents(&self) -> Vec<ServerName> {
        let mut residents: Vec<_> = self.residents.iter().collect();
        residents.sort_by_key(|(name, resident)| {
            // A feeder cannot count as a witness, so following one leaves fewer to spare.
            let is_witness = self.witnesses.contains(*name);
            let failures = resident.pace.backoff.failures() + 2 * u32::from(resident.is_silent);
            (failures, !resident.is_named_by_witness, is_witness, resident.rank)
        });
        residents.into_iter().map(|(name, _)| name.clone()).collect()
    }

    fn feed(&mut self, name: &ServerName) -> Option<&mut Feed> {
        self.feeds.iter_mut().find(|feed| feed.resident == *name)
    }

    fn learn(&mut self, name: ServerName, is_named_by_witness: bool) {
        let is_named_by_witness = is_named_by_witness && !self.witnesses.contains(&name);
        let (pace, rank) = (Pace::new(&self.timers), self.random.random());
        let unknown =
            Resident { pace, is_named_by_witness, rank, probed_at: None, is_silent: false };
        self.residents.entry(name).or_insert(unknown).is_named_by_witness |= is_named_by_witness;
        if self.residents.len() > MAX_RESIDENTS {
            let is_spare = |name: &ServerName| {
                !self.witnesses.contains(name) && self.feeds.iter().all(|it| it.resident != *name)
            };
            let worst = self.residents().into_iter().rev().find(is_spare);
            worst.and_then(|worst| self.residents.remove(&worst));
        }
    }

    fn note_proof(&mut self, now: Time, name: &ServerName, age: Duration) {
        let until = now + self.timers.feed.member_stale - age;
        let Some(feed) = self.feed(name) else { return };
        (feed.heard, feed.fresh_until) = (Some(now), feed.fresh_until.max(Some(until)));
        (feed.proven_at, feed.overdue_at) = (Some(now), None);
        if until <= now {
            return;
        }
        feed.has_been_fresh = true;
        let others = self.feeds.iter().filter(|feed| feed.resident != *name);
        let staler = others.filter(|it| it.fresh_until < Some(until) && self.fails_at(it) <= now);
        let staler = Vec::from_iter(staler.map(|feed| feed.resident.clone()));
        staler.into_iter().for_each(|other| self.close(now, other));
        // The feed that was kept has recovered, so the one on trial is not needed.
        if let [kept, on_trial] = &self.feeds[..]
            && kept.resident == *name
        {
            self.close(now, on_trial.resident.clone());
        }
        if let Some(resident) = self.residents.get_mut(name) {
            resident.pace.backoff.reset();
            resident.is_silent = false;
        }
        self.trials.backoff.reset();
        self.questions.backoff.reset();
        self.called_removed.clear();
    }

    fn silent_at(&self, feed: &Feed) -> Time {
        let timers = &self.timers.feed;
        let is_outrun = |own: &Resident| {
            own.is_silent
                && self.unopened().any(|it| {
                    !it.is_silent
                        && it.probed_at >= own.probed_at
                        && it.pace.backoff.failures() == 0
                })
        };
        match feed.heard {
            Some(heard) => heard + timers.feed_silence,
            None if self.residents.get(&feed.resident).is_some_and(is_outrun) => {
                feed.opened + timers.member_hedge
            }
            None => feed.opened + timers.feed_opening,
        }
    }

    /// When a feed stops being good enough, unless more comes.
    fn fails_at(&self, feed: &Feed) -> Time {
        let at = self.silent_or_stale_at(feed);
        feed.overdue_at.map_or(at, |overdue_at| overdue_at.min(at))
    }

    fn silent_or_stale_at(&self, feed: &Feed) -> Time {
        self.silent_at(feed).min(
            feed.fresh_until.unwrap_or_default().max(feed.opened + self.timers.feed.feed_trial),
        )
    }

    fn search_if_need_be(&mut self, now: Time) {
        self.timeout = self.feeds.iter().map(|feed| self.fails_at(feed)).max();
        if self.timeout.is_some_and(|fails_at| now < fails_at) {
            return;
        }
        let feeder = self.feeder(now).cloned();
        // When a popular witness is slow, all feeds are overdue at once. It must not be asked then.
        let lost_at = self.feeds.iter().map(|feed| self.silent_or_stale_at(feed)).max();
        if self.questions.not_before.max(lost_at.unwrap_or(now)) <= now {
            self.questions.rest(now, &mut self.random);
            self.ask_witnesses(feeder.is_some() && self.called_removed.is_empty());
        }
        let has_silent_feed = self.feeds.iter().any(|feed| self.silent_at(feed) <= now);
        let freshest = self.feeds.iter().max_by_key(|feed| feed.fresh_until);
        let kept = feeder.clone().or_else(|| freshest.map(|feed| feed.resident.clone()));
        // A connection can die without a word, so a feed that stays silent is opened anew.
        let is_worthless = |feed: &&Feed| {
            Some(&feed.resident) != kept.as_ref()
                || self.silent_at(feed) + self.timers.feed.member_stale <= now
        };
        let worthless = self.feeds.iter().filter(is_worthless).map(|feed| feed.resident.clone());
        Vec::from_iter(worthless).into_iter().for_each(|name| self.close(now, name));

        let may_try_at = if feeder.is_some() { self.trials.not_before } else { now };
        if may_try_at <= now && self.open_next(now) {
            if has_silent_feed {
                self.probe(now);
            }
            self.trials.rest(now, &mut self.random);
            self.timeout = self.feeds.last().map(|feed| self.fails_at(feed));
            return;
        }
        let rested_at = self.unopened().map(|resident| resident.pace.not_before).min();
        let silent_at = self.feeds.iter().map(|feed| self.silent_at(feed));
        let changes = silent_at.flat_map(|at| [at, at + self.timers.feed.member_stale]);
        let times = changes.chain(rested_at.map(|at| at.max(may_try_at)));
        self.timeout =
            times.chain([self.questions.not_before]).chain(lost_at).filter(|at| *at > now).min();
    }

    /// In an overloaded room all members are stale at once, although their feeders are audible. Each
    /// then asks `only_one` witness at a time, or the popular ones would have no time for anything else.
    fn ask_witnesses(&mut self, only_one: bool) {
        if self.unasked.is_empty() || !only_one {
            self.unasked = Vec::from_iter(self.witnesses.iter().cloned());
            self.unasked.shuffle(&mut self.random);
        }
        self.has_asked_only_one = only_one;
        let first = if only_one { self.unasked.len().saturating_sub(1) } else { 0 };
        self.actions.push_back(Action::AskWitnesses(self.unasked.split_off(first)));
    }

    /// In a partition half of the residents are out of reach, and trying each in turn would take seconds.
    fn probe(&mut self, now: Time) {
        let (mut names, pause) = (self.residents(), *self.timers.feed.feed_search.end());
        names.truncate(PROBED);
        names.retain(|name| {
            let is_due = |it: &&mut Resident| it.probed_at.is_none_or(|at| at + pause <= now);
            let resident = self.residents.get_mut(name).filter(is_due);
            resident.map(|it| (it.probed_at, it.is_silent) = (Some(now), true)).is_some()
        });
        self.actions.extend((!names.is_empty()).then_some(Action::Probe(names)));
    }

    fn unopened(&self) -> impl Iterator<Item = &Resident> {
        let is_open = |name: &ServerName| self.feeds.iter().any(|feed| feed.resident == *name);
        self.residents.iter().filter(move |(name, _)| !is_open(name)).map(|(_, resident)| resident)
    }

    fn open_next(&mut self, now: Time) -> bool {
        let is_free = |name: &ServerName| {
            self.residents[name].pace.not_before <= now
                && self.feeds.iter().all(|feed| feed.resident != *name)
        };
        let next = self.residents().into_iter().find(is_free);
        next.map(|resident| self.open(now, resident)).is_some()
    }

    fn open(&mut self, now: Time, resident: ServerName) {
        self.actions.push_back(Action::Open(resident.clone()));
        self.feeds.push(Feed {
            resident,
            opened: now,
            heard: None,
            fresh_until: None,
            proven_at: None,
            overdue_at: None,
            has_been_fresh: false,
        });
    }

    fn close(&mut self, now: Time, name: ServerName) {
        self.drop_feed(now, &name);
        self.actions.push_back(Action::Close(name));
    }

    fn drop_feed(&mut self, now: Time, name: &ServerName) {
        let was_unheard = self.feed(name).is_some_and(|feed| feed.heard.is_none());
        self.feeds.retain(|feed| feed.resident != *name);
        if let Some(resident) = self.residents.get_mut(name) {
            // Such a trial does not show that the witnesses are to blame.
            if was_unheard && resident.pace.backoff.failures() == 0 {
                self.trials = Pace::new(&self.timers);
            }
            resident.pace.rest(now, &mut self.random);
        }
    }
}

impl Pace {
    fn new(timers: &Timers) -> Self {
        Self { backoff: Backoff::new(&timers.feed.feed_search), not_before: Time::ZERO }
    }

    fn rest(&mut self, now: Time, random: &mut Random) {
        self.not_before = now + self.backoff.fail(random);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const TICK: Duration = Duration::from_millis(250);

    /// How a resident feeds. Its name's first letter says which.
    fn reaction(name: &ServerName, now: Time, witnesses_are_up: bool) -> Option<Input> {
        match name.as_bytes()[0] {
            b'h' | b'w' if witnesses_are_up => Some(Input::Proven(name.clone(), Duration::ZERO)),
            b'h' | b'w' | b'b' => Some(Input::Heard(name.clone())),
            b'o' => Some(Input::Proven(name.clone(), now.since(Time::ZERO))),
            b'r' => Some(Input::Ended(name.clone(), Vec::new())),
            _ => None,
        }
    }

    /// A member among residents that are **h**onest, **w**itnesses, send only **b**eats, stay on an
    /// **o**ld branch, **r**efuse, or are **d**ead.
    struct Bench {
        follower: Follower,
        now: Time,
        open: BTreeSet<ServerName>,
        witnesses_name: Vec<ServerName>,
        witnesses_are_up: bool,
        actions: Vec<Action>,
    }

    impl Bench {
        fn new(seed: u64, known: &[&str], witnesses_name: &[&str]) -> Self {
            let names =
                |names: &[&str]| Vec::from_iter(names.iter().map(|it| ServerName::from(*it)));
            let (now, random) =
                (Time::ZERO + Duration::from_secs(100), Random::seed_from_u64(seed));
            let policy = (names(&["w1", "w2", "w3"]).into_iter().collect(), 2);
            let follower = Follower::new(now, Timers::DEFAULT, random, policy, names(known), None);
            let (open, actions, witnesses_name) =
                (BTreeSet::new(), Vec::new(), names(witnesses_name));
            Self { follower, now, open, witnesses_name, witnesses_are_up: true, actions }
        }

        fn run(&mut self, seconds: u32) -> Option<&str> {
            for _ in 0..seconds * 4 {
                while let Some(action) = self.follower.poll_action() {
                    self.act(&action);
                    self.actions.push(action);
                }
                assert!(self.open.len() <= 2, "{:?}", self.open);
                assert!(self.follower.poll_timeout().is_some_and(|at| at > self.now));
                self.now = self.now + TICK;
                for name in self.open.clone() {
                    let Some(input) = reaction(&name, self.now, self.witnesses_are_up) else {
                        continue;
                    };
                    self.open.retain(|it| *it != name || !matches!(input, Input::Ended(..)));
                    self.follower.handle(self.now, input);
                }
                if self.follower.poll_timeout().is_some_and(|at| at <= self.now) {
                    self.follower.handle(self.now, Input::Timeout);
                }
            }
            self.follower.feeder(self.now).map(ServerName::as_str)
        }

        fn asked(&self) -> Vec<&str> {
            let asked = self.actions.iter().flat_map(|action| match action {
                Action::AskWitnesses(names) => &names[..],
                _ => &[],
            });
            asked.map(ServerName::as_str).collect()
        }

        fn act(&mut self, action: &Action) {
            match action {
                Action::Open(name) => assert!(self.open.insert(name.clone())),
                Action::Close(name) => drop(self.open.remove(name)),
                Action::Probe(names) => {
                    for name in names.iter().filter(|name| !name.starts_with("dead")) {
                        self.follower.handle(self.now, Input::Reached(name.clone()));
                    }
                }
                Action::AskWitnesses(_) if self.witnesses_are_up => {
                    let referral = Input::Referred("w1".into(), self.witnesses_name.clone());
                    self.follower.handle(self.now, referral);
                }
                Action::AskWitnesses(_) | Action::Removed => {}
            }
        }
    }

    #[test]
    fn a_member_stays_with_an_honest_feeder_that_is_not_its_witness_and_asks_nobody() {
        for seed in 0..20 {
            let mut bench = Bench::new(seed, &["honest"], &[]);
            assert_eq!(bench.run(60), Some("honest"));
            assert_eq!(bench.actions, [Action::Open("honest".into())]);
        }
    }

    #[test]
    fn sixteen_useless_residents_from_a_hostile_contact_cost_a_member_seconds() {
        for kind in ["beats", "old", "refuses", "dead"] {
            let known = Vec::from_iter((0..16).map(|number| format!("{kind}{number}")));
            let mut bench =
                Bench::new(1, &Vec::from_iter(known.iter().map(String::as_str)), &["honest"]);
            assert_eq!(bench.run(7), Some("honest"), "{kind}");
            assert_eq!(bench.run(1), Some("honest"), "{kind}");
            assert_eq!(Vec::from_iter(&bench.open), [&ServerName::from("honest")]);
        }
    }

    #[test]
    fn residents_that_are_cut_off_are_not_tried_one_by_one() {
        let all = ["dead1", "dead2", "dead3", "dead4", "dead5", "dead6", "honest"];
        for seed in 0..20 {
            assert!(Bench::new(seed, &all, &all).run(3).is_some(), "{seed}");
        }
    }

    #[test]
    fn a_feeder_that_stops_in_a_busy_room_is_left_before_the_member_is_stale_and_nobody_is_asked() {
        let mut bench = Bench::new(1, &["beats"], &[]);
        let (feeder, now) = (ServerName::from("beats"), bench.now);
        bench.follower.handle(now, Input::Proven(feeder.clone(), Duration::ZERO));
        bench.follower.handle(now, Input::Advanced(feeder));
        assert!(bench.run(3).is_some_and(|name| name.starts_with('w')));
        assert_eq!(bench.open.len(), 1);
        assert_eq!(bench.asked(), [""; 0]);
    }

    #[test]
    fn of_two_stale_feeds_the_one_whose_heads_the_member_has_is_kept() {
        let mut bench = Bench::new(1, &["beats1", "beats2"], &[]);
        bench.witnesses_are_up = false;
        let first = ServerName::from(bench.run(1).unwrap());
        bench.follower.handle(bench.now, Input::Proven(first.clone(), Duration::from_secs(10)));
        bench.run(3);
        let second = bench.open.iter().find(|name| **name != first).unwrap().clone();
        bench.follower.handle(bench.now, Input::Proven(second.clone(), Duration::from_secs(20)));
        assert_eq!(bench.run(10), Some(second.as_str()));
    }

    #[test]
    fn a_witness_feeds_when_no_other_resident_does() {
        assert!(Bench::new(1, &["dead"], &[]).run(5).is_some_and(|name| name.starts_with('w')));
    }

    #[test]
    fn while_the_witnesses_are_down_the_feeder_is_kept_and_the_search_slows_down() {
        let mut bench = Bench::new(1, &["h1", "h2", "h3"], &[]);
        let first = bench.run(5).map(String::from);
        bench.witnesses_are_up = false;
        assert_eq!(bench.run(300).map(String::from), first);
        assert!(bench.actions.len() < 130, "{} actions", bench.actions.len());

        bench.witnesses_are_up = true;
        assert_eq!(bench.run(2).map(String::from), first);
        assert_eq!(bench.open.len(), 1);
    }

    #[test]
    fn a_stale_member_that_hears_its_feeder_asks_one_witness_at_a_time_until_one_calls_it_removed()
    {
        let mut bench = Bench::new(1, &["honest"], &[]);
        bench.run(5);
        bench.witnesses_are_up = false;
        while bench.asked().len() < 3 {
            bench.run(1);
        }
        assert_eq!(BTreeSet::from_iter(&bench.asked()[..3]).len(), 3);
        let is_for_all = |it: &Action| matches!(it, Action::AskWitnesses(all) if all.len() > 1);
        assert!(!bench.actions.iter().any(is_for_all));

        bench.follower.handle(bench.now, Input::CalledRemoved("w2".into()));
        assert!(std::iter::from_fn(|| bench.follower.poll_action()).any(|it| is_for_all(&it)));
    }

    #[test]
    fn only_the_threshold_of_witnesses_can_say_that_a_member_was_removed() {
        let Bench { mut follower, now, .. } = Bench::new(1, &["honest"], &[]);
        let mut is_removed_after = |input| {
            follower.handle(now, input);
            std::iter::from_fn(|| follower.poll_action()).any(|action| action == Action::Removed)
        };
        for name in ["honest", "stranger", "w1", "w1"] {
            assert!(!is_removed_after(Input::CalledRemoved(name.into())));
        }
        assert!(!is_removed_after(Input::Referred("w1".into(), Vec::new())));
        assert!(!is_removed_after(Input::CalledRemoved("w2".into())));
        assert!(is_removed_after(Input::CalledRemoved("w3".into())));
    }
}
