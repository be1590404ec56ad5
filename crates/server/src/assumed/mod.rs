//! The operator's assumptions: making and keeping them. `docs/operators/assumed.md` has the whole picture.
//!
//! Only the local API and the door read them. Nothing that signs, spreads or offers a join knows of them.

mod fetch;

use std::collections::BTreeMap;
use std::io;

use roomstate_event::{EventId, Pdu, RoomId, RoomVersion, ServerName};
use roomstate_federation::{MatrixError, now_ms};
use roomstate_matrix::Matrix;
use roomstate_node::rooms::Rooms;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_room::assumed::{Assumption, Assumptions, Standing, Subject};
use roomstate_room::{Room, RoomError};
use roomstate_store::Database;
use roomstate_store::copied::{self, ASSUMPTIONS};
use serde::{Deserialize, Serialize};

use self::fetch::Holder;

/// In the room's file, beside its log. `server.db` has the same rows, for the replicas to copy.
const TABLE: &str = "assumptions";

/// A room's assumptions. They are read from its file at the start, or when they are first needed.
#[derive(Default)]
pub(crate) struct Kept {
    assumptions: Assumptions,
    origins: BTreeMap<Subject, Origin>,
}

/// Where an assumption came from.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// The server whose word it is, unless the operator gave it.
    pub from: Option<ServerName>,
    pub made_at_ms: i64,
}

/// An assumption, and what has become of it.
pub(crate) struct Listed {
    pub subject: Subject,
    pub origin: Origin,
    pub standing: Standing,
}

/// What the operator says should be assumed.
pub(crate) enum Proposed {
    State(Vec<EventId>),
    /// The event as JSON.
    Copy(String),
    /// Whatever this server says.
    From(ServerName),
}

#[derive(Serialize, Deserialize)]
struct Stored {
    origin: Origin,
    event_id: EventId,
    state: Vec<EventId>,
    /// As JSON, if it is a copy that is assumed.
    copy: Option<String>,
}

/// What the room's file keeps of a withdrawn assumption, in case `server.db` loses the withdrawal.
#[derive(Serialize, Deserialize)]
struct Withdrawal {
    withdrawn_at_ms: i64,
}

/// Makes an assumption, which is durable when this returns.
pub(crate) async fn assume(
    matrix: &Matrix,
    room: &RoomHandle,
    subject: Subject,
    claim: Proposed,
) -> Result<Listed, MatrixError> {
    let check = move |room: &mut LiveRoom| Ok(subject.is_superseded(room));
    if room.run(Priority::Live, check).await? {
        return Err(MatrixError::invalid_param(format!("there is no need to assume {subject}")));
    }
    let from = if let Proposed::From(name) = &claim { Some(name.clone()) } else { None };
    let assumption = match (subject, claim) {
        (Subject::State(at), Proposed::State(state)) => Assumption::State { at, state },
        (Subject::State(at), Proposed::From(holder)) => {
            Assumption::State { at, state: Holder::new(matrix, room, &holder)?.state(at).await? }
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
    Ok(room.run(Priority::Bulk, move |room| keep(room, assumption, from)).await?)
}

/// Checks a redacted copy that is to be assumed. Only its content is taken on trust. The ID, the
/// room and the signatures are checked.
async fn admit_copy(room: &RoomHandle, id: EventId, event: Pdu) -> Result<Assumption, MatrixError> {
    if event.id() != id || event.room_id() != room.room_id() {
        return Err(MatrixError::invalid_param(format!("that is not {id} of this room")));
    }
    if !event.is_too_redacted() {
        return Err(MatrixError::invalid_param("that copy will do as it is: save it as an event"));
    }
    room.keys().verify_seeking(&event, None).await?.keep_keys();
    Ok(Assumption::Copy(event.into()))
}

/// Asks the room's assumptions something.
pub(crate) fn assuming<T>(
    room: &mut LiveRoom,
    ask: impl FnOnce(&mut Assumptions, &mut Room<Database>) -> Result<T, RoomError>,
) -> Result<T, RoomError> {
    let (kept, room) = kept(room)?;
    ask(&mut kept.assumptions, room)
}

/// What the room's assumptions are about.
pub(crate) fn assumed_subjects(room: &mut LiveRoom) -> io::Result<Vec<Subject>> {
    Ok(kept(room)?.0.origins.keys().copied().collect())
}

pub(crate) fn list_assumption(room: &mut LiveRoom, subject: Subject) -> Result<Listed, JobError> {
    let (kept, room) = kept(room)?;
    let found = kept.assumptions.standing(room, subject)?.zip(kept.origins.get(&subject));
    let (standing, origin) = found.ok_or_else(|| not_assumed(subject))?;
    Ok(Listed { subject, origin: origin.clone(), standing })
}

pub(crate) fn withdraw_assumption(room: &mut LiveRoom, subject: Subject) -> Result<(), JobError> {
    let (kept, _) = kept(room)?;
    kept.origins.remove(&subject).ok_or_else(|| not_assumed(subject))?;
    kept.assumptions.withdraw(subject);
    let key = copied_key(room.room_id(), &name_of(subject));
    let withdrawal = Withdrawal { withdrawn_at_ms: time_of_change(room, subject)? };
    let json = serde_json::to_vec(&withdrawal).map_err(MatrixError::internal)?;
    room.context.records.transact(|records| copied::delete(records, ASSUMPTIONS, &key))?;
    Ok(room.log_mut().put(TABLE, &name_of(subject), &json)?)
}

/// The time now, but later than the subject's last change even if the clock has gone back.
fn time_of_change(room: &mut LiveRoom, subject: Subject) -> io::Result<i64> {
    let name = name_of(subject);
    let key = copied_key(room.room_id(), &name);
    let copy =
        room.context.records.transact(|it| it.get(ASSUMPTIONS, &key)).map_err(io::Error::other)?;
    let rows = [room.log_mut().get(TABLE, &name)?, copy].into_iter().flatten();
    Ok(rows.filter_map(|json| changed_at_ms(&json)).map(|last| last + 1).fold(now_ms(), i64::max))
}

fn changed_at_ms(row: &[u8]) -> Option<i64> {
    let made_at_ms = || Some(serde_json::from_slice::<Stored>(row).ok()?.origin.made_at_ms);
    withdrawn_at_ms(row).or_else(made_at_ms)
}

fn withdrawn_at_ms(row: &[u8]) -> Option<i64> {
    Some(serde_json::from_slice::<Withdrawal>(row).ok()?.withdrawn_at_ms)
}

fn keep(
    room: &mut LiveRoom,
    assumption: Assumption,
    from: Option<ServerName>,
) -> Result<Listed, JobError> {
    let origin = Origin { from, made_at_ms: time_of_change(room, assumption.subject())? };
    let (subject, stored) = (assumption.subject(), Stored::of(&assumption, origin.clone()));
    let (name, json) =
        (name_of(subject), serde_json::to_vec(&stored).map_err(MatrixError::internal)?);
    let key = copied_key(room.room_id(), &name);
    room.context.records.transact(|records| copied::put(records, ASSUMPTIONS, &key, &json))?;
    room.log_mut().put(TABLE, &name, &json)?;
    let (kept, _) = kept(room)?;
    kept.assumptions.make(assumption);
    kept.origins.insert(subject, origin);
    list_assumption(room, subject)
}

fn kept(room: &mut LiveRoom) -> io::Result<(&mut Kept, &mut Room<Database>)> {
    let kept = match room.slot::<Option<Kept>>().0.take() {
        Some(kept) => kept,
        None => Kept::read(room)?,
    };
    let (slot, room) = room.slot::<Option<Kept>>();
    Ok((slot.insert(kept), room))
}

/// Reads a room's assumptions, so that those which only its own file has are copied to the replicas.
pub(crate) async fn load(room: RoomHandle) {
    let _ = room.run_admitted(Priority::Bulk, |room| Ok(kept(room).map(drop)?)).await;
}

/// Takes up an assumption, or the withdrawal of one, that a replica has handed back. A room that is
/// not held yet finds it in `server.db` later.
pub(crate) async fn restore(rooms: &Rooms, row: copied::Row) -> Result<(), JobError> {
    let mut parts = row.key.splitn(2, |byte| *byte == 0);
    let room_id = String::from_utf8_lossy(parts.next().unwrap_or_default());
    let Some(room) = rooms.get(&room_id.as_ref().into()) else { return Ok(()) };
    let name = parts.next().unwrap_or_default().to_vec();
    let read_anew = move |room: &mut LiveRoom| {
        *room.slot::<Option<Kept>>().0 = None;
        Ok(room.log_mut().delete(TABLE, &name)?)
    };
    room.run_admitted(Priority::Live, read_anew).await
}

/// Withdraws the assumptions of a room that has been deleted.
pub(crate) fn forget(records: &mut Database, room_id: &RoomId) -> io::Result<()> {
    let names = copied_rows(records, room_id)?.into_keys();
    names
        .into_iter()
        .try_for_each(|name| copied::delete(records, ASSUMPTIONS, &copied_key(room_id, &name)))
}

/// A room's rows in `server.db`, by the names that they have in its own file.
fn copied_rows(records: &mut Database, room_id: &RoomId) -> io::Result<BTreeMap<Vec<u8>, Vec<u8>>> {
    let (first, end) = (copied_key(room_id, b""), copied_key(room_id, &[u8::MAX]));
    let mut rows = BTreeMap::new();
    records.each_in(ASSUMPTIONS, &first..&end, |key, json| {
        _ = rows.insert(key[first.len()..].into(), json.into())
    })?;
    Ok(rows)
}

fn copied_key(room_id: &RoomId, name: &[u8]) -> Vec<u8> {
    [room_id.as_bytes(), name].join(&0)
}

/// Tells a room's door which of its gaps are bridged by assumptions.
pub(crate) struct AssumedGaps;

impl roomstate_node::rooms::Gaps for AssumedGaps {
    fn are_assumed(&self, room: &mut LiveRoom) -> Result<bool, JobError> {
        Ok(!kept(room)?.0.origins.is_empty())
    }

    fn has_assumed_user(&self, room: &mut LiveRoom, server: &str) -> Result<bool, JobError> {
        Ok(assuming(room, |all, room| all.has_joined_user(room, server))?)
    }

    fn answerable(&self, room: &mut LiveRoom, ids: Vec<EventId>) -> Result<Vec<EventId>, JobError> {
        Ok(assuming(room, |all, room| all.answerable(room, ids))?)
    }

    /// Frees what was worked out under assumptions that are no longer needed.
    fn have_narrowed(&self, room: &mut LiveRoom) {
        if let (Some(kept), room) = room.slot::<Option<Kept>>() {
            kept.assumptions.tidy(room);
        }
    }
}

impl Kept {
    /// Either file may have lost a change, so the later one counts. The room's may also be from an
    /// earlier version.
    fn read(room: &mut LiveRoom) -> io::Result<Self> {
        let (mut kept, mut own) = (Self::default(), Vec::new());
        room.log_mut().each(TABLE, |name, json| own.push((name.to_vec(), json.to_vec())))?;
        let complete = |records: &mut Database| {
            let mut rows = copied_rows(records, room.room_id())?;
            own.retain(|(name, json)| match rows.get(name) {
                Some(row) => row != json && changed_at_ms(row) < changed_at_ms(json),
                None => withdrawn_at_ms(json).is_none(),
            });
            for (name, json) in own {
                let key = copied_key(room.room_id(), &name);
                if withdrawn_at_ms(&json).is_some() {
                    copied::delete(records, ASSUMPTIONS, &key)?;
                    rows.remove(&name);
                } else if !copied::is_deleted(records, ASSUMPTIONS, &key)? {
                    copied::put(records, ASSUMPTIONS, &key, &json)?;
                    rows.insert(name, json);
                }
            }
            Ok(rows)
        };
        for json in room.context.records.transact(complete).map_err(io::Error::other)?.values() {
            if let Some((assumption, origin)) = Stored::parse(json, room.version()) {
                kept.origins.insert(assumption.subject(), origin);
                kept.assumptions.make(assumption);
            }
        }
        Ok(kept)
    }
}

impl Stored {
    fn of(assumption: &Assumption, origin: Origin) -> Self {
        let (state, copy) = match assumption {
            Assumption::State { state, .. } => (state.clone(), None),
            Assumption::Copy(event) => (Vec::new(), Some(event.to_json())),
        };
        Self { origin, event_id: assumption.subject().event(), state, copy }
    }

    fn parse(json: &[u8], version: RoomVersion) -> Option<(Assumption, Origin)> {
        let Self { origin, event_id, state, copy } = serde_json::from_slice(json).ok()?;
        let assumption = match copy {
            Some(json) => Assumption::Copy(Pdu::parse(json.as_bytes(), version).ok()?.into()),
            None => Assumption::State { at: event_id, state },
        };
        Some((assumption, origin))
    }
}

fn name_of(subject: Subject) -> Vec<u8> {
    format!("{} {}", subject.kind(), subject.event()).into()
}

fn not_assumed(subject: Subject) -> MatrixError {
    MatrixError::not_found(format!("{subject} is not assumed"))
}
