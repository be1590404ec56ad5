//! Erasing the parked events that their rooms' redactions reach, and dropping those of which the room has
//! got another copy.
//!
//! An event's ID and signatures hold for its redacted copy, so that can wait for the key instead.

use std::sync::Arc;

use roomstate_event::EventId;
use roomstate_protocol::Timers;

use super::Intake;
use super::parked::Unerased;
use crate::{JobError, LiveRoom, Priority, RoomHandle, errors};

impl Intake {
    /// Looks again and again while any event is parked, since it may come before or after its redaction.
    pub async fn keep_erasing_parked(self: Arc<Self>) {
        loop {
            if self.parked.is_empty() {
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
        // The release of a create event notes who has posted it.
        events.retain(|it| it.id != room.create().id() || !self.has_parked_due(room.room_id()));
        let sort_out = move |room: &mut LiveRoom| {
            let mut spare = Vec::new();
            for event in &events {
                spare.extend(has_best_copy(room, &event.id)?.then_some(event.name));
            }
            events.retain(|it| room.is_redacted_for_good(&it.id, &it.origin));
            Ok((Vec::from_iter(events.into_iter().map(|it| it.name)), spare))
        };
        let (names, spare) = room.run(Priority::Live, sort_out).await?;
        if !spare.is_empty() {
            let intake = self.clone();
            errors::blocking_job(move || intake.parked.remove(&spare)).await?;
        }
        if names.is_empty() {
            return Ok(false);
        }
        let (intake, version) = (self.clone(), room.version());
        errors::blocking_job(move || intake.parked.erase(&names, version)).await.map(|()| true)
    }
}

/// Whether the room keeps a whole copy of an event, with good signatures.
fn has_best_copy(room: &mut LiveRoom, id: &EventId) -> Result<bool, JobError> {
    let is_kept = match room.position(id) {
        _ if room.is_outlier(id) => false,
        Some(position) => !room.is_unverified_at(position)?,
        None => room.is_waiting(id) && room.keeps(id),
    };
    Ok(is_kept && room.event(id)?.is_some_and(|it| it.is_whole()))
}
