//! Events that the operator has posted for a room which this server does not hold yet.
//!
//! The room's residents may be stuck for want of just those, and then offer no join by which this server
//! could get the room. So the contacts that the operator names for that join may fetch them by ID.
//! They get redacted copies, since only the room could tell who may read the words, and which are redacted.

use std::collections::HashMap;

use parking_lot::Mutex;
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_protocol::sync::chunk::Packer;
use roomstate_room::is_kept_whole;

use super::Syncing;
use super::missing::ASKED;
use crate::{JobError, errors};

/// By room, the contacts of the operator's last request to join it.
#[derive(Default)]
pub(super) struct Readers(Mutex<HashMap<RoomId, Vec<ServerName>>>);

impl Syncing {
    /// Lets the contacts that the operator has named for a join fetch what was posted for that room.
    pub fn share_posted(&self, room_id: &RoomId, contacts: &[ServerName]) {
        let has_parked = self.context().parked().is_some_and(|it| it.has_any(room_id));
        let mut readers = self.posted_readers.0.lock();
        readers.remove(room_id);
        readers.extend(has_parked.then(|| (room_id.clone(), contacts.into())));
    }

    /// A chunk with the posted events among these. `None` if the room is held, or is not shared with the asker.
    pub(super) async fn pack_posted(
        &self,
        room_id: &RoomId,
        asker: &ServerName,
        ids: &[EventId],
    ) -> Result<Option<Vec<u8>>, JobError> {
        let may_read = self.rooms.get(room_id).is_none()
            && self.posted_readers.0.lock().get(room_id).is_some_and(|it| it.contains(asker));
        let Some(parked) = self.context().parked().filter(|_| may_read) else { return Ok(None) };
        let (room_id, ids) = (room_id.clone(), Vec::from_iter(ids.iter().copied().take(ASKED)));
        errors::blocking_job(move || {
            let mut packer = Packer::default();
            for id in &ids {
                let Some(event) = parked.posted(&room_id, id)? else { continue };
                packer.push(&if is_kept_whole(&event) { event } else { event.redacted() });
            }
            Ok(Some(packer.finish()))
        })
        .await
    }
}
