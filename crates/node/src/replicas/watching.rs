//! Watching for a silent replica, and taking from the others what was acknowledged with its help.

use std::time::Duration;

use futures::future::try_join_all;
use roomstate_event::ServerName;
use roomstate_federation::ClientError;
use roomstate_protocol::replicas::InventoryInput;
use roomstate_protocol::replicas::in_sync::HandOver;
use tokio_util::task::AbortOnDropHandle;

use super::{Replicas, inventory};
use crate::Standing;

/// How often each replica is asked within `limits.replica_silence_ms`.
const ASKED_PER_SILENCE: u32 = 10;

pub(super) async fn keep_watching(replicas: Replicas) {
    let shared = &*replicas.0;
    let silence = Duration::from_millis(shared.context.settings.limits.replica_silence_ms);
    let mut under_way: Option<(HandOver, AbortOnDropHandle<()>)> = None;
    while replicas.all().len() > 1 {
        tokio::time::sleep(silence / ASKED_PER_SILENCE).await;
        let look = shared.in_sync.step(|machine, _| {
            if has_caught_up(&replicas) {
                machine.note_ready();
            }
            machine.hand_over()
        });
        let Ok(due) = look.await else { continue };
        under_way.take_if(|(order, task)| task.is_finished() || due.as_ref() != Some(order));
        if let Some(order) = due.filter(|_| under_way.is_none()) {
            let task = tokio::spawn(hand_over(replicas.clone(), order.clone()));
            under_way = Some((order, AbortOnDropHandle::new(task)));
        }
        replicas
            .all()
            .into_iter()
            .for_each(|it| replicas.tell(InventoryInput::UnknownRoom(it.name)));
    }
}

/// The rooms come first, because loading one can bring a loss to light.
fn has_caught_up(replicas: &Replicas) -> bool {
    let shared = &*replicas.0;
    *shared.are_heard.borrow()
        && shared
            .rooms
            .all()
            .iter()
            .all(|it| it.summary().standing != Standing::Behind && !it.is_closed())
        && shared.context.losses.outstanding().is_empty()
}

async fn hand_over(replicas: Replicas, order: HandOver) {
    match try_join_all(order.from.iter().map(|name| take_all_from(&replicas, name))).await {
        Ok(_) => drop(replicas.0.in_sync.step(|it, _| it.handed_over(&order)).await),
        Err(error) => tracing::warn!(%error, "cannot take over from a silent replica yet"),
    }
}

async fn take_all_from(replicas: &Replicas, name: &ServerName) -> Result<(), ClientError> {
    inventory::hold_every_room_of(replicas, name).await?;
    replicas.0.syncing.take_rooms_from(name, |_| true).await;
    inventory::ask_for_run(replicas, name).await
}
