//! Changing a drawn schedule to test newcomers on default settings, whose witnesses are the room's
//! notaries.

use std::num::NonZeroUsize;

use anyhow::{Result, bail};

use super::schedule::{Blow, Fault, Schedule};
use crate::misbehave::Conduct;

/// What becomes of a room's only notary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LoneNotary {
    /// It stays up.
    Honest,
    /// It is dead for the second half of the storm.
    Dies,
    /// It signs a false state, for which the other dishonest residents forge their welcomes.
    Lies,
}

/// Takes the settings from one honest newcomer in so many. Nothing else in the schedule changes.
pub fn unconfigure(schedule: &mut Schedule, one_in: NonZeroUsize) {
    for arrival in schedule.arrivals.iter_mut().step_by(one_in.get()) {
        let server = &mut schedule.servers[arrival.server];
        if server.conduct.is_none() {
            (server.default_settings, arrival.witnesses, arrival.threshold) = (true, Vec::new(), 0);
        }
    }
}

impl LoneNotary {
    /// Leaves a drawn schedule with one notary.
    pub fn apply(self, schedule: &mut Schedule) -> Result<()> {
        let notary = if self == Self::Lies { conspire(schedule)? } else { schedule.notaries[0] };
        schedule.notaries = vec![notary];
        schedule.faults.retain(|fault| fault.server != notary);
        if self == Self::Dies {
            let half = schedule.duration_ms / 2;
            schedule.faults.push(Fault {
                at_ms: half,
                server: notary,
                blow: Blow::Kill,
                for_ms: half,
            });
        }
        Ok(())
    }
}

/// Returns a liar, and makes forgers of the other dishonest residents. Every second newcomer on
/// default settings gets one as its first contact.
fn conspire(schedule: &mut Schedule) -> Result<usize> {
    let mut dishonest =
        Vec::from_iter((0..schedule.residents).filter(|&it| !schedule.is_honest(it)));
    dishonest.sort_by_key(|&it| schedule.servers[it].conduct != Some(Conduct::Lie));
    let Some((&liar, forgers)) = dishonest.split_first().filter(|(_, rest)| !rest.is_empty())
    else {
        bail!("a lying notary needs an accomplice, so liars and 20 residents or more")
    };
    forgers.iter().for_each(|&it| schedule.servers[it].conduct = Some(Conduct::Forge));
    let arrivals = schedule.arrivals.iter_mut();
    let misled = arrivals.filter(|it| schedule.servers[it.server].default_settings).step_by(2);
    for (arrival, forger) in misled.zip(forgers.iter().cycle()) {
        if !arrival.contacts.contains(forger) {
            arrival.contacts[0] = *forger;
        }
    }
    Ok(liar)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storm::harborline::Weather;

    #[test]
    fn no_named_witnesses_lose_their_honest_majority_whatever_the_notary_does() {
        let drawn = Weather {
            seed: 1,
            machines: 30,
            residents: 30,
            newcomers: 90,
            duration_ms: 100_000,
            users_per_hour: 1000,
            without: Vec::new(),
        }
        .schedule();
        for fate in [LoneNotary::Honest, LoneNotary::Dies, LoneNotary::Lies] {
            let mut schedule = drawn.clone();
            unconfigure(&mut schedule, NonZeroUsize::new(3).unwrap());
            fate.apply(&mut schedule).unwrap();
            schedule.check().unwrap();
            let [notary] = schedule.notaries[..] else { panic!("there are several notaries") };
            assert_eq!(schedule.is_honest(notary), fate != LoneNotary::Lies);
            let is_struck = schedule.faults.iter().any(|it| it.server == notary);
            assert_eq!(is_struck, fate == LoneNotary::Dies);
            assert!((0..120).all(|it| schedule.is_honest(it) == drawn.is_honest(it)));
            let unconfigured = schedule.arrivals.iter().filter(|it| it.witnesses.is_empty());
            assert!((27..=30).contains(&unconfigured.count()));
        }
    }
}
