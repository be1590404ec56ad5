//! The rules of the choice, on a model of a room.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::model::{Model, ModelEvent};
use super::*;
use crate::Now;
use crate::timers::parents::ParentTimers;

mod merge_budget;

const TIMERS: &Timers = &Timers::DEFAULT;
const WIDE: Joiner = Joiner::Verifying { is_wide: true };
/// The last of the events that every test begins with.
const TIP: Position = Position::new(99);
const HONEST: &str = "@mod:honest.example";
const OWN: &str = "@user:own.example";
/// Events and templates must descend from a ban within this time.
const PROMISE: Duration = Duration::from_secs(30);

/// One server, its room and its clock.
struct Server {
    room: Model,
    parents: Parents,
    now: Now,
}

impl Server {
    /// It holds a line of 100 events, and has chosen the last.
    fn new(seed: u64) -> Self {
        let (mut room, now) = (Model::default(), Now { time: Time::ZERO, unix_ms: 1_000_000 });
        room.chain(&[Position::FIRST], 99);
        let random = Random::seed_from_u64(seed);
        let parents = Parents::new(now.time, &room, Vec::new(), "own.example", TIMERS, random);
        let mut server = Self { room, parents, now };
        assert_eq!(server.choose(), [TIP]);
        server
    }

    fn restart(&mut self) {
        let (stored, random) = (self.parents.chosen().to_vec(), Random::seed_from_u64(0));
        let unpaid = self.parents.unpaid();
        self.parents =
            Parents::new(self.now.time, &self.room, stored, "own.example", TIMERS, random);
        self.parents.restore_unpaid(self.now.time, &self.room, &unpaid);
    }

    fn push(&mut self, parents: &[Position], sender: &str, effect: Effect) -> Position {
        let (sender, timestamp) = (sender.to_owned(), self.now.unix_ms);
        self.room.push(ModelEvent { parents: parents.to_vec(), effect, sender, timestamp })
    }

    /// A ban that was made long ago, as those of a backlog are.
    fn push_old_ban(&mut self, parent: Position) -> Position {
        let (parents, effect) = (vec![parent], Effect::Restricts);
        self.room.push(ModelEvent { parents, effect, sender: HONEST.to_owned(), timestamp: 0 })
    }

    fn siblings(&mut self, parent: Position, count: usize) -> Vec<Position> {
        (0..count).map(|_| self.room.chain(&[parent], 1)).collect()
    }

    fn wait(&mut self, span: Duration) {
        self.parents.observe(self.now.time, &self.room);
        self.now += span;
    }

    fn choose(&mut self) -> Vec<Position> {
        self.parents.choose(self.now.time, &mut self.room).to_vec()
    }

    fn for_event(&mut self) -> Vec<Position> {
        self.parents.for_event(self.now.time, &mut self.room)
    }

    fn for_feed(&mut self) -> Vec<Position> {
        self.parents.for_feed(self.now.time, &mut self.room)
    }

    fn for_template(&mut self, joiner: Joiner) -> Vec<Position> {
        self.parents.for_template(self.now, &mut self.room, joiner)
    }

    /// The parents for every purpose.
    fn all_parents(&mut self) -> [Vec<Position>; 4] {
        [
            self.for_feed(),
            self.for_template(WIDE),
            self.for_template(Joiner::Trusting),
            self.for_event(),
        ]
    }

    fn ancestors(&self, tips: &[Position]) -> Ancestors {
        let mut ancestors = Ancestors::default();
        ancestors.add(tips, |event| self.room.prev_events(event));
        ancestors
    }

    #[track_caller]
    fn assert_all_descend_from(&mut self, event: Position) {
        for (purpose, parents) in self.all_parents().iter().enumerate() {
            assert!(self.ancestors(parents).contains(event), "{purpose}: {parents:?}");
        }
    }

    /// Two sides of 5,000 and 6,000 events. Ours has settled, and the other has just been pulled.
    fn heal(&mut self) -> [Position; 2] {
        let ours = self.room.chain(&[TIP], 5000);
        self.choose();
        self.wait(TIMERS.parents.settling);
        self.parents.expect_backlog(self.now, &mut self.room);
        let half = self.room.chain(&[TIP], 3000);
        assert_eq!(self.all_parents(), [[ours]; 4], "half a backlog is not merged");
        let theirs = self.room.chain(&[half], 3000);
        self.parents.note_backlog(self.now.time, false);
        [ours, theirs]
    }
}

#[test]
fn a_quiet_room_does_not_leave_a_join_from_amid_a_backlog_to_later_events() {
    for (seed, is_quiet) in (0..20).map(|it| (it, it % 2 == 0)) {
        let mut server = Server::new(seed);
        server.parents.expect_backlog(server.now, &mut server.room);
        let mut tip = server.room.chain(&[TIP], 1500);
        let parents = server.for_template(WIDE);
        server.room.chain(&parents, 1);
        server.parents.note_backlog(server.now.time, false);
        for _ in 0..12 {
            tip = if is_quiet { tip } else { server.room.chain(&[tip], 1) };
            assert_eq!(server.for_feed(), [tip]);
            server.wait(Duration::from_secs(1));
        }
        assert_eq!(server.parents.has_overdue_branch(server.now.time, &mut server.room), is_quiet);
    }
}

#[test]
fn near_forks_are_all_chosen() {
    let mut server = Server::new(1);
    let [a, b] = [3, 200].map(|length| server.room.chain(&[Position::new(90)], length));
    assert_eq!(server.choose(), [TIP, a, b]);
    assert_eq!(server.all_parents(), [[TIP, a, b]; 4]);
}

#[test]
fn a_heavier_fork_never_displaces_a_ban_and_is_merged_instead() {
    for (length, restarts) in [(1100, false), (1100, true), (33_000, false), (33_000, true)] {
        let mut server = Server::new(1);
        let ban = server.push(&[TIP], HONEST, Effect::Restricts);
        server.choose();
        let fork = server.room.chain(&[TIP], length);
        if restarts {
            server.restart();
        }
        assert_eq!(server.choose(), [ban]);
        server.assert_all_descend_from(ban);
        assert_eq!(server.for_event(), [ban, fork]);
    }
}

#[test]
fn the_heaviest_branch_leads_only_while_what_it_lacks_is_recent() {
    let chosen_after = |pause: Duration, restarts: bool| {
        let mut server = Server::new(1);
        let message = server.room.chain(&[TIP], 1);
        server.choose();
        server.wait(pause);
        if restarts {
            server.restart();
        }
        let fork = server.room.chain(&[TIP], 2000);
        [[message], [fork]].iter().position(|it| *it == *server.choose())
    };
    assert_eq!(chosen_after(TIMERS.parents.settling / 2, false), Some(1));
    assert_eq!(chosen_after(TIMERS.parents.settling, false), Some(0));
    assert_eq!(chosen_after(Duration::ZERO, true), Some(0));
}

#[test]
fn nothing_settles_while_the_room_catches_up() {
    let mut server = Server::new(1);
    server.room.chain(&[TIP], 1);
    server.choose();
    server.wait(2 * TIMERS.parents.settling);
    server.parents.note_catching_up(server.now.time);
    let main = server.room.chain(&[TIP], 2000);
    assert_eq!(server.choose(), [main]);
}

#[test]
fn a_ban_among_siblings_is_in_all_parents_even_when_every_chosen_slot_has_settled() {
    let mut server = Server::new(1);
    server.siblings(TIP, 100);
    assert_eq!(server.choose().len(), MAX_CHOSEN);
    server.wait(TIMERS.parents.settling);
    let ban = server.push(&[TIP], HONEST, Effect::Restricts);
    server.siblings(TIP, 100);
    for _ in 0..50 {
        server.assert_all_descend_from(ban);
    }
    assert_eq!(server.parents.unmerged_restricting(), [ban]);
    assert_eq!((server.for_feed().len(), server.for_event().len()), (19, 20));
}

#[test]
fn free_slots_go_to_restrictions_by_sender_then_to_our_own_event_then_to_origins_in_turn() {
    let mut server = Server::new(1);
    server.siblings(TIP, 50);
    let ban = server.push(&[TIP], HONEST, Effect::Restricts);
    let own = server.push(&[TIP], OWN, Effect::Message);
    let other = server.push(&[TIP], "@user:other.example", Effect::Message);
    server.siblings(TIP, 50);
    let chosen = server.choose();
    assert!([ban, own, other].iter().all(|it| chosen.contains(it)), "{chosen:?}");

    let mut server = Server::new(1);
    let ban = server.push(&[TIP], HONEST, Effect::Restricts);
    (0..100).for_each(|_| _ = server.push(&[TIP], "@mod:hostile.example", Effect::Restricts));
    assert!(server.choose().contains(&ban));
}

#[test]
fn a_heal_s_merge_has_the_other_side_s_newest_events_although_that_has_left_an_older_one_behind() {
    let mut server = Server::new(1);
    let [ours, theirs] = server.heal();
    let [left_behind, newest] = [1, 2000].map(|length| server.room.chain(&[theirs], length));
    assert_eq!(server.for_event(), [ours, left_behind, newest]);
    assert_eq!(server.parents.with_other_side(), Some(vec![ours, newest]));
}

#[test]
fn a_heal_is_merged_once_and_what_lags_behind_waits_for_a_quiet_period() {
    let mut server = Server::new(1);
    let [ours, theirs] = server.heal();
    assert_eq!((server.choose(), server.for_event()), (vec![ours], vec![ours, theirs]));

    // Another server's merge is moved to, although it lacks our newest event.
    let recent = server.room.chain(&[ours], 1);
    assert_eq!(server.choose(), [recent]);
    let merge = server.room.chain(&[ours, theirs], 1);
    let late = server.room.chain(&[theirs], 50);
    assert_eq!((server.choose(), server.for_event()), (vec![merge], vec![merge]));
    assert!(!server.parents.merged().contains(recent));
    server.wait(*TIMERS.parents.merge_quiet_period.start() / 2);
    assert_eq!(server.for_event(), [merge]);
    server.wait(*TIMERS.parents.merge_quiet_period.end());
    assert_eq!(server.for_event(), [recent, merge, late]);
}

#[test]
fn branches_that_one_merge_has_no_slots_for_wait_again_but_not_for_ever() {
    let mut server = Server::new(1);
    let [ours, theirs] = server.heal();
    let mut tip = server.room.chain(&[ours, theirs], 1);
    let mut lagging = server.siblings(ours, 200);
    server.choose();
    // Another server merges one of them each second, which is sooner than any quiet period ends.
    let mut waited = Duration::ZERO;
    while server.for_event() == [tip] {
        server.wait(Duration::from_secs(1));
        waited += Duration::from_secs(1);
        tip = server.room.chain(&[tip, lagging.pop().expect("the branches are starved")], 1);
    }
    let longest = TIMERS.parents.longest_merge_series;
    assert!(
        (longest..=longest + *TIMERS.parents.merge_quiet_period.end()).contains(&waited),
        "{waited:?}"
    );

    let mut server = Server::new(1);
    let [ours, theirs] = server.heal();
    let mut tip = server.room.chain(&[ours, theirs], 1);
    let ban = server.push(&[ours], HONEST, Effect::Restricts);
    server.choose();
    for lagging in server.siblings(ours, PROMISE.as_secs() as usize) {
        server.choose();
        server.wait(Duration::from_secs(1));
        tip = server.room.chain(&[tip, lagging], 1);
    }
    server.assert_all_descend_from(ban);
}

/// How many merges 20 residents make of 300 lagging branches, which 16 could cite. Each resident
/// sends an event every second, and it takes a second to arrive.
fn merges_of_a_burst(timers: &'static Timers, seed: u64) -> usize {
    let Server { mut room, mut now, .. } = Server::new(seed);
    let (main, mut random) = (room.chain(&[TIP], 5000), Random::seed_from_u64(seed));
    let mut residents = [(); 20].map(|()| {
        let random = Random::from_rng(&mut random);
        Parents::new(now.time, &room, vec![main], "own.example", timers, random)
    });
    let burst = Vec::from_iter((0..300).map(|_| room.chain(&[TIP], 1)));
    let (mut under_way, mut merges) = ([const { None::<Vec<Position>> }; 20], 0);
    for turn in (0..residents.len()).cycle() {
        if let Some(parents) = under_way[turn].take() {
            room.chain(&parents, 1);
        }
        if room.forward_extremities().iter().all(|tip| !burst.contains(tip)) {
            break;
        }
        let parents = residents[turn].for_event(now.time, &mut room);
        if parents.iter().any(|parent| burst.contains(parent)) {
            (under_way[turn], merges) = (Some(parents), merges + 1);
        }
        now += Duration::from_millis(50);
        assert!(now.since(Time::ZERO) < Duration::from_secs(600), "the branches are starved");
    }
    merges
}

#[test]
fn pauses_in_a_series_of_merges_keep_residents_from_all_making_the_same_ones() {
    const NO_PAUSES: &Timers = &Timers {
        parents: ParentTimers { longest_merge_series: Duration::ZERO, ..ParentTimers::DEFAULT },
        ..Timers::DEFAULT
    };
    for seed in 0..20 {
        let [with, without] = [TIMERS, NO_PAUSES].map(|timers| merges_of_a_burst(timers, seed));
        assert!(2 * with < without, "seed {seed}: {with} merges with pauses, {without} without");
    }
}

#[test]
fn members_and_newcomers_alone_merge_a_heal_within_seconds_of_the_backlog() {
    let mut server = Server::new(1);
    let [ours, theirs] = server.heal();
    assert_eq!([server.for_feed(), server.for_template(WIDE)], [[ours]; 2]);
    server.wait(Duration::from_secs(3));
    assert_eq!((server.for_feed(), server.for_template(WIDE)), (vec![ours, theirs], vec![ours]));
    server.wait(Duration::from_secs(3));
    assert_eq!(server.for_template(WIDE), [ours, theirs]);
}

#[test]
fn no_backlog_and_no_growing_branch_keeps_a_far_ban_out_for_30_seconds() {
    for seed in 0..20 {
        let mut server = Server::new(seed);
        server.room.chain(&[TIP], 5000);
        server.choose();
        let ban = server.push(&[TIP], HONEST, Effect::Restricts);
        let (mut far, step) = (ban, Duration::from_millis(500));
        for round in 0..59 {
            far = server.room.chain(&[far], 1);
            if seed % 2 == 0 && round >= 2 * seed {
                server.parents.expect_backlog(server.now, &mut server.room);
            }
            server.all_parents();
            server.wait(step);
        }
        assert!(server.now.since(Time::ZERO) < PROMISE);
        server.assert_all_descend_from(ban);
    }
}

#[test]
fn a_slow_backlog_full_of_bans_is_not_merged_anew_by_every_event() {
    for sender in [OWN, "@user:newcomer.example"] {
        let mut server = Server::new(1);
        server.room.chain(&[TIP], 5000);
        server.choose();
        server.wait(TIMERS.parents.settling);
        let (mut backlog, mut merges) = (TIP, 0);
        for _ in 0..60 {
            server.parents.expect_backlog(server.now, &mut server.room);
            backlog = server.room.chain(&[backlog], 2000);
            backlog = server.push(&[backlog], HONEST, Effect::Restricts);
            let parents =
                if sender == OWN { server.for_event() } else { server.for_template(WIDE) };
            merges += usize::from(parents.contains(&backlog));
            server.push(&parents, sender, Effect::Joins);
            server.wait(Duration::from_secs(1));
        }
        assert!((2..=3).contains(&merges), "{sender}: {merges}");
    }
}

/// The parents of a user's event, or of the dummy event to which that leaves a merge.
fn event_or_dummy(it: &mut Server) -> Vec<Position> {
    let parents = it.for_event();
    let is_wanted = it.parents.wants_dummy_event();
    let dummy = is_wanted.then(|| it.parents.for_dummy_event(it.now.time, &mut it.room));
    dummy.flatten().unwrap_or(parents)
}

/// A backlog that a large room takes in.
struct Backlog {
    /// For how long events come.
    seconds: u64,
    bans_a_second: usize,
    /// Whether some server goes on claiming to have more after that.
    is_claimed_for_ever: bool,
}

impl Backlog {
    /// The seconds in which an event first merges it, and in which a template does, which must be within
    /// the promised time. Until then they stay on our side, and all its bans are in force.
    fn merged_at(&self, before: impl Fn(&mut Server)) -> [u64; 2] {
        [event_or_dummy, |it: &mut Server| it.for_template(WIDE)]
            .map(|parents_of| self.first_merged_by(parents_of, &before))
    }

    fn first_merged_by(
        &self,
        parents_of: fn(&mut Server) -> Vec<Position>,
        before: impl Fn(&mut Server),
    ) -> u64 {
        let mut server = Server::new(1);
        server.parents.use_dummy_events(true);
        let ours = server.room.chain(&[TIP], 5000);
        server.choose();
        before(&mut server);
        server.wait(TIMERS.parents.settling);
        let mut tip = TIP;
        let merges = |&second: &u64| {
            if second < self.seconds || self.is_claimed_for_ever {
                server.parents.expect_backlog(server.now, &mut server.room);
            } else if second == self.seconds {
                server.parents.note_backlog(server.now.time, false);
            }
            if second < self.seconds {
                tip = server.room.chain(&[tip], 2000);
                for _ in 0..self.bans_a_second {
                    tip = server.push_old_ban(tip);
                }
            }
            let parents = parents_of(&mut server);
            let bans = self.bans_a_second * self.seconds.min(second + 1) as usize;
            assert_eq!(server.parents.restrictions(&mut server.room).len(), bans, "{second} s");
            assert!(server.ancestors(&parents).contains(ours), "{second} s: {parents:?}");
            server.push(&parents, OWN, Effect::Joins);
            server.wait(Duration::from_secs(1));
            parents.contains(&tip)
        };
        (0..PROMISE.as_secs()).find(merges).expect("the backlog is merged in time")
    }
}

#[test]
fn a_large_room_merges_a_backlog_when_it_ends_or_else_before_its_bans_are_overdue() {
    let backlog = |seconds| Backlog { seconds, bans_a_second: 5, is_claimed_for_ever: false };
    assert_eq!(backlog(17).merged_at(|_| ()), [17, 29]);
    for seconds in [27, 50] {
        let [event, template] = backlog(seconds).merged_at(|_| ());
        assert!((18..=24).contains(&event) && template == 29, "{event} {template}");
    }
}

#[test]
fn amid_a_slow_backlog_events_and_templates_have_its_bans_in_time() {
    let (mut server, ours, tip) = amid_a_slow_backlog();
    for parents in &server.all_parents()[1..] {
        assert!(
            [ours, tip].iter().all(|&it| server.ancestors(parents).contains(it)),
            "{parents:?}"
        );
    }
}

/// A server that has held the first bans of a backlog for as long as promised, its own tip, and the backlog's.
fn amid_a_slow_backlog() -> (Server, Position, Position) {
    let mut server = Server::new(1);
    server.parents.use_dummy_events(true);
    let ours = server.room.chain(&[TIP], 5000);
    server.choose();
    server.wait(TIMERS.parents.settling);
    let mut tip = server.push(&[TIP], HONEST, Effect::Restricts);
    for _ in 0..PROMISE.as_secs() {
        server.parents.expect_backlog(server.now, &mut server.room);
        tip = server.room.chain(&[tip], 2000);
        (0..5).for_each(|_| tip = server.push_old_ban(tip));
        server.for_feed();
        server.wait(Duration::from_secs(1));
    }
    (server, ours, tip)
}

#[test]
fn a_flood_makes_no_heal_of_the_bans_that_a_moderator_sends_meanwhile() {
    for old_bans in [0, 21] {
        let mut server = Server::new(1);
        server.parents.use_dummy_events(true);
        server.room.chain(&[TIP], 5000);
        server.choose();
        server.wait(TIMERS.parents.settling);
        let first = server.push(&[TIP], HONEST, Effect::Restricts);
        let mut tip = (0..old_bans).fold(first, |tip, _| server.push_old_ban(tip));
        for second in 0..PROMISE.as_secs() {
            server.parents.expect_backlog(server.now, &mut server.room);
            tip = server.room.chain(&[tip], 2000);
            (0..5).for_each(|_| tip = server.push(&[tip], HONEST, Effect::Restricts));
            let is_overdue = second + 1 >= PROMISE.as_secs();
            server.choose();
            assert!(!is_overdue || server.for_event().contains(&tip), "{second} s");
            server.wait(Duration::from_secs(1));
        }
        assert!(server.for_event().contains(&tip));
    }
}

#[test]
fn old_bans_that_are_not_in_force_do_not_have_half_of_a_backlog_merged() {
    let backdated_bans = |server: &mut Server| {
        for _ in 0..30 {
            let ban = server.push(&[Position::new(5)], "@demoted:hostile", Effect::Restricts);
            server.room.overruled.extend([ban]);
        }
        server.choose();
        server.wait(4 * PROMISE);
    };
    let backlog = Backlog { seconds: 17, bans_a_second: 5, is_claimed_for_ever: false };
    assert_eq!(backlog.merged_at(backdated_bans), [17, 29]);
}

#[test]
fn a_server_that_claims_to_have_more_keeps_no_backlog_s_bans_unmerged() {
    let backlog = Backlog { seconds: 10, bans_a_second: 21, is_claimed_for_ever: true };
    assert!(backlog.merged_at(|_| ()).iter().all(|&at| at < PROMISE.as_secs()));
}

#[test]
fn a_user_s_event_leaves_a_large_room_s_other_side_to_a_dummy_event_until_a_ban_is_overdue() {
    let mut server = Server::new(1);
    server.parents.use_dummy_events(true);
    server.room.chain(&[TIP], 5000);
    server.choose();
    server.wait(TIMERS.parents.settling);
    let other_side = server.room.chain(&[TIP], 4000);
    let other_side = server.push(&[other_side], HONEST, Effect::Restricts);
    server.choose();
    server.wait(Duration::from_secs(1));
    assert!(!server.for_event().contains(&other_side));
    assert!(server.parents.wants_dummy_event());
    server.wait(TIMERS.parents.longest_unmerged_restriction);
    assert!(server.for_event().contains(&other_side));
}

#[test]
fn an_endless_backlog_is_merged_in_time() {
    let backlog = Backlog { seconds: 130, bans_a_second: 21, is_claimed_for_ever: true };
    assert!(backlog.merged_at(|_| ()).iter().all(|&at| at < PROMISE.as_secs()));
}

#[test]
fn a_dummy_event_merges_an_endless_backlog_without_bans_in_time() {
    let backlog = Backlog { seconds: 130, bans_a_second: 0, is_claimed_for_ever: true };
    assert!(backlog.first_merged_by(event_or_dummy, |_| ()) < PROMISE.as_secs());
}

/// Each merge of half a backlog is work for every resident, so there must be few.
#[test]
fn every_ban_of_an_endless_backlog_is_merged_in_time_and_by_few_merges() {
    for seed in 0..10 {
        let mut server = Server::new(seed);
        server.parents.use_dummy_events(true);
        server.room.chain(&[TIP], 5000);
        server.choose();
        server.wait(TIMERS.parents.settling);
        let (mut tips, mut merges) = (vec![server.room.chain(&[TIP], 1500)], 0);
        for second in 0..120 {
            server.parents.expect_backlog(server.now, &mut server.room);
            let mut tip = server.room.chain(&[tips[second]], 200);
            (0..21).for_each(|_| tip = server.push_old_ban(tip));
            tips.push(tip);
            let template = server.for_template(WIDE);
            let event = server.for_event();
            let overdue = tips[(second + 1).saturating_sub(PROMISE.as_secs() as usize - 1)];
            for parents in [&template, &event].into_iter().filter(|_| overdue != tips[0]) {
                assert!(server.ancestors(parents).contains(overdue), "seed {seed}: {second} s");
            }
            let is_wanted = server.parents.wants_dummy_event();
            let dummy = is_wanted
                .then(|| server.parents.for_dummy_event(server.now.time, &mut server.room));
            let parents = dummy.flatten().unwrap_or(event);
            merges += usize::from(parents.contains(&tip));
            server.push(&parents, OWN, Effect::Message);
            server.wait(Duration::from_secs(1));
        }
        assert!(merges <= 6, "seed {seed}: {merges}");
    }
}

#[test]
fn a_claimed_backlog_keeps_no_far_ban_from_the_feed_of_a_quiet_room_for_30_seconds() {
    for seed in 0..10 {
        let mut server = Server::new(seed);
        server.parents.use_dummy_events(true);
        server.room.chain(&[TIP], 5000);
        server.choose();
        let ban = server.push(&[TIP], HONEST, Effect::Restricts);
        for _ in 0..PROMISE.as_secs() - 1 {
            server.parents.expect_backlog(server.now, &mut server.room);
            server.for_feed();
            if server.parents.wants_dummy_event() {
                let dummy = server.parents.for_dummy_event(server.now.time, &mut server.room);
                server.push(&dummy.unwrap(), OWN, Effect::Message);
            }
            server.wait(Duration::from_secs(1));
        }
        let heads = server.for_feed();
        assert!(server.ancestors(&heads).contains(ban), "seed {seed}");
    }
}

#[test]
fn a_restart_gives_a_far_ban_no_more_time() {
    for (is_large, is_claimed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut server = Server::new(1);
        server.room.chain(&[TIP], 5000);
        server.choose();
        let ban = server.push(&[TIP], HONEST, Effect::Restricts);
        server.choose();
        server.wait(PROMISE);
        server.restart();
        server.parents.use_dummy_events(is_large);
        if is_claimed {
            server.parents.expect_backlog(server.now, &mut server.room);
            server.room.chain(&[TIP], 1);
        }
        for parents in &server.all_parents()[1..] {
            assert!(server.ancestors(parents).contains(ban), "{is_large} {is_claimed}");
        }
    }
}

#[test]
fn one_template_merges_a_lagging_branch_but_all_do_if_it_has_a_ban() {
    for (effect, merging) in [(Effect::Message, 1), (Effect::Restricts, 5)] {
        let mut server = Server::new(1);
        server.room.chain(&[TIP], 5000);
        server.choose();
        let lagging = server.push(&[TIP], HONEST, effect);
        server.wait(*TIMERS.parents.merge_quiet_period.end());
        let templates = (0..5).map(|_| server.for_template(Joiner::Trusting));
        assert_eq!(templates.filter(|parents| parents.contains(&lagging)).count(), merging);
    }
}

#[test]
fn a_large_room_leaves_branches_on_ancient_parents_to_one_dummy_event() {
    let mut server = Server::new(1);
    server.parents.use_dummy_events(true);
    let main = server.room.chain(&[TIP], 5000);
    let [message, ban] =
        [Effect::Message, Effect::Restricts].map(|it| server.push(&[Position::new(5)], HONEST, it));
    assert_eq!(event_or_dummy(&mut server), [main]);
    server.wait(*TIMERS.parents.merge_quiet_period.end());
    assert_eq!(server.for_event(), [main]);
    assert_eq!(event_or_dummy(&mut server), [main, message, ban]);
}

#[test]
fn old_lagging_branches_do_not_make_a_backlog_s_first_ban_overdue() {
    let mut server = Server::new(1);
    let main = server.room.chain(&[TIP], 5000);
    (0..100).for_each(|_| _ = server.push(&[TIP], HONEST, Effect::Message));
    assert_eq!(server.for_event(), [main]);
    server.wait(PROMISE);

    server.parents.expect_backlog(server.now, &mut server.room);
    server.push(&[Position::new(5)], HONEST, Effect::Restricts);
    assert_eq!(server.for_event(), [main]);
}

#[test]
fn with_dummy_events_a_template_merges_only_a_ban_that_none_has_merged_in_time() {
    let mut server = Server::new(1);
    server.parents.use_dummy_events(true);
    let main = server.room.chain(&[TIP], 5000);
    let ban = server.push(&[Position::new(5)], HONEST, Effect::Restricts);
    let for_feed = |it: &mut Server| it.parents.for_feed(it.now.time, &mut it.room);
    assert_eq!((for_feed(&mut server), server.parents.wants_dummy_event()), (vec![main], false));

    server.wait(*TIMERS.parents.merge_quiet_period.end() + TIMERS.parents.merge_overdue);
    assert_eq!([for_feed(&mut server), server.for_template(WIDE)], [[main]; 2]);
    assert!(server.parents.wants_dummy_event());
    let dummy = server.parents.for_dummy_event(server.now.time, &mut server.room);
    assert_eq!((dummy, server.parents.wants_dummy_event()), (Some(vec![main, ban]), false));

    server.wait(PROMISE - *TIMERS.parents.merge_quiet_period.end() - TIMERS.parents.merge_overdue);
    assert_eq!(server.for_template(WIDE), [main, ban]);
}

#[test]
fn amid_a_backlog_no_dummy_event_repeats_a_merge_that_another_server_has_made() {
    for is_merged_elsewhere in [false, true] {
        let mut server = Server::new(1);
        server.parents.use_dummy_events(true);
        let ours = server.room.chain(&[TIP], 5000);
        server.choose();
        server.wait(TIMERS.parents.settling);
        server.parents.expect_backlog(server.now, &mut server.room);
        let theirs = server.room.chain(&[TIP], 5000);
        let ban = server.push(&[theirs], HONEST, Effect::Restricts);
        let merge = is_merged_elsewhere.then(|| server.room.chain(&[ours, ban], 1));
        for _ in 0..PROMISE.as_secs() - 1 {
            server.parents.expect_backlog(server.now, &mut server.room);
            assert_eq!(server.choose(), [ours]);
            server.wait(Duration::from_secs(1));
        }
        let dummy = server.parents.for_dummy_event(server.now.time, &mut server.room);
        match merge {
            Some(merge) => assert_eq!((dummy, server.choose()), (None, vec![merge])),
            None => assert_eq!(dummy, Some(vec![ours, ban])),
        }
    }
}

#[test]
fn our_own_last_event_finds_a_slot_among_more_origins_than_there_are_slots() {
    let mut server = Server::new(1);
    let flood = |server: &mut Server, origins: std::ops::Range<usize>| {
        origins
            .for_each(|it| _ = server.push(&[TIP], &format!("@a:{it}.example"), Effect::Message));
    };
    flood(&mut server, 0..50);
    let own = server.push(&[TIP], OWN, Effect::Message);
    flood(&mut server, 50..100);
    assert!(server.choose().contains(&own));
}

#[test]
fn a_user_s_event_descends_from_our_own_that_the_choice_has_dropped() {
    for (has_dummy_events, restarts) in [(false, false), (true, false), (false, true)] {
        let mut server = Server::new(1);
        server.parents.use_dummy_events(has_dummy_events);
        // Neither is the other's ancestor, and one is no forward extremity.
        let own = [Effect::Joins, Effect::Message].map(|it| server.push(&[TIP], OWN, it));
        server.room.chain(&own[..1], 1);
        server.choose();
        let heavier = server.room.chain(&[TIP], 2000);
        assert_eq!(server.choose(), [heavier]);
        if restarts {
            server.restart();
        }
        let parents = server.for_event();
        assert!(own.iter().all(|&it| server.ancestors(&parents).contains(it)), "{parents:?}");
        assert_eq!(server.for_feed(), [heavier]);
        let next = server.push(&parents, OWN, Effect::Message);
        assert_eq!(server.for_event(), [next]);
    }
}

#[test]
fn whatever_arrives_a_user_s_event_descends_from_all_our_own() {
    for seed in 0..40 {
        let (mut server, mut random) = (Server::new(seed), Random::seed_from_u64(seed));
        server.parents.use_dummy_events(seed % 2 == 0);
        let mut own = Vec::new();
        for _ in 0..60 {
            let parent = Position::new(random.random_range(0..server.room.end().index()));
            match random.random_range(0..7) {
                0 => _ = server.room.chain(&[parent], 1500),
                1 => _ = server.siblings(parent, 40),
                2 => (0..25).for_each(|_| _ = server.push(&[parent], HONEST, Effect::Restricts)),
                3 => server.parents.expect_backlog(server.now, &mut server.room),
                4 => server.restart(),
                _ => {
                    let parents = server.for_event();
                    let ancestors = server.ancestors(&parents);
                    assert!(own.iter().all(|&it| ancestors.contains(it)), "seed {seed}");
                    own.push(server.push(&parents, OWN, Effect::Joins));
                }
            }
            server.choose();
            server.wait(Duration::from_secs(random.random_range(0..4)));
        }
    }
}

#[test]
fn a_busy_room_shares_one_choice_for_a_moment_unless_more_than_a_join_has_come() {
    for (effect, pause, is_shared) in [
        (Effect::Joins, Duration::ZERO, true),
        (Effect::Joins, TIMERS.parents.shared_choice, false),
        (Effect::SetsState, Duration::ZERO, false),
        (Effect::Restricts, Duration::ZERO, false),
    ] {
        let mut server = Server::new(1);
        server.siblings(TIP, BUSY);
        server.choose();
        let new = server.push(&[TIP], HONEST, effect);
        server.wait(pause);
        let chosen = server.parents.choose_shared(server.now.time, &mut server.room);
        assert_eq!(!chosen.contains(&new), is_shared, "{effect:?} {pause:?}");
        assert_eq!(server.parents.changes(), u64::from(effect != Effect::Joins));
    }
}

#[test]
fn members_see_a_lagging_branch_before_its_merge_but_not_the_other_side_of_a_partition() {
    let mut server = Server::new(1);
    let [ours, theirs] = server.heal();
    let lagging = server.room.chain(&[TIP], 1);
    assert_eq!(server.for_feed(), [ours]);
    assert_eq!(server.parents.unmerged(&server.room, &[ours]), [lagging]);
    let merge = server.parents.for_merge(server.now.time, &mut server.room);
    assert_eq!(merge, [ours, theirs, lagging]);
}

#[test]
fn a_wide_room_s_templates_leave_out_the_last_second_but_not_a_ban() {
    let mut server = Server::new(1);
    let message = server.push(&[TIP], HONEST, Effect::Message);
    assert_eq!(server.for_template(WIDE), [TIP]);
    assert_eq!(server.for_template(Joiner::Verifying { is_wide: false }), [message]);
    let ban = server.push(&[message], HONEST, Effect::Restricts);
    let last = server.push(&[ban], HONEST, Effect::Message);
    assert_eq!(server.for_template(WIDE), [ban]);
    server.wait(TIMERS.parents.propagation + TIMERS.parents.propagation_step);
    assert_eq!(server.for_template(WIDE), [last]);
}

#[test]
fn templates_stay_the_same_for_a_whole_step_and_then_move_on() {
    let (mut server, mut events) = (Server::new(1), vec![TIP]);
    let tick = TIMERS.parents.propagation_step / 5;
    let mut templates = Vec::new();
    for _ in 0..60 {
        events.push(server.push(&events[events.len() - 1..], HONEST, Effect::Joins));
        templates.push(server.for_template(WIDE)[0]);
        server.wait(tick);
    }
    let last_steps = Vec::from_iter(templates[45..].chunks(5));
    assert_eq!(last_steps, [[events[25]; 5], [events[30]; 5], [events[35]; 5]]);
}

#[test]
fn of_too_many_propagated_extremities_a_template_takes_the_oldest_and_the_newest() {
    let (mut server, mut joins) = (Server::new(1), Vec::new());
    for _ in 0..30 {
        joins.push(server.push(&[TIP], HONEST, Effect::Joins));
        server.wait(Duration::from_millis(1));
    }
    server.wait(2 * TIMERS.parents.propagation);
    assert_eq!(server.for_template(WIDE), [&joins[..10], &joins[20..]].concat());
}

#[test]
fn templates_that_are_made_together_merge_all_that_a_burst_of_joins_has_left() {
    let mut server = Server::new(1);
    server.siblings(TIP, 200);
    let templates: Vec<_> = (0..12).map(|_| server.for_template(Joiner::Trusting)).collect();
    templates.iter().for_each(|parents| _ = server.room.chain(parents, 1));
    assert_eq!(server.room.forward_extremities().len(), templates.len());
}

#[test]
fn whatever_arrives_no_choice_drops_a_restriction_or_a_settled_event() {
    for seed in 0..40 {
        let (mut server, mut random) = (Server::new(seed), Random::seed_from_u64(seed));
        let mut arrived = vec![None; server.room.end().index()];
        for _ in 0..60 {
            let before = server.parents.merged().clone();
            let (events, extremities) =
                (server.room.end().index(), server.room.forward_extremities());
            let mut parents: Vec<_> =
                extremities.choose_multiple(&mut random, 3).copied().collect();
            parents.truncate(random.random_range(0..4));
            parents.push(Position::new(random.random_range(0..events)));
            match random.random_range(0..8) {
                0 => _ = server.room.chain(&parents, 1500),
                1 => _ = server.siblings(parents[0], 40),
                2 => _ = server.push(&parents, HONEST, Effect::Restricts),
                3 => server.parents.expect_backlog(server.now, &mut server.room),
                4 => {
                    _ = server.for_event().first().map(|&it| server.push(&[it], OWN, Effect::Joins))
                }
                _ => _ = server.room.chain(&parents, 1),
            }
            arrived.resize(server.room.end().index(), Some(server.now.time));

            let (chosen, for_event) = (server.choose(), server.for_event());
            assert!((1..=MAX_CHOSEN).contains(&chosen.len()) && for_event.len() <= MAX_PREV_EVENTS);
            let (merged, extended) = (server.ancestors(&chosen), server.ancestors(&for_event));
            for (event, arrived) in Position::FIRST.until(server.room.end()).zip(&arrived) {
                let is_binding = server.room.effect(event) == Effect::Restricts
                    || arrived.is_none_or(|at| server.now.since(at) >= TIMERS.parents.settling);
                assert_eq!(merged.contains(event), server.parents.merged().contains(event));
                let is_kept = merged.contains(event) && extended.contains(event);
                assert!(
                    is_kept || !is_binding || !before.contains(event),
                    "seed {seed}: {event:?}"
                );
            }
            server.wait(Duration::from_secs(random.random_range(0..8)));
        }
    }
}

impl Server {
    fn for_costly_feed(&mut self) -> Vec<Position> {
        let heads = self.for_feed();
        self.parents.spare_witnesses(self.now.time, &self.room, heads, true)
    }
}

#[test]
fn a_busy_feed_rests_on_one_event_for_as_long_as_events_do_the_merging() {
    let (mut server, mut tips, mut held) = (Server::new(1), vec![TIP], TIP);
    for _ in 0..20 {
        let merge = server.room.chain(&tips, 1);
        tips = [server.siblings(tips[0], 10), vec![merge]].concat();
        let heads = server.for_costly_feed();
        assert!(heads.len() == 1 && tips.contains(&heads[0]), "{heads:?}");
        assert!(server.ancestors(&heads).contains(std::mem::replace(&mut held, heads[0])));
        server.wait(TIMERS.feed.feed_round);
    }
    server.wait(TIMERS.feed.feed_lag);
    assert_eq!(server.for_costly_feed(), server.for_feed(), "a quiet room's feed lacks nothing");
}

#[test]
fn a_feed_that_must_merge_does_so_in_few_rounds_but_at_once_for_a_ban() {
    let (mut server, mut rounds) = (Server::new(1), Vec::new());
    let mut tips = server.siblings(TIP, 5);
    server.wait(TIMERS.feed.feed_lag);
    for _ in 0..10 {
        tips.iter_mut().for_each(|tip| *tip = server.room.chain(&[*tip], 1));
        rounds.push(server.for_costly_feed());
        server.wait(TIMERS.feed.feed_round);
    }
    rounds.dedup();
    assert_eq!(Vec::from_iter(rounds.iter().map(Vec::len)), [5; 4]);

    let ban = server.push(&[TIP], HONEST, Effect::Restricts);
    assert!(server.for_costly_feed().contains(&ban));
}
