//! Which keys of a merge are worth showing, and why each candidate won or lost.

use std::cmp::Ordering;

use roomstate_resolve::{Event, Rank};
use roomstate_rules::Key;

use crate::excerpt::NotCopied;
use crate::replay::Replay;
use crate::rollback::{RolledBackKey, RolledBackKeys};
use crate::{Outcome, RollbackKind, TieBreak};

/// The keys that are shown, and how many there are in all.
#[derive(Default)]
pub struct Selection {
    pub shown: Vec<Shown>,
    pub contested: usize,
    pub power_phase: usize,
    pub refused: usize,
    pub resets: usize,
    /// Every entry that went backwards, shown or not, with the one that took its place.
    pub rolled_back: Vec<(RolledBackKey, Option<Event>)>,
}

/// One key.
pub struct Shown {
    pub key: Key,
    pub winner: Option<Event>,
    pub rollback: Option<RolledBackKey>,
}

/// What became of a candidate.
pub struct Fate {
    pub outcome: Outcome,
    pub tie_break: Option<TieBreak>,
    pub why: String,
}

impl Selection {
    /// Shows the `limit` most surprising of the keys that are `wanted`, given whether they are
    /// contested.
    pub fn of(
        replay: &Replay,
        wanted: impl Fn(Key, bool) -> bool,
        limit: usize,
    ) -> Result<Self, NotCopied> {
        let (mut selection, mut rollbacks) = (Self::default(), RolledBackKeys::new(replay)?);
        for turn in &replay.turns {
            selection.power_phase += usize::from(matches!(turn.rank, Rank::Power { .. }));
            selection.refused += usize::from(turn.check.verdict.is_err());
        }
        for &(key, winner) in &replay.entries {
            let held = replay.held(key)?;
            let is_contested = held.iter().any(|&entry| entry != winner);
            let rolled_back = rollbacks.at(&held, winner)?;
            let rollback = rolled_back.first().copied();
            selection.rolled_back.extend(rolled_back.into_iter().map(|it| (it, winner)));
            selection.contested += usize::from(is_contested);
            selection.resets += usize::from(rollback.is_some_and(|it| it.overruled_by.is_none()));
            if wanted(key, is_contested) {
                selection.shown.push(Shown { key, winner, rollback });
            }
        }
        selection.shown.sort_by_cached_key(|it| {
            let mut candidates = replay.candidates(it.key);
            let kind = it.rollback.map(|rollback| rollback.kind());
            let all_passed = candidates.clone().all(|at| replay.turns[at].check.verdict.is_ok());
            let (first, second) = (candidates.next(), candidates.next());
            (kind != Some(RollbackKind::Reset), kind.is_none(), all_passed, second.is_none(), first)
        });
        selection.shown.truncate(limit);
        Ok(selection)
    }
}

impl Fate {
    /// The outcome of the event that was replayed at `place`, whose key all parents may have
    /// `agreed` on.
    pub fn of(
        replay: &Replay,
        place: usize,
        winner: Option<Event>,
        agreed: bool,
    ) -> Result<Self, NotCopied> {
        let turn = &replay.turns[place];
        let plain = |outcome, why: &str| Self { outcome, tie_break: None, why: why.into() };
        Ok(match turn.check.verdict {
            _ if winner == Some(turn.event) && agreed => {
                plain(Outcome::Won, "every parent has it, and that overrides the replay")
            }
            _ if winner == Some(turn.event) => plain(Outcome::Won, "the last to pass the rules"),
            Err(rule) => plain(Outcome::Refused, &rule.to_string()),
            Ok(()) if agreed => plain(
                Outcome::Overridden,
                "every parent has another, and that overrides the replay",
            ),
            Ok(()) => {
                let later = winner.and_then(|winner| replay.place(winner)).ok_or(NotCopied)?;
                let (tie_break, reason) = tie_break(replay, place, later)?;
                let why = format!("#{} goes later, since {reason}", later + 1);
                Self { outcome: Outcome::Superseded, tie_break: Some(tie_break), why }
            }
        })
    }
}

/// What put the event at `later` after the one at `earlier`, read off the ranks that the resolver
/// sorted them by.
fn tie_break(
    replay: &Replay,
    earlier: usize,
    later: usize,
) -> Result<(TieBreak, String), NotCopied> {
    let [first, second] = [earlier, later].map(|place| &replay.turns[place]);
    let tied = match (&first.rank, &second.rank) {
        (_, &Rank::Power { ready_after, .. }) if ready_after == earlier + 1 => {
            return Ok((TieBreak::AuthEvents, "it cites this one in its auth_events".into()));
        }
        (_, &Rank::Power { ready_after, .. }) if ready_after > earlier => {
            let reason = format!("it must follow #{ready_after}, which is in its auth_events");
            return Ok((TieBreak::AuthEvents, reason));
        }
        (Rank::Power { sender: more, .. }, Rank::Power { sender: less, .. }) if more != less => {
            let [more, less] = [more.clamped(), less.clamped()];
            let reason = format!("its sender has less power ({less} against {})", power(more));
            return Ok((TieBreak::Power, reason));
        }
        (Rank::Mainline(older), Rank::Mainline(newer)) if older != newer => {
            let reason =
                format!("it cites newer power levels (mainline position {newer} against {older})");
            return Ok((TieBreak::Mainline, reason));
        }
        (Rank::Power { .. }, Rank::Power { .. }) => "their senders have the same power",
        (Rank::Mainline(_), Rank::Mainline(_)) => "they have the same mainline position",
        _ => return Ok((TieBreak::Phase, "this one is of the power phase, and it is not".into())),
    };
    let [first, second] = [replay.excerpt.row(first.event)?, replay.excerpt.row(second.event)?];
    Ok(match first.timestamp.cmp(&second.timestamp) {
        Ordering::Equal => {
            (TieBreak::EventId, format!("{tied} and the same timestamp, and its ID is greater"))
        }
        _ => {
            let gap = duration(first.timestamp.abs_diff(second.timestamp));
            (TieBreak::Timestamp, format!("{tied}, and its timestamp is {gap} later"))
        }
    })
}

/// A creator of a version 12 room has more than JSON can write.
fn power(level: i64) -> String {
    if level >= 1 << 53 { "a creator's".into() } else { level.to_string() }
}

fn duration(milliseconds: u64) -> String {
    let units = [("days", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000)];
    let (unit, size) = units.into_iter().find(|it| milliseconds >= 2 * it.1).unwrap_or(("ms", 1));
    format!("{} {unit}", milliseconds / size)
}
