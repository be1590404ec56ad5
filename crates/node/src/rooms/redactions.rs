//! Which redactions a room obeys, and getting the erased content off the disk.
//!
//! The [`Room`] does the erasing, so no reader of a room has to think of redactions. They are
//! judged after the job that resolved them, and before any other job runs.
//!
//! A room that is catching up judges none, since it may lack the ban of a redaction's sender. Nor
//! does the order in which it got its events mean anything, for any server can influence that.

pub mod imported;
mod waiting;
mod within_gaps;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::collections::{BTreeSet, HashMap};

use roomstate_event::{EventId, Pdu, json, server_of};
use roomstate_room::{MAX_EARLIER_LEVELS, Membership, Position, Reach, Room, StateId};
use roomstate_store::tables::TRANSACTION_EVENTS;
use roomstate_store::{Database, transactions};

use super::levels::{Indexed, Levels, cited_reach, creators};
use super::redaction_limits::{earlier_limit, earlier_order, void_limit};
use super::{LiveRoom, member_erasures};
use crate::JobError;
use crate::keys::Unverified;

const MEMBER: &str = "m.room.member";
const POWER_LEVELS: &str = "m.room.power_levels";
/// How many redactions one pass through the log orders.
const ORDERED_AT_ONCE: usize = u64::BITS as usize;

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
    /// The order in which they were first resolved here. It has numbers for those that a withdrawal has moved.
    Arrival(HashMap<Position, u64>),
    /// Only those that build on a redaction came after it. For each event from the first of the
    /// `redactions` on, `descent` has a bit for each of them that it descends from.
    Descent { redactions: Vec<Position>, descent: Vec<u64> },
}

impl Order {
    fn by_arrival(room: &mut Room<Database>) -> Result<Self, JobError> {
        let moved = earlier_order(room)?.into_iter();
        Ok(Self::Arrival(
            moved.filter_map(|(id, number)| Some((room.position(&id)?, number))).collect(),
        ))
    }

    /// Covers the first few of some redactions, which come oldest first.
    fn by_descent(room: &Room<Database>, redactions: impl Iterator<Item = Position>) -> Self {
        let redactions = Vec::from_iter(redactions.take(ORDERED_AT_ONCE));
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
            Self::Arrival(_) => true,
            Self::Descent { redactions, .. } => redactions.contains(&redaction),
        }
    }

    fn is_after(&self, event: Position, redaction: Position) -> bool {
        match self {
            Self::Arrival(moved) => match (moved.get(&event), moved.get(&redaction)) {
                (Some(event), Some(redaction)) => event >= redaction,
                _ => event >= redaction,
            },
            _ if event < redaction => false,
            Self::Descent { redactions, descent } => redactions
                .binary_search(&redaction)
                .is_ok_and(|bit| descent[event.index() - redactions[0].index()] >> bit & 1 == 1),
        }
    }
}

/// Judges the redactions that have resolved, which erases the targets of those that are obeyed.
pub(super) fn judge_new(room: &mut LiveRoom) -> Result<(), JobError> {
    let is_behind = room.require_serving().is_err();
    let has_new = !is_behind && room.unjudged_redaction().is_some();
    if has_new {
        let (state, restrictions) =
            (room.present().state()?, room.present().restrictions_for_redactions()?);
        let was_behind = room.slot::<WasBehind>().0.0;
        let by_descent = |room: &LiveRoom| Order::by_descent(room, room.unjudged_redactions());
        let mut order = if was_behind { by_descent(room) } else { Order::by_arrival(room)? };
        while let Some(position) = room.unjudged_redaction() {
            if !order.covers(position) {
                order = by_descent(room);
            }
            let redaction = room.event_at(position)?;
            // It passed where one of our operator's servers made it, and was acknowledged there.
            let (settings, origin) = (&room.context.settings, redaction.origin());
            let is_ours = settings.name == origin || settings.is_replica(origin);
            let limit = earlier_limit(room, &redaction.id())?;
            let reach = if is_ours {
                cited_reach(room, position, redaction.sender())?
            } else if limit.is_none() && room.present().is_still_shut_out(origin)? {
                let removals = room.present().withdrawn_removals(origin);
                within_gaps::note(room, redaction.id(), removals)?;
                Reach::Nobody
            } else {
                if limit.is_none() && has_forged_entry(room, state, redaction.sender())? {
                    void_limit(room, &redaction.id())?;
                }
                let (reach, limiting) = reach_of(room, position, (state, &restrictions), &order)?;
                if limit.is_none() && limiting.iter().any(|&it| room.is_assumed_at(it)) {
                    let limiting = limiting.into_iter().map(|it| room.id_at(it)).collect();
                    within_gaps::note(room, redaction.id(), limiting)?;
                }
                reach.min(limit.unwrap_or(Reach::Anybody))
            };
            keep_old_transaction(room, &redaction)?;
            match redaction.redacts().filter(|_| is_ours) {
                Some(target) => room.judge_for_good(position, target, reach)?,
                None => room.judge(position, reach)?,
            }
            // Whether our users may take back their own words depends on no assumption.
            if is_ours
                && let Some(target) = redaction.redacts().filter(|_| room.is_assumed_at(position))
                && room.position(&target).is_some_and(|it| room.sender_at(it) == redaction.sender())
            {
                room.erase_hidden(target)?;
            }
        }
    }
    if has_new {
        imported::obey_pending(room)?;
    }
    room.slot::<WasBehind>().0.0 = is_behind;
    if !is_behind {
        within_gaps::judge_again(room)?;
    }
    waiting::update(room, is_behind || room.wants_reload())?;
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

/// Whether a state's power levels or a user's membership are assumed, and each that is has a false signature.
fn has_forged_entry(room: &mut LiveRoom, state: StateId, user: &str) -> Result<bool, JobError> {
    let mut are_forged = Vec::new();
    for (event_type, state_key) in [(MEMBER, user), (POWER_LEVELS, "")] {
        let entry = room.get(state, event_type, state_key).and_then(|id| room.position(&id));
        if let Some(entry) = entry.filter(|&it| room.is_assumed_at(it)) {
            let (is_unverified, event) = (room.is_unverified_at(entry)?, room.event_at(entry)?);
            let keys = room.context.keys.own_sources();
            are_forged
                .push(is_unverified && matches!(keys.verify(&event), Err(Unverified::Bad(_))));
        }
    }
    Ok(are_forged.contains(&true) && !are_forged.contains(&false))
}

/// Keeps the transaction's hash of a redaction's target, if an earlier version has put that where it
/// will be erased. A member that has lost its disk asks its witnesses for it.
pub(crate) fn keep_old_transaction(room: &mut LiveRoom, redaction: &Pdu) -> Result<(), JobError> {
    const HASH_CHARACTERS: usize = 22;
    let target = redaction.redacts().map(|id| room.event(&id)).transpose()?.flatten();
    if let Some(target) = target
        && let Some(hash) = target.extra_field(transactions::FIELD).and_then(json::string)
        && hash.len() == HASH_CHARACTERS
        && target.required_signers().any(|it| it == target.origin())
    {
        room.log_mut().put(TRANSACTION_EVENTS, target.id().as_bytes(), hash.as_bytes())?;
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
            let reach = cited_reach(room, position, redaction.sender())?;
            room.judge(position, reach)?;
        }
    }
    Ok(())
}

/// How far a redaction would reach that a server's most powerful user wrote now.
pub(crate) fn reach_now(room: &mut LiveRoom, server: &str) -> Result<Reach, JobError> {
    let state = room.present().state()?;
    let mut users = creators(&room.event_at(Position::FIRST)?);
    for levels in room.present().settings(POWER_LEVELS)? {
        let listed = json::get(levels.content(), "users").filter(|it| it.starts_with('{'));
        users.extend(listed.into_iter().flat_map(json::members).map(|(user, _)| user.into()));
    }
    users.retain(|it| server_of(it) == Some(server));
    let joins = room.joins_of(state, server);
    let mut joined = joins.iter().filter_map(|id| room.position(id)).map(|it| room.sender_at(it));
    let unlisted = joined.find(|user| !users.iter().any(|it| it == user));
    users.extend(unlisted.map(String::from));
    users.iter().try_fold(Reach::Nobody, |most, user| Ok(most.max(present_reach(room, user)?)))
}

/// Like [`Room::skip`], but the redactions among them hide their targets, if their senders could redact
/// those now.
pub fn leave_behind(room: &mut LiveRoom, mut ids: Vec<EventId>) -> Result<(), JobError> {
    ids.retain(|id| !room.skipped().contains(id));
    room.skip(ids.iter().copied());
    ids.retain(|id| room.skipped().contains(id));
    waiting::hide_targets(room, &ids)
}

/// How far a redaction would reach that a user wrote now.
fn present_reach(room: &mut LiveRoom, user: &str) -> Result<Reach, JobError> {
    let create = room.event_at(Position::FIRST)?;
    let mut present = room.present();
    let server = server_of(user).unwrap_or_default();
    if !present.is_joined(user)? || present.check_not_shut_out(server).is_err() {
        return Ok(Reach::Nobody);
    }
    // A reset may have undone its kick or ban.
    let state = present.state()?;
    if let Some(join) = room.get(state, MEMBER, user).and_then(|id| room.position(&id))
        && room.present().limiting_removal(join, |_| true)?.is_some()
    {
        return Ok(Reach::Nobody);
    }
    let reach = |levels| Levels { levels, create: &create }.reach(user);
    let levels = room.present().settings(POWER_LEVELS)?;
    Ok(levels.iter().map(|it| reach(Some(it))).min().unwrap_or_else(|| reach(None)))
}

/// How far some redactions reach under a state, whatever the order in which their room's events came.
pub(crate) fn reaches_under(
    room: &mut LiveRoom,
    state: StateId,
    redactions: BTreeSet<Position>,
) -> Result<HashMap<EventId, Reach>, JobError> {
    let mut reaches = HashMap::new();
    for redactions in Vec::from_iter(redactions).chunks(ORDERED_AT_ONCE) {
        let order = Order::by_descent(room, redactions.iter().copied());
        for &position in redactions {
            reaches.insert(room.id_at(position), reach_of(room, position, (state, &[]), &order)?.0);
        }
    }
    Ok(reaches)
}

/// A redaction reaches as far as its own `auth_events` allow, unless it soft-fails: its sender had
/// left, been banned or been demoted when it arrived, on a branch that it does not build on.
///
/// A server that catches up judges many events at once. So each event in force now is traced back
/// to the last one that did not come after the redaction. Those that limit it are returned too.
fn reach_of(
    room: &mut LiveRoom,
    position: Position,
    (state, restrictions): (StateId, &[Position]),
    order: &Order,
) -> Result<(Reach, Vec<Position>), JobError> {
    let (sender, create) = (&*room.sender_at(position).to_owned(), room.event_at(Position::FIRST)?);
    let keys = [(MEMBER, sender), (POWER_LEVELS, "")];
    let entries = keys.map(|(kind, state_key)| room.get(state, kind, state_key));
    let mut in_force = Vec::from_iter(entries.iter().flatten().filter_map(|id| room.position(id)));
    in_force.extend(restrictions);
    if let Some(membership) = entries[0].and_then(|id| room.position(&id)) {
        in_force.extend(room.present().kicks_passed_over(membership)?);
    }
    let (most, mut limits) = (cited_reach(room, position, sender)?, Vec::new());
    for &newest in &in_force {
        let Some(key) = room.key_at(newest).filter(|it| keys.contains(it)) else { continue };
        let replaced = |&event: &Position| room.cited_at(event, key);
        let mut earlier = std::iter::successors(Some(newest), replaced);
        let Some(then) = earlier.find(|&it| !order.is_after(it, position)) else { continue };
        let builds_on = |newer: Position, older: Position| {
            std::iter::successors(Some(newer), replaced).find(|&it| it <= older) == Some(older)
        };
        // A former admin can backdate power levels that build on those in force, and that lose.
        let has_won = |cited| {
            key.0 == MEMBER
                || in_force.iter().any(|&it| room.key_at(it) == Some(key) && builds_on(it, cited))
        };
        if replaced(&position).is_some_and(|it| it == then || builds_on(it, then) && has_won(it)) {
            continue;
        }
        let limit = if key.0 == POWER_LEVELS {
            Levels { levels: Some(&room.event_at(then)?), create: &create }.reach(sender)
        } else if room.membership_at(then) == Some(Membership::Join) {
            Reach::Anybody
        } else {
            Reach::Nobody
        };
        limits.push((then, limit));
    }
    limits.extend(room.present().limiting_removal(position, |it| !order.is_after(it, position))?);
    let (limiting, reaches): (_, Vec<_>) = limits.into_iter().filter(|it| it.1 < most).unzip();
    Ok((reaches.into_iter().min().unwrap_or(most), limiting))
}

/// For each of some messages, whether it precedes the loss of the right that `entry` takes from it.
/// That is the first of the memberships or power levels up to `entry` that all take it. A later one
/// descends from whatever was merged meanwhile, backdated or not. It must also precede each kick or ban that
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
    let bans = room.present().bans_passed_over(entry)?;
    for kick in room.present().kicks_passed_over(entry)?.into_iter().chain(bans) {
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
    let (create, mut indexed) = (Indexed::from(&room.event_at(Position::FIRST)?), BTreeMap::new());
    let mut losses = Vec::new();
    for (index, &position) in messages.iter().enumerate() {
        let (message, cited) =
            (room.event_at(position)?, room.cited_at(position, (POWER_LEVELS, "")));
        // It goes by the type, since only some witnesses may have the whole copy.
        let cited = cited.filter(|_| message.event_type() == "m.room.redaction");
        let line = recent.iter().copied().chain(beyond.get(index).copied().flatten());
        // Each message may cite other levels, which must not all stay in memory.
        if indexed.len() > 2 * MAX_EARLIER_LEVELS {
            indexed.retain(|it, _| recent.contains(it));
        }
        for it in line.clone().chain(cited) {
            if let Entry::Vacant(entry) = indexed.entry(it) {
                entry.insert(Indexed::from(&room.event_at(it)?));
            }
        }
        let levels = |it: Position| Levels { levels: indexed.get(&it), create: &create };
        let had = cited.map(|it| levels(it).reach(message.sender()));
        let takes_right = |&it: &Position| {
            !levels(it).lets_send(message.sender(), message.event_type())
                || had.is_some_and(|had| levels(it).reach(message.sender()) < had)
        };
        losses.push(line.take_while(takes_right).last());
    }
    Ok(losses)
}

#[cfg(test)]
mod tests {
    use roomstate_event::{SigningKey, Template};

    use super::*;
    use crate::Priority;
    use crate::rooms::test_room::{ADMIN, append, ban, draft, membership, open, opening};

    const MODERATOR: &str = "@moderator:b.example";

    /// A user with the power to redact, whom a moderator has removed before losing its own power.
    struct Removed {
        key: SigningKey,
        user: &'static str,
        before_removal: EventId,
        demotion: EventId,
    }

    impl Removed {
        fn new(room: &mut LiveRoom, key: SigningKey, user: &'static str, how: &str) -> Self {
            let levels = |level| {
                let users = format!(r#"{{"users":{{"{MODERATOR}":{level},"{user}":50}}}}"#);
                draft(ADMIN, POWER_LEVELS, Some(""), &users)
            };
            let joins = [MODERATOR, user].map(|it| membership(it, "join"));
            let events = opening().into_iter().chain(joins).chain([levels(100)]);
            let before_removal = events.map(|it| append(room, &key, it)).last().unwrap();
            append(room, &key, Template { sender: MODERATOR.into(), ..membership(user, how) });
            Self { demotion: append(room, &key, levels(0)), key, user, before_removal }
        }

        fn write(&self, room: &mut LiveRoom, parents: &[EventId], event: Template) -> EventId {
            append(room, &self.key, Template { prev_events: parents.into(), ..event })
        }

        fn redact(&self, room: &mut LiveRoom, parents: &[EventId]) -> Option<Reach> {
            let content = format!(r#"{{"redacts":"{}"}}"#, self.before_removal);
            self.write(room, parents, draft(self.user, "m.room.redaction", None, &content));
            judge_new(room).unwrap();
            assert!(room.present().is_joined(self.user).unwrap(), "the removal has been reset");
            let redaction = room.end().back(1);
            room.reach_at(redaction).unwrap()
        }
    }

    /// Checks the reach of that user's redaction on some `parents`.
    async fn check(expected: Reach, parents: fn(&mut LiveRoom, &Removed) -> Vec<EventId>) {
        for user in ["@user:c.example", "@user:b.example"] {
            for how in ["leave", "ban"] {
                let (_folder, room, key) = open(&[]);
                let job = move |room: &mut LiveRoom| {
                    let removed = Removed::new(room, key, user, how);
                    let parents = parents(room, &removed);
                    Ok(removed.redact(room, &parents))
                };
                let reach = room.run(Priority::Live, job).await.unwrap();
                assert_eq!(reach, Some(expected), "{user} {how}");
            }
        }
    }

    fn reset(room: &mut LiveRoom, it: &Removed) -> EventId {
        let message = draft(it.user, "m.room.message", None, "{}");
        it.write(room, &[it.before_removal, it.demotion], message)
    }

    fn join_again(room: &mut LiveRoom, it: &Removed, parent: EventId) -> EventId {
        let leave = it.write(room, &[parent], membership(it.user, "leave"));
        it.write(room, &[leave], Template { origin_server_ts: 1, ..membership(it.user, "join") })
    }

    #[tokio::test]
    async fn a_redaction_erases_nothing_if_its_own_merge_resets_its_sender_s_removal() {
        check(Reach::Nobody, |_, it| vec![it.before_removal]).await;
        check(Reach::Nobody, |_, it| vec![it.before_removal, it.demotion]).await;
        check(Reach::Nobody, |room, it| vec![join_again(room, it, it.before_removal)]).await;
    }

    #[tokio::test]
    async fn power_levels_that_a_banned_admin_has_backdated_make_nobody_a_moderator() {
        const USER: &str = "@user:c.example";
        let (_folder, room, key) = open(&[]);
        let job = move |room: &mut LiveRoom| {
            let levels = |sender, level| {
                let users = format!(r#"{{"users":{{"{MODERATOR}":100,"{USER}":{level}}}}}"#);
                draft(sender, POWER_LEVELS, Some(""), &users)
            };
            let joins = [MODERATOR, USER].map(|it| membership(it, "join"));
            let events = opening().into_iter().chain(joins).chain([levels(ADMIN, 0)]);
            let fork = events.map(|it| append(room, &key, it)).last().unwrap();
            append(room, &key, ban(MODERATOR));
            let lost =
                append(room, &key, Template { prev_events: vec![fork], ..levels(MODERATOR, 50) });
            let redaction =
                draft(USER, "m.room.redaction", None, &format!(r#"{{"redacts":"{fork}"}}"#));
            append(room, &key, Template { prev_events: vec![lost], ..redaction });
            judge_new(room)?;
            let redaction = room.end().back(1);
            Ok(room.reach_at(redaction)?)
        };
        assert_eq!(room.run(Priority::Live, job).await.unwrap(), Some(Reach::OwnServer));
    }

    #[tokio::test]
    async fn a_moderator_whom_a_reset_has_brought_back_redacts_others_only_after_a_new_join() {
        check(Reach::OwnServer, |room, it| vec![reset(room, it)]).await;
        check(Reach::Anybody, |room, it| {
            let reset = reset(room, it);
            vec![join_again(room, it, reset)]
        })
        .await;
    }
}
