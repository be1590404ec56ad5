//! The room's one queue for work that does not fit into a delivery.
//!
//! That is a large merge, a state that takes long to hash, or more waking events than one job has
//! time for. Origins take turns, and each piece of work is charged to whoever brought it. Nothing
//! here waits for a budget, since an honest server may have built on any of it. The numbers are
//! those of the rules in `docs/protocol/present-state.md`.

use std::collections::{HashMap, HashSet, VecDeque};

use roomstate_event::{EventId, Pdu};
use roomstate_federation::now;
use roomstate_protocol::Time;
use roomstate_protocol::admission::{OwnMembership, Sender, Source};
use roomstate_protocol::budget::{Account, Cost};
use roomstate_protocol::merges::{Line, MergeQueue};
use roomstate_protocol::witness::TimeShare;

use super::{Entry, TIMERS, check_against_own_past, fetched_joins, late_joins};
use crate::{JobError, LiveRoom, Standing};

/// A state is slow to hash if that takes more trie leaves than this, which is about 50 ms.
const SLOW_LEAVES: usize = 16_384;
/// Each so many leaves count like one more large merge in the merge budget.
const LEAVES_PER_MERGE: usize = 65_536;
/// How many sets of parents are remembered to have had their turn.
const MOST_REMEMBERED: usize = 64;
/// How many askers may have a question waiting.
const MOST_QUESTIONS: usize = 256;

#[derive(Default)]
pub(super) struct Queue {
    jobs: MergeQueue<Job>,
    /// When the current job's far state was begun, and how many leaves it had to hash then.
    begun: Option<(Time, usize)>,
    /// For as long again as another origin's far event has taken, the next may be on its way.
    busy_until: Time,
    /// The parents that have had their turn, the newest first, and how many large merges each counts as.
    worked_out: VecDeque<(Vec<EventId>, u32)>,
    /// When the last of those ended.
    worked_at: Option<Time>,
    rests_until: Time,
    old_questions: TimeShare,
    /// When each deliverer last left an event waiting, if that was lately, and all that it has offered since
    /// it was last gone.
    deliverers: HashMap<Account, (Time, HashSet<EventId>)>,
    /// Far events that wait until the room has caught up. No remote server may prolong that, and the
    /// pull asks for those that the room needs.
    after_catching_up: Vec<EventId>,
}

#[derive(Clone)]
enum Job {
    /// Resolving a postponed event.
    Event(EventId),
    /// Getting the state after some parents ready, for a server that will come back with them.
    Parents { parents: Vec<EventId>, source: Source, origin: String },
}

impl LiveRoom {
    /// Refuses with a retry hint while the state after `parents` needs a turn in the queue, and
    /// asks for that turn at the expense of `asker`.
    pub fn require_merged(&mut self, parents: &[EventId], asker: Sender) -> Result<(), JobError> {
        if !needs_turn(self, parents)? {
            return Ok(());
        }
        self.context.check_budget(&asker)?;
        let account = self.context.account_of(&asker);
        let is_theirs = |job: &Job| match job {
            Job::Parents { source, .. } => {
                source.sender().is_some_and(|it| self.context.account_of(it) == account)
            }
            Job::Event(_) => false,
        };
        let line = match asker.name == self.context.settings.name {
            true => Line::Origin(Account::Name(asker.name.clone())),
            false => Line::Questions,
        };
        let asked = Vec::from_iter(self.door.queue.jobs.line(&line));
        if asked.len() < MOST_QUESTIONS && !asked.into_iter().any(is_theirs) {
            let origin = asker.name.to_string();
            ask(self, line, parents, Source::Pushed(asker), origin);
        }
        let retry_after = TIMERS.admission.large_merge;
        Err(JobError::Overloaded { reason: "large merges take turns".into(), retry_after })
    }

    /// Whether the old state after `heads` has had its turn. If not, it asks for that turn at the
    /// expense of `asker`, or refuses because such states have had their share of time (rule 11).
    pub fn is_old_state_ready(
        &mut self,
        heads: &[EventId],
        asker: Sender,
    ) -> Result<bool, JobError> {
        let queue = &self.door.queue;
        if queue.weight_of(heads).is_some() {
            return Ok(true);
        }
        if queue.jobs.line(&Line::OldQuestion).next().is_none() {
            if let Some(retry_after) = queue.old_questions.wait(now().time, &TIMERS) {
                let reason = "merges that reach so far back are over their budget".into();
                return Err(JobError::Overloaded { reason, retry_after });
            }
            let origin = asker.name.to_string();
            ask(self, Line::OldQuestion, heads, Source::Pushed(asker), origin);
        }
        Ok(false)
    }

    /// Has the state after `heads` need another turn, if others have pushed it out of memory.
    pub fn forget_lost_turn(&mut self, heads: &[EventId]) -> Result<(), JobError> {
        if self.door.queue.weight_of(heads).is_some()
            && (self.is_large_merge(heads)? || self.hashing_work(heads)? > SLOW_LEAVES)
        {
            self.door.queue.worked_out.retain(|(parents, _)| parents != heads);
        }
        Ok(())
    }

    /// Begins to work out the merge with the other side of a partition, if there is one (rule 7).
    /// Otherwise its maker would do that first, and all other residents only afterwards.
    pub(crate) fn prepare_for_heal(&mut self) {
        let parents = self.present().parents_with_other_side().unwrap_or_default();
        if !parents.is_empty() {
            let _ = self.require_merged(&parents, self.context.settings.name.as_str().into());
        }
    }

    /// Whether a dummy event may be sent now (rule 7).
    pub fn may_send_dummy_event(&mut self) -> bool {
        let queue = &self.door.queue;
        let is_busy =
            now().time < queue.busy_until || queue.jobs.lines().any(|line| is_foreign(self, line));
        self.present().may_send_dummy_event(is_busy)
    }
}

/// Whether a line is that of another server's events.
fn is_foreign(room: &LiveRoom, line: &Line) -> bool {
    matches!(line, Line::Origin(it) if *it != Account::Name(room.context.settings.name.clone()))
}

/// Whether a child of these resolved events is far, and has yet to have its turn (rule 10). A room
/// that is being joined keeps nobody waiting.
pub(super) fn needs_turn(room: &mut LiveRoom, parents: &[EventId]) -> Result<bool, JobError> {
    if room.standing() == Standing::Joining || room.door.queue.weight_of(parents).is_some() {
        return Ok(false);
    }
    Ok(room.is_large_merge(parents)?
        || room.is_costly(parents)?
        || room.hashing_work(parents)? > SLOW_LEAVES)
}

/// Asks for the turn of an event that `source` will deliver again once that has come. A source that does not
/// wait for it could ask for thousands, so it gets one only if the event's origin has none waiting.
pub(super) fn ask_ahead(room: &mut LiveRoom, event: &Pdu, source: &Source, will_wait: bool) {
    let line = Line::Origin(Account::scarcest(&origin_of(room, event, source.sender())));
    if will_wait || room.door.queue.jobs.line(&line).next().is_none() {
        ask(room, line, event.prev_events(), source.clone(), event.origin().into());
    }
}

fn ask(room: &mut LiveRoom, line: Line, parents: &[EventId], source: Source, origin: String) {
    let is_same = |job: &Job| matches!(job, Job::Parents { parents: it, .. } if it == parents);
    if !room.door.queue.jobs.line(&line).any(is_same) {
        room.door.queue.jobs.push(line, Job::Parents { parents: parents.to_vec(), source, origin });
        room.door.wake_at(Some(now().time));
    }
}

/// Who answers for an event's being made. A name that we have never met costs nothing, so all those
/// that one deliverer brings count as one, apart from the deliverer itself.
fn origin_of(room: &LiveRoom, event: &Pdu, deliverer: Option<&Sender>) -> Sender {
    match (room.context.account_if_met(event.origin()), deliverer) {
        (Some(Account::Address(address)), _) => {
            Sender { name: event.origin().into(), address: Some(address) }
        }
        (None, Some(deliverer)) => {
            format!("unmet behind {:?}", room.context.account_of(deliverer)).into()
        }
        _ => event.origin().into(),
    }
}

/// Charges an event that has just resolved to its origin's merge budget (rule 13).
pub(super) fn note_resolved(
    room: &mut LiveRoom,
    event: &Pdu,
    deliverer: Option<&Sender>,
) -> Result<(), JobError> {
    let (parents, queue) = (event.prev_events(), &room.door.queue);
    let is_recent = |at| now().since(at) < TIMERS.parents.far_events_ended;
    let Some(position) = room.position(&event.id()) else { return Ok(()) };
    let has_worked = queue.worked_at.is_some_and(is_recent);
    let weight = match queue.weight_of(parents) {
        Some(weight) => weight,
        // One that is like an earlier merge is cheap for us, but not for those who lack that one.
        None => u32::from(has_worked && parents.len() > 1 && room.is_large_from_scratch(parents)?),
    };
    if weight > 0 || room.present().is_excluded(position) {
        // Its name always pays too, or it would have a new budget with each deliverer, and once we meet it.
        let mut origin = vec![origin_of(room, event, deliverer), event.origin().into()];
        origin.dedup_by(|one, other| one.name == other.name);
        room.present().charge_merge_budget(position, &origin, weight);
    }
    Ok(())
}

/// Resolves the events that have woken, as far as they need no turn and fit into a job that `began`
/// then, and queues the others. The operator is told that all which it has woken is resolved.
pub(super) fn resume_new(
    room: &mut LiveRoom,
    began: Time,
    is_operator: bool,
) -> Result<(), JobError> {
    while let Some(id) = next_to_look_at(room) {
        let entry = room.door.ledger.get(&id).cloned();
        if is_operator && entry.is_none() {
            room.room.resume(&id)?;
            continue;
        }
        let (event, entry) = (room.held(&id)?, entry.as_ref());
        let has_time = entry.is_none() || now().since(began) < TIMERS.admission.delivery_slice;
        let resume = |room: &mut LiveRoom| resume(room, &event, entry, false);
        if has_time && charged(room, source_of(entry), event.origin(), resume)? {
            continue;
        }
        let origin = origin_of(room, &event, entry.map(|it| &it.sender));
        room.door.queue.jobs.push(Line::Origin(Account::scarcest(&origin)), Job::Event(id));
        room.context.metrics.postponed_events.inc();
        room.door.wake_at(Some(now().time));
    }
    Ok(())
}

fn next_to_look_at(room: &mut LiveRoom) -> Option<EventId> {
    while room.standing() != Standing::Behind
        && let Some(id) = room.door.queue.after_catching_up.pop()
    {
        if room.blocker_of(&id) == Some(id) {
            return Some(id);
        }
    }
    room.room.next_postponed()
}

/// Lets waiting events expire, and works on the queue for one slice of time.
pub(crate) fn work_on_queue(room: &mut LiveRoom) -> Result<(), JobError> {
    fetched_joins::enter_in_ledger(room)?;
    let (began, slice) = (now().time, TIMERS.sync.transfer_slice);
    room.door.ledger.expire(&mut room.room, began)?;
    room.door.due = room.door.ledger.expiry();
    resume_new(room, began, false)?;
    if began >= room.door.queue.rests_until {
        while now().since(began) < slice
            && let Some(job) = room.door.queue.jobs.current().cloned()
        {
            // A job that fails must not keep the turn.
            let (step_began, outcome) = (now().time, step(room, job));
            if room.door.queue.jobs.lines().next() == Some(&Line::OldQuestion) {
                room.door.queue.old_questions.charge(step_began, now().since(step_began));
            }
            if !matches!(outcome, Ok(false)) {
                room.door.queue.jobs.finish();
                room.door.queue.begun = None;
            }
            room.door.wake_at(outcome.is_err().then_some(began));
            outcome?;
            resume_new(room, began, false)?;
        }
        // A merge cannot be sliced, so the room's other jobs get as long afterwards (rule 11).
        let overrun = now().since(began).saturating_sub(slice);
        room.door.queue.rests_until =
            now().time + overrun * u32::from(room.standing().is_serving());
    }
    let queue = &room.door.queue;
    let next_look = queue.after_catching_up.first().map(|_| now().time + TIMERS.retry_hint);
    room.door.wake_at(queue.jobs.current().map(|_| queue.rests_until).or(next_look));
    Ok(())
}

/// Does a little of the job whose turn it is, and says whether it is finished.
fn step(room: &mut LiveRoom, job: Job) -> Result<bool, JobError> {
    match job {
        Job::Parents { parents, source, origin } => {
            charged(room, Some(source), &origin, |room| work_out(room, &parents))
        }
        Job::Event(id) if room.blocker_of(&id) == Some(id) => {
            let (event, entry) = (room.held(&id)?, room.door.ledger.get(&id).cloned());
            let has_turn = entry.is_none() || room.standing() != Standing::Behind;
            let resume = |room: &mut LiveRoom| resume(room, &event, entry.as_ref(), has_turn);
            let is_done = charged(room, source_of(entry.as_ref()), event.origin(), resume)?;
            room.door.queue.after_catching_up.extend((!is_done && !has_turn).then_some(id));
            Ok(is_done || !has_turn)
        }
        Job::Event(_) => Ok(true),
    }
}

/// Merges the states after `parents` and hashes a little of the result. Says whether that is done.
fn work_out(room: &mut LiveRoom, parents: &[EventId]) -> Result<bool, JobError> {
    if room.door.queue.weight_of(parents).is_some() {
        return Ok(true);
    }
    let (began, leaves) = match room.door.queue.begun {
        Some(begun) => begun,
        None => (now().time, room.hashing_work(parents)?),
    };
    room.door.queue.begun = Some((began, leaves));
    if !room.prepare_for_child(parents) {
        return Ok(false);
    }
    tracing::debug!(room = room.room_id().as_str(), leaves, "worked out a far state");
    if room.door.queue.jobs.lines().next().is_some_and(|line| is_foreign(room, line)) {
        room.door.queue.busy_until = now().time + now().since(began);
    }
    let queue = &mut room.door.queue;
    queue.worked_out.push_front((parents.to_vec(), 1 + (leaves / LEAVES_PER_MERGE) as u32));
    queue.worked_out.truncate(MOST_REMEMBERED);
    queue.worked_at = Some(now().time);
    room.door.turns_taken += 1;
    Ok(true)
}

/// Resolves or drops a postponed event, and says whether it has. One without an `entry` is trusted.
fn resume(
    room: &mut LiveRoom,
    event: &Pdu,
    entry: Option<&Entry>,
    has_turn: bool,
) -> Result<bool, JobError> {
    let (id, parents) = (&event.id(), event.prev_events());
    // What cites an outsider's event may be no better. If it is, the event is fetched again, but
    // nobody need still have one that we said is saved.
    let is_cited =
        is_cited(room, id) && entry.is_none_or(|it| !it.must_be_accepted || it.is_acknowledged);
    let mut is_dropped = entry.map_or(Ok(false), |it| is_unwanted(room, event, it, is_cited))?;
    if !is_dropped && (has_turn && room.door.queue.begun.is_some() || needs_turn(room, parents)?) {
        is_dropped = entry.is_some_and(|it| is_abandoned(room, id, it));
        if !(is_dropped || has_turn && work_out(room, parents)?) {
            return Ok(false);
        }
    }
    let must_be_accepted = !is_cited && entry.is_some_and(|it| it.must_be_accepted);
    if is_dropped || must_be_accepted && check_against_own_past(room, event).is_err() {
        room.context.metrics.dropped_events.inc();
        room.room.discard_postponed(id)?;
    } else {
        room.room.resume(id)?;
        note_resolved(room, event, entry.map(|it| &it.sender))?;
    }
    room.door.ledger.remove(&mut room.room, id)?;
    Ok(true)
}

/// Whether the room would not take a remote server's event if that were delivered now.
fn is_unwanted(
    room: &mut LiveRoom,
    event: &Pdu,
    entry: &Entry,
    is_cited: bool,
) -> Result<bool, JobError> {
    // The room took it while it could not tell who is in it, and its deliverer has turned out not to
    // be. It is too late for that if the deliverer was told that the event is saved.
    let is_from_stranger = entry.must_be_accepted
        && !entry.is_acknowledged
        && !room.has_heard_of(&entry.sender.name)
        && OwnMembership::of(event, &entry.sender.name).is_none();
    let is_too_late = match entry.late_join.filter(|_| !entry.is_acknowledged) {
        Some(came) => !late_joins::may_take(room, event, came, &entry.sender.name)?,
        None => false,
    };
    Ok(is_too_late
        || !is_cited
            && (is_from_stranger || matches!(room.check_against_auth_events(event), Some(Err(_)))))
}

/// Says that a server has just left an event waiting, or brought one that needs a turn.
pub(super) fn note_delivery(room: &mut LiveRoom, sender: &Sender, id: EventId) {
    let (account, deliverers) = (room.context.account_of(sender), &mut room.door.queue.deliverers);
    if deliverers.get(&account).is_none_or(|it| is_gone(it.0)) {
        deliverers.retain(|_, it| !is_gone(it.0));
    }
    let (last, offered) = deliverers.entry(account).or_default();
    if offered.len() > 2 * room.room.waiting_len() {
        offered.retain(|it| room.room.is_waiting(it));
    }
    *last = now().time;
    offered.insert(id);
}

fn is_gone(last_delivery: Time) -> bool {
    now().since(last_delivery) >= TIMERS.admission.deliverer_gone
}

/// Whether an event that turns out to be far is dropped, since no limit has counted its work and its
/// deliverer has been gone since. A second of sending could otherwise leave hours of work.
fn is_abandoned(room: &LiveRoom, id: &EventId, entry: &Entry) -> bool {
    let last = room.door.queue.deliverers.get(&room.context.account_of(&entry.sender));
    entry.is_unmeasured
        && !entry.is_acknowledged
        && last.is_none_or(|(at, offered)| is_gone(*at) || !offered.contains(id))
}

/// Whether a waiting or a parked event cites this one. Until the parked ones are read, one may.
fn is_cited(room: &LiveRoom, id: &EventId) -> bool {
    room.is_awaited(id) || room.context.parked().is_none_or(|parked| parked.cites(id))
}

/// Only a server that has pushed an event has an address, and it pays in full.
fn source_of(entry: Option<&Entry>) -> Option<Source> {
    let sender = entry?.sender.clone();
    Some(if sender.address.is_some() { Source::Pushed(sender) } else { Source::Fetched(sender) })
}

/// Does some work at the expense of the server that has brought it (rule 12).
fn charged<T>(
    room: &mut LiveRoom,
    source: Option<Source>,
    origin: &str,
    work: impl FnOnce(&mut LiveRoom) -> T,
) -> T {
    let (began, outcome) = (now().time, work(room));
    let is_ours = |it: &Sender| it.name == room.context.settings.name;
    if let Some(source) = source.filter(|it| !it.sender().is_some_and(is_ours)) {
        let cost = Cost { time: now().since(began), bytes: 0 };
        room.context.budget.lock().charge_event(now().time, &source, origin, cost);
    }
    outcome
}

impl Queue {
    fn weight_of(&self, parents: &[EventId]) -> Option<u32> {
        self.worked_out.iter().find(|(it, _)| it == parents).map(|(_, weight)| *weight)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Priority;
    use crate::rooms::test_room::{append, draft, membership, open, opening};

    #[tokio::test]
    async fn an_unmet_origin_that_has_overdrawn_cannot_pay_through_another_deliverer() {
        const USER: &str = "@user:unmet.example";
        let (_folder, room, key) = open(&[]);
        let job = move |room: &mut LiveRoom| {
            for event in opening().into_iter().chain([membership(USER, "join")]) {
                append(room, &key, event);
            }
            let mut is_excluded = |weight: u32, deliverer: Option<&Sender>| {
                let id = append(room, &key, draft(USER, "m.room.message", None, "{}"));
                let (event, position) = (room.held(&id).unwrap(), room.end().back(1));
                room.door.queue.worked_out.push_front((event.prev_events().into(), weight));
                note_resolved(room, &event, deliverer).unwrap();
                room.present().is_excluded(position)
            };
            let has_overdrawn = (0..100).any(|_| is_excluded(4, None));
            Ok([has_overdrawn, is_excluded(4, None), is_excluded(0, Some(&"b.example".into()))])
        };
        assert_eq!(room.run(Priority::Live, job).await.unwrap(), [true; 3]);
    }
}
