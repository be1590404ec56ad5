//! Looking at each open invite from time to time. Matrix tells a server outside a room nothing of most endings.

use std::collections::HashMap;

use roomstate_event::EventId;
use roomstate_federation::{MatrixError, now};
use roomstate_protocol::{Time, Timers};

use super::standing::{self, Standing};
use super::{CROWDED, Invite, age_of, amend, preview_from_room};
use crate::Matrix;

/// So many are looked at in one round, which waits for its slowest inviter only briefly.
const LOOKS_AT_ONCE: usize = 64;

pub(crate) async fn keep_watching(matrix: Matrix) {
    let (mut changes, timers) = (matrix.watch_invites(), &Timers::DEFAULT.matrix);
    let mut next_looks = HashMap::<EventId, Time>::new();
    loop {
        if matrix.invites.wanted(1, |_| true).is_empty() {
            next_looks.clear();
            let _ = changes.changed().await;
        }
        tokio::time::sleep(*timers.invite_looks.start()).await;
        // A row that is written now would win against a replica's later one.
        if matrix.rooms.context().losses.may_lack_anything() || !matrix.replicas.has_room_list() {
            continue;
        }
        next_looks.retain(|_, at| *at > now().time);
        let due = matrix.invites.wanted(LOOKS_AT_ONCE, |it| !next_looks.contains_key(&it.event_id));
        for invite in &due {
            let pause = (age_of(invite.received_ts) / 4).min(*timers.invite_looks.end());
            next_looks.insert(invite.event_id, now().time + pause);
        }
        if look_at(&matrix, due).await.is_err() {
            return;
        }
    }
}

async fn look_at(matrix: &Matrix, invites: Vec<Invite>) -> Result<(), MatrixError> {
    // Junk that its senders disown could otherwise fill the table unseen.
    let (may_ask, mut unsure) = (matrix.invites.0.lock().len() < CROWDED, Vec::new());
    for (invite, standing) in standing::of_each(matrix, invites).await {
        match standing {
            Standing::Ended => {}
            Standing::InForce if matrix.members.in_charge(&invite.room_id).is_some() => {
                let invite = Invite { is_in_room: true, ..invite };
                if let given @ Some(_) = preview_from_room(matrix, &invite).await {
                    amend(matrix, &invite, |it| it.leave_to_room(given)).await?;
                }
            }
            Standing::InForce => amend(matrix, &invite, |it| it.leave_to_room(None)).await?,
            _ if !may_ask => amend(matrix, &invite, |it| it.is_disowned = false).await?,
            // Its sender disowns a new one until it has saved that itself.
            _ if age_of(invite.received_ts) > Timers::DEFAULT.matrix.invite_settles => {
                unsure.push(invite)
            }
            _ => {}
        }
    }
    for (invite, has_ended) in standing::ask_others(matrix, unsure).await {
        amend(matrix, &invite, move |it| it.is_disowned = has_ended).await?;
    }
    Ok(())
}
