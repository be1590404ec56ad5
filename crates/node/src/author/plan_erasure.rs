//! Erasing the [plans](super::plans) whose events are redacted or copied, or whose rooms are deleted.
//!
//! A plan outlives its event's making only if the request has failed, and has not been repeated.

use std::collections::HashSet;
use std::io;

use roomstate_event::{Pdu, RoomId};
use roomstate_protocol::Timers;
use roomstate_room::is_kept_whole;
use roomstate_store::Database;
use roomstate_store::copied;
use roomstate_store::tables::PLANS;

use super::{Author, Plan, Transaction, retries};
use crate::{JobError, LiveRoom, Priority, errors};

impl Author {
    /// Looks again and again while there are any plans. `member_has_redacted` may block.
    pub async fn keep_erasing_plans(
        self,
        member_has_redacted: impl Fn(&Pdu) -> bool + Clone + Send + 'static,
    ) {
        let mut seen = HashSet::new();
        while let Ok(plans) = self.rooms.context().records.run(all).await {
            if plans.is_empty() {
                self.has_new_plan.notified().await;
            }
            for (key, Plan { event, .. }) in plans.clone() {
                let _ = self.erase_plan(key, event, member_has_redacted.clone()).await;
            }
            // A request that is under way sees to its own plan.
            let events = plans.iter().filter(|(_, plan)| !plan.is_unsent).map(|it| &it.1.event);
            let events = Vec::from_iter(events);
            for event in events.iter().filter(|event| seen.contains(&event.id())) {
                if self.replace_by_copies(event).await.is_err() {
                    break;
                }
            }
            seen = events.iter().map(|event| event.id()).collect();
            tokio::time::sleep(Timers::DEFAULT.disk.scrub_delay).await;
        }
    }

    /// Says that a plan has been stored.
    pub fn note_plan(&self) {
        self.has_new_plan.notify_one();
    }

    async fn erase_plan(
        &self,
        key: Vec<u8>,
        event: Pdu,
        member_has_redacted: impl Fn(&Pdu) -> bool + Send + 'static,
    ) -> Result<(), JobError> {
        let (records, room_id) = (&self.rooms.context().records, RoomId::from(event.room_id()));
        if self.rooms.require_not_deleted(&room_id).is_err() {
            records.run(move |records| Plan::delete(records, &key)).await?;
        } else if self.is_redacted(event.clone(), member_has_redacted).await? {
            records.run(move |records| strip(records, &key, &event)).await?;
        } else {
            return Ok(());
        }
        self.replicas.scrub_records_soon();
        Ok(())
    }

    /// Does what a retry would, if the event of a plan's transaction is in its room. Fails if the replicas take no copy.
    async fn replace_by_copies(&self, planned: &Pdu) -> Result<(), JobError> {
        let room = self.rooms.get(&planned.room_id().into());
        let Some((room, transaction)) = room.zip(Transaction::of(planned)) else { return Ok(()) };
        let find = move |room: &mut LiveRoom| {
            let event = retries::event_of(room, Some(transaction))?;
            Ok(event.filter(|it| room.position(&it.id()).is_some()))
        };
        let Ok(Some(event)) = room.run(Priority::Live, find).await else { return Ok(()) };
        self.replicas.save_copies_with_past(&event).await?;
        self.discard_plan_of(&event, Some(transaction));
        Ok(())
    }

    async fn is_redacted(
        &self,
        event: Pdu,
        member_has_redacted: impl Fn(&Pdu) -> bool + Send + 'static,
    ) -> Result<bool, JobError> {
        if !event.is_whole() || is_kept_whole(&event) || event.redacted().is_whole() {
            return Ok(false);
        }
        if let Some(room) = self.rooms.get(&event.room_id().into()) {
            let event = event.clone();
            let look = move |room: &mut LiveRoom| Ok(room.is_erased(&event));
            if room.run(Priority::Live, look).await? {
                return Ok(true);
            }
        }
        errors::blocking_job(move || Ok(member_has_redacted(&event))).await
    }
}

fn all(records: &mut Database) -> io::Result<Vec<(Vec<u8>, Plan)>> {
    let mut plans = Vec::new();
    records.each(PLANS, |key, json| {
        plans.extend(Plan::read(json).ok().map(|plan| (key.to_vec(), plan)));
    })?;
    Ok(plans)
}

fn strip(records: &mut Database, key: &[u8], event: &Pdu) -> io::Result<()> {
    let plan = records.get(PLANS, key)?.and_then(|json| Plan::read(&json).ok());
    let Some(plan) = plan.filter(|it| it.event.id() == event.id()) else { return Ok(()) };
    copied::put(records, PLANS, key, &Plan { event: event.redacted(), ..plan }.to_row()?)
}
