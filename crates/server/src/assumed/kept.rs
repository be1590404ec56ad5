//! The operator's assumptions as they were asked for. They are kept beside the history, which takes each
//! once it has the events that it needs, and again after it has been rebuilt.

use std::collections::BTreeMap;
use std::io;

use roomstate_event::{EventId, Pdu, RoomId, RoomVersion, ServerName};
use roomstate_federation::{MatrixError, now_ms};
use roomstate_node::{JobError, LiveRoom};
use roomstate_room::assumed::{self, Source, Subject};
use roomstate_store::Database;
use roomstate_store::copied;
use roomstate_store::tables::ASSUMPTIONS;
use serde::{Deserialize, Serialize};

/// A room's assumptions. They are read from its file at the start, or when they are first needed.
#[derive(Default)]
pub(super) struct Kept(pub BTreeMap<Subject, (Claim, assumed::Origin)>);

/// What the operator takes on trust.
pub(super) enum Claim {
    State { at: EventId, state: Vec<EventId> },
    Copy(Box<Pdu>),
}

/// Where an assumption came from.
#[derive(Clone, Serialize, Deserialize)]
struct Origin {
    /// The server whose word it is, unless the operator gave it.
    pub from: Option<ServerName>,
    pub made_at_ms: i64,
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

/// Looks at a room's assumptions.
pub(super) fn with_kept<T>(
    room: &mut LiveRoom,
    look: impl FnOnce(&Kept, &mut LiveRoom) -> Result<T, JobError>,
) -> Result<T, JobError> {
    room.with_slot(|slot: &mut Option<Kept>, room| {
        let kept = slot.take().map_or_else(|| Kept::read(room), Ok)?;
        look(slot.insert(kept), room)
    })
}

pub(super) fn withdraw(room: &mut LiveRoom, subject: Subject) -> Result<(), JobError> {
    *room.slot::<Option<Kept>>().0 = None;
    let key = copied_key(room.room_id(), &name_of(subject));
    let withdrawal = Withdrawal { withdrawn_at_ms: time_of_change(room, subject)? };
    let json = serde_json::to_vec(&withdrawal).map_err(MatrixError::internal)?;
    room.context.records.transact(|records| copied::delete(records, ASSUMPTIONS, &key))?;
    Ok(room.log_mut().put(ASSUMPTIONS, &name_of(subject), &json)?)
}

/// The time now, but later than the subject's last change even if the clock has gone back.
fn time_of_change(room: &mut LiveRoom, subject: Subject) -> io::Result<i64> {
    let name = name_of(subject);
    let key = copied_key(room.room_id(), &name);
    let copy =
        room.context.records.transact(|it| it.get(ASSUMPTIONS, &key)).map_err(io::Error::other)?;
    let rows = [room.log_mut().get(ASSUMPTIONS, &name)?, copy].into_iter().flatten();
    Ok(rows.filter_map(|json| changed_at_ms(&json)).map(|last| last + 1).fold(now_ms(), i64::max))
}

fn changed_at_ms(row: &[u8]) -> Option<i64> {
    let made_at_ms = || Some(serde_json::from_slice::<Stored>(row).ok()?.origin.made_at_ms);
    withdrawn_at_ms(row).or_else(made_at_ms)
}

fn withdrawn_at_ms(row: &[u8]) -> Option<i64> {
    Some(serde_json::from_slice::<Withdrawal>(row).ok()?.withdrawn_at_ms)
}

pub(super) fn keep(
    room: &mut LiveRoom,
    assumption: Claim,
    from: Option<ServerName>,
) -> Result<(), JobError> {
    let origin = Origin { from, made_at_ms: time_of_change(room, assumption.subject())? };
    let (subject, stored) = (assumption.subject(), Stored::of(&assumption, origin.clone()));
    let (name, json) =
        (name_of(subject), serde_json::to_vec(&stored).map_err(MatrixError::internal)?);
    let key = copied_key(room.room_id(), &name);
    room.context.records.transact(|records| copied::put(records, ASSUMPTIONS, &key, &json))?;
    room.log_mut().put(ASSUMPTIONS, &name, &json)?;
    *room.slot::<Option<Kept>>().0 = None;
    Ok(())
}

/// Has the row of this name in `server.db` count, whatever the room's own file has.
pub(super) fn prefer_copied_row(room: &mut LiveRoom, name: &[u8]) -> Result<(), JobError> {
    *room.slot::<Option<Kept>>().0 = None;
    Ok(room.log_mut().delete(ASSUMPTIONS, name)?)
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

impl Claim {
    fn subject(&self) -> Subject {
        match self {
            Self::State { at, .. } => Subject::State(*at),
            Self::Copy(event) => Subject::Copy(event.id()),
        }
    }
}

impl Kept {
    /// Either file may have lost a change, so the later one counts. The room's may also be from an
    /// earlier version.
    fn read(room: &mut LiveRoom) -> io::Result<Self> {
        let (mut kept, mut own) = (Self::default(), Vec::new());
        room.log_mut().each(ASSUMPTIONS, |name, json| own.push((name.to_vec(), json.to_vec())))?;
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
                let Origin { from, made_at_ms } = origin;
                let origin = assumed::Origin { source: Source::Operator(from), made_at_ms };
                kept.0.insert(assumption.subject(), (assumption, origin));
            }
        }
        Ok(kept)
    }
}

impl Stored {
    fn of(assumption: &Claim, origin: Origin) -> Self {
        let (state, copy) = match assumption {
            Claim::State { state, .. } => (state.clone(), None),
            Claim::Copy(event) => (Vec::new(), Some(event.to_json())),
        };
        Self { origin, event_id: assumption.subject().event(), state, copy }
    }

    fn parse(json: &[u8], version: RoomVersion) -> Option<(Claim, Origin)> {
        let Self { origin, event_id, state, copy } = serde_json::from_slice(json).ok()?;
        let assumption = match copy {
            Some(json) => Claim::Copy(Pdu::parse(json.as_bytes(), version).ok()?.into()),
            None => Claim::State { at: event_id, state },
        };
        Some((assumption, origin))
    }
}

fn name_of(subject: Subject) -> Vec<u8> {
    format!("{} {}", subject.kind(), subject.event()).into()
}
