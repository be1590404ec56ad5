//! The redactions that an export marks as obeyed. Judged anew, one that has crossed its sender's removal would be ignored.
//!
//! No signature covers a mark. So it counts only as far as the redaction's own `auth_events` reach, and a target that
//! only the mark names loses no content by it.

use std::io;

use roomstate_event::{EventId, RoomId};
use roomstate_room::{Reach, Room, is_kept_whole};
use roomstate_store::Database;
use roomstate_store::import::Marks;
use roomstate_store::tables::POSTED_MARKS;

use crate::rooms::levels::cited_reach;
use crate::{JobError, LiveRoom};

/// A redaction, whether it reaches anybody's events, and its target if only the mark names that.
type Row = Vec<(EventId, bool, Option<EventId>)>;

/// Those of the posted marks whose redactions have not resolved, once they have been read.
#[derive(Default)]
struct Pending(Option<Marks>);

/// Obeys the marked redactions that have resolved, and returns the marks of the others.
pub fn obey_marks(room: &mut Room<Database>, mut marks: Marks) -> Result<Marks, JobError> {
    let resolved = Vec::from_iter(marks.keys().filter_map(|id| Some((*id, room.position(id)?))));
    for (id, position) in resolved {
        let Some((marked, named)) = marks.remove(&id) else { continue };
        let redaction = room.event_at(position)?;
        if room.verdict_at(position).is_err() || redaction.event_type() != "m.room.redaction" {
            continue;
        }
        let target = match (room.target_at(position)?, named) {
            (Some(target), _) => target,
            (None, Some(target))
                if room.event(&target)?.is_none_or(|it| !it.is_whole() || is_kept_whole(&it)) =>
            {
                target
            }
            _ => continue,
        };
        let reach = marked.min(cited_reach(room, position, redaction.sender())?);
        if reach > room.reach_at(position)?.unwrap_or(Reach::Nobody) {
            room.judge_naming(position, target, reach)?;
        }
    }
    Ok(marks)
}

/// Stores the marks of a posted file. A room that is held must then [take them up](take_up_marks).
pub fn keep_marks(records: &mut Database, room_id: &RoomId, new: Marks) -> io::Result<()> {
    let mut marks = read(records, room_id)?;
    marks.extend(new.into_iter().filter(|(_, (reach, _))| *reach != Reach::Nobody));
    let row = marks.into_iter().map(|(id, (reach, named))| (id, reach == Reach::Anybody, named));
    records.put(POSTED_MARKS, room_id.as_bytes(), &serde_json::to_vec(&Row::from_iter(row))?)
}

/// Obeys the marks that have been stored for a room.
pub fn take_up_marks(room: &mut LiveRoom) -> Result<(), JobError> {
    room.slot::<Pending>().0.0 = None;
    obey_pending(room)
}

/// The same after more redactions have resolved.
pub(super) fn obey_pending(room: &mut LiveRoom) -> Result<(), JobError> {
    let marks = match room.slot::<Pending>().0.0.take() {
        Some(marks) => marks,
        None => room.context.records.transact(|it| read(it, room.room_id()))?,
    };
    let rest = obey_marks(room, marks)?;
    room.slot::<Pending>().0.0 = Some(rest);
    Ok(())
}

fn read(records: &mut Database, room_id: &RoomId) -> io::Result<Marks> {
    let row = records.get(POSTED_MARKS, room_id.as_bytes())?.unwrap_or_default();
    let row: Row = serde_json::from_slice(&row).unwrap_or_default();
    let reach = |is_anybody| if is_anybody { Reach::Anybody } else { Reach::OwnServer };
    Ok(row.into_iter().map(|(id, is_anybody, named)| (id, (reach(is_anybody), named))).collect())
}
