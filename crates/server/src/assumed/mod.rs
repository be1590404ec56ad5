//! The operator's assumptions: making, listing and withdrawing them. `docs/operators/assumed.md` has the
//! whole picture.

mod applying;
mod copying;
mod fetch;
mod kept;

use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::MatrixError;
use roomstate_matrix::{Matrix, prepare_for_withdrawal, stranded_beside};
use roomstate_node::rooms::Rooms;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_room::assumed::Subject;
use roomstate_store::copied;

pub(crate) use self::applying::{Listed, apply_now, keep_applying, list};
pub(crate) use self::copying::copy_events;
use self::fetch::Holder;
use self::kept::{Claim, with_kept};

/// What the operator says should be assumed.
pub(crate) enum Proposed {
    State(Vec<EventId>),
    /// The event as JSON.
    Copy(String),
    /// Whatever this server says.
    From(ServerName),
}

/// Makes an assumption, which is durable when this returns.
pub(crate) async fn assume(
    matrix: &Matrix,
    room: &RoomHandle,
    subject: Subject,
    claim: Proposed,
) -> Result<Listed, MatrixError> {
    room.run(Priority::Live, move |room| require_need(room, subject)).await?;
    let from = if let Proposed::From(name) = &claim { Some(name.clone()) } else { None };
    let assumption = match (subject, claim) {
        (Subject::State(at), Proposed::State(state)) => Claim::State { at, state },
        (Subject::State(at), Proposed::From(holder)) => {
            Claim::State { at, state: Holder::new(matrix, room, &holder)?.state(at).await? }
        }
        (Subject::Copy(id), Proposed::Copy(json)) => {
            let event = Pdu::parse(json.as_bytes(), room.version());
            admit_copy(room, id, event.map_err(MatrixError::bad_json)?).await?
        }
        (Subject::Copy(id), Proposed::From(holder)) => {
            admit_copy(room, id, Holder::new(matrix, room, &holder)?.copy(id).await?).await?
        }
        _ => {
            return Err(MatrixError::bad_json("give a `state` for a state, an `event` for a copy"));
        }
    };
    tracing::warn!(room = room.room_id().as_str(), from = from.as_deref(), "assuming {subject}");
    let keep = move |room: &mut LiveRoom| {
        if let Claim::State { at, state } = &assumption {
            // With the same state, their merge can change nothing but what they have set themselves.
            for at in [stranded_beside(room, *at, state)?, copies_of(room, subject)?].concat() {
                kept::keep(room, Claim::State { at, state: state.clone() }, None)?;
            }
        }
        kept::keep(room, assumption, from)
    };
    room.run(Priority::Bulk, keep).await?;
    room.spawn(keep_applying(room.unheld()));
    let listed = list(room).await?.into_iter().find(|it| it.subject == subject);
    listed.ok_or_else(|| not_assumed(subject))
}

/// Checks a redacted copy that is to be assumed. Only its content is taken on trust. The ID, the
/// room and the signatures are checked.
async fn admit_copy(room: &RoomHandle, id: EventId, event: Pdu) -> Result<Claim, MatrixError> {
    if event.id() != id || event.room_id() != room.room_id() {
        return Err(MatrixError::invalid_param(format!("that is not {id} of this room")));
    }
    if !event.is_too_redacted() {
        return Err(MatrixError::invalid_param("that copy will do as it is: save it as an event"));
    }
    room.keys().verify_seeking(&event, None).await?.keep_keys();
    Ok(Claim::Copy(event.into()))
}

/// Our own events that were given the same state as `subject`. They stand and fall with it.
fn copies_of(room: &mut LiveRoom, subject: Subject) -> Result<Vec<EventId>, JobError> {
    with_kept(room, |kept, room| {
        let mut copies = Vec::new();
        let Some((Claim::State { state: original, .. }, _)) = kept.0.get(&subject) else {
            return Ok(copies);
        };
        for (claim, _) in kept.0.values() {
            if let Claim::State { at, state } = claim
                && state == original
                && *at != subject.event()
                && room.event(at)?.is_some_and(|it| room.context.settings.name == it.origin())
            {
                copies.push(*at);
            }
        }
        Ok(copies)
    })
}

fn require_need(room: &mut LiveRoom, subject: Subject) -> Result<(), JobError> {
    let (id, is_replaced) = (subject.event(), room.assumptions().iter().any(|it| it.0 == subject));
    let is_needless = match subject {
        Subject::State(_) => room.position(&id).is_some(),
        Subject::Copy(_) => room.holds(&id),
    };
    match is_needless && !is_replaced {
        true => Err(JobError::invalid(format!("there is no need to assume {subject}"))),
        false => Ok(()),
    }
}

/// What the room's assumptions are about, whether or not they are in force.
pub(crate) fn assumed_subjects(room: &mut LiveRoom) -> Result<Vec<Subject>, JobError> {
    with_kept(room, |kept, room| {
        let others = room.assumptions().iter().map(|it| it.0).filter(|it| !kept.0.contains_key(it));
        Ok(kept.0.keys().copied().chain(others).collect())
    })
}

/// Takes an assumption back. If the history has it, that is rebuilt with the operator's others alone.
pub(crate) async fn withdraw(room: &RoomHandle, subject: Subject) -> Result<(), JobError> {
    let job = move |room: &mut LiveRoom| {
        if with_kept(room, |kept, _| Ok(kept.0.contains_key(&subject)))? {
            for at in copies_of(room, subject)? {
                kept::withdraw(room, Subject::State(at))?;
            }
            kept::withdraw(room, subject)?;
        } else if room.assumptions().iter().all(|it| it.0 != subject) {
            return Err(not_assumed(subject).into());
        }
        // An assumed copy may have become an outlier.
        let is_outlier = matches!(subject, Subject::Copy(id) if room.is_outlier(&id));
        match is_outlier || room.assumptions().iter().any(|it| it.0 == subject) {
            true => prepare_for_withdrawal(room)
                .and_then(|()| room.withdraw_assumptions(subject.event())),
            false => Ok(()),
        }
    };
    room.run(Priority::Live, job).await?;
    room.spawn(keep_applying(room.unheld()));
    list(room).await.map(drop)
}

/// Takes up an assumption, or the withdrawal of one, that a replica has handed back. A room that is
/// not held yet finds it in `server.db` later.
pub(crate) async fn restore(rooms: &Rooms, row: copied::Row) -> Result<(), JobError> {
    let mut parts = row.key.splitn(2, |byte| *byte == 0);
    let room_id = String::from_utf8_lossy(parts.next().unwrap_or_default());
    let Some(room) = rooms.get(&room_id.as_ref().into()) else { return Ok(()) };
    let name = parts.next().unwrap_or_default().to_vec();
    room.run_admitted(Priority::Live, move |room| kept::prefer_copied_row(room, &name)).await?;
    room.spawn(keep_applying(room.unheld()));
    Ok(())
}

fn not_assumed(subject: Subject) -> MatrixError {
    MatrixError::not_found(format!("{subject} is not assumed"))
}
