//! Holding a state that a room's notary has signed against what other servers sign.
//!
//! An objection proves nothing, and silence shows nothing. All that follows from one is that the member
//! recomputes the room, which decides. Only if the history does not come can the join be given up without that.

use std::collections::BTreeSet;
use std::time::Duration;

use roomstate_certificate::{At, Claim, Hash, Link, Statement};
use roomstate_event::ServerName;

use super::{Failure, MAX_REFERRALS, Referral};
use crate::{Time, Timers};

/// A hostile contact can name new residents each time.
const MAX_SERVERS: usize = 128;

/// Heads that a member has taken on a notary's word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Believed {
    /// The heads with their seals, in order.
    pub heads: Vec<Link>,
    /// The hash of the state after them.
    pub state_hash: Hash,
}

/// What another server's answer says about them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opinion {
    /// It has signed the same.
    Agrees,
    /// It has signed something else, has long lacked the heads, or finds that they had long lacked a restriction.
    Objects,
    /// It lacks them, and may be about to get them.
    Lacks,
    /// It says that it does not hold the room.
    Absent,
    /// It is silent, busy, catching up or behind a proxy that refuses, and may be asked again.
    Unknown,
}

impl Believed {
    /// What to ask about.
    pub fn at(&self) -> At {
        At::heads(self.heads.iter().map(|link| link.id))
    }

    /// Whether a statement on these heads has other seals or another state. No delay makes an honest server
    /// contradict true ones.
    pub fn is_contradicted_by(&self, statement: &Statement) -> bool {
        !matches!(&statement.claim, Claim::Resolution { parents, roots }
            if *parents == self.heads && roots.state == self.state_hash)
    }
}

/// Adds the first few residents of a referral that are not yet among the servers to ask, and returns those.
pub fn add_referred(servers: &mut BTreeSet<ServerName>, referral: Referral) -> Vec<ServerName> {
    let limit = MAX_REFERRALS.min(MAX_SERVERS.saturating_sub(servers.len()));
    referral.residents.into_iter().filter(|it| servers.insert(it.clone())).take(limit).collect()
}

/// The questions to one server about the same heads.
pub struct Questioning {
    /// Those heads.
    pub believed: Believed,
    /// How long ago they were taken, as of a time.
    age: (Duration, Time),
    lacks_since: Option<Time>,
}

impl Questioning {
    /// Begins with heads that were taken `age` ago.
    pub fn new(believed: Believed, age: Duration, now: Time) -> Self {
        Self { believed, age: (age, now), lacks_since: None }
    }

    /// Reads an answer. A statement comes with how long its signer finds that the heads have lacked a restriction.
    pub fn hear(
        &mut self,
        answer: Result<(Statement, Duration), Failure>,
        now: Time,
        timers: &Timers,
    ) -> Opinion {
        let age = self.age.0.saturating_add(now.since(self.age.1));
        let time_to_spread = *timers.join.cross_check.start();
        let (statement, has_lacked) = match answer {
            Ok(signed) => signed,
            // After a partition, an honest server lacks even old heads for a while.
            Err(Failure::LacksParents(_)) => {
                let is_lasting = now.since(*self.lacks_since.get_or_insert(now)) >= time_to_spread;
                return if is_lasting { Opinion::Objects } else { Opinion::Lacks };
            }
            Err(Failure::Referred(_) | Failure::HasLeft) => return Opinion::Absent,
            Err(failure) if failure.denies_holding() => return Opinion::Absent,
            Err(_) => return Opinion::Unknown,
        };
        let is_same = !self.believed.is_contradicted_by(&statement);
        let was_stale = (age + time_to_spread..Duration::MAX).contains(&has_lacked);
        if is_same && !was_stale { Opinion::Agrees } else { Opinion::Objects }
    }
}

/// Why the history of a contested join is overdue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stall {
    /// Those who have it are out of reach. They may be liars that have vanished, or beyond a partition, so
    /// only the servers that the user has chosen have a say.
    OutOfReach,
    /// The member is fed, and still gets none. Any server that has objected has a say.
    Withheld,
}

/// The wait for that history.
pub struct HistoryWait {
    began: Time,
    looked_at: Time,
    events_fetched: u64,
    /// How long no event has come, in all and while the member was fed.
    stalled: Duration,
    withheld: Duration,
}

impl HistoryWait {
    /// Begins at the first objection.
    pub fn new(now: Time) -> Self {
        let (events_fetched, stalled, withheld) = Default::default();
        Self { began: now, looked_at: now, events_fetched, stalled, withheld }
    }

    /// Notes how far the history has come. Reports a stall whenever it has lasted long enough once more.
    pub fn look(
        &mut self,
        events_fetched: u64,
        is_fed: bool,
        now: Time,
        timers: &Timers,
    ) -> Option<Stall> {
        let passed = now.since(std::mem::replace(&mut self.looked_at, now));
        self.stalled += passed;
        self.withheld += if is_fed { passed } else { Duration::ZERO };
        // A liar could keep a trickle up for ever.
        if std::mem::replace(&mut self.events_fetched, events_fetched) != events_fetched
            && now.since(self.began) < timers.join.history_check
        {
            (self.stalled, self.withheld) = Default::default();
        }
        let patience = *timers.join.cross_check.start();
        if self.stalled < patience {
            return None;
        }
        self.stalled = Duration::ZERO;
        Some(if self.withheld < patience { Stall::OutOfReach } else { Stall::Withheld })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::join::Refusal;
    use crate::join::tests::{id, statement};

    fn questioning() -> Questioning {
        let heads = statement(id(1), false).claim.links().into();
        let believed = Believed { heads, state_hash: Hash([0; 32]) };
        Questioning::new(believed, Duration::from_secs(120), Time::ZERO)
    }

    fn opinion(answer: Result<(Statement, Duration), Failure>) -> Opinion {
        questioning().hear(answer, Time::ZERO, &Timers::DEFAULT)
    }

    #[test]
    fn another_state_another_seal_and_a_ban_that_was_long_withheld_are_objections() {
        let (same, mut resealed) = (|| statement(id(1), false), statement(id(1), false));
        if let Claim::Resolution { parents, .. } = &mut resealed.claim {
            parents[0].seal = Hash([1; 32]);
        }
        for has_lacked in [Duration::ZERO, Duration::from_secs(130), Duration::MAX] {
            assert_eq!(opinion(Ok((same(), has_lacked))), Opinion::Agrees);
        }
        for (statement, seconds) in [(statement(id(1), true), 0), (resealed, 0), (same(), 240)] {
            assert_eq!(opinion(Ok((statement, Duration::from_secs(seconds)))), Opinion::Objects);
        }
    }

    #[test]
    fn lacking_the_heads_for_two_minutes_is_an_objection_and_silence_or_overload_is_no_answer() {
        let mut questioning = questioning();
        let opinions = [500, 619, 620].map(|seconds| {
            let now = Time::ZERO + Duration::from_secs(seconds);
            questioning.hear(Err(Failure::LacksParents(String::new())), now, &Timers::DEFAULT)
        });
        assert_eq!(opinions, [Opinion::Lacks, Opinion::Lacks, Opinion::Objects]);
        assert_eq!(opinion(Err(Failure::HasLeft)), Opinion::Absent);
        for failure in [Failure::TimedOut, Failure::Busy(String::new(), Duration::ZERO)] {
            assert_eq!(opinion(Err(failure)), Opinion::Unknown);
        }
    }

    #[test]
    fn a_proxy_s_refusal_does_not_show_that_a_server_lacks_the_room() {
        let refused = |status, errcode: &str| {
            let refusal = Refusal { status, errcode: errcode.into(), message: String::new() };
            opinion(Err(Failure::Refused(refusal)))
        };
        assert_eq!(refused(404, "M_NOT_FOUND"), Opinion::Absent);
        for (status, errcode) in [(404, "M_UNKNOWN"), (404, "M_UNRECOGNIZED"), (403, "M_UNKNOWN")] {
            assert_eq!(refused(status, errcode), Opinion::Unknown);
        }
    }

    /// The stalls of half an hour, by the minute. `at` gives a minute's events, and whether the member is fed.
    fn stalls(at: impl Fn(u64) -> (u64, bool)) -> Vec<(u64, Stall)> {
        let mut wait = HistoryWait::new(Time::ZERO);
        let look = |minute| {
            let (events, is_fed) = at(minute);
            let now = Time::ZERO + Duration::from_secs(60 * minute);
            Some((minute, wait.look(events, is_fed, now, &Timers::DEFAULT)?))
        };
        (1..=30).filter_map(look).collect()
    }

    #[test]
    fn a_history_counts_as_withheld_only_for_the_time_in_which_the_member_is_fed() {
        let withheld_at = |at: fn(u64) -> (u64, bool)| {
            stalls(at).into_iter().find(|it| it.1 == Stall::Withheld).map(|it| it.0)
        };
        assert_eq!(stalls(|_| (0, false))[..2], [(2, Stall::OutOfReach), (4, Stall::OutOfReach)]);
        assert_eq!(withheld_at(|_| (0, false)), None);
        assert_eq!(withheld_at(|_| (0, true)), Some(2));
        assert_eq!(withheld_at(|minute| (0, minute > 9)), Some(12), "a heal gets its time");
        assert_eq!(
            withheld_at(|minute| (0, minute % 2 == 1)),
            Some(4),
            "pauses gain a liar little"
        );
        assert_eq!(withheld_at(|minute| (minute, true)), Some(21), "nor does a trickle");
    }

    #[test]
    fn servers_that_are_already_asked_do_not_use_up_a_referral() {
        let name = |number: usize| ServerName::from(format!("s{number}.example"));
        let referral = || Referral { residents: (0..2 * MAX_SERVERS).map(name).collect() };
        let mut servers = (0..3).map(name).collect();
        assert_eq!(add_referred(&mut servers, referral()), [3, 4, 5].map(name));
        assert_eq!(servers.len(), 6);
        servers.extend((0..MAX_SERVERS - 1).map(name));
        assert_eq!(add_referred(&mut servers, referral()), [name(MAX_SERVERS - 1)]);
        assert!(add_referred(&mut servers, referral()).is_empty());
    }
}
