//! Telling a server that a kick or a ban has ended its user's invite or knock. It need not be in the room,
//! and then nothing else will tell it. A notice is stored, here and on the replicas, until that server has answered.

use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, RoomId, ServerName, server_of};
use roomstate_federation::{ClientError, now_ms};
use roomstate_node::copied;
use roomstate_node::member::Member;
use roomstate_node::tables::{REMOVAL_NOTICES, Table};
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_protocol::Timers;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{age_of, is_removal};
use crate::outbox::send_transaction;
use crate::{Matrix, membership_of};

#[derive(Clone, Serialize, Deserialize)]
struct Notice {
    room_id: RoomId,
    event_id: String,
    server: ServerName,
    /// The redacted copy, since no later redaction would reach this one.
    event: String,
    owed_since_ts: i64,
}

/// Owes a notice of a resident's event, if that ends an invite or a knock of another server's user.
pub(super) async fn owe_as_resident(
    matrix: &Matrix,
    room: &RoomHandle,
    event: &Pdu,
) -> Result<(), JobError> {
    let Some(server) = removed_server(matrix, event) else { return Ok(()) };
    let (removal, name, is_follower) =
        (event.clone(), server.clone(), matrix.is_follower(room, &server));
    let look = move |room: &mut LiveRoom| {
        // A follower gets the event in its turn.
        if is_follower && room.present().is_in_room(&name)? {
            return Ok(false);
        }
        let cited = removal.auth_events().iter().map(|id| room.held(id));
        Ok(ends_invite(&removal, &cited.collect::<Result<Vec<_>, _>>()?))
    };
    match room.run_admitted(Priority::Live, look).await? {
        true => {
            owe(matrix, server, event).await?;
            matrix.replicas.save_records(None).await.map(drop)
        }
        false => Ok(()),
    }
}

/// The same on a member. `before` is the entry under the event's key from before its request.
pub(crate) async fn owe_as_member(
    matrix: &Matrix,
    member: &Member,
    before: Option<Pdu>,
    event: &Pdu,
) -> Result<(), JobError> {
    let Some(server) = removed_server(matrix, event) else { return Ok(()) };
    let mut cited = Vec::from_iter(before);
    // A retry finds its own event there.
    if cited.iter().any(|it| it.id() == event.id()) {
        for id in event.auth_events() {
            cited.push(member.event(*id).await?.pdu);
        }
    }
    if ends_invite(event, &cited) {
        owe(matrix, server, event).await?;
        // A member's acknowledgement rests on its witnesses. A replica that is down takes the row when it is back.
        let _ = matrix.replicas.save_records(None).await;
    }
    Ok(())
}

/// Goes on with the notices that a restart has interrupted.
pub(crate) async fn resume(matrix: Matrix) {
    for notice in stored(&matrix).await.unwrap_or_default() {
        matrix.spawn(send(matrix.clone(), notice, None));
    }
}

/// Goes on with one that a replica has handed back.
pub(crate) fn restore(matrix: &Matrix, row: &copied::Row) {
    if let Ok(notice) = serde_json::from_slice(&row.value) {
        matrix.spawn(send(matrix.clone(), notice, None));
    }
}

/// The events of a room whose notices are owed.
pub(crate) async fn owed_in(matrix: &Matrix, room_id: &RoomId) -> Result<Vec<EventId>, JobError> {
    let notices = stored(matrix).await?.into_iter().filter(|it| it.room_id == *room_id);
    Ok(notices.filter_map(|it| it.event_id.parse().ok()).collect())
}

pub(super) async fn forget_room(matrix: &Matrix, room_id: &RoomId) -> Result<(), JobError> {
    for notice in stored(matrix).await?.into_iter().filter(|it| it.room_id == *room_id) {
        delete(matrix, notice).await?;
    }
    Ok(())
}

fn removed_server(matrix: &Matrix, event: &Pdu) -> Option<ServerName> {
    let server = event.state_key().and_then(server_of);
    server.filter(|it| is_removal(event) && *it != matrix.name()).map(Into::into)
}

fn ends_invite(removal: &Pdu, cited: &[Pdu]) -> bool {
    let mut replaced = cited.iter().filter(|it| it.state_key() == removal.state_key());
    replaced.any(|it| matches!(membership_of(it).as_deref(), Some("invite" | "knock")))
}

async fn owe(matrix: &Matrix, server: ServerName, removal: &Pdu) -> Result<(), JobError> {
    let (room_id, event_id) = (removal.room_id().into(), removal.id().to_string());
    let notice = Notice {
        room_id,
        event_id,
        server,
        event: removal.redacted().to_json(),
        owed_since_ts: now_ms(),
    };
    let row = notice.clone();
    let is_new = matrix.rooms.context().records.run(move |records| {
        let key = row.event_id.as_bytes();
        match records.get(REMOVAL_NOTICES, key)? {
            Some(_) => Ok(false),
            None => copied::put(records, REMOVAL_NOTICES, key, &serde_json::to_vec(&row)?)
                .map(|()| true),
        }
    });
    if is_new.await? {
        matrix.spawn(send(matrix.clone(), notice, Some(removal.into())));
    }
    Ok(())
}

/// The first try has the `whole` event, if that is at hand.
async fn send(matrix: Matrix, notice: Notice, mut whole: Option<Raw>) {
    let timers = &Timers::DEFAULT.matrix;
    while let Some(event) = whole.take().or_else(|| notice.event.parse().ok())
        && matrix.rooms.require_not_deleted(&notice.room_id).is_ok()
    {
        match send_transaction(&matrix, &notice.server, vec![event]).await {
            Ok(_) | Err(ClientError::BadRequest(_)) => break,
            Err(_) if age_of(notice.owed_since_ts) > timers.removal_notice => break,
            Err(_) => {}
        }
        let pauses = &timers.outbox_retry;
        tokio::time::sleep(
            (age_of(notice.owed_since_ts) / 4).clamp(*pauses.start(), *pauses.end()),
        )
        .await;
    }
    // Only the disk can fail here, and that stops the server.
    let _ = delete(&matrix, notice).await;
}

async fn stored(matrix: &Matrix) -> Result<Vec<Notice>, JobError> {
    rows(matrix, REMOVAL_NOTICES).await
}

/// The readable rows of a table of the records.
pub(crate) async fn rows<T: DeserializeOwned + Send + 'static>(
    matrix: &Matrix,
    table: Table,
) -> Result<Vec<T>, JobError> {
    let list = matrix.rooms.context().records.run(move |records| {
        let mut rows = Vec::new();
        records.each(table, |_, json| rows.extend(serde_json::from_slice::<T>(json).ok()))?;
        Ok(rows)
    });
    list.await
}

async fn delete(matrix: &Matrix, notice: Notice) -> Result<(), JobError> {
    matrix
        .rooms
        .context()
        .records
        .run(move |it| copied::delete(it, REMOVAL_NOTICES, notice.event_id.as_bytes()))
        .await
}
