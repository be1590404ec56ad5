//! A thousand real trees, leads and feeders on a modelled network, in a room that always has news. Signatures are taken to be sound.
//!
//! `MODEL_SEEDS=20` runs more seeds, and `--nocapture` shows the figures.

mod network;
mod server;

use std::ops::Range;
use std::time::Duration;

use self::network::{Lists, Trouble, World};
use crate::Time;

const FEEDERS: usize = 1000;
const THRESHOLD: usize = 3;
/// By then the feeders, which all begin in the same second, have agreed on a lead.
const SETTLED: u64 = 17;

fn second(count: u64) -> Time {
    Time::ZERO + Duration::from_secs(count)
}

/// What some seconds were like.
#[derive(Debug)]
struct Figures {
    /// Questions a second at the busiest witness.
    questions: f64,
    /// Other requests a second at the busiest server.
    requests: f64,
    /// The time until 99% of the members had an event, in the median and at worst.
    delays: (Duration, Duration),
    /// How many leads had more than 1% of the feeders at the end.
    leads: usize,
}

fn settled(lists: Lists, seed: u64) -> World {
    let mut world = World::new(FEEDERS, lists, seed);
    world.run_until(second(SETTLED));
    world
}

/// Runs through some seconds, and then for four more, in which their last events arrive.
fn measure(world: &mut World, seconds: Range<u64>) -> Figures {
    world.run_until(second(seconds.start));
    world.take_counts();
    world.run_until(second(seconds.end));
    let [questions, requests] =
        world.take_counts().map(|it| it as f64 / seconds.clone().count() as f64);
    world.run_until(second(seconds.end + 4));
    let moments = (seconds.start * 10..seconds.end * 10).map(|it| Duration::from_millis(it * 100));
    let mut delays = Vec::from_iter(moments.map(|it| world.delay_of(Time::ZERO + it)));
    delays.sort_unstable();
    let delays = (delays[delays.len() / 2], delays[delays.len() - 1]);
    let figures = Figures { questions, requests, delays, leads: world.leads().len() };
    println!("{seconds:?}: {figures:?}");
    figures
}

fn seeds() -> Range<u64> {
    1..1 + option_env!("MODEL_SEEDS").map_or(1, |it| it.parse().unwrap())
}

fn assert_calm(figures: &Figures) {
    assert!(figures.questions <= 15.0 && figures.requests <= 60.0, "{figures:?}");
    assert!(figures.delays.1 <= Duration::from_millis(1500) && figures.leads <= 2, "{figures:?}");
}

/// Brings about some trouble in a settled room, and expects it to cost `seconds` at most, and to be over soon.
fn suffer(lists: Lists, seconds: u64, trouble: impl Fn(&World) -> Trouble) {
    for seed in seeds() {
        let mut world = settled(lists, seed);
        let trouble = trouble(&world);
        world.begin(trouble);
        let during = measure(&mut world, SETTLED..SETTLED + 5);
        assert!(during.delays.1 <= Duration::from_secs(seconds), "seed {seed}: {during:?}");
        assert!(during.questions <= 60.0, "seed {seed}: {during:?}");
        assert_calm(&measure(&mut world, SETTLED + 18..SETTLED + 20));
    }
}

#[test]
fn in_a_calm_room_the_busiest_witness_is_asked_as_often_as_by_one_feeder() {
    for (lists, seed) in seeds().flat_map(|it| [(Lists::SameFive, it), (Lists::Zipf, it)]) {
        assert_calm(&measure(&mut settled(lists, seed), SETTLED..SETTLED + 5));
    }
}

#[test]
fn lost_answers_cost_a_moment() {
    suffer(Lists::SameFive, 2, |_| Trouble::LostAnswers { percent: 10 });
}

#[test]
fn a_dead_lead_costs_seconds() {
    for lists in [Lists::SameFive, Lists::Zipf] {
        suffer(lists, 4, |world| Trouble::Dead(vec![world.leads()[0]]));
    }
}

#[test]
fn stalling_relays_cost_nearly_nothing() {
    suffer(Lists::SameFive, 2, |world| {
        Trouble::Stalling(world.relays().into_iter().step_by(12).collect())
    });
}

#[test]
fn half_of_the_relays_cost_seconds_when_they_die() {
    suffer(Lists::SameFive, 4, |world| {
        Trouble::Dead(world.relays().into_iter().step_by(2).collect())
    });
}

#[test]
fn a_censoring_lead_costs_seconds() {
    suffer(Lists::SameFive, 4, |world| Trouble::Censoring(world.leads()[0]));
}

#[test]
fn a_lead_that_withholds_answers_costs_seconds() {
    suffer(Lists::SameFive, 5, |world| Trouble::Withholding(world.leads()[0]));
}

#[test]
fn each_side_of_a_partition_has_a_lead_and_after_the_heal_one_is_left() {
    for seed in seeds() {
        let mut world = settled(Lists::SameNine, seed);
        world.begin(Trouble::Partition);
        let cut = measure(&mut world, SETTLED..SETTLED + 5);
        assert!(cut.delays.1 <= Duration::from_secs(4), "seed {seed}: {cut:?}");
        assert_eq!(measure(&mut world, SETTLED + 12..SETTLED + 13).leads, 2, "seed {seed}");
        world.begin(Trouble::None);
        let healing = measure(&mut world, SETTLED + 17..SETTLED + 27);
        assert!(
            healing.delays.1 <= Duration::from_secs(2) && healing.questions <= 15.0,
            "{healing:?}"
        );
        let healed = measure(&mut world, SETTLED + 31..SETTLED + 34);
        assert_calm(&healed);
        assert_eq!(healed.leads, 1, "seed {seed}");
    }
}
