//! Which redactions a room obeys, and getting the erased content off the disk.
//!
//! The [`Room`] does the erasing, so no reader of a room has to think of redactions. They are
//! judged after the job that resolved them, and before any other job runs.
//!
//! A room that is catching up judges none, since it may lack the ban of a redaction's sender. Nor
//! does the order in which it got its events mean anything, for any server can influence that.

use roomstate_event::{EventId, Pdu, json};
use roomstate_room::{MAX_EARLIER_LEVELS, Membership, Position, Reach, Room, StateId};
use roomstate_store::{Database, transactions};

use super::levels::Levels;
use super::{LiveRoom, member_erasures};
use crate::JobError;

const MEMBER: &str = "m.room.member";
const POWER_LEVELS: &str = "m.room.power_levels";
const DEFAULT_REDACT_LEVEL: i64 = 50;

/// How many of the room's erasures a scrub has been requested for.
#[derive(Default)]
struct Noted(u64);

/// Whether the room has been catching up since its redactions were last judged.
#[derive(Default)]
struct WasBehind(bool);

/// Whether the room has been given a member's erasures since it was opened or has last caught up.
#[derive(Default)]
struct HasMemberErasures(bool);

/// Tells which events came after the redactions that are being judged.
enum Order {
    /// The order in which they were resolved here.
    Arrival,
    /// Only those that build on a redaction came after it. For each event from the first of the
    /// `redactions` on, `descent` has a bit for each of them that it descends from.
    Descent { redactions: Vec<Position>, descent: Vec<u64> },
}

impl Order {
    /// Covers the next 64 redactions that are to be judged.
    fn by_descent(room: &Room<Database>) -> Self {
        let redactions = Vec::from_iter(room.unjudged_redactions().take(u64::BITS as usize));
        let (first, mut descent) = (redactions[0], Vec::<u64>::new());
        for position in first.until(room.end()) {
            let own = redactions.binary_search(&position).map_or(0, |bit| 1 << bit);
            let parents = room.prev_events_at(position).filter(|parent| *parent >= first);
            descent.push(parents.fold(own, |all, it| all | descent[it.index() - first.index()]));
        }
        Self::Descent { redactions, descent }
    }

    fn covers(&self, redaction: Position) -> bool {
        match self {
            Self::Arrival => true,
            Self::Descent { redactions, .. } => redactions.contains(&redaction),
        }
    }

    fn is_after(&self, event: Position, redaction: Position) -> bool {
        match self {
            _ if event < redaction => false,
            Self::Arrival => true,
            Self::Descent { redactions, descent } => redactions
                .binary_search(&redaction)
                .is_ok_and(|bit| descent[event.index() - redactions[0].index()] >> bit & 1 == 1),
        }
    }
}

/// Judges the redactions that have resolved, which erases the targets of those that are obeyed.
pub(super) fn judge_new(room: &mut LiveRoom) -> Result<(), JobError> {
    let is_behind = room.require_serving().is_err();
    if !is_behind && room.unjudged_redaction().is_some() {
        let (state, restrictions) = (room.present().state()?, room.present().restrictions()?);
        let was_behind = room.slot::<WasBehind>().0.0;
        let mut order = if was_behind { Order::by_descent(room) } else { Order::Arrival };
        while let Some(position) = room.unjudged_redaction() {
            if !order.covers(position) {
                order = Order::by_descent(room);
            }
            let redaction = room.event_at(position)?;
            let keys = [(MEMBER, redaction.sender()), (POWER_LEVELS, "")];
            let entries = keys.map(|(kind, state_key)| room.get(state, kind, state_key));
            let in_force = entries.iter().flatten().chain(&restrictions);
            let mut in_force = Vec::from_iter(in_force.filter_map(|id| room.position(id)));
            if let Some(membership) = entries[0].and_then(|id| room.position(&id)) {
                in_force.extend(room.present().kicks_passed_over(membership)?);
            }
            // It passed where one of our operator's servers made it, and was acknowledged there.
            let (settings, origin) = (&room.context.settings, redaction.origin());
            let is_ours = settings.name == origin || settings.is_replica(origin);
            let in_force = if is_ours { &[][..] } else { &in_force };
            let reach = match !is_ours && room.present().is_still_shut_out(origin)? {
                true => Reach::Nobody,
                false => reach_of(room, &redaction, position, in_force, &order)?,
            };
            keep_old_transaction(room, &redaction)?;
            room.judge(position, reach)?;
            // Whether our users may take back their own words depends on no assumption.
            if is_ours
                && let Some(target) = redaction.redacts().filter(|_| room.is_assumed_at(position))
                && room.position(&target).is_some_and(|it| room.sender_at(it) == redaction.sender())
            {
                room.erase_hidden(target)?;
            }
        }
    }
    room.slot::<WasBehind>().0.0 = is_behind;
    if !is_behind && !room.slot::<HasMemberErasures>().0.0 {
        member_erasures::hand_to(room)?;
    }
    room.slot::<HasMemberErasures>().0.0 = !is_behind;
    let (Noted(noted), room) = room.slot();
    if std::mem::replace(noted, room.erasures()) != room.erasures() {
        room.log_mut().request_scrub();
    }
    Ok(())
}

/// Keeps the transaction's hash of a redaction's target, if an earlier version has put that where it
/// will be erased. A member that has lost its disk asks its witnesses for it.
fn keep_old_transaction(room: &mut LiveRoom, redaction: &Pdu) -> Result<(), JobError> {
    const HASH_CHARACTERS: usize = 22;
    let target = redaction.redacts().map(|id| room.event(&id)).transpose()?.flatten();
    if let Some(target) = target
        && let Some(hash) = target.extra_field(transactions::FIELD).and_then(json::string)
        && hash.len() == HASH_CHARACTERS
        && target.required_signers().any(|it| it == target.origin())
    {
        room.log_mut().put(transactions::TABLE, target.id().as_bytes(), hash.as_bytes())?;
    }
    Ok(())
}

/// Obeys the redactions whose targets the operator's file has only redacted, as far as their own
/// `auth_events` allow. Those that the file marks as ignored have been judged already.
pub(super) fn keep_imported_erasures(room: &mut Room<Database>) -> Result<(), JobError> {
    for position in Vec::from_iter(room.unjudged_redactions()) {
        let redaction = room.event_at(position)?;
        let target = redaction.redacts().and_then(|target| room.position(&target));
        if target.is_some_and(|target| room.lacks_content_at(target)) {
            let reach = reach_of(room, &redaction, position, &[], &Order::Arrival)?;
            room.judge(position, reach)?;
        }
    }
    Ok(())
}

/// Whether a state's power levels let a user redact other users' events.
pub fn may_redact_others(
    room: &mut LiveRoom,
    state: StateId,
    user: &str,
) -> Result<bool, JobError> {
    let (levels, create) = (room.setting(state, POWER_LEVELS)?, room.event_at(Position::FIRST)?);
    Ok(reach_under(levels.as_ref(), &create, user) == Reach::Anybody)
}

/// How far a redaction would reach if its sender wrote it again now, but no further than it could then.
pub(crate) fn reach_now(room: &mut LiveRoom, position: Position) -> Result<Reach, JobError> {
    let (redaction, create) = (room.event_at(position)?, room.event_at(Position::FIRST)?);
    let mut present = room.present();
    if !present.is_joined(redaction.sender())? || present.check_acl(redaction.origin()).is_err() {
        return Ok(Reach::Nobody);
    }
    let levels = present.settings(POWER_LEVELS)?;
    let now = levels.iter().map(|it| reach_under(Some(it), &create, redaction.sender()));
    Ok(now.fold(reach_of(room, &redaction, position, &[], &Order::Arrival)?, Reach::min))
}

/// A redaction reaches as far as its own `auth_events` allow, unless it soft-fails: its sender had
/// left, been banned or been demoted when it arrived, on a branch that it does not build on.
///
/// A server that catches up judges many events at once. So each event `in_force` now is traced back
/// to the last one that did not come after the redaction.
fn reach_of(
    room: &mut Room<Database>,
    redaction: &Pdu,
    position: Position,
    in_force: &[Position],
    order: &Order,
) -> Result<Reach, JobError> {
    let (sender, create) = (redaction.sender(), room.event_at(Position::FIRST)?);
    let cited_levels = cited(room, position, (POWER_LEVELS, ""));
    let levels = cited_levels.map(|position| room.event_at(position)).transpose()?;
    let mut reach = reach_under(levels.as_ref(), &create, sender);

    for &newest in in_force {
        let is_relevant = |key: &(&str, &str)| [(MEMBER, sender), (POWER_LEVELS, "")].contains(key);
        let Some(key) = room.key_at(newest).filter(is_relevant) else { continue };
        let replaced = |&event: &Position| cited(room, event, key);
        let mut earlier = std::iter::successors(Some(newest), replaced);
        let Some(then) = earlier.find(|&it| !order.is_after(it, position)) else { continue };
        let built_on = std::iter::successors(replaced(&position), replaced);
        if built_on.take_while(|&it| it >= then).any(|it| it == then) {
            continue;
        }
        let then = room.event_at(then)?;
        reach = reach.min(match then.event_type() {
            POWER_LEVELS => reach_under(Some(&then), &create, sender),
            _ if json::get(then.content(), "membership") == Some(r#""join""#) => Reach::Anybody,
            _ => Reach::Nobody,
        });
    }
    Ok(reach)
}

/// For each of some messages, whether it precedes the loss of the right that `entry` takes from it.
/// That is the first of the memberships or power levels up to `entry` that all take it. A later one
/// descends from whatever was merged meanwhile, backdated or not. It must also precede each kick that
/// those memberships have passed over.
///
/// A member needs equal answers from its witnesses, so the order of arrival must not count.
pub(crate) fn precede_first_loss(
    room: &mut LiveRoom,
    messages: &[EventId],
    entry: EventId,
) -> Result<Vec<bool>, JobError> {
    let entry = room.position(&entry).ok_or_else(|| room.unknown_event())?;
    // What is not here precedes nothing, just as the entry precedes none of its own line.
    let messages = Vec::from_iter(messages.iter().map(|id| room.position(id).unwrap_or(entry)));
    let losses = if room.key_at(entry) == Some((POWER_LEVELS, "")) {
        first_demotions(room, &messages, entry)?
    } else {
        let earlier = room.replaced_at(entry);
        let removal = earlier.and_then(|it| room.first_membership(it, |it| it != Membership::Join));
        vec![removal; messages.len()]
    };
    let pairs = messages.iter().zip(losses).map(|(&it, loss)| [it, loss.unwrap_or(entry)]);
    let mut pairs = Vec::from_iter(pairs);
    for kick in room.present().kicks_passed_over(entry)? {
        pairs.extend(messages.iter().map(|&it| [it, kick]));
    }
    let answers = room.precede(&pairs);
    let precedes_all = |index| answers.iter().skip(index).step_by(messages.len()).all(|&it| it);
    Ok((0..messages.len()).map(precedes_all).collect())
}

/// For each message, the first of the power levels before `entry` that all forbid it or lessen its reach.
fn first_demotions(
    room: &mut LiveRoom,
    messages: &[Position],
    entry: Position,
) -> Result<Vec<Option<Position>>, JobError> {
    let (recent, older) = {
        let mut line = room.line(entry).skip(1);
        (Vec::from_iter(line.by_ref().take(MAX_EARLIER_LEVELS)), line.next())
    };
    let beyond = older.map(|it| room.last_unaware(it, messages)).unwrap_or_default();
    let read = |room: &mut LiveRoom, it| room.event_at(it).map(|event| (it, event));
    let recent = recent.into_iter().map(|it| read(room, it)).collect::<Result<Vec<_>, _>>()?;
    let (create, mut losses) = (room.event_at(Position::FIRST)?, Vec::new());
    for (index, &position) in messages.iter().enumerate() {
        let (message, cited) =
            (room.event_at(position)?, cited(room, position, (POWER_LEVELS, "")));
        // It goes by the type, since only some witnesses may have the whole copy.
        let cited = cited.filter(|_| message.event_type() == "m.room.redaction");
        let reach = |levels: &Pdu| reach_under(Some(levels), &create, message.sender());
        let had = cited.map(|it| room.event_at(it)).transpose()?.map(|it| reach(&it));
        let takes_right = |(_, levels): &&(Position, Pdu)| {
            !Levels { levels: Some(levels), create: &create }
                .lets_send(message.sender(), message.event_type())
                || had.is_some_and(|had| reach(levels) < had)
        };
        let beyond = beyond.get(index).copied().flatten().map(|it| read(room, it)).transpose()?;
        losses.push(recent.iter().chain(&beyond).take_while(takes_right).last().map(|it| it.0));
    }
    Ok(losses)
}

/// The position of the auth event with this type and state key that an event cites.
fn cited(room: &Room<Database>, position: Position, key: (&str, &str)) -> Option<Position> {
    room.auth_events_at(position).find(|&cited| room.key_at(cited) == Some(key))
}

/// How far the redactions of a joined user reach under these power levels.
pub(crate) fn reach_under(levels: Option<&Pdu>, create: &Pdu, user: &str) -> Reach {
    let levels = Levels { levels, create };
    if !levels.lets_send(user, "m.room.redaction") {
        Reach::Nobody
    } else if !levels.has(user, levels.named("redact").unwrap_or(DEFAULT_REDACT_LEVEL.into())) {
        Reach::OwnServer
    } else {
        Reach::Anybody
    }
}
