//! The one rule for when a server has caught up.
//!
//! It is asked for each room, and once more for the server's list of rooms, which only replicas can
//! give back. The numbers are those of the rules in `docs/protocol/federation.md`. No timer ends a
//! known loss: only the operator does. A restart hears the replicas that are
//! [in sync](crate::replicas::in_sync). Without a loss, any other server can
//! prolong a wait only up to a bound, so nothing that a stranger does keeps a restart from ending.

use std::time::Duration;

use crate::Timers;

/// Why a server has to catch up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// The room has never been whole here, and holds nothing that this server may have lost.
    History,
    /// The server has started. As far as it knows its disk is intact, but a disk cannot tell its age.
    Restart,
    /// The disk is known to have lost something, which may have been acknowledged.
    Loss,
    /// The operator has accepted a loss, and so given up the servers that do not answer.
    AcceptedLoss,
}

/// What a server knows of its own copy of a room.
#[derive(Clone, Copy, Debug, Default)]
pub struct Situation {
    /// The room has never been whole here, and no replica is left to be heard.
    pub is_joining: bool,
    /// The room has caught up since the server started.
    pub is_caught_up: bool,
    /// The disk is known to have lost something, and the room has not recovered since.
    pub has_lost: bool,
    /// The operator has given up the replicas that were being waited for.
    pub has_accepted_loss: bool,
}

/// How the last sync with another server ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// We hold all that it had.
    UpToDate {
        /// Whether it said that the room is whole there.
        is_whole: bool,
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
    /// The outcome with each of its replicas, since any of them last began a new run.
    pub replicas: &'a [Option<Outcome>],
    /// The outcomes with those of the `replicas` that did not come only after a loss.
    pub earlier_replicas: &'a [Option<Outcome>],
    /// Whether some replica does not know what the lost disk had, because it is new or has a loss too.
    pub are_replicas_unaware: bool,
    /// Why even replicas that knew the lost disk may not make up for it.
    pub doubts: Doubts,
    /// What the room's known residents have said, if it may have lost something and has had any.
    pub residents: Option<ResidentOutcomes<'a>>,
    /// The outcome with each remote server that may hold the room.
    pub remotes: &'a [Option<Outcome>],
    /// The outcomes with those of the `remotes` that are its witnesses, and their threshold.
    pub witnesses: (&'a [Option<Outcome>], usize),
    /// Whether the room's state may name servers that are not among the `remotes`.
    pub has_more_remotes: bool,
    /// The time since the need arose.
    pub waited: Duration,
}

/// Why a room's known residents may have what neither our disk nor any replica has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Doubts {
    /// Our copy looks whole, and may be old. A replica that lacks the room says nothing about that.
    pub is_old_copy: bool,
    /// Events are acknowledged without any copy.
    pub is_uncopied: bool,
}

/// What a replica's word is worth, once it has handed back all that it has of our records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Receipt {
    /// It knew the lost disk, and has lost nothing since that was not made good.
    Intact,
    /// It has had a loss of its own since it last heard that disk, which is open or was given up.
    AfterOwnLoss,
    /// It has never known that disk.
    Later,
}

/// The outcomes with the servers that are known as a room's [residents](crate::residents).
#[derive(Clone, Copy, Debug)]
pub struct ResidentOutcomes<'a> {
    /// With all of them.
    pub all: &'a [Option<Outcome>],
    /// With those that no replica has seen go from the room.
    pub believed: &'a [Option<Outcome>],
    /// Whether there are more of them than could be listed.
    pub is_cut: bool,
}

const WHOLE: Option<Outcome> = Some(Outcome::UpToDate { is_whole: true });

/// Whether the evidence shows that the server has caught up.
pub fn is_caught_up(evidence: &Evidence, timers: &Timers) -> bool {
    let Evidence { need, replicas, .. } = *evidence;
    match (need, replicas.is_empty()) {
        // Rule 6.
        (Need::History, _) => evidence.has_whole_source(timers),
        // Rule 1. Any one replica may have the only copy of an acknowledged event.
        (Need::Restart, false) => evidence.has_heard_all_replicas(),
        // Rule 2.
        (Need::Restart | Need::AcceptedLoss, true) => evidence.has_consulted(timers),
        // Rule 1, and then rule 3 or rule 4.
        (Need::Loss, _) => {
            evidence.has_heard_all_replicas()
                && (!evidence.needs_residents() || evidence.has_heard_all_residents(timers))
                && (!evidence.hears_residents_too()
                    || evidence.known_residents().iter().copied().all(has_answered))
        }
        // Rule 5.
        (Need::AcceptedLoss, false) => {
            !replicas.iter().any(|it| matches!(it, None | Some(Outcome::Ahead)))
        }
    }
}

/// Whether all of our records are back: the list of rooms, the accounts and the rest. Each was on our
/// disk and `copies` others, so no more disks than that may have lost anything, ours among them.
pub fn are_records_back(receipts: &[Receipt], copies: usize) -> bool {
    let others_lost = receipts.iter().filter(|it| **it == Receipt::AfterOwnLoss).count();
    receipts.contains(&Receipt::Intact) && others_lost < copies
}

/// Whether a replica has given us all that it has. One that refuses us has not.
pub fn has_handed_over(replica: Option<Outcome>) -> bool {
    matches!(replica, Some(Outcome::UpToDate { .. } | Outcome::Absent))
}

/// Whether a remote server has given us all that it ever will.
pub fn has_answered(remote: Option<Outcome>) -> bool {
    remote.is_some_and(|it| it.has_nothing_more())
}

impl Evidence<'_> {
    /// Whether we hold all that a server had at which the room is whole. Servers that lack events
    /// themselves cannot make a room whole, however many of them agree.
    pub fn has_whole_source(&self, timers: &Timers) -> bool {
        // While the replicas are being heard any server may bring events, so only their word counts.
        let believes_others =
            self.need == Need::History && !self.replicas.contains(&Some(Outcome::Ahead));
        self.earlier_replicas.contains(&WHOLE)
            || believes_others
                && match self.needs_residents() {
                    true => self.has_heard_all_residents(timers),
                    false => self.replicas.contains(&WHOLE) || self.remotes.contains(&WHOLE),
                }
    }

    /// Whether only the room's known residents can make good what it may have lost. Rule 3 says when
    /// the replicas can.
    pub fn needs_residents(&self) -> bool {
        !self.earlier_replicas.contains(&WHOLE)
            && match self.need {
                Need::Loss => {
                    self.replicas.is_empty()
                        || self.are_replicas_unaware
                        || self.doubts.is_old_copy && !self.known_residents().is_empty()
                }
                Need::History => self.residents.is_some(),
                Need::Restart | Need::AcceptedLoss => false,
            }
    }

    /// Whether the known residents must answer, whatever the replicas have.
    pub fn hears_residents_too(&self) -> bool {
        self.need == Need::Loss && self.doubts.is_uncopied && !self.known_residents().is_empty()
    }

    fn known_residents(&self) -> &[Option<Outcome>] {
        self.residents.map_or(&[], |it| it.all)
    }

    /// Whether every replica has handed over.
    pub fn has_heard_all_replicas(&self) -> bool {
        self.replicas.iter().copied().all(has_handed_over)
    }

    /// Rule 4. It asks for all that a restart does too, which can only make the wait longer.
    fn has_heard_all_residents(&self, timers: &Timers) -> bool {
        let Some(ResidentOutcomes { all, believed, is_cut }) = self.residents else { return false };
        !is_cut
            && all.iter().copied().all(has_answered)
            && believed.contains(&WHOLE)
            && self.has_witnesses()
            && self.has_consulted(timers)
    }

    /// The first answer is never enough, since it may come from the server that we have banned.
    fn has_consulted(&self, timers: &Timers) -> bool {
        (!self.has_more_remotes && self.remotes.iter().copied().all(has_answered))
            || self.waited >= timers.replicas.consult_residents
    }

    /// Whether enough witnesses have handed over. Those that do not hold the room are not awaited.
    fn has_witnesses(&self) -> bool {
        let (witnesses, threshold) = self.witnesses;
        let holders = || witnesses.iter().filter(|it| **it != Some(Outcome::Absent));
        let heard = holders().flatten().filter(|it| it.has_nothing_more()).count();
        heard >= threshold.min(holders().count())
    }
}

impl Situation {
    /// Why the room has to catch up, if it does. `earlier` is the need that it has had until now.
    pub fn need(self, earlier: Option<Need>) -> Option<Need> {
        // A loss that is gone although the room has not caught up was accepted by the operator.
        let was_after_loss = matches!(earlier, Some(Need::Loss | Need::AcceptedLoss));
        match self {
            Self { is_joining: true, .. } => Some(Need::History),
            Self { has_lost: true, .. } => Some(Need::Loss),
            Self { is_caught_up: true, .. } => None,
            _ if was_after_loss || self.has_accepted_loss => Some(Need::AcceptedLoss),
            _ => Some(Need::Restart),
        }
    }
}

impl Need {
    /// Whether every replica is waited for.
    pub fn awaits_replicas(self) -> bool {
        matches!(self, Self::Restart | Self::Loss)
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
            (Situation { has_lost: true, ..current }, None, Some(Loss)),
            (Situation { has_accepted_loss: true, ..started }, None, Some(AcceptedLoss)),
            (started, Some(Loss), Some(AcceptedLoss)),
            (started, Some(AcceptedLoss), Some(AcceptedLoss)),
        ] {
            assert_eq!(situation.need(earlier), need, "{situation:?} after {earlier:?}");
        }
    }

    /// One letter for each server: `C` is up to date with one that is whole, `u` with one that
    /// is not, `>` is ahead, `-` is absent, `x` refuses, `~` is undecided, `!` is unhelpful,
    /// `.` is unreachable, and `?` is yet to be asked. A `+` says that the room has more servers,
    /// and a `0` that the replicas are unaware. Replicas after a `|` have come since the loss.
    /// Remotes in brackets are known residents: those after a `;` have gone by a replica's list, and
    /// a `*` says that the list is cut. Remotes after a `/` are witnesses, of which two must agree.
    /// An `o` says that our copy may be old, and an `n` that no copies are made.
    fn outcomes(letters: &str) -> Vec<Option<Outcome>> {
        let outcome = |letter| match letter {
            'C' => Some(Outcome::UpToDate { is_whole: true }),
            'u' => Some(Outcome::UpToDate { is_whole: false }),
            '>' => Some(Outcome::Ahead),
            '-' => Some(Outcome::Absent),
            'x' => Some(Outcome::Refused),
            '~' => Some(Outcome::Undecided),
            '!' => Some(Outcome::Unhelpful),
            '.' => Some(Outcome::Unreachable),
            _ => None,
        };
        letters.chars().filter(|letter| !"+/0|[];*on".contains(*letter)).map(outcome).collect()
    }

    /// The first second at which the server is caught up, if any in the first hour is.
    fn caught_up_after(need: Need, replicas: &str, remotes: &str) -> Option<u64> {
        let (has_more_remotes, are_replicas_unaware) =
            (remotes.contains('+'), replicas.contains('0'));
        let doubts =
            Doubts { is_old_copy: replicas.contains('o'), is_uncopied: replicas.contains('n') };
        let before = |text: &str, mark| outcomes(text.split(mark).next().unwrap());
        let earlier_replicas = &before(replicas, '|');
        let known = remotes.split(['[', ']']).nth(1);
        let known = known.map(|it| (outcomes(it), before(it, ';'), it.contains('*')));
        let residents = known.as_ref().map(|(all, believed, is_cut)| ResidentOutcomes {
            all,
            believed,
            is_cut: *is_cut,
        });
        let witnesses = (&outcomes(remotes.split('/').nth(1).unwrap_or(""))[..], 2);
        let (replicas, remotes) = (&outcomes(replicas)[..], &outcomes(remotes)[..]);
        (0..3600).find(|&second| {
            let waited = Duration::from_secs(second);
            let evidence = Evidence {
                need,
                replicas,
                earlier_replicas,
                are_replicas_unaware,
                doubts,
                residents,
                remotes,
                witnesses,
                has_more_remotes,
                waited,
            };
            is_caught_up(&evidence, &Timers::DEFAULT)
        })
    }

    const NEVER: Option<u64> = None;
    const AT_ONCE: Option<u64> = Some(0);

    #[test]
    fn the_table() {
        let table = [
            // A restart without replicas hears all the room's other servers, but not for long.
            (Restart, "", "", AT_ONCE),
            (Restart, "", "+", Some(10)),
            (Restart, "", "Cu-x", AT_ONCE),
            (Restart, "", "C-x+", Some(10)),
            (Restart, "", "C?", Some(10)),
            (Restart, "", "C.", Some(10)),
            (Restart, "", "C>", Some(10)),
            (Restart, "", "C/..", Some(10)),
            // With replicas it needs every one, and nobody else makes up for that.
            (Restart, "u-", "", AT_ONCE),
            (Restart, "CC.", "CCC", NEVER),
            (Restart, "CC!", "CCC", NEVER),
            (Restart, "CCx", "CCC", NEVER),
            (Restart, "C?", "", NEVER),
            (Restart, "C>", "", NEVER),
            // A known loss needs the same, and without replicas every known resident.
            (Loss, "u-", "", AT_ONCE),
            (Loss, "CC.", "C", NEVER),
            (Loss, "CC!", "C", NEVER),
            (Loss, "CC~", "C", NEVER),
            (Loss, "CCx", "C", NEVER),
            (Loss, "", "", NEVER),
            (Loss, "", "CCC", NEVER),
            (Loss, "", "[]C", NEVER),
            (Loss, "", "[u-x]C", NEVER),
            (Loss, "", "[Cu-x]", AT_ONCE),
            (Loss, "", "[C.]", NEVER),
            (Loss, "", "[C?]", NEVER),
            (Loss, "", "[C>]", NEVER),
            (Loss, "", "[C!]", NEVER),
            (Loss, "", "[C~]", NEVER),
            (Loss, "", "[CC*]", NEVER),
            // Other servers get the time that a restart gives them, and enough witnesses must answer.
            (Loss, "", "[C]>!.?+", Some(10)),
            (Loss, "", "[C]/Cu.", Some(10)),
            (Loss, "", "[C]/C..", NEVER),
            (Loss, "", "[C]/C-.", NEVER),
            (Loss, "", "[C]/C--", AT_ONCE),
            // Replicas that know no better than we do are heard too, but stand in for no resident.
            (Loss, "0u-", "", NEVER),
            (Loss, "0u", "[u.]", NEVER),
            (Loss, "0u.", "[C]", NEVER),
            (Loss, "0u", "[C]/C..", NEVER),
            (Loss, "0u", "[C]", AT_ONCE),
            (Loss, "0u", "[C.]", NEVER),
            (Loss, "0u", "[u;C]", NEVER),
            (Loss, "0u", "[C;.]", NEVER),
            (Loss, "0uC", "[.]", AT_ONCE),
            (Loss, "0|C", "[.]", NEVER),
            (Loss, "0|C", "[C]", AT_ONCE),
            (Restart, "0u", ".", AT_ONCE),
            // Nor does one that lacks the room, or that need not have had a copy.
            (Loss, "o-", "", AT_ONCE),
            (Loss, "o-", "[.]", NEVER),
            (Loss, "ou", "[u]", NEVER),
            (Loss, "o-", "[C]", AT_ONCE),
            (Loss, "o-C", "[.]", AT_ONCE),
            (Loss, "nC", "", AT_ONCE),
            (Loss, "nC", "[C.]", NEVER),
            (Loss, "nC", "[u-]", AT_ONCE),
            // Once it is accepted, only a replica that is still handing over events is waited for.
            (AcceptedLoss, ".!", "", AT_ONCE),
            (AcceptedLoss, ".>", "", NEVER),
            (AcceptedLoss, "", ".", Some(10)),
            // A new room needs one server at which it is whole.
            (History, "", "C>!.?+", AT_ONCE),
            (History, "-.", "C", AT_ONCE),
            (History, "C?", "", AT_ONCE),
            (History, ">", "C", NEVER),
            (History, "u", "uu", NEVER),
            (History, "|C", "", AT_ONCE),
            // One that was here before a loss is not new.
            (History, "", "[.]C", NEVER),
            (History, "", "[]C", NEVER),
            (History, "", "[Cu]", AT_ONCE),
            (History, "|C", "[.]", NEVER),
            (History, "C", "[.]", AT_ONCE),
        ];
        for (need, replicas, remotes, expected) in table {
            let found = caught_up_after(need, replicas, remotes);
            assert_eq!(found, expected, "{need:?}, replicas {replicas:?}, remotes {remotes:?}");
        }
    }

    #[test]
    fn the_records_are_back_only_if_no_more_disks_were_lost_than_there_are_copies() {
        use Receipt::*;
        for (receipts, copies, expected) in [
            (&[Intact][..], 1, true),
            (&[Intact, Later], 1, true),
            (&[Intact, AfterOwnLoss], 2, true),
            (&[Intact, AfterOwnLoss], 1, false),
            (&[Intact], 0, false),
            (&[AfterOwnLoss], 1, false),
            (&[Later], 1, false),
            (&[], 1, false),
        ] {
            assert_eq!(are_records_back(receipts, copies), expected, "{receipts:?}, {copies}");
        }
    }

    #[test]
    fn no_remote_server_delays_a_server_that_has_heard_enough() {
        let enough = [(Restart, "Cu", ""), (Loss, "u", ""), (History, "", "C")];
        for (need, replicas, remotes) in enough {
            for letter in "Cu>-x~!.?+".chars() {
                let remotes = format!("{remotes}{}", String::from(letter).repeat(60));
                assert_eq!(caught_up_after(need, replicas, &remotes), AT_ONCE, "{remotes}");
                for need in [Restart, Loss] {
                    let found = caught_up_after(need, "", &format!("[C]{remotes}"));
                    assert!(matches!(found, Some(..=10)), "{remotes}");
                }
            }
        }
    }
}
