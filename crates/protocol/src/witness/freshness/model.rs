//! A witness and a member whose wall clocks are set at random, with a feeder between them.

use rand::{Rng, SeedableRng};

use super::*;
use crate::Random;

const TIMERS: Timers = Timers::DEFAULT;
const ROUND: Duration = Duration::from_millis(500);
const ROUNDS: usize = 400;
const WITNESS: &str = "witness";

struct World {
    random: Random,
    time: Time,
    /// How wrong the two wall clocks are.
    member_error_ms: i64,
    witness_error_ms: i64,
    witness_clock: SteadyClock,
    /// Since when the feeder's heads have lacked a ban, and the time that the witness noted for it.
    ban: Option<(Time, u64)>,
    /// All that the witness has signed, each with the moment until which those heads lacked nothing.
    signed: Vec<(StatementSignature, Time)>,
    clocks: Clocks,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut world = Self {
            random: Random::seed_from_u64(seed),
            time: Time::ZERO + Duration::from_secs(1000),
            member_error_ms: 0,
            witness_error_ms: 0,
            witness_clock: SteadyClock::new(Now::default()),
            ban: None,
            signed: Vec::new(),
            clocks: Clocks::default(),
        };
        (world.member_error_ms, world.witness_error_ms) = (world.error_ms(), world.error_ms());
        world.restart_witness();
        world.ask_witness();
        world
    }

    fn error_ms(&mut self) -> i64 {
        let most_ms = [0, 2000, 20_000, 300_000][self.random.random_range(0..4)];
        self.random.random_range(-most_ms..=most_ms)
    }

    fn wall(&self, error_ms: i64) -> Now {
        Now { time: self.time, unix_ms: shown_at(1_800_000_000_000 + error_ms, self.time) }
    }

    fn witness_ms(&self) -> u64 {
        self.witness_clock.at(self.time).unix_ms as u64
    }

    fn restart_witness(&mut self) {
        self.witness_clock = SteadyClock::new(self.wall(self.witness_error_ms));
        self.ban = self.ban.map(|(since, _)| (since, 0));
    }

    fn ask_witness(&mut self) {
        let asked = self.time - Duration::from_millis(self.random.random_range(0..100));
        self.clocks.learn(WITNESS, self.witness_ms(), asked, self.wall(self.member_error_ms));
    }

    /// Clocks are set, bans come and are merged, and the witness signs the feeder's heads.
    fn play_round(&mut self) {
        self.time = self.time + ROUND;
        match self.random.random_range(0..40) {
            0 => self.member_error_ms = self.error_ms(),
            1 => self.witness_error_ms = self.error_ms(),
            2 => self.ban = self.ban.xor(Some((self.time, self.witness_ms()))),
            _ => {}
        }
        self.sign();
    }

    fn sign(&mut self) {
        let (true_until, until_ms) = self.ban.unwrap_or((self.time, self.witness_ms()));
        let freshness = Freshness { complete_until_ms: until_ms, restrictions_until_ms: until_ms };
        let (server, key_id) = (WITNESS.into(), "ed25519:a".into());
        let signature = StatementSignature { server, key_id, bytes: [0; 64], freshness };
        self.signed.push((signature, true_until));
    }

    /// Hands the member a signature. Returns the age that it reads, the true one, and whether it wants to ask.
    fn feed(&mut self, index: usize) -> (Duration, Duration, bool) {
        let ((signature, true_until), now) = (&self.signed[index], self.wall(self.member_error_ms));
        let (signatures, witnesses) = ([signature.clone()], [WITNESS.into()].into());
        let due = self.clocks.examine(&signatures, &witnesses, self.time, &TIMERS);
        (self.clocks.age_of(signature, now).longest(), now.since(*true_until), !due.is_empty())
    }
}

#[test]
fn setting_a_running_server_s_clock_changes_no_age_whatever_the_feeder_replays() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        for round in 0..ROUNDS {
            world.play_round();
            let replayed = world.random.random_range(0..=round);
            for index in [round, replayed] {
                let (read, truth, asks) = world.feed(index);
                assert!(read.abs_diff(truth) <= Duration::from_millis(105), "{seed}: {read:?}");
                assert!(!asks || read >= TIMERS.feed.member_stale, "{seed}");
            }
            if world.random.random_bool(0.02) {
                world.ask_witness();
            }
        }
    }
}

#[test]
fn a_witness_that_restarts_with_another_time_makes_no_ban_look_new_and_is_read_again() {
    let (slack, mut questions) = (Duration::from_millis(FUTURE_SLACK_MS as u64 + 1), 0);
    for seed in 0..200 {
        let (mut world, mut asked_at) = (World::new(seed), None);
        for round in 0..ROUNDS {
            if world.random.random_bool(0.02) {
                world.restart_witness();
            }
            world.play_round();
            let (read, truth, asks) = world.feed(round);
            assert!(read.saturating_add(slack) >= truth, "{seed}: {read:?}, and not {truth:?}");
            if asks {
                let rest = asked_at.replace(world.time).map(|at| world.time.since(at));
                assert!(rest.is_none_or(|it| it >= TIMERS.feed.member_stale), "{seed}");
                questions += 1;
            }
            // The member often cannot reach its witness.
            if asks && world.random.random_bool(0.3) {
                world.play_round();
                world.signed.pop();
                world.ask_witness();
                assert!(world.clocks.knows(WITNESS), "{seed}");
            }
        }
    }
    assert!(questions > 200, "{questions}");
}

#[test]
fn a_witness_whose_signatures_read_as_old_is_asked_at_once_and_then_ever_more_rarely() {
    let mut world = World::new(0);
    world.witness_error_ms -= 20_000;
    world.restart_witness();
    let mut next_round = || {
        world.time = world.time + ROUND;
        world.sign();
        world.feed(world.signed.len() - 1).2
    };
    let asked_in = Vec::from_iter((0..1200).filter(|_| next_round()));
    assert_eq!(asked_in[0], 0);
    assert!((10..20).contains(&asked_in.len()), "{asked_in:?}");

    world.ask_witness();
    let (read, _, asks) = world.feed(world.signed.len() - 1);
    assert!(read < ROUND && !asks, "{read:?}");
}
