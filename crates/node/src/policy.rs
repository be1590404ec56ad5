//! The policy server of a room that is held here.
//!
//! 1. An event needs the signature of the policy server that was in force when it arrived.
//! 2. If it lacks that, the present policy server is asked when somebody first reads the event.
//!    Its answer is kept. If the room has none any more, the event is shown.
//! 3. No job waits for an answer. It notes the question, and is run again.

use std::collections::HashSet;

use futures::future::join_all;
use roomstate_certificate::JudgedEvent;
use roomstate_event::{EventId, Pdu};
use roomstate_room::{Membership, Position, StateId};
use roomstate_store::tables::POLICY_ANSWERS;

use crate::policy_server::{Approval, Need, POLICY_TYPES, PolicyServer, Question, is_judged};
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// How far an entry is followed back in search of the one that was in force for an event.
const MAX_EARLIER_ENTRIES: usize = 256;
const MAX_PASSED: usize = 4096;
/// A read without a token can meet new events each time.
const MAX_READS: usize = 4;

/// The events that were lately found to need no question. Checking a signature is not cheap.
#[derive(Default)]
struct Passed(HashSet<Position>);

/// The questions whose answers a read has lacked.
#[derive(Default)]
pub struct Awaited(Vec<Question>);

impl Awaited {
    /// Those of the read that a job has just made.
    pub fn take(room: &mut LiveRoom) -> Self {
        std::mem::take(room.slot().0)
    }
}

/// Repeats a read of events once the answers that it has lacked are there (rule 3).
pub async fn read_with_answers<T, F: Future<Output = Result<(T, Awaited), JobError>>>(
    mut read: impl FnMut() -> F,
) -> Result<T, JobError> {
    for _ in 1..MAX_READS {
        match read().await? {
            (found, Awaited(questions)) if questions.is_empty() => return Ok(found),
            (_, Awaited(questions)) => join_all(questions.into_iter().map(Question::settled)).await,
        };
    }
    Ok(read().await?.0)
}

/// Hides those of the events that the policy server has not approved, and returns each one's approval.
/// The list is empty in a room without a policy entry.
pub(crate) fn hide_unapproved(
    room: &mut LiveRoom,
    events: &mut [JudgedEvent],
) -> Result<Vec<Approval>, JobError> {
    let Some(policy) = RoomPolicy::of_present(room)? else { return Ok(Vec::new()) };
    let judge = |event: &mut JudgedEvent| {
        if !event.is_shown {
            return Ok(Approval::Given);
        }
        let approval = policy.approval(room, &event.pdu)?;
        event.is_shown = approval == Approval::Given;
        Ok(approval)
    };
    events.iter_mut().map(judge).collect()
}

/// Keeps whether the policy server has signed an event when it was asked.
pub(crate) fn note_answer(
    room: &mut LiveRoom,
    id: &EventId,
    is_signed: bool,
) -> Result<(), JobError> {
    Ok(room.log_mut().put(POLICY_ANSWERS, id.as_bytes(), &[is_signed.into()])?)
}

/// The server that must sign a new event.
pub(crate) fn server_for(
    room: &mut LiveRoom,
    event: &Pdu,
) -> Result<Option<PolicyServer>, JobError> {
    if !room.may_have_policy() || !is_judged(event) || room.holds(&event.id()) {
        return Ok(None);
    }
    let state = room.present().state_with_own()?;
    Ok(RoomPolicy::of(room, state)?.and_then(|it| it.server).filter(|it| !it.has_signed(event)))
}

/// An event of ours that is not saved yet, with the signature of the room's policy server if there is one.
pub async fn with_signature(room: &RoomHandle, event: Pdu) -> Result<Pdu, JobError> {
    with_signature_if(room, event, Need::Required, |_, _| Ok(())).await
}

/// The same for any event. The policy server is spared those that fail the `check`.
pub(crate) async fn with_signature_if(
    room: &RoomHandle,
    event: Pdu,
    need: Need,
    check: fn(&mut LiveRoom, &Pdu) -> Result<(), JobError>,
) -> Result<Pdu, JobError> {
    if !room.summary().may_have_policy {
        return Ok(event);
    }
    let find = move |room: &mut LiveRoom| {
        let server = server_for(room, &event)?.filter(|_| check(room, &event).is_ok());
        Ok((server, event, room.context.clone()))
    };
    match room.run(Priority::Live, find).await? {
        (Some(server), event, context) => {
            Ok(context.policy_requests.sign(&server, event, need).await?)
        }
        (None, event, _) => Ok(event),
    }
}

/// What a state says about the room's policy server.
pub(crate) struct RoomPolicy {
    state: StateId,
    entry: Position,
    /// The server that is in force.
    server: Option<PolicyServer>,
}

impl RoomPolicy {
    /// There is none unless the present state has a policy entry, which may name nobody.
    pub fn of_present(room: &mut LiveRoom) -> Result<Option<Self>, JobError> {
        match room.may_have_policy() {
            true => room.present().state().and_then(|state| Self::of(room, state)),
            false => Ok(None),
        }
    }

    fn of(room: &mut LiveRoom, state: StateId) -> Result<Option<Self>, JobError> {
        let entry = POLICY_TYPES.into_iter().find_map(|it| room.get(state, it, ""));
        let Some(entry) = entry.and_then(|id| room.position(&id)) else { return Ok(None) };
        let server = named_at(room, entry)?.filter(|it| room.has_joined_member(state, &it.name));
        Ok(Some(Self { state, entry, server }))
    }

    /// Whether an event has the signature of the server that is in force.
    pub fn has_signed(&self, event: &Pdu) -> bool {
        self.server.as_ref().is_some_and(|it| it.has_signed(event))
    }

    /// Whether an event of the room may be shown, unless only the policy server can tell.
    pub fn allows(&self, room: &mut LiveRoom, event: &Pdu) -> Result<Option<bool>, JobError> {
        let position = room.position(&event.id()).ok_or(JobError::Unresolved(event.id()))?;
        if room.slot::<Passed>().0.0.contains(&position) {
            return Ok(Some(true));
        }
        if let Some(is_signed) = room.log_mut().get(POLICY_ANSWERS, event.id().as_bytes())? {
            return Ok(Some(is_signed == [1]));
        }
        if !is_judged(event) {
            return Ok(Some(true));
        }
        if self.lacks_signature(room, event, position)? {
            return Ok(None);
        }
        let Passed(passed) = room.slot().0;
        if passed.len() >= MAX_PASSED {
            passed.clear();
        }
        passed.insert(position);
        Ok(Some(true))
    }

    /// Rule 2.
    fn approval(&self, room: &mut LiveRoom, event: &Pdu) -> Result<Approval, JobError> {
        let question = match (self.allows(room, event)?, &self.server) {
            (Some(false), _) => return Ok(Approval::Refused),
            (None, Some(server)) if !server.has_signed(event) => {
                room.context.policy_requests.ask(server, event)
            }
            _ => return Ok(Approval::Given),
        };
        let approval = question.approval();
        match approval {
            Approval::Awaited => room.slot::<Awaited>().0.0.push(question),
            Approval::Unknown => {}
            Approval::Given | Approval::Refused => {
                note_answer(room, &event.id(), approval == Approval::Given)?;
            }
        }
        Ok(approval)
    }

    /// Rule 1. It goes by arrival, or old parents would get an event round the policy server.
    fn lacks_signature(
        &self,
        room: &mut LiveRoom,
        event: &Pdu,
        position: Position,
    ) -> Result<bool, JobError> {
        // If the entry of that time is out of reach, the oldest that is known stands in for it.
        let then = |room: &LiveRoom, entry| {
            let is_last = |it, count| count == MAX_EARLIER_ENTRIES || room.is_outlier_at(it);
            let mut line = room.line(entry).zip(1..);
            line.find(|&(it, count)| it < position || is_last(it, count)).map(|(it, _)| it)
        };
        let Some(entry) = then(room, self.entry) else { return Ok(false) };
        // A redacted entry no longer says whom it named, and names nobody from its redaction on.
        let copy = room.event_at(entry)?;
        let server =
            match copy.is_whole() || room.redaction_of(&copy).is_some_and(|it| it < position) {
                true => named_at(room, entry)?,
                false => self.server.clone(),
            };
        let Some(server) = server.filter(|it| !it.has_signed(event)) else { return Ok(false) };
        let memberships = room.memberships_of(self.state, &server.name).into_iter();
        let mut memberships = memberships.filter_map(|it| room.membership_at(then(room, it)?));
        Ok(memberships.any(|it| it == Membership::Join))
    }
}

fn named_at(room: &mut LiveRoom, entry: Position) -> Result<Option<PolicyServer>, JobError> {
    Ok(PolicyServer::named_by(&room.event_at(entry)?, &room.context.settings.name))
}
