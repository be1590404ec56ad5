//! Returning to resolved states. A room goes on asking for what its crossed gaps lack, and withdraws the
//! assumptions that it has made by itself once nothing is lacking.

use futures::{StreamExt, stream};
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::now;
use roomstate_node::keys::Unverified;
use roomstate_node::rooms::idle;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle, Source};
use roomstate_protocol::delivery::Pace;
use roomstate_protocol::{Backoff, Time, Timers};
use roomstate_room::assumed::Source::Named;
use roomstate_room::{Filled, Filling};
use tokio::time::{Instant, sleep, timeout};

use super::choosing::choose_sources;
use crate::gaps::fetch_missing;
use crate::remote_state::REST_FACTOR;
use crate::{Matrix, RemoteHistory, prepare_for_withdrawal};

const TIMERS: Timers = Timers::DEFAULT;
/// A server that has vanished takes a time-out, so several are asked for their keys at once.
const MAX_CHECKED_AT_ONCE: usize = 16;

/// Any member can open and close gaps, and each withdrawal holds the room up.
struct Withdrawals(Pace);

impl Default for Withdrawals {
    fn default() -> Self {
        Self(Pace::of_withdrawals())
    }
}

/// When to ask again for the events at which the walk has halted.
struct Asking {
    lacking: Vec<EventId>,
    backoff: Backoff,
    next_at: Time,
}

impl Default for Asking {
    fn default() -> Self {
        let backoff = Backoff::gentle(&TIMERS.matrix.gap_refills);
        Self { lacking: Vec::new(), backoff, next_at: Time::ZERO }
    }
}

enum Next {
    Step,
    Ask {
        lacking: Vec<EventId>,
        sources: Vec<ServerName>,
    },
    /// For a change of the room, or for that time.
    WaitUntil(Time),
    Wait,
}

/// Runs for as long as the room is loaded.
pub(crate) async fn keep_returning(matrix: Matrix, room: RoomHandle) {
    let (mut summary, pauses) = (room.watch(), &TIMERS.matrix.gap_rounds);
    while idle(summary.wait_for(|it| it.has_assumptions && it.standing.is_serving())).await.is_ok()
    {
        let began = Instant::now();
        match room.run(Priority::Bulk, step).await {
            Ok(Next::Step) => sleep(began.elapsed()).await,
            Ok(Next::Ask { lacking, sources }) => {
                if let Err(error) = ask(&matrix, &room, lacking, &sources).await {
                    tracing::info!(room = room.room_id().as_str(), %error, "cannot fill a crossed gap");
                }
            }
            waiting => {
                let latest = now().time + *pauses.end();
                let until =
                    if let Ok(Next::WaitUntil(at)) = waiting { at.min(latest) } else { latest };
                idle(sleep((REST_FACTOR * began.elapsed()).max(*pauses.start()))).await;
                let _ = idle(timeout(until.since(now().time), summary.changed())).await;
            }
        }
    }
}

/// Walks on, and withdraws in the job that finds nothing lacking.
fn step(room: &mut LiveRoom) -> Result<Next, JobError> {
    let first = room.assumptions().first().map(|it| it.0.event());
    // The operator's assumptions are the operator's to withdraw.
    let are_own = room.assumptions().iter().all(|it| matches!(it.1.source, Named(_)));
    let Some(first) = first.filter(|_| are_own && !room.wants_reload()) else {
        return Ok(Next::Wait);
    };
    let ((filling, inner), time) = (room.slot::<Filling>(), now().time);
    match filling.step(inner)? {
        Filled::SoFar => Ok(Next::Step),
        Filled::Lacks(lacking) => {
            let asking = room.lasting_slot::<Asking>();
            if asking.lacking != lacking {
                *asking = Asking { lacking: lacking.clone(), ..Asking::default() };
            } else if time < asking.next_at {
                return Ok(Next::WaitUntil(asking.next_at));
            }
            asking.next_at = time + asking.backoff.fail(&mut rand::rng());
            Ok(Next::Ask { lacking, sources: choose_sources(room)?.servers })
        }
        Filled::Wholly if room.lasting_slot::<Withdrawals>().0.next() <= time => {
            room.lasting_slot::<Withdrawals>().0.take(time);
            tracing::info!(
                room = room.room_id().as_str(),
                "all gaps are filled, so the assumptions are withdrawn"
            );
            prepare_for_withdrawal(room)?;
            room.withdraw_assumptions(first).map(|()| Next::Wait)
        }
        Filled::Wholly | Filled::TooLong => Ok(Next::Wait),
    }
}

/// Asks the sources for the events that are not here. If there are none, it checks the signatures of the copies,
/// and asks for those whose signatures are bad.
async fn ask(
    matrix: &Matrix,
    room: &RoomHandle,
    lacking: Vec<EventId>,
    sources: &[ServerName],
) -> Result<(), JobError> {
    let sort = move |room: &mut LiveRoom| {
        let (mut missing, mut copies) = (Vec::new(), Vec::new());
        for id in lacking {
            match room.event(&id)?.filter(|it| !it.is_too_redacted()) {
                Some(copy) => copies.push(copy),
                None => missing.push(id),
            }
        }
        Ok((missing, copies))
    };
    let (mut missing, copies) = room.run(Priority::Bulk, sort).await?;
    let is_only_unchecked = missing.is_empty();
    // The keys of parked events are sought anyway.
    missing.retain(|id| !matrix.intake.parked.is_waiting(room.room_id(), id));
    if is_only_unchecked {
        let check = |copy: Pdu| async move {
            room.keys()
                .verify_seeking(&copy, None)
                .await
                .map(|_| copy.clone())
                .map_err(|it| (copy.id(), it))
        };
        let checked = stream::iter(copies).map(check).buffer_unordered(MAX_CHECKED_AT_ONCE);
        let (mut good, mut spoilt) = (Vec::new(), Vec::new());
        for outcome in checked.collect::<Vec<_>>().await {
            match outcome {
                Ok(copy) => good.push(copy),
                Err((id, Unverified::Bad(_))) => spoilt.push(id),
                Err(_) => {}
            }
        }
        missing = spoilt;
        let from = Source::Fetched(sources.first().map_or(matrix.name(), |it| it.as_str()).into());
        matrix.intake.submit(from, Priority::Bulk, good).await?;
    }
    missing.truncate(RemoteHistory::MAX_ASKED);
    for source in sources.iter().filter(|_| !missing.is_empty()) {
        fetch_missing(matrix.clone(), room.clone(), source.clone(), missing.clone()).await;
    }
    Ok(())
}
