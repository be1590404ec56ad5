//! Chunks of a state for servers that fetch all of it, made so that joins hardly wait for them.

use std::time::Duration;

use roomstate_certificate::chunk::Range;
use roomstate_protocol::admission::Sender;
use roomstate_room::{BegunChunk, StateId};

use super::Proving;
use crate::errors::blocking_job;
use crate::pace::Pace;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// About what packing one entry costs. The real time would count the waits of a polite thread.
const PACKING_TIME: Duration = Duration::from_micros(3);

impl Proving {
    /// A range of the state that `find_state` gives, or `None` if it must be asked for in halves.
    /// The room only reads the events, in short jobs, and another thread packs them.
    pub(crate) async fn chunk(
        &self,
        (room, sender): (&RoomHandle, Sender),
        range: Range,
        find_state: impl FnOnce(&mut LiveRoom) -> Result<StateId, JobError> + Send + 'static,
    ) -> Result<Option<Vec<u8>>, JobError> {
        let begin = move |room: &mut LiveRoom| {
            let state = find_state(room)?;
            Ok((room.begin_chunk(state, range), room.incarnation()))
        };
        let (mut draft, incarnation) =
            match room.run_as(sender.clone(), Priority::Bulk, begin).await? {
                (BegunChunk::Complete(chunk), _) => return Ok(chunk),
                (BegunChunk::Draft(draft), incarnation) => (draft, incarnation),
            };
        room.charge_bulk(&sender, PACKING_TIME * draft.entries() as u32);
        while !draft.is_read() {
            let read = move |room: &mut LiveRoom| {
                room.require_incarnation(incarnation)?;
                Ok(room.read_for_chunk(&mut draft).map(|()| draft)?)
            };
            draft = room.run_admitted_as(Some(sender.clone()), Priority::Bulk, 1, read).await?;
        }
        let turn = self.packing.clone().acquire_owned().await;
        let pack = move || {
            let _turn = turn;
            Ok(Pace::Polite.run(|| draft.pack())?)
        };
        let Some(packed) = blocking_job(pack).await? else { return Ok(None) };
        let chunk = packed.to_bytes();
        let keep = move |room: &mut LiveRoom| {
            room.require_incarnation(incarnation).map(|()| room.keep_chunk(packed))
        };
        room.run_admitted_as(None, Priority::Live, 1, keep).await?;
        Ok(chunk)
    }
}
