//! Moving parked events into their rooms, once what they await has come.

use std::sync::Arc;

use roomstate_federation::{now, sleep_until};
use roomstate_protocol::admission::Refusal;
use roomstate_protocol::{Backoff, Timers};
use tokio::time::sleep;

use super::parked::Name;
use super::{Incoming, Intake, Outcomes};
use crate::{Delivery, JobError, Priority, errors};

const EVENTS_AT_ONCE: usize = 1024;

impl Intake {
    /// Releases every parked event that is due. Each stays parked until it is durable in its room.
    pub async fn release_parked(self: &Arc<Self>) -> Result<(), JobError> {
        let _alone = self.releasing.lock().await;
        while let Some((source, names)) = self.parked.due(EVENTS_AT_ONCE) {
            let (intake, wanted) = (self.clone(), names.clone());
            let events = errors::blocking_job(move || intake.parked.read(&wanted)).await?;
            let events = events.into_iter().map(Incoming::Json).collect();
            let (screened, _) = self.screen(&source, Priority::Bulk, events).await?;
            let delivery = || Delivery::parked(source.clone());
            let (outcomes, to_park) = super::insert(delivery, Priority::Bulk, screened).await?;

            let mut done: Vec<_> = names.into_iter().map(Some).collect();
            self.put_off_refused(&mut done, &outcomes);
            for (index, to_park) in to_park {
                // What still awaits the very thing that has come would be released for ever.
                done[index].take_if(|name| self.parked.now_awaits(*name, to_park.awaits));
            }
            let (intake, done) = (self.clone(), Vec::from_iter(done.into_iter().flatten()));
            errors::blocking_job(move || intake.parked.remove(&done)).await?;
        }
        Ok(())
    }

    /// Takes the events out of `done` whose refusal is not final, and leaves them for later.
    fn put_off_refused(&self, done: &mut [Option<Name>], outcomes: &Outcomes) {
        for (name, outcome) in done.iter_mut().zip(outcomes) {
            let stays = |name: &mut Name| match outcome {
                // The room will want even a rejected event, once the one that cites it is there.
                Err(JobError::Refused(Refusal::FailsAuthEvents)) => self.parked.is_cited(name),
                Err(error) => error.retry_after().is_some(),
                Ok(_) => false,
            };
            name.take_if(stays).inspect(|name| self.parked.put_off(name));
        }
    }

    /// Whether some parked event only has yet to be released.
    pub fn has_parked_due(&self) -> bool {
        self.parked.due(1).is_some()
    }

    /// Releases parked events whenever that may have become possible.
    pub async fn keep_releasing(self: Arc<Self>) {
        let (mut keys, mut backoff) =
            (self.rooms.context().keys.changes(), Backoff::new(&Timers::DEFAULT.retry));
        loop {
            let began = now().time;
            if let Err(error) = self.release_parked().await {
                tracing::warn!(%error, "cannot release parked events yet");
                let pause = backoff.fail(&mut rand::rng());
                sleep(pause).await;
                continue;
            }
            backoff.reset();
            tokio::select! {
                // What an event awaits can arrive between its screening and its parking.
                () = self.parked.changed.notified() => {}
                () = keys.next() => {}
                () = sleep_until(self.parked.next_retry(began)) => {}
            }
        }
    }
}
