//! Witness lists as operators would make them, who foresee neither the partition nor the faults.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};

use super::harborline::Weather;
use super::schedule::Schedule;

/// How newcomers choose their witnesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Lists {
    /// Each draws its own list by popularity.
    Blind,
    /// All name the most popular residents.
    Shared,
}

/// A threshold, and the length of the list. It is written `2-of-3`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorum {
    threshold: usize,
    length: usize,
}

impl FromStr for Quorum {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let numbers = text.split_once("-of-");
        let numbers = numbers.and_then(|(some, all)| some.parse().ok().zip(all.parse().ok()));
        let (threshold, length) = numbers.context("write it like 2-of-3")?;
        ensure!((1..=length).contains(&threshold), "the threshold must be from 1 to {length}");
        Ok(Self { threshold, length })
    }
}

impl Quorum {
    /// With more dishonest witnesses than this, a list promises no answer, or no right one.
    fn tolerates(self) -> usize {
        (self.threshold - 1).min(self.length - self.threshold)
    }
}

impl Lists {
    /// Replaces the witnesses in the schedule that `weather` gives. Nothing else changes.
    pub fn apply(
        self,
        quorum: Option<Quorum>,
        weather: &Weather,
        schedule: &mut Schedule,
    ) -> Result<()> {
        let length = if self == Self::Blind { 9 } else { 5 };
        let quorum = quorum.unwrap_or(Quorum { threshold: 3, length });
        let Quorum { threshold, length } = quorum;
        ensure!(
            length <= schedule.honest_residents().count() + quorum.tolerates()
                && length <= schedule.residents,
            "there are too few honest residents for lists of {length}"
        );
        let (ranking, mut drawn) = weather.popularity();
        for number in 0..schedule.arrivals.len() {
            let witnesses = match self {
                Self::Blind => choose(&mut drawn, quorum, schedule),
                Self::Shared => choose(ranking.iter().copied(), quorum, schedule),
            };
            let arrival = &mut schedule.arrivals[number];
            (arrival.witnesses, arrival.threshold) = (witnesses, threshold);
        }
        Ok(())
    }
}

fn choose(
    mut candidates: impl Iterator<Item = usize>,
    quorum: Quorum,
    schedule: &Schedule,
) -> Vec<usize> {
    let mut list = Vec::new();
    while list.len() < quorum.length
        && let Some(server) = candidates.next()
    {
        let dishonest = list.iter().chain([&server]).filter(|&&it| !schedule.is_honest(it));
        if !list.contains(&server) && dishonest.count() <= quorum.tolerates() {
            list.push(server);
        }
    }
    list
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::storm::harborline::Hardship;

    fn weather(without: Vec<Hardship>) -> Weather {
        let (machines, residents, newcomers) = (96, 96, 400);
        let (duration_ms, users_per_hour) = (600_000, 0);
        Weather { seed: 1, machines, residents, newcomers, duration_ms, users_per_hour, without }
    }

    fn drawn(lists: Lists, quorum: &str, weather: &Weather) -> Schedule {
        let mut schedule = weather.schedule();
        lists.apply(quorum.parse().ok(), weather, &mut schedule).unwrap();
        schedule
    }

    fn lists_of(schedule: &Schedule) -> Vec<Vec<usize>> {
        schedule.arrivals.iter().map(|it| it.witnesses.clone()).collect()
    }

    #[test]
    fn only_the_lists_change_and_each_can_give_a_right_answer() {
        let weather = weather(Vec::new());
        let before = weather.schedule();
        for (lists, quorum, threshold, length) in [
            (Lists::Blind, "", 3, 9),
            (Lists::Blind, "2-of-3", 2, 3),
            (Lists::Shared, "", 3, 5),
            (Lists::Shared, "2-of-3", 2, 3),
        ] {
            let mut schedule = drawn(lists, quorum, &weather);
            let different = BTreeSet::from_iter(lists_of(&schedule)).len();
            assert_eq!(different == 1, lists == Lists::Shared);
            for arrival in &schedule.arrivals {
                let honest = arrival.witnesses.iter().filter(|&&it| schedule.is_honest(it)).count();
                assert_eq!(BTreeSet::from_iter(&arrival.witnesses).len(), length);
                assert_eq!(arrival.threshold, threshold);
                assert!(honest >= threshold && length - honest < threshold);
            }
            for (arrival, old) in schedule.arrivals.iter_mut().zip(&before.arrivals) {
                (arrival.witnesses, arrival.threshold) = (old.witnesses.clone(), old.threshold);
            }
            assert_eq!(schedule, before);
        }
    }

    #[test]
    fn blind_lists_are_the_same_without_the_partition_and_the_faults() {
        let lists = |without| lists_of(&drawn(Lists::Blind, "2-of-3", &weather(without)));
        let calm = vec![Hardship::Liars, Hardship::Partition, Hardship::Faults];
        assert_eq!(lists(vec![Hardship::Liars]), lists(calm));
    }

    #[test]
    fn impossible_quorums_are_refused() {
        assert!(["0-of-3", "4-of-3", "2/3"].iter().all(|it| it.parse::<Quorum>().is_err()));
        let weather = weather(Vec::new());
        let quorum = "96-of-96".parse().ok();
        assert!(Lists::Blind.apply(quorum, &weather, &mut weather.schedule()).is_err());
    }
}
