//! Redactions that the history visibility hides from us, or that were redacted before they reached
//! us, before room version 11.
//!
//! Their redacted copies name no target, and one hash covers the target and the reason. So we ask
//! the sender's server and the moderators' servers, and believe each only as far as it could redact now anyway.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use futures::{StreamExt, stream};
use roomstate_event::{EventId, ServerName, server_of};
use roomstate_federation::ClientError;
use roomstate_protocol::Backoff;
use roomstate_room::{Position, Reach};
use tokio::time::sleep;

use super::client::Remote;
use super::redactions::{Judged, MAX_ASKED, REACHES, ask};
use super::room::RoomSync;
use super::whole_copies::KNOWN_RESIDENTS;
use super::{Syncing, TIMERS};
use crate::rooms::{idle, reach_now, reaches_under};
use crate::{JobError, LiveRoom, Priority};

const ASKED_AT_ONCE: usize = 8;

#[derive(Default)]
struct Unnamed {
    searched: usize,
    /// Those of which it is not known yet whether they are worth a question.
    unsorted: VecDeque<EventId>,
    /// By server, those that it has yet to be asked about.
    by_server: BTreeMap<ServerName, BTreeSet<EventId>>,
}

pub(super) async fn keep_asking(syncing: Syncing, sync: Arc<RoomSync>) {
    if sync.room.create().version().updated_redaction() {
        return;
    }
    let (mut summary, mut backoff) =
        (sync.room.watch(), Backoff::new(&TIMERS.sync.replica_redactions));
    let mut is_open = true;
    while is_open || idle(summary.changed()).await.is_ok() {
        let pause = backoff.fail(&mut rand::rng());
        sleep(pause).await;
        if !summary.borrow_and_update().standing.is_serving() {
            is_open = false;
        } else {
            is_open = !matches!(ask_origins(&syncing, &sync).await, Ok(true));
        }
        if !is_open {
            backoff.reset();
        }
    }
}

/// Says whether nothing is left to ask for.
async fn ask_origins(syncing: &Syncing, sync: &RoomSync) -> Result<bool, JobError> {
    let origins = loop {
        let residents = sync.residents(KNOWN_RESIDENTS);
        let sort = move |room: &mut LiveRoom| {
            room.with_slot(|unnamed: &mut Unnamed, room| unnamed.sort(room, &residents))
        };
        if let Some(origins) = sync.room.run_admitted(Priority::Bulk, sort).await? {
            break origins;
        }
    };
    if origins.is_empty() {
        return Ok(true);
    }
    let residents = sync.residents(KNOWN_RESIDENTS).into_iter().filter(|it| origins.contains(it));
    let ask = |name: ServerName| async move {
        let _ = ask_origin(Remote { syncing, room: &sync.room, name: &name }).await;
    };
    stream::iter(Vec::from_iter(residents)).for_each_concurrent(ASKED_AT_ONCE, ask).await;
    Ok(false)
}

async fn ask_origin(remote: Remote<'_>) -> Result<(), ClientError> {
    let name = ServerName::from(remote.name);
    let origin = name.clone();
    let list = move |room: &mut LiveRoom| {
        let ids = room.slot::<Unnamed>().0.by_server.get(&origin).into_iter().flatten();
        Ok(Vec::from_iter(ids.copied()))
    };
    for ids in remote.room.run(Priority::Bulk, list).await?.chunks(MAX_ASKED) {
        let answers = Vec::from_iter(ids.iter().copied().zip(ask(remote, ids).await?));
        let origin = name.clone();
        remote.room.run(Priority::Bulk, move |room| adopt(room, &origin, answers)).await?;
    }
    Ok(())
}

fn adopt(
    room: &mut LiveRoom,
    origin: &ServerName,
    answers: Vec<(EventId, Option<Judged>)>,
) -> Result<(), JobError> {
    room.require_serving()?;
    for (id, answer) in answers {
        if let (Some(position), Some(Judged::WithTarget(theirs, target))) =
            (room.position(&id), answer)
            && room.target_at(position)?.is_none()
            && let most @ (Reach::OwnServer | Reach::Anybody) =
                reach_on_word_of(room, position, origin)?
        {
            let theirs = REACHES.get(theirs).copied().unwrap_or(Reach::Nobody);
            let sender = room.position(&target).map(|it| room.sender_at(it));
            // Otherwise it takes a moderator's word.
            let is_within_reach = most >= theirs || sender.and_then(server_of) == Some(origin);
            if theirs != Reach::Nobody && is_within_reach {
                room.judge_naming(position, target, most.min(theirs))?;
                room.slot::<Unnamed>().0.by_server.values_mut().for_each(|ids| _ = ids.remove(&id));
            }
        }
        room.slot::<Unnamed>().0.by_server.get_mut(origin).map(|ids| ids.remove(&id));
    }
    Ok(())
}

/// How far a redaction reaches if `server` names its target. That is no further than the server could
/// redact now, so a lie gains it nothing.
fn reach_on_word_of(
    room: &mut LiveRoom,
    position: Position,
    server: &str,
) -> Result<Reach, JobError> {
    let (own, state) = (reach_now(room, server)?, room.present().state()?);
    if own < Reach::Anybody && server_of(room.sender_at(position)) != Some(server) {
        return Ok(Reach::Nobody);
    }
    Ok(reaches_under(room, state, [position].into())?.into_values().fold(own, Reach::min))
}

fn were_in_room_at(room: &mut LiveRoom, position: Position) -> Result<bool, JobError> {
    if room.is_outlier_at(position) {
        return Ok(false);
    }
    let (context, state) = (room.context.clone(), room.state_before(&room.id_at(position))?);
    Ok(room.has_joined_member(state, &context.settings.name))
}

impl Unnamed {
    /// Sorts some more of them. Once that is all, it returns the servers that are to be asked.
    fn sort(
        &mut self,
        room: &mut LiveRoom,
        residents: &[ServerName],
    ) -> Result<Option<BTreeSet<ServerName>>, JobError> {
        let new = room.unnamed_redactions(&mut self.searched);
        self.unsorted.extend(new.into_iter().map(|it| room.id_at(it)));
        let mut moderators = Vec::new();
        for name in residents.iter().filter(|_| !self.unsorted.is_empty()) {
            if moderators.len() < ASKED_AT_ONCE && reach_now(room, name)? == Reach::Anybody {
                moderators.push(name.clone());
            }
        }
        for _ in 0..MAX_ASKED {
            let Some(&id) = self.unsorted.front() else {
                self.by_server.retain(|_, ids| !ids.is_empty());
                return Ok(Some(self.by_server.keys().cloned().collect()));
            };
            if let Some(position) = room.position(&id)
                && (room.present().is_hidden_from_us(position)? || were_in_room_at(room, position)?)
            {
                let origin = server_of(room.sender_at(position)).unwrap_or_default();
                self.by_server.entry(origin.into()).or_default().insert(id);
                for name in &moderators {
                    self.by_server.entry(name.clone()).or_default().insert(id);
                }
            }
            self.unsorted.pop_front();
        }
        Ok(None)
    }
}
