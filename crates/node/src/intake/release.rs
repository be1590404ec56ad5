//! Moving parked events into their rooms, once what they await has come.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_event::{Pdu, RoomId, RoomVersion};
use roomstate_federation::{now, sleep_until};
use roomstate_protocol::admission::Refusal;

use super::parked::{Awaits, Name};
use super::{Arrival, Incoming, Intake, ParkedEvent};
use crate::{Delivery, JobError, Priority, errors};

const EVENTS_AT_ONCE: usize = 1024;
const ROOMS_AT_ONCE: usize = 8;

impl Intake {
    /// Releases every parked event of a room that is due. Each stays parked until it is durable in the
    /// room, and is put off if that fails.
    pub async fn release_parked(self: &Arc<Self>, room_id: &RoomId) {
        let _alone = self.release_lock(room_id).lock_owned().await;
        while let Some((arrival, names)) = self.parked.due(room_id, EVENTS_AT_ONCE) {
            if let Err(error) = self.release(&arrival, &names).await {
                tracing::warn!(room = room_id.as_str(), %error, "cannot release parked events yet");
                return names.into_iter().for_each(|name| self.parked.put_off(name, error.clone()));
            }
        }
    }

    fn release_lock(&self, room_id: &RoomId) -> Arc<tokio::sync::Mutex<()>> {
        let mut locks = self.releasing.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(room_id).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(room_id.clone(), Arc::downgrade(&lock));
        lock
    }

    async fn release(self: &Arc<Self>, arrival: &Arrival, names: &[Name]) -> Result<(), JobError> {
        let (intake, wanted) = (self.clone(), names.to_vec());
        let lines = errors::blocking_job(move || intake.parked.read(&wanted)).await?;
        let events = lines.iter().cloned().map(Incoming::Json).collect();
        let (screened, _) = self.screen(arrival, Priority::Bulk, events).await?;
        let delivery = || Delivery::parked(arrival.source.clone());
        let (outcomes, mut staying) = super::insert(delivery, Priority::Bulk, screened).await?;

        let mut done = Vec::new();
        for (index, (&name, outcome)) in names.iter().zip(outcomes).enumerate() {
            match outcome {
                Ok(saved) => done.extend(saved.inserted.map(|_| name)),
                // The room will want even a rejected event, once the one that cites it is there.
                Err(error @ JobError::Refused(Refusal::FailsAuthEvents)) => {
                    match self.parked.is_cited(&name) {
                        true => self.parked.put_off(name, error),
                        false => done.push(name),
                    }
                }
                Err(error) if error.retry_after().is_some() => self.parked.put_off(name, error),
                Err(error) => match self.with_verdict(arrival, &lines[index], &error) {
                    Some(refused) => staying.push((index, refused)),
                    None => done.push(name),
                },
            }
        }
        staying.into_iter().for_each(|(index, it)| self.parked.now_awaits(names[index], it));
        let (intake, names) = (self.clone(), names.to_vec());
        let store =
            move || intake.parked.remove(&done).and_then(|()| intake.parked.save_verdicts(&names));
        errors::blocking_job(store).await
    }

    /// What stays of an event that is refused for good: nothing, unless it has been acknowledged.
    pub(super) fn with_verdict(
        &self,
        arrival: &Arrival,
        json: &[u8],
        error: &JobError,
    ) -> Option<ParkedEvent> {
        (arrival.is_acknowledged && error.retry_after().is_none()).then_some(())?;
        let readings =
            Vec::from_iter(RoomVersion::ALL.into_iter().flat_map(|it| Pdu::parse(json, it)));
        let room_id = RoomId::from(readings.first()?.room_id());
        self.rooms.require_not_deleted(&room_id).ok()?;
        let version = self.rooms.get(&room_id).map(|room| room.version());
        let event = readings.iter().max_by_key(|it| Some(it.version()) == version)?.clone();
        let ids = BTreeSet::from_iter(readings.iter().map(Pdu::id).filter(|id| *id != event.id()));
        let is_provisional = version.is_none();
        Some(ParkedEvent {
            event,
            other_ids: ids.into_iter().collect(),
            awaits: Awaits::OtherCopy(error.to_string()),
            or_awaits: Vec::from_iter(is_provisional.then_some(Awaits::Room(room_id))),
        })
    }

    /// Whether some parked event of a room only has yet to be released.
    pub fn has_parked_due(&self, room_id: &RoomId) -> bool {
        self.parked.due(room_id, 1).is_some()
    }

    /// Releases parked events whenever that may have become possible. No room waits for another's end.
    pub async fn keep_releasing(self: Arc<Self>) {
        let mut keys = self.rooms.context().keys.changes();
        let (mut running, mut busy) = (FuturesUnordered::new(), BTreeSet::new());
        loop {
            let began = now().time;
            for room_id in self.parked.rooms_due() {
                if busy.len() < ROOMS_AT_ONCE && busy.insert(room_id.clone()) {
                    let intake = self.clone();
                    running.push(async move {
                        intake.release_parked(&room_id).await;
                        room_id
                    });
                }
            }
            tokio::select! {
                Some(room_id) = running.next() => { busy.remove(&room_id); }
                // What an event awaits can arrive between its screening and its parking.
                () = self.parked.changed.notified() => {}
                () = keys.next() => {}
                () = sleep_until(self.parked.next_retry(began)) => {}
            }
        }
    }
}
