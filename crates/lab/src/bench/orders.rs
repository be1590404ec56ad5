//! Whether every seal is the same however the events arrive. Stale caches show only at full size.

use std::time::Duration;

use anyhow::Result;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use roomstate_event::Pdu;
use roomstate_room::{Algorithm, Hash};

use super::report::{Report, timed};
use super::rooms::{begin, fill, seals};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Arrival {
    InOrder,
    WithoutReuse,
    Reversed,
    Shuffled,
    /// Each event twice, each copy up to a thousand places late.
    Repeated,
    /// The power levels and join rules, which nearly all events cite, come after all else.
    LateAuthEvents,
}

/// Takes the room in once for each kind of arrival, side by side.
pub fn run(events: &[Pdu], seed: u64, report: &mut Report) -> Result<()> {
    use Arrival::*;
    let arrivals = [InOrder, WithoutReuse, Reversed, Shuffled, Repeated, LateAuthEvents];
    let outcomes = arrivals.par_iter().map(|&arrival| take_in(events, arrival, seed));
    let outcomes = outcomes.collect::<Result<Vec<_>>>()?;
    for (arrival, &(digest, time)) in arrivals.into_iter().zip(&outcomes) {
        report.time(&format!("{arrival:?}: inserting"), time);
        if arrival != InOrder {
            report.check(
                &format!("{arrival:?}: all {} seals are the same", events.len()),
                digest == outcomes[0].0,
            );
        }
    }
    Ok(())
}

fn take_in(events: &[Pdu], arrival: Arrival, seed: u64) -> Result<(Hash, Duration)> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut order: Vec<usize> = (0..events.len()).collect();
    match arrival {
        Arrival::InOrder | Arrival::WithoutReuse => {}
        Arrival::Reversed => order.reverse(),
        Arrival::Shuffled => order.shuffle(&mut random),
        Arrival::Repeated => {
            order.extend(0..events.len());
            order.sort_by_cached_key(|line| line + random.random_range(0..1000));
        }
        Arrival::LateAuthEvents => order.sort_by_key(|&line| {
            matches!(events[line].event_type(), "m.room.power_levels" | "m.room.join_rules")
        }),
    }
    let (mut room, mut time) = (begin(events)?, Duration::ZERO);
    if arrival == Arrival::WithoutReuse {
        room.set_algorithm(Algorithm::Generic);
    }
    timed(&mut time, || fill(&mut room, order.iter().map(|&line| &events[line])))?;
    Ok((seals(&mut room, events.iter().map(Pdu::id))?.0, time))
}
