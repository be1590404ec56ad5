//! A [`RoomSync`] against scripted servers.

use std::collections::BTreeMap;

use rand::SeedableRng;

use super::contacts::{Contact, MAX_CONTACTS, MAX_UNASKED, PARTNERS};
use super::*;
use crate::{Now, Random, Time, Timers};

const RESIDENT: Outcome = Outcome::UpToDate { is_whole: true };

struct Bench {
    sync: RoomSync,
    now: Now,
    joined: Vec<ServerName>,
    asked: Vec<ServerName>,
    caught_up_at: Option<Time>,
}

impl Bench {
    fn new(replicas: &[&str], joined: &[&str], need: Option<Need>) -> Self {
        let names = |names: &[&str]| Vec::from_iter(names.iter().map(|it| ServerName::from(*it)));
        let (now, random) = (Now::default(), Random::seed_from_u64(1));
        let mut sync = RoomSync::new(now, "us".into(), &names(replicas), &Timers::DEFAULT, random);
        need.into_iter().for_each(|need| sync.handle(now, Input::CatchUp(need)));
        Self { sync, now, joined: names(joined), asked: Vec::new(), caught_up_at: None }
    }

    fn tell(&mut self, input: Input) {
        self.sync.handle(self.now, input);
    }

    /// Runs for some seconds. A server for which `answer` has nothing keeps its sync hanging.
    fn run(&mut self, seconds: u64, answer: impl Fn(&str) -> Option<Outcome>) {
        let end = self.now.time + Duration::from_secs(seconds);
        while self.now.time < end {
            match self.sync.poll_action() {
                Some(Action::SyncWith(request)) => {
                    self.asked.push(request.name.clone());
                    let report = answer(&request.name).map(|it| Report::new(&request, it));
                    let report = report.map(|it| Report { is_linked: true, ..it });
                    report.into_iter().for_each(|report| self.tell(Input::Synced(report)));
                }
                Some(Action::ListJoinedServers) => {
                    self.tell(Input::JoinedServers {
                        sample: self.joined.clone(),
                        is_complete: true,
                    });
                }
                Some(Action::DeclareCaughtUp) => {
                    self.caught_up_at.get_or_insert(self.now.time);
                    self.tell(Input::CaughtUp);
                }
                Some(_) => {}
                None => {
                    let time = self.sync.poll_timeout().unwrap();
                    assert!(time > self.now.time || time == Time::ZERO, "it polls");
                    self.now.time = time.min(end);
                    self.tell(Input::Timeout);
                }
            }
        }
    }

    fn seconds_to_catch_up(&self) -> Option<u64> {
        self.caught_up_at.map(|time| time.since(Time::ZERO).as_secs())
    }
}

#[test]
fn a_restarted_room_finds_its_residents_in_its_own_state() {
    let mut bench = Bench::new(&[], &["us", "gone", "resident"], Some(Need::Restart));
    bench.run(60, |name| Some(if name == "resident" { RESIDENT } else { Outcome::Unreachable }));
    assert_eq!(bench.seconds_to_catch_up(), Some(10));
    assert!(!bench.asked.contains(&"us".into()));
    assert_eq!(
        bench.sync.contacts().answering(9, &mut Random::seed_from_u64(1)),
        [ServerName::from("resident")]
    );
}

#[test]
fn a_room_whose_other_servers_have_vanished_stops_consulting_them() {
    let mut alone = Bench::new(&[], &["us"], Some(Need::Restart));
    alone.run(60, |_| None);
    let mut shared = Bench::new(&[], &["us", "gone"], Some(Need::Restart));
    shared.run(60, |_| None);
    assert_eq!([alone, shared].map(|it| it.seconds_to_catch_up()), [Some(0), Some(10)]);
}

#[test]
fn the_wait_for_a_room_s_servers_counts_from_when_the_requests_have_left() {
    for (queued, expected) in [(25, 35), (600, 70)] {
        let mut bench = Bench::new(&[], &["us", "gone"], Some(Need::Restart));
        let queueing = |is_queued| Input::Queueing { name: "gone".into(), is_queued };
        bench.tell(Input::JoinedServers { sample: bench.joined.clone(), is_complete: true });
        bench.tell(queueing(true));
        bench.run(queued, |_| None);
        bench.tell(queueing(false));
        bench.run(60, |_| None);
        let seconds = bench.seconds_to_catch_up().unwrap();
        assert!((expected..expected + 2).contains(&seconds), "{seconds}");
    }
}

#[test]
fn servers_that_hang_keep_no_other_from_being_asked_after_a_start() {
    let names = Vec::from_iter((0..30).map(|number| format!("hung{number}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let mut bench = Bench::new(&[], &names, Some(Need::Restart));
    bench.run(1, |_| None);
    assert_eq!(bench.asked.len(), names.len());
}

#[test]
fn no_number_of_hostile_members_cuts_a_room_off_from_the_contact_of_its_join() {
    for hostile in [Some(RESIDENT), None] {
        let mut bench = Bench::new(&[], &[], None);
        let answer = |name: &str| if name == "honest" { Some(RESIDENT) } else { hostile };
        bench.tell(Input::Chosen("honest".into()));
        for number in 0..3000 {
            bench
                .tell(Input::HeardFrom { name: format!("hostile{number}").into(), has_news: true });
            bench.run(u64::from(number % 10 == 0), answer);
        }
        bench.asked.clear();
        bench.run(120, answer);
        assert!(bench.asked.contains(&"honest".into()));
    }
}

#[test]
fn servers_that_stall_do_not_keep_a_room_from_its_replicas() {
    let mut bench = Bench::new(&["replica"], &[], None);
    for number in 0..1000 {
        bench.tell(Input::HeardFrom { name: format!("hostile{number}").into(), has_news: true });
    }
    bench.tell(Input::CatchUp(Need::Loss));
    bench.run(10, |name| (name == "replica").then_some(RESIDENT));
    assert_eq!(bench.seconds_to_catch_up(), Some(0));
}

#[test]
fn a_silent_replica_is_awaited_whatever_other_servers_say() {
    let answer = |name: &str| Some(if name == "silent" { Outcome::Unreachable } else { RESIDENT });
    for need in [Need::Loss, Need::Restart] {
        let mut bench = Bench::new(&["silent", "replica"], &["remote"], Some(need));
        bench.tell(Input::HeardFrom { name: "remote".into(), has_news: true });
        bench.run(3600, answer);
        assert!(bench.sync.awaited().eq([ServerName::from("silent")]));
        assert_eq!(bench.caught_up_at, None);
    }
}

#[test]
fn no_time_and_no_crowd_ends_the_wait_for_a_known_resident() {
    let mut residents = Residents::default();
    ["silent", "stale"].into_iter().for_each(|name| residents.add(&name.into(), false));
    for need in [Need::Loss, Need::History] {
        let mut bench = Bench::new(&[], &[], Some(need));
        bench.tell(Input::Lost(Some(Lost { residents: residents.clone(), ..Lost::default() })));
        for number in 0..600 {
            bench.tell(Input::HeardFrom { name: format!("other{number}").into(), has_news: true });
            bench.run(1, |it| Some(if it == "silent" { Outcome::Unreachable } else { RESIDENT }));
        }
        assert_eq!(bench.sync.awaited_residents(), Some(vec!["silent".into()]));
        assert_eq!(bench.caught_up_at, None);
        bench.run(60, |_| Some(RESIDENT));
        assert!(bench.caught_up_at.is_some());
    }
}

/// A copy may move from `late` to `early` and leave `late` with its disk, between our two pulls.
#[test]
fn after_starting_over_every_replica_hands_over_again() {
    let is_only =
        |one| move |name: &str| Some(if name == one { RESIDENT } else { Outcome::Unreachable });
    let mut bench = Bench::new(&["early", "late"], &[], Some(Need::Loss));
    bench.run(5, is_only("early"));
    bench.tell(Input::CatchUp(Need::Loss));
    bench.run(60, is_only("late"));
    assert!(bench.sync.awaited().eq([ServerName::from("early")]));
    bench.run(60, is_only("early"));
    assert!(bench.caught_up_at.is_some());
}

#[test]
fn a_server_that_claims_for_ever_to_be_ahead_delays_nothing_and_is_not_recommended() {
    let mut bench = Bench::new(&[], &[], Some(Need::History));
    for name in ["boaster", "resident"] {
        bench.tell(Input::HeardFrom { name: name.into(), has_news: true });
    }
    bench.run(10, |name| Some(if name == "resident" { RESIDENT } else { Outcome::Ahead }));
    assert_eq!(bench.seconds_to_catch_up(), Some(0));
    let recommended = bench.sync.contacts().recommended(9, &mut Random::seed_from_u64(1));
    assert_eq!(recommended, [ServerName::from("resident")]);
}

#[test]
fn a_replica_takes_the_transfer_from_a_server_that_has_brought_nothing() {
    let Bench { mut sync, now, .. } = Bench::new(&["replica"], &[], None);
    let [replica, remote] = ["replica", "remote"].map(ServerName::from);
    assert!(sync.request_transfer(now, &remote) && sync.request_transfer(now, &replica));
    assert!(!sync.transferred(now, &remote, 1));
}

#[test]
fn hearsay_does_not_crowd_out_the_contacts_that_have_answered() {
    let mut bench = Bench::new(&[], &[], None);
    for round in 0..300 {
        (0..5).for_each(|number| bench.tell(Input::Introduced(format!("{round}.{number}").into())));
        bench.run(1, |_| Some(RESIDENT));
    }
    let answering = bench.sync.contacts().answering(MAX_CONTACTS, &mut Random::seed_from_u64(1));
    assert!(answering.len() >= MAX_CONTACTS - MAX_UNASKED);
}

#[test]
fn work_is_bounded_in_a_large_federation_and_the_far_side_of_a_partition_is_remembered() {
    let mut bench = Bench::new(&[], &[], None);
    (0..4000).for_each(|number| bench.tell(Input::Introduced(number.to_string().into())));
    assert_eq!(bench.sync.contacts().0.len(), MAX_CONTACTS);
    bench.run(150, |_| Some(RESIDENT));
    bench.asked.clear();

    let is_near = |name: &str| name.ends_with(['0', '2', '4', '6', '8']);
    for second in 0..1800 {
        // Hearsay goes on, and only ever names servers on our side.
        (0..4)
            .for_each(|it| bench.tell(Input::Introduced((8 * second + 2 * it).to_string().into())));
        bench.run(1, |name| Some(if is_near(name) { RESIDENT } else { Outcome::Unreachable }));
    }
    assert!(bench.asked.len() <= 2 * 1800);
    let partners = Vec::from_iter(bench.sync.contacts().named(Contact::is_partner));
    assert!(partners.len() == PARTNERS && partners.iter().all(|name| is_near(name)));

    bench.asked.clear();
    bench.run(60, |_| Some(RESIDENT));
    assert!(bench.asked.iter().any(|name| !is_near(name)));
}

/// Begins the syncs that are due after a second, and returns them by name.
fn next_requests(bench: &mut Bench) -> BTreeMap<ServerName, Request> {
    bench.now += Duration::from_secs(1);
    bench.tell(Input::Timeout);
    let requests = std::iter::from_fn(|| bench.sync.poll_action()).filter_map(|it| match it {
        Action::SyncWith(request) => Some((request.name.clone(), request)),
        _ => None,
    });
    requests.collect()
}

#[test]
fn a_goal_stands_until_it_is_reached_or_either_side_starts_over() {
    let answer = |run, epoch| Heads {
        run: Some(run),
        log: wire::LogSummary { epoch, ..Default::default() },
        ..Heads::default()
    };
    let (goal, is_partial) = (Some(Arc::new(answer(1, 1))), Outcome::UpToDate { is_whole: false });
    let next = |outcome, starts_over: bool| {
        let mut bench = Bench::new(&["replica"], &[], Some(Need::Restart));
        let first = Report::new(&next_requests(&mut bench)["replica"], outcome);
        bench.tell(Input::Synced(Report { goal: goal.clone(), ..first }));
        if starts_over {
            bench.tell(Input::CatchUp(Need::Restart));
        }
        next_requests(&mut bench).remove("replica").unwrap()
    };
    let going_on = next(Outcome::Ahead, false);
    assert_eq!(going_on.standing_goal(&answer(1, 1)), goal);
    assert_eq!([answer(2, 1), answer(1, 2)].map(|it| going_on.standing_goal(&it)), [None, None]);
    assert_eq!([next(is_partial, false).goal, next(Outcome::Ahead, true).goal], [None, None]);
    // After a cut, it would say nothing of what was acknowledged meanwhile.
    assert_eq!(next(Outcome::Unreachable, false).goal, None);
}

#[test]
fn a_replica_that_has_handed_over_leaves_the_transfer_to_one_that_is_awaited() {
    let mut bench = Bench::new(&["fast", "slow"], &[], Some(Need::Restart));
    let (requests, [fast, slow]) = (next_requests(&mut bench), ["fast", "slow"].map(Into::into));
    for (name, events, outcome) in
        [(&fast, 1000, RESIDENT), (&slow, 1, Outcome::Ahead), (&slow, 1, Outcome::Ahead)]
    {
        assert!(bench.sync.request_transfer(bench.now, name));
        assert!(bench.sync.transferred(bench.now, name, events));
        assert_eq!(bench.sync.request_transfer(bench.now, &fast), *name == fast);
        bench.now += Duration::from_secs(1);
        bench.tell(Input::Synced(Report::new(&requests[name], outcome)));
    }
}
