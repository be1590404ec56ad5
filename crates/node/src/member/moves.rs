//! Applying the [member's rules](roomstate_protocol::feed::view) to its tables. Each function here is one transaction,
//! and asks nobody.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::sync::Arc;

use roomstate_certificate::StatementSignature;
use roomstate_event::{EventId, base64};
use roomstate_federation::now;
use roomstate_protocol::Time;
use roomstate_protocol::feed::view::{Ledger, Moved, Refusal};
use roomstate_protocol::feed::wire::MAX_HEADS;
use roomstate_protocol::witness::Age;
use roomstate_store::Database;

use super::ledger::{Change, Marks};
use super::progress::{MARK_INDEX, MARKS, Moves, OWED, OWN_COPIES};
use super::timeline::{self, Arrival};
use super::updates::{Copies, Heads, Marked};
use super::{Ending, Inner, TIMERS, View, reach};

/// Moves the member to the heads of an update, and returns their age.
pub(super) fn take_move(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    (marked, heads): (&Marked, &Heads),
    may_rewind: bool,
) -> io::Result<Result<Age, Refusal>> {
    if view.progress.ending.is_some() {
        return Ok(Err(Refusal::OtherQuestion));
    }
    let (now, (age, knows_their_clocks, knows_all_clocks)) =
        (now(), age_of(member, &heads.signatures));
    let mut recency = member.recency(view);
    // A removed member has gone on without a state.
    let was_in_step = view.progress.at().events() == view.progress.moves.heads();
    let (count, arrival) = (marked.agreement.count(), Arrival::Move(&heads.certificate));
    let is_rewind = view.progress.moves.would_rewind(&count);
    let is_as_fresh = knows_their_clocks
        && (may_rewind || !is_rewind)
        && recency.may_leave(now.time, age, is_rewind, &TIMERS);
    let rule = |moves: &mut Moves, marks: &mut Marks| moves.take_move(marks, &count, is_as_fresh);
    let mut moved = match apply(member, database, view, (&marked.copies, arrival), rule)? {
        Ok(moved) => moved,
        Err(refusal) => return Ok(Err(refusal)),
    };
    moved.is_complete &= was_in_step;
    recency.note_move(now.time, age, moved.may_drop);
    match knows_all_clocks {
        true => note_heard(member, view, &heads.signatures),
        false => recency.doubt_age(),
    }
    view.recency = recency;
    if moved.may_drop {
        note_jump(member, view);
    }
    let reached = reached(marked);
    view.confirm(member, database, |id| reached.contains(id))?;
    note_heads(member, view, (heads, &marked.copies), moved);
    Ok(Ok(if knows_all_clocks { age } else { Age::UNKNOWN }))
}

/// Takes the next page of a gap.
pub(super) fn take_page(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    (page, arrival): (&Marked, Arrival),
) -> io::Result<Result<(), Refusal>> {
    let count = page.agreement.count();
    let rule = |moves: &mut Moves, marks: &mut Marks| moves.take_page(marks, &count);
    let taken = apply(member, database, view, (&page.copies, arrival), rule)?;
    if taken.is_ok() {
        note_own_events(member, database, view, page)?;
    }
    Ok(taken)
}

/// Takes the marks of pending events.
pub(super) fn settle(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    marked: &Marked,
) -> io::Result<Result<(), Refusal>> {
    let count = marked.agreement.count();
    let rule = |moves: &mut Moves, marks: &mut Marks| moves.settle(marks, &count);
    let taken = apply(member, database, view, (&marked.copies, Arrival::Late), rule)?;
    if taken.is_ok() {
        note_own_events(member, database, view, marked)?;
    }
    Ok(taken)
}

/// Takes whole copies of events that the timeline has only without their content.
pub(super) fn take_copies(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    copies: &Copies,
) -> io::Result<()> {
    let look = |_: &mut Moves, marks: &mut Marks| {
        copies.events.iter().for_each(|it| _ = marks.entry(&it.id()));
        Ok(())
    };
    apply(member, database, view, (copies, Arrival::Late), look).map(drop)
}

/// Applies a rule that needs no marks.
pub(super) fn change(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    rule: impl FnOnce(&mut Moves, &mut Marks),
) -> io::Result<()> {
    let rule = |moves: &mut Moves, marks: &mut Marks| {
        rule(moves, marks);
        Ok(())
    };
    apply(member, database, view, (&Copies::default(), Arrival::Late), rule).map(drop)
}

/// Ends all gaps, and all waiting for pending events.
pub(super) fn give_up_all(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
) -> io::Result<()> {
    change(member, database, view, |moves, _| {
        while let Some(gap) = moves.gaps().first() {
            moves.give_up_gap(gap.to.number);
        }
        while let Some(pending) = moves.pending().first() {
            moves.give_up_pending(&pending.base.clone());
        }
    })
}

/// The operator gives up witnesses that are gone for good, and the restrictions that only those may hold, by no
/// longer naming them.
pub(super) fn forget_lost_witnesses(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
) -> io::Result<()> {
    let signers = view.progress.signers();
    if !signers.is_empty() && signers.is_disjoint(member.policy.witnesses()) {
        view.progress.ban_heads.clear();
        return change(member, database, view, |moves, _| moves.forget_restrictions());
    }
    if view.progress.ban_heads.is_empty() {
        view.progress.ban_heads = view.progress.head_ids();
    }
    Ok(())
}

/// A gap may hold redactions of anything before it, so without it those contents must not be kept.
pub(super) fn leave_unfilled(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
) -> io::Result<()> {
    view.progress.timeline.skip();
    (view.progress.has_erased, view.progress.outdates_state_files) = (true, true);
    member.tables.owe_all(database, OWN_COPIES)?;
    view.owed = member.tables.count(database, OWED)?;
    timeline::prune(member, database, &mut view.progress.timeline, 0)
}

/// Runs a rule, and carries out what it has decided. One that refuses has changed nothing.
fn apply<T>(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    (copies, arrival): (&Copies, Arrival),
    rule: impl FnOnce(&mut Moves, &mut Marks) -> Result<T, Refusal>,
) -> io::Result<Result<T, Refusal>> {
    if !matches!(view.progress.ending, None | Some(Ending::Removed(_))) {
        return Ok(Err(Refusal::OtherQuestion));
    }
    let before = view.progress.moves.clone();
    let (mut moves, mut marks) =
        (Moves::clone(&before), Marks::new(member, database, &view.progress, copies));
    let (outcome, mut changes) = (rule(&mut moves, &mut marks), marks.finish()?);
    if outcome.is_err() {
        return Ok(outcome);
    }
    moves.ask_again(reach::withhold_unmeasured(member, database, copies, &mut changes)?);
    let (is_limited, has_given_up) = (
        moves.limitations() > before.limitations(),
        moves.gaps_given_up() > before.gaps_given_up(),
    );
    if moves != *before {
        view.progress.moves = Arc::new(moves);
    }

    if changes.is_cleared {
        leave_unfilled(member, database, view)?;
        [MARKS, MARK_INDEX].into_iter().try_for_each(|it| member.tables.clear(database, it))?;
    } else if has_given_up {
        tracing::warn!(room = member.create.room_id(), "leaving a gap in the timeline unfilled");
        leave_unfilled(member, database, view)?;
    } else if is_limited {
        view.progress.timeline.skip();
    }
    let is_dropped = |Change { before, after }: &Change| {
        before.mark.zip(after.mark).is_some_and(|(before, after)| before.is_in && !after.is_in)
    };
    if !matches!(arrival, Arrival::Move(_)) && changes.entries.values().any(is_dropped) {
        note_jump(member, view);
    }
    timeline::follow_marks(member, database, view, (&changes, copies), arrival)?;
    Ok(outcome)
}

/// The age of signed heads, whether the signers' clocks are known, and whether those of all witnesses are. By a clock
/// that is ahead, old heads look as if they lacked nothing.
fn age_of(member: &Inner, signatures: &[StatementSignature]) -> (Age, bool, bool) {
    let mut clocks = member.services.witnesses.clocks();
    let knows_theirs = signatures.iter().all(|it| clocks.knows(&it.server));
    let knows_all = clocks.assume_the_worst_of(member.policy.witnesses());
    (clocks.age(signatures, member.policy.threshold(), now()), knows_theirs, knows_all)
}

fn note_heard(member: &Inner, view: &mut View, signatures: &[StatementSignature]) {
    let (clocks, now) = (member.services.witnesses.clocks(), now());
    for signature in signatures {
        let age = clocks.age_of(signature, now).longest();
        if age <= now.since(Time::ZERO) {
            let heard_at = view.heard.entry(signature.server.as_str().into()).or_default();
            *heard_at = (now.time - age).max(*heard_at);
        }
    }
}

/// The heads may no longer lead to our own events.
fn note_jump(member: &Inner, view: &mut View) {
    member.doubt_own_joins();
    view.progress.own.note_jump();
    view.leaps += 1;
}

fn note_heads(member: &Inner, view: &mut View, (heads, copies): (&Heads, &Copies), moved: Moved) {
    if let Some(levels) = heads.power_levels.and_then(|id| copies.get(&id)) {
        member.replace_levels(levels.clone().retain_signatures(|_, _| false));
    }
    let progress = &mut view.progress;
    let depths = heads.seals.iter().filter_map(|it| copies.get(&it.id)).map(|it| it.depth());
    progress.depth = depths.fold(progress.depth, u64::max);
    (progress.heads.seals, progress.power_levels) = (heads.seals.clone(), heads.power_levels);
    (progress.state_hash, progress.entries) = (heads.roots.state.to_string(), heads.roots.entries);
    progress.unmerged = heads.unmerged;
    progress.certificate = Some(base64::encode(&heads.certificate));
    progress.residents = member.contacts.lock().in_order(&[]);
    progress.gaps_opened += u64::from(!moved.is_complete);

    let ban_heads =
        BTreeSet::from_iter(progress.ban_heads.iter().copied().chain(moved.restrictions));
    let leads_to_all = moved.is_complete && !progress.ban_heads.is_empty();
    progress.ban_heads = match leads_to_all && ban_heads.len() <= MAX_HEADS {
        true if ban_heads.len() == progress.ban_heads.len() => progress.ban_heads.clone(),
        true => ban_heads.into_iter().collect(),
        false => progress.head_ids(),
    };
    view.updates += 1;
    view.leaps += u64::from(!moved.is_complete);
}

/// Sees to those in the outbox that marks from outside a move show to be in the room.
fn note_own_events(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    marked: &Marked,
) -> io::Result<()> {
    let reached = reached(marked);
    if view.beyond_heads().all(|it| !reached.contains(&it.id())) {
        return Ok(());
    }
    // A page may be of a branch that the heads have left, so the witnesses are asked.
    if view.progress.ending.is_none() {
        view.leaps += 1;
        return Ok(());
    }
    view.confirm(member, database, |id| reached.contains(id))?;
    view.progress.own.note_jump();
    Ok(())
}

/// Events that a question's heads are known to lead to.
fn reached(Marked { agreement, copies }: &Marked) -> HashSet<EventId> {
    let mut reached = HashSet::from_iter(agreement.question().heads.iter().copied());
    for id in agreement.count().facts().filter(|it| it.is_in == Some(true)).map(|it| it.listed.id) {
        reached.insert(id);
        reached.extend(copies.get(&id).into_iter().flat_map(|it| it.prev_events()));
    }
    reached
}
