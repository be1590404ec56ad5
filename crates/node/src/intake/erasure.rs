//! Erasing the parked events that their rooms' redactions reach.
//!
//! An event's ID and signatures hold for its redacted copy, so that can wait for the key instead.

use std::sync::Arc;

use roomstate_protocol::Timers;

use super::Intake;
use super::parked::Unerased;
use crate::{JobError, LiveRoom, Priority, RoomHandle, errors};

impl Intake {
    /// Looks again and again while any event is parked, since it may come before or after its redaction.
    pub async fn keep_erasing_parked(self: Arc<Self>) {
        loop {
            if self.parked.count() == 0 {
                self.parked.added.notified().await;
            }
            tokio::time::sleep(Timers::DEFAULT.disk.scrub_delay).await;
            let mut needs_scrub = false;
            for (room_id, events) in self.parked.unerased() {
                if let Some(room) =
                    self.rooms.get(&room_id).filter(|it| it.summary().loaded || it.is_idle())
                {
                    needs_scrub |= self.erase_parked(&room, events).await.unwrap_or(false);
                }
            }
            if needs_scrub {
                self.rooms.context().records.scrub().await;
            }
        }
    }

    /// Says whether any of the events was redacted.
    async fn erase_parked(
        self: &Arc<Self>,
        room: &RoomHandle,
        mut events: Vec<Unerased>,
    ) -> Result<bool, JobError> {
        let keep_redacted = move |room: &mut LiveRoom| {
            events.retain(|it| room.is_redacted_for_good(&it.id, &it.origin));
            Ok(Vec::from_iter(events.into_iter().map(|it| it.name)))
        };
        let names = room.run(Priority::Live, keep_redacted).await?;
        if names.is_empty() {
            return Ok(false);
        }
        let (intake, version) = (self.clone(), room.version());
        errors::blocking_job(move || intake.parked.erase(&names, version)).await.map(|()| true)
    }
}
