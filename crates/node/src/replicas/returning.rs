//! Taking what the other replicas may have acknowledged among themselves, without this server.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_event::{RoomId, ServerName};
use roomstate_federation::{ClientError, now};
use roomstate_protocol::Timers;
use tokio::time::{sleep, timeout};

use super::{Replicas, inventory};
use crate::JobError;

impl Replicas {
    /// Whether the others may have taken this server out and gone on, and it has not caught up since.
    pub fn may_be_out(&self) -> bool {
        self.0.in_sync.peek(|it| it.may_be_out(now().time))
    }

    /// Whether some replicas may have acknowledged events among themselves, so that none can be denied here.
    pub fn may_lack_events(&self) -> bool {
        self.0.in_sync.peek(|it| it.may_lack_events(now().time))
    }

    /// Succeeds once this server has all that any replica had acknowledged before the call.
    pub async fn catch_up(&self) -> Result<(), JobError> {
        let began = now().time;
        self.take_from_enough(None).await?;
        self.0.in_sync.step(|it, _| it.note_caught_up(began)).await
    }

    /// The same for the events of one room, within the time that a request may wait.
    pub async fn catch_up_in(&self, room_id: &RoomId) -> Result<(), JobError> {
        let patience = 2 * Timers::DEFAULT.sync.sync_request;
        let taken = timeout(patience, self.take_from_enough(Some(room_id))).await;
        taken.unwrap_or_else(|_| Err(not_handed_over("that is still under way")))
    }

    async fn take_from_enough(&self, only: Option<&RoomId>) -> Result<(), JobError> {
        let mut needed = self.0.in_sync.peek(|it| it.needed_to_catch_up(self.required_copies()));
        let mut hand_overs = FuturesUnordered::from_iter(
            self.all().into_iter().map(|it| self.take_from(it.name, only)),
        );
        let mut failure = String::new();
        while needed > 0 {
            match hand_overs.next().await {
                Some(Ok(())) => needed -= 1,
                Some(Err(error)) => failure = error.to_string(),
                None => return Err(not_handed_over(&failure)),
            }
        }
        Ok(())
    }

    async fn take_from(&self, name: ServerName, only: Option<&RoomId>) -> Result<(), ClientError> {
        inventory::ask_for_run(self, &name).await?;
        let run = self.0.syncing.runs.of(&name);
        let take = async {
            if let Some(room_id) = only {
                self.0.syncing.take_events_from(&name, room_id).await;
            } else {
                inventory::hold_complete_list_of(self, &name).await?;
                self.0.syncing.take_rooms_from(&name, |it| !it.is_removed()).await;
            }
            // Loading a room there may have brought a loss to light.
            inventory::ask_if_complete(self, &name).await
        };
        tokio::select! {
            biased;
            taken = take => taken?,
            error = self.until_silent(&name) => return Err(error),
        }
        match self.0.syncing.runs.of(&name) == run {
            true => Ok(()),
            false => Err(ClientError::BadResponse("it has restarted meanwhile".into())),
        }
    }

    async fn until_silent(&self, name: &ServerName) -> ClientError {
        loop {
            sleep(Timers::DEFAULT.sync.sync_request).await;
            if let Err(error) = inventory::ask_for_run(self, name).await {
                return error;
            }
        }
    }
}

fn not_handed_over(cause: &str) -> JobError {
    let reason = "the other replicas may have acknowledged more, and have not handed it over";
    JobError::unavailable(format!("{reason}: {cause}"))
}

pub(super) async fn keep_catching_up(replicas: Replicas) {
    while replicas.all().len() > 1 {
        sleep(Timers::DEFAULT.replicas.insisting).await;
        if replicas.0.in_sync.peek(|it| it.has_returned(now().time))
            && let Err(error) = replicas.catch_up().await
        {
            tracing::debug!(%error, "cannot catch up after a silence yet");
        }
    }
}
