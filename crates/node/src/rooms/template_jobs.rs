//! Holding a template or a send back while its room cannot tell whether it is behind. See `docs/protocol/caught-up.md`.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{Break, Continue};

use roomstate_event::ServerName;
use roomstate_protocol::Timers;
use roomstate_protocol::admission::Sender;
use tokio::time::{Instant, sleep};

use super::outdated::{Act, may_change, require_current};
use super::own_place::require_not_left_behind;
use super::stuck::{lags_chosen_follower, may_be_stuck, refusal, require_not_stuck};
use super::{LiveRoom, Priority, RoomHandle};
use crate::JobError;

/// How often a waiting request looks at its room, at most.
const MAX_LOOKS: u32 = 100;
const MAX_APPLICANTS: usize = 8;

/// The servers that would have got a template if no posted event waited. They are asked for its ancestors.
#[derive(Default)]
pub(crate) struct Applicants(pub BTreeSet<ServerName>);

/// Rule 11: runs a job that makes a template, once the room knows that it is not stuck.
pub async fn run_unless_stuck<T: Send + 'static>(
    room: &RoomHandle,
    (sender, priority): (Sender, Priority),
    mut make: impl FnOnce(&mut LiveRoom) -> Result<T, JobError> + Send + 'static,
) -> Result<T, JobError> {
    let (began, patience) = (Instant::now(), Timers::DEFAULT.sync.posted_patience);
    loop {
        let (may_wait, name) = (began.elapsed() < patience, sender.name.clone());
        let attempt = move |room: &mut LiveRoom| {
            require_not_left_behind(room)?;
            if room.has_overdue_posted()? {
                if make(room).is_ok() {
                    let Applicants(names) = room.slot().0;
                    names.extend((names.len() < MAX_APPLICANTS).then_some(name));
                }
                return Err(refusal());
            }
            require_not_stuck(room)?;
            let current = require_current(room, Act::OfferParents);
            match may_wait {
                true if current.is_err() || may_be_stuck(room)? => Ok(Continue(make)),
                false if lags_chosen_follower(room)? => Err(refusal()),
                _ => current.and_then(|()| make(room)).map(Break),
            }
        };
        match room.run_as(sender.clone(), priority, attempt).await? {
            Break(made) => return Ok(made),
            Continue(unused) => make = unused,
        }
        sleep(patience / MAX_LOOKS).await;
    }
}

/// Rule 12: waits for some seconds at most, until the room knows whether it may make an event.
pub async fn until_current(room: &RoomHandle) {
    let (began, patience) = (Instant::now(), Timers::DEFAULT.sync.posted_patience);
    let (hearings, room_id) = (&room.context().hearings, room.room_id());
    if hearings.has_asked_followers(room_id) && hearings.with_leads(room_id, |it| it.is_empty()) {
        return;
    }
    while began.elapsed() < patience && room.run(Priority::Live, may_change).await.unwrap_or(false)
    {
        sleep(patience / MAX_LOOKS).await;
    }
}
