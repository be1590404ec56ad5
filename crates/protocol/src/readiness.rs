//! The one rule for when a server has caught up.
//!
//! It is asked for each room, and once more for the server's list of rooms, which only replicas can
//! give back. A remote server can make it true, and can never keep it false: only replicas are
//! waited for, so nothing that a stranger does changes what a server requires.

use std::time::Duration;

use crate::Timers;

/// Why a server has to catch up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// The room is new to this server, which has never had its history.
    History,
    /// The server has started. As far as it knows its disk is intact, but a disk cannot tell its age.
    Restart,
    /// The disk is known to have lost something, which may have been acknowledged.
    Loss,
    /// The operator has restored a backup, which is a known loss that the operator has chosen.
    Restore,
    /// The operator has accepted a known loss, and so given up the servers that do not answer.
    AcceptedLoss,
}

/// What a server knows of its own copy of a room.
#[derive(Clone, Copy, Debug, Default)]
pub struct Situation {
    /// The server has never had the room's history.
    pub is_joining: bool,
    /// The room has caught up since the server started.
    pub is_caught_up: bool,
    /// The disk is known to have lost something, and the room has not recovered since.
    pub has_lost: bool,
    /// The operator has restored a backup, and the room has not recovered since.
    pub was_restored: bool,
    /// The operator has accepted a loss for which silent replicas were being waited for.
    pub has_accepted_loss: bool,
}

/// How the last sync with another server ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// We hold all that it had.
    UpToDate {
        /// Whether it said that it was caught up itself.
        caught_up: bool,
    },
    /// It has more, and either its transfer or another is under way.
    Ahead,
    /// It does not hold the room.
    Absent,
    /// It says that we are not in the room.
    Refused,
    /// It will not share the room, but is catching up and may change its mind.
    Undecided,
    /// It answers, but does not deliver what it claims to have.
    Unhelpful,
    /// It does not answer.
    Unreachable,
}

/// What a server has found out since the [`Need`] arose. `None` is a server yet to be asked.
#[derive(Clone, Copy, Debug)]
pub struct Evidence<'a> {
    /// Why the server has to catch up.
    pub need: Need,
    /// The outcome with each of its replicas.
    pub replicas: &'a [Option<Outcome>],
    /// The outcome with each remote server that may hold the room.
    pub remotes: &'a [Option<Outcome>],
    /// Whether the room's state may name servers that are not among the `remotes`.
    pub has_more_remotes: bool,
    /// The time since the need arose.
    pub waited: Duration,
}

/// Whether the evidence shows that the server has caught up.
pub fn is_caught_up(evidence: &Evidence, timers: &Timers) -> bool {
    let Evidence { need, replicas, remotes, has_more_remotes, waited } = *evidence;
    if replicas.iter().any(|it| matches!(it, None | Some(Outcome::Ahead))) {
        return false;
    }
    let resident = Some(Outcome::UpToDate { caught_up: true });
    match (need, replicas.is_empty()) {
        // Servers that lack events themselves cannot make a room whole, however many of them agree.
        (Need::History, _) | (Need::Loss, true) => {
            replicas.contains(&resident) || remotes.contains(&resident)
        }
        (Need::Restore, true) => {
            remotes.contains(&resident) || (remotes.is_empty() && !has_more_remotes)
        }
        // Any one replica may have the only copy of an acknowledged event.
        (Need::Loss | Need::Restore, false) => {
            replicas.iter().flatten().all(Outcome::has_nothing_more)
        }
        (Need::AcceptedLoss, false) => true,
        (Need::Restart, false) => has_quorum(replicas, waited, timers),
        (Need::Restart | Need::AcceptedLoss, true) => {
            let is_asked_in_vain =
                |it: &Option<Outcome>| it.is_some_and(|it| it.has_nothing_more());
            remotes.iter().any(|it| matches!(it, Some(Outcome::UpToDate { .. })))
                || (!has_more_remotes && remotes.iter().all(is_asked_in_vain))
                || waited >= timers.consult_residents
        }
    }
}

/// The waiting times at which [`is_caught_up`] can turn true without new evidence.
pub fn deadlines(timers: &Timers) -> [Duration; 3] {
    [timers.replica_grace, timers.consult_residents, timers.replica_majority]
}

/// Whether enough replicas have answered for a restart.
///
/// Only they can tell that our disk is old, so at least one must, and with us they must be a
/// majority. All are not required, or a single dead machine would keep the others from restarting.
fn has_quorum(replicas: &[Option<Outcome>], waited: Duration, timers: &Timers) -> bool {
    let is_patient = waited >= timers.replica_grace;
    let has_answered = |outcome: &&Outcome| {
        outcome.has_nothing_more() || (is_patient && **outcome != Outcome::Unreachable)
    };
    let heard = replicas.iter().flatten().filter(has_answered).count();
    let silent = replicas.len() - heard;
    let has_resident = replicas.contains(&Some(Outcome::UpToDate { caught_up: true }));
    silent == 0
        || (silent <= heard && (has_resident || is_patient))
        || (heard > 0 && waited >= timers.replica_majority)
}

impl Situation {
    /// Why the room has to catch up, if it does. `earlier` is the need that it has had until now.
    pub fn need(self, earlier: Option<Need>) -> Option<Need> {
        // A loss that is gone although the room has not caught up was accepted by the operator.
        let was_after_loss = earlier.is_some_and(|it| it.is_loss() || it == Need::AcceptedLoss);
        match self {
            Self { is_joining: true, .. } => Some(Need::History),
            Self { has_lost: true, .. } => Some(Need::Loss),
            Self { was_restored: true, .. } => Some(Need::Restore),
            Self { is_caught_up: true, .. } => None,
            _ if was_after_loss || self.has_accepted_loss => Some(Need::AcceptedLoss),
            _ => Some(Need::Restart),
        }
    }
}

impl Need {
    /// Whether the disk is known to lack events that it once had.
    pub fn is_loss(self) -> bool {
        matches!(self, Self::Loss | Self::Restore)
    }
}

impl Outcome {
    /// Whether the server has given us all that it ever will, for now.
    pub fn has_nothing_more(&self) -> bool {
        matches!(self, Self::UpToDate { .. } | Self::Absent | Self::Refused)
    }

    /// Whether the server holds the room and shares it with us.
    pub fn is_sharing(&self) -> bool {
        matches!(self, Self::UpToDate { .. } | Self::Ahead)
    }
}

#[cfg(test)]
mod tests {
    use super::Need::*;
    use super::*;

    #[test]
    fn a_known_loss_outweighs_having_caught_up_until_the_operator_accepts_it() {
        let started = Situation::default();
        let current = Situation { is_caught_up: true, ..started };
        for (situation, earlier, need) in [
            (started, None, Some(Restart)),
            (started, Some(Restart), Some(Restart)),
            (current, Some(Loss), None),
            (Situation { is_joining: true, has_lost: true, ..started }, None, Some(History)),
            (Situation { has_lost: true, was_restored: true, ..current }, None, Some(Loss)),
            (Situation { was_restored: true, ..current }, None, Some(Restore)),
            (Situation { has_accepted_loss: true, ..started }, None, Some(AcceptedLoss)),
            (started, Some(Loss), Some(AcceptedLoss)),
            (started, Some(Restore), Some(AcceptedLoss)),
            (started, Some(AcceptedLoss), Some(AcceptedLoss)),
        ] {
            assert_eq!(situation.need(earlier), need, "{situation:?} after {earlier:?}");
        }
    }

    /// One letter for each server: `C` is up to date and caught up, `u` is up to date with one that
    /// is catching up, `>` is ahead, `-` is absent, `x` refuses, `~` is undecided, `!` is unhelpful,
    /// `.` is unreachable, and `?` is yet to be asked. A `+` says that the room has more servers.
    fn outcomes(letters: &str) -> Vec<Option<Outcome>> {
        let outcome = |letter| match letter {
            'C' => Some(Outcome::UpToDate { caught_up: true }),
            'u' => Some(Outcome::UpToDate { caught_up: false }),
            '>' => Some(Outcome::Ahead),
            '-' => Some(Outcome::Absent),
            'x' => Some(Outcome::Refused),
            '~' => Some(Outcome::Undecided),
            '!' => Some(Outcome::Unhelpful),
            '.' => Some(Outcome::Unreachable),
            _ => None,
        };
        letters.chars().filter(|letter| *letter != '+').map(outcome).collect()
    }

    /// The first second at which the server is caught up, if any in the first hour is.
    fn caught_up_after(need: Need, replicas: &str, remotes: &str) -> Option<u64> {
        let has_more_remotes = remotes.contains('+');
        let (replicas, remotes) = (&outcomes(replicas)[..], &outcomes(remotes)[..]);
        (0..3600).find(|&second| {
            let waited = Duration::from_secs(second);
            let evidence = Evidence { need, replicas, remotes, has_more_remotes, waited };
            is_caught_up(&evidence, &Timers::DEFAULT)
        })
    }

    const NEVER: Option<u64> = None;
    const AT_ONCE: Option<u64> = Some(0);

    #[test]
    fn the_table() {
        let table = [
            // A restart without replicas consults the room's other servers, but not for long.
            (Restart, "", "", AT_ONCE),
            (Restart, "", "+", Some(30)),
            (Restart, "", "u.>!?+", AT_ONCE),
            (Restart, "", "-x", AT_ONCE),
            (Restart, "", "-x+", Some(30)),
            (Restart, "", "-?", Some(30)),
            (Restart, "", ".", Some(30)),
            (Restart, "", ">", Some(30)),
            // A restart with replicas needs a majority of them, and nobody else makes up for that.
            (Restart, "u-", "", AT_ONCE),
            (Restart, "C.", "", AT_ONCE),
            (Restart, "u.", "", Some(10)),
            (Restart, "C-..", "", AT_ONCE),
            (Restart, "C!!", "", Some(10)),
            (Restart, "C..", "CCC", Some(600)),
            (Restart, ".", "CCC", NEVER),
            (Restart, "C?", "", NEVER),
            (Restart, "C>", "", NEVER),
            // A known loss needs every replica, or else a resident.
            (Loss, "u-x", "", AT_ONCE),
            (Loss, "CC.", "C", NEVER),
            (Loss, "CC!", "C", NEVER),
            (Loss, "CC~", "C", NEVER),
            (Loss, "", "", NEVER),
            (Loss, "", "u-x.", NEVER),
            (Loss, "", "C>!.?+", AT_ONCE),
            // A backup is the same, but a room that nobody else holds has nothing to wait for.
            (Restore, "C.", "", NEVER),
            (Restore, "", ".", NEVER),
            (Restore, "", "C.", AT_ONCE),
            (Restore, "", "", AT_ONCE),
            // Once it is accepted, only a replica that is still handing over events is waited for.
            (AcceptedLoss, ".!", "", AT_ONCE),
            (AcceptedLoss, ".>", "", NEVER),
            (AcceptedLoss, "", ".", Some(30)),
            // A new room needs one server that is caught up.
            (History, "", "C>!.?+", AT_ONCE),
            (History, "-.", "C", AT_ONCE),
            (History, "C", "", AT_ONCE),
            (History, ">", "C", NEVER),
            (History, "u", "uu", NEVER),
        ];
        for (need, replicas, remotes, expected) in table {
            let found = caught_up_after(need, replicas, remotes);
            assert_eq!(found, expected, "{need:?}, replicas {replicas:?}, remotes {remotes:?}");
        }
    }

    #[test]
    fn no_remote_server_delays_a_server_that_has_heard_enough() {
        let enough = [(Restart, "C.", ""), (Restart, "", "u"), (Loss, "u", ""), (History, "", "C")];
        for (need, replicas, remotes) in enough {
            for letter in "Cu>-x~!.?+".chars() {
                let remotes = format!("{remotes}{}", String::from(letter).repeat(60));
                assert_eq!(caught_up_after(need, replicas, &remotes), AT_ONCE, "{remotes}");
            }
        }
    }
}
