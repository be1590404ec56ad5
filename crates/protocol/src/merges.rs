//! Whose turn it is for a merge that takes long.
//!
//! Whoever sends an event chooses its parents, so anybody in a room can ask for seconds of work. A
//! room has two lanes, and works on one merge at a time in each. The merges of a heal therefore
//! never wait for one with an ancient parent.
//!
//! The servers that pay for merges stand in line, with one place for each address. So a server's merge waits for
//! one merge of each other server of its kind at most, however many those have asked for.
//!
//! What is pushed to a resident is new work for all the others, once that resident has built on it. So
//! it gets one turn in four while we have yet to catch up with what we fetch. Otherwise each resident
//! could be kept busy with merges of its own, and fall ever further behind the others.
//!
//! Nothing tells a hostile server that we fetch from apart from an honest one that has been sent its
//! merges. So a resident builds on one maker's merges only as fast as all others can follow.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use roomstate_event::{EventId, ServerName};

use crate::admission::{Sender, Source};
use crate::budget::{Account, RELAY_DIVISOR};
use crate::{Time, Timers};

/// How many merges of servers that we fetch from go before one of a server that has pushed its own.
const FETCHED_PER_PUSHED: u32 = 3;

/// New events build on a maker's merges while those take no more than one part in so many of the time.
const BUILT_ON_DIVISOR: u32 = 20;

/// The most that one merge counts for. Otherwise the one merge of a heal would be too many on a slow machine.
const LONGEST_COUNTED: Duration = Duration::from_millis(500);

/// How many sets of parents are remembered to have counted against a maker.
const MOST_COUNTED: usize = 64;

/// Who answers for a large merge's being made.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Maker {
    /// The server that signed it, by its address if we know that.
    Origin(Account),
    /// All that one deliverer brings of names that we have never met. It may be an honest relay, so
    /// its own merges count apart.
    UnmetBehind(Account),
}

/// How far apart the parents of a large merge are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// As far as the two sides of a partition.
    Ordinary,
    /// So far that the merge costs about as much as the whole room.
    Ancient,
}

/// What needs a merge, with the least urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// A request, which its sender can repeat.
    Question,
    /// An event that its origin is delivering, and can deliver again.
    Event,
    /// An event that waits here, and that some server has resolved or says that it has. If we rested,
    /// the little work that may wait would keep the state changing for minutes.
    ResolvedElsewhere,
    /// The same, and others wait for it. This only orders the merges of one payer.
    Awaited,
}

/// A merge that somebody needs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// Its lane.
    pub lane: Lane,
    /// What needs it.
    pub need: Need,
    /// The server that signed the event, or asked the question.
    pub origin: ServerName,
    /// The server whose budget the merge takes.
    pub payer: Sender,
    /// Whose place in line it takes. That is the payer's address, if we know it.
    pub place: Account,
    /// Who answers for its being made.
    pub maker: Maker,
    /// The events to merge.
    pub parents: Vec<EventId>,
}

/// One room's lanes.
#[derive(Debug, Default)]
pub struct MergeLanes {
    lanes: [Turns; 2],
    debts: HashMap<Maker, Debt>,
}

/// What a maker's recent merges have taken.
#[derive(Debug)]
struct Debt {
    /// When they will have been no more than its share of the time.
    paid_off_at: Time,
    longest_merge: Duration,
    /// The parents of the last merges that have counted.
    counted: VecDeque<Vec<EventId>>,
}

impl Debt {
    fn excess(&self, now: Time, timers: &Timers) -> Duration {
        self.paid_off_at.since(now).saturating_sub(timers.admission.budget_burst)
    }
}

#[derive(Debug, Default)]
struct Turns {
    is_busy: bool,
    next: Option<(Rank, Request)>,
    line: HashMap<Account, Place>,
    places_given: u64,
    /// How many merges have begun since the last that a server has pushed.
    since_pushed: u32,
    /// Until when the lane rests, and each origin that it has served lately.
    rests_until: Time,
    resting: HashMap<ServerName, Time>,
}

/// The greatest goes first: its class of need, whether its kind of payer is due, its payer's place, and its need. Among equals it is the
/// one that asked first, so that no supply of newer merges keeps an old one waiting.
type Rank = (Need, bool, Reverse<u64>, Need);

#[derive(Debug)]
struct Place {
    number: u64,
    /// Whether its holder has asked since the last merge began. Otherwise it loses the place.
    is_wanted: bool,
}

impl Request {
    /// Only a server that has come to us has an address.
    fn is_pushed(&self) -> bool {
        self.payer.address.is_some()
    }
}

impl Lane {
    /// The rest after a merge, as a multiple of the time that it took: for all origins together,
    /// and for the merge's own.
    fn rests(self) -> [u32; 2] {
        match self {
            Self::Ordinary => [0, 3],
            Self::Ancient => [9, 39],
        }
    }
}

impl MergeLanes {
    /// How long a merge in this lane has to wait because of earlier ones. Zero if it does not.
    pub fn rest(&self, now: Time, lane: Lane, need: Need, origin: &str) -> Duration {
        let turns = &self.lanes[lane as usize];
        let own = turns.resting.get(origin).copied().unwrap_or_default();
        match need {
            Need::Question | Need::Event => turns.rests_until.max(own).since(now),
            Need::ResolvedElsewhere | Need::Awaited => Duration::ZERO,
        }
    }

    /// Puts a request's payer in line, unless the request has to [rest](Self::rest) for the time that
    /// is returned. The request is the next if its lane is free and nothing outranks it. Otherwise
    /// it is forgotten, and must be made again when a merge has ended.
    pub fn ask(&mut self, now: Time, request: Request) -> Duration {
        let rest = self.rest(now, request.lane, request.need, &request.origin);
        if !rest.is_zero() {
            return rest;
        }
        let turns = &mut self.lanes[request.lane as usize];
        turns.places_given += 1;
        let last = Place { number: turns.places_given, is_wanted: true };
        let place = turns.line.entry(request.place.clone()).or_insert(last);
        place.is_wanted = true;
        let is_due = request.is_pushed() == (turns.since_pushed >= FETCHED_PER_PUSHED);
        let rank = (
            request.need.min(Need::ResolvedElsewhere),
            is_due,
            Reverse(place.number),
            request.need,
        );
        if !turns.is_busy && turns.next.as_ref().is_none_or(|(best, _)| rank > *best) {
            turns.next = Some((rank, request));
        }
        Duration::ZERO
    }

    /// Whether [`begin_next`](Self::begin_next) has a merge to give.
    pub fn has_next(&self) -> bool {
        self.lanes.iter().any(|turns| turns.next.is_some())
    }

    /// A merge to work out now. Its lane is busy until [`end`](Self::end).
    pub fn begin_next(&mut self) -> Option<Request> {
        let turns = self.lanes.iter_mut().find(|turns| turns.next.is_some())?;
        let (_, request) = turns.next.take()?;
        turns.is_busy = true;
        turns.since_pushed =
            if request.is_pushed() { 0 } else { turns.since_pushed.saturating_add(1) };
        turns.line.remove(&request.place);
        turns.line.retain(|_, place| std::mem::take(&mut place.is_wanted));
        Some(request)
    }

    /// Frees the lane of a merge that has been worked out.
    pub fn end(&mut self, now: Time, request: &Request, took: Duration, timers: &Timers) {
        self.lanes[request.lane as usize].is_busy = false;
        self.charge(now, request.lane, (request.need, &request.origin), took, timers);
        self.add_debt(now, &request.maker, &request.parents, took.min(LONGEST_COUNTED));
    }

    /// Whether some maker has made too many large merges.
    pub fn has_excess(&self, now: Time, timers: &Timers) -> bool {
        self.debts.values().any(|debt| !debt.excess(now, timers).is_zero())
    }

    /// Counts a large merge that is about to be stored, and returns for how long nobody should build on it.
    ///
    /// One that is like an earlier merge is cheap for us, but not for those who lack that one. So
    /// while a maker has made too many, a merge of any other counts like the longest of those. Its
    /// further events on the same parents, like the joins from one template, are the same merge.
    pub fn count(
        &mut self,
        now: Time,
        maker: &Maker,
        parents: &[EventId],
        timers: &Timers,
    ) -> Duration {
        let own = self.debts.get(maker);
        let excess = own.map_or(Duration::ZERO, |it| it.excess(now, timers));
        let has_counted = own.is_some_and(|debt| debt.counted.iter().any(|it| it == parents));
        let in_excess = self.debts.values().filter(|debt| !debt.excess(now, timers).is_zero());
        let longest = in_excess.map(|debt| debt.longest_merge).max();
        if let Some(took) = longest.filter(|_| excess.is_zero() && !has_counted) {
            self.add_debt(now, maker, parents, took);
        }
        excess
    }

    fn add_debt(&mut self, now: Time, maker: &Maker, parents: &[EventId], took: Duration) {
        self.debts.retain(|_, debt| debt.paid_off_at > now);
        let none = Debt { paid_off_at: now, longest_merge: took, counted: VecDeque::new() };
        let debt = self.debts.entry(maker.clone()).or_insert(none);
        debt.paid_off_at = debt.paid_off_at + took * BUILT_ON_DIVISOR;
        debt.longest_merge = debt.longest_merge.max(took);
        debt.counted.push_front(parents.to_vec());
        debt.counted.truncate(MOST_COUNTED);
    }

    /// Begins the rests after some work. Work that takes no rest itself makes only its origin rest, or
    /// a supply of it would keep all other events waiting.
    pub fn charge(
        &mut self,
        now: Time,
        lane: Lane,
        (need, origin): (Need, &str),
        took: Duration,
        timers: &Timers,
    ) {
        let (turns, [shared, own]) = (&mut self.lanes[lane as usize], lane.rests());
        if need < Need::ResolvedElsewhere {
            turns.rests_until = turns.rests_until.max(now + took * shared);
        }
        turns.resting.retain(|_, until| *until > now);
        let until = turns.resting.entry(origin.into()).or_default();
        *until = (*until).max(now + timers.admission.shortest_merge_rest.max(took * own));
    }
}

/// The merges that one deliverer has left waiting in a room, and those of all deliverers.
///
/// Work is counted in the events that a merge puts in conflict. An allowance in bytes would let one
/// second of sending leave hours of it.
#[derive(Clone, Copy, Debug, Default)]
pub struct WaitingWork {
    /// That of the deliverer's address, or of its name if we know none.
    pub own: u64,
    /// That of the whole room.
    pub all: u64,
}

impl WaitingWork {
    /// About two seconds' worth.
    const PER_ADDRESS: u64 = 1 << 19;
    const ALWAYS_PER_ADDRESS: u64 = Self::PER_ADDRESS / 8;
    const PER_ROOM: u64 = 8 * Self::PER_ADDRESS;

    /// Counts one merge.
    pub fn add(&mut self, work: u64, is_own: bool) {
        self.own += work * u64::from(is_own);
        self.all += work;
    }

    /// Whether the deliverer may add a merge. One that has little waiting always may, so that every
    /// merge gets in some time, whatever the others send.
    pub fn has_room(self, source: &Source) -> bool {
        // An honest relay passes on what several hostile addresses have got in at its end.
        let share = if matches!(source, Source::Pushed(_)) { 1 } else { RELAY_DIVISOR.into() };
        self.own < Self::ALWAYS_PER_ADDRESS
            || self.own < share * Self::PER_ADDRESS && self.all < Self::PER_ROOM
    }
}

/// The work of the merges whose cost has shown only when their last ancestor came, by deliverer.
///
/// In a chain of such merges only one ever lacks nothing, so what counts is how many have had their turn.
#[derive(Debug, Default)]
pub struct HiddenWork(HashMap<Account, (u64, Time)>);

impl HiddenWork {
    /// Whether another of a deliverer's merges may have a turn.
    pub fn has_room(&mut self, now: Time, deliverer: &Account, timers: &Timers) -> bool {
        self.0.retain(|_, (_, since)| now.since(*since) < timers.admission.unacknowledged_waiting);
        let limit = u64::from(RELAY_DIVISOR) * WaitingWork::PER_ADDRESS;
        self.0.get(deliverer).is_none_or(|(work, _)| *work < limit)
    }

    /// Counts a large merge, by its measure.
    pub fn add(&mut self, now: Time, deliverer: Account, work: u64) {
        self.0.entry(deliverer).or_insert((0, now)).0 += work;
    }

    /// Counts any other event, by the time that it took.
    pub fn add_time(&mut self, now: Time, deliverer: Account, took: Duration) {
        self.add(now, deliverer, took.as_millis() as u64 * WaitingWork::PER_ADDRESS / 2000);
    }

    /// Lets a deliverer begin anew, because it has brought what others wait for, and so is still there.
    pub fn renew(&mut self, deliverer: &Account) {
        self.0.remove(deliverer);
    }
}

/// How long a resident waits before it merges ancient branches with a dummy event.
///
/// One merge is enough, and residents do not know how many they are. So the chance of having gone
/// doubles in each fourteenth of the `longest` time. Among two or two thousand, the first is then
/// minutes ahead of the second.
pub fn ancient_merge_delay(longest: Duration, random: &mut impl Rng) -> Duration {
    const DOUBLINGS: f64 = 14.0;
    let early = -(1.0 - random.random::<f64>()).log2() / DOUBLINGS;
    longest.mul_f64(1.0 - early.min(1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn request(lane: Lane, need: Need, origin: &str) -> Request {
        let place = Account::Name(origin.into());
        let maker = Maker::Origin(place.clone());
        let (origin, payer) = (origin.into(), origin.into());
        Request { lane, need, origin, payer, place, maker, parents: Vec::new() }
    }

    fn paid_by(payer: Sender, request: &Request) -> Request {
        let place = payer.address.map_or(Account::Name(payer.name.clone()), Account::Address);
        Request { payer, place, ..request.clone() }
    }

    #[test]
    fn a_maker_s_merges_are_built_on_for_a_twentieth_of_the_time_after_a_burst() {
        let (mut lanes, timers) = (MergeLanes::default(), &Timers::DEFAULT);
        let [eve, ada] = ["eve", "ada"].map(|it| request(Lane::Ordinary, Need::Awaited, it));
        (0..6).for_each(|_| lanes.end(Time::ZERO, &ada, SECOND / 2, timers));
        (0..200).for_each(|_| lanes.end(Time::ZERO, &eve, SECOND / 2, timers));
        let mut excess =
            |after| [&eve, &ada].map(|it| lanes.count(Time::ZERO + after, &it.maker, &[], timers));
        assert_eq!(excess(Duration::ZERO), [1940 * SECOND, Duration::ZERO]);
        assert_eq!(excess(1940 * SECOND), [Duration::ZERO; 2]);
    }

    #[test]
    fn a_maker_s_events_on_the_same_parents_count_once_while_another_has_made_too_many_merges() {
        let (mut lanes, timers) = (MergeLanes::default(), &Timers::DEFAULT);
        let [eve, ada] = ["eve", "ada"].map(|it| request(Lane::Ordinary, Need::Awaited, it));
        (0..200).for_each(|_| lanes.end(Time::ZERO, &eve, SECOND / 2, timers));
        let mut is_built_on = |byte| {
            let parents = [0, byte].map(|it| EventId::from_bytes([it; 32]));
            lanes.count(Time::ZERO, &ada.maker, &parents, timers).is_zero()
        };
        assert!([1, 2].repeat(30).into_iter().all(&mut is_built_on));
        assert!(!(3..10).all(is_built_on));
    }

    #[test]
    fn the_one_merge_of_a_heal_is_built_on_however_slow_the_machine() {
        let (mut lanes, timers) = (MergeLanes::default(), &Timers::DEFAULT);
        let heal = request(Lane::Ordinary, Need::Awaited, "ada");
        lanes.end(Time::ZERO, &heal, 30 * SECOND, timers);
        assert_eq!(lanes.count(Time::ZERO, &heal.maker, &[], timers), Duration::ZERO);
    }

    #[test]
    fn slow_merges_past_the_burst_are_not_built_on() {
        let (mut lanes, timers) = (MergeLanes::default(), &Timers::DEFAULT);
        let slow = request(Lane::Ordinary, Need::Awaited, "eve");
        (0..7).for_each(|_| lanes.end(Time::ZERO, &slow, 100 * SECOND, timers));
        assert_eq!(lanes.count(Time::ZERO, &slow.maker, &[], timers), 10 * SECOND);
    }

    #[test]
    fn ancient_merges_take_a_tenth_of_the_time_and_one_origin_a_fortieth() {
        let (mut lanes, now) = (MergeLanes::default(), Time::ZERO);
        lanes.charge(now, Lane::Ancient, (Need::Event, "eve"), SECOND, &Timers::DEFAULT);
        // Later work that was quick does not shorten the rest.
        lanes.charge(now, Lane::Ancient, (Need::Event, "eve"), Duration::ZERO, &Timers::DEFAULT);
        let rests = |need| ["eve", "ada"].map(|it| lanes.rest(now, Lane::Ancient, need, it));
        assert_eq!([rests(Need::Question), rests(Need::Event)], [[39 * SECOND, 9 * SECOND]; 2]);
        assert_eq!(
            [rests(Need::ResolvedElsewhere), rests(Need::Awaited)],
            [[Duration::ZERO; 2]; 2]
        );
        assert_eq!(lanes.ask(now, request(Lane::Ancient, Need::Event, "ada")), 9 * SECOND);
        assert!(!lanes.has_next());
    }

    #[test]
    fn one_resident_is_mostly_half_a_minute_ahead_of_the_others_however_many_they_are() {
        let mut random = <crate::Random as rand::SeedableRng>::seed_from_u64(1);
        for residents in [2, 50, 2000] {
            let mut is_clear = || {
                let draw = |_| ancient_merge_delay(3600 * SECOND, &mut random);
                let mut delays = Vec::from_iter((0..residents).map(draw));
                delays.sort_unstable();
                delays[1] - delays[0] > 30 * SECOND
            };
            assert!((0..200).filter(|_| is_clear()).count() > 170, "{residents}");
        }
    }

    #[test]
    fn a_heal_waits_neither_for_an_ancient_merge_nor_for_an_earlier_flood() {
        let (mut lanes, now) = (MergeLanes::default(), Time::ZERO);
        let ancient = request(Lane::Ancient, Need::Event, "eve");
        lanes.ask(now, ancient.clone());
        assert_eq!(lanes.begin_next().as_ref(), Some(&ancient));

        let heal = request(Lane::Ordinary, Need::ResolvedElsewhere, "ada");
        lanes.ask(now, request(Lane::Ancient, Need::Awaited, "mallory"));
        lanes.ask(now, request(Lane::Ordinary, Need::Event, "eve"));
        lanes.ask(now, heal.clone());
        lanes.ask(now, request(Lane::Ordinary, Need::Question, "mallory"));
        assert_eq!([lanes.begin_next(), lanes.begin_next()], [Some(heal), None]);

        lanes.end(now, &ancient, SECOND, &Timers::DEFAULT);
        lanes.ask(now, request(Lane::Ancient, Need::Awaited, "mallory"));
        assert!(lanes.has_next());
    }

    #[test]
    fn merges_that_take_no_rest_make_no_other_origin_rest() {
        let mut lanes = MergeLanes::default();
        let hostile = request(Lane::Ancient, Need::Awaited, "eve");
        lanes.end(Time::ZERO, &hostile, SECOND, &Timers::DEFAULT);
        let rests = ["eve", "ada"].map(|it| lanes.rest(Time::ZERO, Lane::Ancient, Need::Event, it));
        assert_eq!(rests, [39 * SECOND, Duration::ZERO]);
    }

    #[test]
    fn a_payer_s_oldest_merge_goes_first() {
        let mut lanes = MergeLanes::default();
        let [old, new] = ["eve", "mallory"].map(|origin| Request {
            origin: origin.into(),
            ..request(Lane::Ancient, Need::Awaited, "ada")
        });
        lanes.ask(Time::ZERO, old.clone());
        lanes.ask(Time::ZERO, new);
        assert_eq!(lanes.begin_next(), Some(old));
    }

    #[test]
    fn all_addresses_that_push_merges_get_a_quarter_of_the_turns_beside_a_server_that_we_fetch_from()
     {
        let mut lanes = MergeLanes::default();
        let fetched = request(Lane::Ordinary, Need::Awaited, "ada");
        let pushed = (0..8).map(|it| Sender { name: "eve".into(), address: Some([it; 4].into()) });
        let pushed = Vec::from_iter(pushed.map(|payer| paid_by(payer, &fetched)));
        let served = Vec::from_iter((0..32).map(|_| {
            pushed.iter().chain([&fetched]).for_each(|it| _ = lanes.ask(Time::ZERO, it.clone()));
            let next = lanes.begin_next().unwrap();
            lanes.end(Time::ZERO, &next, SECOND, &Timers::DEFAULT);
            next
        }));
        assert_eq!(served.iter().filter(|it| **it == fetched).count(), 24);
        assert!(pushed.iter().all(|it| served.contains(it)));
    }

    /// The number of merges that go before an honest `payer`'s, if in each round the hostile payers
    /// that `hostile` gives ask too, both before it and after it.
    fn merges_before(payer: &Sender, hostile: impl Fn(usize) -> Vec<Sender>) -> usize {
        let (mut lanes, now) = (MergeLanes::default(), Time::ZERO);
        let ours = request(Lane::Ancient, Need::ResolvedElsewhere, "ada");
        let ours = paid_by(payer.clone(), &ours);
        let is_ours = |round: &usize| {
            let flood = hostile(*round).into_iter();
            let flood = flood.map(|payer| Request { need: Need::Awaited, ..paid_by(payer, &ours) });
            for request in flood.clone().chain([ours.clone()]).chain(flood) {
                lanes.ask(now, request);
            }
            let next = lanes.begin_next().unwrap();
            lanes.end(now, &next, SECOND, &Timers::DEFAULT);
            next == ours
        };
        (0..1000).find(is_ours).unwrap()
    }

    #[test]
    fn a_merge_waits_for_one_merge_of_each_other_payer_at_most() {
        let names = |names: std::ops::Range<usize>, address| {
            Vec::from_iter(names.map(|it| Sender { name: it.to_string().into(), address }))
        };
        let fetched = Sender::from("ada");
        let pushed = Sender { address: Some([10, 0, 0, 2].into()), ..fetched.clone() };
        assert_eq!(merges_before(&fetched, |_| names(0..5, None)), 5);
        assert_eq!(merges_before(&fetched, |round| names(round..round + 1, None)), 1);
        let one_address = |_| names(0..100, Some([10, 0, 0, 1].into()));
        assert_eq!([&pushed, &fetched].map(|it| merges_before(it, one_address)), [1, 0]);
    }
}
