//! One asker's long jobs for marks get a share of the room's time. Marks go ahead of a join's transfers, which a row
//! of such jobs would otherwise hold up.

use std::collections::HashMap;
use std::time::Duration;

use roomstate_federation::now;
use roomstate_protocol::Timers;
use roomstate_protocol::admission::Sender;
use roomstate_protocol::budget::Account;
use roomstate_protocol::witness::TimeShare;
use tokio::time::sleep;

use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// Shorter jobs are left to the asker's budget.
const LONG_JOB: Duration = Duration::from_millis(50);
const TIMERS: Timers = Timers::DEFAULT;

/// Only accounts that are in debt, of which each has taken a good part of a second.
#[derive(Default)]
struct Shares(HashMap<Account, TimeShare>);

/// Runs a job once the asker's share allows it. That takes no longer than a witness waits for events.
pub(super) async fn run<T: Send + 'static>(
    room: &RoomHandle,
    asker: Sender,
    job: impl FnOnce(&mut LiveRoom) -> Result<T, JobError> + Clone + Send + 'static,
) -> Result<T, JobError> {
    let last_try_at = now().time + TIMERS.witness.witness_patience;
    loop {
        let (job, payer) = (job.clone(), asker.clone());
        match room
            .run_as(asker.clone(), Priority::Feed, move |room| in_turn(room, &payer, job))
            .await?
        {
            Ok(outcome) => return Ok(outcome),
            Err(wait) if now().time + wait <= last_try_at => sleep(wait).await,
            Err(retry_after) => {
                let reason =
                    "your costly questions are over their share of this room's time".into();
                return Err(JobError::Overloaded { reason, retry_after });
            }
        }
    }
}

/// The job's result, or how long it has to wait.
fn in_turn<T>(
    room: &mut LiveRoom,
    asker: &Sender,
    job: impl FnOnce(&mut LiveRoom) -> Result<T, JobError>,
) -> Result<Result<T, Duration>, JobError> {
    let (account, began) = (room.context.account_of(asker), now().time);
    let Shares(shares) = room.lasting_slot();
    shares.retain(|_, it| !it.is_paid_off(began));
    if let Some(wait) = shares.get(&account).and_then(|it| it.wait(began, &TIMERS)) {
        return Ok(Err(wait));
    }
    let outcome = job(room);
    if let Some(took) = Some(now().since(began)).filter(|it| *it >= LONG_JOB) {
        room.lasting_slot::<Shares>().0.entry(account).or_default().charge(began, took);
    }
    outcome.map(Ok)
}
