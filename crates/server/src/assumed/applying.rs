//! Making a room's history agree with the assumptions that the operator has asked for.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use roomstate_event::{EventId, Pdu};
use roomstate_matrix::{has_undelivered_setting, owed_to_followers, prepare_for_withdrawal};
use roomstate_node::rooms::{idle, leave_behind};
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_room::assumed::{Assumption, Origin, Source, Standing, Subject, Unchecked};
use tokio::time::{Instant, sleep};

use super::kept::{Claim, Kept, with_kept};

/// Trying the incomplete assumptions again takes one part in so many of a room's time.
const REST_FACTOR: u32 = 10;

/// An assumption, and what has become of it.
pub(crate) struct Listed {
    pub subject: Subject,
    pub origin: Origin,
    pub standing: Standing,
}

/// Alive while a room has a task that keeps applying.
#[derive(Default)]
struct Applier(Weak<()>);

/// Applies the operator's assumptions as far as that can be done, and lists them with all others.
pub(crate) async fn list(room: &RoomHandle) -> Result<Vec<Listed>, JobError> {
    loop {
        if let Some(listed) = room.run_admitted(Priority::Bulk, |it| with_kept(it, apply)).await? {
            return Ok(listed);
        }
    }
}

/// Applies them in a job that is under way. False if the history has to be rebuilt first.
pub(crate) fn apply_now(room: &mut LiveRoom) -> Result<bool, JobError> {
    Ok(with_kept(room, apply)?.is_some())
}

/// Applies them whenever the room has changed, until none is incomplete. Reading them also has those
/// copied to the replicas that only the room's own file has.
pub(crate) async fn keep_applying(room: RoomHandle) {
    let (mut changes, alive) = (room.watch(), Arc::new(()));
    loop {
        let (began, own) = (Instant::now(), Arc::downgrade(&alive));
        let job = move |room: &mut LiveRoom| {
            let Some(listed) = with_kept(room, apply)? else { return Ok(None) };
            let is_needed = listed.iter().any(|it| matches!(it.standing, Standing::Incomplete(_)));
            let Applier(applier) = room.slot().0;
            let is_ours = applier.strong_count() == 0 || applier.ptr_eq(&own);
            if is_ours {
                *applier = if is_needed { own } else { Weak::new() };
            }
            Ok(Some(is_needed && is_ours))
        };
        match room.run_admitted(Priority::Bulk, job).await {
            Ok(None) => continue,
            Ok(Some(false)) => return,
            Ok(Some(true)) | Err(_) => sleep(REST_FACTOR * began.elapsed()).await,
        }
        if idle(changes.changed()).await.is_err() {
            return;
        }
    }
}

/// `None` if the history has one that the operator has withdrawn or replaced. It is then rebuilt first.
fn apply(Kept(kept): &Kept, room: &mut LiveRoom) -> Result<Option<Vec<Listed>>, JobError> {
    let is_outdated = |(subject, origin): &(Subject, Origin)| {
        matches!(origin.source, Source::Operator(_))
            && kept.get(subject).is_none_or(|it| it.1 != *origin)
    };
    if room.wants_reload() {
        return Ok(None);
    }
    if let Some(first) = room.assumptions().iter().find(|it| is_outdated(it)).map(|it| it.0.event())
    {
        prepare_for_withdrawal(room)?;
        return room.withdraw_assumptions(first).map(|()| None);
    }
    let (mut copies, mut by_depth) = (Unchecked::new(), Vec::new());
    for (subject, (claim, origin)) in kept {
        if let Claim::Copy(event) = claim {
            copies.insert(event.id(), (**event).clone());
        }
        let event = room.event(&subject.event())?.or_else(|| copies.get(&subject.event()).cloned());
        by_depth.push((event.map(|it| it.depth()), *subject, claim, origin));
    }
    // A later state would make outliers of the events that an earlier assumption can give a state.
    by_depth.sort_by_key(|it| (it.0, it.1));
    loop {
        let (end, mut listed) = (room.end(), Vec::new());
        for &(_, subject, claim, origin) in &by_depth {
            let standing = match claim {
                _ if room.assumptions().contains(&(subject, origin.clone())) => Standing::InForce,
                Claim::Copy(event) if room.is_outlier(&event.id()) => Standing::InForce,
                Claim::Copy(event) => room.assume_copy(event, origin)?,
                Claim::State { at, state } => assume_state(room, (*at, state), origin, &copies)?,
            };
            listed.push(Listed { subject, origin: origin.clone(), standing });
        }
        if room.end() == end {
            let in_force = listed.iter().filter(|it| it.standing == Standing::InForce);
            let behind =
                room.waiting_ancestors(&Vec::from_iter(in_force.map(|it| it.subject.event())))?;
            leave_behind(room, behind)?;
            let named =
                room.assumptions().iter().filter(|it| matches!(it.1.source, Source::Named(_)));
            let in_force =
                |(subject, origin)| Listed { subject, origin, standing: Standing::InForce };
            listed.extend(named.cloned().map(in_force));
            return Ok(Some(listed));
        }
    }
}

/// Forward extremities that lie behind the gap cease to be such, unless they have a setting that has not reached the other side.
fn assume_state(
    room: &mut LiveRoom,
    (at, state): (EventId, &[EventId]),
    origin: &Origin,
    copies: &Unchecked,
) -> Result<Standing, JobError> {
    let mut stand_ins = Vec::new();
    if let Some(event) = room.event(&at)?.filter(|_| room.is_waiting(&at)) {
        let owed = owed_to_followers(room)?;
        for id in room.heads() {
            if lies_behind(room, id, &event, &owed)? && !has_undelivered_setting(room, id, state)? {
                stand_ins.push(id);
            }
        }
    }
    room.assume_state(
        &Assumption { at, state: state.into(), stand_ins, origin: origin.clone() },
        copies,
    )
}

/// Whether a `head` is no younger and less deep than the event `after` a gap, but for messages that are `owed` to
/// a Matrix server. Their merge could undo what lies in the gap, so they are cited only once that is known to be harmless.
fn lies_behind(
    room: &mut LiveRoom,
    head: EventId,
    after: &Pdu,
    owed: &BTreeSet<EventId>,
) -> Result<bool, JobError> {
    let (mut unread, mut seen) = (vec![head], BTreeSet::new());
    while let Some(id) = unread.pop() {
        let event = room.held(&id)?;
        if event.origin_server_ts() > after.origin_server_ts() || event.depth() >= after.depth() {
            if event.state_key().is_some() || !owed.contains(&id) {
                return Ok(false);
            }
            unread.extend(event.prev_events().iter().filter(|it| seen.insert(**it)));
        }
    }
    Ok(true)
}
