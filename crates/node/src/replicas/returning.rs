//! Taking what the other replicas may have acknowledged among themselves, without this server.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_event::ServerName;
use roomstate_federation::{ClientError, now};
use roomstate_protocol::Timers;
use tokio::time::sleep;

use super::{Replicas, inventory};
use crate::JobError;

impl Replicas {
    /// Whether the others may have taken this server out and gone on, and it has not caught up since.
    pub fn may_be_out(&self) -> bool {
        self.0.in_sync.peek(|it| it.may_be_out(now().time))
    }

    /// Succeeds once this server has all that any replica had acknowledged before the call.
    pub async fn catch_up(&self) -> Result<(), JobError> {
        let began = now().time;
        let mut needed = self.0.in_sync.peek(|it| it.needed_to_catch_up(self.required_copies()));
        let mut hand_overs = FuturesUnordered::from_iter(
            self.all().into_iter().map(|it| self.take_all_from(it.name)),
        );
        let mut failure = String::new();
        while needed > 0 {
            match hand_overs.next().await {
                Some(Ok(())) => needed -= 1,
                Some(Err(error)) => failure = error.to_string(),
                None => {
                    let reason = "the other replicas may have acknowledged more, and have not handed it over";
                    return Err(JobError::unavailable(format!("{reason}: {failure}")));
                }
            }
        }
        drop(hand_overs);
        self.0.in_sync.step(|it, _| it.note_caught_up(began)).await
    }

    async fn take_all_from(&self, name: ServerName) -> Result<(), ClientError> {
        inventory::ask_for_run(self, &name).await?;
        let run = self.0.syncing.runs.of(&name);
        let take = async {
            inventory::hold_complete_list_of(self, &name).await?;
            self.0.syncing.take_rooms_from(&name, |it| !it.is_removed()).await;
            inventory::ask_for_run(self, &name).await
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

pub(super) async fn keep_catching_up(replicas: Replicas) {
    while replicas.all().len() > 1 {
        sleep(Timers::DEFAULT.replicas.insisting).await;
        if replicas.0.in_sync.peek(|it| it.has_returned())
            && let Err(error) = replicas.catch_up().await
        {
            tracing::debug!(%error, "cannot catch up after a silence yet");
        }
    }
}
