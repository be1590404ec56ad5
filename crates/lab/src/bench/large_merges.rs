//! The dearest merges that anybody can force on a room, as a resident has it after a restart.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roomstate_event::{EventId, RoomVersion, Template};
use roomstate_node::rooms::hashing_threads;
use roomstate_resolve::{Event, World, resolve};
use roomstate_room::{Hash, Room, StateId};
use roomstate_store::Database;
use roomstate_testkit::generate::{Recipe, Shape, generate};

use super::harbor::Harbor;
use super::memory::take_in;
use super::report::{Report, Target, quantile, timed};
use super::rooms::{begin, fill, hash_is_right, seals};
use super::stage::Stage;

const SMALL_FORKS: usize = 2000;
const EXTREMITIES: usize = 10_000;
/// How often each merge is timed, with other old parents each time.
const ROUNDS: usize = 2;

struct Bench<'a> {
    stage: Stage<Database>,
    /// How many events were generated.
    generated: usize,
    random: ChaCha8Rng,
    /// Of the hashes of all results, to compare two builds by.
    digest: Hash,
    report: &'a mut Report,
}

/// Times the merges. The room is taken into `database`, unless it is there, and nothing more is saved.
pub fn run(harbor: &Harbor, database: &Path, seed: u64, report: &mut Report) -> Result<()> {
    if !database.exists() {
        take_in(harbor, Database::open(database)?)?.into_log().close()?;
    }
    let mut room = Room::restore(Database::open(database)?)?;
    room.make_present_tries()?;
    hashing_threads(std::thread::available_parallelism()?.get()).inspect(|it| room.hash_on(it));
    while room.is_folded() || room.is_unready_for_merges() {
        room.prepare_for_merges();
        room.unfold_some();
    }
    let (generated, heads) = (room.len(), room.heads());
    let create = room.history().create_id();
    let create = room.event(&create)?.context("the room has no create event")?;
    let (stage, random) = (Stage::new(room, create), ChaCha8Rng::seed_from_u64(seed));
    let mut bench = Bench { stage, generated, random, digest: Hash::EMPTY, report };
    let head = bench.small_forks(&heads)?;
    bench.ancient_parents(head)?;
    bench.many_extremities(head)?;
    bench.worst_of_a_member(head)?;
    bench.far_result(head)?;
    let [a, b, c, d, ..] = bench.digest.0;
    report.figure("a digest of all results", u32::from_be_bytes([a, b, c, d]).into(), "");
    Ok(())
}

/// Loads a room whose small forks have long conflicted subgraphs, at `scale` and at twice that.
pub fn run_invite_chain(scale: f64, seed: u64, report: &mut Report) -> Result<()> {
    for (scale, seconds) in [(scale, 5.0), (2.0 * scale, 12.0)] {
        let events =
            generate(&Recipe::new(Shape::InviteChain, RoomVersion::V12, scale, seed))?.events;
        let (mut room, mut time) = (begin(&events)?, Duration::ZERO);
        timed(&mut time, || fill(&mut room, &events))?;
        let name = format!("loading {} events", events.len());
        report.aim(&name, time.as_secs_f64(), "s", Target::AtMost(seconds));
        let (Hash([a, b, c, d, ..]), rejected) = seals(&mut room, events.iter().map(|it| it.id()))?;
        report.figure("a digest of their seals", u32::from_be_bytes([a, b, c, d]).into(), "");
        report.check("all are accepted", rejected == 0);
    }
    Ok(())
}

impl Bench<'_> {
    /// Returns the new head.
    fn small_forks(&mut self, heads: &[EventId]) -> Result<EventId> {
        let (mut head, mut times) = (self.stage.speak(heads)?.0, Vec::new());
        for _ in 0..SMALL_FORKS {
            let fork = [self.stage.join(&[head])?, self.stage.join(&[head])?];
            let (merge, time) = self.stage.speak(&fork)?;
            head = merge;
            times.push(time);
        }
        self.report.time("a fork of two events, median", quantile(&times, 0.5));
        Ok(head)
    }

    /// Each merge has a new head, so that no result is at hand.
    fn ancient_parents(&mut self, mut head: EventId) -> Result<()> {
        let first = self.old_event(0.001);
        let (merge, time) = self.stage.speak(&[head, first])?;
        self.report.time("the first ancient parent after a start, with hashes", time);
        self.check("an ancient parent", &[head, first])?;
        let is_right = hash_is_right(&mut self.stage.room, &merge)?;
        self.report.check("the state hash is that of the entries", is_right);
        for (name, count, share) in
            [("another ancient parent", 1, 0.5), ("19 old parents", 19, 1.0)]
        {
            let mut times = Vec::new();
            for _ in 0..ROUNDS {
                head = self.stage.join(&[head])?;
                let parents = self.with_old_events(head, count, share);
                let (merge, time) = self.stage.speak(&parents)?;
                self.note(self.stage.room.state_before(&merge)?);
                times.push(time);
            }
            self.aim(&format!("{name}, with hashes"), &times, 200.0);
        }
        Ok(())
    }

    fn many_extremities(&mut self, head: EventId) -> Result<()> {
        let parents = self.with_old_events(head, EXTREMITIES, 1.0);
        let time = self.resolve(&parents)?;
        self.aim("10,000 states from all over the past", &[time], 300.0);
        Ok(())
    }

    /// A tenth as many joins as the room has events, and as many invites, all at random times. The
    /// rules must be asked about each invite, and no read of memory is near the last.
    fn worst_of_a_member(&mut self, mut head: EventId) -> Result<()> {
        let history = self.stage.room.history();
        let [start, end] =
            [0, self.generated - 1].map(|it| history.timestamp_of(Event::from_index(it)));
        let (count, puppets) = (self.generated / 10, self.generated / 40 + 1);
        for number in 0..2 * count {
            let sender = self.stage.user(&format!("puppet{}", number % puppets));
            let event = match number < count {
                true => self.stage.membership([&sender, &sender], "join"),
                false => {
                    let target = self.stage.user(&format!("invited{number}"));
                    self.stage.membership([&sender, &target], "invite")
                }
            };
            let origin_server_ts = self.random.random_range(start..end);
            head = self.stage.add(Template { origin_server_ts, ..event }, &[head])?.0;
        }
        // The second has a parent far from the first one's, so that it cannot start from that merge.
        let [first, second] = [0.5, 0.001].map(|share| self.with_old_events(head, 1, share));
        let time = self.resolve(&first)?;
        self.report.time("a member's worst merge, the first after its events", time);
        let time = self.resolve(&second)?;
        self.aim("a member's worst merge, without hashes", &[time], 200.0);
        self.check("a member's worst merge", &second)
    }

    /// Once the room is invite-only, an ancient parent undoes most joins.
    fn far_result(&mut self, head: EventId) -> Result<()> {
        let closing = self.stage.by_creator("m.room.join_rules", r#"{"join_rule":"invite"}"#);
        let closing = Template { state_key: Some(String::new()), ..closing };
        let head = self.stage.add(closing, &[head])?.0;
        let parents = self.with_old_events(head, 1, 0.001);
        let (merge, time) = self.stage.speak(&parents)?;
        self.note(self.stage.room.state_before(&merge)?);
        self.report.time("an ancient parent that undoes most joins, with hashes", time);
        Ok(())
    }

    /// An event from the second half of the first `share` of the room, or with 1 from all of it.
    fn old_event(&mut self, share: f64) -> EventId {
        let end = ((self.generated as f64 * share) as usize).max(20);
        let number = self.random.random_range(if share < 1.0 { end / 2 } else { 10 }..end);
        self.stage.room.history().id(Event::from_index(number))
    }

    fn with_old_events(&mut self, head: EventId, count: usize, share: f64) -> Vec<EventId> {
        [head].into_iter().chain((0..count).map(|_| self.old_event(share))).collect()
    }

    fn resolve(&mut self, parents: &[EventId]) -> Result<Duration> {
        let (room, mut time) = (&mut self.stage.room, Duration::ZERO);
        let state = timed(&mut time, || room.state_after(parents))?;
        self.note(state);
        Ok(time)
    }

    fn note(&mut self, result: StateId) {
        let history = self.stage.room.history();
        let result = history.snapshot(result);
        self.digest = Hash::of(&[&self.digest.0, &history.state_hash(result).0]);
    }

    /// Holds a result against the generic merge, which takes seconds.
    fn check(&mut self, name: &str, parents: &[EventId]) -> Result<()> {
        let room = &mut self.stage.room;
        let states = [&parents[..1], &parents[1..], parents].map(|it| room.state_after(it));
        let [head, old, ours] = states;
        let [head, old, ours] = [head?, old?, ours?].map(|it| room.history().snapshot(it));
        let Ok(generic) = resolve(room.history(), head, &[old]);
        let is_same = room.history().are_within([ours, generic], 0);
        self.report.check(&format!("{name}: the generic merge gives the same"), is_same);
        Ok(())
    }

    fn aim(&mut self, name: &str, times: &[Duration], most_ms: f64) {
        let worst_ms = quantile(times, 1.0).as_secs_f64() * 1e3;
        self.report.aim(name, worst_ms, "ms", Target::AtMost(most_ms));
    }
}
