//! The residents that have taken our users' knocks, through which those can be taken back.

use roomstate_event::{Pdu, ServerName};
use roomstate_node::JobError;
use roomstate_node::rooms::membership_of;
use roomstate_node::tables::KNOCKS;

use super::Matrix;

/// Notes a membership of one of our users that a resident has taken. Any but a knock ends the knock.
pub(super) async fn note(matrix: &Matrix, event: &Pdu, resident: &str) -> Result<(), JobError> {
    let (key, resident) = (key(event.room_id(), event.sender()), resident.to_owned());
    let (records, membership) = (&matrix.rooms.context().records, membership_of(event));
    match membership.as_deref() {
        Some("knock") => records.run(move |it| it.put(KNOCKS, &key, resident.as_bytes())).await,
        _ => records.run(move |it| it.delete(KNOCKS, &key)).await,
    }
}

/// The resident that has taken a user's last knock.
pub(super) async fn taker(
    matrix: &Matrix,
    room_id: &str,
    user: &str,
) -> Result<Option<ServerName>, JobError> {
    let key = key(room_id, user);
    let name = matrix.rooms.context().records.run(move |it| it.get(KNOCKS, &key)).await?;
    Ok(name.map(|it| String::from_utf8_lossy(&it).as_ref().into()))
}

fn key(room_id: &str, user: &str) -> Vec<u8> {
    format!("{room_id}\n{user}").into()
}
